//! Five regions on one machine.
//!
//! [`LocalCluster`] runs real `trellis serve` processes, and [`Network`] carries their traffic with
//! the delays, cuts, losses and narrow links of a wide-area network. Every fault comes from outside the
//! nodes, so what the demo, the benchmarks and the tests exercise is the program that ships.

mod cluster;
mod command;
mod network;

pub use cluster::{ClusterConfig, Guardian, LocalCluster, Manifest, ManifestNode, Node, Stray, Usage, cores};
pub use command::{DEFAULT_DIR, DemoArgs, demo};
pub use network::{Impairment, Network, NetworkConfig, REGIONS, RoundTrips, Traffic};
