//! Large lists and tall items: their answers, and their sizes in bytes.

use rand::prelude::*;
use trellis_lattice::list::{self, Edit, Operation, Outcome};
use trellis_lattice::{Dot, EditName, Garbage, Numbered, Object, Origin, Point, Rejected, Seen};

use crate::replica::{Items, Manner, Replica, Token, items_of, written};

fn name(number: usize) -> String {
    format!("item number {number:08}")
}

fn list_of(items: usize) -> Replica {
    let mut replica = Replica::new(list::KIND, 5);
    for number in 0..items {
        replica.edit(&Edit::Add { item: &name(number), quantity: 1 }.encode());
    }
    replica.collect(Replica::whole_cut);
    replica
}

#[test]
fn a_list_at_rest_is_under_twice_its_names() {
    for items in [1, 12, 25, 500] {
        assert!(list_of(items).bytes().len() <= 35 * items + 20);
    }
}

#[test]
fn removed_items_leave_nothing_behind() {
    let mut churned = list_of(20);
    let (size, memory) = (churned.bytes().len(), churned.object.heap_bytes());
    for names in [20..25_020, 25_020..50_020] {
        for number in names.clone() {
            churned.edit(&Edit::Add { item: &name(number), quantity: 1 }.encode());
        }
        for number in names {
            churned.edit(&Edit::Remove { item: &name(number) }.encode());
        }
    }
    churned.settle();
    assert!(churned.delta().len() < 20);
    assert_eq!(churned.collect(Replica::whole_cut), 1);
    assert!(churned.bytes().len() < size + 8 && churned.object.heap_bytes() < 2 * memory);
}

#[test]
fn folding_shrinks_an_item_that_was_changed_often() {
    let mut changed = list_of(20);
    let size = changed.bytes().len();
    for _ in 0..50_000 {
        changed.edit(&Edit::Change { item: &name(7), by: 1 }.encode());
    }
    changed.settle();
    changed.reload();
    assert_eq!(changed.object.garbage(), Garbage::Much);
    assert_eq!(changed.collect(Replica::whole_cut), 2, "one entry seals, and one sums");
    assert_eq!(changed.object.garbage(), Garbage::None);
    assert_eq!(changed.items()[&name(7)], 50_001);
    assert!(changed.bytes().len() < size + 33 * 9, "more than the sum and the newest 32 is left");
}

#[test]
fn a_full_list_takes_no_new_item_but_still_merges() {
    let mut full = list_of(list::MAX_ITEMS - 1);
    let rival = full.copy(1).edit(&Edit::Add { item: "rival", quantity: 1 }.encode());
    full.edit(&Edit::Add { item: "last", quantity: 1 }.encode());
    full.reload();
    let mut ids = 1..;
    let mut refusal = |edit: Edit| full.try_edit(&edit.encode(), &Manner::under(ids.next().unwrap())).err();
    assert_eq!(refusal(Edit::Add { item: "new", quantity: 1 }), Some(Rejected::TooLarge));
    assert_eq!(refusal(Edit::Change { item: "new", by: 1 }), Some(Rejected::TooLarge));
    assert_eq!(refusal(Edit::Set { item: "new", quantity: 1 }), Some(Rejected::TooLarge));
    assert_eq!(refusal(Edit::Add { item: "last", quantity: 1 }), None);
    assert_eq!(refusal(Edit::Remove { item: "last" }), None);
    assert_eq!(refusal(Edit::Add { item: "new", quantity: 1 }), None);
    full.receive(&rival);
    assert_eq!(full.items().len(), list::MAX_ITEMS + 1);
}

/// The follower hears only deltas, each made on an `agreed` that is up to three turns old.
#[test]
fn a_deep_tree_grows_and_shrinks_like_a_plain_map() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut author, mut follower, mut expected) = (list_of(0), list_of(0), Items::new());
    let mut log = Vec::new();
    for turn in 0..600 {
        let adds = if turn % 300 < 120 { 0.9 } else { 0.0 };
        for _ in 0..random.random_range(0..200) {
            let item = name(random.random_range(0..6000));
            if random.random_bool(adds) {
                author.edit(&Edit::Add { item: &item, quantity: 2 }.encode());
                *expected.entry(item).or_default() += 2;
            } else {
                let item = expected.range(item..).next().map_or_else(|| name(0), |(next, _)| next.clone());
                author.edit(&Edit::Remove { item: &item }.encode());
                expected.remove(&item);
            }
        }
        let item = name(random.random_range(0..6000));
        let claim = Operation::Claim { item: &item, shopper: "ann" }.encode();
        let outcome = follower.take(&author.delta(), &claim);
        assert!(
            Outcome::decode(&outcome).unwrap().quantity.is_none_or(|quantity| quantity == expected[&item])
        );
        log.push((author.delta(), claim));
        if turn % 4 == 3 {
            log.drain(..).for_each(|(delta, claim)| drop(author.take(&delta, &claim)));
            assert_eq!(author.bytes(), follower.bytes());
            assert_eq!(items_of(list::View::decode(&follower.view(Point::Agreed)).unwrap()), expected);
        }
        match turn % 23 {
            0 => author.reload(),
            1 => follower.reload(),
            2 => author = author.copy(10_000 - turn),
            _ => {}
        }
    }
}

