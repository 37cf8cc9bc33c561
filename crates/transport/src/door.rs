//! Where connections come from: dialling, accepting, and handing each to the thread that will read it.

use std::collections::VecDeque;
use std::io;
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use trellis_mesh::{Lane, NodeId};

use crate::connection::{Connection, Established};
use crate::failures::Failures;
use crate::handshake::{Introduction, receive};
use crate::hub::Hub;
use crate::line::Track;
use crate::peer::{FAILURE_REMEMBERED, Peer};
use crate::tls::{Binding, Session};
use crate::{dial, inquiry};

const HANDSHAKE_WITHIN: Duration = Duration::from_secs(3);
const REDIAL_AFTER: Duration = Duration::from_millis(150);
const REDIAL_MISMATCH_AFTER: Duration = Duration::from_secs(1);
/// The kernel gives a connection up when its bytes go unacknowledged for this long.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_FOR: Duration = Duration::from_secs(5);

/// A send buffer must hold a round trip's worth of bytes. Linux grows one by itself up to one limit, and
/// sets one on request up to another; ask only if that gives more.
static SEND_BUFFER: LazyLock<Option<usize>> = LazyLock::new(|| {
    const WANTED: usize = 8 << 20;
    let limits = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_wmem").ok()?;
    let automatic: usize = limits.split_whitespace().last()?.parse().ok()?;
    let probe = Socket::new(Domain::IPV4, Type::STREAM, None).ok()?;
    probe.set_send_buffer_size(WANTED).ok()?;
    (probe.send_buffer_size().ok()? > automatic).then_some(WANTED)
});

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
pub(crate) async fn dial(hub: Arc<Hub>, peer: Arc<Peer>, track: Track) {
    // No request is passed on to a node whose dial has lately failed, so none would find out that it is back.
    // Probes do, for as long as the failure is remembered. They must not prolong that, or they would never end.
    let (mut is_probe, mut probe_until) = (false, Instant::now());
    loop {
        let address = hub.addresses.lock().next(peer.node);
        let attempt = async {
            let address = address.as_deref().ok_or_else(|| io::Error::other("its address is unknown"))?;
            let socket = dial::connect(&hub.config.name, hub.config.proxy.as_deref(), address).await?;
            establish(&hub, socket, Some(Wanted { address, node: peer.node, track })).await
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
        peer.line(track).drop_waiting();
        sleep(if is_mismatch { REDIAL_MISMATCH_AFTER } else { REDIAL_AFTER }).await;
        let is_idle_lane = track != Track::Heartbeats && peer.line(track).queued_bytes() == 0;
        is_probe = is_idle_lane && Instant::now() < probe_until;
        if !is_probe && peer.line(track).end_dial_if_unwanted() {
            return;
        }
    }
}

#[derive(Clone, Copy)]
struct Wanted<'a> {
    address: &'a str,
    node: NodeId,
    track: Track,
}

enum Visitor {
    Member,
    Inquirer,
}

async fn establish(hub: &Arc<Hub>, mut socket: TcpStream, wanted: Option<Wanted<'_>>) -> io::Result<Visitor> {
    socket.set_nodelay(true)?;
    let handshake = async {
        let Some(credentials) = &hub.credentials else {
            let peer = greet(hub, &mut socket, &Binding::default(), wanted).await?;
            return io::Result::Ok((socket, None, peer));
        };
        let (mut stream, binding) = match wanted {
            Some(wanted) => credentials.connect(socket, wanted.address).await?,
            None => credentials.accept(socket).await?,
        };
        let peer = greet(hub, &mut stream, &binding, wanted).await?;
        let (socket, session) = Session::detach(stream);
        Ok((socket, Some(session), peer))
    };
    let (socket, session, peer) = timeout(HANDSHAKE_WITHIN, handshake).await??;
    let Some(peer) = peer else { return Ok(Visitor::Inquirer) };
    let dialled_by_lower = wanted.is_some() == (hub.config.node < peer.node);
    tune(&socket, peer.track)?;
    // A socket wakes the runtime that it was registered with.
    let runtime = hub.runtimes.for_connection(peer.node, peer.track);
    let socket = socket.into_std()?;
    let (reader, writer) = {
        let _context = runtime.enter();
        TcpStream::from_std(socket)?.into_split()
    };
    let Introduction { node, life, track } = peer;
    let peer = hub.peer(node);
    if peer.namesakes.lock().revealed_by(life) {
        let address = hub.addresses.lock().next(node);
        tracing::error!(
            address,
            "two processes run as one peer; the one that is not at this address will step aside"
        );
    }
    let connection = peer.adopt(track, Established { writer, session, peer_life: life, dialled_by_lower });
    if track == Track::Heartbeats {
        hub.with_mesh(|mesh, _| mesh.connection_opened(node));
    }
    let (hub, tenure) = (hub.clone(), Tenure { peer, track, connection });
    runtime.spawn(async move {
        let ended = tenure.connection.run(reader, track, |envelope| hub.deliver(node, track, envelope)).await;
        let peer = tenure.peer.clone();
        drop(tenure);
        let Err(error) = ended else { return };
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(node = node.0, "closed a connection to a peer: {error}");
        } else if track == Track::Heartbeats && peer.line(track).opened().is_none() {
            hub.with_mesh(|mesh, now| mesh.connection_closed(now, node));
        }
    });
    Ok(Visitor::Member)
}

/// `None` if it was only an inquiry.
async fn greet(
    hub: &Hub,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    binding: &Binding,
    wanted: Option<Wanted<'_>>,
) -> io::Result<Option<Introduction>> {
    if let Some(wanted) = wanted {
        return hub.identity.introduce(stream, binding, (wanted.node, wanted.track)).await.map(Some);
    }
    match receive(stream).await? {
        inquiry::MAGIC => inquiry::answer(stream, |question| hub.shell.answer(question)).await.map(|()| None),
        opening => hub.identity.admit(stream, binding, opening).await.map(Some),
    }
}

fn tune(socket: &TcpStream, track: Track) -> io::Result<()> {
    // BBR all but stops a connection for a round trip every ten seconds, to measure it. Either of these
    // may be missing or forbidden, and then the system's choice stands.
    #[cfg(target_os = "linux")]
    if track != Track::Lane(Lane::Bulk) {
        let _ = [&b"cubic"[..], b"reno"]
            .iter()
            .any(|name| SockRef::from(socket).set_tcp_congestion(name).is_ok());
    }
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_FOR))?;
    match (track, *SEND_BUFFER) {
        (Track::Lane(Lane::Live | Lane::Bulk), Some(size)) => socket.set_send_buffer_size(size),
        _ => Ok(()),
    }
}

/// Takes a connection out of its line, and so closes it, however its task ends.
struct Tenure {
    peer: Arc<Peer>,
    track: Track,
    connection: Arc<Connection>,
}

impl Drop for Tenure {
    fn drop(&mut self) {
        self.peer.line(self.track).remove(&self.connection);
    }
}
