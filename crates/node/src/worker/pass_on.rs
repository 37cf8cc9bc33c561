//! Requests for lists that this node cannot serve go on to the nearest replica that can.
//!
//! A call names the nodes that have had it, so stale maps cost hops but make no loop. The answer comes back the
//! same way, already rendered. A call that may take effect goes to one node only: once it is sent and that node
//! has not itself refused it, the only error left is `unknown`.
//!
//! Each node that has the call charges its household, so passing it on gets nobody a second allowance there.

use bytes::Bytes;
use trellis_mesh::{Health, Lane, Link, NodeId};
use trellis_replica::{Refusal, Ticket};

use super::Worker;
use super::copies::SecondCopy;
use super::tickets::{Holder, Pending};
use crate::admission::cost;
use crate::call::Call;
use crate::node::Node;
use crate::side_threads::LONG_BYTES;
use crate::{errors, frames, render};

pub(super) const MOST_HOPS: usize = 6;
/// A client waits for these frames, but they may be large, and must not delay the ordering of other lists.
const LANE: Lane = Lane::Live;

/// The calls that go to one node at the end of this turn, or once there is a connection to it.
#[derive(Default)]
pub struct Parcel {
    calls: Vec<u8>,
    tickets: Vec<Ticket>,
}

impl Worker {
    pub(super) fn pass_on(&mut self, mut pending: Pending) {
        if pending.awaits_copy() {
            return self.ask_for_copy(pending);
        }
        let (me, tried) = (self.node.id, &mut pending.call.tried);
        if !tried.contains(&me) {
            tried.push(me);
        }
        let nearest = self.map.nearest_replica(me, pending.shard, tried, |node| self.link(node));
        let Some(node) = nearest.filter(|_| tried.len() <= MOST_HOPS) else {
            return self.fail(&pending, &errors::refused(Refusal::NotHere));
        };
        self.passed_on += 1;
        let instead = self.prepare_to_pass_on(&mut pending);
        self.send_call(node, pending, instead.as_ref());
    }

    /// Sends the request's own call, or another `instead`.
    pub(super) fn send_call(&mut self, node: NodeId, mut pending: Pending, instead: Option<&Call>) {
        (pending.with, pending.room) = (Holder::Peer(node), None);
        let household = self.replies.account(pending.reply).household();
        let (ticket, pending) = self.tickets.issue(pending);
        let parcel = self.parcels.entry(node).or_insert_with(|| {
            if !self.node.transport.is_connected(node) {
                ping(&self.node, node, self.index as u16);
            }
            Parcel::default()
        });
        frames::append_call(&mut parcel.calls, ticket.0, household, instead.unwrap_or(&pending.call));
        parcel.tickets.push(ticket);
    }

    /// The mesh watches only neighbours. Any other node is taken to be as good as its region, until it falls silent.
    pub(super) fn link(&self, node: NodeId) -> Link {
        if self.neighbours.contains(&node) {
            return self.peers.link(node);
        }
        let link = self.link_to_region_of(node);
        let is_failing =
            self.node.transport.is_failing(node) || self.strangers.is_silent(node, link.round_trip, self.now);
        let best = if self.strangers.is_stopping(node, self.now) { Health::Ailing } else { Health::Well };
        if is_failing { Link::default() } else { Link { health: link.health.min(best), ..link } }
    }

    fn link_to_region_of(&self, node: NodeId) -> Link {
        let region = |node: &NodeId| self.map.member(*node).map(|member| &member.region);
        if region(&node) == region(&self.node.id) {
            return Link { health: Health::Well, ..Link::default() };
        }
        let compatriots = self.neighbours.iter().filter(|neighbour| region(neighbour) == region(&node));
        compatriots
            .map(|&neighbour| self.peers.link(neighbour))
            .max_by_key(|link| link.health)
            .unwrap_or_default()
    }

