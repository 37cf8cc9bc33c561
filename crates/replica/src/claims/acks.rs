//! The one quorum rule: when a coordinator may call an entry committed without hearing that from the leader.
//!
//! The danger is an acknowledgement that no longer holds. One from another term may be of another entry, and one from an
//! earlier incarnation may be of a disk that has since been put back. So neither kind is ever added up.

use crate::Seat;
use crate::raft::raft_log::LogEnd;

/// How far each seat's log is known to match the leader's of one term, under the incarnations that are known now.
#[derive(Default)]
pub struct Acks {
    term: u64,
    matched: [u64; Seat::MOST],
}

impl Acks {
    /// The seat has the log of that term's leader on its disk, as far as that index.
    pub fn note(&mut self, seat: Seat, LogEnd { term, index }: LogEnd) {
        if term > self.term {
            *self = Self { term, ..Self::default() };
        }
        if term == self.term {
            self.matched[seat.index()] = self.matched[seat.index()].max(index);
        }
    }

    /// Must be called on learning of any incarnation.
    pub fn forget(&mut self) {
        *self = Self::default();
    }

    /// The last index that a majority has. It is committed if the entry there is of that term.
    pub fn quorum(&self, majority: usize) -> LogEnd {
        let mut matched = self.matched;
        matched.sort_unstable();
        LogEnd { term: self.term, index: matched[Seat::MOST - majority] }
    }
}

#[test]
fn only_acknowledgements_of_one_term_and_one_set_of_incarnations_add_up() {
    let mut acks = Acks::default();
    let mut note = |seat, term, index| {
        acks.note(Seat(seat), LogEnd { term, index });
        acks.quorum(3).index
    };
    assert_eq!([note(0, 1, 9), note(1, 1, 8), note(1, 1, 5), note(2, 1, 7)], [0, 0, 0, 7]);
    assert_eq!([note(3, 2, 9), note(4, 2, 9), note(0, 1, 9), note(1, 2, 9)], [0, 0, 0, 9]);
    acks.forget();
    assert_eq!(acks.quorum(3).index, 0);
}
