//! The feed of all receipts.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::harness::*;

/// Asks each page of the next node.
#[derive(Default)]
struct Reader {
    cursors: [String; 3],
    pages: usize,
    rounds: BTreeMap<String, Vec<Value>>,
}

impl Reader {
    fn reads(&mut self, cluster: &Cluster, lists: &[List], rounds: u64) {
        let due: BTreeMap<_, _> =
            lists.iter().map(|it| (it.name.clone(), Vec::from_iter((0..rounds).map(Value::from)))).collect();
        eventually("every receipt has come", || {
            for (part, cursor) in self.cursors.iter_mut().enumerate() {
                let nodes = cluster.running();
                self.pages += 1;
                let asked = json!({"cursor": cursor, "part": format!("{}/3", part + 1)});
                let page =
                    post(&cluster.url(nodes[self.pages % nodes.len()], "/v1/receipts"), asked.to_string());
                let page = when(page, |it| !it.may_pass()).map_err(|it| format!("{it:?}"))?.expect_ok();
                *cursor = page["cursor"].as_str().unwrap().into();
                for receipt in page["receipts"].as_array().unwrap() {
                    let rounds = self.rounds.entry(receipt["list"].as_str().unwrap().into()).or_default();
                    rounds.push(receipt["outcome"]["round"].clone());
                }
            }
            when(&self.rounds, |it| **it == due).map(drop).map_err(|it| format!("{it:?}"))
        });
    }
}

#[test]
fn the_parts_of_the_feed_give_each_receipt_in_order_through_a_move_a_failover_and_restarts() {
    let cluster = Cluster::with_nodes_per_region(2);
    let (lists, mut reader) = (Vec::from_iter((0..24).map(|_| cluster.list().session())), Reader::default());
    let check_out = |round| concurrently(&lists, |list| drop(list.checkout(WEST, round)));
    check_out(0);
    reader.reads(&cluster, &lists, 1);
    check_out(1);
    cluster.kill(CENTRAL).unwrap();
    check_out(2);
    reader.reads(&cluster, &lists, 3);
    cluster.start(CENTRAL).unwrap();
    cluster.wait_until_takes_edits(CENTRAL).unwrap();
    trellis(cluster.dir(), &format!("node remove north-2 --nodes {}", cluster.grpc(WEST))).prints(0, "");
    check_out(3);
    cluster.restart(NORTH);
    cluster.kill("north-2").ok();
    reader.reads(&cluster, &lists, 4);
    Reader::default().reads(&cluster, &lists, 4);

    let ask = |body: Value| post(&cluster.url(WEST, "/v1/receipts"), body.to_string());
    ask(json!({"cursor": reader.cursors[0], "part": "2/3"})).expect_error("invalid");
    for bad in [json!({"cursor": "x"}), json!({"part": "4/3"}), json!({"part": "1/0"}), json!({"wait_s": 51})]
    {
        ask(bad).expect_error("invalid");
    }

    let line = format!("receipts --cursor cursor --nodes {}", cluster.grpc(WEST));
    let mut lines = 0;
    let mut prints = |due: usize| {
        eventually("the command has printed them", || {
            lines += trellis(cluster.dir(), &line).stdout.lines().count();
            when(lines, |it| *it == due)
        })
    };
    prints(4 * lists.len());
    lists[0].checkout(WEST, 4);
    prints(4 * lists.len() + 1);
}
