//! Seeded traffic that the checker can judge as closely as possible.
//!
//! Each amount is a large random number, so a quantity betrays exactly which edits it sums, and an
//! edit that counts twice shows. Decreases are small beside increases, so they never hide an item.
//! Names go out of use after a while, so few edits of one item are in doubt at once. Sessions need
//! nothing from each other: they become rivals by all going for the first free item that they see.
//!
//! A [`Session`] does no I/O. Call [`Session::next`], send the request, record the attempt, hand
//! the answer to [`Session::observe`], and repeat.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{self as api, ErrorCode};

const INCREASES: std::ops::Range<i64> = 1 << 20..1 << 24;
const DECREASES: std::ops::Range<i64> = -4096..0;
const SHARED_NAMES_AT_A_TIME: u32 = 3;
/// How often a request of unknown fate is sent before the session gives up on it.
const MOST_TRIES: u32 = 6;

/// What sessions do: weights for the operations, then the chances of their variations.
#[derive(Clone, Debug)]
pub struct Mix {
    pub add: u32,
    pub change: u32,
    pub set: u32,
    pub remove: u32,
    pub claim: u32,
    pub release: u32,
    pub checkout: u32,
    pub read: u32,
    pub ordered_read: u32,
    /// Asking for the outcome of the session's last ordered operation.
    pub get_outcome: u32,
    /// Sending the last edit or ordered operation again, although it was answered.
    pub repeat: u32,
    /// Of moving to a random node before a request.
    pub roam: f64,
    /// Of sending a request again when its fate is unknown.
    pub retry: f64,
    /// Of dropping the token, as a new session would.
    pub forget: f64,
    /// How long the names that sessions add side by side stay in use.
    pub shared_name_ms: u64,
}

impl Default for Mix {
    fn default() -> Self {
        Self {
            add: 20,
            change: 8,
            set: 3,
            remove: 7,
            claim: 16,
            release: 6,
            checkout: 3,
            read: 26,
            ordered_read: 3,
            get_outcome: 3,
            repeat: 5,
            roam: 0.15,
            retry: 0.9,
            forget: 0.02,
            shared_name_ms: 1000,
        }
    }
}

/// A request, and the index of the node to send it to.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    pub node: usize,
    pub call: Call,
}

/// One shopper on one list, with one request under way at a time.
#[derive(Clone, Debug)]
pub struct Session {
    list: String,
    shopper: String,
    mix: Mix,
    random: SmallRng,
    nodes: usize,
    node: usize,
    token: String,
    known: api::List,
    names_made: u64,
    /// The last edit or ordered operation.
    last_write: Option<Call>,
    last_ordered_id: String,
    /// How often the request under way has been sent, if it is `last_write`.
    tries: u32,
    in_doubt: bool,
}

type Maker = fn(&mut Session, u64) -> Call;

