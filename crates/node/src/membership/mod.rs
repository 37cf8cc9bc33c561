//! Live membership: how the cluster map is stored, changed and handed on. No request ever waits for any of it.
//!
//! The map is a `register` in Trellis itself, so it has the safety of a claim and no machine of its own. The
//! tenants of the register's shard are the *stewards*. Every node `report`s its moves and wishes to all of
//! them, and whichever leads that shard writes the next map (`steward`). Two that both believe they lead do no
//! harm: one compare-and-set fails. A new map then spreads by `gossip`, and each node keeps it on `disk`.
//!
//! A node first learns the map when it `join`s, and an operator's `commands` become wishes like any other.

mod commands;
mod disk;
mod gossip;
mod join;
mod message;
mod pace;
mod register;
mod report;
mod steward;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;
use trellis_lattice::Malformed;
use trellis_map::Member;
use trellis_mesh::NodeId;
use trellis_storage::DataFolder;

pub use self::commands::{ClusterStatus, MemberCommand, MemberStatus};
pub use self::disk::first_map;
pub use self::gossip::await_news;
pub use self::join::{JoinKey, admit};
use self::message::Message;
pub use self::register::ANSWER_FIELD;
use self::steward::Desk;
use crate::Config;
use crate::map::ClusterMap;
use crate::node::Node;

/// Whatever is dropped for lack of room is said again.
const QUEUED_MESSAGES: usize = 4096;

pub type Mailbox = mpsc::Receiver<(NodeId, Message)>;

pub struct Membership {
    /// This node as its config describes it, which the map is made to follow.
    me: Member,
    replace_after: Option<Duration>,
    moves_per_s: u32,
    join_key: JoinKey,
    folder: Arc<DataFolder>,
    mailbox: mpsc::Sender<(NodeId, Message)>,
    /// The bytes of the current map.
    encoded: Mutex<Bytes>,
    /// The uptime at which each node last said anything here.
    heard_at: Mutex<BTreeMap<NodeId, Duration>>,
    /// The highest epoch that any other node has named.
    latest_heard_of: Mutex<Option<u64>>,
    desk: Desk,
}

impl Membership {
    pub fn new(
        config: &Config,
        map: &ClusterMap,
        join_key: JoinKey,
        folder: Arc<DataFolder>,
    ) -> (Self, Mailbox) {
        let (sender, mailbox) = mpsc::channel(QUEUED_MESSAGES);
        let membership = Self {
            me: config.me().clone(),
            replace_after: Some(Duration::from_secs(config.replace_after_s)).filter(|after| !after.is_zero()),
            moves_per_s: config.moves_per_s,
            join_key,
            folder,
            mailbox: sender,
            encoded: Mutex::new(map.encode().into()),
            heard_at: Mutex::default(),
            latest_heard_of: Mutex::default(),
            desk: Desk::default(),
        };
        (membership, mailbox)
    }

    /// Takes a frame from the transport.
    pub fn deliver(&self, from: NodeId, frame: &[u8]) -> Result<(), Malformed> {
        let _ = self.mailbox.try_send((from, postcard::from_bytes(frame).map_err(|_| Malformed)?));
        Ok(())
    }
}

/// On a thread of its own, since planning and saving a map take milliseconds.
pub fn spawn(node: Arc<Node>, mailbox: Mailbox) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let work = async move {
        tokio::join!(
            gossip::run(&node, mailbox),
            report::run(&node),
            steward::run(&node),
            steward::hold_inquests(&node)
        )
    };
    std::thread::Builder::new().name("membership".into()).spawn(move || runtime.block_on(work)).map(drop)
}

fn current(node: &Node) -> Arc<ClusterMap> {
    node.map.borrow().clone()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
