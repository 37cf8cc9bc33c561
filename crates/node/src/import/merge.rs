//! Answering an import's order for one shard.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};
use trellis_api::Error;
use trellis_backup::protocol::{CATCH_UP_PATIENCE, ImportAnswer, ImportOrder, MERGE_TIMEOUT};
use trellis_lattice::AnyObject;
use trellis_replica::{Foreign, Import, Imported, Refusal, Relation, ShardId};

use super::relation::relation;
use crate::backup::{copy, on_host};
use crate::errors;
use crate::node::Node;

const ASK_AGAIN: Duration = Duration::from_millis(2);
/// Enough to keep the store busy, and few for clients' requests to wait behind.
const OBJECTS_AT_ONCE: usize = 128;

/// Returns once the shard has all the order's reaches and edits on disk.
pub async fn merge(node: &Node, order: ImportOrder) -> Result<ImportAnswer, Error> {
    let (ImportOrder { cluster_id, shard, reaches, folder, counts_possible_repeats, objects }, map) =
        (order, node.map.borrow().clone());
    let shards = map.shards.len() as u32;
    if cluster_id != map.charter.id.to_string() || shard.0 >= shards {
        return Err(errors::invalid("the import is meant for another cluster"));
    }
    let store = node.disk.store.clone();
    let decode = move |(foreign, last_loss): (Foreign, u64)| {
        let is_here = trellis_api::shard_of(foreign.key.name(), shards) == shard.0;
        let relation = Relation { counts_possible_repeats, ..relation(&map, shard, &folder, last_loss) };
        Import::new(foreign, relation, shard, &*store).ok().filter(|_| is_here)
    };
    let decoded = tokio::task::spawn_blocking(move || objects.into_iter().map(decode).collect());
    let decoded: Option<Vec<_>> = decoded.await.expect("a panic ends the process");
    let objects = decoded.ok_or_else(|| errors::invalid("an object is malformed, or of another shard"))?;

    let caught_up = copy::catch_up(node, shard, &reaches, CATCH_UP_PATIENCE).await;
    if !caught_up.lacks.is_empty() {
        return Err(errors::overloaded(
            "it lacks some of what the other replicas have; see `trellis status`",
        ));
    }
    let worker = shard.host(node.inboxes.all().len());
    let work = async {
        let merges = stream::iter(objects).map(|object| merge_object(node, worker, shard, object));
        let imported = merges.buffered(OBJECTS_AT_ONCE).try_collect().await?;
        let batch = on_host(node, worker, |host| host.newest_batch()).await;
        while !on_host(node, worker, move |host| host.is_synced(batch)).await {
            sleep(ASK_AGAIN).await;
        }
        Ok(ImportAnswer::new(imported))
    };
    timeout(MERGE_TIMEOUT, work).await.unwrap_or_else(|_| Err(errors::unknown()))
}

async fn merge_object(
    node: &Node,
    worker: usize,
    shard: ShardId,
    object: Import<AnyObject>,
) -> Result<Imported, Error> {
    let object = Arc::new(object);
    loop {
        let shared = object.clone();
        match on_host(node, worker, move |host| host.import(shard, &shared)).await {
            None | Some(Err(Refusal::LogBehind)) => sleep(ASK_AGAIN).await,
            Some(result) => return result.map_err(errors::refused),
        }
    }
}
