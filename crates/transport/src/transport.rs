//! The handle that the rest of a node holds.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use socket2::SockRef;
use trellis_format::Formats;
use trellis_mesh::{Clock, Lane, NodeId, Peers, Quality};

use crate::carrier::fit_narrow_paths;
use crate::hub::Hub;
use crate::pacemaker::Pacemaker;
use crate::threads::Threads;
use crate::udp::Port;
use crate::{Channel, Config, Flow, Shell, StartError, Traffic, Writes, door};

/// After a heal, everyone dials at once.
const LISTEN_BACKLOG: i32 = 4096;

/// Cheap to clone. Any thread may call it, inside a runtime or not. It stops when the last clone is dropped.
#[derive(Clone)]
pub struct Transport {
    hub: Arc<Hub>,
    threads: Arc<Threads>,
}

impl Transport {
    /// Also listens for UDP, at the address of `listener`.
    pub fn start(
        config: Config,
        listener: std::net::TcpListener,
        shell: Arc<dyn Shell>,
    ) -> Result<Self, StartError> {
        let (threads, runtimes) = Threads::start(&shell)?;
        let address = listener.local_addr()?;
        let port =
            Port::open(address, &runtimes.packets).map_err(|reason| StartError::Udp { address, reason })?;
        let hub = Arc::new(Hub::new(config, shell, runtimes, &port)?);
        listener.set_nonblocking(true)?;
        fit_narrow_paths(SockRef::from(&listener))?;
        SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        let listener = {
            let _context = hub.runtimes.door.enter();
            tokio::net::TcpListener::from_std(listener)?
        };
        hub.runtimes.door.spawn(door::accept(hub.clone(), listener));
        hub.runtimes.packets.spawn(port.read(hub.clone()));
        hub.runtimes.packets.spawn(Pacemaker::new(hub.clone()).run());
        Ok(Self { hub, threads: Arc::new(threads) })
    }

