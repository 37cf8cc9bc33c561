//! From a request to rows. This is the only place that refuses an edit, and the only one where a replica's own state has
//! a say in what an edit means.
//!
//! - A repeat is answered as done, and binds nothing.
//! - An edit that takes is bound to what its token saw and what `after` names. Only one that can have no other copy is
//!   bound to all that the replica has.
//! - An increase is placed above all that the replica or the token knows. A decrease is placed with the newest that it saw,
//!   so it never takes from an add that came after it.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::binding::NewBinding;
use super::count::Fate;
use super::delta::put_part;
use super::forgotten::Memory;
use super::pile::Pile;
use super::row::{Age, Kind, MAX_PLACE, Row};
use super::{ITEM_OVERHEAD, Items, MAX_ITEM_BYTES, MAX_ITEMS, MAX_NAME, MAX_WRITERS};
use crate::token::Name;
use crate::{Accepted, EditId, EditRequest, Origin, Point, Rejected, RequestId, Seen, Submission};

/// More than any object uses up, so a place that is reckoned from the time is above all that were counted before it.
const PLACES_PER_MILLI: u64 = 1024;

/// One edit of a request, whose names and amounts are within their bounds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Part<'a> {
    pub item: &'a [u8],
    pub kind: Kind,
    pub amount: i64,
    pub field: &'a [u8],
    pub text: &'a [u8],
}

/// At least one, and at most [`MAX_BATCH`](super::MAX_BATCH).
pub(crate) type Parts<'a> = SmallVec<[Part<'a>; 1]>;

impl Part<'_> {
    pub fn takes(&self) -> bool {
        self.kind.is_removal() || self.kind == Kind::Decrease && self.amount < 0
    }
}

/// What the rows of one request share.
struct Terms<'a> {
    submission: &'a Submission<'a>,
    id: EditId,
    age: Age,
    batch: u32,
    accepted: Accepted,
    /// What its takers have seen by dots, and the highest place of that.
    saw: Seen,
    clock: u64,
    /// Those in its `after` that only this replica would refuse.
    unverified: Vec<EditId>,
}

impl Terms<'_> {
    fn row<'p>(&self, index: usize, part: &Part<'p>) -> Row<'p> {
        let Self { id, age, batch, .. } = *self;
        let Part { field, text, .. } = *part;
        Row {
            id,
            age,
            batch,
            part: index as u8,
            field,
            text,
            ..Row::new(Row::NEXT_DOT, part.kind, part.amount)
        }
    }

    /// Whether a result that the caller would not expect is to be refused.
    fn must_be_fresh(&self) -> bool {
        let request = self.submission.request;
        !(request.only_seen || request.is_first_copy || request.answered.is_some())
    }
}

impl Items {
    pub fn prepare(
        &mut self,
        submission: &Submission,
        parts: &[Part],
        change: &mut Vec<u8>,
    ) -> Result<Accepted, Rejected> {
        self.warm_up();
        let mut terms = self.terms(submission, parts)?;
        if let Some(base) = self.recognise(&terms, parts)? {
            return Ok(Accepted { base, saw_all: false, ..terms.accepted });
        }
        terms.unverified = self.check_order(submission)?;
        if let Age::Numbered(writer, _) = terms.age
            && self.settled().forgotten.other_writers(writer) >= MAX_WRITERS
            && parts.iter().any(|part| part.kind.can_stand())
        {
            return Err(Rejected::TooLarge);
        }
        let start = change.len();
        self.write_change(&terms, parts, change).inspect_err(|_| change.truncate(start))?;
        Ok(terms.accepted)
    }

