//! Giving the loaded lists a past. Nodes keep each edit's id for a month, so a list in use is far larger than a new one.
//!
//! Each edit of the past adds an item and removes it again, and so leaves nothing but its id. The ids are all of today.

use std::collections::VecDeque;

use trellis_api::{BatchEdit, BatchRequest, Op};

use crate::plan::{Part, Plan};
use crate::population::{Purpose, Side};

/// A list gets this many edits in a row. With fewer, the nodes would mostly be reading and writing whole lists.
const EDITS_IN_A_RUN: u32 = 2000;
/// So that all of a node's workers have work.
const RUNS_AT_ONCE: usize = 64;

/// The past of one loading thread's lists. A busy list's runs are spread over the whole of it, so that garbage
/// collection can keep up.
pub struct Past<'a> {
    plan: &'a Plan,
    /// Each with the number of its edits. The last is next.
    runs: Vec<(Side, u32)>,
    under_way: VecDeque<(Side, u32)>,
    sent: u64,
}

impl<'a> Past<'a> {
    pub fn new(plan: &'a Plan, thread: Part) -> Self {
        let population = &plan.population;
        let mut runs = Vec::new();
        for side in plan.homes(thread).take_while(|_| plan.scenario.lists.past_edits > 0.0) {
            let edits = population.past_edits(side.household);
            let (count, offset) =
                (edits.div_ceil(EDITS_IN_A_RUN), population.fraction(Purpose::Aging, side.household));
            let run = |index| (f64::from(index) + offset) / f64::from(count);
            runs.extend(
                (0..count)
                    .map(|index| (run(index), side, EDITS_IN_A_RUN.min(edits - index * EDITS_IN_A_RUN))),
            );
        }
        runs.sort_by(|a, b| a.0.total_cmp(&b.0));
        let runs = runs.into_iter().map(|(_, side, edits)| (side, edits)).collect();
        Self { plan, runs, under_way: VecDeque::new(), sent: 0 }
    }

    pub fn edits_left(&self) -> u64 {
        self.runs.iter().chain(&self.under_way).map(|(_, edits)| u64::from(*edits)).sum()
    }
}

impl Iterator for Past<'_> {
    type Item = (Side, BatchRequest);

    fn next(&mut self) -> Option<Self::Item> {
        if self.under_way.len() < RUNS_AT_ONCE {
            self.under_way.extend(self.runs.pop());
        }
        let (side, edits) = self.under_way.pop_front()?;
        self.under_way.extend((edits > 1).then_some((side, edits - 1)));
        self.sent += 1;
        // The ledger objects to such a name, should it ever show.
        let item = Some(format!("past-{:x}", self.sent));
        let edits = [Op::Add, Op::Remove].map(|op| BatchEdit {
            op: op.into(),
            item: item.clone(),
            ..Default::default()
        });
        let list = self.plan.population.list_name(side.household).into();
        Some((side, BatchRequest { list, edits: edits.into(), ..Default::default() }))
    }
}

#[test]
fn lists_get_their_edits_by_their_popularity() {
    let mut scenario = crate::scenario::tests::shipped("aged").scaled(0.0002).unwrap();
    scenario.lists.past_edits /= 10.0;
    let plan = Plan::new(scenario, 1, Part::WHOLE).unwrap();
    let (past, mut edits) = (Past::new(&plan, Part::WHOLE), vec![0; 1000]);
    let expected = past.edits_left();
    past.for_each(|(side, _)| edits[side.household as usize] += 1);
    assert_eq!(edits.iter().sum::<u64>(), expected);
    // Zipf 0.6 over 8,000 households gives the first 1.12% of all, and the hundredth a sixteenth of that.
    assert!((17_500..18_500).contains(&edits[0]) && edits[0] / edits[99] == 15, "{:?}", &edits[..100]);
    // A lent list has the past of a household that borrows it. Those are busier than most, whose mean is 170.
    let lent = edits[100..].iter().sum::<u64>() / 900;
    assert!((260..295).contains(&lent), "{lent}");
}
