//! The edits that a session may have to send again by itself.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use trellis_api::request::Call;

use super::effects::{only_undoes_a_decrease, overtakes};
use super::unanswered::{Unanswered, UnansweredEdits};
use super::under_way::UnderWay;
use crate::parts::{run_of, sees_nothing};
use crate::terms::Generation;
use crate::{CallExt, call};

const MAX_ANSWERED: usize = 10_000;
const MAX_KEPT_TOKENS: usize = 64;
const MAX_AGREED: usize = 256;
const MAX_RUNS: usize = 8;

#[derive(Default)]
pub(crate) struct Log {
    pub unanswered: UnansweredEdits,
    /// By their places.
    pub under_way: BTreeMap<u64, Arc<UnderWay>>,
    /// The ids of an outbox's edits that the caller has queued or been shown. The session sees no others that it sends.
    pub known_queued: HashSet<String>,
    /// Besides what an outbox has queued.
    pub may_have_edited: bool,
    pub was_resent: bool,
    /// What a rescue has done so far holds only until this changes.
    pub rescues_ended: u64,
    /// It still has every edit that the session has seen since this answer.
    pub forgotten_until: u64,
    /// It was opened with a token, so a replay must take its agreed edits however many they are.
    pub is_resumed: bool,
    /// By the caller's wish.
    pub times_forgotten: u64,
    /// In the order of their answers, until a majority is known to have them.
    answered: VecDeque<Answered>,
    /// The numbers of those, by id.
    numbers: HashMap<String, u64>,
    /// The latest that have left `answered` since.
    agreed: VecDeque<Answered>,
    answers: u64,
    /// Tokens for the edits that it cannot send again, each with the number of its answer: those that the session was
    /// resumed with, and those of edits that `answered` had no room for. Resending must leave these covered.
    kept: Vec<(u64, String)>,
    /// Up to this answer even `kept` has had no room, so nothing is resent until a majority has those edits.
    unknown_until: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct Entry {
    pub edit: Arc<Call>,
    /// Its token covers the session's answers up to this number.
    pub knew: u64,
}

#[derive(Clone)]
pub(crate) struct Answered {
    pub entry: Entry,
    pub number: u64,
    pub token: String,
    /// From this answer on the session has seen it. One that it knows only from a list has none: the list's token names that.
    pub seen_at: Option<u64>,
    /// A queued edit has seen what the session had by this answer, though its token may need less.
    pub saw: u64,
    /// Of its latest repeats. What a node notes for those is no other session's edit either.
    runs: Vec<String>,
    /// A rescue must leave the token that it was sent with covered.
    keeps_its_token: bool,
    was_resent: bool,
}

impl Entry {
    pub fn id(&self) -> &str {
        self.edit.id().unwrap_or_default()
    }

    pub fn is_about(&self, items: &[String]) -> bool {
        super::items(&self.edit).iter().any(|item| items.contains(item))
    }
}

impl Log {
    pub fn answers(&self) -> u64 {
        self.answers
    }

    /// Notes an edit that is prepared, or whose call has failed.
    pub fn note_unanswered(&mut self, new: Unanswered) {
        if !self.numbers.contains_key(new.entry.id()) {
            self.unanswered.note(new);
        }
    }

    /// One that was sent for another's sake had no turn. So an edit whose token is older may have yet to name it.
    pub fn note_answer(&mut self, mut entry: Entry, token: &str, is_aside: bool) {
        if !is_aside && let Some(known) = self.unanswered.remove(entry.id()) {
            entry.knew = entry.knew.max(known.entry.knew);
        }
        if self.numbers.contains_key(entry.id()) {
            self.note_repeat(entry.id(), token);
        } else {
            self.answers += 1;
            self.numbers.insert(entry.id().into(), self.answers);
            let seen_at = (!sees_nothing(token)).then_some(self.answers);
            self.answered.push_back(Answered {
                entry,
                number: self.answers,
                token: token.into(),
                seen_at,
                saw: 0,
                runs: Vec::new(),
                keeps_its_token: false,
                was_resent: false,
            });
        }
        if self.answered.len() > MAX_ANSWERED
            && let Some(oldest) = self.answered.pop_front()
        {
            self.numbers.remove(oldest.entry.id());
            self.kept.retain(|(number, _)| *number > oldest.entry.knew);
            self.forgotten_until = self.forgotten_until.max(oldest.seen_at.unwrap_or(0));
            self.keep(oldest.number, oldest.token);
        }
    }

