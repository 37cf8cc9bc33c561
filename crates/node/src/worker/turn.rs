//! A turn has three parts, so that no work queues behind other work that is less pressing.
//!
//! 1. Requests. Reads are answered at its end.
//! 2. Claims' messages and Raft. The log then gets its batch.
//! 3. While that is being synced: peers' edits, catch-ups and the shards' timers. On the beat, its records stay here until
//!    the next turn, and share that one's sync.

use std::time::Duration;

use trellis_replica::BatchId;

use super::inbox::{Event, Inbox};
use super::{Worker, lanes, uptime};

const SHARE_USAGE_EVERY: Duration = Duration::from_millis(100);

/// What the parts of the latest turn took.
#[derive(Default)]
pub struct Spent {
    before_sync: Duration,
    requests: Duration,
    live: Duration,
    /// For all but live frames and requests.
    pub other_work: Duration,
}

impl Worker {
    pub(super) fn begin_turn(&mut self, inbox: &Inbox) {
        let began = self.take_news(inbox);
        self.share_usage();
        (self.spent.requests, self.is_mid_turn) = (Duration::ZERO, true);
        self.serve(inbox);
        for (shedding, turnstile) in self.shedding.iter_mut().zip(&inbox.turnstiles) {
            shedding.review_if_due(turnstile, self.now);
        }
        self.host.release(&mut self.output);
        self.end_work(inbox);
        self.spent.before_sync = uptime() - began;
    }

    pub(super) fn continue_turn(&mut self, inbox: &Inbox) {
        let began = self.take_news(inbox);
        self.take_frames();
        // Requests that a door has read too late would otherwise wait for a second beat.
        if self.intake.is_empty() {
            self.serve(inbox)
        } else {
            self.load_cached()
        }
        // A request may have been sent since this turn began, and its stamp must not be older than that.
        self.host.set_clock(self.node.clock());
        self.host.flush_without_timers(&mut self.output);
        self.hand_to_log();
        self.end_work(inbox);
        self.spent.before_sync += uptime() - began;
    }

    /// Says whether the worker may rest until `next_beat`.
    pub(super) fn end_turn(&mut self, inbox: &Inbox, next_beat: Duration) -> bool {
        let began = self.begin_work(inbox);
        self.is_mid_turn = false;
        self.spent.live = self.take_live(inbox, next_beat);
        self.take_bulk(inbox, began.saturating_sub(self.spent.before_sync));
        self.load_cached();
        self.host.set_clock(self.node.clock());
        self.host.flush(&mut self.output);
        let deliveries = std::mem::take(&mut self.deliveries);
        let rests = !self.is_behind() && self.pace.rests(deliveries, next_beat, &self.node.inboxes.crowd);
        if !rests {
            self.hand_to_log();
        }
        self.end_work(inbox);
        let took = self.spent.before_sync + (uptime() - began);
        self.spent.other_work = took.saturating_sub(self.spent.live + self.spent.requests);
        inbox.note_turn(took);
        // Otherwise these few answers leave with those of the sync, or when the doors next read.
        if !rests {
            self.node.inboxes.dozers.rouse_unless_turning();
        }
        rests
    }

    fn begin_work(&mut self, inbox: &Inbox) -> Duration {
        self.now = uptime();
        inbox.begin_work(self.now);
        self.host.set_clock(self.node.clock());
        self.now
    }

    /// Begins the work with the events that have come, and says when that was.
    fn take_news(&mut self, inbox: &Inbox) -> Duration {
        let mut events = std::mem::take(&mut self.events);
        inbox.take_events(&mut events);
        let began = self.begin_work(inbox);
        inbox.take_synced().into_iter().for_each(|batch| self.host.synced(batch));
        self.deliveries += events.len();
        let has_read = events.iter().any(|event| matches!(event, Event::Finished(_)));
        events.drain(..).for_each(|event| self.take_event(event));
        self.events = events;
        if has_read || began >= self.next_expiry {
            self.resume_loaded();
        }
        began
    }

    fn serve(&mut self, inbox: &Inbox) {
        let began = uptime();
        let left = lanes::time_for_requests(self.spent.live).saturating_sub(self.spent.requests);
        self.take_requests(inbox, began + left);
        self.spent.requests += uptime() - began;
        self.load_cached();
    }

    pub(super) fn load_cached(&mut self) {
        if self.host.load_cached(&*self.node.disk.store) {
            self.resume_loaded();
        }
    }

    fn share_usage(&mut self) {
        if self.now < self.next_usage {
            return;
        }
        self.next_usage = self.now + SHARE_USAGE_EVERY;
        self.host.set_usage_elsewhere(self.node.usage.exchange(self.index, self.host.usage()));
        let pulled = self.host.objects_pulled();
        if std::mem::replace(&mut self.objects_pulled, pulled) < pulled {
            self.node.inboxes.note_merging(self.now);
        }
        if self.node.headroom.is_due(self.now)
            && let Some(bytes) = crate::memory::resident_bytes()
        {
            self.node.headroom.review(bytes, self.now);
        }
        if self.index == 0 {
            self.node.inboxes.crew.fit(self.node.inboxes.all().iter().map(Inbox::usual_turn).sum());
        }
    }

    /// Then its turns follow each other at once, and share its time out.
    pub(super) fn is_behind(&self) -> bool {
        !self.intake.is_empty() || self.live.is_late(self.now)
    }

    /// Lets out what waited for a sync, if one has ended.
    pub(super) fn release_synced(&mut self, inbox: &Inbox) {
        if let Some(batch) = inbox.take_synced() {
            self.release(batch);
            self.hand_on_freed();
            self.node.inboxes.dozers.rouse();
        }
    }

    pub(super) fn release(&mut self, synced: BatchId) {
        self.host.synced(synced);
        self.host.release(&mut self.output);
    }

    /// A sync that ends during the work wakes nobody, so this must let out what it has freed.
    fn end_work(&mut self, inbox: &Inbox) {
        self.hand_on();
        if let Some(batch) = inbox.end_work() {
            self.release(batch);
            self.hand_on_freed();
        }
    }

    /// What has waited for a sync waits for no other thread.
    fn hand_on_freed(&mut self) {
        let (sender, has_frames) = (&self.node.inboxes.sender, !self.output.frames.is_empty());
        sender.add(&mut self.output);
        if has_frames {
            sender.send(&self.node.transport);
        }
        self.hand_on();
    }
}
