//! One turn of one object, and taking it.
//!
//! An entry names its turn, so taking it twice does nothing. That is what lets an object run ahead of the
//! Raft log, by a fetch, and lets checkpoints ignore the log's position.

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trellis_lattice::{Cut, Key, Malformed, Object, Point, Prevailing, Seen};

pub use super::operation::Operation;
use crate::claims::offer::Verdict;
use crate::host::notices::Cause;
use crate::message::Message;
use crate::object::fingerprint::Fingerprint;
use crate::object::history::Kept;
use crate::object::visit::Visit;
use crate::recovery::gate::{Event, Need, Passage};
use crate::{Outcome, RequestId, Seats, wire};

const SEEK_TURN_EVERY: Duration = Duration::from_secs(1);

/// The content of a Raft entry.
#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// With the seats that coordinate its operations, which a follower can read without decoding the rest.
    Take(Seats, Box<Entry>),
    /// This term's leader has taken over. It settles all before it.
    Open,
    /// The tentative entries up to this index run their operations, unless they have been withdrawn before this.
    Settle(u64),
}

impl Command {
    pub fn take(entry: Entry) -> Self {
        Self::Take(entry.operations.iter().map(|it| it.asker).collect(), Box::new(entry))
    }

    pub fn coordinators(encoded: &[u8]) -> Seats {
        wire::decode_front::<(u32, Seats)>(encoded)
            .ok()
            .filter(|it| it.0.0 == 0)
            .map_or(Seats::NONE, |it| it.0.1)
    }

    /// Whether it has an entry of this object. It reads only the front.
    pub fn is_about(encoded: &[u8], key: &Key) -> bool {
        let front = wire::decode_front::<(u32, Seats, &[u8])>(encoded);
        front.is_ok_and(|((kind, _, name), _)| kind == 0 && name == key.as_bytes())
    }

    /// The object and the turn of its entry. It reads only the front.
    pub fn place(encoded: &[u8]) -> Option<(Key, u64)> {
        let ((kind, _, key, turn), _) = wire::decode_front::<(u32, Seats, Key, u64)>(encoded).ok()?;
        (kind == 0).then_some((key, turn))
    }

    pub fn entry(encoded: &[u8]) -> Option<Entry> {
        if let Ok(Self::Take(_, entry)) = wire::decode(encoded) { Some(*entry) } else { None }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub key: Key,
    pub turn: u64,
    /// The witnesses whose reports the leader has not waited for. With any, it is [tentative](crate::claims::undecided).
    pub awaits: Seats,
    /// The turn of the tentative entry whose operation runs in this one instead.
    pub withdraws: Option<u64>,
    /// The leader's `merged − agreed`.
    pub delta: Bytes,
    /// Deltas of what coordinators had beyond that.
    pub offered_edits: Vec<Bytes>,
    pub flags: Flags,
    /// Up to where the object is collected. It holds only together with that delta.
    pub cut: Option<Box<Cut>>,
    /// Dots to retire, if the next retirement's dot is among them.
    pub retires: Option<Seen>,
    /// The leader's clock, if [claims are due](crate::claims::deadlines) by it. They end before the operations.
    pub expires_at: Option<u64>,
    pub operations: SmallVec<[Operation; 1]>,
}

/// The fixtures of each format hold these words, so a flag that format 4 lacks shows only if it is set.
impl fmt::Debug for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            key,
            turn,
            awaits,
            withdraws,
            delta,
            offered_edits,
            flags,
            cut,
            retires,
            expires_at,
            operations,
        } = self;
        let mut entry = formatter.debug_struct("Entry");
        entry.field("key", key).field("turn", turn).field("awaits", awaits).field("withdraws", withdraws);
        entry.field("delta", delta).field("offered_edits", offered_edits);
        entry.field("covers_earlier_edits", &flags.covers_earlier_edits);
        if flags.mends {
            entry.field("mends", &true);
        }
        if flags.needs_its_edits {
            entry.field("needs_its_edits", &true);
        }
        if flags.is_of_format_6 {
            entry.field("is_of_format_6", &true);
        }
        if flags.is_of_format_7 {
            entry.field("is_of_format_7", &true);
        }
        if flags.masks_late_copies {
            entry.field("masks_late_copies", &true);
        }
        entry.field("cut", cut).field("retires", retires).field("expires_at", expires_at);
        entry.field("operations", operations).finish()
    }
}