    pub(super) fn send_parcels(&mut self) {
        while let Some((node, Parcel { calls, tickets })) = self.take_sendable_parcel() {
            if !self.node.transport.send(node, LANE, frames::CALLS, frames::of_worker(calls, self.number())) {
                self.redirect_unsent(tickets, node);
            }
        }
    }

    /// The transport would keep calls during a dial, and not say if it dropped them. They would be in doubt for nothing.
    fn take_sendable_parcel(&mut self) -> Option<(NodeId, Parcel)> {
        self.parcels
            .extract_if(.., |node, _| {
                self.neighbours.contains(node) || self.node.transport.is_connected(*node)
            })
            .next()
    }

    fn redirect_unsent(&mut self, tickets: Vec<Ticket>, failed: NodeId) {
        for ticket in tickets {
            if let Some(pending) = self.tickets.redeem(ticket, Holder::Peer(failed)) {
                self.pass_elsewhere(pending, failed);
            }
        }
    }

    fn pass_elsewhere(&mut self, mut pending: Pending, failed: NodeId) {
        pending.call.tried.push(failed);
        self.pass_on(pending);
    }

    /// Stops waiting for nodes that have gone out of reach.
    pub(super) fn recall_from_the_lost(&mut self) {
        let awaited = self.tickets.peers();
        awaited.iter().for_each(|&node| self.strangers.await_answer(node, self.now));
        let is_stranger = |node| !self.neighbours.contains(&node) && self.map.members.contains_key(&node);
        for node in self.strangers.due_pings(self.now, is_stranger) {
            ping(&self.node, node, self.number());
        }
        let lost: Vec<NodeId> =
            awaited.into_iter().filter(|&node| self.link(node).health == Health::Down).collect();
        for node in lost {
            let unsent = self.parcels.remove(&node).unwrap_or_default();
            self.redirect_unsent(unsent.tickets, node);
            for pending in self.tickets.take_all(|pending| pending.with == Holder::Peer(node)) {
                if pending.call.may_take_effect() && !pending.awaits_copy() {
                    self.fail(&pending, &errors::unknown());
                } else {
                    self.pass_elsewhere(pending, node);
                }
            }
        }
    }

    pub(super) fn take_peer_answers(&mut self, from: NodeId, frame: &Bytes) {
        self.strangers.hear_from(from);
        let mut responses = &frame[..];
        while let Some((ticket, answer)) = render::take_response(&mut responses) {
            let Some(pending) = self.tickets.redeem(Ticket(ticket), Holder::Peer(from)) else { continue };
            if pending.awaits_copy() {
                self.take_answer_of_copy(pending, answer);
                continue;
            }
            self.charge_work(&pending, cost::of_answer(answer.len()));
            if self.refuse_if_unread(&pending, answer.len()) {
                continue;
            }
            if pending.copy == SecondCopy::Forgone && !render::is_error(answer) {
                self.replies.write(pending.reply, |out| render::with_one_copy(out, pending.tag, answer));
                self.finish(&pending);
            } else if answer.len() >= LONG_BYTES {
                let answer = frame.slice_ref(answer);
                self.answer_aside(pending, answer.len(), move |_, pending, out| {
                    render::encoded(out, pending.tag, &answer)
                });
            } else {
                self.replies.write(pending.reply, |out| render::encoded(out, pending.tag, answer));
                self.finish(&pending);
            }
        }
    }

    /// The caller must then see to it that the door is roused.
    pub(super) fn send_replies(&mut self) {
        if !self.replies.has_written() {
            return;
        }
        self.replies.send().for_each(|answers| self.node.answer_peer(answers));
        self.node.inboxes.dozers.note_answers();
    }

    fn number(&self) -> u16 {
        self.index as u16
    }
}

/// It begins a dial if need be, and its answer wakes the worker.
fn ping(node: &Node, peer: NodeId, worker: u16) {
    node.transport.send(peer, LANE, frames::CALLS, frames::of_worker(Vec::new(), worker));
}
