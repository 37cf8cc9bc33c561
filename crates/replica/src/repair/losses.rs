//! Edits that rot has taken before any other replica had them.
//!
//! The shard's `have` goes on counting such an edit. An object that has [retired](crate::object::retired) origins
//! takes whatever `have` counts for retired, so it would serve the edit's session as if nothing were missing.
//! So the replica that ends a repair without those edits lists them, and tells its peers before it tells its `have`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Origin};
use xxhash_rust::xxh3::xxh3_64;

use crate::wire;

/// Beyond this the oldest are forgotten, since each checkpoint of the shard holds them all.
const MOST: usize = 512;

/// One object lacks whatever edits it had among these dots of one origin, and so does every copy of it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    found_at_millis: u64,
    #[serde(with = "postcard::fixint::le")]
    name: u64,
    origin: Origin,
    after: u64,
    through: u64,
}

impl Loss {
    pub fn new(found_at_millis: u64, key: &Key, after: u64, last: Dot) -> Self {
        let name = xxh3_64(key.as_bytes());
        Self { found_at_millis, name, origin: last.origin, after, through: last.number }
    }
}

/// Replicas that have been told the same losses keep the same ones, in whatever order they were told.
#[derive(Default)]
pub struct Losses {
    newest: BTreeSet<Loss>,
    digest: u64,
}

impl Losses {
    pub fn learn(&mut self, losses: impl IntoIterator<Item = Loss>) {
        let mut losses = losses.into_iter().peekable();
        if losses.peek().is_some() {
            self.newest.extend(losses);
            while self.newest.len() > MOST {
                self.newest.pop_first();
            }
            self.digest = xxh3_64(&wire::encode(&self.newest));
        }
    }

    pub fn includes(&self, key: &Key, dot: Dot) -> bool {
        let spans = |it: &&Loss| it.origin == dot.origin && it.after < dot.number && dot.number <= it.through;
        self.newest.iter().filter(spans).any(|it| it.name == xxh3_64(key.as_bytes()))
    }

    /// Zero while there are none.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn to_vec(&self) -> Vec<Loss> {
        self.newest.iter().cloned().collect()
    }
}

#[test]
fn replicas_keep_the_same_newest_losses() {
    let (key, other) = (Key::from_bytes(b"la").unwrap(), Key::from_bytes(b"lb").unwrap());
    let dot = |number| Dot { origin: Origin(1), number };
    let all = (0..=MOST as u64).map(|n| Loss::new(n, &key, n, dot(n + 1)));
    let (mut rising, mut falling) = (Losses::default(), Losses::default());
    rising.learn(all.clone());
    all.rev().for_each(|loss| falling.learn([loss]));
    assert_eq!(rising.digest(), falling.digest());
    assert!(!rising.includes(&key, dot(1)) && rising.includes(&key, dot(2)));
    assert!(!rising.includes(&other, dot(2)) && !rising.includes(&key, dot(MOST as u64 + 2)));
}
