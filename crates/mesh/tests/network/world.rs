//! Meshes on a seeded network, advanced a millisecond at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use trellis_mesh::{Clock, Condition, Health, Mesh, NodeId, Now, Region, Settings};

pub const EPOCH_MICROS: u64 = 1_800_000_000_000_000;
const ROUND_TRIPS: [[u64; 5]; 5] = [
    [0, 60, 80, 120, 150],
    [60, 0, 70, 100, 140],
    [80, 70, 0, 90, 130],
    [120, 100, 90, 0, 75],
    [150, 140, 130, 75, 0],
];

pub struct Node {
    pub mesh: Mesh,
    started: u64,
    pub running: bool,
    pub paused: bool,
    pub skew_micros: i64,
    /// How far its uptime has leapt.
    pub leapt_millis: u64,
    pub condition: Condition,
    inbox: Vec<(usize, Vec<u8>)>,
}

/// Of one direction of a link.
#[derive(Clone, Copy, Default)]
pub struct Flaw {
    pub loss: f64,
    pub delay: u64,
}

pub struct World {
    pub nodes: Vec<Node>,
    pub millis: u64,
    pub random: StdRng,
    regions: usize,
    /// In place of the usual five regions' round trips.
    pub round_trip: Option<u64>,
    pub jitter: u64,
    pub loss: f64,
    pub flaws: BTreeMap<(usize, usize), Flaw>,
    /// A cut holds heartbeats back as TCP would, or else loses them.
    pub cuts_hold: bool,
    cuts: BTreeSet<(usize, usize)>,
    held: Vec<(usize, usize, Vec<u8>)>,
    in_flight: BTreeMap<u64, Vec<(usize, usize, Vec<u8>)>>,
    pub heartbeats: usize,
    pub bytes: usize,
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u16)
}

impl World {
    /// Nothing has been sent yet. Odd seeds hold heartbeats at a cut, and even ones lose them.
    pub fn new(seed: u64, nodes: usize, regions: usize) -> Self {
        let mut world = Self {
            nodes: Vec::new(),
            millis: 0,
            random: StdRng::seed_from_u64(seed),
            regions,
            round_trip: None,
            jitter: 3,
            loss: 0.0,
            flaws: BTreeMap::new(),
            cuts_hold: seed % 2 == 1,
            cuts: BTreeSet::new(),
            held: Vec::new(),
            in_flight: BTreeMap::new(),
            heartbeats: 0,
            bytes: 0,
        };
        for node in 0..nodes {
            world.millis += world.random.random_range(0..100);
            let node = world.boot(node, nodes);
            world.nodes.push(node);
        }
        world
    }

    /// Five nodes in five regions, all `Well`, at a random moment between two rounds.
    pub fn settled(seed: u64, round_trip: Option<u64>) -> Self {
        let mut world = Self::new(seed, 5, 5);
        world.round_trip = round_trip;
        world.settle();
        world
    }

    pub fn settle(&mut self) {
        for node in 0..self.nodes.len() {
            self.restart(node);
            let phase = self.random.random_range(0..100);
            self.run(phase);
        }
        let phase = self.random.random_range(0..100);
        self.run(12_000 + phase);
        assert!(self.all_well());
    }

    fn boot(&mut self, node: usize, nodes: usize) -> Node {
        let region = Region((node % self.regions) as u8);
        let settings = Settings { node: id(node), region, regions: self.regions, life: self.random.random() };
        let now = Now { uptime: Duration::ZERO, system_micros: EPOCH_MICROS + self.millis * 1000 };
        let mut mesh = Mesh::new(settings, now);
        mesh.set_neighbours(&(0..nodes).map(id).collect::<Vec<_>>());
        Node {
            mesh,
            started: self.millis,
            running: true,
            paused: false,
            skew_micros: 0,
            leapt_millis: 0,
            condition: Condition::default(),
            inbox: Vec::new(),
        }
    }

    pub fn restart(&mut self, node: usize) {
        let skew_micros = self.nodes[node].skew_micros;
        self.nodes[node] = Node { skew_micros, ..self.boot(node, self.nodes.len()) };
    }

    pub fn cut_one_way(&mut self, from: usize, to: usize) {
        self.cuts.insert((from, to));
    }

    pub fn cut(&mut self, one: usize, other: usize) {
        self.cuts.extend([(one, other), (other, one)]);
    }

    pub fn spoil(&mut self, one: usize, other: usize, flaw: Flaw) {
        self.flaws.extend([((one, other), flaw), ((other, one), flaw)]);
    }

    pub fn isolate(&mut self, node: usize) {
        (0..self.nodes.len()).for_each(|other| self.cut(node, other));
    }

    pub fn works(&self, one: usize, other: usize) -> bool {
        !self.cuts.contains(&(one, other)) && !self.cuts.contains(&(other, one))
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
        for (from, to, heartbeat) in std::mem::take(&mut self.held) {
            let due = self.millis + self.delay(from, to);
            self.in_flight.entry(due).or_default().push((from, to, heartbeat));
        }
    }

