//! What the data folder says of itself: its cluster, its number and the latest map. With that a node starts and serves
//! whether or not anyone else is in reach.

use std::io;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, bail};
use trellis_format::Formats;
use trellis_map::{ClusterMap, DiskId, Folder, History, Loss};
use trellis_replica::{FilesId, ShardId};
use trellis_storage::{DataFolder, FolderError, LogError, StoreError, StoreOptions};

const FILE: &str = "membership";
const ADDRESS_FILE: &str = "address";
const FILES_FILE: &str = "files";
const SECRET_FILE: &str = "secret-digest";
const ENTRY_FILE: &str = "entered";
const LOSS_FILE: &str = "accepted";
/// For a store that is opened before the node serves.
const OFFLINE_STORE: StoreOptions = StoreOptions { memory_bytes: 16 << 20 };

/// A new folder is given its id here. Lists that cannot say which history they are from are never adopted.
pub fn load(data: &DataFolder) -> Result<Folder> {
    match data.read_mirrored(FILE) {
        Ok(Some(bytes)) => {
            let (folder, path) = (Folder::decode(&bytes)?, data.path().display());
            folder.admits(Formats::SUPPORTED).map_err(|it| anyhow!("the data folder {path} {it}"))?;
            Ok(folder)
        }
        Ok(None) | Err(FolderError::Damaged(_)) if data.has_data() => bail!(
            "cannot tell which cluster's data is in {}, since {FILE}.state and its copy are missing or damaged; \
             move the folder aside, and the node will fill an empty one from its peers",
            data.path().display()
        ),
        Ok(None) | Err(FolderError::Damaged(_)) => {
            let folder = Folder { disk: DiskId(rand::random()), history: History::Blank };
            save(data, &folder.encode())?;
            Ok(folder)
        }
        Err(error) => Err(error.into()),
    }
}

pub fn save(data: &DataFolder, encoded: &[u8]) -> Result<(), FolderError> {
    with_reserve(data, || data.replace_mirrored(FILE, encoded))
}

fn with_reserve(data: &DataFolder, write: impl Fn() -> Result<(), FolderError>) -> Result<(), FolderError> {
    loop {
        match write() {
            Err(error) if is_lack_of_room(&error) && super::reserve::draw_on(data) => {}
            result => return result,
        }
    }
}

pub fn is_lack_of_room(error: &FolderError) -> bool {
    match error {
        FolderError::Io { cause, .. } | FolderError::Log(LogError::Disk(cause)) => {
            matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
        }
        other => matches!(other, FolderError::Store(StoreError::Full)),
    }
}

/// The peer address at which this folder last served. The map may have yet to learn of it.
pub fn last_address(data: &DataFolder) -> Option<String> {
    String::from_utf8(data.read_file(ADDRESS_FILE).ok()??).ok()
}

pub fn note_address(data: &DataFolder, address: &str) {
    if last_address(data).as_deref() != Some(address)
        && let Err(error) = data.replace_file(ADDRESS_FILE, address.as_bytes())
    {
        tracing::warn!(%error, "cannot save this node's address");
    }
}

/// Whether these are the very files on which the node last took edits, and no copy of them.
pub fn has_served_on(data: &DataFolder, files: FilesId) -> bool {
    data.read_file(FILES_FILE).is_ok_and(|noted| noted.as_deref() == Some(&files.0.to_le_bytes()))
}

pub fn note_serving_on(data: &DataFolder, files: FilesId) {
    if !has_served_on(data, files)
        && let Err(error) = data.replace_file(FILES_FILE, &files.0.to_le_bytes())
    {
        tracing::warn!(%error, "cannot save which files this node serves on");
    }
}

/// Whether the folder last served under another secret than the one with this digest. Older builds noted none.
pub fn has_served_under_other_secret(data: &DataFolder, digest: &[u8]) -> bool {
    data.read_file(SECRET_FILE).is_ok_and(|noted| noted.is_some_and(|noted| noted != digest))
}

pub fn note_secret(data: &DataFolder, digest: &[u8]) {
    if !data.read_file(SECRET_FILE).is_ok_and(|noted| noted.as_deref() == Some(digest))
        && let Err(error) = data.replace_file(SECRET_FILE, digest)
    {
        tracing::warn!(%error, "cannot save which secret this node serves under");
    }
}

/// How long ago this folder entered its cluster empty, if it did.
pub fn time_since_entry(data: &DataFolder) -> Option<Duration> {
    let seconds = u64::from_le_bytes(data.read_file(ENTRY_FILE).ok()??.try_into().ok()?);
    SystemTime::UNIX_EPOCH.elapsed().ok().map(|now| now.saturating_sub(Duration::from_secs(seconds)))
}

pub fn note_entry(data: &DataFolder) -> Result<(), FolderError> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    data.replace_file(ENTRY_FILE, &now.as_secs().to_le_bytes())
}

/// Makes a new folder's log and store. Once they exist, a node starts on a full disk too.
pub fn create_store(data: &DataFolder) -> Result<(), FolderError> {
    data.open_store(OFFLINE_STORE).map(drop)
}

/// The last loss that was accepted with this folder in view. Its map may have yet to learn of it.
pub fn last_loss(data: &DataFolder, map: &ClusterMap) -> Loss {
    read_losses(data, map).0
}

/// What `trellis accept-loss` has told a folder before giving anything up. It announces each epoch twice.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Notices {
    /// The latest that was announced at all. A later loss takes a higher one.
    pub announced: u64,
    /// The latest that was announced twice, or accepted. No loss up to it makes this folder void.
    pub in_view_through: u64,
}

pub fn notices(data: &DataFolder, map: &ClusterMap) -> Notices {
    let (Loss { epoch, .. }, Notices { announced, in_view_through }) = read_losses(data, map);
    Notices { announced: announced.max(epoch), in_view_through: in_view_through.max(epoch) }
}

fn read_losses(data: &DataFolder, map: &ClusterMap) -> (Loss, Notices) {
    let bytes = data.read_file(LOSS_FILE).ok().flatten().unwrap_or_default();
    let Some((epoch, rest)) = bytes.split_first_chunk() else { return Default::default() };
    // Older builds wrote only the epoch, which stood for every shard.
    let (shards, rest) = postcard::take_from_bytes(rest).unwrap_or_else(|_| (map.shard_ids().collect(), &[]));
    (Loss { epoch: u64::from_le_bytes(*epoch), shards }, postcard::from_bytes(rest).unwrap_or_default())
}

pub fn note_loss(data: &DataFolder, loss: &Loss, notices: Notices) -> Result<(), FolderError> {
    let bytes = postcard::to_extend(&(&loss.shards, notices), loss.epoch.to_le_bytes().to_vec());
    let bytes = bytes.expect("it can be written to memory");
    with_reserve(data, || data.replace_file(LOSS_FILE, &bytes))
}

/// Erases this folder's copies of `shards`, whatever they hold. The node must not have opened its store yet.
pub fn discard(data: &DataFolder, shards: &[ShardId]) -> Result<()> {
    let store = data.open_store(OFFLINE_STORE)?;
    Ok(shards.iter().try_for_each(|&shard| trellis_replica::discard_shard(&store, shard))?)
}
