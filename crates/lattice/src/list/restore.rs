//! Taking a step again on a list that lacks an earlier one, after an accepted loss.
//!
//! To run it as usual could give a second winner: a claim of an item whose add is lost would come out `absent`, though its
//! shopper was told `won`. So a known outcome overrules the list.
//!
//! A claim without one is *in doubt*, unless an outcome since the last lost turn shows that another shopper held one of its
//! items. A lost turn may have freed any other item, so none of them may be won again while that claim might stand. Those that
//! are free go to the [`UNKNOWN_HOLDER`], since a lost claim may have come first, and the others' holders keep theirs for at least as long
//! as it asked. A later outcome can change that, so all that such claims hold is taken back before each step, and granted afresh after it.
//!
//! A keep without an outcome may have extended a lost claim, so it is in doubt in the same way.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use super::{Operation, Outcome, Round, UNKNOWN_HOLDER, Verdict};
use crate::Malformed;
use crate::items::Items;

#[derive(Default)]
pub struct InDoubt {
    /// Those that may have won and may still stand, oldest first.
    claims: Vec<Claim>,
    /// The items whose holders an outcome has shown since the last lost turn.
    shown: BTreeSet<String>,
    /// The items whose claims a keep in doubt may have made end sooner.
    retimed: BTreeSet<String>,
    /// The round has been raised for a checkout that may have come out `changed`.
    is_round_unsure: bool,
    names_claimants: bool,
}

impl InDoubt {
    /// Nothing there can release the [`UNKNOWN_HOLDER`]'s items, so they go to the claim's own shopper.
    pub fn of_format_4() -> Self {
        Self { names_claimants: true, ..Self::default() }
    }

    pub fn note_lost_turn(&mut self) {
        self.shown.clear();
        self.claims.iter_mut().for_each(|claim| claim.precedes_a_lost_turn = true);
    }

    fn forget(&mut self, item: &str, shopper: &str) {
        let own = self.claims.iter_mut().filter(|it| it.shopper == shopper);
        own.for_each(|claim| claim.items.retain(|it| it != item));
    }
}

struct Claim {
    shopper: String,
    /// Without those that it has released since.
    items: Vec<String>,
    unix_micros: u64,
    deadline: Option<u64>,
    /// What it has replaced on each item. Empty while it holds none.
    replaced: Vec<Hold>,
    /// That may have released one of its items and left the rest.
    precedes_a_lost_turn: bool,
}

struct Hold {
    holder: Option<Vec<u8>>,
    deadline: Option<u64>,
}

impl Claim {
    fn names(&self, item: &str) -> bool {
        self.items.iter().any(|it| it == item)
    }
}

