//! The Rust client against real nodes: sessions, retries and failover.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use serde_json::json;
use tokio::task::JoinSet;
use trellis_client::api::request::Call;
use trellis_client::api::{AddRequest, ErrorCode, Item, RemoveRequest, Verdict};
use trellis_client::{Client, Observer, Options, Route, Session, Submission};

use crate::harness::*;

/// A session that starts out at the west.
async fn session(cluster: &Cluster, list: &List<'_>) -> Session {
    let options = Options { region: Some("west".into()), deadline: PATIENCE, ..Options::default() };
    Client::connect(&[cluster.grpc(WEST)], options).await.unwrap().session(list.name.as_str())
}

fn at(session: &Session, node: &str) -> Session {
    session.via(Route::Node(node.into()))
}

fn milk(quantity: i64) -> [Item; 1] {
    [Item { name: "milk".into(), quantity }]
}

#[test]
fn a_session_sees_its_concurrent_edits_wherever_it_goes() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    block_on(async {
        let ann = session(&cluster, &list).await;
        let adds =
            EVERY_REGION.repeat(10).into_iter().map(|node| at(&ann, node).add("milk", 1).into_future());
        for added in adds.collect::<JoinSet<_>>().join_all().await {
            added.unwrap();
        }
        assert_eq!(at(&ann, EAST).read().await.unwrap().list.unwrap().items, milk(50));
        let won = ann.claim("milk", "ann").sync(trellis_client::api::Sync::Session).await.unwrap();
        assert_eq!(won.outcome.as_ref().unwrap().quantity(), 50);
        assert_eq!(at(&ann, SOUTH).outcome(won.id).await.unwrap().outcome, won.outcome);
        assert_eq!(ann.add("", 1).await.unwrap_err().code(), ErrorCode::Invalid);
    });
}

#[test]
fn a_session_and_its_watch_move_on_when_their_node_dies_or_freezes() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    block_on(async {
        let ann = session(&cluster, &list).await;
        let mut watch = ann.watch();
        ann.add("milk", 1).await.unwrap();
        assert_eq!(watch.next().await.unwrap().list.unwrap().items, milk(1));
        list.settles_on(json!({"milk": 1}));

        cluster.kill(WEST).unwrap();
        cluster.pause(CENTRAL).unwrap();
        ann.add("milk", 2).await.unwrap();
        while watch.next().await.unwrap().list.unwrap().items != milk(3) {}
        cluster.resume(CENTRAL).unwrap();
    });
    list.settles_on(json!({"milk": 3}));
}

#[test]
fn a_claim_leaves_a_minority_unless_it_is_pinned_there() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    list.settles_on(json!({"milk": 1}));
    cluster.cut_until_known(&["west"]);
    list.claim(EAST, "eggs", "bob");
    block_on(async {
        let ann = session(&cluster, &list).await;
        assert_eq!(at(&ann, WEST).claim("milk", "ann").await.unwrap_err().code(), ErrorCode::NoMajority);
        let outcome = ann.claim("milk", "ann").await.unwrap().outcome.unwrap();
        assert_eq!((outcome.verdict(), outcome.position), (Verdict::Won, 2));
    });
}

fn bare(call: Call) -> Submission {
    Submission { call, route: Route::Node(WEST.into()), session: 0 }
}

#[test]
fn a_bare_edit_that_its_writer_and_number_name_counts_once() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    block_on(async {
        let client = Client::connect(&[cluster.grpc(WEST)], Options::default()).await.unwrap();
        let (item, writer) = ("milk".into(), "ann's phone".into());
        let add = AddRequest { list: list.name.clone(), item, writer, number: 1, ..Default::default() };
        for _ in 0..2 {
            client.call(bare(Call::Add(add.clone()))).await.unwrap();
        }
        assert_eq!(
            at(&client.session(list.name.as_str()), WEST).read().await.unwrap().list.unwrap().items,
            milk(1)
        );
    });
}

#[test]
fn a_bare_remove_takes_what_its_replica_had_and_nothing_that_is_added_after_the_call() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 5);
    let copies = Arc::new(Mutex::new(Vec::new()));
    let noted = copies.clone();
    let observer: Observer = Arc::new(move |attempt| {
        if let Call::Remove(remove) = attempt.call {
            noted.lock().unwrap().push(remove.clone());
        }
    });
    block_on(async {
        let options = Options { observer: Some(observer), deadline: PATIENCE, ..Options::default() };
        let client = Client::connect(&[cluster.grpc(WEST)], options).await.unwrap();
        let remove = RemoveRequest { list: list.name.clone(), item: "milk".into(), ..Default::default() };
        client.call(bare(Call::Remove(remove.clone()))).await.unwrap();
        assert_eq!(
            at(&client.session(list.name.as_str()), WEST).read().await.unwrap().list.unwrap().items,
            []
        );
        let ann = at(&client.session(list.name.as_str()), WEST);
        ann.add("milk", 2).await.unwrap();
        // Each copy arrives again, under an id that the node cannot recognise.
        let sent = copies.lock().unwrap().clone();
        assert_eq!(sent.len(), 2, "one is stale, and one refreshed");
        for copy in sent {
            let _ = client.call(bare(Call::Remove(RemoveRequest { id: client.new_id(), ..copy }))).await;
        }
        // Under the caller's id and with no token it could take nothing, so it is not acknowledged.
        let blind = client.call(bare(Call::Remove(RemoveRequest { id: client.new_id(), ..remove }))).await;
        assert_eq!(blind.unwrap_err().last().code(), ErrorCode::StaleToken);
        assert_eq!(ann.read().await.unwrap().list.unwrap().items, milk(2));
    });
}

#[test]
fn a_watch_that_is_cancelled_at_every_wait_still_shows_its_list() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    block_on(async {
        let (mut watch, began) = (at(&session(&cluster, &list).await, WEST).watch(), Instant::now());
        // As in a `select!` with a screen's frames, at a node that is further away than a frame lasts.
        loop {
            if let Some(shown) = watch.next().now_or_never() {
                return assert_eq!(shown.unwrap().list.unwrap().items, milk(1));
            }
            assert!(began.elapsed() < PATIENCE, "neither a list nor an error");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    });
}

#[test]
fn a_call_that_meets_a_stop_is_refused_though_the_next_process_keeps_its_port_silent() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let options = Options { deadline: Duration::from_secs(2), ..Options::default() };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect(&[cluster.grpc(WEST)], options)).unwrap();
    let ann = at(&client.session(list.name.as_str()), WEST);
    eventually("the link is live", || runtime.block_on(async { ann.read().await }).map_err(Box::new));
    cluster.stop(WEST).unwrap();
    let _starting = std::net::TcpListener::bind(cluster.grpc(WEST)).unwrap();
    let claimed = runtime.block_on(async { ann.claim("milk", "ann").await });
    assert!(matches!(claimed, Err(trellis_client::Error::Refused(_))), "{claimed:?}");
}