    pub fn delay(&self, from: usize, to: usize) -> u64 {
        self.round_trip.unwrap_or(ROUND_TRIPS[from % self.regions % 5][to % self.regions % 5]) / 2 + 1
    }

    pub fn now(&self, node: usize) -> Now {
        let node = &self.nodes[node];
        let system_micros = (EPOCH_MICROS + self.millis * 1000).saturating_add_signed(node.skew_micros);
        Now { uptime: Duration::from_millis(self.millis - node.started + node.leapt_millis), system_micros }
    }

    pub fn clock(&self, node: usize) -> Clock {
        self.nodes[node].mesh.clock(self.now(node))
    }

    pub fn health(&self, observer: usize, node: usize) -> Health {
        self.nodes[observer].mesh.peers().link(id(node)).health
    }

    pub fn route(&self, from: usize, to: usize) -> Option<Vec<usize>> {
        Some(self.nodes[from].mesh.route(id(to))?.iter().map(|relay| usize::from(relay.0)).collect())
    }

    pub fn others_see(&self, node: usize, health: Health) -> bool {
        (0..self.nodes.len()).all(|other| other == node || self.health(other, node) == health)
    }

    pub fn all_well(&self) -> bool {
        (0..self.nodes.len()).all(|n| self.others_see(n, Health::Well) && self.health(n, n) == Health::Well)
    }

    pub fn run(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.step());
    }

    /// Runs, and says for how many of those milliseconds `holds` did.
    pub fn count(&mut self, millis: u64, holds: impl Fn(&Self) -> bool) -> u64 {
        (0..millis)
            .map(|_| {
                self.step();
                u64::from(holds(self))
            })
            .sum()
    }

    #[track_caller]
    pub fn throughout(&mut self, millis: u64, holds: impl Fn(&Self) -> bool) {
        assert_eq!(self.count(millis, holds), millis, "it did not hold throughout");
    }

    /// Runs until `holds`, and says how long that took.
    #[track_caller]
    pub fn within(&mut self, millis: u64, holds: impl Fn(&Self) -> bool) -> u64 {
        let start = self.millis;
        while !holds(self) && self.millis - start < millis + 10_000 {
            self.step();
        }
        let took = self.millis - start;
        assert!(took <= millis, "it took {took} ms, not {millis}");
        took
    }

    fn step(&mut self) {
        self.millis += 1;
        for (from, to, heartbeat) in self.in_flight.remove(&self.millis).unwrap_or_default() {
            self.nodes[to].inbox.push((from, heartbeat));
        }
        for from in 0..self.nodes.len() {
            for (to, heartbeat) in self.turn(from) {
                self.send(from, usize::from(to.0), heartbeat);
            }
        }
    }

    fn turn(&mut self, node: usize) -> Vec<(NodeId, Vec<u8>)> {
        let now = self.now(node);
        let node = &mut self.nodes[node];
        let mut heartbeats = Vec::new();
        if !node.running {
            node.inbox.clear();
        } else if !node.paused {
            let is_reading = self.millis.is_multiple_of(100);
            if is_reading {
                node.mesh.set_condition(now, node.condition);
                node.condition.finished_sync = None;
            }
            if is_reading || !node.inbox.is_empty() || now.uptime >= node.mesh.next_wake() {
                for (from, heartbeat) in node.inbox.drain(..) {
                    node.mesh.receive(now, id(from), &heartbeat).unwrap();
                }
                node.mesh.tick(now, &mut heartbeats);
                assert!(node.mesh.next_wake() > now.uptime, "it would spin");
            }
        }
        heartbeats
    }

    fn send(&mut self, from: usize, to: usize, heartbeat: Vec<u8>) {
        self.heartbeats += 1;
        self.bytes += heartbeat.len();
        // The heartbeat's two copies, and the frames since the last if this link is the way that they take.
        let flaw = self.flaws.get(&(from, to)).copied().unwrap_or_default();
        let packets = if self.nodes[from].mesh.route(id(to)) == Some(&[]) { 50 } else { 2 };
        let lost =
            Vec::from_iter((0..packets).filter(|_| flaw.loss > 0.0 && self.random.random_bool(flaw.loss)));
        self.nodes[from].mesh.count_packets(id(to), packets, lost.len() as u64);
        if lost.starts_with(&[0, 1]) {
            return;
        }
        if self.cuts.contains(&(from, to)) {
            if self.cuts_hold {
                self.held.push((from, to, heartbeat));
            }
        } else if !self.random.random_bool(self.loss) {
            let due =
                self.millis + self.delay(from, to) + flaw.delay + self.random.random_range(0..=self.jitter);
            self.in_flight.entry(due).or_default().push((from, to, heartbeat));
        }
    }
}
