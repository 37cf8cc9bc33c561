//! A secured cluster with little memory, an attack on one of its nodes, and a neighbour who goes on shopping there.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use trellis_api::{Access, ErrorCode};
use trellis_client::{Client, Options, Route};
use trellis_demo::{ClusterConfig, LocalCluster};
use trellis_security::Http;

use super::plans::{Attack, Attacker, FULL_LIST, Target, item_name};
use super::wire::Port;

pub const MEMORY_MIB: u64 = 256;
const PATIENCE: Duration = Duration::from_secs(60);
const NEIGHBOUR_BEAT: Duration = Duration::from_millis(5);

pub fn config(config: ClusterConfig) -> ClusterConfig {
    ClusterConfig { secured: true, ..config }.with("memory_mib", MEMORY_MIB as i64)
}

pub struct Siege<'a> {
    pub cluster: &'a LocalCluster,
    pub node: &'a str,
}

/// Who goes on shopping during an attack.
#[derive(Clone, Copy)]
pub struct Neighbour {
    pub credential: &'static [&'static str],
    /// They share its requests. Each waits for its answer, so one alone falls ever further behind if answers take over 5 ms.
    pub shoppers: u32,
}

pub const SMITHS: Neighbour = Neighbour { credential: &["write", "--prefix", "smiths."], shoppers: 1 };

#[derive(Debug, Default)]
pub struct Outcome {
    /// The neighbour's, from when each request was due.
    pub read_waits: Vec<Duration>,
    pub edit_waits: Vec<Duration>,
    pub failures: Vec<String>,
    /// Of whichever node had the most.
    pub peak_mib: u64,
    pub log_bytes: u64,
    /// How far the attack's sign has risen.
    pub turned_away: f64,
}

impl Outcome {
    pub fn add(&mut self, other: Self) {
        self.read_waits.extend(other.read_waits);
        self.edit_waits.extend(other.edit_waits);
        self.failures.extend(other.failures);
        self.peak_mib = self.peak_mib.max(other.peak_mib);
    }
}

