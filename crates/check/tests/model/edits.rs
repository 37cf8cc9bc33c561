//! What edits mean, worked out afresh for each answer from what every copy saw. Nothing is summed or forgotten.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use fixedbitset::FixedBitSet;
use trellis_api::ErrorCode;
use trellis_check::history::{Attempt, Call, List, Numbered, Text};

use super::Mistake;

/// Trying every group of decreases takes too long with more than this.
const MAX_DECREASES: usize = 7;

/// Copies of edits, by their index.
#[derive(Clone, Default)]
pub struct State {
    pub arrived: FixedBitSet,
    /// Those that a set, a remove or a checkout here has seen.
    pub gone: FixedBitSet,
    /// What each carried decrease has taken from receipts, by its name.
    pub spent: BTreeMap<usize, i64>,
    pub position: usize,
}

impl State {
    pub fn join(&mut self, other: &Self) {
        self.arrived.union_with(&other.arrived);
        self.gone.union_with(&other.gone);
        for (&name, &theirs) in &other.spent {
            self.spent.entry(name).and_modify(|ours| *ours = theirs.max(*ours)).or_insert(theirs);
        }
        self.position = self.position.max(other.position);
    }
}

/// One part of one copy of a request.
#[derive(Clone)]
struct Copy {
    /// The same part of the first copy.
    name: usize,
    parts: Range<usize>,
    call: Call,
    /// Of the item's copies, those that it has seen.
    saw: BTreeSet<usize>,
    /// Those, and the ones that its replica had.
    had: BTreeSet<usize>,
    /// The edits whose every copy it has seen.
    names: BTreeSet<usize>,
    /// An increase is above all that it came after, and a decrease level with the highest that it saw.
    level: usize,
    takes: Vec<usize>,
}

impl Copy {
    fn amount(&self) -> i64 {
        match self.call {
            Call::Add { quantity: amount, .. }
            | Call::Set { quantity: amount, .. }
            | Call::Change { by: amount, .. } => amount,
            Call::Put { .. } => 1,
            _ => 0,
        }
    }

    fn is_set(&self) -> bool {
        matches!(self.call, Call::Set { .. })
    }

    fn is_taker(&self) -> bool {
        !matches!(self.call, Call::Add { .. } | Call::Change { .. })
    }
}

#[derive(Default)]
pub struct Edits {
    mistake: Option<Mistake>,
    /// Where the guarantees allow a range of quantities: 0 shows the lowest, 1 a replay by level and 2 the highest.
    leaning: u64,
    copies: Vec<Copy>,
    /// Each copy's request and first part.
    by_name: HashMap<Name, Vec<(Call, usize)>>,
    by_item: HashMap<Option<Text>, Vec<usize>>,
}

type Name = (Text, Option<Numbered>);

