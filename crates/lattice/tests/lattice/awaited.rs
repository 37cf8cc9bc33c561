//! Edits that say `await_after`, and the earlier ones that come late or never.

use trellis_lattice::list::{Edit, Operation};
use trellis_lattice::{Cut, EditRequest, Garbage, Object, Rejected, Token};

use crate::replica::{Entry, FORMATS, Replica, id, sealed};

const REMOVE: Edit = Edit::Remove { item: "milk" };

fn add(quantity: i64) -> Edit<'static> {
    Edit::Add { item: "milk", quantity }
}

fn set(quantity: i64) -> Edit<'static> {
    Edit::Set { item: "milk", quantity }
}

/// It names the edit with the serial 1.
fn awaiting(serial: u64, edit: Edit) -> EditRequest {
    EditRequest { after: vec![id(1, 1)], await_after: true, ..sealed(serial, &[edit]) }
}

/// Under the token of a read.
fn send(list: &mut Replica, request: &EditRequest) -> Result<(), Rejected> {
    let token = list.read(Token::default()).unwrap();
    list.submit(request, &token).map(drop)
}

fn collect_on(list: &mut Replica, day: u32) {
    let (seen, turn) = (list.have.clone(), list.turn);
    let cut =
        Cut { seen, turn, ids_before: u64::MAX, unsummed: Some(256), days: (day, day), ..Cut::default() };
    list.take(&Entry { cut: Some(cut), ..list.entry() });
    list.reload();
}

#[test]
fn an_edit_takes_its_part_of_one_that_comes_up_to_a_month_later() {
    let decrease = Edit::Change { item: "milk", by: -2 };
    for (later, due) in [(REMOVE, 0), (set(2), 2), (decrease, 5), (add(1), 8)] {
        let (mut west, mut east) = (Replica::list_of_format_6(1), Replica::list_of_format_6(2));
        let later = awaiting(2, later);
        let plain = EditRequest { await_after: false, ..later.clone() };
        assert_eq!(send(&mut west, &plain), Err(Rejected::LacksEarlierEdit));
        assert_eq!(send(&mut west, &later), Ok(()));
        [0, 31].into_iter().for_each(|day| collect_on(&mut west, day));
        send(&mut east, &sealed(1, &[set(7)])).unwrap();
        west.merge(&east);
        assert_eq!(west.shown().quantity("milk"), due);
    }
}

#[test]
fn an_edit_goes_on_awaiting_through_a_sum_a_checkout_and_an_erase() {
    let decrease = Edit::Change { item: "milk", by: -2 };
    for ending in [None, Some(Operation::Checkout { shopper: "bob", round: 0 }), Some(Operation::Erase)] {
        for (later, left_of_seven) in [(REMOVE, 0), (set(2), 0), (decrease, 5)] {
            let (mut west, mut east) = (Replica::list_of_format_6(1), Replica::list_of_format_6(2));
            send(&mut west, &awaiting(2, later)).unwrap();
            (0..1500).for_each(|_| _ = west.plain(add(1)));
            (0..3).for_each(|_| collect_on(&mut west, 0));
            west.take(&Entry { operation: ending.map(Operation::encode), ..west.entry() });
            (0..3).for_each(|_| collect_on(&mut west, 0));
            let due = west.shown().quantity("milk") + left_of_seven;
            send(&mut east, &sealed(1, &[add(7)])).unwrap();
            west.merge(&east);
            assert_eq!(west.shown().quantity("milk"), due, "{later:?}, then {ending:?}");
        }
    }
}

#[test]
fn an_awaited_edit_that_has_seen_its_replacement_takes_nothing() {
    // The padding makes the pile a long one.
    for padding in [0, 600] {
        for (later, due) in [(set(9), 10), (REMOVE, 1)] {
            for earlier in [&[set(2)][..], &[REMOVE, add(2)]] {
                let mut west = Replica::list_of_format_6(1);
                (0..padding).for_each(|_| _ = west.plain(add(1)));
                send(&mut west, &awaiting(2, later)).unwrap();
                west.plain(add(1));
                send(&mut west, &EditRequest { only_seen: false, ..sealed(1, earlier) }).unwrap();
                assert_eq!(west.shown().quantity("milk"), due, "{earlier:?}, then {later:?}");
            }
        }
    }
}

