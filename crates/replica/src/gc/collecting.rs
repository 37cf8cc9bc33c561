//! Collecting a large object on another thread.
//!
//! A collection, a retirement or a checkout takes time in proportion to the object, up to seconds after an absence, and every other
//! object of the host would wait for it. So the entry is taken by a *copy* of the object, in a job. Meanwhile the object
//! itself is that of a replica which has yet to hear of the entry: it takes edits and shows them, and its later entries
//! wait. Then the copy merges the edits that came meanwhile, and takes the object's place.

use std::any::Any;

use bytes::Bytes;
use trellis_lattice::{Object, Point, Queued, Seen};

use crate::catch_up::backlog::BYTES_PER_EDIT;
use crate::claims::entry::{Entry, Tidied};
use crate::disk::job::{Job, Work};
use crate::object::visit::Visit;

/// A client waits for a step, so that goes to a job only if its object is so many times larger.
const STEP_FACTOR: usize = 8;

/// An object that has taken the next entry, all but its operations.
pub struct TidiedCopy {
    job: u64,
    /// What it counts for in [`Context::copied_bytes`](crate::host::context::Context::copied_bytes).
    pub bytes: usize,
    object: Box<dyn Any + Send>,
    tidied: Tidied,
    /// Of the first operation, if the copy has taken that too.
    outcome: Option<Bytes>,
    /// What the object had merged when it was copied, and all that the copy has retired.
    had: Seen,
    retired: Seen,
}

