//! Holding the outcomes of ordered operations against the ledger, and a list's last state against all of them.

use std::num::NonZeroU32;

use compact_str::CompactString;
use trellis_api::{self as api, Outcome, Verdict};

use super::view::Dispute;
use super::{Certainty, Checks, Heard, Intent, Ledger, Listing, NO_ITEM, NOBODY, Past, Ticket};
use crate::names;

/// The outcomes that the side has had, in a few numbers.
pub(super) struct Order {
    /// The highest position, and its stamp.
    pub position: u64,
    stamp: CompactString,
    count: u64,
    sum_of_positions: u64,
    /// They are all the ordered operations that the list ever took.
    complete: bool,
}

impl Order {
    pub fn new(complete: bool) -> Self {
        Self { position: 0, stamp: CompactString::default(), count: 0, sum_of_positions: 0, complete }
    }

    pub fn lose_count(&mut self) {
        self.complete = false;
    }
}

impl Ledger {
    pub fn decided(&mut self, ticket: &Ticket, decided: &api::Decided, heard: Heard, checks: &mut Checks) {
        let (Some(outcome), Some(list)) = (&decided.outcome, &decided.list) else {
            self.violated(checks, format_args!("an answer lacks its outcome or its list: {decided:?}"));
            return self.failed(ticket, true);
        };
        self.place(ticket, outcome, checks);
        let is_right = match ticket.intent {
            Intent::Claim { .. } => self.claimed(ticket, outcome, heard),
            Intent::Release { .. } => self.released(ticket, outcome),
            Intent::Checkout { round } => self.checked_out(ticket, round, outcome, heard, checks),
            Intent::RaceClaim => true,
            Intent::Read | Intent::Edit { .. } | Intent::RaceEdit => false,
        };
        if !is_right || list.position < outcome.position {
            let (intent, shopper) = (ticket.intent, ticket.session);
            let serial = intent.serial().unwrap_or(NO_ITEM);
            let what = format_args!("cannot have {outcome:?} for {intent:?} by shopper {shopper}");
            self.object(Dispute { serial, ticket, heard, is_firm: true }, checks, what);
        }
        self.shown(ticket, &Listing::of(list), heard, checks);
        let own = self.item_of(ticket.intent);
        let (round, mut is_any_spent) = (self.round, false);
        for (at, item) in self.items.iter_mut().enumerate() {
            if item.is_fixed_for(ticket, heard) || (own == Some(at) && item.is_seen_by(ticket, heard)) {
                item.agreed = item.agreed.or(NonZeroU32::new(outcome.position as u32));
                // No later checkout lacks any of its edits, and the ledger has allowed for all earlier ones.
                if item.has_open_decrease && list.round == round {
                    (item.has_open_decrease, item.overtaking) = (false, 0);
                    if item.is_spent(round) {
                        (is_any_spent, self.dropped) = (true, self.dropped.max(item.settled));
                    }
                }
            }
        }
        if is_any_spent {
            self.items.retain(|item| !item.is_spent(round));
        }
    }

    fn place(&mut self, ticket: &Ticket, outcome: &Outcome, checks: &mut Checks) {
        let Outcome { position, stamp, .. } = outcome;
        let earlier = ticket.decided_position.max(ticket.past.shown);
        if *position <= earlier {
            self.violated(
                checks,
                format_args!("a call sent after position {earlier} took position {position}"),
            );
        }
        let order = &self.order;
        if *position == order.position || position.cmp(&order.position) != stamp.as_str().cmp(&order.stamp) {
            let other = format!("{} at {}", order.stamp, order.position);
            self.violated(checks, format_args!("stamp {stamp} at position {position} does not fit {other}"));
        }
        let order = &mut self.order;
        order.count += 1;
        order.sum_of_positions = order.sum_of_positions.wrapping_add(*position);
        if *position > order.position {
            (order.position, order.stamp) = (*position, stamp.into());
        }
    }

    fn claimed(&mut self, ticket: &Ticket, outcome: &Outcome, heard: Heard) -> bool {
        let Some(at) = self.item_of(ticket.intent) else { return outcome.verdict() == Verdict::Absent };
        let item = self.items[at];
        let is_exact = item.certainty == Certainty::Known
            && outcome.round == self.round
            && item.is_seen_by(ticket, heard);
        let (holder, named) =
            (item.holder_in(outcome.round), outcome.holder.as_deref().and_then(names::parse_shopper));
        let won = outcome.verdict() == Verdict::Won;
        self.hold(at, won.then_some(ticket.session), outcome);
        match outcome.verdict() {
            Verdict::Won => {
                let right_quantity =
                    outcome.quantity.is_some_and(|won| won == i64::from(item.quantity) || !is_exact);
                holder == NOBODY && named == Some(ticket.session) && right_quantity
            }
            Verdict::Lost => holder != NOBODY && named == Some(holder),
            Verdict::Absent => !is_exact,
            _ => false,
        }
    }

    fn released(&mut self, ticket: &Ticket, outcome: &Outcome) -> bool {
        let Some(at) = self.item_of(ticket.intent) else { return outcome.verdict() == Verdict::NotHeld };
        let held = self.items[at].holder_in(outcome.round) == ticket.session;
        self.hold(at, held.then_some(NOBODY), outcome);
        outcome.verdict() == if held { Verdict::Released } else { Verdict::NotHeld }
    }

    fn hold(&mut self, at: usize, new_holder: Option<u32>, outcome: &Outcome) {
        if let Some(holder) = new_holder {
            let item = &mut self.items[at];
            (item.holder, item.held_round, item.held_position) =
                (holder, outcome.round as u32, outcome.position as u32);
        }
        self.settle(at);
    }

    fn checked_out(
        &mut self,
        ticket: &Ticket,
        round: u64,
        outcome: &Outcome,
        heard: Heard,
        checks: &mut Checks,
    ) -> bool {
        self.checkouts_under_way -= 1;
        let Some(receipt) = outcome.receipt.as_ref().filter(|_| outcome.verdict() == Verdict::Won) else {
            return outcome.verdict() == Verdict::Lost && outcome.round > round;
        };
        if round == self.round {
            let position = outcome.position.saturating_sub(1);
            self.compare(
                ticket,
                &Listing::new(&receipt.items, &receipt.claims, round, position),
                heard,
                checks,
            );
            self.items
                .retain(|item| item.certainty == Certainty::Unknowable || !item.is_fixed_for(ticket, heard));
            self.turn_round(round + 1);
            return outcome.round == round;
        }
        // While ours is under way, the round moves on only when another checkout of ours has won it.
        false
    }

    /// Checks the list that all replicas show once every call has ended.
    pub fn finally(&mut self, list: &api::List, checks: &mut Checks) {
        let ticket = self.send(Intent::Read, NOBODY, Past { shown: self.order.position, seen: 0 });
        self.shown(&ticket, &Listing::of(list), Heard::Everything, checks);
        if list.round < self.round {
            self.violated(
                checks,
                format_args!("it ends in round {}, after round {}", list.round, self.round),
            );
        }
        let Order { count, sum_of_positions, complete, .. } = self.order;
        if complete && (list.position != count || sum_of_positions != count * (count + 1) / 2) {
            let position = list.position;
            self.violated(
                checks,
                format_args!("its {count} outcomes do not fill the positions up to {position}"),
            );
        }
    }
}
