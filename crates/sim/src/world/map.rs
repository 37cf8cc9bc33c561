//! The cluster map: how it is changed, and how each node learns of a change in its own time.
//!
//! Every step is the real map's. What a node does around it is restated here: reports reach the leader of the map's
//! shard only over links that are not cut, and count for two seconds, so it also acts on news that is no longer
//! true. Only that leader writes a new map, and a node gets it from a peer in reach.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use trellis_format::Formats;
use trellis_map::{Change, ClusterMap, Progress, Refusal, Silences};
use trellis_mesh::NodeId;
use trellis_replica::ShardId;

use super::process::Input;
use super::{Event, World};
use crate::dice::ms;

const REPORT_LIFE: Duration = ms(2000);

const PROBE_EVERY: Duration = ms(300);

/// What the node that writes the maps keeps in memory.
#[derive(Default)]
pub struct Controller {
    /// What each node last said of its moves, and when.
    reports: BTreeMap<NodeId, (Duration, Progress)>,
    /// Whose record of silent nodes this is.
    silences: Option<(NodeId, Silences)>,
    next_probe: Duration,
}

impl World {
    /// The node that may write the next map.
    pub fn map_controller(&self) -> Option<NodeId> {
        let shard = ShardId(trellis_api::shard_of("map", self.shape.shards as u32));
        let nodes =
            self.shape.nodes().filter(|node| self.is_awake(*node) && self.machine(*node).twin_of.is_none());
        let statuses = nodes.filter_map(|node| Some((self.own_status(node, shard)?, node)));
        let leaders = statuses.filter(|(it, _)| it.ordering && it.seat.is_some() && it.leader == it.seat);
        leaders.max_by_key(|(status, _)| status.term).map(|(_, node)| node)
    }

    pub(super) fn is_awake(&self, node: NodeId) -> bool {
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

    /// Takes the cluster to the newest format.
    pub fn finalise(&mut self) {
        let newest = Formats::SUPPORTED.newest;
        for change in [Change::RequireFormat(newest), Change::WriteFormat(newest)] {
            self.change_map(&change).expect("every build supports it");
        }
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
                heard.entry(successor).or_default().ready.insert((shard, since), Default::default());
            }
        }
        self.advance_map(&heard);
        self.shape.nodes().for_each(|node| self.send_map(node, self.map.clone()));
    }

    /// One round of the nodes' reports, the controller's work and gossip.
    pub(super) fn review_map(&mut self) {
        let needs_correction = |node: &NodeId| self.correction(*node, &self.map).is_some();
        let has_no_disk = |node: &NodeId| {
            let machine = self.machine(*node);
            machine.is_vacant && machine.life > 0 && !self.map.destroyed.contains(node)
        };
        let astray: Vec<_> = self.shape.nodes().filter(needs_correction).collect();
        let diskless: Vec<_> = self.shape.nodes().filter(has_no_disk).collect();
        let is_quiet = self.map.is_finished() && astray.is_empty() && diskless.is_empty();
        if (!is_quiet || self.shape.replace_after.is_some())
            && let Some(controller) = self.map_controller()
        {
            for node in astray {
                if let Some(change) =
                    self.correction(node, &self.machine(node).map).filter(|_| self.answers(node, controller))
                {
                    self.trace.counts.add("world: nodes that corrected the map", 1);
                    self.change_map(&change).expect("a node may always say where it is");
                }
            }
            // In time the operator says that the disk of a replaced machine is gone.
            for node in diskless {
                if self.dice.chance(0.1) {
                    let _ = self.change_map(&Change::Dismiss { node, destroyed: true });
                }
            }
            self.probe_the_silent(controller);
            let heard = self.hear_reports(controller);
            self.advance_map(&heard);
        }
        self.gossip();
    }

    fn correction(&self, node: NodeId, map: &ClusterMap) -> Option<Change> {
        let machine = self.machine(node);
        machine
            .process()
            .filter(|_| machine.twin_of.is_none())
            .and_then(|_| map.correction(node, &machine.intent.me))
    }

    /// From now on no node is replaced unasked.
    pub fn stop_replacing(&mut self) {
        self.controller.next_probe = Duration::MAX;
    }

    fn probe_the_silent(&mut self, controller: NodeId) {
        let now = self.now();
        let Some(replace_after) = self.shape.replace_after.filter(|_| now >= self.controller.next_probe)
        else {
            return;
        };
        let present = self.shape.nodes().filter(|node| !self.map.standing(*node).is_absent());
        let (answering, silent) = present.partition(|node| self.answers(*node, controller));
        self.controller.next_probe = now + PROBE_EVERY;
        self.controller.silences.take_if(|(owner, _)| *owner != controller);
        let (_, silences) =
            self.controller.silences.get_or_insert_with(|| (controller, Silences::new(replace_after)));
        for node in silences.probed(&self.map, now, &silent, &answering) {
            let is_lost = self.change_map(&Change::Lose(node)).is_ok();
            self.trace.counts.add("world: nodes lost", is_lost.into());
        }
    }

    fn hear_reports(&mut self, controller: NodeId) -> BTreeMap<NodeId, Progress> {
        let now = self.now();
        for node in self.shape.nodes() {
            if self.dice.chance(0.5)
                && self.answers(node, controller)
                && let Some(process) = self.machine(node).process()
            {
                let progress = process.map.progress_of(node, &process.held_shards());
                self.controller
                    .reports
                    .extend((progress != Progress::default()).then_some((node, (now, progress))));
            }
        }
        self.controller.reports.retain(|_, (at, _)| now < *at + REPORT_LIFE);
        self.controller.reports.iter().map(|(node, (_, progress))| (*node, progress.clone())).collect()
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
        self.make_room_for_new_numbers();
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
            if machine.map.epoch == self.map.epoch
                || machine.twin_of.is_some()
                || machine.map_due > self.now()
                || !self.is_awake(node)
            {
                continue;
            }
            let peers = self.shape.nodes().filter(|peer| self.answers(*peer, node));
            let stored = (self.map_controller() == Some(node)).then_some(&self.map);
            let maps = peers.map(|peer| &self.machine(peer).map).chain(stored);
            if let Some(map) = maps.filter(|map| map.epoch > machine.map.epoch).max_by_key(|map| map.epoch) {
                self.send_map(node, map.clone());
            }
        }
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
