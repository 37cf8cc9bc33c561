//! No slip of an operator's gives a cluster a second history, or a node a second self.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use trellis_demo::{ClusterConfig, LocalCluster, Node, Stray};

use crate::harness::*;
use crate::imports::import;

const WEST_2: &str = "west-2";

/// What `accept-loss --no-wait` has left out.
fn wait_out_barred_ids() {
    std::thread::sleep(trellis_replica::MAX_ID_LEAD + Duration::from_secs(1));
}

pub fn three_regions() -> ClusterConfig {
    ClusterConfig { regions: ["west", "central", "east"].map(String::from).into(), ..Cluster::config() }
}

fn with_spares() -> Cluster {
    Cluster::of(ClusterConfig { spares_per_region: 1, ..three_regions() })
}

fn init(cluster: &Cluster, node: &str) -> Ended {
    trellis(cluster.dir(), &format!("init --nodes {}", cluster.grpc(node)))
}

fn start_waiting(cluster: &Cluster, nodes: &[&str]) {
    nodes.iter().for_each(|node| cluster.start(node).unwrap());
    nodes.iter().for_each(|node| cluster.wait_until_live(node).unwrap());
}

fn view(cluster: &LocalCluster) -> Value {
    cluster.members_view().unwrap().1
}

fn is_member(cluster: &Cluster, name: &str) -> bool {
    view(cluster)["members"].as_array().unwrap().iter().any(|member| member["name"] == name)
}

fn add_at(node: &Node, list: &str) -> Reply {
    post(&format!("http://{}/v1/lists/{list}/add", node.http), json!({"item": "milk"}).to_string())
}

/// Of these, it takes the edits of those that it holds itself.
fn lists_with_milk<'a>(cluster: &'a Cluster, node: &Node) -> Vec<List<'a>> {
    let lists = concurrently(0..16, |_| Some(cluster.list()).filter(|list| add_at(node, &list.name).is_ok()));
    Some(Vec::from_iter(lists.into_iter().flatten())).filter(|lists| !lists.is_empty()).unwrap()
}

#[track_caller]
fn expect_refusal(mut stray: Stray, mentioning: &str) {
    let refusal = eventually("it is refused", || stray.refusal().unwrap().ok_or("it runs"));
    assert!(refusal.contains(mentioning), "{refusal}");
}

#[track_caller]
fn await_probe(stray: &Stray, probe: &str, passes: bool) {
    eventually(probe, || when(stray.passes("/livez") && stray.passes(probe) == passes, |it| *it));
}

pub fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let of = |path: PathBuf| {
        if path.is_dir() { contents(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() }
    };
    fs::read_dir(folder).unwrap().flat_map(|entry| of(entry.unwrap().path())).collect()
}

fn back_up(cluster: &Cluster) -> PathBuf {
    trellis(cluster.dir(), &format!("backup saved --nodes {}", cluster.grpc(WEST))).prints(0, "objects");
    cluster.dir().join("saved")
}

#[test]
fn members_wait_for_one_init_which_needs_them_all() {
    let cluster = Cluster::prepare(three_regions());
    start_waiting(&cluster, &[WEST, CENTRAL]);
    let list = cluster.list();
    list.post(WEST, "add", json!({"item": "milk"})).expect_error("no_replica");
    assert_eq!(get(&cluster.url(WEST, "/readyz")).status, 503);
    trellis(cluster.dir(), &format!("status --nodes {}", cluster.grpc(WEST)))
        .fails_in_one_line(1, "trellis init");
    init(&cluster, CENTRAL).fails_in_one_line(1, "east-1 does not answer");

    let east = cluster.node(EAST).unwrap().clone();
    let odd = cluster.start_stray(east, cluster.founders(), &["--shards", "7"]).unwrap();
    await_probe(&odd, "/livez", true);
    init(&cluster, WEST).fails_in_one_line(1, "east-1 has other `members` or `shards`");
    drop(odd);
    start_waiting(&cluster, &[EAST]);
    list.get(WEST, "").expect_error("no_replica");

    let inits = concurrently([WEST, CENTRAL, EAST], |node| init(&cluster, node));
    assert!(inits.iter().any(|it| it.code == Some(0)), "{inits:?}");
    cluster.wait_until_ready().unwrap();
    list.add(EAST, "milk", 1);
    list.settles_on(json!({"milk": 1}));
    init(&cluster, EAST).fails_in_one_line(1, "already part of cluster");

    // Its fellows remember the cluster, though the first founder does not.
    cluster.kill(WEST).unwrap();
    cluster.wipe_disk(WEST).unwrap();
    cluster.cut(&[WEST]);
    start_waiting(&cluster, &[WEST]);
    init(&cluster, WEST).fails_in_one_line(1, "does not answer");
    cluster.network().heal();
    list.reaches(WEST, &json!({"milk": 1}));
}

#[test]
fn a_waiting_node_says_that_it_closes_the_connection_of_a_request_that_it_has_not_read() {
    let cluster = Cluster::of(three_regions());
    wipe(&cluster, &[WEST, CENTRAL, EAST]);
    start_waiting(&cluster, &[WEST]);
    let (address, body) = (cluster.node(WEST).unwrap().http, json!({"item": "milk"}).to_string());
    let mut stream = TcpStream::connect(address).unwrap();
    let head =
        format!("POST /v1/lists/picnic/add HTTP/1.1\r\nhost: {address}\r\ncontent-length: {}", body.len());
    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    let lines = BufReader::new(stream).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
    let head = Vec::from_iter(lines);
    assert!(head[0].contains("503") && head.contains(&"connection: close".into()), "{head:?}");
}

#[test]
fn an_init_that_is_interrupted_at_any_moment_can_be_run_again() {
    for delay_ms in [100, 250, 400] {
        let cluster = Cluster::prepare(three_regions());
        start_waiting(&cluster, &[WEST, CENTRAL, EAST]);
        let first = Run::start(cluster.dir(), &["init", "--nodes", &cluster.grpc(WEST)]);
        std::thread::sleep(Duration::from_millis(delay_ms));
        cluster.kill_all();
        drop(first);
        start_waiting(&cluster, &[WEST, CENTRAL, EAST]);
        let again = init(&cluster, EAST);
        assert!(again.code == Some(0) || again.stderr.contains("already part of cluster"), "{again:?}");
        cluster.wait_until_ready().unwrap();
    }
}

#[test]
fn emptied_disks_found_neither_a_cluster_nor_a_shard() {
    let cluster = Cluster::of(ClusterConfig { nodes_per_region: 2, ..three_regions() });
    let lists = concurrently(0..16, |_| cluster.list());
    concurrently(&lists, |list| list.session().add(WEST, "milk", 1));
    concurrently(&lists, |list| list.claim(WEST, "milk", "ann"));
    // These three hold every replica of half the shards, and the others still have the map.
    for node in [WEST, CENTRAL, EAST] {
        cluster.kill(node).unwrap();
        cluster.wipe_disk(node).unwrap();
    }
    [WEST, CENTRAL, EAST].into_iter().for_each(|node| cluster.restart(node));
    eventually("they have met", || {
        let peers = get(&cluster.url(WEST, "/v1/status"))["peers"].clone();
        when(peers, |peers| peers.as_array().unwrap().iter().all(|peer| peer["health"] != "down"))
    });
    concurrently(&lists, |list| {
        let read = list.get(WEST, "");
        assert!(!read.is_ok() || read["list"]["claims"]["milk"] == "ann", "{read:?}");
        list.post(WEST, "add", json!({"item": "milk"}));
        let claim = list.post(WEST, "claim", json!({"item": "milk", "shopper": "bob"}));
        assert!(!claim.is_ok() || claim["outcome"]["holder"] == "ann", "{claim:?}");
    });
    assert_eq!(get(&cluster.url(WEST, "/v1/status"))["rejoining"], 16);

    cluster.kill_all();
    cluster.nodes().iter().for_each(|node| cluster.wipe_disk(&node.name).unwrap());
    start_waiting(&cluster, &Vec::from_iter(cluster.nodes().iter().map(|node| &*node.name)));
    lists[0].get(WEST, "").expect_error("no_replica");
}

