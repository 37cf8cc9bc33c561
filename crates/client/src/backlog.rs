//! The edits that the caller has queued or been shown, and that are still pending in an outbox.
//!
//! Those get their ids only when they are sent, so the session cannot name them. An edit that must take one waits for it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use tokio::sync::watch;
use trellis_api::request::Call;
use trellis_api::{BatchEdit, Error, ErrorCode, Op};

use crate::{call, edit};

#[derive(Default)]
pub(crate) struct Backlog(Vec<Arc<Pending>>);

/// Each call that waits for it holds a reference.
struct Pending {
    /// Those of which it leaves something to take.
    items: BTreeSet<String>,
    is_settled: watch::Receiver<bool>,
    /// Copies of those that have come while a call waited for this one.
    later: Mutex<Vec<Pending>>,
}

/// The outbox's end. If it is dropped unsettled, the calls that wait for it fail.
pub(crate) struct Ticket(watch::Sender<bool>);

#[derive(Default)]
pub(crate) struct Ahead(Vec<Arc<Pending>>);

impl Backlog {
    pub fn add(&mut self, edits: &[BatchEdit]) -> Ticket {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|it| it.is_open());
        }
        let leaving = edits.iter().filter(|it| !matches!(it.op(), Op::Remove | Op::Unset));
        let (ticket, is_settled) = watch::channel(false);
        let items = BTreeSet::from_iter(leaving.map(|it| it.item().to_owned()));
        let pending =
            || Pending { items: items.clone(), is_settled: is_settled.clone(), later: Mutex::default() };
        self.open().filter(|it| has_waiters(it)).for_each(|it| it.later().push(pending()));
        self.0.push(pending().into());
        Ticket(ticket)
    }

    pub fn ahead_of(&self, edit: &Call) -> Ahead {
        Ahead(self.open().filter(|it| it.is_taken_by(edit)).cloned().collect())
    }

    /// `prepare` can neither wait, nor seal a call that waits.
    pub fn check(&self, prepared: &Call) -> Result<(), Error> {
        let is_about = |it: &Pending| edit::items(prepared).iter().any(|item| it.items.contains(item));
        match self.open().any(|it| it.is_taken_by(prepared) || has_waiters(it) && is_about(it)) {
            true => Err(still_queued()),
            false => Ok(()),
        }
    }

    fn open(&self) -> impl Iterator<Item = &Arc<Pending>> {
        self.0.iter().filter(|it| it.is_open())
    }
}

impl Pending {
    fn later(&self) -> MutexGuard<'_, Vec<Pending>> {
        self.later.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn is_open(&self) -> bool {
        self.is_settled.has_changed().is_ok() && !*self.is_settled.borrow()
    }

    fn is_taken_by(&self, edit: &Call) -> bool {
        edit::parts(edit).iter().any(|part| !call::is_increase(part) && self.items.contains(part.item()))
    }
}

impl Ticket {
    pub fn settle(&self) {
        self.0.send_replace(true);
    }
}

impl Ahead {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub async fn wait(self, edit: &Call, deadline: Instant) -> Result<(), Error> {
        for pending in &self.0 {
            let mut is_settled = pending.is_settled.clone();
            let settling = tokio::time::timeout_at(deadline.into(), is_settled.wait_for(|it| *it));
            if !matches!(settling.await, Ok(Ok(_))) {
                return Err(still_queued());
            }
        }
        let is_ahead =
            |later: &Pending| self.0.iter().any(|it| it.is_settled.same_channel(&later.is_settled));
        let has_overtaken = |it: &Pending| !it.is_open() && it.is_taken_by(edit) && !is_ahead(it);
        if self.0.iter().any(|it| it.later().iter().any(has_overtaken)) {
            let why = "another process has sent a later edit of this item first; look at the view, and decide again";
            return Err(Error::new(ErrorCode::Behind, why));
        }
        Ok(())
    }
}

fn has_waiters(pending: &Arc<Pending>) -> bool {
    Arc::strong_count(pending) > 1
}

fn still_queued() -> Error {
    let why = "an edit of this item is still pending in the outbox; flush that first, or queue this edit too";
    Error::new(ErrorCode::Behind, why)
}
