//! An operation that has not been sent yet: choose its options, then await it.

use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Instant;

use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{
    CounterDecided, CounterRecorded, CounterShown, Decided, Edited, ErrorCode, Recorded, Shown,
};

use crate::call::{self, Takes};
use crate::clock::{Moment, parse_id};
use crate::past::{self, Place};
use crate::terms::{
    AFTER_REPLAY, FirstCopy, GLANCE_LASTS, HANDED_OVER_AFTER, Handover, ID_AHEAD, LATE_AFTER, NOTHING_SEEN,
    Terms, joined,
};
use crate::{CallExt, Error, Session};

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
    /// Either way it may have been sent before. So it fails with [`Error::Unknown`] where it would be refused, and a
    /// `remove` or `set` takes only what the session has been shown, has added itself, or was resumed with.
    pub fn id(mut self, id: impl Into<String>) -> Self {
        if let Some(own) = self.call.id_mut() {
            *own = id.into();
        }
        self
    }
}

async fn perform(session: Session, mut call: Call) -> Result<Answer, Error> {
    let client = &session.client;
    let mut terms = Terms::new(&call, &client.clock, Instant::now(), client.deadline);
    let given = call.id().and_then(parse_id);
    let given_edit = given.filter(|_| call.is_edit());
    let not_sent = |error: Error| {
        let Some(id) = given else { return error };
        let mut error = error.under_given_id(&id.to_string());
        // The next process needs the terms as much as this one did.
        if let (Error::Unknown { token, .. }, Some(handover)) = (&mut error, session.past.handover(id)) {
            *token = format!("{},{handover}", session.token()).trim_start_matches(',').into();
        }
        error
    };
    let mut first = given_edit.and_then(|id| client.first_copies().get(session.subject(), id));
    if first.is_none() && given_edit.is_some_and(|id| client.clock.is_ahead(id)) {
        return Err(not_sent(Error::refused(ErrorCode::Invalid, ID_AHEAD)));
    }
    first = first.or_else(|| {
        let Handover { writer, number, made_millis, seen, .. } = session.past.handover(given_edit?)?;
        // It always counts as late, since both times may be from a device that is fast.
        let latest =
            Moment::at(Instant::now()).unix_millis().saturating_sub(HANDED_OVER_AFTER.as_millis() as u64);
        let made = terms.made.no_later_than(latest).no_later_than(made_millis.unwrap_or(u64::MAX));
        // The text of a handover leaves out an empty token. Without one, a removal would go with the session's.
        let seen = seen.or_else(|| (call::takes(&call) == Takes::All).then(|| "".into()));
        Some(FirstCopy { writer, number, made, seen })
    });
    // Edits are numbered in the order in which they were made, so this comes before anything is awaited.
    let place = (call.is_edit() && first.is_none()).then(|| session.past.place_edit());
    let (token, sent) = session.token_to_send(terms.deadline).await.map_err(not_sent)?;
    let takes = call::takes(&call);
    if let Some(Place { writer, number, shown }) = place {
        if let Some((_, item)) = call::unlimited_removal(&call).filter(|_| !terms.is_given) {
            terms.found = session.find(&token, item, &terms).await?;
        }
        let seen = seen_before(&session, takes, shown, &token, &terms).await.map_err(not_sent)?;
        first = Some(FirstCopy { writer, number, made: terms.made, seen });
    }
    if let Some(first) = &first {
        if let Some(id) = given {
            client.first_copies().remember(session.subject(), id, first.clone(), &client.clock);
        }
        call.number(&first.writer, first.number);
        (terms.made, terms.seen) = (first.made, first.seen.clone());
    }
    let own = if first.is_some() { token.clone() } else { String::new() };
    *call.token_mut() = token;
    let mut result = session.send(terms, call).await;
    match &mut result {
        Ok(answer) => {
            if given.is_some() && has_later_list(answer) {
                session.past.note_replay();
            }
            let shows_list =
                matches!(answer, Answer::Shown(_) | Answer::Decided(Decided { list: Some(_), .. }));
            session.past.answered(sent, call::token_mut(answer).map_or("", |token| token), shows_list).await;
            if let Some(first) = &first {
                if let Answer::Edited(edited) = answer
                    && let Some(id) = parse_id(&edited.id).filter(|_| takes != Takes::Nothing)
                {
                    client.first_copies().remember(session.subject(), id, first.clone(), &client.clock);
                }
                session.past.take_edit_of(&first.writer);
            }
        }
        Err(error) if error.last().code() == ErrorCode::SessionLost => session.past.lose(sent),
        Err(_) => {}
    }
    if let (Err(Error::Unknown { id, token, .. }), Some(first)) = (&mut result, first)
        && let Some(id) = parse_id(id)
    {
        let FirstCopy { writer, number, made, seen } = first.clone();
        let own_terms = Handover { id, writer, number, made_millis: Some(made.unix_millis()), seen };
        let handover = session.past.handover(id).unwrap_or(own_terms);
        *token = format!("{own},{handover}").trim_start_matches(',').into();
        client.first_copies().remember(session.subject(), id, first, &client.clock);
    }
    result
}

