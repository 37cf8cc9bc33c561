//! One shard's part in the feed of receipts: those of the Raft entries after some index, a page at a time.
//!
//! A receipt carries the index of its entry, which is the same at every replica, and has a row under it in the store. So
//! an index is a cursor that any replica can go on from. A replica has every receipt up to [`Replica::copied`], in the
//! store or in [`Feed::unstored`]. That is read first, so the scan finds whatever leaves it afterwards.
//!
//! Old receipts are dropped without a trace, by their [dates](Outcome::receipt_millis). So a cursor also has a time before
//! which no unread receipt is dated. Dates need not rise with indexes, so that time moves only on evidence: the dates of all
//! the unread receipts that are here, and a [`proof`] that none is missing.

pub mod proof;

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Key, Object};

use crate::disk::job::{Job, Work, decode_outcome, object_key, outcome_key};
use crate::host::context::Context;
use crate::object::history::Kept;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::store::{Hole, Row, Store, Table};
use crate::{Answer, BatchId, Outcome, Refusal, ShardId, Ticket, receipts};

/// No key is this long, so these rows follow those of all the shard's objects.
const FEED_MARK: [u8; 2] = [0xff; 2];
/// How far stamps may be behind the time.
const SLACK_MILLIS: u64 = 10 * 60 * 1000;
const CURSOR_LIFE_MILLIS: u64 = receipts::LIFE_MILLIS - SLACK_MILLIS;
/// What a receipt takes in an answer, beside its own bytes.
const RECEIPT_BYTES: usize = 64;

/// How far a reader has come in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    pub index: u64,
    pub unix_millis: u64,
}

