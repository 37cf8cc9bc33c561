//! Workers with little to do sleep on, and the thread that has just read their requests takes their turns.
//!
//! A short turn costs a worker more in waking, warming its core and waking the door than in work. So on each beat one
//! door thread stands in for all workers, if it has the time. It renews their relief every time, so if it is held
//! up, they soon go on by themselves.

use std::time::Duration;

use smallvec::SmallVec;
use trellis_transport::Writes;

use super::inbox::Inbox;
use super::inbox::Reliever::Door;
use super::pace::{BEAT_, LEAD};
use super::uptime;
use crate::frames;
use crate::node::Node;

/// What a stand-in may spend on a beat. Turns that would have run side by side take this much longer at worst.
#[allow(non_snake_case)]
pub(super) fn BUDGET_() -> Duration { Duration::from_micros(crate::knob!("BUDGET", 700)) }
const RELIEF: Duration = Duration::from_millis(10);

impl Node {
    /// `reading` is how long this thread needs for its own sockets.
    pub(super) fn stand_in(&self, beat: Duration, reading: Duration) {
        self.take_turns(beat);
        let (inboxes, next) = (self.inboxes.all(), beat + BEAT_());
        let fits = |needed, inbox: &Inbox| Some(needed + inbox.usual_turn()).filter(|it| *it <= BUDGET_());
        if self.inboxes.crowd.keeps(next) && inboxes.iter().try_fold(reading, fits).is_some() {
            inboxes.iter().for_each(|inbox| inbox.relieve(Door, next, beat + RELIEF));
        } else {
            inboxes.iter().for_each(|inbox| inbox.end_relief(Door, next));
        }
    }

    fn take_turns(&self, beat: Duration) {
        let mut relieved = SmallVec::<[_; 8]>::new();
        for inbox in self.inboxes.all().iter().filter(|inbox| inbox.is_relieved(Door, beat)) {
            match inbox.worker.get().and_then(|worker| worker.try_lock().ok()) {
                Some(worker) => relieved.push((inbox, worker, Duration::ZERO)),
                None => inbox.end_relief(Door, beat),
            }
        }
        if relieved.is_empty() {
            return;
        }
        // Until then, peers' frames are still being read.
        std::thread::sleep(beat.saturating_sub(LEAD).saturating_sub(uptime()));
        relieved.retain(|(inbox, worker, _)| !inbox.is_empty() || worker.patience().is_zero());
        self.inboxes.dozers.begin_turn();
        self.disk.log.begin_turn();
        for (inbox, worker, took) in &mut relieved {
            let began = uptime();
            if worker.turn(inbox, began, beat + BEAT_()).is_none() {
                inbox.end_relief(Door, beat);
            }
            *took = uptime() - began;
        }
        self.disk.log.end_turn();
        let mut writes = Writes::default();
        frames::queue(self, relieved.iter_mut().map(|(_, worker, _)| &mut worker.output), &mut writes);
        drop(writes);
        for (inbox, mut worker, took) in relieved {
            let began = uptime();
            worker.hand_on(&mut Writes::default());
            inbox.end_turn(took + (uptime() - began));
        }
        self.inboxes.dozers.end_turn();
    }
}
