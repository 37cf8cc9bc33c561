//! Rejoining after a start, on the assumption that the disk has forgotten things.
//!
//! Whatever an earlier life helped to decide is also known to enough of the others that any three of the
//! four include one who knows. From three answers the new life takes: the highest term, in which it never
//! votes; and a bar, below which it votes for no log. Only then does it
//! count. This allows for one forgetful disk in a shard at a time.
//!
//! A disk that has never been part of the shard says so, and its answer counts only if all have answered.
//! That is how a cluster is founded, and why empty disks cannot found a second one behind a cut.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_mesh::{Lane, NodeId};

use super::lives::Life;
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::message::Message;
use crate::order::raft_log::LogEnd;
use crate::replica::Replica;
use crate::spread::progress::Progress;
use crate::{Seat, Seats};

const ASK_AGAIN: Duration = Duration::from_millis(150);

#[derive(Debug, Serialize, Deserialize)]
pub struct Rejoined {
    lives: Vec<Life>,
    founded: bool,
    term: u64,
    log: LogEnd,
    progress: Progress,
}

#[derive(Default)]
pub struct Standing {
    /// The seats known to have rejoined in their present lives, this one's included.
    pub rejoined: Seats,
    /// This disk has been a full member of the shard. Survives restarts.
    pub founded: bool,
    /// It has all that its peers had when it rejoined, so reads need not ask them.
    pub verified: bool,
    announced: bool,
    next_ask: Duration,
    answers: Vec<(Seat, Rejoined)>,
    /// Until its own log has come this far, it may have acknowledged entries that it lacks.
    bar: Option<LogEnd>,
    /// What each peer had, and this replica is yet to.
    targets: Vec<(Seat, Progress)>,
}

impl Standing {
    pub fn anew(&mut self) {
        *self = Self { founded: self.founded, ..Self::default() };
    }

    /// Whether a candidate with this log may have the vote.
    pub fn allows(&self, log: LogEnd) -> bool {
        self.bar.is_none_or(|bar| log >= bar)
    }

    pub fn forget(&mut self, seat: Seat) {
        self.rejoined = self.rejoined.without(seat);
        self.answers.retain(|(from, _)| *from != seat);
        self.targets.retain(|(from, _)| *from != seat);
    }
}

impl Replica {
    pub fn is_rejoined(&self) -> bool {
        self.tenancy.seat.is_some_and(|seat| self.standing.rejoined.has(seat))
    }

    pub fn is_settled(&self) -> bool {
        self.is_rejoined()
            && self.standing.bar.is_none()
            && self.standing.verified
            && !self.checkpoints.is_salvaging()
    }

    pub fn tick_rejoin(&mut self, cx: &mut Context, arrived: Seats) {
        let Some(me) = self.tenancy.seat.filter(|_| !self.is_settled()) else { return };
        if !self.standing.announced {
            if self.awaits_predecessor(cx) || !cx.can_write() {
                return;
            }
            let (last, since) = (self.lives.of(me), self.tenancy.since(me));
            let count = if last.since == since { last.count + 1 } else { 1 };
            self.lives.set(me, Life { since, count, origin: self.origin });
            self.write(cx, &Record::Lives(self.lives.all().to_vec()));
            self.standing.announced = true;
            self.weigh_answers(cx);
        }
        if self.is_rejoined() {
            self.settle(cx);
        }
        let wants_answers = !self.is_rejoined() || self.standing.bar.is_some();
        if wants_answers && (cx.now() >= self.standing.next_ask || !arrived.is_empty()) {
            let founded = self.standing.answers.iter().filter(|(_, answer)| answer.founded);
            let silent = self.tenancy.others().minus(founded.map(|(seat, _)| *seat).collect());
            self.standing.next_ask = cx.now() + ASK_AGAIN + self.round_trip(cx, silent);
            self.tell(cx, silent, &Message::Rejoin(self.lives.all().to_vec()));
        }
    }

