//! The old build, run on copies of the folders until it can take a backup of them.
//!
//! It replays the logs, spreads the edits that only one folder has, and decides the claims that exist only as holds.
//! The nodes listen on loopback, and have a secret of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpSocket;
use trellis_backup::Archive;
use trellis_demo::Guardian;
use trellis_security::{Access, Http};

use crate::folders::Folders;
use crate::proxy::{Proxy, Routes};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const BACKUP_INTERVAL: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const HTTP_TIMEOUT: Duration = Duration::from_secs(10);
/// The exit code of a backup that is usable, but not whole.
const NOT_WHOLE: i32 = 3;

pub struct OldCluster {
    nodes: Vec<Node>,
    missing_regions: BTreeSet<String>,
    program: PathBuf,
    work: PathBuf,
    http: Http,
    guardian: Guardian,
    proxy: Proxy,
    routes: Routes,
}

struct Node {
    name: String,
    region: String,
    folder: PathBuf,
    ports: Ports,
    log: PathBuf,
    process: Child,
}

struct Ports {
    http: SocketAddr,
    grpc: SocketAddr,
    peer: SocketAddr,
    /// Bound but not listening. The system gives their ports to nobody else, yet the node can listen on them.
    _reserved: [TcpSocket; 3],
}

/// Each is a count of shards.
#[derive(Deserialize)]
struct NodeStatus {
    forgetful: usize,
    refilling: usize,
    filling_new_seats: usize,
    damaged: usize,
}

#[derive(Deserialize)]
struct ClusterStatus {
    members: Vec<MemberStatus>,
}

#[derive(Deserialize)]
struct MemberStatus {
    peer: String,
}

impl OldCluster {
    pub fn start(program: &Path, folders: &Folders, work: &Path) -> Result<Self> {
        let map = folders.map();
        let ports = map.members.keys().map(|node| Ok((*node, Ports::reserve()?)));
        let mut ports: BTreeMap<_, _> = ports.collect::<Result<_>>()?;
        // The latest map comes last, so that it has the say about an address that has changed hands.
        let known = folders.iter().flat_map(|folder| &folder.map.members).chain(&map.members);
        let mut routes: Routes =
            known.filter_map(|(node, member)| Some((member.peer.clone(), ports.get(node)?.peer))).collect();
        routes.extend(ports.values().map(|it| (it.peer.to_string(), it.peer)));

        let mut members = Vec::from_iter(&map.members);
        members.sort_by_key(|(_, member)| map.regions.iter().position(|it| *it == member.region));
        let members = Vec::from_iter(members.into_iter().map(|(node, member)| {
            let Ports { http, grpc, peer, .. } = &ports[node];
            format!("--member={},{},{http},{grpc},{peer}", member.name, member.region)
        }));
        let secret = work.join("secret");
        fs::write(&secret, format!("{:032x}", rand::random::<u128>()))?;

        let mut cluster = Self {
            nodes: Vec::new(),
            missing_regions: folders.missing_members().map(|it| it.region.clone()).collect(),
            program: program.into(),
            work: work.into(),
            http: Http::new(&Access::default(), HTTP_TIMEOUT)?,
            guardian: Guardian::spawn()?,
            proxy: Proxy::start()?,
            routes,
        };
        let data_of = |node: u16| work.join(format!("node-{node}"));
        for (index, folder) in folders.iter().enumerate() {
            eprintln!("copying {} ({} of {})", folder.path.display(), index + 1, folders.iter().len());
            folder.copy_to(&data_of(folder.node))?;
        }
        let threads = (rayon::current_num_threads() / folders.iter().len()).clamp(1, 8);
        for folder in folders.iter() {
            let log = data_of(folder.node).with_extension("log");
            let mut serve = cluster.command("serve");
            serve.args(&members).arg("--data").arg(data_of(folder.node)).arg("--secret-file").arg(&secret);
            serve.args([
                format!("--cluster={}", folder.cluster),
                format!("--name={}", folder.name),
                format!("--shards={}", map.shards),
                format!("--threads={threads}"),
                format!("--peer-proxy={}", cluster.proxy.address),
                "--replace-after-s=0".into(),
            ]);
            let process = serve.stdout(Stdio::null()).stderr(File::create(&log)?).spawn();
            let process = process.with_context(|| format!("cannot run {}", program.display()))?;
            let ports = ports.remove(&folder.node).expect("each folder is of another member");
            let (name, region) = (folder.name.clone(), map.members[&folder.node].region.clone());
            cluster.nodes.push(Node { name, region, folder: folder.path.clone(), ports, log, process });
        }
        Ok(cluster)
    }

