//! Tokens from a history that an operator has given up.
//!
//! From format 6 on, every accepted loss of turns begins an [`Epoch`]: of one object if that begins a [lineage](super::lineage),
//! and of the whole shard if the objects are not known. Under a token of an earlier epoch nothing is shown, ordered or taken away.
//!
//! Both parts of an epoch come from the clock. A count would go back in a second loss that takes every trace of the first.

use trellis_format::FORMAT_6;
use trellis_lattice::{Epoch, Object};

use super::given_up::present_millis;
use super::lineage::{FIRST_DATED_LINEAGE, MAX_TURN, lineage_of};
use crate::host::context::Context;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::replication::progress::PeersLosses;
use crate::{Frontier, Token};

/// So many seconds are over 33 years. Whatever the clocks say, this leaves room to count on.
const LAST_DATED_LINEAGE: u64 = lineage_of(MAX_TURN) - (1 << 15);
/// The start of 2026.
const FIRST_UNIX_SECOND: u64 = 1_767_225_600;

/// The tokens of earlier formats have no epoch.
pub(super) fn begins_an_epoch(lineage: u64) -> bool {
    lineage >= FIRST_DATED_LINEAGE
}

/// For an object that loses turns now, and of which no later lineage than `last` is known.
pub(super) fn next_lineage(cx: &Context, last: u64) -> u64 {
    let seconds = (present_millis(cx) / 1000).saturating_sub(FIRST_UNIX_SECOND);
    let dated = (FIRST_DATED_LINEAGE + seconds).min(LAST_DATED_LINEAGE);
    if cx.format() >= FORMAT_6 { dated.max(last + 1) } else { last + 1 }
}

impl Replica {
    /// Of an object at this turn.
    #[inline]
    pub fn epoch_at(&self, turn: u64) -> Epoch {
        let of_object = Some(lineage_of(turn)).filter(|it| begins_an_epoch(*it)).unwrap_or(0);
        Epoch { of_shard: self.losses.epoch(), of_object }
    }

    #[inline]
    pub fn is_in_first_epoch(&self, turn: u64) -> bool {
        self.epoch_at(turn) == Epoch::FIRST
    }

    #[inline]
    pub fn is_in_epoch_of(&self, turn: u64, token: &Token) -> bool {
        token.epoch().is_none_or(|it| it == self.epoch_at(turn))
    }

    /// The log has it ahead of any object or entry that uses a lost turn again. From a peer, it may come before that one's record of losses.
    pub fn note_epoch(&mut self, cx: &mut Context, epoch: u64) {
        if self.is_open() && self.enter_epoch(cx, epoch) {
            self.write_present(cx);
            self.spread_given_up(cx);
        }
    }

    /// The peers that have spoken of another record of losses, until the first has sent its own. That takes a round of progress.
    #[inline]
    pub fn owers_of_losses(&self) -> impl Iterator<Item = trellis_mesh::NodeId> {
        let is_due = self.sources.loss_record == PeersLosses::Due;
        let known = if is_due { &self.sources.known[..] } else { &[] };
        known.iter().filter(|it| ![0, self.losses.digest()].contains(&it.progress.losses)).map(|it| it.node)
    }

    /// Whether that node is not known to have the losses that this replica has, and so its epoch.
    pub fn may_differ_in_epoch_from(&self, node: trellis_mesh::NodeId) -> bool {
        self.sources.get(node).is_none_or(|it| it.progress.losses != self.losses.digest())
    }
}

impl<O: Object> Visit<'_, O> {
    /// Whether the token may have seen turns that were given up.
    #[inline]
    pub fn is_of_an_earlier_epoch(&self, token: &Token) -> bool {
        let epoch = self.replica.epoch_at(self.slot.head.turn);
        epoch > Epoch::FIRST && token.epoch().is_some_and(|it| it < epoch)
    }

    /// An empty or old disk can get the object before the shard's record of losses.
    #[inline]
    pub fn awaits_record_of_losses(&self) -> bool {
        self.replica.owers_of_losses().any(|node| self.cx.reaches(node)) && self.cx.format() >= FORMAT_6
    }

    /// It might take an earlier epoch for the present one.
    #[inline]
    pub fn awaits_epoch_for(&self, token: &Token) -> bool {
        self.awaits_record_of_losses() && token.epoch().is_some()
    }

    /// Once every peer has answered a fetch: whether a second loss has taken the token's epoch.
    pub(super) fn is_of_a_lost_epoch(&self, token: &Token) -> bool {
        let (replica, tenancy) = (&*self.replica, &self.replica.tenancy);
        token.epoch().is_some_and(|it| it > replica.epoch_at(self.slot.head.turn))
            && !tenancy.others().iter().any(|seat| replica.may_differ_in_epoch_from(tenancy.node(seat)))
    }

    /// Before the token covers this frontier.
    #[inline]
    pub fn note_epoch(&self, token: &mut Token, frontier: &Frontier) {
        token.note_epoch(self.replica.epoch_at(frontier.turn), frontier);
    }
}

#[cfg(test)]
mod tests {
    use trellis_format::{FORMAT_5, Format};
    use trellis_mesh::NodeId;

    use super::*;
    use crate::Tenant;
    use crate::recovery::losses::Horizon;
    use crate::rig::{ME, Rig};

    const NOW_MICROS: u64 = 1_800_000_000_000_000;

    fn rig(format: Format) -> Rig {
        let mut rig = Rig::new(Tenant::founder(ME));
        rig.cx.raise_format(format);
        rig.cx.clock.wall_micros = NOW_MICROS;
        rig
    }

