//! Growing and shrinking a local cluster, by the same requests that an operator's commands make.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use trellis_security::Http;

use super::{LocalCluster, Node, PROBE_INTERVAL, PROBE_TIMEOUT, STOP_GRACE};

impl LocalCluster {
    /// The nodes that [`Self::start_all`] starts.
    pub fn founders(&self) -> &[Node] {
        &self.nodes[..self.config.regions.len() * self.config.nodes_per_region]
    }

    /// The nodes that join the cluster when they are first started.
    pub fn spares(&self) -> &[Node] {
        &self.nodes[self.founders().len()..]
    }

    /// Founds the cluster, once its founders answer.
    pub fn init(&self) -> Result<()> {
        self.founders().iter().try_for_each(|node| self.wait_until_live(&node.name))?;
        let client = Http::new(&self.access, self.config.ready_timeout.max(2 * STOP_GRACE))?;
        let (first, deadline) = (self.nodes[0].http.to_string(), Instant::now() + self.config.ready_timeout);
        loop {
            match Http::body(client.post(&first, "/v1/admin/init").send_empty()?) {
                // On a busy machine, some may be slow to answer.
                Err(refused) if refused.status.is_server_error() && Instant::now() < deadline => {}
                // An earlier run may have founded it, and have been stopped before any node had data.
                Err(_) if self.members_view().is_some() => return Ok(()),
                answer => return answer.map(drop).context("cannot found the cluster"),
            }
        }
    }

    /// Starts a spare, and waits until it is a member. Its shards follow.
    pub fn join(&self, name: &str) -> Result<()> {
        self.start(name)?;
        self.wait_until_takes_edits(name)
    }

    /// Has the cluster let a node go, and leaves its process alone. Its shards follow.
    pub fn remove(&self, name: &str) -> Result<()> {
        let (asked, _) = self.members_view().context("no member answers")?;
        let request =
            Http::new(&self.access, 2 * STOP_GRACE)?.post(&asked.http.to_string(), "/v1/admin/members");
        let answer = request.send_json(json!({"remove": {"name": name}}))?;
        Http::body(answer).map(drop).with_context(|| format!("cannot remove {name}"))
    }

    /// The latest answer to `GET /v1/cluster` among the running nodes, and whose it is.
    pub fn members_view(&self) -> Option<(&Node, Value)> {
        let client = Http::new(&self.access, PROBE_TIMEOUT).ok()?;
        let view = |node: &Node| -> Option<Value> {
            self.pid(&node.name).ok()??;
            client
                .get(&node.http.to_string(), "/v1/cluster")
                .call()
                .ok()
                .map(Http::body)?
                .ok()?
                .read_json()
                .ok()
        };
        let views = self.nodes.iter().rev().filter_map(|node| Some((node, view(node)?)));
        views.max_by_key(|(_, view)| view["epoch"].as_u64())
    }

    /// Waits until every shard is where it ought to be, and returns the view that says so.
    pub fn wait_until_at_rest(&self) -> Result<Value> {
        let (mut epoch, mut moved) = (Value::Null, Instant::now());
        loop {
            let (_, view) = self.members_view().context("no member answers")?;
            if view["at_rest"] == true {
                return Ok(view);
            }
            if view["epoch"] != epoch {
                (epoch, moved) = (view["epoch"].clone(), Instant::now());
            }
            ensure!(
                moved.elapsed() < self.config.ready_timeout,
                "the shards have stopped short of their places: {view}"
            );
            std::thread::sleep(10 * PROBE_INTERVAL);
        }
    }
}
