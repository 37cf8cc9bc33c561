//! Answers in the shapes of the HTTP API, for `--json`.

use serde_json::{Value, json};
use trellis_client::Error;
use trellis_client::api::response::Answer;
use trellis_client::api::{Claim, CounterOutcome, Item, List, Outcome, Verdict};

pub fn answer(answer: &Answer) -> Value {
    without_nulls(match answer {
        Answer::Edited(edited) => json!({"id": edited.id, "token": edited.token}),
        Answer::Decided(decided) => json!({
            "id": decided.id,
            "token": decided.token,
            "outcome": decided.outcome.as_ref().map(outcome),
            "unheard": decided.unheard,
            "list": decided.list.as_ref().map(list),
        }),
        Answer::Shown(shown) => json!({
            "token": shown.token,
            "list": shown.list.as_ref().map(list),
            "unverified": shown.unverified.then_some(true),
            "unheard": (!shown.unheard.is_empty()).then_some(&shown.unheard),
        }),
        Answer::Recorded(recorded) => {
            json!({"token": recorded.token, "outcome": recorded.outcome.as_ref().map(outcome)})
        }
        Answer::CounterDecided(decided) => json!({
            "id": decided.id,
            "token": decided.token,
            "outcome": decided.outcome.as_ref().map(counter_outcome),
            "unheard": decided.unheard,
        }),
        Answer::CounterShown(shown) => json!({
            "token": shown.token,
            "counter": shown.counter.map(|counter| json!({"value": counter.value, "position": counter.position})),
            "unverified": shown.unverified.then_some(true),
            "unheard": (!shown.unheard.is_empty()).then_some(&shown.unheard),
        }),
        Answer::CounterRecorded(recorded) => {
            json!({"token": recorded.token, "outcome": recorded.outcome.as_ref().map(counter_outcome)})
        }
        Answer::Joined(joined) => json!({"token": joined.token}),
        Answer::Error(error) => failure(&Error::Refused(error.clone())),
    })
}

pub fn failure(error: &Error) -> Value {
    match error {
        Error::Refused(error) => json!({"error": {"code": error.code().name(), "message": error.message}}),
        Error::Unknown { id, token, last } => without_nulls(json!({
            "id": id,
            "token": (!token.is_empty()).then_some(token),
            "error": {"code": "unknown", "message": error.to_string(), "id": id},
            "last_attempt": {"code": last.code().name(), "message": last.message},
        })),
    }
}

pub fn verdict_name(verdict: Verdict) -> String {
    verdict.as_str_name().trim_start_matches("VERDICT_").to_lowercase()
}

fn list(list: &List) -> Value {
    json!({
        "items": items(&list.items),
        "claims": claims(&list.claims),
        "round": list.round,
        "position": list.position,
    })
}

fn outcome(outcome: &Outcome) -> Value {
    let receipt = outcome.receipt.as_ref();
    without_nulls(json!({
        "verdict": verdict_name(outcome.verdict()),
        "position": outcome.position,
        "round": outcome.round,
        "stamp": outcome.stamp,
        "holder": outcome.holder,
        "quantity": outcome.quantity,
        "receipt": receipt.map(|receipt| json!({"items": items(&receipt.items), "claims": claims(&receipt.claims)})),
    }))
}

fn counter_outcome(outcome: &CounterOutcome) -> Value {
    json!({"taken": outcome.taken, "left": outcome.left, "position": outcome.position, "stamp": outcome.stamp})
}

fn items(items: &[Item]) -> Value {
    items.iter().map(|item| (item.name.as_str(), item.quantity)).collect()
}

fn claims(claims: &[Claim]) -> Value {
    claims.iter().map(|claim| (claim.item.as_str(), claim.shopper.as_str())).collect()
}

fn without_nulls(mut object: Value) -> Value {
    if let Some(fields) = object.as_object_mut() {
        fields.retain(|_, value| !value.is_null());
    }
    object
}
