//! Ids: a request that is sent again counts once.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::json;

use crate::harness::*;

#[test]
fn an_ordered_operation_sent_again_to_any_node_gives_its_first_outcome() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    list.add(WEST, "milk", 2);
    let requests = [
        ("claim", json!({"item": "milk", "shopper": "ann", "id": new_id()})),
        ("release", json!({"item": "milk", "shopper": "ann", "id": new_id()})),
        ("checkout", json!({"shopper": "ann", "round": 0, "id": new_id()})),
    ];
    let firsts = requests.clone().map(|(verb, body)| list.decide(WEST, verb, body));
    list.add(EAST, "milk", 7);
    for ((verb, body), first) in requests.iter().zip(&firsts) {
        assert_eq!(first["id"], body["id"]);
        for node in EVERY_REGION {
            assert_eq!(list.decide(node, verb, body.clone()).bytes_of("outcome"), first.bytes_of("outcome"));
            let recorded = list.get_patiently(node, &format!("/outcomes/{}", body["id"].as_str().unwrap()));
            assert_eq!(recorded.bytes_of("outcome"), first.bytes_of("outcome"));
        }
    }
    assert_eq!(list.settles_on(json!({"milk": 7}))["position"], 3);
}

#[test]
fn copies_of_a_claim_sent_to_every_node_at_once_take_one_position() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let token = list.add(WEST, "milk", 1).token();
    let claim = json!({"item": "milk", "shopper": "ann", "id": new_id(), "token": token});
    let replies = concurrently(EVERY_REGION, |node| list.decide(node, "claim", claim.clone()));
    assert_eq!(replies[0]["outcome"]["verdict"], "won");
    assert!(replies.iter().all(|reply| reply.bytes_of("outcome") == replies[0].bytes_of("outcome")));
    assert_eq!(list.claim(WEST, "eggs", "ann")["outcome"]["position"], 2);
}

#[test]
fn a_claim_caught_by_a_cut_takes_effect_once_when_it_is_sent_again_elsewhere() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    list.settles_on(json!({"milk": 1}));
    let claim = json!({"item": "milk", "shopper": "ann", "id": new_id()});
    cluster.cut(&["east"]);
    let caught = list.post(EAST, "claim", claim.clone());
    assert!(["unknown", "no_majority"].contains(&caught.code()), "{caught:?}");
    let won = list.decide(WEST, "claim", claim.clone());
    assert_eq!(won["outcome"]["verdict"], "won");
    cluster.heal();
    assert_eq!(list.decide(EAST, "claim", claim).bytes_of("outcome"), won.bytes_of("outcome"));
    assert_eq!(list.claim(EAST, "milk", "bob")["outcome"]["position"], 2);
}

#[test]
fn the_id_that_a_node_makes_finds_the_outcome_and_an_unused_one_finds_none() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    let claim = json!({"item": "milk", "shopper": "ann"});
    let reply =
        eventually("a claim is answered", || when(list.post(WEST, "claim", claim.clone()), Reply::is_ok));
    let recorded = list.get_patiently(EAST, &format!("/outcomes/{}", reply["id"].as_str().unwrap()));
    assert_eq!(recorded.bytes_of("outcome"), reply.bytes_of("outcome"));
    list.get_patiently(EAST, &format!("/outcomes/{}", new_id())).expect_error("not_found");
}

#[test]
fn an_id_cannot_serve_a_different_ordered_operation() {
    let cluster = Cluster::healthy();
    let (list, id) = (cluster.list(), new_id());
    list.decide(WEST, "claim", json!({"item": "milk", "shopper": "ann", "id": id}));
    for (verb, body) in [
        ("claim", json!({"item": "milk", "shopper": "bob", "id": id})),
        ("claim", json!({"item": "eggs", "shopper": "ann", "id": id})),
        ("release", json!({"item": "milk", "shopper": "ann", "id": id})),
        ("checkout", json!({"shopper": "ann", "round": 0, "id": id})),
    ] {
        list.post_patiently(EAST, verb, body).expect_error("id_reused");
    }
    assert_eq!(list.claim(WEST, "milk", "ann")["outcome"]["position"], 2);
}

#[test]
fn an_id_cannot_serve_a_different_edit() {
    let cluster = Cluster::healthy();
    let (list, id) = (cluster.list(), new_id());
    list.post(WEST, "add", json!({"item": "milk", "id": id})).expect_ok();
    list.post(WEST, "add", json!({"item": "eggs", "id": id})).expect_error("id_reused");
    list.post(WEST, "remove", json!({"item": "milk", "id": id})).expect_error("id_reused");
    list.settles_on(json!({"milk": 1}));
}

