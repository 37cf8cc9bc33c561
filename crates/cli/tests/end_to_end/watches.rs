//! Streams that outlive a request: watches, and pipelines whose clients do not keep up.

use serde_json::json;
use trellis_api::lists_client::ListsClient;
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{ErrorCode, ReadRequest, Request, Requests};

use crate::harness::*;

#[test]
fn a_watch_resumes_at_another_node_never_goes_backwards_and_ends_on_the_latest() {
    let cluster = Cluster::healthy();
    let list = cluster.list().session();
    let token = list.add(WEST, "milk", 1).token();
    let events = list.watch(EAST, &format!("?token={token}"));
    concurrently(0..4, |_| (0..25).for_each(|_| drop(list.add(WEST, "milk", 1))));
    let mut last = 1;
    for quantity in events.map(|event| event["list"]["items"]["milk"].as_i64().unwrap()) {
        assert!(quantity >= last, "{quantity} after {last}");
        last = quantity;
        if last == 101 {
            return;
        }
    }
    panic!("the watch ended at {last}");
}

#[test]
fn a_client_that_does_not_read_is_refused_and_hurts_no_other() {
    const READS: u64 = 4000;
    let cluster = Cluster::healthy();
    let (long, other) = (cluster.list(), cluster.list());
    concurrently(0..8, |part| {
        (0..50).for_each(|item| drop(long.add(WEST, &format!("{part}-{item:0250}"), 1)))
    });
    let read = |tag| Request {
        tag,
        call: Some(Call::Read(ReadRequest { list: long.name.clone(), ..Default::default() })),
    };
    let refusals = || {
        let metrics = get(&cluster.url(WEST, "/metrics")).text;
        metrics
            .lines()
            .find(|line| line.starts_with("trellis_errors_total{code=\"overloaded\"}"))
            .unwrap()
            .to_owned()
    };
    let before = refusals();

    // Outside `block_on` nothing drives the connection, so nothing is read from it.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (first, mut stream) = runtime.block_on(async {
        let mut lists = ListsClient::connect(format!("http://{}", cluster.grpc(WEST))).await.unwrap();
        let batch = Requests { requests: (1..=READS).map(read).collect() };
        let mut responses = lists.pipeline(tokio_stream::iter([batch])).await.unwrap().into_inner();
        let first = responses.message().await.unwrap().unwrap().responses;
        (first, responses)
    });
    eventually("the stream is refused", || when(refusals(), |now| *now != before));
    other.add(WEST, "milk", 1);
    assert_eq!(other.items(WEST), json!({"milk": 1}));

    let mut answered = first.len() as u64;
    while let Some(batch) = runtime.block_on(stream.message()).unwrap() {
        for response in batch.responses {
            answered += 1;
            match response.answer.unwrap() {
                Answer::Shown(shown) => assert_eq!(shown.list.unwrap().items.len(), 400),
                Answer::Error(error) => assert_eq!(error.code(), ErrorCode::Overloaded),
                other => panic!("{other:?}"),
            }
        }
    }
    assert_eq!(answered, READS);
}
