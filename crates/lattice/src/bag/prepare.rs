//! From a client's edit to a row, at the one replica that takes it.

use super::collect::Collected;
use super::names::{self, Found, NameIndex};
use super::packed::Coder;
use super::pile::{Extent, Pile, Summary};
use super::row::{AboutCopies, Blind, Detail, Kind, Parts, Row};
use super::stale::{found_by_decrease, found_by_removal};
use super::sum::Scene;
use super::tally::Tally;
use super::{Bag, ITEM_OVERHEAD, MAX_BEHIND_GAPS, MAX_ITEM_BYTES, MAX_ITEMS, MAX_WRITERS, ROOM_FOR_REMOVES};
use crate::wire::Put;
use crate::{Dot, EditName, Point, Rejected, Seen, Submission};

impl Bag {
    pub fn prepare(
        &mut self,
        submission: &Submission,
        item: &[u8],
        kind: Kind,
        amount: i64,
        change: &mut Vec<u8>,
    ) -> Result<(), Rejected> {
        let (name, is_decrease) = (submission.name, kind == Kind::Change && amount < 0);
        let found = self.find(name, is_decrease);
        let cx = self.context();
        let (summary, pile) = self.shelf.get(item, cx.merged);
        let (Extent { dots, depth }, is_removed) = pile.extent(name);
        let mut row = Row {
            dot: Dot { origin: submission.origin, number: u64::MAX },
            depth: depth.saturating_add(1),
            kind,
            amount,
            name,
            only_seen: false,
            // Behind a number that is its only name, the removal waits for this row.
            is_void: is_removed && amount != 0 && !name.by_number,
            outlives_an_increase: false,
            spared_through: 0,
            saw: dots,
            detail: Detail::None,
        };
        if found.rows > 0 {
            // Two replicas may each have taken another edit under one name, before either heard of the other's.
            if pile.count_twins(cx, &row) != found.rows as usize {
                return Err(Rejected::NameReused);
            }
            let row = self.row_for_repeat(item, row, found).ok_or(Rejected::Repeated)?;
            self.put_change(&row, item, change);
            return Ok(());
        }
        if self.collected().has_forgotten(name) {
            return Err(Rejected::Repeated);
        }
        self.check_room(item, summary, amount)?;
        if kind != Kind::Remove && !self.has_room_for_number(name, found, 0) {
            return Err(Rejected::TooLarge);
        }
        if kind == Kind::Remove && !self.has_room_for_number(name, found, ROOM_FOR_REMOVES) {
            return Err(Rejected::TooManyBehindGaps);
        }

        let token_covers_all =
            is_decrease && row.saw.iter().all(|dot| cx.reach(submission.token, dot.origin) >= dot.number);
        row.saw.join(submission.ahead);
        let mut had = Seen::default();
        if submission.only_seen && is_decrease
            || row.is_removal() && (submission.only_seen || submission.lacks_object)
        {
            let within_token =
                |dot: Dot| Dot { number: dot.number.min(cx.reach(submission.token, dot.origin)), ..dot };
            let saw = row.saw.iter().map(within_token).collect();
            (had, row.only_seen) = (std::mem::replace(&mut row.saw, saw), true);
            if !submission.lacks_object && self.cuts_into_sum(item, pile, &row) {
                return Err(Rejected::TokenTooOld);
            }
        }
        let retirements = self.seen.agreed.retirements();
        self.retired.abbreviate(&mut had, retirements);
        let within_token = if row.only_seen { submission.token.retirements() } else { u64::MAX };
        self.retired.abbreviate(&mut row.saw, retirements.min(within_token));
        let find = |row: &Row, look: fn(Scene, &Tally, &Row) -> Parts| match summary.stands
            && !submission.lacks_object
        {
            true => pile.tally(cx, Point::Merged, |scene, tally| look(scene, tally, row)),
            false => Parts::new(),
        };
        if row.is_removal() {
            had.retain(|dot| !row.saw.has(dot));
            let is_needed = |it: &u64| !submission.ahead.is_empty() && row.fingerprint() != Some(*it);
            let named = submission.named_edits.of_item(item).filter(is_needed).collect();
            let copies = AboutCopies::boxed(submission.only_seen.then_some(had), named);
            let found = find(&row, found_by_removal);
            if !found.is_empty() || copies.is_some() {
                row.detail = Detail::Removal { found, copies };
            }
        } else if is_decrease {
            let has_gap = name.numbered.is_some_and(|it| found.has_gap_below(it.number));
            let has_past = submission.covers_session && !submission.lacks_object && !has_gap;
            let is_latest = name.numbered.is_none_or(|it| found.highest < it.number);
            let knows = (is_latest && !row.only_seen, is_latest && token_covers_all);
            // A lower number that was held back may still come, with the increase that is missing here.
            let may_have_gap = found.has_lapsed && !name.by_number;
            let named = has_past.then(|| self.name_increases(pile, &row, knows, may_have_gap)).flatten();
            // With `only_seen` it never takes more than the increases that are left.
            let found = || if row.only_seen { Parts::new() } else { find(&row, found_by_decrease) };
            let blind = || Blind { had, turn: submission.turn, shrunk: 0, found: found() };
            row.detail = named.unwrap_or_else(|| Detail::Blind(Box::new(blind())));
        }
        self.put_change(&row, item, change);
        Ok(())
    }

    #[inline]
    fn put_change(&self, row: &Row, item: &[u8], change: &mut Vec<u8>) {
        Coder::new(self.seen(Point::Merged)).put_content(change, row);
        change.put(item);
    }