#[test]
fn images_from_before_init_do_not_count_as_founders_again() {
    let cluster = Cluster::prepare(three_regions());
    start_waiting(&cluster, &[WEST, CENTRAL]);
    cluster.kill_all();
    [WEST, CENTRAL].into_iter().for_each(|node| cluster.save_disk(node, "image").unwrap());
    start_waiting(&cluster, &[WEST, CENTRAL, EAST]);
    cluster.init().unwrap();
    cluster.wait_until_ready().unwrap();
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    list.settles_on(json!({"milk": 1}));
    cluster.cut(&[EAST]);
    list.claim(WEST, "milk", "ann");
    for node in [WEST, CENTRAL] {
        cluster.kill(node).unwrap();
        cluster.restore_disk(node, "image").unwrap();
    }
    cluster.stop(EAST).unwrap();
    cluster.network().heal();
    start_waiting(&cluster, &[WEST, CENTRAL, EAST]);
    eventually("they know that they have lost their logs", || {
        when(trellis(cluster.dir(), &format!("status --nodes {}", cluster.grpc(EAST))), |it| {
            it.stdout.contains("accept-loss")
        })
    });
    let rival = list.post(WEST, "claim", json!({"item": "milk", "shopper": "bob"}));
    assert!(!rival.is_ok(), "{rival:?}");
}

#[test]
fn a_folder_from_before_an_accepted_loss_of_most_regions_is_refused() {
    let cluster = Cluster::of(three_regions());
    let (list, west) = (cluster.list(), cluster.node(WEST).unwrap().clone());
    list.add(WEST, "milk", 1);
    list.claim(WEST, "milk", "ann");
    cluster.kill(WEST).unwrap();
    cluster.save_disk(WEST, "before").unwrap();
    cluster.kill(CENTRAL).unwrap();
    [WEST, CENTRAL].into_iter().for_each(|node| cluster.wipe_disk(node).unwrap());
    start_waiting(&cluster, &[WEST, CENTRAL]);
    eventually("every node knows of the loss", || {
        trellis(cluster.dir(), &format!("accept-loss --yes --no-wait --nodes {}", cluster.grpc(EAST)));
        let knows = |node| get(&cluster.url(node, "/v1/cluster"))["last_loss"].as_u64() > Some(0);
        when([WEST, CENTRAL, EAST].map(knows), |it| *it == [true; 3])
    });

    cluster.kill(WEST).unwrap();
    cluster.save_disk(WEST, "after").unwrap();
    cluster.restore_disk(WEST, "before").unwrap();
    let before = contents(&west.data);
    expect_refusal(cluster.start_stray(west.clone(), cluster.founders(), &[]).unwrap(), "accept-loss");
    assert!(contents(&west.data) == before, "a refusal has changed the folder");
    cluster.cut(&[WEST]);
    let unaware = cluster.start_stray(west.clone(), cluster.founders(), &[]).unwrap();
    await_probe(&unaware, "/readyz", true);
    cluster.network().heal();
    // Another thread may log a line after the one that says why.
    expect_refusal(unaware, "");
    cluster.restore_disk(WEST, "after").unwrap();
    cluster.restart(WEST);
}

/// West's folder alone has milk on each list, and is away while half of the shards are given up. Says for each list
/// whether the milk has reached the cluster once that folder is back.
fn return_after_an_accepted_loss(cluster: &Cluster) -> (Vec<List<'_>>, Vec<bool>) {
    JOINERS[1..].iter().for_each(|node| cluster.join(node).unwrap());
    cluster.wait_until_at_rest().unwrap();
    let lists = concurrently(0..32, |_| cluster.list());
    concurrently(&lists, |list| list.add(WEST, "tea", 1));
    concurrently(&lists, |list| list.settles_on(json!({"tea": 1})));
    cluster.cut_until_known(&[WEST]);
    concurrently(&lists, |list| list.add(WEST, "milk", 1));
    cluster.kill(WEST).unwrap();
    cluster.save_disk(WEST, "before").unwrap();
    cluster.network().heal();

    // West holds every shard, and central-2 half of them. Only that half loses a majority.
    wipe(cluster, &[WEST, "central-2"]);
    start_waiting(cluster, &[WEST, "central-2"]);
    let status = |node| get(&cluster.url(node, "/v1/status"));
    eventually("only those are stuck", || when(status(WEST), |it| it.is_ok() && it["rejoining"] == 16));
    cluster.wait_until_takes_claims(CENTRAL).unwrap();
    eventually("every node knows of the loss", || {
        trellis(cluster.dir(), &format!("accept-loss --yes --no-wait --nodes {}", cluster.grpc(EAST)));
        let knows = |node: &&str| get(&cluster.url(node, "/v1/cluster"))["last_loss"].as_u64() > Some(0);
        when(cluster.running().iter().all(knows), |it| *it)
    });
    cluster.wait_until_ready().unwrap();

    cluster.kill(WEST).unwrap();
    cluster.restore_disk(WEST, "before").unwrap();
    cluster.restart(WEST);
    cluster.wait_until_ready().unwrap();
    wait_out_barred_ids();
    let claim = json!({"item": "milk", "shopper": "ann", "sync": "all"});
    let kept =
        concurrently(&lists, |list| list.decide(EAST, "claim", claim.clone())["outcome"]["verdict"] == "won");
    (lists, kept)
}

/// See journal/accepting-a-loss.md.
#[test]
fn a_folder_that_was_set_aside_is_reported_until_an_import_has_brought_back_its_edits() {
    let cluster = with_spares();
    let (lists, kept) = return_after_an_accepted_loss(&cluster);
    expect_folder_to_import(&cluster, true);
    let dropped = Vec::from_iter(lists.iter().zip(kept).filter(|(_, is_kept)| !is_kept));
    let set_aside = cluster.node(WEST).unwrap().data.join("given-up-1");
    let ended = import(&cluster, &set_aside, "");
    ended.prints(0, &format!(" into {} of ", dropped.len()));
    ended.prints(0, "Still different: 0.");
    concurrently(dropped, |(list, _)| {
        assert_eq!(list.claim(EAST, "milk", "bob")["outcome"]["verdict"], "won")
    });
    concurrently(&lists, |list| list.settles_on(json!({"milk": 1, "tea": 1})));
    expect_folder_to_import(&cluster, false);
    import(&cluster, &set_aside, "").prints(0, "Imported 0 edits");
}

#[test]
fn a_folder_that_was_set_aside_is_dismissed_for_good_by_way_of_a_copy() {
    let cluster = with_spares();
    let (lists, kept) = return_after_an_accepted_loss(&cluster);
    let copy = cluster.dir().join("copy");
    cluster.kill(WEST).unwrap();
    cluster.copy_disk(WEST, &copy).unwrap();
    cluster.restart(WEST);
    expect_folder_to_import(&cluster, true);
    import(&cluster, &copy.join("given-up-1"), " --dismiss").prints(0, "Dismissed");
    cluster.kill(WEST).unwrap();
    cluster.restart(WEST);
    expect_folder_to_import(&cluster, false);
    assert_eq!(concurrently(&lists, |list| list.items(EAST)["milk"] == 1), kept);
}

#[track_caller]
fn expect_folder_to_import(cluster: &Cluster, is_due: bool) {
    let run = |command: &str| trellis(cluster.dir(), &format!("{command} --nodes {}", cluster.grpc(EAST)));
    let status = run("status");
    assert_eq!(status.stdout.contains("given-up-1"), is_due, "{status:?}");
    run(&format!("backup saved-{is_due}")).prints(if is_due { 3 } else { 0 }, "objects");
}

#[test]
fn a_folder_from_before_an_accepted_loss_drops_those_shards_and_brings_back_the_rest() {
    let cluster = with_spares();
    let (lists, kept) = return_after_an_accepted_loss(&cluster);
    assert!(kept.contains(&true) && kept.contains(&false), "{kept:?}");
    trellis(cluster.dir(), &format!("status --verify --nodes {}", cluster.grpc(EAST))).prints(0, " 0 differ");

    // What it has dropped can still be read, by a process that reaches no other.
    cluster.kill(WEST).unwrap();
    let west = cluster.node(WEST).unwrap().clone();
    let set_aside = Node { data: west.data.join("given-up-1"), ..west };
    assert!(set_aside.data.exists(), "acknowledged edits were erased");
    let reader =
        cluster.start_stray(set_aside, cluster.founders(), &["--peer-proxy", "127.0.0.1:1"]).unwrap();
    await_probe(&reader, "/v1/status", true);
    let dropped = lists.iter().zip(kept).filter(|(_, is_kept)| !is_kept);
    concurrently(dropped, |(list, _)| list.reaches(WEST, &json!({"milk": 1, "tea": 1})));
}

