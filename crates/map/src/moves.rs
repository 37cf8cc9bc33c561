//! Moving seats to where the plan wants them. A move takes four changes of the map, each on a node's word:
//!
//! 1. The wanted node is named *successor*. It copies the shard, while the tenant serves it.
//! 2. It is ready, so it becomes the tenant, and the old one its *predecessor*.
//! 3. It has *settled*: it has made up for what it missed. Until then no other seat of the shard changes hands,
//!    unless its tenant's disk is destroyed. That vote is gone already, and the first heir may need the second's answer.
//! 4. The predecessor has handed over its edits, and is let go. It erases its copy.
//!
//! A predecessor that is absent may have acknowledged edits that nobody else has. So the move ends without it, but
//! it stays *awaited*, and its region unheard, until it returns and hands over or its disk is declared destroyed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_mesh::NodeId;
use trellis_replica::{RunId, Seat, ShardId, ShardStatus, Succession};

use crate::{ClusterMap, Standing};

/// How many seats one node may be taking, and giving up, at a time. A seat counts only until its heir has settled: a
/// predecessor that never hands over, as on a hung disk, would otherwise stop every later move to that heir.
const MOST_INCOMING: usize = 64;
const MOST_OUTGOING: usize = 128;
/// A seat with a successor does not lead, so most of a shard's seats must have none.
const MOST_IN_ONE_SHARD: usize = 2;
const FORMER_MEMBERS_KEPT: usize = 1024;

/// What one node says of its moves. Each shard comes with its tenant's `since`, so that old news does nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// With the run of the process that is ready.
    pub ready: BTreeMap<(ShardId, u64), RunId>,
    pub settled: BTreeSet<(ShardId, u64)>,
    pub handed_over: BTreeSet<(ShardId, u64)>,
    /// It is leaving, and has erased its last shard.
    pub is_empty: bool,
}

/// A member's part of its region's shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub seats: usize,
    /// Seats that it has yet to take, or to settle in.
    pub arriving: usize,
    /// Seats that it has yet to give up, or to be let go from.
    pub departing: usize,
}

impl ClusterMap {
    /// What `node` has to tell, given the shards that it holds under this map.
    pub fn progress_of(&self, node: NodeId, held: &[ShardStatus]) -> Progress {
        let is_empty = held.is_empty() && self.standing(node) == Standing::Leaving;
        let mut progress = Progress { is_empty, ..Progress::default() };
        let Some(seat) = self.seat_of(node) else { return progress };
        let held: BTreeMap<_, _> = held.iter().map(|status| (status.shard, status)).collect();
        for shard in self.shard_ids() {
            let (tenant, status) = (&self.tenants(shard)[seat.index()], held.get(&shard));
            if tenant.successor == Some(node)
                && let Some(status) = status.filter(|status| status.ready)
            {
                progress.ready.insert((shard, tenant.since), status.run);
            }
            if tenant.node == node && self.is_settling(shard, seat) && status.is_some_and(|it| it.settled) {
                progress.settled.insert((shard, tenant.since));
            }
            if tenant.predecessors.contains(&node) && status.is_none_or(|status| status.handed_over) {
                progress.handed_over.insert((shard, tenant.since));
            }
        }
        progress
    }

    /// For a node that has set edits aside. Once the map had let it go, nobody would ask it for those, and its machine
    /// would be wiped. So unless it is active, it stays a predecessor in one shard.
    pub fn hold_back_departure(&self, node: NodeId, progress: &mut Progress) {
        if self.standing(node) == Standing::Active {
            return;
        }
        let awaits = |shard: &ShardId| self.tenants(*shard).iter().any(|it| it.predecessors.contains(&node));
        let kept = self.shard_ids().find(awaits);
        progress.handed_over.retain(|(shard, _)| Some(*shard) != kept);
        progress.is_empty = false;
    }

