//! The register in which the map is stored. Its calls take the same way through a node as a client's do.

use prost::Message;
use tokio::sync::oneshot;
use trellis_api::Error;
use trellis_lattice::{Key, register};
use trellis_replica::{Action, RequestId, ShardId, SyncLevel, Token};

use crate::admission::Account;
use crate::call::Call;
use crate::errors;
use crate::map::ClusterMap;
use crate::node::Node;

const NAME: &str = "map";
/// The field of a `Response` in which a register's view or outcome comes back. Clients never see it.
pub const ANSWER_FIELD: u8 = 15;

#[derive(Message)]
struct Responses {
    #[prost(message, optional, tag = "1")]
    only: Option<Response>,
}

#[derive(Message)]
struct Response {
    #[prost(message, optional, tag = "2")]
    error: Option<Error>,
    #[prost(bytes = "vec", tag = "15")]
    answer: Vec<u8>,
}

pub fn shard(map: &ClusterMap) -> ShardId {
    ShardId(trellis_api::shard_of(NAME, map.shards.len() as u32))
}

/// The latest version, and its bytes. They are empty if no map has been stored.
pub async fn read(node: &Node) -> Result<(u64, Vec<u8>), Error> {
    let view = ask(node, Action::OrderedRead).await?;
    let view = register::View::decode(&view).map_err(|_| errors::unknown())?;
    Ok((view.version, view.value.to_vec()))
}

/// Says whether the version was `expected`, so that `value` is now stored.
pub async fn replace(node: &Node, expected: u64, value: &[u8]) -> Result<bool, Error> {
    let id = uuid::Builder::from_unix_timestamp_millis(node.clock().wall_micros / 1000, &rand::random());
    let (id, operation) = (RequestId(id.into_uuid().into_bytes()), register::Operation { expected, value });
    let order =
        Action::Order { id, operation: operation.encode().into(), sync: SyncLevel::Session, brief: true };
    Ok(register::Outcome::decode(&ask(node, order).await?).map_err(|_| errors::unknown())?.stored)
}

async fn ask(node: &Node, action: Action) -> Result<Vec<u8>, Error> {
    let (key, session) = (Key::new(register::KIND, NAME), Token::default());
    let (sender, answer) = oneshot::channel();
    let call = Call::new(key, session, action);
    node.inboxes.offer_one(call, &Account::exempt(), sender)?;
    let response = answer.await.ok().and_then(|bytes| Responses::decode(&*bytes).ok()?.only);
    let Response { error, answer } = response.ok_or_else(errors::unknown)?;
    error.map_or(Ok(answer), Err)
}
