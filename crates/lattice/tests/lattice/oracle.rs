//! Lists against an oracle that has no deltas and no joins. It works out what a replica must show from
//! nothing but the set of edits that the replica has seen, and how much of the log it has taken.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use trellis_lattice::list::{self, Edit, Operation, Outcome, Verdict, View};
use trellis_lattice::{Dot, Object, Origin, Point, Seen};

use crate::laws::list_scripts;
use crate::replica::{Items, items_of};
use crate::world::{Entry, Made, Member, World};

#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Add { id: u64, amount: i64 },
    Set(i64),
    Folded(i64),
}

struct Fact {
    item: String,
    dot: Dot,
    effect: Option<Effect>,
    removes: Seen,
}

/// What the log has decided up to some turn.
#[derive(Clone, Default)]
struct Decided {
    seen: Seen,
    bought: Seen,
    /// The dots of each retirement.
    retired: Vec<Seen>,
    /// What has become of each dot that was folded.
    folded: BTreeMap<Dot, Option<Effect>>,
    claims: BTreeMap<String, String>,
    round: u64,
}

type Live<'a> = BTreeMap<&'a str, Vec<(Dot, Effect)>>;

struct Oracle {
    facts: Vec<Fact>,
    turns: Vec<Decided>,
}

fn sum(dots: &[(Dot, Effect)]) -> i64 {
    let (mut ids, mut largest_set, mut sum) = (BTreeSet::new(), 0, 0);
    for &(_, effect) in dots {
        match effect {
            Effect::Add { id, amount } => sum += if ids.insert(id) { amount } else { 0 },
            Effect::Set(quantity) => largest_set = largest_set.max(quantity),
            Effect::Folded(amount) => sum += amount,
        }
    }
    largest_set + sum
}

fn shown(live: &Live) -> Items {
    live.iter().map(|(&item, dots)| (item.to_owned(), sum(dots))).filter(|&(_, sum)| sum > 0).collect()
}

fn claims_of(view: View) -> BTreeMap<String, String> {
    view.claims().map(|(item, holder)| (item.to_owned(), holder.to_owned())).collect()
}

impl Oracle {
    fn live(&self, seen: &Seen, decided: &Decided) -> Live<'_> {
        let known = || self.facts.iter().filter(|fact| seen.has(fact.dot));
        let mut removed = BTreeMap::<&str, Seen>::new();
        for fact in known() {
            removed.entry(&fact.item).or_default().join(&decided.spell_out(&fact.removes));
        }
        let mut live = Live::new();
        for fact in
            known().filter(|fact| !removed[&*fact.item].has(fact.dot) && !decided.bought.has(fact.dot))
        {
            if let Some(effect) = *decided.folded.get(&fact.dot).unwrap_or(&fact.effect) {
                live.entry(&fact.item).or_default().push((fact.dot, effect));
            }
        }
        live
    }

    fn learn_edit(&mut self, made: &Made) {
        let Made { sent, turn, session, covers_session, .. } = made;
        let all: Seen = sent.author.iter().chain(session.iter()).collect();
        let (item, effect, removes) = match Edit::decode(&made.edit).unwrap() {
            Edit::Add { item, quantity: amount } | Edit::Change { item, by: amount } => {
                let decided = &self.turns[*turn];
                let is_spent = match self.live(&decided.spell_out(&sent.author), decided).get(item) {
                    Some(dots) => sum(dots) <= 0,
                    None => self.live(&decided.seen, decided).contains_key(item),
                };
                let clears = amount > 0 && *covers_session && is_spent;
                (item, Some(Effect::Add { id: sent.id, amount }), if clears { all } else { Seen::default() })
            }
            Edit::Set { item, quantity } => (item, Some(Effect::Set(quantity)), all),
            Edit::Remove { item } => (item, None, all),
        };
        self.facts.push(Fact { item: item.to_owned(), dot: sent.dot, effect, removes });
    }

    fn learn_entry(&mut self, entry: &Entry) {
        let mut next = self.turns.last().unwrap().clone();
        for delta in &entry.deltas {
            next.seen.join(&delta.seen);
        }
        let live = self.live(&next.seen, &next);
        if let Some(stable) = &entry.fold {
            live.values().filter(|dots| dots.len() > 32).for_each(|dots| next.fold(dots, stable));
        }
        if let Some(operation) = &entry.operation {
            next.step(
                Operation::decode(operation).unwrap(),
                shown(&live),
                Outcome::decode(&entry.outcome).unwrap(),
            );
        }
        if let Some(last_dots) = &entry.retires {
            next.retired.push(last_dots.clone());
            next.seen.add(Dot { origin: Origin::RETIRED, number: next.retired.len() as u64 });
        }
        self.turns.push(next);
    }

    fn check(&mut self, world: &World, member: &Member) {
        world.log[self.turns.len() - 1..].iter().for_each(|entry| self.learn_entry(entry));
        world.edits[self.facts.len()..].iter().for_each(|made| self.learn_edit(made));
        let decided = &self.turns[member.turn];
        assert_eq!(decided.spell_out(member.replica.object.seen(Point::Agreed)), decided.seen);
        for (point, seen) in [(Point::Agreed, &decided.seen), (Point::Merged, &member.replica.ever_seen())] {
            let bytes = member.replica.view(point);
            let view = View::decode(&bytes).unwrap();
            assert_eq!(items_of(view), shown(&self.live(seen, decided)), "{point:?}");
            assert_eq!((claims_of(view), view.round), (decided.claims.clone(), decided.round));
        }
    }
}

