//! A short object's view as it last went to a client, kept until the object changes.
//!
//! Most reads find their list as the last one left it. With these bytes they need not look at its rows at all.

use foldhash::HashMap;
use trellis_lattice::{Key, prefetch};

use crate::View;
use crate::host::context::Context;

/// Room is made in such steps, so that the view of a list that has gained an item often still fits.
const ROOM_STEP: usize = 64;

/// The bytes are the caller's own. Their room counts as cached, and outlasts a change, since a read will soon follow.
#[derive(Default)]
pub struct Rendered {
    room: Box<[u8]>,
    /// Zero if nothing is kept.
    len: u16,
    /// Of the view that they were made from.
    view_bytes: u16,
    /// At the last read, every replica had all of the object's edits. A token then needs no names from its rows.
    pub has_spread: bool,
}

impl Rendered {
    /// With the length of the view.
    #[inline]
    pub fn get(&self) -> Option<(&[u8], usize)> {
        (self.len > 0).then(|| (&self.room[..self.len.into()], self.view_bytes.into()))
    }

    /// Takes no more room while the cache is too full.
    pub fn keep(&mut self, cx: &mut Context, bytes: &[u8], view_bytes: usize) {
        if !(bytes.len()..=2 * bytes.len() + ROOM_STEP).contains(&self.room.len()) {
            self.free(cx);
            if !cx.is_full_for_clients() {
                self.room = vec![0; if crate::trial(32) { bytes.len().next_multiple_of(ROOM_STEP) } else { bytes.len() }].into();
                cx.cached_bytes += self.room.len();
            }
        }
        if let (Some(room), Ok(len), Ok(view_bytes)) =
            (self.room.get_mut(..bytes.len()), bytes.len().try_into(), view_bytes.try_into())
        {
            room.copy_from_slice(bytes);
            (self.len, self.view_bytes) = (len, view_bytes);
        }
    }

    /// The object has changed. If no read has come since it last did, the room is not worth keeping.
    #[inline]
    pub fn forget(&mut self, cx: &mut Context) {
        if self.len == 0 || !crate::trial(32) {
            self.free(cx);
        }
        (self.len, self.has_spread) = (0, false);
    }

    #[inline]
    pub fn free(&mut self, cx: &mut Context) {
        cx.cached_bytes -= std::mem::take(self).room.len();
    }

    /// Says whether a read is likely to need none of the object's rows.
    #[inline]
    pub fn prefetch(&self) -> bool {
        prefetch(&self.room[..]);
        self.has_spread && self.len > 0
    }
}

/// The simulator renders nothing. So debug builds also keep views here, drop them at the same times, and compare.
#[derive(Default)]
pub struct LastViews(HashMap<Key, (u64, Vec<u8>)>);

impl LastViews {
    pub fn assert_unchanged(&mut self, key: &Key, view: &View) {
        let view = (view.position, view.bytes.to_vec());
        let last = self.0.entry(key.clone()).or_insert_with(|| view.clone());
        assert_eq!(*last, view, "invariant: whatever changes a view drops the rendered one");
    }

    pub fn forget(&mut self, key: &Key) {
        self.0.remove(key);
    }
}
