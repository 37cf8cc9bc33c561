//! From attempts to edits, with all that times alone tell about each.
//!
//! Retries make one edit of several attempts. One that reaches a replica which has acknowledged
//! the edit is an echo and changes nothing. Any other may leave a copy of its own, and the guarantees
//! let such a copy outlive the removal or purchase of another.

use foldhash::{HashMap, HashMapExt};
use smallvec::SmallVec;

use super::answers::is_valid;
use super::cuts::never_heard;
use super::timeline::Timeline;
use crate::Report;
use crate::circumstances::{Circumstances, Custody};
use crate::history::{Answer, Attempt, Call, Text};

const NEVER: u64 = u64::MAX;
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
    pub kind: Kind,
    pub amount: i64,
    /// Those that were not refused.
    pub attempts: SmallVec<[usize; 2]>,
    pub acks: Vec<Ack<'a>>,
    pub sent_us: u64,
    /// No copy was made after this.
    done_us: u64,
    /// The most copies that there may be.
    pub copies: u32,
    /// No answer before this can lack the edit because another edit took it away.
    pub safe_until_us: u64,
    /// Of a set or remove: edits that are gone wherever it has arrived.
    pub takes: Vec<usize>,
    /// Those that are gone by the end. Something else may have taken them first at its replica,
    /// and that need not have arrived with it.
    pub takes_in_the_end: Vec<usize>,
    /// Whether every copy surely covered the same past.
    pub has_one_past: bool,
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

impl<'a> Edits<'a> {
    pub fn collect(timeline: &Timeline<'a>, run: &Circumstances, report: &mut Report) -> Self {
        let attempts = &timeline.attempts;
        let may_count = |it: &Attempt| it.call.is_edit() && !it.answer.is_refusal() && is_valid(it);
        let mut sent: Vec<_> = (0..attempts.len()).filter(|&at| may_count(attempts[at])).collect();
        sent.sort_by_key(|&at| &attempts[at].id);
        let of_attempt = vec![None; attempts.len()];
        let mut edits = Self { all: Vec::new(), items: Vec::new(), item_named: HashMap::new(), of_attempt };
        for under_id in sent.chunk_by(|&a, &b| !attempts[a].id.is_empty() && attempts[a].id == attempts[b].id)
        {
            if under_id.iter().all(|&at| attempts[at].call == attempts[under_id[0]].call) {
                edits.add(under_id, attempts, run);
            } else {
                // Different edits under one id may each count, or be taken for one another.
                let from = edits.all.len();
                under_id.chunks(1).for_each(|alone| edits.add(alone, attempts, run));
                edits.all[from..].iter_mut().for_each(Edit::promise_nothing);
            }
        }

        edits.all.sort_by_key(|edit| edit.sent_us);
        for (index, edit) in edits.all.iter().enumerate() {
            edits.items[edit.item].edits.push(index);
            edit.attempts.iter().for_each(|&at| _ = edits.of_attempt[at].get_or_insert(index));
            let lost = !edit.acks.is_empty() && edit.acks.iter().all(|ack| ack.custody.lost_for_good);
            report.coverage.edits_excused += u64::from(lost);
        }
        let checkouts = timeline
            .iter()
            .filter(|(_, it)| matches!(it.call, Call::Checkout { .. }) && !it.answer.is_refusal());
        let checkouts = Spans::new(checkouts.map(|(at, it)| (at, it.sent_us, done_us(it))), run);
        for item in &edits.items {
            relate(&mut edits.all, &item.edits, &checkouts, timeline, run);
        }
        edits
    }

    fn add(&mut self, under_id: &[usize], attempts: &[&'a Attempt], run: &Circumstances) {
        let first = attempts[under_id[0]];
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
        let tries = || under_id.iter().map(|&at| attempts[at]);
        let mut edit = Edit {
            item,
            kind,
            amount,
            attempts: under_id.into(),
            acks: Vec::new(),
            sent_us: tries().map(|attempt| attempt.sent_us).min().unwrap_or(first.sent_us),
            done_us: 0,
            copies: 0,
            safe_until_us: NEVER,
            takes: Vec::new(),
            takes_in_the_end: Vec::new(),
            has_one_past: tries().all(|attempt| attempt.token == first.token),
        };
        let mut forgotten = 0;
        for attempt in tries() {
            let acknowledged = matches!(attempt.answer, Answer::Edited { .. });
            let acted_us =
                if acknowledged { attempt.answered_us } else { attempt.sent_us.saturating_add(LINGER_US) };
            let id_is_known = run.latest(acted_us).saturating_sub(edit.sent_us) < run.edit_memory_us;
            let echoes = |ack: &Ack| {
                ack.was_held_for(attempt, acted_us, run)
                    && (acknowledged || run.precedes(ack.attempt.answered_us, attempt.sent_us))
            };
            if !(id_is_known && edit.acks.iter().any(echoes)) {
                edit.copies += 1;
                edit.done_us = edit.done_us.max(done_us(attempt));
                forgotten += u32::from(!id_is_known);
            }
            if acknowledged {
                edit.acks.push(Ack { attempt, custody: run.custody(attempt) });
            }
        }
        if first.route.through_library {
            edit.copies += 1;
        }
        if kind == Kind::Set && edit.copies > 1 {
            edit.safe_until_us = 0;
        }
        // A copy that came after the id was forgotten may count beside the others.
        let extras = if kind == Kind::Amount { forgotten.min(edit.copies - 1) } else { 0 };
        let at = self.all.len();
        self.all.push(edit);
        for _ in 0..extras {
            let mut extra = Edit { acks: Vec::new(), ..self.all[at].clone() };
            extra.promise_nothing();
            self.all.push(extra);
        }
    }
}

impl Edit<'_> {
    fn promise_nothing(&mut self) {
        (self.copies, self.safe_until_us, self.has_one_past) = (u32::MAX, 0, false);
    }

