//! The one place that admits clients' work, by what it costs and by who asks.
//!
//! | What runs out | Who is charged | Beyond its share |
//! |---|---|---|
//! | Memory: connections, calls, watches, bodies, and answers until the socket has taken them | a connection or pipeline, and its household (`account`, `pool`) | calls and long answers are refused |
//! | The same memory, and a worker's places, while other regions are slow | the requests that wait for them (`account`, `shedding`) | such requests are refused, and no edit or local read |
//! | Watches | a household | its next watch is refused |
//! | Open files | a household; strangers as one (`connection`, `strangers`) | its next connection is refused; the oldest stranger is closed |
//! | Any of those, under a credential that has ended | its household, for 10 s more (`leases`) | its calls end |
//! | Time for reading sockets | a household; each stranger, and all together (`bucket`, `strangers`) | its sockets wait |
//! | Workers' time, disk reads and new lists | a household (`cost`, `loads`) | requests are refused |
//! | Scans of the store for listings | a household, and a connection (`account`) | its pages wait, and are then refused |
//! | A worker's pauses to copy long lists | a household (`cost`) | reads of such lists are refused |
//! | The process's memory as a whole | whoever sends many long edits (`headroom`) | those are refused |
//! | The disk | a household (`growth`) | requests that may add to it are refused |
//! | A worker, when all together ask too much | the heaviest household or list, then everybody (`shedding`, `turnstile`) | requests are refused |
//!
//! A *household* is all the credentials for one prefix. Credentials for every list share one account that has no
//! allowance of work, and may have most of the memory.
//!
//! Nothing here knows of HTTP, sockets or threads, or reads a clock. `listener` charges what comes and goes on a
//! connection, and `worker/requests.rs` each request.

mod account;
mod bucket;
mod connection;
pub mod cost;
mod growth;
mod headroom;
mod leases;
mod loads;
mod pool;
mod shedding;
mod strangers;
mod turnstile;
mod under_way;

use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use foldhash::HashMap;

pub use self::account::{Account, Hold, HouseholdId, Place, Wait};
use self::account::{Allowance, Household, Kind, Pools};
pub use self::bucket::Bucket;
pub use self::connection::{Closure, Connection, Fate, OpenCall, Unsent};
pub use self::headroom::Headroom;
pub use self::leases::Lease;
pub use self::loads::{Loads, Passage};
pub use self::shedding::{Awaits, MAX_PLACES, Shares, Shedding, roomy};
use self::strangers::{Crowd, Strangers};
pub use self::turnstile::Turnstile;

/// What a node gives its clients.
#[derive(Clone, Copy)]
pub struct Budget {
    pub bytes: usize,
    pub connections: usize,
    /// Units of [`cost`] a second. Zero puts every household on the unlimited account.
    pub household_work: u64,
    /// What a household may add to the disk in a day.
    pub household_growth: u64,
}

#[cfg(test)]
impl Budget {
    pub const EXAMPLE: Self =
        Self { bytes: 100 << 20, connections: 30, household_work: 100_000, household_growth: 1 << 20 };
}

/// Times are uptimes.
pub struct Admission {
    pools: Arc<Pools>,
    budget: Budget,
    unlimited: Arc<Household>,
    all_strangers: Arc<Household>,
    households: Mutex<Households>,
    strangers: Mutex<Strangers<Weak<Connection>>>,
    crowd: Crowd,
    closures: [AtomicU64; Closure::NAMES.len()],
}

#[derive(Default)]
struct Households {
    by_id: HashMap<HouseholdId, Arc<Household>>,
    sweep_at: usize,
}

pub struct Usage {
    pub bytes: usize,
    pub max_bytes: usize,
    pub connections: usize,
    pub max_connections: usize,
    pub watches: usize,
    pub closures: [(&'static str, u64); Closure::NAMES.len()],
}

impl Admission {
    pub fn new(budget: Budget) -> Arc<Self> {
        let pools = Pools::new(budget.bytes, budget.connections);
        Arc::new(Self {
            unlimited: Household::new(HouseholdId::UNLIMITED, pools.clone(), None),
            all_strangers: Household::new(HouseholdId::STRANGERS, pools.clone(), None),
            pools,
            budget,
            households: Mutex::default(),
            strangers: Mutex::new(Strangers::new()),
            crowd: Crowd::new(),
            closures: Default::default(),
        })
    }

    /// A new one within the household's. A connection keeps its own, so most calls take no lock here.
    pub fn account(&self, id: HouseholdId, now: Duration) -> Account {
        Account::new(match id {
            HouseholdId::STRANGERS => self.all_strangers.clone(),
            HouseholdId::OPERATORS => self.household(id, now),
            _ if id == HouseholdId::UNLIMITED || self.budget.household_work == 0 => self.unlimited.clone(),
            _ => self.household(id, now),
        })
    }

    /// A household is remembered while it holds or owes anything, so hanging up clears no debt.
    fn household(&self, id: HouseholdId, now: Duration) -> Arc<Household> {
        let Households { by_id, sweep_at } = &mut *self.households.lock().expect("a panic ends the process");
        if by_id.len() >= *sweep_at {
            by_id.retain(|_, household| !household.can_be_forgotten(now));
            *sweep_at = 1024 + 2 * by_id.len();
        }
        let allowance = || (id != HouseholdId::OPERATORS).then(|| Allowance::new(&self.budget));
        by_id.entry(id).or_insert_with(|| Household::new(id, self.pools.clone(), allowance())).clone()
    }

    /// Whether another connection may be accepted.
    pub fn has_room_for_stranger(&self) -> bool {
        self.all_strangers.check_place(Kind::Connection).is_ok()
    }

    /// The room comes once that connection's task has run.
    pub fn evict_if_crowded(&self, now: Duration) {
        if !self.has_room_for_stranger() {
            let evicted = self.strangers().evict(now);
            evicted.and_then(|it| it.upgrade()).inspect(|connection| connection.evict());
        }
    }

    pub fn connect(self: &Arc<Self>, from: IpAddr, now: Duration) -> Arc<Connection> {
        Connection::new(self.clone(), from, now)
    }

    /// A connection's own lock is taken before this one.
    fn strangers(&self) -> MutexGuard<'_, Strangers<Weak<Connection>>> {
        self.strangers.lock().expect("a panic ends the process")
    }

    pub fn count_closure(&self, closure: Closure) {
        self.closures[closure as usize].fetch_add(1, Relaxed);
    }

    pub fn usage(&self) -> Usage {
        let Pools { bytes, connections, watches, .. } = &*self.pools;
        Usage {
            bytes: bytes.used.get(),
            max_bytes: bytes.capacity(),
            connections: connections.used.get(),
            max_connections: connections.capacity(),
            watches: watches.used.get(),
            closures: std::array::from_fn(|at| (Closure::NAMES[at], self.closures[at].load(Relaxed))),
        }
    }
}

#[test]
fn a_household_in_debt_is_remembered_among_a_crowd_that_is_forgotten() {
    let admission = Admission::new(Budget { household_work: 1000, ..Budget::EXAMPLE });
    let (account, now) =
        (|prefix: &str, now| admission.account(HouseholdId::of_prefix(prefix), now), Duration::ZERO);
    account("smiths", now).charge_work(1_000_000, now);
    (0..10_000).for_each(|number| drop(account(&number.to_string(), now)));
    assert!(admission.households.lock().unwrap().by_id.len() < 2000);
    assert!(account("smiths", now).try_work(1, now).is_err());
}
