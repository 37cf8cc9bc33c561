//! Which rule counts an item's decreases, and that a long item's running count is that of its rows.

use rand::prelude::*;
use trellis_lattice::list::{Edit, Operation};
use trellis_lattice::{EditRequest, Token};

use crate::replica::{Entry, FORMATS, NewList, Replica, Sent, sealed};

const fn change(by: i64) -> Edit<'static> {
    Edit::Change { item: "milk", by }
}

/// West and east each take the one milk that both have seen, and then west adds two. A replay by places lets east's
/// decrease take one of those, since east has been busy with other items. `padding` makes the item long.
fn race(formats: [NewList; 2], padding: usize) -> [Replica; 2] {
    let [mut west, mut east] = [formats[0](1), formats[1](2)];
    (0..padding).for_each(|_| east.apply(&west.plain(Edit::Remove { item: "milk" })));
    east.apply(&west.plain(change(1)));
    (0..5).for_each(|_| _ = east.plain(Edit::Add { item: "eggs", quantity: 1 }));
    east.plain(change(-1));
    [-1, 2].into_iter().for_each(|by| _ = west.plain(change(by)));
    west.merge(&east);
    east.merge(&west);
    [west, east]
}

#[track_caller]
fn assert_milk(lists: &mut [Replica], due: i64) {
    for list in lists {
        assert_eq!(list.shown().quantity("milk"), due);
        list.reload();
        assert_eq!(list.shown().quantity("milk"), due);
    }
}

fn take(lists: &mut [Replica], entry: Entry) {
    let entry = Entry { delta: lists[0].delta(), is_of_format_6: true, ..entry };
    lists.iter_mut().for_each(|list| _ = list.take(&entry));
}

fn collect(lists: &mut [Replica], unsummed: u32) {
    take(lists, lists[0].clone().collect(unsummed));
}

fn edit(lists: &mut [Replica], edit: Edit) {
    let sent = lists[0].plain(edit);
    lists.iter_mut().for_each(|list| list.apply(&sent));
}

/// As [`race`], among replicas that have all one another's edits. East takes more than all the milk, while west adds one.
/// Gives what is left: that one by the flow, and none by the replay.
fn left_by_a_race(lists: &mut [Replica; 2]) -> i64 {
    let [west, east] = lists;
    let stock = west.shown().quantity("milk");
    (0..5).for_each(|_| _ = east.plain(Edit::Add { item: "eggs", quantity: 1 }));
    east.plain(change(-stock - 1));
    west.plain(change(1));
    west.merge(east);
    east.merge(west);
    west.shown().quantity("milk")
}

#[test]
fn an_item_keeps_the_replay_while_any_older_decrease_counts_in_it() {
    let [old, new, _] = FORMATS;
    for padding in [0, 40] {
        for (formats, due) in [([old, old], 1), ([old, new], 1), ([new, old], 1), ([new, new], 2)] {
            let mut lists = race(formats, padding);
            assert_milk(&mut lists, due);
            // Neither finalising nor a collection changes a quantity.
            lists.iter_mut().for_each(|list| list.is_of_format_6 = true);
            collect(&mut lists, 256);
            assert_milk(&mut lists, due);
            assert_eq!(left_by_a_race(&mut lists), due - 1);
        }
    }
}

#[test]
fn an_item_leaves_the_replay_by_a_set_a_removal_a_checkout_or_an_erase() {
    let ordered = |operation: Operation| Entry { operation: Some(operation.encode()), ..Entry::default() };
    for (way, padding, is_summed) in
        (0..4).flat_map(|way| [(way, 0, false), (way, 40, false), (way, 0, true)])
    {
        let mut lists = race([Replica::list; 2], padding);
        if is_summed {
            (0..60).for_each(|nth| edit(&mut lists, change([2, -1][nth % 2])));
            (0..3).for_each(|_| {
                let entry = lists[0].collect_in(true, 2);
                lists[1].take(&entry);
            });
        }
        lists.iter_mut().for_each(|list| list.is_of_format_6 = true);
        match way {
            0 => edit(&mut lists, Edit::Set { item: "milk", quantity: 3 }),
            1 => edit(&mut lists, Edit::Remove { item: "milk" }),
            2 => take(&mut lists, ordered(Operation::Checkout { shopper: "ann", round: 0 })),
            _ => take(&mut lists, ordered(Operation::Erase)),
        }
        edit(&mut lists, change(1));
        assert_eq!(left_by_a_race(&mut lists), 1, "way {way}");
        assert_milk(&mut lists, 1);
    }
}

#[test]
fn an_older_sum_keeps_its_quantity_and_its_rule_beside_newer_decreases() {
    let mut lists = race([Replica::list; 2], 0);
    let mut due = 1;
    for round in 0..12 {
        for by in [3, -1].repeat(20) {
            edit(&mut lists, change(by));
            due += by;
        }
        let entry = lists[0].clone().collect(4);
        let entry = Entry { is_of_format_5: true, is_of_format_6: round >= 4, ..entry };
        for list in &mut lists {
            list.take(&entry);
            list.is_of_format_6 = round >= 3;
        }
        assert_milk(&mut lists, due);
    }
    assert!(lists[0].bytes().len() < 4000, "it is no longer summed: {} bytes", lists[0].bytes().len());
    assert_eq!(left_by_a_race(&mut lists), 0);
}

