//! One list on five replicas, as simply as the guarantees allow, with mistakes to switch on.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rand::Rng;
use rand::rngs::SmallRng;
use trellis_api::ErrorCode;
use trellis_check::history::{Answer, Attempt, Call, Code, List, Outcome, Receipt, SyncLevel, Text, Verdict};

use super::edits::{Edits, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    AnswerBeforeSync,
    SkipGather,
    ReadIgnoresToken,
    ReadIgnoresPosition,
    ClaimIgnoresToken,
    StepForgetsAgreed,
    ForgetOrderedId,
    ForgetEditId,
    RunRefusedClaim,
    KeepRefusedEdit,
    EditEndsClaim,
    RecomputeOutcome,
    ReceiptLeavesItems,
    RemoveIgnoresSession,
    RemoveTakesLaterEdits,
    RemoveTakesUnseenEdits,
    MinorityOrders,
    NeverCatchUp,
    LocalOrderedRead,
    StampByCounter,
    /// An increase clears what its replica finds at or below zero.
    IncreaseStartsAfresh,
    DecreaseOutlivesItem,
    DecreasesSwallowIncrease,
    CopyOutlivesEdit,
    OnlySeenTakesAll,
    RemoveIgnoresAfter,
    NeverBehind,
    NeverStale,
    StaleWheneverTokenLags,
    EditIdExpiresAtOnce,
    BatchArrivesInParts,
    CheckoutTakesListFields,
    ResendForgetsWhatWasRead,
    TokenTooOldAtOnce,
    MinoritySaysNotFound,
    RepeatHeardAll,
    FailedClaimKeepsSome,
    CheckoutIgnoresExpect,
    ReceiptNamesAnother,
    OnlyLastReceiptIsKept,
}

#[derive(Default)]
pub struct Store {
    pub mistake: Option<Mistake>,
    /// Which replicas are cut off from the rest.
    pub cut: [bool; 5],
    pub regions: [Text; 5],
    edits: Edits,
    replicas: [State; 5],
    /// Which replicas are on an empty disk, and have not got the list yet.
    refilling: [bool; 5],
    /// Those that have lost a disk, whose edits may be left only behind a cut.
    harmed: [bool; 5],
    agreed: State,
    /// The claims and the round after each position.
    log: Vec<(BTreeMap<Text, Text>, u64)>,
    outcomes: HashMap<Text, Outcome>,
    /// By round, with their shoppers.
    receipts: Vec<(Text, Outcome)>,
    unheard: HashMap<Text, Vec<Text>>,
    tokens: HashMap<Text, State>,
    /// The edit whose answer gave a token.
    last_edits: HashMap<Text, usize>,
    tokens_made: u64,
}

impl Store {
    /// Each store has regions of its own, so that its faults excuse nothing in another.
    pub fn new(number: u64, mistake: Option<Mistake>, leaning: u64) -> Self {
        let regions =
            ["west", "central", "north", "south", "east"].map(|name| format!("{name}-{number}").into());
        Self {
            mistake,
            regions,
            edits: Edits::new(mistake, leaning),
            log: vec![Default::default()],
            ..Self::default()
        }
    }

    pub fn serve(&mut self, node: usize, request: &Attempt, stamp: u64, random: &mut SmallRng) -> Answer {
        let mut session = State::default();
        for token in request.token.split(',').filter(|token| !token.is_empty()) {
            session.join(&self.tokens[token]);
        }
        if self.refilling[node] {
            let source = random.random_range(0..5);
            if self.cut[source] == self.cut[node] && !self.refilling[source] {
                let copy = self.replicas[source].clone();
                self.replicas[node].join(&copy);
                self.refilling[node] = false;
            } else if request.call == Call::Read {
                return Answer::Error(Code(ErrorCode::Behind));
            }
        }
        let served = match &request.call {
            call if call.is_edit() => self.edit(node, request, session, random),
            Call::Read => self.read(node, session),
            Call::GetOutcome if self.cut[node] && self.makes(Mistake::MinoritySaysNotFound) => {
                Err(ErrorCode::NotFound)
            }
            _ if self.cut[node]
                && !self.makes(Mistake::MinorityOrders)
                && !self.makes(Mistake::RunRefusedClaim) =>
            {
                Err(ErrorCode::NoMajority)
            }
            Call::OrderedRead => self.ordered_read(node, session),
            Call::GetOutcome => self.recorded(request, session),
            Call::GetReceipt { round } => self.receipt(*round as usize, session),
            _ => self.order(node, request, session, stamp),
        };
        served.unwrap_or_else(|code| Answer::Error(Code(code)))
    }

