//! What an operator sees of a node, and can do to it.

use serde_json::json;

use crate::harness::*;

fn metric(cluster: &Cluster, node: &str, series: &str) -> f64 {
    let text = get(&cluster.url(node, "/metrics")).expect_ok().text;
    let value = text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no {series} in {text}")).parse().unwrap()
}

#[test]
fn metrics_count_what_happens() {
    let cluster = Cluster::healthy();
    let series = [
        "process_cpu_seconds_total",
        "trellis_edits_total",
        "trellis_wait_seconds_bucket{le=\"+Inf\",kind=\"edit\"}",
        "trellis_errors_total{code=\"invalid\"}",
        "trellis_peer_sent_bytes_total{region=\"east\"}",
    ];
    let before = series.map(|series| metric(&cluster, WEST, series));
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    list.post(WEST, "add", json!({"item": ""})).expect_error("invalid");
    list.settles_on(json!({"milk": 1}));
    for (series, before) in series.into_iter().zip(before) {
        assert!(metric(&cluster, WEST, series) > before, "{series}");
    }
}

#[test]
fn status_shows_a_node_that_is_down_and_one_that_is_cut_off() {
    let cluster = Cluster::healthy();
    cluster.kill(NORTH).unwrap();
    cluster.cut(&["east"]);
    let status = |options| trellis(cluster.dir(), &format!("status --nodes {}{options}", cluster.grpc(WEST)));
    eventually("the status shows both", || {
        when(status(" --json").json()["nodes"].clone(), |nodes| {
            let takes = |at: usize| json!([nodes[at]["takes_edits"], nodes[at]["takes_claims"]]);
            takes(0) == json!([true, true])
                && takes(4) == json!([true, false])
                && nodes[2]["error"].is_string()
        })
    });
    status("").prints(0, "4 of 5 nodes take edits");
}

#[test]
fn a_node_that_is_vouched_for_counts_among_only_three_regions() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    cluster.cut_until_known(&["south", "east"]);
    cluster.restart(WEST);
    assert_eq!(get(&cluster.url(WEST, "/readyz/ordered")).status, 503);
    post(&cluster.url(WEST, "/v1/admin/vouch"), "").expect_ok();
    assert_eq!(list.claim(WEST, "milk", "ann")["outcome"]["verdict"], "won");
}

#[test]
fn one_command_vouches_for_every_restarted_node_but_the_one_with_an_empty_disk() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    list.add(WEST, "milk", 1);
    list.claim(WEST, "milk", "ann");
    cluster.kill_all();
    cluster.wipe_disk(SOUTH).unwrap();
    let started = [WEST, CENTRAL, NORTH, SOUTH];
    started.into_iter().for_each(|node| cluster.start(node).unwrap());
    started.into_iter().for_each(|node| cluster.wait_until_live(node).unwrap());
    let run = |command: &str| trellis(cluster.dir(), &format!("{command} --nodes {}", cluster.grpc(WEST)));
    let asked = eventually("three nodes wait, and the empty one is left out", || {
        when(run("vouch"), |it| {
            it.stdout.matches("shards wait").count() == 3 && it.stdout.contains("south-1: left out, since")
        })
    });
    asked.fails_in_one_line(1, "add --yes");
    list.post(WEST, "claim", json!({"item": "milk", "shopper": "bob"})).expect_error("no_majority");
    run("vouch --yes").prints(0, "north-1: vouched for");
    let claim = json!({"item": "milk", "shopper": "bob"});
    assert_eq!(list.decide(SOUTH, "claim", claim)["outcome"]["holder"], "ann");
}

#[test]
fn a_node_that_is_asked_to_stop_ends_its_watches_with_a_reason() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let mut events = list.watch(WEST, "");
    events.next().unwrap();
    cluster.stop(WEST).unwrap();
    assert_eq!(events.find(|event| event["list"].is_null()).unwrap()["error"]["code"], "no_replica");
}
