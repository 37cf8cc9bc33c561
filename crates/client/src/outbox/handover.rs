//! What an outbox lets its session see: the views that its caller has got, and the edits that those showed or the caller
//! queued.
//!
//! Of all else that the outbox holds, the session has only the part of a token that says what it needs.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use trellis_api::BatchEdit;
use trellis_api::request::Call;

use super::queue::{Entry, Queue};
use crate::backlog::Ticket;
use crate::clock::Moment;
use crate::edit::effects::{has_a_decrease, lowered};
use crate::edit::log;
use crate::edit::unanswered::{MAX_AFTER, Unanswered};
use crate::parts::{edit_of, joined, needs_of, sight_of};
use crate::{Session, call};

struct Known {
    entry: Entry,
    /// The last state that had it, and so the entries that it names.
    holder: Arc<Queue>,
    /// `None` once the outbox is closed.
    ticket: Option<Ticket>,
    /// By which the session has seen it, once it is answered. It is empty if the session can only name it.
    token: Option<String>,
    /// In the session's order, if the caller has queued it.
    place: u64,
    /// The number of the session's latest answer by then.
    saw: u64,
}

pub(super) struct Handover {
    session: Session,
    viewed: Arc<Queue>,
    known: BTreeMap<u64, Known>,
    kept: String,
    times_forgotten: u64,
    /// With the session's `times_forgotten` by then.
    forgotten: (u64, String),
    writer: String,
    /// When the outbox got the store's list and the last view's, with the number of the session's latest answer by then.
    arrivals: HashMap<String, (Moment, u64)>,
}

impl Handover {
    pub fn new(session: Session) -> Self {
        let forgotten = (session.past.log().times_forgotten, String::new());
        Self {
            forgotten,
            session,
            viewed: Arc::default(),
            known: BTreeMap::new(),
            kept: String::new(),
            times_forgotten: 0,
            writer: String::new(),
            arrivals: HashMap::new(),
        }
    }

    /// What the store needs and the session has been made to forget. The store's next list must still cover that.
    pub fn forgotten(&mut self, queue: &Queue) -> String {
        let times_forgotten = self.session.past.log().times_forgotten;
        if self.forgotten.0 != times_forgotten {
            self.forgotten = (times_forgotten, needs_of(&queue.session));
        }
        self.forgotten.1.clone()
    }

    /// A list has covered it, or none ever will.
    pub fn drop_forgotten(&mut self) {
        self.forgotten.1.clear();
    }

    pub fn close(&mut self) {
        self.known.values_mut().for_each(|it| it.ticket = None);
    }

    /// Another process has left these tokens in the store. A rescue must keep them, unless it can send their new `edits` itself.
    pub fn note_found(&mut self, session: &str, edits: Option<Vec<String>>, forgotten: &str) {
        let is_remembered = |token: &&str| forgotten.split(',').all(|it| it != *token);
        let needs = joined(needs_of(session).split(',').filter(is_remembered).map(Into::into));
        let mut log = self.session.past.log();
        if !edits.is_some_and(|ids| ids.iter().all(|id| log.answer_to(id).is_some())) {
            log.note_resumed(&needs, &self.kept);
            self.kept.clone_from(&needs);
        }
        self.session.past.need(&needs);
    }

    pub fn note_view(&mut self, view: &Arc<Queue>, queue: &Arc<Queue>) {
        let times_forgotten = self.session.past.log().times_forgotten;
        if std::mem::replace(&mut self.times_forgotten, times_forgotten) != times_forgotten {
            self.viewed = Arc::default();
            let pending = self.known.iter().filter(|(_, it)| it.token.is_none());
            let pending = HashSet::<u64>::from_iter(pending.map(|(number, _)| *number));
            self.drop_unless(|number| pending.contains(number));
        }
        if Arc::ptr_eq(view, &self.viewed) {
            return;
        }
        let token = &view.shown.token;
        if !token.is_empty() && *token != self.viewed.shown.token {
            let past = self.session.past.clone();
            past.see(&sight_of(token));
            past.note_list(token);
            let present =
                HashSet::<u64>::from_iter(view.entries.iter().chain(&queue.entries).map(|it| it.number));
            let mut covered = self.drop_unless(|number| present.contains(number));
            covered.insert(sight_of(&self.viewed.shown.token));
            past.drop_sights(&covered);
        }
        self.viewed = view.clone();
        self.session.past.unshown(|it| it.note_view(token));
        view.entries.iter().for_each(|entry| self.note_entry(entry, view));
        self.note_state(queue);
    }

    /// What the session has seen, if it has made edits that the view may lack.
    pub fn sight_beyond(&self, view: &Queue) -> String {
        match self.session.past.unshown(|it| it.note_view(&view.shown.token)) {
            true => sight_of(&self.session.past.token()),
            false => String::new(),
        }
    }

    /// The answered edits of their items that the session has not queued. Increases take from none.
    pub fn calls_about(&self, edits: &[BatchEdit]) -> Vec<log::Answered> {
        if edits.iter().all(call::is_increase) {
            return Vec::new();
        }
        let (log, items) = (self.session.past.log(), edits.iter().map(|it| it.item().into()).collect());
        log.seen_about(items).filter(|it| call::writer(&it.entry.edit) != self.writer).cloned().collect()
    }

    /// Those of the items that they decrease which the view's list cannot have, since they were made after that had come.
    pub fn calls_since(&self, view: &Queue, edits: &[BatchEdit]) -> Vec<log::Answered> {
        let (lowered, clock) = (lowered(edits), &self.session.client.clock);
        let Some((moment, answers)) = self.arrivals.get(&view.shown.token).filter(|_| !lowered.is_empty())
        else {
            return Vec::new();
        };
        let mut calls = self.calls_about(edits);
        calls.retain(|it| {
            it.number > *answers && !clock.predates(it.entry.id(), moment) && it.entry.is_about(&lowered)
        });
        calls
    }

