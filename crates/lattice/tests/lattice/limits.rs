//! How large lists, deltas and tokens get.

use std::collections::BTreeMap;

use rand::prelude::*;
use trellis_lattice::list::{self, Edit, Operation};
use trellis_lattice::{Cut, EditRequest, Garbage, Object, Origin, Point, Rejected, Token};

use crate::replica::{Entry, FORMATS, NewList, Replica, id, sealed, written};

/// Twenty bytes, in no particular order.
fn name(number: usize) -> String {
    format!("{:016x} jar", (number as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn add(item: &str) -> Edit<'_> {
    Edit::Add { item, quantity: 1 }
}

fn list_of(items: usize) -> Replica {
    let mut list = Replica::list(1);
    (0..items).for_each(|nth| _ = list.plain(add(&name(nth))));
    list
}

#[test]
fn a_list_at_rest_takes_about_twice_its_names() {
    for items in [1, 12, 25, 500] {
        let mut list = list_of(items);
        list.collect(256);
        assert!(list.bytes().len() <= 40 * items + 45, "{} bytes for {items}", list.bytes().len());
    }
}

#[test]
fn removed_items_leave_nothing_behind_and_no_claim_carries_them_meanwhile() {
    let mut list = list_of(5000);
    (0..5000).for_each(|nth| _ = list.plain(Edit::Remove { item: &name(nth) }));
    list.take(&Entry { delta: list.delta(), ..Entry::default() });
    list.plain(add("milk"));
    assert!(list.delta().len() < 64 && list.object.garbage() == Garbage::Much);
    list.collect(256);
    assert!(
        list.bytes().len() < 100 && list.object.heap_bytes() < 1000 && list.object.garbage() == Garbage::None
    );
}

#[test]
fn a_full_list_takes_no_new_item_but_still_merges() {
    let (mut list, mut other) = (list_of(list::MAX_ITEMS), Replica::list(2));
    assert_eq!(list.try_plain(&add("milk").encode()).err(), Some(Rejected::TooLarge));
    list.plain(add(&name(7)));
    list.apply(&other.plain(add("milk")));
    list.reload();
    assert_eq!(list.shown().items.len(), list::MAX_ITEMS + 1);
    (0..2).for_each(|nth| _ = list.plain(Edit::Remove { item: &name(nth) }));
    list.plain(add("eggs"));
}

#[test]
fn fields_and_claims_are_bounded_in_bytes_and_removing_makes_room() {
    let (mut list, text) = (Replica::list(1), "x".repeat(list::MAX_TEXT));
    let put = |list: &mut Replica, nth| {
        list.try_plain(&Edit::Put { item: Some(&name(nth)), field: "note", text: &text }.encode()).is_ok()
    };
    let taken = (0..).take_while(|nth| put(&mut list, *nth)).count();
    assert!((3900..=list::MAX_ITEM_BYTES / list::MAX_TEXT).contains(&taken), "{taken}");
    list.plain(Edit::Remove { item: &name(0) });
    assert!(put(&mut list, taken));

    let (mut list, shopper) = (list_of(20_000), &text[..list::MAX_NAME]);
    list.collect(256);
    let claims = (0..).map(|nth| Operation::Claim { item: &name(nth), shopper, for_s: None }.encode());
    let won =
        claims.take_while(|it| list.object.has_room_for(it) && list.object.step(it, &mut Vec::new()).is_ok());
    assert!((14_000..=list::MAX_CLAIM_BYTES / 276).contains(&won.count()));
    assert!(list.object.has_room_for(&Operation::Release { item: &name(0), shopper }.encode()));
}

#[test]
fn an_items_long_name_counts_once_for_each_field_and_not_for_its_text() {
    for (fields, text_bytes) in [(1, list::MAX_TEXT), (50, 0)] {
        let (mut list, text) = (Replica::list(1), "x".repeat(text_bytes));
        let (item, field) =
            (|nth: usize| format!("{:0256}", nth / fields), |nth: usize| format!("{:04}", nth % fields));
        let put = |list: &mut Replica, nth| {
            list.try_plain(&Edit::Put { item: Some(&item(nth)), field: &field(nth), text: &text }.encode())
                .is_ok()
        };
        let room = list::MAX_ITEM_BYTES / (256 + 4 + text_bytes + list::ITEM_OVERHEAD);
        assert_eq!((0..).take_while(|nth| put(&mut list, *nth)).count(), room);
        list.reload();
        assert!(!put(&mut list, room));
        list.plain(Edit::Remove { item: &item(0) });
        assert_eq!((room..).take_while(|nth| put(&mut list, *nth)).count(), fields);
    }
}

#[test]
fn a_large_list_grows_and_shrinks_like_a_plain_map() {
    let (r, mut list, mut map) = (&mut SmallRng::seed_from_u64(1), Replica::list(1), BTreeMap::new());
    for step in 0..60_000 {
        let item = name(r.random_range(0..8000));
        if r.random_ratio(if step < 30_000 { 9 } else { 1 }, 10) {
            list.plain(add(&item));
            *map.entry(item).or_default() += 1;
        } else {
            list.plain(Edit::Remove { item: &item });
            map.remove(&item);
        }
        if step % 5000 == 4999 {
            if step % 2 == 0 {
                list.reload()
            } else {
                _ = list.collect(256)
            }
            assert_eq!(list.shown().items, map);
        }
    }
}

#[test]
fn an_item_that_five_replicas_keep_changing_is_summed_without_a_change_in_its_quantity() {
    for new_list in FORMATS {
        let (r, mut replicas) = (&mut SmallRng::seed_from_u64(1), [1, 2, 3, 4, 5].map(new_list));
        let mut never_collected = new_list(9);
        for _ in 0..100 {
            let edits = (0..100).map(|_| (r.random_range(0..5), r.random_range(-3..=3)));
            let sent: Vec<_> =
                edits.map(|(at, by)| replicas[at].plain(Edit::Change { item: "milk", by })).collect();
            for replica in replicas.iter_mut().chain([&mut never_collected]) {
                sent.iter().for_each(|sent| replica.apply(sent));
            }
            let entry = replicas[0].collect(256);
            replicas[1..].iter_mut().for_each(|replica| _ = replica.take(&entry));
            assert!(replicas.iter().all(|it| it.view(Point::Merged) == never_collected.view(Point::Merged)));
            assert!(replicas[0].bytes().len() < 30_000, "{} bytes", replicas[0].bytes().len());
        }
    }
}

#[test]
fn a_set_that_waits_for_a_lost_edit_keeps_neither_sums_nor_checkouts_from_going() {
    for new_list in FORMATS {
        let [mut list, mut lost] = [1, 2].map(new_list);
        let lost_add = lost.plain(add("milk"));
        list.submit(
            &sealed(1, &[Edit::Set { item: "milk", quantity: 3 }]),
            &lost.read(Token::default()).unwrap(),
        )
        .unwrap();
        for round in 0..50 {
            (0..200).for_each(|_| _ = list.plain(add("milk")));
            (0..2).for_each(|_| _ = list.collect(16));
            assert!(list.bytes().len() < 800, "{} bytes", list.bytes().len());
            let operation = Some(Operation::Checkout { shopper: "ann", round }.encode());
            list.take(&Entry { operation, ..Entry::default() });
        }
        list.collect(16);
        list.apply(&lost_add);
        assert!(list.bytes().len() < 150 && list.shown().items.is_empty());
    }
}

#[test]
fn a_token_is_too_old_only_for_an_item_with_over_512_edits_of_which_it_lacks_256() {
    for new_list in FORMATS {
        for (before, since, is_taken) in [(1, 511, true), (1000, 256, true), (1000, 257, false)] {
            let mut list = new_list(1);
            (0..before).for_each(|_| _ = list.plain(add("milk")));
            let token = list.read(Token::default()).unwrap();
            (0..since).for_each(|_| _ = list.plain(add("milk")));
            (0..2).for_each(|_| _ = list.collect(256));
            let refusal = list.submit(&sealed(9, &[Edit::Remove { item: "milk" }]), &token).err();
            assert_eq!(refusal, (!is_taken).then_some(Rejected::TokenTooOld));
            assert_eq!(list.shown().quantity("milk"), if is_taken { since } else { before + since });
        }
    }
}

#[test]
fn two_hundred_incarnations_leave_a_list_under_twice_its_size() {
    let mut list = list_of(12);
    list.collect(256);
    let at_first = list.bytes().len();
    for nth in 0..200 {
        list.origin = Origin(100 + nth as u64);
        list.plain(Edit::Set { item: &name(nth % 12), quantity: 2 });
        list.collect(256);
        list.take(&Entry { retired: Some(list.frontier().seen), ..Entry::default() });
    }
    assert!(list.bytes().len() < 2 * at_first, "{} bytes after {at_first}", list.bytes().len());
    assert_eq!(list.frontier().seen.iter().len(), 1);
}

/// A node adds 16 bytes, and writes four characters for three.
fn characters(token: &Token) -> usize {
    (written(|out| token.write(out)).len() + 16).div_ceil(3) * 4
}

#[test]
fn a_token_stays_short_after_any_run_of_calls() {
    for (others, most) in [(0, 300), (20, 1000)] {
        let (r, mut replicas) = (&mut SmallRng::seed_from_u64(1), [1, 2, 3, 4, 5].map(Replica::list));
        let (mut token, mut sent) = (Token::default(), Vec::new());
        for serial in 1..300 {
            let mut edits =
                (0..).map(|_| (r.random_range(0..5), name(r.random_range(0..30)), r.random_ratio(1, 9)));
            sent.extend(edits.by_ref().take(others).map(|(at, item, _)| replicas[at].plain(add(&item))));
            let (at, item, reads) = edits.next().unwrap();
            let (replica, request) = (&mut replicas[at.min(others)], sealed(serial, &[add(&item)]));
            sent.iter().for_each(|sent| replica.apply(sent));
            if others == 0 {
                replica.everywhere = replica.have.clone();
            }
            let (accepted, own) = replica.submit(&request, &token).unwrap();
            sent.extend(own);
            token.join(&replica.token_of_edit(token.clone(), &request, accepted));
            if reads {
                token.join(&replica.read(token.clone()).unwrap());
            }
            assert!(characters(&token) < most, "{} characters", characters(&token));
        }
    }
}

/// A copy of a folder takes an add behind a cut, unknown to the cluster. The cluster has removed, and a month later forgotten, either
/// that very add, or another. So the add must stay away in one history and show in the other.
#[test]
fn limit_the_repeat_of_a_forgotten_add_at_an_unknown_copy_looks_like_an_add_that_only_it_has() {
    let [repeat, only_copy] = [1, 2].map(|serial| {
        let [mut cluster, mut unknown] = [1, 2].map(Replica::list);
        let add_with = |serial| EditRequest { id: Some(id(1000, serial)), ..sealed(0, &[add("milk")]) };
        cluster.submit(&add_with(serial), &Token::default()).unwrap();
        unknown.submit(&add_with(1), &Token::default()).unwrap();
        cluster.plain(Edit::Remove { item: "milk" });
        let (seen, unsummed) = (cluster.have.clone(), Some(256));
        let a_month_later = Cut { seen, ids_before: u64::MAX, unsummed, days: (40, 40), ..Cut::default() };
        cluster.take(&Entry { delta: cluster.delta(), cut: Some(a_month_later), ..Entry::default() });
        let before_the_heal = (cluster.bytes(), unknown.bytes());
        cluster.merge(&unknown);
        (before_the_heal, cluster.object.disputed_item())
    });
    assert_eq!(repeat, only_copy);
    assert_eq!(only_copy.1, Some("milk".into()));
}

#[test]
fn an_old_disks_removal_takes_no_summed_add_of_a_retired_origin_that_it_never_saw() {
    for new_list in FORMATS {
        let [mut list, mut other, mut old] = [1, 2, 3].map(new_list);
        let seen_add = other.plain(add("milk"));
        old.apply(&seen_add);
        let removal = old.plain(Edit::Remove { item: "milk" });
        list.apply(&seen_add);
        (0..600).for_each(|_| _ = list.plain(add("milk")));
        list.take(&Entry { delta: list.delta(), retired: Some(list.frontier().seen), ..Entry::default() });
        for _ in 0..2 {
            let (seen, turn) = (list.have.clone(), list.turn);
            let cut = Some(Cut { seen, turn, ids_before: u64::MAX, unsummed: Some(256), ..Cut::default() });
            list.take(&Entry { cut, ..list.entry() });
        }
        list.apply(&removal);
        assert_eq!(list.shown().quantity("milk"), 600);
    }
}

/// East makes so many changes behind a cut, and west 3,000. Then the item is summed, and a removal has seen only west's.
fn removal_that_lacks(new_list: NewList, easts: usize, amounts: &[i64]) -> Result<(), Rejected> {
    let [mut west, mut east] = [1, 2].map(new_list);
    let changes = || amounts.iter().cycle().map(|by| Edit::Change { item: "milk", by: *by });
    changes().take(easts).for_each(|edit| _ = east.plain(edit));
    changes().take(3000).for_each(|edit| _ = west.plain(edit));
    west.everywhere = west.have.clone();
    let token = west.read(Token::default()).unwrap();
    west.merge(&east);
    let mut never_collected = west.clone();
    for _ in 0..3 {
        let entry = west.clone().collect(256);
        west.take(&Entry { is_of_format_5: true, ..entry });
    }
    assert_eq!((west.shown(), west.object.garbage()), (never_collected.shown(), Garbage::None));
    assert!(west.bytes().len() < 16 << 10, "{} bytes", west.bytes().len());
    for list in [&mut never_collected, &mut west] {
        list.submit(&sealed(9, &[Edit::Remove { item: "milk" }]), &token)?;
    }
    assert_eq!(west.shown(), never_collected.shown());
    Ok(())
}

#[test]
fn a_removal_that_lacks_a_cut_off_replicas_few_edits_leaves_just_those() {
    for new_list in FORMATS {
        for (easts, amounts) in [(1, &[1][..]), (255, &[1]), (1, &[2, -9]), (120, &[2, -9]), (121, &[3, -1])]
        {
            assert_eq!(removal_that_lacks(new_list, easts, amounts), Ok(()));
        }
    }
}

#[test]
fn a_retired_origins_last_edit_is_spared_beside_busy_origins() {
    for new_list in FORMATS {
        let [mut west, mut east] = [1, 2].map(new_list);
        east.plain(add("milk"));
        for origin in 3..8 {
            west.origin = Origin(origin);
            (0..300).for_each(|_| _ = west.plain(add("milk")));
        }
        west.everywhere = west.have.clone();
        let token = west.read(Token::default()).unwrap();
        west.merge(&east);
        west.take(&Entry { delta: west.delta(), retired: Some(east.have.clone()), ..Entry::default() });
        (0..2).for_each(|_| _ = west.collect_in(true, 256));
        west.submit(&sealed(9, &[Edit::Remove { item: "milk" }]), &token).unwrap();
        assert_eq!(west.shown().quantity("milk"), 1);
    }
}

#[test]
fn a_removal_that_lacks_255_changes_is_taken() {
    for (easts, amounts) in [(200, [3, -1]), (255, [3, -1]), (255, [2, -9])] {
        assert_eq!(removal_that_lacks(Replica::list_of_format_6, easts, &amounts), Ok(()));
    }
}

#[test]
fn an_item_that_replicas_change_apart_is_summed_as_a_twin_counts_it() {
    for new_list in FORMATS {
        let mut taken = 0;
        for seed in 0..400 {
            let (r, mut replicas) = (&mut SmallRng::seed_from_u64(seed), [1, 2, 3].map(new_list));
            let (mut twin, unsummed, bias) = (new_list(9), r.random_range(1..12), r.random_range(-2..=2));
            for round in 0..6 {
                let counts = [(); 3].map(|()| *[0, 1, 3, 40].choose(r).unwrap());
                let mut sent = Vec::new();
                for (replica, count) in replicas.iter_mut().zip(counts) {
                    let set = (round == 0 && r.random())
                        .then(|| Edit::Set { item: "milk", quantity: r.random_range(1..20) });
                    let changes =
                        (0..count).map(|_| Edit::Change { item: "milk", by: r.random_range(-3..=3) + bias });
                    sent.extend(set.into_iter().chain(changes).map(|edit| replica.plain(edit)));
                }
                let tokens = replicas.each_mut().map(|it| it.read(Token::default()).unwrap());
                for replica in replicas.iter_mut().chain([&mut twin]) {
                    sent.iter().for_each(|sent| replica.apply(sent));
                }
                for _ in 0..r.random_range(1..4) {
                    let (before, entry) = (
                        replicas[0].clone(),
                        Entry { is_of_format_5: true, ..replicas[0].clone().collect(unsummed) },
                    );
                    replicas.iter_mut().for_each(|replica| _ = replica.take(&entry));
                    assert_eq!(replicas[0].shown(), twin.shown(), "seed {seed}");
                    let edits = [
                        Edit::Remove { item: "milk" },
                        Edit::Set { item: "milk", quantity: 4 },
                        Edit::Change { item: "milk", by: -5 },
                    ];
                    for (token, edit) in tokens.iter().flat_map(|token| edits.map(|edit| (token, edit))) {
                        // Its replica has yet to take the entry.
                        let Ok((_, Some(late))) = before.clone().submit(&sealed(9, &[edit]), token) else {
                            continue;
                        };
                        let [mut summed, mut twin] = [replicas[1].clone(), twin.clone()];
                        [&mut summed, &mut twin].into_iter().for_each(|it| it.apply(&late));
                        assert_eq!(
                            (summed.shown(), summed.object.disputed_item()),
                            (twin.shown(), None),
                            "seed {seed}: {edit:?}"
                        );
                        taken += 1;
                    }
                }
            }
            assert!(replicas[0].bytes().len() < 8 << 10, "seed {seed}: {} bytes", replicas[0].bytes().len());
        }
        assert!(taken > 10_000, "too tame: {taken}");
    }
}

#[test]
fn an_add_from_an_old_disk_counts_in_full_beside_spared_decreases_whenever_it_comes() {
    for new_list in FORMATS {
        for arrival in 0..8 {
            let mut replicas = [1, 2].map(new_list);
            for pass in 0..12 {
                let sent = replicas.each_mut().map(|it| {
                    let amounts = [3, -2].repeat(if pass % 2 == 0 { 20 } else { 0 });
                    Vec::from_iter(amounts.into_iter().map(|by| it.plain(Edit::Change { item: "milk", by })))
                });
                let late = (pass == arrival).then(|| new_list(3).plain(add("milk")));
                replicas
                    .iter_mut()
                    .for_each(|it| sent.iter().flatten().chain(&late).for_each(|sent| it.apply(sent)));
                (0..30).for_each(|_| {
                    let sent = replicas[0].plain(add("milk"));
                    replicas[1].apply(&sent);
                });
                let mut entry = replicas[0].clone().collect_in(true, 7);
                entry.cut.as_mut().unwrap().seen.retain(|dot| late.as_ref().is_none_or(|it| it.dot != dot));
                replicas.iter_mut().for_each(|it| _ = it.take(&entry));
                let due = 40 * (pass / 2 + 1) + 30 * (pass + 1) + i64::from(pass >= arrival);
                assert_eq!(replicas[1].shown().quantity("milk"), due, "it came in pass {arrival}");
            }
            assert!(replicas[1].bytes().len() < 2000, "{} bytes", replicas[1].bytes().len());
        }
    }
}
