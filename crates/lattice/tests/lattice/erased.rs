//! Copies of erased edits that come after the last mask has gone. No collection had waited for their disk.

use trellis_lattice::list::{Edit, Operation};
use trellis_lattice::{Cut, EditRequest, Object, Token, Writer};

use crate::carried::{entry_of, send};
use crate::replica::{Entry, FORMATS, NewList, Replica, id, sealed};

const PUT: Edit = Edit::Put { item: Some("milk"), field: "note", text: "secret" };
const REMOVE: Edit = Edit::Remove { item: "milk" };

fn has_text(list: &Replica) -> bool {
    [&b"milk"[..], b"note", b"secret"]
        .iter()
        .any(|text| list.bytes().windows(text.len()).any(|it| it == *text))
}

fn request(serial: u64, edit: Edit, writer: Option<Writer>) -> EditRequest {
    EditRequest { id: Some(id(1000, serial)), writer, ..sealed(0, &[edit]) }
}

/// Takes the requests of one session.
fn list_with(new_list: NewList, origin: u64, requests: &[EditRequest]) -> Replica {
    let (mut list, mut token) = (new_list(origin), Token::default());
    requests.iter().for_each(|request| _ = send(&mut list, request, &mut token));
    list
}

fn collect_on(day: u32, list: &mut Replica) {
    let (seen, unsummed) = (list.have.clone(), Some(256));
    let cut = Cut { seen, ids_before: u64::MAX, unsummed, days: (day, day), ..Cut::default() };
    list.take(&Entry { cut: Some(cut), ..list.entry() });
}

fn erase_and_collect(days: &[u32], list: &mut Replica) {
    list.take(&entry_of(list, Operation::Erase));
    days.iter().for_each(|day| collect_on(*day, list));
    assert!(!list.object.is_erasing() && !has_text(list));
}

/// A list that says it is erasing is collected at once, and its store is purged. Otherwise a few rows may stay for good.
#[test]
fn a_late_copy_that_cannot_count_loses_its_text() {
    let (writer, unset) = (Some(Writer(7)), Edit::Unset { item: Some("milk"), field: "note" });
    let cases = [(&[PUT][..], writer), (&[REMOVE], None), (&[unset], None), (&[PUT, REMOVE], None)];
    for (new_list, (edits, writer)) in FORMATS.into_iter().flat_map(|it| cases.map(|case| (it, case))) {
        let requests =
            Vec::from_iter(edits.iter().zip(1..).map(|(edit, serial)| request(serial, *edit, writer)));
        let [mut cluster, returned] = [1, 2].map(|origin| list_with(new_list, origin, &requests));
        erase_and_collect(&[0], &mut cluster);
        cluster.merge(&returned);
        for _ in 0..2 {
            assert!(cluster.object.is_erasing() && cluster.object.has_much_garbage(), "{edits:?}");
            cluster.reload();
        }
        collect_on(0, &mut cluster);
        assert!(!has_text(&cluster) && !cluster.object.is_erasing(), "{edits:?}");
    }
}

#[test]
fn it_needs_no_collection_for_that_from_format_7_on() {
    for (edits, writer) in [(&[PUT][..], Some(Writer(7))), (&[REMOVE], None), (&[PUT, REMOVE], None)] {
        let requests =
            Vec::from_iter(edits.iter().zip(1..).map(|(edit, serial)| request(serial, *edit, writer)));
        let [mut cluster, returned] = [1, 2].map(|it| list_with(Replica::list_of_format_7, it, &requests));
        erase_and_collect(&[0], &mut cluster);
        let mut peer = cluster.clone();
        cluster.plain(Edit::Add { item: "tea", quantity: 2 });
        cluster.merge(&returned);
        let entry = Entry { masks_late_copies: true, ..cluster.entry() };
        for list in [&mut cluster, &mut peer] {
            list.take(&entry);
            list.reload();
            assert!(!has_text(list) && list.shown().quantity("tea") == 2, "{edits:?}");
        }
        assert_eq!(cluster.bytes(), peer.bytes());
        collect_on(0, &mut cluster);
        assert!(!cluster.object.is_erasing(), "{edits:?}");
    }
}

#[test]
fn an_old_disk_that_has_the_erased_copy_itself_brings_nothing_back() {
    for new_list in FORMATS {
        let mut cluster = list_with(new_list, 1, &[request(1, PUT, None)]);
        let old = cluster.clone();
        erase_and_collect(&[0], &mut cluster);
        cluster.merge(&old);
        assert!(!has_text(&cluster));
    }
}

/// To drop its text could lose an acknowledged edit. So no read shows it, and it stays until the item is removed.
#[test]
fn limit_the_copy_of_an_erased_put_on_a_given_up_disk_looks_like_a_put_that_only_it_has() {
    let [repeat, only_copy] = [1, 2].map(|serial| {
        let mut cluster = list_with(Replica::list_of_format_6, 1, &[request(serial, PUT, None)]);
        let returned = list_with(Replica::list_of_format_6, 2, &[request(1, PUT, None)]);
        erase_and_collect(&[0, 40], &mut cluster);
        let before_the_return = cluster.bytes();
        cluster.merge(&returned);
        collect_on(40, &mut cluster);
        assert!(has_text(&cluster));
        assert_eq!(cluster.object.disputed_item(), Some("milk".into()));
        cluster.plain(REMOVE);
        erase_and_collect(&[40], &mut cluster);
        before_the_return
    });
    assert_eq!(repeat, only_copy);
}