impl Decided {
    fn spell_out(&self, seen: &Seen) -> Seen {
        self.retired.iter().take(seen.retirements() as usize).chain([seen]).flat_map(Seen::iter).collect()
    }

    fn fold(&mut self, dots: &[(Dot, Effect)], stable: &Seen) {
        let has_unstable_twin = |effect| {
            matches!(effect, Effect::Add { .. })
                && dots.iter().any(|&(dot, twin)| twin == effect && !stable.has(dot))
        };
        let mut folding: Vec<_> = dots.to_vec();
        folding.retain(|&(dot, effect)| {
            stable.has(dot) && !matches!(effect, Effect::Set(_)) && !has_unstable_twin(effect)
        });
        folding.sort_by_key(|&(dot, _)| dot);
        let mut done = 0;
        for run in folding.chunk_by(|a, b| a.0.origin == b.0.origin) {
            let amount = sum(&folding[..done + run.len()]) - sum(&folding[..done]);
            self.folded.extend(run.iter().map(|&(dot, _)| (dot, None)));
            self.folded.insert(run[run.len() - 1].0, Some(Effect::Folded(amount)));
            done += run.len();
        }
    }

    fn step(&mut self, operation: Operation, items: Items, outcome: Outcome) {
        let plain =
            |verdict| Outcome { verdict, round: self.round, holder: None, quantity: None, receipt: None };
        match operation {
            Operation::Claim { item, shopper } => match (self.claims.get(item), items.get(item).copied()) {
                (Some(holder), _) => {
                    assert_eq!(outcome, Outcome { holder: Some(holder), ..plain(Verdict::Lost) })
                }
                (None, None) => assert_eq!(outcome, plain(Verdict::Absent)),
                (None, quantity) => {
                    assert_eq!(outcome, Outcome { holder: Some(shopper), quantity, ..plain(Verdict::Won) });
                    self.claims.insert(item.to_owned(), shopper.to_owned());
                }
            },
            Operation::Release { item, shopper }
                if self.claims.get(item).is_some_and(|held| held == shopper) =>
            {
                assert_eq!(outcome, plain(Verdict::Released));
                self.claims.remove(item);
            }
            Operation::Release { .. } => assert_eq!(outcome, plain(Verdict::NotHeld)),
            Operation::Checkout { round, .. } if round == self.round => {
                let receipt = outcome.receipt.unwrap();
                assert_eq!(outcome, Outcome { receipt: Some(receipt), ..plain(Verdict::Won) });
                assert_eq!(
                    (items_of(receipt), claims_of(receipt)),
                    (items, std::mem::take(&mut self.claims))
                );
                (self.bought, self.round) = (self.seen.clone(), round + 1);
            }
            Operation::Checkout { .. } => assert_eq!(outcome, plain(Verdict::Lost)),
        }
    }
}

proptest! {
    #[test]
    fn a_list_is_a_function_of_its_edits_and_its_log(script in list_scripts()) {
        let mut oracle = Oracle { facts: Vec::new(), turns: vec![Decided::default()] };
        World::run(list::KIND, &script, |world, member| oracle.check(world, member));
    }
}
