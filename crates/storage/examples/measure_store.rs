//! Measures the object store under one node's share of the peak, as fast as it will go.
//!
//!     cargo run --release -p trellis-storage --example measure_store -- FOLDER [SHARDS] [ROUNDS] [MEMORY_MIB]
//!
//! A shard has 39,000 objects of about 700 bytes and an hour of outcomes. A round gives each shard one
//! checkpoint, and stands for 30 seconds. Run it again on the same folder to time opening after a crash.

use std::ops::ControlFlow;
use std::path::Path;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use trellis_replica::store::{Row, Store, Table};
use trellis_storage::{DataFolder, Identity, ObjectStore, StoreOptions};

const OBJECTS: u64 = 39_000;
const WRITE_BACKS: usize = 2_000;
const OUTCOMES: usize = 600;
const ROUNDS_IN_AN_HOUR: u64 = 120;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let number = |index: usize, default| arguments.get(index).map_or(Ok(default), |text| text.parse::<u64>());
    let path = arguments.get(1).ok_or_else(|| anyhow::anyhow!("name a folder"))?;
    let (shards, rounds, memory_mib) = (number(2, 205)? as u32, number(3, 30)?, number(4, 256)?);

    let began = Instant::now();
    let folder =
        DataFolder::open(Path::new(path), &Identity { cluster: "measure".into(), node: "one".into() })?;
    let store = folder.open_store(StoreOptions { memory_bytes: (memory_mib << 20) as usize })?;
    let bases = count(&store, Table::Bases, 0, shards)?;
    println!("opened and read {bases} bases in {:.1?}", began.elapsed());

    let mut load = Load::new(store, shards);
    if bases == 0 {
        load.fill()?;
        load.checkpoint(rounds)?;
    }
    load.read()?;
    // Leaves as a killed process would.
    std::process::exit(0)
}

struct Load {
    store: ObjectStore,
    shards: u32,
    random: SmallRng,
    noise: Vec<u8>,
}

impl Load {
    fn new(store: ObjectStore, shards: u32) -> Self {
        let mut random = SmallRng::seed_from_u64(1);
        let mut noise = vec![0; 1 << 16];
        random.fill_bytes(&mut noise);
        Self { store, shards, random, noise }
    }

    fn value(&mut self, bytes: usize) -> Vec<u8> {
        self.noise[self.random.random_range(0..self.noise.len() - bytes)..][..bytes].to_vec()
    }

    fn object(&mut self, shard: u32, number: u64) -> Row {
        let bytes = self.random.random_range(300..1100);
        Row { table: Table::Objects, key: object_key(shard, number), value: Some(self.value(bytes)) }
    }

    fn outcome(&mut self, shard: u32, round: u64) -> Row {
        let key = [&shard.to_be_bytes()[..], &round.to_be_bytes(), &self.random.random::<[u8; 8]>()].concat();
        Row { table: Table::Outcomes, key, value: Some([&round.to_be_bytes()[..], &self.value(56)].concat()) }
    }

    fn base(&mut self, shard: u32) -> Row {
        Row { table: Table::Bases, key: shard.to_be_bytes().to_vec(), value: Some(self.value(500)) }
    }

    fn fill(&mut self) -> anyhow::Result<()> {
        let meter = Meter::start();
        for shard in 0..self.shards {
            let mut rows: Vec<Row> = (0..OBJECTS).map(|number| self.object(shard, number)).collect();
            for round in 0..ROUNDS_IN_AN_HOUR {
                rows.extend((0..OUTCOMES).map(|_| self.outcome(shard, round)));
            }
            rows.push(self.base(shard));
            self.store.write(rows)?;
        }
        // Lets any background work end before the part that matters is timed.
        while Meter::start().after(Duration::from_secs(1)) > Duration::from_millis(50) {}
        meter.report("fill, for each object", u64::from(self.shards) * OBJECTS);
        Ok(())
    }

