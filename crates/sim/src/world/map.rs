//! The cluster map, and an operator who moves seats by its rules. Each node learns of a change in its own time.

use std::rc::Rc;
use std::time::Duration;

use trellis_mesh::NodeId;
use trellis_replica::{ShardId, Tenant};

use super::process::Input;
use super::{Event, World};
use crate::dice::ms;
use crate::shape::Shape;

#[derive(Clone, Debug)]
pub struct Map {
    pub epoch: u64,
    /// By shard, then by seat.
    tenants: Vec<Vec<Tenant>>,
    pub destroyed: Vec<NodeId>,
    /// Who has had to give up a seat in which shard.
    deposed: Vec<(NodeId, ShardId)>,
}

impl Map {
    pub fn founding(shape: &Shape) -> Self {
        let founder = |shard: usize, region| {
            Tenant::founder(NodeId((region + shard % shape.nodes_per_region * shape.regions) as u16))
        };
        let seats = |shard| (0..shape.regions).map(|region| founder(shard, region)).collect();
        Self {
            epoch: 0,
            tenants: (0..shape.shards).map(seats).collect(),
            destroyed: Vec::new(),
            deposed: Vec::new(),
        }
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.tenants.len() as u32).map(ShardId)
    }

    pub fn tenants(&self, shard: ShardId) -> &[Tenant] {
        &self.tenants[shard.0 as usize]
    }

    pub fn is_moving(&self) -> bool {
        self.shards().any(|shard| self.is_moving_in(shard))
    }

    pub fn is_moving_in(&self, shard: ShardId) -> bool {
        self.tenants(shard).iter().any(|tenant| tenant.successor.or(tenant.predecessor).is_some())
    }

    /// Since when the node has had a seat in this shard, if it once had to give that up.
    pub fn epoch_of_return(&self, node: NodeId, shard: ShardId) -> Option<u64> {
        let tenant = self.tenants(shard).iter().find(|tenant| tenant.node == node)?;
        self.deposed.contains(&(node, shard)).then_some(tenant.since)
    }

    /// Whether a claim must hear from this node, or else name its region. A successor is no replica yet.
    pub fn answers_for(&self, node: NodeId, shard: ShardId) -> bool {
        self.tenants(shard).iter().any(|tenant| tenant.node == node || tenant.predecessor == Some(node))
    }

    /// The tenants, successors and predecessors of a shard.
    fn parties(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        self.tenants(shard).iter().flat_map(|it| [Some(it.node), it.successor, it.predecessor]).flatten()
    }

    /// Those that share a shard with `node`, by the map or because it still `holds` a copy.
    pub fn neighbours(&self, node: NodeId, holds: &[ShardId]) -> Vec<NodeId> {
        let is_shared = |shard: &ShardId| holds.contains(shard) || self.parties(*shard).any(|it| it == node);
        let mut neighbours: Vec<_> =
            self.shards().filter(is_shared).flat_map(|it| self.parties(it)).collect();
        neighbours.sort();
        neighbours.dedup();
        neighbours
    }
}

impl World {
    /// Names the region's other node as the successor of a seat. `review_moves` does the rest.
    pub fn begin_move(&mut self, shard: ShardId, seat: usize) -> bool {
        let Some(other) = self.other_node_for(shard, seat) else { return false };
        self.publish(|map| map.tenants[shard.0 as usize][seat].successor = Some(other));
        true
    }

