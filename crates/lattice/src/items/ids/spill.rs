//! Leaving a list's old ids in the store, so that it costs what a new list does.
//!
//! A list is *thin* if it has *spilled* the ids from before a boundary, and otherwise *whole*. A thin list has no dated row
//! from before its boundary, and behaves exactly as the whole one would as long as it is shown no such id. So its owner asks
//! how early an input's ids are, and restores the list first if need be. Each replica chooses its own boundary.
//!
//! Spilled ids do not expire at once. The list notes each day up to which they should have, and makes up for it when it is restored.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{DAY_MILLIS, Ids, Lists, MAX_MILLIS, Mark, Whole, day_of};
use crate::bounds::{MAX_MARKED_IDS, MAX_STRETCHES, MAX_WHOLE_IDS};
use crate::items::Items;
use crate::items::delta::for_each_item;
use crate::items::forgotten::REMEMBERED_DAYS;
use crate::items::import::is_bequest;
use crate::items::unmerged::rows;
use crate::points::Points;
use crate::wire::{Put, Reader};
use crate::{Cut, EditRequest, Malformed};

/// A thin list cannot drop ids for room, so it must stay this far below the limits on their number.
const SPARE_IDS: usize = 1 << 17;
/// A dated row takes over 8 bytes. So one collection of a thin list notes under half of the spare ids.
const MAX_BYTES_OF_ROWS: usize = 4 * SPARE_IDS;
/// Expired ids stay in the store for so many days, and a part of one more. That part differs, or all lists would be read at midnight.
const DAYS_OF_DELAY: u32 = 7;
/// Only a wrong clock leads to so many.
const MAX_PENDING_EXPIRIES: usize = 16;

/// What a thin list knows of its spilled ids.
#[derive(Clone, Debug, PartialEq)]
pub struct Spilled {
    /// The Unix millisecond after that of the latest.
    pub before: u64,
    /// Names a series of blocks. Each has later ids than the one before, and never changes.
    pub series: u64,
    pub blocks: u32,
    summary: Summary,
    /// The first days to keep that collections have named since, rising.
    pending_expiries: Vec<u32>,
}

/// The same for the same ids, however they are divided into blocks.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Summary {
    whole: u32,
    marked: u32,
    /// The earliest of the days from which they are counted to expire.
    first_day: u32,
    hash: u64,
}

/// The result of [`Object::spill_ids`](crate::Object::spill_ids).
pub struct Spill {
    pub spilled: Spilled,
    /// The last block, if it is a new one.
    pub block: Option<Vec<u8>>,
}

impl Summary {
    const NONE: Self = Self { whole: 0, marked: 0, first_day: u32::MAX, hash: 0 };

    /// With those of `lists` that lie in this range of Unix milliseconds.
    fn with(mut self, lists: &Lists, millis: std::ops::Range<u64>) -> Self {
        let (start, end) = (lists.count_before(millis.start), lists.count_before(millis.end));
        let mut add = |day: u32, number: u64, seed: u64| {
            self.first_day = self.first_day.min(day);
            self.hash = self.hash.wrapping_add(xxh3_64_with_seed(&number.to_le_bytes(), seed));
        };
        let (whole, marked) = (&lists.whole[start.0..end.0], &lists.marked[start.1..end.1]);
        whole.iter().for_each(|it| add(it.day, it.id.0, it.millis << 16 ^ u64::from(it.day)));
        marked.iter().for_each(|it| add(day_of(it.millis()), it.0, 0));
        Self { whole: self.whole + whole.len() as u32, marked: self.marked + marked.len() as u32, ..self }
    }
}

impl Spilled {
    /// Stands where the bytes of whole ids have a time, and is none.
    pub(super) const TAG: u64 = MAX_MILLIS + 2;

