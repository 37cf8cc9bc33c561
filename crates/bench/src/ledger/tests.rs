//! Each story gives the ledger answers that are allowed, and then one that is not.

use trellis_api::{self as api, Verdict};

use super::*;
use crate::plan::Part;

const ANN: u32 = 1;
const BOB: u32 = 2;
const CAT: u32 = 3;
const HERE: Source = Source::replica(0, 0);
/// Another node of the same region.
const NEXT_DOOR: Source = Source::replica(1, 0);
const THERE: Source = Source::replica(2, 1);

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

    fn edit(&mut self, session: u32, serial: u32, quantity: i32, source: Source) -> bool {
        let ticket =
            self.ledger.send(Intent::Edit { serial, quantity, replaces: quantity == 0 }, session, Past::NONE);
        self.ledger.edited(&ticket, source, Manner::default())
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
        api::List { items, claims: claims.collect(), round, position, ..Default::default() }
    }

    fn accepts(&mut self, check: impl FnOnce(&mut Ledger, &mut Checks)) -> bool {
        let before = self.checks.violations.count;
        check(&mut self.ledger, &mut self.checks);
        self.checks.violations.count == before
    }

    fn reads(&mut self, session: u32, source: Source, items: &[(u32, i64)], round: u64) -> bool {
        let (ticket, list) =
            (self.ledger.send(Intent::Read, session, Past::NONE), self.list(items, &[], round, round));
        self.accepts(|ledger, checks| {
            ledger.shown(&ticket, &Listing::of(&list), Heard::Replica(source), checks)
        })
    }

    fn ends_with(&mut self, items: &[(u32, i64)], position: u64) -> bool {
        let list = self.list(items, &[], 0, position);
        self.accepts(|ledger, checks| ledger.finally(&list, checks))
    }

    fn decides(&mut self, ticket: Ticket, outcome: api::Outcome, list: api::List) -> bool {
        let outcome =
            api::Outcome { position: list.position, stamp: format!("{:04}", list.position), ..outcome };
        let decided = api::Decided { outcome: Some(outcome), list: Some(list), ..Default::default() };
        self.accepts(|ledger, checks| ledger.decided(&ticket, &decided, Heard::Regions(u8::MAX), checks))
    }

    fn claims(&mut self, session: u32, serial: u32, verdict: Verdict, holder: u32, position: u64) -> bool {
        let ticket = self.ledger.send(Intent::Claim { serial }, session, Past::NONE);
        let (verdict, named) = (verdict.into(), Some(names::shopper(holder)));
        let outcome = api::Outcome { verdict, holder: named, quantity: Some(2), ..Default::default() };
        self.decides(ticket, outcome, self.list(&[(serial, 2)], &[(serial, holder)], 0, position))
    }

    fn checks_out(&mut self, ticket: Ticket, bought: &[(u32, i64)], left: &[(u32, i64)]) -> bool {
        let receipt = Some(api::Receipt {
            items: self.list(bought, &[], 0, 0).items,
            claims: Vec::new(),
            ..Default::default()
        });
        let outcome = api::Outcome { verdict: Verdict::Won.into(), receipt, ..Default::default() };
        self.decides(ticket, outcome, self.list(left, &[], 1, 1))
    }
}

#[test]
fn an_edit_must_show_to_its_session_and_at_its_replica_and_may_be_late_elsewhere() {
    let mut story = Story::new(0);
    let milk = story.add(2);
    assert!(story.reads(BOB, HERE, &[(milk, 2)], 0));
    assert!(story.reads(BOB, THERE, &[], 0));
    assert!(story.reads(BOB, NEXT_DOOR, &[], 0));
    assert!(story.reads(BOB, Source::UNKNOWN, &[], 0));
    assert!(!story.reads(ANN, Source::UNKNOWN, &[], 0));
    assert!(!story.reads(ANN, THERE, &[], 0));
    assert!(!story.reads(BOB, HERE, &[(milk, 4)], 0));
}

