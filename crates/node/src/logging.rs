//! The node's log.
//!
//! Nothing that a client sends makes Trellis's own code log a line at the default level. The libraries of TLS and HTTP
//! do warn of bad input, so a stranger could fill the disk through them, and their lines are rationed.

use std::io::IsTerminal;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::layer::{self, Layer, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

use crate::admission::Bucket;
use crate::worker::uptime;

/// Ten lines at once, and then one a minute.
const SECONDS_A_LINE: u64 = 60;
static RATION: Bucket = Bucket::new(1, Duration::from_secs(10 * SECONDS_A_LINE));
static DROPPED_LINES: AtomicU64 = AtomicU64::new(0);

/// `TRELLIS_LOG` chooses what is logged, such as `debug` or `info,trellis_transport=debug`. Then nothing is rationed.
pub fn start() -> Result<()> {
    // Gains more detail, and every line of the libraries; its cost was not measured. Unset, since a stranger could
    // then fill the disk. Set it while you trace a fault. No journal entry covers it.
    let (targets, ration) = match std::env::var("TRELLIS_LOG") {
        Ok(text) => (text.parse().context("TRELLIS_LOG must be a level, such as debug")?, None),
        Err(_) => (
            Targets::new().with_default(LevelFilter::WARN).with_target("trellis", LevelFilter::INFO),
            Some(Ration),
        ),
    };
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // A log on a full disk must not make a panic of it.
        .log_internal_errors(false);
    Ok(tracing_subscriber::registry().with(lines).with(ration).with(targets).try_init()?)
}

pub fn dropped_lines() -> u64 {
    DROPPED_LINES.load(Relaxed)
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
