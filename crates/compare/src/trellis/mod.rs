//! Trellis as the demo runs it: a node in each region, behind the same delays as etcd, with its default settings
//! but for its threads and memory. Unlike its peers, it speaks TLS and its links lose packets.

mod calls;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use trellis_bench::Wires;
use trellis_client::{Client, Options, Route};
use trellis_demo::{ClusterConfig, Impairment, LocalCluster, REGIONS};
use trellis_security::Http;

use crate::drive::{Pace, Run, block_on, drive, metered};
use crate::machine::{Setup, eventually};
use crate::peers::{CENTRAL, Claims, while_killing};
use crate::work::Lists;
use calls::Calls;
pub use calls::Kind;

pub const EVERY_REGION: [usize; 5] = [0, 1, 2, 3, 4];
const LOSS_PERCENT: f64 = 0.01;
const FILL_WINDOW: usize = 1024;
/// More at once leave so many gaps in a long list's tokens that its node is overloaded.
const FILL_WINDOW_FOR_A_LIST: usize = 4;

pub struct Trellis {
    cluster: LocalCluster,
    addresses: Vec<String>,
    pids: Vec<u32>,
    pub wires: Wires,
}

impl Trellis {
    pub fn start(setup: &Setup) -> Result<Self> {
        let mut config = ClusterConfig::new(&setup.binary).with("memory_mib", 4096);
        config.secured = true;
        let trellis = Self::launch(setup, config, None)?;
        trellis
            .cluster
            .network()
            .impair(Impairment { loss_percent: LOSS_PERCENT, ..Impairment::default() })?;
        Ok(trellis)
    }

    /// One node, which chooses its own threads for this many cores.
    pub fn alone(setup: &Setup, cores: usize, secured: bool) -> Result<Self> {
        let mut config = ClusterConfig::new(&setup.binary);
        config.secured = secured;
        config.regions.truncate(1);
        config.settings.remove("threads");
        Self::launch(setup, config, Some(cores))
    }

    fn launch(setup: &Setup, config: ClusterConfig, cores: Option<usize>) -> Result<Self> {
        let cluster = LocalCluster::prepare(config)?;
        setup.on_server_cores(cores, || cluster.start_all())?;
        cluster.wait_until_ready()?;
        let addresses = cluster.nodes().iter().map(|node| node.grpc.to_string()).collect();
        let pids = cluster.manifest().nodes.iter().filter_map(|node| node.pid).collect();
        Ok(Self { cluster, addresses, pids, wires: Wires::default() })
    }

    fn options(&self) -> Options {
        Options { access: self.cluster.access().clone(), ..Options::default() }
    }

    pub fn data(&self) -> impl Iterator<Item = &Path> {
        self.cluster.nodes().iter().map(|node| &*node.data)
    }

    /// Runs `work`, and charges it with all that the nodes spent meanwhile.
    pub fn metered(&self, work: impl FnOnce() -> Result<Run>) -> Result<Run> {
        let (before, wan_before) = (self.written_bytes()?, self.cluster.network().wan_bytes());
        let mut run = metered(&self.pids, work)?;
        run.wan_bytes = Some((self.cluster.network().wan_bytes() - wan_before) as f64);
        run.written_bytes = Some(self.written_bytes()? - before);
        Ok(run)
    }

    /// By the nodes' own count: the kernel's goes by whole pages of its cache, which may be megabytes.
    fn written_bytes(&self) -> Result<f64> {
        let (http, mut bytes) = (Http::new(self.cluster.access(), Duration::from_secs(30))?, 0.0);
        for node in self.cluster.nodes() {
            let metrics = http.get(&node.http.to_string(), "/metrics").call()?.body_mut().read_to_string()?;
            for (name, value) in metrics.lines().filter_map(|line| line.split_once(' ')) {
                if name.ends_with("_written_bytes_total") {
                    bytes += value.parse::<f64>()?;
                }
            }
        }
        Ok(bytes)
    }

    /// A connection for each of `regions`, to that region's node.
    pub fn send(&self, regions: &[usize], kind: Kind, lists: Lists, pace: Pace) -> Result<Run> {
        let (addresses, carrier) = (&self.addresses, self.wires.carrier(regions.len() as u32));
        let options = Options { carrier, ..self.options() };
        drive(regions.len(), pace, async |index| {
            Calls::connect(addresses, options.clone(), REGIONS[regions[index]], kind, lists.of(index)).await
        })
    }

    /// Gives each list one of each item.
    pub fn fill(&self, regions: &[usize], lists: Lists) -> Result<Run> {
        let window = FILL_WINDOW.min(FILL_WINDOW_FOR_A_LIST * lists.count as usize);
        let pace = Pace::Counted { window, count: lists.count * lists.items };
        self.spread(lists, 0, self.send(regions, Kind::Add, lists, pace)?)
    }

    /// Adds 1 to the items of filled lists.
    pub fn edit(&self, regions: &[usize], lists: Lists, pace: Pace) -> Result<Run> {
        self.metered(|| self.spread(lists, 1, self.send(regions, Kind::Add, lists, pace)?))
    }

    /// Waits until every copy shows a run's adds, on top of `earlier` passes over all items.
    fn spread(&self, lists: Lists, earlier: i64, run: Run) -> Result<Run> {
        let run = run.without_failures()?;
        eventually(|| block_on(self.audit(lists, earlier, &run.sent)))?;
        Ok(run)
    }

    async fn audit(&self, lists: Lists, earlier: i64, sent: &[u64]) -> Result<()> {
        let client = Client::connect(&self.addresses, self.options()).await?;
        let mut reads = tokio::task::JoinSet::new();
        for (index, sent) in sent.iter().enumerate() {
            for (list, added) in lists.of(index).audit(*sent) {
                let routes: Vec<_> =
                    self.cluster.nodes().iter().map(|node| Route::Node(node.name.as_str().into())).collect();
                let client = client.clone();
                reads.spawn(async move {
                    for route in routes {
                        // A session without a token, so that the copy shows only what it has by itself.
                        let shown = client.session(&*list).via(route).read().await?.list.unwrap_or_default();
                        let is_right = shown.items.len() as u64 == lists.items
                            && shown.items.iter().all(|item| {
                                item.quantity == earlier + added.get(&item.name).copied().unwrap_or_default()
                            });
                        ensure!(is_right, "a copy of {list} is not what was sent");
                    }
                    Ok(())
                });
            }
        }
        reads.join_all().await.into_iter().collect()
    }
}

impl Claims for Trellis {
    const NAME: &str = "trellis";

    fn claim(&self, regions: &[usize], lists: Lists, pace: Pace) -> Result<Run> {
        self.fill(regions, lists)?;
        self.metered(|| self.send(regions, Kind::Race, lists, pace))
    }

    /// The longest wait of any one claim, since most lists have their leader elsewhere and never fall silent.
    fn gap_ms(&self, regions: &[usize], lists: Lists, pace: Pace) -> Result<(f64, Run)> {
        self.fill(regions, lists)?;
        let kill = || self.cluster.kill(&self.cluster.nodes()[CENTRAL].name);
        let run = while_killing(kill, || self.send(regions, Kind::Race, lists, pace))?.without_failures()?;
        Ok((run.wait_ms(1.0), run))
    }
}
