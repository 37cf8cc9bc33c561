//! A seat that passes on before its tenant has the seat's log.
//!
//! The heir's [last tenant](super::succession) then cannot tell how far the seat has come, and looks like an emptied disk.
//! Beside two restarts that would stop the shard, though no disk is harmed. So the heir goes back from tenant to tenant
//! until one had the log, and takes the best of their logs. It counts as unharmed only if each of them still has the disk on
//! which it was given the seat, and none shows that it has forgotten. It still rejoins by its peers' answers alone.
//!
//! The map names only the last move. So each successor stores whom it is to follow, and drops that at any sign of harm.
//! All of this is since format 5.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trellis_format::FORMAT_5;
use trellis_mesh::{Lane, NodeId};

use crate::disk::record::Record;
use crate::host::context::Context;
use crate::membership::lives::Life;
use crate::message::Message;
use crate::raft::raft_log::RaftLog;
use crate::replica::Replica;
use crate::{MAX_COUNT, Seat, Succession};

/// If one node is named more often while no tenant settles, the seat counts as an empty disk.
const MAX_FORERUNNERS: usize = 8;

/// A tenancy, as the map had it when it named a successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forerunner {
    node: NodeId,
    since: u64,
    /// None if its tenant had settled.
    succession: Option<Succession>,
}

/// What a disk that shows no harm knows of its seat's past. Survives restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatPast {
    /// The tenancies that it was named to follow, oldest first.
    forerunners: Vec<Forerunner>,
    /// From before it last took the seat: the tenancy whose log it has, and its last life that had rejoined.
    log_of: Option<u64>,
    last_rejoined: (u64, u64),
}

impl SeatPast {
    pub fn has_log_of_earlier_tenancy(&self) -> bool {
        self.log_of.is_some()
    }
}

/// What an earlier tenant says if its disk shows no harm.
#[derive(Debug, Serialize, Deserialize)]
pub struct EarlierLog {
    log: RaftLog,
    last_rejoined: (u64, u64),
    /// Who has the rest of what the seat had acknowledged. None if `log` has it all.
    rest: Option<Forerunner>,
}

/// An heir's way back through the earlier tenants.
#[derive(Default)]
pub struct Inquest {
    stage: Stage,
    /// For each tenancy whose log it has taken, the last life that had rejoined by that disk.
    heard: Vec<(u64, (u64, u64))>,
    /// The seat's lives that anyone has known to have rejoined.
    rejoined: BTreeSet<(u64, u64)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    AtLastTenant,
    At(Forerunner),
    Complete,
    Failed,
}

impl SeatPast {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Replica {
    fn set_seat_past(&mut self, cx: &mut Context, past: SeatPast) {
        if past != self.standing.past && (cx.format() >= FORMAT_5 || past.is_empty()) {
            self.standing.past = past.clone();
            self.write(cx, &Record::SeatPast(past));
        }
    }

    /// Whenever the map may have named this node as a successor.
    pub fn note_forerunner(&mut self, cx: &mut Context) {
        let mut tenants = self.tenancy.seats().iter().map(|seat| self.tenancy.tenant(seat));
        let Some(tenant) = tenants.find(|it| it.successor == Some(cx.settings.node)) else { return };
        let mut past = self.standing.past.clone();
        if past.forerunners.last().is_none_or(|it| it.since < tenant.since) {
            past.forerunners.drain(..past.forerunners.len().saturating_sub(MAX_FORERUNNERS - 1));
            past.forerunners.push(Forerunner {
                node: tenant.node,
                since: tenant.since,
                succession: tenant.succession,
            });
            self.set_seat_past(cx, past);
        }
    }

    /// Just before a new tenancy resets what the disk has been.
    pub fn keep_seat_past(&mut self, cx: &mut Context, seat: Seat) {
        let (disk, past) = (self.standing.disk, self.standing.past.clone());
        let log_of = disk.tenancy_of_log().or(past.log_of);
        let last_rejoined = past.last_rejoined.max(disk.last_rejoined.of(seat));
        self.set_seat_past(cx, SeatPast { log_of, last_rejoined, ..past });
    }

    pub fn drop_seat_past(&mut self, cx: &mut Context) {
        self.set_seat_past(cx, SeatPast::default());
    }

    /// The tenancy that this very disk took the seat from in that move.
    fn forerunner(&self, cx: &Context, succession: Succession) -> Option<Forerunner> {
        let forerunner = self.standing.past.forerunners.iter().find(|it| it.since == succession.after);
        forerunner.filter(|_| succession.heir.files == cx.run().files).copied()
    }

