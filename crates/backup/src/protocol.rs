//! What `trellis backup` or `trellis import` and a node say to each other over HTTP, in postcard.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_format::{ClusterFormat, Format};
use trellis_mesh::NodeId;
use trellis_replica::backup::Reach;
use trellis_replica::{Foreign, Imported, ShardId};

/// A `GET` gives a [`Survey`].
pub const SURVEY_PATH: &str = "/v1/admin/backup/survey";
/// A `POST` of a [`CopyOrder`] gives a stream, or nothing if the node lacks more than the order allows.
pub const COPY_PATH: &str = "/v1/admin/backup/copy";
/// In the answer to an order: the nodes whose reaches the copy does not include, as a JSON array.
pub const LACKS_HEADER: &str = "trellis-lacks";
/// For what a peer in reach has. A replica that is further behind lets another make the copy.
pub const CATCH_UP_PATIENCE: Duration = Duration::from_secs(10);
/// With an order: a shorter wait than that, in milliseconds.
pub const PATIENCE_HEADER: &str = "trellis-patience";
/// A `POST` of an [`ImportOrder`] gives an [`ImportAnswer`].
pub const IMPORT_PATH: &str = "/v1/admin/import/merge";
/// For a node to read, merge and sync the objects of one order.
pub const MERGE_TIMEOUT: Duration = Duration::from_secs(60);
/// A `POST` of a folder's fingerprint says that it needs no import, and gives whether the node had set it aside. In JSON.
pub const SETTLE_PATH: &str = "/v1/admin/import/settle";

/// All that one node has acknowledged so far.
#[derive(Serialize, Deserialize)]
pub struct Survey {
    pub cluster: String,
    pub cluster_id: String,
    pub founders: Vec<String>,
    pub node: NodeId,
    pub name: String,
    pub shards: u32,
    /// The nodes that must answer too, with their regions: its neighbours, and those that were replaced or removed and
    /// have not handed over their edits. They go by number, since the map that the backup follows may be so old that a
    /// name there is another machine's now.
    pub must_answer: Vec<(NodeId, String)>,
    pub seated: Vec<ShardId>,
    /// The shards whose reaches take in all that its seat has promised. In the others its disk may be empty or old.
    pub settled: BTreeSet<ShardId>,
    pub reaches: Vec<(ShardId, Reach)>,
    /// In the order of their seats. The survey of an older build ends before this field.
    #[serde(deserialize_with = "unless_ended")]
    pub regions: Vec<String>,
    /// The id of the cluster whose backup this one began with.
    #[serde(deserialize_with = "unless_ended")]
    pub restored_from: Option<String>,
    /// It has set aside a folder whose edits are in no reach.
    #[serde(deserialize_with = "unless_ended")]
    pub has_folder_to_import: bool,
    #[serde(deserialize_with = "unless_ended")]
    pub format: ClusterFormat,
}

fn unless_ended<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(input).unwrap_or_default())
}

#[derive(Serialize, Deserialize)]
pub struct CopyOrder {
    pub shard: ShardId,
    pub reaches: Vec<(NodeId, Reach)>,
    /// How many nodes' reaches the copy may fall short of.
    pub may_lack: usize,
    /// What the manifest will say. A node that may have bytes of a later format makes no copy.
    pub format: Format,
}

#[derive(Serialize, Deserialize)]
pub struct ImportOrder {
    pub cluster_id: String,
    pub shard: ShardId,
    /// The node must have all of these first.
    pub reaches: Vec<(NodeId, Reach)>,
    pub folder: FolderHistory,
    pub counts_possible_repeats: bool,
    /// Each with the epoch of the last loss that was accepted in its shard of the folder.
    pub objects: Vec<(Foreign, u64)>,
}

/// In the order of the order's objects.
#[derive(Serialize, Deserialize)]
pub struct ImportAnswer {
    objects: Vec<Imported>,
    /// The answer of an older build ends before this field.
    #[serde(deserialize_with = "unless_ended")]
    shared_positions: Vec<u64>,
}

impl ImportAnswer {
    pub fn new(objects: Vec<Imported>) -> Self {
        Self { shared_positions: objects.iter().map(|it| it.shared_position).collect(), objects }
    }

    pub fn into_objects(mut self) -> Vec<Imported> {
        self.objects
            .iter_mut()
            .zip(self.shared_positions)
            .for_each(|(it, shared)| it.shared_position = shared);
        self.objects
    }
}

/// Where a folder's data comes from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FolderHistory {
    pub cluster_id: String,
    /// The id of the cluster whose backup that one began with, and the backup's digest.
    pub restored_from: Option<(String, u128)>,
    pub is_given_up: bool,
}

#[test]
fn the_survey_of_an_older_build_has_no_regions() {
    let older = ("shop", "id", vec!["west-1"], NodeId(0), "west-1", 1u32, [0u8; 4]);
    let read = |bytes: Vec<u8>| postcard::from_bytes::<Survey>(&bytes).unwrap().regions;
    assert!(read(postcard::to_stdvec(&older).unwrap()).is_empty());
    assert_eq!(read(postcard::to_stdvec(&(older, vec!["west"])).unwrap()), ["west"]);
}