    pub(super) fn heap_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.pending_expiries[..])
    }

    /// The memory that the ids take once they are restored.
    pub fn restored_bytes(&self) -> usize {
        self.summary.whole as usize * size_of::<Whole>() + self.summary.marked as usize * size_of::<Mark>()
    }

    pub(super) fn note_expiry(&mut self, first_day: u32) {
        assert!(first_day <= day_of(self.before), "invariant: a thin list's own ids do not expire");
        if first_day > *self.pending_expiries.last().unwrap_or(&self.summary.first_day) {
            self.pending_expiries.push(first_day);
        }
    }

    fn is_overdue(&self, cut: &Cut) -> bool {
        let due = |first_day: &u32| {
            (u64::from(*first_day) + u64::from(REMEMBERED_DAYS + DAYS_OF_DELAY)) * DAY_MILLIS
                + self.series % DAY_MILLIS
        };
        self.pending_expiries.len() >= MAX_PENDING_EXPIRIES
            || self.pending_expiries.first().is_some_and(|first| cut.ids_before >= due(first))
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        let Self { before, series, blocks, summary, pending_expiries } = self;
        [Self::TAG, *before].into_iter().for_each(|it| out.put_number(it));
        [series, &summary.hash].into_iter().for_each(|it| out.put(&it.to_le_bytes()));
        let numbers =
            [*blocks, summary.whole, summary.marked, summary.first_day, pending_expiries.len() as u32];
        numbers.iter().chain(pending_expiries).for_each(|it| out.put_number((*it).into()));
    }

    /// After the tag.
    pub(super) fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let (before, series, hash) = (reader.number_up_to(MAX_MILLIS + 1)?, reader.fixed()?, reader.fixed()?);
        let mut number = || reader.number_up_to(u32::MAX.into()).map(|it| it as u32);
        let blocks = number()?;
        let summary = Summary { whole: number()?, marked: number()?, first_day: number()?, hash };
        let pending_expiries = (0..number()?).map(|_| number()).collect::<Result<_, _>>()?;
        if before == 0 {
            Err(Malformed)
        } else {
            Ok(Self { before, series, blocks, summary, pending_expiries })
        }
    }
}

impl Lists {
    /// Of the whole ids and of the marks that are in memory.
    fn count_before(&self, millis: u64) -> (usize, usize) {
        (
            self.whole.partition_point(|it| it.millis < millis),
            self.marked.partition_point(|it| it.millis() < millis),
        )
    }

    fn has_spare_room(&self) -> bool {
        let spilled = self.spilled.as_ref().map_or(Summary::NONE, |it| it.summary);
        self.whole.len() + spilled.whole as usize + SPARE_IDS <= MAX_WHOLE_IDS
            && self.marked.len() + spilled.marked as usize + SPARE_IDS <= MAX_MARKED_IDS
    }

    /// What it would know once it had spilled at least `min_ids` more, or else the same as the `stored` blocks have.
    fn plan_spill(&self, stored: Option<&Spilled>, before: u64, min_ids: usize) -> Option<Spilled> {
        let is_unchanged =
            |it: &&Spilled| it.before <= before && Summary::NONE.with(self, 0..it.before) == it.summary;
        let kept = self.spilled.as_deref().cloned().or_else(|| {
            stored.filter(is_unchanged).map(|it| Spilled { pending_expiries: Vec::new(), ..it.clone() })
        });
        let start = kept.as_ref().map_or(0, |it| it.before);
        let (from, to) = (self.count_before(start), self.count_before(before.max(start)));
        if to.0 - from.0 + to.1 - from.1 < min_ids.max(1) {
            return kept.filter(|_| self.spilled.is_none());
        }
        let (whole, marked) = (self.whole[..to.0].last(), self.marked[..to.1].last());
        let before = whole.map(|it| it.millis).max(marked.map(|it| it.millis()))? + 1;
        let summary = kept.as_ref().map_or(Summary::NONE, |it| it.summary).with(self, start..before);
        Some(match kept {
            Some(kept) => Spilled { before, summary, blocks: kept.blocks + 1, ..kept },
            None => {
                Spilled { before, summary, series: summary.hash, blocks: 1, pending_expiries: Vec::new() }
            }
        })
    }
}

impl Ids {
    pub fn spilled(&self) -> Option<&Spilled> {
        self.0.as_ref()?.spilled.as_deref()
    }

    fn spill(&mut self, stored: Option<&Spilled>, before: u64, min_ids: usize) -> Option<Spill> {
        let lists =
            self.0.as_ref().filter(|it| it.has_spare_room() && it.stretches.len() <= MAX_STRETCHES)?;
        let spilled = lists.plan_spill(stored, before, min_ids)?;
        // An expiry could close the gap before a later stretch, and so refuse an id above the boundary.
        if lists.stretches.last().is_some_and(|it| it.end > spilled.before) {
            return None;
        }
        let earlier = lists.spilled.as_deref().or(stored);
        let start = earlier
            .filter(|it| it.series == spilled.series && it.summary == spilled.summary || spilled.blocks > 1);
        let (from, to) =
            (lists.count_before(start.map_or(0, |it| it.before)), lists.count_before(spilled.before));
        let block = (from != to).then(|| {
            let (whole, marked) = (lists.whole[from.0..to.0].into(), lists.marked[from.1..to.1].into());
            let mut block = Vec::new();
            Self(Some(Lists { whole, marked, ..Lists::default() }.into())).write(&mut block);
            block
        });
        let rest = Lists {
            whole: lists.whole[to.0..].into(),
            marked: lists.marked[to.1..].into(),
            stretches: lists.stretches.clone(),
            nodes_ids_before: lists.nodes_ids_before,
            spilled: Some(Box::new(spilled.clone())),
        };
        self.0 = Some(rest.into());
        Some(Spill { spilled, block })
    }