    /// Whether every copy is sure to reach all replicas.
    fn is_durable(&self) -> bool {
        self.only_ack().is_some_and(|ack| !ack.custody.lost_for_good)
    }

    /// The acknowledgement of an edit that can only have been made there.
    fn only_ack(&self) -> Option<&Ack<'_>> {
        self.acks.first().filter(|_| self.copies == 1)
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

fn done_us(attempt: &Attempt) -> u64 {
    if attempt.answer.token().is_some() { attempt.answered_us } else { NEVER }
}

/// Works out what may take away each edit of one item, and what must.
fn relate(all: &mut [Edit], of_item: &[usize], checkouts: &Spans, timeline: &Timeline, run: &Circumstances) {
    let spans = |wanted: fn(Kind) -> bool| {
        let chosen = of_item.iter().filter(|&&index| wanted(all[index].kind));
        Spans::new(chosen.map(|&index| (index, all[index].sent_us, all[index].done_us)), run)
    };
    let (takers, amounts) = (spans(|kind| kind != Kind::Amount), spans(|kind| kind == Kind::Amount));
    let decreases: i64 = of_item.iter().map(|&index| all[index].amount.min(0)).sum();
    for &index in of_item {
        let edit = &all[index];
        if edit.kind == Kind::Remove {
            continue;
        }
        // An add starts afresh on an item that has sunk to zero or below, and so clears edits
        // that can be part of such a sum.
        let may_be_cleared = decreases < 0 && edit.amount <= -decreases;
        let cleared_us =
            if may_be_cleared { amounts.first_after(edit.sent_us, |other| other != index) } else { NEVER };
        let tries = || edit.attempts.iter().map(|&at| timeline.attempts[at]);
        let is_unseen_by = |taker: usize| {
            let mut sides = tries().take(1).flat_map(|attempt| run.sides_of(attempt));
            sides.any(|side| {
                tries().all(|attempt| run.is_sent_into(attempt, side))
                    && never_heard(&all[taker].attempts, side, edit.sent_us, timeline, run)
            })
        };
        let taken_us = |except: Option<usize>| {
            let may_take = |taker| taker != index && Some(taker) != except && !is_unseen_by(taker);
            takers.first_after(edit.sent_us, may_take).min(cleared_us)
        };
        let safe_until_us = edit.safe_until_us.min(taken_us(None));

        let local_taker = edit.only_ack().and_then(|ack| {
            takers.sent_after(ack.attempt.answered_us, run).find_map(|taker| {
                let theirs = all[taker].only_ack()?.attempt;
                ack.was_held_for(theirs, theirs.answered_us, run).then_some((taker, theirs.answered_us))
            })
        });
        if let Some((taker, answered_us)) = local_taker {
            let otherwise_us = taken_us(Some(taker)).min(checkouts.first_after(edit.sent_us, |_| true));
            let may_vanish = |other: usize| other != index && other != taker && !all[other].is_durable();
            let mut fleeting_us = takers.first_after(edit.sent_us, may_vanish);
            if may_be_cleared {
                fleeting_us = fleeting_us.min(amounts.first_after(edit.sent_us, may_vanish));
            }
            // A taker need not name an edit that was already gone at its replica, so it is
            // only as sure as whatever may have come first.
            if run.precedes(answered_us, otherwise_us) {
                all[taker].takes.push(index);
            } else if run.precedes(answered_us, fleeting_us) {
                all[taker].takes_in_the_end.push(index);
            }
        }
        all[index].safe_until_us = safe_until_us;
    }
}

/// Requests by when they were sent, for finding the first that may have acted after some moment.
struct Spans(Vec<Span>);

struct Span {
    index: usize,
    sent_us: u64,
    done_us: u64,
    all_so_far_done_us: u64,
}

impl Spans {
    fn new(spans: impl Iterator<Item = (usize, u64, u64)>, run: &Circumstances) -> Self {
        let span = |(index, sent_us, done_us)| Span {
            index,
            sent_us,
            done_us: run.latest(done_us),
            all_so_far_done_us: 0,
        };
        let mut spans: Vec<_> = spans.map(span).collect();
        spans.sort_by_key(|span| span.sent_us);
        let mut latest = 0;
        for span in &mut spans {
            latest = span.done_us.max(latest);
            span.all_so_far_done_us = latest;
        }
        Self(spans)
    }

    /// When the first request was sent that may have acted at or after `us`.
    fn first_after(&self, us: u64, counts: impl Fn(usize) -> bool) -> u64 {
        let rest = &self.0[self.0.partition_point(|span| span.all_so_far_done_us < us)..];
        let first = rest.iter().find(|span| span.done_us >= us && counts(span.index));
        first.map_or(NEVER, |span| span.sent_us)
    }

    fn sent_after(&self, us: u64, run: &Circumstances) -> impl Iterator<Item = usize> {
        self.0[self.0.partition_point(|span| !run.precedes(us, span.sent_us))..].iter().map(|span| span.index)
    }
}