    /// Replaces the book of every member's `host:port`. A node that is not in it can still dial in, and be
    /// answered over that connection.
    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = (NodeId, String)>) {
        let addresses = addresses.into_iter().collect();
        self.hub.addresses.lock().list(addresses);
    }

    /// Says where `node` has been found. If the book has another address, dials alternate between the two.
    pub fn note_address(&self, node: NodeId, address: &str) {
        self.hub.addresses.lock().note_found(node, address);
    }

    /// Changes [`Config::cluster`] for later handshakes. Connections that are open stay so.
    pub fn set_cluster(&self, cluster: &str) {
        self.hub.identity.set_cluster(cluster);
    }

    /// Changes [`Config::formats`], and closes the connections to peers that offered none of them.
    pub fn set_formats(&self, formats: Formats) {
        *self.hub.identity.formats.lock() = formats;
        for peer in self.hub.known.load().values() {
            peer.line.abandon(|connection| !connection.peer_formats.overlaps(formats));
        }
    }

    /// Names the nodes that share shards with this one. They are watched, kept connected, and relayed to.
    pub fn set_neighbours(&self, nodes: &[NodeId]) {
        self.hub.with_mesh(|mesh, _| {
            mesh.set_neighbours(nodes);
            self.hub.chosen.store(Arc::new(nodes.iter().copied().collect()));
        });
    }

    /// Many nodes behind one proxy dial more slowly. If all lost their links at once, their dials would otherwise
    /// keep them too busy to hear each other.
    pub fn set_members(&self, members: usize) {
        self.hub.dialler.set_members(members);
    }

    /// See [`Mesh::set_spare_relays`](trellis_mesh::Mesh::set_spare_relays).
    pub fn set_spare_relays(&self, nodes: impl IntoIterator<Item = NodeId>) {
        self.hub.with_mesh(|mesh, _| mesh.set_spare_relays(nodes));
    }

    /// Exchanges heartbeats with any member for the next half minute, so that it shows in [`Peers`].
    /// At most 32 are watched at a time. It takes a lock: call it now and then, not for every frame.
    pub fn watch(&self, node: NodeId) {
        self.hub.with_mesh(|mesh, now| mesh.watch(now, node));
    }

    /// See [`Mesh::note_blocked`](trellis_mesh::Mesh::note_blocked). It takes a lock.
    /// A direct link that is seen to carry frames both ways is not at fault, and stays in use.
    pub fn note_blocked(&self, node: NodeId) {
        let connection = self.hub.known.load().get(&node).and_then(|peer| peer.line.current());
        let is_flowing = connection.is_some_and(|it| it.is_flowing());
        self.hub.with_mesh(|mesh, now| {
            if !(is_flowing && mesh.route(node).is_some_and(<[_]>::is_empty)) {
                mesh.note_blocked(now, node);
            }
        });
    }

    /// Never blocks. `false` means that the frame was dropped: it is for a neighbour that is `Down` or for
    /// this node itself, too much waits already, or it is longer than [`MAX_FRAME`](crate::MAX_FRAME).
    /// `true` promises nothing. A member that is no neighbour is dialled, though it is `Down` in [`Peers`].
    pub fn send(&self, to: NodeId, lane: Lane, channel: Channel, payload: impl Into<Bytes>) -> bool {
        self.queue(to, lane.into(), channel, payload, &mut Writes::default())
    }

    /// Like [`send`](Self::send), but the frame leaves with the other `writes`.
    pub fn queue(
        &self,
        to: NodeId,
        flow: Flow,
        channel: Channel,
        payload: impl Into<Bytes>,
        writes: &mut Writes,
    ) -> bool {
        self.hub.send(to, flow, channel, payload.into(), writes)
    }

    /// Whether a frame for `node` would leave without waiting for a dial.
    pub fn is_connected(&self, node: NodeId) -> bool {
        self.hub.routes.load().contains_key(&node)
            || self.hub.known.load().get(&node).is_some_and(|peer| peer.line.connections() > 0)
    }

    /// Whether there is reason to think that frames will not reach `node`: it is a neighbour that is `Down`,
    /// or another member whose dial has lately failed or hung.
    pub fn is_failing(&self, node: NodeId) -> bool {
        node != self.hub.config.node
            && !self.hub.routes.load().contains_key(&node)
            && (self.hub.chosen.load().contains(&node)
                || self.hub.known.load().get(&node).is_some_and(|peer| peer.is_failing()))
    }

    /// How much waits for the first hop towards `to`, beyond what is in flight.
    pub fn queued_bytes(&self, to: NodeId, lane: Lane) -> usize {
        let next = self.hub.routes.load().get(&to).and_then(|relays| relays.first().copied()).unwrap_or(to);
        self.hub.known.load().get(&next).map_or(0, |peer| peer.line.queued_bytes(lane))
    }

    /// Of the direct link to a neighbour, while that is up. It takes a lock.
    pub fn quality(&self, node: NodeId) -> Quality {
        self.hub.mesh.lock().quality(node).unwrap_or_default()
    }

    pub fn peers(&self) -> Arc<Peers> {
        self.hub.peers.load_full()
    }

    /// Reads two clocks, and takes no lock.
    pub fn clock(&self) -> Clock {
        self.hub.clock_rule.load().read(self.hub.now())
    }

    /// Totals since the start, in the order of the nodes' numbers.
    pub fn traffic(&self) -> Vec<Traffic> {
        let (known, routes) = (self.hub.known.load(), self.hub.routes.load());
        let mut all: Vec<_> =
            known.values().map(|peer| peer.traffic(routes.get(&peer.node).cloned())).collect();
        all.sort_unstable_by_key(|traffic| traffic.node);
        all
    }

    /// Connections that were closed unread, since too many handshakes from their address had just failed.
    pub fn refused_handshakes(&self) -> u64 {
        self.hub.refused_handshakes.load(Relaxed)
    }

    /// Closes the listener and every connection. The shell is not called after this returns.
    pub fn stop(&self) {
        self.threads.stop();
    }
}
