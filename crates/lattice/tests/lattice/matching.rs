//! The oracle's count in format 6. It matches single units: each unit of a decrease may have one unit of an increase that it has seen.

use std::collections::BTreeSet;

use crate::oracle::{Edit, EditKey, Op, Oracle};

pub struct Matching<'e, 'a> {
    /// Of each unit, the edits that give it. A unit of a set is given by every set of its round that is large enough.
    units: Vec<Vec<&'e Edit<'a>>>,
    /// Each decrease, with the units that it has seen.
    decreases: Vec<(&'e Edit<'a>, Vec<usize>)>,
    /// Of each unit, the decrease that has it.
    owners: Vec<Option<usize>>,
    /// The decreases that have found too few.
    short: Vec<usize>,
}

fn amount(edit: &Edit) -> i64 {
    if let Op::Change(amount) | Op::Set(amount) = edit.op { amount } else { 0 }
}

impl<'e, 'a> Matching<'e, 'a> {
    pub fn of(oracle: &Oracle, item: &str, standing: &'e [Edit<'a>]) -> Self {
        let lapsed = oracle.lapsed(item, standing);
        let edits = standing.iter().filter(|it| it.item == item && !lapsed.contains(&it.key()));
        Self::of_all(oracle, &Vec::from_iter(edits))
    }

    pub fn of_all(oracle: &Oracle, edits: &[&'e Edit<'a>]) -> Self {
        let edits = || edits.iter().copied();
        let sets = || edits().filter(|it| matches!(it.op, Op::Set(_)));
        let adds = edits().filter(|it| matches!(it.op, Op::Change(1..)));
        let mut units = Vec::from_iter(adds.flat_map(|it| (0..amount(it)).map(move |_| vec![it])));
        for round in BTreeSet::from_iter(sets().map(|it| oracle.round_of(it))) {
            let rivals = || sets().filter(|it| oracle.round_of(it) == round);
            for nth in 0..rivals().map(amount).max().unwrap_or(0) {
                units.push(rivals().filter(|it| amount(it) > nth).collect());
            }
        }
        let seen_by =
            |by| (0..units.len()).filter(|at| units[*at].iter().any(|it| oracle.has_seen(by, it))).collect();
        let decreases = edits().filter(|it| it.is_decrease()).map(|by| (by, seen_by(by))).collect();
        let mut matching = Self { owners: vec![None; units.len()], units, decreases, short: Vec::new() };
        for who in 0..matching.decreases.len() {
            let mut wanted = 0..-amount(matching.decreases[who].0);
            if !wanted.all(|_| matching.give(who, &mut vec![false; matching.decreases.len()])) {
                matching.short.push(who);
            }
        }
        matching
    }

    /// Gives the decrease one more unit, which another may have to exchange for a free one.
    fn give(&mut self, who: usize, tried: &mut [bool]) -> bool {
        if std::mem::replace(&mut tried[who], true) {
            return false;
        }
        let seen = self.decreases[who].1.clone();
        let free = seen.iter().copied().find(|unit| self.owners[*unit].is_none());
        let unit =
            free.or_else(|| seen.into_iter().find(|unit| self.give(self.owners[*unit].unwrap(), tried)));
        unit.inspect(|unit| self.owners[*unit] = Some(who)).is_some()
    }

    pub fn untaken(&self) -> i64 {
        self.owners.iter().filter(|it| it.is_none()).count() as i64
    }

    /// The decreases that fall short, the increases that they have seen, the decreases that have those, and so on.
    pub fn exhausted(&self) -> BTreeSet<EditKey> {
        let (mut reached, mut next, mut units) =
            (BTreeSet::new(), self.short.clone(), BTreeSet::<usize>::new());
        while let Some(who) = next.pop() {
            if reached.insert(who) {
                units.extend(&self.decreases[who].1);
                next.extend(self.decreases[who].1.iter().map(|unit| self.owners[*unit].unwrap()));
            }
        }
        let givers = |is_reached: bool| {
            let units = self.units.iter().enumerate().filter(|it| units.contains(&it.0) == is_reached);
            BTreeSet::from_iter(units.flat_map(|it| it.1).map(|it| it.key()))
        };
        let decreases = reached.iter().map(|who| self.decreases[*who].0.key());
        givers(true).difference(&givers(false)).copied().chain(decreases).collect()
    }
}
