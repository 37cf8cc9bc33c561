//! The listing, `trellis export` and `trellis load`.

use std::collections::BTreeMap;
use std::fs;

use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use trellis_client::{Client, Options, Route};

use crate::harness::*;

/// Sorted. Each page comes from the next node.
fn names(cluster: &Cluster, prefix: &str) -> Vec<String> {
    let (mut names, mut after) = (Vec::new(), String::new());
    for node in cluster.running().into_iter().cycle() {
        let url = cluster.url(node, &format!("/v1/lists?prefix={prefix}&after={after}"));
        let page = eventually("a page comes", || when(get(&url), |it| !it.may_pass())).expect_ok();
        names.extend(page["names"].as_array().unwrap().iter().map(|name| name.as_str().unwrap().to_owned()));
        let Some(next) = page["next"].as_str() else { break };
        after = next.to_owned();
    }
    names.sort();
    names
}

#[test]
fn a_listing_names_the_lists_with_an_item_a_field_or_a_claim() {
    let cluster = Cluster::healthy();
    let prefix = new_id();
    let [bought, claim, field, item] = ["bought", "claim", "field", "item"]
        .map(|it| List::new(&cluster, format!("{prefix}.{it}")).session());
    for list in [&bought, &claim, &item] {
        list.add(WEST, "milk", 1);
    }
    field.post(WEST, "put", json!({"field": "title", "text": ""})).expect_ok();
    bought.checkout(WEST, 0);
    claim.claim(WEST, "milk", "ann");
    claim.remove(WEST, "milk");
    claim.settles_on(json!({}));
    let expected = [claim.name, field.name, item.name];
    eventually("they are listed", || when(names(&cluster, &prefix), |it| *it == expected));
    let line = format!("lists --prefix {prefix}.f --nodes {}", cluster.grpc(WEST));
    assert_eq!(trellis(cluster.dir(), &line).stdout, format!("{prefix}.field\n"));
    for query in ["after=milk", "after=AAAA", "token=", &format!("prefix={}", "x".repeat(257))] {
        get(&cluster.url(WEST, &format!("/v1/lists?{query}"))).expect_error("invalid");
    }
}

#[test]
fn an_export_has_each_list_once_though_it_is_killed_and_a_node_dies() {
    let cluster = Cluster::with_nodes_per_region(2);
    let all: BTreeMap<_, _> = (1..=5000).map(|number| (format!("{number:0240}"), number)).collect();
    block_on(async {
        let client = &Client::connect(&[cluster.grpc(WEST)], Options::default()).await.unwrap();
        let add = |(name, number): (&String, &i64)| {
            client.session(name.as_str()).via(Route::Near("west".into())).add("milk", *number).into_future()
        };
        stream::iter(&all).map(add).buffer_unordered(64).for_each(async |added| drop(added.unwrap())).await;
    });
    // A listing is only as new as the replicas that serve it.
    let verify = format!("status --verify --nodes {}", cluster.grpc(WEST));
    eventually("the replicas are equal", || when(trellis(cluster.dir(), &verify), |it| it.code == Some(0)));
    assert!(names(&cluster, "0").iter().eq(all.keys()));

    let line = format!("export all.jsonl --prefix 0 --nodes {}", cluster.grpc(WEST));
    let path = |ending: &str| cluster.dir().join(format!("all.jsonl{ending}"));
    // The kernel ends it in the middle of a line, once it has written about half.
    let limited = std::process::Command::new("sh")
        .current_dir(cluster.dir())
        .args(["-c", &format!("ulimit -c 0; ulimit -f 1600; exec \"$0\" {line}"), BINARY])
        .output();
    assert!(!limited.unwrap().status.success() && !path("").exists());
    let noted: Value = serde_json::from_slice(&fs::read(path(".resume")).unwrap()).unwrap();
    assert!((1..fs::metadata(path(".partial")).unwrap().len()).contains(&noted["bytes"].as_u64().unwrap()));
    trellis(cluster.dir(), &line.replace("prefix 0", "prefix 1"))
        .fails_in_one_line(1, "no unfinished export");

    cluster.kill("west-2").unwrap();
    let resumed = eventually("it is done", || when(trellis(cluster.dir(), &line), |it| it.code == Some(0)));
    assert!(resumed.stderr.contains("exported 5000 lists") && !path(".resume").exists(), "{resumed:?}");
    let text = fs::read_to_string(path("")).unwrap();
    let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut exported: Vec<_> = lines
        .map(|it| (it["name"].as_str().unwrap().to_owned(), it["list"]["items"]["milk"].as_i64().unwrap()))
        .collect();
    exported.sort();
    assert!(exported.into_iter().eq(all));
    trellis(cluster.dir(), &line).fails_in_one_line(1, "exists");
}

#[test]
fn a_load_names_a_bad_line_and_counts_nothing_twice() {
    let cluster = Cluster::healthy();
    let (small, long, prefix) = (cluster.list(), cluster.list(), new_id());
    let contents = json!({
        "items": {"milk": 2, "tea": 1, "jam": 1}, "fields": {"title": "Party"}, "item_fields": {"milk": {"note": "oat"}},
        "claims": {"milk": "ann", "tea": "bob"}, "claim_ends": {"tea": 1_700_000_000_000u64}, "round": 7, "position": 9,
    });
    let items = Value::from_iter((1..=250).map(|number| (format!("item {number}"), number)));
    let good =
        [json!({"name": small.name, "list": contents}), json!({"name": long.name, "list": {"items": items}})];
    let load = |last: &str, options: &str| {
        fs::write(cluster.dir().join(&prefix), format!("{}\n{}\n\n{last}\n", good[0], good[1])).unwrap();
        let line = format!("load {prefix} {options} --nodes {}", cluster.grpc(WEST));
        eventually("it gets to the last line", || {
            when(trellis(cluster.dir(), line.replace("  ", " ").as_str()), |it| {
                !it.stderr.contains("at line 1,") && !it.stderr.contains("at line 2,")
            })
        })
    };
    let last = |list: Value| json!({"name": prefix, "list": list}).to_string();
    load("{\"name\": ", "").fails_in_one_line(1, "stopped at line 4");
    load(&last(json!({"item": {}})), "").fails_in_one_line(1, "unknown field `item`");
    load(&last(json!({"items": {"milk": 0}})), "").fails_in_one_line(1, "--from-line 4");
    let ended = load(&last(json!({"claims": {"milk": "cy"}})), "--from-line 4");
    assert_eq!(ended.code, Some(3), "{ended:?}");
    assert!(
        ended.stderr.contains("line 4: the claim of milk is not loaded")
            && ended.stderr.contains("loaded 1 lists")
    );
    assert_eq!(load("", "").code, Some(0));

    let [small, long] = [small, long]
        .map(|it| it.decide(EAST, "release", json!({"item": "jam", "shopper": "cy", "sync": "all"})));
    assert_eq!(long["list"]["items"], items);
    for part in ["items", "fields", "item_fields"] {
        assert_eq!(small["list"][part], contents[part]);
    }
    assert_eq!(small["list"]["claims"], json!({"milk": "ann"}));
}
