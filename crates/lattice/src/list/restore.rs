//! Taking a step again on a list that lacks an earlier one, after an accepted loss.
//!
//! To run it as usual could give a second winner: a claim of an item whose add is lost would come out `absent`, though its
//! shopper was told `won`. So a known outcome overrules the list. Without one, the list holds every item that may be held.

use super::{Operation, Outcome, Round, Verdict};
use crate::Malformed;
use crate::items::Items;
use crate::table::Table;

impl Round {
    /// `in_doubt` has the claims that may have won and may still stand, oldest first. Each of their items is held.
    pub(super) fn restore(
        &mut self,
        items: &mut Items,
        operation: &[u8],
        outcome: Option<&[u8]>,
        in_doubt: &mut Vec<Vec<u8>>,
    ) -> Result<(), Malformed> {
        let outcome = outcome.filter(|it| !Outcome::is_redacted(it));
        let (decoded, outcome) = (Operation::decode(operation)?, outcome.map(Outcome::decode).transpose()?);
        if let Some(round) = outcome.map(|it| it.round) {
            if round > self.round {
                self.open_round(round, in_doubt);
            }
            self.round = round;
        }
        match (decoded, outcome) {
            (
                Operation::Claim { shopper, for_s, .. } | Operation::ClaimAll { shopper, for_s, .. },
                Some(outcome),
            ) if outcome.verdict == Verdict::Won => {
                for item in decoded.claimed() {
                    self.settle(item, None, in_doubt);
                    self.grant(item.as_bytes(), shopper.as_bytes(), for_s);
                }
            }
            (Operation::Claim { item, .. }, Some(outcome)) => self.settle(item, outcome.holder, in_doubt),
            // One that failed tells only of the item that it names.
            (Operation::ClaimAll { .. }, Some(outcome)) => {
                for item in outcome.quantities.map(|(item, _)| item).chain(outcome.item) {
                    self.settle(item, outcome.holder, in_doubt);
                }
            }
            // The lost step may have freed any item that is held here, so one that is held excuses none of the others.
            (Operation::Claim { shopper, .. } | Operation::ClaimAll { shopper, .. }, None) => {
                for item in decoded.claimed() {
                    // Nor may the deadline of an earlier holder free what this one may have won.
                    self.deadlines.set(item.as_bytes(), None);
                    let claim = Operation::Claim { item, shopper, for_s: None }.encode();
                    self.hold_if_free(&claim);
                    in_doubt.push(claim);
                }
            }
            // Whatever its outcome, this shopper does not hold the item afterwards.
            (Operation::Release { item, shopper }, outcome) => {
                let was_holder = outcome.is_some_and(|it| it.verdict == Verdict::Released);
                in_doubt.retain(|it| claim_of(it).0 != item || !was_holder && claim_of(it).1 != shopper);
                if was_holder || self.claims.get(item.as_bytes()) == Some(shopper.as_bytes()) {
                    let next = in_doubt.iter().map(|it| claim_of(it)).find(|(claimed, _)| *claimed == item);
                    self.set_holder(item.as_bytes(), next.map(|(_, shopper)| shopper.as_bytes()));
                }
            }
            (Operation::Checkout { round, .. }, Some(outcome)) if outcome.verdict == Verdict::Won => {
                in_doubt.clear();
                items.check_out();
                self.open_round(round.wrapping_add(1), in_doubt);
            }
            // Either this checkout has ended the round, or a lost one had. The claims in doubt may follow that one.
            (Operation::Checkout { round, .. }, None) if round == self.round => {
                items.check_out();
                self.open_round(round.wrapping_add(1), in_doubt);
            }
            // It may have won, so its round must not come again. It may have lost, so it ends no claim.
            (Operation::Checkout { round, .. }, None) => self.round = self.round.max(round.wrapping_add(1)),
            (Operation::Checkout { .. }, Some(_)) => {}
            (Operation::Erase, _) => {
                in_doubt.clear();
                self.erase(items);
            }
        }
        Ok(())
    }

    fn settle(&mut self, item: &str, holder: Option<&str>, in_doubt: &mut Vec<Vec<u8>>) {
        in_doubt.retain(|it| claim_of(it).0 != item);
        self.set_holder(item.as_bytes(), holder.map(str::as_bytes));
    }

    fn open_round(&mut self, round: u64, in_doubt: &[Vec<u8>]) {
        (self.round, self.claims) = (round, Table::default());
        in_doubt.iter().for_each(|claim| self.hold_if_free(claim));
    }

    fn hold_if_free(&mut self, claim: &[u8]) {
        let (item, shopper) = claim_of(claim);
        if self.claims.get(item.as_bytes()).is_none() {
            self.set_holder(item.as_bytes(), Some(shopper.as_bytes()));
        }
    }
}

