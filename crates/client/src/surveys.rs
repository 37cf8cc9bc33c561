//! The listing and the feed of receipts. They are about no one list, so they have no session and go beside the pipeline.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use tonic::{Response, Status};
use trellis_api::{ErrorCode, Feed, FeedRequest, Names, NamesRequest};

use crate::dial::Channel;
use crate::link::{Connection, lists_client};
use crate::{Client, Error, Route, retry};

/// A node answers within five seconds of the end of a wait, and a page of the feed takes two more at most.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
const PAUSE: Duration = Duration::from_millis(200);

impl Client {
    /// One page of the names under `prefix` whose lists are not empty. Leave `after` empty at first, and then give each
    /// page's `next`, until one has none. It asks every shard, so it is for tools.
    pub async fn names(&self, prefix: &str, after: &str) -> Result<Names, Error> {
        self.names_via(&Route::Nearest, prefix, after).await
    }

    pub async fn names_via(&self, route: &Route, prefix: &str, after: &str) -> Result<Names, Error> {
        let request = NamesRequest { prefix: prefix.into(), after: after.into() };
        let ask = |channel| {
            let request = request.clone();
            async move { lists_client(channel).list_names(request).await }
        };
        self.ask_any_node(route, prefix, Duration::ZERO, ask).await
    }

    /// The next receipts of all lists: each at least once, and in order for each list. Leave the cursor empty at first.
    /// Store each page's once its receipts have been dealt with, and go on from that, in any process.
    /// The list and the outcome's `stamp` tell a repeat.
    pub async fn receipts(&self, request: &FeedRequest) -> Result<Feed, Error> {
        self.receipts_via(&Route::Nearest, request).await
    }

    pub async fn receipts_via(&self, route: &Route, request: &FeedRequest) -> Result<Feed, Error> {
        let wait = Duration::from_secs(request.wait_s.into());
        let waits_until = Instant::now() + wait;
        let ask = |channel| async move {
            let wait_s = waits_until.saturating_duration_since(Instant::now()).as_secs_f64().ceil() as u32;
            lists_client(channel).get_receipts(FeedRequest { wait_s, ..request.clone() }).await
        };
        self.ask_any_node(route, &request.part, wait, ask).await
    }

    /// Ends once a node has fallen silent, and there is another to ask.
    async fn until_deserted(&self, Connection { link, .. }: Connection, route: &Route, near: &str) {
        loop {
            sleep(PAUSE).await;
            if self.is_down(link).await
                && let Ok(Some((other, _))) = self.locate(&near.into(), route, vec![link]).await
                && other.link != link
            {
                return;
            }
        }
    }

    /// It begins where a list of the name `near` would be served.
    async fn ask_any_node<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        route: &Route,
        near: &str,
        wait: Duration,
        ask: impl Fn(Channel) -> F,
    ) -> Result<T, Error> {
        let (deadline, mut failed) = (Instant::now() + wait + self.deadline, Vec::new());
        let mut error = trellis_api::Error::new(ErrorCode::NoReplica, "no node is in reach; try again later");
        loop {
            if let Some((connection, streams)) = self.locate(&near.into(), route, failed.clone()).await? {
                let answer = tokio::select! {
                    answer = streams.open(&ask) => Some(answer),
                    () = sleep_until(deadline.min(Instant::now() + wait + ANSWER_TIMEOUT)) => None,
                    () = self.until_deserted(connection, route, near) => None,
                };
                match answer.unwrap_or_else(|| Err(Status::unavailable("the node did not answer"))) {
                    Ok((page, _)) => return Ok(page.into_inner()),
                    Err(status) => error = status.into(),
                }
                if error.code() == ErrorCode::Unauthenticated && self.renews_credential {
                    self.renew_credential(connection.link);
                } else if retry::is_final(error.code()) {
                    return Err(Error::Refused(error));
                }
                failed.push(connection.link);
            } else {
                failed.clear();
            }
            if Instant::now() + PAUSE >= deadline {
                return Err(Error::without_effect(error));
            }
            sleep(PAUSE).await;
        }
    }
}
