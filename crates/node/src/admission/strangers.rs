//! The connections that have shown no credential: how fast they are read, and in which order they make room for new ones.
//!
//! Turning the newest away would let a crowd of idle strangers shut every client out. So the oldest goes, of the
//! address that has the most.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use super::Bucket;

/// A client needs this long for its handshake and its first request. Meanwhile newcomers wait in the kernel's backlog.
const GRACE: Duration = Duration::from_millis(500);

/// In units of [`cost`](super::cost) a second, with the burst. The most that one gets: a hundred probes a second, and the
/// console's files at once.
const MAX_OF_ONE: (u64, Duration) = (5000, Duration::from_millis(500));
/// What one gets however large the crowd is: a handshake and a few requests, and then four probes a second.
const MIN_OF_ONE: (u64, Duration) = (200, Duration::from_millis(2500));
/// What all together get beyond that.
const SHARED: (u64, Duration) = (50_000, Duration::from_millis(200));

pub struct Crowd(Arc<Bucket>);

impl Crowd {
    pub fn new() -> Self {
        Self(Arc::new(Bucket::new(SHARED.0, SHARED.1)))
    }

    pub fn join(&self) -> Pace {
        let [max, min] = [MAX_OF_ONE, MIN_OF_ONE].map(|(per_second, burst)| Bucket::new(per_second, burst));
        Pace { max, min, shared: self.0.clone() }
    }
}

/// One stranger's. With only a limit for all together, a crowd could keep a balancer's probes waiting.
pub struct Pace {
    max: Bucket,
    min: Bucket,
    shared: Arc<Bucket>,
}

impl Pace {
    pub fn charge(&self, units: u64, now: Duration) {
        self.max.charge(units, now);
        // What nobody has left is the stranger's own debt, which goes when it does.
        if !self.min.try_charge(units, now) && !self.shared.try_charge(units, now) {
            self.min.charge(units, now);
        }
    }

    /// For how long it must not be read.
    pub fn debt(&self, now: Duration) -> Duration {
        let own = self.min.debt(now);
        // Were all to wait just for the shared bucket, they would all wake each time that one may go on.
        let turn = if self.shared.debt(now).is_zero() { Duration::ZERO } else { own.min(SHARED.1) };
        self.max.debt(now).max(turn)
    }
}

#[derive(Clone, Copy)]
pub struct Ticket(IpAddr, u64);

/// Times are uptimes.
pub struct Strangers<T> {
    by_address: BTreeMap<IpAddr, BTreeMap<u64, (Duration, T)>>,
    by_count: BTreeSet<(usize, IpAddr)>,
    serial: u64,
}

impl<T> Strangers<T> {
    pub fn new() -> Self {
        Self { by_address: BTreeMap::new(), by_count: BTreeSet::new(), serial: 0 }
    }

    pub fn insert(&mut self, from: IpAddr, now: Duration, stranger: T) -> Ticket {
        // Whoever has one address of IPv6 has the 2^64 beside it.
        let from = match from.to_canonical() {
            IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 64 << 64).into()),
            address => address,
        };
        self.serial += 1;
        let its = self.by_address.entry(from).or_default();
        self.by_count.remove(&(its.len(), from));
        its.insert(self.serial, (now, stranger));
        self.by_count.insert((its.len(), from));
        Ticket(from, self.serial)
    }

    pub fn remove(&mut self, Ticket(from, serial): Ticket) -> Option<T> {
        let its = self.by_address.get_mut(&from)?;
        let (_, stranger) = its.remove(&serial)?;
        self.by_count.remove(&(its.len() + 1, from));
        if its.is_empty() {
            self.by_address.remove(&from);
        } else {
            self.by_count.insert((its.len(), from));
        }
        Some(stranger)
    }

    pub fn evict(&mut self, now: Duration) -> Option<T> {
        let &(_, from) = self.by_count.last()?;
        let (&serial, (since, _)) = self.by_address[&from].first_key_value()?;
        if now < *since + GRACE { None } else { self.remove(Ticket(from, serial)) }
    }
}

#[test]
fn the_oldest_of_the_largest_crowd_goes_first_but_none_in_its_first_moments() {
    let (mut strangers, start) = (Strangers::new(), Duration::ZERO);
    strangers.insert("10.0.0.9".parse().unwrap(), start, "probe");
    let tickets = [("::2:1", "first"), ("::2:2", "second"), ("::2:3", "third"), ("::2:4", "fourth")]
        .map(|(from, name)| strangers.insert(from.parse().unwrap(), start, name));
    assert_eq!(strangers.evict(GRACE / 2), None);
    assert_eq!(strangers.remove(tickets[0]), Some("first"));
    assert_eq!([strangers.evict(GRACE), strangers.evict(GRACE)], [Some("second"), Some("third")]);
    assert_eq!(strangers.remove(tickets[1]), None);
}

#[test]
fn a_crowd_is_slowed_in_sum_but_a_probe_never_waits() {
    let (crowd, mut spent) = (Crowd::new(), 0);
    let (loud, prober) = (Vec::from_iter((0..200).map(|_| crowd.join())), crowd.join());
    for millis in 0..10_000 {
        let now = Duration::from_millis(millis);
        for pace in loud.iter().filter(|pace| pace.debt(now).is_zero()) {
            pace.charge(100, now);
            spent += 100;
        }
        if millis % 500 == 0 {
            assert_eq!([&prober, &crowd.join()].map(|pace| pace.debt(now)), [Duration::ZERO; 2]);
            prober.charge(50, now);
        }
    }
    assert!(spent < 200 * MAX_OF_ONE.0 * 10 / 8, "{spent}");
}
