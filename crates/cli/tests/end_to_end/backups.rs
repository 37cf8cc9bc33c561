//! A backup of a running cluster makes a new one, of any size, that has all that was acknowledged before it.

use std::fs;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::{Value, json};
use tempfile::TempDir;
use trellis_demo::{ClusterConfig, Node};

use crate::harness::*;

pub fn back_up(cluster: &Cluster, folder: &Path, flags: &str) -> Ended {
    trellis(folder, &format!("backup saved --nodes {}{flags}", cluster.grpc(WEST)))
}

fn restore(folder: &Path, node: &Node) -> Ended {
    trellis(folder, &format!("restore saved --config {}", node.config.display()))
}

pub fn successor() -> ClusterConfig {
    Cluster::config().with("cluster", "successor")
}

/// Under the same secret as `secret`, as is usual, with those nodes restored that `is_restored` picks.
pub fn restored(
    folder: &Path,
    secret: &[u8],
    config: ClusterConfig,
    is_restored: fn(&Node) -> bool,
) -> Cluster {
    let cluster = Cluster::prepare(config);
    fs::write(cluster.dir().join("secret"), secret).unwrap();
    for node in cluster.nodes().iter().filter(|node| is_restored(node)) {
        restore(folder, node).prints(0, "shards of");
    }
    cluster.start_all().unwrap();
    cluster.wait_until_ready().unwrap();
    cluster
}

/// Ends the cluster, since a test has only one at a time.
pub fn secret_of(cluster: Cluster) -> Vec<u8> {
    fs::read(cluster.dir().join("secret")).unwrap()
}

/// An item that was added to a list and then claimed, with the claim's answer.
struct Won {
    list: String,
    item: String,
    claim: Reply,
}

impl Won {
    #[track_caller]
    fn is_kept_by(&self, cluster: &Cluster, node: &str) {
        let list = List::new(cluster, self.list.clone());
        eventually("the list is there", || when(list.read(node), |it| it["claims"][&self.item] == "ann"));
        assert_eq!(list.items(node)[&self.item], 2);
        let again = json!({"item": self.item, "shopper": "ann", "id": self.claim["id"]});
        assert_eq!(list.decide(node, "claim", again).bytes_of("outcome"), self.claim.bytes_of("outcome"));
        assert_eq!(list.claim(node, &self.item, "bob")["outcome"]["holder"], "ann");
    }
}

fn win(cluster: &Cluster, node: &str, list: String, item: String) -> Won {
    let session = List::new(cluster, list.clone()).session();
    session.add(node, &item, 2);
    Won { claim: session.claim(node, &item, "ann"), list, item }
}

#[test]
fn a_backup_under_load_holds_all_that_was_acknowledged_before_it() {
    let (cluster, folder) = (Cluster::launch(Cluster::config()), TempDir::new().unwrap());
    let (won, added, is_over) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()), AtomicBool::new(false));
    let (wins, adds) = std::thread::scope(|scope| {
        let (cluster, won, added, is_over) = (&cluster, &won, &added, &is_over);
        for (shopper, node) in EVERY_REGION.into_iter().cycle().take(15).enumerate() {
            scope.spawn(move || {
                for turn in (0..).take_while(|_| !is_over.load(Relaxed)) {
                    let item = format!("{shopper}-{turn}");
                    if shopper < 10 {
                        let one = win(cluster, node, format!("won-{}", shopper % 7), item);
                        won.lock().unwrap().push(one);
                    } else {
                        List::new(cluster, format!("added-{}", turn % 50)).add(node, &item, 1);
                        added.lock().unwrap().push((turn % 50, item));
                    }
                }
            });
        }
        eventually("there are claims", || when(won.lock().unwrap().len(), |count| *count >= 30));
        let before = (won.lock().unwrap().len(), added.lock().unwrap().len());
        let ended = back_up(cluster, folder.path(), " --parallel 32");
        is_over.store(true, Relaxed);
        ended.prints(0, "all that demo had acknowledged");
        before
    });
    let (won, added) = (won.into_inner().unwrap(), added.into_inner().unwrap());

    let config = ClusterConfig {
        regions: ["a", "b", "c"].map(String::from).into(),
        nodes_per_region: 2,
        ..successor()
    };
    let cluster = restored(folder.path(), &secret_of(cluster), config, |_| true);
    let lists: Vec<Value> = (0..50).map(|n| List::new(&cluster, format!("added-{n}")).items("c-2")).collect();
    for (list, item) in &added[..adds] {
        assert_eq!(lists[*list][item], 1, "{item}");
    }
    concurrently(&won[..wins], |won| won.is_kept_by(&cluster, "b-1"));
    let stale = format!("?token={}", won[0].claim.token());
    List::new(&cluster, won[0].list.clone()).get("a-1", &stale).expect_error("session_lost");
    // One of the two passes it on.
    for node in ["a-1", "a-2"] {
        let Won { list, item, claim } = &won[0];
        let (list, lost) = (List::new(&cluster, list.clone()), claim.token());
        list.repeats_for_a_lost_session(node, item, claim, &lost);
        list.get_patiently(node, &format!("/outcomes/{}?token={lost}", new_id()))
            .expect_error("session_lost");
    }
}