#[test]
fn no_shard_is_given_up_until_the_folder_with_its_last_copy_has_noted_the_loss() {
    let cluster = Cluster::of(three_regions());
    let list = cluster.list();
    list.add(EAST, "milk", 1);
    let draft = cluster.node(EAST).unwrap().data.join("accepted.state.new");
    fs::create_dir(&draft).unwrap();
    wipe(&cluster, &[WEST, CENTRAL]);
    start_waiting(&cluster, &[WEST, CENTRAL]);
    for node in [WEST, CENTRAL] {
        eventually("it knows", || {
            when(get(&cluster.url(node, "/v1/status")), |it| it.is_ok() && it["forgetful"] == 32)
        });
    }
    let accept =
        || trellis(cluster.dir(), &format!("accept-loss --yes --no-wait --nodes {}", cluster.grpc(EAST)));
    accept().fails_in_one_line(1, "nothing is given up");
    cluster.kill(EAST).unwrap();
    fs::remove_dir(&draft).unwrap();
    cluster.restart(EAST);
    eventually("it orders again", || {
        accept();
        when(get(&cluster.url(EAST, "/v1/status")), |it| it.is_ok() && it["takes_claims"] == true)
    });
    list.settles_on(json!({"milk": 1}));
}

#[test]
fn a_folder_that_noted_only_a_failed_accept_loss_is_void_after_the_next() {
    let cluster = Cluster::of(three_regions());
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    list.claim(WEST, "milk", "ann");
    wipe(&cluster, &[CENTRAL, EAST]);
    start_waiting(&cluster, &[CENTRAL, EAST]);
    for node in [CENTRAL, EAST] {
        eventually("it knows", || {
            when(get(&cluster.url(node, "/v1/status")), |it| it.is_ok() && it["forgetful"] == 32)
        });
    }
    let accept =
        || trellis(cluster.dir(), &format!("accept-loss --yes --no-wait --nodes {}", cluster.grpc(WEST)));
    let draft = cluster.node(CENTRAL).unwrap().data.join("accepted.state.new");
    fs::create_dir(&draft).unwrap();
    for _ in 0..3 {
        accept().fails_in_one_line(1, "nothing is given up");
    }
    fs::remove_dir(&draft).unwrap();
    cluster.kill(WEST).unwrap();
    cluster.save_disk(WEST, "away").unwrap();

    cluster.wipe_disk(WEST).unwrap();
    start_waiting(&cluster, &[WEST]);
    eventually("the map has the loss", || {
        accept();
        let knows = |node| get(&cluster.url(node, "/v1/cluster"))["last_loss"].as_u64() > Some(0);
        when([CENTRAL, EAST].map(knows), |it| *it == [true; 2])
    });
    cluster.kill(WEST).unwrap();
    cluster.restore_disk(WEST, "away").unwrap();
    let west = cluster.node(WEST).unwrap().clone();
    expect_refusal(cluster.start_stray(west, cluster.founders(), &[]).unwrap(), "accept-loss");
}

#[test]
fn a_restored_folder_founds_its_own_cluster_or_is_refused() {
    let cluster = Cluster::of(three_regions());
    let list = cluster.list();
    let token = list.add(WEST, "milk", 1).token();
    let (backup, old_id) = (back_up(&cluster), view(&cluster)["id"].clone());
    let west = cluster.node(WEST).unwrap().clone();
    cluster.kill(WEST).unwrap();
    cluster.wipe_disk(WEST).unwrap();
    cluster.restore(&backup, &west).unwrap();
    let restored = contents(&west.data);
    let start = |members: &[Node], flags| cluster.start_stray(west.clone(), members, flags).unwrap();
    expect_refusal(start(&Vec::from_iter(cluster.founders().iter().rev().cloned()), &[]), "other `members`");
    expect_refusal(start(cluster.founders(), &["--shards", "64"]), "set `shards` to 32");
    expect_refusal(start(cluster.founders(), &[]), "already form cluster");
    assert!(contents(&west.data) == restored, "a refusal has changed the folder");

    // One of the others has already been started, and waits on its empty folder when it is restored.
    cluster.kill_all();
    [CENTRAL, EAST].into_iter().for_each(|node| cluster.wipe_disk(node).unwrap());
    start_waiting(&cluster, &[CENTRAL]);
    cluster.kill(CENTRAL).unwrap();
    cluster.restore(&backup, cluster.node(CENTRAL).unwrap()).unwrap();
    start_waiting(&cluster, &[WEST, CENTRAL, EAST]);
    cluster.wait_until_ready().unwrap();
    assert_ne!(view(&cluster)["id"], old_id);
    list.reaches(EAST, &json!({"milk": 1}));
    list.get(EAST, &format!("?token={token}")).expect_error("session_lost");
}

const JOINERS: [&str; 3] = [WEST_2, "central-2", "east-2"];

#[track_caller]
fn await_obstacle(cluster: &Cluster, node: &str, words: &str) {
    eventually("it says why it waits", || {
        when(get(&cluster.url(node, "/readyz")), |it| it.status == 503 && it.text.contains(words))
    });
}

#[track_caller]
fn await_closing(cluster: &Cluster, node: &str) {
    await_obstacle(cluster, node, "of another cluster");
    add_at(cluster.node(node).unwrap(), "picnic").expect_error("no_replica");
}

/// Lists in which Ann has won the milk, and their backup.
fn claimed_and_backed_up(cluster: &Cluster) -> (Vec<List<'_>>, PathBuf) {
    let lists = concurrently(0..8, |_| cluster.list());
    for list in &lists {
        let session = list.session();
        session.add(WEST, "milk", 1);
        session.claim(WEST, "milk", "ann");
    }
    (lists, back_up(cluster))
}

fn wipe(cluster: &Cluster, nodes: &[&str]) {
    nodes.iter().for_each(|node| cluster.kill(node).unwrap());
    nodes.iter().for_each(|node| cluster.wipe_disk(node).unwrap());
}

fn expect_restored(cluster: &Cluster, lists: &[List]) {
    [WEST, CENTRAL, EAST].into_iter().for_each(|node| cluster.wait_until_takes_claims(node).unwrap());
    concurrently(lists, |list| assert_eq!(list.claim(EAST, "milk", "bob")["outcome"]["holder"], "ann"));
}

#[test]
fn empty_founders_do_not_follow_a_joiner_that_a_restore_forgot() {
    let cluster = with_spares();
    cluster.join(WEST_2).unwrap();
    cluster.wait_until_at_rest().unwrap();
    let (lists, backup) = claimed_and_backed_up(&cluster);
    wipe(&cluster, &[WEST, CENTRAL, EAST]);
    start_waiting(&cluster, &[WEST, CENTRAL, EAST]);
    [WEST, CENTRAL, EAST].into_iter().for_each(|node| await_obstacle(&cluster, node, "stop west-2"));
    init(&cluster, EAST).fails_in_one_line(1, "west-2 still runs");

    cluster.kill(CENTRAL).unwrap();
    cluster.restore(&backup, cluster.node(CENTRAL).unwrap()).unwrap();
    cluster.start(CENTRAL).unwrap();
    expect_restored(&cluster, &lists);
    await_closing(&cluster, WEST_2);
}

#[test]
fn joiners_that_a_restore_forgot_stop_serving_though_they_have_majorities_of_their_own() {
    let cluster = with_spares();
    JOINERS.iter().for_each(|node| cluster.join(node).unwrap());
    cluster.wait_until_at_rest().unwrap();
    let (lists, backup) = claimed_and_backed_up(&cluster);
    let founders = [WEST, CENTRAL, EAST];
    founders.iter().for_each(|node| cluster.kill(node).unwrap());
    founders.iter().for_each(|node| cluster.save_disk(node, "old").unwrap());
    wipe(&cluster, &founders);
    cluster.restore(&backup, cluster.node(WEST).unwrap()).unwrap();
    start_waiting(&cluster, &founders);
    expect_restored(&cluster, &lists);
    JOINERS.iter().for_each(|node| await_closing(&cluster, node));

    // Its `join` names only a node that is as forgotten as itself.
    cluster.kill(WEST_2).unwrap();
    let (west_2, east_2) = (cluster.node(WEST_2).unwrap(), cluster.node("east-2").unwrap());
    let odd = Node { config: cluster.dir().join("odd.toml"), ..west_2.clone() };
    let stray = cluster.start_stray(odd, std::slice::from_ref(east_2), &[]).unwrap();
    expect_refusal(stray, "now runs at the addresses of its members");

    // The restore is called off.
    founders.iter().for_each(|node| cluster.kill(node).unwrap());
    founders.iter().for_each(|node| cluster.restore_disk(node, "old").unwrap());
    start_waiting(&cluster, &[WEST, CENTRAL, EAST, WEST_2]);
    JOINERS.iter().for_each(|node| cluster.wait_until_takes_claims(node).unwrap());
}

