//! Rot in the object store costs the rows that it hits, and nothing while any replica has them.

use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde_json::{Value, json};
use tempfile::TempDir;
use trellis_replica::MAX_ID_LEAD;
use trellis_replica::store::{Row, Store, Table};
use trellis_storage::{FileDisk, ObjectStore, Sizes, StoreOptions};

use crate::harness::*;

const PAGE: usize = 4096;
const LISTS: usize = 200;

fn one_shard() -> Cluster {
    Cluster::of(Cluster::config().with("shards", 1))
}

fn item(number: usize) -> String {
    format!("an-item-of-list-{number:04}")
}

fn list(cluster: &Cluster, number: usize) -> List<'_> {
    List::new(cluster, format!("list-{number:04}"))
}

fn fill(cluster: &Cluster, node: &str) {
    concurrently(0..10, |first| {
        (first..LISTS).step_by(10).for_each(|n| _ = list(cluster, n).add(node, &item(n), 2))
    });
}

fn run(cluster: &Cluster, node: &str, line: &str) -> Ended {
    trellis(TempDir::new().unwrap().path(), &format!("{line} --nodes {}", cluster.grpc(node)))
}

/// The command waits until new ids run again.
fn accept_loss(cluster: &Cluster, node: &str) -> Ended {
    let (folder, nodes) = (TempDir::new().unwrap(), cluster.grpc(node).to_string());
    Run::start(folder.path(), &["accept-loss", "--yes", "--nodes", &nodes]).allow(MAX_ID_LEAD).wait()
}

/// A backup makes the node that it copies from write its store.
fn store(cluster: &Cluster, node: &str) {
    assert_ne!(run(cluster, node, &format!("backup saved --node {node}")).code, Some(1));
}

