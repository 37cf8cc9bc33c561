//! How a folder's history is related to the cluster's, as far as their maps tell.

use trellis_backup::protocol::FolderHistory;
use trellis_format::FORMAT_5;
use trellis_lattice::import::Migration;
use trellis_map::ClusterMap;
use trellis_replica::{Descent, Relation, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub fn history_of(map: &ClusterMap, is_given_up: bool) -> FolderHistory {
    let restored_from = map.charter.backup.map(|backup| (backup.cluster.to_string(), backup.digest));
    FolderHistory { cluster_id: map.charter.id.to_string(), restored_from, is_given_up }
}

/// For an object of `shard`, whose shard in the folder last accepted a loss at the epoch `their_loss`.
pub fn relation(map: &ClusterMap, shard: ShardId, folder: &FolderHistory, their_loss: u64) -> Relation {
    let (own, own_loss) = (history_of(map, false), map.last_loss_of(shard));
    let source = |of: &FolderHistory| of.restored_from.clone().map(|(cluster, _)| cluster);
    let is_same_cluster = own.cluster_id == folder.cluster_id;
    let has_same_start =
        is_same_cluster || own.restored_from.is_some() && own.restored_from == folder.restored_from;
    let descent = match () {
        () if is_same_cluster => Descent::Same,
        () if source(&own).as_ref() == Some(&folder.cluster_id) => Descent::Parent,
        () if source(folder).as_ref() == Some(&own.cluster_id) => Descent::Child,
        () if source(&own).is_some() && source(&own) == source(folder) => Descent::Sibling,
        () => Descent::Unknown,
    };
    let is_parent = descent == Descent::Parent;
    let is_related = has_same_start || is_parent || descent == Descent::Child;
    // A backup of format 4 claims edits of its cluster that it lacks. A shard that began with it too has none of those.
    let is_restored_exactly = map.charter.backup.is_none_or(|it| is_parent && it.format >= FORMAT_5);
    Relation {
        history: xxh3_64_with_seed(folder.cluster_id.as_bytes(), their_loss),
        own_history: xxh3_64_with_seed(own.cluster_id.as_bytes(), own_loss),
        is_same_history: is_same_cluster && own_loss == their_loss && !folder.is_given_up,
        descent,
        is_own_have_exact: own_loss == 0 && (has_same_start || is_restored_exactly),
        is_their_have_exact: their_loss == 0 && (is_related || folder.restored_from.is_none()),
        counts_possible_repeats: false,
        migration: match () {
            () if is_related => Migration::Same,
            () if descent == Descent::Sibling => Migration::Repeated,
            () => Migration::Unknown,
        },
    }
}
