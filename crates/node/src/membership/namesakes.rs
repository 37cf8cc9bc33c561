//! Telling apart machines that have had one name.
//!
//! A node that was removed in its absence keeps its name while it is awaited, and a new machine may be added under the
//! same. One that was replaced is renamed, but advice from before may have the old name. To declare the wrong one's disk destroyed would give up edits, so nothing is guessed: they go by `NAME@NUMBER`.

use std::collections::BTreeSet;

use trellis_api::Error;
use trellis_mesh::NodeId;

use crate::errors::invalid;
use crate::map::ClusterMap;

/// The parts of `NAME@NUMBER`, or all as the name. No member's name has an `@`.
pub fn split_number(name: &str) -> (&str, Option<u16>) {
    let parts = name.split_once('@').and_then(|(name, number)| Some((name, Some(number.parse().ok()?))));
    parts.unwrap_or((name, None))
}

/// Each awaited node, by a name that [`to_remove`] takes for that node alone.
pub fn awaited(map: &ClusterMap) -> Vec<String> {
    let awaited = Vec::from_iter(map.awaited().into_keys());
    let name = |&node: &NodeId| {
        let name = &map.member(node)?.name;
        let is_shared = bearers(map, &awaited, name).len() > 1;
        Some(if is_shared { format!("{name}@{}", node.0) } else { name.clone() })
    };
    awaited.iter().filter_map(name).collect()
}

/// The node that a removal means, if there is one. A plain removal gives nothing up, so it may take the name's last bearer.
pub fn to_remove(map: &ClusterMap, name: &str, destroyed: bool) -> Result<Option<NodeId>, Error> {
    if let (name, Some(number)) = split_number(name) {
        return Ok(Some(NodeId(number)).filter(|&node| is_named(map, node, name)));
    }
    let bearers = bearers(map, &Vec::from_iter(map.awaited().into_keys()), name);
    if !destroyed || bearers.len() < 2 {
        return Ok(map.node_once_named(name));
    }
    let describe = |node: &NodeId| Some(format!("{name}@{} at {}", node.0, map.member(*node)?.peer));
    let choices = Vec::from_iter(bearers.iter().filter_map(describe)).join(", then ");
    Err(invalid(format!(
        "several machines have had the name {name}: first {choices}; name the one whose disk is gone in that way"
    )))
}

/// The last to have had the name, and the `awaited` nodes that had it before, oldest first.
fn bearers(map: &ClusterMap, awaited: &[NodeId], name: &str) -> BTreeSet<NodeId> {
    awaited
        .iter()
        .copied()
        .filter(|&node| is_named(map, node, name))
        .chain(map.node_once_named(name))
        .collect()
}

/// Also if a new machine has since taken the name from it.
fn is_named(map: &ClusterMap, node: NodeId, name: &str) -> bool {
    let present = map.node_once_named(name).and_then(|it| map.member(it));
    let renamed = present.map(|it| it.name_once_replaced(node));
    map.member(node).is_some_and(|member| member.name == name || Some(&member.name) == renamed.as_ref())
}
