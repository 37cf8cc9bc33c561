//! Who is `Down` or `Ailing`, how soon, and for how long.

use std::time::Duration;

use trellis_mesh::Condition;
use trellis_mesh::Health::{Ailing, Down, Well};

use crate::SEEDS;
use crate::world::{World, id};

#[test]
fn round_trips_are_measured() {
    let world = World::settled(1, None);
    let round_trip = world.nodes[0].mesh.peers().link(id(4)).round_trip;
    assert!((150..=160).contains(&round_trip.as_millis()), "{round_trip:?}");
}

#[test]
fn a_silent_death_is_noticed_one_timeout_after_the_last_heartbeat_whatever_relays_say() {
    for (seed, (round_trip, timeout)) in SEEDS.flat_map(|s| [(s, (None, 355)), (s, (Some(300), 405))]) {
        for observer in 0..4 {
            let mut world = World::settled(seed, round_trip);
            world.nodes[4].running = false;
            let last_heartbeat = world.delay(4, observer) + world.jitter;
            world.within(last_heartbeat + timeout, |world| world.health(observer, 4) == Down);
            world.throughout(1000, |world| world.health(observer, 4) == Down);
        }
    }
}

#[test]
fn a_closed_connection_is_noticed_at_once() {
    let mut world = World::settled(1, None);
    world.nodes[4].running = false;
    world.run(80);
    let now = world.now(0);
    world.nodes[0].mesh.connection_closed(now, id(4));
    assert!(world.nodes[0].mesh.tick(now, &mut Vec::new()));
    world.throughout(2000, |world| world.health(0, 4) == Down);
}

#[test]
fn jitter_and_loss_raise_no_suspicion() {
    for seed in SEEDS {
        let mut world = World::settled(seed, Some(300));
        (world.jitter, world.loss) = (100, 0.01);
        world.throughout(60_000, |world| (0..5).all(|a| (0..5).all(|b| world.health(a, b) != Down)));
    }
}

#[test]
fn a_node_that_was_paused_suspects_nobody_and_is_well_at_once() {
    for (seed, pause) in SEEDS.flat_map(|seed| [(seed, 300), (seed, 450), (seed, 20_000)]) {
        let mut world = World::settled(seed, None);
        world.nodes[0].paused = true;
        world.run(pause);
        world.nodes[0].paused = false;
        world.throughout(400, |world| (0..5).all(|other| world.health(0, other) == Well));
        world.throughout(3000, World::all_well);
    }
}

#[test]
fn one_restart_or_heal_leaves_no_mark() {
    for (seed, outage) in SEEDS.flat_map(|seed| [0, 250, 400, 1000, 30_000].map(|outage| (seed, outage))) {
        let mut world = World::settled(seed, None);
        world.nodes[4].running = false;
        world.run(outage);
        world.restart(4);
        world.run(350);
        world.throughout(7000, World::all_well);

        world.isolate(4);
        world.run(outage);
        world.heal();
        world.run(450);
        world.throughout(3000, World::all_well);
    }
}

#[test]
fn a_node_that_keeps_pausing_ails_until_it_has_stopped_for_a_while() {
    for (seed, (off, on)) in
        SEEDS.flat_map(|s| [(200, 200), (200, 700), (500, 500), (1000, 500)].map(|p| (s, p)))
    {
        let mut world = World::settled(seed, None);
        let start = world.millis;
        while world.millis < start + 12_000 {
            for (paused, millis) in [(true, off), (false, on)] {
                world.nodes[2].paused = paused;
                world.throughout(millis, |world| {
                    world.millis < start + 3000 || (0..5).all(|observer| world.health(observer, 2) != Well)
                });
            }
        }
        world.throughout(3000, |world| world.others_see(2, Ailing));
        world.within(3000, World::all_well);
    }
}

#[test]
fn a_node_whose_links_all_flap_ails() {
    for (seed, period) in SEEDS.flat_map(|seed| [(seed, 400), (seed, 800)]) {
        let mut world = World::settled(seed, None);
        let start = world.millis;
        let distrusted =
            |world: &World| world.millis < start + 3000 || (0..4).all(|n| world.health(n, 4) != Well);
        for _ in 0..10 {
            world.isolate(4);
            world.throughout(period, distrusted);
            world.heal();
            world.throughout(period, distrusted);
        }
        world.within(6000, World::all_well);
    }
}

fn sync_repeatedly(world: &mut World, millis: u64, times: usize) {
    for _ in 0..times {
        world.nodes[1].condition.finished_sync = Some(Duration::from_millis(millis));
        world.run(millis.max(100));
    }
}

#[test]
fn slow_syncs_make_a_node_ail_but_one_slow_sync_does_not() {
    let mut world = World::settled(1, None);
    for _ in 0..5 {
        sync_repeatedly(&mut world, 200, 1);
        assert!(world.all_well());
        sync_repeatedly(&mut world, 2, 5);
    }
    sync_repeatedly(&mut world, 200, 4);
    assert!(world.others_see(1, Ailing) && world.health(1, 1) == Ailing);
    sync_repeatedly(&mut world, 2, 20);
    assert!(world.others_see(1, Ailing));
    sync_repeatedly(&mut world, 2, 15);
    assert!(world.all_well());
}

#[test]
fn a_stall_a_full_disk_or_a_stop_is_announced_at_once() {
    let (fine, long) = (Condition::default(), Duration::from_millis(350));
    for condition in [
        Condition { sync_in_progress: long, ..fine },
        Condition { stuck: long, ..fine },
        Condition { disk_full: true, ..fine },
        Condition { stopping: true, ..fine },
    ] {
        let mut world = World::settled(1, None);
        world.nodes[0].condition = condition;
        world.within(180, |world| world.others_see(0, Ailing));
        world.throughout(10_000, |world| world.others_see(0, Ailing));
        world.nodes[0].condition = fine;
        world.throughout(900, |world| world.others_see(0, Ailing));
        world.within(400, World::all_well);
    }
}

#[test]
fn a_link_stays_up_for_a_while_if_frames_come_ahead_of_its_heartbeats() {
    let mut world = World::settled(1, None);
    world.nodes[4].running = false;
    let is_well = Vec::from_iter((0..60).map(|_| {
        let now = world.now(0);
        world.nodes[0].mesh.note_frame(now, id(4), Duration::ZERO);
        world.run(50);
        world.health(0, 4) == Well && !world.nodes[0].mesh.peers().is_silent(id(4))
    }));
    assert!(is_well[..36] == [true; 36] && world.health(0, 4) == Down, "{is_well:?}");
}
