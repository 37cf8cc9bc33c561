//! Fields: texts on a list and on its items.

use serde_json::json;

use crate::harness::*;

#[track_caller]
fn put(list: &List, node: &str, item: Option<&str>, field: &str, text: &str) {
    list.post(node, "put", json!({"item": item, "field": field, "text": text})).expect_ok();
}

#[test]
fn put_and_unset_do_what_they_say_and_no_fields_are_left_out() {
    let cluster = Cluster::healthy();
    let (list, longest) = (cluster.list().session(), "\"\n<é".repeat(819) + "x");
    put(&list, WEST, None, "title", "Sunday");
    put(&list, EAST, None, "title", "Monday");
    put(&list, NORTH, Some("tea"), "note", "");
    put(&list, WEST, Some("milk"), "note", &longest);
    put(&list, WEST, Some("milk"), "aisle", "7");
    let shown = list.settles_on(json!({}));
    assert_eq!(shown["fields"], json!({"title": "Monday"}));
    assert_eq!(shown["item_fields"], json!({"milk": {"aisle": "7", "note": longest}, "tea": {"note": ""}}));

    list.post(SOUTH, "unset", json!({"item": "milk", "field": "note"})).expect_ok();
    list.post(SOUTH, "unset", json!({"field": "note"})).expect_ok();
    assert_eq!(list.read(WEST)["item_fields"], json!({"milk": {"aisle": "7"}, "tea": {"note": ""}}));
    for (item, field) in [(None, "title"), (Some("milk"), "aisle"), (Some("tea"), "note")] {
        list.post(EAST, "unset", json!({"item": item, "field": field})).expect_ok();
    }
    assert_eq!(list.settles_on(json!({})), json!({"items": {}, "claims": {}, "round": 0, "position": 0}));
}

#[test]
fn a_remove_and_a_checkout_take_an_items_fields_but_a_set_does_not_and_the_lists_own_stay() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    put(&list, WEST, None, "title", "Sunday");
    for item in ["milk", "tea"] {
        list.add(WEST, item, 1);
        put(&list, WEST, Some(item), "note", "big");
    }
    list.set(EAST, "milk", 3);
    list.remove(EAST, "tea");
    let (title, note) = (json!({"title": "Sunday"}), json!({"milk": {"note": "big"}}));
    let receipt = json!({"items": {"milk": 3}, "claims": {}, "fields": title, "item_fields": note});
    assert_eq!(list.checkout(NORTH, 0)["outcome"]["receipt"], receipt);
    let next = json!({"items": {}, "claims": {}, "fields": title, "round": 1, "position": 1});
    assert_eq!(list.settles_on(json!({})), next);
}

#[test]
fn concurrent_puts_end_alike_outlive_a_removal_that_did_not_see_them_and_survive_a_kill() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    put(&list, WEST, Some("milk"), "note", "old");
    put(&list, WEST, None, "shop", "old");
    list.settles_on(json!({}));
    cluster.cut(&["east"]);
    put(&list, WEST, None, "title", "west");
    list.remove(WEST, "milk");
    list.post(WEST, "unset", json!({"field": "shop"})).expect_ok();
    for (item, field) in [(None, "title"), (None, "shop"), (Some("milk"), "note")] {
        put(&list, EAST, item, field, "east");
    }
    cluster.restart(EAST);
    cluster.heal();
    let end = list.settles_on(json!({}));
    assert!(["west", "east"].contains(&end["fields"]["title"].as_str().unwrap()), "{end}");
    assert_eq!(end["fields"]["shop"], "east");
    assert_eq!(end["item_fields"], json!({"milk": {"note": "east"}}));
}

#[test]
fn a_watch_wakes_for_a_field() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let mut events = list.watch(EAST, "");
    events.next().unwrap();
    put(&list, WEST, None, "title", "one\n\ndata: two");
    assert_eq!(events.next().unwrap()["list"]["fields"], json!({"title": "one\n\ndata: two"}));
}

#[test]
fn a_list_that_is_full_of_text_refuses_more_and_still_takes_an_unset() {
    let cluster = Cluster::launch(Cluster::config());
    let (list, text) = (cluster.list(), "x".repeat(4096));
    let fill = |round: usize| {
        let puts = (0..99).map(|n| json!({"op": "put", "field": format!("{round}-{n}"), "text": text}));
        let edits = Vec::from_iter([json!({"op": "add", "item": "batches"})].into_iter().chain(puts));
        list.post_patiently(WEST, "batch", json!({"edits": edits}))
    };
    // 42 of them are over 16 MiB.
    let (taken, refused) =
        (0..42).map(fill).enumerate().find(|(_, reply)| !reply.is_ok()).expect("a refusal");
    refused.expect_error("too_large");
    assert!(taken >= 40, "it took only {taken}");
    list.post(WEST, "unset", json!({"field": "0-0"})).expect_ok();
    let claim = json!({"item": "batches", "shopper": "ann", "brief": true});
    assert_eq!(list.decide(WEST, "claim", claim)["outcome"]["quantity"], taken);
}
