//! Edits that say `await_after`, and the earlier ones that come late or never.

use trellis_lattice::list::{Edit, Operation};
use trellis_lattice::{Cut, EditRequest, Rejected, Token};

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
fn await_after_survives_the_way_to_another_node() {
    for (only_seen, await_after) in [(false, false), (false, true), (true, false), (true, true)] {
        let bytes =
            postcard::to_extend(&EditRequest { only_seen, await_after, ..awaiting(2, REMOVE) }, Vec::new());
        let passed_on: EditRequest = postcard::from_bytes(&bytes.unwrap()).unwrap();
        assert_eq!((passed_on.only_seen, passed_on.await_after), (only_seen, await_after));
    }
}
