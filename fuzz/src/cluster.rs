//! Hosts of one shard, on a perfect network and instant disks. The same steps always give the same bytes, so
//! frames that were recorded from one cluster make sense to the next.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use bytes::Bytes;
use trellis_lattice::AnyObject;
use trellis_mesh::{Clock, Health, Link, NodeId, Peers};
use trellis_replica::store::{Hole, Row, Scrubbed, Store, Table, Visitor};
use trellis_replica::{Answer, IdTimes, Limits, Output, Request, Settings, ShardId, Tenant, Ticket};

use crate::call::Call;

pub const SHARD: ShardId = ShardId(0);
pub const UNIX_MILLIS: u64 = 1_800_000_000_000;
const STEP: Duration = Duration::from_millis(100);
/// A lie can set hosts talking without end. Beyond these, time passes and frames are lost.
const MOST_ROUNDS: usize = 32;
const MOST_RECEIVED: usize = 1000;

pub type Host = trellis_replica::Host<AnyObject>;

#[derive(Default)]
pub struct Machine {
    pub store: MemoryStore,
    pub log: Vec<Vec<u8>>,
    /// Each with its sender.
    pub received: Vec<(NodeId, Vec<u8>)>,
}

pub struct Cluster {
    pub hosts: Vec<Host>,
    pub machines: Vec<Machine>,
    pub answers: Vec<(Ticket, Answer)>,
    uptime: Duration,
}

impl Cluster {
    /// Hosts that may still be given what their disks hold.
    pub fn unstarted(regions: usize) -> Self {
        let host = |node| {
            let settings = Settings {
                node: NodeId(node as u16),
                index: 0,
                hosts: 1,
                regions,
                founder: true,
                began_a_restore: false,
                files: trellis_replica::FilesId(0),
                seed: node as u64,
                cache_bytes: 1 << 20,
                checkpoint_every: Duration::from_secs(1),
                outcome_life: Duration::from_secs(3600),
                limits: Limits::tiny(),
            };
            Host::new(settings, clock(Duration::ZERO))
        };
        let machines = (0..regions).map(|_| Machine::default()).collect();
        Self {
            hosts: (0..regions).map(host).collect(),
            machines,
            answers: Vec::new(),
            uptime: Duration::ZERO,
        }
    }

    pub fn start(mut self) -> Self {
        let nodes = (0..self.hosts.len() as u16).map(NodeId);
        let (tenants, mut peers) = (Vec::from_iter(nodes.clone().map(Tenant::founder)), Peers::default());
        nodes.for_each(|node| peers.set(node, Link { health: Health::Well, round_trip: Duration::ZERO }));
        for host in &mut self.hosts {
            host.set_peers(peers.clone());
            host.place(SHARD, &tenants);
        }
        self.run(4);
        self
    }

    pub fn new(regions: usize) -> Self {
        Self::unstarted(regions).start()
    }

    pub fn request(&mut self, node: usize, ticket: u64, Call { key, session, action, .. }: Call) {
        self.hosts[node].request(Request { ticket: Ticket(ticket), shard: SHARD, key, session, action });
    }

    pub fn run(&mut self, steps: usize) {
        for _ in 0..steps {
            self.uptime += STEP;
            self.hosts.iter_mut().for_each(|host| host.set_clock(clock(self.uptime)));
            for _ in 0..MOST_ROUNDS {
                if (0..self.hosts.len()).map(|node| self.turn(node)).sum::<usize>() == 0 {
                    break;
                }
            }
        }
    }

    /// Gives how many things the host wanted done.
    fn turn(&mut self, node: usize) -> usize {
        let mut out = Output::default();
        self.hosts[node].flush(&mut out);
        let work = out.log.len() + out.jobs.len() + out.frames.len();
        for (id, batch) in out.log {
            self.machines[node].log.push(batch);
            self.hosts[node].synced(id);
        }
        for job in out.jobs {
            let Ok(done) = job.run(&self.machines[node].store);
            self.hosts[node].finished(done);
        }
        for (NodeId(to), _, frame) in out.frames {
            if let Some(host) = self.hosts.get_mut(usize::from(to))
                && self.machines[usize::from(to)].received.len() < MOST_RECEIVED
            {
                let _ = host.receive(NodeId(node as u16), &frame);
                self.machines[usize::from(to)].received.push((NodeId(node as u16), frame));
            }
        }
        self.answers.extend(out.answers.into_iter().filter(|it| it.0 != Ticket::UNAWAITED));
        work
    }
}

fn clock(uptime: Duration) -> Clock {
    let wall_micros = UNIX_MILLIS * 1000 + uptime.as_micros() as u64;
    Clock {
        uptime,
        system_micros: wall_micros,
        wall_micros,
        passed_micros: wall_micros,
        passed_everywhere_micros: wall_micros,
        unpassed_micros: wall_micros,
        latest_micros: wall_micros,
    }
}

#[derive(Default)]
pub struct MemoryStore(pub RefCell<BTreeMap<(Table, Vec<u8>), Vec<u8>>>);

impl Store for MemoryStore {
    type Error = Infallible;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Infallible> {
        Ok(self.0.borrow().get(&(table, key.to_vec())).cloned().map(Bytes::from))
    }

    fn scan(
        &self,
        table: Table,
        range: Range<&[u8]>,
        backwards: bool,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), Infallible> {
        let all = self.0.borrow();
        let mut rows: Vec<_> =
            all.iter().filter(|((of, key), _)| *of == table && range.contains(&&key[..])).collect();
        if backwards {
            rows.reverse();
        }
        let _ = rows.into_iter().try_for_each(|((_, key), value)| visit(key, value));
        Ok(())
    }

    fn write(&self, rows: Vec<Row>) -> Result<(), Infallible> {
        for Row { table, key, value } in rows {
            match value {
                Some(value) => self.0.borrow_mut().insert((table, key), value),
                None => self.0.borrow_mut().remove(&(table, key)),
            };
        }
        Ok(())
    }

    fn reset(&self, row: Row) -> Result<(), Infallible> {
        self.0.borrow_mut().clear();
        self.write(vec![row])
    }

    fn expire_outcomes(&self, _: u32, _: IdTimes) {}

    fn holes_behind(error: Infallible) -> Result<Vec<Hole>, Infallible> {
        Err(error)
    }

    fn scan_remains(
        &self,
        table: Table,
        range: Range<&[u8]>,
        visit: Visitor,
    ) -> Result<Vec<Hole>, Infallible> {
        self.scan(table, range, false, visit).map(|()| Vec::new())
    }

    fn holes(&self) -> Vec<Hole> {
        Vec::new()
    }

    fn scrub(&self, _: u32) -> Result<Scrubbed, Infallible> {
        Ok(Scrubbed::default())
    }

    fn narrow(&self, _: u32, _: u64, _: Vec<Hole>) -> Result<Vec<Hole>, Infallible> {
        Ok(Vec::new())
    }
}
