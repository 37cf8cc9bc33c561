//! Whole lists against an oracle that has no deltas, no joins and no forgetting. It works out the one view that a
//! replica must show, from nothing but the requests that it has seen and how much of the log it has taken.
//!
//! It follows each rule to the letter, whatever that costs. Whether the rules keep the promises is for the
//! [specification](crate::specification) to say, and so is what collections do beside concurrent edits.

use std::collections::{BTreeMap, HashMap};

use proptest::prelude::*;
use trellis_lattice::list::{self, Edit, View};
use trellis_lattice::{Dot, EditName, Numbered, Object, Origin, Point, Seen};

use crate::laws::list_scripts;
use crate::replica::{Items, items_of};
use crate::world::{Made, Member, Move, Script, World};

/// One copy of an edit.
#[derive(Clone)]
struct Fact {
    dot: Dot,
    name: EditName,
    numbered: Option<Numbered>,
    amount: i64,
    is_removal: bool,
    depth: u64,
    /// What its replica and its token covered, and the later of their turns.
    had: Seen,
    turn: usize,
    /// The same, or with `only_seen` its token alone.
    saw: Seen,
    only_seen: bool,
    /// Its client said so, as it does in a repeat.
    says_only_seen: bool,
    /// Of a decrease that is not blind: what it takes from which increase. An overdraft has none.
    parts: Option<Vec<(Option<Dot>, i64)>>,
}

impl Fact {
    fn knows(&self, other: &Self) -> bool {
        match self.numbered.zip(other.numbered).filter(|(own, theirs)| own.writer == theirs.writer) {
            Some((own, theirs)) => own.number > theirs.number,
            None => self.name != other.name && self.saw.has(other.dot),
        }
    }

    fn had(&self, other: &Self) -> bool {
        self.knows(other) || self.had.has(other.dot)
    }

    /// A removal's first copy takes only what each repeat `among` the facts had too.
    fn takes(&self, other: &Self, facts: &[Self], among: impl Fn(&Self) -> bool) -> bool {
        let is_repeat = |it: &&Self| it.name == self.name && it.says_only_seen && !self.says_only_seen;
        self.knows(other) && facts.iter().filter(is_repeat).all(|it| !among(it) || it.had(other))
    }
}

/// An edit's copies, of which the first counts, and what it adds.
#[derive(Clone)]
struct Counted<'a> {
    copies: Vec<&'a Fact>,
    worth: i64,
}

impl Counted<'_> {
    fn is_known_to(&self, fact: &Fact) -> bool {
        self.copies.iter().any(|copy| fact.knows(copy))
    }

    fn is_after(&self, other: &Self) -> bool {
        let always_knows = |one: &Self, known: &Self| one.copies.iter().all(|copy| known.is_known_to(copy));
        let was_later = always_knows(self, other) && !always_knows(other, self);
        other.is_known_to(self.copies[0]) && (!self.is_known_to(other.copies[0]) || was_later)
    }

    fn has(&self, dot: Dot) -> bool {
        self.copies.iter().any(|copy| copy.dot == dot)
    }

    fn parts(&self) -> impl Iterator<Item = (Option<Dot>, i64)> {
        self.copies[0].parts.iter().flatten().copied()
    }
}

/// All but the sets that a larger one beats.
fn increases<'a>(edits: &[&'a Counted<'a>]) -> Vec<&'a Counted<'a>> {
    let rank = |edit: &Counted| edit.copies[0].is_removal.then_some((edit.worth, edit.copies[0].dot));
    let largest = edits.iter().filter_map(|edit| rank(edit)).max();
    edits
        .iter()
        .copied()
        .filter(|edit| edit.worth > 0 && rank(edit).is_none_or(|it| Some(it) == largest))
        .collect()
}

