//! Edits from a disk that returns after the others have summed or forgotten what it saw.

use rand::prelude::*;
use trellis_lattice::list::{self, Edit};
use trellis_lattice::{EditName, Numbered};

use crate::replica::{Manner, Replica};

const REMOVE: Edit = Edit::Remove { item: "milk" };

fn change(list: &mut Replica, by: i64, times: usize) {
    (0..times).for_each(|_| drop(list.edit(&Edit::Change { item: "milk", by }.encode())));
}

fn milk(list: &Replica) -> i64 {
    list.items().get("milk").copied().unwrap_or(0)
}

/// The quantity once `away` has returned. Neither a collection nor a reload may change it.
fn after_return(list: &mut Replica, away: &Replica) -> i64 {
    list.collect(Replica::whole_cut);
    *list = list.join(away);
    let shown = milk(list);
    for _ in 0..2 {
        list.reload();
        list.collect(Replica::whole_cut);
        assert_eq!(milk(list), shown);
    }
    shown
}

#[test]
fn a_removal_takes_its_part_of_a_sum() {
    for (edit, left) in [(REMOVE, 0), (Edit::Set { item: "milk", quantity: 3 }, 3)] {
        // With many adds, the disk itself has a sum.
        for adds in [1, 5, 100] {
            let mut list = Replica::new(list::KIND, 1);
            change(&mut list, 1000, adds);
            list.collect(Replica::whole_cut);
            let (mut away, mut another) = (list.copy(2), list.copy(3));
            away.edit(&edit.encode());
            another.edit(&REMOVE.encode());
            change(&mut list, 1, 100);
            assert_eq!(after_return(&mut list, &away), 100 + left);
            change(&mut list, 1, 100);
            assert_eq!(after_return(&mut list, &another), 200 + left, "that part is taken only once");
            change(&mut list, -150, 1);
            assert_eq!(milk(&list), 50 + left);
        }
    }
}

/// Spent rows of a busy item are left out of its tallies.
#[test]
fn a_part_of_a_sum_stays_removed_while_many_spent_rows_pile_up() {
    let mut list = Replica::new(list::KIND, 1);
    change(&mut list, 1000, 1);
    let mut away = list.copy(2);
    change(&mut list, 1, 100);
    list.collect(Replica::whole_cut);
    for _ in 0..500 {
        away.edit(&REMOVE.encode());
        change(&mut away, 1, 1);
    }
    assert_eq!(after_return(&mut list, &away), 101);
}

#[test]
fn a_decrease_dies_with_increases_that_are_forgotten() {
    // A decrease names few increases, and goes blind for many or behind its session.
    for (adds, is_behind) in [(1, false), (40, false), (1, true)] {
        for later in [1, 100] {
            let mut list = Replica::new(list::KIND, 1);
            change(&mut list, 1, adds);
            let mut away = list.copy(2);
            list.edit(&Edit::Add { item: "tea", quantity: 1 }.encode());
            let token = if is_behind { list.token() } else { away.token() };
            let decrease = Edit::Change { item: "milk", by: -(adds as i64) };
            away.try_edit(&decrease.encode(), &Manner { token, ..Manner::under(7) }).unwrap();
            list.edit(&REMOVE.encode());
            list.collect(Replica::whole_cut);
            change(&mut list, 7, later);
            assert_eq!(after_return(&mut list, &away), 7 * later as i64, "{adds} {is_behind} {later}");
        }
    }
}

#[test]
fn a_decrease_still_takes_from_increases_that_are_summed() {
    let mut list = Replica::new(list::KIND, 1);
    change(&mut list, 1, 40);
    let mut away = list.copy(2);
    change(&mut away, -40, 1);
    change(&mut list, 1, 100);
    assert_eq!(after_return(&mut list, &away), 100);
}

#[test]
fn a_decrease_ends_the_same_whether_it_comes_before_or_after_the_entry_that_forgets() {
    let mut list = Replica::new(list::KIND, 1);
    change(&mut list, 1, 40);
    let decrease = list.copy(2).edit(&Edit::Change { item: "milk", by: -40 }.encode());
    list.edit(&REMOVE.encode());
    change(&mut list, 7, 1);
    list.settle();
    let (cut, mut early) = (list.whole_cut(), list.clone());
    early.receive(&decrease);
    for replica in [&mut list, &mut early] {
        trellis_lattice::Object::collect(&mut replica.object, replica.turn, &cut);
    }
    list.receive(&decrease);
    assert_eq!((milk(&list), list.bytes()), (7, early.bytes()));
}

