//! What edits mean, worked out afresh for each answer from what every copy saw. Nothing is summed or forgotten.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fixedbitset::FixedBitSet;
use trellis_api::ErrorCode;
use trellis_check::history::{Attempt, Call, Numbered, Text};

use super::Mistake;

/// Trying every causal order takes too long with more edits than this.
const MOST_ORDERED: usize = 7;

/// Copies of edits, by their index.
#[derive(Clone, Default)]
pub struct State {
    pub arrived: FixedBitSet,
    /// Those that a set, a remove or a checkout here has seen.
    pub gone: FixedBitSet,
    pub position: usize,
}

impl State {
    pub fn join(&mut self, other: &Self) {
        self.arrived.union_with(&other.arrived);
        self.gone.union_with(&other.gone);
        self.position = self.position.max(other.position);
    }
}

struct Copy {
    /// The first copy of the same edit.
    name: usize,
    call: Call,
    numbered: Option<Numbered>,
    only_seen: bool,
    /// Of the item's copies, those that its replica and its token covered, and the position that they did.
    had: BTreeSet<usize>,
    had_position: usize,
    /// The same, or with `only_seen` the token's alone.
    saw: BTreeSet<usize>,
    takes: Vec<usize>,
    bought_at: Option<usize>,
}

impl Copy {
    fn amount(&self) -> i64 {
        match self.call {
            Call::Add { quantity: amount, .. }
            | Call::Set { quantity: amount, .. }
            | Call::Change { by: amount, .. } => amount,
            _ => 0,
        }
    }

    fn is_set(&self) -> bool {
        matches!(self.call, Call::Set { .. })
    }

    fn is_taker(&self) -> bool {
        matches!(self.call, Call::Set { .. } | Call::Remove { .. })
    }

    /// `None` unless one writer numbered both.
    fn follows(&self, other: &Self) -> Option<bool> {
        let (ours, theirs) = self.numbered.as_ref().zip(other.numbered.as_ref())?;
        (ours.writer == theirs.writer).then_some(ours.number > theirs.number)
    }
}

#[derive(Default)]
pub struct Edits {
    mistake: Option<Mistake>,
    /// Where the guarantees allow a range of quantities: 0 shows the lowest, 1 the plain sum and 2 the highest.
    leaning: u64,
    copies: Vec<Copy>,
    by_name: HashMap<(Text, Option<Numbered>), Vec<usize>>,
    by_item: HashMap<Text, Vec<usize>>,
}

