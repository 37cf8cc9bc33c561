//! Following a list. A watch goes where the session's reads would go, and moves when they would.
//!
//! It opens each stream with the session's token, so a new node never shows an older list than the last one did.

use std::time::{Duration, Instant};

use tonic::{Status, Streaming};
use trellis_api::{ErrorCode, Shown, WatchRequest};

use crate::link::lists_client;
use crate::{Error, Sent, Session};

/// How often a quiet watch asks whether its node is still the right one.
const RECHECK: Duration = Duration::from_millis(200);
const OPEN_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Watch {
    session: Session,
    open: Option<Open>,
}

struct Open {
    node: String,
    states: Streaming<Shown>,
    /// Every state on this stream covers the tokens that opened it, and the states before it.
    covers: Sent,
    last_token: String,
}

impl Watch {
    pub(crate) fn new(session: Session) -> Self {
        Self { session, open: None }
    }

    /// The next state of the list; after a change of node it may repeat the last. Fails only if no node would
    /// serve the watch for the client's whole deadline, and may then be called again. Safe to cancel.
    pub async fn next(&mut self) -> Result<Shown, Error> {
        let mut last_served = Instant::now();
        loop {
            match self.poll_node().await {
                Ok(Some(shown)) => return Ok(shown),
                Ok(None) => last_served = Instant::now(),
                Err(error) => {
                    self.open = None;
                    let may_pass = matches!(
                        error.code(),
                        ErrorCode::NoReplica | ErrorCode::Behind | ErrorCode::Overloaded
                    );
                    if !may_pass || last_served.elapsed() > self.session.client.deadline {
                        return Err(error);
                    }
                    tokio::time::sleep(RECHECK).await;
                }
            }
        }
    }

    async fn poll_node(&mut self) -> Result<Option<Shown>, Error> {
        let session = &self.session;
        let located = session.client.locate(session.list.clone(), session.route.clone()).await?;
        let (node, channel) =
            located.ok_or_else(|| interrupted(Status::unavailable("no node is in reach")))?;
        let open = match &mut self.open {
            Some(open) if open.node == node => open,
            stale => {
                let (token, covers) = session.tokens().send();
                let mut client = lists_client(channel);
                let opening = client.watch(WatchRequest { list: session.list.to_string(), token });
                let opened = tokio::time::timeout(OPEN_TIMEOUT, opening).await;
                let opened = opened.unwrap_or_else(|_| Err(Status::unavailable("the node did not answer")));
                let states = opened.map_err(interrupted)?.into_inner();
                stale.insert(Open { node, states, covers, last_token: String::new() })
            }
        };
        let Ok(message) = tokio::time::timeout(RECHECK, open.states.message()).await else { return Ok(None) };
        let shown = message.and_then(|shown| shown.ok_or(Status::unavailable("the node ended the watch")));
        let shown = shown.map_err(interrupted)?;
        let mut tokens = session.tokens();
        tokens.drop_covered(&std::mem::replace(&mut open.last_token, shown.token.clone()));
        tokens.answered(open.covers, shown.token.as_str());
        Ok(Some(shown))
    }
}

fn interrupted(status: Status) -> Error {
    match trellis_api::Error::from(status) {
        error if error.code().is_refusal() => Error::Refused(error),
        error => Error::refused(ErrorCode::NoReplica, error.message),
    }
}
