//! Catching up where it is hard: shards far larger than memory, slow disks, narrow links and giant lists.
//!
//! The tests at production size take about 25 minutes, most of it waiting for the slow disks, and are run by hand:
//!
//! ```text
//! cargo test --release -p trellis --test end_to_end catching_up -- --ignored --nocapture
//! ```

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{AddRequest, CheckoutRequest, ClaimRequest, List, Outcome, OutcomeRequest, ReadRequest};
use trellis_client::{Options, Pipeline, Route, Submission};
use trellis_demo::ClusterConfig;

use crate::backups::{back_up, restored, secret_of, successor};
use crate::harness::*;

const HOT_LIST: &str = "party";
/// More outcomes than the first run of a history has room for.
const LONG_HISTORY: usize = 18_000;
/// Of a claim that was won: its id, stamp and position, and a shopper's name as long as an id.
const OUTCOME_BYTES: usize = 80;

/// Of one shard.
#[derive(Clone, Copy)]
struct Size {
    lists: usize,
    items: usize,
    /// Half are of one list.
    outcomes: usize,
    seek_micros: u32,
    disk_kib_per_s: u32,
    link_mbit: f64,
    /// For any one catch-up.
    patience: Duration,
}

const PRODUCTION: Size = Size {
    lists: 39_000,
    items: 12,
    outcomes: 70_000,
    seek_micros: 500,
    disk_kib_per_s: 4000,
    link_mbit: 8.0,
    patience: Duration::from_secs(900),
};
const SMALL: Size = Size { lists: 2000, outcomes: 4000, patience: Duration::from_secs(180), ..PRODUCTION };

#[test]
fn a_shard_is_copied_whole_through_slow_disks_narrow_links_crashes_and_moves() {
    survive_everything(SMALL);
}

#[test]
#[ignore = "takes minutes"]
fn a_shard_of_production_size_is_too() {
    survive_everything(PRODUCTION);
}

#[test]
fn a_shard_of_short_lists_is_too() {
    survive_everything(Size { items: 2, ..SMALL });
}

fn survive_everything(size: Size) {
    let disk = SlowDisk::build();
    let config = ClusterConfig { spares_per_region: 1, ready_timeout: size.patience, ..disk.config(size) };
    let cluster = Cluster::of(config.with("shards", 2));
    let mut ledger = Ledger::default();
    let (lists, outcomes) = (2 * size.lists, 2 * size.outcomes);
    let name = |list: usize| format!("household-{:010}", list % lists);
    let adds =
        (0..lists).flat_map(|list| (0..size.items).map(move |item| add(&name(list), &item_name(item))));
    step("loading", || {
        ledger.record(send(&cluster, WEST, adds.chain([add(HOT_LIST, "cake")])));
        ledger.record(send(&cluster, WEST, (0..outcomes / 2).map(|list| claim(&name(list), &item_name(0)))));
        await_calm(&cluster, size);
    });

    step("a refill over narrow links, in at most twice the shard's bytes", || {
        cluster.network().set_bandwidth(Some(size.link_mbit)).unwrap();
        let row_bytes = |list| {
            get(&cluster.url(WEST, &format!("/v1/status/lists/{}", name(list)))).json["stored_bytes"].as_f64()
        };
        get(&cluster.url(WEST, &format!("/v1/lists/{}", name(lists - 1)))).expect_ok();
        let needed = lists as f64 * (row_bytes(lists - 1).unwrap() + name(0).len() as f64)
            + (outcomes / 2 * OUTCOME_BYTES) as f64;
        start_empty(&cluster, EAST);
        await_calm(&cluster, size);
        let received = metric(&cluster, EAST, "peer_received_bytes");
        eprintln!("   received {received} bytes for {needed}");
        let counters = &status(&cluster, EAST)["counters"];
        assert!(received <= 2.0 * needed, "{counters}");
        assert_eq!(counters["catch_ups_abandoned"], 0, "a slow source is no reason to leave it");
    });

    // Shoppers go on at the one founder that nothing happens to.
    let is_over = AtomicBool::new(false);
    let live = std::thread::scope(|scope| {
        let _stop = SetOnDrop(&is_over);
        let shoppers = scope.spawn(|| {
            let rounds = (0..).take_while(|_| !is_over.load(Relaxed)).map(|round: usize| {
                let lists = || (0..8).map(move |n| name((round * 8 + n) * 7919));
                let calls = lists().flat_map(|list| [add(&list, "tea"), claim(&list, &item_name(1))]);
                send(&cluster, CENTRAL, calls)
            });
            rounds.flatten().collect::<Vec<_>>()
        });

        step("a refill that is cut off, loses its sources, and crashes", || {
            start_empty(&cluster, EAST);
            let has_begun = || status(&cluster, EAST)["counters"]["objects_pulled"].as_u64() > Some(100);
            wait(size, "the refill is under way", has_begun);
            cluster.cut_until_known(&[EAST]);
            cluster.network().heal();
            for node in [NORTH, WEST, SOUTH, EAST] {
                std::thread::sleep(Duration::from_secs(1));
                cluster.restart(node);
                wait(size, "it has rejoined", || status(&cluster, node)["rejoining"] == 0);
            }
            await_calm(&cluster, size);
        });

        step("a long history, copied from a replica that has just copied it", || {
            cluster.network().set_bandwidth(None).unwrap();
            let rush = |count| (0..count).map(|_| claim(HOT_LIST, "cake"));
            cluster.kill(EAST).unwrap();
            ledger.record(send(&cluster, SOUTH, rush(20)));
            cluster.kill(SOUTH).unwrap();
            // More than one page of outcomes, whatever the size.
            ledger.record(send(&cluster, WEST, rush((size.outcomes / 2).max(18_000))));
            let position = |node| {
                get(&cluster.url(node, &format!("/v1/lists/{HOT_LIST}"))).json["list"]["position"].clone()
            };
            for node in [SOUTH, EAST] {
                cluster.restart(node);
                wait(size, "it has the history", || position(node) == position(WEST));
                // So that east can copy only from south.
                cluster.cut(&[SOUTH, EAST]);
            }
            cluster.network().heal();
            await_calm(&cluster, size);
        });

        step("a node joins in every region at once", || {
            concurrently(cluster.spares(), |spare| cluster.join(&spare.name).unwrap());
            cluster.wait_until_at_rest().unwrap();
            await_calm(&cluster, size);
        });
        is_over.store(true, Relaxed);
        shoppers.join().unwrap()
    });
    ledger.record(live);

    step("every region shows every list and outcome", || {
        let verify = format!("status --verify --nodes {}", cluster.grpc(WEST));
        wait(size, "the replicas are alike", || trellis(cluster.dir(), &verify).code == Some(0));
        concurrently(EVERY_REGION, |node| ledger.check(&cluster, node));
    });
}

