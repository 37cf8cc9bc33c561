//! Looking inside the nodes: what they say of themselves, and whether they agree.

use std::collections::BTreeMap;
use std::fmt::Write;

use trellis_lattice::{Key, Object, Point, Seen, list};
use trellis_mesh::NodeId;
use trellis_replica::{BatchId, Counters, Frontier, Host, Seat, ShardId, ShardStatus, Status};

use super::World;
use super::troubles::MAX_NODES;
use crate::failure::{Checked, demand};

#[derive(Default)]
pub struct AgreedStates {
    /// By object and turn: who was there first, with what view and edits.
    first: BTreeMap<(usize, u64), (NodeId, Vec<u8>, Seen)>,
    /// Those of them that only a coordinator has, which has counted a copy that is not on its disk yet: its life, host and batch.
    unsynced: BTreeMap<(usize, u64), (u64, usize, BatchId)>,
    /// By object and node: the life and turn at which it was last compared.
    compared: Vec<(u64, u64)>,
    /// By object and count of retirements: all that any replica was seen to have agreed on.
    retirable: BTreeMap<(usize, u64), Seen>,
}

/// The seat that was first seen to lead each shard in each term.
pub type Leaders = BTreeMap<(ShardId, u64), Seat>;

impl World {
    /// No term has two leaders. That shows a double vote even where the two logs happen to do no harm.
    pub(super) fn compare_leaders(&mut self) -> Checked {
        let statuses = self.shape.nodes().flat_map(|node| self.statuses(node)).flat_map(|it| it.shards);
        let leading = statuses.filter(|status| status.leader == status.seat);
        for (shard, term, seat) in
            leading.filter_map(|it| Some((it.shard, it.term, it.seat?))).collect::<Vec<_>>()
        {
            let first = *self.leaders.entry((shard, term)).or_insert(seat);
            demand!(
                first == seat,
                "a term had two leaders",
                "{shard:?}, term {term}: {first:?} and {seat:?}"
            );
        }
        Ok(())
    }

    /// Nothing leaves a host before that sync, so a crash takes back the commit and the turn alike.
    fn forget_unsynced_turns_of_ended_lives(&mut self) {
        let AgreedStates { first, unsynced, .. } = &mut self.agreed_states;
        unsynced.retain(|turn, &mut (life, host, batch)| {
            let machine = &self.machines[usize::from(first[turn].0.0)];
            let process = machine.process().filter(|_| machine.life == life);
            if process.is_none() {
                first.remove(turn);
            }
            process.is_some_and(|it| !it.hosts[host].is_synced(batch))
        });
    }

    /// Equal turns must mean equal agreed states, at any two replicas and any two times.
    pub(super) fn compare_agreed_states(&mut self, node: NodeId, host: usize) -> Checked {
        self.forget_unsynced_turns_of_ended_lives();
        let machine = &self.machines[usize::from(node.0)];
        let Some(process) = machine.process() else { return Ok(()) };
        for (number, key) in self.clients.keys.iter().enumerate() {
            let Some((turn, object)) = process.hosts[host].peek(self.clients.shards[number], key) else {
                continue;
            };
            let AgreedStates { first, unsynced, compared, retirable } = &mut self.agreed_states;
            let at = number * MAX_NODES + usize::from(node.0);
            compared.resize(compared.len().max(at + 1), (0, 0));
            if std::mem::replace(&mut compared[at], (machine.life, turn)) == (machine.life, turn) {
                continue;
            }
            let (mut view, seen) = (Vec::new(), object.seen(Point::Agreed));
            retirable.entry((number, seen.retirements())).or_default().join(seen);
            // A node alone may take a turn before its log is synced, lose it, and take another in its place.
            if self.shape.regions == 1 {
                continue;
            }
            object.view(Point::Agreed, &mut view);
            let batch = process.hosts[host].counted_in(self.clients.shards[number]);
            if first.contains_key(&(number, turn)) {
                unsynced.remove(&(number, turn));
            } else if !process.hosts[host].is_synced(batch) {
                unsynced.insert((number, turn), (machine.life, host, batch));
            }
            let (other, its_view, its_seen) =
                first.entry((number, turn)).or_insert((node, view.clone(), seen.clone()));
            demand!(
                (&view, seen) == (its_view, its_seen),
                "two replicas agreed on different states",
                "{key:?} at turn {turn}:\nn{} {seen:?} {}\nn{} {its_seen:?} {}",
                node.0,
                view.escape_ascii(),
                other.0,
                its_view.escape_ascii()
            );
        }
        Ok(())
    }

