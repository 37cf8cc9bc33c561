//! A graceful stop: whoever sends calls here is first turned elsewhere, and every call that has come is answered.
//!
//! Whatever was answered is on disk, so a node may also be killed at any moment. That costs clients the wait for a
//! failover, and leaves their calls in doubt.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::listener::{Closer, Closing};
use crate::node::{Node, Phase};
use crate::worker::{REQUEST_DEADLINE, STOPPING_REMEMBERED, uptime};
use crate::{frames, observe};

/// Long enough for a heartbeat to tell the farthest peer, and for leaderships to move.
const LEAVING: Duration = Duration::from_millis(900);
/// For busy clients to use up their pools of connections.
const LAST_REQUESTS: Duration = Duration::from_millis(400);
/// For calls that have crossed HTTP/2's notice of the end.
const LAST_CALLS: Duration = Duration::from_millis(100);
/// For clients to take their last answers.
const LAST_ANSWERS: Duration = Duration::from_secs(1);
/// For the last frames to reach the peers' sockets.
const LAST_FRAMES: Duration = Duration::from_millis(100);

/// A further signal cuts the wait for balancers short.
pub async fn stop(node: &Node, closer: &Closer, mut signals: watch::Receiver<()>) {
    let drain_s = node.membership.config().drain_s;
    let drain = drain_s
        .map_or_else(|| node.ready_checks.default_drain(uptime()), |it| Duration::from_secs(it.into()));
    tracing::info!(?drain, "stopping");
    node.phase.send_replace(Phase::Unready);
    let _ = timeout(drain, signals.changed()).await;
    node.phase.send_replace(Phase::Leaving);
    tokio::select! {
        () = leave(node, closer) => {}
        _ = keep_telling_peers(node) => {}
    }
}

async fn leave(node: &Node, closer: &Closer) {
    if node.map.borrow().members.len() > 1 {
        sleep(LEAVING).await;
    }
    // A client that knows only a balancer has no other node to ask. So its connection ends before any call is refused.
    closer.close(Closing::AfterAnAnswer, LAST_REQUESTS).await;
    closer.close(Closing::WhenIdle, LAST_CALLS).await;
    node.phase.send_replace(Phase::Draining);
    if timeout(REQUEST_DEADLINE, drained(node)).await.is_err() {
        tracing::warn!("some requests are left unanswered");
    }
    node.phase.send_replace(Phase::Drained);
    tokio::join!(closer.close(Closing::WhenIdle, LAST_ANSWERS), sleep(LAST_FRAMES));
}

/// Heartbeats reach only neighbours, but any node may pass calls on to this one.
async fn keep_telling_peers(node: &Node) -> Infallible {
    loop {
        let connected = node.transport.traffic().into_iter().filter(|it| it.connections > 0);
        connected.for_each(|peer| frames::tell_of_stop(node, peer.node));
        sleep(STOPPING_REMEMBERED / 4).await;
    }
}

async fn drained(node: &Node) {
    while observe::reports(node).await.is_none_or(|all| all.iter().any(|one| one.queued + one.under_way > 0))
    {
        sleep(Duration::from_millis(10)).await;
    }
}
