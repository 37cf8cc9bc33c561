//! What the edits of a slot had seen of each other, and so what its sets and removes take away.
//!
//! Tokens are opaque, so there are two bounds. An edit *surely saw* what its session had made or been shown, and what
//! it names. It *may have seen* its session's edits, and whatever was sent before an answer last told that session of
//! others', unless a cut lay between them. One without
//! an id also surely saw what its replica had acknowledged, and may have seen whatever was sent before its answer.

use fixedbitset::FixedBitSet;

use super::cuts::never_heard;
use super::decreases::{Decrease, Ties};
use super::edits::{Edit, Edits, Kind, NEVER, Slot};
use super::knowledge::Knowledge;
use super::quantity;
use super::timeline::{Timeline, round_shown};
use crate::circumstances::Circumstances;
use crate::history::{Attempt, Call};
use crate::{Promise, Report};

/// The bounds take room for each pair of an item's edits. With more than this, its decreases may take anything.
const MAX_EDITS_RELATED: usize = 4096;
/// How far back a session's past is searched for an edit, before it is taken to have made that.
const MAX_ANCESTORS: usize = 500;

pub struct Causality<'a> {
    timeline: &'a Timeline<'a>,
    run: &'a Circumstances,
    checkouts: Spans,
    /// For each edit of an item that has decreases.
    outlooks: Vec<Option<Box<Outlook>>>,
    /// For each edit, what the sessions of its makers so far all knew, and how many makers are left.
    pasts: Vec<(Option<FixedBitSet>, usize)>,
    /// For each decrease, what it has yet to take after the checkouts so far.
    unspent: Vec<quantity::Span>,
}

/// Sets of the edits of one item, by their rank.
struct Outlook {
    /// Of a decrease.
    may_see: FixedBitSet,
    /// What a decrease surely saw, or what an increase surely came after.
    sees: FixedBitSet,
}

impl<'a> Causality<'a> {
    /// Also tells each edit what times and names alone say about its being taken away.
    pub fn new(
        edits: &mut Edits<'a>,
        timeline: &'a Timeline<'a>,
        run: &'a Circumstances,
        report: &mut Report,
    ) -> Self {
        let outlooks = std::iter::repeat_with(|| None).take(edits.all.len()).collect();
        let pasts = edits.all.iter().map(|edit| (None, edit.makers.len())).collect();
        let unspent = edits.all.iter().map(|edit| (-edit.amount).max(0)).map(|it| (it, it)).collect();
        let mut causality =
            Self { timeline, run, checkouts: checkouts(timeline, run), outlooks, pasts, unspent };
        for slot in &edits.slots {
            causality.relate_takers(&mut edits.all, slot, report);
            if slot.edits.len() <= MAX_EDITS_RELATED
                && slot.edits.iter().any(|&at| edits.all[at].is_decrease())
            {
                causality.relate_amounts(&edits.all, &slot.edits);
                causality.check_idle_decreases(&edits.all, slot, report);
            }
        }
        causality
    }

    /// Takes note of what the session of one attempt knew. Once that is settled for the edit, returns the edits
    /// that it takes and that are gone for its session from now on.
    pub fn learn_past(
        &mut self,
        index: usize,
        attempt: usize,
        past: &Knowledge,
        edits: &mut Edits,
    ) -> Option<Vec<usize>> {
        let (edit, (so_far, left)) = (&edits.all[index], &mut self.pasts[index]);
        let matters = edit.kind != Kind::Amount || self.outlooks[index].is_some();
        if *left == 0 || !matters || !edit.makers.contains(&attempt) {
            return None;
        }
        let of_slot = &edits.slots[edit.slot].edits;
        let is_known =
            |other: usize| past.arrived[other] && !edit.parts.contains(&other) && edit.is_genuine();
        let mut known = FixedBitSet::with_capacity(of_slot.len());
        known.extend((0..of_slot.len()).filter(|&rank| is_known(of_slot[rank])));
        so_far.take().inspect(|so_far| known.intersect_with(so_far));
        let token = |at: usize| &self.timeline.attempts[at].token;
        let has_one_token = edit.makers.iter().all(|&at| token(at) == token(attempt));
        *left = if has_one_token { 0 } else { *left - 1 };
        if *left > 0 {
            *so_far = Some(known);
            return None;
        }

        if let Some(outlook) = &mut self.outlooks[index] {
            outlook.sees.union_with(&known);
            outlook.may_see.union_with(&known);
        }
        let taken = known.ones().map(|rank| of_slot[rank]).filter(|&other| can_take(edit, &edits.all[other]));
        let (alone, mut copied): (Vec<_>, Vec<_>) = taken.partition(|&other| edits.all[other].copies == 1);
        copied.retain(|&other| edits.all[other].copies_meet);
        edits.all[index].takes.extend(alone);
        edits.all[index].takes_in_the_end.extend(&copied);
        Some(copied)
    }

