//! What one side of a household knows that its items must be.
//!
//! Many sessions use a list at once, but each *item* has one owner and at most one call under way. So an item's
//! history is a plain sequence, and an answer must show its last value exactly if
//!
//! - nothing happened to the item while the answer was on its way, and
//! - the answer is bound to include the item's edits: its session made them, or it is a read from the replica that
//!   took them, or an ordered operation that heard from their regions (`source`), or it has the position of one
//!   that did.
//!
//! Changes add up wherever they are made and however often they are sent, since the sequence never goes below zero.
//! But a decrease is sure to take only from what it saw, so one that may have missed an edit leaves the item to be
//! learnt again. An edit acts as if it had seen all that one replica had: the one that refreshed its stale token, or
//! else the one that took its only copy. From format 6 an increase counts in full whatever it has missed ([`Decreases`]).
//!
//! No rule here rests on how long something takes, so they hold through cuts and crashes, though not when a disk
//! loses synced writes, after which only the history is judged. Where the ledger cannot know, it demands nothing: an
//! item that a checkout may or may not have taken is learnt again from the next answer, and one with a call in doubt
//! is never judged again.

mod listing;
mod ordered;
#[cfg(test)]
mod planted;
mod source;
#[cfg(test)]
mod tests;
mod trace;
mod view;

use std::num::NonZeroU32;

use compact_str::CompactString;
use rand::Rng;

use crate::faults::LostDisks;
use crate::names::{self, Owner};
use crate::population::{Population, Region, Side};
use crate::prefetch::prefetch;
pub use listing::Listing;
pub use source::{Heard, Node, Source};
pub use trace::{Ending, Trace};
pub use view::Checks;

/// Each run on the same lists numbers its items from a range of its own.
pub const SERIAL_BITS_PER_RUN: u32 = 22;
/// No item ever has this number.
pub const NO_ITEM: u32 = 0;
/// No session has this number.
pub const NOBODY: u32 = 0;
/// The processor follows a longer walk by itself.
const MAX_PREFETCHED_ITEMS: usize = 32;

/// What a decrease that falls short may take the rest from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Decreases {
    /// Up to format 5, from an increase that did not see it.
    MayTakeUnseen,
    /// From nothing.
    TakeOnlySeen,
}

pub struct Ledger {
    pub side: Side,
    pub list: CompactString,
    /// How many items the side keeps on the list.
    pub target: u16,
    pub round: u64,
    /// By serial number. An item that is gone stays only while it is claimed, or [may return](Item::may_return).
    items: Vec<Item>,
    next_serial: u32,
    /// No checkout has bought any of the items from this number on.
    unbought_from: u32,
    /// Rises with every call and every answer.
    clock: u32,
    /// When an item was last dropped from `items`.
    dropped: u32,
    /// Some edit may have been taken by another region than the side's.
    strayed: bool,
    /// Of the edits of the items that are gone.
    removals: Source,
    /// A read that is put down to a replica may turn out to have come from another.
    shards_can_move: bool,
    decreases: Decreases,
    /// Earlier runs used the list, and no answer has shown yet what they left. Their items have lower numbers.
    unlearnt_below: Option<u32>,
    checkouts_under_way: u32,
    /// A disk that it relies on has lost synced writes, so it objects to nothing any more.
    excused: bool,
    /// Until it has seen a write, the list is as it was loaded onto every replica, and no one disk can change that.
    is_written: bool,
    /// By the time of `LostDisks`, it saw no write before this.
    written_since: u32,
    order: ordered::Order,
    /// The number of its last call in the thread's [`Trace`].
    last_traced: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Item {
    pub serial: u32,
    pub quantity: i32,
    certainty: Certainty,
    busy: bool,
    /// When its last call was answered.
    settled: u32,
    source: Source,
    /// It has had a `set` or a decrease, so some of its edits may stand without showing.
    can_hide_edits: bool,
    /// Its last `set` may have missed such edits, which do not make a token stale.
    has_leftovers: bool,
    was_relearnt: bool,
    /// It has had a decrease since it was last replaced or agreed.
    has_open_decrease: bool,
    /// What those of them come to that a checkout may have without the item's earlier edits: they were sent twice, or
    /// to another replica. What one takes from the receipt, it no longer takes from the adds that the checkout lacked.
    /// Also those that may have seen only the earlier of two concurrent sets, and die if a checkout has only that.
    overtaking: u8,
    /// Some session has seen edits of it by a `stale_token`, and perhaps by no read.
    was_refreshed: bool,
    /// It was learnt again from an answer that its own replica may be behind. A decrease there may still take from
    /// what a checkout has bought, and die with that.
    may_miss_checkout: bool,
    /// The first position that is known to include all its edits.
    agreed: Option<NonZeroU32>,
    /// The session that made the last edit, if it had seen all that matter.
    writer: u32,
    holder: u32,
    /// The round and position of its last claim or release.
    held_round: u32,
    held_position: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Certainty {
    Known,
    /// Decreases of this much may have died with a checkout, or been spent on its receipt, in whole or in part.
    MayBeHigherBy(u8),
    ToRelearn,
    Unknowable,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Intent {
    Read,
    /// Takes the item to this quantity; a `set` or a `remove` `replaces` what it saw.
    Edit {
        serial: u32,
        quantity: i32,
        replaces: bool,
    },
    Claim {
        serial: u32,
    },
    Release {
        serial: u32,
    },
    Checkout {
        round: u64,
    },
    /// A claim on an item that is not the side's own.
    RaceClaim,
    RaceEdit,
}

impl Intent {
    fn serial(self) -> Option<u32> {
        match self {
            Self::Edit { serial, .. } | Self::Claim { serial } | Self::Release { serial } => Some(serial),
            Self::Read | Self::Checkout { .. } | Self::RaceClaim | Self::RaceEdit => None,
        }
    }
}

/// How an edit reached the replica that answered it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Manner {
    /// An earlier attempt may have landed somewhere else, or may still.
    pub repeated: bool,
    /// The replica whose `stale_token` gave it its token. It has seen all that that one had, and no other replica
    /// checks whether it has missed anything.
    pub refreshed_by: Option<Source>,
}

/// The highest positions in a session's answers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Past {
    /// Its reads must show this one.
    shown: u64,
    /// Its edits have seen this one. The answer to a repeated ordered operation adds nothing to that.
    seen: u64,
}

impl Past {
    pub const NONE: Self = Self { shown: 0, seen: 0 };

