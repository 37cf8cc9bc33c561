//! What an outbox's caller is shown. The store may be ahead of that, but only this says what a queued edit takes away.
//!
//! A view is one list, with edits whose results on that list are known. So the caller who has queued an unclear entry keeps
//! the older list until the entry is answered, and any other is shown the store's without the entry.

use std::sync::Arc;

use trellis_api::Item;

use super::handover::Handover;
use super::preview::expected;
use super::queue::{Entry, MAX_ENTRIES, Queue};
use crate::edit::effects::lowered;
use crate::edit::parts;

pub(super) struct Seen {
    pub handover: Handover,
    viewed: Option<Arc<Queue>>,
    lists_given: u64,
    own: Vec<Entry>,
    kept: Option<Arc<Queue>>,
}

impl Seen {
    pub fn new(handover: Handover) -> Self {
        Self { handover, viewed: None, lists_given: 0, own: Vec::new(), kept: None }
    }

    pub fn resume(&mut self, queue: &Queue) {
        self.kept = queue.as_left().map(Arc::new);
    }

    pub fn view_of(&mut self, queue: &Arc<Queue>, lists_given: u64) -> Arc<Queue> {
        let view = self.to_show(queue);
        (self.viewed, self.lists_given) = (Some(view.clone()), lists_given);
        self.handover.note_view(&view, queue);
        view
    }

    fn to_show(&self, queue: &Arc<Queue>) -> Arc<Queue> {
        match &self.kept {
            Some(kept) => kept.clone(),
            None if queue.has_unclear() => queue.without_unclear().into(),
            None => queue.clone(),
        }
    }

    /// The last view, or else the next. If the session has given the caller a list since, the outbox as it is.
    pub fn acted_on(&self, queue: &Arc<Queue>, lists_given: u64) -> Arc<Queue> {
        match lists_given == self.lists_given {
            true => self.viewed.clone().unwrap_or_else(|| self.to_show(queue)),
            false => queue.clone(),
        }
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
        if let Some(entry) = queue.entries.last() {
            self.handover.note_queued(entry, queue);
            let own = self.as_known(entry.as_queued(), viewed);
            if self.kept.is_none() && entry.is_unclear {
                self.kept = Some(self.with_own(viewed).into());
            }
            if let Some(kept) = self.kept.as_mut().map(Arc::make_mut) {
                kept.entries.push(own.clone());
                kept.queued = entry.number;
            }
            self.own.push(own);
        }
        if self.own.len() >= MAX_ENTRIES {
            self.viewed = None;
        }
    }

    /// A decrease also takes from the session's calls that its view lacks. Its `spared` then has the difference that those make.
    fn as_known(&self, mut entry: Entry, viewed: &Queue) -> Entry {
        let calls = self.handover.calls_since(viewed, &entry.edits);
        if calls.is_empty() {
            return entry;
        }
        let Queue { shown, entries, .. } = self.with_own(viewed);
        let mut steps = entries.clone();
        steps.iter_mut().filter(|it| !lowered(&it.edits).is_empty()).for_each(|it| it.spared.clear());
        for call in &calls {
            let place = steps.iter().position(|it| self.handover.is_queued_after(it, call));
            steps.insert(place.unwrap_or(steps.len()), Entry::of(&parts(&call.entry.edit)));
        }
        let [known, lacking] =
            [steps, entries].map(|it| expected(&shown, &[it, vec![entry.clone()]].concat()).items);
        let quantity =
            |items: &[Item], name: &str| items.iter().find(|it| it.name == name).map_or(0, |it| it.quantity);
        let difference =
            |name: String| Item { quantity: quantity(&known, &name) - quantity(&lacking, &name), name };
        entry.spared = lowered(&entry.edits).into_iter().map(difference).collect();
        entry
    }

    /// Whoever has seen a list has seen every state that looks the same. But only the older list is known to lack a call
    /// that raced the newer.
    pub fn note_state(&mut self, queue: &Arc<Queue>) {
        self.handover.note_state(queue);
        self.kept = self
            .kept
            .take()
            .filter(|it| it.writer == queue.writer && queue.has_unclear())
            .map(|it| it.without_failed(queue).into());
        let is_newer = self.viewed.as_ref().is_some_and(|it| it.shown.token != queue.shown.token);
        if queue.limited().next().is_none()
            && !(is_newer && self.handover.races_a_call())
            && self.viewed.as_ref().is_some_and(|viewed| self.with_own(viewed).expected() == queue.expected())
        {
            self.view_of(queue, self.lists_given);
        }
    }
}
