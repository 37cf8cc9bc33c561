//! Edits and reads in a healthy cluster.

use serde_json::json;

use crate::harness::*;

#[test]
fn every_name_is_a_list_and_an_untouched_one_is_empty() {
    let cluster = Cluster::healthy();
    let reply = cluster.list().get(WEST, "").expect_ok();
    assert_eq!(reply["list"], json!({"items": {}, "claims": {}, "round": 0, "position": 0}));
    assert!(!reply.token().is_empty());
    assert_ne!(reply["unverified"], true);
}

#[test]
fn add_change_set_and_remove_do_what_they_say() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let added = list.post(WEST, "add", json!({"item": "milk"})).expect_ok();
    assert_eq!(uuid::Uuid::parse_str(added["id"].as_str().unwrap()).unwrap().get_version_num(), 7);
    assert_eq!(list.items(WEST), json!({"milk": 1}));
    list.add(WEST, "milk", 4);
    assert_eq!(list.items(WEST), json!({"milk": 5}));
    list.change(WEST, "milk", -2);
    list.change(WEST, "eggs", 6);
    assert_eq!(list.items(WEST), json!({"eggs": 6, "milk": 3}));
    list.set(WEST, "eggs", 2);
    list.set(WEST, "tea", 1);
    assert_eq!(list.items(WEST), json!({"eggs": 2, "milk": 3, "tea": 1}));
    list.remove(WEST, "milk");
    list.remove(WEST, "what was never there");
    let end = list.settles_on(json!({"eggs": 2, "tea": 1}));
    assert_eq!((&end["round"], &end["position"]), (&json!(0), &json!(0)));
}

#[test]
fn an_item_shows_only_while_its_quantity_is_above_zero() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 2);
    list.change(WEST, "milk", -2);
    list.change(WEST, "eggs", -3);
    assert_eq!(list.items(WEST), json!({}));
    list.add(WEST, "eggs", 1);
    list.settles_on(json!({"eggs": 1}));
}

#[test]
fn quantities_add_up_beyond_the_largest_amount() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    for node in EVERY_REGION {
        list.add(node, "rice", 1_000_000_000);
    }
    list.settles_on(json!({"rice": 5_000_000_000u64}));
}

#[test]
fn items_come_in_the_order_of_their_names() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    for (item, node) in ["pears", "éclair", "Zucchini", "apples", "apple"].into_iter().zip(EVERY_REGION) {
        list.add(node, item, 1);
    }
    let bytes = list.get_patiently(WEST, "").bytes_of("list");
    let places = ["Zucchini", "apple", "apples", "pears", "éclair"]
        .map(|item| bytes.find(&format!("\"{item}\"")).unwrap());
    assert!(places.is_sorted(), "{bytes}");
}

#[test]
fn names_may_hold_any_text_of_up_to_256_bytes() {
    let cluster = Cluster::healthy();
    let longest = "é".repeat(128);
    for name in ["a/b?c#d %20+", "\"quoted\"\\\n\t", "🥛 молоко", "watch", &longest] {
        let list = List::new(&cluster, name.to_owned()).session();
        list.add(WEST, name, 1);
        assert_eq!(list.claim(EAST, name, name)["outcome"]["holder"], name);
        assert_eq!(list.settles_on(json!({name: 1}))["claims"], json!({name: name}));
    }
}

#[test]
fn edits_from_every_region_at_once_all_count() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    concurrently(EVERY_REGION, |node| {
        for _ in 0..5 {
            list.add(node, "milk", 2);
            list.change(node, "eggs", 1);
        }
    });
    list.settles_on(json!({"eggs": 25, "milk": 50}));
}

#[test]
fn a_watch_starts_from_its_token_and_follows_edits_and_claims() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let token = list.add(WEST, "milk", 1).token();
    let mut events = list.watch(EAST, &format!("?token={token}"));
    assert_eq!(events.next().unwrap()["list"]["items"], json!({"milk": 1}));
    list.add(NORTH, "eggs", 6);
    events.find(|event| event["list"]["items"] == json!({"eggs": 6, "milk": 1})).unwrap();
    list.claim(WEST, "milk", "ann");
    let event = events.find(|event| event["list"]["claims"] == json!({"milk": "ann"})).unwrap();
    let elsewhere = list.get_patiently(SOUTH, &format!("?token={}", event["token"].as_str().unwrap()));
    assert_eq!(elsewhere["list"], event["list"]);
}

#[test]
fn every_node_answers_its_probes_and_serves_metrics() {
    let cluster = Cluster::healthy();
    for node in EVERY_REGION {
        get(&cluster.url(node, "/livez")).expect_ok();
        get(&cluster.url(node, "/readyz")).expect_ok();
        cluster.wait_until_takes_claims(node).unwrap();
        assert!(get(&cluster.url(node, "/metrics")).expect_ok().text.contains("# TYPE trellis_"));
    }
}
