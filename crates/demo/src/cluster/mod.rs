//! A cluster of real `trellis serve` processes on loopback, joined by a [`Network`].
//!
//! Everything is in one folder:
//!
//! ```text
//! west-1/              a node's data, and nothing else
//! config/west-1.toml   written anew at each launch
//! logs/west-1.log      its output, over all its lives
//! saved/LABEL/west-1/  a disk that was copied aside
//! certs/               if it is secured
//! secret  lock
//! ```

mod config;
pub mod cores;
mod disks;
mod guardian;
mod manifest;
mod members;
mod ports;
mod process;
mod security;
mod strays;

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use tempfile::TempDir;
use trellis_security::{Access, Http};

use crate::Network;
pub use config::ClusterConfig;
pub use guardian::Guardian;
pub use manifest::{Manifest, ManifestNode};
use ports::Ports;
use process::Process;
pub use process::Usage;
pub use strays::Stray;

/// How long a node gets to stop by itself before it is killed.
const STOP_GRACE: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// What stays the same through all of a node's lives.
#[derive(Clone, Debug)]
pub struct Node {
    pub name: String,
    pub region: String,
    pub http: SocketAddr,
    pub grpc: SocketAddr,
    pub peer: SocketAddr,
    pub data: PathBuf,
    pub config: PathBuf,
    pub log: PathBuf,
}

impl Node {
    fn last_log_line(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        String::from_utf8_lossy(&log).trim_end().lines().next_back().unwrap_or("it wrote nothing").to_owned()
    }
}

/// Its methods block, take `&self`, and may be called from many threads. Dropping it kills the nodes.
pub struct LocalCluster {
    // Fields are dropped in this order: the nodes go before their network, ports and folder.
    processes: Vec<Mutex<Process>>,
    guardian: Guardian,
    network: Network,
    nodes: Vec<Node>,
    config: ClusterConfig,
    access: Access,
    dir: PathBuf,
    spare_address: SocketAddr,
    _ports: Ports,
    further_ports: Mutex<Vec<Ports>>,
    _lock: File,
    _temporary: Option<TempDir>,
}