/// The plain sum, or more if the decreases that some increase came after are forgiven.
fn value(edits: &[&Counted]) -> i64 {
    let (ups, downs) = (increases(edits), Vec::from_iter(edits.iter().filter(|edit| edit.worth < 0)));
    let mut by_past = BTreeMap::from([(vec![false; downs.len()], 0)]);
    for up in ups {
        *by_past.entry(downs.iter().map(|down| up.is_after(down)).collect()).or_default() += up.worth;
    }
    let offer = |forgiven: &Vec<bool>| {
        let counted =
            by_past.iter().filter(|(past, _)| past.iter().zip(forgiven).all(|(is, must)| is >= must));
        let owed = downs.iter().zip(forgiven).filter(|(_, is_forgiven)| !**is_forgiven);
        counted.map(|(_, sum)| sum).chain(owed.map(|(down, _)| &down.worth)).sum::<i64>()
    };
    by_past.keys().map(offer).max().unwrap()
}

/// What the log has decided up to some turn.
#[derive(Clone, Default)]
struct Decided {
    seen: Seen,
    bought: Seen,
    /// The dots of each retirement.
    retired: Vec<Seen>,
}

impl Decided {
    /// A retirement that is yet to come stands for all that is agreed.
    fn spell_out(&self, seen: &Seen) -> Seen {
        let retired = self.retired.iter().take(seen.retirements() as usize);
        let agreed = (seen.retirements() > self.seen.retirements()).then_some(&self.seen);
        retired.chain(agreed).chain([seen]).flat_map(Seen::iter).collect()
    }
}

/// One item at one replica.
struct Item<'a> {
    standing: Vec<Counted<'a>>,
    has_regained: bool,
}

