//! Drives the mesh, publishes what it concludes, and replaces connections by what it hears.
//!
//! Silence is the signal to dial afresh: the peer may have moved, a firewall may have begun to drop UDP, or a tunnel
//! may be waiting out TCP's back-off. The old connection is kept meanwhile, in case it comes back first.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use trellis_mesh::NodeId;

use crate::hub::Hub;
use crate::link_monitor::LinkMonitor;

/// A little under the heartbeats' interval, so that chores share their wake-up.
const CHORES_EVERY: Duration = Duration::from_millis(90);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// A node is idle once it has sent no more than this many frames a sweep for this many sweeps.
const FEW_FRAMES: u64 = 20;
const IDLE_AFTER_SWEEPS: u32 = 10;
const REDIAL_WHEN_LATE: Duration = Duration::from_millis(400);
const DROP_FRAMES_WHEN_LATE: Duration = Duration::from_millis(900);
/// A connection this young has just proved itself by its handshake.
const FRESH: Duration = Duration::from_secs(1);

pub(crate) struct Pacemaker {
    hub: Arc<Hub>,
    heartbeats: Vec<(NodeId, Vec<u8>)>,
    /// Neighbours whose waiting frames have been dropped during their present silence.
    abandoned: BTreeSet<NodeId>,
    links: LinkMonitor,
    next_chores: Duration,
    next_sweep: Duration,
    quiet_sweeps: u32,
}

impl Pacemaker {
    pub fn new(hub: Arc<Hub>) -> Self {
        let (next_chores, next_sweep) = (Duration::ZERO, Duration::ZERO);
        Self {
            hub,
            heartbeats: Vec::new(),
            abandoned: BTreeSet::new(),
            links: LinkMonitor::default(),
            next_chores,
            next_sweep,
            quiet_sweeps: 0,
        }
    }

    pub async fn run(mut self) {
        let mut alarm = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            let next_wake = self.beat();
            let wake = (self.hub.started() + next_wake).into();
            if alarm.deadline() != wake {
                alarm.as_mut().reset(wake);
            }
            tokio::select! {
                biased;
                () = self.hub.stirred.notified() => {}
                // Heartbeats that have arrived meanwhile are read before anything times out.
                () = &mut alarm => tokio::task::yield_now().await,
            }
        }
    }

    fn beat(&mut self) -> Duration {
        let hub = self.hub.clone();
        let condition = (hub.started().elapsed() >= self.next_chores).then(|| hub.shell.condition());

        let mut mesh = hub.mesh.lock();
        let now = hub.now();
        if let Some(condition) = condition {
            mesh.set_condition(now, condition);
            mesh.set_idle(self.quiet_sweeps >= IDLE_AFTER_SWEEPS);
        }
        for (node, _) in Vec::from_iter(mesh.neighbours(now).filter(|(_, lateness)| !lateness.is_zero())) {
            if let Some(arrived) = hub.peer(node).line.current().and_then(|it| it.last_frame()) {
                mesh.note_frame(now, node, arrived.elapsed());
            }
        }
        let changed = mesh.tick(now, &mut self.heartbeats);
        let neighbours = (changed || condition.is_some()).then(|| mesh.neighbours(now).collect::<Vec<_>>());
        let news = changed.then(|| {
            let route = |(node, _)| Some((node, mesh.route(node)?.to_vec()));
            (mesh.neighbours(now).filter_map(route).collect(), mesh.peers().clone())
        });
        let (clock_rule, next_wake) = (mesh.clock_rule(), mesh.next_wake());
        drop(mesh);

        if clock_rule != **hub.clock_rule.load() {
            hub.clock_rule.store(Arc::new(clock_rule));
        }
        // Routes first: whoever learns that this node is in reach may ask it something at once.
        let peers = news.and_then(|(routes, peers)| {
            self.publish_routes(routes);
            (peers != **hub.peers.load()).then(|| Arc::new(peers))
        });
        for (to, heartbeat) in self.heartbeats.drain(..) {
            if let Some(connection) = hub.peer(to).line.current() {
                connection.send_heartbeat(&heartbeat);
            }
        }
        if let Some(peers) = peers {
            hub.peers.store(peers.clone());
            hub.shell.peers_changed(&peers);
        }
        if condition.is_some() {
            self.next_chores = now.uptime + CHORES_EVERY;
            self.links.look(&hub);
        }
        if let Some(neighbours) = neighbours {
            neighbours.iter().for_each(|(node, lateness)| self.tend(*node, *lateness));
            if now.uptime >= self.next_sweep {
                self.next_sweep = now.uptime + SWEEP_EVERY;
                self.sweep(&neighbours.iter().map(|(node, _)| *node).collect());
            }
        }
        next_wake
    }

    fn publish_routes(&self, routes: HashMap<NodeId, Vec<NodeId>>) {
        let routes = Arc::new(routes);
        let before = self.hub.routes.swap(routes.clone());
        let chosen = self.hub.chosen.load();
        for lost in before.keys().filter(|node| !routes.contains_key(node) && chosen.contains(node)) {
            self.hub.peer(*lost).line.drop_all();
        }
    }

    fn tend(&mut self, node: NodeId, lateness: Duration) {
        let (hub, peer) = (&self.hub, self.hub.peer(node));
        if lateness < DROP_FRAMES_WHEN_LATE {
            self.abandoned.remove(&node);
        } else if self.abandoned.insert(node) {
            peer.line.drop_unsent(|connection| connection.opened.elapsed() >= FRESH);
        }
        // A neighbour may only be too busy, and a handshake makes both ends busier.
        let trusted_for = FRESH.max(5 * hub.dialler.interval());
        if peer
            .line
            .current()
            .is_some_and(|it| lateness < REDIAL_WHEN_LATE || it.opened.elapsed() < trusted_for)
        {
            peer.line.cancel_dial();
        } else {
            peer.line.start_dial(|| hub.spawn_dial(&peer));
        }
    }

    fn sweep(&mut self, neighbours: &BTreeSet<NodeId>) {
        self.abandoned.retain(|node| neighbours.contains(node));
        let mut frames = 0;
        for (node, peer) in self.hub.known.load().iter() {
            peer.line.sweep(neighbours.contains(node));
            frames += peer.counters.frames_since_sweep.swap(0, Relaxed);
        }
        self.quiet_sweeps = if frames > FEW_FRAMES { 0 } else { self.quiet_sweeps.saturating_add(1) };
    }
}
