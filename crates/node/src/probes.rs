//! What a node tells balancers and orchestrators. HTTP, gRPC's health, `status` and the metrics all go by this.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use axum::extract::Request;
use axum::http::{Method, header};

use crate::node::{Node, Phase};

/// Just under a request's deadline: beyond it, edits fail.
pub const HUNG_AFTER: Duration = Duration::from_secs(4);
/// HAProxy by default drops a server after three failed checks, two seconds apart. Docker kills after ten seconds.
const DEFAULT_DRAIN: Duration = Duration::from_millis(6500);
/// Probes that come closer together count as one.
const MIN_GAP: Duration = Duration::from_secs(1);
const MAX_GAP: Duration = Duration::from_secs(35);
const PROBES_KEPT: usize = 16;

/// Why `/readyz` fails, if it does. A partition does not change this.
pub fn obstacle_to_edits(node: &Node) -> Option<&'static str> {
    let has_expired = |until: i64| until < (node.clock().wall_micros / 1_000_000) as i64;
    let obstacles = [
        (node.disk.is_full(), "the disk is full"),
        (node.disk.hangs(), "the disk takes seconds to answer, or does not answer"),
        (node.is_removed(), "the node has been removed from the cluster; `trellis node add` takes it back"),
        (node.inboxes.has_stuck_worker(), "a worker thread has been stuck for seconds"),
        (*node.phase.borrow() != Phase::Serving, "the node is stopping"),
        (
            node.tls.as_ref().is_some_and(|tls| has_expired(tls.expires_unix_seconds())),
            "its certificate has expired; renew it, and send SIGHUP",
        ),
    ];
    node.membership.why_closed().or(obstacles.into_iter().find_map(|(holds, why)| holds.then_some(why)))
}

/// HAProxy checks with OPTIONS, to which the CORS layer would say 200 in any state. Only a browser's has an origin.
pub fn options_as_get(mut request: Request) -> Request {
    let is_probe = matches!(request.uri().path(), "/livez" | "/readyz" | "/readyz/ordered");
    if is_probe && request.method() == Method::OPTIONS && !request.headers().contains_key(header::ORIGIN) {
        *request.method_mut() = Method::GET;
    }
    request
}

/// When the node has lately said that it is ready.
///
/// A balancer sends calls until its next checks have failed, so a node behind one must serve on after SIGTERM.
/// One that nobody checks should stop at once.
#[derive(Default)]
pub struct ReadyChecks(Mutex<VecDeque<Duration>>);

impl ReadyChecks {
    pub fn note(&self, now: Duration) {
        let mut times = self.0.lock().expect("a panic ends the process");
        if times.front().is_none_or(|&latest| now >= latest + MIN_GAP) {
            times.push_front(now);
            times.truncate(PROBES_KEPT);
        }
    }

    /// Zero unless checks have been coming, and the next is not overdue.
    pub fn default_drain(&self, now: Duration) -> Duration {
        let times = self.0.lock().expect("a panic ends the process");
        let gaps = times.iter().zip(times.iter().skip(1)).map(|(later, earlier)| *later - *earlier);
        match gaps.filter(|gap| *gap <= MAX_GAP).max() {
            Some(period) if now <= times[0] + period + MIN_GAP => DEFAULT_DRAIN,
            _ => Duration::ZERO,
        }
    }
}

#[test]
fn a_node_drains_only_while_somebody_keeps_checking() {
    let drains = |times: &[f64], now| {
        let checks = ReadyChecks::default();
        times.iter().for_each(|&time| checks.note(Duration::from_secs_f64(time)));
        !checks.default_drain(Duration::from_secs_f64(now)).is_zero()
    };
    assert!(drains(&[2.0, 4.0], 6.1));
    assert!(drains(&[0.0, 2.0, 30.0, 32.0], 59.0), "two slow balancers");
    assert!(!drains(&[], 1.0));
    assert!(!drains(&[1.0, 1.2, 1.4], 1.5), "a script that waited for the start");
    assert!(!drains(&[2.0, 4.0], 10.0));
    assert!(!drains(&[0.0, 600.0], 601.0));
}