    /// Takes every step that the nodes' progress allows, in a [draft](Self::draft). Says whether there was any.
    /// Each move away from a live node that it begins comes out of the `allowance`.
    pub fn advance(&mut self, heard: &BTreeMap<NodeId, Progress>, allowance: &mut usize) -> bool {
        let mut stepped = false;
        for shard in self.shard_ids() {
            for seat in self.seats() {
                stepped |= self.finish_move(shard, seat, heard);
            }
            for seat in self.seats() {
                stepped |= self.change_hands(shard, seat, heard);
            }
        }
        stepped | self.begin_moves(allowance) | self.remove_the_departed(heard)
    }

    fn is_settling(&self, shard: ShardId, seat: Seat) -> bool {
        self.tenants(shard)[seat.index()].succession.is_some()
    }

    fn change_hands(&mut self, shard: ShardId, seat: Seat, heard: &BTreeMap<NodeId, Progress>) -> bool {
        let must_wait =
            !self.is_settling(shard, seat) && self.seats().any(|other| self.is_settling(shard, other));
        let tenant = &mut self.shards[shard.0 as usize][seat.index()];
        let readiness = |node: NodeId| Some((node, *heard.get(&node)?.ready.get(&(shard, tenant.since))?));
        let Some((successor, heir)) = tenant.successor.and_then(readiness) else { return false };
        if must_wait && !self.destroyed.contains(&tenant.node) {
            return false;
        }
        let succession = Succession { after: tenant.since, heir };
        tenant.pass_to(successor, self.epoch);
        tenant.succession = Some(succession);
        true
    }

    fn finish_move(&mut self, shard: ShardId, seat: Seat, heard: &BTreeMap<NodeId, Progress>) -> bool {
        let was_settling = self.is_settling(shard, seat);
        let tenant = &mut self.shards[shard.0 as usize][seat.index()];
        let news = (shard, tenant.since);
        if was_settling {
            if heard.get(&tenant.node).is_none_or(|it| !it.settled.contains(&news)) {
                return false;
            }

            tenant.succession = None;
        }
        let is_done = |node: &mut NodeId| {
            self.destroyed.contains(node) || heard.get(node).is_some_and(|it| it.handed_over.contains(&news))
        };
        tenant.predecessors.extract_if(.., is_done).count() > 0 || was_settling
    }

    /// The predecessors whose moves are under way, as opposed to those that are only awaited.
    fn departing(&self, shard: ShardId, seat: Seat) -> impl Iterator<Item = NodeId> {
        let predecessors = &self.tenants(shard)[seat.index()].predecessors;
        let latest = predecessors.last().filter(|_| self.is_settling(shard, seat));
        predecessors
            .iter()
            .filter(move |node| Some(*node) == latest || !self.standing(**node).is_absent())
            .copied()
    }

    fn is_moving(&self, shard: ShardId, seat: Seat) -> bool {
        self.tenants(shard)[seat.index()].successor.is_some() || self.departing(shard, seat).next().is_some()
    }

    fn all_seats(&self) -> impl Iterator<Item = (ShardId, Seat)> + use<> {
        let seats = trellis_replica::Seats::first(self.regions.len());
        self.shard_ids().flat_map(move |shard| seats.iter().map(move |seat| (shard, seat)))
    }

    /// Whether [`advance`](Self::advance) has nothing to do, whatever any node says.
    pub fn is_finished(&self) -> bool {
        self.is_at_rest() && self.shards.iter().flatten().all(|tenant| tenant.predecessors.is_empty())
    }

    /// The absent nodes that may have edits which nobody else has, and in how many shards.
    pub fn awaited(&self) -> BTreeMap<NodeId, usize> {
        let mut awaited = BTreeMap::new();
        for &node in self.shards.iter().flatten().flat_map(|tenant| &tenant.predecessors) {
            if self.standing(node).is_absent() && !self.destroyed.contains(&node) {
                *awaited.entry(node).or_default() += 1;
            }
        }
        awaited
    }

