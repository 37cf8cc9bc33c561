//! Ids and numbers whose rows are collected, with and without writers.

use trellis_lattice::list::Edit;
use trellis_lattice::{Cut, EditRequest, Object, Rejected, Token, Writer, counter};

use crate::replica::{Entry, Replica, id, sealed};

const REMOVE: Edit = Edit::Remove { item: "milk" };

fn add(serial: u64, writer: Option<u64>) -> EditRequest {
    EditRequest { writer: writer.map(Writer), ..sealed(serial, &[Edit::Add { item: "milk", quantity: 1 }]) }
}

/// Whether it is taken as a new edit.
fn send(list: &mut Replica, request: &EditRequest) -> Result<bool, Rejected> {
    list.submit(request, &Token::default()).map(|(_, change)| change.is_some())
}

fn forget_on(list: &mut Replica, day: u32, unsummed: Option<u32>) {
    list.plain(REMOVE);
    let (seen, turn) = (list.have.clone(), list.turn);
    let cut = Cut { seen, turn, ids_before: u64::MAX, unsummed, days: (day, day), ..Cut::default() };
    list.take(&Entry { delta: list.delta(), cut: Some(cut), ..Entry::default() });
    list.reload();
}

fn forget(list: &mut Replica) {
    forget_on(list, 0, Some(256));
}

#[test]
fn an_id_is_judged_alike_whichever_writer_its_repeat_names() {
    let writers = [None, Some(1), Some(2)];
    for (first, second) in writers.into_iter().flat_map(|first| writers.map(|second| (first, second))) {
        let mut list = Replica::list(1);
        assert_eq!(send(&mut list, &add(100, first)), Ok(true));
        forget(&mut list);
        let due = if first.is_some() { Ok(false) } else { Err(Rejected::IdExpired(101)) };
        assert_eq!(send(&mut list, &add(100, second)), due);
        for millis in [99, 100] {
            let other = EditRequest { id: Some(id(millis, 7)), ..add(0, second) };
            assert_eq!(send(&mut list, &other), Ok(true), "an id that never counted");
        }
    }
}

#[test]
fn an_edit_waits_for_just_those_ids_that_would_be_taken() {
    for (earlier, later) in [(None, Some(1)), (Some(1), None)] {
        let mut list = Replica::list(1);
        send(&mut list, &add(100, earlier)).unwrap();
        forget(&mut list);
        let after = |serial| EditRequest {
            after: vec![id(serial, serial)],
            writer: later.map(Writer),
            ..sealed(200 + serial, &[REMOVE])
        };
        assert_eq!(send(&mut list, &after(100)), Ok(true));
        assert_eq!(send(&mut list, &after(50)), Err(Rejected::LacksEarlierEdit));
        assert_eq!([add(50, earlier), after(50)].map(|it| send(&mut list, &it)), [Ok(true); 2]);
        assert_eq!(list.shown().quantity("milk"), 0);
    }
}

#[test]
fn a_writers_ids_are_acknowledged_for_thirty_days_and_refused_for_ever() {
    let mut list = Replica::list(1);
    (0..40_000).for_each(|writer| assert_eq!(send(&mut list, &add(10 + 2 * writer, Some(writer))), Ok(true)));
    forget_on(&mut list, 1000, Some(256));
    forget_on(&mut list, 1030, Some(256));
    assert_eq!([10, 11].map(|serial| send(&mut list, &add(serial, Some(u64::MAX)))), [Ok(false), Ok(true)]);
    assert!(list.bytes().len() < 12 * 40_000, "{} bytes", list.bytes().len());
    forget_on(&mut list, 1032, Some(256));
    assert!(matches!(send(&mut list, &add(10, Some(0))), Err(Rejected::IdExpired(_))));
    assert!(list.bytes().len() < 300, "{} bytes", list.bytes().len());
}