#[test]
fn two_hundred_lives_leave_a_list_under_twice_its_size() {
    let set = |number: u64| {
        list::Edit::Set { item: &format!("a-live-item-{:08}", number % 20), quantity: 5 }.encode()
    };
    let (mut fresh, mut old) = (Replica::new(list::KIND, 1), Replica::new(list::KIND, 1));
    for life in 1..=200 {
        (fresh, old) = (fresh.copy(1 + life % 5), old.copy(life));
        fresh.edit(&set(life));
        old.edit(&set(life));
    }
    fresh.collect(Replica::whole_cut);
    old.collect(Replica::whole_cut);
    assert!(old.bytes().len() > 3 * fresh.bytes().len());

    old.retire(&old.seen().clone());
    assert_eq!((old.items(), old.seen().iter().len()), (fresh.items(), 1));
    assert!(old.bytes().len() < 2 * fresh.bytes().len());
}

#[test]
fn an_item_that_is_changed_in_every_life_grows_only_in_proportion() {
    changed_in_every_life(4);
    changed_in_every_life(u64::MAX);
}

#[test]
fn so_does_one_whose_replicas_are_each_many_lives_behind_the_others() {
    let mut regions = [1, 2, 3, 4].map(|origin| list_of(0).copy(origin));
    for life in 5..265 {
        let region = &mut regions[life as usize % 4];
        *region = region.copy(life);
        region.edit(&Edit::Add { item: "milk", quantity: 1 }.encode());
    }
    let all = regions.iter().fold(list_of(0), |all, region| all.join(region));
    assert_eq!(all.copy(1000).items()["milk"], 260);
    assert!(all.bytes().len() < 260 * 40, "{} bytes", all.bytes().len());
}

fn changed_in_every_life(retires_every: u64) {
    let mut list = list_of(0);
    for life in 1..=260_u64 {
        list = list.copy(life);
        list.edit(&Edit::Add { item: "milk", quantity: 1 }.encode());
        list.settle();
        if life.is_multiple_of(retires_every) {
            list.retire(&list.seen().clone());
        }
    }
    assert!(list.bytes().len() < 260 * 40, "{} bytes", list.bytes().len());
    list.edit(&Edit::Remove { item: "milk" }.encode());
    assert!(list.items().is_empty());
}

#[test]
fn changes_from_both_sides_of_a_cut_fold_once_they_are_at_rest() {
    let mut sides = [list_of(1), list_of(1).copy(6)];
    for by in [1, -1].repeat(500) {
        sides.iter_mut().for_each(|side| drop(side.edit(&Edit::Change { item: &name(0), by }.encode())));
    }
    let mut healed = sides[0].join(&sides[1]);
    healed.collect(Replica::whole_cut);
    assert_eq!(healed.items()[&name(0)], 1);
    assert!(healed.bytes().len() < 1200, "{} bytes are left", healed.bytes().len());
}

/// Each region's last 32 changes must stay, since a token may lack just those.
#[test]
fn an_item_that_four_regions_changed_at_once_keeps_under_twelve_bytes_for_each_last_edit() {
    let edit = |list: &mut Replica, session: u64, number: u64, edit: Edit| {
        let numbered = Numbered::new(&session.to_string(), number);
        let name = EditName::new(Some(&(session << 32 | number).to_le_bytes()), Some(numbered));
        list.try_edit(&edit.encode(), &Manner { name, ..Manner::default() }).unwrap();
    };
    let join = |all: &[Replica]| all.iter().fold(list_of(0), |all, region| all.join(region));
    let mut regions = [1, 2, 3, 4].map(|origin| Replica::new(list::KIND, origin));
    for at in 0..20 {
        edit(&mut regions[at % 4], 100 + at as u64, 1, Edit::Add { item: &name(at), quantity: 5 });
    }
    let mut fresh = join(&regions);
    let mut regions = regions.map(|region| region.join(&fresh));
    for (number, by) in (1..).zip([1, -1].repeat(50)) {
        for session in 0..32 {
            edit(&mut regions[session as usize % 4], session, number, Edit::Change { item: &name(0), by });
        }
    }
    let mut old = join(&regions);
    old.collect(Replica::whole_cut);
    fresh.collect(Replica::whole_cut);
    assert_eq!(old.items(), fresh.items());
    let kept = old.bytes().len() - fresh.bytes().len();
    assert!(kept < 4 * 32 * 12, "{kept} bytes");
}

