//! The transport over real sockets. These check what happens; `examples/measure_transport.rs` says how fast.

mod cluster;
mod paths;

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::Buf;
use cluster::{Cluster, certificate, id, name, wait_until};
use trellis_mesh::Health::{Ailing, Down};
use trellis_mesh::Lane;
use trellis_transport::{Channel, Config, Frame, MAX_FRAME, Traffic};

const LANES: [Lane; 3] = [Lane::Order, Lane::Live, Lane::Bulk];
const NEAR: Option<Duration> = Some(Duration::from_millis(20));

fn traffic(cluster: &Cluster, from: usize, to: usize) -> Traffic {
    cluster.nodes[from].transport.traffic().into_iter().find(|traffic| traffic.node == id(to)).unwrap()
}

/// Sends until a frame has arrived on every lane, since any one may be lost.
fn reach(cluster: &Cluster, from: usize, to: usize) {
    let frames = &cluster.nodes[to].inbox.frames;
    frames.lock().unwrap().clear();
    for lane in LANES {
        let frame = Frame { from: id(from), lane, channel: Channel(7), payload: "hello".into() };
        wait_until(|| {
            cluster.nodes[from].transport.send(id(to), lane, frame.channel, frame.payload.clone());
            frames.lock().unwrap().contains(&frame)
        });
    }
}

#[test]
fn frames_from_many_threads_arrive_whole_once_and_in_order() {
    let ways = [None, Some(Duration::ZERO)].map(|proxy| [(proxy, None), (proxy, Some(certificate()))]);
    for (proxy, tls) in ways.into_iter().flatten() {
        let cluster = Cluster::new(2, proxy, tls);
        let payload = |n: usize| vec![n as u8; if n % 500 == 7 { 700_000 } else { n % 300 }];
        std::thread::scope(|scope| {
            for thread in 0..6 {
                let (transport, lane) = (&cluster.nodes[0].transport, LANES[usize::from(thread) % 3]);
                scope.spawn(move || {
                    for n in 0..5000 {
                        wait_until(|| transport.send(id(1), lane, Channel(thread), payload(n)));
                    }
                });
            }
        });
        let mut next = [0; 6];
        for frame in cluster.take(1, 30_000) {
            let thread = usize::from(frame.channel.0);
            assert!(frame.from == id(0) && frame.lane == LANES[thread % 3]);
            assert!(frame.payload == payload(next[thread]));
            next[thread] += 1;
        }
        assert_eq!(next, [5000; 6]);
        assert!(traffic(&cluster, 1, 0).received_bytes > 6 * 10 * 700_000);
        wait_until(|| {
            let (received, sender) = (traffic(&cluster, 1, 0).received_bytes, traffic(&cluster, 0, 1));
            // A tunnel drops nothing. Over UDP, the probes that come before the peer is ready do not count as lost.
            let lost = if proxy.is_some() { 0 } else { 1500 * (sender.lost_packets + 16) };
            (received..=received + lost).contains(&sender.sent_bytes)
        });
    }
}

#[test]
fn a_giant_frame_arrives_and_one_beyond_the_limit_is_refused() {
    for tls in [None, Some(certificate())] {
        let cluster = Cluster::new(2, None, tls);
        let payload: Vec<u8> = (0..80 << 20).map(|at| (at % 251) as u8).collect();
        let send = |payload| cluster.nodes[0].transport.send(id(1), Lane::Bulk, Channel(0), payload);
        assert!(!send(vec![0; MAX_FRAME + 1]));
        assert!(send(payload.clone()));
        assert!(cluster.take(1, 1)[0].payload == payload);
    }
}

#[test]
fn a_node_answers_one_whose_address_it_lacks() {
    let cluster = Cluster::new(2, NEAR, None);
    cluster.nodes[1].transport.set_addresses([]);
    reach(&cluster, 0, 1);
    reach(&cluster, 1, 0);
    assert_eq!((cluster.health(0, 1), traffic(&cluster, 1, 0).connections), (Down, 1));
}