    pub fn note(&mut self, position: u64, repeated: bool) {
        self.shown = self.shown.max(position);
        if !repeated {
            self.seen = self.seen.max(position);
        }
    }
}

/// A call under way, with what was known when it left.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub intent: Intent,
    pub session: u32,
    sent: u32,
    past: Past,
    /// The highest position that any outcome had shown.
    decided_position: u64,
}

impl Item {
    fn new(serial: u32, quantity: i32, source: Source) -> Self {
        let (certainty, busy, writer, holder) = (Certainty::Known, false, NOBODY, NOBODY);
        Self {
            serial,
            quantity,
            certainty,
            busy,
            settled: 0,
            source,
            can_hide_edits: false,
            has_leftovers: false,
            was_relearnt: false,
            has_open_decrease: false,
            overtaking: 0,
            was_refreshed: false,
            may_miss_checkout: false,
            agreed: None,
            writer,
            holder,
            held_round: 0,
            held_position: 0,
        }
    }

    fn holder_in(&self, round: u64) -> u32 {
        if u64::from(self.held_round) == round { self.holder } else { NOBODY }
    }

    fn is_agreed_by(&self, position: u64) -> bool {
        self.agreed.is_some_and(|agreed| position >= agreed.get().into())
    }

    fn is_usable(&self) -> bool {
        !self.busy && self.certainty == Certainty::Known
    }

    /// It is at zero by decreases, of which some may yet [overtake](Self::overtaking) its adds.
    fn may_return(&self) -> bool {
        self.quantity == 0 && self.has_open_decrease
    }

    fn note_overtaking(&mut self, amount: i64) {
        self.overtaking = self.overtaking.saturating_add(amount.try_into().unwrap_or(u8::MAX));
    }

    fn is_spent(&self, round: u64) -> bool {
        self.is_usable()
            && self.quantity == 0
            && !self.may_return()
            && (self.holder == NOBODY || u64::from(self.held_round) < round)
    }
}

impl Ledger {
    pub fn new(population: &Population, side: Side, earlier_runs: u32) -> Self {
        let first_serial = (earlier_runs + 1) << SERIAL_BITS_PER_RUN;
        let fresh = earlier_runs == 0;
        let source = Source::before_the_run(side.region);
        let loaded = population.loaded(side).map(|(serial, quantity)| Item::new(serial, quantity, source));
        Self {
            side,
            list: population.list_name(side.household),
            target: population.size(side),
            round: 0,
            items: if fresh { loaded.collect() } else { Vec::new() },
            next_serial: first_serial,
            unbought_from: 0,
            clock: 0,
            dropped: 0,
            strayed: false,
            removals: source,
            shards_can_move: false,
            decreases: Decreases::MayTakeUnseen,
            unlearnt_below: (!fresh).then_some(first_serial),
            checkouts_under_way: 0,
            excused: false,
            is_written: !fresh,
            written_since: 0,
            last_traced: 0,
            order: ordered::Order::new(fresh && population.away(side.household).is_none()),
        }
    }

