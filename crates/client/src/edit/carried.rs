//! The plain calls that a prepared edit waits for. Its text carries them, since after a crash nobody else could send them.
//!
//! Their texts are parts of its token. A library that knows nothing of them passes them on, and a node skips them.
//! Each may name all before it. So its `after` may begin with `k:n`, which stands for the first n ids in that of call k.

use std::collections::HashMap;

use trellis_api::request::Call;

use super::sealed::{self, PREFIX, Sealed};
use crate::CallExt;
use crate::call::{self, Takes};
use crate::parts::joined;

pub(super) fn pack(edit: &Call, calls: &[Call], cluster: &str) -> String {
    let mut latest = HashMap::new();
    let texts = calls.iter().enumerate().map(|(number, whole)| {
        let (after, mut short) = (call::after(whole), whole.clone());
        if let Some(first) = after.first()
            && let Some(like) = latest.insert((first, call::takes(whole) == Takes::Nothing), number)
        {
            let shared = after.iter().zip(call::after(&calls[like])).take_while(|(a, b)| a == b).count();
            call::set_after(&mut short, [&[format!("{like}:{shared}")], &after[shared..]].concat());
        }
        sealed::to_text(&short, cluster)
    });
    let mut packed = edit.clone();
    *packed.token_mut() = joined([edit.token().to_owned()].into_iter().chain(texts));
    sealed::to_text(&packed, cluster)
}

/// Takes them out. Some stored texts have them in `earlier`.
pub(super) fn unpack(prepared: &mut Sealed) -> Vec<Call> {
    let (texts, tokens): (Vec<_>, Vec<_>) =
        prepared.edit.token().split(',').map(String::from).partition(|it| it.starts_with(PREFIX));
    *prepared.edit.token_mut() = joined(tokens);
    let mut calls = Vec::new();
    for Sealed { mut edit, .. } in prepared.earlier.drain(..).chain(texts).filter_map(|it| sealed::parse(&it))
    {
        if let Some(after) = spelled_out(call::after(&edit), &calls) {
            call::set_after(&mut edit, after);
        }
        calls.push(edit);
    }
    calls
}

fn spelled_out(after: &[String], calls: &[Call]) -> Option<Vec<String>> {
    let (like, shared) = after.first()?.split_once(':')?;
    let like = calls.get(like.parse::<usize>().ok()?)?;
    Some(call::after(like).iter().take(shared.parse().ok()?).chain(&after[1..]).cloned().collect())
}
