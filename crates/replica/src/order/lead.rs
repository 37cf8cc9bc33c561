//! The leader's desk for one object: it gives out the turns.
//!
//! An offer that the leader holds may already be decided, so it is proposed unchanged, unless a witness
//! says that it did not hold it. All other offers wait for their gather, and go into one entry together.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use trellis_lattice::{Cut, Object, Seen};
use trellis_mesh::Health;

use super::entry::{Entry, Operation};
use super::group::Urgency;
use super::offer::{Attempt, Offer, Report};
use super::retiring::Retiring;
use crate::message::Message;
use crate::object::history::Recorded;
use crate::object::visit::Visit;
use crate::{RequestId, Seat, Seats};

/// A witness is late after a round trip and a half, but never sooner than this.
pub const LEAST_PATIENCE: Duration = Duration::from_millis(250);
/// Edits that a report names come by their stream at about the same time.
const FETCH_AFTER: Duration = Duration::from_millis(30);
/// By then the asker has offered again, or given up.
const FORGET_AFTER: Duration = Duration::from_secs(2);
/// While entries are in flight each repeats their edits, so a hot object's are spaced out.
const PACE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Desk {
    term: u64,
    /// The last turn proposed in this term, and the offer that took it.
    tail: (u64, Option<Attempt>),
    last_proposed: Duration,
    /// The ids in entries that are proposed and not yet taken, with their turns.
    in_flight: VecDeque<(u64, RequestId)>,
    /// The offers held here, in the order of their turns.
    held: VecDeque<Attempt>,
    tallies: BTreeMap<Attempt, Tally>,
    /// An entry is wanted even without an operation.
    pub wants_entry: bool,
    pub before_retiring: Option<Retiring>,
    /// The turn of the last retirement proposed. A delta made before that is taken cannot be agreed after it.
    retiring: u64,
    /// The turn of the last entry with a long delta. Until that is taken, each further entry would repeat it.
    long: u64,
    /// The turn of the last entry with a cut. Until that is taken, each further entry would have the same.
    pub(super) collecting: u64,
}

#[derive(Default)]
struct Tally {
    /// A report may overtake its offer.
    offer: Option<Offer>,
    since: Duration,
    reported: Seats,
    refused: bool,
    /// What each witness had that the asker lacked, and when it said so.
    unseen: SmallVec<[(Seat, Seen, Duration); 1]>,
}

/// The clock and the health by which one look at the desk goes.
#[derive(Clone, Copy)]
struct Patience {
    now: Duration,
    limit: Duration,
    well: Seats,
}

impl Desk {
    pub fn next_look(&self, can_propose: bool) -> Duration {
        let offers = self.tallies.values().filter(|tally| tally.offer.is_some()).count();
        if !can_propose || offers > self.held.len() || self.wants_entry || self.before_retiring.is_some() {
            return Duration::ZERO;
        }
        self.tallies.values().map(|tally| tally.since + LEAST_PATIENCE).min().unwrap_or(Duration::MAX)
    }
}

impl Tally {
    /// Whether some witness has yet to report, and is worth waiting for.
    fn awaits(&self, offer: &Offer, patience: Patience) -> bool {
        let missing = offer.witnesses.minus(self.reported).and(patience.well);
        !missing.is_empty() && patience.now < self.since + patience.limit
    }
}

