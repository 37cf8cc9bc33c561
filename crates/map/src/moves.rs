//! Moving seats to where the plan wants them. A move takes four changes of the map, each on a node's word:
//!
//! 1. The wanted node is named *successor*. It copies the shard, while the tenant serves it.
//! 2. It is ready, so it becomes the tenant, and the old one its *predecessor*.
//! 3. It has *settled*: it has made up for what it missed. Until then no other seat of the shard changes hands.
//! 4. The predecessor has handed over its edits, or is absent, and is let go. It erases its copy.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_mesh::NodeId;
use trellis_replica::{Seat, ShardId, ShardStatus};

use crate::{ClusterMap, Standing};

/// How many seats one node may be taking, and giving up, at a time.
const MOST_INCOMING: usize = 64;
const MOST_OUTGOING: usize = 128;
/// A seat with a successor does not lead, so most of a shard's seats must have none.
const MOST_IN_ONE_SHARD: usize = 2;
const FORMER_MEMBERS_KEPT: usize = 1024;

/// What one node says of its moves. Each shard comes with its tenant's `since`, so that old news does nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub ready: BTreeSet<(ShardId, u64)>,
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
            let (tenant, status) = (self.tenants(shard)[seat.index()], held.get(&shard));
            if tenant.successor == Some(node) && status.is_some_and(|status| status.ready) {
                progress.ready.insert((shard, tenant.since));
            }
            if tenant.node == node && self.is_settling(shard, seat) && status.is_some_and(|it| it.settled) {
                progress.settled.insert((shard, tenant.since));
            }
            if tenant.predecessor == Some(node) && status.is_none_or(|status| status.handed_over) {
                progress.handed_over.insert((shard, tenant.since));
            }
        }
        progress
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
        self.settling.get(&shard) == Some(&seat)
    }

    fn change_hands(&mut self, shard: ShardId, seat: Seat, heard: &BTreeMap<NodeId, Progress>) -> bool {
        let tenant = &mut self.shards[shard.0 as usize][seat.index()];
        let is_ready =
            |node: &NodeId| heard.get(node).is_some_and(|it| it.ready.contains(&(shard, tenant.since)));
        let Some(successor) = tenant.successor.filter(is_ready) else { return false };
        if *self.settling.entry(shard).or_insert(seat) != seat {
            return false;
        }
        (tenant.predecessor, tenant.successor) = (Some(tenant.node), None);
        (tenant.node, tenant.since) = (successor, self.epoch);
        true
    }

    fn finish_move(&mut self, shard: ShardId, seat: Seat, heard: &BTreeMap<NodeId, Progress>) -> bool {
        let tenant = self.tenants(shard)[seat.index()];
        let news = (shard, tenant.since);
        let settles = self.is_settling(shard, seat)
            && heard.get(&tenant.node).is_some_and(|it| it.settled.contains(&news));
        if settles {
            self.settling.remove(&shard);
        }
        let is_done = |node: NodeId| {
            self.standing(node).is_absent()
                || heard.get(&node).is_some_and(|it| it.handed_over.contains(&news))
        };
        let lets_go = !self.is_settling(shard, seat) && tenant.predecessor.is_some_and(is_done);
        if lets_go {
            self.shards[shard.0 as usize][seat.index()].predecessor = None;
        }
        settles || lets_go
    }

    fn begin_moves(&mut self, allowance: &mut usize) -> bool {
        let (mut incoming, mut outgoing) =
            (BTreeMap::<NodeId, usize>::new(), BTreeMap::<NodeId, usize>::new());
        let (mut waiting, mut stepped) = (Vec::new(), false);
        for (shard, seat) in
            self.shard_ids().flat_map(|shard| self.seats().map(move |seat| (shard, seat))).collect::<Vec<_>>()
        {
            let wanted = self.wanted[seat.index()][shard.0 as usize];
            let tenant = &mut self.shards[shard.0 as usize][seat.index()];
            stepped |= tenant.successor.take_if(|successor| *successor != wanted).is_some();
            let tenant = *tenant;
            let under_way = [
                tenant.successor.map(|to| (tenant.node, to)),
                tenant.predecessor.map(|from| (from, tenant.node)),
            ];
            for (from, to) in under_way.into_iter().flatten() {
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
            let tenants = &mut self.shards[shard.0 as usize];
            let moving = tenants.iter().filter(|it| it.successor.or(it.predecessor).is_some()).count();
            let tenant = &mut tenants[seat.index()];
            let (incoming, outgoing) =
                (incoming.entry(wanted).or_default(), outgoing.entry(tenant.node).or_default());
            let is_busy = tenant.predecessor.is_some()
                || moving >= MOST_IN_ONE_SHARD
                || *outgoing >= MOST_OUTGOING
                || *allowance == 0;
            if *incoming < MOST_INCOMING && !(is_present && is_busy) {
                tenant.successor = Some(wanted);
                *allowance -= usize::from(is_present);
                (*incoming, *outgoing, stepped) = (*incoming + 1, *outgoing + 1, true);
            }
        }
        stepped
    }

    fn remove_the_departed(&mut self, heard: &BTreeMap<NodeId, Progress>) -> bool {
        let named: BTreeSet<NodeId> = self.shard_ids().flat_map(|shard| self.parties(shard)).collect();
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
        self.former.drain(..self.former.len().saturating_sub(FORMER_MEMBERS_KEPT));
        !departed.is_empty()
    }

    /// Of every member.
    pub fn shares(&self) -> BTreeMap<NodeId, Share> {
        let mut shares: BTreeMap<_, _> = self.members.keys().map(|&node| (node, Share::default())).collect();
        for (shard, tenants) in self.shards.iter().enumerate() {
            for (tenant, wanted) in tenants.iter().zip(&self.wanted) {
                shares.entry(tenant.node).or_default().seats += 1;
                let planned = Some((tenant.node, wanted[shard])).filter(|(from, to)| from != to);
                for (from, to) in
                    planned.into_iter().chain(tenant.predecessor.map(|from| (from, tenant.node)))
                {
                    shares.entry(from).or_default().departing += 1;
                    shares.entry(to).or_default().arriving += 1;
                }
            }
        }
        shares
    }

    /// Whether every seat is where it ought to be, and nobody is on the way out.
    pub fn is_at_rest(&self) -> bool {
        self.standings.values().all(|standing| *standing == Standing::Lost)
            && self.shards.iter().enumerate().all(|(shard, tenants)| {
                let mut seats = tenants.iter().zip(&self.wanted);
                seats
                    .all(|(it, wanted)| it.node == wanted[shard] && it.successor.or(it.predecessor).is_none())
            })
    }
}