    /// Whether a list that comes now may or may not have one of the session's calls.
    pub fn races_a_call(&self) -> bool {
        let is_under_way = self.session.past.log().under_way.values().any(|it| it.queued_as.is_none());
        is_under_way || self.session.past.unshown(|it| it.has_made_more())
    }

    pub fn is_queued_after(&self, entry: &Entry, call: &log::Answered) -> bool {
        self.known.get(&entry.number).is_some_and(|it| it.saw >= call.number)
    }

    fn note_entry(&mut self, entry: &Entry, queue: &Arc<Queue>) {
        self.known.entry(entry.number).or_insert_with(|| Known {
            entry: entry.clone(),
            holder: queue.clone(),
            ticket: Some(self.session.past.backlog(|it| it.add(&entry.edits))),
            token: None,
            place: 0,
            saw: 0,
        });
    }

    pub fn note_queued(&mut self, entry: &Entry, queue: &Arc<Queue>) {
        self.note_entry(entry, queue);
        let place = self.session.past.log().unanswered.next_place();
        self.known.entry(entry.number).and_modify(|it| it.place = place);
    }

    pub fn note_saw(&mut self, number: u64, saw: u64) {
        if let Some(known) = self.known.get_mut(&number) {
            known.saw = saw;
            self.session.past.log().note_saw(&known.entry.id, saw);
        }
    }

    /// Whether a call of its items is under way that was made before it was queued. That must not take it.
    pub fn is_behind_a_call(&self, entry: &Entry) -> bool {
        let (place, log) = (self.known.get(&entry.number).map_or(0, |it| it.place), self.session.past.log());
        log.under_way.range(..place).any(|(_, call)| entry.edits.iter().any(|it| call.is_about(it.item())))
    }

    /// A queued increase also names its session's earlier decreases that have no answer. Those could take it otherwise.
    pub fn name_decreases(&self, entry: &Entry, sealed: &mut Call) {
        let Some(known) = self.known.get(&entry.number).filter(|_| entry.takes_nothing()) else { return };
        let (log, named) = (self.session.past.log(), call::after(sealed));
        let mut earlier = log.unanswered.before(sealed, known.place);
        earlier.retain(|id| {
            !named.contains(id)
                && !log.unanswered.foreign.contains(id)
                && log.unanswered.get(id).is_some_and(|it| has_a_decrease(&it.entry.edit))
        });
        call::set_after(sealed, named.iter().cloned().chain(earlier).take(MAX_AFTER).collect());
    }

    pub fn note_state(&mut self, queue: &Arc<Queue>) {
        self.writer.clone_from(&queue.writer);
        self.arrivals.retain(|token, _| [&queue.shown.token, &self.viewed.shown.token].contains(&token));
        let answers = self.session.past.log().answers();
        self.arrivals.entry(queue.shown.token.clone()).or_insert_with(|| (Moment::now(), answers));
        let stored = self.known.iter().filter(|(_, it)| it.holder.writer == queue.writer);
        let stored = HashSet::<u64>::from_iter(stored.map(|(number, _)| *number));
        self.drop_unless(|number| stored.contains(number));
        for entry in &queue.entries {
            if let Some(known) = self.known.get_mut(&entry.number) {
                (known.entry, known.holder) = (entry.clone(), queue.clone());
            }
        }
        let ids = HashMap::<u64, &str>::from_iter(queue.ids());
        let pending = HashSet::<u64>::from_iter(queue.pending().map(|it| it.number));
        self.drop_unless(|number| ids.contains_key(number));
        for (number, known) in
            self.known.iter_mut().filter(|(number, it)| it.token.is_none() && !ids[number].is_empty())
        {
            known.entry.id = ids[number].into();
            self.session.past.log().known_queued.insert(known.entry.id.clone());
            if !pending.contains(number) {
                known.token = Some(hand_over(&self.session, known, queue));
            }
        }
        // The latest first, so that a call which wakes can tell whether it has been overtaken.
        for known in self.known.values().rev().filter(|it| it.token.is_some()) {
            known.ticket.iter().for_each(|it| it.settle(&known.entry.id));
        }
    }

    /// Gives their tokens.
    fn drop_unless(&mut self, stays: impl Fn(&u64) -> bool) -> HashSet<String> {
        let mut log = self.session.past.log();
        let forget = |(_, Known { entry, token, ticket, .. })| {
            ticket.iter().filter(|_| token.is_none()).for_each(|it| it.settle(""));
            log.known_queued.remove(&entry.id);
            token.inspect(|_| _ = log.unanswered.remove(&entry.id))
        };
        self.known.extract_if(.., |number, _| !stays(number)).filter_map(forget).collect()
    }
}

fn hand_over(session: &Session, Known { entry, holder, saw, .. }: &Known, queue: &Queue) -> String {
    let mut log = session.past.log();
    let sealed = || log::Entry { edit: queue.sealed_from(&session.list, entry, holder).into(), knew: 0 };
    if let Some(stored) =
        queue.answers.get(&entry.id).filter(|it| !it.is_empty() && log.answer_to(&entry.id).is_none())
    {
        log.note_answer(sealed(), stored, false);
    }
    if let Some(token) = log.answer_to(&entry.id).map(edit_of) {
        session.past.see(&token);
        log.note_seen(&entry.id);
        log.note_saw(&entry.id, *saw);
        return token;
    }
    // Another process had the answer, too long ago.
    let place = log.unanswered.next_place();
    log.note_unanswered(Unanswered { entry: sealed(), place, doubt: None, is_refused: false });
    String::new()
}