#[test]
fn a_writers_skipped_numbers_are_taken_in_any_order() {
    let (mut list, numbered) =
        (Replica::list(1), |number| EditRequest { id: None, number, ..add(0, Some(1)) });
    (1..1000).step_by(2).for_each(|number| assert_eq!(send(&mut list, &numbered(number)), Ok(true)));
    forget(&mut list);
    (1..1000).for_each(|number| assert_eq!(send(&mut list, &numbered(number)), Ok(number % 2 == 0)));
}

#[test]
fn a_copy_at_a_replica_that_was_left_out_does_not_count_again() {
    let [mut list, mut away] = [1, 2].map(Replica::list);
    (1..=70_000).for_each(|serial| assert_eq!(send(&mut list, &add(serial, None)), Ok(true)));
    [1, 70_000, 70_001]
        .into_iter()
        .for_each(|serial| assert_eq!(send(&mut away, &add(serial, None)), Ok(true)));
    forget_on(&mut list, 0, None);
    forget_on(&mut list, 100, None);
    list.merge(&away);
    assert_eq!(list.shown().quantity("milk"), 1);
    forget_on(&mut list, 200, Some(256));
    assert!(list.bytes().len() < 300, "{} bytes", list.bytes().len());
}

#[test]
fn an_id_that_format_4_has_forgotten_stays_refused() {
    let mut list = Replica { is_of_format_4: true, ..Replica::list(1) };
    [100, 101].into_iter().for_each(|serial| assert_eq!(send(&mut list, &add(serial, None)), Ok(true)));
    forget(&mut list);
    list.is_of_format_4 = false;
    send(&mut list, &add(200, None)).unwrap();
    forget(&mut list);
    assert_eq!(send(&mut list, &add(100, None)), Err(Rejected::IdExpired(102)));
    assert_eq!(send(&mut list, &add(150, None)), Ok(true));
}

#[test]
fn a_forgotten_id_without_a_writer_takes_four_bytes() {
    for count in [1000, 50_000] {
        let mut list = Replica::list(1);
        (1..=count).for_each(|nth| assert_eq!(send(&mut list, &add(1000 * nth, None)), Ok(true)));
        forget(&mut list);
        assert!(list.bytes().len() as u64 <= 4 * count + 100, "{} bytes", list.bytes().len());
    }
}

/// Others have made so many edits, in the even milliseconds.
fn busy_list(edits: u64, writer: Option<u64>) -> Replica {
    let mut list = Replica::list(1);
    for nth in 1..=edits {
        assert_eq!(send(&mut list, &add(2 * nth, writer)), Ok(true));
        if nth % 20_000 == 0 {
            forget(&mut list);
        }
    }
    list
}

#[test]
fn a_writers_edit_from_a_busy_time_is_taken_and_no_repeat_is() {
    for writer in [None, Some(1)] {
        let mut list = busy_list(300_000, writer);
        for millis in (1001..600_000).step_by(1000) {
            assert_eq!(send(&mut list, &add(millis, Some(2))), Ok(true));
            assert_ne!(send(&mut list, &add(millis + 1, Some(2))), Ok(true));
        }
    }
}

#[test]
fn a_writers_edit_behind_a_million_others_is_refused_and_never_acknowledged() {
    let mut list = busy_list(1_060_000, None);
    for never_counted_or_repeat in [1001, 1002] {
        assert!(matches!(
            send(&mut list, &add(never_counted_or_repeat, Some(2))),
            Err(Rejected::IdExpired(_))
        ));
    }
    assert_eq!(send(&mut list, &add(2_000_001, Some(2))), Ok(true), "an id among the newest million");
}