impl<'a> Item<'a> {
    /// `facts` are in the order of their depths, and `log` ends with the replica's turn.
    fn of(facts: &'a [Fact], log: &[Decided]) -> Self {
        let mut edits: Vec<Counted> = Vec::new();
        for fact in facts.iter().filter(|fact| fact.amount != 0) {
            match edits.iter_mut().find(|edit| edit.copies[0].name == fact.name) {
                Some(edit) => edit.copies.push(fact),
                None => edits.push(Counted { copies: vec![fact], worth: fact.amount }),
            }
        }
        let removals: Vec<_> = facts.iter().filter(|fact| fact.is_removal).collect();
        let is_removed = |copy: &Fact, turn: usize, had: &dyn Fn(&Fact) -> bool| {
            let buys = |decided: &Decided| {
                let has = |it: &Fact| decided.bought.has(it.dot);
                let copies = || facts.iter().filter(|it| it.name == copy.name && has(it));
                let is_overtaken = |it: &Fact| {
                    !it.says_only_seen
                        && facts.iter().any(|other| other.name == it.name && other.says_only_seen)
                };
                let hid =
                    |it: &&Fact| has(it) && is_overtaken(it) && copies().any(|own| it.takes(own, facts, has));
                has(copy) && !removals.iter().any(hid)
            };
            let is_bought = log[..=turn.min(log.len() - 1)].iter().rev().any(buys);
            had(copy) && (is_bought || removals.iter().any(|it| had(it) && it.takes(copy, facts, |_| true)))
        };
        let (spent, mut standing): (Vec<_>, Vec<_>) = edits
            .into_iter()
            .partition(|edit| edit.copies.iter().any(|copy| is_removed(copy, usize::MAX, &|_| true)));

        let (all, mut waiting) = (standing.clone(), Vec::new());
        let known = |fact: &Fact, edit: &Counted| if edit.is_known_to(fact) { edit.worth.max(0) } else { 0 };
        for (at, edit) in standing.iter_mut().enumerate().filter(|(_, edit)| edit.worth < 0) {
            let fact = edit.copies[0];
            if fact.parts.is_some() {
                let is_alive = |dot: Option<Dot>| dot.is_none_or(|dot| all.iter().any(|up| up.has(dot)));
                edit.worth = -edit.parts().filter(|it| is_alive(it.0)).map(|it| it.1).sum::<i64>();
                continue;
            }
            let stood =
                |up: &&Counted| !up.copies.iter().any(|it| is_removed(it, fact.turn, &|it| fact.had(it)));
            let gone: i64 =
                spent.iter().filter(|up| known(fact, up) > 0).filter(stood).map(|up| up.worth).sum();
            let most = if fact.only_seen { all.iter().map(|up| known(fact, up)).sum() } else { i64::MAX };
            edit.worth = -(-fact.amount - gone).clamp(0, most);
            waiting.extend((gone > 0 || fact.only_seen && edit.worth < 0).then_some((at, gone > 0)));
        }
        // Each depends on those that it saw. If they make a cycle, it takes what it can whatever the others take.
        let (mut least, mut most) = (standing.clone(), standing.clone());
        for &(at, _) in &waiting {
            (least[at].worth, most[at].worth) = (0, standing[at].copies[0].amount);
        }
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for &(at, has_shrunk) in &waiting {
                let worths = [&most, &least].map(|all| Self::settled_worth(&standing[at], has_shrunk, all));
                has_changed |= worths != [least[at].worth, most[at].worth];
                [least[at].worth, most[at].worth] = worths;
            }
        }
        let has_regained = least.iter().zip(&standing).any(|(now, before)| now.worth < before.worth);
        Self { standing: least, has_regained }
    }

    /// A blind decrease with `only_seen` takes no more than the quantity that it saw, and one that has shrunk takes what
    /// is left of that.
    fn settled_worth(edit: &Counted, has_shrunk: bool, all: &[Counted]) -> i64 {
        let is_past =
            |it: &&Counted| if it.worth > 0 { it.is_known_to(edit.copies[0]) } else { edit.is_after(it) };
        let past: Vec<_> = all.iter().filter(is_past).collect();
        let later = all.iter().filter(|it| it.is_after(edit)).flat_map(Counted::parts);
        let named = later.filter(|(dot, _)| dot.is_some_and(|dot| past.iter().any(|up| up.has(dot))));
        let regained = edit.copies[0].amount.max(named.map(|it| it.1).sum::<i64>() - value(&past));
        match edit.copies[0].only_seen {
            _ if has_shrunk && regained < edit.worth => regained,
            true => edit.worth.max(-value(&past).max(0)),
            false => edit.worth,
        }
    }

    /// Newest first. None if the decrease must go blind.
    fn parts_for(&self, decrease: &Fact) -> Option<Vec<(Option<Dot>, i64)>> {
        let known: Vec<_> = self.standing.iter().filter(|edit| edit.is_known_to(decrease)).collect();
        let mut needed = value(&known).clamp(0, -decrease.amount);
        let mut parts = vec![(None, if decrease.only_seen { 0 } else { -decrease.amount - needed })];
        let unnamed = |up: &Counted| {
            let taken =
                known.iter().flat_map(|it| it.parts()).filter(|it| it.0.is_some_and(|dot| up.has(dot)));
            up.worth - taken.map(|it| it.1).sum::<i64>()
        };
        let mut spare: Vec<_> = increases(&known).into_iter().rev().map(|up| (up, unnamed(up))).collect();
        // The blind decreases take theirs first, each after those that it saw.
        let blind = || known.iter().filter(|it| it.worth < 0 && it.copies[0].parts.is_none());
        let mut in_order: Vec<_> = blind().collect();
        in_order.sort_by_key(|down| blind().filter(|other| down.is_after(other)).count());
        for down in in_order {
            let mut owed = -down.worth;
            for (_, left) in spare.iter_mut().filter(|(up, _)| up.is_known_to(down.copies[0])) {
                let part = owed.min(*left).max(0);
                (*left, owed) = (*left - part, owed - part);
            }
        }
        for (up, left) in spare {
            let part = left.clamp(0, needed);
            parts.extend((part > 0).then_some((Some(up.copies[0].dot), part)));
            needed -= part;
            if needed == 0 {
                break;
            }
        }
        (needed == 0 && !self.has_regained).then_some(parts)
    }
}

