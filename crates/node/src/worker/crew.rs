//! On the beat, only as many workers' threads wake as the load needs.
//!
//! A wake-up costs more than a short turn. So those threads, the *crew*, also take the turns of the other workers, and
//! renew their relief each time. If one is held up, the workers that it relieves soon go on by themselves.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use trellis_transport::Writes;

use super::inbox::{Inbox, Reliever};
use super::pace::{BEAT_, beat_after};
use super::stand_in::BUDGET_;
use super::uptime;
use crate::node::Node;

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
        let needed = |work: Duration| (work.as_nanos().div_ceil(BUDGET_().as_nanos()) as usize).max(1);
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

    /// It locks one worker at a time, so that a long turn holds up no other beyond its relief.
    pub fn take_turns(&self, beat: Duration, writes: &mut Writes) {
        let me = Reliever::Worker(self.index);
        for inbox in self.share().filter(|inbox| inbox.is_relieved(me, beat)) {
            // Whoever else has the lock holds it only for a moment, or is taking the turn.
            let Some(mut worker) = inbox.worker.get().and_then(|worker| worker.try_lock().ok()) else {
                inbox.end_relief(me, beat);
                continue;
            };
            if inbox.is_empty() && !worker.patience().is_zero() {
                continue;
            }
            let began = uptime();
            let rest = worker.turn(inbox, began, beat_after(began));
            worker.hand_on(writes);
            inbox.end_turn(uptime() - began);
            if rest.is_none() {
                inbox.end_relief(me, beat);
            }
        }
    }

    /// Settles whose turns it takes after this beat. `rests` says whether its own worker keeps the beat.
    pub fn plan(&mut self, beat: Duration, rests: bool) {
        let (inboxes, me, next) = (&self.node.inboxes, Reliever::Worker(self.index), beat + BEAT_());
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

#[test]
fn a_crew_grows_at_once_and_shrinks_with_a_margin() {
    let crew = CrewSize::new(21);
    let sizes = [0.1, 2.1, 1.9, 1.5, 0.0].map(|budgets| {
        crew.fit(BUDGET_().mul_f64(budgets));
        crew.0.load(Relaxed)
    });
    assert_eq!(sizes, [1, 3, 3, 2, 1]);
}