impl Round {
    pub(super) fn restore(
        &mut self,
        items: &mut Items,
        operation: &[u8],
        outcome: Option<&[u8]>,
        in_doubt: &mut InDoubt,
    ) -> Result<(), Malformed> {
        let outcome = outcome.filter(|it| !Outcome::is_redacted(it));
        let (decoded, outcome) = (Operation::decode(operation)?, outcome.map(Outcome::decode).transpose()?);
        self.take_back(&mut in_doubt.claims);
        if let Some(round) = outcome.map(|it| it.round) {
            if round > self.round {
                self.open_round(round);
            }
            self.round = round;
            in_doubt.is_round_unsure = false;
        }
        match (decoded, outcome) {
            (
                Operation::Claim { shopper, for_s, .. } | Operation::ClaimAll { shopper, for_s, .. },
                Some(outcome),
            ) if outcome.verdict == Verdict::Won => {
                for item in decoded.claimed() {
                    self.settle(item, None, in_doubt);
                    self.grant(item.as_bytes(), shopper.as_bytes(), for_s);
                }
            }
            (Operation::Claim { item, .. }, Some(outcome)) => self.settle(item, outcome.holder, in_doubt),
            // One that failed tells only of the item that it names.
            (Operation::ClaimAll { .. }, Some(outcome)) => {
                for item in outcome.quantities.map(|(item, _)| item).chain(outcome.item) {
                    self.settle(item, outcome.holder, in_doubt);
                }
            }
            (Operation::Claim { shopper, for_s, .. } | Operation::ClaimAll { shopper, for_s, .. }, None) => {
                self.doubt(decoded.claimed(), shopper, for_s, in_doubt);
            }
            (Operation::Keep { items: names, shopper, for_s }, None) => {
                if self.doubt(names, shopper, for_s, in_doubt) && for_s.is_some() {
                    in_doubt.retimed.extend(names.map(String::from));
                }
            }
            (Operation::Keep { items: names, shopper, for_s }, Some(outcome)) => {
                for item in names.filter(|_| outcome.verdict == Verdict::Kept) {
                    self.settle(item, Some(shopper), in_doubt);
                    in_doubt.forget(item, shopper);
                    self.grant(item.as_bytes(), shopper.as_bytes(), for_s);
                }
            }
            // Whatever its outcome, this shopper does not hold the item afterwards.
            (Operation::Release { item, shopper }, outcome) => {
                if outcome.is_some_and(|it| it.verdict == Verdict::Released) {
                    self.settle(item, Some(shopper), in_doubt);
                }
                in_doubt.forget(item, shopper);
                if self.may_release(item.as_bytes(), shopper.as_bytes()) {
                    self.set_holder(item.as_bytes(), None);
                }
            }
            (
                Operation::Checkout { round, .. } | Operation::CheckoutExpecting { round, .. },
                Some(outcome),
            ) if outcome.verdict == Verdict::Won => {
                in_doubt.claims.clear();
                items.check_out();
                self.open_round(round.wrapping_add(1));
            }
            // Either this checkout has ended the round, or a lost one had. The claims in doubt may follow that one.
            (Operation::Checkout { round, .. }, None) if round == self.round && !in_doubt.is_round_unsure => {
                items.check_out();
                self.open_round(round.wrapping_add(1));
            }
            // It may have won, so its round must not come again. It may have lost, so it ends no claim.
            (Operation::Checkout { round, .. } | Operation::CheckoutExpecting { round, .. }, None) => {
                in_doubt.is_round_unsure |=
                    matches!(decoded, Operation::CheckoutExpecting { .. }) && round >= self.round;
                self.round = self.round.max(round.wrapping_add(1));
                in_doubt.shown.clear();
            }
            (Operation::Checkout { .. } | Operation::CheckoutExpecting { .. }, Some(_)) => {}
            (Operation::Erase, _) => {
                in_doubt.claims.clear();
                self.erase(items);
            }
        }
        in_doubt.claims.iter_mut().for_each(|claim| self.reserve(claim, in_doubt.names_claimants));
        Ok(())
    }

    /// Whether it may have won. It is then in doubt.
    fn doubt<'a>(
        &self,
        items: impl Iterator<Item = &'a str>,
        shopper: &str,
        for_s: Option<NonZeroU32>,
        InDoubt { claims, shown, retimed, .. }: &mut InDoubt,
    ) -> bool {
        let items = Vec::from_iter(items.map(String::from));
        if items
            .iter()
            .any(|item| shown.contains(item) && !retimed.contains(item) && self.is_anothers(item, shopper))
        {
            return false;
        }
        claims.push(Claim {
            shopper: shopper.into(),
            items,
            unix_micros: self.unix_micros,
            deadline: self.deadline_after(for_s),
            replaced: Vec::new(),
            precedes_a_lost_turn: false,
        });
        true
    }

    /// A recorded outcome shows who held the item.
    fn settle(
        &mut self,
        item: &str,
        holder: Option<&str>,
        InDoubt { claims: in_doubt, shown, retimed, .. }: &mut InDoubt,
    ) {
        shown.insert(item.into());
        for claim in in_doubt.iter_mut().filter(|it| it.names(item) && Some(&*it.shopper) != holder) {
            claim.items.retain(|it| it != item && (claim.precedes_a_lost_turn || retimed.contains(item)));
        }
        let holder = holder.map(str::as_bytes);
        if self.claims.get(item.as_bytes()) != holder {
            self.hold(item, holder, in_doubt.iter().find(|it| it.names(item)).and_then(|it| it.deadline));
        }
    }

    fn open_round(&mut self, round: u64) {
        *self = Self { unix_micros: self.unix_micros, ..Self::new(round) };
    }

    /// A claim that is due does not count, since a step may have ended it.
    fn is_anothers(&self, item: &str, shopper: &str) -> bool {
        self.claims.get(item.as_bytes()).is_some_and(|holder| holder != shopper.as_bytes())
            && self.deadlines.get(item.as_bytes()).is_none_or(|it| it > self.unix_micros)
    }

    fn reserve(&mut self, claim: &mut Claim, names_claimant: bool) {
        let taker = if names_claimant { &claim.shopper } else { UNKNOWN_HOLDER };
        for item in &claim.items {
            let (holder, deadline) =
                (self.claims.get(item.as_bytes()).map(Vec::from), self.deadlines.get(item.as_bytes()));
            match holder.as_deref().filter(|_| deadline.is_none_or(|it| it > claim.unix_micros)) {
                Some(holder) => {
                    self.hold(item, Some(holder), claim.deadline.zip(deadline).map(|(new, old)| new.max(old)))
                }
                None => self.hold(item, Some(taker.as_bytes()), claim.deadline),
            }
            claim.replaced.push(Hold { holder, deadline });
        }
    }

    fn take_back(&mut self, in_doubt: &mut Vec<Claim>) {
        for claim in in_doubt.iter_mut().rev().filter(|it| !it.replaced.is_empty()) {
            let mut replaced = std::mem::take(&mut claim.replaced).into_iter();
            claim.items.retain(|item| {
                let Hold { holder, deadline } = replaced.next().expect("it has one for each item");
                let has_expired = self.claims.get(item.as_bytes()).is_none();
                if !has_expired {
                    self.hold(item, holder.as_deref(), deadline);
                }
                !has_expired
            });
        }
        in_doubt.retain(|it| !it.items.is_empty());
    }

    fn hold(&mut self, item: &str, holder: Option<&[u8]>, deadline: Option<u64>) {
        self.set_holder(item.as_bytes(), holder);
        self.deadlines.set(item.as_bytes(), deadline);
    }
}

