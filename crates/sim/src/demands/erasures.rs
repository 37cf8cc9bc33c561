//! Once every list is erased, no byte of any node's disk has the name of an item, a field or a shopper.

use trellis_api::EraseRequest;
use trellis_api::request::Call;
use trellis_lattice::list;
use trellis_mesh::NodeId;
use trellis_replica::Answer;
use trellis_storage::Disk;

use super::{LOOK_EVERY, TIME_TO_RECOVER};
use crate::dice::ms;
use crate::failure::{Checked, demand};
use crate::world::{World, store_failed};

/// Of what the workload and the examiner write.
const TEXTS: [&str; 5] = ["crowded-", "title", "probe", "examiner", "all-"];

impl World {
    pub fn demand_that_erased_text_goes(&mut self) -> Checked {
        let deadline = self.now() + TIME_TO_RECOVER * 4;
        for key in self.clients.keys.clone().iter().filter(|key| key.kind() == Some(list::KIND)) {
            let id = self.id_aged(-self.misled.seconds_ahead_of(self.unix_micros())).to_string();
            let erase = Call::Erase(EraseRequest { list: key.name().into(), id, ..Default::default() });
            loop {
                let node = self.dice.one_of(&self.replicas_of(key));
                let ticket = self.call(node, &erase);
                let answer = self.await_answer(ticket)?;
                if matches!(answer, Answer::Decided { .. }) {
                    break;
                }
                demand!(self.now() < deadline, "a healed cluster did not erase", "{answer:?}");
                self.run_for(LOOK_EVERY)?;
            }
        }
        let nodes: Vec<_> =
            self.shape.nodes().filter(|node| self.is_running(*node) && !self.is_gone(*node)).collect();
        self.demand_absence(&nodes, &TEXTS)
    }

    /// The nodes get the checkpoints, rewrites and renewals that they would have within the hour.
    pub fn demand_absence(&mut self, nodes: &[NodeId], texts: &[&str]) -> Checked {
        let deadline = self.now() + TIME_TO_RECOVER * 4;
        for &node in nodes {
            while let Some(found) = self.find_on_disk(node, texts) {
                demand!(self.now() < deadline, "erased text stays on a disk", "n{}: {found}", node.0);
                for shard in self.map.shard_ids() {
                    self.checkpoint(node, shard)?;
                }
                self.machine(node).process().map(|it| it.store.tidy()).transpose().map_err(store_failed)?;
                self.renew_log(node)?;
                self.run_for(ms(500))?;
            }
        }
        self.trace.counts.add("demand: erased text gone", 1);
        Ok(())
    }

    /// A file that has lost rows is set aside for the operator, who must delete it.
    fn find_on_disk(&mut self, node: NodeId, texts: &[&str]) -> Option<String> {
        let store = self.machine(node).store_disk.lock().clone();
        [self.machine_mut(node).disk().clone(), store].into_iter().find_map(|mut disk| {
            let files = disk.list().expect("a simulated disk can be listed");
            files.into_iter().filter(|(name, _)| !name.ends_with(".damaged")).find_map(|(name, length)| {
                let mut bytes = vec![0; length as usize];
                disk.read(&name, 0, &mut bytes).ok()?;
                let at = texts
                    .iter()
                    .find_map(|text| bytes.windows(text.len()).position(|it| it == text.as_bytes()))?;
                let around = &bytes[at.saturating_sub(100)..bytes.len().min(at + 60)];
                Some(format!("{name} has {}", around.escape_ascii()))
            })
        })
    }
}