impl<O: Object> Visit<'_, O> {
    pub fn is_too_large_to_collect_here(&self) -> bool {
        self.slot.object.heap_bytes() >= self.cx.settings.limits.collected_apart_bytes
    }

    /// Freeing a backlog takes tens of milliseconds, so a job does that too.
    pub fn replace_object(&mut self, new: O) {
        let (is_large, old) =
            (self.is_too_large_to_collect_here(), std::mem::replace(&mut self.slot.object, new));
        if is_large && self.replica.is_open() && self.replica.checkpoints.replaying == 0 {
            self.cx.outbox.run(Job { shard: self.replica.id, work: Work::Free(Box::new(old)) });
        }
    }

    /// Whether a job may be given a copy of it now.
    pub fn has_room_for_copy(&self) -> bool {
        self.cx.has_room_for_copy(self.slot.object.heap_bytes())
    }

    fn is_too_large_to_step_here(&self) -> bool {
        self.slot.object.heap_bytes() / STEP_FACTOR >= self.cx.settings.limits.collected_apart_bytes
    }

    /// The entry's first step with its time, if that would hold up the host.
    fn slow_step(&self, entry: &Entry) -> Option<(Bytes, u64)> {
        let first = entry.operations.first().filter(|_| entry.expires_at.is_none())?;
        let is_slow = self.is_too_large_to_step_here()
            && self.slot.object.bytes_walked_by(first.step.as_ref()?, Queued::Next) > 0;
        let step = is_slow.then(|| first.admit(&mut self.slot.head.clone()))??;
        Some((step.clone(), first.start_time()))
    }

    /// The log's later records need the entry at once while they are replayed, and a repair may replace the object.
    pub fn needs_job(&self, entry: &Entry) -> bool {
        let mends = entry.flags.mends && self.slot.object.needs_mending();
        let is_slow = (entry.cut.is_some() || entry.retires.is_some() || mends)
            && self.is_too_large_to_collect_here()
            || self.slot.object.is_erasing() && self.is_too_large_to_step_here()
            || self.slow_step(entry).is_some()
            || entry.delta.len() / BYTES_PER_EDIT >= self.cx.settings.limits.backlog_edits;
        // A thin list is small, and its copy could replace a list that has been made whole meanwhile.
        is_slow
            && !self.slot.old_ids.is_thin()
            && !entry.is_placeholder()
            && entry.turn == self.slot.head.turn + 1
            && self.replica.is_open()
            && self.replica.checkpoints.replaying == 0
            && !self.replica.damage.is_provisional(&self.slot.key)
    }

    /// Whether its next entry is in a job, or waits for one. It must not be fetched meanwhile: a peer that is done
    /// would send it whole, and reading that takes about as long as collecting it.
    pub fn is_being_collected(&self) -> bool {
        self.slot.busy.as_ref().and_then(|busy| busy.early.first()).is_some_and(|next| self.needs_job(next))
    }

    /// Hands a copy and the first waiting entry to a job, unless that is done or there is no room yet.
    pub fn start_collecting_apart(&mut self) {
        if self.slot.busy().early.job.is_some() || !self.has_room_for_copy() {
            return;
        }
        let (job, bytes) = (self.cx.counters.collections_apart, self.slot.object.heap_bytes().max(1));
        self.cx.counters.collections_apart += 1;
        self.cx.note_copy(bytes);
        let (mut object, had, mut retired) =
            (self.slot.object.clone(), self.slot.seen().clone(), self.retired());
        let early = &mut self.slot.busy().early;
        early.job = Some(job);
        let entry = early.first().expect("an entry waits for the job").clone();
        let step = self.slow_step(&entry);
        step.iter().for_each(|(step, _)| self.charge_step(step, Queued::Next));
        let collect = move || {
            let tidied = entry.agree_and_tidy(&mut object);
            entry.retires.iter().filter(|_| tidied.has_retired).for_each(|dots| _ = retired.join(dots));
            let outcome = step.filter(|_| !tidied.has_refused_edits).and_then(|(step, time)| {
                let mut outcome = Vec::new();
                object.set_time(time);
                object.step(&step, &mut outcome).ok().map(|()| outcome.into())
            });
            object.warm_up();
            Box::new(TidiedCopy { job, bytes, object: Box::new(object), tidied, outcome, had, retired })
        };
        let work = Work::Collect(self.slot.key.clone(), Box::new(collect));
        self.cx.outbox.run(Job { shard: self.replica.id, work });
    }

    /// The copy is dropped if the object has come past the entry in some other way.
    pub fn on_collected(&mut self, copy: TidiedCopy) {
        let is_awaited =
            self.slot.busy.as_mut().and_then(|busy| busy.early.job.take_if(|job| *job == copy.job));
        if is_awaited.is_none() || !self.is_being_collected() {
            return;
        }
        let turn = self.slot.head.turn;
        let (index, entry) = self.slot.busy().early.pop(turn).expect("its turn has come");
        let mut object = *copy.object.downcast::<O>().expect("a host has one type of object");
        let mut had = object.seen(Point::Merged).meet(self.slot.seen());
        had.join(&copy.had);
        let news = self.cx.bytes(|out| self.slot.object.unagreed_beyond(&had, out));
        let may_run =
            copy.outcome.is_none() || entry.operations[0].admit(&mut self.slot.head.clone()).is_some();
        if may_run && object.merge(&news, &copy.retired).is_ok() {
            self.note_if_erasing();
            self.replace_object(object);
            self.finish_entry(&entry, copy.tidied, copy.outcome);
        }
        self.apply(index, &entry);
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::list::{Edit, List, Operation};
    use trellis_lattice::{Cut, Point};

    use super::*;
    use crate::object::task::Task;
    use crate::rig::{ME, Rig, key};
    use crate::{Action, RequestId, Tenant, Ticket};

    fn add(rig: &mut Rig, id: u128) {
        let action =
            Action::edit(RequestId(id.to_le_bytes()), Edit::Add { item: "milk", quantity: 1 }.encode());
        let task = Task::request(Ticket(0), Default::default(), action, rig.cx.now());
        rig.visit().run(task);
    }

    /// A list with a backlog, and the committed entry that collects all of it, for which a job has just begun.
    fn collecting(edits: u128) -> (Rig, Entry, impl FnOnce() -> Box<TidiedCopy>) {
        let mut rig = Rig::new(Tenant::founder(ME));
        (0..edits).for_each(|id| add(&mut rig, id));
        let cut = Cut { seen: rig.slot.seen().clone(), unsummed: Some(32), ..Cut::default() };
        let (delta, cut, operations) = (rig.visit().unagreed().0, Some(Box::new(cut)), Default::default());
        let entry = Entry { delta, cut, operations, ..Entry::new(key(), 1) };
        rig.visit().on_committed(1, Box::new(entry.clone()));
        rig.visit().advance();
        assert_eq!(rig.cx.counters.collections, 0, "the collection has held up the host's thread");
        let collect = |job: Job| if let Work::Collect(_, collect) = job.work { Some(collect) } else { None };
        let job = rig.output().jobs.into_iter().find_map(collect).unwrap();
        (rig, entry, job)
    }

    fn bytes(list: &List) -> Vec<u8> {
        let mut bytes = Vec::new();
        list.encode(&mut bytes);
        bytes
    }

    #[test]
    fn a_backlog_is_collected_by_a_job_and_ends_as_if_it_had_been_collected_in_place() {
        let (mut rig, entry, job) = collecting(20_000);
        (19_900..20_100).for_each(|id| add(&mut rig, id));
        let mut in_place = rig.slot.object.clone();
        entry.agree_and_tidy(&mut in_place);
        rig.visit().on_collected(*job());
        assert_eq!((rig.slot.head.turn, rig.slot.head.index, rig.cx.counters.collections), (1, 1, 1));
        assert!(bytes(&rig.slot.object) == bytes(&in_place));
        assert!(rig.output().jobs.iter().any(|job| matches!(job.work, Work::Free(_))));
        add(&mut rig, 20_050);
        assert_eq!((rig.cx.counters.edits, rig.cx.counters.entries_out_of_turn), (20_100, 0));
    }

    #[test]
    fn a_backlog_is_checked_out_or_erased_by_a_job_and_ends_as_if_in_place() {
        for operation in [Operation::Checkout { shopper: "ann", round: 0 }, Operation::Erase] {
            let mut rig = Rig::new(Tenant::founder(ME));
            (0..30_000).for_each(|id| add(&mut rig, id));
            let mut entry = crate::claims::samples::entry(1);
            entry.operations[0].step = Some(operation.encode().into());
            (entry.delta, entry.flags.mends) = (rig.visit().unagreed().0, true);
            rig.slot.object.agree(&entry.delta).unwrap();
            entry.delta = rig.visit().unagreed().0;
            rig.visit().on_committed(1, Box::new(Entry::clone(&entry)));
            rig.visit().advance();
            assert_eq!(rig.slot.head.position, 0, "the step has held up the host's thread");

            (29_990..30_010).for_each(|id| add(&mut rig, id));
            let (mut in_place, mut outcome) = (rig.slot.object.clone(), Vec::new());
            entry.agree_and_tidy(&mut in_place);
            in_place.set_time(entry.operations[0].start_time());
            in_place.step(&operation.encode(), &mut outcome).unwrap();
            let run =
                |job: Job| if let Work::Collect(_, collect) = job.work { Some(collect()) } else { None };
            let copy = rig.output().jobs.into_iter().find_map(run).unwrap();
            rig.visit().on_collected(*copy);
            assert_eq!(
                (rig.slot.head.position, &rig.slot.history.recent[0].outcome.bytes[..]),
                (1, &outcome[..])
            );
            assert!(bytes(&rig.slot.object) == bytes(&in_place));
        }
    }

    #[test]
    fn a_checkout_that_leaves_a_long_list_as_it_was_needs_no_walk_and_no_copy() {
        use trellis_lattice::list::ItemsDigest;

        let mut rig = Rig::new(Tenant::founder(ME));
        (0..30_000).for_each(|id| add(&mut rig, id));
        let agree = |rig: &mut Rig| {
            let delta = rig.visit().unagreed().0;
            rig.slot.object.agree(&delta).unwrap();
        };
        let expecting = |milk| Operation::CheckoutExpecting {
            shopper: "ann",
            round: 0,
            items: ItemsDigest::of([("milk", milk)]),
        };
        let needs_job = |rig: &mut Rig, operation: Operation| {
            let mut entry = crate::claims::samples::entry(1);
            (entry.operations[0].step, entry.delta) = (Some(operation.encode().into()), Bytes::new());
            rig.visit().needs_job(&entry)
        };
        let wins = |rig: &mut Rig, milk| {
            rig.slot.object.step(&expecting(milk).encode(), &mut Vec::new()).unwrap();
            rig.slot.object.round() == 1
        };
        agree(&mut rig);
        assert!(!needs_job(&mut rig, Operation::Checkout { shopper: "ann", round: 9 }));
        assert!(needs_job(&mut rig, expecting(1)) && !wins(&mut rig, 1));
        assert!(!needs_job(&mut rig, expecting(2)) && needs_job(&mut rig, expecting(30_000)));
        add(&mut rig, 30_000);
        assert!(!wins(&mut rig, 30_001));
        agree(&mut rig);
        assert!(!wins(&mut rig, 30_000) && wins(&mut rig, 30_001));
    }

    /// Only a fetch can bring its turn.
    #[test]
    fn a_placeholder_of_an_erased_list_goes_to_no_job() {
        let mut rig = Rig::new(Tenant::founder(ME));
        rig.cx.settings.limits.collected_apart_bytes = 0;
        add(&mut rig, 1);
        rig.slot.object.step(&Operation::Erase.encode(), &mut Vec::new()).unwrap();
        assert!(rig.visit().needs_job(&Entry::new(key(), 1)));
        assert!(!rig.visit().needs_job(&Entry::placeholder(key(), 1)));
    }

    #[test]
    fn a_list_is_not_fetched_until_its_collection_is_over() {
        let (mut rig, _, job) = collecting(10_000);
        let (others, now) = (rig.shard.replica.tenancy.others(), rig.cx.now());
        rig.visit().hear_from(others, now);
        rig.visit().advance();
        assert_eq!(rig.cx.counters.fetches, 0);
        rig.visit().on_collected(*job());
        rig.visit().advance();
        assert_eq!(rig.cx.counters.fetches, 1);
    }

    #[test]
    fn a_copy_is_dropped_if_its_list_has_come_past_the_entry_meanwhile() {
        let (mut rig, entry, job) = collecting(10_000);
        rig.cx.settings.limits.collected_apart_bytes = 0;
        rig.visit().take_early_entries_at_once();
        add(&mut rig, 10_000);
        let later = Entry { turn: 2, delta: rig.visit().unagreed().0, cut: None, ..entry.clone() };
        rig.visit().on_committed(2, Box::new(later));
        rig.visit().on_committed(3, Box::new(Entry { turn: 3, ..entry }));
        rig.visit().advance();
        let agreed = rig.slot.frontier(Point::Agreed);
        rig.visit().on_collected(*job());
        assert_eq!((agreed.turn, &agreed), (2, &rig.slot.frontier(Point::Agreed)));
    }
}
