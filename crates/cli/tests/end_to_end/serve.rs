//! A node that cannot start says why in one line, and leaves everything as it was.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use serde_json::json;
use trellis_demo::{LocalCluster, Node};

use crate::harness::*;

fn config_of(node: &Node) -> String {
    fs::read_to_string(&node.config).unwrap()
}

#[track_caller]
fn assert_refuses(folder: &Path, config: &str, mentioning: &str) {
    fs::write(folder.join("odd.toml"), config).unwrap();
    trellis(folder, "serve --config odd.toml").fails_in_one_line(1, mentioning);
}

#[test]
fn a_bad_config_is_refused() {
    let cluster = LocalCluster::prepare(Cluster::config()).unwrap();
    let (folder, good) = (cluster.dir(), config_of(&cluster.nodes()[0]));
    trellis(folder, "serve --config missing.toml").fails_in_one_line(1, "missing.toml");
    assert_refuses(folder, "this is not TOML", "odd.toml");
    assert_refuses(folder, &format!("treads = 2\n{good}"), "treads");
    assert_refuses(folder, &good.replace("threads = 2", "threads = 0"), "threads");
    assert_refuses(folder, &good.replace("shards = 32", "shards = 0"), "shards");
    assert_refuses(folder, &good.replacen("name = \"west-1\"", "name = \"mars-1\"", 1), "mars-1");
    assert_refuses(folder, &good.replace("name = \"east-1\"", "name = \"south-1\""), "south-1");
    fs::write(folder.join("secret"), "short").unwrap();
    assert_refuses(folder, &good, "secret");
    fs::remove_file(folder.join("secret")).unwrap();
    assert_refuses(folder, &good, "secret");
}

#[test]
fn a_busy_port_is_named() {
    let cluster = LocalCluster::prepare(Cluster::config()).unwrap();
    let west = &cluster.nodes()[0];
    for address in [west.http, west.grpc, west.peer] {
        let _squatter = eventually("the port is free", || TcpListener::bind(address));
        assert_refuses(cluster.dir(), &config_of(west), &address.port().to_string());
    }
}

#[test]
fn a_data_folder_that_is_in_use_is_refused() {
    let cluster = Cluster::healthy();
    let west = cluster.node(WEST).unwrap();
    let other_ports = "[listen]\nhttp = '127.0.0.1:0'\ngrpc = '127.0.0.1:0'\npeer = '127.0.0.1:0'\n";
    assert_refuses(
        cluster.dir(),
        &format!("{}\n{other_ports}", config_of(west)),
        west.data.to_str().unwrap(),
    );
    let list = cluster.list();
    list.add(WEST, "milk", 1);
    list.settles_on(json!({"milk": 1}));
}

#[test]
fn a_data_folder_of_another_cluster_or_node_is_refused_and_left_unharmed() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut(&["west"]);
    list.add(WEST, "milk", 1);
    cluster.stop(WEST).unwrap();
    cluster.stop(EAST).unwrap();
    let (west, east) = (cluster.node(WEST).unwrap(), cluster.node(EAST).unwrap());
    let (west_data, east_data) = (west.data.to_str().unwrap(), east.data.to_str().unwrap());
    assert_refuses(
        cluster.dir(),
        &config_of(west).replace("cluster = \"demo\"", "cluster = \"other\""),
        "cluster",
    );
    assert_refuses(cluster.dir(), &config_of(east).replace(east_data, west_data), WEST);
    cluster.restart(WEST);
    assert_eq!(list.items(WEST), json!({"milk": 1}));
}
