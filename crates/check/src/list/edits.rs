//! From attempts to edits: which attempts are one request, and how many copies of it they may have left.
//!
//! A request is named by its id, or else by its writer and number. A retry that reaches a replica which has
//! acknowledged it is an echo and changes nothing. Any other may leave a copy of its own. The copies count
//! as one, but a replica may hold one without the others.
//!
//! An [`Edit`] is what a request does to one quantity or one field. A batch has several, and so has the remove of an
//! item with fields.

use std::ops::Range;

use foldhash::{HashMap, HashMapExt};
use smallvec::SmallVec;

use super::answers::is_valid;
use super::timeline::Timeline;
use crate::Report;
use crate::circumstances::{Circumstances, Custody, Side};
use crate::history::{Answer, Attempt, Call, Numbered, Text};

pub const NEVER: u64 = u64::MAX;
/// How late a node is taken to act on a request that it never answered, when judging whether it
/// still knew the id.
const LINGER_US: u64 = 10_000_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// An add or a change.
    Amount,
    /// A put too.
    Set,
    /// An unset too.
    Remove,
}

/// An item's quantity, a field of an item, or a field of the list.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key<'a> {
    pub item: Option<&'a Text>,
    pub field: Option<&'a Text>,
}

/// The edits of one key.
pub struct Slot<'a> {
    pub key: Key<'a>,
    pub edits: Vec<usize>,
    /// From then on it may have been summed, and met an edit from an old, empty or given-up disk.
    pub may_miscount_from_us: u64,
}

#[derive(Clone)]
pub struct Edit<'a> {
    pub slot: usize,
    /// Its index among the slot's edits.
    pub rank: usize,
    pub kind: Kind,
    /// 1 for a put.
    pub amount: i64,
    pub text: Option<&'a Text>,
    /// All the edits of its request, in their order. They arrive together.
    pub parts: Range<usize>,
    /// Those that were not refused.
    pub attempts: SmallVec<[usize; 2]>,
    /// Those of them that may have made a copy.
    pub makers: SmallVec<[usize; 2]>,
    pub acks: Vec<Ack<'a>>,
    pub sent_us: u64,
    /// No copy was made after this.
    pub done_us: u64,
    /// No copy saw an edit that was first sent after this, but for those in its `after`.
    pub horizon_us: u64,
    /// No step that ended an earlier round saw a copy.
    pub first_round: u64,
    /// The most copies that there may be.
    pub copies: u32,
    /// There was no second copy before this.
    pub repeated_us: u64,
    /// False if a copy may have come after its name was forgotten, so that each is bought or removed by itself.
    pub counts_once: bool,
    /// No disk that may have taken a copy was lost, so all copies meet in the end.
    pub copies_meet: bool,
    /// All copies have seen the same.
    pub copies_agree: bool,
    /// The sides of cuts that all its attempts were sent into.
    pub sides: Vec<&'a Side>,
    /// The slot's edits that every copy has seen by name, and so whichever copy of them has come.
    pub names: Vec<usize>,
    /// The slot's edits that have it in the `after` of some copy, or follow it in its batch.
    pub namers: Vec<usize>,
    /// The slot's edits that a caller has sent under the same name, with another body.
    pub namesakes: Vec<usize>,
    /// No answer before this can lack the edit because another edit took it away.
    pub safe_until_us: u64,
    /// Of a set or remove: edits that are gone wherever it has arrived.
    pub takes: Vec<usize>,
    /// Those that are gone by the end. It may have seen another copy of them, and that need not have arrived with it.
    pub takes_in_the_end: Vec<usize>,
}

#[derive(Clone)]
pub struct Ack<'a> {
    pub attempt: &'a Attempt,
    pub custody: Custody,
}

#[derive(Default)]
pub struct Edits<'a> {
    /// In the order of their first sending.
    pub all: Vec<Edit<'a>>,
    pub slots: Vec<Slot<'a>>,
    pub slot_of: HashMap<Key<'a>, usize>,
    /// The slots of each item's fields.
    fields_of: HashMap<&'a Text, Vec<usize>>,
    /// The edits that each attempt of the timeline asked for, unless it was refused.
    pub of_attempt: Vec<Range<usize>>,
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

