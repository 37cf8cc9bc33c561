//! Nodes join, leave, die and are replaced, and no list is the worse for it.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::{Value, json};
use trellis_client::api::shard_of;
use trellis_client::{Client, Options, Route, fetch_map};
use trellis_demo::ClusterConfig;

use crate::harness::*;

const WEST_2: &str = "west-2";

fn with_spares() -> Cluster {
    Cluster::of(ClusterConfig { spares_per_region: 1, ..Cluster::config() })
}

fn with_two_in_each_region(replace_after_s: i64) -> Cluster {
    Cluster::of(ClusterConfig {
        nodes_per_region: 2,
        ..Cluster::config().with("replace_after_s", replace_after_s)
    })
}

#[track_caller]
fn command(cluster: &Cluster, line: &str) -> Ended {
    trellis(cluster.dir(), &format!("{line} --nodes {}", cluster.grpc(CENTRAL)))
}

fn member(cluster: &Cluster, name: &str) -> Value {
    let (_, view) = cluster.members_view().unwrap();
    view["members"].as_array().unwrap().iter().find(|it| it["name"] == name).cloned().unwrap_or_default()
}

fn list_at<'a>(cluster: &'a Cluster, node: &str) -> List<'a> {
    let map = block_on(fetch_map(&[cluster.grpc(node)], cluster.access())).unwrap();
    let is_there = |list: &List| {
        let replicas = &map.shards[shard_of(&list.name, map.shards.len() as u32) as usize].replicas;
        replicas.iter().any(|&at| map.members[at as usize].name == node)
    };
    std::iter::repeat_with(|| cluster.list()).find(is_there).unwrap()
}

/// Shoppers in every region add and claim all through `change`. None may fail, and nothing may be lost.
fn while_shopping(cluster: &Cluster, change: impl FnOnce()) {
    let is_over = AtomicBool::new(false);
    let shop = |region: &str| {
        block_on(async {
            let options = Options { deadline: PATIENCE, ..Options::default() };
            let client = Client::connect(&[cluster.grpc(CENTRAL)], options).await.unwrap();
            let lists: Vec<_> = (0..8).map(|_| cluster.list().name).collect();
            let sessions: Vec<_> =
                lists.iter().map(|list| client.session(&**list).via(Route::Near(region.into()))).collect();
            let mut rounds = 0;
            while !is_over.load(Relaxed) {
                rounds += 1;
                let turns = sessions.iter().map(async |session| {
                    session.add("milk", 1).await.unwrap();
                    let claim = session.claim("milk", "ann").await.unwrap().outcome.unwrap();
                    assert_eq!((claim.quantity, claim.position), (Some(rounds), 2 * rounds as u64 - 1));
                    session.release("milk", "ann").await.unwrap();
                });
                futures_util::future::join_all(turns).await;
            }
            (lists, rounds)
        })
    };
    let regions = BTreeSet::from_iter(cluster.founders().iter().map(|node| node.region.as_str()));
    let shopped = std::thread::scope(|scope| {
        let shoppers = scope.spawn(|| concurrently(&regions, |region| shop(region)));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(change));
        is_over.store(true, Relaxed);
        outcome.unwrap();
        shoppers.join().unwrap()
    });
    for (lists, rounds) in shopped {
        concurrently(lists, |name| List::new(cluster, name).settles_on(json!({"milk": rounds})));
    }
}

