//! The objects, seen only through the `Object` trait.

mod blind;
mod busy;
mod cases;
mod gaps;
mod histories;
mod hostile;
mod large;
mod laws;
mod long;
mod long_pasts;
mod long_promises;
mod names;
mod oracle;
mod replays;
mod replica;
mod specification;
mod stale;
mod verdicts;
mod world;
