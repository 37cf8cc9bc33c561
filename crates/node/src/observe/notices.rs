//! Logs what the core reports. One failure touches hundreds of shards, so each second has one line for each kind of event.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tracing::field::debug;
use trellis_lattice::Prevailing;
use trellis_replica::{Cause, Notice, Revision};

use crate::backup::on_host;
use crate::node::Node;
use crate::worker::Host;

const EVERY: Duration = Duration::from_secs(1);
const SHARDS_NAMED: usize = 8;

pub async fn log_notices(node: Arc<Node>) {
    loop {
        tokio::time::sleep(EVERY).await;
        let mut kinds = BTreeMap::<Notice, BTreeSet<u32>>::new();
        for worker in 0..node.inboxes.all().len() {
            let take = |host: &mut Host| (host.take_notices(), host.take_revisions());
            let (notices, revisions) = on_host(&node, worker, take).await;
            revisions.iter().for_each(log_revision);
            for (shard, notice) in notices {
                tracing::debug!(shard = shard.0, ?notice);
                let kind =
                    if let Notice::Elected { .. } = notice { Notice::Elected { term: 0 } } else { notice };
                kinds.entry(kind).or_default().insert(shard.0);
            }
        }
        kinds.into_iter().for_each(|(kind, shards)| log(&node, kind, &shards));
    }
}

/// Each has a line of its own, since an operator must look into every such list.
fn log_revision(Revision { cause, key, position }: &Revision) {
    let (event, text) = match cause {
        Cause::Mended => (
            "mended",
            "an older build stored a batch of this list out of order; a quantity may change now, and replicas may have \
             given different outcomes up to this position",
        ),
        Cause::Outvoted => (
            "outvoted",
            "this node's copy of the list contradicts the majority's, and is replaced; claims that this node has \
             answered up to this position may have other outcomes now",
        ),
        Cause::Differed(Prevailing::Entry) => (
            "differed",
            "this node had other edits of the list than its leader, and has taken the leader's; what it has shown of the \
             list since this position may change, but no outcome does",
        ),
        Cause::Differed(Prevailing::Replica) => (
            "forked",
            "this node has other edits of the list than its leader, and keeps them because the upgrade is not finalised; \
             replicas may give different outcomes after this position",
        ),
    };
    tracing::warn!(event, list = key.name(), position, "{text}");
}

fn log(node: &Node, notice: Notice, shards: &BTreeSet<u32>) {
    let (event, text) = match notice {
        Notice::Elected { .. } => ("elected", "this node has become the leader"),
        Notice::SteppedDown => ("stepped_down", "this node no longer leads"),
        Notice::CannotOrder => ("cannot_order", "claims are refused, for want of a leader or a majority"),
        Notice::CanOrder => ("can_order", "claims work again"),
        Notice::Rejoined => ("rejoined", "this node counts towards a majority"),
        Notice::Settled => ("settled", "this node has made up for whatever its disk may have forgotten"),
        Notice::CatchingUp { .. } => ("catching_up", "copying what this node has missed"),
        Notice::CaughtUp => ("caught_up", "this node has caught up"),
        Notice::Damaged => ("damaged", "stored data is missing or wrong; asking the peers for it"),
        Notice::ObjectRepaired => ("repairing", "repaired some lists"),
        Notice::Repaired => ("repaired", "nothing is left to repair"),
    };
    let source = match notice {
        Notice::CatchingUp { source } => node.map.borrow().members.get(&source).map(|it| it.name.clone()),
        _ => None,
    };
    let (first, shards) = (debug(Vec::from_iter(shards.iter().take(SHARDS_NAMED))), shards.len());
    match notice {
        Notice::CannotOrder | Notice::Damaged => tracing::warn!(event, shards, first, "{text}"),
        _ => tracing::info!(event, shards, first, source, "{text}"),
    }
}
