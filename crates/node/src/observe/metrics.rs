//! The body of `GET /metrics`: a snapshot taken for each scrape, in Prometheus's text format.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::Ordering::Relaxed;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use trellis_transport::Traffic;

use super::status::{self, NodeStatus, PeerStatus};
use crate::memory::resident_bytes;
use crate::node::Node;
use crate::worker::{Report, Waits};

pub fn metrics(node: &Node, reports: &[Report]) -> String {
    let (mut snapshot, status) = (Snapshot::default(), NodeStatus::of(node, reports));
    snapshot.process(&status);
    if let Some(tls) = &node.tls {
        let help =
            "When this node's certificate expires, or one above it if that is sooner, in seconds since 1970.";
        snapshot.gauge("trellis_certificate_expiry_seconds", help, tls.expires_unix_seconds() as f64);
    }
    snapshot.requests(node, reports, &status);
    snapshot.admission(node);
    snapshot.shards(reports, &status);
    snapshot.disk(node, &status);
    snapshot.peers(node, &status);
    let mut registry = Registry::default();
    registry.register_collector(Box::new(snapshot));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes all writes");
    text
}

#[derive(Debug, Default)]
struct Snapshot(Vec<Family>);

#[derive(Debug)]
struct Family {
    /// A counter's lacks the `_total` that it gets in the text.
    name: String,
    help: &'static str,
    kind: MetricType,
    series: Series,
}

