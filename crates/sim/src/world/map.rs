//! The cluster map: how it is changed, and how each node learns of a change in its own time.
//!
//! Every step is the real map's. What a node does around it is restated here: reports reach the leader of the map's
//! shard only over links that are not cut, and count for two seconds, so it also acts on news that is no longer
//! true. Only that leader writes a new map, and a node gets it from a peer in reach.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use trellis_map::{Change, ClusterMap, Member, Progress, Refusal, Standing};
use trellis_mesh::NodeId;
use trellis_replica::ShardId;

use super::machine::Machine;
use super::process::Input;
use super::troubles::MAX_NODES;
use super::{Event, World};
use crate::dice::ms;
use crate::failure::Checked;
use crate::shape::{REGIONS, Shape};

const REPORT_LIFE: Duration = ms(2000);

/// What each node last said of its moves, and when.
pub type Reports = BTreeMap<NodeId, (Duration, Progress)>;

pub fn founding_map(shape: &Shape) -> ClusterMap {
    let founders: Vec<_> = shape.founders().map(|node| member(shape, node)).collect();
    ClusterMap::found(&founders, shape.shards as u32)
}

fn member(shape: &Shape, node: NodeId) -> Member {
    let (name, region) = (shape.name_of(node), REGIONS[shape.region_of(node)].into());
    let [http, grpc, peer] = [1, 2, 3].map(|port| format!("{name}:{port}"));
    Member { name, region, http, grpc, peer }
}

impl World {
    /// The node that may write the next map.
    pub fn map_controller(&self) -> Option<NodeId> {
        let shard = ShardId(trellis_api::shard_of("map", self.shape.shards as u32));
        let orders = |node: &NodeId| self.shard_status(*node, shard).is_some_and(|status| status.ordering);
        self.leader_of(shard).filter(|node| self.is_awake(*node)).filter(orders)
    }

    fn is_awake(&self, node: NodeId) -> bool {
        self.is_running(node) && !self.troubles.is_paused(node)
    }

    /// Whether `other` would answer `node`, directly or by way of a third.
    pub fn answers(&self, other: NodeId, node: NodeId) -> bool {
        let are_linked =
            |a, b| self.is_awake(a) && self.is_awake(b) && !self.is_cut(a, b) && !self.is_cut(b, a);
        are_linked(node, other)
            || self.shape.nodes().any(|relay| are_linked(node, relay) && are_linked(relay, other))
    }

    /// Writes a map with this change, whether or not any node could.
    pub fn change_map(&mut self, change: &Change) -> Result<(), Refusal> {
        let mut next = self.map.draft();
        if next.apply(change)? {
            self.trace.event(self.now(), || format!("OPERATOR {change:?}"));
            self.publish(next);
        }
        Ok(())
    }

    /// Starts one more machine in this region, if there is room for it.
    pub fn join(&mut self, region: usize) -> Checked<Option<NodeId>> {
        if self.machines.len() == MAX_NODES || self.shape.regions == 1 {
            return Ok(None);
        }
        let node = NodeId(self.machines.len() as u16);
        self.shape.joined.push(region);
        self.machines.push(Machine::new(self.dice.number(), self.map.clone()));
        self.change_map(&Change::Join(member(&self.shape, node))).expect("its name and address are new");
        self.machine_mut(node).map = self.map.clone();
        self.history.setup.no_replica_excused = true;
        self.start(node)?;
        Ok(Some(node))
    }

    /// Names the successors that the plan wants. With `seat_them`, acts as if each had said that it has its copy,
    /// and had lost that since. Every running node hears of it, even behind a cut.
    pub fn hurry_moves(&mut self, seat_them: bool) {
        self.advance_map(&BTreeMap::new());
        let mut heard = BTreeMap::<NodeId, Progress>::new();
        for shard in self.map.shard_ids().filter(|_| seat_them) {
            for (successor, since) in
                self.map.tenants(shard).iter().filter_map(|it| Some((it.successor?, it.since)))
            {
                heard.entry(successor).or_default().ready.insert((shard, since), trellis_replica::Origin(0));
            }
        }
        self.advance_map(&heard);
        self.shape.nodes().for_each(|node| self.send_map(node, self.map.clone()));
    }

