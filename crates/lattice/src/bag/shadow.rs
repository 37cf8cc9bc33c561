//! Saving an edit whose predecessor is lost.
//!
//! A version vector that has an origin's dot has all that origin's earlier ones. So if a disk has lost one edit before it
//! spread, the next cannot be merged under its own dot: the lost one would pass for merged, its session would not be told,
//! and replicas would differ for good if a copy turned up after all. Under a fresh dot it would escape the removals whose
//! sessions had seen it. So it is merged under its [shadow](Dot::shadow), which whoever saw the dot has seen too.

use super::delta::for_each_item;
use super::packed::Coder;
use super::row::{Blind, Detail, Kind, Parts};
use crate::points::Points;
use crate::wire::{Put, Reader};
use crate::{Dot, Malformed, Seen};

/// Words the change with this dot, whose `author` had seen so much by `turn`, for the dot's shadow and a `new_author`.
/// The row that it gives is the same whoever that is.
pub fn shadow_of_change(
    change: &[u8],
    dot: Dot,
    (author, turn): (&Seen, u64),
    new_author: &Seen,
) -> Result<Vec<u8>, Malformed> {
    let (mut rest, mut shadow) = (Reader(change), Vec::new());
    let mut row = Coder::new(author).read_content(&mut rest, dot)?;
    row.dot = dot.shadow();
    // The increases that it names may be lost, or be shadows themselves.
    if let Detail::Named { .. } = row.detail {
        let had = if row.only_seen { author.clone() } else { Seen::default() };
        row.detail = Detail::Blind(Box::new(Blind { had, turn, shrunk: 0, found: Parts::new() }));
    }
    if let Detail::Blind(blind) = &mut row.detail {
        blind.found.clear();
    }
    Coder::new(new_author).put_content(&mut shadow, &row);
    shadow.put(rest.0);
    Ok(shadow)
}

/// Takes apart a delta that builds on a lost edit, into changes by this `author`. They are only fit to become shadows.
///
/// A row does not say in which turn it was made. So a decrease counts as made before every checkout: it may then
/// take too little, but never from an addition that it did not see.
pub fn changes_of_delta(delta: &[u8], author: &Seen) -> Result<Vec<(Dot, Vec<u8>)>, Malformed> {
    let (mut items, mut changes) = (Reader(delta), Vec::new());
    let span = Points::read(&mut items)?;
    for_each_item(items, &span, |item, packed| {
        packed.rows().check(&span.agreed, |_| ())?;
        for mut row in packed.rows().filter(|row| row.kind != Kind::Fold) {
            if let Detail::Named { .. } = row.detail {
                row.detail = Detail::Blind(Box::new(Blind {
                    had: Seen::NONE,
                    turn: 0,
                    shrunk: 0,
                    found: Parts::new(),
                }));
            }
            let mut change = Vec::new();
            Coder::new(author).put_content(&mut change, &row);
            change.put(item);
            changes.push((row.dot, change));
        }
        Ok(())
    })?;
    Ok(changes)
}
