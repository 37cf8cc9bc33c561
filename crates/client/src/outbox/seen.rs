//! What an outbox's caller has been shown. The store may be ahead of that, but only this says what a queued edit takes away.

use std::sync::Arc;

use super::queue::{Entry, MAX_ENTRIES, Queue};

#[derive(Default)]
pub(super) struct Seen {
    viewed: Option<Arc<Queue>>,
    lists_given: u64,
    own: Vec<Entry>,
}

impl Seen {
    pub fn note_view(&mut self, queue: &Arc<Queue>, lists_given: u64) {
        (self.viewed, self.lists_given) = (Some(queue.clone()), lists_given);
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
    pub fn note_queued(&mut self, queue: &Queue, viewed: &Queue) {
        self.own.retain(|entry| entry.number > viewed.queued);
        self.own.extend(queue.entries.last().cloned());
        if self.own.len() >= MAX_ENTRIES {
            self.viewed = None;
        }
    }

    /// Whoever has seen a list has seen every state that looks the same.
    pub fn note_state(&mut self, queue: &Arc<Queue>) {
        if self.viewed.as_ref().is_some_and(|viewed| self.with_own(viewed).expected() == queue.expected()) {
            self.viewed = Some(queue.clone());
        }
    }
}
