//! Proposals and appends while the term and its leader stand, and the followers keep up.
//!
//! The library builds a message of 300 bytes and a vector of entries for each follower, and copies the entries again at
//! each step. These two paths make the same changes to its state, and say the same, without that. Anything else takes the
//! library's way. Their messages leave before the library's, so they are taken only while it has none waiting.

use bytes::Bytes;
use raft::eraftpb::MessageType;
use raft::{INVALID_INDEX, Progress, ProgressState, StateRole};
use smallvec::{SmallVec, smallvec};

use super::{Group, RaftMessage, kind_number, raft_id, seat_of};
use crate::Seat;
use crate::raft::raft_log::{LogEnd, Logged, raft_entry};

impl Group {
    /// Whether the leader can send its next entry, and only that, to every follower.
    pub(super) fn has_steady_followers(&self) -> bool {
        let (raft, next) = (self.raft(), self.next_index());
        let keeps_up = |it: &Progress| {
            it.state == ProgressState::Replicate
                && it.next_idx == next
                && !it.is_paused()
                && it.pending_request_snapshot == INVALID_INDEX
        };
        raft.state == StateRole::Leader
            && raft.lead_transferee.is_none()
            && raft.msgs.is_empty()
            && raft.prs().iter().all(|(id, follower)| *id == raft.id || keeps_up(follower))
    }

    pub(super) fn propose_steadily(&mut self, command: Bytes) {
        let (after, entry) = (self.end_with_unstable(), (self.term(), command));
        let (me, commit) = (self.raft().id, self.raft().raft_log.committed);
        for (id, follower) in self.node.raft.mut_prs().iter_mut().filter(|(id, _)| **id != me) {
            follower.update_state(after.index + 1);
            let append = message(MessageType::MsgAppend, entry.0, after, commit, smallvec![entry.clone()]);
            self.steady.extend(seat_of(*id).map(|seat| (seat, append)));
        }
        self.push_unstable(after.index + 1, entry);
    }

    /// Whether an append comes from the leader that this replica follows, and fits the end of its log.
    pub(super) fn is_steady_append(&self, from: Seat, append: &RaftMessage) -> bool {
        let raft = self.raft();
        raft.state == StateRole::Follower
            && (raft.term, raft.leader_id) == (append.term, raft_id(from))
            && raft.msgs.is_empty()
            && raft.pending_request_snapshot == INVALID_INDEX
            && raft.snap().is_none()
            && append.at == self.end_with_unstable()
    }

    pub(super) fn append_steadily(&mut self, from: Seat, append: RaftMessage) {
        let (mut index, is_put_off) = (append.at.index, self.put_off_answer(from, &append.entries));
        for entry in append.entries {
            index += 1;
            self.push_unstable(index, entry);
        }
        let raft = self.raft_mut();
        raft.election_elapsed = 0;
        raft.raft_log.commit_to(append.commit.min(index));
        if !is_put_off {
            self.answer_append(from, index);
        }
    }

    pub(super) fn answer_append(&mut self, leader: Seat, index: u64) {
        let (at, commit) = (LogEnd { term: 0, index }, self.raft().raft_log.committed);
        let answer = message(MessageType::MsgAppendResponse, self.term(), at, commit, SmallVec::new());
        self.steady.push((leader, answer));
    }

    pub(super) fn end_with_unstable(&self) -> LogEnd {
        let log = &self.raft().raft_log;
        LogEnd { term: log.last_term(), index: log.last_index() }
    }

    fn push_unstable(&mut self, index: u64, entry: Logged) {
        let (unstable, entry) = (&mut self.raft_mut().raft_log.unstable, raft_entry(index, entry));
        assert_eq!(index, unstable.offset + unstable.entries.len() as u64, "invariant: a log has no gap");
        unstable.entries_size += raft::util::entry_approximate_size(&entry);
        unstable.entries.push(entry);
    }
}

