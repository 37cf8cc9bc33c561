//! The dearest requests that the API accepts. Each takes a few passes over its item at most, and says what it took.

use std::time::Duration;

use trellis_lattice::list::{Edit, MAX_BATCH, Operation};
use trellis_lattice::{EditRequest, Object, Rejected, RequestId, Token};

use crate::replica::{Entry, Replica, Sent, id, sealed};

const MAX_AFTER: u64 = 1000;

fn changes(amounts: [i64; 2]) -> Vec<Edit<'static>> {
    amounts.repeat(MAX_BATCH / 2).into_iter().map(|by| Edit::Change { item: "milk", by }).collect()
}

fn ids(serials: impl IntoIterator<Item = u64>) -> Vec<RequestId> {
    serials.into_iter().map(|it| id(it, it)).collect()
}

/// Gives the answer's token, and what merging the edit is charged.
fn send(list: &mut Replica, request: &EditRequest) -> (Token, Duration) {
    let (accepted, _) = list.submit(request, &Token::default()).unwrap();
    let work = list.object.excess_work();
    (list.token_of_edit(Token::default(), request, accepted), work)
}

/// Full batches on one item, of which each follows the one before. Also gives the first one's answer.
fn chain(batches: u64) -> (Replica, Token) {
    let mut list = Replica::list(1);
    (0..3000).for_each(|nth| _ = list.plain(Edit::Add { item: &format!("jar {nth}"), quantity: 1 }));
    let answers = Vec::from_iter((1..=batches).map(|serial| {
        let after = ids((serial > 1).then_some(serial - 1));
        let (token, work) = send(&mut list, &EditRequest { after, ..sealed(serial, &changes([2, -1])) });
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
    let (mut list, _) = chain(MAX_AFTER);
    let fields = Vec::from_iter((0..MAX_BATCH).map(|it| it.to_string()));
    let puts = Vec::from_iter(fields.iter().map(|field| Edit::Put { item: Some("milk"), field, text: "" }));
    for (serial, edits) in (2000..).zip([changes([2, -1]), changes([-1, -1]), puts]) {
        let request = EditRequest { after: ids(1..=MAX_AFTER), ..sealed(serial, &edits) };
        assert_costs(send(&mut list, &request).1, 20..200);
    }
}

#[test]
fn decreases_that_name_a_thousand_batches_of_decreases_look_for_an_increase_in_each_once() {
    let mut list = Replica::list(1);
    (1..=MAX_AFTER).for_each(|serial| _ = send(&mut list, &sealed(serial, &changes([-1, -1]))));
    let request = EditRequest { after: ids(1..=MAX_AFTER), ..sealed(2000, &changes([-1, -1])) };
    assert_costs(send(&mut list, &request).1, 20..200);
}

#[test]
fn a_resend_that_closes_a_ring_moves_each_row_once_and_is_charged_for_it() {
    for (batches, millis) in [(4, 0..1), (200, 20..200), (1000, 100..1000)] {
        let (mut list, first) = chain(batches);
        let (after, answered) = (ids([batches]), Some(Box::new(first)));
        let (_, work) = send(&mut list, &EditRequest { after, answered, ..sealed(1, &changes([2, -1])) });
        let mut reloaded = list.clone();
        reloaded.reload();
        assert_eq!(list.shown().quantity("milk"), 50 * batches as i64);
        assert_eq!(list.shown(), reloaded.shown());
        assert_costs(work, millis);
    }
}

#[test]
fn resends_that_each_name_another_edit_make_only_so_many_copies() {
    let (mut list, first) = chain(40);
    let mut resend = |serial| {
        let (after, answered) = (ids([serial]), Some(Box::new(first.clone())));
        list.submit(&EditRequest { after, answered, ..sealed(1, &changes([2, -1])) }, &Token::default()).err()
    };
    assert_eq!((2..40).find_map(|serial| Some((serial, resend(serial)?))), Some((17, Rejected::TooLarge)));
    assert_eq!(resend(2), None, "a repeat of a resend is refused");
}

/// With the 0.4 s that its requests are charged, that is within what a replica lets a list take at once.
#[test]
fn an_outbox_that_names_all_its_earlier_edits_of_an_item_is_merged_in_about_a_second() {
    let (mut list, mut total) = (Replica::list(1), Duration::ZERO);
    for serial in 1..=MAX_AFTER {
        let edit = Edit::Change { item: "milk", by: [-1, 2][serial as usize % 2] };
        let request = EditRequest { after: ids(1..serial), ..sealed(serial, &[edit]) };
        total += send(&mut list, &request).1;
    }
    assert_costs(total, 200..1500);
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
    let [mut west, mut east] = [1, 2].map(Replica::list);
    let (sent, token) = adds_behind_a_cut(&mut east, 10);
    (2..30).for_each(|serial| _ = west.submit(&sealed(serial, &changes([-1, -1])), &token).unwrap());
    for earlier in &sent[..10] {
        west.apply(earlier);
        assert_eq!(west.object.excess_work(), Duration::ZERO);
    }
    west.apply(&sent[10]);
    assert_eq!(west.shown().quantity("milk"), 0);
}

#[test]
fn a_late_copy_of_an_erased_decrease_costs_no_pass_over_the_others() {
    let [mut west, mut east] = [1, 2].map(Replica::list);
    let (sent, token) = adds_behind_a_cut(&mut east, 0);
    let copies = Vec::from_iter((2..2000).filter_map(|serial| {
        let request = sealed(serial, &[Edit::Change { item: "milk", by: -1 }]);
        west.submit(&request, &token).unwrap();
        east.submit(&request, &token).unwrap().1
    }));
    let operation = Some(Operation::Erase.encode());
    west.take(&Entry { delta: west.delta(), operation, is_of_format_5: true, ..Entry::default() });
    west.apply(&sent[0]);
    for copy in &copies[..10] {
        west.apply(copy);
        assert_eq!(west.object.excess_work(), Duration::ZERO);
    }
}
