//! A list's outcomes and claims follow from nothing but its log, and the items that were agreed before each step.

use std::collections::BTreeMap;

use rand::prelude::*;
use trellis_lattice::Point;
use trellis_lattice::list::{Edit, ItemsDigest, Names, Operation, Outcome, Verdict, View};

use crate::replica::{Entry, Replica, Shown};

#[derive(Default)]
struct Decided {
    claims: BTreeMap<String, String>,
    round: u64,
}

fn claims_of(view: View) -> BTreeMap<String, String> {
    view.claims().map(|(item, holder)| (item.to_owned(), holder.to_owned())).collect()
}

fn digest_of(shown: &Shown) -> ItemsDigest {
    ItemsDigest::of(shown.items.iter().map(|(name, quantity)| (name.as_str(), *quantity)))
}

impl Decided {
    fn step(&mut self, operation: Operation, shown: Shown, outcome: Outcome) {
        let plain = |verdict| Outcome {
            verdict,
            round: self.round,
            holder: None,
            quantity: None,
            quantities: Default::default(),
            item: None,
            receipt: None,
            buyer: None,
        };
        match operation {
            Operation::Claim { item, shopper, .. } => {
                match (self.claims.get(item), shown.items.get(item).copied()) {
                    (Some(holder), _) => {
                        assert_eq!(outcome, Outcome { holder: Some(holder), ..plain(Verdict::Lost) })
                    }
                    (None, None) => assert_eq!(outcome, plain(Verdict::Absent)),
                    (None, quantity) => {
                        assert_eq!(
                            outcome,
                            Outcome { holder: Some(shopper), quantity, ..plain(Verdict::Won) }
                        );
                        self.claims.insert(item.to_owned(), shopper.to_owned());
                    }
                }
            }
            Operation::ClaimAll { items, shopper, .. } => {
                let is_in_the_way =
                    |item: &&str| self.claims.contains_key(*item) || !shown.items.contains_key(*item);
                if let Some(item) = { items }.find(is_in_the_way) {
                    let holder = self.claims.get(item).map(String::as_str);
                    let verdict = if holder.is_some() { Verdict::Lost } else { Verdict::Absent };
                    return assert_eq!(outcome, Outcome { item: Some(item), holder, ..plain(verdict) });
                }
                let quantities = outcome.quantities;
                assert_eq!(outcome, Outcome { holder: Some(shopper), quantities, ..plain(Verdict::Won) });
                assert!(quantities.eq(BTreeMap::from_iter(items.map(|item| (item, shown.items[item])))));
                self.claims.extend(items.map(|item| (item.to_owned(), shopper.to_owned())));
            }
            Operation::Release { item, shopper }
                if self.claims.get(item).is_some_and(|held| held == shopper) =>
            {
                assert_eq!(outcome, plain(Verdict::Released));
                self.claims.remove(item);
            }
            Operation::Release { .. } => assert_eq!(outcome, plain(Verdict::NotHeld)),
            Operation::Keep { mut items, shopper, .. } => {
                let item = items.find(|item| self.claims.get(*item).is_none_or(|held| held != shopper));
                assert_eq!(
                    outcome,
                    Outcome { item, ..plain(item.map_or(Verdict::Kept, |_| Verdict::NotHeld)) }
                );
            }
            Operation::CheckoutExpecting { round, items, .. }
                if round == self.round && items != digest_of(&shown) =>
            {
                assert_eq!(outcome, plain(Verdict::Changed))
            }
            Operation::Checkout { round, shopper } | Operation::CheckoutExpecting { round, shopper, .. }
                if round == self.round =>
            {
                let receipt = outcome.receipt.unwrap();
                assert_eq!(
                    outcome,
                    Outcome { receipt: Some(receipt), buyer: Some(shopper), ..plain(Verdict::Won) }
                );
                assert_eq!(
                    (Shown::of(receipt), claims_of(receipt)),
                    (shown, std::mem::take(&mut self.claims))
                );
                self.round += 1;
            }
            Operation::Checkout { .. } | Operation::CheckoutExpecting { .. } => {
                assert_eq!(outcome, plain(Verdict::Lost))
            }
            Operation::Erase => {
                assert_eq!(outcome, plain(Verdict::Erased));
                self.claims.clear();
                self.round += 1;
            }
        }
    }
}

