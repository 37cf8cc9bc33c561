//! Edits and reads: how what one replica has heard reaches the others.
//!
//! An [`edit`] is logged, and goes to the peers in its origin's [`stream`]. Replicas compare their
//! [`progress`] once a second. One that has fallen behind asks for a [`resend`], or will [catch up](crate::catch_up),
//! and changes that come meanwhile are [`early`]. A [`read`] whose token is ahead [fetches](crate::catch_up::fetch)
//! its object. What a fetch brings ahead of every stream is passed on as [`strays`].

pub mod baseline;
pub mod doubt;
pub mod early;
pub mod edit;
mod lag;
mod overdue;
pub mod progress;
pub mod read;
pub mod resend;
pub mod strays;
pub mod stream;
mod tokens;