/// Its item and its shopper.
fn claim_of(claim: &[u8]) -> (&str, &str) {
    match Operation::decode(claim) {
        Ok(Operation::Claim { item, shopper, .. }) => (item, shopper),
        _ => unreachable!("only claims are kept in doubt"),
    }
}

/// Every history of five steps, with any one of them lost, and any of the later outcomes too.
#[test]
fn a_claim_that_was_won_after_the_gap_and_still_stands_is_held_whichever_outcomes_are_known() {
    use super::List;
    use crate::{Dot, EditRequest, Object, Origin, Point, RequestId, Seen, Submission, Token};

    fn stock(list: &mut List) {
        ["milk", "tea"].into_iter().for_each(|item| add(list, item));
    }

    fn add(list: &mut List, item: &str) {
        let (origin, seen, mut change) = (Origin(1 << 40), list.seen(Point::Merged).clone(), Vec::new());
        let number = seen.get(origin) + 1;
        let edit = super::Edit::Add { item, quantity: 1 }.encode();
        let request =
            &EditRequest { edit, id: Some(RequestId([number as u8; 16])), ..EditRequest::default() };
        let token = &Token::default();
        let submission = Submission {
            request,
            token,
            ahead: &Seen::NONE,
            unsalvaged: &[],
            lacks_object: false,
            old_ids_before: 0,
            is_unverified: false,
        };
        list.prepare(&submission, &mut change).unwrap();
        list.apply(Dot { origin, number }, &seen, &change).unwrap();
        let mut delta = Vec::new();
        list.unagreed(&mut delta);
        list.agree(&delta).unwrap();
    }

    let item = "milk";
    let by =
        |shopper| [Operation::Claim { item, shopper, for_s: None }, Operation::Release { item, shopper }];
    let checkouts = [0, 1].map(|round| Operation::Checkout { shopper: "cy", round });
    let buffer = &mut Vec::new();
    let both = Operation::ClaimAll {
        items: super::Names::pack(&["tea", item], buffer),
        shopper: "bob",
        for_s: None,
    };
    let with_tea = [both, Operation::Release { item: "tea", shopper: "bob" }];
    let choices = [by("ann"), by("bob"), checkouts, with_tea].concat();
    let ways = choices.len() + 1;
    for history in 0..ways.pow(5) {
        let (mut truth, mut steps, mut won_at) = (List::default(), Vec::new(), None);
        stock(&mut truth);
        for place in 0..5 {
            let Some(operation) = choices.get(history / ways.pow(place) % ways) else {
                stock(&mut truth);
                continue;
            };
            let (before, mut outcome) = (truth.clone(), Vec::new());
            truth.step(&operation.encode(), &mut outcome).unwrap();
            let Outcome { verdict, holder, .. } = Outcome::decode(&outcome).unwrap();
            won_at = holder.filter(|_| verdict == Verdict::Won).map(|_| steps.len()).or(won_at);
            steps.push((before, operation.encode(), outcome));
        }
        let holder = truth.ordered.claims.get(b"milk");
        for (gap, known) in (0..steps.len()).flat_map(|gap| (0..16 >> gap).map(move |known| (gap, known))) {
            let (mut list, mut in_doubt) = (steps[gap].0.clone(), Vec::new());
            let is_known = |at: usize| known >> (at - gap - 1) & 1 == 1;
            for (at, (_, operation, outcome)) in steps.iter().enumerate().skip(gap + 1) {
                let stored = is_known(at).then_some(&outcome[..]);
                list.restore_step(operation, stored, &mut in_doubt).unwrap();
            }
            let case = format!("history {history}, gap {gap}, outcomes {known:b}");
            let later = steps[gap + 1..].iter().map(|(.., outcome)| Outcome::decode(outcome).unwrap());
            assert!(
                later.filter(|it| it.receipt.is_some()).all(|it| it.round < list.ordered.round),
                "{case}"
            );
            if let Some(at) = won_at.filter(|at| *at > gap && holder.is_some()) {
                let restored = list.ordered.claims.get(b"milk");
                assert!(restored == holder || restored.is_some() && !is_known(at), "{case}");
            }
        }
    }
}

#[test]
fn a_restored_claim_expires_only_if_no_claim_in_doubt_may_have_followed_it() {
    let claim = |item, shopper, for_s| {
        Operation::Claim { item, shopper, for_s: std::num::NonZero::new(for_s) }.encode()
    };
    let won_by_ann = [super::tag::CLAIM_WON, 0, 3, b'a', b'n', b'n', 2];
    let (mut round, items, in_doubt) = (Round::default(), &mut Items::default(), &mut Vec::new());
    for item in ["milk", "tea"] {
        round.restore(items, &claim(item, "ann", 1), Some(&won_by_ann), in_doubt).unwrap();
    }
    round.restore(items, &claim("tea", "bob", 0), None, in_doubt).unwrap();
    crate::edited::Ordered::expire(&mut round, 1_000_000);
    assert!(round.claims.get(b"milk").is_none() && round.claims.get(b"tea").is_some());
}
