//! Drives one connection: what leaves when, and what has arrived.
//!
//! Every wake-up and every packet costs as much as dozens of requests. So acknowledgements wait for a packet that leaves
//! anyway, and a connection that carries only heartbeats sets no timer.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use quinn_proto::{Dir, Event, StreamEvent};
use trellis_mesh::Lane;

use super::Quic;
use super::assembly::{Assembler, PART_BYTES};
use super::congestion::Congestion;
use super::datagrams::{Datagrams, Kind};
use super::feedback::Fate;
use super::losses::Losses;
use super::packing::Schedule;
use super::streams::Streams;
use super::traffic::Traffic;
use crate::Flow;
use crate::backlog::Backlog;
use crate::carrier::Carrier;
use crate::frame::{Envelope, Outgoing};
use crate::peer::Counters;
use crate::udp::Path;

/// A timestamp rides on a packet that leaves anyway, at most this often.
const TIMESTAMP_EVERY: Duration = Duration::from_millis(8);
/// Streams are packed once frames wait this long. After a needless cut they wait less.
const PACK_AFTER: Duration = Duration::from_millis(80);
/// How long an acknowledgement waits for a packet that leaves anyway. A little over the node's beat.
const ACK_DELAY: Duration = Duration::from_millis(3);
/// A packet for an acknowledgement takes room too, and gets filled with whatever the library has to send again.
const ACK_DELAY_WITHOUT_ROOM: Duration = Duration::from_millis(20);
const FULL_SOCKET_RETRY: Duration = Duration::from_millis(1);
/// Beyond three round trips, for how long after a frame the library's timers are kept to the millisecond.
const BUSY_FOR: Duration = Duration::from_millis(100);
/// Heartbeats are never further apart.
const HEARTBEAT_WITHIN: Duration = Duration::from_millis(500);
/// An urgent frame is of no use any later.
const RESEND_WITHIN: Duration = Duration::from_secs(2);
/// While the order lane has no more waiting than this, its stream is as urgent as datagrams.
const SHORT_ORDER_BYTES: usize = 16 << 10;
/// Edits wait this long only if the link cannot keep up.
const LAGGING: Duration = Duration::from_millis(200);
const MIN_FULL_PACKET: usize = 1150;

// In sweeps, which are a second apart.
const STALLED_AFTER: u8 = 5;
const WARN_OF_BLOCKED_UDP_AFTER: u64 = 3;
const PROBE_EVERY: u64 = 10;
/// Until the warning.
const FIRST_PROBES_EVERY: Duration = Duration::from_millis(200);

pub(crate) enum Arrival {
    Frame(Flow, Envelope),
    Heartbeat(Bytes),
    Retired,
}

pub(crate) struct Session {
    pub backlog: Backlog,
    pub last_frame: Option<Instant>,
    quic: Quic,
    carrier: Carrier,
    streams: Streams,
    datagrams: Datagrams,
    /// Kept for its capacity.
    urgent_frame: Vec<u8>,
    assembler: Assembler,
    congestion: Congestion,
    losses: Losses,
    packing: Schedule,
    traffic: Traffic,
    counters: Arc<Counters>,

    flush_at: Option<Instant>,
    probe_at: Option<Instant>,
    sent_at: Instant,
    busy_until: Instant,
    opened: Instant,
    next_timestamp: Instant,
    beating_until: Instant,
    /// The library has more to send than there was room for.
    has_leftovers: bool,
    /// Of the library's lost packets, those that have been counted or were probes.
    losses_seen: u64,
    packets_seen: u64,
    /// Probes that may yet be found lost. That says nothing about the way which packets take.
    unanswered_probes: u64,
    sweeps: u64,
    idle_sweeps: u8,
    unanswered_sweeps: u8,
}