#[test]
fn idle_connections_close_except_one_for_each_neighbour() {
    let cluster = Cluster::new(3, NEAR, None);
    for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
        for lane in LANES {
            cluster.nodes[from].transport.send(id(to), lane, Channel(0), "at once");
        }
    }
    reach(&cluster, 0, 2);
    cluster.nodes[0].transport.set_neighbours(&[id(1)]);
    wait_until(|| traffic(&cluster, 0, 2).connections + traffic(&cluster, 2, 0).connections == 0);
    reach(&cluster, 0, 1);
    wait_until(|| traffic(&cluster, 0, 1).connections == 1);
    reach(&cluster, 2, 0);
}

#[test]
fn a_frame_that_is_on_its_way_when_its_connection_is_closed_as_idle_arrives() {
    let cluster = Cluster::new(2, Some(Duration::from_millis(600)), None);
    cluster.nodes[0].transport.send(id(1), Lane::Order, Channel(0), "first");
    cluster.take(1, 1);
    let has_closed = |node: usize| traffic(&cluster, node, 1 - node).connections == 0;
    wait_until(|| has_closed(0) || has_closed(1));
    let closer = usize::from(!has_closed(0));
    cluster.nodes[1 - closer].transport.send(id(closer), Lane::Order, Channel(0), "last");
    assert_eq!(cluster.take(closer, 1)[0].payload, "last");
}

#[test]
fn a_stop_and_a_restart_at_another_address_are_noticed() {
    let mut cluster = Cluster::new(3, None, Some(certificate())).befriended();
    cluster.nodes[2].inbox.condition.lock().unwrap().stopping = true;
    wait_until(|| cluster.health(0, 2) == Ailing && cluster.health(2, 2) == Ailing);
    cluster.nodes[2].transport.stop();
    wait_until(|| cluster.health(0, 2) == Down);
    assert!(!cluster.nodes[0].transport.send(id(2), Lane::Order, Channel(0), "lost"));
    assert!(cluster.nodes[0].transport.is_failing(id(2)));
    cluster.start(2, |_| {});
    let cluster = cluster.befriended();
    reach(&cluster, 0, 2);
    reach(&cluster, 2, 1);
    let clock = cluster.nodes[2].transport.clock();
    assert!(clock.passed_micros > 0 && clock.wall_micros.abs_diff(clock.passed_micros) < 10_000_000);
}

#[test]
fn a_node_that_is_no_neighbour_stops_counting_as_failing_when_it_is_back() {
    let mut cluster = Cluster::new(2, None, None);
    wait_until(|| {
        cluster.nodes[1].transport.stop();
        wait_until(|| {
            cluster.nodes[0].transport.send(id(1), Lane::Live, Channel(0), "lost");
            cluster.nodes[0].transport.is_failing(id(1))
        });
        wait_until(|| cluster.nodes[0].transport.queued_bytes(id(1), Lane::Live) == 0);
        cluster.start(1, |_| {});
        wait_until(|| !cluster.nodes[0].transport.is_failing(id(1)));
        // Otherwise the failure was only forgotten, as it may be first on a slow machine.
        traffic(&cluster, 0, 1).connections > 0
    });
}

#[test]
fn a_watched_node_shows_in_peers() {
    let cluster = Cluster::new(2, NEAR, None);
    cluster.nodes[0].transport.watch(id(1));
    wait_until(|| cluster.health(0, 1) != Down && cluster.health(1, 0) != Down);
    assert!(cluster.nodes[0].transport.peers().link(id(1)).round_trip >= NEAR.unwrap());
}

#[test]
fn frames_are_relayed_along_a_row_of_regions() {
    let cluster = Cluster::new(4, NEAR, None).befriended();
    cluster.network().cut(&[name(0)], &[name(2), name(3)]).unwrap();
    cluster.network().cut_one_way(&[name(3)], &[name(1)]).unwrap();
    wait_until(|| traffic(&cluster, 0, 3).relays == Some(vec![id(1), id(2)]));
    wait_until(|| traffic(&cluster, 3, 0).relays == Some(vec![id(2), id(1)]));
    reach(&cluster, 0, 3);
    reach(&cluster, 3, 0);
    assert!(traffic(&cluster, 2, 3).relayed_frames >= 3);
    cluster.network().heal();
    wait_until(|| traffic(&cluster, 0, 3).relays == Some(vec![]));
    reach(&cluster, 0, 3);
}

