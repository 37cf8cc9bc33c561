//! Holding a list that some answer shows against the ledger.

use trellis_api as api;

use super::{Certainty, Heard, Item, Ledger, NOBODY, Source, Ticket};
use crate::names;
use crate::report::Violations;

/// What a thread's checks have found so far.
#[derive(Default)]
pub struct Checks {
    pub violations: Violations,
    /// Objections to the present read that fall if it turns out to have been passed on.
    pub unless_passed_on: Vec<String>,
    /// Of the ledgers' items, how many answers had to show, and how many they had to show exactly.
    pub items_due: u64,
    pub items_exact: u64,
    /// The quantity and holder that the present answer shows for each item of its ledger.
    shown: Vec<(i64, u32)>,
}

/// A list or a receipt.
pub(super) struct View<'a> {
    pub items: &'a [api::Item],
    pub claims: &'a [api::Claim],
    pub round: u64,
    pub position: u64,
}

impl Item {
    /// Whether an answer to this call must show the item's last edit and nothing later.
    pub(super) fn is_fixed_for(&self, ticket: &Ticket, heard: Heard) -> bool {
        !self.busy && self.settled < ticket.sent && self.is_seen_by(ticket, heard)
    }

    pub(super) fn is_seen_by(&self, ticket: &Ticket, heard: Heard) -> bool {
        self.source.is_heard(heard) || self.is_written_by(ticket)
    }

    fn is_written_by(&self, ticket: &Ticket) -> bool {
        self.writer != NOBODY && self.writer == ticket.session
    }
}

impl Ledger {
    /// Checks the list in the answer to a read or an ordered operation.
    pub fn shown(&mut self, ticket: &Ticket, list: &api::List, heard: Heard, checks: &mut Checks) {
        self.is_written |= list.position > 0;
        if list.position < ticket.seen_position {
            let (shown, seen) = (list.position, ticket.seen_position);
            self.violated(
                checks,
                format_args!("position {shown} was shown to a session that had seen {seen}"),
            );
        }
        // The answer to a checkout of our own says exactly what it took, so wait for that.
        if list.round > self.round && self.checkouts_under_way == 0 {
            self.turn_round(list.round);
        }
        let view =
            View { items: &list.items, claims: &list.claims, round: list.round, position: list.position };
        self.compare(ticket, &view, heard, checks);
    }

    /// Checkouts have taken some of the items, and we do not know which.
    pub(super) fn turn_round(&mut self, round: u64) {
        (self.round, self.dropped) = (round, self.tick());
        self.items.retain(|item| !item.is_spent(round));
        for item in self.items.iter_mut().filter(|item| item.certainty == Certainty::Known) {
            item.certainty = Certainty::ToRelearn;
        }
    }

    pub(super) fn compare(&mut self, ticket: &Ticket, view: &View<'_>, heard: Heard, checks: &mut Checks) {
        if !view.items.is_sorted_by(|a, b| a.name < b.name)
            || !view.claims.is_sorted_by(|a, b| a.item < b.item)
        {
            self.violated(checks, format_args!("names are repeated or out of order"));
        }
        if view.round == self.round && Source::before_the_run(self.side.region).is_heard(heard) {
            self.learn(view);
        }
        checks.items_due += self.items.len() as u64;
        if view.round != self.round {
            return;
        }
        self.line_up(ticket, view, heard, checks);
        let mut relearnt = false;
        for at in 0..self.items.len() {
            let (item, (quantity, holder)) = (self.items[at], checks.shown[at]);
            if item.certainty == Certainty::Unknowable || item.busy || item.settled > ticket.sent {
                continue;
            }
            if view.position >= item.held_position.into() && holder != item.holder_in(view.round) {
                let (name, due) = (self.item_name(item.serial), item.holder_in(view.round));
                self.violated(checks, format_args!("{name} shows as held by shopper {holder}, not {due}"));
            }
            let is_agreed = item.is_agreed_by(view.position);
            if !is_agreed && !item.is_seen_by(ticket, heard) {
                continue;
            }
            let is_firm = is_agreed || self.is_firm(heard) || item.is_written_by(ticket);
            if item.certainty == Certainty::ToRelearn {
                if is_firm {
                    self.relearn(at, quantity as i32);
                    relearnt = true;
                }
                continue;
            }
            checks.items_exact += u64::from(!self.is_excused());
            if quantity != i64::from(item.quantity) {
                let (name, due) = (self.item_name(item.serial), item.quantity);
                self.object(is_firm, checks, format_args!("{name} shows as {quantity}, not {due}"));
            }
        }
        if relearnt {
            let round = self.round;
            self.items.retain(|item| !item.is_spent(round));
            self.dropped = self.tick();
        }
    }

