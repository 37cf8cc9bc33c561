//! The listing. It is about no one list, so it has no session and goes beside the pipeline.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use trellis_api::{ErrorCode, Names, NamesRequest};

use crate::link::lists_client;
use crate::{Client, Error, Route, retry};

/// A node answers within five seconds.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);
const PAUSE: Duration = Duration::from_millis(200);

impl Client {
    /// One page of the names under `prefix` whose lists are not empty. Leave `after` empty at first, and then give each
    /// page's `next`, until one has none. It asks every shard, so it is for tools.
    pub async fn names(&self, prefix: &str, after: &str) -> Result<Names, Error> {
        self.names_via(&Route::Nearest, prefix, after).await
    }

    pub async fn names_via(&self, route: &Route, prefix: &str, after: &str) -> Result<Names, Error> {
        let (deadline, mut failed) = (Instant::now() + self.deadline, Vec::new());
        let mut error = trellis_api::Error::new(ErrorCode::NoReplica, "no node is in reach; try again later");
        loop {
            if let Some((connection, channel)) = self.locate(&prefix.into(), route, failed.clone()).await? {
                let request = NamesRequest { prefix: prefix.into(), after: after.into() };
                let answer = timeout(ANSWER_TIMEOUT, lists_client(channel).list_names(request)).await;
                match answer.unwrap_or_else(|_| Err(Status::unavailable("the node did not answer"))) {
                    Ok(page) => return Ok(page.into_inner()),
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
                return Err(Error::Refused(error));
            }
            sleep(PAUSE).await;
        }
    }
}
