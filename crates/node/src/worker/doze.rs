//! On the beat, a thread that serves clients reads its sockets just before each turn, and dozes in between.
//!
//! Nothing that it read sooner would be looked at sooner. Answers rouse it: once when the workers have ended
//! their turns, and once after the sync, unless it is about to wake anyway. So each client gets two writes a beat, however many workers there are.
//!
//! In an overload it sleeps through several beats, answers or not. The workers have a queue anyway, and a refusal
//! costs next to nothing only if it shares its read and its write with hundreds of others. But it stays awake for
//! households while only a credential for all lists is turned away, since they wait in no queue.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::Thread;
use std::time::Duration;

use super::pace::{the_beat, beat_after, smooth};
use super::uptime;
use crate::node::Node;

const LEAST_LEAD: Duration = Duration::from_micros(50);
const LONGEST_READING: Duration = Duration::from_micros(800);
/// Answers wait for a doze that ends sooner than this. A wake-up means a read and a write for each connection.
const MIN_WORTH_ROUSING: Duration = Duration::from_micros(500);
/// A tenth of the wait at which a queue is held in an overload.
const SLEEP_WHEN_SHEDDING: Duration = Duration::from_millis(20);

struct Dozer {
    thread: Thread,
    /// The uptime at which its doze ends, or zero while it is awake.
    alarm_micros: AtomicU64,
}

/// The threads that may be dozing.
#[derive(Default)]
pub struct Dozers {
    threads: Mutex<Vec<Arc<Dozer>>>,
    has_answers: AtomicBool,
    /// How many workers are in the middle of a turn.
    turning: AtomicUsize,
}

impl Dozers {
    fn enlist_this_thread(&self) -> Arc<Dozer> {
        let dozer = Arc::new(Dozer { thread: std::thread::current(), alarm_micros: 0.into() });
        self.threads.lock().expect("a panic ends the process").push(dozer.clone());
        dozer
    }

    pub(super) fn note_answers(&self) {
        self.has_answers.store(true, SeqCst);
    }

    pub(super) fn begin_turn(&self) {
        self.turning.fetch_add(1, SeqCst);
    }

    /// However long another worker takes, the answers leave when the doze ends.
    pub(super) fn end_turn(&self) {
        if self.turning.fetch_sub(1, SeqCst) == 1 {
            self.rouse();
        }
    }

    /// For answers that can share the write of those turns.
    pub(super) fn rouse_unless_turning(&self) {
        if self.turning.load(SeqCst) == 0 {
            self.rouse();
        }
    }

    pub(super) fn rouse(&self) {
        if self.has_answers.swap(false, SeqCst) {
            let soon = (uptime() + MIN_WORTH_ROUSING).as_micros() as u64;
            for dozer in &*self.threads.lock().expect("a panic ends the process") {
                // One that is awake may be about to doze, and must find that it was roused.
                if !(1..soon).contains(&dozer.alarm_micros.load(SeqCst)) {
                    dozer.thread.unpark();
                }
            }
        }
    }
}

pub struct Doze {
    /// Whether this thread may [stand in](super::stand_in) for workers.
    stands_in: bool,
    /// The latest beat that it has read for.
    beat: Duration,
    reading_since: Option<Duration>,
    usual_reading: Duration,
    dozer: Option<Arc<Dozer>>,
}

impl Doze {
    pub fn new(stands_in: bool) -> Self {
        Self {
            stands_in,
            beat: Duration::ZERO,
            reading_since: None,
            usual_reading: Duration::ZERO,
            dozer: None,
        }
    }

    /// For when the thread has run out of tasks. Says whether it must not wait for its sockets now.
    pub fn before_waiting(&mut self, node: &Node) -> bool {
        if node.inboxes.turns_all_away() {
            // Any relief that it has given lapses meanwhile.
            self.reading_since = None;
            std::thread::sleep(SLEEP_WHEN_SHEDDING);
            return false;
        }
        if let Some(since) = self.reading_since.take() {
            smooth(&mut self.usual_reading, (uptime() - since).min(LONGEST_READING));
            if self.stands_in {
                node.stand_in(self.beat, self.usual_reading);
            }
        }
        let now = uptime();
        let beat = (self.beat + the_beat()).max(beat_after(now) - the_beat());
        if !node.inboxes.crowd.keeps(beat) {
            return false;
        }
        let alarm = beat.saturating_sub(LEAST_LEAD + self.usual_reading * 3 / 2);
        let dozer = self.dozer.get_or_insert_with(|| node.inboxes.dozers.enlist_this_thread());
        dozer.alarm_micros.store(alarm.as_micros() as u64, SeqCst);
        std::thread::park_timeout(alarm.saturating_sub(now));
        dozer.alarm_micros.store(0, SeqCst);
        let now = uptime();
        if now >= alarm {
            (self.beat, self.reading_since) = (beat, Some(now));
        }
        // One that was roused only writes its answers. If it then waited for its sockets, it would wake once more.
        self.stands_in || now < alarm
    }
}