/// West has `later`, which awaits `earlier`, and then an add of 1. East has neither, and takes `earlier` under a token of west.
fn repeated_at_a_node_that_lacks(later: Edit, earlier: &[Edit], padding: usize) -> (Replica, Replica) {
    let (mut west, mut east) = (Replica::list_of_format_6(1), Replica::list_of_format_6(2));
    (0..padding).for_each(|_| _ = west.plain(add(1)));
    east.merge(&west);
    send(&mut west, &awaiting(2, later)).unwrap();
    west.plain(add(1));
    east.submit(&sealed(1, earlier), &west.read(Token::default()).unwrap()).unwrap();
    (west, east)
}

#[test]
fn an_awaited_edit_takes_nothing_though_its_node_lacks_the_replacement() {
    for padding in [0, 600] {
        for (later, due) in [(set(9), 10), (REMOVE, 1)] {
            for earlier in [&[set(2)][..], &[REMOVE, add(2)]] {
                let (mut west, mut east) = repeated_at_a_node_that_lacks(later, earlier, padding);
                west.merge(&east);
                east.merge(&west);
                for mut list in [west, east] {
                    assert_eq!(list.shown().quantity("milk"), due, "{earlier:?}, then {later:?}");
                    list.reload();
                    assert_eq!(list.shown().quantity("milk"), due);
                    (0..3).for_each(|_| collect_on(&mut list, 0));
                    assert_eq!(list.shown().quantity("milk"), due);
                }
            }
        }
    }
}

#[test]
fn an_awaited_edit_takes_nothing_after_a_collection_that_it_outlasts() {
    for padding in [0, 600] {
        let [mut west, mut east, mut north] = [1, 2, 3].map(Replica::list_of_format_6);
        (0..padding).for_each(|_| _ = west.plain(add(1)));
        send(&mut west, &awaiting(2, set(9))).unwrap();
        north.merge(&west);
        // The repeat waits for this add, and so is kept when its replacement has no more need to name it.
        north.plain(add(1));
        east.submit(&sealed(1, &[set(2)]), &north.read(Token::default()).unwrap()).unwrap();
        west.merge(&east);
        (0..3).for_each(|_| collect_on(&mut west, 0));
        assert_eq!(west.shown().quantity("milk"), 9);
        west.merge(&north);
        assert_eq!(west.shown().quantity("milk"), 10);
    }
}

fn erase(list: &mut Replica) -> Entry {
    let entry = Entry { operation: Some(Operation::Erase.encode()), ..list.entry() };
    list.take(&entry);
    list.reload();
    entry
}

#[test]
fn a_collection_that_lacks_the_later_edit_keeps_what_the_awaited_one_has_taken() {
    for padding in [0, 600] {
        for earlier in [&[set(2)][..], &[REMOVE, add(2)]] {
            let (mut west, mut east) = (Replica::list_of_format_6(1), Replica::list_of_format_6(2));
            send(&mut west, &awaiting(2, set(9))).unwrap();
            // At east, the repeat takes a third set which has replaced the second, and the adds after that.
            let mut token = west.read(Token::default()).unwrap();
            east.submit(&sealed(3, &[set(5)]), &token).unwrap();
            (0..padding).for_each(|_| _ = east.plain(add(1)));
            token.join(&east.read(Token::default()).unwrap());
            east.submit(&sealed(1, earlier), &token).unwrap();
            (0..3).for_each(|_| collect_on(&mut east, 0));
            assert_eq!(east.shown().quantity("milk"), 2);
            east.merge(&west);
            for _ in 0..4 {
                assert_eq!(east.shown().quantity("milk"), 5 + padding, "{earlier:?}");
                collect_on(&mut east, 0);
            }
        }
    }
}

#[test]
fn an_awaited_edit_takes_nothing_though_its_replacement_is_erased() {
    for comes_first in [false, true] {
        let (mut west, mut east) = (Replica::list_of_format_6(1), Replica::list_of_format_6(2));
        send(&mut west, &awaiting(2, set(9))).unwrap();
        east.merge(&west);
        let entry = erase(&mut west);
        if !comes_first {
            east.take(&entry);
        }
        east.plain(set(5));
        send(&mut east, &sealed(1, &[set(2)])).unwrap();
        if comes_first {
            east.take(&entry);
        }
        west.merge(&east);
        for mut list in [west, east] {
            for _ in 0..4 {
                assert_eq!(list.shown().quantity("milk"), 5);
                collect_on(&mut list, 0);
            }
        }
    }
}

