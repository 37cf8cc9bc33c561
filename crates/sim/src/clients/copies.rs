//! `copies: 2`, as `node/src/worker/copies.rs` does it: an edit's answer is held back until a replica in another region
//! has answered a read with its token. What is under test is that such a read proves a copy that outlives either disk.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_format::FORMAT_6;
use trellis_lattice::Token;
use trellis_mesh::NodeId;
use trellis_replica::{Action, Answer, Ticket};

use super::Asker;
use crate::dice::ms;
use crate::failure::{Checked, demand};
use crate::feature::Feature;
use crate::storm::{self, Kind};
use crate::world::{self, World};

const TIMEOUT: Duration = ms(900);

#[derive(Default)]
pub struct Copies {
    /// By the edit's ticket.
    held: BTreeMap<u64, Held>,
    /// Only once, since the history must excuse an edit if two disks are harmed.
    has_emptied_a_disk: bool,
}

struct Held {
    token: Token,
    /// The last of them has yet to answer.
    asked: Vec<NodeId>,
}

pub enum Event {
    Ask(Ticket),
    Answer { edit: Ticket, copies: u32 },
}

impl World {
    /// Says whether the answer now waits for a second copy.
    pub(super) fn hold_for_copy(&mut self, edit: Ticket, answer: &Answer) -> bool {
        let (Answer::Edited { token }, Some(open)) = (answer, self.clients.open.get(&edit.0)) else {
            return false;
        };
        let left = (open.arrives + TIMEOUT).saturating_sub(self.now());
        let is_wanted = self.shape.has(Feature::Copies)
            && matches!(open.asker, Asker::Session(_))
            && open.attempt.is_some()
            && self.machine(open.node).map.format.written >= FORMAT_6
            && self.dice.chance(0.5);
        if is_wanted {
            self.clients.copies.held.insert(edit.0, Held { token: token.clone(), asked: Vec::new() });
            self.plan_copy(ms(0), Event::Ask(edit));
            self.plan_copy(left, Event::Answer { edit, copies: 1 });
        }
        is_wanted
    }

    pub(super) fn take_answer_of_copy(&mut self, edit: Ticket, answer: &Answer) {
        let is_shown = matches!(answer, Answer::Shown { .. });
        self.plan_copy(ms(0), if is_shown { Event::Answer { edit, copies: 2 } } else { Event::Ask(edit) });
    }

    pub(super) fn handle_copy(&mut self, event: Event) -> Checked {
        match event {
            Event::Ask(edit) => {
                self.ask_for_copy(edit);
                Ok(())
            }
            Event::Answer { edit, copies } => self.answer_with_copies(edit, copies),
        }
    }

    fn plan_copy(&mut self, after: Duration, event: Event) {
        self.agenda.after(after, world::Event::Client(super::Event::Copy(event)));
    }

    fn ask_for_copy(&mut self, edit: Ticket) {
        let (Some(open), Some(held)) =
            (self.clients.open.get(&edit.0), self.clients.copies.held.get(&edit.0))
        else {
            return;
        };
        let may_ask = |node: &NodeId| {
            self.shape.region_of(*node) != self.shape.region_of(open.node)
                && !held.asked.contains(node)
                && !self.is_cut(open.node, *node)
                && !self.is_cut(*node, open.node)
        };
        let tenants = self.machine(open.node).map.tenants(open.request.shard);
        let others = Vec::from_iter(tenants.iter().map(|it| it.node).filter(may_ask));
        let read = (open.request.key.clone(), held.token.clone(), Action::Read);
        let Some(node) = self.dice.any(others) else {
            return self.plan_copy(ms(0), Event::Answer { edit, copies: 1 });
        };
        self.clients.copies.held.entry(edit.0).and_modify(|held| held.asked.push(node));
        self.send(node, read, Asker::Copy(edit), None, 0);
    }

    fn answer_with_copies(&mut self, edit: Ticket, copies: u32) -> Checked {
        // It has been answered, or its node has died meanwhile.
        let (Some(held), Some(open)) =
            (self.clients.copies.held.remove(&edit.0), self.clients.open.get(&edit.0))
        else {
            return Ok(());
        };
        let is_needless = copies == 1 && self.clients.expect_perfection && self.shape.regions > 1;
        demand!(!is_needless, "a healthy cluster made no second copy", "{:?}", open.request);
        let (first, attempt) = (open.node, open.attempt.expect("only edits in the history are held"));
        self.history.attempts[attempt].copies = copies;
        self.trace.counts.add(&format!("answer: edited, copies {copies}"), 1);
        if copies == 2 && !self.clients.copies.has_emptied_a_disk && self.dice.chance(0.02) {
            self.clients.copies.has_emptied_a_disk = true;
            let victim = held.asked.last().copied().filter(|_| self.dice.chance(0.25)).unwrap_or(first);
            self.agenda.after(ms(0), world::Event::Storm(storm::Event::Strike(Kind::EmptyDisk, victim)));
        }
        self.give_answer(edit, Answer::Edited { token: held.token })
    }
}
