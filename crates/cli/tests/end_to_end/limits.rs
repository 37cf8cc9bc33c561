//! When something runs out: a node's disk, or its patience with a client that does not read.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use serde_json::json;
use tokio_stream::wrappers::ReceiverStream;
use trellis_api::lists_client::ListsClient;
use trellis_api::request::Call;
use trellis_api::{ReadRequest, Request, Requests};

use crate::harness::{Cluster, EAST, WEST, block_on, concurrently, eventually, get, trellis, when};

/// A file system in memory, mounted over a folder until it is dropped.
struct SmallDisk(PathBuf);

impl SmallDisk {
    fn mount(folder: &Path) -> Option<Self> {
        let mounted =
            Command::new("mount").args(["-t", "tmpfs", "-o", "size=128m", "tmpfs"]).arg(folder).output();
        mounted.is_ok_and(|output| output.status.success()).then(|| Self(folder.into()))
    }

    /// Takes every last byte, as another program on the machine might.
    fn fill(&self) {
        let mut filler = std::fs::File::create(self.0.join("filler")).unwrap();
        let error = std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    }

    fn make_room(&self) {
        std::fs::remove_file(self.0.join("filler")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

#[test]
fn a_full_disk_refuses_edits_serves_reads_and_recovers_when_there_is_room() {
    let cluster = Cluster::healthy();
    cluster.kill(EAST).unwrap();
    let Some(disk) = SmallDisk::mount(&cluster.node(EAST).unwrap().data) else {
        return eprintln!("skipped: only root can mount the small disk that this test needs");
    };
    cluster.restart(EAST);
    cluster.heal();
    let list = cluster.list();
    list.add(EAST, "milk", 1);
    list.settles_on(json!({"milk": 1}));

    disk.fill();
    eventually("it knows", || when(get(&cluster.url(EAST, "/readyz")), |reply| !reply.is_ok()));
    // Long enough for every shard's checkpoint to come due.
    for _ in 0..35 {
        list.post(EAST, "add", json!({"item": "refused"})).expect_error("disk_full");
        assert_eq!(list.items(EAST)["milk"], 1);
        std::thread::sleep(Duration::from_secs(1));
    }
    list.add(WEST, "eggs", 2);
    assert_eq!(list.claim(WEST, "milk", "ann").outcome()["verdict"], "won");

    disk.make_room();
    cluster.wait_until_takes_edits(EAST).unwrap();
    list.add(EAST, "tea", 3);
    assert_eq!(list.claim(EAST, "milk", "bob").outcome()["holder"], "ann");
    list.settles_on(json!({"eggs": 2, "milk": 1, "tea": 3}));
}

#[test]
fn a_catch_up_that_meets_a_full_disk_ends_once_there_is_room() {
    let cluster = Cluster::healthy();
    cluster.kill(EAST).unwrap();
    let Some(disk) = SmallDisk::mount(&cluster.node(EAST).unwrap().data) else {
        return eprintln!("skipped: only root can mount the small disk that this test needs");
    };
    concurrently(0..16, |_| (0..250).for_each(|_| drop(cluster.list().add(WEST, "milk", 1))));
    cluster.restart(EAST);
    for _ in 0..3 {
        std::thread::sleep(Duration::from_millis(700));
        disk.fill();
        eventually("it knows", || when(get(&cluster.url(EAST, "/readyz")), |reply| !reply.is_ok()));
        concurrently(0..16, |_| (0..100).for_each(|_| drop(cluster.list().add(WEST, "milk", 1))));
        cluster.list().claim(WEST, "milk", "ann");
        disk.make_room();
        cluster.wait_until_takes_edits(EAST).unwrap();
    }
    let verify = format!("status --verify --nodes {}", cluster.grpc(WEST));
    eventually("all replicas are alike", || when(trellis(cluster.dir(), &verify), |it| it.code == Some(0)));
    cluster.wait_until_takes_claims(EAST).unwrap();
}

#[test]
fn a_client_that_never_reads_hurts_only_itself() {
    const ITEMS: usize = 400;
    const MOST_GROWTH: u64 = 256 << 20;
    let cluster = Cluster::healthy();
    let large = cluster.list();
    concurrently(0..8, |start| {
        (start..ITEMS).step_by(8).for_each(|item| drop(large.add(WEST, &format!("{item:250}"), 1)))
    });
    let memory = || cluster.usage(WEST).unwrap().rss_bytes;
    let before = memory();

    // Each batch asks for 100 MB of answers.
    let read = Call::Read(ReadRequest { list: large.name.clone(), ..Default::default() });
    let batch =
        Requests { requests: (1..=1000).map(|tag| Request { tag, call: Some(read.clone()) }).collect() };
    block_on(async {
        let mut lists = ListsClient::connect(format!("http://{}", cluster.grpc(WEST))).await.unwrap();
        let (batches, outgoing) = tokio::sync::mpsc::channel(1);
        let _never_read = lists.pipeline(ReceiverStream::new(outgoing)).await.unwrap();
        let mut sent = 0;
        while batches.send_timeout(batch.clone(), Duration::from_secs(3)).await.is_ok() {
            sent += 1;
            assert!(sent < 10_000, "the node goes on taking requests whose answers are not read");
        }

        let other = cluster.list().session();
        other.add(WEST, "milk", 1);
        assert_eq!(other.claim(WEST, "milk", "ann").outcome()["verdict"], "won");
        assert_eq!(large.items(WEST).as_object().unwrap().len(), ITEMS);
        assert!(memory() < before + MOST_GROWTH, "it grew from {before} to {} bytes", memory());
    });
}