#[test]
fn an_awaited_edit_takes_nothing_though_its_first_copy_is_erased() {
    let [mut west, mut east, mut north] = [1, 2, 3].map(Replica::list_of_format_6);
    send(&mut east, &sealed(1, &[set(2)])).unwrap();
    erase(&mut east);
    send(&mut west, &awaiting(2, set(9))).unwrap();
    north.submit(&sealed(1, &[set(2)]), &west.read(Token::default()).unwrap()).unwrap();
    east.merge(&north);
    east.take(&east.entry());
    east.reload();
    east.merge(&west);
    assert_eq!(east.shown().quantity("milk"), 9);
}

#[test]
fn an_erased_repeat_takes_all_that_it_saw_in_whatever_order_that_comes() {
    let [mut west, mut east, mut north] = [1, 2, 3].map(Replica::list_of_format_6);
    send(&mut west, &awaiting(2, set(9))).unwrap();
    north.plain(add(1));
    let mut token = west.read(Token::default()).unwrap();
    token.join(&north.read(Token::default()).unwrap());
    east.submit(&sealed(1, &[set(2)]), &token).unwrap();
    erase(&mut east);
    let mut other = east.clone();
    east.merge(&west);
    let entry = east.entry();
    other.merge(&north);
    [&mut east, &mut other].into_iter().for_each(|list| _ = list.take(&entry));
    east.merge(&north);
    assert_eq!([east, other].map(|list| list.shown().quantity("milk")), [0, 0]);
}

#[test]
fn what_a_checkout_has_kept_for_an_awaited_add_goes_with_the_next_one() {
    let (mut west, mut east) = (Replica::list_of_format_6(1), Replica::list_of_format_6(2));
    send(&mut west, &awaiting(2, Edit::Change { item: "milk", by: -3 })).unwrap();
    send(&mut east, &sealed(1, &[add(2)])).unwrap();
    west.merge(&east);
    for round in 0..2 {
        let checkout = Operation::Checkout { shopper: "bob", round };
        west.take(&Entry { operation: Some(checkout.encode()), ..west.entry() });
        assert_ne!(west.object.garbage(), Garbage::None);
        collect_on(&mut west, 0);
    }
    assert!(!west.bytes().windows(4).any(|it| it == b"milk"));
}

#[test]
fn a_decrease_that_an_erase_has_kept_can_be_repeated_under_a_token_that_names_it() {
    let (mut west, mut east) = (Replica::list_of_format_6(1), Replica::list_of_format_6(2));
    west.plain(add(2));
    let decrease = awaiting(2, Edit::Change { item: "milk", by: -3 });
    send(&mut west, &decrease).unwrap();
    erase(&mut west);
    assert_eq!(
        east.submit(&decrease, &west.read(Token::default()).unwrap()).map(drop),
        Err(Rejected::LacksFirstCopy)
    );
}

#[test]
fn with_plain_after_a_token_names_the_earlier_edit_and_its_repeat_is_refused() {
    for new in FORMATS {
        let (mut west, mut east) = (new(1), new(2));
        send(&mut west, &sealed(1, &[set(2)])).unwrap();
        send(&mut west, &EditRequest { await_after: false, ..awaiting(2, set(9)) }).unwrap();
        let repeat = east.submit(&sealed(1, &[set(2)]), &west.read(Token::default()).unwrap());
        assert_eq!(repeat.map(drop), Err(Rejected::LacksFirstCopy));
    }
}

#[test]
fn with_plain_after_a_repeat_under_the_token_of_the_later_edit_takes_nothing() {
    for is_erased in [false, true] {
        let (mut west, mut east) = (Replica::list_of_format_6(1), Replica::list_of_format_6(2));
        send(&mut west, &sealed(1, &[set(2)])).unwrap();
        if is_erased {
            erase(&mut west);
        }
        let later = EditRequest { await_after: false, ..awaiting(2, set(9)) };
        let (accepted, _) = west.submit(&later, &Token::default()).unwrap();
        let token = west.token_of_edit(Token::default(), &later, accepted);
        east.submit(&sealed(1, &[set(2)]), &token).unwrap();
        west.merge(&east);
        assert_eq!(west.shown().quantity("milk"), 9);
    }
}

