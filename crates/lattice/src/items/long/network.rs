//! A maximum [flow](crate::items::flow) that stays one while lots and takers come and go. A clone costs nothing.
//!
//! A taker that falls short looks for a chain of takers that can make room for it. If there is none, all that it has met is
//! *exhausted*: those takers see only those lots, and have used them up. Later searches skip them, so a sold-out item is
//! searched once. That lasts until an exhausted taker can reach a spare lot after all.

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;

use super::tally::{FIRST_DOT, name_as_dot};
use crate::items::count::Effect;
use crate::items::tree::{Entry, Only, Tree};
use crate::items::work::{ROW_COUNTED, ROW_READ, Work};
use crate::{Dot, EditId, Origin, Seen, Span};

/// The dot and the part of a row.
pub(super) type Key = (Dot, u8);
pub(super) const FIRST_KEY: Key = (FIRST_DOT, 0);
pub(super) const LAST_KEY: Key = (Dot { origin: Origin(u64::MAX), number: u64::MAX }, u8::MAX);

/// What a taker has seen.
#[derive(Default)]
pub(super) struct Sight {
    /// Of the lots that there are. Each has its first key, and the one after its last.
    pub ranges: SmallVec<[(Key, Key); 6]>,
    /// Of the lots that may yet come.
    pub spans: SmallVec<[Span; 6]>,
    pub unknown_ids: Vec<EditId>,
}

/// Says what each taker has seen, since that would take more room than all else here.
pub(super) trait Sights {
    fn of(&self, taker: Key) -> Sight;
    fn work(&self) -> &Work;
}

#[derive(Clone, Copy, Debug)]
struct Lot {
    key: Key,
    left: i64,
    /// Newer lots are taken first, since fewer takers have seen them. It has no say in the result.
    place: u64,
}

#[derive(Clone, Copy, Debug)]
struct Share {
    lot: Key,
    taker: Key,
    amount: i64,
}

#[derive(Clone, Copy, Debug)]
struct Lack {
    taker: Key,
    amount: i64,
}

/// An exhausted taker's sight of lots that have not come: the dots after `after` up to `last`, or one [name](name_as_dot).
#[derive(Clone, Copy, Debug)]
struct Watch {
    /// It was found to lack nothing.
    is_served: bool,
    last: Dot,
    taker: Key,
    after: u64,
}

impl Entry for Lot {
    type Key = Key;

    fn key(&self) -> Key {
        self.key
    }
}

impl Entry for Share {
    type Key = (Key, Key);

    fn key(&self) -> Self::Key {
        (self.lot, self.taker)
    }
}

impl Entry for Lack {
    type Key = Key;

    fn key(&self) -> Key {
        self.taker
    }
}

impl Entry for Watch {
    type Key = (bool, Dot, Key, u64);

    fn key(&self) -> Self::Key {
        (self.is_served, self.last, self.taker, self.after)
    }
}

#[derive(Clone, Debug, Default)]
struct Exhausted {
    lots: Tree<Lot>,
    takers: Tree<Only<Key>>,
    watches: Tree<Watch>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Network {
    /// Each lot is here, or is used up, or is exhausted.
    spare: Tree<Lot>,
    used: Tree<Lot>,
    exhausted: Exhausted,
    shares: Tree<Share>,
    /// The same, by taker and then lot.
    holdings: Tree<Only<(Key, Key)>>,
    lacks: Tree<Lack>,
    /// Each origin's last lot. Its later ones have higher numbers.
    last_lots: Seen,
    left: i128,
    lacking: i128,
}

/// What has changed since the flow was last a maximum.
#[derive(Default)]
pub(super) struct Changes {
    /// Takers that may lack something, in the order in which they are served.
    unserved: SmallVec<[Key; 2]>,
    new_lots: Vec<(Key, EditId)>,
    /// Takers that may see more than they did.
    widened: Vec<Key>,
    /// Any exhausted taker may.
    may_end_exhaustion: bool,
}

impl Changes {
    pub fn widen(&mut self, taker: Key) {
        self.widened.push(taker);
    }

