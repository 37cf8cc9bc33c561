//! Serving and merging a large fetch on another thread.
//!
//! After a long cut, one object can have hundreds of thousands of edits that a peer lacks. Writing them out takes a
//! second or more, and so does merging them, while every other object of the host would wait. So a job does either on a
//! *copy* of the object, and the object itself goes on taking edits and entries.
//!
//! To the protocol, that is only an answer which is late. A served answer tells of the moment of the copy. A merged copy
//! catches up with the object as any replica would, and then takes its place.

use std::any::Any;

use trellis_lattice::{Key, Malformed, Object, Point, Seen};
use trellis_mesh::{Lane, NodeId};

use super::fetch::{Body, Caveats, Fetch, Fetched};
use crate::Frontier;
use crate::disk::job::{Job, Work};
use crate::message::Message;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::recovery::lineage::lineage_of;

/// About what an edit takes in a delta.
pub const BYTES_PER_EDIT: usize = 24;

/// One object's jobs, and what waits until the host has room for another copy.
#[derive(Default)]
pub struct BacklogJobs {
    /// The peers whose answers are being written.
    answering: Vec<NodeId>,
    /// The latest fetch of each peer.
    unserved: Vec<(NodeId, Box<Fetch>)>,
    is_merging: bool,
    unmerged: Option<Answer>,
}

impl BacklogJobs {
    pub fn is_idle(&self) -> bool {
        self.answering.is_empty() && !self.is_merging && !self.awaits_room()
    }

    pub fn awaits_room(&self) -> bool {
        !self.unserved.is_empty() || self.unmerged.is_some()
    }

    pub fn answers(&self, peer: NodeId) -> bool {
        self.answering.contains(&peer) || self.unserved.iter().any(|(to, _)| *to == peer)
    }
}

/// To a fetch, from a peer or for one.
pub struct Answer {
    pub peer: NodeId,
    pub fetched: Box<Fetched>,
    pub caveats: Caveats,
}

pub enum Finished {
    Written(Answer, Lane),
    /// Without a copy if the answer was malformed.
    Merged(Answer, Option<MergedCopy>),
}

/// An object that has joined an answer.
pub struct MergedCopy {
    object: Box<dyn Any + Send>,
    /// How far the object had come when it was copied.
    began_at: Frontier,
    turn: u64,
    /// Covers all that the copy has retired.
    retired: Seen,
}

