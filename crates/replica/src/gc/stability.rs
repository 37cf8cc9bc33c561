//! Which edits and entries of a shard every replica has passed: the point behind which objects may forget and fold.
//!
//! It is not enough that all have an edit. One of them may have taken its twin, or a removal of half a sum, just before,
//! and that must be agreed before anything is dropped. So a *round* has two steps. It fixes a mark, and waits until
//! every seat reports that it has passed it. Then it waits until this replica has all that those reports named.
//! From then on, the delta of any entry made here covers whatever was concurrent with the mark.
//!
//! Rounds use the progress reports that flow anyway, and any replica may put the result in an entry.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_lattice::Seen;

use crate::membership::lives::Digest;
use crate::{Seats, ShardId};

/// What an object stores for an edit that it may not forget, a little more than at the peak's mix (journal/edit-names.md).
const BYTES_PER_EDIT: u64 = 32;
/// How many marks wait to come of age. An edit is remembered for up to this fraction longer than it must be.
const MARKS_PER_LIFE: u32 = 8;

/// A mark that is more edits than this ahead of the cut is a backlog.
const BACKLOG_EDITS: u64 = 1 << 16;

/// How far a replica has come with a shard: its edits, and its Raft log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    pub seen: Seen,
    pub index: u64,
}

impl Mark {
    fn covers(&self, other: &Self) -> bool {
        self.index >= other.index && self.seen.covers(&other.seen)
    }

    /// Origins number their edits without gaps.
    pub fn edits(&self) -> u64 {
        self.seen.iter().fold(0, |sum, dot| sum.saturating_add(dot.number))
    }
}

/// What a replica knows of its shard at one moment.
pub struct Survey<'a> {
    /// A clock that never leaps.
    pub now: Duration,
    pub lives: Digest,
    pub own: Mark,
    /// The other seats' latest reports, if they are in reach, in these lives, and name all that they hold.
    pub reports: &'a [Mark],
    /// The seats without such a report, and those whose earlier tenants have yet to hand over.
    pub absent: Seats,
}

/// What has changed of the cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moved {
    Nothing,
    /// Only the index that every replica has applied.
    Index,
    /// The edits behind it, or whether and for whom it holds.
    Edits,
}

pub struct Stability {
    /// For how long a client may send an edit again after all have it.
    life: Duration,
    /// A backlog waits this much longer. After a heal, every shard's would otherwise be collected in the same second.
    stagger: Duration,
    /// The mark of the round under way, and what the reports named once all had passed it.
    round: Option<(Mark, Option<Seen>)>,
    /// The mark of the last round that ended.
    passed: Mark,
    passed_at: Duration,
    /// The edits of the last round that left no seat out, if a later one has.
    before_absence: Option<Seen>,
    /// Earlier ones, oldest first, each with when its round ended.
    ageing: VecDeque<(Mark, Duration)>,
    aged: Mark,
    /// The lives in which the last round ended. None since a seat was absent, whose disk may have gone back.
    holds_for: Option<Digest>,
    lives: Option<Digest>,
    /// Absent for so long that nothing more is remembered for them.
    given_up: Seats,
    /// The most edits that any replica is known to have found passed.
    passed_edits: u64,
}

impl Stability {
    pub fn new(life: Duration, shard: ShardId) -> Self {
        // The golden ratio keeps neighbouring numbers apart, and also those of one host.
        let stagger = (life / 3).mul_f64((f64::from(shard.0) * 0.618_034).fract());
        let (passed, passed_at, aged, ageing) = Default::default();
        let (holds_for, lives) = (None, None);
        Self {
            life,
            stagger,
            round: None,
            passed,
            passed_at,
            before_absence: None,
            ageing,
            aged,
            holds_for,
            lives,
            given_up: Seats::NONE,
            passed_edits: 0,
        }
    }

    /// The edits that every replica has had for long enough, and the index that every replica has applied.
    pub fn cut(&self, lives: Digest) -> Option<(&Mark, u64)> {
        (self.holds_for == Some(lives)).then_some((&self.aged, self.passed.index))
    }

    /// Whether the entry at this index is from about the last quarter of an id's life. If so, the cut has yet to move.
    pub fn is_recent(&self, index: u64) -> bool {
        let before = self.ageing.iter().nth_back(MARKS_PER_LIFE as usize / 4);
        before.is_some_and(|(mark, _)| index > mark.index)
    }

    /// A replica that was given up may yet bring an edit that cuts into a sum.
    pub fn allows_folding(&self) -> bool {
        self.given_up.is_empty()
    }

