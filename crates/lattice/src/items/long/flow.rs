//! The part of a [tally](super::Tally) for an item that is counted by the [flow](crate::items::flow). It turns the rows that
//! come and go into the lots and takers of a [network](super::network).
//!
//! Every copy of an add is a lot, so that it is found by its own dot. Each but the first is also a taker of as much, which
//! sees just the copies. Together they give what one would.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use smallvec::SmallVec;

use super::Source;
use super::network::{Changes, FIRST_KEY, Key, LAST_KEY, Network, Sight, Sights};
use super::tally::{Standing, Tally};
use crate::items::MAX_BATCH;
use crate::items::binding::Binding;
use crate::items::count::{Context, Effect, Fate};
use crate::items::flow::{past, taking};
use crate::items::row::{Kind, Row};
use crate::items::rule::Rule;
use crate::items::tree::{Entry, Tree};
use crate::items::work::{NAME_FOLLOWED, ROW_COUNTED, ROW_READ, Work};
use crate::{Dot, EditId, Origin, Span};

/// Debug builds hold the result to that of a count from nothing, if so few rows stand.
const MAX_ROWS_CHECKED: usize = 64;

pub(super) type Touched = SmallVec<[Standing; 2]>;

#[derive(Clone, Debug, Default)]
pub(super) struct Flow {
    network: Network,
    /// Every copy of a standing set, by its level.
    sets: Tree<SetCopy>,
}

#[derive(Clone, Copy, Debug)]
struct SetCopy {
    level: i64,
    key: Key,
    id: EditId,
}

impl Entry for SetCopy {
    type Key = (i64, Key);

    fn key(&self) -> Self::Key {
        (self.level, self.key)
    }
}

/// A set's *level* has its amount in so many bits, and its [round](past::round_of) above them.
const AMOUNT_BITS: u32 = 32;

fn level_of(round: u64, amount: i64) -> i64 {
    (round << AMOUNT_BITS) as i64 | amount
}

/// The level of nothing in the same round.
fn base_of(level: i64) -> i64 {
    level >> AMOUNT_BITS << AMOUNT_BITS
}

/// Of the layer that the sets of this level add. No row has a dot of its origin.
fn layer(level: i64) -> Key {
    (Dot { origin: Origin::RETIRED, number: level.unsigned_abs() }, 0)
}

fn key_of(entry: &Standing) -> Key {
    (entry.dot, entry.part)
}

/// A network finds an edit's adds by its dots. That fails if a dot has rows of several edits, or an add that can be named
/// has a part that no batch has. Nor has it a level for every set. No node makes such rows, but they are not refused.
pub(super) fn is_odd(row: &Row, before: Option<&Row>) -> bool {
    let is_of_a_batch = |row: &Row| usize::from(row.part) < MAX_BATCH;
    let follows = |before: &Row| (before.id, before.batch) == (row.id, row.batch) && before.part < row.part;
    let has_no_level = || row.amount >> AMOUNT_BITS != 0 || row.binding.order().past_round > u16::MAX.into();
    match is_of_a_batch(row) {
        _ if row.kind == Kind::Set && has_no_level() => true,
        true if before.is_some_and(|it| it.dot == row.dot && !follows(it)) => true,
        true => row.id == EditId::SUM,
        false => row.kind == Kind::Add && row.amount > 0 && row.id != EditId::NONE,
    }
}

impl Tally {
    /// `touched` has the rows whose fates were set since the last call, if there was a flow.
    pub(super) fn follow_with_flow(&mut self, source: Source, mut touched: Touched) {
        if std::mem::take(&mut self.may_lapse_anew) && self.has_carried {
            self.find_lapsed(source);
        }
        let known = self.flow.take().filter(|_| touched.len() <= self.standing.len());
        let is_by_flow = self.rule() == Some(Rule::Flow) || !self.lapsed.is_empty();
        self.odd_effect = (is_by_flow && self.has_odd_row).then(|| {
            source.cx.work.add(self.standing.len() * ROW_COUNTED);
            self.flow_anew(source)
        });
        if !is_by_flow || self.has_odd_row {
            return;
        }
        let mut flow = known.unwrap_or_else(|| {
            touched.clear();
            self.standing.visit(&(..), |run| touched.extend_from_slice(run));
            Box::default()
        });
        // A taker that has seen less is served first, and then seldom has to make room.
        touched.sort_unstable_by_key(|it| (it.place, it.dot, it.part));
        touched.dedup_by_key(|it| key_of(it));
        touched.retain(|it| !self.lapsed.contains(&key_of(it)));
        source.cx.work.add(touched.len() * ROW_COUNTED);
        let (mut changes, mut lowest, mut highest) = (Changes::default(), i64::MAX, 0);
        for entry in touched {
            match (entry.kind, self.standing.get(entry.key())) {
                (Kind::Set, now) => {
                    let Some(row) = source.row(entry.dot, entry.part) else { continue };
                    let copies = self.rows_with(source, row.id).filter(|it| it.is_copy_of(&row));
                    let level = level_of(past::round_of(copies.chain([row])), entry.amount);
                    let key = key_of(&entry);
                    flow.sets.update((level, key), |_| now.map(|_| SetCopy { level, key, id: row.id }));
                    flow.network.remove_lot(&mut changes, layer(level));
                    // Whoever saw a set that has gone no longer sees the layers below it.
                    lowest = lowest.min(now.map_or(base_of(level), |_| level));
                    highest = highest.max(level);
                }
                (Kind::Add | Kind::Decrease, None) => {
                    flow.network.remove_taker(&mut changes, key_of(&entry));
                    flow.network.remove_lot(&mut changes, key_of(&entry));
                }
                (Kind::Add, Some(now)) => flow.follow_add(&mut changes, self, source, now),
                (Kind::Decrease, Some(now)) => flow.follow_decrease(&mut changes, self, source, now),
                _ => {}
            }
        }
        if lowest <= highest {
            flow.layer_anew(&mut changes, lowest..=highest, source.cx.work);
        }
        flow.network.settle(changes, &Rows { tally: self, source, sets: &flow.sets });
        if cfg!(debug_assertions) && self.standing.len() <= MAX_ROWS_CHECKED {
            assert_eq!(flow.effect(), self.flow_anew(source));
        }
        self.flow = Some(flow);
    }

