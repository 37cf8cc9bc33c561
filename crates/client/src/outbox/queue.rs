//! What an outbox stores: the last list that it was shown, and every edit that was queued since.
//!
//! A new list is taken only while all those edits are answered, and it then replaces them. So no edit is ever both in
//! the list and applied on top of it. Each change is one atomic step of the store, so processes may share a queue.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use trellis_api::request::Call;
use trellis_api::{BatchEdit, BatchRequest, ErrorCode, Item, List, Op, Shown};

use super::preview::{expected, is_contested, look, takes_any};
use crate::call::{self, Takes};
use crate::clock::{Clock, millis_of};
use crate::discovery::KnownCluster;
use crate::edit::effects::{lowered, takes_from};
use crate::edit::log::Answered;
use crate::edit::unanswered::MAX_AFTER;
use crate::parts::{edit_of, joined};

pub(super) const MAX_ENTRIES: usize = MAX_AFTER;
const MAX_FAILURES: usize = 1000;
const MAX_ANSWERS: usize = 16;
/// So many answered entries are folded into the list at a time, while no node shows a newer one.
const FOLDED_TOGETHER: usize = 100;
/// No node takes a writer's edit after this long.
const OWED_MILLIS: u64 = 30 * 86_400_000;

#[derive(Clone, PartialEq, Message)]
pub(super) struct Entry {
    #[prost(uint64, tag = "1")]
    pub number: u64,
    #[prost(message, repeated, tag = "2")]
    pub edits: Vec<BatchEdit>,
    /// Of the list that was shown when it was queued.
    #[prost(string, tag = "3")]
    pub token: String,
    /// Its item's earlier edits that are neither in that list nor among the entries.
    #[prost(string, repeated, tag = "4")]
    after: Vec<String>,
    /// Drawn just before it is first sent.
    #[prost(string, tag = "5")]
    pub id: String,
    #[prost(bool, tag = "6")]
    is_answered: bool,
    #[prost(message, required, tag = "7")]
    pub cluster: KnownCluster,
    /// The numbers of its item's earlier entries that its view did not show.
    #[prost(uint64, repeated, tag = "8")]
    unseen: Vec<u64>,
    /// What those add to the items that it replaces.
    #[prost(message, repeated, tag = "9")]
    pub spared: Vec<Item>,
    /// Others have changed what it takes since its view. A list does not say which edits make up a quantity, so only a
    /// node can tell its result.
    #[prost(bool, tag = "11")]
    pub is_unclear: bool,
    /// Tokens by which it has seen the edits that its session has made besides.
    #[prost(string, tag = "12")]
    sight: String,
    /// It takes nothing from its view's list or from its session's calls, so it means the same without its tokens.
    #[prost(bool, tag = "13")]
    saw_nothing: bool,
}

#[derive(Clone, PartialEq, Message)]
struct Done {
    #[prost(uint64, tag = "1")]
    number: u64,
    #[prost(string, tag = "2")]
    id: String,
}

impl Entry {
    pub fn of(edits: &[BatchEdit]) -> Entry {
        Entry { edits: edits.into(), ..Entry::default() }
    }

    /// As it bears on its own view.
    pub fn as_queued(&self) -> Entry {
        Entry { spared: Vec::new(), is_unclear: false, ..self.clone() }
    }

    fn to_call(&self, list: &str) -> BatchRequest {
        let Self { edits, token, id, after, sight, .. } = self.clone();
        let token = joined([token, sight]);
        BatchRequest { list: list.into(), edits, id, token, after, ..Default::default() }
    }

    pub fn takes_nothing(&self) -> bool {
        call::takes(&self.body()) == Takes::Nothing
    }

    fn body(&self) -> Call {
        Call::Batch(BatchRequest { edits: self.edits.clone(), ..Default::default() })
    }

    fn precedes(&self, later: &Entry) -> bool {
        self.number < later.number && self.cluster.id == later.cluster.id
    }

