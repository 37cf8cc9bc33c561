//! One real shard on node 0, with no cluster around it, for tests of the rules that read much of a replica's state.

use std::time::Duration;

use trellis_lattice::list::{self, List};
use trellis_lattice::{Dot, Key, Origin, Seen};
use trellis_mesh::{Clock, Health, Link, NodeId};

use crate::host::context::Context;
use crate::object::slot::Slot;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::replication::progress::Progress;
use crate::shard::Shard;
use crate::{Limits, Output, Settings, ShardId, Succession, Tenant};

pub const ME: NodeId = NodeId(0);
/// Of the first seat's region, like `ME`.
pub const NEIGHBOUR: NodeId = NodeId(5);

pub struct Rig {
    pub cx: Context,
    pub shard: Shard<List>,
    pub slot: Slot<List>,
}

impl Rig {
    /// It has just started with an empty disk. Nodes 1 to 4 have the other seats, and all nodes are well.
    pub fn new(first_seat: Tenant) -> Self {
        let settings = Settings {
            node: ME,
            index: 0,
            hosts: 1,
            regions: 5,
            founder: false,
            began_a_restore: false,
            files: crate::FilesId(0),
            seed: 0,
            cache_bytes: 1 << 24,
            checkpoint_every: Duration::from_secs(30),
            outcome_life: Duration::from_secs(3600),
            limits: Limits::default(),
        };
        let mut cx = Context::new(settings, Clock::default());
        let shard = Shard::new(&mut cx, ShardId(0));
        let mut rig = Self { cx, shard, slot: Slot::new(key(), None).unwrap() };
        (0..10).for_each(|node| rig.set_health(NodeId(node), Health::Well));
        rig.place(first_seat);
        rig
    }

    /// `ME` has the first seat since this epoch, from `NEIGHBOUR`.
    pub fn heir(since: u64) -> Self {
        let mut rig = Self::new(Tenant { successor: Some(ME), ..Tenant::founder(NEIGHBOUR) });
        let succession = Some(Succession { after: 0, heir: rig.cx.run() });
        rig.place(Tenant { succession, ..passed(NEIGHBOUR, ME, since) });
        rig
    }

    pub fn replica(&mut self) -> &mut Replica {
        &mut self.shard.replica
    }

    pub fn visit(&mut self) -> Visit<'_, List> {
        Visit { replica: &mut self.shard.replica, cx: &mut self.cx, slot: &mut self.slot }
    }

    pub fn place(&mut self, first_seat: Tenant) {
        let others = (1..5).map(|node| Tenant::founder(NodeId(node)));
        self.shard.replica.place(&mut self.cx, &[first_seat].into_iter().chain(others).collect::<Vec<_>>());
    }

    pub fn set_health(&mut self, node: NodeId, health: Health) {
        self.cx.peers.set(node, Link { health, ..Link::default() });
    }

    pub fn wait(&mut self, seconds: u64) {
        self.cx.clock.uptime += Duration::from_secs(seconds);
        self.cx.steady_uptime += Duration::from_secs(seconds);
    }

    /// The node reports the progress of a settled replica that is where this one is, but for `change`.
    pub fn hear(&mut self, node: NodeId, change: impl FnOnce(&mut Progress)) {
        let mut progress = self.replica().progress();
        (progress.seated, progress.rejoined, progress.accounted_for) = (true, true, true);
        (progress.refilling, progress.damaged, progress.tenancies) = (false, false, Vec::new());
        change(&mut progress);
        self.shard.replica.note_source(&mut self.cx, node, progress);
    }

    /// All that it wants done, once its log is synced.
    pub fn output(&mut self) -> Output {
        let (mut out, now, batch) = (Output::default(), self.cx.now(), self.cx.outbox.newest());
        self.cx.outbox.flush(now, &mut out);
        self.cx.outbox.synced(batch);
        self.cx.outbox.flush(now, &mut out);
        out
    }
}

pub fn key() -> Key {
    Key::new(list::KIND, "list")
}

/// A seat that `from` founded.
pub fn passed(from: NodeId, to: NodeId, since: u64) -> Tenant {
    let mut tenant = Tenant::founder(from);
    tenant.pass_to(to, since);
    tenant
}

/// So many edits of an incarnation of this node.
pub fn edits(node: NodeId, number: u64) -> Seen {
    let origin = Origin(u64::from(node.0) << crate::replica::ORIGIN_NODE_SHIFT);
    Seen::from_iter([Dot { origin, number }])
}

/// The payload of a change that adds one of this item.
pub fn change_that_adds(item: &str) -> Vec<u8> {
    use trellis_lattice::{EditRequest, Object, RequestId, Submission, list};
    let id = Some(RequestId(xxhash_rust::xxh3::xxh3_128(item.as_bytes()).to_le_bytes()));
    let request =
        &EditRequest { edit: list::Edit::Add { item, quantity: 1 }.encode(), id, ..EditRequest::default() };
    let submission = Submission {
        request,
        token: &Default::default(),
        ahead: &Seen::NONE,
        hidden: &Default::default(),
        unsalvaged: &[],
        is_of_format_6: false,
        is_of_format_7: false,
        lacks_object: false,
        unix_millis: 0,
        old_ids_before: 0,
        is_unverified: false,
    };
    let mut change = Vec::new();
    list::List::default().prepare(&submission, &mut change).unwrap();
    change
}
