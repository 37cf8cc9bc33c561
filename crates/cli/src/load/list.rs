//! Makes one list show what its record says.
//!
//! A `set` replaces only what its session has seen. So the session first reads the list from every region, and then sends
//! only what differs. Nothing has to be remembered between runs. A last ordered read puts the edits on a majority's disks.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use trellis_client::api::{BatchEdit, ErrorCode, List};
use trellis_client::{Client, Error, Session, edit};
use trellis_lattice::MAX_AMOUNT;
use trellis_lattice::list::{MAX_BATCH, MAX_CLAIM_SECONDS, UNKNOWN_HOLDER};

use super::record::Contents;
use crate::target::{CLOCK_TOLERANCE_MILLIS, cluster_millis};
use crate::verbs::printable;

/// A node that is overloaded, or a region that was not heard, is asked again with these seconds between.
const PAUSES: [u64; 6] = [1, 1, 2, 4, 8, 16];
/// A claim's time is given in whole seconds from its step, so it may end this much later than the record says.
const MAX_LATE_MILLIS: i64 = 2 * CLOCK_TOLERANCE_MILLIS;
/// Only an item that shows can be won, so one is added for a claim that has outlived its item. This field comes and goes
/// with that add, and tells a later run to take it away.
const PLACEHOLDER: &str = "added by trellis load, for a claim";

pub struct Loading<'a> {
    pub client: &'a Client,
    pub session: Session,
    pub wanted: &'a Contents,
}

/// The list in the cluster.
struct Shown {
    items: BTreeMap<String, i64>,
    fields: BTreeMap<(Option<String>, String), String>,
    holders: BTreeMap<String, String>,
    ends: BTreeMap<String, i64>,
}

