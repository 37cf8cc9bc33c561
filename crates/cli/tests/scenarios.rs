//! A small run of each scenario. They check answers and byte counts, never times.

use std::process::{Command, Stdio};
use std::sync::LazyLock;

use serde_json::Value;
use tokio::sync::Semaphore;

const SMALL: &str = "--scale 0.0001 --warm-up 1 --node-setting shards=32 --json";

const CORES_PER_RUN: usize = 4;

static ROOM: LazyLock<Semaphore> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new((cores / CORES_PER_RUN).max(1))
});

/// The report of a run in which nothing was violated.
fn run(scenario: &str, duration_s: u32, settings: &[&str]) -> Value {
    run_with(&[], scenario, duration_s, settings)
}

fn run_with(flags: &[&str], scenario: &str, duration_s: u32, settings: &[&str]) -> Value {
    let _room = tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(ROOM.acquire());
    let mut command = Command::new(env!("CARGO_BIN_EXE_trellis"));
    command.arg("bench").arg(format!("{}/../../scenarios/{scenario}.toml", env!("CARGO_MANIFEST_DIR")));
    command.args(SMALL.split(' ')).args(flags).args(["--duration", &duration_s.to_string()]);
    command.args(["--seed", &std::env::var("TEST_SEED").unwrap_or("1".into())]);
    command.args(["history_sample = 1.0"].iter().chain(settings).flat_map(|line| ["--set", line]));
    let folder = tempfile::tempdir().unwrap();
    command.arg("--dir").arg(folder.path().join("cluster"));
    command.arg("--history").arg(folder.path().join("history.jsonl.zst"));
    let output = command.stdin(Stdio::null()).output().unwrap();
    let told = String::from_utf8_lossy(&output.stderr);
    let mut report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    if !output.status.success() || report["violations"] != 0 {
        let (status, kept) = (output.status, folder.keep());
        let objections = objections(&report, &told);
        panic!("{status}, {objections}\n\nThe history and logs are in {}\n{told}", kept.display());
    }
    assert!(report["history"]["attempts"].as_u64() > Some(1000), "{}", report["history"]);
    assert_eq!(report["history"]["coverage"]["lists_without_final_reads"], 0);
    report["timeline"].take();
    report
}

/// Why a run failed, without an empty line: `scripts/failures.awk` repeats that much.
fn objections(report: &Value, told: &str) -> String {
    let Some(examples) = report["violation_examples"].as_array() else {
        let lines = Vec::from_iter(told.lines().filter(|line| !line.is_empty()));
        return format!("no report\n{}", lines[lines.len().saturating_sub(10)..].join("\n"));
    };
    let (count, stalled) = (&report["violations"], &report["collection_stalled"]);
    let mut text = format!("violations: {count}, collection_stalled: {stalled}");
    for line in examples.iter().filter_map(Value::as_str).flat_map(str::lines).filter(|it| !it.is_empty()) {
        text += &format!("\n{line}");
    }
    text
}

#[track_caller]
fn expect(report: &Value, figure: &str, range: impl std::ops::RangeBounds<f64>) {
    assert!(report[figure].as_f64().is_some_and(|value| range.contains(&value)), "{figure} in {report:#}");
}

#[test]
fn the_peak_is_answered_rightly() {
    let report = run("peak", 5, &[]);
    assert!(report["checked"]["exact_share"].as_f64() > Some(0.5), "{report:#}");
}

#[test]
fn the_peak_is_answered_rightly_through_every_interface() {
    for (protocol, connections) in [("http", "32"), ("unary", "2"), ("stream", "4")] {
        let report = run_with(&["--protocol", protocol, "--connections", connections], "peak", 5, &[]);
        assert!(report["checked"]["exact_share"].as_f64() > Some(0.5), "{protocol}: {report:#}");
        for op in ["edit", "read", "claim"] {
            assert!(report["ops"][op]["p50_ms"].as_f64() > Some(0.0), "{protocol}: {report:#}");
        }
    }
}

#[test]
fn the_slice_sends_each_regions_calls_on_one_connection_and_finds_cold_lists() {
    let small_cache =
        ["lists.count = 40_000_000", "lists.households = 320_000_000", "cluster.node.memory_mib = 16"];
    let report = run("slice", 5, &small_cache);
    assert_eq!(report["generator"]["connections"], 5);
    expect(&report["generator"], "calls_per_message", 1.0..);
    // The probes' new lists alone make about 35.
    expect(&report, "cold_loads_per_100_ops", 60.0..);
    expect(&report, "remembered_bytes_at_end", 1.0..);
}

#[test]
fn old_lists_are_answered_rightly() {
    let report = run("aged", 5, &["lists.count = 10_000_000", "lists.past_edits = 2e8"]);
    assert!(report["history"]["attempts"].as_u64() > Some(10_000), "{}", report["history"]);
}

