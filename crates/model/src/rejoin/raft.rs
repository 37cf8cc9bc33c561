//! Raft behind the guards of `order/group.rs` and `election.rs`, and its two promises.

use super::state::{Body, Log, LogEnd, Message, Node, Role, State};
use super::{Mistake, Rejoin};
use crate::MAJORITY;
use crate::search::Broken;

impl Node {
    pub fn append(&mut self) {
        self.log.terms[usize::from(self.log.len)] = self.term;
        self.log.len += 1;
    }

    pub fn follow(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.vote, self.leader, self.acks) = (term, None, None, Default::default());
        }
        (self.role, self.tally, self.commit) = (Role::Follower, Default::default(), 0);
        self.acked_before = 0;
    }

    fn allows(&self, log: LogEnd) -> bool {
        self.bar.is_none_or(|bar| log >= bar)
    }

    /// Whether a majority, counting this node, has reached `mark` in the tally.
    fn has_majority_at(&self, mark: u8) -> bool {
        self.tally.iter().filter(|it| **it >= mark).count() + 1 >= MAJORITY
    }
}

impl State {
    pub fn stand(&mut self, node: u8) {
        self.candidacies += 1;
        let (seat, node) = (self.seat(node), self.at_mut(node));
        node.follow(node.term + 1);
        (node.role, node.vote) = (Role::Candidate, Some(seat));
    }

    fn take_office(&mut self, node: u8) -> Result<(), Broken> {
        let Node { term, log, .. } = *self.at(node);
        if self.led.has(term) {
            return Err("one term has two leaders");
        }
        if term > self.committed.end().0 && !log.extends(&self.committed) {
            return Err("a new leader lacks a committed entry");
        }
        self.led = self.led.with(term);
        let node = self.at_mut(node);
        (node.role, node.tally) = (Role::Leader, Default::default());
        node.append();
        Ok(())
    }

    /// The coordinator counts itself and its leader as far as its own log goes.
    fn count_acks(&mut self, coordinator: u8) -> Result<(), Broken> {
        let Node { term, log, leader: Some(leader), mut acks, .. } = *self.at(coordinator) else {
            return Ok(());
        };
        for seat in [leader, self.seat(coordinator)] {
            acks[usize::from(seat)] = log.len;
        }
        acks.sort_unstable();
        let len = acks[acks.len() - MAJORITY].min(log.len);
        if log.entries()[..usize::from(len)].last() == Some(&term) {
            self.commit(coordinator, len)
        } else {
            Ok(())
        }
    }

    fn commit(&mut self, node: u8, len: u8) -> Result<(), Broken> {
        let mut log = Log { len, ..self.at(node).log };
        log.terms[usize::from(len)..].fill(0);
        if log.extends(&self.committed) {
            self.committed = log;
        }
        if self.committed.extends(&log) { Ok(()) } else { Err("one index has two committed entries") }
    }
}

impl Rejoin {
    pub(super) fn may_stand(&self, node: &Node) -> bool {
        let allowed = node.allows(node.log.end()) || self.errs(Mistake::StandBelowBar);
        node.rejoined && node.role != Role::Leader && allowed
    }

    /// Whether a message in flight could still do anything, short of its receiver's disk going back again.
    pub(super) fn may_count(&self, message: &Message, to: &Node) -> bool {
        let outlived =
            self.mistake.is_none() && to.lives.iter().zip(&message.lives).any(|(known, sent)| known > sent);
        match message.body {
            Body::Rejoin | Body::Rejoined(_) => true,
            Body::RequestVote { .. } | Body::Append { .. } => !outlived,
            Body::Acked { term, .. } => !outlived && term >= to.term,
            Body::Vote { term, .. } | Body::Appended { term, .. } => {
                !outlived && (term > to.term || term == to.term && to.role != Role::Follower)
            }
        }
    }

    pub(super) fn on_raft(&self, state: &mut State, message: Message) -> Result<Option<Body>, Broken> {
        let coordinates = state.coordinator == Some(state.seat(message.to));
        let (node, from) = (state.at_mut(message.to), usize::from(message.seat));
        let (term, unguarded) = match message.body {
            Body::RequestVote { term, .. } | Body::Append { term, .. } | Body::Vote { term, .. } => {
                (term, Mistake::NoDigest)
            }
            Body::Appended { term, .. } => (term, Mistake::CountLateAcknowledgements),
            Body::Acked { term, .. } => (term, Mistake::CoordinatorCountsLateOnes),
            Body::Rejoin | Body::Rejoined(_) => unreachable!("not Raft's"),
        };
        let current = message.lives == node.lives || self.errs(unguarded) || self.errs(Mistake::NoDigest);
        let barred = matches!(message.body, Body::RequestVote { log, .. } if !node.allows(log));
        let may_promise = node.rejoined && !node.is_little_known;
        if !may_promise || !current || barred && !self.errs(Mistake::VoteBelowBar) {
            return Ok(None);
        }
        if term > node.term {
            node.follow(term);
        }
        let timely = term == node.term;
        match message.body {
            Body::RequestVote { log, .. } => {
                let granted =
                    timely && node.vote.is_none_or(|vote| vote == message.seat) && log >= node.log.end();
                node.vote = if granted { Some(message.seat) } else { node.vote };
                return Ok(Some(Body::Vote { term: node.term, granted }));
            }
            Body::Append { log, .. } if timely => {
                node.follow(term);
                node.log = if node.log.extends(&log) { node.log } else { log };
                node.leader = coordinates.then_some(message.seat);
                state.count_acks(message.to)?;
                return Ok(Some(Body::Appended { term, len: log.len }));
            }
            Body::Append { .. } => return Ok(Some(Body::Appended { term: node.term, len: 0 })),
            Body::Vote { granted: true, .. } if timely && node.role == Role::Candidate => {
                node.tally[from] = 1;
                if node.has_majority_at(1) {
                    state.take_office(message.to)?;
                }
            }
            Body::Appended { len: len @ 1.., .. } if timely && node.role == Role::Leader => {
                node.tally[from] = node.tally[from].max(len);
                let of_this_term = |len: &u8| node.log.terms[usize::from(*len) - 1] == term;
                if let Some(len) = (1..=len).filter(of_this_term).rfind(|len| node.has_majority_at(*len)) {
                    node.commit = node.commit.max(len);
                    state.commit(message.to, len)?;
                }
            }
            Body::Acked { len, .. } if timely && node.role == Role::Follower => {
                node.acks[from] = node.acks[from].max(len);
                state.count_acks(message.to)?;
            }
            _ => {}
        }
        Ok(None)
    }
}
