//! Trellis as the demo runs it: a node in each region, behind the same delays as etcd, with its default settings
//! but for its threads.

mod calls;

use std::path::Path;

use anyhow::{Result, ensure};
use trellis_client::{Client, Options, Route};
use trellis_demo::{ClusterConfig, LocalCluster, REGIONS};

use crate::drive::{Pace, Run, block_on, drive, metered};
use crate::machine::{Setup, eventually};
use crate::peers::{CENTRAL, Claims, while_killing};
use crate::work::Lists;
use calls::Calls;
pub use calls::Kind;

pub const EVERY_REGION: [usize; 5] = [0, 1, 2, 3, 4];
const FILL_WINDOW: usize = 1024;

pub struct Trellis {
    cluster: LocalCluster,
    addresses: Vec<String>,
    pids: Vec<u32>,
}

impl Trellis {
    pub fn start(setup: &Setup) -> Result<Self> {
        Self::launch(setup, ClusterConfig::new(&setup.binary), None)
    }

    /// One node, which chooses its own threads for this many cores.
    pub fn alone(setup: &Setup, cores: usize) -> Result<Self> {
        let mut config = ClusterConfig::new(&setup.binary);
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
        Ok(Self { cluster, addresses, pids })
    }

    pub fn data(&self) -> impl Iterator<Item = &Path> {
        self.cluster.nodes().iter().map(|node| &*node.data)
    }

    /// Runs `work`, and charges it with all that the nodes spent meanwhile.
    pub fn metered(&self, work: impl FnOnce() -> Result<Run>) -> Result<Run> {
        metered(&self.pids, work)
    }

    /// A connection for each of `regions`, to that region's node.
    pub fn send(&self, regions: &[usize], kind: Kind, lists: Lists, pace: Pace) -> Result<Run> {
        let addresses = &self.addresses;
        drive(regions.len(), pace, async |index| {
            Calls::connect(addresses, REGIONS[regions[index]], kind, lists.of(index)).await
        })
    }

    /// Gives each list one of each item.
    pub fn fill(&self, regions: &[usize], lists: Lists) -> Result<Run> {
        self.edit(regions, lists, 0, Pace::Counted { window: FILL_WINDOW, count: lists.count * lists.items })
    }

    /// Adds 1 to items, after `earlier` passes over all of them, and ends when every copy shows it.
    pub fn edit(&self, regions: &[usize], lists: Lists, earlier: i64, pace: Pace) -> Result<Run> {
        let run = self.send(regions, Kind::Add, lists, pace)?.without_failures()?;
        eventually(|| block_on(self.audit(lists, earlier, &run.sent)))?;
        Ok(run)
    }

    async fn audit(&self, lists: Lists, earlier: i64, sent: &[u64]) -> Result<()> {
        let client = Client::connect(&self.addresses, Options::default()).await?;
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
