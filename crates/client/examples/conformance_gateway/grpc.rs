//! The gateway's gRPC side: the three methods that the Rust client uses.

use axum::Router;
use axum::extract::{Request as HttpRequest, State};
use axum::response::IntoResponse;
use axum::routing::post;
use futures_util::{Stream, StreamExt};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::server::Grpc;
use tonic::transport::{Channel, Endpoint};
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;
use tower::service_fn;
use trellis_client::CallExt;
use trellis_client::api::cluster_client::ClusterClient;
use trellis_client::api::lists_client::ListsClient;
use trellis_client::api::request::Call;
use trellis_client::api::response::Answer;
use trellis_client::api::{
    Error, Map, MapRequest, Request, Requests, Response, Responses, Shown, WatchRequest,
};

use crate::plan::{Fate, least_id_millis};
use crate::{Front, held};

pub fn routes() -> Router<Front> {
    Router::new()
        .route("/trellis.v1.Cluster/GetMap", post(get_map))
        .route("/trellis.v1.Lists/Pipeline", post(pipeline))
        .route("/trellis.v1.Lists/Watch", post(watch))
}

fn channel(front: &Front) -> Channel {
    Endpoint::from_shared(format!("http://{}", front.node.grpc)).unwrap().connect_lazy()
}

async fn get_map(State(front): State<Front>, request: HttpRequest) -> impl IntoResponse {
    let serve = async |request: tonic::Request<MapRequest>| {
        let map = ClusterClient::new(channel(&front)).get_map(request.into_inner()).await?;
        Ok(map.map(|map| only_fronts(map, &front)))
    };
    Grpc::new(ProstCodec::default()).unary(service_fn(serve), request).await
}

/// The client must know no way around the gateway.
fn only_fronts(mut map: Map, front: &Front) -> Map {
    let members = std::mem::take(&mut map.members);
    let renumbered = |old: u32| {
        let name = &members[old as usize].name;
        front.addresses.iter().position(|(fronted, _)| fronted == name).map(|new| new as u32)
    };
    for (name, address) in front.addresses.iter() {
        let mut member = members.iter().find(|member| member.name == *name).unwrap().clone();
        (member.grpc, member.http) = (address.clone(), address.clone());
        map.members.push(member);
    }
    for shard in &mut map.shards {
        shard.replicas = shard.replicas.iter().copied().filter_map(renumbered).collect();
    }
    map.answered_by = renumbered(map.answered_by).unwrap();
    map
}

async fn pipeline(State(front): State<Front>, request: HttpRequest) -> impl IntoResponse {
    let serve = |request: tonic::Request<Streaming<Requests>>| {
        let (answers, outgoing) = mpsc::unbounded_channel();
        tokio::spawn(relay(front.clone(), request.into_inner(), answers));
        std::future::ready(Ok(tonic::Response::new(UnboundedReceiverStream::new(outgoing))))
    };
    Grpc::new(ProstCodec::default()).streaming(service_fn(serve), request).await
}

async fn relay(
    front: Front,
    mut batches: Streaming<Requests>,
    answers: mpsc::UnboundedSender<Result<Responses, Status>>,
) {
    let channel = channel(&front);
    while let Ok(Some(batch)) = batches.message().await {
        for mut request in batch.requests {
            let fate = request.call.as_mut().map_or(Fate::Pass(Default::default()), |call| {
                if let Some(id) = call.id_mut() {
                    *id = front.plan().clocks.id_for_node(id);
                }
                let (verb, fields) = describe(call);
                front.plan().fate_of(&front.node.name, verb, fields)
            });
            let (serving, answers) = (serve(front.clone(), channel.clone(), request, fate), answers.clone());
            tokio::spawn(async move {
                answers.send(serving.await.map(|response| Responses { responses: vec![response] }))
            });
        }
    }
}