impl<'a> Key<'a> {
    pub fn quantity(item: &'a Text) -> Self {
        Self { item: Some(item), field: None }
    }

    fn of(part: &'a Call) -> Self {
        match part {
            Call::Put { item, field, .. } | Call::Unset { item, field } => {
                Self { item: item.as_ref(), field: Some(field) }
            }
            _ => Self { item: part.item(), field: None },
        }
    }
}

impl<'a> Edits<'a> {
    pub fn collect(timeline: &Timeline<'a>, run: &'a Circumstances, report: &mut Report) -> Self {
        let attempts = &timeline.attempts;
        let may_count = |it: &Attempt| it.call.is_edit() && !it.answer.is_refusal() && is_valid(it);
        let mut sent: Vec<_> = (0..attempts.len()).filter(|&at| may_count(attempts[at])).collect();
        let mut edits = Self { of_attempt: vec![0..0; attempts.len()], ..Self::default() };
        sent.iter().flat_map(|&at| attempts[at].call.parts()).for_each(|part| edits.open_slot(Key::of(part)));

        let name = |at: usize| Name::of(attempts[at]);
        sent.sort_by_key(|&at| name(at));
        let mut requests = Vec::new();
        for same_name in sent.chunk_by(|&a, &b| name(a).is_some() && name(a) == name(b)) {
            if same_name.iter().all(|&at| attempts[at].call == attempts[same_name[0]].call) {
                let (request, forgotten) = Edit::of_request(same_name, timeline, run);
                // A copy that came after the name was forgotten may count beside the others.
                let extra = |_| Edit { acks: Vec::new(), ..request.clone() }.promising_nothing();
                let extras: Vec<_> = (0..forgotten).map(extra).collect();
                requests.extend([request].into_iter().chain(extras));
            } else {
                // Different edits under one name may each count, or be taken for one another.
                let alone = same_name.chunks(1).map(|alone| Edit::of_request(alone, timeline, run).0);
                requests.extend(alone.map(Edit::promising_nothing));
            }
        }
        requests.sort_by_key(|request| request.sent_us);
        for request in requests {
            let lost = !request.acks.is_empty() && request.acks.iter().all(|ack| ack.custody.lost_for_good);
            report.coverage.edits_excused += u64::from(lost);
            edits.add_parts(&request, &attempts[request.attempts[0]].call);
        }
        edits.note_names(timeline);
        edits.note_namesakes(timeline);
        edits.note_stragglers(timeline, run);
        edits
    }

    /// The slots that one part of a call is about, as far as any edit has reached them.
    pub fn slots_of(&self, part: &'a Call) -> impl Iterator<Item = usize> {
        let fields = if let Call::Remove { item } = part { self.fields_of.get(item) } else { None };
        self.slot_of.get(&Key::of(part)).into_iter().chain(fields.into_iter().flatten()).copied()
    }

    /// A checkout leaves the list's own fields.
    pub fn can_be_bought(&self, edit: usize) -> bool {
        self.slots[self.all[edit].slot].key.item.is_some()
    }

    fn open_slot(&mut self, key: Key<'a>) {
        self.slot_of.entry(key).or_insert_with(|| {
            if let Key { item: Some(item), field: Some(_) } = key {
                self.fields_of.entry(item).or_default().push(self.slots.len());
            }
            self.slots.push(Slot { key, edits: Vec::new(), may_miscount_from_us: NEVER });
            self.slots.len() - 1
        });
    }

    fn add_parts(&mut self, request: &Edit<'a>, call: &'a Call) {
        let first = self.all.len();
        for part in call.parts() {
            let (kind, amount, text) = match part {
                Call::Add { quantity: amount, .. } | Call::Change { by: amount, .. } => {
                    (Kind::Amount, *amount, None)
                }
                Call::Set { quantity, .. } => (Kind::Set, *quantity, None),
                Call::Put { text, .. } => (Kind::Set, 1, Some(text)),
                _ => (Kind::Remove, 0, None),
            };
            for slot in self.slots_of(part).collect::<SmallVec<[_; 2]>>() {
                let rank = self.slots[slot].edits.len();
                self.slots[slot].edits.push(self.all.len());
                self.all.push(Edit { slot, rank, kind, amount, text, ..request.clone() });
            }
        }
        let parts = first..self.all.len();
        self.all[first..].iter_mut().for_each(|edit| edit.parts = parts.clone());
        for &at in &request.attempts {
            if self.of_attempt[at].is_empty() {
                self.of_attempt[at] = parts.clone();
            }
        }
    }

