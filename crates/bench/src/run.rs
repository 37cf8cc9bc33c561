//! A run from start to end: find or start the cluster, load, send traffic, compare the replicas, report.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use trellis_api::Map;
use trellis_client::{Client, fetch_map};

use crate::args::{Args, Command};
use crate::converge::{self, Stage};
use crate::history::Recorder;
use crate::ledger::{Checks, Ledger, SERIAL_BITS_PER_RUN};
use crate::plan::{CALL_DEADLINE, Part, Plan, Timing, block_on, join, on_threads, since_1970, sleep_until};
use crate::population::{Purpose, Side};
use crate::report::{Identity, LIVE_HEADING, Measured, Origin, Summary, Tally, Violations, live_line};
use crate::scenario::Scenario;
use crate::scene::Scene;
use crate::threads::{self, Thread};
use crate::traffic::{self, Books};
use crate::{cast, faults, feed, gauges, launch, load, meter, probe, seats};

/// For the threads to connect.
const HEAD_START: Duration = Duration::from_secs(2);
/// Threads hand in their waits on the second.
const LIVE_LINE_LAG: Duration = Duration::from_millis(100);
/// No request waits at a node for longer than five seconds.
const LONGEST_DOUBT: Duration = Duration::from_secs(6);
/// Of the lists that no session opened, those that are compared in the end.
const UNTOUCHED_SAMPLE: f64 = 0.01;