#[test]
fn a_catch_up_that_makes_no_progress_says_so_and_ends_when_the_disks_move_again() {
    let (disk, size) = (SlowDisk::build(), SMALL);
    let cluster = Cluster::of(disk.config(size).with("shards", 1));
    let mut ledger = Ledger::default();
    ledger.record(send(&cluster, WEST, (0..200).map(|list| add(&format!("list-{list}"), "milk"))));
    await_calm(&cluster, size);
    // A node that stops cleanly has its lists only in the store, so a listing must scan that.
    wait(size, "the lists are stored", || {
        EVERY_REGION
            .iter()
            .all(|node| status(&cluster, node)["counters"]["objects_written"].as_u64() >= Some(200))
    });
    for node in [WEST, CENTRAL, NORTH, SOUTH] {
        cluster.restart(node);
        await_calm(&cluster, size);
    }
    std::fs::write(disk.stall_file(), "").unwrap();
    start_empty(&cluster, EAST);
    let status_line = format!("status --nodes {}", cluster.grpc(WEST));
    wait(size, "status tells", || {
        trellis(cluster.dir(), &status_line).stdout.contains("has made no progress for")
    });
    assert!(metric(&cluster, EAST, "catch_up_stalled_seconds") >= 5.0);

    std::fs::remove_file(disk.stall_file()).unwrap();
    await_calm(&cluster, size);
    assert_eq!(metric(&cluster, EAST, "catch_up_stalled_seconds"), 0.0);
    ledger.check(&cluster, EAST);
}

#[test]
fn a_list_and_its_receipts_that_outgrow_a_message_replicate_move_and_back_up() {
    outgrow_everything(1500, 2);
}

#[test]
#[ignore = "takes minutes"]
fn so_do_those_of_a_hundred_megabytes() {
    outgrow_everything(45_000, 7);
}

