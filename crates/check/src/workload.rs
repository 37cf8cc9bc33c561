//! Seeded traffic that the checker can judge as closely as possible.
//!
//! Each amount is a large random number, so a quantity betrays exactly which edits it sums, and an
//! edit that counts twice shows. Most decreases are small beside increases, and some hide their item.
//! Names go out of use after a while, so few edits of one item are in doubt at once. Sessions need
//! nothing from each other: they become rivals by all going for the first free item that they see,
//! and by all editing one crowded item.
//!
//! A session names its edits in one of three ways: by bare ids, by ids with numbers as the client
//! libraries do, or by numbers alone like a device that is often offline. Any of them may send an
//! old edit again, to any node.
//!
//! A [`Session`] does no I/O. Call [`Session::next`], send the request, record the attempt, hand
//! the answer to [`Session::observe`], and repeat.

use std::collections::VecDeque;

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
/// The crowded item stays in use this many times as long as a shared name, so that its edits pile up and are summed.
const CROWDED_NAME_LASTS: u64 = 8;
const EDITS_REMEMBERED: usize = 16;
/// Of a device's repeats, those that have another body under the old number.
const NUMBER_REUSED: f64 = 0.03;
/// Of the repeats that should say `only_seen`, those that do not.
const CARELESS_REPEAT: f64 = 0.1;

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
    /// Of a change being a decrease by about all that the session last saw of the item.
    pub hide: f64,
    /// Of a call being about the one item that all sessions touch at once.
    pub crowd: f64,
    /// Of a repeat being of any recent edit, which may have been bought or removed since, at a random node.
    pub late_repeat: f64,
    /// Of a session numbering its edits. Half of those that do leave the ids out.
    pub numbered: f64,
    /// Of an edit being held back for a few requests, and then sent as `only_seen` under its old token.
    pub hold_back: f64,
    /// Of a session keeping its token even when no replica in reach can cover it. Others `forget` now and then.
    pub stranded: f64,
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
            hide: 0.25,
            crowd: 0.15,
            late_repeat: 0.5,
            numbered: 0.6,
            hold_back: 0.08,
            stranded: 0.25,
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
    writer: String,
    mix: Mix,
    random: SmallRng,
    nodes: usize,
    node: usize,
    token: String,
    /// The token of the last list that was shown, which an `only_seen` edit carries.
    shown_token: String,
    known: api::List,
    naming: Naming,
    is_stranded: bool,
    edits_made: u64,
    /// Edits as they are to be sent late, or again.
    held_back: Vec<Call>,
    recent: VecDeque<Call>,
    names_made: u64,
    /// The last edit or ordered operation, as it is to be sent again.
    last_write: Option<Call>,
    last_ordered_id: String,
    /// How often the request under way has been sent, if it is `last_write`.
    tries: u32,
    in_doubt: bool,
    /// The request under way carries an older token than the session's, so its answer will not cover that.
    is_behind: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Naming {
    Ids,
    NumberedIds,
    Numbers,
}

type Maker = fn(&mut Session, u64) -> Call;

