//! The operator of a shard that has stopped because a disk which shows harm and others that have restarted are a majority.
//!
//! The replicas cannot know that those others are no old copies: see `journal/waiting-beside-one-harmed-disk.md`. The world
//! speaks only if it knows of that harm by itself, so a replica that doubts a sound disk fails its seed.

use trellis_mesh::NodeId;
use trellis_replica::{ShardId, ShardStatus, Tenant};

use crate::world::World;

impl World {
    pub(super) fn doubts_restarted_disks(&self, shard: ShardId) -> bool {
        let tenants = self.map.tenants(shard);
        let statuses = || tenants.iter().filter_map(|it| Some((it, self.shard_status(it.node, shard)?)));
        let shows_true_harm = |(tenant, it): (&Tenant, ShardStatus)| {
            let was_harmed = |node: &NodeId| self.is_harmed(*node, shard) || self.is_gone(*node);
            (it.has_forgotten || it.has_lost_entries)
                && tenant.predecessors.iter().chain([&tenant.node]).any(was_harmed)
        };
        // One that has rejoined may still wait for an entry that no log has any more.
        let unsettled = statuses().filter(|(_, it)| !it.settled).count();
        let has_all_back = statuses().all(|(_, it)| it.rejoined || it.has_forgotten);
        (self.outages.contains(&shard) || has_all_back && unsettled >= self.shape.majority())
            && statuses().filter(|(_, it)| it.stalled).count() == tenants.len()
            && statuses().any(shows_true_harm)
    }

    /// Whether too few replicas of such a shard have settled or could take a true word.
    pub(super) fn doubts_despite_words(&self) -> bool {
        let are_enough = |shard: ShardId| {
            let could_count = |&&Tenant { node, .. }: &&Tenant| {
                self.is_settled(node, shard)
                    || self.is_word_true(node) && self.shards_awaiting_word(node).any(|it| it == shard)
            };
            self.map.tenants(shard).iter().filter(could_count).count() >= self.shape.majority()
        };
        self.map.shard_ids().any(|shard| self.doubts_restarted_disks(shard) && !are_enough(shard))
    }

    pub(crate) fn vouch_beside_a_harmed_disk(&mut self) {
        for node in self.shape.nodes() {
            if self.shards_awaiting_word(node).any(|shard| self.doubts_restarted_disks(shard)) {
                self.trace.counts.add("world: words beside a harmed disk", 1);
                self.vouch_for(node);
            }
        }
    }
}
