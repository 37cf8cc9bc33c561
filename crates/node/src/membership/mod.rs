//! Live membership: how the cluster map is stored, changed and handed on. No request ever waits for any of it.
//!
//! The map is a `register` in Trellis itself, so it has the safety of a claim and no machine of its own. The
//! tenants of the register's shard are the *stewards*. Every node `report`s its moves and wishes to all of
//! them, and whichever leads that shard writes the next map (`steward`). Two that both believe they lead do no
//! harm: one compare-and-set fails. A new map then spreads by `gossip`, and each node keeps it on `disk`.
//!
//! A node gets its first map on `arrival`, by asking at other nodes' `reception`, and its `scout` goes on asking there.
//! An operator's `commands` become wishes like any other, and so does finalising an `upgrade`, which
//! also happens by itself after a `probation`.

mod arrival;
mod commands;
pub mod disk;
mod gossip;
mod message;
mod namesakes;
mod pace;
mod probation;
mod reception;
mod register;
mod report;
mod reserve;
mod scout;
mod steward;
mod upgrade;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, mpsc};
use trellis_lattice::Malformed;
use trellis_map::{Change, Folder, Loss, Place, Role};
use trellis_mesh::{Health, NodeId};
use trellis_replica::FilesId;
use trellis_storage::DataFolder;

pub use self::arrival::{Arrival, init, running_members};
pub use self::commands::{
    ClusterStatus, MemberCommand, MemberStatus, RenameRegion, already_founded, init_again,
};
pub use self::gossip::await_news;
use self::message::Message;
pub use self::namesakes::split_number;
pub use self::reception::Reception;
pub use self::register::ANSWER_FIELD;
pub use self::scout::name_spare_relays;
use self::steward::Desk;
pub use self::upgrade::{Finalised, finalise};
use crate::map::ClusterMap;
use crate::node::Node;

/// Whatever is dropped for lack of room is said again.
const QUEUED_MESSAGES: usize = 4096;
const LOOK_FOR_FOUNDING_EVERY: Duration = Duration::from_millis(100);
const PUBLISH_LOSS_EVERY: Duration = Duration::from_millis(100);

const SUPERSEDED: &str =
    "another machine now runs as this node, and this one only hands over its edits; ask another";
const ASTRAY: &str = "the nodes around this one are of another cluster than its data folder, as after a restore, so it \
                          takes no requests; ask another, and have an operator give it its own folder or an empty one";
const UNCONFIRMED: &str = "this node runs on a copy of its folder, at a new address, and the original may be running too; \
                           it takes requests once it reaches most regions. Ask another";
const UNMET: &str = "this node's secret and address are new to its data folder, which may be another cluster's; \
                     it takes requests once it has met a node of that folder's cluster. Ask another";

pub type Mailbox = mpsc::Receiver<(NodeId, Message)>;

pub struct Membership {
    reception: Arc<Reception>,
    replace_after: Option<Duration>,
    folder: Arc<DataFolder>,
    /// See [`ASTRAY`].
    is_astray: AtomicBool,
    /// See [`scout::confirm_copy`].
    is_unconfirmed: AtomicBool,
    /// See [`scout::confirm_cluster`].
    is_unmet: AtomicBool,
    /// See [`disk::Notices::announced`].
    announced_loss: AtomicU64,
    files: FilesId,
    /// It is out of the cluster, and another machine has its name.
    is_superseded: AtomicBool,
    mailbox: mpsc::Sender<(NodeId, Message)>,
    /// Each node that has said anything here, with the uptime of the last question that it has answered, or zero.
    answered_at: Mutex<BTreeMap<NodeId, Duration>>,
    /// The highest epoch that each node has named.
    epochs_heard: Mutex<BTreeMap<NodeId, u64>>,
    desk: Desk,
    has_accepted_a_loss: Notify,
    pub has_lost_a_link: Notify,
}

