//! The shopping list: items that merge freely, and claims that take one agreed order.
//!
//! The claims and the round change only in a step, so they are the same at both points.
//! No edit touches a claim, which is why no late edit can make a second winner.

mod digest;
mod edit;
mod operation;
mod restore;
mod view;

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use digest::KeptDigest;
pub use edit::Edit;
use operation::tag;
pub use operation::{ItemsDigest, Names, Operation, Outcome, Quantities, Verdict};
pub use restore::InDoubt;
pub use view::{Claims, Fields, Items, View};

use crate::edited::{Edited, Ordered};
use crate::import::{Claimed, Kinship, Lacked};
use crate::items::{self, Parts, is_name};
pub use crate::items::{
    BYTES_PER_YOUNG_EDIT, ITEM_OVERHEAD, MAX_BATCH, MAX_ITEM_BYTES, MAX_ITEMS, MAX_NAME, MAX_TEXT,
    MAX_WRITERS,
};
use crate::table::{self, Rows, Stamp, Table};
use crate::wire::{Put, Reader, is_text};
use crate::{Deadlines, Malformed, Point, Queued, Seen};

/// The first letter of a list's key.
pub const KIND: char = 'l';
/// A list whose claims take this many bytes, with their items' and shoppers' names, takes no new one.
pub const MAX_CLAIM_BYTES: usize = 4 << 20;
/// How many items one claim may name.
pub const MAX_CLAIMED: usize = 100;
/// The longest `for_s` of a claim: a week.
pub const MAX_CLAIM_SECONDS: u32 = 7 * 24 * 3600;
/// Holds an item that may have been won in turns which an operator has given up. No shopper has this name.
pub const UNKNOWN_HOLDER: &str = "";
/// About what a claim's deadline takes in memory, beside two copies of its item's name.
const DEADLINE_BYTES: usize = 128;

pub type List = Edited<Round>;

/// A list's present round, with its claims.
#[derive(Clone, Debug, Default)]
pub struct Round {
    /// From an item to its holder.
    claims: Table,
    /// Of the claims that expire, by their items.
    deadlines: Deadlines<Vec<u8>>,
    /// Of the step that is being taken. It is not stored.
    unix_micros: u64,
    round: u64,
    digest: KeptDigest,
}

impl Round {
    pub(crate) fn new(round: u64) -> Self {
        Self { round, ..Self::default() }
    }

    fn claim(
        &mut self,
        items: &items::Items,
        item: &[u8],
        shopper: &[u8],
        for_s: Option<NonZeroU32>,
        outcome: &mut Vec<u8>,
    ) {
        if let Some(holder) = self.claims.get(item) {
            self.start_outcome(tag::CLAIM_LOST, outcome);
            return outcome.put_sized(holder);
        }
        let quantity = items.quantity(item, Point::Agreed);
        if quantity <= 0 {
            return self.start_outcome(tag::ABSENT, outcome);
        }
        self.grant(item, shopper, for_s);
        self.start_outcome(tag::CLAIM_WON, outcome);
        outcome.put_sized(shopper);
        outcome.put_signed(quantity);
    }

    fn claim_all(
        &mut self,
        items: &items::Items,
        names: Names,
        shopper: &[u8],
        for_s: Option<NonZeroU32>,
        outcome: &mut Vec<u8>,
    ) {
        let mut quantities = BTreeMap::new();
        for item in names.map(str::as_bytes) {
            if let Some(holder) = self.claims.get(item) {
                self.start_outcome(tag::ONE_LOST, outcome);
                outcome.put_sized(item);
                return outcome.put_sized(holder);
            }
            let quantity = items.quantity(item, Point::Agreed);
            if quantity <= 0 {
                self.start_outcome(tag::ONE_ABSENT, outcome);
                return outcome.put_sized(item);
            }
            quantities.insert(item, quantity);
        }
        self.start_outcome(tag::ALL_WON, outcome);
        outcome.put_sized(shopper);
        for (item, quantity) in quantities {
            self.grant(item, shopper, for_s);
            outcome.put_sized(item);
            outcome.put_signed(quantity);
        }
    }

