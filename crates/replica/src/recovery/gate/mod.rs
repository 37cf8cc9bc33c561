//! The gate between recovery and the usual path.
//!
//! Reads, edits, merges and claims know nothing of old or damaged disks. Each states its [`Need`], and is given a
//! [`Passage`]. The longer rules are in [`reads`] and [`edits`]. What recovery must hear of is an [`Event`].
//! It also has a part in the shard's rounds of progress ([`peers`]), and in each [`checkpoint`].
//!
//! Beside the gate, `replication` and `claims` may ask only what an edit cannot see ([`Visit::blind_spots`]), which edits and
//! seats a claim cannot speak for ([`Visit::unmerged_dots`], [`Replica::lacking_earlier_edits`]), and what a token or change may
//! name ([`Visit::note_epoch`], [`Visit::lasting_frontier`]).
//!
//! A short path may leave the gate out while the shard [is clear](Replica::is_clear). Debug builds, and so all seeds, hold
//! every answer to that. So a new reason to wait or refuse fails a seed until `is_clear` rules it out too.

mod checkpoint;
mod edits;
mod peers;
mod reads;
#[cfg(test)]
mod tests;

use std::time::Duration;

use trellis_lattice::{Object, Seen, prefetch};

use super::given_up::allowed_lead;
use super::lineage::lineage_of;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::replication::stream::Change;
use crate::{EditRequest, Frontier, Refusal, RequestId, Token};

