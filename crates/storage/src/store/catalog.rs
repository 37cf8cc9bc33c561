//! The catalog says, for each shard, which file is current and where its manifest is.
//!
//! Overwriting a shard's slot is what commits a write. Everything a slot points to was synced before, so
//! the store has no torn tails to judge: whatever fails a check is damage. A slot never crosses a sector,
//! which a disk writes whole. Unused slots have checksums too, and each covers the number of slots, so no
//! shard can vanish unnoticed. What a damaged slot said is found again in the shard's own file.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::StoreError;
use super::piece::{FileId, Written};
use crate::disk::{OpenFile, SharedDisk, is_unreadable};
use crate::small_file::DRAFT;

pub(super) const NAME: &str = "catalog";
const FORMAT: u64 = 3;
const SLOT_BYTES: usize = 64;
const FIRST_SLOTS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Pointer {
    pub(super) file: FileId,
    pub(super) written: Written,
}

pub(super) type Slot = Option<Pointer>;

pub(super) struct Catalog {
    disk: Arc<dyn SharedDisk>,
    state: Mutex<State>,
    /// Slots share pages, and the system reports a failed write of a page to one sync only. So syncs take turns, and
    /// none succeeds after one has failed.
    has_sync_failed: Mutex<bool>,
}

struct State {
    file: Arc<dyn OpenFile>,
    /// The used ones come first.
    slots: Vec<Slot>,
}

impl Catalog {
    /// What the slots say. `None` stands for one that is damaged, and for a catalog that is missing.
    pub(super) fn read(disk: &dyn SharedDisk) -> Result<Vec<Option<Slot>>, StoreError> {
        let file = match disk.open(NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(vec![None]),
            opened => opened?,
        };
        let count = (file.length()? as usize / SLOT_BYTES).max(1);
        let read_slot = |number| {
            let mut slot = [0; SLOT_BYTES];
            match file.read((number * SLOT_BYTES) as u64, &mut slot) {
                Err(error) if is_unreadable(&error) => Ok(None),
                read => {
                    read?;
                    // The last process may have left a commit unsynced, or its sync may have failed. It is about to be
                    // relied on, and only a new write brings it under the next sync.
                    file.write((number * SLOT_BYTES) as u64, &slot).map_err(StoreError::Disk)?;
                    decode(&slot, number, count)
                }
            }
        };
        let slots = (0..count).map(read_slot).collect();
        file.sync().and_then(|()| disk.sync_names()).map_err(StoreError::Disk)?;
        slots
    }

    /// Takes over a catalog that has just these slots.
    pub(super) fn open(disk: Arc<dyn SharedDisk>, slots: Vec<Slot>) -> Result<Self, StoreError> {
        let state = Mutex::new(State { file: disk.open(NAME)?.into(), slots });
        Ok(Self { state, disk, has_sync_failed: Mutex::default() })
    }

    pub(super) fn create(disk: Arc<dyn SharedDisk>, pointers: Vec<Pointer>) -> Result<Self, StoreError> {
        let mut slots: Vec<Slot> = pointers.into_iter().map(Some).collect();
        slots.resize(slots.len().next_power_of_two().max(FIRST_SLOTS), None);
        Ok(Self { state: Mutex::new(State::write(&*disk, slots)?), disk, has_sync_failed: Mutex::default() })
    }

    /// Writes the catalog anew if the disk no longer has what was committed. Returns whether it did.
    pub(super) fn scrub(&self) -> Result<bool, StoreError> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let mut found = vec![0; state.slots.len() * SLOT_BYTES];
        // By name, since the file that is open may have been removed or replaced.
        let read = self.disk.open(NAME).and_then(|file| {
            file.uncache(0..found.len() as u64);
            file.read(0, &mut found)
        });
        if read.is_ok() && found == encode_all(&state.slots) {
            return Ok(false);
        }
        *state = State::write(&*self.disk, state.slots.clone())?;
        Ok(true)
    }

    /// Durable when it returns. Fails with [`StoreError::Full`] only if nothing changed.
    pub(super) fn commit(&self, pointer: Pointer) -> Result<(), StoreError> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let fits = |slot: &Option<Pointer>| slot.is_none_or(|used| used.file.shard == pointer.file.shard);
        let number = state.slots.iter().position(fits).unwrap_or(state.slots.len());
        if number == state.slots.len() {
            *state = State::write(&*self.disk, [state.slots.clone(), vec![None; number]].concat())?;
        }
        let slot = encode(Some(pointer), number, state.slots.len());
        let offset = (number * SLOT_BYTES) as u64;
        match state.file.write(offset, &slot) {
            // The kernel must read a page to change a part of it, so a bad sector fails this write until the file is replaced.
            Err(error) if is_unreadable(&error) => {
                *state = State::write(&*self.disk, state.slots.clone())?;
                state.file.write(offset, &slot)?;
            }
            written => written?,
        }
        state.slots[number] = Some(pointer);
        let file = state.file.clone();
        drop(state);
        let mut has_failed = self.has_sync_failed.lock().unwrap_or_else(PoisonError::into_inner);
        if *has_failed {
            return Err(StoreError::Disk(io::Error::other("an earlier sync of the catalog failed")));
        }
        file.sync().inspect_err(|_| *has_failed = true).map_err(StoreError::Disk)
    }
}

impl State {
    fn write(disk: &dyn SharedDisk, slots: Vec<Slot>) -> Result<Self, StoreError> {
        let draft_name = format!("{NAME}{DRAFT}");
        let draft = disk.create(&draft_name)?;
        draft.write(0, &encode_all(&slots))?;
        draft.sync()?;
        disk.rename(&draft_name, NAME)?;
        // Never "full" from here on: the caller would go on committing to the old file, which has lost its name.
        let file = disk.sync_names().and_then(|()| disk.open(NAME)).map_err(StoreError::Disk)?;
        Ok(Self { file: file.into(), slots })
    }
}

fn checksum(slot: &[u8], number: usize, slots: usize) -> u64 {
    xxh3_64_with_seed(&slot[..SLOT_BYTES - 8], (slots as u64) << 32 | number as u64)
}

fn encode(pointer: Option<Pointer>, number: usize, slots: usize) -> Vec<u8> {
    let words = pointer.map_or([FORMAT, 0, 0, 0, 0, 0, 0], |Pointer { file, written }| {
        let Written { start, manifest } = written;
        [FORMAT, 1, file.shard.into(), file.generation, manifest.offset, manifest.length, start]
    });
    let mut slot: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    slot.extend(checksum(&slot, number, slots).to_le_bytes());
    slot
}

fn encode_all(slots: &[Slot]) -> Vec<u8> {
    slots.iter().enumerate().flat_map(|(number, slot)| encode(*slot, number, slots.len())).collect()
}

fn decode(slot: &[u8; SLOT_BYTES], number: usize, slots: usize) -> Result<Option<Slot>, StoreError> {
    let (words, _) = slot.as_chunks();
    let [format, used, shard, generation, offset, length, start, found] =
        std::array::from_fn(|index| u64::from_le_bytes(words[index]));
    if found != checksum(slot, number, slots) {
        return Ok(None);
    }
    if format != FORMAT {
        return Err(StoreError::OtherFormat(format));
    }
    let parts = shard.try_into().ok().zip(Written::checked(start, offset, length));
    let pointer = parts.map(|(shard, written)| Pointer { file: FileId { shard, generation }, written });
    Ok(if used == 0 { Some(None) } else { pointer.map(Some) })
}