    fn may_release(&self, item: &[u8], shopper: &[u8]) -> bool {
        self.claims.get(item).is_some_and(|holder| holder == shopper || holder == UNKNOWN_HOLDER.as_bytes())
    }

    fn release(&mut self, item: &[u8], shopper: &[u8], outcome: &mut Vec<u8>) {
        if !self.may_release(item, shopper) {
            return self.start_outcome(tag::NOT_HELD, outcome);
        }
        self.set_holder(item, None);
        self.start_outcome(tag::RELEASED, outcome);
    }

    fn keep(&mut self, names: Names, shopper: &[u8], for_s: Option<NonZeroU32>, outcome: &mut Vec<u8>) {
        if let Some(item) = names.map(str::as_bytes).find(|item| self.claims.get(item) != Some(shopper)) {
            self.start_outcome(tag::ONE_NOT_HELD, outcome);
            return outcome.put_sized(item);
        }
        for item in names {
            self.deadlines.set(item.as_bytes(), self.deadline_after(for_s));
        }
        self.start_outcome(tag::KEPT, outcome);
    }

    fn checkout(&mut self, items: &mut items::Items, shopper: &str, round: u64, outcome: &mut Vec<u8>) {
        if round != self.round {
            return self.start_outcome(tag::CHECKOUT_LOST, outcome);
        }
        self.start_outcome(tag::CHECKOUT_WON, outcome);
        outcome.put_sized(shopper.as_bytes());
        // The claims end here, so the receipt has no deadlines.
        self.deadlines = Deadlines::default();
        self.view(items, Point::Agreed, outcome);
        items.check_out();
        *self = Self::new(round.wrapping_add(1));
    }

    fn erase(&mut self, items: &mut items::Items) {
        items.erase();
        *self = Self::new(self.round.wrapping_add(1));
    }

    /// What tells one claim of the item from another.
    fn terms_of(&self, item: &[u8]) -> (u64, Option<&[u8]>, Option<u64>) {
        (self.round, self.claims.get(item), self.deadlines.get(item))
    }

    fn start_outcome(&self, tag: u8, outcome: &mut Vec<u8>) {
        outcome.put_byte(tag);
        outcome.put_number(self.round);
    }

    fn grant(&mut self, item: &[u8], shopper: &[u8], for_s: Option<NonZeroU32>) {
        self.set_holder(item, Some(shopper));
        self.deadlines.set(item, self.deadline_after(for_s));
    }

    fn deadline_after(&self, for_s: Option<NonZeroU32>) -> Option<u64> {
        for_s.map(|it| self.unix_micros.saturating_add(u64::from(it.get()) * 1_000_000))
    }

    /// A deadline that outlived its claim would end the next holder's, so this drops it.
    pub(crate) fn set_holder(&mut self, item: &[u8], holder: Option<&[u8]>) {
        self.deadlines.set(item, None);
        let nothing = &Seen::default();
        self.claims.update(item, Stamp { news: nothing, all: nothing }, |_, body| {
            body.put(holder.unwrap_or_default());
            if holder.is_some() { table::Verdict::Write } else { table::Verdict::Delete }
        });
    }
}

impl Ordered for Round {
    const SPILLS_IDS: bool = true;

