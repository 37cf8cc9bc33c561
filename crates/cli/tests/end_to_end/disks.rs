//! Nodes that come back with an empty disk, or an old one.

use serde_json::json;

use crate::harness::*;

#[test]
fn a_node_with_an_empty_disk_becomes_a_full_replica_again_by_itself() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let ann = list.session();
    ann.add(EAST, "milk", 2);
    let claim = json!({"item": "milk", "shopper": "ann", "id": new_id()});
    let won = ann.decide(EAST, "claim", claim.clone());
    ann.add(EAST, "eggs", 6);
    list.settles_on(json!({"eggs": 6, "milk": 2}));

    cluster.kill(EAST).unwrap();
    cluster.wipe_disk(EAST).unwrap();
    cluster.restart(EAST);
    assert_eq!(ann.items(EAST), json!({"eggs": 6, "milk": 2}));
    ann.add(EAST, "eggs", 1);
    assert_eq!(ann.decide(EAST, "claim", claim).bytes_of("outcome"), won.bytes_of("outcome"));
    list.settles_on(json!({"eggs": 7, "milk": 2}));

    // Only a replica that votes again can make up a majority of three.
    eventually("the east is part of a majority", || {
        cluster.heal();
        cluster.cut_until_known(&["west", "central"]);
        when(list.post(EAST, "claim", json!({"item": "milk", "shopper": "bob"})), |lost| {
            lost["outcome"]["holder"] == "ann"
        })
    });
}

#[test]
fn an_empty_disk_that_is_cut_off_does_not_found_a_cluster_of_its_own() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    list.add(WEST, "milk", 1);
    list.claim(WEST, "milk", "ann");
    cluster.kill(EAST).unwrap();
    cluster.wipe_disk(EAST).unwrap();
    cluster.cut(&["east"]);
    cluster.start(EAST).unwrap();
    cluster.wait_until_live(EAST).unwrap();
    cluster.cut_until_known(&["east"]);
    let claim = json!({"item": "milk", "shopper": "bob"});
    assert_eq!(list.session().post(EAST, "claim", claim).status, 503);
    assert_eq!(list.get(EAST, "").status, 503);
    cluster.heal();
    assert_eq!(list.claim(EAST, "milk", "bob")["outcome"]["holder"], "ann");
}

#[test]
fn an_old_disk_brings_nothing_back_and_its_new_edits_still_count() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    list.add(EAST, "milk", 5);
    list.add(EAST, "tea", 1);
    list.settles_on(json!({"milk": 5, "tea": 1}));
    cluster.kill(EAST).unwrap();
    cluster.save_disk(EAST, "old").unwrap();
    cluster.restart(EAST);
    list.remove(EAST, "tea");
    assert_eq!(list.checkout(EAST, 0)["outcome"]["receipt"]["items"], json!({"milk": 5}));
    list.add(EAST, "eggs", 6);
    list.settles_on(json!({"eggs": 6}));

    cluster.kill(EAST).unwrap();
    cluster.restore_disk(EAST, "old").unwrap();
    cluster.cut(&["east"]);
    cluster.restart(EAST);
    list.session().add(EAST, "rice", 2);
    list.get(EAST, "").expect_error("behind");
    cluster.heal();
    assert_eq!(list.settles_on(json!({"eggs": 6, "rice": 2}))["round"], 1);
}

#[test]
fn an_old_disk_does_not_help_a_stale_minority_to_a_second_winner() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    list.settles_on(json!({"milk": 1}));
    cluster.kill(NORTH).unwrap();
    cluster.save_disk(NORTH, "old").unwrap();
    cluster.restart(NORTH);
    cluster.wait_until_takes_claims(NORTH).unwrap();
    cluster.heal();
    cluster.cut(&["south", "east"]);
    assert_eq!(list.claim(WEST, "milk", "ann")["outcome"]["verdict"], "won");

    // The north forgets the claim, and joins the two regions that never heard of it.
    cluster.kill(NORTH).unwrap();
    cluster.restore_disk(NORTH, "old").unwrap();
    cluster.cut(&["west", "central"]);
    cluster.restart(NORTH);
    cluster.cut_until_known(&["west", "central"]);
    for node in [NORTH, SOUTH, EAST] {
        list.post(node, "claim", json!({"item": "milk", "shopper": "bob"})).expect_error("no_majority");
    }
    cluster.heal();
    assert_eq!(list.claim(NORTH, "milk", "bob")["outcome"]["holder"], "ann");
}

