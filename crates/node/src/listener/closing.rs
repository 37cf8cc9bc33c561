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

#[tokio::test]
async fn a_request_that_crosses_the_closing_of_the_port_is_answered_and_told_of_the_end() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use crate::admission::{Admission, Budget};

    let (closer, socket) = (Closer::default(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let mut client = TcpStream::connect(socket.local_addr().unwrap()).await.unwrap();
    let listener = super::Listener {
        threads: super::Threads::new(tokio::runtime::Handle::current(), 1),
        admission: Admission::new(Budget::EXAMPLE),
        tls: None,
        service: std::sync::Arc::new(axum::Router::new().fallback(async || "ok")),
        closing: closer.subscribe(),
    };
    closer.close(Closing::AfterAnAnswer, Duration::from_millis(10)).await;
    listener.serve(socket).await;
    let mut answer = String::new();
    client.write_all(b"GET / HTTP/1.1\r\nhost: node\r\n\r\n").await.unwrap();
    timeout(Duration::from_secs(60), client.read_to_string(&mut answer)).await.unwrap().unwrap();
    assert!(answer.contains("connection: close") && answer.ends_with("ok"), "{answer}");
}