fn store_files(cluster: &Cluster, node: &str) -> Vec<PathBuf> {
    let folder = cluster.node(node).unwrap().data.join("store");
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Changes a byte wherever the text is stored, and with `pages` of two, one that parity would have mended it by.
fn spoil(cluster: &Cluster, node: &str, text: &str, pages: usize) {
    let mut hits = 0;
    for path in store_files(cluster, node) {
        let mut bytes = fs::read(&path).unwrap();
        let places: Vec<_> =
            (0..bytes.len()).filter(|at| bytes[*at..].starts_with(text.as_bytes())).collect();
        for at in places {
            (0..pages).for_each(|page| bytes[at + page * PAGE] ^= 1 << page);
            hits += 1;
        }
        fs::write(path, bytes).unwrap();
    }
    assert!(hits > 0, "{node} has not stored {text}");
}

fn status(cluster: &Cluster, node: &str) -> Reply {
    get(&cluster.url(node, "/v1/status"))
}

fn wait_for(cluster: &Cluster, node: &str, what: &str, test: impl Fn(&Reply) -> bool) {
    eventually(&format!("{node} {what}"), || when(status(cluster, node), |it| it.is_ok() && test(it)));
}

fn wait_until_whole(cluster: &Cluster) {
    for node in EVERY_REGION {
        wait_for(cluster, node, "is scrubbed and whole", |it| {
            it["counters"]["scrub_passes"] != 0 && it["damaged"] == 0 && it["unsettled"] == 0
        });
    }
    run(cluster, WEST, "status --verify").prints(0, "0 differ");
}

fn restart_all(cluster: &Cluster, meanwhile: impl Fn(usize, &str)) {
    EVERY_REGION.into_iter().for_each(|node| store(cluster, node));
    EVERY_REGION.into_iter().for_each(|node| cluster.kill(node).unwrap());
    EVERY_REGION.into_iter().enumerate().for_each(|(number, node)| meanwhile(number, node));
    EVERY_REGION.into_iter().for_each(|node| cluster.start(node).unwrap());
    EVERY_REGION.into_iter().for_each(|node| cluster.wait_until_takes_edits(node).unwrap());
}

fn claim(number: usize, shopper: &str) -> Value {
    json!({"item": item(number), "shopper": shopper, "id": new_id()})
}

#[test]
fn a_node_that_is_cut_off_loses_nothing_to_a_flipped_bit_and_only_a_block_to_worse() {
    let cluster = one_shard();
    cluster.cut_until_known(&["east"]);
    fill(&cluster, EAST);
    eventually("the east has stored every list", || {
        let files: Vec<u8> = store_files(&cluster, EAST).iter().flat_map(fs::read).flatten().collect();
        let files = String::from_utf8_lossy(&files);
        when((0..LISTS).find(|n| !files.contains(&item(*n))), Option::is_none)
    });
    // The checkpoint counts once it is in the catalog.
    wait_for(&cluster, EAST, "has committed it", |it| {
        let on_disk =
            store_files(&cluster, EAST).iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>();
        it["store_bytes"] == on_disk - PAGE as u64
    });
    cluster.kill(EAST).unwrap();
    spoil(&cluster, EAST, &item(7), 1);
    cluster.restart(EAST);
    let sessions: Vec<_> = (0..LISTS).map(|n| list(&cluster, n).session()).collect();
    (0..LISTS).for_each(|n| assert_eq!(sessions[n].items(EAST), json!({item(n): 2})));
    eventually("the scrub rewrites the file", || {
        when(get(&cluster.url(EAST, "/metrics")), |it| it.text.contains("trellis_damaged_files_total 1"))
    });

    cluster.kill(EAST).unwrap();
    spoil(&cluster, EAST, &item(7), 2);
    cluster.restart(EAST);
    let (kept, lost): (Vec<_>, Vec<_>) = (0..LISTS).partition(|n| list(&cluster, *n).get(EAST, "").is_ok());
    assert!(lost.contains(&7) && lost.len() < LISTS / 3, "two blocks are hit, and {lost:?} are lost");
    list(&cluster, 7).get(EAST, "").expect_error("behind");
    list(&cluster, lost[0]).add(EAST, "tea", 1);
    post(&cluster.url(EAST, "/v1/admin/vouch"), "").expect_error("invalid");

    cluster.restart(EAST);
    cluster.heal();
    kept.iter().for_each(|n| list(&cluster, *n).reaches(WEST, &json!({item(*n): 2})));
    list(&cluster, lost[0]).reaches(WEST, &json!({"tea": 1}));
    wait_for(&cluster, EAST, "knows that no copy is left", |it| it["lost"] == 1);
    list(&cluster, lost[1]).get(EAST, "").expect_error("behind");
    wait_for(&cluster, WEST, "has been told of lists that it never knew", |it| it["lost"] == 1);
    // The status counts shards, and the east names the lists one by one. Until then the west is merely stale.
    let read = sessions[lost[1]].get(WEST, "");
    assert!(matches!(read.code(), "behind" | "session_lost"), "{read:?}");
    eventually("the west has been told of them all", || {
        let is_refused = |n: usize| list(&cluster, n).get(WEST, "").code() == "behind";
        when(lost[1..].iter().find(|n| !is_refused(**n)), Option::is_none)
    });
    list(&cluster, lost[1]).post(WEST, "claim", claim(lost[1], "bob")).expect_error("behind");
    assert_eq!(list(&cluster, LISTS).items(WEST), json!({}));

    run(&cluster, WEST, "accept-loss --yes --no-wait").prints(0, "Accepted");
    wait_until_whole(&cluster);
    [EAST, WEST].into_iter().for_each(|node| assert_eq!(list(&cluster, lost[1]).items(node), json!({})));
    assert!(
        store_files(&cluster, EAST).iter().any(|path| path.extension().is_some_and(|it| it == "damaged"))
    );
}

#[test]
fn rot_in_one_shard_on_all_five_disks_costs_nothing() {
    let cluster = one_shard();
    fill(&cluster, WEST);
    let claims: Vec<_> = (0..LISTS).map(|n| claim(n, &format!("shopper-{n:04}"))).collect();
    let outcome =
        |node, n: usize| list(&cluster, n).decide(node, "claim", claims[n].clone()).bytes_of("outcome");
    let outcomes = concurrently(0..LISTS, |n| outcome(WEST, n));
    // The name is in the list's row and in its outcome.
    restart_all(&cluster, |number, node| spoil(&cluster, node, &format!("shopper-{:04}", number * 40), 2));
    for (number, node) in EVERY_REGION.into_iter().enumerate() {
        assert_eq!(outcome(node, number * 40), outcomes[number * 40]);
        assert_eq!(
            list(&cluster, number * 40).claim(node, &item(number * 40), "bob")["outcome"]["verdict"],
            "lost"
        );
    }
    wait_until_whole(&cluster);
    for node in EVERY_REGION {
        let counters = status(&cluster, node)["counters"].clone();
        assert!(counters["holes_repaired"] != 0 && counters["differences_repaired"] == 0, "{counters}");
    }
    assert_eq!(concurrently(0..LISTS, |n| outcome(EVERY_REGION[n % 5], n)), outcomes);
}

#[test]
fn a_list_with_no_copy_left_answers_with_an_error_until_the_loss_is_accepted() {
    let cluster = one_shard();
    let (doomed, won) = (list(&cluster, 0), claim(0, "ann"));
    doomed.add(WEST, &item(0), 2);
    doomed.decide(WEST, "claim", won.clone());
    restart_all(&cluster, |_, node| spoil(&cluster, node, &item(0), 2));
    for node in EVERY_REGION {
        doomed.get(node, "").expect_error("behind");
        wait_for(&cluster, node, "knows that no copy is left", |it| it["lost"] == 1);
        doomed.post(node, "claim", claim(0, "bob")).expect_error("behind");
        doomed.post(node, "claim", won.clone()).expect_error("behind");
    }
    let other = list(&cluster, 1).session();
    other.add(EAST, "milk", 1);
    assert_eq!(other.claim(WEST, "milk", "ann")["outcome"]["verdict"], "won");
    assert_eq!(run(&cluster, WEST, "status --verify").code, Some(1));

    // What is known of the damage must outlast a restart, and a replica that comes back empty must not hide it.
    cluster.restart(WEST);
    cluster.kill(EAST).unwrap();
    cluster.wipe_disk(EAST).unwrap();
    cluster.restart(EAST);
    [WEST, EAST].into_iter().for_each(|node| assert_eq!(doomed.get(node, "").status, 503));
    assert_eq!(run(&cluster, WEST, "accept-loss").code, Some(1));
    accept_loss(&cluster, WEST).prints(0, "Accepted");
    wait_until_whole(&cluster);
    doomed.add(EAST, "tea", 1);
    assert_eq!(doomed.claim(EAST, "tea", "bob")["outcome"]["verdict"], "won");
}

#[test]
fn rows_that_are_missing_without_any_damage_are_found_by_comparing() {
    let cluster = one_shard();
    let (claimed, won) = (list(&cluster, 0), claim(0, "ann"));
    [0, 1].into_iter().for_each(|n| _ = list(&cluster, n).add(WEST, &item(n), 2));
    let outcome = claimed.decide(WEST, "claim", won.clone()).bytes_of("outcome");
    list(&cluster, 1).settles_on(json!({item(1): 2}));
    store(&cluster, EAST);
    cluster.kill(EAST).unwrap();
    let disk = FileDisk::open(&cluster.node(EAST).unwrap().data.join("store")).unwrap();
    let store =
        ObjectStore::open_on(std::sync::Arc::new(disk), StoreOptions { memory_bytes: 0 }, Sizes::USUAL)
            .unwrap();
    let mut deletions = Vec::new();
    for (table, name) in [(Table::Outcomes, b"list-0000"), (Table::Objects, b"list-0001")] {
        let mut delete = |key: &[u8], _: &[u8]| {
            let is_named = key.windows(name.len()).any(|part| part == name);
            deletions.extend(is_named.then(|| Row { table, key: key.into(), value: None }));
            ControlFlow::Continue(())
        };
        store.scan(table, &[][..]..&[1][..], false, &mut delete).unwrap();
    }
    store.write(deletions).unwrap();

    // Behind a cut it can compare with nobody, so the commands see the gaps first.
    cluster.cut(&["east"]);
    cluster.restart(EAST);
    let verified = run(&cluster, WEST, "status --verify");
    verified.prints(1, "\"list-0000\" has the same edits but other contents or outcomes at east-1");
    verified.prints(1, "\"list-0001\" is behind at east-1");
    run(&cluster, EAST, "backup saved --node east-1").prints(0, "7 objects and 6 outcomes");

    cluster.heal();
    eventually("both are repaired", || {
        list(&cluster, 2).add(WEST, "milk", 1);
        when(status(&cluster, EAST), |it| it["counters"]["differences_repaired"] == 2)
    });
    wait_until_whole(&cluster);
    assert_eq!(list(&cluster, 1).items(EAST), json!({item(1): 2}));
    assert_eq!(claimed.decide(EAST, "claim", won).bytes_of("outcome"), outcome);
}

#[test]
fn nobody_can_vouch_for_a_disk_that_has_lost_its_store_or_a_part_of_its_log() {
    let cluster = one_shard();
    let data = cluster.node(WEST).unwrap().data.clone();
    let losses: [&dyn Fn(); 2] = [&|| fs::remove_dir_all(data.join("store")).unwrap(), &|| {
        fs::remove_dir_all(data.join("log")).unwrap()
    }];
    for lose in losses {
        store(&cluster, WEST);
        cluster.cut_until_known(&["south", "east"]);
        cluster.kill(WEST).unwrap();
        lose();
        cluster.restart(WEST);
        post(&cluster.url(WEST, "/v1/admin/vouch"), "").expect_error("invalid");
        assert_eq!(status(&cluster, WEST)["rejoining"], 1);
        cluster.heal();
        wait_for(&cluster, WEST, "has made up for it", |it| it["unsettled"] == 0 && it["forgetful"] == 0);
    }
}

#[test]
fn stores_whose_logs_are_all_gone_make_no_second_winner_until_the_loss_is_accepted() {
    let cluster = one_shard();
    let list = list(&cluster, 0);
    list.add(WEST, "milk", 1);
    list.settles_on(json!({"milk": 1}));
    EVERY_REGION.into_iter().for_each(|node| store(&cluster, node));
    list.claim(WEST, "milk", "ann");
    cluster.kill_all();
    cluster.nodes().iter().for_each(|node| fs::remove_dir_all(node.data.join("log")).unwrap());
    // A restart must not make them forget what they lack.
    for _ in 0..2 {
        cluster.kill_all();
        EVERY_REGION.into_iter().for_each(|node| cluster.start(node).unwrap());
        EVERY_REGION.into_iter().for_each(|node| cluster.wait_until_takes_edits(node).unwrap());
        list.add(WEST, "tea", 1);
        for _ in 0..3 {
            let claim = list.post(WEST, "claim", json!({"item": "milk", "shopper": "bob"}));
            assert!(!claim.is_ok(), "{claim:?}");
        }
    }
    run(&cluster, WEST, "status").prints(0, "trellis accept-loss");
    accept_loss(&cluster, WEST).prints(0, "Accepted");
    assert_eq!(list.claim(WEST, "tea", "bob")["outcome"]["verdict"], "won");
}

#[test]
fn a_majority_of_empty_disks_makes_no_second_winner_until_the_loss_is_accepted() {
    let cluster = one_shard();
    let list = list(&cluster, 0);
    list.add(WEST, "milk", 1);
    list.settles_on(json!({"milk": 1}));
    let (emptied, absent) = EVERY_REGION.split_at(3);
    absent.iter().for_each(|node| cluster.kill(node).unwrap());
    assert_eq!(list.claim(emptied[0], "milk", "ann")["outcome"]["verdict"], "won");
    for node in emptied {
        cluster.kill(node).unwrap();
        fs::remove_dir_all(&cluster.node(node).unwrap().data).unwrap();
    }
    EVERY_REGION.into_iter().rev().for_each(|node| cluster.start(node).unwrap());
    for node in EVERY_REGION {
        cluster.wait_until_takes_edits(node).unwrap();
        wait_for(&cluster, node, "has noticed", |it| it["forgetful"] == 1);
        let claim = list.post(node, "claim", json!({"item": "milk", "shopper": "bob"}));
        assert!(!claim.is_ok(), "{claim:?}");
    }
    run(&cluster, absent[0], "status").prints(0, "trellis accept-loss");
    accept_loss(&cluster, absent[0]).prints(0, "Accepted");
    assert_eq!(list.claim(absent[0], "milk", "bob")["outcome"]["verdict"], "won");
}

/// Changes so many bytes from wherever the text is in the log, and if that is more than one, their parity too.
/// A checkpoint may have let go of it already.
fn spoil_log(cluster: &Cluster, node: &str, text: &str, length: usize) {
    const STRIPE: usize = 32 * PAGE;
    let folder = cluster.node(node).unwrap().data.join("log");
    if length > 1 {
        let mut tail = fs::read(folder.join("tail")).unwrap();
        tail.iter_mut().skip(PAGE / 2).for_each(|byte| *byte ^= 1);
        fs::write(folder.join("tail"), tail).unwrap();
    }
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(text.len()).position(|part| part == text.as_bytes()) {
            bytes[at..at + length].iter_mut().for_each(|byte| *byte ^= 1);
            let trailer = (at + 1).next_multiple_of(STRIPE) - 2 * PAGE;
            bytes.get_mut(trailer).filter(|_| length > 1).into_iter().for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn rot_in_all_five_logs_makes_no_second_winner() {
    let cluster = one_shard();
    let long = "x".repeat(250);
    for (number, length) in [(0, 1), (1, long.len())] {
        let (list, marker) = (list(&cluster, number).session(), format!("{number}{long}"));
        list.add(WEST, &marker, 1);
        list.settles_on(json!({&marker: 1}));
        list.add(WEST, &item(number), 1);
        list.claim(WEST, &item(number), "ann");
        EVERY_REGION.into_iter().for_each(|node| _ = list.read(node));
        EVERY_REGION.into_iter().for_each(|node| cluster.kill(node).unwrap());
        EVERY_REGION.into_iter().for_each(|node| spoil_log(&cluster, node, &marker, length));
        EVERY_REGION.into_iter().for_each(|node| cluster.start(node).unwrap());
        EVERY_REGION.into_iter().for_each(|node| cluster.wait_until_takes_edits(node).unwrap());
        let stranger = self::list(&cluster, number);
        if length == 1 {
            assert_eq!(stranger.claim(EAST, &item(number), "bob")["outcome"]["holder"], "ann");
            EVERY_REGION.into_iter().for_each(|node| assert_eq!(status(&cluster, node)["forgetful"], 0));
        } else {
            stranger.add(EAST, &item(number), 1);
            for node in EVERY_REGION {
                let reply = stranger.post(node, "claim", claim(number, "bob"));
                assert!(!reply.is_ok() || reply["outcome"]["holder"] == "ann", "{reply:?}");
            }
        }
    }
    // If the claim is in no log that can be replayed, nothing is ordered until then.
    assert_eq!(accept_loss(&cluster, WEST).code, Some(0));
    assert_eq!(list(&cluster, 0).claim(EAST, &item(0), "bob")["outcome"]["verdict"], "lost");
}

#[test]
fn five_damaged_logs_show_no_list_from_before_the_damage() {
    const CLAIMED: usize = 32;
    // A shard that some node has just stored stays whole, so there are many.
    let cluster = Cluster::of(Cluster::config().with("shards", 16));
    let (first, marker) = (list(&cluster, CLAIMED), "x".repeat(250));
    first.add(WEST, &marker, 1);
    first.settles_on(json!({&marker: 1}));
    concurrently(0..CLAIMED, |number| {
        let list = list(&cluster, number);
        list.add(WEST, "milk", 1);
        list.claim(WEST, "milk", "ann");
        // A claim is at first only held, and no log then knows it for decided.
        (0..5).for_each(|_| _ = list.claim(WEST, "milk", "bob"));
    });
    cluster.kill_all();
    EVERY_REGION.into_iter().for_each(|node| spoil_log(&cluster, node, &marker, marker.len()));
    EVERY_REGION.into_iter().for_each(|node| cluster.start(node).unwrap());
    EVERY_REGION.into_iter().for_each(|node| cluster.wait_until_takes_edits(node).unwrap());
    for number in 0..CLAIMED {
        eventually("the list is refused or whole", || {
            when(list(&cluster, number).get(EAST, ""), |it| {
                it.text.contains("behind") || it.text.contains("ann")
            })
        });
    }
}

/// Zeroes so many pages of the log, from each one that has the text. Returns how many had it.
fn zero_log_pages(cluster: &Cluster, node: &str, text: &str, pages: usize) -> usize {
    let mut hits = 0;
    for entry in fs::read_dir(cluster.node(node).unwrap().data.join("log")).unwrap() {
        let path = entry.unwrap().path();
        // A node that runs may have recycled it meanwhile.
        let (Ok(bytes), Ok(file)) = (fs::read(&path), fs::File::options().write(true).open(&path)) else {
            continue;
        };
        let places = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(text.as_bytes()));
        for at in places.filter(|_| path.extension().is_some_and(|it| it == "log")) {
            file.write_all_at(&vec![0; pages * PAGE], (at / PAGE * PAGE) as u64).unwrap();
            hits += 1;
        }
    }
    hits
}

/// Writes more than two pages to the log of every node in reach, so that no hole reaches from before it to after it.
fn pad_logs(cluster: &Cluster, nodes: &[&str], round: usize) {
    let padding = List::new(cluster, format!("padding-{round}"));
    let items: serde_json::Map<_, _> = (0..40).map(|n| (format!("{n:0250}"), json!(1))).collect();
    items.keys().for_each(|item| _ = padding.add(nodes[0], item, 1));
    nodes.iter().for_each(|node| padding.reaches(node, &Value::Object(items.clone())));
}

fn shopper(number: usize) -> String {
    format!("the-shopper-of-list-{number}")
}

/// Each of three lists gets a claim that only these three nodes have, with pages between one claim and the next.
fn claims_of_a_bare_majority(cluster: &Cluster, near: [&str; 3]) {
    (0..3).for_each(|n| _ = list(cluster, n).add(WEST, &item(n), 1));
    (0..3).for_each(|n| _ = list(cluster, n).settles_on(json!({item(n): 1})));
    cluster.cut_until_known(&["south", "east"]);
    for n in 0..3 {
        pad_logs(cluster, &near, n);
        assert_eq!(list(cluster, n).claim(WEST, &item(n), &shopper(n))["outcome"]["verdict"], "won");
    }
    pad_logs(cluster, &near, 3);
    near.into_iter().for_each(|node| cluster.kill(node).unwrap());
}

#[test]
fn logs_with_holes_beyond_parity_are_pieced_together_from_one_copy_of_each_claim() {
    let (cluster, near) = (one_shard(), [WEST, CENTRAL, NORTH]);
    claims_of_a_bare_majority(&cluster, near);
    for (n, node) in (0..3).flat_map(|n| [(n, near[n]), (n, near[(n + 1) % 3])]) {
        zero_log_pages(&cluster, node, &shopper(n), 2);
    }
    cluster.heal();
    near.into_iter().for_each(|node| cluster.start(node).unwrap());
    near.into_iter().for_each(|node| cluster.wait_until_takes_edits(node).unwrap());
    for n in 0..3 {
        assert_eq!(list(&cluster, n).claim(EAST, &item(n), "bob")["outcome"]["holder"], shopper(n));
    }
    wait_until_whole(&cluster);
}

#[test]
fn accepting_the_loss_of_one_entry_costs_no_later_claim() {
    let (cluster, near) = (one_shard(), [WEST, CENTRAL, NORTH]);
    claims_of_a_bare_majority(&cluster, near);
    near.into_iter().for_each(|node| _ = zero_log_pages(&cluster, node, &shopper(0), 2));
    cluster.heal();
    near.into_iter().for_each(|node| cluster.start(node).unwrap());
    near.into_iter().for_each(|node| cluster.wait_until_takes_edits(node).unwrap());
    for node in near {
        cluster.wait_until_takes_edits(node).unwrap();
        wait_for(&cluster, node, "has rejoined", |it| it["rejoining"] == 0);
    }
    // A checkpoint may have saved the entry.
    let reply = list(&cluster, 0).post(EAST, "claim", claim(0, "bob"));
    assert!(!reply.is_ok() || reply["outcome"]["holder"] == shopper(0), "{reply:?}");
    assert_eq!(accept_loss(&cluster, WEST).code, Some(0));
    for n in 1..3 {
        assert_eq!(list(&cluster, n).claim(EAST, &item(n), "bob")["outcome"]["holder"], shopper(n));
    }
}

#[test]
fn a_lone_log_loses_nothing_to_one_page_and_only_their_own_edits_to_more() {
    let cluster = one_shard();
    cluster.cut_until_known(&["east"]);
    for n in 0..3 {
        list(&cluster, 0).add(EAST, &item(n), 1);
        pad_logs(&cluster, &[EAST], n);
    }
    list(&cluster, 0).add(EAST, &item(3), 1);
    cluster.kill(EAST).unwrap();
    zero_log_pages(&cluster, EAST, &item(3), 1);
    cluster.restart(EAST);
    assert_eq!(list(&cluster, 0).items(EAST), json!({item(0): 1, item(1): 1, item(2): 1, item(3): 1}));

    for n in 4..7 {
        pad_logs(&cluster, &[EAST], n);
        list(&cluster, 0).add(EAST, &item(n), 1);
    }
    cluster.kill(EAST).unwrap();
    zero_log_pages(&cluster, EAST, &item(5), 2);
    cluster.heal();
    cluster.restart(EAST);
    eventually("every other edit has spread", || {
        when(list(&cluster, 0).items(WEST), |items| [0, 1, 2, 3, 4, 6].iter().all(|n| items[item(*n)] == 1))
    });
}

#[test]
fn a_hole_that_the_scrub_has_found_in_the_log_costs_nothing_in_a_crash() {
    let cluster = one_shard();
    cluster.cut_until_known(&["east"]);
    // A checkpoint may let go of a round before the scrub gets to it.
    let mut rounds = 0;
    eventually("the scrub finds a hole", || {
        list(&cluster, rounds).add(EAST, &item(rounds), 1);
        pad_logs(&cluster, &[EAST], rounds);
        zero_log_pages(&cluster, EAST, &item(rounds), 2);
        rounds += 1;
        when(get(&cluster.url(EAST, "/metrics")), |it| !it.text.contains("trellis_log_damage_total 0"))
    });
    eventually("the log is let go of", || {
        when(get(&cluster.url(EAST, "/metrics")), |it| it.text.contains("trellis_log_bytes 0"))
    });
    cluster.kill(EAST).unwrap();
    cluster.restart(EAST);
    (0..rounds).for_each(|n| assert_eq!(list(&cluster, n).items(EAST), json!({item(n): 1})));
}