    /// The folders that may have lost something: the region of each, and the sign of it.
    ///
    /// The old build makes up for a damaged folder from its peers, and then calls its backups whole, though edits that only
    /// that folder had are gone. So the nodes are asked before they may meet.
    pub fn damage(&mut self, deadline: Instant) -> Result<Vec<(String, String)>> {
        let mut found = Vec::new();
        for at in 0..self.nodes.len() {
            let status: NodeStatus = loop {
                self.ensure_running()?;
                match self.get(&self.nodes[at], "/v1/status") {
                    Ok(status) => break status,
                    Err(error) if Instant::now() >= deadline => {
                        return Err(error.context(format!(
                            "the old build does not start on {}; raise --timeout-s",
                            self.nodes[at].name
                        )));
                    }
                    Err(_) => std::thread::sleep(POLL_INTERVAL),
                }
            };
            let node = &self.nodes[at];
            // The status leaves out the shards that a node is handing over.
            let has_damaged_log =
                status.forgetful > 0 || fs::read_to_string(&node.log)?.contains("the log is damaged");
            let sign = match () {
                () if has_damaged_log => "has a damaged or outdated log or store",
                () if status.damaged > 0 => "has a damaged store",
                () if status.refilling > status.filling_new_seats => {
                    "has lost its store, or was not yet filled"
                }
                () => continue,
            };
            found.push((node.region.clone(), format!("{} {sign}", node.folder.display())));
        }
        Ok(found)
    }

    /// The folder of a whole backup, or else of the best that there is by the deadline.
    pub fn back_up(&mut self, deadline: Instant) -> Result<PathBuf> {
        let folder = self.work.join("old-backup");
        self.proxy.open(std::mem::take(&mut self.routes));
        self.await_agreement(deadline)?;
        loop {
            eprintln!("the old build is taking a backup");
            let mut backup = self.command("backup");
            // It shows its own progress and errors.
            backup.arg(&folder).arg(format!("--nodes={}", self.nodes[0].ports.grpc)).stdout(Stdio::null());
            let status = backup.status()?;
            let is_late = Instant::now() >= deadline;
            match status.code() {
                Some(0) => return Ok(folder),
                Some(NOT_WHOLE) if is_late || self.lacks_only_missing_members(&folder)? => return Ok(folder),
                _ if is_late => bail!("the old build takes no backup of these folders"),
                _ => eprintln!("that backup was not whole; its replicas may still be catching up"),
            }
            self.ensure_running()?;
            if folder.exists() {
                fs::remove_dir_all(&folder)?;
            }
            std::thread::sleep(BACKUP_INTERVAL);
        }
    }

    fn lacks_only_missing_members(&self, backup: &Path) -> Result<bool> {
        Ok(Archive::open_older(backup)?.manifest().unheard.is_subset(&self.missing_regions))
    }

    /// `trellis backup` goes by the map, so that must have the copies' addresses first.
    fn await_agreement(&mut self, deadline: Instant) -> Result<()> {
        let mut next_report = Instant::now();
        loop {
            self.ensure_running()?;
            let waiting = Vec::from_iter(self.nodes.iter().filter(|node| !self.is_ready(node)));
            if waiting.is_empty() {
                return Ok(());
            }
            let names = Vec::from_iter(waiting.iter().map(|node| node.name.as_str())).join(", ");
            ensure!(
                Instant::now() < deadline,
                "the old build reaches no majority on {names}. Raise --timeout-s; or run the old cluster, \
                 follow `trellis status` until it takes claims, and migrate a backup of it"
            );
            if Instant::now() >= next_report {
                eprintln!("waiting for the old build to take claims on {names}");
                next_report += REPORT_INTERVAL;
            }
            // Restarted nodes wait for every region, unless an operator vouches for their disks.
            for node in self.nodes.iter().filter(|_| !self.missing_regions.is_empty()) {
                let _ = self.http.post(&node.ports.http.to_string(), "/v1/admin/vouch").send_empty();
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn is_ready(&self, node: &Node) -> bool {
        let knows_addresses = |status: ClusterStatus| {
            self.nodes
                .iter()
                .all(|it| status.members.iter().any(|member| member.peer == it.ports.peer.to_string()))
        };
        self.http
            .get(&node.ports.http.to_string(), "/readyz/ordered")
            .call()
            .is_ok_and(|it| it.status().is_success())
            && self.get(node, "/v1/cluster").is_ok_and(knows_addresses)
    }

    fn get<T: DeserializeOwned>(&self, node: &Node, path: &str) -> Result<T> {
        Ok(Http::body(self.http.get(&node.ports.http.to_string(), path).call()?)?.read_json()?)
    }

    fn ensure_running(&mut self) -> Result<()> {
        for node in &mut self.nodes {
            if let Some(status) = node.process.try_wait()? {
                let log = fs::read_to_string(&node.log)?;
                let said = log.trim_end().lines().next_back().unwrap_or("it wrote nothing");
                bail!("{} ended on the copy of {} ({status}): {said}", self.program.display(), node.name);
            }
        }
        Ok(())
    }

    /// The operator's variables are about the real cluster.
    fn command(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.program);
        let variables = std::env::vars_os()
            .filter(|(name, _)| !name.as_encoded_bytes().starts_with(b"TRELLIS_") && name != "RUST_LOG");
        command.arg(verb).env_clear().envs(variables).stdin(Stdio::null());
        self.guardian.adopt(&mut command);
        command
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Ports {
    fn reserve() -> Result<Self> {
        let sockets = [TcpSocket::new_v4()?, TcpSocket::new_v4()?, TcpSocket::new_v4()?];
        let [http, grpc, peer] = sockets.each_ref().map(|socket| {
            socket.set_reuseaddr(true)?;
            socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
            socket.local_addr()
        });
        Ok(Self { http: http?, grpc: grpc?, peer: peer?, _reserved: sockets })
    }
}
