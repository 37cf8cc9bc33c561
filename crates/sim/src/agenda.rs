//! Simulated time: a queue of what happens next. Events of one moment keep the order in which they were set.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::Duration;

pub struct Agenda<E> {
    now: Duration,
    entries_made: u64,
    entries: BinaryHeap<Entry<E>>,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self { now: Duration::ZERO, entries_made: 0, entries: BinaryHeap::new() }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn at(&mut self, time: Duration, event: E) {
        self.entries_made += 1;
        self.entries.push(Entry { due: (time.max(self.now), self.entries_made), event: Box::new(event) });
    }

    pub fn after(&mut self, wait: Duration, event: E) {
        self.at(self.now + wait, event);
    }

    /// Moves time on, and every event with it.
    pub fn skip(&mut self, span: Duration) {
        self.now += span;
        let delay = |Entry { due: (time, number), event }| Entry { due: (time + span, number), event };
        self.entries = self.entries.drain().map(delay).collect();
    }

    /// Brings the chosen events forward to `latest`, if they are due after it. They keep their order.
    pub fn hasten(&mut self, latest: Duration, is_chosen: impl Fn(&E) -> bool) {
        let (mut late, rest): (Vec<_>, Vec<_>) =
            self.entries.drain().partition(|entry| entry.due.0 > latest && is_chosen(&entry.event));
        self.entries = rest.into();
        late.sort_by_key(|entry| entry.due);
        late.into_iter().for_each(|entry| self.at(latest, *entry.event));
    }

    /// Moves time on to the next event, or to `end` if that comes first.
    pub fn next_until(&mut self, end: Duration) -> Option<E> {
        if self.entries.peek().is_none_or(|entry| entry.due.0 > end) {
            self.now = self.now.max(end);
            return None;
        }
        let entry = self.entries.pop()?;
        self.now = entry.due.0;
        Some(*entry.event)
    }
}

struct Entry<E> {
    due: (Duration, u64),
    event: Box<E>,
}

impl<E> Ord for Entry<E> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.due.cmp(&self.due)
    }
}

impl<E> PartialOrd for Entry<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Entry<E> {
    fn eq(&self, other: &Self) -> bool {
        self.due == other.due
    }
}

impl<E> Eq for Entry<E> {}
