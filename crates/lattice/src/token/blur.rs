//! What a token has had no room for, or was never told exactly.
//!
//! It has seen some of the edits under a vector, and cannot tell which. An edit that depends on the answer is refused.
//! From format 6 on the token also lists the items concerned, so that no edit of another item is refused for them.

use super::{ItemKey, Token};
use crate::bounds::{MAX_BLURRED_ITEMS, excess};
use crate::wire::{Put, Reader};
use crate::{Malformed, Seen};

/// Half of each item's key, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct BlurredItems(Vec<u32>);

impl BlurredItems {
    pub fn has(&self, item: ItemKey) -> bool {
        self.0.binary_search(&half_of(item)).is_ok()
    }

    /// None if there is no room.
    pub fn with(self, item: ItemKey) -> Option<Self> {
        self.with_all([half_of(item)])
    }

    /// None if there is no room.
    pub fn joined(self, other: &Self) -> Option<Self> {
        self.with_all(other.0.iter().copied())
    }

    fn with_all(mut self, halves: impl IntoIterator<Item = u32>) -> Option<Self> {
        self.0.extend(halves);
        self.0.sort();
        self.0.dedup();
        (excess!(MAX_BLURRED_ITEMS, self.0.len()) == 0).then_some(self)
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn write(&self, out: &mut impl Put) {
        out.put_number(self.0.len() as u64);
        self.0.iter().for_each(|half| out.put(&half.to_le_bytes()));
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let count = reader.number_up_to(MAX_BLURRED_ITEMS as u64)?;
        let halves = (0..count).map(|_| reader.array().map(u32::from_le_bytes));
        Self::default().with_all(halves.collect::<Result<Vec<_>, _>>()?).ok_or(Malformed)
    }
}

/// The filter of a token's items uses the other half.
fn half_of(item: ItemKey) -> u32 {
    (item.0 >> 32) as u32
}

impl Token {
    /// Has seen some of these items' edits that the vector covers, and cannot tell which. It needs format 6.
    pub fn blurred(items: &[ItemKey], seen: &Seen) -> Self {
        let mut token = Self::default();
        let own = &mut token.extension_mut().own;
        own.blurred_items = Some(BlurredItems::default());
        items.iter().for_each(|&item| own.blur_item(item, seen));
        token.shorten();
        token
    }

    /// Before a `brief` answer or `stale_token`, in format 6. It is too late for a token that is blurred already.
    pub fn list_blurred_items(&mut self) {
        if let Some(own) = self.extension.as_mut().map(|it| &mut it.own).filter(|it| it.blurred.is_empty()) {
            own.blurred_items.get_or_insert_default();
        }
    }

    /// As format 5 has it.
    pub fn without_blurred_items(mut self) -> Self {
        self.extension.iter_mut().for_each(|it| it.own.blurred_items = None);
        self
    }
}