    pub fn while_shards_can_move(self, shards_can_move: bool) -> Self {
        Self { shards_can_move, ..self }
    }

    pub fn where_decreases(self, decreases: Decreases) -> Self {
        Self { decreases, ..self }
    }

    /// To be called before each answer is entered, with the region that gave it.
    pub fn allow_for(&mut self, lost: &LostDisks, answered_in: Option<Region>) {
        if !self.is_written {
            return self.written_since = lost.now();
        }
        let since = self.written_since;
        self.excused |= lost.any_since(since)
            && (self.strayed
                || lost.include(self.side.region, since)
                || answered_in.is_some_and(|it| lost.include(it, since)));
    }

    /// Starts to bring the items into the processor's cache.
    pub fn prefetch_items(&self) {
        prefetch(&self.items[..self.items.len().min(MAX_PREFETCHED_ITEMS)]);
    }

    pub fn is_excused(&self) -> bool {
        self.excused
    }

    pub fn item_name(&self, serial: u32) -> String {
        names::item(self.side.household, self.side.owner, serial)
    }

    pub fn size(&self) -> usize {
        self.items.iter().filter(|item| item.quantity > 0).count()
    }

    pub fn new_serial(&mut self) -> u32 {
        self.items.push(Item::new(self.next_serial, 0, Source::NONE));
        self.next_serial += 1;
        self.next_serial - 1
    }

    /// Any item that is on the list and can take a call.
    pub fn pick_present(&self, rng: &mut impl Rng) -> Option<Item> {
        self.pick(rng, |item| item.quantity > 0)
    }

    pub fn pick_free(&self, rng: &mut impl Rng) -> Option<Item> {
        self.pick(rng, |item| self.is_free(item))
    }

    pub fn is_free_item(&self, serial: u32) -> bool {
        self.find(serial).is_some_and(|at| self.items[at].is_usable() && self.is_free(&self.items[at]))
    }

    pub fn pick_held(&self, rng: &mut impl Rng, session: u32) -> Option<Item> {
        self.pick(rng, |item| item.holder_in(self.round) == session)
    }

    fn is_free(&self, item: &Item) -> bool {
        item.quantity > 0 && item.holder_in(self.round) == NOBODY
    }

    fn pick(&self, rng: &mut impl Rng, wanted: impl Fn(&Item) -> bool) -> Option<Item> {
        let (before, after) = self.items.split_at(rng.random_range(0..self.items.len().max(1)));
        after.iter().chain(before).find(|item| item.is_usable() && wanted(item)).copied()
    }

    fn find(&self, serial: u32) -> Option<usize> {
        self.items.binary_search_by_key(&serial, |item| item.serial).ok()
    }

    fn item_of(&self, intent: Intent) -> Option<usize> {
        self.find(intent.serial()?)
    }

    fn tick(&mut self) -> u32 {
        self.clock += 1;
        self.clock
    }

    pub fn send(&mut self, intent: Intent, session: u32, past: Past) -> Ticket {
        if let Some(at) = self.item_of(intent) {
            self.items[at].busy = true;
        }
        self.is_written |= intent != Intent::Read;
        self.checkouts_under_way += u32::from(matches!(intent, Intent::Checkout { .. }));
        Ticket { intent, session, sent: self.tick(), past, decided_position: self.order.position }
    }

