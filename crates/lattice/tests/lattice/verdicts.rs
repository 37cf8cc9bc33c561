//! A list's outcomes and claims follow from nothing but its log, and the items that were agreed before each step.

use std::collections::BTreeMap;

use proptest::prelude::*;
use trellis_lattice::Point;
use trellis_lattice::list::{self, Operation, Outcome, Verdict, View};

use crate::laws::list_scripts;
use crate::replica::{Items, items_of};
use crate::world::World;

#[derive(Default)]
struct Decided {
    claims: BTreeMap<String, String>,
    round: u64,
}

fn claims_of(view: View) -> BTreeMap<String, String> {
    view.claims().map(|(item, holder)| (item.to_owned(), holder.to_owned())).collect()
}

impl Decided {
    fn step(&mut self, operation: Operation, items: Items, outcome: Outcome) {
        let plain =
            |verdict| Outcome { verdict, round: self.round, holder: None, quantity: None, receipt: None };
        match operation {
            Operation::Claim { item, shopper } => match (self.claims.get(item), items.get(item).copied()) {
                (Some(holder), _) => {
                    assert_eq!(outcome, Outcome { holder: Some(holder), ..plain(Verdict::Lost) })
                }
                (None, None) => assert_eq!(outcome, plain(Verdict::Absent)),
                (None, quantity) => {
                    assert_eq!(outcome, Outcome { holder: Some(shopper), quantity, ..plain(Verdict::Won) });
                    self.claims.insert(item.to_owned(), shopper.to_owned());
                }
            },
            Operation::Release { item, shopper }
                if self.claims.get(item).is_some_and(|held| held == shopper) =>
            {
                assert_eq!(outcome, plain(Verdict::Released));
                self.claims.remove(item);
            }
            Operation::Release { .. } => assert_eq!(outcome, plain(Verdict::NotHeld)),
            Operation::Checkout { round, .. } if round == self.round => {
                let receipt = outcome.receipt.unwrap();
                assert_eq!(outcome, Outcome { receipt: Some(receipt), ..plain(Verdict::Won) });
                assert_eq!(
                    (items_of(receipt), claims_of(receipt)),
                    (items, std::mem::take(&mut self.claims))
                );
                self.round += 1;
            }
            Operation::Checkout { .. } => assert_eq!(outcome, plain(Verdict::Lost)),
        }
    }
}

proptest! {
    #[test]
    fn verdicts_follow_from_the_log(script in list_scripts()) {
        let (world, mut decided) = (World::run(list::KIND, &script, |_, _| ()), Decided::default());
        for (turn, entry) in world.log.iter().enumerate() {
            if let Some(operation) = &entry.operation {
                let mut before = world.agreed_at(turn).clone();
                entry.deltas.iter().for_each(|delta| before.merge_delta(&delta.bytes));
                decided.step(Operation::decode(operation).unwrap(), before.items(), Outcome::decode(&entry.outcome).unwrap());
            }
            let bytes = entry.agreed.view(Point::Agreed);
            let view = View::decode(&bytes).unwrap();
            assert_eq!((claims_of(view), view.round), (decided.claims.clone(), decided.round));
        }
    }
}