impl FeedCursor {
    pub fn at_oldest(now_unix_millis: u64) -> Self {
        Self { index: 0, unix_millis: now_unix_millis.saturating_sub(receipts::PROMISED_MILLIS) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedFrom {
    pub shard: ShardId,
    pub after: FeedCursor,
    /// Only the receipts of objects whose keys begin with one of these.
    pub prefixes: Vec<Key>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedPage {
    pub receipts: Vec<(Key, Outcome)>,
    pub next: FeedCursor,
    pub has_more: bool,
    /// From the store.
    pub read_bytes: usize,
}

/// An index, a position and a key: the feed's order.
type Place = (u64, u64, Key);

#[derive(Default)]
pub struct Feed {
    /// Each with the generation of the checkpoint that will store it.
    unstored: BTreeMap<Place, (Outcome, u64)>,
    /// Likewise, the stamps of the erases of objects that have lost turns. Their given-up receipts may have any position.
    unstored_erases: BTreeMap<Key, (u64, u64)>,
    /// The store is known to have no receipt beyond this index. That spares nearly every poll its scan.
    stored_through: Option<u64>,
    /// Counts the jobs that may have stored one.
    writes: u64,
    proof: proof::Proof,
}

impl Feed {
    /// The store may have changed, and has the checkpoint of this generation.
    pub fn note_write(&mut self, stored: u64) {
        self.unstored.retain(|_, (_, generation)| *generation > stored);
        self.unstored_erases.retain(|_, (_, generation)| *generation > stored);
        (self.stored_through, self.writes) = (None, self.writes + 1);
    }
}

fn first_key(shard: ShardId, index: u64) -> Vec<u8> {
    object_key(shard, &[&FEED_MARK[..], &index.to_be_bytes()].concat())
}

/// Of a receipt that expires at this Unix millisecond.
pub fn row(shard: ShardId, key: &Key, kept: &Kept, expires: u64) -> Row {
    let key =
        [&first_key(shard, kept.index), &kept.outcome.position.to_be_bytes()[..], key.as_bytes()].concat();
    Row { table: Table::Outcomes, key, value: Some(expires.to_be_bytes().to_vec()) }
}

fn place_of(row_key: &[u8]) -> Option<Place> {
    let (index, rest) = row_key.get(size_of::<ShardId>() + FEED_MARK.len()..)?.split_first_chunk()?;
    let (position, key) = rest.split_first_chunk()?;
    Some((u64::from_be_bytes(*index), u64::from_be_bytes(*position), Key::from_bytes(key)?))
}

pub struct FeedScan {
    ticket: Ticket,
    from: FeedFrom,
    /// The page goes no further. The scan lowers it if it reads too much.
    through: u64,
    has_more: bool,
    receipts: BTreeMap<Place, Outcome>,
    erasures: BTreeMap<Key, u64>,
    unstored_erases: BTreeMap<Key, (u64, u64)>,
    max_bytes: usize,
    read_bytes: usize,
    /// No receipt that the scan has left unread is dated before this, nor any that is yet to come.
    unread_since: u64,
    /// A time up to here would add too little to the cursor's life to be worth a look at all the unread rows.
    worth_looking_after: u64,
    /// What the scan has shown of [`Feed::stored_through`], which holds while [`Feed::writes`] is the same.
    stored_through: Option<u64>,
    writes: u64,
    written_in: BatchId,
    /// The page counts only while the shard's are the same.
    setbacks: u64,
    has_met_a_hole: bool,
}

impl FeedScan {
    fn wants(&self, key: &Key) -> bool {
        self.from.prefixes.iter().any(|prefix| key.as_bytes().starts_with(prefix.as_bytes()))
    }

    pub fn run<S: Store>(&mut self, store: &S, holes: &mut Vec<Hole>) -> Result<(), S::Error> {
        if let Err(error) = self.read(store) {
            holes.extend(S::holes_behind(error)?);
            self.has_met_a_hole = true;
        }
        Ok(())
    }

    fn read<S: Store>(&mut self, store: &S) -> Result<(), S::Error> {
        let (shard, mut last) = (self.from.shard, self.from.after.index);
        let rows = first_key(shard, last.saturating_add(1))..first_key(shard, u64::MAX);
        let (mut has_ended, mut failure) = (true, None);
        store.scan(Table::Outcomes, &rows.start..&rows.end, false, &mut |row_key, expires| {
            let (index, position, key) = place_of(row_key).expect("the store returns what was written to it");
            let is_full = index > last && self.read_bytes >= self.max_bytes;
            if index > self.through || is_full {
                self.has_more |= index <= self.through;
                (self.through, has_ended) = (self.through.min(index - 1), false);
                self.read_bytes += row_key.len();
                let expires = expires.first_chunk().map_or(0, |it| u64::from_be_bytes(*it));
                return self.leave_unread(expires.saturating_sub(receipts::LIFE_MILLIS));
            }
            (last, self.read_bytes) = (index, self.read_bytes + row_key.len());
            let value =
                self.wants(&key).then(|| store.get(Table::Outcomes, &outcome_key(shard, &key, position)));
            let Ok(value) = value.transpose().map_err(|error| failure = Some(error)) else {
                return ControlFlow::Break(());
            };
            // If its turn was lost and given up, another operation may have its position now. It then has a second row.
            let kept = value.flatten().map(|value| decode_outcome(&value));
            if let Some(Kept { outcome, .. }) =
                kept.filter(|it| it.index == index && it.outcome.alias(&key).is_some())
            {
                self.read_bytes += outcome.bytes.len();
                let position = outcome.first_position();
                self.receipts.insert((index, position, key), Outcome { position, ..outcome });
            }
            ControlFlow::Continue(())
        })?;
        self.stored_through = has_ended.then_some(last);
        failure.map_or(Ok(()), Err)
    }

    /// Notes the date of a stored receipt beyond the page, and says whether the rest must be seen too.
    fn leave_unread(&mut self, unix_millis: u64) -> ControlFlow<()> {
        self.unread_since = self.unread_since.min(unix_millis);
        if self.has_more && self.unread_since <= self.worth_looking_after {
            self.unread_since = 0;
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }

    /// A page ends only between two entries.
    fn into_page(self) -> FeedPage {
        let (FeedFrom { after, .. }, mut has_more, mut unread_since) =
            (self.from, self.has_more, self.unread_since);
        let (mut receipts, mut bytes, mut last, mut through) = (Vec::new(), 0, 0, self.through);
        for ((index, _, key), mut outcome) in self.receipts {
            if index <= through && index > last && bytes >= self.max_bytes {
                (through, has_more) = (index - 1, true);
            }
            if index > through {
                unread_since = unread_since.min(outcome.receipt_millis());
                continue;
            }
            outcome.redact_before(self.erasures.get(&key).copied().unwrap_or(0));
            if self.unstored_erases.get(&key).is_some_and(|(stamp, _)| outcome.stamp < *stamp) {
                outcome.redact_before(u64::MAX);
            }
            (last, bytes) = (index, bytes + RECEIPT_BYTES + outcome.bytes.len());
            receipts.push((key, outcome));
        }
        let next =
            FeedCursor { index: through.max(after.index), unix_millis: unread_since.max(after.unix_millis) };
        FeedPage { receipts, next, has_more, read_bytes: self.read_bytes }
    }
}

impl Replica {
    /// Whether it is worth waiting for a proof. Otherwise the request had better go to another replica at once.
    pub fn may_serve_feed(&self, cx: &Context) -> bool {
        self.has_every_object() && self.has_majority(cx) && !(cx.disk_full && self.may_be_behind(cx))
    }

    /// The replica has every receipt that was decided before `proven_millis`.
    pub fn begin_feed_page(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        from: FeedFrom,
        proven_millis: u64,
        deadline: std::time::Duration,
    ) {
        let after = from.after;
        let age = (cx.expiry.stamp(&cx.clock) / 1000).saturating_sub(after.unix_millis);
        let Some(life_left) = CURSOR_LIFE_MILLIS.checked_sub(age) else {
            let expired = Answer::Refused(Refusal::CursorExpired);
            return cx.outbox.answer_after(cx.outbox.newest(), deadline, ticket, expired);
        };
        let mut scan = FeedScan {
            ticket,
            from,
            through: self.copied(),
            has_more: false,
            receipts: BTreeMap::new(),
            erasures: self.erasures.unstored(),
            unstored_erases: self.feed.unstored_erases.clone(),
            max_bytes: cx.settings.limits.listing_bytes,
            read_bytes: 0,
            unread_since: proven_millis,
            worth_looking_after: after.unix_millis.saturating_add(life_left / 4),
            stored_through: None,
            writes: self.feed.writes,
            written_in: cx.outbox.newest(),
            setbacks: self.setbacks,
            has_met_a_hole: false,
        };
        let unread = self.feed.unstored.iter().rev().take_while(|((index, ..), _)| *index > after.index);
        let wanted = unread.filter(|((.., key), _)| scan.wants(key));
        scan.receipts = wanted.map(|(place, (outcome, _))| (place.clone(), outcome.clone())).collect();
        if after.index >= self.feed.stored_through.unwrap_or(u64::MAX).min(scan.through) {
            self.answer_feed_page(cx, scan, deadline);
        } else {
            let job = Job { shard: self.id, work: Work::Feed(Box::new(scan)) };
            cx.outbox.run_scan(job, ticket, deadline);
        }
    }

    pub fn end_feed_page(&mut self, cx: &mut Context, scan: FeedScan) {
        if let Some(deadline) = cx.outbox.end_scan(scan.ticket) {
            self.answer_feed_page(cx, scan, deadline);
        }
    }

    fn answer_feed_page(&mut self, cx: &mut Context, scan: FeedScan, deadline: std::time::Duration) {
        if scan.has_met_a_hole || scan.setbacks != self.setbacks || !self.has_every_object() {
            return cx.outbox.turn_away(scan.ticket, Refusal::NotHere);
        }
        if scan.writes == self.feed.writes {
            self.feed.stored_through = self.feed.stored_through.into_iter().chain(scan.stored_through).min();
        }
        let (written_in, ticket) = (scan.written_in, scan.ticket);
        cx.outbox.answer_after(written_in, deadline, ticket, Answer::Feed(scan.into_page()));
    }
}

impl<O: Object> Visit<'_, O> {
    /// Gives the outcomes that have just been recorded the index of their entry.
    pub fn index_outcomes(&mut self, index: u64) {
        let recent = &mut self.slot.history.recent;
        let new =
            recent.iter_mut().rev().take_while(|kept| kept.index == 0).map(|kept| kept.index = index).count();
        self.feed_newest(new);
    }

    /// Puts the receipts among so many of the newest outcomes into the feed.
    pub fn feed_newest(&mut self, count: usize) {
        let (key, generation) = (&self.slot.key, self.replica.checkpoints.generation + 1);
        for Kept { index, outcome, .. } in self.slot.history.recent.iter().rev().take(count) {
            if outcome.position == self.slot.head.erased
                && self.replica.may_have_given_up_outcomes(self.cx, &self.slot.head)
            {
                self.replica.feed.unstored_erases.insert(key.clone(), (outcome.stamp, generation));
            }
            if outcome.alias(key).is_some() {
                self.replica
                    .feed
                    .unstored
                    .insert((*index, outcome.position, key.clone()), (outcome.clone(), generation));
            }
        }
    }
}
