//! What is refused, and why.

use trellis_map::{Change, Member, Refusal, Standing};
use trellis_mesh::NodeId;

use crate::cluster::{Cluster, REGIONS, member};

#[test]
fn a_region_is_never_left_empty() {
    let mut cluster = Cluster::found(&REGIONS, 8);
    let (first, second) = (NodeId(0), cluster.join("west"));
    assert_eq!(cluster.apply(Change::Leave(first)), Ok(true));
    for change in
        [Change::Leave(second), Change::Lose(second), Change::Dismiss { node: second, destroyed: true }]
    {
        assert!(matches!(cluster.apply(change), Err(Refusal::LastInRegion { .. })));
    }
}

#[test]
fn a_removal_needs_three_of_the_other_four_replicas() {
    let map = Cluster::found(&REGIONS, 8).map;
    assert_eq!(map.check_removal(NodeId(0), &[1, 2, 3].map(NodeId).into()), Ok(()));
    let refusal = map.check_removal(NodeId(0), &[0, 1, 2].map(NodeId).into()).unwrap_err().to_string();
    assert!(refusal.contains("8 shards") && refusal.contains("n3, n4"), "{refusal}");
}

#[test]
fn a_joining_node_needs_a_known_region_and_a_name_and_address_of_its_own() {
    let mut cluster = Cluster::found(&REGIONS, 8);
    assert!(matches!(cluster.apply(Change::Join(member(9, "moon"))), Err(Refusal::NoSuchRegion { .. })));
    assert!(matches!(cluster.apply(Change::Join(member(0, "east"))), Err(Refusal::NameTaken { .. })));
    let squatter = "n9,west,h:1,h:2,h0:3".parse().unwrap();
    assert!(matches!(cluster.apply(Change::Join(squatter)), Err(Refusal::AddressTaken { .. })));
    assert_eq!(cluster.apply(Change::Join(member(0, "west"))), Ok(false));
    assert_eq!(
        Cluster::found(&["local"], 8).apply(Change::Join(member(1, "local"))),
        Err(Refusal::OneRegion)
    );
}

#[test]
fn a_lost_node_that_returns_in_time_keeps_its_shards() {
    let mut cluster = Cluster::found(&REGIONS.repeat(2), 64);
    cluster.apply(Change::Lose(NodeId(0))).unwrap();
    cluster.step(|_| false);
    cluster.apply(Change::Return(NodeId(0))).unwrap();
    cluster.come_to_rest();
    assert_eq!(cluster.moved, 0);
}

#[test]
fn the_name_of_a_destroyed_node_comes_back_under_a_new_number() {
    let mut cluster = Cluster::found(&REGIONS.repeat(2), 64);
    cluster.apply(Change::Dismiss { node: NodeId(0), destroyed: true }).unwrap();
    let replace = Change::Replace { node: NodeId(0), by: member(0, "west") };
    assert!(matches!(cluster.apply(replace), Err(Refusal::BeingReplaced(_))));
    cluster.come_to_rest();
    assert_eq!(cluster.map.standing(NodeId(0)), Standing::Removed);
    assert!(matches!(cluster.apply(Change::Readmit(NodeId(0))), Err(Refusal::Destroyed(_))));
    cluster.apply(Change::Join(member(0, "west"))).unwrap();
    assert_eq!(cluster.map.node_named("n0"), None, "only an operator takes a removed name back");
    cluster.apply(Change::Readmit(NodeId(10))).unwrap();
    assert_eq!((cluster.map.node_named("n0"), &*cluster.map.destroyed), (Some(NodeId(10)), &[NodeId(0)][..]));
}

#[test]
fn only_the_seats_of_a_lost_node_move_beyond_the_allowance() {
    let mut cluster = Cluster::found(&REGIONS.repeat(2), 64);
    cluster.apply(Change::Leave(NodeId(0))).unwrap();
    cluster.apply(Change::Lose(NodeId(1))).unwrap();
    let (mut next, mut allowance) = (cluster.map.draft(), 3);
    next.advance(&Default::default(), &mut allowance);
    let begun = |seat: usize| next.shards.iter().filter(|tenants| tenants[seat].successor.is_some()).count();
    assert_eq!((begun(0), begun(1), allowance), (3, 32, 0));
}

#[test]
fn a_destroyed_seat_is_filled_while_another_heir_waits_for_its_answer() {
    let mut cluster = Cluster::found(&REGIONS[..3].repeat(2), 1);
    let tenants = |cluster: &Cluster| [1, 2].map(|seat| cluster.map.shards[0][seat].node);
    let [central, north] = tenants(&cluster);
    cluster.apply(Change::Lose(north)).unwrap();
    while tenants(&cluster)[1] == north {
        assert!(cluster.step(|_| true));
    }
    let heir = tenants(&cluster)[1];
    for destroyed in [false, true] {
        cluster.apply(Change::Dismiss { node: central, destroyed }).unwrap();
        while cluster.step(|node| node != heir) {}
        assert_eq!(tenants(&cluster)[0] != central, destroyed);
    }
    cluster.come_to_rest();
}

