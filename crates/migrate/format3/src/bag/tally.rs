//! Which of an item's edits stand, and what each is worth. It depends on the set of rows alone, not on their order.
//!
//! *Twins* are rows with one name: an edit, and its repeat at a replica that had not heard of it. They count once,
//! and a removal that saw either takes both. A row that does not stand is *spent*. It stays until an entry forgets it,
//! because a twin of it, or something that it removes, may still be on its way.

use std::borrow::Cow;
use std::cell::RefCell;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use super::blind::{Blinds, Taking};
use super::compact::{Compact, DotMap};
use super::copies::{Copies, Found};
use super::forget::Earliest;
use super::late::{Hidden, Overtaken};
use super::long::{LONG, LongSum};
use super::row::{Clear, Context, Detail, Kind, Row};
use super::stale::PartTaken;
use super::sum::{Knowledge, Scene, Standing, Sum};
use crate::{Dot, EditName, Origin, Seen};

/// The number of a dot, and the [`hand`] of a removal that saw it.
type Reach = (u64, u64);

/// Says in constant time whether any of some removals knows a row.
#[derive(Clone, Debug, Default)]
pub(super) struct Removals {
    /// For each origin, the last dot that they saw and by whose hand, then the same among all other hands.
    /// No removal takes its own writer's higher numbers, whatever it saw.
    reach: SmallVec<[(Origin, [Reach; 2]); 2]>,
    numbers: HashMap<u64, u64>,
    /// For each edit that they name, by whose hand, or 0 if by several.
    named: HashMap<u64, u64>,
    dots: Seen,
}

/// Equal for the rows of one writer, and for twins. It is 0 for a row with neither.
pub(super) fn hand(row: &Row) -> u64 {
    row.name.numbered.map_or(row.name.id, |it| it.writer)
}

impl Removals {
    pub fn include(&mut self, cx: Context, removal: &Row) {
        for Dot { origin, number } in cx.saw(removal) {
            let at = self.reach.iter().position(|(known, _)| *known == origin).unwrap_or_else(|| {
                self.reach.push((origin, [(0, 0); 2]));
                self.reach.len() - 1
            });
            let ([first, second], new) = (&mut self.reach[at].1, (number, hand(removal)));
            if new.1 == first.1 {
                *first = new.max(*first);
            } else if number > first.0 {
                *second = std::mem::replace(first, new);
            } else {
                *second = new.max(*second);
            }
        }
        if let Some(it) = removal.name.numbered {
            let highest = self.numbers.entry(it.writer).or_default();
            *highest = it.number.max(*highest);
        }
        for fingerprint in removal.named() {
            let known = self.named.entry(*fingerprint).or_insert(hand(removal));
            *known = if *known == hand(removal) { *known } else { 0 };
        }
        self.dots.add(removal.dot);
    }

    pub fn know(&self, row: &Row) -> bool {
        let by_another_hand = |dot: Dot| {
            self.reach.iter().find(|(origin, _)| *origin == dot.origin).is_some_and(|(_, [first, second])| {
                dot.number <= if hand(row) != 0 && hand(row) == first.1 { second.0 } else { first.0 }
            })
        };
        row.dots().all(by_another_hand) || self.follow(row.name) || self.name(row)
    }

    /// Whether one of them, by another hand, has the row's fingerprint.
    pub fn name(&self, row: &Row) -> bool {
        !self.named.is_empty()
            && row.fingerprint().and_then(|it| self.named.get(&it)).is_some_and(|by| *by != hand(row))
    }

    /// Whether one of them has a higher number of the same writer.
    pub fn follow(&self, name: EditName) -> bool {
        name.numbered.is_some_and(|it| self.numbers.get(&it.writer).is_some_and(|top| *top > it.number))
    }
}

