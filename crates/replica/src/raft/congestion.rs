//! Whether a leader's entries commit too slowly for more to be of use.
//!
//! An object stays in memory until its entry is taken. A leader that proposed faster than a jammed link carries would
//! fill the cache with such objects, and edits of other lists would then be refused.

use std::time::Duration;

use crate::host::context::REQUEST_LIFE;

/// It times one entry at a time.
#[derive(Default)]
pub struct Congestion(Option<Timed>);

struct Timed {
    term: u64,
    index: u64,
    proposed: Duration,
}

impl Congestion {
    pub fn note_proposal(&mut self, term: u64, index: u64, committed: u64, now: Duration) {
        if self.uncommitted(term, committed).is_none() {
            self.0 = Some(Timed { term, index, proposed: now });
        }
    }

    /// Then the client of any further entry would have given up before that committed.
    pub fn exists(&self, term: u64, committed: u64, now: Duration) -> bool {
        self.uncommitted(term, committed).is_some_and(|timed| now >= timed.proposed + REQUEST_LIFE)
    }

    fn uncommitted(&self, term: u64, committed: u64) -> Option<&Timed> {
        self.0.as_ref().filter(|timed| timed.term == term && timed.index > committed)
    }
}

#[test]
fn the_backlog_stays_bounded_when_a_tenth_of_the_proposals_commit() {
    let (mut congestion, mut last) = (Congestion::default(), 0);
    for tenth in 0..10_000 {
        let (now, committed) = (Duration::from_millis(100 * tenth), tenth / 10);
        if !congestion.exists(1, committed, now) {
            last += 1;
            congestion.note_proposal(1, last, committed, now);
        }
        assert!((1..100).contains(&(last - committed)) && !congestion.exists(2, committed, now));
    }
}
