//! The parts of a [`batch`](crate::Session::batch).

// An edit's id, body, token and `after` fix its meaning, so any copy may go to any node at any time. The modules
// below choose those once, keep them for whoever sends the edit again, and keep a session's edits in their order.

mod awaited;
mod carried;
mod delivery;
pub(crate) mod effects;
pub(crate) mod first_copies;
pub(crate) mod log;
pub(crate) mod order;
pub(crate) mod preparing;
pub(crate) mod replays;
pub(crate) mod resending;
pub(crate) mod sealed;
pub(crate) mod sending;
pub(crate) mod unanswered;
pub(crate) mod under_way;
mod validity;

use std::borrow::Cow;

use trellis_api::request::Call;
use trellis_api::{
    AddRequest, BatchEdit, ChangeRequest, Op, PutRequest, RemoveRequest, SetRequest, UnsetRequest,
};

pub fn add(item: impl Into<String>, quantity: i64) -> BatchEdit {
    BatchEdit { quantity: Some(quantity), ..part(Op::Add, Some(item.into())) }
}

pub fn change(item: impl Into<String>, by: i64) -> BatchEdit {
    BatchEdit { by: Some(by), ..part(Op::Change, Some(item.into())) }
}

pub fn set(item: impl Into<String>, quantity: i64) -> BatchEdit {
    BatchEdit { quantity: Some(quantity), ..part(Op::Set, Some(item.into())) }
}

pub fn remove(item: impl Into<String>) -> BatchEdit {
    part(Op::Remove, Some(item.into()))
}

/// Without an item, the field is the list's own.
pub fn put(item: Option<&str>, field: impl Into<String>, text: impl Into<String>) -> BatchEdit {
    BatchEdit { field: Some(field.into()), text: Some(text.into()), ..part(Op::Put, item.map(Into::into)) }
}

pub fn unset(item: Option<&str>, field: impl Into<String>) -> BatchEdit {
    BatchEdit { field: Some(field.into()), ..part(Op::Unset, item.map(Into::into)) }
}

fn part(op: Op, item: Option<String>) -> BatchEdit {
    BatchEdit { op: op.into(), item, ..Default::default() }
}

/// The call that makes this edit by itself. `None` if it lacks a field.
pub(crate) fn single(list: String, edit: BatchEdit) -> Option<Call> {
    let (op, BatchEdit { item, quantity, by, field, text, .. }) = (edit.op(), edit);
    Some(match op {
        Op::Add => Call::Add(AddRequest { list, item: item?, quantity, ..Default::default() }),
        Op::Change => Call::Change(ChangeRequest { list, item: item?, by: by?, ..Default::default() }),
        Op::Set => Call::Set(SetRequest { list, item: item?, quantity: quantity?, ..Default::default() }),
        Op::Remove => Call::Remove(RemoveRequest { list, item: item?, ..Default::default() }),
        Op::Put => Call::Put(PutRequest { list, item, field: field?, text: text?, ..Default::default() }),
        Op::Unset => Call::Unset(UnsetRequest { list, item, field: field?, ..Default::default() }),
        Op::Unspecified => return None,
    })
}

/// What an edit does. An addition to a counter is a change of no item.
pub(crate) fn parts(call: &Call) -> Cow<'_, [BatchEdit]> {
    Cow::Owned(vec![match call {
        Call::Add(it) => add(&it.item, it.quantity.unwrap_or(1)),
        Call::Change(it) => change(&it.item, it.by),
        Call::Set(it) => set(&it.item, it.quantity),
        Call::Remove(it) => remove(&it.item),
        Call::Put(it) => put(it.item.as_deref(), &it.field, &it.text),
        Call::Unset(it) => unset(it.item.as_deref(), &it.field),
        Call::CounterAdd(it) => BatchEdit { by: it.amount.or(Some(1)), ..part(Op::Change, None) },
        Call::Batch(it) => return Cow::Borrowed(&it.edits),
        _ => return Cow::Borrowed(&[]),
    }])
}

/// Its parts, in a form in which two that mean the same are equal.
fn spelled_out(call: &Call) -> Vec<BatchEdit> {
    let mut parts = parts(call).into_owned();
    for part in parts.iter_mut().filter(|it| it.op() == Op::Add) {
        part.quantity.get_or_insert(1);
    }
    parts
}

/// The items that an edit of a list is about, each once. The list's own fields count as an item without a name.
pub(crate) fn items(call: &Call) -> Vec<String> {
    if matches!(call, Call::CounterAdd(_)) {
        return Vec::new();
    }
    let mut items: Vec<_> = parts(call).iter().map(|part| part.item().to_owned()).collect();
    items.sort_unstable();
    items.dedup();
    items
}
