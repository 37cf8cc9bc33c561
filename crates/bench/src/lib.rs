//! `trellis bench`: a scenario's load, sent through the real client, with every answer checked.
//!
//! A run loads the lists (`load`), sends traffic on a schedule that never waits for answers (`traffic`) while
//! `faults` strike, the scenario's own `cast` of shoppers acts, and `probe`, `meter` and `gauges` look on. Then it
//! compares all replicas (`converge`). What each list should hold is kept in a `ledger`.
//!
//! Everything about a household follows from the seed (`population`), and one thread of one process speaks for
//! all its members in a region (`plan`). So generators on many machines need share nothing but a start time.

// The standard macros panic in a closed pipe.
#[macro_use(eprintln, println)]
extern crate anstream;

mod aging;
mod args;
mod cast;
mod converge;
mod faults;
mod feed;
mod gauges;
mod history;
mod launch;
mod ledger;
mod load;
mod meter;
mod names;
mod nodes;
mod plan;
mod population;
mod prefetch;
mod probe;
mod report;
mod run;
mod scenario;
mod scene;
mod seats;
mod threads;
mod traffic;
mod wires;

pub use args::Args;
pub use run::run;
pub use wires::{Protocol, Wires};