impl Session {
    pub fn new(mut quic: Quic, carrier: Carrier, counters: Arc<Counters>) -> io::Result<Self> {
        let now = Instant::now();
        Ok(Self {
            backlog: Backlog::default(),
            last_frame: None,
            streams: Streams::open(&mut quic.connection)
                .ok_or_else(|| io::Error::other("it allows too few streams"))?,
            datagrams: Datagrams::default(),
            urgent_frame: Vec::new(),
            assembler: Assembler::default(),
            congestion: Congestion::new(now, quic.connection.rtt()),
            losses: Losses::default(),
            packing: Schedule::NEVER,
            traffic: Traffic::default(),
            quic,
            carrier,
            counters,
            flush_at: Some(now),
            probe_at: Some(now),
            sent_at: now,
            busy_until: now + RESEND_WITHIN,
            opened: now,
            next_timestamp: now,
            beating_until: now,
            has_leftovers: false,
            losses_seen: 0,
            packets_seen: 0,
            unanswered_probes: 0,
            sweeps: 0,
            idle_sweeps: 0,
            unanswered_sweeps: 0,
        })
    }

    pub fn carrier(&self) -> &Carrier {
        &self.carrier
    }

    pub fn wants_compression(&self, now: Instant) -> bool {
        self.congestion.is_long() && self.losses.copies(now) > 1 && !self.packing.is_on(now)
    }

    /// The frame leaves with a later `flush`.
    pub fn push(&mut self, flow: Flow, frame: Outgoing) {
        // Streams fill their packets, which saves up to a quarter of a narrow link, and they leave the edits a share.
        let is_jammed = self.packing.is_on(frame.since)
            || self.is_lagging(frame.since)
            || self.congestion.is_full() && self.backlog.bytes(Lane::Order) > SHORT_ORDER_BYTES;
        self.backlog.push(if flow == Flow::Urgent && is_jammed { Lane::Order.into() } else { flow }, frame);
    }

    /// For how long frames of that lane are waiting because the link is full.
    pub fn wait(&self, lane: Lane, now: Instant) -> Duration {
        let is_full = self.congestion.is_full() || self.packing.is_recent(now);
        if is_full { self.backlog.wait(lane, now) } else { Duration::ZERO }
    }

    pub fn wait_in_network(&self) -> Duration {
        self.congestion.deep_queue()
    }

    pub fn is_flowing(&self) -> bool {
        self.traffic.is_flowing()
    }

    pub fn send_heartbeat(&mut self, now: Instant, heartbeat: &[u8]) {
        (self.beating_until, self.idle_sweeps) = (now + HEARTBEAT_WITHIN, 0);
        self.datagrams.push(Kind::Heartbeat, heartbeat);
        // In this order, or the library would probe for the last heartbeat, whose acknowledgement is only put off.
        self.flush(now);
        if self.quic.connection.poll_timeout().is_some_and(|due| due <= now) {
            self.wake(now);
        }
    }

    pub fn retire(&mut self, now: Instant) {
        self.datagrams.push(Kind::Retired, &[]);
        self.note_use(now);
        self.flush(now);
    }

    pub fn drop_unsent(&mut self) -> usize {
        self.datagrams.forget();
        self.backlog.drop_unbegun()
    }

    /// Says how many sweeps have passed since it was last used, or `None` if the peer has stopped answering.
    pub fn sweep(&mut self, now: Instant) -> Option<u8> {
        self.sweeps += 1;
        self.traffic.sweep();
        let waiting = Lane::ALL.map(|lane| self.backlog.bytes(lane));
        let (round_trip, mtu) = (self.quic.connection.rtt(), self.quic.connection.current_mtu());
        tracing::trace!(?round_trip, mtu, ?waiting);
        if self.sweeps == WARN_OF_BLOCKED_UDP_AFTER
            && self.carrier.awaits_udp()
            && self.unanswered_sweeps == 0
        {
            self.carrier.warn_of_blocked_udp();
        }
        if self.sweeps.is_multiple_of(PROBE_EVERY) && self.carrier.can_probe() {
            self.probe_at = Some(now);
        }
        self.datagrams.forget_before(now.checked_sub(RESEND_WITHIN).unwrap_or(now));
        if now >= self.beating_until {
            if self.unanswered_sweeps > 0 {
                self.quic.connection.ping();
            }
            self.wake(now);
        }
        let is_waiting = self.congestion.awaits_acks();
        self.unanswered_sweeps = if is_waiting { self.unanswered_sweeps.saturating_add(1) } else { 0 };
        let idle_sweeps = self.idle_sweeps;
        self.idle_sweeps = idle_sweeps.saturating_add(1);
        (self.unanswered_sweeps <= STALLED_AFTER).then_some(idle_sweeps)
    }

