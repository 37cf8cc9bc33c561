//! What a replica must know of a shard's past before it takes what comes with it.
//!
//! After an accepted loss the shard uses turns again. So the [epoch](super::epochs) goes with every message that can bring
//! entries, and into the log ahead of them. Neither a lost message nor a crash can then leave a new turn in an old epoch.
//!
//! The [times that the clocks have shown](crate::host::clock_history) go with every answer to a replica that rejoins. A loss is
//! accepted only once all have answered, so one disk that remembers them is enough.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_format::FORMAT_6;

use crate::disk::record::Record;
use crate::host::clock_history::ShownTimes;
use crate::host::context::Context;
use crate::replica::Replica;
use crate::{IdTimes, wire};

/// By then a replica knows whether it is cut off, and has the entries that were on their way when the clocks fell back.
const TIME_TO_HEAR: Duration = Duration::from_secs(4);

/// What a shard has made of its node's [`ClockHistory`](crate::host::clock_history::ClockHistory).
#[derive(Default)]
pub struct ClockNotes {
    /// Undone times after which some replica had the whole log. So every id that ran in them is known to be [used](ShownTimes::used).
    pub witnessed: IdTimes,
    /// How many of the history's leaps and advances the log has.
    logged: (u64, u64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hindsight {
    /// The shard's part of it.
    epoch: u64,
    shown: ShownTimes,
    witnessed: IdTimes,
}

impl Hindsight {
    #[inline]
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// It must come last in its message or record. Before format 6 it has only the bytes of `body`.
#[derive(Default, Serialize, Deserialize)]
pub struct WithHindsight<T> {
    pub body: T,
    #[serde(deserialize_with = "wire::unless_ended", skip_serializing_if = "Hindsight::is_empty")]
    pub hindsight: Hindsight,
}

impl<T> From<T> for WithHindsight<T> {
    fn from(body: T) -> Self {
        Self { body, hindsight: Hindsight::default() }
    }
}

/// As the fixtures of the earlier formats have it.
impl<T: fmt::Debug> fmt::Debug for WithHindsight<T> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.body.fmt(out)?;
        if self.hindsight.is_empty() { Ok(()) } else { write!(out, " with {:?}", self.hindsight) }
    }
}

impl Replica {
    /// Only a node that writes format 6 begins an epoch, so every peer can read it.
    #[inline]
    pub fn with_epoch<T>(&self, body: T) -> WithHindsight<T> {
        WithHindsight { body, hindsight: Hindsight { epoch: self.losses.epoch(), ..Hindsight::default() } }
    }

    pub fn with_hindsight<T>(&self, cx: &Context, body: T) -> WithHindsight<T> {
        let mut all = self.with_epoch(body);
        if cx.format() >= FORMAT_6 {
            all.hindsight.shown = cx.clock_history.shown();
            all.hindsight.witnessed = self.clock_notes.witnessed.clone();
        }
        all
    }

    /// Before the rest of a peer's message.
    #[inline]
    pub fn hear_hindsight(&mut self, cx: &mut Context, hindsight: &Hindsight) {
        if !hindsight.is_empty() {
            cx.clock_history.learn(&hindsight.shown);
            self.clock_notes.witnessed.join(&hindsight.witnessed);
            self.note_epoch(cx, hindsight.epoch);
        }
    }

    /// It holds whatever has become of the records around it.
    pub(super) fn replay_hindsight(&mut self, cx: &mut Context, record: &Record) {
        if let Record::Present(present) = record {
            self.restore_hindsight(cx, &present.hindsight);
        }
    }

    pub(super) fn restore_hindsight(&mut self, cx: &mut Context, hindsight: &Hindsight) {
        cx.clock_history.learn(&hindsight.shown);
        self.clock_notes.witnessed = hindsight.witnessed.clone();
        self.enter_epoch(cx, hindsight.epoch);
    }

    pub fn write_present(&mut self, cx: &mut Context) {
        let now = (cx.clock_history.leaps(), cx.clock_history.advances());
        if std::mem::replace(&mut self.clock_notes.logged, now).1 != now.1 {
            // The clocks may be showing those times again.
            self.clock_notes.witnessed = IdTimes::default();
        }
        self.write(cx, &Record::Present(self.with_hindsight(cx, cx.expiry.present())));
    }

    /// A quiet shard makes no checkpoint, and its disk would keep no trace of the leap.
    pub(super) fn tick_clock_history(&mut self, cx: &mut Context) {
        if cx.format() < FORMAT_6 || !self.is_rejoined() || !cx.can_write() {
            return;
        }
        if self.clock_notes.logged.0 != cx.clock_history.leaps() {
            self.write_present(cx);
        }
        if let Some(undone) = cx.clock_history.undone_for(TIME_TO_HEAR)
            && !undone.intervals().all(|it| self.clock_notes.witnessed.covers(&it))
            && self.is_settled()
            && self.can_order(cx)
            && self.keeps_up_with_log()
            && self.group.has_applied_in_term()
        {
            self.clock_notes.witnessed.join(undone);
            self.write_present(cx);
        }
    }
}
