//! The network between regions, as one HTTP `CONNECT` proxy.
//!
//! A node dials every peer through the proxy and names itself in a `From` header, so the proxy knows
//! both ends of each connection. The `door` reads that request and hands the socket to a `carrier`
//! thread. All connections between two regions share a carrier, so a `link`'s bandwidth is divided
//! without locks. Each direction of a connection is a `pipe` that holds bytes until they are due.
//!
//! Cuts and caps are what an application sees of TCP: stalls and back-pressure. A healed connection
//! resumes after one crossing. An `impairment` loses, repeats and reorders the nodes' `packets`.

mod alarm;
mod carrier;
mod conditions;
mod connection;
mod directory;
mod door;
mod impairment;
mod link;
mod packets;
mod pipe;
mod round_trips;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use carrier::Carrier;
use conditions::{Conditions, Cut, Group};
use directory::Directory;
use door::Door;
pub use impairment::Impairment;
pub use round_trips::{REGIONS, RoundTrips};

#[derive(Clone, Debug)]
pub struct NetworkConfig {
    pub round_trips: RoundTrips,
    /// The cap on each direction between two regions, in Mbit/s.
    pub bandwidth_mbit: Option<f64>,
    /// The most bytes in flight in one direction of one connection.
    pub window: usize,
    /// Threads that carry bytes. More than one for each pair of regions would stand idle.
    pub threads: usize,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            round_trips: RoundTrips::five_regions(),
            bandwidth_mbit: None,
            window: 64 << 20,
            threads: (cores / 6).clamp(1, 15),
        }
    }
}

/// The bytes that the nodes of one region have sent to those of another, or of the same one.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Traffic {
    pub from: String,
    pub to: String,
    pub bytes: u64,
}

/// A running proxy. Dropping it closes every connection.
///
/// Wherever a method takes names, each may be a region's or a node's. A change is in force by the
/// time that its method returns.
pub struct Network {
    door: Door,
    directory: Arc<Directory>,
    carriers: Arc<[Carrier]>,
    conditions: Mutex<Conditions>,
    round_trips: RoundTrips,
}

impl Network {
    pub fn start(listen: SocketAddr, config: NetworkConfig) -> Result<Self> {
        allow_many_sockets();
        let carriers = (0..config.threads.max(1)).map(|_| Carrier::spawn(config.window));
        let carriers: Arc<[Carrier]> = carriers.collect::<std::io::Result<_>>()?;
        let directory = Arc::new(Directory::new(config.round_trips.clone()));
        let door = Door::open(listen, directory.clone(), carriers.clone())?;
        let network =
            Self { door, directory, carriers, conditions: Mutex::default(), round_trips: config.round_trips };
        network.set_bandwidth(config.bandwidth_mbit)?;
        Ok(network)
    }

    /// What a node's `peer_proxy` should be.
    pub fn address(&self) -> SocketAddr {
        self.door.address()
    }

    /// Admits a node. The proxy connects only nodes that it knows.
    pub fn register(&self, node: &str, region: &str, peer_address: SocketAddr) {
        self.directory.register(node, region, peer_address);
    }

    pub fn round_trip(&self, region: &str, other: &str) -> Duration {
        self.round_trips.between(region, other)
    }

    /// Puts `side` on one side of a cut and everyone else on the other, in place of earlier cuts.
    pub fn partition(&self, side: &[impl AsRef<str>]) -> Result<()> {
        let side = self.group(side)?;
        self.change(|conditions| conditions.cuts = Cut::both_ways(side.complement(), side).into());
        Ok(())
    }

    /// Holds what `side` sends to everyone else, in place of earlier cuts. `side` still hears them.
    pub fn partition_one_way(&self, side: &[impl AsRef<str>]) -> Result<()> {
        let side = self.group(side)?;
        self.change(|conditions| conditions.cuts = vec![Cut { to: side.complement(), from: side }]);
        Ok(())
    }

    /// Cuts `side` off from everyone else, on top of earlier cuts.
    pub fn isolate(&self, side: &[impl AsRef<str>]) -> Result<()> {
        let side = self.group(side)?;
        self.change(|conditions| conditions.cuts.extend(Cut::both_ways(side.complement(), side)));
        Ok(())
    }

    /// Cuts only the links between two groups, on top of earlier cuts.
    pub fn cut(&self, these: &[impl AsRef<str>], those: &[impl AsRef<str>]) -> Result<()> {
        let cuts = Cut::both_ways(self.group(these)?, self.group(those)?);
        self.change(|conditions| conditions.cuts.extend(cuts));
        Ok(())
    }

