//! The simulated world: machines, the network between them, and one agenda of all that is to happen.

mod folders;
mod inspection;
mod machine;
mod map;
mod network;
mod process;
mod store;
mod tenancies;
mod troubles;
mod turn;
mod uptime;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use folders::{Newcomer, blank_folder, found};
pub use folders::{Slip, member};
use inspection::{AgreedStates, Leaders};
pub use machine::Forgetting;
use machine::Machine;
use map::Controller;
use network::{FLOWS, Packet};
pub use process::Input;
use process::Process;
pub use store::{open as open_store, store_failed};
use tenancies::Tenancies;
use trellis_check::history::{History, Setup};
use trellis_lattice::AnyObject;
use trellis_map::{BackupId, ClusterMap};
use trellis_mesh::NodeId;
use trellis_replica::store::{Row, Store};
use trellis_replica::{Host, ShardId};
pub use troubles::{Ailment, Hazard, Links, Trouble, TroubleId};
use troubles::{MAX_NODES, Troubles};
pub use turn::Step;

use crate::agenda::Agenda;
use crate::clients::{self, Clients};
use crate::dice::{Dice, ms};
use crate::failure::{Checked, Failure};
use crate::intercept::Interceptor;
use crate::shape::Shape;
use crate::storm::{self, Storm};
use crate::trace::{Detail, Trace};

const REVIEW_EVERY: Duration = ms(100);
/// For an edit, from the end of the last trouble or from its answer, to a second disk.
const TIME_TO_SPREAD: Duration = ms(4000);
/// Many times what any sound run takes.
const MOST_EVENTS: u64 = 5_000_000;
/// A node cannot start on a disk without room for an empty log.
const LEAST_DISK_BYTES: u64 = 6000;

pub enum Event {
    Arrival {
        from: NodeId,
        to: NodeId,
        packet: Packet,
    },
    Step {
        node: NodeId,
        life: u64,
        step: Step,
    },
    Map(NodeId, Rc<ClusterMap>),
    /// The cluster is looked at, and its map moves on.
    Review,
    Client(clients::Event),
    Storm(storm::Event),
}

pub type SeatLives = Vec<(u64, u64)>;

pub struct World {
    pub shape: Shape,
    pub dice: Dice,
    pub agenda: Agenda<Event>,
    pub trace: Trace,
    pub history: History,
    pub clients: Clients,
    pub storm: Storm,
    pub log_holes: storm::LogHoles,
    pub troubles: Troubles,
    pub interceptor: Interceptor,
    pub map: Rc<ClusterMap>,
    /// The longest that a node may take to learn of a new map.
    pub map_delay: Duration,
    /// The nodes with forgetful disks, until they are settled.
    pub forgetful: BTreeSet<NodeId>,
    /// The replicas whose disks were harmed or cloned, and in which life. A running node may not have met the harm yet,
    /// so each stays until its whole shard has settled in a later one, with nothing wrong.
    pub harmed: BTreeMap<(NodeId, ShardId), u64>,
    /// The Unix millisecond at which the operator last accepted a loss.
    pub accepted_millis: u64,
    /// The same for each lineage that an object had before that: when the loss which began it was accepted.
    pub accepted_millis_of: BTreeMap<(trellis_lattice::Key, u64), u64>,
    /// The replicas that have had a word beside a harmed disk, each with the `since` and the life of every seat then.
    pub words: BTreeSet<(ShardId, NodeId, SeatLives)>,
    /// The shards in which a majority has been down or rejoining at once, until enough are settled to let the rest rejoin.
    pub outages: BTreeSet<ShardId>,
    /// The replicas that have been seen to count, each with its machine's life and the `since` of its tenancy.
    pub have_counted: BTreeSet<(ShardId, NodeId, u64, u64)>,
    /// Since when each life of a replica that does not count has had all that it needs to rejoin.
    pub could_rejoin_since: BTreeMap<(ShardId, NodeId, u64), Duration>,
    pub refuses_words_since: BTreeMap<NodeId, Duration>,
    pub last_frame_at: Duration,
    /// Every shard has once been settled everywhere. Until then each founder is needed, with its number.
    pub is_founded: bool,
    pub misled: crate::storm::clocks::Misled,
    /// Every edit that was acknowledged before this is on several disks.
    pub spread_until: Duration,
    /// Since when nothing has been wrong, and every replica settled.
    calm_since: Duration,
    pub newcomers: Vec<Newcomer>,
    machines: Vec<Machine>,
    /// By link, then by flow.
    last_arrivals: Vec<[Duration; FLOWS]>,
    agreed_states: AgreedStates,
    leaders: Leaders,
    has_given_up_turns: bool,
    /// In a story, no gossip of the map reaches this node.
    pub misses_maps: Vec<NodeId>,
    /// When a loss was last accepted for each shard that harmed disks had stopped, or that had lost an object.
    pub given_up_millis: BTreeMap<ShardId, u64>,
    controller: Controller,
    tenancies: Tenancies,
    longest_frame: usize,
    relayed: u64,
    events: u64,
}