/// The value of some of an item's rows, which it refers to by their indexes.
#[derive(Clone, Debug, Default)]
pub(super) struct Tally {
    members: Compact<usize>,
    copies: Copies,
    has_twins: bool,
    removals: Removals,
    /// The removals, and the increases that may no longer stand, so that a blind decrease need not look at every member.
    removers: SmallVec<[usize; 4]>,
    /// Those of the removals that a repeat has [overtaken](super::late).
    overtaken: Vec<usize>,
    /// What they hid from the checkout of each turn, once that has been asked.
    hidden: RefCell<HashMap<u64, Hidden>>,
    spent: SmallVec<[usize; 4]>,
    standing: Vec<Standing>,
    /// Where in `standing` the increase with each dot is, and the fold.
    increases: DotMap,
    fold: Option<usize>,
    /// The members that the fold has left out, though its dots cover theirs.
    unsummed: HashSet<Dot>,
    /// For each increase in `standing`, how much the named decreases leave of it.
    left: Compact<i64>,
    /// The counted increases, oldest first, but for some that nothing is left of.
    spare: Vec<usize>,
    /// What the blind decreases know. Such a row's removal changes their worth.
    known_to_blind: Knowledge,
    /// Where in `standing` they are.
    blind: Vec<usize>,
    /// Neither is used while the item is long.
    blinds: Blinds,
    sum: Sum,
    long: Option<Box<LongSum>>,
}

impl Tally {
    pub fn of(scene: Scene, members: impl Iterator<Item = usize>) -> Self {
        let mut tally = Self::of_all(scene, members);
        tally.refresh(scene);
        tally.standing.shrink_to_fit();
        tally
    }

    /// Only says which edits stand. It has no worths and no value, which are most of the work.
    pub fn uncounted(scene: Scene, members: impl Iterator<Item = usize>) -> Self {
        let mut tally = Self::of_all(scene, members);
        tally.drop_spent(scene);
        (0..tally.standing.len()).for_each(|at| tally.place(scene, at));
        tally
    }

    /// Every edit still stands in it.
    fn of_all(scene: Scene, members: impl Iterator<Item = usize>) -> Self {
        let mut members: Vec<_> = members.collect();
        members.sort_unstable_by_key(|at| (scene.rows[*at].is_void, scene.rows[*at].place()));
        let mut tally = Self::default();
        tally.copies.reserve(members.len());
        members.iter().for_each(|at| tally.enrol(scene, *at));
        tally.narrow_overtaken(scene);
        for row in members.into_iter().filter(|at| scene.rows[*at].counts()) {
            match &tally.twins(scene, row)[..] {
                [first, ..] if *first != row => {}
                [] if scene.rows[row].kind == Kind::Fold => {
                    let twins = tally.echoes_of_sum(scene, &scene.rows[row]);
                    let shares = (0..scene.rows[row].shares().len() as u8).map(Some);
                    let part = |share| Standing { share, ..Standing::new(row, twins.clone()) };
                    tally.standing.extend([None].into_iter().chain(shares).map(part));
                }
                twins => tally.standing.push(Standing::new(row, twins.get(1..).unwrap_or(&[]).to_vec())),
            }
        }
        tally
    }

    /// Must follow whenever a removal has gained a twin.
    fn narrow_overtaken(&mut self, scene: Scene) {
        let is_overtaken =
            |at: &usize| self.has_twins && self.as_overtaken(scene, &scene.rows[*at]).is_some();
        self.overtaken = self.removers.iter().copied().filter(is_overtaken).collect();
        if !self.overtaken.is_empty() {
            self.removals = self.removals_among(scene, |_| true);
        }
    }

    fn as_overtaken<'a>(&self, scene: Scene<'a>, removal: &'a Row) -> Option<Overtaken<'a>> {
        Overtaken::among(removal, self.copies_of(scene, removal).into_iter().map(|at| &scene.rows[at]))
    }

