//! The storm: faults that strike at random, or lie in wait for a delicate moment.

pub mod clocks;
mod kinds;
mod log_holes;
mod operator;
mod rot;

use std::collections::BTreeSet;

pub use kinds::Kind;
pub use log_holes::{Facts, LogHoles};
use trellis_format::Formats;
use trellis_mesh::NodeId;

use crate::dice::ms;
use crate::failure::Checked;
use crate::world::{self, Hazard, Links, Trouble, TroubleId, World};

pub enum Event {
    Next,
    Strike(Kind, NodeId),
    GiveUpOn(NodeId),
    End(TroubleId),
    Finalise,
}

/// When a node has just done something that the others do not know yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Decided,
    Edited,
    Syncing,
    Checkpointed,
}

#[derive(Default)]
pub struct Storm {
    raging: bool,
    ambush: Option<(Moment, Kind)>,
    /// Nodes and links that no fault may touch.
    spared: (Vec<NodeId>, Links),
    /// Whether faults never end by themselves, so that nothing can count on their ending.
    lasting: bool,
    /// The files of each node's store that have had rot.
    rotten: BTreeSet<(NodeId, String)>,
}

impl Storm {
    pub fn is_lasting(&self) -> bool {
        self.lasting
    }
}

impl World {
    /// Whether every shard may meet with a disk that forgets at any moment, so that no other must.
    pub fn is_rotting(&self) -> bool {
        self.storm.raging
            && self.shape.faults.iter().any(|it| matches!(it, Kind::RottenBursts | Kind::LogHoles))
    }

    pub fn begin_storm(&mut self) {
        self.storm = Storm { raging: !self.shape.faults.is_empty(), ..Storm::default() };
        self.map_delay = self.dice.span(ms(50), ms(4000));
        for node in self.shape.nodes() {
            if self.shape.faults.contains(&Kind::OldDisk) {
                self.copy_somehow(node);
            }
        }
        self.agenda.after(ms(0), world::Event::Storm(Event::Next));
        if self.shape.first_format() < Formats::SUPPORTED.newest && self.dice.chance(0.8) {
            let after = self.dice.up_to(self.shape.storm);
            self.agenda.after(after, world::Event::Storm(Event::Finalise));
        }
    }

    pub fn end_storm(&mut self) -> Checked {
        self.storm = Storm::default();
        self.heal()
    }

    /// Heals these nodes and links. All other troubles stay as they are, and no new ones come.
    pub fn spare(&mut self, nodes: Vec<NodeId>, links: Links) -> Checked {
        self.storm = Storm { spared: (nodes, links), lasting: true, ..Storm::default() };
        self.map_delay = ms(100);
        self.reconnect(links);
        for (id, trouble) in self.troubles.all() {
            let rest = self.beyond_the_spared(trouble);
            if rest != Some(trouble) {
                self.end(id)?;
                rest.map(|rest| self.begin(rest)).transpose()?;
            }
        }
        Ok(())
    }

    fn beyond_the_spared(&self, trouble: Trouble) -> Option<Trouble> {
        let (nodes, spared_links) = &self.storm.spared;
        match trouble {
            // A majority that needs a way round may choose one with such a link, and no other is then tried.
            Trouble::Network(_, Hazard::Unseen(..) | Hazard::Narrow(..))
                if *spared_links != Links::between(nodes, nodes) =>
            {
                None
            }
            Trouble::Network(links, hazard) => Some(Trouble::Network(links.minus(*spared_links), hazard)),
            Trouble::Node(node, _) => (!nodes.contains(&node)).then_some(trouble),
        }
    }

    pub fn handle_storm(&mut self, event: Event) -> Checked {
        match event {
            Event::End(id) if !self.storm.lasting => self.end(id),
            Event::Strike(kind, node) if self.storm.raging => self.strike(kind, node),
            Event::GiveUpOn(node) if self.storm.raging => {
                self.give_up_on(node);
                Ok(())
            }
            Event::Finalise => {
                self.finalise();
                Ok(())
            }
            Event::Next if self.storm.raging => {
                self.plan_fault();
                let gap = self.dice.up_to(self.shape.fault_gap);
                self.agenda.after(gap, world::Event::Storm(Event::Next));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn plan_fault(&mut self) {
        let kind = self.dice.one_of(&self.shape.faults);
        if self.dice.chance(self.shape.aim) {
            use Moment::{Checkpointed, Decided, Edited, Syncing};
            let moment = self.dice.one_of(&[Decided, Decided, Decided, Edited, Syncing, Checkpointed]);
            self.storm.ambush = Some((moment, kind));
        } else {
            let leader = if self.dice.chance(0.4) { self.some_leader() } else { None };
            let victim = leader.unwrap_or_else(|| self.some_node());
            self.agenda.after(ms(0), world::Event::Storm(Event::Strike(kind, victim)));
        }
    }

    /// If a fault waits for this moment, it strikes the node, a leader, or both.
    pub fn spring_ambush(&mut self, node: NodeId, moment: Moment) {
        let Some((_, kind)) = self.storm.ambush.take_if(|ambush| ambush.0 == moment) else { return };
        self.trace.counts.add(&format!("storm: aimed at {moment:?}"), 1);
        let leader = self.some_leader().unwrap_or(node);
        for victim in self.dice.one_of(&[&[node][..], &[node], &[leader], &[node, leader]]) {
            let most = self.dice.one_of(&[ms(0), ms(0), ms(5), ms(150)]);
            let delay = self.dice.up_to(most);
            self.agenda.after(delay, world::Event::Storm(Event::Strike(kind, *victim)));
        }
    }

    fn some_node(&mut self) -> NodeId {
        NodeId(self.dice.within(0..=self.shape.nodes().count() - 1) as u16)
    }

    fn some_leader(&mut self) -> Option<NodeId> {
        let shard = self.dice.any(self.map.shard_ids())?;
        self.leader_of(shard)
    }
}
