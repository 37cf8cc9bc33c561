//! The edits that a caller may make again under their ids, in any session of one client.
//!
//! With its session's newer token, such a repeat would take what has been added since the first call.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use trellis_api::request::Call;
use uuid::Uuid;

use super::awaited::QUEUED;
use crate::backlog::Ends;
use crate::clock::parse_id;
use crate::{CallExt, call};

const MIN_REMEMBERED: usize = 10_000;

/// A list and a counter may have the same name, and the same ids.
#[derive(PartialEq, Eq, Hash)]
struct Key {
    name: String,
    is_of_counter: bool,
    id: Option<Uuid>,
}

impl Key {
    fn of(edit: &Call) -> Self {
        let is_of_counter = matches!(edit, Call::CounterAdd(_));
        Self { name: edit.list().into(), is_of_counter, id: edit.id().and_then(parse_id) }
    }
}

#[derive(Clone)]
pub(crate) struct FirstCopy {
    pub edit: Arc<Call>,
    /// Of a stored edit: the only cluster that it may go to.
    pub cluster: Option<Arc<str>>,
}

struct Remembered {
    copy: FirstCopy,
    is_answered: bool,
}

#[derive(Default)]
struct Latest {
    newer: HashMap<Key, Remembered>,
    older: HashMap<Key, Remembered>,
}

#[derive(Default)]
pub(crate) struct FirstCopies {
    /// Increases are counted apart, so that they crowd out no edit that takes something.
    increases: Latest,
    others: Latest,
    /// The latest is first.
    awaited: VecDeque<(Key, Ends)>,
}

impl FirstCopies {
    pub fn get(&self, repeat: &Call) -> Option<FirstCopy> {
        self.find(repeat).map(|it| it.copy.clone())
    }

    pub fn is_answered(&self, edit: &Call) -> bool {
        self.find(edit).is_some_and(|it| it.is_answered)
    }

    fn find(&self, edit: &Call) -> Option<&Remembered> {
        let key = Key::of(edit);
        [&self.others, &self.increases]
            .into_iter()
            .find_map(|it| it.newer.get(&key).or_else(|| it.older.get(&key)))
    }

    fn maps(&mut self) -> impl Iterator<Item = &mut HashMap<Key, Remembered>> {
        [&mut self.others, &mut self.increases].into_iter().flat_map(|it| [&mut it.newer, &mut it.older])
    }

    pub fn note_answer(&mut self, edit: &Call) {
        let key = Key::of(edit);
        if let Some(known) = self.maps().find_map(|it| it.get_mut(&key)) {
            known.is_answered = true;
        }
    }

    pub fn remember(&mut self, edit: Arc<Call>, cluster: Option<Arc<str>>) {
        let is_increase = call::takes(&edit) == call::Takes::Nothing;
        let Latest { newer, older } = if is_increase { &mut self.increases } else { &mut self.others };
        if newer.len() == MIN_REMEMBERED {
            *older = std::mem::take(newer);
        }
        newer.insert(Key::of(&edit), Remembered { copy: FirstCopy { edit, cluster }, is_answered: false });
    }

    /// For a call that has waited for these queued edits in vain.
    pub fn remember_behind(&mut self, mut edit: Call, ahead: Ends) {
        self.awaited.push_front((Key::of(&edit), ahead));
        self.awaited.truncate(MIN_REMEMBERED);
        let after = [call::after(&edit), &[QUEUED.into()]].concat();
        call::set_after(&mut edit, after);
        self.remember(edit.into(), None);
    }

    pub fn awaited_by(&self, edit: &Call) -> Option<Ends> {
        let key = Key::of(edit);
        self.awaited.iter().find(|it| it.0 == key).map(|it| it.1.clone())
    }

    pub fn forget(&mut self, edit: &Call) {
        let key = Key::of(edit);
        self.maps().for_each(|it| _ = it.remove(&key));
    }
}
