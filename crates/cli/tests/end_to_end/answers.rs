//! What a node's answers carry so that a client can trust them and go on from them.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::json;

use crate::harness::*;

#[test]
fn every_answer_repeats_its_label_tells_the_time_and_is_not_to_be_cached() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let now = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis();
    let agent: ureq::Agent =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    for rest in ["", "/watch", "?token=made-up", &format!("/outcomes/{}", new_id()), "/no/such/path"] {
        let before = now();
        let response = agent.get(list.url(WEST, rest)).header("trellis-request", "mine").call().unwrap();
        let header = |name| response.headers()[name].to_str().unwrap();
        assert_eq!(header("trellis-request"), "mine", "{rest}");
        assert!((before - 1000..=now() + 1000).contains(&header("trellis-time").parse().unwrap()), "{rest}");
        assert_eq!(header("cache-control"), "no-store", "{rest}");
    }
}

#[test]
fn an_unknown_names_the_id_that_the_node_made_and_that_id_settles_it() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let claim = json!({"item": "milk", "shopper": "ann"});
    // A node that has already missed the others refuses, and then we need a new try.
    let (list, id) = eventually("a claim is left in doubt", || {
        let list = list.session();
        list.add(WEST, "milk", 1);
        list.get_patiently(WEST, "?ordered=true").expect_ok();
        let majority = [NORTH, SOUTH, EAST];
        majority.iter().for_each(|node| cluster.pause(node).unwrap());
        let reply = list.post(WEST, "claim", claim.clone());
        majority.iter().for_each(|node| cluster.resume(node).unwrap());
        when(reply, |reply| reply.code() == "unknown").map(|reply| (list, reply["error"]["id"].clone()))
    });
    assert!(id.is_string());
    let settled = list.decide(WEST, "claim", json!({"item": "milk", "shopper": "ann", "id": id}));
    assert_eq!((&settled["outcome"]["verdict"], &settled["outcome"]["position"]), (&json!("won"), &json!(1)));
}

#[test]
fn a_node_joins_tokens_whose_edits_it_cannot_reach() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut(&["east"]);
    let both = [list.add(WEST, "milk", 1).token(), list.add(EAST, "eggs", 6).token()].join(",");
    let joined = list.post(WEST, "join", json!({"token": both})).expect_ok().token();
    assert!(!joined.contains(','));
    for node in [WEST, EAST] {
        eventually("the cut is known", || {
            when(list.get(node, &format!("?token={joined}")), |reply| {
                assert!(!reply.is_ok(), "{reply:?}");
                reply.code() == "behind"
            })
        });
    }
    cluster.list().post(WEST, "join", json!({"token": both})).expect_error("invalid");
    cluster.heal();
    let shown = list.get_patiently(WEST, &format!("?token={joined}"));
    assert_eq!(shown["list"]["items"], json!({"eggs": 6, "milk": 1}));
}
