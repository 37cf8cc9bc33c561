//! By how much an item may exceed the sum of its edits.
//!
//! A replica that lacks some of an item's edits can find the sum of the rest at or below zero. An increase that it
//! takes then clears them, so that it is not swallowed. That takes two edits in this order: a decrease that a replica
//! may hold without all that came before it, and an increase by a session and at a replica that may each lack an edit.

/// Since the item was last added or set.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Clearing {
    decreases: u8,
    /// Of those, the ones that some replica may hold without what they were taken from.
    exposed: u8,
    /// Of those, the ones that an increase may have cleared.
    pub surplus: u8,
}

impl Clearing {
    pub fn change(&mut self, by: i32, replica_saw_all: bool, session_saw_all: bool) {
        if by < 0 {
            let by = u8::try_from(-by).unwrap_or(u8::MAX);
            self.decreases = self.decreases.saturating_add(by);
            self.exposed = self.exposed.saturating_add(if replica_saw_all { 0 } else { by });
        } else if !replica_saw_all && !session_saw_all {
            // A replica clears nothing unless it has all that the session has seen.
            self.surplus = self.exposed;
        }
    }

    /// The replicas that were thought to have seen all may not have.
    pub fn doubt_replicas(&mut self, sessions_saw_all: bool) {
        self.exposed = self.decreases;
        if !sessions_saw_all {
            self.surplus = self.exposed;
        }
    }

    /// An answer has shown what a checkout left, which may have bought what any decrease was taken from.
    pub fn relearn(&mut self) {
        (self.exposed, self.surplus) = (self.decreases, 0);
    }
}
