//! The process's signals, heard from its first moment: the kernel drops those that a container's first process does not
//! handle. They have a thread of their own, since any other may be waiting for a disk.

use std::sync::Arc;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::logging;

pub struct Signals {
    stop: watch::Sender<()>,
}

impl Signals {
    /// `reload` is called for each SIGHUP.
    pub fn listen(reload: impl Fn() + Send + Sync + 'static) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_io().build()?;
        let (mut terminate, mut interrupt, mut hangup) = {
            let _inside = runtime.enter();
            (
                signal(SignalKind::terminate())?,
                signal(SignalKind::interrupt())?,
                signal(SignalKind::hangup())?,
            )
        };
        let (stop, reload) = (watch::Sender::new(()), Arc::new(reload));
        let signals = Self { stop: stop.clone() };
        let hear = async move {
            loop {
                tokio::select! {
                    _ = terminate.recv() => {}
                    _ = interrupt.recv() => {}
                    _ = hangup.recv() => {
                        let reload = reload.clone();
                        tokio::task::spawn_blocking(move || reload());
                        continue;
                    }
                }
                if stop.send(()).is_err() {
                    tracing::info!("stopping");
                    logging::exit(0);
                }
            }
        };
        std::thread::Builder::new().name("signals".into()).spawn(move || runtime.block_on(hear))?;
        Ok(signals)
    }

    /// While this is held, SIGTERM and SIGINT change it. Otherwise they end the process at once.
    pub fn requests_to_stop(&self) -> watch::Receiver<()> {
        self.stop.subscribe()
    }
}
