//! The call of an edit that has not ended. An edit that is prepared meanwhile names it, and from then on it keeps its id.

use std::sync::{Mutex, MutexGuard, PoisonError};

use trellis_api::request::Call;

use super::validity::is_valid;
use crate::CallExt;
use crate::call::{self, Takes};
use crate::past::Start;

pub(crate) struct UnderWay {
    /// In its session's order.
    pub place: u64,
    pub is_sealed: bool,
    /// The caller gave its id.
    pub is_given: bool,
    /// The id of an edit that an outbox sends.
    pub queued_as: Option<String>,
    /// Of an edit that may take only what its session had seen at the call.
    pub start: Option<Start>,
    state: Mutex<State>,
}

struct State {
    edit: Call,
    is_named: bool,
    is_bound: bool,
    /// It has got as far as its first attempt.
    has_left: bool,
}

impl UnderWay {
    pub fn new(
        edit: Call,
        place: u64,
        is_sealed: bool,
        is_given: bool,
        queued_as: Option<String>,
        start: Option<Start>,
    ) -> Self {
        Self {
            place,
            is_sealed,
            is_given,
            queued_as,
            start,
            state: Mutex::new(State { edit, is_named: false, is_bound: is_sealed, has_left: false }),
        }
    }

    /// Its id, if a new edit must come after it.
    pub fn name_for(&self, later: &Call) -> Option<String> {
        let State { edit, is_named, .. } = &mut *self.state();
        let are_increases = [later, edit].into_iter().all(|it| call::takes(it) == Takes::Nothing);
        let items = super::items(later);
        let shares_an_item = super::items(edit).iter().any(|item| items.contains(item));
        let is_needed = shares_an_item && !are_increases && edit.id() != later.id() && is_valid(edit);
        *is_named |= is_needed;
        edit.id().filter(|_| is_needed).map(Into::into)
    }

    /// Says whether it may still take another id.
    pub fn try_rename(&self, id: &str) -> bool {
        let State { edit, is_named, .. } = &mut *self.state();
        edit.id_mut().filter(|_| !*is_named).map(|own| id.clone_into(own)).is_some()
    }

    pub fn id(&self) -> String {
        self.state().edit.id().unwrap_or_default().into()
    }

    pub fn is_about(&self, item: &str) -> bool {
        super::parts(&self.state().edit).iter().any(|it| it.item() == item)
    }

    pub fn is_named(&self) -> bool {
        self.state().is_named
    }

    pub fn name_if_among(&self, ids: &[String]) {
        let State { edit, is_named, .. } = &mut *self.state();
        *is_named |= ids.iter().any(|id| edit.id() == Some(id));
    }

    /// It has got its token, and this is what its repeats say.
    pub fn note_bound(&self, copy: Call) {
        let mut state = self.state();
        (state.edit, state.is_bound, state.has_left) = (copy, true, true);
    }

    pub fn has_left(&self) -> bool {
        self.state().has_left
    }

    pub fn is_bound(&self) -> bool {
        self.state().is_bound
    }

    /// As it was called or bound, under its present id.
    pub fn edit(&self) -> Call {
        self.state().edit.clone()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