#[test]
fn edits_that_only_an_old_disk_holds_still_reach_everyone() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut(&["east"]);
    list.add(EAST, "milk", 2);
    cluster.kill(EAST).unwrap();
    cluster.save_disk(EAST, "old").unwrap();
    cluster.restart(EAST);
    cluster.kill(EAST).unwrap();
    list.add(WEST, "eggs", 6);
    cluster.restore_disk(EAST, "old").unwrap();
    cluster.restart(EAST);
    cluster.heal();
    list.settles_on(json!({"eggs": 6, "milk": 2}));
}

#[test]
fn a_session_whose_only_disk_was_destroyed_is_told_to_drop_its_token() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let ann = list.session();
    ann.add(WEST, "tea", 1);
    let won = ann.claim(WEST, "tea", "ann");
    cluster.cut(&["east"]);
    let lost = ann.add(EAST, "milk", 2).token();
    cluster.kill(EAST).unwrap();
    cluster.wipe_disk(EAST).unwrap();
    cluster.network().heal();
    cluster.restart(EAST);
    cluster.heal();
    ann.get_patiently(WEST, "").expect_error("session_lost");
    ann.post_patiently(WEST, "claim", json!({"item": "milk", "shopper": "ann"})).expect_error("session_lost");
    for node in [WEST, EAST] {
        list.repeats_for_a_lost_session(node, "tea", &won, &lost);
        list.get_patiently(node, &format!("/outcomes/{}?token={lost}", new_id())).expect_error("not_found");
    }
    assert_eq!(list.claim(WEST, "milk", "ann")["outcome"]["verdict"], "absent");
}

#[test]
fn two_old_disks_at_once_do_not_help_a_stale_minority_to_a_second_winner() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    list.settles_on(json!({"milk": 1}));
    for node in [CENTRAL, NORTH] {
        cluster.kill(node).unwrap();
        cluster.save_disk(node, "old").unwrap();
        cluster.restart(node);
        cluster.wait_until_takes_claims(node).unwrap();
    }
    cluster.heal();
    cluster.cut(&["south", "east"]);
    assert_eq!(list.claim(WEST, "milk", "ann")["outcome"]["verdict"], "won");

    for node in [CENTRAL, NORTH] {
        cluster.kill(node).unwrap();
        cluster.restore_disk(node, "old").unwrap();
    }
    cluster.cut(&["west"]);
    [CENTRAL, NORTH].into_iter().for_each(|node| cluster.restart(node));
    cluster.cut_until_known(&["west"]);
    for node in [CENTRAL, NORTH, SOUTH, EAST] {
        list.post(node, "claim", json!({"item": "milk", "shopper": "bob"})).expect_error("no_majority");
    }
    cluster.heal();
    assert_eq!(list.claim(NORTH, "milk", "bob")["outcome"]["holder"], "ann");
}

#[test]
fn an_edit_with_two_copies_outlives_its_disk_and_one_behind_a_cut_is_taken_with_one() {
    let cluster = Cluster::with_nodes_per_region(2);
    let (list, east) = (cluster.list(), [EAST, "east-2"]);
    let add = |node, item, id: &str| list.post(node, "add", json!({"item": item, "id": id, "copies": 2}));
    cluster.cut_until_known(&["east"]);
    // One of the two nodes passes it on to the other, which is no second region.
    let ids = east.map(|_| new_id());
    for (node, id) in east.iter().zip(&ids) {
        assert_eq!(add(node, "milk", id).expect_ok()["copies"], 1);
    }

    cluster.heal();
    for (node, id) in east.iter().zip(&ids) {
        eventually("a repeat has two copies", || when(add(node, "milk", id), |it| it["copies"] == 2));
    }
    let id = new_id();
    let token =
        eventually("it has two copies", || when(add(EAST, "tea", &id), |it| it["copies"] == 2)).token();
    cluster.cut(&["east"]);
    east.iter().for_each(|node| cluster.kill(node).unwrap());
    assert_eq!(
        list.get_patiently(WEST, &format!("?token={token}"))["list"]["items"],
        json!({"milk": 2, "tea": 1})
    );
}
