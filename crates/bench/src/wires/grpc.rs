//! One connection of gRPC.

use std::sync::Arc;

use anyhow::Result;
use futures_util::stream;
use tokio::task::JoinSet;
use trellis_api::lists_client::ListsClient;
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{Error, Request, Requests};
use trellis_client::Channel;

use super::{Queue, not_carried};

pub async fn stream(queue: Arc<Queue>) -> Result<()> {
    let batches = stream::unfold(queue.clone(), |queue| async {
        Some((Requests { requests: vec![queue.next().await?] }, queue))
    });
    let mut answers = queue.to.dial().await?.pipeline(batches).await?.into_inner();
    while let Some(batch) = answers.message().await? {
        batch.responses.into_iter().for_each(|response| queue.pass_on(response));
    }
    Ok(())
}

pub async fn unary(queue: Arc<Queue>) -> Result<()> {
    let (client, mut under_way) = (queue.to.dial().await?, JoinSet::new());
    while let Some(Request { tag, call }) = queue.next().await {
        let (client, queue) = (client.clone(), queue.clone());
        under_way.spawn(async move { queue.answer(tag, ask(client, call).await) });
        while under_way.try_join_next().is_some() {}
    }
    Ok(())
}

async fn ask(mut client: ListsClient<Channel>, call: Option<Call>) -> Result<Answer, Error> {
    Ok(match call.ok_or_else(not_carried)? {
        Call::Add(it) => Answer::Edited(client.add(it).await?.into_inner()),
        Call::Change(it) => Answer::Edited(client.change(it).await?.into_inner()),
        Call::Set(it) => Answer::Edited(client.set(it).await?.into_inner()),
        Call::Remove(it) => Answer::Edited(client.remove(it).await?.into_inner()),
        Call::Claim(it) => Answer::Decided(client.claim(it).await?.into_inner()),
        Call::Release(it) => Answer::Decided(client.release(it).await?.into_inner()),
        Call::Checkout(it) => Answer::Decided(client.checkout(it).await?.into_inner()),
        Call::Read(it) => Answer::Shown(client.read(it).await?.into_inner()),
        Call::Outcome(it) => Answer::Recorded(client.get_outcome(it).await?.into_inner()),
        Call::Join(it) => Answer::Joined(client.join(it).await?.into_inner()),
        _ => return Err(not_carried()),
    })
}
