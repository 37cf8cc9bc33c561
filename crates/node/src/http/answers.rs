//! Answers as JSON, written straight from their protobuf bytes by the tables here. Fields and names keep one order,
//! so equal answers are equal byte for byte.

use std::io::Write;

use trellis_api::Error;

use super::transcode::Kind::{Flag, Map, Name, NestedMap, Number, Object, Signed, Text, Texts, Zigzag};
use super::transcode::{Shape, always, if_any, write_object};
use crate::door::Rendered;
use crate::errors;

const DECIDED_FIELD: u64 = 4;

/// Of this field of a `Response`.
fn shape_of(field: u64) -> Option<Shape> {
    Some(match field {
        3 => EDITED,
        DECIDED_FIELD => DECIDED,
        5 => SHOWN,
        6 => RECORDED,
        7 => COUNTER_DECIDED,
        8 => COUNTER_SHOWN,
        9 => COUNTER_RECORDED,
        10 => JOINED,
        _ => return None,
    })
}

const EDITED: Shape = &[if_any(1, "id", Text), always(2, "token", Text), if_any(3, "copies", Number)];
const JOINED: Shape = &[always(1, "token", Text)];
const RECORDED: Shape =
    &[always(1, "token", Text), if_any(2, "outcome", Object(OUTCOME)), if_any(3, "shopper", Text)];
const DECIDED: Shape = &[
    always(1, "id", Text),
    always(2, "token", Text),
    if_any(3, "outcome", Object(OUTCOME)),
    always(4, "unheard", Texts),
    if_any(5, "list", Object(LIST)),
];
const SHOWN: Shape = &[
    always(1, "token", Text),
    if_any(2, "list", Object(LIST)),
    if_any(3, "unverified", Flag),
    if_any(4, "unheard", Texts),
];
const LIST: Shape = &[
    always(1, "items", Map(&Signed)),
    always(2, "claims", Map(&Text)),
    if_any(5, "fields", Map(&Text)),
    if_any(6, "item_fields", NestedMap),
    if_any(7, "claim_ends", Map(&Signed)),
    always(3, "round", Number),
    always(4, "position", Number),
];
const RECEIPT: Shape = &[
    always(1, "items", Map(&Signed)),
    always(2, "claims", Map(&Text)),
    if_any(5, "fields", Map(&Text)),
    if_any(6, "item_fields", NestedMap),
];
const OUTCOME: Shape = &[
    always(1, "verdict", Name(verdict)),
    always(2, "position", Number),
    always(3, "round", Number),
    always(4, "stamp", Text),
    if_any(5, "holder", Text),
    if_any(6, "quantity", Signed),
    if_any(8, "quantities", Map(&Signed)),
    if_any(9, "item", Text),
    if_any(7, "receipt", Object(RECEIPT)),
];

const FED_RECEIPT: Shape =
    &[always(1, "list", Text), always(2, "shopper", Text), always(3, "outcome", Object(OUTCOME))];
const ERASED_RECEIPT: Shape = &[always(1, "list", Text), always(3, "outcome", Object(ROUND_ONLY))];
const ROUND_ONLY: Shape = &[always(3, "round", Number)];

const COUNTER_RECORDED: Shape = &[always(1, "token", Text), if_any(2, "outcome", Object(COUNTER_OUTCOME))];
const COUNTER_DECIDED: Shape = &[
    always(1, "id", Text),
    always(2, "token", Text),
    if_any(3, "outcome", Object(COUNTER_OUTCOME)),
    always(4, "unheard", Texts),
];
const COUNTER_SHOWN: Shape = &[
    always(1, "token", Text),
    if_any(2, "counter", Object(COUNTER)),
    if_any(3, "unverified", Flag),
    if_any(4, "unheard", Texts),
];
const COUNTER: Shape = &[always(1, "value", Zigzag), always(2, "position", Number)];
const COUNTER_OUTCOME: Shape = &[
    always(1, "taken", Zigzag),
    always(2, "left", Zigzag),
    always(3, "position", Number),
    always(4, "stamp", Text),
];

