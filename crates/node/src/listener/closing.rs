//! Ending clients' connections without leaving a call in doubt.
//!
//! HTTP/1 cannot tell a client that a request was not read. If an idle connection is closed just as a request leaves on
//! it, that request is in doubt. So clients first get time to hear of the end in an answer.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Closing {
    #[default]
    NotYet,
    /// Each answer over HTTP/1 says that it is its connection's last.
    AfterAnAnswer,
    /// Connections take no further call, and end with those that they have.
    WhenIdle,
}

#[derive(Default)]
pub struct Closer(watch::Sender<Closing>);

impl Closer {
    pub fn subscribe(&self) -> watch::Receiver<Closing> {
        self.0.subscribe()
    }

    /// Returns early once all listeners and their connections have ended.
    pub async fn close(&self, closing: Closing, max_wait: Duration) {
        self.0.send_replace(closing);
        let _ = timeout(max_wait, self.0.closed()).await;
    }
}
