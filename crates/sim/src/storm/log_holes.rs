//! Holes in the logs of many disks at once.
//!
//! The checker is told of no loss but that of the edits which were in a hole and in no other log or store. A hole is never
//! made where it would leave a majority without one entry, so no outcome may ever be lost. If stores rot too,
//! only a copy on a disk whose store is spared counts, since any other may be checkpointed and then rot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_check::history::{Attempt, Fault};
use trellis_lattice::{Dot, Key, Origin};
use trellis_mesh::NodeId;
use trellis_replica::{Fact, LoggedEdits, ShardId, edits_of_batch, facts_of_batch, node_of};
use trellis_storage::{Disk, Log, Reading, SharedSimulatedDisk, SimulatedDisk};

use super::rot::{SECTOR, spoil};
use crate::dice::Dice;
use crate::failure::Checked;
use crate::feature::Feature;
use crate::world::{Ailment, Trouble, World, open_store};

pub type Facts = BTreeSet<(ShardId, Fact)>;

#[derive(Default)]
pub struct LogHoles {
    /// When each edit was first logged. It goes by its [name](name_of).
    made: BTreeMap<(ShardId, Dot), Duration>,
    /// The edits of each object, shadows apart from their originals.
    edits: BTreeMap<Key, BTreeSet<Dot>>,
    /// Which nodes have logged each entry.
    entries: BTreeMap<(ShardId, Fact), BTreeSet<NodeId>>,
    /// On how many disks each has been lost.
    lost: BTreeMap<(ShardId, Fact), usize>,
    /// Some entry is in no log any more.
    has_lost_an_entry: bool,
    /// The regions in which a log has lost all sign of how far it had come.
    open_ended: BTreeSet<usize>,
    /// Every replica has had an entry. Before that, a log with a hole looks like one that has lost everything.
    may_begin: bool,
}

/// A log as it would be with one more hole.
struct LogHole {
    disk: SimulatedDisk,
    lost: Facts,
    description: String,
}

/// What a start would find in a log.
struct Contents {
    facts: Facts,
    last_batch: Vec<u8>,
    batches: usize,
    holes: usize,
    /// Nothing after its last hole says how far some shard had come.
    is_open_ended: bool,
}

impl World {
    /// An operator who ended every wait would hide a repair that is stuck. So it takes an entry that is in no log any
    /// more, or a majority that cannot tell how far it had come. No outcome is lost, but the replicas cannot know that.
    pub fn may_logs_need_acceptance(&self, shard: ShardId) -> bool {
        let LogHoles { has_lost_an_entry, open_ended, .. } = &self.log_holes;
        // An heir may have got nothing from its predecessor.
        let may_lack_base = |node| self.may_rot(node, shard) && self.machine(node).has_lost_rows;
        let cannot_tell = self.map.tenants(shard).iter().filter(|tenant| {
            open_ended.contains(&self.shape.region_of(tenant.node))
                || tenant.succession.is_some()
                || may_lack_base(tenant.node)
        });
        // An entry that was not committed may have been in nothing but a base that has rotted.
        let mut entries = self.log_holes.entries.iter().filter(|((of, _), _)| *of == shard);
        let has_rotted = entries.any(|(_, nodes)| nodes.iter().copied().all(may_lack_base));
        *has_lost_an_entry
            || has_rotted
            || !open_ended.is_empty() && cannot_tell.count() >= self.shape.majority()
    }

    pub fn note_logged(&mut self, node: NodeId, batch: &[u8]) {
        let now = self.now();
        if !self.shape.has(Feature::LogHoles) {
            return;
        }
        for entry in facts_of_batch(batch).into_iter().filter(|(_, fact)| matches!(fact, Fact::Entry { .. }))
        {
            self.log_holes.entries.entry(entry).or_default().insert(node);
        }
        for logged in edits_of_batch(batch) {
            let dots =
                if logged.is_fetched { self.dots_among(&logged) } else { logged.through.iter().collect() };
            for dot in dots {
                self.log_holes.edits.entry(logged.key.clone()).or_default().insert(dot);
                self.log_holes.made.entry((logged.shard, name_of(dot))).or_insert(now);
            }
        }
    }

