//! Edits that an old disk brings back to an object which has retired their origin, and has no record of that.

use trellis_lattice::list::Edit;
use trellis_lattice::{Dot, EditRequest, Object, Origin, Point, Seen, Token, counter};

use crate::replica::{Entry, Replica, Sent, id, sealed};

const ADD: Edit = Edit::Add { item: "milk", quantity: 2 };
const REMOVE: Edit = Edit::Remove { item: "milk" };
const LOST_BY: u64 = 1000;

/// It collects the old disk's edits, retires their origin before format 6, and loses its progress. Then they come again.
fn after_the_return(old: &Replica, meanwhile: impl FnOnce(&mut Replica)) -> Replica {
    let mut live = Replica { origin: Origin(9), ..old.clone() };
    meanwhile(&mut live);
    live.collect_in(true, 256);
    let mut last_dots = live.frontier().seen;
    live.object.retire(&last_dots, false);
    last_dots.retain(|dot| live.object.seen(Point::Merged).has(dot));
    (live.have, live.origin) = (last_dots, Origin(10));
    live.object.merge(&old.delta(), &Seen::default()).unwrap();
    live
}

fn object(replica: &mut Replica) -> usize {
    let changes = replica.object.objections(LOST_BY, &|dot| dot.origin != replica.origin);
    for change in &changes {
        let dot = Dot { origin: replica.origin, number: replica.have.get(replica.origin) + 1 };
        replica.apply(&Sent { dot, author: replica.frontier(), change: change.clone() });
    }
    changes.len()
}

fn list_with(edit: Edit) -> Replica {
    let mut old = Replica::list(1);
    old.plain(edit);
    old
}

#[test]
fn a_returned_edit_is_disputed_at_every_replica_until_it_is_taken() {
    let (item, field) = (Some("milk"), "note");
    let mut of_format_4 = Replica::list(1);
    of_format_4.is_of_format_4 = true;
    of_format_4.submit(&sealed(5, &[ADD]), &Token::default()).unwrap();
    for (old, removal) in [
        (list_with(ADD), REMOVE),
        (of_format_4, REMOVE),
        (list_with(Edit::Set { item: "milk", quantity: 2 }), REMOVE),
        (list_with(Edit::Put { item, field, text: "oat" }), Edit::Unset { item, field }),
        (list_with(Edit::Put { item: None, field, text: "oat" }), Edit::Unset { item: None, field }),
    ] {
        let mut here = after_the_return(&old, |live| _ = live.plain(removal));
        let mut there = Replica { origin: Origin(11), ..here.clone() };
        let mut elsewhere = Replica { origin: Origin(12), ..here.clone() };
        assert_eq!(here.object.disputed_item(), None, "a merge cannot know");
        assert_eq!([object(&mut here), object(&mut here), object(&mut there)], [1, 0, 1]);
        let entry = here.collect_in(true, 256);
        elsewhere.take(&entry);
        for replica in [&mut here, &mut elsewhere] {
            replica.reload();
            assert!(replica.object.disputed_item().is_some());
            assert!(replica.object.is_agreed_in_doubt(&Seen::default()));
        }
        assert_eq!(here.bytes(), elsewhere.bytes());
        here.object.merge(&there.delta(), &Seen::default()).unwrap();
        here.have.join(&there.have);
        here.plain(removal);
        assert_eq!(here.object.disputed_item(), None);
        assert!(here.shown().items.is_empty() && here.shown().fields.is_empty());
    }
}

#[test]
fn each_item_of_a_returned_batch_is_disputed() {
    let (mut old, tea) = (Replica::list(1), Edit::Add { item: "tea", quantity: 1 });
    old.try_plain(&Edit::encode_batch(&[ADD, tea])).unwrap();
    let removals = [REMOVE, Edit::Remove { item: "tea" }];
    let mut list = after_the_return(&old, |live| removals.into_iter().for_each(|it| _ = live.plain(it)));
    assert_eq!(object(&mut list), 2);
    for removal in removals {
        assert!(list.object.disputed_item().is_some());
        list.plain(removal);
    }
    assert_eq!(list.object.disputed_item(), None);
}

#[test]
fn a_counter_with_a_returned_edit_is_disputed_until_0_is_added() {
    let mut old = Replica::new(counter::KIND, 1);
    old.try_plain(&counter::Edit::Add(1).encode()).unwrap();
    let mut counter = after_the_return(&old, |live| {
        let entry = live.entry();
        let operation = Some(counter::Operation::Reset.encode());
        live.take(&Entry { operation, ..entry });
    });
    assert_eq!(object(&mut counter), 1);
    assert!(counter.object.disputed_item().is_some());
    counter.try_plain(&counter::Edit::Add(0).encode()).unwrap();
    assert_eq!((counter.object.disputed_item(), object(&mut counter)), (None, 0));
}

#[test]
fn no_edit_is_objected_to_that_cannot_have_been_retired() {
    let list = after_the_return(&list_with(ADD), |live| _ = live.plain(REMOVE));
    let count = |list: &Replica, lost_by, has_ended| list.object.objections(lost_by, &|_| has_ended).len();
    assert_eq!(count(&list, LOST_BY, true), 1);
    assert_eq!(count(&list, LOST_BY, false), 0, "its origin lives");
    assert_eq!(count(&list, 1, true), 0, "it is from after the loss");

    let mut list = Replica { origin: Origin(11), ..list };
    list.plain(REMOVE);
    assert_eq!(count(&list, LOST_BY, true), 0, "it is taken already");
    let mut away = Replica::list(2);
    let late = EditRequest { id: Some(id(5, 0).made_by_a_node()), ..sealed(5, &[ADD]) };
    away.submit(&EditRequest { is_first_copy: true, ..late }, &Token::default()).unwrap();
    list.merge(&away);
    assert_eq!(count(&list, LOST_BY, true), 0, "no id as late as that was collected");

    let (mut recorded, away) = (Replica::list(2), list_with(ADD));
    recorded.plain(ADD);
    recorded.plain(REMOVE);
    recorded.collect_in(true, 256);
    recorded.object.retire(&recorded.frontier().seen, true);
    recorded.merge(&away);
    assert_eq!(count(&recorded, LOST_BY, true), 0, "the record rules its origin out");
}