    pub fn on_rejoin(&mut self, cx: &mut Context, from: NodeId, lives: &[Life]) {
        self.learn_lives(cx, lives);
        if self.tenancy.seat.is_none() || !self.standing.announced {
            return;
        }
        let raft = self.group.raft();
        let answer = Rejoined {
            lives: self.lives.all().to_vec(),
            founded: self.standing.founded,
            term: raft.term,
            log: LogEnd { term: raft.raft_log.last_term(), index: raft.raft_log.last_index() },
            progress: self.progress(),
        };
        self.send(cx, from, Lane::Order, &Message::Rejoined(Box::new(answer)));
    }

    pub fn on_rejoined(&mut self, cx: &mut Context, from: NodeId, answer: Rejoined) {
        self.learn_lives(cx, &answer.lives);
        let (Some(me), Some(seat)) = (self.tenancy.seat, self.tenancy.seat_of(from)) else { return };
        let knows = |seat: Seat| answer.lives.get(seat.index()) == Some(&self.lives.of(seat));
        if !self.standing.announced || !knows(me) || !knows(seat) || self.lives.of(seat).node() != Some(from)
        {
            return;
        }
        if answer.progress.rejoined {
            self.standing.rejoined = self.standing.rejoined.with(seat);
        }
        self.note_source(cx, from, answer.progress.clone());
        let standing = &mut self.standing;
        if !standing.verified && standing.targets.iter().all(|(other, _)| *other != seat) {
            standing.targets.push((seat, answer.progress.clone()));
        }
        standing.answers.retain(|(other, earlier)| *other != seat || earlier.founded);
        if standing.answers.iter().all(|(other, _)| *other != seat) {
            standing.answers.push((seat, answer));
            self.weigh_answers(cx);
        }
    }

    fn weigh_answers(&mut self, cx: &mut Context) {
        let seats = self.tenancy.seats().len();
        let enough = seats - self.majority() + 1;
        let answers = &self.standing.answers;
        let mut logs: Vec<LogEnd> =
            answers.iter().filter(|(_, it)| it.founded).map(|(_, it)| it.log).collect();
        logs.sort_unstable();
        // Any three will do, so the lowest three: or else the death of the best log would bar every vote.
        let everyone = || {
            (answers.len() == seats - 1)
                .then(|| answers.iter().map(|(_, it)| it.log).max().unwrap_or_default())
        };
        let Some(bar) = logs.get(enough - 1).copied().or_else(everyone) else { return };
        if !self.is_rejoined() {
            self.standing.bar = Some(bar);
            self.rejoin(cx);
        } else if let Some(earlier) = &mut self.standing.bar {
            *earlier = bar.min(*earlier);
        }
    }

    fn rejoin(&mut self, cx: &mut Context) {
        let me = self.tenancy.seat.expect("only a seat rejoins");
        let term =
            self.standing.answers.iter().map(|(_, answer)| answer.term).fold(self.group.term(), u64::max);
        let raft = self.group.raft_mut();
        raft.become_follower(term, raft::INVALID_ID);
        if term > 0 && raft.vote == raft::INVALID_ID {
            raft.vote = raft.id;
        }
        self.standing.rejoined = self.standing.rejoined.with(me);
        self.settle(cx);
        self.tick_progress(cx, self.tenancy.others());
    }

    /// An operator's word that the disk has forgotten nothing stands in for the peers' answers.
    pub fn vouch(&mut self, cx: &mut Context) {
        if self.standing.announced && self.tenancy.seat.is_some() {
            self.standing.bar = None;
            if !self.is_rejoined() {
                self.rejoin(cx);
            }
        }
    }

    fn settle(&mut self, cx: &mut Context) {
        let (end, have, copied) = (self.group.log().end(), self.streams.have(), self.copied());
        self.standing.bar.take_if(|bar| end >= *bar);
        if self.standing.bar.is_none() && !std::mem::replace(&mut self.standing.founded, true) {
            self.write(cx, &Record::Founded);
        }
        let in_reach = self.peers_in_reach(cx);
        let Standing { targets, verified, .. } = &mut self.standing;
        let met = |target: &Progress| have.covers(&target.have) && copied >= target.copied;
        let alone = in_reach.is_empty() && !self.tenancy.others().is_empty();
        *verified |= !alone && targets.iter().all(|(seat, target)| met(target) || !in_reach.has(*seat));
    }
}