    /// Passes on one recent edit by itself, so that edits overtake each other, or else everything.
    pub fn gossip(&mut self, random: &mut SmallRng) {
        let (from, to) = (random.random_range(0..5), random.random_range(0..5));
        let edit = self.edits.len().saturating_sub(random.random_range(1..8));
        if self.cut[from] != self.cut[to] {
        } else if random.random_bool(0.3) {
            let state = self.replicas[from].clone();
            self.replicas[to].join(&state);
        } else if self.replicas[from].arrived.contains(edit) && self.makes(Mistake::BatchArrivesInParts) {
            self.edits.deliver_part(&mut self.replicas[to], edit);
        } else if self.replicas[from].arrived.contains(edit) {
            self.edits.deliver(&mut self.replicas[to], edit);
        }
    }

    pub fn wipe(&mut self, node: usize) {
        (self.replicas[node], self.refilling[node]) = (State::default(), true);
        self.harmed[node] = true;
    }

    pub fn heal(&mut self) {
        (self.cut, self.refilling) = Default::default();
        let everything = self.within_reach(0);
        let caught_up = if self.makes(Mistake::NeverCatchUp) { 4 } else { 5 };
        self.replicas[..caught_up].fill(everything);
    }

    /// Frees the tokens that no one will send again.
    pub fn keep_tokens(&mut self, wanted: &BTreeSet<&str>) {
        self.tokens.retain(|token, _| wanted.contains(token.as_str()));
    }

    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn edit(
        &mut self,
        node: usize,
        request: &Attempt,
        mut session: State,
        random: &mut SmallRng,
    ) -> Result<Answer, ErrorCode> {
        let refuses = random.random_bool(0.03);
        if refuses && !self.makes(Mistake::KeepRefusedEdit) {
            return Err(ErrorCode::Overloaded);
        }
        if request.only_seen
            && self.makes(Mistake::TokenTooOldAtOnce)
            && session.position < self.agreed.position
        {
            return Err(ErrorCode::TokenTooOld);
        }
        let edit = match self.edits.known_copy(request, &self.replicas[node])? {
            Some(known) => known,
            None => self.accept(node, request, &session)?,
        };
        if !request.answered_token.is_empty() {
            request.answered_token.split(',').for_each(|token| session.join(&self.tokens[token]));
            session.arrived.difference_with(&self.edits.with_id(&request.id).collect());
            if self.makes(Mistake::ResendForgetsWhatWasRead) {
                session = State::default();
            }
        }
        if !(self.makes(Mistake::AnswerBeforeSync) && random.random_bool(0.05)) {
            self.edits.deliver(&mut self.replicas[node], edit);
            self.edits.deliver(&mut session, edit);
        }
        let token = self.token(session);
        self.last_edits.insert(token.clone(), edit);
        if refuses { Err(ErrorCode::Overloaded) } else { Ok(Answer::Edited { token }) }
    }

    /// Makes a copy of an edit that the replica does not know.
    fn accept(&mut self, node: usize, request: &Attempt, session: &State) -> Result<usize, ErrorCode> {
        let replica = &self.replicas[node];
        let lacks = |id| !self.edits.with_id(id).any(|copy| replica.arrived.contains(copy));
        let lags =
            self.makes(Mistake::StaleWheneverTokenLags) && !replica.arrived.is_subset(&session.arrived);
        let may_be_stale = !request.id_was_made && !request.only_seen && request.call.takes_away();
        if self.makes(Mistake::EditIdExpiresAtOnce) && request.only_seen {
            return Err(ErrorCode::IdExpired);
        } else if request.after.iter().any(lacks) && !self.makes(Mistake::NeverBehind) {
            return Err(ErrorCode::Behind);
        } else if may_be_stale
            && !self.makes(Mistake::NeverStale)
            && (lags || self.edits.is_stale(request, replica, session))
        {
            return Err(ErrorCode::StaleToken);
        }
        let takes_all = matches!(request.call, Call::Set { .. } | Call::Remove { .. });
        let (mut seen, last) = match takes_all && self.makes(Mistake::RemoveIgnoresSession) {
            true => (State::default(), None),
            false => (session.clone(), self.last_edits.get(&request.token).copied()),
        };
        if request.id_was_made && !request.only_seen || self.makes(Mistake::OnlySeenTakesAll) {
            seen.join(replica);
        }
        if takes_all && self.makes(Mistake::RemoveTakesUnseenEdits) {
            self.replicas.iter().for_each(|other| seen.join(other));
        }
        if takes_all && self.makes(Mistake::EditEndsClaim) {
            self.log[self.agreed.position].0.remove(request.call.item().expect("it has an item"));
        }
        Ok(self.edits.make(request, replica, &seen, last))
    }

