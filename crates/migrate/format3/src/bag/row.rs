//! A row is one copy of one edit to one item. Only an entry ever changes a row, and only an agreed one.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::retired::Retired;
use crate::{Dot, EditName, Numbered, Origin, Seen};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Add,
    Change,
    Set,
    Remove,
    /// An addition to a counter, which may go below zero and stay there.
    Count,
    /// The sum of many edits.
    Fold,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Row {
    pub dot: Dot,
    /// One more than that of any row of the item at the replica that took it. No quantity depends on it,
    /// except that of two copies the shallower counts.
    pub depth: u64,
    pub kind: Kind,
    /// As the client sent it. It is 0 for a remove.
    pub amount: i64,
    pub name: EditName,
    pub only_seen: bool,
    /// Its amount never counts. It is an [echo](Self::is_echo), or a later removal of its writer had taken it before
    /// it arrived. Such a removal is kept only as long as its id, and may be forgotten while this row is on its way.
    /// Or it is a [repeat by another writer](super::replay).
    pub is_void: bool,
    /// A later increase of its origin was removed and forgotten before it. So a sum with it has a broken [`Run`].
    pub outlives_an_increase: bool,
    /// The checkouts up to this turn did not take it, since a [late copy](super::late) of a removal hid it from them.
    pub spared_through: u64,
    /// The item's rows that its replica or its session had seen, or with `only_seen` its token alone.
    /// Of a fold: the rows that it sums.
    pub saw: Seen,
    pub detail: Detail,
}

/// Some rows of one item, by their indexes. Reading one may have to [unpack](super::pages) it.
pub(super) trait Rows {
    fn len(&self) -> usize;
    fn row(&self, at: usize) -> &Row;
}

impl<T: std::ops::Deref<Target = [Row]>> Rows for T {
    fn len(&self) -> usize {
        <[Row]>::len(self)
    }

    fn row(&self, at: usize) -> &Row {
        &self[at]
    }
}

impl std::ops::Index<usize> for dyn Rows + '_ {
    type Output = Row;

    #[inline]
    fn index(&self, at: usize) -> &Row {
        self.row(at)
    }
}

pub(super) type Parts = SmallVec<[(Dot, i64); 1]>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Detail {
    None,
    /// A decrease whose replica had its whole past. It names the increases that it takes from, and each part dies
    /// with its increase. What there was not enough for is an overdraft.
    Named {
        parts: Parts,
        overdraft: i64,
    },
    /// A decrease whose replica was behind its session or its writer, and so could name nothing.
    /// It shrinks by every increase that it saw and that has been removed since, and [regains](super::blind) what it can.
    Blind(Box<Blind>),
    Fold(Box<Summed>),
    /// Of a remove or a set, until no copy of it can be on its way.
    Removal {
        /// For each origin, the first of the standing increases that it took at its replica, and their total.
        /// They tell its part of a [sum that it did not see](super::stale).
        found: Parts,
        /// Most have none.
        copies: Option<Box<AboutCopies>>,
    },
}

/// What a removal needs to know of its own copies, and of those of the edits that it takes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct AboutCopies {
    /// If its client said `only_seen`: the item's rows that its replica had beyond `saw`. They limit what a
    /// [late copy](super::late) takes.
    pub had: Option<Seen>,
    /// If its replica was behind its session: the fingerprints of the item's edits that the token
    /// named. `saw` covers one copy of each, and another may come first.
    pub named: Box<[u64]>,
}

impl AboutCopies {
    pub fn boxed(had: Option<Seen>, named: Box<[u64]>) -> Option<Box<Self>> {
        (had.is_some() || !named.is_empty()).then(|| Box::new(Self { had, named }))
    }
}

/// A hash of [`Row::twin_key`] whose low byte is 0. An edit without an amount leaves nothing to remove, and has none.
#[inline]
pub(crate) fn fingerprint(name: EditName, kind: Kind, amount: i64) -> Option<u64> {
    let body = (amount << 8 | kind as i64).to_le_bytes();
    name.key().filter(|_| amount != 0).map(|key| xxh3_64_with_seed(&body, key) << 8)
}

/// What a fold still knows of the edits that it sums.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Summed {
    /// The sum of the increases alone, by which a blind decrease shrinks when the fold is removed.
    pub increases: i64,
    /// Those that a number alone names, for as long as their writers are remembered. In the order of the writers.
    pub spans: Vec<Span>,
    /// If there are any, they count in its place, and its own amount is only what later decreases may name.
    pub shares: Vec<Share>,
    /// In the order of the origins. A fold that an earlier build made has none.
    pub runs: Vec<Run>,
}

/// The rows of one origin in a fold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Run {
    pub first: Dot,
    /// The sum of its increases, and how much of that [stale removals](super::stale) have taken out of the fold.
    pub total: i64,
    pub taken: i64,
    /// The total may lack some of the origin's increases after the first.
    pub is_broken: bool,
}

