//! What is open under a credential ends with it, whatever its route.
//!
//! An ended credential is refused at once wherever it is judged. This takes back what it still holds: calls that say
//! nothing more, answers that are not read, and its connection's place in the household's share.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use tokio::sync::Notify;
use trellis_security::Grant;

use super::HouseholdId;

/// For so long a pipeline still refuses each request by itself, so a client that renews its credential has none in doubt.
const LINGER: Duration = Duration::from_secs(10);
/// After that, for a client to read the call's end.
const GOODBYE: Duration = Duration::from_secs(10);

/// One call's use of a credential.
pub struct Lease {
    pub grant: Arc<Grant>,
    /// `None` if the credential had ended before the call began.
    pub household: Option<HouseholdId>,
    /// When the credential was first seen to have ended.
    ended: OnceLock<Duration>,
    lapse: Notify,
    has_lapsed: OnceLock<()>,
}

impl Lease {
    pub fn new(grant: Arc<Grant>, household: Option<HouseholdId>) -> Arc<Self> {
        let (ended, lapse, has_lapsed) = Default::default();
        Arc::new(Self { grant, household, ended, lapse, has_lapsed })
    }

    /// Returns when the call must end.
    pub async fn lapsed(&self) {
        let lapse = self.lapse.notified();
        if self.has_lapsed.get().is_none() {
            lapse.await;
        }
    }
}

/// Those of one connection. Times are uptimes.
#[derive(Default)]
pub(super) struct Leases {
    /// The latest credential of the household that pays for the connection, and when it was first seen to have ended.
    payer: Option<(Arc<Grant>, Option<Duration>)>,
    open: Vec<Weak<Lease>>,
}

#[derive(Default)]
pub(super) struct Review {
    /// Open calls whose credentials are good.
    pub good: Vec<Arc<Lease>>,
    /// Open calls that were asked to end, and whose clients do not read.
    pub overdue: Vec<Arc<Lease>>,
    pub has_payer_lapsed: bool,
}

impl Leases {
    pub fn add(&mut self, lease: &Arc<Lease>) {
        if self.open.len() == self.open.capacity() {
            self.open.retain(|it| it.strong_count() > 0);
            self.open.reserve(self.open.len());
        }
        self.open.push(Arc::downgrade(lease));
    }

    pub fn set_payer(&mut self, grant: Option<&Arc<Grant>>) {
        if self.payer.as_ref().map(|(known, _)| Arc::as_ptr(known)) != grant.map(Arc::as_ptr) {
            self.payer = grant.map(|grant| (grant.clone(), None));
        }
    }

    /// Tells the calls that must end.
    pub fn review(&mut self, now: Duration, unix_millis: u64) -> Review {
        let mut review = Review::default();
        for lease in self.open.iter().filter_map(Weak::upgrade) {
            if !lease.grant.has_expired(unix_millis) {
                review.good.push(lease);
                continue;
            }
            let since_end = now.saturating_sub(*lease.ended.get_or_init(|| now));
            if since_end >= LINGER && lease.has_lapsed.set(()).is_ok() {
                lease.lapse.notify_waiters();
            } else if since_end >= LINGER + GOODBYE {
                review.overdue.push(lease);
            }
        }
        if let Some((grant, ended)) = &mut self.payer {
            *ended = grant.has_expired(unix_millis).then(|| ended.unwrap_or(now));
            review.has_payer_lapsed = ended.is_some_and(|ended| now >= ended + LINGER);
        }
        review
    }
}
