//! What an outbox's caller has been shown. The store may be ahead of that, but only this says what a queued edit takes away.

use std::sync::Arc;

use super::queue::{Entry, MAX_ENTRIES, Queue};

#[derive(Default)]
pub(super) struct Seen {
    /// The state under the last view that the caller got. Without one, the caller acts on the outbox as it is.
    pub viewed: Option<Arc<Queue>>,
    own: Vec<Entry>,
}

impl Seen {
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
