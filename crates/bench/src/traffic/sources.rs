//! Which replica is behind each answer that one thread gets.
//!
//! It is the node that answered, unless that node has handed the shard over or has only just been handed it. Since a
//! handover is noticed late, the last moments' edits and objections are kept, to be taken back if need be.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use trellis_api::{Member, shard_of};

use crate::ledger::{Node, Source};
use crate::plan::Plan;
use crate::population::Region;
use crate::scene::Scene;
use crate::seats::{Handover, NOTICED_WITHIN};

/// For how long an heir may pass calls on, while it makes itself known to the other replicas.
const SETTLING_IN: Duration = Duration::from_secs(5);

/// A node's part in a shard.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Seat {
    shard: usize,
    node: Node,
}

/// An edit that was put down to the node that answered.
pub struct Credited {
    pub seat: Seat,
    pub at: Instant,
    pub ledger: u32,
    pub serial: u32,
    /// Its effect rests on what only its replica was bound to have seen.
    pub relied_on_replica: bool,
}

#[derive(Default)]
pub struct Sources {
    pub shards_can_move: bool,
    shards: u32,
    nodes: HashMap<String, Node>,
    /// The member that answered last, which is nearly always the next too. Comparing its address is cheaper than its names.
    latest: Option<(Arc<Member>, Node, Option<Region>)>,
    /// The seats that have changed hands. An heir has the time from which it answers for itself.
    changed: HashMap<Seat, Option<Instant>>,
    pub handovers_known: usize,
    credited: VecDeque<Credited>,
    objections: Vec<(Seat, Instant, String)>,
}

impl Sources {
    pub fn new(scene: &Scene) -> Self {
        let (shards_can_move, shards) =
            (scene.plan.scenario.can_move_shards(), scene.map.shards.len() as u32);
        Self { shards_can_move, shards, ..Self::default() }
    }

    fn node(&mut self, name: &str) -> Node {
        let next = self.nodes.len() as Node;
        self.nodes.get(name).copied().unwrap_or_else(|| *self.nodes.entry(name.into()).or_insert(next))
    }

    pub fn is_from(&self, source: Source, member: &Member) -> bool {
        self.nodes.get(&member.name) == Some(&source.node_and_regions().0)
    }

    /// The seat and the source of an answer that this node has just given.
    pub fn of(&mut self, plan: &Plan, list: &str, member: &Arc<Member>, now: Instant) -> (Seat, Source) {
        let (node, region) = self.identify(plan, member);
        let seat = Seat { shard: shard_of(list, self.shards) as usize, node };
        (seat, region.map_or(Source::UNKNOWN, |region| self.source(seat, region, now)))
    }

    pub fn identify(&mut self, plan: &Plan, member: &Arc<Member>) -> (Node, Option<Region>) {
        if let Some((latest, node, region)) = &self.latest
            && Arc::ptr_eq(latest, member)
        {
            return (*node, *region);
        }
        let (node, region) = (self.node(&member.name), plan.region_of(Some(member)));
        self.latest = Some((member.clone(), node, region));
        (node, region)
    }

    fn source(&self, seat: Seat, region: Region, now: Instant) -> Source {
        let is_first_hand = self.changed.get(&seat).is_none_or(|from| from.is_some_and(|from| from <= now));
        if is_first_hand { Source::replica(seat.node, region) } else { Source::UNKNOWN }
    }

    pub fn credit(&mut self, edit: Credited) {
        while self.credited.front().is_some_and(|old| old.at + 2 * NOTICED_WITHIN < edit.at) {
            self.credited.pop_front();
        }
        self.credited.push_back(edit);
    }

    /// An objection to a read that stands only if the node gave it from its own replica.
    pub fn hold(&mut self, seat: Seat, now: Instant, objection: String) {
        self.objections.push((seat, now, objection));
    }

    /// Drops the objections that these handovers explain, and returns the edits that may have been passed on.
    pub fn learn(&mut self, handovers: &[Handover]) -> impl Iterator<Item = &Credited> {
        let mut since = HashMap::default();
        for &Handover { shard, ref from, ref to, noticed } in handovers {
            for (name, first_hand_from) in [(from, None), (to, Some(noticed + SETTLING_IN))] {
                let seat = Seat { shard, node: self.node(name) };
                self.changed.insert(seat, first_hand_from);
                since.entry(seat).or_insert(noticed - NOTICED_WITHIN);
            }
        }
        self.handovers_known += handovers.len();
        let is_in_doubt = move |seat: &Seat, at: &Instant| since.get(seat).is_some_and(|since| since <= at);
        self.objections.retain(|(seat, at, _)| !is_in_doubt(seat, at));
        self.credited.iter().filter(move |edit| is_in_doubt(&edit.seat, &edit.at))
    }

    /// Those that no handover has explained.
    pub fn objections(&mut self) -> impl Iterator<Item = String> {
        self.objections.drain(..).map(|(_, _, objection)| objection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    #[test]
    fn a_handover_casts_doubt_only_on_its_own_seats_and_its_own_time() {
        let (mut sources, start) = (Sources::default(), Instant::now());
        let [old, heir, other] =
            ["old", "heir", "other"].map(|name| Seat { shard: 0, node: sources.node(name) });
        let next_shard = Seat { shard: 1, ..old };
        for (serial, (seat, at_s)) in (0..).zip([(old, 5), (old, 9), (other, 9), (next_shard, 9)]) {
            let at = start + seconds(at_s);
            sources.credit(Credited { seat, at, ledger: 0, serial, relied_on_replica: false });
            sources.hold(seat, at, serial.to_string());
        }
        let noticed = start + seconds(10);
        let handover = Handover { shard: 0, from: "old".into(), to: "heir".into(), noticed };
        assert_eq!(sources.learn(&[handover]).map(|edit| edit.serial).collect::<Vec<_>>(), [1]);
        assert_eq!(sources.objections().collect::<Vec<_>>(), ["0", "2", "3"]);

        let is_known = |seat, after_s| sources.source(seat, 0, noticed + seconds(after_s)) != Source::UNKNOWN;
        assert!(!is_known(old, 60) && !is_known(heir, 1));
        assert!(is_known(heir, 6) && is_known(other, 1) && is_known(next_shard, 1));
    }
}
