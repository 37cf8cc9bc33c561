//! Claims of several items, and claims that expire.

use serde_json::json;

use crate::harness::*;

#[test]
fn a_claim_of_several_items_wins_all_or_names_the_first_in_its_way() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    for (item, quantity) in [("milk", 2), ("eggs", 6), ("tea", 1)] {
        list.add(WEST, item, quantity);
    }
    list.claim(EAST, "tea", "bob");
    let claim = |items: &[&str]| list.decide(NORTH, "claim", json!({"items": items, "shopper": "ann"}));
    let lost = claim(&["milk", "tea", "jam"]);
    assert_eq!(
        lost.outcome(),
        json!({"verdict": "lost", "position": 2, "round": 0, "item": "tea", "holder": "bob"})
    );
    let absent = claim(&["milk", "jam", "tea"]);
    assert_eq!(absent.outcome(), json!({"verdict": "absent", "position": 3, "round": 0, "item": "jam"}));
    assert_eq!(absent["list"]["claims"], json!({"tea": "bob"}));

    let won = claim(&["milk", "eggs"]);
    assert_eq!(won["outcome"]["quantities"], json!({"eggs": 6, "milk": 2}));
    assert_eq!(list.release(SOUTH, "milk", "ann")["list"]["claims"], json!({"eggs": "ann", "tea": "bob"}));

    let (id, node) = (won["id"].as_str().unwrap(), cluster.grpc(WEST));
    let again = format!("claim {} milk ann --and eggs --nodes {node}", list.name);
    assert_eq!(
        trellis(cluster.dir(), &format!("{again} --id {id} --json")).json()["outcome"],
        won["outcome"]
    );
    trellis(cluster.dir(), &format!("{again} --id {id}")).prints(0, "ann holds eggs (6), milk (2)");
    trellis(cluster.dir(), &again).prints(3, "ann already holds eggs");
}

#[test]
fn of_rivals_for_overlapping_items_one_wins_and_bad_claims_take_no_position() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let names: Vec<_> = (0..=100).map(|number| format!("{number:0256}")).collect();
    let edits: Vec<_> = names[..100].iter().map(|item| json!({"op": "add", "item": item})).collect();
    let token = list.post(WEST, "batch", json!({"edits": edits})).expect_ok().token();
    for items in [json!([]), json!(names), json!(["a", "a"]), json!(["a", ""]), json!("a"), json!([1])] {
        list.post(WEST, "claim", json!({"items": items, "shopper": "ann"})).expect_error("invalid");
    }
    list.post(WEST, "claim", json!({"item": "a", "items": ["b"], "shopper": "ann"})).expect_error("invalid");

    let outcomes = concurrently(EVERY_REGION.into_iter().enumerate(), |(at, node)| {
        list.decide(node, "claim", json!({"items": names[at..100], "shopper": node, "token": token}))
            .outcome()
    });
    let winners: Vec<_> = (0..5).filter(|at| outcomes[*at]["verdict"] == "won").collect();
    let [winner] = winners[..] else { panic!("{outcomes:?}") };
    let claims: serde_json::Value =
        names[winner..100].iter().map(|item| (item.as_str(), EVERY_REGION[winner])).collect();
    let shown = list.get_patiently(WEST, "?ordered=true");
    assert_eq!((&shown["list"]["claims"], &shown["list"]["position"]), (&claims, &json!(5)));
}

#[test]
fn a_claim_ends_after_its_time_and_never_ends_a_later_one() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    for item in ["milk", "eggs", "tea", "jam"] {
        list.add(WEST, item, 1);
    }
    list.decide(WEST, "claim", json!({"item": "jam", "shopper": "cy", "for_s": 3600}));
    list.decide(WEST, "claim", json!({"item": "tea", "shopper": "bob", "for_s": 2}));
    list.release(WEST, "tea", "bob");
    let position = list.claim(WEST, "tea", "bob")["outcome"]["position"].as_u64().unwrap();

    let sent = std::time::Instant::now();
    let line = format!("claim {} milk ann --and eggs --for 3 --nodes {}", list.name, cluster.grpc(WEST));
    trellis(cluster.dir(), &line).prints(0, "ann holds");
    let claims = json!({"jam": "cy", "tea": "bob"});
    let after = eventually("it ends", || when(list.read(EAST), |it| it["position"] == position + 2));
    assert!(
        after["claims"] == claims && sent.elapsed().as_millis() > 2900,
        "{after} after {:?}",
        sent.elapsed()
    );
    assert_eq!(list.claim(EAST, "milk", "bob")["outcome"]["verdict"], "won");
}