impl Session {
    /// `number` must be unique among the sessions of a run. The session starts at a random one of `nodes`.
    pub fn new(list: &str, number: u64, nodes: usize, mix: Mix, seed: u64) -> Self {
        let mut random =
            SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), seed));
        let nodes = nodes.max(1);
        let naming = match chance(&mut random, mix.numbered) {
            true => *[Naming::NumberedIds, Naming::Numbers].choose(&mut random).expect("there are two"),
            false => Naming::Ids,
        };
        Self {
            naming,
            is_stranded: chance(&mut random, mix.stranded),
            list: list.into(),
            shopper: format!("s{number}"),
            writer: format!("w{number}-{seed:x}"),
            mix,
            node: random.random_range(0..nodes),
            random,
            nodes,
            token: String::new(),
            shown_token: String::new(),
            known: api::List::default(),
            edits_made: 0,
            held_back: Vec::new(),
            recent: VecDeque::new(),
            names_made: 0,
            last_write: None,
            last_ordered_id: String::new(),
            tries: 0,
            in_doubt: false,
            is_behind: false,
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
        let call = self.choose(unix_ms);
        self.is_behind = token_of(&call) != self.token;
        Plan { call, node: self.node }
    }

    fn choose(&mut self, unix_ms: u64) -> Call {
        let retries = self.in_doubt && self.tries < MOST_TRIES && self.random.random_bool(self.mix.retry);
        // A node that gave no answer is as likely to be left as to be asked again.
        if self.random.random_bool(if retries { 0.5 } else { self.mix.roam }) {
            self.node = self.random.random_range(0..self.nodes);
        }
        if retries {
            return self.retry();
        }
        (self.tries, self.in_doubt) = (0, false);
        if self.random.random_bool(self.mix.forget) && !self.is_stranded {
            self.token.clear();
        }
        if !self.held_back.is_empty() && self.random.random_bool(0.15) {
            let late = self.held_back.swap_remove(self.random.random_range(0..self.held_back.len()));
            self.remember(&late);
            return self.write(late);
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
        match makers.choose_weighted(&mut self.random, |maker| maker.0) {
            Ok((_, make)) => make(self, unix_ms),
            Err(_) => self.read(false),
        }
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
        if self.is_behind {
            self.adopt_token(token);
            self.last_write = None;
        } else {
            self.token.clone_from(token);
        }
        if let Some(list) = list {
            self.known.clone_from(list);
            self.shown_token.clone_from(token);
        }
        self.in_doubt = false;
    }

    fn observe_error(&mut self, code: ErrorCode) {
        match code {
            ErrorCode::Unknown => self.in_doubt = self.tries > 0,
            ErrorCode::SessionLost => (self.token, self.shown_token) = Default::default(),
            _ => {}
        }
    }

    fn add(&mut self, unix_ms: u64) -> Call {
        let item = if chance(&mut self.random, self.mix.crowd) {
            self.crowded_name(unix_ms)
        } else if self.random.random_bool(0.5) {
            self.names_made += 1;
            format!("{}-{}", self.shopper, self.names_made)
        } else {
            self.shared_name(unix_ms)
        };
        let quantity = self.random.random_range(INCREASES);
        if let Err(at) = self.known.items.binary_search_by(|known| known.name.cmp(&item)) {
            self.known.items.insert(at, api::Item { name: item.clone(), quantity });
        }
        self.edit(
            unix_ms,
            Call::Add(api::AddRequest { item, quantity: Some(quantity), ..Default::default() }),
        )
    }

    fn change(&mut self, unix_ms: u64) -> Call {
        let range = if self.random.random_bool(0.4) { DECREASES } else { INCREASES };
        let (item, mut by) = (self.known_item(unix_ms), self.random.random_range(range));
        if chance(&mut self.random, self.mix.hide) {
            let known = self.known.items.iter().find(|known| known.name == item);
            let seen = known.map_or(INCREASES.start, |known| known.quantity.min(100 * INCREASES.start));
            // Two sessions that each take a little over half hide it too.
            by = -*[seen, seen, seen + by.abs(), seen / 2 + 1]
                .choose(&mut self.random)
                .expect("there are some");
        }
        self.edit(unix_ms, Call::Change(api::ChangeRequest { item, by, ..Default::default() }))
    }

    fn set(&mut self, unix_ms: u64) -> Call {
        let (item, quantity) = (self.known_item(unix_ms), self.random.random_range(INCREASES));
        self.edit(unix_ms, Call::Set(api::SetRequest { item, quantity, ..Default::default() }))
    }

    fn remove(&mut self, unix_ms: u64) -> Call {
        let item = self.known_item(unix_ms);
        self.known.items.retain(|known| known.name != item);
        self.edit(unix_ms, Call::Remove(api::RemoveRequest { item, ..Default::default() }))
    }

    /// Names an edit, and sends it or holds it back.
    fn edit(&mut self, unix_ms: u64, mut call: Call) -> Call {
        let (list, id, token) = self.heading(unix_ms);
        let fields = EditFields::of(&mut call);
        (*fields.list, *fields.token) = (list, token);
        if self.naming != Naming::Numbers {
            *fields.id = id;
        }
        if self.naming != Naming::Ids {
            self.edits_made += 1;
            (*fields.writer, *fields.number) = (self.writer.clone(), self.edits_made);
        }
        let mut late = call.clone();
        let takes_away =
            matches!(call, Call::Set(_) | Call::Remove(_) | Call::Change(api::ChangeRequest { by: ..0, .. }));
        if takes_away && !self.random.random_bool(CARELESS_REPEAT) {
            let fields = EditFields::of(&mut late);
            (*fields.only_seen, *fields.token) = (true, self.shown_token.clone());
        }
        if chance(&mut self.random, self.mix.hold_back) {
            self.held_back.push(late);
            return self.read(false);
        }
        self.remember(&late);
        self.write(late);
        call
    }

    fn remember(&mut self, edit: &Call) {
        if self.recent.len() == EDITS_REMEMBERED {
            self.recent.pop_front();
        }
        self.recent.push_back(edit.clone());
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
        if self.recent.is_empty() || !chance(&mut self.random, self.mix.late_repeat) {
            return self.retry();
        }
        self.node = self.random.random_range(0..self.nodes);
        let mut edit = self.recent[self.random.random_range(0..self.recent.len())].clone();
        if let (Call::Add(add), Naming::Numbers) = (&mut edit, self.naming)
            && self.random.random_bool(NUMBER_REUSED)
        {
            add.quantity = Some(self.random.random_range(INCREASES));
        }
        self.write(edit)
    }

    fn retry(&mut self) -> Call {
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
        if chance(&mut self.random, self.mix.crowd) {
            return self.crowded_name(unix_ms);
        }
        match self.known.items.choose(&mut self.random) {
            Some(item) if self.random.random_bool(0.85) => item.name.clone(),
            _ => self.shared_name(unix_ms),
        }
    }

    fn crowded_name(&self, unix_ms: u64) -> String {
        format!("crowded-{}", unix_ms / (CROWDED_NAME_LASTS * self.mix.shared_name_ms).max(1) % 1_000_000)
    }

    fn shared_name(&mut self, unix_ms: u64) -> String {
        let period = unix_ms / self.mix.shared_name_ms.max(1) % 1_000_000;
        format!("all-{period}-{}", self.random.random_range(0..SHARED_NAMES_AT_A_TIME))
    }
}

/// Draws nothing for what never happens, so that turning one variation off leaves a seed's other choices alone.
fn chance(random: &mut SmallRng, chance: f64) -> bool {
    chance > 0.0 && random.random_bool(chance)
}

/// What the four kinds of edit have in common.
struct EditFields<'a> {
    list: &'a mut String,
    id: &'a mut String,
    token: &'a mut String,
    writer: &'a mut String,
    number: &'a mut u64,
    only_seen: &'a mut bool,
}

impl<'a> EditFields<'a> {
    fn of(edit: &'a mut Call) -> Self {
        match edit {
            Call::Add(api::AddRequest { list, id, token, writer, number, only_seen, .. })
            | Call::Change(api::ChangeRequest { list, id, token, writer, number, only_seen, .. })
            | Call::Set(api::SetRequest { list, id, token, writer, number, only_seen, .. })
            | Call::Remove(api::RemoveRequest { list, id, token, writer, number, only_seen, .. }) => {
                Self { list, id, token, writer, number, only_seen }
            }
            _ => unreachable!("it is an edit"),
        }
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
