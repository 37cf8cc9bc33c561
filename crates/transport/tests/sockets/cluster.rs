//! Transports in one process, each in a region of its own, joined directly or by the demo's network.

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use trellis_demo::{Network, NetworkConfig, RoundTrips};
use trellis_mesh::{Condition, Health, NodeId, Peers, Region};
use trellis_transport::{Config, Frame, Shell, Tls, Transport};

const PATIENCE: Duration = Duration::from_secs(90);

pub fn id(node: usize) -> NodeId {
    NodeId(node as u16)
}

pub fn name(node: usize) -> String {
    format!("node-{node}")
}

/// Says how long it took.
#[track_caller]
pub fn wait_until(mut holds: impl FnMut() -> bool) -> Duration {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(1));
    }
    start.elapsed()
}

/// A certificate for loopback from an authority of its own.
pub fn certificate() -> Tls {
    Tls::new(&pem()).unwrap()
}

pub fn pem() -> trellis_transport::Pem {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let certificate = CertificateParams::new(["127.0.0.1".into()]).unwrap().signed_by(&key, &authority);
    trellis_transport::Pem {
        certificate: certificate.unwrap().pem().into(),
        key: key.serialize_pem().into(),
        authority: authority.pem().into(),
    }
}

#[derive(Default)]
pub struct Inbox {
    pub frames: Mutex<Vec<Frame>>,
    pub peers: Mutex<Arc<Peers>>,
    pub condition: Mutex<Condition>,
}

impl Shell for Inbox {
    fn receive(&self, frame: Frame) {
        self.frames.lock().unwrap().push(frame);
    }

    fn peers_changed(&self, peers: &Arc<Peers>) {
        *self.peers.lock().unwrap() = peers.clone();
    }

    fn condition(&self) -> Condition {
        *self.condition.lock().unwrap()
    }
}

pub struct Node {
    pub transport: Transport,
    pub inbox: Arc<Inbox>,
    pub address: SocketAddr,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    network: Option<Network>,
    regions: usize,
    tls: Option<Tls>,
}

impl Cluster {
    /// They know each other's addresses, but are not yet neighbours.
    pub fn new(nodes: usize, round_trip: Option<Duration>, tls: Option<Tls>) -> Self {
        let network = round_trip.map(|round_trip| {
            let config = NetworkConfig { round_trips: RoundTrips::uniform(round_trip), ..Default::default() };
            Network::start("127.0.0.1:0".parse().unwrap(), config).unwrap()
        });
        let mut cluster = Self { nodes: Vec::new(), network, regions: nodes, tls };
        (0..nodes).for_each(|node| cluster.start(node, |_| {}));
        cluster
    }

    pub fn befriended(self) -> Self {
        self.befriend();
        self.wait_until_well();
        self
    }

    /// Starts a node on a new port, in place of any with that number.
    pub fn start(&mut self, node: usize, change: impl FnOnce(&mut Config)) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut config = Config {
            cluster: "test".into(),
            node: id(node),
            name: name(node),
            region: Region(node as u8),
            regions: self.regions,
            formats: trellis_format::Formats { oldest: 4, newest: 4 },
            // Another test's node may come to listen on a port that this cluster has given up.
            secret: format!("the secret of {:?}", std::thread::current().id()).into(),
            tls: self.tls.clone(),
            proxy: self.network.as_ref().map(|network| network.address().to_string()),
        };
        change(&mut config);
        if let Some(network) = &self.network {
            network.register(&config.name, &format!("region-{node}"), address);
        }
        let inbox = Arc::<Inbox>::default();
        let transport = Transport::start(config, listener, inbox.clone()).unwrap();
        self.nodes.splice(node..self.nodes.len().min(node + 1), [Node { transport, inbox, address }]);
        for node in &self.nodes {
            node.transport
                .set_addresses((0..).map(NodeId).zip(self.nodes.iter().map(|n| n.address.to_string())));
        }
    }

    pub fn befriend(&self) {
        let all: Vec<NodeId> = (0..self.nodes.len()).map(id).collect();
        self.nodes.iter().for_each(|node| node.transport.set_neighbours(&all));
    }

    pub fn network(&self) -> &Network {
        self.network.as_ref().unwrap()
    }

    pub fn health(&self, observer: usize, node: usize) -> Health {
        self.nodes[observer].inbox.peers.lock().unwrap().link(id(node)).health
    }

    pub fn wait_until_well(&self) -> Duration {
        let all = || 0..self.nodes.len();
        wait_until(|| all().all(|one| all().all(|other| self.health(one, other) == Health::Well)))
    }

    /// Waits until `count` frames have come to a node, and takes them.
    #[track_caller]
    pub fn take(&self, node: usize, count: usize) -> Vec<Frame> {
        let frames = &self.nodes[node].inbox.frames;
        wait_until(|| frames.lock().unwrap().len() >= count);
        std::mem::take(&mut frames.lock().unwrap())
    }
}
