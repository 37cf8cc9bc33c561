//! Puts that have not seen each other.

use trellis_lattice::list::{self, Edit};
use trellis_lattice::{EditRequest, Object, Rejected, Token, Writer};

use crate::replica::{Replica, sealed};

fn put(serial: u64, text: &str) -> EditRequest {
    sealed(serial, &[Edit::Put { item: Some("milk"), field: "note", text }])
}

fn prompt(request: EditRequest) -> EditRequest {
    EditRequest { only_seen: false, ..request }
}

fn send(list: &mut Replica, request: &EditRequest) -> Result<(), Rejected> {
    list.submit(request, &Token::default()).map(drop)
}

fn note(list: &Replica) -> String {
    list.shown().text("milk", "note").unwrap().into()
}

#[test]
fn a_repeat_at_a_replica_that_lags_changes_no_field() {
    for (bobs, anns) in [(1, 2), (2, 1)] {
        let [mut west, mut east] = [1, 2].map(Replica::list_of_format_7);
        west.plain(Edit::Add { item: "milk", quantity: 1 });
        [put(bobs, "Bob's"), put(anns, "Ann's")].iter().for_each(|it| send(&mut west, it).unwrap());
        let before = note(&west);
        send(&mut east, &put(anns, "Ann's")).unwrap();
        west.merge(&east);
        assert_eq!(note(&west), before);
    }
}

#[test]
fn a_caller_without_tokens_rewrites_a_field_by_ids_or_by_numbers() {
    let numbered =
        |number, text: &str| EditRequest { id: None, writer: Some(Writer(1)), number, ..put(0, text) };
    for request in [put as fn(u64, &str) -> EditRequest, numbered] {
        let mut list = Replica::list_of_format_6(1);
        for serial in 1..200 {
            list.is_of_format_7 = serial > 50;
            send(&mut list, &prompt(request(serial, &serial.to_string()))).unwrap();
            assert_eq!(note(&list), serial.to_string());
            if serial % 70 == 0 {
                list.collect_in(true, 256);
                list.reload();
            }
        }
    }
}

#[test]
fn a_put_that_would_be_hidden_gets_a_token_with_which_it_shows() {
    for earlier in [1, 100] {
        let mut list = Replica::list_of_format_7(1);
        (0..earlier).for_each(|nth| send(&mut list, &put(1000 + nth, "later")).unwrap());
        assert_eq!(send(&mut list, &prompt(put(5, "earlier"))), Err(Rejected::StaleToken));
        let token = list.fresh_token(Token::default(), &put(5, "earlier"));
        list.submit(&put(5, "earlier"), &token).unwrap();
        assert_eq!(note(&list), "earlier");
    }
}

#[test]
fn hidden_puts_keep_no_item_out_and_a_fresh_token_takes_them() {
    let (mut list, text) = (Replica::list_of_format_7(1), ".".repeat(list::MAX_TEXT));
    let refused = (1..5000).find(|serial| send(&mut list, &prompt(put(*serial, &text))).is_err()).unwrap();
    assert!(refused > 4000 && list.object.heap_bytes() < 2 * list::MAX_ITEM_BYTES);
    let last = put(refused, &text);
    assert_eq!(send(&mut list, &prompt(last.clone())), Err(Rejected::StaleToken));
    assert_eq!(send(&mut list, &last), Err(Rejected::TokenTooOld));

    let new_field = |nth: u64| Edit::Put { item: None, field: &nth.to_string(), text: &text }.encode();
    let mut filled = list.clone();
    let taken = (0..5000).find(|nth| filled.try_plain(&new_field(*nth)).is_err()).unwrap();
    assert!((4000..4096).contains(&taken), "{taken} fields show");

    let token = list.fresh_token(Token::default(), &last);
    list.submit(&last, &token).unwrap();
    assert_eq!(send(&mut list, &prompt(put(refused + 1, &text))), Ok(()));
}