    /// Gives all the seats of a node that does not answer to the other in its region, which has no copy.
    pub fn replace(&mut self, node: NodeId, destroyed: bool) -> bool {
        let seat = self.shape.region_of(node);
        let held = self.map.shards().filter(|shard| self.map.tenants(*shard)[seat].node == node);
        let heirs: Option<Vec<_>> =
            held.map(|shard| Some((shard, self.other_node_for(shard, seat)?))).collect();
        let Some(heirs) = heirs.filter(|heirs| !heirs.is_empty()) else { return false };
        self.forgetful = Some(heirs[0].1);
        let predecessor = (!destroyed).then_some(node);
        self.publish(|map| {
            for (shard, node) in heirs {
                map.tenants[shard.0 as usize][seat] =
                    Tenant { node, since: map.epoch, successor: None, predecessor };
            }
            if destroyed {
                map.destroyed.push(node);
                let tenants = map.tenants.iter_mut().flatten();
                tenants.for_each(|tenant| tenant.predecessor = tenant.predecessor.filter(|it| *it != node));
            }
        });
        true
    }

    fn other_node_for(&self, shard: ShardId, seat: usize) -> Option<NodeId> {
        let tenant = self.map.tenants(shard)[seat];
        let is_free = tenant.successor.is_none() && tenant.predecessor.is_none();
        self.shape
            .nodes_in(seat)
            .find(|node| is_free && *node != tenant.node && !self.map.destroyed.contains(node))
    }

    /// Takes the next step of one move that is ready for it.
    pub(super) fn review_moves(&mut self) {
        let seats = self.shape.regions;
        for (shard, seat) in self.map.shards().flat_map(|shard| (0..seats).map(move |seat| (shard, seat))) {
            let tenant = self.map.tenants(shard)[seat];
            let next = match (tenant.successor, tenant.predecessor) {
                (Some(node), _) if self.map.destroyed.contains(&node) => Tenant { successor: None, ..tenant },
                (Some(node), _) if self.forgetful.is_none() && self.has_copy(node, shard) => {
                    self.forgetful = Some(node);
                    self.trace.counts.add("world: seats moved", 1);
                    Tenant {
                        node,
                        since: self.map.epoch + 1,
                        successor: None,
                        predecessor: Some(tenant.node),
                    }
                }
                (None, Some(old))
                    if self.is_settled(tenant.node, shard) && self.has_handed_over(old, shard) =>
                {
                    Tenant { predecessor: None, ..tenant }
                }
                (None, Some(old))
                    if self.is_settled(tenant.node, shard)
                        && !self.is_running(old)
                        && self.dice.chance(0.1) =>
                {
                    self.trace.counts.add("world: dead predecessors let go", 1);
                    self.note_edits_away(old, shard, Duration::ZERO);
                    Tenant { predecessor: None, ..tenant }
                }
                _ => continue,
            };
            return self.publish(|map| map.tenants[shard.0 as usize][seat] = next);
        }
    }

    fn publish(&mut self, change: impl FnOnce(&mut Map)) {
        let mut map = Map { epoch: self.map.epoch + 1, ..Map::clone(&self.map) };
        change(&mut map);
        for shard in map.shards() {
            for (new, _) in
                map.tenants(shard).iter().zip(self.map.tenants(shard)).filter(|(new, old)| new != old)
            {
                self.trace.event(self.now(), || format!("map {}: shard {} {new:?}", map.epoch, shard.0));
            }
        }
        for shard in map.shards() {
            let changes = self.map.tenants(shard).iter().zip(&map.tenants[shard.0 as usize]);
            map.deposed
                .extend(changes.filter(|(old, new)| old.node != new.node).map(|(old, _)| (old.node, shard)));
        }
        self.map = Rc::new(map);
        self.shape.nodes().for_each(|node| self.send_map(node));
    }

    pub(super) fn send_map(&mut self, node: NodeId) {
        let delay = self.dice.span(ms(5), self.map_delay);
        self.agenda.after(delay, Event::Map(node, self.map.clone()));
    }

    pub(super) fn learn_map(&mut self, node: NodeId, map: Rc<Map>) {
        if self.is_running(node) && map.epoch > self.machine(node).map.epoch {
            self.trace.event(self.now(), || format!("n{} learns map {}", node.0, map.epoch));
            self.machine_mut(node).map = map.clone();
            self.give(node, Input::Map(map));
        }
    }
}