#[test]
fn queues_are_bounded_and_are_dropped_with_their_connections_in_a_long_cut() {
    let cluster = Cluster::new(3, NEAR, None);
    reach(&cluster, 0, 1);
    cluster.network().isolate(&[name(0)]).unwrap();
    let sender = &cluster.nodes[0].transport;
    let megabyte = bytes::Bytes::from(vec![0; 1 << 20]);
    for to in [id(1), id(2)] {
        wait_until(|| !sender.send(to, Lane::Live, Channel(0), megabyte.clone()));
        assert!(sender.queued_bytes(to, Lane::Live) < 11 << 20);
    }
    wait_until(|| sender.is_failing(id(2)) && sender.queued_bytes(id(2), Lane::Live) == 0);
    cluster.befriend();
    wait_until(|| traffic(&cluster, 0, 1).connections == 0 && sender.queued_bytes(id(1), Lane::Live) == 0);
    cluster.network().heal();
    cluster.wait_until_well();
    reach(&cluster, 0, 1);
    reach(&cluster, 2, 0);
}

#[test]
fn no_frame_arrives_twice_while_links_come_and_go() {
    let cluster = Cluster::new(3, NEAR, None).befriended();
    let mut sent = 0u64;
    for (cut_off, millis) in [(vec![1], 600), (vec![1, 2], 1500), (vec![2], 300), (vec![1], 1500)] {
        cluster.network().cut(&[name(0)], &cut_off.into_iter().map(name).collect::<Vec<_>>()).unwrap();
        for step in 0..millis + 500 {
            if step == millis {
                cluster.network().heal();
            }
            sent += 1;
            let payload = sent.to_be_bytes().repeat(100);
            cluster.nodes[0].transport.send(id(1), LANES[step % 3], Channel(0), payload);
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    let mut seen = BTreeSet::new();
    for mut frame in cluster.take(1, 1) {
        assert!(frame.payload.len() == 800 && seen.insert(frame.payload.get_u64()));
    }
    reach(&cluster, 0, 1);
}

#[test]
fn a_stranger_can_neither_send_nor_receive() {
    use trellis_transport::{Pem, Tls};
    static OURS: std::sync::LazyLock<Pem> = std::sync::LazyLock::new(cluster::pem);
    let strangers: [fn(&mut Config); 5] = [
        |config| config.secret = "a guess".into(),
        |config| config.cluster = "another".into(),
        |config| config.node = id(9),
        |config| config.tls = None,
        |config| {
            let pem = Pem { authority: OURS.authority.clone(), ..cluster::pem() };
            config.tls = Some(Tls::new(&pem).unwrap());
        },
    ];
    for (index, stranger) in strangers.into_iter().enumerate() {
        let mut cluster = Cluster::new(2, None, Some(Tls::new(&OURS).unwrap()));
        cluster.start(1, stranger);
        // A member under another number may send as itself, but must not be taken for the one dialled.
        for (from, to) in [(0, 1), (1, 0)].into_iter().take(if index == 2 { 1 } else { 2 }) {
            cluster.nodes[from].transport.send(id(to), Lane::Order, Channel(0), "secret");
            wait_until(|| traffic(&cluster, from, to).dropped_frames == 1);
            assert_eq!(cluster.take(to, 0), []);
        }
    }
}

#[test]
fn junk_and_silence_at_the_port_are_shown_out() {
    let cluster = Cluster::new(2, None, None);
    for junk in [&[0xff; 100][..], b"GET / HTTP/1.1\r\n\r\n", b""] {
        let mut socket = TcpStream::connect(cluster.nodes[1].address).unwrap();
        socket.write_all(junk).unwrap();
        reach(&cluster, 0, 1);
        let _closed_or_reset = socket.read_to_end(&mut Vec::new());
    }
}
