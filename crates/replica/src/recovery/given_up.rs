//! Ids and tokens from a history that an operator has given up.
//!
//! Such a loss may leave no trace in an object, or no object at all. So from format 5 on the shard keeps the times of its latest
//! acceptances, in the record of [`losses`](super::losses), and judges by those:
//!
//! - An earlier id that has no outcome may have run, and must not run again.
//! - Tokens name turns and retirements by their counts, which go back in a loss. So wherever ids expire in that way, the object
//!   begins a new *epoch*, and a token that has seen a turn of an earlier one is lost.

use trellis_format::FORMAT_5;
use trellis_lattice::Object;

use super::lineage::lineage_of;
use super::losses::Horizon;
use crate::host::context::Context;
use crate::host::settings::MAX_ID_LEAD;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::{Frontier, RequestId, Token};

/// A new id from a right clock is within this of the present.
const PUNCTUAL_MILLIS: u64 = 10_000;

/// How far beyond a loss the id of a lost operation may be dated. The simulator lifts the limit where most clocks are weeks behind.
pub fn barred_lead_millis(cx: &Context) -> u64 {
    cx.settings.limits.max_id_lead.min(MAX_ID_LEAD).as_millis() as u64
}

impl Replica {
    /// A Unix millisecond by which all that is being given up had been lost.
    pub(super) fn lost_by_millis(&self, cx: &Context) -> u64 {
        let lost_ago = cx.since(self.damage.lost_by().unwrap_or(cx.now()));
        (cx.expiry.stamp(&cx.clock) / 1000).saturating_sub(lost_ago.as_millis() as u64)
    }

    /// Of an object at this turn. It rises if the object loses turns, or its shard loses some that name no object.
    #[inline]
    pub(super) fn epoch_at(&self, cx: &Context, turn: u64) -> u64 {
        let epoch = self.losses.ids_horizon() + lineage_of(turn);
        if epoch > 0 && cx.format() >= FORMAT_5 { epoch } else { 0 }
    }

    #[inline]
    pub fn is_in_epoch_of(&self, cx: &Context, turn: u64, token: &Token) -> bool {
        token.epoch().is_none_or(|it| it == self.epoch_at(cx, turn))
    }

    /// The replica goes on without Raft entries that may have been committed.
    pub(super) fn note_entries_given_up(&mut self, cx: &mut Context) {
        self.note_given_up(cx, Horizon::Ids, self.accepted_millis(cx));
    }

    pub(super) fn note_given_up(&mut self, cx: &mut Context, horizon: Horizon, millis: u64) {
        if cx.format() >= FORMAT_5 && self.is_open() && millis > self.losses.horizon(horizon) {
            self.losses.raise_horizon(horizon, millis);
            self.checkpoints.repaired_by = self.want_checkpoint(cx);
            self.sources.speak_soon();
        }
    }
}

impl<O: Object> Visit<'_, O> {
    pub fn next_retirement(&self) -> u64 {
        (self.slot.seen().retirements() + 1).max(self.replica.losses.horizon(Horizon::Retirements))
    }

    /// Whether the token may have seen turns that were given up.
    #[inline]
    pub fn is_of_an_earlier_epoch(&self, token: &Token) -> bool {
        let epoch = self.replica.epoch_at(self.cx, self.slot.head.turn);
        epoch > 0 && token.epoch().is_some_and(|it| it < epoch)
    }

    /// Before the token covers this frontier.
    #[inline]
    pub fn note_epoch(&self, token: &mut Token, frontier: &Frontier) {
        token.note_epoch(self.replica.epoch_at(self.cx, frontier.turn), frontier);
    }

    /// If all clocks were ahead at the loss, right ids from before its time are still to come. They would all expire.
    pub(super) fn is_from_before_loss(&self, id: RequestId) -> bool {
        let (horizon, now) =
            (self.replica.losses.horizon(Horizon::Ids), self.cx.expiry.stamp(&self.cx.clock) / 1000);
        let is_new = horizon > now + PUNCTUAL_MILLIS && id.unix_millis().abs_diff(now) <= PUNCTUAL_MILLIS;
        horizon > 0 && id.unix_millis() < horizon + barred_lead_millis(self.cx) && !is_new
    }
}

#[test]
fn a_token_of_an_earlier_epoch_is_lost_whatever_it_is_joined_with() {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    rig.cx.raise_format(FORMAT_5);
    let read = |rig: &mut crate::rig::Rig, turn| {
        rig.slot.head.turn = turn;
        rig.visit().show_to(Token::default(), &Frontier { turn, ..Frontier::default() }, 0)
    };
    let [of_no_turn, old] = [0, 1].map(|turn| read(&mut rig, turn));
    rig.replica().losses.raise_horizon(Horizon::Ids, 1000);
    let new = read(&mut rig, 2);
    for (parts, is_lost) in [
        ([&old, &old], true),
        ([&old, &new], true),
        ([&new, &old], true),
        ([&new, &of_no_turn], false),
        ([&of_no_turn, &new], false),
    ] {
        let (mut joined, mut bytes) = (parts[0].clone(), Vec::new());
        joined.join(parts[1]);
        joined.needs_only().write(&mut bytes);
        assert_eq!(rig.visit().is_of_an_earlier_epoch(&Token::read(&bytes).unwrap()), is_lost);
    }
}
