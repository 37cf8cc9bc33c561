//! Room that a node keeps back, so that it can still give up its shards when something else has filled its disk.
//!
//! Erasing a shard takes a saved map, a synced log and a small new file, and each of those needs room first.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::time::Duration;

use rand::RngCore;
use trellis_replica::Status;
use trellis_storage::DataFolder;

use crate::node::Node;
use crate::observe;

const FILE: &str = "reserve";
const BYTES: u64 = 4 << 20;
/// Any waiting write may take what is freed, so it is freed a little at a time.
const STEP_BYTES: u64 = 256 << 10;
const TEND_EVERY: Duration = Duration::from_secs(1);

/// Fills the reserve while there is room, and draws on it while a full node needs room to let a shard go.
pub async fn tend(node: &Node) {
    let folder = &node.membership.folder;
    // Opened once, so that nothing is written into a folder that has since taken this one's name.
    let mut file = None;
    loop {
        if !node.disk.is_full() {
            file = file
                .or_else(|| OpenOptions::new().create(true).append(true).open(folder.path().join(FILE)).ok());
            let _ = file.as_ref().map(fill);
        } else if observe::reports(node).await.is_some_and(|all| all.iter().any(|it| needs_room(&it.host))) {
            draw_on(folder);
        }
        tokio::time::sleep(TEND_EVERY).await;
    }
}

fn needs_room(host: &Status) -> bool {
    host.erasing > 0 || host.unsynced_bytes > 0 && host.shards.iter().any(|it| it.seat.is_none())
}

/// Frees one step, and says whether there was any left.
pub fn draw_on(folder: &DataFolder) -> bool {
    let draw = || -> io::Result<bool> {
        let file = OpenOptions::new().write(true).open(folder.path().join(FILE))?;
        let length = file.metadata()?.len();
        file.set_len(length.saturating_sub(STEP_BYTES))?;
        file.sync_all()?;
        Ok(length > 0)
    };
    draw().unwrap_or(false)
}

fn fill(mut file: &File) -> io::Result<()> {
    // Zeros would take no room on a file system that compresses.
    let mut lacking = vec![0; BYTES.saturating_sub(file.metadata()?.len()) as usize];
    rand::rng().fill_bytes(&mut lacking);
    file.write_all(&lacking)
}