    fn begin_moves(&mut self, allowance: &mut usize) -> bool {
        let (mut incoming, mut outgoing) =
            (BTreeMap::<NodeId, usize>::new(), BTreeMap::<NodeId, usize>::new());
        let (mut waiting, mut stepped) = (Vec::new(), false);
        for (shard, seat) in self.all_seats() {
            let wanted = self.wanted[seat.index()][shard.0 as usize];
            let tenant = &mut self.shards[shard.0 as usize][seat.index()];
            stepped |= tenant.successor.take_if(|successor| *successor != wanted).is_some();
            let tenant = &self.tenants(shard)[seat.index()];
            let departing = self.departing(shard, seat).filter(|_| self.is_settling(shard, seat));
            let settling = departing.map(|from| (from, tenant.node));
            for (from, to) in settling.chain(tenant.successor.map(|to| (tenant.node, to))) {
                *outgoing.entry(from).or_default() += 1;
                *incoming.entry(to).or_default() += 1;
            }
            if tenant.node != wanted && tenant.successor.is_none() {
                waiting.push((!self.standing(tenant.node).is_absent(), shard, seat, wanted));
            }
        }
        // Seats without a live tenant come first, and wait for nothing but room at their new node.
        waiting.sort_unstable();
        for (is_present, shard, seat, wanted) in waiting {
            let moving = self.seats().filter(|seat| self.is_moving(shard, *seat)).count();
            let is_moving = self.is_moving(shard, seat);
            let tenant = &mut self.shards[shard.0 as usize][seat.index()];
            let (incoming, outgoing) =
                (incoming.entry(wanted).or_default(), outgoing.entry(tenant.node).or_default());
            let is_busy =
                is_moving || moving >= MOST_IN_ONE_SHARD || *outgoing >= MOST_OUTGOING || *allowance == 0;
            if *incoming < MOST_INCOMING && !(is_present && is_busy) {
                tenant.successor = Some(wanted);
                *allowance -= usize::from(is_present);
                (*incoming, *outgoing, stepped) = (*incoming + 1, *outgoing + 1, true);
            }
        }
        stepped
    }

    fn remove_the_departed(&mut self, heard: &BTreeMap<NodeId, Progress>) -> bool {
        let in_seat = |(shard, seat): (ShardId, Seat)| {
            let tenant = &self.tenants(shard)[seat.index()];
            self.departing(shard, seat).chain([tenant.node]).chain(tenant.successor)
        };
        let named: BTreeSet<NodeId> = self.all_seats().flat_map(in_seat).collect();
        let has_departed = |node: &NodeId, standing: Standing| match standing {
            Standing::Leaving => heard.get(node).is_some_and(|progress| progress.is_empty),
            other => other == Standing::Dismissed,
        };
        let departed =
            self.standings.iter().filter(|(node, it)| !named.contains(node) && has_departed(node, **it));
        let departed: Vec<NodeId> = departed.map(|(&node, _)| node).collect();
        for node in &departed {
            self.standings.remove(node);
            self.former.extend(self.members.remove_entry(node));
        }
        let (excess, awaited) = (self.former.len().saturating_sub(FORMER_MEMBERS_KEPT), self.awaited());
        let forgotten = self.former.extract_if(..excess, |(node, _)| !awaited.contains_key(node));
        self.long_removed.extend(forgotten.map(|(_, member)| member.name));
        !departed.is_empty()
    }

    /// Of every member.
    pub fn shares(&self) -> BTreeMap<NodeId, Share> {
        let mut shares: BTreeMap<_, _> = self.members.keys().map(|&node| (node, Share::default())).collect();
        for (shard, seat) in self.all_seats() {
            let (node, wanted) =
                (self.tenants(shard)[seat.index()].node, self.wanted[seat.index()][shard.0 as usize]);
            shares.entry(node).or_default().seats += 1;
            let planned = (node != wanted).then_some((node, wanted));
            for (from, to) in self.departing(shard, seat).map(|from| (from, node)).chain(planned) {
                shares.entry(from).or_default().departing += 1;
                shares.entry(to).or_default().arriving += 1;
            }
        }
        shares
    }

    /// Whether every seat is where it ought to be, and nobody is on the way out.
    pub fn is_at_rest(&self) -> bool {
        self.standings.values().all(|standing| *standing == Standing::Lost)
            && self.all_seats().all(|(shard, seat)| {
                let is_placed =
                    self.tenants(shard)[seat.index()].node == self.wanted[seat.index()][shard.0 as usize];
                is_placed && !self.is_moving(shard, seat)
            })
    }
}
