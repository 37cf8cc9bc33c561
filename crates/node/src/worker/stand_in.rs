//! Workers with little to do sleep on, and the thread that has just read their requests takes their turns.
//!
//! A short turn costs a worker more in waking, warming its core and waking the door than in work. So on each beat one
//! door thread stands in for all workers, if it has the time. It renews their relief every time, so if it is held
//! up, they soon go on by themselves.

use std::time::Duration;

use super::inbox::Inbox;
use super::inbox::Reliever::Door;
use super::pace::{the_beat, LEAD};
use super::uptime;
use crate::node::Node;

/// What a stand-in may spend on a beat. Turns that would have run side by side take this much longer at worst.
const BUDGET: Duration = Duration::from_micros(700);
const RELIEF: Duration = Duration::from_millis(10);

impl Node {
    /// `reading` is how long this thread needs for its own sockets.
    pub(super) fn stand_in(&self, beat: Duration, reading: Duration) {
        let (inboxes, next) = (self.inboxes.all(), beat + the_beat());
        if inboxes.iter().any(|inbox| inbox.is_relieved(Door, beat)) {
            // Until then, peers' frames are still being read.
            std::thread::sleep(beat.saturating_sub(LEAD).saturating_sub(uptime()));
            self.take_turns(None, inboxes.iter(), Door, beat);
        }
        let fits = |needed, inbox: &Inbox| Some(needed + inbox.usual_turn()).filter(|it| *it <= BUDGET);
        if self.inboxes.crowd.keeps(next) && inboxes.iter().try_fold(reading, fits).is_some() {
            inboxes.iter().for_each(|inbox| inbox.relieve(Door, next, beat + RELIEF));
        } else {
            inboxes.iter().for_each(|inbox| inbox.end_relief(Door, next));
        }
    }
}
