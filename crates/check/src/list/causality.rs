//! What the edits of an item had seen of each other, and so what its sets and removes take away.
//!
//! No answer says what a replica had received, so there are two bounds. An edit *surely saw* what its session knew,
//! what its replica had acknowledged, and its writer's lower numbers. It *may have seen* whatever was sent before
//! it was answered, unless a cut lay between them. One that is `only_seen` goes by its token instead of its replica.

use fixedbitset::FixedBitSet;

use super::cuts::never_heard;
use super::decreases::{Decrease, Ties};
use super::edits::{Edit, Edits, FOLD_AFTER, Kind, NEVER};
use super::knowledge::Knowledge;
use super::timeline::Timeline;
use crate::circumstances::{Circumstances, Side};
use crate::history::{Attempt, Call, Verdict};

/// The bounds take room for each pair of an item's edits. With more than this, its decreases may take anything.
const MAX_EDITS_RELATED: usize = 4096;

pub struct Causality<'a> {
    timeline: &'a Timeline<'a>,
    run: &'a Circumstances,
    checkouts: Spans,
    /// For each edit of an item that has decreases.
    outlooks: Vec<Option<Box<Outlook>>>,
    /// For each edit, what the sessions of its attempts so far all knew, and how many attempts are left.
    pasts: Vec<(Option<Past>, usize)>,
}

/// Sets of the edits of one item, by their rank.
struct Outlook {
    may_see: FixedBitSet,
    sees: FixedBitSet,
    knew_gone: FixedBitSet,
    /// Of a decrease: the increases and sets that it saw, and cannot have seen taken away.
    found: FixedBitSet,
}

/// Likewise by rank.
type Past = Knowledge;

impl<'a> Causality<'a> {
    /// Also tells each edit what times and numbers alone say about its being taken away.
    pub fn new(edits: &mut Edits<'a>, timeline: &'a Timeline<'a>, run: &'a Circumstances) -> Self {
        let outlooks = std::iter::repeat_with(|| None).take(edits.all.len()).collect();
        let pasts = edits.all.iter().map(|edit| (None, edit.attempts.len())).collect();
        let mut causality = Self { timeline, run, checkouts: checkouts(timeline, run), outlooks, pasts };
        for item in &edits.items {
            causality.relate_takers(&mut edits.all, &item.edits);
            if item.edits.len() <= MAX_EDITS_RELATED
                && item.edits.iter().any(|&at| edits.all[at].is_decrease())
            {
                causality.relate_amounts(&edits.all, &item.edits);
            }
        }
        causality
    }

    /// Takes note of what the session of one attempt knew. Once that is settled for the edit, returns the edits
    /// that it takes and that are gone for its session from now on.
    pub fn learn_past(&mut self, index: usize, past: &Knowledge, edits: &mut Edits) -> Option<Vec<usize>> {
        let (edit, (so_far, left)) = (&edits.all[index], &mut self.pasts[index]);
        if *left == 0 || (edit.kind == Kind::Amount && self.outlooks[index].is_none()) {
            return None;
        }
        let of_item = &edits.items[edit.item].edits;
        let mut known = Past::none(of_item.len());
        // A node that could not get the list leaves the edits that have been summed.
        if edit.is_genuine() && !(edit.may_lack_list && of_item.len() > FOLD_AFTER) {
            for (rank, &other) in of_item.iter().enumerate() {
                let is_earlier = other != index && !edits.all[other].is_numbered_after(edit);
                known.arrived.set(rank, past.arrived[other] && is_earlier);
                known.gone.set(rank, past.gone[other]);
            }
        }
        let known = so_far.take().into_iter().fold(known, Past::meet);
        let token = |at: usize| &self.timeline.attempts[at].token;
        let has_one_token = edit.attempts.iter().all(|&at| token(at) == token(edit.attempts[0]));
        *left = if has_one_token { 0 } else { *left - 1 };
        if *left > 0 {
            *so_far = Some(known);
            return None;
        }

        if let Some(mut outlook) = self.outlooks[index].take() {
            outlook.sees.union_with(&known.arrived);
            outlook.may_see.union_with(&known.arrived);
            outlook.knew_gone = known.gone;
            self.find(&mut outlook, index, &edits.all, of_item);
            self.outlooks[index] = Some(outlook);
        }
        let may_take = |&other: &usize| {
            edit.kind != Kind::Amount && edits.all[other].kind != Kind::Remove && edits.all[other].counts_once
        };
        let taken = known.arrived.ones().map(|rank| of_item[rank]).filter(may_take);
        let (alone, mut copied): (Vec<_>, Vec<_>) = taken.partition(|&other| edits.all[other].copies == 1);
        copied.retain(|&other| edits.all[other].copies_meet);
        edits.all[index].takes.extend(alone);
        edits.all[index].takes_in_the_end.extend(&copied);
        Some(copied)
    }

