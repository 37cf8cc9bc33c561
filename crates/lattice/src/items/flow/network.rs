//! How much a set of decreases can take together, if each takes only from the increases that it has seen.
//!
//! That is a maximum flow. Its value and its [exhausted group](Flow::is_exhausted) are the same in whatever order the
//! lots and the takers come.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use smallvec::SmallVec;

use crate::items::count::Effect;

/// A chain, such as an origin, a number in it, and a part.
pub type Key = (u64, u64, u8);

/// By key and index. Damage can give two rows one key.
type Lots = BTreeSet<(Key, u32)>;

/// A taker has seen a lot if it has seen any of the lot's keys.
pub type Keys = SmallVec<[Key; 1]>;

/// Ranges of keys, each within one chain and with both its ends.
pub type Sight = Vec<(Key, Key)>;

#[derive(Clone, Debug)]
struct Lot {
    keys: Keys,
    left: i64,
    /// The takers that have some of it, in their order, and how much.
    users: Vec<(u32, i64)>,
}

impl Lot {
    fn enter(&self, lots: &mut Lots, at: u32) {
        lots.extend(self.keys.iter().map(|key| (*key, at)));
    }

    fn leave(&self, lots: &mut Lots, at: u32) {
        self.keys.iter().for_each(|key| _ = lots.remove(&(*key, at)));
    }

    fn find(&self, taker: u32) -> Result<usize, usize> {
        self.users.binary_search_by_key(&taker, |it| it.0)
    }
}

#[derive(Clone, Debug)]
struct Taker {
    sight: Sight,
    short: i64,
    is_exhausted: bool,
    /// The last search that reached it, and by which lot of which taker.
    mark: u32,
    via: (u32, u32),
}

#[derive(Clone, Debug, Default)]
pub struct Flow {
    lots: Vec<Lot>,
    takers: Vec<Taker>,
    /// The lots with something left.
    spare: Lots,
    /// The other lots, but for the exhausted ones. A search looks at those only once.
    used: Lots,
    exhausted_lots: Vec<u32>,
    exhausted_takers: Vec<u32>,
    /// How far the exhausted takers have seen into each chain.
    exhausted_sight: BTreeMap<u64, u64>,
    is_stale: bool,
    searches: u32,
}

fn newest(lots: &Lots, sight: &Sight) -> Option<u32> {
    let last = |&(first, last): &(Key, Key)| lots.range((first, 0)..=(last, u32::MAX)).next_back();
    sight.iter().filter_map(last).map(|it| it.1).max()
}

impl Flow {
    pub fn add_lot(&mut self, keys: Keys, amount: i64) -> usize {
        let (at, lot) = (self.lots.len() as u32, Lot { keys, left: amount, users: Vec::new() });
        lot.enter(if amount > 0 { &mut self.spare } else { &mut self.used }, at);
        let is_in_sight = |key: &Key| self.exhausted_sight.get(&key.0).is_some_and(|last| key.1 <= *last);
        self.is_stale |= lot.keys.iter().any(is_in_sight);
        self.lots.push(lot);
        at as usize
    }

    pub fn add_taker(&mut self, sight: Sight, amount: i64) -> usize {
        self.settle();
        let at = self.takers.len() as u32;
        self.takers.push(Taker { sight, short: amount, is_exhausted: false, mark: 0, via: (0, 0) });
        self.serve(at);
        at as usize
    }

    /// What no taker has got, and what the takers still lack.
    pub fn effect(&mut self) -> Effect {
        self.settle();
        let take = self.takers.iter().map(|it| it.short).fold(0, i64::saturating_add);
        Effect { take, give: self.lots.iter().map(|it| it.left).fold(0, i64::saturating_add) }
    }

    /// Whether it lacks something, or has taken from a lot that an exhausted taker has seen. All that it has seen is used up.
    pub fn is_exhausted(&self, taker: usize) -> bool {
        self.takers[taker].is_exhausted
    }

    pub fn exhausted_lots(&self) -> BTreeSet<usize> {
        self.exhausted_lots.iter().map(|it| *it as usize).collect()
    }

    pub fn keys(&self, lot: usize) -> &[Key] {
        &self.lots[lot].keys
    }