/// One byte. Format 4 knows only the first of them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Flags {
    /// No earlier entry has an edit that the delta leaves unseen. That matters only if one of those is [lost](crate::recovery).
    pub covers_earlier_edits: bool,
    /// It is of format 5, so the object is [mended](Object::mend) once it has agreed on the deltas.
    pub mends: bool,
    /// Its operations do not run if the object refuses any of its edits, since they would miss their sessions'.
    pub needs_its_edits: bool,
    /// Every replica runs a build that knows the rules of format 6, and takes this entry by them.
    pub is_of_format_6: bool,
    /// The same for format 7.
    pub is_of_format_7: bool,
    /// From format 7 on. The object has been erased, and may have [late copies](Object::mask_late_copies) with its text.
    pub masks_late_copies: bool,
}

impl TryFrom<u8> for Flags {
    type Error = Malformed;

    fn try_from(bits: u8) -> Result<Self, Malformed> {
        let flags = Self {
            covers_earlier_edits: bits & 1 != 0,
            mends: bits & 2 != 0,
            needs_its_edits: bits & 4 != 0,
            is_of_format_6: bits & 8 != 0,
            is_of_format_7: bits & 16 != 0,
            masks_late_copies: bits & 32 != 0,
        };
        (u8::from(flags) == bits).then_some(flags).ok_or(Malformed)
    }
}

impl From<Flags> for u8 {
    fn from(flags: Flags) -> Self {
        Self::from(flags.covers_earlier_edits)
            | Self::from(flags.mends) << 1
            | Self::from(flags.needs_its_edits) << 2
            | Self::from(flags.is_of_format_6) << 3
            | Self::from(flags.is_of_format_7) << 4
            | Self::from(flags.masks_late_copies) << 5
    }
}

/// Committed entries that wait, because the first is [being collected](crate::gc::collecting) or the object lacks a turn
/// before it.
///
/// No sound log skips a turn. But the log comes from a peer, and a stop would repeat at every start and take all the
/// node's shards with it. So only this object waits, until a fetch brings the turn that it lacks.
#[derive(Default)]
pub struct EarlyEntries {
    /// With their indexes, in the order of the log.
    entries: VecDeque<(u64, Box<Entry>)>,
    asked: Option<Duration>,
    /// The number of the job in which a copy of the object is taking the first of them.
    pub job: Option<u64>,
}

impl EarlyEntries {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn indexes(&self) -> impl Iterator<Item = u64> {
        self.entries.iter().map(|(index, _)| *index)
    }

    pub fn first(&self) -> Option<&Entry> {
        self.entries.front().map(|(_, entry)| &**entry)
    }

    /// The first of them, if an object at `turn` can take it or is past it. A job's copy is of no use after this.
    pub fn pop(&mut self, turn: u64) -> Option<(u64, Box<Entry>)> {
        self.job = None;
        if self.first()?.skips_from(turn) { None } else { self.entries.pop_front() }
    }
}

/// What an entry has done to its object before its operations.
#[derive(Clone, Copy)]
pub struct Tidied {
    /// Only a defect makes an object refuse a delta, and that may be in this copy alone.
    pub has_refused_edits: bool,
    /// The object had other edits than the entry under the same dots.
    pub has_differed: bool,
    pub has_mended: bool,
    pub has_collected: bool,
    pub has_retired: bool,
}

impl Entry {
    pub fn new(key: Key, turn: u64) -> Self {
        let (awaits, withdraws, delta, offered_edits, cut, retires, operations) = Default::default();
        Self {
            key,
            turn,
            awaits,
            withdraws,
            delta,
            offered_edits,
            flags: Flags::default(),
            cut,
            retires,
            expires_at: None,
            operations,
        }
    }

    /// Stands for a turn that some row has taken, and whose fate the logs may have lost. A replica must fetch that turn.
    pub fn placeholder(key: Key, turn: u64) -> Self {
        Self { withdraws: Some(turn), ..Self::new(key, turn) }
    }

    pub fn is_placeholder(&self) -> bool {
        self.withdraws == Some(self.turn)
    }

    pub fn is_tentative(&self) -> bool {
        !self.awaits.is_empty()
    }

    pub fn withdraws(&self, earlier: &Self) -> bool {
        self.withdraws == Some(earlier.turn) && earlier.is_tentative() && self.key == earlier.key
    }

    /// Makes it final, without these of its witnesses.
    pub fn confirm(&mut self, late: Seats) {
        let late = late.and(std::mem::take(&mut self.awaits));
        self.operations.iter_mut().for_each(|it| it.unheard = it.unheard.or(late));
    }