    /// Whether time alone will move the cut.
    pub fn is_ageing(&self) -> bool {
        self.holds_for.is_some() && self.aged != self.passed
    }

    /// The edits that every replica is known to have, also one that was given up.
    pub fn everywhere(&self) -> &Seen {
        self.before_absence.as_ref().unwrap_or(&self.passed.seen)
    }

    /// For [`Self::everywhere`], which would have to wait for a field to say where it is.
    pub fn prefetch_everywhere(&self) {
        trellis_lattice::prefetch(&self.before_absence);
        trellis_lattice::prefetch(&self.passed.seen);
    }

    pub fn given_up(&self) -> Seats {
        self.given_up
    }

    pub fn passed_edits(&self) -> u64 {
        self.passed_edits
    }

    /// For [`Self::note_passed_edits`].
    pub fn prefetch(&self) {
        trellis_lattice::prefetch(&self.passed_edits);
    }

    /// Takes the count from a checkpoint or a peer. Without it, a start would look like an absence of all history.
    pub fn note_passed_edits(&mut self, edits: u64) {
        self.passed_edits = self.passed_edits.max(edits);
    }

    /// About how much the shard's objects store for replicas that have not passed it.
    pub fn remembered_bytes(&self, own: &Mark) -> u64 {
        own.edits().saturating_sub(self.passed_edits).saturating_mul(BYTES_PER_EDIT)
    }

    /// Beyond `max_bytes`, it stops waiting for the absent seats.
    pub fn advance(&mut self, survey: Survey, max_bytes: u64) -> Moved {
        let given_up_before = self.given_up;
        self.given_up = match self.remembered_bytes(&survey.own) > max_bytes {
            true => survey.absent,
            false => self.given_up.and(survey.absent),
        };
        let (held_for, index, aged) = (self.holds_for, self.passed.index, self.aged.clone());
        let is_complete = self.given_up.covers(survey.absent);
        let has_new_life = self.lives.replace(survey.lives) != Some(survey.lives);
        if !is_complete || has_new_life || self.given_up != given_up_before {
            (self.round, self.holds_for) = (None, None);
        }
        if is_complete {
            self.advance_round(&survey);
        }
        let is_due = |(_, at): &(Mark, Duration), wait| survey.now >= *at + wait;
        let newest = self.ageing.back().map_or(&self.aged, |(mark, _)| mark);
        if *newest != self.passed
            && self.ageing.back().is_none_or(|it| is_due(it, self.life / MARKS_PER_LIFE))
        {
            self.ageing.push_back((self.passed.clone(), self.passed_at));
        }
        let aged_edits = self.aged.edits();
        let is_backlog = |mark: &Mark| mark.edits().saturating_sub(aged_edits) > BACKLOG_EDITS;
        let wait = |mark: &Mark| if is_backlog(mark) { self.life + self.stagger } else { self.life };
        while let Some((mark, _)) = self.ageing.pop_front_if(|it| is_due(it, wait(&it.0))) {
            self.aged = mark;
        }
        let has_aged = self.holds_for.is_some() && self.aged != aged;
        match (self.holds_for, self.given_up) != (held_for, given_up_before) || has_aged {
            true => Moved::Edits,
            false if self.passed.index != index => Moved::Index,
            false => Moved::Nothing,
        }
    }

