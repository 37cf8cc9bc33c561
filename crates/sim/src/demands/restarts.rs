//! When restarts may stop a shard from ordering, and the operator who then vouches for the disks.
//!
//! An operator who vouched at every delay would hide a replica that fails to rejoin by itself. So the world gives no word
//! unless a majority has been down or rejoining at once, and either some node that must answer never will, or a
//! [harmed disk](super::doubts) is among them.

use std::time::Duration;

use trellis_mesh::NodeId;
use trellis_replica::{ShardId, ShardStatus, Tenant};

use super::{LOOK_EVERY, TIME_TO_DECIDE, TIME_TO_NOTICE};
use crate::dice::ms;
use crate::failure::{Checked, demand};
use crate::world::{Ailment, Trouble, World};

/// For a replica and enough peers that count, once nothing is wrong with them or between them.
const TIME_TO_REJOIN: Duration = ms(5000);
/// A seat's new tenant first waits for the last one, whose links may be worse.
const TIME_TO_INHERIT: Duration = ms(6000);
/// A replica goes by a peer's last answer until it has the next.
const TIME_TO_ASK_AGAIN: Duration = ms(3000);

impl World {
    /// [`review_outages`](Self::review_outages) takes a restarted replica's word that it does not count yet. One that failed
    /// to rejoin would make an outage of the next restarts, and get the operator's help. So each must count in time, if
    /// enough peers do.
    pub fn demand_rejoining(&mut self) -> Checked {
        let earlier = std::mem::take(&mut self.could_rejoin_since);
        for shard in self.map.shard_ids() {
            for node in self.could_rejoin(shard) {
                let life = (shard, node, self.machine(node).life);
                let since = earlier.get(&life).copied().unwrap_or(self.now());
                self.could_rejoin_since.insert(life, since);
                let is_heir =
                    self.map.tenants(shard).iter().any(|it| it.node == node && !it.predecessors.is_empty());
                demand!(
                    self.now() < since + TIME_TO_REJOIN + TIME_TO_INHERIT * u32::from(is_heir),
                    "a node did not rejoin three that count",
                    "n{} {shard:?}\n{}",
                    node.0,
                    self.describe_nodes()
                );
            }
        }
        Ok(())
    }

    /// The healthy replicas that do not count, though they have sound links to enough healthy peers that do.
    fn could_rejoin(&self, shard: ShardId) -> Vec<NodeId> {
        let counts = |node: NodeId| {
            let is_healthy = self.troubles.ailments(node).next().is_none() && self.interceptor.is_idle();
            Some((node, self.shard_status(node, shard).filter(|_| is_healthy)?.rejoined))
        };
        let (counting, waiting): (Vec<_>, Vec<_>) =
            self.map.tenants(shard).iter().filter_map(|it| counts(it.node)).partition(|(_, counts)| *counts);
        let are_linked = |a, b| self.is_link_sound(a, b) && self.is_link_sound(b, a);
        let needed = self.shape.regions - self.shape.majority() + 1;
        let has_enough =
            |node: &NodeId| counting.iter().filter(|(peer, _)| are_linked(*node, *peer)).count() >= needed;
        waiting.into_iter().map(|(node, _)| node).filter(has_enough).collect()
    }

    /// Notes the shards in which a majority is down or rejoining, until enough have settled to let the rest rejoin.
    pub fn review_outages(&mut self) {
        // Of three regions, a replica needs both of the others.
        let minority = self.shape.regions - self.shape.majority();
        for shard in self.map.shard_ids() {
            let (mut counting, mut settled) = (0, 0);
            for tenant in self.map.tenants(shard) {
                let Some(status) = self.status_in_seat(tenant, shard) else { continue };
                let life = (shard, tenant.node, self.machine(tenant.node).life, tenant.since);
                if status.rejoined {
                    self.have_counted.insert(life);
                }
                // Or else the operator would rescue a store that doubts sound disks.
                let is_founder = self.machine(tenant.node).life == 1 && tenant.since == 0;
                let must_count =
                    (is_founder || self.have_counted.contains(&life)) && !self.is_harmed(tenant.node, shard);
                counting += usize::from(status.rejoined || must_count);
                settled += usize::from(status.settled);
            }
            if counting <= minority {
                self.outages.insert(shard);
            } else if settled > minority {
                self.outages.remove(&shard);
            }
        }
    }

    /// What a tenant says, if it runs and knows that it has its seat. Its map may be behind on the other seats.
    pub(super) fn status_in_seat(&self, tenant: &Tenant, shard: ShardId) -> Option<ShardStatus> {
        let machine = self.machine(tenant.node);
        let mut believed = machine.process()?.map.tenants(shard).iter();
        let is_seated = believed.any(|it| (it.node, it.since) == (tenant.node, tenant.since));
        self.own_status(tenant.node, shard)
            .filter(|_| is_seated && machine.twin_of.is_none() && !self.is_gone(tenant.node))
    }

    pub(super) fn is_harmed(&self, node: NodeId, shard: ShardId) -> bool {
        self.harmed.contains_key(&(node, shard))
    }