    pub(super) fn find(&mut self, name: EditName, wants_numbers: bool) -> Found {
        let forgotten = || name.numbered.map_or(0, |it| self.collected().forgotten_through(it.writer));
        if self.names.is_none() && self.shelf.is_small() {
            let needs_only_id = !name.by_number && (!wants_numbers || name.numbered.is_none());
            if needs_only_id && !self.shelf.may_have_id(name.id) {
                return Found::default();
            }
            return names::search(&self.shelf, &self.seen.merged, name, wants_numbers.then(forgotten));
        }
        let forgotten = forgotten();
        let collected = Collected::or_nothing(&self.collected);
        let index = || Box::new(NameIndex::of(&self.shelf, &self.seen.merged, collected));
        self.names.get_or_insert_with(index).find(name, forgotten)
    }

    /// A writer's number is kept for 30 days, and so is a row behind a gap, even one that does nothing. An edit that
    /// narrows a known writer's gap is always taken.
    fn has_room_for_number(&self, name: EditName, found: Found, extra: usize) -> bool {
        let Some(it) = name.numbered.filter(|_| name.by_number) else { return true };
        let (writers, behind_gaps) =
            (self.collected().writers(), self.names.as_ref().map_or(0, |it| it.behind_gaps()));
        (behind_gaps < MAX_BEHIND_GAPS + extra || !found.has_gap_below(it.number))
            && (writers.len() < MAX_WRITERS + extra || writers.remembers(it.writer))
    }

    fn check_room(&self, item: &[u8], before: Summary, amount: i64) -> Result<(), Rejected> {
        let is_too_many = amount > 0 && before.quantity == 0 && self.shelf.shown() >= MAX_ITEMS;
        let is_too_heavy = amount != 0
            && !before.stands
            && self.shelf.weight() + item.len() + ITEM_OVERHEAD > MAX_ITEM_BYTES;
        if is_too_many || is_too_heavy { Err(Rejected::TooLarge) } else { Ok(()) }
    }

    /// A sum can only be taken whole. A row that took a part of it would mean one thing at a replica that has
    /// folded, and another at one that has not.
    fn cuts_into_sum(&self, item: &[u8], pile: Pile, row: &Row) -> bool {
        let (cx, seal) = (self.context(), self.collected().seal(item));
        let is_summed =
            |other: &Row| other.kind == Kind::Fold || seal.is_some_and(|seal| seal.has(other.dot));
        let is_missed = |other: &Row| is_summed(other) && !cx.covers(&row.saw, other);
        (matches!(pile, Pile::Tall(_)) || pile.rows().iter().any(is_missed))
            && pile.tally(cx, Point::Merged, |scene, tally| {
                let covers_seal =
                    seal.is_none_or(|it| it.iter().all(|dot| cx.reach(&row.saw, dot.origin) >= dot.number));
                let edits = if covers_seal { tally.fold() } else { tally.standing() };
                edits.iter().any(|edit| scene.copies(edit).any(is_missed))
            })
    }

    fn name_increases(
        &self,
        pile: Pile,
        decrease: &Row,
        (knows_all, misses_nothing): (bool, bool),
        may_have_gap: bool,
    ) -> Option<Detail> {
        pile.tally(self.context(), Point::Merged, |scene, tally| {
            let (parts, overdraft) = match knows_all || tally.is_long() && misses_nothing {
                _ if !tally.allows_naming() => return None,
                true => tally.parts_for(scene, -decrease.amount)?,
                false => tally.parts_known_to(scene, decrease)?,
            };
            if overdraft > 0 && may_have_gap {
                return None;
            }
            let overdraft = if decrease.only_seen { 0 } else { overdraft };
            // An overdraft never ends, so it must not be owed to an earlier decrease that is gone.
            let standing = tally.standing();
            let owed_to = standing.iter().take(if overdraft > 0 { usize::MAX } else { 0 });
            let named = parts.iter().filter_map(|(dot, _)| Some(&standing[tally.increase(scene, *dot)?]));
            let relied_on =
                named.chain(owed_to.filter(|edit| edit.worth < 0)).map(|edit| &scene.rows[edit.row]);
            let archive = pile.archive().filter(|it| it.may_have_taken_any(scene.cx, decrease));
            let is_sure = !archive
                .is_some_and(|it| relied_on.clone().any(|edit| it.may_have_taken(scene.cx, decrease, edit)))
                && !tally
                    .removers(scene)
                    .any(|removal| self.may_have_taken(decrease, removal, relied_on.clone()));
            is_sure.then_some(Detail::Named { parts, overdraft })
        })
    }

    /// By its number a decrease comes after every copy of its writer's earlier edits, also those that this replica lacks.
    /// Through one of them a removal may have taken an edit that still stands here, and the decrease must not rely on that.
    fn may_have_taken<'a>(
        &self,
        decrease: &Row,
        removal: &Row,
        mut edits: impl Iterator<Item = &'a Row>,
    ) -> bool {
        let (cx, is_own) = (self.context(), |row: &Row| decrease.name.follows(row.name) == Some(true));
        let may_have_copies = is_own(removal);
        let may_know_twins = !cx.merged.covers(&removal.saw);
        let is_in_doubt = |edit: &Row| {
            (may_have_copies && !cx.knows(edit, removal) || may_know_twins && is_own(edit))
                && !edit.name.is_same(removal.name)
        };
        (may_have_copies || may_know_twins) && !self.collected().is_old(removal.dot) && edits.any(is_in_doubt)
    }
}
