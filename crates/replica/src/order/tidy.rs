//! Keeping claims and objects small.
//!
//! *Settling* agrees on edits as they are, so that no claim has many to carry. It needs only a majority.
//!
//! *Collecting* forgets spent edits and folds piles of them, behind a point that [every replica has
//! passed](super::stability). It rides on whatever entry is made anyway. Only an object with much garbage gets
//! entries of its own.
//!
//! *Retiring* takes the origins of ended lives out of an object's version vector. It waits until [every replica has
//! agreed on their edits](super::retiring), so that tokens can do without them. It is safe even if such a life goes on.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use smallvec::SmallVec;
use trellis_lattice::{Cut, Dot, Garbage, Key, Object, Origin, Point, Seen};
use trellis_mesh::Health;

use super::retiring::Retiring;
use super::stability::{Mark, Survey};
use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::{Replica, node_of};
use crate::spread::progress::Progress;
use crate::{Seat, Seats, remove_rare};

/// Objects beyond this many wait for their next edit or ordered operation.
const MAX_LISTED: usize = 1024;
const RETIREMENTS_A_TICK: usize = 16;
const COLLECTIONS_A_TICK: usize = 64;
/// Sweeps begin at most this many times in the life of an edit's id.
const SWEEPS_PER_LIFE: u32 = 32;
/// The newest edits of an item that are never folded, so that a recent token can tell them apart.
const UNFOLDED_EDITS: u32 = 32;
const MILLIS_A_DAY: u64 = 24 * 60 * 60 * 1000;

/// The objects with much garbage. The leader looks at each of them after the cut has moved.
#[derive(Default)]
pub struct Untidy {
    keys: BTreeSet<Key>,
    /// How far the sweep under way has come.
    sweep: Option<Bound<Key>>,
    wants_sweep: bool,
    next_sweep: Duration,
}

impl Untidy {
    pub fn keys(&self) -> impl ExactSizeIterator<Item = &Key> {
        self.keys.iter()
    }

    pub fn insert(&mut self, key: &Key) {
        if self.keys.len() < MAX_LISTED && !self.keys.contains(key) {
            self.keys.insert(key.clone());
            self.wants_sweep = true;
        }
    }

    /// The next objects to look at.
    fn sweep(&mut self, now: Duration, every: Duration) -> Vec<Key> {
        if self.sweep.is_none() && now >= self.next_sweep && std::mem::take(&mut self.wants_sweep) {
            (self.sweep, self.next_sweep) = (Some(Bound::Unbounded), now + every);
        }
        let Some(from) = self.sweep.take() else { return Vec::new() };
        let keys: Vec<_> =
            self.keys.range((from, Bound::Unbounded)).take(COLLECTIONS_A_TICK).cloned().collect();
        self.sweep = keys.get(COLLECTIONS_A_TICK - 1).cloned().map(Bound::Excluded);
        keys
    }
}

impl Replica {
    /// How many objects could be tidied now. A follower keeps its lists only in case it comes to lead.
    pub fn tidying(&self) -> usize {
        self.group.leading_term().map_or(0, |_| self.crowded.len() + usize::from(self.untidy.sweep.is_some()))
    }

    /// Whether it leads, and will soon have objects to collect.
    pub fn awaits_cut(&self) -> bool {
        !self.untidy.keys.is_empty() && self.stability.is_ageing() && self.group.leading_term().is_some()
    }

    pub fn tick_tidying(&mut self, cx: &Context) {
        // A follower's wish for a sweep stays until it leads.
        self.untidy.wants_sweep |= self.advance_stability(cx) || !self.takes_bids();
        if !self.takes_bids() {
            self.untidy.sweep = None;
            return;
        }
        let due = self.untidy.sweep(cx.now(), cx.settings.limits.edit_id_life / SWEEPS_PER_LIFE);
        if self.stability.cut(self.lives.digest()).is_some() {
            self.tasks.extend(due.into_iter().map(|key| (key, Task::Collect)));
        }

        // A witness that is behind a retirement would report the retired dots as news, and slow down every claim.
        let is_behind = |seat| self.will_miss_commit(seat) && self.lag(seat).is_some();
        let seats = self.tenancy.seats();
        let all_follow = self.voters(cx, Health::Well) == seats && !seats.iter().any(is_behind);
        if all_follow && !self.is_moving() {
            self.tasks
                .extend(self.crowded.iter().take(RETIREMENTS_A_TICK).map(|key| (key.clone(), Task::Retire)));
        }
    }