    fn relearn(&mut self, at: usize, quantity: i32) {
        let item = &mut self.items[at];
        (item.quantity, item.certainty) = (quantity, Certainty::Known);
        item.was_relearnt = true;
        if quantity == 0 {
            self.removals = self.removals.and(item.source);
        }
    }

    /// Whether no later news of a handover can change what the answer had to include.
    fn is_firm(&self, heard: Heard) -> bool {
        !(self.shards_can_move && matches!(heard, Heard::Replica(_)))
    }

    /// Fills `checks.shown`, and objects to whatever the view has and the ledger rules out.
    fn line_up(&self, ticket: &Ticket, view: &View<'_>, heard: Heard, checks: &mut Checks) {
        checks.shown.clear();
        checks.shown.resize(self.items.len(), (0, NOBODY));
        let learnt = self.unlearnt_below.is_none();
        let sees_removals = learnt && self.removals.is_heard(heard) && self.dropped < ticket.sent;
        for api::Item { name, quantity } in view.items {
            let Some((owner, serial)) =
                names::parse_item(self.side.household, name).filter(|_| *quantity > 0)
            else {
                self.violated(checks, format_args!("no one added {quantity} of {name}"));
                continue;
            };
            match self.is_own(owner).then(|| self.find(serial)) {
                Some(Some(at)) => checks.shown[at].0 = *quantity,
                Some(None) if sees_removals || serial >= self.next_serial => {
                    self.object(
                        self.is_firm(heard) || serial >= self.next_serial,
                        checks,
                        format_args!("{name} shows, but was removed, bought or never added"),
                    );
                }
                _ => {}
            }
        }
        for api::Claim { item, shopper } in view.claims {
            let own = names::parse_item(self.side.household, item).filter(|(owner, _)| self.is_own(*owner));
            match own.map(|(_, serial)| self.find(serial)) {
                Some(Some(at)) => checks.shown[at].1 = names::parse_shopper(shopper).unwrap_or(u32::MAX),
                Some(None) if learnt && view.position >= self.order.position => {
                    self.violated(
                        checks,
                        format_args!("{item} shows as held by {shopper}, but no one holds it"),
                    );
                }
                _ => {}
            }
        }
    }

    /// Takes over the items and claims that earlier runs left.
    fn learn(&mut self, view: &View<'_>) {
        let Some(below) = self.unlearnt_below.take() else { return };
        let side = self.side;
        let items = view.items.iter().map(|item| (&item.name, item.quantity, None));
        let claims = view.claims.iter().map(|claim| (&claim.item, 0, names::parse_shopper(&claim.shopper)));
        for (name, quantity, holder) in items.chain(claims) {
            let parsed = names::parse_item(side.household, name);
            let Some((_, serial)) = parsed.filter(|(owner, serial)| *owner == side.owner && *serial < below)
            else {
                continue;
            };
            let at = self.items.partition_point(|item| item.serial < serial);
            if self.find(serial).is_none() {
                let item = Item::new(serial, quantity as i32, Source::before_the_run(side.region));
                self.items.insert(at, Item { can_hide_edits: true, ..item });
            }
            let item = &mut self.items[at];
            (item.holder, item.held_round, item.held_position) =
                (holder.unwrap_or(NOBODY), view.round as u32, view.position as u32);
        }
    }

    #[cold]
    fn object(&self, is_firm: bool, checks: &mut Checks, what: std::fmt::Arguments<'_>) {
        if is_firm {
            self.violated(checks, what);
        } else if !self.is_excused() {
            checks.unless_passed_on.push(format!("{}: {what}", self.list));
        }
    }

    #[cold]
    pub fn violated(&self, checks: &mut Checks, what: std::fmt::Arguments<'_>) {
        if !self.is_excused() {
            checks.violations.note(format_args!("{}: {what}", self.list));
        }
    }
}