    /// A removal as it counts beside its other copies.
    pub fn narrowed<'a>(&self, scene: Scene<'a>, removal: &'a Row) -> Cow<'a, Row> {
        let overtaken = (!self.overtaken.is_empty()).then(|| self.as_overtaken(scene, removal)).flatten();
        overtaken.map_or(Cow::Borrowed(removal), |it| Cow::Owned(it.narrowed(scene.cx)))
    }

    pub fn removals_among(&self, scene: Scene, is_among: impl Fn(&Row) -> bool) -> Removals {
        let mut removals = Removals::default();
        for removal in self.removers(scene).filter(|row| is_among(row)) {
            removals.include(scene.cx, &self.narrowed(scene, removal));
        }
        removals
    }

    /// Whether a checkout up to this turn has taken a copy. It has not if an overtaken removal hid the edit from it.
    pub fn is_cleared(&self, scene: Scene, copy: &Row, turn: u64) -> bool {
        let copies = || self.copies_of(scene, copy).into_iter().map(|at| &scene.rows[at]).chain([copy]);
        let overtaken = || self.overtaken.iter().filter_map(|at| self.as_overtaken(scene, &scene.rows[*at]));
        let mut clears = (scene.cx.clears.iter().rev().filter(|clear| clear.turn <= turn))
            .take_while(|clear| clear.seen.has(copy.dot) && clear.turn > copy.spared_through);
        let was_hidden = |Clear { turn, seen }: &Clear| {
            let mut all = self.hidden.borrow_mut();
            let hidden = all.entry(*turn).or_insert_with(|| Hidden::of(scene.cx, seen, overtaken()));
            copies().any(|copy| hidden.has(scene.cx, seen, overtaken(), copy))
        };
        scene.cx.is_cleared(copy, turn) && (self.overtaken.is_empty() || !clears.all(was_hidden))
    }

    /// The echoes whose first copies a fold has summed. To have seen one is not enough to remove the sum.
    fn echoes_of_sum(&self, scene: Scene, fold: &Row) -> Vec<usize> {
        let is_summed = |at: &usize| {
            let row = &scene.rows[*at];
            row.is_echo()
                && row.name.numbered.zip(fold.summed()).is_some_and(|(name, summed)| summed.has(name))
                && self.twins(scene, *at).iter().all(|twin| scene.rows[*twin].is_void)
        };
        self.members.iter_from(0).filter(is_summed).collect()
    }

    pub fn value(&self) -> i128 {
        self.long.as_ref().map_or_else(|| self.sum.value(), |long| long.value())
    }

    pub fn is_long(&self) -> bool {
        self.long.is_some()
    }

    /// Roughly, as measured.
    pub fn heap_bytes(&self) -> usize {
        const MEMBER_BYTES: usize = 16;
        const STANDING_BYTES: usize = 280;
        const LONG_STANDING_BYTES: usize = 46;
        let standing = self.standing.len();
        let counted = |long: &LongSum| standing * LONG_STANDING_BYTES + long.heap_bytes();
        self.members.len() * MEMBER_BYTES + self.long.as_deref().map_or(standing * STANDING_BYTES, counted)
    }

    pub fn removers<'a>(&'a self, scene: Scene<'a>) -> impl Iterator<Item = &'a Row> {
        self.removers.iter().map(move |at| &scene.rows[*at])
    }

    pub fn standing(&self) -> &[Standing] {
        &self.standing
    }

    /// All the copies of a row's edit, itself included. A row that has lost its name has none.
    pub fn twins(&self, scene: Scene, at: usize) -> Found {
        self.copies_of(scene, &scene.rows[at])
    }

    pub fn copies_of(&self, scene: Scene, row: &Row) -> Found {
        self.copies.of(scene.rows, row)
    }

