//! The ids of an object's edits of the last minute, so that a retry counts once.
//!
//! They live outside the lattice, since a removal leaves nothing in it. They travel with changes and
//! fetched objects, and come back after a restart from the log, which is kept that long for their sake.

use std::collections::VecDeque;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use trellis_lattice::prefetch;
use xxhash_rust::xxh3::xxh3_64;

use crate::host::context::Context;
use crate::{Map, RequestId};

/// Beyond this many, searching the list would make an edit cost more on a busy object.
const INDEX_FROM: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(Rust, packed(4))]
pub struct EditId {
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
    /// Of the edit, to tell a retry from a reused id.
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u32,
}

pub fn fingerprint(request: &[u8]) -> u32 {
    xxh3_64(request) as u32
}

impl EditId {
    /// Of an edit that no client asked for.
    pub const NONE: Self = Self { hash: 0, fingerprint: 0 };

    pub fn new(id: RequestId, edit: &[u8]) -> Self {
        Self { hash: xxh3_64(&id.0), fingerprint: fingerprint(edit) }
    }
}

#[derive(Default)]
pub struct EditIds {
    /// Oldest first, each with the second of uptime in which it was noted.
    noted: VecDeque<(EditId, u32)>,
    #[allow(clippy::box_collection)] // Few objects have one, and there are millions of slots.
    index: Option<Box<Map<u64, u32>>>,
}

fn second(cx: &Context) -> u32 {
    cx.now().as_secs() as u32
}

fn has_expired(cx: &Context, noted: u32) -> bool {
    u64::from(second(cx) - noted) > cx.settings.limits.edit_id_life.as_secs()
}

impl EditIds {
    /// The fingerprint of the edit that was made under this id.
    pub fn find(&self, id: EditId) -> Option<u32> {
        let hash = id.hash;
        match &self.index {
            Some(index) => index.get(&hash).copied(),
            None => self
                .noted
                .iter()
                .find(|(known, _)| { known.hash } == hash)
                .map(|(known, _)| known.fingerprint),
        }
    }

    pub fn note(&mut self, cx: &Context, id: EditId) -> bool {
        while let Some((old, _)) = self.noted.front().copied().filter(|(_, noted)| has_expired(cx, *noted)) {
            self.noted.pop_front();
            if let Some(index) = &mut self.index {
                index.remove(&{ old.hash });
            }
        }
        if self.noted.len() < INDEX_FROM / 2 && self.index.take().is_some() {
            self.noted.shrink_to_fit();
        }
        if id == EditId::NONE || self.find(id).is_some() {
            return false;
        }
        self.noted.push_back((id, second(cx)));
        if let Some(index) = &mut self.index {
            index.insert(id.hash, id.fingerprint);
        } else if self.noted.len() > INDEX_FROM {
            let mut index = Map::with_hasher(FixedState::with_seed(cx.settings.seed));
            index.extend(self.noted.iter().map(|(id, _)| (id.hash, id.fingerprint)));
            self.index = Some(Box::new(index));
        }
        true
    }

    /// Notes them all, and says whether any was new.
    pub fn note_all(&mut self, cx: &Context, ids: &[EditId]) -> bool {
        ids.iter().fold(false, |any, id| self.note(cx, *id) | any)
    }

    /// Up to `most` of the ids noted in the last `seconds`, newest first.
    pub fn newest(&self, cx: &Context, most: usize, seconds: u32) -> Vec<EditId> {
        let recent = |noted: u32| !has_expired(cx, noted) && second(cx) - noted <= seconds;
        self.noted
            .iter()
            .rev()
            .take(most)
            .take_while(|(_, noted)| recent(*noted))
            .map(|(id, _)| *id)
            .collect()
    }

    pub fn prefetch(&self) {
        if self.index.is_none() {
            let (older, newer) = self.noted.as_slices();
            prefetch(older);
            prefetch(newer);
        }
    }

    pub fn is_fresh(&self, cx: &Context) -> bool {
        self.noted.back().is_some_and(|(_, noted)| !has_expired(cx, *noted))
    }

    pub fn shrink_to_fit(&mut self) {
        self.noted.shrink_to_fit();
    }

    pub fn heap_bytes(&self) -> usize {
        self.noted.capacity() * size_of::<(EditId, u32)>()
            + self.index.as_ref().map_or(0, |it| it.capacity() * 20)
    }
}
