//! Many piles of lines in one nameless temporary file, compressed block by block.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

const BLOCK_BYTES: usize = 64 << 10;
const FASTEST_LEVEL: i32 = 1;

pub struct Spill {
    file: File,
    end: AtomicU64,
}

/// Lines in the order in which they were pushed. Less than a block of them is in memory.
#[derive(Default)]
pub struct Pile {
    /// The offset and length of each block in the file.
    blocks: Vec<(u64, usize)>,
    unwritten: Vec<u8>,
}

impl Spill {
    pub fn new(folder: &Path) -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile_in(folder)?, end: AtomicU64::new(0) })
    }

    pub fn push(&self, pile: &mut Pile, line: &[u8]) -> io::Result<()> {
        if pile.unwritten.len() + line.len() >= BLOCK_BYTES && !pile.unwritten.is_empty() {
            let block = zstd::bulk::compress(&pile.unwritten, FASTEST_LEVEL)?;
            let offset = self.end.fetch_add(block.len() as u64, Ordering::Relaxed);
            self.file.write_all_at(&block, offset)?;
            pile.blocks.push((offset, block.len()));
            pile.unwritten.clear();
        }
        pile.unwritten.extend_from_slice(line);
        pile.unwritten.push(b'\n');
        Ok(())
    }

    /// The pile's lines, a block of whole lines at a time.
    pub fn read(&self, pile: Pile) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let written = pile.blocks.into_iter().map(|(offset, length)| {
            let mut block = vec![0; length];
            self.file.read_exact_at(&mut block, offset)?;
            zstd::decode_all(&block[..])
        });
        written.chain([Ok(pile.unwritten)])
    }
}

pub fn lines(block: &[u8]) -> impl Iterator<Item = &[u8]> {
    block.split(|&byte| byte == b'\n').filter(|line| !line.trim_ascii().is_empty())
}
