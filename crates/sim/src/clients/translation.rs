//! Between the API, which the workload and the checker speak, and a replica's requests and answers.
//!
//! Tokens here are unsigned: the frontier for a reader, as `turn_origin.number_…`, then `~` and the bytes in hex.

use std::fmt::Write;

use trellis_api::request::Call;
use trellis_api::response::Answer as ApiAnswer;
use trellis_api::{self as api, ErrorCode};
use trellis_check::batch;
use trellis_lattice::list::{self, Edit, Operation};
use trellis_lattice::{Dot, EditRequest, Key, Malformed, Token, Writer};
use trellis_replica::{Action, Answer, Outcome, Refusal, RequestId, Seats, SyncLevel, View, receipts};

use crate::shape::REGIONS;

/// The list, the session and the action of a call. An edit with no id and no number gets a `new_id`, as from a node.
pub fn request_of(call: &Call, new_id: impl FnOnce() -> RequestId) -> (Key, Token, Action) {
    if let Some(edit) = batch::of_call(call) {
        let action = Action::Edit(edit_of(&edit, new_id));
        return (Key::new(list::KIND, &edit.list), parse_tokens(&edit.token), action);
    }
    let order = |id: &str, operation: Operation, sync, brief| {
        let sync = match sync {
            api::Sync::Reachable => SyncLevel::Reachable,
            api::Sync::All => SyncLevel::All,
            api::Sync::Session => SyncLevel::Session,
        };
        Action::Order { id: id_from(id), operation: operation.encode().into(), sync, brief }
    };
    let (list, token, action) = match call {
        Call::Claim(it) => {
            let (shopper, for_s, buffer) =
                (&it.shopper, it.for_s.and_then(std::num::NonZero::new), &mut Vec::new());
            let claim = match it.items.is_empty() {
                true => Operation::Claim { item: &it.item, shopper, for_s },
                false => Operation::ClaimAll { items: list::Names::pack(&it.items, buffer), shopper, for_s },
            };
            (&it.list, &it.token, order(&it.id, claim, it.sync(), it.brief))
        }
        Call::Release(it) => {
            let release = Operation::Release { item: &it.item, shopper: &it.shopper };
            (&it.list, &it.token, order(&it.id, release, it.sync(), it.brief))
        }
        Call::Keep(it) => {
            let (for_s, buffer) = (it.for_s.and_then(std::num::NonZero::new), &mut Vec::new());
            let keep =
                Operation::Keep { items: list::Names::pack(&it.items, buffer), shopper: &it.shopper, for_s };
            (&it.list, &it.token, order(&it.id, keep, it.sync(), it.brief))
        }
        Call::Checkout(it) => {
            let (shopper, round) = (it.shopper.as_str(), it.round);
            let checkout = it.expect.as_ref().map_or(Operation::Checkout { shopper, round }, |sorted| {
                let items =
                    list::ItemsDigest::of(sorted.items.iter().map(|it| (it.name.as_str(), it.quantity)));
                Operation::CheckoutExpecting { shopper, round, items }
            });
            (&it.list, &it.token, order(&it.id, checkout, it.sync(), it.brief))
        }
        Call::Erase(it) => (&it.list, &it.token, order(&it.id, Operation::Erase, it.sync(), it.brief)),
        Call::Read(it) => (&it.list, &it.token, if it.ordered { Action::OrderedRead } else { Action::Read }),
        Call::Outcome(it) => (&it.list, &it.token, Action::Outcome { id: id_from(&it.id) }),
        Call::Receipt(it) => (&it.list, &it.token, Action::Outcome { id: receipts::alias(it.round) }),
        _ => unreachable!("the workload is all lists"),
    };
    (Key::new(list::KIND, list), parse_tokens(token), action)
}

fn edit_of(edit: &api::BatchRequest, new_id: impl FnOnce() -> RequestId) -> EditRequest {
    let is_first_copy = edit.id.is_empty() && edit.number == 0;
    EditRequest {
        edit: Edit::encode_batch(&edit.edits.iter().map(part_of).collect::<Vec<_>>()),
        id: if edit.id.is_empty() {
            is_first_copy.then(|| new_id().made_by_a_node())
        } else {
            Some(id_from(&edit.id))
        },
        is_first_copy,
        writer: (!edit.writer.is_empty()).then(|| Writer::new(&edit.writer)),
        number: edit.number,
        only_seen: edit.only_seen,
        after: edit.after.iter().map(|id| id_from(id)).collect(),
        await_after: edit.await_after,
        awaits_copy: false,
        answered: (!edit.answered.is_empty()).then(|| parse_tokens(&edit.answered).into()),
    }
}

