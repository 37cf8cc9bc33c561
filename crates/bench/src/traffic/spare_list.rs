//! Decoding one list after another into the same memory. The ledger then checks it like any other.

use prost::Message;
use prost::encoding::{DecodeContext, decode_key, message};
use trellis_api::{Item, List};

const ITEMS_FIELD: u32 = 1;

#[derive(Default)]
pub struct SpareList {
    list: List,
    items: Vec<Item>,
}

impl SpareList {
    /// `None` if the bytes are no list.
    pub fn decode(&mut self, mut bytes: &[u8]) -> Option<List> {
        let mut list = std::mem::take(&mut self.list);
        while !bytes.is_empty() {
            let (field, wire_type) = decode_key(&mut bytes).ok()?;
            if field != ITEMS_FIELD {
                list.merge_field(field, wire_type, &mut bytes, DecodeContext::default()).ok()?;
                continue;
            }
            let mut item = self.items.pop().unwrap_or_default();
            item.clear();
            if let Some((name, quantity, rest)) = usual_item(bytes).filter(|_| wire_type as u8 == 2) {
                item.name.push_str(name);
                (item.quantity, bytes) = (quantity, rest);
            } else {
                message::merge(wire_type, &mut item, &mut bytes, DecodeContext::default()).ok()?;
            }
            list.items.push(item);
        }
        Some(list)
    }

    pub fn take_back(&mut self, mut list: List) {
        self.items.append(&mut list.items);
        list.clear();
        self.list = list;
    }
}

/// One with a short name and a small quantity, and what follows it.
fn usual_item(bytes: &[u8]) -> Option<(&str, i64, &[u8])> {
    let (&[length @ ..0x80, 0x0a, name_length], rest) = bytes.split_first_chunk()? else { return None };
    let (name, [0x10, quantity @ ..0x80, rest @ ..]) = rest.split_at_checked(name_length.into())? else {
        return None;
    };
    (usize::from(length) == name.len() + 4).then_some((str::from_utf8(name).ok()?, (*quantity).into(), rest))
}

#[test]
fn it_decodes_as_prost_does_whichever_bit_is_wrong() {
    let item = |name: &str, quantity| Item { name: name.into(), quantity };
    let items =
        vec![item("milk", 2), item("é", 300), item("", 0), item(&"x".repeat(130), -1), item("tea", 9)];
    let claims = vec![trellis_api::Claim { item: "milk".into(), shopper: "ann".into() }];
    let right = List { items, claims, round: 3, position: 4, ..List::default() }.encode_to_vec();
    let mut spare = SpareList::default();
    for bit in 0..=8 * right.len() {
        let mut bytes = right.clone();
        bytes.get_mut(bit / 8).into_iter().for_each(|byte| *byte ^= 1 << (bit % 8));
        let decoded = spare.decode(&bytes);
        assert_eq!(decoded, List::decode(&bytes[..]).ok(), "bit {bit}");
        decoded.into_iter().for_each(|list| spare.take_back(list));
    }
}
