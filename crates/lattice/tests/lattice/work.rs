//! The dearest requests that the API accepts. Each takes a few passes over its item at most, and says what it took.

use std::time::Duration;

use trellis_lattice::list::{Edit, MAX_BATCH, Operation};
use trellis_lattice::{EditRequest, Object, Rejected, RequestId, Token};

use crate::carried;
use crate::replica::{Entry, FORMATS, NewList, Replica, Sent, id, sealed};

const MAX_AFTER: u64 = 1000;

fn changes(amounts: [i64; 2]) -> Vec<Edit<'static>> {
    amounts.repeat(MAX_BATCH / 2).into_iter().map(|by| Edit::Change { item: "milk", by }).collect()
}

fn ids(serials: impl IntoIterator<Item = u64>) -> Vec<RequestId> {
    serials.into_iter().map(|it| id(it, it)).collect()
}

/// Gives the answer's token, and what merging the edit is charged.
fn send(list: &mut Replica, request: &EditRequest) -> (Token, Duration) {
    send_under(Token::default(), list, request)
}

fn send_under(token: Token, list: &mut Replica, request: &EditRequest) -> (Token, Duration) {
    let (accepted, _) = list.submit(request, &token).unwrap();
    let work = list.object.excess_work();
    (list.token_of_edit(token, request, accepted), work)
}

/// Full batches on one item, of which each follows the one before. Also gives the first one's answer.
fn chain(list_at: NewList, batches: u64) -> (Replica, Token) {
    let mut list = list_at(1);
    (0..3000).for_each(|nth| _ = list.plain(Edit::Add { item: &format!("jar {nth}"), quantity: 1 }));
    let answers = Vec::from_iter((1..=batches).map(|serial| {
        let after = ids((serial > 1).then_some(serial - 1));
        let request = EditRequest { after, ..sealed(serial, &changes([2, -1])) };
        // In format 6 a resend makes another copy only of an edit that has seen something out of reach.
        let token = (serial == 1 && list.is_of_format_6).then(|| {
            let mut east = list_at(2);
            east.plain(Edit::Add { item: "milk", quantity: 1 });
            east.read(Token::default()).unwrap()
        });
        let (token, work) = send_under(token.unwrap_or_default(), &mut list, &request);
        assert_eq!(work, Duration::ZERO, "a session that names its last batch is charged");
        token
    }));
    (list, answers[0].clone())
}

#[track_caller]
fn assert_costs(work: Duration, millis: std::ops::Range<u128>) {
    assert!(millis.contains(&work.as_millis()), "it is charged {work:?}");
}

#[test]
fn a_batch_that_names_a_thousand_batches_reads_each_of_their_rows_once() {
    for list_at in FORMATS {
        let (mut list, _) = chain(list_at, MAX_AFTER);
        let fields = Vec::from_iter((0..MAX_BATCH).map(|it| it.to_string()));
        let puts =
            Vec::from_iter(fields.iter().map(|field| Edit::Put { item: Some("milk"), field, text: "" }));
        for (serial, edits) in (2000..).zip([changes([2, -1]), changes([-1, -1]), puts]) {
            let request = EditRequest { after: ids(1..=MAX_AFTER), ..sealed(serial, &edits) };
            assert_costs(send(&mut list, &request).1, 20..200);
        }
    }
}

#[test]
fn decreases_that_name_a_thousand_batches_of_decreases_look_for_an_increase_in_each_once() {
    for list_at in FORMATS {
        let mut list = list_at(1);
        (1..=MAX_AFTER).for_each(|serial| _ = send(&mut list, &sealed(serial, &changes([-1, -1]))));
        let request = EditRequest { after: ids(1..=MAX_AFTER), ..sealed(2000, &changes([-1, -1])) };
        assert_costs(send(&mut list, &request).1, 20..200);
    }
}

#[test]
fn a_resend_that_closes_a_ring_moves_each_row_once_and_is_charged_for_it() {
    for list_at in FORMATS {
        for (batches, millis) in [(4, 0..1), (200, 20..200), (1000, 100..1000)] {
            let (mut list, first) = chain(list_at, batches);
            let (after, answered) = (ids([batches]), Some(Box::new(first)));
            let (_, work) = send(&mut list, &EditRequest { after, answered, ..sealed(1, &changes([2, -1])) });
            let mut reloaded = list.clone();
            reloaded.reload();
            assert_eq!(list.shown().quantity("milk"), 50 * batches as i64);
            assert_eq!(list.shown(), reloaded.shown());
            assert_costs(work, millis);
        }
    }
}

