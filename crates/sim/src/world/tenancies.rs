//! What moving seats excuses in a history, and no more.
//!
//! The checker knows nodes, and the promises are about replicas. A node that is let go from one shard is still
//! a replica of its others, and one that gets a seat back is a new replica under an old name.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_check::history::{Fault, History, Text};
use trellis_mesh::NodeId;
use trellis_replica::{ShardId, Tenant};

use super::World;

#[derive(Default)]
pub struct Tenancies {
    let_go: Vec<(ShardId, Fault)>,
    /// Who has had to give up a seat in which shard, and at which epoch.
    deposed: Vec<(NodeId, ShardId, u64)>,
    /// New tenants that have yet to be seen settled.
    heirs: Vec<(NodeId, ShardId)>,
    /// Returning tenants that have been seen settled, with the epoch of their return.
    settled_again: BTreeSet<(NodeId, ShardId, u64)>,
    /// Predecessors that had handed over when they stopped, though the map still named them.
    handed_over: BTreeSet<(NodeId, ShardId)>,
    /// A node's name, and one under which it has answered.
    other_names: BTreeSet<(Text, Text)>,
}

impl World {
    pub(super) fn note_tenant(&mut self, shard: ShardId, before: &Tenant, after: &Tenant) {
        if before.node != after.node {
            self.trace.counts.add("world: seats moved", 1);
            self.tenancies.deposed.push((before.node, shard, after.since));
            self.tenancies.heirs.push((after.node, shard));
            self.tenancies.handed_over.remove(&(before.node, shard));
        }
    }

    pub(super) fn note_handed_over(&mut self, node: NodeId) {
        let shards = self.statuses(node).flat_map(|it| it.shards).filter(|it| it.handed_over);
        let shards: Vec<_> = shards.map(|it| (node, it.shard)).collect();
        self.tenancies.handed_over.extend(shards);
    }

    pub(super) fn review_heirs(&mut self) {
        let mut heirs = std::mem::take(&mut self.tenancies.heirs);
        heirs.retain(|&(node, shard)| self.map.is_seated(node, shard) && !self.is_settled(node, shard));
        self.tenancies.heirs = heirs;
    }

    /// Whether the node has a seat in the shard and knows it. A new tenant passes requests on until it is settled.
    pub fn is_replica(&self, node: NodeId, shard: ShardId) -> bool {
        let since =
            |tenants: &[Tenant]| tenants.iter().find(|tenant| tenant.node == node).map(|tenant| tenant.since);
        let believed = self.machine(node).process().and_then(|process| since(process.map.tenants(shard)));
        // An old disk may bring back a map in which it has only just been given the seat. And with its base, a
        // store loses the note that its node had taken the seat up.
        let is_new = |tenant: &Tenant| tenant.node == node && tenant.succession.is_some();
        let is_new_by_own_map =
            self.machine(node).process().is_some_and(|process| process.map.tenants(shard).iter().any(is_new));
        believed.is_some()
            && believed == since(self.map.tenants(shard))
            && !self.tenancies.heirs.contains(&(node, shard))
            && !(is_new_by_own_map && (self.machine(node).has_forgotten || self.machine(node).has_lost_rows))
    }

    /// A new tenant is like a node with an old disk until it is settled.
    pub(super) fn has_unsettled_heir_besides(&self, node: NodeId) -> bool {
        self.tenancies.heirs.iter().any(|(heir, _)| *heir != node)
    }

    /// Whether a claim must hear from this node, or else name its region. Nobody can know of the edits that a node
    /// takes under an old map, which it got back with an old disk.
    pub fn answers_for(&self, node: NodeId, shard: ShardId) -> bool {
        let is_awaited = !self.tenancies.handed_over.contains(&(node, shard));
        let is_named =
            |tenant: &Tenant| tenant.node == node || is_awaited && tenant.predecessors.contains(&node);
        !self.machine(node).has_forgotten || self.map.tenants(shard).iter().any(is_named)
    }

    /// A node that the map no longer names is no replica of that shard. Its edits are owed only a merge in the end.
    pub fn note_edits_away(&mut self, node: NodeId, shard: ShardId, since: Duration) {
        let (since_us, at_us) = (since.as_micros() as u64, self.now().as_micros() as u64);
        let away = Fault::DiskAway { node: self.shape.name_of(node).into(), since_us, at_us };
        self.tenancies.let_go.push((shard, away));
    }

    /// A node that gets a seat back has erased its copy, so until it is first settled it goes by another name.
    pub fn name_replica(&mut self, node: NodeId, shard: ShardId) -> Text {
        let (name, machine): (Text, _) = (self.shape.name_of(node).into(), self.machine(node));
        let map = machine.process().map_or(&machine.map, |process| &process.map);
        let since = map.tenants(shard).iter().find(|tenant| tenant.node == node).map(|tenant| tenant.since);
        let deposed = self.tenancies.deposed.iter().find(|(who, of, _)| (*who, *of) == (node, shard));
        let Some(epoch) = since.filter(|since| deposed.is_some_and(|(.., at)| at < since)) else {
            return name;
        };
        if self.is_settled(node, shard) {
            self.tenancies.settled_again.insert((node, shard, epoch));
        }
        if self.tenancies.settled_again.contains(&(node, shard, epoch)) {
            return name;
        }
        let other: Text = format!("{name} since map {epoch}").into();
        self.tenancies.other_names.insert((name, other.clone()));
        other
    }

    /// The faults that bear on one shard, or on any.
    pub fn faults_of(&self, shard: Option<ShardId>) -> Vec<Fault> {
        let let_go = self.tenancies.let_go.iter().filter(|(of, _)| shard.is_none_or(|shard| shard == *of));
        let faults = self.history.faults.iter().chain(let_go.map(|(_, fault)| fault));
        let mut all: Vec<_> = faults.clone().cloned().collect();
        for (name, other) in &self.tenancies.other_names {
            for mut fault in faults.clone().cloned() {
                if let Fault::DiskLost { node, .. }
                | Fault::DiskDamaged { node, .. }
                | Fault::CopiesDestroyed { node, .. }
                | Fault::DiskAway { node, .. } = &mut fault
                    && node == name
                {
                    *node = other.clone();
                    all.push(fault);
                }
            }
        }
        all
    }

    /// The whole history first. Then each shard's by itself, if another's let-go node excused too much there.
    pub fn histories(&self) -> Vec<History> {
        let is_over_excused = |shard: &ShardId| self.tenancies.let_go.iter().any(|(of, _)| of != shard);
        let parts = self.map.shard_ids().filter(is_over_excused).map(Some);
        let history_of = |shard: Option<ShardId>| {
            let shard_of = |list: &str| ShardId(trellis_api::shard_of(list, self.shape.shards as u32));
            let attempts = self.history.attempts.iter();
            let attempts = attempts.filter(|it| shard.is_none_or(|shard| shard == shard_of(&it.list)));
            let (setup, faults) = (self.history.setup.clone(), self.faults_of(shard));
            History { setup, attempts: attempts.cloned().collect(), faults, ..History::default() }
        };
        [None].into_iter().chain(parts).map(history_of).collect()
    }
}
