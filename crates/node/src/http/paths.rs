//! From a path under `/v1/lists` or `/v1/counters` to the call that it means.
//!
//! They are matched by hand, since a router and its extractors cost more than the read that they lead to.

use axum::extract::Query;
use axum::http::Uri;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use trellis_api::request::Call;
use trellis_api::{
    CounterOutcomeRequest, CounterReadRequest, Error, ErrorCode, OutcomeRequest, ReadRequest, ReceiptRequest,
    WatchRequest,
};

use super::requests;
use crate::errors::invalid;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ReadOptions {
    token: String,
    // Gains what a claim sent now would see, with no token; its wait was not measured apart. Off, since it waits for
    // other regions and fails without a majority. Ask for it when a read must show other sessions' latest. No journal
    // entry covers it.
    ordered: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct TokenOnly {
    token: String,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct NoOptions {}

pub enum Asked {
    Call(Call),
    Watch(WatchRequest),
}

pub fn has_path(path: &str) -> bool {
    path.starts_with("/v1/lists/") || path.starts_with("/v1/counters/")
}

/// A GET has no body, and a POST has one.
pub fn parse(uri: &Uri, body: Option<&[u8]>) -> Result<Asked, Error> {
    let segments: smallvec::SmallVec<[&str; 7]> = uri.path().splitn(7, '/').collect();
    let (["", "v1", route @ ..], false) = (&segments[..], uri.path().ends_with('/')) else {
        return Err(no_such_path(ErrorCode::Invalid));
    };
    Ok(Asked::Call(match (route, body) {
        (["lists", list], None) => {
            let (list, ReadOptions { token, ordered }) = (decode(list)?, options(uri)?);
            Call::Read(ReadRequest { list, token, ordered })
        }
        (["lists", list, "watch"], None) => {
            let (list, TokenOnly { token }) = (decode(list)?, options(uri)?);
            return Ok(Asked::Watch(WatchRequest { list, token }));
        }
        (["lists", list, "outcomes", id], None) => {
            let (list, id, TokenOnly { token }) = (decode(list)?, decode(id)?, options(uri)?);
            Call::Outcome(OutcomeRequest { list, id, token })
        }
        (["lists", list, "receipts", round], None) => {
            let (list, TokenOnly { token }) = (decode(list)?, options(uri)?);
            let round = round.parse().map_err(|_| invalid("give the round as a whole number, from 0 up"))?;
            Call::Receipt(ReceiptRequest { list, token, round })
        }
        (["lists", list, verb], Some(body)) if *verb != "watch" => {
            let (list, NoOptions {}) = (decode(list)?, options(uri)?);
            requests::request(list, &decode(verb)?, body)?
        }
        (["counters", counter], None) => {
            let (counter, ReadOptions { token, ordered }) = (decode(counter)?, options(uri)?);
            Call::CounterRead(CounterReadRequest { counter, token, ordered })
        }
        (["counters", counter, "outcomes", id], None) => {
            let (counter, id, TokenOnly { token }) = (decode(counter)?, decode(id)?, options(uri)?);
            Call::CounterOutcome(CounterOutcomeRequest { counter, id, token })
        }
        (["counters", counter, verb], Some(body)) => {
            let (counter, NoOptions {}) = (decode(counter)?, options(uri)?);
            requests::counter_request(counter, &decode(verb)?, body)?
        }
        ([_, _] | [_, _, _] | [_, _, "outcomes", _] | ["lists", _, "receipts", _], _) => {
            return Err(wrong_method());
        }
        _ => return Err(no_such_path(ErrorCode::Invalid)),
    }))
}

fn decode(segment: &str) -> Result<String, Error> {
    let text = percent_decode_str(segment).decode_utf8();
    Ok(text.map_err(|_| invalid("write the name in the path as percent-encoded UTF-8"))?.into_owned())
}

pub fn options<T: DeserializeOwned + Default>(uri: &Uri) -> Result<T, Error> {
    let parsed = if uri.query().is_some() { Query::try_from_uri(uri) } else { Ok(Query::default()) };
    Ok(parsed.map_err(|error| invalid(format!("mend the query: {:.300}", error.body_text())))?.0)
}

pub fn no_such_path(code: ErrorCode) -> Error {
    let hint = "use /v1/lists/{list} or /v1/counters/{counter}, with the name percent-encoded and not empty";
    Error::new(code, format!("there is no such path; {hint}"))
}

pub fn wrong_method() -> Error {
    invalid("use GET to read and POST to change")
}
