use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use trellis_lattice::Key;
use trellis_lattice::list::{Edit, List};
use trellis_mesh::{Clock, NodeId};

use super::*;
use crate::disk::job::{JobResult, outcome_rows};
use crate::host::tests::lone_host;
use crate::host::{Host, TICK};
use crate::object::history::Kept;
use crate::object::task::Task;
use crate::rig::{ME, Rig};
use crate::store::{Hole, Row, Scrubbed, Store, Table, Visitor};
use crate::{Action, Done, IdTimes, Outcome, Output, Presence, Request, RequestId, Tenant, Ticket};

const SHARD: ShardId = ShardId(0);
const MIB: usize = 1 << 20;

/// Every list whose name begins with "long" has this row, and every position of any list has this outcome.
pub struct Alike {
    pub row: Bytes,
    pub outcome: Bytes,
}

impl Alike {
    fn new(bytes: usize) -> Self {
        let (mut rig, mut row, text) = (Rig::new(Tenant::founder(ME)), Vec::new(), "x".repeat(4000));
        (rig.replica().standing.disk.filled, rig.replica().standing.verified) = (true, true);
        for n in 0..bytes / text.len() {
            let put = Edit::Put { item: None, field: &n.to_string(), text: &text }.encode();
            let action = Action::edit(RequestId((n as u128).to_be_bytes()), put);
            rig.visit().run(Task::request(Ticket(0), Default::default(), action, Duration::ZERO));
        }
        rig.slot.encode_row(&mut row);
        assert!(row.len() > bytes * 9 / 10, "{:?}", rig.output().answers.first());
        let (id, fingerprint, unheard) =
            (RequestId([0; 16]), crate::Fingerprint::of(&[]), Default::default());
        let outcome =
            Outcome { id, fingerprint, position: 1, stamp: 0, unheard, bytes: vec![0; bytes].into() };
        let mut rows = outcome_rows(SHARD, &long(0), &Kept { newest_id: 0, outcome, index: 1 });
        Self { row: row.into(), outcome: rows.next().unwrap().value.unwrap().into() }
    }
}

impl Store for Alike {
    type Error = ();

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ()> {
        let value = if table == Table::Objects { &self.row } else { &self.outcome };
        Ok(key.windows(4).any(|it| it == b"long").then(|| value.clone()))
    }

    fn bytes_to_read(&self, table: Table, key: &[u8]) -> usize {
        self.get(table, key).unwrap().map_or(0, |it| it.len())
    }

    fn scan_remains(&self, table: Table, keys: Range<&[u8]>, visit: Visitor) -> Result<Vec<Hole>, ()> {
        let _: Option<ControlFlow<()>> = self.get(table, keys.start)?.map(|it| visit(keys.start, &it));
        Ok(Vec::new())
    }

    fn write(&self, _: Vec<Row>) -> Result<(), ()> {
        Ok(())
    }

    fn scan(&self, _: Table, _: Range<&[u8]>, _: bool, _: Visitor) -> Result<(), ()> {
        Ok(())
    }

    fn reset(&self, _: Row) -> Result<(), ()> {
        Err(())
    }

    fn expire_outcomes(&self, _: u32, _: IdTimes) {}

    fn holes_behind((): ()) -> Result<Vec<Hole>, ()> {
        Err(())
    }

    fn holes(&self) -> Vec<Hole> {
        Vec::new()
    }

    fn scrub(&self, _: u32) -> Result<Scrubbed, ()> {
        Ok(Scrubbed::default())
    }

    fn narrow(&self, _: u32, _: u64, _: Vec<Hole>) -> Result<Vec<Hole>, ()> {
        Err(())
    }
}

fn long(n: usize) -> Key {
    Key::new('l', &format!("long-{n}"))
}

fn small_host(store: &Alike) -> Host<List> {
    let mut host = lone_host(1);
    (host.cx.settings.cache_bytes, host.cx.settings.limits.read_bytes) = (8 * MIB, 2 * MIB);
    host.cx.settings.limits.cache_slack_bytes = 0;
    (0..200).for_each(|_| _ = tick(&mut host, store));
    host
}

