//! Other ways to call a node than the client's one stream, since most programs use those.
//!
//! Only the wire differs. Routing, retries, the history and the checks of every answer are the same for all.

mod grpc;
mod http;
mod json;

use std::sync::Arc;

use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use trellis_api::response::Answer;
use trellis_api::{Error, ErrorCode, Request, Response};
use trellis_client::{Carrier, Consignment, Destination};

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum Protocol {
    /// Batches on gRPC's Pipeline, as the Rust client sends them
    #[default]
    Stream,
    /// A gRPC call for each, as a generated client makes them
    Unary,
    /// JSON over HTTP/1.1, one call at a time on each connection
    Http,
}

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Wires {
    /// How the shoppers' calls travel. Loading, a scenario's own cast and the final check always use the stream
    #[arg(long, value_enum, default_value_t)]
    pub protocol: Protocol,
    /// Connections to each node, rounded up to the same number for each thread [default: 2000 for http, or else one a thread]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=50_000))]
    pub connections: Option<u32>,
}

const USUAL_HTTP_CONNECTIONS: u32 = 2000;

impl Wires {
    /// To a node, from each of so many threads that call it. `None` if the client's own stream is what is asked for.
    pub fn connections_of_each(self, threads: u32) -> Option<u32> {
        let usual = if self.protocol == Protocol::Http { USUAL_HTTP_CONNECTIONS } else { 1 };
        let count = self.connections.unwrap_or(usual).div_ceil(threads);
        ((self.protocol, count) != (Protocol::Stream, 1)).then_some(count)
    }

    /// What makes and uses those connections.
    pub fn carrier(self, threads: u32) -> Option<Carrier> {
        let count = self.connections_of_each(threads)?;
        allow_many_files();
        Some(Arc::new(move |consignment| Box::pin(carry(self.protocol, count, consignment))))
    }
}

/// The calls for one node. Its connections take them in turn.
struct Queue {
    to: Destination,
    calls: Mutex<mpsc::UnboundedReceiver<Request>>,
    answers: mpsc::UnboundedSender<Response>,
}

impl Queue {
    async fn next(&self) -> Option<Request> {
        self.calls.lock().await.recv().await
    }

    fn answer(&self, tag: u64, answer: Result<Answer, Error>) {
        self.pass_on(Response {
            tag,
            answer: Some(answer.unwrap_or_else(Answer::Error)),
            ..Response::default()
        });
    }

    fn pass_on(&self, response: Response) {
        // The client may have left this node.
        let _ = self.answers.send(response);
    }
}

/// One broken connection ends all, and the client treats that as a broken stream.
async fn carry(protocol: Protocol, count: u32, Consignment { to, calls, answers }: Consignment) -> String {
    let (queue, mut connections) =
        (Arc::new(Queue { to, calls: Mutex::new(calls), answers }), JoinSet::new());
    let ended = async {
        let tls = http::connector(&queue.to.access)?;
        for _ in 0..count {
            match protocol {
                Protocol::Stream => connections.spawn(grpc::stream(queue.clone())),
                Protocol::Unary => connections.spawn(grpc::unary(queue.clone())),
                Protocol::Http => connections.spawn(http::serve(queue.clone(), tls.clone())),
            };
        }
        connections.join_next().await.expect("there is one")?
    };
    ended.await.map_or_else(|error| format!("{error:#}"), |()| "the connection has ended".into())
}

fn not_carried() -> Error {
    Error::new(ErrorCode::Invalid, "the benchmark sends this kind of call only on a stream")
}

fn allow_many_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Resource::Nofile);
    // If the limit stays too low, the connections say so.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}
