//! Many lists on one connection.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};

use futures_util::StreamExt;
use serde_json::{Value, json};
use trellis_api::lists_client::ListsClient;
use trellis_api::{WatchManyRequest, WatchRequest};

use crate::harness::*;

pub fn watch_all(cluster: &Cluster, node: &str, asked: &Value) -> impl Iterator<Item = Value> + use<> {
    let response = post_with(&cluster.url(node, "/v1/watch"), &[], &asked.to_string());
    assert_eq!(response.headers()["x-accel-buffering"], "no");
    let lines = BufReader::new(response.into_body().into_reader()).lines().map_while(Result::ok);
    lines.filter_map(|line| Some(serde_json::from_str(line.strip_prefix("data:")?).unwrap()))
}

#[test]
fn one_request_follows_many_lists_and_another_node_goes_on_from_their_tokens() {
    let cluster = Cluster::healthy();
    let lists = Vec::from_iter((0..100).map(|_| cluster.list()));
    let mut tokens: BTreeMap<_, _> = lists.iter().map(|it| (it.name.clone(), String::new())).collect();
    for (quantity, node) in [(1, WEST), (2, EAST)] {
        let asked = json!({"lists": Value::from_iter(tokens.iter().map(|(list, token)| json!({"list": list, "token": token})))});
        let (mut events, mut shown) = (watch_all(&cluster, node, &asked), BTreeMap::new());
        lists.iter().for_each(|list| drop(list.add(NORTH, "milk", 1)));
        while shown.values().filter(|it| **it == quantity).count() < lists.len() {
            let event = events.next().unwrap();
            let (name, milk) =
                (event[0].as_str().unwrap(), event[1]["list"]["items"]["milk"].as_i64().unwrap_or(0));
            assert!(milk >= quantity - 1, "{event}");
            tokens.insert(name.into(), event[1]["token"].as_str().unwrap().into());
            shown.insert(name.to_owned(), milk);
        }
    }

    block_on(async {
        let mut client = ListsClient::connect(format!("http://{}", cluster.grpc(SOUTH))).await.unwrap();
        let lists =
            Vec::from_iter(tokens.clone().into_iter().map(|(list, token)| WatchRequest { list, token }));
        let events = client.watch_many(WatchManyRequest { lists }).await.unwrap().into_inner();
        let mut names: Vec<_> = events.take(tokens.len()).map(|it| it.unwrap().name).collect().await;
        names.sort();
        assert!(names.iter().eq(tokens.keys()));
    });

    let many = |count: usize| Value::from_iter((0..count).map(|it| json!({"list": it.to_string()})));
    for bad in [
        many(0),
        many(1001),
        json!([{"list": ""}]),
        json!([{"list": "a"}, {"list": "a"}]),
        json!([{"list": "a", "token": "x"}]),
    ] {
        post(&cluster.url(WEST, "/v1/watch"), json!({"lists": bad}).to_string()).expect_error("invalid");
    }
}
