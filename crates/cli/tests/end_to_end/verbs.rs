//! The data verbs of the command line.

use std::io::{BufRead, BufReader};

use serde_json::json;

use crate::harness::*;

/// Runs a verb with its list and a node's address filled in.
#[track_caller]
fn verb(cluster: &Cluster, list: &List, line: &str) -> Ended {
    let line = line.replace("LIST", &list.name);
    trellis(cluster.dir(), &format!("{line} --nodes {}", cluster.grpc(WEST)))
}

#[test]
fn the_verbs_do_the_whole_job_and_tell_the_verdict_by_their_exit_code() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let run = |line| verb(&cluster, &list, &format!("{line} --region west"));
    run("show LIST").prints(0, "no items");
    run("add LIST milk 3").prints(0, "added 3 milk");
    run("change LIST milk -1").prints(0, "changed milk by -1");
    run("set LIST eggs 12").prints(0, "set eggs to 12");
    run("add LIST tea").prints(0, "added 1 tea");
    run("remove LIST tea").prints(0, "removed tea");
    run("claim LIST milk ann").prints(0, "won at position 1: ann holds milk (2)");
    run("claim LIST milk bob").prints(3, "ann already holds milk");
    run("claim LIST tea bob --sync session").prints(3, "tea is not on the list");
    run("show LIST --ordered").prints(0, "  eggs  12\n  milk   2  claimed by ann\n");
    run("release LIST milk bob").prints(3, "bob does not hold milk");
    run("release LIST milk ann").prints(0, "milk is free again");
    run("checkout LIST ann").prints(0, "  eggs  12\n  milk   2\n");
    run("checkout LIST ann --round 0").prints(3, "lost");
    run("add LIST milk 0").fails_in_one_line(2, "invalid");
}

#[test]
fn json_has_the_shapes_of_http_and_its_ids_and_tokens_carry_on() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let run = |line: String| verb(&cluster, &list, &format!("{line} --json"));
    let added = run(format!("add LIST milk 2 --node {EAST}")).json();
    let (id, token) = (new_id(), added["token"].as_str().unwrap());
    let won = run(format!("claim LIST milk ann --sync session --id {id} --token {token}")).json();
    let over_http = list.decide(NORTH, "claim", json!({"item": "milk", "shopper": "ann", "id": id}));
    assert_eq!((&won["outcome"], &won["list"]), (&over_http["outcome"], &over_http["list"]));
    assert_eq!(won["outcome"]["quantity"], 2);
    let token = won["token"].as_str().unwrap();
    assert_eq!(run(format!("outcome LIST {id} --token {token}")).json()["outcome"], won["outcome"]);
    assert_eq!(run(format!("show LIST --region south --token {token}")).json()["list"], won["list"]);
    let missing = run(format!("outcome LIST {}", new_id()));
    assert_eq!((missing.code, &missing.json()["last_attempt"]["code"]), (Some(5), &json!("not_found")));
}

#[test]
fn a_run_under_a_given_id_is_never_called_refused() {
    let cluster = Cluster::healthy();
    let (list, id) = (cluster.list(), new_id());
    list.add(WEST, "milk", 1);
    cluster.cut_until_known(&["east"]);
    verb(&cluster, &list, &format!("claim LIST milk ann --id {id} --region west")).prints(0, "won");
    verb(&cluster, &list, &format!("claim LIST milk ann --id {id} --region east"))
        .fails_in_one_line(5, "no_majority");
    verb(&cluster, &list, &format!("outcome LIST {id} --region east")).fails_in_one_line(5, &id);
    trellis(cluster.dir(), &format!("claim smiths milk ann --id {id} --nodes 127.0.0.1:1"))
        .fails_in_one_line(5, &id);
}

#[test]
fn a_remove_under_a_given_id_takes_only_what_its_token_covers() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let seen = list.add(WEST, "milk", 5).token();
    list.add(WEST, "milk", 1);
    let remove = format!("remove LIST milk --id {} --region west", new_id());
    assert_eq!(verb(&cluster, &list, &remove).code, Some(2));
    verb(&cluster, &list, &format!("{remove} --token {seen}")).prints(0, "removed milk");
    list.settles_on(json!({"milk": 1}));
}

#[test]
fn watch_prints_each_new_state() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let mut watch =
        Run::start(cluster.dir(), &["watch", &list.name, "--json", "--nodes", &cluster.grpc(EAST)]);
    let mut lines = BufReader::new(watch.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains(r#""items":{}"#));
    list.add(WEST, "milk", 2);
    assert!(lines.next().unwrap().contains(r#""items":{"milk":2}"#));
}

#[test]
fn a_refusal_or_a_wrong_name_is_one_line() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    verb(&cluster, &list, "show LIST --region mars").fails_in_one_line(2, "no region mars");
    cluster.cut_until_known(&["east"]);
    verb(&cluster, &list, "claim LIST milk ann --region east").fails_in_one_line(4, "no_majority");
    list.claim(WEST, "eggs", "bob");
    verb(&cluster, &list, "claim LIST milk ann").prints(3, "unheard");
}

#[test]
fn with_no_cluster_a_verb_says_how_to_get_one() {
    let folder = tempfile::tempdir().unwrap();
    trellis(folder.path(), "show smiths").fails_in_one_line(1, "trellis demo");
    trellis(folder.path(), "demo heal").fails_in_one_line(1, "trellis demo");
    trellis(folder.path(), "show smiths --nodes 127.0.0.1:1").fails_in_one_line(4, "127.0.0.1:1");
}
