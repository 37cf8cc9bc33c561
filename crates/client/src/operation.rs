//! An operation that has not been sent yet: choose its options, then await it.

use std::marker::PhantomData;
use std::pin::Pin;

use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{
    CounterDecided, CounterRecorded, CounterShown, Decided, Edited, ErrorCode, Recorded, Shown,
};

use crate::call::token_of;
use crate::{CallExt, Error, Session, Submission, new_id};

#[must_use = "an operation is sent when it is awaited"]
pub struct Operation<A> {
    session: Session,
    call: Call,
    answer: PhantomData<fn() -> A>,
}

impl<A> Operation<A> {
    pub(crate) fn new(session: &Session, mut call: Call) -> Self {
        if let Some(id) = call.id_mut().filter(|id| id.is_empty()) {
            *id = new_id();
        }
        Self { session: session.clone(), call, answer: PhantomData }
    }

    /// Sends it under this id: that of an [`Error::Unknown`], or one that the caller stored beforehand.
    pub fn id(mut self, id: impl Into<String>) -> Self {
        if let Some(own) = self.call.id_mut() {
            *own = id.into();
        }
        self
    }

    async fn send(self, expected: fn(Answer) -> Option<A>) -> Result<A, Error> {
        let Self { session, mut call, .. } = self;
        let (token, sent) = session.tokens().send();
        *call.token_mut() = token;
        let id = call.id().unwrap_or_default().to_owned();
        let answer = session
            .client
            .call(Submission { call, route: session.route.clone(), session: session.number() })
            .await?;
        session.tokens().answered(sent, token_of(&answer));
        expected(answer).ok_or_else(|| Error::Unknown {
            id,
            last: trellis_api::Error::new(ErrorCode::Unknown, "the node gave the wrong kind of answer"),
        })
    }
}

impl Operation<Decided> {
    /// Whose edits it must see, beyond the session's own.
    pub fn sync(mut self, sync: trellis_api::Sync) -> Self {
        match &mut self.call {
            Call::Claim(request) => request.set_sync(sync),
            Call::Release(request) => request.set_sync(sync),
            Call::Checkout(request) => request.set_sync(sync),
            _ => {}
        }
        self
    }

    /// Leaves the list out of the answer.
    pub fn brief(mut self) -> Self {
        match &mut self.call {
            Call::Claim(request) => request.brief = true,
            Call::Release(request) => request.brief = true,
            Call::Checkout(request) => request.brief = true,
            _ => {}
        }
        self
    }
}

impl Operation<CounterDecided> {
    /// Whose additions it must see, beyond the session's own.
    pub fn sync(mut self, sync: trellis_api::Sync) -> Self {
        match &mut self.call {
            Call::CounterTake(request) => request.set_sync(sync),
            Call::CounterReset(request) => request.set_sync(sync),
            _ => {}
        }
        self
    }
}

macro_rules! awaits_to {
    ($($kind:ident),*) => {$(
        impl IntoFuture for Operation<$kind> {
            type Output = Result<$kind, Error>;
            type IntoFuture = Pin<Box<dyn Future<Output = Self::Output> + Send>>;

            fn into_future(self) -> Self::IntoFuture {
                Box::pin(self.send(|answer| if let Answer::$kind(answer) = answer { Some(answer) } else { None }))
            }
        }
    )*};
}
awaits_to!(Edited, Decided, Shown, Recorded, CounterDecided, CounterShown, CounterRecorded);
