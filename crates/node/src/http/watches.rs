//! Watches as server-sent events: one list's, and with `POST /v1/watch` many on one connection.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::HeaderValue;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use serde::Deserialize;
use trellis_api::{Error, WatchRequest};

use super::lists::{receive, to_json};
use super::{Failure, UNBUFFERED, answers, requests};
use crate::guard::Caller;
use crate::watch::{self, Watch, kept_alive};

/// An event's id is its token, so a browser that reconnects resumes by itself.
pub async fn follow(
    caller: Caller,
    WatchRequest { list, token }: WatchRequest,
    last_event: Option<HeaderValue>,
) -> Result<Response, Error> {
    let resumed = last_event.as_ref().and_then(|id| id.to_str().ok()).unwrap_or_default();
    let token = format!("{token},{resumed}").trim_matches(',').to_owned();
    let watch = Watch::open(caller, WatchRequest { list, token }).await?;
    Ok(respond(stream::unfold(Some(watch), |watch| async {
        let mut watch = watch?;
        let event = match watch.next().await {
            Ok(shown) => {
                let before = format!("id: {}\ndata: ", watch.token());
                Box::pin(to_json(watch.caller(), shown, before, "\n\n")).await
            }
            Err(error) => Err(error),
        };
        Some(match event {
            Ok(event) => (event.into_bytes(), Some(watch)),
            Err(error) => (format!("event: error\ndata: {}\n\n", answers::error(&error)).into(), None),
        })
    })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    lists: Vec<AskedList>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AskedList {
    list: String,
    token: Option<String>,
}

/// Each event is a list's name, and what a read of it would give.
pub async fn follow_many(caller: Caller, body: Body) -> Result<Response, Failure> {
    let asked = receive(body, &caller.account).await.and_then(|body| requests::parse(&body));
    let Asked { lists } = asked.map_err(|error| caller.door().refuse(error))?;
    let lists =
        lists.into_iter().map(|it| WatchRequest { list: it.list, token: it.token.unwrap_or_default() });
    Ok(respond(watch::many(&caller, lists.collect())?.then(move |(name, news)| {
        let caller = caller.clone();
        async move {
            let before = format!("data: [{},", serde_json::Value::from(&*name));
            let event = async { to_json(&caller, news?, before.clone(), "]\n\n").await }.await;
            event.map_or_else(
                |error| format!("{before}{}]\n\n", answers::error(&error)).into(),
                |it| it.into_bytes(),
            )
        }
    })))
}

fn respond(events: impl Stream<Item = Bytes> + Send + 'static) -> Response {
    let events =
        kept_alive(events).map(|event| Ok::<_, Infallible>(event.unwrap_or(Bytes::from_static(b":\n\n"))));
    ([("content-type", "text/event-stream"), UNBUFFERED], Body::from_stream(events)).into_response()
}