    fn shares_an_item_with(&self, edits: &[BatchEdit]) -> bool {
        self.edits.iter().any(|own| edits.iter().any(|other| own.item() == other.item()))
    }
}

/// No node will take it any more. If an earlier copy went unanswered, that may have counted: the list tells.
#[derive(Clone, PartialEq, Message)]
pub struct FailedEdit {
    #[prost(uint64, tag = "1")]
    pub number: u64,
    #[prost(message, repeated, tag = "2")]
    pub edits: Vec<BatchEdit>,
    #[prost(message, required, tag = "3")]
    pub error: trellis_api::Error,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Queue {
    #[prost(string, tag = "1")]
    pub writer: String,
    #[prost(message, required, tag = "2")]
    pub shown: Shown,
    /// Covers `shown` and the answered entries.
    #[prost(string, tag = "3")]
    pub session: String,
    /// The number of the latest entry ever.
    #[prost(uint64, tag = "4")]
    pub queued: u64,
    #[prost(message, repeated, tag = "5")]
    pub entries: Vec<Entry>,
    #[prost(message, repeated, tag = "6")]
    pub failed: Vec<FailedEdit>,
    /// A writer's ids must rise even if the clock is set back, or a node could take a new one for expired.
    #[prost(string, tag = "7")]
    last_id: String,
    /// Of `shown`, or else of the first edit that was sent. New entries are meant for it.
    #[prost(message, required, tag = "8")]
    pub cluster: KnownCluster,
    /// The latest entries that `shown` has replaced. An older view may still show them.
    #[prost(message, repeated, tag = "9")]
    done: Vec<Done>,
    /// Those of them that an entry names, in case a node lacks them. Each has all that it names in its `after`.
    #[prost(message, repeated, tag = "11")]
    recalled: Vec<Entry>,
    /// Oldest first.
    #[prost(message, repeated, tag = "12")]
    former: Vec<Former>,
    /// How often `session` has come from one that may have made edits besides these.
    #[prost(uint64, tag = "13")]
    pub mixed: u64,
    /// The ids and tokens of the answered entries, or at least the latest, for a process whose edit another has sent. Ids rise.
    #[prost(btree_map = "string, string", tag = "14")]
    pub answers: BTreeMap<String, String>,
    /// The list that the unclear entries were queued on, with those of its entries that `shown` has replaced.
    #[prost(message, optional, boxed, tag = "15")]
    left: Option<Box<Queue>>,
    /// The outbox that has stored `shown`, until another has read it.
    #[prost(fixed64, optional, tag = "16")]
    pub reader: Option<u64>,
    /// How many lists a second outbox has read.
    #[prost(uint64, tag = "17")]
    shared: u64,
}

/// A cluster that another seems to have replaced. That may be a rehearsal, and then this one returns.
#[derive(Clone, PartialEq, Message)]
struct Former {
    #[prost(message, required, tag = "1")]
    cluster: KnownCluster,
    /// The edits that others have answered since.
    #[prost(message, repeated, tag = "2")]
    owed: Vec<Entry>,
    /// How many more there was no room for.
    #[prost(uint64, tag = "3")]
    unkept: u64,
}

impl Queue {
    pub fn parse(stored: Option<&[u8]>) -> Result<Self, prost::DecodeError> {
        let mut queue = Self::decode(stored.unwrap_or_default())?;
        if queue.writer.is_empty() {
            queue.writer = format!("{:032x}", rand::random::<u128>());
        }
        Ok(queue)
    }

    /// Whether it has the same edits as an earlier state had, and all are answered.
    pub fn is_idle_since(&self, earlier: &Queue) -> bool {
        (&self.writer, self.queued) == (&earlier.writer, earlier.queued) && self.pending().next().is_none()
    }

    pub fn pending(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| !entry.is_answered)
    }

    /// The entries that take less than the store shows.
    pub fn limited(&self) -> impl Iterator<Item = &Entry> {
        let taking = self.entries.iter().filter(|it| !it.takes_nothing());
        taking.filter(|it| it.token != self.shown.token || !it.unseen.is_empty() || it.is_unclear)
    }