    /// The token that goes with `stale_token`.
    pub fn refresh(&mut self, node: usize, request: &Attempt) -> Text {
        let mut fresh = self.replicas[node].clone();
        request.token.split_terminator(',').for_each(|token| fresh.join(&self.tokens[token]));
        self.token(fresh)
    }

    fn read(&mut self, node: usize, session: State) -> Result<Answer, ErrorCode> {
        if self.makes(Mistake::ReadIgnoresToken) || self.makes(Mistake::ReadIgnoresPosition) {
            let keeps_edits = self.makes(Mistake::ReadIgnoresPosition);
            if keeps_edits || session.position <= self.replicas[node].position || self.cut[node] {
                let mut shown = self.replicas[node].clone();
                shown.join(&State { position: 0, ..if keeps_edits { session } else { State::default() } });
                return Ok(self.show(shown, Vec::new()));
            }
        }
        let reach = self.within_reach(node);
        if !session.arrived.is_subset(&reach.arrived) || session.position > reach.position {
            return Err(ErrorCode::Behind);
        }
        self.replicas[node].join(&session);
        Ok(self.show(self.replicas[node].clone(), Vec::new()))
    }

    fn ordered_read(&mut self, node: usize, session: State) -> Result<Answer, ErrorCode> {
        if self.makes(Mistake::LocalOrderedRead) {
            return self.read(node, session);
        }
        let (state, unheard) = self.gather(node, &session, SyncLevel::Reachable)?;
        Ok(self.show(state, unheard))
    }

    fn recorded(&mut self, request: &Attempt, mut session: State) -> Result<Answer, ErrorCode> {
        let outcome = Box::new(self.outcomes.get(&request.id).ok_or(ErrorCode::NotFound)?.clone());
        session.join(&self.agreed);
        Ok(Answer::Recorded { token: self.token(session), outcome })
    }

    fn receipt(&mut self, round: usize, mut session: State) -> Result<Answer, ErrorCode> {
        let outcome = Box::new(self.receipts.get(round).ok_or(ErrorCode::NotFound)?.1.clone());
        if self.makes(Mistake::OnlyLastReceiptIsKept) && round + 1 < self.receipts.len() {
            return Err([ErrorCode::NotFound, ErrorCode::IdExpired][round % 2]);
        }
        let shopper =
            self.receipts[if self.makes(Mistake::ReceiptNamesAnother) { 0 } else { round }].0.clone();
        session.join(&self.agreed);
        Ok(Answer::Bought { token: self.token(session), shopper, outcome })
    }

    fn order(
        &mut self,
        node: usize,
        request: &Attempt,
        mut session: State,
        stamp: u64,
    ) -> Result<Answer, ErrorCode> {
        let sync = request.call.sync().expect("an ordered operation has a sync level");
        let recorded = self.unheard.get(&request.id).filter(|_| !self.makes(Mistake::RepeatHeardAll));
        let mut unheard = recorded.cloned().unwrap_or_default();
        let is_repeat = self.outcomes.contains_key(&request.id);
        if !is_repeat || self.makes(Mistake::ForgetOrderedId) {
            let gathered = self.gather(node, &session, sync);
            if gathered.is_err() && self.makes(Mistake::RunRefusedClaim) {
                self.step(request, stamp);
            }
            (self.agreed, unheard) = gathered?;
            self.unheard.insert(request.id.clone(), unheard.clone());
            self.step(request, stamp);
            self.replicas[node].join(&self.agreed);
        }
        let mut outcome = Box::new(self.outcomes[&request.id].clone());
        if is_repeat && self.makes(Mistake::RecomputeOutcome) {
            outcome.stamp = format!("{stamp:016}").into();
            let quantity = request
                .call
                .item()
                .and_then(|item| self.edits.contents(&self.agreed).items.get(item).copied());
            outcome.quantity = outcome.quantity.and(quantity).or(outcome.quantity);
        }
        session.join(&self.agreed);
        let list = (!stamp.is_multiple_of(7)).then(|| self.list(&self.agreed));
        Ok(Answer::Decided { token: self.token(session), outcome, unheard, list })
    }

    fn gather(&self, node: usize, session: &State, sync: SyncLevel) -> Result<(State, Vec<Text>), ErrorCode> {
        let reach = self.within_reach(node);
        let is_named = |other: &usize| self.cut[*other] || self.harmed[*other] && self.cut.contains(&true);
        let unheard: Vec<_> = (0..5).filter(is_named).map(|other| self.regions[other].clone()).collect();
        if self.cut[node] && !self.makes(Mistake::MinorityOrders) {
            return Err(ErrorCode::NoMajority);
        } else if sync == SyncLevel::All && !unheard.is_empty() {
            return Err(ErrorCode::NotAllHeard);
        }
        let mut state = self.agreed.clone();
        if self.makes(Mistake::StepForgetsAgreed) {
            state.arrived.clear();
        }
        if !self.makes(Mistake::ClaimIgnoresToken) {
            if !session.arrived.is_subset(&reach.arrived) {
                return Err(ErrorCode::SessionUnreachable);
            }
            state.join(session);
        }
        if sync != SyncLevel::Session {
            state.join(if self.makes(Mistake::SkipGather) { &self.replicas[node] } else { &reach });
        }
        Ok((state, unheard))
    }

