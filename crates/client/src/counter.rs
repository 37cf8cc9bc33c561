//! A session on one counter: additions merge freely, while resetting and taking are ordered.

use trellis_api::request::Call;
use trellis_api::{
    CounterAddRequest, CounterDecided, CounterOutcomeRequest, CounterReadRequest, CounterRecorded,
    CounterResetRequest, CounterShown, CounterTakeRequest, Edited,
};

use crate::{Error, Operation, Route, Session};

/// It keeps tokens and makes ids as a [`Session`] does, and clones are the same session.
#[derive(Clone)]
pub struct Counter(pub(crate) Session);

/// The counter of the session's name, by its route. The session must have been used for no list.
impl From<Session> for Counter {
    fn from(session: Session) -> Self {
        Self(session.of_counter())
    }
}

impl Counter {
    pub fn via(&self, route: Route) -> Self {
        Self(self.0.via(route))
    }

    /// As [`Session::with_copies`].
    pub fn with_copies(&self, copies: u32) -> Self {
        Self(self.0.with_copies(copies))
    }

    pub fn resume(self, token: &str) -> Self {
        Self(self.0.resume(token))
    }

    pub fn token(&self) -> String {
        self.0.token()
    }

    pub fn forget(&self) {
        self.0.forget();
    }

    /// The amount may be negative.
    pub fn add(&self, amount: i64) -> Operation<Edited> {
        let request = CounterAddRequest { counter: self.name(), amount: Some(amount), ..Default::default() };
        Operation::new(&self.0, Call::CounterAdd(request))
    }

    /// As [`Session::send`].
    pub async fn send(&self, prepared: &str) -> Result<Edited, Error> {
        self.0.send(prepared).await
    }

    /// Takes this much, or what there is if that is less.
    pub fn take(&self, amount: i64) -> Operation<CounterDecided> {
        let request = CounterTakeRequest { counter: self.name(), amount, ..Default::default() };
        Operation::new(&self.0, Call::CounterTake(request))
    }

    /// Takes away all that it sees. Additions that it does not see count afterwards.
    pub fn reset(&self) -> Operation<CounterDecided> {
        let request = CounterResetRequest { counter: self.name(), ..Default::default() };
        Operation::new(&self.0, Call::CounterReset(request))
    }

    pub fn read(&self) -> Operation<CounterShown> {
        let request = CounterReadRequest { counter: self.name(), ..Default::default() };
        Operation::new(&self.0, Call::CounterRead(request))
    }

    // Gains other sessions' latest edits (wait not measured apart). Not the usual read, since it needs a majority;
    // use it when a stale answer will not do. No journal entry covers it.
    /// Shows what a take sent now would see. Needs a majority.
    pub fn read_ordered(&self) -> Operation<CounterShown> {
        let request = CounterReadRequest { counter: self.name(), ordered: true, ..Default::default() };
        Operation::new(&self.0, Call::CounterRead(request))
    }

    /// The outcome recorded for the take or reset with this id.
    pub fn outcome(&self, id: impl Into<String>) -> Operation<CounterRecorded> {
        let request = CounterOutcomeRequest { counter: self.name(), id: id.into(), ..Default::default() };
        Operation::new(&self.0, Call::CounterOutcome(request))
    }

    fn name(&self) -> String {
        self.0.list.to_string()
    }
}