impl<O: Object> Visit<'_, O> {
    /// This term's desk, if this replica leads.
    pub fn desk(&mut self) -> Option<&mut Desk> {
        let term = self.replica.group.leading_term()?;
        let desk = &mut self.slot.busy().desk;
        desk.take_if(|desk| desk.term != term);
        Some(desk.get_or_insert_with(|| Desk { term, ..Desk::default() }))
    }

    /// The last turn that is taken or proposed, and the offer that took it.
    pub fn tail(&mut self) -> (u64, Option<Attempt>) {
        let head = (self.slot.head.turn, self.slot.head.tip);
        self.desk().map(|desk| desk.tail).filter(|tail| tail.0 > head.0).unwrap_or(head)
    }

    /// The leader holds only the very next turn, and none while others wait for one.
    pub fn is_next_at_desk(&mut self, offer: &Offer) -> bool {
        if !self.replica.takes_bids() || self.lacks_a_turn() {
            return false;
        }
        let tail = self.tail();
        let Some(desk) = self.desk() else { return false };
        let last_held = desk.held.back().and_then(|attempt| desk.tallies[attempt].offer.as_ref());
        let (turn, tip) = last_held.map_or(tail, |last| (last.turn(), Some(last.attempt())));
        let offers =
            desk.tallies.values().filter(|tally| tally.offer.is_some()).take(desk.held.len() + 1).count();
        offer.turn() == turn + 1
            && offer.parent().is_none_or(|parent| tip == Some(parent))
            && offers == desk.held.len()
            && desk.tallies.get(&offer.attempt()).is_none_or(|tally| !tally.refused)
    }

    pub fn open_tally(&mut self, me: Seat, offer: Offer, report: &Report) {
        let (now, most) = (self.cx.now(), self.cx.settings.limits.waiters * self.cx.settings.regions);
        let Some(desk) = self.desk().filter(|desk| desk.term == offer.term) else { return };
        // No asker uses an attempt twice, and a second offer must not take the place of one that is held.
        if desk.tallies.get(&offer.attempt()).is_some_and(|tally| tally.offer.is_some()) {
            return;
        }
        if report.held {
            desk.held.push_back(offer.attempt());
        } else if desk.tallies.len() >= most {
            return;
        }
        let tally = desk.tallies.entry(offer.attempt()).or_default();
        tally.reported = tally.reported.with(me).with(offer.operation.asker);
        (tally.offer, tally.since) = (Some(offer), now);
        if !report.unseen.is_empty() {
            tally.unseen.push((me, report.unseen.clone(), now));
        }
    }

    pub fn tally_at_leader(&mut self, witness: Seat, report: &Report) {
        let now = self.cx.now();
        let Some(desk) = self.desk() else { return };
        let tally =
            desk.tallies.entry(report.attempt).or_insert_with(|| Tally { since: now, ..Tally::default() });
        tally.reported = tally.reported.with(witness);
        tally.refused |= !report.held;
        if !report.unseen.is_empty() {
            tally.unseen.push((witness, report.unseen.clone(), now));
        }
    }

    pub fn advance_desk(&mut self) {
        let term = self.replica.group.leading_term();
        let Some(mut desk) = self.slot.busy().desk.take().filter(|desk| Some(desk.term) == term) else {
            return;
        };
        let turn = self.slot.head.turn;
        while desk.in_flight.front().is_some_and(|(proposed, _)| *proposed <= turn) {
            desk.in_flight.pop_front();
        }
        let round_trip = self.replica.round_trip(self.cx, self.replica.tenancy.seats());
        let patience = Patience {
            now: self.cx.now(),
            limit: (round_trip * 3 / 2).max(LEAST_PATIENCE),
            well: self.replica.seats_at_least(self.cx, Health::Well),
        };
        let can_propose = self.replica.can_propose() && !self.lacks_a_turn() && !self.has_unstored_lineage();
        if can_propose {
            self.propose_held(&mut desk, patience);
        }
        let paced = desk.tail.0 > turn && patience.now < desk.last_proposed + PACE;
        if !paced {
            let is_clear = desk.held.is_empty() && desk.retiring.max(desk.long) <= turn;
            let can_commit =
                self.replica.has_majority(self.cx) && !self.replica.group.is_congested(patience.now);
            // The wish keeps the object in memory, for as long as a cut or a jam lasts. Its next edit, the sweep of
            // untidy objects, or the holder of a stale offer asks again.
            desk.wants_entry &= can_commit || self.cx.cache_excess() == 0;
            let free = can_propose && is_clear && can_commit;
            let operations = self.gathered(&mut desk, patience, free);
            let retires = self.advance_retiring(&mut desk.before_retiring, free);
            if free
                && (!operations.is_empty() || retires.is_some() || desk.wants_entry && desk.tail.0 <= turn)
            {
                let (delta, cut) = self.unagreed_at(&desk);
                let is_for_itself = operations.is_empty() && retires.is_none();
                self.cx.counters.settles += u64::from(is_for_itself && cut.is_none());
                self.cx.counters.collecting_entries += u64::from(is_for_itself && cut.is_some());
                let (key, turn) = (self.slot.key.clone(), desk.tail.0.max(turn) + 1);
                self.propose(
                    &mut desk,
                    Entry { key, turn, tip: None, delta, cut, retires, operations },
                    Urgency::Awaited,
                );
            }
        }
        let idle = desk.tallies.is_empty()
            && desk.tail.0 <= turn
            && !desk.wants_entry
            && desk.before_retiring.is_none();
        self.slot.busy().desk = (!idle).then_some(desk);
    }

    /// Every entry with a cut costs a pass over the object, and later claims wait for that even if it drops nothing.
    pub(super) fn unagreed_at(&mut self, desk: &Desk) -> (Bytes, Option<Box<Cut>>) {
        let is_repeat = desk.collecting > self.slot.head.turn && self.is_too_large_to_collect_here();
        let (delta, cut) = self.unagreed();
        (delta, cut.filter(|_| !is_repeat))
    }

    fn propose_held(&mut self, desk: &mut Desk, patience: Patience) {
        // An offer that a witness refused cannot be decided, and neither can those that build on it.
        if let Some(refused) = desk.held.iter().position(|attempt| desk.tallies[attempt].refused) {
            desk.held.truncate(refused);
        }
        while let Some(&attempt) = desk.held.front() {
            let tally = &desk.tallies[&attempt];
            let offer = tally.offer.as_ref().expect("held with its offer");
            // A repair empties an object that the peers contradict. The offer may be decided, so it waits for the refill.
            if offer.turn() > desk.tail.0.max(self.slot.head.turn) + 1 {
                break;
            }
            let decided = offer.turn() <= self.slot.head.turn || tally.reported.covers(offer.witnesses);
            if !decided && tally.awaits(offer, patience) {
                break;
            }
            self.cx.counters.gathers_cut_short += u64::from(!decided);
            let entry = offer
                .entry(self.replica.tenancy.seats(), if decided { offer.witnesses } else { tally.reported });
            let urgency = match () {
                _ if !decided => Urgency::Awaited,
                _ if offer.witnesses == self.replica.tenancy.seats() => Urgency::Deferred,
                _ => Urgency::Prompt,
            };
            desk.held.pop_front();
            desk.tallies.remove(&attempt);
            self.propose(desk, entry, urgency);
        }
    }

    /// Moves every gather on. If a turn is `free`, takes out the operations that are ready for it.
    fn gathered(&mut self, desk: &mut Desk, patience: Patience, free: bool) -> SmallVec<[Operation; 1]> {
        let mut ready = Vec::new();
        desk.tallies.retain(|attempt, tally| {
            if desk.held.contains(attempt) {
                return true;
            }
            if patience.now > tally.since + FORGET_AFTER + patience.limit {
                return false;
            }
            let Some(offer) = &tally.offer else { return true };
            let Some(heard) = self.gather(tally, offer, patience).filter(|_| free) else { return true };
            let operation = offer.operation(self.replica.tenancy.seats(), heard);
            let id = operation.id;
            if operation.step.is_some() {
                let proposed = desk.in_flight.iter().any(|(_, other)| *other == id);
                if proposed || ready.iter().any(|other: &Operation| other.id == id) {
                    return true;
                }
                match self.recorded(id) {
                    Recorded::NotKnownYet => return true,
                    Recorded::Yes(_) if self.slot.head.withholds(id) => return false,
                    Recorded::Yes(outcome) => {
                        let operation = Operation { unheard: outcome.unheard, ..operation };
                        self.send_verdict(&operation, Some(outcome), false);
                        return false;
                    }
                    Recorded::No if self.slot.head.may_have_forgotten(id, self.cx.expiry.forgotten()) => {
                        return false;
                    }
                    Recorded::No => {}
                }
            }
            self.cx.counters.gathers_cut_short += u64::from(!heard.covers(offer.witnesses));
            ready.push(operation);
            false
        });
        ready.sort_by_key(|operation| operation.time);
        ready.into()
    }

    /// Once the operation has all that it must see, the witnesses whose edits are merged here.
    fn gather(&mut self, tally: &Tally, offer: &Offer, patience: Patience) -> Option<Seats> {
        let mut complete = !offer.gather || !tally.awaits(offer, patience);
        let mut heard = tally.reported;
        let lacks = |visit: &mut Self, seat: Seat, seen: &Seen, since: Duration| {
            let lacking = !visit.has_all(seen);
            if lacking && (patience.now >= since + FETCH_AFTER || visit.replica.is_catching_up()) {
                visit.hear_from(Seats::NONE.with(seat), since);
            }
            lacking
        };
        complete &= !lacks(self, offer.operation.asker, &offer.seen, tally.since);
        for (seat, unseen, since) in &tally.unseen {
            if lacks(self, *seat, unseen, *since) {
                heard = heard.without(*seat);
                complete &= !patience.well.has(*seat) || patience.now > *since + patience.limit * 2;
            }
        }
        complete.then_some(heard)
    }

    pub fn propose(&mut self, desk: &mut Desk, entry: Entry, urgency: Urgency) {
        let last = desk.tail.0.max(self.slot.head.turn);
        assert!(entry.turn.saturating_sub(last) <= 1, "invariant: a leader gives out turns without a gap");
        desk.in_flight.extend(entry.operations.iter().map(|operation| (entry.turn, operation.id)));
        if entry.retires.as_ref().is_some_and(|dots| dots.retirements() > self.slot.seen().retirements()) {
            desk.retiring = entry.turn;
        }
        if entry.delta.len() > self.cx.settings.limits.message_bytes / 2 {
            desk.long = entry.turn;
        }
        if entry.cut.is_some() {
            desk.collecting = entry.turn;
        }
        desk.tail = desk.tail.max((entry.turn, entry.tip));
        (desk.last_proposed, desk.wants_entry) = (self.cx.now(), false);
        self.replica.propose(self.cx, &super::entry::Command::Take(Box::new(entry)), urgency);
    }

    /// A replica still holds an offer for `turn`. Frees it, using the turn up if no one else has.
    pub fn on_stale(&mut self, holder: Seat, turn: u64) {
        if !self.replica.takes_bids() {
            return;
        }
        let (key, taken) = (self.slot.key.clone(), self.slot.head.turn);
        if turn > taken {
            self.cx.counters.turns_burnt += 1;
            self.desk().expect("it leads").wants_entry = true;
        } else if self.replica.holds.on(&key).iter().all(|hold| hold.offer.turn() > turn) {
            // Whatever is decided and not yet in Raft is held here too, unless a later term decided it.
            let term = self.replica.group.term();
            self.replica.tell_one(self.cx, holder, &Message::Released { key, term, turn });
        }
    }
}

#[test]
fn a_held_offer_waits_while_its_object_is_being_fetched_anew() {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    let (offer, mut desk) = (super::samples::offer(1).for_turn(2), Desk::default());
    desk.held.push_back(offer.attempt());
    desk.tallies
        .insert(offer.attempt(), Tally { reported: offer.witnesses, offer: Some(offer), ..Tally::default() });
    rig.visit()
        .propose_held(&mut desk, Patience { now: Duration::ZERO, limit: Duration::ZERO, well: Seats::NONE });
    assert_eq!(desk.held.len(), 1);
}

#[test]
fn a_leader_that_cannot_commit_keeps_no_list_in_a_full_cache_for_the_sake_of_tidying_it() {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    let raft = rig.replica().group.raft_mut();
    raft.become_candidate();
    raft.become_leader();
    rig.visit().desk().unwrap().wants_entry = true;
    rig.visit().advance();
    assert!(rig.slot.busy.is_some());
    rig.cx.pinned_bytes = 2 * rig.cx.settings.cache_bytes;
    rig.visit().advance();
    assert!(rig.slot.busy.is_none(), "the list cannot be evicted");
}