#[test]
fn the_summed_parts_of_a_batch_do_not_count_again_beside_one_that_stands() {
    let put = Edit::Put { item: Some("milk"), field: "note", text: "oat" };
    let batch = sealed(0, &[Edit::Add { item: "milk", quantity: 9 }, put]);
    let batch = EditRequest { id: None, writer: Some(Writer(1)), number: 1, ..batch };
    let [mut list, mut emptied] = [1, 2].map(Replica::list);
    let (accepted, _) = list.submit(&batch, &Token::default()).unwrap();
    let answered = Some(Box::new(list.token_of_edit(Token::default(), &batch, accepted)));
    (0..2).for_each(|_| _ = list.collect(0));

    assert_eq!(send(&mut list, &add(5, None)), Ok(true));
    let decrease = Edit::Change { item: "milk", by: -1 };
    list.plain(decrease);
    assert_eq!(send(&mut list, &EditRequest { answered, after: vec![id(5, 5)], ..batch.clone() }), Ok(false));
    assert_eq!(send(&mut emptied, &batch), Ok(true));
    list.merge(&emptied);
    assert_eq!(list.shown().quantity("milk"), 9);
}

#[test]
fn an_id_that_a_node_made_leaves_only_a_watermark_which_holds_for_no_other() {
    let mut list = Replica::list(1);
    let made =
        |nth: u64, writer| EditRequest { id: Some(id(1000 * nth, 0).made_by_a_node()), ..add(0, writer) };
    let first = |nth| EditRequest { is_first_copy: true, ..made(nth, None) };
    (1..=1000).for_each(|nth| assert_eq!(send(&mut list, &first(nth)), Ok(true)));
    forget(&mut list);
    assert!(list.bytes().len() < 100, "{} bytes", list.bytes().len());
    assert_eq!(send(&mut list, &made(5, Some(1))), Err(Rejected::IdExpired(1_000_001)));
    assert_eq!(send(&mut list, &add(5000, Some(1))), Ok(true));
}

#[test]
fn a_returning_disk_disputes_an_item_only_if_its_edit_may_have_another_copy() {
    let made = |serial: u64, is_first_copy| EditRequest {
        id: Some(id(5, serial << 32).made_by_a_node()),
        is_first_copy,
        ..add(0, None)
    };
    for (here, there, is_disputed) in [
        (made(1, true), made(1, false), true),
        (made(1, false), made(1, true), true),
        (made(1, true), made(2, true), false),
        (add(5, None), add(5, Some(1)), true),
        (add(5, None), add(4, None), false),
        (add(5, Some(1)), add(5, Some(1)), false),
    ] {
        for comes_before_the_entry in [false, true] {
            let [mut list, mut old] = [1, 2].map(Replica::list);
            assert_eq!([send(&mut list, &here), send(&mut old, &there)], [Ok(true); 2]);
            list.plain(REMOVE);
            let entry = list.clone().collect(256);
            comes_before_the_entry.then(|| list.merge(&old));
            list.take(&entry);
            list.merge(&old);
            assert_eq!(list.object.disputed_item().is_some(), is_disputed, "{here:?} {there:?}");
        }
    }
}

#[test]
fn an_unverified_disk_takes_a_writers_old_id_which_counts_once() {
    let mut list = Replica::list(1);
    let mut old = Replica { is_unverified: true, old_ids_before: 1000, ..Replica::list(2) };
    assert_eq!(send(&mut list, &add(5, Some(1))), Ok(true));
    forget(&mut list);
    let sent = [add(5, Some(1)), add(6, Some(1)), add(7, None)].map(|it| send(&mut old, &it));
    assert_eq!(sent, [Ok(true), Ok(true), Err(Rejected::UnverifiedId)]);
    list.merge(&old);
    assert_eq!((list.object.disputed_item(), list.shown().quantity("milk")), (None, 1));
    old.old_ids_before = 31 * 86_400_000;
    assert_eq!(send(&mut old, &add(8, Some(1))), Err(Rejected::UnverifiedId));
}

/// The counter has taken 10, and an addition of 1 that the old disk has again.
fn counter_with_a_late_copy(first: &EditRequest, days: u32) -> Replica {
    counter_with_a_late_copy_in(false, first, days)
}

