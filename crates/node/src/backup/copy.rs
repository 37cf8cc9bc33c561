//! Answering a backup: the survey, and the copy of one shard.
//!
//! Workers only compare a few numbers and begin a checkpoint. The copy is read from the store and compressed on
//! another thread, and no faster than the backup takes it.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::Stream;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use trellis_api::{Error, ErrorCode};
use trellis_backup::protocol::Survey;
use trellis_backup::stream::Writer;
use trellis_format::Format;
use trellis_lattice::register;
use trellis_mesh::{Health, NodeId};
use trellis_replica::ShardId;
use trellis_replica::backup::{Item, Reach, export};
use trellis_storage::ObjectStore;

use crate::errors;
use crate::node::Node;
use crate::worker::{Event, Host};

const ASK_AGAIN: Duration = Duration::from_millis(10);
const SURVEY_PATIENCE: Duration = Duration::from_secs(4);
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(20);
const READER_PATIENCE: Duration = Duration::from_secs(60);
const QUEUED_CHUNKS: usize = 8;

/// Each takes a thread, and about a core while its reader keeps up.
static COPIES: Semaphore = Semaphore::const_new(2);

pub async fn on_host<T: Send + 'static>(
    node: &Node,
    worker: usize,
    work: impl FnOnce(&mut Host) -> T + Send + 'static,
) -> T {
    let (sender, answer) = oneshot::channel();
    node.inboxes.all()[worker].post(Event::Visit(Box::new(|host| drop(sender.send(work(host))))));
    answer.await.expect("workers never end")
}

pub async fn survey(node: &Node) -> Result<Survey, Error> {
    let (mut reaches, mut settled) = (Vec::new(), BTreeSet::new());
    let ask_all = async {
        for worker in 0..node.inboxes.all().len() {
            // This comes first: a reach from before a replica has settled may lack what it has got back since.
            let shards = on_host(node, worker, |host| host.status().shards).await;
            settled.extend(shards.iter().filter(|it| it.settled).map(|it| it.shard));
            loop {
                match on_host(node, worker, |host| host.reaches()).await {
                    Some(found) => break reaches.extend(found),
                    None => sleep(ASK_AGAIN).await,
                }
            }
        }
    };
    timeout(SURVEY_PATIENCE, ask_all)
        .await
        .map_err(|_| errors::overloaded("this node is still recovering"))?;
    let map = node.map.borrow().clone();
    let neighbours = map.neighbours(node.id).into_iter().filter(|other| map.members.contains_key(other));
    let must_answer = neighbours.chain(map.awaited().into_keys());
    Ok(Survey {
        cluster: node.cluster.clone(),
        cluster_id: map.charter.id.to_string(),
        founders: map.charter.shape.founders.iter().map(|(name, _)| name.clone()).collect(),
        node: node.id,
        name: map.member(node.id).map(|me| me.name.clone()).unwrap_or_default(),
        shards: map.shards.len() as u32,
        must_answer: must_answer.filter_map(|it| Some((it, map.member(it)?.region.clone()))).collect(),
        seated: map.shard_ids().filter(|shard| map.is_seated(node.id, *shard)).collect(),
        settled,
        reaches,
        regions: map.regions.clone(),
        restored_from: map.charter.backup.map(|backup| backup.cluster.to_string()),
        has_folder_to_import: !node.set_aside.paths().is_empty(),
        format: map.format,
    })
}

pub struct CaughtUp {
    /// The nodes whose reaches it still lacks.
    pub lacks: BTreeSet<NodeId>,
    /// It has the others only for as long as the shard's [`Host::setbacks`] stay at this.
    pub setbacks: u64,
}

/// Comes up to the `wanted` reaches as far as it can.
pub async fn catch_up(
    node: &Node,
    shard: ShardId,
    wanted: &[(NodeId, Reach)],
    patience: Duration,
) -> CaughtUp {
    let mut reaches = wanted.to_vec();
    let began = Instant::now();
    let (worker, mut round) = (shard.host(node.inboxes.all().len()), 0);
    let mut setbacks = on_host(node, worker, move |host| host.setbacks(shard)).await;
    loop {
        let step = move |host: &mut Host| {
            reaches.retain(|(_, reach)| !host.come_up_to(shard, reach));
            (reaches, host.setbacks(shard))
        };
        let before = setbacks;
        (reaches, setbacks) = on_host(node, worker, step).await;
        if setbacks != before {
            reaches = wanted.to_vec();
        }
        let peers = node.transport.peers();
        let may_come = |from: NodeId| from == node.id || peers.link(from).health != Health::Down;
        // An object may have to be read from the store before it can be compared.
        round += 1;
        let is_hopeless =
            round > 2 && !reaches.iter().any(|(from, reach)| may_come(*from) && !reach.is_hopeless());
        if reaches.is_empty() || is_hopeless || began.elapsed() > patience {
            return CaughtUp { lacks: reaches.into_iter().map(|(from, _)| from).collect(), setbacks };
        }
        sleep(ASK_AGAIN).await;
    }
}

