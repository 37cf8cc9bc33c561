//! One established connection: any thread may send on it, and one task keeps its timers and reads its tunnel.
//!
//! Handing each frame to a writer thread would cost a wake-up, which is dearer than the write. So whoever has something
//! for the session locks it and drives it. The lock is never held while the rest of the node is called.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::sync::Notify;
use trellis_mesh::{Lane, NodeId, Waits};

use crate::Flow;
use crate::backlog::Backlog;
use crate::carrier::TunnelReader;
use crate::frame::Outgoing;
use crate::hub::Hub;
use crate::quic::{Arrival, Session};
use crate::udp::Path;

/// After reading this much at once, let the thread's other tasks run.
const FAIR_SHARE: usize = 16 << 10;
const NEVER: Duration = Duration::from_secs(3600);

pub(crate) struct Connection {
    pub node: NodeId,
    pub peer_life: u64,
    /// The node with the lower number dialled it.
    pub dialled_by_lower: bool,
    pub opened: Instant,
    state: Mutex<State>,
    /// Tells the task that `alarm` is earlier, or that there is an `ending`.
    changed: Notify,
}

struct State {
    session: Session,
    /// When the task next looks at the session.
    alarm: Instant,
    ending: Option<io::Result<()>>,
}

/// Frames that have been queued and leave when this is dropped, sharing packets and system calls.
#[derive(Default)]
pub struct Writes(Vec<Arc<Connection>>);

impl Drop for Writes {
    fn drop(&mut self) {
        self.0.iter().for_each(|connection| connection.drive(Session::flush));
    }
}

impl Connection {
    pub fn new(session: Session, node: NodeId, peer_life: u64, dialled_by_lower: bool) -> Self {
        let opened = Instant::now();
        let state = Mutex::new(State { session, alarm: opened, ending: None });
        Self { node, peer_life, dialled_by_lower, opened, state, changed: Notify::new() }
    }

    /// Takes the frames that have waited for the dial. Call it before any `send`.
    pub fn begin(&self, waiting: Backlog) {
        self.state.lock().session.backlog = waiting;
    }

    pub fn send(self: Arc<Self>, flow: Flow, frame: Outgoing, writes: &mut Writes) -> bool {
        let is_taken = self.state.lock().session.push(flow, frame);
        if is_taken && !writes.0.iter().any(|other| Arc::ptr_eq(other, &self)) {
            writes.0.push(self);
        }
        is_taken
    }

    pub fn send_heartbeat(&self, heartbeat: &[u8]) {
        self.drive(|session, now| session.send_heartbeat(now, heartbeat));
    }

    /// Takes packets that came by `path`, or else through the tunnel.
    pub fn receive(
        self: &Arc<Self>,
        hub: &Arc<Hub>,
        path: Option<Path>,
        packets: impl Iterator<Item = BytesMut>,
    ) {
        let (mut arrivals, mut writes) = (Vec::new(), Writes::default());
        if let Err(error) = self.drive(|session, now| session.receive(now, path, packets, &mut arrivals)) {
            self.end(Err(error));
        }
        for arrival in arrivals {
            match arrival {
                Arrival::Frame(flow, envelope) => hub.deliver(flow, envelope, &mut writes),
                Arrival::Heartbeat(heartbeat) => hub.deliver_heartbeat(self.node, &heartbeat),
                Arrival::Retired => hub.peer(self.node).line.retire(self),
            }
        }
    }

    /// Closes it, with whatever it has not delivered.
    pub fn abandon(&self) {
        self.end(Ok(()));
    }

    /// Tells the peer to stop using it. What the peer sends until it learns that is still read.
    pub fn retire(&self) {
        self.drive(Session::retire);
    }

    /// Counts a sweep, and says how many have passed since it was last used. Abandons it if the peer has stopped answering.
    pub fn age(&self) -> u8 {
        self.drive(Session::sweep).unwrap_or_else(|| {
            self.abandon();
            0
        })
    }

    /// Drops the frames of which nothing has been sent, and says how many.
    pub fn drop_unsent(&self) -> usize {
        self.state.lock().session.drop_unsent()
    }

    pub fn queued_bytes(&self, lane: Lane) -> usize {
        self.state.lock().session.backlog.bytes(lane)
    }

    pub fn waits(&self) -> Waits {
        let (session, now) = (&self.state.lock().session, Instant::now());
        Waits { claims: session.wait(Lane::Order, now), edits: session.wait(Lane::Live, now) }
    }

    pub fn is_tunnelled(&self) -> bool {
        self.state.lock().session.carrier().is_tunnelled()
    }

    /// Runs until it is abandoned, which is `Ok`, or fails, or the peer closes it.
    pub async fn run(self: &Arc<Self>, hub: &Arc<Hub>, mut tunnel: TunnelReader) -> io::Result<()> {
        let reading = async {
            loop {
                // First, since packets may have come in with the end of the handshake.
                self.receive(hub, None, std::iter::from_fn(|| tunnel.next_packet()));
                if tunnel.fill().await? >= FAIR_SHARE {
                    tokio::task::yield_now().await;
                }
            }
        };
        tokio::select! {
            biased;
            result = reading => result,
            result = self.keep_timers() => result,
        }
    }

    async fn keep_timers(&self) -> io::Result<()> {
        let mut sleep = std::pin::pin!(tokio::time::sleep(NEVER));
        loop {
            let alarm = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                if let Some(ending) = state.ending.take() {
                    state.session.carrier().abandon();
                    return ending;
                }
                if state.session.next_wake().is_some_and(|due| due <= now) {
                    state.session.wake(now);
                }
                state.alarm = state.session.next_wake().unwrap_or(now + NEVER);
                state.alarm
            };
            sleep.as_mut().reset(alarm.into());
            tokio::select! {
                biased;
                () = self.changed.notified() => {}
                () = &mut sleep => {}
            }
        }
    }

    fn end(&self, ending: io::Result<()>) {
        self.state.lock().ending.get_or_insert(ending);
        self.changed.notify_one();
    }

    fn drive<T>(&self, work: impl FnOnce(&mut Session, Instant) -> T) -> T {
        let mut state = self.state.lock();
        // Read under the lock, so that the session never sees time go back.
        let result = work(&mut state.session, Instant::now());
        if let Some(sooner) = state.session.next_wake().filter(|due| *due < state.alarm) {
            state.alarm = sooner;
            drop(state);
            self.changed.notify_one();
        }
        result
    }
}