    pub fn users(&self, lot: usize) -> impl Iterator<Item = (usize, i64)> {
        self.lots[lot].users.iter().map(|&(taker, amount)| (taker as usize, amount))
    }

    /// A lot has come after a taker that saw it.
    fn settle(&mut self) {
        if !std::mem::take(&mut self.is_stale) {
            return;
        }
        self.exhausted_sight.clear();
        for lot in std::mem::take(&mut self.exhausted_lots) {
            self.lots[lot as usize].enter(&mut self.used, lot);
        }
        let takers = std::mem::take(&mut self.exhausted_takers);
        takers.iter().for_each(|it| self.takers[*it as usize].is_exhausted = false);
        takers.into_iter().for_each(|it| self.serve(it));
    }

    fn serve(&mut self, root: u32) {
        while self.takers[root as usize].short > 0 && !self.takers[root as usize].is_exhausted {
            if let Some((taker, lot)) = self.search(root) {
                self.shift(root, taker, lot);
            }
        }
    }

    /// Finds a taker with a spare lot in sight, that is the root or can make room for it. Otherwise all that it met is exhausted.
    fn search(&mut self, root: u32) -> Option<(u32, u32)> {
        if let Some(lot) = newest(&self.spare, &self.takers[root as usize].sight) {
            return Some((root, lot));
        }
        self.searches += 1;
        self.takers[root as usize].mark = self.searches;
        let (mut queue, mut met, mut lots) = (VecDeque::from([root]), vec![root], Vec::new());
        while let Some(taker) = queue.pop_front() {
            let Some(lot) = newest(&self.used, &self.takers[taker as usize].sight) else { continue };
            self.lots[lot as usize].leave(&mut self.used, lot);
            lots.push(lot);
            for &(user, _) in &self.lots[lot as usize].users {
                let it = &mut self.takers[user as usize];
                if std::mem::replace(&mut it.mark, self.searches) == self.searches {
                    continue;
                }
                it.via = (taker, lot);
                if let Some(spare) = newest(&self.spare, &it.sight) {
                    lots.iter().for_each(|it| self.lots[*it as usize].enter(&mut self.used, *it));
                    return Some((user, spare));
                }
                queue.push_back(user);
                met.push(user);
            }
            queue.push_back(taker);
        }
        for &taker in &met {
            self.takers[taker as usize].is_exhausted = true;
            for &(_, (chain, last, _)) in &self.takers[taker as usize].sight {
                let known = self.exhausted_sight.entry(chain).or_default();
                *known = last.max(*known);
            }
        }
        self.exhausted_takers.extend(met);
        self.exhausted_lots.extend(lots);
        None
    }

    fn shift(&mut self, root: u32, end: u32, spare: u32) {
        let path = || std::iter::successors(Some(end), |it| Some(self.takers[*it as usize].via.0));
        let path =
            Vec::from_iter(path().take_while(|it| *it != root).map(|it| (it, self.takers[it as usize].via)));
        let share = |user: u32, lot: &Lot| lot.users[lot.find(user).expect("the search came by its share")].1;
        let most = self.takers[root as usize].short.min(self.lots[spare as usize].left);
        let amount =
            path.iter().map(|&(user, (_, lot))| share(user, &self.lots[lot as usize])).fold(most, i64::min);
        self.give(spare, end, amount);
        for (user, (taker, lot)) in path {
            self.give(lot, user, -amount);
            self.give(lot, taker, amount);
        }
        let lot = &mut self.lots[spare as usize];
        lot.left -= amount;
        if lot.left == 0 {
            lot.leave(&mut self.spare, spare);
            lot.enter(&mut self.used, spare);
        }
        self.takers[root as usize].short -= amount;
    }

    fn give(&mut self, lot: u32, taker: u32, amount: i64) {
        let lot = &mut self.lots[lot as usize];
        match lot.find(taker) {
            Ok(at) if lot.users[at].1 + amount == 0 => _ = lot.users.remove(at),
            Ok(at) => lot.users[at].1 += amount,
            Err(at) => lot.users.insert(at, (taker, amount)),
        }
    }
}