/// The shard as it is now, or later. A stream that fails just ends, without the item that ends a whole one.
pub async fn copy(
    node: Arc<Node>,
    shard: ShardId,
    setbacks: u64,
    format: Format,
) -> Result<impl Stream<Item = Bytes>, Error> {
    let is_finalised = move |node: &Node| node.map.borrow().format.required > format;
    if is_finalised(&node) {
        return Err(errors::invalid("an upgrade was finalised during this backup; take another"));
    }
    let worker = shard.host(node.inboxes.all().len());
    let generation = on_host(&node, worker, move |host| host.next_generation(shard)).await;
    let generation = generation
        .ok_or_else(|| Error::new(ErrorCode::NoReplica, "this node does not hold that shard; ask another"))?;
    let stored = async {
        while !on_host(&node, worker, move |host| host.store_through(shard, generation)).await {
            sleep(ASK_AGAIN).await;
        }
    };
    timeout(CHECKPOINT_PATIENCE, stored)
        .await
        .map_err(|_| errors::overloaded("this node's disk is behind, damaged, or not yet filled"))?;

    let place = COPIES.acquire().await;
    let (chunks, mut received) = mpsc::channel(QUEUED_CHUNKS);
    tokio::task::spawn_blocking(move || {
        let ask = move |host: &mut Host| host.setbacks(shard) != setbacks;
        let had_setback = || Handle::current().block_on(on_host(&node, worker, ask)) || is_finalised(&node);
        if let Err(error) = write(&node.disk.store, shard, format, Chunks(chunks), had_setback) {
            tracing::warn!(shard = shard.0, %error, "a backup did not get its copy");
        }
        drop(place);
    });
    Ok(futures_util::stream::poll_fn(move |context| received.poll_recv(context)))
}

fn write(
    store: &ObjectStore,
    shard: ShardId,
    format: Format,
    out: impl Write,
    had_setback: impl Fn() -> bool,
) -> anyhow::Result<()> {
    let (mut writer, mut written) = (Writer::new(out)?, Ok(()));
    export(store, shard, format, |item| {
        match &item {
            // The one register is the cluster map, and a restored cluster has its own.
            Item::Object(key, ..) | Item::Outcome(key, _) if key.kind() == Some(register::KIND) => {}
            // The horizon comes after the last read, and is what makes the copy pass for whole.
            Item::Horizon(_) if had_setback() => {
                written = Err(io::Error::other(
                    "the shard was erased here, found damaged or upgraded while it was copied",
                ));
            }
            _ => written = writer.write(&item),
        }
        if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    written?;
    writer.finish()?;
    Ok(())
}

struct Chunks(mpsc::Sender<Bytes>);

impl Write for Chunks {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let sent =
            Handle::current().block_on(self.0.send_timeout(Bytes::copy_from_slice(bytes), READER_PATIENCE));
        sent.map(|()| bytes.len()).map_err(|_| io::Error::other("it has stopped reading"))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_copy_has_no_end_if_its_shard_has_had_a_setback() {
    use trellis_storage::{SharedSimulatedDisk, SimulatedDisk, Sizes, StoreOptions};
    let disk = Arc::new(SharedSimulatedDisk::new(SimulatedDisk::new(0)));
    let store = ObjectStore::open_on(disk, StoreOptions { memory_bytes: 1 << 20 }, Sizes::USUAL).unwrap();
    for had_setback in [false, true] {
        let mut sent = Vec::new();
        let written = write(&store, ShardId(0), trellis_format::FORMAT_5, &mut sent, || had_setback);
        let to = trellis_backup::stream::Destination {
            format: trellis_format::FORMAT_5,
            shard: ShardId(0),
            shards: 1,
            old_regions: &[],
            regions: &["west".into()],
            index: 1,
        };
        let read = trellis_backup::stream::read(&sent[..], to, |_| Ok(()));
        assert_eq!((written.is_err(), read.is_err()), (had_setback, had_setback));
    }
}
