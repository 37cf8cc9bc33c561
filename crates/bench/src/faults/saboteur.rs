//! Doing damage to a local cluster, and owning up to it: the checks excuse only what they have been told.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use anyhow::{Context, Result};
use trellis_api::Member;
use trellis_demo::LocalCluster;

use super::members::Spares;
use crate::nodes;
use crate::population::Region;
use crate::report::Violations;
use crate::scene::Scene;

/// The regions in which a disk has lost synced writes. Time here is the number of such losses that have been made
/// up for.
#[derive(Default)]
pub struct LostDisks {
    now: AtomicU32,
    /// For each region, what was written before this time may have met a bad disk.
    harmed_until: [AtomicU32; u8::BITS as usize],
}

impl LostDisks {
    pub fn now(&self) -> u32 {
        self.now.load(SeqCst)
    }

    pub fn add(&self, region: Region) {
        self.harmed_until[usize::from(region)].store(u32::MAX, SeqCst);
    }

    pub fn make_up_for(&self, region: Region) {
        self.harmed_until[usize::from(region)].store(self.now() + 1, SeqCst);
        self.now.fetch_add(1, SeqCst);
    }

    pub fn any_since(&self, time: u32) -> bool {
        self.harmed_until.iter().any(|until| until.load(SeqCst) > time)
    }

    pub fn include(&self, region: Region, since: u32) -> bool {
        self.harmed_until[usize::from(region)].load(SeqCst) > since
    }
}

pub struct Saboteur<'a> {
    pub scene: &'a Scene<'a>,
    pub cluster: &'a LocalCluster,
    pub spares: Spares,
    /// The cuts that part whole regions from all others, and since when.
    clean_cuts: Mutex<Vec<(Vec<String>, Instant)>>,
    violations: Mutex<Violations>,
    /// Obituaries that have been counted already.
    mourned: Mutex<BTreeSet<String>>,
}

impl<'a> Saboteur<'a> {
    pub fn new(scene: &'a Scene<'a>, cluster: &'a LocalCluster) -> Self {
        let (spares, clean_cuts, violations, mourned) = Default::default();
        Self { scene, cluster, spares, clean_cuts, violations, mourned }
    }

    pub fn announce(&self, kind: &str, names: &[String]) {
        eprintln!("-- {kind} {}", names.join(" "));
        if let Some(recorder) = &self.scene.plan.recorder {
            recorder.fault(kind, names.join(" "));
        }
    }

    /// The nodes of these names or in these regions. No name at all means every node.
    pub fn each(&self, names: &[String], act: fn(&LocalCluster, &str) -> Result<()>) -> Result<()> {
        self.look_for_crashes();
        let is_named = |name: &String| names.is_empty() || names.contains(name);
        let nodes = self.nodes_in_use().into_iter();
        nodes
            .filter(|node| is_named(&node.name) || is_named(&node.region))
            .try_for_each(|node| act(self.cluster, &node.name))
    }

    /// From now on shards may move within the regions of these nodes, or in these regions. No name means all.
    pub fn expect_moves(&self, names: &[String]) {
        let is_named = |name: &String| names.is_empty() || names.contains(name);
        let nodes = self.cluster.nodes().iter().filter(|node| is_named(&node.name) || is_named(&node.region));
        if let Some(recorder) = &self.scene.plan.recorder {
            recorder.shards_begin_to_move(nodes.map(|node| node.region.clone()));
        }
    }

    /// Puts these on one side and the rest on the other, on top of earlier cuts.
    pub fn isolate(&self, side: &[String]) -> Result<()> {
        self.cluster.network().isolate(side)?;
        self.note_cut(side);
        Ok(())
    }

    /// Ends all cuts, but for one around `side` if it names anyone.
    pub fn heal_but(&self, side: &[String]) -> Result<()> {
        self.close_cuts();
        if side.is_empty() {
            self.cluster.network().heal();
        } else {
            self.cluster.network().partition(side)?;
            self.note_cut(side);
        }
        Ok(())
    }

    /// Call it while the node is down. `since` is when the disk that it will get was copied, if it was.
    pub fn lose_disk(&self, node: &str, since: Option<Instant>) -> Result<()> {
        self.scene.plan.lost_disks.add(self.region_of(node)?);
        self.scene.plan.recorder.iter().for_each(|recorder| recorder.disk_lost(node, since, Instant::now()));
        Ok(())
    }

    pub fn restart_empty(&self, node: &str) -> Result<()> {
        self.look_for_crashes();
        self.cluster.kill(node)?;
        self.cluster.wipe_disk(node)?;
        self.lose_disk(node, None)?;
        self.cluster.start(node)
    }

    pub fn damage_disk(&self, node: &str) -> Result<()> {
        self.scene.plan.lost_disks.add(self.region_of(node)?);
        self.scene.plan.recorder.iter().for_each(|recorder| recorder.disk_damaged(node, Instant::now()));
        Ok(())
    }

    /// Whether the node says that it has made up for its disk. If so, that excuses nothing more.
    pub fn note_if_refilled(&self, node: &str) -> Result<bool> {
        let member = Member { http: self.cluster.node(node)?.http.to_string(), ..Member::default() };
        let is_refilled = nodes::status(&self.scene.http, &member).is_ok_and(|status| status.unsettled == 0);
        if is_refilled {
            self.scene.plan.lost_disks.make_up_for(self.region_of(node)?);
            self.scene.plan.recorder.iter().for_each(|recorder| recorder.refilled(node, Instant::now()));
        }
        Ok(is_refilled)
    }

    fn region_of(&self, node: &str) -> Result<Region> {
        self.scene
            .plan
            .region_named(&self.cluster.node(node)?.region)
            .context("the node is in no region of the scenario")
    }

    pub fn object(&self, what: std::fmt::Arguments<'_>) {
        eprintln!("!! {what}");
        lock(&self.violations).note(what);
    }

    /// Starting a node again would hide that it had fallen over.
    pub fn look_for_crashes(&self) {
        for (_, obituary) in self.cluster.crashed() {
            if lock(&self.mourned).insert(obituary.clone()) {
                self.object(format_args!("a node fell over: {obituary}"));
            }
        }
    }

    /// The cuts that are left stay in force, but are no longer noted.
    pub fn finish(self) -> Violations {
        self.close_cuts();
        std::mem::take(&mut lock(&self.violations))
    }

    fn note_cut(&self, side: &[String]) {
        if side.iter().all(|name| self.scene.plan.region_named(name).is_some()) {
            lock(&self.clean_cuts).push((side.to_vec(), Instant::now()));
        }
    }

    fn close_cuts(&self) {
        let plan = self.scene.plan;
        for (side, since) in lock(&self.clean_cuts).drain(..) {
            let others = plan.scenario.region_names().filter(|name| !side.contains(name)).collect();
            if let Some(recorder) = &plan.recorder {
                recorder.cut([side, others], since);
            }
        }
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
