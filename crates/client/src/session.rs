//! One shopper's view of one list. It never goes back in time, whichever node answers.

use std::sync::Arc;
use std::time::Instant;

use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{
    BatchEdit, BatchRequest, CheckoutRequest, ClaimRequest, CounterJoinRequest, Decided, Edited,
    EraseRequest, ErrorCode, JoinRequest, KeepRequest, OutcomeRequest, ReadRequest, ReceiptRequest, Recorded,
    ReleaseRequest, Shown,
};

use crate::client::Ended;
use crate::edit::{self, preparing, sealed, sending};
use crate::outbox::{Outbox, Store};
use crate::past::Past;
use crate::terms::Terms;
use crate::{CallExt, Client, Error, Operation, Route, Sent, Submission, Watch, call};

/// Each operation sees all those of the session that were answered before it was awaited.
/// Operations may run concurrently, and clones are the same session.
#[derive(Clone)]
pub struct Session {
    pub(crate) client: Client,
    pub(crate) list: Arc<str>,
    pub(crate) route: Route,
    copies: Option<u32>,
    number: u64,
    is_of_counter: bool,
    pub(crate) past: Arc<Past>,
}

impl Session {
    pub(crate) fn new(client: Client, list: Arc<str>, number: u64) -> Self {
        Self {
            client,
            list,
            route: Route::Nearest,
            copies: None,
            number,
            is_of_counter: false,
            past: Arc::default(),
        }
    }

    pub(crate) fn of_counter(self) -> Self {
        Self { is_of_counter: true, ..self }
    }

    /// The same session, sending its operations by this route.
    pub fn via(&self, route: Route) -> Self {
        Self { route, ..self.clone() }
    }

    // Two copies let an edit outlive its region's disk. Off, since each edit then waits a round trip to the nearest
    // region; use it where losing an edit matters more than that wait. See journal/two-copies.md.
    /// The same session. With 2, its edits are answered once a second region has them on disk, or else after at most a
    /// second. Each answer's `copies` says which.
    pub fn with_copies(&self, copies: u32) -> Self {
        Self { copies: Some(copies).filter(|it| *it != 1), ..self.clone() }
    }

    /// A new session on another list, with the same client and route.
    pub fn on_another(&self, list: impl Into<Arc<str>>) -> Self {
        self.client.session(list).via(self.route.clone())
    }

    /// Carries on from a [`Self::token`] or that of an [`Error::Unknown`], perhaps of another process.
    pub fn resume(self, token: &str) -> Self {
        let (mut tokens, mut edits) = (Vec::new(), Vec::new());
        for part in token.split(',').filter(|part| !part.is_empty()) {
            match sealed::parse(part).filter(|it| it.edit.list() == &*self.list) {
                Some(sealed) => edits.push(sealed),
                None => tokens.push(part),
            }
        }
        if !tokens.is_empty() {
            self.past.resume(&tokens.join(","));
        }
        edits.into_iter().for_each(|sealed| preparing::resume(&self, sealed));
        self
    }

    /// All that the session has seen.
    pub fn token(&self) -> String {
        self.past.untold_loss().unwrap_or_else(|| self.past.token())
    }

    /// Drops what the session has seen: the way on without edits that are out of reach.
    /// After `session_lost` it has done so by itself.
    pub fn forget(&self) {
        self.past.start_afresh();
    }

    /// Names the session to the observer. Unique in this process.
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn add(&self, item: impl Into<String>, quantity: i64) -> Operation<Edited> {
        self.edit(edit::add(item, quantity))
    }

    pub fn change(&self, item: impl Into<String>, by: i64) -> Operation<Edited> {
        self.edit(edit::change(item, by))
    }

    pub fn set(&self, item: impl Into<String>, quantity: i64) -> Operation<Edited> {
        self.edit(edit::set(item, quantity))
    }

    /// Takes the item's fields too.
    pub fn remove(&self, item: impl Into<String>) -> Operation<Edited> {
        self.edit(edit::remove(item))
    }

    /// Sets a text of up to 4 KiB. Without an item, the field is the list's own.
    pub fn put(
        &self,
        item: Option<&str>,
        field: impl Into<String>,
        text: impl Into<String>,
    ) -> Operation<Edited> {
        self.edit(edit::put(item, field, text))
    }

    pub fn unset(&self, item: Option<&str>, field: impl Into<String>) -> Operation<Edited> {
        self.edit(edit::unset(item, field))
    }

    /// Up to 100 [edits](crate::edit) under one id, in order. All show, or none.
    pub fn batch(&self, edits: impl IntoIterator<Item = BatchEdit>) -> Operation<Edited> {
        let (list, edits) = (self.list(), edits.into_iter().collect());
        Operation::new(self, Call::Batch(BatchRequest { list, edits, ..Default::default() }))
    }

    /// Sends what [`Operation::prepare`] gave, in any process and any library. It may have been sent before, so it
    /// fails with [`Error::Unknown`] where it would be refused.
    pub async fn send(&self, prepared: &str) -> Result<Edited, Error> {
        let is_own = |sealed::Sealed { edit, .. }: &sealed::Sealed| {
            edit.list() == &*self.list && matches!(edit, Call::CounterAdd(_)) == self.is_of_counter
        };
        let Some(mut sealed) = sealed::parse(prepared).filter(is_own) else {
            let why =
                format!("this is no prepared edit of {}; send the whole text that `prepare` gave", self.list);
            return Err(Error::refused(ErrorCode::Invalid, why));
        };
        preparing::unpack(self, &mut sealed);
        let id = sealed.edit.id().unwrap_or_default().to_owned();
        let sending = sending::perform(self.clone(), sealed.edit, sending::Kind::Sealed(sealed.cluster));
        match self.unless_lost(&id, sending).await? {
            Answer::Edited(edited) => Ok(edited),
            _ => unreachable!("the pipeline gives only answers that fit their calls"),
        }
    }

