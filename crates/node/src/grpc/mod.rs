//! The gRPC services of `trellis.proto`.
//!
//! They are routed by hand instead of through the generated server, which would decode a whole batch before it
//! is checked, could not send answers that are already bytes, and would call a malformed request an internal error.

mod codec;
mod standard;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request as HttpRequest, State};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, post};
use axum::serve::Listener;
use bytes::Bytes;
use futures_util::{FutureExt, Stream, StreamExt};
use prost::Message;
use tokio::net::TcpListener;
use tonic::server::Grpc;
use tonic::service::Routes;
use tonic::transport::Server;
use tonic::{Request, Response, Status, Streaming};
use tower::service_fn;
use trellis_api::request::Call;
use trellis_api::response::Answer;

use self::codec::{Parts, Raw};
use crate::door_threads::{Dealt, DoorThreads};
use crate::guard::{self, Caller};
use crate::node::Node;
use crate::outlet::Outlet;
use crate::{door, watch};

const MOST_BATCH_BYTES: usize = 4 << 20;
/// Batches that have come while the thread slept go to the workers as one. The stream's window bounds their bytes.
const MOST_BATCHES_TOGETHER: usize = 64;
const WINDOW_BYTES: u32 = 2 << 20;
const KEEPALIVE: Duration = Duration::from_secs(30);

pub async fn serve(node: Arc<Node>, threads: DoorThreads, listener: TcpListener) -> anyhow::Result<()> {
    let router = Router::new()
        .route("/trellis.v1.Lists/Add", single(Call::Add))
        .route("/trellis.v1.Lists/Change", single(Call::Change))
        .route("/trellis.v1.Lists/Set", single(Call::Set))
        .route("/trellis.v1.Lists/Remove", single(Call::Remove))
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
    let router = guard::protect(router, node.clone(), |error| Status::from(error).into_http());
    threads.serve(listener, |dealt| serve_dealt(node.clone(), router.clone(), dealt)).await
}

async fn serve_dealt(node: Arc<Node>, router: Router, dealt: Dealt) -> anyhow::Result<()> {
    let server = Server::builder()
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES)
        .http2_keepalive_interval(Some(KEEPALIVE))
        .add_routes(Routes::from(router));
    match &node.tls {
        Some(tls) => Ok(server.serve_with_incoming(incoming(tls.listen(dealt))).await?),
        None => Ok(server.serve_with_incoming(incoming(dealt)).await?),
    }
}

fn incoming<L: Listener>(listener: L) -> impl Stream<Item = std::io::Result<L::Io>> {
    futures_util::stream::unfold(listener, async |mut listener| {
        Some((Ok(listener.accept().await.0), listener))
    })
}

fn grpc() -> Grpc<Raw> {
    Grpc::new(Raw).max_decoding_message_size(MOST_BATCH_BYTES)
}

fn whole(message: &impl Message) -> Parts {
    vec![message.encode_to_vec()]
}

fn single<M: Message + Default + 'static>(call: fn(M) -> Call) -> MethodRouter<Arc<Node>> {
    post(async move |caller: Caller, request: HttpRequest| {
        let serve =
            |request: Request<Bytes>| answer_single(&caller, door::decode(request.get_ref()).map(call));
        grpc().unary(service_fn(serve), request).await
    })
}

async fn answer_single(
    caller: &Caller,
    request: Result<Call, trellis_api::Error>,
) -> Result<Response<Parts>, Status> {
    let door = caller.door();
    Ok(Response::new(match door.ask(&request.map_err(|error| door.refuse(error))?).await? {
        Answer::Edited(edited) => whole(&edited),
        Answer::Decided(decided) => whole(&decided),
        Answer::Shown(shown) => whole(&shown),
        Answer::Recorded(recorded) => whole(&recorded),
        Answer::CounterDecided(decided) => whole(&decided),
        Answer::CounterShown(shown) => whole(&shown),
        Answer::CounterRecorded(recorded) => whole(&recorded),
        Answer::Joined(joined) => whole(&joined),
        Answer::Error(error) => return Err(error.into()),
    }))
}

async fn get_map(State(node): State<Arc<Node>>, request: HttpRequest) -> impl IntoResponse {
    let map = node.map.borrow().clone();
    // A client would follow the map of a stray folder into another cluster.
    let refusal = node.membership.why_closed().map(crate::errors::closed);
    answer(refusal.map_or_else(|| Ok(crate::map::for_clients(&map, node.id)), Err), request).await
}

async fn init(State(node): State<Arc<Node>>, request: HttpRequest) -> impl IntoResponse {
    answer(crate::membership::init_again(&node).await, request).await
}

/// For a method whose request says nothing.
pub async fn answer(
    answer: Result<impl Message, trellis_api::Error>,
    request: HttpRequest,
) -> impl IntoResponse {
    let answer = answer.map(|message| whole(&message));
    let serve = move |_| std::future::ready(answer.clone().map(Response::new).map_err(Status::from));
    grpc().unary(service_fn(serve), request).await
}

async fn watch(caller: Caller, request: HttpRequest) -> impl IntoResponse {
    let serve = |request: Request<Bytes>| {
        let caller = caller.clone();
        async move {
            let states = watch::open(caller, door::decode(request.get_ref())?).await?;
            Ok(Response::new(states.map(|shown| Ok(whole(&shown?)))))
        }
    };
    grpc().server_streaming(service_fn(serve), request).await
}

async fn pipeline(caller: Caller, request: HttpRequest) -> impl IntoResponse {
    let serve = |request: Request<Streaming<Bytes>>| {
        std::future::ready(Ok(Response::new(answer_stream(caller.clone(), request.into_inner()))))
    };
    grpc().streaming(service_fn(serve), request).await
}

/// Ends once every request that was taken has its answer, with an error if the requests ended in one.
fn answer_stream(caller: Caller, requests: Streaming<Bytes>) -> impl Stream<Item = Result<Parts, Status>> {
    let (outlet, mut outflow) = Outlet::new(caller.node.unread.clone());
    let mut reading = Some(tokio::spawn(take_requests(caller, requests, outlet)));
    futures_util::stream::poll_fn(move |context| {
        if let Some(message) = std::task::ready!(outflow.poll_message(context)) {
            return Poll::Ready(Some(Ok(message)));
        }
        let Some(task) = &mut reading else { return Poll::Ready(None) };
        let ended = std::task::ready!(task.poll_unpin(context));
        reading = None;
        Poll::Ready(ended.ok().and_then(Result::err).map(Err))
    })
}

async fn take_requests(caller: Caller, requests: Streaming<Bytes>, outlet: Outlet) -> Result<(), Status> {
    let mut arrivals = requests.ready_chunks(MOST_BATCHES_TOGETHER);
    while let Some(batches) = arrivals.next().await {
        let mut rest: VecDeque<_> = batches.iter().map_while(|batch| batch.as_deref().ok()).collect();
        while !rest.is_empty() {
            if !outlet.has_room().await {
                return Ok(());
            }
            caller.door().submit_slice(&mut rest, &outlet)?;
            tokio::task::coop::consume_budget().await;
        }
        batches.into_iter().try_for_each(|batch| batch.map(drop))?;
    }
    Ok(())
}
