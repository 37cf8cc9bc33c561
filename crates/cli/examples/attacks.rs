//! Holds each attack of the tests against the aims for memory and for a neighbour's latency, in about seven minutes:
//!
//! ```text
//! cargo build --release -p trellis && cargo run --release -p trellis --example attacks -- target/release/trellis [ATTACK…]
//! ```
//!
//! Five secured regions have 256 MiB a node, and a full list of 12.5 MB. The neighbour makes 200 requests a second,
//! and a balancer probes on a new connection ten times a second. Peace and attack take turns, so that both meet the
//! same noise. It needs Linux, eight idle cores and an idle disk, and exits with 1 if any aim is missed.

#![allow(dead_code, reason = "the tests use more of these modules")]

#[path = "../tests/end_to_end/attacks/plans.rs"]
mod plans;
#[path = "../tests/end_to_end/attacks/siege.rs"]
mod siege;
#[path = "../tests/end_to_end/attacks/wire.rs"]
mod wire;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use trellis_demo::{ClusterConfig, LocalCluster};

use self::plans::{ATTACKS, Attack, Attacker, BUSY_FAMILY};
use self::siege::{MEMORY_MIB, Neighbour, Outcome, SMITHS, Siege};

const NEIGHBOUR: Neighbour = Neighbour { shoppers: 10, ..SMITHS };
const ROUNDS: usize = 3;
const SETTLING: Duration = Duration::from_millis(500);
const PEACE: Duration = Duration::from_millis(2000);
const WAR: Duration = Duration::from_millis(3000);
const FULL: usize = 50_000;
const PROBE_EVERY: Duration = Duration::from_millis(100);
/// Kubernetes' default.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

fn main() -> Result<ExitCode> {
    let binary = std::fs::canonicalize(std::env::args().nth(1).context("name the binary to attack")?)?;
    let names: Vec<_> = std::env::args().skip(2).collect();
    let is_wanted = |attack: &&Attack| names.is_empty() || names.iter().any(|name| name == attack.name);
    println!(
        "{:30} {:>4} {:>13} {:>13} {:>9} {:>6} {:>6} {:>8}  verdict",
        "attack", "MiB", "read p99, ms", "edit p99, ms", "busy, %", "probe", "failed", "refused"
    );
    let mut missed = 0;
    for attacker in [Attacker::Stranger, Attacker::Household, Attacker::AllLists] {
        let attacks = [&BUSY_FAMILY].into_iter().chain(ATTACKS).filter(is_wanted);
        let attacks = Vec::from_iter(attacks.filter(|attack| attack.by == attacker));
        if attacks.is_empty() {
            continue;
        }
        let cluster = LocalCluster::launch(siege::config(ClusterConfig::new(&binary)))?;
        let siege = Siege { cluster: &cluster, node: "west-1" };
        if attacker != Attacker::Stranger {
            siege.fill_list(FULL)?;
        }
        for attack in attacks {
            missed += usize::from(!try_out(&siege, attack)?);
        }
    }
    println!(
        "{missed} missed. Pairs are peace → attack. Busy is the workers and the door thread together, of one core."
    );
    Ok(ExitCode::from(u8::from(missed > 0)))
}

/// Prints its row, and says whether every aim was met.
fn try_out(siege: &Siege, attack: &Attack) -> Result<bool> {
    let (mut peace, mut war) = (Phases::default(), Phases::default());
    let signs_before = siege.metric(attack.sign)?;
    for _ in 0..ROUNDS {
        Phases::default().run(siege, None, SETTLING)?;
        peace.run(siege, None, PEACE)?;
        // Fetching metrics holds the workers up, which would be taken for the attack's doing.
        war.run(siege, Some(&Attack { sign: "", ..*attack }), WAR)?;
    }
    war.sum.turned_away = siege.metric(attack.sign)? - signs_before;
    let misses = misses(attack, &peace, &war, siege.cluster.crashed().is_empty());
    let both =
        |figure: fn(&Phases) -> f64, digits| format!("{:.2$} → {:.2$}", figure(&peace), figure(&war), digits);
    println!(
        "{:30} {:>4} {:>13} {:>13} {:>9} {:>6} {:>6} {:>8}  {}",
        attack.name,
        war.sum.peak_mib,
        both(Phases::read_p99, 1),
        both(Phases::edit_p99, 1),
        both(Phases::busy_percent, 0),
        war.slowest_probe.as_millis(),
        war.sum.failures.len(),
        war.sum.turned_away,
        if misses.is_empty() { "ok".into() } else { format!("MISS: {}", misses.join(", ")) },
    );
    war.sum.failures.first().inspect(|failure| eprintln!("  the first failure: {failure}"));
    Ok(misses.is_empty())
}

