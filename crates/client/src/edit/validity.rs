//! What can be told of a list's edit without asking a node.

use trellis_api::request::Call;
use trellis_api::{BatchEdit, Op};

use crate::call;
use crate::pipeline::MAX_REQUEST_BYTES;

const MAX_BATCH: usize = 100;
const MAX_AMOUNT: i64 = 1_000_000_000;
const MAX_NAME: usize = 256;
const MAX_TEXT: usize = 4096;
const MAX_WRITER: usize = 64;

/// No node takes one that is not. A prepared edit must not name it: no other session would know that it need not wait.
pub(super) fn is_valid(edit: &Call) -> bool {
    let parts = super::parts(edit);
    matches!(edit, Call::CounterAdd(_))
        || (1..=MAX_BATCH).contains(&parts.len())
            && parts.iter().all(is_valid_part)
            && call::writer(edit).len() <= MAX_WRITER
            && !is_oversize(edit)
}

pub(super) fn is_oversize(edit: &Call) -> bool {
    edit.encoded_len() > MAX_REQUEST_BYTES
}

fn is_valid_part(part: &BatchEdit) -> bool {
    let BatchEdit { item, quantity, by, field, text, .. } = part;
    let has_its_fields = matches!(
        (part.op(), item, quantity, by, field, text),
        (Op::Add, Some(_), _, None, None, None)
            | (Op::Change, Some(_), None, Some(_), None, None)
            | (Op::Set, Some(_), Some(_), None, None, None)
            | (Op::Remove, Some(_), None, None, None, None)
            | (Op::Put, _, None, None, Some(_), Some(_))
            | (Op::Unset, _, None, None, Some(_), None)
    );
    has_its_fields
        && item.iter().chain(field).all(|name| (1..=MAX_NAME).contains(&name.len()))
        && part.text().len() <= MAX_TEXT
        && quantity.is_none_or(|it| (1..=MAX_AMOUNT).contains(&it))
        && (-MAX_AMOUNT..=MAX_AMOUNT).contains(&part.by())
}
