//! A turn has two halves, so that nothing which somebody waits for queues behind work that nobody waits for.
//!
//! The first takes claims' messages and requests, and gives the log its batch. The second runs while that is being synced:
//! peers' edits, catch-ups and the shards' timers. On the beat, its records stay here until the next turn, and share that
//! one's sync.

use std::time::Duration;

use trellis_replica::BatchId;

use super::inbox::{Event, Inbox};
use super::{Worker, lanes, uptime};

const SHARE_USAGE_EVERY: Duration = Duration::from_millis(100);

/// What the parts of the latest turn took.
#[derive(Default)]
pub struct Spent {
    first_half: Duration,
    requests: Duration,
    live: Duration,
    /// For all but live frames and requests.
    pub other_work: Duration,
}

impl Worker {
    pub(super) fn begin_turn(&mut self, inbox: &Inbox) {
        let (began, mut events) = (uptime(), std::mem::take(&mut self.events));
        inbox.begin_work(began);
        inbox.take_events(&mut events);
        inbox.take_synced().into_iter().for_each(|batch| self.host.synced(batch));
        self.now = began;
        self.host.set_clock(self.node.clock());
        self.share_usage();
        self.deliveries += events.len();
        let has_read = events.iter().any(|event| matches!(event, Event::Finished(_)));
        events.drain(..).for_each(|event| self.take_event(event));
        self.events = events;
        if has_read || began >= self.next_expiry {
            self.resume_loaded();
        }
        self.take_frames();
        let intake_began = uptime();
        self.take_requests(inbox, intake_began + lanes::time_for_requests(self.spent.live));
        self.spent.requests = uptime() - intake_began;
        self.load_cached();
        for (shedding, turnstile) in self.shedding.iter_mut().zip(&inbox.turnstiles) {
            shedding.review_if_due(turnstile, self.now);
        }
        // A request may have been sent since this turn began, and its stamp must not be older than that.
        self.host.set_clock(self.node.clock());
        self.host.flush_without_timers(&mut self.output);
        self.hand_to_log();
        self.end_work(inbox);
        self.spent.first_half = uptime() - began;
    }

    /// Says whether the worker may rest until `next_beat`.
    pub(super) fn end_turn(&mut self, inbox: &Inbox, next_beat: Duration) -> bool {
        let began = uptime();
        inbox.begin_work(began);
        self.now = began;
        self.host.set_clock(self.node.clock());
        self.spent.live = self.take_live(inbox, next_beat);
        self.take_bulk(inbox, began.saturating_sub(self.spent.first_half));
        self.load_cached();
        self.host.set_clock(self.node.clock());
        self.host.flush(&mut self.output);
        let deliveries = std::mem::take(&mut self.deliveries);
        let rests = !self.is_behind() && self.pace.rests(deliveries, next_beat, &self.node.inboxes.crowd);
        if !rests {
            self.hand_to_log();
        }
        self.end_work(inbox);
        let took = self.spent.first_half + (uptime() - began);
        self.spent.other_work = took.saturating_sub(self.spent.live + self.spent.requests);
        inbox.note_turn(took);
        self.node.inboxes.dozers.rouse_unless_turning();
        rests
    }

    fn load_cached(&mut self) {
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
            super::pace::read_trial();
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
