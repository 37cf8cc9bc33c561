//! Traffic on counters, and the books that must balance at the end. The history checker knows only lists.
//!
//! All that was added is either still there or was taken by exactly one ordered operation. Additions come
//! thick and fast, so that edits pile up and get folded.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_check::history::{Fault, Text};
use trellis_lattice::{Key, Token, counter};
use trellis_replica::{Action, Answer, Outcome, Refusal, RequestId, SyncLevel, View};

use crate::dice::Dice;
use crate::failure::{Checked, Failure, demand};

pub struct CounterSession {
    pub key: Key,
    pub region: usize,
    pub token: Token,
    /// An ordered operation of unknown fate.
    in_doubt: Option<Action>,
}

impl CounterSession {
    pub fn new(key: Key, region: usize) -> Self {
        Self { key, region, token: Token::default(), in_doubt: None }
    }

    /// The action, and the amount if it is an addition.
    pub fn next(&mut self, id: RequestId, takes_exactly: bool, dice: &mut Dice) -> (Action, i64) {
        if let Some(action) = self.in_doubt.clone().filter(|_| dice.chance(0.8)) {
            return (action, 0);
        }
        self.in_doubt = None;
        let amount = dice.within(1000..=1_000_000) as i64;
        let operation = match dice.within(0..=59) {
            0 => counter::Operation::Reset,
            1..=3 if takes_exactly => counter::Operation::TakeExactly(10 * amount as u64),
            1..=4 => counter::Operation::Take(amount as u64),
            5..=12 => return (Action::Read, 0),
            _ => return (Action::edit(id, counter::Edit::Add(amount).encode()), amount),
        };
        let sync = dice.one_of(&[SyncLevel::Reachable, SyncLevel::Session]);
        let action = Action::Order { id, operation: operation.encode().into(), sync, brief: true };
        self.in_doubt = Some(action.clone());
        (action, 0)
    }

    pub fn observe(&mut self, answer: Option<&Answer>) {
        match answer {
            Some(Answer::Edited { token } | Answer::Shown { token, .. } | Answer::Decided { token, .. }) => {
                (self.token, self.in_doubt) = (token.clone(), None);
            }
            Some(Answer::Refused(Refusal::SessionLost | Refusal::SessionUnreachable)) => {
                self.token = Token::default();
            }
            _ => {}
        }
    }
}

/// The books of one counter.
#[derive(Default)]
pub struct Books {
    /// Amounts that were acknowledged: by which node, between which times.
    acknowledged: Vec<(i64, Text, Duration, Duration)>,
    in_doubt: i64,
    /// Every ordered operation that may have taken effect, with its outcome once that is known.
    orders: BTreeMap<RequestId, Option<Outcome>>,
}

impl Books {
    pub fn enter(
        &mut self,
        (action, amount): (&Action, i64),
        answer: &Answer,
        node: Text,
        (sent, answered): (Duration, Duration),
    ) -> Checked {
        match (action, answer) {
            (Action::Edit { .. }, Answer::Edited { .. }) => {
                self.acknowledged.push((amount, node, sent, answered))
            }
            (Action::Edit { .. }, Answer::Unknown) => self.in_doubt += amount,
            (Action::Order { id, .. }, Answer::Unknown) => drop(self.orders.entry(*id).or_default()),
            (_, Answer::Decided { outcome, .. } | Answer::Recorded { outcome, .. }) => {
                let first = self.orders.entry(outcome.id).or_default().get_or_insert_with(|| outcome.clone());
                let is_same = *first == Outcome { unheard: first.unheard, ..outcome.clone() };
                demand!(is_same, "a counter's outcome changed", "{first:?}\n{outcome:?}");
                if let Action::Order { operation, .. } = action
                    && let Ok(counter::Operation::TakeExactly(wanted)) = counter::Operation::decode(operation)
                    && let Ok(counter::Outcome { taken, left }) = counter::Outcome::decode(&outcome.bytes)
                {
                    let due = if taken + left >= wanted as i64 { wanted as i64 } else { 0 };
                    demand!(
                        taken == due,
                        "an exact take got another amount",
                        "{taken} of {wanted}, leaving {left}"
                    );
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn unanswered(&self) -> Vec<RequestId> {
        self.orders.iter().filter(|(_, outcome)| outcome.is_none()).map(|(id, _)| *id).collect()
    }

    pub fn balance(&self, last: &View, faults: &[Fault]) -> Checked {
        let unreadable = |_| Failure::new("a counter's bytes are malformed", "");
        let mut positions = Vec::new();
        let mut found = counter::View::decode(&last.bytes).map_err(unreadable)?.value;
        for outcome in self.orders.values().flatten() {
            positions.push(outcome.position);
            found += counter::Outcome::decode(&outcome.bytes).map_err(unreadable)?.taken;
        }
        positions.sort_unstable();
        let each_once = positions.iter().copied().eq(1..=last.position);
        demand!(each_once, "a counter's operations do not match its positions", "{positions:?} and {last:?}");

        let (mut least, mut most) = (0, self.in_doubt);
        for (amount, by, sent, answered) in &self.acknowledged {
            let excuses = |fault: &Fault| {
                matches!(fault, Fault::DiskLost { node, since_us, at_us } | Fault::DiskDamaged { node, since_us, at_us }
                    if node == by && answered.as_micros() >= (*since_us).into() && sent.as_micros() <= (*at_us).into())
            };
            least += if faults.iter().any(excuses) { 0 } else { *amount };
            most += amount;
        }
        demand!(
            (least..=most).contains(&found),
            "a counter's books do not balance",
            "{found} is not in {least}..={most}"
        );
        Ok(())
    }
}
