//! Fetching one object from a peer: the only way in which state, as opposed to changes, moves.
//!
//! The asker says how far it has come, and gets only what it lacks: nothing, the peer's unagreed edits,
//! or, if the peer is turns ahead, the whole object with the outcomes in between.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_lattice::{Key, Malformed, Object, Origin, Point, Seen};
use trellis_mesh::{Lane, NodeId};

use crate::disk::job::{Job, Work};
use crate::disk::record::Record;
use crate::message::Message;
use crate::object::edit_ids::EditId;
use crate::object::history::Kept;
use crate::object::slot::Head;
use crate::object::visit::Visit;
use crate::{Frontier, Seat, Seats};

/// However many requests wait on an object, it is fetched at most this often.
const PACE: Duration = Duration::from_millis(20);
const ASK_AGAIN: Duration = Duration::from_millis(250);
/// How long the pages of a long history are remembered while the next is on its way.
const PAGING: Duration = Duration::from_secs(3);
/// An answer of this size would hold up claims on their lane.
const LARGE: usize = 128 << 10;
/// Edit ids sent outside a catch-up, which will bring the rest.
const IDS_IN_HASTE: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub asker: Origin,
    pub sent: Duration,
    pub bulk: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub key: Key,
    pub echo: Echo,
    pub frontier: Frontier,
    /// The asker has the outcomes up to here.
    pub position: u64,
    /// For the answer, unless it is large.
    pub lane: Lane,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetched {
    pub key: Key,
    pub echo: Echo,
    pub server: Origin,
    /// With a whole object, this also covers what the object has retired.
    pub seen: Seen,
    pub index: u64,
    pub horizon: u64,
    pub ids: Vec<EditId>,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Nothing,
    Delta(Bytes),
    /// `outcomes` are those after position `after`.
    Whole {
        head: Head,
        object: Bytes,
        after: u64,
        outcomes: Vec<Kept>,
    },
    /// The first of more outcomes than fit. Store them, and ask again.
    Outcomes(Vec<Kept>),
}

/// Who has been asked for one object. Times are those at which the question was sent.
#[derive(Default)]
pub struct Fetching {
    asked: [Option<Duration>; Seat::MOST],
    answered: [Option<Duration>; Seat::MOST],
    /// The life that gave the last answer, if it spoke for its whole disk.
    pub whole_lives: [Option<Origin>; Seat::MOST],
    wanted: Seats,
    /// An ordered operation or a session waits for one of those.
    is_urgent: bool,
    last_sent: Option<Duration>,
    /// Outcomes up to this position were stored ahead of the object, at this time.
    staged: Option<(u64, Duration)>,
}

impl Fetching {
    pub fn is_about_to_ask(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn is_idle(&self, now: Duration) -> bool {
        self.wanted.is_empty() && self.staged.is_none_or(|(_, at)| now > at + PAGING)
    }
}

impl<O: Object> Visit<'_, O> {
    /// Sees to it that these seats are asked for the object at `since` or later, and says which seats
    /// have answered such a question. All that they had at `since` is then merged here.
    pub fn hear_from(&mut self, seats: Seats, since: Duration) -> Seats {
        self.hear_by(Lane::Order, seats, since)
    }

    /// The same, for what could wait for a catch-up. It keeps out of the claims' lane, and off a full link.
    pub fn hear_at_leisure(&mut self, seats: Seats, since: Duration) -> Seats {
        let clear = seats.iter().filter(|seat| !self.cx.is_jammed(self.replica.tenancy.node(*seat)));
        self.hear_by(Lane::Bulk, clear.collect(), since)
    }

    fn hear_by(&mut self, lane: Lane, seats: Seats, since: Duration) -> Seats {
        let takes = self.replica.round_trip(self.cx, seats) + self.replica.queueing(self.cx, seats, lane);
        let (now, again, all) = (self.cx.now(), ASK_AGAIN + 2 * takes, self.replica.tenancy.others());
        let fetching = &mut self.slot.busy().fetching;
        let heard: Seats = all.iter().filter(|seat| fetching.answered[seat.index()] >= Some(since)).collect();
        let pending =
            |seat: &Seat| fetching.asked[seat.index()].is_some_and(|at| at >= since && now < at + again);
        let unasked: Seats = seats.minus(heard).iter().filter(|seat| !pending(seat)).collect();
        fetching.wanted = fetching.wanted.or(unasked);
        fetching.is_urgent |= lane == Lane::Order && !unasked.is_empty();
        heard
    }

