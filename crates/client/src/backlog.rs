//! The edits that the caller has queued or been shown, and that are still pending in an outbox.
//!
//! Those get their ids only when they are sent, so the session cannot name them. An edit that must take one, or that one could take, waits for it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use tokio::sync::watch;
use trellis_api::request::Call;
use trellis_api::{BatchEdit, Error, ErrorCode, Op};

use crate::{call, edit};

#[derive(Default)]
pub(crate) struct Backlog(Vec<Arc<Pending>>);

/// Has the edit's id once that is answered, or an empty text once it has failed.
type End = watch::Receiver<Option<String>>;

/// Each call that waits for it holds a reference.
struct Pending {
    /// Those of which it leaves something to take.
    items: BTreeSet<String>,
    /// Those that it decreases.
    lowered: BTreeSet<String>,
    end: End,
    /// Copies of those that have come while a call waited for this one.
    later: Mutex<Vec<Pending>>,
}

/// The outbox's end. If it is dropped unsettled, the calls that wait for it fail.
pub(crate) struct Ticket(watch::Sender<Option<String>>);

#[derive(Default)]
pub(crate) struct Ahead(Vec<Arc<Pending>>);

/// What becomes of some pending edits. To hold this is not to wait for them.
#[derive(Clone, Default)]
pub(crate) struct Ends(Vec<End>);

impl Backlog {
    pub fn add(&mut self, edits: &[BatchEdit]) -> Ticket {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|it| it.is_open());
        }
        let leaving = edits.iter().filter(|it| !matches!(it.op(), Op::Remove | Op::Unset));
        let (ticket, end) = watch::channel(None);
        let items = BTreeSet::from_iter(leaving.map(|it| it.item().to_owned()));
        let decreases = edits.iter().filter(|it| it.op() == Op::Change && it.by() < 0);
        let lowered = BTreeSet::from_iter(decreases.map(|it| it.item().to_owned()));
        let pending = || Pending {
            items: items.clone(),
            lowered: lowered.clone(),
            end: end.clone(),
            later: Mutex::default(),
        };
        self.open().filter(|it| has_waiters(it)).for_each(|it| it.later().push(pending()));
        self.0.push(pending().into());
        Ticket(ticket)
    }

    pub fn ahead_of(&self, edit: &Call) -> Ahead {
        Ahead(self.open().filter(|it| it.must_precede(edit)).cloned().collect())
    }

    /// `prepare` can neither wait, nor seal a call that waits.
    pub fn check(&self, prepared: &Call) -> Result<(), Error> {
        let is_about = |it: &Pending| edit::items(prepared).iter().any(|item| it.items.contains(item));
        match self.open().any(|it| it.must_precede(prepared) || has_waiters(it) && is_about(it)) {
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
        self.end.has_changed().is_ok() && self.end.borrow().is_none()
    }

    fn must_precede(&self, edit: &Call) -> bool {
        self.is_taken_by(edit) || edit::parts(edit).iter().any(|part| self.lowered.contains(part.item()))
    }

    fn is_taken_by(&self, edit: &Call) -> bool {
        edit::parts(edit).iter().any(|part| !call::is_increase(part) && self.items.contains(part.item()))
    }
}

impl Ticket {
    pub fn settle(&self, id: &str) {
        self.0.send_replace(Some(id.into()));
    }
}

impl Ends {
    /// Until each is settled, or its outbox is closed.
    pub async fn wait(mut self, deadline: Instant) -> Result<(), Error> {
        for end in &mut self.0 {
            if tokio::time::timeout_at(deadline.into(), end.wait_for(Option::is_some)).await.is_err() {
                return Err(still_queued());
            }
        }
        Ok(())
    }

    /// Of the answered ones, if all are settled.
    pub fn ids(&self) -> Option<Vec<String>> {
        self.0.iter().map(|end| end.borrow().clone()).filter(|id| id.as_deref() != Some("")).collect()
    }
}

impl Ahead {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ends(&self) -> Ends {
        Ends(self.0.iter().map(|it| it.end.clone()).collect())
    }

    pub async fn wait(self, edit: &Call, deadline: Instant) -> Result<(), Error> {
        self.ends().wait(deadline).await?;
        self.ends().ids().ok_or_else(still_queued)?;
        let is_ahead = |later: &Pending| self.0.iter().any(|it| it.end.same_channel(&later.end));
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