    pub fn has_unclear(&self) -> bool {
        self.entries.iter().any(|it| it.is_unclear)
    }

    pub fn without_unclear(&self) -> Queue {
        let mut queue = self.clone();
        queue.entries.retain(|it| !it.is_unclear);
        queue
    }

    pub fn without_failed(&self, later: &Queue) -> Queue {
        let (mut queue, standing) = (self.clone(), BTreeMap::from_iter(later.ids()));
        queue.entries.retain(|it| it.is_answered || standing.contains_key(&it.number));
        queue
    }

    /// The view of the caller who has queued the unclear entries, if one that opens the store may go on from that.
    pub fn as_left(&self) -> Option<Queue> {
        let mut left = *self.left.clone().filter(|_| self.has_unclear())?;
        left.entries.extend(self.entries.iter().map(Entry::as_queued));
        (left.queued, left.shared, left.writer) = (self.queued, self.shared, self.writer.clone());
        Some(left)
    }

    /// The ids of all the edits that have been made under `session` since, if those are known.
    pub fn answered_since(&self, earlier: &Queue) -> Option<Vec<String>> {
        let count = self.queued.saturating_sub(earlier.queued) as usize + earlier.entries.len();
        ((&self.writer, self.mixed) == (&earlier.writer, earlier.mixed) && count <= MAX_ENTRIES).then(|| {
            let [now, then] = [self, earlier].map(|queue| {
                let answered = queue.entries.iter().filter(|it| it.is_answered).map(|it| &it.id);
                BTreeSet::from_iter(queue.done.iter().map(|it| &it.id).chain(answered))
            });
            now.difference(&then).map(|&id| id.clone()).collect()
        })
    }

    /// Of the latest edits that have not failed, with their numbers.
    pub fn ids(&self) -> impl Iterator<Item = (u64, &str)> {
        self.done
            .iter()
            .map(|it| (it.number, &*it.id))
            .chain(self.entries.iter().map(|it| (it.number, &*it.id)))
    }

    /// `seen` is the state that the caller was last shown. That and `sight` alone say what the edit takes away.
    /// `calls` are the session's answered edits of its items under `sight`. If it decreases some that the view lacks, only
    /// that session knows its result.
    pub fn push(
        &mut self,
        edits: &[BatchEdit],
        seen: &Queue,
        sight: &str,
        calls: &[Answered],
        lacks_calls: bool,
    ) -> Result<(), trellis_api::Error> {
        if self.entries.len() >= MAX_ENTRIES {
            let why = format!("the outbox holds {MAX_ENTRIES} edits; wait until it has sent them");
            return Err(trellis_api::Error::new(ErrorCode::TooLarge, why));
        }
        if self.failed.len() >= MAX_FAILURES {
            let why = format!("the outbox holds {MAX_FAILURES} failed edits; dismiss them");
            return Err(trellis_api::Error::new(ErrorCode::TooLarge, why));
        }
        let (number, token, cluster) = (self.queued + 1, self.shown.token.clone(), self.cluster.clone());
        let mut entry = Entry { number, token, cluster, ..Entry::of(edits) };
        if !entry.takes_nothing() {
            entry.sight = sight.into();
        }
        let takes_from_a_call = calls.iter().any(|it| takes_from(&entry.body(), &it.entry.edit));
        entry.saw_nothing = !takes_any(edits, &seen.shown) && !takes_from_a_call;
        let is_limited = self.limited().any(|it| it.shares_an_item_with(edits));
        if !entry.takes_nothing()
            && (is_limited || look(seen.expected(), edits) != look(self.expected(), edits))
        {
            self.bind(&mut entry, seen)?;
        }
        entry.is_unclear |= lacks_calls;
        let is_of_session = lacks_calls
            || seen.entries.iter().any(|it| !it.spared.is_empty() && !lowered(&it.edits).is_empty());
        self.left = ((entry.is_unclear || self.has_unclear()) && !is_of_session)
            .then(|| self.to_leave(&seen.without_unclear()))
            .flatten();
        self.queued = number;
        self.entries.push(entry);
        Ok(())
    }

