//! The objects, seen only through the `Object` trait.

mod anything;
mod awaited;
mod carried;
mod displaced;
mod hostile;
mod import_decreases;
mod import_search;
mod imports;
mod limits;
mod matching;
mod oracle;
mod outboxes;
mod promises;
mod replica;
mod resends;
mod rules;
mod search;
mod seen;
mod shapes;
mod stories;
mod sums;
mod tokens;
mod verdicts;
mod work;
mod world;
mod writers;
