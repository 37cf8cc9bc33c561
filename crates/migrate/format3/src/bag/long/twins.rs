//! What a row knows of the edits that it saw only by another copy than the one that counts.
//!
//! An edit with twins is [filed](super::index) under the copy that counts. An increase that saw the other copies of some
//! decreases would then be swallowed by them, and a decrease that saw those of some increases would find nothing to take.
//! So such edits are also grouped by the origins of their copies, and each group is listed once for each origin. A row
//! knows a prefix of every list. The longest gives most of the total, and the rest is found at the ends of the others.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::Edits;
use super::index::{Index, Past};
use super::run::{AllFigures, Column, Highs, Run};
use crate::{Dot, Origin, Seen};

/// Five origins make up to 75. The edits of smaller groups than these are known only by the copies that count.
const MAX_GROUPS: usize = 128;
/// To answer one question, so many edits are looked at one by one. The answer may then say too little.
const MAX_LOOKS: usize = 256;

/// Either the increases or the decreases.
#[derive(Clone, Debug, Default)]
pub(super) struct Twins {
    groups: Vec<Group>,
    group_of: HashMap<usize, usize>,
    /// The copies that do not count.
    others: Index,
    /// For each origin that has a list: the last number there, and the numbers of the edits that are in no group.
    origins: Vec<(Dot, Vec<u64>)>,
}

#[derive(Clone, Debug)]
struct Group {
    members: Vec<Member>,
    /// The first has the copies that count.
    lists: Vec<List>,
}

#[derive(Clone, Debug)]
struct Member {
    at: usize,
    writer: Option<u64>,
    /// One for each list.
    dots: SmallVec<[Dot; 2]>,
}

/// A group's edits, in the order of their copies at one origin.
#[derive(Clone, Debug)]
struct List {
    origin: Origin,
    members: Vec<usize>,
    run: Run,
    by_writer: HashMap<u64, Run>,
    /// Of their numbers in each list.
    highs: Vec<Highs>,
}

fn dots_of(edits: Edits, at: usize) -> SmallVec<[Dot; 2]> {
    let mut dots: SmallVec<[Dot; 2]> = edits.scene.copies(&edits.all[at]).map(|copy| copy.dot).collect();
    dots[1..].sort_unstable();
    dots
}

impl Twins {
    /// `all` are the item's increases, or its decreases.
    pub fn of(edits: Edits, all: impl Iterator<Item = usize> + Clone, figures: &AllFigures) -> Self {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let is_fold = |at: usize| edits.scene.rows[edits.all[at].row].summed().is_some();
        for at in all.clone().filter(|at| !edits.all[*at].twins.is_empty() && !is_fold(*at)) {
            let (dots, writer) = (dots_of(edits, at), edits.face(at).name.numbered.map(|it| it.writer));
            let origins = Vec::from_iter(dots.iter().map(|dot| dot.origin));
            groups.entry(origins).or_default().push(Member { at, writer, dots });
        }
        let mut groups = Vec::from_iter(groups.into_values());
        if groups.is_empty() {
            return Self::default();
        }
        groups.sort_by_key(|members| Reverse(members.len()));
        groups.truncate(MAX_GROUPS);
        let mut twins = Self { groups: groups.into_iter().map(Group::of).collect(), ..Self::default() };
        let members =
            || twins.groups.iter().enumerate().flat_map(|(at, it)| it.members.iter().map(move |it| (at, it)));
        twins.group_of = members().map(|(group, member)| (member.at, group)).collect();

        let others = members().flat_map(|(_, member)| edits.scene.copies(&edits.all[member.at]).skip(1));
        let mut others = Vec::from_iter(others);
        others.sort_unstable_by_key(|copy| copy.dot);
        for copy in others {
            twins.others.push(0, copy, &Past::of(edits.scene.cx, copy).dots, &Seen::NONE);
        }

        let last: Seen = members().flat_map(|(_, member)| member.dots.iter().copied()).collect();
        let alone = all.filter(|at| !twins.has(*at)).flat_map(|at| edits.scene.faces(&edits.all[at]));
        let mut alone = Vec::from_iter(alone.flat_map(|face| face.dots()).filter(|dot| last.has(*dot)));
        alone.sort_unstable();
        let numbers = |origin| alone.iter().filter(|it| it.origin == origin).map(|it| it.number).collect();
        twins.origins = last.iter().map(|dot| (dot, numbers(dot.origin))).collect();
        twins.sum_up_anew(figures);
        twins
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn has(&self, at: usize) -> bool {
        !self.is_empty() && self.group_of.contains_key(&at)
    }

    /// Must follow when their figures have changed.
    pub fn sum_up_anew(&mut self, figures: &AllFigures) {
        self.forget_totals();
        self.runs().for_each(|run| run.sum_through(u64::MAX, figures, Column::Most));
    }

    /// [`sum_up_through`](Self::sum_up_through) must follow for each copy, before a total that has it is read.
    pub fn forget_totals(&mut self) {
        self.runs().for_each(|run| _ = run.touch(0));
    }

    fn runs(&mut self) -> impl Iterator<Item = &mut Run> {
        let lists = self.groups.iter_mut().flat_map(|group| &mut group.lists);
        lists.flat_map(|list| list.by_writer.values_mut().chain([&mut list.run]))
    }

    pub fn sum_up_through(&mut self, edits: Edits, at: usize, copy: Dot, figures: &AllFigures) {
        let Some(group) = self.group_of.get(&at) else { return };
        let writer = edits.face(at).name.numbered.map(|it| it.writer);
        for list in self.groups[*group].lists.iter_mut().filter(|list| list.origin == copy.origin) {
            let own = writer.and_then(|writer| list.by_writer.get_mut(&writer));
            own.into_iter()
                .chain([&mut list.run])
                .for_each(|run| run.sum_through(copy.number, figures, Column::Most));
        }
    }

    /// The total of the edits that are in a past by other copies alone.
    pub fn total_in(&self, past: &Past, column: Column, figures: &AllFigures) -> i128 {
        let mut looks = MAX_LOOKS;
        self.groups.iter().map(|group| group.total_in(past, column, figures, &mut looks)).sum()
    }

    /// Raises each of the dots for as long as its origin's edits are known by some copy.
    pub fn raised(&self, dots: &Seen) -> Seen {
        let (mut raised, mut looks) = (dots.clone(), MAX_LOOKS);
        for (last, alone) in self.origins.iter().filter(|(last, _)| !dots.has(*last)) {
            let seen = dots.get(last.origin);
            let next = alone.get(alone.partition_point(|number| *number <= seen));
            let mut number = next.map_or(last.number, |next| next - 1);
            for group in &self.groups {
                for list in group.lists.iter().filter(|list| list.origin == last.origin) {
                    number = group.known_through(list, dots, number, &mut looks);
                }
            }
            raised.add(Dot { number, ..*last });
        }
        raised
    }

    /// The copies that do not count, only for their dots, their numbers and what they saw.
    pub fn others(&self) -> &Index {
        &self.others
    }
}

impl Group {
    fn of(members: Vec<Member>) -> Self {
        let list = |nth: usize| {
            let mut list = List {
                origin: members[0].dots[nth].origin,
                members: (0..members.len()).collect(),
                run: Run::default(),
                by_writer: HashMap::default(),
                highs: vec![Highs::default(); members[0].dots.len()],
            };
            list.members.sort_unstable_by_key(|member| members[*member].dots[nth]);
            for (place, Member { at, writer, dots }) in
                list.members.iter().map(|it| &members[*it]).enumerate()
            {
                list.run.push(dots[nth].number, *at);
                writer.inspect(|it| list.by_writer.entry(*it).or_default().push(dots[nth].number, *at));
                list.highs.iter_mut().zip(dots).for_each(|(highs, dot)| highs.push(dot.number, place));
            }
            list
        };
        Self { lists: (0..members[0].dots.len()).map(list).collect(), members }
    }

