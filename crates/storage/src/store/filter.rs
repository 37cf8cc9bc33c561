//! A Bloom filter of a young run's keys, which lives only in memory.
//!
//! A cold object is mostly in its shard's oldest run, beneath up to a dozen others. Asking one of those through its
//! index and directory waits for memory a dozen times in a row. A filter is one word to read, and the words of all runs
//! can be fetched at once. The runs from before a start have none.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

/// With four bits set for each, about one absent key in a hundred passes.
const KEYS_IN_A_WORD: usize = 5;

#[derive(Clone, Copy)]
pub(super) struct KeyHash(u64);

impl KeyHash {
    pub(super) fn of(key: &[u8]) -> Self {
        Self(xxh3_64(key))
    }

    fn word_among(self, words: usize) -> usize {
        ((u128::from(self.0) * words as u128) >> 64) as usize
    }

    fn bits(self) -> u64 {
        (0..4).fold(0, |bits, nth| bits | 1 << (self.0 >> (6 * nth) & 63))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Filter(Arc<[u64]>);

impl Filter {
    pub(super) fn of(keys: &[KeyHash]) -> Self {
        let mut words = vec![0; keys.len() / KEYS_IN_A_WORD + 1];
        for key in keys {
            let at = key.word_among(words.len());
            words[at] |= key.bits();
        }
        Self(words.into())
    }

    pub(super) fn may_hold(&self, key: KeyHash) -> bool {
        self.0[key.word_among(self.0.len())] & key.bits() == key.bits()
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        size_of_val(&*self.0) as u64
    }
}

#[test]
fn all_of_its_keys_pass_and_few_others() {
    let keys = Vec::from_iter((0..20_000u32).map(|number| KeyHash::of(&number.to_be_bytes())));
    let (own, others) = keys.split_at(10_000);
    let filter = Filter::of(own);
    assert!(own.iter().all(|key| filter.may_hold(*key)));
    assert!(others.iter().filter(|key| filter.may_hold(**key)).count() < 150);
}
