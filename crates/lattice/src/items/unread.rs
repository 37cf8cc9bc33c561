//! What an edit has seen of one item through its session's [own edits](crate::token::OwnEdits), which lie between others' that it has not seen.

use std::borrow::Cow;
use std::collections::BTreeSet;

use super::bind::Terms;
use super::count::Fate;
use super::pile::Pile;
use super::row::{Row, unpack};
use super::work::ROW_READ;
use super::{Items, Part};
use crate::bounds::{MAX_ROWS_PASSED, crossed};
use crate::token::{SeenWhole, Source};
use crate::{Dot, EditId, ItemKey, Point, Rejected, Seen, Span};

/// One answer in so many tells of a run. A run that is summed has hundreds that could.
const RUN_SHARE: u64 = 8;

/// Whether one of the rows leaves the other only because it has not seen it.
fn is_spared(pile: Pile, rows: &[Row], other: &Row) -> bool {
    let would_take =
        |row: &Row| row.kind.reaches(row.field, other.field) || row.amount < 0 && other.kind.is_increase();
    rows.iter().any(|row| would_take(row) && !pile.cx.covers(row.binding, other))
}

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

    /// The spans of its binding: those that may have an edit which the `takers` bear on, and do not cover otherwise.
    pub(super) fn spans_of(
        &self,
        terms: &Terms,
        item: &[u8],
        pile: Pile,
        takers: &[&Part],
        is_named: impl Fn(EditId) -> bool,
    ) -> Vec<Span> {
        let Some(own) = terms.own.filter(|it| it.items.may_have(item)) else { return Vec::new() };
        let saw = self.saw_of(terms, item);
        let matters = |row: Row| takers.iter().any(|part| part.bears_on(&row)) && !is_named(row.id);
        let has_more = |span: Span| self.lacks(terms, span) || pile.within(span).any(matters);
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
        let Some(own) = terms.own.filter(|it| it.blurred_for(item).is_some()) else {
            return Ok(());
        };
        let (counted, saw) = (pile.count(Point::Merged), self.saw_of(terms, item));
        let is_in_doubt = |other: Row| is_spared(pile, rows, &other) && counted.fate(&other) != Fate::Spent;
        // An edit that is lacking here may be of any item. The binding has the session's own, whatever they are.
        let lacks_only_own = |Span { origin, after, last }| {
            let run = own.spans.around(Dot { origin, number: last });
            run.is_some_and(|it| it.origin == origin && it.after <= after.max(self.seen.merged.get(origin)))
        };
        let has_doubt = |Dot { origin, number: last }| {
            let span = Span { origin, after: saw.get(origin), last };
            span.after < last
                && (self.lacks(terms, span) && !lacks_only_own(span) || pile.within(span).any(is_in_doubt))
        };
        let retired = self.retired.stood_for(own.blurred.retirements());
        match own.blurred.iter().chain(retired).any(has_doubt) {
            true if terms.must_be_fresh() || terms.accepted.saw_all => Err(Rejected::StaleToken),
            true => Err(Rejected::TokenTooOld),
            false => Ok(()),
        }
    }

    /// Whether the rows would take more under the token that theirs encloses. Refuses them if this replica cannot tell.
    pub(super) fn may_have_seen_more(
        &self,
        terms: &Terms,
        item: &[u8],
        pile: Pile,
        rows: &[Row],
    ) -> Result<bool, Rejected> {
        let is_open = |_: &_| !terms.accepted.is_resent && !terms.was_answered();
        let Some(wider) = terms.submission.token.enclosed().filter(is_open) else { return Ok(false) };
        let (counted, saw) = (pile.count(Point::Merged), self.saw_of(terms, item));
        let blurred = wider.own().and_then(|it| it.blurred_for(item));
        let whole = wider.own().into_iter().flat_map(|own| &own.whole);
        let shown = whole.filter(|it| it.source != Source::OwnEdits && it.item == ItemKey::of(item));
        let mut told = shown.map(|it| &it.seen).chain(blurred).flat_map(Seen::iter);
        if told.any(|dot| !saw.has(dot) && self.lacks(terms, Span::of(dot))) {
            return Err(Rejected::StaleToken);
        }
        let is_seen = |row: &Row| {
            wider.has_seen_of(item, row.dot)
                || blurred.is_some_and(|it| it.has(row.dot))
                || wider.named_ids().any(|id| id == row.id)
        };
        let mut unseen = unpack(pile.beyond(&saw)).inspect(|_| self.work.add(ROW_READ));
        Ok(unseen.any(|it| is_seen(&it) && is_spared(pile, rows, &it) && counted.fate(&it) != Fate::Spent))
    }

    /// How far the session has made or seen every edit of the items that it keeps editing.
    ///
    /// One unseen edit of another item holds its vector back for good. Its own edits would then be summed and blurred as
    /// if they were others', and it would get `token_too_old`.
    ///
    /// No concurrent edit's token has the others. So a few answers in a long run of unseen edits say where that begins, and
    /// their join [goes on from there](crate::token::OwnEdits::lengthen_whole).
    pub(super) fn seen_whole(&self, terms: &Terms, parts: &[Part]) -> Vec<SeenWhole> {
        let may_tell_of_a_run = terms.id.0.is_multiple_of(RUN_SHARE) && self.piles.has_long();
        let is_first = terms.own.is_none() && parts.len() == 1;
        if terms.accepted.was_current || terms.accepted.saw_all || is_first && !may_tell_of_a_run {
            return Vec::new();
        }
        let whole = |item: &[u8]| {
            let (seen, passed) = self.pass_own_rows(terms, item)?;
            let own_rows = passed + parts.iter().filter(|part| part.item == item).count();
            let is_kept = terms.own.is_some_and(|own| own.seen_whole(item).is_some());
            let is_in_a_run = || {
                let saw = self.saw_of(terms, item);
                !seen.is_empty() && self.pile_to_bind(item).beyond(&saw).nth(MAX_ROWS_PASSED).is_some()
            };
            let is_due = is_kept || own_rows > 1 || may_tell_of_a_run && is_in_a_run();
            is_due.then(|| SeenWhole { item: ItemKey::of(item), seen, source: Source::OwnEdits })
        };
        match parts {
            [only] => Vec::from_iter(whole(only.item)),
            _ => BTreeSet::from_iter(parts.iter().map(|part| part.item))
                .into_iter()
                .filter_map(whole)
                .collect(),
        }
    }

    /// Goes through each origin's rows of the item until one is another's. Also says how many it has passed.
    fn pass_own_rows(&self, terms: &Terms, item: &[u8]) -> Option<(Seen, usize)> {
        let (pile, saw) = (self.pile_to_bind(item), self.saw_of(terms, item));
        // A sum's rows have the dots of some edits, and the amounts of others.
        let has_seen = |dot: Dot| saw.iter().any(|it| self.retired.reach(it, dot.origin) >= dot.number);
        if self.outline().has_seal
            && !pile.count(Point::Merged).seals().all(|seal| seal.binding.saw().all(has_seen))
        {
            return None;
        }
        let (mut seen, mut passed) = (Seen::NONE, 0);
        let is_own = |dot: Dot| terms.own.is_some_and(|own| own.spans.around(dot).is_some());
        let has_no_shadow = |last: &Dot| {
            !self.seen.merged.iter().any(|it| it.origin.is_shadow() && last.origin.stands_for(it.origin))
        };
        for last in
            self.seen(Point::Merged).iter().filter(|it| it.is_edit() && !saw.has(*it)).filter(has_no_shadow)
        {
            let span = Span { origin: last.origin, after: saw.get(last.origin), last: last.number };
            let mut dots = pile.within(span).map(|row| row.dot).enumerate().peekable();
            while let Some((_, dot)) =
                dots.next_if(|(nth, dot)| is_own(*dot) && !crossed!(MAX_ROWS_PASSED, *nth >= MAX_ROWS_PASSED))
            {
                seen.add(dot);
                passed += 1;
            }
            let number = dots.peek().map_or(last.number, |(_, next)| next.number - 1);
            if number > span.after {
                seen.add(Dot { number, ..last });
            }
        }
        Some((seen, passed))
    }

    fn lacks(&self, terms: &Terms, span: Span) -> bool {
        !self.seen.merged.has(span.last_dot()) && terms.submission.ahead.get(span.origin) > 0
    }
}
