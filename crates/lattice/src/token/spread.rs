//! The edits that every replica has had.
//!
//! A token names the edits that some replica may lack, so that a removal under it also takes a second copy of them. It
//! names none that all have had. But a replica whose disk is put back lacks those again, and may take such a copy. So from
//! format 6 on the token says which they are, and a replica that lacks one treats them as [unnamed](super::unnamed).

use super::{Dots, IdBound, Token};
use crate::{Dot, Seen};

impl Token {
    /// Every replica has these edits, so none needs their names.
    pub fn forget_unnamed(&mut self, everywhere: &Seen) {
        if let Some(extension) = self.extension.as_mut().filter(|it| everywhere.covers(&it.unnamed.dots)) {
            extension.unnamed = Default::default();
        }
    }

    /// No node of format 5 reads the token after this.
    pub fn note_spread(&mut self, everywhere: &Seen) {
        if let Some(extension) = &mut self.extension {
            let had = |last: Dot| extension.spread.get(last.origin).max(everywhere.get(last.origin));
            let spread = |last: Dot| Dot { number: last.number.min(had(last)), ..last };
            let spread: Dots = self.frontier.seen.iter().map(spread).collect();
            extension.spread.refill(&spread);
            extension.makers.retain(|dot| !extension.spread.has(dot));
            // A rescue keeps `others` in any case.
            extension
                .made
                .retain(|it| !extension.spread.has(it.last_dot()) && !self.others.has(it.last_dot()));
        }
    }

    /// None unless the replica lacks edits which every replica has had. Their last dot may be of another object in the
    /// shard, so a replica must end the doubt by the shard's progress.
    pub fn as_for_an_old_disk(&self, lacks: impl Fn(Dot) -> bool) -> Option<Self> {
        let spread = &self.extension.as_ref()?.spread;
        let mut lacked = spread.iter().filter(|dot| dot.is_edit() && lacks(*dot)).peekable();
        lacked.peek()?;
        let mut token = self.clone();
        let extension = token.extension_mut();
        lacked.for_each(|dot| extension.unnamed.add_all_through(dot));
        extension.ids = IdBound::ANY;
        extension.makers.clear();
        Some(token)
    }
}
