//! Trellis beside Redis and etcd. They take turns on the same cores, each started afresh in every round.
//!
//! Wherever a figure can be taken in two ways, the peer gets the kinder one.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};

use crate::drive::{Pace, Run};
use crate::etcd::Etcd;
use crate::machine::Setup;
use crate::ratio::Ratio;
use crate::ratio::Target::{AtLeast, AtMost};
use crate::redis::Redis;
use crate::trellis::{EVERY_REGION, Kind, Trellis};
use crate::work::Lists;

pub const CENTRAL: usize = 1;
const SURVIVORS: [usize; 4] = [0, 2, 3, 4];
const ITEMS: u64 = 12;

const EDITED_LISTS: f64 = 250_000.0;
const EDITS_PER_S: f64 = 200_000.0;
/// A twentieth of the peak's edits and reads.
const MIXED_PER_S: f64 = 60_000.0;
/// A whole period of Trellis's checkpoints.
const EDIT_SECONDS: f64 = 30.0;
const REDIS_WINDOW: usize = 1024;

const LIGHT_CLAIMS_PER_S: f64 = 2000.0;
const CLAIM_SECONDS: f64 = 5.0;
/// Each rate of claims is this much above the one before.
const STEP: f64 = 1.25;
const KILL_AFTER: Duration = Duration::from_secs(1);

const CAVEATS: &str = "\
Redis takes writes at one primary, merges nothing, and may lose answered edits when a replica takes over.
  It ran without delays, ids for retries, snapshots or rewrites of its log, at the same rate as Trellis.
etcd has no edits that merge or outlive a partition, and its compare-and-swap gathers none, checks no item,
  and keeps no outcome for a retry. It is one group with one leader, and it ran without compaction.
Trellis has no transactions, ranges or leases, and none of their years in production.
";

