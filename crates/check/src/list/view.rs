//! Judges the items and fields of one answer.
//!
//! For that answer, each edit is one of three things. It is *gone* if the session or the agreed
//! state knows so, or a set or remove that takes it has surely arrived. It is *certain* to count if
//! it has surely arrived and nothing can have removed or bought it yet. Otherwise it is in doubt.
//! The quantities must be explained on those terms, and the explanation settles some of the doubt.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;

use super::blame::{blame, blame_field};
use super::causality::Causality;
use super::decreases::taken_by;
use super::edits::{Ack, Edits, Key, Kind};
use super::knowledge::Knowledge;
use super::quantity::{Part, Role, Span, explain};
use super::steps::Steps;
use super::timeline::Timeline;
use crate::circumstances::Circumstances;
use crate::history::{Attempt, Call, List, Receipt, Text};
use crate::{Promise, Report};

/// One wrong answer makes many more look wrong, so a list's items are judged only this far.
const MOST_VIOLATIONS: u32 = 20;

/// A look at the list's items.
pub struct Sight<'a> {
    /// The attempt that was shown them, and the one whose token asked for them.
    pub answer: usize,
    pub asker: usize,
    pub sent_us: u64,
    pub answered_us: u64,
    pub round: u64,
    pub is_ordered: bool,
    pub sources: Sources<'a>,
    pub contents: Contents<'a>,
}

/// Whose acknowledged edits must have arrived, beyond the session's and the agreed ones.
pub enum Sources<'a> {
    None,
    OwnDisk,
    Heard { unheard: &'a [Text] },
    Everything,
}

