//! Where a region's shards ought to be.
//!
//! Three wishes pull against each other: even shares, few moves, and few neighbours. A newcomer that took one
//! shard from everyone would have the first two, and would share shards with the whole cluster. So in a large
//! region only a handful of nodes give or take, just enough to keep everyone near the mean; and a taker picks
//! the shards whose other tenants it knows already. `journal/membership.md` has the numbers.

use std::collections::BTreeMap;

use trellis_mesh::NodeId;
use trellis_replica::Seat;

use crate::ClusterMap;

/// A node whose share is outside this part of the mean must give or take.
const TOLERATED: (f64, f64) = (0.75, 1.2);
/// Those that give or take end up inside this part.
const AIMED_AT: (f64, f64) = (0.85, 1.15);
/// In a region this small everyone is a neighbour anyway, so all shares are made equal.
const SMALL_REGION: usize = 6;

impl ClusterMap {
    pub(crate) fn plan(&mut self, seat: Seat) {
        let mut counts: BTreeMap<NodeId, usize> =
            self.active(seat).into_iter().map(|node| (node, 0)).collect();
        // A copy that is under way is not wasted.
        let holder = |tenants: &Vec<trellis_replica::Tenant>| {
            tenants[seat.index()].successor.unwrap_or(tenants[seat.index()].node)
        };
        let mut wanted: Vec<NodeId> = self.shards.iter().map(holder).collect();
        for node in &wanted {
            counts.entry(*node).and_modify(|count| *count += 1);
        }
        let quotas = quotas(&counts, wanted.len());

        // How many shards each node has to give. Those that are not active give all.
        let mut spare = vec![usize::MAX; usize::from(u16::MAX) + 1];
        for (node, count) in &counts {
            spare[usize::from(node.0)] = count.saturating_sub(quotas[node]);
        }
        for (&taker, &count) in &counts {
            self.take(seat, taker, quotas[&taker].saturating_sub(count), &mut wanted, &mut spare);
        }
        self.wanted[seat.index()] = wanted;
    }

    /// Gives `taker` so many spare shards, each time the one that brings it the fewest new neighbours.
    fn take(&self, seat: Seat, taker: NodeId, count: usize, wanted: &mut [NodeId], spare: &mut [usize]) {
        if count == 0 {
            return;
        }
        let others = |shard: usize| {
            let regions = self.seats().filter(move |&other| other != seat);
            regions.map(move |other| usize::from(self.wanted[other.index()][shard].0))
        };
        let mut known = vec![false; spare.len()];
        for shard in (0..wanted.len()).filter(|&shard| wanted[shard] == taker) {
            others(shard).for_each(|node| known[node] = true);
        }
        let mut on_offer: Vec<usize> = (0..wanted.len()).collect();
        for _ in 0..count {
            on_offer.retain(|&shard| spare[usize::from(wanted[shard].0)] > 0);
            // Of equals the last wins, so ranges are taken from their ends, and stay whole.
            let familiarity = |shard: &usize| others(*shard).filter(|&node| known[node]).count();
            let Some(shard) = on_offer.iter().copied().max_by_key(familiarity) else { return };
            spare[usize::from(wanted[shard].0)] -= 1;
            wanted[shard] = taker;
            others(shard).for_each(|node| known[node] = true);
        }
    }
}

/// How many of the `shards` each node should have, given how many it has. Some shards may have no node.
fn quotas(counts: &BTreeMap<NodeId, usize>, shards: usize) -> BTreeMap<NodeId, usize> {
    let mean = shards as f64 / counts.len() as f64;
    let band = |(low, high): (f64, f64)| {
        (mean * low).ceil().min(mean.floor())..=(mean * high).floor().max(mean.ceil())
    };
    let (tolerated, aimed_at) = (band(TOLERATED), band(AIMED_AT));

    let mut by_count: Vec<(usize, NodeId)> = counts.iter().map(|(&node, &count)| (count, node)).collect();
    by_count.sort_unstable();
    let (mut untouched, mut sharing): (Vec<_>, Vec<_>) = by_count
        .into_iter()
        .partition(|(count, _)| counts.len() > SMALL_REGION && tolerated.contains(&(*count as f64)));
    let mut pool = shards - untouched.iter().map(|(count, _)| count).sum::<usize>();
    while !untouched.is_empty() {
        let sharers = sharing.len() as f64;
        let next = if (pool as f64) < aimed_at.start() * sharers {
            untouched.len() - 1
        } else if pool as f64 > aimed_at.end() * sharers {
            0
        } else {
            break;
        };
        pool += untouched[next].0;
        sharing.push(untouched.remove(next));
    }

    // What does not divide stays with the fullest.
    sharing.sort_unstable_by_key(|&(count, node)| (std::cmp::Reverse(count), node));
    let share = |rank: usize| pool / sharing.len() + usize::from(rank < pool % sharing.len());
    let shared = sharing.iter().enumerate().map(|(rank, &(_, node))| (node, share(rank)));
    shared.chain(untouched.into_iter().map(|(count, node)| (node, count))).collect()
}
