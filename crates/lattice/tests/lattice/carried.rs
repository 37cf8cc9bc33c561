//! Checkouts that have a decrease, and lack an add that it saw.

use rand::prelude::*;
use trellis_lattice::list::{Edit, Operation, Outcome};
use trellis_lattice::{EditRequest, Object, Rejected, Seen, Token};

use crate::replica::{Entry, FORMATS, NewList, Replica, Sent, Shown, sealed};
use crate::search::seeds;

pub fn change(serial: u64, by: i64) -> EditRequest {
    sealed(serial, &[Edit::Change { item: "milk", by }])
}

pub fn send(replica: &mut Replica, request: &EditRequest, token: &mut Token) -> Option<Sent> {
    let (accepted, sent) = replica.submit(request, token).unwrap();
    *token = replica.token_of_edit(token.clone(), request, accepted);
    sent
}

pub fn entry_of(leader: &Replica, operation: Operation) -> Entry {
    Entry { operation: Some(operation.encode()), ..leader.entry() }
}

fn has_milk(replica: &Replica) -> bool {
    replica.bytes().windows(4).any(|it| it == b"milk")
}

/// Gives the milk in the receipt.
pub fn check_out(replica: &mut Replica) -> i64 {
    let operation = Operation::Checkout { shopper: "bob", round: replica.object.round() };
    let outcome = replica.take(&entry_of(replica, operation));
    Shown::of(Outcome::decode(&outcome).unwrap().receipt.unwrap()).quantity("milk")
}

/// West has `stock` of milk, and that many spent rows. Ann adds 5 at east, and decreases at west. Gives her add too.
fn decreased_at_west(new_list: NewList, stock: i64, spent_rows: usize, by: i64) -> (Replica, Sent, Token) {
    let ([mut west, mut east], mut token) = ([1, 2].map(new_list), Token::default());
    (0..spent_rows).for_each(|_| _ = west.plain(Edit::Remove { item: "milk" }));
    if stock > 0 {
        send(&mut west, &change(1, stock), &mut token);
    }
    let add = send(&mut east, &change(2, 5), &mut token).unwrap();
    send(&mut west, &change(3, by), &mut token);
    (west, add, token)
}

#[test]
fn a_decrease_counts_once_between_the_receipt_and_the_next_round() {
    for new_list in FORMATS {
        for (stock, by, bought, left) in
            [(0, -2, 0, 3), (1, -3, 0, 3), (10, -2, 8, 5), (2, -2, 0, 5), (1, -9, 0, 0)]
        {
            for (spent_rows, checkouts) in [(0, 1), (0, 3), (40, 1), (40, 3)] {
                let (mut west, add, _) = decreased_at_west(new_list, stock, spent_rows, by);
                assert_eq!(check_out(&mut west), bought);
                for _ in 1..checkouts {
                    west.plain(Edit::Add { item: "milk", quantity: 7 });
                    west.collect(256);
                    assert_eq!(
                        check_out(&mut west),
                        7,
                        "a carried decrease takes from an add that it never saw"
                    );
                }
                west.reload();
                west.apply(&add);
                assert_eq!(west.shown().quantity("milk"), left, "{stock} {by} {spent_rows} {checkouts}");
                assert_eq!(check_out(&mut west), left);
                west.plain(Edit::Add { item: "milk", quantity: 1 });
                assert_eq!((check_out(&mut west), west.collect(256).cut.is_some()), (1, true));
                assert!(!has_milk(&west), "a row stays for good");
            }
        }
    }
}

#[test]
fn a_carried_decrease_is_still_its_edit() {
    for new_list in FORMATS {
        let (mut west, add, mut token) = decreased_at_west(new_list, 1, 0, -3);
        check_out(&mut west);
        assert!(
            !west.object.has_difference(0, &Seen::NONE),
            "a replica that is behind would not get the row"
        );
        west.collect(256);
        assert!(send(&mut west, &change(3, -3), &mut Token::default()).is_none());
        send(&mut west, &sealed(4, &[Edit::Remove { item: "milk" }]), &mut token);
        west.plain(Edit::Add { item: "milk", quantity: 4 });
        west.apply(&add);
        assert_eq!(west.shown().quantity("milk"), 4);
    }
}

