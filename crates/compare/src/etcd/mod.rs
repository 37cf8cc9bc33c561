//! etcd with a member in each region, and its leader in `central`, which is nearest to a majority.
//!
//! A claim is one transaction: put the shopper under the item's key unless the key exists. Each region's client
//! sends to its own member, with any number of calls under way on one HTTP/2 connection.

mod api;
mod relay;

use std::net::SocketAddr;
use std::process::Command;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use trellis_demo::{Network, NetworkConfig, REGIONS};

use crate::drive::{Connection, Pace, Run, block_on, drive, metered};
use crate::machine::{Server, Setup, eventually, free_addresses};
use crate::peers::{CENTRAL, Claims, while_killing};
use crate::work::{Lists, Races, item_name};
use api::Member;

/// With two cores a member, more threads only spin; and memory is traded for less collection of garbage.
const ENVIRONMENT: [(&str, &str); 2] = [("GOMAXPROCS", "2"), ("GOGC", "800")];
const SETTINGS: [&str; 5] = [
    "--pre-vote",
    "--quota-backend-bytes=8000000000",
    "--backend-batch-interval=1s",
    "--logger=zap",
    "--log-level=error",
];

pub struct Etcd {
    /// In the order of the regions, until one is killed.
    servers: Mutex<Vec<Server>>,
    pids: Vec<u32>,
    clients: Vec<SocketAddr>,
    _relays: Runtime,
    _network: Network,
    _dir: TempDir,
}

impl Etcd {
    pub fn start(setup: &Setup) -> Result<Self> {
        let dir = TempDir::with_prefix("etcd-")?;
        let network = Network::start("127.0.0.1:0".parse()?, NetworkConfig::default())?;
        let relays = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let listeners = REGIONS.map(|_| relays.block_on(TcpListener::bind("127.0.0.1:0")));
        let listeners = listeners.into_iter().collect::<Result<Vec<_>, _>>()?;
        let advertised = listeners.iter().map(TcpListener::local_addr).collect::<Result<_, _>>()?;
        let mut clients = free_addresses(2 * REGIONS.len())?;
        let listening = clients.split_off(REGIONS.len());
        let routes = Arc::new(relay::Routes { proxy: network.address(), advertised, listening });
        for (member, listener) in listeners.into_iter().enumerate() {
            network.register(REGIONS[member], REGIONS[member], routes.listening[member]);
            relays.spawn(relay::serve(listener, member, routes.clone()));
        }
        let founders = REGIONS.iter().zip(&routes.advertised).map(|(name, at)| format!("{name}=http://{at}"));
        let founders = founders.collect::<Vec<_>>().join(",");
        let start = |(member, name): (usize, &&str)| {
            let mut command = Command::new("etcd");
            command.current_dir(dir.path()).envs(ENVIRONMENT).args(SETTINGS).args([
                format!("--name={name}"),
                format!("--initial-cluster={founders}"),
                format!("--listen-client-urls=http://{}", clients[member]),
                format!("--advertise-client-urls=http://{}", clients[member]),
                format!("--listen-peer-urls=http://{}", routes.listening[member]),
                format!("--initial-advertise-peer-urls=http://{}", routes.advertised[member]),
            ]);
            Server::start(&mut command, &dir.path().join(format!("{name}.log")))
        };
        let servers: Vec<_> =
            setup.on_server_cores(None, || REGIONS.iter().enumerate().map(start).collect())?;
        let pids = servers.iter().map(Server::pid).collect();
        let etcd =
            Self { servers: servers.into(), pids, clients, _relays: relays, _network: network, _dir: dir };
        etcd.lead_from_central()?;
        Ok(etcd)
    }

    fn lead_from_central(&self) -> Result<()> {
        let attempt = async || {
            let mut members = Vec::new();
            for address in &self.clients {
                let member = Member::connect(*address).await?;
                members.push((member.clone().ids().await?, member));
            }
            let ((central, _), _) = members[CENTRAL];
            let (_, leader) = members.iter().find(|((own, leader), _)| own == leader).context("no leader")?;
            leader.clone().hand_lead_to(central).await?;
            ensure!(members.iter().all(|((_, leader), _)| *leader == central), "etcd's lead does not move");
            Ok(())
        };
        eventually(|| block_on(attempt()))
    }

    fn claim_from(&self, regions: &[usize], lists: Lists, pace: Pace) -> Result<Run> {
        drive(regions.len(), pace, async |index| {
            let member = Member::connect(self.clients[regions[index]]).await?;
            Ok(Swaps { member, lists: lists.of(index), races: Races::default(), under_way: JoinSet::new() })
        })
    }
}

impl Claims for Etcd {
    const NAME: &str = "etcd";

    fn claim(&self, regions: &[usize], lists: Lists, pace: Pace) -> Result<Run> {
        // An overloaded run may have cost it the lead.
        self.lead_from_central()?;
        metered(&self.pids, || self.claim_from(regions, lists, pace))
    }

    /// The longest time without any answer. Claims that were lost with the leader are not held against it.
    fn gap_ms(&self, regions: &[usize], lists: Lists, pace: Pace) -> Result<(f64, Run)> {
        let kill = || {
            self.servers.lock().expect("nothing else takes this lock").remove(CENTRAL);
            Ok(())
        };
        let run = while_killing(kill, || self.claim_from(regions, lists, pace))?;
        Ok((run.longest_silence_ms(), run))
    }
}

struct Swaps {
    member: Member,
    lists: Lists,
    races: Races,
    under_way: JoinSet<(u64, Result<bool>)>,
}

impl Connection for Swaps {
    fn send(&mut self, number: u64) {
        let (wanted, shopper) = Races::entrant(number);
        let (list, item) = self.lists.place(wanted);
        let claim =
            self.member.clone().claim(format!("{}/{}", self.lists.name(list), item_name(item)), shopper);
        self.under_way.spawn(async move { (number, claim.await) });
    }

    async fn receive(&mut self, answers: &mut Vec<(u64, bool)>) -> Result<()> {
        let Some(ended) = self.under_way.join_next().await else { return std::future::pending().await };
        let (number, won) = ended?;
        answers.push((number, won.is_ok()));
        won.map_or(Ok(()), |won| self.races.judge(number, won))
    }
}