    fn restore(&mut self, blocks: &mut dyn Iterator<Item = &[u8]>) -> Result<(), Malformed> {
        let Some((lists, spilled)) = self.0.as_deref().zip(self.spilled()) else { return Ok(()) };
        let mut all = Lists {
            stretches: lists.stretches.clone(),
            nodes_ids_before: lists.nodes_ids_before,
            ..Lists::default()
        };
        for block in blocks {
            let block = Self::read(&mut Reader(block))?.0.ok_or(Malformed)?;
            all.whole.extend(&block.whole);
            all.marked.extend(&block.marked);
        }
        if !(all.whole.is_sorted() && all.marked.is_sorted())
            || Summary::NONE.with(&all, 0..u64::MAX) != spilled.summary
        {
            return Err(Malformed);
        }
        spilled.pending_expiries.iter().for_each(|first_day| all.bound(*first_day, 0));
        all.whole.extend(&lists.whole);
        all.marked.extend(&lists.marked);
        all.whole.shrink_to_fit();
        all.marked.shrink_to_fit();
        self.0 = Some(all.into());
        Ok(())
    }

    fn give_up_spilled(&mut self) {
        let Some(lists) = self.0.as_mut().map(Arc::make_mut) else { return };
        lists.stretches.extend(lists.spilled.take().map(|it| 0..it.before));
        lists.sort_stretches();
    }
}

impl Items {
    pub fn spilled_ids(&self) -> Option<&Spilled> {
        self.settled().forgotten.ids.spilled()
    }

    pub fn spill_ids(&mut self, stored: Option<&Spilled>, before: u64, min_ids: usize) -> Option<Spill> {
        let before = self.spillable_before(stored, before, min_ids)?;
        self.settled.as_mut()?.forgotten.ids.spill(stored, before, min_ids)
    }

    pub fn has_ids_to_spill(&self, before: u64, min_ids: usize) -> bool {
        self.spillable_before(None, before, min_ids)
            .is_some_and(|before| self.settled().forgotten.ids.clone().spill(None, before, min_ids).is_some())
    }

    /// Lowers the boundary to the earliest dated row. None if the list is not worth a closer look.
    fn spillable_before(&self, stored: Option<&Spilled>, mut before: u64, min_ids: usize) -> Option<u64> {
        let lists = self.settled().forgotten.ids.0.as_deref()?;
        let (whole, marked) = lists.count_before(before);
        let may_reuse = stored.is_some() && lists.spilled.is_none();
        if whole + marked < min_ids && !may_reuse || self.piles.heap_bytes() > MAX_BYTES_OF_ROWS {
            return None;
        }
        self.piles.visit(self.context(), None, |_, pile| {
            let millis =
                pile.rows().filter_map(|row| if is_bequest(&row) { Some(0) } else { row.age.millis() });
            before = millis.fold(before, u64::min);
        });
        Some(before)
    }

    pub fn restore_ids(&mut self, blocks: &mut dyn Iterator<Item = &[u8]>) -> Result<(), Malformed> {
        self.settled.as_mut().map_or(Ok(()), |it| it.forgotten.ids.restore(blocks))
    }

    pub fn give_up_ids(&mut self) {
        self.settled.iter_mut().for_each(|it| it.forgotten.ids.give_up_spilled());
    }

    pub fn needs_ids_to_collect(&self, cut: &Cut, delta_bytes: usize) -> bool {
        let Some((lists, spilled)) = self.settled().forgotten.ids.0.as_deref().zip(self.spilled_ids()) else {
            return false;
        };
        !lists.has_spare_room()
            || self.piles.heap_bytes() + delta_bytes > MAX_BYTES_OF_ROWS
            || cut.days.0.saturating_sub(REMEMBERED_DAYS) > day_of(spilled.before)
            || spilled.is_overdue(cut)
    }
}

impl EditRequest {
    /// The time of the earliest id that it names. None if it has only a number.
    pub fn earliest_id(&self) -> Option<u64> {
        self.id.iter().chain(&self.after).map(|id| id.unix_millis()).min()
    }
}

/// The time of the earliest id among its rows.
pub fn earliest_id_of_change(change: &[u8]) -> Option<u64> {
    rows(change).filter_map(|(_, row)| row.age.millis()).min()
}

