//! What a fold must keep of its edits, while an edit that it leaves out could tell them apart.
//!
//! The edit that fills a gap in a writer's numbers comes after the summed ones, and before that writer's later edits,
//! which the summed ones saw. So it can change which decreases are forgiven, and what those later edits found. One number
//! would then give another quantity than the edits did: after "number 2 is -1" and 200 adds, a number 1 of +5 would
//! make 205 in place of 204.
//!
//! Such a fold is split into a few *shares*, which count in its place. Each sums the increases, or the decreases, that no
//! *observer* can tell apart. An observer is an edit outside the fold that saw only a part of it, or that a part of it saw.
//! Of the summed increases' [offers](super::sum), only those are kept that could still be the best.

use super::row::{Detail, Kind, Row, Share};
use crate::{Dot, EditName, Numbered, Seen};

/// A bit for each of some observers, offers or shares.
type Mask = u128;

/// With more observers or shares than this, the edits wait for the gap to be filled.
pub(super) const MAX_SHARES: usize = Mask::BITS as usize;

impl Share {
    pub fn face(dot: Dot, numbered: Option<Numbered>, amount: i64, saw: Seen) -> Row {
        let (name, kind, detail) =
            (EditName { id: 0, numbered, by_number: false }, Kind::Change, Detail::None);
        Row {
            dot,
            depth: 0,
            kind,
            amount,
            name,
            only_seen: false,
            is_void: false,
            outlives_an_increase: false,
            spared_through: 0,
            saw,
            detail,
        }
    }
}
