//! Whether an error had a cause, and whether an edit that was taken should have been refused.
//!
//! Those that depend on what a token covers are in [`staleness`](super::staleness).

use foldhash::{HashMap, HashMapExt, HashSet};
use trellis_api::ErrorCode;

use super::answers::is_valid;
use super::edits::{Ack, Name};
use super::timeline::{Timeline, position_shown};
use crate::circumstances::{Circumstances, Side};
use crate::history::{Attempt, Call, SyncLevel};
use crate::{Promise, Report};

/// The simulator's lists then have room for only a few items, writers and ids. See `trellis_lattice::bounds`.
pub(super) const HAS_TINY_BOUNDS: bool = cfg!(trellis_tiny);
const MOST_ITEMS: usize = 50_000;
/// A token names so many edits, and can tell so many more from others.
const MIN_NAMED: usize = 8;
const MIN_UNTOLD: usize = 64;
/// Between one writer's numbers.
const REMEMBERED_GAPS: usize = 4096;
/// Longer tokens than this, in all, may fairly be turned away for their size.
const MODEST_TOKEN: usize = 4096;

/// The digits of an id's millisecond. The rest is random, and orders nothing.
fn time_in(id: &str) -> &str {
    id.get(..13).unwrap_or(id)
}

/// What is known of a list that could justify an error.
pub struct Causes<'a> {
    timeline: &'a Timeline<'a>,
    run: &'a Circumstances,
    by_name: HashMap<Name<'a>, Vec<&'a Attempt>>,
    may_be_full: bool,
}

impl<'a> Causes<'a> {
    pub fn new(timeline: &'a Timeline<'a>, run: &'a Circumstances) -> Self {
        let mut by_name = HashMap::<_, Vec<_>>::new();
        for (_, attempt) in timeline.iter() {
            Name::of(attempt).into_iter().for_each(|name| by_name.entry(name).or_default().push(attempt));
        }
        let parts = || timeline.iter().flat_map(|(_, attempt)| attempt.call.parts());
        let items = || parts().filter_map(Call::item).collect::<HashSet<_>>();
        let may_be_full = HAS_TINY_BOUNDS || parts().count() >= MOST_ITEMS && items().len() >= MOST_ITEMS;
        Self { timeline, run, by_name, may_be_full }
    }

    pub fn under_id(&self, attempt: &'a Attempt) -> &[&'a Attempt] {
        Name::of(attempt).and_then(|name| self.by_name.get(&name)).map_or(&[], Vec::as_slice)
    }

    fn named(&self, id: &'a str) -> &[&'a Attempt] {
        self.by_name.get(&Name::Id(id)).map_or(&[], Vec::as_slice)
    }

    /// Whether the name of `request` may have outlived `memory_us` by the time that `attempt` was answered.
    fn is_aged(&self, request: &'a Attempt, attempt: &Attempt, memory_us: u64) -> bool {
        let first_sent_us =
            self.under_id(request).iter().map(|it| it.sent_us).fold(request.sent_us, u64::min);
        self.run.is_aged(self.run.born_us(request, first_sent_us), attempt.answered_us, memory_us)
    }

    /// An id lasts for a minute, and a writer's id or number for 30 days. Those last only until a higher one is a minute
    /// old in format 4, and so do a writer's numbers beyond the gaps that a list remembers.
    fn may_have_expired(&self, edit: &'a Attempt) -> bool {
        let is_old = |it: &'a Attempt| self.is_aged(it, edit, self.run.edit_memory_us);
        let Some(ours) = &edit.numbered else { return edit.is_named() && is_old(edit) };
        let is_higher = |other: &Attempt| {
            let theirs =
                other.numbered.as_ref().filter(|it| it.writer == ours.writer && !other.answer.is_refusal());
            theirs.is_some_and(|it| {
                if edit.id.is_empty() {
                    it.number > ours.number
                } else {
                    time_in(&other.id) >= time_in(&edit.id)
                }
            })
        };
        let is_writers = |it: &Attempt| it.numbered.as_ref().is_some_and(|it| it.writer == ours.writer);
        let names = |counts: &dyn Fn(&Attempt) -> bool| {
            let may_count = |it: &&Attempt| it.call.is_edit() && !it.answer.is_refusal() && counts(it);
            self.by_name.values().filter(|it| it.iter().any(may_count)).count()
        };
        self.is_aged(edit, edit, self.run.number_memory_us)
            || HAS_TINY_BOUNDS && self.timeline.iter().any(|(_, other)| other.call.is_edit() && is_old(other))
            || self.under_id(edit).iter().any(|it| it.numbered.is_none()) && is_old(edit)
            || (self.run.may_write_format_4 || edit.id.is_empty() && names(&is_writers) > REMEMBERED_GAPS)
                && self.timeline.iter().any(|(_, other)| is_higher(other) && is_old(other))
    }

