//! Any edit of a list as a batch, so that one piece of code can make or read them all.

use trellis_api::request::Call;
use trellis_api::{self as api, BatchEdit, BatchRequest, Op};

/// A request of another type, with the fields that all edits share taken from `$from`.
macro_rules! recast {
    ($from:ident as $to:ident { $($own:tt)* }) => {
        api::$to {
            list: $from.list,
            id: $from.id,
            token: $from.token,
            writer: $from.writer,
            number: $from.number,
            only_seen: $from.only_seen,
            after: $from.after,
            await_after: $from.await_after,
            answered: $from.answered,
            copies: $from.copies,
            $($own)*
        }
    };
}

/// `None` unless the call is an edit of a list.
pub fn of_call(call: &Call) -> Option<BatchRequest> {
    Some(match call.clone() {
        Call::Add(it) => recast!(it as BatchRequest { edits: vec![add(it.item, it.quantity.unwrap_or(1))] }),
        Call::Change(it) => recast!(it as BatchRequest { edits: vec![change(it.item, it.by)] }),
        Call::Set(it) => recast!(it as BatchRequest { edits: vec![set(it.item, it.quantity)] }),
        Call::Remove(it) => recast!(it as BatchRequest { edits: vec![remove(it.item)] }),
        Call::Put(it) => recast!(it as BatchRequest { edits: vec![put(it.item, it.field, it.text)] }),
        Call::Unset(it) => recast!(it as BatchRequest { edits: vec![unset(it.item, it.field)] }),
        Call::Batch(batch) => batch,
        _ => return None,
    })
}

/// A batch of one becomes the single call.
pub fn into_call(it: BatchRequest) -> Call {
    let [only] = &it.edits[..] else { return Call::Batch(it) };
    let BatchEdit { item: owner, quantity, by, field, text, .. } = only.clone();
    let (item, field, text) = (only.item().to_owned(), field.unwrap_or_default(), text.unwrap_or_default());
    match only.op() {
        Op::Add => Call::Add(recast!(it as AddRequest { item, quantity })),
        Op::Change => Call::Change(recast!(it as ChangeRequest { item, by: by.unwrap_or(0) })),
        Op::Set => Call::Set(recast!(it as SetRequest { item, quantity: quantity.unwrap_or(0) })),
        Op::Remove => Call::Remove(recast!(it as RemoveRequest { item })),
        Op::Put => Call::Put(recast!(it as PutRequest { item: owner, field, text })),
        Op::Unset => Call::Unset(recast!(it as UnsetRequest { item: owner, field })),
        Op::Unspecified => Call::Batch(it),
    }
}

pub fn add(item: String, quantity: i64) -> BatchEdit {
    BatchEdit { op: Op::Add.into(), quantity: Some(quantity), ..remove(item) }
}

pub fn change(item: String, by: i64) -> BatchEdit {
    BatchEdit { op: Op::Change.into(), by: Some(by), ..remove(item) }
}

pub fn set(item: String, quantity: i64) -> BatchEdit {
    BatchEdit { op: Op::Set.into(), ..add(item, quantity) }
}

pub fn remove(item: String) -> BatchEdit {
    BatchEdit { op: Op::Remove.into(), item: Some(item), ..BatchEdit::default() }
}

pub fn put(item: Option<String>, field: String, text: String) -> BatchEdit {
    BatchEdit { op: Op::Put.into(), text: Some(text), ..unset(item, field) }
}

pub fn unset(item: Option<String>, field: String) -> BatchEdit {
    BatchEdit { op: Op::Unset.into(), item, field: Some(field), ..BatchEdit::default() }
}
