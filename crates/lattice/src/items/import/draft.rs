//! The delta of an import, while it is made.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Pair;
use super::side::LONG_AGO;
use super::stand_ins::made_id;
use crate::import::Doubt;
use crate::items::Items;
use crate::items::binding::{NewBinding, Notes, Order};
use crate::items::row::{Age, Kind, Row};
use crate::points::Points;
use crate::spans::Spans;
use crate::wire::Put;
use crate::{Dot, EditId, MAX_AMOUNT, Origin, Point, Seen, Span};

/// No row holds more than [`MAX_AMOUNT`], so a larger sum takes several.
const MAX_ROWS_OF_A_SUM: u64 = 1 << 16;
/// Between the numbers of the rows that two imports make.
const MAX_GAP: u64 = 1 << 27;

pub struct Draft<'a> {
    pair: &'a Pair<'a>,
    /// From the [name](super::Side::name) of each origin with news to the one under which they come.
    origins: BTreeMap<Origin, Origin>,
    seen: Seen,
    /// The last dot that was given to a row made here.
    made: Dot,
    piles: BTreeMap<&'a [u8], Vec<(Row<'a>, NewBinding)>>,
}

impl<'a> Draft<'a> {
    /// Edits keep their dots, so that tokens go on naming them. But replicas drop a dot that their shard claims to have.
    pub fn new(pair: &'a Pair<'a>) -> Self {
        let (Pair { own, theirs, .. }, claimed) = (pair, &pair.kinship.own.claimed);
        let mut blocked = BTreeSet::new();
        theirs.items.piles.visit(theirs.items.context(), None, |_, pile| {
            let is_blocked = |dot: &Dot| claimed.has(*dot) && !own.is_certain_of(theirs.name(*dot));
            blocked.extend(pile.packed().map(|row| row.dot).filter(is_blocked).map(|dot| dot.origin));
        });
        let mut origins = BTreeMap::from_iter(pair.news.iter().map(|name| (name.origin, name.origin)));
        let mut seen = Seen::default();
        for dot in theirs.items.seen.merged.iter().filter(|dot| dot.is_edit() && !claimed.has(*dot)) {
            if let Some(origin) =
                origins.get_mut(&theirs.name(dot).origin).filter(|it| **it == dot.origin.alias())
            {
                *origin = if blocked.contains(&dot.origin) { *origin } else { dot.origin };
                seen.add(dot);
            }
        }
        seen.join(&pair.news.iter().map(|name| Dot { origin: origins[&name.origin], ..name }).collect());
        // Two clusters may import from one history. Their numbers must differ unless they have made the same rows.
        let inputs = own.named.iter().chain(pair.news.iter()).chain([pair.marker]);
        let gap = inputs.fold(0, |sum, dot| xxh3_64_with_seed(&dot.number.to_le_bytes(), sum ^ dot.origin.0));
        let last = own.certain.get(pair.maker).max(claimed.get(pair.maker));
        let made = Dot { origin: pair.maker, number: last.saturating_add(gap % MAX_GAP) };
        Self { pair, origins, seen, made, piles: BTreeMap::new() }
    }

    /// The dot under which an edit of the other copy comes.
    pub fn dot_of(&self, theirs: Dot) -> Dot {
        let name = self.pair.theirs.name(theirs);
        Dot { origin: self.origins.get(&name.origin).copied().unwrap_or(name.origin), ..name }
    }

    /// Adds a row of the other copy, which also covers the dots and ids given.
    pub fn bring(
        &mut self,
        item: &'a [u8],
        row: Row<'a>,
        dots: impl Iterator<Item = Dot>,
        ids: impl Iterator<Item = EditId>,
    ) -> Result<(), Doubt> {
        let dot = self.dot_of(row.dot);
        if self.pair.kinship.own.claimed.has(dot) {
            return Err(Doubt::Forgotten);
        }
        let saw: Seen = self.saw_of(&row).iter().chain(dots).collect();
        let names = row.binding.names().chain(ids).chain(row.kind.has_amount().then_some(EditId::IMPORTED));
        let awaits = row.binding.awaits().filter(Dot::is_edit);
        let mut spans = Spans::default();
        for span in row.binding.spans() {
            spans.extend(
                self.live_dots(span.last_dot()).iter().map(|dot| Span { origin: dot.origin, ..span }),
            );
        }
        let binding =
            NewBinding::with_spans(saw.iter(), names, awaits, row.binding.order(), spans.iter(), &[]);
        let age = if row.age == Age::Old { LONG_AGO } else { row.age };
        self.piles.entry(item).or_default().push((Row { dot, age, is_spent: false, ..row }, binding));
        Ok(())
    }

    /// Every dot that an edit of the other copy has, or may come to have, in the live object.
    fn live_dots(&self, dot: Dot) -> Seen {
        let name = self.pair.theirs.name(dot);
        let live = self.pair.own.items.seen.merged.iter().chain(self.seen.iter()).filter(Dot::is_edit);
        let same = live
            .flat_map(|it| it.origin.with_originals())
            .filter(|it| !it.is_shadow() && it.alias() == name.origin);
        let own = if name.origin == dot.origin.alias() { dot } else { name };
        same.map(|origin| Dot { origin, ..dot }).chain([own]).collect()
    }