    /// How these edits of one item bear on each other where `arrived` have arrived. `None` if none is a decrease.
    pub fn ties(
        &self,
        chosen: &[usize],
        arrived: &FixedBitSet,
        at_the_end: bool,
        edits: &Edits,
    ) -> Option<Ties> {
        let all = &edits.all;
        let of_item = &edits.items[all[*chosen.iter().find(|&&at| all[at].is_decrease())?].item].edits;
        // Until all copies of an edit have met, the one that is here need not be the one that was seen.
        let is_whole =
            |at: usize| all[at].copies == 1 || (at_the_end && all[at].counts_once && all[at].copies_meet);
        let among_chosen = |holds: &dyn Fn(usize) -> bool| {
            let mut bits = FixedBitSet::with_capacity(chosen.len());
            bits.extend((0..chosen.len()).filter(|&part| holds(chosen[part])));
            bits
        };
        let reordered = among_chosen(&|at| all[at].is_decrease() && self.may_be_reordered(at, chosen, all));
        let mut ties =
            Ties { may_see: Vec::new(), sees: Vec::new(), may_follow: Vec::new(), decreases: Vec::new() };
        for (part, &index) in chosen.iter().enumerate() {
            let (edit, outlook) = (&all[index], self.outlooks[index].as_deref());
            let may_see = |at: usize| outlook.is_none_or(|it| it.may_see[all[at].rank]);
            let sees = |at: usize| outlook.is_some_and(|it| it.sees[all[at].rank]) && is_whole(at);
            ties.may_see.push(among_chosen(&may_see));
            let may_follow = |at: usize| may_see(at) || self.may_cross_cut(at, edit, chosen, all);
            let mut follows = among_chosen(&|at| all[at].is_decrease() && may_follow(at));
            follows.union_with(&reordered);
            ties.may_follow.push(follows);
            ties.sees.push(among_chosen(&sees));
            if !edit.is_decrease() {
                continue;
            }
            // What its session knew to be gone is still there for it where the removal has not arrived.
            let has_same_takers = outlook.is_some_and(|it| {
                it.sees.ones().map(|rank| of_item[rank]).all(|at| all[at].kind == Kind::Amount || arrived[at])
            });
            let knew_gone =
                |at: usize| has_same_takers && outlook.is_some_and(|it| it.knew_gone[all[at].rank]);
            let may_find = |at: usize| may_see(at) && !knew_gone(at);
            let amounts = || of_item.iter().filter(|&&at| may_find(at)).map(|&at| all[at].amount);
            let found = outlook.into_iter().flat_map(|it| it.found.ones()).map(|rank| of_item[rank]);
            let (mut added, mut set) = (0, 0);
            for other in found.filter(|&at| arrived[at] && is_whole(at)).map(|at| &all[at]) {
                if other.kind == Kind::Set { set = other.amount.max(set) } else { added += other.amount }
            }
            let rests_on = among_chosen(&|at| all[at].amount > 0 && may_find(at) && is_whole(at));
            ties.decreases.push(Decrease {
                part,
                most_found: amounts().filter(|amount| *amount > 0).sum(),
                rests_on: rests_on.ones().collect(),
                backed: (added + set + amounts().filter(|amount| *amount < 0).sum::<i64>())
                    .clamp(0, -edit.amount),
                may_be_only_seen: edit.may_be_only_seen,
                is_only_seen: edit.is_only_seen,
            });
        }
        Some(ties)
    }

