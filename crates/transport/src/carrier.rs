//! What carries one connection's packets: the TCP socket of its handshake, and then UDP.
//!
//! In that tunnel each packet follows its length, in two bytes, big-endian. Packets stay there if the connection was
//! dialled through a proxy, and otherwise until a probe has got through over UDP. The socket stays open in any case,
//! since the kernel closes it the moment that the process ends, which tells the peer sooner than any timeout.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, BufMut, BytesMut};
use socket2::SockRef;
use tokio::io::AsyncReadExt;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::peer::Counters;
use crate::udp::{Path, Port};

/// Keeps one send within the 64 KiB that UDP allows.
const MAX_PACKETS_PER_SEND: usize = 40;
const READ_BYTES: usize = 64 << 10;
/// Packets that arrive together share allocations of about this size. One that waits for an earlier one keeps no more.
pub(crate) const SHARED_BYTES: usize = 6 << 10;

/// A path may drop packets of over 1,280 bytes without a word, and TCP would send the same segment for ever. This must
/// come before the socket connects or accepts, and then holds in both directions.
pub(crate) fn fit_narrow_paths(socket: SockRef) -> io::Result<()> {
    const IPV6_AND_TCP_HEADER_BYTES: u32 = 60;
    socket.set_tcp_mss(1280 - IPV6_AND_TCP_HEADER_BYTES)
}

pub(crate) struct Carrier {
    tunnel: OwnedWriteHalf,
    /// `None` if packets must stay in the tunnel.
    port: Option<Arc<Port>>,
    udp_path: Option<Path>,
    uses_udp: bool,
    /// What each socket had no room for. Dropping it would pass for a loss on the link.
    unsent_in_tunnel: BytesMut,
    unsent_over_udp: Option<(Vec<u8>, usize)>,
    counters: Arc<Counters>,
}

impl Carrier {
    pub fn new(tunnel: OwnedWriteHalf, port: Option<Arc<Port>>, counters: Arc<Counters>) -> Self {
        let unsent_in_tunnel = BytesMut::new();
        Self {
            tunnel,
            port,
            udp_path: None,
            uses_udp: false,
            unsent_in_tunnel,
            unsent_over_udp: None,
            counters,
        }
    }

    /// Says whether that is news. The dialler tries the address that it dialled, and the other end answers to wherever
    /// that probe came from, so both get through a NAT.
    pub fn set_udp_path(&mut self, path: Path) -> bool {
        self.udp_path.replace(path) != Some(path)
    }

    pub fn is_tunnelled(&self) -> bool {
        !self.uses_udp
    }

    pub fn awaits_udp(&self) -> bool {
        self.port.is_some() && !self.uses_udp
    }

    pub fn can_probe(&self) -> bool {
        self.awaits_udp() && self.udp_path.is_some()
    }

    pub fn move_to_udp(&mut self) {
        self.uses_udp = true;
    }

    pub fn warn_of_blocked_udp(&self) {
        tracing::warn!(
            peer = self.tunnel.peer_addr().ok().map(|address| address.ip().to_string()),
            "UDP does not get through to a peer, so packets go over TCP, which is slow on a link that loses some; \
             open the peer port of both nodes for UDP"
        );
    }

    pub fn max_packets_per_send(&self) -> usize {
        // No packet of a send may be longer than its first. The tunnel gathers packets anyway, and so can fill each.
        let port = self.port.as_ref().filter(|_| self.uses_udp);
        port.map_or(1, |port| port.max_packets_per_send()).min(MAX_PACKETS_PER_SEND)
    }

    /// All `packets` but the last are `packet_bytes` long. Call it only while [`drain`](Self::drain) says yes.
    pub fn send(&mut self, packets: &[u8], packet_bytes: usize) {
        self.counters.sent_bytes.fetch_add(packets.len() as u64, Relaxed);
        if self.uses_udp {
            return self.send_over_udp(packets, packet_bytes);
        }
        for packet in packets.chunks(packet_bytes) {
            self.unsent_in_tunnel.put_u16(packet.len() as u16);
            self.unsent_in_tunnel.put_slice(packet);
        }
    }

    pub fn send_probe(&mut self, packet: &[u8]) {
        self.counters.sent_bytes.fetch_add(packet.len() as u64, Relaxed);
        self.send_over_udp(packet, packet.len());
    }

    pub fn count_received(&self, packet: &[u8]) {
        self.counters.received_bytes.fetch_add(packet.len() as u64, Relaxed);
    }

    /// Hands the kernel what is unsent, and says whether it took everything.
    pub fn drain(&mut self) -> bool {
        if let Some((packets, packet_bytes)) = self.unsent_over_udp.take() {
            self.send_over_udp(&packets, packet_bytes);
        }
        if !self.unsent_in_tunnel.is_empty() {
            // The tunnel's reader learns of any lasting error, and ends the connection.
            let written = SockRef::from(self.tunnel.as_ref()).send(&self.unsent_in_tunnel).unwrap_or(0);
            self.unsent_in_tunnel.advance(written);
        }
        self.unsent_over_udp.is_none() && self.unsent_in_tunnel.is_empty()
    }

    /// Has the kernel forget what it has not delivered when the tunnel closes.
    pub fn abandon(&self) {
        let _ = SockRef::from(self.tunnel.as_ref()).set_linger(Some(std::time::Duration::ZERO));
    }

    fn send_over_udp(&mut self, packets: &[u8], packet_bytes: usize) {
        let Some((port, path)) = self.port.as_ref().zip(self.udp_path) else { return };
        // Any other error loses the packets, as the network might have.
        if port
            .send(path, packets, packet_bytes)
            .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        {
            self.unsent_over_udp = Some((packets.to_vec(), packet_bytes));
        }
    }
}

pub(crate) struct TunnelReader {
    socket: OwnedReadHalf,
    buffer: BytesMut,
    /// The next few whole packets, each after its length.
    packets: BytesMut,
}

impl TunnelReader {
    pub fn new(socket: OwnedReadHalf) -> Self {
        Self { socket, buffer: BytesMut::new(), packets: BytesMut::new() }
    }

    /// Waits for more bytes, and says how many came. Nothing is lost if it is cancelled.
    pub async fn fill(&mut self) -> io::Result<usize> {
        self.buffer.reserve(READ_BYTES);
        match self.socket.read_buf(&mut self.buffer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            count => Ok(count),
        }
    }

    pub fn next_packet(&mut self) -> Option<BytesMut> {
        if self.packets.is_empty() {
            let mut end = 0;
            while end < SHARED_BYTES
                && let Some(bytes) = whole_packet_bytes(&self.buffer[end..])
            {
                end += bytes;
            }
            self.packets = BytesMut::from(&self.buffer[..end]);
            self.buffer.advance(end);
        }
        let mut packet = self.packets.split_to(whole_packet_bytes(&self.packets)?);
        packet.advance(size_of::<u16>());
        Some(packet)
    }
}

/// What the first packet takes with its length, if all of it is there.
fn whole_packet_bytes(tunnel: &[u8]) -> Option<usize> {
    let bytes = size_of::<u16>() + usize::from(u16::from_be_bytes(*tunnel.first_chunk()?));
    (bytes <= tunnel.len()).then_some(bytes)
}
