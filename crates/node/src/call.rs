//! From a client's request to a call on the core. Every rule of what is `invalid` is here, for every way in.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trellis_api::{Error, ErrorCode, Sync, request};
use trellis_lattice::list::{self, Edit, Operation};
use trellis_lattice::{EditName, Key, MAX_AMOUNT, NamedEdits, Numbered, counter};
use trellis_mesh::NodeId;
use trellis_replica::{Action, EditBytes, Frontier, RequestId, SyncLevel};
use uuid::{Uuid, Variant, Version};

use crate::errors::invalid;
use crate::token::{BadToken, Seal};

const MAX_BATCH: usize = 100;
const MAX_WRITER: usize = 64;
/// The largest whole number that every JSON parser keeps exactly.
const MAX_NUMBER: u64 = (1 << 53) - 1;

/// A request that has passed every check. It goes on to other nodes in this form, with its id settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub key: Key,
    pub session: Frontier,
    /// The rest of the token, which goes on into the answer's.
    pub named_edits: NamedEdits,
    pub action: Action,
    /// Of a read: if the object has nothing beyond `session`, wait for a change. Such a wait ends in an
    /// answer with nothing in it, which means "ask again".
    pub awaits_change: bool,
    /// The nodes that have had it and could not serve it.
    pub tried: SmallVec<[NodeId; 4]>,
}

impl Call {
    pub fn new(key: Key, session: Frontier, action: Action) -> Self {
        Self {
            key,
            session,
            named_edits: NamedEdits::NONE,
            action,
            awaits_change: false,
            tried: SmallVec::new(),
        }
    }

    pub fn may_take_effect(&self) -> bool {
        matches!(self.action, Action::Edit { .. } | Action::Order { .. })
    }

    pub fn shows_object(&self) -> bool {
        matches!(self.action, Action::Read | Action::OrderedRead | Action::Order { brief: false, .. })
    }

    pub fn id(&self) -> Option<RequestId> {
        match self.action {
            Action::Edit { id, .. } => id,
            Action::Order { id, .. } | Action::Outcome { id } => Some(id),
            Action::Read | Action::OrderedRead => None,
        }
    }
}

pub struct Rules<'a> {
    pub seal: &'a Seal,
    pub now_unix_millis: u64,
}

impl Rules<'_> {
    pub fn check(&self, request: &request::Call) -> Result<Call, Error> {
        use request::Call::*;
        let (list, token, action) = match request {
            Add(add) => {
                let quantity = amount("quantity", add.quantity.unwrap_or(1), 1)?;
                let edit = Edit::Add { item: name("item", &add.item)?, quantity };
                (
                    &add.list,
                    &add.token,
                    self.edit(&add.id, &add.writer, add.number, add.only_seen, edit.encode())?,
                )
            }
            Change(change) => {
                let by = amount("by", change.by, -MAX_AMOUNT)?;
                let edit = Edit::Change { item: name("item", &change.item)?, by };
                (
                    &change.list,
                    &change.token,
                    self.edit(&change.id, &change.writer, change.number, change.only_seen, edit.encode())?,
                )
            }
            Set(set) => {
                let quantity = amount("quantity", set.quantity, 1)?;
                let edit = Edit::Set { item: name("item", &set.item)?, quantity };
                (
                    &set.list,
                    &set.token,
                    self.edit(&set.id, &set.writer, set.number, set.only_seen, edit.encode())?,
                )
            }
            Remove(remove) => {
                let edit = Edit::Remove { item: name("item", &remove.item)? };
                (
                    &remove.list,
                    &remove.token,
                    self.edit(&remove.id, &remove.writer, remove.number, remove.only_seen, edit.encode())?,
                )
            }
            Put(_) | Unset(_) | Batch(_) => return Err(invalid("this node takes no fields or batches")),
            Claim(claim) => {
                let (item, shopper) = (name("item", &claim.item)?, name("shopper", &claim.shopper)?);
                let operation = Operation::Claim { item, shopper };
                (
                    &claim.list,
                    &claim.token,
                    self.order(&claim.id, operation.encode(), claim.sync, claim.brief)?,
                )
            }
            Release(release) => {
                let (item, shopper) = (name("item", &release.item)?, name("shopper", &release.shopper)?);
                let operation = Operation::Release { item, shopper };
                (
                    &release.list,
                    &release.token,
                    self.order(&release.id, operation.encode(), release.sync, release.brief)?,
                )
            }
            Checkout(out) => {
                let operation =
                    Operation::Checkout { shopper: name("shopper", &out.shopper)?, round: out.round };
                (&out.list, &out.token, self.order(&out.id, operation.encode(), out.sync, out.brief)?)
            }
            Read(read) => (&read.list, &read.token, reading(read.ordered)),
            // A join is checked as a read, and then answered without a replica.
            Join(join) => (&join.list, &join.token, Action::Read),
            CounterJoin(join) => return self.on_counter(&join.counter, &join.token, Action::Read),
            Outcome(outcome) => {
                (&outcome.list, &outcome.token, Action::Outcome { id: parse_id(&outcome.id)? })
            }
            CounterAdd(add) => {
                let edit = counter::Edit::Add(amount("amount", add.amount.unwrap_or(1), -MAX_AMOUNT)?);
                let action = self.edit(&add.id, &add.writer, add.number, false, edit.encode())?;
                return self.on_counter(&add.counter, &add.token, action);
            }
            CounterTake(take) => {
                let operation = counter::Operation::Take(amount("amount", take.amount, 1)?.unsigned_abs());
                let action = self.order(&take.id, operation.encode(), take.sync, true)?;
                return self.on_counter(&take.counter, &take.token, action);
            }
            CounterReset(reset) => {
                let action = self.order(&reset.id, counter::Operation::Reset.encode(), reset.sync, true)?;
                return self.on_counter(&reset.counter, &reset.token, action);
            }
            CounterRead(read) => return self.on_counter(&read.counter, &read.token, reading(read.ordered)),
            CounterOutcome(outcome) => {
                let action = Action::Outcome { id: parse_id(&outcome.id)? };
                return self.on_counter(&outcome.counter, &outcome.token, action);
            }
        };
        self.call(Key::new(list::KIND, name("list", list)?), token, action)
    }

    fn on_counter(&self, counter: &str, token: &str, action: Action) -> Result<Call, Error> {
        self.call(Key::new(counter::KIND, name("counter", counter)?), token, action)
    }

    fn call(&self, key: Key, token: &str, mut action: Action) -> Result<Call, Error> {
        let (session, mut named_edits) = self.seal.open(&key, token).map_err(|bad| match bad {
            BadToken::Invalid => invalid(
                "the token is damaged, or about another list or cluster; send this list's latest, or none",
            ),
            BadToken::OtherHistory => Error::new(
                ErrorCode::SessionLost,
                "the token is from before a restore or a new secret; drop the token",
            ),
        })?;
        if let Action::Edit { id, number, named_edits: before, edit, .. } = &mut action {
            before.clone_from(&named_edits);
            // Nothing removes a counter's additions one by one.
            let edit = list::Edit::decode(edit).ok().filter(|_| key.kind() == Some(list::KIND));
            let name = EditName::new(id.as_ref().map(|id| &id.0[..]), *number);
            edit.and_then(|edit| edit.hash(name)).into_iter().for_each(|hash| named_edits.note_own(hash));
        }
        Ok(Call { named_edits, ..Call::new(key, session, action) })
    }

    fn edit(
        &self,
        id: &str,
        writer: &str,
        number: u64,
        only_seen: bool,
        edit: EditBytes,
    ) -> Result<Action, Error> {
        let number = numbered(writer, number)?;
        let id = if id.is_empty() && number.is_some() { None } else { Some(self.id(id)?) };
        Ok(Action::Edit { id, number, only_seen, named_edits: NamedEdits::NONE, edit })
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
        parse_id(text)
    }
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