fn part_of(part: &api::BatchEdit) -> Edit<'_> {
    let (item, owner, field) = (part.item(), part.item.as_deref(), part.field());
    match part.op() {
        api::Op::Add => Edit::Add { item, quantity: part.quantity.unwrap_or(1) },
        api::Op::Change => Edit::Change { item, by: part.by() },
        api::Op::Set => Edit::Set { item, quantity: part.quantity() },
        api::Op::Remove => Edit::Remove { item },
        api::Op::Put => Edit::Put { item: owner, field, text: part.text() },
        api::Op::Unset => Edit::Unset { item: owner, field },
        api::Op::Unspecified => unreachable!("sessions make sound edits"),
    }
}

pub fn api_answer(key: &Key, id: &str, answer: &Answer) -> Result<ApiAnswer, Malformed> {
    Ok(match answer {
        Answer::Edited { token } => {
            ApiAnswer::Edited(api::Edited { id: id.into(), token: token_from(token), copies: None })
        }
        Answer::Stale { token } => ApiAnswer::Error(api::Error {
            token: token_from(token),
            ..api::Error::new(ErrorCode::StaleToken, "")
        }),
        Answer::Shown { token, view, unverified, unheard } => ApiAnswer::Shown(api::Shown {
            token: token_from(token),
            list: Some(list_from(view)?),
            unverified: *unverified,
            unheard: regions_from(*unheard),
        }),
        Answer::Decided { outcome, .. } | Answer::Recorded { outcome, .. }
            if list::Outcome::is_redacted(&outcome.bytes) =>
        {
            ApiAnswer::Error(api::Error::new(ErrorCode::OutcomeErased, ""))
        }
        Answer::Decided { token, outcome, view } => ApiAnswer::Decided(api::Decided {
            id: id.into(),
            token: token_from(token),
            outcome: Some(outcome_from(key, outcome)?),
            unheard: regions_from(outcome.unheard),
            list: view.as_ref().map(list_from).transpose()?,
        }),
        Answer::Recorded { token, outcome } => ApiAnswer::Recorded(api::Recorded {
            // Only a request for a receipt has no id.
            shopper: list::Outcome::decode(&outcome.bytes)?.buyer.filter(|_| id.is_empty()).map(Into::into),
            token: token_from(token),
            outcome: Some(outcome_from(key, outcome)?),
        }),
        Answer::Names { .. } | Answer::Feed(_) => unreachable!("a history is of single lists"),
        Answer::Refused(refusal) => {
            let unix_millis = match *refusal {
                Refusal::EditIdExpired { unix_millis } | Refusal::UnverifiedId { unix_millis } => unix_millis,
                _ => 0,
            };
            ApiAnswer::Error(api::Error { unix_millis, ..api::Error::new(code_from(*refusal), "") })
        }
        Answer::Unknown => ApiAnswer::Error(api::Error::new(ErrorCode::Unknown, "")),
    })
}

pub fn code_from(refusal: Refusal) -> ErrorCode {
    match refusal {
        Refusal::NotHere => ErrorCode::NoReplica,
        Refusal::Invalid | Refusal::IdAhead | Refusal::NotItsAnswer => ErrorCode::Invalid,
        Refusal::NotFound | Refusal::NoReceipt => ErrorCode::NotFound,
        Refusal::IdReused => ErrorCode::IdReused,
        Refusal::TokenTooOld => ErrorCode::TokenTooOld,
        Refusal::IdExpired
        | Refusal::ReceiptExpired
        | Refusal::CursorExpired
        | Refusal::EditIdExpired { .. } => ErrorCode::IdExpired,
        Refusal::TooLarge => ErrorCode::TooLarge,
        Refusal::Overloaded
        | Refusal::CacheFull
        | Refusal::ListMemory
        | Refusal::ListWork
        | Refusal::StoreBehind
        | Refusal::LogBehind
        | Refusal::LinkFull
        | Refusal::TimedOut => ErrorCode::Overloaded,
        Refusal::NoMajority => ErrorCode::NoMajority,
        Refusal::NotAllHeard => ErrorCode::NotAllHeard,
        Refusal::SessionUnreachable => ErrorCode::SessionUnreachable,
        Refusal::SessionLost => ErrorCode::SessionLost,
        Refusal::Behind
        | Refusal::CopiesApart
        | Refusal::Disputed { .. }
        | Refusal::CounterDisputed
        | Refusal::Damaged
        | Refusal::UnverifiedId { .. }
        | Refusal::LacksEarlierEdit => ErrorCode::Behind,
        Refusal::DiskFull => ErrorCode::DiskFull,
    }
}