/// Whether it answers a repeated ordered operation, and with a later list than the first answer had.
fn has_later_list(answer: &Answer) -> bool {
    matches!(answer, Answer::Decided(Decided { list: Some(list), outcome: Some(outcome), .. }) if list.position > outcome.position)
}

/// The token for the edit's copies that leave again, or late. `own` is the session's.
async fn seen_before(
    session: &Session,
    takes: Takes,
    shown: past::Shown,
    own: &str,
    terms: &Terms,
) -> Result<Option<Arc<str>>, Error> {
    let age = terms.made.age(Instant::now());
    Ok(match shown {
        _ if takes == Takes::Nothing => None,
        _ if terms.is_given && session.past.since_replay().is_some_and(|since| age > since + LATE_AFTER) => {
            return Err(Error::refused(ErrorCode::Invalid, AFTER_REPLAY));
        }
        past::Shown::Lists(token) => Some(token),
        past::Shown::Many => Some(own.into()),
        _ if !terms.is_given && takes == Takes::All => terms.found.clone(),
        _ if !terms.is_given => joined(own, &session.glance(GLANCE_LASTS, terms).await),
        // Reading now could show what was added after the first copy, so the caller's word is all that there is.
        past::Shown::Resumed(token) => Some(token),
        past::Shown::Nothing if takes == Takes::Part && age <= LATE_AFTER => None,
        past::Shown::Nothing if takes == Takes::Part || own.is_empty() || !session.past.has_edited() => {
            return Err(Error::refused(ErrorCode::Invalid, NOTHING_SEEN));
        }
        past::Shown::Nothing => Some("".into()),
    })
}

impl Operation<Decided> {
    // `sync`: "session" cut a claim's p50 from 127-159 ms to 98-148, but can miss others' edits; use it where those
    // do not matter (journal/one-round-trip.md). "all" misses none (wait not measured), but fails while a region is
    // away; use it where a refusal is the lesser harm (journal/succession.md).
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

    // `brief` saves sending the list (gain not measured). Off, so that the answer shows the agreed list; use it on
    // long lists. No journal entry covers it.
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
    // `Operation<Decided>::sync` says what each level gains, and when to use it. None was measured on counters.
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
                Box::pin(async {
                    match perform(self.session, self.call).await? {
                        Answer::$kind(answer) => Ok(answer),
                        _ => unreachable!("the pipeline gives only answers that fit their calls"),
                    }
                })
            }
        }
    )*};
}
awaits_to!(Edited, Decided, Shown, Recorded, CounterDecided, CounterShown, CounterRecorded);

#[cfg(test)]
mod tests;
