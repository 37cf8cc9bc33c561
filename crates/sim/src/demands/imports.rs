//! Importing a cluster's replicas into the cluster that was restored from its backup.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use trellis_check::history::Fault;
use trellis_format::FORMAT_5;
use trellis_lattice::import::Migration;
use trellis_lattice::{AnyObject, Key, Object, Point, counter, list};
use trellis_replica::{Foreign, Import, Imported, Refusal, Relation};

use super::TIME_TO_RECOVER;
use crate::dice::ms;
use crate::failure::{Checked, Failure, demand};
use crate::world::{World, store_failed};

impl World {
    /// Two replicas of each shard of `old`, which has ended, are imported twice, in any order. Each object must then show
    /// what it did there, but for the items that are claimed, unless the import has said that it cannot tell.
    pub(super) fn demand_an_import_of(
        &mut self,
        old: &World,
        backup_format: u8,
        backup_began: Duration,
    ) -> Checked {
        // The backup may have edits that a disk lost later.
        let is_later_harm = |fault: &Fault| {
            matches!(fault, Fault::DiskLost { at_us, .. } | Fault::DiskDamaged { at_us, .. }
                if u128::from(*at_us) >= backup_began.as_micros())
        };
        if old.history.faults.iter().any(is_later_harm) {
            return Ok(());
        }
        let mut copies = Vec::new();
        for shard in old.map.shard_ids() {
            for tenant in self.dice.shuffled(old.map.tenants(shard).iter()).into_iter().take(2) {
                let Some(process) = old.machine(tenant.node).process() else { continue };
                let host = &process.hosts[shard.host(old.shape.hosts)];
                let visited = host.visit_objects(shard, &process.store, old.unix_micros() / 1000, |it| {
                    copies.extend(self.clients.keys.contains(&it.key).then_some(it));
                    ControlFlow::Continue(())
                });
                if visited.map_err(store_failed)? {
                    return Ok(());
                }
            }
        }
        let relation = Relation {
            history: 0,
            own_history: 1,
            is_same_history: false,
            descent: trellis_replica::Descent::Parent,
            is_own_have_exact: backup_format >= FORMAT_5,
            is_their_have_exact: true,
            migration: Migration::Same,
            counts_possible_repeats: false,
        };
        let mut sure = BTreeMap::new();
        for foreign in self.dice.shuffled(copies.iter().chain(&copies)) {
            let imported = self.import(foreign, relation)?;
            let is_sure = imported.doubt.is_none() && imported.withheld.is_empty();
            self.trace.counts.add("demand: an import", u64::from(is_sure));
            sure.entry(foreign.key.clone()).or_insert((foreign, true)).1 &= is_sure;
        }
        let views = self.demand_convergence()?;
        for (key, view) in self.clients.keys.iter().zip(views) {
            if let Some((foreign, true)) = sure.get(key) {
                let (object, mut before) =
                    (AnyObject::decode(key, &foreign.object).expect("a host wrote it"), Vec::new());
                object.view(Point::Merged, &mut before);
                let (before, after) =
                    (unclaimed(key, &before, &before), unclaimed(key, &view.bytes, &before));
                demand!(
                    before == after,
                    "an import has lost or repeated an edit",
                    "{key:?}: {before:?}\n{after:?}"
                );
            }
        }
        Ok(())
    }

    fn import(&mut self, foreign: &Foreign, relation: Relation) -> Checked<Imported> {
        let (shard, deadline) = (self.shard_of(&foreign.key), self.now() + TIME_TO_RECOVER);
        let node = self.replicas_of(&foreign.key)[0];
        let store = &self.machine(node).process().expect("a restored node runs").store;
        let import = Import::new(foreign.clone(), relation, shard, store).expect("a host wrote it");
        loop {
            match self.with_host(node, shard, |host| host.import(shard, &import)).flatten() {
                Some(Ok(imported)) => return Ok(imported),
                None | Some(Err(Refusal::LogBehind)) if self.now() < deadline => self.run_for(ms(1))?,
                other => return Err(Failure::new("an import is refused", format!("{other:?}"))),
            }
        }
    }
}

/// All that `view` shows, less the quantities of the items that are claimed in `old`.
fn unclaimed(key: &Key, view: &[u8], old: &[u8]) -> Vec<String> {
    if key.kind() == Some(counter::KIND) {
        return vec![format!("{:?}", counter::View::decode(view))];
    }
    let [view, old] = [view, old].map(|it| list::View::decode(it).expect("a list wrote it"));
    let items = view.items().filter(|(item, _)| old.claims().all(|it| it.0 != *item));
    items.map(|it| format!("{it:?}")).chain(view.fields().map(|it| format!("{it:?}"))).collect()
}
