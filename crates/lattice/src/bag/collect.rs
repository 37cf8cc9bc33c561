//! Garbage collection: one pass over a bag, as a step of `agreed`.
//!
//! What it does to the agreed rows depends on `agreed` and the [`Cut`] alone, so it is the same at every replica.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use super::forget::Pass;
use super::late::has_copies_of_a_removal;
use super::long::LONG;
use super::packed::Label;
use super::pile::{Pile, Summary, TALL};
use super::row::{Clear, Context, Row};
use super::shelf::Redo;
use super::stale::{Firsts, shrink_by_forgotten};
use super::writers::{Sighting, Writers};
use super::{Bag, is_name};
use crate::table::Name;
use crate::wire::{Put, Reader};
use crate::{Cut, Dot, EditName, Garbage, Malformed, Seen};

/// Up to this many young rows are not worth a pass over the whole bag.
const FEW_ROWS: u32 = 32;
/// A pass reads every row, also those that it must keep. So it waits until one in this many of the young has aged.
const RIPE_SHARE: u64 = 4;
/// Beyond this many young rows, or bytes of bought items, a bag does not wait for a claim to collect it.
const MUCH_ROWS: u32 = 64;
const MUCH_BYTES: usize = 4096;

/// What the collections so far have left to remember.
#[derive(Clone, Debug)]
pub(super) struct Collected {
    /// Of the entry that made the last one.
    last_turn: u64,
    /// The join of their cuts.
    seen: Seen,
    turn: u64,
    /// The last one could not fold, and left an item that has enough rows for it.
    owes_fold: bool,
    idle_origins: u64,
    /// What old removals still wait for.
    awaited: Seen,
    writers: Writers,
    seals: BTreeMap<Name, Seal>,
}

#[derive(Clone, Debug)]
struct Seal {
    seen: Seen,
    /// Of the entry that made it.
    turn: u64,
    /// Summing has failed, so it is worth no further entry.
    is_stuck: bool,
}

static NOTHING: Collected = Collected::NONE;

impl Collected {
    const NONE: Self = Self {
        last_turn: 0,
        seen: Seen::NONE,
        turn: 0,
        owes_fold: false,
        idle_origins: 0,
        awaited: Seen::NONE,
        writers: Writers::NONE,
        seals: BTreeMap::new(),
    };

    pub fn or_nothing(collected: &Option<Box<Self>>) -> &Self {
        collected.as_deref().unwrap_or(&NOTHING)
    }

    pub fn last_turn(&self) -> u64 {
        self.last_turn
    }

    pub fn is_old(&self, dot: Dot) -> bool {
        self.seen.has(dot)
    }

    pub fn has_forgotten(&self, name: EditName) -> bool {
        self.writers.stands_for(name)
    }

    pub fn forgotten_through(&self, writer: u64) -> u64 {
        self.writers.through(writer)
    }

    pub fn writers(&self) -> &Writers {
        &self.writers
    }

    pub fn seal(&self, item: &[u8]) -> Option<&Seen> {
        self.seals.get(item).map(|seal| &seal.seen)
    }

    /// Follows a retirement, after which `agreed` is this.
    pub fn retire(&mut self, agreed: &Seen) {
        (self.seen, self.idle_origins) = (self.seen.meet(agreed), 0);
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<Self>() + self.writers.heap_bytes() + self.seals.len() * size_of::<(Name, Seal)>()
    }

    pub fn write(collected: Option<&Self>, agreed: &Seen, out: &mut Vec<u8>) {
        let Some(it) = collected else { return out.put_byte(0) };
        out.put_byte(1 + u8::from(it.owes_fold));
        agreed.iter().for_each(|dot| out.put_number(dot.number - it.seen.get(dot.origin)));
        out.put_number(it.last_turn);
        out.put_number(it.turn);
        out.put_number(it.idle_origins);
        out.put_seen(&it.awaited);
        it.writers.write(out);
        out.put_number(it.seals.len() as u64);
        for (item, seal) in &it.seals {
            out.put_sized(item);
            out.put_seen(&seal.seen);
            out.put_number(seal.turn);
            out.put_byte(seal.is_stuck.into());
        }
    }

