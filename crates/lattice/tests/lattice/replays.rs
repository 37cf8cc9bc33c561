//! Edits that a second writer sends again under their ids. See journal/bug-replayed-add-is-missed-by-a-set.md.

use trellis_lattice::list::{self, Edit};
use trellis_lattice::{EditName, Numbered, Rejected};

use crate::replica::{Manner, Replica, Sent};

const ADD: Edit = Edit::Add { item: "milk", quantity: 5 };
const SET: Edit = Edit::Set { item: "milk", quantity: 3 };
const REMOVE: Edit = Edit::Remove { item: "milk" };

/// With `only_seen`, and a token that covers nothing.
fn send(list: &mut Replica, edit: Edit, id: u8, writer: &str, number: u64) -> Result<Sent, Rejected> {
    let name = EditName::new(Some(&[id]), Some(Numbered::new(writer, number)));
    list.try_edit(&edit.encode(), &Manner { name, only_seen: true, ..Manner::default() })
}

fn milk(list: &Replica) -> i64 {
    list.items().get("milk").copied().unwrap_or(0)
}

#[test]
fn a_replay_does_not_count_though_the_first_copy_loses_its_id_meanwhile() {
    let mut list = Replica::new(list::KIND, 1);
    send(&mut list, ADD, 1, "first", 1).unwrap();
    let mut other = list.copy(2);
    send(&mut other, ADD, 1, "second", 1).unwrap();
    list.collect(Replica::whole_cut);
    assert_eq!(milk(&list.join(&other)), 5);
}

#[test]
fn only_a_few_writers_get_a_row_for_one_edit_and_each_only_one() {
    let mut list = Replica::new(list::KIND, 1);
    let writers = (0..40).map(|count| format!("writer {}", count / 2));
    assert_eq!(writers.filter(|writer| send(&mut list, ADD, 1, writer, 1).is_ok()).count(), 8);
    assert_eq!(milk(&list), 5);
}

#[test]
fn a_replayed_set_leaves_what_its_new_writer_added_before() {
    for is_add_late in [false, true] {
        let mut list = Replica::new(list::KIND, 1);
        send(&mut list, SET, 1, "first", 1).unwrap();
        let mut edits = [(ADD, 2, 1), (SET, 1, 2)];
        edits.rotate_left(usize::from(is_add_late));
        edits.into_iter().for_each(|(edit, id, number)| _ = send(&mut list, edit, id, "second", number));
        assert_eq!(milk(&list), 8);
    }
}

#[test]
fn a_late_remove_does_not_take_its_writers_next_add_through_a_replay() {
    let mut list = Replica::new(list::KIND, 1);
    send(&mut list, ADD, 2, "first", 2).unwrap();
    _ = send(&mut list, ADD, 2, "second", 1);
    let name = EditName::new(Some(&[1]), Some(Numbered::new("first", 1)));
    list.try_edit(&REMOVE.encode(), &Manner { name, ..Manner::default() }).unwrap();
    assert_eq!(milk(&list), 5);
}

#[test]
#[should_panic(expected = "it left the add")]
fn known_issue_a_remove_misses_a_replayed_add_that_follows_a_gap_in_its_first_writers_numbers() {
    let mut list = Replica::new(list::KIND, 1);
    send(&mut list, ADD, 2, "first", 2).unwrap();
    _ = send(&mut list, ADD, 2, "second", 1);
    send(&mut list, REMOVE, 3, "second", 2).unwrap();
    assert_eq!(milk(&list), 0, "it left the add");
}
