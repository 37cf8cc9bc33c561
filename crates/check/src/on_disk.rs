//! Checking history files of any size.
//!
//! One pass deals the lines into piles by the hash of their list. Each pile then fits in memory and
//! is checked by itself, and leaves its stamps behind as a sorted pile for one last merge. Memory
//! is a block for each pile, and one pile for each thread, though a list is never split.

use std::io::{self, BufRead, Read};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result};
use itertools::Itertools;
use rayon::prelude::*;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::Report;
use crate::circumstances::Circumstances;
use crate::history::{self, History, Record, Text};
use crate::in_memory::{check_lists, count_faults};
use crate::spill::{Pile, Spill, lines};
use crate::stamps::{self, Stamped};

const BYTES_FOR_EACH_PILE: u64 = 4 << 20;
const MOST_PILES: u64 = 4096;
const USUAL_COMPRESSION: u64 = 8;
const CHUNK_BYTES: u64 = 1 << 20;

/// As much of a record as tells where it belongs.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Label {
    Setup(IgnoredAny),
    Attempt { list: Text },
    Call { list: Text },
    Fault(IgnoredAny),
}

/// Checks the files as one history. `scratch` needs room for about a compressed copy of them.
pub fn check_files(files: &[PathBuf], scratch: &Path) -> Result<Report> {
    let spill = Spill::new(scratch).with_context(|| format!("cannot write in {}", scratch.display()))?;
    let piles: Vec<Mutex<Pile>> = (0..pile_count(files)?).map(|_| Mutex::default()).collect();
    let notes = Mutex::new(History::default());
    files.par_iter().try_for_each(|file| {
        deal(file, &spill, &piles, &notes).with_context(|| format!("cannot read {}", file.display()))
    })?;
    let notes = notes.into_inner().unwrap_or_else(PoisonError::into_inner);
    let run = Circumstances::new(&notes.setup, &notes.faults);

    let piles = piles
        .into_par_iter()
        .with_max_len(1)
        .map(|pile| pile.into_inner().unwrap_or_else(PoisonError::into_inner));
    let checked: Vec<_> = piles.map(|pile| check_pile(pile, &spill, &run)).collect::<Result<_>>()?;
    let (reports, stamp_piles): (Vec<_>, Vec<_>) = checked.into_iter().unzip();
    let mut report = Report::default();
    reports.into_iter().for_each(|part| report.merge(part));

    // An error sorts first, and so ends the merge.
    let by_stamp = stamp_piles
        .into_iter()
        .map(|pile| parse::<Stamped>(pile, &spill))
        .kmerge_by(|a, b| a.as_ref().ok().map(|it| &it.stamp) < b.as_ref().ok().map(|it| &it.stamp));
    by_stamp.process_results(|by_stamp| stamps::check(by_stamp, &run, &mut report))?;
    count_faults(&notes.faults, &mut report);
    Ok(report)
}

fn pile_count(files: &[PathBuf]) -> Result<u64> {
    let mut bytes = 0;
    for file in files {
        let size = file.metadata().with_context(|| format!("cannot read {}", file.display()))?.len();
        bytes += if history::is_compressed(file) { size * USUAL_COMPRESSION } else { size };
    }
    Ok((bytes / BYTES_FOR_EACH_PILE).clamp(1, MOST_PILES))
}

/// Puts the file's attempts on their piles, and its other records in `notes`.
fn deal(file: &Path, spill: &Spill, piles: &[Mutex<Pile>], notes: &Mutex<History>) -> Result<()> {
    let mut input = history::open(file)?;
    let chunks = std::iter::from_fn(|| read_chunk(&mut input).transpose());
    chunks.par_bridge().try_for_each(|chunk| {
        for line in lines(&chunk?) {
            if let Label::Attempt { list } | Label::Call { list } = parse_line(line)? {
                let pile = &piles[trellis_api::shard_of(&list, piles.len() as u32) as usize];
                spill.push(&mut pile.lock().unwrap_or_else(PoisonError::into_inner), line)?;
            } else {
                notes.lock().unwrap_or_else(PoisonError::into_inner).push(parse_line::<Record>(line)?);
            }
        }
        Ok(())
    })
}

/// The next stretch of whole lines.
fn read_chunk(input: &mut impl BufRead) -> io::Result<Option<Vec<u8>>> {
    let mut chunk = Vec::new();
    input.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk)?;
    input.read_until(b'\n', &mut chunk)?;
    Ok((!chunk.is_empty()).then_some(chunk))
}

fn check_pile(pile: Pile, spill: &Spill, run: &Circumstances) -> Result<(Report, Pile)> {
    let mut history = History::default();
    for record in parse::<Record>(pile, spill) {
        history.push(record?);
    }
    let (report, stamped) = check_lists(&history, run, false);
    let mut stamp_pile = Pile::default();
    for outcome in &stamped {
        spill.push(&mut stamp_pile, &serde_json::to_vec(outcome)?)?;
    }
    Ok((report, stamp_pile))
}

fn parse<T: DeserializeOwned>(pile: Pile, spill: &Spill) -> impl Iterator<Item = Result<T>> {
    let blocks = spill.read(pile).map_ok(|block| io::Cursor::new(block).split(b'\n'));
    blocks.flatten_ok().map(|line| parse_line(&line??))
}

fn parse_line<T: DeserializeOwned>(line: &[u8]) -> Result<T> {
    serde_json::from_slice(line)
        .with_context(|| format!("not a record of a history: {:.200}", String::from_utf8_lossy(line)))
}