    pub fn read(reader: &mut Reader, agreed: &Seen) -> Result<Option<Box<Self>>, Malformed> {
        let owes_fold = match reader.byte()? {
            0 => return Ok(None),
            mark => mark > 1,
        };
        let behind =
            |dot: Dot| Ok(Dot { number: dot.number.checked_sub(reader.number()?).ok_or(Malformed)?, ..dot });
        let seen = agreed.iter().map(behind).collect::<Result<_, _>>()?;
        let last_turn = reader.number()?;
        let (turn, idle_origins, awaited) = (reader.number()?, reader.number()?, reader.seen()?);
        let (writers, mut seals) = (Writers::read(reader)?, BTreeMap::new());
        for _ in 0..reader.number()? {
            let item = Some(reader.sized()?).filter(|item| is_name(item)).ok_or(Malformed)?;
            let seal = Seal { seen: reader.seen()?, turn: reader.number()?, is_stuck: reader.byte()? != 0 };
            seals.insert(Name::from_slice(item), seal);
        }
        Ok(Some(Box::new(Self { last_turn, seen, turn, owes_fold, idle_origins, awaited, writers, seals })))
    }
}

impl Bag {
    pub(super) fn collected(&self) -> &Collected {
        Collected::or_nothing(&self.collected)
    }

    pub fn idle_origins(&self) -> usize {
        self.collected().idle_origins as usize
    }

    #[inline]
    pub fn garbage(&self) -> Garbage {
        if self.young > MUCH_ROWS || self.young > 0 && self.shelf.has_tall() {
            return Garbage::Much;
        }
        let has_new_clear = self.clears.last().is_some_and(|clear| clear.turn > self.collected().turn);
        let is_large = self.shelf.has_tall() || self.shelf.hidden_bytes() > MUCH_BYTES;
        if is_large && (has_new_clear || self.is_folding()) {
            Garbage::Much
        } else if self.young > FEW_ROWS || has_new_clear || self.is_folding() || self.awaits() {
            Garbage::Some
        } else if self.young > 0 {
            Garbage::Little
        } else {
            Garbage::None
        }
    }

    fn awaits(&self) -> bool {
        !self.collected().awaited.is_empty()
    }

    pub fn has_pile_to_fold(&self) -> bool {
        self.shelf.has_tall() || self.is_folding()
    }

    fn is_folding(&self) -> bool {
        self.collected().owes_fold || self.collected().seals.values().any(|seal| !seal.is_stuck)
    }

    pub fn cut(&self, stable: &Cut, is_ended: impl Fn(Dot) -> bool) -> Option<Cut> {
        let before = self.collected();
        let old =
            |dot: Dot| Dot { number: dot.number.min(self.retired.reach(&stable.seen, dot.origin)), ..dot };
        let seen: Seen =
            self.seen.merged.iter().map(old).filter(|dot| dot.is_edit() && !before.seen.has(*dot)).collect();
        let mut ended: Seen = before.awaited.iter().filter(|dot| is_ended(*dot)).collect();
        if !ended.is_empty() {
            // A row that stays awaits again what only an earlier cut named. Two such would take turns for ever.
            self.shelf.visit(&self.seen.merged, None, |_, pile| {
                let rows = pile.rows();
                let saw = rows.iter().filter(|row| row.is_removal()).flat_map(|row| row.saw.iter());
                saw.filter(|dot| !self.seen.agreed.has(*dot) && is_ended(*dot))
                    .for_each(|dot| _ = ended.add(dot));
            });
        }
        let cut = Cut { seen, ended, ..*stable };
        (self.young > 0 && !cut.seen.is_empty() || self.has_more_to_do_than_age(&cut)).then_some(cut)
    }

    fn has_more_to_do_than_age(&self, cut: &Cut) -> bool {
        let before = self.collected();
        let is_due = |turn| before.turn < turn && turn <= cut.turn;
        let can_fold =
            before.owes_fold || before.seals.values().any(|seal| !seal.is_stuck && seal.turn <= cut.turn);
        !cut.ended.is_empty()
            || self.clears.iter().any(|clear| is_due(clear.turn))
            || cut.unfolded.is_some() && can_fold
    }

    /// Every claim asks, so it counts no rows. It goes by an origin's numbers, which rise with time. Once edits stop
    /// all of them age, so whatever waits here is collected in the end.
    pub fn is_ripe(&self, cut: &Cut) -> bool {
        let has_aged = |dot: Dot| {
            let beyond_last_cut = |number: u64| number.saturating_sub(self.collected().seen.get(dot.origin));
            beyond_last_cut(dot.number) >= beyond_last_cut(self.seen.merged.get(dot.origin)) / RIPE_SHARE
        };
        cut.seen.iter().any(has_aged) || self.has_pile_to_fold() || self.has_more_to_do_than_age(cut)
    }