    #[inline]
    fn parts(edit: &[u8]) -> Result<Parts<'_>, Malformed> {
        Ok(Edit::decode(edit)?.iter().map(|edit| edit.part()).collect())
    }

    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let (round, claims) = (reader.number()?, reader.sized()?);
        Rows(claims).check(|row| (is_name(row.name) && is_text(row.body)).then_some(()).ok_or(Malformed))?;
        let mut read = Self { claims: Table::from_rows(claims, |_| Seen::default()), ..Self::new(round) };
        for _ in 0..reader.number()? {
            let item =
                Some(reader.sized()?).filter(|item| read.claims.get(item).is_some()).ok_or(Malformed)?;
            read.deadlines.set(item, Some(reader.number()?));
        }
        Ok(read)
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.put_number(self.round);
        out.put_number(self.claims.bytes() as u64);
        self.claims.write(out);
        out.put_number(self.deadlines.count() as u64);
        for (deadline, item) in self.deadlines.iter() {
            out.put_sized(item);
            out.put_number(*deadline);
        }
    }

    fn view(&self, items: &items::Items, point: Point, out: &mut Vec<u8>) {
        out.put_ascii_number(self.round);
        items.view(point, out);
        out.put_ascii_number(0);
        self.claims.write(out);
        let mut is_first = true;
        if items.may_have_fields(point) {
            items.visit_fields(point, |parts| {
                if std::mem::take(&mut is_first) {
                    out.put_ascii_number(0);
                }
                for part in parts {
                    out.put_ascii_number(part.len() as u64);
                    out.put(part);
                }
            });
        }
        if self.deadlines.count() > 0 {
            (0..2 + usize::from(is_first)).for_each(|_| out.put_ascii_number(0));
            for (item, unix_micros) in self.deadlines.by_name() {
                out.put_ascii_number(item.len() as u64);
                out.put(item);
                out.put_ascii_number(unix_micros / 1000);
            }
        }
    }

    fn step(
        &mut self,
        items: &mut items::Items,
        operation: &[u8],
        outcome: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        match Operation::decode(operation)? {
            Operation::Claim { item, shopper, for_s } => {
                self.claim(items, item.as_bytes(), shopper.as_bytes(), for_s, outcome)
            }
            Operation::ClaimAll { items: names, shopper, for_s } => {
                self.claim_all(items, names, shopper.as_bytes(), for_s, outcome)
            }
            Operation::Release { item, shopper } => {
                self.release(item.as_bytes(), shopper.as_bytes(), outcome)
            }
            Operation::Keep { items: names, shopper, for_s } => {
                self.keep(names, shopper.as_bytes(), for_s, outcome)
            }
            Operation::CheckoutExpecting { round, items: expected, .. }
                if round == self.round && self.digest.get(items)? != expected =>
            {
                self.start_outcome(tag::CHANGED, outcome)
            }
            Operation::Checkout { shopper, round } | Operation::CheckoutExpecting { shopper, round, .. } => {
                self.checkout(items, shopper, round, outcome)
            }
            Operation::Erase => {
                self.start_outcome(tag::ERASED, outcome);
                self.erase(items);
            }
        }
        Ok(())
    }

    fn bytes_walked_by(&self, items: &items::Items, operation: &[u8], queued: Queued) -> usize {
        let may_be_in = |round| round == self.round || round > self.round && queued == Queued::BehindOthers;
        match Operation::decode(operation) {
            Ok(Operation::CheckoutExpecting { round, items: expected, .. }) if may_be_in(round) => {
                let kept = self.digest.peek(items).filter(|_| items.unagreed_edits() == 0);
                // It is written, and then hashed.
                let digest_bytes = 2 * items.view_bytes();
                let will_fail = round == self.round && kept.is_some_and(|it| it != expected);
                if will_fail { 0 } else { items.heap_bytes() + digest_bytes }
            }
            Ok(Operation::Checkout { round, .. }) if may_be_in(round) => items.heap_bytes(),
            // It hashes every name and text, and rewrites every row.
            Ok(Operation::Erase) => 8 * items.heap_bytes(),
            _ => 0,
        }
    }

    fn note_rewritten_items(&mut self) {
        self.digest = KeptDigest::default();
    }

    fn restore_step(
        &mut self,
        items: &mut items::Items,
        operation: &[u8],
        outcome: Option<&[u8]>,
        in_doubt: &mut InDoubt,
    ) -> Result<(), Malformed> {
        self.restore(items, operation, outcome, in_doubt)
    }

    fn is_futile(items: &items::Items, operation: &[u8]) -> bool {
        Operation::decode(operation)
            .is_ok_and(|it| it.claimed().any(|item| !items.has_agreed_increase(item.as_bytes())))
    }

    fn lacked_of(own: &List, other: &List, kinship: &Kinship) -> Lacked {
        let (live, old) = (&own.ordered, &other.ordered);
        let claimed = |item: &[u8]| match old.deadlines.get(item) {
            _ if old.terms_of(item) == live.terms_of(item) => Claimed::HereToo,
            Some(end) if end <= kinship.passed_micros => Claimed::Ended,
            _ => Claimed::OnlyThere,
        };
        let mut old_claims = Vec::new();
        old.claims.write(&mut old_claims);
        let old_claims = BTreeMap::from_iter(Rows(&old_claims).map(|row| (row.name, claimed(row.name))));
        // The live round may have risen by the list's own checkouts, which are not the other's.
        let shared_round =
            if kinship.they_have_own_steps && !kinship.has_lost_turns { live.round } else { 0 };
        let mut lacked =
            own.items.lacked_of_list(&other.items, kinship, old.round > shared_round, &old_claims);
        // After a loss, the live round may have risen with no end to its claims.
        let claims_round = if kinship.has_lost_turns { 0 } else { live.round };
        if !kinship.has_their_steps
            && (old.round > claims_round || old.round == claims_round && kinship.may_have_released)
        {
            let mut claims = Vec::new();
            live.claims.write(&mut claims);
            let ended = Rows(&claims)
                .map(|row| row.name)
                .filter(|item| old_claims.get(item) != Some(&Claimed::HereToo));
            lacked.still_claimed = ended.map(Vec::from).collect();
            if !kinship.they_have_own_steps {
                own.items.keep_shared(&other.items, kinship, &mut lacked.still_claimed);
            }
        }
        // A `keep` of the other history may have given an end to a claim that both have.
        for (item, claimed) in old_claims.into_iter().filter(|_| !kinship.has_their_steps) {
            let goes_on = live.claims.get(item) == old.claims.get(item)
                && live.deadlines.get(item).is_none_or(|end| end > kinship.passed_micros);
            if claimed == Claimed::Ended && goes_on && !lacked.still_claimed.iter().any(|it| it == item) {
                lacked.still_claimed.push(item.into());
            }
        }
        lacked
    }

    fn depends_on(operation: &[u8], item: &[u8]) -> bool {
        Operation::decode(operation).is_ok_and(|it| {
            it.checkout_round().is_some() || it.claimed().any(|claimed| claimed.as_bytes() == item)
        })
    }

    fn round(&self) -> u64 {
        self.round
    }

    fn skip_to_round(&mut self, round: u64) {
        self.round = self.round.max(round);
    }

    fn set_time(&mut self, unix_micros: u64) {
        self.unix_micros = unix_micros;
    }

    fn deadline(&self) -> Option<u64> {
        self.deadlines.first()
    }

    fn expire(&mut self, unix_micros: u64) {
        for item in self.deadlines.due(unix_micros).cloned().collect::<Vec<_>>() {
            self.set_holder(&item, None);
        }
    }

    fn holds_any(&self) -> bool {
        self.claims.bytes() > 0
    }

    fn has_room_for(&self, operation: &[u8]) -> bool {
        let is_new_claim = || {
            Operation::decode(operation)
                .is_ok_and(|it| it.claimed().any(|item| self.claims.get(item.as_bytes()).is_none()))
        };
        self.claims.bytes() < MAX_CLAIM_BYTES || !is_new_claim()
    }

    fn heap_bytes(&self) -> usize {
        let timed = self.deadlines.count();
        self.claims.heap_bytes() + timed * DEADLINE_BYTES + 2 * self.claims.bytes().min(timed * MAX_NAME)
    }

    fn view_bytes(&self, items: &items::Items) -> usize {
        items.view_bytes() + self.claims.bytes() + self.claims.bytes().min(self.deadlines.count() * MAX_NAME)
    }

    fn prefetch(&self) {
        self.claims.prefetch();
    }
}
