//! One QUIC connection, on `quinn-proto`.
//!
//! The library encrypts, acknowledges, finds losses and repairs streams (`endpoint`). What is sent when is decided here
//! (`session`), since the library's own window and pacer would hold heartbeats and claims up behind edits.

mod assembly;
mod congestion;
mod datagrams;
mod endpoint;
mod feedback;
mod key;
mod losses;
mod packing;
mod session;
mod streams;
mod traffic;

pub(crate) use endpoint::{Quic, Token, token_of};
pub(crate) use key::{Fingerprint, Key};
pub(crate) use session::{Arrival, Session};
