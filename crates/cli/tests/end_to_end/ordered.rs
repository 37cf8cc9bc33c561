//! Claims, releases and checkouts in a healthy cluster: verdicts, what they see, and stamps.

use std::collections::BTreeSet;

use serde_json::json;

use crate::harness::*;

#[test]
fn a_claim_is_won_lost_or_absent() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    list.add(WEST, "milk", 2);
    let won = list.claim(WEST, "milk", "ann");
    assert_eq!(
        won.outcome(),
        json!({"verdict": "won", "position": 1, "round": 0, "holder": "ann", "quantity": 2})
    );
    assert_eq!(
        won["list"],
        json!({"items": {"milk": 2}, "claims": {"milk": "ann"}, "round": 0, "position": 1})
    );
    for (position, shopper) in [(2, "bob"), (3, "ann")] {
        let lost = list.claim(EAST, "milk", shopper).outcome();
        assert_eq!(lost, json!({"verdict": "lost", "position": position, "round": 0, "holder": "ann"}));
    }
    assert_eq!(
        list.claim(NORTH, "eggs", "bob").outcome(),
        json!({"verdict": "absent", "position": 4, "round": 0})
    );
    assert_eq!(list.settles_on(json!({"milk": 2}))["position"], 4);
}

#[test]
fn only_the_holder_can_release_and_then_the_item_is_free() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    list.add(WEST, "milk", 1);
    assert_eq!(list.release(WEST, "milk", "ann")["outcome"]["verdict"], "not_held");
    list.claim(WEST, "milk", "ann");
    assert_eq!(list.release(EAST, "milk", "bob")["outcome"]["verdict"], "not_held");
    let released = list.release(SOUTH, "milk", "ann");
    assert_eq!(released.outcome(), json!({"verdict": "released", "position": 4, "round": 0}));
    assert_eq!(released["list"]["claims"], json!({}));
    assert_eq!(list.claim(EAST, "milk", "bob")["outcome"]["verdict"], "won");
}

#[test]
fn a_checkout_empties_the_list_and_opens_the_next_round() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    list.add(WEST, "milk", 2);
    list.add(EAST, "eggs", 6);
    list.claim(WEST, "milk", "ann");
    assert_eq!(list.checkout(NORTH, 1)["outcome"]["verdict"], "lost");
    let won = list.checkout(NORTH, 0);
    let receipt = json!({"items": {"eggs": 6, "milk": 2}, "claims": {"milk": "ann"}});
    assert_eq!(won.outcome(), json!({"verdict": "won", "position": 3, "round": 0, "receipt": receipt}));
    assert_eq!(won["list"], json!({"items": {}, "claims": {}, "round": 1, "position": 3}));

    list.add(SOUTH, "milk", 1);
    assert_eq!(list.checkout(SOUTH, 0)["outcome"]["verdict"], "lost");
    let again = list.claim(SOUTH, "milk", "bob").outcome();
    assert_eq!(again, json!({"verdict": "won", "position": 5, "round": 1, "holder": "bob", "quantity": 1}));
}

#[test]
fn no_edit_ends_a_claim() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let (ann, bob) = (list.session(), list.session());
    ann.add(WEST, "milk", 1);
    ann.claim(WEST, "milk", "ann");
    list.reaches(EAST, &json!({"milk": 1}));
    bob.remove(EAST, "milk");
    bob.add(EAST, "milk", 1);
    let lost = bob.claim(EAST, "milk", "bob");
    assert_eq!(lost.outcome(), json!({"verdict": "lost", "position": 2, "round": 0, "holder": "ann"}));
    assert_eq!(list.settles_on(json!({"milk": 1}))["claims"], json!({"milk": "ann"}));
}

#[test]
fn of_rivals_in_every_region_exactly_one_wins() {
    let cluster = Cluster::healthy();
    for _ in 0..5 {
        let list = cluster.list();
        list.add(CENTRAL, "milk", 1);
        list.settles_on(json!({"milk": 1}));
        let claims = concurrently(EVERY_REGION, |node| list.claim(node, "milk", node).outcome());
        let winners: Vec<_> = claims.iter().filter(|claim| claim["verdict"] == "won").collect();
        assert_eq!(winners.len(), 1, "{claims:?}");
        assert!(claims.iter().all(|claim| claim["holder"] == winners[0]["holder"]), "{claims:?}");
        let positions: BTreeSet<_> = claims.iter().map(|claim| claim["position"].as_u64().unwrap()).collect();
        assert_eq!(positions, (1..=5).collect());

        let checkouts = concurrently(EVERY_REGION, |node| list.checkout(node, 0).outcome());
        assert_eq!(checkouts.iter().filter(|checkout| checkout["verdict"] == "won").count(), 1);
        assert_eq!(list.settles_on(json!({}))["round"], 1);
    }
}

