//! Answers in the shapes of the HTTP API, for `--json`.

use serde_json::{Value, json};
use trellis_client::Error;
use trellis_client::api::response::Answer;
use trellis_client::api::{self, Claim, CounterOutcome, Field, Item, ItemField, List, Outcome, Verdict};

pub fn answer(answer: &Answer) -> Value {
    without_nulls(match answer {
        Answer::Edited(edited) => json!({"id": edited.id, "token": edited.token, "copies": edited.copies}),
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
            json!({"token": recorded.token, "outcome": recorded.outcome.as_ref().map(outcome), "shopper": recorded.shopper})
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
        Error::Refused(error) => json!({"error": refusal(error)}),
        Error::Unknown { id, token, last } => without_nulls(json!({
            "id": id,
            "token": (!token.is_empty()).then_some(token),
            "error": {"code": "unknown", "message": error.to_string(), "id": id},
            "last_attempt": refusal(last),
        })),
    }
}

fn refusal(error: &api::Error) -> Value {
    without_nulls(json!({
        "code": error.code().name(),
        "message": error.message,
        "token": (!error.token.is_empty()).then_some(&error.token),
        "unix_millis": (error.unix_millis != 0).then_some(error.unix_millis),
    }))
}

/// JSON may hold the control characters from U+007F up as they are, and some terminals obey those.
pub fn printable(value: &Value) -> String {
    let escape = |c: char| if c.is_control() { format!("\\u{:04x}", c as u32) } else { c.into() };
    value.to_string().chars().map(escape).collect()
}

pub fn verdict_name(verdict: Verdict) -> String {
    verdict.as_str_name().trim_start_matches("VERDICT_").to_lowercase()
}

pub fn list(list: &List) -> Value {
    let mut json = contents(&list.items, &list.claims, &list.fields, &list.item_fields);
    for end in &list.claim_ends {
        json["claim_ends"][&end.item] = end.unix_millis.into();
    }
    json["round"] = list.round.into();
    json["position"] = list.position.into();
    json
}

fn contents(quantities: &[Item], holders: &[Claim], fields: &[Field], item_fields: &[ItemField]) -> Value {
    let mut json = json!({"items": items(quantities), "claims": claims(holders)});
    for Field { name, text } in fields {
        json["fields"][name] = text.as_str().into();
    }
    for ItemField { item, name, text } in item_fields {
        json["item_fields"][item][name] = text.as_str().into();
    }
    json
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
        "quantities": (!outcome.quantities.is_empty()).then(|| items(&outcome.quantities)),
        "item": outcome.item,
        "receipt": receipt.map(|it| contents(&it.items, &it.claims, &it.fields, &it.item_fields)),
    }))
}

pub fn fed_receipt(receipt: &api::FedReceipt) -> Value {
    let whole =
        |it: &Outcome| if receipt.shopper.is_some() { outcome(it) } else { json!({"round": it.round}) };
    without_nulls(
        json!({"list": receipt.list, "shopper": receipt.shopper, "outcome": receipt.outcome.as_ref().map(whole)}),
    )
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