/// Each value, with its label if it has one.
type Series = Vec<(Vec<(&'static str, String)>, Value)>;

#[derive(Debug)]
enum Value {
    Number(f64),
    Histogram { sum: f64, buckets: Vec<(f64, u64)> },
}

impl Snapshot {
    fn process(&mut self, status: &NodeStatus) {
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        let cpu = cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9;
        self.counter("process_cpu_seconds", "User and system CPU time spent.", cpu);
        if let Some(bytes) = resident_bytes() {
            self.gauge("process_resident_memory_bytes", "Resident memory.", bytes as f64);
        }
        self.gauge("trellis_uptime_seconds", "Time since the process started.", status.uptime_s);
        let (help, version) = ("Always 1. The label says which build runs.", [(&*status.version, 1.0)]);
        self.labelled("trellis_build_info", help, MetricType::Gauge, "version", version);
        self.gauge(
            "trellis_build_format",
            "The newest format that this build supports.",
            status.formats.newest.into(),
        );
        self.gauge(
            "trellis_cluster_format",
            "The format that this node writes.",
            status.cluster_format.written.into(),
        );
        self.gauge("trellis_map_epoch", "The epoch of the cluster map in use.", status.epoch as f64);
        self.gauge(
            "trellis_awaited_nodes",
            "Replaced or removed nodes that may have edits which no other has.",
            status.awaited_nodes as f64,
        );
        self.gauge("trellis_takes_edits", "1 if /readyz says yes.", status.takes_edits.into());
        self.gauge("trellis_takes_claims", "1 if /readyz/ordered says yes.", status.takes_claims.into());
    }

    fn requests(&mut self, node: &Node, reports: &[Report], status: &NodeStatus) {
        let mut waits = Waits::default();
        reports.iter().for_each(|report| waits.add(&report.waits));
        let bounds =
            Waits::BOUNDS_MICROS.map(|micros| micros as f64 / 1e6).into_iter().chain([f64::INFINITY]);
        let series = Waits::KINDS.into_iter().zip(waits.0).map(|(kind, histogram)| {
            let buckets = bounds.clone().zip(histogram.counts).collect();
            (
                vec![("kind", kind.into())],
                Value::Histogram { sum: histogram.sum_micros as f64 / 1e6, buckets },
            )
        });
        let help = "From the arrival of a client's request to its answer, for those that were admitted.";
        self.add("trellis_wait_seconds", help, MetricType::Histogram, series.collect());

        let errors = node.errors.all().map(|(code, count)| (code.name(), count as f64));
        let help = "Requests that this node answered with an error.";
        self.labelled("trellis_errors", help, MetricType::Counter, "code", errors);
        let passed_on: u64 = reports.iter().map(|report| report.passed_on).sum();
        self.counter("trellis_passed_on", "Requests passed on to another node.", passed_on as f64);
        let help = "Requests that are queued or waiting for their answers.";
        self.gauge("trellis_requests_under_way", help, status.requests_under_way as f64);
    }

    fn admission(&mut self, node: &Node) {
        let reasons = node.errors.overloads().map(|(reason, count)| (reason.name(), count as f64));
        let help = "Requests that this node refused with `overloaded`.";
        self.labelled("trellis_overloaded", help, MetricType::Counter, "reason", reasons);
        let usage = node.admission.usage();
        let closures = usage.closures.map(|(reason, count)| (reason, count as f64));
        let help = "Clients' connections that this node ended.";
        self.labelled("trellis_closed_connections", help, MetricType::Counter, "reason", closures);
        self.gauge("trellis_watches", "Open watches.", usage.watches as f64);
        self.gauge("trellis_connections", "Clients' open connections.", usage.connections as f64);
        let help = "How many of those the limit on open files leaves room for.";
        self.gauge("trellis_max_connections", help, usage.max_connections as f64);
        let help = "Memory charged to clients: connections, calls, watches and unread answers.";
        self.gauge("trellis_client_bytes", help, usage.bytes as f64);
        self.gauge("trellis_max_client_bytes", "The memory budget's part for that.", usage.max_bytes as f64);
        let help = "Connections to the peers' port from an address with too many failed handshakes.";
        self.counter("trellis_refused_handshakes", help, node.transport.refused_handshakes() as f64);
        let help = "Warnings of libraries that were left out of the log, since they came too often.";
        self.counter("trellis_dropped_log_lines", help, crate::logging::dropped_lines() as f64);
    }

    fn shards(&mut self, reports: &[Report], status: &NodeStatus) {
        let states = [
            ("seated", status.shards),
            ("leading", status.leading),
            ("ordering", status.ordering),
            ("rejoining", status.rejoining),
            ("unsettled", status.unsettled),
            ("catching_up", status.catching_up),
            ("moving", status.moving),
            ("given_up_on_a_replica", status.given_up),
            ("forgetful", status.forgetful),
            ("in_doubt", status.in_doubt),
            ("damaged", status.damaged),
            ("lost", status.lost),
            ("lost_edits", status.lost_edits),
        ];
        let help = "Shards on this node. One may be in several states.";
        self.labelled(
            "trellis_shards",
            help,
            MetricType::Gauge,
            "state",
            states.map(|(it, n)| (it, n as f64)),
        );
        let help = "Edits that peers in reach have and this node still lacks.";
        self.gauge("trellis_edits_behind", help, status.edits_behind as f64);
        let help = "Objects that catch-ups have had listed, and have yet to copy.";
        self.gauge("trellis_objects_to_copy", help, status.objects_to_copy as f64);
        let help = "The longest that a shard has been catching up with no page or object coming.";
        self.gauge("trellis_catch_up_stalled_seconds", help, status.catch_up_stalled_s);
        let help = "Messages too long for one frame, kept for peers to take in pages.";
        self.gauge("trellis_upload_bytes", help, status.upload_bytes as f64);
        let help = "What has yet to come of such messages from peers.";
        self.gauge("trellis_download_bytes", help, status.download_bytes as f64);
        let help = "About how much is stored for replicas that have not caught up.";
        self.gauge("trellis_remembered_bytes", help, status.remembered_bytes as f64);
        let help = "The same for the fullest shard, as a share of its limit. At 1 an absent replica's repeats may count twice.";
        self.gauge("trellis_remembered_share", help, status.remembered_share);
        self.gauge("trellis_cached_objects", "Objects in memory.", status.cached_objects as f64);
        self.gauge("trellis_cached_bytes", "Memory taken by objects.", status.cached_bytes as f64);
        for (name, help, count) in status::counters(reports).all() {
            self.counter(&format!("trellis_{name}"), help, count as f64);
        }
    }

    fn disk(&mut self, node: &Node, status: &NodeStatus) {
        let log = node.disk.log.stats();
        self.counter("trellis_log_syncs", "Syncs of the log.", log.syncs as f64);
        self.counter(
            "trellis_log_sync_seconds",
            "Time spent writing and syncing the log.",
            log.sync_time.as_secs_f64(),
        );
        self.counter("trellis_log_written_bytes", "Bytes written to the log.", log.synced_bytes as f64);
        let help = "How long the log's disk has been at its present piece of work.";
        self.gauge("trellis_log_waiting_seconds", help, log.waiting_for.as_secs_f64());
        self.gauge("trellis_log_bytes", "How much of the log a restart would read.", log.live_bytes as f64);
        self.gauge("trellis_unsynced_bytes", "Bytes that wait for the disk.", status.unsynced_bytes as f64);
        self.gauge("trellis_store_bytes", "The object store's size on disk.", status.store_bytes as f64);
        let store = node.disk.store.stats();
        let help = "Bytes written to the object store, its merges included.";
        self.counter(
            "trellis_store_written_bytes",
            help,
            (store.appended_bytes + store.rewritten_bytes) as f64,
        );
        self.counter(
            "trellis_scrubbed_bytes",
            "Bytes that the scrub has read from the disk.",
            store.scrubbed_bytes as f64,
        );
        let help =
            "Files of the object store that were found damaged and written anew, with a loss or without.";
        self.counter("trellis_damaged_files", help, store.damaged_files as f64);
        let help = "Times that wrong bytes were found in the log, whether parity mended them or not.";
        self.counter("trellis_log_damage", help, node.disk.times_log_was_damaged() as f64);
        let help = "Objects that this disk is known to have lost, and has not got back.";
        self.gauge("trellis_damaged_objects", help, status.damaged_objects as f64);
        let help = "Merges of the object store that were given up, since they would have filled the disk.";
        self.counter("trellis_merges_without_room", help, store.rewrites_without_room as f64);
        self.gauge(
            "trellis_disk_full",
            "1 while edits are refused for lack of room.",
            status.disk_full.into(),
        );
    }

    fn peers(&mut self, node: &Node, status: &NodeStatus) {
        let (map, traffic) = (node.map.borrow().clone(), node.transport.traffic());
        let mut by_region = |name, help, part: fn(&Traffic) -> u64| {
            let mut sums: BTreeMap<_, _> = map.regions.iter().map(|region| (region.as_str(), 0.0)).collect();
            for traffic in &traffic {
                if let Some(member) = map.members.get(&traffic.node) {
                    *sums.entry(&member.region).or_default() += part(traffic) as f64;
                }
            }
            self.labelled(name, help, MetricType::Counter, "region", sums);
        };
        by_region("trellis_peer_sent_bytes", "Bytes sent to the nodes of a region.", |it| it.sent_bytes);
        by_region("trellis_peer_received_bytes", "Bytes received from the nodes of a region.", |it| {
            it.received_bytes
        });
        by_region("trellis_peer_dropped_frames", "Frames that could not be sent to a region.", |it| {
            it.dropped_frames
        });
        by_region("trellis_peer_relayed_frames", "Frames carried to a region for other nodes.", |it| {
            it.relayed_frames
        });

        let peers = || status.peers.iter().map(|peer| (peer.name.as_str(), peer));
        let up = peers().map(|(name, peer)| (name, f64::from(peer.health != "down")));
        self.labelled("trellis_peer_up", "1 if a neighbour is in reach.", MetricType::Gauge, "peer", up);
        let trips = peers().map(|(name, peer)| (name, peer.round_trip_ms / 1e3));
        let help = "The round trip to a neighbour, by the route in use.";
        self.labelled("trellis_peer_round_trip_seconds", help, MetricType::Gauge, "peer", trips);
        let mut by_peer = |name, help, part: fn(&PeerStatus) -> f64| {
            self.labelled(
                name,
                help,
                MetricType::Gauge,
                "peer",
                peers().map(|(name, peer)| (name, part(peer))),
            );
        };
        let help = "The share of its packets that the direct link to a neighbour has lately lost.";
        by_peer("trellis_link_loss_ratio", help, |peer| peer.loss);
        let help = "By how much the direct link's round trip is longer than usual.";
        by_peer("trellis_link_added_delay_seconds", help, |peer| peer.added_delay_ms / 1e3);
        let help = "For how long frames wait because the direct link is full.";
        by_peer("trellis_link_backlog_seconds", help, |peer| peer.backlog_ms / 1e3);
        by_peer("trellis_link_tunnelled", "1 if packets to a neighbour go over TCP.", |peer| {
            peer.tunnelled.into()
        });
        let routes = peers().filter(|(_, peer)| peer.health != "down").map(|(name, peer)| {
            (vec![("peer", name.into()), ("via", peer.via.join(","))], Value::Number(1.0))
        });
        let help = "1 for the route in use to a neighbour. `via` names its relays, if it has any.";
        self.add("trellis_peer_route", help, MetricType::Gauge, routes.collect());
        let help = "Frames from peers that could not be read.";
        self.counter("trellis_malformed_frames", help, node.malformed_frames.0.load(Relaxed) as f64);
    }

    fn counter(&mut self, name: &str, help: &'static str, value: f64) {
        self.add(name, help, MetricType::Counter, vec![(vec![], Value::Number(value))]);
    }

    fn gauge(&mut self, name: &str, help: &'static str, value: f64) {
        self.add(name, help, MetricType::Gauge, vec![(vec![], Value::Number(value))]);
    }

    fn labelled<'a>(
        &mut self,
        name: &str,
        help: &'static str,
        kind: MetricType,
        label: &'static str,
        values: impl IntoIterator<Item = (&'a str, f64)>,
    ) {
        let series = values.into_iter().map(|(of, value)| (vec![(label, of.into())], Value::Number(value)));
        self.add(name, help, kind, series.collect());
    }

    fn add(&mut self, name: &str, help: &'static str, kind: MetricType, series: Series) {
        self.0.push(Family { name: name.into(), help, kind, series });
    }
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for Family { name, help, kind, series } in &self.0 {
            let mut family = encoder.encode_descriptor(name, help, None, *kind)?;
            for (labels, value) in series {
                match labels[..] {
                    [] => value.encode(*kind, &mut family)?,
                    _ => value.encode(*kind, &mut family.encode_family(labels)?)?,
                }
            }
        }
        Ok(())
    }
}

impl Value {
    fn encode(&self, kind: MetricType, encoder: &mut MetricEncoder) -> fmt::Result {
        match (self, kind) {
            (Self::Number(count), MetricType::Counter) => {
                encoder.encode_counter::<NoLabelSet, _, f64>(count, None)
            }
            (Self::Number(level), _) => encoder.encode_gauge(level),
            (Self::Histogram { sum, buckets }, _) => {
                let count = buckets.iter().map(|(_, count)| count).sum();
                encoder.encode_histogram::<NoLabelSet>(*sum, count, buckets, None)
            }
        }
    }
}
