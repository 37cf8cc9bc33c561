//! One thread's open loop.
//!
//! Calls are planned as a Poisson process and sent when their time comes, whatever is still unanswered. A wait runs
//! from the planned time, so a stall shows in full, even one of the generator's own; how late calls left is
//! measured too, to tell the two apart.

mod books;
mod demanded;
mod diary;
mod messages;
mod openings;
mod races;
mod rescue;
mod shoppers;
mod sources;
mod stranded;

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rustix::time::{ClockId, clock_gettime};
use slab::Slab;
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{ErrorCode, Verdict, shard_of};
use trellis_client::{CallExt, Finished, Options, Pipeline, Route, Sent, Submission};

use crate::ledger::{Intent, Listing, Ticket};
use crate::plan::{CALL_DEADLINE, Plan, sleep_until};
use crate::population::Purpose;
use crate::prefetch::prefetch;
use crate::report::{Op, Tally, UNKNOWN_THEN_UNREACHABLE};
use crate::scenario::Surge;
use crate::scene::Scene;
use crate::threads::Thread;
pub use books::Books;
use messages::Messages;
use races::Races;
pub use races::{RaceResult, judge_races};
use shoppers::Shoppers;
use stranded::{Stage, Stranded};

/// A thread that is behind still reads its answers after this many calls.
const CALLS_PER_TURN: usize = 256;
/// A session, its ledger and that one's items are each a cache miss. Each is asked for this many calls before the next.
const CALLS_PER_MISS: usize = 2;
/// Waking for every call and answer would cost several times as much as the calls do. The pause is part of the waits.
const USUAL_TURN_US: u16 = 500;

/// A call that is ready to go.
struct Draft {
    call: Call,
    ledger: u32,
    ticket: Ticket,
    caller: Caller,
}

#[derive(Clone, Copy)]
enum Caller {
    Session { slot: u32, sent: Sent },
    Race { number: u32, step: races::Step },
}

#[derive(Clone, Copy)]
struct UnderWay {
    stage: Stage,
    planned: Duration,
    ledger: u32,
    ticket: Ticket,
    caller: Caller,
}

/// What a thread has when its traffic is over.
pub struct Driven {
    pub books: Books,
    pub races: Vec<RaceResult>,
    /// The share of one core that it used.
    pub busy: f64,
    pub connections: u32,
}

/// The Poisson process of all calls but those of races.
struct Arrivals<'a> {
    surges: &'a [Surge],
    warm_up_s: f64,
    rates: [f64; 5],
    total: f64,
    next: Duration,
    rng: SmallRng,
}

impl Arrivals<'_> {
    fn advance(&mut self) -> Op {
        let at_s = self.next.as_secs_f64() - self.warm_up_s;
        let surge = self.surges.iter().find(|surge| (surge.from_s..surge.until_s).contains(&at_s));
        let gap = self.rng.sample::<f64, _>(Exp1) / (self.total * surge.map_or(1.0, |surge| surge.times));
        self.next = self.next.saturating_add(Duration::try_from_secs_f64(gap).unwrap_or(Duration::MAX));
        let mut left = self.rng.random::<f64>() * self.total;
        let drawn = Op::ALL.into_iter().find(|op| {
            left -= self.rates[*op as usize];
            left < 0.0
        });
        drawn.unwrap_or(Op::Read)
    }
}

struct Traffic<'a> {
    scene: &'a Scene<'a>,
    plan: &'a Plan,
    start: Instant,
    /// Like all times here, since `start`.
    end: Duration,
    pipeline: Pipeline<UnderWay>,
    routes: Vec<Route>,
    /// Above a session's own number, this makes it unique in a history.
    session_prefix: u64,
    arrivals: Arrivals<'a>,
    /// For each shard, if there is a hot list: the regions in which the two share a node.
    overlaps: Vec<u8>,
    shoppers: Shoppers<'a>,
    races: Races<'a>,
    can_rescue: bool,
    stranded: Slab<Stranded>,
    books: Books,
    messages: Messages,
    tally: Tally,
}

