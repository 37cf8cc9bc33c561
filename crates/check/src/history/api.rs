//! From the API's messages to a history's attempts.

use std::collections::BTreeMap;

use trellis_api as api;
use trellis_api::request::Call as ApiCall;
use trellis_api::response::Answer as ApiAnswer;

use super::{Answer, Attempt, Call, Code, List, Numbered, Outcome, Receipt, Route, SyncLevel, Text, Verdict};

impl Attempt {
    /// An attempt that has had no answer so far. Record it as it is if none comes.
    pub fn sent(route: Route, sent_us: u64, request: &ApiCall) -> Self {
        let (list, id, token, call) = match request {
            ApiCall::Add(add) => {
                let call = Call::Add { item: text(&add.item), quantity: add.quantity.unwrap_or(1) };
                (&add.list, add.id.as_str(), &add.token, call)
            }
            ApiCall::Change(change) => {
                let call = Call::Change { item: text(&change.item), by: change.by };
                (&change.list, change.id.as_str(), &change.token, call)
            }
            ApiCall::Set(set) => {
                let call = Call::Set { item: text(&set.item), quantity: set.quantity };
                (&set.list, set.id.as_str(), &set.token, call)
            }
            ApiCall::Remove(remove) => {
                (&remove.list, remove.id.as_str(), &remove.token, Call::Remove { item: text(&remove.item) })
            }
            ApiCall::Claim(claim) => {
                let (item, shopper, sync) = (text(&claim.item), text(&claim.shopper), claim.sync().into());
                (&claim.list, claim.id.as_str(), &claim.token, Call::Claim { item, shopper, sync })
            }
            ApiCall::Release(release) => {
                let (item, shopper) = (text(&release.item), text(&release.shopper));
                let call = Call::Release { item, shopper, sync: release.sync().into() };
                (&release.list, release.id.as_str(), &release.token, call)
            }
            ApiCall::Checkout(checkout) => {
                let (shopper, sync) = (text(&checkout.shopper), checkout.sync().into());
                let call = Call::Checkout { shopper, round: checkout.round, sync };
                (&checkout.list, checkout.id.as_str(), &checkout.token, call)
            }
            ApiCall::Read(read) => {
                (&read.list, "", &read.token, if read.ordered { Call::OrderedRead } else { Call::Read })
            }
            ApiCall::Outcome(ask) => (&ask.list, ask.id.as_str(), &ask.token, Call::GetOutcome),
            other => panic!("a history is of lists, and {other:?} is not about one"),
        };
        let (list, id, token) = (text(list), text(id), text(token));
        let (writer, number, only_seen) = match request {
            ApiCall::Add(edit) => (edit.writer.as_str(), edit.number, edit.only_seen),
            ApiCall::Change(edit) => (edit.writer.as_str(), edit.number, edit.only_seen),
            ApiCall::Set(edit) => (edit.writer.as_str(), edit.number, edit.only_seen),
            ApiCall::Remove(edit) => (edit.writer.as_str(), edit.number, edit.only_seen),
            _ => ("", 0, false),
        };
        let numbered = (!writer.is_empty() || number > 0).then(|| Numbered { writer: text(writer), number });
        let (answered_us, answer, is_final) = (sent_us, Answer::None, false);
        Self { route, sent_us, answered_us, list, id, token, call, numbered, only_seen, answer, is_final }
    }

    #[must_use]
    pub fn answered(mut self, answered_us: u64, answer: &ApiAnswer) -> Self {
        self.answered_us = answered_us;
        self.answer = convert(answer).unwrap_or_else(|flaw| Answer::Malformed(format!("{flaw}: {answer:?}")));
        if let ApiAnswer::Edited(api::Edited { id, .. }) | ApiAnswer::Decided(api::Decided { id, .. }) =
            answer
        {
            if self.id.is_empty() && self.numbered.is_none() {
                self.id = text(id);
            } else if !self.id.eq_ignore_ascii_case(id) {
                self.answer = Answer::Malformed(format!("another id than the one sent: {answer:?}"));
            }
        }
        self
    }

    /// Marks a read as one of the final ones.
    #[must_use]
    pub fn into_final(self) -> Self {
        Self { is_final: true, ..self }
    }
}

impl From<api::Sync> for SyncLevel {
    fn from(sync: api::Sync) -> Self {
        match sync {
            api::Sync::Reachable => Self::Reachable,
            api::Sync::All => Self::All,
            api::Sync::Session => Self::Session,
        }
    }
}

type Flaw = &'static str;

fn convert(answer: &ApiAnswer) -> Result<Answer, Flaw> {
    let regions = |names: &[String]| names.iter().map(|name| text(name)).collect();
    Ok(match answer {
        ApiAnswer::Error(error) => Answer::Error(Code(error.code())),
        ApiAnswer::Edited(edited) => Answer::Edited { token: text(&edited.token) },
        ApiAnswer::Decided(decided) => Answer::Decided {
            token: text(&decided.token),
            outcome: outcome(decided.outcome.as_ref())?,
            unheard: regions(&decided.unheard),
            list: decided.list.as_ref().map(list).transpose()?,
        },
        ApiAnswer::Shown(shown) => Answer::Shown {
            token: text(&shown.token),
            list: list(shown.list.as_ref().ok_or("no list")?)?,
            unverified: shown.unverified,
            unheard: regions(&shown.unheard),
        },
        ApiAnswer::Recorded(recorded) => {
            Answer::Recorded { token: text(&recorded.token), outcome: outcome(recorded.outcome.as_ref())? }
        }
        ApiAnswer::Joined(_) => return Err("an answer to a join of tokens"),
        ApiAnswer::CounterDecided(_) | ApiAnswer::CounterShown(_) | ApiAnswer::CounterRecorded(_) => {
            return Err("an answer about a counter");
        }
    })
}

fn outcome(outcome: Option<&api::Outcome>) -> Result<Box<Outcome>, Flaw> {
    let outcome = outcome.ok_or("no outcome")?;
    let verdict = match outcome.verdict() {
        api::Verdict::Unspecified => return Err("no verdict"),
        api::Verdict::Won => Verdict::Won,
        api::Verdict::Lost => Verdict::Lost,
        api::Verdict::Absent => Verdict::Absent,
        api::Verdict::Released => Verdict::Released,
        api::Verdict::NotHeld => Verdict::NotHeld,
    };
    let receipt = outcome.receipt.as_ref().map(|receipt| contents(&receipt.items, &receipt.claims));
    Ok(Box::new(Outcome {
        verdict,
        position: outcome.position,
        round: outcome.round,
        stamp: text(&outcome.stamp),
        holder: outcome.holder.as_deref().map(text),
        quantity: outcome.quantity,
        receipt: receipt.transpose()?,
    }))
}

fn list(list: &api::List) -> Result<List, Flaw> {
    let Receipt { items, claims } = contents(&list.items, &list.claims)?;
    Ok(List { items, claims, round: list.round, position: list.position })
}

fn contents(items: &[api::Item], claims: &[api::Claim]) -> Result<Receipt, Flaw> {
    if !items.is_sorted_by(|a, b| a.name < b.name) || !claims.is_sorted_by(|a, b| a.item < b.item) {
        return Err("names are repeated or out of order");
    }
    Ok(Receipt {
        items: items.iter().map(|item| (text(&item.name), item.quantity)).collect::<BTreeMap<_, _>>(),
        claims: claims.iter().map(|claim| (text(&claim.item), text(&claim.shopper))).collect(),
    })
}

fn text(text: &str) -> Text {
    text.into()
}
