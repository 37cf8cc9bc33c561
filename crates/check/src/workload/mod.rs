//! Seeded traffic that the checker can judge as closely as possible.
//!
//! Each amount is a large random number, so a quantity betrays exactly which edits it sums, and an
//! edit that counts twice shows. Most decreases are small beside increases, and some hide their item.
//! Names go out of use after a while, so few edits of one item are in doubt at once. Sessions need
//! nothing from each other: they become rivals by all going for the first free item that they see,
//! and by all editing one crowded item.
//!
//! A session sends its edits in one of five manners: without ids, with bare ids, as a client library does, as an
//! outbox does, or with numbers. Any of them may send an old edit again, to any node.
//!
//! A [`Session`] does no I/O. Call [`Session::next`], send the request, record the attempt, hand
//! the answer to [`Session::observe`], and repeat.

mod odd;
mod sender;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sender::{Manner, Sender};
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{self as api, BatchEdit, BatchRequest, ErrorCode};

use crate::batch;

const INCREASES: std::ops::Range<i64> = 1 << 20..1 << 24;
const DECREASES: std::ops::Range<i64> = -4096..0;
const SHARED_NAMES_AT_A_TIME: u32 = 3;
/// How often a request of unknown fate is sent before the session gives up on it.
const MOST_TRIES: u32 = 6;
/// The crowded item stays in use this many times as long as a shared name, so that its edits pile up and are summed.
const CROWDED_NAME_LASTS: u64 = 8;
const FIELDS: [&str; 2] = ["note", "title"];
const MAX_PARTS: usize = 4;
/// Of a device's repeats, those that have another body under the old number.
const NUMBER_REUSED: f64 = 0.03;
/// Of the repeats without a library, those that leave out `only_seen`, and those that have the latest token.
const CARELESS_REPEAT: f64 = 0.1;

/// What sessions do: weights for the operations, then the chances of their variations.
#[derive(Clone, Debug)]
pub struct Mix {
    pub add: u32,
    pub change: u32,
    pub set: u32,
    pub remove: u32,
    pub put: u32,
    pub unset: u32,
    /// A few of those six under one id.
    pub batch: u32,
    pub claim: u32,
    pub release: u32,
    pub checkout: u32,
    /// Off, since it needs format 6.
    pub keep: u32,
    /// Off, since it leaves the other operations less to be checked by.
    pub erase: u32,
    pub read: u32,
    pub ordered_read: u32,
    /// Asking for the outcome of the session's last ordered operation.
    pub get_outcome: u32,
    /// Asking for the receipt of any round up to the present one.
    pub get_receipt: u32,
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
    /// Of a session giving a `writer`: half of them with ids, and half with numbers.
    pub numbered: f64,
    /// Of an edit being held back for a few requests, and then sent as `only_seen` under its old token.
    pub hold_back: f64,
    /// Of a session keeping its token even when no replica in reach can cover it. Others `forget` now and then.
    pub stranded: f64,
    /// Of a claim naming several items.
    pub several: f64,
    /// Of a claim expiring within three seconds. Off, since the final reads must then wait for the last one to end.
    pub expiring: f64,
    /// Of a checkout expecting the items that its session last saw. Off, since it needs format 6.
    pub expecting: f64,
    /// Of each way in which an edit is [odd](odd). Off, since libraries send none of them.
    pub odd: f64,
}