impl Edits {
    pub fn new(mistake: Option<Mistake>, leaning: u64) -> Self {
        Self { mistake, leaning, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.copies.len()
    }

    pub fn known_copy(&self, request: &Attempt, replica: &State) -> Result<Option<usize>, ErrorCode> {
        let mut copies = self.by_name.get(&name_of(request)).into_iter().flatten();
        match copies.find(|(_, copy)| replica.arrived.contains(*copy) && !self.makes(Mistake::ForgetEditId)) {
            Some((call, _)) if *call != request.call => Err(ErrorCode::IdReused),
            known => Ok(known.map(|(_, copy)| *copy)),
        }
    }

    /// All parts of all copies.
    pub fn with_id(&self, id: &Text) -> impl Iterator<Item = usize> {
        let copies = self.by_name.get(&(id.clone(), None)).into_iter().flatten();
        copies.flat_map(|(_, first)| self.copies[*first].parts.clone())
    }

    /// Whether the replica has a standing increase that the request would take, if it had seen it.
    pub fn is_stale(&self, request: &Attempt, replica: &State, token: &State) -> bool {
        let named: Vec<_> = request.after.iter().flat_map(|id| self.with_id(id)).collect();
        request.call.parts().iter().filter(|part| part.takes_away() && !matches!(part, Call::Put { .. })).any(
            |part| {
                self.standing(&self.here(part.item(), replica), replica).into_iter().any(|at| {
                    let is_seen = token.arrived.contains(at) || named.contains(&at);
                    self.copies[at].amount() > 0 && reaches(part, &self.copies[at].call) && !is_seen
                })
            },
        )
    }

    /// Returns the first part. `last` is the edit whose answer gave the token.
    pub fn make(&mut self, request: &Attempt, replica: &State, seen: &State, last: Option<usize>) -> usize {
        let first = self.copies.len();
        let mut same_name = self.by_name.get(&name_of(request)).into_iter().flatten();
        let twin = same_name.find(|(call, _)| *call == request.call && !self.makes(Mistake::ForgetEditId));
        let (name, count) = (twin.map_or(first, |(_, twin)| *twin), request.call.parts().len());
        let mut named: Vec<_> = request.after.iter().flat_map(|id| self.with_id(id)).collect();
        named.retain(|_| !self.makes(Mistake::RemoveIgnoresAfter));
        named.extend(last.into_iter().flat_map(|last| self.copies[last].parts.clone()));
        for (nth, call) in request.call.parts().iter().enumerate() {
            let is_other = |at: &usize| !(name..name + count).contains(&self.copies[*at].name);
            let others = |state| self.here(call.item(), state).into_iter().filter(is_other);
            let named: Vec<_> = named.iter().copied().filter(is_other).chain(first..first + nth).collect();
            let saw: BTreeSet<_> = others(seen).chain(named.iter().copied()).collect();
            let mut copy = Copy {
                name: name + nth,
                parts: first..first + count,
                call: call.clone(),
                had: others(replica).chain(saw.iter().copied()).collect(),
                saw,
                names: named.iter().map(|&at| self.copies[at].name).collect(),
                level: 0,
                takes: Vec::new(),
            };
            let highest =
                |copies: &BTreeSet<usize>| copies.iter().map(|&at| self.copies[at].level).max().unwrap_or(0);
            copy.level = if copy.amount() > 0 { highest(&copy.had) + 1 } else { highest(&copy.saw) };
            let starts_afresh = self.makes(Mistake::IncreaseStartsAfresh)
                && copy.amount() > 0
                && self.quantity(call.item(), replica) == 0;
            if copy.is_taker() || starts_afresh {
                let known = if starts_afresh { &copy.had } else { &copy.saw };
                copy.takes =
                    known.iter().copied().filter(|&at| reaches(call, &self.copies[at].call)).collect();
            }
            self.copies.push(copy);
            self.by_item.entry(call.item().cloned()).or_default().push(first + nth);
        }
        self.by_name.entry(name_of(request)).or_default().push((request.call.clone(), first));
        first
    }

    pub fn deliver(&self, state: &mut State, copy: usize) {
        self.copies[copy].parts.clone().for_each(|part| self.deliver_part(state, part));
    }

    pub fn deliver_part(&self, state: &mut State, part: usize) {
        state.arrived.grow_and_insert(part);
        self.copies[part].takes.iter().for_each(|&taken| state.gone.grow_and_insert(taken));
    }

    pub fn buy(&self, agreed: &mut State, spared: Option<usize>) {
        let carried = self.carry(agreed);
        let is_bought = |&copy: &usize| Some(copy) != spared && !carried.contains(&self.copies[copy].name);
        for copy in agreed.arrived.ones().filter(is_bought) {
            if self.copies[copy].call.item().is_some() || self.makes(Mistake::CheckoutTakesListFields) {
                agreed.gone.grow_and_insert(copy);
            }
        }
    }

    /// The decreases that saw an increase which is not agreed, and take less than their amount from the receipt.
    fn carry(&self, agreed: &mut State) -> BTreeSet<usize> {
        let (mut without, mut carried) = (agreed.clone(), BTreeSet::new());
        for at in agreed.arrived.ones().filter(|&at| self.copies[at].amount() < 0) {
            let (copy, item) = (&self.copies[at], self.copies[at].call.item());
            let is_lacked = |&seen: &usize| self.copies[seen].amount() > 0 && !agreed.arrived.contains(seen);
            let mut standing = self.standing(&self.here(item, &without), &without).into_iter();
            if copy.saw.iter().any(is_lacked) && standing.any(|at| self.copies[at].name == copy.name) {
                let with = self.quantity(item, &without);
                without.gone.grow_and_insert(at);
                let spent = agreed.spent.entry(copy.name).or_default();
                *spent += self.quantity(item, &without) - with;
                carried.extend((*spent < -copy.amount()).then_some(copy.name));
            }
        }
        carried
    }

    /// The items and the fields.
    pub fn contents(&self, state: &State) -> List {
        let live =
            state.arrived.difference(&state.gone).map(|at| &self.copies[at]).filter(|it| it.amount() > 0);
        let mut list = List::default();
        for item in live.map(|copy| copy.call.item()).collect::<BTreeSet<_>>() {
            list.items.extend(item.map(|it| (it.clone(), self.quantity(item, state))).filter(|it| it.1 > 0));
            let text = |at: usize| match &self.copies[at].call {
                Call::Put { field, text, .. } => Some((field.clone(), text.clone())),
                _ => None,
            };
            let texts: BTreeSet<_> =
                self.standing(&self.here(item, state), state).into_iter().filter_map(text).collect();
            match item {
                Some(_) if texts.is_empty() => {}
                Some(item) => _ = list.item_fields.insert(item.clone(), BTreeMap::from_iter(texts)),
                None => list.fields.extend(texts),
            }
        }
        list
    }

    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn here(&self, item: Option<&Text>, state: &State) -> Vec<usize> {
        let of_item = self.by_item.get(&item.cloned()).into_iter().flatten().copied();
        of_item.filter(|&at| state.arrived.contains(at)).collect()
    }

    /// The lowest copy of each edit among `here` that nothing there has taken.
    fn standing(&self, here: &[usize], state: &State) -> Vec<usize> {
        let copies = &self.copies;
        let gone =
            here.iter().filter(|&&at| state.gone.contains(at) && !self.makes(Mistake::CopyOutlivesEdit));
        let mut names: BTreeSet<_> = gone.map(|&at| copies[at].name).collect();
        for taker in here.iter().map(|&at| &copies[at]).filter(|it| it.is_taker()) {
            names.extend(taker.names.iter().filter(|&&name| reaches(&taker.call, &copies[name].call)));
        }
        let mut standing: Vec<_> = here.iter().copied().filter(|&at| !state.gone.contains(at)).collect();
        standing.sort_by_key(|&at| (copies[at].level, copies[at].amount() < 0));
        standing.retain(|&at| copies[at].amount() != 0 && names.insert(copies[at].name));
        standing
    }

    /// The largest set, and all changes.
    fn sum<'a>(edits: impl Iterator<Item = &'a Copy> + Clone) -> i64 {
        let amounts = |is_set| edits.clone().filter(move |it| it.is_set() == is_set).map(Copy::amount);
        amounts(true).max().unwrap_or(0) + amounts(false).sum::<i64>()
    }

