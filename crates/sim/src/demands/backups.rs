//! A backup that is begun at a bad moment, and the cluster that is restored from it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use trellis_check::history::Fault;
use trellis_lattice::{AnyObject, Key, Object, Point};
use trellis_map::BackupId;
use trellis_mesh::NodeId;
use trellis_replica::backup::{Founding, Item, Reach, export};
use trellis_replica::store::Row;
use trellis_replica::{Frontier, RequestId, ShardId, View};
use trellis_storage::StoreError;

use super::{LOOK_EVERY, TIME_TO_DECIDE};
use crate::dice::{Dice, ms};
use crate::failure::{Checked, Failure, demand};
use crate::shape::Shape;
use crate::world::{World, store_failed};

/// How often a backup asks for the same thing before it does without.
const TRIES: usize = 100;

#[derive(Default)]
pub struct Backup {
    began: Duration,
    /// By shard, as a restore writes them.
    rows: Vec<Vec<Row>>,
    objects: Vec<(Key, Frontier, View)>,
    /// Of the objects with claims that expire: their views after each deadline in turn.
    later_views: BTreeMap<Key, Vec<Vec<u8>>>,
    outcomes: BTreeSet<(Key, RequestId)>,
}

fn views_after_deadlines(mut object: AnyObject) -> Vec<Vec<u8>> {
    let next = || {
        let mut view = Vec::new();
        object.expire(object.deadline()?);
        object.view(Point::Merged, &mut view);
        Some(view)
    };
    std::iter::from_fn(next).collect()
}

impl World {
    /// Takes one as `trellis backup` does, while the shoppers go on. If it heard from every node and lacks nothing
    /// of theirs, it must have all that was acknowledged before it began. None if it did not.
    pub fn back_up(&mut self) -> Checked<Option<Backup>> {
        let (decided, tokens) = (self.clients.decided.clone(), self.clients.tokens.clone());
        let mut backup = Backup { began: self.now(), ..Backup::default() };
        let mut reaches = Vec::new();
        for node in self.shape.nodes().chain(self.shape.nodes()) {
            if !self.map.destroyed.contains(&node) {
                let Some(found) = self.survey(node)? else { return Ok(None) };
                reaches.extend(found);
            }
        }
        for shard in self.map.shard_ids() {
            let source = self.dice.one_of(self.map.tenants(shard)).node;
            let reaches = reaches.iter().filter(|(of, _)| *of == shard).map(|(_, reach)| reach).collect();
            if !self.copy_shard(source, shard, reaches, &mut backup)? {
                return Ok(None);
            }
        }
        self.trace.counts.add("demand: a whole backup", 1);
        let horizon = self.unix_micros() / 1000 - self.shape.outcome_life.as_millis() as u64;
        let missing = decided.difference(&backup.outcomes).find(|(_, id)| id.unix_millis() > horizon);
        demand!(missing.is_none(), "a backup lacks an outcome", "{missing:?}, and has {:?}", backup.objects);
        // A token may name an edit that went with its disk.
        if self.history.faults.iter().all(|fault| matches!(fault, Fault::Cut { .. })) {
            for ((key, node), token) in &tokens {
                let copied =
                    backup.objects.iter().find(|(of, ..)| of == key).map(|(_, frontier, _)| frontier);
                let covers = self.token_covers(key, copied.unwrap_or(&Frontier::default()), token);
                demand!(
                    covers,
                    "a backup lacks an edit",
                    "{key:?}: {copied:?}, and n{} gave {token:?}",
                    node.0
                );
            }
        }
        Ok(Some(backup))
    }

    fn survey(&mut self, node: NodeId) -> Checked<Option<Vec<(ShardId, Reach)>>> {
        for _ in 0..TRIES {
            let Some(process) = self.machine(node).process() else { break };
            if let Some(reaches) = process.hosts.iter().map(|host| host.reaches()).collect::<Option<Vec<_>>>()
            {
                self.run_for(ms(1))?;
                return Ok(Some(reaches.concat()));
            }
            self.run_for(LOOK_EVERY)?;
        }
        Ok(None)
    }

