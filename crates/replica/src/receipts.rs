//! Receipts: the outcomes that end a round. They are kept for a day, and can be found by their round.
//!
//! A receipt is no second record. It is the outcome's own row, which expires later, so it is copied, repaired and
//! backed up like any other. Its *alias* is an id made of its round, under which it has one more row in the index of ids.
//! So a lookup of the alias finds it, and takes a barrier before it says that there is none.

use trellis_lattice::{Key, round_of_receipt};

use crate::{Outcome, RequestId};

pub const PROMISED_MILLIS: u64 = 24 * 3600 * 1000;
/// How much longer a receipt is stored than other outcomes. It is the whole day,
/// and some time for a reader of [the feed](crate::feed) who begins with the oldest.
pub const LIFE_MILLIS: u64 = PROMISED_MILLIS + 3600 * 1000;

/// No UUIDv7 begins so. Its time is 0, so no object takes it for newer than its stored outcomes.
const ALIAS_PREFIX: u128 = 0xf000;

pub fn alias(round: u64) -> RequestId {
    RequestId((ALIAS_PREFIX << 64 | u128::from(round)).to_be_bytes())
}

/// None for the id of an operation.
pub fn round_of_alias(id: RequestId) -> Option<u64> {
    let number = u128::from_be_bytes(id.0);
    (number >> 64 == ALIAS_PREFIX).then_some(number as u64)
}

impl Outcome {
    /// The Unix millisecond from which a receipt's day counts. Its id may have been old when it ran, as after an outage.
    pub fn receipt_millis(&self) -> u64 {
        self.id.unix_millis().max(self.stamp / 1000)
    }

    /// Only a receipt has one.
    pub(crate) fn alias(&self, key: &Key) -> Option<RequestId> {
        round_of_receipt(key, &self.bytes).map(alias)
    }
}
