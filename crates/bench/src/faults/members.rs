//! Nodes that join and leave during a run. They are the cluster's spares, unless a scenario has a founder leave by name.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use serde_json::Value;
use trellis_api::Member;
use trellis_demo::{LocalCluster, Node};

use super::Saboteur;
use super::saboteur::lock;
use crate::nodes;
use crate::plan::join;
use crate::scene::Scene;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(300);
/// Counted once for each time that the shards come to rest: the fullest node's, in thousandths of the mean.
pub const FULLEST: &str = "fullest_node_permille";

#[derive(Default)]
pub struct Spares {
    started: Mutex<BTreeSet<String>>,
    pub(super) removed: Mutex<BTreeSet<String>>,
}

impl Saboteur<'_> {
    /// The founders, and the spares that have been started.
    pub fn nodes_in_use(&self) -> Vec<&Node> {
        let started = lock(&self.spares.started);
        let spares = self.cluster.spares().iter().filter(|spare| started.contains(&spare.name));
        self.cluster.founders().iter().chain(spares).collect()
    }

    /// The spares of these names or in these regions. No name at all means every spare.
    fn spares_named(&self, names: &[String]) -> impl Iterator<Item = &Node> {
        let is_named = |name: &String| names.is_empty() || names.contains(name);
        self.cluster.spares().iter().filter(move |spare| is_named(&spare.name) || is_named(&spare.region))
    }

    pub fn join(&self, names: &[String]) -> Result<()> {
        self.expect_moves(names);
        self.spares_named(names).try_for_each(|spare| {
            lock(&self.spares.started).insert(spare.name.clone());
            self.cluster.start(&spare.name)
        })
    }

    pub fn leave(&self, names: &[String]) -> Result<()> {
        let founders = Vec::from_iter(self.cluster.founders().iter().filter(|it| names.contains(&it.name)));
        // A region's last node cannot leave, and a spare may be slow to become a member.
        let is_heir =
            |node: &&Node| founders.iter().any(|it| it.region == node.region && it.name != node.name);
        let mut heirs = self.nodes_in_use().into_iter().filter(is_heir);
        heirs.try_for_each(|node| self.cluster.wait_until_takes_edits(&node.name))?;
        std::thread::scope(|scope| {
            let leave = |node: &'_ Node| {
                self.cluster.remove(&node.name)?;
                lock(&self.spares.removed).insert(node.name.clone());
                Ok(())
            };
            let leaving = self.spares_named(names).chain(founders.iter().copied());
            let asked: Vec<_> = leaving.map(|node| scope.spawn(move || leave(node))).collect();
            asked.into_iter().try_for_each(join)
        })
    }

    /// Waits until the shards have come to rest, and notes how evenly.
    pub fn rest(&self) -> Result<()> {
        self.nodes_in_use().iter().try_for_each(|node| self.cluster.wait_until_live(&node.name))?;
        note_evenness(self.scene, &self.cluster.wait_until_at_rest()?);
        Ok(())
    }

    /// A move makes a replica as forgetful as a wrong disk does, so neither begins before the other is made up for.
    pub fn wait_for_moves(&self) -> Result<()> {
        if self.cluster.spares().is_empty() { Ok(()) } else { self.cluster.wait_until_at_rest().map(drop) }
    }

    pub fn wait_for_disks(&self) -> Result<()> {
        let member = |node: &Node| Member {
            name: node.name.clone(),
            http: node.http.to_string(),
            ..Member::default()
        };
        let members: Vec<_> = self.nodes_in_use().into_iter().map(member).collect();
        nodes::wait_for(&self.scene.http, &members, self.scene.patience(), |status| status.unsettled == 0)
    }

    /// Has one spare join, or one that has joined leave. Its shards move while further faults strike.
    pub fn change_members(&self, wants_leave: bool, rng: &mut SmallRng, until: Instant) -> Result<()> {
        let (started, removed) = (lock(&self.spares.started).clone(), lock(&self.spares.removed).clone());
        if let Some(name) = started.difference(&removed).choose(rng).filter(|_| wants_leave) {
            let one = std::slice::from_ref(name);
            self.announce("leave", one);
            // A cut may be a good reason to refuse.
            while let Err(error) = self.leave(one) {
                eprintln!("--   {error:#}");
                if Instant::now() >= until {
                    break;
                }
                std::thread::sleep(ASK_AGAIN_AFTER);
            }
        } else if let Some(spare) =
            self.spares_named(&[]).filter(|it| !started.contains(&it.name)).choose(rng)
        {
            let one = std::slice::from_ref(&spare.name);
            self.announce("join", one);
            self.join(one)?;
            self.each(one, LocalCluster::wait_until_takes_edits)?;
        }
        Ok(())
    }
}

/// In a cluster that someone else changes: waits until the shards have come to rest, or the run is over.
pub(super) fn watch_for_rest(scene: &Scene) {
    let view = nodes::wait_for_rest(&scene.http, &scene.map.members[0], scene.timing.end);
    if let Some(view) = view.filter(|_| scene.plan.speaks_for(0)) {
        note_evenness(scene, &view);
    }
}

fn note_evenness(scene: &Scene, view: &Value) {
    let members = view["members"].as_array().into_iter().flatten();
    let shares: Vec<u64> = members.filter_map(|member| member["shards"].as_u64()).collect();
    let fullest = shares.iter().max().unwrap_or(&0) * 1000 * shares.len() as u64;
    let permille = fullest / shares.iter().sum::<u64>().max(1);
    scene.tally(Instant::now(), |second| _ = second.counts.insert(FULLEST.into(), permille));
}
