//! Three ways through a model: every state, random walks, and one given story.

use std::collections::HashMap;
use std::fmt::{self, Debug};
use std::hash::{Hash, Hasher};
use std::mem::discriminant;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stateright::{Checker, Model, Property};

const LONGEST_WALK: usize = 200;
const PROPERTY: &str = "no promise is broken";

/// The promise that a step broke.
pub type Broken = &'static str;

pub trait Rules: Clone + Send + Sync + 'static {
    type State: Clone + Debug + PartialEq + Hash + Send + Sync;
    type Step: Copy + Debug + PartialEq + Send + Sync;

    fn start(&self) -> Self::State;

    /// Lists what may happen next. A step that turns out to change nothing does no harm.
    fn steps(&self, state: &Self::State, steps: &mut Vec<Self::Step>);

    fn take(&self, state: &mut Self::State, step: Self::Step) -> Result<(), Broken>;

    /// The same state with its seats renumbered, so that states which differ only in that come out alike.
    fn canonical(state: &Self::State) -> Self::State;
}

pub struct Finding {
    /// Distinct states for a search; steps taken for walks.
    pub count: u64,
    pub trace: Option<Trace>,
}

pub struct Trace {
    pub broken: Broken,
    pub steps: Vec<String>,
}

impl Trace {
    fn new(broken: Broken, steps: &[impl Debug]) -> Self {
        Self { broken, steps: steps.iter().map(|step| format!("{step:?}")).collect() }
    }
}

impl fmt::Display for Trace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.steps.iter().try_for_each(|step| writeln!(f, "    {step}"))?;
        write!(f, "    => {}", self.broken)
    }
}

/// Visits every state, and stops at the first broken promise.
pub fn exhaust<R: Rules>(rules: &R, threads: usize) -> Finding {
    let checker = Searched(rules.clone()).checker().threads(threads).spawn_dfs().join();
    let trace = checker.discovery(PROPERTY).map(|path| {
        let broken = path.last_state().0.as_ref().expect_err("it broke the property");
        shorten(rules, path.clone().into_actions(), broken)
    });
    Finding { count: checker.unique_state_count() as u64, trace }
}

/// Walks once for each seed, and stops at the first broken promise.
pub fn wander<R: Rules>(rules: &R, seeds: Range<u64>, threads: usize) -> Finding {
    let (count, trace) = (AtomicU64::new(0), OnceLock::new());
    std::thread::scope(|scope| {
        for thread in 0..threads {
            let (seeds, count, trace) = (seeds.clone().skip(thread).step_by(threads), &count, &trace);
            scope.spawn(move || {
                for seed in seeds.take_while(|_| trace.get().is_none()) {
                    let mut taken = Vec::new();
                    if let Err(broken) = walk(rules, seed, &mut taken) {
                        trace.get_or_init(|| shorten(rules, taken.clone(), broken));
                    }
                    count.fetch_add(taken.len() as u64, Ordering::Relaxed);
                }
            });
        }
    });
    Finding { count: count.into_inner(), trace: trace.into_inner() }
}

/// Each walk favours kinds of step of its own. Even odds would spend every fault in the first few steps.
fn walk<R: Rules>(rules: &R, seed: u64, taken: &mut Vec<R::Step>) -> Result<(), Broken> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut state, mut steps, mut odds) = (rules.start(), Vec::new(), HashMap::new());
    for _ in 0..LONGEST_WALK {
        steps.clear();
        rules.steps(&state, &mut steps);
        let kinds = steps.chunk_by(|a, b| discriminant(a) == discriminant(b));
        // Of exponential clocks, each rings first in proportion to its rate.
        let clocks = kinds.map(|kind| {
            let rate = *odds.entry(discriminant(&kind[0])).or_insert_with(|| 30f32.powf(rng.random()));
            (-rng.random::<f32>().ln() / rate, kind)
        });
        let Some((_, kind)) = clocks.min_by(|a, b| a.0.total_cmp(&b.0)) else { break };
        let step = kind[rng.random_range(0..kind.len())];
        taken.push(step);
        rules.take(&mut state, step)?;
    }
    Ok(())
}

/// Leaves out each step that the promise is broken without.
fn shorten<R: Rules>(rules: &R, mut steps: Vec<R::Step>, broken: Broken) -> Trace {
    let without = |steps: &[R::Step], at: usize| [&steps[..at], &steps[at + 1..]].concat();
    while let Some(at) = (0..steps.len()).rfind(|at| replay(rules, &without(&steps, *at)) == Err(broken)) {
        steps.remove(at);
    }
    Trace::new(broken, &steps)
}

/// Follows a story until it ends, breaks a promise, or comes to a step that the rules do not allow.
pub fn replay<R: Rules>(rules: &R, story: &[R::Step]) -> Result<(), Broken> {
    let mut state = rules.start();
    for step in story {
        let mut allowed = Vec::new();
        rules.steps(&state, &mut allowed);
        if !allowed.contains(step) {
            break;
        }
        rules.take(&mut state, *step)?;
    }
    Ok(())
}

/// Looks for a trace to a promise that some mistake in `rules` breaks.
pub fn expose<R: Rules>(rules: &R, story: Option<Vec<R::Step>>, threads: usize) -> Option<Trace> {
    const MOST_WALKS: u64 = 5_000_000;
    match story {
        Some(story) => replay(rules, &story).err().map(|broken| Trace::new(broken, &story)),
        None => wander(rules, 0..MOST_WALKS, threads).trace,
    }
}

struct Searched<R>(R);

/// Stateright knows a state by its hash. Hashing the canonical form gives the search symmetry,
/// and leaves the seats in a trace their numbers.
struct UpToSeats<R: Rules>(Result<R::State, Broken>);

impl<R: Rules> Hash for UpToSeats<R> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.as_ref().map(R::canonical).hash(hasher);
    }
}

impl<R: Rules> Clone for UpToSeats<R> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<R: Rules> PartialEq for UpToSeats<R> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<R: Rules> Model for Searched<R> {
    type State = UpToSeats<R>;
    type Action = R::Step;

    fn init_states(&self) -> Vec<Self::State> {
        vec![UpToSeats(Ok(self.0.start()))]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<R::Step>) {
        if let Ok(state) = &state.0 {
            self.0.steps(state, actions);
        }
    }

    fn next_state(&self, state: &Self::State, step: R::Step) -> Option<Self::State> {
        let mut next = state.0.clone().ok()?;
        let next = UpToSeats(self.0.take(&mut next, step).map(|()| next));
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY, |_, state: &Self::State| state.0.is_ok())]
    }
}
