//! From the API's messages to a history's attempts.

use std::collections::BTreeMap;

use trellis_api as api;
use trellis_api::request::Call as ApiCall;
use trellis_api::response::Answer as ApiAnswer;

use super::{Answer, Attempt, Call, Code, List, Numbered, Outcome, Receipt, Route, SyncLevel, Text, Verdict};
use crate::batch;

impl Attempt {
    /// An attempt that has had no answer so far. Record it as it is if none comes.
    pub fn sent(route: Route, sent_us: u64, request: &ApiCall) -> Self {
        if let Some(edit) = batch::of_call(request) {
            let call = match request {
                ApiCall::Batch(_) => Call::Batch(edit.edits.iter().map(part).collect()),
                _ => part(&edit.edits[0]),
            };
            let numbered = Numbered { writer: text(&edit.writer), number: edit.number };
            return Self {
                id: text(&edit.id),
                token: text(&edit.token),
                numbered: Some(numbered).filter(|it| !it.writer.is_empty() || it.number > 0),
                only_seen: edit.only_seen,
                after: edit.after.iter().map(Text::from).collect(),
                answered_token: text(&edit.answered),
                ..Self::new(route, sent_us, text(&edit.list), call)
            };
        }
        let (list, id, token, call) = match request {
            ApiCall::Claim(claim) => {
                let (item, shopper, sync) = (text(&claim.item), text(&claim.shopper), claim.sync().into());
                let for_s = claim.for_s;
                let call = match &claim.items[..] {
                    [] => Call::Claim { item, shopper, for_s, sync },
                    items if item.is_empty() => {
                        Call::ClaimAll { for_s, items: items.iter().map(Text::from).collect(), shopper, sync }
                    }
                    // Invalid, as a claim of nothing is.
                    _ => Call::ClaimAll { for_s, items: Vec::new(), shopper, sync },
                };
                (&claim.list, claim.id.as_str(), &claim.token, call)
            }
            ApiCall::Release(release) => {
                let (item, shopper) = (text(&release.item), text(&release.shopper));
                let call = Call::Release { item, shopper, sync: release.sync().into() };
                (&release.list, release.id.as_str(), &release.token, call)
            }
            ApiCall::Keep(keep) => {
                let items = match &keep.items[..] {
                    [] => vec![text(&keep.item)],
                    items => items.iter().filter(|_| keep.item.is_empty()).map(Text::from).collect(),
                };
                let call = Call::Keep {
                    items,
                    shopper: text(&keep.shopper),
                    for_s: keep.for_s,
                    sync: keep.sync().into(),
                };
                (&keep.list, keep.id.as_str(), &keep.token, call)
            }
            ApiCall::Checkout(checkout) | ApiCall::CheckoutExpecting(checkout) => {
                let item = |it: &api::Item| (text(&it.name), it.quantity);
                let expect = checkout.expect.as_ref().map(|it| it.items.iter().map(item).collect());
                let (shopper, sync) = (text(&checkout.shopper), checkout.sync().into());
                let call = Call::Checkout { shopper, round: checkout.round, expect, sync };
                (&checkout.list, checkout.id.as_str(), &checkout.token, call)
            }
            ApiCall::Erase(erase) => {
                (&erase.list, erase.id.as_str(), &erase.token, Call::Erase { sync: erase.sync().into() })
            }
            ApiCall::Read(read) => {
                (&read.list, "", &read.token, if read.ordered { Call::OrderedRead } else { Call::Read })
            }
            ApiCall::Outcome(ask) => (&ask.list, ask.id.as_str(), &ask.token, Call::GetOutcome),
            ApiCall::Receipt(ask) => (&ask.list, "", &ask.token, Call::GetReceipt { round: ask.round }),
            other => panic!("a history is of lists, and {other:?} is not about one"),
        };
        let brief = matches!(
            request,
            ApiCall::Claim(api::ClaimRequest { brief: true, .. })
                | ApiCall::Keep(api::KeepRequest { brief: true, .. })
                | ApiCall::Release(api::ReleaseRequest { brief: true, .. })
        );
        Self { id: text(id), token: text(token), brief, ..Self::new(route, sent_us, text(list), call) }
    }

