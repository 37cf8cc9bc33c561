//! Several nodes in a region share its shards, and any of them takes any request.

use serde_json::json;
use trellis_client::fetch_map;

use crate::harness::*;

#[test]
fn any_node_takes_any_request() {
    let cluster = Cluster::with_nodes_per_region(2);
    concurrently(cluster.running(), |node| {
        for _ in 0..3 {
            let list = cluster.list().session();
            let token = list.add(node, "milk", 2).token();
            let mut events = list.watch(node, &format!("?token={token}"));
            assert_eq!(events.next().unwrap()["list"]["items"], json!({"milk": 2}));
            let won = list.claim(node, "milk", "ann");
            assert_eq!(won["outcome"]["quantity"], 2);
            events.find(|event| event["list"]["claims"] == json!({"milk": "ann"})).unwrap();
            assert_eq!(list.get_patiently(node, "?ordered=true")["list"], won["list"]);
            let recorded = list.get_patiently(node, &format!("/outcomes/{}", won["id"].as_str().unwrap()));
            assert_eq!(recorded.bytes_of("outcome"), won.bytes_of("outcome"));
            list.settles_on(json!({"milk": 2}));
        }
    });
}

#[test]
fn a_node_serves_its_own_shards_alone_and_the_cluster_the_rest_without_it() {
    let cluster = Cluster::with_nodes_per_region(2);
    let map = block_on(fetch_map(&[cluster.grpc(WEST)], cluster.access())).unwrap();
    let holders = |shard: usize| map.shards[shard].replicas.iter().map(|&index| &map.members[index as usize]);
    for shard in 0..map.shards.len() {
        let mut regions: Vec<_> = holders(shard).map(|member| member.region.as_str()).collect();
        regions.sort();
        assert_eq!(regions, ["central", "east", "north", "south", "west"]);
    }
    let list_at = |node: &str| {
        eventually("a list falls to that node", || {
            let list = cluster.list();
            let shard = trellis_client::api::shard_of(&list.name, map.shards.len() as u32);
            holders(shard as usize).any(|member| member.name == node).then_some(list).ok_or(node)
        })
    };
    let (own, other) = (list_at(WEST), list_at("west-2"));

    cluster.cut_until_known(&[WEST]);
    own.add(WEST, "milk", 1);
    other.post(WEST, "add", json!({"item": "milk"})).expect_error("no_replica");
    other.get(WEST, "").expect_error("no_replica");
    let ann = own.session();
    ann.add("west-2", "eggs", 6);
    assert_eq!(ann.claim("west-2", "eggs", "ann")["outcome"]["verdict"], "won");

    cluster.restart(WEST);
    cluster.heal();
    own.settles_on(json!({"eggs": 6, "milk": 1}));
    other.settles_on(json!({}));
}