    /// Whether the replica may have held an edit of an item that is asked for, whose token had no room to name an earlier
    /// one that the replica lacked. That one had a second copy, or the list has had so many edits that a token's filters may err.
    fn may_be_in_doubt(&self, asker: &Attempt) -> bool {
        let is_sent = |(_, it): &(usize, &Attempt)| {
            it.call.is_edit() && !it.answer.is_refusal() && !self.run.precedes(asker.answered_us, it.sent_us)
        };
        let edits = Vec::from_iter(self.timeline.iter().filter(is_sent));
        let is_asked = |part: &&Call| match &asker.call {
            Call::Claim { .. } | Call::ClaimAll { .. } | Call::Keep { .. } | Call::Release { .. }
                if !asker.brief =>
            {
                true
            }
            Call::Claim { item, .. } => part.item() == Some(item),
            Call::ClaimAll { items, .. } => items.iter().any(|item| part.item() == Some(item)),
            call => matches!(call, Call::Read | Call::OrderedRead | Call::Checkout { .. }),
        };
        let is_apart = |one: &Attempt, other: &Attempt| {
            one.route.node != other.route.node
                || one.route.passed_on
                || other.route.passed_on
                || !self.run.keeps_disk(one)
        };
        let may_lack_a_name = |(nth, &(index, later)): (usize, &(usize, &'a Attempt))| {
            let items = Vec::from_iter(later.call.parts().iter().filter(is_asked).map(Call::item));
            if later.token.is_empty() || items.is_empty() {
                return false;
            }
            let own = HashSet::from_iter(self.timeline.ancestors(index));
            let told_us = self.timeline.links[index].told_us;
            let covered = || {
                edits.iter().filter(|(at, it)| own.contains(at) || !self.run.precedes(told_us, it.sent_us))
            };
            let count = covered().count();
            count > MIN_NAMED
                && covered().any(|&(_, earlier)| {
                    let is_copy = |it: &&Attempt| {
                        !std::ptr::eq(*it, earlier)
                            && !it.answer.is_refusal()
                            && (is_apart(earlier, it) || is_apart(it, earlier))
                    };
                    let is_of_item = || earlier.call.parts().iter().any(|part| items.contains(&part.item()));
                    is_apart(earlier, later)
                        && is_apart(earlier, asker)
                        && (nth > MIN_UNTOLD || is_of_item() && self.under_id(earlier).iter().any(is_copy))
                })
        };
        !self.run.was_healthy_for(asker) && edits.iter().enumerate().rev().any(may_lack_a_name)
    }

    /// Whether the replica of `attempt` surely had a copy from one of these attempts under one name.
    fn was_held_for(&self, same_name: &[&'a Attempt], attempt: &Attempt) -> bool {
        let has_one_token = same_name.iter().all(|it| it.token == same_name[0].token);
        same_name.iter().filter(|it| has_one_token && it.answer.token().is_some()).any(|it| {
            let ack = Ack { attempt: it, custody: self.run.custody(it) };
            self.run.precedes(it.answered_us, attempt.sent_us)
                && ack.was_held_for(attempt, attempt.answered_us, self.run)
        })
    }

    /// An edit gets `behind` for lack of one in its `after`, or for its age from a replica that has restarted.
    fn may_be_behind(&self, edit: &'a Attempt) -> bool {
        let is_old = edit.route.misled_by_clocks
            || edit.is_named() && self.is_aged(edit, edit, self.run.edit_memory_us);
        is_old && !self.run.was_healthy_for(edit)
            || edit.after.iter().any(|id| !self.was_held_for(self.named(id), edit))
    }

    /// A node may take the first copy of an edit only once it or the token has the young ones in its `after`.
    pub fn check_after(&self, index: usize, report: &mut Report) {
        let (accepted, token_given_us) = (self.timeline.attempts[index], self.timeline.token_given_us(index));
        let may_have_come = |it: &&Attempt| {
            let is_across = |side: &Side| {
                side.others.contains(&accepted.route.region)
                    && self.run.precedes(accepted.answered_us, side.until_us)
            };
            let is_cut_off =
                self.run.precedes(token_given_us, it.sent_us) && self.run.sides_of(it).any(is_across);
            !(it.answer.is_refusal() || self.run.precedes(accepted.answered_us, it.sent_us) || is_cut_off)
        };
        if self.under_id(accepted).iter().filter(|it| !it.answer.is_refusal()).count() > 1 {
            return;
        }
        for earlier in accepted.after.iter().map(|id| self.named(id)) {
            let Some(&first) = earlier.first() else { continue };
            let is_right = earlier.iter().any(may_have_come)
                || accepted.route.misled_by_clocks
                || self.is_aged(first, accepted, self.run.edit_memory_us);
            report.demand(Promise::WellFormed, is_right, || {
                ("a node that lacked an edit in `after` did not say `behind`", [first, accepted])
            });
        }
    }

    /// Whether the id's outcome, or a later position, had been shown to the session or before the attempt was sent.
    fn was_decided(&self, index: usize) -> bool {
        let attempt = self.timeline.attempts[index];
        self.under_id(attempt).iter().find_map(|other| other.answer.outcome()).is_some_and(|outcome| {
            let mut earlier =
                self.timeline.attempts.iter().filter(|it| self.run.precedes(it.answered_us, attempt.sent_us));
            outcome.position <= self.timeline.links[index].floor.position
                || earlier.any(|it| position_shown(it) >= Some(outcome.position))
        })
    }

    /// A replica knows the body of an increase that it took and that nothing can have removed, bought or summed.
    pub fn check_number(&self, accepted: &'a Attempt, report: &mut Report) {
        let is_known = |first: &&&Attempt| {
            let sent = self
                .timeline
                .attempts
                .iter()
                .filter(|it| !self.run.precedes(accepted.answered_us, it.sent_us));
            let shares_item = |part: &Call| first.call.parts().iter().any(|it| it.item() == part.item());
            let related = sent.flat_map(|it| it.call.parts());
            let related = related.filter(|part| {
                shares_item(part) || matches!(part, Call::Checkout { .. } | Call::Erase { .. })
            });
            let only_adds = |part: &Call| matches!(part, Call::Add { .. } | Call::Change { by: 1.., .. });
            first.call != accepted.call
                && first.answer.token().is_some()
                && self.run.precedes(first.answered_us, accepted.sent_us)
                && accepted.answered_us - first.sent_us < self.run.number_memory_us
                && Ack { attempt: first, custody: self.run.custody(first) }.was_held_for(
                    accepted,
                    accepted.answered_us,
                    self.run,
                )
                && related.enumerate().all(|(count, it)| count < self.run.max_standing_edits && only_adds(it))
        };
        // Two replicas that each took one body have both in the end, and acknowledge a repeat of either.
        let is_copy = |it: &&Attempt| {
            it.call == accepted.call
                && it.route.node != accepted.route.node
                && !self.run.sides_of(it).any(|side| {
                    side.others.contains(&accepted.route.region)
                        && self.run.precedes(accepted.answered_us, side.until_us)
                })
                && !it.answer.is_refusal()
                && !self.run.precedes(accepted.answered_us, it.sent_us)
        };
        let same_name = self.under_id(accepted);
        if let Some(first) = same_name.iter().find(is_known).filter(|_| !same_name.iter().any(is_copy)) {
            let what = "a replica took two different edits under one number";
            report.violated(Promise::EditsCountOnce, what, [Attempt::clone(first), accepted.clone()]);
        }
    }

    /// Why this error cannot be right.
    pub fn objection(&self, index: usize, code: ErrorCode) -> Option<&'static str> {
        let (attempt, link) = (self.timeline.attempts[index], &self.timeline.links[index]);
        let (call, same_id) = (&attempt.call, self.under_id(attempt));
        if let (Call::GetReceipt { round }, ErrorCode::NotFound | ErrorCode::IdExpired) = (call, code) {
            return super::receipts::objection(self.timeline, self.run, attempt, *round, code);
        }
        let through_library = attempt.route.through_library;
        let plain_token = link.traced && attempt.token.len() <= MODEST_TOKEN;
        let (unjustified, why) = match code {
            ErrorCode::Invalid => {
                let is_v7 = uuid::Uuid::try_parse(&attempt.id).is_ok_and(|id| id.get_version_num() == 7);
                let good_id = is_v7 || (attempt.id.is_empty() && *call != Call::GetOutcome);
                (is_valid(attempt) && plain_token && good_id, "the request is valid and its token is genuine")
            }
            ErrorCode::NotFound => {
                (*call != Call::GetOutcome || self.was_decided(index), "the id had been decided")
            }
            ErrorCode::TokenTooOld | ErrorCode::StaleToken if !call.takes_away() => {
                (true, "the request takes nothing away")
            }
            ErrorCode::TokenTooOld => (!attempt.only_seen && !through_library, "the edit is not `only_seen`"),
            ErrorCode::StaleToken if attempt.only_seen => (true, "the edit is `only_seen`"),
            ErrorCode::StaleToken if !attempt.is_named() => (true, "the caller gave no id"),
            ErrorCode::StaleToken => {
                (attempt.fresh_token.is_empty() && !through_library, "it gives no fresh token")
            }
            ErrorCode::IdReused => {
                let is_other = |other: &&Attempt| other.call != *call && other.call != Call::GetOutcome;
                (!same_id.iter().any(is_other), "no other request had that name")
            }
            // Such clocks may keep a young id from running. They may not hide that it has run.
            ErrorCode::IdExpired if attempt.route.misled_by_clocks => (
                same_id.iter().any(|other| other.answer.outcome().is_some()),
                "the id is young, and has an outcome",
            ),
            ErrorCode::IdExpired if call.is_edit() => (!self.may_have_expired(attempt), "the edit is young"),
            ErrorCode::IdExpired => {
                let was_sent = same_id.iter().any(|other| other.call != Call::GetOutcome);
                (!self.is_aged(attempt, attempt, self.run.outcome_memory_us) && was_sent, "the id is young")
            }
            ErrorCode::TooLarge => (
                is_valid(attempt) && plain_token && !(call.is_edit() && self.may_be_full),
                "nothing is large",
            ),
            ErrorCode::SessionLost if attempt.route.through_library => {
                (!self.run.any_disk_failed_by(attempt.answered_us), "no disk was lost")
            }
            ErrorCode::SessionLost => {
                let disk_failed = self.run.any_disk_failed_by(attempt.answered_us);
                (
                    link.traced && (attempt.token.is_empty() || !disk_failed),
                    "no disk behind the token was lost",
                )
            }
            ErrorCode::NotAllHeard => (call.sync() != Some(SyncLevel::All), "`sync` was not `all`"),
            ErrorCode::NoMajority if self.run.was_healthy_for(attempt) => (true, "the cluster was healthy"),
            ErrorCode::NoMajority => (call.is_edit() || *call == Call::Read, "the request needs no majority"),
            ErrorCode::SessionUnreachable if call.is_edit() => (true, "an edit never waits"),
            ErrorCode::Behind if call.is_edit() => {
                (!self.may_be_behind(attempt), "the node can judge the id, and has all that `after` names")
            }
            ErrorCode::SessionUnreachable | ErrorCode::Behind => {
                let has_other_cause = || {
                    code == ErrorCode::Behind
                        && (self.run.may_lack_list(attempt) || self.may_be_in_doubt(attempt))
                };
                (
                    attempt.token.is_empty() && !attempt.route.through_library && !has_other_cause(),
                    "no token was sent",
                )
            }
            ErrorCode::NoReplica => {
                (!self.run.may_lack_replica(attempt), "the node holds a replica, and was not stopping")
            }
            ErrorCode::OutcomeErased => {
                return super::erasures::objection(self.timeline, self.run, attempt, same_id);
            }
            ErrorCode::DiskFull => (*call == Call::Read, "a full disk still serves reads"),
            _ => return None,
        };
        unjustified.then_some(why)
    }
}
