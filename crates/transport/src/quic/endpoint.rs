//! The library's side of a connection: its settings, its handshake, and packets in and out.
//!
//! Each connection has an endpoint to itself, which never learns an address. So connections share no lock, and packets
//! can move from the tunnel to UDP without the library's knowing.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, ConnectionId, ConnectionIdGenerator, DatagramEvent, Endpoint,
    EndpointConfig, Event, ServerConfig, Side, TransportConfig,
};
use tokio::time::timeout_at;

use super::congestion::MAX_WINDOW;
use super::feedback::Feedback;
use super::{Fingerprint, Key};
use crate::carrier::{Carrier, TunnelReader};
use crate::flow::STREAMS;

/// The library wants an address. Nothing is ever sent to it.
const NOWHERE: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);

/// Every connection id of one end of a connection begins with this.
pub(crate) type Token = [u8; 6];

/// Packets take UDP only after the handshake, so the connection id follows the first byte.
pub(crate) fn token_of(packet: &[u8]) -> Option<Token> {
    packet.get(1..)?.first_chunk().copied()
}

struct Ids {
    token: Token,
    issued: u16,
}

impl ConnectionIdGenerator for Ids {
    fn generate_cid(&mut self) -> ConnectionId {
        self.issued = self.issued.wrapping_add(1);
        ConnectionId::new(&[&self.token[..], &self.issued.to_be_bytes()].concat())
    }

    fn cid_len(&self) -> usize {
        size_of::<Token>() + size_of::<u16>()
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

fn settings(feedback: &Feedback) -> Arc<TransportConfig> {
    let mut settings = TransportConfig::default();
    settings
        .congestion_controller_factory(Arc::new(feedback.clone()))
        .initial_rtt(INITIAL_ROUND_TRIP)
        // The defaults take reordering for loss.
        .packet_threshold(1000)
        .time_threshold(1.35)
        .max_idle_timeout(None)
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams((STREAMS as u32).into())
        .stream_receive_window((2 * MAX_WINDOW as u32).into())
        .send_window(4 * MAX_WINDOW as u64)
        // Each stream's bytes then share as few packets as they can.
        .send_fairness(false);
    Arc::new(settings)
}

pub(crate) struct Quic {
    pub(super) connection: Connection,
    pub(super) feedback: Feedback,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    packets: Vec<u8>,
}

impl Quic {
    /// Shakes hands through the tunnel. Give it a timeout.
    ///
    /// The dialler must be the client, which finishes first. Otherwise two nodes that dial each other at once could
    /// each adopt the other's connection, and cancel their own dial, which is that same connection.
    pub async fn connect(
        side: Side,
        key: &Key,
        peer: Fingerprint,
        tunnel: &mut TunnelReader,
        carrier: &mut Carrier,
    ) -> io::Result<Self> {
        let (feedback, token, mut config) = (Feedback::default(), key.token(), EndpointConfig::default());
        config.cid_generator(move || Box::new(Ids { token, issued: 0 }));
        let (mut endpoint, mut packets) = (Endpoint::new(Arc::new(config), None, true, None), Vec::new());
        let (handle, connection) = if side.is_client() {
            let mut config = ClientConfig::new(Arc::new(key.client(peer)?));
            config.transport_config(settings(&feedback));
            endpoint.connect(Instant::now(), config, NOWHERE, "peer").map_err(io::Error::other)?
        } else {
            let mut config = ServerConfig::with_crypto(Arc::new(key.server(peer)?));
            config.transport_config(settings(&feedback));
            endpoint.set_server_config(Some(Arc::new(config)));
            loop {
                let Some(packet) = tunnel.next_packet() else {
                    tunnel.fill().await?;
                    continue;
                };
                carrier.count_received(&packet);
                let now = Instant::now();
                let event = endpoint.handle(now, NOWHERE, None, None, packet, &mut Vec::new());
                if let Some(DatagramEvent::NewConnection(incoming)) = event {
                    let accepted = endpoint.accept(incoming, now, &mut packets, None);
                    break accepted.map_err(|error| io::Error::other(error.cause))?;
                }
            }
        };
        let mut quic = Self { connection, feedback, endpoint, handle, packets };
        quic.finish_handshake(tunnel, carrier).await.map(|()| quic)
    }

    async fn finish_handshake(&mut self, tunnel: &mut TunnelReader, carrier: &mut Carrier) -> io::Result<()> {
        loop {
            let now = Instant::now();
            while let Some(packet) = tunnel.next_packet() {
                carrier.count_received(&packet);
                self.receive(now, packet);
            }
            self.connection.handle_timeout(now);
            while let Some((packets, packet_bytes)) = self.next_packets(now, 1) {
                carrier.send(packets, packet_bytes);
            }
            carrier.drain();
            while let Some(event) = self.connection.poll() {
                match event {
                    Event::Connected => return Ok(()),
                    Event::ConnectionLost { reason } => return Err(io::Error::other(reason)),
                    _ => {}
                }
            }
            let due = self.connection.poll_timeout().unwrap_or(now + INITIAL_ROUND_TRIP);
            timeout_at(due.into(), tunnel.fill()).await.unwrap_or(Ok(0))?;
        }
    }

    pub(super) fn receive(&mut self, now: Instant, packet: BytesMut) {
        self.packets.clear();
        let event = self.endpoint.handle(now, NOWHERE, None, None, packet, &mut self.packets);
        match event {
            Some(DatagramEvent::ConnectionEvent(_, event)) => self.connection.handle_event(event),
            Some(DatagramEvent::NewConnection(incoming)) => self.endpoint.ignore(incoming),
            Some(DatagramEvent::Response(_)) | None => {}
        }
        while let Some(event) = self.connection.poll_endpoint_events() {
            if let Some(answer) = self.endpoint.handle_event(self.handle, event) {
                self.connection.handle_event(answer);
            }
        }
    }

    /// Packets to send, and how long all but the last are.
    pub(super) fn next_packets(&mut self, now: Instant, max_packets: usize) -> Option<(&[u8], usize)> {
        self.packets.clear();
        let transmit = self.connection.poll_transmit(now, max_packets, &mut self.packets)?;
        Some((&self.packets[..transmit.size], transmit.segment_size.unwrap_or(transmit.size)))
    }
}
