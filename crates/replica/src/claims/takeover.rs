//! What a leader keeps for its whole shard in one term.
//!
//! Every decided operation is in the Raft log, so a new leader has nothing to ask anybody. Its `Open` entry settles the
//! tentative entries of earlier terms, whose withdrawals it could not judge.

use std::collections::BTreeMap;

use trellis_lattice::Key;

use crate::claims::entry::{Command, Entry};
use crate::host::context::Context;
use crate::replica::Replica;

#[derive(Default)]
pub struct Leadership {
    term: u64,
    is_open: bool,
    /// Its log is moving, so it proposes nothing.
    pub is_on_hold: bool,
    /// The last turn that earlier terms have given out, for each object that may not have taken it yet.
    inherited: BTreeMap<Key, u64>,
    /// No entry up to this index may be withdrawn any more.
    settled: u64,
}

impl Leadership {
    pub fn may_withdraw(&self, index: u64) -> bool {
        index > self.settled
    }

    pub fn inherited_turn(&self, key: &Key) -> u64 {
        self.inherited.get(key).copied().unwrap_or(0)
    }
}

impl Replica {
    pub fn is_open_leader(&self) -> bool {
        self.group.leading_term() == Some(self.leadership.term) && self.leadership.is_open
    }

    pub fn is_taking_over(&self) -> bool {
        self.group.leading_term().is_some() && !self.is_open_leader()
    }

    pub(super) fn can_propose(&self) -> bool {
        self.is_open_leader() && !self.group.is_transferring() && !self.leadership.is_on_hold
    }

    /// Whether it leads, and its objects have all that earlier terms decided.
    pub fn is_established_leader(&self) -> bool {
        self.can_propose() && self.group.log().era == self.leadership.term && self.group.has_applied_in_term()
    }

    pub fn advance_takeover(&mut self, cx: &mut Context, may_open: bool) {
        let Some(term) = self.group.leading_term() else {
            if self.leadership.term > 0 {
                self.leadership = Leadership::default();
            }
            return;
        };
        if self.leadership.term != term {
            let mut inherited = BTreeMap::new();
            for Entry { key, turn, .. } in self.group.unapplied_entries() {
                inherited.entry(key).and_modify(|last| *last = turn.max(*last)).or_insert(turn);
            }
            self.leadership = Leadership { term, inherited, ..Leadership::default() };
        }
        if may_open && !self.leadership.is_open {
            cx.counters.terms_led += 1;
            (self.leadership.settled, self.leadership.is_open) = (self.propose(cx, &Command::Open), true);
        }
        if !self.leadership.inherited.is_empty() && self.group.has_applied_in_term() {
            self.leadership.inherited.clear();
        }
    }

    /// Confirms every tentative entry through the log, and gives the index of the entry that does so.
    pub fn settle_all(&mut self, cx: &mut Context) -> u64 {
        self.leadership.settled = self.group.next_index() - 1;
        self.propose(cx, &Command::Settle(self.leadership.settled))
    }

    /// Confirms the tentative entries up to this index through the log, unless that is under way.
    pub(super) fn settle_through(&mut self, cx: &mut Context, index: u64) {
        if self.can_propose() && index > self.leadership.settled {
            cx.counters.entries_settled += 1;
            self.leadership.settled = index;
            self.propose(cx, &Command::Settle(index));
        }
    }
}
