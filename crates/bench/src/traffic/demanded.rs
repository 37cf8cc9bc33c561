//! Which failures no store could have spared a shopper, given the promises and the faults.
//!
//! The code alone does not tell: a node that is merely late says `behind` too. So a failure counts as demanded only if
//! the benchmark knows its cause. It knows nothing of random faults, nor of the edits of a household's other region.

use std::time::{Duration, Instant};

use trellis_api::{ErrorCode, Member};

use crate::faults::{Absence, Cause};

/// An edit that was answered longer than this before its node went away must have left it.
const LEAVES_WITHIN: Duration = Duration::from_millis(200);
/// A list can show an edit just before that edit's own answer is read.
const OVERTAKEN_BY: Duration = Duration::from_millis(20);

/// What the benchmark knows about a call that has failed.
pub struct Failure<'a> {
    /// Of its last attempt.
    pub code: ErrorCode,
    pub is_read: bool,
    /// Of the list's replicas, while the call was under way.
    pub absences: &'a [Absence],
    pub replicas: usize,
    /// The one region that the shopper can reach, if it cannot reach all.
    pub confined_to: Option<&'a str>,
    /// The edits of the list that nodes have answered for the shopper's side.
    pub edits: &'a [Taken<'a>],
    /// When the session last had an answer from each region.
    pub last_answers: &'a [(&'a str, Instant)],
}

pub struct Taken<'a> {
    pub by: &'a Member,
    pub at: Instant,
    /// By the session whose call has failed.
    pub is_own: bool,
}

impl Failure<'_> {
    /// No other is ever demanded.
    pub const CODES: [ErrorCode; 4] =
        [ErrorCode::NoMajority, ErrorCode::SessionUnreachable, ErrorCode::Behind, ErrorCode::SessionLost];

    pub fn is_demanded(&self) -> bool {
        match self.code {
            ErrorCode::NoMajority => self.lacks_majority(),
            // A rescue brings a session's own edits along.
            ErrorCode::SessionUnreachable => self.absences.iter().any(|it| self.has_seen_stranded(it, false)),
            ErrorCode::Behind if self.is_read => self.absences.iter().any(|absence| {
                (absence.cause != Cause::CutOff || self.was_answered_across(absence))
                    && self.has_seen_stranded(absence, true)
            }),
            ErrorCode::SessionLost => {
                self.absences.iter().any(|it| it.cause == Cause::Wiped && self.has_seen_stranded(it, true))
            }
            _ => false,
        }
    }

    fn lacks_majority(&self) -> bool {
        let away = || self.absences.iter().filter(|it| it.cause != Cause::Wiped);
        let nodes: foldhash::HashSet<_> = away().map(|it| &it.node.name).collect();
        2 * nodes.len() >= self.replicas
            || away().any(|it| it.cause == Cause::CutOff && Some(&*it.node.region) == self.confined_to)
    }

    /// Whether the session's token may cover an edit that only the absent node has.
    fn has_seen_stranded(&self, absence: &Absence, counts_own: bool) -> bool {
        let last_answer = self.last_answers.iter().find(|(region, _)| *region == absence.node.region);
        self.edits.iter().any(|edit| {
            let is_stranded = edit.by.name == absence.node.name
                && edit.at + LEAVES_WITHIN >= absence.from
                && (absence.cause == Cause::CutOff || edit.at <= absence.from + LEAVES_WITHIN);
            let is_seen = last_answer.is_some_and(|(_, answered)| *answered + OVERTAKEN_BY >= edit.at);
            is_stranded && is_seen && (counts_own || !edit.is_own)
        })
    }

    /// Otherwise the cut-off node itself has all that a read needs.
    fn was_answered_across(&self, cut: &Absence) -> bool {
        self.last_answers.iter().any(|(region, at)| *region != cut.node.region && *at > cut.from)
    }
}

#[test]
fn a_failure_is_demanded_only_if_the_session_has_seen_what_is_out_of_reach() {
    use ErrorCode::*;

    use crate::faults::{Absences, Fault};

    let member = |region: &str| Member { name: region.into(), region: region.into(), ..Member::default() };
    let (members, start) = (["west", "north", "east"].map(member), Instant::now());
    let at = |millis| start + Duration::from_millis(millis);
    let is_demanded = |fault: fn(Vec<String>) -> Fault, code, edited, is_own, answered, confined_to| {
        let absences = Absences::default();
        absences.note(&members, &fault(vec!["west".into()]), at(10_000));
        let failure = Failure {
            code,
            is_read: code == Behind,
            absences: &absences.during(at(15_000)..at(16_000)),
            replicas: 3,
            confined_to,
            edits: &[Taken { by: &members[0], at: at(edited), is_own }],
            last_answers: &[("west", at(answered))],
        };
        failure.is_demanded()
    };
    assert!(is_demanded(Fault::Pause, Behind, 9990, true, 9990, None));
    assert!(!is_demanded(Fault::Pause, Behind, 9000, true, 9990, None), "it had time to spread");
    assert!(!is_demanded(Fault::Pause, Behind, 9990, false, 9900, None), "the session never saw it");
    assert!(!is_demanded(Fault::Slow, Behind, 9990, true, 9990, None));
    assert!(!is_demanded(Fault::Cut, Behind, 12_000, true, 12_000, None), "west could have answered");
    assert!(!is_demanded(Fault::Pause, Overloaded, 9990, true, 9990, None));
    assert!(is_demanded(Fault::Cut, SessionUnreachable, 12_000, false, 13_000, None));
    assert!(!is_demanded(Fault::Cut, SessionUnreachable, 12_000, true, 13_000, None), "it can be rescued");
    assert!(is_demanded(Fault::Cut, NoMajority, 0, true, 0, Some("west")));
    assert!(!is_demanded(Fault::Cut, NoMajority, 0, true, 0, Some("east")));
    assert!(!is_demanded(Fault::Cut, NoMajority, 0, true, 0, None));
}
