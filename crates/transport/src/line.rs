//! The way to one peer: its connection, or the dial and the frames that wait for one.
//!
//! Both ends may dial, so a line can have several connections for a while. All are read. Only the current
//! one is written to, and the rest are closed once the peer has stopped using them too. The two ends nearly
//! always pick the same one, and nothing is lost when they do not.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use trellis_mesh::Lane;

use crate::Flow;
use crate::backlog::Backlog;
use crate::connection::{Connection, Writes};
use crate::frame::Outgoing;
use crate::peer::Counters;

/// Connections opened this close together come from both ends dialling at once.
const SIMULTANEOUS: Duration = Duration::from_millis(800);
const MOST_CONNECTIONS: usize = 4;
/// In sweeps, which are a second apart.
const SPARE_IDLE_FOR: u8 = 3;
const CURRENT_IDLE_FOR: u8 = 30;
const CLOSING_IDLE_FOR: u8 = 2;

pub(crate) struct Line {
    counters: Arc<Counters>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The last is the current one.
    connections: Vec<Arc<Connection>>,
    /// Given up as idle, and read until the peer has stopped using them too.
    closing: Vec<Arc<Connection>>,
    waiting: Backlog,
    dial: Option<JoinHandle<()>>,
}

impl Line {
    pub fn new(counters: Arc<Counters>) -> Self {
        Self { counters, state: Mutex::default() }
    }

    /// Sends a frame, or keeps it while `dial` finds a connection. `false` means that it was dropped.
    pub fn send(
        &self,
        flow: Flow,
        frame: Outgoing,
        writes: &mut Writes,
        dial: impl FnOnce() -> JoinHandle<()>,
    ) -> bool {
        let mut state = self.state.lock();
        let taken = if let Some(current) = state.connections.last().cloned() {
            drop(state);
            current.send(flow, frame, writes)
        } else {
            state.dial.get_or_insert_with(dial);
            state.waiting.push(flow, frame)
        };
        if !taken {
            self.counters.dropped_frames.fetch_add(1, Relaxed);
        }
        taken
    }

    pub fn current(&self) -> Option<Arc<Connection>> {
        self.state.lock().connections.last().cloned()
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

    pub fn adopt(&self, new: &Arc<Connection>) {
        let mut state = self.state.lock();
        state.dial.take().inspect(|dial| dial.abort());
        new.begin(std::mem::take(&mut state.waiting));
        if state.connections.len() >= MOST_CONNECTIONS {
            state.connections.remove(0).abandon();
        }
        // Someone who dials again has found fault with the old one. In a tie, the lower node's dial wins.
        let yields = state.connections.last().is_some_and(|current| {
            current.dialled_by_lower && !new.dialled_by_lower && current.opened.elapsed() < SIMULTANEOUS
        });
        let at = state.connections.len() - usize::from(yields);
        state.connections.insert(at, new.clone());
    }

    pub fn remove(&self, connection: &Arc<Connection>) {
        let mut state = self.state.lock();
        state.connections.retain(|other| !Arc::ptr_eq(other, connection));
        state.closing.retain(|other| !Arc::ptr_eq(other, connection));
        drop(state);
        self.count_dropped(connection.drop_unsent());
    }

    /// The peer has given it up as idle.
    pub fn retire(&self, connection: &Arc<Connection>) {
        let state = &mut *self.state.lock();
        state.closing.extend(state.connections.extract_if(.., |other| Arc::ptr_eq(other, connection)));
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
        state.closing.extend(state.connections.extract_if(.., is_idle).inspect(|idle| idle.retire()));
    }

    /// Drops the frames that wait for a dial.
    pub fn drop_waiting(&self) {
        let waiting = std::mem::take(&mut self.state.lock().waiting);
        self.count_dropped(waiting.frames());
    }

    /// Drops every frame of which nothing has been sent.
    pub fn drop_all(&self) {
        self.drop_waiting();
        self.drop_unsent(|_| true);
    }

    pub fn drop_unsent(&self, is_stale: impl Fn(&Connection) -> bool) {
        let connections = self.state.lock().connections.clone();
        self.count_dropped(connections.iter().filter(|it| is_stale(it)).map(|it| it.drop_unsent()).sum());
    }

    pub fn connections(&self) -> usize {
        self.state.lock().connections.len()
    }

    pub fn has_waiting_frames(&self) -> bool {
        self.state.lock().waiting.frames() > 0
    }

    pub fn queued_bytes(&self, lane: Lane) -> usize {
        let state = self.state.lock();
        state.waiting.bytes(lane) + state.connections.last().map_or(0, |current| current.queued_bytes(lane))
    }

    fn count_dropped(&self, frames: usize) {
        self.counters.dropped_frames.fetch_add(frames as u64, Relaxed);
    }
}