#[test]
fn every_founder_can_be_replaced_by_a_newcomer_while_shoppers_carry_on() {
    let cluster = with_spares();
    let old = cluster.list();
    old.add(WEST, "tea", 2);
    let won = old.claim(WEST, "tea", "ann");
    while_shopping(&cluster, || {
        concurrently(cluster.spares(), |spare| cluster.join(&spare.name).unwrap());
        command(&cluster, "node add east-2").prints(0, "east-2 holds its share: 16 shards");
        cluster.wait_until_at_rest().unwrap();
        concurrently(EVERY_REGION, |founder| cluster.remove(founder).unwrap());
        let view = cluster.wait_until_at_rest().unwrap();
        assert_eq!(view["members"].as_array().unwrap().len(), 5);
    });
    for founder in EVERY_REGION {
        eventually("it knows that it is removed", || {
            when(get(&cluster.url(founder, "/readyz")), |it| !it.is_ok())
        });
        cluster.kill(founder).unwrap();
    }
    cluster.kill_all();
    cluster.spares().iter().for_each(|spare| cluster.start(&spare.name).unwrap());
    cluster.wait_until_ready().unwrap();
    let recorded = old.get_patiently("east-2", &format!("/outcomes/{}", won["id"].as_str().unwrap()));
    assert_eq!(recorded.bytes_of("outcome"), won.bytes_of("outcome"));
    assert_eq!(old.claim(WEST_2, "tea", "bob")["outcome"]["holder"], "ann");
}

#[test]
fn three_regions_grow_and_shrink_too() {
    let regions = ["west", "central", "east"].map(String::from).into();
    let cluster = Cluster::of(ClusterConfig { regions, spares_per_region: 1, ..Cluster::config() });
    while_shopping(&cluster, || {
        cluster.join(WEST_2).unwrap();
        command(&cluster, "node remove west-1").prints(0, "west-1 is removed");
        command(&cluster, "node add west-1").prints(0, "west-1 holds its share: 16 shards");
    });
}

#[test]
fn a_rolling_restart_fails_no_request() {
    let cluster = Cluster::of(Cluster::config());
    while_shopping(&cluster, || {
        for node in EVERY_REGION {
            cluster.stop(node).unwrap();
            cluster.start(node).unwrap();
            cluster.wait_until_takes_claims(node).unwrap();
        }
    });
}

#[test]
fn a_node_that_is_removed_first_hands_over_the_edits_that_only_it_has() {
    let cluster = with_two_in_each_region(0);
    let list = list_at(&cluster, WEST);
    cluster.cut(&["west"]);
    list.add(WEST, "milk", 3);
    cluster.network().heal();
    eventually("it begins", || {
        when(command(&cluster, "node remove west-1 --no-wait"), |it| it.code == Some(0))
    });
    cluster.wait_until_at_rest().unwrap();
    cluster.kill(WEST).unwrap();
    list.settles_on(json!({"milk": 3}));
}

#[test]
fn a_dead_node_is_replaced_and_its_edits_merge_when_it_returns() {
    let cluster = with_two_in_each_region(3);
    let list = list_at(&cluster, WEST);
    cluster.cut(&[WEST]);
    let token = list.add(WEST, "milk", 3).token();
    cluster.kill(WEST).unwrap();
    cluster.network().heal();
    list.post_patiently(WEST_2, "add", json!({"item": "eggs"})).expect_ok();
    eventually("it is replaced", || {
        when(member(&cluster, WEST), |it| it["shards"] == 0 && it["departing"] == 0)
    });
    command(&cluster, "status").prints(0, "replaced");
    command(&cluster, "status").prints(0, "trellis node remove west-1 --destroyed");
    let claim = |sync| json!({"item": "eggs", "shopper": "ann", "sync": sync});
    list.post(WEST_2, "claim", claim("all")).expect_error("not_all_heard");
    let won = list.post_patiently(NORTH, "claim", claim("reachable")).expect_ok();
    expect_unheard(&["west"], won, || list.claim(NORTH, "nothing", "ann"));
    command(&cluster, &format!("backup {}", tempfile::tempdir().unwrap().path().join("it").display()))
        .prints(3, "west");
    list.get(WEST_2, &format!("?token={token}")).expect_error("behind");

    cluster.start(WEST).unwrap();
    eventually("it has its share again", || when(member(&cluster, WEST), |it| it["shards"] == 16));
    list.settles_on(json!({"eggs": 1, "milk": 3}));
    list.post_patiently(WEST_2, "claim", claim("all")).expect_ok();
}

