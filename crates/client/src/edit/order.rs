//! Keeps a session's concurrent edits of one item in the order in which they were made.
//!
//! Otherwise a `remove` could miss the add before it, or take the one after it. Increases commute, and so do
//! decreases, so a run of either leaves together. Any other edit waits until the run before it has ended.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use tokio::sync::watch;
use trellis_api::request::Call;

use crate::call::{self, Takes};

/// The latest run of each item.
#[derive(Default)]
pub(crate) struct Order(HashMap<String, Weak<Run>>);

/// It ends when the last of its turns is dropped, which closes its channel.
struct Run {
    takes: Takes,
    end: watch::Sender<()>,
    previous_end: Option<watch::Receiver<()>>,
}

/// Later edits wait until this is dropped.
pub(crate) struct Turn(Vec<Arc<Run>>);

impl Order {
    pub fn join(&mut self, edit: &Call) -> Turn {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, run| run.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        let takes = match call::takes(edit) {
            // A prepared decrease may name one that is under way.
            Takes::Part if !call::after(edit).is_empty() => Takes::All,
            takes => takes,
        };
        let join_run = |item| {
            let latest = self.0.entry(item).or_default();
            match Weak::<Run>::upgrade(latest) {
                Some(run) if run.takes == takes && takes != Takes::All => run,
                previous => {
                    let previous_end = previous.map(|run| run.end.subscribe());
                    let run = Arc::new(Run { takes, end: watch::Sender::new(()), previous_end });
                    *latest = Arc::downgrade(&run);
                    run
                }
            }
        };
        Turn(super::items(edit).into_iter().map(join_run).collect())
    }
}

impl Turn {
    /// The earlier calls have earlier deadlines, so this needs none.
    pub async fn wait(&self) {
        for run in &self.0 {
            if let Some(mut end) = run.previous_end.clone() {
                let _ = end.changed().await;
            }
        }
    }
}