    pub fn next_wake(&mut self) -> Option<Instant> {
        let timer = self.quic.connection.poll_timeout().filter(|due| *due <= self.busy_until);
        [timer, self.flush_at, self.probe_at].into_iter().flatten().min()
    }

    pub fn wake(&mut self, now: Instant) {
        self.quic.connection.handle_timeout(now);
        self.take_feedback(now);
        self.flush(now);
        if self.probe_at.take_if(|due| *due <= now).is_some() && self.carrier.can_probe() {
            self.probe(now);
        }
    }

    /// Takes packets that came by `path`, or else through the tunnel.
    pub fn receive(
        &mut self,
        now: Instant,
        path: Option<Path>,
        packets: impl Iterator<Item = BytesMut>,
        arrivals: &mut Vec<Arrival>,
    ) -> io::Result<()> {
        let mut count = 0;
        for packet in packets {
            self.carrier.count_received(&packet);
            self.quic.receive(now, packet);
            count += 1;
        }
        let has_lost = self.take_feedback(now);
        self.congestion.note_arrival(now);
        self.read_datagrams(now, path, arrivals)?;
        let datagrams = arrivals.len();
        self.read_streams(now, arrivals)?;
        self.traffic.frames_from_streams += arrivals.len() - datagrams;

        let heartbeats = arrivals.iter().filter(|it| matches!(it, Arrival::Heartbeat(_))).count();
        let is_quiet = heartbeats == arrivals.len() && heartbeats >= count && now < self.beating_until;
        if has_lost || self.is_backed_up() {
            self.flush(now);
        } else if !is_quiet {
            self.flush_by(now + ACK_DELAY);
        }
        Ok(())
    }

    /// Sends all that there is room for, the most urgent first.
    pub fn flush(&mut self, now: Instant) {
        if !self.carrier.drain() {
            self.flush_at = Some(now + FULL_SOCKET_RETRY);
            return;
        }
        let room = self.congestion.room(now);
        let fed = self.feed(now, room);
        self.flush_at = self.datagrams.next_wake();
        let is_short_of_room = self.has_leftovers || self.is_lagging(now);
        if fed + room == 0 && is_short_of_room && now < self.sent_at + ACK_DELAY_WITHOUT_ROOM {
            self.flush_by(self.sent_at + ACK_DELAY_WITHOUT_ROOM);
        } else {
            self.transmit(now, fed, room);
        }
        if let Some(due) = self.congestion.next_room().filter(|_| self.is_backed_up()) {
            self.flush_by(due.max(now + FULL_SOCKET_RETRY / 2));
        }
    }

    /// Hands the library what is to leave now, and says how many bytes that is.
    fn feed(&mut self, now: Instant, room: usize) -> usize {
        let (urgent_room, mut urgent) = (self.congestion.urgent_room(), 0);
        while urgent < urgent_room
            && let Some(mut next) = self.backlog.pop_urgent()
        {
            self.urgent_frame.clear();
            urgent += next.read(usize::MAX, &mut self.urgent_frame);
            self.datagrams.push(Kind::Frame, &self.urgent_frame);
        }
        // On a full link, copies would only push out what else there is.
        let is_lagging = self.is_lagging(now);
        let copies = if is_lagging { 1 } else { self.losses.copies(now) };
        if self.congestion.is_long() && self.longest_wait(now) > PACK_AFTER {
            self.packing.note_backlog(now);
        }
        let (connection, packs) = (&mut self.quic.connection, self.packing.is_on(now));
        let datagrams =
            self.datagrams.take_due(now, copies, room, |it| drop(connection.datagrams().send(it, true)));
        let mut fed = datagrams;
        if !is_lagging && (1..=SHORT_ORDER_BYTES).contains(&self.backlog.bytes(Lane::Order)) {
            let is_order = |flow: Flow| flow.lane() == Lane::Order;
            fed += self.streams.feed(
                connection,
                &mut self.backlog,
                urgent_room.saturating_sub(fed),
                packs,
                is_order,
            );
        }
        if !self.has_leftovers {
            fed +=
                self.streams.feed(connection, &mut self.backlog, room.saturating_sub(fed), packs, |_| true);
        }
        if urgent > 0 || fed > datagrams {
            self.note_use(now);
            self.add_timestamp(now);
        }
        fed
    }

