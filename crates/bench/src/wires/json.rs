//! Calls as the HTTP API takes them, and its answers as the messages that the checks read.

use std::collections::BTreeMap;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde_json::{Value, from_slice, json};
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{self as api, ErrorCode, Verdict};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

pub type Read = fn(&[u8]) -> serde_json::Result<Answer>;

/// These fields of a request, as an object.
macro_rules! body {
    ($request:ident: $($field:ident),*) => { json!({$(stringify!($field): $request.$field),*}) };
}

macro_rules! edit {
    ($it:ident, $verb:literal: $($field:ident),*) => {{
        let mut body = body!($it: id, token, only_seen, after, answered, $($field),*);
        if !$it.writer.is_empty() {
            body["writer"] = json!($it.writer);
            body["number"] = json!(Some($it.number).filter(|number| *number > 0));
        }
        post(&$it.list, $verb, body, edited)
    }};
}

macro_rules! ordered {
    ($it:ident, $verb:literal: $field:ident) => {{
        let mut body = body!($it: id, token, shopper, brief, $field);
        body["sync"] = $it.sync().as_str_name().trim_start_matches("SYNC_").to_lowercase().into();
        post(&$it.list, $verb, body, decided)
    }};
}

/// The path, the body unless it is a GET, and how to read the answer.
pub fn request(call: &Call) -> Option<(String, String, Read)> {
    Some(match call {
        Call::Add(it) => edit!(it, "add": item, quantity),
        Call::Change(it) => edit!(it, "change": item, by),
        Call::Set(it) => edit!(it, "set": item, quantity),
        Call::Remove(it) => edit!(it, "remove": item),
        Call::Claim(it) => ordered!(it, "claim": item),
        Call::Release(it) => ordered!(it, "release": item),
        Call::Checkout(it) => ordered!(it, "checkout": round),
        Call::Join(it) => post(&it.list, "join", body!(it: token), joined),
        Call::Read(it) => {
            let query = if it.ordered { "?ordered=true&token=" } else { "?token=" };
            (path(&it.list) + query + &it.token, String::new(), shown)
        }
        Call::Outcome(it) => {
            (path(&it.list) + "/outcomes/" + &it.id + "?token=" + &it.token, String::new(), recorded)
        }
        _ => return None,
    })
}

fn path(list: &str) -> String {
    format!("/v1/lists/{}", utf8_percent_encode(list, ESCAPED))
}

fn post(list: &str, verb: &str, body: Value, read: Read) -> (String, String, Read) {
    (path(list) + "/" + verb, body.to_string(), read)
}

/// Of any answer.
#[derive(Deserialize)]
struct Fields {
    #[serde(default)]
    id: String,
    token: String,
    outcome: Option<Outcome>,
    list: Option<Contents>,
    #[serde(default)]
    unverified: bool,
    #[serde(default)]
    unheard: Vec<String>,
}

#[derive(Deserialize)]
struct Outcome {
    verdict: String,
    position: u64,
    round: u64,
    stamp: String,
    holder: Option<String>,
    quantity: Option<i64>,
    receipt: Option<Contents>,
}

/// Of a list or a receipt. The benchmark's lists have no fields.
#[derive(Deserialize)]
struct Contents {
    items: BTreeMap<String, i64>,
    claims: BTreeMap<String, String>,
    #[serde(default)]
    round: u64,
    #[serde(default)]
    position: u64,
}

impl From<Contents> for api::List {
    fn from(Contents { items, claims, round, position }: Contents) -> Self {
        let items = items.into_iter().map(|(name, quantity)| api::Item { name, quantity }).collect();
        let claims = claims.into_iter().map(|(item, shopper)| api::Claim { item, shopper }).collect();
        Self { items, claims, round, position, ..Self::default() }
    }
}

impl From<Outcome> for api::Outcome {
    fn from(Outcome { verdict, position, round, stamp, holder, quantity, receipt }: Outcome) -> Self {
        let verdict =
            Verdict::from_str_name(&format!("VERDICT_{}", verdict.to_uppercase())).unwrap_or_default();
        let receipt = receipt.map(api::List::from).map(|api::List { items, claims, .. }| api::Receipt {
            items,
            claims,
            ..Default::default()
        });
        Self {
            verdict: verdict.into(),
            position,
            round,
            stamp,
            holder,
            quantity,
            receipt,
            ..Default::default()
        }
    }
}

fn edited(body: &[u8]) -> serde_json::Result<Answer> {
    let Fields { id, token, .. } = from_slice(body)?;
    Ok(Answer::Edited(api::Edited { id, token, copies: None }))
}

fn joined(body: &[u8]) -> serde_json::Result<Answer> {
    Ok(Answer::Joined(api::Joined { token: from_slice::<Fields>(body)?.token }))
}

fn shown(body: &[u8]) -> serde_json::Result<Answer> {
    let Fields { token, list, unverified, unheard, .. } = from_slice(body)?;
    Ok(Answer::Shown(api::Shown { token, list: list.map(Into::into), unverified, unheard }))
}

fn decided(body: &[u8]) -> serde_json::Result<Answer> {
    let Fields { id, token, outcome, list, unheard, .. } = from_slice(body)?;
    let (outcome, list) = (outcome.map(Into::into), list.map(Into::into));
    Ok(Answer::Decided(api::Decided { id, token, outcome, unheard, list }))
}

fn recorded(body: &[u8]) -> serde_json::Result<Answer> {
    let Fields { token, outcome, .. } = from_slice(body)?;
    Ok(Answer::Recorded(api::Recorded { token, outcome: outcome.map(Into::into), shopper: None }))
}

pub fn error(body: &[u8]) -> serde_json::Result<Answer> {
    let error = &from_slice::<Value>(body)?["error"];
    let text = |field: &str| error[field].as_str().unwrap_or_default().to_owned();
    let bare =
        api::Error::new(ErrorCode::from_name(&text("code")).unwrap_or(ErrorCode::Unknown), text("message"));
    let unix_millis = error["unix_millis"].as_u64().unwrap_or(0);
    Ok(Answer::Error(api::Error { id: text("id"), token: text("token"), unix_millis, ..bare }))
}
