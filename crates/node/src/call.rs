//! From a client's request to a call on the core. Every rule of what is `invalid` is here, for every way in.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trellis_api::{BatchEdit, CheckoutRequest, ClaimRequest, Error, KeepRequest, Op, Sync, request};
use trellis_lattice::list::{
    self, Edit, ItemsDigest, MAX_BATCH, MAX_CLAIM_SECONDS, MAX_CLAIMED, MAX_TEXT, Names, Operation,
};
use trellis_lattice::{EditRequest, Key, MAX_AMOUNT, Token, Writer, counter};
use trellis_mesh::NodeId;
use trellis_replica::{Action, EditBytes, RequestId, SyncLevel, receipts};
use uuid::{Uuid, Variant, Version};

use crate::errors::{invalid, session_lost};
use crate::in_place::{Borrowed, Kind};
use crate::token::{BadToken, Seal};

const MAX_AFTER: usize = 1000;
const MAX_WRITER: usize = 64;
/// The largest whole number that every JSON parser keeps exactly.
const MAX_NUMBER: u64 = (1 << 53) - 1;

/// A request that has passed every check. It goes on to other nodes in this form, with its id settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub key: Key,
    pub session: Token,
    /// Then `session` is empty, and the answer's token is a lost one too.
    pub lost: Option<Lost>,
    pub action: Action,
    /// How many edits its batch has. Zero for a read whose asker needs no list, and one for any other call.
    pub parts: u8,
    /// Of a read: if the object has nothing beyond `session`, wait for a change. Such a wait ends in an
    /// answer with nothing in it, which means "ask again".
    pub awaits_change: bool,
    /// The nodes that have had it and could not serve it.
    pub tried: SmallVec<[NodeId; 4]>,
}

/// A request that has passed every check but that of its token.
pub struct Unopened<'a> {
    pub key: Key,
    pub action: Action,
    pub parts: u8,
    pub token: &'a str,
}

impl<'a> Unopened<'a> {
    fn new(key: Key, token: &'a str, action: Action) -> Self {
        Self { key, action, parts: 1, token }
    }

    /// Whether a worker may open its token. A long one would hold up the worker's other lists, and what any other kind
    /// of call costs depends on its token.
    pub fn may_be_opened_later(&self) -> bool {
        const MAX_TOKEN_BYTES: usize = 1 << 10;
        matches!(self.action, Action::Read | Action::Edit(_)) && self.token.len() <= MAX_TOKEN_BYTES
    }
}

/// How far a call has come whose session is lost.
///
/// It must not run, since it would not see the session's edits. But it may have run before, and a winner that is told
/// `session_lost` never learns that it has won. So its outcome is looked up first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lost {
    LookingUp,
    /// The id has run, so the core will answer the operation from the record, or say `id_reused`.
    Repeating,
}

/// What a request says of an edit, beside what the edit does.
struct Envelope<'a, Id> {
    id: &'a str,
    token: &'a str,
    writer: &'a str,
    number: u64,
    only_seen: bool,
    after: &'a [Id],
    await_after: bool,
    answered: &'a str,
    copies: Option<u32>,
}

macro_rules! envelope {
    ($request:ident) => {
        envelope!($request, $request.only_seen, &$request.after, $request.await_after, $request.copies)
    };
    ($request:ident, $only_seen:expr, $after:expr, $await_after:expr, $copies:expr) => {
        Envelope {
            id: &$request.id,
            token: &$request.token,
            writer: &$request.writer,
            number: $request.number,
            only_seen: $only_seen,
            after: $after,
            await_after: $await_after,
            answered: &$request.answered,
            copies: $copies,
        }
    };
}

impl Call {
    pub fn new(key: Key, session: Token, action: Action) -> Self {
        Self { key, session, lost: None, action, parts: 1, awaits_change: false, tried: SmallVec::new() }
    }

    /// Takes its session from the text of its token.
    pub fn open(&mut self, token: &str, seal: &Seal, format: trellis_format::Format) -> Result<(), Error> {
        match seal.open(&self.key, token, format) {
            Err(BadToken::OtherHistory) if self.may_have_outcome() => self.lost = Some(Lost::LookingUp),
            opened => self.session = opened.map_err(|bad| bad_token("token", bad))?,
        }
        Ok(())
    }

