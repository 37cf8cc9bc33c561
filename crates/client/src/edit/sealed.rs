//! An edit as text, which every library writes and reads alike.
//!
//! It is `edit.` and then JSON in URL-safe Base64: the body of the HTTP request, with `op`, the name of the `list` or
//! `counter`, and the `cluster` if that is known. It has no comma, and no token begins so, so it can also travel
//! as one part of a token.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use trellis_api::request::Call;
use trellis_api::{BatchEdit, BatchRequest, CounterAddRequest, Op};

use crate::{CallExt, call};

pub(super) const PREFIX: &str = "edit.";

/// A field that a later version adds could change the edit's meaning, so none is ignored.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Json {
    #[serde(skip_serializing_if = "Option::is_none")]
    list: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    counter: Option<String>,
    op: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    item: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    quantity: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    by: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    amount: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    edits: Option<Vec<Json>>,
    #[serde(skip_serializing_if = "String::is_empty")]
    id: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    token: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    after: Vec<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    only_seen: bool,
    #[serde(skip_serializing_if = "String::is_empty")]
    writer: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    cluster: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<String>,
}

pub(crate) struct Sealed {
    pub edit: Call,
    /// The id of the only cluster that it may go to. Empty if its client had heard of none.
    pub cluster: String,
    /// Some stored texts have those of the plain calls that they name here.
    pub earlier: Vec<String>,
}

impl Json {
    fn of_part(part: &BatchEdit) -> Self {
        let op = part.op().as_str_name().trim_start_matches("OP_").to_lowercase();
        let BatchEdit { item, quantity, by, field, text, .. } = part.clone();
        Self { op, item, quantity, by, field, text, ..Self::default() }
    }

    fn to_part(&self) -> Option<BatchEdit> {
        let op = Op::from_str_name(&format!("OP_{}", self.op.to_uppercase()))?.into();
        let (item, field, text) = (self.item.clone(), self.field.clone(), self.text.clone());
        Some(BatchEdit { op, item, quantity: self.quantity, by: self.by, field, text })
    }
}

pub(crate) fn to_text(edit: &Call, cluster: &str) -> String {
    let name = Some(edit.list().to_owned());
    let body = match edit {
        Call::CounterAdd(add) => {
            Json { counter: name, op: "add".into(), amount: add.amount, ..Json::default() }
        }
        Call::Batch(batch) => {
            let edits = Some(batch.edits.iter().map(Json::of_part).collect());
            Json { list: name, op: "batch".into(), edits, ..Json::default() }
        }
        _ => Json { list: name, ..Json::of_part(&super::parts(edit)[0]) },
    };
    let json = Json {
        id: edit.id().unwrap_or_default().into(),
        token: edit.token().into(),
        after: call::after(edit).into(),
        only_seen: call::is_only_seen(edit),
        writer: call::writer(edit).into(),
        cluster: cluster.into(),
        ..body
    };
    let json = serde_json::to_vec(&json).expect("texts and numbers always make JSON");
    format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(json))
}

pub(crate) fn parse(text: &str) -> Option<Sealed> {
    let json: Json =
        serde_json::from_slice(&URL_SAFE_NO_PAD.decode(text.strip_prefix(PREFIX)?).ok()?).ok()?;
    let mut edit = match (json.list.clone(), json.counter.clone(), json.op.as_str()) {
        (None, Some(counter), "add") => {
            Call::CounterAdd(CounterAddRequest { counter, amount: json.amount, ..Default::default() })
        }
        (Some(list), None, "batch") => {
            let edits = json.edits.as_ref()?.iter().map(Json::to_part).collect::<Option<_>>()?;
            Call::Batch(BatchRequest { list, edits, ..Default::default() })
        }
        (Some(list), None, _) => super::single(list, json.to_part()?)?,
        _ => return None,
    };
    *edit.id_mut()? = crate::clock::parse_id(&json.id)?.to_string();
    *edit.token_mut() = json.token;
    call::set_writer(&mut edit, json.writer);
    call::set_after(&mut edit, json.after);
    if json.only_seen {
        call::limit_to_seen(&mut edit);
    }
    Some(Sealed { edit, cluster: json.cluster, earlier: json.earlier })
}

#[test]
fn sealed_edits_match_their_fixtures() {
    let edits = [
        r#""list": "home", "op": "add", "item": "milk", "quantity": 2"#,
        r#""list": "home", "op": "change", "item": "milk", "by": -1, "token": "AwQF""#,
        r#""list": "home", "op": "set", "item": "milk", "quantity": 7, "writer": "phone""#,
        r#""list": "home", "op": "remove", "item": "milk", "only_seen": true, "after": ["01977420-dc00-7000-8000-000000000001"]"#,
        r#""list": "home", "op": "put", "item": "milk", "field": "note", "text": "oat""#,
        r#""list": "home", "op": "unset", "field": "title""#,
        r#""list": "home", "op": "batch", "edits": [{"op": "add", "item": "tea"}, {"op": "remove", "item": "jam"}]"#,
        r#""counter": "stock", "op": "add", "amount": -3, "cluster": "6f1c""#,
    ];
    let seal = |fields| {
        URL_SAFE_NO_PAD.encode(format!(r#"{{{fields}, "id": "01977420-dc00-7000-8000-000000000002"}}"#))
    };
    let meanings = trellis_fixtures::hold(
        "sealed-edits",
        edits.map(|it| format!("{PREFIX}{}", seal(it)).into()),
        |bytes| {
            let Sealed { edit, cluster, .. } = parse(str::from_utf8(bytes).ok()?)?;
            Some(trellis_fixtures::Sample {
                // No text has these fields.
                meaning: format!("{edit:?} for {cluster:?}")
                    .replace(" await_after: false,", "")
                    .replace(", copies: None", ""),
                encoded_again: to_text(&edit, &cluster).into(),
            })
        },
    );
    assert!(meanings.len() >= edits.len());
}
