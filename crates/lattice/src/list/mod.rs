//! The shopping list: items that merge freely, and claims that take one agreed order.
//!
//! The items are a bag. The claims and the round change only in a step, so they are the same at both points.
//! No edit touches a claim, which is why no late edit can make a second winner.

mod edit;
mod operation;
mod restore;
mod view;

pub use edit::Edit;
use operation::tag;
pub use operation::{Operation, Outcome, Verdict};
pub use view::{Claims, Items, View};

use crate::bag::{Bag, is_name};
pub use crate::bag::{
    ITEM_OVERHEAD, MAX_BEHIND_GAPS, MAX_ITEM_BYTES, MAX_ITEMS, MAX_NAME, MAX_WRITERS, ROOM_FOR_REMOVES,
};
use crate::table::{self, Rows, Stamp, Table};
use crate::wire::{Put, Reader, clamp, is_text};
use crate::{
    Cut, Dot, EditHash, Garbage, Key, Malformed, Object, Point, Purpose, Rejected, Seen, Submission,
};

/// The first letter of a list's key.
pub const KIND: char = 'l';
/// A list whose claims take this many bytes, with their items' and shoppers' names, takes no new one.
pub const MAX_CLAIM_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, Default)]
pub struct List {
    items: Bag,
    /// From an item to its holder.
    claims: Table,
    round: u64,
}

impl List {
    fn claim(&mut self, item: &[u8], shopper: &[u8], outcome: &mut Vec<u8>) {
        if let Some(holder) = self.claims.get(item) {
            self.start_outcome(tag::CLAIM_LOST, outcome);
            return outcome.put_sized(holder);
        }
        let quantity = clamp(self.items.sum(item, Point::Agreed));
        if quantity <= 0 {
            return self.start_outcome(tag::ABSENT, outcome);
        }
        self.set_holder(item, Some(shopper));
        self.start_outcome(tag::CLAIM_WON, outcome);
        outcome.put_sized(shopper);
        outcome.put_signed(quantity);
    }

    fn release(&mut self, item: &[u8], shopper: &[u8], outcome: &mut Vec<u8>) {
        if self.claims.get(item) != Some(shopper) {
            return self.start_outcome(tag::NOT_HELD, outcome);
        }
        self.set_holder(item, None);
        self.start_outcome(tag::RELEASED, outcome);
    }

    fn checkout(&mut self, turn: u64, round: u64, outcome: &mut Vec<u8>) {
        if round != self.round {
            return self.start_outcome(tag::CHECKOUT_LOST, outcome);
        }
        self.start_outcome(tag::CHECKOUT_WON, outcome);
        self.view(Point::Agreed, outcome);
        self.items.clear_agreed(turn);
        self.claims = Table::default();
        self.round = round.wrapping_add(1);
    }

    fn put_ordered(&self, out: &mut Vec<u8>) {
        out.put_number(self.round);
        out.put_number(self.claims.bytes() as u64);
        self.claims.write(out);
    }

    fn start_outcome(&self, tag: u8, outcome: &mut Vec<u8>) {
        outcome.put_byte(tag);
        outcome.put_number(self.round);
    }

    fn set_holder(&mut self, item: &[u8], holder: Option<&[u8]>) {
        let nothing = &Seen::default();
        self.claims.update(item, Stamp { news: nothing, all: nothing }, |_, body| {
            body.put(holder.unwrap_or_default());
            if holder.is_some() { table::Verdict::Write } else { table::Verdict::Delete }
        });
    }
}

/// The round and the claims.
fn read_ordered(reader: &mut Reader) -> Result<(u64, Table), Malformed> {
    let (round, claims) = (reader.number()?, reader.sized()?);
    Rows(claims).check(|row| (is_name(row.name) && is_text(row.body)).then_some(()).ok_or(Malformed))?;
    Ok((round, Table::from_rows(claims, |_| Seen::default())))
}

impl Object for List {
    fn empty(_: &Key) -> Self {
        Self::default()
    }

    fn decode(_: &Key, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (round, claims) = read_ordered(&mut reader)?;
        Ok(Self { items: Bag::decode(reader)?, claims, round })
    }

    fn encode(&self, out: &mut Vec<u8>) {
        self.put_ordered(out);
        self.items.encode(out);
    }

    fn is_agreed_uncounted(&self) -> bool {
        self.items.is_agreed_uncounted()
    }

    fn edits_to_encode(&self) -> usize {
        self.items.edits_to_encode()
    }

    fn heap_bytes(&self) -> usize {
        self.items.heap_bytes() + self.claims.heap_bytes()
    }

    fn bytes_per_young_edit(&self) -> usize {
        self.items.bytes_per_young_edit()
    }

    fn warm_up(&mut self) {
        self.items.warm_up();
    }

    fn collectable_bytes(&self) -> usize {
        self.items.collectable_bytes()
    }

    fn prefetch(&self, purpose: Purpose) {
        self.items.prefetch(purpose);
        if purpose != Purpose::Edit {
            self.claims.prefetch();
        }
    }

