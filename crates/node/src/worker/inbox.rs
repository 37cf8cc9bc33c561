//! How other threads reach a worker: one lock for each delivery, and a wake-up only if the worker is asleep.
//!
//! Events come before requests, because they finish work that is already paid for. Requests and peers' frames
//! have bounds of their own; every other event answers something that the worker itself has asked for.
//!
//! Households' requests have a queue of their own, so that a credential for all lists cannot fill it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use smallvec::SmallVec;
use tokio::sync::oneshot;
use trellis_api::Overload;
use trellis_lattice::Key;
use trellis_mesh::{Lane, NodeId};
use trellis_replica::{Action, BatchId, Done, ObjectStatus, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use super::Worker;
use super::calls::{Calls, Label, REQUEST_BYTES};
use super::crew::CrewSize;
use super::doze::Dozers;
use super::pace::{Crowd, smooth};
use super::replies::Asker;
use super::report::Report;
use crate::admission::{Account, Shares, Turnstile};
use crate::call::{Call, Unopened};
use crate::memory::QueueLimits;
use crate::outlet::Part;

const MAX_USUAL_TURN: Duration = Duration::from_millis(2);
const HOUSEHOLDS_LINGER: Duration = Duration::from_secs(600);
/// What a merge brings is agreed on, stored and collected within this time, which is as much work again.
const MERGE_LINGERS: Duration = Duration::from_secs(120);

/// The clock of the shell's own waits.
pub fn uptime() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

#[allow(clippy::large_enum_variant, reason = "a box would cost an allocation for each job of the store")]
pub enum Event {
    Frame {
        from: NodeId,
        lane: Lane,
        frame: Bytes,
    },
    /// A peer's answers to requests that were passed on to it.
    Answers {
        from: NodeId,
        responses: Bytes,
    },
    /// A peer has said that it is about to stop.
    Stopping(NodeId),
    Finished(Done),
    Vouch,
    Report(oneshot::Sender<Report>),
    Inspect {
        shard: ShardId,
        key: Key,
        asker: oneshot::Sender<ObjectStatus>,
    },
    /// Brief work for an operator, such as a step of a backup.
    Visit(Box<dyn FnOnce(&mut super::Host) + Send>),
    /// The map, the peers or the disk's state has changed.
    Look,
}

pub struct Batch {
    pub asker: Asker,
    pub account: Account,
    pub arrived: Duration,
    pub calls: Calls,
}

/// One for the unlimited account, and one for all households.
pub type ByClass<T> = [T; 2];
pub const HOUSEHOLDS: usize = 1;

pub fn class_of(account: &Account) -> usize {
    if account.is_limited() { HOUSEHOLDS } else { 0 }
}

#[derive(Default)]
struct Line {
    batches: VecDeque<Batch>,
    requests: usize,
    shares: Shares,
    /// How many requests it has had taken since the other line was last empty.
    served: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Reliever {
    #[default]
    Door,
    Worker(usize),
}

#[derive(Default)]
struct Queue {
    events: Vec<Event>,
    frame_bytes: usize,
    lines: ByClass<Line>,
    /// The newest batch on disk, if the host has yet to hear of it.
    synced: Option<BatchId>,
    is_asleep: bool,
    /// Only the end of a sync wakes it.
    is_resting: bool,
    /// The beats on which another thread takes its turns.
    relief: Range<Duration>,
    reliever: Reliever,
    usual_turn: Duration,
}

impl Queue {
    fn is_empty(&self) -> bool {
        let has_news = !self.events.is_empty() || self.synced.is_some();
        !has_news && self.lines.iter().all(|line| line.requests == 0)
    }
}

pub struct Inbox {
    pub(super) limits: QueueLimits,
    queue: Mutex<Queue>,
    alarm: Condvar,
    /// The uptime in microseconds at which some thread began to run the worker, or zero while none does.
    work_began: AtomicU64,
    pub(super) turnstiles: ByClass<Turnstile>,
    pub(super) worker: OnceLock<parking_lot::Mutex<Worker>>,
}

impl Inbox {
    fn new(limits: QueueLimits) -> Self {
        let (queue, alarm, work_began, turnstiles, worker) = Default::default();
        Self { limits, queue, alarm, work_began, turnstiles, worker }
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("a panic ends the process")
    }

    fn wake(&self, mut queue: MutexGuard<Queue>) {
        if std::mem::take(&mut queue.is_asleep) {
            drop(queue);
            self.alarm.notify_one();
        }
    }

    /// A peer's frame is dropped if too many are waiting, as the network might have dropped it.
    pub fn post(&self, event: Event) {
        let mut queue = self.lock();
        if let Event::Frame { frame: bytes, .. } | Event::Answers { responses: bytes, .. } = &event {
            if queue.frame_bytes > self.limits.bytes {
                return;
            }
            queue.frame_bytes += bytes.len();
        }
        queue.events.push(event);
        self.wake(queue);
    }

    /// Whoever is at work takes it from here.
    pub(super) fn post_synced(&self, batch: BatchId) {
        let mut queue = self.lock();
        queue.synced = Some(batch);
        if self.work_began.load(Relaxed) == 0 {
            queue.is_asleep |= queue.is_resting;
            self.wake(queue);
        }
    }

    pub(super) fn take_synced(&self) -> Option<BatchId> {
        self.lock().synced.take()
    }

    /// Adds the tags of the calls for which there is no room to `refused`.
    fn offer(&self, asker: Asker, account: &Account, mut calls: Calls, refused: &mut Vec<(Overload, u64)>) {
        let arrived = uptime();
        let mut queue = self.lock();
        let line = &mut queue.lines[class_of(account)];
        match line.requests {
            queued if queued < self.limits.requests / 4 => line.shares.forget(),
            // No flow gets more than its share of the remaining room.
            queued if queued < self.limits.requests => {
                let reason =
                    if account.is_limited() { Overload::HouseholdShare } else { Overload::ListShare };
                calls.retain(|call| {
                    let is_fair = line.shares.grant(account.flow(call.list));
                    refused.extend((!is_fair).then_some((reason, call.tag)));
                    is_fair
                });
            }
            _ => {
                drop(queue);
                return refused.extend(calls.tags().map(|tag| (Overload::QueueFull, tag)));
            }
        }
        if !calls.is_empty() {
            line.requests += calls.len();
            line.batches.push_back(Batch { asker, account: account.clone(), arrived, calls });
            self.wake(queue);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.lock().is_empty()
    }

    /// Waits at most `patience` for anything to arrive.
    pub(super) fn wait(&self, patience: Duration) {
        let mut queue = self.lock();
        if queue.is_empty() && !patience.is_zero() {
            queue.is_asleep = true;
            queue = self.alarm.wait_timeout(queue, patience).expect("a panic ends the process").0;
            queue.is_asleep = false;
        }
    }

    /// Waits for a sync to end, until the beat, or for as long after it as the worker is relieved. Says whether one has.
    pub(super) fn await_sync(&self, beat: Duration) -> bool {
        let mut queue = self.lock();
        loop {
            let until = if queue.relief.contains(&beat) { queue.relief.end } else { beat };
            let Some(patience) = until.checked_sub(uptime()) else { return false };
            if queue.synced.is_some() {
                return true;
            }
            queue.is_resting = true;
            queue = self.alarm.wait_timeout(queue, patience).expect("a panic ends the process").0;
            queue.is_resting = false;
        }
    }

    /// Starts or extends the relief. The door relieves the crew too, so no worker takes over from it.
    pub(super) fn relieve(&self, by: Reliever, from: Duration, until: Duration) {
        let Queue { relief, reliever, .. } = &mut *self.lock();
        let goes_on = relief.end > from;
        if !goes_on || *reliever != Reliever::Door || by == Reliever::Door {
            (*relief, *reliever) = (if goes_on { relief.start } else { from }..until, by);
        }
    }

    pub(super) fn is_relieved(&self, by: Reliever, beat: Duration) -> bool {
        let queue = self.lock();
        queue.reliever == by && queue.relief.contains(&beat)
    }

    /// The worker takes this beat's turn itself, unless another thread has relieved it since.
    pub(super) fn end_relief(&self, by: Reliever, beat: Duration) {
        let mut queue = self.lock();
        if queue.reliever == by && queue.relief.end > beat {
            queue.relief.end = beat;
            queue.is_asleep |= queue.is_resting;
            self.wake(queue);
        }
    }

    /// While both lines wait, each gets half of the requests.
    pub(super) fn take_batch(&self) -> Option<Batch> {
        let lines = &mut self.lock().lines;
        if lines.iter().any(|line| line.requests == 0) {
            lines.iter_mut().for_each(|line| line.served = 0);
        }
        let line = lines.iter_mut().rev().filter(|line| line.requests > 0).min_by_key(|line| line.served)?;
        let batch = line.batches.pop_front()?;
        line.requests -= batch.calls.len();
        line.served += batch.calls.len();
        Some(batch)
    }

    /// Swaps the events into the empty `events`, at the start of a turn.
    pub(super) fn take_events(&self, events: &mut Vec<Event>) {
        let mut queue = self.lock();
        queue.frame_bytes = 0;
        std::mem::swap(&mut queue.events, events);
    }

    pub(super) fn begin_work(&self, now: Duration) {
        self.work_began.store(now.as_micros() as u64, Relaxed);
    }

    /// Gives the sync that has ended meanwhile.
    pub(super) fn end_work(&self) -> Option<BatchId> {
        let mut queue = self.lock();
        self.work_began.store(0, Relaxed);
        queue.synced.take()
    }

    pub(super) fn note_turn(&self, took: Duration) {
        // One long turn, such as for a scrape of the metrics, says nothing about the next.
        smooth(&mut self.lock().usual_turn, took.min(MAX_USUAL_TURN));
    }

    pub(super) fn usual_turn(&self) -> Duration {
        self.lock().usual_turn
    }

    /// How long the worker has been at its present work.
    pub fn stuck_for(&self) -> Duration {
        match self.work_began.load(Relaxed) {
            0 => Duration::ZERO,
            began => uptime().saturating_sub(Duration::from_micros(began)),
        }
    }

    pub(super) fn has_households_waiting(&self) -> bool {
        self.lock().lines[HOUSEHOLDS].requests > 0
    }

    pub(super) fn queued_requests(&self) -> usize {
        self.lock().lines.iter().map(|line| line.requests).sum()
    }
}

/// Well before its requests time out.
const STUCK_AFTER: Duration = Duration::from_secs(3);

/// One inbox for each worker.
pub struct Inboxes {
    inboxes: Vec<Inbox>,
    shards: u32,
    /// Uptimes in seconds.
    households_until: AtomicU64,
    merging_until: AtomicU64,
    pub crowd: Crowd,
    pub(super) crew: CrewSize,
    pub dozers: Dozers,
}

impl Inboxes {
    pub fn new(workers: usize, shards: u32, limits: QueueLimits) -> Self {
        Self {
            inboxes: (0..workers).map(|_| Inbox::new(limits)).collect(),
            shards,
            households_until: AtomicU64::new(0),
            merging_until: AtomicU64::new(0),
            crowd: Crowd::default(),
            crew: CrewSize::new(workers),
            dozers: Dozers::default(),
        }
    }

    pub fn all(&self) -> &[Inbox] {
        &self.inboxes
    }

    /// The lists of such a worker get no answers, though the node's other threads seem well.
    pub fn has_stuck_worker(&self) -> bool {
        self.inboxes.iter().any(|inbox| inbox.stuck_for() > STUCK_AFTER)
    }

    /// The share of a stream's requests that are worth reading now.
    pub fn share_to_read(&self, account: &Account) -> f64 {
        self.share_of(class_of(account), uptime())
    }

    /// Whether the door turns away some of every class that uses the node.
    pub fn turns_all_away(&self) -> bool {
        let now = uptime();
        self.share_of(HOUSEHOLDS, now) < 1.0 || self.share_of(0, now) < 1.0 && !self.expects_households(now)
    }

    pub(super) fn note_household(&self, now: Duration) {
        let until = (now + HOUSEHOLDS_LINGER).as_secs();
        // All threads read it, so it is written only once a second.
        if self.households_until.load(Relaxed) < until {
            self.households_until.store(until, Relaxed);
        }
    }

    /// Whether one has asked lately.
    pub(super) fn expects_households(&self, now: Duration) -> bool {
        now.as_secs() < self.households_until.load(Relaxed)
    }

    pub(super) fn note_merging(&self, now: Duration) {
        self.merging_until.store((now + MERGE_LINGERS).as_secs(), Relaxed);
    }

    /// Whether a catch-up has lately copied lists to this node.
    pub fn is_merging(&self, now: Duration) -> bool {
        now.as_secs() < self.merging_until.load(Relaxed)
    }

    fn share_of(&self, class: usize, now: Duration) -> f64 {
        self.inboxes.iter().map(|inbox| inbox.turnstiles[class].share(now)).fold(0.0, f64::max)
    }

    pub fn tell_all(&self, event: impl Fn() -> Event) {
        self.inboxes.iter().for_each(|inbox| inbox.post(event()));
    }

    pub fn offer_one(
        &self,
        call: Call,
        account: &Account,
        client: oneshot::Sender<Part>,
    ) -> Result<(), Overload> {
        let ((worker, label), mut refused) = (self.route(0, &call.key, &call.action), Vec::new());
        self.inboxes[worker].offer(Asker::Single(client), account, Calls::of_one(label, call), &mut refused);
        refused.pop().map_or(Ok(()), |(reason, _)| Err(reason))
    }

    #[inline]
    fn route(&self, tag: u64, key: &Key, action: &Action) -> (usize, Label) {
        let shard = match action {
            Action::Names(from) => from.shard,
            Action::Feed(from) | Action::FeedSince(from, _) => from.shard,
            _ => ShardId(trellis_api::shard_of(key.name(), self.shards)),
        };
        (shard.host(self.inboxes.len()), Label { tag, shard, list: xxh3_64(key.as_bytes()) })
    }
}

/// Splits one batch of calls into one for each worker.
pub struct Sorter<'a> {
    inboxes: &'a Inboxes,
    calls: SmallVec<[Calls; 4]>,
    expected: usize,
}

impl<'a> Sorter<'a> {
    /// `bytes` is the batch's size on the wire.
    pub fn new(inboxes: &'a Inboxes, bytes: usize) -> Self {
        let expected = (bytes / REQUEST_BYTES / inboxes.all().len()).clamp(1, 256);
        Self { inboxes, calls: inboxes.all().iter().map(|_| Calls::default()).collect(), expected }
    }

    pub fn push(&mut self, tag: u64, call: Call) {
        let (worker, label) = self.inboxes.route(tag, &call.key, &call.action);
        self.calls[worker].push(label, call, self.expected);
    }

    #[inline]
    pub fn push_sealed(&mut self, tag: u64, call: Unopened) {
        let (worker, label) = self.inboxes.route(tag, &call.key, &call.action);
        self.calls[worker].push_sealed(label, call, self.expected);
    }

    /// Returns the tags of the calls for which there was no room. It can be filled again.
    pub fn offer(&mut self, account: &Account, asker: impl Fn() -> Asker) -> Vec<(Overload, u64)> {
        let mut refused = Vec::new();
        for (inbox, calls) in
            self.inboxes.all().iter().zip(&mut self.calls).filter(|(_, calls)| !calls.is_empty())
        {
            inbox.offer(asker(), account, std::mem::take(calls), &mut refused);
        }
        refused
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::{Key, list};
    use trellis_replica::Token;

    use super::*;
    use crate::admission::{Admission, Budget, HouseholdId};

    fn has_room(inboxes: &Inboxes, list: &str) -> bool {
        has_room_for(inboxes, &Account::exempt(), list)
    }

    fn has_room_for(inboxes: &Inboxes, account: &Account, list: &str) -> bool {
        let call = Call::new(Key::new(list::KIND, list), Token::default(), Action::Read);
        inboxes.offer_one(call, account, oneshot::channel().0).is_ok()
    }

    #[test]
    fn a_worker_counts_as_stuck_from_when_its_turn_has_lasted_seconds_until_it_ends() {
        let inboxes = Inboxes::new(2, 8, QueueLimits::MAX);
        inboxes.all()[1].begin_work(uptime() + Duration::from_micros(1));
        std::thread::sleep(STUCK_AFTER + Duration::from_millis(10));
        assert!(inboxes.has_stuck_worker());
        inboxes.all()[1].end_work();
        assert!(!inboxes.has_stuck_worker());
    }

    #[test]
    fn a_flooded_list_cannot_fill_the_queue_but_a_crowd_of_lists_can() {
        let inboxes = Inboxes::new(1, 8, QueueLimits::MAX);
        while has_room(&inboxes, "flooded") {}
        assert!(inboxes.all()[0].queued_requests() < QueueLimits::MAX.requests / 2);
        (0..).find(|number| !has_room(&inboxes, &format!("list-{number}")));
        assert_eq!(inboxes.all()[0].queued_requests(), QueueLimits::MAX.requests);
    }

    #[test]
    fn a_household_passes_a_full_queue_and_cannot_fill_its_own_with_any_number_of_lists() {
        let inboxes = Inboxes::new(1, 8, QueueLimits::MAX);
        let admission = Admission::new(Budget::EXAMPLE);
        let [smiths, joneses] =
            ["smiths", "joneses"].map(|it| admission.account(HouseholdId::of_prefix(it), Duration::ZERO));
        (0..).find(|number| !has_room(&inboxes, &format!("list-{number}")));
        (0..).find(|number| !has_room_for(&inboxes, &smiths, &format!("smiths-{number}")));
        assert!(has_room_for(&inboxes, &joneses, "joneses"));
        let taken = (0..100).filter_map(|_| inboxes.all()[0].take_batch());
        assert_eq!(taken.filter(|batch| batch.account.is_limited()).count(), 50);
    }
}