    /// An edit that came late may have seen a decrease that its writer's higher numbers did not. They follow the
    /// decrease all the same, and so does whatever saw them, however early that was.
    fn may_be_reordered(&self, decrease: usize, others: &[usize], all: &[Edit]) -> bool {
        let may_know =
            |at: &&usize| self.outlooks[**at].as_ref().is_none_or(|it| it.may_see[all[decrease].rank]);
        let (late, early): (Vec<&usize>, Vec<_>) =
            others.iter().filter(|&&at| at != decrease).partition(may_know);
        early.iter().any(|&&early| late.iter().any(|&&late| all[early].is_numbered_after(&all[late])))
    }

    /// A token can carry news of a decrease over a cut, to an edit that others on the far side then see.
    fn may_cross_cut(&self, decrease: usize, edit: &Edit, carriers: &[usize], all: &[Edit]) -> bool {
        let in_time = |other: &Edit| !self.run.precedes(edit.horizon_us, other.sent_us);
        let carries = |&at: &usize| {
            let is_beside = |side: &&Side| all[decrease].sides.iter().any(|its| std::ptr::eq(*side, *its));
            let may_know = self.outlooks[at].as_ref().is_none_or(|it| it.may_see[all[decrease].rank]);
            may_know && in_time(&all[at]) && !all[at].sides.iter().any(is_beside)
        };
        in_time(&all[decrease]) && carriers.iter().any(carries)
    }

    /// Whether a cut kept from `edit` whatever was sent into one of its `sides` from `sent_us` on.
    fn is_cut_off(&self, edit: &Edit, sides: &[&Side], sent_us: u64) -> bool {
        sides.iter().any(|side| never_heard(&edit.attempts, side, sent_us, self.timeline, self.run))
    }

    fn may_see(&self, edit: &Edit, other: &Edit) -> bool {
        let in_time = !self.run.precedes(edit.horizon_us, other.sent_us);
        edit.is_numbered_after(other)
            || (in_time && !other.follows(edit) && !self.is_cut_off(edit, &other.sides, other.sent_us))
    }

    /// Works out what may take away each edit of one item, and what must.
    fn relate_takers(&self, all: &mut [Edit], of_item: &[usize]) {
        let run = self.run;
        let taker_list: Vec<_> = of_item.iter().copied().filter(|&at| all[at].kind != Kind::Amount).collect();
        let takers = Spans::new(taker_list.iter().map(|&at| (at, all[at].sent_us, all[at].horizon_us)), run);
        let has_mixed_copies = taker_list.iter().any(|&at| all[at].has_mixed_copies);
        for &index in of_item {
            let edit = &all[index];
            if edit.kind == Kind::Remove {
                continue;
            }
            let higher: Vec<_> =
                taker_list.iter().copied().filter(|&at| all[at].is_numbered_after(edit)).collect();
            let first_taker_us = |counts: &dyn Fn(usize) -> bool| {
                let may_take = |taker| taker != index && counts(taker) && self.may_see(&all[taker], edit);
                let by_number =
                    higher.iter().filter(|&&taker| counts(taker)).map(|&taker| all[taker].sent_us);
                by_number.fold(takers.first_after(edit.sent_us, may_take), u64::min)
            };
            let safe_until_us = edit.safe_until_us.min(first_taker_us(&|_| true));
            let (mut may_return, mut is_safe_in_the_end) = (false, false);
            if has_mixed_copies {
                let keeps = |taker: usize| {
                    all[taker].is_numbered_after(edit)
                        || !run.precedes(all[taker].final_horizon_us, edit.sent_us)
                };
                may_return = first_taker_us(&|taker| all[taker].has_mixed_copies) != NEVER;
                is_safe_in_the_end = edit.safe_until_us.min(first_taker_us(&keeps)) == NEVER;
            }

            let acknowledged_us = edit.acks.first().map_or(NEVER, |ack| ack.attempt.answered_us);
            let is_one = edit.copies == 1 || (edit.counts_once && edit.copies_meet);
            let mut later = takers.sent_after(acknowledged_us, run);
            if let Some(taker) = later.find(|&taker| is_one && all[taker].is_made_beside(edit, run)) {
                let bought_us = self.checkouts.first_after(edit.sent_us, |_| true);
                let otherwise_us = first_taker_us(&|other| other != taker).min(bought_us);
                let may_vanish = |other: usize| other != index && other != taker && !all[other].is_durable();
                let fleeting_us = first_taker_us(&may_vanish);
                // A taker need not name an edit that was already gone at its replica, so it is
                // only as sure as whatever may have come first.
                if edit.copies == 1 && run.precedes(all[taker].done_us, otherwise_us) {
                    all[taker].takes.push(index);
                } else if run.precedes(all[taker].done_us, fleeting_us) {
                    all[taker].takes_in_the_end.push(index);
                }
            }
            for taker in higher {
                if all[taker].follows(&all[index]) && all[index].counts_once {
                    all[taker].takes.push(index);
                }
            }
            all[index].safe_until_us = safe_until_us;
            (all[index].may_return, all[index].is_safe_in_the_end) = (may_return, is_safe_in_the_end);
        }
    }

