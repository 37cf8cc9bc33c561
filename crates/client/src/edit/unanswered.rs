//! A session's edits that are prepared or have failed, and may yet count. Its later edits of their items name them.
//!
//! None is dropped for lack of room: a later `remove` would be answered, and leave it standing.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use trellis_api::request::Call;

use super::effects::only_undoes_a_decrease;
use super::log::Entry;
use crate::CallExt;
use crate::call::{self, Takes};
use crate::terms::Generation;

/// As many ids as `after` may name.
pub(crate) const MAX_AFTER: usize = 1000;

#[derive(Clone)]
pub(crate) struct Unanswered {
    pub entry: Entry,
    pub place: u64,
    pub doubt: Option<Generation>,
    /// No new edit names it, but one that was prepared before the refusal, or by another session, may.
    pub is_refused: bool,
}

#[derive(Default)]
pub(crate) struct UnansweredEdits {
    /// By their places.
    edits: BTreeMap<u64, Unanswered>,
    by_id: HashMap<String, u64>,
    by_item: HashMap<String, BTreeSet<u64>>,
    last_place: u64,
    /// The ids of those that a later text carries: plain calls, and texts that can get `stale_token`.
    pub unstored: HashSet<String>,
    /// The ids of those that another session has sealed, with a token that may have seen more than this one.
    pub foreign: HashSet<String>,
}

impl UnansweredEdits {
    /// An edit gets its place in the session's order when it is called or prepared.
    pub fn next_place(&mut self) -> u64 {
        self.last_place += 1;
        self.last_place
    }

    pub fn get(&self, id: &str) -> Option<&Unanswered> {
        self.edits.get(self.by_id.get(id)?)
    }

    pub fn standing(&self) -> impl Iterator<Item = &Entry> {
        self.edits.values().filter(|it| !it.is_refused).map(|it| &it.entry)
    }

    /// The ids that a new edit must name, oldest first.
    pub fn before(&self, edit: &Call, place: u64) -> Vec<String> {
        if self.edits.is_empty() {
            return Vec::new();
        }
        let own = edit.id().and_then(|id| self.by_id.get(id)).map_or(place, |known| place.min(*known));
        let items = super::items(edit);
        let numbers = items.iter().filter_map(|item| self.by_item.get(item)).flat_map(|it| it.range(..own));
        let earlier = BTreeSet::from_iter(numbers).into_iter().filter_map(|number| self.edits.get(number));
        let mut earlier = Vec::from_iter(earlier.filter(|it| !it.is_refused));
        earlier.retain(|it| {
            !(self.foreign.contains(it.entry.id()) && only_undoes_a_decrease(edit, &it.entry.edit))
        });
        if earlier.len() > MAX_AFTER && call::takes(edit) == Takes::Nothing {
            // Increases give the same sum in any order.
            earlier.retain(|it| call::takes(&it.entry.edit) != Takes::Nothing);
        }
        earlier.iter().map(|it| it.entry.id().into()).collect()
    }

    pub fn note(&mut self, new: Unanswered) {
        match self.get_mut(new.entry.id()) {
            Some(known) => {
                known.doubt = new.doubt.or(known.doubt);
                known.is_refused = new.is_refused && known.doubt.is_none();
                if !new.is_refused {
                    known.entry = Entry { knew: known.entry.knew.max(new.entry.knew), ..new.entry };
                }
            }
            None => self.add(new),
        }
    }

    /// Takes the `after` of a copy that names more.
    pub fn amend(&mut self, edit: &Call) {
        if let Some(known) = self.get_mut(edit.id().unwrap_or_default()) {
            call::set_after(Arc::make_mut(&mut known.entry.edit), call::after(edit).to_vec());
        }
    }

    /// No new edit names it any more.
    pub fn retire(&mut self, id: &str) {
        if let Some(known) = self.get_mut(id) {
            known.is_refused = true;
        }
    }

    pub fn remove(&mut self, id: &str) -> Option<Unanswered> {
        self.foreign.remove(id);
        let number = self.by_id.remove(id)?;
        self.unstored.remove(id);
        let removed = self.edits.remove(&number)?;
        for item in super::items(&removed.entry.edit) {
            if self.by_item.get_mut(&item).is_some_and(|it| it.remove(&number) && it.is_empty()) {
                self.by_item.remove(&item);
            }
        }
        Some(removed)
    }

    pub fn clear(&mut self) {
        *self = Self { last_place: self.last_place, ..Self::default() };
    }

    fn get_mut(&mut self, id: &str) -> Option<&mut Unanswered> {
        self.edits.get_mut(self.by_id.get(id)?)
    }

    fn add(&mut self, new: Unanswered) {
        let items = super::items(&new.entry.edit);
        // A counter's edits have no item, and no order.
        if items.is_empty() {
            return;
        }
        let number = new.place;
        for item in items {
            self.by_item.entry(item).or_default().insert(number);
        }
        self.by_id.insert(new.entry.id().into(), number);
        self.edits.insert(number, new);
    }
}
