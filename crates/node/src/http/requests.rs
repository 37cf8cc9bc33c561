//! The JSON bodies of the HTTP API, as the requests that gRPC would have carried.
//!
//! Only their shape is judged here. What the values may be is the same for both, in `call`.

use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use trellis_api::request::Call;
use trellis_api::{
    AddRequest, BatchEdit, BatchRequest, ChangeRequest, CheckoutRequest, ClaimRequest, CounterAddRequest,
    CounterJoinRequest, CounterResetRequest, CounterTakeRequest, Error, Expected, Item, JoinRequest,
    KeepRequest, Op, PutRequest, ReleaseRequest, RemoveRequest, SetRequest, UnsetRequest,
};

use crate::call;
use crate::errors::invalid;

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Sync {
    #[default]
    Reachable,
    // Gains every acknowledged edit of every replica, or else a refusal; its wait was not measured. Not the default,
    // since one absent region then stops every such claim. Ask for it where a missed edit is worse than a refusal.
    // See journal/protocol.md and journal/succession.md.
    All,
    // Gains time: a claim's p50 was 98 to 148 ms by region, against 127 to 159, and its p99 160 against 163. Not the
    // default, since it can miss other shoppers' latest edits. Ask for it where those do not matter. See
    // journal/one-round-trip.md.
    Session,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EditInBatch {
    op: String,
    item: Option<String>,
    quantity: Option<i64>,
    by: Option<i64>,
    field: Option<String>,
    text: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Tokens {
    token: String,
}

/// A `null` that stands for a failed read must not buy without a condition. A repeated name is kept, to be refused.
fn expected<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Expected>, D::Error> {
    struct Items;
    impl<'de> Visitor<'de> for Items {
        type Value = Vec<Item>;

        fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
            out.write_str("the list's `items` as `expect`, or no `expect` at all")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Vec<Item>, A::Error> {
            let entries = std::iter::from_fn(|| map.next_entry().transpose());
            entries.map(|entry| entry.map(|(name, quantity)| Item { name, quantity })).collect()
        }
    }
    from.deserialize_map(Items).map(|items| Some(Expected { items }))
}

/// Reads a body with an optional `id` and `token`, the given fields and no others, into local variables.
macro_rules! read_body {
    ($body:expr => $id:ident, $token:ident, $($(#[$how:meta])? $field:ident: $type:ty),*) => {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Body {
            $id: Option<String>,
            $token: Option<String>,
            $($(#[$how])? $field: $type),*
        }
        let Body { $id, $token, $($field),* } = parse($body)?;
        let ($id, $token) = ($id.unwrap_or_default(), $token.unwrap_or_default());
    };
}

/// Reads the request of an edit: the fields that all edits have, the given ones, and no others.
macro_rules! read_edit {
    ($body:expr => $request:ident, $list:ident, $($field:ident: $type:ty $(= $convert:expr)?),*) => {{
        read_body!(
            $body => id, token, writer: Option<String>, number: Option<u64>, only_seen: Option<bool>,
            after: Option<Vec<String>>, await_after: Option<bool>, answered: Option<String>, copies: Option<u32>,
            $($field: $type),*
        );
        // `writer` makes an edit count once for 30 days, not a minute; no other gain was measured. Off, since the list
        // must remember each writer. Send it from a device that goes offline. See journal/late-copies-and-gaps.md.
        let (writer, number) = numbered(writer, number)?;
        // `only_seen` saves the round trip of a `stale_token`. Off, since with an old token the edit then takes less
        // than its sender expects. Send it with a repeat, and with an edit that waited offline. See
        // journal/bugs/late-first-copy.md.
        let only_seen = only_seen.unwrap_or(false);
        // `await_after` gets an edit past an earlier one that no node takes. Off, since `behind` is what tells a client to
        // send that one, and the list keeps the name for a month. Send it after such a refusal. See journal/await-after.md.
        let await_after = await_after.unwrap_or(false);
        let (after, answered) = (after.unwrap_or_default(), answered.unwrap_or_default());
        // `copies: 2` lets an edit outlive its region's disk. Off, since it waits a round trip to the nearest region, and
        // costs a read there. Ask for it where losing an edit matters more than that wait. See journal/two-copies.md.
        $($(let $field = $convert;)?)*
        $request { $list, id, token, writer, number, only_seen, after, await_after, answered, copies, $($field),* }
    }};
}

/// The request of `POST /v1/lists/{list}/{verb}`.
pub fn request(list: String, verb: &str, body: &[u8]) -> Result<Call, Error> {
    Ok(match verb {
        "add" => Call::Add(read_edit!(body => AddRequest, list, item: String, quantity: Option<i64>)),
        "change" => Call::Change(read_edit!(body => ChangeRequest, list, item: String, by: i64)),
        "set" => Call::Set(read_edit!(body => SetRequest, list, item: String, quantity: i64)),
        "remove" => Call::Remove(read_edit!(body => RemoveRequest, list, item: String)),
        "put" => {
            Call::Put(read_edit!(body => PutRequest, list, item: Option<String>, field: String, text: String))
        }
        "unset" => Call::Unset(read_edit!(body => UnsetRequest, list, item: Option<String>, field: String)),
        "batch" => {
            Call::Batch(read_edit!(body => BatchRequest, list, edits: Vec<Box<RawValue>> = batch(&edits)?))
        }
        "claim" | "keep" => {
            read_body!(
                body => id, token, item: Option<String>, items: Option<Vec<String>>, shopper: String,
                for_s: Option<u32>, sync: Option<Sync>, brief: Option<bool>
            );
            let (item, items) = match (item, items) {
                (Some(item), None) => (item, Vec::new()),
                (None, Some(items)) if !items.is_empty() => (String::new(), items),
                _ => return Err(call::item_or_items()),
            };
            let (sync, brief) = manner(sync, brief);
            match verb {
                "claim" => {
                    Call::Claim(ClaimRequest { list, id, token, item, items, shopper, for_s, sync, brief })
                }
                _ => Call::Keep(KeepRequest { list, id, token, item, items, shopper, for_s, sync, brief }),
            }
        }
        "release" => {
            read_body!(body => id, token, item: String, shopper: String, sync: Option<Sync>, brief: Option<bool>);
            let (sync, brief) = manner(sync, brief);
            Call::Release(ReleaseRequest { list, id, token, item, shopper, sync, brief })
        }
        "checkout" => {
            read_body!(
                body => id, token, shopper: String, round: u64,
                #[serde(default, deserialize_with = "expected")] expect: Option<Expected>,
                sync: Option<Sync>, brief: Option<bool>
            );
            let (sync, brief) = manner(sync, brief);
            Call::Checkout(CheckoutRequest { list, id, token, round, shopper, sync, brief, expect })
        }
        "erase" => {
            read_body!(body => id, token, sync: Option<Sync>, brief: Option<bool>);
            let (sync, brief) = manner(sync, brief);
            Call::Erase(trellis_api::EraseRequest { list, id, token, sync, brief })
        }
        "join" => Call::Join(JoinRequest { list, token: parse::<Tokens>(body)?.token }),
        _ => {
            return Err(invalid(
                "a list takes add, change, set, remove, put, unset, batch, claim, keep, release, checkout, erase and join; use one",
            ));
        }
    })
}

/// The request of `POST /v1/counters/{counter}/{verb}`.
pub fn counter_request(counter: String, verb: &str, body: &[u8]) -> Result<Call, Error> {
    Ok(match verb {
        "add" => {
            read_body!(
                body => id, token,
                amount: Option<i64>, writer: Option<String>, number: Option<u64>, answered: Option<String>,
                copies: Option<u32>
            );
            let (writer, number) = numbered(writer, number)?;
            Call::CounterAdd(CounterAddRequest {
                counter,
                id,
                token,
                amount,
                writer,
                number,
                answered: answered.unwrap_or_default(),
                copies,
            })
        }
        "take" => {
            read_body!(body => id, token, amount: i64, exact: Option<bool>, sync: Option<Sync>);
            let (sync, exact) = (manner(sync, None).0, exact.unwrap_or(false));
            Call::CounterTake(CounterTakeRequest { counter, id, token, amount, sync, exact })
        }
        "reset" => {
            read_body!(body => id, token, sync: Option<Sync>);
            Call::CounterReset(CounterResetRequest { counter, id, token, sync: manner(sync, None).0 })
        }
        "join" => Call::CounterJoin(CounterJoinRequest { counter, token: parse::<Tokens>(body)?.token }),
        _ => return Err(invalid("a counter takes add, take, reset and join; use one")),
    })
}

/// Reads the `edits` of a batch, given by themselves.
pub fn batch_from_json(text: &str) -> Result<Vec<BatchEdit>, Error> {
    let malformed = |error| invalid(format!("give the edits as a JSON array: {error:.300}"));
    batch(&serde_json::from_str::<Vec<_>>(text).map_err(|error| malformed(error.to_string()))?)
}

fn batch(edits: &[Box<RawValue>]) -> Result<Vec<BatchEdit>, Error> {
    let read = |edit: &RawValue| {
        let EditInBatch { op, item, quantity, by, field, text } = parse(edit.get().as_bytes())?;
        let op = match op.as_str() {
            "add" => Op::Add,
            "change" => Op::Change,
            "set" => Op::Set,
            "remove" => Op::Remove,
            "put" => Op::Put,
            "unset" => Op::Unset,
            _ => Op::Unspecified,
        };
        Ok(BatchEdit { op: op.into(), item, quantity, by, field, text })
    };
    call::each_of_batch(edits, |edit| read(edit))
}

/// gRPC cannot tell an empty writer or the number 0 from none, but JSON can.
fn numbered(writer: Option<String>, number: Option<u64>) -> Result<(String, u64), Error> {
    if writer.as_deref() == Some("") || number == Some(0) {
        return Err(invalid(
            "a `writer` cannot be empty, and a `number` counts from 1; mend it, or leave it out",
        ));
    }
    Ok((writer.unwrap_or_default(), number.unwrap_or(0)))
}

fn manner(sync: Option<Sync>, brief: Option<bool>) -> (i32, bool) {
    let sync = match sync.unwrap_or_default() {
        Sync::Reachable => trellis_api::Sync::Reachable,
        Sync::All => trellis_api::Sync::All,
        Sync::Session => trellis_api::Sync::Session,
    };
    // `brief` saves writing out and sending the list; that gain was not measured. Off, so that an answer shows the
    // list that was agreed. Ask for it on long lists. No journal entry covers it: journal/long-lists.md only measures
    // with it on.
    (sync.into(), brief.unwrap_or(false))
}

pub(super) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    // Serde would also fill a struct from an array.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(invalid("send a JSON object, such as {\"item\": \"milk\"}"));
    }
    serde_json::from_slice(body)
        .map_err(|error| invalid(format!("mend the body: {:.300}", error.to_string())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_must_have_its_verbs_fields_and_no_others() {
        let complaint = |verb, body: &str| request("home".into(), verb, body.as_bytes()).unwrap_err().message;
        assert!(complaint("add", r#"{"item": "milk", "by": 1}"#).contains("unknown field `by`"));
        assert!(complaint("add", r#"{"item": "milk", "item": "tea"}"#).contains("duplicate field"));
        assert!(complaint("add", r#"{"item": "milk", "quantity": 1.5}"#).contains("invalid type"));
        assert!(complaint("checkout", r#"{"shopper": "ann"}"#).contains("missing field `round`"));
        assert!(
            complaint("claim", r#"{"item": "a", "shopper": "b", "sync": "most"}"#).contains("`reachable`")
        );
        assert!(complaint("remove", r#"[null, null, "milk"]"#).contains("JSON object"));
    }

    #[test]
    fn a_mistake_in_expect_drops_no_condition() {
        let checkout = |expect: &str| {
            let body = format!(r#"{{"shopper": "ann", "round": 0{expect}}}"#);
            let Call::Checkout(it) = request("home".into(), "checkout", body.as_bytes()).ok()? else {
                panic!()
            };
            Some(it.expect.map(|it| it.items.len()))
        };
        let given = ["", r#","expect": null"#, r#","expect": {}"#, r#","expect": {"milk": 1, "milk": 2}"#];
        assert_eq!(given.map(checkout), [Some(None), None, Some(Some(0)), Some(Some(2))]);
    }
}
