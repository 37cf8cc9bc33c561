//! A scene in which two replicas go by a map that no longer holds. In a storm, news spreads too fast for that to matter.

use trellis_api::request::Call;
use trellis_api::{ClaimRequest, ReadRequest, Sync};
use trellis_lattice::Key;
use trellis_map::Change;
use trellis_mesh::NodeId;
use trellis_replica::Seat;

use super::{LOOK_EVERY, TIME_TO_NOTICE, TIME_TO_RECOVER};
use crate::dice::ms;
use crate::failure::{Checked, demand};
use crate::world::{Hazard, Links, Trouble, World};

impl World {
    /// A node is replaced while it is cut off together with another replica. Its heir is then cut off in turn, and takes an
    /// edit. The first partition heals while the other replica is asked for ordered operations. The history's check does the rest.
    pub(super) fn replace_a_node_unbeknown(&mut self) -> Checked {
        let key = self.clients.keys[0].clone();
        let (shard, replicas) = (self.shard_of(&key), self.dice.shuffled(self.replicas_of(&key)));
        // With fewer, an heir must hear from all the others.
        let [replaced, outdated, _, _, _, ..] = replicas[..] else { return Ok(()) };
        let region = self.shape.region_of(replaced);
        if self.map.active(Seat(region as u8)).len() < 2 {
            return Ok(());
        }
        self.clients.expect_perfection = false;
        let rest: Vec<_> = self.shape.nodes().filter(|it| ![replaced, outdated].contains(it)).collect();
        let cut = self.begin(Trouble::Network(Links::between(&[replaced, outdated], &rest), Hazard::Cut))?;
        self.run_for(TIME_TO_NOTICE)?;
        self.change_map(&Change::Lose(replaced)).expect("its region has another node");
        let heir = |world: &World| world.map.tenants(shard)[region].node;
        let has_passed = |world: &World| heir(world) != replaced && world.is_settled(heir(world), shard);
        let in_time = self.run_until(LOOK_EVERY, TIME_TO_RECOVER, has_passed)?;
        demand!(in_time, "a lost node was not replaced", "{}", self.describe_nodes());

        let everyone: Vec<_> = self.shape.nodes().collect();
        self.begin(Trouble::Network(Links::between(&[heir(self)], &everyone), Hazard::Cut))?;
        let ticket = self.add_at(heir(self), &key);
        self.await_answer(ticket)?;
        self.map_delay = self.dice.span(ms(50), ms(3000));
        self.end(cut)?;
        let mut tickets = Vec::new();
        for _ in 0..40 {
            tickets.push(self.order_something(outdated, &key));
            let gap = self.dice.up_to(ms(40));
            self.run_for(gap)?;
        }
        tickets.into_iter().try_for_each(|ticket| self.await_answer(ticket).map(drop))?;
        self.trace.counts.add("demand: order by an outdated map", 1);
        self.heal()?;
        self.demand_settling()?;
        self.demand_convergence().map(drop)
    }

    fn order_something(&mut self, node: NodeId, key: &Key) -> trellis_replica::Ticket {
        let call = match (self.new_claim(key), self.dice.within(0..=2)) {
            (Call::Claim(claim), 0) => Call::Claim(ClaimRequest { sync: Sync::All.into(), ..claim }),
            (_, 1) => {
                Call::Read(ReadRequest { list: key.name().into(), ordered: true, ..Default::default() })
            }
            (claim, _) => claim,
        };
        self.call(node, &call)
    }
}
