//! The second type: additions that merge, and takes and resets in one order.

use serde_json::{Value, json};
use trellis_api::counters_client::CountersClient;
use trellis_api::{
    CounterAddRequest, CounterOutcomeRequest, CounterReadRequest, CounterResetRequest, CounterTakeRequest,
};

use crate::harness::*;

struct Counter<'a> {
    cluster: &'a Cluster,
    name: String,
}

impl<'a> Counter<'a> {
    fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, name: format!("counter-{}", new_id()) }
    }

    fn url(&self, node: &str, rest: &str) -> String {
        self.cluster.url(node, &format!("/v1/counters/{}{rest}", self.name))
    }

    fn post(&self, node: &str, verb: &str, body: &Value) -> Reply {
        post(&self.url(node, &format!("/{verb}")), body.to_string())
    }

    fn add(&self, node: &str, amount: i64) -> Reply {
        self.post(node, "add", &json!({"amount": amount})).expect_ok()
    }

    fn decide(&self, node: &str, verb: &str, mut body: Value) -> Reply {
        body.as_object_mut().unwrap().entry("id").or_insert_with(|| new_id().into());
        eventually("it is decided", || when(self.post(node, verb, &body), |reply| !reply.may_pass()))
            .expect_ok()
    }

    fn settles_on(&self, value: i64, position: u64) {
        for node in EVERY_REGION {
            eventually(&format!("{node} shows {value}"), || {
                when(get(&self.url(node, "")), |reply| {
                    reply["counter"] == json!({"value": value, "position": position})
                })
            });
        }
    }
}

#[test]
fn rivals_in_every_region_take_the_whole_stock_and_no_more() {
    let cluster = Cluster::healthy();
    let stock = Counter::new(&cluster);
    concurrently(EVERY_REGION, |node| stock.add(node, 4));
    let take = json!({"amount": 3, "sync": "all"});
    let rivals = EVERY_REGION.into_iter().chain(EVERY_REGION);
    let mut outcomes = concurrently(rivals, |node| stock.decide(node, "take", take.clone()).outcome());
    outcomes.sort_by_key(|outcome| outcome["position"].as_u64());
    let taken: Vec<_> = outcomes.iter().map(|outcome| outcome["taken"].as_i64().unwrap()).collect();
    assert_eq!(taken, [3, 3, 3, 3, 3, 3, 2, 0, 0, 0]);
    stock.settles_on(0, 10);
}

#[test]
fn a_reset_spares_what_is_added_across_a_cut_and_the_minority_takes_nothing() {
    let cluster = Cluster::healthy();
    let visits = Counter::new(&cluster);
    visits.add(WEST, 5);
    visits.settles_on(5, 0);
    cluster.cut_until_known(&["east"]);
    visits.add(EAST, 2);
    visits.post(EAST, "take", &json!({"amount": 1})).expect_error("no_majority");
    let reset = visits.decide(WEST, "reset", json!({}));
    assert_eq!(reset.outcome(), json!({"taken": 5, "left": 0, "position": 1}));
    expect_unheard(&["east"], reset, || Counter::new(&cluster).decide(WEST, "reset", json!({})));
    cluster.heal();
    visits.settles_on(2, 1);
}

#[test]
fn a_repeated_request_counts_once_also_after_a_restart() {
    let cluster = Cluster::healthy();
    let stock = Counter::new(&cluster);
    let add = json!({"amount": 10, "id": new_id()});
    stock.post(WEST, "add", &add).expect_ok();
    stock.post(WEST, "add", &add).expect_ok();
    let id = new_id();
    let first = stock.decide(WEST, "take", json!({"amount": 4, "id": id}));
    cluster.restart(WEST);
    for node in [WEST, EAST] {
        let again = stock.decide(node, "take", json!({"amount": 4, "id": id}));
        assert_eq!(again.bytes_of("outcome"), first.bytes_of("outcome"));
        let recorded = get(&stock.url(node, &format!("/outcomes/{id}"))).expect_ok();
        assert_eq!(recorded.bytes_of("outcome"), first.bytes_of("outcome"));
    }
    stock.post(EAST, "take", &json!({"amount": 5, "id": id})).expect_error("id_reused");
    stock.settles_on(6, 1);
}

#[test]
fn bad_requests_are_invalid_and_a_list_of_the_same_name_is_another_thing() {
    let cluster = Cluster::healthy();
    let stock = Counter::new(&cluster);
    let namesake = List::new(&cluster, stock.name.clone());
    let foreign = namesake.add(WEST, "milk", 1).token();
    for (verb, body) in [
        ("add", json!({"amount": 1_000_000_001})),
        ("add", json!({"item": "milk"})),
        ("add", json!({"token": foreign})),
        ("take", json!({"amount": 0})),
        ("take", json!({})),
        ("claim", json!({})),
    ] {
        stock.post(WEST, verb, &body).expect_error("invalid");
    }
    stock.add(WEST, -3);
    let outcome = stock.decide(WEST, "take", json!({"amount": 1})).outcome();
    assert_eq!(outcome, json!({"taken": 0, "left": -3, "position": 1}));
    assert_eq!(namesake.settles_on(json!({"milk": 1}))["position"], 0);
}

#[test]
fn grpc_has_each_method() {
    let cluster = Cluster::healthy();
    let name = Counter::new(&cluster).name;
    block_on(async {
        let mut node = CountersClient::connect(format!("http://{}", cluster.grpc(WEST))).await.unwrap();
        let counter = || name.clone();
        node.add(CounterAddRequest { counter: counter(), amount: Some(7), ..Default::default() })
            .await
            .unwrap();
        let take = CounterTakeRequest { counter: counter(), amount: 2, ..Default::default() };
        let taken = node.take(take).await.unwrap().into_inner();
        let ask = CounterOutcomeRequest { counter: counter(), id: taken.id, token: taken.token };
        assert_eq!(node.get_outcome(ask).await.unwrap().into_inner().outcome, taken.outcome);
        let read = node.read(CounterReadRequest { counter: counter(), ..Default::default() }).await.unwrap();
        assert_eq!(read.into_inner().counter, Some(trellis_api::Counter { value: 5, position: 1 }));
        let reset =
            node.reset(CounterResetRequest { counter: counter(), ..Default::default() }).await.unwrap();
        assert_eq!(reset.into_inner().outcome.unwrap().taken, 5);
    });
}

#[test]
fn the_command_line_has_each_verb() {
    let cluster = Cluster::healthy();
    let (name, id) = (Counter::new(&cluster).name, new_id());
    let run = |verb: &str, rest: &str| {
        trellis(
            cluster.dir(),
            &format!("counter {verb} {name} {rest}--region west --nodes {}", cluster.grpc(WEST)),
        )
    };
    run("add", "9 ").prints(0, "added 9");
    run("add", "-2 ").prints(0, "added -2");
    run("take", &format!("3 --id {id} ")).prints(0, "took 3 at position 1: 4 left");
    run("show", "--ordered ").prints(0, ": 4, position 1");
    assert_eq!(run("outcome", &format!("{id} --json ")).json()["outcome"]["taken"], 3);
    run("reset", "").prints(0, "took 4 at position 2: 0 left");
    run("take", "0 ").fails_in_one_line(2, "`amount` must be from 1");
}