    /// How these edits of one item bear on each other. `None` if none is a decrease.
    pub fn ties(&self, chosen: &[usize], at_the_end: bool, edits: &Edits) -> Option<Ties> {
        let all = &edits.all;
        // Until all copies of an edit have met, the one that is here need not be the one that was seen.
        let is_whole = |it: &Edit| it.copies == 1 || (at_the_end && it.counts_once && it.copies_meet);
        let sees = |edit: usize, other: usize| {
            let other = &all[other];
            let is_same_everywhere =
                other.is_decrease() && other.copies_agree || other.parts == all[edit].parts;
            self.outlooks[edit].as_ref().is_some_and(|it| it.sees[other.rank])
                && (is_whole(other) || is_same_everywhere && other.counts_once)
        };
        let increases = |holds: &dyn Fn(usize) -> bool| {
            (0..chosen.len()).filter(|&part| all[chosen[part]].amount > 0 && holds(chosen[part])).collect()
        };
        let decrease = |(part, &index): (usize, &usize)| {
            let may_see = |at: usize| self.outlooks[index].as_ref().is_none_or(|it| it.may_see[all[at].rank]);
            Decrease {
                part,
                unspent: self.unspent[index],
                may_have_seen: increases(&may_see),
                saw: increases(&|at| sees(index, at)),
                out_of_reach: increases(&|at| {
                    !may_see(at) && (self.run.decreases_take_only_seen || sees(at, index))
                }),
            }
        };
        let decreases: Vec<_> =
            chosen.iter().enumerate().filter(|(_, at)| all[**at].is_decrease()).map(decrease).collect();
        (!decreases.is_empty()).then_some(Ties { decreases })
    }

    /// Whether it is a decrease that may have seen an increase which a checkout of `agreed` lacks. What it has not taken
    /// from the receipt then counts in the next round.
    pub fn may_be_carried(&self, index: usize, agreed: &Knowledge, edits: &Edits) -> bool {
        let (edit, outlook) = (&edits.all[index], &self.outlooks[index]);
        let may_be_lacked = |&at: &usize| {
            let may_see = outlook.as_ref().is_none_or(|it| it.may_see[edits.all[at].rank]);
            edits.all[at].amount > 0 && may_see && !agreed.arrived[at] && !agreed.gone[at]
        };
        self.unspent[index].1 > 0 && edits.slots[edit.slot].edits.iter().any(may_be_lacked)
    }

    /// Notes how much a decrease has taken from a receipt.
    pub fn spend(&mut self, index: usize, (least, most): quantity::Span) {
        let unspent = &mut self.unspent[index];
        *unspent = ((unspent.0 - most).max(0), (unspent.1 - least).max(0));
    }

    /// An edit is seen by its name. So whoever saw one may also have seen another that a caller sent under that name.
    fn may_see(&self, index: usize, other: usize, all: &[Edit]) -> bool {
        let mut namesakes = all[other].namesakes.iter().copied().chain([other]);
        namesakes.any(|other| self.may_see_itself(index, other, all))
    }

    fn may_see_itself(&self, index: usize, other: usize, all: &[Edit]) -> bool {
        let (edit, other) = (&all[index], &all[other]);
        let is_cut_off = |side| {
            edit.makers.iter().all(|maker| {
                let sources = match self.timeline.attempts[*maker].may_see_replica()
                    || !self.timeline.links[*maker].traced
                {
                    true => std::slice::from_ref(maker),
                    false => &self.timeline.links[*maker].parents,
                };
                never_heard(sources, side, other.sent_us, self.timeline, self.run)
            })
        };
        let in_time = edit.parts != other.parts && !self.run.precedes(edit.horizon_us, other.sent_us);
        let may_know = || edit.makers.iter().any(|&maker| self.may_know(maker, other));
        other.namers.contains(&index) || in_time && may_know() && !other.sides.iter().copied().any(is_cut_off)
    }

