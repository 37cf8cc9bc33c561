//! The head file says which part of the log matters, and what recovery must find there.
//!
//! It holds two copies and is overwritten in place, so it can be changed on a full disk. The first copy is
//! always at least as new as the second, and only one of them is ever unsynced. Each copy says everything
//! twice, since the first may be alone in knowing how far the log got, and one flipped bit must not hide that.

use xxhash_rust::xxh3::xxh3_64;

use super::{LAST_POSITION, LogError};
use crate::disk::{Disk, read_or_zeros};

pub(super) const NAME: &str = "head";
const FORMAT: u64 = 2;
/// The same, but without [`Head::has_whole_tail`].
const PREVIOUS_FORMAT: u64 = 1;
const COPY_BYTES: usize = 56;
const SECOND_COPY: u64 = 4096;
const NONE: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Head {
    /// Everything before this position was released.
    pub(super) start: u64,
    /// Everything before this position was synced, so a log that ends sooner is damaged, not torn.
    pub(super) reached: u64,
    pub(super) salvage: Option<Stretch>,
    /// All of the tail has been written, and only commits have changed it since. A crash can tear a slot during a start too,
    /// and a full disk or an older build may have left one out. Only if this is set does a missing slot mean damage.
    pub(super) has_whole_tail: bool,
}

/// From the earliest damage to where the log went on after it. What follows was written by runs that had
/// been shown just these frames of it, so it continues them only for as long as no other is lost or comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stretch {
    pub(super) from: u64,
    /// `None` until a recovery has stepped over it.
    pub(super) until: Option<u64>,
    /// A digest of which frames that recovery could read in it.
    pub(super) intact: u64,
}

impl Stretch {
    pub(super) fn open(from: u64) -> Option<Self> {
        Some(Self { from, until: None, intact: 0 })
    }

    pub(super) fn reaches(self, position: u64) -> bool {
        self.until.is_none_or(|until| position <= until)
    }
}

impl Head {
    /// Reads the newest intact copy, and leaves both copies durable and equal to it.
    pub(super) fn load(disk: &mut impl Disk, files: &[(String, u64)]) -> Result<Option<Self>, LogError> {
        let length = files.iter().find(|(name, _)| name == NAME).map_or(0, |(_, length)| *length);
        let halves = |(own, other)| [(own, [other, own]), (own + COPY_BYTES as u64, [other, own])];
        for (offset, to_mend) in [(0, SECOND_COPY), (SECOND_COPY, 0)].into_iter().flat_map(halves) {
            let mut copy = [0; COPY_BYTES];
            if length >= offset + COPY_BYTES as u64 {
                read_or_zeros(disk, NAME, offset, &mut copy)?;
            }
            if let Some(head) = Self::decode(&copy)? {
                disk.sync(NAME)?;
                for offset in to_mend {
                    disk.write(NAME, offset, &head.encode())?;
                    disk.sync(NAME)?;
                }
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
        let (from, until) = self.salvage.map_or((NONE, NONE), |it| (it.from, it.until.unwrap_or(NONE)));
        let format = if self.has_whole_tail { FORMAT } else { PREVIOUS_FORMAT };
        let words = [format, self.start, self.reached, from, until, self.salvage.map_or(0, |it| it.intact)];
        let mut bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes.repeat(2)
    }

    fn decode(copy: &[u8; COPY_BYTES]) -> Result<Option<Self>, LogError> {
        let (words, _) = copy.as_chunks();
        let [format, start, reached, from, until, intact, checksum] =
            std::array::from_fn(|i| u64::from_le_bytes(words[i]));
        if checksum != xxh3_64(&copy[..COPY_BYTES - 8]) {
            return Ok(None);
        }
        if format > FORMAT {
            return Err(LogError::NewerFormat(format));
        }
        let salvage =
            (from != NONE).then_some(Stretch { from, until: (until != NONE).then_some(until), intact });
        let sane = start <= reached
            && reached <= LAST_POSITION
            && salvage
                .is_none_or(|it| it.from <= LAST_POSITION && it.until.is_none_or(|until| until <= reached));
        Ok(sane.then_some(Self { start, reached, salvage, has_whole_tail: format == FORMAT }))
    }
}