struct Oracle {
    facts: BTreeMap<String, Vec<Fact>>,
    learnt: usize,
    /// What the last collection had.
    old: Seen,
    log: Vec<Decided>,
    /// By what was bought, the count of retirements, the facts of one item, and how many of them are agreed.
    quantities: HashMap<(Vec<Seen>, usize, Vec<Dot>, usize), i64>,
}

impl Oracle {
    fn known(&self, item: &str, seen: &Seen, turn: usize) -> Vec<Fact> {
        let spell_out = |seen| self.log[turn].spell_out(seen);
        let known = self.facts.get(item).into_iter().flatten().filter(|fact| seen.has(fact.dot));
        let mut known: Vec<_> =
            known.map(|it| Fact { saw: spell_out(&it.saw), had: spell_out(&it.had), ..it.clone() }).collect();
        known.sort_unstable_by_key(|fact| (fact.depth, fact.dot));
        known
    }

    fn learn_edit(&mut self, Made { edit, sent, manner, numbered, turn }: &Made) {
        let (item, amount, is_removal) = match Edit::decode(edit).unwrap() {
            Edit::Add { item, quantity: amount } | Edit::Change { item, by: amount } => (item, amount, false),
            Edit::Set { item, quantity } => (item, quantity, true),
            Edit::Remove { item } => (item, 0, true),
        };
        let decided = &self.log[*turn];
        let (author, mut token) = (decided.spell_out(&sent.author), decided.spell_out(&manner.token.seen));
        if manner.token.turn as usize > *turn {
            token.join(&decided.seen);
        }
        let (known, had) =
            (self.known(item, &author, *turn), Seen::from_iter(author.iter().chain(token.iter())));
        let only_seen = manner.only_seen && (is_removal || amount < 0) || is_removal && manner.lacks_object;
        let has_number = |writer, number| {
            let mut facts = self.facts.values().flatten();
            facts.any(|fact| fact.numbered == Some(Numbered { writer, number }) && author.has(fact.dot))
        };
        let has_past = || {
            had == author
                && manner.token.turn as usize <= *turn
                && !manner.lacks_object
                && numbered.is_none_or(|it| (1..it.number).all(|lower| has_number(it.writer, lower)))
        };
        let mut fact = Fact {
            dot: sent.dot,
            name: manner.name,
            numbered: *numbered,
            amount,
            is_removal,
            depth: 1 + known.last().map_or(0, |fact| fact.depth),
            had: had.clone(),
            turn: (*turn).max(manner.token.turn as usize),
            saw: if only_seen { token } else { had.clone() },
            only_seen,
            says_only_seen: manner.only_seen,
            parts: None,
        };
        if amount < 0 && has_past() {
            // Unless a recent removal may have taken one of them, or a decrease that its overdraft is owed to,
            // through a copy of its writer's that is not here.
            let is_own = |it: &Fact| it.numbered.zip(*numbered).is_some_and(|(a, b)| a.writer == b.writer);
            let removals: Vec<_> = known.iter().filter(|it| it.is_removal && !self.old.has(it.dot)).collect();
            let item = Item::of(&known, &self.log[..=*turn]);
            let is_sure = |(dot, part): &(Option<Dot>, i64)| {
                let is_relied_on = |it: &&Counted| dot.map_or(*part > 0 && it.worth < 0, |dot| it.has(dot));
                item.standing.iter().filter(is_relied_on).map(|it| it.copies[0]).all(|up| {
                    !removals.iter().filter(|it| it.name != up.name).any(|it| {
                        is_own(it) && fact.knows(it) && !up.knows(it)
                            || is_own(up) && fact.knows(up) && !author.covers(&it.saw)
                    })
                })
            };
            let parts = item.parts_for(&fact);
            fact.parts = parts.filter(|parts| parts.iter().all(is_sure));
        }
        self.facts.entry(item.to_owned()).or_default().push(fact);
    }

