//! The node's one UDP socket, which all its connections share.
//!
//! No connection begins here, and a packet that belongs to none gets no answer.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use bytes::BytesMut;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::runtime::Handle;

use crate::carrier::SHARED_BYTES;
use crate::hub::Hub;
use crate::quic::{Token, token_of};

const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// The kernel may join packets up to this length.
const READ_BYTES: usize = 64 << 10;

/// The two ends of a way over UDP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Path {
    pub remote: SocketAddr,
    /// A machine with several addresses must answer from the one that the peer wrote to.
    local: Option<IpAddr>,
}

impl From<SocketAddr> for Path {
    fn from(remote: SocketAddr) -> Self {
        Self { remote, local: None }
    }
}

pub(crate) struct Port {
    socket: UdpSocket,
    state: UdpSocketState,
}

impl Port {
    pub fn open(address: SocketAddr, runtime: &Handle) -> io::Result<Arc<Self>> {
        let socket = std::net::UdpSocket::bind(address)?;
        let (state, options) = (UdpSocketState::new((&socket).into())?, SockRef::from(&socket));
        // Some systems refuse a size beyond their limit, where Linux gives what it can.
        let _ = options.set_send_buffer_size(SOCKET_BUFFER_BYTES);
        let _ = options.set_recv_buffer_size(SOCKET_BUFFER_BYTES);
        let bytes = options.recv_buffer_size()?.min(options.send_buffer_size()?);
        if bytes < SOCKET_BUFFER_BYTES {
            tracing::info!(
                bytes,
                "UDP buffers are small, so a busy node may lose packets; \
                 raise net.core.rmem_max and net.core.wmem_max to {SOCKET_BUFFER_BYTES}"
            );
        }
        let _context = runtime.enter();
        Ok(Arc::new(Self { socket: UdpSocket::from_std(socket)?, state }))
    }

    pub fn max_packets_per_send(&self) -> usize {
        self.state.max_gso_segments()
    }

    /// All `packets` but the last are `packet_bytes` long.
    pub fn send(&self, path: Path, packets: &[u8], packet_bytes: usize) -> io::Result<()> {
        let transmit = Transmit {
            destination: path.remote,
            ecn: None,
            contents: packets,
            segment_size: (packets.len() > packet_bytes).then_some(packet_bytes),
            src_ip: path.local,
        };
        self.state.try_send((&self.socket).into(), &transmit)
    }

    pub async fn read(self: Arc<Self>, hub: Arc<Hub>) {
        let mut space = vec![0; BATCH_SIZE * READ_BYTES];
        let mut buffers: Vec<_> = space.chunks_mut(READ_BYTES).map(IoSliceMut::new).collect();
        let mut metas = [RecvMeta::default(); BATCH_SIZE];
        let mut packets: Vec<(Token, Path, BytesMut)> = Vec::new();
        while self.socket.readable().await.is_ok() {
            let mut count = 0;
            // A short batch has emptied the socket, and saying so saves the call that would find that out.
            let _ = self.socket.try_io(Interest::READABLE, || {
                count = self.state.recv((&self.socket).into(), &mut buffers, &mut metas)?;
                if count < BATCH_SIZE { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            for (meta, buffer) in metas.iter().zip(&buffers).take(count) {
                let path = Path { remote: meta.addr, local: meta.dst_ip };
                let stride = meta.stride.max(1);
                for mut shared in
                    buffer[..meta.len].chunks(SHARED_BYTES.next_multiple_of(stride)).map(BytesMut::from)
                {
                    while !shared.is_empty() {
                        let packet = shared.split_to(stride.min(shared.len()));
                        packets.extend(token_of(&packet).map(|token| (token, path, packet)));
                    }
                }
            }
            // Each connection takes all its packets at once, and so acknowledges them together.
            packets.sort_by_key(|(token, ..)| *token);
            for run in packets.chunk_by_mut(|a, b| (a.0, a.1) == (b.0, b.1)) {
                let (token, path, _) = run[0];
                let Some(connection) = hub.by_token.lock().get(&token).cloned() else { continue };
                connection.receive(
                    &hub,
                    Some(path),
                    run.iter_mut().map(|(.., packet)| std::mem::take(packet)),
                );
            }
            packets.clear();
            if count == BATCH_SIZE {
                tokio::task::yield_now().await;
            }
        }
    }
}