    /// What the row has seen, under every dot that those edits have in the live object.
    fn saw_of(&self, row: &Row) -> Seen {
        let Pair { own, theirs, .. } = self.pair;
        let named = row.binding.retirements();
        let mut saw = Seen::default();
        for dot in row.binding.saw().filter(Dot::is_edit).chain(theirs.items.retired.stood_for(named)) {
            saw.join(&self.live_dots(dot));
        }
        // A retirement that the other copy never took came in a token, from this history if it has one of that number.
        if named > theirs.items.seen.agreed.retirements() && named <= own.items.seen.agreed.retirements() {
            saw.add(Dot { origin: Origin::RETIRED, number: named });
        }
        saw
    }

    /// Adds a row under a dot of its own, and gives its id. That is a new one, unless it is a copy of an edit.
    pub fn make(&mut self, item: &'a [u8], row: Row<'a>, saw: &Seen, names: &[EditId]) -> EditId {
        self.made.number += 1;
        self.seen.add(self.made);
        let id = if row.id == EditId::NONE { made_id(self.made) } else { row.id };
        let binding = NewBinding::new(saw.iter(), names.iter().copied(), [].into_iter(), Order::default());
        self.piles.entry(item).or_default().push((Row { dot: self.made, id, age: LONG_AGO, ..row }, binding));
        id
    }

    /// Adds rows that come to the amount, and gives their ids.
    pub fn make_sum(
        &mut self,
        item: &'a [u8],
        kind: Kind,
        place: u64,
        amount: i64,
    ) -> Result<Vec<EditId>, Doubt> {
        if amount.unsigned_abs() / MAX_AMOUNT as u64 >= MAX_ROWS_OF_A_SUM {
            return Err(Doubt::Sum);
        }
        let row = |amount| Row { place, ..Row::new(Row::NEXT_DOT, kind, amount) };
        Ok(shares(amount)
            .map(|share| self.make(item, row(share), &Seen::NONE, &[EditId::IMPORTED]))
            .collect())
    }

    /// The live object with all that is in the delta so far.
    pub fn trial(&self) -> Result<Cow<'a, Items>, Doubt> {
        let mut trial = Cow::Borrowed(self.pair.own.items);
        if !self.piles.is_empty() {
            trial.to_mut().merge(&self.encode(), &Seen::NONE).map_err(|_| Doubt::Forgotten)?;
        }
        Ok(trial)
    }

    /// An import that brings nothing is noted only if it `matters` that this turn was seen.
    pub fn note_turn(&mut self, matters: bool) {
        let Pair { own, marker, .. } = self.pair;
        let follows_an_import = own.certain.get(marker.origin) > 0;
        if !own.certain.has(*marker)
            && (!self.seen.is_empty() || self.pair.has_later_turns() && (matters || follows_an_import))
        {
            self.mark(*marker);
        }
    }

    /// Adds a dot with no row.
    pub fn mark(&mut self, dot: Dot) {
        self.seen.add(dot);
    }

    /// A delta that has only such a dot.
    pub fn of_mark(dot: Dot) -> Vec<u8> {
        let (mut span, mut delta) = (Points::default(), Vec::new());
        span.join(&Seen::from_iter([dot]), Point::Merged);
        span.write(&mut delta);
        delta
    }

    pub fn has_rows(&self) -> bool {
        !self.piles.is_empty()
    }

    pub fn has_rows_of(&self, item: &[u8]) -> bool {
        self.piles.contains_key(item)
    }

    pub fn finish(self) -> Vec<u8> {
        if self.seen.is_empty() { Vec::new() } else { self.encode() }
    }

    fn encode(&self) -> Vec<u8> {
        let (mut span, mut delta) = (Points::default(), Vec::new());
        span.join(&self.seen, Point::Merged);
        span.write(&mut delta);
        for (item, rows) in &self.piles {
            let (mut sorted, mut bytes) = (Vec::from_iter(rows), Vec::new());
            sorted.sort_by_key(|(row, _)| (row.dot, row.part));
            for (row, binding) in sorted {
                Row { binding: binding.get(), ..*row }.write_with_notes(
                    Notes::IMPORTED.when(row.is_listed),
                    &mut bytes,
                    span.origins(),
                );
            }
            delta.put_sized(item);
            delta.put_sized(&bytes);
        }
        delta
    }
}

/// At least one amount that a row may have, and together this much.
pub fn shares(amount: i64) -> impl Iterator<Item = i64> {
    let rests = std::iter::successors(Some(amount), |rest| {
        (rest.unsigned_abs() > MAX_AMOUNT as u64).then(|| rest - rest.signum() * MAX_AMOUNT)
    });
    rests.map(|rest| rest.clamp(-MAX_AMOUNT, MAX_AMOUNT))
}
