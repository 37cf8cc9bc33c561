//! The objects of Trellis. Each is two points in one lattice; see [`Object`].
//!
//! This crate does no I/O and knows nothing of replicas. Each type's module also has what the outside
//! needs to speak to it: an `Edit` and an `Operation` to encode, an `Outcome` and a `View` to decode.

mod any;
pub mod bounds;
pub mod counter;
mod deadlines;
mod edited;
pub mod import;
mod items;
mod key;
pub mod list;
pub mod migrated;
mod object;
mod points;
mod prefetch;
pub mod register;
mod request;
mod spans;
mod table;
mod token;
mod version;
mod wire;

pub use any::{AnyObject, is_erasure, is_timed, items_left_by, items_told_by, round_of_receipt};
pub use deadlines::Deadlines;
pub use items::{
    Spill, Spilled, as_a_possible_repeat, changes_of_delta, earliest_id_of_change, earliest_id_of_delta,
    id_of_change, seen_of_delta, shadow_of_change,
};
pub use key::Key;
pub use object::{
    Accepted, Cut, Garbage, Malformed, Object, Point, Prevailing, Queued, Rejected, Submission,
};
pub use prefetch::{Purpose, prefetch, prefetch_room};
pub use request::{EditId, EditRequest, RequestId, Writer};
pub use spans::Span;
pub use token::{Epoch, ItemKey, Recent, RecentEdits, ResentRuns, Token};
pub use version::{Dot, Frontier, Origin, Seen};

/// An edit as its object's type encodes it. Most fit inline.
pub type EditBytes = smallvec::SmallVec<[u8; 40]>;

/// The largest amount, up or down, that one edit may carry.
pub const MAX_AMOUNT: i64 = 1_000_000_000;
