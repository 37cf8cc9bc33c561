//! What an operator does to the members, at any moment of a storm.
//!
//! Commands go through the checks that a node makes, and one that is refused changes nothing.

use std::time::Duration;

use trellis_map::{Change, Standing};
use trellis_mesh::NodeId;

use crate::dice::ms;
use crate::failure::Checked;
use crate::feature::Feature;
use crate::world::{self, Ailment, Forgetting, Hazard, Links, Slip, Trouble, World, member};

/// Beyond this no fault adds one, since each watches most others.
const MAX_MACHINES: usize = 14;

impl World {
    /// Moves seats in the victim's region, and perhaps in others at the same moment.
    pub(super) fn move_seats(&mut self, victim: NodeId) -> Checked {
        let share = if self.shape.has(Feature::Moves) { self.dice.one_of(&[0.0, 0.5, 1.0]) } else { 0.0 };
        for region in 0..self.shape.regions {
            if region == self.shape.region_of(victim) || self.dice.chance(share) {
                self.move_seats_in(region)?;
            }
        }
        Ok(())
    }

    /// Adds a node, removes one, or both.
    fn move_seats_in(&mut self, region: usize) -> Checked {
        let Some(controller) = self.map_controller() else { return Ok(()) };
        let is_active = |node: &NodeId| self.map.standing(*node) == Standing::Active;
        let (active, others): (Vec<_>, Vec<_>) = self.shape.nodes_in(region).partition(is_active);
        if active.len() == 1 || self.dice.chance(0.3) {
            let in_reach: Vec<_> = others
                .into_iter()
                .filter(|node| self.machine(*node).copy_of.is_none() && self.answers(*node, controller))
                .collect();
            match self.dice.any(in_reach) {
                Some(node) => self.command("nodes readmitted", Change::Readmit(node)),
                None if self.shape.has(Feature::Moves) && self.has_room() => {
                    self.start_newcomer(region, None);
                    self.admit_newcomers(false)?;
                }
                None => {}
            }
        }
        if let Some(node) = self.dice.any(active).filter(|_| self.dice.chance(0.8)) {
            self.remove(node, false);
        }
        Ok(())
    }

    /// As `trellis node remove` does it.
    pub fn remove(&mut self, node: NodeId, destroyed: bool) {
        let Some(controller) = self.map_controller() else { return };
        let answering = self.shape.nodes().filter(|other| self.answers(*other, controller)).collect();
        if self.map.check_removal(node, &answering).is_err() {
            return;
        }
        if answering.contains(&node) {
            self.command("nodes removed", Change::Leave(node));
        } else {
            self.command("nodes removed in their absence", Change::Dismiss { node, destroyed });
        }
    }

    /// A node dies, or only seems to and carries on behind a cut. The operator may give it up meanwhile.
    pub(super) fn silence(&mut self, victim: NodeId, gives_up: bool) -> Checked {
        let everyone: Vec<_> = self.shape.nodes().collect();
        let trouble = if self.dice.chance(0.5) {
            Trouble::Node(victim, Ailment::Down)
        } else {
            Trouble::Network(Links::between(&[victim], &everyone), Hazard::Cut)
        };
        let id = self.begin(trouble)?;
        let (noticed, away) = (self.dice.span(ms(50), ms(3000)), self.dice.span(ms(500), ms(16_000)));
        if gives_up {
            self.agenda.after(noticed, world::Event::Storm(super::Event::GiveUpOn(victim)));
        }
        self.agenda.after(noticed + away, world::Event::Storm(super::Event::End(id)));
        Ok(())
    }

    pub(super) fn give_up_on(&mut self, node: NodeId) {
        if self.map_controller().is_none_or(|controller| self.answers(node, controller)) {
            return;
        }
        if self.is_founded
            && !self.is_running(node)
            && self.can_forget(node, Forgetting::Wipe)
            && self.dice.chance(0.5)
        {
            self.remove(node, true);
            if self.map.destroyed.contains(&node) {
                self.forgetful.insert(node);
                self.note_disk_lost(node, Duration::ZERO);
            }
        } else if self.dice.chance(0.3) {
            self.remove(node, false);
        }
    }