    fn read(rig: &mut Rig, token: Token) -> Token {
        let frontier = Frontier { turn: rig.slot.head.turn, ..Frontier::default() };
        rig.visit().show_to(token, &frontier, 0)
    }

    #[test]
    fn a_token_of_an_earlier_epoch_is_lost_whatever_it_is_joined_with() {
        let rig = &mut rig(FORMAT_6);
        let of_no_turn = read(rig, Token::default());
        rig.slot.head.turn = 1;
        let old = read(rig, Token::default());
        rig.replica().losses.raise_horizon(Horizon::Epoch, 1000);
        let new = read(rig, Token::default());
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

    #[test]
    fn a_second_loss_that_takes_every_trace_of_the_first_begins_a_later_epoch() {
        let (first, second) = (&mut rig(FORMAT_6), &mut rig(FORMAT_6));
        first.visit().begin_lineage(0, 0);
        second.cx.clock.wall_micros += 60_000_000;
        second.visit().begin_lineage(0, 0);
        assert!(second.visit().is_of_an_earlier_epoch(&read(first, Token::default())));
    }

    #[test]
    fn a_second_loss_within_the_same_minute_begins_a_later_epoch() {
        for seconds in [1, 59] {
            let (first, second) = (&mut rig(FORMAT_6), &mut rig(FORMAT_6));
            first.visit().begin_lineage(0, 0);
            second.cx.clock.wall_micros += seconds * 1_000_000;
            second.visit().begin_lineage(0, 0);
            let token = read(first, Token::default());
            assert!(second.visit().is_of_an_earlier_epoch(&token), "the session is not told");
        }
    }

    #[test]
    fn lineages_rise_and_leave_room_whatever_the_clocks_say() {
        let rig = &mut rig(FORMAT_6);
        for micros in [0, NOW_MICROS, NOW_MICROS, 0, u64::MAX, u64::MAX] {
            let before = lineage_of(rig.slot.head.turn);
            rig.cx.clock.wall_micros = micros;
            rig.visit().begin_lineage(0, 0);
            let after = lineage_of(rig.slot.head.turn);
            assert!(after > before && begins_an_epoch(after) && rig.slot.head.turn < MAX_TURN);
        }
    }

    #[test]
    fn a_lineage_is_dated_from_2026_until_2059_and_counts_on_outside_that() {
        const YEAR: u64 = 31_557_600;
        let rig = &mut rig(FORMAT_6);
        let mut next = |second: u64, last| {
            rig.cx.clock.wall_micros = second * 1_000_000;
            next_lineage(&rig.cx, last)
        };
        assert_eq!([0, FIRST_UNIX_SECOND].map(|it| next(it, 0)), [FIRST_DATED_LINEAGE; 2]);
        let late = FIRST_UNIX_SECOND + 33 * YEAR;
        assert_eq!(next(late + 1, 0), next(late, 0) + 1);
        assert_eq!(next(late + YEAR, 0), LAST_DATED_LINEAGE);
        assert_eq!(next(late + YEAR, LAST_DATED_LINEAGE), LAST_DATED_LINEAGE + 1);
    }

    #[test]
    fn an_object_that_uses_up_its_lineage_ends_its_sessions_once_and_still_skips_far_at_a_loss() {
        let rig = &mut rig(FORMAT_6);
        rig.visit().begin_lineage(0, 0);
        rig.slot.head.turn += (1 << 34) - 1;
        let before = read(rig, Token::default());
        rig.slot.head.turn += 1;
        let after = read(rig, Token::default());
        assert!(rig.visit().is_of_an_earlier_epoch(&before) && !rig.visit().is_of_an_earlier_epoch(&after));
        for turn in [rig.slot.head.turn - 1, rig.slot.head.turn, (1 << 40) - 1] {
            rig.slot.head.turn = turn;
            rig.visit().begin_lineage(0, 0);
            assert!(
                rig.slot.head.turn >= turn + (1 << 34) && begins_an_epoch(lineage_of(rig.slot.head.turn))
            );
        }
    }

    #[test]
    fn a_loss_in_format_5_begins_no_epoch_then_or_later() {
        let rig = &mut rig(FORMAT_5);
        rig.visit().begin_lineage(0, 0);
        rig.shard.replica.note_turns_given_up(&mut rig.cx, 1000);
        assert_eq!((lineage_of(rig.slot.head.turn), rig.replica().losses.horizon(Horizon::Ids)), (1, 1000));
        let token = read(rig, Token::default());
        assert_eq!(token.epoch(), Some(Epoch::FIRST));
        rig.cx.raise_format(FORMAT_6);
        assert!(rig.visit().covers_session(&token));
    }

    #[test]
    fn a_later_epoch_is_lost_only_once_every_peer_is_known_to_lack_it() {
        let (earlier, rig) = (&mut rig(FORMAT_6), &mut rig(FORMAT_6));
        (earlier.slot.head.turn, rig.slot.head.turn) = (1, 1);
        earlier.replica().losses.raise_horizon(Horizon::Epoch, 1000);
        let (token, digest) = (read(earlier, Token::default()), earlier.replica().losses.digest());
        (1..4).for_each(|node| rig.hear(NodeId(node), |_| ()));
        assert!(!rig.visit().covers_session(&token) && !rig.visit().is_of_a_lost_epoch(&token));
        rig.hear(NodeId(4), |it| it.losses = digest);
        assert!(!rig.visit().is_of_a_lost_epoch(&token));
        rig.hear(NodeId(4), |_| ());
        assert!(rig.visit().is_of_a_lost_epoch(&token));
    }
}