impl Loading<'_> {
    /// Says in what the list still differs from the record.
    pub async fn run(&self) -> Result<Vec<String>> {
        let before = self.read_everywhere().await?;
        let unlisted =
            self.wanted.claims().filter(|(item, holder)| self.needs_placeholder(item, holder, &before));
        let placeholders = Vec::from_iter(unlisted.map(|(item, _)| item));
        let left_over = before.fields.keys().filter(|(_, field)| field == PLACEHOLDER);
        let left_over = Vec::from_iter(left_over.filter_map(|(item, _)| item.as_deref()));
        if left_over.is_empty() && self.differences(&before, CLOCK_TOLERANCE_MILLIS).is_empty() {
            return Ok(Vec::new());
        }
        let add = |item: &&str| [edit::add(*item, 1), edit::put(Some(item), PLACEHOLDER, "")];
        self.send(self.edits(&before)).await?;
        self.send(placeholders.iter().flat_map(add).collect()).await?;
        for (item, holder) in self.wanted.claims() {
            self.settle_claim(item, holder, &before, 0).await?;
        }
        let take_away = |item: &&str| {
            // A `set` of the record has replaced the add.
            let added = i64::from(!self.has_item(item));
            [edit::change(*item, -added), edit::unset(Some(item), PLACEHOLDER)]
        };
        self.send(placeholders.iter().chain(&left_over).flat_map(take_away).collect()).await?;

        // The library leaves this machine's clock as it is while that is only some seconds off.
        let (after, mut has_kept) = (self.read().await?, false);
        for (item, holder) in self.wanted.claims().filter(|(item, holder)| after.holder(item) == Some(holder))
        {
            let shortfall = self.end(item).zip(after.end(item)).map_or(0, |(wanted, shown)| wanted - shown);
            let margin = if shortfall > 0 { shortfall + 1000 } else { 0 };
            has_kept |= self.settle_claim(item, holder, &after, margin).await?;
        }
        Ok(self.differences(&if has_kept { self.read().await? } else { after }, 0))
    }

    async fn read_everywhere(&self) -> Result<Shown> {
        let mut pauses = PAUSES.into_iter();
        loop {
            let shown = patiently(|| self.session.read_ordered().into_future()).await?;
            if shown.unheard.is_empty() {
                return Ok(Shown::of(shown.list.unwrap_or_default()));
            }
            let Some(seconds) = pauses.next() else {
                let regions = shown.unheard.join(", ");
                bail!("a load needs every region, and there is no word from {regions}; see `trellis status`");
            };
            tokio::time::sleep(Duration::from_secs(seconds)).await;
        }
    }

    async fn read(&self) -> Result<Shown> {
        Ok(Shown::of(patiently(|| self.session.read_ordered().into_future()).await?.list.unwrap_or_default()))
    }

    async fn send(&self, edits: Vec<BatchEdit>) -> Result<()> {
        const _: () = assert!(MAX_BATCH.is_multiple_of(2), "a placeholder's two edits share a batch");
        for edits in edits.chunks(MAX_BATCH) {
            patiently(|| self.session.batch(edits.to_vec()).into_future()).await?;
        }
        Ok(())
    }

    fn edits(&self, shown: &Shown) -> Vec<BatchEdit> {
        let mut edits = Vec::new();
        for (item, quantity) in self.wanted.items().filter(|it| shown.quantity(it.0) != it.1) {
            let adds = (quantity - 1) / MAX_AMOUNT;
            edits.push(edit::set(item, quantity - adds * MAX_AMOUNT));
            edits.extend((0..adds).map(|_| edit::add(item, MAX_AMOUNT)));
        }
        let fields =
            self.wanted.fields().filter(|((item, field), text)| shown.text(*item, field) != Some(text));
        edits.extend(fields.map(|((item, field), text)| edit::put(item, field, text)));
        edits
    }

    fn has_item(&self, item: &str) -> bool {
        self.wanted.items.as_ref().is_some_and(|it| it.0.contains_key(item))
    }

    fn end(&self, item: &str) -> Option<i64> {
        self.wanted.claim_ends.0.get(item).copied()
    }

    /// Whether the claim's time is up, with so much to spare.
    fn has_ended(&self, item: &str, spare_millis: i64) -> bool {
        self.end(item).is_some_and(|end| end + spare_millis <= cluster_millis(self.client))
    }

    /// A record without `items` only claims what is on the list.
    fn needs_placeholder(&self, item: &str, holder: &str, shown: &Shown) -> bool {
        self.wanted.items.is_some()
            && !self.has_item(item)
            && shown.quantity(item) == 0
            && shown.text(Some(item), PLACEHOLDER).is_none()
            && shown.holder(item).is_none()
            && holder != UNKNOWN_HOLDER
            && !self.has_ended(item, CLOCK_TOLERANCE_MILLIS)
    }

    fn has_its_end(&self, item: &str, shown: &Shown) -> bool {
        match (self.end(item), shown.end(item)) {
            (Some(wanted), Some(end)) => {
                (wanted..=wanted.max(cluster_millis(self.client)) + MAX_LATE_MILLIS).contains(&end)
            }
            (wanted, end) => wanted == end,
        }
    }

    /// Makes the claim, or gives it its end plus a margin, or ends it. Says whether it sent anything.
    async fn settle_claim(
        &self,
        item: &str,
        holder: &str,
        shown: &Shown,
        margin_millis: i64,
    ) -> Result<bool> {
        let (session, has_ended) = (&self.session, self.has_ended(item, CLOCK_TOLERANCE_MILLIS));
        let timed = |operation: trellis_client::Operation<_>| match self.end(item) {
            Some(end) => {
                let millis = (end + margin_millis - cluster_millis(self.client)).max(1) as u64;
                operation.for_seconds(millis.div_ceil(1000).min(MAX_CLAIM_SECONDS.into()) as u32)
            }
            None => operation,
        };
        match shown.holder(item) {
            _ if holder == UNKNOWN_HOLDER => return Ok(false),
            None if !has_ended => {
                _ = patiently(|| timed(session.claim(item, holder)).brief().into_future()).await?
            }
            Some(here) if here == holder && has_ended => {
                patiently(|| session.release(item, holder).brief().into_future()).await?;
            }
            Some(here) if here == holder && !self.has_its_end(item, shown) => {
                match patiently(|| timed(session.keep(item, holder)).brief().into_future()).await {
                    // Before format 6. The claim is then named.
                    Err(error) if error.last().code() == ErrorCode::Invalid => {}
                    kept => _ = kept?,
                }
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// A claim that is missing is no difference once its time is up, with so much to spare.
    fn differences(&self, shown: &Shown, spare_millis: i64) -> Vec<String> {
        let items = self.wanted.items().filter(|it| shown.quantity(it.0) != it.1).map(|(item, _)| {
            format!("{} is {}, since it was changed during the load", printable(item), shown.quantity(item))
        });
        let fields =
            self.wanted.fields().filter(|((item, field), text)| shown.text(*item, field) != Some(text));
        let fields = fields
            .map(|((_, field), _)| format!("the field {} was changed during the load", printable(field)));
        let claims = self.wanted.claims().filter_map(|(item, holder)| {
            let why = match shown.holder(item) {
                Some(here) if here == holder && self.has_its_end(item, shown) => return None,
                Some(here) if here == holder => {
                    "it has another end here, and `keep` has not changed that".into()
                }
                None if self.has_ended(item, spare_millis) => return None,
                _ if holder == UNKNOWN_HOLDER => "its holder is unknown".into(),
                Some(here) => format!("{} holds the item here", printable(here)),
                None => "the item is not on the list".to_owned(),
            };
            Some(format!("the claim of {} is not loaded, since {why}", printable(item)))
        });
        // It may be a shopper's, so it stays.
        let is_free = |item: &&String| {
            self.wanted.claims.is_some() && self.has_item(item) && self.wanted.holder(item).is_none()
        };
        let strangers = shown.holders.iter().filter(|it| is_free(&it.0)).map(|(item, holder)| {
            format!(
                "{} holds {} here, and nobody in the file; release it if that is from an earlier load",
                printable(holder),
                printable(item)
            )
        });
        items.chain(fields).chain(claims).chain(strangers).collect()
    }
}

impl Shown {
    fn of(List { items, claims, fields, item_fields, claim_ends, .. }: List) -> Self {
        let own_fields = fields.into_iter().map(|it| ((None, it.name), it.text));
        Self {
            items: items.into_iter().map(|it| (it.name, it.quantity)).collect(),
            fields: item_fields
                .into_iter()
                .map(|it| ((Some(it.item), it.name), it.text))
                .chain(own_fields)
                .collect(),
            holders: claims.into_iter().map(|it| (it.item, it.shopper)).collect(),
            ends: claim_ends.into_iter().map(|it| (it.item, it.unix_millis)).collect(),
        }
    }

    fn quantity(&self, item: &str) -> i64 {
        self.items.get(item).copied().unwrap_or(0)
    }

    fn text(&self, item: Option<&str>, field: &str) -> Option<&str> {
        self.fields.get(&(item.map(String::from), field.into())).map(String::as_str)
    }

    fn holder(&self, item: &str) -> Option<&str> {
        self.holders.get(item).map(String::as_str)
    }

    fn end(&self, item: &str) -> Option<i64> {
        self.ends.get(item).copied()
    }
}

/// The library has retried all else for as long as is of use.
async fn patiently<A, F: Future<Output = Result<A, Error>>>(send: impl Fn() -> F) -> Result<A, Error> {
    for seconds in PAUSES {
        match send().await {
            Err(error) if error.last().code() == ErrorCode::Overloaded => {
                tokio::time::sleep(Duration::from_secs(seconds)).await
            }
            ended => return ended,
        }
    }
    send().await
}
