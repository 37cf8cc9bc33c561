//! The gRPC services of `trellis.proto`.
//!
//! They are routed by hand instead of through the generated server, which would decode a whole batch before it
//! is checked, could not send answers that are already bytes, and would call a malformed request an internal error.

mod framing;
mod long_answers;
mod options;
mod pileup;
mod standard;

use std::sync::Arc;
use std::task::Poll;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use prost::Message;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::Status;
use tower::ServiceExt;
use trellis_api::request::Call;
use trellis_api::{Error, Overload};

use self::framing::Incoming;
pub(crate) use self::framing::respond;
use self::pileup::Pileup;
pub use self::standard::health_while_starting;
use crate::admission::{OpenCall, cost};
use crate::gate::Gate;
use crate::guard::Caller;
use crate::listener::{Arrival, Service};
use crate::node::{Node, Phase};
use crate::outlet::{Outlet, Part};
use crate::watch::Watch;
use crate::worker::uptime;
use crate::{decoding, door, errors};

type Decode<T> = fn(&[u8]) -> Result<T, Error>;

/// How to read the request of a method that takes one call and gives one answer.
fn single(path: &str) -> Option<Decode<Call>> {
    Some(match path.strip_prefix("/trellis.v1.")? {
        "Lists/Add" => |bytes| decoding::call(bytes).map(Call::Add),
        "Lists/Change" => |bytes| decoding::call(bytes).map(Call::Change),
        "Lists/Set" => |bytes| decoding::call(bytes).map(Call::Set),
        "Lists/Remove" => |bytes| decoding::call(bytes).map(Call::Remove),
        "Lists/Put" => |bytes| decoding::call(bytes).map(Call::Put),
        "Lists/Unset" => |bytes| decoding::call(bytes).map(Call::Unset),
        "Lists/Batch" => |bytes| decoding::call(bytes).map(Call::Batch),
        "Lists/Claim" => |bytes| decoding::call(bytes).map(Call::Claim),
        "Lists/Keep" => |bytes| decoding::call(bytes).map(Call::Keep),
        "Lists/Release" => |bytes| decoding::call(bytes).map(Call::Release),
        "Lists/Checkout" => |bytes| decoding::call(bytes).map(Call::Checkout),
        "Lists/Erase" => |bytes| decoding::call(bytes).map(Call::Erase),
        "Lists/Read" => |bytes| decoding::call(bytes).map(Call::Read),
        "Lists/GetOutcome" => |bytes| decoding::call(bytes).map(Call::Outcome),
        "Lists/GetReceipt" => |bytes| decoding::call(bytes).map(Call::Receipt),
        "Lists/Join" => |bytes| decoding::call(bytes).map(Call::Join),
        "Counters/Add" => |bytes| decoding::call(bytes).map(Call::CounterAdd),
        "Counters/Take" => |bytes| decoding::call(bytes).map(Call::CounterTake),
        "Counters/Reset" => |bytes| decoding::call(bytes).map(Call::CounterReset),
        "Counters/Read" => |bytes| decoding::call(bytes).map(Call::CounterRead),
        "Counters/GetOutcome" => |bytes| decoding::call(bytes).map(Call::CounterOutcome),
        "Counters/Join" => |bytes| decoding::call(bytes).map(Call::CounterJoin),
        _ => return None,
    })
}

struct Grpc {
    gate: Gate,
    /// The methods that are about no list or counter.
    others: Router,
}

pub fn service(node: Arc<Node>) -> anyhow::Result<Arc<dyn Service>> {
    let others = Router::new()
        .route("/trellis.v1.Cluster/GetMap", post(get_map))
        .route("/trellis.v1.Cluster/Init", post(init))
        .merge(standard::routes(node.clone())?)
        .fallback(async || {
            Status::unimplemented("this node has no such method").into_http::<axum::body::Body>()
        })
        .with_state(node.clone());
    Ok(Arc::new(Grpc { gate: Gate::new(node), others }))
}

impl Service for Grpc {
    fn gate(&self) -> Option<&Gate> {
        Some(&self.gate)
    }

