//! Rot in the object stores, on several disks at once, under nodes that run and nodes that do not.
//!
//! One bad page in a file must cost nothing, even if every disk has one. Worse damage may cost the edits that no
//! other disk had, and nothing else as long as each shard meets it in only a minority of the regions.

use std::ops::Range;

use trellis_check::history::Fault;
use trellis_mesh::NodeId;
use trellis_replica::ShardId;
use trellis_storage::{Disk, SimulatedDisk};

use super::Storm;
use crate::dice::Dice;
use crate::feature::Feature;
use crate::world::World;

/// The unit in which a simulated disk fails to read, and the smallest page that a store has.
pub(super) const SECTOR: u64 = 64;
const WAYS_TO_SPOIL: usize = 4;
/// Of a store in a story without tiny limits.
const STORY_PAGE_BYTES: u64 = 4096;
const TINY_PAGE_BYTES: u64 = 64;

fn shard_of_file(name: &str) -> Option<ShardId> {
    Some(ShardId(name.strip_prefix("shard-")?.split('.').next()?.parse().ok()?))
}

impl Storm {
    /// A copy of a file that has a bad page must not get a second, which would be more than parity mends.
    pub fn copy_rot(&mut self, from: NodeId, to: NodeId) {
        let names: Vec<_> =
            self.rotten.iter().filter(|(node, _)| *node == from).map(|it| it.1.clone()).collect();
        self.rotten.extend(names.into_iter().map(|name| (to, name)));
    }
}

impl World {
    /// Spoils one page of one file, on the victim's disk and perhaps on every other.
    pub(super) fn rot_pages(&mut self, victim: NodeId) {
        for node in self.victims_of_rot(victim) {
            let is_whole = |name: &str| !self.storm.rotten.contains(&(node, name.to_owned()));
            let Some((name, length)) = self.dice.any(self.files_of(node, is_whole)) else { continue };
            let start = self.dice.number() % length / SECTOR * SECTOR;
            self.rot(node, &name, start..length.min(start + SECTOR));
            self.trace.counts.add("world: pages spoilt", 1);
        }
    }

    /// Spoils up to a whole file. Each shard has its own minority of regions for this.
    pub(super) fn rot_bursts(&mut self, victim: NodeId) {
        for node in self.victims_of_rot(victim) {
            let is_prone = |name: &str| shard_of_file(name).is_some_and(|shard| self.may_rot(node, shard));
            let Some((name, length)) = self.dice.any(self.files_of(node, is_prone)) else { continue };
            let burst = self.draw_burst(length);
            self.rot(node, &name, burst);
            self.trace.counts.add("world: bursts of damage", 1);
            self.note_damage(node, shard_of_file(&name));
        }
    }

    /// Whether the storm may spoil this node's file of the shard beyond what parity mends.
    pub(super) fn may_rot(&self, node: NodeId, shard: ShardId) -> bool {
        let (region, regions) = (self.shape.region_of(node), self.shape.regions);
        self.shape.has(Feature::Holes)
            && (shard.0 as usize + region + self.shape.lists) % regions < regions / 2
    }

    /// Spoils one shard's file on each of these disks. Replicas write much alike, so at one distance from the end it
    /// is often the same rows.
    pub fn rot_alike(&mut self, nodes: &[NodeId], shard: ShardId) {
        let prefix = format!("shard-{}.", shard.0);
        let mut from_end = None;
        for &node in nodes {
            self.machine_mut(node).rotten_shards.insert(shard);
            for (name, length) in
                self.files_of(node, |it| it.starts_with(&prefix) && !it.ends_with("damaged"))
            {
                if from_end.is_none() || self.dice.chance(0.1) {
                    let burst = self.draw_burst(length);
                    from_end = Some((length - burst.start, length - burst.end));
                }
                let (start, end) = from_end.expect("just drawn");
                self.rot(node, &name, length.saturating_sub(start)..length.saturating_sub(end).max(1));
            }
        }
    }

    fn draw_burst(&mut self, length: u64) -> Range<u64> {
        let bytes = SECTOR << self.dice.within(1..=10);
        // The end of a file has its newest rows, its manifest and the shard's base.
        let start =
            if self.dice.chance(0.3) { length.saturating_sub(bytes) } else { self.dice.number() % length };
        start..length.min(start + bytes)
    }

    /// Wipes out the files of all its shards, while it runs.
    pub fn ruin_store(&mut self, node: NodeId) {
        for (name, length) in self.files_of(node, |name| name.starts_with("shard-")) {
            // Parity can undo a bit that is flipped at the same place in every page.
            self.rot_in_any_of(WAYS_TO_SPOIL - 1, node, &name, 0..length);
        }
        self.note_damage(node, Vec::from_iter(self.map.shard_ids()));
    }

    /// Spoils all that has been written to its shards' files since its disk was copied.
    pub fn rot_since_copy(&mut self, node: NodeId) {
        let copied = self.machine_mut(node).copied_files();
        for (name, length) in self.files_of(node, |name| name.starts_with("shard-")) {
            let kept = copied.iter().find(|(it, _)| *it == name).map_or(0, |(_, length)| *length);
            self.rot_in_any_of(WAYS_TO_SPOIL - 1, node, &name, kept..length);
        }
        self.note_damage(node, Vec::from_iter(self.map.shard_ids()));
    }

