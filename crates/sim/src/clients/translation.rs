//! Between the API, which the workload and the checker speak, and a replica's requests and answers.
//!
//! Tokens here are unsigned and legible: `turn_origin.number_…`.

use std::fmt::Write;

use trellis_api::request::Call;
use trellis_api::response::Answer as ApiAnswer;
use trellis_api::{self as api, ErrorCode};
use trellis_lattice::list::{self, Edit, Operation};
use trellis_lattice::{Dot, Key, Malformed, Numbered, Origin};
use trellis_replica::{Action, Answer, Frontier, Outcome, Refusal, RequestId, Seats, SyncLevel, View};

use crate::shape::REGIONS;

/// The list, the session and the action of a call.
pub fn request_of(call: &Call) -> (Key, Frontier, Action) {
    let edit = |id: &str, writer: &str, number, only_seen, edit: Edit| Action::Edit {
        id: (!id.is_empty()).then(|| id_from(id)),
        number: (number > 0).then(|| Numbered::new(writer, number)),
        only_seen,
        named_edits: Default::default(),
        edit: edit.encode(),
    };
    let order = |id: &str, operation: Operation, sync, brief| {
        let sync = match sync {
            api::Sync::Reachable => SyncLevel::Reachable,
            api::Sync::All => SyncLevel::All,
            api::Sync::Session => SyncLevel::Session,
        };
        Action::Order { id: id_from(id), operation: operation.encode().into(), sync, brief }
    };
    let (list, token, action) = match call {
        Call::Add(it) => (
            &it.list,
            &it.token,
            edit(
                &it.id,
                &it.writer,
                it.number,
                it.only_seen,
                Edit::Add { item: &it.item, quantity: it.quantity.unwrap_or(1) },
            ),
        ),
        Call::Change(it) => (
            &it.list,
            &it.token,
            edit(&it.id, &it.writer, it.number, it.only_seen, Edit::Change { item: &it.item, by: it.by }),
        ),
        Call::Set(it) => (
            &it.list,
            &it.token,
            edit(
                &it.id,
                &it.writer,
                it.number,
                it.only_seen,
                Edit::Set { item: &it.item, quantity: it.quantity },
            ),
        ),
        Call::Remove(it) => (
            &it.list,
            &it.token,
            edit(&it.id, &it.writer, it.number, it.only_seen, Edit::Remove { item: &it.item }),
        ),
        Call::Claim(it) => {
            let claim = Operation::Claim { item: &it.item, shopper: &it.shopper };
            (&it.list, &it.token, order(&it.id, claim, it.sync(), it.brief))
        }
        Call::Release(it) => {
            let release = Operation::Release { item: &it.item, shopper: &it.shopper };
            (&it.list, &it.token, order(&it.id, release, it.sync(), it.brief))
        }
        Call::Checkout(it) => {
            let checkout = Operation::Checkout { shopper: &it.shopper, round: it.round };
            (&it.list, &it.token, order(&it.id, checkout, it.sync(), it.brief))
        }
        Call::Read(it) => (&it.list, &it.token, if it.ordered { Action::OrderedRead } else { Action::Read }),
        Call::Outcome(it) => (&it.list, &it.token, Action::Outcome { id: id_from(&it.id) }),
        _ => unreachable!("the workload is all lists"),
    };
    (Key::new(list::KIND, list), frontier_from(token).expect("sessions send the tokens they got"), action)
}

pub fn api_answer(key: &Key, id: &str, answer: &Answer) -> Result<ApiAnswer, Malformed> {
    Ok(match answer {
        Answer::Edited { token } => {
            ApiAnswer::Edited(api::Edited { id: id.into(), token: token_from(token) })
        }
        Answer::Shown { token, view, unverified, unheard } => ApiAnswer::Shown(api::Shown {
            token: token_from(token),
            list: Some(list_from(view)?),
            unverified: *unverified,
            unheard: regions_from(*unheard),
        }),
        Answer::Decided { token, outcome, view } => ApiAnswer::Decided(api::Decided {
            id: id.into(),
            token: token_from(token),
            outcome: Some(outcome_from(key, outcome)?),
            unheard: regions_from(outcome.unheard),
            list: view.as_ref().map(list_from).transpose()?,
        }),
        Answer::Recorded { token, outcome } => ApiAnswer::Recorded(api::Recorded {
            token: token_from(token),
            outcome: Some(outcome_from(key, outcome)?),
        }),
        Answer::Refused(refusal) => ApiAnswer::Error(api::Error::new(code_from(*refusal), "")),
        Answer::Unknown => ApiAnswer::Error(api::Error::new(ErrorCode::Unknown, "")),
    })
}

