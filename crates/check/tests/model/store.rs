//! One list on five replicas, as simply as the guarantees allow, with mistakes to switch on.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fixedbitset::FixedBitSet;
use rand::Rng;
use rand::rngs::SmallRng;
use trellis_api::ErrorCode;
use trellis_check::history::{Answer, Attempt, Call, Code, List, Outcome, Receipt, SyncLevel, Text, Verdict};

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
}

/// Edits by number: those that have arrived, and those that are gone.
#[derive(Clone, Default)]
struct State {
    arrived: FixedBitSet,
    gone: FixedBitSet,
    position: usize,
}

impl State {
    fn join(&mut self, other: &Self) {
        self.arrived.union_with(&other.arrived);
        self.gone.union_with(&other.gone);
        self.position = self.position.max(other.position);
    }
}

struct Edit {
    id: Text,
    call: Call,
    takes: Vec<usize>,
}

#[derive(Default)]
pub struct Store {
    pub mistake: Option<Mistake>,
    /// Which replicas are cut off from the rest.
    pub cut: [bool; 5],
    pub regions: [Text; 5],
    edits: Vec<Edit>,
    copies: HashMap<Text, Vec<usize>>,
    replicas: [State; 5],
    agreed: State,
    /// The claims and the round after each position.
    log: Vec<(BTreeMap<Text, Text>, u64)>,
    outcomes: HashMap<Text, Outcome>,
    tokens: HashMap<Text, State>,
    tokens_made: u64,
}

impl Store {
    /// Each store has regions of its own, so that its faults excuse nothing in another.
    pub fn new(number: u64, mistake: Option<Mistake>) -> Self {
        let regions =
            ["west", "central", "north", "south", "east"].map(|name| format!("{name}-{number}").into());
        Self { mistake, regions, log: vec![Default::default()], ..Self::default() }
    }

    pub fn serve(&mut self, node: usize, request: &Attempt, stamp: u64, random: &mut SmallRng) -> Answer {
        let mut session = State::default();
        for token in request.token.split(',').filter(|token| !token.is_empty()) {
            session.join(&self.tokens[token]);
        }
        let served = match &request.call {
            call if call.is_edit() => self.edit(node, request, session, random),
            Call::Read => self.read(node, session),
            _ if self.cut[node]
                && !self.makes(Mistake::MinorityOrders)
                && !self.makes(Mistake::RunRefusedClaim) =>
            {
                Err(ErrorCode::NoMajority)
            }
            Call::OrderedRead => self.ordered_read(node, session),
            Call::GetOutcome => self.recorded(request, session),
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
        } else if self.replicas[from].arrived.contains(edit) {
            deliver(&mut self.replicas[to], edit, &self.edits);
        }
    }

    pub fn wipe(&mut self, node: usize) {
        self.replicas[node] = State::default();
    }