    fn advance_round(&mut self, survey: &Survey) {
        let (mark, named) = self.round.get_or_insert_with(|| (survey.own.clone(), None));
        if named.is_none() && survey.reports.iter().all(|report| report.covers(mark)) {
            *named = Some(survey.reports.iter().flat_map(|report| report.seen.iter()).collect());
        }
        let has_ended = |(_, named): &mut (Mark, Option<Seen>)| {
            named.as_ref().is_some_and(|it| survey.own.seen.covers(it))
        };
        if let Some((mark, _)) = self.round.take_if(has_ended) {
            self.note_passed_edits(mark.edits());
            if mark != self.passed {
                self.passed_at = survey.now;
            }
            self.before_absence = (!self.given_up.is_empty()).then(|| self.everywhere().clone());
            (self.passed, self.holds_for) = (mark, Some(survey.lives));
        }
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::{Dot, Origin};

    use super::*;
    use crate::Seat;
    use crate::membership::lives::Lives;

    const LIFE: u64 = 64;

    /// How many edits of this replica's origin and of its one peer's.
    fn mark(own: u64, peers: u64) -> Mark {
        let dot = |origin, number| Dot { origin: Origin(origin), number };
        Mark { seen: [dot(1, own), dot(2, peers)].into_iter().collect(), index: own }
    }

    struct Watch(Stability, u64);

    impl Watch {
        fn new() -> Self {
            Self(Stability::new(Duration::from_secs(LIFE), ShardId(1)), 0)
        }

        /// Lets seconds pass. Gives the aged edits and the passed index.
        fn after(&mut self, seconds: u64, own: Mark, report: Option<Mark>) -> Option<(u64, u64)> {
            self.1 += seconds;
            let absent = if report.is_some() { Seats::NONE } else { Seats::NONE.with(Seat(1)) };
            let (now, lives) = (Duration::from_secs(self.1), Lives::new(2).digest());
            self.0.advance(
                Survey { now, lives, own, reports: report.as_slice(), absent },
                100 * BYTES_PER_EDIT,
            );
            self.0.cut(lives).map(|(aged, index)| (aged.edits(), index))
        }
    }

    #[test]
    fn a_mark_passes_once_all_have_it_and_what_they_made_meanwhile_is_here() {
        let mut watch = Watch::new();
        assert_eq!(watch.after(1, mark(5, 0), Some(mark(4, 3))), None, "the peer lacks an edit");
        assert_eq!(watch.after(LIFE, mark(5, 2), Some(mark(5, 3))), None, "its third edit may be a twin");
        assert_eq!(watch.after(1, mark(5, 3), Some(mark(5, 9))), Some((0, 5)));
        assert_eq!(watch.after(LIFE - 1, mark(5, 3), Some(mark(5, 9))), Some((0, 5)));
        assert_eq!(watch.after(1, mark(5, 3), Some(mark(5, 9))), Some((5, 5)));
    }

    #[test]
    fn a_backlog_ages_a_little_longer() {
        let (mut watch, backlog) = (Watch::new(), || mark(2 * BACKLOG_EDITS, 0));
        let mut aged_after = |seconds| watch.after(seconds, backlog(), Some(backlog())).map(|(aged, _)| aged);
        assert_eq!([1, LIFE, LIFE / 3].map(&mut aged_after), [Some(0), Some(0), Some(2 * BACKLOG_EDITS)]);
    }

    #[test]
    fn an_entry_counts_as_recent_for_a_while_and_only_if_the_cut_will_move_again() {
        let mut watch = Watch::new();
        for index in 1..=LIFE {
            watch.after(1, mark(index, 0), Some(mark(index, 0)));
        }
        assert!(watch.0.is_recent(LIFE - LIFE / 8) && !watch.0.is_recent(LIFE / 2));
        for _ in 0..2 * LIFE {
            watch.after(1, mark(LIFE, 0), Some(mark(LIFE, 0)));
            assert!(!watch.0.is_recent(LIFE) || watch.0.is_ageing());
        }
        assert!(!watch.0.is_recent(LIFE));
    }

    #[test]
    fn an_absence_suspends_the_cut_until_a_new_round_has_ended() {
        let mut watch = Watch::new();
        watch.after(1, mark(5, 0), Some(mark(5, 0)));
        assert_eq!(watch.after(LIFE, mark(5, 0), None), None);
        assert_eq!(watch.after(1, mark(5, 0), Some(mark(5, 1))), None);
        assert_eq!(watch.after(1, mark(5, 1), Some(mark(5, 1))), Some((5, 5)));
    }

    #[test]
    fn an_absent_seat_is_given_up_beyond_the_limit_and_awaited_again_when_it_returns() {
        let mut watch = Watch::new();
        watch.after(1, mark(500, 0), Some(mark(500, 0)));
        assert_eq!(watch.after(LIFE, mark(600, 0), None), None);
        assert_eq!(watch.after(1, mark(601, 0), None), Some((500, 601)));
        assert_eq!(watch.after(LIFE, mark(601, 0), None), Some((601, 601)));
        assert!(!watch.0.allows_folding());
        assert_eq!(*watch.0.everywhere(), mark(500, 0).seen);
        assert_eq!((watch.0.given_up(), watch.0.passed_edits()), (Seats::NONE.with(Seat(1)), 601));
        assert_eq!(watch.after(1, mark(601, 0), Some(mark(500, 7))), None);
        assert_eq!(watch.after(1, mark(601, 7), Some(mark(601, 7))), Some((601, 601)));
        assert!(watch.0.allows_folding());
    }
}
