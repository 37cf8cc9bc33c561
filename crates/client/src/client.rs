//! A pipeline on a task of its own, shared by any number of callers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use trellis_api::response::Answer;
use trellis_api::{ErrorCode, Map};

use crate::dial::Channel;
use crate::{CallExt, Counter, Error, Options, Pipeline, Route, Session, Submission};

const QUEUED_COMMANDS: usize = 1024;

static NEXT_SESSION: AtomicU64 = AtomicU64::new(0);

type Reply = oneshot::Sender<Result<Answer, Error>>;
type Look = Box<dyn FnOnce(&mut Pipeline<Reply>) + Send>;

enum Command {
    Submit(Submission, Reply),
    Inspect(Look),
}

/// A connection to a cluster. Clones share it, and it closes when the last one is dropped.
#[derive(Clone)]
pub struct Client {
    commands: mpsc::Sender<Command>,
    pub(crate) deadline: Duration,
}

impl Client {
    /// Learns the cluster from any of these gRPC addresses, each a `host:port`.
    pub async fn connect(addresses: &[impl AsRef<str>], options: Options) -> Result<Self, Error> {
        let deadline = options.deadline;
        let (commands, inbox) = mpsc::channel(QUEUED_COMMANDS);
        tokio::spawn(drive(Pipeline::connect(addresses, options).await?, inbox));
        Ok(Self { commands, deadline })
    }

    /// A new session on one list. It has seen nothing so far.
    pub fn session(&self, list: impl Into<Arc<str>>) -> Session {
        Session::new(self.clone(), list.into(), NEXT_SESSION.fetch_add(1, Ordering::Relaxed))
    }

    /// A new session on one counter.
    pub fn counter(&self, name: impl Into<Arc<str>>) -> Counter {
        Counter(self.session(name))
    }

    /// The cluster's members and shards, as last heard.
    pub async fn map(&self) -> Result<Map, Error> {
        self.inspect(|pipeline| pipeline.map().clone()).await
    }

    /// Makes one call outside any session. Waits for room if too many are under way.
    pub async fn call(&self, submission: Submission) -> Result<Answer, Error> {
        let id = submission.call.id().unwrap_or_default().to_owned();
        let (reply, answer) = oneshot::channel();
        self.commands
            .send(Command::Submit(submission, reply))
            .await
            .map_err(|_| Error::Refused(stopped()))?;
        answer.await.map_err(|_| Error::Unknown { id, last: stopped() })?
    }

    pub(crate) async fn locate(
        &self,
        list: Arc<str>,
        route: Route,
    ) -> Result<Option<(String, Channel)>, Error> {
        self.inspect(move |pipeline| pipeline.locate(&list, &route)).await?
    }

    async fn inspect<R: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Pipeline<Reply>) -> R + Send + 'static,
    ) -> Result<R, Error> {
        let (reply, answer) = oneshot::channel();
        let command = Command::Inspect(Box::new(move |pipeline| drop(reply.send(look(pipeline)))));
        self.commands.send(command).await.map_err(|_| Error::Refused(stopped()))?;
        answer.await.map_err(|_| Error::Refused(stopped()))
    }
}

fn stopped() -> trellis_api::Error {
    trellis_api::Error::new(ErrorCode::NoReplica, "the client's runtime has shut down; connect again")
}

async fn drive(mut pipeline: Pipeline<Reply>, mut inbox: mpsc::Receiver<Command>) {
    let mut finished = Vec::new();
    loop {
        tokio::select! {
            command = inbox.recv(), if pipeline.has_room() => {
                let Some(command) = command else { return };
                obey(&mut pipeline, command);
                while pipeline.has_room() && let Ok(command) = inbox.try_recv() {
                    obey(&mut pipeline, command);
                }
            }
            () = pipeline.finished(&mut finished) => {
                for call in finished.drain(..) {
                    let _ = call.context.send(call.result);
                }
            }
        }
    }
}

fn obey(pipeline: &mut Pipeline<Reply>, command: Command) {
    match command {
        Command::Submit(submission, reply) => pipeline.submit(submission, reply),
        Command::Inspect(look) => look(pipeline),
    }
}
