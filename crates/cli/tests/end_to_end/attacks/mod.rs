//! No stranger and no single household can take a node down, or fail a neighbour's request.
//!
//! What the attacks do to the neighbour's latency is for `cargo run --release -p trellis --example attacks`.

mod floods;
mod plans;
mod siege;
mod wire;

use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::time::Instant;

use trellis_demo::ClusterConfig;

use self::plans::{ATTACKS, Attack, Attacker};
use self::siege::{MEMORY_MIB, Neighbour, Outcome, SMITHS, Siege};
use crate::harness::*;

/// 5 MB, so that each attack on it would take the budget several times over.
const ITEMS: usize = 20_000;
const NEIGHBOUR_REQUESTS: usize = 300;
const OVERLOAD: &str = "new_lists_of_a_server";
const MAX_LOG_BYTES: u64 = 8 << 10;

fn config(nodes_per_region: usize) -> ClusterConfig {
    let regions = Cluster::config().regions[..3].to_vec();
    siege::config(ClusterConfig { regions, nodes_per_region, ..Cluster::config() })
}

fn launch(nodes_per_region: usize) -> Cluster {
    // On a slow machine an attacker could not ask for more than the default allows.
    Cluster::launch(config(nodes_per_region).with("household_percent", 10))
}

fn withstand(siege: &Siege, attack: &Attack) {
    let deadline = Instant::now() + 2 * PATIENCE;
    let is_over =
        |requests, signs| requests >= NEIGHBOUR_REQUESTS && signs > 0.0 || Instant::now() > deadline;
    let outcome = siege.suffer(Some(attack), is_over).unwrap();
    assert_harmless(siege, attack.name, &outcome);
    assert!(outcome.turned_away > 0.0, "{} never showed in {}", attack.name, attack.sign);
}

fn assert_harmless(siege: &Siege, name: &str, outcome: &Outcome) {
    assert_eq!(outcome.failures, [""; 0], "{name}");
    assert!(outcome.log_bytes < MAX_LOG_BYTES, "{name} wrote {} bytes to the log", outcome.log_bytes);
    // A charge that is never given back would shut the household out for good.
    eventually("all is given back", || {
        when(siege.metric("trellis_client_bytes").ok(), |bytes| bytes.is_some_and(|bytes| bytes < 300_000.0))
    });
    assert!(outcome.peak_mib < MEMORY_MIB, "{name} took {} MiB", outcome.peak_mib);
}

#[test]
fn strangers_harm_nobody() {
    let cluster = launch(1);
    let siege = Siege { cluster: &cluster, node: WEST };
    ATTACKS.iter().filter(|it| it.by == Attacker::Stranger).for_each(|attack| withstand(&siege, attack));
}

#[test]
fn one_credential_harms_only_itself() {
    let cluster = launch(1);
    let siege = Siege { cluster: &cluster, node: WEST };
    siege.fill_list(ITEMS).unwrap();
    let attacks = ATTACKS.iter().filter(|it| it.by != Attacker::Stranger);
    attacks.for_each(|attack| withstand(&siege, attack));
}

/// The default allowance lets more of each attack in. A slow machine may never exceed it, so no refusal is awaited.
#[test]
fn a_household_harms_nobody_at_the_default_allowance() {
    let cluster = Cluster::launch(config(1));
    let siege = Siege { cluster: &cluster, node: WEST };
    siege.fill_list(ITEMS).unwrap();
    for attack in ATTACKS.iter().filter(|it| it.by == Attacker::Household) {
        let deadline = Instant::now() + 2 * PATIENCE;
        let is_over = |requests, _| requests >= NEIGHBOUR_REQUESTS || Instant::now() > deadline;
        assert_harmless(&siege, attack.name, &siege.suffer(Some(attack), is_over).unwrap());
    }
}

#[test]
fn a_server_that_overloads_a_node_leaves_room_for_households_within_the_budget() {
    let attack = ATTACKS.iter().find(|it| it.name == OVERLOAD).unwrap();
    withstand(&Siege { cluster: &launch(1), node: WEST }, attack);
}

/// One of the two nodes passes every request on.
#[test]
fn a_request_that_is_passed_on_stays_charged() {
    let cluster = launch(2);
    Siege { cluster: &cluster, node: WEST }.fill_list(ITEMS).unwrap();
    for attack in ATTACKS.iter().filter(|it| ["unread_gets", "claims_at_once"].contains(&it.name)) {
        let attack = Attack { sign: "trellis_overloaded_total{reason=\"household_", ..*attack };
        [WEST, "west-2"].into_iter().for_each(|node| withstand(&Siege { cluster: &cluster, node }, &attack));
    }
}

