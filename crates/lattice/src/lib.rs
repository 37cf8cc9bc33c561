//! The objects of Trellis. Each is two points in one lattice; see [`Object`].
//!
//! This crate does no I/O and knows nothing of replicas. Each type's module also has what the outside
//! needs to speak to it: an `Edit` and an `Operation` to encode, an `Outcome` and a `View` to decode.

mod any;
mod bag;
pub mod counter;
mod key;
pub mod list;
mod name;
mod named_edits;
mod object;
mod points;
mod prefetch;
pub mod register;
mod table;
mod version;
mod wire;

pub use any::AnyObject;
pub use bag::{changes_of_delta, shadow_of_change};
pub use key::Key;
pub use name::{EditName, Numbered};
pub use named_edits::{EditHash, NamedEdits};
pub use object::{Cut, Garbage, Malformed, Object, Point, Rejected, Submission};
pub use prefetch::{Purpose, prefetch};
pub use version::{Dot, Origin, Seen};

/// An edit as its object's type encodes it. Most fit inline.
pub type EditBytes = smallvec::SmallVec<[u8; 40]>;

/// The largest amount, up or down, that one edit may carry.
pub const MAX_AMOUNT: i64 = 1_000_000_000;
