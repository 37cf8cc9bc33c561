//! On the beat, only as many workers' threads wake as the load needs.
//!
//! A wake-up costs more than a short turn. So those threads, the *crew*, also take the turns of the other workers, and
//! renew their relief each time. If one is held up, the workers that it relieves soon go on by themselves.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::MutexGuard;
use smallvec::SmallVec;

use super::Worker;
use super::inbox::{Inbox, Reliever};
use super::pace::the_beat;
use crate::node::Node;

/// What one thread's turns may take on a usual beat.
#[allow(dead_code)]
const BUDGET: Duration = Duration::from_micros(1000);
/// A relieved thread still wakes this often.
const RELIEF: Duration = Duration::from_millis(20);

/// How many threads the crew has. They are those of the first workers.
pub struct CrewSize(AtomicUsize);

impl CrewSize {
    pub fn new(workers: usize) -> Self {
        Self(AtomicUsize::new(workers))
    }

    /// `work` is what all workers' turns take on a beat. It shrinks only with a margin, so that it does not flap.
    pub fn fit(&self, work: Duration) {
        let needed = |work: Duration| (work.as_nanos().div_ceil(1000 * super::pace::TRIAL[1].load(Relaxed) as u128) as usize).max(1);
        self.0.store(self.0.load(Relaxed).clamp(needed(work), needed(work * 5 / 4)), Relaxed);
    }
}

/// One worker's thread, as a member of the crew.
pub struct Member<'a> {
    node: &'a Node,
    index: usize,
    /// The size of the crew for which it has relieved others, if it has.
    size: Option<usize>,
}

impl<'a> Member<'a> {
    pub fn new(node: &'a Node, index: usize) -> Self {
        Self { node, index, size: None }
    }

    pub fn relieves_any(&self) -> bool {
        self.share().next().is_some()
    }

    /// Says whether its own worker may rest until the next beat.
    pub fn take_turns(&self, beat: Duration) -> bool {
        let own = &self.node.inboxes.all()[self.index];
        self.node.take_turns(Some(own), self.share(), Reliever::Worker(self.index), beat)
    }

    /// Settles whose turns it takes after this beat. `rests` says whether its own worker keeps the beat.
    pub fn plan(&mut self, beat: Duration, rests: bool) {
        let (inboxes, me, next) = (&self.node.inboxes, Reliever::Worker(self.index), beat + the_beat());
        let size = Some(inboxes.crew.0.load(Relaxed))
            .filter(|size| self.index < *size && rests && inboxes.crowd.keeps(next));
        if size != self.size {
            self.share().for_each(|inbox| inbox.end_relief(me, next));
            self.size = size;
        }
        self.share().for_each(|inbox| inbox.relieve(me, next, beat + RELIEF));
    }

    fn share(&self) -> impl Iterator<Item = &'a Inbox> {
        let inboxes = self.node.inboxes.all();
        self.size.into_iter().flat_map(move |size| inboxes.iter().skip(self.index + size).step_by(size))
    }
}

impl Node {
    /// Takes the turns of `own` and of those `others` that are relieved `by` this thread: all first halves, and then all
    /// second ones. It locks one worker at a time, so that a long turn holds up no other beyond its relief.
    ///
    /// Says whether `own` may rest until the next beat.
    pub(super) fn take_turns<'a>(
        &self,
        own: Option<&Inbox>,
        others: impl Iterator<Item = &'a Inbox>,
        by: Reliever,
        beat: Duration,
    ) -> bool {
        let (sender, mut begun) = (&self.inboxes.sender, SmallVec::<[_; 8]>::new());
        // Off the beat, threads turn at different times, and none is worth waiting for.
        let is_on_beat = self.inboxes.crowd.keeps(beat + the_beat());
        let send = |may_wait| {
            if may_wait { sender.send_if_due(&self.transport) } else { sender.send(&self.transport) }
        };
        sender.begin_turn();
        self.inboxes.dozers.begin_turn();
        self.disk.log.begin_turn();
        own.into_iter().for_each(|own| own.worker.wait().lock().begin_turn(own));
        for inbox in others.filter(|inbox| inbox.is_relieved(by, beat)) {
            if let Some(mut worker) = lock_or_end_relief(inbox, by, beat)
                && (!inbox.is_empty() || worker.patience().is_zero())
            {
                worker.begin_turn(inbox);
                begun.push(inbox);
            }
        }
        self.disk.log.end_turn();
        sender.end_turn();
        send(is_on_beat);
        self.inboxes.dozers.end_turn();
        let rests = own.is_some_and(|own| own.worker.wait().lock().end_turn(own, beat + the_beat()));
        for inbox in begun {
            if lock_or_end_relief(inbox, by, beat).is_some_and(|mut it| !it.end_turn(inbox, beat + the_beat())) {
                inbox.end_relief(by, beat);
            }
        }
        send(is_on_beat && rests);
        rests
    }
}

fn lock_or_end_relief(inbox: &Inbox, by: Reliever, beat: Duration) -> Option<MutexGuard<'_, Worker>> {
    /// An errand is over by then. Whoever holds the worker for longer is taking its turn.
    const TIMEOUT: Duration = Duration::from_micros(300);
    let worker = inbox.worker.get().and_then(|worker| worker.try_lock_for(TIMEOUT));
    if worker.is_none() {
        inbox.end_relief(by, beat);
    }
    worker
}

#[test]
fn a_crew_grows_at_once_and_shrinks_with_a_margin() {
    let crew = CrewSize::new(21);
    let sizes = [0.1, 2.1, 1.9, 1.5, 0.0].map(|budgets| {
        crew.fit(BUDGET.mul_f64(budgets));
        crew.0.load(Relaxed)
    });
    assert_eq!(sizes, [1, 3, 3, 2, 1]);
}