    fn add_timestamp(&mut self, now: Instant) {
        if now >= self.next_timestamp {
            self.next_timestamp = now + TIMESTAMP_EVERY;
            let micros = (now - self.opened).as_micros() as u64;
            for datagram in self.datagrams.cut(Kind::Timestamp, &micros.to_le_bytes()) {
                let _ = self.quic.connection.datagrams().send(datagram, true);
            }
        }
    }

    /// Sends what was `fed`, and of what the library sends again, as much as there is `room` for.
    fn transmit(&mut self, now: Instant, fed: usize, room: usize) {
        let with_headers = |bytes: usize| bytes + bytes / 16 + 100;
        let (budget, mut sent) = (with_headers(fed.max(room)), 0);
        let before = self.quic.connection.stats().frame_tx.stream;
        let packet_bytes = usize::from(self.quic.connection.current_mtu());
        self.has_leftovers = loop {
            let wanted = budget.saturating_sub(sent).div_ceil(packet_bytes);
            let count = wanted.clamp(1, self.carrier.max_packets_per_send());
            let Some((packets, packet_bytes)) = self.quic.next_packets(now, count) else { break false };
            self.carrier.send(packets, packet_bytes);
            sent += packets.len();
            let is_socket_full = !self.carrier.is_tunnelled() && !self.carrier.drain();
            if is_socket_full || sent >= budget && packets.len() >= MIN_FULL_PACKET {
                break true;
            }
        };
        if !self.carrier.drain() {
            self.flush_by(now + FULL_SOCKET_RETRY);
        }
        // Bare acknowledgements are not acknowledged, and so are never in flight.
        let has_streams = self.quic.connection.stats().frame_tx.stream > before;
        if fed > 0 || has_streams {
            self.congestion.note_sent(now, sent);
            self.datagrams.note_sent(now, sent);
            self.sent_at = now;
        }
        if has_streams {
            self.note_use(now);
        }
    }

    /// It is as long as the longest datagram, so that a path which drops such packets is not taken.
    fn probe(&mut self, now: Instant) {
        for datagram in self.datagrams.cut(Kind::Probe, &[0; PART_BYTES]) {
            let _ = self.quic.connection.datagrams().send(datagram, true);
        }
        if let Some((packet, _)) = self.quic.next_packets(now, 1) {
            self.carrier.send_probe(packet);
            self.unanswered_probes += 1;
        }
        self.probe_at = (self.sweeps < WARN_OF_BLOCKED_UDP_AFTER).then_some(now + FIRST_PROBES_EVERY);
    }

