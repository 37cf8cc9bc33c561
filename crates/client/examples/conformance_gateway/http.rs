//! The gateway's HTTP side.

use std::collections::HashMap;
use std::time::{SystemTime, UNIX_EPOCH};

use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, Request, StatusCode, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::routing::{get, post};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use serde_json::{Value, json};
use trellis_client::api::{CLUSTER_HEADER, ErrorCode, REQUEST_HEADER, TIME_HEADER};

use crate::plan::{Fate, least_id_millis};
use crate::{Front, held};

pub fn routes() -> Router<Front> {
    let ping = async |State(front): State<Front>, head: Parts| {
        in_clients_time(
            &front,
            ask(front.node.http.clone(), head, String::new()).await.unwrap_or_else(broken),
        )
    };
    Router::new().route("/livez", get(ping)).route("/v1/calls", post(serve_each)).fallback(serve)
}

/// Calls that come together each meet their own fate. One that no node would answer breaks the response for all.
async fn serve_each(State(front): State<Front>, head: Parts, body: Bytes) -> Response {
    let echoed = [REQUEST_HEADER, CLUSTER_HEADER].map(|name| Some((name, head.headers.get(name)?.clone())));
    let body: Value = serde_json::from_slice(&body).unwrap();
    let lines = body["calls"].as_array().unwrap().iter().enumerate().map(|(index, call)| {
        let (front, mut head) = (front.clone(), head.clone());
        head.uri = call["path"].as_str().unwrap().parse().unwrap();
        let body = if call["body"].is_null() { String::new() } else { call["body"].to_string() };
        head.method = if body.is_empty() { Method::GET } else { Method::POST };
        tokio::spawn(async move {
            let (label, query) =
                (head.headers[REQUEST_HEADER].clone(), Query::try_from_uri(&head.uri).unwrap());
            let response = serve(State(front), query, head, body.into()).await;
            response.headers().get(REQUEST_HEADER).filter(|echo| **echo == label)?;
            let answer = to_bytes(response.into_body(), usize::MAX).await.ok()?;
            Some(format!("[{index},{}]\n", String::from_utf8_lossy(&answer)))
        })
    });
    let lines = FuturesUnordered::from_iter(lines).map(|line| line.unwrap().ok_or("the gateway breaks off"));
    (AppendHeaders(echoed.into_iter().flatten()), Body::from_stream(lines)).into_response()
}

async fn serve(
    State(front): State<Front>,
    Query(query): Query<HashMap<String, String>>,
    head: Parts,
    body: Bytes,
) -> Response {
    let verb = head.uri.path().split('/').nth(4).unwrap_or("read").replace("outcomes", "outcome");
    let mut fields = serde_json::from_slice(&body).unwrap_or_else(|_| json!(query));
    if let Some(id) = fields["id"].as_str() {
        fields["id"] = front.plan().clocks.id_for_node(id).into();
    }
    let body = if body.is_empty() { String::new() } else { fields.to_string() };
    let label = head.headers.get(REQUEST_HEADER).cloned();
    fields["list"] = head.uri.path().split('/').nth(3).into();
    let fate = front.plan().fate_of(&front.node.name, &verb, fields);
    let asking = ask(front.node.http.clone(), head, body);
    let response = match held::meet(&front, fate, asking, |it| !it.status().is_success()).await {
        (Fate::Pass(_), Some(response)) if verb == "watch" => {
            let end = tokio::time::sleep(front.plan().life_of_watch());
            response.map(|events| Body::from_stream(events.into_data_stream().take_until(end)))
        }
        (Fate::Pass(_), Some(response)) => {
            rewritten(response, |answer| {
                if let Some(id) = answer["id"].as_str() {
                    answer["id"] = front.plan().clocks.id_for_client(id).into();
                }
            })
            .await
        }
        (Fate::Stranger, Some(mut response)) if verb != "watch" => {
            response.headers_mut().insert(REQUEST_HEADER, HeaderValue::from_static("another"));
            rewritten(response, |answer| {
                answer["id"] = trellis_client::new_id().into();
                answer["list"] = json!({"items": {"forged": 1}, "claims": {}, "round": 0, "position": 0});
            })
            .await
        }
        (Fate::Timeout, _) => error(504, "GatewayTimeout"),
        (Fate::Fake(code), _) => error(code.http_status(), code.name()),
        (Fate::Node(code, _), _) => as_node(code, label),
        (Fate::Aged(code), _) => {
            rewritten(as_node(code, label), |page| page["error"]["unix_millis"] = least_id_millis().into())
                .await
        }
        _ => broken(),
    };
    in_clients_time(&front, response)
}

fn in_clients_time(front: &Front, mut response: Response) -> Response {
    if let Some(time) = response.headers_mut().get_mut(TIME_HEADER) {
        let millis = time.to_str().unwrap().parse().unwrap();
        *time = front.plan().clocks.time_for_client(&front.node.name, millis).into();
    }
    response
}

async fn ask(address: String, mut head: Parts, body: String) -> Option<Response> {
    head.uri = format!("http://{address}{}", head.uri).parse().unwrap();
    head.headers.remove(header::CONTENT_LENGTH);
    let client = Client::builder(TokioExecutor::new()).build_http();
    Some(client.request(Request::from_parts(head, body)).await.ok()?.map(Body::new))
}

async fn rewritten(response: Response, change: impl FnOnce(&mut Value)) -> Response {
    let (mut head, body) = response.into_parts();
    let Ok(bytes) = to_bytes(body, usize::MAX).await else { return broken() };
    let mut answer = serde_json::from_slice(&bytes).unwrap();
    change(&mut answer);
    head.headers.remove(header::CONTENT_LENGTH);
    Response::from_parts(head, answer.to_string().into())
}

fn error(status: u16, code: &str) -> Response {
    let page = json!({"error": {"code": code, "message": "said by the gateway"}});
    (StatusCode::from_u16(status).unwrap(), axum::Json(page)).into_response()
}

fn as_node(code: ErrorCode, label: Option<HeaderValue>) -> Response {
    let mut response = error(code.http_status(), code.name());
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    response.headers_mut().insert(TIME_HEADER, now.into());
    if let Some(label) = label {
        response.headers_mut().insert(REQUEST_HEADER, label);
    }
    response
}

fn broken() -> Response {
    let failure = futures_util::stream::iter([Err::<Bytes, _>("the gateway breaks the connection")]);
    Body::from_stream(failure).into_response()
}