#[test]
fn a_long_list_is_written_out_for_a_household_only_now_and_then() {
    let cluster = launch(1);
    let siege = Siege { cluster: &cluster, node: WEST };
    siege.fill_list(1100).unwrap();
    let attack = ATTACKS.iter().find(|it| it.name == "changed_long_reads").unwrap();
    withstand(
        &siege,
        &Attack { sign: "trellis_overloaded_total{reason=\"household_long_lists\"}", ..*attack },
    );
}

/// It may work fast, so that the test is short.
#[test]
fn a_household_cannot_fill_the_disk() {
    let cluster = Cluster::launch(config(1).with("household_disk_mib", 1).with("household_percent", 400));
    let attack = ATTACKS.iter().find(|it| it.name == "new_lists").unwrap();
    let attack = Attack { sign: "trellis_overloaded_total{reason=\"household_disk\"}", ..*attack };
    withstand(&Siege { cluster: &cluster, node: WEST }, &attack);
}

/// The edits and reads are on the same account as the claims, as they are for an application server.
#[test]
fn claims_that_wait_on_jammed_links_crowd_out_no_edit_or_read() {
    let cluster = launch(1);
    let siege = Siege { cluster: &cluster, node: WEST };
    siege.fill_list(400).unwrap();
    cluster.network().set_bandwidth(Some(0.2)).unwrap();
    let server = Neighbour { credential: &["write", "--all-lists"], ..SMITHS };
    let (deadline, full_at) = (Instant::now() + 2 * PATIENCE, OnceLock::new());
    let is_over = |requests, refusals| {
        refusals > 0.0 && requests >= full_at.get_or_init(|| requests) + NEIGHBOUR_REQUESTS
            || Instant::now() > deadline
    };
    let outcome = siege.suffer_as(server, Some(&plans::WAITING_CLAIMS), is_over).unwrap();
    assert_eq!(outcome.failures, [""; 0]);
    assert!(siege.metric("trellis_overloaded_total{reason=\"node_waiting\"}").unwrap() > 0.0);
}

/// As when a client's deadlines pass together. The calls and their cancellations reach the node in one piece.
#[test]
fn cancelled_calls_do_not_end_their_connection() {
    let cluster = launch(1);
    let target = Siege { cluster: &cluster, node: WEST }.target(Attacker::Household).unwrap();
    let answer = siege::runtime().block_on(async {
        let mut connection = target.http.http2(wire::OPEN_WINDOW).await?;
        connection.get("/v1/lists/mallory.first").await?.await?;
        for _ in 0..200 {
            connection.stream("/v1/lists/mallory.cancelled/add").await?.1.send_reset(h2::Reason::CANCEL);
        }
        anyhow::Ok(connection.get("/v1/lists/mallory.last").await?.await?)
    });
    assert_eq!(answer.unwrap().status(), 200);
}

struct KilledOnDrop(Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn strangers_leave_the_disk_its_file_descriptors() {
    const FILES: usize = 256;
    let cluster = launch(1);
    let siege = Siege { cluster: &cluster, node: WEST };
    cluster.kill(WEST).unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", &format!("ulimit -n {FILES} && exec \"$0\" serve --config \"$1\""), BINARY]);
    let mut node =
        KilledOnDrop(command.arg(&cluster.node(WEST).unwrap().config).stderr(Stdio::null()).spawn().unwrap());
    eventually("it serves", || siege.metric("trellis_connections"));

    let target = siege.target(Attacker::Stranger).unwrap();
    let runtime = siege::runtime();
    let _idle = runtime.block_on(plans::idle_connections(&target, FILES)).unwrap();
    let open_files = || std::fs::read_dir(format!("/proc/{}/fd", node.0.id())).unwrap().count();
    let is_over = |requests, _| {
        assert!(open_files() < FILES * 3 / 4, "{} files are open", open_files());
        requests >= NEIGHBOUR_REQUESTS
    };
    assert_eq!(siege.suffer(None, is_over).unwrap().failures, [""; 0]);
    assert!(siege.metric("trellis_closed_connections_total{reason=\"evicted\"}").unwrap() > 0.0);
    eventually("the idle are closed", || {
        when(siege.metric("trellis_connections").ok(), |open| open.is_some_and(|open| open < 3.0))
    });
    assert_eq!(node.0.try_wait().unwrap(), None);
}