#[test]
fn a_read_that_overlaps_a_removal_may_show_the_item_and_a_later_one_may_not() {
    let mut story = Story::new(0);
    let milk = story.add(2);
    let (early, list) =
        (story.ledger.send(Intent::Read, BOB, Past::NONE), story.list(&[(milk, 2)], &[], 0, 0));
    story.edit(ANN, milk, 0, HERE);
    assert!(story.accepts(|ledger, checks| ledger.shown(
        &early,
        &Listing::of(&list),
        Heard::Replica(HERE),
        checks
    )));
    assert!(!story.reads(BOB, HERE, &[(milk, 2)], 0));
}

#[test]
fn an_add_in_doubt_may_show_and_a_refused_one_may_not() {
    for in_doubt in [true, false] {
        let mut story = Story::new(0);
        let serial = story.ledger.new_serial();
        let ticket =
            story.ledger.send(Intent::Edit { serial, quantity: 1, replaces: false }, ANN, Past::NONE);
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
fn what_a_claim_saw_must_show_wherever_its_position_does() {
    for (position, quantity, is_right) in [(0, 1, true), (1, 2, true), (1, 1, false)] {
        let mut story = Story::new(0);
        let milk = story.add(1);
        story.edit(BOB, milk, 2, THERE);
        assert!(story.claims(CAT, milk, Verdict::Won, CAT, 1));
        let claims = &[(milk, CAT)][..position as usize];
        let (ticket, list) = (
            story.ledger.send(Intent::Read, ANN, Past::NONE),
            story.list(&[(milk, quantity)], claims, 0, position),
        );
        let heard = Heard::Replica(Source::UNKNOWN);
        assert_eq!(
            story.accepts(|ledger, checks| ledger.shown(&ticket, &Listing::of(&list), heard, checks)),
            is_right
        );
    }
}

#[test]
fn a_receipt_has_all_earlier_items_and_nothing_bought_comes_back() {
    let mut story = Story::new(0);
    let milk = story.add(2);
    let checkout = story.ledger.send(Intent::Checkout { round: 0 }, BOB, Past::NONE);
    let eggs = story.add(6);
    assert!(story.checks_out(checkout, &[(milk, 2)], &[]));
    assert!(story.reads(ANN, HERE, &[(eggs, 6)], 1));
    assert!(!story.reads(ANN, HERE, &[], 1));
    assert!(!story.reads(ANN, HERE, &[(eggs, 6), (milk, 2)], 1));

    let mut story = Story::new(0);
    story.add(2);
    let checkout = story.ledger.send(Intent::Checkout { round: 0 }, BOB, Past::NONE);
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

/// The quantities that may be left of Ann's milk 5, after changes that take it to each of these.
fn endings(changes: &[(u32, i32, Source)]) -> Vec<i64> {
    let may_end_as = |quantity: &i64| {
        let mut story = Story::new(0);
        let milk = story.add(5);
        changes
            .iter()
            .for_each(|&(session, quantity, source)| _ = story.edit(session, milk, quantity, source));
        story.ends_with(&[(milk, *quantity)], 0)
    };
    (1..20).filter(may_end_as).collect()
}

#[test]
fn changes_add_up_unless_a_decrease_may_have_seen_nothing() {
    assert_eq!(endings(&[(BOB, 7, THERE), (CAT, 9, HERE)]), [9]);
    assert_eq!(endings(&[(BOB, 2, HERE), (CAT, 9, THERE)]), [9]);
    assert_eq!(endings(&[(BOB, 2, HERE), (CAT, 9, HERE), (CAT, 8, HERE)]), [8]);
    assert_eq!(endings(&[(ANN, 2, THERE), (ANN, 9, THERE)]), [9]);
    assert!(endings(&[(BOB, 2, THERE), (BOB, 9, THERE)]).contains(&12));
}

#[test]
fn an_increase_that_missed_an_overdraft_counts_in_full_from_format_6() {
    let may_end_as = |decreases, quantity| {
        let mut story = Story::new(0);
        story.ledger = story.ledger.where_decreases(decreases);
        let milk = story.add(5);
        // The other region's checkout has bought a part of it, so a decrease may have been left short.
        assert!(story.reads(BOB, HERE, &[(milk, 2)], 1));
        story.edit(CAT, milk, 6, THERE);
        let list = story.list(&[(milk, quantity)], &[], 1, 1);
        story.ledger.order.lose_count();
        story.accepts(|ledger, checks| ledger.finally(&list, checks))
    };
    assert!(may_end_as(Decreases::MayTakeUnseen, 5) && may_end_as(Decreases::MayTakeUnseen, 6));
    assert!(!may_end_as(Decreases::TakeOnlySeen, 5) && may_end_as(Decreases::TakeOnlySeen, 6));
}

#[test]
fn a_decrease_may_die_with_a_checkout_until_its_replica_has_shown_that() {
    let may_end_as = |is_shown_here, refreshed_by, quantity| {
        let mut story = Story::new(0);
        let milk = story.add(1);
        story.edit(BOB, milk, 6, HERE);
        let claim = story.ledger.send(Intent::RaceClaim, CAT, Past::NONE);
        assert!(story.decides(claim, api::Outcome::default(), story.list(&[(milk, 5)], &[], 1, 2)));
        if is_shown_here {
            assert!(story.reads(CAT, HERE, &[(milk, 5)], 1));
        }
        let decrease =
            story.ledger.send(Intent::Edit { serial: milk, quantity: 4, replaces: false }, ANN, Past::NONE);
        story.ledger.edited(&decrease, HERE, Manner { repeated: false, refreshed_by });
        let list = story.list(&[(milk, quantity)], &[], 1, 2);
        story.ledger.order.lose_count();
        story.accepts(|ledger, checks| ledger.finally(&list, checks))
    };
    assert_eq!(Vec::from_iter((1..9).filter(|it| may_end_as(false, None, *it))), [4, 5]);
    assert!(may_end_as(true, None, 4) && !may_end_as(true, None, 5));
    assert!(may_end_as(false, Some(HERE), 4) && !may_end_as(false, Some(HERE), 5));
}

#[test]
fn a_rescue_brings_along_the_sessions_own_edits_and_not_those_of_a_fresh_token() {
    for (adder, refreshed_by, may_miss) in [(BOB, None, false), (ANN, Some(HERE), true)] {
        let mut story = Story::new(0);
        let serial = story.ledger.new_serial();
        story.edit(adder, serial, 9, HERE);
        let decrease =
            story.ledger.send(Intent::Edit { serial, quantity: 6, replaces: false }, BOB, Past::NONE);
        story.ledger.edited(&decrease, HERE, Manner { repeated: false, refreshed_by });
        assert!(!story.reads(BOB, THERE, &[], 0));
        story.ledger.resends_edits_of(BOB);
        assert_eq!(story.reads(BOB, THERE, &[], 0), may_miss);
    }
}

#[test]
fn no_decrease_dies_with_a_checkout_from_before_its_item() {
    let may_end_as = |quantity| {
        let mut story = Story::new(0);
        assert!(story.reads(CAT, THERE, &[], 1));
        let milk = story.add(7);
        // A repeat may have missed the add, so the item is learnt again from the claim's answer.
        let repeat =
            story.ledger.send(Intent::Edit { serial: milk, quantity: 5, replaces: false }, BOB, Past::NONE);
        story.ledger.edited(&repeat, HERE, Manner { repeated: true, refreshed_by: None });
        let claim = story.ledger.send(Intent::RaceClaim, CAT, Past::NONE);
        assert!(story.decides(claim, api::Outcome::default(), story.list(&[(milk, 5)], &[], 1, 2)));
        story.edit(ANN, milk, 4, HERE);
        let list = story.list(&[(milk, quantity)], &[], 1, 2);
        story.ledger.order.lose_count();
        story.accepts(|ledger, checks| ledger.finally(&list, checks))
    };
    assert!(may_end_as(4) && !may_end_as(5));
}

#[test]
fn a_repeated_set_takes_nothing_that_came_after_it() {
    let mut story = Story::new(0);
    let serial = story.add(2);
    let set = story.ledger.send(Intent::Edit { serial, quantity: 5, replaces: true }, ANN, Past::NONE);
    story.ledger.edited(&set, THERE, Manner { repeated: true, refreshed_by: None });
    story.edit(BOB, serial, 7, HERE);
    assert!(story.ends_with(&[(serial, 7)], 0));
    assert!(!story.ends_with(&[(serial, 5)], 0));
}

#[test]
fn a_smaller_set_may_stand_beneath_one_whose_token_was_not_refreshed() {
    for refreshed in [false, true] {
        let mut story = Story::new(0);
        let serial = story.add(2);
        for (session, quantity, only_seen) in [(ANN, 3, false), (BOB, 5, refreshed)] {
            let set =
                story.ledger.send(Intent::Edit { serial, quantity, replaces: true }, session, Past::NONE);
            story.ledger.edited(
                &set,
                HERE,
                Manner { repeated: false, refreshed_by: only_seen.then_some(HERE) },
            );
        }
        story.edit(BOB, serial, 0, THERE);
        assert_eq!(story.ends_with(&[(serial, 3)], 0), !refreshed);
    }
}

#[test]
fn a_decrease_counts_in_full_unless_it_may_have_missed_a_set() {
    for (session, source, may_die) in [(BOB, THERE, true), (ANN, THERE, false), (BOB, HERE, false)] {
        let mut story = Story::new(0);
        let serial = story.add(2);
        let set = story.ledger.send(Intent::Edit { serial, quantity: 5, replaces: true }, ANN, Past::NONE);
        story.ledger.edited(&set, HERE, Manner::default());
        story.edit(session, serial, 4, source);
        assert_eq!(story.ends_with(&[(serial, 5)], 0), may_die);
    }
}

#[test]
fn an_item_that_a_decrease_hid_stays_hidden() {
    let mut story = Story::new(0);
    let serial = story.add(2);
    let hide = story.ledger.send(Intent::Edit { serial, quantity: 0, replaces: false }, BOB, Past::NONE);
    story.ledger.edited(&hide, HERE, Manner::default());
    assert!(story.ends_with(&[], 0));
    assert!(!story.ends_with(&[(serial, 2)], 0));
}

/// Milk is 9 everywhere. Behind a cut it goes to 3, 8, 5 and 0, and the majority checks out.
#[test]
fn a_hidden_item_returns_by_at_most_the_decreases_that_overtook_its_adds() {
    let may_show = |resent: &[i64], last_at: Source, round: u64, quantity: i64| {
        let mut story = Story::new(0);
        let serial = story.add(9);
        for (quantity, at) in [(3, HERE), (8, HERE), (5, HERE), (0, last_at)] {
            let change =
                story.ledger.send(Intent::Edit { serial, quantity, replaces: false }, ANN, Past::NONE);
            story.ledger.edited(&change, at, Manner::default());
        }
        let name = story.ledger.item_name(serial);
        resent.iter().for_each(|amount| story.ledger.resends_decrease(&name, *amount));
        story.reads(ANN, HERE, &Vec::from_iter((quantity > 0).then_some((serial, quantity))), round)
    };
    for (resent, last_at, round, most) in
        [(&[][..], HERE, 1, 0), (&[3], HERE, 0, 0), (&[3], HERE, 1, 3), (&[], THERE, 1, 5)]
    {
        let allowed = Vec::from_iter((0..10).filter(|it| may_show(resent, last_at, round, *it)));
        assert_eq!(allowed, Vec::from_iter(0..=most), "{resent:?}, {last_at:?}, round {round}");
    }
}

/// Bob's set has not seen Ann's, and her decrease may not have seen his.
#[test]
fn a_hidden_item_returns_by_a_decrease_that_died_with_the_earlier_of_two_sets() {
    for (is_refreshed, most) in [(false, 2), (true, 0)] {
        let may_show = |quantity: &i64| {
            let mut story = Story::new(0);
            let serial = story.add(1);
            for (session, quantity, replaces, is_refreshed) in [
                (ANN, 5, true, false),
                (BOB, 6, true, false),
                (CAT, 2, false, true),
                (ANN, 0, false, is_refreshed),
            ] {
                let edit =
                    story.ledger.send(Intent::Edit { serial, quantity, replaces }, session, Past::NONE);
                let manner = Manner { repeated: false, refreshed_by: is_refreshed.then_some(HERE) };
                story.ledger.edited(&edit, HERE, manner);
            }
            story.reads(CAT, HERE, &Vec::from_iter((*quantity > 0).then_some((serial, *quantity))), 1)
        };
        assert_eq!(Vec::from_iter((0..10).filter(may_show)), Vec::from_iter(0..=most));
    }
}

#[test]
fn a_hidden_item_is_dropped_once_its_edits_are_agreed() {
    let mut story = Story::new(0);
    let (milk, eggs) = (story.add(2), story.add(2));
    let hide =
        story.ledger.send(Intent::Edit { serial: milk, quantity: 0, replaces: false }, ANN, Past::NONE);
    story.ledger.edited(&hide, HERE, Manner::default());
    assert!(story.claims(BOB, eggs, Verdict::Won, BOB, 1));
    assert_eq!(story.ledger.find(milk), None);
    story.ledger.resends_decrease(&story.ledger.item_name(milk), 2);
    assert!(story.reads(ANN, HERE, &[], 1));
    assert!(!story.reads(ANN, HERE, &[(milk, 1)], 1));
}

#[test]
fn a_repeated_add_counts_once_and_is_bought_once() {
    let mut story = Story::new(0);
    let serial = story.ledger.new_serial();
    let add = story.ledger.send(Intent::Edit { serial, quantity: 2, replaces: false }, ANN, Past::NONE);
    story.ledger.edited(&add, HERE, Manner { repeated: true, refreshed_by: None });
    assert!(!story.reads(ANN, HERE, &[(serial, 4)], 0));
    let checkout = story.ledger.send(Intent::Checkout { round: 0 }, BOB, Past::NONE);
    assert!(story.checks_out(checkout, &[(serial, 2)], &[]));
    assert!(!story.reads(ANN, HERE, &[(serial, 2)], 1));
}

#[test]
fn a_removal_at_another_node_of_the_region_may_miss_the_item_unless_its_session_saw_it() {
    for (session, source, may_miss) in [(BOB, NEXT_DOOR, true), (ANN, NEXT_DOOR, false), (BOB, HERE, false)] {
        let mut story = Story::new(0);
        let milk = story.add(2);
        story.edit(session, milk, 0, source);
        assert_eq!(story.ends_with(&[(milk, 2)], 0), may_miss);
    }
}

#[test]
fn an_edit_that_was_passed_on_is_owed_to_a_claim_that_heard_all_but_not_to_a_read() {
    let mut story = Story::new(0);
    let (milk, eggs) = (story.add(2), story.add(6));
    let relied_on_replica = story.edit(BOB, eggs, 0, HERE);
    story.ledger.doubt_source(milk, false);
    story.ledger.doubt_source(eggs, relied_on_replica);
    assert!(story.reads(CAT, HERE, &[(eggs, 6)], 0));
    assert!(story.ends_with(&[(milk, 2), (eggs, 6)], 0));
    assert!(!story.ends_with(&[], 0));
    assert!(!story.claims(CAT, milk, Verdict::Absent, CAT, 1));
}

#[test]
fn while_shards_can_move_an_objection_is_held_back_only_if_it_rests_on_the_node() {
    let mut story = Story::new(0);
    story.ledger = story.ledger.while_shards_can_move(true);
    story.add(2);
    assert!(story.reads(BOB, HERE, &[], 0));
    assert!(!story.reads(ANN, HERE, &[], 0));
    assert_eq!(story.checks.unless_passed_on.len(), 1);
}

#[test]
fn a_replaced_nodes_edits_are_owed_to_every_claim_that_heard_its_region() {
    let mut story = Story::new(0);
    let (milk, _eggs) = (story.add(2), story.add(6));
    assert!(story.reads(BOB, NEXT_DOOR, &[(milk, 2)], 0));
    assert!(!story.claims(BOB, milk, Verdict::Won, BOB, 1));
}

#[test]
fn a_lost_disk_excuses_only_lists_that_were_written_before_it_was_made_up_for() {
    let (lost, mut written, mut only_read) = (LostDisks::default(), Story::new(0), Story::new(0));
    written.add(2);
    lost.add(0);
    for story in [&mut written, &mut only_read] {
        story.ledger.allow_for(&lost, Some(0));
    }
    assert!(written.ledger.is_excused() && !only_read.ledger.is_excused());
    lost.make_up_for(0);
    only_read.ledger.allow_for(&lost, Some(0));
    only_read.add(2);
    only_read.ledger.allow_for(&lost, Some(0));
    assert!(!only_read.reads(ANN, HERE, &[], 0));
}

#[test]
fn a_removal_takes_what_the_replica_that_refreshed_its_token_had_wherever_it_lands() {
    for (refreshed_by, taken_at, repeated, may_miss) in [
        (Some(THERE), HERE, false, true),
        (Some(HERE), THERE, false, false),
        (Some(HERE), THERE, true, false),
        (Some(HERE), HERE, true, false),
        (Some(Source::UNKNOWN), HERE, false, true),
        (None, HERE, false, false),
        (None, HERE, true, true),
    ] {
        let mut story = Story::new(0);
        let serial = story.add(2);
        story.edit(CAT, serial, 5, HERE);
        let remove = story.ledger.send(Intent::Edit { serial, quantity: 0, replaces: true }, BOB, Past::NONE);
        story.ledger.edited(&remove, taken_at, Manner { repeated, refreshed_by });
        assert!(story.ends_with(&[], 0));
        assert_eq!(
            story.ends_with(&[(serial, 3)], 0),
            may_miss,
            "{refreshed_by:?}, {taken_at:?}, {repeated}"
        );
    }
}

#[test]
fn the_answer_to_a_repeated_claim_binds_the_sessions_reads_and_not_its_removals() {
    for repeated in [false, true] {
        let (mut story, mut past) = (Story::new(0), Past::NONE);
        let serial = story.add(2);
        assert!(story.claims(BOB, serial, Verdict::Won, BOB, 1));
        past.note(1, repeated);
        let remove = story.ledger.send(Intent::Edit { serial, quantity: 0, replaces: true }, BOB, past);
        story.ledger.edited(&remove, THERE, Manner::default());
        let (read, old) = (story.ledger.send(Intent::Read, BOB, past), story.list(&[], &[], 0, 0));
        assert!(!story.accepts(|ledger, checks| ledger.shown(
            &read,
            &Listing::of(&old),
            Heard::Replica(THERE),
            checks
        )));
        let left = story.list(&[(serial, 2)], &[(serial, BOB)], 0, 1);
        assert_eq!(story.accepts(|ledger, checks| ledger.finally(&left, checks)), repeated);
    }
}

#[test]
fn an_items_first_objection_tells_its_calls_and_no_others() {
    let (mut story, mut neighbour) = (Story::new(0), Story::new(0));
    story.checks.trace = Trace::new(vec!["west".into(), "east".into()]);
    let (milk, eggs) = (story.ledger.new_serial(), story.ledger.new_serial());
    for (serial, quantity, session, at, refreshed_by) in
        [(milk, 2, ANN, HERE, None), (eggs, 6, CAT, HERE, None), (milk, 0, BOB, THERE, Some(HERE))]
    {
        let ticket =
            story.ledger.send(Intent::Edit { serial, quantity, replaces: true }, session, Past::NONE);
        let manner = Manner { repeated: false, refreshed_by };
        story.checks.trace.note(&mut story.ledger, &ticket, Ending::Edited(at, manner));
        story.checks.trace.note(&mut neighbour.ledger, &ticket, Ending::Refused);
        story.ledger.edited(&ticket, at, manner);
    }
    (0..3).for_each(|_| assert!(!story.ends_with(&[(milk, 2), (eggs, 6)], 0)));
    let violations = &story.checks.violations;
    assert_eq!((violations.count, violations.examples.len()), (3, 1));
    let lines = Vec::from_iter(violations.examples[0].lines().map(str::trim));
    assert!(lines[0].starts_with(&format!(
        "{}: {} shows as 2",
        story.ledger.list,
        story.ledger.item_name(milk)
    )));
    let calls = [
        "0.000 s: set 2 by shopper 1, who had seen position 0: taken at west#0",
        "0.000 s: remove by shopper 2, who had seen position 0: taken at east#2 with a fresh token from west#0",
    ];
    assert_eq!(lines[3..], calls);
}