    /// What the core is to be asked next.
    pub fn next_action(&self) -> Action {
        match self.action {
            Action::Order { id, .. } if self.lost == Some(Lost::LookingUp) => Action::Outcome { id },
            _ if self.proves_copy() => Action::Cover,
            _ => self.action.clone(),
        }
    }

    pub fn may_have_outcome(&self) -> bool {
        matches!(self.action, Action::Order { .. } | Action::Outcome { .. })
    }

    pub fn may_take_effect(&self) -> bool {
        may_take_effect(&self.action)
    }

    pub fn shows_object(&self) -> bool {
        matches!(self.action, Action::Read | Action::OrderedRead | Action::Order { brief: false, .. })
            && !self.proves_copy()
    }

    /// Whether it is the read by which another region learns that an edit has its second copy.
    pub fn proves_copy(&self) -> bool {
        matches!(self.action, Action::Read) && self.parts == 0
    }

    pub fn asks_for_receipt(&self) -> bool {
        matches!(self.action, Action::Outcome { id } if receipts::round_of_alias(id).is_some())
    }

    /// The round that it checks out. That has one receipt at most.
    pub fn checkout_round(&self) -> Option<u64> {
        let Action::Order { operation, .. } = &self.action else { return None };
        Operation::decode(operation).ok().filter(|_| self.key.kind() == Some(list::KIND))?.checkout_round()
    }

    pub fn is_for_feed(&self) -> bool {
        matches!(self.action, Action::Feed(_) | Action::FeedSince(..))
    }

    pub fn id(&self) -> Option<RequestId> {
        match self.action {
            _ if self.asks_for_receipt() => None,
            Action::Edit(EditRequest { id, .. }) => id,
            Action::Order { id, .. } | Action::Outcome { id } => Some(id),
            Action::Read
            | Action::Cover
            | Action::OrderedRead
            | Action::Names(_)
            | Action::Feed(_)
            | Action::FeedSince(..) => None,
        }
    }
}

pub fn may_take_effect(action: &Action) -> bool {
    matches!(action, Action::Edit { .. } | Action::Order { .. })
}

pub struct Rules<'a> {
    pub seal: &'a Seal,
    pub now_unix_millis: u64,
    pub format: trellis_format::Format,
}

