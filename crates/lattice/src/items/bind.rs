//! From a request to rows. This is the only place where a replica's own state has a say in what an edit means.
//!
//! - An edit that takes is bound to what its token saw and what `after` names. Only one that can have no other copy is
//!   bound to all that the replica has.
//!
//! The rest matters only to a [replay](super::replay), which any item may turn out to need.
//!
//! - An increase is placed above all that the replica or the token knows. A decrease is placed with the newest that it saw,
//!   so it never takes from an add that came after it.
//! - Either [holds down](super::replay::order) each edit that it names, unless that has a copy here within its token's clock.
//!   Whoever merges this change has all that this replica has, and no copy of it goes below that clock.

use std::collections::BTreeSet;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::binding::{NewBinding, Order};
use super::erased::Masks;
use super::pile::Pile;
use super::puts::Rank;
use super::replay::order;
use super::row::{Age, Kind, MAX_PLACE, Row, unpack};
use super::work::ROW_READ;
use super::{Items, Part, doubt};
use crate::token::{ItemFilter, Mark, Name, OwnEdits, Stretch};
use crate::{Accepted, Dot, EditId, Point, Rejected, RequestId, Seen, Submission};

/// An edit goes this much higher for each earlier one whose place nobody here knows. That one then seldom has to move.
const ROOM_FOR_UNKNOWN_EDIT: u64 = 1 << 24;

const PLACES_PER_MILLI: u64 = 1 << 16;
/// Places that are further ahead of the time than this come of a wrong clock.
const MAX_LEAD: u64 = 1000 * PLACES_PER_MILLI;

/// From format 5 on. The unknown edit's replica may have made room too, any number of times. So room is made by going
/// up to the time, which no earlier room has passed.
fn above_unknown_edits(base: u64, edits: u64, unix_millis: u64) -> u64 {
    let now = unix_millis.saturating_add(1).saturating_mul(PLACES_PER_MILLI).min(MAX_PLACE / 2);
    let room = if base > now + MAX_LEAD { edits * ROOM_FOR_UNKNOWN_EDIT } else { PLACES_PER_MILLI >> 6 };
    base.saturating_add(room).clamp(now, MAX_PLACE)
}

/// What the rows of one request share.
pub(super) struct Terms<'a> {
    pub submission: &'a Submission<'a>,
    pub id: EditId,
    pub age: Age,
    batch: u32,
    pub accepted: Accepted,
    /// What its takers have seen by dots, and the lowest place for them.
    pub saw: Seen,
    clock: u64,
    /// The session's edits beyond `saw`.
    pub own: Option<&'a OwnEdits>,

    /// Those in its `after` that may come at any later time.
    pub awaited: Vec<EditId>,
}

/// What the parts on one item have seen.
pub(super) struct Bound {
    of_adds: NewBinding,
    of_takers: Option<NewBinding>,
    /// For a decrease that follows an increase in its own batch.
    with_own: Option<NewBinding>,
    /// The highest place of all that, as far as it is known here.
    clock: u64,
}

/// The [order](Order) of a binding's names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Awaited,
    Followed,
    Held,
    Covered,
}