    /// The flow is built anew if they change.
    fn find_lapsed(&mut self, source: Source) {
        source.cx.work.add(self.standing.len() * ROW_COUNTED);
        let rows = self.standing_rows(source);
        let lapsed = past::lapsed(source.cx, &rows).into_iter().map(|at| (rows[at].0.dot, rows[at].0.part));
        let lapsed = BTreeSet::from_iter(lapsed);
        if lapsed != self.lapsed {
            (self.lapsed, self.flow) = (lapsed, None);
        }
    }

    fn standing_rows<'a>(&self, source: Source<'a>) -> Vec<(Row<'a>, Fate)> {
        let mut rows = Vec::new();
        self.standing.visit(&(..), |run| {
            rows.extend(run.iter().filter_map(|it| Some((source.row(it.dot, it.part)?, it.fate))));
        });
        rows
    }

    fn flow_anew(&self, source: Source) -> Effect {
        let work = Work::default();
        let source = Source { cx: Context { work: &work, ..source.cx }, ..source };
        let (rows, fates): (Vec<_>, Vec<_>) = self.standing_rows(source).into_iter().unzip();
        taking::effect(source.cx, &rows, &fates)
    }

    /// Of a later copy's edit. The rows are compared only if its id has been used for several edits.
    fn first_copy_of(&self, source: Source, later: Standing) -> Key {
        let (group, dot, part) = later.key();
        let id = source.rows_at(dot).map(|row| row.id).find(|id| *id > EditId::SUM);
        let copies = id
            .into_iter()
            .flat_map(|id| self.dots_of(id))
            .filter_map(|dot| self.standing.get((group, dot, part)));
        let mut firsts = SmallVec::<[Standing; 2]>::from_iter(copies.filter(|it| !it.is_later_copy));
        if firsts.len() != 1 {
            let copies = source
                .row(dot, part)
                .into_iter()
                .flat_map(|row| self.rows_with(source, row.id).filter(move |it| it.is_copy_of(&row)));
            firsts = copies.filter_map(|it| self.entry_of(&it)).filter(|it| !it.is_later_copy).collect();
        }
        key_of(firsts.first().unwrap_or(&later))
    }
}

impl Flow {
    pub fn effect(&self) -> Effect {
        self.network.effect()
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<Self>() + self.network.heap_bytes() + self.sets.heap_bytes()
    }

    fn follow_add(&mut self, changes: &mut Changes, tally: &Tally, source: Source, add: Standing) {
        let key = key_of(&add);
        if self.network.has_lot(key) {
            return;
        }
        let row = self.network.has_exhausted().then(|| source.row(add.dot, add.part)).flatten();
        self.network.add_lot(changes, (key, row.map_or(EditId::NONE, |it| it.id)), add.amount, add.place);
        if add.is_later_copy {
            self.network.add_taker_of_lot(key, source.cx.work);
        }
        // A watch does not tell who sees these: by another origin's dots, by a name that was known, or not within their batch.
        let is_beside_a_decrease = || source.rows_at(add.dot).any(|it| it.kind == Kind::Decrease);
        let has_known_id = row.is_some_and(|it| tally.dots_of(it.id).nth(1).is_some());
        if add.dot.origin.is_shadow()
            || source.cx.retired.has(add.dot)
            || has_known_id && (!add.is_later_copy || is_beside_a_decrease())
        {
            changes.widen_all();
        }
    }

