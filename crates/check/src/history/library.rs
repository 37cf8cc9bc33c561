//! What an application asked of a client library, and was told.
//!
//! A driver in any language writes one line for each call that has ended, and for each event of a watch:
//!
//! ```json
//! {"call": {"session": 7, "list": "home", "sent_us": 10, "answered_us": 25,
//!           "op": "add", "args": ["milk", 2], "result": {"answer": {"id": "…"}}}}
//! ```
//!
//! | `op` | `args` | `options` | `answer` |
//! |---|---|---|---|
//! | `add`, `change`, `set` | item, amount | `id` | `{"id"}` |
//! | `remove` | item | `id` | `{"id"}` |
//! | `put`, `unset` | item or null, field, and a put's text | `id` | `{"id"}` |
//! | `batch` | a list of edits, as over HTTP | `id` | `{"id"}` |
//! | `claim`, `keep`, `release` | item, shopper | `id`, `sync`, `for_s` | `{"id", "outcome", "unheard", "list"}` |
//! | `checkout` | shopper, round | `id`, `sync`, `expect` | the same |
//! | `read`, `watch` | | `ordered` | `{"list", "unheard", "unverified"}` |
//! | `outcome` | id | | the outcome |
//! | `forget` | | | anything |
//!
//! In place of an `answer`, the `result` may be `{"refused": CODE}`, `{"unknown": ID}` or `{"not_found": ID}`.
//! There are no tokens. A session owes all that it had been answered by `sent_us`, since it last forgot.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use trellis_api::ErrorCode;