/// Holds a list against a double that is never collected. Two replicas edit it, with repeats, and with removals that
/// take only their writers' own adds. A removal from an old disk must never take more from the list than from the double.
#[test]
fn a_stale_removal_takes_no_add_that_it_did_not_see() {
    let mut exact = 0;
    let seeds = std::env::var("HISTORIES").map_or(300, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (mut list, mut double) = (Replica::new(list::KIND, 1), Replica::new(list::KIND, 1));
        let (mut late, mut number) = (Vec::new(), 0);
        let [has_decreases, has_twins, has_removals] = [(); 3].map(|()| random.random_bool(0.4));
        for step in 0..random.random_range(60..200_u64) {
            let (mut manner, mut edit) =
                (Manner::under(step), Edit::Change { item: "milk", by: random.random_range(1..50) });
            match random.random_range(0..40) {
                0 | 1 if step < 40 => {
                    let edit = if random.random_bool(0.5) {
                        REMOVE
                    } else {
                        Edit::Set { item: "milk", quantity: 3 }
                    };
                    let mut away = list.copy(100 + step);
                    late.push(away.edit(&edit.encode()));
                }
                2..8 if has_decreases => {
                    edit = Edit::Change { item: "milk", by: -random.random_range(1..90) }
                }
                8..12 if has_removals => {
                    number += 1;
                    manner.name =
                        EditName::new(Some(&step.to_le_bytes()), Some(Numbered::new("own", number)));
                    if random.random_bool(0.4) {
                        (edit, manner.only_seen, manner.lacks_object) = (REMOVE, true, true);
                    }
                }
                12 | 13 => _ = list.collect(Replica::whole_cut),
                _ => {}
            }
            let mut origins = [1, 2];
            origins.shuffle(random);
            let copies = &origins[..if has_twins && random.random_bool(0.05) { 2 } else { 1 }];
            let take = |origin: &u64| list.copy(*origin).try_edit(&edit.encode(), &manner).unwrap();
            for sent in Vec::from_iter(copies.iter().map(take)) {
                list.receive(&sent);
                double.receive(&sent);
            }
        }
        list.collect(Replica::whole_cut);
        let before = milk(&list);
        for removal in &late {
            list.receive(removal);
            double.receive(removal);
            let shown = milk(&list);
            if random.random_bool(0.5) {
                list.collect(Replica::whole_cut);
                list.reload();
                assert_eq!(milk(&list), shown, "seed {seed}");
            }
        }
        let (shown, due) = (milk(&list), milk(&double));
        if has_decreases || has_twins || has_removals {
            assert!(shown >= due.min(before), "seed {seed}: {shown} where {due} is due");
        } else {
            assert_eq!(shown, due, "seed {seed}");
            exact += usize::from(!late.is_empty());
        }
    }
    assert!(exact > 20);
}

/// See journal/bug-edits-from-a-returning-disk.md.
#[test]
#[should_panic(expected = "the removal took too little")]
fn known_issue_a_stale_removal_leaves_some_of_a_sum_that_has_later_decreases() {
    let mut list = Replica::new(list::KIND, 1);
    change(&mut list, 5, 1);
    let mut away = list.copy(2);
    away.edit(&REMOVE.encode());
    change(&mut list, 5, 1);
    change(&mut list, -5, 1);
    change(&mut list, 1, 100);
    assert_eq!(after_return(&mut list, &away), 100, "the removal took too little");
}

/// See journal/bug-edits-from-a-returning-disk.md.
#[test]
#[should_panic(expected = "the decrease swallowed a later add")]
fn known_issue_a_stale_decrease_outlives_a_forgotten_add_that_only_its_session_saw() {
    let mut list = Replica::new(list::KIND, 1);
    let mut away = list.copy(2);
    change(&mut list, 5, 1);
    let manner = Manner { token: list.token(), ..Manner::under(7) };
    away.try_edit(&Edit::Change { item: "milk", by: -1 }.encode(), &manner).unwrap();
    list.edit(&REMOVE.encode());
    change(&mut list, 7, 1);
    assert_eq!(after_return(&mut list, &away), 7, "the decrease swallowed a later add");
}

/// In each pair another quantity is due for the same stale edit, so no rule can cure the two faults above.
#[test]
fn the_histories_that_a_stale_edit_would_have_to_tell_apart_leave_the_same_list() {
    let collected = |edits: &[Edit], adds| {
        let mut list = Replica::new(list::KIND, 1);
        for (id, edit) in (0..).zip(edits) {
            list.try_edit(&edit.encode(), &Manner::under(id)).unwrap();
        }
        change(&mut list, 1, adds);
        list.collect(Replica::whole_cut);
        list.bytes()
    };
    let by = |by| Edit::Change { item: "milk", by };
    assert_eq!(collected(&[by(5), by(5), by(-5)], 100), collected(&[by(5), by(-5), by(5)], 100));
    let gone = |item| {
        collected(
            &[Edit::Change { item, by: 5 }, Edit::Remove { item }, Edit::Add { item: "tea", quantity: 1 }],
            0,
        )
    };
    assert_eq!(gone("milk"), gone("rice"));
}

/// The add is on a disk that is away. Its session takes from it at another replica, where others then add 1 so many times.
fn after_a_decrease_whose_add_was_away(adds: usize) -> i64 {
    let (mut list, mut away) = (Replica::new(list::KIND, 1), Replica::new(list::KIND, 2));
    change(&mut away, 10, 1);
    let manner = Manner { token: away.token(), ..Manner::under(7) };
    list.try_edit(&Edit::Change { item: "milk", by: -9 }.encode(), &manner).unwrap();
    change(&mut list, 1, adds);
    after_return(&mut list, &away)
}

/// See journal/bug-sums-forget-what-a-returning-disk-needs.md.
#[test]
#[should_panic(expected = "the decrease is lost")]
fn known_issue_a_decrease_is_summed_away_before_its_add_returns() {
    assert_eq!(after_a_decrease_whose_add_was_away(10), 11);
    assert_eq!(after_a_decrease_whose_add_was_away(60), 61, "the decrease is lost");
}

/// A disk that is away has set 5, and the others 3. They then add 1 so many times.
fn after_a_set_that_was_away(adds: usize) -> i64 {
    let (mut list, mut away) = (Replica::new(list::KIND, 1), Replica::new(list::KIND, 2));
    away.edit(&Edit::Set { item: "milk", quantity: 5 }.encode());
    list.edit(&Edit::Set { item: "milk", quantity: 3 }.encode());
    change(&mut list, 1, adds);
    after_return(&mut list, &away)
}

/// See journal/bug-sums-forget-what-a-returning-disk-needs.md.
#[test]
#[should_panic(expected = "both sets count")]
fn known_issue_a_returning_set_is_added_to_a_concurrent_one_that_was_summed() {
    assert_eq!(after_a_set_that_was_away(10), 15);
    assert_eq!(after_a_set_that_was_away(60), 65, "both sets count");
}
