//! The tail of a shard's Raft log, in memory. Its durable copy is in the node's shared log.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use serde::{Deserialize, Serialize};
use trellis_lattice::Malformed;

use crate::Seats;

/// A confirmation may overtake its entry, but not by more than a leader has in flight.
const MAX_CONFIRMED_AHEAD: u64 = 1024;

/// Ordered as Raft compares logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hard {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

impl Hard {
    /// Within a term a vote is cast once, and what is committed stays so.
    pub fn may_follow(self, before: Self) -> bool {
        let keeps_vote = self.term == before.term && [raft::INVALID_ID, self.vote].contains(&before.vote);
        (self.term > before.term || keeps_vote) && self.commit >= before.commit
    }
}

/// A term and a command.
pub type Logged = (u64, Bytes);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RaftLog {
    pub hard: Hard,
    /// The last term whose `Open` entry is committed.
    pub era: u64,
    /// The entry before the first that is kept. All up to it are in the objects.
    pub start: LogEnd,
    entries: VecDeque<Logged>,
    /// The tentative entries that are known to be confirmed, each with its late witnesses, in the order of their indexes.
    confirmed: VecDeque<(LogEnd, Seats)>,
    #[serde(skip)]
    pub seats: u64,
}

impl RaftLog {
    pub fn end(&self) -> LogEnd {
        let index = self.start.index + self.entries.len() as u64;
        LogEnd { term: self.entries.back().map_or(self.start.term, |(term, _)| *term), index }
    }

    pub fn committed(&self) -> LogEnd {
        LogEnd { term: self.term(self.hard.commit).unwrap_or_default(), index: self.hard.commit }
    }

    pub fn prefetch_end(&self) {
        self.entries.back().map(trellis_lattice::prefetch);
        self.confirmed.back().map(trellis_lattice::prefetch);
    }

    pub fn prefetch_command(&self, index: u64) {
        const MAX_BYTES: usize = 512;
        self.get(index).inspect(|(_, it)| trellis_lattice::prefetch(&it[..it.len().min(MAX_BYTES)]));
    }

    /// Whether Raft could start on it.
    pub fn is_sound(&self) -> bool {
        let end = self.start.index.checked_add(self.entries.len() as u64);
        end.is_some_and(|end| (self.start.index..=end).contains(&self.hard.commit))
    }

    pub fn get(&self, index: u64) -> Option<&Logged> {
        self.entries.get(index.checked_sub(self.start.index + 1)? as usize)
    }

    /// Says whether it is new, and kept.
    pub fn confirm(&mut self, at: LogEnd, late: Seats) -> bool {
        // After an accepted loss, an index may have a second entry.
        if let Ok(place) = self.place_of_confirmation(at.index)
            && self.confirmed[place].0 < at
        {
            self.confirmed.remove(place);
        }
        let place = self.place_of_confirmation(at.index).err();
        let place = place.filter(|_| at.index <= self.end().index + MAX_CONFIRMED_AHEAD);
        place.inspect(|place| self.confirmed.insert(*place, (at, late))).is_some()
    }

    pub fn confirmation(&self, at: LogEnd) -> Option<Seats> {
        let (known, late) = self.confirmed[self.place_of_confirmation(at.index).ok()?];
        (known == at).then_some(late)
    }

    pub fn last_confirmed_through(&self, index: u64) -> Option<LogEnd> {
        let place = self.place_of_confirmation(index).map_or_else(|next| next.checked_sub(1), Some)?;
        Some(self.confirmed[place].0)
    }

    /// As a binary search gives it. That would wait for memory at each step, and the place is nearly always at the end.
    fn place_of_confirmation(&self, index: u64) -> Result<usize, usize> {
        const NEAR_THE_END: usize = 4;
        let mut last = self.confirmed.iter().enumerate().rev().take(NEAR_THE_END);
        match last.find(|(_, it)| it.0.index <= index) {
            Some((place, it)) if it.0.index == index => Ok(place),
            Some((place, _)) => Err(place + 1),
            None => self.confirmed.binary_search_by_key(&index, |it| it.0.index),
        }
    }

    fn trim_confirmations(&mut self) {
        self.confirmed.drain(..self.confirmed.partition_point(|it| it.0.index <= self.start.index));
        self.confirmed.shrink_to(self.confirmed.len() * 4 + 16);
    }

    /// The entry before `first`, which must be in the log or at its start.
    pub fn before(&self, first: u64) -> LogEnd {
        LogEnd { term: self.term(first - 1).expect("it has that entry"), index: first - 1 }
    }

    /// Replaces whatever is at `first` and after.
    pub fn append(&mut self, first: u64, entries: impl IntoIterator<Item = Logged>) -> Result<(), Malformed> {
        if first <= self.start.index || first > self.end().index + 1 {
            return Err(Malformed);
        }
        self.entries.truncate((first - self.start.index - 1) as usize);
        self.entries.extend(entries);
        Ok(())
    }

    pub fn trim(&mut self, through: u64) {
        if let Some(&(term, _)) = self.get(through) {
            self.entries.drain(..(through - self.start.index) as usize);
            self.entries.shrink_to(self.entries.len() * 4 + 16);
            self.start = LogEnd { term, index: through };
            self.trim_confirmations();
        }
    }

    /// The index of each entry up to `applied`, the newest first, with the memory that it and the newer ones take.
    pub fn applied_bytes(&self, applied: u64) -> impl Iterator<Item = (u64, usize)> {
        const BYTES_BESIDE_COMMAND: usize = 2 * size_of::<Logged>();
        let count = (applied.saturating_sub(self.start.index) as usize).min(self.entries.len());
        self.entries.range(..count).enumerate().rev().scan(0, |bytes, (at, (_, command))| {
            *bytes += BYTES_BESIDE_COMMAND + command.len();
            Some((self.start.index + 1 + at as u64, *bytes))
        })
    }