/// Whether the node's peers or all its clients find `me` where they look for it, and so find no other process.
fn is_in_place_of(me: &trellis_map::Member, listed: &trellis_map::Member) -> bool {
    let host = |address: &str| address.rsplit_once(':').map(|(host, _)| host.to_owned());
    me.peer == listed.peer
        || host(&me.peer) == host(&listed.peer) && (&me.http, &me.grpc) == (&listed.http, &listed.grpc)
}

impl Membership {
    pub fn new(
        reception: Arc<Reception>,
        folder: Arc<DataFolder>,
        files: FilesId,
        Place { node, map, .. }: &Place,
    ) -> (Self, Mailbox) {
        let has_moved = map.member(*node).is_some_and(|it| !is_in_place_of(reception.config().me(), it));
        let is_unconfirmed = AtomicBool::new(has_moved && !disk::has_served_on(&folder, files));
        let may_be_foreign =
            has_moved && disk::has_served_under_other_secret(&folder, &reception.secret_digest);
        let announced_loss = AtomicU64::new(disk::notices(&folder, map).announced);
        let (sender, mailbox) = mpsc::channel(QUEUED_MESSAGES);
        let replace_after = Duration::from_secs(reception.config().replace_after_s);
        let membership = Self {
            reception,
            replace_after: Some(replace_after).filter(|after| !after.is_zero()),
            folder,
            is_astray: AtomicBool::new(false),
            is_unconfirmed,
            is_unmet: AtomicBool::new(may_be_foreign && map.regions.len() > 1),
            announced_loss,
            files,
            is_superseded: AtomicBool::new(false),
            mailbox: sender,
            answered_at: Mutex::default(),
            epochs_heard: Mutex::default(),
            desk: Desk::default(),
            has_accepted_a_loss: Notify::new(),
            has_lost_a_link: Notify::new(),
        };
        (membership, mailbox)
    }

    pub fn config(&self) -> &crate::Config {
        self.reception.config()
    }

    /// Until this node lets the cluster finalise by itself. None if it holds that off.
    pub fn probation_left(&self) -> Option<Duration> {
        self.reception.probation_left()
    }

    /// Why this node answers no client, if so. It does not even pass requests on: those who ask a copy of a node, such
    /// as one that was made for a rehearsal, may not mean the cluster that the copy has found.
    pub fn why_closed(&self) -> Option<&'static str> {
        let (is_astray, is_superseded) = (self.is_astray.load(Relaxed), self.is_superseded.load(Relaxed));
        let unconfirmed = self.is_unconfirmed.load(Relaxed).then_some(UNCONFIRMED);
        let unmet = self.is_unmet.load(Relaxed).then_some(UNMET);
        is_astray.then_some(ASTRAY).or(is_superseded.then_some(SUPERSEDED)).or(unmet).or(unconfirmed)
    }

    pub fn note_map(&self, node: NodeId, map: &ClusterMap) {
        self.is_superseded.store(map.is_superseded(node), Relaxed);
    }

    /// Only the membership thread calls this.
    fn save(&self, node: NodeId, encoded_map: &[u8]) -> Result<(), trellis_storage::FolderError> {
        let (disk, is_founding) = (self.reception.introduction().disk, self.reception.is_founding());
        disk::save(&self.folder, &Folder::encode_member(disk, node, is_founding, encoded_map))
    }

    fn introduce(&self, node: NodeId, map: &ClusterMap) {
        let aside = Role::Aside { cluster: map.charter.id };
        self.reception.set_role(if self.is_astray.load(Relaxed) { aside } else { map.role_of(node) });
    }

    /// Takes a frame from the transport.
    pub fn deliver(&self, from: NodeId, frame: &[u8]) -> Result<(), Malformed> {
        let _ = self.mailbox.try_send((from, postcard::from_bytes(frame).map_err(|_| Malformed)?));
        Ok(())
    }
}

