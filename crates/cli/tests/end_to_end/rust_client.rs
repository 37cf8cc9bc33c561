//! The Rust client against real nodes: sessions, retries and failover.

use serde_json::json;
use tokio::task::JoinSet;
use trellis_client::api::{ErrorCode, Item, Verdict};
use trellis_client::{Client, Options, Route, Session};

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
