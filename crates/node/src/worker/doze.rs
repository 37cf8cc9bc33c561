//! On the beat, a thread that serves clients dozes between two looks at its sockets, so that each finds many requests.
//!
//! One look ends just before the beat, in time for its edits and claims to join that turn's batch. Another comes between
//! two beats, for the sake of reads, unless answers have [roused](crate::wakes) the thread by then.
//!
//! In an overload it sleeps through several beats, answers or not. The workers have a queue anyway, and a refusal
//! costs next to nothing only if it shares its read and its write with hundreds of others. But it stays awake for
//! households while only a credential for all lists is turned away, since they wait in no queue.

use std::time::Duration;

use super::inbox::Inboxes;
use super::pace::{BEAT, beat_after, smooth};
use super::uptime;

const MIN_LEAD: Duration = Duration::from_micros(100);
const MAX_LOOK: Duration = Duration::from_micros(600);
const MAX_DOZE: Duration = Duration::from_micros(1000);
/// A tenth of the wait at which a queue is held in an overload.
const SLEEP_WHEN_SHEDDING: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Doze {
    /// The latest beat that it has looked for.
    beat: Duration,
    woke_at: Option<Duration>,
    usual_look: Duration,
}

impl Doze {
    /// For when the thread has run out of tasks.
    pub fn before_waiting(&mut self, inboxes: &Inboxes) {
        let woke_at = self.woke_at.take();
        if inboxes.turns_all_away() {
            return std::thread::sleep(SLEEP_WHEN_SHEDDING);
        }
        let now = uptime();
        let beat = (self.beat + BEAT).max(beat_after(now));
        if !inboxes.crowd.keeps(beat) {
            return;
        }
        if let Some(woke_at) = woke_at {
            smooth(&mut self.usual_look, (now - woke_at).min(MAX_LOOK));
        }
        let last_look = beat.saturating_sub(MIN_LEAD + self.usual_look * 5 / 4);
        let wait = last_look.saturating_sub(now);
        std::thread::park_timeout(if wait > MAX_DOZE * 5 / 4 { MAX_DOZE } else { wait });
        let now = uptime();
        self.woke_at = Some(now);
        if now + MIN_LEAD >= last_look {
            self.beat = beat;
        }
    }
}
