//! One life of one node: the real hosts, mesh, log and store, wired together as the node's shell wires them.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use trellis_lattice::{AnyObject, Malformed};
use trellis_map::ClusterMap;
use trellis_mesh::{Condition, Mesh, NodeId, Now, Region};
use trellis_replica::{BatchId, Done, FilesId, Host, Job, Output, Request, Settings, ShardStatus};
use trellis_storage::{
    Log, LogError, ObjectStore, Reading, Recovery, Scrubbed, SharedSimulatedDisk, SimulatedDisk,
};

use super::store::{self, store_failed};
use super::uptime::Uptime;
use crate::dice::{Dice, ms};
use crate::failure::{Checked, Failure};
use crate::shape::Shape;

const CONDITION_EVERY: Duration = ms(100);

pub enum Input {
    Heartbeat(NodeId, Vec<u8>),
    ConnectionClosed(NodeId),
    Frame(NodeId, Vec<u8>),
    Request(Box<Request>),
    Synced { host: usize, batch: BatchId },
    Finished { host: usize, done: Box<Done> },
    Map(Rc<ClusterMap>),
    Vouch,
    AcceptLoss,
    Campaign,
}

pub struct Process {
    id: NodeId,
    pub uptime: Uptime,
    pub hosts: Vec<Host<AnyObject>>,
    pub mesh: Mesh,
    /// The one that its hosts have been given.
    pub map: Rc<ClusterMap>,
    pub neighbours: Vec<NodeId>,
    pub log: Log<SimulatedDisk>,
    pub store: ObjectStore,
    pub inbox: VecDeque<Input>,
    pub next_turn: Duration,
    /// When the sync in progress began, as uptime.
    pub syncing_since: Option<Duration>,
    /// When each urgent read of the store that is under way began, as uptime.
    pub reads: Vec<Duration>,
    /// Each host's store writes. The first is under way.
    pub writes: Vec<VecDeque<Job>>,
    /// Scans that wait for a slow disk, with their hosts.
    pub scans: Vec<(usize, Job)>,
    /// Which hosts have had input since they were last flushed.
    stirred: Vec<bool>,
    slowest_sync: Option<Duration>,
    next_condition: Duration,
    disk_full: bool,
}

impl Process {
    pub fn start(
        (id, is_founding, files): (NodeId, bool, FilesId),
        shape: &Shape,
        (disk, store, map): (SimulatedDisk, &SharedSimulatedDisk, &Rc<ClusterMap>),
        (started, now): (Duration, Now),
        dice: &mut Dice,
    ) -> Checked<(Self, Recovery)> {
        let (regions, region) = (shape.regions, Region(shape.region_of(id) as u8));
        let mesh = Mesh::new(trellis_mesh::Settings { node: id, region, regions, life: dice.number() }, now);
        let settings = |index| Settings {
            node: id,
            index,
            hosts: shape.hosts,
            regions,
            founder: is_founding && map.charter.backup.is_none(),
            began_a_restore: is_founding && map.charter.backup.is_some(),
            files,
            seed: dice.number(),
            cache_bytes: shape.cache_bytes,
            checkpoint_every: shape.checkpoint_every,
            outcome_life: shape.outcome_life,
            limits: shape.limits(),
        };
        let mut hosts: Vec<_> =
            (0..shape.hosts).map(settings).map(|it| Host::new(it, mesh.clock(now))).collect();
        let store = store::open(store, shape, dice).map_err(store_failed)?;
        for host in &mut hosts {
            host.open(&store).map_err(store_failed)?.map_err(unreadable("base row"))?;
        }
        let mut replayed = Ok(());
        let mut read = |how: Reading, batch: &[u8]| {
            for host in &mut hosts {
                match how {
                    Reading::Replay => replayed = replayed.and(host.replay(batch)),
                    Reading::Salvage => host.salvage(batch),
                    Reading::Last => host.read_last_batch(batch),
                    Reading::Spare => host.read_spare_batch(batch),
                }
            }
        };
        let (log, recovery) = Log::recover(disk, shape.log_options(), &mut read).map_err(log_failed)?;
        replayed.map_err(unreadable("log batch"))?;
        let mut process = Self {
            id,
            uptime: Uptime::starting_at(started),
            hosts,
            mesh,
            map: map.clone(),
            neighbours: Vec::new(),
            log,
            store,
            inbox: VecDeque::new(),
            next_turn: Duration::MAX,
            syncing_since: None,
            reads: Vec::new(),
            writes: (0..shape.hosts).map(|_| VecDeque::new()).collect(),
            scans: Vec::new(),
            stirred: vec![true; shape.hosts],
            slowest_sync: None,
            next_condition: Duration::ZERO,
            disk_full: false,
        };
        process.place(map);
        let peers = process.mesh.peers().clone();
        process.tell_all(|host| host.set_peers(peers.clone()));
        Ok((process, recovery))
    }

    /// Takes all that is in the inbox, and returns the heartbeats to send.
    pub fn take_inputs(&mut self, now: Now) -> Checked<Vec<(NodeId, Vec<u8>)>> {
        let clock = self.mesh.clock(now);
        self.hosts.iter_mut().for_each(|host| host.set_clock(clock));
        while let Some(input) = self.inbox.pop_front() {
            self.take(now, input)?;
        }
        if now.uptime >= self.next_condition {
            self.report_condition(now)?;
        }
        let mut heartbeats = Vec::new();
        if self.mesh.tick(now, &mut heartbeats) {
            let peers = self.mesh.peers().clone();
            self.tell_all(|host| host.set_peers(peers.clone()));
        }
        Ok(heartbeats)
    }