/// Sends the thread's traffic, and hands in what it measures each second.
pub async fn drive(scene: &Scene<'_>, thread: Thread) -> Result<Driven> {
    let (plan, timing) = (scene.plan, scene.timing);
    let share = thread.share(plan);
    let key = [timing.earlier_runs, thread.region.map_or(255, u32::from), plan.part.index, thread.part.index];
    let key = key.into_iter().fold(0, |key, field| key << 16 | u64::from(field));
    let mut rng = SmallRng::seed_from_u64(plan.population.hash(Purpose::Traffic, key));
    let rates = races::rates_without_races(&plan.scenario).map(|rate| rate * share);
    let mut arrivals = Arrivals {
        surges: &plan.scenario.surges,
        warm_up_s: plan.scenario.warm_up_s.into(),
        rates,
        total: rates.iter().sum(),
        next: Duration::ZERO,
        rng: SmallRng::from_rng(&mut rng),
    };
    arrivals.advance();
    let (start, end) = (timing.start, timing.end - timing.start);
    let shoppers = Shoppers::new(plan, thread, rng);
    let options = Options {
        carrier: plan.wires.carrier(thread.part.of),
        leaves_lists_encoded: true,
        ..plan.recorded()
    };
    let traffic = Traffic {
        scene,
        can_rescue: plan.scenario.can_rescue(),
        stranded: Slab::new(),
        plan,
        start,
        end,
        pipeline: plan.connect_with(options).await?,
        routes: plan.routes(if plan.scenario.sessions.stay_in_region { Route::Region } else { Route::Near }),
        overlaps: crate::cast::overlaps(scene),
        session_prefix: plan.population.hash(Purpose::Traffic, key) << 48 >> 16,
        arrivals,
        books: Books::new(scene, thread, shoppers.sessions_within(end)),
        shoppers,
        races: Races::new(plan, thread, timing.earlier_runs, end),
        messages: Messages::new(scene, plan.wires.connections_of_each(thread.part.of)),
        tally: Tally::default(),
    };
    Ok(traffic.run().await)
}

