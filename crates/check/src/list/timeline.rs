//! A list's attempts in the order in which they ended, linked by their tokens.
//!
//! Tokens are opaque, but a token covers the answer that gave it, and that answer covers the token
//! sent for it. So the answers behind an attempt's tokens, its parents, lead to all of its past.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashMapExt};
use smallvec::SmallVec;

use crate::circumstances::Circumstances;
use crate::history::{Answer, Attempt};

pub struct Timeline<'a> {
    /// Parents come before their children.
    pub attempts: Vec<&'a Attempt>,
    pub links: Vec<Link>,
    /// When an answer first showed each later round.
    rounds: Vec<(u64, u64)>,
}

pub struct Link {
    pub parents: SmallVec<[usize; 2]>,
    /// The same for the tokens in an edit's `answered`, which bear only on the token of its answer.
    pub carried: SmallVec<[usize; 2]>,
    /// The same for the tokens that were sent behind `shown.`. Nothing is demanded on their account.
    pub repeats_shown: SmallVec<[usize; 2]>,
    /// Every token that was sent came from a recorded answer.
    pub traced: bool,
    /// The last time at which an answer behind its tokens can have told of others' edits.
    pub told_us: u64,
    /// The furthest position that the tokens sent cover.
    pub floor: Reach,
    /// The furthest position that the answer's token covers.
    pub reach: Reach,
}

impl Link {
    pub fn givers(&self) -> impl Iterator<Item = usize> {
        self.parents.iter().chain(&self.carried).copied()
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reach {
    pub position: u64,
    /// The attempt that was shown this position.
    pub witness: usize,
}

impl<'a> Timeline<'a> {
    pub fn new(mut attempts: Vec<&'a Attempt>) -> Self {
        attempts.sort_by_key(|attempt| (ended_us(attempt), attempt.sent_us));
        let mut links: Vec<Link> = Vec::with_capacity(attempts.len());
        // Many answers may give the same token. Any of them is covered, but the session's own says most.
        let mut givers = HashMap::with_capacity(attempts.len());
        let mut own_givers = HashMap::with_capacity(attempts.len());
        for (index, attempt) in attempts.iter().enumerate() {
            let session = attempt.route.session;
            let giver = |token| own_givers.get(&(session, token)).or_else(|| givers.get(token)).copied();
            let tokens = || attempt.token.split(',').filter(|_| !attempt.token.is_empty());
            let parents: SmallVec<[usize; 2]> = tokens().filter_map(giver).collect();
            let carried: SmallVec<_> =
                attempt.answered_token.split_terminator(',').filter_map(giver).collect();
            let repeats_shown = tokens().filter_map(|it| giver(it.strip_prefix("shown.")?)).collect();
            let furthest =
                |givers: &[usize]| givers.iter().map(|&at| links[at].reach).max().unwrap_or_default();
            let floor = furthest(&parents);
            let reach = match position_shown(attempt) {
                Some(position) if position > floor.position => Reach { position, witness: index },
                _ => floor.max(furthest(&carried)),
            };
            let traced = parents.len() == tokens().count();
            let is_known = traced && carried.len() == attempt.answered_token.split_terminator(',').count();
            let told_by = |&at: &usize| {
                if tells_of_others(attempts[at]) { attempts[at].answered_us } else { links[at].told_us }
            };
            let told_us = match is_known && !attempt.route.through_library {
                true => parents.iter().chain(&carried).map(told_by).max().unwrap_or(0),
                false => u64::MAX,
            };
            links.push(Link { traced, parents, carried, repeats_shown, told_us, floor, reach });
            if let Some(token) = attempt.token_given() {
                own_givers.insert((session, token.as_str()), index);
                givers.insert(token.as_str(), index);
            }
        }
        let mut rounds =
            Vec::from_iter(attempts.iter().filter_map(|it| Some((it.answered_us, round_shown(it)?))));
        rounds.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self { attempts, links, rounds }
    }

    /// No step that ended an earlier round than this can have seen what the attempt did.
    pub fn first_round_of(&self, attempt: &Attempt, run: &Circumstances) -> u64 {
        let shown = &self.rounds[..self.rounds.partition_point(|it| run.precedes(it.0, attempt.sent_us))];
        shown.last().map_or(0, |it| it.1).max(attempt.route.unagreed_until_round)
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &'a Attempt)> {
        self.attempts.iter().copied().enumerate()
    }

    pub fn end_us(&self) -> u64 {
        self.attempts.last().map_or(0, |last| ended_us(last))
    }

    /// The tokens of the attempt at `index` cover nothing that was sent after this.
    pub fn token_given_us(&self, index: usize) -> u64 {
        let link = &self.links[index];
        let given_us = link.parents.iter().map(|&parent| self.attempts[parent].answered_us).max();
        if link.traced { given_us.unwrap_or(0) } else { self.attempts[index].sent_us }
    }

    /// The attempts in the past of the one at `index`, latest first.
    pub fn ancestors(&self, index: usize) -> impl Iterator<Item = usize> {
        let mut unvisited = BTreeSet::from_iter(self.links[index].givers());
        std::iter::from_fn(move || {
            let at = unvisited.pop_last()?;
            unvisited.extend(self.links[at].givers());
            Some(at)
        })
    }
}

/// The answer to an edit adds only that edit to what its session has seen, unless the edit has seen its replica.
fn tells_of_others(attempt: &Attempt) -> bool {
    !matches!(attempt.answer, Answer::Edited { .. }) || attempt.may_see_replica()
}

pub fn ended_us(attempt: &Attempt) -> u64 {
    if attempt.answer == Answer::None { attempt.sent_us } else { attempt.answered_us }
}

/// The latest round that the answer itself shows to have been opened.
pub fn round_shown(attempt: &Attempt) -> Option<u64> {
    let after_outcome = attempt.answer.outcome().map(|it| it.round.saturating_add(it.ends_round().into()));
    after_outcome.max(attempt.answer.list().map(|list| list.round))
}

/// The furthest position that the answer itself shows to have been taken.
pub fn position_shown(attempt: &Attempt) -> Option<u64> {
    let of_outcome = attempt.answer.outcome().map(|outcome| outcome.position);
    of_outcome.max(attempt.answer.list().map(|list| list.position))
}