    /// From outside, an erase or a checkout without a known receipt may have seen any edit. The agreed states tell
    /// the checker which it has not.
    pub fn note_unagreed_edits(&mut self) {
        for (&index, (dots, retirements)) in self.clients.new_dots.iter().filter(|(_, it)| !it.0.is_empty()) {
            let attempt = &mut self.history.attempts[index];
            let Some(number) = self.clients.keys.iter().position(|it| it.name() == attempt.list) else {
                continue;
            };
            let states = self.agreed_states.first.range((number, 0)..=(number, u64::MAX)).map(|it| it.1);
            let lacks =
                |seen: &Seen| seen.retirements() <= *retirements && !dots.iter().any(|dot| seen.has(dot));
            if let Some((_, view, _)) = states.take_while(|it| lacks(&it.2)).last() {
                attempt.route.unagreed_until_round = list::View::decode(view).expect("a list wrote it").round;
            }
        }
    }

    /// A node alone may agree on edits and retire them before its object is next looked at. Its log shows that.
    pub(super) fn note_logged_retirements(&mut self, batch: &[u8]) {
        if self.shape.regions > 1 {
            return;
        }
        for (key, earlier, agreed) in trellis_replica::retirements_of_batch(batch) {
            if let Some(number) = self.clients.keys.iter().position(|it| *it == key) {
                self.agreed_states.retirable.entry((number, earlier)).or_default().join(&agreed);
            }
        }
    }

    /// An operator gives up terms and turns of which no trace may be left, so they may be had again.
    pub fn forget_terms_and_turns(&mut self) {
        self.has_given_up_turns = true;
        self.leaders.clear();
        self.agreed_states.first.clear();
        self.agreed_states.unsynced.clear();
    }

    /// How far the node's copy of an object has come, going by its memory and its disk rather than its word.
    /// None if the latest row is lost and memory has nothing.
    pub fn copy_at(&self, node: NodeId, key: &Key) -> Option<Frontier> {
        let (process, shard) = (self.machine(node).process()?, self.shard_of(key));
        match process.hosts[shard.host(self.shape.hosts)].peek(shard, key) {
            Some((turn, object)) => Some(Frontier { turn, seen: object.seen(Point::Merged).clone() }),
            None => trellis_replica::stored_frontier(&process.store, shard, key).ok(),
        }
    }

    /// Whether the node has the object in memory, and has left some of its ids in the store.
    pub fn is_thin_at(&self, node: NodeId, key: &Key) -> bool {
        let shard = self.shard_of(key);
        let copy = self
            .machine(node)
            .process()
            .and_then(|it| it.hosts[shard.host(self.shape.hosts)].peek(shard, key));
        copy.is_some_and(|(_, object)| object.spilled_ids().is_some())
    }

    /// None if the node is down, or has no seat.
    pub fn epoch_at(&self, node: NodeId, key: &Key) -> Option<trellis_lattice::Epoch> {
        let (shard, process) = (self.shard_of(key), self.machine(node).process()?);
        let turn = self.copy_at(node, key).map_or(0, |it| it.turn);
        process.hosts[shard.host(self.shape.hosts)].epoch_at(shard, turn)
    }

    /// A token may leave a dot out only if that was agreed before a retirement that the token includes.
    pub fn token_covers(&self, key: &Key, token: &Frontier, session: &Frontier) -> bool {
        let number =
            self.clients.keys.iter().position(|it| it == key).expect("requests are about known objects");
        let mut spelt_out = token.clone();
        for (_, agreed) in self.agreed_states.retirable.range((number, 0)..(number, token.seen.retirements()))
        {
            spelt_out.seen.join(agreed);
        }
        spelt_out.covers(session)
    }

    pub fn statuses(&self, node: NodeId) -> impl Iterator<Item = Status> {
        self.machine(node).process().into_iter().flat_map(|process| process.hosts.iter().map(Host::status))
    }

    /// What a running node says of a shard, if it has acted on the latest map's word on that shard.
    pub fn shard_status(&self, node: NodeId, shard: ShardId) -> Option<ShardStatus> {
        let process = self.machine(node).process().filter(|_| self.machine(node).twin_of.is_none())?;
        if process.map.tenants(shard) != self.map.tenants(shard) {
            return None;
        }
        self.own_status(node, shard)
    }