    fn quantity(&self, item: Option<&Text>, state: &State) -> i64 {
        let here = self.here(item, state);
        if self.makes(Mistake::RemoveTakesLaterEdits) && here.iter().any(|&at| self.copies[at].amount() == 0)
        {
            return 0;
        }
        let mut standing =
            Vec::from_iter(self.standing(&here, state).into_iter().map(|at| Cow::Borrowed(&self.copies[at])));
        for copy in &mut standing {
            if let Some(spent) = state.spent.get(&copy.name)
                && let Call::Change { by, .. } = &mut copy.to_mut().call
            {
                *by += spent;
            }
        }
        let mut live: Vec<_> =
            standing.iter().map(Cow::as_ref).filter(|it| field_of(&it.call).is_none()).collect();
        let increases: Vec<_> = live.iter().copied().filter(|it| it.amount() > 0).collect();
        let saw = |decrease: &Copy, increase: &Copy| {
            let is_a_copy = |&at: &usize| self.copies[at].name == increase.name && state.arrived.contains(at);
            decrease.names.contains(&increase.name) || decrease.saw.iter().any(is_a_copy)
        };
        let outlives = self.makes(Mistake::DecreaseOutlivesItem);
        live.retain(|it| it.amount() > 0 || outlives || increases.iter().any(|increase| saw(it, increase)));
        let decreases: Vec<_> = live.iter().copied().filter(|it| it.amount() < 0).collect();
        if self.makes(Mistake::DecreasesSwallowIncrease) {
            return Self::sum(live.iter().copied()).max(0);
        } else if self.leaning == 1 || decreases.len() > MAX_DECREASES {
            let step = |(total, set): (i64, i64), it: &&Copy| match it.is_set() {
                true => (total + (it.amount() - set).max(0), set.max(it.amount())),
                false => ((total + it.amount()).max(0), set),
            };
            return live.iter().fold((0, 0), step).0;
        }
        let is_later = |increase: &Copy, decrease: &Copy| {
            increase.had.iter().any(|&at| self.copies[at].name == decrease.name)
        };
        let may_take = |down: &Copy, up: &Copy| saw(down, up) || self.leaning == 0 && !is_later(up, down);
        // What is left if one group of decreases uses up all that it may take, and the others are paid in full.
        let left = |group: u32| {
            let members = |is_in| {
                (0..decreases.len()).filter(move |at| (group >> at & 1 == 1) == is_in).map(|at| decreases[at])
            };
            let used_up = increases.iter().copied().filter(|up| members(true).any(|down| may_take(down, up)));
            Self::sum(increases.iter().copied().chain(members(false))) - Self::sum(used_up)
        };
        (0..1 << decreases.len()).map(left).max().expect("there is the empty group")
    }
}

fn field_of(call: &Call) -> Option<&Text> {
    if let Call::Put { field, .. } | Call::Unset { field, .. } = call { Some(field) } else { None }
}

fn reaches(edit: &Call, other: &Call) -> bool {
    edit.item() == other.item() && (matches!(edit, Call::Remove { .. }) || field_of(edit) == field_of(other))
}

fn name_of(request: &Attempt) -> (Text, Option<Numbered>) {
    (request.id.clone(), request.numbered.clone().filter(|_| request.id.is_empty()))
}
