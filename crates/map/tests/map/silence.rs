//! Who is given up, and when.

use std::time::Duration;

use trellis_map::Silences;
use trellis_mesh::NodeId;

use crate::cluster::{Cluster, REGIONS};

const REPLACE_AFTER: u64 = 600;
/// Both in west.
const FIRST: NodeId = NodeId(0);
const SECOND: NodeId = NodeId(5);

/// The second at which `SECOND` is given up, if it is silent from 0 and `FIRST` answers when `is_up` says.
fn given_up_at(is_probed: impl Fn(u64) -> bool, is_up: impl Fn(u64) -> bool) -> Option<u64> {
    let map = Cluster::found(&REGIONS.repeat(2), 8).map;
    let mut silences = Silences::new(Duration::from_secs(REPLACE_AFTER));
    (REPLACE_AFTER / 10..5000).filter(|second| is_probed(*second)).find(|&second| {
        let (reported, answering) = if is_up(second) {
            ([SECOND].into(), [FIRST].into())
        } else {
            ([FIRST, SECOND].into(), [].into())
        };
        let overdue = silences.probed(&map, Duration::from_secs(second), &reported, &answering);
        assert!(!overdue.contains(&FIRST));
        !overdue.is_empty()
    })
}

#[test]
fn silence_counts_only_while_the_nodes_region_answers() {
    assert_eq!(given_up_at(|_| true, |_| true), Some(REPLACE_AFTER));
    assert_eq!(given_up_at(|_| true, |_| false), None);
    for outage in [590, 2000] {
        assert_eq!(given_up_at(|_| true, |second| second > outage), Some(outage + REPLACE_AFTER));
    }
}

#[test]
fn silence_does_not_count_while_nobody_listens() {
    assert_eq!(given_up_at(|second| !(100..1000).contains(&second), |_| true), Some(1540));
}
