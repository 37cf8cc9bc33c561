//! Telling a session that is lost from one that is only out of reach.
//!
//! An edit is lost if every seat and successor lacks it, and the disk that took it is known to be gone. An operator
//! may say so, or its node may answer from another disk, or may have handed over and left without it. A node that was only
//! replaced may yet come back with the edit.
//!
//! A turn is lost if an operator has given it up with most of the shard's disks. The shard then uses those turns again, so
//! a token can be ahead of its object for good.

use std::collections::{BTreeMap, VecDeque};
use std::iter::once;
use std::time::Duration;

use trellis_lattice::{Dot, Object, Origin, Seen, seen_of_delta};
use trellis_mesh::{Lane, NodeId};

use crate::catch_up::fetch::{ASK_AGAIN, PACE};
use crate::claims::entry::Entry;
use crate::message::Message;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::replica::node_of;
use crate::{Refusal, Seats};

/// Beyond the round trip and the lane's queue. The two limits together leave the others half of a request's two seconds.
const AUTHORS_HEAD_START: Duration = Duration::from_millis(50);
const MAX_QUEUE_FOR_AUTHORS: Duration = Duration::from_millis(900);

/// One that is forgotten is found out again.
const MOST_ENDED: usize = 16;

/// Origins whose nodes can no longer send their edits, and when that was found.
#[derive(Default)]
pub struct EndedOrigins(VecDeque<(Origin, Duration)>);

impl EndedOrigins {
    pub fn note(&mut self, origin: Origin, now: Duration) {
        if self.since(origin).is_none() {
            self.0.push_front((origin, now));
            self.0.truncate(MOST_ENDED);
        }
    }

    fn since(&self, origin: Origin) -> Option<Duration> {
        self.0.iter().find(|(known, _)| *known == origin).map(|(_, at)| *at)
    }
}

/// What the nodes that are about to take over a seat have said of one object.
#[derive(Default)]
pub struct SuccessorAnswers {
    asked: Option<Duration>,
    /// When the question was sent that each has last answered in full, and the origins whose changes waited there.
    answers: BTreeMap<NodeId, (Duration, Vec<Origin>)>,
}

impl SuccessorAnswers {
    pub fn note(&mut self, node: NodeId, sent: Duration, waiting_origins: Vec<Origin>) {
        if !self.has_answered(node, sent) {
            self.answers.insert(node, (sent, waiting_origins));
        }
    }

    fn has_answered(&self, node: NodeId, since: Duration) -> bool {
        self.answers.get(&node).is_some_and(|(sent, _)| *sent >= since)
    }

    fn has_waiting(&self, origin: Origin, since: Duration) -> bool {
        self.answers.values().any(|(sent, waiting)| *sent >= since && waiting.contains(&origin))
    }
}

