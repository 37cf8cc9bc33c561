//! `trellis bench`: a scenario's load, sent through the real client, with every answer checked.
//!
//! A run loads the lists (`load`), sends traffic on a schedule that never waits for answers (`traffic`) while
//! `faults` strike and `probe` and `meter` look on, and then compares all replicas (`converge`). What each list
//! should hold is kept in a `ledger`.
//!
//! Everything about a household follows from the seed (`population`), and one thread of one process speaks for
//! all its members in a region (`plan`). So generators on many machines need share nothing but a start time.

mod args;
mod converge;
mod faults;
mod history;
mod ledger;
mod load;
mod meter;
mod names;
mod plan;
mod population;
mod probe;
mod report;
mod run;
mod scenario;
mod traffic;

pub use args::Args;
pub use run::run;