    /// Makes it final, without its operation.
    pub fn withdraw(&mut self) {
        (self.awaits, self.operations) = Default::default();
    }

    fn skips_from(&self, turn: u64) -> bool {
        self.turn.saturating_sub(turn) > u64::from(!self.is_placeholder())
    }

    pub fn prevailing(&self) -> Prevailing {
        if self.flags.is_of_format_6 { Prevailing::Entry } else { Prevailing::Replica }
    }

    /// All that comes before the operations. It needs nothing but the object, so any thread can do it.
    pub fn agree_and_tidy(&self, object: &mut impl Object) -> Tidied {
        let mut has_differed = false;
        let mut agrees =
            |delta| object.agree_with(delta, self.prevailing()).map(|it| has_differed |= it).is_ok();
        let is_agreed = agrees(&self.delta);
        let refused = self.offered_edits.iter().filter(|delta| is_agreed && !agrees(delta)).count();
        let has_mended = self.flags.mends && object.mend(self.turn);
        if self.flags.is_of_format_6 {
            object.use_format_6();
        }
        if self.flags.is_of_format_7 {
            object.use_format_7();
        }
        if self.flags.masks_late_copies {
            object.mask_late_copies();
        }
        let cut = self.cut.as_ref().filter(|_| is_agreed);
        cut.inspect(|cut| object.collect(self.turn, cut));
        let retirements = object.seen(Point::Merged).retirements();
        let dots = self.retires.as_ref().filter(|dots| dots.retirements() > retirements);
        dots.inspect(|dots| object.retire(dots, self.flags.is_of_format_6));
        Tidied {
            has_refused_edits: !is_agreed || refused > 0,
            has_differed,
            has_mended,
            has_collected: cut.is_some(),
            has_retired: dots.is_some(),
        }
    }
}

