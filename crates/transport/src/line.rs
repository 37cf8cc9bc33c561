//! The way to one peer for one kind of traffic: its connection, or the dial and the frames that wait for one.
//!
//! Both ends may dial, so a line can have several connections for a while. All are read. Only the current
//! one is written to, and the rest are closed once the peer has stopped using them too. The two ends nearly
//! always pick the same one, and nothing is lost when they do not.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use trellis_mesh::{LONGEST_HEARTBEAT, Lane};

use crate::MAX_FRAME;
use crate::connection::{Connection, Established, Writes};
use crate::frame::Outgoing;
use crate::outbox::Backlog;
use crate::peer::Counters;

/// Connections opened this close together come from both ends dialling at once.
const SIMULTANEOUS: Duration = Duration::from_millis(800);
const MOST_CONNECTIONS: usize = 4;
/// In sweeps, which are a second apart.
const SPARE_IDLE_FOR: u8 = 3;
const CURRENT_IDLE_FOR: u8 = 30;
const CLOSING_IDLE_FOR: u8 = 2;

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Track {
    Heartbeats,
    Lane(Lane),
}

impl Track {
    pub const ALL: [Self; 4] =
        [Self::Heartbeats, Self::Lane(Lane::Order), Self::Lane(Lane::Live), Self::Lane(Lane::Bulk)];

    pub fn index(self) -> usize {
        match self {
            Self::Heartbeats => 0,
            Self::Lane(lane) => 1 + lane as usize,
        }
    }

    pub fn longest_payload(self) -> usize {
        if self == Self::Heartbeats { LONGEST_HEARTBEAT } else { MAX_FRAME }
    }

    /// Frames are dropped while this many bytes wait.
    fn room(self) -> usize {
        match self {
            Self::Heartbeats => 4 << 10,
            Self::Lane(Lane::Order | Lane::Live) => 8 << 20,
            Self::Lane(Lane::Bulk) => 32 << 20,
        }
    }
}

pub(crate) struct Line {
    track: Track,
    counters: Arc<Counters>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The last is the current one.
    connections: Vec<Arc<Connection>>,
    /// Given up as idle, and read until the peer closes them too.
    closing: Vec<Arc<Connection>>,
    waiting: Backlog,
    dial: Option<JoinHandle<()>>,
}

impl Line {
    pub fn new(track: Track, counters: Arc<Counters>) -> Self {
        Self { track, counters, state: Mutex::default() }
    }

    /// Sends a frame, or keeps it while `dial` finds a connection. `false` means that it was dropped.
    pub fn send(&self, frame: Outgoing, writes: &mut Writes, dial: impl FnOnce() -> JoinHandle<()>) -> bool {
        let mut state = self.state.lock();
        let taken = if let Some(current) = state.connections.last().cloned() {
            drop(state);
            current.send(frame, self.track.room(), writes)
        } else {
            state.dial.get_or_insert_with(dial);
            state.waiting.push(frame, self.track.room())
        };
        if !taken {
            self.counters.dropped_frames.fetch_add(1, Relaxed);
        }
        taken
    }

    /// For what would be worthless if it had to wait for a dial.
    pub fn send_if_connected(&self, frame: Outgoing) {
        let current = self.state.lock().connections.last().cloned();
        if let Some(current) = current {
            current.send(frame, self.track.room(), &mut Writes::default());
        }
    }

    pub fn start_dial(&self, dial: impl FnOnce() -> JoinHandle<()>) {
        self.state.lock().dial.get_or_insert_with(dial);
    }

    pub fn cancel_dial(&self) {
        self.state.lock().dial.take().inspect(|dial| dial.abort());
    }

    pub fn end_dial_if_unwanted(&self) -> bool {
        let mut state = self.state.lock();
        let unwanted = state.waiting.frames() == 0;
        state.dial.take_if(|_| unwanted);
        unwanted
    }

    pub fn adopt(&self, established: Established) -> Arc<Connection> {
        let mut state = self.state.lock();
        state.dial.take().inspect(|dial| dial.abort());
        let waiting = std::mem::take(&mut state.waiting);
        let new = Arc::new(Connection::new(established, waiting, self.counters.clone()));
        if state.connections.len() >= MOST_CONNECTIONS {
            state.connections.remove(0).abandon();
        }
        // Someone who dials again has found fault with the old one. In a tie, the lower node's dial wins.
        let yields = state.connections.last().is_some_and(|current| {
            current.dialled_by_lower && !new.dialled_by_lower && current.opened.elapsed() < SIMULTANEOUS
        });
        let at = state.connections.len() - usize::from(yields);
        state.connections.insert(at, new.clone());
        new
    }