    #[must_use]
    pub fn answered(mut self, answered_us: u64, answer: &ApiAnswer) -> Self {
        self.answered_us = answered_us;
        self.answer = convert(answer).unwrap_or_else(|flaw| Answer::Malformed(format!("{flaw}: {answer:?}")));
        if let ApiAnswer::Edited(api::Edited { copies: Some(copies), .. }) = answer {
            self.copies = *copies;
        }
        let id = match answer {
            ApiAnswer::Edited(api::Edited { id, .. }) | ApiAnswer::Decided(api::Decided { id, .. }) => id,
            ApiAnswer::Error(error) if error.code() == api::ErrorCode::Unknown && !error.id.is_empty() => {
                &error.id
            }
            ApiAnswer::Error(error) => return Self { fresh_token: text(&error.token), ..self },
            _ => return self,
        };
        if self.id.is_empty() && self.numbered.is_none() {
            (self.id, self.id_was_made) = (text(id), true);
        } else if !self.id.eq_ignore_ascii_case(id) {
            self.answer = Answer::Malformed(format!("another id than the one sent: {answer:?}"));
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

fn part(edit: &api::BatchEdit) -> Call {
    let (item, owner, field) = (text(edit.item()), edit.item.as_deref().map(text), text(edit.field()));
    match edit.op() {
        api::Op::Add => Call::Add { item, quantity: edit.quantity.unwrap_or(1) },
        api::Op::Change => Call::Change { item, by: edit.by() },
        api::Op::Set => Call::Set { item, quantity: edit.quantity() },
        api::Op::Remove => Call::Remove { item },
        api::Op::Put => Call::Put { item: owner, field, text: text(edit.text()) },
        api::Op::Unset => Call::Unset { item: owner, field },
        // Invalid, as an empty batch is.
        api::Op::Unspecified => Call::Batch(Vec::new()),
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
        ApiAnswer::Recorded(api::Recorded { token, outcome: bought, shopper: Some(shopper) }) => {
            Answer::Bought { token: text(token), shopper: text(shopper), outcome: outcome(bought.as_ref())? }
        }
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
        api::Verdict::Erased => Verdict::Erased,
        api::Verdict::Changed => Verdict::Changed,
        api::Verdict::Kept => Verdict::Kept,
    };
    let receipt =
        outcome.receipt.as_ref().map(|it| contents(&it.items, &it.claims, &it.fields, &it.item_fields));
    Ok(Box::new(Outcome {
        verdict,
        position: outcome.position,
        round: outcome.round,
        stamp: text(&outcome.stamp),
        holder: outcome.holder.as_deref().map(text),
        quantity: outcome.quantity,
        quantities: contents(&outcome.quantities, &[], &[], &[])?.items,
        item: outcome.item.as_deref().map(text),
        receipt: receipt.transpose()?,
    }))
}

fn list(list: &api::List) -> Result<List, Flaw> {
    let Receipt { items, claims, fields, item_fields } =
        contents(&list.items, &list.claims, &list.fields, &list.item_fields)?;
    let claim_ends = list.claim_ends.iter().map(|end| (Text::from(&end.item), end.unix_millis)).collect();
    Ok(List { items, claims, fields, item_fields, claim_ends, round: list.round, position: list.position })
}

fn contents(
    items: &[api::Item],
    claims: &[api::Claim],
    fields: &[api::Field],
    of_items: &[api::ItemField],
) -> Result<Receipt, Flaw> {
    let is_sorted = items.is_sorted_by(|a, b| a.name < b.name)
        && claims.is_sorted_by(|a, b| a.item < b.item)
        && fields.is_sorted_by(|a, b| a.name < b.name)
        && of_items.is_sorted_by(|a, b| (&a.item, &a.name) < (&b.item, &b.name));
    if !is_sorted {
        return Err("names are repeated or out of order");
    }
    let mut item_fields = BTreeMap::<_, BTreeMap<_, _>>::new();
    for field in of_items {
        item_fields.entry(text(&field.item)).or_default().insert(text(&field.name), text(&field.text));
    }
    Ok(Receipt {
        fields: fields.iter().map(|field| (text(&field.name), text(&field.text))).collect(),
        item_fields,
        items: items.iter().map(|item| (text(&item.name), item.quantity)).collect::<BTreeMap<_, _>>(),
        claims: claims.iter().map(|claim| (text(&claim.item), text(&claim.shopper))).collect(),
    })
}

fn text(text: &str) -> Text {
    text.into()
}
