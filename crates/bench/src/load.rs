//! Filling the lists before a run, with batches of adds at each household's home replica, as fast as it takes them.
//! A scenario may then give them a past.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use trellis_api::request::Call;
use trellis_api::{BatchEdit, BatchRequest, ErrorCode, Op};
use trellis_client::{Client, Error, Route, Submission};

use crate::aging::Past;
use crate::converge::{self, Stage};
use crate::ledger::{Checks, Ledger};
use crate::names;
use crate::plan::{CALL_DEADLINE, Part, Plan, block_on, on_threads};
use crate::population::{Population, Purpose, Region, Side};
use crate::report::{Loaded, Violations};

/// Calls in flight on each thread.
const WINDOW: usize = 512;
/// The most edits that the store takes in one call.
const MAX_BATCH: usize = 100;
const LISTS_PER_THREAD: f64 = 200_000.0;
const PAST_EDITS_PER_THREAD: f64 = 10e6;
const MOST_THREADS: u32 = 8;
/// An edit's id may expire after a minute, and then nothing says whether it counted.
const GIVE_UP_AFTER: Duration = Duration::from_secs(45);
/// How many lists must be alike everywhere before the load counts as spread.
const SAMPLED_LISTS: f64 = 2000.0;
const PLAIN_PROGRESS_EVERY: Duration = Duration::from_secs(10);

/// Whether the first and the last of the lists that this process would load have been used.
pub async fn ends_loaded(plan: &Plan) -> Result<[bool; 2]> {
    let client = Client::connect(&plan.nodes, plan.options()).await?;
    let is_used = async |side: Option<Side>| {
        let side = side.context("this part has no list; use fewer parts")?;
        let home = plan.routes(Route::Near).swap_remove(side.region.into());
        let shown =
            client.session(plan.population.list_name(side.household).as_str()).via(home).read().await?;
        anyhow::Ok(shown.list.is_some_and(|list| list != Default::default()))
    };
    let mut homes = plan.homes(Part::WHOLE);
    Ok([is_used(homes.next()).await?, is_used(homes.next_back()).await?])
}

/// `rate` is in items a second.
pub fn load(plan: &Plan, rate: Option<f64>, violations: &mut Violations) -> Result<Loaded> {
    ensure!(
        block_on(ends_loaded(plan))? == [false; 2],
        "this seed's lists are loaded already; use --skip-load or another seed"
    );
    let lists = f64::from(plan.population.count) * plan.share();
    let past_edits = plan.scenario.lists.past_edits * plan.share();
    let threads = (lists / LISTS_PER_THREAD).max(past_edits / PAST_EDITS_PER_THREAD);
    let threads = (threads.ceil() as u32).clamp(1, MOST_THREADS);
    let progress = progress_of(lists as u64, "lists")?;
    let (started, rate) = (Instant::now(), rate.map_or(f64::INFINITY, |rate| rate / f64::from(threads)));
    let items = on_threads(vec![(); threads as usize], async |thread, ()| {
        let homes = plan.homes(thread).inspect(|_| progress.inc(1));
        let batches = homes
            .flat_map(|side| batches(&plan.population, side).into_iter().map(move |batch| (side, batch)));
        send(plan, thread, batches, rate, &progress).await
    })?;
    let loaded = Loaded {
        lists: progress.position(),
        items: items.iter().sum(),
        seconds: started.elapsed().as_secs_f64(),
    };
    progress.finish_and_clear();
    eprintln!("loaded {} lists with {} items in {:.0} s", loaded.lists, loaded.items, loaded.seconds);

    if past_edits > 0.0 {
        age(plan, threads, rate)?;
    }

    // Loading can outrun replication, and the run should not begin with its backlog.
    let population = &plan.population;
    let is_recorded =
        |household| plan.recorder.as_ref().is_some_and(|it| it.covers(&population.list_name(household)));
    let sample = plan.homes(Part::WHOLE).filter(|side| {
        population.fraction(Purpose::Audit, side.household) < SAMPLED_LISTS / lists
            || is_recorded(side.household)
    });
    let mut checks = Checks::default();
    block_on(converge::compare(
        plan,
        sample.map(|side| Ledger::new(population, side, 0)),
        Stage::Loaded,
        &mut checks,
    ))?;
    violations.merge(checks.violations);
    Ok(loaded)
}

