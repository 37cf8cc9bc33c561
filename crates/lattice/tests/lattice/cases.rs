//! What users are promised, one small story each.

use trellis_lattice::list::{self, Edit, Operation, Outcome, Verdict};
use trellis_lattice::{EditBytes, MAX_AMOUNT, Object, Point, Rejected, counter, register};

use crate::replica::{Manner, Replica, items_of};

fn add(quantity: i64) -> EditBytes {
    Edit::Add { item: "milk", quantity }.encode()
}

fn change(by: i64) -> EditBytes {
    Edit::Change { item: "milk", by }.encode()
}

fn set(quantity: i64) -> EditBytes {
    Edit::Set { item: "milk", quantity }.encode()
}

fn remove() -> EditBytes {
    Edit::Remove { item: "milk" }.encode()
}

fn milk(replica: &Replica) -> Option<i64> {
    replica.items().get("milk").copied()
}

fn with_milk(quantity: i64) -> Replica {
    let mut replica = Replica::new(list::KIND, 9);
    replica.edit(&add(quantity));
    replica
}

/// Each edit is made at a replica of its own, and reaches the others by itself or in a delta.
fn concurrently(start: &Replica, edits: &[EditBytes]) -> Option<i64> {
    let mut replicas: Vec<_> = (1..=edits.len()).map(|origin| start.copy(origin as u64)).collect();
    let sent: Vec<_> = replicas.iter_mut().zip(edits).map(|(replica, edit)| replica.edit(edit)).collect();
    let (mut by_edits, mut by_deltas) = (start.clone(), start.clone());
    sent.iter().for_each(|sent| by_edits.receive(sent));
    replicas.iter().rev().for_each(|replica| by_deltas.merge(replica));
    assert_eq!(by_edits.bytes(), by_deltas.bytes());
    milk(&by_edits)
}

/// Returns the next round, after checking that the receipt has the five.
fn five_bought_during(edit: &[u8]) -> Replica {
    let mut buyer = with_milk(5);
    let mut editor = buyer.copy(1);
    let (delta, checkout) = (buyer.delta(), Operation::Checkout { shopper: "ann", round: 0 }.encode());
    let sent = editor.edit(edit);
    let outcome = buyer.take(&delta, &checkout);
    assert_eq!(editor.take(&delta, &checkout), outcome);
    assert_eq!(items_of(Outcome::decode(&outcome).unwrap().receipt.unwrap())["milk"], 5);
    buyer.receive(&sent);
    assert_eq!(buyer.bytes(), editor.bytes());
    buyer
}

#[test]
fn concurrent_adds_add_up() {
    assert_eq!(concurrently(&Replica::new(list::KIND, 9), &[add(1), add(2)]), Some(3));
}

#[test]
fn a_removal_takes_only_what_it_saw() {
    assert_eq!(concurrently(&with_milk(5), &[remove(), change(1)]), Some(1));
}

#[test]
fn the_largest_of_concurrent_sets_counts() {
    assert_eq!(concurrently(&with_milk(1), &[set(3), set(5), change(1)]), Some(6));
}

#[test]
fn a_change_during_a_checkout_is_in_the_next_round() {
    assert_eq!(milk(&five_bought_during(&change(1))), Some(1));
}

#[test]
fn a_late_decrease_does_not_swallow_the_next_add() {
    let mut next = five_bought_during(&change(-1));
    assert_eq!(milk(&next), None);
    next.edit(&add(1));
    assert_eq!(milk(&next), Some(1));
}

#[test]
fn a_removal_during_a_checkout_changes_nothing() {
    assert_eq!(milk(&five_bought_during(&remove())), None);
}

#[test]
fn a_session_removes_what_it_added_at_a_replica_that_is_cut_off() {
    let (cut_off, mut other) = (with_milk(1), Replica::new(list::KIND, 1));
    other.try_edit(&remove(), &Manner { token: cut_off.token(), ..Manner::under(7) }).unwrap();
    other.settle();
    other.merge(&cut_off);
    assert_eq!(milk(&other), None);
    other.collect(Replica::whole_cut);
    assert!(!other.bytes().windows(4).any(|bytes| bytes == b"milk"), "the removal left something behind");
}