fn numbered(writer: &str, number: u64) -> Result<Option<Numbered>, Error> {
    match (writer.len(), number) {
        (0, 0) => Ok(None),
        (1..=MAX_WRITER, 1..=MAX_NUMBER) => Ok(Some(Numbered::new(writer, number))),
        _ => Err(invalid(format!(
            "give a `writer` of 1 to {MAX_WRITER} bytes and a `number` from 1 to {MAX_NUMBER}, or neither"
        ))),
    }
}

fn reading(ordered: bool) -> Action {
    if ordered { Action::OrderedRead } else { Action::Read }
}

fn parse_id(text: &str) -> Result<RequestId, Error> {
    let is_v7 =
        |id: &Uuid| id.get_version() == Some(Version::SortRand) && id.get_variant() == Variant::RFC4122;
    match Uuid::try_parse(text).ok().filter(is_v7) {
        Some(id) => Ok(RequestId(id.into_bytes())),
        None => {
            Err(invalid("the id must be a UUID of version 7, such as 01943a6e-7c00-7d3b-9f41-5b2c8e6a1d07"))
        }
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
    use trellis_api::{AddRequest, ChangeRequest};

    use super::*;

    const NOW: u64 = 1_800_000_000_000;

    fn check(request: request::Call) -> Result<Call, ErrorCode> {
        Rules { seal: &Seal::new(&[1; 16], &Default::default()), now_unix_millis: NOW }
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

    #[test]
    fn a_writer_comes_with_a_number_and_then_no_id_is_made() {
        let by = |writer: &str, number| add(|add| (add.writer, add.number) = (writer.into(), number));
        assert_eq!(by(&"w".repeat(MAX_WRITER), MAX_NUMBER).unwrap().id(), None);
        for refused in
            [by("", 1), by("phone", 0), by(&"w".repeat(MAX_WRITER + 1), 1), by("phone", MAX_NUMBER + 1)]
        {
            assert_eq!(refused.err(), Some(ErrorCode::Invalid));
        }
    }

    #[test]
    fn an_id_is_made_now_or_else_must_be_a_v7_from_any_time() {
        let made = add(|_| ()).unwrap().id().unwrap();
        assert_eq!(made.unix_millis(), NOW);
        assert_eq!(parse_id(&Uuid::from_bytes(made.0).to_string()), Ok(made));
        assert!(add(|add| add.id = id_at(2 * NOW)).is_ok());
        assert!(add(|add| add.id = "01943a6e-7c00-4d3b-9f41-5b2c8e6a1d07".into()).is_err());
    }
}