    fn learn(&mut self, world: &World) {
        for entry in &world.log[self.log.len() - 1..] {
            let mut next = self.log.last().unwrap().clone();
            entry.deltas.iter().for_each(|delta| _ = next.seen.join(&delta.seen));
            if list::Outcome::decode(&entry.outcome).is_ok_and(|outcome| outcome.receipt.is_some()) {
                next.bought = next.seen.clone();
            }
            if let Some(last_dots) = &entry.retires {
                next.retired.push(last_dots.clone());
                next.seen.add(Dot { origin: Origin::RETIRED, number: next.retired.len() as u64 });
            }
            self.log.push(next);
        }
        world.edits[self.learnt..].iter().for_each(|made| self.learn_edit(made));
        self.learnt = world.edits.len();
    }

    fn items(&mut self, seen: &Seen, turn: usize) -> Items {
        let mut items = Items::new();
        for (item, facts) in &self.facts {
            let dots = facts.iter().map(|fact| fact.dot).filter(|dot| seen.has(*dot)).collect::<Vec<_>>();
            let agreed = dots.iter().filter(|dot| self.log[turn].seen.has(**dot)).count();
            let mut bought: Vec<_> = self.log[..=turn].iter().map(|it| it.bought.clone()).collect();
            bought.dedup();
            let key = (bought, self.log[turn].retired.len(), dots, agreed);
            let quantity = self.quantities.get(&key).copied().unwrap_or_else(|| {
                let known = self.known(item, seen, turn);
                value(&Vec::from_iter(&Item::of(&known, &self.log[..=turn]).standing))
            });
            self.quantities.insert(key, quantity);
            items.extend((quantity > 0).then(|| (item.clone(), quantity)));
        }
        items
    }

    fn check(&mut self, world: &World, Member { replica, turn }: &Member) {
        self.learn(world);
        let agreed = self.log[*turn].seen.clone();
        assert_eq!(self.log[*turn].spell_out(replica.object.seen(Point::Agreed)), agreed);
        for (point, seen) in [(Point::Agreed, agreed), (Point::Merged, replica.ever_seen())] {
            let bytes = replica.view(point);
            assert_eq!(items_of(View::decode(&bytes).unwrap()), self.items(&seen, *turn), "{point:?}");
        }
    }

    /// Summing such a decrease lets later ones name their increases again, which the oracle does not follow.
    fn has_regained(&self, seen: &Seen) -> bool {
        let known = |item: &String| self.known(item, seen, self.log.len() - 1);
        self.facts.keys().any(|item| Item::of(&known(item), &self.log).has_regained)
    }
}

/// The script's collections are not safe, so each gives way to one of a cluster at rest, or to none.
fn follow(script: Script) {
    let (facts, old, quantities) = Default::default();
    let (mut world, mut oracle) =
        (World::new(list::KIND), Oracle { facts, learnt: 0, old, log: vec![Decided::default()], quantities });
    for (at, next) in script {
        match next {
            Move::ProposeCollection { lag: lag @ ..8 } => {
                world.heal(|world, member| oracle.check(world, member));
                let all_edits = [(0, Move::ReceiveEdits(2 * world.edits.len()))];
                world.play(all_edits, |world, member| oracle.check(world, member));
                let folds = !oracle.has_regained(&world.members[0].replica.ever_seen());
                let unfolded = [None, Some(0), Some(4), Some(32)][lag as usize % 4].filter(|_| folds);
                world.collect_at_rest(unfolded, |world, member| oracle.check(world, member));
                oracle.old = world.members[0].replica.ever_seen();
            }
            Move::ProposeCollection { .. } => {}
            next => world.play([(at, next)], |world, member| oracle.check(world, member)),
        }
    }
    world.heal(|world, member| oracle.check(world, member));
}

proptest! {
    #[test]
    fn a_list_is_a_function_of_its_edits_and_its_log(script in list_scripts()) {
        follow(script);
    }
}