#[test]
fn stranded_sessions_are_rescued() {
    // Clients still reach west, so its sessions go on editing there, and take their claims to the majority.
    let faults = r#"faults = [{ at_s = 6, cut = ["west"] }, { at_s = 54, heal = [] }]"#;
    let report = run("peak", 20, &[faults, "per_second.claims = 160_000"]);
    expect(&report, "rescued_calls", 5.0..);
}

#[test]
fn every_promise_holds_under_random_faults() {
    let brisk = ["auditors.lists = 8", "random_faults.last_s = [0.5, 3]", "random_faults.rest_s = [0.5, 2]"];
    let report = run("faults", 60, &brisk);
    assert!(report["history"]["faults"].as_object().unwrap().len() >= 10, "{}", report["history"]);
}

#[test]
fn every_promise_holds_whatever_an_operator_does() {
    let brisk = ["auditors.lists = 8", "random_faults.last_s = [0.5, 3]", "random_faults.rest_s = [0.2, 1]"];
    let report = run("operator", 60, &brisk);
    assert!(report["history"]["faults"].as_object().unwrap().len() >= 10, "{}", report["history"]);
}

#[test]
fn a_hot_list_is_decided_rightly_while_its_leaders_fail() {
    let phases = "hot_list.phases = [{ from_s = 25, until_s = 105, claims_per_s = 100 }]";
    let report = run(
        "hot-list",
        42,
        &[phases, "hot_list.neighbour_claims_per_s = 10", "cluster.nodes_per_region = 2"],
    );
    expect(&report, "hottest_per_s", 1.0..);
    expect(&report, "flood_overloaded", 1.0..);
}

#[test]
fn a_long_past_adds_nothing_to_a_claim_or_to_the_disk() {
    let report = run(
        "tombstones",
        10,
        &[
            "tombstones.churn = 3000",
            "tombstones.restarts = 20",
            "tombstones.copies = 12",
            "cluster.links.loss_percent = 0.01",
        ],
    );
    for figure in ["claim_bytes", "away_claim_bytes"] {
        expect(&report, figure, ..4096.0);
    }
    for claims in ["first", "later", "away_first", "away_later"] {
        expect(&report, &format!("{claims}_claim_bytes_in_a_shard"), 1.0..8192.0);
    }
    // This one includes whatever else the heal brings.
    expect(&report, "healed_claim_bytes_in_a_shard", 1.0..16_384.0);
    expect(&report, "stored_vs_fresh", ..2.0);
    expect(&report, "stored_bytes_of_changes", ..=16_384.0);
}

#[test]
fn a_backlog_is_merged_whole() {
    for scenario in ["backlog", "backlog-ragged"] {
        let report = run(scenario, 20, &["backlog.marked_lists = 50", "cluster.bandwidth_mbit = 20_000"]);
        expect(&report, "backlog_edits", 1.0..);
        expect(&report, "cut_edits_failed", ..=0.0);
        expect(&report, "cut_claims_answered", ..=0.0);
    }
}

#[test]
fn the_peak_is_answered_rightly_while_a_node_and_a_region_fail() {
    run("peak-failure", 30, &["cluster.nodes_per_region = 2"]);
}

#[test]
fn the_peak_is_answered_rightly_while_two_nodes_keep_pausing() {
    run("pausing-nodes", 20, &["lists.count = 40_000_000", "lists.households = 320_000_000"]);
}

#[test]
fn the_peak_is_answered_rightly_over_bad_links() {
    let report = run("bad-network", 40, &["lists.count = 40_000_000"]);
    assert_eq!(report["stretches"][9]["fault"], "links west east 30% loss");
}

#[test]
fn the_last_edits_of_a_replaced_node_come_back_with_it() {
    let faults = r#"faults = [
        { at_s = 9.4, cut = ["west-1"] }, { at_s = 10, lose = ["west-1"] }, { at_s = 11, heal = [] },
        { at_s = 44, start = [] }, { at_s = 50, rest = [] },
    ]"#;
    run("peak", 30, &[faults, "cluster.nodes_per_region = 2", "cluster.node.replace_after_s = 5"]);
}

#[test]
fn no_claim_fails_while_the_cluster_doubles_and_halves() {
    let report = run("grow", 50, &[]);
    expect(&report, "failed_claims", 0.0..=0.0);
    expect(&report, "fullest_node_ratio", 1.0..=1.25);
}

#[test]
fn the_peak_is_answered_rightly_while_a_region_moves_to_another_site() {
    let report = run("move-region", 20, &[]);
    assert_eq!(report["history"]["faults"]["leave"], 1, "{}", report["history"]);
}