#[test]
fn an_id_too_old_to_judge_never_runs() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let made = SystemTime::now().duration_since(UNIX_EPOCH).unwrap() - Duration::from_secs(2 * 3600);
    let id = uuid::Builder::from_unix_timestamp_millis(made.as_millis() as u64, &[7; 10]).into_uuid();
    for node in [WEST, EAST] {
        let checkout = json!({"shopper": "ann", "round": 0, "id": id.to_string()});
        list.post_patiently(node, "checkout", checkout).expect_error("id_expired");
    }
    let next = list.claim(WEST, "milk", "ann");
    assert_eq!(next.outcome(), json!({"verdict": "absent", "position": 1, "round": 0}));
}

#[test]
fn an_id_from_far_ahead_serves_an_edit_but_no_ordered_operation() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    let ahead = |seconds: u64| {
        let made = SystemTime::now().duration_since(UNIX_EPOCH).unwrap() + Duration::from_secs(seconds);
        uuid::Builder::from_unix_timestamp_millis(made.as_millis() as u64, &[7; 10]).into_uuid().to_string()
    };
    list.post(WEST, "add", json!({"item": "milk", "id": ahead(48 * 3600)})).expect_ok();
    let claim = |seconds| json!({"item": "milk", "shopper": "ann", "id": ahead(seconds)});
    list.post_patiently(WEST, "claim", claim(120)).expect_error("invalid");
    assert_eq!(list.decide(WEST, "claim", claim(55))["outcome"]["verdict"], "won");
}

#[test]
fn a_restarted_replica_doubts_an_old_id_until_it_has_verified_the_list_and_says_how_to_go_on() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut(&["west"]);
    cluster.restart(WEST);
    let add_at = |millis: u64| {
        let id = uuid::Builder::from_unix_timestamp_millis(millis, &[7; 10]).into_uuid();
        json!({"item": "milk", "id": id.to_string()})
    };
    let old = add_at(SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64 - 80_000);
    let doubted = list.post(WEST, "add", old.clone());
    doubted.expect_error("behind");
    list.post(WEST, "add", add_at(doubted["error"]["unix_millis"].as_u64().unwrap())).expect_ok();
    cluster.heal();
    list.settles_on(json!({"milk": 1}));
    let judged = list.post_patiently(WEST, "add", old);
    assert!(judged.is_ok() || judged.code() == "id_expired", "{judged:?}");
    list.settles_on(json!({"milk": 1 + u8::from(judged.is_ok())}));
}

#[test]
fn a_time_of_sending_makes_no_difference() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 2);
    let (url, decrease) = (list.url(WEST, "/change"), r#"{"item": "milk", "by": -1}"#);
    reply(post_with(&url, &[("trellis-sent", "1000")], decrease)).expect_ok();
    list.settles_on(json!({"milk": 1}));
}

#[test]
fn a_writer_goes_beside_an_id_or_with_a_number_and_numbers_order_nothing() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let with_id = json!({"item": "milk", "writer": "phone", "id": new_id()});
    let numbered = |number: u64| json!({"item": "tea", "writer": "tablet", "number": number});
    list.post(WEST, "remove", numbered(2)).expect_ok();
    cluster.cut(&["east"]);
    for node in [WEST, WEST, EAST] {
        assert_eq!(list.post(node, "add", with_id.clone()).expect_ok()["id"], with_id["id"]);
        assert!(list.post(node, "add", numbered(1)).expect_ok()["id"].is_null());
    }
    list.post(WEST, "remove", numbered(1)).expect_error("id_reused");
    cluster.heal();
    list.settles_on(json!({"milk": 1, "tea": 1}));
}

#[test]
fn an_edit_sent_again_counts_once_at_any_node_that_has_the_first_copy() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let add = json!({"item": "milk", "quantity": 2, "id": new_id()});
    list.post(WEST, "add", add.clone()).expect_ok();
    assert_eq!(list.post(WEST, "add", add.clone()).expect_ok()["id"], add["id"]);
    list.settles_on(json!({"milk": 2}));
    list.post(EAST, "add", add.clone()).expect_ok();
    list.settles_on(json!({"milk": 2}));

    let remove = json!({"item": "milk", "id": new_id(), "token": list.get(WEST, "").token()});
    list.post(WEST, "remove", remove.clone()).expect_ok();
    list.add(WEST, "milk", 5);
    list.settles_on(json!({"milk": 5}));
    for node in [WEST, NORTH] {
        list.post(node, "remove", remove.clone()).expect_ok();
        list.post(node, "add", add.clone()).expect_ok();
    }
    list.settles_on(json!({"milk": 5}));
}

#[test]
fn two_copies_of_an_edit_that_meet_later_count_once() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let change = json!({"item": "milk", "by": 2, "id": new_id()});
    cluster.cut(&["east"]);
    list.post(WEST, "change", change.clone()).expect_ok();
    list.post(EAST, "change", change).expect_ok();
    cluster.heal();
    list.settles_on(json!({"milk": 2}));
    assert_eq!(list.checkout(WEST, 0)["outcome"]["receipt"]["items"], json!({"milk": 2}));
    list.settles_on(json!({}));
}
