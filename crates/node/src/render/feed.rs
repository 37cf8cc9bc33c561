//! One shard's page of the feed, as [`crate::feed`] reads it.

use prost::Message;
use trellis_api::{Error, FedReceipt};
use trellis_lattice::{Key, list};
use trellis_replica::{FeedPage, Outcome};

use super::{Fields, write_outcome};

pub(super) fn write_page(fields: &mut Fields, page: &FeedPage) -> Result<(), Error> {
    for (key, outcome) in &page.receipts {
        fields.message(1, |receipt| write_receipt(receipt, key, outcome))?;
    }
    fields.number(2, page.next.index);
    fields.number(3, page.next.unix_millis);
    fields.number(4, page.has_more.into());
    Ok(())
}

/// The outcome of a checkout, as the feed would give it.
pub fn fed_receipt(key: &Key, outcome: &Outcome) -> Result<FedReceipt, Error> {
    let mut bytes = Vec::new();
    write_receipt(&mut Fields(&mut bytes), key, outcome)?;
    Ok(FedReceipt::decode(&bytes[..]).expect("this module wrote it"))
}

fn write_receipt(receipt: &mut Fields, key: &Key, outcome: &Outcome) -> Result<(), Error> {
    receipt.bytes(1, key.name().as_bytes());
    if list::Outcome::is_redacted(&outcome.bytes) {
        let round = list::Outcome::round_bought(&outcome.bytes).unwrap_or_default();
        receipt.message(3, |left| left.number(3, round));
    } else if let Some(buyer) = write_outcome(receipt, 3, key, outcome)?.buyer {
        receipt.bytes(2, buyer.as_bytes());
    }
    Ok(())
}