pub trait Claims {
    const NAME: &str;
    /// Claims each item of these new lists at most once, but for the races.
    fn claim(&self, regions: &[usize], lists: Lists, pace: Pace) -> Result<Run>;
    /// The same while `central` is killed, with how long that held claims up.
    fn gap_ms(&self, regions: &[usize], lists: Lists, pace: Pace) -> Result<(f64, Run)>;
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Peer {
    Redis,
    Etcd,
}

struct Round {
    claim_cpu: f64,
    claim_cpu_each_at_its_most: f64,
    claim_rate: f64,
    claim_p99: f64,
    failover_gap: f64,
}

pub fn compare(setup: &Setup, only: Option<Peer>, redis_server: &Path) -> Result<Vec<Ratio>> {
    let mut ratios = Vec::new();
    if only != Some(Peer::Etcd) {
        ratios.extend(against_redis(setup, redis_server)?);
    }
    if only != Some(Peer::Redis) {
        ratios.extend(against_etcd(setup)?);
    }
    println!("{CAVEATS}");
    Ok(ratios)
}

fn against_redis(setup: &Setup, server: &Path) -> Result<Vec<Ratio>> {
    let (lists, connections) = (edited_lists(setup), EVERY_REGION.len());
    // The same for both, since either is far cheaper flat out, with deep pipelines.
    let [edits, mixed] = [EDITS_PER_S, MIXED_PER_S]
        .map(|per_s| Pace::Open { per_s: per_s * setup.scale, seconds: EDIT_SECONDS });
    let filled_redis = || {
        let redis = Redis::start(setup, server)?;
        redis.edit(
            lists,
            0,
            connections,
            Pace::Counted { window: REDIS_WINDOW, count: lists.count * ITEMS },
        )?;
        anyhow::Ok(redis)
    };
    let filled_trellis = || {
        let trellis = Trellis::start(setup)?;
        trellis.fill(&EVERY_REGION, lists)?;
        anyhow::Ok(trellis)
    };
    let round = |_| {
        let redis = filled_redis()?.edit(lists, 1, connections, edits)?.told("redis edits");
        let trellis = filled_trellis()?.edit(&EVERY_REGION, lists, edits)?.told("trellis edits");
        let edit_cpu = trellis.cpu_us() / redis.cpu_us();
        let redis = filled_redis()?.read_and_edit(lists, connections, mixed)?.told("redis mix");
        let trellis = filled_trellis()?;
        let run = trellis.metered(|| trellis.send(&EVERY_REGION, Kind::ReadsAndAdds, lists, mixed))?;
        Ok([edit_cpu, run.without_failures()?.told("trellis mix").cpu_us() / redis.cpu_us()])
    };
    let rounds = (0..setup.rounds).map(round).collect::<Result<Vec<_>>>()?;
    Ok(vec![
        Ratio::new("edit_cpu_vs_redis", AtMost(1.0), rounds.iter().map(|round| round[0])),
        Ratio::new("mix_cpu_vs_redis", AtMost(1.2), rounds.iter().map(|round| round[1])),
    ])
}

fn against_etcd(setup: &Setup) -> Result<Vec<Ratio>> {
    let rounds = (0..setup.rounds).map(|_| round(setup)).collect::<Result<Vec<_>>>()?;
    let ratio = |name, target, of: fn(&Round) -> f64| Ratio::new(name, target, rounds.iter().map(of));
    Ok(vec![
        ratio("claim_cpu_vs_etcd", AtMost(0.2), |round| round.claim_cpu),
        ratio("  each at the most it holds", AtMost(0.15), |round| round.claim_cpu_each_at_its_most).aside(),
        ratio("claim_rate_vs_etcd", AtLeast(10.0), |round| round.claim_rate),
        ratio("claim_p99_vs_etcd", AtMost(1.0), |round| round.claim_p99),
        ratio("failover_gap_vs_etcd", AtMost(1.0), |round| round.failover_gap),
    ])
}

fn round(setup: &Setup) -> Result<Round> {
    let light = LIGHT_CLAIMS_PER_S * setup.scale;
    let (etcd_p99, etcd_gap) = light_load(Etcd::start(setup)?, light)?;
    let (trellis_p99, trellis_gap) = light_load(Trellis::start(setup)?, light)?;

    let etcd_most = climb(&Etcd::start(setup)?, 4.0 * light)?;
    let trellis = Trellis::start(setup)?;
    // etcd's claims are cheapest at the most it holds, and Trellis's are dearer there than at any higher rate.
    let same_rate = claim_at(&trellis, 0, etcd_most.per_s())?.without_failures()?;
    let trellis_most = climb(&trellis, 6.4 * etcd_most.per_s())?;
    Ok(Round {
        claim_cpu: same_rate.cpu_us() / etcd_most.cpu_us(),
        claim_cpu_each_at_its_most: trellis_most.cpu_us() / etcd_most.cpu_us(),
        claim_rate: trellis_most.per_s() / etcd_most.per_s(),
        claim_p99: trellis_p99 / etcd_p99,
        failover_gap: trellis_gap / etcd_gap,
    })
}

fn edited_lists(setup: &Setup) -> Lists {
    let count = (EDITED_LISTS * setup.scale / EVERY_REGION.len() as f64).ceil() as u64;
    Lists { set: 0, connection: 0, count, items: ITEMS }
}

/// The p99 of claims at a rate that is easy for both, and then the gap when `central` is killed.
fn light_load<S: Claims>(system: S, per_s: f64) -> Result<(f64, f64)> {
    let p99 = claim_at(&system, 0, per_s)?.without_failures()?.wait_ms(0.99);
    let (lists, pace) = claims(1, per_s, SURVIVORS.len());
    let (gap, run) = system.gap_ms(&SURVIVORS, lists, pace)?;
    eprintln!(
        "{}",
        serde_json::json!({ format!("{} failover", S::NAME): {"gap_ms": gap, "failed": run.failed} })
    );
    Ok((p99, gap))
}

/// The run at the highest rate that is held: upwards from `per_s`, or downwards if even that is too much.
fn climb(system: &impl Claims, mut per_s: f64) -> Result<Run> {
    let (mut best, mut has_failed) = (None, false);
    for set in 1..=12 {
        let run = claim_at(system, set, per_s)?;
        if run.is_held() {
            (best, per_s) = (Some(run), per_s * STEP);
        } else {
            (has_failed, per_s) = (true, per_s / STEP);
        }
        if has_failed && best.is_some() {
            break;
        }
    }
    best.context("no rate of claims was held; is the machine busy?")
}

fn claim_at<S: Claims>(system: &S, set: u64, per_s: f64) -> Result<Run> {
    let (lists, pace) = claims(set, per_s, EVERY_REGION.len());
    Ok(system.claim(&EVERY_REGION, lists, pace)?.told(&format!("{} claims", S::NAME)))
}

fn claims(set: u64, per_s: f64, connections: usize) -> (Lists, Pace) {
    let count = (per_s * CLAIM_SECONDS / connections as f64 / ITEMS as f64).ceil() as u64;
    (Lists { set, connection: 0, count, items: ITEMS }, Pace::Open { per_s, seconds: CLAIM_SECONDS })
}

pub fn while_killing(
    kill: impl FnOnce() -> Result<()> + Send,
    load: impl FnOnce() -> Result<Run>,
) -> Result<Run> {
    std::thread::scope(|scope| {
        let killer = scope.spawn(|| {
            std::thread::sleep(KILL_AFTER);
            kill()
        });
        let run = load();
        killer.join().map_err(|_| anyhow!("the kill panicked"))?.and(run)
    })
}