pub fn token_from(token: &Token) -> String {
    let (mut text, mut bytes) = (token.frontier.turn.to_string(), Vec::new());
    for Dot { origin, number } in token.frontier.seen.iter() {
        write!(text, "_{:x}.{number}", origin.0).expect("a string takes any text");
    }
    text.push('~');
    token.write(&mut bytes);
    let digits = bytes.into_iter().flat_map(|byte: u8| [byte >> 4, byte & 15]);
    text.extend(digits.filter_map(|digit| char::from_digit(digit.into(), 16)));
    text
}

fn parse_tokens(tokens: &str) -> Token {
    let parse = |text: &str| {
        let hex = text.split_once('~')?.1;
        let bytes = (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).ok());
        Token::read(&bytes.collect::<Option<Vec<_>>>()?).ok().map(Token::without_enclosure)
    };
    let mut each = (tokens.split(',').filter(|text| !text.is_empty()))
        .map(|text| parse(text).expect("sessions send the tokens they got"));
    let mut joined = each.next().unwrap_or_default();
    each.for_each(|token| joined.join(&token));
    joined
}

fn id_from(text: &str) -> RequestId {
    RequestId(uuid::Uuid::try_parse(text).expect("sessions make sound ids").into_bytes())
}

fn regions_from(seats: Seats) -> Vec<String> {
    seats.iter().map(|seat| REGIONS.get(seat.index()).map_or("nowhere", |name| name).into()).collect()
}

fn list_from(view: &View) -> Result<api::List, Malformed> {
    let list = list::View::decode(&view.bytes)?;
    let api::Receipt { items, claims, fields, item_fields } = receipt_from(list);
    let ends = list.claim_ends().map(|(item, unix_millis)| api::ClaimEnd { item: item.into(), unix_millis });
    let claim_ends = ends.collect();
    Ok(api::List {
        items,
        claims,
        fields,
        item_fields,
        claim_ends,
        round: list.round,
        position: view.position,
    })
}

fn receipt_from(list: list::View) -> api::Receipt {
    let (mut fields, mut item_fields) = (Vec::new(), Vec::new());
    for (item, name, text) in list.fields() {
        let (name, text) = (name.into(), text.into());
        match item {
            None => fields.push(api::Field { name, text }),
            Some(item) => item_fields.push(api::ItemField { item: item.into(), name, text }),
        }
    }
    api::Receipt {
        items: list.items().map(|(name, quantity)| api::Item { name: name.into(), quantity }).collect(),
        claims: list
            .claims()
            .map(|(item, shopper)| api::Claim { item: item.into(), shopper: shopper.into() })
            .collect(),
        fields,
        item_fields,
    }
}

fn outcome_from(key: &Key, outcome: &Outcome) -> Result<api::Outcome, Malformed> {
    let list::Outcome { verdict, round, holder, quantity, quantities, item, receipt, .. } =
        list::Outcome::decode(&outcome.bytes)?;
    let verdict = match verdict {
        list::Verdict::Won => api::Verdict::Won,
        list::Verdict::Lost => api::Verdict::Lost,
        list::Verdict::Absent => api::Verdict::Absent,
        list::Verdict::Released => api::Verdict::Released,
        list::Verdict::NotHeld => api::Verdict::NotHeld,
        list::Verdict::Erased => api::Verdict::Erased,
        list::Verdict::Changed => api::Verdict::Changed,
        list::Verdict::Kept => api::Verdict::Kept,
    };
    Ok(api::Outcome {
        verdict: verdict.into(),
        position: outcome.position,
        round,
        stamp: format!("{:017}-{}", outcome.stamp, key.name()),
        holder: holder.map(Into::into),
        quantity,
        quantities: quantities.map(|(name, quantity)| api::Item { name: name.into(), quantity }).collect(),
        item: item.map(Into::into),
        receipt: receipt.map(receipt_from),
    })
}