/// The same of a delta, as far as that can be read.
pub fn earliest_id_of_delta(delta: &[u8]) -> Option<u64> {
    let (mut items, mut earliest) = (Reader(delta), None);
    let span = Points::read(&mut items).ok()?;
    let _ = for_each_item(items, &span, |_, rows| {
        rows.check(|_, row| {
            earliest = earliest.into_iter().chain(row.age.millis()).min();
            Ok(())
        })
    });
    earliest
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::EditId;
    use crate::items::forgotten::Memory;
    use crate::items::forgotten::Room;
    use crate::items::ids::Kept;

    fn id(millis: u64) -> EditId {
        EditId(millis.wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// A list's ids, and what its store has.
    #[derive(Default)]
    struct Stored {
        ids: Ids,
        spilled: Option<Spilled>,
        blocks: Vec<Vec<u8>>,
    }

    impl Stored {
        fn spill(&mut self, before: u64) {
            if let Some(Spill { spilled, block }) = self.ids.spill(self.spilled.as_ref(), before, 2) {
                self.blocks.truncate(spilled.blocks as usize - usize::from(block.is_some()));
                self.blocks.extend(block);
                self.spilled = Some(spilled);
            }
        }

        fn whole(&self) -> Result<Ids, Malformed> {
            let mut ids = self.ids.clone();
            ids.restore(&mut self.blocks.iter().map(|it| &it[..])).map(|()| ids)
        }
    }

    proptest! {
        #[test]
        fn a_thin_list_has_the_ids_of_one_that_never_spills(
            steps in prop::collection::vec((0..5u64, prop::collection::vec((0..400u64, any::<bool>()), 0..40), 0..9u8), 1..40),
        ) {
            let (mut expected, mut thin, mut now) = (Ids::NONE, Stored::default(), 40 * DAY_MILLIS);
            for (days, noted, what) in steps {
                now += days * DAY_MILLIS + 400_000;
                let step = if what == 0 { DAY_MILLIS / 10 } else { 1000 };
                let kept = |is_whole| if is_whole { Kept::Whole } else { Kept::Marked };
                let noted = Vec::from_iter(noted.iter().map(|it| (id(now - it.0 * step), now - it.0 * step, kept(it.1))));
                let before = thin.ids.spilled().map_or(0, |it| it.before);
                if what == 1 || noted.iter().any(|it| it.1 < before) || day_of(now) > day_of(before) + REMEMBERED_DAYS {
                    thin.ids = thin.whole().unwrap();
                }
                for ids in [&mut expected, &mut thin.ids] {
                    ids.note(&noted, (day_of(now), day_of(now) + 1), what == 2, Room::Bounded);
                }
                thin.spill(now - u64::from(what) * 30_000);
                prop_assert_eq!(thin.whole(), Ok(expected.clone()));
                prop_assert_eq!(thin.ids.end(), expected.end());
                let mut bytes = Vec::new();
                thin.ids.write(&mut bytes);
                prop_assert!(thin.ids.is_empty() || Ids::read(&mut Reader(&bytes)) == Ok(thin.ids.clone()));
                let before = thin.ids.spilled().map_or(0, |it| it.before);
                for millis in noted.iter().flat_map(|it| [it.1, it.1 + 1]).chain([before]).filter(|it| *it >= before) {
                    prop_assert_eq!(thin.ids.recall(id(millis), millis, false), expected.recall(id(millis), millis, false));
                }
            }
        }
    }

    #[test]
    fn a_block_that_is_missing_or_changed_is_noticed_and_unchanged_ids_are_not_written_again() {
        let mut thin = Stored::default();
        thin.ids.note(
            &Vec::from_iter((1..=30).map(|millis| (id(millis), millis, Kept::Marked))),
            (0, 0),
            false,
            Room::Bounded,
        );
        [11, 21].into_iter().for_each(|before| thin.spill(before));
        thin.ids = thin.whole().unwrap();
        assert!(thin.ids.spill(thin.spilled.as_ref(), 21, 2).is_some_and(|it| it.block.is_none()));
        *thin.blocks[0].last_mut().unwrap() ^= 1;
        assert_eq!(thin.whole(), Err(Malformed));
        *thin.blocks[0].last_mut().unwrap() ^= 1;
        assert!(thin.whole().is_ok() && thin.blocks.pop().is_some() && thin.whole().is_err());
    }

    #[test]
    fn giving_up_the_spilled_ids_refuses_their_time_and_no_later_id() {
        let mut ids = Ids::NONE;
        ids.note(
            &[(id(10), 10, Kept::Whole), (id(20), 20, Kept::Marked), (id(40), 40, Kept::Whole)],
            (0, 0),
            false,
            Room::Bounded,
        );
        assert!(ids.spill(None, 30, 2).is_some());
        ids.give_up_spilled();
        let [old, new, taken] = [Memory::Expired(21), Memory::New, Memory::Taken];
        assert_eq!([10, 15, 20, 21, 40].map(|it| ids.recall(id(it), it, false)), [old, old, old, new, taken]);
    }
}