#[test]
fn an_edit_that_an_unverified_disk_awaits_unasked_takes_nothing_either() {
    let (mut west, mut east) = (Replica::list_of_format_6(1), Replica::list_of_format_6(2));
    (west.is_unverified, west.old_ids_before) = (true, 2);
    send(&mut west, &EditRequest { await_after: false, ..awaiting(2, set(9)) }).unwrap();
    collect_on(&mut west, 1000);
    east.submit(&sealed(1, &[set(2)]), &west.read(Token::default()).unwrap()).unwrap();
    west.merge(&east);
    assert_eq!(west.shown().quantity("milk"), 9);
}

#[test]
fn an_awaited_edit_still_takes_what_its_first_token_saw() {
    let mut west = Replica::list_of_format_6(1);
    west.plain(add(5));
    let first = west.read(Token::default()).unwrap();
    west.submit(&awaiting(2, set(9)), &Token::default()).unwrap();
    west.submit(&sealed(1, &[set(2)]), &first).unwrap();
    assert_eq!(west.shown().quantity("milk"), 9);
}

#[test]
fn a_list_awaits_only_so_many_edits_and_none_for_over_a_month() {
    let mut west = Replica::list_of_format_6(1);
    let naming = |serial: u64, edit| EditRequest {
        after: Vec::from_iter((0..1000).map(|nth| id(1, 1000 * serial + nth))),
        ..awaiting(serial, edit)
    };
    (2..6).for_each(|serial| assert_eq!(send(&mut west, &naming(serial, REMOVE)), Ok(())));
    collect_on(&mut west, 31);
    assert_eq!(send(&mut west, &naming(100, REMOVE)), Err(Rejected::LacksEarlierEdit));
    assert_eq!(send(&mut west, &naming(101, add(1))), Ok(()), "an increase keeps no names");
    collect_on(&mut west, 32);
    west.plain(REMOVE);
    collect_on(&mut west, 32);
    assert!(west.bytes().len() < 300, "{} bytes", west.bytes().len());
    assert_eq!(send(&mut west, &naming(200, REMOVE)), Ok(()));
}

#[test]
fn an_idle_list_asks_for_a_collection_once_a_wait_is_over() {
    let mut west = Replica::list_of_format_6(1);
    send(&mut west, &awaiting(2, REMOVE)).unwrap();
    collect_on(&mut west, 0);
    let is_due_on = |day| west.object.cut(&Cut { days: (day, day), ..Cut::default() }, |_| false).is_some();
    assert_eq!((west.object.garbage(), is_due_on(31), is_due_on(32)), (Garbage::Little, false, true));
    collect_on(&mut west, 32);
    assert_eq!(west.object.garbage(), Garbage::None);
}

#[test]
fn await_after_survives_the_way_to_another_node() {
    for (only_seen, await_after) in [(false, false), (false, true), (true, false), (true, true)] {
        let bytes =
            postcard::to_extend(&EditRequest { only_seen, await_after, ..awaiting(2, REMOVE) }, Vec::new());
        let passed_on: EditRequest = postcard::from_bytes(&bytes.unwrap()).unwrap();
        assert_eq!((passed_on.only_seen, passed_on.await_after), (only_seen, await_after));
    }
}

/// Its token has seen an edit that does not come.
#[test]
fn a_late_copy_of_an_erased_put_loses_its_text_though_it_waits() {
    for new_list in FORMATS {
        let [mut west, mut east, mut lost] = [1, 2, 3].map(new_list);
        lost.plain(add(1));
        let token = lost.read(Token::default()).unwrap();
        let put = sealed(1, &[Edit::Put { item: Some("milk"), field: "note", text: "secret" }]);
        [&mut west, &mut east].into_iter().for_each(|list| _ = list.submit(&put, &token).unwrap());
        erase(&mut west);
        west.merge(&east);
        (0..4).for_each(|_| collect_on(&mut west, 0));
        let has = |text: &[u8]| west.bytes().windows(text.len()).any(|it| it == text);
        assert_eq!((has(b"secret"), has(b"milk")), (false, false));
    }
}

fn put(text: &str) -> Edit<'_> {
    Edit::Put { item: Some("milk"), field: "note", text }
}

