//! Trellis beside itself: with longer lists, with more cores, through other interfaces, and with nothing to do.

use std::time::Duration;

use anyhow::{Result, ensure};
use trellis_bench::Protocol;

use crate::drive::{Pace, Run};
use crate::machine::{Setup, folder_bytes};
use crate::ratio::Ratio;
use crate::ratio::Target::{AtLeast, AtMost};
use crate::trellis::{EVERY_REGION, Kind, Trellis};
use crate::work::{Lists, item_name};

const SHORT: u64 = 12;
const LONG: u64 = 25_000;
/// Longer than a period of checkpoints.
const CHECKPOINTED: Duration = Duration::from_secs(31);
/// For edits' ids to be forgotten, and for a checkpoint after that.
const REST: Duration = Duration::from_secs(130);

/// A hundred lists, each with 100 edits and then 20 ordered operations a second, for some periods of checkpoints.
pub fn long_list(setup: &Setup, periods: u32) -> Result<Vec<Ratio>> {
    let costs = |items| {
        let (trellis, lists) = (Trellis::start(setup)?, Lists { set: 0, connection: 0, count: 20, items });
        trellis.fill(&EVERY_REGION, lists)?;
        let run = |kind, per_s: f64, seconds| {
            let pace = Pace::Open { per_s: per_s * setup.scale, seconds };
            trellis.metered(|| trellis.send(&EVERY_REGION, kind, lists, pace))?.without_failures()
        };
        // Until what was filled in has been agreed and written.
        run(Kind::ClaimAndRelease, 2000.0, 4.0 + CHECKPOINTED.as_secs_f64())?;
        let seconds = (CHECKPOINTED * periods).as_secs_f64();
        let edits = run(Kind::Add, 10_000.0, seconds)?.told(&format!("edits, {items} items"));
        let claims = run(Kind::ClaimAndRelease, 2000.0, seconds)?;
        anyhow::Ok([edits, claims.told(&format!("claims, {items} items"))])
    };
    let rounds = (0..setup.rounds).map(|_| Ok((costs(SHORT)?, costs(LONG)?))).collect::<Result<Vec<_>>>()?;
    let ratio = |name, phase: usize, cost: fn(&Run) -> f64| {
        Ratio::new(
            name,
            AtMost(2.0),
            rounds.iter().map(|(short, long)| cost(&long[phase]) / cost(&short[phase])),
        )
    };
    Ok(vec![
        ratio("long_edit_cpu", 0, Run::cpu_us),
        ratio("long_edit_bytes", 0, Run::disk_bytes),
        ratio("long_claim_cpu", 1, Run::cpu_us),
        ratio("long_claim_bytes", 1, Run::disk_bytes),
    ])
}

/// The most that one node answers, of three reads to each edit, over 96,000 lists.
pub fn cores(setup: &Setup) -> Result<Vec<Ratio>> {
    const CONNECTIONS: [usize; 16] = [0; 16];
    ensure!(setup.server_cores.len() >= 8, "this needs 16 cores: half for the node, half for its load");
    let per_s = |cores: usize| {
        let trellis = Trellis::alone(setup, cores, false)?;
        let lists =
            Lists { set: 0, connection: 0, count: (6000.0 * setup.scale).ceil() as u64, items: SHORT };
        trellis.fill(&CONNECTIONS, lists)?;
        let pace = Pace::Closed { window: 256 * cores, seconds: 4.0 };
        let run = trellis.metered(|| trellis.send(&CONNECTIONS, Kind::ReadsAndAdds, lists, pace))?;
        anyhow::Ok(run.told(&format!("{cores} cores")).per_s())
    };
    let round = |_| {
        let rates = [1, 2, 4, 8].into_iter().map(per_s).collect::<Result<Vec<_>>>()?;
        Ok(rates[3] / rates[0])
    };
    let rounds = (0..setup.rounds).map(round).collect::<Result<Vec<_>>>()?;
    Ok(vec![Ratio::new("eight_cores_vs_one", AtLeast(6.0), rounds)])
}

/// The same mix and lists, with 2,000 calls under way: on 16 connections of gRPC, or on 2,000 of HTTP/1.1.
pub fn interfaces(setup: &Setup, cores: usize) -> Result<Vec<Ratio>> {
    ensure!(setup.server_cores.len() >= cores, "the load needs as many cores as the node; try fewer --cores");
    let threads = vec![0; 2 * cores];
    let thousands_per_s = |protocol: Protocol| {
        let mut trellis = Trellis::alone(setup, cores, true)?;
        let lists =
            Lists { set: 0, connection: 0, count: (6000.0 * setup.scale).ceil() as u64, items: SHORT };
        trellis.fill(&threads, lists)?;
        trellis.wires.protocol = protocol;
        let pace = Pace::Closed { window: 2000 / threads.len(), seconds: 10.0 };
        let run = trellis.metered(|| trellis.send(&threads, Kind::ReadsAndAdds, lists, pace))?;
        anyhow::Ok(run.told(&format!("{protocol:?}").to_lowercase()).per_s() / 1000.0)
    };
    let round =
        |_| [Protocol::Stream, Protocol::Unary, Protocol::Http].into_iter().map(thousands_per_s).collect();
    let rounds = (0..setup.rounds).map(round).collect::<Result<Vec<Vec<f64>>>>()?;
    let rate =
        |name, least, index: usize| Ratio::new(name, AtLeast(least), rounds.iter().map(|it| it[index]));
    Ok(vec![rate("unary_thousands_per_s", 300.0, 1), rate("http_thousands_per_s", 400.0, 2)])
}

/// The fullest node's store for each list, against twice the bytes of the list's names plus 100.
pub fn at_rest(setup: &Setup) -> Result<Vec<Ratio>> {
    let round = |_| {
        let trellis = Trellis::start(setup)?;
        let lists =
            Lists { set: 0, connection: 0, count: (40_000.0 * setup.scale).ceil() as u64, items: SHORT };
        trellis.fill(&EVERY_REGION, lists)?;
        std::thread::sleep(REST);
        let fullest = |part: &str| {
            trellis.data().try_fold(0, |most, data| anyhow::Ok(most.max(folder_bytes(&data.join(part))?)))
        };
        let (count, store, log) =
            (lists.count * EVERY_REGION.len() as u64, fullest("store")?, fullest("log")?);
        let names = lists.name(0).len() as u64 + SHORT * item_name(0).len() as u64;
        let figures =
            serde_json::json!({"lists": count, "name_bytes": names, "store_bytes": store, "log_bytes": log});
        eprintln!("{}", serde_json::json!({ "at rest": figures }));
        Ok(store as f64 / (count * (2 * names + 100)) as f64)
    };
    let rounds = (0..setup.rounds).map(round).collect::<Result<Vec<_>>>()?;
    Ok(vec![Ratio::new("disk_vs_allowance", AtMost(1.0), rounds)])
}
