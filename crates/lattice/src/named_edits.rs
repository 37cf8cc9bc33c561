//! The edits that a token names, beside covering them by their dots.
//!
//! An edit that was sent to two replicas has two dots, and a session may have seen only one of them. If it then removes
//! the item at a replica that lacks that copy, the other copy would show there, and could be bought. So a token also
//! names the edits that some replica may lack, and such a removal takes every copy of those.
//!
//! No token of bounded size can name them all (journal/bug-removed-add-bought-through-its-twin.md).

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

/// Equal for the copies of one edit. A request that reuses the edit's name with another body has another.
///
/// It is the edit's [fingerprint](crate::bag::fingerprint), whose low byte is 0, XOR a hash of its item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditHash(#[serde(with = "postcard::fixint::le")] u64);

impl EditHash {
    pub(crate) fn new(item: &[u8], fingerprint: u64) -> Self {
        Self(fingerprint ^ xxh3_64(item))
    }
}

/// Both parts are oldest first. Others' edits do not push the session's own out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedEdits(Option<Box<Parts>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Parts {
    own: SmallVec<[EditHash; NamedEdits::MAX_OWN]>,
    seen: SmallVec<[EditHash; NamedEdits::MAX_SEEN]>,
}

impl NamedEdits {
    pub const MAX_OWN: usize = 8;
    pub const MAX_SEEN: usize = 24;
    pub const MAX: usize = Self::MAX_OWN + Self::MAX_SEEN;
    pub const NONE: Self = Self(None);

    pub fn iter(&self) -> impl Iterator<Item = EditHash> + '_ {
        self.0.iter().flat_map(|parts| parts.own.iter().chain(&parts.seen)).copied().take(Self::MAX)
    }

    /// Notes an edit that the session has made.
    pub fn note_own(&mut self, edit: EditHash) {
        let Parts { own, seen } = &mut **self.0.get_or_insert_default();
        seen.retain(|it| *it != edit);
        if !own.contains(&edit) {
            own.drain(..(own.len() + 1).saturating_sub(Self::MAX_OWN));
            own.push(edit);
        }
    }

    /// Notes an answer's [`unreplicated_edits`](crate::Object::unreplicated_edits).
    ///
    /// A replica that has all that the session has seen knows best which of that still needs a name. One that is behind
    /// must keep the names that came with the token, since they are of the very edits that it lacks.
    pub fn note_seen(&mut self, newest_first: &[EditHash], covers_session: bool) {
        if let Some(parts) = self.0.as_mut().filter(|_| covers_session) {
            parts.seen.clear();
        }
        for edit in newest_first {
            let Parts { own, seen } = &mut **self.0.get_or_insert_default();
            if seen.len() < Self::MAX_SEEN && !own.contains(edit) && !seen.contains(edit) {
                seen.insert(0, *edit);
            }
        }
    }

    /// Where there is no room for both, the other's stay.
    pub fn join(&mut self, other: &Self) {
        let Some(theirs) = &other.0 else { return };
        theirs.own.iter().for_each(|edit| self.note_own(*edit));
        let mine = self.0.iter().flat_map(|parts| &parts.seen);
        let newest_first: Vec<_> = mine.chain(&theirs.seen).rev().copied().collect();
        self.note_seen(&newest_first, true);
    }

    /// The fingerprints of those that are edits of this item. Of the others, one in 256 slips in, and matches no row.
    pub(crate) fn of_item(&self, item: &[u8]) -> impl Iterator<Item = u64> + '_ {
        let item = xxh3_64(item);
        self.iter().map(move |edit| edit.0 ^ item).filter(|fingerprint| *fingerprint as u8 == 0)
    }

    /// Writes nothing if there are none.
    pub fn write(&self, mut put: impl FnMut(&[u8])) {
        if let Some(parts) = self.0.as_ref().filter(|_| self.iter().next().is_some()) {
            put(&[parts.own.len() as u8]);
            self.iter().for_each(|edit| put(&edit.0.to_le_bytes()));
        }
    }

    pub fn read(bytes: &[u8]) -> Self {
        let Some((own, hashes)) = bytes.split_first() else { return Self::NONE };
        let mut hashes = hashes.as_chunks().0.iter().map(|hash| EditHash(u64::from_le_bytes(*hash)));
        let own = hashes.by_ref().take(usize::from(*own)).collect();
        Self(Some(Box::new(Parts { own, seen: hashes.collect() })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hashes(numbers: impl Iterator<Item = u64>) -> Vec<EditHash> {
        numbers.map(EditHash).collect()
    }

    #[test]
    fn only_a_replica_that_covers_the_session_drops_a_name_and_none_drops_the_sessions_own() {
        let mut named = NamedEdits::NONE;
        hashes(1..=10).into_iter().for_each(|edit| named.note_own(edit));
        named.note_seen(&hashes(100..120), true);
        named.note_seen(&hashes(200..230), false);
        assert_eq!(
            Vec::from_iter(named.iter()),
            hashes((3..=10).chain((200..204).rev()).chain((100..120).rev()))
        );
        named.note_seen(&[], true);
        assert_eq!(Vec::from_iter(named.iter()), hashes(3..=10));
    }

    #[test]
    fn a_join_keeps_the_names_of_both_and_is_read_back() {
        let [mut one, other] = [1..=6, 5..=10].map(|own| {
            let mut named = NamedEdits::NONE;
            named.note_seen(&hashes(own.clone().map(|it| it + 100).rev()), true);
            hashes(own).into_iter().for_each(|edit| named.note_own(edit));
            named
        });
        one.join(&other);
        assert_eq!(Vec::from_iter(one.iter()), hashes((3..=10).chain(101..=110)));
        let mut bytes = Vec::new();
        one.write(|part| bytes.extend_from_slice(part));
        assert_eq!(NamedEdits::read(&bytes), one);
    }
}
