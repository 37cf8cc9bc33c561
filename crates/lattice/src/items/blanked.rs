//! Erased removals that can still be [voided](super::awaited::voids).
//!
//! What a [mask](super::erased) takes is spent for good, so a dead removal cannot become one while it is
//! [open](super::awaited::Verdicts). Its copy is *blanked* instead: it loses its text and amounts, has hashes for its fields, and
//! takes only through the count of its item's pile. Like a carried row, it rests among the masks while its item has no other
//! row, so it keeps no name either. It takes nothing there, and the item's next row wakes it.

use xxhash_rust::xxh3::xxh3_64;

use super::binding::{NewBinding, Order};
use super::erased::is_mask;
use super::row::Row;

#[inline]
pub(super) fn is_blanked(row: &Row) -> bool {
    row.is_spent && !row.binding.is_empty() && row.binding.order().is_blanked
}

/// None if the row says so already.
pub(super) fn binding_with_blanked(row: &Row, is_blanked: bool) -> Option<NewBinding> {
    let (binding, order) = (row.binding, row.binding.order());
    (order.is_blanked != is_blanked).then(|| {
        binding.with(binding.saw(), binding.names(), binding.awaits(), Order { is_blanked, ..order })
    })
}

/// The same for a field and its blanked form, which is that of a masked item's name.
#[inline]
pub(super) fn hash_of_field(field: &[u8]) -> u64 {
    match field.last_chunk() {
        Some(hash) if is_mask(field) => u64::from_le_bytes(*hash),
        _ => xxh3_64(field),
    }
}

#[inline]
pub(super) fn is_same_field(a: &[u8], b: &[u8]) -> bool {
    if is_mask(a) || is_mask(b) {
        return hash_of_field(a) == hash_of_field(b);
    }
    // Nearly all are empty, and `memcmp` takes a slow path of the processor for the address of an empty slice.
    a.len() == b.len() && a.iter().eq(b)
}