impl Items {
    pub(super) fn terms<'a>(
        &self,
        submission: &'a Submission,
        parts: &[Part],
    ) -> Result<Terms<'a>, Rejected> {
        let Submission { request, token, ahead, hidden, lacks_object, .. } = *submission;
        let (id, merged) = (request.edit_id(), self.seen(Point::Merged));
        let age = match (request.id, request.writer) {
            // Only its repeats must be held against the watermark of the nodes' ids.
            (Some(id), Some(writer)) if request.is_first_copy => Age::DatedBy(writer, id.unix_millis()),
            (Some(id), writer) => Age::of_id(id, writer, token),
            (None, Some(writer)) if request.number > 0 => Age::Numbered(writer, request.number),
            (None, _) => return Err(Rejected::Malformed),
        };
        let is_blind = lacks_object && parts.iter().any(|part| part.kind.is_removal());
        let saw_all = request.is_first_copy && !request.only_seen && !is_blind;
        let (mut base, mut clock, mut saw) = (self.clock.max(token.clock), token.clock, token.saw.clone());
        let is_unknown =
            |it: &&RequestId| Some(**it) != request.id && self.is_unknown(submission, (**it).into());
        // The lowest copy speaks. That must be the first, if it has seen more than any token can tell a repeat.
        let is_blind_repeat = !request.is_first_copy
            && request.answered.is_none()
            && request.id.is_some_and(RequestId::is_made_by_a_node);
        let later_add = is_blind_repeat.then(|| self.lowest_add_after(id, age, parts)).flatten();
        // A decrease that went above that could take from it.
        let goes_higher = is_blind_repeat && later_add.is_none();
        clock = clock.max(later_add.unwrap_or(0).saturating_sub(1));
        if let unknown @ 1.. = request.after.iter().filter(is_unknown).count() as u64 + u64::from(goes_higher)
        {
            // A caller's id may have any time.
            let made_at = age.millis().filter(|_| goes_higher).unwrap_or(0);
            base = match token.is_extended() {
                true => above_unknown_edits(base, unknown, submission.unix_millis.max(made_at)),
                false => base.saturating_add(unknown * ROOM_FOR_UNKNOWN_EDIT).min(MAX_PLACE),
            };
            clock = base;
        }
        let mut own = token.own();
        if saw_all {
            // The answer of format 4 covers the token's whole frontier, and says that the edit has seen it.
            let beyond = if token.is_extended() { hidden } else { ahead };
            (clock, saw) = (base, merged.iter().chain(beyond.iter()).chain(saw.iter()).collect());
        } else if let Some(answered) = &request.answered {
            let first = answered.answer.filter(|it| it.is_to(id)).ok_or(Rejected::NotItsAnswer)?;
            // A newer token has the places of the session's later adds, which a decrease must not pass.
            (base, clock) = (first.base, clock.min(first.base));
            if first.saw_all {
                (clock, saw, own) = (base, answered.saw.clone(), answered.own());
            }
        }
        // The disk may lack decreases that every replica has shown.
        let may_lack_earlier = submission.is_unverified && token.is_extended() && request.answered.is_none();
        if may_lack_earlier && later_add.is_none() && parts.iter().any(|it| it.kind.takes_new_place()) {
            base = above_unknown_edits(base, 0, submission.unix_millis);
        }
        let saw = self.bindable(saw, ahead);

        let batch = if parts.len() > 1 { (xxh3_64(&request.edit) as u32).max(1) } else { 0 };
        let name = Name::of_any_request(id);
        let (was_current, is_resent) = (token.saw.covers(merged), request.answered.is_some());
        let mut items = ItemFilter::default();
        parts.iter().for_each(|part| items.join(ItemFilter::of(Name::hash_of_item(part.item))));
        let accepted = Accepted {
            name,
            ids: age.bound(),
            maker: Stretch::ANY,
            items,
            parts: parts.len(),
            seen_whole: Vec::new(),
            copy: None,
            base,
            was_current,
            had_all: ahead.is_empty(),
            saw_all,
            is_resent,
            is_repeat: false,
        };
        let mut terms = Terms { submission, id, age, batch, accepted, saw, clock, own, awaited: Vec::new() };
        let row = terms.row(0, &parts[0]);
        terms.accepted.name = row.name(parts[0].item);
        terms.accepted.maker = match age {
            Age::DatedByANode(millis) if !request.is_first_copy => Stretch::at(Mark::OF_A_NODE, millis),
            _ => row.maker(),
        };
        Ok(terms)
    }

    /// Of the items that these parts decrease, the lowest increase that has seen their first copy and does not name it.
    /// That copy is below it. In format 4, any increase with a later id may have.
    fn lowest_add_after(&self, id: EditId, age: Age, parts: &[Part]) -> Option<u64> {
        let items = BTreeSet::from_iter(parts.iter().filter(|it| it.amount < 0).map(|it| it.item));
        let piles = Vec::from_iter(items.into_iter().map(|item| self.piles.get(self.context(), item)));
        let young = piles.iter().flat_map(|pile| unpack(pile.beyond(&self.settled().passed)));
        let rows = young.inspect(|_| self.work.add(ROW_READ));
        let is_later = |row: &Row| match row.is_listed {
            true => doubt::has_seen_unnamed(row, id, age),
            false => row.age.millis().is_none() || row.age.millis() >= age.millis(),
        };
        rows.filter(|row| row.kind.is_increase() && is_later(row)).map(|row| row.place).min()
    }

    /// A token's vector, as a binding has it.
    pub(super) fn bindable(&self, mut saw: Seen, ahead: &Seen) -> Seen {
        // The retired edits were agreed here before they were retired, and the token has all that was agreed by then.
        if saw.retirements() > self.seen(Point::Merged).retirements() {
            saw.join(self.seen(Point::Agreed));
        }
        saw.retain(|dot| !dot.is_edit() || self.seen.merged.get(dot.origin) > 0 || ahead.get(dot.origin) > 0);
        saw
    }

    /// Whether neither this replica nor the token has the edit.
    pub(super) fn is_unknown(&self, submission: &Submission, id: EditId) -> bool {
        submission.token.names().all(|it| it.id != id) && !self.has_row_with(id)
    }

    /// `takers` are the request's parts that take from the item.
    pub(super) fn bind(&self, terms: &Terms, item: &[u8], pile: Pile, takers: &[&Part]) -> Bound {
        let takes = !takers.is_empty();
        let (Submission { request, token, ahead, .. }, hash) = (terms.submission, Name::hash_of_item(item));
        let in_token = token.names().filter(|it| [hash, Name::ANY_ITEM].contains(&it.item)).map(|it| it.id);
        let unseen = token.stands_in().then(|| unpack(pile.beyond(&terms.saw))).into_iter().flatten();
        let in_token =
            in_token.chain(unseen.filter(|it| token.has_resent(it.id, it.dot, it.place)).map(|it| it.id));
        let in_after = request.after.iter().map(|id| EditId::from(*id));
        let [mut of_adds, mut of_takers] = <[SmallVec<[(EditId, Role); 8]>; 2]>::default();
        let (mut clock, saw) = (terms.clock, self.saw_of(terms, item));
        let named = in_token.map(|id| (id, false)).chain(in_after.map(|id| (id, true)));
        // It must be able to [void](super::awaited::voids) a repeat of each edit that it follows.
        let may_void = terms.submission.is_of_format_6 && takers.iter().any(|it| it.kind.is_removal());
        let is_erased =
            |id| self.is_erasing() && Masks::of(&self.piles, pile.cx, item).dots_of(id).next().is_some();
        for (id, is_in_after) in named.filter(|it| it.0 != terms.id) {
            let mut copies = SmallVec::<[_; 4]>::from_iter(
                pile.rows_with(id)
                    .map(|row| (row.part, row.place, row.kind == Kind::Decrease, saw.has(row.dot))),
            );
            let is_covered = copies.iter().any(|it| it.3);
            if may_void && is_in_after && (!copies.is_empty() || is_erased(id)) {
                of_takers.push((id, Role::Followed));
            }
            copies.sort_unstable();
            copies.dedup_by_key(|it| it.0);
            let passed = if is_in_after { token.clock.min(terms.clock) } else { token.clock };
            let role = match copies.iter().map(|it| it.1).max() {
                Some(place) if place <= passed && is_covered => continue,
                Some(place) if place <= passed => Role::Covered,
                Some(place) if is_in_after => {
                    clock = clock.max(place);
                    Role::Followed
                }
                Some(_) => Role::Held,
                None if !is_in_after && ahead.is_empty() || self.has_row_with(id) => continue,
                None if !is_in_after => Role::Held,
                None if terms.awaited.contains(&id) => Role::Awaited,
                None => Role::Followed,
            };
            of_takers.push((id, role));
            if role != Role::Covered && (copies.is_empty() || copies.iter().any(|it| it.2)) {
                of_adds.push((id, role.max(Role::Followed)));
            }
        }
        let is_named = |id| of_takers.iter().any(|it| it.0 == id);
        let spans = if takes { self.spans_of(terms, item, pile, takers, is_named) } else { Vec::new() };
        let unnamed = self.unnamed_of(terms, item);
        if of_takers.is_empty()
            && spans.is_empty()
            && unnamed.is_empty()
            && ahead.is_empty()
            && terms.batch == 0
        {
            let of_takers = takes.then(|| NewBinding::of_vector(&saw));
            return Bound { of_adds: NewBinding::of_vector(&Seen::NONE), of_takers, with_own: None, clock };
        }
        let [add_order, order] =
            [(&mut of_adds, false), (&mut of_takers, may_void)].map(|(names, may_void)| {
                names.sort_unstable();
                names.dedup_by_key(|it| it.0);
                names.sort_by_key(|it| it.1);
                let [awaited, followed, held] = [Role::Awaited, Role::Followed, Role::Held]
                    .map(|last| names.partition_point(|it| it.1 <= last));
                let last_day = if awaited > 0 || may_void && followed > 0 {
                    terms.submission.last_day_awaited()
                } else {
                    0
                };
                let clock = if held > followed { token.clock } else { 0 };
                Order { awaited, followed, held, clock, last_day, ..Order::default() }
            });
        let binding = |own: Option<EditId>| {
            let (names, awaits) =
                (of_takers.iter().map(|it| it.0).chain(own), ahead.iter().filter(Dot::is_edit));
            NewBinding::with_spans(saw.iter(), names, awaits, order, spans.iter().copied(), &unnamed)
        };
        Bound {
            of_adds: NewBinding::with_spans(
                [].into_iter(),
                of_adds.iter().map(|it| it.0),
                [].into_iter(),
                add_order,
                [].into_iter(),
                &unnamed,
            ),
            of_takers: takes.then(|| binding(None)),
            with_own: (takes && terms.batch != 0).then(|| binding(Some(terms.id))),
            clock,
        }
    }
}

