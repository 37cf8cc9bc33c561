//! The proxy, over real sockets. A slow machine can only make things later, so delays and caps are
//! held against their lower bounds here; `examples/measure.rs` shows how close they come.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use trellis_demo::{Network, NetworkConfig, RoundTrips};

const ROUND_TRIP: Duration = Duration::from_millis(40);
const PATIENCE: Duration = Duration::from_secs(60);
const NODES: [(&str, &str); 4] = [("a-1", "a"), ("a-2", "a"), ("b-1", "b"), ("c-1", "c")];

struct World {
    network: Network,
    listeners: Vec<TcpListener>,
}

impl World {
    fn new() -> Self {
        let config = NetworkConfig { round_trips: RoundTrips::uniform(ROUND_TRIP), ..Default::default() };
        let network = Network::start("127.0.0.1:0".parse().unwrap(), config).unwrap();
        let listeners = NODES.map(|(node, region)| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            network.register(node, region, listener.local_addr().unwrap());
            listener
        });
        Self { network, listeners: listeners.into() }
    }

    fn listener(&self, node: &str) -> &TcpListener {
        &self.listeners[NODES.iter().position(|(name, _)| *name == node).unwrap()]
    }

    fn send(&self, request: &str) -> TcpStream {
        let mut socket = patient(TcpStream::connect(self.network.address()).unwrap());
        socket.write_all(request.as_bytes()).unwrap();
        socket
    }

    fn dial(&self, from: &str, to: &str) -> TcpStream {
        let target = self.listener(to).local_addr().unwrap();
        self.send(&format!("CONNECT {target} HTTP/1.1\r\nFrom: {from}\r\n\r\n"))
    }

    fn connect(&self, from: &str, to: &str) -> (TcpStream, TcpStream) {
        let mut dialler = self.dial(from, to);
        assert_eq!(status(&mut dialler), 200);
        (dialler, patient(self.listener(to).accept().unwrap().0))
    }
}

fn patient(socket: TcpStream) -> TcpStream {
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}

fn status(socket: &mut TcpStream) -> u16 {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.extend(receive(socket, 1));
    }
    str::from_utf8(&head[9..12]).unwrap().parse().unwrap()
}

fn receive(mut socket: &TcpStream, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    socket.read_exact(&mut bytes).unwrap();
    bytes
}

#[track_caller]
fn assert_passes(mut from: &TcpStream, to: &TcpStream) {
    from.write_all(b"ping").unwrap();
    assert_eq!(receive(to, 4), b"ping");
}

#[track_caller]
fn assert_silent(socket: &TcpStream) {
    socket.set_read_timeout(Some(4 * ROUND_TRIP)).unwrap();
    assert_eq!(socket.peek(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
}

#[track_caller]
fn assert_held(mut from: &TcpStream, to: &TcpStream) {
    from.write_all(b"held").unwrap();
    assert_silent(to);
}

/// Writes until the socket has taken nothing for a second, and says how much it took.
fn fill(mut socket: &TcpStream, at_most: usize) -> usize {
    socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let mut written = 0;
    while written < at_most
        && let Ok(length) = socket.write(&[7; 1 << 16])
    {
        written += length;
    }
    written
}

#[test]
fn opening_takes_a_round_trip_and_bytes_take_half_of_one() {
    let world = World::new();
    let started = Instant::now();
    let (a, b) = world.connect("a-1", "b-1");
    assert!(started.elapsed() >= ROUND_TRIP);
    for (from, to) in [(&a, &b), (&b, &a)] {
        let started = Instant::now();
        assert_passes(from, to);
        assert!(started.elapsed() >= ROUND_TRIP / 2);
    }
}

#[test]
fn a_stream_arrives_whole_through_cuts_and_is_counted() {
    let world = World::new();
    let (mut a, mut b) = world.connect("a-1", "b-1");
    let sent: Vec<u8> = (0..6_000_000u32).flat_map(u32::to_le_bytes).collect();
    let mut received = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| {
            sent.chunks(7919).for_each(|chunk| a.write_all(chunk).unwrap());
            a.shutdown(Shutdown::Write).unwrap();
        });
        let reader = scope.spawn(|| b.read_to_end(&mut received).unwrap());
        for _ in (0..20).take_while(|_| !reader.is_finished()) {
            world.network.partition(&["b"]).unwrap();
            thread::sleep(Duration::from_millis(10));
            world.network.heal();
            thread::sleep(Duration::from_millis(25));
        }
    });
    assert!(received == sent);
    assert_passes(&b, &a);
    let between = |from: &str, to: &str| {
        world.network.traffic().iter().find(|pair| pair.from == from && pair.to == to).unwrap().bytes
    };
    assert_eq!((between("a", "b"), between("b", "a"), between("a", "c")), (24_000_000, 4, 0));
    assert_eq!(world.network.wan_bytes(), 24_000_004);
}

#[test]
fn a_cut_holds_bytes_closes_and_dials_until_it_heals() {
    let world = World::new();
    let (a, mut b) = world.connect("a-1", "b-1");
    let (a_to_c, c) = world.connect("a-1", "c-1");
    world.network.partition(&["b"]).unwrap();
    assert_held(&b, &a);
    assert_held(&a, &b);
    a.shutdown(Shutdown::Write).unwrap();
    let mut dialling = world.dial("c-1", "b-1");
    assert_silent(&dialling);
    assert_silent(&b);
    assert_passes(&a_to_c, &c);

    world.network.heal();
    let mut rest = Vec::new();
    b.read_to_end(&mut rest).unwrap();
    assert_eq!((rest.as_slice(), receive(&a, 4).as_slice()), (&b"held"[..], &b"held"[..]));
    assert_eq!(status(&mut dialling), 200);
}