impl<O: Object> Visit<'_, O> {
    /// The delta and the cut for an entry made here.
    pub fn unagreed(&mut self) -> (Bytes, Option<Box<Cut>>) {
        self.report(Event::Counting);
        (self.cx.bytes(|out| self.slot.object.unagreed(out)), self.cut().map(Box::new))
    }

    pub fn on_committed(&mut self, index: u64, entry: Box<Entry>) {
        let goes_to_job = index > self.replica.group.replayed && self.needs_job(&entry);
        if entry.skips_from(self.slot.head.turn) || self.lacks_a_turn() || goes_to_job {
            let (turn, early) = (self.slot.head.turn, &mut self.slot.busy().early);
            early.entries.push_back((index, entry));
            // After an accepted loss, a new lineage's first entry may well come before the fetch that brings the lineage.
            let first = &early.entries[0].1;
            let (skips, first_turn) = (first.skips_from(turn) && !first.is_placeholder(), first.turn);
            let is_unexpected = skips && self.gate(Need::BuildOn(first_turn)) == Passage::Go;
            self.cx.counters.entries_out_of_turn += u64::from(is_unexpected);
        } else {
            self.apply(index, &entry);
        }
    }

    /// If so, its next turn is already given away, and it must not be given again.
    pub fn lacks_a_turn(&self) -> bool {
        self.slot.busy.as_ref().is_some_and(|busy| !busy.early.is_empty())
    }

    /// Takes those whose turn has come, and asks the peers for the object if any are left.
    pub fn take_early_entries(&mut self) {
        while self.lacks_a_turn() {
            if self.is_being_collected() {
                return self.start_collecting_apart();
            }
            let (turn, now) = (self.slot.head.turn, self.cx.now());
            let early = &mut self.slot.busy().early;
            let Some((index, entry)) = early.pop(turn) else {
                early.asked.take_if(|asked| now >= *asked + SEEK_TURN_EVERY);
                let since = *early.asked.get_or_insert(now);
                let heard = self.hear_from(self.replica.peers_in_reach(self.cx), since);
                if heard.covers(self.replica.tenancy.others()) {
                    self.report(Event::TurnMissing);
                }
                return;
            };
            self.apply(index, &entry);
        }
    }

    /// Takes those whose turn has come on this thread, however long that takes.
    pub fn take_early_entries_at_once(&mut self) {
        while let Some(busy) = &mut self.slot.busy
            && let Some((index, entry)) = busy.early.pop(self.slot.head.turn)
        {
            self.apply(index, &entry);
        }
    }

    pub fn apply(&mut self, index: u64, entry: &Entry) {
        self.take_entry(entry);
        self.index_outcomes(index);
        self.slot.changed |= index > self.slot.head.index;
        self.slot.head.index = self.slot.head.index.max(index);
        self.slot.head.indexed_turn = self.slot.head.indexed_turn.max(entry.turn);
        self.replica.group.unapplied.remove(&index);
    }

    pub fn take_entry(&mut self, entry: &Entry) {
        if entry.turn <= self.slot.head.turn {
            return;
        }
        assert!(
            !entry.skips_from(self.slot.head.turn),
            "invariant: {:?} takes every turn, in order",
            entry.key
        );
        self.note_if_erasing();
        let tidied = entry.agree_and_tidy(&mut self.slot.object);
        self.finish_entry(entry, tidied, None);
    }

    /// With `first_outcome`, the object has taken the first step already.
    pub fn finish_entry(&mut self, entry: &Entry, tidied: Tidied, mut first_outcome: Option<Bytes>) {
        (self.slot.head.turn, self.slot.changed) = (entry.turn, true);
        // This replica's own copy may be one of those that have committed the entry, and not be on its disk yet.
        let logged_in = if self.cx.settings.regions == 1 {
            self.cx.outbox.newest()
        } else {
            self.replica.group.counted_in
        };
        self.slot.written_in = self.slot.written_in.max(logged_in);
        self.cx.counters.collections += u64::from(tidied.has_collected);
        if tidied.has_differed {
            self.cx.counters.entries_differed += 1;
            let cause = Cause::Differed(entry.prevailing());
            self.cx.notices.add_revision(cause, &self.slot.key, self.slot.head.position);
        }
        if tidied.has_mended {
            self.cx.notices.add_revision(Cause::Mended, &self.slot.key, self.slot.head.position);
        }
        if let Some(dots) = entry.retires.as_ref().filter(|_| tidied.has_retired) {
            self.slot.remember(self.replica, dots, &[]);
        }
        if let Some(unix_micros) = entry.expires_at {
            self.expire(unix_micros);
        }
        if tidied.has_refused_edits {
            self.cx.counters.entries_refused += 1;
            self.report(Event::EditsRefused);
        }
        let may_run = !(tidied.has_refused_edits && entry.flags.needs_its_edits);
        for operation in entry.operations.iter().filter(|_| may_run) {
            if self.replica.tenancy.seat != Some(operation.asker) {
                self.slot.contention.note(self.cx.now());
            }
            let step = operation.admit(&mut self.slot.head);
            let outcome = step.map(|step| match first_outcome.take() {
                Some(bytes) => self.record_step(operation, step, bytes),
                None => self.step(operation, step),
            });
            if self.replica.will_miss_commit(operation.asker) {
                self.send_verdict(operation, outcome.clone(), true);
            }
            self.on_taken(operation, outcome);
        }
        self.note_untidiness();
    }

    pub fn step(&mut self, operation: &Operation, step: &[u8]) -> Outcome {
        self.charge_step(step, trellis_lattice::Queued::Next);
        let slot = &mut *self.slot;
        slot.object.set_time(operation.start_time());
        let mut is_refused = false;
        let bytes = self.cx.bytes(|out| is_refused = slot.object.step(step, out).is_err());
        // Every replica refuses it alike. Its outcome is empty, and no client is given that as a verdict.
        self.cx.counters.entries_refused += u64::from(is_refused);
        self.record_step(operation, step, bytes)
    }

    fn record_step(&mut self, operation: &Operation, step: &[u8], bytes: Bytes) -> Outcome {
        if trellis_lattice::is_erasure(&self.slot.key, step) {
            self.note_erase(self.slot.head.position + 1);
        }
        self.record(operation.id, Fingerprint::of(step), operation.time, operation.named_unheard(), bytes)
    }

    /// Each position has an outcome, even if no client is to get it.
    pub fn record_for_nobody(&mut self, unix_millis: u64) {
        let id = RequestId::of_nobody(unix_millis, self.slot.head.position);
        self.record(id, Fingerprint::of(&[]), 0, Seats::NONE, Bytes::new());
    }

    /// Gives the step that has just been taken its position and its stamp.
    fn record(
        &mut self,
        id: RequestId,
        fingerprint: Fingerprint,
        time: u64,
        unheard: Seats,
        bytes: Bytes,
    ) -> Outcome {
        let slot = &mut *self.slot;
        slot.head.advance(id, time);
        self.cx.expiry.note_outcome(id.unix_millis());
        self.cx.clock_history.note_run(id.unix_millis());
        let outcome =
            Outcome { id, fingerprint, position: slot.head.position, stamp: slot.head.stamp, unheard, bytes };
        slot.history.recent.reserve_exact(usize::from(slot.history.recent.is_empty()));
        slot.history.recent.push(Kept {
            newest_id: slot.head.used_ids.newest(),
            outcome: outcome.clone(),
            index: 0,
        });
        outcome
    }

    pub(super) fn send_verdict(&mut self, operation: &Operation, outcome: Option<Outcome>, exact: bool) {
        let agreed = match operation.step.as_ref().zip(outcome.as_ref()) {
            Some((step, outcome)) if operation.brief && !exact => self.sight_of(step, outcome),
            _ => Some(self.slot.frontier(Point::Agreed)),
        };
        // Its token would see edits that the outcome does not tell of. Raft brings its coordinator the step itself.
        let Some(agreed) = agreed else { return };
        let verdict = Verdict {
            id: operation.id,
            outcome,
            unheard: operation.unheard,
            // The asker's room is no room here. Without a view, it waits until it has the step itself.
            view: if operation.brief { None } else { self.agreed_view(0) },
            exact: exact.then_some(operation.attempt),
            agreed,
            clock: self.slot.object.clock(),
        };
        if Some(operation.asker) == self.replica.tenancy.seat {
            self.on_verdict(verdict);
        } else {
            let message = Message::Verdict(self.slot.key.clone(), Box::new(verdict));
            self.replica.tell_one(self.cx, operation.asker, &message);
        }
    }
}

