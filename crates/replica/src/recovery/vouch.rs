//! Rejoining on an operator's word that the disk has forgotten nothing.
//!
//! A mistaken word can give an item a second winner, so it does as little as it can. It stands in only for the peers that
//! are out of reach or do not answer: the bar of the others is taken as always. It is refused for a disk that
//! is known to lack something. And it is used once and soon, or else it would excuse the next outage too.

use std::time::Duration;

use super::old_disk::LastRejoined;
use crate::Seats;
use crate::host::context::Context;
use crate::raft::raft_log::LogEnd;
use crate::replica::Replica;

/// A peer whose disk is full or has stalled is in reach, and never answers.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const LAPSES_AFTER: Duration = Duration::from_secs(10);
/// An heir that waits asks far more often than this.
const HEIR_WAITS_FOR: Duration = Duration::from_secs(3);

/// A word that has yet to be used.
#[derive(Clone, Copy)]
pub struct Word {
    given_at: Duration,
    were_in_reach: Seats,
}

/// An heir knows no more than the disk of its seat's last tenant. If that one had restarted, it needs a word of its own.
#[derive(Clone, Copy, Default)]
pub struct LastTenantsWord {
    /// At the last tenant: when the heir last asked for its promises, and whether an operator has vouched for this disk.
    pub asked_at: Option<Duration>,
    pub is_given: bool,
    /// At the heir: the promises that it has are from a disk which lacks that word.
    pub is_lacking: bool,
}

impl Replica {
    pub fn vouch(&mut self, cx: &mut Context) {
        self.standing.last_tenants_word.is_given |= self.needs_word_as_last_tenant();
        if self.awaits_word() {
            self.standing.word = Some(Word { given_at: cx.now(), were_in_reach: self.peers_in_reach(cx) });
            self.weigh_answers(cx);
        }
    }

    /// Whether it may vote and acknowledge entries.
    ///
    /// Its disk may later be replaced by an old one. If the next life then met nobody who knew of this one, it could take a lower
    /// number, and this one's acknowledgements would go on counting. So a life that a word has let in first makes itself known to a
    /// majority, without which nothing is decided anyway.
    pub fn may_promise(&self) -> bool {
        self.is_rejoined() && !self.standing.is_little_known
    }

    /// Whether it has yet to rejoin or to meet its bar, and would take an operator's word.
    pub fn awaits_word(&self) -> bool {
        self.standing.announced && self.wants_answers() && self.vouchable_promises().is_some()
    }

    /// Whether it has left its seat, and the heir cannot take a word until this disk has had one.
    pub fn awaits_word_for_its_heir(&self, cx: &Context) -> bool {
        let LastTenantsWord { asked_at, is_given, .. } = self.standing.last_tenants_word;
        asked_at.is_some_and(|at| cx.since(at) < HEIR_WAITS_FOR)
            && !is_given
            && self.needs_word_as_last_tenant()
    }

    /// Whether a peer that is in reach, or may yet prove to be, could still show that this disk is an old one.
    pub fn awaits_answers(&self, cx: &Context) -> bool {
        self.awaits_word() && !self.has_heard(cx, self.peers_in_reach(cx))
    }

    fn has_heard(&self, cx: &Context, seats: Seats) -> bool {
        let heard: Seats = self.standing.answers.iter().map(|(seat, _)| *seat).collect();
        !cx.is_greeting() && heard.covers(seats)
    }

    /// The term and the bar that the seat has promised beyond this disk, if the word is true. None if no word can be.
    ///
    /// A word says nothing of a seat in which this disk has never been a full member, such as one that it has just been given.
    /// An heir takes one all the same, if it has the promises of a last tenant that was a full member.
    fn vouchable_promises(&self) -> Option<(u64, LogEnd)> {
        let disk = self.standing.disk;
        let promises = if disk.founded || self.has_restarted_unfounded() {
            Some(Default::default())
        } else {
            self.standing.unconfirmed_promises
        };
        let was_emptied = self.is_refilling() && !self.is_filling_a_new_seat();
        promises.filter(|_| disk.forgot.is_none() && !self.is_outrun() && !was_emptied)
    }