impl<O: Object> Visit<'_, O> {
    /// Whether a peer that has seen this may lack so much that a job must write the answer.
    pub(super) fn is_backlog_for(&self, theirs: &Seen) -> bool {
        let lacking = self
            .slot
            .seen()
            .iter()
            .filter(trellis_lattice::Dot::is_edit)
            .map(|dot| dot.number.saturating_sub(theirs.get(dot.origin)));
        self.is_too_large_to_collect_here()
            && lacking.fold(0, u64::saturating_add) >= self.cx.settings.limits.backlog_edits as u64
            && self.may_be_copied()
    }

    /// A repair may replace the object, and the log's records must be replayed in their order.
    fn may_be_copied(&self) -> bool {
        self.replica.is_open()
            && self.replica.checkpoints.replaying == 0
            && !self.replica.damage.is_provisional(&self.slot.key)
    }

    pub(super) fn is_answering(&self, peer: NodeId) -> bool {
        self.slot.busy.as_ref().is_some_and(|busy| busy.backlog.answering.contains(&peer))
    }

    /// If so, it must not be fetched: the answer would bring the same backlog again.
    pub fn is_merging_backlog(&self) -> bool {
        self.slot.busy.as_ref().is_some_and(|busy| busy.backlog.is_merging || busy.backlog.unmerged.is_some())
    }

    /// An answer or an entry has come that the object does not show yet. It may have the last copy of an edit.
    pub fn may_have_edits_in_a_job(&self) -> bool {
        self.is_merging_backlog() || self.is_being_collected()
    }

    pub(super) fn serve_later(&mut self, to: NodeId, fetch: Box<Fetch>) {
        let unserved = &mut self.slot.busy().backlog.unserved;
        unserved.retain(|(peer, _)| *peer != to);
        unserved.push((to, fetch));
    }

    /// The answer is complete, but for [the object's bytes](Body::write_object).
    pub(super) fn answer_apart(&mut self, mut answer: Answer, lane: Lane) {
        self.slot.busy().backlog.answering.push(answer.peer);
        self.run_on_copy(0, move |object| {
            answer.fetched.body.write_object(&object, &mut Vec::new());
            Finished::Written(answer, lane)
        });
    }

    /// Merges a peer's answer, in a job if that could take long.
    pub fn take_answer(&mut self, answer: Answer) {
        if !self.is_slow_to_merge(&answer.fetched.body) || !self.can_merge_apart(&answer) {
            self.merge_answer(answer, None);
        } else if self.slot.busy().backlog.is_merging {
            // Most of it is being merged already. Whoever needs the rest will ask again, as for a lost answer.
        } else if self.has_room_for_copy() {
            self.merge_apart(answer);
        } else {
            self.slot.busy().backlog.unmerged = Some(answer);
        }
    }

    fn merge_answer(&mut self, Answer { peer, fetched, caveats }: Answer, copy: Option<MergedCopy>) {
        self.on_fetched(peer, fetched, caveats, copy)
    }

    fn is_slow_to_merge(&self, body: &Body) -> bool {
        let Some(bytes) = body.object_bytes() else { return false };
        // A whole object must be given the unagreed edits of this one.
        let is_whole = matches!(body, Body::Whole { beyond: None, .. });
        let own = if is_whole { self.slot.object.unagreed_edits() } else { 0 };
        bytes.len() / BYTES_PER_EDIT + own >= self.cx.settings.limits.backlog_edits
    }

    /// The copy must have all that the answer leaves out, and nothing about either may call for a repair.
    fn can_merge_apart(&self, Answer { fetched, caveats, .. }: &Answer) -> bool {
        self.may_be_copied()
            && fetched.echo.asker == self.replica.origin
            && caveats.salvaging.is_none()
            && self.has_what_is_left_out(&fetched.body)
            && fetched.baselines.iter().all(|id| self.replica.baselines.get(*id).is_some())
    }

    fn merge_apart(&mut self, mut answer: Answer) {
        let (key, began_at) = (self.slot.key.clone(), self.slot.frontier(Point::Merged));
        let (retired, baselines) =
            (self.retired(), self.dots_of_baselines(&answer.fetched).unwrap_or_default());
        self.slot.busy().backlog.is_merging = true;
        let bytes = answer.fetched.body.object_bytes().map_or(0, |bytes| bytes.len());
        self.run_on_copy(bytes, move |object| {
            let copy = merged_copy(&key, object, began_at, &mut answer.fetched, (retired, baselines));
            Finished::Merged(answer, copy.ok())
        });
    }

    fn run_on_copy(&mut self, more_bytes: usize, work: impl FnOnce(O) -> Finished + Send + 'static) {
        let bytes = self.slot.object.heap_bytes() + more_bytes;
        self.cx.counters.backlog_jobs += 1;
        self.cx.note_copy(bytes);
        let object = self.slot.object.clone();
        let work = Work::Backlog(self.slot.key.clone(), bytes, Box::new(move || Box::new(work(object))));
        self.cx.outbox.run(Job { shard: self.replica.id, work });
    }

    pub fn on_backlog_job(&mut self, finished: Finished) {
        match finished {
            Finished::Written(Answer { peer, fetched, caveats }, lane) => {
                self.slot.busy().backlog.answering.retain(|other| *other != peer);
                if fetched.server == self.replica.origin && self.may_be_copied() {
                    self.replica.send(self.cx, peer, lane, &Message::Fetched { fetched, caveats });
                }
            }
            Finished::Merged(answer, copy) => {
                self.slot.busy().backlog.is_merging = false;
                if !self.cx.has_room_for_answer(answer.fetched.echo) {
                    // The log has no room for it, so it counts as lost.
                } else if self.may_be_copied() {
                    self.merge_answer(answer, copy);
                } else {
                    let Answer { peer: from, fetched, caveats } = answer;
                    self.run(Task::Fetched { from, fetched, caveats });
                }
            }
        }
    }

    pub fn advance_backlog(&mut self) {
        while self.has_room_for_copy() {
            let backlog = &mut self.slot.busy().backlog;
            let task = match backlog.unmerged.take() {
                Some(Answer { peer: from, fetched, caveats }) => Task::Fetched { from, fetched, caveats },
                None if backlog.unserved.is_empty() => return,
                None => {
                    let (to, fetch) = backlog.unserved.remove(0);
                    Task::Serve(to, fetch)
                }
            };
            self.run(task);
        }
    }

    /// Gives the copy all that the object has gained since it was made, and puts it in the object's place. Says false,
    /// and changes nothing, if the object has been collected, retired or replaced meanwhile.
    pub(super) fn replace_by(&mut self, MergedCopy { object, began_at, turn, retired }: MergedCopy) -> bool {
        let mut copy = *object.downcast::<O>().expect("a host has one type of object");
        let own_turn = self.slot.head.turn;
        if !self.covers(&began_at) || lineage_of(own_turn) != lineage_of(turn) {
            return false;
        }
        let (own, mut news) = (&self.slot.object, Vec::new());
        let had = copy.seen(Point::Merged).meet(own.seen(Point::Merged));
        let has_caught_up = if own_turn > turn {
            own.difference(turn, &had, &mut news) && copy.join_difference(&news, true, &retired).is_ok()
        } else {
            own.unagreed_beyond(&had, &mut news);
            copy.merge(&news, &retired).is_ok()
        };
        if has_caught_up {
            self.replace_object(copy);
        }
        has_caught_up
    }
}