/// `store-no-late-index`: listings go by the stored index, and a stranded entry gets a second one.
#[test]
fn an_object_is_stored_again_when_a_turn_that_it_has_taken_gets_a_later_index() {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    let entry = Entry::new(crate::rig::key(), 1);
    for (index, is_stored_again) in [(3, true), (3, false), (7, true)] {
        rig.slot.changed = false;
        rig.visit().apply(index, &entry);
        assert_eq!((rig.slot.head.index, rig.slot.changed), (index, is_stored_again));
    }
}

#[test]
fn the_front_of_a_command_says_which_object_it_is_about() {
    let (own, other) = (crate::rig::key(), Key::new('l', "other"));
    let encoded = wire::encode(&Command::take(Entry::new(own.clone(), 1)));
    assert!(Command::is_about(&encoded, &own) && !Command::is_about(&encoded, &other));
    assert!(!Command::is_about(&wire::encode(&Command::Settle(0)), &own));
}

#[test]
fn an_operation_does_not_run_without_edits_that_its_object_has_refused() {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    let mut entry = crate::claims::samples::entry(1);
    entry.operations[0].step = Some(trellis_lattice::list::Operation::Erase.encode().into());
    (entry.delta, entry.flags.needs_its_edits) = (rig.visit().unagreed().0, true);
    entry.offered_edits.push(vec![0xff; 3].into());
    rig.visit().take_entry(&entry);
    assert_eq!((rig.slot.head.turn, rig.slot.head.position, rig.cx.counters.entries_refused), (1, 0, 1));
    assert!(rig.shard.replica.damage.is_provisional(&entry.key));
}

#[test]
fn a_replica_whose_rows_differ_from_an_entrys_says_so_and_takes_those_only_from_format_6() {
    use crate::rig::{ME, Rig, change_that_adds, edits, key};
    let [first, second] = [1, 2].map(|number| edits(ME, number).iter().next().unwrap().shadow());
    for (is_of_format_6, prevailing) in [(false, Prevailing::Replica), (true, Prevailing::Entry)] {
        let [mut leader, mut follower] = [(); 2].map(|()| Rig::new(crate::Tenant::founder(ME)));
        leader.slot.object.apply(first, &Seen::NONE, &change_that_adds("milk")).unwrap();
        let flags = Flags { is_of_format_6, ..Flags::default() };
        for rig in [&mut leader, &mut follower] {
            rig.slot.object.apply(second, &Seen::NONE, &change_that_adds("eggs")).unwrap();
        }
        let entry = Entry { delta: leader.visit().unagreed().0, flags, ..Entry::new(key(), 1) };
        let [theirs, own] = [&mut leader, &mut follower].map(|rig| {
            rig.visit().take_entry(&entry);
            rig.cx.bytes(|out| rig.slot.object.view(Point::Agreed, out))
        });
        assert_eq!(own == theirs, is_of_format_6);
        assert_eq!([&leader, &follower].map(|it| it.cx.counters.entries_differed), [0, 1]);
        assert_eq!(follower.cx.notices.take_revisions()[0].cause, Cause::Differed(prevailing));
    }
}
