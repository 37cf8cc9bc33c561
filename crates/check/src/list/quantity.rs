//! Which edits can add up to a quantity that was shown.
//!
//! An item's quantity is its largest live `set` plus its live adds and changes. Some edits are
//! certain to count and others may; this finds every choice among the others that gives the
//! quantity, and says what all such choices agree on.

use std::cmp::Reverse;

/// Enough to try every choice among a dozen edits in doubt, and far more when amounts differ widely.
const SEARCH_STEPS: usize = 4096;

#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub amount: i64,
    pub is_set: bool,
    pub certain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Counts,
    DoesNotCount,
    Either,
}

/// Each part's role, or `None` if no choice of parts gives what was shown. An item that did not
/// show has any quantity up to zero.
pub fn explain(parts: &[Part], shown: Option<i64>) -> Option<Vec<Role>> {
    let certain = || parts.iter().filter(|part| part.certain);
    let changes: i64 = certain().filter(|part| !part.is_set).map(|part| part.amount).sum();
    let set = certain().filter(|part| part.is_set).map(|part| part.amount).max().unwrap_or(0);
    match shown {
        Some(quantity) => explain_shown(parts, quantity.saturating_sub(changes), set),
        None => explain_hidden(parts, changes, set),
    }
}

fn explain_hidden(parts: &[Part], changes: i64, set: i64) -> Option<Vec<Role>> {
    let decreases: i64 = parts.iter().filter(|part| !part.certain).map(|part| part.amount.min(0)).sum();
    let lowest = set + changes + decreases;
    let role = |part: &Part| match (part.certain, part.is_set) {
        (true, _) => Role::Counts,
        (false, true) if lowest - set + part.amount > 0 => Role::DoesNotCount,
        (false, false) if lowest + part.amount > 0 => Role::DoesNotCount,
        (false, _) => Role::Either,
    };
    (lowest <= 0).then(|| parts.iter().map(role).collect())
}

fn explain_shown(parts: &[Part], rest: i64, certain_set: i64) -> Option<Vec<Role>> {
    let in_doubt =
        |is_set| (0..parts.len()).filter(move |&at| !parts[at].certain && parts[at].is_set == is_set);
    let mut changes: Vec<_> = in_doubt(false).collect();
    changes.sort_by_key(|&at| Reverse(parts[at].amount.abs()));
    let mut reach = vec![(0, 0); changes.len() + 1];
    for (depth, &at) in changes.iter().enumerate().rev() {
        let (amount, (lowest, highest)) = (parts[at].amount, reach[depth + 1]);
        reach[depth] = (lowest + amount.min(0), highest + amount.max(0));
    }
    let chosen = vec![false; parts.len()];
    let mut search =
        Search { parts, changes, reach, chosen, top: None, top_amount: 0, roles: None, steps: 0 };
    let tops = in_doubt(true).filter(|&at| parts[at].amount > certain_set).map(Some);
    for top in [None].into_iter().chain(tops) {
        (search.top, search.top_amount) = (top, top.map_or(certain_set, |at| parts[at].amount));
        search.descend(0, rest.saturating_sub(search.top_amount));
    }
    if search.steps > SEARCH_STEPS {
        return Some(
            parts.iter().map(|part| if part.certain { Role::Counts } else { Role::Either }).collect(),
        );
    }
    search.roles
}

struct Search<'a> {
    parts: &'a [Part],
    /// The adds and changes in doubt, largest first.
    changes: Vec<usize>,
    /// The least and the most that the changes from each depth on can add.
    reach: Vec<(i64, i64)>,
    chosen: Vec<bool>,
    /// The set in doubt that is taken to be the largest live one.
    top: Option<usize>,
    top_amount: i64,
    roles: Option<Vec<Role>>,
    steps: usize,
}

impl Search<'_> {
    fn descend(&mut self, depth: usize, rest: i64) {
        let (lowest, highest) = self.reach[depth];
        if rest < lowest || rest > highest {
            return;
        }
        self.steps += 1;
        if self.steps > SEARCH_STEPS {
            return;
        }
        let Some(&at) = self.changes.get(depth) else { return self.note_choice() };
        self.chosen[at] = true;
        self.descend(depth + 1, rest - self.parts[at].amount);
        self.chosen[at] = false;
        self.descend(depth + 1, rest);
    }

    fn note_choice(&mut self) {
        let role = |(at, part): (usize, &Part)| {
            if part.certain || self.chosen[at] || self.top == Some(at) {
                Role::Counts
            } else if part.is_set && part.amount <= self.top_amount {
                Role::Either
            } else {
                Role::DoesNotCount
            }
        };
        let choice = self.parts.iter().enumerate().map(role);
        match &mut self.roles {
            None => self.roles = Some(choice.collect()),
            Some(roles) => {
                let disputed = roles.iter_mut().zip(choice).filter(|(so_far, now)| **so_far != *now);
                disputed.for_each(|(so_far, _)| *so_far = Role::Either);
            }
        }
        self.steps += self.parts.len() / 8;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn part() -> impl Strategy<Value = Part> {
        (-6i64..12, any::<bool>(), any::<bool>()).prop_map(|(amount, is_set, certain)| Part {
            amount,
            is_set: is_set && amount > 0,
            certain,
        })
    }

    fn quantity(parts: &[Part], choice: u32) -> i64 {
        let live = |is_set| {
            let chosen = parts.iter().enumerate().filter(move |(at, _)| choice >> at & 1 == 1);
            chosen.filter(move |(_, part)| part.is_set == is_set).map(|(_, part)| part.amount)
        };
        live(true).max().unwrap_or(0) + live(false).sum::<i64>()
    }

    proptest! {
        #[test]
        fn agrees_with_trying_every_choice(parts in prop::collection::vec(part(), 0..8), shown in 0i64..25) {
            let has_certain = |choice: &u32| parts.iter().enumerate().all(|(at, part)| !part.certain || choice >> at & 1 == 1);
            let fitting: Vec<u32> =
                (0..1 << parts.len()).filter(has_certain).filter(|&choice| quantity(&parts, choice).max(0) == shown).collect();
            let roles = explain(&parts, (shown > 0).then_some(shown));
            prop_assert_eq!(roles.is_some(), !fitting.is_empty());
            for (at, role) in roles.into_iter().flatten().enumerate() {
                let times = fitting.iter().filter(|&&choice| choice >> at & 1 == 1).count();
                match role {
                    Role::Counts => prop_assert_eq!(times, fitting.len()),
                    Role::DoesNotCount => prop_assert_eq!(times, 0),
                    Role::Either => prop_assert!(times > 0 && (shown == 0 || times < fitting.len())),
                }
            }
        }
    }

    #[test]
    fn too_many_choices_are_still_held_to_their_bounds() {
        let parts = [Part { amount: 1, is_set: false, certain: false }; 100];
        assert_eq!(explain(&parts, Some(50)), Some(vec![Role::Either; 100]));
        assert_eq!(explain(&parts, Some(101)), None);
    }
}
