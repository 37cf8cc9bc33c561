//! The fields that all kinds of call and answer share, and the ids that make a retry safe.

use std::time::{SystemTime, UNIX_EPOCH};

use trellis_api::request::Call;
use trellis_api::response::Answer;

/// A fresh UUIDv7 in text.
pub fn new_id() -> String {
    // `Uuid::now_v7` takes a process-wide lock and a system call, for an order within the millisecond that we don't need.
    let millis = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    let id = uuid::Builder::from_unix_timestamp_millis(millis, &rand::random()).into_uuid();
    id.hyphenated().encode_lower(&mut uuid::Uuid::encode_buffer()).to_owned()
}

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
}

macro_rules! with_request {
    ($call:expr, $request:ident => $with_id:expr, $read:pat => $without_id:expr) => {
        match $call {
            Call::Add($request) => $with_id,
            Call::Change($request) => $with_id,
            Call::Set($request) => $with_id,
            Call::Remove($request) => $with_id,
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
        matches!(self, Call::Add(_) | Call::Change(_) | Call::Set(_) | Call::Remove(_) | Call::CounterAdd(_))
    }

    fn asks_for_outcome(&self) -> bool {
        matches!(self, Call::Outcome(_) | Call::CounterOutcome(_))
    }
}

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

#[test]
fn ids_are_distinct_and_of_version_seven() {
    let id = new_id();
    assert_eq!(uuid::Uuid::parse_str(&id).unwrap().get_version_num(), 7);
    assert_ne!(id, new_id());
}
