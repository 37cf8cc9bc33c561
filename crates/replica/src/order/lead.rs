//! The leader's desk for one object: it gives out the turns.
//!
//! An offer is proposed as soon as the asker's edits are here, in a tentative entry if its gather is still open.
//! On an object that has just needed an amendment, and during a handover, offers wait for their gathers instead.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use smallvec::SmallVec;
use trellis_lattice::{Object, Seen};
use trellis_mesh::Health;

use super::entry::{Command, Entry, Operation};
use super::offer::{Attempt, Offer, Report};
use super::ruling::Tentative;
use super::tidy::Folding;
use crate::object::history::{EXPIRY_SLACK_MILLIS, Recorded};
use crate::object::visit::Visit;
use crate::{RequestId, Seat, Seats};

/// A witness is late after a round trip and a half, but never sooner than this.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);
/// Edits that a report names come by their stream at about the same time.
const FETCH_AFTER: Duration = Duration::from_millis(30);
/// By then the asker has offered again, or given up.
const FORGET_AFTER: Duration = Duration::from_secs(2);
/// While entries are in flight each repeats their edits, so a hot object's are spaced out.
const PACE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Desk {
    term: u64,
    /// The last turn proposed in this term.
    tail: u64,
    last_proposed: Duration,
    /// The ids in entries that are proposed and not yet taken, with their turns.
    in_flight: VecDeque<(u64, RequestId)>,
    /// The entries that wait for a ruling, in the order of their turns.
    pub tentative: VecDeque<Tentative>,
    /// An amendment also holds up the turns behind it, so there is no further bet until the object is quiet.
    pub has_amended: bool,
    pub tallies: BTreeMap<Attempt, Tally>,
    /// An entry is wanted even without an operation.
    pub wants_entry: bool,
    pub folding: Option<Folding>,
}

#[derive(Default)]
pub struct Tally {
    /// A report may overtake its offer.
    pub offer: Option<Offer>,
    since: Duration,
    reported: Seats,
    /// Its operation is in a tentative entry.
    proposed: bool,
    /// What each witness had that the asker lacked, and when it said so.
    pub unseen: SmallVec<[(Seat, Seen, Duration); 1]>,
}

/// The clock and the health by which one look at the desk goes.
#[derive(Clone, Copy)]
pub struct Patience {
    now: Duration,
    limit: Duration,
    well: Seats,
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

    pub fn open_tally(&mut self, me: Seat, offer: Offer) {
        let (now, most) = (self.cx.now(), self.cx.settings.limits.waiters * self.cx.settings.regions);
        let Some(desk) = self.desk().filter(|desk| desk.term == offer.term) else { return };
        if desk.tallies.len() >= most {
            return;
        }
        let tally = desk.tallies.entry(offer.attempt()).or_default();
        tally.reported = tally.reported.with(me).with(offer.operation.asker);
        (tally.offer, tally.since) = (Some(offer), now);
    }

    pub fn tally_at_leader(&mut self, witness: Seat, report: &Report) {
        let now = self.cx.now();
        let Some(desk) = self.desk() else { return };
        let tally =
            desk.tallies.entry(report.attempt).or_insert_with(|| Tally { since: now, ..Tally::default() });
        tally.reported = tally.reported.with(witness);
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
        let can_propose = self.replica.can_propose();
        if can_propose {
            self.rule(&mut desk, patience);
        }
        let paced = desk.tail > turn && patience.now < desk.last_proposed + PACE;
        if !paced {
            let free = can_propose && self.replica.has_majority(self.cx);
            let (operations, tentative) = self.gathered(&mut desk, patience, free);
            let fold = self.advance_fold(&mut desk.folding, free);
            if free && (!operations.is_empty() || fold.is_some() || desk.wants_entry && desk.tail <= turn) {
                self.cx.counters.settles += u64::from(operations.is_empty() && fold.is_none());
                let (delta, ids) = self.unagreed();
                let (key, turn) = (self.slot.key.clone(), desk.tail.max(turn) + 1);
                self.propose(&mut desk, Entry { key, turn, tentative, delta, ids, fold, operations });
            }
        }
        let idle =
            desk.tallies.is_empty() && desk.tail <= turn && !desk.wants_entry && desk.folding.is_none();
        self.slot.busy().desk = (!idle).then_some(desk);
    }

