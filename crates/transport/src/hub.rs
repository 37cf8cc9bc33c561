//! What all the transport's threads share, and the routing of frames out, in and through.
//!
//! Senders and readers of frames never lock the mesh. They use the copies that the pacemaker publishes.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Instant, SystemTime};

use arc_swap::ArcSwap;
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use trellis_mesh::{ClockRule, Mesh, NodeId, Now, Peers, Settings};

use crate::addresses::Addresses;
use crate::connection::{Connection, Writes};
use crate::dial::Dialler;
use crate::frame::Envelope;
use crate::handshake::Identity;
use crate::peer::Peer;
use crate::quic::Token;
use crate::threads::Runtimes;
use crate::tls::Tls;
use crate::udp::Port;
use crate::{Channel, Config, Flow, Frame, MAX_FRAME, Shell, StartError, door};

pub(crate) struct Hub {
    pub config: Config,
    pub identity: Identity,
    pub dialler: Dialler,
    pub credentials: Option<Tls>,
    pub shell: Arc<dyn Shell>,
    pub runtimes: Runtimes,
    /// Its reader owns it, so that it closes when the threads stop.
    pub port: Weak<Port>,
    started: Instant,

    pub addresses: Mutex<Addresses>,
    pub refused_handshakes: AtomicU64,
    /// The nodes that share shards with this one. Frames for them are dropped while they are `Down`.
    pub chosen: ArcSwap<BTreeSet<NodeId>>,
    /// Every node that there has been traffic with.
    pub known: ArcSwap<HashMap<NodeId, Arc<Peer>>>,
    /// Which connection a packet that came over UDP is for.
    pub by_token: Mutex<HashMap<Token, Arc<Connection>>>,

    pub mesh: Mutex<Mesh>,
    /// Tells the pacemaker that the mesh has had input.
    pub stirred: Notify,
    /// The relays to each neighbour in reach.
    pub routes: ArcSwap<HashMap<NodeId, Vec<NodeId>>>,
    pub peers: ArcSwap<Peers>,
    pub clock_rule: ArcSwap<ClockRule>,
}

fn now_since(started: Instant) -> Now {
    let since_epoch = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Now { uptime: started.elapsed(), system_micros: since_epoch.as_micros() as u64 }
}

impl Hub {
    pub fn new(
        config: Config,
        shell: Arc<dyn Shell>,
        runtimes: Runtimes,
        port: &Arc<Port>,
    ) -> Result<Self, StartError> {
        let identity = Identity::new(&config)?;
        let credentials = config.tls.clone();
        let started = Instant::now();
        let Config { node, region, regions, .. } = config;
        let mesh = Mesh::new(Settings { node, region, regions, life: identity.life }, now_since(started));
        Ok(Self {
            dialler: Dialler::new(&config.name, config.proxy.as_deref()),
            config,
            identity,
            credentials,
            shell,
            runtimes,
            port: Arc::downgrade(port),
            started,
            addresses: Mutex::default(),
            refused_handshakes: AtomicU64::new(0),
            chosen: ArcSwap::default(),
            known: ArcSwap::default(),
            by_token: Mutex::default(),
            routes: ArcSwap::default(),
            peers: ArcSwap::from_pointee(mesh.peers().clone()),
            clock_rule: ArcSwap::from_pointee(mesh.clock_rule()),
            mesh: Mutex::new(mesh),
            stirred: Notify::new(),
        })
    }

    pub fn now(&self) -> Now {
        now_since(self.started)
    }

    pub fn started(&self) -> Instant {
        self.started
    }

    /// Gives the mesh an input, and has it ticked soon.
    pub fn with_mesh<T>(&self, input: impl FnOnce(&mut Mesh, Now) -> T) -> T {
        let mut mesh = self.mesh.lock();
        // Read under the lock, so that the mesh never sees time go back.
        let result = input(&mut mesh, self.now());
        drop(mesh);
        self.stirred.notify_one();
        result
    }

    pub fn peer(&self, node: NodeId) -> Arc<Peer> {
        if let Some(peer) = self.known.load().get(&node) {
            return peer.clone();
        }
        self.known.rcu(|known| {
            let mut known = HashMap::clone(known);
            known.entry(node).or_insert_with(|| Arc::new(Peer::new(node)));
            known
        });
        self.known.load()[&node].clone()
    }

    pub fn spawn_dial(self: &Arc<Self>, peer: &Arc<Peer>) -> JoinHandle<()> {
        self.runtimes.door.spawn(door::dial(self.clone(), peer.clone()))
    }

    pub fn send(
        self: &Arc<Self>,
        to: NodeId,
        flow: Flow,
        channel: Channel,
        payload: Bytes,
        writes: &mut Writes,
    ) -> bool {
        let origin = self.config.node;
        if to == origin {
            return false;
        }
        let routes = self.routes.load();
        let relays = routes.get(&to);
        let is_too_long = payload.len() > MAX_FRAME;
        if is_too_long {
            tracing::error!(
                to = to.0,
                channel = channel.0,
                bytes = payload.len(),
                "a frame is too long to send"
            );
        }
        if is_too_long || relays.is_none() && self.chosen.load().contains(&to) {
            self.peer(to).counters.dropped_frames.fetch_add(1, Relaxed);
            return false;
        }
        let (next, onward) = match relays.and_then(|relays| relays.split_first()) {
            Some((next, later)) => (*next, [later, &[to]].concat()),
            None => (to, Vec::new()),
        };
        self.pass(&self.peer(next), flow, Envelope { origin, channel, onward, payload }, writes)
    }

    pub fn deliver_heartbeat(&self, from: NodeId, heartbeat: &[u8]) {
        if let Err(error) = self.with_mesh(|mesh, now| mesh.receive(now, from, heartbeat)) {
            tracing::debug!(node = from.0, %error);
        }
    }

    /// Relays an envelope that has arrived, or gives its frame if it is for this node.
    pub fn open_or_relay(
        self: &Arc<Self>,
        flow: Flow,
        mut envelope: Envelope,
        writes: &mut Writes,
    ) -> Option<Frame> {
        if envelope.onward.is_empty() {
            let Envelope { origin, channel, payload, .. } = envelope;
            return Some(Frame { from: origin, lane: flow.lane(), channel, payload });
        }
        let next = envelope.onward.remove(0);
        if self.routes.load().contains_key(&next) {
            let next = self.peer(next);
            next.counters.relayed_frames.fetch_add(1, Relaxed);
            self.pass(&next, flow, envelope, writes);
        }
        None
    }

    fn pass(self: &Arc<Self>, next: &Arc<Peer>, flow: Flow, envelope: Envelope, writes: &mut Writes) -> bool {
        next.counters.frames_since_sweep.fetch_add(1, Relaxed);
        next.line.send(flow, envelope.seal(), writes, || self.spawn_dial(next))
    }
}
