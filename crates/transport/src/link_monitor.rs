//! Gives the mesh the counts of lost packets and the waits at full links, and tells the shell which links the mesh then finds bad.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use trellis_mesh::NodeId;

use crate::hub::Hub;

/// A link at the edge of being bad must not fill the log.
const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct LinkMonitor {
    links: BTreeMap<NodeId, Watched>,
}

#[derive(Default)]
struct Watched {
    sent_packets: u64,
    lost_packets: u64,
    /// While the shell takes the link for bad: the relays that it was told of.
    reported: Option<Vec<NodeId>>,
    next_report: Duration,
}

impl LinkMonitor {
    pub fn look(&mut self, hub: &Hub) {
        let (mut mesh, mut news) = (hub.mesh.lock(), Vec::new());
        let now = hub.now().uptime;
        for (&node, peer) in hub.known.load().iter() {
            let link = self.links.entry(node).or_default();
            let (sent, lost) =
                (peer.counters.sent_packets.load(Relaxed), peer.counters.lost_without_queue.load(Relaxed));
            mesh.count_packets(node, sent - link.sent_packets, lost - link.lost_packets);
            (link.sent_packets, link.lost_packets) = (sent, lost);
            mesh.note_waits(node, peer.line.current().map(|it| it.waits()).unwrap_or_default());

            let Some((quality, relays)) = mesh.quality(node).zip(mesh.route(node)) else { continue };
            let state = quality.is_bad().then(|| relays.to_vec());
            if state != link.reported && now >= link.next_report {
                (link.reported, link.next_report) = (state, now + REPORT_EVERY);
                news.push((node, quality, relays.to_vec()));
            }
        }
        drop(mesh);
        news.iter().for_each(|(node, quality, relays)| hub.shell.link_changed(*node, *quality, relays));
    }
}
