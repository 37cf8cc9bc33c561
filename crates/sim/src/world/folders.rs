//! Data folders and configs: whether a machine may start, and under which number.
//!
//! Every verdict is the real one, from `trellis_map`. A machine here goes by its node number, so one whose folder has
//! none yet is a [`Newcomer`], and a number whose disk is gone stays behind as a vacant machine.

use std::rc::Rc;

use trellis_format::Formats;
use trellis_map::{
    Change, ClusterId, ClusterMap, DiskId, Entry, Folder, History, Intent, Introduction, Member, Place,
    Refusal, Unfit, Way,
};
use trellis_mesh::NodeId;

use super::machine::{Machine, State};
use super::{Ailment, World};
use crate::dice::Dice;
use crate::failure::{Checked, Failure, demand};
use crate::shape::{REGIONS, Shape};

/// A machine with an empty folder that asks for a number.
#[derive(Debug)]
pub struct Newcomer {
    intent: Intent,
    folder: Folder,
}

/// A mistake in a config file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slip {
    OtherShards,
    MembersReversed,
    FirstMemberLeftOut,
    OtherRegion,
    JoinForMembers,
    NoMembers,
}

impl Slip {
    pub const ALL: [Self; 6] = {
        use Slip::*;
        [OtherShards, MembersReversed, FirstMemberLeftOut, OtherRegion, JoinForMembers, NoMembers]
    };

    fn spoil(self, intent: &mut Intent) {
        match self {
            Self::OtherShards => intent.shards += 1,
            Self::MembersReversed => intent.members.reverse(),
            Self::FirstMemberLeftOut => {
                let first = intent.members.iter().position(|member| *member != intent.me);
                first.map(|first| intent.members.remove(first));
            }
            Self::OtherRegion => {
                intent.me.region = REGIONS[usize::from(intent.me.region == REGIONS[0])].into()
            }
            Self::JoinForMembers => (intent.way, intent.members) = (Way::Joiner, vec![intent.me.clone()]),
            Self::NoMembers => (intent.way, intent.members) = (Way::Alone, vec![intent.me.clone()]),
        }
    }
}

pub fn blank_folder(dice: &mut Dice) -> Folder {
    Folder { disk: DiskId(dice.number()), history: History::Blank }
}

/// On a host of its own.
pub fn member(name: String, region: usize, dice: &mut Dice) -> Member {
    let host = dice.number() >> 16;
    let [http, grpc, peer] = [1, 2, 3].map(|port| format!("{host:x}:{port}"));
    Member { name, region: REGIONS[region].into(), http, grpc, peer }
}

/// The founders on these folders, as `init` or a restore leaves them, and their first map.
pub fn found(shape: &Shape, folders: Vec<Folder>, dice: &mut Dice) -> (Vec<Machine>, Rc<ClusterMap>) {
    let members: Vec<_> =
        shape.founders().map(|node| member(shape.name_of(node), shape.region_of(node), dice)).collect();
    let (shards, id) = (shape.shards as u32, ClusterId(dice.number().into()));
    let intent = |me: &Member| Intent { me: me.clone(), members: members.clone(), shards, way: Way::Founder };
    let mut folders: Vec<_> = members.iter().map(intent).zip(folders).collect();
    for (intent, folder) in &mut folders {
        if let History::Restored { shape, .. } = &mut folder.history {
            *shape = trellis_map::Shape::of(&intent.members, shards);
        }
    }
    let Formats { oldest, newest } = Formats::SUPPORTED;
    let is_new = folders.iter().all(|(_, folder)| matches!(folder.history, History::Blank));
    let formats = Formats { oldest, newest: if is_new { shape.first_format() } else { newest } };
    let introduce = |(intent, folder): &(Intent, Folder)| {
        let (member, role) = (intent.me.clone(), folder.role(intent));
        Ok(Introduction { member, process: folder.disk.0, disk: folder.disk, role, formats, survivor: None })
    };
    let survey: Vec<_> = folders.iter().map(introduce).collect();
    let map =
        Rc::new(ClusterMap::found_by_survey(id, &members, shards, &survey).expect("all founders answer"));
    let enter = |(intent, folder): (Intent, Folder)| {
        let Ok(Entry::Take(place)) = folder.enter(&intent, &map) else { panic!("a founder has no place") };
        let mut machine = Machine::new(dice.number(), intent, folder, map.clone());
        machine.take_place(place);
        machine
    };
    (folders.into_iter().map(enter).collect(), map)
}