#[test]
fn founders_that_were_not_restored_and_disks_that_are_lost_later_are_filled_by_the_others() {
    let (cluster, folder) = (Cluster::launch(Cluster::config()), TempDir::new().unwrap());
    let won = concurrently(0..12, |n| win(&cluster, EAST, format!("list-{n}"), "milk".into()));
    // This list has a position, and no edit.
    List::new(&cluster, "bare".into()).checkout(EAST, 0);
    back_up(&cluster, folder.path(), " --region west").prints(0, "13 objects and 13 outcomes");

    let cluster = restored(folder.path(), &secret_of(cluster), successor(), |node| node.name == SOUTH);
    concurrently(&won, |won| won.is_kept_by(&cluster, NORTH));
    let is_settled = |node| get(&cluster.url(node, "/v1/status"))["unsettled"] == 0;
    eventually("all have their copies", || when(EVERY_REGION, |nodes| nodes.iter().all(|it| is_settled(it))));
    cluster.kill(SOUTH).unwrap();
    cluster.wipe_disk(SOUTH).unwrap();
    cluster.restart(SOUTH);
    cluster.wait_until_ready().unwrap();
    eventually("it has its copy", || when(SOUTH, |node| is_settled(node)));
    cluster.cut_until_known(&["south"]);
    assert_eq!(List::new(&cluster, "bare".into()).read(SOUTH)["round"], 1);
    for Won { list, .. } in won {
        assert_eq!(List::new(&cluster, list).read(SOUTH)["claims"], json!({"milk": "ann"}));
    }
}

#[test]
fn an_edit_that_was_removed_or_bought_counts_once_if_it_is_sent_again_after_a_restore() {
    let (cluster, folder) = (Cluster::launch(Cluster::config()), TempDir::new().unwrap());
    let list = List::new(&cluster, "home".into());
    let adds = ["milk", "tea"].map(|item| json!({"item": item, "id": new_id()}));
    adds.iter().for_each(|add| _ = list.post(WEST, "add", add.clone()).expect_ok());
    list.post(WEST, "remove", json!({"item": "tea"})).expect_ok();
    list.checkout(WEST, 0);
    back_up(&cluster, folder.path(), "").prints(0, "1 object");

    let cluster = restored(folder.path(), &secret_of(cluster), successor(), |_| true);
    let list = List::new(&cluster, "home".into());
    adds.iter().for_each(|add| _ = list.post_patiently(EAST, "add", add.clone()).expect_ok());
    assert_eq!(list.read(EAST)["items"], json!({}));
}

/// Each backup makes the region that it is taken from write a checkpoint.
#[test]
fn a_long_list_that_is_stored_with_patches_is_recovered_copied_compared_and_restored() {
    const LIST_BYTES: usize = 100_000;
    let cluster = Cluster::of(Cluster::config());
    let (list, name) = (List::new(&cluster, "long".into()), |item: usize| format!("{item:-<250}"));
    let mut items: Value = (0..LIST_BYTES / 250).map(|item| (name(item), 1)).collect();
    concurrently(0..8, |first| {
        (first..LIST_BYTES / 250).step_by(8).for_each(|n| drop(list.add(WEST, &name(n), 1)))
    });
    let checkpoint = |region: &str| {
        let folder = TempDir::new().unwrap();
        back_up(&cluster, folder.path(), &format!(" --region {region}")).prints(0, "objects");
        folder
    };
    let stored_by_west = || {
        let metrics = get(&cluster.url(WEST, "/metrics")).text;
        let bytes = metrics.lines().find_map(|line| line.strip_prefix("trellis_store_written_bytes_total "));
        bytes.unwrap().parse::<f64>().unwrap() as usize
    };
    let (mut saved, before) = (checkpoint("west"), stored_by_west());
    for round in 0..5 {
        list.remove(WEST, &name(round));
        items.as_object_mut().unwrap().remove(&name(round));
        list.add(NORTH, &name(100 + round), 1);
        items[name(100 + round)] = json!(2);
        list.claim(NORTH, &name(100 + round), "ann");
        checkpoint("south");
        saved = checkpoint("west");
    }
    assert!(stored_by_west() - before < 2 * LIST_BYTES, "five checkpoints wrote the list again and again");

    EVERY_REGION.iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.wipe_disk(EAST).unwrap();
    cluster.start_all().unwrap();
    [WEST, CENTRAL, NORTH].into_iter().for_each(|node| cluster.rejoin_on_a_word(node));
    cluster.wait_until_ready().unwrap();
    let verify = format!("status --verify --nodes {}", cluster.grpc(WEST));
    eventually("all replicas are alike", || when(trellis(cluster.dir(), &verify), |it| it.code == Some(0)));
    let whole = list.settles_on(items);
    assert_eq!(whole["claims"].as_object().unwrap().len(), 5);

    let config = ClusterConfig { regions: vec!["alone".into()], ..successor() };
    let cluster = restored(saved.path(), &secret_of(cluster), config, |_| true);
    assert_eq!(List::new(&cluster, "long".into()).read("alone-1"), whole);
}