#[test]
fn a_token_that_was_shown_a_carried_decrease_tells_its_repeat_from_a_reused_id() {
    for new_list in FORMATS {
        for operation in [Operation::Checkout { shopper: "bob", round: 0 }, Operation::Erase] {
            for spent_rows in [0, 40, 400] {
                let (mut west, add, _) = decreased_at_west(new_list, 1, spent_rows, -3);
                west.take(&entry_of(&west, operation));
                west.apply(&add);
                let token = west.read(Token::default()).unwrap();
                let refusal = |by| new_list(3).submit(&change(3, by), &token).err();
                assert_eq!([-3, -4].map(refusal), [Rejected::LacksFirstCopy, Rejected::IdReused].map(Some));
            }
        }
    }
}

/// Each session decreases at west, and by no more than it has added on either side.
#[test]
fn changes_add_up_between_the_receipts_and_what_is_left_after_the_heal() {
    for new_list in FORMATS {
        for seed in 0..20_000 {
            let (r, mut sides) = (&mut SmallRng::seed_from_u64(seed), [1, 2].map(new_list));
            (0..40 * (seed % 2)).for_each(|_| _ = sides[0].plain(Edit::Remove { item: "milk" }));
            let (mut sessions, mut told) = (vec![(Token::default(), 0); r.random_range(1..4)], Vec::new());
            for serial in 1..r.random_range(3..12) {
                let (session, side) = (r.random_range(0..sessions.len()), r.random_range(0..2));
                let (token, balance) = &mut sessions[session];
                let (side, item, by) = match r.random_range(0..5) {
                    0 => (1, "eggs", 1),
                    1 | 2 if *balance > 0 => (0, "milk", -r.random_range(1..=*balance)),
                    _ => (side, "milk", r.random_range(1..6)),
                };
                *balance += if item == "milk" { by } else { 0 };
                send(&mut sides[side], &sealed(serial, &[Edit::Change { item, by }]), token);
                told.push((session, side, item, by));
            }
            let [mut west, east] = sides;
            let bought: i64 = (0..r.random_range(1..3)).map(|_| check_out(&mut west)).sum();
            west.reload();
            west.merge(&east);
            let due: i64 = sessions.iter().map(|it| it.1).sum();
            assert_eq!(
                bought + west.shown().quantity("milk"),
                due,
                "seed {seed}: {bought} bought after {told:?}"
            );
        }
    }
}

#[test]
fn a_displaced_decrease_takes_no_add_that_no_decrease_saw() {
    for new_list in FORMATS {
        let [mut west, mut east] = [1, 2].map(new_list);
        east.apply(&west.plain(Edit::Add { item: "milk", quantity: 2 }));
        east.plain(Edit::Add { item: "milk", quantity: 3 });
        for serial in [1, 3] {
            let mut token = west.read(Token::default()).unwrap();
            send(&mut east, &sealed(serial, &[Edit::Add { item: "eggs", quantity: 1 }]), &mut token);
            send(&mut west, &change(serial + 1, -2), &mut token);
        }
        assert_eq!(check_out(&mut west), 0);
        west.merge(&east);
        assert_eq!(west.shown().quantity("milk"), 3);
    }
}