impl World {
    /// No node runs until `boot`.
    pub fn new(shape: Shape, mut dice: Dice, detail: Detail) -> Self {
        let folders = shape.founders().map(|_| blank_folder(&mut dice)).collect();
        Self::founded_on(folders, shape, dice, detail)
    }

    /// The founders of these regions have their shards' `rows` of a backup. The others are empty.
    pub fn restored(
        shape: Shape,
        mut dice: Dice,
        detail: Detail,
        (backup, regions): (BackupId, &[usize]),
        rows: &[Vec<Row>],
    ) -> Checked<Self> {
        let restored: Vec<_> =
            shape.founders().filter(|node| regions.contains(&shape.region_of(*node))).collect();
        let mut folders: Vec<_> = shape.founders().map(|_| blank_folder(&mut dice)).collect();
        for node in &restored {
            folders[usize::from(node.0)].history =
                trellis_map::History::Restored { backup, shape: Default::default() };
        }
        let mut world = Self::founded_on(folders, shape, dice, detail);
        for node in restored {
            let disk = world.machine(node).store_disk.clone();
            let store = store::open(&disk, &world.shape, &mut world.dice).map_err(store_failed)?;
            for shard in world.map.shard_ids().filter(|shard| world.map.is_seated(node, *shard)) {
                store.write(rows[shard.0 as usize].clone()).map_err(store_failed)?;
            }
        }
        Ok(world)
    }

    fn founded_on(folders: Vec<trellis_map::Folder>, shape: Shape, mut dice: Dice, detail: Detail) -> Self {
        let (machines, map) = found(&shape, folders, &mut dice);
        let setup = Setup {
            edit_memory_us: Some(shape.edit_id_life.min(ms(60_000)).as_micros() as u64),
            outcome_memory_us: Some(shape.outcome_life.as_micros() as u64),
            max_standing_edits: Some((2 * shape.limits().unsummed_edits).into()),
            zero_us: machine::FIRST_UNIX_MICROS,
            may_write_format_4: shape.has(crate::feature::Feature::Upgrade),
            decreases_take_only_seen: shape.first_format() >= trellis_format::FORMAT_6,
            ..Setup::default()
        };
        Self {
            clients: Clients::new(&shape, &mut dice),
            agenda: Agenda::new(),
            trace: Trace::new(detail),
            history: History { setup, ..History::default() },
            storm: Storm::default(),
            troubles: Troubles::default(),
            interceptor: Interceptor::default(),
            map_delay: ms(100),
            forgetful: BTreeSet::new(),
            harmed: BTreeMap::new(),
            accepted_millis: 0,
            accepted_millis_of: BTreeMap::new(),
            words: BTreeSet::new(),
            outages: BTreeSet::new(),
            have_counted: BTreeSet::new(),
            could_rejoin_since: BTreeMap::new(),
            refuses_words_since: BTreeMap::new(),
            log_holes: Default::default(),
            last_frame_at: Duration::ZERO,
            is_founded: false,
            misled: Default::default(),
            spread_until: Duration::ZERO,
            calm_since: Duration::ZERO,
            last_arrivals: vec![[Duration::ZERO; FLOWS]; MAX_NODES.pow(2)],
            agreed_states: AgreedStates::default(),
            leaders: Leaders::default(),
            has_given_up_turns: false,
            misses_maps: Vec::new(),
            given_up_millis: BTreeMap::new(),
            controller: Controller::default(),
            newcomers: Vec::new(),
            tenancies: Tenancies::default(),
            longest_frame: shape.limits().longest_frame(),
            relayed: 0,
            events: 0,
            machines,
            map,
            shape,
            dice,
        }
    }

