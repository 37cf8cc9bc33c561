//! From attempts to edits: which attempts are one edit, and how many copies of it they may have left.
//!
//! An edit is named by its id, or else by its writer and number. A retry that reaches a replica which has
//! acknowledged the edit is an echo and changes nothing. Any other may leave a copy of its own. The copies count
//! as one, but each has seen other things, and a replica may hold one without the others.

use foldhash::{HashMap, HashMapExt};
use smallvec::SmallVec;

use super::answers::is_valid;
use super::timeline::Timeline;
use crate::Report;
use crate::circumstances::{Circumstances, Custody, Side};
use crate::history::{Answer, Attempt, Call, Numbered, Text};

pub const NEVER: u64 = u64::MAX;
/// An item with no more edits than this has had none of them summed into one.
pub const FOLD_AFTER: usize = 32;
/// How late a node is taken to act on a request that it never answered, when judging whether it
/// still knew the id.
const LINGER_US: u64 = 10_000_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// An add or a change.
    Amount,
    Set,
    Remove,
}

#[derive(Clone)]
pub struct Edit<'a> {
    pub item: usize,
    /// Its index among the item's edits.
    pub rank: usize,
    pub kind: Kind,
    pub amount: i64,
    /// Those that were not refused.
    pub attempts: SmallVec<[usize; 2]>,
    pub acks: Vec<Ack<'a>>,
    pub sent_us: u64,
    /// No copy was made after this.
    pub done_us: u64,
    /// No copy saw an edit that was first sent after this, but for its writer's lower numbers.
    pub horizon_us: u64,
    /// The most copies that there may be.
    pub copies: u32,
    /// False if a copy came after the name may have been forgotten, so that each is bought or removed by itself.
    pub counts_once: bool,
    /// No disk that may have taken a copy was lost, so all copies meet in the end.
    pub copies_meet: bool,
    /// The sides of cuts that all its attempts were sent into.
    pub sides: Vec<&'a Side>,
    pub may_be_only_seen: bool,
    pub is_only_seen: bool,
    /// Some copy was made by a node that may have been without the list.
    pub may_lack_list: bool,
    numbered: Option<&'a Numbered>,
    /// Until when its name is remembered, and by when its last copy is taken to have been made.
    named_until_us: u64,
    acted_us: u64,
    /// No answer before this can lack the edit because another edit took it away.
    pub safe_until_us: u64,
    /// The same for the final reads, by when every late first copy has met its repeat.
    pub is_safe_in_the_end: bool,
    /// The first copy of a set or remove may take it, and give it back on meeting an `only_seen` repeat.
    pub may_return: bool,
    /// Of a set or remove: it has a copy with `only_seen`, and one without.
    pub has_mixed_copies: bool,
    /// Once its copies have met, it takes no edit that was first sent after this, but for its writer's lower numbers.
    pub final_horizon_us: u64,
    /// Of a set or remove: edits that are gone wherever it has arrived.
    pub takes: Vec<usize>,
    /// Those that are gone by the end. Something else may have taken them first at its replica, or it may have
    /// seen another copy of them, and that need not have arrived with it.
    pub takes_in_the_end: Vec<usize>,
}

#[derive(Clone)]
pub struct Ack<'a> {
    pub attempt: &'a Attempt,
    pub custody: Custody,
}

pub struct Item<'a> {
    pub name: &'a Text,
    pub edits: Vec<usize>,
}