impl Default for Mix {
    fn default() -> Self {
        Self {
            add: 20,
            change: 8,
            set: 3,
            remove: 7,
            put: 4,
            unset: 1,
            batch: 3,
            claim: 16,
            release: 6,
            checkout: 3,
            keep: 0,
            erase: 0,
            read: 26,
            ordered_read: 3,
            get_outcome: 3,
            get_receipt: 2,
            repeat: 5,
            roam: 0.15,
            retry: 0.9,
            forget: 0.02,
            shared_name_ms: 1000,
            hide: 0.25,
            crowd: 0.15,
            late_repeat: 0.5,
            numbered: 0.3,
            hold_back: 0.08,
            stranded: 0.25,
            several: 0.2,
            expiring: 0.0,
            expecting: 0.0,
            odd: 0.0,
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
    /// The token of the last list that was shown, which an outbox's edits carry.
    shown_token: String,
    known: api::List,
    sender: Sender,
    is_stranded: bool,
    /// Edits as they are to be sent late.
    held_back: Vec<BatchRequest>,
    names_made: u64,
    /// The last ordered operation, unless an edit has come since.
    last_ordered: Option<Call>,
    last_ordered_id: String,
    /// How often the request under way has been sent, if it is `last_ordered`.
    tries: u32,
    in_doubt: bool,
    is_editing: bool,
    /// The answer to the request under way will not cover the session's token.
    is_behind: bool,
}

type Maker = fn(&mut Session, u64) -> Call;
type PartMaker = fn(&mut Session, u64) -> BatchEdit;

impl Session {
    /// `number` must be unique among the sessions of a run. The session starts at a random one of `nodes`.
    pub fn new(list: &str, number: u64, nodes: usize, mix: Mix, seed: u64) -> Self {
        let mut random =
            SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), seed));
        let nodes = nodes.max(1);
        let manners = match chance(&mut random, mix.numbered) {
            true => &[Manner::Outbox, Manner::Numbers][..],
            false => &[Manner::Plain, Manner::OwnIds, Manner::Library, Manner::Library],
        };
        Self {
            sender: Sender::new(
                *manners.choose(&mut random).expect("there are some"),
                format!("w{number}-{seed:x}"),
            ),
            is_stranded: chance(&mut random, mix.stranded),
            list: list.into(),
            shopper: format!("s{number}"),
            mix,
            node: random.random_range(0..nodes),
            random,
            nodes,
            token: String::new(),
            shown_token: String::new(),
            known: api::List::default(),
            held_back: Vec::new(),
            names_made: 0,
            last_ordered: None,
            last_ordered_id: String::new(),
            tries: 0,
            in_doubt: false,
            is_editing: false,
            is_behind: false,
        }
    }

    pub fn list(&self) -> &str {
        &self.list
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
        let edit = batch::of_call(&call);
        self.is_editing = edit.is_some();
        self.is_behind = match edit {
            Some(edit) => edit.token != self.token || !edit.answered.is_empty(),
            None => token_of(&call) != self.token,
        };
        Plan { call, node: self.node }
    }

    fn choose(&mut self, unix_ms: u64) -> Call {
        let retries = self.in_doubt && self.tries < MOST_TRIES && self.random.random_bool(self.mix.retry);
        if self.in_doubt && !retries {
            self.sender.give_up();
        }
        if !retries && let Some(edit) = self.sender.next() {
            if !edit.answered.is_empty() && chance(&mut self.random, self.mix.odd) {
                edit.token.clone_from(&self.token);
            }
            return batch::into_call(edit.clone());
        }
        // A node that gave no answer is as likely to be left as to be asked again.
        if self.random.random_bool(if retries { 0.5 } else { self.mix.roam }) {
            self.node = self.random.random_range(0..self.nodes);
        }
        if retries {
            return if self.is_editing { self.repeat_edit() } else { self.retry() };
        }
        (self.tries, self.in_doubt) = (0, false);
        if self.random.random_bool(self.mix.forget) && !self.is_stranded {
            self.forget();
        }
        if !self.held_back.is_empty() && self.random.random_bool(0.15) {
            self.sender
                .send_again(self.held_back.swap_remove(self.random.random_range(0..self.held_back.len())));
            return self.next_edit();
        }
        let mix = &self.mix;
        let makers: [(u32, Maker); 12] = [
            (self.part_makers().iter().map(|maker| maker.0).sum(), |session, unix_ms| {
                session.edit(unix_ms, 1)
            }),
            (mix.batch, Self::batch),
            (mix.claim, Self::claim),
            (mix.release, Self::release),
            (mix.checkout, Self::checkout),
            (mix.read, |session, _| session.read(false)),
            (mix.ordered_read, |session, _| session.read(true)),
            (mix.get_outcome, Self::get_outcome),
            (mix.get_receipt, Self::get_receipt),
            (mix.repeat, Self::repeat),
            (mix.erase, Self::erase),
            (mix.keep, Self::keep),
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
            Some(Answer::Error(error)) => return self.observe_error(error),
            _ => return self.observe_error(&api::Error::new(ErrorCode::Unknown, "")),
        };
        if self.is_behind {
            self.adopt_token(token);
        } else {
            self.token.clone_from(token);
        }
        match answer {
            Some(Answer::Edited(edited)) => {
                self.sender.on_answer(edited).into_iter().for_each(|new| self.token = new)
            }
            Some(Answer::Decided(_)) if self.tries == 1 && !self.is_behind => self.sender.forget_answers(),
            _ => {}
        }
        if let Some(list) = list {
            self.known.clone_from(list);
            self.shown_token.clone_from(token);
            self.sender.on_list_shown();
        }
        self.in_doubt = false;
    }

    fn observe_error(&mut self, error: &api::Error) {
        match error.code() {
            ErrorCode::Unknown => {
                self.in_doubt = self.is_editing || self.tries > 0;
                return self.sender.on_doubt(&error.id);
            }
            ErrorCode::SessionLost => self.forget(),
            ErrorCode::SessionUnreachable if !self.in_doubt && !self.is_editing => {
                self.tries = 0;
                return self.sender.resend(&self.token);
            }
            _ => {}
        }
        self.in_doubt &= !self.is_editing;
        self.sender.on_refusal(error, &mut self.random).into_iter().for_each(|new| self.token = new);
    }

    fn forget(&mut self) {
        (self.token, self.shown_token) = Default::default();
        self.sender.forget_answers();
    }

    fn part_makers(&self) -> [(u32, PartMaker); 6] {
        let Mix { add, change, set, remove, put, unset, .. } = self.mix;
        [
            (add, Self::add),
            (change, Self::change),
            (set, Self::set),
            (remove, Self::remove),
            (put, Self::put),
            (unset, Self::unset),
        ]
    }

    fn add(&mut self, unix_ms: u64) -> BatchEdit {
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
        batch::add(item, quantity)
    }

    fn change(&mut self, unix_ms: u64) -> BatchEdit {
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
        batch::change(item, by)
    }

    fn set(&mut self, unix_ms: u64) -> BatchEdit {
        batch::set(self.known_item(unix_ms), self.random.random_range(INCREASES))
    }

    fn remove(&mut self, unix_ms: u64) -> BatchEdit {
        let item = self.known_item(unix_ms);
        self.known.items.retain(|known| known.name != item);
        batch::remove(item)
    }

    /// Each text is new, so it betrays its put.
    fn put(&mut self, unix_ms: u64) -> BatchEdit {
        self.names_made += 1;
        let (item, field) = self.field(unix_ms);
        batch::put(item, field, format!("{}-{}", self.shopper, self.names_made))
    }

    fn unset(&mut self, unix_ms: u64) -> BatchEdit {
        let (item, field) = self.field(unix_ms);
        batch::unset(item, field)
    }

    fn field(&mut self, unix_ms: u64) -> (Option<String>, String) {
        match self.known.item_fields.choose(&mut self.random) {
            Some(known) if self.random.random_bool(0.3) => (Some(known.item.clone()), known.name.clone()),
            _ => (
                self.random.random_bool(0.7).then(|| self.known_item(unix_ms)),
                FIELDS[self.random.random_range(0..FIELDS.len())].into(),
            ),
        }
    }

    fn batch(&mut self, unix_ms: u64) -> Call {
        let parts = self.random.random_range(2..=MAX_PARTS);
        self.edit(unix_ms, parts)
    }

    /// Makes an edit of so many parts, and sends it or holds it back.
    fn edit(&mut self, unix_ms: u64, parts: usize) -> Call {
        let mut edits: Vec<BatchEdit> = Vec::new();
        for _ in 0..parts {
            let Ok(&(_, make)) = self.part_makers().choose_weighted(&mut self.random, |maker| maker.0) else {
                return self.read(false);
            };
            let part = make(self, unix_ms);
            let same_item =
                edits.last().and_then(|last| last.item.clone()).filter(|_| self.random.random_bool(0.4));
            edits.push(BatchEdit { item: same_item.or(part.item), ..part });
        }
        let (list, id, latest) = self.heading(unix_ms);
        let token = if self.sender.manner == Manner::Outbox { self.shown_token.clone() } else { latest };
        let mut outgoing = self.sender.prepare(BatchRequest { list, id, token, edits, ..Default::default() });
        self.make_odd(&mut outgoing.edit);
        if chance(&mut self.random, self.mix.hold_back) {
            self.held_back.push(self.sender.hold_back(&outgoing.edit));
        } else {
            self.sender.send(outgoing);
        }
        self.last_ordered = None;
        self.next_edit()
    }

    fn next_edit(&mut self) -> Call {
        self.sender.next().cloned().map_or_else(|| self.read(false), batch::into_call)
    }

    /// The same for an edit that has been sent before. A caller without a library may not keep it as it was.
    fn repeat_edit(&mut self) -> Call {
        let has_library = matches!(self.sender.manner, Manner::Library | Manner::Outbox);
        let Some(edit) = self.sender.next() else { return self.read(false) };
        let mut is_careless = || !has_library && self.random.random_bool(CARELESS_REPEAT);
        edit.only_seen &= !is_careless();
        if is_careless() {
            edit.token.clone_from(&self.token);
        }
        batch::into_call(edit.clone())
    }

    fn claim(&mut self, unix_ms: u64) -> Call {
        let is_free = |item: &&api::Item| self.known.claims.iter().all(|claim| claim.item != item.name);
        let item = match self.known.items.iter().find(is_free) {
            Some(first_free) if self.random.random_bool(0.6) => first_free.name.clone(),
            _ => self.known_item(unix_ms),
        };
        let ((list, id, token), (shopper, sync, brief)) = (self.heading(unix_ms), self.manner());
        self.last_ordered_id.clone_from(&id);
        let mut claim =
            api::ClaimRequest { list, id, token, item, shopper, sync, brief, ..Default::default() };
        if chance(&mut self.random, self.mix.several) {
            claim.items.push(std::mem::take(&mut claim.item));
            for _ in 0..self.random.random_range(1..MAX_PARTS) {
                let other = Some(self.known_item(unix_ms)).filter(|it| !claim.items.contains(it));
                claim.items.extend(other);
            }
        }
        claim.for_s = chance(&mut self.random, self.mix.expiring).then(|| self.random.random_range(1..=3));
        self.write(Call::Claim(claim))
    }

    fn keep(&mut self, unix_ms: u64) -> Call {
        let held = self.known.claims.iter().filter(|claim| claim.shopper == self.shopper);
        let mut items = Vec::from_iter(
            held.map(|it| it.item.clone()).filter(|_| self.random.random_bool(0.7)).take(MAX_PARTS),
        );
        if items.is_empty() || self.random.random_bool(0.1) {
            let other = Some(self.known_item(unix_ms)).filter(|it| !items.contains(it));
            items.extend(other);
        }
        let ((list, id, token), (shopper, sync, brief)) = (self.heading(unix_ms), self.manner());
        self.last_ordered_id.clone_from(&id);
        let for_s = chance(&mut self.random, self.mix.expiring).then(|| self.random.random_range(1..=3));
        let item = String::new();
        self.write(Call::Keep(api::KeepRequest { list, id, token, item, items, shopper, for_s, sync, brief }))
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
        let expect = chance(&mut self.random, self.mix.expecting)
            .then(|| api::Expected { items: self.known.items.clone() });
        self.write(Call::Checkout(api::CheckoutRequest {
            list,
            id,
            token,
            round,
            shopper,
            sync,
            brief,
            expect,
        }))
    }

    fn erase(&mut self, unix_ms: u64) -> Call {
        let ((list, id, token), (_, sync, brief)) = (self.heading(unix_ms), self.manner());
        self.last_ordered_id.clone_from(&id);
        self.write(Call::Erase(api::EraseRequest { list, id, token, sync, brief }))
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

    fn get_receipt(&mut self, _: u64) -> Call {
        let round = self.random.random_range(0..=self.known.round);
        Call::Receipt(api::ReceiptRequest { list: self.list.clone(), token: self.token.clone(), round })
    }

    fn repeat(&mut self, _: u64) -> Call {
        let recent = self.sender.recent();
        let is_late = !recent.is_empty() && chance(&mut self.random, self.mix.late_repeat);
        let mut edit = match recent.back() {
            Some(_) if is_late => {
                self.node = self.random.random_range(0..self.nodes);
                recent[self.random.random_range(0..recent.len())].clone()
            }
            Some(last) if self.last_ordered.is_none() => last.clone(),
            _ => return self.retry(),
        };
        if edit.number > 0 && edit.edits[0].op() == api::Op::Add && self.random.random_bool(NUMBER_REUSED) {
            edit.edits[0].quantity = Some(self.random.random_range(INCREASES));
        }
        self.sender.send_again(edit);
        self.repeat_edit()
    }

    fn retry(&mut self) -> Call {
        match self.last_ordered.take() {
            Some(call) => self.write(call),
            None => self.read(false),
        }
    }

    fn write(&mut self, call: Call) -> Call {
        self.tries += 1;
        self.last_ordered = Some(call.clone());
        call
    }

    /// The list, a new id and the token.
    fn heading(&mut self, unix_ms: u64) -> (String, String, String) {
        (self.list.clone(), new_id(unix_ms, &mut self.random), self.token.clone())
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

fn new_id(unix_ms: u64, random: &mut SmallRng) -> String {
    uuid::Builder::from_unix_timestamp_millis(unix_ms, &random.random()).into_uuid().to_string()
}

fn token_of(call: &Call) -> &str {
    match call {
        Call::Claim(request) => &request.token,
        Call::Keep(request) => &request.token,
        Call::Release(request) => &request.token,
        Call::Checkout(request) => &request.token,
        Call::Erase(request) => &request.token,
        Call::Read(request) => &request.token,
        Call::Outcome(request) => &request.token,
        Call::Receipt(request) => &request.token,
        _ => unreachable!("the workload is all lists"),
    }
}
