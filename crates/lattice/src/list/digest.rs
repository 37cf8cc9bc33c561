//! The digest of a list's agreed items, which a checkout with `expect` is held against.
//!
//! Making it takes a walk over the list, at every replica. A checkout that finds another leaves the list as it was, and
//! can be repeated without end. So the digest is kept until the list sees another edit, or its agreed rows are rewritten.

use super::{ItemsDigest, View};
use crate::items::Items;
use crate::wire::Put;
use crate::{Malformed, Point, Seen};

#[derive(Clone, Debug, Default)]
pub(super) struct KeptDigest(Option<Box<(ItemsDigest, [Seen; 2])>>);

impl KeptDigest {
    /// `None` if it would have to be made.
    pub fn peek(&self, items: &Items) -> Option<ItemsDigest> {
        let (digest, seen) = self.0.as_deref()?;
        (seen.each_ref() == points(items)).then_some(*digest)
    }

    pub fn get(&mut self, items: &Items) -> Result<ItemsDigest, Malformed> {
        if let Some(kept) = self.peek(items) {
            debug_assert_eq!(Ok(kept), make(items));
            return Ok(kept);
        }
        let digest = make(items)?;
        self.0 = Some(Box::new((digest, points(items).map(Seen::clone))));
        Ok(digest)
    }
}

fn points(items: &Items) -> [&Seen; 2] {
    [Point::Agreed, Point::Merged].map(|point| items.seen(point))
}

/// Of the items that a receipt would have now.
fn make(items: &Items) -> Result<ItemsDigest, Malformed> {
    let mut view = Vec::new();
    view.put_ascii_number(0);
    items.view(Point::Agreed, &mut view);
    view.put_ascii_number(0);
    Ok(ItemsDigest::of(View::decode(&view)?.items()))
}