    /// An edit names those in its `after`, the earlier parts of its batch, and the one whose answer gave its token.
    fn note_names(&mut self, timeline: &Timeline) {
        let mut by_id = HashMap::<&str, Vec<usize>>::new();
        if timeline.attempts.iter().any(|attempt| !attempt.after.is_empty()) {
            for (index, edit) in self.all.iter().enumerate() {
                by_id.entry(&timeline.attempts[edit.attempts[0]].id).or_default().push(index);
            }
        }
        for index in 0..self.all.len() {
            let edit = &self.all[index];
            let is_other = |at: &usize| self.all[*at].slot == edit.slot && !edit.parts.contains(at);
            let after = |maker: usize| {
                let ids = timeline.attempts[maker].after.iter();
                ids.filter_map(|id| by_id.get(id.as_str())).flatten().copied().filter(is_other)
            };
            let named = |maker: usize| {
                let giver = match timeline.links[maker].parents[..] {
                    [giver] if !timeline.attempts[maker].route.through_library => {
                        self.of_attempt[giver].clone()
                    }
                    _ => 0..0,
                };
                after(maker).chain(giver.filter(is_other))
            };
            let earlier_parts = (edit.parts.start..index).filter(|&at| self.all[at].slot == edit.slot);
            let by_all = |at: &usize| edit.makers[1..].iter().all(|&maker| named(maker).any(|it| it == *at));
            let names = named(edit.makers[0]).filter(by_all).chain(earlier_parts.clone());
            let names = names.filter(|_| edit.is_genuine()).collect();
            let may_name: Vec<_> = edit.makers.iter().copied().flat_map(after).chain(earlier_parts).collect();
            self.all[index].names = names;
            may_name.into_iter().for_each(|named| self.all[named].namers.push(index));
        }
    }

    fn note_namesakes(&mut self, timeline: &Timeline) {
        let first = |edit: &Edit| timeline.attempts[edit.attempts[0]];
        for slot in &self.slots {
            let doubtful =
                Vec::from_iter(slot.edits.iter().copied().filter(|&at| !self.all[at].is_genuine()));
            for &index in &doubtful {
                let own = first(&self.all[index]);
                let is_namesake = |at: &usize| {
                    let other = first(&self.all[*at]);
                    Name::of(other) == Name::of(own) && other.call != own.call
                };
                self.all[index].namesakes = doubtful.iter().copied().filter(is_namesake).collect();
            }
        }
    }

    fn note_stragglers(&mut self, timeline: &Timeline, run: &Circumstances) {
        for slot in self.slots.iter_mut().filter(|slot| slot.key.field.is_none()) {
            let edits = || slot.edits.iter().map(|&at| &self.all[at]);
            let straggles = |it: &&Edit| it.makers.iter().any(|&at| run.may_straggle(timeline.attempts[at]));
            if let Some(one_too_many) =
                edits().filter(|it| it.kind != Kind::Remove).nth(run.max_standing_edits)
                && let Some(straggler) = edits().find(straggles)
            {
                slot.may_miscount_from_us = one_too_many.sent_us.max(straggler.sent_us);
            }
        }
    }
}

