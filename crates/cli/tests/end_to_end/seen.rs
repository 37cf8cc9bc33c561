//! What an edit has seen: its token, `after` and `only_seen`; and `answered`, by which a stranded session moves on.

use serde_json::{Value, json};

use crate::harness::*;

fn with(body: &Value, field: &str, value: impl Into<Value>) -> Value {
    let mut body = body.clone();
    body[field] = value.into();
    body
}

#[test]
fn an_edit_under_an_id_is_told_of_unseen_edits_that_matter_and_may_take_or_leave_them() {
    let cluster = Cluster::healthy();
    let put = |text: &str| json!({"item": "milk", "field": "note", "text": text});
    // The quantity and note after it is sent with the fresh token, and with `only_seen`.
    for (verb, body, refreshed, only_seen) in [
        ("set", json!({"item": "milk", "quantity": 2}), json!([2, "bob"]), json!([5, "bob"])),
        ("remove", json!({"item": "milk"}), json!([null, null]), json!([5, "bob"])),
        ("change", json!({"item": "milk", "by": -1}), json!([4, "bob"]), json!([5, "bob"])),
        ("unset", json!({"item": "milk", "field": "note"}), json!([5, null]), json!([5, "bob"])),
    ] {
        for (says_only_seen, due) in [(false, refreshed), (true, only_seen)] {
            let list = cluster.list();
            let shown = |list: Value| json!([list["items"]["milk"], list["item_fields"]["milk"]["note"]]);
            list.add(WEST, "milk", 1);
            let edit = with(&with(&body, "id", new_id()), "token", list.get(WEST, "").token());
            list.set(WEST, "milk", 5);
            list.post(WEST, "put", put("bob")).expect_ok();

            let stale = list.post(WEST, verb, edit.clone());
            stale.expect_error("stale_token");
            assert_eq!(shown(list.read(WEST)), json!([5, "bob"]));
            let again = match says_only_seen {
                true => with(&edit, "only_seen", true),
                false => with(&edit, "token", stale["error"]["token"].clone()),
            };
            list.post(WEST, verb, again).expect_ok();
            assert_eq!(shown(list.read(WEST)), due, "{verb}, only_seen: {says_only_seen}");
        }
    }
}

#[test]
fn a_put_under_an_id_shows_or_is_told_that_its_token_is_stale() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.post(WEST, "put", json!({"field": "title", "text": "bob"})).expect_ok();
    let put = list.post(WEST, "put", json!({"field": "title", "text": "ann", "id": new_id()}));
    assert!(put.is_ok() || put.code() == "stale_token", "{put:?}");
    assert_eq!(list.settles_on(json!({}))["fields"]["title"], if put.is_ok() { "ann" } else { "bob" });
}

#[test]
fn unseen_edits_that_do_not_change_the_result_make_no_token_stale() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 5);
    list.add(WEST, "tea", 1);
    let token = list.get(WEST, "").token();
    list.add(WEST, "milk", 2);
    list.post(WEST, "change", json!({"item": "milk", "by": -1, "id": new_id(), "token": token})).expect_ok();
    list.post(WEST, "remove", json!({"item": "tea", "id": new_id(), "token": token})).expect_ok();
    list.post(WEST, "set", json!({"item": "eggs", "quantity": 2, "id": new_id()})).expect_ok();
    list.settles_on(json!({"eggs": 2, "milk": 6}));
}

#[test]
fn an_edit_without_an_id_sees_what_its_replica_has_unless_it_says_only_seen() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let token = list.add(WEST, "milk", 5).token();
    list.add(WEST, "milk", 2);
    list.post(WEST, "remove", json!({"item": "milk", "token": token, "only_seen": true})).expect_ok();
    assert_eq!(list.items(WEST), json!({"milk": 2}));
    list.post(WEST, "remove", json!({"item": "milk", "token": token})).expect_ok();
    list.settles_on(json!({}));
}

#[test]
fn a_node_that_lacks_an_edit_in_after_asks_for_it_first() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let first = json!({"item": "milk", "quantity": 5, "id": new_id()});
    let second = json!({"item": "milk", "quantity": 3, "id": new_id(), "after": [first["id"]]});
    cluster.cut(&["east"]);
    list.post(EAST, "set", first.clone()).expect_ok();
    list.post(WEST, "set", second.clone()).expect_error("behind");
    assert_eq!(list.items(WEST), json!({}));
    list.post(WEST, "set", with(&first, "only_seen", true)).expect_ok();
    list.post(WEST, "set", second).expect_ok();
    cluster.heal();
    list.settles_on(json!({"milk": 3}));
}

#[test]
fn a_stranded_session_sends_its_edits_again_and_claims_at_the_majority() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut_until_known(&["east"]);
    let add = json!({"item": "milk", "quantity": 5, "id": new_id(), "only_seen": true});
    let added = list.post(EAST, "add", add.clone()).token();
    let change = json!({"item": "milk", "by": -1, "id": new_id(), "only_seen": true, "token": added, "after": [add["id"]]});
    let changed = list.post(EAST, "change", change.clone()).token();
    let claim = |token: &str| json!({"item": "milk", "shopper": "ann", "token": token});
    eventually("the session is stranded", || {
        when(list.post(WEST, "claim", claim(&changed)), |reply| reply.code() == "session_unreachable")
    });

    let of_no_edit = list.get(WEST, "").token();
    list.post(WEST, "add", with(&add, "answered", of_no_edit)).expect_error("invalid");
    let added_again = list.post(WEST, "add", with(&add, "answered", added)).token();
    let changed_again = list.post(WEST, "change", with(&change, "answered", &*changed)).token();
    let token = [added_again, changed_again].join(",");
    assert_eq!(list.decide(WEST, "claim", claim(&token))["outcome"]["quantity"], 4);
    cluster.heal();
    list.settles_on(json!({"milk": 4}));
}

#[test]
fn a_session_that_has_read_anothers_unreachable_edit_stays_stranded() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut_until_known(&["east"]);
    list.add(EAST, "tea", 1);
    let add = json!({"item": "milk", "id": new_id(), "token": list.get(EAST, "").token()});
    let added = list.post(EAST, "add", add.clone()).token();
    let token = list.post(WEST, "add", with(&add, "answered", added)).token();
    list.claim(WEST, "eggs", "bob");
    list.post(WEST, "claim", json!({"item": "tea", "shopper": "ann", "token": token}))
        .expect_error("session_unreachable");
}