pub struct Edits<'a> {
    /// In the order of their first sending.
    pub all: Vec<Edit<'a>>,
    pub items: Vec<Item<'a>>,
    pub item_named: HashMap<&'a Text, usize>,
    /// The edit that each attempt of the timeline belongs to.
    pub of_attempt: Vec<Option<usize>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name<'a> {
    Id(&'a str),
    Number(&'a Numbered),
}

impl<'a> Name<'a> {
    pub fn of(attempt: &'a Attempt) -> Option<Self> {
        if attempt.id.is_empty() {
            attempt.numbered.as_ref().map(Self::Number)
        } else {
            Some(Self::Id(&attempt.id))
        }
    }
}

impl<'a> Edits<'a> {
    pub fn collect(timeline: &Timeline<'a>, run: &'a Circumstances, report: &mut Report) -> Self {
        let attempts = &timeline.attempts;
        let may_count = |it: &Attempt| it.call.is_edit() && !it.answer.is_refusal() && is_valid(it);
        let mut sent: Vec<_> = (0..attempts.len()).filter(|&at| may_count(attempts[at])).collect();
        let name = |at: usize| Name::of(attempts[at]);
        sent.sort_by_key(|&at| name(at));
        let of_attempt = vec![None; attempts.len()];
        let mut edits = Self { all: Vec::new(), items: Vec::new(), item_named: HashMap::new(), of_attempt };
        for same_name in sent.chunk_by(|&a, &b| name(a).is_some() && name(a) == name(b)) {
            if same_name.iter().all(|&at| attempts[at].call == attempts[same_name[0]].call) {
                edits.add(same_name, timeline, run);
            } else {
                // Different edits under one name may each count, or be taken for one another.
                let from = edits.all.len();
                same_name.chunks(1).for_each(|alone| edits.add(alone, timeline, run));
                edits.all[from..].iter_mut().for_each(Edit::promise_nothing);
            }
        }

        edits.all.sort_by_key(|edit| edit.sent_us);
        for (index, edit) in edits.all.iter_mut().enumerate() {
            edit.rank = edits.items[edit.item].edits.len();
            edits.items[edit.item].edits.push(index);
            edit.attempts.iter().for_each(|&at| _ = edits.of_attempt[at].get_or_insert(index));
            let lost = !edit.acks.is_empty() && edit.acks.iter().all(|ack| ack.custody.lost_for_good);
            report.coverage.edits_excused += u64::from(lost);
        }
        edits
    }

    fn add(&mut self, same_name: &[usize], timeline: &Timeline<'a>, run: &'a Circumstances) {
        let tries = || same_name.iter().map(|&at| timeline.attempts[at]);
        let first = timeline.attempts[same_name[0]];
        let (name, kind, amount) = match &first.call {
            Call::Add { item, quantity: amount } | Call::Change { item, by: amount } => {
                (item, Kind::Amount, *amount)
            }
            Call::Set { item, quantity } => (item, Kind::Set, *quantity),
            Call::Remove { item } => (item, Kind::Remove, 0),
            _ => return,
        };
        let item = *self.item_named.entry(name).or_insert_with(|| {
            self.items.push(Item { name, edits: Vec::new() });
            self.items.len() - 1
        });
        let sent_us = tries().map(|attempt| attempt.sent_us).min().unwrap_or(first.sent_us);
        let memory_us = if first.id.is_empty() && first.numbered.is_some() {
            run.number_memory_us
        } else {
            run.edit_memory_us
        };
        let mut edit = Edit {
            item,
            rank: 0,
            kind,
            amount,
            attempts: same_name.into(),
            acks: Vec::new(),
            sent_us,
            done_us: 0,
            horizon_us: 0,
            copies: 0,
            counts_once: true,
            copies_meet: tries().all(|attempt| run.keeps_disk(attempt)),
            sides: run.sides_of(first).filter(|side| tries().all(|it| run.is_sent_into(it, side))).collect(),
            may_be_only_seen: false,
            is_only_seen: true,
            may_lack_list: false,
            numbered: first.numbered.as_ref().filter(|_| tries().all(|it| it.numbered == first.numbered)),
            named_until_us: sent_us.saturating_add(memory_us),
            acted_us: 0,
            safe_until_us: NEVER,
            is_safe_in_the_end: false,
            may_return: false,
            has_mixed_copies: false,
            final_horizon_us: NEVER,
            takes: Vec::new(),
            takes_in_the_end: Vec::new(),
        };
        let mut forgotten = 0;
        for &at in same_name {
            let attempt = timeline.attempts[at];
            let acknowledged = matches!(attempt.answer, Answer::Edited { .. });
            let acted_us =
                if acknowledged { attempt.answered_us } else { attempt.sent_us.saturating_add(LINGER_US) };
            let name_is_known = run.latest(acted_us).saturating_sub(sent_us) < memory_us;
            let echoes = |ack: &Ack| {
                ack.was_held_for(attempt, acted_us, run)
                    && (acknowledged || run.precedes(ack.attempt.answered_us, attempt.sent_us))
            };
            if !(name_is_known && edit.acks.iter().any(echoes)) {
                edit.add_copy(at, timeline, run);
                edit.acted_us = edit.acted_us.max(run.latest(acted_us));
                forgotten += u32::from(!name_is_known);
            } else if !edit.acks.iter().any(|ack| run.precedes(ack.attempt.answered_us, attempt.sent_us)) {
                // There is one copy, but a repeat that was sent before any answer may have been the one to make it.
                edit.may_be_only_seen |= edit.takes_only_seen(attempt);
            }
            if acknowledged {
                edit.acks.push(Ack { attempt, custody: run.custody(attempt) });
            }
        }
        let forgotten = forgotten.min(edit.copies - 1);
        edit.copies += u32::from(first.route.through_library);
        edit.counts_once = forgotten == 0;
        if kind == Kind::Set && !edit.counts_once {
            edit.safe_until_us = 0;
        }
        let plain = tries().filter(|attempt| !attempt.only_seen).count();
        edit.has_mixed_copies =
            kind != Kind::Amount && edit.copies > 1 && (1..same_name.len()).contains(&plain);
        if edit.has_mixed_copies && plain == 1 && edit.counts_once && edit.copies_meet {
            // A later repeat may have a later token.
            let repeats = || tries().filter(|attempt| attempt.only_seen);
            let answered =
                edit.acks.iter().filter(|ack| ack.attempt.only_seen).map(|ack| ack.attempt.answered_us);
            let last_sent_us = repeats().map(|attempt| attempt.sent_us).max().unwrap_or(0);
            edit.final_horizon_us = answered.min().unwrap_or(NEVER).max(last_sent_us);
        }
        // A copy that came after the name was forgotten may count beside the others.
        let at = self.all.len();
        self.all.push(edit);
        for _ in 0..if kind == Kind::Amount { forgotten } else { 0 } {
            let mut extra = Edit { acks: Vec::new(), ..self.all[at].clone() };
            extra.promise_nothing();
            self.all.push(extra);
        }
    }
}

impl Edit<'_> {
    fn add_copy(&mut self, at: usize, timeline: &Timeline, run: &Circumstances) {
        let (attempt, link) = (timeline.attempts[at], &timeline.links[at]);
        let done_us = if attempt.answer.token().is_some() { attempt.answered_us } else { NEVER };
        let only_seen = self.takes_only_seen(attempt);
        // A token covers nothing that was sent after it was given.
        let given_us = link.parents.iter().map(|&parent| timeline.attempts[parent].answered_us).max();
        let horizon_us = if only_seen && link.traced { given_us.unwrap_or(0) } else { done_us };
        self.copies += 1;
        self.done_us = self.done_us.max(done_us);
        self.horizon_us = self.horizon_us.max(horizon_us);
        self.may_be_only_seen |= only_seen || attempt.route.through_library;
        self.is_only_seen &= only_seen;
        self.may_lack_list |= run.may_lack_list(attempt);
    }

    fn takes_only_seen(&self, attempt: &Attempt) -> bool {
        attempt.only_seen && (self.kind != Kind::Amount || self.amount < 0)
    }

    fn promise_nothing(&mut self) {
        (self.copies, self.counts_once, self.copies_meet) = (u32::MAX, false, false);
        (self.safe_until_us, self.named_until_us, self.final_horizon_us) = (0, 0, NEVER);
    }

    /// Whether it is certain to do what it says. One that shares its name with another edit is not.
    pub fn is_genuine(&self) -> bool {
        self.copies != u32::MAX
    }

    pub fn is_decrease(&self) -> bool {
        self.amount < 0
    }

    /// Whether every copy is sure to reach all replicas.
    pub fn is_durable(&self) -> bool {
        self.only_ack().is_some_and(|ack| !ack.custody.lost_for_good)
    }

    /// The acknowledgement of an edit that can only have been made there.
    pub fn only_ack(&self) -> Option<&Ack<'_>> {
        self.acks.first().filter(|_| self.copies == 1)
    }

    /// Whether its writer gave it a higher number than the other.
    pub fn is_numbered_after(&self, other: &Self) -> bool {
        let both = self.numbered.zip(other.numbered);
        both.is_some_and(|(ours, theirs)| ours.number > theirs.number && ours.writer == theirs.writer)
    }

    /// The same, and the store must still have known both numbers when the later of the two came.
    pub fn follows(&self, other: &Self) -> bool {
        self.is_numbered_after(other)
            && self.acted_us < other.named_until_us
            && other.acted_us < self.named_until_us
    }

    /// Whether its one copy was made by a replica that had acknowledged the other edit, and went by what it had.
    pub fn is_made_beside(&self, other: &Self, run: &Circumstances) -> bool {
        let Some(Ack { attempt: ours, .. }) = self.only_ack() else { return false };
        let had = |ack: &Ack| {
            run.precedes(ack.attempt.answered_us, ours.sent_us)
                && ack.was_held_for(ours, ours.answered_us, run)
        };
        !self.may_be_only_seen
            && !self.may_lack_list
            && !other.is_numbered_after(self)
            && other.acks.iter().any(had)
    }
}

impl Ack<'_> {
    /// Whether `other` went to the same replica, and that had kept its disk up to `until_us`.
    pub fn was_held_for(&self, other: &Attempt, until_us: u64, run: &Circumstances) -> bool {
        let (ours, theirs) = (&self.attempt.route, &other.route);
        !ours.passed_on && !theirs.passed_on && ours.node == theirs.node && self.was_held_until(until_us, run)
    }

    pub fn was_held_until(&self, us: u64, run: &Circumstances) -> bool {
        run.precedes(us, self.custody.sure_until_us)
    }
}
