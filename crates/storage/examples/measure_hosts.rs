//! Measures the CPU of five hosts and their stores under the peak's mix, in one thread and on a simulated clock.
//!
//!     cargo run --release -p trellis-storage --example measure_hosts -- FOLDER [SCALE] [SECONDS] [SHARDS] [CACHE_MIB] [BEAT_MS]
//!
//! The scale is that of `peak-few-lists`. There are no sockets, tokens are not sealed, and no log is written. The
//! second half of the run is measured. Collection begins after 70 seconds. At the end one node starts again.
//! `scripts/profile instructions` counts what `Cluster::iterate` does within `Cluster::run_measured`.

use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use trellis_format::Formats;
use trellis_lattice::list::{self, Edit, Operation};
use trellis_lattice::{AnyObject, Key};
use trellis_mesh::{Clock, Health, Lane, Link, NodeId, Peers};
use trellis_replica::{
    Action, Answer, BatchId, Done, EditRequest, FilesId, Host, JobKind, Limits, Output, PREFETCHED, Request,
    RequestId, Settings, ShardId, SyncLevel, Tenant, Ticket, Token,
};
use trellis_storage::{DataFolder, Identity, ObjectStore, StoreOptions};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ONE_WAY: Duration = Duration::from_millis(50);
const EPOCH_MICROS: u64 = 1_800_000_000_000_000;
const SHARES: [f64; 5] = [0.30, 0.25, 0.20, 0.15, 0.10];
const ITEMS: usize = 14;
const PARTS: [&str; 6] = ["requests", "messages", "finished jobs", "flush", "store reads", "store writes"];

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let number = |index: usize, default| arguments.get(index).map_or(Ok(default), |text| text.parse::<f64>());
    let path = arguments.get(1).ok_or_else(|| anyhow::anyhow!("name a new folder"))?;
    let (scale, seconds) = (number(2, 0.05)?, number(3, 160.0)?);
    let (shards, cache_mib) = (number(4, 1024.0)? as u32, number(5, 4096.0)? as usize);
    let beat = Duration::from_millis(number(6, 2.0)? as u64);

    let nodes = (0..5).map(|node| Node::start(Path::new(path), node, shards, cache_mib << 20, scale));
    let mut cluster = Cluster {
        nodes: nodes.collect::<anyhow::Result<_>>()?,
        now: Duration::ZERO,
        beat,
        tally: Tally::default(),
    };
    let mut shoppers = Shoppers::new(scale, shards, beat);
    cluster.run(8.0, &mut shoppers, |_, _| Vec::new())?;
    cluster.run(10.0, &mut shoppers, Shoppers::fill_lists)?;
    cluster.run(seconds / 2.0, &mut shoppers, Shoppers::shop)?;
    let counters = |cluster: &Cluster| {
        let mut counters = trellis_replica::Counters::default();
        cluster.nodes.iter().for_each(|node| counters.add(&node.host.status().counters));
        let stats = cluster.nodes.iter().map(|node| node.store.stats());
        (counters, stats.map(|it| it.appended_bytes + it.rewritten_bytes).sum::<u64>())
    };
    cluster.tally = Tally::default();
    let (before, stored_before) = counters(&cluster);
    eprintln!("measuring");
    cluster.run_measured(seconds / 2.0, &mut shoppers)?;
    let (after, stored) = counters(&cluster);

    cluster.nodes[0].time_a_start(cluster.now)?;
    let Tally { cpu, answers, refusals, log_bytes, live_bytes, order_bytes } = cluster.tally;
    let each = |time: Duration| time.as_secs_f64() * 1e6 / answers as f64;
    for ((name, _, after), (.., before)) in after.all().into_iter().zip(before.all()) {
        if after > before {
            println!("{name}: {}", after - before);
        }
    }
    let edits = after.edits - before.edits;
    println!("{answers} answers, {refusals} of them refusals");
    println!(
        "bytes for each edit: {} live, {} order, {} logs, {} stores",
        live_bytes / edits,
        order_bytes / edits,
        log_bytes / edits,
        (stored - stored_before) / edits
    );
    let parts = PARTS.iter().zip(cpu).map(|(name, time)| format!("{name} {:.2}", each(time)));
    println!("{}", parts.collect::<Vec<_>>().join(", "));
    println!("{:.2} µs an operation", each(cpu.iter().sum()));
    std::process::exit(0)
}

