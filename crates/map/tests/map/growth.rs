//! Even shares, few moves and few neighbours, from five nodes to a thousand. `--nocapture` shows the figures.

use proptest::prelude::*;
use trellis_map::{Change, ClusterMap};
use trellis_mesh::NodeId;

use crate::cluster::{Cluster, REGIONS};

const SHARDS: usize = 1024;

/// Grows each region to 200 in steps of its own size, coming to rest after each.
fn grow(steps: [usize; 5]) -> (usize, f64) {
    let mut cluster = Cluster::found(&REGIONS, SHARDS as u32);
    let (mut sizes, mut least_moves, mut most_neighbours) = ([1; 5], 0.0, 0);
    for round in 1..200 {
        for ((region, step), size) in REGIONS.iter().zip(steps).zip(&mut sizes) {
            let joining = if round % step == 0 || round == 199 { round + 1 - *size } else { 0 };
            (0..joining).for_each(|_| _ = cluster.join(region));
            *size += joining;
            least_moves += (SHARDS * joining) as f64 / *size as f64;
        }
        cluster.come_to_rest();
        if round < 60 || round % 10 == 9 {
            most_neighbours = most_neighbours.max(cluster.most_neighbours());
        }
    }
    let (moves, bytes) = (cluster.moved as f64 / least_moves, cluster.map.encode().len());
    let last = cluster.most_neighbours();
    println!(
        "steps {steps:?}: {moves:.2}x the moves, {most_neighbours} neighbours at most, {last} in the end, {bytes} B"
    );
    (most_neighbours, moves)
}

#[test]
fn regions_that_grow_in_step_keep_few_neighbours() {
    let (neighbours, moves) = grow([1; 5]);
    assert!(neighbours <= 36 && moves < 1.1);
}

#[test]
fn regions_that_grow_each_in_its_own_way_keep_a_few_dozen() {
    let (neighbours, moves) = grow([1, 2, 3, 5, 7]);
    assert!(neighbours <= 48 && moves < 1.1);
}

#[test]
fn five_nodes_become_a_thousand_in_one_go() {
    let mut cluster = Cluster::found(&REGIONS, SHARDS as u32);
    REGIONS.repeat(199).into_iter().for_each(|region| _ = cluster.join(region));
    cluster.come_to_rest();
    println!("{} moves, {} neighbours at most", cluster.moved, cluster.most_neighbours());
    assert!(cluster.moved < 5 * SHARDS && cluster.most_neighbours() <= 16);
}

#[test]
fn doubling_moves_half_of_the_shards_and_halving_moves_them_back() {
    for size in [1, 2, 5, 20] {
        let mut cluster = Cluster::found(&REGIONS.repeat(size), SHARDS as u32);
        let joined: Vec<_> = REGIONS.repeat(size).into_iter().map(|region| cluster.join(region)).collect();
        cluster.come_to_rest();
        assert!(cluster.moved <= 5 * SHARDS / 2);
        joined.into_iter().for_each(|node| assert_eq!(cluster.apply(Change::Leave(node)), Ok(true)));
        cluster.come_to_rest();
        assert!(cluster.moved <= 5 * SHARDS && cluster.map.members.len() == 5 * size);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn any_changes_in_the_midst_of_moves_end_at_rest(
        regions in prop::sample::select(&[3usize, 5][..]),
        shards in 1..100u32,
        events in prop::collection::vec((0..12u8, any::<u16>()), 0..120),
    ) {
        let mut cluster = Cluster::found(&REGIONS[..regions], shards);
        let mut nodes: Vec<NodeId> = cluster.map.members.keys().copied().collect();
        for (kind, chance) in events {
            let node = nodes[usize::from(chance) % nodes.len()];
            let change = match kind {
                0..3 => { nodes.push(cluster.join(REGIONS[usize::from(chance) % regions])); continue }
                3 => Change::Leave(node),
                4 => Change::Dismiss { node, destroyed: chance % 2 == 0 },
                5 => Change::Lose(node),
                6 => Change::Return(node),
                7 => Change::Readmit(node),
                _ => { cluster.step(|node| chance >> (node.0 % 16) & 1 == 1); continue }
            };
            let before = cluster.map.draft();
            match cluster.apply(change.clone()) {
                Ok(true) => prop_assert_eq!(cluster.apply(change), Ok(false)),
                Ok(false) | Err(_) => prop_assert_eq!(&cluster.map, &before),
            }
        }
        prop_assert_eq!(ClusterMap::decode(&cluster.map.encode()), Ok(cluster.map.clone()));
        cluster.come_to_rest();
    }

    #[test]
    fn damaged_bytes_cause_no_panic(at: prop::sample::Index, byte: u8) {
        let mut bytes = Cluster::found(&REGIONS, 8).map.encode();
        *at.get_mut(&mut bytes) = byte;
        if let Ok(map) = ClusterMap::decode(&bytes) {
            map.draft().advance(&Default::default(), &mut 10);
        }
    }
}
