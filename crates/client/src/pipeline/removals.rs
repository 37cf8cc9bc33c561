//! A new `remove` or `set` that no session has prepared.
//!
//! Sent as it is, its first copy could be held up, and take what is added after a repeat has finished the call. So it
//! goes with `only_seen`, and waits for a token that covers what a replica has now: that of a read or, if no replica
//! will show the list, that of an edit which changes nothing.

use std::time::Instant;

use trellis_api::ReadRequest;
use trellis_api::request::Call;

use super::attempts::Pending;
use super::{Finished, Pipeline, Submission};
use crate::terms::{Terms, joined};
use crate::{CallExt, Error, call};

pub(super) struct Removal {
    pub submission: Submission,
    pub terms: Terms,
}

impl<T> Pipeline<T> {
    pub(super) fn read_before(&mut self, removal: Removal, context: T, now: Instant) {
        let read = ReadRequest { list: removal.submission.call.list().into(), ..Default::default() };
        let halfway = removal.terms.deadline - self.options.deadline / 2;
        self.ask_before(Box::new(removal), Call::Read(read), halfway, context, now);
    }

    fn ask_before(
        &mut self,
        removal: Box<Removal>,
        mut call: Call,
        deadline: Instant,
        context: T,
        now: Instant,
    ) {
        let terms = Terms::new(&call, &self.clock, now, deadline.saturating_duration_since(now));
        terms.name(&mut call, &self.clock);
        let Submission { route, session, .. } = &removal.submission;
        let submission = Submission { call, route: route.clone(), session: *session };
        let mut pending = Pending::new(context, submission, terms, now);
        pending.precedes = Some(removal);
        self.start(pending, now);
    }

    /// Hands a call back to the owner, or goes on with the removal that it `precedes`.
    pub(super) fn finish(&mut self, finished: Finished<T>, precedes: Option<Box<Removal>>) {
        let Some(mut removal) = precedes else { return self.finished.push(finished) };
        let (Finished { context, call: asked, result, .. }, now) = (finished, Instant::now());
        let (call, deadline) = (&mut removal.submission.call, removal.terms.deadline);
        match (result, call::unlimited_removal(call)) {
            (Ok(mut answer), _) => {
                let found = joined(call.token_mut(), call::token_mut(&mut answer).map_or("", |token| token));
                let Removal { submission, terms } = *removal;
                self.start(Pending::new(context, submission, Terms { found, ..terms }, now), now);
            }
            (Err(_), Some((list, item))) if !asked.is_edit() => {
                let change = call::empty_change(list, item);
                self.ask_before(removal, change, deadline, context, now);
            }
            (Err(error), _) => {
                let (call, result) =
                    (removal.submission.call, Err(Error::without_effect(error.last().clone())));
                self.finished.push(Finished { context, call, result, repeated: false, node: None });
            }
        }
    }
}
