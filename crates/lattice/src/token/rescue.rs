//! What a stranded session stops needing when it sends an edit again.
//!
//! A token cannot tell its session's edits from those of a token that it was begun with, or has joined. So from format 7
//! on it keeps the dots of all the edits that were [made](super::Extension::made) under it, and lets go of one only on proof.

use super::{Recent, Token};
use crate::bounds::MAX_SPANS;
use crate::spans::Spans;
use crate::{Dot, Span};

/// Enough for sixteen tokens that are full. Beyond that all are forgotten, so that the next resends find room.
const MAX_RESENT_RUNS: usize = 4096;

/// The runs of the first copies whose edits were sent again to one replica of an object. It has a copy of each.
/// If it forgets them, a session that does not enclose its runs must only send those edits once more.
#[derive(Clone, Default)]
pub struct ResentRuns(Spans);

impl Token {
    /// For an edit that is sent again: lets go of the first copies that the session has replaced.
    ///
    /// Those were `resent` here, or `answered` encloses their runs. So it must for an edit that a list has shown before
    /// its answer came, since that passes for another's.
    pub fn let_go_of_copies(&mut self, answered: &Self, resent: &mut ResentRuns) {
        if resent.0.iter().nth(MAX_RESENT_RUNS).is_some() {
            *resent = ResentRuns::default();
        }
        resent.0.extend(answered.extension.iter().flat_map(|it| it.run.iter()));
        let mut needed = self.frontier.seen.clone();
        needed.retain(|dot| !answered.frontier.seen.has(dot));
        self.join(answered);
        let runs = answered.enclosed();
        if let Some(runs) = runs {
            self.others = self.others.iter().filter_map(|dot| runs.before_runs(dot)).collect();
        }
        needed.join(&self.others);
        if let Some(extension) = &mut self.extension {
            let left = Vec::from_iter(extension.made.iter().filter_map(|it| unreplaced(it, &resent.0, runs)));
            needed.join(&left.iter().map(|it| it.last_dot()).collect());
            extension.made.clear();
            extension.made.extend(left);
        }
        self.frontier.seen = needed;
    }

    /// Of a join of [runs](Self::run_only): the last dot up to this one that may be another's edit.
    fn before_runs(&self, dot: Dot) -> Option<Dot> {
        let run = self.own().and_then(|own| own.spans.around(dot));
        let number = run.map_or(dot.number, |it| it.after);
        (number > self.saw.get(dot.origin)).then_some(Dot { number, ..dot })
    }

    /// Before a read. A part that needs nothing may have seen edits that were made under another token, which the read shows.
    pub(super) fn need_what_it_has_only_seen(&mut self, recent: &[Recent]) {
        // A token of format 6 has neither makers nor made edits.
        let Some(extension) = self.extension.as_ref().filter(|it| !it.makers.is_empty()) else { return };
        let is_accounted_for = |dot: Dot| extension.made.around(dot).is_some() || extension.spread.has(dot);
        let is_only_seen = |it: &&Recent| {
            !self.others.has(it.dot)
                && self.frontier.seen.has(it.dot)
                && !is_accounted_for(it.dot)
                && !self.named(it.name.id).and_then(|it| it.dot).is_some_and(is_accounted_for)
        };
        let only_seen = recent.iter().filter(is_only_seen).map(|it| it.dot).collect();
        self.others.join(&only_seen);
    }

    /// The oldest spans become one. A rescue then needs the others' edits between them too.
    pub(super) fn shorten_made(&mut self) {
        let Some(extension) = &mut self.extension else { return };
        let dropped = extension.made.keep_newest(MAX_SPANS);
        if !dropped.is_empty() {
            extension.made.extend(dropped.iter().map(|dot| Span { after: 0, ..Span::of(dot) }));
        }
    }
}

/// The span up to its last dot that is in neither kind of run.
fn unreplaced(mut span: Span, resent: &Spans, enclosed: Option<&Token>) -> Option<Span> {
    while span.after < span.last {
        let dot = enclosed.map_or(Some(span.last_dot()), |runs| runs.before_runs(span.last_dot()))?;
        let last = resent.around(dot).map_or(dot.number, |run| run.after);
        if std::mem::replace(&mut span.last, last) == last {
            return Some(span);
        }
    }
    None
}