use super::{Answer, Attempt, Call, Code, List, Outcome, Route, SyncLevel, Text, is_default};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LibraryCall {
    /// No two sessions of a list share a number, in any file of the history.
    pub session: u64,
    pub list: Text,
    /// Of a watch's event: the last moment at which the library had surely not handed it over yet.
    pub sent_us: u64,
    pub answered_us: u64,
    op: Op,
    #[serde(default)]
    args: Vec<Value>,
    #[serde(default)]
    options: Options,
    pub(crate) result: Ending,
    /// As [`Attempt::is_final`].
    #[serde(default, rename = "final", skip_serializing_if = "is_default")]
    is_final: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Op {
    Add,
    Change,
    Set,
    Remove,
    Put,
    Unset,
    Batch,
    Claim,
    Keep,
    Release,
    Checkout,
    Read,
    Watch,
    Outcome,
    Forget,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Options {
    id: Option<Text>,
    sync: Option<SyncLevel>,
    ordered: Option<bool>,
    #[serde(skip_serializing_if = "is_default")]
    for_s: Option<u32>,
    #[serde(skip_serializing_if = "is_default")]
    expect: Option<BTreeMap<Text, i64>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Ending {
    Answer(Value),
    Refused(Code),
    Unknown(Option<Text>),
    NotFound(Option<Text>),
}

/// The fields of any answer but a bare outcome.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Reply {
    outcome: Option<Box<Outcome>>,
    list: Option<List>,
    unheard: Option<Vec<Text>>,
    unverified: Option<bool>,
}

impl LibraryCall {
    /// Whether the session may have dropped its tokens.
    pub(crate) fn forgets(&self) -> bool {
        self.op == Op::Forget || self.result == Ending::Refused(Code(ErrorCode::SessionLost))
    }

    /// The call as one attempt that sends no token, and is given `token` if it succeeds. `None` if it asks nothing.
    pub(crate) fn as_attempt(&self, token: Text) -> Option<Attempt> {
        let text = |at: usize| Text::from(self.args.get(at).and_then(Value::as_str).unwrap_or_default());
        let number = self.args.get(1).map_or(1, |number| number.as_i64().unwrap_or(i64::MAX));
        let owner = self.args.first().and_then(Value::as_str).map(Text::from);
        let (sync, for_s) = (self.options.sync.unwrap_or_default(), self.options.for_s);
        let call = match self.op {
            Op::Add => Call::Add { item: text(0), quantity: number },
            Op::Change => Call::Change { item: text(0), by: number },
            Op::Set => Call::Set { item: text(0), quantity: number },
            Op::Remove => Call::Remove { item: text(0) },
            Op::Put => Call::Put { item: owner, field: text(1), text: text(2) },
            Op::Unset => Call::Unset { item: owner, field: text(1) },
            Op::Batch => Call::Batch(
                self.args.first().and_then(Value::as_array).into_iter().flatten().map(part).collect(),
            ),
            Op::Claim => Call::Claim { item: text(0), shopper: text(1), for_s, sync },
            Op::Keep => Call::Keep { items: vec![text(0)], shopper: text(1), for_s, sync },
            Op::Release => Call::Release { item: text(0), shopper: text(1), sync },
            Op::Checkout => Call::Checkout {
                shopper: text(0),
                round: number.unsigned_abs(),
                expect: self.options.expect.clone(),
                sync,
            },
            Op::Read if self.options.ordered == Some(true) => Call::OrderedRead,
            Op::Read | Op::Watch => Call::Read,
            Op::Outcome => Call::GetOutcome,
            Op::Forget => return None,
        };
        let asked = if self.op == Op::Outcome { Some(text(0)) } else { self.options.id.clone() };
        let (told, mut answer) = match &self.result {
            Ending::Answer(value) => (
                value.get("id").and_then(Value::as_str).map(Text::from),
                read_answer(&call, value, token).unwrap_or_else(|| Answer::Malformed(value.to_string())),
            ),
            Ending::Refused(code) => (None, Answer::Error(*code)),
            Ending::Unknown(id) => (id.clone(), Answer::Error(Code(ErrorCode::Unknown))),
            Ending::NotFound(id) => (id.clone(), Answer::Error(Code(ErrorCode::NotFound))),
        };
        if asked.as_ref().zip(told.as_ref()).is_some_and(|(asked, told)| !asked.eq_ignore_ascii_case(told)) {
            answer = Answer::Malformed(format!("another id than the one given: {:?}", self.result));
        }
        let copies = match &self.result {
            Ending::Answer(value) => Deserialize::deserialize(&value["copies"]).unwrap_or_default(),
            _ => 0,
        };
        let is_read = matches!(call, Call::Read | Call::OrderedRead);
        let (session, node) = (self.session, "a library".into());
        let route = Route { session, node, passed_on: true, through_library: true, ..Route::default() };
        Some(Attempt {
            answered_us: self.answered_us,
            id_was_made: asked.is_none(),
            id: asked.or(told).filter(|_| !is_read).unwrap_or_default(),
            answer,
            copies,
            is_final: self.is_final,
            ..Attempt::new(route, self.sent_us, self.list.clone(), call)
        })
    }
}

/// One edit of a batch.
fn part(edit: &Value) -> Call {
    let text = |name: &str| Text::from(edit[name].as_str().unwrap_or_default());
    let (item, owner, field) = (text("item"), edit["item"].as_str().map(Text::from), text("field"));
    match text("op").as_str() {
        "add" => Call::Add { item, quantity: edit["quantity"].as_i64().unwrap_or(1) },
        "change" => Call::Change { item, by: edit["by"].as_i64().unwrap_or(i64::MAX) },
        "set" => Call::Set { item, quantity: edit["quantity"].as_i64().unwrap_or(0) },
        "remove" => Call::Remove { item },
        "put" => Call::Put { item: owner, field, text: text("text") },
        "unset" => Call::Unset { item: owner, field },
        // Invalid, as an empty batch is.
        _ => Call::Batch(Vec::new()),
    }
}

fn read_answer(call: &Call, value: &Value, token: Text) -> Option<Answer> {
    if *call == Call::GetOutcome {
        return Some(Answer::Recorded { token, outcome: Deserialize::deserialize(value).ok()? });
    }
    let Reply { outcome, list, unheard, unverified } = Reply::deserialize(value).ok()?;
    let (unheard, unverified) = (unheard.unwrap_or_default(), unverified.unwrap_or_default());
    Some(if call.is_edit() {
        Answer::Edited { token }
    } else if call.is_ordered() {
        Answer::Decided { token, outcome: outcome?, unheard, list }
    } else {
        Answer::Shown { token, list: list?, unverified, unheard }
    })
}