    /// Holds what `from` sends to `to`, on top of earlier cuts. Open connections still carry bytes
    /// the other way; new ones hang, whoever dials, since a handshake needs both directions.
    pub fn cut_one_way(&self, from: &[impl AsRef<str>], to: &[impl AsRef<str>]) -> Result<()> {
        let cut = Cut { from: self.group(from)?, to: self.group(to)? };
        self.change(|conditions| conditions.cuts.push(cut));
        Ok(())
    }

    /// Ends every cut. Bandwidth caps and impairments stay.
    pub fn heal(&self) {
        self.change(|conditions| conditions.cuts.clear());
    }

    /// Drops what cuts are holding from a node that has died, and ends those connections there.
    /// Otherwise a heal would deliver edits that should have needed the node's disk to survive.
    pub fn drop_held_from(&self, node: &str) {
        for carrier in self.carriers.iter() {
            carrier.drop_held_from(node);
        }
    }

    /// Caps each direction between every two regions, in place of earlier caps. `None` lifts them.
    pub fn set_bandwidth(&self, mbit: Option<f64>) -> Result<()> {
        let cap = bytes_per_second(mbit)?;
        self.change(|conditions| conditions.caps.set_all(cap));
        Ok(())
    }

    /// Caps each direction between two regions.
    pub fn set_bandwidth_between(&self, region: &str, other: &str, mbit: Option<f64>) -> Result<()> {
        let cap = bytes_per_second(mbit)?;
        self.check_regions([region, other])?;
        self.change(|conditions| conditions.caps.set_between(region, other, cap));
        Ok(())
    }

    /// Impairs the links between every two regions, in place of earlier impairments.
    pub fn impair(&self, impairment: Impairment) -> Result<()> {
        impairment.validate()?;
        self.change(|conditions| conditions.impairments.set_all(impairment));
        Ok(())
    }

    /// Impairs the link between two regions.
    pub fn impair_between(&self, region: &str, other: &str, impairment: Impairment) -> Result<()> {
        impairment.validate()?;
        self.check_regions([region, other])?;
        self.change(|conditions| conditions.impairments.set_between(region, other, impairment));
        Ok(())
    }

    pub fn impairment_between(&self, region: &str, other: &str) -> Impairment {
        self.conditions.lock().expect("no change of conditions panics").impairments.between(region, other)
    }

    /// Bytes sent so far, for each ordered pair of regions.
    pub fn traffic(&self) -> Vec<Traffic> {
        self.directory.traffic()
    }

    /// Bytes sent so far from one region to another, over all pairs.
    pub fn wan_bytes(&self) -> u64 {
        self.traffic().iter().filter(|traffic| traffic.from != traffic.to).map(|traffic| traffic.bytes).sum()
    }

    fn check_regions(&self, names: [&str; 2]) -> Result<()> {
        let regions = self.directory.regions();
        for name in names {
            ensure!(
                regions.iter().any(|known| known == name),
                "no region is called {name}; the regions are {}",
                regions.join(", ")
            );
        }
        Ok(())
    }

    fn group(&self, names: &[impl AsRef<str>]) -> Result<Group> {
        for name in names.iter().map(AsRef::as_ref) {
            ensure!(
                self.directory.knows(name),
                "no region or node is called {name}; the regions are {}",
                self.directory.regions().join(", ")
            );
        }
        Ok(Group::of(names.iter().map(|name| name.as_ref().to_owned())))
    }

    fn change(&self, change: impl FnOnce(&mut Conditions)) {
        let mut conditions = self.conditions.lock().expect("no change of conditions panics");
        change(&mut conditions);
        let shared = Arc::new(conditions.clone());
        for carrier in self.carriers.iter() {
            carrier.impose(shared.clone());
        }
    }
}

fn bytes_per_second(mbit: Option<f64>) -> Result<Option<f64>> {
    ensure!(mbit.is_none_or(|mbit| mbit >= 0.001), "a bandwidth cap must be at least 0.001 Mbit/s");
    Ok(mbit.map(|mbit| mbit * 1e6 / 8.0))
}

/// Each connection takes two descriptors, and the usual soft limit is 1024.
fn allow_many_sockets() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Where this is refused, small clusters still fit, and the door reports it when one does not.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum });
}