impl Rules<'_> {
    pub fn check(&self, request: &request::Call) -> Result<Call, Error> {
        self.open(self.check_but_token(request)?)
    }

    pub fn open(&self, Unopened { key, action, parts, token }: Unopened) -> Result<Call, Error> {
        let mut call = Call { parts, ..Call::new(key, Token::default(), action) };
        call.open(token, self.seal, self.format)?;
        Ok(call)
    }

    /// As [`Self::check_but_token`].
    #[inline]
    pub fn check_borrowed<'a>(&self, it: &'a Borrowed) -> Result<Unopened<'a>, Error> {
        let edit = match it.kind {
            Kind::Read => return on_list(it.list, it.token, reading(it.ordered)),
            Kind::Add => add(it.item, it.amount),
            Kind::Change => change(it.item, it.amount.unwrap_or(0)),
            Kind::Set => set(it.item, it.amount.unwrap_or(0)),
            Kind::Remove => remove(it.item),
        };
        self.list_edit(it.list, envelope!(it, it.only_seen, &it.after, it.await_after, None), &[edit?])
    }

    pub fn check_but_token<'a>(&self, request: &'a request::Call) -> Result<Unopened<'a>, Error> {
        use request::Call::*;
        let (list, token, action) = match request {
            Add(it) => return self.list_edit(&it.list, envelope!(it), &[add(&it.item, it.quantity)?]),
            Change(it) => return self.list_edit(&it.list, envelope!(it), &[change(&it.item, it.by)?]),
            Set(it) => return self.list_edit(&it.list, envelope!(it), &[set(&it.item, it.quantity)?]),
            Remove(it) => return self.list_edit(&it.list, envelope!(it), &[remove(&it.item)?]),
            Put(it) => {
                return self.list_edit(
                    &it.list,
                    envelope!(it),
                    &[put(it.item.as_deref(), &it.field, &it.text)?],
                );
            }
            Unset(it) => {
                return self.list_edit(&it.list, envelope!(it), &[unset(it.item.as_deref(), &it.field)?]);
            }
            Batch(it) => return self.list_edit(&it.list, envelope!(it), &each_of_batch(&it.edits, part)?),
            Claim(it) => (&it.list, &it.token, self.order(&it.id, claim(it)?, it.sync, it.brief)?),
            Release(release) => {
                let (item, shopper) = (name("item", &release.item)?, name("shopper", &release.shopper)?);
                let operation = Operation::Release { item, shopper };
                (
                    &release.list,
                    &release.token,
                    self.order(&release.id, operation.encode(), release.sync, release.brief)?,
                )
            }
            Keep(it) => {
                self.check_format_6(true, "keep")?;
                (&it.list, &it.token, self.order(&it.id, keep(it)?, it.sync, it.brief)?)
            }
            Checkout(it) | CheckoutExpecting(it) => {
                self.check_format_6(it.expect.is_some(), "expect")?;
                (&it.list, &it.token, self.order(&it.id, checkout(it)?, it.sync, it.brief)?)
            }
            Erase(it) => {
                (&it.list, &it.token, self.order(&it.id, Operation::Erase.encode(), it.sync, it.brief)?)
            }
            Read(read) => (&read.list, &read.token, reading(read.ordered)),
            // A join is checked as a read, and then answered without a replica.
            Join(join) => (&join.list, &join.token, Action::Read),
            CounterJoin(join) => return on_counter(&join.counter, &join.token, Action::Read),
            Outcome(outcome) => {
                (&outcome.list, &outcome.token, Action::Outcome { id: parse_id("the id", &outcome.id)? })
            }
            Receipt(it) => (&it.list, &it.token, Action::Outcome { id: receipts::alias(it.round) }),
            CounterAdd(add) => {
                let edit = counter::Edit::Add(amount("amount", add.amount.unwrap_or(1), -MAX_AMOUNT)?);
                let key = Key::new(counter::KIND, name("counter", &add.counter)?);
                return self.edit(
                    key,
                    envelope!(add, false, &[] as &[&str], false, add.copies),
                    edit.encode(),
                );
            }
            CounterTake(take) | CounterTakeExactly(take) => {
                self.check_format_6(take.exact, "exact")?;
                let kind =
                    if take.exact { counter::Operation::TakeExactly } else { counter::Operation::Take };
                let operation = kind(amount("amount", take.amount, 1)?.unsigned_abs());
                let action = self.order(&take.id, operation.encode(), take.sync, true)?;
                return on_counter(&take.counter, &take.token, action);
            }
            CounterReset(reset) => {
                let action = self.order(&reset.id, counter::Operation::Reset.encode(), reset.sync, true)?;
                return on_counter(&reset.counter, &reset.token, action);
            }
            CounterRead(read) => return on_counter(&read.counter, &read.token, reading(read.ordered)),
            CounterOutcome(outcome) => {
                let action = Action::Outcome { id: parse_id("the id", &outcome.id)? };
                return on_counter(&outcome.counter, &outcome.token, action);
            }
        };
        on_list(list, token, action)
    }

    fn list_edit<'a>(
        &self,
        list: &str,
        envelope: Envelope<'a, impl AsRef<str>>,
        edits: &[Edit],
    ) -> Result<Unopened<'a>, Error> {
        let call =
            self.edit(Key::new(list::KIND, name("list", list)?), envelope, Edit::encode_batch(edits))?;
        Ok(Unopened { parts: edits.len() as u8, ..call })
    }

    fn edit<'a>(
        &self,
        key: Key,
        envelope: Envelope<'a, impl AsRef<str>>,
        edit: EditBytes,
    ) -> Result<Unopened<'a>, Error> {
        let Envelope { id, token, writer, number, only_seen, after, await_after, answered, copies } =
            envelope;
        let awaits_copy = match copies {
            None | Some(1) => false,
            Some(2) => self.check_format_6(true, "copies").map(|()| true)?,
            Some(other) => return Err(invalid(format!("`copies` must be 1 or 2, not {other}"))),
        };
        self.check_format_6(await_after, "await_after")?;
        if after.len() > MAX_AFTER {
            return Err(invalid(format!("give `after` at most {MAX_AFTER} ids, not {}", after.len())));
        }
        let answered =
            (!answered.is_empty()).then(|| self.seal.open(&key, answered, self.format).map(Box::new));
        let request = EditRequest {
            edit,
            id: match (id, number) {
                ("", 0) if !writer.is_empty() && self.format >= trellis_format::FORMAT_7 => {
                    Some(self.id(id)?.made_for_a_writer())
                }
                ("", 0) => Some(self.id(id)?.made_by_a_node()),
                ("", _) => None,
                _ => Some(self.id(id)?),
            },
            is_first_copy: id.is_empty() && number == 0,
            writer: parse_writer(writer, number)?,
            number,
            only_seen,
            after: after
                .iter()
                .map(|id| parse_id("each of `after`", id.as_ref()))
                .collect::<Result<_, _>>()?,
            awaits_copy,
            await_after,
            answered: answered.transpose().map_err(|bad| bad_token("token in `answered`", bad))?,
        };
        Ok(Unopened::new(key, token, Action::Edit(request)))
    }

    /// Until then, some replica may run a build that would decide otherwise.
    #[inline]
    fn check_format_6(&self, is_used: bool, what: &str) -> Result<(), Error> {
        if is_used && self.format < trellis_format::FORMAT_6 {
            return Err(invalid(format!(
                "`{what}` needs format 6; leave it out, or have an operator run `trellis finalise`"
            )));
        }
        Ok(())
    }

    fn order(&self, id: &str, operation: Vec<u8>, sync: i32, brief: bool) -> Result<Action, Error> {
        let sync = match Sync::try_from(sync) {
            Ok(Sync::Reachable) => SyncLevel::Reachable,
            Ok(Sync::All) => SyncLevel::All,
            Ok(Sync::Session) => SyncLevel::Session,
            Err(_) => return Err(invalid("sync must be reachable, all or session")),
        };
        Ok(Action::Order { id: self.id(id)?, operation: Bytes::from(operation), sync, brief })
    }

    /// Any time will do here, since this node's clock may be wrong. Only a majority judges an id by its time.
    fn id(&self, text: &str) -> Result<RequestId, Error> {
        if text.is_empty() {
            let made = uuid::Builder::from_unix_timestamp_millis(self.now_unix_millis, &rand::random());
            return Ok(RequestId(made.into_uuid().into_bytes()));
        }
        parse_id("the id", text)
    }
}

