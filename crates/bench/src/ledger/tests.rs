//! Each story gives the ledger answers that are allowed, and then one that is not.

use trellis_api::{self as api, Verdict};

use super::*;
use crate::plan::Part;

const ANN: u32 = 1;
const BOB: u32 = 2;
const HERE: Option<Region> = Some(0);
const THERE: Option<Region> = Some(1);

struct Story {
    ledger: Ledger,
    checks: Checks,
}

impl Story {
    /// An away side, since it starts with no items.
    fn new(earlier_runs: u32) -> Self {
        let population = crate::plan::tests::small_peak(None, Part::WHOLE).population;
        let household = (0..).find(|household| population.away(*household).is_none()).unwrap();
        let side = Side { household, region: 0, owner: Owner::Away };
        Self { ledger: Ledger::new(&population, side, earlier_runs), checks: Checks::default() }
    }

    fn edit(&mut self, session: u32, serial: u32, quantity: i32, region: Option<Region>) {
        let ticket = self.ledger.send(Intent::Edit { serial, quantity, replaces: quantity == 0 }, session, 0);
        self.ledger.edited(&ticket, region, false);
    }

    fn add(&mut self, quantity: i32) -> u32 {
        let serial = self.ledger.new_serial();
        self.edit(ANN, serial, quantity, HERE);
        serial
    }

    fn list(&self, items: &[(u32, i64)], claims: &[(u32, u32)], round: u64, position: u64) -> api::List {
        let name = |serial: &u32| self.ledger.item_name(*serial);
        let mut items: Vec<_> = items
            .iter()
            .map(|(serial, quantity)| api::Item { name: name(serial), quantity: *quantity })
            .collect();
        items.sort_by(|a, b| a.name.cmp(&b.name));
        let claims =
            claims.iter().map(|(serial, by)| api::Claim { item: name(serial), shopper: names::shopper(*by) });
        api::List { items, claims: claims.collect(), round, position }
    }

    fn accepts(&mut self, check: impl FnOnce(&mut Ledger, &mut Checks)) -> bool {
        let before = self.checks.violations.count;
        check(&mut self.ledger, &mut self.checks);
        self.checks.violations.count == before
    }

    fn reads(&mut self, session: u32, region: Option<Region>, items: &[(u32, i64)], round: u64) -> bool {
        let (ticket, list) =
            (self.ledger.send(Intent::Read, session, 0), self.list(items, &[], round, round));
        self.accepts(|ledger, checks| ledger.shown(&ticket, &list, Heard::only(region), checks))
    }

    fn decides(&mut self, ticket: Ticket, outcome: api::Outcome, list: api::List) -> bool {
        let outcome =
            api::Outcome { position: list.position, stamp: format!("{:04}", list.position), ..outcome };
        let decided = api::Decided { outcome: Some(outcome), list: Some(list), ..Default::default() };
        self.accepts(|ledger, checks| ledger.decided(&ticket, &decided, Heard::ALL, checks))
    }

    fn claims(&mut self, session: u32, serial: u32, verdict: Verdict, holder: u32, position: u64) -> bool {
        let ticket = self.ledger.send(Intent::Claim { serial }, session, 0);
        let (verdict, named) = (verdict.into(), Some(names::shopper(holder)));
        let outcome = api::Outcome { verdict, holder: named, quantity: Some(2), ..Default::default() };
        self.decides(ticket, outcome, self.list(&[(serial, 2)], &[(serial, holder)], 0, position))
    }

    fn checks_out(&mut self, ticket: Ticket, bought: &[(u32, i64)], left: &[(u32, i64)]) -> bool {
        let receipt = Some(api::Receipt { items: self.list(bought, &[], 0, 0).items, claims: Vec::new() });
        let outcome = api::Outcome { verdict: Verdict::Won.into(), receipt, ..Default::default() };
        self.decides(ticket, outcome, self.list(left, &[], 1, 1))
    }
}

