//! Runs the workload against the reference store, with delays, losses, cuts and lost disks.

mod edits;
mod store;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
pub use store::Mistake;
use store::Store;
use trellis_api::request::Call as ApiCall;
use trellis_api::response::Answer as ApiAnswer;
use trellis_api::{self as api, ErrorCode};
use trellis_check::history::{Answer, Attempt, Call, Code, Fault, History, List, Route};
use trellis_check::workload::{Mix, Session};

#[derive(Clone, Copy)]
pub struct Run {
    pub seed: u64,
    pub lists: u64,
    pub sessions: u64,
    /// On each list.
    pub attempts: usize,
    pub mistake: Option<Mistake>,
    pub loses_disks: bool,
    /// Makes amounts small and alike, so that edits cannot be told apart and quantities sink below zero.
    pub small_amounts: bool,
    /// The most that the sessions' clocks differ.
    pub clock_spread_us: u64,
}

impl Run {
    pub fn small(seed: u64) -> Self {
        Self {
            seed,
            lists: 2,
            sessions: 4,
            attempts: 150,
            mistake: None,
            loses_disks: false,
            small_amounts: false,
            clock_spread_us: 0,
        }
    }

    pub fn history(self) -> History {
        let mut history = History::default();
        history.setup.clock_uncertainty_us = self.clock_spread_us;
        (0..self.lists).for_each(|list| ListRun::new(self, list, &mut history).run());
        history
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Send {
        session: usize,
    },
    /// `heard` is false if the client has given up, or will.
    Serve {
        session: usize,
        attempt: usize,
        node: usize,
        heard: bool,
    },
    Return {
        session: usize,
        attempt: usize,
    },
}

struct ListRun<'a> {
    run: Run,
    number: u64,
    name: String,
    random: SmallRng,
    store: Store,
    sessions: Vec<Session>,
    events: BinaryHeap<Reverse<(u64, Event)>>,
    now_us: u64,
    cut_since_us: u64,
    history: &'a mut History,
    first_attempt: usize,
}

impl<'a> ListRun<'a> {
    fn new(run: Run, number: u64, history: &'a mut History) -> Self {
        let name = format!("list-{}-{number}", run.seed);
        let mix = Mix { shared_name_ms: 100, keep: 3, expecting: 0.3, ..Mix::default() };
        let session = |seat| Session::new(&name, number * run.sessions + seat, 5, mix.clone(), run.seed);
        Self {
            run,
            number,
            random: SmallRng::seed_from_u64(run.seed << 20 | number),
            store: Store::new(number, run.mistake, run.seed / 2 % 3),
            sessions: (0..run.sessions).map(session).collect(),
            events: (0..run.sessions as usize)
                .map(|session| Reverse((1000, Event::Send { session })))
                .collect(),
            name,
            now_us: 0,
            cut_since_us: 0,
            first_attempt: history.attempts.len(),
            history,
        }
    }

    fn run(mut self) {
        while let Some(Reverse((at_us, event))) = self.events.pop() {
            self.now_us = at_us.max(self.now_us + 1);
            self.disturb();
            match event {
                Event::Send { session } if self.sent() < self.run.attempts => self.send(session),
                Event::Send { .. } => {}
                Event::Serve { session, attempt, node, heard } => {
                    let served = self.serve(node, attempt);
                    if heard {
                        self.history.attempts[attempt] = served;
                        self.after(5_000, Event::Return { session, attempt });
                    }
                }
                Event::Return { session, attempt } => {
                    self.history.attempts[attempt].answered_us = self.clock(session);
                    self.sessions[session].observe(for_session(&self.history.attempts[attempt]).as_ref());
                    self.after(3_000, Event::Send { session });
                }
            }
        }
        self.end_cut();
        self.store.heal();
        self.now_us += 2 * self.run.clock_spread_us + 1;
        for node in 0..5 {
            let read = ApiCall::Read(api::ReadRequest { list: self.name.clone(), ..Default::default() });
            self.history.push(Attempt::sent(self.route(0, node), self.now_us, &read).into_final());
            let attempt = self.history.attempts.len() - 1;
            self.history.attempts[attempt] = self.serve(node, attempt);
        }
    }

    fn disturb(&mut self) {
        if self.random.random_bool(0.3) {
            self.store.gossip(&mut self.random);
        }
        if self.random.random_bool(0.01) {
            self.end_cut();
            for _ in 0..self.random.random_range(0..3) {
                self.store.cut[self.random.random_range(0..5)] = true;
            }
        }
        if self.run.loses_disks && self.random.random_bool(0.004) {
            let node = self.random.random_range(0..5);
            self.store.wipe(node);
            self.history.push(Fault::DiskLost {
                node: self.route(0, node).node,
                since_us: 0,
                at_us: self.now_us,
            });
        }
    }