    /// Spoils each block that has this text, by more than parity mends. Says whether there was any.
    pub fn rot_text(&mut self, node: NodeId, text: &str) -> bool {
        self.rot_where(node, |bytes| bytes.starts_with(text.as_bytes()))
    }

    /// The same for the first shard's blocks of old ids.
    pub fn rot_ids(&mut self, node: NodeId) -> bool {
        self.rot_where(node, |bytes| bytes.starts_with(&[0, 0, 0, 0, 0xff, 0xfe, 0]))
    }

    /// The same for every base that one shard has had. Its row begins with the key's length, two bytes for the
    /// value's length, the shard's number as the key and again in the value, and the generation.
    pub fn rot_bases(&mut self, node: NodeId, shard: u8) -> bool {
        self.rot_where(node, |bytes| matches!(*bytes, [4, 128..=255, 1..128, 0, 0, 0, key, own, 1..=255, ..] if [key, own] == [shard; 2]))
    }

    fn rot_where(&mut self, node: NodeId, begins: impl Fn(&[u8]) -> bool) -> bool {
        let (disk, mut hit) = (self.machine(node).store_disk.clone(), Vec::new());
        for (name, length) in self.files_of(node, |name| name.starts_with("shard-")) {
            let (mut disk, mut bytes) = (disk.lock(), vec![0; length as usize]);
            disk.read(&name, 0, &mut bytes).expect("a story's disk has no bad sectors");
            for at in (0..length).filter(|at| begins(&bytes[*at as usize..])) {
                // The same column of the next page, which is data or the parity itself.
                let below = at + if self.shape.tiny_limits { TINY_PAGE_BYTES } else { STORY_PAGE_BYTES };
                disk.garble(&name, at..at + 1, |_, byte| byte ^ 1);
                disk.garble(&name, below..below + 1, |_, byte| byte ^ 2);
                hit.extend(shard_of_file(&name));
            }
        }
        let is_hit = !hit.is_empty();
        self.note_damage(node, hit);
        is_hit
    }

    fn note_damage(&mut self, node: NodeId, shards: impl IntoIterator<Item = ShardId>) {
        self.machine_mut(node).has_lost_rows = true;
        self.machine_mut(node).rotten_shards.extend(shards);
        self.note_rot(node);
        let (since_us, at_us) = (self.spread_until.as_micros() as u64, self.now().as_micros() as u64);
        self.history.push(Fault::DiskDamaged { node: self.shape.name_of(node).into(), since_us, at_us });
    }

    pub(super) fn victims_of_rot(&mut self, victim: NodeId) -> Vec<NodeId> {
        let share = self.dice.one_of(&[0.0, 0.5, 1.0]);
        self.shape.nodes().filter(|node| *node == victim || self.dice.chance(share)).collect()
    }

    fn files_of(&self, node: NodeId, is_wanted: impl Fn(&str) -> bool) -> Vec<(String, u64)> {
        let files = self.machine(node).store_disk.lock().list().expect("a simulated disk can be listed");
        files.into_iter().filter(|(name, length)| *length > 0 && is_wanted(name)).collect()
    }

    fn rot(&mut self, node: NodeId, name: &str, bytes: Range<u64>) {
        self.rot_in_any_of(WAYS_TO_SPOIL, node, name, bytes);
    }

    fn rot_in_any_of(&mut self, ways: usize, node: NodeId, name: &str, bytes: Range<u64>) {
        let disk = self.machine(node).store_disk.clone();
        let how = spoil_in_any_of(ways, &mut disk.lock(), name, bytes.clone(), &mut self.dice);
        self.trace.event(self.now(), || format!("n{}'s {name}: {how} in {bytes:?}", node.0));
        self.storm.rotten.insert((node, name.to_owned()));
    }
}

pub(super) fn spoil(
    disk: &mut SimulatedDisk,
    name: &str,
    bytes: Range<u64>,
    dice: &mut Dice,
) -> &'static str {
    spoil_in_any_of(WAYS_TO_SPOIL, disk, name, bytes, dice)
}

/// In one of the first so many ways. The last is the mildest.
fn spoil_in_any_of(
    ways: usize,
    disk: &mut SimulatedDisk,
    name: &str,
    bytes: Range<u64>,
    dice: &mut Dice,
) -> &'static str {
    let (noise, first) = (dice.number(), bytes.start);
    match dice.within(0..=ways - 1) {
        0 => {
            disk.spoil_sectors(name, bytes);
            "read errors"
        }
        1 => {
            disk.garble(name, bytes, |_, _| 0);
            "zeros"
        }
        2 => {
            disk.garble(name, bytes, |at, byte| byte ^ (noise.rotate_left(at as u32) as u8 | 1));
            "noise"
        }
        _ => {
            disk.garble(name, bytes, |at, byte| {
                byte ^ (u8::from((at - first) % SECTOR == noise % SECTOR) << (noise >> 61))
            });
            "a flipped bit a sector"
        }
    }
}
