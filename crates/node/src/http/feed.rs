//! `POST /v1/receipts`.

use axum::body::Body;
use axum::response::Response;
use serde::Deserialize;
use trellis_api::{Error, FeedRequest};

use super::{Failure, answers, json, lists, requests};
use crate::admission::cost;
use crate::feed::{self, Page};
use crate::guard::Caller;
use crate::outlet::Part;
use crate::worker::uptime;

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
    let (page, charged) = feed::page(&caller, FeedRequest { cursor, part, wait_s }).await?;
    let (bytes, account) = (page.receipts.iter().map(|receipt| receipt.len()).sum(), caller.account.clone());
    let to_json = move || {
        // Control characters take six bytes each, so this may take far more than is charged so far.
        drop(charged);
        account.check_room()?;
        let text = write(&page)?;
        account.charge_poll(cost::of_answer(text.len().saturating_sub(bytes)), uptime());
        Ok(Part::charged(text, &account))
    };
    let text = caller.node.side_threads.run(bytes, to_json).await;
    Ok(json(text.map_err(|error| caller.door().refuse(error))?.into_bytes()))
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