#[test]
fn an_older_decrease_that_comes_after_a_newer_sum_is_counted_by_the_flow() {
    let (mut lists, mut late) = ([1, 2].map(Replica::list_of_format_6), Replica::list(3));
    (0..40).for_each(|_| edit(&mut lists, change(1)));
    late.merge(&lists[0]);
    let decrease = late.plain(change(-5));
    (0..3).for_each(|_| collect(&mut lists, 2));
    lists.iter_mut().for_each(|list| list.apply(&decrease));
    assert_milk(&mut lists, 35);
    assert_eq!(left_by_a_race(&mut lists), 1);
}

/// The second copy is made under a token that has seen the second add, and none has seen the third.
#[test]
fn a_decrease_that_is_repeated_under_a_newer_token_takes_its_amount_once_from_what_either_covers() {
    for (amount, due) in [(1, 13), (3, 11), (9, 10)] {
        let [mut west, mut east] = [1, 2].map(Replica::list_of_format_6);
        let request = sealed(1, &[change(-amount)]);
        east.apply(&west.plain(change(2)));
        let token = west.read(Token::default()).unwrap();
        west.submit(&request, &token).unwrap();
        east.plain(change(2));
        let newer = east.read(token).unwrap();
        east.plain(change(10));
        east.submit(&request, &newer).unwrap();
        west.merge(&east);
        east.merge(&west);
        assert_milk(&mut [west, east], due);
    }
}

#[test]
fn a_decrease_that_names_an_id_takes_from_both_adds_that_were_made_under_it() {
    for padding in [0, 40] {
        let [mut west, mut east] = [1, 2].map(Replica::list_of_format_6);
        (0..padding).for_each(|_| _ = west.plain(Edit::Remove { item: "milk" }));
        let (first, token) = (sealed(1, &[change(1)]), Token::default());
        west.submit(&first, &token).unwrap();
        west.submit(&EditRequest { after: Vec::from_iter(first.id), ..sealed(2, &[change(-3)]) }, &token)
            .unwrap();
        west.apply(&east.submit(&sealed(1, &[change(5)]), &token).unwrap().1.unwrap());
        assert_milk(&mut [west], 3);
    }
}

/// Sessions hop between four replicas under old and new tokens, and repeat their edits. Changes come late and out of order.
fn long_history(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut lists = [1, 2, 3, 4].map(Replica::list_of_format_6);
    let (mut sent, mut delivered) = (<[Vec<Sent>; 4]>::default(), [[0; 4]; 4]);
    let (mut tokens, mut requests) = (vec![Token::default(); 4], Vec::new());
    sent[0].extend((0..33).map(|_| lists[0].plain(Edit::Remove { item: "milk" })));
    let (falls, resets) = (rng.random_range(0.3..0.7), [0.0, 0.02, 0.1][seed as usize % 3]);
    for serial in 1..rng.random_range(100..500) {
        let (at, from, session) = (rng.random_range(0..4), rng.random_range(0..4), rng.random_range(0..4));
        let list = &mut lists[at];
        match rng.random_range(0..10) {
            0 => tokens[session] = list.read(tokens[session].clone()).unwrap_or(tokens[session].clone()),
            1..5 => {
                let part = |rng: &mut StdRng| match (rng.random_range(1..5), rng.random_bool(resets)) {
                    (1, true) => Edit::Remove { item: "milk" },
                    (quantity, true) => Edit::Set { item: "milk", quantity },
                    (by, false) => change(if rng.random_bool(falls) { -by } else { by }),
                };
                let parts = if rng.random_ratio(1, 5) { 3 } else { 1 };
                let request = match requests.choose(&mut rng).filter(|_| rng.random_ratio(1, 4)) {
                    Some(request) => Clone::clone(request),
                    None => sealed(serial, &Vec::from_iter((0..parts).map(|_| part(&mut rng)))),
                };
                if let Ok((accepted, change)) = list.submit(&request, &tokens[session]) {
                    tokens[session] = list.token_of_edit(tokens[session].clone(), &request, accepted);
                    sent[at].extend(change);
                }
                requests.push(request);
            }
            5 if rng.random_ratio(1, 4) => {
                let other = lists[from].clone();
                lists[at].merge(&other);
            }
            _ => {
                for change in sent[from].iter().skip(delivered[at][from]).take(rng.random_range(1..12)) {
                    if list.have.covers(&change.author.seen) {
                        list.apply(change);
                        delivered[at][from] += 1;
                    }
                }
            }
        }
        let mut anew = lists[at].clone();
        // A collection counts each long item from its rows.
        anew.collect(u32::MAX / 2);
        assert_eq!(lists[at].shown(), anew.shown(), "seed {seed}, step {serial}");
    }
}

#[test]
fn a_long_items_running_count_is_that_of_its_rows() {
    let seeds = std::env::var("HISTORIES").map_or(60, |it| it.parse().unwrap());
    (0..seeds).for_each(long_history);
}
