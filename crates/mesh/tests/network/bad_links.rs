//! Links that work, but lose packets or have grown longer.

use std::time::Duration;

use trellis_mesh::Health::Ailing;
use trellis_mesh::Waits;

use crate::SEEDS;
use crate::world::{Flaw, World, id};

fn lossy(loss: f64) -> Flaw {
    Flaw { loss, ..Flaw::default() }
}

fn goes_by(world: &World, relays: &[usize]) -> bool {
    world.all_well() && [world.route(0, 4), world.route(4, 0)].iter().all(|it| it.as_deref() == Some(relays))
}

fn is_normal(world: &World) -> bool {
    goes_by(world, &[]) && !world.nodes[0].mesh.quality(id(4)).unwrap().is_bad()
}

#[test]
fn both_ends_go_round_a_lossy_link_and_return_within_ten_seconds_of_its_mending() {
    for (seed, loss) in SEEDS.flat_map(|seed| [(seed, 0.1), (seed, 0.3)]) {
        let mut world = World::settled(seed, None);
        world.flaws.insert((0, 4), lossy(loss));
        world.flaws.extend((seed % 2 == 0).then_some(((4, 0), lossy(loss))));
        world.within(4000, |world| goes_by(world, &[3]) || goes_by(world, &[1]) || goes_by(world, &[2]));
        world.throughout(30_000, |world| world.all_well() && world.route(4, 0) != Some(vec![]));
        let measured = world.nodes[4].mesh.quality(id(0)).unwrap().loss();
        assert!((loss / 2.0..loss * 2.0).contains(&measured), "{measured} for {loss}");
        world.flaws.clear();
        world.within(10_000, is_normal);
    }
}

#[test]
fn nothing_goes_round_slight_loss_or_loss_that_all_links_share() {
    for seed in SEEDS {
        let mut world = World::settled(seed, None);
        world.spoil(0, 4, lossy(0.01));
        world.throughout(20_000, |world| goes_by(world, &[]));
        assert!(world.nodes[0].mesh.quality(id(4)).unwrap().is_bad());
        (0..25).for_each(|link| world.spoil(link / 5, link % 5, lossy(0.05)));
        world.run(10_000);
        world.throughout(20_000, |world| goes_by(world, &[]));
    }
}

#[test]
fn a_link_that_grows_longer_is_left_only_for_a_shorter_way() {
    for seed in SEEDS {
        let mut world = World::settled(seed, None);
        world.spoil(0, 4, Flaw { delay: 20, ..Flaw::default() });
        world.throughout(5000, |world| goes_by(world, &[]));
        assert!(world.nodes[0].mesh.quality(id(4)).unwrap().is_bad());
        world.spoil(0, 4, Flaw { delay: 60, ..Flaw::default() });
        world.within(3500, |world| {
            [(0, 4), (4, 0)].iter().all(|&(a, b)| world.route(a, b).unwrap().len() == 1)
        });
        world.flaws.clear();
        world.within(1000, is_normal);
    }
}

#[test]
fn a_longer_round_trip_becomes_the_usual_one_unless_a_detour_beats_it() {
    for (delay, is_accepted) in [(20, true), (60, false)] {
        let mut world = World::settled(0, None);
        world.spoil(0, 4, Flaw { delay, ..Flaw::default() });
        world.run(1_810_000);
        assert_eq!((is_normal(&world), goes_by(&world, &[])), (is_accepted, is_accepted));
    }
}

#[test]
fn a_node_whose_links_all_lose_much_is_not_waited_for() {
    for seed in SEEDS {
        let mut world = World::settled(seed, None);
        (0..4).for_each(|other| world.spoil(other, 4, lossy(0.3)));
        world.run(5000);
        world.throughout(10_000, |world| (0..4).all(|other| world.health(other, 4) <= Ailing));
    }
}

#[test]
fn the_packets_that_one_outage_took_leave_no_mark() {
    let mut world = World::settled(0, None);
    world.nodes[0].mesh.count_packets(id(4), 5000, 5000);
    world.throughout(10_000, is_normal);
}

#[test]
fn both_ends_learn_that_a_link_is_full_and_neither_goes_round_it() {
    let mut world = World::settled(1, None);
    let waits = Waits { claims: Duration::from_millis(200), edits: Duration::from_secs(3) };
    let backlogs =
        |world: &World| [(0, 4), (4, 0), (4, 1)].map(|(a, b)| world.nodes[a].mesh.peers().backlog(id(b)));
    world.nodes[0].mesh.note_waits(id(4), waits);
    world.within(250, |world| backlogs(world) == [waits.claims, waits.claims, Duration::ZERO]);
    assert_eq!(world.nodes[4].mesh.peers().lag(id(0)), waits.edits);
    world.throughout(5000, |world| goes_by(world, &[]));
    let told = world.nodes[4].mesh.quality(id(0)).unwrap().to_string();
    assert_eq!(told, "is full, with waits of 3.0 s for edits and 200 ms for claims");
    world.nodes[0].mesh.note_waits(id(4), Waits::default());
    world.within(250, |world| is_normal(world) && backlogs(world) == [Duration::ZERO; 3]);
}

#[test]
fn a_slow_link_is_not_left_while_several_are_crowded() {
    let mut world = World::settled(1, None);
    let note = |world: &mut World, millis| {
        let waits = Waits { claims: Duration::ZERO, edits: Duration::from_millis(millis) };
        [1, 2].into_iter().for_each(|peer| world.nodes[0].mesh.note_waits(id(peer), waits));
    };
    note(&mut world, 200);
    world.spoil(0, 4, Flaw { delay: 60, ..Flaw::default() });
    world.throughout(8000, |world| world.route(0, 4) == Some(vec![]));
    note(&mut world, 0);
    world.within(10_000, |world| world.route(0, 4).unwrap().len() == 1);
}