#[test]
fn resends_that_each_name_another_edit_make_only_so_many_copies() {
    for list_at in FORMATS {
        let (mut list, first) = chain(list_at, 40);
        let mut resend = |serial| {
            let (after, answered) = (ids([serial]), Some(Box::new(first.clone())));
            list.submit(&EditRequest { after, answered, ..sealed(1, &changes([2, -1])) }, &Token::default())
                .err()
        };
        assert_eq!(
            (2..40).find_map(|serial| Some((serial, resend(serial)?))),
            Some((17, Rejected::TooLarge))
        );
        assert_eq!(resend(2), None, "a repeat of a resend is refused");
    }
}

/// With the 0.4 s that its requests are charged, that is within what a replica lets a list take at once.
#[test]
fn an_outbox_that_names_all_its_earlier_edits_of_an_item_is_merged_in_about_a_second() {
    for list_at in FORMATS {
        let (mut list, mut total) = (list_at(1), Duration::ZERO);
        for serial in 1..=MAX_AFTER {
            let edit = Edit::Change { item: "milk", by: [-1, 2][serial as usize % 2] };
            let request = EditRequest { after: ids(1..serial), ..sealed(serial, &[edit]) };
            total += send(&mut list, &request).1;
        }
        assert_costs(total, 200..1500);
    }
}

/// East has made so many adds, and then one for a session, whose token comes with the changes.
fn adds_behind_a_cut(east: &mut Replica, earlier: usize) -> (Vec<Sent>, Token) {
    let add = Edit::Add { item: "milk", quantity: 1 };
    let mut sent = Vec::from_iter((0..earlier).map(|_| east.plain(add)));
    let request = sealed(1, &[add]);
    let (accepted, own) = east.submit(&request, &Token::default()).unwrap();
    sent.extend(own);
    (sent, east.token_of_edit(Token::default(), &request, accepted))
}

#[test]
fn an_add_has_no_decrease_judged_again_that_waits_for_a_later_one() {
    for list_at in FORMATS {
        let [mut west, mut east] = [1, 2].map(list_at);
        let (sent, token) = adds_behind_a_cut(&mut east, 10);
        (2..30).for_each(|serial| _ = west.submit(&sealed(serial, &changes([-1, -1])), &token).unwrap());
        for earlier in &sent[..10] {
            west.apply(earlier);
            assert_eq!(west.object.excess_work(), Duration::ZERO);
        }
        west.apply(&sent[10]);
        // The session has seen only its own add.
        assert_eq!(west.shown().quantity("milk"), if west.is_of_format_6 { 10 } else { 0 });
    }
}

#[test]
fn a_late_copy_of_an_erased_decrease_costs_no_pass_over_the_others() {
    for list_at in FORMATS {
        let [mut west, mut east] = [1, 2].map(list_at);
        let (sent, token) = adds_behind_a_cut(&mut east, 0);
        let copies = Vec::from_iter((2..2000).filter_map(|serial| {
            let request = sealed(serial, &[Edit::Change { item: "milk", by: -1 }]);
            west.submit(&request, &token).unwrap();
            east.submit(&request, &token).unwrap().1
        }));
        let operation = Some(Operation::Erase.encode());
        west.take(&Entry {
            delta: west.delta(),
            operation,
            is_of_format_5: true,
            is_of_format_6: west.is_of_format_6,
            ..Entry::default()
        });
        west.apply(&sent[0]);
        for copy in &copies[..10] {
            west.apply(copy);
            assert_eq!(west.object.excess_work(), Duration::ZERO);
        }
    }
}