#[inline]
fn on_list<'a>(list: &str, token: &'a str, action: Action) -> Result<Unopened<'a>, Error> {
    Ok(Unopened::new(Key::new(list::KIND, name("list", list)?), token, action))
}

fn on_counter<'a>(counter: &str, token: &'a str, action: Action) -> Result<Unopened<'a>, Error> {
    Ok(Unopened::new(Key::new(counter::KIND, name("counter", counter)?), token, action))
}

fn claim(ClaimRequest { item, items, shopper, for_s, .. }: &ClaimRequest) -> Result<Vec<u8>, Error> {
    let for_s = seconds(*for_s)?;
    if items.is_empty() {
        return Ok(Operation::Claim { item: name("item", item)?, shopper: name("shopper", shopper)?, for_s }
            .encode());
    }
    let buffer = &mut Vec::new();
    Ok(Operation::ClaimAll { items: names(item, items, buffer)?, shopper: name("shopper", shopper)?, for_s }
        .encode())
}

fn keep(KeepRequest { item, items, shopper, for_s, .. }: &KeepRequest) -> Result<Vec<u8>, Error> {
    let (for_s, buffer) = (seconds(*for_s)?, &mut Vec::new());
    Ok(Operation::Keep { items: names(item, items, buffer)?, shopper: name("shopper", shopper)?, for_s }
        .encode())
}