    /// One round of the nodes' reports, the controller's work and gossip.
    pub(super) fn review_map(&mut self) {
        let is_lost = |node: &NodeId| self.map.standing(*node) == Standing::Lost;
        let lost: Vec<_> = self.shape.nodes().filter(is_lost).collect();
        if (!self.map.is_finished() || !lost.is_empty())
            && let Some(controller) = self.map_controller()
        {
            for node in lost {
                if self.machine(node).map.standing(node) == Standing::Lost && self.answers(node, controller) {
                    self.trace.counts.add("world: lost nodes that returned", 1);
                    self.change_map(&Change::Return(node)).expect("a member may always return");
                }
            }
            let heard = self.hear_reports(controller);
            self.advance_map(&heard);
        }
        self.gossip();
    }

    fn hear_reports(&mut self, controller: NodeId) -> BTreeMap<NodeId, Progress> {
        let now = self.now();
        for node in self.shape.nodes() {
            if self.dice.chance(0.5)
                && self.answers(node, controller)
                && let Some(process) = self.machine(node).process()
            {
                let progress = process.map.progress_of(node, &process.held_shards());
                self.reports.extend((progress != Progress::default()).then_some((node, (now, progress))));
            }
        }
        self.reports.retain(|_, (at, _)| now < *at + REPORT_LIFE);
        self.reports.iter().map(|(node, (_, progress))| (*node, progress.clone())).collect()
    }

    fn advance_map(&mut self, heard: &BTreeMap<NodeId, Progress>) {
        let mut next = self.map.draft();
        if next.advance(heard, &mut { usize::MAX }) {
            self.publish(next);
        }
    }

    fn publish(&mut self, next: ClusterMap) {
        let controller = self.map_controller();
        let old = std::mem::replace(&mut self.map, Rc::new(next));
        for shard in old.shard_ids() {
            for (before, after) in old.tenants(shard).iter().zip(self.map.clone().tenants(shard)) {
                if before != after {
                    self.trace
                        .event(self.now(), || format!("map {}: shard {} {after:?}", self.map.epoch, shard.0));
                    self.note_tenant(shard, before, after);
                }
            }
        }
        if let Some(controller) = controller {
            self.learn_map(controller, self.map.clone());
        }
        self.gossip();
    }

    /// The controller reads the latest map from its register. Anybody else needs a peer that is ahead.
    pub(super) fn gossip(&mut self) {
        for node in self.shape.nodes() {
            let machine = self.machine(node);
            if machine.map.epoch == self.map.epoch || machine.map_due > self.now() || !self.is_awake(node) {
                continue;
            }
            let peers = self.shape.nodes().filter(|peer| self.answers(*peer, node));
            let stored = (self.map_controller() == Some(node) || self.is_map_stranded()).then_some(&self.map);
            let maps = peers.map(|peer| &self.machine(peer).map).chain(stored);
            if let Some(map) = maps.filter(|map| map.epoch > machine.map.epoch).max_by_key(|map| map.epoch) {
                self.send_map(node, map.clone());
            }
        }
    }

    /// Only the register has the latest map, and whichever node next leads its shard will find it there.
    fn is_map_stranded(&self) -> bool {
        let has_it = |node: NodeId| self.machine(node).map.epoch == self.map.epoch && self.is_running(node);
        self.troubles.is_empty() && !self.shape.nodes().any(has_it)
    }

    fn send_map(&mut self, node: NodeId, map: Rc<ClusterMap>) {
        let delay = self.dice.span(ms(5), self.map_delay);
        self.machine_mut(node).map_due = self.now() + delay;
        self.agenda.after(delay, Event::Map(node, map));
    }

    pub(super) fn learn_map(&mut self, node: NodeId, map: Rc<ClusterMap>) {
        if self.is_running(node) && map.epoch > self.machine(node).map.epoch {
            self.trace.event(self.now(), || format!("n{} learns map {}", node.0, map.epoch));
            self.machine_mut(node).map = map.clone();
            self.give(node, Input::Map(map));
        }
    }
}