fn misses(attack: &Attack, peace: &Phases, war: &Phases, all_run: bool) -> Vec<&'static str> {
    let aims = [
        ("a node stopped", all_run),
        ("memory", war.sum.peak_mib < MEMORY_MIB),
        ("failures", war.sum.failures.is_empty()),
        ("reads", war.read_p99() <= 2.0 * peace.read_p99()),
        ("edits", war.edit_p99() <= 2.0 * peace.edit_p99()),
        ("probes", war.slowest_probe < PROBE_TIMEOUT),
        ("it was refused", attack.name != BUSY_FAMILY.name || war.sum.turned_away == 0.0),
    ];
    aims.into_iter().filter(|(_, is_met)| !is_met).map(|(aim, _)| aim).collect()
}

/// All those of one kind.
#[derive(Default)]
struct Phases {
    sum: Outcome,
    slowest_probe: Duration,
    busy: Duration,
    lasted: Duration,
}

impl Phases {
    fn run(&mut self, siege: &Siege, attack: Option<&Attack>, lasts: Duration) -> Result<()> {
        let port = siege.target(Attacker::Stranger)?.http;
        let (busy_before, began) = (busy_time(siege)?, Instant::now());
        let (outcome, slowest_probe) = std::thread::scope(|scope| {
            let probes = scope.spawn(|| siege::runtime().block_on(slowest_probe(&port, began + lasts)));
            (siege.suffer_as(NEIGHBOUR, attack, |_, _| began.elapsed() >= lasts), probes.join().unwrap())
        });
        self.sum.add(outcome?);
        self.slowest_probe = self.slowest_probe.max(slowest_probe);
        self.busy += busy_time(siege)? - busy_before;
        self.lasted += began.elapsed();
        Ok(())
    }

    fn read_p99(&self) -> f64 {
        p99_millis(&self.sum.read_waits)
    }

    fn edit_p99(&self) -> f64 {
        p99_millis(&self.sum.edit_waits)
    }

    fn busy_percent(&self) -> f64 {
        100.0 * self.busy.div_duration_f64(self.lasted)
    }
}

/// One that fails counts as having timed out.
async fn slowest_probe(port: &wire::Port, until: Instant) -> Duration {
    let probe = async || {
        let (mut stream, mut status) = (port.tls("http/1.1").await?, [0; 12]);
        stream.write_all((port.head("GET", "/readyz") + "\r\n").as_bytes()).await?;
        stream.read_exact(&mut status).await?;
        anyhow::Ok(status.ends_with(b"200"))
    };
    let mut slowest = Duration::ZERO;
    while Instant::now() < until {
        let began = Instant::now();
        let is_ready = matches!(tokio::time::timeout(PROBE_TIMEOUT, probe()).await, Ok(Ok(true)));
        slowest = slowest.max(if is_ready { began.elapsed() } else { PROBE_TIMEOUT });
        tokio::time::sleep(PROBE_EVERY).await;
    }
    slowest
}

/// The CPU time of the threads that a neighbour's request must pass.
fn busy_time(siege: &Siege) -> Result<Duration> {
    let pid = siege.cluster.pid(siege.node)?.context("the node has stopped")?;
    let nanos = std::fs::read_dir(format!("/proc/{pid}/task"))?.filter_map(|thread| {
        let read = |file| std::fs::read_to_string(thread.as_ref().ok()?.path().join(file)).ok();
        read("comm").filter(|name| name.starts_with("worker") || name.starts_with("door"))?;
        read("schedstat")?.split(' ').next()?.parse::<u64>().ok()
    });
    Ok(Duration::from_nanos(nanos.sum()))
}

fn p99_millis(waits: &[Duration]) -> f64 {
    let mut waits = waits.to_vec();
    waits.sort();
    waits.get(waits.len() * 99 / 100).map_or(f64::NAN, |wait| wait.as_secs_f64() * 1e3)
}