    /// An edit's taker has the key of the copy that came first. That is touched whenever another comes.
    fn follow_decrease(&mut self, changes: &mut Changes, tally: &Tally, source: Source, decrease: Standing) {
        let taker = match (decrease.fate, decrease.is_later_copy) {
            (Fate::Duplicate, true) => return,
            (_, true) => tally.first_copy_of(source, decrease),
            (_, false) => key_of(&decrease),
        };
        match (decrease.fate, self.network.has_taker(taker)) {
            (Fate::Counts, false) => self.network.add_taker(changes, taker, decrease.amount.saturating_neg()),
            (Fate::Idle, true) => self.network.remove_taker(changes, taker),
            (_, true) => changes.widen(taker),
            (_, false) => {}
        }
    }

    /// Makes the layers anew that sets of these levels have a say in.
    fn layer_anew(&mut self, changes: &mut Changes, levels: RangeInclusive<i64>, work: &Work) {
        let before = self.sets.last_before((*levels.start(), FIRST_KEY));
        let mut below = before.map_or(0, |it| it.level);
        while let Some(SetCopy { level, .. }) = self.sets.first_from((below, LAST_KEY)) {
            work.add(ROW_COUNTED);
            self.network.remove_lot(changes, layer(level));
            self.network.add_lot(changes, (layer(level), EditId::NONE), level - below.max(base_of(level)), 0);
            if level > *levels.end() {
                break;
            }
            below = level;
        }
        changes.widen_all();
    }
}

/// Where the takers' sights are read.
struct Rows<'t, 'a> {
    tally: &'t Tally,
    source: Source<'a>,
    sets: &'t Tree<SetCopy>,
}

impl Sights for Rows<'_, '_> {
    fn of(&self, (dot, part): Key) -> Sight {
        let (tally, source, mut sight) = (self.tally, self.source, Sight::default());
        let Some(row) = source.row(dot, part) else { return sight };
        let has_duplicate = tally.entry_of(&row).is_some_and(|it| it.has_duplicate);
        let others = has_duplicate.then(|| tally.rows_with(source, row.id)).into_iter().flatten();
        for copy in others.filter(|it| it.dot != dot && it.is_copy_of(&row)).chain([row]) {
            match row.kind {
                Kind::Add => sight.ranges.push(((copy.dot, part), (copy.dot, part + 1))),
                _ => self.add_to_sight(&mut sight, copy.binding),
            }
        }
        if row.kind == Kind::Decrease && row.batch != 0 {
            self.hide_later_parts(&mut sight, &row);
        }
        sight
    }

    fn work(&self) -> &Work {
        self.source.cx.work
    }
}

impl Rows<'_, '_> {
    fn add_to_sight(&self, sight: &mut Sight, binding: Binding) {
        let cx = self.source.cx;
        let from_start = |origin, last| Span { origin, after: 0, last };
        let vector =
            self.tally.first_increases().map(|it| from_start(it.origin, cx.reach(binding, it.origin)));
        let spans = binding.spans().flat_map(|it| it.with_shadows_in(&cx.seen.merged));
        for span in vector.chain(spans).filter(|it| it.after < it.last) {
            cx.work.add(ROW_READ);
            let first = Dot { origin: span.origin, number: span.after + 1 };
            sight.ranges.push(((first, 0), (span.last_dot(), u8::MAX)));
        }
        let saw = binding.saw().filter(Dot::is_edit).map(|dot| from_start(dot.origin, dot.number));
        sight.spans.extend(saw.chain(binding.spans()));
        for id in binding.names().filter(|id| *id > EditId::SUM) {
            cx.work.add(NAME_FOLLOWED);
            let known = sight.ranges.len();
            // The later parts of a dot are a sum's.
            sight.ranges.extend(self.tally.dots_of(id).map(|dot| ((dot, 0), (dot, MAX_BATCH as u8))));
            sight.unknown_ids.extend((sight.ranges.len() == known).then_some(id));
        }
        let mut next = self.sets.last_before((i64::MAX, LAST_KEY));
        while let Some(set) = next {
            cx.work.add(ROW_READ);
            let (base, is_seen) = (base_of(set.level), cx.covers_copy(binding, set.key.0, set.id));
            sight.ranges.extend(is_seen.then(|| (layer(base), (layer(set.level).0, 1))));
            next = self.sets.last_before(if is_seen { (base, FIRST_KEY) } else { set.key() });
        }
    }

    /// Of its own batch a decrease has seen the earlier parts and never the later ones, whichever copies it covers.
    fn hide_later_parts(&self, sight: &mut Sight, row: &Row) {
        let is_of_batch = |dot: &Dot| {
            *dot == row.dot || self.source.rows_at(*dot).any(|it| (it.id, it.batch) == (row.id, row.batch))
        };
        for dot in self.tally.dots_of(row.id).filter(is_of_batch) {
            let (from, to) = ((dot, row.part), (dot, MAX_BATCH as u8));
            let around = |&(first, end): &(Key, Key)| [(first, end.min(from)), (first.max(to), end)];
            sight.ranges = sight.ranges.iter().flat_map(around).filter(|it| it.0 < it.1).collect();
        }
    }
}