fn checkout(request: &CheckoutRequest) -> Result<Vec<u8>, Error> {
    let (shopper, round) = (name("shopper", &request.shopper)?, request.round);
    let Some(expect) = &request.expect else { return Ok(Operation::Checkout { shopper, round }.encode()) };
    let mut items = BTreeMap::new();
    for item in &expect.items {
        // Adds may sum to more than one of them can have, so no quantity is too large.
        if item.quantity < 1 || items.insert(name("item", &item.name)?, item.quantity).is_some() {
            return Err(invalid(
                "give `expect` the list's `items`: each name once, with a quantity of 1 or more",
            ));
        }
    }
    Ok(Operation::CheckoutExpecting { shopper, round, items: ItemsDigest::of(items) }.encode())
}

fn seconds(for_s: Option<u32>) -> Result<Option<NonZeroU32>, Error> {
    if let Some(seconds) = for_s.filter(|it| !(1..=MAX_CLAIM_SECONDS).contains(it)) {
        return Err(invalid(format!("`for_s` must be from 1 to {MAX_CLAIM_SECONDS}, not {seconds}")));
    }
    Ok(for_s.and_then(NonZeroU32::new))
}

/// The `item` of a request, or else its `items`.
fn names<'a>(item: &str, items: &[String], buffer: &'a mut Vec<u8>) -> Result<Names<'a>, Error> {
    if items.is_empty() {
        return Ok(Names::pack(&[name("item", item)?], buffer));
    }
    if !item.is_empty() || items.len() > MAX_CLAIMED {
        return Err(item_or_items());
    }
    for (index, item) in items.iter().enumerate() {
        name("item", item)?;
        if items[..index].contains(item) {
            return Err(invalid(format!("items[{index}] repeats an earlier one; name each item once")));
        }
    }
    Ok(Names::pack(items, buffer))
}

pub fn item_or_items() -> Error {
    invalid(format!("give either an `item`, or 1 to {MAX_CLAIMED} `items`"))
}

/// Reads the edits of a batch. An error says which of them it is about.
pub fn each_of_batch<'a, T, U>(
    edits: &'a [T],
    read: impl Fn(&'a T) -> Result<U, Error>,
) -> Result<Vec<U>, Error> {
    if !(1..=MAX_BATCH).contains(&edits.len()) {
        return Err(invalid(format!("give a batch 1 to {MAX_BATCH} edits, not {}", edits.len())));
    }
    let at =
        |index: usize, error: Error| Error { message: format!("edits[{index}]: {}", error.message), ..error };
    edits.iter().enumerate().map(|(index, edit)| read(edit).map_err(|error| at(index, error))).collect()
}

fn part(edit: &BatchEdit) -> Result<Edit<'_>, Error> {
    let (item, field, text) = (edit.item.as_deref(), edit.field.as_deref(), edit.text.as_deref());
    let needed = match (edit.op(), item, edit.quantity, edit.by, field, text) {
        (Op::Add, Some(item), quantity, None, None, None) => return add(item, quantity),
        (Op::Change, Some(item), None, Some(by), None, None) => return change(item, by),
        (Op::Set, Some(item), Some(quantity), None, None, None) => return set(item, quantity),
        (Op::Remove, Some(item), None, None, None, None) => return remove(item),
        (Op::Put, item, None, None, Some(field), Some(text)) => return put(item, field, text),
        (Op::Unset, item, None, None, Some(field), None) => return unset(item, field),
        (Op::Add, ..) => "an add only an `item`, and perhaps a `quantity`",
        (Op::Change, ..) => "a change only an `item` and `by`",
        (Op::Set, ..) => "a set only an `item` and a `quantity`",
        (Op::Remove, ..) => "a remove only an `item`",
        (Op::Put, ..) => "a put only a `field`, a `text`, and perhaps an `item`",
        (Op::Unset, ..) => "an unset only a `field`, and perhaps an `item`",
        (Op::Unspecified, ..) => "it an `op` of add, change, set, remove, put or unset",
    };
    Err(invalid(format!("give {needed}")))
}

fn add(item: &str, quantity: Option<i64>) -> Result<Edit<'_>, Error> {
    Ok(Edit::Add { item: name("item", item)?, quantity: amount("quantity", quantity.unwrap_or(1), 1)? })
}

fn change(item: &str, by: i64) -> Result<Edit<'_>, Error> {
    Ok(Edit::Change { item: name("item", item)?, by: amount("by", by, -MAX_AMOUNT)? })
}