    pub fn widen_all(&mut self) {
        self.may_end_exhaustion = true;
    }
}

/// How a search has reached each taker: it has a share of this lot, which that taker has seen.
type Trail = BTreeMap<Key, (Key, Key)>;

fn last_within(lots: &Tree<Lot>, (first, end): (Key, Key)) -> Option<Lot> {
    lots.last_before(end).filter(|lot| lot.key >= first)
}

impl Network {
    pub fn effect(&self) -> Effect {
        let [take, give] = [self.lacking, self.left].map(|it| i64::try_from(it).unwrap_or(i64::MAX));
        Effect { take, give }
    }

    pub fn heap_bytes(&self) -> usize {
        let Exhausted { lots, takers, watches } = &self.exhausted;
        let exhausted = lots.heap_bytes() + takers.heap_bytes() + watches.heap_bytes();
        let flow = self.shares.heap_bytes() + self.holdings.heap_bytes() + self.lacks.heap_bytes();
        self.spare.heap_bytes() + self.used.heap_bytes() + exhausted + flow
    }

    /// Otherwise the id of a new lot does not matter.
    pub fn has_exhausted(&self) -> bool {
        self.exhausted.takers.len() > 0
    }

    pub fn has_lot(&self, key: Key) -> bool {
        [&self.spare, &self.used, &self.exhausted.lots].iter().any(|lots| lots.get(key).is_some())
    }

    pub fn has_taker(&self, key: Key) -> bool {
        self.lack_of(key) > 0 || self.first_lot_of(key).is_some()
    }

    pub fn add_lot(&mut self, changes: &mut Changes, (key, id): (Key, EditId), amount: i64, place: u64) {
        if amount > 0 {
            self.spare.insert(Lot { key, left: amount, place });
            self.left += i128::from(amount);
            self.last_lots.add(key.0);
            changes.new_lots.extend(self.has_exhausted().then_some((key, id)));
        }
    }

    pub fn add_taker(&mut self, changes: &mut Changes, key: Key, amount: i64) {
        self.change_lack(key, amount);
        changes.unserved.push(key);
    }

    /// For a new lot: a taker with its key, which has all of it.
    pub fn add_taker_of_lot(&mut self, key: Key, work: &Work) {
        if let Some(lot) = self.spare.get(key) {
            self.change_lack(key, lot.left);
            self.shift(key, &Trail::new(), key, lot, work);
        }
    }

    pub fn remove_lot(&mut self, changes: &mut Changes, key: Key) {
        while let Some(share) = self.shares.first_from((key, FIRST_KEY)).filter(|it| it.lot == key) {
            self.change_share(key, share.taker, -share.amount);
            self.add_taker(changes, share.taker, share.amount);
        }
        self.left -= i128::from(self.spare.get(key).map_or(0, |lot| lot.left));
        [&mut self.spare, &mut self.used, &mut self.exhausted.lots].into_iter().for_each(|it| it.remove(key));
    }

    pub fn remove_taker(&mut self, changes: &mut Changes, key: Key) {
        while let Some(share) = self.first_lot_of(key).and_then(|lot| self.shares.get((lot, key))) {
            self.change_share(share.lot, key, -share.amount);
            changes.may_end_exhaustion |= self.exhausted.lots.get(share.lot).is_some();
            let lots = [&self.spare, &self.used, &self.exhausted.lots];
            let lot = lots.iter().find_map(|it| it.get(share.lot)).expect("a share is of a lot");
            [&mut self.used, &mut self.exhausted.lots].into_iter().for_each(|it| it.remove(lot.key));
            self.spare.insert(Lot { left: lot.left + share.amount, ..lot });
            self.left += i128::from(share.amount);
        }
        self.change_lack(key, -self.lack_of(key));
        self.exhausted.takers.remove(key);
    }

    /// Makes the flow a maximum again.
    pub fn settle(&mut self, mut changes: Changes, sights: &impl Sights) {
        if changes.may_end_exhaustion || !self.stays_exhausted(&mut changes, sights) {
            let lots = std::mem::take(&mut self.exhausted).lots;
            sights.work().add(lots.len() * ROW_COUNTED);
            lots.visit(&(..), |run| run.iter().for_each(|lot| self.used.insert(*lot)));
            self.lacks.visit(&(..), |run| changes.unserved.extend(run.iter().map(|it| it.taker)));
        }
        changes.unserved.into_iter().for_each(|taker| self.serve(taker, sights));
    }

