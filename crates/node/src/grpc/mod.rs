//! The gRPC services of `trellis.proto`.
//!
//! They are routed by hand instead of through the generated server, which would decode a whole batch before it
//! is checked, could not send answers that are already bytes, and would call a malformed request an internal error.

mod framing;
mod options;
mod pileup;
mod standard;

use std::sync::Arc;
use std::task::Poll;

use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use axum::routing::{MethodRouter, post};
use axum::{Extension, Router};
use futures_util::{FutureExt, Stream, stream};
use prost::Message;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::Status;
use trellis_api::request::Call;
use trellis_api::{Error, Overload};

use self::framing::{Incoming, respond};
use self::options::GrpcCaller;
use self::pileup::Pileup;
pub use self::standard::health_while_starting;
use crate::admission::{OpenCall, cost};
use crate::guard::{self, Caller};
use crate::node::Node;
use crate::outlet::{Outlet, Part};
use crate::watch::Watch;
use crate::worker::uptime;
use crate::{cluster_header, door, errors, listener};

pub fn routes(node: Arc<Node>) -> anyhow::Result<Router> {
    let router = Router::new()
        .route("/trellis.v1.Lists/Add", single(Call::Add))
        .route("/trellis.v1.Lists/Change", single(Call::Change))
        .route("/trellis.v1.Lists/Set", single(Call::Set))
        .route("/trellis.v1.Lists/Remove", single(Call::Remove))
        .route("/trellis.v1.Lists/Put", single(Call::Put))
        .route("/trellis.v1.Lists/Unset", single(Call::Unset))
        .route("/trellis.v1.Lists/Batch", single(Call::Batch))
        .route("/trellis.v1.Lists/Claim", single(Call::Claim))
        .route("/trellis.v1.Lists/Release", single(Call::Release))
        .route("/trellis.v1.Lists/Checkout", single(Call::Checkout))
        .route("/trellis.v1.Lists/Read", single(Call::Read))
        .route("/trellis.v1.Lists/GetOutcome", single(Call::Outcome))
        .route("/trellis.v1.Lists/Join", single(Call::Join))
        .route("/trellis.v1.Lists/Watch", post(watch))
        .route("/trellis.v1.Lists/Pipeline", post(pipeline))
        .route("/trellis.v1.Counters/Add", single(Call::CounterAdd))
        .route("/trellis.v1.Counters/Take", single(Call::CounterTake))
        .route("/trellis.v1.Counters/Reset", single(Call::CounterReset))
        .route("/trellis.v1.Counters/Read", single(Call::CounterRead))
        .route("/trellis.v1.Counters/GetOutcome", single(Call::CounterOutcome))
        .route("/trellis.v1.Counters/Join", single(Call::CounterJoin))
        .route("/trellis.v1.Cluster/GetMap", post(get_map))
        .route("/trellis.v1.Cluster/Init", post(init))
        .merge(standard::routes(node.clone())?)
        .fallback(async || {
            Status::unimplemented("this node has no such method").into_http::<axum::body::Body>()
        })
        .with_state(node.clone());
    let router = guard::protect(listener::charge_calls(router, node.clone(), refusal), node.clone(), refusal);
    Ok(cluster_header::check(router, node, refusal))
}

fn refusal(error: Error) -> Response {
    Status::from(error).into_http()
}

/// The one message of a call that is no stream.
async fn receive<M: Message + Default>(caller: &Caller, body: Body) -> Result<M, Error> {
    let mut incoming = Incoming::new(body, &caller.account, cost::CALL_BYTES / 4);
    let arrival = door::until(caller.deadline, incoming.next());
    let messages = timeout(door::BODY_TIMEOUT, arrival).await.map_err(|_| errors::cut_short())??;
    door::decode(messages.front().ok_or_else(errors::cut_short)?)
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

fn single<M: Message + Default + 'static>(call: fn(M) -> Call) -> MethodRouter<Arc<Node>> {
    post(async move |GrpcCaller(caller), body: Body| {
        let request = receive(&caller, body).await.map(call);
        respond_once(caller.ask(request).await.map(|answer| answer.into_message()))
    })
}

async fn get_map(GrpcCaller(Caller { node, .. }): GrpcCaller) -> Response {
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

async fn watch(GrpcCaller(caller): GrpcCaller, body: Body) -> Response {
    let open = async { Watch::open(caller.clone(), receive(&caller, body).await?).await };
    let next = |watch: Option<Watch>| async {
        let mut watch = watch?;
        let shown = watch.next().await.map(|shown| vec![shown.into_message()]);
        let watch = shown.is_ok().then_some(watch);
        Some((shown, watch))
    };
    open.await.map_or_else(refusal, |watch| respond_until(caller.deadline, stream::unfold(Some(watch), next)))
}

/// Ends once every request that was taken has its answer, with an error if the requests ended in one.
async fn pipeline(
    GrpcCaller(caller): GrpcCaller,
    Extension(call): Extension<Arc<OpenCall>>,
    body: Body,
) -> Response {
    let (outlet, mut outflow) = Outlet::new(caller.account.for_stream());
    let deadline = caller.deadline;
    let mut reading = Some(tokio::spawn(take_requests(caller, call, body, outlet)));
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
    loop {
        // A client that hangs up has not been refused.
        let count =
            |error: Error| if error.overload().is_some() { caller.door().refuse(error) } else { error };
        let mut batches = incoming.next().await.map_err(count)?;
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
            tokio::task::coop::consume_budget().await;
        }
    }
}
