//! Tokens: what they cover, and which are turned away.

use serde_json::json;

use crate::harness::*;

#[track_caller]
fn assert_turned_away(list: &List, token: &str) {
    list.get(EAST, &format!("?token={token}")).expect_error("invalid");
    list.get(EAST, &format!("/watch?token={token}")).expect_error("invalid");
    list.post(EAST, "add", json!({"item": "eggs", "token": token})).expect_error("invalid");
    list.post(EAST, "claim", json!({"item": "milk", "shopper": "eve", "token": token}))
        .expect_error("invalid");
}

#[test]
fn a_session_reads_its_writes_at_any_node() {
    let cluster = Cluster::healthy();
    let ann = cluster.list().session();
    for (earlier, writer) in EVERY_REGION.into_iter().enumerate() {
        let token = ann.add(writer, "milk", 1).token();
        assert!(token.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte)), "{token}");
        let reader = EVERY_REGION[(earlier + 3) % 5];
        assert_eq!(ann.get(reader, "").expect_ok()["list"]["items"], json!({"milk": earlier + 1}));
    }
}

#[test]
fn an_answer_covers_the_token_that_was_sent() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let first = list.add(EAST, "milk", 1).token();
    let second = list.post(WEST, "add", json!({"item": "eggs", "token": first})).expect_ok().token();
    let shown = list.get(CENTRAL, &format!("?token={second}")).expect_ok();
    assert_eq!(shown["list"]["items"], json!({"eggs": 1, "milk": 1}));
}

#[test]
fn a_claim_sees_what_its_session_only_read() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let bob = list.session();
    list.add(EAST, "milk", 2);
    bob.read(EAST);
    let won = bob.decide(WEST, "claim", json!({"item": "milk", "shopper": "bob", "sync": "session"}));
    assert_eq!(won["outcome"]["quantity"], 2);
}

#[test]
fn after_an_ordered_result_every_replica_shows_it() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    let token = list.checkout(WEST, 0).token();
    for shown in concurrently(EVERY_REGION, |node| list.get(node, &format!("?token={token}")).expect_ok()) {
        assert_eq!(shown["list"], json!({"items": {}, "claims": {}, "round": 1, "position": 1}));
    }
}

#[test]
fn tokens_joined_by_commas_are_all_covered() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let token = concurrently(EVERY_REGION, |node| list.add(node, "milk", 1).token()).join(",");
    assert_eq!(list.get(EAST, &format!("?token={token}")).expect_ok()["list"]["items"], json!({"milk": 5}));
    list.post(WEST, "remove", json!({"item": "milk", "token": token})).expect_ok();
    list.settles_on(json!({}));
}

#[test]
fn a_token_that_is_damaged_or_about_another_list_is_invalid() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let token = list.add(WEST, "milk", 1).token();
    let of_another_list = cluster.list().add(WEST, "milk", 1).token();
    for bad in [
        "x",
        "not-a-token",
        &token[1..],
        &token[..token.len() - 2],
        &format!("{token}AAAA"),
        &of_another_list,
    ] {
        assert_turned_away(&list, bad);
        assert_turned_away(&list, &format!("{token},{bad}"));
    }
    for at in 0..token.len() {
        let mut damaged = token.clone();
        damaged.replace_range(at..=at, if token[at..].starts_with(char::is_uppercase) { "z" } else { "A" });
        list.get(EAST, &format!("?token={damaged}")).expect_error("invalid");
    }
    assert_eq!(list.settles_on(json!({"milk": 1}))["position"], 0);
}

#[test]
fn a_token_that_was_signed_with_another_secret_is_invalid() {
    let (name, forged) = {
        // Never one that is handed on to another test, so it cannot be the cluster below.
        let other = Cluster::with_nodes_per_region(1);
        let list = other.list();
        (list.name.clone(), list.add(WEST, "milk", 1).token())
    };
    let cluster = Cluster::healthy();
    assert_turned_away(&List::new(&cluster, name), &forged);
}
