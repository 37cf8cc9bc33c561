//! A [`Disk`] in memory that is as unkind as the trait allows. The same seed gives the same faults.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Disk, OpenFile, Space};

/// Far smaller than a real one, so that small writes tear too.
const SECTOR: usize = 64;

/// A clone is a separate disk with the same contents.
#[derive(Clone)]
pub struct SimulatedDisk {
    contents: BTreeMap<FileId, Contents>,
    names: BTreeMap<String, FileId>,
    durable_names: BTreeMap<String, FileId>,
    /// The names that each file has had since the last `sync_names`; `None` once it is removed.
    unsynced_names: Vec<(FileId, Option<String>)>,
    next_file: FileId,
    capacity: u64,
    operations_left: Option<u64>,
    garbles_unchanged_bytes: bool,
    random: SmallRng,
    digest: u64,
}

type FileId = u64;

#[derive(Clone, Default)]
struct Contents {
    current: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
    /// Reading one of these sectors fails until it is written again.
    bad_sectors: BTreeSet<usize>,
}

impl SimulatedDisk {
    pub fn new(seed: u64) -> Self {
        Self {
            contents: BTreeMap::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced_names: Vec::new(),
            next_file: 0,
            capacity: 1 << 40,
            operations_left: None,
            garbles_unchanged_bytes: false,
            random: SmallRng::seed_from_u64(seed),
            digest: 0,
        }
    }

    /// A hash of all that has been written, and at which offsets.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Files cannot grow once they hold this many bytes together.
    pub fn set_capacity(&mut self, bytes: u64) {
        self.capacity = bytes;
    }

    /// From now on a loss of power may also garble bytes that were written again unchanged, which is worse than a
    /// [`Disk`] may be. It shows whether anything that was synced is written again.
    pub fn garble_unchanged_bytes(&mut self) {
        self.garbles_unchanged_bytes = true;
    }

    /// Lets this many more changes and syncs through, then fails them all until [`Self::mend`] or
    /// [`Self::lose_power`].
    pub fn fail_after(&mut self, operations: u64) {
        self.operations_left = Some(operations);
    }

    pub fn mend(&mut self) {
        self.operations_left = None;
    }

    /// What Linux does when a sync fails: the writes can still be read, but no later sync takes them to the disk.
    pub fn abandon_unsynced(&mut self) {
        self.contents.values_mut().for_each(|contents| contents.unsynced.clear());
    }

    /// Keeps what was synced, and a random part of the rest.
    pub fn lose_power(&mut self) {
        self.mend();
        for (file, name) in std::mem::take(&mut self.unsynced_names) {
            if self.random.random() {
                self.durable_names.retain(|_, named| *named != file);
                self.durable_names.extend(name.map(|name| (name, file)));
            }
        }
        self.names = self.durable_names.clone();
        self.forget_unnamed();
        for contents in self.contents.values_mut() {
            contents.lose_power(&mut self.random, self.garbles_unchanged_bytes);
        }
    }

    /// Flips one bit of one file. Returns false if there is none to flip.
    pub fn flip_bit(&mut self) -> bool {
        let bit = 1 << self.random.random_range(0..8);
        let Some((contents, at)) = self.any_byte() else { return false };
        contents.current[at] ^= bit;
        if let Some(byte) = contents.durable.get_mut(at) {
            *byte ^= bit;
        }
        true
    }

    /// Makes reads of one sector fail until it is written again. Returns false if there is none to spoil.
    pub fn spoil_sector(&mut self) -> bool {
        self.any_byte().map(|(contents, at)| contents.bad_sectors.insert(at / SECTOR)).is_some()
    }

    /// The same for these bytes of this file, if it exists.
    pub fn spoil_sectors(&mut self, name: &str, bytes: Range<u64>) {
        if let Ok(contents) = self.named(name) {
            contents.bad_sectors.extend(bytes.start as usize / SECTOR..(bytes.end as usize).div_ceil(SECTOR));
        }
    }

    /// Replaces each of these bytes by what `change` makes of its offset and its value.
    pub fn garble(&mut self, name: &str, bytes: Range<u64>, change: impl Fn(u64, u8) -> u8) {
        let Ok(Contents { current, durable, .. }) = self.named(name) else { return };
        for file in [current, durable] {
            let found = bytes.clone().zip(file.iter_mut().skip(bytes.start as usize));
            found.for_each(|(at, byte)| *byte = change(at, *byte));
        }
    }

    fn any_byte(&mut self) -> Option<(&mut Contents, usize)> {
        let last = self.used().checked_sub(1)?;
        let mut at = self.random.random_range(0..=last) as usize;
        for file in self.names.values() {
            match at.checked_sub(self.contents[file].current.len()) {
                Some(beyond) => at = beyond,
                None => return Some((self.contents.get_mut(file)?, at)),
            }
        }
        None
    }

    /// The bytes in all files.
    pub fn used(&self) -> u64 {
        self.names.values().map(|file| self.contents[file].current.len() as u64).sum()
    }

    fn operate(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.operations_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the simulated disk failed"))?;
        }
        Ok(())
    }

    fn named(&mut self, name: &str) -> io::Result<&mut Contents> {
        let file = self.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(self.contents.entry(*file).or_default())
    }

    fn create_if_missing(&mut self, name: &str) {
        if !self.names.contains_key(name) {
            self.next_file += 1;
            self.contents.insert(self.next_file, Contents::default());
            self.names.insert(name.to_owned(), self.next_file);
            self.unsynced_names.push((self.next_file, Some(name.to_owned())));
        }
    }

    fn truncate(&mut self, name: &str, length: usize) -> io::Result<()> {
        self.operate()?;
        let contents = self.named(name)?;
        contents.current.truncate(length);
        contents.durable.truncate(length);
        contents.bad_sectors.retain(|sector| sector * SECTOR < length);
        contents.unsynced.retain_mut(|(offset, bytes)| {
            bytes.truncate(length.saturating_sub(*offset));
            !bytes.is_empty()
        });
        Ok(())
    }

    fn forget_unnamed(&mut self) {
        self.contents.retain(|file, _| self.names.values().any(|named| named == file));
    }
}