    pub fn heal(&mut self) {
        self.cut = [false; 5];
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
        let replica = &self.replicas[node];
        let mut known = self.copies.get(&request.id).into_iter().flatten().copied();
        let known = known.find(|&copy| replica.arrived.contains(copy) && !self.makes(Mistake::ForgetEditId));
        let edit = known.unwrap_or(self.edits.len());
        if known.is_none() {
            let mut seen = replica.clone();
            let item = request.call.item().expect("an edit has an item");
            let takes_all = matches!(request.call, Call::Set { .. } | Call::Remove { .. });
            if takes_all && !self.makes(Mistake::RemoveIgnoresSession) {
                seen.join(&session);
            }
            if takes_all && self.makes(Mistake::RemoveTakesUnseenEdits) {
                self.replicas.iter().for_each(|other| seen.join(other));
            }
            let starts_afresh = takes_all || !self.items(replica).contains_key(item);
            let live = seen.arrived.difference(&seen.gone).filter(|_| starts_afresh);
            let mut takes: Vec<_> =
                live.filter(|&other| self.edits[other].call.item() == Some(item)).collect();
            if takes_all && !self.makes(Mistake::RemoveIgnoresSession) {
                takes.extend(
                    session.arrived.ones().filter(|&other| self.edits[other].call.item() == Some(item)),
                );
            }
            self.edits.push(Edit { id: request.id.clone(), call: request.call.clone(), takes });
            self.copies.entry(request.id.clone()).or_default().push(edit);
            if self.makes(Mistake::EditEndsClaim) && takes_all {
                self.log[self.agreed.position].0.remove(item);
            }
        }
        if !(self.makes(Mistake::AnswerBeforeSync) && random.random_bool(0.05)) {
            deliver(&mut self.replicas[node], edit, &self.edits);
            deliver(&mut session, edit, &self.edits);
        }
        if refuses { Err(ErrorCode::Overloaded) } else { Ok(Answer::Edited { token: self.token(session) }) }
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

    fn order(
        &mut self,
        node: usize,
        request: &Attempt,
        mut session: State,
        stamp: u64,
    ) -> Result<Answer, ErrorCode> {
        let sync = request.call.sync().expect("an ordered operation has a sync level");
        let mut unheard = Vec::new();
        let is_repeat = self.outcomes.contains_key(&request.id);
        if !is_repeat || self.makes(Mistake::ForgetOrderedId) {
            let gathered = self.gather(node, &session, sync);
            if gathered.is_err() && self.makes(Mistake::RunRefusedClaim) {
                self.step(request, stamp);
            }
            (self.agreed, unheard) = gathered?;
            self.step(request, stamp);
            self.replicas[node].join(&self.agreed);
        }
        let mut outcome = Box::new(self.outcomes[&request.id].clone());
        if is_repeat && self.makes(Mistake::RecomputeOutcome) {
            outcome.stamp = format!("{stamp:016}").into();
            let quantity = request.call.item().and_then(|item| self.items(&self.agreed).get(item).copied());
            outcome.quantity = outcome.quantity.and(quantity).or(outcome.quantity);
        }
        session.join(&self.agreed);
        let list = (!stamp.is_multiple_of(7)).then(|| self.list(&self.agreed));
        Ok(Answer::Decided { token: self.token(session), outcome, unheard, list })
    }

    fn gather(&self, node: usize, session: &State, sync: SyncLevel) -> Result<(State, Vec<Text>), ErrorCode> {
        let reach = self.within_reach(node);
        let unheard: Vec<_> =
            (0..5).filter(|&other| self.cut[other]).map(|other| self.regions[other].clone()).collect();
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
        let List { items, mut claims, round, position } = self.list(&self.agreed);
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
            Call::Release { item, shopper, .. } if claims.get(item) == Some(shopper) => {
                claims.remove(item);
                outcome.verdict = Verdict::Released;
            }
            Call::Release { .. } => outcome.verdict = Verdict::NotHeld,
            Call::Checkout { round: named, .. } if *named == round => {
                outcome.verdict = Verdict::Won;
                outcome.receipt = Some(Receipt { items, claims: std::mem::take(&mut claims) });
                let spared =
                    self.agreed.arrived.maximum().filter(|_| self.makes(Mistake::ReceiptLeavesItems));
                self.agreed.gone.union_with(&self.agreed.arrived);
                spared.into_iter().for_each(|edit| self.agreed.gone.remove(edit));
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
        List { items: self.items(state), claims, round, position: state.position as u64 }
    }

    fn items(&self, state: &State) -> BTreeMap<Text, i64> {
        let mut counted = BTreeSet::new();
        let mut totals = BTreeMap::<&Text, (i64, i64)>::new();
        for edit in state.arrived.difference(&state.gone).map(|edit| &self.edits[edit]) {
            let (set, sum) = totals.entry(edit.call.item().expect("an edit has an item")).or_default();
            match edit.call {
                _ if !counted.insert(&edit.id) && !self.makes(Mistake::ForgetEditId) => {}
                Call::Add { quantity: amount, .. } | Call::Change { by: amount, .. } => *sum += amount,
                Call::Set { quantity, .. } => *set = quantity.max(*set),
                _ if self.makes(Mistake::RemoveTakesLaterEdits) => *sum = i64::MIN / 1024,
                _ => {}
            }
        }
        let quantities = totals.into_iter().map(|(item, (set, sum))| (item.clone(), set + sum));
        quantities.filter(|(_, quantity)| *quantity > 0).collect()
    }

    fn token(&mut self, covered: State) -> Text {
        self.tokens_made += 1;
        let token = Text::from(format!("t{}", self.tokens_made));
        self.tokens.insert(token.clone(), covered);
        token
    }
}

fn deliver(state: &mut State, edit: usize, edits: &[Edit]) {
    state.arrived.grow_and_insert(edit);
    edits[edit].takes.iter().for_each(|&taken| state.gone.grow_and_insert(taken));
}
