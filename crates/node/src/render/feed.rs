//! One shard's page of the feed, as [`crate::feed`] reads it.

use trellis_api::Error;
use trellis_lattice::list;
use trellis_replica::FeedPage;

use super::{Fields, write_outcome};

pub(super) fn write_page(fields: &mut Fields, page: &FeedPage) -> Result<(), Error> {
    for (key, outcome) in &page.receipts {
        fields.message(1, |receipt| {
            receipt.bytes(1, key.name().as_bytes());
            if list::Outcome::is_redacted(&outcome.bytes) {
                let round = list::Outcome::round_bought(&outcome.bytes).unwrap_or_default();
                receipt.message(3, |left| left.number(3, round));
            } else if let Some(buyer) = write_outcome(receipt, 3, key, outcome)?.buyer {
                receipt.bytes(2, buyer.as_bytes());
            }
            Ok::<_, Error>(())
        })?;
    }
    fields.number(2, page.next.index);
    fields.number(3, page.next.unix_millis);
    fields.number(4, page.has_more.into());
    Ok(())
}