#[test]
fn verdicts_follow_from_the_log_and_no_edit_ends_a_claim() {
    let (r, mut list, mut decided) = (&mut SmallRng::seed_from_u64(1), Replica::list(1), Decided::default());
    for _ in 0..5000 {
        let (item, shopper) =
            (*["milk", "eggs", "tea"].choose(r).unwrap(), *["ann", "bob"].choose(r).unwrap());
        let edits = [Edit::Add { item, quantity: 2 }, Edit::Change { item, by: -1 }, Edit::Remove { item }];
        // The edit comes after the entry was made, so the step does not see it.
        let (delta, agreed) = (list.delta(), list.shown());
        list.plain(*edits.choose(r).unwrap());
        let buffer = &mut Vec::new();
        let operation = match r.random_range(0..12) {
            10 => Operation::CheckoutExpecting {
                shopper,
                round: decided.round + r.random_range(0..2),
                items: digest_of([&agreed, &list.shown()].choose(r).unwrap()),
            },
            11 => Operation::Keep {
                items: Names::pack(&[item, "tea"][..r.random_range(1..3)], buffer),
                shopper,
                for_s: None,
            },
            0 => Operation::Checkout { shopper, round: decided.round + r.random_range(0..2) },
            1..4 => Operation::Release { item, shopper },
            4 => Operation::ClaimAll {
                for_s: None,
                items: Names::pack(&[item, if item == "tea" { "eggs" } else { "tea" }], buffer),
                shopper,
            },
            _ => Operation::Claim { item, shopper, for_s: None },
        };
        let outcome = list.take(&Entry { delta, operation: Some(operation.encode()), ..Entry::default() });
        decided.step(operation, agreed, Outcome::decode(&outcome).unwrap());
        let view = list.view(Point::Merged);
        let view = View::decode(&view).unwrap();
        assert_eq!((claims_of(view), view.round), (decided.claims.clone(), decided.round));
    }
}

#[test]
fn a_list_shows_when_its_claims_end_with_or_without_fields_and_a_receipt_does_not() {
    let note = Edit::Put { item: Some("tea"), field: "note", text: "" };
    for notes in [&[][..], &[note]] {
        let mut list = Replica::list(1);
        let adds = ["eggs", "milk", "tea"].map(|item| Edit::Add { item, quantity: 1 });
        adds.iter().chain(notes).for_each(|edit| _ = list.plain(*edit));
        let mut take = |operation: Operation| {
            let delta = list.delta();
            let outcome =
                list.take(&Entry { delta, operation: Some(operation.encode()), ..Entry::default() });
            (outcome, list.view(Point::Merged))
        };
        let claim =
            |item, for_s| Operation::Claim { item, shopper: "ann", for_s: std::num::NonZero::new(for_s) };
        take(claim("eggs", 0));
        take(claim("tea", 1));
        let (_, view) = take(claim("milk", 60));
        let view = View::decode(&view).unwrap();
        assert_eq!(Vec::from_iter(view.claim_ends()), [("milk", 60_000), ("tea", 1000)]);
        assert_eq!((view.items().len(), view.claims().len(), view.fields().len()), (3, 3, notes.len()));

        let (_, view) = take(Operation::Release { item: "milk", shopper: "ann" });
        assert_eq!(Vec::from_iter(View::decode(&view).unwrap().claim_ends()), [("tea", 1000)]);
        let mut keep = |items: &[&str], for_s| {
            let (for_s, buffer) = (std::num::NonZero::new(for_s), &mut Vec::new());
            let (_, view) =
                take(Operation::Keep { items: Names::pack(items, buffer), shopper: "ann", for_s });
            format!("{:?}", Vec::from_iter(View::decode(&view).unwrap().claim_ends()))
        };
        assert_eq!(keep(&["tea", "milk"], 9), r#"[("tea", 1000)]"#);
        assert_eq!(keep(&["tea", "eggs"], 9), r#"[("eggs", 9000), ("tea", 9000)]"#);
        assert_eq!(keep(&["eggs"], 0), r#"[("tea", 9000)]"#);
        let (outcome, _) = take(Operation::Checkout { shopper: "ann", round: 0 });
        assert_eq!(Outcome::decode(&outcome).unwrap().receipt.unwrap().claim_ends().len(), 0);
    }
}

#[test]
fn an_old_add_is_not_acknowledged_by_a_replica_that_lacks_it_though_its_token_names_it() {
    let (mut first, mut second) = (Replica::list(1), Replica::list(2));
    let request = crate::replica::sealed(1, &[Edit::Add { item: "milk", quantity: 1 }]);
    let (accepted, _) = first.submit(&request, &Default::default()).unwrap();
    let token = first.token_of_edit(Default::default(), &request, accepted);
    (second.is_unverified, second.old_ids_before) = (true, u64::MAX);
    assert_eq!(second.submit(&request, &token).err(), Some(trellis_lattice::Rejected::UnverifiedId));
    second.is_unverified = false;
    second.submit(&request, &token).unwrap();
    assert_eq!(second.shown().quantity("milk"), 1);
}
