//! The way on for a session whose edits are on the other side of a cut.
//!
//! It sends each again with `answered`, and so gets tokens in which the new copies stand for the old. Those still cover
//! what it has read, so it stays stranded if it has seen another's edit that is out of reach.
//!
//! A rescue leaves the session's tokens alone: only the stranded calls carry the new ones. The session moves to the
//! majority with such a call's answer, and otherwise stays where it was.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use trellis_api::ErrorCode;
use trellis_api::request::Call;

use super::delivery::deliver;
use super::effects::is_replaced_by;
use super::log::{Answered, Entry};
use super::unanswered::MAX_AFTER;
use crate::clock::parse_id;
use crate::parts::{
    MAYBE, as_foreign, edit_of, is_foreign, joined, needs_nothing, needs_of, sees_nothing, sight_of, whole,
};
use crate::past::MAX_TOKENS_SENT;
use crate::terms::Terms;
use crate::trials::short_wait;
use crate::{Sent, Session, call};

const MAX_ROUNDS: usize = 3;
const SPREAD_MILLIS: i64 = 60_000;
const MAX_TOGETHER: usize = 256;
const MAX_RUNS_SENT: usize = 8;
const MAX_JOINS_TOGETHER: usize = 8;
const MAX_DRAIN: Duration = Duration::from_secs(1);
const DRAIN_STEP: Duration = Duration::from_millis(10);

/// How far a rescue has come. One that has run out of time goes on from here.
#[derive(Default)]
pub(crate) struct Copies {
    /// The log's `rescues_ended` when it began.
    number: u64,
    /// The ids that `tokens` stand for, each with whether it has a new copy.
    done: HashMap<String, bool>,
    tokens: BTreeSet<String>,
    /// The session's token when the last copy was made.
    under: Option<String>,
    rescued: Option<Rescued>,
}

/// A short text that stands for the session's tokens up to a mark.
#[derive(Clone)]
pub(crate) struct Rescued {
    pub token: String,
    pub sent: Sent,
    number: u64,
    is_long: bool,
}

impl Rescued {
    /// After the call that has carried it. Only a long rescue is worth keeping, and only if the majority has not judged it.
    pub fn end(&self, session: &Session, is_settled: bool) {
        if is_settled || !self.is_long {
            end(session, self.number);
        }
    }
}

fn end(session: &Session, number: u64) {
    let mut log = session.past.log();
    log.rescues_ended = log.rescues_ended.max(number + 1);
    // Whoever has the lock will find its copies outdated.
    if let Ok(mut copies) = session.past.rescue.try_lock() {
        copies.take_if(|it| it.number == number);
    }
}

/// Sends the session's edits to the node that has refused the call with these `terms`, unless another call has just done so.
/// What it gives stands for the session's tokens, at least up to the mark `needed`.
pub(crate) async fn rescue(session: &Session, terms: &Terms, needed: Sent) -> Option<Rescued> {
    let mut copies = tokio::time::timeout_at(terms.deadline.into(), session.past.rescue.lock()).await.ok()?;
    let number = session.past.log().rescues_ended;
    copies.take_if(|it| it.number != number);
    let copies = copies.get_or_insert_with(|| Box::new(Copies { number, ..Copies::default() }));
    if copies.rescued.as_ref().is_none_or(|it| it.sent < needed) {
        copies.catch_up(session, terms).await;
    }
    copies.rescued.clone().filter(|it| it.sent >= needed)
}

impl Copies {
    async fn catch_up(&mut self, session: &Session, terms: &Terms) -> Option<()> {
        // The answers to edits that have left will need the old copies. Later edits wait.
        let until = Instant::now() + short_wait(MAX_DRAIN, terms.deadline);
        while session.past.edits_out.load(Relaxed) > 0 && Instant::now() < until {
            tokio::time::sleep(DRAIN_STEP).await;
        }
        for _ in 0..MAX_ROUNDS {
            let (latest, sent) = session.token_to_send(terms.deadline).await.ok()?;
            if !self.resend_under(session, terms, latest).await? {
                end(session, self.number);
                break;
            }
            self.shorten(session, terms).await?;
            let (token, is_long) = (joined(self.tokens.iter().cloned()), self.done.len() > MAX_TOGETHER);
            self.rescued = Some(Rescued { token, sent, number: self.number, is_long });
            // A token that has come meanwhile, as from a watch, still needs the old copies.
            if session.past.is_covered(sent, "") {
                break;
            }
        }
        Some(())
    }