#[test]
fn a_backup_names_the_regions_that_it_could_not_hear() {
    let (cluster, folder) = (Cluster::launch(Cluster::config()), TempDir::new().unwrap());
    cluster.kill(NORTH).unwrap();
    cluster.cut_until_known(&["east"]);
    let list = List::new(&cluster, "smiths".into());
    list.add(EAST, "behind the cut", 1);
    let won = win(&cluster, SOUTH, "smiths".into(), "milk".into());
    back_up(&cluster, folder.path(), " --region east").prints(3, "the latest from east, north,");
    trellis(folder.path(), "backup saved --verify").prints(3, "the latest from east, north,");

    let config = ClusterConfig { regions: vec!["alone".into()], ..successor() };
    let cluster = restored(folder.path(), &secret_of(cluster), config, |_| true);
    won.is_kept_by(&cluster, "alone-1");
}

#[test]
fn a_secured_cluster_gives_a_backup_only_to_an_admin() {
    let cluster = Cluster::launch(ClusterConfig { secured: true, ..Cluster::config() });
    for (rights, scope) in [("write", " --all-lists"), ("admin", "")] {
        let credential =
            trellis(cluster.dir(), &format!("credential {rights}{scope} --secret-file secret")).stdout;
        fs::write(cluster.dir().join(rights), credential).unwrap();
    }
    let flags = " --ca certs/ca.crt --credential-file";
    back_up(&cluster, cluster.dir(), &format!("{flags} write")).fails_in_one_line(1, "needs admin rights");
    back_up(&cluster, cluster.dir(), &format!("{flags} admin")).prints(0, "0 objects");
}

#[test]
fn a_damaged_partial_or_unsuitable_backup_is_refused_before_anything_is_written() {
    let (cluster, temporary) = (Cluster::healthy(), TempDir::new().unwrap());
    let folder = temporary.path();
    concurrently(0..20, |_| cluster.list().add(WEST, "milk", 1));
    back_up(&cluster, folder, "").prints(0, "objects");
    back_up(&cluster, folder, "").fails_in_one_line(1, "not empty");
    drop(cluster);

    let cluster = Cluster::prepare(ClusterConfig { nodes_per_region: 2, ..successor() });
    let node = &cluster.nodes()[0];
    // The last shard is not even this node's.
    for name in ["SHA256SUMS", "manifest.json", "shards/00000.zst", "shards/00031.zst"] {
        let path = folder.join("saved").join(name);
        let good = fs::read(&path).unwrap();
        let mut flipped = good.clone();
        flipped[good.len() / 2] ^= 1;
        for bad in [Some(flipped), Some(good[..good.len() - 2].to_vec()), Some(Vec::new()), None] {
            bad.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            restore(folder, node).fails_in_one_line(1, "backup");
            assert!(!node.data.exists());
        }
        fs::write(&path, good).unwrap();
    }
    let line = format!("restore saved --config {}", node.config.display());
    trellis(folder, &format!("{line} --shards 64")).fails_in_one_line(1, "`shards` to 32");
    assert!(!node.data.exists());

    restore(folder, node).prints(0, "its 16 shards");
    restore(folder, node).fails_in_one_line(1, "not empty");
    fs::write(node.data.join("restoring"), "").unwrap();
    trellis(folder, &format!("serve --config {}", node.config.display()))
        .fails_in_one_line(1, "did not finish");
}