#[test]
fn brief_leaves_the_list_out() {
    let cluster = Cluster::healthy();
    let reply =
        cluster.list().decide(WEST, "claim", json!({"item": "milk", "shopper": "ann", "brief": true}));
    assert_eq!(reply.json.get("list"), None);
    assert_eq!(reply["outcome"]["verdict"], "absent");
}

#[test]
fn at_every_level_a_claim_sees_its_session_and_what_earlier_claims_saw() {
    let cluster = Cluster::healthy();
    for sync in ["session", "reachable", "all"] {
        let list = cluster.list();
        let ann = list.session();
        ann.add(EAST, "milk", 2);
        ann.add(SOUTH, "eggs", 6);
        let own = ann.decide(WEST, "claim", json!({"item": "milk", "shopper": "ann", "sync": sync}));
        assert_eq!(own["outcome"]["quantity"], 2, "{sync}");
        let other = list.decide(NORTH, "claim", json!({"item": "eggs", "shopper": "bob", "sync": sync}));
        assert_eq!(other["outcome"]["quantity"], 6, "{sync}");
    }
}

#[test]
fn with_sync_all_a_claim_sees_every_edit_that_was_answered_before_it() {
    let cluster = Cluster::healthy();
    for claimant in EVERY_REGION {
        let list = cluster.list();
        concurrently(EVERY_REGION, |node| list.add(node, "milk", 1));
        let won = list.decide(claimant, "claim", json!({"item": "milk", "shopper": "ann", "sync": "all"}));
        assert_eq!((&won["outcome"]["quantity"], &won["unheard"]), (&json!(5), &json!([])));
    }
}

#[test]
fn by_default_a_claim_sees_the_edits_of_every_region_that_it_does_not_call_unheard() {
    let cluster = Cluster::healthy();
    for claimant in EVERY_REGION {
        eventually("a claim hears every region", || {
            let list = cluster.list();
            concurrently(cluster.nodes(), |node| list.add(&node.name, &node.region, 1));
            let reply = list.claim(claimant, "west", "ann");
            let unheard = reply["unheard"].as_array().unwrap();
            for region in trellis_demo::REGIONS {
                assert!(reply["list"]["items"][region] == 1 || unheard.contains(&region.into()), "{reply:?}");
            }
            when(reply, |reply| reply["unheard"] == json!([]))
        });
    }
}

#[test]
fn an_ordered_read_sees_what_a_claim_would() {
    let cluster = Cluster::healthy();
    eventually("an ordered read hears every region", || {
        let list = cluster.list();
        list.session().add(WEST, "milk", 1);
        list.claim(WEST, "milk", "ann");
        list.add(WEST, "eggs", 6);
        let reply = list.get_patiently(EAST, "?ordered=true").expect_ok();
        assert_eq!(reply["list"]["claims"], json!({"milk": "ann"}));
        if reply["unheard"].as_array().is_some_and(|unheard| !unheard.is_empty()) {
            return Err(reply);
        }
        assert_eq!(reply["list"]["items"], json!({"eggs": 6, "milk": 1}));
        Ok(())
    });
}

#[test]
fn stamps_are_unique_and_follow_real_time_across_lists() {
    let cluster = Cluster::healthy();
    let stamp = |reply: Reply| reply["outcome"]["stamp"].as_str().unwrap().to_owned();
    let lists = [cluster.list(), cluster.list(), cluster.list()];
    let turns = lists.iter().cycle().zip(EVERY_REGION.into_iter().cycle()).take(15);
    let in_turn: Vec<_> = turns.map(|(list, node)| stamp(list.claim(node, "milk", "ann"))).collect();
    assert!(in_turn.is_sorted_by(|earlier, later| earlier < later), "{in_turn:?}");

    let at_once = concurrently(0..40, |n| stamp(cluster.list().claim(EVERY_REGION[n % 5], "milk", "ann")));
    assert_eq!(at_once.iter().collect::<BTreeSet<_>>().len(), 40, "{at_once:?}");
}

#[test]
fn stamps_rise_with_the_positions_of_a_contested_list() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let mut outcomes =
        concurrently(0..20, |n| list.claim(EVERY_REGION[n % 5], "milk", "ann")["outcome"].clone());
    outcomes.sort_by_key(|outcome| outcome["position"].as_u64());
    assert!(outcomes.is_sorted_by(|a, b| a["stamp"].as_str() < b["stamp"].as_str()), "{outcomes:?}");
}