    /// A copy without the entries up to `applied`.
    pub fn after(&self, applied: u64) -> Self {
        let mut log = self.clone();
        log.trim(applied);
        log
    }

    /// The objects hold everything up to `start`, which this log never had.
    pub fn skip_to(&mut self, start: LogEnd, era: u64) {
        self.entries.clear();
        (self.start, self.era) = (start, self.era.max(era));
        self.trim_confirmations();
        self.hard.commit = self.hard.commit.max(start.index);
        if start.term > self.hard.term {
            (self.hard.term, self.hard.vote) = (start.term, raft::INVALID_ID);
        }
    }

    /// A snapshot has no data: the follower installs it when a catch-up has brought the objects.
    pub fn snapshot_at(&self, at: LogEnd) -> Snapshot {
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (at.index, at.term);
        metadata.set_conf_state(self.voters());
        snapshot
    }

    fn voters(&self) -> ConfState {
        ConfState { voters: (1..=self.seats).collect(), ..ConfState::default() }
    }
}

pub fn raft_entry(index: u64, (term, data): Logged) -> Entry {
    Entry { index, term, data, ..Entry::default() }
}

impl Storage for RaftLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Hard { term, vote, commit } = self.hard;
        Ok(RaftState::new(HardState { term, vote, commit, ..HardState::default() }, self.voters()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.start.index {
            return Err(StorageError::Compacted.into());
        }
        let (most, mut size, mut entries) = (max_size.into().unwrap_or(u64::MAX), 0, Vec::new());
        for index in low..high {
            let logged = self.get(index).ok_or(StorageError::Unavailable)?;
            size += logged.1.len() as u64;
            if size > most && !entries.is_empty() {
                break;
            }
            entries.push(raft_entry(index, logged.clone()));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some((term, _)) => Ok(*term),
            None if index == self.start.index => Ok(self.start.term),
            None if index < self.start.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.start.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.end().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(self.snapshot_at(self.start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn logged(terms: &[u64]) -> Vec<Logged> {
        terms.iter().map(|term| (*term, Bytes::from_static(b"four"))).collect()
    }

    /// Index 5 of term 1 is in the objects, and 6 to 8 are of terms 1, 2 and 2.
    fn log() -> RaftLog {
        let mut log = RaftLog::default();
        log.skip_to(LogEnd { term: 1, index: 5 }, 1);
        log.append(6, logged(&[1, 2, 2])).unwrap();
        log
    }

    #[test]
    fn an_append_replaces_the_tail_and_neither_leaves_a_gap_nor_reaches_before_the_start() {
        let end_after = |first| {
            let mut log = log();
            log.append(first, logged(&[3])).ok().map(|()| (log.end().term, log.end().index))
        };
        assert_eq!([5, 6, 7, 9, 10].map(end_after), [None, Some((3, 6)), Some((3, 7)), Some((3, 9)), None]);
    }

    #[test]
    fn trimming_keeps_the_term_of_the_last_entry_dropped() {
        let log = log().after(7);
        assert_eq!((log.first_index(), log.last_index()), (Ok(8), Ok(8)));
        let (gone, unknown) = (StorageError::Compacted.into(), StorageError::Unavailable.into());
        assert_eq!([6, 7, 8, 9].map(|index| log.term(index)), [Err(gone), Ok(2), Ok(2), Err(unknown)]);
    }

    #[test]
    fn entries_are_read_up_to_a_size_and_at_least_one() {
        let count =
            |low, most| log().entries(low, 9, most, GetEntriesContext::empty(false)).ok().map(|it| it.len());
        assert_eq!([count(5, 99), count(6, 0), count(6, 8), count(6, 99)], [None, Some(1), Some(2), Some(3)]);
    }

    #[test]
    fn a_confirmation_is_found_at_any_distance_from_the_end() {
        let (mut log, at) = (log(), |index| LogEnd { term: 2, index });
        assert!([20, 10, 30, 12, 28, 14, 16, 18].iter().all(|index| log.confirm(at(*index), Seats::NONE)));
        for index in 8..33 {
            let expected = log.confirmed.binary_search_by_key(&index, |it| it.0.index);
            assert_eq!(log.place_of_confirmation(index), expected);
        }
        let through = |index| log.last_confirmed_through(index).map(|it| it.index);
        assert_eq!([9, 10, 29, 99].map(through), [None, Some(10), Some(28), Some(30)]);
    }

    #[test]
    fn a_log_is_sound_only_if_it_has_its_commit() {
        let is_sound = |commit| RaftLog { hard: Hard { commit, ..Hard::default() }, ..log() }.is_sound();
        assert_eq!([4, 5, 8, 9].map(is_sound), [false, true, true, false]);
    }

    #[test]
    fn term_vote_and_commit_never_go_back() {
        let hard = |(term, vote, commit)| Hard { term, vote, commit };
        assert!(hard((2, 3, 5)).may_follow(hard((2, raft::INVALID_ID, 5))));
        let follows = |next| hard(next).may_follow(hard((2, 3, 5)));
        assert_eq!([(2, 3, 6), (3, 0, 5), (3, 1, 5)].map(follows), [true; 3]);
        assert_eq!([(1, 3, 5), (2, 1, 5), (2, 0, 5), (3, 3, 4)].map(follows), [false; 4]);
    }
}

#[test]
fn a_snapshot_carries_no_vote_into_a_later_term() {
    let mut log = RaftLog { hard: Hard { term: 1, vote: 4, commit: 0 }, ..RaftLog::default() };
    log.skip_to(LogEnd { term: 3, index: 25 }, 0);
    assert!(Hard { term: 3, vote: 5, commit: 25 }.may_follow(log.hard));
}