    /// Whether the session of that attempt had made the edit, or can have been told of it.
    fn may_know(&self, attempt: usize, edit: &Edit) -> bool {
        let first = edit.attempts.iter().min().copied().unwrap_or(0);
        let mut since = self.timeline.ancestors(attempt).take_while(|at| *at >= first).enumerate();
        self.run.may_write_format_4
            || self.timeline.attempts[attempt].may_see_replica()
            || !self.run.precedes(self.timeline.links[attempt].told_us, edit.sent_us)
            || !edit.is_genuine()
            || since.any(|(count, at)| count == MAX_ANCESTORS || edit.attempts.contains(&at))
    }

    /// Whether its one copy was made, by an attempt of that `manner`, at a replica that had acknowledged the other edit.
    fn is_made_beside(&self, edit: &Edit, other: &Edit, manner: fn(&Attempt) -> bool) -> bool {
        let fits =
            |it: &Attempt| manner(it) && other.was_held_for(it, self.run) && !self.run.may_lack_list(it);
        edit.only_ack().is_some() && edit.makers.iter().all(|&at| fits(self.timeline.attempts[at]))
    }

    /// Whether the replica had to say `stale_token` to `edit`, if `other` stood there and the edit had not seen it.
    fn would_be_stale(&self, edit: &Edit, other: &Edit, all: &[Edit], slot: &Slot) -> bool {
        let sent = slot
            .edits
            .iter()
            .map(|&at| &all[at])
            .take_while(|it| !self.run.precedes(edit.done_us, it.sent_us));
        let most_hidden = || -sent.filter(|it| it.rank != edit.rank).map(|it| it.amount.min(0)).sum::<i64>();
        let outdone = if (edit.kind, other.kind) == (Kind::Set, Kind::Set) { edit.amount } else { 0 };
        let is_alone = || all[edit.parts.clone()].iter().filter(|it| it.slot == edit.slot).count() == 1;
        self.is_made_beside(edit, other, |it| it.is_named() && !it.only_seen)
            && self.run.precedes(edit.done_us, slot.may_miscount_from_us)
            && is_alone()
            && other.amount - outdone > most_hidden()
    }

    /// Works out what may take away each edit of one slot, and what must.
    fn relate_takers(&self, all: &mut [Edit], slot: &Slot, report: &mut Report) {
        let run = self.run;
        let takers = slot.edits.iter().filter(|&&at| all[at].kind != Kind::Amount);
        let takers = Spans::new(takers.map(|&at| (at, all[at].sent_us, all[at].horizon_us)), run);
        for &index in &slot.edits {
            let named = all[index].names.iter().filter(|&&at| can_take(&all[index], &all[at]));
            let named: Vec<_> = named.copied().collect();
            all[index].takes.extend(named);
            let edit = &all[index];
            if edit.kind == Kind::Remove {
                continue;
            }
            let first_taker_us = |counts: &dyn Fn(usize) -> bool| {
                let may_take = |taker| counts(taker) && self.may_see(taker, index, all);
                let namers = edit.namers.iter().filter(|&&at| all[at].kind != Kind::Amount && counts(at));
                namers.map(|&at| all[at].sent_us).fold(takers.first_after(edit.sent_us, may_take), u64::min)
            };
            let safe_until_us = edit.safe_until_us.min(first_taker_us(&|_| true));

            let is_one = edit.copies == 1 || (edit.counts_once && edit.copies_meet);
            let acknowledged = edit.acks.first().filter(|_| is_one);
            let later = || takers.sent_after(acknowledged.map_or(NEVER, |ack| ack.attempt.answered_us), run);
            // Each with whether it takes the edit at once.
            let plain = later().find(|&taker| self.is_made_beside(&all[taker], edit, Attempt::sees_replica));
            let plain = plain.map(|taker| (taker, true));
            // One that was not stale had seen the edit, unless something else had taken that already.
            let fresh = later().find(|&taker| self.would_be_stale(&all[taker], edit, all, slot));
            let fresh = fresh.and_then(|taker| {
                let otherwise_us = first_taker_us(&|other| other != taker).min(self.bought_us(edit, slot));
                let fleeting_us = first_taker_us(&|other| other != taker && !all[other].is_durable());
                let stood = run.precedes(all[taker].done_us, otherwise_us);
                if stood && !self.check_fresh(self.may_see(taker, index, all), &all[taker], edit, report) {
                    return None;
                }
                run.precedes(all[taker].done_us, fleeting_us).then_some((taker, stood))
            });
            all[index].safe_until_us = safe_until_us;
            for (taker, at_once) in plain.into_iter().chain(fresh) {
                match at_once && all[index].copies == 1 {
                    true => all[taker].takes.push(index),
                    false => all[taker].takes_in_the_end.push(index),
                }
            }
        }
    }