    /// Whether it is refilling only because its seat is new to it. Any other refill shows that the disk has lost
    /// something, and then no word is taken for the node's other shards either.
    pub fn is_filling_a_new_seat(&self) -> bool {
        self.is_refilling() && self.is_new_to_its_seat()
    }

    fn is_new_to_its_seat(&self) -> bool {
        let Some(me) = self.tenancy.seat else { return false };
        let has_counted = |known: &LastRejoined| known.has_tenancy(me, self.tenancy.since(me));
        let has_counted_on_another_disk = !has_counted(&self.standing.disk.last_rejoined)
            && self.standing.answers.iter().any(|(_, it)| has_counted(&it.last_rejoined));
        let is_founders_disk = self.standing.disk.founded
            && self.tenancy.since(me) == 0
            && self.standing.first_disk_of == Some(0);
        let is_new = self.tenancy.tenant(me).succession.is_some()
            || self.has_restarted_unfounded()
            || is_founders_disk;
        is_new && !has_counted_on_another_disk
    }

    /// Whether the seat has passed to this very disk, which shows no harm. It may still not know what the seat has promised.
    pub fn lacks_only_its_inheritance(&self, cx: &Context) -> bool {
        let is_sound = !self.standing.disk.shows_harm() && !self.damage.exists();
        // Its copy may be complete before it has learnt that, and so before it first counts.
        let has_counted = |me| self.standing.disk.last_rejoined.has_tenancy(me, self.tenancy.since(me));
        let is_inheriting = self.is_refilling() || !self.tenancy.seat.is_some_and(has_counted);
        is_sound && is_inheriting && self.is_new_to_its_seat() && self.is_heirs_disk(cx)
    }

    /// Whether the shard was founded or restored with this disk, which restarted before it had its first entries.
    fn has_restarted_unfounded(&self) -> bool {
        self.awaits_restored_copy() && self.tenancy.seat.is_some_and(|me| self.lives.of(me).count > 1)
    }

    pub(super) fn lacks_last_tenants_word(&self) -> bool {
        self.standing.last_tenants_word.is_lacking && !self.standing.disk.founded
    }

    /// The term and the bar to rejoin with, if there is a word and the peers in reach have had their say.
    pub(super) fn use_word(&mut self, cx: &Context) -> Option<(u64, LogEnd)> {
        let word = self.standing.word.filter(|it| cx.since(it.given_at) < LAPSES_AFTER)?;
        let (term, own_bar) = self.vouchable_promises()?;
        if self.lacks_last_tenants_word() {
            return None;
        }
        let in_reach = self.peers_in_reach(cx).or(word.were_in_reach);
        if !self.has_heard(cx, in_reach) && cx.since(word.given_at) < ANSWER_TIMEOUT {
            return None;
        }
        self.standing.word = None;
        // A peer that has gone may have the only copy of its last entries, but not of those that are committed.
        let answers = self.standing.answers.iter();
        let logs = answers.map(|(seat, it)| if in_reach.has(*seat) { it.log } else { it.committed });
        Some((term, logs.fold(own_bar, LogEnd::max)))
    }
}

#[test]
fn a_refill_casts_no_doubt_on_the_disk_only_while_its_seat_is_changing_hands() {
    use crate::rig::{ME, NEIGHBOUR, Rig, passed};
    let mut rig = Rig::heir(7);
    assert!(rig.replica().is_refilling() && rig.replica().is_filling_a_new_seat());
    assert!(rig.replica().vouchable_promises().is_none(), "it knows nothing of what the seat has promised");
    rig.replica().standing.unconfirmed_promises = Some(Default::default());
    assert!(rig.replica().vouchable_promises().is_some());
    rig.place(passed(NEIGHBOUR, ME, 7));
    assert!(rig.replica().is_refilling() && !rig.replica().is_filling_a_new_seat());
    assert!(rig.replica().vouchable_promises().is_none());
}

#[test]
fn rot_in_a_seat_that_is_being_filled_for_the_first_time_is_no_sign_of_an_old_disk() {
    use crate::store::{Hole, Table};
    let mut rig = crate::rig::Rig::heir(7);
    let hole = Hole { id: 1, table: Table::Objects, keys: vec![0]..vec![1], fingerprints: None };
    rig.shard.note_holes(&mut rig.cx, vec![hole]);
    assert!(rig.shard.status(&rig.cx).has_only_rot);
}