/// The decrease has no id, and is repeated at west. Bob adds 3 at east after its first copy.
#[test]
fn a_checkout_that_has_only_the_repeat_of_a_decrease_leaves_the_rest_to_its_first_copy() {
    for new_list in FORMATS {
        for (stock, unspread, by, due) in
            [(0, 1, -5, 3), (0, 5, -2, 6), (1, 5, -3, 6), (1, 1, -9, 3), (9, 5, -2, 15)]
        {
            for (spent_rows, checkouts, comes_early) in
                [(0, 1, false), (0, 2, true), (40, 2, false), (40, 1, true)]
            {
                let [mut west, mut east] = [1, 2].map(new_list);
                (0..spent_rows).for_each(|_| east.apply(&west.plain(Edit::Remove { item: "milk" })));
                (stock > 0).then(|| east.apply(&west.plain(Edit::Change { item: "milk", by: stock })));
                let token = east.read(Token::default()).unwrap();
                east.plain(Edit::Change { item: "milk", by: unspread });
                let again =
                    EditRequest { id: Some(crate::replica::id(9, 9).made_by_a_node()), ..change(0, by) };
                east.submit(&EditRequest { is_first_copy: true, only_seen: false, ..again.clone() }, &token)
                    .unwrap();
                east.plain(Edit::Change { item: "milk", by: 3 });
                west.submit(&again, &token).unwrap();

                let (mut north, mut bought) = (west.clone(), 0);
                comes_early.then(|| north.merge(&east));
                for round in 0..checkouts {
                    let operation = Some(Operation::Checkout { shopper: "bob", round }.encode());
                    north.take(&Entry { operation, ..west.entry() });
                    bought += check_out(&mut west);
                }
                north.merge(&east);
                west.merge(&north);
                north.reload();
                assert_eq!([&west, &north].map(|it| bought + it.shown().quantity("milk")), [due; 2]);
                west.collect(256);
                assert_eq!(bought + check_out(&mut west), due);
                assert_eq!(west.shown().quantity("milk"), 0);
            }
        }
    }
}

/// Sessions decrease by no more than they have added. Their edits reach either side of a cut or both, between west's rounds.
/// North takes west's entries, and hears from east early.
fn rounds_during_a_cut(new_list: NewList, seed: u64, erases: bool) -> Result<(), String> {
    let (r, mut sides) = (&mut SmallRng::seed_from_u64(seed), [1, 2, 3].map(new_list));
    (0..40 * (seed % 2)).for_each(|_| _ = sides[0].plain(Edit::Remove { item: "milk" }));
    let mut sessions = vec![(Token::default(), 0); r.random_range(1..3)];
    let (mut serials, mut adds, mut told, mut taken) = (1.., Vec::new(), Vec::new(), 0);
    // Of each add, its session and how much of it west lacks.
    let (mut lacked, mut added, mut decreased) = (Vec::<(usize, i64)>::new(), 0, 0);
    let first_edits = r.random_range(2..12);
    for nth in 0..first_edits + r.random_range(1..10) {
        let session = r.random_range(0..sessions.len());
        let (token, balance) = &mut sessions[session];
        let weights = if nth < first_edits { [1, 0, 0, 3, 2] } else { [1, 4, 6, 2, 1] };
        match *[0, 1, 2, 3, 4].choose_weighted(r, |it| weights[*it]).unwrap() {
            0 => {
                let (side, eggs) = (r.random_range(0..2), [Edit::Add { item: "eggs", quantity: 1 }]);
                serials.by_ref().take(7).for_each(|it| _ = send(&mut sides[side], &sealed(it, &eggs), token));
                told.push(format!("{session} adds eggs at {side}"));
            }
            1 if !adds.is_empty() => {
                let nth = r.random_range(0..adds.len());
                let (request, token): &(_, Token) = &adds[nth];
                sides[..2].iter_mut().for_each(|side| _ = side.submit(request, token).unwrap());
                lacked[nth].1 = 0;
                told.push(format!("add {nth} is repeated"));
            }
            2 => {
                let [west, east, north] = &mut sides;
                if west.object.is_in_doubt(&Seen::NONE, None) {
                    continue;
                }
                r.random_ratio(1, 3).then(|| north.merge(east));
                let checkout = Operation::Checkout { shopper: "bob", round: west.object.round() };
                let operation = if r.random_ratio(2, 3) && erases { Operation::Erase } else { checkout };
                taken += west.shown().quantity("milk");
                told.push(format!("{operation:?} brings it to {taken}"));
                let entry = entry_of(west, operation);
                assert_eq!(west.take(&entry), north.take(&entry), "seed {seed}: {told:?}");
                assert!(operation == checkout || !has_milk(west), "seed {seed} keeps text: {told:?}");
                r.random_ratio(1, 3).then(|| west.reload());
                for (session, (_, balance)) in sessions.iter_mut().enumerate() {
                    let to_come: i64 = lacked.iter().filter(|it| it.0 == session).map(|it| it.1).sum();
                    *balance = (to_come - decreased).max(0);
                }
            }
            step => {
                let (side, by) = match step {
                    3 if *balance > 0 => (0, -r.random_range(1..=*balance)),
                    _ => (r.random_range(0..2), r.random_range(1..9)),
                };
                let request = change(serials.next().unwrap(), by);
                adds.extend((by > 0).then(|| (request.clone(), token.clone())));
                send(&mut sides[side], &request, token);
                lacked.extend((by > 0).then_some((session, by * side as i64)));
                (*balance, added, decreased) = (*balance + by, added + by.max(0), decreased - by.min(0));
                told.push(format!("{session} changes by {by} at {side}"));
            }
        }
    }
    let [mut west, east, mut north] = sides;
    west.merge(&east);
    north.merge(&west);
    let due = added - decreased - taken;
    let left = [west, north].map(|it| it.shown().quantity("milk"));
    if left == [due; 2] { Ok(()) } else { Err(format!("seed {seed} leaves {left:?}, not {due}: {told:?}")) }
}