#[derive(Clone, Copy)]
pub enum Contents<'a> {
    Nothing,
    /// An erase shows nothing, and takes all that it has seen.
    Erased,
    Item(&'a Text, Option<i64>),
    /// Some of the items that show.
    Items(&'a BTreeMap<Text, i64>),
    List(&'a List),
    Receipt(&'a Receipt),
}

/// What shows under one key: a quantity, a text or neither.
#[derive(Clone, Copy, Default)]
struct Value<'a> {
    quantity: Option<i64>,
    text: Option<&'a Text>,
}

impl<'a> Contents<'a> {
    fn values(self) -> Vec<(Key<'a>, Value<'a>)> {
        let of_item = |item, quantity| (Key::quantity(item), Value { quantity: Some(quantity), text: None });
        match self {
            Self::Erased | Self::Nothing | Self::Item(_, None) => Vec::new(),
            Self::Item(item, Some(quantity)) => vec![of_item(item, quantity)],
            Self::Items(items) => items.iter().map(|(item, &quantity)| of_item(item, quantity)).collect(),
            Self::List(List { items, fields, item_fields, .. })
            | Self::Receipt(Receipt { items, fields, item_fields, .. }) => {
                let owners =
                    item_fields.iter().map(|(item, fields)| (Some(item), fields)).chain([(None, fields)]);
                let texts = owners.flat_map(|(item, fields)| {
                    fields.iter().map(move |(field, text)| {
                        (Key { item, field: Some(field) }, Value { quantity: None, text: Some(text) })
                    })
                });
                items.iter().map(|(item, &quantity)| of_item(item, quantity)).chain(texts).collect()
            }
        }
    }
}

/// What a sight turned out to hold.
pub struct Seen {
    pub state: Knowledge,
    /// The edits that surely count in a quantity shown, or in hiding an item.
    pub shown: Vec<usize>,
    /// How much each decrease has taken from a receipt.
    spent: Vec<(usize, Span)>,
}

pub struct Judge<'a> {
    pub timeline: &'a Timeline<'a>,
    pub edits: Edits<'a>,
    pub run: &'a Circumstances,
    causality: Causality<'a>,
    /// As of the position that has been reached.
    pub agreed: Knowledge,
    /// For each edit, the answers of the steps that first saw it, saw it gone, and bought it.
    pub witnesses: Vec<Witnesses>,
    round: u64,
    maybe_bought: FixedBitSet,
    maybe_erased: FixedBitSet,
    /// When the first erase was sent whose outcome no client learned.
    erase_in_doubt_us: Option<u64>,
    takes_known: FixedBitSet,
    /// The edits that a replica has shown which did not take them, and did not lose its disk afterwards.
    spread: FixedBitSet,
    /// When each of those was first shown there.
    spread_us: Vec<u64>,
    /// For each edit, the first such replica whose copy may have rotted afterwards.
    second_copies: Vec<Option<&'a Text>>,
    violations: u32,
}

#[derive(Clone, Default)]
pub struct Witnesses {
    pub agreed: Option<usize>,
    pub gone: Option<usize>,
    pub bought: Option<usize>,
    times_bought: u32,
}

impl<'a> Judge<'a> {
    pub fn new(
        timeline: &'a Timeline<'a>,
        mut edits: Edits<'a>,
        steps: &Steps,
        run: &'a Circumstances,
        report: &mut Report,
    ) -> Self {
        let count = edits.all.len();
        Self {
            timeline,
            causality: Causality::new(&mut edits, timeline, run, report),
            edits,
            run,
            agreed: Knowledge::none(count),
            witnesses: vec![Witnesses::default(); count],
            round: 0,
            maybe_bought: FixedBitSet::with_capacity(count),
            maybe_erased: FixedBitSet::with_capacity(count),
            erase_in_doubt_us: steps
                .in_doubt
                .iter()
                .find(|it| matches!(it.call, Call::Erase { .. }))
                .map(|it| it.sent_us),
            takes_known: FixedBitSet::with_capacity(count),
            spread: FixedBitSet::with_capacity(count),
            spread_us: vec![u64::MAX; count],
            second_copies: vec![None; count],
            violations: 0,
        }
    }

    /// Takes note of what a session knew when it sent an edit, and adds the edit to that.
    pub fn make(&mut self, edit: usize, attempt: usize, past: &mut Knowledge) {
        if let Some(taken) = self.causality.learn_past(edit, attempt, past, &mut self.edits) {
            self.takes_known.insert(edit);
            past.gone.extend(taken.into_iter().chain(self.edits.all[edit].takes.iter().copied()));
        }
        past.arrived.insert(edit);
    }

    /// What a second replica has shown is safe from the loss of the first. If the second's copy may have rotted
    /// too, it takes a third.
    pub fn note_spread(&mut self, read: &'a Attempt, shown: &[usize]) {
        if read.route.passed_on || self.run.may_lose_disk(read) {
            return;
        }
        let (node, may_rot) = (&read.route.node, self.run.may_rot_unshared(read));
        let is_copied = |&at: &usize| {
            let attempt = self.timeline.attempts[at];
            !attempt.route.passed_on
                && attempt.route.node != *node
                && !self.run.was_destroyed_after(attempt, read)
        };
        for &edit in shown.iter().filter(|&&edit| self.edits.all[edit].attempts.iter().all(is_copied)) {
            if !may_rot || *self.second_copies[edit].get_or_insert(node) != node {
                self.spread.insert(edit);
                self.spread_us[edit] = self.spread_us[edit].min(read.answered_us);
            }
        }
    }

    pub fn examine(&mut self, sight: &Sight, past: &Knowledge, report: &mut Report) -> Seen {
        let sent = self.edits.all.partition_point(|edit| !self.run.precedes(sight.answered_us, edit.sent_us));
        let made_by = |judge: &Self, round: u64| {
            Vec::from_iter((0..sent).filter(|&index| judge.edits.all[index].first_round <= round))
        };
        if sight.round > self.round {
            // A checkout went by whose receipt no client got.
            let within_reach = made_by(self, sight.round - 1);
            self.maybe_bought.extend(within_reach.iter().copied());
            if self.erase_in_doubt_us.is_some_and(|sent_us| !self.run.precedes(sight.answered_us, sent_us)) {
                self.maybe_erased.extend(within_reach.iter().copied());
            }
            within_reach.into_iter().for_each(|index| self.causality.spend(index, (0, i64::MAX)));
            self.close_round(sight.round, false, sight.answer);
        }
        if let Contents::Erased = sight.contents {
            let mut within_reach = made_by(self, sight.round);
            within_reach.retain(|&index| !self.lay_across_a_cut(sight, index));
            self.maybe_bought.extend(within_reach.iter().copied());
            within_reach.iter().for_each(|&index| self.causality.spend(index, (0, i64::MAX)));
            self.maybe_erased.extend(within_reach);
        }
        let mut seen = Seen { state: self.agreed.clone(), shown: Vec::new(), spent: Vec::new() };
        seen.state.join(past);
        let violations = self.violations;
        loop {
            let open = self.take_in(sight, sent, &mut seen.state);
            seen.shown.clear();
            seen.spent.clear();
            if self.violations < MOST_VIOLATIONS {
                self.judge_slots(sight, past, open, &mut seen, report);
            }
            // Where one part of a request shows, the same answer is held to all the others.
            let parts = seen.shown.iter().flat_map(|&edit| self.edits.all[edit].parts.clone());
            let implied: Vec<_> = parts.filter(|&part| !seen.state.arrived[part]).collect();
            if implied.is_empty() || self.violations > violations {
                return seen;
            }
            seen.state.arrived.extend(implied);
        }
    }

    /// Whether every copy of the edit was made in a minority that stayed cut off until the step was answered.
    fn lay_across_a_cut(&self, step: &Sight, index: usize) -> bool {
        let region = &self.timeline.attempts[step.answer].route.region;
        self.edits.all[index].attempts.iter().all(|&at| {
            let mut sides =
                self.run.sides_of(self.timeline.attempts[at]).filter(|side| !side.regions.contains(region));
            sides.any(|side| side.is_minority() && self.run.precedes(step.answered_us, side.until_us))
        })
    }

    /// Makes what a step saw part of the agreed state.
    pub fn agree(&mut self, sight: &Sight, seen: &Seen) {
        for index in seen.state.arrived.difference(&self.agreed.arrived) {
            self.witnesses[index].agreed = Some(sight.answer);
        }
        for index in seen.state.gone.difference(&self.agreed.gone) {
            self.witnesses[index].gone = Some(sight.answer);
        }
        self.agreed.clone_from(&seen.state);
        if let Contents::Receipt(_) = sight.contents {
            seen.spent.iter().for_each(|&(index, taken)| self.causality.spend(index, taken));
            for &index in seen.shown.iter().filter(|&&index| self.edits.can_be_bought(index)) {
                if self.causality.may_be_carried(index, &self.agreed, &self.edits) {
                    continue;
                }
                let witnesses = &mut self.witnesses[index];
                witnesses.bought = Some(sight.answer);
                witnesses.times_bought += 1;
                let edit = &self.edits.all[index];
                self.agreed.gone.set(index, edit.counts_once || witnesses.times_bought >= edit.copies);
            }
            self.close_round(sight.round.saturating_add(1), false, sight.answer);
        } else if let Contents::Erased = sight.contents {
            self.close_round(sight.round.saturating_add(1), true, sight.answer);
        }
    }

    fn close_round(&mut self, next: u64, is_erased: bool, witness: usize) {
        self.round = next;
        let emptied: Vec<_> = self.agreed.arrived.difference(&self.agreed.gone).collect();
        for index in emptied.into_iter().filter(|&index| is_erased || self.edits.can_be_bought(index)) {
            let edit = &self.edits.all[index];
            let is_carried = self.causality.may_be_carried(index, &self.agreed, &self.edits);
            self.maybe_bought.extend((!is_carried).then_some(index));
            if edit.counts_once && edit.kind != Kind::Remove && !is_carried {
                self.agreed.gone.insert(index);
                self.witnesses[index].gone = Some(witness);
            }
        }
    }

    /// Adds what the sources owe to `state`, lets sets and removes act, and returns the edits that may count.
    fn take_in(&self, sight: &Sight, sent: usize, state: &mut Knowledge) -> Vec<usize> {
        let all = &self.edits.all;
        let at_the_end = matches!(sight.sources, Sources::Everything);
        let mut open: Vec<_> = match at_the_end {
            true => (0..sent).collect(),
            false => state.gone.zeroes().take_while(|&index| index < sent).collect(),
        };
        for &index in &open {
            let edit = &all[index];
            let has_arrived = state.arrived[index] || (at_the_end && self.spread[index]);
            if !has_arrived && self.owed_by(sight, index).is_none() {
                continue;
            }
            state.arrived.insert(index);
            state.gone.extend(edit.takes.iter().copied());
            if at_the_end {
                state.gone.extend(edit.takes_in_the_end.iter().copied());
            }
            if edit.kind == Kind::Remove && self.takes_known[index] {
                state.gone.insert(index);
            }
        }
        open.retain(|&index| !state.gone[index] && all[index].kind != Kind::Remove);
        open
    }

    /// The acknowledgement because of which the sight must include the edit.
    pub fn owed_by(&self, sight: &Sight, edit: usize) -> Option<&Ack<'a>> {
        let in_time = |ack: &Ack| self.run.precedes(ack.attempt.answered_us, sight.sent_us);
        self.edits.all[edit].acks.iter().find(|ack| match sight.sources {
            Sources::None => false,
            Sources::OwnDisk => {
                in_time(ack)
                    && ack.was_held_for(self.timeline.attempts[sight.answer], sight.answered_us, self.run)
            }
            Sources::Heard { unheard } => {
                let route = &ack.attempt.route;
                let heard = unheard.is_empty() || !(route.passed_on || unheard.contains(&route.region));
                // A region whose disk has lost the edit must be named for as long as its other copy may be unheard.
                let outlived_its_disk = ack.was_held_until(self.spread_us[edit], self.run);
                in_time(ack)
                    && heard
                    && (ack.was_held_until(sight.answered_us, self.run) || outlived_its_disk)
            }
            Sources::Everything => !ack.custody.lost_for_good,
        })
    }

    /// The promise that is broken if the sight lacks an edit that must have arrived.
    pub fn promise_to_show(&self, sight: &Sight, past: &Knowledge, index: usize) -> Promise {
        match (past.arrived[index], self.agreed.arrived[index], sight.is_ordered) {
            _ if matches!(sight.sources, Sources::Everything) => Promise::EditsSurvive,
            (_, true, true) => Promise::ClaimsSeeEarlier,
            (_, true, false) => Promise::ReadsAfterResults,
            (true, false, true) => Promise::ClaimsSeeSession,
            (true, false, false) => Promise::ReadsCoverToken,
            (false, false, true) => Promise::ClaimsSeeSynced,
            (false, false, false) => Promise::EditsSurvive,
        }
    }

    fn judge_slots(
        &mut self,
        sight: &Sight,
        past: &Knowledge,
        mut open: Vec<usize>,
        seen: &mut Seen,
        report: &mut Report,
    ) {
        let mut questions = BTreeMap::new();
        for (key, value) in sight.contents.values() {
            match self.edits.slot_of.get(&key) {
                Some(&slot) => _ = questions.insert(slot, value),
                None => self.reject(sight, past, key, value, &[], report),
            }
        }
        let all = &self.edits.all;
        match sight.contents {
            Contents::Nothing | Contents::Erased => return,
            Contents::Item(item, _) => {
                open.retain(|&at| self.edits.slots[all[at].slot].key == Key::quantity(item))
            }
            Contents::Items(items) => open.retain(|&at| {
                items.keys().any(|item| self.edits.slots[all[at].slot].key == Key::quantity(item))
            }),
            Contents::List(_) | Contents::Receipt(_) => {}
        }
        // An item that does not show is worth a question only if the answer can teach something.
        let is_receipt = matches!(sight.contents, Contents::Receipt(_));
        let mut is_asked = FixedBitSet::with_capacity(self.edits.slots.len());
        is_asked.extend(questions.keys().copied());
        for &index in &open {
            let edit = &all[index];
            let teaches = seen.state.arrived[index] && (edit.counts_once || self.is_safe(sight, index));
            if (teaches || (is_receipt && !self.maybe_bought[index])) && !is_asked.put(edit.slot) {
                questions.insert(edit.slot, Value::default());
            }
        }
        open.retain(|&index| is_asked[all[index].slot]);
        open.sort_by_key(|&index| all[index].slot);

        let mut at_stake = BTreeSet::new();
        let mut rest = &open[..];
        for (slot, value) in questions {
            let count = rest.partition_point(|&index| self.edits.all[index].slot == slot);
            let candidates: Vec<_> =
                rest[..count].iter().map(|&index| (index, self.part(sight, &seen.state, index))).collect();
            let roles = self.explain(sight, slot, value, &candidates);
            rest = &rest[count..];
            if roles.is_some_and(|roles| self.learn(sight, value, &candidates, &roles, seen, report)) {
                let certain = candidates.iter().filter(|(_, part)| part.certain);
                at_stake.extend(certain.map(|&(index, _)| self.promise_to_show(sight, past, index)));
            } else {
                self.reject(sight, past, self.edits.slots[slot].key, value, &candidates, report);
                candidates
                    .iter()
                    .filter(|_| is_receipt)
                    .for_each(|&(index, _)| self.maybe_bought.insert(index));
            }
        }
        let always = [Promise::EditsCountOnce, Promise::RemovalsHold, Promise::NothingInvented];
        at_stake.into_iter().chain(always).for_each(|promise| report.kept(promise, 1));
    }

    fn is_safe(&self, sight: &Sight, index: usize) -> bool {
        let edit = &self.edits.all[index];
        !(self.maybe_erased[index] || self.maybe_bought[index] && self.edits.can_be_bought(index))
            && self.run.precedes(sight.answered_us, edit.safe_until_us)
    }

    fn part(&self, sight: &Sight, state: &Knowledge, index: usize) -> Part {
        let edit = &self.edits.all[index];
        let certain = state.arrived[index] && self.is_safe(sight, index);
        Part { amount: edit.amount, is_set: edit.kind == Kind::Set, certain }
    }

    /// The role of each candidate in what a slot shows, or `None` if they cannot give that.
    fn explain(
        &self,
        sight: &Sight,
        slot: usize,
        value: Value,
        candidates: &[(usize, Part)],
    ) -> Option<Vec<Role>> {
        let (all, slot) = (&self.edits.all, &self.edits.slots[slot]);
        let (chosen, parts): (Vec<_>, Vec<_>) = candidates.iter().copied().unzip();
        if value.text.is_some() {
            // Any standing put may be the one that shows.
            let matching = chosen.iter().filter(|&&at| all[at].text == value.text).count();
            let role = |&at: &usize| {
                if matching == 1 && all[at].text == value.text { Role::Counts } else { Role::Either }
            };
            (matching > 0).then(|| chosen.iter().map(role).collect())
        } else if self.run.precedes(sight.answered_us, slot.may_miscount_from_us) {
            let at_the_end = matches!(sight.sources, Sources::Everything);
            explain(&parts, self.causality.ties(&chosen, at_the_end, &self.edits).as_ref(), value.quantity)
        } else {
            let sent =
                slot.edits.iter().filter(|&&at| !self.run.precedes(sight.answered_us, all[at].sent_us));
            let most = sent.map(|&at| all[at].amount.max(0)).sum();
            (value.quantity <= Some(most)).then(|| vec![Role::Either; parts.len()])
        }
    }

    /// Whether the candidates can have these roles. If so, notes what that shows.
    fn learn(
        &mut self,
        sight: &Sight,
        value: Value,
        candidates: &[(usize, Part)],
        roles: &[Role],
        seen: &mut Seen,
        report: &mut Report,
    ) -> bool {
        let with_role = || candidates.iter().map(|&(index, _)| index).zip(roles.iter().copied());
        let counting = || with_role().filter(|&(_, role)| role == Role::Counts).map(|(index, _)| index);
        let replaced = || counting().flat_map(|index| self.edits.all[index].takes.iter().copied());
        if replaced().any(|taken| counting().any(|index| index == taken)) {
            return false;
        }
        seen.shown.extend(counting());
        seen.state.arrived.extend(counting());
        seen.state.gone.extend(replaced());
        for index in counting().filter(|_| sight.round == self.round) {
            // What shows after an erase has escaped it, and so must stay.
            if self.maybe_erased[index] && self.edits.all[index].copies == 1 {
                self.maybe_erased.remove(index);
                self.maybe_bought.remove(index);
            }
        }
        if value.quantity.is_some() {
            let coverage = &mut report.coverage;
            let is_clear = |(&(_, part), &role): (&(usize, Part), &Role)| {
                role != Role::Either || part.is_set || part.amount <= 0
            };
            let exact = candidates.iter().zip(roles).all(is_clear);
            *(if exact { &mut coverage.quantities_exact } else { &mut coverage.quantities_ambiguous }) += 1;
        }
        for (index, role) in with_role() {
            if role == Role::DoesNotCount && seen.state.arrived[index] && self.edits.all[index].counts_once {
                seen.state.gone.insert(index);
            }
        }
        if matches!(sight.contents, Contents::Receipt(_)) {
            let parts = Vec::from_iter(candidates.iter().map(|it| it.1));
            for (part, (index, _)) in with_role().enumerate().filter(|(_, it)| it.1 != Role::DoesNotCount) {
                let edit = &self.edits.all[index];
                let is_exact = edit.counts_once
                    && self.run.precedes(sight.answered_us, self.edits.slots[edit.slot].may_miscount_from_us);
                if edit.is_decrease() {
                    let taken = taken_by(part, &parts, roles, value.quantity.unwrap_or(0));
                    seen.spent.push((index, if is_exact { taken } else { (0, i64::MAX) }));
                }
                // In format 4, a checkout buys a decrease that has taken nothing.
                if !edit.is_decrease() || !is_exact || self.run.may_write_format_4 {
                    self.maybe_bought.insert(index);
                }
            }
        }
        true
    }

    fn reject(
        &mut self,
        sight: &Sight,
        past: &Knowledge,
        key: Key,
        value: Value,
        candidates: &[(usize, Part)],
        report: &mut Report,
    ) {
        self.violations += 1;
        match key {
            _ if self.violations > MOST_VIOLATIONS => {}
            Key { item: Some(item), field: None } => {
                blame(self, sight, past, item, value.quantity, candidates, report)
            }
            _ => blame_field(self, sight, past, key, value.text, candidates, report),
        }
    }
}