    pub fn send_fetches(&mut self) {
        let now = self.cx.now();
        let fetching = &mut self.slot.busy().fetching;
        if fetching.wanted.is_empty() || fetching.last_sent.is_some_and(|at| now < at + PACE) {
            return;
        }
        let seats = std::mem::take(&mut fetching.wanted);
        let lane = if std::mem::take(&mut fetching.is_urgent) { Lane::Order } else { Lane::Bulk };
        fetching.last_sent = Some(now);
        for seat in seats.iter() {
            fetching.asked[seat.index()] = Some(now);
        }
        self.cx.counters.fetches += 1;
        let tenancy = &self.replica.tenancy;
        let nodes = seats.iter().map(|seat| tenancy.node(seat)).chain(tenancy.predecessors());
        let fetch = self.fetch(false, lane);
        self.replica.send_all(self.cx, nodes, lane, &fetch);
    }

    pub fn fetch(&self, bulk: bool, lane: Lane) -> Message<'static> {
        let staged =
            self.slot.busy.as_ref().and_then(|busy| busy.fetching.staged).map_or(0, |(through, _)| through);
        Message::Fetch(Fetch {
            key: self.slot.key.clone(),
            echo: Echo { asker: self.replica.origin, sent: self.cx.now(), bulk },
            frontier: self.slot.frontier(Point::Merged),
            position: self.slot.head.position.max(staged),
            lane,
        })
    }

    /// `stored` holds the outcomes that the store has after the asker's position, up to `through`.
    pub fn serve(&mut self, to: NodeId, fetch: Box<Fetch>, stored: Vec<Kept>, through: u64) {
        let (slot, page) = (&*self.slot, self.cx.settings.limits.fetched_outcomes);
        let body = if slot.head.turn <= fetch.frontier.turn {
            if fetch.frontier.seen.covers(slot.seen()) {
                Body::Nothing
            } else {
                Body::Delta(self.cx.bytes(|out| slot.object.unagreed(out)))
            }
        } else if stored.len() >= page {
            Body::Outcomes(stored)
        } else if slot.history.needs_store_beyond(fetch.position.max(through), self.cx.expiry.horizon()) {
            let work = Work::History { to, fetch, through: slot.history.stored_through, most: page };
            return self.cx.outbox.run(Job { shard: self.replica.id, work });
        } else {
            let mut outcomes = stored;
            let known = outcomes.last().map_or(fetch.position, |kept| kept.outcome.position);
            outcomes.extend(
                slot.history
                    .recent
                    .iter()
                    .filter(|kept| kept.outcome.position > known)
                    .take(page + 1)
                    .cloned(),
            );
            if outcomes.len() > page {
                outcomes.truncate(page);
                Body::Outcomes(outcomes)
            } else {
                let object = self.cx.bytes(|out| slot.object.encode(out));
                Body::Whole { head: slot.head.clone(), object, after: fetch.position, outcomes }
            }
        };
        let large = match &body {
            Body::Nothing => false,
            Body::Delta(delta) => delta.len() > LARGE,
            Body::Whole { object, outcomes, .. } => object.len() + outcomes.len() * 64 > LARGE,
            Body::Outcomes(_) => true,
        };
        let mut seen = if matches!(body, Body::Whole { .. }) { self.retired() } else { Seen::default() };
        seen.join(slot.seen());
        let fetched = Fetched {
            key: fetch.key,
            echo: fetch.echo,
            server: self.replica.origin,
            seen,
            index: slot.head.index,
            horizon: self.cx.expiry.horizon(),
            ids: slot.ids.newest(self.cx, if fetch.echo.bulk { usize::MAX } else { IDS_IN_HASTE }, u32::MAX),
            body,
        };
        let lane = if large { Lane::Bulk } else { fetch.lane };
        let salvaging = self.awaits_salvage();
        self.replica.send(self.cx, to, lane, &Message::Fetched { fetched: Box::new(fetched), salvaging });
    }

    pub fn on_fetched(&mut self, from: NodeId, mut fetched: Box<Fetched>, salvaging: bool) {
        let (echo, server) = (fetched.echo, fetched.server);
        if let Body::Outcomes(outcomes) = &mut fetched.body {
            self.cx.counters.history_pages += 1;
            let work =
                Work::Stage { key: fetched.key, from, bulk: echo.bulk, outcomes: std::mem::take(outcomes) };
            return self.cx.outbox.run(Job { shard: self.replica.id, work });
        }
        if matches!(&fetched.body, Body::Whole { outcomes, .. } if !echo.bulk && self.expects_step_among(outcomes))
        {
            if let Some(seat) = self.replica.tenancy.seat_of(from) {
                self.slot.busy().fetching.asked[seat.index()] = None;
            }
            return;
        }
        let Ok(changed) = self.merge_fetched(&fetched) else { return };
        if let Some(seat) = self.replica.tenancy.seat_of(from).filter(|_| self.slot.busy.is_some()) {
            let fetching = &mut self.slot.busy().fetching;
            if fetching.answered[seat.index()] < Some(echo.sent) {
                fetching.answered[seat.index()] = Some(echo.sent);
                fetching.whole_lives[seat.index()] = (!salvaging).then_some(server);
            }
            self.note_for_fold(seat, echo.sent, &fetched.seen);
        }
        if changed {
            self.replica.write(self.cx, &Record::Fetched(fetched));
        }
        if echo.bulk {
            self.pulled(from, server, echo.sent);
        }
    }

    pub fn on_staged(&mut self, from: NodeId, through: u64, bulk: bool) {
        let now = self.cx.now();
        let staged = &mut self.slot.busy().fetching.staged;
        if staged.is_none_or(|(known, _)| known < through) {
            *staged = Some((through, now));
            if let Some(pull) = self.replica.pull.as_mut().filter(|_| bulk) {
                pull.note_progress(now);
            }
            let fetch = self.fetch(bulk, if bulk { Lane::Bulk } else { Lane::Order });
            self.replica.send(self.cx, from, Lane::Order, &fetch);
        }
    }

    /// Joins a peer's answer, and says whether it held anything new.
    pub fn merge_fetched(&mut self, fetched: &Fetched) -> Result<bool, Malformed> {
        let before = self.slot.frontier(Point::Merged);
        match &fetched.body {
            Body::Nothing | Body::Outcomes(_) => {}
            Body::Delta(delta) => self.slot.object.merge(delta, &self.retired())?,
            Body::Whole { head, object, after, outcomes } => {
                let mut theirs = O::decode(&self.slot.key, object)?;
                // `agreed` passes through the same states everywhere, so the later one simply wins.
                if head.turn > self.slot.head.turn {
                    theirs.merge(&self.cx.bytes(|out| self.slot.object.unagreed(out)), &fetched.seen)?;
                    self.adopt(head, theirs, *after, outcomes, fetched.horizon);
                    if self.slot.has_retired() {
                        self.slot.remember(self.replica, &fetched.seen);
                    }
                } else {
                    self.slot.object.merge(&self.cx.bytes(|out| theirs.unagreed(out)), &self.retired())?;
                }
            }
        }
        if !before.seen.covers(self.slot.seen()) {
            self.note_strays();
            self.consider_tidying();
        }
        self.slot.changed |=
            fetched.index > self.slot.head.index || !before.covers(&self.slot.frontier(Point::Merged));
        self.slot.head.index = self.slot.head.index.max(fetched.index);
        Ok(self.slot.ids.note_all(self.cx, &fetched.ids) | self.slot.changed)
    }

    fn adopt(&mut self, head: &Head, object: O, after: u64, outcomes: &[Kept], horizon: u64) {
        self.cx.counters.objects_adopted += 1;
        let slot = &mut *self.slot;
        if after > slot.head.position {
            slot.history.note_stored(after.min(head.position), head.newest_id);
        }
        slot.history
            .recent
            .extend(outcomes.iter().filter(|kept| kept.outcome.position > slot.head.position).cloned());
        slot.head.adopt(head, horizon, self.cx.expiry.horizon());
        (slot.object, slot.heard_after) = (object, head.turn);
        self.note_piles();
        self.note_crowd();
    }
}
