//! Edits and reads: how what one replica has heard reaches the others.
//!
//! An [`edit`] is logged, and goes to the peers in its origin's [`stream`]. Replicas compare their
//! [`progress`] once a second, and one that has fallen behind asks for a [`resend`], or will [`catch_up`]
//! by asking any peer for a [`listing`] of the objects that changed. Objects move by [`fetch`], which also serves a
//! [`read`] whose token is ahead. A long [`history`] goes ahead of its object.
//! Changes that come meanwhile are [`early`].
//! What a fetch brings ahead of every stream is passed on as [`strays`]. What no replica has any more is [`lost`];
//! a [`survey`] finds that out cheaply.

pub mod baseline;
pub mod doubt;
pub mod early;
pub mod edit;
mod lag;
pub mod progress;
pub mod read;
pub mod resend;
pub mod strays;
pub mod stream;
mod tokens;