#[test]
fn a_forgotten_joiner_stops_serving_though_the_restored_cluster_has_another_name() {
    let cluster = with_spares();
    cluster.join(WEST_2).unwrap();
    cluster.wait_until_at_rest().unwrap();
    let (lists, backup) = claimed_and_backed_up(&cluster);
    wipe(&cluster, &[WEST, CENTRAL, EAST]);
    for node in cluster.founders() {
        let renamed = fs::read_to_string(&node.config).unwrap().replace("\"demo\"", "\"successor\"");
        fs::write(&node.config, renamed).unwrap();
        cluster.restore(&backup, node).unwrap();
        cluster.start(&node.name).unwrap();
    }
    expect_restored(&cluster, &lists);
    await_closing(&cluster, WEST_2);
}

#[test]
fn a_restore_waits_for_a_founder_that_it_forgot_and_no_empty_one_follows_that() {
    let cluster = Cluster::of(three_regions());
    let (lists, backup) = claimed_and_backed_up(&cluster);
    wipe(&cluster, &[WEST, CENTRAL]);
    let line =
        format!("restore {} --config {}", backup.display(), cluster.node(CENTRAL).unwrap().config.display());
    trellis(cluster.dir(), &line).fails_in_one_line(0, "still runs on east-1");
    for node in [CENTRAL, WEST] {
        start_waiting(&cluster, &[node]);
        await_obstacle(&cluster, node, "stop east-1");
    }
    wipe(&cluster, &[EAST]);
    cluster.start(EAST).unwrap();
    expect_restored(&cluster, &lists);
}

#[test]
fn an_empty_founder_whose_fellows_have_been_removed_is_still_found_by_its_cluster() {
    let cluster = with_spares();
    JOINERS[1..].iter().for_each(|node| cluster.join(node).unwrap());
    [CENTRAL, EAST].into_iter().for_each(|node| cluster.remove(node).unwrap());
    cluster.wait_until_at_rest().unwrap();
    let list = cluster.list();
    list.add("east-2", "milk", 1);
    wipe(&cluster, &[WEST, CENTRAL, EAST]);
    cluster.restart(WEST);
    list.reaches(WEST, &json!({"milk": 1}));
}

#[test]
fn a_new_secret_tells_sessions_to_drop_their_tokens() {
    let cluster = Cluster::of(three_regions());
    let list = cluster.list();
    let token = list.add(WEST, "milk", 1).token();
    cluster.kill_all();
    fs::write(cluster.dir().join("secret"), "quite another secret, and a long one").unwrap();
    cluster.start_all().unwrap();
    cluster.wait_until_ready().unwrap();
    list.get(EAST, &format!("?token={token}")).expect_error("session_lost");
    list.reaches(EAST, &json!({"milk": 1}));
}

#[test]
fn a_folder_of_another_cluster_with_the_same_name_and_secret_is_refused_or_stops_serving() {
    let cluster = Cluster::of(three_regions());
    let double = cluster.prepare_double().unwrap();
    double.start_all().unwrap();
    double.wait_until_ready().unwrap();
    double.kill_all();
    let list = cluster.list();
    cluster.kill(EAST).unwrap();
    let east = cluster.node(EAST).unwrap();
    let foreign = Node {
        data: double.node(EAST).unwrap().data.clone(),
        config: cluster.dir().join("odd.toml"),
        ..east.clone()
    };
    let before = contents(&foreign.data);
    expect_refusal(cluster.start_stray(foreign.clone(), cluster.founders(), &[]).unwrap(), "is of cluster");
    assert!(contents(&foreign.data) == before, "a refusal has changed the folder");

    cluster.cut(&[EAST]);
    let stray = cluster.start_stray(foreign, cluster.founders(), &[]).unwrap();
    await_probe(&stray, "/readyz", true);
    add_at(east, &list.name).expect_ok();
    cluster.network().heal();
    await_probe(&stray, "/readyz", false);
    add_at(east, &list.name).expect_error("no_replica");
    drop(stray);

    let (store, aside) = (east.data.join("store"), cluster.dir().join("own-store"));
    fs::rename(&store, &aside).unwrap();
    fs::rename(double.node(EAST).unwrap().data.join("store"), &store).unwrap();
    expect_refusal(
        cluster.start_stray(east.clone(), cluster.founders(), &[]).unwrap(),
        "another data folder",
    );
    fs::remove_dir_all(&store).unwrap();
    fs::rename(&aside, &store).unwrap();
    cluster.restart(EAST);
    list.add(WEST, "tea", 1);
    list.settles_on(json!({"tea": 1}));
}

#[test]
fn a_folder_under_a_new_secret_takes_edits_behind_a_cut() {
    let cluster = Cluster::of(three_regions());
    cluster.kill_all();
    fs::write(cluster.dir().join("secret"), "quite another secret, and a long one").unwrap();
    start_waiting(&cluster, &[EAST]);
    eventually("it serves alone", || when(add_at(cluster.node(EAST).unwrap(), "picnic"), Reply::is_ok));
}

/// So looks another cluster's folder on this node's machine.
#[test]
fn limit_a_folder_under_a_new_secret_and_at_a_new_address_takes_edits_only_once_it_has_met_its_cluster() {
    let cluster = Cluster::of(three_regions());
    cluster.kill_all();
    fs::write(cluster.dir().join("secret"), "quite another secret, and a long one").unwrap();
    let moved = Node { data: cluster.node(EAST).unwrap().data.clone(), ..cluster.elsewhere(EAST).unwrap() };
    let stray = cluster.start_stray(moved, cluster.founders(), &[]).unwrap();
    await_probe(&stray, "/v1/status", true);
    add_at(&stray.node, "picnic").expect_error("no_replica");
    start_waiting(&cluster, &[WEST]);
    eventually("it has met another", || when(add_at(&stray.node, "picnic"), Reply::is_ok));
}

/// To the folder this looks just like any start behind a cut.
#[test]
fn the_edits_that_a_folder_of_an_earlier_cluster_takes_behind_a_cut_can_be_imported() {
    let cluster = Cluster::of(three_regions());
    cluster.kill_all();
    cluster.save_disk(WEST, "earlier").unwrap();
    wipe(&cluster, &[WEST, CENTRAL, EAST]);
    start_waiting(&cluster, &[WEST, CENTRAL, EAST]);
    eventually("it is founded anew", || when(init(&cluster, WEST), |it| it.code == Some(0)));
    cluster.wait_until_ready().unwrap();
    cluster.kill(WEST).unwrap();
    cluster.restore_disk(WEST, "earlier").unwrap();
    cluster.cut(&[WEST]);
    let (list, west) = (cluster.list(), cluster.node(WEST).unwrap());
    let stray = cluster.start_stray(west.clone(), cluster.founders(), &[]).unwrap();
    await_probe(&stray, "/v1/status", true);
    add_at(west, &list.name).expect_ok();
    cluster.network().heal();
    await_probe(&stray, "/readyz", false);
    drop(stray);

    let earlier = cluster.dir().join("moved-aside");
    cluster.copy_disk(WEST, &earlier).unwrap();
    cluster.wipe_disk(WEST).unwrap();
    cluster.restart(WEST);
    let refused = import(&cluster, &earlier, "");
    assert!(refused.code == Some(1) && refused.stderr.contains("--other-cluster"), "{refused:?}");
    list.settles_on(json!({}));
    import(&cluster, &earlier, " --other-cluster").prints(0, "Imported 1 edit ");
    list.settles_on(json!({"milk": 1}));
}

#[test]
fn a_node_that_was_started_without_join_joins_later_or_is_refused() {
    let cluster = with_spares();
    let spare = cluster.node(WEST_2).unwrap();
    let forgetful = Node { config: cluster.dir().join("odd.toml"), ..spare.clone() };
    let start_without_join =
        || cluster.start_stray(forgetful.clone(), std::slice::from_ref(spare), &[]).unwrap();
    let stray = start_without_join();
    await_probe(&stray, "/readyz", false);
    add_at(spare, "picnic").expect_error("no_replica");
    init(&cluster, WEST_2).prints(0, "Founded");
    drop(stray);
    expect_refusal(
        cluster.start_stray(spare.clone(), cluster.founders(), &[]).unwrap(),
        "cluster of one node",
    );

    cluster.wipe_disk(WEST_2).unwrap();
    let misnamed =
        cluster.start_stray(forgetful.clone(), std::slice::from_ref(spare), &["--cluster", "typo"]);
    await_probe(&misnamed.unwrap(), "/readyz", false);
    await_probe(&start_without_join(), "/readyz", false);
    cluster.join(WEST_2).unwrap();
    assert!(is_member(&cluster, WEST_2));
}

