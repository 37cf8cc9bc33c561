//! One established connection: any thread may send on it, and one task keeps its timers and reads its tunnel.
//!
//! Handing each frame to a writer thread would cost a wake-up, which is dearer than the write. So whoever has something
//! for the session locks it and drives it. The lock is never held while the rest of the node is called.
//!
//! But it is held for encryption and system calls, and a worker that waited for it would hold up all its shards. So a sender
//! that finds it taken goes on, and the holder sends its frames too.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use trellis_format::Formats;
use trellis_mesh::{Lane, NodeId, Waits};

use crate::Flow;
use crate::backlog::Backlog;
use crate::carrier::TunnelReader;
use crate::compression::Recent;
use crate::frame::Outgoing;
use crate::hub::Hub;
use crate::intake::Intake;
use crate::quic::{Arrival, Session};
use crate::udp::Path;

/// After reading this much at once, let the thread's other tasks run.
const FAIR_SHARE: usize = 16 << 10;
const USUAL_ARRIVALS: usize = 16;
const NEVER: Duration = Duration::from_secs(3600);

pub(crate) struct Connection {
    pub node: NodeId,
    pub peer_life: u64,
    pub peer_formats: Formats,
    /// The node with the lower number dialled it.
    pub dialled_by_lower: bool,
    pub opened: Instant,
    /// Whoever locks it must [`release`](Self::release) it.
    state: Mutex<State>,
    intake: Mutex<Intake>,
    compresses: AtomicBool,
    /// Tells the task that `alarm` is earlier, or that there is an `ending`.
    changed: Notify,
}

struct State {
    session: Session,
    /// When the task next looks at the session.
    alarm: Instant,
    ending: Option<io::Result<()>>,
    /// Empty, but for its capacity.
    taken: Vec<(Flow, Outgoing)>,
}

impl State {
    fn take_in(&mut self, mut intake: MutexGuard<Intake>) {
        intake.take(&mut self.taken);
        drop(intake);
        self.taken.drain(..).for_each(|(flow, frame)| self.session.push(flow, frame));
    }
}

/// Frames that have been queued and leave when this is dropped, sharing packets and system calls.
#[derive(Default)]
pub struct Writes {
    connections: Vec<Arc<Connection>>,
    compressed: Recent,
}

impl Drop for Writes {
    fn drop(&mut self) {
        self.connections.iter().for_each(|connection| connection.flush());
    }
}

impl Connection {
    pub fn new(
        session: Session,
        node: NodeId,
        peer_life: u64,
        peer_formats: Formats,
        dialled_by_lower: bool,
    ) -> Self {
        let opened = Instant::now();
        let state = Mutex::new(State { session, alarm: opened, ending: None, taken: Vec::new() });
        let (intake, compresses, changed) = Default::default();
        Self { node, peer_life, peer_formats, dialled_by_lower, opened, state, intake, compresses, changed }
    }

    /// Takes the frames that have waited for the dial. Call it before any `send`.
    pub fn begin(&self, waiting: Backlog) {
        self.drive(|session, _| session.backlog = waiting);
    }

    pub fn send(self: Arc<Self>, flow: Flow, mut frame: Outgoing, writes: &mut Writes) -> bool {
        if self.compresses.load(Relaxed) {
            frame.compress(&mut writes.compressed);
        }
        let is_taken = self.intake.lock().push(flow, frame);
        if is_taken && !writes.connections.iter().any(|other| Arc::ptr_eq(other, &self)) {
            writes.connections.push(self);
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
        let (mut arrivals, mut writes) = (Vec::with_capacity(USUAL_ARRIVALS), Writes::default());
        if let Err(error) = self.drive(|session, now| session.receive(now, path, packets, &mut arrivals)) {
            self.end(Err(error));
        }
        let mut frames = Vec::with_capacity(arrivals.len());
        for arrival in arrivals {
            match arrival {
                Arrival::Frame(flow, envelope) => {
                    frames.extend(hub.open_or_relay(flow, envelope, &mut writes))
                }
                Arrival::Heartbeat(heartbeat) => hub.deliver_heartbeat(self.node, &heartbeat),
                Arrival::Retired => hub.peer(self.node).line.retire(self),
            }
        }
        hub.shell.receive_all(&frames);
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
        self.drive(|session, _| session.drop_unsent())
    }

    pub fn queued_bytes(&self, lane: Lane) -> usize {
        self.drive(|session, _| session.backlog.bytes(lane))
    }

    pub fn waits(&self) -> Waits {
        self.drive(|session, now| Waits {
            claims: session.wait(Lane::Order, now) + session.wait_in_network(),
            edits: session.wait(Lane::Live, now) + session.wait_in_network(),
        })
    }

    /// When a frame, or a part of one, last arrived.
    pub fn last_frame(&self) -> Option<Instant> {
        self.drive(|session, _| session.last_frame)
    }

    pub fn is_flowing(&self) -> bool {
        self.drive(|session, _| session.is_flowing())
    }

    pub fn is_tunnelled(&self) -> bool {
        self.drive(|session, _| session.carrier().is_tunnelled())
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
                let alarm = state.session.next_wake().unwrap_or(now + NEVER);
                state.alarm = alarm;
                self.release(state, now);
                alarm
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
        let mut state = self.state.lock();
        state.ending.get_or_insert(ending);
        self.release(state, Instant::now());
        self.changed.notify_one();
    }

    fn flush(&self) {
        self.intake.lock().wants_flush = true;
        if let Some(state) = self.state.try_lock() {
            self.release(state, Instant::now());
        }
    }

    fn drive<T>(&self, work: impl FnOnce(&mut Session, Instant) -> T) -> T {
        let mut state = self.state.lock();
        state.take_in(self.intake.lock());
        // Read under the lock, so that the session never sees time go back.
        let now = Instant::now();
        let result = work(&mut state.session, now);
        self.release(state, now);
        result
    }

    /// First makes the flushes that senders have asked for meanwhile.
    fn release(&self, mut state: MutexGuard<State>, now: Instant) {
        self.compresses.store(state.session.wants_compression(now), Relaxed);
        let mut intake = self.intake.lock();
        while std::mem::take(&mut intake.wants_flush) {
            state.take_in(intake);
            state.session.flush(Instant::now());
            intake = self.intake.lock();
            intake.note_room(&state.session.backlog);
        }
        intake.note_room(&state.session.backlog);
        let sooner = state.session.next_wake().filter(|due| *due < state.alarm);
        state.alarm = sooner.unwrap_or(state.alarm);
        // In this order, so that the next sender finds the session free, or held by a thread that has yet to look.
        drop(state);
        drop(intake);
        if sooner.is_some() {
            self.changed.notify_one();
        }
    }
}
