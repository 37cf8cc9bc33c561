//! What an edit has seen of one item through its session's [own edits](OwnEdits), which lie between others' that it has not seen.

use std::borrow::Cow;
use std::collections::BTreeSet;

use super::bind::Terms;
use super::count::Fate;
use super::pile::Pile;
use super::row::Row;
use super::{Items, Part};
use crate::token::{OwnEdits, SeenWhole};
use crate::{Dot, EditId, ItemKey, Origin, Point, Rejected, Seen, Span};

/// So many of an origin's rows are looked at for one request. The next goes on from there.
const MAX_ROWS_PASSED: usize = 256;

impl Items {
    /// The vector of its binding.
    pub(super) fn saw_of<'t>(&self, terms: &'t Terms, item: &[u8]) -> Cow<'t, Seen> {
        match terms.own.and_then(|own| own.seen_whole(item)) {
            Some(whole) => Cow::Owned(
                self.bindable(terms.saw.iter().chain(whole.iter()).collect(), terms.submission.ahead),
            ),
            None => Cow::Borrowed(&terms.saw),
        }
    }

    /// The spans of its binding: those that may have an edit of the item which it does not cover otherwise.
    pub(super) fn spans_of(
        &self,
        terms: &Terms,
        item: &[u8],
        pile: Pile,
        is_named: impl Fn(EditId) -> bool,
    ) -> Vec<Span> {
        let Some(own) = terms.own.filter(|it| it.items.may_have(item)) else { return Vec::new() };
        let saw = self.saw_of(terms, item);
        let has_more = |span: Span| self.lacks(terms, span) || pile.within(span).any(|row| !is_named(row.id));
        own.spans.iter().filter(|span| !saw.has(span.last_dot()) && has_more(*span)).collect()
    }

    /// Refuses rows that would have to take an edit if it is their session's, and to leave it if it is another's.
    pub(super) fn check_blur(
        &self,
        terms: &Terms,
        item: &[u8],
        pile: Pile,
        rows: &[Row],
    ) -> Result<(), Rejected> {
        let Some(own) = terms.own.filter(|it| !it.blurred.is_empty() && it.items.may_have(item)) else {
            return Ok(());
        };
        let (counted, saw) = (pile.count(Point::Merged), self.saw_of(terms, item));
        let is_in_doubt = |other: Row| {
            let would_take = |row: &Row| {
                row.kind.reaches(row.field, other.field) || row.amount < 0 && other.kind.is_increase()
            };
            rows.iter().any(|row| would_take(row) && !pile.cx.covers(row.binding, &other))
                && counted.fate(&other) != Fate::Spent
        };
        let has_doubt = |Dot { origin, number: last }| {
            let span = Span { origin, after: saw.get(origin), last };
            span.after < last && (self.lacks(terms, span) || pile.within(span).any(is_in_doubt))
        };
        match own.blurred.iter().any(has_doubt) {
            true if terms.must_be_fresh() || terms.accepted.saw_all => Err(Rejected::StaleToken),
            true => Err(Rejected::TokenTooOld),
            false => Ok(()),
        }
    }

    /// How far the session has made or seen every edit of its long items.
    ///
    /// One unseen edit of another item holds its vector back for good. Its own edits would then be summed and blurred as
    /// if they were others', and it would get `token_too_old`.
    pub(super) fn seen_whole(&self, terms: &Terms, parts: &[Part]) -> Vec<SeenWhole> {
        let Some(own) = terms.own.filter(|_| self.piles.has_long()) else { return Vec::new() };
        let items = BTreeSet::from_iter(parts.iter().map(|part| part.item)).into_iter();
        let piles =
            items.map(|item| (item, self.piles.get(self.context(), item))).filter(|it| it.1.long.is_some());
        let whole = |(item, pile)| {
            Some(SeenWhole {
                item: ItemKey::of(item),
                seen: self.pass_own_rows(own, pile, &self.saw_of(terms, item))?,
                is_shown: false,
            })
        };
        piles.filter_map(whole).collect()
    }

    fn pass_own_rows(&self, own: &OwnEdits, pile: Pile, saw: &Seen) -> Option<Seen> {
        // A sum's rows have the dots of some edits, and the amounts of others.
        let has_seen = |dot: Dot| saw.iter().any(|it| self.retired.reach(it, dot.origin) >= dot.number);
        if !pile.count(Point::Merged).seals().all(|seal| seal.binding.saw().all(has_seen)) {
            return None;
        }
        let last_own = |origin: Origin| {
            let rows = pile.within(Span { origin, after: saw.get(origin), last: u64::MAX });
            rows.map(|row| row.dot)
                .take_while(|dot| own.spans.around(*dot).is_some())
                .take(MAX_ROWS_PASSED)
                .last()
        };
        let has_no_shadow = |dot: &Dot| self.seen.merged.get(dot.shadow().origin) == 0;
        let passed = self.seen.merged.iter().filter(has_no_shadow).filter_map(|last| last_own(last.origin));
        Some(passed.collect()).filter(|it: &Seen| !it.is_empty())
    }

    fn lacks(&self, terms: &Terms, span: Span) -> bool {
        !self.seen.merged.has(span.last_dot()) && terms.submission.ahead.get(span.origin) > 0
    }
}
