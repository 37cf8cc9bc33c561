//! An operation that has not been sent yet: choose its options, then await it.

use std::marker::PhantomData;
use std::pin::Pin;

use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{
    CheckoutRequest, CounterDecided, CounterRecorded, CounterShown, CounterTakeRequest, Decided, Edited,
    Expected, Item, Recorded, Shown,
};

use crate::clock::parse_id;
use crate::edit::{preparing, sending};
use crate::{CallExt, Error, Session, asking, call};

/// Dropping its future stops its retries, but an attempt that has left may still take effect.
#[must_use = "an operation is sent when it is awaited"]
pub struct Operation<A> {
    session: Session,
    call: Call,
    answer: PhantomData<fn() -> A>,
}

impl<A> Operation<A> {
    pub(crate) fn new(session: &Session, call: Call) -> Self {
        Self { session: session.clone(), call, answer: PhantomData }
    }

    /// Sends it under this id: that of an [`Error::Unknown`], or one that the caller stored beforehand.
    ///
    /// Either way it may have been sent before. So it fails with [`Error::Unknown`] where it would be refused, and an edit
    /// takes only what the session has seen. If its replica has more that matters, the error's `last` is `stale_token`.
    pub fn id(mut self, id: impl Into<String>) -> Self {
        if let Some(own) = self.call.id_mut() {
            let id = id.into();
            *own = parse_id(&id).map_or(id, |id| id.to_string());
        }
        self
    }
}

async fn perform(session: Session, call: Call) -> Result<Answer, Error> {
    match call.is_edit() {
        true => sending::perform(session, call, sending::Kind::New).await,
        false => asking::perform(&session, call).await,
    }
}

impl Operation<Edited> {
    /// Takes what the session has seen and leaves the rest, whatever else its replica has.
    pub fn only_seen(mut self) -> Self {
        call::limit_to_seen(&mut self.call);
        self
    }

    // A writer gains 30 days in which to repeat the edit, in place of a minute. Off, since the list stores each writer
    // for as long (cost not measured); give one if the device may be offline. See journal/sealed-edits-in-libraries.md.
    /// Names the device, by up to 64 bytes that are random for each installation.
    pub fn writer(mut self, writer: impl Into<String>) -> Self {
        call::set_writer(&mut self.call, writer.into());
        self
    }

    /// Seals the edit with what the session has seen, and sends nothing. Any process may [`Session::send`] the text
    /// any number of times, and it counts once.
    ///
    /// The session's later edits of the item come after it, and send it if need be. So prepare only what you mean to send.
    ///
    /// An edit that [`Self::try_prepare`] would refuse gives a text that `send` refuses.
    pub fn prepare(self) -> String {
        let text = self.check_prepare().and_then(|()| preparing::prepare(&self.session, self.call));
        text.unwrap_or_else(|refusal| refusal.to_string())
    }

    /// The same, but refused with `too_large` if over 1,000 of the session's edits of its items have no answer,
    /// and with `behind` if it must take an edit that is pending in an outbox.
    pub fn try_prepare(self) -> Result<String, trellis_api::Error> {
        self.check_prepare().inspect_err(|refusal| self.session.past.note_told(refusal))?;
        preparing::prepare(&self.session, self.call)
    }

    fn check_prepare(&self) -> Result<(), trellis_api::Error> {
        // An increase means the same without the lost tokens, and `prepare` could not tell of the loss.
        if call::takes(&self.call) != call::Takes::Nothing {
            self.session.past.check_loss()?;
        }
        self.session.past.backlog(|it| it.check(&self.call))
    }
}

impl Operation<Decided> {
    /// Makes a claim, or the claims of a keep, end by themselves after so many seconds, up to a week.
    pub fn for_seconds(mut self, seconds: u32) -> Self {
        match &mut self.call {
            Call::Claim(request) => request.for_s = Some(seconds),
            Call::Keep(request) => request.for_s = Some(seconds),
            _ => {}
        }
        self
    }

    /// Lets a checkout win only if the list has just these items. Otherwise it is `changed`, and nothing is bought.
    pub fn expecting(mut self, items: impl IntoIterator<Item = Item>) -> Self {
        if let Call::Checkout(request) | Call::CheckoutExpecting(request) = self.call {
            let expect = Some(Expected { items: items.into_iter().collect() });
            self.call = Call::CheckoutExpecting(CheckoutRequest { expect, ..request });
        }
        self
    }

    // `sync`: "session" cut a claim's p50 from 127-159 ms to 98-148, but can miss others' edits; use it where those
    // do not matter (journal/one-round-trip.md). "all" misses none (wait not measured), but fails while a region is
    // away; use it where a refusal is the lesser harm (journal/succession.md).
    /// Whose edits it must see, beyond the session's own.
    pub fn sync(mut self, sync: trellis_api::Sync) -> Self {
        match &mut self.call {
            Call::Claim(request) => request.set_sync(sync),
            Call::Release(request) => request.set_sync(sync),
            Call::Keep(request) => request.set_sync(sync),
            Call::Checkout(request) | Call::CheckoutExpecting(request) => request.set_sync(sync),
            Call::Erase(request) => request.set_sync(sync),
            _ => {}
        }
        self
    }

    // `brief` saves sending the list (gain not measured). Off, so that the answer shows the agreed list; use it on
    // long lists. No journal entry covers it.
    /// Leaves the list out of the answer.
    pub fn brief(mut self) -> Self {
        match &mut self.call {
            Call::Claim(request) => request.brief = true,
            Call::Release(request) => request.brief = true,
            Call::Keep(request) => request.brief = true,
            Call::Checkout(request) | Call::CheckoutExpecting(request) => request.brief = true,
            Call::Erase(request) => request.brief = true,
            _ => {}
        }
        self
    }
}

impl Operation<CounterDecided> {
    /// Makes a take get the whole amount, or nothing.
    pub fn exact(mut self) -> Self {
        if let Call::CounterTake(request) = self.call {
            self.call = Call::CounterTakeExactly(CounterTakeRequest { exact: true, ..request });
        }
        self
    }

    // `Operation<Decided>::sync` says what each level gains, and when to use it. None was measured on counters.
    /// Whose additions it must see, beyond the session's own.
    pub fn sync(mut self, sync: trellis_api::Sync) -> Self {
        match &mut self.call {
            Call::CounterTake(request) | Call::CounterTakeExactly(request) => request.set_sync(sync),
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
                Box::pin(async move {
                    let id = self.call.id().unwrap_or_default().to_owned();
                    match self.session.unless_lost(&id, perform(self.session.clone(), self.call)).await? {
                        Answer::$kind(answer) => Ok(answer),
                        _ => unreachable!("the pipeline gives only answers that fit their calls"),
                    }
                })
            }
        }
    )*};
}
awaits_to!(Edited, Decided, Shown, Recorded, CounterDecided, CounterShown, CounterRecorded);
