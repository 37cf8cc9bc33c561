//! A deterministic simulator: whole clusters on one thread, with every chance drawn from one seed.
//!
//! The protocol, the mesh, the log, the object store and the cluster map are the real ones. The network, the
//! disks, the clocks and the shell around them are simulated (`world`).
//! A seed picks a cluster and some kinds of fault (`shape`), and `run` takes it through a storm
//! (`storm`) with shoppers at work (`clients`), then heals it and demands that all is well.
//! [`tell`] runs a written story in the same world.
//!
//! Left out: threads, sockets, and passing requests on between nodes.

mod agenda;
mod clients;
mod demands;
mod dice;
mod failure;
mod feature;
mod intercept;
mod lies;
mod run;
mod shape;
mod storm;
mod story;
mod sweep;
mod trace;
mod world;

pub use failure::Failure;
pub use feature::Feature;
pub use lies::{lie, lie_in_a_storm};
pub use run::{Run, run};
pub use story::{tell, tell_times};
pub use sweep::{Sweep, sweep};
pub use trace::{Counts, Detail};