    /// Returns whether the edit's effect rests on what only its replica was bound to have seen.
    pub fn edited(&mut self, ticket: &Ticket, source: Source, manner: Manner) -> bool {
        let (Intent::Edit { quantity, replaces, .. }, Some(at)) =
            (ticket.intent, self.item_of(ticket.intent))
        else {
            return false;
        };
        self.strayed |= !source.is_within(self.side.region);
        let item = &mut self.items[at];
        let judge = manner.refreshed_by.or((!manner.repeated).then_some(source));
        let replica_saw_all = judge.is_some_and(|replica| item.source.is_heard(Heard::Replica(replica)));
        let is_writer = item.writer == ticket.session;
        let session_saw_all =
            item.quantity == 0 || is_writer && !item.has_leftovers || item.is_agreed_by(ticket.past.seen);
        let token_saw_all = session_saw_all || replica_saw_all && manner.refreshed_by.is_some();
        let takes_away = replaces || quantity < item.quantity;
        let may_be_overdrawn = item.was_relearnt || item.has_leftovers;
        let needs_past = takes_away || may_be_overdrawn && self.decreases == Decreases::MayTakeUnseen;
        let may_die = takes_away && !replaces && item.may_miss_checkout && !token_saw_all;
        let may_lack_past = needs_past && !replica_saw_all && !session_saw_all;
        item.certainty = match item.certainty {
            _ if replaces && may_lack_past => Certainty::Unknowable,
            Certainty::Known if may_lack_past => Certainty::ToRelearn,
            Certainty::Known if may_die => {
                u8::try_from(item.quantity - quantity).map_or(Certainty::ToRelearn, Certainty::MayBeHigherBy)
            }
            Certainty::MayBeHigherBy(_) => Certainty::ToRelearn,
            certainty => certainty,
        };
        if replaces {
            item.has_leftovers = item.can_hide_edits && !token_saw_all;
            (item.has_open_decrease, item.overtaking) = (false, 0);
        } else if takes_away {
            item.has_open_decrease = true;
            let may_see_a_rival_set = item.has_leftovers && !token_saw_all;
            if may_see_a_rival_set || manner.repeated || !item.source.is_heard(Heard::Replica(source)) {
                item.note_overtaking((item.quantity - quantity).into());
            }
        }
        item.can_hide_edits |= takes_away;
        item.was_refreshed |= manner.refreshed_by.is_some();
        (item.quantity, item.agreed) = (quantity, None);
        item.source = item.source.and(source);
        item.writer = if token_saw_all || is_writer || replaces { ticket.session } else { NOBODY };
        if quantity == 0 {
            self.removals = self.removals.and(item.source);
        }
        self.settle(at);
        needs_past && !session_saw_all
    }

    /// The node that answered an edit of this item may have passed it on after all.
    pub fn doubt_source(&mut self, serial: u32, relied_on_replica: bool) {
        self.strayed = true;
        let at = match self.items.binary_search_by_key(&serial, |item| item.serial) {
            Ok(at) => at,
            Err(at) if relied_on_replica => {
                self.items.insert(at, Item::new(serial, 0, Source::NONE));
                at
            }
            Err(_) => return self.removals = self.removals.and(Source::UNKNOWN),
        };
        let item = &mut self.items[at];
        (item.source, item.agreed) = (item.source.and(Source::UNKNOWN), None);
        if item.has_open_decrease {
            item.overtaking = u8::MAX;
        }
        if relied_on_replica {
            item.certainty = Certainty::Unknowable;
        } else if item.quantity == 0 {
            self.removals = self.removals.and(item.source);
        }
    }

    /// The session sends its edits again in another region. There the new copies bring along only what the session had
    /// read, and not all that the first replica had, nor what a `stale_token` gave it.
    pub fn resends_edits_of(&mut self, session: u32) {
        self.strayed = true;
        let may_rest_on_others = |item: &Item| item.has_leftovers || item.was_refreshed;
        for item in self.items.iter_mut().filter(|item| item.writer == session && may_rest_on_others(item)) {
            item.writer = NOBODY;
        }
    }

    /// Among those edits is a decrease of this item by so much.
    pub fn resends_decrease(&mut self, item: &str, amount: i64) {
        let parsed = names::parse_item(self.side.household, item.as_bytes());
        if let Some(at) = parsed.filter(|it| self.is_own(it.0)).and_then(|it| self.find(it.1))
            && self.items[at].has_open_decrease
        {
            self.items[at].note_overtaking(amount);
        }
    }

    /// The call got no answer. Unless it is `in_doubt` it was refused, and must never show.
    pub fn failed(&mut self, ticket: &Ticket, in_doubt: bool) {
        self.checkouts_under_way -= u32::from(matches!(ticket.intent, Intent::Checkout { .. }));
        if in_doubt && !matches!(ticket.intent, Intent::Read | Intent::Edit { .. } | Intent::RaceEdit) {
            self.order.lose_count();
        }
        if let Some(at) = self.item_of(ticket.intent) {
            if in_doubt {
                self.items[at].certainty = Certainty::Unknowable;
            }
            self.settle(at);
        }
    }

    fn settle(&mut self, at: usize) {
        let now = self.tick();
        let item = &mut self.items[at];
        (item.busy, item.settled) = (false, now);
        if item.is_spent(self.round) {
            self.items.remove(at);
            self.dropped = now;
        }
    }

    fn is_own(&self, owner: Owner) -> bool {
        owner == self.side.owner
    }
}
