//! The node's log.
//!
//! Only one thread writes to standard error, so a reader that stalls costs lines, and holds up no work.
//!
//! Nothing that a client sends makes Trellis's own code log a line at the default level. The libraries of TLS and HTTP
//! do warn of bad input, so a stranger could fill the disk through them, and their lines are rationed.

use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, Sender, bounded};
use serde::Deserialize;
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::layer::{self, Layer, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

use crate::admission::Bucket;
use crate::worker::uptime;

const MAX_QUEUED_LINES: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// Ten lines at once, and then one a minute.
const SECONDS_A_LINE: u64 = 60;
static RATION: Bucket = Bucket::new(1, Duration::from_secs(10 * SECONDS_A_LINE));
static DROPPED_LINES: AtomicU64 = AtomicU64::new(0);
/// Those that found the queue full, since the log last said so.
static OVERFLOW: AtomicU64 = AtomicU64::new(0);
static QUEUE: OnceLock<Sender<Queued>> = OnceLock::new();

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

enum Queued {
    Line(Vec<u8>),
    Flush(Sender<()>),
}

/// `TRELLIS_LOG` chooses what is logged, such as `debug` or `info,trellis_transport=debug`. Then nothing is rationed.
pub fn start(format: LogFormat) -> Result<()> {
    // Gains more detail, and every line of the libraries; its cost was not measured. Unset, since a stranger could
    // then fill the disk. Set it while you trace a fault. No journal entry covers it.
    let wanted = std::env::var("TRELLIS_LOG").unwrap_or_default();
    let (targets, ration) = (targets(&wanted)?, wanted.is_empty().then_some(Ration));
    let (queue, queued) = bounded(MAX_QUEUED_LINES);
    std::thread::Builder::new().name("stderr".into()).spawn(move || write_out(&queued))?;
    let queue = QUEUE.get_or_init(|| queue);
    let lines = tracing_subscriber::fmt::layer().with_writer(move || Enqueue(queue));
    let lines = match format {
        LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    Ok(tracing_subscriber::registry().with(lines).with(ration).with(targets).try_init()?)
}

/// The library's own parser takes a misspelt level for a module's name, and then logs nothing at all.
fn targets(wanted: &str) -> Result<Targets> {
    let (mut level, mut modules) = (None, Vec::new());
    for part in wanted.split(',').map(str::trim).filter(|part| !part.is_empty()) {
        let parse = |text: &str| {
            text.parse::<LevelFilter>().ok().with_context(|| {
                format!("TRELLIS_LOG must be a level, such as debug, or MODULE=LEVEL; it has {part:?}")
            })
        };
        match part.split_once('=') {
            Some((module, text)) => modules.push((module, parse(text)?)),
            None => level = Some(parse(part)?),
        }
    }
    Ok(Targets::new()
        .with_default(level.unwrap_or(LevelFilter::WARN))
        .with_target("trellis", level.unwrap_or(LevelFilter::INFO))
        .with_targets(modules))
}

fn write_out(queued: &Receiver<Queued>) {
    for next in queued {
        match next {
            Queued::Line(line) => {
                _ = DROPPED_LINES.fetch_add(io::stderr().write_all(&line).is_err().into(), Relaxed)
            }
            Queued::Flush(done) => drop(done),
        }
        if queued.is_empty()
            && let lines @ 1.. = OVERFLOW.swap(0, Relaxed)
        {
            tracing::warn!(lines, "dropped lines, since nobody was reading this log");
        }
    }
}

/// Waits a moment for the lines so far to be written. Call it before the process ends or is replaced.
pub fn flush() {
    let ((done, is_done), deadline) = (bounded(0), Instant::now() + FLUSH_TIMEOUT);
    if QUEUE.get().is_some_and(|queue| queue.send_deadline(Queued::Flush(done), deadline).is_ok()) {
        let _ = is_done.recv_deadline(deadline);
    }
}

pub fn exit(code: i32) -> ! {
    flush();
    std::process::exit(code)
}

pub fn dropped_lines() -> u64 {
    DROPPED_LINES.load(Relaxed)
}

/// The formatter gives it each line in one write.
struct Enqueue(&'static Sender<Queued>);

impl Write for Enqueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.0.try_send(Queued::Line(line.to_vec())).is_err() {
            DROPPED_LINES.fetch_add(1, Relaxed);
            OVERFLOW.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Ration;

impl<S: Subscriber> Layer<S> for Ration {
    fn event_enabled(&self, event: &Event, _: layer::Context<S>) -> bool {
        let is_logged =
            event.metadata().target().starts_with("trellis") || RATION.try_charge(SECONDS_A_LINE, uptime());
        DROPPED_LINES.fetch_add((!is_logged).into(), Relaxed);
        is_logged
    }
}

#[test]
fn no_mistake_in_the_variable_silences_the_log() {
    use tracing::Level;
    assert!(targets("verbose").is_err() && targets("trellis=loud").is_err());
    for wanted in ["", "debug", "h2=trace"] {
        assert!(targets(wanted).unwrap().would_enable("trellis_node", &Level::INFO), "{wanted}");
    }
    assert!(targets("warn, trellis=debug").unwrap().would_enable("trellis_node", &Level::DEBUG));
    assert!(!targets("error").unwrap().would_enable("trellis_node", &Level::WARN));
}