    /// No checkout or erase that was sent before this can have taken the edit.
    fn bought_us(&self, edit: &Edit, slot: &Slot) -> u64 {
        self.checkouts.first_after(edit.sent_us, |at| {
            slot.key.item.is_some() || matches!(self.timeline.attempts[at].call, Call::Erase { .. })
        })
    }

    fn check_fresh(&self, is_fresh: bool, taker: &Edit, standing: &Edit, report: &mut Report) -> bool {
        report.demand(Promise::RemovalsHold, is_fresh, || {
            let what = "an edit was not told `stale_token`, although its replica had an unseen one that changes its result";
            (what, [standing, taker].map(|edit| edit.acks[0].attempt))
        });
        is_fresh
    }

    fn relate_amounts(&mut self, all: &[Edit], of_item: &[usize]) {
        for &index in of_item.iter().filter(|&&index| all[index].kind != Kind::Remove) {
            let (edit, none) = (&all[index], FixedBitSet::with_capacity(of_item.len()));
            let mut outlook = Outlook { may_see: none.clone(), sees: none };
            // An increase is later than all that its replica had, whatever it has seen.
            let manner = if edit.is_decrease() { Attempt::sees_replica } else { |_: &Attempt| true };
            for &at in of_item.iter().filter(|&&at| all[at].is_decrease() != edit.is_decrease()) {
                outlook.may_see.set(all[at].rank, edit.is_decrease() && self.may_see(index, at, all));
                outlook.sees.set(all[at].rank, self.is_made_beside(edit, &all[at], manner));
            }
            outlook.sees.extend(edit.names.iter().map(|&at| all[at].rank));
            self.outlooks[index] = Some(outlook.into());
        }
    }

    /// A decrease that saw no increase counts for nothing, so it is stale wherever the item shows.
    fn check_idle_decreases(&self, all: &[Edit], slot: &Slot, report: &mut Report) {
        for &index in slot.edits.iter().filter(|&&at| all[at].is_decrease()) {
            let (decrease, mut others) = (&all[index], slot.edits.iter().map(|&at| &all[at]));
            let mut may_see = self.outlooks[index].iter().flat_map(|it| it.may_see.ones());
            let shows = |it: &&Edit| {
                self.run.precedes(decrease.done_us, it.safe_until_us.min(self.bought_us(it, slot)))
                    && self.would_be_stale(decrease, it, all, slot)
            };
            if may_see.all(|rank| all[slot.edits[rank]].amount <= 0)
                && let Some(standing) = others.find(shows)
            {
                self.check_fresh(false, decrease, standing, report);
            }
        }
    }
}

/// Whether `taker` takes away the other edit if it has seen it.
fn can_take(taker: &Edit, other: &Edit) -> bool {
    taker.kind != Kind::Amount && other.kind != Kind::Remove && other.counts_once
}

/// The attempts that may have closed a round. One in doubt can do so only until that round is seen to be over.
fn checkouts(timeline: &Timeline, run: &Circumstances) -> Spans {
    let span = |(at, attempt): (usize, &Attempt)| {
        let round = match attempt.call {
            Call::Checkout { round, .. } => round,
            Call::Erase { .. } => u64::MAX,
            _ => return None,
        };
        let done_us = match attempt.answer.outcome() {
            Some(outcome) if outcome.ends_round() => attempt.answered_us,
            None if !attempt.answer.is_refusal() => {
                let is_over = |other: &&&Attempt| round_shown(other) > Some(round);
                timeline.attempts.iter().find(is_over).map_or(NEVER, |other| other.answered_us)
            }
            _ => return None,
        };
        Some((at, attempt.sent_us, done_us))
    };
    Spans::new(timeline.iter().filter_map(span), run)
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