impl<O: Object> Visit<'_, O> {
    /// Looks for what the session has seen and this replica lacks. Gives the refusal once no peer has it.
    pub fn seek_session(&mut self, caller: &Caller, out_of_reach: Refusal) -> Option<Refusal> {
        if self.is_of_a_lost_history(&caller.token) {
            return Some(Refusal::SessionLost);
        }
        if self.awaits_epoch_for(&caller.token) {
            return self.has_waited_for_peers(caller).then_some(out_of_reach);
        }
        let missing: Vec<_> =
            caller.token.frontier.seen.iter().filter(|dot| dot.is_edit() && !self.can_show(*dot)).collect();
        let in_reach = self.replica.peers_in_reach(self.cx);
        let ended = missing.iter().filter_map(|dot| self.replica.ended.since(dot.origin)).max();
        let heard = match ended {
            // An earlier answer says nothing of an edit that was still on its way.
            Some(ended) => self.hear_from(in_reach, ended.max(caller.arrived)),
            None if missing.iter().any(|dot| !self.cx.reaches(node_of(dot.origin))) => {
                self.survey(in_reach, caller.arrived, &caller.token.frontier)
            }
            None if self.awaits_authors(&missing, caller.arrived) => return None,
            None => self.hear_from(in_reach, caller.arrived),
        };
        if !self.when_all_are_heard(caller, in_reach, heard)?.covers(self.replica.tenancy.others()) {
            return Some(out_of_reach);
        }
        if self.may_any_seat_hold_edits_back(caller.arrived)
            || self.may_yet_take(caller.token.frontier.turn)
            || self.replica.have_all_forgotten(self.cx)
        {
            return Some(out_of_reach);
        }
        if self.is_of_a_lost_epoch(&caller.token)
            || self.lacks_retirement_before_loss(&caller.token.frontier.seen)
        {
            return Some(Refusal::SessionLost);
        }
        for Dot { origin, .. } in missing {
            // The seats must have answered after it was disowned, or its node may have handed over in between.
            if self.has_lost_its_disk(origin, caller.arrived)
                || self.replica.disowned.since(origin).is_some_and(|at| at <= caller.arrived)
                || self.had_departed(node_of(origin), caller.arrived)
            {
                let Some(ended) = self.replica.ended.since(origin) else {
                    self.replica.ended.note(origin, self.cx.now());
                    return self.seek_session(caller, out_of_reach);
                };
                let may_come = self.may_wait_somewhere(origin)
                    || self.replica.may_yet_be_handed_edits(self.cx)
                    || self.may_be_at_a_successor(caller, origin, ended.max(caller.arrived))?;
                return Some(if may_come { out_of_reach } else { Refusal::SessionLost });
            }
            if self.replica.tenancy.seat_of(node_of(origin)).is_none() {
                // It may be no neighbour any more, so nothing is known of its health.
                let inquiry = Message::Inquiry(origin);
                self.cx.outbox.send(once(node_of(origin)), Lane::Order, self.replica.id, &inquiry);
            }
        }
        Some(out_of_reach)
    }

    /// Asks the seats that took these edits, and says whether to wait for them before asking all. Sessions move when a
    /// node is overloaded, and four answers for each of their calls would overload the others too.
    fn awaits_authors(&mut self, missing: &[Dot], since: Duration) -> bool {
        let authors = missing.iter().map(|dot| self.replica.tenancy.seat_of(node_of(dot.origin)));
        let Some(authors) = authors.collect::<Option<Seats>>() else { return false };
        let authors = authors.and(self.replica.peers_in_reach(self.cx));
        let queue = self.replica.queueing(self.cx, authors, Lane::Order).min(MAX_QUEUE_FOR_AUTHORS);
        let head_start = self.replica.round_trip(self.cx, authors) + queue + AUTHORS_HEAD_START;
        self.cx.since(since) < head_start && !self.hear_from(authors, since).covers(authors)
    }

    /// A successor gets the live changes, so it may have an edit's last copy. Its answer brings that. One that has just
    /// taken its seat must answer too, if the seat's answer was its predecessor's. None while an answer is awaited.
    fn may_be_at_a_successor(&mut self, caller: &Caller, origin: Origin, since: Duration) -> Option<bool> {
        let fetching = &self.slot.busy().fetching;
        let is_heard = |node: &NodeId| {
            *node == self.cx.settings.node
                || fetching.successors.has_answered(*node, since)
                || fetching.whole_lives_since(since).any(|life| node_of(life) == *node)
        };
        let unheard: Vec<_> = self.replica.tenancy.listeners().filter(|node| !is_heard(node)).collect();
        if unheard.is_empty() {
            return Some(fetching.successors.has_waiting(origin, since));
        }
        let is_due = |asked| self.cx.since(asked) >= if asked < since { PACE } else { ASK_AGAIN };
        let is_due = fetching.successors.asked.is_none_or(is_due);
        if self.has_waited_for_peers(caller) || unheard.iter().any(|node| !self.cx.reaches(*node)) {
            return Some(true);
        }
        if is_due {
            self.slot.busy().fetching.successors.asked = Some(self.cx.now());
            let fetch = self.fetch(false, Lane::Order);
            self.replica.send_all(self.cx, unheard.into_iter(), Lane::Order, &fetch);
        }
        None
    }

    /// Of this seat, and those that have answered since then. An edit's last copy may wait behind a hole in any seat's log,
    /// not only in that of the node which took it.
    pub fn may_any_seat_hold_edits_back(&mut self, since: Duration) -> bool {
        self.awaits_salvage()
            || self.slot.busy().fetching.has_heard_of_salvage(since)
            || self.may_have_edits_in_a_job()
            || !self.slot.busy().fetching.with_pending.is_empty()
    }

    pub fn may_wait_somewhere(&mut self, origin: Origin) -> bool {
        self.slot.busy().fetching.waiting_origins.iter().any(|(_, waiting)| *waiting == origin)
            || self.waiting_origins().contains(&origin)
    }

    /// The origins of edits that have reached this replica, and may yet be merged. A change that waits for earlier ones is
    /// given up after some seconds. An offer that waits at the leader may have its coordinator's edits, and so may an entry.
    pub fn waiting_origins(&self) -> Vec<Origin> {
        let offered = self.slot.busy.iter().flat_map(|busy| &busy.leader).flat_map(|it| it.offered_edits());
        let mut waiting: Seen = offered.collect();
        for entry in self.logged_entries() {
            once(&entry.delta)
                .chain(&entry.offered_edits)
                .for_each(|it| _ = waiting.join(&seen_of_delta(it)));
        }
        let mut origins = self.replica.streams.waiting_origins();
        origins.extend(waiting.iter().filter(|dot| dot.is_edit() && !self.has(*dot)).map(|dot| dot.origin));
        origins.sort_unstable();
        origins.dedup();
        origins
    }

    /// The entries in the log that the object has yet to take.
    fn logged_entries(&self) -> impl Iterator<Item = Entry> {
        self.replica.group.unapplied_entries_of(&self.slot.key).filter(|it| it.turn > self.slot.head.turn)
    }

    /// Whether the objects have all that earlier terms decided.
    fn has_recovered(&self) -> bool {
        let group = &self.replica.group;
        group.log().era == group.term() && group.has_applied_in_term()
    }

    /// A node that has been taken back may be known here as a tenant before the map says so.
    fn had_departed(&self, node: NodeId, time: Duration) -> bool {
        self.cx.departed.get(&node).is_some_and(|since| *since < time) && !self.replica.tenancy.names(node)
    }

    /// Whether nothing here explains why no peer has supplied this turn. It may still be in the logs of
    /// others, so only [a barrier](crate::claims::lookup::Barrier::for_token) can tell that it is gone.
    pub fn may_be_given_up(&self, turn: u64) -> bool {
        let replica = &*self.replica;
        turn > self.slot.head.turn
            && !self.may_yet_take(turn)
            && replica.is_settled()
            && !replica.damage.exists()
            && replica.can_order(self.cx)
            && replica.peers_in_reach(self.cx) == replica.tenancy.others()
    }

    /// Whether this turn may be in no replica's object yet, only in their logs. It would bring
    /// the edits that its session had seen.
    fn may_yet_take(&self, turn: u64) -> bool {
        turn > self.slot.head.turn
            && (!self.has_recovered() || self.logged_entries().any(|it| it.turn >= turn))
    }

    /// Going by the operator, and by the lives in which the seats have answered since the request arrived.
    /// An older answer may be from a life before `origin`, which says nothing of what became of that.
    fn has_lost_its_disk(&mut self, origin: Origin, arrived: Duration) -> bool {
        let (node, replica) = (node_of(origin), &*self.replica);
        let mut lives = self.slot.busy().fetching.whole_lives_since(arrived).chain([replica.origin]);
        self.cx.destroyed.contains(&node) || lives.any(|life| node_of(life) == node && life != origin)
    }
}
