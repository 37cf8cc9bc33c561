//! Fifty thousand watches on one node. With `--nocapture` it also says what they cost.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tonic::Streaming;
use tonic::transport::Channel;
use trellis_api::lists_client::ListsClient;
use trellis_api::{AddRequest, Shown, WatchRequest};
use trellis_demo::ClusterConfig;

use crate::harness::*;

const WATCHES: usize = 50_000;
/// One list has a tenth of the watches. The others have a family's worth each.
const CROWD: usize = 5000;
const FAMILY: usize = 5;
const CONNECTIONS: usize = 50;
const AT_ONCE: usize = 200;
/// Long enough for a watch that is passed on to renew its wait, and for one that cannot to give up.
const QUIET: Duration = Duration::from_secs(10);

fn list_of(watch: usize) -> String {
    format!("watched-{}", if watch < CROWD { 0 } else { watch / FAMILY })
}

async fn connect(cluster: &Cluster, node: &str) -> ListsClient<Channel> {
    ListsClient::connect(format!("http://{}", cluster.grpc(node))).await.unwrap()
}

/// A node that sheds a request has done no wrong. One that drops a watch has.
async fn patiently<T>(mut call: impl AsyncFnMut() -> tonic::Result<tonic::Response<T>>) -> T {
    loop {
        match call().await {
            Ok(response) => return response.into_inner(),
            Err(status) => {
                assert_eq!(trellis_api::Error::from(status).code(), trellis_api::ErrorCode::Overloaded)
            }
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn items(watch: &mut Streaming<Shown>) -> usize {
    watch.message().await.unwrap().expect("the watch is open").list.unwrap().items.len()
}

fn open_watches(cluster: &Cluster) -> f64 {
    let metrics = get(&cluster.url(WEST, "/metrics")).text;
    metrics.lines().find_map(|line| line.strip_prefix("trellis_watches ")?.parse().ok()).unwrap_or(f64::NAN)
}

#[test]
fn at_a_node_that_holds_the_lists() {
    every_watch_sees_an_edit_from_another_region(Cluster::config());
}

/// With one thread, so that all of them wait in one worker.
#[test]
fn at_a_node_that_passes_most_of_them_on() {
    let config = ClusterConfig { nodes_per_region: 4, ..Cluster::config().with("threads", 1) };
    every_watch_sees_an_edit_from_another_region(config);
}

fn every_watch_sees_an_edit_from_another_region(config: ClusterConfig) {
    let cluster = Cluster::launch(config);
    let began = Instant::now();
    let report =
        |stage| println!("{stage} after {:.1?}: {:?}", began.elapsed(), cluster.usage(WEST).unwrap());
    report("started");
    block_on(async {
        let nodes: Vec<_> = stream::iter(0..CONNECTIONS).then(|_| connect(&cluster, WEST)).collect().await;
        let open = async |number: usize| {
            let (mut node, list) = (nodes[number % CONNECTIONS].clone(), list_of(number));
            let request = WatchRequest { list, token: String::new() };
            let mut watch = patiently(async || node.watch(request.clone()).await).await;
            assert_eq!(items(&mut watch).await, 0);
            watch
        };
        let mut watches: Vec<_> =
            stream::iter(0..WATCHES).map(open).buffer_unordered(AT_ONCE).collect().await;
        report("open");
        tokio::time::sleep(QUIET).await;
        assert_eq!(open_watches(&cluster), WATCHES as f64);
        report("quiet");

        let east = connect(&cluster, EAST).await;
        let edit = async |number| {
            let request = AddRequest { list: list_of(number), item: "milk".into(), ..Default::default() };
            patiently(async || east.clone().add(request.clone()).await).await;
        };
        stream::iter([0].into_iter().chain((CROWD..WATCHES).step_by(FAMILY)))
            .for_each_concurrent(AT_ONCE, edit)
            .await;
        report("edited");
        for watch in &mut watches {
            assert_eq!(items(watch).await, 1);
        }
        report("seen by all");
    });
    eventually("the watches are let go", || when(open_watches(&cluster), |open| *open == 0.0));
}
