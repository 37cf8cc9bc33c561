//! The shape of a local cluster, and the files that tell its nodes about it.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use toml::{Table, Value};

use super::ports::Ports;
use super::{Node, security};
use crate::{Network, NetworkConfig, REGIONS};

const MOST_NODES_PER_REGION: usize = 200;

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The `trellis` binary.
    pub binary: PathBuf,
    /// `None` is a temporary folder that goes when the cluster does.
    pub dir: Option<PathBuf>,
    pub regions: Vec<String>,
    pub nodes_per_region: usize,
    /// Further nodes, which are set up to join but not started.
    pub spares_per_region: usize,
    /// Puts each region's spares at a site of their own, this much farther from every other node, there and back.
    /// To the network that site is a region named `REGION-new`.
    pub spares_farther: Option<Duration>,
    /// Three ports for each node from here up, and two more. `None` finds free ones.
    pub first_port: Option<u16>,
    /// Goes into each node's config file, over anything that would be there otherwise.
    pub settings: Table,
    /// Added to each node's environment.
    pub env: Vec<(String, String)>,
    // Off, as TLS is in a node. The scenarios and the tests of security turn it on. It gains no speed: see
    // `tls` in the node's `Config` for its cost, and journal/security.md.
    /// TLS everywhere, and credentials. `LocalCluster::access` is then an admin's.
    pub secured: bool,
    // Sets the nodes' `demo_control`; there is nothing to measure. Off, since only `trellis demo` listens there, and
    // it turns this on. No journal entry covers it.
    /// Whether orders are taken at the cluster's spare address, so that the console may offer them.
    pub takes_orders: bool,
    pub network: NetworkConfig,
    /// The longest that any `wait_until_…` waits.
    pub ready_timeout: Duration,
}

impl ClusterConfig {
    /// Five regions of one node with two threads, in a temporary folder and on free ports.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        let config = Self {
            binary: binary.into(),
            dir: None,
            regions: REGIONS.map(String::from).into(),
            nodes_per_region: 1,
            spares_per_region: 0,
            spares_farther: None,
            first_port: None,
            settings: Table::new(),
            env: Vec::new(),
            secured: false,
            takes_orders: false,
            network: NetworkConfig::default(),
            ready_timeout: Duration::from_secs(120),
        };
        config.with("threads", 2)
    }

    /// Sets one key of each node's config file, such as `threads`, `memory_mib` or `shards`.
    pub fn with(mut self, key: &str, value: impl Into<Value>) -> Self {
        self.settings.insert(key.to_owned(), value.into());
        self
    }

    pub(super) fn validate(&self) -> Result<()> {
        ensure!(!self.regions.is_empty(), "a cluster needs at least one region");
        ensure!(
            (1..=MOST_NODES_PER_REGION).contains(&self.nodes_per_region),
            "a region has 1 to {MOST_NODES_PER_REGION} nodes, not {}",
            self.nodes_per_region
        );
        Ok(())
    }

    pub(super) fn nodes(&self, dir: &Path, ports: &Ports) -> Vec<Node> {
        let (founders, all) = (self.nodes_per_region, self.nodes_per_region + self.spares_per_region);
        let places = [1..=founders, founders + 1..=all].into_iter().flat_map(|numbers| {
            self.regions.iter().flat_map(move |region| numbers.clone().map(move |number| (region, number)))
        });
        let node = |(index, (region, number)): (usize, (&String, usize))| {
            let name = format!("{region}-{number}");
            Node {
                region: region.clone(),
                http: ports.address(3 * index),
                grpc: ports.address(3 * index + 1),
                peer: ports.address(3 * index + 2),
                data: dir.join(&name),
                config: dir.join(format!("config/{name}.toml")),
                log: dir.join(format!("logs/{name}.log")),
                name,
            }
        };
        places.enumerate().map(node).collect()
    }

    /// Starts the network, with every node at its site.
    pub(super) fn start_network(&self, listen: SocketAddr, nodes: &[Node]) -> Result<Network> {
        let (mut config, new_site) = (self.network.clone(), |region: &str| format!("{region}-new"));
        if let Some(farther) = self.spares_farther {
            for (one, other) in
                self.regions.iter().flat_map(|one| self.regions.iter().map(move |it| (one, it)))
            {
                let trip = self.network.round_trips.between(one, other) + farther;
                let trips = config.round_trips.with(&new_site(one), other, trip);
                config.round_trips = trips.with(&new_site(one), &new_site(other), trip);
            }
        }
        let network = Network::start(listen, config)?;
        for (index, node) in nodes.iter().enumerate() {
            let is_away =
                self.spares_farther.is_some() && index >= self.regions.len() * self.nodes_per_region;
            let site = if is_away { new_site(&node.region) } else { node.region.clone() };
            network.register(&node.name, &site, node.peer);
        }
        Ok(network)
    }

    pub(super) fn write_files(&self, dir: &Path, nodes: &[Node], proxy: SocketAddr) -> Result<()> {
        fs::create_dir_all(dir.join("config"))?;
        fs::create_dir_all(dir.join("logs"))?;
        let founders = &nodes[..self.regions.len() * self.nodes_per_region];
        nodes.iter().try_for_each(|node| self.write_file(dir, node, founders, proxy))
    }

    pub(super) fn write_file(
        &self,
        dir: &Path,
        node: &Node,
        founders: &[Node],
        proxy: SocketAddr,
    ) -> Result<()> {
        let mut own = table([
            ("name", node.name.clone()),
            ("data", node.data.display().to_string()),
            ("cluster", "demo".to_owned()),
            ("secret_file", dir.join("secret").display().to_string()),
            ("peer_proxy", proxy.to_string()),
        ]);
        if self.secured {
            own.insert("tls".into(), security::table(dir, node).into());
        }
        own.extend(self.settings.clone());
        let mut last = Table::new();
        if founders.iter().any(|founder| founder.name == node.name) {
            let members =
                founders.iter().map(|founder| member(if founder.name == node.name { node } else { founder }));
            last.insert("members".into(), Vec::from_iter(members).into());
        } else {
            own.extend(joining(node, founders));
        }
        Ok(fs::write(&node.config, format!("{}\n{}", toml::to_string(&own)?, toml::to_string(&last)?))?)
    }
}

fn joining(node: &Node, founders: &[Node]) -> Table {
    let mut listen = member(node);
    listen.retain(|key, _| ["http", "grpc", "peer"].contains(&key));
    let join: Vec<String> = founders.iter().map(|founder| founder.http.to_string()).collect();
    let entries = [("region", node.region.clone().into()), ("join", join.into()), ("listen", listen.into())];
    entries.into_iter().map(|(key, value): (_, Value)| (key.to_owned(), value)).collect()
}

fn member(node: &Node) -> Table {
    table([
        ("name", node.name.clone()),
        ("region", node.region.clone()),
        ("http", node.http.to_string()),
        ("grpc", node.grpc.to_string()),
        ("peer", node.peer.to_string()),
    ])
}

fn table<const N: usize>(entries: [(&str, String); N]) -> Table {
    entries.into_iter().map(|(key, value)| (key.to_owned(), value.into())).collect()
}