    fn relate_amounts(&mut self, all: &[Edit], of_item: &[usize]) {
        for &index in of_item.iter().filter(|&&index| all[index].kind != Kind::Remove) {
            let (edit, none) = (&all[index], FixedBitSet::with_capacity(of_item.len()));
            let mut outlook =
                Outlook { may_see: none.clone(), sees: none.clone(), knew_gone: none.clone(), found: none };
            for other in of_item.iter().filter(|&&other| other != index).map(|&other| &all[other]) {
                if (edit.is_decrease() || other.is_decrease()) && self.may_see(edit, other) {
                    outlook.may_see.insert(other.rank);
                    outlook.sees.set(other.rank, edit.follows(other) || edit.is_made_beside(other, self.run));
                }
            }
            self.find(&mut outlook, index, all, of_item);
            self.outlooks[index] = Some(outlook.into());
        }
    }

    /// Works out what a decrease surely found. Even an `only_seen` one heeds the removals that its replica has.
    fn find(&self, outlook: &mut Outlook, index: usize, all: &[Edit], of_item: &[usize]) {
        let decrease = &all[index];
        if !decrease.is_decrease() {
            return;
        }
        let may_have = |sides: &[&Side], sent_us| {
            !self.run.precedes(decrease.done_us, sent_us) && !self.is_cut_off(decrease, sides, sent_us)
        };
        let takers = of_item.iter().map(|&at| &all[at]).filter(|edit| edit.kind != Kind::Amount);
        let takers: Vec<_> =
            takers.filter(|it| decrease.is_numbered_after(it) || may_have(&it.sides, it.sent_us)).collect();
        outlook.found.clear();
        for edit in outlook.sees.difference(&outlook.knew_gone).map(|rank| &all[of_item[rank]]) {
            let may_know_of = |checkout: usize| {
                let checkout = self.timeline.attempts[checkout];
                may_have(&self.run.sides_of(checkout).collect::<Vec<_>>(), checkout.sent_us)
            };
            let stood = edit.amount > 0
                && !takers.iter().rev().any(|taker| taker.rank != edit.rank && self.may_see(taker, edit))
                && self.checkouts.first_after(edit.sent_us, may_know_of) == NEVER;
            outlook.found.set(edit.rank, stood);
        }
    }
}

/// The attempts that may have closed a round. One in doubt can do so only until that round is seen to be over.
fn checkouts(timeline: &Timeline, run: &Circumstances) -> Spans {
    let round_shown = |attempt: &Attempt| {
        let after_outcome = attempt.answer.outcome().map(|it| it.round + u64::from(it.receipt.is_some()));
        after_outcome.max(attempt.answer.list().map(|list| list.round))
    };
    let span = |(at, attempt): (usize, &Attempt)| {
        let Call::Checkout { round, .. } = attempt.call else { return None };
        let done_us = match attempt.answer.outcome() {
            Some(outcome) if outcome.verdict == Verdict::Won => attempt.answered_us,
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