    fn end_cut(&mut self) {
        let store = &self.store;
        let sides = [true, false].map(|cut| {
            (0..5).filter(|&node| store.cut[node] == cut).map(|node| store.regions[node].clone()).collect()
        });
        if store.cut.contains(&true) {
            self.history.push(Fault::Cut { sides, since_us: self.cut_since_us, until_us: self.now_us });
        }
        (self.store.cut, self.cut_since_us) = ([false; 5], self.now_us);
    }

    fn send(&mut self, session: usize) {
        if self.sent().is_multiple_of(1000) {
            self.free_tokens();
        }
        if self.random.random_bool(0.03) {
            let other = self.sessions[self.random.random_range(0..self.sessions.len())].token().to_owned();
            self.sessions[session].adopt_token(&other);
        }
        let plan = self.sessions[session].next(self.now_us / 1000);
        let mut request = Attempt::sent(self.route(session, plan.node), self.clock(session), &plan.call);
        if self.run.small_amounts {
            shrink(&mut request.call);
        }
        request.route.passed_on = self.random.random_bool(0.05);
        let (attempt, node) = (self.history.attempts.len(), plan.node);
        if self.random.random_bool(0.9) {
            self.after(5_000, Event::Serve { session, attempt, node, heard: true });
        } else {
            if self.random.random_bool(0.7) {
                self.after(40_000, Event::Serve { session, attempt, node, heard: false });
            }
            if self.random.random_bool(0.5) {
                request.answer = Answer::Error(Code(ErrorCode::Unknown));
            }
            self.after(20_000, Event::Return { session, attempt });
        }
        self.history.push(request);
    }

    /// The attempt as it is recorded if the answer gets through.
    fn serve(&mut self, node: usize, attempt: usize) -> Attempt {
        let other = self.random.random_range(0..5);
        let passes_on =
            self.history.attempts[attempt].route.passed_on && self.store.cut[other] == self.store.cut[node];
        let node = if passes_on { other } else { node };
        let stamp = self.now_us * 1_000_000 + self.run.seed % 1000 * 1000 + self.number;
        let mut served = self.history.attempts[attempt].clone();
        if served.call.is_edit() && served.id.is_empty() && served.numbered.is_none() {
            (served.id, served.id_was_made) = (format!("made-{attempt}").into(), true);
        }
        served.answer = self.store.serve(node, &served, stamp, &mut self.random);
        if served.answer == Answer::Error(Code(ErrorCode::StaleToken)) {
            served.fresh_token = self.store.refresh(node, &served);
        }
        served
    }

    fn free_tokens(&mut self) {
        let recent = self.history.attempts[self.first_attempt..].iter().rev().take(10_000);
        let sent_or_given = recent
            .flat_map(|it| [it.token.as_str(), &it.fresh_token, it.answer.token().map_or("", |token| token)]);
        let tokens = sent_or_given.chain(self.sessions.iter().map(Session::token));
        self.store.keep_tokens(&tokens.flat_map(|joined| joined.split(',')).collect::<BTreeSet<_>>());
    }

    fn after(&mut self, up_to_us: u64, event: Event) {
        self.events.push(Reverse((self.now_us + self.random.random_range(1..up_to_us), event)));
    }

    fn sent(&self) -> usize {
        self.history.attempts.len() - self.first_attempt
    }

    fn clock(&self, session: usize) -> u64 {
        self.now_us + session as u64 % 2 * self.run.clock_spread_us
    }

    fn route(&self, session: usize, node: usize) -> Route {
        let (region, session) = (&self.store.regions[node], self.number * self.run.sessions + session as u64);
        Route { session, node: region.clone(), region: region.clone(), ..Route::default() }
    }
}

fn shrink(call: &mut Call) {
    match call {
        Call::Add { quantity: amount, .. }
        | Call::Set { quantity: amount, .. }
        | Call::Change { by: amount, .. } => {
            *amount = *amount % 3 + amount.signum();
        }
        Call::Batch(parts) => parts.iter_mut().for_each(shrink),
        _ => {}
    }
}

/// As much of an answer as a session goes by.
fn for_session(Attempt { id, answer, fresh_token, .. }: &Attempt) -> Option<ApiAnswer> {
    let list = |list: &List| api::List {
        items: list
            .items
            .iter()
            .map(|(name, &quantity)| api::Item { name: name.to_string(), quantity })
            .collect(),
        claims: list
            .claims
            .iter()
            .map(|(item, by)| api::Claim { item: item.to_string(), shopper: by.to_string() })
            .collect(),
        round: list.round,
        position: list.position,
        ..Default::default()
    };
    if let Answer::Error(Code(code)) = answer {
        return Some(ApiAnswer::Error(api::Error {
            token: fresh_token.to_string(),
            ..api::Error::new(*code, "")
        }));
    }
    let (id, token, list) = (id.to_string(), answer.token()?.to_string(), answer.list().map(list));
    Some(match answer {
        Answer::Edited { .. } => ApiAnswer::Edited(api::Edited { id, token, copies: None }),
        Answer::Decided { .. } => ApiAnswer::Decided(api::Decided { token, list, ..Default::default() }),
        _ => ApiAnswer::Shown(api::Shown { token, list, ..Default::default() }),
    })
}