#[derive(Default)]
struct Tally {
    cpu: [Duration; PARTS.len()],
    answers: u64,
    refusals: u64,
    log_bytes: u64,
    live_bytes: u64,
    order_bytes: u64,
}

struct Node {
    host: Host<AnyObject>,
    store: ObjectStore,
    output: Output,
    frames: VecDeque<(Duration, NodeId, Vec<u8>)>,
    finished: Vec<Done>,
    settings: Settings,
    shards: u32,
    /// Only the first node keeps it.
    log: VecDeque<(BatchId, Vec<u8>)>,
    _folder: DataFolder,
}

impl Node {
    fn start(path: &Path, node: u16, shards: u32, cache_bytes: usize, scale: f64) -> anyhow::Result<Self> {
        let identity = Identity { cluster: "measure".into(), node: node.to_string() };
        let folder = DataFolder::open(&path.join(&identity.node), &identity)?;
        let store = folder.open_store(StoreOptions { memory_bytes: 256 << 20 })?;
        store.defer_rewrites();
        let usual_scrub = Limits::default().scrub_bytes_per_second;
        let settings = Settings {
            node: NodeId(node),
            index: 0,
            hosts: 1,
            regions: 5,
            founder: true,
            began_a_restore: false,
            files: FilesId(node.into()),
            seed: node.into(),
            cache_bytes,
            checkpoint_every: Duration::from_secs(30),
            outcome_life: Duration::from_secs(3600),
            // A small run would otherwise do little but scrub.
            limits: Limits {
                scrub_bytes_per_second: (usual_scrub as f64 * scale) as u64,
                ..Limits::default()
            },
        };
        let mut host = Host::new(settings.clone(), clock(Duration::ZERO));
        place(&mut host, shards);
        let mut peers = Peers::default();
        for other in 0..5 {
            let round_trip = if other == node { Duration::ZERO } else { 2 * ONE_WAY };
            peers.set(NodeId(other), Link { health: Health::Well, round_trip });
        }
        host.set_peers(peers);
        let (output, frames, finished, log) = Default::default();
        Ok(Self { host, store, output, frames, finished, settings, shards, log, _folder: folder })
    }

    fn time_a_start(&self, now: Duration) -> anyhow::Result<()> {
        let (began, resident) = (cpu_time(), resident_mib()?);
        let settings = Settings { founder: false, seed: u64::MAX, ..self.settings.clone() };
        let (mut host, mut output) = (Host::<AnyObject>::new(settings, clock(now)), Output::default());
        host.open(&self.store)??;
        self.log.iter().try_for_each(|(_, batch)| host.replay(batch))?;
        place(&mut host, self.shards);
        let (read, taken) = (cpu_time() - began, resident_mib()?.saturating_sub(resident));
        host.flush(&mut output);
        for job in output.jobs.into_iter().filter(|job| job.kind() == JobKind::Read) {
            host.finished(job.run(&self.store)?);
        }
        let log_mib = self.log.iter().map(|(_, batch)| batch.len()).sum::<usize>() >> 20;
        let all = cpu_time() - began;
        println!(
            "a start reads {log_mib} MiB of log in {read:.2?} and {taken} MiB, and is done in {all:.2?}"
        );
        Ok(())
    }
}

fn place(host: &mut Host<AnyObject>, shards: u32) {
    host.raise_format(Formats::SUPPORTED.newest);
    let tenants = Vec::from_iter((0..5).map(|node| Tenant::founder(NodeId(node))));
    (0..shards).for_each(|shard| host.place(ShardId(shard), &tenants));
}

fn resident_mib() -> anyhow::Result<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm")?;
    Ok(pages.split(' ').nth(1).unwrap_or_default().parse::<usize>()? >> 8)
}