    fn dots_among(&self, fetched: &LoggedEdits) -> Vec<Dot> {
        let dots = self.log_holes.edits.get(&fetched.key).into_iter().flatten().copied();
        dots.filter(|dot| fetched.through.has(*dot) && !fetched.after.has(*dot)).collect()
    }

    /// Spoils a stretch of the victim's log and perhaps of every other. Most of those nodes crash first.
    pub(super) fn make_log_holes(&mut self, victim: NodeId) -> Checked {
        let mut shards = self.shape.nodes().flat_map(|node| self.statuses(node)).flat_map(|it| it.shards);
        let has_entries =
            self.shape.nodes().all(|node| self.is_running(node)) && shards.all(|it| it.applied > 0);
        drop(shards);
        self.log_holes.may_begin |= self.is_founded && has_entries;
        if !self.log_holes.may_begin {
            return Ok(());
        }
        let crash_share = self.dice.one_of(&[0.5, 1.0, 1.0]);
        for node in self.victims_of_rot(victim) {
            let is_syncing = self.machine(node).process().is_some_and(|it| it.syncing_since.is_some());
            if is_syncing || self.dice.chance(crash_share) {
                self.afflict(Trouble::Node(node, Ailment::Down))?;
            }
            for _ in 0..self.dice.one_of(&[1, 1, 3]) {
                self.make_log_hole(node);
            }
        }
        Ok(())
    }

    fn make_log_hole(&mut self, node: NodeId) {
        let Some(hole) = self.draw_log_hole(node) else { return };
        let copies_to_spare = self.shape.regions - self.shape.majority();
        let needed: Facts =
            hole.lost.iter().filter(|(_, fact)| !matches!(fact, Fact::Edit(_))).copied().collect();
        let is_spare = |fact| self.log_holes.lost.get(fact).unwrap_or(&0) < &copies_to_spare;
        if needed.iter().all(is_spare)
            && (!self.shape.has(Feature::Holes) || self.without_safe_copy(node, needed).is_empty())
        {
            self.install_log_hole(node, hole);
        }
    }

    fn draw_log_hole(&mut self, node: NodeId) -> Option<LogHole> {
        let mut disk = self.machine_mut(node).disk().clone();
        let mut segments = segments_of(&mut disk);
        let newest = segments.split_off(segments.len().saturating_sub(self.dice.one_of(&[1, 3, usize::MAX])));
        let (name, length) = self.dice.any(newest)?;
        let start = self.dice.number() % length / SECTOR * SECTOR;
        let bytes = start..length.min(start + (SECTOR << self.dice.within(0..=5)));
        let how = spoil(&mut disk, &name, bytes.clone(), &mut self.dice);
        let lost = self.lost_by(node, &disk)?;
        Some(LogHole { disk, lost, description: format!("{name}: {how} in {bytes:?}") })
    }

    fn install_log_hole(&mut self, node: NodeId, LogHole { disk, lost, description }: LogHole) {
        self.trace.event(self.now(), || format!("n{}'s {description}, with {lost:?}", node.0));
        self.install_damaged_log(node, disk, lost);
    }

    /// Makes a hole in the log of a node that is down, if it takes something, all of that `may_go`, and the log can
    /// still tell how far it had come. Says whether it did.
    pub fn try_log_hole(&mut self, node: NodeId, may_go: impl Fn(&(ShardId, Fact)) -> bool) -> bool {
        let hole = self.draw_log_hole(node).filter(|hole| {
            let is_first_entry = |(_, fact): &(ShardId, Fact)| matches!(fact, Fact::Entry { index: 1, .. });
            !hole.lost.is_empty()
                && hole.lost.iter().all(|fact| may_go(fact) && !is_first_entry(fact))
                && !self.contents_of(node, hole.disk.clone()).is_open_ended
        });
        hole.map(|hole| self.install_log_hole(node, hole)).is_some()
    }

    /// What the node's log would have after a loss of power.
    pub fn logged_facts(&mut self, node: NodeId) -> Facts {
        let mut disk = self.machine_mut(node).disk().clone();
        if self.machine(node).process().is_some() {
            disk.lose_power();
        }
        self.contents_of(node, disk).facts
    }

    /// Those of these that no other node's log has, leaving aside the nodes whose stores of that shard may rot.
    fn without_safe_copy(&mut self, node: NodeId, mut facts: Facts) -> Facts {
        for other in self.shape.nodes().filter(|other| *other != node) {
            if !facts.is_empty() && !self.is_gone(other) {
                let theirs = self.logged_facts(other);
                facts.retain(|fact| !theirs.contains(fact) || self.may_rot(other, fact.0));
            }
        }
        facts
    }

