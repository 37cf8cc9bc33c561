//! The edits that a caller may make again under their ids, in any session of one client.
//!
//! With its session's newer token, such a repeat would take what has been added since the first call.

use std::collections::HashMap;
use std::sync::Arc;

use trellis_api::request::Call;
use uuid::Uuid;

use crate::CallExt;
use crate::clock::parse_id;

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

#[derive(Default)]
pub(crate) struct FirstCopies {
    newer: HashMap<Key, FirstCopy>,
    older: HashMap<Key, FirstCopy>,
}

impl FirstCopies {
    pub fn get(&self, repeat: &Call) -> Option<FirstCopy> {
        let key = Key::of(repeat);
        self.newer.get(&key).or_else(|| self.older.get(&key)).cloned()
    }

    pub fn remember(&mut self, edit: Arc<Call>, cluster: Option<Arc<str>>) {
        if self.newer.len() == MIN_REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(Key::of(&edit), FirstCopy { edit, cluster });
    }

    pub fn forget(&mut self, edit: &Call) {
        let key = Key::of(edit);
        self.newer.remove(&key);
        self.older.remove(&key);
    }
}