/// Fails the process if any promise was broken, or garbage collection has stalled.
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
    Ok(if summary.violations == 0 && !summary.collection_stalled {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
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
    let (mut origin, seed) = (Origin::here(), args.seed.unwrap_or_else(|| rand::random::<u32>().into()));
    let (mut plan, scratch) = (plan(args, seed)?, tempfile::tempdir()?);
    let history = record(args, &mut plan, scratch.path())?;
    let cluster = args.nodes.is_empty().then(|| launch::launch(args, &plan.scenario)).transpose()?;
    origin.cores_per_node = plan.scenario.cluster.cores_per_node.filter(|_| cluster.is_some());
    // By now the nodes have taken any cores that are their own.
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    let threads = threads::choose(&plan, args.threads, cores)?;
    if let Some(cluster) = &cluster {
        plan.access = cluster.access().clone();
        plan.nodes = cluster.founders().iter().map(|node| node.grpc.to_string()).collect();
    }
    let map = block_on(async { Ok(fetch_map(&plan.nodes, &plan.access).await?) })?;
    fit(&plan, &map)?;
    let Scenario { name, lists, sessions, .. } = &plan.scenario;
    eprintln!(
        "{name} at scale {}, seed {seed}: {} lists, {} sessions",
        args.scale, lists.count, sessions.count
    );
    let part =
        format!("{} {}/{}", args.region.as_deref().unwrap_or("all"), plan.part.index + 1, plan.part.of);
    let run = identity(&plan.scenario, &map, args.scale, seed);
    let mut measured =
        Measured { run, origin, parts: [part].into(), share: plan.share(), ..Measured::default() };
    if args.skip_load {
        ensure!(
            block_on(load::ends_loaded(&plan))? == [true; 2],
            "this seed's lists are not loaded at this scale; use --load-only first"
        );
    } else {
        measured.loaded = Some(load::load(&plan, args.load_rate, &mut measured.violations)?);
    }
    if !args.load_only {
        if let Some(cluster) = &cluster {
            faults::BadLinks::default().impose(cluster.network(), &plan.scenario.cluster)?;
        }
        let timing = schedule(&plan, args.start_at, &mut measured.run)?;
        let scene = Scene::new(&plan, cluster.as_ref(), &map, timing)?;
        let (books, readers) = send_traffic(&scene, threads, &mut measured)?;
        wind_down(&scene, &mut measured);
        compare_replicas(&scene, books, &mut measured)?;
        measured.receipts.merge(block_on(feed::finish(&scene, readers, &mut measured.violations))?);
    }
    if let Some(cluster) = cluster.filter(|_| args.stop_nodes) {
        cluster.stop_all();
    }
    plan.recorder.map(Recorder::finish).transpose()?;
    if let Some(path) = history {
        check_history(&path, scratch.path(), &mut measured)?;
    }
    Ok(measured)
}

fn plan(args: &Args, seed: u64) -> Result<Plan> {
    let scenario = Scenario::read(args.scenario.as_deref().context("name a scenario")?, &args.set)?;
    let duration_s = args.duration.unwrap_or(scenario.duration_s);
    let mut scenario = scenario.scaled(args.scale)?.lasting(duration_s);
    scenario.warm_up_s = args.warm_up.unwrap_or(scenario.warm_up_s);
    let length = u64::from(scenario.warm_up_s) + u64::from(scenario.duration_s);
    ensure!(scenario.duration_s > 0 && length <= 86_400, "a run lasts from a second to a day");
    if args.skip_faults {
        (scenario.faults, scenario.random_faults, scenario.backlog) = Default::default();
    }
    let mut plan = Plan::new(scenario, seed, args.part.unwrap_or(Part::WHOLE))?;
    plan.access = args.access.load()?;
    (plan.nodes, plan.doomed_disks) = (args.nodes.clone(), args.lost_disk.clone());
    if !args.nodes.is_empty() {
        let wipes = plan.scenario.faults.iter().filter(|timed| matches!(timed.fault, faults::Fault::Wipe(_)));
        plan.doomed_disks.extend(wipes.flat_map(|timed| timed.fault.names()).cloned());
    }
    plan.own_notes = args.own_notes;
    if let Some(name) = &args.region {
        plan.region =
            Some(plan.region_named(name).with_context(|| format!("the scenario has no region {name}"))?);
    }
    plan.wires = args.wires;
    ensure!(plan.is_whole() || args.load_only || args.start_at.is_some(), "parts need a common --start-at");
    Ok(plan)
}

/// Starts the recorder, if a history is wanted. Returns its file, if that will be all there is to check.
fn record(args: &Args, plan: &mut Plan, scratch: &Path) -> Result<Option<PathBuf>> {
    let is_in_steps = args.skip_load || args.load_only;
    // Unless asked otherwise, leave out the lists whose past is not in this run.
    let usual = plan.scenario.history_sample.map(|sample| if is_in_steps { 0.0 } else { sample });
    let Some(sample) = args.history_sample.or(usual).or(args.history.as_ref().map(|_| 1.0)) else {
        return Ok(None);
    };
    ensure!(
        plan.is_whole() || args.load_only || args.history.is_some(),
        "give each part a --history, and then all the files to `trellis check`"
    );
    let path = args.history.clone().unwrap_or_else(|| scratch.join("history.jsonl.zst"));
    let recorder = Recorder::create(&path, sample, Duration::from_millis(args.clock_error_ms))?;
    // No one tells the benchmark when a spare joins a cluster that it did not start.
    if !args.nodes.is_empty() && plan.scenario.cluster.spares_per_region > 0 {
        recorder.shards_begin_to_move(plan.scenario.region_names());
    }
    if !args.nodes.is_empty() && !args.own_notes {
        recorder.nodes_may_stop_unnoted();
    }
    plan.recorder = Some(recorder);
    let has_every_attempt = plan.is_whole() && !args.load_only && (!args.skip_load || sample == 0.0);
    Ok((has_every_attempt && !args.own_notes).then_some(path))
}

/// Finds a misspelt name before the lists are loaded.
fn fit(plan: &Plan, map: &Map) -> Result<()> {
    for name in plan.scenario.region_names() {
        ensure!(map.members.iter().any(|member| member.region == name), "the cluster has no region {name}");
    }
    for name in &plan.doomed_disks {
        let region = plan.region_of(map.members.iter().find(|member| member.name == *name));
        plan.lost_disks.add(region.with_context(|| format!("the cluster has no node {name}"))?);
    }
    ensure!(!map.shards.is_empty(), "the cluster has no shards");
    faults::validate(&plan.scenario.faults, &map.members)
}

fn identity(scenario: &Scenario, map: &Map, scale: f64, seed: u64) -> Identity {
    Identity {
        scenario: scenario.name.clone(),
        scale,
        seed,
        start_at_ms: 0,
        warm_up_s: scenario.warm_up_s,
        duration_s: scenario.duration_s,
        regions: scenario.region_names().collect(),
        nodes: map.members.iter().map(|member| (member.name.clone(), member.region.clone())).collect(),
        hot_list: scenario.hot_list.clone(),
        outage: scenario.outage(),
        surges: scenario.surges.clone(),
    }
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
    scene: &Scene,
    threads: Vec<Thread>,
    measured: &mut Measured,
) -> Result<(Vec<Books>, Vec<feed::Reader>)> {
    let (plan, timing, mut broken) = (scene.plan, scene.timing, Violations::default());
    let kept = std::thread::scope(|scope| {
        let drive = async |_, thread| traffic::drive(scene, thread).await;
        let senders = scope.spawn(move || on_threads(threads, drive));
        let cast = scope.spawn(|| cast::perform(scene));
        let readers = scope.spawn(|| block_on(feed::follow(scene)));
        let probes = scope.spawn(|| block_on(probe::measure(plan, timing)));
        let faults = scope.spawn(|| faults::inflict(scene, &mut broken));
        let spent = scope.spawn(|| match scene.cluster {
            Some(cluster) => Some(meter::from_outside(cluster, timing)),
            None => meter::from_metrics(scene),
        });
        scope.spawn(|| gauges::watch(scene));
        let seats = scope.spawn(|| block_on(seats::watch(scene)));
        eprintln!("{LIVE_HEADING}");
        let warm_up = plan.scenario.warm_up_s;
        for second in 1..=warm_up + plan.scenario.duration_s {
            sleep_until(timing.start + Duration::from_secs(second.into()) + LIVE_LINE_LAG);
            let ended = Tally::take_from(&scene.fresh);
            eprintln!("{}", live_line(i64::from(second) - i64::from(warm_up), &ended.sum_from(0)));
            measured.tally.merge(ended);
        }
        let driven = join(senders)?;
        let probed = join(probes)?;
        (measured.visible, measured.faults, measured.spent) =
            (probed.sum_from(0).visible, join(faults)?, join(spent));
        measured.tally.merge(probed);
        measured.findings = join(cast)?;
        join(seats)?;
        let keep_books = |mut driven: traffic::Driven| {
            driven.books.close(&scene.handovers);
            measured.receipts.won.extend(driven.books.receipts.take().unwrap_or_default());
            measured.races.extend(driven.races);
            measured.threads_busy.push(driven.busy);
            measured.connections += driven.connections;
            driven.books
        };
        anyhow::Ok((driven.into_iter().map(keep_books).collect(), join(readers)?))
    })?;
    measured.tally.merge(Tally::take_from(&scene.fresh));
    measured.violations.merge(broken);
    measured.is_calm =
        scene.is_healthy() && plan.scenario.surges.is_empty() && plan.scenario.tombstones.is_none();
    Ok(kept)
}

/// Leaves the cluster whole and quiet, or says why it is not.
fn wind_down(scene: &Scene, measured: &mut Measured) {
    let note_crashes = |violations: &mut Violations| {
        for (_, why) in scene.cluster.iter().flat_map(|cluster| cluster.crashed()) {
            violations.note(format_args!("a node fell over: {why}"));
        }
    };
    note_crashes(&mut measured.violations);
    // Other parts may still have calls under way.
    if !scene.plan.is_whole() {
        sleep_until(scene.timing.end + CALL_DEADLINE + HEAD_START);
    }
    match cast::encore(scene) {
        Ok(findings) => measured.findings.merge(findings),
        Err(error) => measured.violations.note(format_args!("the scenario could not be finished: {error:#}")),
    }
    if let Err(error) = faults::mend(scene) {
        measured.violations.note(format_args!("the cluster did not come back: {error:#}"));
        note_crashes(&mut measured.violations);
    }
    // A call in doubt may yet take effect.
    if scene.plan.scenario.has_faults()
        || measured.tally.errors.contains_key(trellis_api::ErrorCode::Unknown.name())
    {
        std::thread::sleep(LONGEST_DOUBT);
    }
}

fn compare_replicas(scene: &Scene, books: Vec<Books>, measured: &mut Measured) -> Result<()> {
    let (plan, timing) = (scene.plan, scene.timing);
    eprintln!("comparing the replicas");
    let population = &plan.population;
    let is_sampled = |side: &Side| {
        population.fraction(Purpose::Audit, side.household) < UNTOUCHED_SAMPLE
            || plan
                .recorder
                .as_ref()
                .is_some_and(|recorder| recorder.covers(&population.list_name(side.household)))
    };
    let compared = on_threads(books, async |_, books: Books| {
        let Books { thread, ledgers, by_side, mut checks, .. } = books;
        let untouched = plan
            .homes(thread.part)
            .filter(|side| thread.owns(plan, *side) && is_sampled(side) && !by_side.contains_key(side));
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
    let (lists, mut checks) = (std::mem::take(&mut measured.findings.lists), Checks::default());
    measured.lists_compared +=
        block_on(converge::compare(plan, lists.into_iter(), Stage::Final, &mut checks))?;
    measured.violations.merge(checks.violations);
    Ok(())
}

fn check_history(path: &Path, scratch: &Path, measured: &mut Measured) -> Result<()> {
    eprintln!("checking the history");
    let report = trellis_check::check_files(&[path.to_owned()], scratch)?;
    if !report.is_clean() {
        eprintln!("{report}");
    }
    for violation in &report.violations {
        measured.violations.note(format_args!("{violation}"));
    }
    measured.violations.count += report.violation_count() - report.violations.len() as u64;
    measured.history = Some(serde_json::to_value(&report)?);
    Ok(())
}
