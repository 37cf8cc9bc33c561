//! One shopper's view of one list. It never goes back in time, whichever node answers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{
    AddRequest, ChangeRequest, CheckoutRequest, ClaimRequest, CounterJoinRequest, Decided, Edited,
    JoinRequest, OutcomeRequest, ReadRequest, Recorded, ReleaseRequest, RemoveRequest, SetRequest, Shown,
};

use crate::call;
use crate::past::Past;
use crate::terms::{Subject, Terms, joined};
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

    /// Carries on from a [`Self::token`] or that of an [`Error::Unknown`], perhaps of another process.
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

    // Gains other sessions' latest edits (wait not measured apart). Not the usual read, since it needs a majority;
    // use it when a stale answer will not do. No journal entry covers it.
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

    pub(crate) fn subject(&self) -> Subject {
        (self.list.clone(), self.is_of_counter)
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

    /// A token for what a new `remove` or `set` is to take: the session's `own`, and all that some replica has.
    ///
    /// A replica that will not show the list still takes an edit, whose token serves as well. If that fails too, the
    /// call goes on with what the session has seen. With nothing at all it fails, since it could take nothing.
    pub(crate) async fn find(&self, own: &str, item: &str, edit: &Terms) -> Result<Option<Arc<str>>, Error> {
        let mut found = self.glance(Duration::ZERO, edit).await;
        let deadline = if own.is_empty() { edit.deadline } else { self.halfway(edit) };
        if found.is_empty() && (own.is_empty() || Instant::now() < deadline) {
            match self.token_from(call::empty_change(&self.list, item), deadline).await {
                Ok(token) => found = token,
                Err(error) if own.is_empty() => return Err(Error::without_effect(error.last().clone())),
                Err(_) => {}
            }
        }
        Ok(joined(own, &found))
    }

    /// The token of the list at some replica, or nothing. The read carries no token, so that it waits for nothing.
    pub(crate) async fn glance(&self, max_age: Duration, edit: &Terms) -> String {
        let read = Call::Read(ReadRequest { list: self.list(), ..Default::default() });
        self.past.glance(async { self.token_from(read, self.halfway(edit)).await.ok() }, max_age).await
    }

    /// What precedes an edit leaves it half of its time.
    fn halfway(&self, edit: &Terms) -> Instant {
        edit.deadline - self.client.deadline / 2
    }

    /// Makes a call of which the caller is told nothing.
    async fn token_from(&self, call: Call, deadline: Instant) -> Result<String, Error> {
        let now = Instant::now();
        let terms = Terms::new(&call, &self.client.clock, now, deadline.saturating_duration_since(now));
        let mut answer = self.send(terms, call).await?;
        Ok(call::token_mut(&mut answer).map(std::mem::take).unwrap_or_default())
    }
}