impl Edits {
    pub fn new(mistake: Option<Mistake>, leaning: u64) -> Self {
        Self { mistake, leaning, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.copies.len()
    }

    pub fn known_copy(&self, request: &Attempt, replica: &State) -> Result<Option<usize>, ErrorCode> {
        let mut copies = self.by_name.get(&name_of(request)).into_iter().flatten().copied();
        match copies.find(|&copy| replica.arrived.contains(copy) && !self.makes(Mistake::ForgetEditId)) {
            Some(copy) if self.copies[copy].call != request.call => Err(ErrorCode::IdReused),
            known => Ok(known),
        }
    }

    pub fn make(&mut self, request: &Attempt, replica: State, token: State, only_seen: bool) -> usize {
        let (index, item) = (self.copies.len(), request.call.item().expect("an edit has an item"));
        let of_item = self.by_item.entry(item.clone()).or_default().clone();
        let in_token: BTreeSet<_> =
            of_item.iter().copied().filter(|&at| token.arrived.contains(at)).collect();
        let had: BTreeSet<_> = of_item
            .iter()
            .copied()
            .filter(|&at| replica.arrived.contains(at) || in_token.contains(&at))
            .collect();
        let mut same_name = self.by_name.get(&name_of(request)).into_iter().flatten().copied();
        let first =
            same_name.find(|&at| self.copies[at].call == request.call && !self.makes(Mistake::ForgetEditId));
        let mut copy = Copy {
            name: first.unwrap_or(index),
            call: request.call.clone(),
            numbered: request.numbered.clone(),
            only_seen: false,
            had_position: replica.position.max(token.position),
            saw: had.clone(),
            had,
            takes: Vec::new(),
            bought_at: None,
        };
        if only_seen && (copy.is_taker() || copy.amount() < 0) && !self.makes(Mistake::OnlySeenTakesAll) {
            (copy.only_seen, copy.saw) = (true, in_token);
        }
        let starts_afresh = self.makes(Mistake::IncreaseStartsAfresh)
            && copy.amount() > 0
            && !self.items(&replica).contains_key(item);
        if copy.is_taker() || starts_afresh {
            let may_take = |&at: &usize| {
                self.copies[at].name != copy.name && copy.follows(&self.copies[at]) != Some(false)
            };
            copy.takes = copy.saw.iter().copied().filter(may_take).collect();
        }
        self.copies.push(copy);
        self.by_name.entry(name_of(request)).or_default().push(index);
        self.by_item.entry(item.clone()).or_default().push(index);
        index
    }

    pub fn deliver(&self, state: &mut State, copy: usize) {
        state.arrived.grow_and_insert(copy);
        self.copies[copy].takes.iter().for_each(|&taken| state.gone.grow_and_insert(taken));
    }

    /// The checkout at the next position.
    pub fn buy(&mut self, agreed: &mut State, spared: Option<usize>) {
        for copy in agreed.arrived.ones().filter(|&copy| Some(copy) != spared) {
            agreed.gone.grow_and_insert(copy);
            self.copies[copy].bought_at.get_or_insert(agreed.position + 1);
        }
    }

    pub fn items(&self, state: &State) -> BTreeMap<Text, i64> {
        let live = state.arrived.difference(&state.gone);
        let items: BTreeSet<_> = live.filter_map(|copy| self.copies[copy].call.item()).collect();
        let quantities = items.into_iter().map(|item| (item.clone(), self.quantity(item, state)));
        quantities.filter(|(_, quantity)| *quantity > 0).collect()
    }

    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// One copy of each edit among `here` that nothing there has taken.
    fn standing(&self, here: &[usize], is_gone: impl Fn(usize) -> bool) -> Vec<usize> {
        let copies = &self.copies;
        let takers: Vec<_> =
            here.iter().map(|&at| &copies[at]).filter(|it| it.is_taker() && it.numbered.is_some()).collect();
        let is_outnumbered = |at: usize| {
            !self.makes(Mistake::RemoveLeavesLowerNumbers)
                && takers.iter().any(|it| it.follows(&copies[at]) == Some(true))
        };
        let gone = here.iter().filter(|&&at| is_gone(at) && !self.makes(Mistake::CopyOutlivesEdit));
        let mut names: BTreeSet<_> = gone.map(|&at| copies[at].name).collect();
        let stands = |&at: &usize| {
            copies[at].amount() != 0 && !is_gone(at) && !is_outnumbered(at) && names.insert(copies[at].name)
        };
        here.iter().copied().filter(stands).collect()
    }

    fn knows(&self, copy: usize, edit: usize, here: &[usize]) -> bool {
        let (copy, edit) = (&self.copies[copy], &self.copies[edit]);
        let saw_a_copy = || here.iter().any(|at| self.copies[*at].name == edit.name && copy.saw.contains(at));
        copy.name != edit.name && copy.follows(edit).unwrap_or_else(saw_a_copy)
    }

    /// The largest set, and all changes.
    fn sum(&self, edits: &[usize]) -> i64 {
        let amounts = |is_set| {
            edits.iter().map(|&at| &self.copies[at]).filter(move |it| it.is_set() == is_set).map(Copy::amount)
        };
        amounts(true).max().unwrap_or(0) + amounts(false).sum::<i64>()
    }

    /// The least and the most that a decrease may still take, since it dies with what it decreased.
    fn worth(&self, index: usize, here: &[usize], live: &[usize], position: usize) -> (i64, i64) {
        let (copies, decrease) = (&self.copies, &self.copies[index]);
        let asked = -decrease.amount();
        if self.makes(Mistake::DecreaseOutlivesItem) {
            return (asked, asked);
        }
        let had = |at: &usize| decrease.had.contains(at) || decrease.follows(&copies[*at]) == Some(true);
        let then: Vec<_> = here.iter().copied().filter(had).collect();
        let taken: BTreeSet<_> = then.iter().flat_map(|&at| &copies[at].takes).collect();
        let was_bought =
            |at: usize| copies[at].bought_at.is_some_and(|it| it <= decrease.had_position.min(position));
        let mut found = self.standing(&then, |at| taken.contains(&at) || was_bought(at));
        found.retain(|&at| self.knows(index, at, &then));
        let increases = |is_kept: bool| -> i64 {
            let is_live = |at: usize| live.iter().any(|&other| copies[other].name == copies[at].name);
            found.iter().filter(|&&at| is_live(at) == is_kept).map(|&at| copies[at].amount().max(0)).sum()
        };
        let (kept, gone, backed) = (increases(true), increases(false), self.sum(&found).clamp(0, asked));
        match decrease.only_seen {
            true => ((backed - gone).max(0), asked.min(kept)),
            false => ((asked - gone).max(0), asked - (backed - kept).max(0)),
        }
    }

    fn quantity(&self, item: &Text, state: &State) -> i64 {
        let here: Vec<_> =
            self.by_item[item].iter().copied().filter(|&at| state.arrived.contains(at)).collect();
        let live = self.standing(&here, |at| state.gone.contains(at));
        let amount = |at: usize| self.copies[at].amount();
        if self.makes(Mistake::RemoveTakesLaterEdits) && here.iter().any(|&at| amount(at) == 0) {
            return 0;
        } else if live.iter().all(|&at| amount(at) > 0) {
            return self.sum(&live);
        }
        let top = live.iter().copied().filter(|&at| self.copies[at].is_set()).max_by_key(|&at| amount(at));
        let gain =
            |at: usize| if self.copies[at].is_set() && top != Some(at) { 0 } else { amount(at).max(0) };
        let worth =
            |&at: &usize| if amount(at) < 0 { self.worth(at, &here, &live, state.position) } else { (0, 0) };
        let (least, most): (Vec<_>, Vec<_>) = live.iter().map(worth).unzip();
        let is_after =
            |a: usize, b: usize| self.knows(a, b, &here) && !(gain(a) > 0 && self.knows(b, a, &here));
        let total: i64 = live.iter().map(|&at| gain(at)).sum();
        let spared = live
            .iter()
            .filter(|&&at| gain(at) > 0 && !self.makes(Mistake::DecreasesSwallowIncrease))
            .map(|&at| {
                let unseen =
                    live.iter().zip(&most).filter(|&(&other, &most)| most > 0 && !is_after(at, other));
                gain(at) - unseen.map(|(_, most)| most).sum::<i64>()
            });
        let lowest = spared.fold(total - most.iter().sum::<i64>(), i64::max);
        let added_up = total - least.iter().sum::<i64>();
        if self.leaning == 0 {
            return lowest;
        } else if self.leaning == 1 || live.len() > MOST_ORDERED {
            return lowest.max(added_up);
        }
        // Where each causal order ends, if the total stops at zero on the way.
        let every = || 0..live.len();
        let pasts: Vec<u32> =
            every().map(|a| every().filter(|&b| is_after(live[a], live[b])).map(|b| 1 << b).sum()).collect();
        let mut ends = BTreeSet::from([(0u32, 0)]);
        for _ in every() {
            let (pasts, least, live) = (&pasts, &least, &live);
            let steps = |(done, total): (u32, i64)| {
                let ready = every().filter(move |&at| done >> at & 1 == 0 && pasts[at] & !done == 0);
                ready.map(move |at| (done | 1 << at, (total + gain(live[at]) - least[at]).max(0)))
            };
            ends = ends.into_iter().flat_map(steps).collect();
        }
        let adds_up = ends.iter().any(|&(_, total)| total == added_up);
        lowest.max(ends.last().filter(|_| !adds_up).map_or(added_up, |&(_, total)| total))
    }
}

fn name_of(request: &Attempt) -> (Text, Option<Numbered>) {
    (request.id.clone(), request.numbered.clone().filter(|_| request.id.is_empty()))
}
