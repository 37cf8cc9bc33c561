//! Requests need not wait for a turn: the thread that has just read them gives them to the host.
//!
//! A read is then answered with no hop and no beat, by a core that still has it in its cache. An edit or a claim is
//! ready for the next turn's batch. This is only ever a short cut. If the worker is taken, behind, or has too much
//! queued, the requests stay where they are, and its next turn judges and sheds them.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use trellis_transport::Writes;

use super::inbox::{Inbox, Inboxes};
use super::{Worker, uptime};

/// More are worth a thread of their own, while the door reads on.
const MAX_REQUESTS: usize = 256;
/// How long other connections, or the worker's next turn, may be held up.
const SLICE: Duration = Duration::from_micros(500);

thread_local! {
    static OFFERED: OnceCell<Arc<Notify>> = const { OnceCell::new() };
}

/// For a door thread to run. It comes after the tasks that were ready before it, so it finds all their requests together.
pub async fn attend_to_requests(inboxes: Arc<Inboxes>) {
    let offered = OFFERED.with(|offered| offered.get_or_init(Arc::default).clone());
    loop {
        offered.notified().await;
        for inbox in inboxes.all().iter().filter(|inbox| has_a_few_requests(inbox)) {
            if let Some(mut worker) = inbox.worker.get().and_then(|worker| worker.try_lock()) {
                worker.attend(inbox);
            }
        }
    }
}

/// Says that this thread has offered requests.
pub fn attend_soon() {
    OFFERED.with(|offered| offered.get().map(|offered| offered.notify_one()));
}

fn has_a_few_requests(inbox: &Inbox) -> bool {
    (1..=MAX_REQUESTS).contains(&inbox.queued_requests())
}

impl Worker {
    /// Between turns, does what somebody is waiting for and what needs no flush.
    pub(super) fn attend(&mut self, inbox: &Inbox) {
        inbox.begin_work(uptime());
        self.interject(inbox);
        self.end_work(inbox, &mut Writes::default());
        crate::wakes::rouse();
    }

    /// The same in the middle of other work.
    pub(super) fn interject(&mut self, inbox: &Inbox) {
        let synced = inbox.take_synced();
        synced.into_iter().for_each(|batch| self.host.synced(batch));
        let takes_requests = !self.is_behind() && has_a_few_requests(inbox);
        if takes_requests {
            self.now = uptime();
            self.host.set_clock(self.node.clock());
            self.take_requests(inbox, self.now + SLICE);
            self.load_cached();
            inbox.ask_for_turn();
        }
        if takes_requests || synced.is_some() {
            self.host.release(&mut self.output);
            self.hand_on(&mut Writes::default());
            crate::wakes::rouse();
        }
    }

    /// Then its turns follow each other at once, and share its time out.
    pub(super) fn is_behind(&self) -> bool {
        !self.intake.is_empty() || self.live.is_late(self.now)
    }
}