    /// Says whether the tokens now stand for `latest`. Only that of a new copy covers what the session has read.
    async fn resend_under(&mut self, session: &Session, terms: &Terms, latest: String) -> Option<bool> {
        let is_current = self.under.as_ref() == Some(&latest);
        if !is_current && self.done.len() <= MAX_TOGETHER {
            (self.done, self.tokens) = Default::default();
        }
        let (answered, kept) = session.past.log().to_resend()?;
        let removals =
            ByItem::of(answered.iter().filter(|it| call::takes(&it.entry.edit) == call::Takes::All));
        if !session.past.log().was_resent {
            // A long past has most likely spread. If not, its first answers keep the session stranded, and the next rescue sends it.
            for old in &answered[..answered.len().saturating_sub(MAX_TOGETHER)] {
                let age = parse_id(old.entry.id()).map_or(0, |id| session.client.clock.age_millis(id));
                if age > SPREAD_MILLIS && !self.done.contains_key(old.entry.id()) {
                    self.note(old, old.token.clone(), false);
                }
            }
        }
        let mut copied =
            Vec::from_iter(answered.iter().filter(|it| self.done.get(it.entry.id()) == Some(&true)));
        let unanswered = Vec::from_iter(session.past.log().unanswered.standing().cloned());
        let needed = needed(&answered, &removals, &unanswered);
        let is_left =
            |it: &&Answered| needed.contains(it.entry.id()) && !self.done.contains_key(it.entry.id());
        let mut left = Vec::from_iter(answered.iter().filter(is_left));
        if left.is_empty() && !is_current {
            left.extend(copied.pop());
        }
        let runs = if left.is_empty() { String::new() } else { runs_of(session, terms).await? };
        let earlier = session.past.log().resent_earlier();
        let (mut resent, beside) = (ByItem::of(earlier.iter().chain(copied)), joined([latest.clone(), runs]));
        while !left.is_empty() {
            let (together, mut has_failed) = (take_independent(&mut left), false);
            let sent_again = together.iter().map(|old| copy_of(old, &resent, &beside));
            let ends = join_all(sent_again.map(|copy| deliver(session, copy, terms.aside(None)))).await;
            for (old, ended) in together.into_iter().zip(ends) {
                match ended.result {
                    Ok(answer) => {
                        if ended.trail.link != terms.trail.link {
                            // That node may be behind the cut, where a later list would show the copy as another's.
                            session.past.log().note_repeat(old.entry.id(), call::token_of(&answer));
                        }
                        let token = token_of_copy(old, call::token_of(&answer));
                        if token != old.token {
                            self.under = Some(latest.clone());
                        }
                        self.note(old, token, true);
                        resent.add(old);
                        session.past.log().note_resent(old.entry.id());
                    }
                    // So old an edit has most likely spread. If not, its first answer keeps the session waiting for it.
                    Err(error) if error.code() == ErrorCode::IdExpired || error.last().unix_millis > 0 => {
                        if !is_replaced(old, &removals) {
                            self.note(old, old.token.clone(), false);
                        }
                    }
                    Err(_) => has_failed = true,
                }
            }
            if has_failed {
                return None;
            }
        }
        session.past.log().was_resent = true;
        self.tokens.extend(kept);
        self.tokens.extend(sight_of(&latest).split(',').filter(|it| needs_nothing(it)).map(String::from));
        Some(self.under == Some(latest))
    }

    fn note(&mut self, old: &Answered, token: String, is_copy: bool) {
        self.done.insert(old.entry.id().into(), is_copy);
        self.tokens.insert(token);
    }

    /// Each piece's join takes its place at once, since another may run out of time.
    async fn shorten(&mut self, session: &Session, terms: &Terms) -> Option<()> {
        while self.tokens.len() > MAX_TOKENS_SENT {
            let some = Vec::from_iter(self.tokens.iter().take(MAX_JOINS_TOGETHER * MAX_TOGETHER).cloned());
            let join = |piece: &[String]| session.join(joined(piece.iter().cloned()), terms.deadline);
            let ends = join_all(some.chunks(MAX_TOGETHER).map(join)).await;
            for (piece, _) in some.chunks(MAX_TOGETHER).zip(&ends).filter(|it| it.1.is_ok()) {
                piece.iter().for_each(|old| _ = self.tokens.remove(old));
            }
            self.tokens.extend(ends.iter().flatten().cloned());
            ends.iter().all(Result::is_ok).then_some(())?;
        }
        Some(())
    }
}

/// The session sees as much of it as of the first answer.
fn token_of_copy(old: &Answered, answer: &str) -> String {
    let needs = if is_foreign(&old.token) { as_foreign } else { needs_of };
    match old.seen_at {
        None => needs(answer),
        Some(_) if sees_nothing(&old.token) => joined([needs(answer), edit_of(answer)]),
        Some(_) => answer.into(),
    }
}

/// A list that overtook an edit's answer has shown it as another's. By these a node lets go of it all the same.
async fn runs_of(session: &Session, terms: &Terms) -> Option<String> {
    let was_rescued = session.past.was_rescued_since(Sent::default());
    let mut runs = session.past.log().runs(was_rescued);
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

/// The ids of all but the replaced ones. A node wants those that a new copy or an unanswered edit names,
/// so they are resent too. Their removal then names them.
fn needed<'a>(answered: &'a [Answered], removals: &ByItem, unanswered: &'a [Entry]) -> HashSet<&'a str> {
    let mut needed =
        HashSet::from_iter(unanswered.iter().flat_map(|it| call::after(&it.edit)).map(String::as_str));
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