fn set(item: &str, quantity: i64) -> Result<Edit<'_>, Error> {
    Ok(Edit::Set { item: name("item", item)?, quantity: amount("quantity", quantity, 1)? })
}

fn remove(item: &str) -> Result<Edit<'_>, Error> {
    Ok(Edit::Remove { item: name("item", item)? })
}

fn put<'a>(item: Option<&'a str>, field: &'a str, text: &'a str) -> Result<Edit<'a>, Error> {
    if text.len() > MAX_TEXT {
        return Err(invalid(format!(
            "give the field a text of at most {MAX_TEXT} bytes, not {}",
            text.len()
        )));
    }
    Ok(Edit::Put {
        item: item.map(|item| name("item", item)).transpose()?,
        field: name("field", field)?,
        text,
    })
}

fn unset<'a>(item: Option<&'a str>, field: &'a str) -> Result<Edit<'a>, Error> {
    Ok(Edit::Unset { item: item.map(|item| name("item", item)).transpose()?, field: name("field", field)? })
}

fn bad_token(what: &str, bad: BadToken) -> Error {
    match bad {
        BadToken::Invalid => invalid(format!(
            "the {what} is damaged, or about another list or cluster; send one of this list's, or none"
        )),
        BadToken::OtherHistory => session_lost(),
    }
}

fn parse_writer(writer: &str, number: u64) -> Result<Option<Writer>, Error> {
    match (writer.len(), number) {
        (0, 0) => Ok(None),
        (1..=MAX_WRITER, ..=MAX_NUMBER) => Ok(Some(Writer::new(writer))),
        _ => Err(invalid(format!(
            "give a `writer` of 1 to {MAX_WRITER} bytes, with or without a `number` from 1 to {MAX_NUMBER}; or neither"
        ))),
    }
}

fn reading(ordered: bool) -> Action {
    if ordered { Action::OrderedRead } else { Action::Read }
}

fn parse_id(what: &str, text: &str) -> Result<RequestId, Error> {
    let is_v7 =
        |id: &Uuid| id.get_version() == Some(Version::SortRand) && id.get_variant() == Variant::RFC4122;
    match Uuid::try_parse(text).ok().filter(is_v7) {
        Some(id) => Ok(RequestId(id.into_bytes())),
        None => Err(invalid(format!(
            "{what} must be a UUID of version 7, such as 01943a6e-7c00-7d3b-9f41-5b2c8e6a1d07"
        ))),
    }
}

fn name<'a>(field: &str, name: &'a str) -> Result<&'a str, Error> {
    match name.len() {
        1..=list::MAX_NAME => Ok(name),
        length => {
            Err(invalid(format!("give the {field} a name of 1 to {} bytes, not {length}", list::MAX_NAME)))
        }
    }
}

fn amount(field: &str, amount: i64, least: i64) -> Result<i64, Error> {
    if (least..=MAX_AMOUNT).contains(&amount) {
        Ok(amount)
    } else {
        Err(invalid(format!("`{field}` must be from {least} to {MAX_AMOUNT}, not {amount}")))
    }
}

#[cfg(test)]
mod tests {
    use trellis_api::{AddRequest, ChangeRequest, CounterTakeRequest, ErrorCode};

    use super::*;

    const NOW: u64 = 1_800_000_000_000;

    fn check(request: request::Call) -> Result<Call, ErrorCode> {
        Rules {
            seal: &Seal::new(&[1; 16], &Default::default()),
            now_unix_millis: NOW,
            format: trellis_format::FORMAT_5,
        }
        .check(&request)
        .map_err(|error| error.code())
    }

    fn add(change: impl FnOnce(&mut AddRequest)) -> Result<Call, ErrorCode> {
        let mut add = AddRequest { list: "home".into(), item: "milk".into(), ..AddRequest::default() };
        change(&mut add);
        check(request::Call::Add(add))
    }

    fn id_at(millis: u64) -> String {
        uuid::Builder::from_unix_timestamp_millis(millis, &[0; 10]).into_uuid().to_string()
    }

