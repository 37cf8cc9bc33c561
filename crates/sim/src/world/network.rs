//! Packets between nodes. One may be lost, delayed, overtaken or repeated, but is never damaged.
//!
//! A frame follows the route that its sender's mesh chose, and meets the hazards of every hop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_check::history::Fault;
use trellis_mesh::{Lane, NodeId};

use super::process::Input;
use super::troubles::MAX_NODES;
use super::{Event, Hazard, Links, World};
use crate::dice::ms;
use crate::feature::Feature;
use crate::shape::REGIONS;

const SHORTEST_HOP: Duration = Duration::from_micros(100);
/// A narrow lane drops frames beyond this, as a real one does when its buffer is full.
const LONGEST_QUEUE: Duration = ms(10_000);

/// Under [`Feature::Datagrams`], even a sound link repeats this share of its packets, and shuffles datagrams so far.
const USUAL_DISORDER: (f64, Duration) = (0.05, ms(8));
const EDIT_STREAMS: usize = 4;
pub const FLOWS: usize = 2 + Lane::ALL.len() + EDIT_STREAMS;

/// Packets of different flows do not wait for each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Flow {
    Heartbeats,
    Urgent,
    Lane(Lane),
    Edits(usize),
}

impl Flow {
    fn lane(self) -> Option<Lane> {
        match self {
            Self::Heartbeats => None,
            Self::Urgent => Some(Lane::Order),
            Self::Lane(lane) => Some(lane),
            Self::Edits(_) => Some(Lane::Live),
        }
    }

    fn index(self) -> usize {
        match self {
            Self::Heartbeats => 0,
            Self::Urgent => 1,
            Self::Lane(lane) => 2 + lane as usize,
            Self::Edits(stream) => 2 + Lane::ALL.len() + stream,
        }
    }
}

#[derive(Clone)]
pub struct Packet {
    sender: NodeId,
    sender_life: u64,
    flow: Flow,
    /// The nodes that it has yet to reach, the last one first.
    hops: Vec<NodeId>,
    bytes: Vec<u8>,
}

impl World {
    pub(super) fn send_heartbeat(&mut self, sender: NodeId, to: NodeId, bytes: Vec<u8>) {
        self.launch(sender, vec![to], Flow::Heartbeats, bytes);
    }

    pub(super) fn send_frame(&mut self, sender: NodeId, hops: Vec<NodeId>, lane: Lane, frame: Vec<u8>) {
        if !self.shape.has(Feature::Datagrams) {
            return self.launch(sender, hops, Flow::Lane(lane), frame);
        }
        let mut parts = BTreeMap::<Flow, Vec<u8>>::new();
        for (shard, piece) in trellis_replica::split(&frame).flatten() {
            let flow = match lane {
                Lane::Order if trellis_replica::is_urgent(piece) => Flow::Urgent,
                Lane::Live => Flow::Edits(shard.0 as usize % EDIT_STREAMS),
                _ => Flow::Lane(lane),
            };
            parts.entry(flow).or_default().extend_from_slice(piece);
        }
        parts.into_iter().for_each(|(flow, bytes)| self.launch(sender, hops.clone(), flow, bytes));
    }

    fn launch(&mut self, sender: NodeId, hops: Vec<NodeId>, flow: Flow, bytes: Vec<u8>) {
        let sender_life = self.machine(sender).life;
        self.transmit(sender, Packet { sender, sender_life, flow, hops, bytes });
    }

    fn transmit(&mut self, from: NodeId, mut packet: Packet) {
        // A peer that lies may name a node that there never was.
        let Some(to) = packet.hops.pop().filter(|to| usize::from(to.0) < self.machines.len()) else { return };
        if self.is_cut(from, to) {
            return;
        }
        self.count_packet(from, to);
        let round_trip = ms(self.shape.round_trips_ms[self.shape.region_of(from)][self.shape.region_of(to)]);
        let mut arrival = self.now() + SHORTEST_HOP + round_trip / 2 + self.dice.up_to(self.shape.jitter);
        let (mut held_up, mut on_the_wire) = (Duration::ZERO, Duration::ZERO);
        let (mut repeat, (share, most)) = (None, USUAL_DISORDER);
        let is_datagram = matches!(packet.flow, Flow::Heartbeats | Flow::Urgent);
        let usual = [Some(Hazard::Repeat(share, most)), is_datagram.then_some(Hazard::Reorder(0.5, most))];
        let usual = usual.into_iter().flatten().filter(|_| self.shape.has(Feature::Datagrams));
        let is_in = |lane: Option<Lane>| packet.flow.lane().is_some_and(|own| own == lane.unwrap_or(own));
        for hazard in usual.chain(self.troubles.hazards(from, to)) {
            match hazard {
                Hazard::Repeat(chance, most) if self.dice.chance(chance) => {
                    repeat = Some(self.dice.span(ms(1), most));
                }
                // A datagram is sent twice.
                Hazard::LostPackets(chance) => {
                    while self.dice.chance(if is_datagram { chance * chance } else { chance }) {
                        match packet.flow {
                            Flow::Heartbeats => return,
                            Flow::Urgent => held_up += round_trip * 5 / 4,
                            Flow::Lane(_) | Flow::Edits(_) => arrival += round_trip * 5 / 4,
                        }
                    }
                }
                Hazard::Loss(chance) if self.dice.chance(chance) => return,
                Hazard::Reorder(chance, most) if self.dice.chance(chance) => {
                    held_up += self.dice.span(ms(1), most);
                }
                Hazard::Unseen(lane, chance, most) if is_in(lane) && self.dice.chance(chance) => {
                    let Some(most) = most else { return };
                    held_up += self.dice.span(ms(1), most);
                }
                Hazard::Narrow(lane, bytes_per_s) if is_in(lane) => {
                    on_the_wire = on_the_wire
                        .max(Duration::from_micros(packet.bytes.len() as u64 * 1_000_000 / bytes_per_s));
                }
                Hazard::Lag(lag) => arrival += lag,
                _ => {}
            }
        }
        let last =
            &mut self.last_arrivals[usize::from(from.0) * MAX_NODES + usize::from(to.0)][packet.flow.index()];
        if !on_the_wire.is_zero() && *last > arrival + LONGEST_QUEUE {
            return;
        }
        *last = arrival.max(*last) + on_the_wire;
        if let Some(later) = repeat {
            self.agenda.at(*last + held_up + later, Event::Arrival { from, to, packet: packet.clone() });
        }
        self.agenda.at(*last + held_up, Event::Arrival { from, to, packet });
    }

