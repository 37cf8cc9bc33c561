//! Whom a node talks to.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_mesh::{Health, Link, NodeId, Peers};
use trellis_replica::ShardId;

use crate::cluster::{Cluster, REGIONS};

#[test]
fn a_founder_of_a_large_cluster_has_one_neighbour_in_each_other_region() {
    let map = Cluster::found(&REGIONS.repeat(200), 1024).map;
    assert_eq!(map.regions, REGIONS);
    assert!(map.members.keys().all(|&node| map.neighbours(node).len() == 4 && map.kin(node).len() <= 5));
}

#[test]
fn the_replicas_of_a_shard_try_the_same_spare_relays_and_no_spare_is_tried_by_many() {
    let map = Cluster::found(&REGIONS.repeat(200), 1024).map;
    let spares: Vec<_> = map.members.keys().map(|&node| (node, map.spare_relays(node))).collect();
    for (node, its_spares) in spares.iter().step_by(37) {
        assert_eq!(its_spares.len(), 10);
        assert!(map.neighbours(*node).into_iter().all(|other| map.spare_relays(other) == *its_spares));
        assert_eq!(spares.iter().filter(|(_, others)| others.contains(node)).count(), 10);
    }
}

#[test]
fn a_map_reaches_a_thousand_nodes_in_a_few_hops_though_one_in_seven_is_dead() {
    let map = Cluster::found(&REGIONS.repeat(200), 1024).map;
    let is_alive = |node: &NodeId| !node.0.is_multiple_of(7);
    let (mut reached, mut fresh) = (BTreeSet::from([NodeId(999)]), vec![NodeId(999)]);
    for _ in 0..12 {
        let told = fresh.iter().flat_map(|&node| map.neighbours(node).into_iter().chain(map.kin(node)));
        fresh = told.filter(|node| is_alive(node) && reached.insert(*node)).collect();
    }
    assert_eq!(reached.len(), map.members.keys().copied().filter(is_alive).count());
}

#[test]
fn requests_go_to_the_own_region_and_then_to_the_nearest_that_is_well() {
    let map = Cluster::found(&["west", "west", "east", "north"], 2).map;
    let mut peers = Peers::default();
    let mut choose = |changes: &[(u16, Health, u64)], tried: &[NodeId]| {
        for &(node, health, millis) in changes {
            peers.set(NodeId(node), Link { health, round_trip: Duration::from_millis(millis) });
        }
        map.nearest_replica(NodeId(0), ShardId(1), tried, |node| peers.link(node)).map(|node| node.0)
    };
    assert_eq!(choose(&[], &[]), None);
    assert_eq!(choose(&[(1, Health::Well, 90), (2, Health::Well, 150), (3, Health::Well, 80)], &[]), Some(1));
    assert_eq!(choose(&[], &[NodeId(1)]), Some(3));
    assert_eq!(choose(&[(1, Health::Down, 0), (3, Health::Ailing, 80)], &[]), Some(2));
}
