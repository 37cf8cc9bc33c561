//! Which addresses may begin another handshake.
//!
//! Anyone can make a node sign a TLS handshake. A limit on all of them together would let a flood shut members out,
//! so only those that fail are counted, against the address that they came from.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(1);
const MAX_OF_ONE_ADDRESS: u32 = 100;
/// Beyond this, an address gets a single try in each window.
const MAX_IN_ALL: u32 = 300;

#[derive(Default)]
pub(crate) struct Failures {
    window_ends: Option<Instant>,
    by_address: HashMap<IpAddr, u32>,
    in_all: u32,
    /// Never refused, since a proxy may give members and strangers the same address.
    of_members: HashSet<IpAddr>,
}

impl Failures {
    pub fn allow(&mut self, from: IpAddr, now: Instant) -> bool {
        if self.window_ends.is_none_or(|end| now >= end) {
            (self.window_ends, self.by_address, self.in_all) = (Some(now + WINDOW), HashMap::new(), 0);
        }
        let allowed = if self.in_all < MAX_IN_ALL { MAX_OF_ONE_ADDRESS } else { 1 };
        self.of_members.contains(&from) || self.by_address.get(&from).is_none_or(|failed| *failed < allowed)
    }

    pub fn note_failure(&mut self, from: IpAddr) {
        *self.by_address.entry(from).or_default() += 1;
        self.in_all += 1;
    }

    pub fn note_member(&mut self, from: IpAddr) {
        self.of_members.insert(from);
    }
}

#[test]
fn a_flood_is_cut_short_but_shuts_out_no_other_address_and_no_member() {
    let (mut failures, start) = (Failures::default(), Instant::now());
    failures.note_member([10, 0, 0, 9].into());
    let mut flood = |host: u8, now| {
        let from = IpAddr::from([10, 0, 0, host]);
        (0..1000).filter(|_| failures.allow(from, now).then(|| failures.note_failure(from)).is_some()).count()
    };
    assert_eq!([1, 2, 3, 4, 5, 9].map(|host| flood(host, start)), [100, 100, 100, 1, 1, 1000]);
    assert_eq!(flood(1, start + WINDOW), 100);
}
