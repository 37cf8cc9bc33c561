//! Stranded calls, from their rescue on. The answer to one would move its session to the majority.
//!
//! An answer that needs the old copies must not come just then. With both, the session could read on neither side.

use std::time::{Duration, Instant};

use tokio::sync::watch;

/// A node answers within this time.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(5);

/// At most a quarter of the time that a call has left.
pub(crate) fn short_wait(longest: Duration, deadline: Instant) -> Duration {
    longest.min(deadline.saturating_duration_since(Instant::now()) / 4)
}

#[derive(Default)]
pub(crate) struct Trials(Vec<watch::Receiver<()>>);

/// It ends when this is dropped.
pub(crate) struct Trial {
    _end: watch::Sender<()>,
}

/// The ends of those that were under way at one moment.
pub(crate) struct Ends(Option<(Vec<watch::Receiver<()>>, Instant)>);

impl Trials {
    pub fn begin(&mut self) -> Trial {
        let (_end, ended) = watch::channel(());
        self.drop_ended();
        self.0.push(ended);
        Trial { _end }
    }

    pub fn ends(&mut self, wait: impl FnOnce() -> Duration) -> Ends {
        self.drop_ended();
        Ends((!self.0.is_empty()).then(|| (self.0.clone(), Instant::now() + wait())))
    }

    fn drop_ended(&mut self) {
        self.0.retain(|it| it.has_changed().is_ok());
    }
}

impl Ends {
    /// Safe to cancel.
    pub async fn wait(&mut self) {
        let Some((ends, until)) = &mut self.0 else { return };
        for end in ends {
            let _ = tokio::time::timeout_at((*until).into(), end.changed()).await;
        }
    }
}