#[test]
fn no_edit_ends_a_claim() {
    let mut replica = with_milk(1);
    let won = replica.order(&Operation::Claim { item: "milk", shopper: "ann" }.encode());
    assert_eq!(Outcome::decode(&won).unwrap().verdict, Verdict::Won);
    replica.edit(&remove());
    replica.edit(&add(1));
    let lost = replica.order(&Operation::Claim { item: "milk", shopper: "bob" }.encode());
    let lost = Outcome::decode(&lost).unwrap();
    assert_eq!((lost.verdict, lost.holder), (Verdict::Lost, Some("ann")));
}

#[test]
fn two_copies_of_an_edit_count_once() {
    let (mut first, mut second) = (Replica::new(list::KIND, 1), Replica::new(list::KIND, 2));
    first.try_edit(&add(2), &Manner::under(7)).unwrap();
    second.try_edit(&add(2), &Manner::under(7)).unwrap();
    first.merge(&second);
    assert_eq!(milk(&first), Some(2));
}

#[test]
fn edits_out_of_bounds_are_rejected() {
    let long = "x".repeat(list::MAX_NAME + 1);
    let names = ["", &long].map(|item| Edit::Remove { item }.encode());
    for edit in [add(0), set(0), add(MAX_AMOUNT + 1), change(-MAX_AMOUNT - 1)].iter().chain(&names) {
        assert_eq!(with_milk(1).try_edit(edit, &Manner::under(7)).unwrap_err(), Rejected::Malformed);
    }
}

#[test]
fn a_counter_gives_no_more_than_it_sees_and_keeps_what_a_reset_did_not_see() {
    let outcome = |bytes: Vec<u8>| counter::Outcome::decode(&bytes).map(|it| (it.taken, it.left)).unwrap();
    let mut stock = Replica::new(counter::KIND, 1);
    stock.edit(&counter::Edit::Add(5).encode());
    let late = stock.copy(2).edit(&counter::Edit::Add(4).encode());
    assert_eq!(outcome(stock.order(&counter::Operation::Take(3).encode())), (3, 2));
    assert_eq!(outcome(stock.order(&counter::Operation::Take(u64::MAX).encode())), (2, 0));
    stock.edit(&counter::Edit::Add(-1).encode());
    assert_eq!(outcome(stock.order(&counter::Operation::Take(1).encode())), (0, -1));
    assert_eq!(outcome(stock.order(&counter::Operation::Reset.encode())), (-1, 0));
    stock.receive(&late);
    assert_eq!(counter::View::decode(&stock.view(Point::Merged)).unwrap().value, 4);
}

#[test]
fn a_register_stores_only_on_the_version_expected() {
    let mut map = Replica::new(register::KIND, 1);
    let mut store = |expected, value| {
        register::Outcome::decode(&map.order(&register::Operation { expected, value }.encode())).unwrap()
    };
    assert_eq!(store(0, b"first"), register::Outcome { stored: true, version: 1 });
    assert_eq!(store(0, b"rival"), register::Outcome { stored: false, version: 1 });
    assert_eq!(
        register::View::decode(&map.view(Point::Merged)),
        Ok(register::View { version: 1, value: b"first" })
    );
}

#[test]
fn a_delta_from_a_later_agreed_is_refused() {
    let mut ahead = with_milk(1);
    let mut behind = ahead.copy(1);
    ahead.settle();
    assert!(behind.object.merge(&ahead.delta(), &behind.retired).is_err());
}

#[test]
fn an_unknown_type_refuses_everything() {
    let mut unknown = Replica::new('?', 1);
    assert!(unknown.try_edit(&add(1), &Manner::under(7)).is_err());
    assert!(unknown.object.step(1, &[0], &mut Vec::new()).is_err());
    unknown.reload();
}