    /// Limits a new entry to a view that differs from the store in its items.
    fn bind(&mut self, entry: &mut Entry, seen: &Queue) -> Result<(), trellis_api::Error> {
        let [shown, present] = [seen, self].map(|queue| {
            let about = queue.entries.iter().filter(|it| it.shares_an_item_with(&entry.edits));
            BTreeMap::from_iter(about.map(|it| (it.number, it)))
        });
        // An emptied store counts from 1 again, so such a number may be another process's.
        let is_taken =
            |number| present.contains_key(number) || self.done.iter().any(|it| it.number == *number);
        if seen.writer != self.writer && shown.keys().any(is_taken) {
            let why = "the store has been emptied since the last view; look at the view again";
            return Err(trellis_api::Error::new(ErrorCode::StaleToken, why));
        }
        let mut is_too_much = shown.len() > MAX_AFTER;
        for gone in shown.values().filter(|it| !present.contains_key(&it.number)) {
            let done = self.done.iter().find(|it| it.number == gone.number).map(|it| &it.id);
            match done.or(gone.is_answered.then_some(&gone.id)) {
                Some(id) => entry.after.push(id.clone()),
                // It has failed, unless `done` has had no room for it.
                None => is_too_much |= self.done.len() == MAX_ENTRIES && gone.number < self.done[0].number,
            }
        }
        if is_too_much {
            let why = "too much has been queued since the last view; look at the view again";
            return Err(trellis_api::Error::new(ErrorCode::StaleToken, why));
        }
        (entry.token, entry.cluster) = (seen.shown.token.clone(), seen.cluster.clone());
        entry.unseen = present.into_keys().filter(|number| !shown.contains_key(number)).collect();
        self.foresee(entry, seen);
        self.recall(entry, seen);
        Ok(())
    }

    fn recall(&mut self, entry: &Entry, seen: &Queue) {
        let held = BTreeSet::from_iter(self.recalled.iter().chain(&self.entries).map(|it| it.number));
        let answered = seen.entries.iter().filter(|it| it.is_answered).map(|it| (it.number, &it.id));
        let ids = BTreeMap::from_iter(answered.chain(self.done.iter().map(|it| (it.number, &it.id))));
        let id_of = |it: &Entry| ids.get(&it.number).map(|&id| id.clone());
        for other in seen.needed_by(entry).into_iter().filter(|it| !held.contains(&it.number)) {
            let Some(id) = id_of(other) else { continue };
            let mut after =
                Vec::from_iter(other.after.iter().cloned().chain(seen.before(other).filter_map(id_of)));
            if other.takes_nothing() {
                // An increase means the same whatever it names, and a long run of them would name each other.
                after = after.pop().into_iter().collect();
            }
            self.recalled.push(Entry { id, after, ..other.clone() });
        }
        self.recalled.sort_by_key(|it| it.number);
    }

    fn foresee(&self, entry: &mut Entry, seen: &Queue) {
        let (unseen, others): (Vec<_>, Vec<_>) =
            self.entries.iter().map(Entry::as_queued).partition(|it| entry.unseen.contains(&it.number));
        let now = expected(&self.shown, &others);
        let then = Some(seen.expected()).filter(|it| it.round == now.round).unwrap_or_default();
        entry.is_unclear = is_contested(&entry.edits, &now, &then, &unseen)
            || self.entries.iter().any(|it| it.is_unclear && it.shares_an_item_with(&entry.edits));
        let is_replaced = |item: &Item| {
            entry.edits.iter().any(|it| matches!(it.op(), Op::Set | Op::Remove) && it.item() == item.name)
        };
        entry.spared = expected(&Shown::default(), &unseen).items.into_iter().filter(is_replaced).collect();
    }

