//! Comparing replicas in the background, for the gaps that no checksum shows.
//!
//! Now and then during the scrub of a shard, a replica sends one peer a page of summaries from its store, and the next page goes
//! to another. Replicas that take edits are seldom equal, so a summary that differs proves nothing: the peer only
//! answers with a testimony on that object. Two things are proof. The peer has an edit or an entry that this
//! replica's progress claims for every object, and the object lacks it. Or both have other contents at one point.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Object};
use trellis_mesh::{Health, Lane, NodeId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::object::Testimony;
use super::outcomes::Positions;
use super::remains::Remains;
use super::{Coverage, RepairMessage, RepairWork};
use crate::Digest;
use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::store::Store;

/// Each change of a shard pays for so many summaries. Otherwise one claim on a quiet shard would cost a page.
const SUMMARIES_PER_CHANGE: u64 = 4;
/// Where little changes, a page follows the last after this for each object on it, within these bounds.
const IDLE_PAUSE_PER_OBJECT: Duration = Duration::from_secs(5);
const IDLE_PAUSE: RangeInclusive<Duration> = Duration::from_secs(60)..=Duration::from_secs(600);

/// Where the comparison of one shard has got to.
#[derive(Default)]
pub struct Comparison {
    next_key: Vec<u8>,
    passes: usize,
    /// The next page is due once the replica has counted so many changes, or else at this time.
    due: (u64, Duration),
}

impl Comparison {
    fn is_due(&self, changes: u64, now: Duration) -> bool {
        changes >= self.due.0 || now >= self.due.1
    }

    fn note_sent(&mut self, page: &Page, changes: u64, now: Duration) {
        let objects = page.summaries.len() as u32;
        let pause = (IDLE_PAUSE_PER_OBJECT * objects).clamp(*IDLE_PAUSE.start(), *IDLE_PAUSE.end());
        self.due = (changes.saturating_add(1 + u64::from(objects) / SUMMARIES_PER_CHANGE), now + pause);
        self.passes += usize::from(page.next.is_none());
        self.next_key = page.next.clone().unwrap_or_default();
    }
}

/// The stored objects from one key up to the next.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    from: Vec<u8>,
    next: Option<Vec<u8>>,
    /// Outcomes of other ids are left out, since replicas drop them at different times.
    id_millis: Range<u64>,
    summaries: Vec<Summary>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Summary {
    #[serde(with = "postcard::fixint::le")]
    name: u64,
    #[serde(with = "postcard::fixint::le")]
    state: u32,
    position: u64,
    /// Of the outcomes up to that position.
    outcomes: u32,
}

pub struct Differences {
    objects: Vec<Key>,
    outcomes: Vec<Positions>,
}

/// A stored object: the hash of its state, and its positions from its last erase on.
type Stored = BTreeMap<Key, (u32, RangeInclusive<u64>)>;

/// Also returns the key before which it stopped, if `max` were reached.
fn read_objects<S: Store>(
    remains: &mut Remains<S>,
    (from, end): (&[u8], Option<&[u8]>),
    max: usize,
) -> Result<(Stored, Option<Vec<u8>>), S::Error> {
    let (mut objects, mut next) = (Stored::new(), None);
    remains.objects(remains.keys(from, end), |key, head, object| {
        if objects.len() == max {
            next = Some(key.as_bytes().to_vec());
            return ControlFlow::Break(());
        }
        objects
            .insert(key, (xxh3_64_with_seed(object, head.turn) as u32, head.erased.max(1)..=head.position));
        ControlFlow::Continue(())
    })?;
    Ok((objects, next))
}

pub struct Summarize {
    page: Page,
    max_objects: usize,
}

impl Summarize {
    pub fn run<S: Store>(self, remains: &mut Remains<S>) -> Result<Page, S::Error> {
        let Self { mut page, max_objects } = self;
        let (objects, next) = read_objects(remains, (&page.from, None), max_objects)?;
        let through = objects.iter().map(|(key, (_, positions))| (key.clone(), *positions.end())).collect();
        let sums = remains.sum_outcomes(&page.id_millis, &through)?;
        let summary = |(key, (state, positions)): (&Key, &(u32, RangeInclusive<u64>))| Summary {
            name: xxh3_64(key.as_bytes()),
            state: *state,
            position: *positions.end(),
            outcomes: sums.get(key).map_or(0, |sum| *sum as u32),
        };
        (page.summaries, page.next) = (objects.iter().map(summary).collect(), next);
        Ok(page)
    }
}

impl Page {
    /// Holds the peer's page against this store.
    pub fn compare<S: Store>(self, remains: &mut Remains<S>) -> Result<Differences, S::Error> {
        // The peer may lack any number of objects. The rest are found once it has these.
        let max = 2 * self.summaries.len() + 1024;
        let (own, _) = read_objects(remains, (&self.from, self.next.as_deref()), max)?;
        let theirs: BTreeMap<u64, &Summary> = self.summaries.iter().map(|it| (it.name, it)).collect();
        let mut differences = Differences { objects: Vec::new(), outcomes: Vec::new() };
        let mut comparable = BTreeMap::new();
        for (key, (state, positions)) in own {
            let summary = theirs.get(&xxh3_64(key.as_bytes()));
            if summary.is_none_or(|it| it.state != state) {
                differences.objects.push(key.clone());
            }
            // A peer from before an erase has the text of outcomes that are redacted here.
            comparable.extend(summary.filter(|it| positions.contains(&it.position)).map(|it| (key, *it)));
        }
        let through = comparable.iter().map(|(key, it)| (key.clone(), it.position)).collect();
        let sums = remains.sum_outcomes(&self.id_millis, &through)?;
        for (key, summary) in comparable {
            if sums.get(&key).map_or(0, |sum| *sum as u32) != summary.outcomes {
                differences.outcomes.push((key, 1..summary.position + 1));
            }
        }
        Ok(differences)
    }
}

impl Replica {
    /// A replica that knows itself to be behind or damaged would only find what it is already making up for.
    fn is_worth_comparing(&self) -> bool {
        self.is_settled() && !self.is_catching_up() && !self.damage.exists()
    }

    /// All the edits and entries that the shard has ever had.
    fn changes(&self) -> u64 {
        let mark = self.own_mark();
        mark.edits().saturating_add(mark.index)
    }

    pub(super) fn begin_comparison(&mut self, cx: &mut Context) {
        if self.damage.comparison.is_due(self.changes(), cx.now())
            && self.is_worth_comparing()
            && !self.peers_in_reach(cx).is_empty()
        {
            let (from, id_millis) = (self.damage.comparison.next_key.clone(), cx.expiry.complete());
            let page = Page { from, next: None, id_millis, summaries: Vec::new() };
            let max_objects = cx.settings.limits.compared_objects;
            self.run_repair(cx, RepairWork::Summarize(Summarize { page, max_objects }));
        }
    }

    pub(super) fn send_summaries(&mut self, cx: &mut Context, page: Page) {
        let well = self.seats_at_least(cx, Health::Well).and(self.tenancy.others());
        let peers: Vec<_> =
            well.iter().map(|seat| self.tenancy.node(seat)).filter(|it| !cx.is_jammed(*it)).collect();
        if self.is_worth_comparing() && !peers.is_empty() {
            // By node too, or all the replicas of a shard would pick the same peer at once.
            let turn = self.damage.comparison.passes + self.id.0 as usize + usize::from(cx.settings.node.0);
            let (to, changes) = (peers[turn % peers.len()], self.changes());
            self.damage.comparison.note_sent(&page, changes, cx.now());
            cx.counters.objects_compared += page.summaries.len() as u64;
            self.send_repair(cx, to, Lane::Bulk, RepairMessage::Compare(page));
        }
    }

    pub(super) fn on_compare(&mut self, cx: &mut Context, from: NodeId, mut page: Page) {
        // The peer does not know that outcomes were dropped here under clocks that were ahead, so only objects are compared.
        let Range { start, end } = page.id_millis;
        if cx.expiry.forgotten().intervals().any(|it| start < it.start && it.start < end) {
            page.summaries.iter_mut().for_each(|it| it.position = 0);
        }
        if self.is_worth_comparing() {
            self.run_repair(cx, RepairWork::Compare(from, page));
        }
    }

    pub(super) fn report_differences(&mut self, cx: &mut Context, to: NodeId, differences: Differences) {
        if !self.is_worth_comparing() || !cx.can_load() {
            return;
        }
        let testify = |key| (key, Task::Testify(to, None, Coverage::Behind, Vec::new()));
        self.tasks.extend(differences.objects.into_iter().map(testify));
        if !differences.outcomes.is_empty() {
            self.send_repair(cx, to, Lane::Bulk, RepairMessage::OutcomesDiffer(differences.outcomes));
        }
    }
}

impl<O: Object> Visit<'_, O> {
    pub(super) fn check_against(&mut self, theirs: &Testimony) {
        let (frontier, head) = (&theirs.digest.frontier, &self.slot.head);
        let is_claimed = |dot: Dot| dot.is_edit() && dot.number <= self.replica.streams.have_of(dot.origin);
        let lacks_edit = frontier.seen.iter().any(|dot| is_claimed(dot) && !self.has(dot));
        let lacks_entry = (head.index.saturating_add(1)..=self.replica.copied()).contains(&theirs.index)
            && head.turn < frontier.turn
            && !self.replica.awaits_best_copies(self.cx);
        if self.replica.checkpoints.replaying > 0 {
            return;
        }
        if self.replica.losses.note_present(self.cx.clock.wall_micros / 1000, &self.slot.key, &frontier.seen)
        {
            // Known damage explains that, and the peer's own word of it is on its way.
            return self.on_news_of_losses();
        }
        if lacks_edit || lacks_entry {
            self.cx.counters.differences_repaired += 1;
            self.doubt(false);
        } else if head.turn == frontier.turn
            && Digest::of(head, &self.slot.object).contradicts(&theirs.digest)
        {
            self.cx.counters.contradictions_found += 1;
            self.doubt(true);
        }
    }
}

#[test]
fn a_page_is_paid_for_by_changes_or_by_time() {
    let summaries = (0..100).map(|name| Summary { name, state: 0, position: 0, outcomes: 0 }).collect();
    let (page, at) = (Page { from: Vec::new(), next: None, id_millis: 0..0, summaries }, Duration::from_secs);
    let mut comparison = Comparison::default();
    assert!(comparison.is_due(0, at(0)));
    comparison.note_sent(&page, 1000, at(10));
    assert!(!comparison.is_due(1025, at(509)));
    assert!(comparison.is_due(1026, at(11)) && comparison.is_due(1000, at(510)));
}
