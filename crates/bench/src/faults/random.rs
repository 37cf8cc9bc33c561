//! Faults drawn from the seed, on two tracks that know nothing of each other: `machines` and `cuts`.
//!
//! So nodes restart during cuts, and cuts heal while disks are being made up for. Each track deals its kinds like
//! cards, so that all have come up before any comes again.

use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde::Deserialize;

use super::Saboteur;
use super::cuts::{self, CutKind};
use super::machines::{MachineKind, Machines};
use super::vouching::vouch_beside;
use crate::plan::{join, sleep_until};
use crate::population::Purpose;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RandomFaults {
    machines: Vec<MachineKind>,
    cuts: Vec<CutKind>,
    /// The shortest and the longest that a fault lasts, and that a track rests between two.
    last_s: [f64; 2],
    rest_s: [f64; 2],
}

impl RandomFaults {
    pub fn is_valid(&self) -> bool {
        [self.last_s, self.rest_s].iter().all(|[least, most]| 0.0 <= *least && least <= most && *most < 1e5)
    }

    pub(super) fn inflict(&self, saboteur: &Saboteur) -> Result<()> {
        let spoiled = Mutex::default();
        std::thread::scope(|scope| {
            let (_on_call, end) = mpsc::channel();
            scope.spawn(|| vouch_beside(saboteur, &spoiled, end));
            let cutter = scope.spawn(|| {
                self.deal(saboteur, 0, &self.cuts, |kind, rng, until| {
                    cuts::strike(saboteur, kind, rng, until)
                })
            });
            let mut machines = Machines::new(saboteur, &spoiled);
            let dealt =
                self.deal(saboteur, 1, &self.machines, |kind, rng, until| machines.strike(kind, rng, until));
            join(cutter).and(dealt).and_then(|()| saboteur.wait_for_disks())
        })
    }

    fn deal<Kind: Copy>(
        &self,
        saboteur: &Saboteur,
        track: u64,
        kinds: &[Kind],
        mut strike: impl FnMut(Kind, &mut SmallRng, Instant) -> Result<()>,
    ) -> Result<()> {
        let (plan, timing) = (saboteur.scene.plan, saboteur.scene.timing);
        let key = u64::from(timing.earlier_runs) << 1 | track;
        let mut rng = SmallRng::seed_from_u64(plan.population.hash(Purpose::Faults, key));
        let draw = |rng: &mut SmallRng, [least, most]: [f64; 2]| {
            timing.end.min(Instant::now() + Duration::from_secs_f64(rng.random_range(least..=most)))
        };
        let mut deck = Vec::new();
        sleep_until(timing.warm);
        while Instant::now() < timing.end {
            if deck.is_empty() {
                deck.extend_from_slice(kinds);
                deck.shuffle(&mut rng);
            }
            let Some(kind) = deck.pop() else { break };
            let until = draw(&mut rng, self.last_s);
            // However many draws a fault takes, and that may depend on time, the next one is the same.
            strike(kind, &mut SmallRng::from_rng(&mut rng), until)?;
            sleep_until(draw(&mut rng, self.rest_s));
        }
        Ok(())
    }
}