pub fn search(history: impl Fn(u64) -> Result<(), String> + Sync) {
    const THREADS: usize = 4;
    let fail =
        |first| Vec::from_iter(seeds(10_000).skip(first).step_by(THREADS).filter_map(|it| history(it).err()));
    let mut failures = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || fail(first))));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    });
    failures.sort_by_key(String::len);
    assert!(failures.is_empty(), "{} fail: {:#?}", failures.len(), &failures[..failures.len().min(8)]);
}

#[test]
fn changes_add_up_though_adds_are_repeated_between_checkouts() {
    for new_list in FORMATS {
        search(|seed| rounds_during_a_cut(new_list, seed, false));
    }
}

#[test]
fn changes_add_up_over_erases_which_keep_no_text() {
    for new_list in FORMATS {
        search(|seed| rounds_during_a_cut(new_list, seed, true));
    }
}

/// The decrease has no id, and only its repeat reaches west. North has a row of the milk throughout, and west has none.
#[test]
fn a_decrease_waits_through_an_erase_without_its_text_and_is_collected_in_the_end() {
    for new_list in FORMATS {
        for (spent_rows, later_rounds) in [(0, 0), (0, 2), (40, 0), (40, 2)] {
            let [mut west, mut east, mut north] = [1, 2, 3].map(new_list);
            (0..spent_rows).for_each(|_| _ = west.plain(Edit::Remove { item: "milk" }));
            north.plain(Edit::Add { item: "milk", quantity: 10 });
            east.plain(Edit::Add { item: "milk", quantity: 5 });
            let again = EditRequest { id: Some(crate::replica::id(9, 9).made_by_a_node()), ..change(0, -2) };
            let first = EditRequest { is_first_copy: true, only_seen: false, ..again.clone() };
            east.submit(&first, &Token::default()).unwrap();
            west.submit(&again, &Token::default()).unwrap();
            let operations =
                [Operation::Erase, Operation::Checkout { shopper: "bob", round: 1 }, Operation::Erase];
            for operation in &operations[..=later_rounds] {
                let entry = entry_of(&west, *operation);
                assert_eq!(west.take(&entry), north.take(&entry));
                west.reload();
                assert!(!has_milk(&west));
            }
            north.merge(&east);
            west.merge(&north);
            assert_eq!([&west, &north].map(|it| it.shown().quantity("milk")), [13; 2]);
            west.collect(256);
            assert!(!west.object.is_erasing());
            assert_eq!(check_out(&mut west), 13);
            west.collect(256);
            assert!(!has_milk(&west));
        }
    }
}

