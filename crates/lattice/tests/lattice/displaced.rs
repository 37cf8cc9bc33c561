//! Carried decreases whose share of a receipt others have taken.

use std::collections::VecDeque;

use rand::prelude::*;
use trellis_lattice::Token;
use trellis_lattice::list::Edit;

use crate::carried::{change, check_out, search, send};
use crate::replica::{FORMATS, Replica, Sent, sealed};

/// More than all the decreases of a test come to.
const PLENTY: i64 = 10_000;

/// Each shopper adds plenty at east, and then takes from west's stock. Gives each add with its token.
fn shop(
    [west, east]: [&mut Replica; 2],
    serials: &mut impl Iterator<Item = u64>,
    stock: i64,
    decreases: &[i64],
) -> Vec<(Sent, Token)> {
    let mut next = |by| change(serials.next().unwrap(), by);
    let mut stocked = Token::default();
    send(west, &next(stock), &mut stocked);
    let shopper = |by: &i64| {
        let mut token = stocked.clone();
        let add = (send(east, &next(PLENTY), &mut token).unwrap(), token.clone());
        send(west, &next(-by), &mut token);
        add
    };
    decreases.iter().map(shopper).collect()
}

fn remove(east: &mut Replica, serial: u64, token: &Token) -> Sent {
    send(east, &sealed(serial, &[Edit::Remove { item: "milk" }]), &mut token.clone()).unwrap()
}

#[test]
fn a_displaced_decrease_counts_while_the_add_of_any_that_took_from_the_receipt_stands() {
    for seed in 0..1000 {
        let (r, [mut west, mut east]) = (&mut SmallRng::seed_from_u64(seed), [1, 2].map(Replica::list));
        let shoppers = r.random_range(2..[5, 40][seed as usize % 2]);
        let decreases = Vec::from_iter((0..shoppers).map(|_| r.random_range(1..4)));
        let (stock, mut serials) = (r.random_range(3..4 + decreases.iter().sum::<i64>()), 1..);
        let adds = shop([&mut west, &mut east], &mut serials, stock, &decreases);
        let taken = |nth: usize| (stock - decreases[..nth].iter().sum::<i64>()).clamp(0, decreases[nth]);
        (0..r.random_range(1..3)).for_each(|_| _ = check_out(&mut west));

        let mut changes = Vec::from_iter(adds.iter().map(|it| it.0.clone()).enumerate());
        for nth in rand::seq::index::sample(r, shoppers, shoppers) {
            changes.push((nth, remove(&mut east, serials.next().unwrap(), &adds[nth].1)));
        }
        let mut stands = vec![false; shoppers];
        for (nth, sent) in changes {
            west.apply(&sent);
            stands[nth] ^= true;
            match r.random_range(0..20) {
                0 => west.reload(),
                1 => _ = west.collect_in(true, 256),
                _ => {}
            }
            let is_backed = (0..shoppers).any(|it| stands[it] && taken(it) > 0);
            let left = |it: usize| {
                PLENTY * i64::from(stands[it])
                    - (decreases[it] - taken(it)) * i64::from(stands[it] || is_backed)
            };
            assert_eq!(west.shown().quantity("milk"), (0..shoppers).map(left).sum::<i64>(), "seed {seed}");
        }
    }
}

#[test]
fn a_displaced_decrease_has_not_seen_what_those_of_a_later_round_have() {
    for new_list in FORMATS {
        for spent_rows in [0, 40] {
            let ([mut west, mut east, mut south], mut serials) = ([1, 2, 3].map(new_list), 1..);
            (0..spent_rows).for_each(|_| _ = west.plain(Edit::Remove { item: "milk" }));
            // This places the first round's decreases above south's adds.
            (0..20).for_each(|_| _ = east.plain(Edit::Add { item: "eggs", quantity: 1 }));
            let mut early = Token::default();
            send(&mut south, &change(100, PLENTY), &mut early);
            shop([&mut west, &mut east], &mut serials, 1, &[1, 1]);
            check_out(&mut west);
            let mut tokens = [early, Token::default()];
            send(&mut east, &sealed(101, &[Edit::Add { item: "eggs", quantity: 1 }]), &mut tokens[1]);
            for (serial, token) in (103..).zip(&mut tokens) {
                send(&mut west, &change(102, 20), token);
                send(&mut west, &change(serial, -20), token);
            }
            assert_eq!(check_out(&mut west), 0);
            west.merge(&south);
            assert_eq!(west.shown().quantity("milk"), PLENTY - 20);
        }
    }
}

