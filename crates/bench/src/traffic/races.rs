//! Two shoppers who claim one item at almost the same moment.
//!
//! The rival of a spanning household is in its other region, which another machine may be driving. So races are
//! not arranged but foreseen: every thread draws the same schedule from the seed and plays the roles that it owns.
//! The host adds an item, claims it and later removes it; the rival only claims. They are judged together when
//! the parts' reports are joined.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use foldhash::HashMap;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{AddRequest, ClaimRequest, RemoveRequest, Verdict};

use super::rescue::Answered;
use super::{Books, Caller, Draft};
use crate::ledger::{Intent, NOBODY, Past, SERIAL_BITS_PER_RUN};
use crate::names::{self, Owner};
use crate::plan::Plan;
use crate::population::Purpose;
use crate::report::{Op, Violations};
use crate::scenario::Scenario;
use crate::threads::Thread;

const ADD_AHEAD: Duration = Duration::from_millis(500);
const REMOVE_AFTER: Duration = Duration::from_secs(1);
const HOST: &str = "shopper-hosting";
const RIVAL: &str = "shopper-rivalling";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Add,
    Claim,
    RivalClaim,
    Remove,
}

/// How one of the two claims ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaceResult {
    race: u32,
    is_rival: bool,
    verdict: i32,
    holder: Option<String>,
    round: u64,
    position: u64,
    /// The claimant's own add was answered, and no checkout has come since.
    must_find_item: bool,
}

struct Host {
    household: u32,
    add: Option<Answered>,
    round_of_add: u64,
    claimed_after_add: bool,
}

impl Host {
    fn token(&self) -> String {
        self.add.as_ref().map(|add| add.token.clone()).unwrap_or_default()
    }
}

pub struct Races<'a> {
    plan: &'a Plan,
    thread: Thread,
    end: Duration,
    rng: SmallRng,
    next_number: u32,
    next_start: Duration,
    /// When, in which race, what, and on which household's list.
    agenda: BinaryHeap<Reverse<(Duration, u32, Step, u32)>>,
    hosts: HashMap<u32, Host>,
    pub results: Vec<RaceResult>,
}

fn races_per_second(scenario: &Scenario) -> f64 {
    scenario.per_second.claims * scenario.mix.claims_with_rival / 2.0
}

/// The scenario's rates, less the two edits and two claims of each race.
pub fn rates_without_races(scenario: &Scenario) -> [f64; 5] {
    let mut rates = scenario.per_second.each();
    for op in [Op::Edit, Op::Claim] {
        rates[op as usize] = (rates[op as usize] - 2.0 * races_per_second(scenario)).max(0.0);
    }
    rates
}

impl<'a> Races<'a> {
    pub fn new(plan: &'a Plan, thread: Thread, earlier_runs: u32, end: Duration) -> Self {
        let rng = SmallRng::seed_from_u64(plan.population.hash(Purpose::Races, earlier_runs.into()));
        let (next_number, next_start) = (earlier_runs << SERIAL_BITS_PER_RUN, Duration::ZERO);
        let (agenda, hosts, results) = Default::default();
        let mut races = Self { plan, thread, end, rng, next_number, next_start, agenda, hosts, results };
        races.draw_start();
        races
    }

    fn draw_start(&mut self) {
        let gap = self.rng.sample::<f64, _>(Exp1) / races_per_second(&self.plan.scenario);
        self.next_start =
            self.next_start.saturating_add(Duration::try_from_secs_f64(gap).unwrap_or(Duration::MAX));
    }

    /// `Duration::MAX` if nothing is left to do.
    pub fn next_due(&mut self) -> Duration {
        loop {
            let due = self.agenda.peek().map_or(Duration::MAX, |Reverse((due, ..))| *due);
            if due <= self.next_start || self.next_start >= self.end {
                return due;
            }
            let (population, mix) = (&self.plan.population, &self.plan.scenario.mix);
            let (number, household) = (self.next_number, population.draw_list(&mut self.rng));
            let lag = Duration::from_millis(mix.rival_within_ms.into()).mul_f64(self.rng.random());
            // Either may be the first to claim.
            let (host_lag, rival_lag) =
                if self.rng.random() { (lag, Duration::ZERO) } else { (Duration::ZERO, lag) };
            let start = self.next_start;
            let home = population.home(household);
            if self.thread.owns(self.plan, home) {
                self.agenda.push(Reverse((start, number, Step::Add, household)));
                self.agenda.push(Reverse((start + ADD_AHEAD + host_lag, number, Step::Claim, household)));
            }
            if self.thread.owns(self.plan, population.away(household).unwrap_or(home)) {
                self.agenda.push(Reverse((
                    start + ADD_AHEAD + rival_lag,
                    number,
                    Step::RivalClaim,
                    household,
                )));
            }
            self.next_number += 1;
            self.draw_start();
        }
    }