    /// Nothing, if that view lacks an ordered operation or an entry, or if another process may have shown a newer list.
    fn to_leave(&self, seen: &Queue) -> Option<Box<Queue>> {
        let [shown, present] =
            [seen, self].map(|it| BTreeSet::from_iter(it.entries.iter().map(|it| it.number)));
        let has_every_entry = present.is_subset(&shown)
            && seen.queued + shown.range(seen.queued + 1..).count() as u64 == self.queued;
        let [then, now] =
            [seen, self].map(|it| (it.shown.list.as_ref().map_or(0, |it| it.position), &it.cluster.id));
        (has_every_entry && then == now && seen.shared == self.shared).then(|| {
            let Queue { shown, cluster, mut entries, .. } = seen.without_failed(self);
            entries.retain(|it| !present.contains(&it.number));
            Queue { shown, cluster, entries, ..Queue::default() }.into()
        })
    }

    /// One that was open before `shown` came will show that, and must not go back from it after a restart.
    pub fn note_reader(&mut self, outbox: u64, last: &Queue) {
        if last.writer == self.writer && last.shown.token != self.shown.token {
            self.left = None;
        }
        self.shared += u64::from(self.reader.take_if(|it| *it != outbox).is_some());
    }

    /// Carries on from the `last` state that a process knew, if the store has been emptied since. Its pending edits fail:
    /// sent anew, one that another process has sent would count twice.
    pub fn follow_on(&mut self, last: &Queue) {
        if last.writer.is_empty() || last.writer == self.writer {
            return;
        }
        self.queued = self.queued.max(last.queued);
        let why = "the outbox's store was emptied before this edit was answered";
        for Entry { number, edits, .. } in last.pending().cloned() {
            if self.failed.iter().all(|it| it.number != number) {
                let error = trellis_api::Error::new(ErrorCode::SessionLost, why);
                self.failed.push(FailedEdit { number, edits, error });
            }
        }
        if self.shown.token.is_empty()
            && self.entries.is_empty()
            && last.entries.iter().all(|it| !it.is_answered)
        {
            (self.shown, self.session) = (last.shown.clone(), last.shown.token.clone());
            self.cluster.clone_from(&last.cluster);
        }
    }

    pub fn name_first(&mut self, clock: &Clock, current: &KnownCluster) {
        if self.cluster.id.is_empty() {
            self.cluster.clone_from(current);
        }
        let first = self.entries.iter_mut().find(|entry| !entry.is_answered);
        if let Some(entry) = first.filter(|entry| entry.id.is_empty()) {
            self.last_id = clock.new_id_after(&self.last_id);
            entry.id.clone_from(&self.last_id);
            if entry.cluster.id.is_empty() {
                entry.cluster.clone_from(&self.cluster);
            }
        }
    }

    /// The entries that a node may want before this one, oldest first.
    pub fn needed_by(&self, entry: &Entry) -> Vec<&Entry> {
        let mut items = BTreeSet::from_iter(entry.edits.iter().map(BatchEdit::item));
        let mut needed = Vec::new();
        for other in self.recalled.iter().chain(&self.entries).filter(|it| it.precedes(entry)).rev() {
            if other.edits.iter().any(|part| items.contains(part.item())) {
                items.extend(other.edits.iter().map(BatchEdit::item));
                needed.push(other);
            }
        }
        needed.reverse();
        needed
    }

    /// For an entry of an earlier state, which may name others that a list has since replaced.
    pub fn sealed_from(&self, list: &str, entry: &Entry, holder: &Queue) -> Call {
        let named = BTreeSet::from_iter(holder.before(entry).map(|it| it.number));
        let mut entry = entry.clone();
        entry.after.extend(self.done.iter().filter(|it| named.contains(&it.number)).map(|it| it.id.clone()));
        self.sealed(list, &entry)
    }

