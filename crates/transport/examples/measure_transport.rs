//! The figures in `journal/mesh.md`. Linux only.
//!
//!     cargo run --release -p trellis-transport --example measure_transport -- frames | bulk | idle | cut SECONDS
//!
//! For those in `journal/full-links.md`, run `link 0 ADDRESS ADDRESS MB_PER_S` and `link 1 …` at the two ends of a real link.

#[path = "../tests/sockets/cluster.rs"]
mod cluster;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use cluster::{Cluster, Inbox, certificate, id, name, wait_until};
use trellis_mesh::{Health, Lane, Region};
use trellis_transport::{Channel, Config, Flow, Traffic, Transport, Writes};

const FAR: Option<Duration> = Some(Duration::from_millis(150));

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["frames"] => [false, true].into_iter().for_each(frames),
        ["bulk"] => [false, true].into_iter().for_each(bulk),
        ["idle"] => [5, 16, 30].into_iter().for_each(idle),
        ["cut", seconds] => cut(Duration::from_secs(seconds.parse().expect("a number of seconds"))),
        ["link", node, first, second, rate] => {
            link(node.parse().expect("0 or 1"), [first, second], rate.parse().expect("megabytes a second"))
        }
        _ => eprintln!(
            "say what to measure: frames, bulk, idle, cut SECONDS, or link NODE ADDRESS ADDRESS MB_PER_S"
        ),
    }
}

/// The CPU microseconds that `work` takes, by the threads' names.
fn cpu_of(work: impl FnOnce()) -> BTreeMap<String, f64> {
    let mut micros = BTreeMap::new();
    let mut count = |sign: f64| {
        for thread in std::fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path()) {
            let read = |file| std::fs::read_to_string(thread.join(file)).unwrap();
            let nanos: f64 = read("schedstat").split(' ').next().unwrap().parse().unwrap();
            *micros.entry(read("comm").trim().to_owned()).or_default() += sign * nanos / 1e3;
        }
    };
    count(-1.0);
    work();
    count(1.0);
    micros
}

/// As a host sends: one frame to each of four peers on each of two lanes, every millisecond.
fn frames(tls: bool) {
    const TURNS: usize = 5000;
    let cluster = Cluster::new(5, None, tls.then(certificate)).befriended();
    sleep(Duration::from_millis(500));
    let turns = |send: bool| {
        for _ in 0..TURNS {
            for to in 1..5 {
                for lane in [Lane::Order, Lane::Live].into_iter().filter(|_| send) {
                    cluster.nodes[0].transport.send(id(to), lane, Channel(0), vec![0; 1000]);
                }
                cluster.take(to, 0);
            }
            sleep(Duration::from_millis(1));
        }
    };
    let (without, with) = (cpu_of(|| turns(false)), cpu_of(|| turns(true)));
    let each = |thread: &str| (with[thread] - without[thread]) / (8 * TURNS) as f64;
    let (caller, others) = (each("measure_transpo"), each("peer-packets"));
    println!("tls {tls}: a 1,000-byte frame costs its caller {caller:.1} µs, other threads {others:.1} µs");
}

/// One lane at full speed over 150 ms, while the mesh is watched for false suspicion.
fn bulk(tls: bool) {
    let cluster = Cluster::new(2, FAR, tls.then(certificate)).befriended();
    let (sender, frame) = (&cluster.nodes[0].transport, Bytes::from(vec![7; 256 << 10]));
    let (start, mut received, mut suspected) = (Instant::now(), 0, false);
    while start.elapsed() < Duration::from_secs(10) {
        while sender.queued_bytes(id(1), Lane::Bulk) < 4 << 20 {
            sender.send(id(1), Lane::Bulk, Channel(0), frame.clone());
        }
        received += cluster.take(1, 0).len() * frame.len();
        suspected |= cluster.health(0, 1) != Health::Well || cluster.health(1, 0) != Health::Well;
        sleep(Duration::from_millis(1));
    }
    println!("tls {tls}: {} MB/s, suspected: {suspected}", received / 10_000_000);
}