fn counter_with_a_late_copy_in(is_of_format_7: bool, first: &EditRequest, days: u32) -> Replica {
    let new = |origin| Replica {
        is_of_format_6: is_of_format_7,
        is_of_format_7,
        ..Replica::new(counter::KIND, origin)
    };
    let [mut counter, mut old] = [1, 2].map(new);
    let first = EditRequest { edit: counter::Edit::Add(1).encode(), ..first.clone() };
    let repeat = EditRequest { is_first_copy: false, ..first.clone() };
    assert_eq!([send(&mut counter, &first), send(&mut old, &repeat)], [Ok(true); 2]);
    counter.try_plain(&counter::Edit::Add(10).encode()).unwrap();
    let mut entry = counter.collect(256);
    entry.cut.as_mut().unwrap().days = (days, days);
    counter.take(&entry);
    counter.merge(&old);
    counter
}

#[test]
fn a_counters_add_counts_once_though_a_returning_disk_has_its_repeat() {
    let mut counter = counter_with_a_late_copy(&add(5, None), 30);
    assert_eq!((counter.object.disputed_item(), counter.shown().quantity("milk")), (None, 11));
}

#[test]
fn from_format_7_so_does_one_whose_id_a_node_made() {
    let of_a_node = EditRequest { id: Some(id(5, 0).made_by_a_node()), is_first_copy: true, ..add(0, None) };
    let mut counter = counter_with_a_late_copy_in(true, &of_a_node, 30);
    assert_eq!((counter.object.disputed_item(), counter.shown().quantity("milk")), (None, 11));
}

#[test]
#[should_panic(expected = "left: (None, 12)")]
fn known_issue_adding_0_counts_no_repeat_of_a_forgotten_id() {
    let mut counter = counter_with_a_late_copy_in(true, &add(5, None), 40);
    assert!(counter.object.disputed_item().is_some());
    counter.try_plain(&counter::Edit::Add(0).encode()).unwrap();
    assert_eq!((counter.object.disputed_item(), counter.shown().quantity("milk")), (None, 11));
}

#[test]
fn a_counter_that_cannot_recognise_a_late_copy_is_disputed_until_0_is_added() {
    let of_a_node = EditRequest { id: Some(id(5, 0).made_by_a_node()), is_first_copy: true, ..add(0, None) };
    for (first, days) in [(of_a_node, 0), (add(5, None), 40)] {
        let mut counter = counter_with_a_late_copy(&first, days);
        counter.apply(&Replica::new(counter::KIND, 3).try_plain(&counter::Edit::Add(0).encode()).unwrap());
        for (amount, is_disputed) in [(100, true), (0, false)] {
            counter.try_plain(&counter::Edit::Add(amount).encode()).unwrap();
            for _ in 0..3 {
                assert_eq!(counter.object.is_in_doubt(&Default::default(), None), is_disputed);
                // No cut passes the old disk's edit.
                let mut entry = counter.clone().collect(256);
                entry.cut.as_mut().unwrap().seen.retain(|dot| dot.origin.0 != 2);
                counter.take(&entry);
                counter.reload();
            }
        }
        assert_eq!(counter.shown().quantity("milk"), 112);
    }
}

#[test]
fn a_collection_after_an_upgrade_disputes_no_id_that_never_counted() {
    let mut list = Replica { is_of_format_4: true, ..Replica::list(1) };
    [10_000, 20_000, 30_000, 38_000, 40_000]
        .into_iter()
        .for_each(|it| _ = send(&mut list, &add(it, Some(1))));
    let mut restarted = Replica { is_unverified: true, old_ids_before: 100_000, ..Replica::list(2) };
    let entry = list.clone().collect(256);
    list.take(&Entry { is_of_format_5: true, ..entry });
    assert_eq!([39_000, 40_000].map(|it| send(&mut restarted, &add(it, Some(1)))), [Ok(true); 2]);
    list.merge(&restarted);
    assert_eq!((list.object.disputed_item(), list.shown().quantity("milk")), (None, 6));
}
