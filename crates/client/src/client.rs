//! A pipeline on a task of its own, shared by any number of callers.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{ErrorCode, Map};

use crate::clock::Clock;
use crate::discovery::{self, KnownCluster};
use crate::edit::first_copies::FirstCopies;
use crate::streams::Located;
use crate::terms::{Terms, Trail};
use crate::{CallExt, Counter, Error, Finished, Options, Pipeline, Route, Session, Submission};

const QUEUED_COMMANDS: usize = 1024;
const CONNECT_PAUSE: Duration = Duration::from_millis(500);

static NEXT_SESSION: AtomicU64 = AtomicU64::new(0);

type Reply = oneshot::Sender<Ended>;
type Look = Box<dyn FnOnce(&mut Pipeline<Reply>) + Send>;

#[allow(clippy::large_enum_variant)] // Nearly every command is the large one.
enum Command {
    Submit(Terms, Submission, Reply),
    Inspect(Look),
}

pub(crate) struct Ended {
    /// As it was last sent.
    pub call: Call,
    pub result: Result<Answer, Error>,
    pub trail: Trail,
}

/// A connection to a cluster. Clones share it, and it closes when the last one is dropped.
#[derive(Clone)]
pub struct Client {
    commands: mpsc::Sender<Command>,
    pub(crate) deadline: Duration,
    pub(crate) renews_credential: bool,
    pub(crate) clock: Arc<Clock>,
    pub(crate) runtime: Handle,
    first_copies: Arc<Mutex<FirstCopies>>,
    addresses: Arc<[String]>,
    cluster: Arc<watch::Sender<KnownCluster>>,
}

impl Client {
    /// Learns the cluster from any of these gRPC addresses, each a `host:port`.
    pub async fn connect(addresses: &[impl AsRef<str>], options: Options) -> Result<Self, Error> {
        let (client, inbox) = Self::unconnected(addresses, &options);
        let pipeline = Pipeline::connect_with(addresses, options, client.clock.clone()).await?;
        tokio::spawn(drive(pipeline.announcing_to(&client.cluster), inbox));
        Ok(client)
    }

    /// The same for a device that may be offline, as one with an outbox: it goes on trying in the background.
    /// Calls wait for the try that is under way, and fail if that does.
    pub fn connect_lazily(addresses: &[impl AsRef<str>], options: Options) -> Self {
        let (client, mut inbox) = Self::unconnected(addresses, &options);
        let (addresses, clock, cluster) =
            (client.addresses.clone(), client.clock.clone(), client.cluster.clone());
        tokio::spawn(async move {
            while !inbox.is_closed() {
                match Pipeline::connect_with(&addresses, options.clone(), clock.clone()).await {
                    Ok(pipeline) => return drive(pipeline.announcing_to(&cluster), inbox).await,
                    Err(error) => refuse_all(&mut inbox, &error),
                }
                tokio::time::sleep(CONNECT_PAUSE).await;
            }
        });
        client
    }

    fn unconnected(addresses: &[impl AsRef<str>], options: &Options) -> (Self, mpsc::Receiver<Command>) {
        let (commands, inbox) = mpsc::channel(QUEUED_COMMANDS);
        let (deadline, renews_credential) = (options.deadline, options.credentials.is_some());
        let (clock, first_copies, cluster) = Default::default();
        let (addresses, runtime) =
            (addresses.iter().map(|it| it.as_ref().into()).collect(), Handle::current());
        (
            Self { commands, deadline, renews_credential, clock, runtime, first_copies, addresses, cluster },
            inbox,
        )
    }

    /// A fresh id by the nodes' time. Store one before a call if you must be able to settle that call after a crash.
    pub fn new_id(&self) -> String {
        self.clock.new_id()
    }

    /// A new session on one list. It has seen nothing so far.
    pub fn session(&self, list: impl Into<Arc<str>>) -> Session {
        Session::new(self.clone(), list.into(), NEXT_SESSION.fetch_add(1, Ordering::Relaxed))
    }

    /// A new session on one counter.
    pub fn counter(&self, name: impl Into<Arc<str>>) -> Counter {
        self.session(name).into()
    }

    /// The cluster's members and shards, as last heard.
    pub async fn map(&self) -> Result<Map, Error> {
        self.inspect(|pipeline| pipeline.map().clone()).await
    }