pub fn code_from(refusal: Refusal) -> ErrorCode {
    match refusal {
        Refusal::NotHere => ErrorCode::NoReplica,
        Refusal::Invalid | Refusal::IdAhead => ErrorCode::Invalid,
        Refusal::NotFound => ErrorCode::NotFound,
        Refusal::IdReused => ErrorCode::IdReused,
        Refusal::TokenTooOld => ErrorCode::TokenTooOld,
        Refusal::IdExpired => ErrorCode::IdExpired,
        Refusal::TooLarge => ErrorCode::TooLarge,
        Refusal::Overloaded
        | Refusal::CacheFull
        | Refusal::ListMemory
        | Refusal::ListTime
        | Refusal::ListGaps
        | Refusal::StoreBehind
        | Refusal::LogBehind
        | Refusal::TimedOut => ErrorCode::Overloaded,
        Refusal::NoMajority => ErrorCode::NoMajority,
        Refusal::NotAllHeard => ErrorCode::NotAllHeard,
        Refusal::SessionUnreachable => ErrorCode::SessionUnreachable,
        Refusal::SessionLost => ErrorCode::SessionLost,
        Refusal::Behind | Refusal::Damaged => ErrorCode::Behind,
        Refusal::DiskFull => ErrorCode::DiskFull,
    }
}

pub fn token_from(frontier: &Frontier) -> String {
    let mut token = frontier.turn.to_string();
    for Dot { origin, number } in frontier.seen.iter() {
        write!(token, "_{:x}.{number}", origin.0).expect("a string takes any text");
    }
    token
}

fn frontier_from(tokens: &str) -> Option<Frontier> {
    let mut frontier = Frontier::default();
    for part in tokens.split([',', '_']).filter(|part| !part.is_empty()) {
        match part.split_once('.') {
            None => frontier.turn = frontier.turn.max(part.parse().ok()?),
            Some((origin, number)) => {
                let origin = Origin(u64::from_str_radix(origin, 16).ok()?);
                frontier.seen.add(Dot { origin, number: number.parse().ok()? });
            }
        }
    }
    Some(frontier)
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
    Ok(api::List { items, claims, fields, item_fields, round: list.round, position: view.position })
}

fn receipt_from(list: list::View) -> api::Receipt {
    api::Receipt {
        items: list.items().map(|(name, quantity)| api::Item { name: name.into(), quantity }).collect(),
        claims: list
            .claims()
            .map(|(item, shopper)| api::Claim { item: item.into(), shopper: shopper.into() })
            .collect(),
        ..Default::default()
    }
}

fn outcome_from(key: &Key, outcome: &Outcome) -> Result<api::Outcome, Malformed> {
    let list::Outcome { verdict, round, holder, quantity, receipt } = list::Outcome::decode(&outcome.bytes)?;
    let verdict = match verdict {
        list::Verdict::Won => api::Verdict::Won,
        list::Verdict::Lost => api::Verdict::Lost,
        list::Verdict::Absent => api::Verdict::Absent,
        list::Verdict::Released => api::Verdict::Released,
        list::Verdict::NotHeld => api::Verdict::NotHeld,
    };
    Ok(api::Outcome {
        verdict: verdict.into(),
        position: outcome.position,
        round,
        stamp: format!("{:017}-{}", outcome.stamp, key.name()),
        holder: holder.map(Into::into),
        quantity,
        receipt: receipt.map(receipt_from),
    })
}