    fn terms<'a>(&self, submission: &'a Submission, parts: &[Part]) -> Result<Terms<'a>, Rejected> {
        let Submission { request, token, ahead, lacks_object, .. } = *submission;
        let (id, merged) = (request.edit_id(), self.seen(Point::Merged));
        let age = match (request.id, request.writer) {
            (Some(id), writer) => Age::of_id(id, writer),
            (None, Some(writer)) if request.number > 0 => Age::Numbered(writer, request.number),
            (None, _) => return Err(Rejected::Malformed),
        };
        let is_blind = lacks_object && parts.iter().any(|part| part.kind.is_removal());
        let saw_all = request.is_first_copy && !request.only_seen && !is_blind;
        let (mut base, mut clock, mut saw) = (self.clock.max(token.clock), token.clock, token.saw.clone());
        if request.after.iter().any(|id| id.unix_millis() < submission.unverified_before) {
            // Such an edit may be lacking here, and cannot be asked for. If it is a decrease, it must still come first.
            base = base.max(submission.unverified_before.saturating_mul(PLACES_PER_MILLI).min(MAX_PLACE / 2));
        }
        if saw_all {
            (clock, saw) = (base, merged.iter().chain(ahead.iter()).collect());
        } else if let Some(answered) = &request.answered {
            let first = answered.answer.filter(|it| it.is_to(id)).ok_or(Rejected::NotItsAnswer)?;
            base = first.base.max(self.last_place_of(&request.after, parts));
            if first.saw_all {
                (clock, saw) = (answered.clock, answered.saw.clone());
            }
        }
        // The retired edits were agreed here before they were retired, and the token has all that was agreed by then.
        if saw.retirements() > merged.retirements() {
            saw.join(self.seen(Point::Agreed));
        }
        saw.retain(|dot| !dot.is_edit() || self.seen.merged.get(dot.origin) > 0 || ahead.get(dot.origin) > 0);

        let batch = if parts.len() > 1 { (xxh3_64(&request.edit) as u32).max(1) } else { 0 };
        let name = Name { id, item: Name::ANY_ITEM, body: 0 };
        let accepted = Accepted { name, base, was_current: token.saw.covers(merged), saw_all };
        let mut terms = Terms { submission, id, age, batch, accepted, saw, clock, unverified: Vec::new() };
        terms.accepted.name = terms.row(0, &parts[0]).name(parts[0].item);
        Ok(terms)
    }

    /// An edit that is sent again keeps its first place. But the edits before it may stand higher here, as other copies.
    fn last_place_of(&self, earlier: &[RequestId], parts: &[Part]) -> u64 {
        let places = |part: &Part| {
            let pile = self.piles.get(self.context(), part.item);
            earlier.iter().flat_map(move |id| places_of(pile, EditId::from(*id)))
        };
        parts.iter().flat_map(places).map(|(_, place)| place).max().unwrap_or(0)
    }

    /// For a repeat, the clock above which it was placed. None for an edit that is to be taken.
    fn recognise(&self, terms: &Terms, parts: &[Part]) -> Result<Option<u64>, Rejected> {
        let (Submission { request, token, .. }, Accepted { name, base, .. }) =
            (terms.submission, terms.accepted);
        if self.has_row_with(terms.id) {
            let body = terms.row(0, &parts[0]).body(parts[0].item);
            let copies = |part: &Part| {
                let rows = self.piles.get(self.context(), part.item).rows_with(terms.id);
                Vec::from_iter(rows.filter(|row| row.body(part.item) == body).map(|row| {
                    match row.kind.takes_new_place() {
                        true => row.place.saturating_sub(1 + u64::from(row.part)),
                        false => base,
                    }
                }))
            };
            return parts.iter().flat_map(copies).min().map(Some).ok_or(Rejected::IdReused);
        }
        if request.is_first_copy {
            return Ok(None);
        }
        let judged = self.judge_unknown(terms.submission, terms.age);
        let named = token.names().find(|it| it.id == terms.id && request.answered.is_none());
        match named {
            Some(named) if named != name => Err(Rejected::IdReused),
            // The token is from after the first answer. A copy that was bound to it would take later edits.
            Some(_) if judged.is_err() || parts.iter().any(Part::takes) => Ok(Some(base)),
            _ => judged.map(|has_run| has_run.then_some(base)),
        }
    }

    /// Whether an edit that has no row here was taken all the same, or why that cannot be told.
    fn judge_unknown(&self, submission: &Submission, age: Age) -> Result<bool, Rejected> {
        match self.settled().forgotten.recall(age) {
            Memory::Taken => Ok(true),
            Memory::Expired(before) => Err(Rejected::IdExpired(before)),
            Memory::New if age.millis().is_some_and(|it| it < submission.unverified_before) => {
                Err(Rejected::UnverifiedId)
            }
            Memory::New => Ok(false),
        }
    }

    /// A decrease must be placed after the adds that it names, so those come first. One that would be refused here cannot.
    /// Gives those that are refused only here.
    fn check_order(&self, submission: &Submission) -> Result<Vec<EditId>, Rejected> {
        let EditRequest { after, writer, id: own, .. } = submission.request;
        let is_lacking = |id: &&RequestId| {
            let name = EditId::from(**id);
            !self.has_row_with(name) && submission.token.names().all(|it| it.id != name) && Some(**id) != *own
        };
        let judge = |id: &RequestId| match self.judge_unknown(submission, Age::of_id(*id, *writer)) {
            Ok(false) => Some(Err(Rejected::LacksEarlierEdit)),
            Err(Rejected::UnverifiedId) => Some(Ok(EditId::from(*id))),
            _ => None,
        };
        after.iter().filter(is_lacking).filter_map(judge).collect()
    }

    fn write_change(&self, terms: &Terms, parts: &[Part], change: &mut Vec<u8>) -> Result<(), Rejected> {
        let origins: SmallVec<[Origin; 8]> = self.seen(Point::Merged).origins();
        let (before, mut after) = (self.piles.size(), self.piles.size());
        let most_weight = (terms.submission.request.edit.len() + parts.len() * ITEM_OVERHEAD)
            * (1 + MAX_NAME / ITEM_OVERHEAD);
        let may_overflow =
            before.shown + parts.len() > MAX_ITEMS || before.weight + most_weight > MAX_ITEM_BYTES;
        for (first, &Part { item, .. }) in parts.iter().enumerate() {
            if parts[..first].iter().any(|earlier| earlier.item == item) {
                continue;
            }
            let takes = parts.iter().any(|part| part.item == item && part.takes());
            let pile = (takes || may_overflow).then(|| self.piles.get(self.context(), item));
            let bound = pile.filter(|_| takes).map(|pile| self.bind(terms, item, pile));
            let rows = place(terms, parts, item, bound.as_ref());
            if let Some(pile) = pile {
                if takes && !terms.accepted.was_current && !terms.accepted.saw_all {
                    self.check_token(terms, pile, &rows)?;
                }
                if may_overflow {
                    after.replace(item, pile.summary, pile.count_with(Point::Merged, &rows).summary());
                }
            }
            rows.iter().for_each(|row| put_part(change, item, row, &origins));
        }
        let overflows =
            after.shown > before.shown.max(MAX_ITEMS) || after.weight > before.weight.max(MAX_ITEM_BYTES);
        // A remove can bring an item back, by taking a decrease and not the add that it decreased.
        if overflows && parts.iter().any(|part| part.kind.can_stand()) {
            Err(Rejected::TooLarge)
        } else {
            Ok(())
        }
    }

    fn bind(&self, terms: &Terms, item: &[u8], pile: Pile) -> Bound {
        let (Submission { request, token, ahead, .. }, hash) = (terms.submission, Name::hash_of_item(item));
        let in_token = token.names().filter(|it| [hash, Name::ANY_ITEM].contains(&it.item)).map(|it| it.id);
        let in_after = request.after.iter().map(|id| EditId::from(*id));
        let (mut names, mut clock) = (SmallVec::<[(Named, EditId); 8]>::new(), terms.clock);
        for (id, is_in_after) in in_token.map(|id| (id, false)).chain(in_after.map(|id| (id, true))) {
            let (places, is_covered) =
                (places_of(pile, id), pile.rows_with(id).any(|row| terms.saw.has(row.dot)));
            // Whoever merges this change has all that this replica has. So a dot that is here needs no name.
            let may_yet_come = || (is_in_after || !ahead.is_empty()) && !self.has_row_with(id);
            if id != terms.id && !is_covered && (!places.is_empty() || may_yet_come()) {
                // The token's clock goes by the copy that it saw, and another may be placed higher.
                let is_placed =
                    !places.is_empty() && (is_in_after || places.iter().all(|it| it.1 <= terms.clock));
                let unplaced = if terms.unverified.contains(&id) { Named::Awaited } else { Named::Unplaced };
                names.push((if is_placed { Named::Placed } else { unplaced }, id));
            }
            clock = places.iter().filter(|_| is_in_after).map(|(_, place)| *place).fold(clock, u64::max);
        }
        names.sort_unstable();
        names.dedup();
        let counts = [Named::Awaited, Named::Unplaced]
            .map(|last| u16::try_from(names.partition_point(|it| it.0 <= last)).unwrap_or(u16::MAX));
        let binding = |own: Option<EditId>| {
            NewBinding::new(
                terms.saw.iter(),
                names.iter().map(|it| it.1).chain(own),
                ahead.iter().filter(|it| it.is_edit()),
            )
        };
        Bound {
            plain: binding(None),
            with_own: (terms.batch != 0).then(|| binding(Some(terms.id))),
            clock,
            counts,
        }
    }

    /// For rows whose token lacks some of the object's edits.
    fn check_token(&self, terms: &Terms, pile: Pile, rows: &[Row]) -> Result<(), Rejected> {
        let taker = rows.iter().find(|row| matches!(row.kind, Kind::Set | Kind::Remove) || row.amount < 0);
        if let Some(taker) = taker.filter(|_| self.settled().has_seal) {
            let is_cut_into = |seal: Row| {
                seal.binding.saw().any(|dot| pile.cx.reach(taker.binding, dot.origin) < dot.number)
            };
            if pile.count(Point::Merged).seals().any(is_cut_into) {
                return Err(if terms.must_be_fresh() { Rejected::StaleToken } else { Rejected::TokenTooOld });
            }
        }
        if !terms.must_be_fresh() {
            return Ok(());
        }
        let expected = rows.iter().fold(pile.summary.quantity, |quantity, row| match row.kind {
            Kind::Set | Kind::Remove => row.amount,
            _ => quantity.saturating_add(row.amount).max(0),
        });
        let tried = pile.count_with(Point::Merged, rows);
        let should_be_gone = |put: &Row| {
            put.id != terms.id
                && rows.iter().any(|row| !row.kind.can_stand() && row.kind.reaches(row.field, put.field))
        };
        let differs = tried.effect().give != expected
            || pile.summary.field_bytes > 0
                && rows.iter().any(|row| !row.kind.can_stand())
                && tried.fields().iter().any(should_be_gone);
        // A later removal has named it, so it is a late copy. With a fresh token it would take later edits.
        let is_overtaken = || rows.iter().any(|row| row.kind.can_stand() && tried.fate(row) == Fate::Spent);
        if differs && !is_overtaken() { Err(Rejected::StaleToken) } else { Ok(()) }
    }
}