#[test]
fn a_founder_keeps_its_number_through_edited_members_and_a_new_disk() {
    let cluster = with_spares();
    cluster.join(WEST_2).unwrap();
    cluster.wait_until_at_rest().unwrap();
    let edited = [WEST, WEST_2, CENTRAL, EAST].map(|name| cluster.node(name).unwrap().clone());
    cluster.kill(CENTRAL).unwrap();
    cluster.write_config(&edited[2], &edited).unwrap();
    cluster.wipe_disk(CENTRAL).unwrap();
    cluster.restart(CENTRAL);
    cluster.wait_until_ready().unwrap();
    assert_eq!(get(&cluster.url(CENTRAL, "/v1/status"))["name"], CENTRAL);
    concurrently(lists_with_milk(&cluster, &edited[2]), |list| list.settles_on(json!({"milk": 1})));
}

#[test]
fn a_cluster_forms_again_when_every_machine_has_new_addresses() {
    let cluster = with_spares();
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    // So the config no longer says who the members are.
    cluster.join(WEST_2).unwrap();
    cluster.remove(WEST).unwrap();
    cluster.wait_until_at_rest().unwrap();
    cluster.kill_all();
    let moved = [CENTRAL, EAST, WEST, WEST_2].map(|name| Node {
        data: cluster.node(name).unwrap().data.clone(),
        ..cluster.elsewhere(name).unwrap()
    });
    let strays = [0, 1, 3].map(|at| cluster.start_stray(moved[at].clone(), &moved[..3], &[]).unwrap());
    strays.iter().for_each(|stray| await_probe(stray, "/readyz/ordered", true));
    let backup = eventually("it can be backed up", || {
        let _ = fs::remove_dir_all(cluster.dir().join("saved"));
        when(trellis(cluster.dir(), &format!("backup saved --nodes {}", moved[0].grpc)), |it| {
            it.code == Some(0)
        })
    });
    backup.prints(0, "objects");
    let claim = json!({"item": "milk", "shopper": "ann", "sync": "all", "id": new_id()}).to_string();
    let url = format!("http://{}/v1/lists/{}/claim", moved[3].http, list.name);
    assert_eq!(
        eventually("it is decided", || when(post(&url, claim.clone()), Reply::is_ok))["outcome"]["verdict"],
        "won"
    );
}

#[test]
fn a_node_moves_to_a_new_address_in_any_number_of_regions() {
    for count in [1, 2, 3] {
        let regions: Vec<String> = (0..count).map(|number| format!("r{number}")).collect();
        let cluster = Cluster::of(ClusterConfig { regions, ..Cluster::config().with("threads", 1) });
        let (name, list) = (&*format!("r{}-1", count - 1), cluster.list().session());
        list.add(name, "milk", 1);
        list.claim(name, "milk", "ann");
        cluster.kill(name).unwrap();
        // Only its own config is changed.
        let moved =
            Node { peer: cluster.elsewhere(name).unwrap().peer, ..cluster.node(name).unwrap().clone() };
        cluster.write_config(&moved, cluster.founders()).unwrap();
        cluster.restart(name);
        assert_eq!(list.claim(name, "milk", "bob")["outcome"]["holder"], "ann");
        eventually("the map follows", || {
            when(view(&cluster), |view| view["members"][count - 1]["peer"] == moved.peer.to_string())
        });
    }
}

#[test]
fn old_machines_that_boot_empty_do_not_displace_the_folders_that_have_moved() {
    let cluster = Cluster::of(three_regions());
    let list = cluster.list().session();
    list.add(WEST, "milk", 1);
    list.claim(WEST, "milk", "ann");
    cluster.kill_all();
    let moved = [WEST, CENTRAL, EAST].map(|name| cluster.elsewhere(name).unwrap());
    moved.iter().for_each(|new| fs::rename(&cluster.node(&new.name).unwrap().data, &new.data).unwrap());
    start_waiting(&cluster, &[WEST, CENTRAL, EAST]);
    let strays = moved.clone().map(|new| {
        let stray = cluster.start_stray(new, &moved, &[]).unwrap();
        await_probe(&stray, "/readyz", true);
        stray
    });
    strays.iter().for_each(|stray| await_probe(stray, "/readyz/ordered", true));
    let url = format!("http://{}/v1/lists/{}?ordered=true", moved[0].http, list.name);
    assert_eq!(eventually("it is read", || when(get(&url), Reply::is_ok))["list"]["claims"]["milk"], "ann");
}

#[test]
fn a_folder_that_has_moved_takes_its_name_back_from_an_old_machine_that_entered_first() {
    let cluster = Cluster::of(three_regions());
    let (west, list) = (cluster.node(WEST).unwrap(), cluster.list().session());
    list.add(WEST, "milk", 1);
    list.claim(WEST, "milk", "ann");
    cluster.cut(&[WEST]);
    let mut lists = lists_with_milk(&cluster, west);
    cluster.kill(WEST).unwrap();
    cluster.network().heal();
    let moved = cluster.elsewhere(WEST).unwrap();
    fs::rename(&west.data, &moved.data).unwrap();
    cluster.restart(WEST);
    cluster.wait_until_ready().unwrap();
    lists.extend(lists_with_milk(&cluster, west));

    let start_moved = || cluster.start_stray(moved.clone(), cluster.founders(), &[]).unwrap();
    let stray = start_moved();
    eventually("the old machine has handed over", || {
        when(get(&cluster.url(EAST, "/v1/cluster")), |view| {
            let is_moved = |it: &Value| it["name"] == WEST && it["peer"] == moved.peer.to_string();
            let has_name = view["members"].as_array().unwrap().iter().any(is_moved);
            has_name && view["at_rest"] == true && view["awaited"] == json!([])
        })
    });
    await_probe(&stray, "/readyz/ordered", true);
    eventually("it is closed", || when(get(&cluster.url(WEST, "/readyz")), |it| it.status == 503));
    cluster.kill(WEST).unwrap();
    let claim = json!({"item": "milk", "shopper": "bob", "sync": "all"});
    assert_eq!(list.decide(EAST, "claim", claim)["outcome"]["holder"], "ann");
    concurrently(&lists, |list| list.reaches(EAST, &json!({"milk": 1})));

    // Emptied once more, it must not take over while the node restarts, unless an operator asks for that.
    drop(stray);
    cluster.wipe_disk(WEST).unwrap();
    let start_old = || cluster.start_stray(west.clone(), cluster.founders(), &[]).unwrap();
    expect_refusal(start_old(), "has moved from this machine");
    let mut old = start_old();
    eventually("it is let in", || {
        if old.refusal().unwrap().is_some() {
            trellis(cluster.dir(), &format!("node add west-1 --no-wait --nodes {}", cluster.grpc(EAST)));
            old = start_old();
        }
        when(old.passes("/readyz"), |it| *it)
    });
}

