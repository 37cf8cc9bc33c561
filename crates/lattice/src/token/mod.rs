//! What a session knows of one object.
//!
//! A token says two things that must be kept apart. Its `frontier` is what a replica needs before it may serve the
//! session. `saw` and the names are what the session's edits may take. An edit's answer moves the frontier to all that its
//! replica had. If it moved `saw` too, the session's next removal would take adds that it was never shown.

mod encoding;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::items::MAX_PLACE;
use crate::{Accepted, Dot, EditId, Frontier, Seen};

const MAX_OWN: usize = 8;
/// It shares a byte with the flags.
const MAX_UNDISTURBED: u8 = 7;
pub(crate) const MAX_SHOWN: usize = 24;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub frontier: Frontier,
    pub(crate) saw: Seen,
    /// No edit under `frontier` or `saw` has a higher place.
    pub(crate) clock: u64,
    /// Oldest first. An edit that reached two replicas has two dots, and only its name covers both.
    names: Vec<(Name, Role)>,
    /// What it would need of `frontier` if it had made no edit itself.
    others: Seen,
    /// `saw` has passed others' edits that some replica may lack, without a read that has put them in `others`.
    has_unread_others: bool,
    /// Only the token of an edit's answer has this.
    pub(crate) answer: Option<Answer>,
    /// Since so many of its own last edits, it has seen none of another session's.
    undisturbed: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Name {
    pub id: EditId,
    /// A hash of its item, or [`Name::ANY_ITEM`].
    pub item: u16,
    /// A hash of all that it does, which tells a repeat from a reused id.
    pub body: u16,
}

impl Name {
    /// Of a batch.
    pub const ANY_ITEM: u16 = 0;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Role {
    /// Another's edit, which `saw` covers and some replica may lack.
    Shown,
    Own,
    /// The session's own edit, which only its name covers.
    Unread,
    /// The same of its new copy, though another token's `saw` may cover the first.
    Resent,
}

/// What a second copy of an edit needs in order to mean the same as the one that was answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Answer {
    id: u16,
    pub base: u64,
    /// It had seen all of this token's `saw`.
    pub saw_all: bool,
}

impl Answer {
    pub fn is_to(&self, id: EditId) -> bool {
        self.id == id.0 as u16
    }
}

/// A copy of an edit that some replica may lack.
#[derive(Clone, Copy, Debug)]
pub struct Recent {
    pub(crate) dot: Dot,
    pub(crate) name: Name,
    /// None if it leaves nothing that a later edit could take.
    pub(crate) place: Option<u64>,
}

pub type RecentEdits = SmallVec<[Recent; 4]>;

impl From<Frontier> for Token {
    /// Of a session that was shown all that, and knows no places or names.
    fn from(frontier: Frontier) -> Self {
        Self { saw: frontier.seen.clone(), others: frontier.seen.clone(), frontier, ..Self::default() }
    }
}

impl Token {
    /// Every dot that an edit under it may have seen.
    pub fn dots(&self) -> impl Iterator<Item = Dot> {
        self.frontier.seen.iter().chain(self.saw.iter().filter(|dot| !self.frontier.seen.has(*dot)))
    }