    /// Some machines start again at new addresses, as on a container platform, and one perhaps without its disk.
    pub(super) fn change_addresses(&mut self, victim: NodeId) -> Checked {
        if !self.is_founded {
            return Ok(());
        }
        let share = self.dice.one_of(&[0.0, 0.0, 1.0]);
        for node in self.shape.nodes() {
            if node == victim || self.dice.chance(share) {
                self.afflict(Trouble::Node(node, Ailment::Down))?;
                let name = self.machine(node).intent.me.name.clone();
                self.machine_mut(node).intent.me = member(name, self.shape.region_of(node), &mut self.dice);
            }
        }
        self.perhaps_lose_folder(victim);
        Ok(())
    }

    /// Two machines get each other's folders, and the operator follows the refusal by swapping the names too. So each
    /// node is at the address that the map has for the other. One folder may be lost on the way.
    pub(super) fn swap_folders(&mut self, victim: NodeId) -> Checked {
        let has_folder =
            |node: &NodeId| !self.machine(*node).is_vacant && self.machine(*node).copy_of.is_none();
        let others = self.shape.nodes().filter(|node| *node != victim).filter(has_folder).collect::<Vec<_>>();
        let may_swap = self.is_founded && has_folder(&victim);
        let Some(other) = self.dice.any(others).filter(|_| may_swap) else { return Ok(()) };
        let hosts = [other, victim].map(|node| self.machine(node).intent.me.clone());
        for (node, host) in [victim, other].into_iter().zip(hosts) {
            self.afflict(Trouble::Node(node, Ailment::Down))?;
            let me = &mut self.machine_mut(node).intent.me;
            (me.http, me.grpc, me.peer) = (host.http, host.grpc, host.peer);
        }
        self.trace.counts.add("world: folders swapped", 1);
        self.perhaps_lose_folder(victim);
        Ok(())
    }

    fn perhaps_lose_folder(&mut self, victim: NodeId) {
        let is_active = self.map.standing(victim) == Standing::Active;
        if is_active && self.has_room() && self.can_forget(victim, Forgetting::Wipe) && self.dice.chance(0.4)
        {
            self.forget(victim, Forgetting::Wipe);
        }
    }

    pub(super) fn spoil_config(&mut self, victim: NodeId) -> Checked {
        let slip = self.dice.one_of(&Slip::ALL);
        if self.dice.chance(0.4) {
            self.spoil_disk(victim, Forgetting::Wipe)?;
        }
        self.afflict(Trouble::Node(victim, Ailment::WrongConfig(slip)))
    }

    /// A new machine takes the name of one that seems dead. That one comes back, with edits that no other has.
    pub(super) fn replace_machine(&mut self, victim: NodeId) -> Checked {
        if self.is_founded && self.has_room() && self.map.standing(victim) == Standing::Active {
            self.silence(victim, false)?;
            self.start_newcomer(
                self.shape.region_of(victim),
                Some(self.machine(victim).intent.me.name.clone()),
            );
        }
        Ok(())
    }

    pub(super) fn start_a_twin(&mut self, victim: NodeId) -> Checked {
        let twin = if self.has_room() { self.clone_folder(victim)? } else { None };
        twin.map_or(Ok(()), |twin| self.afflict(Trouble::Node(twin, Ailment::Twin(victim))))
    }

    fn has_room(&self) -> bool {
        self.shape.nodes().count() + self.newcomers.len() < MAX_MACHINES
    }

    fn command(&mut self, name: &str, change: Change) {
        let name = if self.change_map(&change).is_ok() { name } else { "commands refused" };
        self.trace.counts.add(&format!("world: {name}"), 1);
    }
}