#[test]
fn folders_that_have_moved_wait_until_a_majority_of_empty_old_machines_is_stopped() {
    let cluster = Cluster::of(three_regions());
    let list = cluster.list().session();
    list.add(WEST, "milk", 1);
    list.claim(WEST, "milk", "ann");
    let moved = [WEST, CENTRAL].map(|name| {
        cluster.kill(name).unwrap();
        let new = cluster.elsewhere(name).unwrap();
        fs::rename(&cluster.node(name).unwrap().data, &new.data).unwrap();
        new
    });
    start_waiting(&cluster, &[WEST, CENTRAL]);
    [WEST, CENTRAL].into_iter().for_each(|old| cluster.wait_until_takes_edits(old).unwrap());
    let strays = moved.map(|new| cluster.start_stray(new, cluster.founders(), &[]).unwrap());
    for stray in &strays {
        let says_why = || fs::read_to_string(&stray.node.log).unwrap().contains("stop the old machine");
        eventually("it waits", || when(says_why(), |it| *it));
        await_probe(stray, "/readyz", false);
        assert!(add_at(&stray.node, "picnic").text.contains("stop the old machine"));
    }
    [WEST, CENTRAL].into_iter().for_each(|old| cluster.kill(old).unwrap());
    strays.iter().for_each(|stray| await_probe(stray, "/readyz/ordered", true));
    assert_eq!(list.claim(EAST, "milk", "bob")["outcome"]["holder"], "ann");

    // An old machine boots again, and learns only later that the map has another address than its own.
    let west_in = |view: &Reply| {
        view["members"].as_array().unwrap().iter().find(|it| it["name"] == WEST).unwrap()["peer"].clone()
    };
    let (url, moved_to) = (cluster.url(EAST, "/v1/cluster"), strays[0].node.peer.to_string());
    eventually("the map has followed", || when(get(&url), |view| west_in(view) == moved_to));
    let is_connected = Arc::new(AtomicBool::new(false));
    let gate = is_connected.clone();
    let flags = ["--peer-proxy", &proxy(move |to| gate.load(Relaxed).then_some(to)).to_string()];
    let old = cluster.start_stray(cluster.node(WEST).unwrap().clone(), cluster.founders(), &flags).unwrap();
    await_probe(&old, "/v1/status", true);
    is_connected.store(true, Relaxed);
    let says = |words| fs::read_to_string(&old.node.log).unwrap().contains(words);
    eventually("it steps aside", || when(says("another machine now runs as this node"), |it| *it));
    assert_eq!(west_in(&get(&url)), moved_to);
}

/// As when two join under one name at once, and the first has yet to hear that it has the number.
#[test]
fn a_machine_that_is_still_entering_is_not_replaced_by_a_namesake() {
    let cluster = Cluster::of(three_regions());
    cluster.kill(WEST).unwrap();
    cluster.wipe_disk(WEST).unwrap();
    let (west, nowhere) = (cluster.node(WEST).unwrap().clone(), ["--peer-proxy", "127.0.0.1:1"]);
    let entering = cluster.start_stray(west, cluster.founders(), &nowhere).unwrap();
    await_probe(&entering, "/readyz", false);
    let namesake = cluster.start_stray(cluster.elsewhere(WEST).unwrap(), cluster.founders(), &[]).unwrap();
    expect_refusal(namesake, "stop the one that is running");
}

#[test]
fn a_removed_node_hands_over_from_a_new_address_and_only_an_operator_takes_it_back() {
    let cluster = with_spares();
    cluster.join(WEST_2).unwrap();
    cluster.wait_until_at_rest().unwrap();
    cluster.cut_until_known(&[WEST_2]);
    let lists = lists_with_milk(&cluster, cluster.node(WEST_2).unwrap());
    cluster.kill(WEST_2).unwrap();
    cluster.network().heal();
    cluster.remove(WEST_2).unwrap();
    cluster.wait_until_at_rest().unwrap();

    let disk =
        Node { data: cluster.node(WEST_2).unwrap().data.clone(), ..cluster.elsewhere(WEST_2).unwrap() };
    let stray = cluster.start_stray(disk, cluster.founders(), &[]).unwrap();
    lists.iter().for_each(|list| list.reaches(CENTRAL, &json!({"milk": 1})));
    eventually("it has handed over", || when(view(&cluster), |view| view["awaited"] == json!([])));
    drop(stray);
    let empty = cluster.start_stray(cluster.elsewhere(WEST_2).unwrap(), cluster.founders(), &[]).unwrap();
    await_probe(&empty, "/readyz", false);
    assert!(!is_member(&cluster, WEST_2));
    trellis(cluster.dir(), &format!("node add west-2 --nodes {}", cluster.grpc(EAST)))
        .prints(0, "holds its share");
}

#[test]
fn a_node_does_not_go_by_a_map_that_it_cannot_save() {
    let cluster = Cluster::of(ClusterConfig { nodes_per_region: 2, ..three_regions() });
    // The one that does not store the map's register.
    let name = if trellis_api::shard_of("map", 32) < 16 { WEST_2 } else { WEST };
    let (node, url) = (cluster.node(name).unwrap(), cluster.url(name, "/v1/cluster"));
    let draft = node.data.join("membership.state.new");
    eventually("its next save must fail", || fs::create_dir(&draft));
    trellis(cluster.dir(), &format!("node remove {name} --no-wait --nodes {}", cluster.grpc(EAST)))
        .prints(0, name);
    let failures = || fs::read_to_string(&node.log).unwrap().matches("cannot save the").count();
    eventually("it has tried twice", || when(failures(), |it| *it >= 2));
    assert_eq!(get(&url)["epoch"], 0);
    fs::remove_dir(&draft).unwrap();
    eventually("it has left", || when(is_member(&cluster, name), |it| !it));
}

#[test]
fn a_backup_does_not_take_another_node_at_a_members_address_for_that_member() {
    let cluster = Cluster::of(ClusterConfig { nodes_per_region: 2, ..three_regions() });
    cluster.remove(WEST_2).unwrap();
    cluster.wait_until_at_rest().unwrap();
    [WEST, WEST_2].into_iter().for_each(|node| cluster.kill(node).unwrap());
    let removed = Node { http: cluster.node(WEST).unwrap().http, ..cluster.node(WEST_2).unwrap().clone() };
    let stray = cluster.start_stray(removed, cluster.founders(), &[]).unwrap();
    await_probe(&stray, "/v1/status", true);
    let backup = trellis(cluster.dir(), &format!("backup saved --nodes {}", cluster.grpc(EAST)));
    backup.prints(3, "the latest from west");
}

#[test]
fn a_machine_that_was_replaced_under_its_name_only_hands_over_when_it_boots() {
    let cluster = Cluster::of(three_regions());
    let start_new =
        || cluster.start_stray(cluster.elsewhere(WEST).unwrap(), cluster.founders(), &[]).unwrap();
    expect_refusal(start_new(), "stop the one that is running");
    cluster.cut(&[WEST]);
    let lists = lists_with_milk(&cluster, cluster.node(WEST).unwrap());
    cluster.kill(WEST).unwrap();
    cluster.network().heal();
    let new = start_new();
    eventually("the old one is awaited", || {
        when(view(&cluster), |view| view["at_rest"] == true && view["awaited"] == json!(["west-1.old-0"]))
    });
    await_probe(&new, "/readyz/ordered", true);
    let claim = json!({"item": "milk", "shopper": "ann", "sync": "all"});
    assert!(!lists[0].post(EAST, "claim", claim.clone()).is_ok());

    start_waiting(&cluster, &[WEST]);
    assert_eq!(get(&cluster.url(WEST, "/readyz")).status, 503);
    lists[0].post(WEST, "add", json!({"item": "tea"})).expect_error("no_replica");
    concurrently(&lists, |list| {
        assert_eq!(list.decide(EAST, "claim", claim.clone())["outcome"]["verdict"], "won")
    });
}

#[test]
fn status_tells_how_to_admit_a_new_machine_when_the_others_cannot_rejoin_without_it() {
    let cluster = Cluster::of(three_regions());
    let list = cluster.list().session();
    list.add(EAST, "milk", 1);
    list.claim(EAST, "milk", "ann");
    cluster.kill_all();
    start_waiting(&cluster, &[CENTRAL, EAST]);
    let new = cluster.start_stray(cluster.elsewhere(WEST).unwrap(), cluster.founders(), &[]).unwrap();
    await_probe(&new, "/readyz", false);
    let status = trellis(cluster.dir(), &format!("status --nodes {}", cluster.grpc(EAST)));
    for node in [CENTRAL, EAST] {
        status.prints(0, &format!("POST /v1/admin/vouch to {}", cluster.node(node).unwrap().http));
        post(&cluster.url(node, "/v1/admin/vouch"), String::new()).expect_ok();
    }
    await_probe(&new, "/readyz/ordered", true);
    assert_eq!(list.claim(CENTRAL, "milk", "bob")["outcome"]["holder"], "ann");
}

