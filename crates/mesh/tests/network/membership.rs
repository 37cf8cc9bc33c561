//! Who is a neighbour, what that costs, and what a broken one can do.

use rand::Rng;
use trellis_mesh::Health::{Down, Well};

use crate::world::{World, id};

#[test]
fn a_node_that_makes_contact_is_a_neighbour_until_it_loses_interest() {
    let mut world = World::new(1, 2, 2);
    world.nodes.iter_mut().for_each(|node| node.mesh.set_neighbours(&[]));
    world.run(1000);
    assert_eq!(world.heartbeats, 0);
    let now = world.now(0);
    world.nodes[0].mesh.watch(now, id(1));
    world.within(300, World::all_well);
    world.throughout(29_000, World::all_well);
    world.run(12_000);
    assert_eq!((world.health(0, 1), world.health(1, 0), world.health(0, 0)), (Down, Down, Well));
    let sent = world.heartbeats;
    world.run(1000);
    assert_eq!(world.heartbeats, sent);
}

#[test]
fn an_idle_node_with_thirty_neighbours_sends_little() {
    let mut world = World::new(1, 31, 5);
    world.settle();
    world.nodes.iter_mut().for_each(|node| node.mesh.set_idle(true));
    world.throughout(1000, World::all_well);
    (world.heartbeats, world.bytes) = (0, 0);
    world.throughout(2000, World::all_well);
    assert_eq!(world.heartbeats, 31 * 30 * 5);
    assert!(world.bytes / world.heartbeats <= 56, "{} bytes each", world.bytes / world.heartbeats);
}

#[test]
fn idle_and_busy_nodes_mix_and_relay_for_each_other() {
    for seed in 0..4 {
        let mut world = World::new(seed, 21, 5);
        world.settle();
        for phase in 0..4 {
            for node in &mut world.nodes {
                node.mesh.set_idle(world.random.random_bool(0.7));
            }
            world.throughout(1000, World::all_well);
            world.cut(phase, 4 + phase);
            world.throughout(2000, World::all_well);
        }
        world.nodes[20].running = false;
        world.within(750, |world| world.others_see(20, Down));
    }
}

#[test]
fn damaged_heartbeats_cause_no_panic() {
    let mut world = World::settled(1, None);
    world.cut(0, 4);
    world.cut(1, 4);
    world.run(1000);
    let mut samples = Vec::new();
    let mut now = world.now(1);
    now.uptime = world.nodes[1].mesh.next_wake();
    world.nodes[1].mesh.tick(now, &mut samples);
    let mut now = world.now(0);
    for _ in 0..200_000 {
        let mut bytes = samples[world.random.random_range(0..samples.len())].1.clone();
        let at = world.random.random_range(0..bytes.len());
        match world.random.random_range(0..3) {
            0 => bytes[at] = world.random.random(),
            1 => drop(bytes.splice(at..at, vec![0xff; world.random.random_range(1..10)])),
            _ => bytes.truncate(at),
        }
        now.uptime += std::time::Duration::from_millis(1);
        let mesh = &mut world.nodes[0].mesh;
        let _ = mesh.receive(now, id(world.random.random_range(0..6)), &bytes);
        mesh.tick(now, &mut Vec::new());
        mesh.clock(now);
    }
}