/// The parts of an edit, each with the place of its lowest copy.
fn places_of(pile: Pile, id: EditId) -> SmallVec<[(u8, u64); 4]> {
    let mut places: SmallVec<_> = pile.rows_with(id).map(|row| (row.part, row.place)).collect();
    places.sort_unstable();
    places.dedup_by_key(|(part, _)| *part);
    places
}

/// What the parts that take from one item have seen.
struct Bound {
    plain: NewBinding,
    /// For a decrease that follows an increase in its own batch.
    with_own: Option<NewBinding>,
    /// The highest place of all that, as far as it is known here.
    clock: u64,
    /// [`Row::awaited_names`] and [`Row::unplaced`].
    counts: [u16; 2],
}

/// The order of a binding's names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Named {
    Awaited,
    Unplaced,
    Placed,
}

/// The rows of one item. A part that a later one removes is left out, so no removal has to take from its own id.
fn place<'a>(
    terms: &Terms,
    parts: &[Part<'a>],
    item: &[u8],
    bound: Option<&'a Bound>,
) -> SmallVec<[Row<'a>; 1]> {
    let (mut rows, mut own_increase) = (SmallVec::new(), None);
    for (index, part) in parts.iter().enumerate().filter(|(_, part)| part.item == item) {
        let replaces = |later: &Part| {
            later.item == item
                && later.kind.reaches(later.field, part.field)
                && (part.kind != Kind::Remove || later.kind == Kind::Remove)
        };
        if parts[index + 1..].iter().any(replaces) {
            continue;
        }
        let mut row = terms.row(index, part);
        if part.kind.takes_new_place() {
            row.place = terms.accepted.base.saturating_add(1 + index as u64).min(MAX_PLACE);
            own_increase = own_increase.max(part.kind.is_increase().then_some(row.place));
        }
        if let Some(bound) = bound.filter(|_| part.takes()) {
            row.binding = bound.plain.get();
            [row.awaited_names, row.unplaced] = bound.counts;
            if part.kind == Kind::Decrease {
                row.place = bound.clock.max(own_increase.unwrap_or(0)).min(MAX_PLACE);
                row.binding =
                    bound.with_own.as_ref().filter(|_| own_increase.is_some()).unwrap_or(&bound.plain).get();
            }
        }
        rows.push(row);
    }
    rows
}