fn verdict(number: i32) -> String {
    let verdict = trellis_api::Verdict::try_from(number).unwrap_or_default();
    verdict.as_str_name().trim_start_matches("VERDICT_").to_lowercase()
}

pub fn is_decided(answer: &Rendered) -> bool {
    answer.as_field().0 == DECIDED_FIELD
}

pub fn write(out: &mut impl Write, answer: &Rendered) -> Result<(), Error> {
    let (field, message) = answer.as_field();
    shape_of(field).and_then(|shape| write_object(out, shape, message)).ok_or_else(errors::unknown)
}

/// Of a `FedReceipt`.
pub fn write_receipt(out: &mut impl Write, message: &[u8]) -> Result<(), Error> {
    #[derive(prost::Message)]
    struct Buyer {
        #[prost(string, optional, tag = "2")]
        shopper: Option<String>,
    }
    let Buyer { shopper } = prost::Message::decode(message).map_err(|_| errors::unknown())?;
    write_object(out, if shopper.is_some() { FED_RECEIPT } else { ERASED_RECEIPT }, message)
        .ok_or_else(errors::unknown)
}

/// What [`write`] would write, so that a long answer is allocated once, and can be refused before.
pub fn length(answer: &Rendered) -> Result<usize, Error> {
    struct Counter(usize);
    impl Write for Counter {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }
    let mut counter = Counter(0);
    write(&mut counter, answer).map(|()| counter.0)
}

pub fn error(error: &Error) -> String {
    let mut fields = serde_json::json!({"code": error.code().name(), "message": error.message});
    if !error.id.is_empty() {
        fields["id"] = error.id.as_str().into();
    }
    if !error.token.is_empty() {
        fields["token"] = error.token.as_str().into();
    }
    if error.unix_millis != 0 {
        fields["unix_millis"] = error.unix_millis.into();
    }
    format!(r#"{{"error":{fields}}}"#)
}

#[cfg(test)]
mod tests {
    use proptest::collection::btree_map;
    use proptest::prelude::*;
    use prost::Message;
    use serde_json::{Value, json};
    use trellis_api::{Counter, Item, ItemField, List, Shown};

    use super::*;

    fn json_of(shape: Shape, message: impl Message) -> Value {
        let mut text = Vec::new();
        write_object(&mut text, shape, &message.encode_to_vec()).unwrap();
        serde_json::from_slice(&text).unwrap()
    }

    proptest! {
        #[test]
        fn any_text_and_number_comes_out_as_it_went_in(
            items in btree_map("(?s).{0,40}", any::<i64>(), 0..5),
            notes in btree_map("(?s).{0,4}", btree_map("(?s).{0,4}", "(?s).{0,4}", 1..3), 1..4),
            round: u64,
            value: i64,
        ) {
            let item_fields = notes.iter().flat_map(|(item, fields)| {
                fields.clone().into_iter().map(|(name, text)| ItemField { item: item.clone(), name, text })
            });
            let list = List {
                items: items.clone().into_iter().map(|(name, quantity)| Item { name, quantity }).collect(),
                item_fields: item_fields.collect(),
                round,
                ..Default::default()
            };
            let unheard = vec!["east".into(), "west".into()];
            let shown = Shown { list: Some(list), unverified: true, unheard, ..Default::default() };
            let list = json!({"items": items, "claims": {}, "item_fields": notes, "round": round, "position": 0});
            let expected = json!({"token": "", "list": list, "unverified": true, "unheard": ["east", "west"]});
            prop_assert_eq!(json_of(SHOWN, shown), expected);
            prop_assert_eq!(json_of(COUNTER, Counter { value, position: 1 }), json!({"value": value, "position": 1}));
        }

        #[test]
        fn any_bytes_give_json_or_nothing(bytes in prop::collection::vec(0..60u8, 0..12)) {
            let mut text = Vec::new();
            let written = write_object(&mut text, DECIDED, &bytes);
            prop_assert!(written.is_none() || serde_json::from_slice::<Value>(&text).is_ok());
        }
    }
}