    fn take(&mut self, now: Now, input: Input) -> Checked {
        match input {
            Input::Heartbeat(from, bytes) => {
                self.mesh.receive(now, from, &bytes).map_err(|_| unreadable("heartbeat")(Malformed))?;
            }
            Input::ConnectionClosed(peer) => self.mesh.connection_closed(now, peer),
            Input::Frame(from, frame) => {
                for piece in trellis_replica::split(&frame) {
                    let (shard, piece) = piece.map_err(unreadable("frame"))?;
                    self.stir(shard.host(self.hosts.len()))
                        .receive(from, piece)
                        .map_err(unreadable("frame"))?;
                }
            }
            Input::Request(request) => self.stir(request.shard.host(self.hosts.len())).request(*request),
            Input::Synced { host, batch } => self.stir(host).synced(batch),
            Input::Finished { host, done } => self.stir(host).finished(*done),
            Input::Map(map) => self.place(&map),
            Input::AcceptLoss => self.tell_all(|host| drop(host.accept_loss())),
            Input::Vouch => self.tell_all(Host::vouch),
            Input::Campaign => self.tell_all(Host::campaign),
        }
        Ok(())
    }

    pub fn load_cached(&mut self, host: usize) {
        self.hosts[host].load_cached(&self.store);
    }

    /// Flushes a host only if it had input or asked for it, so that a wrong `next_wake` shows.
    pub fn flush(&mut self, host: usize, uptime: Duration, output: &mut Output) -> bool {
        if !std::mem::take(&mut self.stirred[host]) && self.hosts[host].next_wake() > uptime {
            return false;
        }
        self.hosts[host].flush(output);
        true
    }

    /// Writes what is queued for the log unless a sync is under way, and says whether one has begun.
    pub fn begin_sync(&mut self, uptime: Duration) -> Checked<bool> {
        let begins = self.syncing_since.is_none() && self.log.write().map_err(log_failed)?;
        if begins {
            self.syncing_since = Some(uptime);
        }
        Ok(begins)
    }

    pub fn finish_sync(&mut self, uptime: Duration) -> Checked {
        let synced = self.log.sync().map_err(log_failed)?;
        self.inbox.extend(synced.into_iter().map(|(host, id)| Input::Synced { host, batch: BatchId(id) }));
        self.slowest_sync = self.slowest_sync.max(self.syncing_since.take().map(|since| uptime - since));
        self.tend_log()
    }

    pub fn next_wake(&self) -> Duration {
        let hosts = self.hosts.iter().map(Host::next_wake);
        hosts.fold(self.mesh.next_wake().min(self.next_condition + CONDITION_EVERY / 2), Duration::min)
    }

    fn report_condition(&mut self, now: Now) -> Checked {
        self.next_condition = now.uptime + CONDITION_EVERY;
        if self.syncing_since.is_none() && self.slowest_sync.is_none() {
            self.log.seal().map_err(log_failed)?;
            self.tend_log()?;
        }
        if self.log.scrub().map_err(log_failed)? == Scrubbed::Hole {
            self.tell_all(Host::outrun_log_damage);
        }
        let condition = Condition {
            finished_sync: self.slowest_sync.take(),
            sync_in_progress: self.syncing_since.map_or(Duration::ZERO, |since| now.uptime - since),
            stuck: self.reads.first().map_or(Duration::ZERO, |since| now.uptime - *since),
            disk_full: self.disk_full,
            ..Condition::default()
        };
        self.mesh.set_condition(now, condition);
        Ok(())
    }

    fn tend_log(&mut self) -> Checked {
        while self.log.upkeep().map_err(log_failed)? {}
        let full = self.log.is_full();
        if std::mem::replace(&mut self.disk_full, full) != full {
            self.tell_all(|host| host.set_disk_full(full));
        }
        Ok(())
    }

    fn place(&mut self, map: &Rc<ClusterMap>) {
        self.map = map.clone();
        self.tell_all(|host| host.raise_format(map.format.written));
        self.tell_all(|host| host.set_destroyed(&map.destroyed));
        self.tell_all(|host| host.set_departed(&map.departed()));
        for shard in map.shard_ids() {
            self.stir(shard.host(self.hosts.len())).place(shard, map.tenants(shard));
        }
        // A node stays in touch with the replicas of a shard that it has yet to hand over.
        let as_guest = self.held_shards().into_iter().filter(|status| status.seat.is_none());
        let mut neighbours = map.neighbours(self.id);
        neighbours.extend(as_guest.flat_map(|status| map.parties(status.shard)));
        self.neighbours = neighbours.into_iter().collect();
        self.mesh.set_neighbours(&self.neighbours);
        self.mesh.set_spare_relays(map.spare_relays(self.id));
    }

    pub fn held_shards(&self) -> Vec<ShardStatus> {
        self.hosts.iter().flat_map(|host| host.status().shards).collect()
    }

    pub fn stir(&mut self, host: usize) -> &mut Host<AnyObject> {
        self.stirred[host] = true;
        &mut self.hosts[host]
    }

    fn tell_all(&mut self, tell: impl FnMut(&mut Host<AnyObject>)) {
        self.stirred.fill(true);
        self.hosts.iter_mut().for_each(tell);
    }
}

fn unreadable(what: &'static str) -> impl Fn(Malformed) -> Failure {
    move |_| Failure::new(format!("a sound {what} was taken for malformed"), "")
}

impl super::World {
    pub fn renew_log(&mut self, node: NodeId) -> Checked {
        let process = self.machine_mut(node).process_mut().filter(|it| it.syncing_since.is_none());
        process.map_or(Ok(()), |it| it.log.renew().map(drop).map_err(log_failed))
    }
}

fn log_failed(error: LogError) -> Failure {
    Failure::new("the log failed", error.to_string())
}