/// [Some of a fold's edits](super::shares), all increases or all decreases. It is removed only with its fold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Share {
    /// Their sum, with the place of one of them among the edits outside the fold.
    pub face: Row,
    /// Its part of [`Summed::increases`].
    pub increases: i64,
    /// A bit for each share that it came after.
    pub forgives: u128,
    pub makes_offer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Span {
    pub writer: u64,
    pub first: u64,
    pub last: u64,
}

impl Summed {
    pub fn has(&self, edit: Numbered) -> bool {
        self.spans.iter().any(|it| it.writer == edit.writer && (it.first..=it.last).contains(&edit.number))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Blind {
    /// With `only_seen`, what `saw` would have been without it.
    pub had: Seen,
    /// It came after the checkouts up to this turn.
    pub turn: u64,
    /// By how much it has shrunk for increases that are now forgotten.
    pub shrunk: i64,
    /// For some origins, the last of the standing increases at its replica, and their total. It is kept until the
    /// row is agreed, in case it comes [after they are forgotten](super::stale).
    pub found: Parts,
}

/// A checkout or a reset: it removed these dots of every item.
#[derive(Clone, Debug)]
pub(super) struct Clear {
    pub turn: u64,
    pub seen: Seen,
}

/// What the whole bag says about the rows of each item.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub agreed: &'a Seen,
    /// Also the origins by whose places packed rows name their dots.
    pub merged: &'a Seen,
    pub retired: &'a Retired,
    /// Oldest first.
    pub clears: &'a [Clear],
}

impl Row {
    /// The order in which an item's rows are stored.
    pub fn place(&self) -> (u64, Dot) {
        (self.depth, self.dot)
    }

    /// A repeat of a numbered edit that came after its first copy could be forgotten, by way of an old or empty disk.
    /// Counting it could count the edit twice. Dropping it would lose the decreases and removals that saw only this copy.
    /// So it does nothing itself, and stands for its first copy if that is still there.
    #[inline]
    pub fn is_echo(&self) -> bool {
        self.is_void && self.name.by_number
    }

    pub fn is_removal(&self) -> bool {
        matches!(self.kind, Kind::Set | Kind::Remove) && !self.is_echo()
    }

    /// Whether it adds to the quantity or takes from it, until it is removed.
    pub fn counts(&self) -> bool {
        (self.amount != 0 || self.kind == Kind::Fold) && !self.is_void
    }

    pub fn increases(&self) -> i64 {
        self.summed().map_or(self.amount.max(0), |summed| summed.increases)
    }

    pub fn summed(&self) -> Option<&Summed> {
        if let Detail::Fold(summed) = &self.detail { Some(summed) } else { None }
    }

    #[inline]
    pub fn shares(&self) -> &[Share] {
        self.summed().map_or(&[], |summed| &summed.shares)
    }

    /// How much a decrease takes at most.
    pub fn asked(&self) -> i64 {
        self.amount.saturating_neg().max(0)
    }

    /// The increases that a decrease names.
    #[inline]
    pub fn parts(&self) -> &[(Dot, i64)] {
        if let Detail::Named { parts, .. } = &self.detail { parts } else { &[] }
    }

    pub fn blind(&self) -> Option<&Blind> {
        if let Detail::Blind(blind) = &self.detail { Some(blind) } else { None }
    }

    /// What a removal or a blind decrease [found](super::stale) at its replica.
    #[inline]
    pub fn found(&self) -> &[(Dot, i64)] {
        match &self.detail {
            Detail::Removal { found, .. } => found,
            Detail::Blind(blind) => &blind.found,
            _ => &[],
        }
    }

    /// Whether it is a fold that may have summed this dot.
    pub fn may_sum(&self, dot: Dot) -> bool {
        self.saw.has(dot) && self.first_summed(dot.origin).is_some_and(|first| first <= dot.number)
    }

    /// Of a fold that has rows of this origin: none has a lower number.
    pub fn first_summed(&self, origin: Origin) -> Option<u64> {
        let runs = &self.summed().filter(|_| self.saw.get(origin) > 0)?.runs;
        Some(runs.binary_search_by_key(&origin, |run| run.first.origin).map_or(0, |at| runs[at].first.number))
    }

    /// Of a removal whose client said `only_seen`, as it does in every repeat.
    pub fn had_as_repeat(&self) -> Option<&Seen> {
        self.about_copies().filter(|_| !self.is_echo())?.had.as_ref()
    }

    #[inline]
    pub fn about_copies(&self) -> Option<&AboutCopies> {
        if let Detail::Removal { copies, .. } = &self.detail { copies.as_deref() } else { None }
    }

