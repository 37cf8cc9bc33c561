//! Which edits can add up to a quantity that was shown.
//!
//! An item's quantity is its largest live `set`, plus its live increases, less what its live decreases still take.
//! Some edits are certain to count and others may. This finds every choice among the others that gives the
//! quantity, and says what all such choices agree on. It chooses the increases first, since what a decrease
//! [still takes](super::decreases) depends on them.

use std::cmp::Reverse;

use super::decreases::{Fate, Ties};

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

/// The least and the most.
pub type Span = (i64, i64);

/// Each part's role, or `None` if no choice of parts gives what was shown. An item that did not show has any
/// quantity up to zero. Without `ties`, every decrease takes its full amount.
pub fn explain(parts: &[Part], ties: Option<&Ties>, shown: Option<i64>) -> Option<Vec<Role>> {
    let those = |wanted: fn(&Part) -> bool| (0..parts.len()).filter(move |&at| wanted(&parts[at]));
    let sum = |wanted| those(wanted).map(|at| parts[at].amount).sum::<i64>();
    let certain_gain = sum(|part| part.certain && !part.is_set && part.amount > 0);
    let most_taken = -sum(|part| part.amount < 0);
    let increases = those(|part| !part.certain && !part.is_set && part.amount > 0);
    let increases = Choices::new(increases.map(|at| (at, (parts[at].amount, parts[at].amount))).collect());

    let certain_set = those(|part| part.certain && part.is_set).map(|at| parts[at].amount).max();
    let tops = those(|part| part.is_set).filter(|&at| Some(parts[at].amount) >= certain_set).map(Some);
    let (mut roles, mut steps_left) = (None, SEARCH_STEPS);
    for top in certain_set.is_none().then_some(None).into_iter().chain(tops) {
        let top_amount = top.map_or(0, |at| parts[at].amount);
        let least = shown.unwrap_or(0).saturating_sub(certain_gain + top_amount);
        let wanted = (if shown.is_some() { least } else { 0 }, least.saturating_add(most_taken));
        increases.each(wanted, &mut steps_left, &mut |chosen, steps_left| {
            let fate = |(at, part): (usize, &Part)| match part.is_set {
                true if top == Some(at) => Fate::Adds,
                true if part.certain => Fate::Outdone,
                true if part.amount <= top_amount => Fate::OutdoneOrAbsent,
                false if part.amount > 0 && (part.certain || chosen.contains(&at)) => Fate::Adds,
                _ => Fate::Absent,
            };
            let fates: Vec<_> = parts.iter().enumerate().map(fate).collect();
            *steps_left = steps_left.saturating_sub(parts.len() / 8);
            if let Some(choice) = settle_decreases(parts, &fates, ties, shown, steps_left) {
                agree(&mut roles, choice);
            }
        });
    }
    if steps_left == 0 {
        return Some(
            parts.iter().map(|part| if part.certain { Role::Counts } else { Role::Either }).collect(),
        );
    }
    roles
}

/// The roles of all parts, if some choice of the decreases takes the chosen increases down to what was shown.
fn settle_decreases(
    parts: &[Part],
    fates: &[Fate],
    ties: Option<&Ties>,
    shown: Option<i64>,
    steps_left: &mut usize,
) -> Option<Vec<Role>> {
    let role = |(part, fate): (&Part, &Fate)| match fate {
        _ if part.certain => Role::Counts,
        Fate::Adds | Fate::Outdone => Role::Counts,
        Fate::Absent if part.amount > 0 => Role::DoesNotCount,
        Fate::Absent | Fate::OutdoneOrAbsent => Role::Either,
    };
    let undecided: Vec<_> = parts.iter().zip(fates).map(role).collect();
    let adding = parts.iter().zip(fates).filter(|(_, fate)| **fate == Fate::Adds);
    let gain: i64 = adding.map(|(part, _)| part.amount).sum();
    let mut worths: Vec<_> = match ties {
        Some(ties) => ties.worths(parts, fates, shown.unwrap_or(0))?,
        None => {
            let decreases = (0..parts.len()).filter(|&at| parts[at].amount < 0);
            decreases.map(|at| (at, (-parts[at].amount, -parts[at].amount))).collect()
        }
    };
    let certain = worths.extract_if(.., |(at, _)| parts[*at].certain);
    let (least, most) = certain.fold((0, 0), |sum, (_, worth)| (sum.0 + worth.0, sum.1 + worth.1));
    let taken = gain.saturating_sub(shown.unwrap_or(0));
    let wanted = (taken - most, if shown.is_some() { taken - least } else { i64::MAX });

    // Decreases that cannot be told apart must not use up the search, or nothing is learnt of the increases.
    let (decreases, mut roles) = (Choices::new(worths), None);
    let mut own_steps_left = SEARCH_STEPS / 8;
    decreases.each(wanted, &mut own_steps_left, &mut |chosen, _| {
        let mut choice = undecided.clone();
        decreases.spans.iter().for_each(|&(at, _)| choice[at] = Role::DoesNotCount);
        chosen.iter().for_each(|&at| choice[at] = Role::Counts);
        agree(&mut roles, choice);
    });
    *steps_left = steps_left.saturating_sub((SEARCH_STEPS / 8 - own_steps_left) / 16);
    if own_steps_left == 0 { Some(undecided) } else { roles }
}

/// Keeps of the roles so far only what another choice agrees with.
fn agree(so_far: &mut Option<Vec<Role>>, choice: Vec<Role>) {
    match so_far {
        None => *so_far = Some(choice),
        Some(roles) => {
            let disputed = roles.iter_mut().zip(choice).filter(|(so_far, now)| **so_far != *now);
            disputed.for_each(|(so_far, _)| *so_far = Role::Either);
        }
    }
}

/// Parts that may each be left out, or add any amount of their span. No span is below zero.
struct Choices {
    /// The largest first.
    spans: Vec<(usize, Span)>,
    /// The most that the spans from each depth on can add.
    reach: Vec<i64>,
}

type Found<'a> = &'a mut dyn FnMut(&[usize], &mut usize);

impl Choices {
    fn new(mut spans: Vec<(usize, Span)>) -> Self {
        spans.sort_by_key(|&(_, (_, most))| Reverse(most));
        let mut reach = vec![0; spans.len() + 1];
        for (depth, &(_, (_, most))) in spans.iter().enumerate().rev() {
            reach[depth] = reach[depth + 1] + most;
        }
        Self { spans, reach }
    }

    /// Finds each choice whose sum can lie within `wanted`, until no steps are left.
    fn each(&self, wanted: Span, steps_left: &mut usize, found: Found) {
        self.descend(0, wanted, &mut Vec::new(), steps_left, found);
    }

    fn descend(
        &self,
        depth: usize,
        wanted: Span,
        chosen: &mut Vec<usize>,
        steps_left: &mut usize,
        found: Found,
    ) {
        if wanted.1 < 0 || wanted.0 > self.reach[depth] || *steps_left == 0 {
            return;
        }
        *steps_left -= 1;
        let Some(&(at, (least, most))) = self.spans.get(depth) else { return found(chosen, steps_left) };
        chosen.push(at);
        self.descend(depth + 1, (wanted.0 - most, wanted.1 - least), chosen, steps_left, found);
        chosen.pop();
        self.descend(depth + 1, wanted, chosen, steps_left, found);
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
            let roles = explain(&parts, None, (shown > 0).then_some(shown));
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
        assert_eq!(explain(&parts, None, Some(50)), Some(vec![Role::Either; 100]));
        assert_eq!(explain(&parts, None, Some(101)), None);
    }
}
