//! Ids from a history that an operator has given up.
//!
//! An earlier id that has no outcome may have run, and must not run again. A loss may leave no trace in an object, or no object
//! at all. So from format 5 on the shard keeps the times of its latest acceptances, in the record of [`losses`](super::losses).
//!
//! A fast device's id may be dated after the loss, and its repeat looks just like a right device's new id. So format 6 bars ids
//! for as long after a loss as it lets them be ahead, which is a minute. Earlier formats let them be ahead for too long to do that.
//!
//! The clocks may have fallen back since an id ran. So format 6 also bars the times that they are known to have
//! [shown](crate::host::clock_history), and leaves open only those that they skipped.

use std::ops::Range;
use std::time::Duration;

use trellis_format::{FORMAT_5, FORMAT_6};
use trellis_lattice::{Object, register};

use super::epochs::begins_an_epoch;
use super::lineage::lineage_of;
use super::losses::Horizon;
use crate::host::context::Context;
use crate::host::settings::MAX_ID_LEAD;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::{IdTimes, RequestId};

/// A new id from a right clock is within this of the present.
const PUNCTUAL_MILLIS: u64 = 10_000;
const FORMAT_5_ID_LEAD: Duration = Duration::from_secs(90 * 60);
/// While the clocks are in doubt.
const FORMAT_5_DOUBTFUL_ID_LEAD: Duration = Duration::from_secs(24 * 3600);

/// How far ahead of the clocks the id of a new operation may be.
pub fn allowed_lead(cx: &Context) -> Duration {
    let lead = cx.settings.limits.max_id_lead;
    match cx.expiry.is_trusted() {
        _ if cx.format() >= FORMAT_6 => lead,
        true => lead.max(FORMAT_5_ID_LEAD),
        false => lead.max(FORMAT_5_DOUBTFUL_ID_LEAD),
    }
}

/// How far beyond a loss ids are barred. The simulator lifts the limit on their lead where most clocks are weeks behind.
fn barred_lead_millis(cx: &Context) -> u64 {
    let lead = if cx.format() >= FORMAT_6 { allowed_lead(cx).min(MAX_ID_LEAD) } else { Duration::ZERO };
    lead.as_millis() as u64
}

pub(super) fn present_millis(cx: &Context) -> u64 {
    cx.expiry.stamp(&cx.clock) / 1000
}

impl Replica {
    /// The times of the ids that may have run before a loss at this Unix millisecond, as far as the clocks' history tells.
    fn shown_before_loss(&self, cx: &Context, millis: u64) -> IdTimes {
        let (shown, lead) = (cx.clock_history.shown(), barred_lead_millis(cx));
        let widen = |it: Range<u64>| it.start.saturating_sub(lead)..it.end.saturating_add(lead);
        let mut times: IdTimes = shown.all.before(millis).intervals().map(widen).collect();
        for undone in shown.undone.intervals() {
            let (is_witnessed, near) = (self.clock_notes.witnessed.covers(&undone), widen(undone));
            if is_witnessed {
                shown
                    .used
                    .intervals()
                    .for_each(|it| times.add(it.start.max(near.start)..it.end.min(near.end)));
            } else {
                times.add(near);
            }
        }
        times
    }

    /// A Unix millisecond by which all that is being given up had been lost.
    pub(super) fn lost_by_millis(&self, cx: &Context) -> u64 {
        let lost_ago = cx.since(self.damage.lost_by().unwrap_or(cx.now()));
        present_millis(cx).saturating_sub(lost_ago.as_millis() as u64)
    }

    /// The replica goes on without Raft entries that may have been committed.
    pub(super) fn note_entries_given_up(&mut self, cx: &mut Context) {
        self.note_turns_given_up(cx, self.accepted_millis(cx));
    }

    /// Any of the shard's objects may have lost turns from before this Unix millisecond.
    pub(super) fn note_turns_given_up(&mut self, cx: &mut Context, millis: u64) {
        self.note_given_up(cx, Horizon::Ids, millis + barred_lead_millis(cx));
        if cx.format() >= FORMAT_6 && self.is_open() {
            if self.losses.bar(&self.shown_before_loss(cx, millis)) {
                self.spread_given_up(cx);
            }
            self.note_epoch(cx, millis);
        }
    }

    /// Says whether that epoch of the shard is news.
    pub(super) fn enter_epoch(&mut self, cx: &Context, epoch: u64) -> bool {
        let is_news = epoch > self.losses.epoch();
        if is_news {
            let lead = cx.settings.limits.max_id_lead.min(MAX_ID_LEAD).as_millis() as u64;
            self.losses.raise_horizon(Horizon::Ids, epoch.saturating_add(lead));
            self.losses.raise_horizon(Horizon::Epoch, epoch);
        }
        is_news
    }