/// Every region adds `items` with long names while they are all apart, so no door can refuse their sum.
fn outgrow_everything(items: usize, checkouts: u64) {
    let (size, list) = (PRODUCTION, "giant");
    let config = ClusterConfig { spares_per_region: 1, ready_timeout: size.patience, ..Cluster::config() };
    let cluster = Cluster::of(config.with("shards", 2).with("memory_mib", 4096));
    let mut ledger = Ledger::default();
    let long_adds =
        |list: &'static str, tag: String| (0..items).map(move |n| add(list, &format!("{tag}{n:245}")));

    step("receipts pile up while a region is away", || {
        cluster.kill(EAST).unwrap();
        for round in 0..checkouts {
            send(&cluster, WEST, long_adds("bought", String::new()));
            let (list, shopper) = ("bought".into(), "ann".into());
            let checkout = CheckoutRequest { list, shopper, round, brief: true, ..Default::default() };
            ledger.record(send(&cluster, WEST, [Call::Checkout(checkout)]));
        }
        cluster.restart(EAST);
        await_calm(&cluster, size);
    });
    step("a history outgrows a message", || {
        ledger.record(send(&cluster, WEST, [add(HOT_LIST, "cake")]));
        ledger.record(send(&cluster, WEST, (0..LONG_HISTORY).map(|_| claim(HOT_LIST, "cake"))));
    });
    step("five regions fill one list, each by itself", || {
        EVERY_REGION.iter().for_each(|node| cluster.network().isolate(&[node]).unwrap());
        for calls in concurrently(EVERY_REGION, |node| send(&cluster, node, long_adds(list, node.into()))) {
            ledger.record(calls);
        }
        cluster.network().heal();
        std::thread::sleep(Duration::from_secs(3));
        await_calm(&cluster, size);
        ledger.record(send(
            &cluster,
            NORTH,
            [add("neighbour", "milk"), claim(list, &format!("{WEST}{:245}", 0))],
        ));
    });
    step("it moves, and fills an empty disk", || {
        concurrently(cluster.spares(), |spare| cluster.join(&spare.name).unwrap());
        cluster.wait_until_at_rest().unwrap();
        await_calm(&cluster, size);
        start_empty(&cluster, SOUTH);
        await_calm(&cluster, size);
    });
    let folder = TempDir::new().unwrap();
    step("every node shows it, also those that pass the request on, and a backup holds it", || {
        cluster.running().into_iter().for_each(|node| ledger.check(&cluster, node));
        let backup = back_up(&cluster, folder.path(), "");
        assert_eq!(backup.code, Some(0), "{backup:?}");
    });
    step("it is restored in one region, and the others copy it from there", || {
        let config = ClusterConfig {
            ready_timeout: size.patience,
            ..successor().with("shards", 2).with("memory_mib", 4096)
        };
        let cluster = restored(folder.path(), &secret_of(cluster), config, |node| node.name == NORTH);
        await_calm(&cluster, size);
        concurrently([NORTH, EAST], |node| ledger.check(&cluster, node));
    });
}

/// `slow_disk.c`, compiled.
struct SlowDisk(TempDir);

impl SlowDisk {
    fn build() -> Self {
        let folder = TempDir::new().unwrap();
        preloadable("slow_disk", folder.path());
        Self(folder)
    }

    fn stall_file(&self) -> PathBuf {
        self.0.path().join("stall")
    }

    fn config(&self, size: Size) -> ClusterConfig {
        let env = [
            ("LD_PRELOAD", self.0.path().join("slow_disk.so").display().to_string()),
            ("SLOW_DISK_STALL", self.stall_file().display().to_string()),
            ("SLOW_DISK_SEEK_US", size.seek_micros.to_string()),
            ("SLOW_DISK_KIB_S", size.disk_kib_per_s.to_string()),
        ];
        let env = env.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
        ClusterConfig { env, ..Cluster::config() }.with("memory_mib", 16).with("replace_after_s", 0)
    }
}

/// What the cluster has acknowledged.
#[derive(Default)]
struct Ledger {
    items: BTreeMap<String, BTreeMap<String, i64>>,
    /// By list and id.
    outcomes: BTreeMap<(String, String), Outcome>,
}

impl Ledger {
    fn record(&mut self, calls: Vec<(Call, Answer)>) {
        for call in calls {
            match call {
                (Call::Add(add), _) => {
                    *self.items.entry(add.list).or_default().entry(add.item).or_default() += 1
                }
                (
                    Call::Claim(ClaimRequest { list, .. }) | Call::Checkout(CheckoutRequest { list, .. }),
                    Answer::Decided(decided),
                ) => drop(self.outcomes.insert((list, decided.id), decided.outcome.unwrap())),
                other => panic!("{other:?}"),
            }
        }
    }