fn age(plan: &Plan, threads: u32, rate: f64) -> Result<()> {
    let pasts = Vec::from_iter((0..threads).map(|index| Past::new(plan, Part { index, of: threads })));
    let (progress, started) =
        (progress_of(pasts.iter().map(Past::edits_left).sum(), "past edits")?, Instant::now());
    on_threads(pasts, async |thread, past| {
        send(plan, thread, past.inspect(|_| progress.inc(1)), rate, &progress).await
    })?;
    progress.finish_and_clear();
    eprintln!("sent {} past edits in {:.0} s", progress.position(), started.elapsed().as_secs_f64());
    Ok(())
}

fn progress_of(count: u64, what: &'static str) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("loading {wide_bar} {human_pos}/{human_len} {msg}, {eta} left")?;
    Ok(ProgressBar::new(count).with_style(style).with_message(what))
}

/// Returns how many edits the batches had.
async fn send(
    plan: &Plan,
    thread: Part,
    mut batches: impl Iterator<Item = (Side, BatchRequest)>,
    rate: f64,
    progress: &ProgressBar,
) -> Result<u64> {
    let mut pipeline = plan.connect::<(Region, Option<Instant>)>().await?;
    // At a set rate, a fiftieth of a second's items.
    let window = WINDOW.min((rate / 50.0 / plan.scenario.lists.median_items + 1.0) as usize);
    let routes = plan.routes(Route::Region);
    let submission =
        |call, region: Region| Submission { call, route: routes[usize::from(region)].clone(), session: 0 };
    let (mut finished, mut items) = (Vec::new(), 0);
    let (began, mut last_told, mut last_taken) = (Instant::now(), Instant::now(), Instant::now());
    loop {
        let ahead = Duration::from_secs_f64(items as f64 / rate).saturating_sub(began.elapsed());
        if !ahead.is_zero() {
            tokio::time::sleep(ahead).await;
        }
        let now = Instant::now();
        while pipeline.in_flight() < window
            && let Some((side, batch)) = batches.next()
        {
            pipeline.submit(submission(Call::Batch(batch), side.region), (side.region, None));
        }
        if progress.is_hidden() && thread.index == 0 && now - last_told > PLAIN_PROGRESS_EVERY {
            eprintln!(
                "loading: {} of about {} {}",
                progress.position(),
                progress.length().unwrap_or_default(),
                progress.message()
            );
            last_told = now;
        }
        if pipeline.in_flight() == 0 {
            return Ok(items);
        }
        pipeline.finished(&mut finished).await;
        for call in finished.drain(..) {
            let (region, in_doubt_since) = call.context;
            let Err(error) = call.result else {
                let Call::Batch(batch) = &call.call else { unreachable!("only batches are sent") };
                (items, last_taken) = (items + batch.edits.len() as u64, now);
                continue;
            };
            // A batch that was only ever refused may be sent for as long as others get through.
            let doubt = matches!(error, Error::Unknown { .. }).then(|| now - CALL_DEADLINE);
            let in_doubt_since = in_doubt_since.or(doubt);
            let may_pass =
                matches!(error.code(), ErrorCode::Overloaded | ErrorCode::Unknown | ErrorCode::NoReplica);
            if !may_pass || in_doubt_since.unwrap_or(last_taken).elapsed() > GIVE_UP_AFTER {
                bail!("cannot load in {}: {error}", plan.scenario.regions[usize::from(region)].name);
            }
            pipeline.submit(submission(call.call, region), (region, in_doubt_since));
        }
    }
}

/// One call for each item would be sixteen times as many calls, each applied at five replicas.
fn batches(population: &Population, side: Side) -> Vec<BatchRequest> {
    let add = |(serial, quantity): (u32, i32)| BatchEdit {
        op: Op::Add.into(),
        item: Some(names::item(side.household, side.owner, serial)),
        quantity: Some(quantity.into()),
        ..Default::default()
    };
    let (list, mut adds) =
        (population.list_name(side.household), population.loaded(side).map(add).peekable());
    let next = || {
        adds.peek()?;
        let edits = adds.by_ref().take(MAX_BATCH).collect();
        Some(BatchRequest { list: list.to_string(), edits, ..Default::default() })
    };
    std::iter::from_fn(next).collect()
}