    pub fn collect(&mut self, turn: u64, cut: &Cut) {
        let mut state = self.collected.take().unwrap_or_else(|| Box::new(Collected::NONE));
        let seen = state.seen.iter().chain(cut.seen.meet(&self.seen.agreed).iter()).collect();
        let cut = Cut { seen, turn: state.turn.max(cut.turn), ended: cut.ended.clone(), ..*cut };
        state.writers.advance(self.sightings(&state, &cut), cut.days);

        let (cx, shelf) = self.shelf_mut();
        let mut sweep = Sweep {
            pass: Pass { cx, cut: &cut, writers: &state.writers },
            turn,
            unchanged_within: (state.awaited.is_empty() && !state.owes_fold).then_some(&state.seen),
            old_seals: std::mem::take(&mut state.seals),
            labels: Vec::new(),
            left: Left {
                first_clear: cx.clears.partition_point(|clear| clear.turn <= cut.turn),
                ..Left::default()
            },
        };
        shelf.sweep(cx, true, |item, summary, pile| sweep.item(item, summary, pile));
        let left = sweep.left;

        state.idle_origins = self.retired.idle_elders(&self.seen.agreed, &left.origins).iter().len() as u64;
        (state.seen, state.turn, state.owes_fold) = (cut.seen, cut.turn, left.owes_fold);
        (state.last_turn, state.awaited, state.seals) = (turn, left.awaited, left.seals);
        self.clears.drain(..left.first_clear);
        self.clears.shrink_to_fit();
        (self.fresh, self.young, self.collected, self.names) = (left.fresh, left.young, Some(state), None);
    }

    fn sightings(&self, state: &Collected, cut: &Cut) -> Vec<Sighting> {
        let mut sightings = Vec::new();
        self.shelf.visit(&self.seen.merged, None, |_, pile| {
            pile.for_each_label(|Label { dot, name, .. }| {
                let is_open = name.id != 0 || name.by_number && !state.writers.stands_for(name);
                if let Some(it) = name.numbered.filter(|_| is_open && self.seen.agreed.has(dot)) {
                    let (by_number, is_old) = (name.by_number, cut.seen.has(dot));
                    sightings.push(Sighting { writer: it.writer, number: it.number, by_number, is_old });
                }
            });
        });
        sightings
    }
}

struct Sweep<'a> {
    pass: Pass<'a>,
    turn: u64,
    /// The last cut, unless rows within it may have been kept for something that has changed since.
    unchanged_within: Option<&'a Seen>,
    old_seals: BTreeMap<Name, Seal>,
    /// Those of the item in hand.
    labels: Vec<Label>,
    left: Left,
}

/// What the rows that remain add up to.
#[derive(Default)]
struct Left {
    fresh: u32,
    young: u32,
    /// The dots of the agreed ones.
    origins: Seen,
    awaited: Seen,
    /// The first checkout that is still needed.
    first_clear: usize,
    seals: BTreeMap<Name, Seal>,
    owes_fold: bool,
}