    /// Lets the exhausted takers have the new lots that they have waited for. Says whether they can reach no more.
    fn stays_exhausted(&mut self, changes: &mut Changes, sights: &impl Sights) -> bool {
        changes.new_lots.sort_unstable();
        for &(lot, id) in &changes.new_lots {
            let mut watcher = None;
            for seen in [lot.0, name_as_dot(id)] {
                watcher = self.offer(lot, seen, sights.work()).or(watcher);
            }
            changes.widened.extend(watcher);
        }
        changes.widened.sort_unstable();
        changes.widened.dedup();
        changes.widened.retain(|taker| self.is_exhausted(*taker));
        changes.widened.iter().all(|taker| self.search(*taker, sights.of(*taker), sights).is_none())
    }

    /// Gives the lot to those that lack something and watch this dot or name. Returns any taker that watches it.
    fn offer(&mut self, lot: Key, seen: Dot, work: &Work) -> Option<Key> {
        let (is_name, mut watcher) = (!seen.is_edit(), None);
        for is_served in [false, true] {
            let mut from = (is_served, if is_name { seen } else { Dot { number: 0, ..seen } }, FIRST_KEY, 0);
            let is_near = |it: &Watch| {
                (it.is_served, it.last.origin) == (is_served, seen.origin) && (!is_name || it.last == seen)
            };
            while let Some(watch) = self.exhausted.watches.first_from(from).filter(is_near) {
                work.add(ROW_READ);
                from = (is_served, watch.last, watch.taker, watch.after + 1);
                if watch.last < seen || !self.is_exhausted(watch.taker) {
                    self.exhausted.watches.remove(watch.key());
                } else if watch.after < seen.number {
                    watcher = Some(watch.taker);
                    let Some(lot) = self.spare.get(lot).filter(|_| !is_served) else { return watcher };
                    match self.lack_of(watch.taker) {
                        0 => {
                            self.exhausted.watches.remove(watch.key());
                            self.exhausted.watches.insert(Watch { is_served: true, ..watch });
                        }
                        _ => self.shift(watch.taker, &Trail::new(), watch.taker, lot, work),
                    }
                }
            }
        }
        watcher
    }

    fn serve(&mut self, taker: Key, sights: &impl Sights) {
        while self.lack_of(taker) > 0 && !self.is_exhausted(taker) {
            let sight = sights.of(taker);
            let with_place = |range: &(Key, Key)| Some((last_within(&self.spare, *range)?.place, *range));
            let mut ranges = SmallVec::<[_; 6]>::from_iter(sight.ranges.iter().filter_map(with_place));
            ranges.sort_unstable();
            for (_, range) in ranges.into_iter().rev() {
                while let Some(lot) = last_within(&self.spare, range) {
                    self.shift(taker, &Trail::new(), taker, lot, sights.work());
                    if self.lack_of(taker) == 0 {
                        return;
                    }
                }
            }
            if let Some((trail, end, lot)) = self.search(taker, sight, sights) {
                self.shift(taker, &trail, end, lot, sights.work());
            }
        }
    }

