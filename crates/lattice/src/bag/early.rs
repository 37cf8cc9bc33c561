//! Removals that arrived before what they remove, because their session came from another replica.
//!
//! Each is kept until its point has seen the dots that it names, and then leaves nothing behind.
//! Nearly every bag has none, and pays one pointer for them.

use std::collections::{BTreeMap, BTreeSet};

use super::is_name;
use crate::table::Name;
use crate::wire::{Put, Reader};
use crate::{Dot, Malformed, Seen};

#[derive(Clone, Debug, Default)]
pub(super) struct Early(Option<Box<Floors>>);

#[derive(Clone, Debug, Default)]
struct Floors {
    by_item: BTreeMap<Name, Seen>,
    /// The same, so that a new dot finds the floors that it ends without a search of them all.
    by_dot: BTreeSet<(Dot, Name)>,
}

impl Early {
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |floors| floors.by_dot.len())
    }

    pub fn heap_bytes(&self) -> usize {
        self.len() * 2 * size_of::<(Name, Seen, Dot, Name)>()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Name, &Seen)> {
        self.0.iter().flat_map(|floors| &floors.by_item)
    }

    #[inline]
    pub fn removes(&self, item: &[u8], dot: Dot) -> bool {
        self.0.as_ref().and_then(|floors| floors.by_item.get(item)).is_some_and(|floor| floor.has(dot))
    }

    /// Keeps the part of a removal that lies beyond `seen`.
    #[inline]
    pub fn keep(&mut self, item: &[u8], floor: &Seen, seen: &Seen) {
        for dot in floor.iter().filter(|&dot| !seen.has(dot)) {
            let Floors { by_item, by_dot } = &mut **self.0.get_or_insert_default();
            let name = Name::from_slice(item);
            let kept = by_item.entry(name.clone()).or_default();
            let replaced = Dot { number: kept.get(dot.origin), ..dot };
            if kept.add(dot) {
                by_dot.remove(&(replaced, name.clone()));
                by_dot.insert((dot, name));
            }
        }
    }

    /// Forgets what `dot` and its origin's earlier dots have caught up with.
    #[inline]
    pub fn forget_through(&mut self, dot: Dot) {
        let Some(Floors { by_item, by_dot }) = self.0.as_deref_mut() else { return };
        let first = (Dot { number: 0, ..dot }, Name::new());
        while let Some(ended) = by_dot.range(&first..).next().filter(|(floor, _)| *floor <= dot).cloned() {
            by_dot.remove(&ended);
            if let Some(mut floor) = by_item.remove(&ended.1) {
                floor.retain(|kept| kept.origin != dot.origin);
                if !floor.is_empty() {
                    by_item.insert(ended.1, floor);
                }
            }
        }
        self.0.take_if(|floors| floors.by_dot.is_empty());
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_number(self.0.as_ref().map_or(0, |floors| floors.by_item.len()) as u64);
        for (item, floor) in self.iter() {
            out.put_sized(item);
            out.put_seen(floor);
        }
    }

    pub fn read(reader: &mut Reader, seen: &Seen) -> Result<Self, Malformed> {
        let mut early = Self::default();
        for _ in 0..reader.number()? {
            let item = Some(reader.sized()?).filter(|item| is_name(item)).ok_or(Malformed)?;
            early.keep(item, &reader.seen()?, seen);
        }
        Ok(early)
    }
}