impl<'a> Edit<'a> {
    /// What all parts of a request have in common, and how many of its copies may count a second time.
    fn of_request(same_name: &[usize], timeline: &Timeline<'a>, run: &'a Circumstances) -> (Self, u32) {
        let tries = || same_name.iter().map(|&at| timeline.attempts[at]);
        let first = timeline.attempts[same_name[0]];
        let sent_us = tries().map(|attempt| attempt.sent_us).min().unwrap_or(first.sent_us);
        let mut edit = Self {
            slot: 0,
            rank: 0,
            kind: Kind::Remove,
            amount: 0,
            text: None,
            parts: 0..0,
            attempts: same_name.into(),
            makers: SmallVec::new(),
            acks: Vec::new(),
            sent_us,
            done_us: 0,
            horizon_us: 0,
            first_round: tries().map(|attempt| timeline.first_round_of(attempt, run)).min().unwrap_or(0),
            copies: 0,
            repeated_us: sent_us,
            counts_once: true,
            copies_meet: tries().all(|attempt| run.keeps_disk(attempt)),
            copies_agree: tries()
                .all(|it| !it.may_see_replica() && (&it.token, &it.after) == (&first.token, &Vec::new())),
            sides: run.sides_of(first).filter(|side| tries().all(|it| run.is_sent_into(it, side))).collect(),
            names: Vec::new(),
            namers: Vec::new(),
            namesakes: Vec::new(),
            safe_until_us: NEVER,
            takes: Vec::new(),
            takes_in_the_end: Vec::new(),
        };
        let memory_us = if first.numbered.is_some() { run.number_memory_us } else { run.edit_memory_us };
        let is_forgotten = |us: u64| run.is_aged(run.born_us(first, sent_us), us, memory_us);
        let mut forgotten = 0;
        for &at in same_name {
            let attempt = timeline.attempts[at];
            let acknowledged = matches!(attempt.answer, Answer::Edited { .. });
            let acted_us =
                if acknowledged { attempt.answered_us } else { attempt.sent_us.saturating_add(LINGER_US) };
            // An id that is forgotten is refused. A number has no date to refuse it by.
            let is_new_again = first.id.is_empty() && is_forgotten(acted_us);
            let is_before = |ack: &Ack| run.precedes(ack.attempt.answered_us, attempt.sent_us);
            let echoes = |ack: &Ack| ack.was_held_for(attempt, acted_us, run) && !is_new_again;
            if !edit.acks.iter().any(|ack| echoes(ack) && is_before(ack)) {
                // Of two attempts that overlap at one replica, either may have made the one copy.
                edit.copies += u32::from(!(acknowledged && edit.acks.iter().any(echoes)));
                edit.add_maker(at, timeline);
                let returns_late = run.was_given_up(attempt) && is_forgotten(timeline.end_us());
                forgotten += u32::from(is_new_again || returns_late);
            }
            if acknowledged {
                edit.acks.push(Ack { attempt, custody: run.custody(attempt) });
            }
        }
        let forgotten = forgotten.min(edit.copies - 1);
        edit.copies += u32::from(first.route.through_library);
        if !first.route.through_library {
            let mut sent = Vec::from_iter(edit.makers.iter().map(|&at| timeline.attempts[at].sent_us));
            sent.sort_unstable();
            edit.repeated_us = sent.get(1).copied().unwrap_or(sent_us);
        }
        edit.counts_once = forgotten == 0;
        (edit, forgotten)
    }

    fn add_maker(&mut self, at: usize, timeline: &Timeline) {
        let attempt = timeline.attempts[at];
        let done_us = if attempt.answer.token().is_some() { attempt.answered_us } else { NEVER };
        let horizon_us = if attempt.may_see_replica() { NEVER } else { timeline.token_given_us(at) };
        self.makers.push(at);
        self.done_us = self.done_us.max(done_us);
        self.horizon_us = self.horizon_us.max(horizon_us.min(done_us));
    }

    fn promising_nothing(self) -> Self {
        let copies = u32::MAX;
        Self { copies, counts_once: false, copies_meet: false, copies_agree: false, safe_until_us: 0, ..self }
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
    pub fn only_ack(&self) -> Option<&Ack<'a>> {
        self.acks.first().filter(|_| self.copies == 1)
    }

    /// Whether a replica had acknowledged it before `attempt` was sent there, and kept it until the answer.
    pub fn was_held_for(&self, attempt: &Attempt, run: &Circumstances) -> bool {
        self.acks.iter().any(|ack| {
            run.precedes(ack.attempt.answered_us, attempt.sent_us)
                && ack.was_held_for(attempt, attempt.answered_us, run)
        })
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