impl Machine {
    /// From here on `self.map` is the folder's map.
    fn take_place(&mut self, place: Box<Place>) {
        (self.map, self.is_vacant) = (Rc::new(place.map.clone()), false);
        self.folder.history = History::Member(place);
    }

    pub fn forget_that_it_has_founded(&mut self) {
        if let History::Member(place) = &mut self.folder.history {
            place.is_founding = true;
        }
    }

    pub fn is_founding(&self) -> bool {
        matches!(&self.folder.history, History::Member(place) if place.is_founding)
    }
}

impl World {
    /// Says whether the node may start now. One that may not is asked again at every review.
    pub(super) fn admit(&mut self, node: NodeId) -> Checked<bool> {
        let mut intent = self.machine(node).intent.clone();
        for ailment in self.troubles.ailments(node) {
            if let Ailment::WrongConfig(slip) = ailment {
                slip.spoil(&mut intent);
            }
        }
        let folder = &self.machine(node).folder;
        if folder.check(&intent).is_err() || folder.history == History::Blank && intent.way == Way::Alone {
            return Ok(false);
        }
        if folder.history != History::Blank {
            return Ok(true);
        }
        let in_reach =
            |peer: &NodeId| self.is_awake(*peer) && !self.is_cut(node, *peer) && !self.is_cut(*peer, node);
        let maps = self.shape.nodes().filter(in_reach).map(|peer| self.machine(peer).map.clone());
        maps.max_by_key(|map| map.epoch).map_or(Ok(false), |map| self.enter(node, &intent, &map))
    }

    /// An empty folder meets its cluster, however cut off it is a moment later.
    pub fn meet_cluster(&mut self, node: NodeId) -> Checked {
        self.enter(node, &self.machine(node).intent.clone(), &self.map.clone()).map(drop)
    }

    fn enter(&mut self, node: NodeId, intent: &Intent, map: &ClusterMap) -> Checked<bool> {
        let folder = self.machine(node).folder.clone();
        match folder.enter(intent, map) {
            Ok(Entry::Take(place)) if place.node == node => {
                self.machine_mut(node).take_place(place);
                return Ok(true);
            }
            Ok(Entry::Take(place))
                if self.map.member(place.node).is_some_and(|it| !it.name.starts_with(&intent.me.name)) =>
            {
                return Err(Failure::new("a node took another's number", format!("n{}: {intent:?}", node.0)));
            }
            // The machine asks for a new number, so its old one will never answer again.
            Ok(_) if intent.me == self.machine(node).intent.me => {
                self.machine_mut(node).is_vacant = true;
                self.newcomers.push(Newcomer { intent: self.machine(node).intent.clone(), folder });
            }
            // The operator reads why, and starts a new machine instead.
            Err(Unfit::Refused(_)) if intent.me == self.machine(node).intent.me => {
                self.machine_mut(node).is_vacant = true;
                self.start_newcomer(self.shape.region_of(node), Some(intent.me.name.clone()));
            }
            Ok(_) | Err(_) => {}
        }
        Ok(false)
    }

    /// Starts a machine with an empty folder and a new address, under this name or one that is not yet taken.
    pub fn start_newcomer(&mut self, region: usize, name: Option<String>) {
        let number = self.shape.nodes_in(region).count() + self.newcomers.len() + 1;
        let name = name.unwrap_or_else(|| format!("{}-{number}-{}", REGIONS[region], self.map.epoch));
        let me = member(name, region, &mut self.dice);
        self.trace.event(self.now(), || format!("OPERATOR starts {}", me.name));
        let intent =
            Intent { members: vec![me.clone()], me, shards: self.shape.shards as u32, way: Way::Joiner };
        self.newcomers.push(Newcomer { intent, folder: blank_folder(&mut self.dice) });
    }

