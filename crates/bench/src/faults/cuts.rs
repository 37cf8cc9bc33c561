//! The shapes in which a network can fail.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Deserialize;

use super::Saboteur;
use crate::plan::sleep_until;

const FLAP_MS: std::ops::Range<u64> = 50..900;
const NARROW_MBIT: std::ops::Range<f64> = 0.05..1.0;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CutKind {
    /// One region is alone.
    Region,
    /// The largest minority is parted from the rest.
    Minority,
    /// Three sides, so that none has a majority.
    Shattered,
    /// One node is alone, also within its region.
    Node,
    /// A region hears everyone, and no one hears it.
    Mute,
    Deaf,
    /// Two regions do not reach each other, but both reach the rest.
    DeadLink,
    /// All regions reach each other only through one.
    Star,
    /// Each region reaches only the next and the one before.
    Chain,
    /// Every direction of every link is dead or not by chance.
    Ragged,
    FlappingRegion,
    FlappingLink,
    /// A region's links carry less than its traffic needs.
    Narrow,
}

/// Returns once the network is whole again.
pub fn strike(saboteur: &Saboteur, kind: CutKind, rng: &mut SmallRng, until: Instant) -> Result<()> {
    let (network, scenario) = (saboteur.cluster.network(), &saboteur.scene.plan.scenario);
    let mut regions: Vec<_> = scenario.region_names().collect();
    regions.shuffle(rng);
    let (first, rest) = regions.split_at(1);
    let minority = ((regions.len() - 1) / 2).max(1);
    let announce = |kind, names: &[String]| saboteur.announce(kind, names);
    let pairs =
        || (0..regions.len()).flat_map(|a| (0..regions.len()).map(move |b| (a, b))).filter(|(a, b)| a != b);
    let cut_pairs = |is_dead: &mut dyn FnMut(usize, usize) -> bool| {
        let mut dead = pairs().filter(|&(a, b)| is_dead(a, b));
        dead.try_for_each(|(a, b)| network.cut_one_way(&regions[a..=a], &regions[b..=b]))
    };
    match kind {
        CutKind::Region => {
            announce("cut_region", first);
            saboteur.isolate(first)?;
        }
        CutKind::Minority => {
            announce("cut_minority", &regions[..minority]);
            saboteur.isolate(&regions[..minority])?;
        }
        CutKind::Shattered => {
            announce("shattered", &regions);
            regions.chunks(minority).try_for_each(|side| saboteur.isolate(side))?;
        }
        CutKind::Node => {
            let node: Vec<_> =
                saboteur.nodes_in_use().choose(rng).map(|node| node.name.clone()).into_iter().collect();
            announce("cut_node", &node);
            saboteur.isolate(&node)?;
        }
        CutKind::Mute => {
            announce("mute", first);
            network.cut_one_way(first, rest)?;
        }
        CutKind::Deaf => {
            announce("deaf", first);
            network.cut_one_way(rest, first)?;
        }
        CutKind::DeadLink => {
            announce("dead_link", &regions[..2]);
            network.cut(first, &rest[..1])?;
        }
        CutKind::Star => {
            announce("star", first);
            cut_pairs(&mut |a, b| a != 0 && b != 0)?;
        }
        CutKind::Chain => {
            announce("chain", &regions);
            cut_pairs(&mut |a, b| a.abs_diff(b) > 1)?;
        }
        CutKind::Ragged => {
            announce("ragged", &[]);
            cut_pairs(&mut |_, _| rng.random_bool(0.35))?;
        }
        CutKind::FlappingRegion => {
            announce("flapping_region", first);
            flap(saboteur, rng, until, || saboteur.isolate(first))?;
        }
        CutKind::FlappingLink => {
            announce("flapping_link", &regions[..2]);
            flap(saboteur, rng, until, || network.cut(first, &rest[..1]))?;
        }
        CutKind::Narrow => {
            announce("narrow", first);
            let mbit = Some(rng.random_range(NARROW_MBIT));
            rest.iter().try_for_each(|other| network.set_bandwidth_between(&first[0], other, mbit))?;
        }
    }
    sleep_until(until);
    eprintln!("-- heal");
    network.set_bandwidth(scenario.cluster.bandwidth_mbit)?;
    saboteur.heal_but(&[])
}

fn flap(saboteur: &Saboteur, rng: &mut SmallRng, until: Instant, cut: impl Fn() -> Result<()>) -> Result<()> {
    let mut pause =
        || sleep_until(until.min(Instant::now() + Duration::from_millis(rng.random_range(FLAP_MS))));
    while Instant::now() < until {
        cut()?;
        pause();
        saboteur.heal_but(&[])?;
        pause();
    }
    Ok(())
}