/// On a thread of its own, since planning and saving a map take milliseconds.
pub fn spawn(node: Arc<Node>, mailbox: Mailbox) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let work = async move {
        tokio::join!(
            gossip::run(&node, mailbox),
            report::run(&node),
            scout::run(&node),
            scout::confirm_copy(&node),
            scout::confirm_cluster(&node),
            scout::ask_for_a_second_look(&node),
            node.membership.reception.look_for_twins(arrival::ASK_PATIENCE),
            end_founding(&node),
            report::announce_when_settled(&node),
            publish_losses(&node),
            reserve::tend(&node),
            probation::run(&node),
            steward::run(&node),
            steward::hold_inquests(&node)
        )
    };
    std::thread::Builder::new().name("membership".into()).spawn(move || runtime.block_on(work)).map(drop)
}

/// Replies to an inquiry. `None` if the asker lacks the secret.
pub fn answer(node: &Node, question: &[u8]) -> Option<Vec<u8>> {
    let in_reach = || {
        let (map, peers) = (current(node), node.transport.peers());
        map.members.keys().copied().filter(|it| peers.link(*it).health != Health::Down).collect()
    };
    let (answer, asker, change) = node.membership.reception.answer(question, in_reach)?;
    scout::note_address(node, &asker);
    change.into_iter().for_each(|change| Message::Wish(change).send_to_stewards(node));
    Some(answer)
}

/// A folder that kept its right to found shards could found them again, after losing its log and its store.
async fn end_founding(node: &Node) {
    let membership = &node.membership;
    if !membership.reception.is_founding() {
        return;
    }
    while !has_founded(node).await {
        tokio::time::sleep(LOOK_FOR_FOUNDING_EVERY).await;
    }
    membership.reception.set_founding(false);
    while membership.save(node.id, &membership.reception.encoded_map()).is_err() {
        tokio::time::sleep(10 * LOOK_FOR_FOUNDING_EVERY).await;
    }
}

/// Waits for the disk.
pub fn note_loss(node: &Node, mut loss: Loss) -> Result<(), trellis_storage::FolderError> {
    let (Membership { folder, has_accepted_a_loss, .. }, map) = (&node.membership, current(node));
    let mut notices = disk::notices(folder, &map);
    if loss.epoch == notices.announced {
        notices.in_view_through = loss.epoch;
    }
    notices.announced = notices.announced.max(loss.epoch);
    let earlier = disk::last_loss(folder, &map);
    loss.epoch = loss.epoch.max(earlier.epoch);
    if loss.shards.is_empty() {
        // Other folders may not have this announcement yet, so nothing may be published under its epoch.
        loss = earlier;
    } else if !map.has_noted(&earlier) {
        loss.shards.extend(earlier.shards);
        loss.shards.sort_unstable();
        loss.shards.dedup();
    }
    disk::note_loss(folder, &loss, notices)?;
    node.membership.announced_loss.fetch_max(notices.announced, Relaxed);
    has_accepted_a_loss.notify_one();
    Ok(())
}

/// The map may have no majority until the loss has been given up, and the node may restart before that.
async fn publish_losses(node: &Node) {
    loop {
        let map = current(node);
        let loss = disk::last_loss(&node.membership.folder, &map);
        if map.has_noted(&loss) {
            node.membership.has_accepted_a_loss.notified().await;
        } else {
            Message::Wish(Change::NoteLoss(loss)).send_to_stewards(node);
            tokio::time::sleep(PUBLISH_LOSS_EVERY).await;
        }
    }
}

async fn has_founded(node: &Node) -> bool {
    let ask = |worker| crate::backup::on_host(node, worker, |host| host.has_founded());
    futures_util::future::join_all((0..node.inboxes.all().len()).map(ask)).await.into_iter().all(|has| has)
}

fn current(node: &Node) -> Arc<ClusterMap> {
    node.map.borrow().clone()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