fn clock(uptime: Duration) -> Clock {
    let micros = EPOCH_MICROS + uptime.as_micros() as u64;
    Clock {
        uptime,
        system_micros: micros,
        wall_micros: micros,
        passed_micros: micros,
        passed_everywhere_micros: micros,
        latest_micros: micros,
        unpassed_micros: micros,
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

struct Cluster {
    nodes: Vec<Node>,
    now: Duration,
    beat: Duration,
    tally: Tally,
}

impl Cluster {
    #[inline(never)]
    fn run_measured(&mut self, seconds: f64, shoppers: &mut Shoppers) -> anyhow::Result<()> {
        // Were it the last thing done, the call would be a jump, and callgrind would see no return from here.
        std::hint::black_box(self.run(seconds, shoppers, Shoppers::shop))
    }

    fn run(
        &mut self,
        seconds: f64,
        shoppers: &mut Shoppers,
        requests: fn(&mut Shoppers, usize) -> Vec<Request>,
    ) -> anyhow::Result<()> {
        for _ in 0..(seconds / self.beat.as_secs_f64()) as u64 {
            self.now += self.beat;
            shoppers.unix_millis = clock(self.now).wall_micros / 1000;
            for region in 0..self.nodes.len() {
                self.iterate(region, requests(shoppers, region))?;
                self.hand_on(region, shoppers);
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn iterate(&mut self, region: usize, requests: Vec<Request>) -> anyhow::Result<()> {
        let Node { host, store, output, frames, finished, log, .. } = &mut self.nodes[region];
        let mut began = cpu_time();
        let mut count_as = |part: usize| {
            let now = cpu_time();
            self.tally.cpu[part] += now - std::mem::replace(&mut began, now);
        };
        host.set_clock(clock(self.now));
        finished.drain(..).for_each(|done| host.finished(done));
        count_as(2);
        let due = frames.partition_point(|(at, ..)| *at <= self.now);
        let malformed = host.receive_all(frames.range(..due).map(|(_, from, frame)| (*from, &frame[..])));
        assert!(malformed.is_empty());
        frames.drain(..due);
        count_as(1);
        let mut requests = requests.into_iter();
        while requests.len() > 0 {
            host.prefetch(requests.as_slice().iter().map(|it| (it.shard, &it.key, &it.action)));
            requests.by_ref().take(PREFETCHED).for_each(|request| host.request(request));
        }
        count_as(0);
        host.load_cached(store);
        count_as(4);
        host.flush(output);
        for (batch, bytes) in output.log.drain(..) {
            self.tally.log_bytes += bytes.len() as u64;
            host.synced(batch);
            log.extend((region == 0).then_some((batch, bytes)));
        }
        if let Some(first_needed) = output.release.take() {
            log.drain(..log.partition_point(|(batch, _)| *batch < first_needed));
        }
        host.release(output);
        count_as(3);
        for job in output.jobs.drain(..) {
            let part = if job.kind() == JobKind::Write { 5 } else { 4 };
            finished.push(job.run(store)?);
            count_as(part);
        }
        Ok(())
    }

    fn hand_on(&mut self, region: usize, shoppers: &mut Shoppers) {
        for (to, lane, frame) in std::mem::take(&mut self.nodes[region].output.frames) {
            let Tally { live_bytes, order_bytes, .. } = &mut self.tally;
            *if lane == Lane::Order { order_bytes } else { live_bytes } += frame.len() as u64;
            self.nodes[usize::from(to.0)].frames.push_back((
                self.now + ONE_WAY,
                NodeId(region as u16),
                frame,
            ));
        }
        for (Ticket(ticket), answer) in self.nodes[region].output.answers.drain(..) {
            self.tally.answers += 1;
            match answer {
                Answer::Edited { token }
                | Answer::Stale { token }
                | Answer::Shown { token, .. }
                | Answer::Decided { token, .. } => {
                    let session = shoppers.sessions[region].get_mut(ticket as u32 as usize);
                    if let Some(session) = session.filter(|it| u64::from(it.list) == ticket >> 32) {
                        session.token = token;
                    }
                }
                _ => self.tally.refusals += 1,
            }
        }
    }
}

struct Session {
    list: u32,
    token: Token,
}

struct Shoppers {
    scale: f64,
    beat: Duration,
    shards: u32,
    lists: u32,
    filled: [u32; 5],
    sessions: [Vec<Session>; 5],
    unix_millis: u64,
    random: SmallRng,
}

impl Shoppers {
    fn new(scale: f64, shards: u32, beat: Duration) -> Self {
        let (filled, sessions) = Default::default();
        let (lists, random) = ((4e6 * scale) as u32, SmallRng::seed_from_u64(1));
        let mut shoppers = Self { scale, beat, shards, lists, filled, sessions, unix_millis: 0, random };
        for (region, share) in SHARES.into_iter().enumerate() {
            let sessions = (0..(2e6 * scale * share) as usize).map(|_| shoppers.begin_session(region));
            shoppers.sessions[region] = sessions.collect();
        }
        shoppers
    }

    /// Each region has the lists whose numbers leave it as their remainder. One session in twenty is away from home.
    fn begin_session(&mut self, region: usize) -> Session {
        let home = if self.random.random_bool(0.05) { (region + 1) % 5 } else { region };
        // Zipf's law with the exponent 0.6, but for the very busiest lists, which only the full peak has room for.
        let rank = self.random.random_range(0.03..1f64).powf(2.5) * f64::from(self.lists / 5);
        Session { list: rank as u32 * 5 + home as u32, token: Token::default() }
    }

    fn request(&self, list: u32, session: u32, token: Token, action: Action) -> Request {
        let hash = xxhash_rust::xxh3::xxh3_64(&list.to_le_bytes());
        Request {
            ticket: Ticket(u64::from(list) << 32 | u64::from(session)),
            shard: ShardId(hash as u32 % self.shards),
            key: Key::new(list::KIND, &format!("h{:012x}", hash >> 16)),
            session: token,
            action,
        }
    }

    fn id(&mut self) -> RequestId {
        RequestId((u128::from(self.unix_millis) << 80 | self.random.random::<u128>() >> 48).to_be_bytes())
    }

    fn edit(&mut self, edits: &[Edit]) -> Action {
        let (edit, id) = (Edit::encode_batch(edits), Some(self.id()));
        Action::Edit(EditRequest { edit, id, only_seen: true, ..EditRequest::default() })
    }

    /// Takes under ten seconds.
    fn fill_lists(&mut self, region: usize) -> Vec<Request> {
        let names = Vec::from_iter((0..ITEMS).map(|item| format!("item-{item}")));
        let adds = Vec::from_iter(names.iter().map(|item| Edit::Add { item, quantity: 2 }));
        let in_a_beat = self.lists * self.beat.as_millis() as u32 / 40_000 + 1;
        let numbers = self.filled[region]..(self.filled[region] + in_a_beat).min(self.lists / 5);
        self.filled[region] = numbers.end;
        let fill = |number| {
            let edit = self.edit(&adds);
            self.request(number * 5 + region as u32, u32::MAX, Token::default(), edit)
        };
        numbers.map(fill).collect()
    }

    fn shop(&mut self, region: usize) -> Vec<Request> {
        let expected = 1_220_000.0 * self.scale * SHARES[region] * self.beat.as_secs_f64();
        (0..(expected + self.random.random::<f64>()) as usize).map(|_| self.next_request(region)).collect()
    }

    fn next_request(&mut self, region: usize) -> Request {
        let at = self.random.random_range(0..self.sessions[region].len());
        // A session lasts 180 seconds, which is 110 requests.
        if self.random.random_ratio(1, 110) {
            self.sessions[region][at] = self.begin_session(region);
        }
        let item = &format!("item-{}", self.random.random_range(0..2 * ITEMS));
        let action = match self.random.random_range(0..1220) {
            0..105 => self.edit(&[Edit::Add { item, quantity: 1 }]),
            105..210 => self.edit(&[Edit::Remove { item }]),
            210..270 => self.edit(&[Edit::Change { item, by: 1 }]),
            270..300 => self.edit(&[Edit::Set { item, quantity: 3 }]),
            300..320 => {
                let operation = Operation::Claim { item, shopper: "shopper", for_s: None }.encode().into();
                Action::Order { id: self.id(), operation, sync: SyncLevel::Reachable, brief: true }
            }
            _ => Action::Read,
        };
        let Session { list, token } = &self.sessions[region][at];
        self.request(*list, at as u32, token.clone(), action)
    }
}