impl Session {
    /// `number` must be unique among the sessions of a run. The session starts at a random one of `nodes`.
    pub fn new(list: &str, number: u64, nodes: usize, mix: Mix, seed: u64) -> Self {
        let mut random =
            SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), seed));
        let nodes = nodes.max(1);
        Self {
            list: list.into(),
            shopper: format!("s{number}"),
            mix,
            node: random.random_range(0..nodes),
            random,
            nodes,
            token: String::new(),
            known: api::List::default(),
            names_made: 0,
            last_write: None,
            last_ordered_id: String::new(),
            tries: 0,
            in_doubt: false,
        }
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    /// Takes on another session's past as well, as when two devices share a login.
    pub fn adopt_token(&mut self, token: &str) {
        if !self.token.is_empty() && !token.is_empty() {
            self.token.push(',');
        }
        self.token.push_str(token);
    }

    /// The next request. `unix_ms` goes into ids, so it must be near the nodes' clocks.
    pub fn next(&mut self, unix_ms: u64) -> Plan {
        let retries = self.in_doubt && self.tries < MOST_TRIES && self.random.random_bool(self.mix.retry);
        // A node that gave no answer is as likely to be left as to be asked again.
        if self.random.random_bool(if retries { 0.5 } else { self.mix.roam }) {
            self.node = self.random.random_range(0..self.nodes);
        }
        if retries {
            return Plan { call: self.repeat(unix_ms), node: self.node };
        }
        (self.tries, self.in_doubt) = (0, false);
        if self.random.random_bool(self.mix.forget) {
            self.token.clear();
        }
        let mix = &self.mix;
        let makers: [(u32, Maker); 11] = [
            (mix.add, Self::add),
            (mix.change, Self::change),
            (mix.set, Self::set),
            (mix.remove, Self::remove),
            (mix.claim, Self::claim),
            (mix.release, Self::release),
            (mix.checkout, Self::checkout),
            (mix.read, |session, _| session.read(false)),
            (mix.ordered_read, |session, _| session.read(true)),
            (mix.get_outcome, Self::get_outcome),
            (mix.repeat, Self::repeat),
        ];
        let call = match makers.choose_weighted(&mut self.random, |maker| maker.0) {
            Ok((_, make)) => make(self, unix_ms),
            Err(_) => self.read(false),
        };
        Plan { call, node: self.node }
    }

    /// Takes the answer to the last request, or `None` if there was none.
    pub fn observe(&mut self, answer: Option<&Answer>) {
        let (token, list) = match answer {
            Some(Answer::Edited(edited)) => (&edited.token, None),
            Some(Answer::Decided(decided)) => (&decided.token, decided.list.as_ref()),
            Some(Answer::Shown(shown)) => (&shown.token, shown.list.as_ref()),
            Some(Answer::Recorded(recorded)) => (&recorded.token, None),
            Some(Answer::Error(error)) => return self.observe_error(error.code()),
            _ => return self.observe_error(ErrorCode::Unknown),
        };
        // A repeated request carries its old token, so the answer does not cover the latest one.
        if self.tries > 0 && self.last_write.as_ref().is_some_and(|call| token_of(call) != self.token) {
            self.adopt_token(token);
            self.last_write = None;
        } else {
            self.token.clone_from(token);
        }
        if let Some(list) = list {
            self.known.clone_from(list);
        }
        self.in_doubt = false;
    }

    fn observe_error(&mut self, code: ErrorCode) {
        match code {
            ErrorCode::Unknown => self.in_doubt = self.tries > 0,
            ErrorCode::SessionLost => self.token.clear(),
            _ => {}
        }
    }

    fn add(&mut self, unix_ms: u64) -> Call {
        let item = if self.random.random_bool(0.5) {
            self.names_made += 1;
            format!("{}-{}", self.shopper, self.names_made)
        } else {
            self.shared_name(unix_ms)
        };
        let quantity = self.random.random_range(INCREASES);
        if let Err(at) = self.known.items.binary_search_by(|known| known.name.cmp(&item)) {
            self.known.items.insert(at, api::Item { name: item.clone(), quantity });
        }
        let (list, id, token) = self.heading(unix_ms);
        self.write(Call::Add(api::AddRequest {
            list,
            id,
            token,
            item,
            quantity: Some(quantity),
            ..Default::default()
        }))
    }

    fn change(&mut self, unix_ms: u64) -> Call {
        let range = if self.random.random_bool(0.4) { DECREASES } else { INCREASES };
        let (item, by) = (self.known_item(unix_ms), self.random.random_range(range));
        let (list, id, token) = self.heading(unix_ms);
        self.write(Call::Change(api::ChangeRequest { list, id, token, item, by, ..Default::default() }))
    }

    fn set(&mut self, unix_ms: u64) -> Call {
        let (item, quantity) = (self.known_item(unix_ms), self.random.random_range(INCREASES));
        let (list, id, token) = self.heading(unix_ms);
        self.write(Call::Set(api::SetRequest { list, id, token, item, quantity, ..Default::default() }))
    }

    fn remove(&mut self, unix_ms: u64) -> Call {
        let item = self.known_item(unix_ms);
        self.known.items.retain(|known| known.name != item);
        let (list, id, token) = self.heading(unix_ms);
        self.write(Call::Remove(api::RemoveRequest { list, id, token, item, ..Default::default() }))
    }

    fn claim(&mut self, unix_ms: u64) -> Call {
        let is_free = |item: &&api::Item| self.known.claims.iter().all(|claim| claim.item != item.name);
        let item = match self.known.items.iter().find(is_free) {
            Some(first_free) if self.random.random_bool(0.6) => first_free.name.clone(),
            _ => self.known_item(unix_ms),
        };
        let ((list, id, token), (shopper, sync, brief)) = (self.heading(unix_ms), self.manner());
        self.last_ordered_id.clone_from(&id);
        self.write(Call::Claim(api::ClaimRequest { list, id, token, item, shopper, sync, brief }))
    }

    fn release(&mut self, unix_ms: u64) -> Call {
        let item = match self.known.claims.iter().find(|claim| claim.shopper == self.shopper) {
            Some(held) if self.random.random_bool(0.9) => held.item.clone(),
            _ => self.known_item(unix_ms),
        };
        let ((list, id, token), (shopper, sync, brief)) = (self.heading(unix_ms), self.manner());
        self.last_ordered_id.clone_from(&id);
        self.write(Call::Release(api::ReleaseRequest { list, id, token, item, shopper, sync, brief }))
    }

    fn checkout(&mut self, unix_ms: u64) -> Call {
        let ((list, id, token), (shopper, sync, brief)) = (self.heading(unix_ms), self.manner());
        self.last_ordered_id.clone_from(&id);
        let round = self.known.round;
        self.write(Call::Checkout(api::CheckoutRequest { list, id, token, round, shopper, sync, brief }))
    }

    fn read(&self, ordered: bool) -> Call {
        Call::Read(api::ReadRequest { list: self.list.clone(), token: self.token.clone(), ordered })
    }

    fn get_outcome(&mut self, _: u64) -> Call {
        if self.last_ordered_id.is_empty() {
            return self.read(false);
        }
        let (list, id, token) = (self.list.clone(), self.last_ordered_id.clone(), self.token.clone());
        Call::Outcome(api::OutcomeRequest { list, id, token })
    }

    fn repeat(&mut self, _: u64) -> Call {
        match self.last_write.take() {
            Some(call) => self.write(call),
            None => self.read(false),
        }
    }

    fn write(&mut self, call: Call) -> Call {
        self.tries += 1;
        self.last_write = Some(call.clone());
        call
    }

    /// The list, a new id and the token.
    fn heading(&mut self, unix_ms: u64) -> (String, String, String) {
        let id = uuid::Builder::from_unix_timestamp_millis(unix_ms, &self.random.random()).into_uuid();
        (self.list.clone(), id.to_string(), self.token.clone())
    }

    /// The shopper, `sync` and `brief` of an ordered operation.
    fn manner(&mut self) -> (String, i32, bool) {
        let sync = match self.random.random_range(0..10) {
            0 => api::Sync::All,
            1 | 2 => api::Sync::Session,
            _ => api::Sync::Reachable,
        };
        (self.shopper.clone(), sync.into(), self.random.random_bool(0.1))
    }

    fn known_item(&mut self, unix_ms: u64) -> String {
        match self.known.items.choose(&mut self.random) {
            Some(item) if self.random.random_bool(0.85) => item.name.clone(),
            _ => self.shared_name(unix_ms),
        }
    }

    fn shared_name(&mut self, unix_ms: u64) -> String {
        let period = unix_ms / self.mix.shared_name_ms.max(1) % 1_000_000;
        format!("all-{period}-{}", self.random.random_range(0..SHARED_NAMES_AT_A_TIME))
    }
}

fn token_of(call: &Call) -> &str {
    match call {
        Call::Add(request) => &request.token,
        Call::Change(request) => &request.token,
        Call::Set(request) => &request.token,
        Call::Remove(request) => &request.token,
        Call::Claim(request) => &request.token,
        Call::Release(request) => &request.token,
        Call::Checkout(request) => &request.token,
        Call::Read(request) => &request.token,
        Call::Outcome(request) => &request.token,
        _ => unreachable!("the workload is all lists"),
    }
}