/// See journal/bugs/kept-set-lowers-a-late-set.md.
#[test]
fn a_set_that_a_checkout_has_kept_is_no_rival_of_a_set_of_the_next_round() {
    let set = |serial, quantity| sealed(serial, &[Edit::Set { item: "milk", quantity }]);
    let milk_after_checkout = |has_tea_reached_west: bool| {
        let ([mut west, mut east, mut north], mut ann) =
            ([1, 2, 3].map(Replica::list_of_format_6), Token::default());
        let tea = send(&mut east, &sealed(1, &[Edit::Add { item: "tea", quantity: 1 }]), &mut ann).unwrap();
        if has_tea_reached_west {
            west.apply(&tea);
        }
        send(&mut west, &set(2, 3), &mut ann);
        send(&mut west, &change(3, -9), &mut ann);
        let bobs = send(&mut north, &set(4, 5), &mut Token::default()).unwrap();
        assert_eq!(check_out(&mut west), 0);
        west.apply(&bobs);
        west.shown().quantity("milk")
    };
    assert_eq!([true, false].map(milk_after_checkout), [5, 5]);
}

/// Ann sets 3 at west, adds 4 at east, and decreases at west. Bob's 5 and Cy's 6 are rivals of each other alone.
#[test]
fn kept_sets_stay_apart_in_a_long_item_and_in_its_sum() {
    for (by, is_add_early, left_of_add) in [(-9, true, 0), (-9, false, 0), (-5, true, 2), (-5, false, 2)] {
        for changes in [0, 40, 1000] {
            let [mut west, mut east, mut north, mut south] = [1, 2, 3, 4].map(Replica::list_of_format_6);
            let (mut ann, set) = (Token::default(), |quantity| Edit::Set { item: "milk", quantity });
            send(&mut west, &sealed(1, &[set(3)]), &mut ann);
            let add = send(&mut east, &change(2, 4), &mut ann).unwrap();
            send(&mut west, &change(3, by), &mut ann);
            assert_eq!(check_out(&mut west), 0);

            is_add_early.then(|| west.apply(&add));
            west.apply(&north.plain(set(5)));
            (0..changes).for_each(|nth| _ = west.plain(Edit::Change { item: "milk", by: [2, -1][nth % 2] }));
            (0..3).for_each(|_| _ = west.collect(256));
            assert!(west.bytes().len() < 8 << 10, "{} bytes", west.bytes().len());
            west.reload();
            (!is_add_early).then(|| west.apply(&add));
            let rest = left_of_add + changes as i64 / 2;
            assert_eq!(west.shown().quantity("milk"), 5 + rest, "{by} {is_add_early} {changes}");
            west.apply(&south.plain(set(6)));
            assert_eq!((check_out(&mut west), west.shown().quantity("milk")), (6 + rest, 0));
        }
    }
}

/// Ann sets 3 at west, and then decreases by 4. The checkout lacks Bob's 5, which she has read.
#[test]
fn a_decrease_takes_only_its_rest_from_a_late_set_that_it_saw() {
    let [mut west, mut east] = [1, 2].map(Replica::list_of_format_6);
    let (bobs, mut ann) = (east.plain(Edit::Set { item: "milk", quantity: 5 }), Token::default());
    send(&mut west, &sealed(1, &[Edit::Set { item: "milk", quantity: 3 }]), &mut ann);
    ann.join(&east.read(Token::default()).unwrap());
    send(&mut west, &change(2, -4), &mut ann);
    assert_eq!(check_out(&mut west), 0);
    west.apply(&bobs);
    assert_eq!(west.shown().quantity("milk"), 4);
}

/// Bob's set has seen Ann's decrease at north, and not her set.
#[test]
fn a_kept_set_whose_decrease_is_removed_does_not_show() {
    let ([mut west, mut east, mut north], mut ann) =
        ([1, 2, 3].map(Replica::list_of_format_6), Token::default());
    send(&mut east, &sealed(1, &[Edit::Add { item: "tea", quantity: 1 }]), &mut ann);
    send(&mut west, &sealed(2, &[Edit::Set { item: "milk", quantity: 3 }]), &mut ann);
    west.apply(&send(&mut north, &change(3, -9), &mut ann).unwrap());
    let bobs = north.plain(Edit::Set { item: "milk", quantity: 5 });
    assert_eq!(check_out(&mut west), 0);
    west.apply(&bobs);
    assert_eq!(west.shown().quantity("milk"), 5);
    west.plain(Edit::Change { item: "milk", by: -1 });
    assert_eq!(west.shown().quantity("milk"), 4);
}
