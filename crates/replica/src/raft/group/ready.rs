//! Logging and sending what Raft has done since the last look.
//!
//! The library's `Ready` is for a caller whose writes finish later. It copies each new entry, reads each committed one back
//! from the log, and gives away its buffers. Here a write counts as durable at once, so the entries and messages are moved
//! straight out of the library's queues. `RawNode::ready` is never called, and `RawNode::has_ready` means nothing.

use raft::{Raft, StateRole};

use super::Group;
use crate::Seats;
use crate::claims::entry::Command;
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::raft::raft_log::{Hard, LogEnd, RaftLog};
use crate::replica::Replica;

/// A buffer keeps room for so many between uses.
const KEPT_ROOM: usize = 8;

/// What of Raft's state has consequences when it changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct State {
    hard: Hard,
    role: StateRole,
    leader: u64,
}

impl State {
    pub(super) fn of(raft: &Raft<RaftLog>) -> Self {
        let hard = Hard { term: raft.term, vote: raft.vote, commit: raft.raft_log.committed };
        Self { hard, role: raft.state, leader: raft.leader_id }
    }
}

impl Group {
    pub(super) fn has_ready(&self) -> bool {
        let (raft, log) = (self.raft(), &self.raft().raft_log);
        !self.steady.is_empty()
            || !raft.msgs.is_empty()
            || State::of(raft) != self.last_ready
            || !log.unstable.entries.is_empty()
            || log.unstable.snapshot.is_some()
            || log.applied < log.committed && log.has_next_entries()
    }
}

impl Replica {
    pub(super) fn take_ready(&mut self, cx: &mut Context) {
        self.log_snapshot(cx);
        self.log_entries(cx);
        self.send_queued(cx);

        self.group.last_ready = State::of(self.group.raft());
        let hard = self.group.last_ready.hard;
        let before = std::mem::replace(&mut self.group.log_mut().hard, hard);
        if before != hard {
            assert!(
                hard.may_follow(before),
                "invariant: term, vote and commit never go back: {before:?}, {hard:?}"
            );
            self.write(cx, &Record::Hard(hard));
            self.dispatch_committed(cx);
        }
        let log = &mut self.group.raft_mut().raft_log;
        debug_assert!(hard.commit <= log.persisted, "invariant: all that Raft has is in the log");
        log.applied = log.applied.max(hard.commit);

        let committed = self.group.awaited.partition_point(|index| *index <= hard.commit);
        if self.group.leading_term().is_none() {
            self.group.awaited.clear();
        } else if self.group.awaited.drain(..committed).count() > 0 {
            self.group.raft_mut().bcast_append();
        }
    }

    fn log_snapshot(&mut self, cx: &mut Context) {
        let Some(snapshot) = self.group.raft().snap() else { return };
        let metadata = snapshot.get_metadata();
        let (start, era) = (LogEnd { term: metadata.term, index: metadata.index }, self.group.snapshot_era);
        cx.counters.snapshots += 1;
        self.write(cx, &Record::Snapshot { start, era });
        self.skip_to(start, era);
        self.group.raft_mut().raft_log.stable_snap(start.index);
        self.group.raft_mut().on_persist_snap(start.index);
    }

    fn log_entries(&mut self, cx: &mut Context) {
        let unstable = &mut self.group.node.raft.raft_log.unstable.entries;
        let Some(first) = unstable.first().map(|entry| entry.index) else { return };
        let (mut entries, mut coordinators) = (std::mem::take(&mut cx.spare_entries), Seats::NONE);
        for entry in unstable {
            let seats = Command::coordinators(&entry.data);
            coordinators = coordinators.or(seats);
            if self.tenancy.seat.is_some_and(|me| seats.has(me)) {
                self.group.coordinated = LogEnd { term: entry.term, index: entry.index };
            }
            entries.push((entry.term, std::mem::take(&mut entry.data)));
        }
        assert!(first > self.group.log().hard.commit, "invariant: no committed entry is replaced");
        let record = Record::Entries { after: self.group.log().before(first), entries };
        self.write(cx, &record);
        let Record::Entries { mut entries, .. } = record else { unreachable!() };
        self.group.log_mut().append(first, entries.drain(..)).expect("Raft appends without gaps");
        entries.shrink_to(KEPT_ROOM);
        cx.spare_entries = entries;

        self.group.appended_in = cx.outbox.newest();
        self.acknowledge_to(cx, coordinators);
        let LogEnd { term, index } = self.group.log().end();
        self.group.raft_mut().raft_log.stable_entries(index, term);
        self.group.raft_mut().on_persist_entries(index, term);
    }

    /// Whatever the sending itself makes Raft say waits for the next round.
    fn send_queued(&mut self, cx: &mut Context) {
        let from_library = std::mem::take(&mut self.group.raft_mut().msgs);
        if !self.group.steady.is_empty() {
            let mut steady = std::mem::take(&mut self.group.steady);
            steady.drain(..).for_each(|(to, message)| self.send_to_seat(cx, to, message));
            steady.shrink_to(KEPT_ROOM);
            self.group.steady = steady;
        }
        from_library.into_iter().for_each(|message| self.send_raft(cx, message));
    }
}
