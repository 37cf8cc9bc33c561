//! The fields that all kinds of call and answer share.

use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{BatchEdit, Op};

use crate::clock::parse_id;

/// Reaches the common fields of a call without a match.
pub trait CallExt {
    /// The name of the list, or of the counter.
    fn list(&self) -> &str;
    fn token(&self) -> &str;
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
}

/// What an edit takes away of an item.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Takes {
    Nothing,
    /// A decrease.
    Part,
    /// It replaces what it has seen.
    All,
}

pub(crate) fn takes(call: &Call) -> Takes {
    match call {
        Call::Remove(_) | Call::Set(_) | Call::Put(_) | Call::Unset(_) => Takes::All,
        Call::Batch(batch) if !batch.edits.iter().all(is_increase) => Takes::All,
        Call::Change(change) if change.by < 0 => Takes::Part,
        _ => Takes::Nothing,
    }
}

pub(crate) fn is_increase(part: &BatchEdit) -> bool {
    matches!(part.op(), Op::Add | Op::Change) && part.by() >= 0
}

macro_rules! with_list_edit {
    ($call:expr, $edit:ident => $of_list:expr, $($others:tt)*) => {
        match $call {
            Call::Add($edit) => $of_list,
            Call::Change($edit) => $of_list,
            Call::Set($edit) => $of_list,
            Call::Remove($edit) => $of_list,
            Call::Put($edit) => $of_list,
            Call::Unset($edit) => $of_list,
            Call::Batch($edit) => $of_list,
            $($others)*
        }
    };
}

/// Whether the call is an edit that its writer and number name, in place of an id.
pub(crate) fn is_named_by_number(call: &Call) -> bool {
    let number = with_list_edit!(call, edit => edit.number, Call::CounterAdd(add) => add.number, _ => 0);
    number > 0 && call.id().is_some_and(str::is_empty)
}

pub(crate) fn writer(call: &Call) -> &str {
    with_list_edit!(call, edit => &edit.writer, Call::CounterAdd(add) => &add.writer, _ => "")
}

pub(crate) fn set_writer(call: &mut Call, writer: String) {
    with_list_edit!(call, edit => edit.writer = writer, Call::CounterAdd(add) => add.writer = writer, _ => {})
}

pub(crate) fn after(call: &Call) -> &[String] {
    with_list_edit!(call, edit => &edit.after, _ => &[])
}

pub(crate) fn set_after(call: &mut Call, ids: Vec<String>) {
    with_list_edit!(call, edit => edit.after = ids, _ => {})
}

pub(crate) fn awaits_after(call: &Call) -> bool {
    with_list_edit!(call, edit => edit.await_after, _ => false)
}

pub(crate) fn set_await_after(call: &mut Call, awaits: bool) {
    with_list_edit!(call, edit => edit.await_after = awaits, _ => {})
}

pub(crate) fn set_copies(call: &mut Call, copies: Option<u32>) {
    with_list_edit!(call, edit => edit.copies = copies, Call::CounterAdd(add) => add.copies = copies, _ => {})
}

pub(crate) fn set_answered(call: &mut Call, tokens: String) {
    with_list_edit!(call, edit => edit.answered = tokens, Call::CounterAdd(add) => add.answered = tokens, _ => {})
}

pub(crate) fn is_resent(call: &Call) -> bool {
    with_list_edit!(call, edit => !edit.answered.is_empty(), _ => false)
}

pub(crate) fn is_only_seen(call: &Call) -> bool {
    with_list_edit!(call, edit => edit.only_seen, _ => false)
}

/// Whether it only takes away, has seen nothing, and is yet to say that it means just that.
pub(crate) fn is_empty(call: &Call) -> bool {
    matches!(call, Call::Remove(_) | Call::Unset(_))
        && call.token().is_empty()
        && after(call).is_empty()
        && !is_only_seen(call)
}

pub(crate) fn awaits_a_copy(call: &Call) -> bool {
    with_list_edit!(call, edit => edit.copies, Call::CounterAdd(add) => add.copies, _ => None) > Some(1)
}