#[test]
fn a_node_removed_in_its_absence_still_hands_over_and_only_a_destroyed_disk_loses_sessions() {
    let cluster = with_two_in_each_region(0);
    let (kept, lost) = (list_at(&cluster, WEST), list_at(&cluster, EAST).session());
    cluster.network().isolate(&[WEST]).unwrap();
    cluster.network().isolate(&[EAST]).unwrap();
    kept.add(WEST, "milk", 3);
    lost.add(EAST, "milk", 3);
    [WEST, EAST].into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.network().heal();
    command(&cluster, "node remove west-1").prints(0, "west-1 is removed");
    command(&cluster, "node remove east-1").prints(0, "east-1 is removed");
    lost.get(CENTRAL, "").expect_error("behind");
    command(&cluster, "node remove east-1 --destroyed").prints(0, "east-1 is removed");
    // For all that the others know, the west got the edit before it went.
    lost.get(CENTRAL, "").expect_error("behind");

    cluster.start(WEST).unwrap();
    kept.reaches(NORTH, &json!({"milk": 3}));
    kept.reaches(WEST_2, &json!({"milk": 3}));
    eventually("the session is told", || when(lost.get(CENTRAL, ""), |reply| reply.code() == "session_lost"));
}

#[test]
fn a_session_is_lost_once_its_node_is_back_with_an_empty_disk_though_its_shard_has_moved() {
    let cluster = with_two_in_each_region(0);
    let ann = list_at(&cluster, EAST).session();
    cluster.network().isolate(&[EAST]).unwrap();
    ann.add(EAST, "milk", 3);
    cluster.kill(EAST).unwrap();
    cluster.network().heal();
    command(&cluster, "node remove east-1").prints(0, "east-1 is removed");
    ann.get(CENTRAL, "").expect_error("behind");

    cluster.wipe_disk(EAST).unwrap();
    cluster.start(EAST).unwrap();
    ann.get_patiently(CENTRAL, "").expect_error("session_lost");
    let claim = json!({"item": "milk", "shopper": "ann"});
    ann.post_patiently("east-2", "claim", claim).expect_error("session_lost");
}

#[test]
fn a_region_that_is_cut_off_is_not_replaced() {
    let cluster = with_two_in_each_region(1);
    cluster.cut_until_known(&["east"]);
    cluster.kill(WEST).unwrap();
    eventually("the dead node is given up", || when(member(&cluster, WEST), |it| it["standing"] == "lost"));
    assert_eq!([EAST, "east-2"].map(|node| member(&cluster, node)["standing"].clone()), ["active", "active"]);
}

#[test]
fn a_removal_that_would_empty_a_region_or_cost_a_majority_is_refused() {
    let cluster = with_spares();
    command(&cluster, "node remove west-1").fails_in_one_line(1, "the last active node in west");
    command(&cluster, "node remove nobody").fails_in_one_line(1, "no such node");
    cluster.join(WEST_2).unwrap();
    cluster.wait_until_at_rest().unwrap();
    command(&cluster, "node remove west-1 --destroyed").fails_in_one_line(1, "is running");
    [SOUTH, EAST].into_iter().for_each(|node| cluster.kill(node).unwrap());
    command(&cluster, "node remove west-1").fails_in_one_line(1, "no answer from south-1, east-1");
}

#[test]
fn lists_carry_on_while_the_map_has_no_majority() {
    let cluster = with_two_in_each_region(0);
    let map = block_on(fetch_map(&[cluster.grpc(CENTRAL)], cluster.access())).unwrap();
    let stewards =
        map.shards[shard_of("map", 32) as usize].replicas.iter().map(|&at| &map.members[at as usize].name);
    stewards.for_each(|steward| cluster.kill(steward).unwrap());
    let survivor = cluster.running()[0];
    cluster.restart(survivor);
    let list = list_at(&cluster, survivor);
    list.add(survivor, "milk", 1);
    assert_eq!(list.claim(survivor, "milk", "ann")["outcome"]["verdict"], "won");
}