    pub(super) fn draft(&mut self, books: &mut Books) -> Option<Draft> {
        let Reverse((_, number, step, household)) = self.agenda.pop()?;
        let population = &self.plan.population;
        let away = population.away(household).filter(|_| step == Step::RivalClaim);
        let index = books.open(population, away.unwrap_or_else(|| population.home(household)));
        let ledger = books.ledger(index);
        let (list, item) = (ledger.list.to_string(), names::item(household, Owner::Race, number));
        let sync = self.plan.scenario.mix.sync();
        let (intent, call) = match step {
            Step::Add => {
                let host =
                    Host { household, add: None, round_of_add: ledger.round, claimed_after_add: false };
                self.hosts.insert(number, host);
                (Intent::RaceEdit, Call::Add(AddRequest { list, item, ..Default::default() }))
            }
            Step::Claim => {
                let host = self.hosts.get_mut(&number)?;
                host.claimed_after_add = host.add.is_some();
                let (token, shopper) = (host.token(), HOST.into());
                (
                    Intent::RaceClaim,
                    Call::Claim(ClaimRequest { list, item, token, shopper, sync, ..Default::default() }),
                )
            }
            Step::RivalClaim => (
                Intent::RaceClaim,
                Call::Claim(ClaimRequest { list, item, shopper: RIVAL.into(), sync, ..Default::default() }),
            ),
            Step::Remove => {
                let token = self.hosts.remove(&number)?.token();
                (Intent::RaceEdit, Call::Remove(RemoveRequest { list, item, token, ..Default::default() }))
            }
        };
        Some(Draft {
            call,
            ledger: index,
            ticket: ledger.send(intent, NOBODY, Past::NONE),
            caller: Caller::Race { number, step },
        })
    }

    pub(super) fn edits_to_resend(&self, race: u32, step: Step) -> Vec<Answered> {
        self.hosts
            .get(&race)
            .filter(|_| step == Step::Claim)
            .and_then(|host| host.add.clone())
            .into_iter()
            .collect()
    }

    pub fn ended(&mut self, race: u32, step: Step, call: Call, answer: Option<Answer>, now: Duration) {
        let host = self.hosts.get_mut(&race).filter(|_| step != Step::RivalClaim);
        if let Some(host) = host.as_ref().filter(|_| step == Step::Claim) {
            self.agenda.push(Reverse((now + REMOVE_AFTER, race, Step::Remove, host.household)));
        }
        match (answer, host) {
            (Some(Answer::Edited(edited)), Some(host)) => {
                host.add = Some(Answered { edit: call, token: edited.token })
            }
            (Some(Answer::Decided(decided)), host) => {
                self.results.extend(decided.outcome.map(|outcome| RaceResult {
                    race,
                    is_rival: step == Step::RivalClaim,
                    verdict: outcome.verdict,
                    holder: outcome.holder,
                    round: outcome.round,
                    position: outcome.position,
                    must_find_item:
                        host.is_some_and(|host| host.claimed_after_add && host.round_of_add == outcome.round),
                }))
            }
            _ => {}
        }
    }
}

/// Returns how many races had both claims answered.
pub fn judge_races(results: &[RaceResult], violations: &mut Violations) -> u64 {
    let by_claimant: BTreeMap<_, _> =
        results.iter().map(|result| ((result.race, result.is_rival), result)).collect();
    let mut paired = 0;
    for own in results {
        let other = by_claimant.get(&(own.race, !own.is_rival));
        paired += u64::from(other.is_some() && own.is_rival);
        let (own_name, other_name) = if own.is_rival { (RIVAL, HOST) } else { (HOST, RIVAL) };
        let won_first = |other: &&RaceResult| {
            other.verdict == Verdict::Won as i32 && other.round == own.round && other.position <= own.position
        };
        let is_right = match Verdict::try_from(own.verdict) {
            Ok(Verdict::Won) => own.holder.as_deref() == Some(own_name) && !other.is_some_and(won_first),
            Ok(Verdict::Lost) => own.holder.as_deref() == Some(other_name) && other.is_none_or(won_first),
            Ok(Verdict::Absent) => !own.must_find_item,
            _ => false,
        };
        if !is_right {
            violations.note(format_args!("a race cannot end in {own:?} and {other:?}"));
        }
    }
    paired
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Part;
    use crate::plan::tests::small_peak;

    #[test]
    fn parts_in_different_regions_foresee_the_same_races() {
        let end = Duration::from_secs(3000);
        let mut claims = BTreeMap::<u32, Vec<_>>::new();
        for region in 0..5 {
            let plan = small_peak(Some(region), Part::WHOLE);
            let mut races = Races::new(&plan, Thread { region: None, part: Part::WHOLE }, 0, end);
            while races.next_due() < Duration::MAX {
                let Reverse((due, number, step, household)) = races.agenda.pop().unwrap();
                if step != Step::Add {
                    claims.entry(number).or_default().push((region, due, household));
                }
            }
        }
        let mut across_regions = 0;
        for claims in claims.values() {
            let [(region, due, household), (other_region, other_due, other_household)] = claims[..] else {
                panic!()
            };
            assert!(household == other_household && due.abs_diff(other_due) <= Duration::from_millis(100));
            across_regions += usize::from(region != other_region);
        }
        assert!((400..560).contains(&claims.len()) && (20..90).contains(&across_regions));
    }

    #[test]
    fn a_race_has_exactly_one_winner() {
        let violations_of = |verdicts: [(Verdict, &str); 2]| {
            let result = |((verdict, holder), position): ((Verdict, &str), u64)| {
                let (is_rival, verdict, holder) = (position == 2, verdict as i32, Some(holder.into()));
                RaceResult {
                    race: 1,
                    is_rival,
                    verdict,
                    holder,
                    round: 0,
                    position,
                    must_find_item: !is_rival,
                }
            };
            let mut violations = Violations::default();
            judge_races(&verdicts.into_iter().zip(1..).map(result).collect::<Vec<_>>(), &mut violations);
            violations.count
        };
        assert_eq!(violations_of([(Verdict::Won, HOST), (Verdict::Lost, HOST)]), 0);
        assert_ne!(violations_of([(Verdict::Won, HOST), (Verdict::Won, RIVAL)]), 0);
        assert_ne!(violations_of([(Verdict::Lost, RIVAL), (Verdict::Lost, HOST)]), 0);
        assert_ne!(violations_of([(Verdict::Absent, ""), (Verdict::Absent, "")]), 0);
    }
}