    pub(super) fn note_given_up(&mut self, cx: &mut Context, horizon: Horizon, millis: u64) {
        if cx.format() >= FORMAT_5 && self.is_open() && millis > self.losses.horizon(horizon) {
            self.losses.raise_horizon(horizon, millis);
            self.spread_given_up(cx);
        }
    }

    pub(super) fn spread_given_up(&mut self, cx: &mut Context) {
        self.checkpoints.repaired_by = self.want_checkpoint(cx);
        self.sources.speak_soon();
    }
}

impl<O: Object> Visit<'_, O> {
    /// Only nodes write the cluster's map, each time under a new id of the present. And it must note a loss at once.
    fn may_have_ids_from_ahead(&self) -> bool {
        self.slot.key.kind() != Some(register::KIND)
    }

    /// For an object that gives up turns now. An id from these times may have run in those.
    pub(super) fn lost_ids(&self) -> IdTimes {
        let lost_by = self.replica.lost_by_millis(self.cx);
        if !self.may_have_ids_from_ahead() {
            return IdTimes::of(0..lost_by);
        }
        let mut times = IdTimes::of(0..lost_by + barred_lead_millis(self.cx));
        if self.cx.format() >= FORMAT_6 {
            times.join(&self.replica.shown_before_loss(self.cx, lost_by));
        }
        times
    }

    /// If all clocks were ahead at the loss, right ids from before its time are still to come. Those that the clocks skipped may run.
    pub(super) fn is_from_before_loss(&self, id: RequestId) -> bool {
        let (horizon, now) = (self.replica.losses.horizon(Horizon::Ids), present_millis(self.cx));
        // A peer may have begun to write format 6 before this node.
        let has_epoch = self.replica.losses.horizon(Horizon::Epoch) > 0;
        let lead = if has_epoch { MAX_ID_LEAD.as_millis() as u64 } else { barred_lead_millis(self.cx) };
        let is_loss_to_come = horizon > now + lead + PUNCTUAL_MILLIS;
        let is_new = is_loss_to_come && id.unix_millis().abs_diff(now) <= PUNCTUAL_MILLIS;
        let unbarred_lead = if self.may_have_ids_from_ahead() { 0 } else { lead };
        id.unix_millis() + unbarred_lead < horizon && !is_new
            || has_epoch
                && self.may_have_ids_from_ahead()
                && self.replica.losses.details().bars(id.unix_millis())
    }

    /// After a loss in format 4 or 5: whether an id that has no outcome may have run in a lost turn, though it is dated after the loss.
    ///
    /// One of the present time may have too. But so looks every new id, and the object would take no step for as long as ids may be ahead.
    pub fn may_be_of_a_lost_turn(&self, id: RequestId) -> bool {
        let (head, millis) = (&self.slot.head, id.unix_millis());
        lineage_of(head.turn) > 0
            && !begins_an_epoch(lineage_of(head.turn))
            && Duration::from_millis(millis.saturating_sub(head.expired.first_gap())) <= FORMAT_5_ID_LEAD
            && millis.abs_diff(present_millis(self.cx)) > PUNCTUAL_MILLIS
    }

    /// Whether such an id is from ahead. To expire it would also expire the right ids that are still to come from its time.
    pub fn is_ahead_of_a_lost_turn(&self, id: RequestId) -> bool {
        self.may_be_of_a_lost_turn(id) && id.unix_millis() > present_millis(self.cx)
    }
}

#[test]
fn a_loss_bars_the_new_ids_of_a_list_for_a_minute_and_none_of_the_map() {
    use crate::rig::{ME, Rig};
    const NOW_MILLIS: u64 = 1_800_000_000_000;
    let id = |lead: u64| RequestId((u128::from(NOW_MILLIS + lead) << 80).to_be_bytes());
    for (kind, is_barred) in [(trellis_lattice::list::KIND, true), (register::KIND, false)] {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        rig.cx.raise_format(FORMAT_6);
        (rig.slot.key, rig.cx.clock.wall_micros) = (trellis_lattice::Key::new(kind, "it"), NOW_MILLIS * 1000);
        rig.shard.replica.note_turns_given_up(&mut rig.cx, NOW_MILLIS);
        rig.visit().begin_lineage(0, 0);
        for (lead, is_barred) in [(0, is_barred), (59_999, is_barred), (60_000, false)] {
            assert_eq!(rig.visit().is_from_before_loss(id(lead)), is_barred);
            assert_eq!(rig.slot.head.is_too_old(id(lead)), is_barred);
        }
    }
}