    /// Of an edit's answer: what that edit had seen beyond its own token.
    pub fn dots_seen_by_its_edit(&self) -> impl Iterator<Item = Dot> {
        self.saw.iter().filter(|_| self.answer.is_some_and(|it| it.saw_all))
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = Name> {
        self.names.iter().map(|(name, _)| *name)
    }

    /// Whether it has seen no more of that edit's items than the edit had. A copy that is bound to it then means the same.
    pub(crate) fn has_seen_no_more_than(&self, edit: Name) -> bool {
        let shares_item = |it: &&Name| it.item == edit.item || [it.item, edit.item].contains(&Name::ANY_ITEM);
        self.own_names().rev().take(self.undisturbed.into()).find(shares_item) == Some(&edit)
    }

    /// For an answer that shows no edits, from an object that had come so far.
    pub fn cover(&mut self, frontier: &Frontier, clock: u64) {
        self.frontier.join(frontier);
        (self.clock, self.answer) = (self.clock.max(clock).min(MAX_PLACE), None);
    }

    /// For an answer that shows the object at a point which covers the session.
    pub fn show(&mut self, frontier: &Frontier, clock: u64, recent: &[Recent]) {
        self.cover(frontier, clock);
        if !self.saw.covers(&self.frontier.seen) {
            self.undisturbed = 0;
        }
        if std::mem::take(&mut self.has_unread_others) {
            self.others.join(&self.saw);
        }
        let others = self.frontier.seen.iter().map(|last| self.last_of_others(last, recent)).collect();
        self.others = others;
        self.names.retain(|(_, role)| *role != Role::Shown);
        self.saw.clone_from(&self.frontier.seen);
        self.names.iter_mut().for_each(|(_, role)| *role = Role::Own);
        self.name_shown(recent);
    }

    /// The token that comes with `stale_token`: it has seen all that the object has.
    pub fn refresh(&mut self, frontier: &Frontier, clock: u64, recent: &[Recent]) {
        self.cover(frontier, clock);
        self.has_unread_others |= recent.iter().any(|it| !self.saw.has(it.dot) && !self.is_own(it.name.id));
        self.saw.join(&frontier.seen);
        self.undisturbed = 0;
        self.name_shown(recent);
    }

    /// For the answer to an edit, from an object that has come so far with it. `recent` is seldom called.
    pub fn note_edit(
        &mut self,
        Accepted { name, base, was_current, saw_all, is_resent, is_repeat }: Accepted,
        frontier: &Frontier,
        clock: u64,
        recent: impl FnOnce() -> RecentEdits,
    ) {
        self.cover(frontier, clock);
        if was_current {
            self.saw.join(&frontier.seen);
        }
        let is_named = self.names().any(|it| it.id == name.id);
        self.undisturbed = match is_named {
            true if !is_resent && self.is_own(name.id) => self.undisturbed,
            false if !is_resent && !is_repeat => self.undisturbed.saturating_add(1).min(MAX_UNDISTURBED),
            _ => 0,
        };
        let role = if is_resent { Role::Resent } else { Role::Unread };
        self.add_name(name, if self.saw.covers(&self.frontier.seen) { Role::Own } else { role });
        if saw_all || self.count(Role::Unread) + self.count(Role::Resent) > MAX_OWN {
            self.refresh(frontier, clock, &recent());
            self.see_frontier();
            self.undisturbed = saw_all.into();
        } else if self.saw.covers(&self.frontier.seen) {
            self.see_frontier();
        }
        self.trim_names();
        self.answer = Some(Answer { id: name.id.0 as u16, base, saw_all });
    }

    /// For an edit that is sent again: lets go of the session's own copies as far as that first answer had come.
    pub fn let_go_of_copies(&mut self, answered: &Self) {
        let mut needed = self.frontier.seen.clone();
        needed.retain(|dot| !answered.frontier.seen.has(dot));
        self.join(answered);
        needed.join(&self.others);
        self.frontier.seen = needed;
    }

    pub fn join(&mut self, other: &Self) {
        let role_under = |role: Role, saw: &Seen, of: &Frontier| match saw.covers(&of.seen) {
            true => role.min(Role::Own),
            false => role,
        };
        self.names.iter_mut().for_each(|(_, role)| *role = role_under(*role, &other.saw, &self.frontier));
        for (name, role) in &other.names {
            self.add_name(*name, role_under(*role, &self.saw, &other.frontier));
        }
        self.frontier.join(&other.frontier);
        self.others.join(&other.others);
        self.clock = self.clock.max(other.clock);
        self.has_unread_others |= other.has_unread_others;
        let mut has_grown = self.saw.join(&other.saw);
        if self.count(Role::Unread) + self.count(Role::Resent) > MAX_OWN {
            (self.has_unread_others, has_grown) = (true, true);
            self.see_frontier();
        }
        self.answer.iter_mut().for_each(|answer| answer.saw_all &= !has_grown);
        self.trim_names();
        let adds_nothing = self.saw == other.saw && self.own_names().eq(other.own_names());
        self.undisturbed = if adds_nothing { other.undisturbed } else { 0 };
    }

    /// This also drops the origins that the frontier has retired.
    fn see_frontier(&mut self) {
        self.saw.clone_from(&self.frontier.seen);
        self.names.iter_mut().for_each(|(_, role)| *role = Role::Own.min(*role));
    }

    /// How much of an origin the session would need, up to `last`, without the edits that it made since it last read.
    fn last_of_others(&self, last: Dot, recent: &[Recent]) -> Dot {
        let shown = recent.iter().filter(|it| it.dot.origin == last.origin && it.dot <= last);
        if shown.clone().next().is_none() {
            return last;
        }
        let new = shown.filter(|it| !self.saw.has(it.dot) && !self.is_own(it.name.id));
        Dot { number: new.map(|it| it.dot.number).fold(self.others.get(last.origin), u64::max), ..last }
    }

    fn own_names(&self) -> impl DoubleEndedIterator<Item = &Name> {
        self.names.iter().filter(|(_, role)| *role != Role::Shown).map(|(name, _)| name)
    }

    fn is_own(&self, id: EditId) -> bool {
        self.own_names().any(|name| name.id == id)
    }

    fn count(&self, role: Role) -> usize {
        self.names.iter().filter(|it| it.1 == role).count()
    }

    /// Names the newest that `saw` covers, as far as there is room beside those that it names already.
    fn name_shown(&mut self, recent: &[Recent]) {
        let room = MAX_SHOWN.saturating_sub(self.count(Role::Shown));
        if recent.is_empty() || room == 0 {
            return;
        }
        let mut named = IdFilter::default();
        self.names().for_each(|name| named.add(name.id));
        let is_named = |id| named.may_have(id) && self.names().any(|name| name.id == id);
        let is_new = |it: &&Recent| it.place.is_some() && self.saw.has(it.dot) && !is_named(it.name.id);
        let mut new: SmallVec<[_; MAX_SHOWN]> = recent.iter().filter(is_new).collect();
        new.sort_unstable_by_key(|it| (it.place, it.dot));
        new.dedup_by_key(|it| it.name.id);
        let newest = &new[new.len().saturating_sub(room)..];
        self.names.reserve(newest.len());
        for &&Recent { name, .. } in newest {
            match named.may_have(name.id) {
                true => self.add_name(name, Role::Shown),
                false => self.names.push((name, Role::Shown)),
            }
            named.add(name.id);
        }
    }

    fn add_name(&mut self, name: Name, role: Role) {
        match self.names.iter_mut().find(|(known, _)| known.id == name.id) {
            Some((_, known)) if role.max(*known) == Role::Resent => *known = Role::Resent,
            // One role says that it is the session's, and the other that `saw` covers it.
            Some((_, known)) if *known != role => *known = Role::Own,
            Some(_) => {}
            None => self.names.push((name, role)),
        }
    }

    /// Drops the oldest that `saw` covers.
    fn trim_names(&mut self) {
        let shown = self.count(Role::Shown);
        let mut excess =
            [shown.saturating_sub(MAX_SHOWN), (self.names.len() - shown).saturating_sub(MAX_OWN), 0, 0];
        self.names.retain(|(_, role)| {
            let left = &mut excess[*role as usize];
            std::mem::replace(left, left.saturating_sub(1)) == 0
        });
    }
}

/// A Bloom filter, which spares most searches through a token's names. An id is a hash already.
#[derive(Default)]
struct IdFilter([u64; 4]);

impl IdFilter {
    fn add(&mut self, id: EditId) {
        self.0[id.0 as usize / 64 % 4] |= 1 << (id.0 % 64);
    }

    fn may_have(&self, id: EditId) -> bool {
        self.0[id.0 as usize / 64 % 4] & 1 << (id.0 % 64) != 0
    }
}
