//! The ways in which a machine and its disk can fail.
//!
//! The store allows for one wrong disk in a shard at a time. So no disk is touched until all nodes say that they
//! have made up for the last one. Everything else may strike meanwhile.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use trellis_demo::LocalCluster;

use super::Saboteur;
use super::operator::{Operator, OperatorKind};
use super::saboteur::lock;
use super::timed::stutter;
use crate::plan::sleep_until;

const COPY: &str = "old";
const STUTTER_MS: std::ops::Range<u64> = 50..700;
/// How long a node lives before it is killed again: from the middle of its recovery to the middle of rejoining.
const SHORT_LIFE_MS: std::ops::Range<u64> = 5..600;
const MOST_FLIPS: usize = 4;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MachineKind {
    Kill,
    /// The largest minority of the regions.
    KillMinority,
    KillAll,
    /// Killed again and again while it starts.
    CrashLoop,
    /// Asked to stop, as for an upgrade.
    Stop,
    Pause,
    Stutter,
    /// It comes back with a copy that was made earlier.
    OldDisk,
    EmptyDisk,
    FlippedBits,
    /// A spare joins.
    Join,
    /// A spare that has joined is removed. If there is none, one joins.
    Leave,
    #[serde(untagged)]
    Operator(OperatorKind),
}

pub struct Machines<'a> {
    saboteur: &'a Saboteur<'a>,
    operator: Operator<'a>,
    /// The nodes whose disks have been copied, and when.
    copies: BTreeMap<String, Instant>,
    /// Its flipped bits may come to light at any time, so its disk must be the next to go.
    tainted: Option<String>,
    /// It got an old or empty disk, and has not been seen to make up for that.
    refilling: Option<String>,
    /// The last to get a wrong disk of any kind.
    spoiled: &'a Mutex<Option<String>>,
}

impl<'a> Machines<'a> {
    pub fn new(saboteur: &'a Saboteur<'a>, spoiled: &'a Mutex<Option<String>>) -> Self {
        Self {
            saboteur,
            operator: Operator::new(saboteur),
            copies: BTreeMap::new(),
            tainted: None,
            refilling: None,
            spoiled,
        }
    }

    /// Returns once all nodes have been started again.
    pub fn strike(&mut self, kind: MachineKind, rng: &mut SmallRng, until: Instant) -> Result<()> {
        let (saboteur, cluster) = (self.saboteur, self.saboteur.cluster);
        let node = cluster.founders().choose(rng).context("the cluster has no node")?.name.clone();
        let one = std::slice::from_ref(&node);
        self.look_for_refill()?;
        match kind {
            MachineKind::Kill => {
                saboteur.announce("kill", one);
                saboteur.each(one, LocalCluster::kill)?;
                self.keep_a_copy(&node)?;
            }
            MachineKind::KillMinority => {
                let regions: Vec<_> = saboteur.scene.plan.scenario.region_names().collect();
                let some: Vec<_> =
                    regions.choose_multiple(rng, ((regions.len() - 1) / 2).max(1)).cloned().collect();
                saboteur.announce("kill_minority", &some);
                saboteur.each(&some, LocalCluster::kill)?;
            }
            MachineKind::KillAll => {
                saboteur.announce("kill_all", &[]);
                saboteur.look_for_crashes();
                cluster.kill_all();
                self.keep_a_copy(&node)?;
                return saboteur.each(&[], LocalCluster::start);
            }
            MachineKind::CrashLoop => {
                saboteur.announce("crash_loop", one);
                while Instant::now() < until {
                    saboteur.each(one, LocalCluster::kill)?;
                    saboteur.each(one, LocalCluster::start)?;
                    std::thread::sleep(Duration::from_millis(rng.random_range(SHORT_LIFE_MS)));
                }
            }
            MachineKind::Stop => {
                saboteur.announce("stop", one);
                let asked = Instant::now();
                saboteur.each(one, LocalCluster::stop)?;
                saboteur.scene.plan.recorder.iter().for_each(|recorder| recorder.stopped(&one[0], asked));
            }
            MachineKind::Pause => {
                saboteur.announce("pause", one);
                saboteur.each(one, LocalCluster::pause)?;
            }
            MachineKind::Stutter => {
                saboteur.announce("stutter", one);
                stutter(saboteur, one, [Duration::from_millis(rng.random_range(STUTTER_MS)); 2], until)?;
            }
            MachineKind::OldDisk => return self.roll_back(node, rng, until),
            MachineKind::EmptyDisk => {
                let node = self.tainted.take().unwrap_or(node);
                return self.wipe(&node);
            }
            MachineKind::FlippedBits => return self.flip_bits(node, rng),
            MachineKind::Operator(kind) => {
                if matches!(kind, OperatorKind::NewMachine | OperatorKind::RemovedReturns) {
                    self.replace_tainted()?;
                    // It would be a copy of the old machine's disk.
                    self.copies.remove(&node);
                }
                return self.operator.act(kind, &node, rng, until);
            }
            MachineKind::Join | MachineKind::Leave => {
                self.replace_tainted()?;
                if let Err(error) = saboteur.wait_for_disks() {
                    saboteur.object(format_args!("the cluster does not settle: {error:#}"));
                }
                return saboteur.change_members(matches!(kind, MachineKind::Leave), rng, until);
            }
        }
        sleep_until(until);
        eprintln!("-- all machines run");
        saboteur.each(&[], LocalCluster::resume)?;
        saboteur.each(&[], LocalCluster::start)
    }

