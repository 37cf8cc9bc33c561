//! `stale_token` and `token_too_old`: each needs edits that the token lacks, or of which it cannot tell.

use std::collections::BTreeSet;

use trellis_api::ErrorCode;

use super::edits::{Edit, Edits, Kind};
use super::knowledge::Knowledge;
use super::steps::Steps;
use super::timeline::Timeline;
use crate::circumstances::Circumstances;
use crate::history::{Answer, Attempt, Call, Text, Verdict};

/// A token keeps what `brief` claims have told of so many items.
const MAX_ITEMS_TOLD: usize = 32;

/// The `brief` claims behind the attempt's token of which that may be *blurred*: it cannot tell which edits they showed.
/// Those are repeats that were sent behind `shown.`, and those that there is no room to keep. A list ends that.
pub fn blurred_answers<'a>(
    timeline: &Timeline<'a>,
    steps: &Steps,
    index: usize,
) -> impl Iterator<Item = &'a Attempt> {
    let shows_list = |at: usize| match &timeline.attempts[at].answer {
        Answer::Shown { .. } => true,
        Answer::Decided { outcome, list: Some(_), .. } => {
            steps.taken.get(&outcome.position).is_some_and(|step| step.first_hand == Some(at))
        }
        _ => false,
    };
    let (mut unvisited, mut repeats, mut since_list) = (BTreeSet::from([index]), BTreeSet::new(), Vec::new());
    let mut has_join = false;
    while let Some(at) = unvisited.pop_last() {
        if !shows_list(at) {
            let link = &timeline.links[at];
            unvisited.extend(link.givers().chain(link.repeats_shown.iter().copied()));
            repeats.extend(link.repeats_shown.iter().copied());
            since_list.push(at);
            has_join |= unvisited.len() > 1;
        }
    }
    // The newest claims are kept. A join may put any of them first.
    let told_by = |at: &usize| items_told(timeline.attempts[*at]);
    let mut told = BTreeSet::from_iter(since_list.iter().filter(|_| has_join).flat_map(told_by));
    since_list.retain(|at| {
        told.extend(told_by(at));
        told.len() > MAX_ITEMS_TOLD || repeats.contains(at)
    });
    since_list.into_iter().map(|at| timeline.attempts[at]).filter(|it| !items_told(it).is_empty())
}

/// The items whose quantities a `brief` claim has told.
fn items_told(attempt: &Attempt) -> Vec<&Text> {
    let Some(outcome) = attempt.answer.outcome().filter(|_| attempt.brief) else { return Vec::new() };
    match (&attempt.call, outcome.verdict) {
        (Call::Claim { item, .. }, Verdict::Won | Verdict::Absent) => vec![item],
        (Call::ClaimAll { .. }, Verdict::Won) => outcome.quantities.keys().collect(),
        (Call::ClaimAll { .. }, Verdict::Absent) => outcome.item.iter().collect(),
        _ => Vec::new(),
    }
}

/// An edit that was refused for its token.
pub struct Refused<'a> {
    pub attempt: &'a Attempt,
    /// What the token surely covers.
    pub past: &'a Knowledge,
    pub edits: &'a Edits<'a>,
    pub run: &'a Circumstances,
}

impl Refused<'_> {
    /// Only an increase can change the result, unless the token is too old as well.
    pub fn may_be_stale(&self) -> bool {
        let matters = |at: usize| self.edits.all[at].amount > 0 && self.may_be_unseen(at);
        self.slots().any(|slot| self.may_stand(slot).any(matters)) || self.may_be_too_old()
    }

    pub fn may_be_too_old(&self) -> bool {
        let max = self.run.max_standing_edits;
        self.slots().filter(|&slot| self.edits.slots[slot].key.field.is_none()).any(|slot| {
            self.may_stand(slot).count() > max
                && self.may_stand(slot).filter(|&at| self.may_be_unseen(at)).count() >= max / 2
        })
    }

    /// Whether the result may depend on an edit of which that [blurred](blurred_answers) claim cannot tell.
    /// A replica that lacks such an edit cannot know of which item it is. Only `stale_token` may then meet an item that the claim did not tell.
    pub fn may_depend_on(&self, claim: &Attempt, code: ErrorCode) -> bool {
        let is_in_doubt = |at: usize| {
            !self.run.precedes(claim.answered_us, self.edits.all[at].sent_us) && self.may_be_unseen(at)
        };
        let told = items_told(claim);
        let is_told = |slot: &usize| self.edits.slots[*slot].key.item.is_some_and(|it| told.contains(&it));
        let (ours, theirs) = (&self.attempt.route, &claim.route);
        let may_lag = ours.node != theirs.node
            || ours.passed_on
            || theirs.passed_on
            || self.run.had_failed_disk(self.attempt);
        let may_lack =
            |edit: &Edit| may_lag && (edit.copies > 1 || !edit.was_held_for(self.attempt, self.run));
        let takes_told = self.takers().filter_map(Call::item).any(|it| told.contains(&it));
        self.slots().filter(is_told).any(|slot| self.may_stand(slot).any(is_in_doubt))
            || (takes_told || code == ErrorCode::StaleToken)
                && self.edits.all.iter().enumerate().any(|(at, edit)| is_in_doubt(at) && may_lack(edit))
    }

    /// The edits that the error's token must cover, since its replica had acknowledged them.
    pub fn held(&self) -> Vec<usize> {
        let of_slots = self.slots().flat_map(|slot| &self.edits.slots[slot].edits).copied();
        of_slots.filter(|&at| self.edits.all[at].was_held_for(self.attempt, self.run)).collect()
    }

    fn takers(&self) -> impl Iterator<Item = &Call> {
        self.attempt.call.parts().iter().filter(|part| Call::takes_away(part))
    }

    fn slots(&self) -> impl Iterator<Item = usize> {
        self.takers().flat_map(|part| self.edits.slots_of(part))
    }

    fn may_stand(&self, slot: usize) -> impl Iterator<Item = usize> {
        self.edits.slots[slot].edits.iter().copied().filter(|&at| {
            let edit = &self.edits.all[at];
            edit.kind != Kind::Remove && !self.run.precedes(self.attempt.answered_us, edit.sent_us)
        })
    }

    /// The token may cover another copy than the replica has. A library may send an older token than its session's.
    fn may_be_unseen(&self, edit: usize) -> bool {
        let route = &self.attempt.route;
        let is_unreadable = route.predates_token && self.run.had_failed_disk(self.attempt);
        !self.past.arrived[edit] || self.may_be_another_copy(edit) || route.through_library || is_unreadable
    }

    /// `after` sees every copy of the edits that it names.
    fn may_be_another_copy(&self, edit: usize) -> bool {
        let edit = &self.edits.all[edit];
        let is_named = edit.acks.iter().any(|it| self.attempt.after.contains(&it.attempt.id));
        let is_repeated = edit.copies > 1 && !self.run.precedes(self.attempt.answered_us, edit.repeated_us);
        !edit.is_genuine() || is_repeated && !is_named
    }
}
