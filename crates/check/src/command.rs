//! `trellis check`.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::{Report, check_files};

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// History files of one run (.jsonl or .jsonl.zst), or folders to search for them
    #[arg(required = true)]
    pub history: Vec<PathBuf>,
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
    /// Where to keep a compressed copy of the history meanwhile [default: the temporary folder]
    #[arg(long, value_name = "FOLDER")]
    pub scratch: Option<PathBuf>,
}

/// Checks and prints. An error means that the history could not be judged; the report says how it fared.
pub fn run(args: Args) -> Result<Report> {
    let mut files = Vec::new();
    for path in args.history {
        if path.is_dir() {
            find_histories(&path, &mut files).with_context(|| format!("cannot search {}", path.display()))?;
        } else {
            files.push(path);
        }
    }
    let report = check_files(&files, &args.scratch.unwrap_or_else(std::env::temp_dir))?;
    ensure!(report.attempts > 0, "the history holds no attempts, so there is nothing to check");
    let text = if args.json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    std::io::stdout().write_all(text.as_bytes())?;
    Ok(report)
}

fn find_histories(folder: &Path, files: &mut Vec<PathBuf>) -> std::io::Result<()> {
    for entry in folder.read_dir()? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if entry.file_type()?.is_dir() {
            find_histories(&entry.path(), files)?;
        } else if name.ends_with(".jsonl") || name.ends_with(".jsonl.zst") {
            files.push(entry.path());
        }
    }
    Ok(())
}
