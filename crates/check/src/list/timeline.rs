//! A list's attempts in the order in which they ended, linked by their tokens.
//!
//! Tokens are opaque, but a token covers the answer that gave it, and that answer covers the token
//! sent for it. So the answers behind an attempt's tokens, its parents, lead to all of its past.

use foldhash::{HashMap, HashMapExt};
use smallvec::SmallVec;

use crate::history::{Answer, Attempt};

pub struct Timeline<'a> {
    /// Parents come before their children.
    pub attempts: Vec<&'a Attempt>,
    pub links: Vec<Link>,
}

pub struct Link {
    pub parents: SmallVec<[usize; 2]>,
    /// Every token that was sent came from a recorded answer.
    pub traced: bool,
    /// The furthest position that the tokens sent cover.
    pub floor: Reach,
    /// The furthest position that the answer's token covers.
    pub reach: Reach,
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
            let floor = parents.iter().map(|&parent| links[parent].reach).max().unwrap_or_default();
            let reach = match position_shown(attempt) {
                Some(position) if position > floor.position => Reach { position, witness: index },
                _ => floor,
            };
            links.push(Link { traced: parents.len() == tokens().count(), parents, floor, reach });
            if let Some(token) = attempt.answer.token() {
                own_givers.insert((session, token.as_str()), index);
                givers.insert(token.as_str(), index);
            }
        }
        Self { attempts, links }
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &'a Attempt)> {
        self.attempts.iter().copied().enumerate()
    }

    /// The latest attempt of this kind in the past of the one at `index`.
    pub fn ancestor(&self, index: usize, wanted: impl Fn(&Attempt) -> bool) -> Option<usize> {
        let mut in_past = vec![false; index + 1];
        in_past[index] = true;
        for at in (0..=index).rev() {
            if in_past[at] {
                if at != index && wanted(self.attempts[at]) {
                    return Some(at);
                }
                self.links[at].parents.iter().for_each(|&parent| in_past[parent] = true);
            }
        }
        None
    }
}

pub fn ended_us(attempt: &Attempt) -> u64 {
    if attempt.answer == Answer::None { attempt.sent_us } else { attempt.answered_us }
}

/// The furthest position that the answer itself shows to have been taken.
pub fn position_shown(attempt: &Attempt) -> Option<u64> {
    let of_outcome = attempt.answer.outcome().map(|outcome| outcome.position);
    of_outcome.max(attempt.answer.list().map(|list| list.position))
}
