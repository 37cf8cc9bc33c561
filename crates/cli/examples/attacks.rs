//! What each attack of the tests does to a node's memory, and to a neighbour's latency:
//!
//! ```text
//! cargo build --release -p trellis
//! cargo run --release -p trellis --example attacks -- target/release/trellis [ATTACK…]
//! ```
//!
//! Each attack gets a fresh, secured cluster of five regions with 256 MiB a node, and a full list of 12.5 MB. The
//! neighbour makes 200 requests a second, first in peace and then under the attack. It needs Linux and idle cores.

#![allow(dead_code, reason = "the tests use more of these modules")]

#[path = "../tests/end_to_end/attacks/plans.rs"]
mod plans;
#[path = "../tests/end_to_end/attacks/siege.rs"]
mod siege;
#[path = "../tests/end_to_end/attacks/wire.rs"]
mod wire;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use trellis_demo::{ClusterConfig, LocalCluster};

use self::plans::{ATTACKS, Attacker};
use self::siege::Siege;

const PHASE: Duration = Duration::from_secs(10);
const FULL: usize = 50_000;

fn main() -> Result<()> {
    let binary = std::fs::canonicalize(std::env::args().nth(1).context("name the binary to attack")?)?;
    let names: Vec<_> = std::env::args().skip(2).collect();
    println!(
        "| Attack | Peak, MiB | Read p50, ms | Read p99 | Edit p99 | Failed | Log, bytes | Turned away |"
    );
    for attack in ATTACKS.iter().filter(|it| names.is_empty() || names.iter().any(|name| name == it.name)) {
        let cluster = LocalCluster::launch(siege::config(ClusterConfig::new(&binary)))?;
        let siege = Siege { cluster: &cluster, node: "west-1" };
        if attack.by != Attacker::Stranger {
            siege.fill_list(FULL)?;
        }
        let phase = |attack, lasts| {
            let began = Instant::now();
            siege.suffer(attack, |_, _| began.elapsed() >= lasts)
        };
        phase(None, PHASE / 2)?;
        let (peace, war) = (phase(None, PHASE)?, phase(Some(attack), PHASE)?);
        let both = |waits: fn(&siege::Outcome) -> &Vec<Duration>, share| {
            format!("{:.1} → {:.1}", quantile(waits(&peace), share), quantile(waits(&war), share))
        };
        println!(
            "| {} | {} → {} | {} | {} | {} | {} of {} | {} | {} |",
            attack.name,
            peace.peak_mib,
            war.peak_mib,
            both(|it| &it.read_waits, 0.5),
            both(|it| &it.read_waits, 0.99),
            both(|it| &it.edit_waits, 0.99),
            war.failures.len(),
            war.read_waits.len() + war.edit_waits.len(),
            war.log_bytes,
            war.turned_away,
        );
    }
    Ok(())
}

/// In milliseconds.
fn quantile(waits: &[Duration], share: f64) -> f64 {
    let mut waits = waits.to_vec();
    waits.sort();
    waits.get((waits.len() as f64 * share) as usize).map_or(f64::NAN, |wait| wait.as_secs_f64() * 1e3)
}