impl Siege<'_> {
    pub fn mint(&self, what: &[&str]) -> Result<String> {
        let secret = self.cluster.dir().join("secret").display().to_string();
        let minted = self.cluster.run(&[&["credential"], what, &["--secret-file", &secret]].concat())?;
        ensure!(minted.status.success(), "{minted:?}");
        Ok(String::from_utf8(minted.stdout)?.trim().into())
    }

    fn authority(&self) -> &[u8] {
        self.cluster.access().authority_pem().expect("the cluster is secured")
    }

    pub fn target(&self, attacker: Attacker) -> Result<Target> {
        let credential = match attacker {
            Attacker::Stranger => None,
            Attacker::Household => Some(self.mint(&["write", "--prefix", "mallory."])?),
            Attacker::AllLists => Some(self.mint(&["write", "--all-lists"])?),
        };
        let node = self.cluster.node(self.node)?;
        let [http, grpc, peer] =
            [node.http, node.grpc, node.peer].map(|it| Port::new(it, self.authority(), credential.clone()));
        Ok(Target { http, grpc, peer })
    }

    /// With a credential for all lists, which must be able to do at once what a household cannot.
    pub fn fill_list(&self, items: usize) -> Result<()> {
        let access = Access::secured(self.authority(), &self.mint(&["write", "--all-lists"])?);
        let address = self.cluster.node(self.node)?.grpc.to_string();
        runtime().block_on(async {
            let client =
                Client::connect(&[address], Options { access, deadline: PATIENCE, ..Options::default() })
                    .await?;
            let add = async |item| loop {
                match client
                    .session(FULL_LIST)
                    .via(Route::Node(self.node.into()))
                    .add(item_name(item), 1)
                    .await
                {
                    Err(error) if error.code() == ErrorCode::Overloaded => {}
                    added => break added.map(drop),
                }
            };
            stream::iter(0..items).map(add).buffer_unordered(100).try_collect::<()>().await?;
            Ok(())
        })
    }

    /// The sum of the metrics that start so, over the node and any other of its region.
    pub fn metric(&self, start: &str) -> Result<f64> {
        let (http, mut sum) = (Http::new(self.cluster.access(), PATIENCE)?, 0.0);
        let region = &self.cluster.node(self.node)?.region;
        for node in self.cluster.nodes().iter().filter(|node| node.region == *region) {
            let text = Http::body(http.get(&node.http.to_string(), "/metrics").call()?)?.read_to_string()?;
            let lines = text.lines().filter(|line| line.starts_with(start));
            sum += lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum::<f64>();
        }
        Ok(sum)
    }

    /// Goes on until `is_over`, which is told how many requests the neighbour has made and how far the sign has risen.
    pub fn suffer(&self, attack: Option<&Attack>, is_over: impl Fn(usize, f64) -> bool) -> Result<Outcome> {
        self.suffer_as(SMITHS, attack, is_over)
    }

    /// The same, beside another neighbour.
    pub fn suffer_as(
        &self,
        Neighbour { credential, shoppers }: Neighbour,
        attack: Option<&Attack>,
        is_over: impl Fn(usize, f64) -> bool,
    ) -> Result<Outcome> {
        let sign =
            || attack.filter(|it| !it.sign.is_empty()).map_or(Ok(0.0), |attack| self.metric(attack.sign));
        let log_bytes = || anyhow::Ok(std::fs::metadata(&self.cluster.node(self.node)?.log)?.len());
        let (signs_before, log_before) = (sign()?, log_bytes()?);
        let target = attack.map(|attack| self.target(attack.by)).transpose()?;
        let neighbour = Access::secured(self.authority(), &self.mint(credential)?);
        let (stop, requests) = (AtomicBool::new(false), AtomicUsize::new(0));
        self.on_each_process(|pid| Ok(std::fs::write(format!("/proc/{pid}/clear_refs"), "5")?))?;
        let mut outcome = std::thread::scope(|scope| {
            let start = |_| {
                let shopper =
                    scope.spawn(|| self.shop(&neighbour, shoppers * NEIGHBOUR_BEAT, &stop, &requests));
                std::thread::sleep(NEIGHBOUR_BEAT);
                shopper
            };
            let shopping = Vec::from_iter((0..shoppers).map(start));
            if let Some((attack, target)) = attack.zip(target.as_ref()) {
                scope.spawn(|| runtime().block_on(persist(attack, target, &stop)));
            }
            let mut turned_away = 0.0;
            while !is_over(requests.load(Relaxed), turned_away) && !shopping.iter().any(|it| it.is_finished())
            {
                std::thread::sleep(Duration::from_millis(250));
                turned_away = sign().map_or(turned_away, |signs| signs - signs_before);
            }
            stop.store(true, Relaxed);
            let mut sum = Outcome { turned_away, ..Outcome::default() };
            shopping
                .into_iter()
                .try_for_each(|it| it.join().unwrap().map(|outcome| sum.add(outcome)))
                .map(|()| sum)
        })?;
        outcome.log_bytes = log_bytes()? - log_before;
        outcome.peak_mib = self.on_each_process(peak_mib)?.into_iter().max().unwrap_or(0);
        Ok(outcome)
    }

    fn on_each_process<T>(&self, task: impl Fn(u32) -> Result<T>) -> Result<Vec<T>> {
        let pids = self.cluster.nodes().iter().filter_map(|node| self.cluster.pid(&node.name).ok().flatten());
        pids.map(task).collect()
    }

    /// Reads and edits a list, and now and then starts a new one.
    fn shop(
        &self,
        access: &Access,
        beat: Duration,
        stop: &AtomicBool,
        requests: &AtomicUsize,
    ) -> Result<Outcome> {
        let (http, address) = (Http::new(access, PATIENCE)?, self.cluster.node(self.node)?.http.to_string());
        let (mut outcome, mut list) = (Outcome::default(), String::new());
        let mut due = Instant::now();
        for number in (0..).take_while(|_| !stop.load(Relaxed)) {
            if number % 20 == 0 {
                list = format!("/v1/lists/smiths.{}", uuid::Uuid::now_v7());
            }
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let (response, waits) = match number % 4 {
                0 => {
                    let add = http.post(&address, &format!("{list}/add")).send_json(json!({"item": "milk"}));
                    (add, &mut outcome.edit_waits)
                }
                _ => (http.get(&address, &list).call(), &mut outcome.read_waits),
            };
            let read = || anyhow::Ok(Http::body(response?)?.read_to_string()?);
            outcome.failures.extend(read().err().map(|error| error.to_string()));
            // The first has to connect, which strangers can delay. The example's probes time that.
            if number == 0 {
                due = Instant::now();
            }
            waits.push(due.elapsed());
            due += beat;
            requests.fetch_add(1, Relaxed);
        }
        Ok(outcome)
    }
}

async fn persist(attack: &Attack, target: &Target, stop: &AtomicBool) {
    let again_and_again = async {
        loop {
            let _ = (attack.run)(target).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let stopped = async {
        while !stop.load(Relaxed) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = again_and_again => {}
        () = stopped => {}
    }
}

pub fn runtime() -> tokio::runtime::Runtime {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

/// The most that was resident since `clear_refs`.
fn peak_mib(pid: u32) -> Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
    Ok(peak.trim().trim_end_matches(" kB").parse::<u64>()? >> 10)
}
