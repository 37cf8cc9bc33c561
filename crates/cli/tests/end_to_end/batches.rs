//! Batches: many edits under one id, in order. All show, or none.

use serde_json::{Value, json};

use crate::harness::*;

fn add(item: &str) -> Value {
    json!({"op": "add", "item": item})
}

#[test]
fn a_batch_runs_in_order_and_counts_once_on_both_sides_of_a_cut() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "tea", 9);
    list.settles_on(json!({"tea": 9}));
    let edits = json!([
        {"op": "add", "item": "milk", "quantity": 5},
        {"op": "change", "item": "milk", "by": -7},
        {"op": "add", "item": "milk"},
        {"op": "put", "item": "tea", "field": "note", "text": "old"},
        {"op": "remove", "item": "tea"},
        {"op": "add", "item": "tea", "quantity": 2},
        {"op": "set", "item": "eggs", "quantity": 12},
        {"op": "set", "item": "eggs", "quantity": 6},
        {"op": "change", "item": "eggs", "by": -1},
        {"op": "put", "field": "title", "text": "b"},
        {"op": "put", "field": "title", "text": "a"},
        {"op": "put", "field": "shop", "text": "corner"},
        {"op": "unset", "field": "shop"},
    ]);
    let batch = json!({"edits": edits, "id": new_id(), "token": list.get(WEST, "").token()});
    cluster.cut(&["east"]);
    for node in [WEST, WEST, EAST] {
        assert_eq!(list.post(node, "batch", batch.clone()).expect_ok()["id"], batch["id"]);
    }
    list.post(WEST, "batch", json!({"edits": [add("milk"), add("jam")], "id": batch["id"]}))
        .expect_error("id_reused");
    cluster.heal();
    let end = list.settles_on(json!({"eggs": 5, "milk": 1, "tea": 2}));
    assert_eq!((&end["fields"], &end["item_fields"]), (&json!({"title": "a"}), &Value::Null));
}

#[test]
fn no_reader_sees_a_part_of_a_batch() {
    const BATCHES: u64 = 20;
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let batch = json!({"edits": Vec::from_iter((0..100).map(|n| add(&n.to_string())))});
    let events = list.watch(EAST, "");
    concurrently([WEST, NORTH], |node| {
        (0..BATCHES / 2).for_each(|_| drop(list.post(node, "batch", batch.clone()).expect_ok()))
    });
    let quantities = events.skip(1).map(|event| {
        let items = event["list"]["items"].as_object().unwrap();
        assert!(items.len() == 100 && items.values().all(|quantity| *quantity == items["0"]), "{event}");
        items["0"].clone()
    });
    assert!({ quantities }.any(|quantity| quantity == BATCHES));
}

#[test]
fn a_batch_with_one_bad_or_stale_edit_has_no_effect() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    for bad in [
        json!("add"),
        json!(["add", "tea", null, null, null, null]),
        json!({"item": "tea"}),
        json!({"op": "claim", "item": "tea"}),
        json!({"op": "batch", "edits": [add("tea")]}),
        json!({"op": "add"}),
        json!({"op": "add", "item": ""}),
        json!({"op": "add", "item": "tea", "quantity": 0}),
        json!({"op": "add", "item": "tea", "by": 1}),
        json!({"op": "add", "item": "tea", "id": new_id()}),
        json!({"op": "change", "item": "tea"}),
        json!({"op": "change", "item": "tea", "by": -1_000_000_001}),
        json!({"op": "set", "item": "tea"}),
        json!({"op": "remove", "item": "tea", "field": "note"}),
        json!({"op": "put", "field": "note"}),
        json!({"op": "put", "field": "note", "text": "x".repeat(4097)}),
        json!({"op": "unset", "item": "tea"}),
    ] {
        let refused = list.post(WEST, "batch", json!({"edits": [add("milk"), bad]}));
        refused.expect_error("invalid");
        assert!(refused.text.contains("edits[1]"), "{refused:?}");
    }
    for count in [0, 101] {
        list.post(WEST, "batch", json!({"edits": vec![add("milk"); count]})).expect_error("invalid");
    }
    list.add(WEST, "tea", 1);
    let stale = json!({"edits": [add("milk"), {"op": "remove", "item": "tea"}], "id": new_id()});
    list.post(WEST, "batch", stale).expect_error("stale_token");
    list.settles_on(json!({"tea": 1}));
}