    /// Moves every gather on. If a turn is `free`, gives the operations that are ready for it, and says whether
    /// any of their gathers is still open.
    fn gathered(
        &mut self,
        desk: &mut Desk,
        patience: Patience,
        free: bool,
    ) -> (SmallVec<[Operation; 1]>, bool) {
        let (mut ready, mut tentative) = (Vec::new(), false);
        let bets = !desk.has_amended && !self.replica.election.is_handing_over();
        let (seats, me) = (self.replica.tenancy.seats(), self.replica.tenancy.seat.into_iter().collect());
        desk.tallies.retain(|_, tally| {
            if tally.proposed {
                return true;
            }
            if patience.now > tally.since + FORGET_AFTER + patience.limit {
                return false;
            }
            let Some(offer) = &tally.offer else { return true };
            let heard = self.gather(tally, offer, patience);
            if !free || heard.is_none() && !(bets && self.slot.seen().covers(&offer.seen)) {
                return true;
            }
            let operation =
                Operation { unheard: offer.unheard(seats, heard.unwrap_or(me)), ..offer.operation.clone() };
            let id = operation.id;
            if operation.step.is_some() {
                let proposed = desk.in_flight.iter().any(|(_, other)| *other == id);
                if proposed || ready.iter().any(|other: &Operation| other.id == id) {
                    return true;
                }
                match self.recorded(id) {
                    Recorded::NotKnownYet => return true,
                    Recorded::Yes(outcome) => {
                        let operation = Operation { unheard: outcome.unheard, ..operation };
                        self.send_verdict(&operation, Some(outcome), false);
                        return false;
                    }
                    Recorded::No if id.unix_millis() + EXPIRY_SLACK_MILLIS / 2 < self.cx.horizon => {
                        return false;
                    }
                    Recorded::No => {}
                }
            }
            tentative |= heard.is_none();
            self.cx.counters.slow_gathered_first += u64::from(!bets && offer.gather);
            self.cx.counters.gathers_cut_short +=
                u64::from(heard.is_some_and(|it| !it.covers(offer.witnesses)));
            ready.push(operation);
            tally.proposed = true;
            true
        });
        ready.sort_by_key(|operation| operation.time);
        (ready.into(), tentative)
    }

    /// Once the operation has all that it must see, the witnesses whose edits are merged here.
    pub fn gather(&mut self, tally: &Tally, offer: &Offer, patience: Patience) -> Option<Seats> {
        let mut complete = !offer.gather || !tally.awaits(offer, patience);
        let mut heard = tally.reported;
        let lacks = |visit: &mut Self, seat: Seat, seen: &Seen, since: Duration| {
            let lacking = !visit.slot.seen().covers(seen);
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

    fn propose(&mut self, desk: &mut Desk, entry: Entry) {
        desk.in_flight.extend(entry.operations.iter().map(|operation| (entry.turn, operation.id)));
        (desk.tail, desk.last_proposed, desk.wants_entry) = (entry.turn, self.cx.now(), false);
        let (tentative, attempts) = (entry.tentative, entry.operations.iter().map(|it| it.attempt).collect());
        // The followers learn that a tentative entry is committed from its ruling.
        let index = self.replica.propose(self.cx, &Command::Take(Box::new(entry)), !tentative);
        if tentative {
            desk.tentative.push_back(Tentative { index, seen: self.slot.seen().clone(), attempts });
        } else {
            attempts.iter().for_each(|attempt| drop(desk.tallies.remove(attempt)));
        }
    }
}