    fn enrol(&mut self, scene: Scene, at: usize) {
        let row = &scene.rows[at];
        self.members.push(at);
        self.has_twins |= self.copies.note(scene.rows, at) || row.is_echo() && row.twin_key().is_some();
        if row.is_removal() {
            self.removals.include(scene.cx, row);
            self.removers.push(at);
        }
        if row.is_echo() {
            self.spent.push(at);
        }
    }

    fn note_spent(&mut self, scene: Scene, edit: &Standing) {
        self.spent
            .extend(edit.copies().filter(|at| scene.rows[*at].increases() > 0 && !scene.rows[*at].is_void));
    }

    fn settle_blinds(&mut self, scene: Scene) {
        if self.blinds.has_pending() {
            let takings = if self.blinds.may_regain() { self.takings(scene) } else { Vec::new() };
            self.blinds.settle(scene, &mut self.standing, &takings);
        }
    }

    fn takings(&self, scene: Scene) -> Vec<Taking> {
        let named = |edit: &Standing| {
            let parts = scene.rows[edit.row].parts().iter();
            parts.filter_map(|(dot, part)| Some((self.increase(scene, *dot)?, *part)))
        };
        let edits = self.standing.iter().enumerate();
        edits
            .flat_map(|(by, edit)| named(edit).map(move |(from, amount)| Taking { by, from, amount }))
            .collect()
    }

    /// Drops what has been removed, and counts the rest anew.
    pub fn refresh(&mut self, scene: Scene) {
        self.drop_spent(scene);
        self.count(scene, None);
    }

    fn drop_spent(&mut self, scene: Scene) {
        let mut standing = std::mem::take(&mut self.standing);
        standing.retain(|edit| {
            let is_spent = self.is_spent(scene, edit);
            if is_spent && edit.share.is_none() {
                self.note_spent(scene, edit);
            }
            !is_spent
        });
        self.standing = standing;
    }

    /// If only `news` have come since the last count, what does not depend on them is not worked out again.
    fn count(&mut self, scene: Scene, news: Option<Earliest>) {
        let before = news.map(|news| (news, Vec::from_iter(self.standing.iter().map(|edit| edit.worth))));
        if self.standing.len() <= LONG {
            self.weigh_anew(scene, false);
            if let Some((news, worths)) = before {
                self.blinds.keep_unaffected(scene, &mut self.standing, news, &worths);
            }
            self.settle_blinds(scene);
        }
        if self.standing.len() > LONG || self.blinds.is_tangled() {
            self.weigh_anew(scene, true);
            let takings = if self.blind.is_empty() { Vec::new() } else { self.takings(scene) };
            let long = LongSum::settling(scene, &mut self.standing, &takings);
            let counted = (0..self.standing.len()).filter(|at| long.counts(scene, &self.standing, *at));
            self.spare = self.places_of(scene, counted.map(|at| &self.standing[at]));
            self.long = Some(Box::new(long));
        } else {
            self.sum = Sum::of(scene, self.standing.iter());
            self.spare = self.places_of(scene, self.sum.increases());
        }
        self.spare.sort_by_key(|at| scene.rows[self.standing[*at].row].place());
        self.spare.dedup();
        self.trim_spare();
    }

    fn weigh_anew(&mut self, scene: Scene, is_long: bool) {
        (self.increases, self.fold, self.known_to_blind, self.blind) = Default::default();
        (self.blinds, self.sum, self.long) = (Blinds::default(), Sum::default(), is_long.then(Box::default));
        self.left = Compact::default();
        self.unsummed.clear();
        self.weigh_from(scene, 0);
    }

