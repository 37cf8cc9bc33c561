//! The objects of Trellis. Each is two points in one lattice; see [`Object`].
//!
//! This crate does no I/O and knows nothing of replicas.

mod key;
mod object;
mod version;

pub use key::Key;
pub use object::{Malformed, Object, Point, Rejected};
pub use version::{Dot, Origin, Seen};