#[test]
fn what_a_cut_held_from_a_node_that_died_never_arrives() {
    let world = World::new();
    let (a, mut b) = world.connect("a-1", "b-1");
    let (survivor, b_too) = world.connect("a-2", "b-1");
    world.network.partition(&["b"]).unwrap();
    assert_held(&a, &b);
    assert_held(&survivor, &b_too);
    drop(a);
    world.network.drop_held_from("a-1");
    assert_silent(&b);
    world.network.heal();
    assert_eq!(b.read(&mut [0]).unwrap(), 0);
    assert_eq!(receive(&b_too, 4), b"held");
}

#[test]
fn a_dial_that_was_given_up_during_a_cut_never_arrives() {
    let world = World::new();
    world.network.partition(&["b"]).unwrap();
    let mut given_up = world.dial("a-1", "b-1");
    given_up.shutdown(Shutdown::Write).unwrap();
    assert_eq!(given_up.read(&mut [0]).unwrap(), 0);
    world.network.heal();
    let (a, b) = world.connect("a-1", "b-1");
    assert_passes(&a, &b);
}

#[test]
fn a_one_way_cut_lets_the_other_direction_through() {
    let world = World::new();
    let (a, b) = world.connect("a-1", "b-1");
    world.network.partition_one_way(&["b"]).unwrap();
    assert_held(&b, &a);
    assert_passes(&a, &b);
    assert_silent(&world.dial("a-1", "b-1"));
}

#[test]
fn single_links_and_single_nodes_can_be_cut() {
    let world = World::new();
    let [a1_b, a1_c, a2_c, a1_a2] = [("a-1", "b-1"), ("a-1", "c-1"), ("a-2", "c-1"), ("a-1", "a-2")]
        .map(|(from, to)| world.connect(from, to));
    world.network.cut(&["a"], &["b"]).unwrap();
    assert_held(&a1_b.0, &a1_b.1);
    assert_passes(&a2_c.0, &a2_c.1);
    world.network.isolate(&["a-2"]).unwrap();
    assert_held(&a2_c.0, &a2_c.1);
    assert_held(&a1_a2.0, &a1_a2.1);
    assert_silent(&a1_b.1);
    assert_passes(&a1_c.0, &a1_c.1);
    assert!(world.network.isolate(&["mars"]).is_err());
}

#[test]
fn a_cut_or_a_stalled_receiver_pushes_back_on_the_sender() {
    const TOO_MUCH: usize = 200 << 20;
    let world = World::new();
    let (a, _b) = world.connect("a-1", "b-1");
    world.network.partition(&["b"]).unwrap();
    assert!(fill(&a, TOO_MUCH) < TOO_MUCH);
    assert_eq!(world.network.wan_bytes(), 0);

    let (a, c) = world.connect("a-1", "c-1");
    let written = fill(&a, TOO_MUCH);
    assert!(written < TOO_MUCH);
    drop(a);
    assert_eq!(std::io::copy(&mut &c, &mut std::io::sink()).unwrap(), written as u64);
}

#[test]
fn a_cap_is_shared_evenly_by_the_connections_of_a_pair() {
    const EACH: usize = 1_000_000;
    let world = World::new();
    world.network.set_bandwidth_between("a", "b", Some(16.0)).unwrap();
    let connections = [world.connect("a-1", "b-1"), world.connect("a-2", "b-1")];
    let received = [AtomicUsize::new(0), AtomicUsize::new(0)];
    world.network.partition(&["b"]).unwrap();
    let started = thread::scope(|scope| {
        for (index, (sender, receiver)) in connections.iter().enumerate() {
            let received = &received;
            scope.spawn(move || (&mut &*sender).write_all(&vec![0; EACH]).unwrap());
            scope.spawn(move || {
                while received[index].fetch_add(receive(receiver, 1000).len(), Ordering::Relaxed)
                    < EACH - 1000
                {}
                assert!(received[1 - index].load(Ordering::Relaxed) > EACH / 2);
            });
        }
        thread::sleep(4 * ROUND_TRIP);
        let started = Instant::now();
        world.network.heal();
        started
    });
    assert!(started.elapsed() >= Duration::from_secs(1));
}

#[test]
fn a_node_that_is_down_refuses_and_strangers_are_turned_away() {
    let world = World::new();
    let (a, c) = world.connect("a-1", "c-1");
    drop(c);
    assert_eq!((&a).read(&mut [0]).unwrap(), 0);
    // Port 1 is privileged, so no other test can be listening there.
    world.network.register("c-2", "c", "127.0.0.1:1".parse().unwrap());
    assert_eq!(status(&mut world.send("CONNECT 127.0.0.1:1 HTTP/1.1\r\nfrom: a-1\r\n\r\n")), 502);
    assert_eq!(status(&mut world.dial("stranger", "a-1")), 403);
    assert_eq!(status(&mut world.send("CONNECT 127.0.0.1:2 HTTP/1.1\r\nFrom: a-1\r\n\r\n")), 403);
    assert_eq!(status(&mut world.send("GET / HTTP/1.1\r\n\r\n")), 400);
}
