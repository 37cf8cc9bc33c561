//! The latest long view that a host has written, for the next reader of the same state.
//!
//! Writing a full list holds the host up for milliseconds, and all of a list's watchers ask for it at once.

use std::time::Duration;

use bytes::Bytes;
use trellis_lattice::{Key, Point};

use crate::Frontier;

/// Its memory is not counted with the cache's.
const KEPT_FOR: Duration = Duration::from_secs(3);

/// Replicas with the same edits and position show the same, so a frontier names a view. But a repair can change an
/// object under its frontier, so [`Self::forget`] must be told of every change too.
#[derive(Default)]
pub struct LongView(Option<Kept>);

struct Kept {
    key: Key,
    state: (Point, Frontier),
    bytes: Bytes,
    used: Duration,
}

impl LongView {
    pub fn get_or_write(
        &mut self,
        key: &Key,
        state: (Point, Frontier),
        now: Duration,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Bytes {
        self.0.take_if(|kept| kept.key != *key || kept.state != state);
        let kept = self.0.get_or_insert_with(|| {
            let mut bytes = Vec::new();
            write(&mut bytes);
            Kept { key: key.clone(), state, bytes: bytes.into(), used: now }
        });
        kept.used = now;
        kept.bytes.clone()
    }

    pub fn has_merged(&self, key: &Key) -> bool {
        self.0.as_ref().is_some_and(|kept| kept.key == *key && kept.state.0 == Point::Merged)
    }

    pub fn forget(&mut self, key: &Key) {
        self.0.take_if(|kept| kept.key == *key);
    }

    pub fn expire(&mut self, now: Duration) {
        self.0.take_if(|kept| now >= kept.used + KEPT_FOR);
    }
}

#[test]
fn a_view_is_shared_only_while_its_object_is_the_same() {
    let [one, other] = ["one", "other"].map(|name| Key::new(trellis_lattice::list::KIND, name));
    let is_written = |view: &mut LongView, key, point, turn| {
        let (mut is_written, frontier) = (false, Frontier { turn, ..Frontier::default() });
        view.get_or_write(key, (point, frontier), Duration::ZERO, |_| is_written = true);
        is_written
    };
    let view = &mut LongView::default();
    for (key, point, turn) in [
        (&one, Point::Merged, 0),
        (&one, Point::Merged, 1),
        (&one, Point::Agreed, 1),
        (&other, Point::Agreed, 1),
    ] {
        assert!(is_written(view, key, point, turn) && !is_written(view, key, point, turn));
    }
    view.forget(&one);
    assert!(!is_written(view, &other, Point::Agreed, 1));
    view.forget(&other);
    assert!(is_written(view, &other, Point::Agreed, 1));
    view.expire(KEPT_FOR);
    assert!(is_written(view, &other, Point::Agreed, 1));
}
