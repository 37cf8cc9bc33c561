//! Whole meshes on a seeded network. Times here are simulated, so the tests may be strict about them.

mod bad_links;
mod clocks;
mod failures;
mod leading;
mod membership;
mod relays;
mod world;

const SEEDS: std::ops::Range<u64> = 0..20;