    /// Finds a taker with a spare lot in sight, that is the root or can make room for it. Otherwise all that it met is exhausted.
    fn search(&mut self, root: Key, sight: Sight, sights: &impl Sights) -> Option<(Trail, Key, Lot)> {
        let spare_in = |sight: &Sight| sight.ranges.iter().find_map(|it| last_within(&self.spare, *it));
        let mut trail = Trail::new();
        if let Some(lot) = spare_in(&sight) {
            return Some((trail, root, lot));
        }
        let (mut unmet, mut lots) = (self.used.clone(), Vec::new());
        let mut queue = VecDeque::from_iter(sight.ranges.iter().map(|range| (root, *range)));
        let mut watches = Vec::from_iter(self.watches_of(root, &sight));
        // Each range gives one lot a turn, since a newer lot's takers are the likeliest to have seen a spare one.
        while let Some((taker, range)) = queue.pop_front() {
            let Some(lot) = last_within(&unmet, range) else { continue };
            sights.work().add(ROW_COUNTED);
            unmet.remove(lot.key);
            lots.push(lot);
            let mut before = LAST_KEY;
            while let Some(share) = self.shares.last_before((lot.key, before)).filter(|it| it.lot == lot.key)
            {
                before = share.taker;
                if share.taker == root || trail.contains_key(&share.taker) || self.is_exhausted(share.taker) {
                    continue;
                }
                trail.insert(share.taker, (lot.key, taker));
                let sight = sights.of(share.taker);
                if let Some(spare) = spare_in(&sight) {
                    return Some((trail, share.taker, spare));
                }
                queue.extend(sight.ranges.iter().map(|range| (share.taker, *range)));
                watches.extend(self.watches_of(share.taker, &sight));
            }
            queue.push_back((taker, range));
        }
        self.used = unmet;
        lots.into_iter().for_each(|lot| self.exhausted.lots.insert(lot));
        trail.into_keys().chain([root]).for_each(|taker| self.exhausted.takers.insert(Only(taker)));
        watches.into_iter().for_each(|watch| self.exhausted.watches.insert(watch));
        None
    }

    fn watches_of<'s>(&'s self, taker: Key, sight: &'s Sight) -> impl Iterator<Item = Watch> {
        let spans = sight.spans.iter().filter(|span| !self.last_lots.has(span.last_dot()));
        let names = sight.unknown_ids.iter().map(|id| (0, name_as_dot(*id)));
        let is_served = self.lack_of(taker) == 0;
        let watched = spans.map(|span| (span.after, span.last_dot())).chain(names);
        watched.map(move |(after, last)| Watch { is_served, last, taker, after })
    }

    /// Has `end` take from the spare lot, and each taker on the trail from there make as much room, up to the root.
    fn shift(&mut self, root: Key, trail: &Trail, end: Key, spare: Lot, work: &Work) {
        let step = |taker: Key| trail.get(&taker).map(|&(lot, earlier)| (taker, lot, earlier));
        let path = || std::iter::successors(step(end), |it| step(it.2));
        let shares = path().filter_map(|(taker, lot, _)| self.shares.get((lot, taker)));
        let amount = shares.map(|it| it.amount).fold(self.lack_of(root).min(spare.left), i64::min);
        for (taker, lot, earlier) in path() {
            self.change_share(lot, taker, -amount);
            self.change_share(lot, earlier, amount);
        }
        self.change_share(spare.key, end, amount);
        self.change_lack(root, -amount);
        let lot = Lot { left: spare.left - amount, ..spare };
        self.spare.update(lot.key, |_| (lot.left > 0).then_some(lot));
        if lot.left == 0 {
            self.used.insert(lot);
        }
        self.left -= i128::from(amount);
        work.add(ROW_COUNTED);
    }

    fn change_share(&mut self, lot: Key, taker: Key, by: i64) {
        let mut amount = by;
        self.shares.update((lot, taker), |old| {
            amount += old.map_or(0, |it| it.amount);
            (amount > 0).then_some(Share { lot, taker, amount })
        });
        self.holdings.update((taker, lot), |_| (amount > 0).then_some(Only((taker, lot))));
    }

    fn change_lack(&mut self, taker: Key, by: i64) {
        self.lacks.update(taker, |old| {
            Some(Lack { taker, amount: by + old.map_or(0, |it| it.amount) }).filter(|it| it.amount > 0)
        });
        self.lacking += i128::from(by);
    }

    fn lack_of(&self, taker: Key) -> i64 {
        self.lacks.get(taker).map_or(0, |it| it.amount)
    }

    fn first_lot_of(&self, taker: Key) -> Option<Key> {
        self.holdings.first_from((taker, FIRST_KEY)).filter(|it| it.0.0 == taker).map(|it| it.0.1)
    }

    fn is_exhausted(&self, taker: Key) -> bool {
        self.exhausted.takers.get(taker).is_some()
    }
}
