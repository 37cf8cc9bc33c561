//! No fuzzer guesses a checksum, so it would never reach the code behind one. This takes the place of the hash
//! library, and once [`go_blind`] is called every checksum is the same. The code under test needs no switch.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_BLIND: AtomicBool = AtomicBool::new(false);

pub fn go_blind() {
    IS_BLIND.store(true, Relaxed);
}

pub mod xxh3 {
    use super::*;

    pub fn xxh3_64(bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, 0)
    }

    pub fn xxh3_64_with_seed(bytes: &[u8], seed: u64) -> u64 {
        if IS_BLIND.load(Relaxed) { u64::MAX } else { twox_hash::XxHash3_64::oneshot_with_seed(seed, bytes) }
    }
}