    pub fn note_repeat(&mut self, id: &str, token: &str) {
        if let Some(at) = self.index_of(id) {
            let runs = &mut self.answered[at].runs;
            runs.extend(run_of(token));
            runs.drain(..runs.len().saturating_sub(MAX_RUNS));
        }
    }

    pub fn note_resent(&mut self, id: &str) {
        self.index_of(id).into_iter().for_each(|at| self.answered[at].was_resent = true);
    }

    /// The latest agreed edits that a rescue has sent. A later edit may have seen only their first copies.
    pub fn resent_earlier(&self) -> Vec<Answered> {
        let latest = self.agreed.iter().skip(self.agreed.len().saturating_sub(MAX_AGREED));
        latest.filter(|it| it.was_resent && !self.numbers.contains_key(it.entry.id())).cloned().collect()
    }

    /// Of its answered edits. After a rescue, a prepared edit's token may still need the first copies of agreed ones.
    pub fn runs(&self, was_rescued: bool) -> Vec<String> {
        let agreed = self.agreed.iter().rev().take(if was_rescued { MAX_AGREED } else { 0 });
        agreed
            .chain(&self.answered)
            .flat_map(|it| run_of(&it.token).into_iter().chain(it.runs.clone()))
            .collect()
    }

    pub fn note_resumed(&mut self, token: &str, covered: &str) {
        self.kept.retain(|(_, kept)| kept != covered);
        self.answers += 1;
        self.keep(self.answers, token.into());
    }

    fn keep(&mut self, number: u64, token: String) {
        self.kept.push((number, token));
        if self.kept.len() > MAX_KEPT_TOKENS {
            self.kept.clear();
            self.unknown_until = Some(self.answers);
        }
    }

    /// The answered edits, each after those that it names, and tokens for all others that the session has made.
    pub fn to_resend(&self) -> Option<(Vec<Answered>, Vec<String>)> {
        let kept = self.kept.iter().map(|(_, token)| token.clone());
        let sent_with = self.answered.iter().filter(|it| it.keeps_its_token).map(|it| it.entry.edit.token());
        let kept = kept.chain(BTreeSet::from_iter(sent_with).into_iter().map(String::from));
        let mut met = HashSet::new();
        let ordered = self.answered.iter().flat_map(|it| self.ending_in(&it.entry.edit, &mut met));
        self.unknown_until
            .is_none()
            .then(|| (ordered.filter_map(|id| self.answered(&id)).cloned().collect(), kept.collect()))
    }

    /// The unanswered edit with this one's id, if a later one has named it and replaces it. It must never get another token.
    pub fn overtaken(&self, repeat: &Call) -> Option<Arc<Call>> {
        let first = &self.unanswered.get(repeat.id()?)?.entry;
        let answered = self.agreed.iter().chain(&self.answered).map(|it| &it.entry);
        let is_later = |it: &Entry| {
            call::after(&it.edit).iter().any(|id| id == first.id()) && overtakes(&it.edit, &first.edit)
        };
        answered.chain(self.unanswered.standing()).any(is_later).then(|| first.edit.clone())
    }

    pub fn answer_to(&self, id: &str) -> Option<&str> {
        self.answered(id).map(|it| &*it.token)
    }

    fn answered(&self, id: &str) -> Option<&Answered> {
        self.answered.get(self.index_of(id)?)
    }

    fn index_of(&self, id: &str) -> Option<usize> {
        self.answered.binary_search_by_key(self.numbers.get(id)?, |it| it.number).ok()
    }

    pub fn keep_token_of(&mut self, id: &str) {
        self.index_of(id).into_iter().for_each(|at| self.answered[at].keeps_its_token = true);
    }

    /// Whether another session has sealed it, and may have seen more than the token `own`. Call this before it enters the log.
    pub fn note_if_foreign(&mut self, sealed: &Call, own: &str) -> bool {
        let id = sealed.id().unwrap_or_default();
        let is_within = ["", own].contains(&sealed.token()) && call::after(sealed).is_empty();
        let is_new = !self.knows(id) || self.answer_to(id).is_some_and(sees_nothing);
        if is_new && !is_within {
            self.unanswered.foreign.insert(id.into());
        }
        self.unanswered.foreign.contains(id)
    }

    pub fn note_seen(&mut self, id: &str) {
        if let Some(at) = self.index_of(id) {
            self.answers += 1;
            self.answered[at].seen_at.get_or_insert(self.answers);
        }
    }

