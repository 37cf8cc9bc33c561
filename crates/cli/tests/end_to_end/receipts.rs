//! Receipts by their round.

use serde_json::json;

use crate::harness::*;

#[test]
fn anyone_gets_a_rounds_receipt_at_any_node_and_only_a_majority_says_that_there_is_none() {
    let cluster = Cluster::healthy();
    let (stranger, shoppers) = (cluster.list(), ["ann", "bob"]);
    let list = stranger.session();
    stranger.get_patiently(EAST, "/receipts/0").expect_error("not_found");
    let bought = [0, 1].map(|round| {
        list.add(WEST, "milk", round as i64 + 2);
        list.decide(WEST, "checkout", json!({"shopper": shoppers[round], "round": round}))
    });
    list.decide(WEST, "checkout", json!({"shopper": "too late", "round": 1}));
    cluster.restart(NORTH);
    for (node, round) in EVERY_REGION.into_iter().flat_map(|node| [(node, 0), (node, 1)]) {
        let receipt = stranger.get_patiently(node, &format!("/receipts/{round}")).expect_ok();
        assert_eq!(receipt.bytes_of("outcome"), bought[round].bytes_of("outcome"));
        assert_eq!(receipt["shopper"], shoppers[round]);
    }
    stranger.get_patiently(EAST, &format!("/receipts/{}", u64::MAX)).expect_error("not_found");
    for round in ["-1", "x", "1.0", "18446744073709551616", "0?ordered=true"] {
        stranger.get(EAST, &format!("/receipts/{round}")).expect_error("invalid");
    }
    let run = |rest| {
        trellis(cluster.dir(), &format!("receipt {} {rest} --nodes {}", list.name, cluster.grpc(WEST)))
    };
    run("1").prints(0, "  milk  3\n  checked out by bob");
    assert_eq!(run("0 --json").json()["shopper"], "ann");
    run("2").fails_in_one_line(4, "has not been checked out");

    cluster.cut_until_known(&["east"]);
    stranger.get(EAST, "/receipts/2").expect_error("no_majority");
    assert_eq!(stranger.get_patiently(EAST, "/receipts/0")["shopper"], "ann");
}