    /// Lets the newcomers ask the controller, or with `by_force` anybody, for their numbers.
    pub fn admit_newcomers(&mut self, by_force: bool) -> Checked {
        if self.newcomers.is_empty() || !by_force && self.map_controller().is_none() {
            return Ok(());
        }
        for Newcomer { intent, folder } in std::mem::take(&mut self.newcomers) {
            // A name cannot be taken from a node that answers.
            let namesake = self.map.node_named(&intent.me.name).zip(self.map_controller());
            if namesake.is_some_and(|(namesake, controller)| self.answers(namesake, controller)) {
                continue;
            }
            // The operator does as that refusal says, since the name's last machine is silent.
            if let Err(Unfit::Refused(Refusal::LeftBehind { .. })) = folder.enter(&intent, &self.map)
                && let Some((namesake, _)) = namesake
            {
                self.change_map(&Change::ForgetAddresses(namesake)).expect("the map has that node");
            }
            if let Ok(Entry::Ask(change)) = folder.enter(&intent, &self.map) {
                self.trace.counts.add(
                    "world: machines replaced under their names",
                    matches!(change, Change::Replace { .. }).into(),
                );
                self.change_map(&change).expect("it was tried on this map");
            }
            match folder.enter(&intent, &self.map) {
                Ok(Entry::Take(place)) if self.machine(place.node).is_vacant => {
                    let node = place.node;
                    self.trace.counts.add("world: nodes joined", 1);
                    let machine = self.machine_mut(node);
                    (machine.intent, machine.folder) = (intent, folder);
                    machine.take_place(place);
                    if !self.is_down(node) {
                        self.start(node)?;
                    }
                }
                // The name is free once its last node has gone.
                _ => self.newcomers.push(Newcomer { intent, folder }),
            }
        }
        Ok(())
    }

    /// Adds a vacant machine for each number that the map has given out since.
    pub(super) fn make_room_for_new_numbers(&mut self) {
        while let Some(seat) = self.map.seat_of(NodeId(self.machines.len() as u16)) {
            let (intent, folder) = (self.machines[0].intent.clone(), blank_folder(&mut self.dice));
            self.machines.push(Machine {
                is_vacant: true,
                ..Machine::new(self.dice.number(), intent, folder, self.map.clone())
            });
            self.shape.joined.push(seat.index());
        }
    }

    /// Starts a copy of the node's folder on another machine. For as long as that is a [`Ailment::Twin`] it reaches
    /// nobody, and takes edits under the original's number. Then it steps aside, under a number of its own.
    pub fn clone_folder(&mut self, original: NodeId) -> Checked<Option<NodeId>> {
        let (now, twin) = (self.now(), NodeId(self.machines.len() as u16));
        let mut intent = self.machine(original).intent.clone();
        if !self.is_running(original) || self.machine(original).copy_of.is_some() {
            return Ok(None);
        }
        intent.me = member(intent.me.name, self.shape.region_of(original), &mut self.dice);
        let name = intent.me.name_with(&format!("copy-{}", twin.0));
        let retired = self.change_map(&Change::Retire(Member { name, ..intent.me.clone() }));
        demand!(retired.is_ok(), "a copy got no number", "{retired:?}");
        let image = self.machine_mut(original).image(now);
        self.storm.copy_rot(original, twin);
        let machine = self.machine_mut(twin);
        machine.install(image);
        (machine.intent, machine.is_vacant) = (intent, false);
        (machine.has_forgotten, machine.copy_of) = (true, Some(original));
        self.note_harm(original);
        Ok(Some(twin))
    }

    /// The copy has found the original. It starts again with the latest map, in which it has no seat.
    pub(super) fn step_aside(&mut self, twin: NodeId) {
        self.machine(twin).copy_of.into_iter().for_each(|original| self.note_harm(original));
        let map = ClusterMap::clone(&self.map);
        self.machine_mut(twin).take_place(Box::new(Place { node: twin, is_founding: false, map }));
    }

    /// Starts those that were turned away before, and notes who has founded its shards.
    pub(super) fn review_folders(&mut self) -> Checked {
        for node in self.shape.nodes() {
            let Machine { state, folder, life, .. } = self.machine_mut(node);
            if let (State::Running(process), History::Member(place)) = (&mut *state, &mut folder.history) {
                place.is_founding =
                    place.is_founding && !process.hosts.iter_mut().all(|host| host.has_founded());
            } else if *life > 0 && !self.is_down(node) {
                self.start(node)?;
            }
        }
        // A new machine would be on neither side of the cut that is being held.
        if self.storm.is_lasting() { Ok(()) } else { self.admit_newcomers(false) }
    }
}