    /// The node must be down. Its first copy is kept, since the older it is, the more it has forgotten.
    fn keep_a_copy(&mut self, node: &str) -> Result<()> {
        if !self.copies.contains_key(node) && self.tainted.as_deref() != Some(node) {
            self.copies.insert(node.into(), Instant::now());
            self.saboteur.cluster.save_disk(node, COPY)?;
        }
        Ok(())
    }

    fn roll_back(&mut self, node: String, rng: &mut SmallRng, until: Instant) -> Result<()> {
        self.replace_tainted()?;
        if self.copies.is_empty() {
            let one = std::slice::from_ref(&node);
            self.saboteur.announce("kill", one);
            self.saboteur.each(one, LocalCluster::kill)?;
            self.keep_a_copy(&node)?;
            self.saboteur.each(one, LocalCluster::start)?;
            sleep_until(until);
        }
        let node = self.copies.keys().nth(rng.random_range(0..self.copies.len())).cloned().unwrap_or(node);
        let since = self.copies.remove(&node);
        self.spoil("old_disk", &node, since, |cluster| cluster.restore_disk(&node, COPY))
    }

    fn flip_bits(&mut self, node: String, rng: &mut SmallRng) -> Result<()> {
        self.replace_tainted()?;
        self.tainted = Some(node.clone());
        self.spoil("flipped_bits", &node, None, |cluster| {
            for _ in 0..rng.random_range(1..=MOST_FLIPS) {
                eprintln!("--   in {}", cluster.flip_bit(&node, rng)?.display());
            }
            Ok(())
        })
    }

    fn replace_tainted(&mut self) -> Result<()> {
        self.tainted.take().map_or(Ok(()), |node| self.wipe(&node))
    }

    fn wipe(&mut self, node: &str) -> Result<()> {
        self.spoil("empty_disk", node, None, |cluster| cluster.wipe_disk(node))
    }

    fn look_for_refill(&mut self) -> Result<()> {
        if let Some(node) = &self.refilling
            && self.saboteur.note_if_refilled(node)?
        {
            self.refilling = None;
        }
        Ok(())
    }

    fn spoil(
        &mut self,
        kind: &str,
        node: &str,
        since: Option<Instant>,
        damage: impl FnOnce(&LocalCluster) -> Result<()>,
    ) -> Result<()> {
        let (saboteur, one) = (self.saboteur, &[node.to_owned()]);
        let settled = saboteur.wait_for_moves().and_then(|()| saboteur.wait_for_disks());
        if let Err(error) = settled.and_then(|()| self.operator.wait_for_addresses()) {
            saboteur.object(format_args!("the cluster does not settle: {error:#}"));
            return Ok(());
        }
        self.look_for_refill()?;
        *lock(self.spoiled) = Some(node.to_owned());
        saboteur.announce(kind, one);
        saboteur.each(one, LocalCluster::kill)?;
        damage(saboteur.cluster)?;
        // Flipped bits may come to light at any time, so nothing says when they have been made up for.
        self.refilling = Some(node.to_owned()).filter(|node| self.tainted.as_ref() != Some(node));
        if self.refilling.is_some() {
            saboteur.lose_disk(node, since)?
        } else {
            saboteur.damage_disk(node)?
        }
        saboteur.each(one, LocalCluster::start)
    }
}
