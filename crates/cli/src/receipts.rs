//! `trellis receipts`: prints the feed, and keeps its place in a file.
//!
//! The cursor is saved only once its receipts are on a file's disk, or have been read from a pipe. So a run that is killed
//! repeats some, and skips none.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use trellis_client::api::FeedRequest;

use crate::target::Target;
use crate::verbs::json;

const WAIT_SECONDS: u32 = 20;

#[derive(clap::Args)]
#[command(after_help = "A receipt may come more than once. Its list and its outcome's stamp tell a repeat.")]
pub struct ReceiptsArgs {
    /// Go on from the cursor in this file, and keep it up to date [default: start at the oldest receipt]
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Take only the Kth of N parts, counting from 1
    #[arg(long, value_name = "K/N", default_value = "1/1")]
    part: String,
    /// Wait for more, through any outage, in place of stopping at the newest
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: &ReceiptsArgs) -> Result<()> {
    let (addresses, access) = (args.target.addresses()?, args.target.access()?);
    let cursor = args.cursor.as_deref().map(load).transpose()?.unwrap_or_default();
    let output = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    ensure!(
        args.cursor.is_none() || !output.metadata()?.file_type().is_socket(),
        "standard output is a socket, so nothing tells when the cursor may move past a receipt; append it to a file, or use a pipe"
    );
    end_torn_line(&output)?;
    let mut request =
        FeedRequest { cursor, part: args.part.clone(), wait_s: if args.follow { WAIT_SECONDS } else { 0 } };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (client, route) = loop {
            match args.target.connect(&addresses, access.clone(), None).await {
                Err(error) if args.follow && !error.is_final() => remark!("trying again: {error}"),
                connected => break connected?,
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        loop {
            let page = match client.receipts_via(&route, &request).await {
                Err(error) if args.follow && !error.is_final() => {
                    remark!("trying again: {error}");
                    continue;
                }
                page => page?,
            };
            let lines: String =
                page.receipts.iter().map(|it| json::printable(&json::fed_receipt(it)) + "\n").collect();
            let written = (&output).write_all(lines.as_bytes());
            match written.and_then(|()| if args.cursor.is_some() { await_delivery(&output) } else { Ok(()) })
            {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                written => written?,
            }
            if let Some(path) = &args.cursor {
                save(path, &page.cursor).with_context(|| format!("cannot write {}", path.display()))?;
            }
            if !args.follow && !page.more {
                return Ok(());
            }
            request.cursor = page.cursor;
        }
    })
}

/// A run that met a full disk, or was killed, may have left half a line in the file that this one appends to.
fn end_torn_line(mut output: &File) -> std::io::Result<()> {
    let (found, mut last) = (output.metadata()?, [b'\n']);
    if found.is_file() && found.len() > 0 {
        // It was opened only for writing. If it cannot be read, an empty line does less harm than a lost one.
        let read = File::open("/dev/stdout").and_then(|it| it.read_exact_at(&mut last, found.len() - 1));
        if read.is_err() || last != [b'\n'] {
            writeln!(output)?;
        }
    }
    Ok(())
}

/// Returns once what was written is on the disk of a file, or has been taken out of a pipe.
fn await_delivery(output: &File) -> std::io::Result<()> {
    const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 5_000_000 };
    let kind = output.metadata()?.file_type();
    if kind.is_file() {
        output.sync_data()?;
    }
    let mut has_reader = true;
    while kind.is_fifo() && rustix::io::ioctl_fionread(output)? > 0 {
        if !has_reader {
            return Err(ErrorKind::BrokenPipe.into());
        }
        has_reader = rustix::io::retry_on_intr(|| {
            poll(&mut [PollFd::new(output, PollFlags::ERR)], Some(&LOOK_EVERY))
        })? == 0;
    }
    Ok(())
}

fn load(path: &Path) -> Result<String> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
        read => Ok(read.with_context(|| format!("cannot read {}", path.display()))?.trim().into()),
    }
}

fn save(path: &Path, cursor: &str) -> std::io::Result<()> {
    let new = path.with_added_extension("new");
    let mut file = File::create(&new)?;
    writeln!(file, "{cursor}")?;
    file.sync_data()?;
    fs::rename(new, path)
}