/// Only the repeat has seen the edit that is out of reach, and that edit might void it.
#[test]
fn an_erased_put_that_is_repeated_under_a_newer_token_loses_its_text_though_it_waits() {
    let earlier = sealed(1, &[put("secret")]);
    let cases = [(awaiting(2, put("later")), true), (sealed(2, &[put("later")]), false)];
    for (later, voids_it) in cases {
        for (padding, is_erased_again) in [(0, false), (600, false), (0, true)] {
            let [mut west, mut east, mut away] = [1, 2, 3].map(Replica::list_of_format_6);
            send(&mut west, &earlier).unwrap();
            send(&mut away, &later).unwrap();
            east.submit(&earlier, &away.read(Token::default()).unwrap()).unwrap();
            erase(&mut west);
            west.merge(&east);
            west.take(&west.entry());
            let has_any = |list: &Replica| {
                let has = |text: &str| list.bytes().windows(text.len()).any(|it| it == text.as_bytes());
                ["secret", "note", "milk"].map(has)
            };
            assert_eq!(has_any(&west), [false; 3]);
            // The item's name stays only while another edit needs it.
            west.plain(add(1));
            collect_on(&mut west, 0);
            assert_eq!(has_any(&west), [false, false, true]);
            west.plain(REMOVE);
            (0..4).for_each(|_| collect_on(&mut west, 0));
            assert_eq!(has_any(&west), [false; 3]);

            if is_erased_again {
                erase(&mut west);
            }
            (0..padding).for_each(|_| _ = west.plain(add(1)));
            west.merge(&away);
            for _ in 0..4 {
                let due = (voids_it && !is_erased_again).then_some("later");
                assert_eq!(west.shown().fields.values().next().map(String::as_str), due);
                collect_on(&mut west, 0);
            }
        }
    }
}

#[test]
fn an_erased_edit_stops_waiting_once_the_awaited_one_has_come() {
    let (mut west, mut east) = (Replica::list_of_format_6(1), Replica::list_of_format_6(2));
    send(&mut west, &awaiting(2, set(9))).unwrap();
    erase(&mut west);
    send(&mut east, &sealed(1, &[REMOVE])).unwrap();
    west.merge(&east);
    (0..2).for_each(|_| collect_on(&mut west, 0));
    assert_eq!(west.object.garbage(), Garbage::None);
}

/// Seed 71164 of `rebound_edits` has the first case.
#[test]
fn a_repeated_remove_spares_only_the_fields_in_which_it_is_replaced() {
    let aisle = Edit::Put { item: Some("milk"), field: "aisle", text: "old" };
    let cases: [(&[Edit], _, _, &[&str]); 4] = [
        (&[REMOVE, set(2)], set(3), 3, &[]),
        (&[REMOVE, add(2), put("earlier")], set(3), 3, &["earlier"]),
        (&[REMOVE, add(2), put("earlier")], put("later"), 2, &["later"]),
        (&[REMOVE, put("earlier")], put("later"), 0, &["later"]),
    ];
    for (earlier, later, quantity, texts) in cases {
        for (padding, order) in
            [1, 600].into_iter().flat_map(|it| [(it, [0, 1, 2]), (it, [2, 1, 0]), (it, [2, 0, 1])])
        {
            let [mut old, mut west, mut east, mut list] = [1, 2, 3, 4].map(Replica::list_of_format_6);
            (0..padding).for_each(|_| _ = list.plain(add(1)));
            [put("old"), aisle].into_iter().for_each(|edit| _ = old.plain(edit));
            let mut token = old.read(Token::default()).unwrap();
            token.join(&list.read(Token::default()).unwrap());
            west.submit(&awaiting(2, later), &token).unwrap();
            token.join(&west.read(Token::default()).unwrap());
            east.submit(&sealed(1, earlier), &token).unwrap();
            for at in order {
                list.merge([&old, &west, &east][at]);
                if padding == 1 {
                    collect_on(&mut list, 0);
                }
            }
            for _ in 0..4 {
                let shown = list.shown();
                let shown =
                    (shown.quantity("milk"), Vec::from_iter(shown.fields.values().map(String::as_str)));
                assert_eq!(
                    shown,
                    (quantity, texts.to_vec()),
                    "{earlier:?}, then {later:?}, in order {order:?}"
                );
                collect_on(&mut list, 0);
            }
        }
    }
}