/// Does to a copy what [`Visit::merge_fetched`] would do to the object. It is given what the object has retired, and the
/// dots of the answer's baselines.
fn merged_copy<O: Object>(
    key: &Key,
    mut object: O,
    began_at: Frontier,
    fetched: &mut Fetched,
    (mut retired, baselines): (Seen, Seen),
) -> Result<MergedCopy, Malformed> {
    let (mut turn, mut delta) = (began_at.turn, Vec::new());
    match &fetched.body {
        Body::Nothing | Body::Outcomes(_) => {}
        Body::Delta(delta, _) => object.merge(delta, &retired)?,
        Body::Whole { head, object: difference, beyond: Some(_), .. } => {
            object.join_difference(difference, turn < head.turn, &retired)?;
            turn = turn.max(head.turn);
        }
        Body::Whole { head, object: bytes, beyond: None, .. } => {
            let mut other = O::decode(key, bytes)?;
            if std::mem::take(&mut fetched.is_abridged) {
                fetched.seen.join(other.seen(Point::Merged));
            }
            if head.turn > turn {
                std::mem::swap(&mut object, &mut other);
                (turn, retired) = (head.turn, baselines);
                retired.join(&fetched.seen);
            }
            other.unagreed(&mut delta);
            object.merge(&delta, &retired)?;
        }
    }
    object.warm_up();
    Ok(MergedCopy { object: Box::new(object), began_at, turn, retired })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use trellis_lattice::Cut;
    use trellis_lattice::list::{Edit, List};

    use super::*;
    use crate::claims::entry::Entry;
    use crate::object::slot::Slot;
    use crate::rig::{ME, Rig, key};
    use crate::{Action, RequestId, Tenant, Ticket};

    const PEER: NodeId = NodeId(1);
    const BACKLOG: u128 = 30_000;

    /// See `journal/edits-that-carry-their-meaning.md`.
    #[test]
    #[should_panic(expected = "holds up the host")]
    fn known_issue_a_removal_over_a_backlog_holds_up_other_lists() {
        let mut rig = Rig::new(Tenant::founder(ME));
        (rig.replica().standing.disk.filled, rig.replica().standing.verified) = (true, true);
        add(&mut rig, 0..BACKLOG / 2);
        let mut peer = Rig::new(Tenant::founder(ME));
        (peer.replica().standing.disk.filled, peer.replica().standing.verified) = (true, true);
        (peer.slot.object, peer.replica().origin) =
            (rig.slot.object.clone(), crate::rig::edits(PEER, 1).iter().next().unwrap().origin);
        let (had, mut removal) = (peer.slot.frontier(Point::Merged), Vec::new());
        let action = Action::edit(RequestId([0xff; 16]), Edit::Remove { item: "milk" }.encode());
        peer.visit().run(Task::request(Ticket(0), had.clone().into(), action, Duration::ZERO));
        peer.slot.object.unagreed_beyond(&had.seen, &mut removal);
        let timed = |work: &mut dyn FnMut()| {
            let began = std::time::Instant::now();
            work();
            began.elapsed()
        };
        let adds = (BACKLOG / 2..BACKLOG).map(|id| timed(&mut || add(&mut rig, id..id + 1)));
        let quickest_add = adds.min().unwrap();
        let took = timed(&mut || rig.slot.object.merge(&removal, &Seen::default()).unwrap());
        assert!(
            took < 30 * quickest_add,
            "it holds up the host for {took:?}, and an add for {quickest_add:?}"
        );
    }

    fn add(rig: &mut Rig, ids: std::ops::Range<u128>) {
        for id in ids {
            let add = Edit::Add { item: "milk", quantity: 1 }.encode();
            let action = Action::edit(RequestId(id.to_le_bytes()), add);
            let task = Task::request(Ticket(0), Default::default(), action, rig.cx.now());
            rig.visit().run(task);
        }
    }

    fn next_entry(rig: &mut Rig) -> Entry {
        let (turn, delta, operations) =
            (rig.slot.head.turn + 1, rig.visit().unagreed().0, Default::default());
        Entry { delta, operations, ..Entry::new(key(), turn) }
    }

    fn settle(rig: &mut Rig) {
        let entry = next_entry(rig);
        rig.visit().take_entry(&entry);
    }

    fn jobs(rig: &mut Rig) -> Vec<Box<dyn FnOnce() -> Box<Finished> + Send>> {
        let work = |job: Job| if let Work::Backlog(_, _, work) = job.work { Some(work) } else { None };
        rig.output().jobs.into_iter().filter_map(work).collect()
    }

    fn bytes(list: &List) -> Vec<u8> {
        let mut bytes = Vec::new();
        list.encode(&mut bytes);
        bytes
    }

    fn fetch(asker: &mut Rig) -> Task {
        let Message::Fetch(fetch) = asker.visit().fetch(true, Lane::Bulk) else { unreachable!() };
        Task::Serve(PEER, Box::new(fetch))
    }

    /// A replica with a backlog, and one that lacks it.
    fn two_sides() -> (Rig, Rig) {
        let [mut server, mut asker] = [(); 2].map(|()| Rig::new(Tenant::founder(ME)));
        asker.shard.replica.draw_new_origin(&mut asker.cx);
        // Collected rows are so short that the list would count as small.
        server.cx.settings.limits.collected_apart_bytes = 0;
        add(&mut server, 0..BACKLOG);
        (server, asker)
    }

    fn answer(server: &mut Rig, asker: &mut Rig) -> Box<Fetched> {
        server.visit().run(fetch(asker));
        let job = jobs(server).pop().expect("writing the backlog has held up the host's thread");
        let Finished::Written(answer, _) = *job() else { unreachable!() };
        answer.fetched
    }

    fn arrival(fetched: &Fetched) -> Task {
        Task::Fetched { from: PEER, fetched: Box::new(fetched.clone()), caveats: Caveats::default() }
    }

    #[test]
    fn a_backlog_is_merged_by_a_job_and_ends_as_if_it_had_been_merged_in_place() {
        let collect = |rig: &mut Rig| {
            let cut = Some(Box::new(Cut { seen: rig.slot.seen().clone(), ..Cut::default() }));
            let entry = Entry { cut, ..next_entry(rig) };
            rig.visit().take_entry(&entry);
        };
        let nothing = |_: &mut Rig| ();
        // The answers are a delta, a difference and the whole list. Then the asker moves on while its job runs.
        type Step = fn(&mut Rig);
        let cases: [(Step, u128, Step); 6] = [
            (nothing, 100, nothing),
            (settle, 100, nothing),
            (settle, 0, nothing),
            (collect, 100, nothing),
            (nothing, 100, settle),
            (nothing, 100, collect),
        ];
        for (case, (server_does, own_edits, asker_does)) in cases.into_iter().enumerate() {
            let (mut server, mut asker) = two_sides();
            server_does(&mut server);
            add(&mut asker, BACKLOG..BACKLOG + own_edits);
            let fetched = answer(&mut server, &mut asker);
            asker.visit().run(arrival(&fetched));
            assert!(!asker.visit().has_all(&fetched.seen), "merging has held up the host's thread");
            let job = jobs(&mut asker).pop().unwrap();
            add(&mut asker, 2 * BACKLOG..2 * BACKLOG + 50);
            asker_does(&mut asker);
            add(&mut asker, 3 * BACKLOG..3 * BACKLOG + 50);

            let mut in_place = Rig::new(Tenant::founder(ME));
            (in_place.slot.object, in_place.slot.head) = (asker.slot.object.clone(), asker.slot.head.clone());
            in_place.visit().merge_fetched(&fetched, None).unwrap();
            asker.visit().on_backlog_job(*job());
            assert_eq!(asker.slot.head.turn, in_place.slot.head.turn, "case {case}");
            assert!(bytes(&asker.slot.object) == bytes(&in_place.slot.object), "case {case}");
        }
    }

    #[test]
    fn a_backlog_is_not_fetched_or_merged_again_while_it_is_being_merged() {
        let (mut server, mut asker) = two_sides();
        let (fetched, others) = (answer(&mut server, &mut asker), asker.shard.replica.tenancy.others());
        (0..2).for_each(|_| asker.visit().run(arrival(&fetched)));
        asker.visit().hear_from(others, Duration::from_secs(1));
        asker.visit().advance();
        let mut jobs = jobs(&mut asker);
        assert_eq!((jobs.len(), asker.cx.counters.fetches), (1, 0));
        asker.visit().on_backlog_job(*jobs.remove(0)());
        asker.visit().advance();
        assert_eq!(asker.cx.counters.fetches, 1);
    }

    #[test]
    fn a_fetch_waits_until_there_is_room_for_a_copy_and_gets_one_job_however_often_it_comes() {
        let (mut server, mut asker) = two_sides();
        for (copied_bytes, expected_jobs) in [(1 << 30, 0), (0, 1), (0, 0)] {
            server.cx.copied_bytes = copied_bytes;
            server.visit().advance();
            server.visit().run(fetch(&mut asker));
            assert_eq!(jobs(&mut server).len(), expected_jobs);
        }
    }

    #[test]
    fn an_entry_with_a_backlog_is_taken_by_a_job() {
        let (mut leader, mut follower) = two_sides();
        follower.visit().on_committed(1, Box::new(next_entry(&mut leader)));
        follower.visit().advance();
        assert_eq!((follower.slot.head.turn, follower.cx.counters.collections_apart), (0, 1));
    }

    #[test]
    fn a_checkpoint_leaves_a_backlog_that_was_never_encoded_to_its_job() {
        let (mut rig, _) = two_sides();
        rig.cx.settings.limits.backlog_edits = 1000;
        let (mut slot, mut expected) = (Slot::new(key(), None).unwrap(), Vec::new());
        (slot.object, slot.changed) = (rig.slot.object.clone(), true);
        rig.slot.encode_row(&mut expected);
        rig.shard.cache.slots.insert(Box::new(slot));
        rig.shard.visit(&mut rig.cx, &key(), |_| ());
        rig.wait(60);
        rig.shard.checkpoint(&mut rig.cx);
        let copy =
            |job: Job| if let Work::Checkpoint { mut copies, .. } = job.work { copies.pop() } else { None };
        let (_, encode) =
            rig.output().jobs.into_iter().find_map(copy).expect("encoding has held up the thread");
        assert!(encode() == expected);
    }
}
