//! The shopping list: items that merge freely, and claims that take one agreed order.
//!
//! The items are a bag. The claims and the round change only in a step, so they are the same at both points.
//! No edit touches a claim, which is why no late edit can make a second winner.

mod change;
mod edit;
mod operation;
mod view;

pub use edit::Edit;
use operation::tag;
pub use operation::{Operation, Outcome, Verdict};
pub use view::{Claims, Items, View};

pub use crate::bag::MAX_NAME;
use crate::bag::{Bag, Change, Kind, is_name};
use crate::table::{self, Rows, Stamp, Table};
use crate::wire::{Put, Reader, clamp, is_text};
use crate::{Dot, Key, Malformed, Object, Point, Rejected, Seen};

/// The first letter of a list's key.
pub const KIND: char = 'l';
/// A list that shows this many items takes no new one. Merging never refuses.
pub const MAX_ITEMS: usize = 50_000;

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

    fn checkout(&mut self, round: u64, outcome: &mut Vec<u8>) {
        if round != self.round {
            return self.start_outcome(tag::CHECKOUT_LOST, outcome);
        }
        self.start_outcome(tag::CHECKOUT_WON, outcome);
        self.view(Point::Agreed, outcome);
        self.items.clear_agreed();
        self.claims = Table::default();
        self.round = round.wrapping_add(1);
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

impl Object for List {
    fn empty(_: &Key) -> Self {
        Self::default()
    }

    fn decode(_: &Key, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (round, claims) = (reader.number()?, reader.sized()?);
        Rows(claims).check(|row| (is_name(row.name) && is_text(row.body)).then_some(()).ok_or(Malformed))?;
        Ok(Self { items: Bag::decode(reader)?, claims: Table::from_rows(claims, |_| Seen::default()), round })
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.put_number(self.round);
        out.put_number(self.claims.bytes() as u64);
        self.claims.write(out);
        self.items.encode(out);
    }

    fn heap_bytes(&self) -> usize {
        self.items.heap_bytes() + self.claims.heap_bytes()
    }

    fn prefetch(&self) {
        self.items.prefetch();
        self.claims.prefetch();
    }

    fn seen(&self, point: Point) -> &Seen {
        self.items.seen(point)
    }

    fn view(&self, point: Point, out: &mut Vec<u8>) {
        out.put_ascii_number(self.round);
        self.items.view(point, out);
        out.put_ascii_number(0);
        self.claims.write(out);
    }

    fn prepare(
        &self,
        edit: &[u8],
        session: &Seen,
        covers_session: bool,
        out: &mut Vec<u8>,
    ) -> Result<(), Rejected> {
        let beyond = || session.iter().filter(|&dot| !self.seen(Point::Merged).has(dot)).collect();
        let (item, clears, puts) = match Edit::decode(edit).map_err(|_| Rejected::Malformed)? {
            Edit::Add { item, quantity: amount } | Edit::Change { item, by: amount } => {
                // Dots that sum to nothing or less would swallow the addition. A replica that is behind its
                // session cannot tell: the dots that it lacks may be what those were taken from.
                let is_spent =
                    amount > 0 && covers_session && self.items.quantity(item.as_bytes()) == Some(0);
                (item, is_spent.then(Seen::default), Some((Kind::Add, amount)))
            }
            Edit::Set { item, quantity } => (item, Some(beyond()), Some((Kind::Set, quantity))),
            Edit::Remove { item } => (item, Some(beyond()), None),
        };
        let item = item.as_bytes();
        if self.items.shown() >= MAX_ITEMS
            && puts.is_some_and(|(_, amount)| amount > 0)
            && self.items.quantity(item).unwrap_or(0) == 0
        {
            return Err(Rejected::TooLarge);
        }
        change::write(&Change { item, clears, puts }, out);
        Ok(())
    }

    fn apply(&mut self, dot: Dot, id: u64, author: &Seen, change: &[u8]) -> Result<(), Malformed> {
        if change.is_empty() {
            return self.items.pass(dot);
        }
        self.items.apply(dot, id, author, &change::read(change)?)
    }

    fn unagreed(&self, delta: &mut Vec<u8>) {
        self.items.unagreed(delta);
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

    fn step(&mut self, operation: &[u8], outcome: &mut Vec<u8>) -> Result<(), Malformed> {
        match Operation::decode(operation)? {
            Operation::Claim { item, shopper } => self.claim(item.as_bytes(), shopper.as_bytes(), outcome),
            Operation::Release { item, shopper } => {
                self.release(item.as_bytes(), shopper.as_bytes(), outcome)
            }
            Operation::Checkout { round, .. } => self.checkout(round, outcome),
        }
        Ok(())
    }

    fn wants_folding(&self) -> bool {
        self.items.wants_folding()
    }

    fn fold(&mut self, stable: &Seen) {
        self.items.fold(stable);
    }

    fn retire(&mut self, last_dots: &Seen) {
        self.items.retire(last_dots);
    }
}
