//! What the replicas' stores must hold in the end.
//!
//! Answers show a missing outcome only if somebody happens to ask that replica for it, so the stores are read.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use trellis_lattice::Key;
use trellis_mesh::NodeId;
use trellis_replica::backup::{Item, export};
use trellis_replica::store::{Row, Store, Table};
use trellis_replica::{IdTimes, Outcome, RequestId, Seats, ShardId};
use trellis_storage::StoreError;

use super::TIME_TO_RECOVER;
use crate::dice::ms;
use crate::failure::{Checked, demand};
use crate::world::{World, store_failed};

/// About what an outcome takes besides its own bytes.
const OUTCOME_BYTES: usize = 80;

/// One shard at one node.
#[derive(Default)]
pub struct Stored {
    pub object_bytes: BTreeMap<Key, usize>,
    pub outcomes: BTreeMap<(Key, RequestId), Outcome>,
    /// The times of the ids whose outcomes may have been dropped, here or by the source of an object's copy.
    forgotten: BTreeMap<Key, IdTimes>,
}

impl Stored {
    fn has_forgotten(&self, (key, id): &(Key, RequestId)) -> bool {
        self.forgotten.get(key).is_some_and(|times| times.contains(id.unix_millis()))
    }

    pub fn bytes(&self) -> usize {
        let outcomes = self.outcomes.values().map(|outcome| OUTCOME_BYTES + outcome.bytes.len());
        self.object_bytes.values().copied().chain(outcomes).sum()
    }
}

impl World {
    /// Every replica has every outcome that has not expired, and they all have the same.
    pub(super) fn demand_equal_outcomes(&mut self) -> Checked {
        for shard in self.map.shard_ids() {
            let nodes: Vec<_> = self.map.tenants(shard).iter().map(|tenant| tenant.node).collect();
            let stores = nodes.iter().map(|node| self.stored(*node, shard)).collect::<Checked<Vec<_>>>()?;
            let horizon = self.unix_micros() / 1000 - self.shape.outcome_life.as_millis() as u64;
            let answered = self.clients.decided.iter().filter(|(key, _)| self.shard_of(key) == shard);
            let stored = stores
                .iter()
                .flat_map(|stored| stored.outcomes.keys())
                .filter(|(key, _)| self.clients.keys.contains(key));
            let receipt_of = |name: &(Key, RequestId)| {
                let mut copies = stores.iter().filter_map(|stored| stored.outcomes.get(name));
                copies.find(|it| trellis_lattice::round_of_receipt(&name.0, &it.bytes).is_some())
            };
            let is_kept = |name: &&(Key, RequestId)| {
                receipt_of(name).map_or(name.1.unix_millis(), |it| {
                    it.receipt_millis() + trellis_replica::receipts::LIFE_MILLIS
                }) > horizon
            };
            for name in answered.chain(stored).filter(is_kept) {
                let first = stores.iter().find_map(|it| it.outcomes.get(name));
                for (node, stored) in nodes.iter().zip(&stores) {
                    let own = stored.outcomes.get(name);
                    let has_expired = self.was_outlived_by_all_clocks(name.1)
                        && stored.has_forgotten(name)
                        && receipt_of(name).is_none();
                    if own.is_none() && has_expired {
                        continue;
                    }
                    demand!(own.is_some(), "a replica lacks an outcome", "n{}: {name:?}", node.0);
                    demand!(
                        own == first,
                        "replicas have different outcomes",
                        "n{}: {own:?}\n{first:?}",
                        node.0
                    );
                }
            }
            self.trace.counts.add("demand: outcomes equal", stores[0].outcomes.len() as u64);
        }
        Ok(())
    }

    /// Says whether the first shard had an outcome with this text.
    pub fn garble_rows(&mut self, node: NodeId, table: Table, text: &str) -> Checked<bool> {
        let Some(store) = self.machine(node).process().map(|it| &it.store) else { return Ok(false) };
        let mut rows = Vec::new();
        let mut garble = |key: &[u8], value: &[u8]| {
            let at = value.windows(text.len()).position(|it| it == text.as_bytes());
            let at = at.or((text == "*").then_some(1));
            let length = at.map(|at| if table == Table::Objects { 1 } else { at });
            rows.extend(length.map(|it| Row { table, key: key.to_vec(), value: Some(value[..it].to_vec()) }));
            ControlFlow::Continue(())
        };
        let (first, end) = (0u32.to_be_bytes(), 1u32.to_be_bytes());
        store.scan(table, &first..&end, false, &mut garble).map_err(store_failed)?;
        let is_any = !rows.is_empty();
        store.write(rows).map(|()| is_any).map_err(store_failed)
    }

    /// Has the node write the shard to its store, as a backup does. Says whether it did so in time.
    pub fn checkpoint(&mut self, node: NodeId, shard: ShardId) -> Checked<bool> {
        let next_generation =
            |world: &mut Self| world.with_host(node, shard, |host| host.next_generation(shard)).flatten();
        let (Some(generation), deadline) = (next_generation(self), self.now() + TIME_TO_RECOVER) else {
            return Ok(false);
        };
        while self.with_host(node, shard, |host| host.store_through(shard, generation)) != Some(true) {
            if next_generation(self).is_none() || self.now() >= deadline {
                return Ok(false);
            }
            self.run_for(ms(10))?;
        }
        Ok(true)
    }

    pub fn stored(&mut self, node: NodeId, shard: ShardId) -> Checked<Stored> {
        demand!(
            self.checkpoint(node, shard)?,
            "a checkpoint did not end",
            "n{}\n{}",
            node.0,
            self.describe_nodes()
        );
        let deadline = self.now() + TIME_TO_RECOVER;
        loop {
            match self.read_store(node, shard) {
                // The scrub may have yet to come to it.
                Err(StoreError::Damaged(_)) if self.now() < deadline => self.run_for(ms(500))?,
                read => return read.map_err(store_failed),
            }
        }
    }

    pub(super) fn read_store(&self, node: NodeId, shard: ShardId) -> Result<Stored, StoreError> {
        let process = self.machine(node).process().expect("the caller has seen it run");
        let mut stored = Stored::default();
        let exported = export(&process.store, shard, self.map.format.required, |item| {
            match item {
                Item::Object(key, head, _) => {
                    stored.forgotten.insert(key.clone(), head.forgotten);
                    let row =
                        process.store.get(Table::Objects, &[&shard.0.to_be_bytes(), key.as_bytes()].concat());
                    stored.object_bytes.insert(key, row.ok().flatten().map_or(0, |row| row.len()));
                }
                // Who was heard is no part of an outcome.
                Item::Outcome(key, kept) => {
                    stored
                        .outcomes
                        .insert((key, kept.outcome.id), Outcome { unheard: Seats::NONE, ..kept.outcome });
                }
                Item::Horizon(times) => stored.forgotten.values_mut().for_each(|it| it.join(&times)),
                _ => {}
            }
            ControlFlow::Continue(())
        });
        exported.map(|()| stored)
    }
}
