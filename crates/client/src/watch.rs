//! Following a list. A watch goes where the session's reads would go, and moves when they would.
//!
//! A stream covers the token that opened it, and knows nothing of what the session is told later. So its next list
//! may be older than the session's own claim: it may have waited in a buffer, or come from a node that is cut off.
//! Tokens cannot be compared, only found equal. A list is therefore shown only if the session has had no other token
//! since the stream's last. Otherwise the stream is opened again, with the session's token.

use std::time::{Duration, Instant};

use tonic::{Status, Streaming};
use trellis_api::{ErrorCode, List, Shown, WatchRequest};

use crate::link::lists_client;
use crate::past::WatchTurn;
use crate::{Error, Sent, Session, retry};

/// How often a quiet watch asks whether its node is still the right one, and its stream still covers the session.
const RECHECK: Duration = Duration::from_millis(200);
/// An edit's token is usually that of the list which it makes, so that list is worth waiting for.
const CATCH_UP_WITHIN: Duration = Duration::from_millis(50);
/// A session whose answers never pause would overtake every new stream. After this long they are made to wait.
const MAX_OVERTAKEN: Duration = Duration::from_secs(1);
/// A node answers within five seconds, if only with `unknown`.
const OPEN_TIMEOUT: Duration = Duration::from_secs(6);
/// A node that has failed the watch is the last choice for this long.
const AVOID_FOR: Duration = Duration::from_secs(20);

pub struct Watch {
    session: Session,
    open: Option<Open>,
    /// The links that have failed it, and when the last did.
    avoid: (Vec<usize>, Instant),
    overtaken_since: Option<Instant>,
    last_shown: Option<(Option<List>, bool)>,
}

struct Open {
    link: usize,
    states: Streaming<Shown>,
    /// Every later state on this stream covers the session's tokens up to this mark, and `last_token`.
    covers: Sent,
    last_token: String,
    overtaken_at: Option<Instant>,
}

impl Watch {
    pub(crate) fn new(session: Session) -> Self {
        let avoid = (Vec::new(), Instant::now());
        Self { session, open: None, avoid, overtaken_since: None, last_shown: None }
    }

    /// The next state of the list. It is never older than an answer that the session has had. Fails if the refusal
    /// is final, or no node would serve it for the client's whole deadline, and may then be called again. Safe to cancel.
    pub async fn next(&mut self) -> Result<Shown, Error> {
        let (session, mut last_served) = (self.session.clone(), Instant::now());
        let (mut turn, mut refusal) = (None, None);
        loop {
            let avoided = self.avoid.0.len();
            let error = match self.step(&session, &mut turn).await {
                Ok(Some(shown)) => return Ok(shown),
                Ok(None) => {
                    (last_served, refusal) = (Instant::now(), None);
                    continue;
                }
                Err(error) if retry::is_final(error.code()) => return Err(error),
                Err(error) => error,
            };
            let is_of_a_node = self.avoid.0.len() > avoided;
            if is_of_a_node {
                refusal = Some(error.clone());
            } else {
                turn = None;
                tokio::time::sleep(RECHECK).await;
            }
            if last_served.elapsed() > session.client.deadline {
                return Err(refusal.unwrap_or(error));
            }
        }
    }

    async fn step<'a>(
        &mut self,
        session: &'a Session,
        turn: &mut Option<WatchTurn<'a>>,
    ) -> Result<Option<Shown>, Error> {
        if self.avoid.1.elapsed() > AVOID_FOR {
            self.avoid.0.clear();
        }
        let located = session.client.locate(&session.list, &session.route, self.avoid.0.clone()).await?;
        let Some((link, channel)) = located else {
            self.open = None;
            self.avoid.0.clear();
            return Err(Error::refused(ErrorCode::NoReplica, "no node in reach can serve the watch"));
        };
        if self.open.as_ref().is_none_or(|open| open.link != link) {
            self.open = None;
            if self.overtaken_since.take_if(|since| since.elapsed() > MAX_OVERTAKEN).is_some() {
                // Ending the last turn must not end this one.
                *turn = None;
                *turn = Some(session.past.give_watch_a_turn());
            }
            let (token, covers) = session.token_to_send(Instant::now() + session.client.deadline).await?;
            let mut client = lists_client(channel);
            let opening = client.watch(WatchRequest { list: session.list.to_string(), token });
            let opened = tokio::select! {
                opened = opening => opened,
                () = self.until_left(link) => Err(Status::unavailable("the node did not answer")),
            };
            let states = opened.map_err(|status| self.failed(link, covers, status))?.into_inner();
            self.open = Some(Open { link, states, covers, last_token: String::new(), overtaken_at: None });
        }
        let received = self.receive().await;
        if self.open.as_ref().is_none_or(|open| !open.last_token.is_empty()) {
            *turn = None;
        }
        received
    }

    /// Ends when the client has given the node up, or the node has had its time.
    async fn until_left(&self, link: usize) {
        let (session, began) = (&self.session, Instant::now());
        while began.elapsed() < OPEN_TIMEOUT {
            tokio::time::sleep(RECHECK).await;
            let located = session.client.locate(&session.list, &session.route, self.avoid.0.clone()).await;
            if located.ok().flatten().is_none_or(|(chosen, _)| chosen != link) {
                return;
            }
        }
    }

    /// `None` if there is nothing to show yet.
    async fn receive(&mut self) -> Result<Option<Shown>, Error> {
        let (Some(open), past) = (&mut self.open, &self.session.past) else { return Ok(None) };
        let mut patience = RECHECK;
        if !past.is_covered(open.covers, &open.last_token) {
            self.overtaken_since.get_or_insert_with(Instant::now);
            patience =
                CATCH_UP_WITHIN.saturating_sub(open.overtaken_at.get_or_insert_with(Instant::now).elapsed());
            if patience.is_zero() {
                self.open = None;
                return Ok(None);
            }
        }
        let Ok(message) = tokio::time::timeout(patience, open.states.message()).await else {
            return Ok(None);
        };
        let shown =
            match message.and_then(|shown| shown.ok_or(Status::unavailable("the node ended the watch"))) {
                Ok(shown) => shown,
                Err(status) => {
                    let (link, covers) = (open.link, open.covers);
                    return Err(self.failed(link, covers, status));
                }
            };
        let is_news =
            self.last_shown.as_ref().is_none_or(|last| (&last.0, last.1) != (&shown.list, shown.unverified));
        let Some(covers) = past.watched(open.covers, &open.last_token, &shown.token, is_news) else {
            return Ok(None);
        };
        (open.covers, open.last_token, open.overtaken_at) = (covers, shown.token.clone(), None);
        self.overtaken_since = None;
        Ok(is_news.then(|| {
            self.last_shown = Some((shown.list.clone(), shown.unverified));
            shown
        }))
    }

    fn failed(&mut self, link: usize, sent: Sent, status: Status) -> Error {
        let error = trellis_api::Error::from(status);
        if error.code() == ErrorCode::SessionLost {
            self.session.past.lose(sent);
        }
        self.open = None;
        if !retry::is_final(error.code()) {
            self.avoid.0.push(link);
            self.avoid.1 = Instant::now();
        }
        Error::without_effect(error)
    }
}