    /// Whether a store that does not rot has a row with the edit.
    fn is_stored(&self, shard: ShardId, dot: Dot) -> bool {
        let mut keys = self.log_holes.edits.iter();
        let Some((key, _)) = keys.find(|(_, dots)| dots.contains(&dot)) else { return false };
        self.shape.nodes().filter(|node| !self.is_gone(*node) && !self.may_rot(*node, shard)).any(|node| {
            let mut disk = self.machine(node).store_disk.lock().clone();
            disk.lose_power();
            let store = open_store(&SharedSimulatedDisk::new(disk), &self.shape, &mut Dice::new(0));
            store
                .and_then(|store| trellis_replica::stored_frontier(&store, shard, key))
                .is_ok_and(|row| row.seen.has(dot))
        })
    }

    /// Wipes out the frames that have this text, or all for `*`, in the log of a node that is down.
    pub fn erase_from_log(&mut self, node: NodeId, text: &str) -> bool {
        let text = text.trim_matches('*');
        let mut disk = self.machine_mut(node).disk().clone();
        for (name, length) in segments_of(&mut disk) {
            let mut bytes = vec![0; length as usize];
            disk.read(&name, 0, &mut bytes).expect("a story's disk has no bad sectors");
            let places = (0..length)
                .filter(|at| text.split(',').any(|it| bytes[*at as usize..].starts_with(it.as_bytes())));
            places.for_each(|at| disk.garble(&name, at..at + 1, |_, _| 0));
        }
        let lost = self.lost_by(node, &disk).filter(|lost| !lost.is_empty() || text.is_empty());
        lost.map(|lost| self.install_damaged_log(node, disk, lost)).is_some()
    }

    /// None if the loss could pass for a torn write. That is an old disk, of which only one at a time is allowed for.
    fn lost_by(&mut self, node: NodeId, damaged: &SimulatedDisk) -> Option<Facts> {
        let (sound, is_running) =
            (self.machine_mut(node).disk().clone(), self.machine(node).process().is_some());
        let [before, after] = [sound, damaged.clone()].map(|mut disk| {
            // A later loss of power may take the tail's parity, and the head's word for how far the log got.
            if is_running {
                let _ = disk.remove("tail");
            }
            self.contents_of(node, disk)
        });
        let is_noticed = after.last_batch == before.last_batch || !is_running && after.holes > before.holes;
        (after.batches == before.batches || is_noticed).then(|| &before.facts - &after.facts)
    }

    fn contents_of(&self, node: NodeId, disk: SimulatedDisk) -> Contents {
        let mut contents = Contents {
            facts: Facts::new(),
            last_batch: Vec::new(),
            batches: 0,
            holes: 0,
            is_open_ended: false,
        };
        let (mut shards, mut reached) = (BTreeSet::new(), BTreeSet::new());
        let mut read = |reading, batch: &[u8]| {
            let (ends, facts): (Vec<_>, _) =
                facts_of_batch(batch).into_iter().partition(|it| it.1 == Fact::Reached);
            shards.extend(ends.iter().chain(&facts).map(|(shard, _)| *shard));
            reached.extend(ends.iter().map(|(shard, _)| *shard));
            if batch.is_empty() {
                contents.holes += 1;
                reached.clear();
            } else if !matches!(reading, Reading::Last | Reading::Spare) {
                contents.facts.extend(facts);
                for fetched in edits_of_batch(batch).iter().filter(|it| it.is_fetched) {
                    contents
                        .facts
                        .extend(self.dots_among(fetched).iter().map(|dot| (fetched.shard, Fact::Edit(*dot))));
                }
                (contents.last_batch, contents.batches) = (batch.to_vec(), contents.batches + 1);
            }
        };
        let mut roomy = disk;
        roomy.set_capacity(u64::MAX);
        Log::recover(roomy, self.shape.log_options(), &mut read).expect("a copy of a disk does not fail");
        let is_seated = |shard: &ShardId| shards.contains(shard) || self.map.is_seated(node, *shard);
        let is_open_ended = self.map.shard_ids().filter(is_seated).any(|shard| !reached.contains(&shard));
        Contents { is_open_ended: is_open_ended && contents.holes > 0, ..contents }
    }

