//! A gateway in front of real nodes that loses, delays and forges answers, for the suite in `clients/conformance`.
//!
//! Each node gets one port, which speaks both HTTP and gRPC, so all clients meet the same troubles. It takes orders as
//! lines of JSON, and answers each with one. `gateway.py` in the suite describes them.

mod grpc;
mod held;
mod http;
mod plan;

use std::sync::{Arc, Mutex, MutexGuard};

use axum::serve::ListenerExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;

use plan::{Fate, Plan};

#[derive(Clone, Deserialize)]
struct Node {
    name: String,
    http: String,
    grpc: String,
}

/// What stands in front of one node.
#[derive(Clone)]
struct Front {
    node: Node,
    /// The name of each node that has a front, and that front's address.
    addresses: Arc<Vec<(String, String)>>,
    plan: Arc<Mutex<Plan>>,
}

impl Front {
    fn plan(&self) -> MutexGuard<'_, Plan> {
        self.plan.lock().unwrap()
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    Open(Vec<Node>),
    Script(Vec<String>),
    Random { seed: u64, share: f64 },
    DeviceLag(i64),
    NodeLead(String, i64),
    Log(()),
    Forward(u64),
    Reply(u64, String),
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    let plan = Arc::<Mutex<Plan>>::default();
    while let Some(line) = lines.next_line().await.unwrap() {
        let mut answer = Value::Null;
        match serde_json::from_str(&line).unwrap() {
            Order::Open(nodes) => answer = json!(open(nodes, &plan).await),
            Order::Script(steps) => plan.lock().unwrap().follow(steps),
            Order::Random { seed, share } => plan.lock().unwrap().draw_from(seed, share),
            Order::DeviceLag(millis) => plan.lock().unwrap().clocks.device_lag = millis,
            Order::NodeLead(node, millis) => _ = plan.lock().unwrap().clocks.node_leads.insert(node, millis),
            Order::Forward(number) => plan.lock().unwrap().held.forward(number),
            Order::Reply(number, fate) => plan.lock().unwrap().held.reply(number, Fate::named(&fate)),
            Order::Log(()) => answer = plan.lock().unwrap().take_log().into(),
        }
        println!("{answer}");
    }
}

async fn open(nodes: Vec<Node>, plan: &Arc<Mutex<Plan>>) -> Vec<(String, String)> {
    let (mut listeners, mut addresses) = (Vec::new(), Vec::new());
    for node in &nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push((node.name.clone(), listener.local_addr().unwrap().to_string()));
        listeners.push(listener.tap_io(|stream| _ = stream.set_nodelay(true)));
    }
    for (node, listener) in nodes.into_iter().zip(listeners) {
        let front = Front { node, addresses: addresses.clone().into(), plan: plan.clone() };
        let router = grpc::routes().merge(http::routes()).with_state(front);
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    addresses
}