#[test]
fn decreases_that_come_before_their_adds_are_served_one_by_one() {
    for each_sees_all in [false, true] {
        let [mut west, mut east] = [1, 2].map(Replica::list_of_format_6);
        let mut adds = Vec::from_iter((0..3000).map(|_| {
            let sent = east.plain(Edit::Add { item: "milk", quantity: 1 });
            east.everywhere = east.have.clone();
            (sent, east.read(Token::default()).unwrap())
        }));
        let last = adds[adds.len() - 1].1.clone();
        for (serial, (_, token)) in (1..).zip(&adds) {
            let request = sealed(serial, &[Edit::Change { item: "milk", by: -1 }]);
            west.submit(&request, if each_sees_all { &last } else { token }).unwrap();
        }
        // The first ends the idleness of all.
        west.apply(&adds.remove(0).0);
        for (sent, _) in &adds {
            west.apply(sent);
            assert_eq!((west.object.excess_work(), west.shown().quantity("milk")), (Duration::ZERO, 0));
        }
    }
}

#[test]
fn an_item_that_keeps_selling_out_is_not_searched_again() {
    let [mut west, mut east] = [1, 2].map(Replica::list_of_format_6);
    for serial in 1..5000 {
        let by = [2, -1, -3][serial as usize % 3];
        let (request, token) =
            (sealed(serial, &[Edit::Change { item: "milk", by }]), west.read(Token::default()));
        let copies =
            [&mut west, &mut east].map(|it| it.submit(&request, token.as_ref().unwrap()).unwrap().1.unwrap());
        for (list, copy) in [&mut east, &mut west].into_iter().zip(copies) {
            assert!(serial < 50 || list.object.excess_work().is_zero(), "edit {serial}");
            list.apply(&copy);
            list.everywhere = list.have.clone();
            assert!(serial < 50 || list.object.excess_work().is_zero(), "the second copy of edit {serial}");
        }
    }
}

/// Ann's set and her decrease are kept, since the checkout lacks her add. Bob's set may have seen that decrease alone.
#[test]
fn the_sets_of_past_rounds_cost_a_long_item_no_pass() {
    for has_lapsed in [false, true] {
        let ([mut west, mut east, mut north], set) =
            ([1, 2, 3].map(Replica::list_of_format_6), |quantity| Edit::Set { item: "milk", quantity });
        let (_, mut ann) = adds_behind_a_cut(&mut east, 0);
        carried::send(&mut west, &sealed(2, &[set(3)]), &mut ann);
        match has_lapsed {
            true => west.apply(&carried::send(&mut north, &carried::change(3, -9), &mut ann).unwrap()),
            false => _ = carried::send(&mut west, &carried::change(3, -9), &mut ann),
        }
        carried::check_out(&mut west);
        west.apply(&north.plain(set(5)));
        for nth in 0..5000 {
            west.plain(Edit::Change { item: "milk", by: [2, -1][nth % 2] });
            assert!(nth < 50 || west.object.excess_work().is_zero(), "edit {nth}");
        }
        assert_eq!(west.shown().quantity("milk"), 2505);
    }
}

fn assert_a_sum_changes_nothing(fill: impl Fn(NewList) -> Replica) {
    for mut list in FORMATS.map(fill) {
        let due = list.shown();
        (0..2).for_each(|_| _ = list.collect_in(true, 256));
        assert_eq!(list.shown(), due);
    }
}

#[test]
fn a_sum_of_thousands_of_repeated_adds_and_decreases_keeps_the_quantity() {
    assert_a_sum_changes_nothing(|list_at| {
        let [mut west, mut east] = [1, 2].map(list_at);
        for serial in 1..=3000 {
            let request = sealed(serial, &[Edit::Add { item: "milk", quantity: 2 }]);
            west.submit(&request, &Token::default()).unwrap();
            west.apply(&east.submit(&request, &Token::default()).unwrap().1.unwrap());
        }
        (0..3000).for_each(|_| _ = west.plain(Edit::Change { item: "milk", by: -1 }));
        west
    });
}

#[test]
fn so_does_one_of_100_000_decreases_of_one_large_add() {
    assert_a_sum_changes_nothing(|list_at| {
        let mut list = list_at(1);
        list.plain(Edit::Add { item: "milk", quantity: 1_000_000 });
        (0..1000).for_each(|_| _ = list.try_plain(&Edit::encode_batch(&changes([-1, -1]))).unwrap());
        list
    });
}
