//! The way on for a session whose edits are on the other side of a cut.
//!
//! It sends each again with `answered`, and so gets tokens in which the new copies stand for the old. Those still cover
//! what it has read, so it stays stranded if it has seen another's edit that is out of reach.

use std::collections::{BTreeMap, HashMap, HashSet};

use futures_util::future::{join_all, try_join_all};
use trellis_api::ErrorCode;
use trellis_api::request::Call;

use super::delivery::deliver;
use super::effects::is_replaced_by;
use super::log::Answered;
use super::unanswered::MAX_AFTER;
use crate::clock::parse_id;
use crate::parts::{
    MAYBE, as_foreign, edit_of, is_foreign, joined, needs_nothing, needs_of, run_of, sees_nothing, sight_of,
    whole,
};
use crate::terms::Terms;
use crate::{Session, call};

const MAX_ROUNDS: usize = 3;
const SPREAD_MILLIS: i64 = 60_000;
const MAX_TOGETHER: usize = 256;
const MAX_RUNS_SENT: usize = 8;

/// Says whether the session has a new token. `terms` are those of the call that got `session_unreachable`.
pub(crate) async fn resend(session: &Session, terms: &Terms) -> bool {
    for round in 0..MAX_ROUNDS {
        let Ok((latest, sent)) = session.token_to_send(terms.deadline).await else { return round > 0 };
        let Some(tokens) = resend_under(session, terms, latest).await else { return round > 0 };
        // A token that has come meanwhile, as from a watch, still needs the old copies.
        let is_done = session.past.is_covered(sent, "");
        session.past.rescued(sent, &tokens);
        if is_done {
            break;
        }
    }
    true
}

/// Gives the tokens that stand for `latest`, if there are any.
async fn resend_under(session: &Session, terms: &Terms, latest: String) -> Option<String> {
    let (answered, mut tokens) = session.past.log().to_resend()?;
    let mut copies = session.past.log().copies_under(&latest).clone();
    let removals = ByItem::of(answered.iter().filter(|it| call::takes(&it.entry.edit) == call::Takes::All));
    let (resent, mut left): (Vec<_>, Vec<_>) =
        answered.iter().partition(|old| copies.contains_key(old.entry.id()));
    let needed = needed(&answered, &removals);
    left.retain(|old| needed.contains(old.entry.id()));
    if !session.past.log().was_resent {
        // A long past has most likely spread. If not, its first answers keep the session stranded, and the next rescue sends it.
        let is_old = |it: &&Answered| {
            parse_id(it.entry.id()).is_some_and(|id| session.client.clock.age_millis(id) > SPREAD_MILLIS)
        };
        let earlier = answered[..answered.len().saturating_sub(MAX_TOGETHER)].iter();
        let spread = BTreeMap::from_iter(earlier.filter(is_old).map(|it| (it.number, it.token.clone())));
        left.retain(|it| !spread.contains_key(&it.number));
        tokens.extend(spread.into_values());
    }
    let beside = joined([latest.clone(), runs_of(session, terms, &answered).await?]);
    let mut resent = ByItem::of(resent);
    while !left.is_empty() {
        let together = take_independent(&mut left);
        let sent_again = together.iter().map(|old| copy_of(old, &resent, &beside));
        let ends = join_all(sent_again.map(|copy| deliver(session, copy, terms.aside(None)))).await;
        for (old, ended) in together.into_iter().zip(ends) {
            match ended.result {
                Ok(answer) => {
                    let needs = if is_foreign(&old.token) { as_foreign } else { needs_of };
                    let token = match call::token_of(&answer) {
                        token if old.seen_at.is_none() => needs(token),
                        token if sees_nothing(&old.token) => joined([needs(token), edit_of(token)]),
                        token => token.into(),
                    };
                    copies.insert(old.entry.id().into(), token);
                    resent.add(old);
                }
                // So old an edit has most likely spread. If not, its first answer keeps the session waiting for it.
                Err(error) if error.code() == ErrorCode::IdExpired || error.last().unix_millis > 0 => {
                    if !is_replaced(old, &removals) {
                        copies.insert(old.entry.id().into(), old.token.clone());
                    }
                }
                Err(_) => {
                    *session.past.log().copies_under(&latest) = copies;
                    return None;
                }
            }
        }
    }
    session.past.log().copies_under(&latest).clear();
    session.past.log().was_resent = true;
    // Only the token of a new copy covers what the session has read.
    let has_new_copy =
        answered.iter().any(|old| copies.get(old.entry.id()).is_some_and(|it| *it != old.token));
    has_new_copy.then(|| {
        tokens.extend(copies.into_values());
        tokens.extend(sight_of(&latest).split(',').filter(|it| needs_nothing(it)).map(String::from));
        joined(tokens)
    })
}