    /// Makes one call outside any session, as [`Pipeline::submit`] does. Waits for room if too many are under way.
    pub async fn call(&self, submission: Submission) -> Result<Answer, Error> {
        self.submit(Terms::new(&submission.call, Instant::now() + self.deadline), submission).await.result
    }

    /// For a tool that names its calls and repeats them by itself, as the benchmark does to test the nodes. The first
    /// attempt goes out exactly as given, and a refusal says nothing of earlier calls under the same name.
    #[doc(hidden)]
    pub async fn call_verbatim(&self, submission: Submission) -> Result<Answer, Error> {
        self.submit(Terms::verbatim(Instant::now() + self.deadline), submission).await.result
    }

    pub(crate) async fn submit(&self, terms: Terms, mut submission: Submission) -> Ended {
        // It is made here, so that it can be named even if the pipeline is gone.
        terms.name(&mut submission.call, &self.clock);
        let (call, trail) = (submission.call.clone(), terms.trail);
        let is_first = !terms.is_given && trail.doubt.is_none();
        let (reply, ended) = oneshot::channel();
        if self.commands.send(Command::Submit(terms, submission, reply)).await.is_err() && is_first {
            return Ended { call, result: Err(Error::Refused(stopped())), trail };
        }
        ended.await.unwrap_or_else(|_| {
            let result = Err(Error::unknown(call.id().unwrap_or_default(), stopped()));
            Ended { call, result, trail }
        })
    }

    pub(crate) fn cluster(&self) -> KnownCluster {
        self.cluster.borrow().clone()
    }

    /// Fails unless the client is in the cluster that something was stored for: with `session_lost` if another has
    /// replaced that, and else with `no_replica`.
    pub(crate) async fn require_cluster(&self, id: &str) -> Result<(), Error> {
        if id.is_empty() || self.cluster.borrow().id == id {
            return Ok(());
        }
        // This also waits for a lazy client to connect.
        let access = self.inspect(|pipeline| pipeline.access()).await?;
        if self.cluster.borrow().id == id {
            return Ok(());
        }
        let (id, vote) = (id.to_owned(), Box::pin(discovery::vote(&self.addresses, &access)).await);
        self.inspect(move |pipeline| pipeline.return_to(&id, vote.ok())).await?.map_err(Error::Refused)
    }

    pub(crate) fn first_copies(&self) -> MutexGuard<'_, FirstCopies> {
        self.first_copies.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) async fn locate(
        &self,
        list: &Arc<str>,
        route: &Route,
        avoid: Vec<usize>,
    ) -> Result<Option<Located>, Error> {
        let (list, route) = (list.clone(), route.clone());
        self.inspect(move |pipeline| pipeline.locate(&list, &route, &avoid)).await?.map_err(Error::Refused)
    }

    pub(crate) async fn is_down(&self, link: usize) -> bool {
        self.inspect(move |pipeline| pipeline.is_down(link)).await.unwrap_or(true)
    }

    /// If the client is too busy to hear this, the watch that says it will say it again.
    pub(crate) fn renew_credential(&self, link: usize) {
        let _ = self.commands.try_send(Command::Inspect(Box::new(move |it| it.renew_credential(link))));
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

pub(crate) fn stopped() -> trellis_api::Error {
    trellis_api::Error::new(
        ErrorCode::NoReplica,
        "the client is not connected yet, or its runtime has shut down",
    )
}

fn refuse_all(inbox: &mut mpsc::Receiver<Command>, error: &Error) {
    while let Ok(command) = inbox.try_recv() {
        if let Command::Submit(terms, Submission { call, .. }, reply) = command {
            let error = match terms.is_given {
                true => error.clone().under_given_id(call.id().unwrap_or_default()),
                false => error.clone(),
            };
            let _ = reply.send(Ended { call, result: Err(error), trail: terms.trail });
        }
    }
}

async fn drive(mut pipeline: Pipeline<Reply>, mut inbox: mpsc::Receiver<Command>) {
    pipeline.is_wanted = |reply: &Reply| !reply.is_closed();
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
                for Finished { context, call, result, trail, .. } in finished.drain(..) {
                    let _ = context.send(Ended { call, result, trail });
                }
            }
        }
    }
}

fn obey(pipeline: &mut Pipeline<Reply>, command: Command) {
    match command {
        Command::Submit(terms, submission, reply) => {
            pipeline.submit_on(terms, submission, reply, Instant::now())
        }
        Command::Inspect(look) => look(pipeline),
    }
}