impl LocalCluster {
    /// Starts every node, and waits until all take edits and claims.
    pub fn launch(config: ClusterConfig) -> Result<Self> {
        let cluster = Self::prepare(config)?;
        cluster.start_all()?;
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    /// Writes the configs and starts the network, but no node. Data already in the folder is kept.
    pub fn prepare(config: ClusterConfig) -> Result<Self> {
        Self::prepare_with(config, |_| Ok(()))
    }

    fn prepare_with(
        mut config: ClusterConfig,
        fill: impl FnOnce(&Path) -> std::io::Result<()>,
    ) -> Result<Self> {
        config.validate()?;
        let (dir, temporary) = match &config.dir {
            Some(dir) => (std::path::absolute(dir)?, None),
            None => TempDir::with_prefix("trellis-").map(|dir| (dir.path().to_owned(), Some(dir)))?,
        };
        let lock = lock_folder(&dir)?;
        fill(&dir)?;
        let count = 3 * config.regions.len() * (config.nodes_per_region + config.spares_per_region) + 2;
        let ports =
            config.first_port.map_or_else(|| Ports::free(count), |first| Ports::from(first, count))?;
        let nodes = config.nodes(&dir, &ports);
        let network = config.start_network(ports.address(count - 2), &nodes)?;
        let access = security::prepare(&dir, &nodes, config.secured)?;
        let spare_address = ports.address(count - 1);
        if config.takes_orders {
            config.settings.insert("demo_control".into(), spare_address.to_string().into());
        }
        config.write_files(&dir, &nodes, network.address())?;
        Ok(Self {
            processes: nodes.iter().map(|_| Mutex::default()).collect(),
            guardian: Guardian::spawn()?,
            network,
            nodes,
            config,
            access,
            dir,
            spare_address,
            _ports: ports,
            further_ports: Mutex::default(),
            _lock: lock,
            _temporary: temporary,
        })
    }

    /// Whether some process, perhaps another, has a cluster in this folder.
    pub fn is_running_in(dir: &Path) -> bool {
        File::open(dir.join("lock")).is_ok_and(|lock| lock.try_lock_shared().is_err())
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// What a client needs to do anything at these nodes.
    pub fn access(&self) -> &Access {
        &self.access
    }

    /// Cuts, bandwidth caps and byte counts.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The founders and then the spares, each region by region, named `west-1`, `west-2` and so on.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn node(&self, name: &str) -> Result<&Node> {
        Ok(&self.nodes[self.index(name)?])
    }

    /// An address that is set aside with the cluster's own, for whoever runs it.
    pub fn spare_address(&self) -> SocketAddr {
        self.spare_address
    }

    /// From its next start on, the node runs only on these cores.
    pub fn confine(&self, name: &str, cores: Vec<usize>) -> Result<()> {
        self.process(name)?.cores = Some(cores);
        Ok(())
    }

    /// Starts a node on whatever is in its folder, unless it is running. Does not wait for it.
    pub fn start(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        let mut process = self.process(name)?;
        if process.pid().is_some() {
            return Ok(());
        }
        // Its last life may have ended in some other way than by `kill`.
        self.network.drop_held_from(name);
        let command = self.serve_command(node)?;
        process.spawn(command).with_context(|| format!("cannot run {}", self.config.binary.display()))
    }

    fn serve_command(&self, node: &Node) -> Result<Command> {
        let log = File::options().create(true).append(true).open(&node.log)?;
        let mut command = Command::new(&self.config.binary);
        command.arg("serve").arg("--config").arg(&node.config).envs(self.config.env.iter().cloned());
        command.stdin(std::process::Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.guardian.adopt(&mut command);
        Ok(command)
    }

    /// Starts the founders, and founds the cluster if none of them has any data.
    pub fn start_all(&self) -> Result<()> {
        let is_new = self.founders().iter().all(|node| !node.data.join("store").exists());
        self.founders().iter().try_for_each(|node| self.start(&node.name))?;
        if is_new { self.init() } else { Ok(()) }
    }

    /// SIGKILL. Returns once the process is gone. What it had sent into a cut never arrives.
    pub fn kill(&self, name: &str) -> Result<()> {
        self.process(name)?.kill();
        self.network.drop_held_from(name);
        Ok(())
    }

    /// SIGKILL to all at the same moment.
    pub fn kill_all(&self) {
        self.processes().for_each(|mut process| process.signal(Signal::KILL));
        self.processes().for_each(|mut process| process.kill());
        self.nodes.iter().for_each(|node| self.network.drop_held_from(&node.name));
    }

    /// SIGTERM, and SIGKILL if that is not enough. Returns once the process is gone.
    pub fn stop(&self, name: &str) -> Result<()> {
        let mut process = self.process(name)?;
        process.ask_to_stop();
        process.kill_at(Instant::now() + STOP_GRACE);
        Ok(())
    }

    pub fn stop_all(&self) {
        self.processes().for_each(|mut process| process.ask_to_stop());
        let deadline = Instant::now() + STOP_GRACE;
        self.processes().for_each(|mut process| process.kill_at(deadline));
    }

    /// Returns once the node is frozen. Its sockets stay open, so its peers hear only silence.
    pub fn pause(&self, name: &str) -> Result<()> {
        Ok(self.process(name)?.freeze()?)
    }

    pub fn resume(&self, name: &str) -> Result<()> {
        self.process(name)?.signal(Signal::CONT);
        Ok(())
    }

    /// `None` while the node is down.
    pub fn pid(&self, name: &str) -> Result<Option<u32>> {
        Ok(self.process(name)?.pid())
    }

    /// The nodes that are down though nobody here ended them, each with a line that says why.
    pub fn crashed(&self) -> Vec<(&Node, String)> {
        let crashes = self.nodes.iter().zip(self.processes());
        crashes.filter_map(|(node, mut process)| Some((node, obituary(node, process.crash()?)))).collect()
    }

    pub fn usage(&self, name: &str) -> Result<Usage> {
        Ok(self.process(name)?.usage())
    }

    /// Summed over all nodes.
    pub fn total_usage(&self) -> Usage {
        self.processes().map(|mut process| process.usage()).fold(Usage::default(), |sum, usage| Usage {
            cpu: sum.cpu + usage.cpu,
            rss_bytes: sum.rss_bytes + usage.rss_bytes,
        })
    }

    /// Waits until every node that was started takes edits and claims.
    pub fn wait_until_ready(&self) -> Result<()> {
        let deadline = Instant::now() + self.config.ready_timeout;
        // Edits first, so that a node that fails to start is named, not those that wait for it.
        for path in ["/readyz", "/readyz/ordered"] {
            for node in &self.nodes {
                let meant_to_run = self.process(&node.name)?.is_meant_to_run();
                if meant_to_run {
                    self.await_probe(node, path, deadline)?;
                }
            }
        }
        Ok(())
    }

    /// Waits until a node answers at all.
    pub fn wait_until_live(&self, name: &str) -> Result<()> {
        self.wait_for(name, "/livez", self.config.ready_timeout)
    }

    /// Waits until a node takes edits, which it also does when it is cut off.
    pub fn wait_until_takes_edits(&self, name: &str) -> Result<()> {
        self.wait_for(name, "/readyz", self.config.ready_timeout)
    }

    pub fn wait_until_takes_claims(&self, name: &str) -> Result<()> {
        self.wait_for(name, "/readyz/ordered", self.config.ready_timeout)
    }

    /// Waits until a `GET` of this path succeeds. Fails at once if the node ends.
    pub fn wait_for(&self, name: &str, path: &str, timeout: Duration) -> Result<()> {
        self.await_probe(self.node(name)?, path, Instant::now() + timeout)
    }

    pub fn manifest(&self) -> Manifest {
        let describe = |(node, mut process): (&Node, MutexGuard<Process>)| ManifestNode {
            name: node.name.clone(),
            region: node.region.clone(),
            pid: process.pid(),
            http: node.http,
            grpc: node.grpc,
            data: node.data.clone(),
            log: node.log.clone(),
        };
        Manifest { nodes: self.nodes.iter().zip(self.processes()).map(describe).collect(), control: None }
    }

    fn await_probe(&self, node: &Node, path: &str, deadline: Instant) -> Result<()> {
        let client = Http::new(&self.access, PROBE_TIMEOUT)?;
        let address = node.http.to_string();
        while !client.get(&address, path).call().is_ok_and(has_passed) {
            if self.pid(&node.name)?.is_none() {
                match self.process(&node.name)?.crash() {
                    Some(status) => bail!(obituary(node, status)),
                    None => bail!("{} is not running", node.name),
                }
            }
            ensure!(
                Instant::now() < deadline,
                "{} did not pass {path} in time; the last line of {} is: {}",
                node.name,
                node.log.display(),
                node.last_log_line()
            );
            std::thread::sleep(PROBE_INTERVAL);
        }
        Ok(())
    }

    fn index(&self, name: &str) -> Result<usize> {
        let index = self.nodes.iter().position(|node| node.name == name);
        index
            .with_context(|| format!("no node is called {name}; their names are like {}", self.nodes[0].name))
    }

    fn process(&self, name: &str) -> Result<MutexGuard<'_, Process>> {
        Ok(lock(&self.processes[self.index(name)?]))
    }

    fn processes(&self) -> impl Iterator<Item = MutexGuard<'_, Process>> {
        self.processes.iter().map(lock)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_all();
    }
}

fn lock(process: &Mutex<Process>) -> MutexGuard<'_, Process> {
    process.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// `/livez` succeeds all through a start too, but says so.
fn has_passed(answer: ureq::http::Response<ureq::Body>) -> bool {
    answer.status().is_success() && answer.into_body().read_to_vec().is_ok_and(|text| text != b"starting\n")
}

fn obituary(node: &Node, status: ExitStatus) -> String {
    format!(
        "{} ended ({status}); the last line of {} is: {}",
        node.name,
        node.log.display(),
        node.last_log_line()
    )
}

fn lock_folder(dir: &Path) -> Result<File> {
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let lock =
        File::create(dir.join("lock")).with_context(|| format!("cannot write in {}", dir.display()))?;
    ensure!(lock.try_lock().is_ok(), "a cluster is already running in {}; stop it first", dir.display());
    Ok(lock)
}
