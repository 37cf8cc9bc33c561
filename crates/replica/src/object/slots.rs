//! The table that finds a shard's objects by key.
//!
//! The standard map cannot say where it would look without looking, and looking means waiting for memory twice.
//! Here a key's place follows from its hash, and the place holds the hash and the slot's address. So a whole
//! batch can ask for its places, and then for its slots, without waiting for any.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use trellis_lattice::{Key, prefetch};

use super::slot::Slot;

const LEAST_PLACES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct KeyHash(u64);

pub struct Slots<O> {
    /// A power of two of them, at most five eighths in use. A slot is in the first free one from its home on.
    places: Vec<Option<(KeyHash, Box<Slot<O>>)>>,
    len: usize,
    hasher: FixedState,
}

impl<O> Slots<O> {
    pub fn new(seed: u64) -> Self {
        Self { places: free_places(LEAST_PLACES), len: 0, hasher: FixedState::with_seed(seed) }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn values(&self) -> impl Iterator<Item = &Slot<O>> {
        self.places.iter().flatten().map(|(_, slot)| &**slot)
    }

    pub fn get(&self, key: &Key) -> Option<&Slot<O>> {
        Some(&self.places[self.place_of(key)?].as_ref()?.1)
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Slot<O>> {
        let at = self.place_of(key)?;
        Some(&mut self.places[at].as_mut()?.1)
    }

    /// No slot with its key may be here.
    pub fn insert(&mut self, slot: Box<Slot<O>>) {
        self.len += 1;
        if self.len * 8 > self.places.len() * 5 {
            let doubled = free_places(self.places.len() * 2);
            for (hash, slot) in std::mem::replace(&mut self.places, doubled).into_iter().flatten() {
                self.put(hash, slot);
            }
        }
        self.put(self.hash(&slot.key), slot);
    }

    pub fn remove(&mut self, key: &Key) -> Option<Box<Slot<O>>> {
        let mut at = self.place_of(key)?;
        let (_, removed) = self.places[at].take()?;
        self.len -= 1;
        // A search ends at a free place, so those behind this one must find their places again.
        loop {
            at = self.wrap(at + 1);
            let Some((hash, slot)) = self.places[at].take() else { return Some(removed) };
            self.put(hash, slot);
        }
    }

    pub fn prefetch_place(&self, key: &Key) -> KeyHash {
        let hash = self.hash(key);
        prefetch(&self.places[self.wrap(hash.0 as usize)]);
        hash
    }

    /// Nearly always the slot of the key with this hash. To be sure would mean to wait for it.
    pub fn likely(&self, hash: KeyHash) -> Option<&Slot<O>> {
        self.with_hash(hash).next().map(|(_, slot)| slot)
    }

    pub fn hash(&self, key: &Key) -> KeyHash {
        KeyHash(self.hasher.hash_one(key.as_bytes()))
    }

    fn wrap(&self, at: usize) -> usize {
        at & (self.places.len() - 1)
    }

    fn search(&self, hash: KeyHash) -> impl Iterator<Item = usize> {
        (self.wrap(hash.0 as usize)..).map(|at| self.wrap(at))
    }

    fn with_hash(&self, hash: KeyHash) -> impl Iterator<Item = (usize, &Slot<O>)> {
        let used = self.search(hash).map_while(|at| Some((at, self.places[at].as_ref()?)));
        used.filter(move |(_, (other, _))| *other == hash).map(|(at, (_, slot))| (at, &**slot))
    }

    fn place_of(&self, key: &Key) -> Option<usize> {
        self.with_hash(self.hash(key)).find(|(_, slot)| slot.key == *key).map(|(at, _)| at)
    }

    fn put(&mut self, hash: KeyHash, slot: Box<Slot<O>>) {
        let free = self.search(hash).find(|at| self.places[*at].is_none()).expect("the table is never full");
        self.places[free] = Some((hash, slot));
    }
}

fn free_places<T>(count: usize) -> Vec<Option<T>> {
    std::iter::repeat_with(|| None).take(count).collect()
}

#[test]
fn it_holds_what_a_set_would_through_any_comings_and_goings() {
    use rand::{Rng, SeedableRng};

    for (seed, keys) in (0..200).zip([3, 10, 40, 300].into_iter().cycle()) {
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        let (mut slots, mut set) = (Slots::new(seed), std::collections::BTreeSet::new());
        for _ in 0..1000 {
            let key = Key::new('l', &rng.random_range(0..keys).to_string());
            assert_eq!(slots.get(&key).map(|slot| &slot.key), set.get(&key));
            if set.remove(&key) {
                assert_eq!(slots.remove(&key).unwrap().key, key);
            } else {
                let slot = Slot::<trellis_lattice::AnyObject>::new(key.clone(), None);
                slots.insert(Box::new(slot.unwrap()));
                set.insert(key);
            }
        }
        assert_eq!((slots.len(), slots.values().count()), (set.len(), set.len()));
    }
}
