//! A run from start to end: find or start the cluster, load, send traffic, compare the replicas, report.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use trellis_api::Member;
use trellis_check::history::History;
use trellis_client::{Client, fetch_map};
use trellis_demo::{ClusterConfig, LocalCluster};

use crate::args::{Args, Command};
use crate::converge::{self, Stage};
use crate::history::Recorder;
use crate::ledger::{Ledger, SERIAL_BITS_PER_RUN};
use crate::plan::{CALL_DEADLINE, Part, Plan, Timing, block_on, join, on_threads, since_1970, sleep_until};
use crate::population::{Population, Purpose, Side};
use crate::report::{Identity, LIVE_HEADING, Measured, Summary, Tally, live_line};
use crate::scenario::Scenario;
use crate::traffic::{self, Books};
use crate::{faults, load, meter, probe};

const CALLS_PER_THREAD: f64 = 60_000.0;
/// For the threads to connect.
const HEAD_START: Duration = Duration::from_secs(2);
/// Threads hand in their waits on the second.
const LIVE_LINE_LAG: Duration = Duration::from_millis(100);
/// Of the lists that no session opened, those that are compared in the end.
const UNTOUCHED_SAMPLE: f64 = 0.01;

/// Fails the process if any promise was broken.
pub fn run(args: Args) -> Result<ExitCode> {
    let (measured, json) = match &args.command {
        Some(Command::Merge { files, json }) => (merge(files)?, *json),
        None => (measure(&args)?, args.json),
    };
    if let Some(path) = &args.out {
        measured.write(path)?;
    }
    let summary = Summary::of(measured);
    if json {
        println!("{}", serde_json::to_string(&summary)?);
    } else if args.load_only {
        summary.violation_examples.iter().for_each(|example| println!("violation: {example}"));
    } else {
        println!("{summary}");
    }
    Ok(if summary.violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn merge(files: &[PathBuf]) -> Result<Measured> {
    let (first, rest) = files.split_first().context("name the files to merge")?;
    let mut merged = Measured::read(first)?;
    for path in rest {
        merged.merge(Measured::read(path)?).with_context(|| format!("cannot merge {}", path.display()))?;
    }
    Ok(merged)
}

fn measure(args: &Args) -> Result<Measured> {
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut plan = plan(args, seed)?;
    let cluster = args.nodes.is_empty().then(|| launch(args, &plan.scenario)).transpose()?;
    if let Some(cluster) = &cluster {
        plan.access = cluster.access().clone();
        plan.nodes = cluster.nodes().iter().map(|node| node.grpc.to_string()).collect();
    }
    let members = block_on(async { Ok(fetch_map(&plan.nodes, &plan.access).await?.members) })?;
    let scenario = &plan.scenario;
    for region in &scenario.regions {
        ensure!(
            members.iter().any(|member| member.region == region.name),
            "the cluster has no region {}",
            region.name
        );
    }
    eprintln!(
        "{} at scale {}, seed {seed}: {} lists, {} sessions",
        scenario.name, args.scale, scenario.lists.count, scenario.sessions.count
    );
    let mut measured = Measured {
        run: Identity {
            scenario: scenario.name.clone(),
            scale: args.scale,
            seed,
            start_at_ms: 0,
            warm_up_s: scenario.warm_up_s,
            duration_s: scenario.duration_s,
            regions: scenario.regions.iter().map(|region| region.name.clone()).collect(),
        },
        parts: [format!(
            "{} {}/{}",
            args.region.as_deref().unwrap_or("all"),
            plan.part.index + 1,
            plan.part.of
        )]
        .into(),
        share: plan.share(),
        ..Measured::default()
    };
    if args.skip_load {
        ensure!(
            block_on(load::ends_loaded(&plan))? == [true; 2],
            "this seed's lists are not loaded at this scale; use --load-only first"
        );
    } else {
        measured.loaded = Some(load::load(&plan, args.load_rate, &mut measured.violations)?);
    }
    if !args.load_only {
        let timing = schedule(&plan, args.start_at, &mut measured.run)?;
        let books =
            send_traffic(&plan, cluster.as_ref(), &members, timing, threads(args, &plan), &mut measured)?;
        compare_replicas(&plan, cluster.as_ref(), timing, books, &mut measured)?;
    }
    drop(cluster);
    let history_is_complete = plan.is_whole() && !args.skip_load && !args.load_only;
    if let (Some(recorder), Some(path)) = (plan.recorder, &args.history) {
        recorder.finish()?;
        if history_is_complete {
            check_history(path, &mut measured)?;
        }
    }
    Ok(measured)
}

fn plan(args: &Args, seed: u64) -> Result<Plan> {
    let mut scenario =
        Scenario::read(args.scenario.as_deref().context("name a scenario")?)?.scaled(args.scale)?;
    scenario.duration_s = args.duration.unwrap_or(scenario.duration_s);
    scenario.warm_up_s = args.warm_up.unwrap_or(scenario.warm_up_s);
    let length = u64::from(scenario.warm_up_s) + u64::from(scenario.duration_s);
    ensure!(scenario.duration_s > 0 && length <= 86_400, "a run lasts from a second to a day");
    if args.skip_faults || args.load_only {
        scenario.faults.clear();
    }
    ensure!(
        args.nodes.is_empty() || scenario.faults.is_empty(),
        "faults can be done only to a cluster that the benchmark starts; add --skip-faults and cause them yourself"
    );
    let population = Population::new(&scenario, seed)?;
    let part = args.part.unwrap_or(Part::WHOLE);
    let mut plan = Plan {
        scenario,
        population,
        nodes: args.nodes.clone(),
        access: args.access.load()?,
        region: None,
        part,
        recorder: None,
    };
    if let Some(name) = &args.region {
        plan.region =
            Some(plan.region_named(name).with_context(|| format!("the scenario has no region {name}"))?);
    }
    ensure!(plan.most_threads() > 0, "this part has too few lists; use fewer parts or a larger scale");
    ensure!(plan.is_whole() || args.load_only || args.start_at.is_some(), "parts need a common --start-at");
    if let Some(path) = &args.history {
        plan.recorder =
            Some(Recorder::create(path, args.history_sample, Duration::from_millis(args.clock_error_ms))?);
    }
    Ok(plan)
}

fn threads(args: &Args, plan: &Plan) -> u32 {
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    let needed = (plan.scenario.per_second.total() * plan.share() / CALLS_PER_THREAD).ceil() as u32;
    args.threads.unwrap_or(needed.min(cores)).clamp(1, plan.most_threads())
}

fn launch(args: &Args, scenario: &Scenario) -> Result<LocalCluster> {
    let mut config = ClusterConfig::new(args.node_binary.clone().map_or_else(std::env::current_exe, Ok)?);
    config.secured = args.tls;
    config.dir = args.dir.clone();
    config.regions = scenario.regions.iter().map(|region| region.name.clone()).collect();
    config.nodes_per_region = args.nodes_per_region.unwrap_or(scenario.cluster.nodes_per_region);
    config.network.bandwidth_mbit = scenario.cluster.bandwidth_mbit;
    config.settings.extend(scenario.cluster.node.clone());
    for setting in &args.node_setting {
        config
            .settings
            .extend(setting.parse::<toml::Table>().with_context(|| format!("--node-setting {setting}"))?);
    }
    let cluster = LocalCluster::launch(config)?;
    faults::validate(&scenario.faults, &cluster)?;
    Ok(cluster)
}

/// Fixes the start, and enters it in a list of the runs on this seed's lists. The other entries are earlier runs.
fn schedule(plan: &Plan, start_at: Option<u64>, run: &mut Identity) -> Result<Timing> {
    let start_at = start_at.map_or(since_1970() + HEAD_START, Duration::from_secs);
    let wait = start_at.checked_sub(since_1970()).filter(|wait| wait.as_secs() < 86_400);
    let start = Instant::now() + wait.context("--start-at must lie within the next day")?;
    run.start_at_ms = start_at.as_millis() as u64;
    let earlier_runs = block_on(async {
        let client = Client::connect(&plan.nodes, plan.options()).await?;
        let runs = client.session(format!("runs-{:06x}", plan.population.tag()));
        runs.add(run.start_at_ms.to_string(), 1).await?;
        Ok(runs.read().await?.list.unwrap_or_default().items.len().saturating_sub(1) as u32)
    })?;
    ensure!(
        earlier_runs < u32::MAX >> SERIAL_BITS_PER_RUN,
        "this seed's lists are used up; load another seed"
    );
    let warm = start + Duration::from_secs(plan.scenario.warm_up_s.into());
    Ok(Timing { start, warm, end: warm + Duration::from_secs(plan.scenario.duration_s.into()), earlier_runs })
}

fn send_traffic(
    plan: &Plan,
    cluster: Option<&LocalCluster>,
    members: &[Member],
    timing: Timing,
    threads: u32,
    measured: &mut Measured,
) -> Result<Vec<Books>> {
    let fresh = Mutex::new(Tally::default());
    std::thread::scope(|scope| {
        let drive = async |thread, ()| traffic::drive(plan, timing, thread, &fresh).await;
        let senders = scope.spawn(move || on_threads(vec![(); threads as usize], drive));
        let probes = scope.spawn(|| block_on(probe::measure(plan, timing)));
        let faults =
            scope.spawn(|| cluster.map_or(Ok(Vec::new()), |cluster| faults::inflict(plan, cluster, timing)));
        let spent = scope.spawn(|| match cluster {
            Some(cluster) => Some(meter::from_outside(cluster, timing)),
            None => meter::from_metrics(plan, members, timing),
        });
        eprintln!("{LIVE_HEADING}");
        let warm_up = plan.scenario.warm_up_s;
        for second in 1..=warm_up + plan.scenario.duration_s {
            sleep_until(timing.start + Duration::from_secs(second.into()) + LIVE_LINE_LAG);
            let ended = Tally::take_from(&fresh);
            eprintln!("{}", live_line(i64::from(second) - i64::from(warm_up), &ended.sum_from(0)));
            measured.tally.merge(ended);
        }
        let driven = join(senders)?;
        measured.tally.merge(Tally::take_from(&fresh));
        (measured.visible, measured.faults, measured.spent) = (join(probes)?, join(faults)?, join(spent));
        let keep_books = |driven: traffic::Driven| {
            measured.races.extend(driven.races);
            measured.threads_busy.push(driven.busy);
            driven.books
        };
        Ok(driven.into_iter().map(keep_books).collect())
    })
}

fn compare_replicas(
    plan: &Plan,
    cluster: Option<&LocalCluster>,
    timing: Timing,
    books: Vec<Books>,
    measured: &mut Measured,
) -> Result<()> {
    if let Some(cluster) = cluster {
        for (_, why) in cluster.crashed() {
            measured.violations.note(format_args!("a node fell over: {why}"));
        }
        if let Err(error) = faults::mend(cluster) {
            measured.violations.note(format_args!("the cluster did not come back: {error:#}"));
        }
    }
    // Other parts may still have calls under way, and a call in doubt may yet take effect.
    if !plan.is_whole() {
        sleep_until(timing.end + CALL_DEADLINE + HEAD_START);
    }
    if measured.tally.errors.contains_key(trellis_api::ErrorCode::Unknown.name()) {
        std::thread::sleep(CALL_DEADLINE);
    }
    eprintln!("comparing the replicas");
    let population = &plan.population;
    let is_sampled = |side: &Side| {
        population.fraction(Purpose::Audit, side.household) < UNTOUCHED_SAMPLE
            || plan
                .recorder
                .as_ref()
                .is_some_and(|recorder| recorder.covers(&population.list_name(side.household)))
    };
    let compared = on_threads(books, async |thread, books: Books| {
        let Books { ledgers, by_side, mut checks, .. } = books;
        let untouched = plan.homes(thread).filter(|side| is_sampled(side) && !by_side.contains_key(side));
        let ledgers = ledgers
            .into_iter()
            .chain(untouched.map(|side| Ledger::new(population, side, timing.earlier_runs)));
        let (due, exact) = (checks.items_due, checks.items_exact);
        let lists = converge::compare(plan, ledgers, Stage::Final, &mut checks).await?;
        Ok((lists, due, exact, checks.violations))
    })?;
    for (lists, due, exact, violations) in compared {
        measured.lists_compared += lists;
        measured.items_due += due;
        measured.items_exact += exact;
        measured.violations.merge(violations);
    }
    Ok(())
}

fn check_history(path: &Path, measured: &mut Measured) -> Result<()> {
    eprintln!("checking the history");
    let report = trellis_check::check(&History::load(path)?);
    if !report.is_clean() {
        measured.violations.note(format_args!("`trellis check {}` shows more: {report}", path.display()));
        measured.violations.count += report.violation_count() - 1;
    }
    Ok(())
}
