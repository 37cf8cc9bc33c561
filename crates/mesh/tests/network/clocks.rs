//! Wrong clocks on a minority of regions move nothing.

use crate::SEEDS;
use crate::world::{EPOCH_MICROS, World, id};

const HOUR: i64 = 3_600_000_000;

fn tells_the_time(world: &World, node: usize) -> bool {
    let (clock, truth) = (world.clock(node), EPOCH_MICROS + world.millis * 1000);
    clock.wall_micros.abs_diff(truth) < 10_000 && (truth - 100_000..=truth).contains(&clock.passed_micros)
}

fn all_tell_the_time(world: &World) -> bool {
    (0..world.nodes.len()).all(|node| tells_the_time(world, node))
}

#[test]
fn a_minority_may_jump_about() {
    for (seed, (nodes, regions)) in
        SEEDS.flat_map(|seed| [(3, 3), (5, 5), (10, 5)].map(|shape| (seed, shape)))
    {
        let mut world = World::new(seed, nodes, regions);
        world.settle();
        for skew in [3 * HOUR, -5 * HOUR, 300_000, 0] {
            for node in (0..nodes).filter(|node| node % regions < regions / 2) {
                world.nodes[node].skew_micros = skew;
            }
            world.throughout(1000, all_tell_the_time);
        }
    }
}

#[test]
fn a_clock_that_is_nearly_right_is_left_alone() {
    let mut world = World::settled(1, None);
    world.nodes[0].skew_micros = 200_000;
    world.throughout(1000, |world| world.clock(0).wall_micros == world.now(0).system_micros);
}

#[test]
fn one_node_alone_believes_itself() {
    let mut world = World::new(1, 1, 1);
    assert!(all_tell_the_time(&world));
    world.nodes[0].skew_micros = -HOUR;
    world.run(110);
    assert_eq!(world.clock(0).wall_micros, world.now(0).system_micros);
    assert_eq!(world.clock(0).passed_micros, world.now(0).system_micros);
}

#[test]
fn absent_regions_keep_their_vote_and_heartbeats_that_were_held_back_have_none() {
    for seed in 0..4 {
        let mut world = World::settled(seed, None);
        world.isolate(0);
        world.run(1000);
        world.nodes[0].skew_micros = 9 * HOUR;
        world.throughout(60_000, all_tell_the_time);
        world.heal();
        world.throughout(2000, all_tell_the_time);
    }
}

#[test]
fn nor_have_those_held_back_by_a_one_way_cut() {
    let mut world = World::settled(1, None);
    (1..5).for_each(|other| world.cut_one_way(other, 0));
    world.run(60_000);
    world.heal();
    let round_trip = |world: &World| world.nodes[0].mesh.peers().link(id(4)).round_trip.as_millis();
    world.throughout(2000, |world| all_tell_the_time(world) && round_trip(world) < 400);
}

#[test]
fn nothing_has_passed_until_a_majority_is_known() {
    let mut world = World::new(1, 5, 5);
    (2..5).for_each(|node| world.isolate(node));
    world.throughout(2000, |world| world.clock(0).passed_micros == 0);
}

#[test]
fn two_fast_clocks_among_three_known_do_not_win() {
    let mut world = World::new(1, 5, 5);
    (3..5).for_each(|node| world.isolate(node));
    (1..3).for_each(|node| world.nodes[node].skew_micros = HOUR);
    world.run(1000);
    world.throughout(2000, |world| tells_the_time(world, 0));
}

#[test]
fn what_has_passed_stays_passed_despite_jitter() {
    let mut world = World::settled(1, None);
    world.jitter = 60;
    for _ in 0..10_000 {
        let before = world.clock(0).passed_micros;
        world.run(1);
        assert!(world.clock(0).passed_micros >= before);
    }
}

#[test]
fn a_leap_of_the_uptime_is_never_taken_for_a_round_trip() {
    for millis in (10..300).step_by(10) {
        let mut world = World::settled(1, None);
        world.restart(0);
        world.run(millis);
        world.nodes[0].leapt_millis = 3 * 3_600_000;
        let round_trip = |world: &World, peer| world.nodes[0].mesh.peers().link(id(peer)).round_trip;
        world.throughout(1000, |world| (1..5).all(|peer| round_trip(world, peer).as_secs() == 0));
        world.within(5000, World::all_well);
    }
}

/// The peers' echoes claim to have been held for hours. A round trip of nothing would make every later reading look delayed.
#[test]
fn a_node_hears_the_time_soon_after_its_leap_though_its_peers_have_just_leapt() {
    for seed in SEEDS {
        let mut world = World::settled(seed, Some(200));
        (1..5).for_each(|peer| world.nodes[peer].leapt_millis = 3 * 3_600_000);
        world.run(400);
        world.nodes[0].leapt_millis = 120_000;
        world.run(1000);
        assert_ne!(world.clock(0).passed_micros, 0);
    }
}