/// What the usual path is about to do with an object.
#[derive(Clone, Copy)]
pub enum Need<'a> {
    /// To show it as merged.
    Read(&'a Caller),
    /// To act on all that the session has seen. The refusal is for edits or turns that are only out of reach.
    Session(&'a Caller, Refusal),
    /// To wait for this turn. It is `Unverified` if only a barrier can tell whether the turn will ever come.
    Turn(u64),
    /// To take up an edit that has just come. It is never refused.
    Edit(&'a Caller, &'a EditRequest),
    /// To take up an edit that has had to wait. It is never refused.
    WaitingEdit(&'a Caller),
    /// To let an edit take away what its tokens have seen.
    Removal(&'a Caller, &'a EditRequest),
    /// To merge a change whose author had this.
    Merge(&'a Frontier),
    /// To do without these edits for good. Every seat has answered since this time, and none had them.
    GiveUp(&'a Seen, Duration),
    /// To take it that it has all its edits that the shard's progress counts.
    Progress,
    /// To offer or propose its next turn.
    Propose,
    /// To take what another replica did at this turn for a part of its own history.
    BuildOn(u64),
    /// To report on the edits of the seat's earlier incarnations too.
    Witness,
    /// To take this id for one whose outcome would still be known.
    Id(RequestId),
    /// To run an id that has no outcome.
    NewId(RequestId),
    /// To run one that is dated so far ahead. A loss would have to bar new ids for as long.
    IdLead(Duration),
}

/// What the usual path tells recovery of an object.
#[derive(Clone, Copy)]
pub enum Event<'a> {
    /// This replica has logged a change of its own.
    Issued(&'a Change<'a>),
    /// Its unagreed edits are about to be shown, offered or agreed on. After an accepted loss, recovery may first object to some.
    Counting,
    /// Committed entries wait for a turn that no replica has. It is lost, and an operator must hear of that.
    TurnMissing,
    /// The object could not take the edits of a committed entry.
    EditsRefused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Passage {
    Go,
    /// Go on, but what this replica has may be out of date, and no peer could check it.
    Unverified,
    /// Ask again at the next visit. Whatever may end the wait has been asked for.
    Wait,
    Refuse(Refusal),
}

impl Passage {
    fn wait_if(must_wait: bool) -> Self {
        if must_wait { Self::Wait } else { Self::Go }
    }

    /// For a search that gives its refusal when it is over.
    fn after_search(refusal: Option<Refusal>) -> Self {
        refusal.map_or(Self::Wait, Self::Refuse)
    }
}

impl Replica {
    /// Whether recovery has nothing against any object of the shard. No read or edit makes this false.
    pub fn is_clear(&self) -> bool {
        self.is_open()
            && self.is_settled()
            && !self.may_lack_lost_turns()
            && !self.damage.exists()
            && self.losses.is_empty()
            && self.owers_of_losses().next().is_none()
            && !self.is_storing_a_lineage()
    }

    /// For [`Self::is_clear`].
    pub fn prefetch_gate(&self) {
        prefetch(&self.tenancy.seat);
        prefetch(&self.standing.verified);
        prefetch(&self.standing.disk);
        prefetch(&self.sources.has_heard_of_damage);
        self.checkpoints.salvage.prefetch();
        self.damage.prefetch();
        self.losses.prefetch();
    }
}

impl<O: Object> Visit<'_, O> {
    #[inline(always)]
    pub fn gate(&mut self, need: Need) -> Passage {
        let must_go = cfg!(debug_assertions) && self.replica.is_clear() && self.passes_when_clear(need);
        let passage = match need {
            Need::Read(caller) => self.gate_read(caller),
            Need::Session(caller, out_of_reach) => self.gate_session(caller, out_of_reach),
            Need::Turn(turn) if self.may_be_given_up(turn) => Passage::Unverified,
            Need::Turn(_) => Passage::Go,
            Need::Edit(caller, request) => Passage::wait_if(self.must_hold_edit(caller, request)),
            Need::WaitingEdit(caller) => Passage::wait_if(self.awaits_object(caller)),
            Need::Removal(caller, request) => match self.check_for_lost_history(caller, request) {
                Some(Ok(())) => Passage::Go,
                Some(Err(refusal)) => Passage::Refuse(refusal),
                None => Passage::Wait,
            },
            Need::Merge(author) => Passage::wait_if(!self.can_merge(author)),
            Need::GiveUp(dots, since) => Passage::wait_if(
                self.may_any_seat_hold_edits_back(since)
                    || dots.iter().any(|dot| self.may_wait_somewhere(dot.origin)),
            ),
            Need::Progress => Passage::wait_if(!self.replica.is_clear()),
            Need::Propose => Passage::wait_if(self.has_unstored_lineage()),
            Need::BuildOn(turn) => Passage::wait_if(lineage_of(turn) != lineage_of(self.slot.head.turn)),
            Need::Witness => Passage::wait_if(!self.replica.has_earlier_edits()),
            Need::Id(id) if self.may_have_given_up(id) => Passage::Refuse(Refusal::IdExpired),
            Need::NewId(id) if self.is_ahead_of_a_lost_turn(id) => Passage::Refuse(Refusal::IdAhead),
            Need::NewId(id) if self.may_be_of_a_lost_turn(id) => Passage::Refuse(Refusal::IdExpired),
            Need::IdLead(lead) if lead > allowed_lead(self.cx) => Passage::Refuse(Refusal::IdAhead),
            // That record may bar the id.
            Need::NewId(_) => {
                Passage::wait_if(self.replica.losses.epoch() > 0 && self.awaits_record_of_losses())
            }
            Need::Id(_) | Need::IdLead(_) => Passage::Go,
        };
        debug_assert!(!must_go || passage == Passage::Go, "invariant: a clear shard holds nothing up");
        passage
    }

    #[inline(always)]
    pub fn report(&mut self, event: Event) {
        let was_clear = cfg!(debug_assertions) && self.replica.is_clear();
        match event {
            Event::Issued(change) => self.replica.unspread.note_change(self.cx, change),
            Event::Counting => self.object_to_returned_edits(),
            Event::TurnMissing => self.doubt(false),
            Event::EditsRefused => self.compare_with_every_peer(),
        }
        debug_assert_eq!(
            self.replica.is_clear(),
            was_clear && matches!(event, Event::Issued(_) | Event::Counting),
            "invariant: damage shuts the gate, and an edit does not"
        );
    }

    /// In a clear shard: whether the object has all that the session has seen, and in the same history. If this says no, ask the gate.
    #[inline]
    pub fn plainly_covers(&self, session: &Token) -> bool {
        self.slot.head.turn >= session.frontier.turn
            && self.slot.seen().covers(&session.frontier.seen)
            && self.replica.is_in_epoch_of(self.slot.head.turn, session)
            && !self.slot.object.has_skipped_retirement(&session.frontier.seen)
    }

    /// In a clear shard: whether the gate would let this session read the object.
    #[inline]
    pub fn is_plainly_readable(&self, session: &Token) -> bool {
        self.plainly_covers(session) && self.is_beyond_doubt()
    }

    /// The same for a session of the first epoch whose frontier is the object's own.
    #[inline]
    pub fn is_plainly_readable_at_its_frontier(&self) -> bool {
        self.replica.is_in_first_epoch(self.slot.head.turn)
            && !self.slot.object.has_skipped_retirement(self.slot.seen())
            && self.is_beyond_doubt()
    }

    #[inline]
    fn is_beyond_doubt(&self) -> bool {
        !self.slot.object.may_be_in_doubt() && !self.replica.may_have_returned_edits(self.slot)
    }

    /// All that a short path has to check for each need, in a clear shard. Where this says no, it must ask the gate.
    fn passes_when_clear(&self, need: Need) -> bool {
        match need {
            Need::Read(caller) => self.is_plainly_readable(&caller.token),
            Need::Session(caller, _) => self.plainly_covers(&caller.token),
            Need::Turn(turn) => turn <= self.slot.head.turn,
            Need::Edit(..) | Need::WaitingEdit(_) | Need::Progress => true,
            Need::Removal(caller, request) => {
                !self.slot.object.takes_away(&request.edit)
                    || self.plainly_covers(&caller.token) && request.answered.is_none()
            }
            Need::Merge(author) => self.covers(author),
            Need::Propose => true,
            Need::IdLead(lead) => lead <= self.cx.settings.limits.max_id_lead,
            Need::BuildOn(turn) => turn == self.slot.head.turn,
            // A shard is clear again long before a loss or a restart has ceased to matter to these.
            Need::GiveUp(..) | Need::Witness | Need::Id(_) | Need::NewId(_) => false,
        }
    }
}