    fn own_earlier_log(&self, cx: &Context, seat: Seat, tenancy: Forerunner) -> Option<EarlierLog> {
        let (disk, past) = (self.standing.disk, &self.standing.past);
        if disk.shows_harm() || self.fragments.own_hole().exists() {
            return None;
        }
        let has_the_log = [disk.tenancy_of_log(), past.log_of].contains(&Some(tenancy.since))
            || tenancy.since == 0 && cx.settings.founder && !cx.log_had_a_hole;
        Some(EarlierLog {
            rest: if has_the_log { None } else { Some(self.forerunner(cx, tenancy.succession?)?) },
            log: self.group.log().after(self.group.applied()),
            last_rejoined: past.last_rejoined.max(disk.last_rejoined.of(seat)),
        })
    }

    fn last_tenancy(&self, cx: &Context, me: Seat) -> Option<Forerunner> {
        self.forerunner(cx, self.tenancy.tenant(me).succession?)
    }

    fn tenancy_to_ask(&self, cx: &Context, me: Seat) -> Option<Forerunner> {
        let next = match self.standing.inquest.stage {
            Stage::AtLastTenant => self.last_tenancy(cx, me),
            Stage::At(tenancy) => Some(tenancy),
            Stage::Complete | Stage::Failed => None,
        };
        next.filter(|_| self.wants_answers() && self.standing.has_inherited && self.is_harmed(cx))
    }

    pub(super) fn ask_earlier_tenant(&mut self, cx: &mut Context, me: Seat) {
        let Some(tenancy) = self.tenancy_to_ask(cx, me) else { return };
        let since = self.tenancy.since(me);
        if tenancy.node == cx.settings.node {
            let earlier = self.own_earlier_log(cx, me, tenancy).map(Box::new);
            self.on_earlier_log(cx, tenancy.node, since, tenancy, earlier);
        } else if !cx.destroyed.contains(&tenancy.node) {
            let question = Message::AskEarlierLog(since, tenancy, self.lives.all().to_vec());
            self.send(cx, tenancy.node, Lane::Order, &question);
        }
    }

    pub fn on_ask_earlier_log(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        since: u64,
        tenancy: Forerunner,
        lives: &[Life],
    ) {
        self.learn_lives(cx, lives);
        if let (None, Some(seat)) = (self.tenancy.seat, self.tenancy.seat_of(from)) {
            let earlier = self.own_earlier_log(cx, seat, tenancy).map(Box::new);
            self.send(cx, from, Lane::Order, &Message::EarlierLog(since, tenancy, self.with_epoch(earlier)));
        }
    }

    /// Like [promises](Self::on_promises), it counts only in the tenancy that asked for it.
    pub fn on_earlier_log(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        since: u64,
        tenancy: Forerunner,
        earlier: Option<Box<EarlierLog>>,
    ) {
        let was_asked = |me: &Seat| {
            self.tenancy.since(*me) == since
                && self.tenancy_to_ask(cx, *me) == Some(tenancy)
                && tenancy.node == from
        };
        let Some(me) = self.tenancy.seat.filter(was_asked) else { return };
        let Some(earlier) = earlier.filter(|it| it.log.is_sound() && it.log.hard.term < MAX_COUNT) else {
            return self.standing.inquest.stage = Stage::Failed;
        };
        if self.take_log(cx, me, &earlier.log) {
            let inquest = &mut self.standing.inquest;
            inquest.heard.push((tenancy.since, earlier.last_rejoined));
            inquest.rejoined.insert(earlier.last_rejoined);
            inquest.stage = earlier.rest.map_or(Stage::Complete, Stage::At);
        }
    }

    /// The peers forget an earlier tenant's lives once one of this heir's has rejoined.
    pub(super) fn note_rejoined_lives(&mut self) {
        if let Some(me) = self.tenancy.seat {
            let known = self.standing.answers.iter().map(|(_, it)| it.last_rejoined.of(me));
            self.standing.inquest.rejoined.extend(known);
        }
    }

    /// Whether its log has all that the seat has acknowledged, unless some tenant's disk is an old one that shows no sign of it.
    /// Any peer may know of such a sign.
    pub(super) fn has_all_of_earlier_tenants(&self, cx: &Context) -> bool {
        let Inquest { stage, heard, rejoined } = &self.standing.inquest;
        let is_outrun = |(since, own): &(u64, _)| rejoined.iter().any(|it| it.0 == *since && it > own);
        let is_own_disk = |me| self.last_tenancy(cx, me).is_some() && self.is_on_its_first_disk(me);
        *stage == Stage::Complete
            && self.standing.answers.len() == self.tenancy.others().len()
            && !heard.iter().any(is_outrun)
            && self.tenancy.seat.is_some_and(is_own_disk)
    }
}