    /// It may take the notes that followed a hole when that was made.
    pub fn note_power_loss(&mut self, node: NodeId, after: &SimulatedDisk) {
        if self.log_holes.may_begin && self.contents_of(node, after.clone()).is_open_ended {
            let before = self.machine_mut(node).disk().clone();
            if !self.contents_of(node, before).is_open_ended {
                self.log_holes.open_ended.insert(self.shape.region_of(node));
            }
        }
    }

    fn install_damaged_log(&mut self, node: NodeId, disk: SimulatedDisk, lost: Facts) {
        self.trace.counts.add("world: holes in logs", 1);
        let is_open_ended = self.contents_of(node, disk.clone()).is_open_ended;
        *self.machine_mut(node).disk() = disk;
        self.machine_mut(node).has_forgotten = true;
        self.note_harm(node);
        let is_first_entry = |(_, fact): &(ShardId, Fact)| matches!(fact, Fact::Entry { index: 1, .. });
        if is_open_ended || lost.iter().any(is_first_entry) {
            self.log_holes.open_ended.insert(self.shape.region_of(node));
        }
        lost.iter().for_each(|fact| *self.log_holes.lost.entry(*fact).or_default() += 1);
        self.note_damaged_disk(node, self.now());
        for (shard, fact) in self.without_safe_copy(node, lost) {
            match fact {
                Fact::Edit(dot) => self.excuse_edit(shard, dot),
                Fact::Entry { .. } => self.log_holes.has_lost_an_entry = true,
                Fact::Reached => {}
            }
        }
    }

    /// A history names no dots, so this excuses the requests that were under way at its node when it was made.
    /// A repeat of one is acknowledged on the strength of the first copy, and so is excused too.
    fn excuse_edit(&mut self, shard: ShardId, dot: Dot) {
        let made = self.log_holes.made[&(shard, name_of(dot))];
        if made >= self.spread_until && !self.is_stored(shard, dot) {
            self.trace.counts.add("world: sole copies of edits in holes", 1);
            self.note_damaged_disk(node_of(dot.origin), made);
            let (name, attempts) = (self.shape.name_of(node_of(dot.origin)), &self.history.attempts);
            let is_first = |it: &&Attempt| {
                it.route.node == name && (it.sent_us..=it.answered_us).contains(&(made.as_micros() as u64))
            };
            let is_repeat = |first: &Attempt, it: &Attempt| {
                (&first.list, &first.id, &first.numbered) == (&it.list, &it.id, &it.numbered)
                    && (!it.id.is_empty() || it.numbered.is_some())
            };
            let firsts: Vec<_> = attempts.iter().filter(is_first).collect();
            let repeats = attempts.iter().filter(|it| firsts.iter().any(|first| is_repeat(first, it)));
            let excuse = |it: &Attempt| Fault::DiskDamaged {
                node: it.route.node.clone(),
                since_us: it.sent_us,
                at_us: it.sent_us,
            };
            // The checker takes a read at another node for a second copy, and that copy is gone too.
            let (made_us, at_us) = (made.as_micros() as u64, self.now().as_micros() as u64);
            let destroyed = Fault::CopiesDestroyed { node: name.as_str().into(), made_us, at_us };
            let faults: Vec<_> = repeats.map(excuse).chain([destroyed]).collect();
            faults.into_iter().for_each(|fault| self.history.push(fault));
        }
    }

    fn note_damaged_disk(&mut self, node: NodeId, at: Duration) {
        let (since_us, at_us) = (at.as_micros() as u64, at.as_micros() as u64);
        self.history.push(Fault::DiskDamaged { node: self.shape.name_of(node).into(), since_us, at_us });
    }
}

/// The same for an edit and all its shadows.
fn name_of(dot: Dot) -> Dot {
    let unshadowed = Dot { origin: Origin(dot.origin.0 & !Origin::SHADOW_BIT), ..dot };
    unshadowed.shadows().min().unwrap_or(dot)
}

/// Oldest first.
fn segments_of(disk: &mut SimulatedDisk) -> Vec<(String, u64)> {
    let files = disk.list().expect("a simulated disk can be listed");
    files.into_iter().filter(|(name, length)| name.ends_with(".log") && *length > 0).collect()
}
