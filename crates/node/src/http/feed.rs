//! `POST /v1/receipts`.

use axum::body::Body;
use axum::response::Response;
use serde::Deserialize;
use trellis_api::{Error, FeedRequest};

use super::{Failure, answers, json, lists, requests};
use crate::feed::{self, Page};
use crate::guard::Caller;
use crate::outlet::Part;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    cursor: Option<String>,
    part: Option<String>,
    wait_s: Option<u32>,
}

pub async fn answer(caller: Caller, body: Body) -> Result<Response, Failure> {
    let asked = lists::receive(body, &caller.account).await.and_then(|body| requests::parse(&body));
    let Asked { cursor, part, wait_s } = asked.map_err(|error| caller.door().refuse(error))?;
    let (cursor, part, wait_s) = (cursor.unwrap_or_default(), part.unwrap_or_default(), wait_s.unwrap_or(0));
    let page = feed::page(&caller, FeedRequest { cursor, part, wait_s }).await?;
    let bytes = page.receipts.iter().map(|receipt| receipt.len()).sum();
    let text = caller.node.side_threads.run(bytes, move || write(&page)).await?;
    Ok(json(Part::charged(text, &caller.account).into_bytes()))
}

fn write(Page { receipts, cursor, more }: &Page) -> Result<Vec<u8>, Error> {
    let mut text = br#"{"receipts":["#.to_vec();
    for (index, receipt) in receipts.iter().enumerate() {
        text.extend((index > 0).then_some(b','));
        answers::write_receipt(&mut text, receipt)?;
    }
    text.extend_from_slice(format!(r#"],"cursor":"{cursor}","more":{more}}}"#).as_bytes());
    Ok(text)
}
