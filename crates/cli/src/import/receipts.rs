//! Finds the receipts that only the folder has. Nothing can put one into the feed, so the operator must pass it on.

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use trellis_backup::Sent;
use trellis_client::Client;
use trellis_client::api::{ErrorCode, FedReceipt};
use trellis_replica::Outcome;

const LOOKUPS_AT_ONCE: usize = 128;
/// A cluster keeps a receipt for a day. This leaves an hour for clocks that differ.
const SURELY_KEPT_MILLIS: i64 = 23 * 3_600_000;

/// For each object, the oldest first. `unix_millis` is the cluster's time.
pub async fn lacked(client: &Client, sent: &[Sent], unix_millis: i64) -> Result<Vec<Vec<FedReceipt>>> {
    let all =
        sent.iter().enumerate().flat_map(|(at, it)| it.copy().receipts.iter().map(move |own| (at, own)));
    let look_up = async |(at, outcome): (usize, &Outcome)| {
        unless_known(client, &sent[at], outcome, unix_millis).await.map(|receipt| (at, receipt))
    };
    let (mut answers, mut lacked) =
        (stream::iter(all).map(look_up).buffered(LOOKUPS_AT_ONCE), vec![Vec::new(); sent.len()]);
    while let Some((at, receipt)) = answers.try_next().await? {
        lacked[at].extend(receipt);
    }
    Ok(lacked)
}

/// None if the cluster has that receipt, or has had it until it was erased or its day was over.
async fn unless_known(
    client: &Client,
    sent: &Sent,
    outcome: &Outcome,
    unix_millis: i64,
) -> Result<Option<FedReceipt>> {
    let is_shared = outcome.position <= sent.imported.shared_position;
    if is_shared && unix_millis - (outcome.stamp / 1000) as i64 > SURELY_KEPT_MILLIS {
        return Ok(None);
    }
    let receipt = trellis_node::fed_receipt(&sent.foreign.key, outcome)?;
    let own = receipt.outcome.as_ref().context("a receipt has no outcome")?;
    let is_known = match client.session(receipt.list.as_str()).receipt(own.round).await {
        // A round comes again after a restore.
        Ok(recorded) => recorded.outcome.is_some_and(|it| it.stamp == own.stamp),
        Err(error) => match error.last().code() {
            ErrorCode::OutcomeErased => is_shared,
            ErrorCode::NotFound | ErrorCode::IdExpired => false,
            _ => {
                return Err(error).with_context(|| format!("cannot look up a receipt of {:?}", receipt.list));
            }
        },
    };
    Ok((!is_known).then_some(receipt))
}
