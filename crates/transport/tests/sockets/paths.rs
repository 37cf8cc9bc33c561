//! Two nodes with a NAT between them that loses, repeats or refuses UDP packets.

use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::thread::{sleep, spawn};
use std::time::Duration;

use trellis_mesh::Lane;
use trellis_transport::{Channel, Flow, Writes};

use crate::cluster::{Cluster, certificate, id, wait_until};
use crate::{reach, traffic};

const FLOWS: [Flow; 5] =
    [Flow::Urgent, Flow::Lane(Lane::Order), Flow::Edits(0), Flow::Edits(7), Flow::Lane(Lane::Bulk)];

/// Passes TCP on to `target`, and as many `copies` of each UDP packet as that says for its length.
fn nat(target: SocketAddr, mut copies: impl FnMut(usize) -> usize + Send + 'static) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let socket = UdpSocket::bind(address).unwrap();
    spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(target).unwrap();
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                to.set_nodelay(true).unwrap();
                spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
    });
    spawn(move || {
        let (mut packet, mut dialler) = ([0; 2000], target);
        while let Ok((length, from)) = socket.recv_from(&mut packet) {
            dialler = if from == target { dialler } else { from };
            for _ in 0..copies(length) {
                let _ = socket.send_to(&packet[..length], if from == target { dialler } else { target });
            }
        }
    });
    address
}

fn pair(copies: impl FnMut(usize) -> usize + Send + 'static) -> Cluster {
    let cluster = Cluster::new(2, None, Some(certificate()));
    cluster.nodes[0].transport.set_addresses([(id(1), nat(cluster.nodes[1].address, copies).to_string())]);
    cluster.nodes[1].transport.set_addresses([]);
    reach(&cluster, 0, 1);
    cluster
}

fn tunnelled(cluster: &Cluster) -> [bool; 2] {
    [traffic(cluster, 0, 1).is_tunnelled, traffic(cluster, 1, 0).is_tunnelled]
}

/// Every frame must arrive once, and those of a stream in order.
fn exchange(cluster: &Cluster) {
    const EACH: u16 = 300;
    let payload = |n: u16| n.to_be_bytes().repeat(if n % 20 == 7 { 1500 } else { 1 + usize::from(n) });
    for (from, to) in [(0, 1), (1, 0)] {
        for n in 0..EACH {
            let mut writes = Writes::default();
            for (channel, flow) in (0..).map(Channel).zip(FLOWS) {
                assert!(cluster.nodes[from].transport.queue(id(to), flow, channel, payload(n), &mut writes));
            }
            drop(writes);
            sleep(Duration::from_millis(1));
        }
        let mut arrived = FLOWS.map(|_| Vec::new());
        while arrived.iter().any(|frames| frames.len() < EACH.into()) {
            for frame in cluster.take(to, 1).into_iter().filter(|frame| frame.payload != "hello") {
                arrived[usize::from(frame.channel.0)].push(frame.payload);
            }
        }
        arrived[0].sort();
        assert!(arrived.into_iter().all(|frames| frames.into_iter().eq((0..EACH).map(payload))));
    }
}

#[test]
fn every_frame_arrives_once_though_packets_are_lost_and_repeated() {
    let mut count = 0;
    let cluster = pair(move |_| {
        count += 1;
        [0, 2].get(count % 19).copied().unwrap_or(1)
    });
    wait_until(|| tunnelled(&cluster) == [false; 2]);
    exchange(&cluster);
    let counts = traffic(&cluster, 0, 1);
    assert!((1..counts.sent_packets / 2).contains(&counts.lost_packets), "{counts:?}");
}

#[test]
fn a_path_of_1280_bytes_is_enough_for_udp() {
    let headers = 40 + 8;
    let cluster = pair(move |length| usize::from(length + headers <= 1280));
    wait_until(|| tunnelled(&cluster) == [false; 2]);
    exchange(&cluster);
}

#[test]
fn where_udp_is_blocked_or_its_packets_are_too_small_frames_go_over_tcp() {
    for longest in [0, 1000] {
        let cluster = pair(move |length| usize::from(length <= longest));
        exchange(&cluster);
        assert_eq!(tunnelled(&cluster), [true; 2]);
    }
}