impl Traffic<'_> {
    async fn run(mut self) -> Driven {
        let scene = self.scene;
        let turn = Duration::from_micros(
            self.plan.scenario.generator.turn_us.map_or(USUAL_TURN_US, u16::from).into(),
        );
        let cpu_before = thread_cpu();
        let (mut finished, mut cpu_reported) = (Vec::new(), cpu_before);
        let mut next_report = Duration::from_secs(1);
        let mut alarm = std::pin::pin!(tokio::time::sleep_until(self.start.into()));
        loop {
            let now = self.now();
            let next_call = self.send_due(now);
            let is_over = next_call.is_none() && self.pipeline.in_flight() == 0;
            if now >= next_report {
                let cpu = thread_cpu();
                self.tally.second(next_report - Duration::from_secs(1)).generator_cpu_seconds +=
                    cpu - std::mem::replace(&mut cpu_reported, cpu);
                self.tally.hand_to(&scene.fresh);
                next_report = Duration::from_secs(now.as_secs() + 1);
            }
            let wake = next_call.map_or(next_report, |next| next.min(next_report));
            alarm.as_mut().reset((self.start + wake).into());
            self.pipeline.flush();
            self.messages.flushed();
            run_connections().await;
            if wake > now {
                sleep_until(self.start + now + turn);
                run_connections().await;
            }
            tokio::select! {
                biased;
                () = self.pipeline.finished(&mut finished) => {}
                () = std::future::ready(()), if is_over || wake <= now => {}
                () = &mut alarm => {}
            }
            let now = self.now();
            self.books.allow_for(&scene.handovers);
            self.settle_all(&mut finished, now);
            if is_over {
                break;
            }
        }
        self.tally.hand_to(&scene.fresh);
        let busy = (thread_cpu() - cpu_before) / self.now().max(self.end).as_secs_f64();
        Driven {
            books: self.books,
            races: self.races.results,
            busy,
            connections: self.messages.connections(),
        }
    }

    fn now(&self) -> Duration {
        Instant::now().saturating_duration_since(self.start)
    }

    /// Returns when the next call is due, if any is left.
    fn send_due(&mut self, now: Duration) -> Option<Duration> {
        let mut budget = CALLS_PER_TURN;
        loop {
            let race = self.races.next_due();
            let planned = Some(race.min(self.arrivals.next)).filter(|planned| *planned < self.end)?;
            if planned > now || budget == 0 {
                return Some(planned);
            }
            budget -= 1;
            let draft = if planned == race {
                self.races.draft(&mut self.books)
            } else {
                let op = self.arrivals.advance();
                if now - planned > CALL_DEADLINE {
                    self.tally.second(planned).lateness.record(now - planned);
                    self.tally.fail(op, None, planned, "never_sent");
                    continue;
                }
                Some(self.shoppers.draft(op, planned, &mut self.books))
            };
            let Some(Draft { call, ledger, ticket, caller }) = draft else { continue };
            let (second, region) = (self.tally.second(planned), self.books.ledger(ledger).side.region);
            second.lateness.record(now - planned);
            second.calls_sent += 1;
            second.messages += u64::from(self.messages.add(region, call.list()));
            let route = self.routes[usize::from(region)].clone();
            let session = self.session_prefix | u64::from(ticket.session);
            let submit = if self.can_rescue { Pipeline::submit_until_stranded } else { Pipeline::submit };
            let context = UnderWay { stage: Stage::First, planned, ledger, ticket, caller };
            submit(&mut self.pipeline, Submission { call, route, session }, context);
        }
    }

    /// Each answer's ledger and session were last touched milliseconds ago, so they are asked for ahead of their use.
    fn settle_all(&mut self, finished: &mut Vec<Finished<UnderWay>>, now: Duration) {
        if self.can_rescue {
            *finished =
                std::mem::take(finished).into_iter().filter_map(|call| self.see_through(call)).collect();
        }
        for (at, call) in finished.iter().enumerate() {
            if let Some(Finished { context, .. }) = finished.get(at + 2 * CALLS_PER_MISS) {
                prefetch(self.books.ledger(context.ledger));
                if let Caller::Session { slot, .. } = context.caller {
                    self.shoppers.prefetch(slot);
                }
            }
            if let Some(Finished { context, .. }) = finished.get(at + CALLS_PER_MISS) {
                self.books.ledger(context.ledger).prefetch_items();
                if let Caller::Session { slot, .. } = context.caller {
                    self.shoppers.prefetch_token(slot);
                }
            }
            self.settle(call, now);
        }
        finished.clear();
    }

    fn settle(&mut self, finished: &Finished<UnderWay>, now: Duration) {
        let position = self.check(finished, now);
        self.count(finished, now);
        let UnderWay { ticket, caller, .. } = finished.context;
        match (caller, &finished.result) {
            (Caller::Session { slot, sent }, Ok(_)) => {
                self.shoppers.answered(slot, sent, finished, position, now)
            }
            (Caller::Session { slot, .. }, Err(error)) if error.code() == ErrorCode::SessionLost => {
                self.shoppers.lost(slot, &ticket);
            }
            (Caller::Session { .. }, Err(_)) => {}
            (Caller::Race { number, step }, _) => {
                self.races.ended(number, step, finished.call.clone(), finished.result.clone().ok(), now)
            }
        }
    }

    /// Holds a result against its ledger. Returns the position of its list or its outcome, or else 0.
    fn check(&mut self, finished: &Finished<UnderWay>, now: Duration) -> u64 {
        let mut enter = |listing: Option<&Listing>| {
            self.books.enter(self.plan, finished, listing, self.start + now);
            let (items, position) = listing.map_or((0, 0), |list| (list.items.len(), list.position));
            self.tally.second(finished.context.planned).items_read += items as u64;
            position
        };
        match (&finished.encoded_list, &finished.result) {
            // The ledger objects to a read without a list.
            (Some(bytes), _) => {
                Listing::with_encoded(bytes, |it| enter(Some(it))).unwrap_or_else(|| enter(None))
            }
            (None, Ok(Answer::Shown(shown))) => enter(shown.list.as_ref().map(Listing::of).as_ref()),
            (None, Ok(Answer::Decided(decided))) => {
                enter(None);
                decided.outcome.as_ref().map_or(0, |outcome| outcome.position)
            }
            (None, _) => enter(None),
        }
    }

    fn count(&mut self, finished: &Finished<UnderWay>, now: Duration) {
        let Finished {
            context: context @ UnderWay { planned, ledger, ticket, stage, .. },
            call,
            result,
            repeated,
            ..
        } = finished;
        let (planned, wait) = (*planned, now.saturating_sub(*planned));
        let (op, region) = (op_of(ticket.intent), self.books.ledger(*ledger).side.region);
        let mut is_left_out = false;
        match result {
            Ok(answer) => {
                self.tally.answer(op, region, planned, wait, answer, *repeated);
                if let Stage::Repeat { .. } = stage {
                    self.tally.second(planned).rescued += 1;
                }
            }
            Err(error) => {
                self.tally.fail(op, Some(region), planned, error.code().name());
                if self.is_demanded(context, error, now) {
                    self.tally.note_demanded(planned, error.code().name());
                    is_left_out = op == Op::Claim && error.code() == ErrorCode::SessionUnreachable;
                }
                let second = self.tally.second(planned);
                if is_left_out {
                    *second.unreachable.entry(region).or_default() += 1;
                } else if op == Op::Claim
                    && error.code() == ErrorCode::Unknown
                    && error.last().code() == ErrorCode::SessionUnreachable
                {
                    second.count(UNKNOWN_THEN_UNREACHABLE, 1);
                }
            }
        }
        if op == Op::Claim && !self.overlaps.is_empty() && !is_left_out {
            let overlap = self.overlaps[shard_of(call.list(), self.overlaps.len() as u32) as usize];
            let waits = self.tally.second(planned).claims_by_overlap.entry(overlap).or_default();
            if result.is_ok() { waits.record(wait) } else { waits.fail() }
        }
    }
}

/// The connections are tasks on this same thread. One yield polls their sockets, and the next lets them act.
async fn run_connections() {
    tokio::task::yield_now().await;
    tokio::task::yield_now().await;
}

fn op_of(intent: Intent) -> Op {
    match intent {
        Intent::Read => Op::Read,
        Intent::Edit { .. } | Intent::RaceEdit => Op::Edit,
        Intent::Claim { .. } | Intent::RaceClaim => Op::Claim,
        Intent::Release { .. } => Op::Release,
        Intent::Checkout { .. } => Op::Checkout,
    }
}

fn verdict_of(answer: &Answer) -> Option<Verdict> {
    match answer {
        Answer::Decided(decided) => Some(decided.outcome.as_ref()?.verdict()),
        _ => None,
    }
}

/// In seconds.
fn thread_cpu() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
