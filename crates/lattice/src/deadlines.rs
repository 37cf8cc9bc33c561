//! Things that fall due, found by their names or by their times.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};

/// Times are Unix microseconds. Most are empty, and then take one word.
#[derive(Clone, Debug)]
pub struct Deadlines<K>(Option<Box<Indexes<K>>>);

#[derive(Clone, Debug)]
struct Indexes<K> {
    by_name: BTreeMap<K, u64>,
    by_time: BTreeSet<(u64, K)>,
}

impl<K> Default for Deadlines<K> {
    fn default() -> Self {
        Self(None)
    }
}

impl<K: Ord + Clone> Deadlines<K> {
    pub fn set<Q: Ord + ToOwned<Owned = K> + ?Sized>(&mut self, name: &Q, deadline: Option<u64>)
    where
        K: Borrow<Q>,
    {
        if self.0.as_ref().and_then(|it| it.by_name.get(name)) == deadline.as_ref() {
            return;
        }
        let indexes = self
            .0
            .get_or_insert_with(|| Box::new(Indexes { by_name: BTreeMap::new(), by_time: BTreeSet::new() }));
        if let Some((name, old)) = indexes.by_name.remove_entry(name) {
            indexes.by_time.remove(&(old, name));
        }
        if let Some(deadline) = deadline {
            indexes.by_name.insert(name.to_owned(), deadline);
            indexes.by_time.insert((deadline, name.to_owned()));
        }
        self.0.take_if(|it| it.by_name.is_empty());
    }

    pub fn get<Q: Ord + ?Sized>(&self, name: &Q) -> Option<u64>
    where
        K: Borrow<Q>,
    {
        self.0.as_ref()?.by_name.get(name).copied()
    }

    /// The earliest first.
    pub fn iter(&self) -> impl Iterator<Item = &(u64, K)> {
        self.0.iter().flat_map(|it| &it.by_time)
    }

    pub fn by_name(&self) -> impl Iterator<Item = (&K, &u64)> {
        self.0.iter().flat_map(|it| &it.by_name)
    }

    pub fn first(&self) -> Option<u64> {
        Some(self.0.as_ref()?.by_time.first()?.0)
    }

    pub fn due(&self, now: u64) -> impl Iterator<Item = &K> {
        self.iter().take_while(move |(deadline, _)| *deadline <= now).map(|(_, name)| name)
    }

    pub fn count(&self) -> usize {
        self.0.as_ref().map_or(0, |it| it.by_name.len())
    }
}
