//! A session's read or ordered operation, from the call to its answer.

use std::time::Instant;

use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{Decided, ErrorCode};

use crate::client::Ended;
use crate::edit::resending;
use crate::terms::Terms;
use crate::{CallExt, Error, Sent, Session, call, parts, retry};

const STRANDED: ErrorCode = ErrorCode::SessionUnreachable;

struct Asking<'a> {
    session: &'a Session,
    terms: Terms,
    /// The number of the session's last answer before the call.
    answers: u64,
}

pub(crate) async fn perform(session: &Session, mut call: Call) -> Result<Answer, Error> {
    let (past, terms) = (&session.past, Terms::new(&call, Instant::now() + session.client.deadline));
    if call.is_ordered() {
        past.replays(|it| it.note_step(call.id().filter(|_| terms.is_given)));
    }
    let answers = past.log().answers();
    let mut asking = Asking { session, terms, answers };
    let (ended, sent) = loop {
        let (token, sent) = asking.token_to_send(&call).await?;
        let ended = asking.send(call, token, Some(STRANDED)).await;
        let is_stranded = ended.result.as_ref().is_err_and(|it| retry::is_curable(it.last(), STRANDED));
        let is_read = ended.result.is_ok() && !ended.call.is_ordered();
        if is_read {
            past.ends_of_trials().wait().await;
        }
        match (is_stranded || is_read) && asking.is_outdated(sent) {
            true => call = ended.call,
            false if is_stranded => break (ended, sent),
            false => return asking.take(ended, sent, false).await,
        }
    };
    Box::pin(asking.rescue(ended, sent)).await
}

impl Asking<'_> {
    /// For a call that has got `session_unreachable` with the tokens up to `sent`.
    async fn rescue(&mut self, stranded: Ended, sent: Sent) -> Result<Answer, Error> {
        let trial = self.session.past.begin_trial();
        let rescued = resending::rescue(self.session, &self.terms, sent).await;
        let Some(rescued) = rescued.filter(|_| Instant::now() < self.terms.deadline) else {
            drop(trial);
            if self.terms.trail.doubt.is_none() && !self.is_outdated(sent) {
                return stranded.result;
            }
            let (token, sent) = self.token_to_send(&stranded.call).await?;
            let ended = self.send(stranded.call, token, None).await;
            return self.take(ended, sent, false).await;
        };
        let ended = self.send(stranded.call, rescued.token.clone(), None).await;
        let result = self.take(ended, rescued.sent, true).await;
        rescued.end(self.session, result.as_ref().err().is_none_or(|it| it.last().code() == STRANDED));
        result
    }

    fn is_outdated(&self, sent: Sent) -> bool {
        self.session.past.was_rescued_since(sent) && Instant::now() < self.terms.deadline
    }

    async fn token_to_send(&self, call: &Call) -> Result<(String, Sent), Error> {
        self.session.token_to_send(self.terms.deadline).await.map_err(|error| match call.id() {
            Some(id) if self.terms.is_given || self.terms.trail.doubt.is_some() => error.under_given_id(id),
            _ => error,
        })
    }

    async fn send(&mut self, mut call: Call, token: String, yields_on: Option<ErrorCode>) -> Ended {
        *call.token_mut() = if matches!(call, Call::Read(_)) { parts::for_a_read(&token) } else { token };
        let ended = self.session.submit(Terms { yields_on, ..self.terms.clone() }, call).await;
        self.terms.trail = ended.trail;
        ended
    }

    /// A trial has carried a rescue's tokens in place of those up to `sent`.
    async fn take(&self, ended: Ended, sent: Sent, is_trial: bool) -> Result<Answer, Error> {
        let (past, is_given) = (&self.session.past, self.terms.is_given);
        let is_lost = |error: &Error| error.last().code() == ErrorCode::SessionLost;
        let answer = ended.result.inspect_err(|error| _ = is_lost(error).then(|| past.lose(sent)))?;
        let shows_list = matches!(answer, Answer::Shown(_) | Answer::Decided(Decided { list: Some(_), .. }));
        let token = call::token_of(&answer);
        let shown = (parts::encloses(token) && !is_given).then(|| parts::as_shown(token));
        let token = shown.as_deref().unwrap_or(token);
        past.answered(sent, token, shows_list, ended.trail.doubt.is_some()).await;
        if is_trial {
            past.note_rescued(sent);
        }
        if ended.call.is_ordered() && !is_given {
            let mut log = past.log();
            // A token that has come meanwhile may need the old copies. Another rescue must then have something to send.
            if !is_trial || past.is_covered(sent, token) || log.answers() > self.answers {
                log.note_agreed(self.answers);
            }
        }
        Ok(answer)
    }
}
