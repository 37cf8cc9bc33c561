//! What a node's cost of leading says while a backlog is merged.

use trellis_mesh::is_shunned;

use crate::world::{World, id};

fn shunned(world: &World) -> Vec<usize> {
    (0..5).filter(|node| is_shunned(world.nodes[0].mesh.peers().cost_of_leading(id(*node)))).collect()
}

/// Node 2 has just come back from a cut, and all nodes catch up.
fn healed() -> World {
    let mut world = World::settled(1, None);
    world.run(10_000);
    world.isolate(2);
    world.run(10_000);
    world.heal();
    world.run(1500);
    world.nodes.iter_mut().for_each(|node| node.condition.catching_up = true);
    world.run(1000);
    world
}

#[test]
fn only_the_node_that_was_away_is_shunned_until_it_has_caught_up() {
    let mut world = healed();
    world.throughout(60_000, |world| shunned(world) == [2]);
    world.nodes[2].condition.catching_up = false;
    world.within(4000, |world| shunned(world).is_empty());
}

#[test]
fn an_overload_moves_no_shards_until_the_merge_has_ended() {
    let mut world = healed();
    world.nodes[1].condition.overloaded = true;
    world.throughout(60_000, |world| shunned(world) == [2]);
    world.nodes[2].condition.catching_up = false;
    world.within(15_000, |world| shunned(world) == [1]);
}

#[test]
fn no_majority_is_shunned_after_all_were_away() {
    let mut world = World::settled(1, None);
    (0..5).for_each(|node| world.restart(node));
    world.nodes.iter_mut().for_each(|node| node.condition.catching_up = true);
    world.run(3000);
    world.throughout(20_000, |world| shunned(world).len() <= 2);
}
