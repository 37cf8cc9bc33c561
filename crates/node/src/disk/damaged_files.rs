//! Deleting what is left of damaged files, once the node has all their contents back.
//!
//! No erase reaches into such a file, so it must not stay for ever. But if anything was lost, it may be the last trace of that.
//! It is then renamed, and only an operator deletes it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use trellis_storage::DataFolder;

use crate::node::Node;
use crate::observe::summary;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A loss is reported only once every peer has said what it has, which may be just after the node has settled.
const LOOKS_TO_BE_SURE: u32 = 3;
/// Half the time in which erased text must be gone.
const KEPT_FOR: Duration = Duration::from_secs(3600);
const AFTER_A_LOSS: &str = "lost.damaged";

pub async fn delete_when_repaired(node: Arc<Node>) {
    let mut whole_looks = 0;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let files = in_folder(&node, without_a_loss).await;
        let summary = if files.is_empty() { None } else { summary(&node).await };
        let status = summary.as_ref().map(|it| &it.status);
        let has_loss = status.is_some_and(|it| it.lost + it.lost_edits + it.shards_to_give_up.len() > 0);
        let is_whole = status.is_some_and(|it| {
            it.damaged + it.unsettled + it.forgetful + it.refilling + it.moving == 0
                && it.peers.iter().all(|peer| peer.health != "down")
        });
        whole_looks = if is_whole && !has_loss { LOOKS_TO_BE_SURE.min(whole_looks + 1) } else { 0 };
        if has_loss {
            keep_for_good(&node).await;
        } else if whole_looks == LOOKS_TO_BE_SURE {
            in_folder(&node, move |_| files.into_iter().try_for_each(delete_if_old)).await;
        }
    }
}

pub async fn keep_for_good(node: &Node) {
    let rename = |path: PathBuf| fs::rename(&path, path.with_extension(AFTER_A_LOSS));
    in_folder(node, move |folder| without_a_loss(folder)?.into_iter().try_for_each(rename)).await
}

fn without_a_loss(folder: &DataFolder) -> io::Result<Vec<PathBuf>> {
    let mut files = folder.damaged_files()?;
    files.retain(|path| !path.to_string_lossy().ends_with(AFTER_A_LOSS));
    Ok(files)
}

fn delete_if_old(path: PathBuf) -> io::Result<()> {
    if fs::metadata(&path)?.modified()?.elapsed().is_ok_and(|age| age > KEPT_FOR) {
        fs::remove_file(&path)?;
        tracing::info!(file = %path.display(), "deleted a damaged file, since all of it is repaired");
    }
    Ok(())
}

async fn in_folder<T: Default + Send + 'static>(
    node: &Node,
    work: impl FnOnce(&DataFolder) -> io::Result<T> + Send + 'static,
) -> T {
    let folder = node.disk.folder.clone();
    let done =
        tokio::task::spawn_blocking(move || work(&folder)).await.unwrap_or_else(|error| Err(error.into()));
    done.inspect_err(|error| tracing::warn!(%error, "cannot look after the damaged files"))
        .unwrap_or_default()
}
