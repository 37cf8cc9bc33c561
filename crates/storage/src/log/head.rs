//! The head file says which part of the log matters, and what recovery must find there.
//!
//! It holds two copies and is overwritten in place, so it can be changed on a full disk. The first copy is
//! always at least as new as the second, and only one of them is ever unsynced.

use xxhash_rust::xxh3::xxh3_64;

use super::{LAST_POSITION, LogError};
use crate::disk::Disk;

pub(super) const NAME: &str = "head";
const FORMAT: u64 = 1;
const COPY_BYTES: usize = 40;
const SECOND_COPY: u64 = 4096;
const UNDAMAGED: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Head {
    /// Everything before this position was released.
    pub(super) start: u64,
    /// Everything before this position was synced, so a log that ends sooner is damaged, not torn.
    pub(super) reached: u64,
    /// The position of the earliest damage.
    pub(super) salvage_from: Option<u64>,
}

impl Head {
    /// Reads the newest intact copy, and leaves both copies durable and equal to it.
    pub(super) fn load(disk: &mut impl Disk, files: &[(String, u64)]) -> Result<Option<Self>, LogError> {
        let length = files.iter().find(|(name, _)| name == NAME).map_or(0, |(_, length)| *length);
        for (offset, other) in [(0, SECOND_COPY), (SECOND_COPY, 0)] {
            let mut copy = [0; COPY_BYTES];
            if length >= offset + COPY_BYTES as u64 {
                disk.read(NAME, offset, &mut copy)?;
            }
            if let Some(head) = Self::decode(&copy)? {
                disk.sync(NAME)?;
                disk.write(NAME, other, &copy)?;
                disk.sync(NAME)?;
                return Ok(Some(head));
            }
        }
        Ok(None)
    }

    pub(super) fn save(&self, disk: &mut impl Disk) -> Result<(), LogError> {
        for offset in [0, SECOND_COPY] {
            disk.write(NAME, offset, &self.encode())?;
            disk.sync(NAME)?;
        }
        Ok(())
    }

    /// Like [`Self::save`], but costs no sync and may be lost with the power.
    pub(super) fn jot(&self, disk: &mut impl Disk) -> Result<(), LogError> {
        Ok(disk.write(NAME, 0, &self.encode())?)
    }

    fn encode(&self) -> Vec<u8> {
        let words = [FORMAT, self.start, self.reached, self.salvage_from.unwrap_or(UNDAMAGED)];
        let mut bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    fn decode(copy: &[u8; COPY_BYTES]) -> Result<Option<Self>, LogError> {
        let (words, _) = copy.as_chunks();
        let [format, start, reached, damage, checksum] =
            std::array::from_fn(|i| u64::from_le_bytes(words[i]));
        if checksum != xxh3_64(&copy[..COPY_BYTES - 8]) {
            return Ok(None);
        }
        if format > FORMAT {
            return Err(LogError::NewerFormat(format));
        }
        let salvage_from = (damage != UNDAMAGED).then_some(damage);
        let sane = start <= reached && reached.max(salvage_from.unwrap_or(0)) <= LAST_POSITION;
        Ok(sane.then_some(Self { start, reached, salvage_from }))
    }
}
