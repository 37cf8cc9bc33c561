//! The shopping list: items that merge freely, and claims that take one agreed order.

mod edit;
mod operation;
mod view;

pub use edit::Edit;
pub use operation::{Operation, Outcome, Verdict};
pub use view::{Claims, Items, View};

/// The first letter of a list's key.
pub const KIND: char = 'l';
/// The longest name of an item, in bytes.
pub const MAX_NAME: usize = 256;
/// A list that shows this many items takes no new one. Merging never refuses.
pub const MAX_ITEMS: usize = 50_000;