#[test]
fn new_machines_take_the_place_of_most_regions_only_on_an_operators_word() {
    let cluster = Cluster::of(three_regions());
    let list = cluster.list().session();
    list.add(EAST, "milk", 1);
    list.add(EAST, "tea", 1);
    list.claim(EAST, "milk", "ann");
    list.claim(EAST, "sugar", "ann");
    wipe(&cluster, &[WEST, CENTRAL]);
    let (east, through) = (cluster.grpc(EAST), cluster.node(EAST).unwrap().http.to_string());
    let new = [WEST, CENTRAL].map(|name| {
        let node = cluster.elsewhere(name).unwrap();
        let flags = ["--join", &through, "--region", &node.region.clone()];
        let [http, grpc, peer] = [node.http, node.grpc, node.peer].map(|it| it.to_string());
        let flags =
            [&flags[..], &["--listen-http", &http, "--listen-grpc", &grpc, "--listen-peer", &peer]].concat();
        let new = cluster.start_stray(node, cluster.founders(), &flags).unwrap();
        trellis(cluster.dir(), &format!("node remove {name} --destroyed --nodes {east}"))
            .fails_in_one_line(1, &format!("--join {through}"));
        await_probe(&new, "/v1/status", true);
        new
    });
    let rival = list.post(EAST, "claim", json!({"item": "milk", "shopper": "bob"}));
    assert!(!rival.is_ok(), "{rival:?}");
    eventually("the map has the new addresses", || {
        trellis(cluster.dir(), &format!("accept-loss --yes --no-wait --nodes {east}"));
        let has_moved =
            |view: &Reply| (0..2).all(|at| view["members"][at]["peer"] == new[at].node.peer.to_string());
        when(get(&cluster.url(EAST, "/v1/cluster")), has_moved)
    });
    new.iter().for_each(|new| await_probe(new, "/readyz/ordered", true));
    wait_out_barred_ids();
    list.post_patiently(EAST, "claim", json!({"item": "milk", "shopper": "bob"}))
        .expect_error("session_lost");
    let list = list.session();
    assert_eq!(list.claim(EAST, "milk", "bob")["outcome"]["holder"], "ann");
    assert_eq!(list.claim(EAST, "tea", "bob")["outcome"]["verdict"], "won");
}

/// Makes a second folder that shows no sign of being a copy, like an image of the whole disk. It is really the original.
fn clone_disk(cluster: &Cluster, node: &str, to: &Path) {
    let (own, copy) = (&cluster.node(node).unwrap().data, cluster.dir().join("copy"));
    cluster.copy_disk(node, &copy).unwrap();
    fs::rename(own, to).unwrap();
    fs::rename(copy, own).unwrap();
}

#[test]
fn a_copied_folder_at_a_new_address_takes_edits_only_once_it_reaches_most_regions() {
    let cluster = Cluster::of(three_regions());
    cluster.kill(WEST).unwrap();
    let copy = cluster.elsewhere(WEST).unwrap();
    cluster.copy_disk(WEST, &copy.data).unwrap();
    cluster.cut(&[WEST]);
    let stray = cluster.start_stray(copy, cluster.founders(), &[]).unwrap();
    await_probe(&stray, "/v1/status", true);
    add_at(&stray.node, "picnic").expect_error("no_replica");
    cluster.network().heal();
    await_probe(&stray, "/readyz/ordered", true);
}

#[test]
fn a_disk_from_before_a_new_peer_port_takes_edits_behind_a_cut() {
    let cluster = Cluster::of(three_regions());
    cluster.kill(WEST).unwrap();
    let (mut west, other) = (cluster.node(WEST).unwrap().clone(), cluster.elsewhere(WEST).unwrap());
    cluster.copy_disk(WEST, &other.data).unwrap();
    (west.peer, west.data) = (other.peer, other.data);
    cluster.cut(&[WEST]);
    let stray = cluster.start_stray(west, cluster.founders(), &[]).unwrap();
    await_probe(&stray, "/v1/status", true);
    add_at(&stray.node, "picnic").expect_ok();
}

/// To the cluster this looks just like a folder that was moved, and to the original like any cut.
#[test]
fn limit_sync_all_misses_an_original_that_is_cut_off_until_it_hands_over() {
    let cluster = Cluster::of(three_regions());
    cluster.kill(WEST).unwrap();
    let copy = cluster.elsewhere(WEST).unwrap();
    cluster.copy_disk(WEST, &copy.data).unwrap();
    let stray = cluster.start_stray(copy, cluster.founders(), &[]).unwrap();
    await_probe(&stray, "/readyz/ordered", true);
    let (url, moved_to) = (cluster.url(EAST, "/v1/cluster"), stray.node.peer.to_string());
    eventually("the map has followed", || when(get(&url), |view| view["members"][0]["peer"] == moved_to));

    // The proxy stops only its own calls. At its old address, a peer that still dials there would end the cut.
    let (mut west, nowhere) = (cluster.elsewhere(WEST).unwrap(), ["--peer-proxy", "127.0.0.1:1"]);
    west.data = cluster.node(WEST).unwrap().data.clone();
    let original = cluster.start_stray(west, cluster.founders(), &nowhere).unwrap();
    await_probe(&original, "/readyz", true);
    let list = cluster.list();
    add_at(&original.node, &list.name).expect_ok();
    let claim = list.decide(EAST, "claim", json!({"item": "milk", "shopper": "ann", "sync": "all"}));
    assert_eq!(claim["outcome"]["verdict"], "absent");

    drop(original);
    cluster.start(WEST).unwrap();
    list.reaches(EAST, &json!({"milk": 1}));
}

/// To the cluster this looks just like a disk that was put back from a snapshot, and has lost the edit.
#[test]
fn limit_a_session_at_a_copied_folder_is_called_lost_until_the_copy_hands_over() {
    let cluster = Cluster::of(three_regions());
    cluster.kill(WEST).unwrap();
    let clone = cluster.elsewhere(WEST).unwrap();
    clone_disk(&cluster, WEST, &clone.data);
    let stray = cluster.start_stray(clone, cluster.founders(), &["--peer-proxy", "127.0.0.1:1"]).unwrap();
    await_probe(&stray, "/readyz", true);
    let list = cluster.list();
    let token = add_at(&stray.node, &list.name).expect_ok()["token"].as_str().unwrap().to_owned();
    cluster.restart(WEST);
    let url = cluster.url(EAST, &format!("/v1/lists/{}?token={token}", list.name));
    eventually("it is called lost", || when(get(&url), |it| it.json["error"]["code"] == "session_lost"));

    let clone = Node { data: stray.node.data.clone(), ..cluster.elsewhere(WEST).unwrap() };
    drop(stray);
    let _connected = cluster.start_stray(clone, cluster.founders(), &[]).unwrap();
    eventually("the session is back", || when(get(&url), |it| it.is_ok()));
    list.reaches(EAST, &json!({"milk": 1}));
}

#[test]
fn of_two_copies_of_a_folder_one_steps_aside_and_hands_over() {
    let cluster = Cluster::of(three_regions());
    cluster.kill(WEST).unwrap();
    let clone = cluster.elsewhere(WEST).unwrap();
    clone_disk(&cluster, WEST, &clone.data);
    // The copy runs alone first, and has edits that no other disk has.
    cluster.cut(&[WEST]);
    let stray = cluster.start_stray(clone, cluster.founders(), &[]).unwrap();
    await_probe(&stray, "/readyz", true);
    let lists = lists_with_milk(&cluster, &stray.node);
    cluster.restart(WEST);
    await_probe(&stray, "/readyz", false);
    cluster.network().heal();
    cluster.wait_until_ready().unwrap();
    concurrently(&lists, |list| list.reaches(WEST, &json!({"milk": 1})));
    await_probe(&stray, "/v1/status", true);
    let status = format!("http://{}/v1/status", stray.node.http);
    eventually("it holds nothing", || when(get(&status), |status| status["moving"] == 0));
    assert!(!stray.passes("/readyz"));
    assert_eq!(view(&cluster)["members"].as_array().unwrap().len(), 3);
}

#[test]
fn a_copy_steps_aside_though_the_map_does_not_yet_know_where_the_node_is() {
    let cluster = Cluster::of(three_regions());
    cluster.kill(WEST).unwrap();
    cluster.cut(&[WEST]);
    let moved = Node { peer: cluster.elsewhere(WEST).unwrap().peer, ..cluster.node(WEST).unwrap().clone() };
    cluster.write_config(&moved, cluster.founders()).unwrap();
    cluster.restart(WEST);
    cluster.kill(WEST).unwrap();
    let clone = cluster.elsewhere(WEST).unwrap();
    cluster.copy_disk(WEST, &clone.data).unwrap();
    cluster.restart(WEST);
    let stray = cluster.start_stray(clone, cluster.founders(), &[]).unwrap();
    await_probe(&stray, "/livez", true);
    add_at(&stray.node, "picnic").expect_error("no_replica");
}