/// Every history of five steps, with any one of them lost, and any of the later outcomes too.
#[test]
fn a_claim_that_was_won_after_the_gap_and_still_stands_is_held_whichever_outcomes_are_known() {
    use super::List;
    use crate::{Dot, EditRequest, Object, Origin, Point, RequestId, Seen, Submission, Token};

    fn stock(list: &mut List) {
        ["milk", "tea"].into_iter().for_each(|item| add(list, item));
    }

    fn add(list: &mut List, item: &str) {
        let (origin, seen, mut change) = (Origin(1 << 40), list.seen(Point::Merged).clone(), Vec::new());
        let number = seen.get(origin) + 1;
        let edit = super::Edit::Add { item, quantity: 1 }.encode();
        let request =
            &EditRequest { edit, id: Some(RequestId([number as u8; 16])), ..EditRequest::default() };
        let token = &Token::default();
        let submission = Submission {
            request,
            token,
            ahead: &Seen::NONE,
            hidden: &Default::default(),
            unsalvaged: &[],
            is_of_format_6: false,
            is_of_format_7: false,
            lacks_object: false,
            unix_millis: 0,
            old_ids_before: 0,
            is_unverified: false,
        };
        list.prepare(&submission, &mut change).unwrap();
        list.apply(Dot { origin, number }, &seen, &change).unwrap();
        let mut delta = Vec::new();
        list.unagreed(&mut delta);
        list.agree(&delta).unwrap();
    }

    let item = "milk";
    let by =
        |shopper| [Operation::Claim { item, shopper, for_s: None }, Operation::Release { item, shopper }];
    let checkouts = [0, 1].map(|round| Operation::Checkout { shopper: "cy", round });
    let buffer = &mut Vec::new();
    let both = Operation::ClaimAll {
        items: super::Names::pack(&["tea", item], buffer),
        shopper: "bob",
        for_s: None,
    };
    let with_tea = [both, Operation::Release { item: "tea", shopper: "bob" }];
    let choices = [by("ann"), by("bob"), checkouts, with_tea].concat();
    let ways = choices.len() + 1;
    for history in 0..ways.pow(5) {
        let (mut truth, mut steps, mut won_at) = (List::default(), Vec::new(), None);
        stock(&mut truth);
        for place in 0..5 {
            let Some(operation) = choices.get(history / ways.pow(place) % ways) else {
                stock(&mut truth);
                continue;
            };
            let (before, mut outcome) = (truth.clone(), Vec::new());
            truth.step(&operation.encode(), &mut outcome).unwrap();
            let Outcome { verdict, holder, .. } = Outcome::decode(&outcome).unwrap();
            won_at = holder.filter(|_| verdict == Verdict::Won).map(|_| steps.len()).or(won_at);
            steps.push((before, operation.encode(), outcome));
        }
        let holder = truth.ordered.claims.get(b"milk");
        for (gap, known) in (0..steps.len()).flat_map(|gap| (0..16 >> gap).map(move |known| (gap, known))) {
            let (mut list, mut in_doubt) = (steps[gap].0.clone(), InDoubt::default());
            let is_known = |at: usize| known >> (at - gap - 1) & 1 == 1;
            for (at, (_, operation, outcome)) in steps.iter().enumerate().skip(gap + 1) {
                let stored = is_known(at).then_some(&outcome[..]);
                list.restore_step(operation, stored, &mut in_doubt).unwrap();
            }
            let case = format!("history {history}, gap {gap}, outcomes {known:b}");
            let later = steps[gap + 1..].iter().map(|(.., outcome)| Outcome::decode(outcome).unwrap());
            assert!(
                later.filter(|it| it.receipt.is_some()).all(|it| it.round < list.ordered.round),
                "{case}"
            );
            if let Some(at) = won_at.filter(|at| *at > gap && holder.is_some()) {
                let restored = list.ordered.claims.get(b"milk");
                assert!(restored == holder || restored.is_some() && !is_known(at), "{case}");
            }
            if known == 0 {
                let named = list.ordered.claims.get(b"milk").filter(|it| *it != UNKNOWN_HOLDER.as_bytes());
                assert!(
                    named.is_none() || named == steps[gap].0.ordered.claims.get(b"milk"),
                    "a guess in {case}"
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Names, tag};
    use super::*;
    use crate::edited::Ordered;

    const WON_BY_ANN: Option<&[u8]> = Some(&[tag::CLAIM_WON, 0, 3, b'a', b'n', b'n', 2]);
    const LOST_TO_ANN: Option<&[u8]> = Some(&[tag::CLAIM_LOST, 0, 3, b'a', b'n', b'n']);
    const SECOND: u64 = 1_000_000;

    #[derive(Default)]
    struct Restored(Round, InDoubt);

    impl Restored {
        fn step(mut self, operation: Operation, outcome: Option<&[u8]>) -> Self {
            self.0.restore(&mut Items::default(), &operation.encode(), outcome, &mut self.1).unwrap();
            self
        }

        fn claim(self, shopper: &str, items: &[&str], for_s: u32, outcome: Option<&[u8]>) -> Self {
            let (for_s, buffer) = (for_s.try_into().ok(), &mut Vec::new());
            let operation = match items {
                [item] => Operation::Claim { item, shopper, for_s },
                _ => Operation::ClaimAll { items: Names::pack(items, buffer), shopper, for_s },
            };
            self.step(operation, outcome)
        }

        fn keep(self, shopper: &str, items: &[&str], for_s: u32, outcome: Option<&[u8]>) -> Self {
            let (for_s, buffer) = (for_s.try_into().ok(), &mut Vec::new());
            self.step(Operation::Keep { items: Names::pack(items, buffer), shopper, for_s }, outcome)
        }

        /// The holders of the milk and the tea, each with the second at which that ends.
        fn holders(&self) -> [String; 2] {
            [&b"milk"[..], b"tea"].map(|item| {
                let holder = self.0.claims.get(item).map(|it| if it.is_empty() { b"?" } else { it });
                let holder = String::from_utf8_lossy(holder.unwrap_or_default());
                let end = self.0.deadlines.get(item).map(|it| format!(" {}", it / SECOND));
                format!("{holder}{}", end.unwrap_or_default())
            })
        }
    }

    fn after_anns_tea() -> Restored {
        Restored::default().claim("ann", &["tea"], 5, WON_BY_ANN)
    }

    #[test]
    fn a_claim_in_doubt_holds_all_its_items_for_its_own_time_or_none() {
        let both = |list: Restored, shopper| list.claim(shopper, &["milk", "tea"], 3, None);
        assert_eq!(both(Restored::default(), "bob").holders(), ["? 3", "? 3"]);
        assert_eq!(both(after_anns_tea(), "bob").holders(), ["", "ann 5"]);
        assert_eq!(both(after_anns_tea(), "ann").holders(), ["? 3", "ann 5"]);
        let mut overdue = after_anns_tea();
        overdue.0.set_time(5 * SECOND);
        assert_eq!(both(overdue, "bob").holders(), ["? 8", "? 8"]);
    }

    #[test]
    fn a_later_outcome_refutes_a_claim_in_doubt_as_a_whole_and_names_one_items_holder() {
        let both = |shopper| Restored::default().claim(shopper, &["milk", "tea"], 3, None);
        assert_eq!(both("bob").claim("ann", &["tea"], 0, WON_BY_ANN).holders(), ["", "ann"]);
        assert_eq!(both("bob").claim("cy", &["tea"], 0, LOST_TO_ANN).holders(), ["", "ann"]);
        assert_eq!(both("ann").claim("cy", &["tea"], 0, LOST_TO_ANN).holders(), ["? 3", "ann 3"]);
        let release = Operation::Release { item: "tea", shopper: "bob" };
        assert_eq!(both("bob").step(release, None).holders(), ["? 3", ""]);
    }

    #[test]
    fn no_item_of_a_claim_that_may_have_followed_a_lost_release_is_free_while_it_might_stand() {
        let past_a_lost_turn = |mut list: Restored| (list.1.note_lost_turn(), list).1;
        let both = |list: Restored, for_s| list.claim("bob", &["milk", "tea"], for_s, None);
        assert_eq!(both(past_a_lost_turn(after_anns_tea()), 9).holders(), ["? 9", "ann 9"]);
        assert_eq!(both(past_a_lost_turn(after_anns_tea()), 0).holders(), ["?", "ann"]);
        let released_tea =
            past_a_lost_turn(both(Restored::default(), 0)).claim("ann", &["tea"], 0, WON_BY_ANN);
        assert_eq!(released_tea.holders(), ["?", "ann"]);
    }

    #[test]
    fn anybody_releases_an_item_whose_holder_is_unknown_and_format_4_has_none() {
        let mut list = Restored::default().claim("bob", &["milk"], 0, None);
        let mut stored = Vec::new();
        list.0.write(&mut stored);
        list.0 = Round::read(&mut crate::wire::Reader(&stored)).unwrap();
        assert_eq!(list.holders(), ["?", ""]);
        list.0.release(b"milk", b"cy", &mut Vec::new());
        assert_eq!(list.holders(), ["", ""]);
        let old = Restored(Round::default(), InDoubt::of_format_4());
        assert_eq!(old.claim("bob", &["milk"], 0, None).holders(), ["bob", ""]);
    }

    #[test]
    fn a_rival_makes_no_timed_claim_last_for_ever() {
        for outcome in [None, LOST_TO_ANN] {
            assert_eq!(after_anns_tea().claim("bob", &["tea"], 0, outcome).holders(), ["", "ann 5"]);
        }
    }

    #[test]
    fn a_claim_in_doubt_that_has_expired_is_not_granted_again() {
        let mut list = Restored::default().claim("bob", &["milk"], 3, None);
        list.0.expire(3 * SECOND);
        assert_eq!(list.claim("cy", &["tea"], 0, None).holders(), ["", "?"]);
    }

    #[test]
    fn a_keep_holds_its_items_for_as_long_as_it_may_have_promised() {
        const KEPT: Option<&[u8]> = Some(&[tag::KEPT, 0]);
        const NOT_HELD: Option<&[u8]> = Some(&[tag::ONE_NOT_HELD, 0, 3, b't', b'e', b'a']);
        assert_eq!(Restored::default().keep("bob", &["tea"], 9, KEPT).holders(), ["", "bob 9"]);
        assert_eq!(after_anns_tea().keep("ann", &["tea"], 1, KEPT).holders(), ["", "ann 1"]);
        assert_eq!(after_anns_tea().keep("bob", &["tea"], 0, NOT_HELD).holders(), ["", "ann 5"]);
        assert_eq!(after_anns_tea().keep("bob", &["tea"], 0, None).holders(), ["", "ann 5"]);
        assert_eq!(after_anns_tea().keep("ann", &["tea"], 1, None).holders(), ["", "ann 5"]);
        assert_eq!(after_anns_tea().keep("ann", &["milk", "tea"], 0, None).holders(), ["?", "ann"]);
    }

    #[test]
    fn a_claim_that_a_keep_in_doubt_may_have_shortened_refutes_no_other() {
        let shortened = after_anns_tea().keep("ann", &["tea"], 1, None);
        assert_eq!(shortened.claim("bob", &["tea"], 0, None).holders(), ["", "ann"]);
        let both = Restored::default().claim("bob", &["milk", "tea"], 0, None).keep("bob", &["tea"], 1, None);
        assert_eq!(both.claim("ann", &["tea"], 0, WON_BY_ANN).holders(), ["?", "ann"]);
    }

    #[test]
    fn a_checkout_that_may_have_found_other_items_ends_no_claim_and_its_round_does_not_come_again() {
        let items = super::super::ItemsDigest::of([]);
        let list =
            after_anns_tea().step(Operation::CheckoutExpecting { shopper: "cy", round: 0, items }, None);
        assert_eq!((list.holders(), list.0.round), (["", "ann 5"].map(String::from), 1));
        assert_eq!(list.step(Operation::Checkout { shopper: "cy", round: 1 }, None).holders(), ["", "ann 5"]);
    }

    /// A list with a deadline of no claim cannot be decoded.
    #[test]
    fn a_restored_checkout_ends_the_deadlines_with_their_claims() {
        let checkout = Operation::Checkout { shopper: "cy", round: 0 };
        assert_eq!(after_anns_tea().step(checkout, None).holders(), ["", ""]);
    }
}
