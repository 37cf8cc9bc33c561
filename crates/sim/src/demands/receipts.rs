//! An accepted loss takes no receipt that is whole on some disk, and gives no outcome's position to another operation.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use trellis_format::FORMAT_6;
use trellis_lattice::{Key, round_of_receipt};
use trellis_mesh::NodeId;
use trellis_replica::store::{Store, Table};
use trellis_replica::{Outcome, ShardId};

use crate::failure::{Checked, demand};
use crate::world::{World, store_failed};

pub(super) type Outcomes = Vec<(Key, Outcome)>;

impl World {
    /// None before format 6, which is the first to keep them.
    pub(super) fn outcomes_before_a_loss(&mut self, node: NodeId, shard: ShardId) -> Checked<Outcomes> {
        if self.machine(node).process().is_none_or(|it| it.map.format.written < FORMAT_6) {
            return Ok(Vec::new());
        }
        Ok(self.stored(node, shard)?.outcomes.into_iter().map(|((key, _), it)| (key, it)).collect())
    }

    /// Keeps the receipts that some replica's store can still read.
    pub(super) fn keep_whole_receipts(
        &self,
        shard: ShardId,
        replicas: &[NodeId],
        all: &mut Outcomes,
    ) -> Checked {
        let (first, end, mut rows) = (shard.0.to_be_bytes(), (shard.0 + 1).to_be_bytes(), BTreeSet::new());
        for process in replicas.iter().filter_map(|node| self.machine(*node).process()) {
            let mut note = |row_key: &[u8], _: &[u8]| {
                rows.insert(row_key.to_vec());
                ControlFlow::Continue(())
            };
            process.store.scan_remains(Table::Outcomes, &first..&end, &mut note).map_err(store_failed)?;
        }
        all.retain(|(key, it)| {
            let length = (key.as_bytes().len() as u16).to_be_bytes();
            let row_key = [&first[..], &length, key.as_bytes(), &it.position.to_be_bytes()].concat();
            round_of_receipt(key, &it.bytes).is_some() && rows.contains(&row_key)
        });
        Ok(())
    }

    /// What a backup would have of each replica has them all, and no round twice.
    pub(super) fn demand_receipts(&mut self, shard: ShardId, replicas: &[NodeId], due: &Outcomes) -> Checked {
        for &node in replicas.iter().filter(|_| !due.is_empty()) {
            let (stored, mut rounds) = (self.stored(node, shard)?.outcomes, BTreeSet::new());
            for (key, receipt) in due {
                let own = stored.get(&(key.clone(), receipt.id));
                demand!(
                    own == Some(receipt),
                    "a whole receipt was given up",
                    "n{}: {key:?} {receipt:?}",
                    node.0
                );
            }
            for ((key, _), outcome) in &stored {
                let is_new = round_of_receipt(key, &outcome.bytes).is_none_or(|it| rounds.insert((key, it)));
                demand!(is_new, "a round has two receipts", "n{}: {key:?} {outcome:?}", node.0);
            }
        }
        self.trace.counts.add("demand: receipts outlived a loss", due.len() as u64);
        Ok(())
    }
}