impl Sweep<'_> {
    /// Replicas differ in their fresh rows. So a shortcut must either go by the agreed ones alone, or end as the long
    /// way does.
    fn item(&mut self, item: &[u8], summary: Summary, pile: Pile) -> Redo {
        let (Pass { cx, cut, writers }, has_seal) = (self.pass, self.old_seals.contains_key(item));
        self.labels.clear();
        // An archive gives its labels no faster than its rows.
        let unpacked = pile.archive().is_some().then(|| pile.rows());
        match &unpacked {
            Some(rows) => self.labels.extend(rows.iter().map(Label::of)),
            None => pile.for_each_label(|label| self.labels.push(label)),
        }
        let is_unchanged = !has_seal && self.is_unchanged();
        let fresh = || self.labels.iter().filter(|label| !cx.agreed.has(label.dot));
        let has_fresh = fresh().next().is_some();
        let has_echo = has_fresh && fresh().any(|label| writers.stands_for(label.name));
        if is_unchanged && !has_echo {
            (0..self.labels.len()).for_each(|at| self.note(self.labels[at].dot, 0));
            return Redo::Keep;
        }

        let mut rows = unpacked.unwrap_or_else(|| pile.rows()).into_owned();
        let is_done = |row: &Row| {
            let is_bought_lately = cx.is_cleared(row, u64::MAX) && !cx.is_cleared(row, cut.turn);
            self.pass.is_settled(row) && self.pass.awaited(row).next().is_none() && !is_bought_lately
        };
        if !summary.stands && !is_unchanged && rows.iter().all(is_done) && !has_copies_of_a_removal(&rows) {
            return Redo::Rows(Vec::new(), None);
        }
        let mut fresh: Vec<_> = rows.extract_if(.., |row| !cx.agreed.has(row.dot)).collect();
        let mut keeps_summary = false;
        if !is_unchanged {
            rows.sort_by_cached_key(Row::place);
            let is_sequence = self.pass.forget_in_sequence(&mut rows);
            if !is_sequence {
                self.pass.forget(&mut rows);
            }
            keeps_summary = is_sequence && !has_fresh && !has_seal;
            self.fold(item, &mut rows);
        }
        fresh.retain_mut(|row| !writers.stands_for(row.name) || row.become_echo());
        let firsts = LazyCell::new(|| Firsts::of(&rows));
        shrink_by_forgotten(&mut fresh, |dot| firsts.has_none_through(dot));
        drop(firsts);
        rows.append(&mut fresh);
        rows.iter().for_each(|row| self.note_row(row));
        Redo::Rows(rows, keeps_summary.then_some(summary))
    }

    /// Whether the item's agreed rows give this collection nothing to act on: nothing has happened to them since the
    /// last, or all are too young. A busy list has mostly such items, and is collected again and again.
    fn is_unchanged(&self) -> bool {
        let Pass { cx, cut, .. } = self.pass;
        let (mut is_unchanged, mut is_young, mut count) = (true, true, 0);
        for &Label { dot, name, is_fold } in &self.labels {
            if cx.agreed.has(dot) {
                let is_bought = cx.clears.last().is_some_and(|clear| clear.seen.has(dot));
                let is_old = cut.seen.has(dot);
                let was_as_old = self.unchanged_within.is_some_and(|last_cut| last_cut.has(dot) == is_old);
                is_unchanged &= was_as_old && !name.by_number && !is_fold && !is_bought;
                is_young &= !is_old && !is_fold;
                count += 1;
            }
        }
        (is_unchanged || is_young) && count <= cut.unfolded.map_or(TALL, |unfolded| unfolded as usize)
    }

    /// A long item's fold is dear, and a busy list is collected often. So one that failed is tried again only once more
    /// of its rows have aged, or under a new seal.
    fn is_still_stuck(&self, rows: &[Row]) -> bool {
        let is_as_old =
            |last_cut: &Seen| rows.iter().all(|row| last_cut.has(row.dot) == self.pass.cut.seen.has(row.dot));
        rows.len() > LONG && self.unchanged_within.is_some_and(is_as_old)
    }

    fn fold(&mut self, item: &[u8], rows: &mut Vec<Row>) {
        // Whether an item without agreed rows is looked at depends on the replica.
        let mut seal = self.old_seals.remove(item).filter(|_| !rows.is_empty());
        match self.pass.cut.unfolded.map(|unfolded| unfolded as usize) {
            None => self.left.owes_fold |= rows.len() > TALL,
            Some(_) if seal.as_ref().is_some_and(|seal| seal.turn > self.pass.cut.turn) => {}
            Some(unfolded) => {
                let is_futile = |seal: &Seal, rows: &[Row]| seal.is_stuck && self.is_still_stuck(rows);
                let stuck =
                    seal.take().filter(|seal| is_futile(seal, rows) || !self.pass.fold(rows, &seal.seen));
                let next = (rows.len() > unfolded).then(|| self.pass.to_seal(rows, unfolded)).flatten();
                seal = next.map(|seen| match stuck.filter(|stuck| stuck.seen == seen) {
                    Some(stuck) => Seal { is_stuck: true, ..stuck },
                    None => Seal { seen, turn: self.turn, is_stuck: false },
                });
            }
        }
        self.left.seals.extend(seal.map(|seal| (Name::from_slice(item), seal)));
    }

    fn note(&mut self, dot: Dot, spared_through: u64) {
        let (Context { agreed, clears, .. }, left) = (self.pass.cx, &mut self.left);
        left.young += u32::from(!self.pass.cut.seen.has(dot));
        if agreed.has(dot) {
            left.origins.add(dot);
            let leaves_it = |clear: &Clear| !clear.seen.has(dot) || clear.turn <= spared_through;
            left.first_clear = clears[..left.first_clear].partition_point(leaves_it);
        } else {
            left.fresh += 1;
        }
    }

    fn note_row(&mut self, row: &Row) {
        // Young rows may be noted by their labels alone, and that must end the same.
        let is_old = self.pass.cut.seen.has(row.dot);
        self.note(row.dot, if is_old { row.spared_through } else { 0 });
        if is_old {
            row.dots().for_each(|dot| _ = self.left.origins.add(dot));
            self.pass.awaited(row).for_each(|dot| _ = self.left.awaited.add(dot));
        }
    }
}