    fn answer<'a>(&'a self, request: Request, arrival: &'a Arrival) -> BoxFuture<'a, Response> {
        let admitted = self.gate.check_cluster(&request).and_then(|()| {
            let mut caller = self.gate.admit(&request, arrival)?;
            caller.deadline = options::deadline(request.headers()).map_err(|it| caller.door().refuse(it))?;
            Ok(caller)
        });
        let at_once = |response| self.finish(arrival, || std::future::ready(response));
        let caller = match admitted {
            Ok(caller) => caller,
            Err(error) => return at_once(refusal(error)),
        };
        if request.method() != Method::POST {
            return at_once(StatusCode::METHOD_NOT_ALLOWED.into_response());
        }
        if let Some(refusal) = options::refuse_compression(request.headers()) {
            return at_once(refusal);
        }
        let (head, body) = request.into_parts();
        match (single(head.uri.path()), head.uri.path()) {
            (Some(decode), _) => self.finish(arrival, move || async move {
                let request = receive(&caller, body, decode).await;
                let answer = caller.ask(request).await;
                let verdict = answer.as_ref().ok().and_then(long_answers::verdict_header);
                let mut response = respond_once(answer.map(|answer| answer.into_message()));
                response.headers_mut().extend(verdict);
                response
            }),
            (_, "/trellis.v1.Lists/Pipeline") => at_once(pipeline(caller, arrival, body)),
            (_, "/trellis.v1.Lists/ListNames") => self.finish(arrival, || list_names(caller, body)),
            (_, "/trellis.v1.Lists/GetReceipts") => self.finish(arrival, || get_receipts(caller, body)),
            (_, "/trellis.v1.Lists/WatchMany") => self.finish(arrival, || watch_many(caller, body)),
            (_, "/trellis.v1.Lists/Watch") => self.finish(arrival, || watch(caller, body)),
            _ => self.finish(arrival, move || async move {
                let mut request = Request::from_parts(head, body);
                request.extensions_mut().insert(caller.clone());
                let answer = caller.while_good(self.others.clone().oneshot(request)).await;
                answer.map_or_else(refusal, |Ok(response)| response)
            }),
        }
    }
}

impl Grpc {
    /// Each kind of call gets a future of its own size.
    fn finish<'a, F: Future<Output = Response> + Send>(
        &'a self,
        arrival: &'a Arrival,
        serve: impl FnOnce() -> F + Send + 'a,
    ) -> BoxFuture<'a, Response> {
        Box::pin(async move {
            arrival.settle().await;
            let mut response = serve().await;
            self.gate.name_cluster(&mut response);
            response
        })
    }
}

fn refusal(error: Error) -> Response {
    Status::from(error).into_http()
}

/// The one message of a call that is no stream.
async fn receive<T>(caller: &Caller, body: Body, decode: Decode<T>) -> Result<T, Error> {
    let mut incoming = Incoming::new(body, &caller.account, cost::CALL_BYTES / 4);
    let arrival = door::until(caller.deadline, incoming.next());
    let messages = timeout(door::BODY_TIMEOUT, arrival).await.map_err(|_| errors::slow_body())??;
    decode(messages.front().ok_or_else(errors::no_whole_message)?)
}

fn respond_once(answer: Result<Part, Error>) -> Response {
    answer.map_or_else(refusal, |message| respond(stream::iter([Ok(vec![message])])))
}

fn respond_until(
    deadline: Option<Instant>,
    messages: impl Stream<Item = Result<Vec<Part>, Error>> + Send + 'static,
) -> Response {
    let Some(deadline) = deadline else { return respond(messages) };
    let (mut messages, mut expiry) = (Box::pin(messages), Box::pin(sleep_until(deadline)));
    respond(stream::poll_fn(move |context| match expiry.poll_unpin(context) {
        Poll::Ready(()) => Poll::Ready(Some(Err(errors::unknown()))),
        Poll::Pending => messages.as_mut().poll_next(context),
    }))
}

async fn get_map(State(node): State<Arc<Node>>) -> Response {
    let map = node.map.borrow().clone();
    // A client would follow the map of a stray folder into another cluster.
    let refusal = node.membership.why_closed().map(errors::closed);
    let me = node.membership.config().me();
    answer(refusal.map_or_else(|| Ok(crate::map::for_clients(&map, node.id, &me.http)), Err))
}

async fn init(State(node): State<Arc<Node>>) -> Response {
    answer(crate::membership::init_again(&node).await)
}

/// For a method whose request says nothing.
pub fn answer(answer: Result<impl Message, Error>) -> Response {
    respond_once(answer.map(|message| Part::free(message.encode_to_vec())))
}

async fn list_names(caller: Caller, body: Body) -> Response {
    let page = async { crate::names::page(&caller, receive(&caller, body, decoding::call).await?).await };
    respond_once(page.await.map(|page| Part::charged(page.encode_to_vec(), &caller.account)))
}

async fn get_receipts(caller: Caller, body: Body) -> Response {
    let page = async { crate::feed::page(&caller, receive(&caller, body, decoding::call).await?).await };
    respond_once(page.await.map(|(page, _charged)| Part::charged(page.encode_to_vec(), &caller.account)))
}