    /// For an edit that the session has had to name, and now sees by a list's token alone.
    pub fn note_shown(&mut self, id: &str) {
        self.unanswered.remove(id);
        self.answers += 1;
        self.forgotten_until = self.answers;
    }

    pub fn note_saw(&mut self, id: &str, saw: u64) {
        self.index_of(id).into_iter().for_each(|at| self.answered[at].saw = saw);
    }

    /// The answered edits of these items that the session has seen, oldest first.
    pub fn seen_about(&self, items: Vec<String>) -> impl DoubleEndedIterator<Item = &Answered> {
        self.agreed
            .iter()
            .chain(&self.answered)
            .filter(move |it| it.seen_at.is_some() && it.entry.is_about(&items))
    }

    /// The latest first.
    pub fn answers_about(&self, edit: &Call, since: u64) -> impl Iterator<Item = &str> {
        self.seen_about(super::items(edit))
            .rev()
            .filter(move |it| it.seen_at > Some(since) && !only_undoes_a_decrease(edit, &it.entry.edit))
            .map(|it| &*it.token)
    }

    pub fn is_of_caller(&self, call: &UnderWay) -> bool {
        call.queued_as.as_ref().is_none_or(|id| self.known_queued.contains(id))
    }

    pub fn knows(&self, id: &str) -> bool {
        self.get(id).is_some()
    }

    /// The ids of the known edits that a node must have before this one, each after those that it names itself.
    pub fn needed_by(&self, edit: &Call) -> Vec<String> {
        let mut needed = self.ending_in(edit, &mut HashSet::new());
        needed.pop();
        needed
    }

    /// The same with its own, but without those that have been `met`.
    fn ending_in<'a>(&'a self, edit: &'a Call, met: &mut HashSet<&'a str>) -> Vec<String> {
        let (own, mut needed) = (edit.id().unwrap_or_default(), Vec::new());
        let mut path = Vec::from_iter(met.insert(own).then(|| (own, call::after(edit).iter())));
        while let Some((id, named)) = path.last_mut() {
            match named.find(|id| met.insert(id)) {
                Some(id) => path.extend(self.get(id).map(|(it, _)| (it.id(), call::after(&it.edit).iter()))),
                None => {
                    needed.push((*id).to_owned());
                    path.pop();
                }
            }
        }
        needed
    }

    fn get(&self, id: &str) -> Option<(&Entry, Option<Generation>)> {
        let answered = || self.answered(id).map(|it| (&it.entry, None));
        self.unanswered.get(id).map(|it| (&it.entry, it.doubt)).or_else(answered)
    }

    /// A copy of this edit for a node that lacks it, and the cluster in which it is in doubt.
    pub fn copy_of(&self, id: &str) -> Option<(Call, Option<Generation>)> {
        let (entry, doubt) = self.get(id)?;
        Some((Call::clone(&entry.edit), doubt))
    }

    /// An ordered operation has seen the answers up to this number, so those edits need never be sent again.
    ///
    /// An unanswered edit that they name is still to be named: the session has not seen it, and the majority may lack it.
    pub fn note_agreed(&mut self, answers: u64) {
        self.kept.retain(|(number, _)| *number > answers);
        self.was_resent = false;
        self.rescues_ended += 1;
        self.unknown_until.take_if(|number| *number <= answers);
        for agreed in self.answered.drain(..self.answered.partition_point(|it| it.number <= answers)) {
            let edit = &agreed.entry.edit;
            self.numbers.remove(agreed.entry.id());
            if agreed.seen_at.is_some() {
                self.unanswered.remove(agreed.entry.id());
            }
            for id in call::after(edit).iter().filter(|_| !call::awaits_after(edit)) {
                if self.unanswered.get(id).is_some_and(|it| it.is_refused) {
                    self.unanswered.remove(id);
                }
            }
            self.agreed.push_back(agreed);
        }
        let most = if self.is_resumed { MAX_ANSWERED } else { MAX_AGREED };
        let forgotten = self.agreed.drain(..self.agreed.len().saturating_sub(most));
        self.forgotten_until = forgotten.filter_map(|it| it.seen_at).fold(self.forgotten_until, u64::max);
    }

    pub fn clear(&mut self) {
        self.unanswered.clear();
        self.rescues_ended += 1;
        (self.answered, self.agreed, self.numbers, self.kept, self.unknown_until) = Default::default();
    }
}
