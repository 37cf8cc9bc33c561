//! Passing a seat's vote from its old tenant to its new one.
//!
//! A new tenant normally learns what its seat has promised from three other seats, as any new life does. If a
//! minority fails in mid-move only two are left, and the shard would lose its majority though no disk has forgotten
//! anything. The old tenant knows all those promises, so it keeps them when it leaves, and tells them if asked.
//!
//! They are the whole truth only if no other life of the seat has counted in between. The map sees to that: its
//! [`Succession`] names the tenancy that ended, and the one run of the heir that was there before the move.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_mesh::{Lane, NodeId};

use super::lives::Life;
use crate::Succession;
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::message::Message;
use crate::order::group::raft_id;
use crate::order::offer::Offer;
use crate::order::raft_log::{Hard, LogEnd, RaftLog};
use crate::replica::Replica;

/// By then an heir that the other seats can serve has long been able to order.
const OVERDUE_AFTER: Duration = Duration::from_secs(2);

/// All that a seat had promised when its tenant left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Promises {
    /// Of the tenancy that made them.
    since: u64,
    /// The seat must vote for no log that ends before this.
    bar: LogEnd,
    /// Without the entries that the old tenant's objects include. It may be the only log that can win.
    log: RaftLog,
    holds: Vec<Offer>,
}

impl Replica {
    /// Of a replica that has rejoined, as it stands.
    pub(super) fn promises(&self, since: u64) -> Promises {
        let log = self.group.log().after(self.group.applied());
        Promises { since, bar: self.promised_log(), log, holds: self.holds.to_vec() }
    }

    /// The old tenant and the move, if this is the very life to which the seat passed.
    fn succession(&self) -> Option<(NodeId, Succession)> {
        let seat = self.tenancy.seat?;
        let (tenant, life) = (self.tenancy.tenant(seat), self.lives.of(seat));
        let is_heir = |it: &Succession| life == Life { since: tenant.since, count: 1, origin: it.heir };
        tenant.predecessors.last().copied().zip(tenant.succession.filter(is_heir))
    }

    pub(super) fn ask_for_promises(&self, cx: &mut Context) {
        let is_needed = self.peers_in_reach(cx).len() < self.answers_needed()
            || !self.can_order(cx) && self.tenancy.seated_for(cx) > OVERDUE_AFTER;
        if let Some((predecessor, _)) = self.succession().filter(|_| is_needed) {
            self.send(cx, predecessor, Lane::Order, &Message::AskPromises(self.lives.all().to_vec()));
        }
    }

    pub fn on_ask_promises(&mut self, cx: &mut Context, from: NodeId, lives: &[Life]) {
        self.learn_lives(cx, lives);
        if let Some(promises) = self.tenancy.left_promises.clone() {
            self.send(cx, from, Lane::Order, &Message::Promises(promises));
        }
    }

    pub fn on_promises(&mut self, cx: &mut Context, from: NodeId, promises: Promises) {
        let is_ours = self.succession().is_some_and(|(node, it)| (node, it.after) == (from, promises.since));
        if !is_ours || !self.wants_answers() || !promises.log.is_sound() {
            return;
        }
        let Promises { bar, log, mut holds, .. } = promises;
        let term = log.hard.term;
        if self.group.log().end() == LogEnd::default() {
            if self.copied() < log.start.index {
                return self.group.await_snapshot(log.start.index);
            }
            self.install_log(cx, &log);
        }
        cx.counters.votes_inherited += 1;
        holds.retain(|offer| offer.is_well_formed(self.tenancy.seats()) && offer.bid.is_some());
        self.take_up_promises(cx, term, bar, holds);
    }

    /// In place of an empty log. The objects here must include all that comes before it.
    fn install_log(&mut self, cx: &mut Context, log: &RaftLog) {
        let me = self.tenancy.seat.expect("only a seat has a succession");
        self.drive_raft(cx);
        let own = self.group.log().hard;
        // The old tenant may have voted in its last term, so this life counts as having done so.
        let hard = match log.hard.term > own.term {
            true => Hard { vote: raft_id(me), ..log.hard },
            false => Hard { commit: log.hard.commit, ..own },
        };
        let first = log.start.index + 1;
        let entries: Vec<_> = (first..).map_while(|index| log.get(index).cloned()).collect();
        self.write(cx, &Record::Snapshot { start: log.start, era: log.era });
        self.write(cx, &Record::Entries { first, entries: entries.clone() });
        self.write(cx, &Record::Hard(hard));
        self.skip_to(log.start, log.era);
        self.group.log_mut().append(first, entries).expect("they follow its start");
        self.group.log_mut().hard = hard;
        self.dispatch_committed();
        self.group.restart(me);
    }
}
