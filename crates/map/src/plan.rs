//! Where a region's shards ought to be.
//!
//! Three wishes pull against each other: even shares, few moves, and few neighbours. A newcomer that took one
//! shard from everyone would have the first two, and would share shards with the whole cluster. So in a large
//! region only a handful of nodes give or take, just enough to keep everyone near the mean. The same history
//! gives the same layout in every region. `journal/membership.md` has the numbers.

use std::collections::BTreeMap;
use std::iter::repeat_n;

use trellis_mesh::NodeId;
use trellis_replica::{Seat, Tenant};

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
        let holder =
            |tenants: &Vec<Tenant>| tenants[seat.index()].successor.unwrap_or(tenants[seat.index()].node);
        let mut wanted: Vec<NodeId> = self.shards.iter().map(holder).collect();
        for node in &wanted {
            counts.entry(*node).and_modify(|count| *count += 1);
        }
        let quotas = quotas(&counts, wanted.len());

        // Givers part with their last shards, and takers take those in order, so ranges stay mostly whole.
        let lacking =
            |(&node, &count): (&NodeId, &usize)| repeat_n(node, quotas[&node].saturating_sub(count));
        let mut takers: Vec<NodeId> = counts.iter().flat_map(lacking).collect();
        for holder in wanted.iter_mut().rev() {
            let count = counts.get_mut(holder);
            if count.as_ref().is_none_or(|count| **count > quotas[holder]) {
                count.into_iter().for_each(|count| *count -= 1);
                *holder = takers.pop().expect("the quotas add up to the shards");
            }
        }
        self.wanted[seat.index()] = wanted;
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