    /// Tells the sender's mesh what its transport would find out.
    fn count_packet(&mut self, from: NodeId, to: NodeId) {
        let is_lost = |hazard| matches!(hazard, Hazard::LostPackets(chance) if self.dice.chance(chance));
        let lost = self.troubles.hazards(from, to).any(is_lost);
        if let Some(process) = self.machine_mut(from).process_mut() {
            process.mesh.count_packets(to, 1, lost.into());
        }
    }

    pub(super) fn arrive(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        let never_left = from == packet.sender
            && self.machine(from).muffled_life == Some(packet.sender_life)
            && self.dice.chance(0.5);
        if never_left || self.is_cut(from, to) || !self.is_running(to) {
            return;
        }
        if packet.hops.is_empty() {
            let (sender, lane, bytes) = (packet.sender, packet.flow.lane(), packet.bytes);
            let bytes = if lane.is_some() { self.interceptor.sift(sender, to, bytes) } else { bytes };
            self.give(
                to,
                if lane.is_some() { Input::Frame(sender, bytes) } else { Input::Heartbeat(sender, bytes) },
            );
        } else if self.troubles.is_paused(to) {
            self.agenda.after(ms(50), Event::Arrival { from, to, packet });
        } else {
            self.relayed += 1;
            self.transmit(to, packet);
        }
    }

    /// A large frame that began to crawl over a link does not go on crawling for minutes once it is wide again.
    pub(super) fn widen(&mut self, links: Links) {
        let (latest, troubles) = (self.now() + LONGEST_QUEUE, &self.troubles);
        let is_wide = |from, to| {
            links.has(from, to) && !troubles.hazards(from, to).any(|it| matches!(it, Hazard::Narrow(..)))
        };
        self.agenda.hasten(latest, |it| matches!(it, Event::Arrival { from, to, .. } if is_wide(*from, *to)));
        for (at, lanes) in self.last_arrivals.iter_mut().enumerate() {
            if is_wide(NodeId((at / MAX_NODES) as u16), NodeId((at % MAX_NODES) as u16)) {
                *lanes = lanes.map(|last| last.min(latest));
            }
        }
    }

    /// Whether nothing is wrong with the link, and no frames still queue on it from when something was.
    pub fn is_link_sound(&self, from: NodeId, to: NodeId) -> bool {
        let lanes = &self.last_arrivals[usize::from(from.0) * MAX_NODES + usize::from(to.0)];
        self.troubles.hazards(from, to).next().is_none()
            && lanes.iter().all(|last| *last < self.now() + ms(500))
    }

    /// How long it takes until all that has been sent so far has arrived.
    pub fn longest_queue(&self) -> Duration {
        self.last_arrivals
            .iter()
            .flatten()
            .max()
            .map_or(Duration::ZERO, |last| last.saturating_sub(self.now()))
    }

    /// New packets on these links no longer queue behind those that a lag still holds.
    pub fn reconnect(&mut self, links: Links) {
        for (at, last) in self.last_arrivals.iter_mut().enumerate() {
            if links.has(NodeId((at / MAX_NODES) as u16), NodeId((at % MAX_NODES) as u16)) {
                *last = Default::default();
            }
        }
    }

    /// Tells the checker of a cut that has ended, if it parted the regions completely.
    pub(super) fn note_partition(&mut self, links: Links, since: Duration) {
        let (far, near): (Vec<_>, Vec<_>) = self.shape.nodes().partition(|node| links.has(NodeId(0), *node));
        let regions =
            |side: &[NodeId]| -> BTreeSet<_> { side.iter().map(|it| self.shape.region_of(*it)).collect() };
        let sides = [regions(&near), regions(&far)];
        if !far.is_empty() && links == Links::between(&near, &far) && sides[0].is_disjoint(&sides[1]) {
            let sides = sides.map(|side| side.into_iter().map(|region| REGIONS[region].into()).collect());
            let (since_us, until_us) = (since.as_micros() as u64, self.now().as_micros() as u64);
            self.history.push(Fault::Cut { sides, since_us, until_us });
        }
    }

    pub fn is_cut(&self, from: NodeId, to: NodeId) -> bool {
        self.machine(from).twin_of.or(self.machine(to).twin_of).is_some()
            || self.troubles.hazards(from, to).any(|hazard| match hazard {
                Hazard::Cut => true,
                Hazard::Flap(period) => (self.now().as_micros() / period.as_micros()).is_multiple_of(2),
                _ => false,
            })
    }
}