    /// The same, whatever its map.
    pub fn own_status(&self, node: NodeId, shard: ShardId) -> Option<ShardStatus> {
        let process = self.machine(node).process()?;
        process.hosts[shard.host(self.shape.hosts)].status().shards.into_iter().find(|it| it.shard == shard)
    }

    pub fn is_settled(&self, node: NodeId, shard: ShardId) -> bool {
        self.shard_status(node, shard).is_some_and(|status| status.seat.is_some() && status.settled)
    }

    pub fn is_settled_everywhere(&self, node: NodeId) -> bool {
        let is_seated = |shard: &ShardId| self.map.tenants(*shard).iter().any(|tenant| tenant.node == node);
        let has_map = self.machine(node).process().is_some_and(|process| process.map.epoch == self.map.epoch);
        (has_map || self.map.destroyed.contains(&node))
            && self.map.shard_ids().filter(is_seated).all(|shard| self.is_settled(node, shard))
    }

    pub fn is_catching_up(&self, node: NodeId) -> bool {
        self.statuses(node).flat_map(|status| status.shards).any(|shard| shard.catching_up)
    }

    /// Whether it still holds a shard in which it has no seat.
    pub fn is_guest(&self, node: NodeId) -> bool {
        self.statuses(node).flat_map(|status| status.shards).any(|shard| shard.seat.is_none())
    }

    /// The node that leads in the highest term.
    pub fn leader_of(&self, shard: ShardId) -> Option<NodeId> {
        let statuses = self.shape.nodes().filter_map(|node| Some((self.shard_status(node, shard)?, node)));
        let leaders = statuses.filter(|(status, _)| status.seat.is_some() && status.leader == status.seat);
        leaders.max_by_key(|(status, _)| status.term).map(|(_, node)| node)
    }

    /// Nothing waits anywhere.
    pub fn is_idle(&self) -> bool {
        let rests = |it: &ShardStatus| it.ordering && it.pending + it.tidying == 0 && !it.catching_up;
        let mut statuses = self.shape.nodes().flat_map(|node| self.statuses(node));
        statuses.all(|status| status.unsynced_bytes == 0 && status.shards.iter().all(rests))
    }

    pub fn describe_nodes(&self) -> String {
        let mut text = format!("at {:?}: {:?}\n{:?}\n", self.now(), self.map.shards, self.troubles.all());
        let state = |node| match self.machine(node).process() {
            Some(process) => format!("map {}", process.map.epoch),
            None => (if self.is_gone(node) { "gone" } else { "stopped" }).into(),
        };
        let nodes = self
            .shape
            .nodes()
            .map(|node| format!("n{} {:?}, {}; ", node.0, self.map.standing(node), state(node)));
        text.extend(nodes.chain([format!("{:?}\n", self.newcomers)]));
        for node in self.shape.nodes() {
            for shard in self.statuses(node).flat_map(|status| status.shards) {
                writeln!(text, "n{} {shard:?}", node.0).expect("a string takes any text");
            }
        }
        text
    }

    /// No node, in any of its lives, has had to reject what a peer sent.
    pub fn demand_no_alarms(&self) -> Checked {
        let mut counters = Counters::default();
        self.shape.nodes().flat_map(|node| self.statuses(node)).for_each(|it| counters.add(&it.counters));
        for (name, _, count) in
            counters.all().into_iter().filter(|(name, ..)| Counters::ALARMS.contains(name))
        {
            // An operator who gives up turns leaves entries that follow them.
            if name == "entries_out_of_turn" && self.has_given_up_turns {
                continue;
            }
            // Replicas that have saved different edits from behind holes have different shadows.
            if name == "entries_differed"
                && counters.shadowed_edits + self.trace.counts.get("replica: shadowed_edits") > 0
            {
                continue;
            }
            let count = count + self.trace.counts.get(&format!("replica: {name}"));
            demand!(
                count == 0 || self.interceptor.has_forged(),
                format!("replicas counted {name}"),
                "{count} times"
            );
        }
        Ok(())
    }

    pub(super) fn count_paths_of(&mut self, node: NodeId) {
        for status in self.statuses(node).collect::<Vec<_>>() {
            for (name, _, count) in status.counters.all() {
                self.trace.counts.add(&format!("replica: {name}"), count);
            }
        }
    }
}
