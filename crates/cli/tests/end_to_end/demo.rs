//! `trellis demo`, driven as a newcomer would, from the folder in which it was started.

use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::*;

const PORTS: u16 = 17;

/// Below the ports that other tests' clusters take, and apart from any other test here.
fn free_ports(lane: u16) -> u16 {
    let free = |first: &u16| (0..PORTS).all(|n| TcpListener::bind(("127.0.0.1", first + n)).is_ok());
    let firsts = (10_000 + lane * 20..12_000).step_by(40);
    firsts.cycle().skip(std::process::id() as usize % 50).take(50).find(free).unwrap()
}

/// The nodes of `cluster.json`, once it is there.
#[track_caller]
fn nodes(folder: &Path) -> Vec<Value> {
    let text = eventually("the demo is ready", || std::fs::read(folder.join("trellis-demo/cluster.json")));
    serde_json::from_slice::<Value>(&text).unwrap()["nodes"].as_array().unwrap().clone()
}

fn listens(node: &Value) -> bool {
    TcpStream::connect(node["http"].as_str().unwrap()).is_ok()
}

fn signal(pid: u64, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

#[test]
fn the_tour_works_and_the_demo_resumes_with_its_data() {
    let _seat = Seat::empty();
    let folder = tempfile::tempdir().unwrap();
    let (folder, port) = (folder.path(), free_ports(0));
    let run = |line| trellis(folder, line);
    let shows = |region: &str, items: Value| {
        eventually("the list is as expected", || {
            let shown = trellis(folder, &format!("show smiths --json --region {region}")).json();
            when(shown, |shown| shown["list"]["items"] == items)
        })
    };
    let demo = Run::start(folder, &["demo", "--port", &port.to_string()]);
    let first = nodes(folder);
    assert_eq!(first.iter().map(|node| node["name"].as_str().unwrap()).collect::<Vec<_>>(), EVERY_REGION);
    assert_eq!(
        (&first[0]["region"], &first[0]["http"]),
        (&json!("west"), &json!(format!("127.0.0.1:{port}")))
    );
    assert!(
        first.iter().all(|node| node["pid"].is_u64() && Path::new(node["data"].as_str().unwrap()).is_dir())
    );
    run("demo").fails_in_one_line(1, "already running");
    run("demo cut mars").fails_in_one_line(1, "mars");
    run("demo kill mars-1").fails_in_one_line(1, "mars-1");

    let manifest = std::fs::read(folder.join("trellis-demo/cluster.json")).unwrap();
    let control = &serde_json::from_slice::<Value>(&manifest).unwrap()["control"];
    let (orders, console) =
        (format!("http://{}/orders", control.as_str().unwrap()), format!("http://localhost:{port}"));
    for (header, status) in
        [(("host", "evil.example"), 403), (("origin", "null"), 403), (("origin", &*console), 200)]
    {
        let answer =
            post_with(&orders, &[header, ("content-type", "application/json")], r#"{"order": "heal"}"#);
        assert_eq!(answer.status(), status, "{header:?}");
    }

    run("show smiths").prints(0, "milk");
    run("demo cut east").prints(0, "east");
    std::thread::sleep(Duration::from_secs(3));
    run("add smiths eggs 6 --region east").prints(0, "added");
    run("claim smiths milk bob --region east").fails_in_one_line(4, "no_majority");
    run("claim smiths milk ann --region west").prints(0, "won");

    run("demo kill east-1").prints(0, "killed");
    assert!(nodes(folder)[4]["pid"].is_null() && !listens(&first[4]));
    run("demo start east-1").prints(0, "started");
    assert!(nodes(folder)[4]["pid"].is_u64() && listens(&first[4]));
    run("demo heal").prints(0, "healed");
    let merged = json!({"apples": 6, "bread": 1, "coffee": 1, "eggs": 6, "milk": 2});
    shows("west", merged.clone());

    signal(demo.0.id().into(), Signal::INT);
    demo.wait().prints(0, "trellis demo cut east");
    assert!(!first.iter().any(listens));
    run("demo --nodes-per-region 2").fails_in_one_line(1, "--nodes-per-region 1");

    let demo = Run::start(folder, &["demo"]);
    assert_eq!(nodes(folder)[0]["http"], first[0]["http"]);
    shows("east", merged);
    run("claim smiths milk bob").prints(3, "ann already holds milk");
    signal(demo.0.id().into(), Signal::TERM);
    demo.wait().prints(0, "Stopped");
    assert!(!first.iter().any(listens));
}

#[test]
fn it_notices_a_node_that_dies_and_no_node_outlives_it() {
    let _seat = Seat::empty();
    let folder = tempfile::tempdir().unwrap();
    let (folder, port) = (folder.path(), free_ports(1));
    let squatter = TcpListener::bind(("127.0.0.1", port)).unwrap();
    trellis(folder, &format!("demo --port {port}")).fails_in_one_line(1, &port.to_string());
    drop(squatter);

    let demo = Run::start(folder, &["demo", "--port", &port.to_string(), "--set", "shards=32"]);
    let first = nodes(folder);
    signal(first[0]["pid"].as_u64().unwrap(), Signal::KILL);
    eventually("cluster.json shows it", || when(nodes(folder), |nodes| nodes[0]["pid"].is_null()));
    signal(first[1]["pid"].as_u64().unwrap(), Signal::STOP);
    signal(demo.0.id().into(), Signal::KILL);
    eventually("every node is gone", || {
        when(first.iter().filter(|node| listens(node)).count(), |left| *left == 0)
    });
    trellis(folder, "demo heal").fails_in_one_line(1, "not running");
}