#[test]
fn items_at_zero_and_claims_are_bounded_in_bytes_and_removing_makes_room() {
    let long = |number: usize| format!("{number:-<256}");
    let (mut full, mut ids) = (list_of(0), 1..);
    let mut refusal = |list: &mut Replica, edit: Edit| {
        list.try_edit(&edit.encode(), &Manner::under(ids.next().unwrap())).err()
    };
    for number in 0..list::MAX_ITEM_BYTES / (256 + list::ITEM_OVERHEAD) {
        assert_eq!(refusal(&mut full, Edit::Change { item: &long(number * 10 + 1), by: -1 }), None);
    }
    full.reload();
    assert_eq!(refusal(&mut full, Edit::Change { item: &long(0), by: -1 }), Some(Rejected::TooLarge));
    assert_eq!(refusal(&mut full, Edit::Add { item: &long(0), quantity: 1 }), Some(Rejected::TooLarge));
    assert_eq!(refusal(&mut full, Edit::Add { item: &long(1), quantity: 1 }), None);
    assert_eq!(refusal(&mut full, Edit::Remove { item: &long(0) }), None);
    assert_eq!(refusal(&mut full, Edit::Remove { item: &long(1) }), None);
    assert_eq!(refusal(&mut full, Edit::Add { item: &long(0), quantity: 1 }), None);

    // A claim outlasts its item, so the items' bound does not hold claims down.
    let (mut held, shopper) = (list_of(0), long(0));
    let claim = |number| Operation::Claim { item: &long(number), shopper: &shopper }.encode();
    let mut claims = 0;
    while held.object.has_room_for(&claim(claims)) {
        held.edit(&Edit::Add { item: &long(claims), quantity: 1 }.encode());
        held.order(&claim(claims));
        held.edit(&Edit::Remove { item: &long(claims) }.encode());
        claims += 1;
    }
    assert_eq!(claims, list::MAX_CLAIM_BYTES.div_ceil(2 * (256 + 2)));
    let release = Operation::Release { item: &long(0), shopper: &shopper }.encode();
    let checkout = Operation::Checkout { shopper: "ann", round: 0 }.encode();
    assert!([&claim(0), &release, &checkout].iter().all(|it| held.object.has_room_for(it)));
    held.order(&release);
    assert!(held.object.has_room_for(&claim(claims)));
}

#[test]
fn no_claim_or_fetch_carries_what_is_remembered_for_an_absent_region() {
    let mut list = list_of(20);
    let view = list.view(Point::Merged);
    let stranded =
        Token { seen: [Dot { origin: Origin(77), number: 9 }].into_iter().collect(), ..Token::default() };
    for number in 20..5020 {
        let item = &name(number);
        list.edit(&Edit::Add { item, quantity: 1 }.encode());
        match number % 3 {
            0 => list.edit(&Edit::Remove { item }.encode()),
            1 => list.edit(&Edit::Change { item, by: -1 }.encode()),
            _ => list
                .try_edit(
                    &Edit::Remove { item }.encode(),
                    &Manner { token: stranded.clone(), ..Manner::under(number as u64) },
                )
                .unwrap(),
        };
    }
    list.settle();
    assert_eq!(list.view(Point::Merged), view);

    let mut behind = list.copy(6);
    list.edit(&Edit::Add { item: "tea", quantity: 1 }.encode());
    assert!(list.delta().len() < 50);
    list.order(&Operation::Claim { item: "tea", shopper: "ann" }.encode());
    let difference = written(|out| assert!(list.object.difference(behind.turn, behind.seen(), out)));
    assert!(difference.len() < 60 && list.bytes().len() > 200_000);
    behind.object.join_difference(&difference, true, &Seen::NONE).unwrap();
    assert_eq!(behind.bytes(), list.bytes());
}

/// Each of five replicas hears of the others' changes some rounds late, and the quantity keeps touching zero.
#[test]
fn an_item_that_five_replicas_keep_changing_folds_without_a_change_in_its_quantity() {
    let mut random = StdRng::seed_from_u64(1);
    let mut replicas: Vec<_> = (1..=5).map(|origin| Replica::new(list::KIND, origin)).collect();
    let mut sent = Vec::new();
    for round in 0..2000_usize {
        for replica in &mut replicas {
            sent.push(
                replica
                    .edit(&Edit::Change { item: "milk", by: *[-1, 1].choose(&mut random).unwrap() }.encode()),
            );
        }
        for change in &sent[5 * round.saturating_sub(3)..5 * round.saturating_sub(2)] {
            replicas.iter_mut().filter(|it| it.origin != change.dot.origin).for_each(|it| it.receive(change));
        }
    }
    let mut all = replicas.iter().fold(list_of(0), |all, replica| all.join(replica));
    all.edit(&Edit::Add { item: "milk", quantity: 1 }.encode());
    let items = all.items();
    assert_eq!(replicas.iter().rev().fold(all.clone(), |all, replica| replica.join(&all)).items(), items);
    all.collect(Replica::whole_cut);
    assert_eq!(all.items(), items);
    assert!(all.bytes().len() < 3000, "{} bytes are left", all.bytes().len());
}