/// Runs all jobs before it hands in any, as for a busy worker. Gives the bytes that they have read.
fn tick(host: &mut Host<List>, store: &Alike) -> usize {
    host.set_clock(Clock { uptime: host.cx.now() + TICK, ..host.cx.clock });
    let mut out = Output::default();
    host.flush(&mut out);
    out.log.iter().for_each(|(batch, _)| host.synced(*batch));
    host.release(&mut out);
    let done: Vec<Done> = out.jobs.into_iter().map(|job| job.run(store).unwrap()).collect();
    let bytes_of = |done: &Done| match &done.result {
        JobResult::Loaded(rows) => rows.iter().filter(|(key, _)| *key != short()).count() * store.row.len(),
        JobResult::Continue(_, Task::HistoryRead(_, run)) => run.outcomes.len() * store.outcome.len(),
        _ => 0,
    };
    let bytes = done.iter().map(bytes_of).sum();
    done.into_iter().for_each(|done| host.finished(done));
    bytes
}

fn short() -> Key {
    Key::new('l', "short")
}

fn ask_to_read(host: &mut Host<List>, key: Key) {
    let (ticket, session) = Default::default();
    host.request_urgently(Request {
        ticket: Ticket(ticket),
        shard: SHARD,
        key,
        session,
        action: Action::Read,
    });
}

#[test]
fn a_burst_of_long_lists_is_read_within_the_budget_and_holds_up_no_short_one() {
    let store = Alike::new(MIB / 2);
    let mut host = small_host(&store);
    host.with(SHARD, |shard, cx| (0..100).for_each(|n| shard.run(cx, &long(n), Task::Expire)));
    let mut read: Vec<_> = (0..3).map(|_| tick(&mut host, &store)).collect();
    ask_to_read(&mut host, short());
    read.push(tick(&mut host, &store));
    assert!(
        matches!(host.presence(SHARD, &short()), Presence::Cached { .. }) && host.cx.grants.has_waiting()
    );
    read.extend((0..400).map(|_| tick(&mut host, &store)));
    assert!(read.iter().all(|bytes| *bytes <= 2 * MIB), "{read:?}");
    assert_eq!((read.iter().sum::<usize>() / store.row.len(), host.cx.parked_tasks), (100, 0));
}

#[test]
fn long_lists_wait_for_a_cache_that_nothing_can_leave_but_not_for_ever() {
    let store = Alike::new(MIB / 2);
    let mut host = small_host(&store);
    host.with(SHARD, |shard, cx| (0..40).for_each(|n| shard.run(cx, &long(n), Task::Expire)));
    let mut cached_after = |ticks| {
        for _ in 0..ticks {
            tick(&mut host, &store);
            host.with(SHARD, |shard, _| {
                (0..40).for_each(|n| {
                    shard.cache.slots.get_mut(&long(n)).into_iter().for_each(|it| it.saved_by = u64::MAX)
                })
            });
        }
        host.status().cached_objects
    };
    assert!(cached_after(40) < 30);
    assert_eq!(cached_after(400), 40);
}

#[test]
fn a_waiting_list_gathers_no_repeated_chores_and_is_not_read_once_its_callers_have_gone() {
    let store = Alike::new(MIB / 2);
    let mut host = small_host(&store);
    host.cx.settings.limits.read_bytes = MIB / 2;
    (0..500).for_each(|n| ask_to_read(&mut host, long(n)));
    host.with(SHARD, |shard, cx| (0..9).for_each(|_| shard.run(cx, &long(499), Task::Expire)));
    assert_eq!(host.cx.parked_tasks, 501);
    let read: usize = (0..400).map(|_| tick(&mut host, &store)).sum();
    assert!(read / store.row.len() < 250 && !host.cx.grants.has_waiting());
    assert_eq!(host.shard(SHARD).unwrap().cache.loading().count(), 0);
}

#[test]
fn long_receipts_are_read_for_peers_within_the_budget() {
    let store = Alike::new(MIB / 2);
    let mut host = small_host(&store);
    for key in (0..20).map(long) {
        host.cx.read(
            SHARD,
            Read::History { key, to: NodeId(1), after: 0, through: 1, most_bytes: MIB },
            None,
        );
    }
    // Without its shard, the host reads no list for them.
    host.shards.clear();
    let read: Vec<_> = (0..20).map(|_| tick(&mut host, &store)).collect();
    assert!(read.iter().all(|bytes| *bytes <= 2 * MIB), "{read:?}");
    assert_eq!(read.iter().sum::<usize>() / store.outcome.len(), 20);
}
