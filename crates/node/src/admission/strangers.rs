//! The connections that have shown no credential, in the order in which they must make room for new ones.
//!
//! Turning the newest away would let a crowd of idle strangers shut every client out. So the oldest goes, of the
//! address that has the most.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

/// A client needs this long for its handshake and its first request. Meanwhile newcomers wait in the kernel's backlog.
const GRACE: Duration = Duration::from_millis(500);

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
