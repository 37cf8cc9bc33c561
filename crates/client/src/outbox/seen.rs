//! What an outbox's caller has been shown. The store may be ahead of that, but only this says what a queued edit takes away.

use std::sync::Arc;

use super::handover::Handover;
use super::queue::{Entry, MAX_ENTRIES, Queue};

pub(super) struct Seen {
    pub handover: Handover,
    viewed: Option<Arc<Queue>>,
    lists_given: u64,
    own: Vec<Entry>,
}

impl Seen {
    pub fn new(handover: Handover) -> Self {
        Self { handover, viewed: None, lists_given: 0, own: Vec::new() }
    }

    pub fn note_view(&mut self, queue: &Arc<Queue>, lists_given: u64) {
        (self.viewed, self.lists_given) = (Some(queue.clone()), lists_given);
        self.handover.note_view(queue);
    }

    /// Without one, or if the session has given it a list since, the caller acts on the outbox as it is.
    pub fn last_view(&self, lists_given: u64) -> Option<Arc<Queue>> {
        self.viewed.clone().filter(|_| lists_given == self.lists_given)
    }

    /// The caller also knows the edits that it has queued since.
    pub fn with_own(&self, viewed: &Queue) -> Queue {
        let mut seen = viewed.clone();
        seen.entries.extend(self.own.iter().filter(|entry| entry.number > viewed.queued).cloned());
        seen
    }

    /// The last entry of `queue` is the caller's.
    pub fn note_queued(&mut self, queue: &Arc<Queue>, viewed: &Queue) {
        self.own.retain(|entry| entry.number > viewed.queued);
        if let Some(mut entry) = queue.entries.last().cloned() {
            self.handover.note_entry(&entry, queue);
            // What it spares, the caller has not been shown.
            (entry.spared, entry.spared_texts) = Default::default();
            self.own.push(entry);
        }
        if self.own.len() >= MAX_ENTRIES {
            self.viewed = None;
        }
    }

    /// Whoever has seen a list has seen every state that looks the same.
    pub fn note_state(&mut self, queue: &Arc<Queue>) {
        self.handover.note_state(queue);
        if queue.limited().next().is_none()
            && self.viewed.as_ref().is_some_and(|viewed| self.with_own(viewed).expected() == queue.expected())
        {
            self.note_view(queue, self.lists_given);
        }
    }
}