    /// So many of a list's first edits are known by their copies in the `nth` list.
    fn known_by(&self, list: &List, nth: usize, dots: &Seen) -> usize {
        list.highs[nth].first_above(dots.get(self.lists[nth].origin)).unwrap_or(self.members.len())
    }

    /// The number, up to `most`, through which all of a list is known.
    fn known_through(&self, list: &List, dots: &Seen, most: u64, looks: &mut usize) -> u64 {
        let first = (0..self.lists.len()).map(|nth| self.known_by(list, nth, dots)).max().unwrap_or(0);
        for place in (first..self.members.len()).take_while(|place| list.run.key(*place) <= most) {
            if *looks == 0 || !self.members[list.members[place]].dots.iter().any(|dot| dots.has(*dot)) {
                return list.run.key(place) - 1;
            }
            *looks -= 1;
        }
        most
    }

    /// It leaves out the edits of the past's own writer, which are known by their numbers.
    fn total_in(&self, past: &Past, column: Column, figures: &AllFigures, looks: &mut usize) -> i128 {
        let (dots, writer) = (&past.dots, past.numbered.map(|it| it.writer));
        let count = |list: &List| list.run.count_through(dots.get(list.origin));
        let total = |list: &List| {
            let (last, own) = (dots.get(list.origin), writer.and_then(|it| list.by_writer.get(&it)));
            list.run.total_through(last, column) - own.map_or(0, |own| own.total_through(last, column))
        };
        let longest = (0..self.lists.len()).rev().max_by_key(|nth| count(&self.lists[*nth])).unwrap_or(0);
        let mut known = total(&self.lists[longest]);
        for (nth, list) in self.lists.iter().enumerate().filter(|(nth, _)| *nth != longest) {
            let doubtful = (self.known_by(list, longest, dots)..count(list)).rev().take(*looks);
            for member in doubtful.map(|place| &self.members[list.members[place]]) {
                let mut earlier = member.dots[..nth].iter().chain([&member.dots[longest]]);
                if !earlier.any(|dot| dots.has(*dot)) && (writer.is_none() || member.writer != writer) {
                    known += i128::from(figures.at(member.at).amounts[column as usize]);
                }
                *looks -= 1;
            }
        }
        (known - total(&self.lists[0])).max(0)
    }
}