    /// A share gives the place of its fold.
    fn places_of<'a>(&self, scene: Scene, increases: impl Iterator<Item = &'a Standing>) -> Vec<usize> {
        increases.filter_map(|edit| self.increase(scene, scene.rows[edit.row].dot)).collect()
    }

    fn is_spent(&self, scene: Scene, edit: &Standing) -> bool {
        // A set sent again by another process has another writer, and may have seen its own first copy.
        let is_by_another_edit = |copy: &Row| {
            let others = self.removers.iter().filter(|at| edit.copies().all(|own| own != **at));
            others
                .map(|at| &scene.rows[*at])
                .any(|row| row.is_removal() && scene.cx.knows(&self.narrowed(scene, row), copy))
        };
        let copies = if scene.rows[edit.row].kind == Kind::Fold { 1 } else { usize::MAX };
        scene.copies(edit).take(copies).any(|copy| {
            let is_doubtful = copy.kind == Kind::Set && !edit.twins.is_empty();
            self.is_cleared(scene, copy, u64::MAX)
                || self.removals.know(copy) && (!is_doubtful || is_by_another_edit(copy))
        })
    }

    fn place(&mut self, scene: Scene, at: usize) {
        self.left.push(scene.rows[self.standing[at].row].amount);
        if self.standing[at].share.is_some() {
            return;
        }
        for copy in scene.copies(&self.standing[at]) {
            match copy.kind {
                Kind::Fold => {
                    self.fold = Some(at);
                    let dots = self.members.iter_from(0).map(|at| scene.rows[at].dot);
                    self.unsummed.extend(dots.filter(|dot| *dot != copy.dot && copy.saw.has(*dot)));
                }
                kind if kind != Kind::Count && copy.amount > 0 => self.increases.insert(copy.dot, at),
                _ => {}
            }
        }
    }

    /// The standing fold, if stale removals have taken a part of it.
    pub fn part_taken(&self, scene: Scene) -> Option<(usize, PartTaken)> {
        let fold = self.standing[self.fold?].row;
        let removals =
            self.removers.iter().copied().filter(|at| self.as_overtaken(scene, &scene.rows[*at]).is_none());
        Some((fold, PartTaken::of(scene, self, &scene.rows[fold], removals)?))
    }

    /// The standing increase that has this dot, or has summed it.
    pub fn increase(&self, scene: Scene, dot: Dot) -> Option<usize> {
        let fold = self.fold.filter(|at| scene.rows[self.standing[*at].row].may_sum(dot));
        self.increases.get(dot).or(fold.filter(|_| !self.unsummed.contains(&dot)))
    }

    /// Gives the standing edits from `first` on their worths, as far as those do not depend on each other.
    fn weigh_from(&mut self, scene: Scene, first: usize) {
        let new = first..self.standing.len();
        new.clone().for_each(|at| self.place(scene, at));
        let rows = self.standing[first..].iter().map(|edit| &scene.rows[edit.row]);
        let blind = Vec::from_iter(rows.filter(|row| row.blind().is_some()));
        let mut removed = self.removed_since_each(scene, &blind, |_| true).into_iter();
        new.for_each(|at| self.weigh(scene, at, &mut removed));
    }

    /// A blind decrease takes the next of `removed`.
    fn weigh(&mut self, scene: Scene, at: usize, removed: &mut impl Iterator<Item = i64>) {
        let row = &scene.rows[self.standing[at].row];
        self.standing[at].worth = match &row.detail {
            Detail::Fold(summed) if !summed.shares.is_empty() && self.standing[at].share.is_none() => 0,
            Detail::Fold(_) if self.standing[at].share.is_none() => {
                self.part_taken(scene).map_or(row.amount, |(_, part)| part.amount)
            }
            Detail::None | Detail::Removal { .. } | Detail::Fold(_) => scene.face(&self.standing[at]).amount,
            Detail::Named { parts, overdraft } => {
                let mut worth = overdraft.saturating_neg();
                for (dot, part) in parts {
                    if let Some(increase) = self.increase(scene, *dot) {
                        self.left.update(increase, |left| *left = left.saturating_sub(*part));
                        worth = worth.saturating_sub(*part);
                    }
                }
                worth
            }
            Detail::Blind(blind) => {
                self.known_to_blind.include(scene.cx, row);
                self.blind.push(at);
                let shrunk = blind.shrunk.saturating_add(removed.next().unwrap_or(0));
                let rest = row.asked().saturating_sub(shrunk).max(0);
                if self.is_long() { -rest } else { self.blinds.include(scene, &self.standing, at, rest) }
            }
        };
    }

    /// The sum of the increases `among` the members that stood when a blind decrease saw them, and are now spent.
    /// It stops at the decrease's amount.
    pub fn removed_since(&self, scene: Scene, decrease: &Row, among: impl Fn(usize) -> bool) -> i64 {
        if !self.may_have_shrunk(scene, decrease) {
            return 0;
        }
        self.removed_among(scene, decrease, self.spent_increases(scene, among), &mut None)
    }

    pub fn may_have_shrunk(&self, scene: Scene, decrease: &Row) -> bool {
        let Some(blind) = decrease.blind() else { return false };
        let had = |dot: Dot| decrease.saw.has(dot) || blind.had.has(dot);
        let had_all_clears = scene.cx.clears.last().is_none_or(|clear| clear.turn <= blind.turn);
        !had_all_clears || !self.removals.dots.iter().all(had) || self.has_twins
    }

    /// Newest first.
    pub fn spent_increases(
        &self,
        scene: Scene,
        among: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = usize> {
        let rows = scene.rows;
        let is_spent = move |row: &Row| match row.kind {
            Kind::Fold => self.fold.is_none_or(|at| rows[self.standing[at].row].dot != row.dot),
            _ => self.increases.get(row.dot).is_none(),
        };
        let spent = self.spent.iter().rev().copied();
        spent.filter(move |at| among(*at) && rows[*at].increases() > 0 && is_spent(&rows[*at]))
    }

    /// Whether no removal or checkout that a blind decrease came after had taken this copy. `earlier` keeps those removals.
    pub fn stood_for(
        &self,
        scene: Scene,
        decrease: &Row,
        copy: &Row,
        earlier: &mut Option<Removals>,
    ) -> bool {
        let (cx, turn) = (scene.cx, decrease.blind().map_or(0, |blind| blind.turn));
        let earlier = earlier.get_or_insert_with(|| self.removals_among(scene, |row| cx.had(decrease, row)));
        !earlier.know(copy) && !self.is_cleared(scene, copy, turn)
    }

    /// [`removed_since`](Self::removed_since), for some of the [spent increases](Self::spent_increases).
    pub fn removed_among(
        &self,
        scene: Scene,
        decrease: &Row,
        spent: impl Iterator<Item = usize>,
        earlier: &mut Option<Removals>,
    ) -> i64 {
        let Scene { rows, cx } = scene;
        // Every other replica had the removal of a first copy that is forgotten, or has shrunk the decrease for it.
        let saw = |at: usize| {
            let is_orphan = || rows[at].is_void && self.twins(scene, at).iter().all(|it| rows[*it].is_void);
            cx.increases_known(decrease, &rows[at]).is_some()
                && (rows[at].dot.origin == decrease.dot.origin || !is_orphan())
        };
        let mut sum = 0_i64;
        for at in spent.filter(|at| saw(*at)) {
            let twins = self.twins(scene, at);
            let is_first = twins.iter().find(|twin| saw(**twin)).is_none_or(|it| *it == at);
            let mut copies =
                twins.iter().map(|at| &rows[*at]).filter(|copy| cx.had(decrease, copy)).chain([&rows[at]]);
            if is_first && copies.all(|copy| self.stood_for(scene, decrease, copy, earlier)) {
                sum = sum.saturating_add(cx.increases_known(decrease, &rows[at]).unwrap_or(0));
                if sum >= decrease.asked() {
                    return decrease.asked();
                }
            }
        }
        sum
    }

    fn trim_spare(&mut self) {
        while self.spare.last().is_some_and(|at| self.left.at(*at) <= 0) {
            self.spare.pop();
        }
    }
}