#[test]
fn a_decrease_that_others_cost_little_takes_no_more_than_that_of_their_adds() {
    for new_list in FORMATS {
        let [mut west, mut east, mut south] = [1, 2, 3].map(new_list);
        shop([&mut west, &mut east], &mut (1..), 1, &[1]);
        let mut token = west.read(Token::default()).unwrap();
        send(&mut south, &sealed(10, &[Edit::Add { item: "tea", quantity: 1 }]), &mut token);
        send(&mut west, &change(11, -30), &mut token);
        check_out(&mut west);
        west.merge(&east);
        assert!(west.shown().quantity("milk") >= PLENTY - 1);
    }
}

#[test]
fn a_displaced_decrease_counts_on_when_those_that_displaced_it_are_summed() {
    for unsummed in 1..20 {
        let ([mut west, mut east], mut serials) = ([1, 2].map(Replica::list), 1..);
        let adds = shop([&mut west, &mut east], &mut serials, 30, &[1; 60]);
        check_out(&mut west);
        for (_, (_, token)) in adds.iter().enumerate().filter(|it| it.0 != 20) {
            remove(&mut east, serials.next().unwrap(), token);
        }
        west.merge(&east);
        for _ in 0..5 {
            west.collect_in(true, unsummed);
            assert_eq!(west.shown().quantity("milk"), PLENTY - 30, "{unsummed}");
        }
    }
}

#[test]
fn a_checkout_adds_a_bounded_row_for_each_decrease_that_it_carries() {
    for new_list in FORMATS {
        let [mut west, mut east] = [1, 2].map(new_list);
        shop([&mut west, &mut east], &mut (1..), 1000, &[1; 2000]);
        let before = west.bytes().len();
        check_out(&mut west);
        assert!(west.bytes().len() < 3 * before, "{before} bytes became {}", west.bytes().len());
    }
}

/// Each session decreases at west, and by no more than it has added anywhere. Then west gets the others' adds one by one.
fn rounds_during_a_heal(seed: u64) -> Result<(), String> {
    let (r, mut sides) = (&mut SmallRng::seed_from_u64(seed), [1, 2, 3].map(Replica::list_of_format_6));
    (0..40 * (seed % 2)).for_each(|_| _ = sides[0].plain(Edit::Remove { item: "milk" }));
    let (mut sessions, mut told) = (vec![(Token::default(), 0); r.random_range(1..6)], Vec::new());
    let mut streams = [(); 3].map(|()| VecDeque::new());
    for serial in 1..r.random_range(3..30) {
        let session = r.random_range(0..sessions.len());
        let (token, balance) = &mut sessions[session];
        let (side, by) = match *balance > 0 && r.random() {
            true => (0, -r.random_range(1..=*balance)),
            false => (r.random_range(0..3), r.random_range(1..6)),
        };
        *balance += by;
        streams[side].extend(send(&mut sides[side], &change(serial, by), token));
        told.push(format!("{session}: {by} at {side}"));
    }
    let ([mut west, ..], mut bought) = (sides, 0);
    while let Some(side) = (1..3).filter(|it| !streams[*it].is_empty()).choose(r) {
        if r.random() {
            bought += check_out(&mut west);
            told.push(format!("{bought} bought"));
        }
        r.random_ratio(1, 5).then(|| west.collect_in(true, 256));
        west.apply(&streams[side].pop_front().unwrap());
        told.push(format!("an add of {side} comes"));
    }
    let (due, total) = (sessions.iter().map(|it| it.1).sum::<i64>(), bought + west.shown().quantity("milk"));
    if total == due { Ok(()) } else { Err(format!("seed {seed} comes to {total}, not {due}: {told:?}")) }
}

#[test]
fn changes_add_up_though_their_adds_come_over_many_rounds() {
    search(rounds_during_a_heal);
}
