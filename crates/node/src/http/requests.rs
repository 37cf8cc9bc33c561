//! The JSON bodies of the HTTP API, as the requests that gRPC would have carried.
//!
//! Only their shape is judged here. What the values may be is the same for both, in `call`.

use serde::Deserialize;
use serde::de::DeserializeOwned;
use trellis_api::request::Call;
use trellis_api::{
    AddRequest, ChangeRequest, CheckoutRequest, ClaimRequest, CounterAddRequest, CounterJoinRequest,
    CounterResetRequest, CounterTakeRequest, Error, JoinRequest, ReleaseRequest, RemoveRequest, SetRequest,
};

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
struct Tokens {
    token: String,
}

/// Reads a body with an optional `id` and `token`, the given fields and no others, into local variables.
macro_rules! read_body {
    ($body:expr => $id:ident, $token:ident, $($field:ident: $type:ty),*) => {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Body {
            $id: Option<String>,
            $token: Option<String>,
            $($field: $type),*
        }
        let Body { $id, $token, $($field),* } = parse($body)?;
        let ($id, $token) = ($id.unwrap_or_default(), $token.unwrap_or_default());
    };
}

/// The same for an edit of a list, with the fields that all of those have.
macro_rules! read_edit {
    ($body:expr => $id:ident, $token:ident, $writer:ident, $number:ident, $only_seen:ident, $($field:ident: $type:ty),*) => {
        read_body!(
            $body => $id, $token, $writer: Option<String>, $number: Option<u64>, $only_seen: Option<bool>, $($field: $type),*
        );
        // `only_seen` keeps a late or repeated removal from taking what was added since. Its speed was not measured.
        // Off, since without a fresh token it takes too little. Send it with every `remove` and `set`, after a read,
        // as the libraries do. See journal/bug-late-first-copy.md.
        // `writer` and `number` without an id make an edit count once for 30 days, not a minute; no other gain was
        // measured. Off, since the client must keep the count, and gaps take room. Send them from a device that goes
        // offline. See journal/late-copies-and-gaps.md, "Gaps".
        let (($writer, $number), $only_seen) = (numbered($writer, $number)?, $only_seen.unwrap_or(false));
    };
}

/// The request of `POST /v1/lists/{list}/{verb}`.
pub fn request(list: String, verb: &str, body: &[u8], sent_unix_millis: u64) -> Result<Call, Error> {
    Ok(match verb {
        "add" => {
            read_edit!(body => id, token, writer, number, only_seen, item: String, quantity: Option<i64>);
            Call::Add(AddRequest {
                list,
                id,
                token,
                item,
                quantity,
                writer,
                number,
                only_seen,
                sent_unix_millis,
            })
        }
        "change" => {
            read_edit!(body => id, token, writer, number, only_seen, item: String, by: i64);
            Call::Change(ChangeRequest {
                list,
                id,
                token,
                item,
                by,
                writer,
                number,
                only_seen,
                sent_unix_millis,
            })
        }
        "set" => {
            read_edit!(body => id, token, writer, number, only_seen, item: String, quantity: i64);
            Call::Set(SetRequest {
                list,
                id,
                token,
                item,
                quantity,
                writer,
                number,
                only_seen,
                sent_unix_millis,
            })
        }
        "remove" => {
            read_edit!(body => id, token, writer, number, only_seen, item: String);
            Call::Remove(RemoveRequest { list, id, token, item, writer, number, only_seen, sent_unix_millis })
        }
        "claim" => {
            read_body!(body => id, token, item: String, shopper: String, sync: Option<Sync>, brief: Option<bool>);
            let (sync, brief) = manner(sync, brief);
            Call::Claim(ClaimRequest { list, id, token, item, shopper, sync, brief })
        }
        "release" => {
            read_body!(body => id, token, item: String, shopper: String, sync: Option<Sync>, brief: Option<bool>);
            let (sync, brief) = manner(sync, brief);
            Call::Release(ReleaseRequest { list, id, token, item, shopper, sync, brief })
        }
        "checkout" => {
            read_body!(body => id, token, shopper: String, round: u64, sync: Option<Sync>, brief: Option<bool>);
            let (sync, brief) = manner(sync, brief);
            Call::Checkout(CheckoutRequest { list, id, token, round, shopper, sync, brief })
        }
        "join" => Call::Join(JoinRequest { list, token: parse::<Tokens>(body)?.token }),
        _ => {
            return Err(invalid(
                "a list takes add, change, set, remove, claim, release, checkout and join; use one",
            ));
        }
    })
}

/// The request of `POST /v1/counters/{counter}/{verb}`.
pub fn counter_request(
    counter: String,
    verb: &str,
    body: &[u8],
    sent_unix_millis: u64,
) -> Result<Call, Error> {
    Ok(match verb {
        "add" => {
            read_body!(body => id, token, amount: Option<i64>, writer: Option<String>, number: Option<u64>);
            let (writer, number) = numbered(writer, number)?;
            Call::CounterAdd(CounterAddRequest {
                counter,
                id,
                token,
                amount,
                writer,
                number,
                sent_unix_millis,
            })
        }
        "take" => {
            read_body!(body => id, token, amount: i64, sync: Option<Sync>);
            Call::CounterTake(CounterTakeRequest { counter, id, token, amount, sync: manner(sync, None).0 })
        }
        "reset" => {
            read_body!(body => id, token, sync: Option<Sync>);
            Call::CounterReset(CounterResetRequest { counter, id, token, sync: manner(sync, None).0 })
        }
        "join" => Call::CounterJoin(CounterJoinRequest { counter, token: parse::<Tokens>(body)?.token }),
        _ => return Err(invalid("a counter takes add, take, reset and join; use one")),
    })
}

/// gRPC cannot tell an empty writer or the number 0 from none, but JSON can.
fn numbered(writer: Option<String>, number: Option<u64>) -> Result<(String, u64), Error> {
    if writer.as_deref() == Some("") || number == Some(0) {
        return Err(invalid("give a `writer` that is not empty and a `number` from 1, or neither"));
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

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    // Serde would also fill a struct from an array.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(invalid("send a JSON object as the body, such as {\"item\": \"milk\"}"));
    }
    serde_json::from_slice(body)
        .map_err(|error| invalid(format!("mend the body: {:.300}", error.to_string())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_must_have_its_verbs_fields_and_no_others() {
        let complaint =
            |verb, body: &str| request("home".into(), verb, body.as_bytes(), 0).unwrap_err().message;
        assert!(complaint("add", r#"{"item": "milk", "by": 1}"#).contains("unknown field `by`"));
        assert!(complaint("add", r#"{"item": "milk", "item": "tea"}"#).contains("duplicate field"));
        assert!(complaint("add", r#"{"item": "milk", "quantity": 1.5}"#).contains("invalid type"));
        assert!(complaint("checkout", r#"{"shopper": "ann"}"#).contains("missing field `round`"));
        assert!(
            complaint("claim", r#"{"item": "a", "shopper": "b", "sync": "most"}"#).contains("`reachable`")
        );
        assert!(complaint("remove", r#"[null, null, "milk"]"#).contains("JSON object"));
    }
}