    /// The entries that it names.
    fn before<'a>(&'a self, entry: &Entry) -> impl Iterator<Item = &'a Entry> {
        let is_seen =
            |it: &&Entry| it.shares_an_item_with(&entry.edits) && !entry.unseen.contains(&it.number);
        self.entries.iter().filter(|it| it.precedes(entry)).filter(is_seen)
    }

    pub fn sealed(&self, list: &str, entry: &Entry) -> Call {
        let mut request = BatchRequest { writer: self.writer.clone(), ..entry.to_call(list) };
        request.after.extend(self.before(entry).map(|earlier| earlier.id.clone()));
        request.after.drain(..request.after.len().saturating_sub(MAX_AFTER));
        let mut edit = Call::Batch(request);
        call::limit_to_seen(&mut edit);
        edit
    }

    pub fn note_answer(&mut self, id: &str, token: &str, session: &str) {
        if let Some(at) = self.open(id) {
            (self.entries[at].is_answered, self.session) = (true, session.into());
            self.answers.insert(id.into(), token.into());
            self.trim_answers();
        }
    }

    fn trim_answers(&mut self) {
        while self.answers.len() > MAX_ANSWERS.max(self.entries.len()) {
            self.answers.pop_first();
        }
    }

    pub fn note_failure(&mut self, id: &str, error: &trellis_api::Error) {
        if let Some(at) = self.open(id) {
            let Entry { number, edits, .. } = self.entries.remove(at);
            self.failed.push(FailedEdit { number, edits, error: error.clone() });
        }
    }

    /// Whether an entry that has got `session_lost` takes nothing that is lost, and may be taken by this cluster.
    pub fn can_start_afresh(&self, entry: &Entry, cluster: &KnownCluster) -> bool {
        if cluster.id == entry.cluster.id {
            return !(entry.token.is_empty() && entry.sight.is_empty()) && self.needs_no_token(entry);
        }
        let takes_what_stays = self.before(entry).any(|it| takes_from(&entry.body(), &it.body()));
        cluster.can_replace(&entry.cluster) && self.can_move(entry) && !takes_what_stays
    }

    fn needs_no_token(&self, entry: &Entry) -> bool {
        // An earlier release has not noted that, but its list may still be here.
        let has_its_list = entry.token == self.shown.token && entry.sight.is_empty();
        entry.takes_nothing() || entry.saw_nothing || has_its_list && !takes_any(&entry.edits, &self.shown)
    }

    fn can_move(&self, entry: &Entry) -> bool {
        entry.takes_nothing() || self.needs_no_token(entry) && entry.after.is_empty()
    }

    /// Frees an entry of what this cluster does not have.
    pub fn start_afresh(&mut self, id: &str, cluster: &KnownCluster) {
        if let Some(entry) = self.open(id).map(|at| &mut self.entries[at]) {
            (entry.token, entry.sight, entry.saw_nothing) = (String::new(), String::new(), true);
            if entry.cluster.id != cluster.id {
                entry.after.clear();
                entry.cluster.clone_from(cluster);
            }
        }
    }

    /// Takes a list that is known to cover an earlier state, unless the store has got further since.
    pub fn show(&mut self, shown: &Shown, covered: &Queue, cluster: &KnownCluster) {
        if self.is_idle_since(covered) && self.session == covered.session {
            let returned = self.move_to(cluster);
            (self.recalled, self.left) = Default::default();
            let entries = std::mem::take(&mut self.entries);
            self.note_done(entries);
            (self.shown, self.session) = (shown.clone(), shown.token.clone());
            self.trim_answers();
            returned.into_iter().for_each(|it| self.queue_again(it));
        }
    }

    /// Answered entries whose results are known, if there are enough, and the tokens that have seen `shown` with just those.
    pub fn to_fold(&self) -> Option<(Vec<Entry>, String)> {
        if !self.former.is_empty() || self.pending().next().is_some() {
            return None;
        }
        let made = |entry: &Entry| self.answers.get(&entry.id).map(|it| edit_of(it)).unwrap_or_default();
        let mut held = BTreeSet::new();
        let known = self.entries.iter().filter(|entry| {
            let items = || entry.edits.iter().map(BatchEdit::item);
            let is_held = entry.is_unclear
                || entry.cluster.id != self.cluster.id
                || made(entry).is_empty()
                || items().any(|it| held.contains(it));
            held.extend(items().filter(|_| is_held));
            !is_held
        });
        let folded = Vec::from_iter(known.take(FOLDED_TOGETHER).cloned());
        let tokens = joined([self.shown.token.clone()].into_iter().chain(folded.iter().map(made)));
        (folded.len() == FOLDED_TOGETHER).then_some((folded, tokens))
    }

    /// Makes room, with a node's join of those tokens, unless the store has got further since.
    pub fn fold(&mut self, tokens: &str, join: &str) {
        let Some((folded, _)) = self.to_fold().filter(|it| it.1 == tokens) else { return };
        let is_folded = |entry: &Entry| folded.binary_search_by_key(&entry.number, |it| it.number).is_ok();
        let naming_folded = |entry: &Entry| {
            let named = self.before(entry).filter(|it| is_folded(it)).map(|it| it.id.clone());
            Entry { after: entry.after.iter().cloned().chain(named).collect(), ..entry.clone() }
        };
        self.entries = self.entries.iter().filter(|it| !is_folded(it)).map(naming_folded).collect();
        (self.shown.list, self.shown.token, self.left) =
            (Some(expected(&self.shown, &folded)), join.into(), None);
        self.note_done(folded);
    }

    fn note_done(&mut self, entries: Vec<Entry>) {
        self.done.extend(entries.into_iter().map(|Entry { number, id, .. }| Done { number, id }));
        self.done.drain(..self.done.len().saturating_sub(MAX_ENTRIES));
    }

    /// Notes which entries each former cluster lacks. Gives this one's, if it is one.
    fn move_to(&mut self, cluster: &KnownCluster) -> Option<Former> {
        let last =
            Former { cluster: std::mem::replace(&mut self.cluster, cluster.clone()), ..Former::default() };
        for mut former in std::mem::take(&mut self.former).into_iter().chain([last]) {
            for entry in self.entries.iter().filter(|it| it.cluster.id != former.cluster.id) {
                let Entry { number, edits, id, .. } = entry.clone();
                match former.owed.len() {
                    MAX_ENTRIES => former.unkept += 1,
                    _ => former.owed.push(Entry {
                        number,
                        edits,
                        id,
                        cluster: former.cluster.clone(),
                        saw_nothing: self.can_move(entry),
                        ..Entry::default()
                    }),
                }
            }
            if former.cluster.id == cluster.id {
                return Some(former);
            }
            let is_young = |it: &Entry| millis_of(&self.last_id) < millis_of(&it.id) + OWED_MILLIS;
            if !former.cluster.id.is_empty() && former.owed.first().is_none_or(is_young) {
                self.former.push(former);
            }
        }
        None
    }

    fn queue_again(&mut self, Former { owed, unkept, .. }: Former) {
        let lost = |what: &str| {
            trellis_api::Error::new(
                ErrorCode::SessionLost,
                format!("{what} went only to a cluster that stood in for this one"),
            )
        };
        for entry in owed {
            if entry.takes_nothing() || entry.saw_nothing {
                self.queued += 1;
                self.entries.push(Entry { number: self.queued, ..entry });
            } else {
                self.failed.push(FailedEdit {
                    number: entry.number,
                    edits: entry.edits,
                    error: lost("this edit"),
                });
            }
        }
        if unkept > 0 {
            self.queued += 1;
            self.failed.push(FailedEdit {
                number: self.queued,
                edits: Vec::new(),
                error: lost(&format!("{unkept} more edits")),
            });
        }
    }

    /// The list as it will be, if nobody else edits it.
    pub fn expected(&self) -> List {
        expected(&self.shown, &self.entries)
    }

    pub fn open(&self, id: &str) -> Option<usize> {
        self.entries.iter().position(|entry| entry.id == id && !entry.is_answered)
    }
}
