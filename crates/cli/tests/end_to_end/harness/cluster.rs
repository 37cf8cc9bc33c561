//! A running cluster that is one test's alone.

use std::ops::Deref;
use std::time::Duration;

use serde_json::json;
use trellis_demo::{ClusterConfig, LocalCluster, Manifest};

use super::{BINARY, List, Reply, Seat, concurrently, eventually, get, new_id, post, when};

/// From this age of a cut, a request that cannot be served must be refused rather than left in doubt.
const CUT_IS_KNOWN: Duration = Duration::from_secs(3);
const LOG_LINES: usize = 25;

pub struct Cluster {
    seat: Seat,
    /// Unless it has changed by the end, the cluster may serve another test.
    as_lent: Option<Manifest>,
}

impl Cluster {
    /// Five regions of one node, all in touch with each other. Earlier tests may have used it.
    pub fn healthy() -> Self {
        let mut seat = Seat::take();
        let cluster = seat.cluster.get_or_insert_with(|| LocalCluster::launch(Self::config()).unwrap());
        let cluster = Self { as_lent: Some(cluster.manifest()), seat };
        cluster.heal();
        cluster
    }

    pub fn with_nodes_per_region(nodes_per_region: usize) -> Self {
        Self::of(ClusterConfig { nodes_per_region, ..Self::config() })
    }

    /// Launched, and with every node in touch with every region.
    pub fn of(config: ClusterConfig) -> Self {
        let cluster = Self::launch(config);
        cluster.heal();
        cluster
    }

    /// A new cluster, which no later test gets.
    pub fn launch(config: ClusterConfig) -> Self {
        let mut seat = Seat::empty();
        seat.cluster = Some(LocalCluster::launch(config).unwrap());
        Self { seat, as_lent: None }
    }

    /// The same, with no node started.
    pub fn prepare(config: ClusterConfig) -> Self {
        let mut seat = Seat::empty();
        seat.cluster = Some(LocalCluster::prepare(config).unwrap());
        Self { seat, as_lent: None }
    }

    pub fn config() -> ClusterConfig {
        ClusterConfig::new(BINARY).with("shards", 32)
    }

    /// A list that nobody has touched.
    pub fn list(&self) -> List<'_> {
        List::new(self, format!("list-{}", new_id()))
    }

    pub fn url(&self, node: &str, path: &str) -> String {
        format!("http://{}{path}", self.node(node).unwrap().http)
    }

    pub fn grpc(&self, node: &str) -> String {
        self.node(node).unwrap().grpc.to_string()
    }

    pub fn running(&self) -> Vec<&str> {
        let names = self.nodes().iter().map(|node| node.name.as_str());
        names.filter(|name| self.pid(name).unwrap().is_some()).collect()
    }

    /// Puts these regions or nodes on one side, and the rest on the other.
    pub fn cut(&self, side: &[&str]) {
        self.network().partition(side).unwrap();
    }

    /// A node that is still opening its shards takes no word for them, so it is given until all count.
    pub fn rejoin_on_a_word(&self, node: &str) {
        let has = |reply: Reply, name: &str, test: fn(u64) -> bool| {
            let status: serde_json::Value = serde_json::from_str(&reply.text).unwrap_or_default();
            when(status[name].as_u64(), |count| count.is_some_and(test))
        };
        self.wait_until_takes_edits(node).unwrap();
        eventually("it asks for a word", || {
            has(get(&self.url(node, "/v1/status")), "awaiting_word", |it| it > 0)
        });
        eventually("it has rejoined", || {
            has(post(&self.url(node, "/v1/admin/vouch"), ""), "rejoining", |it| it == 0)
        });
    }

    pub fn cut_until_known(&self, side: &[&str]) {
        self.cut(side);
        std::thread::sleep(CUT_IS_KNOWN);
    }

    /// Ends all cuts. If no node is down, also waits until each hears from every region.
    pub fn heal(&self) {
        self.network().heal();
        let running = self.running();
        if running.len() >= self.founders().len() {
            let claim = json!({"item": "anything", "shopper": "anyone", "sync": "all"});
            concurrently(running, |node| self.list().decide(node, "claim", claim.clone()));
        }
    }

    /// SIGKILL if it is running, then a start on whatever disk it has.
    pub fn restart(&self, node: &str) {
        self.kill(node).unwrap();
        self.start(node).unwrap();
        self.wait_until_takes_edits(node).unwrap();
    }

    fn print_logs(&self) {
        for node in self.nodes() {
            let log = std::fs::read_to_string(&node.log).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("---- {}\n{}", node.name, lines[lines.len().saturating_sub(LOG_LINES)..].join("\n"));
        }
    }
}

impl Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        self.seat.cluster.as_ref().expect("it is there until the drop")
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let crashes: Vec<String> = self.crashed().into_iter().map(|(_, obituary)| obituary).collect();
        let failed = std::thread::panicking() || !crashes.is_empty();
        if failed {
            self.print_logs();
        }
        if failed || self.as_lent != Some(self.manifest()) {
            self.seat.cluster = None;
        }
        assert!(std::thread::panicking() || crashes.is_empty(), "nodes fell over: {crashes:?}");
    }
}