impl Terms<'_> {
    pub fn row<'p>(&self, index: usize, part: &Part<'p>) -> Row<'p> {
        let (Self { id, age, batch, .. }, Part { field, text, .. }) = (self, *part);
        let plain = Row::new(Row::NEXT_DOT, part.kind, part.amount);
        let is_listed = self.submission.token.is_extended();
        let is_of_flow = self.submission.is_of_format_6 && part.kind == Kind::Decrease;
        let has_rank = self.submission.is_of_format_7 && part.kind == Kind::Put;
        Row {
            rank: if has_rank { Rank::of(self.submission.request) } else { Rank::NONE },
            id: *id,
            age: *age,
            mark: self
                .submission
                .request
                .id
                .filter(|_| self.submission.is_of_format_7)
                .map_or(Mark::ANY, Mark::of_id),
            is_listed,
            is_of_flow,
            batch: *batch,
            part: index as u8,
            field,
            text,
            ..plain
        }
    }

    /// Whether a result that the caller would not expect is to be refused.
    pub fn must_be_fresh(&self) -> bool {
        self.submission.request.must_be_fresh() && !self.was_answered()
    }

    /// Whether its token is from after an answer to it.
    pub fn was_answered(&self) -> bool {
        self.submission.request.answered.is_none() && self.submission.token.names().any(|it| it.id == self.id)
    }

    /// Otherwise the replica has every copy that the session has heard of.
    pub fn may_hold_others(&self) -> bool {
        !self.submission.ahead.is_empty() || !self.submission.request.after.is_empty()
    }

    /// The rows of one item. A part that a later one removes is left out, so no removal has to take from its own id.
    pub fn rows<'a>(
        &self,
        parts: &[Part<'a>],
        item: &[u8],
        bound: Option<&'a Bound>,
    ) -> SmallVec<[Row<'a>; 1]> {
        let (mut rows, mut own_increase) = (SmallVec::<[Row; 1]>::new(), None);
        for (index, part) in parts.iter().enumerate().filter(|(_, part)| part.item == item) {
            let replaces = |later: &Part| {
                later.item == item
                    && later.kind.reaches(later.field, part.field)
                    && (part.kind != Kind::Remove || later.kind == Kind::Remove)
            };
            // A change by 0 is stored only so that its id is known. Behind an increase it would hold that down.
            let is_idle = part.kind == Kind::Decrease && !part.takes() && own_increase.is_some();
            if is_idle || parts[index + 1..].iter().any(replaces) {
                continue;
            }
            let mut row = self.row(index, part);
            if part.kind.takes_new_place() {
                row.place = self.accepted.base.saturating_add(1 + index as u64).min(MAX_PLACE);
                own_increase = own_increase.max(part.kind.is_increase().then_some(row.place));
            }
            if let Some(bound) = bound {
                let binding = match part.kind {
                    Kind::Add => Some(&bound.of_adds),
                    _ if !part.takes() => None,
                    Kind::Decrease => {
                        row.place = bound.clock.max(own_increase.unwrap_or(0)).min(MAX_PLACE);
                        own_increase.and(bound.with_own.as_ref()).or(bound.of_takers.as_ref())
                    }
                    _ => bound.of_takers.as_ref(),
                };
                row.binding = binding.map(NewBinding::get).unwrap_or_default();
            }
            rows.push(row);
        }
        // A resent decrease rises above the edits that it follows, but the later adds of its batch keep their places.
        if !order::are_parts_in_order(rows.iter()) {
            order::settle(rows.iter_mut());
        }
        rows
    }
}
