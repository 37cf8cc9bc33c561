//! The catalog says, for each shard, which file is current and where its manifest is.
//!
//! Overwriting a shard's slot is what commits a write. Everything a slot points to was synced before, so
//! the store has no torn tails to judge: whatever fails a check is damage. A slot never crosses a sector,
//! which a disk writes whole. Unused slots have checksums too, and each covers the number of slots, so no
//! shard can vanish unnoticed.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::StoreError;
use super::piece::{Extent, FileId};
use crate::disk::{OpenFile, SharedDisk};
use crate::small_file::DRAFT;

pub(super) const NAME: &str = "catalog";
/// 2 added patches. A store of format 1 is simply one that has none yet.
const FORMAT: u64 = 2;
const SLOT_BYTES: usize = 64;
const FIRST_SLOTS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Pointer {
    pub(super) file: FileId,
    pub(super) manifest: Extent,
}

pub(super) struct Catalog {
    disk: Arc<dyn SharedDisk>,
    state: Mutex<State>,
}

struct State {
    file: Arc<dyn OpenFile>,
    /// The used ones come first.
    slots: Vec<Option<Pointer>>,
}

impl Catalog {
    /// Creates an empty catalog if the folder has none.
    pub(super) fn open(disk: Arc<dyn SharedDisk>) -> Result<(Self, Vec<Pointer>), StoreError> {
        let state = match disk.open(NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                State::write(&*disk, vec![None; FIRST_SLOTS])?
            }
            opened => {
                let file = opened?;
                let mut bytes = vec![0; file.length()? as usize];
                file.read(0, &mut bytes)?;
                let slots = decode(&bytes)?;
                // A process that was killed may have left a commit unsynced, and it is about to be relied on.
                file.sync().and_then(|()| disk.sync_names()).map_err(StoreError::Disk)?;
                State { file: file.into(), slots }
            }
        };
        let pointers = state.slots.iter().flatten().copied().collect();
        Ok((Self { disk, state: Mutex::new(state) }, pointers))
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
        state.file.write((number * SLOT_BYTES) as u64, &slot)?;
        state.slots[number] = Some(pointer);
        let file = state.file.clone();
        drop(state);
        file.sync().map_err(StoreError::Disk)
    }
}

impl State {
    fn write(disk: &dyn SharedDisk, slots: Vec<Option<Pointer>>) -> Result<Self, StoreError> {
        let bytes = slots.iter().enumerate().flat_map(|(number, slot)| encode(*slot, number, slots.len()));
        let draft_name = format!("{NAME}{DRAFT}");
        let draft = disk.create(&draft_name)?;
        draft.write(0, &bytes.collect::<Vec<u8>>())?;
        draft.sync()?;
        disk.rename(&draft_name, NAME)?;
        disk.sync_names()?;
        Ok(Self { file: disk.open(NAME)?.into(), slots })
    }
}

fn checksum(slot: &[u8], number: usize, slots: usize) -> u64 {
    xxh3_64_with_seed(&slot[..SLOT_BYTES - 8], (slots as u64) << 32 | number as u64)
}

fn encode(pointer: Option<Pointer>, number: usize, slots: usize) -> Vec<u8> {
    let words = pointer.map_or([FORMAT, 0, 0, 0, 0, 0, 0], |Pointer { file, manifest }| {
        [FORMAT, 1, file.shard.into(), file.generation, manifest.offset, manifest.length, 0]
    });
    let mut slot: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    slot.extend(checksum(&slot, number, slots).to_le_bytes());
    slot
}

fn decode(bytes: &[u8]) -> Result<Vec<Option<Pointer>>, StoreError> {
    let damaged = || StoreError::Damaged("its catalog is unreadable".into());
    let (slots @ [_, ..], []) = bytes.as_chunks::<SLOT_BYTES>() else { return Err(damaged()) };
    let decode_slot = |(number, slot): (usize, &[u8; SLOT_BYTES])| {
        let (words, _) = slot.as_chunks();
        let [format, used, shard, generation, offset, length, _, found] =
            std::array::from_fn(|index| u64::from_le_bytes(words[index]));
        if found != checksum(slot, number, slots.len()) {
            return Err(damaged());
        }
        if format > FORMAT {
            return Err(StoreError::NewerFormat(format));
        }
        let file = FileId { shard: shard.try_into().map_err(|_| damaged())?, generation };
        Ok((used != 0).then_some(Pointer { file, manifest: Extent { offset, length } }))
    };
    slots.iter().enumerate().map(decode_slot).collect()
}