async fn watch_many(caller: Caller, body: Body) -> Response {
    /// A `Watched` whose list is left as it is.
    #[derive(Message)]
    struct Watched {
        #[prost(string, tag = "1")]
        name: String,
        #[prost(bytes = "bytes", optional, tag = "2")]
        shown: Option<bytes::Bytes>,
        #[prost(message, optional, tag = "3")]
        error: Option<Error>,
    }
    let asked = receive::<trellis_api::WatchManyRequest>(&caller, body, decoding::call).await;
    let message = |news: Option<(Arc<str>, Result<door::Rendered, Error>)>| {
        let watched = news.map(|(name, news)| Watched {
            name: name.to_string(),
            shown: news.as_ref().ok().map(|it| it.message()),
            error: news.err(),
        });
        watched.unwrap_or_default().encode_to_vec()
    };
    let respond = |news| {
        let (account, news) = (caller.account.clone(), crate::watch::kept_alive(news));
        respond_until(caller.deadline, news.map(move |it| Ok(vec![Part::charged(message(it), &account)])))
    };
    asked.and_then(|it| crate::watch::many(&caller, it.lists)).map_or_else(refusal, respond)
}

async fn watch(caller: Caller, body: Body) -> Response {
    let open = async { Watch::open(caller.clone(), receive(&caller, body, decoding::call).await?).await };
    let next = |watch: Option<Watch>| async {
        let mut watch = watch?;
        let shown = watch.next().await.map(|shown| vec![shown.into_message()]);
        let watch = shown.is_ok().then_some(watch);
        Some((shown, watch))
    };
    open.await.map_or_else(refusal, |watch| respond_until(caller.deadline, stream::unfold(Some(watch), next)))
}

/// Ends once every request that was taken has its answer, with an error if the requests ended in one.
fn pipeline(caller: Caller, arrival: &Arrival, body: Body) -> Response {
    let (outlet, mut outflow) = Outlet::new(caller.account.for_stream());
    let deadline = caller.deadline;
    let (call, (report, ended)) = (arrival.call.clone(), oneshot::channel());
    arrival.spawn(async { drop(report.send(take_requests(caller, call, body, outlet).await)) });
    let mut reading = Some(ended);
    respond_until(
        deadline,
        stream::poll_fn(move |context| {
            if let Some(message) = std::task::ready!(outflow.poll_message(context)) {
                return Poll::Ready(Some(Ok(message)));
            }
            let Some(task) = &mut reading else { return Poll::Ready(None) };
            let ended = std::task::ready!(task.poll_unpin(context));
            reading = None;
            Poll::Ready(ended.ok().and_then(Result::err).map(Err))
        }),
    )
}

async fn take_requests(caller: Caller, call: Arc<OpenCall>, body: Body, outlet: Outlet) -> Result<(), Error> {
    let (pileup, body) = Pileup::of(body, call, outlet.account().clone());
    let refuse = |reason: Overload| caller.door().refuse(reason.into());
    let mut incoming = Incoming::new(body, outlet.account(), cost::PIPELINE_BYTES / 2);
    let mut phase = caller.node.phase.subscribe();
    let mut drained = std::pin::pin!(phase.wait_for(|phase| *phase == Phase::Drained).map(drop));
    let mut lapsed = std::pin::pin!(caller.lapsed());
    loop {
        // A client that hangs up has not been refused.
        let count = |error: Error| {
            if error.overload().is_some_and(|it| it != Overload::TimedOut) {
                caller.door().refuse(error)
            } else {
                error
            }
        };
        let mut batches = tokio::select! {
            biased;
            () = &mut drained => return Err(errors::stopping()),
            error = &mut lapsed => return Err(error),
            batches = incoming.next() => batches.map_err(count)?,
        };
        if batches.is_empty() {
            return Ok(());
        }
        while !batches.is_empty() {
            if !pileup.during(outlet.has_room()).await.flatten().map_err(refuse)? {
                return Ok(());
            }
            let pause = caller.account.pause(uptime());
            if !pause.is_zero() {
                pileup.during(sleep(pause)).await.map_err(refuse)?;
            }
            caller.door().submit_slice(&mut batches, &outlet)?;
            // The runtime's budget alone would let a flooded stream take its whole window before any other gets a turn.
            if batches.iter().all(|batch| batch.is_empty()) {
                tokio::task::coop::consume_budget().await;
            } else {
                tokio::task::yield_now().await;
            }
        }
    }
}