    fn checkpoint(&mut self, rounds: u64) -> anyhow::Result<()> {
        let meter = Meter::start();
        let (mut write_backs, mut most_disk, mut slowest) = (0, 0, Duration::ZERO);
        for round in 0..rounds {
            for shard in 0..self.shards {
                self.store.expire_outcomes(shard, trellis_replica::IdTimes::of(0..round));
                let mut numbers = std::collections::BTreeSet::new();
                while numbers.len() < WRITE_BACKS {
                    // Zipf 0.6, by inverting its cumulative distribution.
                    numbers.insert((self.random.random::<f64>().powf(2.5) * OBJECTS as f64) as u64);
                }
                let mut rows: Vec<Row> =
                    numbers.into_iter().map(|number| self.object(shard, number)).collect();
                rows.extend((0..OUTCOMES).map(|_| self.outcome(shard, ROUNDS_IN_AN_HOUR + round)));
                rows.push(self.base(shard));
                let began = Instant::now();
                self.store.write(rows)?;
                slowest = slowest.max(began.elapsed());
                write_backs += WRITE_BACKS as u64;
            }
            most_disk = most_disk.max(self.store.stats().disk_bytes);
        }
        while Meter::start().after(Duration::from_secs(1)) > Duration::from_millis(50) {}
        meter.report("write-back, with making its rows and its share of outcomes", write_backs);
        println!("slowest write {slowest:.0?}; most disk {:.2} GiB", most_disk as f64 / f64::from(1 << 30));
        Ok(())
    }

    fn read(&mut self) -> anyhow::Result<()> {
        const GETS: u64 = 500_000;
        for (what, first) in [("first gets", 0), ("get", 0), ("get of an absent key", OBJECTS)] {
            let meter = Meter::start();
            for _ in 0..GETS {
                let number = first + self.random.random_range(0..OBJECTS);
                let key = object_key(self.random.random_range(0..self.shards), number);
                anyhow::ensure!(self.store.get(Table::Objects, &key)?.is_some() == (first == 0));
            }
            meter.report(what, GETS);
        }
        let meter = Meter::start();
        let rows = count(&self.store, Table::Objects, 0, self.shards.min(20))?;
        meter.report("scanned object", rows);
        println!("{} outcomes kept in shard 0", count(&self.store, Table::Outcomes, 0, 1)?);
        println!(
            "{:?}; peak resident memory {} MiB",
            self.store.stats(),
            own_figure("status", "VmHWM:") >> 10
        );
        Ok(())
    }
}

fn object_key(shard: u32, number: u64) -> Vec<u8> {
    [
        &shard.to_be_bytes()[..],
        format!("list-{:015x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 4).as_bytes(),
    ]
    .concat()
}

fn count(store: &ObjectStore, table: Table, from_shard: u32, to_shard: u32) -> anyhow::Result<u64> {
    let mut rows = 0;
    store.scan(table, &from_shard.to_be_bytes()[..]..&to_shard.to_be_bytes()[..], false, &mut |_, _| {
        rows += 1;
        ControlFlow::Continue(())
    })?;
    Ok(rows)
}

/// A number from a file under `/proc/self`, or zero where there is none.
fn own_figure(file: &str, label: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap_or_default();
    text.lines()
        .find_map(|line| line.strip_prefix(label)?.split_whitespace().next()?.parse().ok())
        .unwrap_or(0)
}

fn process_cpu() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

struct Meter {
    began: Instant,
    cpu: Duration,
    written: u64,
}

impl Meter {
    fn start() -> Self {
        Self { began: Instant::now(), cpu: process_cpu(), written: own_figure("io", "wchar:") }
    }

    /// The CPU that the process used over a pause.
    fn after(self, pause: Duration) -> Duration {
        std::thread::sleep(pause);
        process_cpu() - self.cpu
    }

    fn report(self, what: &str, count: u64) {
        println!(
            "{what}: {:.2} µs of CPU, {} bytes written, {:.0} a second",
            (process_cpu() - self.cpu).as_secs_f64() * 1e6 / count as f64,
            (own_figure("io", "wchar:") - self.written) / count.max(1),
            count as f64 / self.began.elapsed().as_secs_f64(),
        );
    }
}
