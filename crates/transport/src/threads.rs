//! The transport's threads. Each runs a runtime of its own, so that no task waits behind another kind.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::Shell;

pub(crate) struct Runtimes {
    pub packets: Handle,
    pub door: Handle,
}

/// Stops them when dropped.
#[derive(Default)]
pub(crate) struct Threads(Mutex<Vec<(oneshot::Sender<()>, JoinHandle<()>)>>);

impl Threads {
    pub fn start(shell: &Arc<dyn Shell>) -> io::Result<(Self, Runtimes)> {
        let threads = Self::default();
        let runtimes = Runtimes {
            // First to stop, so that no connection is adopted after its reader has gone.
            door: threads.spawn("peer-door", None)?,
            packets: threads.spawn("peer-packets", Some(shell.clone()))?,
        };
        Ok((threads, runtimes))
    }

    pub fn stop(&self) {
        let threads = std::mem::take(&mut *self.0.lock());
        for (running, thread) in threads {
            drop(running);
            if thread.thread().id() != std::thread::current().id() {
                let _ = thread.join();
            }
        }
    }

    fn spawn(&self, name: &str, paced_by: Option<Arc<dyn Shell>>) -> io::Result<Handle> {
        let (running, stopped) = oneshot::channel();
        let (report, built) = std::sync::mpsc::sync_channel(1);
        // The runtime lives wholly on its thread, so that callers may be inside one of their own.
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            let before_waiting = move || paced_by.iter().for_each(|shell| shell.before_waiting());
            match Builder::new_current_thread()
                .on_thread_park(before_waiting)
                .enable_io()
                .enable_time()
                .build()
            {
                Ok(runtime) => {
                    let _ = report.send(Ok(runtime.handle().clone()));
                    let _ = runtime.block_on(stopped);
                    // A name lookup that hangs must not hold up the stop.
                    runtime.shutdown_background();
                }
                Err(error) => drop(report.send(Err(error))),
            }
        })?;
        self.0.lock().push((running, thread));
        built.recv().map_err(io::Error::other)?
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.stop();
    }
}