    /// The fingerprints of the edits that a removal takes, whichever copies of them it saw.
    #[inline]
    pub fn named(&self) -> &[u64] {
        self.about_copies().map_or(&[], |it| &it.named)
    }

    #[inline]
    pub fn fingerprint(&self) -> Option<u64> {
        fingerprint(self.name, self.kind, self.amount)
    }

    #[inline]
    fn names(&self, other: &Self) -> bool {
        !self.named().is_empty() && other.fingerprint().is_some_and(|it| self.named().contains(&it))
    }

    /// Equal for copies of one edit. Two requests that reuse a name at two replicas are both acknowledged,
    /// so both must count.
    #[inline]
    pub fn twin_key(&self) -> Option<(u64, u8, i64)> {
        Some((self.name.key()?, self.kind as u8, self.amount))
    }

    /// Whether its session had seen a retirement that `agreed` lacks.
    #[inline]
    pub fn is_ahead_of(&self, agreed: &Seen) -> bool {
        self.saw.retirements() > agreed.retirements()
    }

    /// The dots that must all be seen to have seen it.
    pub fn dots(&self) -> impl Iterator<Item = Dot> + '_ {
        let is_fold = self.kind == Kind::Fold;
        std::iter::once(self.dot).chain(self.saw.iter().take(if is_fold { usize::MAX } else { 0 }))
    }
}

impl<'c> Context<'c> {
    /// The last dot of `origin` that `seen` covers.
    #[inline]
    pub fn reach(self, seen: &Seen, origin: Origin) -> u64 {
        if seen.retirements() == 0 && !origin.is_shadow() {
            return seen.get(origin);
        }
        let by_original = if origin.is_shadow() { self.retired.reach(seen, origin.original()) } else { 0 };
        self.retired.reach(seen, origin).max(by_original).max(self.implied_by(seen).get(origin))
    }

    /// A token from after a retirement leaves out the retired dots, and a bag that has yet to take that retirement
    /// cannot spell them out. But the token is from a later turn, so it covers all that is agreed here. And only what
    /// every replica has agreed on is retired.
    #[inline]
    fn implied_by(self, seen: &Seen) -> &'c Seen {
        static NONE: Seen = Seen::NONE;
        if seen.retirements() > self.agreed.retirements() { self.agreed } else { &NONE }
    }

    #[inline]
    pub fn covers(self, seen: &Seen, row: &Row) -> bool {
        let has = |dot: Dot| self.reach(seen, dot.origin) >= dot.number;
        has(row.dot) && (row.kind != Kind::Fold || row.saw.iter().all(has))
    }

    /// The dots that `row` saw, with those that a retirement stands for, and their shadows.
    pub fn saw<'a>(self, row: &'a Row) -> impl Iterator<Item = Dot> + 'a
    where
        Self: 'a,
    {
        let shadows = self.merged.iter().filter(|dot| dot.origin.is_shadow());
        let shadows = shadows.map(move |dot| Dot { number: self.reach(&row.saw, dot.origin), ..dot });
        let retired = self.retired.stood_for(&row.saw).chain(self.implied_by(&row.saw).iter());
        let dots = row.saw.iter().chain(retired).chain(shadows.filter(|it| it.number > 0));
        dots.take(if row.kind == Kind::Fold { 0 } else { usize::MAX })
    }

    /// Whether `row` came after `other`. Among one writer's edits, the numbers alone decide.
    #[inline]
    pub fn knows(self, row: &Row, other: &Row) -> bool {
        row.name
            .follows(other.name)
            .unwrap_or_else(|| row.kind != Kind::Fold && self.covers(&row.saw, other) || row.names(other))
    }

    /// How much of the increases in `other` a row knows, if any. Of a fold, that may be some shares.
    pub fn increases_known(self, row: &Row, other: &Row) -> Option<i64> {
        if self.knows(row, other) {
            return Some(other.increases());
        }
        let known = other.shares().iter().filter(|share| self.knows(row, &share.face));
        known.map(|share| share.increases).reduce(i64::saturating_add)
    }

    /// Whether `other` was in the past of `row`, also if `only_seen` kept `row` from taking it.
    pub fn had(self, row: &Row, other: &Row) -> bool {
        let at_own_origin = other.dot.origin == row.dot.origin && other.dot.number < row.dot.number;
        self.knows(row, other)
            || self.covers(&row.saw, other)
            || at_own_origin
            || row.blind().is_some_and(|blind| self.covers(&blind.had, other))
    }

    /// Whether a checkout up to this turn has removed the row.
    #[inline]
    pub fn is_cleared(self, row: &Row, turn: u64) -> bool {
        let clears = &self.clears[..self.clears.partition_point(|clear| clear.turn <= turn)];
        clears.last().is_some_and(|clear| clear.seen.has(row.dot) && clear.turn > row.spared_through)
    }
}