async fn serve(front: Front, channel: Channel, request: Request, fate: Fate) -> Result<Response, Status> {
    let tag = request.tag;
    let asking = async move {
        let requests = tokio_stream::once(Requests { requests: vec![request] });
        let mut answers = ListsClient::new(channel).pipeline(requests).await.ok()?.into_inner();
        answers.message().await.ok()??.responses.pop()
    };
    let is_error = |it: &Response| matches!(it.answer, Some(Answer::Error(_)));
    match held::meet(&front, fate, asking, is_error).await {
        (Fate::Pass(_), Some(mut response)) => {
            let clocks = &front.plan().clocks;
            if response.unix_millis > 0 {
                response.unix_millis = clocks.time_for_client(&front.node.name, response.unix_millis);
            }
            if let Some(id) = id_of(&mut response) {
                *id = clocks.id_for_client(id);
            }
            Ok(response)
        }
        (Fate::Stranger, Some(mut response)) => {
            match id_of(&mut response) {
                Some(id) => *id = trellis_client::new_id(),
                None => response.answer = Some(Answer::Edited(Default::default())),
            }
            Ok(response)
        }
        (Fate::Node(code, _), _) => {
            let answer = Some(Answer::Error(Error::new(code, "said by the gateway")));
            Ok(Response { tag, answer, ..Default::default() })
        }
        (Fate::Aged(code), _) => {
            let error = Error { unix_millis: least_id_millis(), ..Error::new(code, "said by the gateway") };
            Ok(Response { tag, answer: Some(Answer::Error(error)), ..Default::default() })
        }
        (fate, _) => Err(own_status(fate)),
    }
}

async fn watch(State(front): State<Front>, request: HttpRequest) -> impl IntoResponse {
    let serve = |request: tonic::Request<WatchRequest>| open_watch(front.clone(), request.into_inner());
    Grpc::new(ProstCodec::default()).server_streaming(service_fn(serve), request).await
}

async fn open_watch(
    front: Front,
    request: WatchRequest,
) -> Result<tonic::Response<impl Stream<Item = Result<Shown, Status>>>, Status> {
    let fate = front.plan().fate_of(&front.node.name, "watch", json!({"token": request.token}));
    let end = tokio::time::sleep(front.plan().life_of_watch());
    match fate {
        Fate::Pass(pause) => {
            let opened = ListsClient::new(channel(&front)).watch(request).await?;
            tokio::time::sleep(pause).await;
            Ok(opened.map(|states| states.take_until(end)))
        }
        Fate::Node(code, _) => Err(Error::new(code, "said by the gateway").into()),
        _ => Err(own_status(fate)),
    }
}

/// With no trailer of a node's.
fn own_status(fate: Fate) -> Status {
    match fate {
        Fate::Timeout => Status::deadline_exceeded("upstream request timeout"),
        Fate::Fake(code) => Status::new(Status::from(Error::new(code, "")).code(), code.name()),
        _ => Status::unavailable("the gateway breaks the stream"),
    }
}

fn id_of(response: &mut Response) -> Option<&mut String> {
    match response.answer.as_mut()? {
        Answer::Edited(edited) => Some(&mut edited.id),
        Answer::Decided(decided) => Some(&mut decided.id),
        _ => None,
    }
}

/// The verb, and the fields that the suite looks at, as HTTP would have them.
fn describe(call: &mut Call) -> (&'static str, Value) {
    macro_rules! terms {
        ($edit:ident) => {
            json!({"writer": $edit.writer, "only_seen": $edit.only_seen, "after": $edit.after, "answered": $edit.answered})
        };
    }
    let (verb, mut fields) = match &*call {
        Call::Add(edit) => ("add", terms!(edit)),
        Call::Change(edit) => ("change", terms!(edit)),
        Call::Set(edit) => ("set", terms!(edit)),
        Call::Remove(edit) => ("remove", terms!(edit)),
        Call::Put(edit) => ("put", terms!(edit)),
        Call::Unset(edit) => ("unset", terms!(edit)),
        Call::Batch(edit) => ("batch", terms!(edit)),
        Call::Claim(_) => ("claim", json!({})),
        Call::Read(_) => ("read", json!({})),
        Call::Outcome(_) => ("outcome", json!({})),
        Call::Join(_) | Call::CounterJoin(_) => ("join", json!({})),
        _ => ("other", json!({})),
    };
    fields["id"] = call.id().filter(|_| !call.asks_for_outcome()).into();
    fields["list"] = call.list().into();
    fields["token"] = call.token_mut().as_str().into();
    (verb, fields)
}
