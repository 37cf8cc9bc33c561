//! Where connections come from: dialling, accepting, and handing each to the thread that reads packets.

use std::collections::VecDeque;
use std::io;
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn_proto::Side;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use trellis_mesh::NodeId;

use crate::carrier::{Carrier, TunnelReader};
use crate::connection::Connection;
use crate::failures::Failures;
use crate::handshake::{Introduction, Terms, receive};
use crate::hub::Hub;
use crate::inquiry;
use crate::peer::{FAILURE_REMEMBERED, Peer};
use crate::quic::{Key, Quic, Session, Token};
use crate::tls::{Binding, RecordReader};

const HANDSHAKE_WITHIN: Duration = Duration::from_secs(3);
const REDIAL_MISMATCH_AFTER: Duration = Duration::from_secs(1);
/// The tunnel is silent while packets take UDP, and a firewall that forgot it would reset it.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(20);

/// Anyone can open a connection, so those that have proven nothing must leave the disk its file descriptors.
pub(crate) static MAX_HANDSHAKES: LazyLock<usize> = LazyLock::new(|| {
    getrlimit(Resource::Nofile).current.map_or(1024, |files| (files / 8).min(1024) as usize)
});

pub(crate) async fn accept(hub: Arc<Hub>, listener: TcpListener) {
    let mut handshakes: VecDeque<(IpAddr, JoinHandle<()>)> = VecDeque::new();
    let failures = Arc::new(Mutex::new(Failures::default()));
    loop {
        let Ok((socket, address)) = listener.accept().await else {
            // Most likely out of descriptors, which others may soon free.
            sleep(Duration::from_millis(50)).await;
            continue;
        };
        if !failures.lock().allow(address.ip(), Instant::now()) {
            hub.refused_handshakes.fetch_add(1, Relaxed);
            continue;
        }
        // Silent strangers push each other out, where a refusal would let them shut members out.
        handshakes.retain(|(_, handshake)| !handshake.is_finished());
        if handshakes.len() >= *MAX_HANDSHAKES
            && let Some((from, oldest)) = handshakes.pop_front()
        {
            failures.lock().note_failure(from);
            oldest.abort();
            let _ = oldest.await;
        }
        let (hub, failures) = (hub.clone(), failures.clone());
        let handshake = tokio::spawn(async move {
            match establish(&hub, socket, None).await {
                Ok(Visitor::Member) => failures.lock().note_member(address.ip()),
                Ok(Visitor::Inquirer) => {}
                Err(error) => {
                    failures.lock().note_failure(address.ip());
                    tracing::debug!(%address, %error, "turned a connection away");
                }
            }
        });
        handshakes.push_back((address.ip(), handshake));
    }
}

/// Dials once, and again for as long as new frames wait.
pub(crate) async fn dial(hub: Arc<Hub>, peer: Arc<Peer>) {
    // No request is passed on to a node whose dial has lately failed, so none would find out that it is back.
    // Probes do, for as long as the failure is remembered. They must not prolong that, or they would never end.
    let (mut is_probe, mut probe_until) = (false, Instant::now());
    loop {
        let address = hub.addresses.lock().next(peer.node);
        let attempt = async {
            let address = address.as_deref().ok_or_else(|| io::Error::other("its address is unknown"))?;
            let socket = hub.dialler.connect(address).await?;
            establish(&hub, socket, Some(Wanted { address, node: peer.node })).await
        };
        if !is_probe {
            peer.dial_begins();
        }
        let Err(error) = attempt.await else { return };
        address.iter().for_each(|address| hub.addresses.lock().note_failure(peer.node, address));
        let is_mismatch = error.kind() == io::ErrorKind::InvalidData;
        if !is_probe {
            probe_until = Instant::now() + FAILURE_REMEMBERED;
            if peer.dial_fails(is_mismatch) {
                tracing::warn!(node = peer.node.0, address, "cannot connect to a peer: {error}");
            }
        }
        peer.line.drop_waiting();
        let pause = hub.dialler.interval() * 3 / 4;
        sleep(if is_mismatch { pause.max(REDIAL_MISMATCH_AFTER) } else { pause }).await;
        is_probe = !peer.line.has_waiting_frames() && Instant::now() < probe_until;
        if !is_probe && peer.line.end_dial_if_unwanted() {
            return;
        }
    }
}

