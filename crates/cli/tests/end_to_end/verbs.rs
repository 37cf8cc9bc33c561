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
    run("keep LIST milk ann --for 600").prints(0, "ann still holds milk");
    run("keep LIST milk ann --and eggs").prints(3, "ann does not hold eggs");
    run(r#"checkout LIST ann --expect {"milk":2}"#).prints(3, "nothing is bought");
    run("counter add LIST 3").prints(0, "3");
    run("counter take LIST 4 --exact --sync all").prints(3, "3 left");
    run("counter take LIST 3 --exact").prints(0, "0 left");
    run("release LIST milk bob").prints(3, "bob does not hold milk");
    run("release LIST milk ann").prints(0, "milk is free again");
    run("checkout LIST ann").prints(0, "  eggs  12\n  milk   2\n");
    run("checkout LIST ann --round 0").prints(3, "lost");
    run("add LIST jam --copies 2").prints(0, " region");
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
fn a_checkout_in_doubt_names_the_round_that_settles_it() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut_until_known(&["east"]);
    let checkout = format!("checkout LIST ann --id {} --round 7 --region east", new_id());
    verb(&cluster, &list, &checkout).fails_in_one_line(5, "add --round 7");
    assert_eq!(verb(&cluster, &list, &format!("{checkout} --json")).json()["round"], 7);
}

#[test]
fn a_remove_under_a_given_id_is_told_of_a_stale_token_or_takes_only_what_that_covers() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let seen = list.add(WEST, "milk", 5).token();
    list.add(WEST, "milk", 1);
    let remove = format!("remove LIST milk --id {} --region west", new_id());
    verb(&cluster, &list, &remove).fails_in_one_line(5, "stale_token");
    verb(&cluster, &list, &format!("{remove} --token {seen}")).fails_in_one_line(5, "--only-seen");
    assert_eq!(list.items(WEST), json!({"milk": 6}));
    verb(&cluster, &list, &format!("{remove} --token {seen} --only-seen")).prints(0, "removed milk");
    list.settles_on(json!({"milk": 1}));

    let set = format!("set LIST milk 4 --id {} --writer phone --region west", new_id());
    let stale = verb(&cluster, &list, &format!("{set} --json")).json();
    let fresh = stale["last_attempt"]["token"].as_str().unwrap();
    verb(&cluster, &list, &format!("{set} --token {fresh}")).prints(0, "set milk to 4");
    list.settles_on(json!({"milk": 4}));
}

#[test]
fn fields_and_batches_are_written_and_shown() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let run = |line| verb(&cluster, &list, &format!("{line} --region west"));
    run("put LIST title Sunday").prints(0, "put title of the list");
    run("put LIST note -green --item tea").prints(0, "put note of tea");
    run("put LIST size big --item tea").prints(0, "put size of tea");
    run("unset LIST size --item tea").prints(0, "unset size of tea");
    run(r#"batch LIST [{"op":"add","item":"milk"},{"op":"put","item":"milk","field":"kind","text":"oat"}]"#)
        .prints(0, "made a batch of 2");
    run(r#"batch LIST [{"op":"add","item":"jam"},{"op":"set","item":"jam"}]"#)
        .fails_in_one_line(2, "edits[1]");
    for bad in ["batch LIST []", "batch LIST milk", "batch LIST -"] {
        assert_eq!(run(bad).code, Some(2), "{bad}");
    }
    let table = "  milk  1\n    kind: oat\n  tea   -\n    note: -green\n";
    run("show LIST").prints(0, &format!("  title: Sunday\n{table}"));
    assert_eq!(run("show LIST --json").json()["list"], list.read(WEST));
    let id = new_id();
    let checkout = format!("checkout LIST ann --round 0 --id {id}");
    verb(&cluster, &list, &checkout).prints(0, table);
    let outcome = &verb(&cluster, &list, &format!("{checkout} --json")).json()["outcome"];
    assert_eq!(*outcome, list.get_patiently(WEST, &format!("/outcomes/{id}"))["outcome"]);
}

#[test]
fn no_text_of_a_user_commands_the_terminal() {
    let cluster = Cluster::healthy();
    let (list, text) = (cluster.list(), "\u{1b}[2J\u{9b}2J\u{7}\r\n\u{7f}");
    for item in [None, Some(text)] {
        list.post(WEST, "put", json!({"item": item, "field": text, "text": text})).expect_ok();
    }
    let [plain, as_json] =
        ["", " --json"].map(|how| verb(&cluster, &list, &format!("show LIST --region west{how}")));
    for (ended, lines) in [(&plain, 4), (&as_json, 1)] {
        assert_eq!(
            String::from_iter(ended.stdout.matches(char::is_control)),
            "\n".repeat(lines),
            "{ended:?}"
        );
    }
    assert_eq!(as_json.json()["list"], list.read(WEST));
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