pub(super) fn message(
    kind: MessageType,
    term: u64,
    at: LogEnd,
    commit: u64,
    entries: SmallVec<[Logged; 1]>,
) -> RaftMessage {
    let kind = kind_number(kind).expect("it crosses the wire");
    RaftMessage { kind, term, at, commit, reject: None, era: 0, entries, copy: None }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Limits;
    use crate::raft::group::KINDS;

    /// The first of each pair takes the short paths where it can, and the second only the library's.
    struct Twins([Group; 2]);

    impl Twins {
        fn new(seat: Seat) -> Self {
            Self([(); 2].map(|()| {
                let mut group = Group::new(3, &Limits::default());
                group.restart(seat);
                group
            }))
        }

        /// Holds the two against each other, makes their entries stable, and gives their messages.
        fn take_messages(&mut self) -> Vec<(Seat, RaftMessage)> {
            let [(short, state), (long, expected)] = self.0.each_mut().map(|group| {
                let mut messages = std::mem::take(&mut group.steady);
                let raft = group.raft_mut();
                for mut it in raft.msgs.drain(..) {
                    messages.push((seat_of(it.to).unwrap(), RaftMessage::of(&mut it).unwrap()));
                }
                let (log, progress) = (&raft.raft_log, Vec::from_iter(raft.prs().iter()));
                let state = format!("{} {:?} {progress:?}", log.to_string(), (raft.term, raft.leader_id));
                let (entries, size) = (log.unstable.entries.clone(), log.unstable.entries_size);
                if let (Some(first), Some(last)) = (entries.first(), entries.last()) {
                    let logged = entries.iter().map(|it| (it.term, it.data.clone()));
                    raft.mut_store().append(first.index, logged).unwrap();
                    raft.raft_log.stable_entries(last.index, last.term);
                    raft.on_persist_entries(last.index, last.term);
                }
                (messages, (state, entries, size))
            });
            assert_eq!((state, format!("{short:?}")), (expected, format!("{long:?}")));
            short
        }
    }

    #[test]
    fn the_short_paths_do_what_the_library_does_among_lost_and_overtaken_messages_and_new_terms() {
        let (mut rng, mut taken) = (StdRng::seed_from_u64(1), [0; 2]);
        let (mut seats, mut network) = ([0, 1, 2].map(|seat| Twins::new(Seat(seat))), Vec::new());
        for step in 0..30_000 {
            let at = rng.random_range(0..3);
            let [short, long] = &mut seats[at].0;
            let me = Seat(at as u8);
            match rng.random_range(0..10) {
                _ if step % 500 == 0 => [short, long].into_iter().for_each(|it| _ = it.node.campaign()),
                0 if short.leading_term().is_some() => {
                    let command = Bytes::from(step.to_string());
                    long.node.propose(Vec::new(), command.to_vec()).unwrap();
                    taken[0] += usize::from(short.has_steady_followers());
                    short.propose(command);
                }
                1 if step % 20 == 0 => [short, long].into_iter().for_each(|it| it.node.ping()),
                2 | 3 => network.extend(seats[at].take_messages().into_iter().map(|(to, it)| (me, to, it))),
                _ => {
                    let skipped = usize::from(rng.random_ratio(1, 50));
                    let mut own = network.iter().enumerate().filter(|(_, it)| it.1 == me);
                    let Some((place, _)) = own.nth(skipped) else { continue };
                    let (from, _, message): (Seat, Seat, RaftMessage) = network.remove(place);
                    let kind = KINDS[usize::from(message.kind)];
                    if rng.random_ratio(1, 50) {
                        continue;
                    }
                    let for_library = message.clone().for_library(kind, from, raft_id(me));
                    long.node.step(for_library.clone()).unwrap();
                    if kind == MessageType::MsgAppend && short.is_steady_append(from, &message) {
                        taken[1] += 1;
                        short.append_steadily(from, message);
                    } else {
                        short.node.step(for_library).unwrap();
                        let messages = seats[at].take_messages();
                        network.extend(messages.into_iter().map(|(to, it)| (me, to, it)));
                    }
                }
            }
        }
        assert!(taken.iter().all(|count| *count > 200), "{taken:?}");
        assert!(seats.iter().all(|it| it.0[0].term() > 5 && it.0[0].raft().raft_log.committed > 200));
    }
}
