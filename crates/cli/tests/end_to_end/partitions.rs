//! What each side of a cut can and cannot do, and how edits find their way.

use serde_json::{Value, json};

use crate::harness::*;

fn claim(shopper: &str, sync: &str) -> Value {
    json!({"item": "milk", "shopper": shopper, "sync": sync})
}

#[test]
fn a_minority_takes_edits_and_refuses_to_order_and_refused_means_never() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    list.settles_on(json!({"milk": 1}));
    cluster.cut_until_known(&["south", "east"]);

    let id = new_id();
    for node in [SOUTH, EAST] {
        list.add(node, "eggs", 3);
        list.post(node, "claim", json!({"item": "milk", "shopper": "bob", "id": id}))
            .expect_error("no_majority");
        list.post(node, "claim", claim("bob", "session")).expect_error("no_majority");
        list.post(node, "release", json!({"item": "milk", "shopper": "bob"})).expect_error("no_majority");
        list.post(node, "checkout", json!({"shopper": "bob", "round": 0})).expect_error("no_majority");
        list.get(node, "?ordered=true").expect_error("no_majority");
        get(&cluster.url(node, "/readyz")).expect_ok();
        assert_eq!(get(&cluster.url(node, "/readyz/ordered")).status, 503);
    }
    list.reaches(SOUTH, &json!({"eggs": 6, "milk": 1}));
    let won = list.claim(WEST, "milk", "ann");
    assert_eq!(won["outcome"]["verdict"], "won");
    expect_unheard(&["south", "east"], won, || cluster.list().claim(WEST, "milk", "ann"));

    cluster.heal();
    assert_eq!(list.decide(EAST, "claim", claim("bob", "all"))["outcome"]["position"], 2);
    assert_eq!(list.settles_on(json!({"eggs": 6, "milk": 1}))["claims"], json!({"milk": "ann"}));
    list.get_patiently(EAST, &format!("/outcomes/{id}")).expect_error("not_found");
}

#[test]
fn each_sync_level_says_what_a_missing_region_means() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let ann = list.session();
    cluster.cut_until_known(&["east"]);
    list.add(EAST, "milk", 10);
    ann.add(WEST, "milk", 1);
    let won = ann.decide(WEST, "claim", claim("ann", "reachable"));
    assert_eq!(won["outcome"]["quantity"], 1);
    assert!(won["unheard"].as_array().unwrap().contains(&"east".into()), "{won:?}");
    ann.post(WEST, "claim", claim("ann", "all")).expect_error("not_all_heard");
    assert_eq!(ann.decide(WEST, "claim", claim("ann", "session"))["outcome"]["position"], 2);

    cluster.heal();
    let after = ann.decide(WEST, "claim", claim("ann", "all"));
    assert_eq!((&after["outcome"]["position"], &after["list"]["items"]), (&json!(3), &json!({"milk": 11})));
}

#[test]
fn a_session_whose_edits_are_out_of_reach_is_refused_while_others_carry_on() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let (ann, bob) = (list.session(), list.session());
    cluster.cut_until_known(&["east"]);
    ann.add(EAST, "milk", 2);
    bob.add(WEST, "eggs", 6);
    assert_eq!(bob.claim(WEST, "eggs", "bob")["outcome"]["verdict"], "won");
    for sync in ["reachable", "session"] {
        ann.post(WEST, "claim", claim("ann", sync)).expect_error("session_unreachable");
    }
    ann.get(WEST, "").expect_error("behind");
    ann.add(WEST, "tea", 1);
    ann.get(NORTH, "").expect_error("behind");

    cluster.heal();
    let won = ann.decide(WEST, "claim", claim("ann", "session"));
    assert_eq!(
        won.outcome(),
        json!({"verdict": "won", "position": 2, "round": 0, "holder": "ann", "quantity": 2})
    );
}

#[test]
fn a_replica_that_missed_a_result_never_shows_its_session_an_older_list() {
    let cluster = Cluster::healthy();
    let ann = cluster.list().session();
    ann.add(WEST, "milk", 1);
    ann.settles_on(json!({"milk": 1}));
    cluster.cut_until_known(&["east"]);
    ann.claim(WEST, "milk", "ann");
    ann.get(EAST, "").expect_error("behind");
    cluster.network().heal();
    assert_eq!(ann.read(EAST)["claims"], json!({"milk": "ann"}));
}

#[test]
fn whichever_two_regions_go_the_other_three_keep_ordering() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    for first in 0..5 {
        let region = |offset: usize| EVERY_REGION[(first + offset) % 5];
        cluster.cut(&[region(0), region(1)]);
        assert_eq!(list.claim(region(3), "milk", "ann")["outcome"]["position"], first + 1);
        cluster.heal();
    }
}

#[test]
fn the_rest_keep_ordering_when_a_region_is_not_heard_or_hears_nothing() {
    let cluster = Cluster::healthy();
    let lists: Vec<_> = (0..10).map(|_| cluster.list()).collect();
    cluster.network().partition_one_way(&["central"]).unwrap();
    concurrently(&lists, |list| {
        list.add(CENTRAL, "milk", 1);
        assert_eq!(list.claim(WEST, "milk", "ann")["outcome"]["verdict"], "absent");
    });
    cluster.heal();
    cluster.network().partition_one_way(&["west", "north", "south", "east"]).unwrap();
    concurrently(&lists, |list| assert_eq!(list.claim(EAST, "eggs", "ann")["outcome"]["position"], 2));
    cluster.heal();
    concurrently(&lists, |list| list.settles_on(json!({"milk": 1})));
}

#[test]
fn edits_flow_around_a_dead_link() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.network().cut(&["west"], &["east"]).unwrap();
    list.add(WEST, "milk", 1);
    list.add(EAST, "eggs", 6);
    list.settles_on(json!({"eggs": 6, "milk": 1}));
}

#[test]
fn three_regions_that_connect_only_through_one_of_them_all_get_their_claims_through() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut(&["south", "east"]);
    cluster.network().cut(&["west"], &["north"]).unwrap();
    for (earlier, node) in [WEST, CENTRAL, NORTH].into_iter().enumerate() {
        assert_eq!(list.claim(node, "milk", "ann")["outcome"]["position"], earlier + 1);
    }
}

#[test]
fn edits_are_handed_on_when_their_origin_is_gone() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut(&["south", "east"]);
    list.add(EAST, "milk", 2);
    list.reaches(SOUTH, &json!({"milk": 2}));
    cluster.kill(EAST).unwrap();
    cluster.heal();
    list.settles_on(json!({"milk": 2}));
    assert_eq!(list.claim(WEST, "milk", "ann")["outcome"]["quantity"], 2);
}
