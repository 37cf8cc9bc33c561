//! A short object's view as it last went to a client, kept until the object changes.
//!
//! Most reads find their list as the last one left it. With these bytes they need not look at its rows at all.

use foldhash::HashMap;
use trellis_lattice::{Key, prefetch};

use crate::View;
use crate::host::context::Context;

/// The bytes are the caller's own, and count as cached.
#[derive(Default)]
pub struct Rendered {
    /// Empty if nothing is kept.
    bytes: Box<[u8]>,
    /// Of the view that they were made from.
    view_bytes: u32,
    /// At the last read, every replica had all of the object's edits. A token then needs no names from its rows.
    pub has_spread: bool,
}

impl Rendered {
    /// With the length of the view.
    #[inline]
    pub fn get(&self) -> Option<(&[u8], usize)> {
        (!self.bytes.is_empty()).then_some((&self.bytes, self.view_bytes as usize))
    }

    /// Does nothing while the cache is too full.
    pub fn keep(&mut self, cx: &mut Context, bytes: &[u8], view_bytes: usize) {
        self.forget(cx);
        if let Ok(view_bytes) = view_bytes.try_into()
            && !cx.is_full_for_clients()
        {
            cx.cached_bytes += bytes.len();
            (self.bytes, self.view_bytes) = (bytes.into(), view_bytes);
        }
    }

    #[inline]
    pub fn forget(&mut self, cx: &mut Context) {
        cx.cached_bytes -= std::mem::take(self).bytes.len();
    }

    /// Says whether a read is likely to need none of the object's rows.
    #[inline]
    pub fn prefetch(&self) -> bool {
        prefetch(&self.bytes[..]);
        self.has_spread && !self.bytes.is_empty()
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
