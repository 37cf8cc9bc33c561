//! One shopper's view of one list. It never goes back in time, whichever node answers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{
    AddRequest, ChangeRequest, CheckoutRequest, ClaimRequest, CounterJoinRequest, Decided, Edited,
    JoinRequest, OutcomeRequest, ReadRequest, Recorded, ReleaseRequest, RemoveRequest, SetRequest, Shown,
};

use crate::past::Past;
use crate::terms::Terms;
use crate::{Client, Error, Operation, Route, Sent, Submission, Watch};

/// Each operation sees all those of the session that were answered before it was awaited.
/// Operations may run concurrently, and clones are the same session.
#[derive(Clone)]
pub struct Session {
    pub(crate) client: Client,
    pub(crate) list: Arc<str>,
    pub(crate) route: Route,
    number: u64,
    is_of_counter: bool,
    pub(crate) past: Arc<Past>,
}

impl Session {
    pub(crate) fn new(client: Client, list: Arc<str>, number: u64) -> Self {
        Self { client, list, route: Route::Nearest, number, is_of_counter: false, past: Arc::default() }
    }

    pub(crate) fn of_counter(self) -> Self {
        Self { is_of_counter: true, ..self }
    }

    /// The same session, sending its operations by this route.
    pub fn via(&self, route: Route) -> Self {
        Self { route, ..self.clone() }
    }

    /// Carries on from a [`Self::token`], perhaps of another process.
    pub fn resume(self, token: &str) -> Self {
        self.past.resume(token);
        self
    }

    /// All that the session has seen.
    pub fn token(&self) -> String {
        self.past.token()
    }

    /// Drops what the session has seen: the way on without edits that are out of reach.
    /// After `session_lost` it has done so by itself.
    pub fn forget(&self) {
        self.past.forget();
    }

    /// Names the session to the observer. Unique in this process.
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn add(&self, item: impl Into<String>, quantity: i64) -> Operation<Edited> {
        let (list, item) = (self.list(), item.into());
        Operation::new(
            self,
            Call::Add(AddRequest { list, item, quantity: Some(quantity), ..Default::default() }),
        )
    }

    pub fn change(&self, item: impl Into<String>, by: i64) -> Operation<Edited> {
        let (list, item) = (self.list(), item.into());
        Operation::new(self, Call::Change(ChangeRequest { list, item, by, ..Default::default() }))
    }

    pub fn set(&self, item: impl Into<String>, quantity: i64) -> Operation<Edited> {
        let (list, item) = (self.list(), item.into());
        Operation::new(self, Call::Set(SetRequest { list, item, quantity, ..Default::default() }))
    }

    pub fn remove(&self, item: impl Into<String>) -> Operation<Edited> {
        let (list, item) = (self.list(), item.into());
        Operation::new(self, Call::Remove(RemoveRequest { list, item, ..Default::default() }))
    }

    /// Losing is an answer, not an error: look at the outcome's verdict.
    pub fn claim(&self, item: impl Into<String>, shopper: impl Into<String>) -> Operation<Decided> {
        let (list, item, shopper) = (self.list(), item.into(), shopper.into());
        Operation::new(self, Call::Claim(ClaimRequest { list, item, shopper, ..Default::default() }))
    }

    pub fn release(&self, item: impl Into<String>, shopper: impl Into<String>) -> Operation<Decided> {
        let (list, item, shopper) = (self.list(), item.into(), shopper.into());
        Operation::new(self, Call::Release(ReleaseRequest { list, item, shopper, ..Default::default() }))
    }

    pub fn checkout(&self, shopper: impl Into<String>, round: u64) -> Operation<Decided> {
        let (list, shopper) = (self.list(), shopper.into());
        Operation::new(self, Call::Checkout(CheckoutRequest { list, shopper, round, ..Default::default() }))
    }

    pub fn read(&self) -> Operation<Shown> {
        Operation::new(self, Call::Read(ReadRequest { list: self.list(), ..Default::default() }))
    }

    /// Shows what a claim sent now would see. Needs a majority.
    pub fn read_ordered(&self) -> Operation<Shown> {
        Operation::new(
            self,
            Call::Read(ReadRequest { list: self.list(), ordered: true, ..Default::default() }),
        )
    }

    /// The outcome recorded for the ordered operation with this id. If there is none so far, that is
    /// [`Error::Unknown`]: only making the call again under its id settles it.
    pub fn outcome(&self, id: impl Into<String>) -> Operation<Recorded> {
        Operation::new(
            self,
            Call::Outcome(OutcomeRequest { list: self.list(), id: id.into(), ..Default::default() }),
        )
    }

    /// The list now, and again whenever it changes.
    pub fn watch(&self) -> Watch {
        Watch::new(self.clone())
    }

    fn list(&self) -> String {
        self.list.to_string()
    }

    pub(crate) async fn send(&self, terms: Terms, call: Call) -> Result<Answer, Error> {
        self.client.call_on(terms, Submission { call, route: self.route.clone(), session: self.number }).await
    }

    pub(crate) async fn token_to_send(&self, deadline: Instant) -> Result<(String, Sent), Error> {
        let join = async |token| {
            let call = match self.is_of_counter {
                true => Call::CounterJoin(CounterJoinRequest { counter: self.list(), token }),
                false => Call::Join(JoinRequest { list: self.list(), token }),
            };
            self.token_from(call, deadline).await
        };
        self.past.to_send(join).await
    }

    /// The session's `own` token, and that of the list at some replica. The read carries none, so that it waits for
    /// nothing. The edit keeps half of its time, and goes even if the read fails.
    pub(crate) async fn glance(&self, own: &str, max_age: Duration, edit: &Terms) -> Option<Arc<str>> {
        let deadline = edit.deadline - self.client.deadline / 2;
        let read = Call::Read(ReadRequest { list: self.list(), ..Default::default() });
        let glance = self.past.glance(async { self.token_from(read, deadline).await.ok() }, max_age).await;
        Some(format!("{own},{glance}").trim_matches(',')).filter(|both| !both.is_empty()).map(Into::into)
    }

    /// Makes a call of which the caller is told nothing.
    async fn token_from(&self, call: Call, deadline: Instant) -> Result<String, Error> {
        let now = Instant::now();
        let terms = Terms::new(&call, &self.client.clock, now, deadline.saturating_duration_since(now));
        let mut answer = self.send(terms, call).await?;
        Ok(crate::call::token_mut(&mut answer).map(std::mem::take).unwrap_or_default())
    }
}