    fn copy_shard(
        &mut self,
        source: NodeId,
        shard: ShardId,
        mut lacking: Vec<&Reach>,
        backup: &mut Backup,
    ) -> Checked<bool> {
        let life = self.machine(source).life;
        for _ in 0..TRIES {
            self.with_host(source, shard, |host| lacking.retain(|reach| !host.come_up_to(shard, reach)));
            if lacking.is_empty() {
                break;
            }
            self.run_for(LOOK_EVERY)?;
        }
        if !lacking.is_empty() || !self.checkpoint(source, shard)? || self.machine(source).life != life {
            return Ok(false);
        }
        self.trace.event(self.now(), || format!("BACKUP of shard {} from n{}", shard.0, source.0));
        let mut founding =
            Founding::new(shard, self.shape.regions, self.unix_micros() / 1_000_000, self.map.format.written);
        let (mut rows, mut is_whole) = (Vec::new(), false);
        let process = self.machine(source).process().expect("it has just made a checkpoint");
        let exported = export(&process.store, shard, self.map.format.required, |item| {
            match &item {
                Item::Object(key, head, bytes) => {
                    let object =
                        AnyObject::decode(key, bytes).expect("the store returns what was written to it");
                    let (frontier, mut view) =
                        (Frontier { turn: head.turn, seen: object.seen(Point::Merged).clone() }, Vec::new());
                    object.view(Point::Merged, &mut view);
                    backup.objects.push((
                        key.clone(),
                        frontier,
                        View { position: head.position, bytes: view.into() },
                    ));
                    backup.later_views.insert(key.clone(), views_after_deadlines(object));
                }
                Item::Outcome(key, kept) => drop(backup.outcomes.insert((key.clone(), kept.outcome.id))),
                _ => {}
            }
            is_whole = matches!(item, Item::Horizon(_));
            rows.push(founding.rows::<AnyObject>(item));
            ControlFlow::Continue(())
        });
        if matches!(exported, Err(StoreError::Damaged(_))) {
            return Ok(false);
        }
        exported.map_err(store_failed)?;
        let rows = rows.into_iter().collect::<Result<Vec<_>, _>>();
        backup.rows.push(
            rows.map_err(|_| Failure::new("a backup cannot be restored", ""))?
                .into_iter()
                .flatten()
                .collect(),
        );
        Ok(is_whole)
    }

    /// Founds another cluster, with the backup restored in some of its regions. Every replica must come to show
    /// just what was backed up, less the claims that expire, and have its outcomes.
    pub fn demand_a_restore(&mut self, backup: Backup) -> Checked {
        let shape = Shape { joined: Vec::new(), ..self.shape.clone() };
        let restored =
            self.dice.shuffled(0..shape.regions).split_off(self.dice.within(0..=shape.regions - 1));
        let id = BackupId {
            cluster: self.map.charter.id,
            digest: self.dice.number().into(),
            format: self.map.format.required,
        };
        self.trace.event(self.now(), || format!("RESTORE in regions {restored:?}"));
        let mut heir = World::restored(
            shape,
            Dice::new(self.dice.number()),
            self.trace.detail,
            (id, &restored),
            &backup.rows,
        )?;
        heir.misled = self.misled.after_restore();
        heir.run_for(self.now())?;
        heir.boot()?;
        heir.demand_settling()?;
        let is_skewed = self.history.setup.node_clocks_skewed;
        heir.demand_that_claims_expire(is_skewed)?;
        let views = heir.demand_convergence()?;
        for (key, _, view) in &backup.objects {
            let shown = heir.clients.keys.iter().position(|it| it == key).map(|at| &views[at]);
            let later = &backup.later_views[key];
            // One step may pass several deadlines.
            let is_after = |deadlines: usize| match deadlines.checked_sub(1) {
                None => shown == Some(view),
                Some(last) => shown.is_some_and(|it| {
                    it.bytes == later[last]
                        && (view.position + 1..=view.position + deadlines as u64).contains(&it.position)
                }),
            };
            let is_right = is_after(later.len()) || is_skewed && (0..later.len()).any(is_after);
            demand!(is_right, "a restore changed an object", "{key:?}: {view:?}\n{shown:?}");
        }
        heir.demand_an_import_of(self, id.format, backup.began)?;
        let key = heir.clients.keys[0].clone();
        let undecided = heir.claim_at(&key, &heir.replicas_of(&key), TIME_TO_DECIDE)?;
        demand!(undecided.is_empty(), "a restored cluster did not order", "{}", heir.describe_nodes());
        heir.demand_rest()?;
        heir.clients.decided.extend(backup.outcomes);
        heir.demand_equal_outcomes()?;
        self.trace.counts.add("demand: a restore", 1);
        self.trace.counts.add("demand: an import", heir.trace.counts.get("demand: an import"));
        Ok(())
    }
}