impl Contents {
    fn lose_power(&mut self, random: &mut SmallRng, garbles_unchanged: bool) {
        for (mut offset, bytes) in std::mem::take(&mut self.unsynced) {
            let survival = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
            let (first, rest) = bytes.split_at(bytes.len().min(SECTOR - offset % SECTOR));
            for sector in std::iter::once(first).chain(rest.chunks(SECTOR)) {
                if random.random_bool(survival) {
                    overwrite(&mut self.durable, offset, sector);
                } else if random.random_bool(0.2) {
                    let garbled: Vec<u8> = sector.iter().map(|_| random.random()).collect();
                    let has_changed = |at: &usize| self.durable.get(offset + at) != Some(&sector[*at]);
                    let mut changed = (0..sector.len()).filter(|at| garbles_unchanged || has_changed(at));
                    if let Some(first) = changed.next() {
                        let last = changed.next_back().unwrap_or(first);
                        overwrite(&mut self.durable, offset + first, &garbled[first..=last]);
                    }
                }
                offset += sector.len();
            }
        }
        self.current.clone_from(&self.durable);
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl Disk for SimulatedDisk {
    const SECTOR: u64 = SECTOR as u64;

    /// Its read errors never pass.
    fn may_give_up(&self) -> bool {
        true
    }

    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        let length = |file| self.contents[file].current.len() as u64;
        Ok(self.names.iter().map(|(name, file)| (name.clone(), length(file))).collect())
    }

    fn read(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let range = offset as usize..offset as usize + buffer.len();
        let contents = self.named(name)?;
        if contents.bad_sectors.range(range.start / SECTOR..range.end.div_ceil(SECTOR)).next().is_some() {
            return Err(rustix::io::Errno::IO.into());
        }
        buffer.copy_from_slice(contents.current.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.operate()?;
        self.digest = xxh3_64_with_seed(bytes, self.digest ^ offset);
        self.create_if_missing(name);
        let free = self.space()?.free;
        let contents = self.named(name)?;
        let room = (contents.current.len() as u64).saturating_add(free).saturating_sub(offset);
        let written = &bytes[..room.min(bytes.len() as u64) as usize];
        if !written.is_empty() {
            overwrite(&mut contents.current, offset as usize, written);
            contents.unsynced.push((offset as usize, written.to_vec()));
            let sectors = offset as usize / SECTOR..(offset as usize + written.len()).div_ceil(SECTOR);
            contents.bad_sectors.retain(|sector| !sectors.contains(sector));
        }
        if written.len() < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.operate()?;
        let contents = self.named(name)?;
        for (offset, bytes) in std::mem::take(&mut contents.unsynced) {
            overwrite(&mut contents.durable, offset, &bytes);
        }
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.operate()?;
        let file = self.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        self.names.insert(to.to_owned(), file);
        self.unsynced_names.push((file, Some(to.to_owned())));
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.operate()?;
        let file = self.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        self.unsynced_names.push((file, None));
        Ok(())
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.operate()?;
        self.durable_names = self.names.clone();
        self.unsynced_names.clear();
        self.forget_unnamed();
        Ok(())
    }

    fn space(&mut self) -> io::Result<Space> {
        Ok(Space { free: self.capacity.saturating_sub(self.used()), total: self.capacity })
    }
}

/// A [`SimulatedDisk`] as a [`SharedDisk`](super::SharedDisk). A clone is the same disk.
///
/// Unlike a real file, an open one here follows its name, and cannot be read once that is removed.
#[derive(Clone)]
pub struct SharedSimulatedDisk(Arc<Mutex<SimulatedDisk>>);

impl SharedSimulatedDisk {
    pub fn new(disk: SimulatedDisk) -> Self {
        Self(Arc::new(Mutex::new(disk)))
    }

    pub fn lock(&self) -> MutexGuard<'_, SimulatedDisk> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl super::SharedDisk for SharedSimulatedDisk {
    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.lock().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn OpenFile>> {
        self.lock().operate()?;
        self.lock().create_if_missing(name);
        self.lock().truncate(name, 0)?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn OpenFile>> {
        self.lock().named(name)?;
        Ok(Box::new(SimulatedFile { disk: self.clone(), name: name.to_owned() }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.lock().rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.lock().remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.lock().sync_names()
    }

    fn space(&self) -> io::Result<Space> {
        self.lock().space()
    }
}

struct SimulatedFile {
    disk: SharedSimulatedDisk,
    name: String,
}

impl OpenFile for SimulatedFile {
    /// Its read errors never pass.
    fn may_give_up(&self) -> bool {
        true
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.disk.lock().named(&self.name)?.current.len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.lock().read(&self.name, offset, buffer)
    }

    /// Three reads in four find their bytes in memory.
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        !xxhash_rust::xxh3::xxh3_64(&offset.to_le_bytes()).is_multiple_of(4)
            && self.read(offset, buffer).is_ok()
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.lock().write(&self.name, offset, bytes)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.disk.lock().truncate(&self.name, length as usize)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.lock().sync(&self.name)
    }
}
