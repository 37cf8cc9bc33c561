//! Holding a list that some answer shows against the ledger.

use foldhash::HashSet;

use super::{Certainty, Heard, Item, Ledger, Listing, NO_ITEM, NOBODY, Source, Ticket, Trace};
use crate::names;
use crate::population::Side;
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
    pub trace: Trace,
    /// The items that have had an objection. More of those are only counted, so that they crowd out no other item's.
    disputed: HashSet<(Side, u32)>,
    /// The quantity and holder that the present answer shows for each item of its ledger.
    shown: Vec<(i64, u32)>,
}

/// An item, and the answer that is wrong about it.
pub(super) struct Dispute<'a> {
    pub serial: u32,
    pub ticket: &'a Ticket,
    pub heard: Heard,
    /// No later news of a handover can excuse it.
    pub is_firm: bool,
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
    pub fn shown(&mut self, ticket: &Ticket, list: &Listing, heard: Heard, checks: &mut Checks) {
        self.is_written |= list.position > 0;
        if list.position < ticket.past.shown {
            let (shown, seen) = (list.position, ticket.past.shown);
            self.violated(
                checks,
                format_args!("position {shown} was shown to a session that had seen {seen}"),
            );
        }
        if list.has_fields {
            self.violated(checks, format_args!("it has a field, which no one put"));
        }
        // The answer to a checkout of our own says exactly what it took, so wait for that.
        if list.round > self.round && self.checkouts_under_way == 0 {
            self.turn_round(list.round);
        }
        self.compare(ticket, list, heard, checks);
    }

    /// Checkouts have taken some of the items, and we do not know which.
    pub(super) fn turn_round(&mut self, round: u64) {
        (self.round, self.dropped, self.unbought_from) = (round, self.tick(), self.next_serial);
        self.items.retain(|item| !item.is_spent(round));
        for item in self.items.iter_mut().filter(|item| item.certainty != Certainty::Unknowable) {
            // A checkout that has an unbroken run of its edits leaves it at zero.
            item.certainty = match (item.may_return() && item.is_usable(), item.overtaking) {
                (false, _) | (_, u8::MAX) => Certainty::ToRelearn,
                (true, 0) => Certainty::Known,
                (true, more) => Certainty::MayBeHigherBy(more),
            };
        }
    }

    pub(super) fn compare(&mut self, ticket: &Ticket, view: &Listing, heard: Heard, checks: &mut Checks) {
        if !view.items.is_sorted_by(|a, b| a.0 < b.0) || !view.claims.is_sorted_by(|a, b| a.0 < b.0) {
            self.violated(checks, format_args!("names are repeated or out of order"));
        }
        if view.round == self.round && Source::before_the_run(self.side.region).is_heard(heard) {
            self.learn(view);
        }
        checks.items_due += self.items.len() as u64;
        if view.round != self.round {
            // Whatever its round, no list has a name that is no text.
            if view.items.iter().any(|(name, _)| str::from_utf8(name).is_err()) {
                self.violated(checks, format_args!("a name is not UTF-8"));
            }
            return;
        }
        self.line_up(ticket, view, heard, checks);
        let (mut relearnt, position) = (false, view.position);
        for at in 0..self.items.len() {
            let (item, (quantity, holder)) = (self.items[at], checks.shown[at]);
            if item.certainty == Certainty::Unknowable || item.busy || item.settled > ticket.sent {
                continue;
            }
            let dispute = |is_firm| Dispute { serial: item.serial, ticket, heard, is_firm };
            if view.position >= item.held_position.into() && holder != item.holder_in(view.round) {
                let due = item.holder_in(view.round);
                let what =
                    format_args!("shows as held by shopper {holder}, not {due}, at position {position}");
                self.object(dispute(true), checks, what);
            }
            let is_agreed = item.is_agreed_by(view.position);
            if !is_agreed && !item.is_seen_by(ticket, heard) {
                continue;
            }
            let is_firm = is_agreed || self.is_firm(heard) || item.is_written_by(ticket);
            let is_at_its_replica = matches!(heard, Heard::Replica(_)) && item.source.is_heard(heard);
            self.items[at].may_miss_checkout &= !is_at_its_replica;
            if let Certainty::MayBeHigherBy(more) = item.certainty
                && let due = (i64::from(item.quantity)..=i64::from(item.quantity) + i64::from(more))
                && !due.contains(&quantity)
            {
                let what = format_args!("shows as {quantity}, not in {due:?}, at position {position}");
                self.object(dispute(is_firm), checks, what);
            }
            if item.certainty != Certainty::Known {
                if is_firm {
                    self.relearn(at, quantity as i32);
                    self.items[at].may_miss_checkout = !is_at_its_replica && item.serial < self.unbought_from;
                    relearnt = true;
                }
                continue;
            }
            checks.items_exact += u64::from(!self.is_excused());
            if quantity != i64::from(item.quantity) {
                let what = format_args!("shows as {quantity}, not {}, at position {position}", item.quantity);
                self.object(dispute(is_firm), checks, what);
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
    fn line_up(&self, ticket: &Ticket, view: &Listing, heard: Heard, checks: &mut Checks) {
        checks.shown.clear();
        checks.shown.resize(self.items.len(), (0, NOBODY));
        let (learnt, position) = (self.unlearnt_below.is_none(), view.position);
        let sees_removals = learnt && self.removals.is_heard(heard) && self.dropped < ticket.sent;
        for (name, quantity) in &view.items {
            let Some((owner, serial)) =
                names::parse_item(self.side.household, name).filter(|_| *quantity > 0)
            else {
                self.violated(checks, format_args!("no one added {quantity} of {}", name.escape_ascii()));
                continue;
            };
            match self.is_own(owner).then(|| self.find(serial)) {
                Some(Some(at)) => checks.shown[at].0 = *quantity,
                Some(None) if sees_removals || serial >= self.next_serial => {
                    let is_firm = self.is_firm(heard) || serial >= self.next_serial;
                    let what = format_args!(
                        "shows as {quantity} at position {position}, but was removed, bought or never added"
                    );
                    self.object(Dispute { serial, ticket, heard, is_firm }, checks, what);
                }
                _ => {}
            }
        }
        for (item, shopper) in &view.claims {
            let Some((owner, serial)) = names::parse_item(self.side.household, item.as_bytes()) else {
                self.violated(checks, format_args!("{shopper} holds {item}, which no one added"));
                continue;
            };
            match self.is_own(owner).then(|| self.find(serial).ok_or(serial)) {
                Some(Ok(at)) => checks.shown[at].1 = names::parse_shopper(shopper).unwrap_or(u32::MAX),
                Some(Err(serial)) if learnt && position >= self.order.position => {
                    let what = format_args!(
                        "shows as held by {shopper} at position {position}, but no one holds it"
                    );
                    self.object(Dispute { serial, ticket, heard, is_firm: true }, checks, what);
                }
                _ => {}
            }
        }
    }

    /// Takes over the items and claims that earlier runs left.
    fn learn(&mut self, view: &Listing) {
        let Some(below) = self.unlearnt_below.take() else { return };
        let side = self.side;
        let items = view.items.iter().map(|&(name, quantity)| (name, quantity, None));
        let claims =
            view.claims.iter().map(|(item, shopper)| (item.as_bytes(), 0, names::parse_shopper(shopper)));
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
    pub(super) fn object(&self, dispute: Dispute, checks: &mut Checks, what: std::fmt::Arguments<'_>) {
        let Dispute { serial, ticket, heard, is_firm } = dispute;
        if self.is_excused() {
            return;
        }
        if is_firm && !checks.disputed.insert((self.side, serial)) {
            return checks.violations.count += 1;
        }
        let subject = if serial == NO_ITEM { "the list".into() } else { self.item_name(serial) };
        let told =
            format!("{}: {subject} {what}{}", self.list, checks.trace.tell(self, serial, ticket, heard));
        if is_firm {
            checks.violations.note(format_args!("{told}"))
        } else {
            checks.unless_passed_on.push(told)
        }
    }

    #[cold]
    pub fn violated(&self, checks: &mut Checks, what: std::fmt::Arguments<'_>) {
        if !self.is_excused() {
            checks.violations.note(format_args!("{}: {what}", self.list));
        }
    }
}