    pub(super) fn vouch_if_the_contract_asks_for_it(&mut self) {
        for node in self.shape.nodes() {
            let is_stopped = |shard| {
                self.outages.contains(&shard)
                    && self.lacks_an_answer_for_good(shard)
                    && !self.could_rejoin(shard).contains(&node)
            };
            if self.shards_awaiting_word(node).any(is_stopped) {
                self.trace.counts.add("world: words that a shard needed", 1);
                self.vouch_for(node);
            }
        }
    }

    /// The operator asks a node whether it takes a word, and a refusal excuses a wait. So the world judges each refusal by what it
    /// has done to the disk: rot in the store is no reason while a shard without any waits.
    pub fn demand_that_words_are_taken(&mut self) -> Checked {
        let earlier = std::mem::take(&mut self.refuses_words_since);
        for node in Vec::from_iter(self.shape.nodes().filter(|node| self.refuses_a_word_without_cause(*node)))
        {
            let since = earlier.get(&node).copied().unwrap_or(self.now());
            self.refuses_words_since.insert(node, since);
            let is_brief = self.now() < since + TIME_TO_ASK_AGAIN;
            demand!(is_brief, "a sound disk would refuse a word", "n{}\n{}", node.0, self.describe_nodes());
        }
        Ok(())
    }

    fn refuses_a_word_without_cause(&self, node: NodeId) -> bool {
        let (machine, shards) =
            (self.machine(node), Vec::from_iter(self.statuses(node).flat_map(|it| it.shards)));
        let is_sound = |shard| !self.is_harmed(node, shard) && !machine.rotten_shards.contains(&shard);
        !machine.has_forgotten
            && shards.iter().any(|it| it.awaits_word && is_sound(it.shard))
            && !ShardStatus::take_a_word(shards.iter())
            && !shards.iter().any(|it| self.is_loss_shared(node, it.shard))
    }

    /// Whether a sound disk may have a part in others' harm: it has inherited from a harmed one, or a majority is harmed.
    fn is_loss_shared(&self, node: NodeId, shard: ShardId) -> bool {
        let harmed = || self.map.tenants(shard).iter().filter(|it| self.may_seat_have_lost(it, shard));
        harmed().any(|it| it.node == node && !it.predecessors.is_empty()) || self.may_most_be_blank(shard)
    }

    /// None if `trellis vouch` would refuse, since the node knows better.
    pub(super) fn shards_awaiting_word(&self, node: NodeId) -> impl Iterator<Item = ShardId> + use<> {
        let shards: Vec<_> = self.statuses(node).flat_map(|it| it.shards).collect();
        let is_taken = ShardStatus::take_a_word(shards.iter());
        shards
            .into_iter()
            .filter(move |it| is_taken && it.awaits_word && !it.has_lost_something())
            .map(|it| it.shard)
    }

    /// Whether a tenant is gone, or the last tenant of a moving seat is, and has not been declared destroyed.
    pub(super) fn lacks_an_answer_for_good(&self, shard: ShardId) -> bool {
        let is_undeclared =
            |node: &NodeId| self.machine(*node).is_vacant && !self.map.destroyed.contains(node);
        self.map.tenants(shard).iter().any(|tenant| {
            self.is_gone(tenant.node)
                || tenant.succession.is_some() && tenant.predecessors.last().is_some_and(is_undeclared)
        })
    }

    /// One region is dead. Nodes of the others restart amid claims, each as soon as the one before counts again. That is never
    /// three at once, so claims must resume with no word from anyone.
    pub(super) fn demand_order_through_restarts(&mut self) -> Checked {
        self.clients.expect_perfection = false;
        let key = self.clients.keys[self.dice.within(0..=self.shape.lists - 1)].clone();
        let (shard, mut live) = (self.shard_of(&key), self.dice.shuffled(self.replicas_of(&key)));
        let mut tickets = Vec::new();
        let mut claim_and_crash = |world: &mut World, asker: NodeId, node: NodeId| {
            let (claim, pause) = (world.new_claim(&key), world.dice.up_to(ms(400)));
            tickets.push(world.call(asker, &claim));
            world.run_for(pause)?;
            world.begin(Trouble::Node(node, Ailment::Down))
        };
        let dead = live.remove(0);
        claim_and_crash(self, live[0], dead)?;
        for _ in 0..self.dice.within(1..=3) {
            let (asker, node) = (self.dice.one_of(&live), self.dice.one_of(&live));
            let down = claim_and_crash(self, asker, node)?;
            self.end(down)?;
            let counts = |world: &World| world.shard_status(node, shard).is_some_and(|it| it.rejoined);
            let in_time = self.run_until(LOOK_EVERY, TIME_TO_NOTICE + TIME_TO_DECIDE, counts)?;
            demand!(in_time, "a node did not rejoin three that count", "{}", self.describe_nodes());
        }
        tickets.into_iter().try_for_each(|ticket| self.await_answer(ticket).map(drop))?;
        self.trace.counts.add("demand: order after restarts beside a dead region", 1);
        let undecided = self.claim_at(&key, &live, TIME_TO_DECIDE)?;
        demand!(
            undecided.is_empty(),
            "four regions did not order after a restart",
            "{undecided:?}\n{}",
            self.describe_nodes()
        );
        self.heal()?;
        self.demand_settling()
    }
}