    /// Whether its progress names every edit that it holds or has acknowledged.
    pub fn is_accounted_for(&self) -> bool {
        self.strays.len() == 0 && !self.checkpoints.is_salvaging() && self.checkpoints.replaying == 0
    }

    pub fn own_mark(&self) -> Mark {
        Mark { seen: self.streams.have(), index: self.copied() }
    }

    /// The seat's latest report, if it is in reach, and the report is of its present life and its whole disk.
    fn report_of(&self, cx: &Context, seat: Seat) -> Option<&Progress> {
        let node = self.tenancy.node(seat);
        let theirs = &self.sources.get(node).filter(|_| cx.reaches(node))?.progress;
        let is_whole = !theirs.refilling && !theirs.damaged;
        let counts = theirs.seated && theirs.rejoined && is_whole && theirs.lives == self.lives.digest();
        counts.then_some(theirs)
    }

    /// The seats for which edits are being remembered.
    pub fn absent_seats(&self, cx: &Context) -> Seats {
        let silent = self.tenancy.others().iter().filter(|seat| self.report_of(cx, *seat).is_none());
        silent.collect::<Seats>().or(self.undrained())
    }

    fn advance_stability(&mut self, cx: &Context) -> bool {
        // One with edits that it does not name is there, but has passed nothing.
        let mark = |it: &Progress| match it.accounted_for {
            true => Mark { seen: it.have.clone(), index: it.copied },
            false => Mark::default(),
        };
        let reports = self.tenancy.others().iter().filter_map(|seat| self.report_of(cx, seat));
        let reports: SmallVec<[Mark; 4]> = reports.map(mark).collect();
        let is_whole = !self.is_refilling() && !self.damage.withholds_progress(self.id);
        let can_judge = self.has_majority(cx) && is_whole && !self.checkpoints.is_salvaging();
        let survey = Survey {
            now: cx.steady_uptime,
            lives: self.lives.digest(),
            own: self.own_mark(),
            reports: &reports,
            absent: if can_judge { self.absent_seats(cx) } else { self.tenancy.seats() },
        };
        let max_bytes = if can_judge { cx.settings.limits.remembered_bytes } else { u64::MAX };
        self.stability.advance(survey, max_bytes)
    }
}

