//! How fast histories are checked: many small ones, one hot list, and a large one from files.
//!
//!     cargo bench -p trellis-check -- [MILLIONS OF ATTEMPTS IN FILES]

#[path = "../tests/model/mod.rs"]
#[allow(dead_code, unused_imports)] // The planted mistakes are for the tests.
mod model;

use std::time::Instant;

use anyhow::{Result, ensure};
use model::Run;
use rayon::prelude::*;
use trellis_check::history::Writer;
use trellis_check::{Report, check, check_files};

const FILES: u64 = 16;

fn main() -> Result<()> {
    let small: Vec<_> = (0..1000).map(|seed| Run::small(seed).history()).collect();
    time("1000 small histories, one thread", || {
        let mut total = Report::default();
        small.iter().for_each(|history| total.merge(check(history)));
        Ok(total)
    })?;

    let hot = Run { lists: 1, sessions: 30, attempts: 200_000, ..Run::small(0) }.history();
    time("one hot list", || Ok(check(&hot)))?;
    drop((small, hot));

    let millions: u64 = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(2);
    let folder = tempfile::tempdir()?;
    let write = |file: u64| {
        let path = folder.path().join(format!("{file}.jsonl.zst"));
        let mut writer = Writer::create(&path)?;
        for seed in (file..millions * 10).step_by(FILES as usize) {
            let history = Run { lists: 200, attempts: 500, ..Run::small(seed) }.history();
            history.attempts.into_iter().try_for_each(|attempt| writer.write(attempt))?;
        }
        writer.finish()?;
        Ok(path)
    };
    let files = (0..FILES).into_par_iter().map(write).collect::<Result<Vec<_>>>()?;
    let bytes: u64 = files.iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    time(&format!("{} MB of files", bytes / 1_000_000), || check_files(&files, folder.path()))
}

fn time(what: &str, checking: impl FnOnce() -> Result<Report>) -> Result<()> {
    let start = Instant::now();
    let report = checking()?;
    println!("{what}: {} attempts in {:.2?}", report.attempts, start.elapsed());
    ensure!(report.is_clean(), "{report}");
    Ok(())
}