#[test]
fn a_removed_name_stays_out_however_many_were_removed_since() {
    let mut cluster = Cluster::found(&REGIONS, 1);
    let first = cluster.join("west");
    for _ in 0..1100 {
        let node = cluster.join("west");
        for node in [first, node] {
            let _ = cluster.apply(Change::Dismiss { node, destroyed: false });
        }
        cluster.come_to_rest();
    }
    assert_eq!(cluster.map.member(first), None, "the map has let it go");
    cluster.apply(Change::Join(member(5, "west"))).unwrap();
    assert_eq!(cluster.map.node_named("n5"), None);
    cluster.apply(Change::Readmit(cluster.map.node_once_named("n5").unwrap())).unwrap();
    assert!(cluster.map.node_named("n5").is_some());
}

fn n0_at(host: &str) -> Member {
    format!("n0,west,{host}:1,{host}:2,{host}:3").parse().unwrap()
}

#[test]
fn an_empty_disk_at_an_address_that_its_name_has_left_needs_an_operator() {
    for change in [
        Change::Readdress { node: NodeId(0), at: n0_at("new") },
        Change::Replace { node: NodeId(0), by: n0_at("new") },
    ] {
        let mut cluster = Cluster::found(&REGIONS, 8);
        cluster.apply(change).unwrap();
        cluster.come_to_rest();
        let node = cluster.map.node_named("n0").unwrap();
        let back = Change::Replace { node, by: member(0, "west") };
        assert!(matches!(cluster.apply(back.clone()), Err(Refusal::LeftBehind { .. })));
        assert_eq!(cluster.apply(Change::ForgetAddresses(node)), Ok(true));
        assert_eq!(cluster.apply(back), Ok(true));
    }
}

#[test]
fn a_retired_folder_takes_its_name_back_once_and_only_if_the_name_was_not_removed() {
    for is_removed in [false, true] {
        let mut cluster = Cluster::found(&REGIONS.repeat(2), 8);
        cluster.apply(Change::Retire(Member { name: "n0.copy".into(), ..n0_at("new") })).unwrap();
        let (node, by) = (NodeId(0), NodeId(10));
        if is_removed {
            cluster.apply(Change::Leave(node)).unwrap();
        }
        assert_eq!(cluster.apply(Change::Supplant { node, by }), Ok(!is_removed));
        assert_eq!(cluster.apply(Change::Supplant { node, by }), Ok(false));
        cluster.come_to_rest();
        assert_eq!(cluster.map.members.get(&by), Some(&n0_at("new")).filter(|_| !is_removed));
        assert_eq!([node, by].map(|it| cluster.map.is_superseded(it)), [!is_removed, is_removed]);
    }
}

#[test]
fn a_third_seat_waits_for_both_of_two_heirs() {
    let mut cluster = Cluster::found(&REGIONS.repeat(2), 1);
    let tenants = |cluster: &Cluster| [0, 1, 2].map(|seat| cluster.map.shards[0][seat].node);
    let [west, central, north] = tenants(&cluster);
    let heirs = [west, central].map(|node| NodeId((node.0 + 5) % 10));
    cluster.apply(Change::Lose(west)).unwrap();
    cluster.apply(Change::Dismiss { node: central, destroyed: true }).unwrap();
    while tenants(&cluster)[..2] != heirs {
        let seated = tenants(&cluster);
        assert!(cluster.step(|node| !seated.contains(&node)));
    }
    cluster.apply(Change::Leave(north)).unwrap();
    for silent in [&heirs[..], &heirs[1..]] {
        while cluster.step(|node| !silent.contains(&node)) {}
        assert_eq!(tenants(&cluster)[2], north);
    }
    cluster.come_to_rest();
}

#[test]
fn a_node_that_never_hands_over_holds_up_neither_its_own_shards_nor_those_of_a_dead_node() {
    let mut cluster = Cluster::found(&REGIONS.repeat(3), 1024);
    let (hung, heir, dead) = (NodeId(0), NodeId(5), NodeId(10));
    cluster.apply(Change::Leave(hung)).unwrap();
    while cluster.step(|node| node != hung) {}
    assert_eq!(cluster.map.shares()[&hung].seats, 0);
    cluster.apply(Change::Lose(dead)).unwrap();
    while cluster.step(|node| node != hung) {}
    assert_eq!(cluster.map.shares()[&heir].seats, 1024);
}

#[test]
fn a_node_with_edits_set_aside_is_not_let_go() {
    for change in [Change::Leave(NodeId(0)), Change::Dismiss { node: NodeId(0), destroyed: false }] {
        let mut cluster = Cluster::found(&REGIONS.repeat(2), 8);
        cluster.apply(change).unwrap();
        while cluster.step(|node| node != NodeId(0)) {}
        let mut map = cluster.map;
        for has_set_aside in [true, true, false] {
            let mut progress = map.progress_of(NodeId(0), &[]);
            if has_set_aside {
                map.hold_back_departure(NodeId(0), &mut progress);
            }
            map.advance(&[(NodeId(0), progress)].into(), &mut 0);
            assert_eq!(map.departed().is_empty(), has_set_aside);
        }
    }
}