    /// Losing is an answer, not an error: look at the outcome's verdict.
    pub fn claim(&self, item: impl Into<String>, shopper: impl Into<String>) -> Operation<Decided> {
        let (list, item, shopper) = (self.list(), item.into(), shopper.into());
        Operation::new(self, Call::Claim(ClaimRequest { list, item, shopper, ..Default::default() }))
    }

    /// Wins all of up to 100 items, or none. The outcome has their `quantities`, or else the first `item` in the way.
    pub fn claim_all(
        &self,
        items: impl IntoIterator<Item: Into<String>>,
        shopper: impl Into<String>,
    ) -> Operation<Decided> {
        let (list, items, shopper) =
            (self.list(), items.into_iter().map(Into::into).collect(), shopper.into());
        Operation::new(self, Call::Claim(ClaimRequest { list, items, shopper, ..Default::default() }))
    }

    /// Confirms a claim that the shopper holds, so that it no longer ends by itself. With [`Operation::for_seconds`] it gets a new end.
    pub fn keep(&self, item: impl Into<String>, shopper: impl Into<String>) -> Operation<Decided> {
        self.keep_all([item], shopper)
    }

    /// The same for up to 100 items. If one is not held, the outcome has that `item`, and nothing changes.
    pub fn keep_all(
        &self,
        items: impl IntoIterator<Item: Into<String>>,
        shopper: impl Into<String>,
    ) -> Operation<Decided> {
        let (list, items, shopper) =
            (self.list(), items.into_iter().map(Into::into).collect(), shopper.into());
        Operation::new(self, Call::Keep(KeepRequest { list, items, shopper, ..Default::default() }))
    }

    pub fn release(&self, item: impl Into<String>, shopper: impl Into<String>) -> Operation<Decided> {
        let (list, item, shopper) = (self.list(), item.into(), shopper.into());
        Operation::new(self, Call::Release(ReleaseRequest { list, item, shopper, ..Default::default() }))
    }

    pub fn checkout(&self, shopper: impl Into<String>, round: u64) -> Operation<Decided> {
        let (list, shopper) = (self.list(), shopper.into());
        Operation::new(self, Call::Checkout(CheckoutRequest { list, shopper, round, ..Default::default() }))
    }

    /// Takes all the items, fields, claims and receipts that it sees, for good, and opens the next round.
    pub fn erase(&self) -> Operation<Decided> {
        Operation::new(self, Call::Erase(EraseRequest { list: self.list(), ..Default::default() }))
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

    /// The checkout that ended this round, with its shopper. It is refused with `not_found` while the round has not
    /// ended, and with `id_expired` once the receipt is no longer kept, which is after a day.
    pub fn receipt(&self, round: u64) -> Operation<Recorded> {
        Operation::new(self, Call::Receipt(ReceiptRequest { list: self.list(), round, ..Default::default() }))
    }

    /// The list now, and again whenever it changes.
    pub fn watch(&self) -> Watch {
        Watch::new(self.clone())
    }

    /// Opens this list's queue of edits in `store`, and sends them through this session.
    pub async fn outbox(&self, store: impl Store) -> std::io::Result<Outbox> {
        Outbox::open(self.clone(), store).await
    }

    fn edit(&self, edit: BatchEdit) -> Operation<Edited> {
        Operation::new(
            self,
            edit::single(self.list(), edit).expect("each constructor gives all of its fields"),
        )
    }

    fn list(&self) -> String {
        self.list.to_string()
    }

    /// Makes a caller's call, unless that is the first since the session has lost its tokens.
    pub(crate) async fn unless_lost(
        &self,
        given_id: &str,
        call: impl Future<Output = Result<Answer, Error>>,
    ) -> Result<Answer, Error> {
        let result = match self.past.check_loss().map_err(Error::Refused) {
            Ok(()) => call.await,
            Err(error) if given_id.is_empty() => Err(error),
            Err(error) => Err(error.under_given_id(given_id)),
        };
        if let Ok(Answer::Edited(_)) = result {
            self.past.unshown(|it| it.made += 1);
        }
        result.inspect_err(|error| self.past.note_told(error.last()))
    }

    pub(crate) async fn submit(&self, terms: Terms, mut call: Call) -> Ended {
        call::set_copies(&mut call, self.copies);
        let mut ended = self
            .client
            .submit(terms, Submission { call, route: self.route.clone(), session: self.number })
            .await;
        // It is no part of the edit, which may be stored and compared with a repeat.
        call::set_copies(&mut ended.call, None);
        // A node from before format 6 ignores the wish, and answers once its own disk has the edit.
        if let (Ok(Answer::Edited(edited)), Some(_)) = (&mut ended.result, self.copies) {
            edited.copies.get_or_insert(1);
        }
        ended
    }

    pub(crate) async fn token_to_send(&self, deadline: Instant) -> Result<(String, Sent), Error> {
        self.past.to_send(|tokens| self.join(tokens, deadline)).await
    }

    /// Asks a node for one token in place of many.
    pub(crate) async fn join(&self, token: String, deadline: Instant) -> Result<String, Error> {
        let call = match self.is_of_counter {
            true => Call::CounterJoin(CounterJoinRequest { counter: self.list(), token }),
            false => Call::Join(JoinRequest { list: self.list(), token }),
        };
        let answer = self.submit(Terms::new(&call, deadline), call).await.result?;
        Ok(call::token_of(&answer).into())
    }
}