/// Makes an edit that takes something away say `only_seen`.
pub(crate) fn limit_to_seen(call: &mut Call) {
    if takes(call) != Takes::Nothing {
        with_list_edit!(call, edit => edit.only_seen = true, _ => {})
    }
}

macro_rules! with_request {
    ($call:expr, $request:ident => $with_id:expr, $read:pat => $without_id:expr) => {
        with_list_edit! {
            $call,
            $request => $with_id,
            Call::Claim($request) => $with_id,
            Call::Release($request) => $with_id,
            Call::Keep($request) => $with_id,
            Call::Checkout($request) | Call::CheckoutExpecting($request) => $with_id,
            Call::Erase($request) => $with_id,
            Call::Outcome($request) => $with_id,
            Call::Read($read) => $without_id,
            Call::Receipt($read) => $without_id,
            Call::CounterAdd($request) => $with_id,
            Call::CounterTake($request) | Call::CounterTakeExactly($request) => $with_id,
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
        with_list_edit! {
            self,
            edit => &edit.list,
            Call::Claim(request) => &request.list,
            Call::Release(request) => &request.list,
            Call::Keep(request) => &request.list,
            Call::Checkout(request) | Call::CheckoutExpecting(request) => &request.list,
            Call::Erase(request) => &request.list,
            Call::Outcome(request) => &request.list,
            Call::Read(request) => &request.list,
            Call::Receipt(request) => &request.list,
            Call::CounterAdd(request) => &request.counter,
            Call::CounterTake(request) | Call::CounterTakeExactly(request) => &request.counter,
            Call::CounterReset(request) => &request.counter,
            Call::CounterOutcome(request) => &request.counter,
            Call::CounterRead(request) => &request.counter,
            Call::Join(request) => &request.list,
            Call::CounterJoin(request) => &request.counter,
        }
    }

    fn token(&self) -> &str {
        with_request!(self, request => &request.token, read => &read.token)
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
        with_list_edit!(self, _edit => true, other => matches!(other, Call::CounterAdd(_)))
    }

    fn asks_for_outcome(&self) -> bool {
        matches!(self, Call::Outcome(_) | Call::CounterOutcome(_))
    }
}

/// Empty for an error.
pub(crate) fn token_of(answer: &Answer) -> &str {
    match answer {
        Answer::Edited(edited) => &edited.token,
        Answer::Decided(decided) => &decided.token,
        Answer::Shown(shown) => &shown.token,
        Answer::Recorded(recorded) => &recorded.token,
        Answer::CounterDecided(decided) => &decided.token,
        Answer::CounterShown(shown) => &shown.token,
        Answer::CounterRecorded(recorded) => &recorded.token,
        Answer::Joined(joined) => &joined.token,
        Answer::Error(_) => "",
    }
}

/// Whether the answer is an error, or of the kind that the call asks for and under its id.
pub(crate) fn fits(call: &Call, answer: &Answer) -> bool {
    let is_own = |id: &str| call.id().is_some_and(|own| own == id || parse_id(own) == parse_id(id));
    match answer {
        Answer::Error(_) => true,
        Answer::Edited(edited) => call.is_edit() && is_own(&edited.id),
        Answer::Decided(decided) => {
            matches!(
                call,
                Call::Claim(_)
                    | Call::Release(_)
                    | Call::Keep(_)
                    | Call::Checkout(_)
                    | Call::CheckoutExpecting(_)
                    | Call::Erase(_)
            ) && is_own(&decided.id)
        }
        Answer::Shown(_) => matches!(call, Call::Read(_)),
        Answer::Recorded(_) => matches!(call, Call::Outcome(_) | Call::Receipt(_)),
        Answer::CounterDecided(decided) => {
            matches!(call, Call::CounterTake(_) | Call::CounterTakeExactly(_) | Call::CounterReset(_))
                && is_own(&decided.id)
        }
        Answer::CounterShown(_) => matches!(call, Call::CounterRead(_)),
        Answer::CounterRecorded(_) => matches!(call, Call::CounterOutcome(_)),
        Answer::Joined(_) => is_join(call),
    }
}

pub(crate) fn is_join(call: &Call) -> bool {
    matches!(call, Call::Join(_) | Call::CounterJoin(_))
}