    fn seen(&self, point: Point) -> &Seen {
        self.items.seen(point)
    }

    fn view_bytes(&self) -> usize {
        self.items.view_bytes() + self.claims.bytes()
    }

    fn view(&self, point: Point, out: &mut Vec<u8>) {
        out.put_ascii_number(self.round);
        self.items.view(point, out);
        out.put_ascii_number(0);
        self.claims.write(out);
    }

    fn may_show_what_was_taken(&self) -> bool {
        self.items.may_show_what_was_taken()
    }

    fn unreplicated_edits(&self, token: &Seen, everywhere: &Seen) -> Vec<EditHash> {
        self.items.unreplicated_edits(token, everywhere)
    }

    fn takes_away(&self, edit: &[u8]) -> bool {
        matches!(
            Edit::decode(edit),
            Ok(Edit::Set { .. } | Edit::Remove { .. } | Edit::Change { by: ..0, .. })
        )
    }

    fn prepare(&mut self, submission: &Submission, change: &mut Vec<u8>) -> Result<(), Rejected> {
        let (item, kind, amount) = Edit::decode(submission.edit).map_err(|_| Rejected::Malformed)?.parts();
        self.items.prepare(submission, item.as_bytes(), kind, amount, change)
    }

    fn apply(&mut self, dot: Dot, author: &Seen, change: &[u8]) -> Result<(), Malformed> {
        self.items.apply(dot, author, change)
    }

    fn unagreed(&self, delta: &mut Vec<u8>) {
        self.items.unagreed(delta);
    }

    fn unagreed_beyond(&self, seen: &Seen, delta: &mut Vec<u8>) {
        self.items.unagreed_beyond(seen, delta);
    }

    fn unagreed_edits(&self) -> usize {
        self.items.unagreed_edits()
    }

    fn merge(&mut self, delta: &[u8], retired: &Seen) -> Result<(), Malformed> {
        self.items.join(delta, Point::Merged, retired)
    }

    fn agree(&mut self, delta: &[u8]) -> Result<(), Malformed> {
        self.items.join(delta, Point::Agreed, &Seen::default())
    }

    fn difference(&self, turn: u64, seen: &Seen, out: &mut Vec<u8>) -> bool {
        self.items.difference(turn, seen, out, |out| self.put_ordered(out))
    }

    fn has_difference(&self, turn: u64, seen: &Seen) -> bool {
        self.items.has_difference(turn, seen)
    }

    fn join_difference(&mut self, bytes: &[u8], is_behind: bool, retired: &Seen) -> Result<(), Malformed> {
        let mut reader = Reader(bytes);
        let ordered = read_ordered(&mut reader)?;
        self.items.join_difference(reader, is_behind, retired)?;
        if is_behind {
            (self.round, self.claims) = ordered;
        }
        Ok(())
    }

    fn delta_within<'a>(&self, difference: &'a [u8]) -> Result<&'a [u8], Malformed> {
        let mut reader = Reader(difference);
        read_ordered(&mut reader)?;
        Bag::delta_within(reader)
    }

    fn has_room_for(&self, operation: &[u8]) -> bool {
        let is_new_claim = || matches!(Operation::decode(operation), Ok(Operation::Claim { item, .. }) if self.claims.get(item.as_bytes()).is_none());
        self.claims.bytes() < MAX_CLAIM_BYTES || !is_new_claim()
    }

    fn step(&mut self, turn: u64, operation: &[u8], outcome: &mut Vec<u8>) -> Result<(), Malformed> {
        match Operation::decode(operation)? {
            Operation::Claim { item, shopper } => self.claim(item.as_bytes(), shopper.as_bytes(), outcome),
            Operation::Release { item, shopper } => {
                self.release(item.as_bytes(), shopper.as_bytes(), outcome)
            }
            Operation::Checkout { round, .. } => self.checkout(turn, round, outcome),
        }
        Ok(())
    }

    fn restore_step(
        &mut self,
        turn: u64,
        operation: &[u8],
        outcome: Option<&[u8]>,
        in_doubt: &mut Vec<Vec<u8>>,
    ) -> Result<(), Malformed> {
        self.restore(turn, operation, outcome, in_doubt)
    }

    fn garbage(&self) -> Garbage {
        self.items.garbage()
    }

    fn cut(&self, stable: &Cut, is_ended: impl Fn(Dot) -> bool) -> Option<Cut> {
        self.items.cut(stable, is_ended)
    }

    fn is_ripe(&self, cut: &Cut) -> bool {
        self.items.is_ripe(cut)
    }

    fn has_pile_to_fold(&self) -> bool {
        self.items.has_pile_to_fold()
    }

    fn collect(&mut self, turn: u64, cut: &Cut) {
        self.items.collect(turn, cut);
    }

    fn idle_origins(&self) -> usize {
        self.items.idle_origins()
    }

    fn retire(&mut self, last_dots: &Seen) {
        self.items.retire(last_dots);
    }
}