#[derive(Clone, Copy)]
struct Wanted<'a> {
    address: &'a str,
    node: NodeId,
}

enum Visitor {
    Member,
    Inquirer,
}

async fn establish(hub: &Arc<Hub>, mut socket: TcpStream, wanted: Option<Wanted<'_>>) -> io::Result<Visitor> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))?;
    let handshake = async {
        let Some(credentials) = &hub.credentials else {
            return greet(hub, &mut socket, &Binding::default(), wanted).await;
        };
        let (reader, writer) = socket.split();
        let socket = tokio::io::join(RecordReader::new(reader), writer);
        let (mut stream, binding) = match wanted {
            Some(wanted) => credentials.connect(socket, wanted.address).await?,
            None => credentials.accept(socket).await?,
        };
        greet(hub, &mut stream, &binding, wanted).await
    };
    let Some((Introduction { node, life, formats, terms }, key)) =
        timeout(HANDSHAKE_WITHIN, handshake).await??
    else {
        return Ok(Visitor::Inquirer);
    };
    let (peer, address) = (hub.peer(node), socket.peer_addr()?);
    let (side, is_proxied) = match wanted {
        Some(_) => (Side::Client, hub.config.proxy.is_some()),
        None => (Side::Server, terms.is_proxied),
    };
    let port = hub.port.upgrade().filter(|_| !is_proxied);
    // A socket wakes the runtime that it was registered with.
    let socket = socket.into_std()?;
    let (reader, writer) = {
        let _context = hub.runtimes.packets.enter();
        TcpStream::from_std(socket)?.into_split()
    };
    let (mut tunnel, mut carrier) =
        (TunnelReader::new(reader), Carrier::new(writer, port, peer.counters.clone()));
    if side.is_client() {
        carrier.set_udp_path(address.into());
    }
    let handshake = Quic::connect(side, &key, terms.fingerprint, &mut tunnel, &mut carrier);
    let quic = timeout(HANDSHAKE_WITHIN, handshake).await??;

    if peer.namesakes.lock().revealed_by(life) {
        let address = hub.addresses.lock().next(node);
        tracing::error!(
            address,
            "two processes run as one peer; the one that is not at this address will step aside"
        );
    }
    let dialled_by_lower = side.is_client() == (hub.config.node < node);
    let session = Session::new(quic, carrier, peer.counters.clone())?;
    let connection = Arc::new(Connection::new(session, node, life, formats, dialled_by_lower));
    hub.by_token.lock().insert(key.token(), connection.clone());
    peer.adopt(&connection);
    hub.with_mesh(|mesh, _| mesh.connection_opened(node, life));
    let tenure = Tenure { hub: hub.clone(), token: key.token(), connection };
    hub.runtimes.packets.spawn(async move {
        let hub = tenure.hub.clone();
        let ended = tenure.connection.run(&hub, tunnel).await;
        drop(tenure);
        let Err(error) = ended else { return };
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(node = node.0, "closed a connection to a peer: {error}");
        } else if peer.line.current().is_none() {
            hub.with_mesh(|mesh, now| mesh.connection_closed(now, node));
        }
    });
    Ok(Visitor::Member)
}

/// Gives the key that this end has named. `None` if it was only an inquiry.
async fn greet(
    hub: &Hub,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    binding: &Binding,
    wanted: Option<Wanted<'_>>,
) -> io::Result<Option<(Introduction, Key)>> {
    let opening = if wanted.is_none() { receive(stream).await? } else { Default::default() };
    if opening == inquiry::MAGIC {
        return inquiry::answer(stream, |question| hub.shell.answer(question)).await.map(|()| None);
    }
    let key = Key::generate()?;
    let terms =
        Terms { fingerprint: key.fingerprint, is_proxied: wanted.is_some() && hub.config.proxy.is_some() };
    let peer = match wanted {
        Some(wanted) => hub.identity.introduce(stream, binding, wanted.node, terms).await?,
        None => hub.identity.admit(stream, binding, opening, terms).await?,
    };
    Ok(Some((peer, key)))
}

/// Takes a connection out of its line, and so closes it, however its task ends.
struct Tenure {
    hub: Arc<Hub>,
    token: Token,
    connection: Arc<Connection>,
}

impl Drop for Tenure {
    fn drop(&mut self) {
        self.hub.by_token.lock().remove(&self.token);
        self.hub.peer(self.connection.node).line.remove(&self.connection);
    }
}