fn idle(neighbours: usize) {
    let mut cluster = Cluster::new(neighbours + 1, None, Some(certificate()));
    // Real nodes do not beat in step, and each heartbeat wakes its receiver.
    for node in 0..=neighbours {
        sleep(Duration::from_millis(37));
        cluster.start(node, |_| {});
    }
    let cluster = cluster.befriended();
    sleep(Duration::from_secs(13));
    let sent = || cluster.nodes[0].transport.traffic().iter().map(|peer| peer.sent_bytes).sum::<u64>();
    let before = sent();
    let micros: f64 = cpu_of(|| sleep(Duration::from_secs(10))).values().sum();
    let percent = micros / 1e5 / cluster.nodes.len() as f64;
    println!("{neighbours} neighbours, with TLS: {percent:.2}% of a core, {} B/s", (sent() - before) / 10);
}

fn cut(length: Duration) {
    let cluster = Cluster::new(5, FAR, None).befriended();
    sleep(Duration::from_secs(3));
    cluster.network().isolate(&[name(4)]).unwrap();
    let down = wait_until(|| (0..4).all(|node| cluster.health(node, 4) == Health::Down));
    sleep(length.saturating_sub(down));
    cluster.network().heal();
    let well = cluster.wait_until_well();
    cluster.nodes[0].transport.send(id(4), Lane::Order, Channel(0), "first");
    let first = well + wait_until(|| !cluster.take(4, 0).is_empty());
    println!(
        "down after {down:.0?}; after the heal, all well in {well:.0?}, first frame there in {first:.0?}"
    );
}

/// Sends on a beat of 2 ms for 30 s, a third of it urgent, and reports on the last 20 s of what the other end sends.
/// The bytes are random, so compression does not help. Both ends need the same clock.
fn link(node: usize, addresses: [&str; 2], megabytes_per_s: f64) {
    const BEAT: Duration = Duration::from_millis(2);
    let (cluster, secret, region) =
        ("test".into(), "only for measuring".to_owned().into(), Region(node as u8));
    let config = Config {
        cluster,
        node: id(node),
        name: name(node),
        region,
        regions: 2,
        secret,
        tls: None,
        proxy: None,
    };
    let inbox = Arc::<Inbox>::default();
    let transport =
        Transport::start(config, TcpListener::bind(addresses[node]).unwrap(), inbox.clone()).unwrap();
    transport.set_addresses([0, 1].map(|node| (id(node), addresses[node].to_owned())));
    transport.set_neighbours(&[id(0), id(1)]);
    wait_until(|| transport.peers().link(id(1 - node)).health == Health::Well);
    let mut noise = [0; 992];
    ring::rand::SecureRandom::fill(&ring::rand::SystemRandom::new(), &mut noise).unwrap();
    let micros = || UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let (start, mut sent, mut ages) = (Instant::now(), 0, BTreeMap::<Lane, Vec<u64>>::new());
    let cpu = cpu_of(|| {
        while start.elapsed().as_secs() < 30 {
            let mut writes = Writes::default();
            while (sent as f64) < start.elapsed().as_secs_f64() * megabytes_per_s * 1e3 {
                let flow = if sent % 3 == 0 { Flow::Urgent } else { Flow::Edits(sent) };
                transport.queue(
                    id(1 - node),
                    flow,
                    Channel(0),
                    [&micros().to_le_bytes(), &noise[..]].concat(),
                    &mut writes,
                );
                sent += 1;
            }
            drop(writes);
            for frame in inbox.frames.lock().unwrap().drain(..).filter(|_| start.elapsed().as_secs() >= 10) {
                let age = micros() - u64::from_le_bytes(*frame.payload.first_chunk().unwrap());
                ages.entry(frame.lane).or_default().push(age / 1000);
            }
            sleep(BEAT);
        }
    });
    for (lane, mut ages) in ages {
        ages.sort_unstable();
        let (rate, p99) = (ages.len() as f64 / 20e3, ages[ages.len() * 99 / 100]);
        print!("{lane:?}: {rate:.2} MB/s, p50 {} ms, p99 {p99} ms; ", ages[ages.len() / 2]);
    }
    let Traffic { sent_bytes, sent_packets, lost_packets, .. } = transport.traffic()[0];
    let cores = cpu.values().sum::<f64>() / 30e6;
    println!(
        "sent {} MB in {sent_packets} packets, of which {lost_packets} were lost; {cores:.2} cores",
        sent_bytes / 1_000_000
    );
}
