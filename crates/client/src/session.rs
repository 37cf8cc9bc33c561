//! One shopper's view of one list. It never goes back in time, whichever node answers.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use trellis_api::request::Call;
use trellis_api::{
    AddRequest, ChangeRequest, CheckoutRequest, ClaimRequest, Decided, Edited, OutcomeRequest, ReadRequest,
    Recorded, ReleaseRequest, RemoveRequest, SetRequest, Shown,
};

use crate::{Client, Operation, Route, Tokens, Watch};

/// Each operation sees all those of the session that were answered before it was awaited.
/// Operations may run concurrently, and clones are the same session.
#[derive(Clone)]
pub struct Session {
    pub(crate) client: Client,
    pub(crate) list: Arc<str>,
    pub(crate) route: Route,
    number: u64,
    tokens: Arc<Mutex<Tokens>>,
}

impl Session {
    pub(crate) fn new(client: Client, list: Arc<str>, number: u64) -> Self {
        Self { client, list, route: Route::Nearest, number, tokens: Arc::default() }
    }

    /// The same session, sending its operations by this route.
    pub fn via(&self, route: Route) -> Self {
        Self { route, ..self.clone() }
    }

    /// Carries on from a [`Self::token`], perhaps of another process.
    pub fn resume(self, token: &str) -> Self {
        self.tokens().join(token);
        self
    }

    /// All that the session has seen.
    pub fn token(&self) -> String {
        self.tokens().send().0
    }

    /// Drops what the session has seen: the way on after `session_lost`.
    pub fn forget(&self) {
        self.tokens().clear();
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

    /// The outcome recorded for the ordered operation with this id.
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

    pub(crate) fn tokens(&self) -> MutexGuard<'_, Tokens> {
        self.tokens.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