/// As when a name in the DNS is given to a new machine, and the old one boots with the same config.
#[test]
fn an_old_machine_that_nobody_can_dial_still_hands_over() {
    let cluster = Cluster::of(three_regions());
    let (west, old) = (cluster.node(WEST).unwrap(), cluster.elsewhere(WEST).unwrap());
    cluster.cut(&[WEST]);
    let lists = lists_with_milk(&cluster, west);
    cluster.kill(WEST).unwrap();
    cluster.network().heal();
    fs::rename(&west.data, &old.data).unwrap();
    cluster.restart(WEST);
    cluster.wait_until_ready().unwrap();

    let listen = ["--listen-peer", &old.peer.to_string()].map(String::from);
    let old = Node { peer: west.peer, ..old };
    let stray = cluster.start_stray(old, cluster.founders(), &[&listen[0], &listen[1]]).unwrap();
    concurrently(&lists, |list| list.settles_on(json!({"milk": 1})));
    add_at(&stray.node, "picnic").expect_error("no_replica");
}

/// A proxy for one machine. `route` says where each connection really leads, if anywhere.
fn proxy(route: impl Fn(SocketAddr) -> Option<SocketAddr> + Clone + Send + 'static) -> SocketAddr {
    let tunnel = move |mut near: TcpStream| -> io::Result<()> {
        let mut from_near = BufReader::new(near.try_clone()?);
        let head: Vec<String> =
            from_near.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
        let wanted = head.first().and_then(|line| line.split(' ').nth(1)?.parse::<SocketAddr>().ok());
        let far = TcpStream::connect(wanted.and_then(&route).ok_or(io::ErrorKind::InvalidData)?)?;
        near.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
        std::thread::scope(|scope| {
            scope.spawn(|| (io::copy(&mut from_near, &mut &far), far.shutdown(Shutdown::Both)));
            let _ = io::copy(&mut &far, &mut &near);
            near.shutdown(Shutdown::Both)
        })
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let serve = move |near| {
        let tunnel = tunnel.clone();
        std::thread::spawn(move || tunnel(near));
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(serve));
    address
}

/// A node drops the questions that reach it just as it finds its place.
#[test]
fn a_namesake_whose_questions_are_dropped_does_not_leave_the_name_to_nobody() {
    let cluster = Cluster::of(three_regions());
    let west = cluster.node(WEST).unwrap().peer;
    // With two, it has asked for the name by the time that it gets an answer.
    for dropped in [1, 2] {
        let asked = Arc::new(AtomicUsize::new(0));
        let route = move |to| Some(to).filter(|to| *to != west || asked.fetch_add(1, Relaxed) >= dropped);
        let flags = ["--peer-proxy", &proxy(route).to_string()];
        let namesake = cluster.start_stray(cluster.elsewhere(WEST).unwrap(), cluster.founders(), &flags);
        let mut namesake = namesake.unwrap();
        let is_refused = eventually("it serves or is refused", || match namesake.refusal().unwrap() {
            None if !namesake.passes("/readyz") => Err("it waits"),
            refusal => Ok(refusal.is_some()),
        });
        // This reads the map's register, behind any change that was under way.
        let (url, add) = (cluster.url(EAST, "/v1/admin/members"), json!({"add": {"name": CENTRAL}}));
        let view = eventually("the map is read", || when(post(&url, add.to_string()), Reply::is_ok));
        let listed = view["members"].as_array().unwrap().iter().find(|member| member["name"] == WEST);
        assert_eq!(listed.unwrap()["peer"], if is_refused { west } else { namesake.node.peer }.to_string());
        if !is_refused {
            return;
        }
    }
}

/// As with the line that many systems put in `/etc/hosts`.
#[test]
fn an_old_machine_whose_name_resolves_to_itself_still_steps_aside() {
    let cluster = Cluster::of(three_regions());
    let (west, old) = (cluster.node(WEST).unwrap(), cluster.elsewhere(WEST).unwrap());
    cluster.cut(&[WEST]);
    let lists = lists_with_milk(&cluster, west);
    cluster.kill(WEST).unwrap();
    cluster.network().heal();
    fs::rename(&west.data, &old.data).unwrap();
    cluster.restart(WEST);
    cluster.wait_until_ready().unwrap();

    let (name, own) = (west.peer, old.peer);
    let proxy = proxy(move |wanted| Some(if wanted == name { own } else { wanted })).to_string();
    let listen = own.to_string();
    let flags = ["--listen-peer", &listen, "--peer-proxy", &proxy];
    let stray = cluster.start_stray(Node { peer: west.peer, ..old }, cluster.founders(), &flags).unwrap();
    await_probe(&stray, "/readyz", false);
    concurrently(&lists, |list| list.settles_on(json!({"milk": 1})));
    cluster.wait_until_ready().unwrap();
}

#[test]
fn a_folder_keeps_its_number_until_a_twin_that_only_its_neighbours_can_see_has_settled() {
    let cluster = Cluster::of(ClusterConfig { nodes_per_region: 2, ..three_regions() });
    // Two that share the shards which do not store the map.
    let is_first = trellis_api::shard_of("map", 32) >= 16;
    let (name, fellow) = if is_first { (WEST, CENTRAL) } else { (WEST_2, "central-2") };
    let (node, old) = (cluster.node(name).unwrap(), cluster.elsewhere(name).unwrap());
    [name, fellow].into_iter().for_each(|it| cluster.kill(it).unwrap());
    fs::rename(&node.data, &old.data).unwrap();
    start_waiting(&cluster, &[name]);
    eventually("it has entered", || when(get(&cluster.url(name, "/v1/status")), Reply::is_ok));

    let (listed, own, log) = (node.peer, old.peer, old.log.clone());
    let proxy = proxy(move |wanted| Some(if wanted == listed { own } else { wanted })).to_string();
    let flags = ["--listen-peer", &own.to_string(), "--peer-proxy", &proxy];
    let stray = cluster.start_stray(Node { peer: listed, ..old }, cluster.founders(), &flags).unwrap();
    let has_said = |words| when(fs::read_to_string(&log).unwrap().contains(words), |it| *it);
    eventually("it has stepped aside", || has_said("will only hand over"));
    std::thread::sleep(std::time::Duration::from_secs(3));
    let has_retired = || stray.passes("/v1/status");
    assert!(!has_retired(), "it has given up its votes for an empty disk");
    cluster.restart(fellow);
    cluster.rejoin_on_a_word(fellow);
    eventually("it has retired", || when(has_retired(), |it| *it));
}

#[test]
fn the_first_node_of_a_region_to_return_is_not_given_the_others_shards() {
    const REPLACE_AFTER_S: u64 = 10;
    let config = three_regions().with("replace_after_s", REPLACE_AFTER_S as i64);
    let cluster = Cluster::of(ClusterConfig { nodes_per_region: 2, ..config });
    [EAST, "east-2"].into_iter().for_each(|node| cluster.kill(node).unwrap());
    std::thread::sleep(Duration::from_secs(REPLACE_AFTER_S + 2));
    let returned = Instant::now();
    cluster.restart(EAST);
    eventually("the other is given up", || when(view(&cluster), |view| view["epoch"] != 0));
    // A slow machine only makes it later. One probe may straddle the return.
    assert!(returned.elapsed().as_secs() >= REPLACE_AFTER_S - 3, "after {:?}", returned.elapsed());
}

#[test]
fn every_number_of_regions_keeps_its_claims_through_a_move() {
    for count in [2, 4, 7] {
        let regions: Vec<String> = (0..count).map(|number| format!("r{number}")).collect();
        let config = ClusterConfig { regions, spares_per_region: 1, ..Cluster::config().with("threads", 1) };
        let cluster = Cluster::of(config);
        let is_over = AtomicBool::new(false);
        let shop = || {
            let list = cluster.list().session();
            let mut won = serde_json::Map::new();
            while !is_over.load(Relaxed) {
                let item = format!("item-{}", won.len());
                list.decide("r0-2", "add", json!({"item": item}));
                assert_eq!(list.claim("r0-2", &item, "ann")["outcome"]["verdict"], "won");
                won.insert(item, "ann".into());
            }
            assert_eq!(list.read("r1-1")["claims"], Value::Object(won));
        };
        cluster.join("r0-2").unwrap();
        std::thread::scope(|scope| {
            (0..8).for_each(|_| drop(scope.spawn(shop)));
            let moved = cluster.remove("r0-1").and_then(|()| cluster.wait_until_at_rest());
            is_over.store(true, Relaxed);
            moved.unwrap();
        });
    }
}