    fn step(&mut self, request: &Attempt, stamp: u64) {
        let List { items, mut claims, fields, item_fields, round, position, .. } = self.list(&self.agreed);
        let stamp = if self.makes(Mistake::StampByCounter) {
            format!("{position:09}{}", request.list)
        } else {
            format!("{stamp:016}")
        };
        let (position, stamp) = (position + 1, stamp.into());
        let mut outcome = Outcome {
            verdict: Verdict::Lost,
            position,
            round,
            stamp,
            holder: None,
            quantity: None,
            quantities: Default::default(),
            item: None,
            receipt: None,
        };
        match &request.call {
            Call::Claim { item, .. } if claims.contains_key(item) => {
                outcome.holder = Some(claims[item].clone())
            }
            Call::Claim { item, .. } if !items.contains_key(item) => outcome.verdict = Verdict::Absent,
            Call::Claim { item, shopper, .. } => {
                claims.insert(item.clone(), shopper.clone());
                (outcome.verdict, outcome.holder, outcome.quantity) =
                    (Verdict::Won, Some(shopper.clone()), Some(items[item]));
            }
            Call::ClaimAll { items: wanted, shopper, .. } => {
                let free = wanted
                    .iter()
                    .take_while(|it| items.contains_key(*it) && !claims.contains_key(*it))
                    .count();
                if let Some(item) = wanted.get(free) {
                    (outcome.item, outcome.holder) = (Some(item.clone()), claims.get(item).cloned());
                    outcome.verdict = if outcome.holder.is_some() { Verdict::Lost } else { Verdict::Absent };
                } else {
                    (outcome.verdict, outcome.holder) = (Verdict::Won, Some(shopper.clone()));
                    outcome.quantities = wanted.iter().map(|item| (item.clone(), items[item])).collect();
                }
                if free == wanted.len() || self.makes(Mistake::FailedClaimKeepsSome) {
                    claims.extend(wanted[..free].iter().map(|item| (item.clone(), shopper.clone())));
                }
            }
            Call::Release { item, shopper, .. } if claims.get(item) == Some(shopper) => {
                claims.remove(item);
                outcome.verdict = Verdict::Released;
            }
            Call::Release { .. } => outcome.verdict = Verdict::NotHeld,
            Call::Keep { items, shopper, .. } => {
                outcome.item = items.iter().find(|it| claims.get(*it) != Some(shopper)).cloned();
                outcome.verdict = if outcome.item.is_some() { Verdict::NotHeld } else { Verdict::Kept };
            }
            Call::Checkout { round: named, expect: Some(expected), .. }
                if *named == round && *expected != items && !self.makes(Mistake::CheckoutIgnoresExpect) =>
            {
                outcome.verdict = Verdict::Changed
            }
            Call::Checkout { round: named, shopper, .. } if *named == round => {
                outcome.verdict = Verdict::Won;
                outcome.receipt =
                    Some(Receipt { items, fields, item_fields, claims: std::mem::take(&mut claims) });
                self.receipts.push((shopper.clone(), outcome.clone()));
                let spared =
                    self.agreed.arrived.maximum().filter(|_| self.makes(Mistake::ReceiptLeavesItems));
                self.edits.buy(&mut self.agreed, spared);
            }
            _ => {}
        }
        self.log.push((claims, round + u64::from(outcome.receipt.is_some())));
        self.agreed.position += 1;
        self.outcomes.insert(request.id.clone(), outcome);
    }

    fn within_reach(&self, node: usize) -> State {
        let mut state = if self.cut[node] { State::default() } else { self.agreed.clone() };
        (0..5)
            .filter(|&other| self.cut[other] == self.cut[node])
            .for_each(|other| state.join(&self.replicas[other]));
        state
    }

    fn show(&mut self, state: State, unheard: Vec<Text>) -> Answer {
        Answer::Shown { list: self.list(&state), token: self.token(state), unverified: false, unheard }
    }

    fn list(&self, state: &State) -> List {
        let (claims, round) = self.log[state.position].clone();
        List { claims, round, position: state.position as u64, ..self.edits.contents(state) }
    }

    fn token(&mut self, covered: State) -> Text {
        self.tokens_made += 1;
        let token = Text::from(format!("t{}", self.tokens_made));
        self.tokens.insert(token.clone(), covered);
        token
    }
}