#[test]
fn joining_takes_the_secret_and_a_region_that_exists() {
    let cluster = Cluster::of(Cluster::config());
    let (folder, at) = (tempfile::tempdir().unwrap(), cluster.elsewhere(WEST).unwrap());
    std::fs::write(folder.path().join("guess"), "sixteen bytes or more").unwrap();
    let join = |secret: &str, region: &str| {
        let listen = format!("--listen-http {} --listen-grpc {} --listen-peer {}", at.http, at.grpc, at.peer);
        let seed = cluster.node(WEST).unwrap().http;
        let line =
            format!("serve --name new --cluster demo --secret-file {secret} --region {region} --join {seed}");
        trellis(folder.path(), &format!("{line} {listen}"))
    };
    join("guess", "west").fails_in_one_line(1, "not this cluster's secret");
    join(cluster.dir().join("secret").to_str().unwrap(), "moon").fails_in_one_line(1, "no region moon");
}

#[test]
fn a_secured_cluster_grows_and_shrinks() {
    let cluster = Cluster::launch(ClusterConfig { spares_per_region: 1, secured: true, ..Cluster::config() });
    cluster.join(WEST_2).unwrap();
    cluster.remove(WEST).unwrap();
    cluster.wait_until_at_rest().unwrap();
    assert_eq!(
        (member(&cluster, WEST), member(&cluster, WEST_2)["shards"].as_u64()),
        (Value::Null, Some(32))
    );
}

#[test]
fn verifying_names_a_list_that_differs_and_none_that_is_only_busy() {
    let cluster = Cluster::of(Cluster::config());
    while_shopping(&cluster, || {
        (0..3).for_each(|_| command(&cluster, "status --verify").prints(0, ": 0 differ"))
    });
    let list = cluster.list();
    cluster.cut(&["east"]);
    list.add(WEST, "milk", 1);
    let found = command(&cluster, "status --verify");
    found.prints(1, &format!("list {:?} is behind at east-1\n", list.name));
    cluster.heal();
    cluster.restart(NORTH);
    list.settles_on(json!({"milk": 1}));
    command(&cluster, "status --verify").prints(0, ": 0 differ");
    cluster.kill(SOUTH).unwrap();
    command(&cluster, "status --verify").prints(1, "south-1 was not compared in 32 shards");
}

#[test]
fn requests_go_around_a_frozen_node_that_is_no_neighbour() {
    // With more than sixteen in a region, its nodes exchange no heartbeats.
    let regions = ["west", "central"].map(String::from).into();
    let cluster = Cluster::launch(ClusterConfig {
        regions,
        nodes_per_region: 17,
        ..Cluster::config().with("threads", 1)
    });
    let list = list_at(&cluster, WEST_2);
    list.post_patiently(WEST, "add", json!({"item": "milk"})).expect_ok();
    list.reaches("central-2", &json!({"milk": 1}));
    cluster.pause(WEST_2).unwrap();
    assert_eq!(list.get(WEST, "").expect_ok()["list"]["items"], json!({"milk": 1}));
    let token = list.add(WEST, "eggs", 1).token();
    cluster.resume(WEST_2).unwrap();
    list.get_patiently(WEST_2, &format!("?token={token}")).expect_ok();
}

#[test]
fn a_founder_that_lost_its_map_takes_no_edits_for_shards_that_have_moved() {
    let cluster = with_spares();
    cluster.join(WEST_2).unwrap();
    cluster.wait_until_at_rest().unwrap();
    let list = list_at(&cluster, WEST_2);
    cluster.kill(WEST).unwrap();
    cluster.wipe_disk(WEST).unwrap();
    cluster.restart(WEST);
    list.post_patiently(WEST, "add", json!({"item": "milk"})).expect_ok();
    let claim = list.decide(EAST, "claim", json!({"item": "milk", "shopper": "ann", "sync": "all"}));
    assert_eq!(claim["outcome"]["verdict"], "won");
}