#[test]
fn an_edit_must_show_to_its_session_and_in_its_region_and_may_be_late_elsewhere() {
    let mut story = Story::new(0);
    let milk = story.add(2);
    assert!(story.reads(BOB, HERE, &[(milk, 2)], 0));
    assert!(story.reads(BOB, THERE, &[], 0));
    assert!(!story.reads(ANN, THERE, &[], 0));
    assert!(!story.reads(BOB, HERE, &[(milk, 4)], 0));
}

#[test]
fn a_read_that_overlaps_a_removal_may_show_the_item_and_a_later_one_may_not() {
    let mut story = Story::new(0);
    let milk = story.add(2);
    let (early, list) = (story.ledger.send(Intent::Read, BOB, 0), story.list(&[(milk, 2)], &[], 0, 0));
    story.edit(ANN, milk, 0, HERE);
    assert!(story.accepts(|ledger, checks| ledger.shown(&early, &list, Heard::only(HERE), checks)));
    assert!(!story.reads(BOB, HERE, &[(milk, 2)], 0));
}

#[test]
fn an_add_in_doubt_may_show_and_a_refused_one_may_not() {
    for in_doubt in [true, false] {
        let mut story = Story::new(0);
        let serial = story.ledger.new_serial();
        let ticket = story.ledger.send(Intent::Edit { serial, quantity: 1, replaces: false }, ANN, 0);
        story.ledger.failed(&ticket, in_doubt);
        assert!(story.reads(ANN, HERE, &[], 0));
        assert_eq!(story.reads(ANN, HERE, &[(serial, 1)], 0), in_doubt);
    }
}

#[test]
fn an_item_has_one_winner_and_a_position_one_operation() {
    let mut story = Story::new(0);
    let milk = story.add(2);
    assert!(story.claims(ANN, milk, Verdict::Won, ANN, 1));
    assert!(story.claims(BOB, milk, Verdict::Lost, ANN, 2));
    assert!(!story.claims(BOB, milk, Verdict::Lost, ANN, 2));
    assert!(!story.claims(BOB, milk, Verdict::Won, BOB, 3));
}

#[test]
fn a_claim_must_see_an_edit_from_a_region_that_it_heard() {
    let mut story = Story::new(0);
    let milk = story.add(2);
    assert!(!story.claims(BOB, milk, Verdict::Absent, BOB, 1));
}

#[test]
fn a_receipt_has_all_earlier_items_and_nothing_bought_comes_back() {
    let mut story = Story::new(0);
    let milk = story.add(2);
    let checkout = story.ledger.send(Intent::Checkout { round: 0 }, BOB, 0);
    let eggs = story.add(6);
    assert!(story.checks_out(checkout, &[(milk, 2)], &[]));
    assert!(story.reads(ANN, HERE, &[(eggs, 6)], 1));
    assert!(!story.reads(ANN, HERE, &[], 1));
    assert!(!story.reads(ANN, HERE, &[(eggs, 6), (milk, 2)], 1));

    let mut story = Story::new(0);
    story.add(2);
    let checkout = story.ledger.send(Intent::Checkout { round: 0 }, BOB, 0);
    assert!(!story.checks_out(checkout, &[], &[]));
}

#[test]
fn a_checkout_from_the_other_region_may_take_any_item() {
    let mut story = Story::new(0);
    let (milk, eggs) = (story.add(2), story.add(6));
    assert!(story.reads(ANN, HERE, &[(eggs, 6)], 1));
    assert!(!story.reads(ANN, HERE, &[(eggs, 6), (milk, 2)], 1));
}

#[test]
fn what_an_earlier_run_left_is_learnt_once() {
    let mut story = Story::new(1);
    assert!(story.reads(ANN, HERE, &[(5, 3)], 2));
    assert!(!story.reads(ANN, HERE, &[], 2));
}

#[test]
fn in_the_end_edits_from_any_region_show_and_no_position_is_unexplained() {
    for (quantity, position, is_right) in [(3, 0, true), (2, 0, false), (3, 1, false)] {
        let mut story = Story::new(0);
        let milk = story.add(2);
        story.edit(BOB, milk, 3, THERE);
        let list = story.list(&[(milk, quantity)], &[], 0, position);
        assert_eq!(story.accepts(|ledger, checks| ledger.finally(&list, checks)), is_right);
    }
}