    fn read_datagrams(
        &mut self,
        now: Instant,
        path: Option<Path>,
        arrivals: &mut Vec<Arrival>,
    ) -> io::Result<()> {
        while let Some(datagram) = self.quic.connection.datagrams().recv() {
            let Some((kind, message)) = self.assembler.take(datagram) else { continue };
            match (Kind::of(kind), path) {
                (Some(Kind::Frame), _) => {
                    self.note_use(now);
                    self.last_frame = Some(now);
                    arrivals.push(Arrival::Frame(Flow::Urgent, Envelope::open(message)?));
                }
                (Some(Kind::Heartbeat), _) => {
                    self.idle_sweeps = 0;
                    arrivals.push(Arrival::Heartbeat(message));
                }
                (Some(Kind::Retired), _) => {
                    self.note_use(now);
                    arrivals.push(Arrival::Retired);
                }
                (Some(Kind::Probe), Some(path)) => {
                    self.datagrams.push(Kind::ProbeArrived, &[]);
                    self.flush_by(now);
                    if self.carrier.set_udp_path(path) {
                        self.probe_at = Some(now);
                    }
                }
                (Some(Kind::ProbeArrived), _) => {
                    self.unanswered_probes = self.unanswered_probes.saturating_sub(1);
                    if self.carrier.can_probe() {
                        self.carrier.move_to_udp();
                        // The tunnel took packets of any size, so the library must find this path's anew.
                        self.quic.connection.path_changed(now);
                        self.congestion.note_new_path(now);
                    }
                }
                (Some(Kind::Timestamp), _) => {
                    let micros = message.first_chunk().ok_or(io::ErrorKind::InvalidData)?;
                    let sent = Duration::from_micros(u64::from_le_bytes(*micros));
                    self.congestion.note_way_back((now - self.opened).as_secs_f64() - sent.as_secs_f64());
                }
                (Some(Kind::Probe), None) | (None, _) => {}
            }
        }
        Ok(())
    }

    fn read_streams(&mut self, now: Instant, arrivals: &mut Vec<Arrival>) -> io::Result<()> {
        loop {
            let connection = &mut self.quic.connection;
            let id = match connection.streams().accept(Dir::Uni) {
                Some(opened) => opened,
                None => match connection.poll() {
                    Some(Event::Stream(StreamEvent::Readable { id })) => id,
                    Some(Event::ConnectionLost { reason }) => {
                        return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
                    }
                    Some(_) => continue,
                    None => return Ok(()),
                },
            };
            self.streams.read(connection, id, arrivals)?;
            self.last_frame = Some(now);
            self.note_use(now);
        }
    }

    /// Says whether anything was lost.
    fn take_feedback(&mut self, now: Instant) -> bool {
        let (mut acked, mut has_lost) = (0, false);
        self.quic.feedback.drain(|fate| {
            acked += u64::from(matches!(fate, Fate::Acked { .. }));
            let is_full = matches!(fate, Fate::Acked { bytes: MIN_FULL_PACKET.., .. });
            self.traffic.full_packets_acked += usize::from(is_full);
            has_lost |= matches!(fate, Fate::Lost { .. });
            self.congestion.note(now, fate);
            self.datagrams.note(fate);
        });
        let mut lost = 0;
        if has_lost {
            let all = self.quic.connection.stats().path.lost_packets;
            let new = all - std::mem::replace(&mut self.losses_seen, all);
            lost = new.saturating_sub(self.unanswered_probes);
            self.unanswered_probes -= new - lost;
        }
        if acked > 0 || has_lost {
            // Bare acknowledgements count among the lost packets, and so must count here.
            let all = self.quic.connection.stats().path.sent_packets;
            let sent = all - std::mem::replace(&mut self.packets_seen, all);
            self.losses.note(now, sent, lost);
            self.counters.sent_packets.fetch_add(sent, Relaxed);
            self.counters.lost_packets.fetch_add(lost, Relaxed);
            self.counters
                .lost_without_queue
                .fetch_add(if self.congestion.has_queue() { 0 } else { lost }, Relaxed);
        }
        if acked > 0 {
            self.unanswered_sweeps = 0;
        }
        has_lost
    }

    fn is_lagging(&self, now: Instant) -> bool {
        self.longest_wait(now) > LAGGING
    }

    fn longest_wait(&self, now: Instant) -> Duration {
        self.wait(Lane::Live, now).max(self.wait(Lane::Order, now))
    }

    fn is_backed_up(&self) -> bool {
        self.has_leftovers || self.backlog.frames() > 0 || self.datagrams.awaits_room()
    }

    fn note_use(&mut self, now: Instant) {
        (self.busy_until, self.idle_sweeps) = (now + 3 * self.quic.connection.rtt() + BUSY_FOR, 0);
    }

    fn flush_by(&mut self, due: Instant) {
        self.flush_at = Some(self.flush_at.map_or(due, |earlier| earlier.min(due)));
    }
}