    #[test]
    fn names_and_amounts_are_checked_at_their_bounds() {
        assert!(add(|add| add.item = "é".repeat(128)).is_ok());
        assert!(add(|add| add.quantity = Some(MAX_AMOUNT)).is_ok());
        let change =
            |by| ChangeRequest { list: "home".into(), item: "milk".into(), by, ..Default::default() };
        assert!(check(request::Call::Change(change(-MAX_AMOUNT))).is_ok());
        for refused in [
            add(|add| add.item = "é".repeat(129)),
            add(|add| add.list.clear()),
            add(|add| add.quantity = Some(0)),
            add(|add| add.quantity = Some(MAX_AMOUNT + 1)),
            add(|add| add.token = "made-up".into()),
            check(request::Call::Change(change(i64::MIN))),
        ] {
            assert_eq!(refused.err(), Some(ErrorCode::Invalid));
        }
    }

    proptest::proptest! {
        #![proptest_config(proptest::prelude::ProptestConfig::with_cases(5000))]

        #[test]
        fn a_request_that_is_read_in_place_meets_the_same_rules(request in crate::in_place::tests::requests()) {
            let seal = Seal::new(&[1; 16], &Default::default());
            let rules = Rules { seal: &seal, now_unix_millis: NOW, format: trellis_format::FORMAT_6 };
            let bytes = prost::Message::encode_to_vec(&request);
            let borrowed = Borrowed::parse(&bytes).unwrap();
            let checked = [rules.check_borrowed(&borrowed), rules.check_but_token(request.call.as_ref().unwrap())];
            let [in_place, decoded] = checked.map(|checked| {
                checked.map(|Unopened { key, mut action, parts, token }| {
                    if let Action::Edit(edit) = &mut action && borrowed.id.is_empty() {
                        edit.id = edit.id.map(|_made_at_random| RequestId([0; 16]));
                    }
                    (key, format!("{action:?}"), parts, token)
                })
            });
            assert_eq!(in_place, decoded);
        }
    }

    #[test]
    fn what_needs_format_6_is_invalid_before() {
        use request::Call::{Checkout, CounterTake, Keep};
        assert_eq!(add(|add| add.await_after = true).err(), Some(ErrorCode::Invalid));
        assert_eq!(add(|add| add.copies = Some(2)).err(), Some(ErrorCode::Invalid));
        let (name, expect) = (|| String::from("a"), Some(Default::default()));
        for request in [
            Keep(KeepRequest { list: name(), item: name(), shopper: name(), ..Default::default() }),
            Checkout(CheckoutRequest { list: name(), shopper: name(), expect, ..Default::default() }),
            CounterTake(CounterTakeRequest { counter: name(), amount: 1, exact: true, ..Default::default() }),
        ] {
            let seal = &Seal::new(&[1; 16], &Default::default());
            assert!(
                Rules { seal, now_unix_millis: NOW, format: trellis_format::FORMAT_6 }
                    .check(&request)
                    .is_ok()
            );
            assert_eq!(check(request).err(), Some(ErrorCode::Invalid));
        }
    }

    #[test]
    fn a_number_comes_with_a_writer_and_then_no_id_is_made() {
        let by = |writer: &str, number| add(|add| (add.writer, add.number) = (writer.into(), number));
        assert_eq!(by(&"w".repeat(MAX_WRITER), MAX_NUMBER).unwrap().id(), None);
        assert!(by("phone", 0).unwrap().id().is_some());
        for refused in [by("", 1), by(&"w".repeat(MAX_WRITER + 1), 1), by("phone", MAX_NUMBER + 1)] {
            assert_eq!(refused.err(), Some(ErrorCode::Invalid));
        }
    }

    #[test]
    fn an_id_is_made_now_or_else_must_be_a_v7_from_any_time() {
        let made = add(|_| ()).unwrap().id().unwrap();
        assert_eq!(made.unix_millis(), NOW);
        assert_eq!(parse_id("the id", &Uuid::from_bytes(made.0).to_string()), Ok(made));
        assert!(add(|add| add.id = id_at(2 * NOW)).is_ok());
        assert!(add(|add| add.id = "01943a6e-7c00-4d3b-9f41-5b2c8e6a1d07".into()).is_err());
    }
}
