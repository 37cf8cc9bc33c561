//! What tells one edit from another, whichever replicas take copies of it.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// An edit's place among its writer's edits to one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Numbered {
    /// A hash of the writer's name.
    #[serde(with = "postcard::fixint::le")]
    pub writer: u64,
    /// From 1.
    pub number: u64,
}

impl Numbered {
    pub fn new(writer: &str, number: u64) -> Self {
        Self { writer: xxh3_64(writer.as_bytes()), number }
    }
}