    pub fn remove(&self, connection: &Arc<Connection>) {
        let mut state = self.state.lock();
        state.connections.retain(|other| !Arc::ptr_eq(other, connection));
        state.closing.retain(|other| !Arc::ptr_eq(other, connection));
        drop(state);
        self.count_dropped(&connection.outbox.take_waiting());
    }

    pub fn abandon(&self, is_stale: impl Fn(&Connection) -> bool) {
        let mut state = self.state.lock();
        state.connections.extract_if(.., |connection| is_stale(connection)).for_each(|stale| stale.abandon());
        state.closing.extract_if(.., |connection| is_stale(connection)).for_each(|stale| stale.abandon());
    }

    /// Closes idle connections, the current one only if it is not to be kept.
    ///
    /// The peer may be writing to one at this very moment, and a reset would lose that frame.
    pub fn sweep(&self, keep_current: bool) {
        let state = &mut *self.state.lock();
        state.closing.extract_if(.., |it| it.age() >= CLOSING_IDLE_FOR).for_each(|it| it.abandon());
        let mut later = state.connections.len();
        let is_idle = |connection: &mut Arc<Connection>| {
            later -= 1;
            let idle = connection.age();
            if later > 0 { idle >= SPARE_IDLE_FOR } else { idle >= CURRENT_IDLE_FOR && !keep_current }
        };
        state.closing.extend(state.connections.extract_if(.., is_idle).inspect(|idle| idle.end_writes()));
    }

    /// Drops the frames that wait for a dial.
    pub fn drop_waiting(&self) {
        let waiting = std::mem::take(&mut self.state.lock().waiting);
        self.count_dropped(&waiting);
    }

    /// Drops every frame of which nothing has been written, and with them the reason to dial.
    pub fn drop_all(&self) {
        self.cancel_dial();
        self.drop_waiting();
        let connections = self.state.lock().connections.clone();
        connections.iter().for_each(|connection| self.count_dropped(&connection.outbox.take_waiting()));
    }

    /// When the current connection was opened.
    pub fn opened(&self) -> Option<Instant> {
        self.state.lock().connections.last().map(|current| current.opened)
    }

    pub fn connections(&self) -> usize {
        self.state.lock().connections.len()
    }

    pub fn queued_bytes(&self) -> usize {
        let state = self.state.lock();
        state.waiting.bytes() + state.connections.last().map_or(0, |current| current.outbox.bytes())
    }

    fn count_dropped(&self, dropped: &Backlog) {
        self.counters.dropped_frames.fetch_add(dropped.frames() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::tcp::OwnedReadHalf;
    use tokio::net::{TcpListener, TcpStream};
    use trellis_mesh::NodeId;

    use super::*;
    use crate::Channel;
    use crate::frame::Envelope;

    const TRACK: Track = Track::Lane(Lane::Order);

    /// A line that has just given up its connection as idle. Also gives the peer's end of that.
    async fn swept() -> (Line, Arc<Connection>, OwnedReadHalf, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (reader, writer) = listener.accept().await.unwrap().0.into_split();
        let line = Line::new(TRACK, Arc::default());
        let connection =
            line.adopt(Established { writer, session: None, peer_life: 1, dialled_by_lower: true });
        (0..=CURRENT_IDLE_FOR).for_each(|_| line.sweep(false));
        assert_eq!(line.connections(), 0);
        (line, connection, reader, peer)
    }

    #[tokio::test]
    async fn a_frame_that_is_on_its_way_when_its_connection_is_closed_as_idle_arrives() {
        let (_line, connection, reader, mut peer) = swept().await;
        let sent = Envelope { origin: NodeId(1), channel: Channel(7), onward: vec![], payload: "hi".into() };
        let frame = sent.clone().seal();
        for slice in frame.slices(100) {
            peer.write_all(&slice).await.unwrap();
        }
        peer.shutdown().await.unwrap();
        let received = RefCell::new(Vec::new());
        let _ = connection.run(reader, TRACK, |envelope| received.borrow_mut().push(envelope)).await;
        assert_eq!(received.into_inner(), [sent]);
        assert_eq!(peer.read(&mut [0]).await.unwrap(), 0, "the peer is told");
    }

    #[tokio::test]
    async fn an_idle_connection_is_abandoned_if_the_peer_never_closes_it() {
        let (line, connection, reader, _peer) = swept().await;
        (0..=CLOSING_IDLE_FOR).for_each(|_| line.sweep(false));
        let ended = tokio::time::timeout(Duration::from_secs(60), connection.run(reader, TRACK, drop)).await;
        assert!(matches!(ended, Ok(Ok(()))));
    }
}
