//! The fields that all kinds of call and answer share.

use trellis_api::ChangeRequest;
use trellis_api::request::Call;
use trellis_api::response::Answer;

use crate::clock::parse_id;

/// Reaches the common fields of a call without a match.
pub trait CallExt {
    /// The name of the list, or of the counter.
    fn list(&self) -> &str;
    fn token_mut(&mut self) -> &mut String;
    /// `None` for a read.
    fn id(&self) -> Option<&str>;
    /// `None` for a read.
    fn id_mut(&mut self) -> Option<&mut String>;
    fn is_edit(&self) -> bool;
    /// It takes a step. An ordered read does not.
    fn is_ordered(&self) -> bool {
        self.id().is_some() && !self.is_edit() && !self.asks_for_outcome()
    }
    /// Its id is that of an earlier call.
    fn asks_for_outcome(&self) -> bool;
    /// Gives an edit its place among those of its session. Any other call stays as it is.
    fn number(&mut self, writer: &str, number: u64);
}

/// What an edit takes away of an item.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Takes {
    Nothing,
    /// A decrease. Sent again at once, it takes no more than before.
    Part,
    /// A `remove` or a `set`. Sent again, it could take what has been added since.
    All,
}

pub(crate) fn takes(call: &Call) -> Takes {
    match call {
        Call::Remove(_) | Call::Set(_) => Takes::All,
        Call::Change(change) if change.by < 0 => Takes::Part,
        _ => Takes::Nothing,
    }
}

/// The list and the item of a `remove` or `set` that would take whatever its replica has when it arrives.
pub(crate) fn unlimited_removal(call: &Call) -> Option<(&str, &str)> {
    match call {
        Call::Remove(request) if !request.only_seen => Some((&request.list, &request.item)),
        Call::Set(request) if !request.only_seen => Some((&request.list, &request.item)),
        _ => None,
    }
}

/// Whether it is a decrease that would take from whatever its replica has when it arrives.
pub(crate) fn is_unlimited_decrease(call: &Call) -> bool {
    matches!(call, Call::Change(change) if change.by < 0 && !change.only_seen)
}

/// An edit that changes nothing. Its answer's token covers all that the replica has of the list.
pub(crate) fn empty_change(list: &str, item: &str) -> Call {
    Call::Change(ChangeRequest { list: list.into(), item: item.into(), by: 0, ..Default::default() })
}

/// Whether the call is an edit that its writer and number name, in place of an id.
pub(crate) fn is_named_by_number(call: &Call) -> bool {
    let writer = match call {
        Call::Add(request) => &request.writer,
        Call::Change(request) => &request.writer,
        Call::Set(request) => &request.writer,
        Call::Remove(request) => &request.writer,
        Call::Put(request) => &request.writer,
        Call::Unset(request) => &request.writer,
        Call::Batch(request) => &request.writer,
        Call::CounterAdd(request) => &request.writer,
        _ => return false,
    };
    !writer.is_empty() && call.id().is_some_and(str::is_empty)
}

pub(crate) fn only_seen_mut(call: &mut Call) -> Option<&mut bool> {
    match call {
        Call::Change(request) => Some(&mut request.only_seen),
        Call::Set(request) => Some(&mut request.only_seen),
        Call::Remove(request) => Some(&mut request.only_seen),
        Call::Put(request) => Some(&mut request.only_seen),
        Call::Unset(request) => Some(&mut request.only_seen),
        Call::Batch(request) => Some(&mut request.only_seen),
        _ => None,
    }
}

macro_rules! with_request {
    ($call:expr, $request:ident => $with_id:expr, $read:pat => $without_id:expr) => {
        match $call {
            Call::Add($request) => $with_id,
            Call::Change($request) => $with_id,
            Call::Set($request) => $with_id,
            Call::Remove($request) => $with_id,
            Call::Put($request) => $with_id,
            Call::Unset($request) => $with_id,
            Call::Batch($request) => $with_id,
            Call::Claim($request) => $with_id,
            Call::Release($request) => $with_id,
            Call::Checkout($request) => $with_id,
            Call::Outcome($request) => $with_id,
            Call::Read($read) => $without_id,
            Call::CounterAdd($request) => $with_id,
            Call::CounterTake($request) => $with_id,
            Call::CounterReset($request) => $with_id,
            Call::CounterOutcome($request) => $with_id,
            Call::CounterRead($read) => $without_id,
            Call::Join($read) => $without_id,
            Call::CounterJoin($read) => $without_id,
        }
    };
}