impl<O: Object> Visit<'_, O> {
    /// Called whenever `merged` has grown.
    pub fn consider_tidying(&mut self) {
        if self.slot.object.unagreed_edits() > self.cx.settings.limits.unagreed_edits
            && let Some(desk) = self.desk()
        {
            desk.wants_entry = true;
        }
        self.note_untidiness();
    }

    /// Called whenever the object has changed.
    pub fn note_untidiness(&mut self) {
        match self.slot.object.garbage() {
            Garbage::Much => self.replica.untidy.insert(&self.slot.key),
            Garbage::Little | Garbage::Some => {}
            Garbage::None => remove_rare(&mut self.replica.untidy.keys, &self.slot.key),
        }
        if self.crowd_among(self.slot.seen()).is_none() {
            remove_rare(&mut self.replica.crowded, &self.slot.key);
        } else if self.replica.crowded.len() < MAX_LISTED {
            self.replica.crowded.insert(self.slot.key.clone());
        }
    }

    /// What an entry made here, with this replica's delta, may collect.
    pub fn cut(&mut self) -> Option<Cut> {
        let is_worthwhile = match self.slot.object.garbage() {
            Garbage::None => false,
            Garbage::Little => {
                self.cx.settings.limits.collects_little || self.replica.untidy.keys.contains(&self.slot.key)
            }
            Garbage::Some | Garbage::Much => true,
        };
        if !is_worthwhile || self.replica.damage.is_provisional(&self.slot.key) {
            return None;
        }
        let (aged, passed_index) = self.replica.stability.cut(self.replica.lives.digest())?;
        let (slot, mut seen) = (&mut *self.slot, aged.seen.clone());
        if slot.head.index <= aged.index && slot.head.indexed_turn == slot.head.turn {
            // Edits whose origin died before its stream had brought them are in no replica's progress.
            seen.join(slot.object.seen(Point::Agreed));
        }
        let (earliest, wall) = (self.cx.expiry.horizon(), self.cx.clock.wall_micros / 1000);
        let day = |millis: u64| u32::try_from(millis / MILLIS_A_DAY).unwrap_or(u32::MAX);
        let stable = Cut {
            seen,
            turn: slot.turn_passed_at(passed_index),
            ended: Seen::default(),
            unfolded: self.replica.stability.allows_folding().then_some(UNFOLDED_EDITS),
            days: (day(earliest), day(earliest.max(wall))),
        };
        // A dot that the shard has long had, and the object does not name, was retired.
        let is_ended = |dot: Dot| aged.seen.has(dot) || self.cx.destroyed.contains(&node_of(dot.origin));
        slot.object.cut(&stable, is_ended)
    }

    pub fn start_collecting(&mut self) {
        self.note_untidiness();
        if self.cut().is_some()
            && let Some(desk) = self.desk()
        {
            desk.wants_entry = true;
        }
    }

    /// The dots of lives that have ended, if they are enough to be worth an entry.
    fn crowd_among(&self, seen: &Seen) -> Option<Seen> {
        let most = self.cx.settings.limits.dead_origins;
        let is_dead =
            |dot: &Dot| dot.is_edit() && self.replica.lives.all().iter().all(|it| it.origin != dot.origin);
        let is_crowded = seen.iter().len() > most && seen.iter().filter(is_dead).count() > most;
        (is_crowded || self.slot.has_retired() && self.slot.object.idle_origins() > most)
            .then(|| seen.iter().filter(is_dead).collect())
    }

    pub fn start_retiring(&mut self) {
        self.note_untidiness();
        let agreed = self.slot.object.seen(Point::Agreed).clone();
        let retiring = Retiring::new(self.cx.now(), self.slot.head.turn, agreed);
        if let Some(desk) = self.desk() {
            desk.before_retiring.get_or_insert(retiring);
        }
    }

    pub fn note_for_retiring(&mut self, seat: Seat, asked: Duration, turn: u64, seen: &Seen) {
        if let Some(retiring) = self.slot.busy().desk.as_mut().and_then(|desk| desk.before_retiring.as_mut())
        {
            retiring.note_answer(self.cx.now(), seat, asked, turn, seen);
        }
    }

    /// What can be retired, with the dot of that retirement, once all have answered and a turn is `free`.
    pub fn advance_retiring(&mut self, retiring: &mut Option<Retiring>, free: bool) -> Option<Seen> {
        retiring.take_if(|retiring| retiring.is_overdue(self.cx.now()));
        let others = self.replica.tenancy.others();
        let (awaited, since) = retiring.as_ref()?.awaited(others);
        if retiring.as_ref()?.may_ask(self.cx.now()) {
            self.hear_from(awaited, since);
        }
        let stable = retiring.as_ref()?.agreed_by_all(others).filter(|_| free)?.clone();
        *retiring = None;
        let mut settled = self.slot.seen().clone();
        settled.retain(|dot| stable.has(dot) && self.slot.object.seen(Point::Agreed).has(dot));
        let Some(mut dots) = self.crowd_among(&settled) else {
            // They must be agreed first.
            return Some(Seen::default());
        };
        self.cx.counters.retired_origins += dots.iter().len() as u64;
        dots.add(Dot { origin: Origin::RETIRED, number: self.slot.seen().retirements() + 1 });
        Some(dots)
    }
}