    pub fn boot(&mut self) -> Checked {
        self.agenda.after(REVIEW_EVERY, Event::Review);
        for node in self.dice.shuffled(self.shape.nodes()) {
            // One whose clock was set wrong has started with that.
            if !self.is_running(node) {
                self.start(node)?;
            }
            let gap = self.dice.up_to(ms(40));
            self.run_for(gap)?;
        }
        Ok(())
    }

    pub fn now(&self) -> Duration {
        self.agenda.now()
    }

    pub fn run_for(&mut self, span: Duration) -> Checked {
        let end = self.now() + span;
        while let Some(event) = self.agenda.next_until(end) {
            self.handle(event)?;
        }
        Ok(())
    }

    /// Runs until `is_done`, which is asked at every `step`, and says whether that came within `limit`.
    pub fn run_until(
        &mut self,
        step: Duration,
        limit: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> Checked<bool> {
        let end = self.now() + limit;
        while !is_done(self) {
            if self.now() >= end {
                return Ok(false);
            }
            self.run_for(step)?;
        }
        Ok(true)
    }

    fn handle(&mut self, event: Event) -> Checked {
        self.events += 1;
        if self.events > MOST_EVENTS {
            return Err(Failure::new("the cluster is busy without end", self.describe_nodes()));
        }
        match event {
            Event::Arrival { from, to, packet } => self.arrive(from, to, packet),
            Event::Step { node, life, step } if self.machine(node).life == life => self.step(node, step)?,
            Event::Step { .. } => {}
            Event::Map(node, _) if self.misses_maps.contains(&node) => {}
            Event::Map(node, map) => self.learn_map(node, map),
            Event::Review => {
                self.review_disks();
                self.review_outages();
                self.demand_rejoining()?;
                self.demand_that_words_are_taken()?;
                self.compare_leaders()?;
                self.review_calm();
                self.review_heirs();
                self.review_map();
                self.review_folders()?;
                self.agenda.after(REVIEW_EVERY, Event::Review);
            }
            Event::Client(event) => self.handle_client(event)?,
            Event::Storm(event) => self.handle_storm(event)?,
        }
        Ok(())
    }

    fn review_disks(&mut self) {
        let mut forgetful = std::mem::take(&mut self.forgetful);
        forgetful.retain(|node| !self.is_settled_everywhere(*node));
        self.forgetful = forgetful;
        let mut harmed = std::mem::take(&mut self.harmed);
        harmed.retain(|&(node, shard), life| {
            // An old disk may settle before it meets the one peer that knows better.
            let is_over = self.map.tenants(shard).iter().all(|it| self.is_settled(it.node, shard))
                && self.now() >= self.calm_since + TIME_TO_SPREAD
                && self.interceptor.is_idle()
                && !self.map.tenants(shard).iter().any(|it| it.predecessors.contains(&node));
            self.machine(node).life == *life || !is_over
        });
        self.harmed = harmed;
        for node in self.shape.nodes() {
            // Rot may lie unread through any number of lives.
            let machine = self.machine(node);
            if machine.has_lost_rows && machine.process().is_some_and(|it| !it.store.holes().is_empty()) {
                self.note_rot(node);
            }
        }
    }

    pub fn note_rot(&mut self, node: NodeId) {
        let machine = &self.machines[usize::from(node.0)];
        self.harmed.extend(machine.rotten_shards.iter().map(|shard| ((node, *shard), machine.life)));
    }

    pub fn note_harm(&mut self, node: NodeId) {
        let life = self.machine(node).life;
        self.harmed.extend(self.map.shard_ids().map(|shard| ((node, shard), life)));
    }

    fn review_calm(&mut self) {
        self.is_founded =
            self.is_founded || self.shape.founders().all(|node| self.is_settled_everywhere(node));
        let is_calm = self.troubles.is_empty()
            && self.forgetful.is_empty()
            && self.map.is_finished()
            && self.is_founded;
        if !is_calm {
            self.calm_since = self.now();
        } else if self.now() >= self.calm_since + TIME_TO_SPREAD {
            self.spread_until = self.now() - TIME_TO_SPREAD;
        }
    }

    pub fn begin(&mut self, trouble: Trouble) -> Checked<TroubleId> {
        self.trace.event(self.now(), || format!("BEGIN {trouble:?}"));
        self.calm_since = self.now();
        let id = self.troubles.insert(self.now(), trouble);
        self.feel(trouble)?;
        Ok(id)
    }

    pub fn end(&mut self, id: TroubleId) -> Checked {
        let Some(trouble) = self.troubles.remove(id) else { return Ok(()) };
        self.trace.event(self.now(), || format!("END {trouble:?}"));
        match trouble {
            Trouble::Network(links, Hazard::Cut) => self.note_partition(links, id.began),
            Trouble::Network(links, Hazard::Narrow(..)) => self.widen(links),
            _ => {}
        }
        self.feel(trouble)
    }

    pub fn heal(&mut self) -> Checked {
        self.map_delay = ms(100);
        self.troubles.all().into_iter().try_for_each(|(id, _)| self.end(id))
    }

    /// Brings a node into line with a trouble that has just begun or ended.
    fn feel(&mut self, trouble: Trouble) -> Checked {
        let Trouble::Node(node, ailment) = trouble else { return Ok(()) };
        if let Ailment::WrongClock { .. } = ailment {
            self.review_clocks();
        }
        let is_down = self.is_down(node);
        if (is_down || matches!(ailment, Ailment::WrongConfig(_) | Ailment::Twin(_))) && self.is_running(node)
        {
            self.crash(node);
        }
        if let Ailment::Twin(original) = ailment {
            let is_twin = self.troubles.suffers(node, ailment);
            self.machine_mut(node).twin_of = is_twin.then_some(original);
            if !is_twin {
                self.step_aside(node);
            }
        }
        let is_full = self.troubles.suffers(node, Ailment::FullDisk);
        let least = if self.is_running(node) { 0 } else { LEAST_DISK_BYTES };
        let disk = self.machine_mut(node).disk();
        disk.set_capacity(if is_full { (disk.used() * 33 / 32).max(least) } else { 1 << 40 });
        if !is_down && !self.is_running(node) {
            self.start(node)?;
        }
        if matches!(ailment, Ailment::Paused | Ailment::Suspended) {
            let (now, stands_still) = (self.now(), self.troubles.suffers(node, Ailment::Suspended));
            self.machine_mut(node)
                .process_mut()
                .into_iter()
                .for_each(|it| it.uptime.set_still(now, stands_still));
            self.machine_mut(node).resumed_at = self.now();
            self.wake(node, self.now());
        }
        Ok(())
    }

    /// No process will ever run under this number again.
    pub fn is_gone(&self, node: NodeId) -> bool {
        self.machine(node).is_vacant || self.map.destroyed.contains(&node)
    }

    fn is_down(&self, node: NodeId) -> bool {
        self.troubles.suffers(node, Ailment::Down) || self.is_gone(node)
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.machine(node).process().is_some()
    }

    pub fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[usize::from(node.0)]
    }

    pub fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[usize::from(node.0)]
    }

    fn process(&mut self, node: NodeId) -> &mut Process {
        self.machine_mut(node).process_mut().expect("only a running node takes turns")
    }

    /// Calls a running node's host from outside, as the node's other threads do.
    pub fn with_host<T>(
        &mut self,
        node: NodeId,
        shard: ShardId,
        call: impl FnOnce(&mut Host<AnyObject>) -> T,
    ) -> Option<T> {
        let host = shard.host(self.shape.hosts);
        self.wake(node, self.now());
        self.machine_mut(node).process_mut().map(|process| call(process.stir(host)))
    }

    /// Adds what is counted only at the end of a run.
    pub fn finish_counts(&mut self) {
        self.shape.nodes().for_each(|node| self.count_paths_of(node));
        self.trace.counts.add("world: events", self.events);
        self.trace.counts.add("world: frames relayed", self.relayed);
        self.trace.counts.add("world: simulated seconds", self.now().as_secs());
    }
}
