//! Nodes that are killed, stopped or frozen, and come back on the disk that they had.

use serde_json::json;

use crate::harness::*;

#[test]
fn a_node_killed_and_restarted_while_cut_off_shows_all_it_answered_and_takes_more() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let ann = list.session();
    list.add(WEST, "tea", 1);
    list.settles_on(json!({"tea": 1}));
    cluster.cut(&["east"]);
    let add = json!({"item": "milk", "quantity": 2, "id": new_id()});
    ann.post(EAST, "add", add.clone()).expect_ok();
    ann.remove(EAST, "tea");
    for life in 1..=3 {
        ann.add(EAST, "eggs", 1);
        cluster.restart(EAST);
        ann.post(EAST, "add", add.clone()).expect_ok();
        let shown = ann.get(EAST, "").expect_ok();
        assert_eq!(shown["list"]["items"], json!({"eggs": life, "milk": 2}));
        assert_eq!(shown["unverified"], true);
    }
    list.add(WEST, "milk", 1);

    cluster.heal();
    list.settles_on(json!({"eggs": 3, "milk": 3}));
    eventually("reads are verified", || when(list.get(EAST, ""), |shown| shown["unverified"] != true));
    assert_eq!(ann.claim(EAST, "milk", "ann")["outcome"]["quantity"], 3);
}

#[test]
fn edits_answered_just_before_a_kill_survive_it() {
    let cluster = Cluster::healthy();
    let lists: Vec<_> = (0..16).map(|_| cluster.list()).collect();
    cluster.cut(&["east"]);
    concurrently(&lists, |list| (0..10).for_each(|_| drop(list.add(EAST, "milk", 1))));
    cluster.restart(EAST);
    cluster.heal();
    concurrently(&lists, |list| list.settles_on(json!({"milk": 10})));
}

#[test]
fn a_node_that_was_down_catches_up_on_edits_and_outcomes() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    list.add(EAST, "milk", 2);
    list.settles_on(json!({"milk": 2}));
    cluster.stop(EAST).unwrap();
    let bought = list.checkout(WEST, 0);
    list.add(WEST, "eggs", 6);
    cluster.restart(EAST);
    assert_eq!(list.settles_on(json!({"eggs": 6}))["round"], 1);
    let recorded = list.get_patiently(EAST, &format!("/outcomes/{}", bought["id"].as_str().unwrap()));
    assert_eq!(recorded.bytes_of("outcome"), bought.bytes_of("outcome"));
}

#[test]
fn the_whole_cluster_comes_back_by_itself_after_all_are_killed_at_once() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let ann = list.session();
    ann.add(WEST, "milk", 2);
    let claim = json!({"item": "milk", "shopper": "ann", "id": new_id()});
    let won = ann.decide(WEST, "claim", claim.clone());
    for life in 1..=2 {
        concurrently(EVERY_REGION, |node| list.add(node, "eggs", 1));
        cluster.kill_all();
        cluster.start_all().unwrap();
        cluster.wait_until_ready().unwrap();
        assert_eq!(ann.decide(EAST, "claim", claim.clone()).bytes_of("outcome"), won.bytes_of("outcome"));
        let lost = list.claim(SOUTH, "milk", "bob");
        assert_eq!(
            lost.outcome(),
            json!({"verdict": "lost", "position": life + 1, "round": 0, "holder": "ann"})
        );
        assert!(lost["outcome"]["stamp"].as_str() > won["outcome"]["stamp"].as_str());
        list.settles_on(json!({"eggs": 5 * life, "milk": 2}));
    }
}

#[test]
fn ordering_goes_on_while_each_node_in_turn_is_killed() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    for (earlier, victim) in EVERY_REGION.into_iter().enumerate() {
        cluster.kill(victim).unwrap();
        let survivor = EVERY_REGION[(earlier + 2) % 5];
        assert_eq!(list.claim(survivor, "milk", "ann")["outcome"]["position"], earlier + 1);
        cluster.restart(victim);
        cluster.wait_until_takes_claims(victim).unwrap();
    }
    assert_eq!(list.settles_on(json!({}))["position"], 5);
}

#[test]
fn a_node_that_wakes_from_a_pause_makes_no_second_winner() {
    let cluster = Cluster::healthy();
    let lists: Vec<_> = (0..10).map(|_| cluster.list()).collect();
    concurrently(&lists, |list| {
        list.add(CENTRAL, "milk", 1);
        list.settles_on(json!({"milk": 1}));
    });
    cluster.pause(CENTRAL).unwrap();
    concurrently(&lists, |list| assert_eq!(list.claim(WEST, "milk", "ann")["outcome"]["verdict"], "won"));
    cluster.resume(CENTRAL).unwrap();
    concurrently(&lists, |list| assert_eq!(list.claim(CENTRAL, "milk", "bob")["outcome"]["holder"], "ann"));
}

#[test]
fn a_restart_among_only_three_regions_means_no_majority_until_a_fourth_returns() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut(&["south", "east"]);
    list.claim(WEST, "milk", "ann");
    cluster.restart(NORTH);
    cluster.cut_until_known(&["south", "east"]);
    for node in [WEST, NORTH] {
        list.post(node, "claim", json!({"item": "milk", "shopper": "ann"})).expect_error("no_majority");
    }
    cluster.cut(&["east"]);
    assert_eq!(list.claim(NORTH, "milk", "ann")["outcome"]["position"], 2);
}

#[test]
#[cfg(target_os = "linux")]
fn a_node_that_is_confined_to_a_core_has_it_in_every_life() {
    let cluster = Cluster::prepare(Cluster::config());
    let core = trellis_demo::cores::allowed().unwrap().pop().unwrap();
    cluster.confine(EAST, vec![core]).unwrap();
    for _ in 0..2 {
        cluster.start(EAST).unwrap();
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(EAST).unwrap().unwrap())).unwrap();
        assert!(status.contains(&format!("Cpus_allowed_list:\t{core}\n")), "{status}");
        cluster.kill(EAST).unwrap();
    }
}