/// A list that overtook an edit's answer has shown it as another's. By these a node lets go of it all the same.
async fn runs_of(session: &Session, terms: &Terms, answered: &[Answered]) -> Option<String> {
    let mut runs =
        Vec::from_iter(answered.iter().flat_map(|it| run_of(&it.token).into_iter().chain(it.runs.clone())));
    while runs.len() > MAX_RUNS_SENT {
        let joins = runs.chunks(MAX_TOGETHER).map(|part| session.join(part.join(","), terms.deadline));
        runs = try_join_all(joins).await.ok()?;
    }
    Some(joined(runs.iter().map(|run| [MAYBE, run].concat())))
}

/// Takes those that need not wait for an earlier one, and so can share a round trip.
fn take_independent<'a>(edits: &mut Vec<&'a Answered>) -> Vec<&'a Answered> {
    let (mut edited, mut taken) = (HashSet::new(), HashSet::new());
    let is_independent = |edit: &mut &Answered| {
        let items = super::items(&edit.entry.edit);
        let is_increase = call::takes(&edit.entry.edit) == call::Takes::Nothing;
        let awaited = if is_increase { &taken } else { &edited };
        let is_free = items.iter().all(|item| !awaited.contains(item));
        if !is_increase {
            taken.extend(items.clone());
        }
        edited.extend(items);
        is_free
    };
    edits.extract_if(..edits.len().min(MAX_TOGETHER), is_independent).collect()
}

#[derive(Default)]
struct ByItem<'a>(HashMap<String, Vec<&'a Answered>>);

impl<'a> ByItem<'a> {
    fn of(edits: impl IntoIterator<Item = &'a Answered>) -> Self {
        let mut all = Self::default();
        edits.into_iter().for_each(|edit| all.add(edit));
        all
    }

    fn add(&mut self, edit: &'a Answered) {
        for item in super::items(&edit.entry.edit) {
            self.0.entry(item).or_default().push(edit);
        }
    }

    fn about(&self, item: &str) -> &[&'a Answered] {
        self.0.get(item).map_or(&[], Vec::as_slice)
    }
}

fn copy_of(old: &Answered, resent: &ByItem, latest_token: &str) -> Call {
    let (mut copy, items) = (Call::clone(&old.entry.edit), super::items(&old.entry.edit));
    // Its token may not cover those that it names, whether or not they are sent again.
    let mut after = call::after(&copy).to_vec();
    let named: HashSet<_> = call::after(&old.entry.edit).iter().map(String::as_str).collect();
    let earlier = items
        .iter()
        .flat_map(|item| resent.about(item))
        .filter(|it| !named.contains(it.entry.id()) && has_seen(old, it));
    let earlier = BTreeMap::from_iter(earlier.map(|it| (it.number, it.entry.id())));
    let excess = (after.len() + earlier.len()).saturating_sub(MAX_AFTER);
    after.extend(earlier.into_values().skip(excess).map(String::from));
    call::set_after(&mut copy, after);
    call::set_answered(&mut copy, format!("{},{latest_token}", whole(&old.token)));
    copy
}

/// The ids of all but the replaced ones. A node wants those that a new copy names, so they are resent too. Their removal then names them.
fn needed<'a>(answered: &'a [Answered], removals: &ByItem) -> HashSet<&'a str> {
    let mut needed = HashSet::new();
    for old in answered.iter().rev() {
        if needed.contains(old.entry.id()) || !is_replaced(old, removals) {
            needed.insert(old.entry.id());
            needed.extend(call::after(&old.entry.edit).iter().map(String::as_str));
        }
    }
    needed
}

fn has_seen(later: &Answered, earlier: &Answered) -> bool {
    // A long run of queued increases need not name each other.
    let takes = |it: &Answered| call::takes(&it.entry.edit) != call::Takes::Nothing;
    let saw = if takes(later) || takes(earlier) { later.saw } else { 0 };
    earlier.seen_at.is_some_and(|it| it <= later.entry.knew.max(saw))
        || call::after(&later.entry.edit).iter().any(|id| id == earlier.entry.id())
}

/// Whether the session has since taken all of this increase away. A new copy could escape that removal until the heal.
/// Any other edit may have taken what the later one has not seen.
fn is_replaced(edit: &Answered, removals: &ByItem) -> bool {
    call::takes(&edit.entry.edit) == call::Takes::Nothing
        && super::parts(&edit.entry.edit).iter().all(|part| {
            let mut later = removals.about(part.item()).iter().rev().filter(|it| has_seen(it, edit));
            later.any(|it| is_replaced_by(&it.entry.edit, part))
        })
}