    /// No request carries a token, so the node's region answers from its own replica.
    fn check(&self, cluster: &Cluster, node: &str) {
        let mut positions = BTreeMap::<&str, u64>::new();
        self.outcomes.keys().for_each(|(list, _)| *positions.entry(list).or_default() += 1);
        let reads = self
            .items
            .keys()
            .map(|list| Call::Read(ReadRequest { list: list.clone(), ..Default::default() }));
        for call in send(cluster, node, reads) {
            let (Call::Read(read), Answer::Shown(shown)) = call else { panic!("{call:?}") };
            let List { items, position, .. } = shown.list.unwrap();
            let items: BTreeMap<_, _> = items.into_iter().map(|item| (item.name, item.quantity)).collect();
            assert!(
                items == self.items[&read.list],
                "{node} shows {} other items in {}",
                items.len(),
                read.list
            );
            assert_eq!(position, positions.get(&*read.list).copied().unwrap_or(0), "{} at {node}", read.list);
        }
        let lookups = self.outcomes.keys().cloned();
        let lookups =
            lookups.map(|(list, id)| Call::Outcome(OutcomeRequest { list, id, ..Default::default() }));
        for call in send(cluster, node, lookups) {
            let (Call::Outcome(OutcomeRequest { list, id, .. }), Answer::Recorded(recorded)) = call else {
                panic!("{call:?}")
            };
            assert!(
                recorded.outcome.as_ref() == Some(&self.outcomes[&(list, id)]),
                "another outcome at {node}"
            );
        }
    }
}

fn item_name(item: usize) -> String {
    format!("an item, number {item:04}")
}

fn add(list: &str, item: &str) -> Call {
    Call::Add(AddRequest { list: list.into(), item: item.into(), ..Default::default() })
}

fn claim(list: &str, item: &str) -> Call {
    let (list, item, shopper) = (list.into(), item.into(), new_id());
    Call::Claim(ClaimRequest { list, item, shopper, brief: true, ..Default::default() })
}

/// Has one node answer every call. One that meets a passing error is sent again under its id.
fn send(cluster: &Cluster, node: &str, calls: impl IntoIterator<Item = Call>) -> Vec<(Call, Answer)> {
    const AT_ONCE: usize = 512;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let options = Options {
            deadline: Duration::from_secs(30),
            patience: Duration::from_secs(5),
            ..Options::default()
        };
        let mut pipeline = Pipeline::connect(&[cluster.grpc(node)], options).await.unwrap();
        let submission = |call| Submission { call, route: Route::Node(node.into()), session: 0 };
        let (mut calls, mut finished, mut answered) = (calls.into_iter(), Vec::new(), Vec::new());
        let (mut waiting, mut last_answer) = (0, Instant::now());
        loop {
            for call in calls.by_ref().take(AT_ONCE - waiting) {
                pipeline.submit(submission(call), ());
                waiting += 1;
            }
            if waiting == 0 {
                return answered;
            }
            pipeline.finished(&mut finished).await;
            for done in finished.drain(..) {
                match done.result {
                    Ok(answer) => {
                        answered.push((done.call, answer));
                        (waiting, last_answer) = (waiting - 1, Instant::now());
                    }
                    Err(error) => {
                        assert!(
                            last_answer.elapsed() < PATIENCE,
                            "{node} keeps saying {error} to {:?}",
                            done.call
                        );
                        pipeline.submit(submission(done.call), ());
                    }
                }
            }
        }
    })
}

fn status(cluster: &Cluster, node: &str) -> Value {
    get(&cluster.url(node, "/v1/status")).json
}

/// Summed over its labels.
fn metric(cluster: &Cluster, node: &str, name: &str) -> f64 {
    let text = get(&cluster.url(node, "/metrics")).text;
    let lines = text.lines().filter(|line| line.starts_with(&format!("trellis_{name}")));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

fn start_empty(cluster: &Cluster, node: &str) {
    cluster.kill(node).unwrap();
    cluster.wipe_disk(node).unwrap();
    cluster.restart(node);
}

/// Until all nodes say at one time that they have everything.
fn await_calm(cluster: &Cluster, size: Size) {
    let is_calm = |node: &&str| {
        let status = status(cluster, node);
        ["rejoining", "unsettled", "catching_up", "moving", "download_bytes"]
            .iter()
            .all(|count| status[count] == 0)
    };
    wait(size, "no node is catching up", || cluster.running().iter().all(is_calm));
}

#[track_caller]
fn wait(size: Size, what: &str, is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < size.patience, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

fn step(what: &str, work: impl FnOnce()) {
    eprintln!("-- {what}");
    let began = Instant::now();
    work();
    eprintln!("   {:.0} s", began.elapsed().as_secs_f64());
}

/// So that a failed step does not leave the shoppers running.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
