//! An outbox sends all its edits under one token, and names its earlier ones. Collections come between them.

use trellis_lattice::list::Edit;
use trellis_lattice::{Cut, EditRequest, Token, Writer};

use crate::carried::change;
use crate::replica::{Entry, Replica, id};

fn collect(list: &mut Replica, ids_before: u64) {
    let (seen, turn) = (list.have.clone(), list.turn);
    let cut = Cut { seen, turn, ids_before, unsummed: Some(256), ..Cut::default() };
    list.take(&Entry { cut: Some(cut), ..list.entry() });
}

fn of_a_writer(serial: u64, by: i64) -> EditRequest {
    EditRequest { writer: Some(Writer(1)), ..change(serial, by) }
}

#[test]
fn a_long_flush_is_taken_whole_and_summed_once_it_is_old() {
    let mostly_adds = [vec![1; 599], vec![-100]].concat();
    for amounts in [vec![-1], vec![3, -1], mostly_adds] {
        let mut list = Replica::list_of_format_6(1);
        list.plain(Edit::Add { item: "milk", quantity: 5000 });
        let token = list.read(Token::default()).unwrap();
        list.plain(Edit::Add { item: "milk", quantity: 7 });
        let amounts = || amounts.iter().cycle().take(700);
        for (serial, by) in (1..).zip(amounts()) {
            let after = (1..serial).map(|it| id(it, it)).collect();
            let taken = list.submit(&EditRequest { after, ..of_a_writer(serial, *by) }, &token);
            assert_eq!(taken.err(), None, "edit {serial}");
            (serial % 90 == 0).then(|| collect(&mut list, 0));
        }
        (0..2).for_each(|_| collect(&mut list, u64::MAX));
        assert_eq!(list.shown().quantity("milk"), 5007 + amounts().sum::<i64>());
        assert!(list.submit(&of_a_writer(999, -1), &token).is_err(), "it is never summed");
    }
}

#[test]
fn writers_that_never_rest_do_not_keep_an_item_from_being_summed() {
    let mut list = Replica::list_of_format_6(1);
    list.plain(Edit::Add { item: "milk", quantity: 1 });
    let token = list.read(Token::default()).unwrap();
    (1..=2048).for_each(|serial| _ = list.submit(&of_a_writer(serial, 1), &token).unwrap());
    (0..2).for_each(|_| collect(&mut list, 0));
    assert!(list.submit(&of_a_writer(9999, -1), &token).is_err());
    assert_eq!(list.shown().quantity("milk"), 2049);
}