impl CallExt for Call {
    fn list(&self) -> &str {
        match self {
            Call::Add(request) => &request.list,
            Call::Change(request) => &request.list,
            Call::Set(request) => &request.list,
            Call::Remove(request) => &request.list,
            Call::Put(request) => &request.list,
            Call::Unset(request) => &request.list,
            Call::Batch(request) => &request.list,
            Call::Claim(request) => &request.list,
            Call::Release(request) => &request.list,
            Call::Checkout(request) => &request.list,
            Call::Outcome(request) => &request.list,
            Call::Read(request) => &request.list,
            Call::CounterAdd(request) => &request.counter,
            Call::CounterTake(request) => &request.counter,
            Call::CounterReset(request) => &request.counter,
            Call::CounterOutcome(request) => &request.counter,
            Call::CounterRead(request) => &request.counter,
            Call::Join(request) => &request.list,
            Call::CounterJoin(request) => &request.counter,
        }
    }

    fn token_mut(&mut self) -> &mut String {
        with_request!(self, request => &mut request.token, read => &mut read.token)
    }

    fn id(&self) -> Option<&str> {
        with_request!(self, request => Some(&request.id), _ => None)
    }

    fn id_mut(&mut self) -> Option<&mut String> {
        with_request!(self, request => Some(&mut request.id), _ => None)
    }

    fn is_edit(&self) -> bool {
        matches!(
            self,
            Call::Add(_)
                | Call::Change(_)
                | Call::Set(_)
                | Call::Remove(_)
                | Call::Put(_)
                | Call::Unset(_)
                | Call::Batch(_)
                | Call::CounterAdd(_)
        )
    }

    fn asks_for_outcome(&self) -> bool {
        matches!(self, Call::Outcome(_) | Call::CounterOutcome(_))
    }

    fn number(&mut self, writer: &str, number: u64) {
        let fields = match self {
            Call::Add(request) => (&mut request.writer, &mut request.number),
            Call::Change(request) => (&mut request.writer, &mut request.number),
            Call::Set(request) => (&mut request.writer, &mut request.number),
            Call::Remove(request) => (&mut request.writer, &mut request.number),
            Call::Put(request) => (&mut request.writer, &mut request.number),
            Call::Unset(request) => (&mut request.writer, &mut request.number),
            Call::Batch(request) => (&mut request.writer, &mut request.number),
            Call::CounterAdd(request) => (&mut request.writer, &mut request.number),
            _ => return,
        };
        (*fields.0, *fields.1) = (writer.to_owned(), number);
    }
}

/// `None` for an error.
pub(crate) fn token_mut(answer: &mut Answer) -> Option<&mut String> {
    Some(match answer {
        Answer::Edited(edited) => &mut edited.token,
        Answer::Decided(decided) => &mut decided.token,
        Answer::Shown(shown) => &mut shown.token,
        Answer::Recorded(recorded) => &mut recorded.token,
        Answer::CounterDecided(decided) => &mut decided.token,
        Answer::CounterShown(shown) => &mut shown.token,
        Answer::CounterRecorded(recorded) => &mut recorded.token,
        Answer::Joined(joined) => &mut joined.token,
        Answer::Error(_) => return None,
    })
}

/// Whether the answer is an error, or of the kind that the call asks for and under its id.
pub(crate) fn fits(call: &Call, answer: &Answer) -> bool {
    let is_own = |id: &str| call.id().is_some_and(|own| own == id || parse_id(own) == parse_id(id));
    match answer {
        Answer::Error(_) => true,
        Answer::Edited(edited) => call.is_edit() && is_own(&edited.id),
        Answer::Decided(decided) => {
            matches!(call, Call::Claim(_) | Call::Release(_) | Call::Checkout(_)) && is_own(&decided.id)
        }
        Answer::Shown(_) => matches!(call, Call::Read(_)),
        Answer::Recorded(_) => matches!(call, Call::Outcome(_)),
        Answer::CounterDecided(decided) => {
            matches!(call, Call::CounterTake(_) | Call::CounterReset(_)) && is_own(&decided.id)
        }
        Answer::CounterShown(_) => matches!(call, Call::CounterRead(_)),
        Answer::CounterRecorded(_) => matches!(call, Call::CounterOutcome(_)),
        Answer::Joined(_) => is_join(call),
    }
}

pub(crate) fn is_join(call: &Call) -> bool {
    matches!(call, Call::Join(_) | Call::CounterJoin(_))
}
