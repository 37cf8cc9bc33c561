//! Which list a thread's next session opens.
//!
//! A scenario may draw its sessions from more households than it has lists. The busiest households then keep their own
//! lists. Each of the others is lent a list that has long been idle, and keeps it until that list's turn comes again.
//! So sessions share lists, and find them in the nodes' caches, about as often as if every household had its own.

use foldhash::{HashMap, HashMapExt};
use rand::Rng;

use crate::plan::Plan;
use crate::population::Side;
use crate::threads::Thread;

pub struct Openings<'a> {
    plan: &'a Plan,
    thread: Thread,
    /// The thread's share of the lists that are lent. It is empty if every household has its own.
    loans: Vec<Loan>,
    /// The next of them to be lent, unless it has been opened again.
    hand: usize,
    by_borrower: HashMap<Side, usize>,
}

struct Loan {
    side: Side,
    borrower: Option<Side>,
    /// Since the hand last passed it.
    was_opened_again: bool,
}

impl<'a> Openings<'a> {
    pub fn new(plan: &'a Plan, thread: Thread) -> Self {
        let own = plan.population.sides_to_lend().filter(|side| thread.owns(plan, *side));
        let loans: Vec<_> = own.map(|side| Loan { side, borrower: None, was_opened_again: false }).collect();
        // With room to spare, removals never make the table grow in the middle of a run.
        Self { plan, thread, by_borrower: HashMap::with_capacity(2 * loans.len()), loans, hand: 0 }
    }

    pub fn draw(&mut self, rng: &mut impl Rng) -> Side {
        let population = &self.plan.population;
        loop {
            let side = population.draw_side(rng);
            if !self.thread.owns(self.plan, side) {
                continue;
            } else if population.has_own_list(side.household) {
                return side;
            } else if !self.loans.is_empty() {
                return self.lend_to(side);
            }
        }
    }

    fn lend_to(&mut self, borrower: Side) -> Side {
        if let Some(&at) = self.by_borrower.get(&borrower) {
            self.loans[at].was_opened_again = true;
            return self.loans[at].side;
        }
        loop {
            let at = self.hand;
            self.hand = (at + 1) % self.loans.len();
            let loan = &mut self.loans[at];
            if !std::mem::take(&mut loan.was_opened_again) {
                if let Some(former) = loan.borrower.replace(borrower) {
                    self.by_borrower.remove(&former);
                }
                self.by_borrower.insert(borrower, at);
                return loan.side;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;
    use crate::plan::Part;
    use crate::scenario::Scenario;
    use crate::scenario::tests::shipped;

    /// Of half an hour's openings, the share that miss a cache of the lists that were opened last. Also the number of
    /// sessions that are open on the same list as a given one, itself included.
    fn misses_and_company(scenario: Scenario) -> (f64, f64) {
        let plan = Plan::new(scenario.scaled(0.005).unwrap(), 1, Part::WHOLE).unwrap();
        let sessions = plan.scenario.sessions.count as usize;
        let mut openings = Openings::new(&plan, Thread { region: None, part: Part::WHOLE });
        let (mut rng, mut opened_at, mut cache) =
            (SmallRng::seed_from_u64(1), HashMap::new(), BTreeMap::new());
        let (mut misses, mut open) = (0, HashMap::<u32, f64>::new());
        for time in 0..12 * sessions {
            let household = openings.draw(&mut rng).household;
            assert!(household < plan.population.count);
            let was_cached = opened_at.insert(household, time).and_then(|time| cache.remove(&time)).is_some();
            cache.insert(time, household);
            if cache.len() > sessions * 23 / 20 {
                cache.pop_first();
            }
            misses += usize::from(time >= 2 * sessions && !was_cached);
            *open.entry(household).or_default() += f64::from(time >= 11 * sessions);
        }
        let company = open.values().map(|count| count * count).sum::<f64>() / sessions as f64;
        (misses as f64 / (10 * sessions) as f64, company)
    }

    #[test]
    fn the_slice_misses_a_cache_and_shares_lists_as_the_peak_does() {
        let (peak, slice) = (misses_and_company(shipped("peak")), misses_and_company(shipped("slice")));
        assert!((slice.0 / peak.0 - 1.0).abs() < 0.02, "{slice:?} against {peak:?}");
        assert!((slice.1 / peak.1 - 1.0).abs() < 0.1, "{slice:?} against {peak:?}");

        let mut merely_fewer = shipped("slice");
        merely_fewer.lists.households = None;
        assert!(misses_and_company(merely_fewer).0 < 0.6 * peak.0);
    }
}
