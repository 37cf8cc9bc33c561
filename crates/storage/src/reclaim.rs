//! Giving the room of removed files back a little at a time.
//!
//! A file system that tells its disk about freed blocks does so when a removed file is closed. For a file of
//! tens of megabytes that stalls the closing thread, and the log's syncs on the same disk, for tens of
//! milliseconds. So one thread for the whole process shortens such files step by step.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;
use std::{io, thread};

const STEP_BYTES: u64 = 2 << 20;
const PAUSE: Duration = Duration::from_millis(10);
const MOST_QUEUED: usize = 128;
/// With less free than this, room matters more than waits. It is well above the log's reserve.
const AMPLE_BYTES: u64 = 4 << 30;

static QUEUE: LazyLock<SyncSender<File>> = LazyLock::new(|| {
    let (queue, files) = sync_channel(MOST_QUEUED);
    // Whatever fails here, a file is still closed, and so freed at once.
    let work = move || files.iter().for_each(|file| _ = shorten(&file));
    let _ = thread::Builder::new().name("reclaim".into()).spawn(work);
    queue
});

/// Whether the file is large, has no name left, and is on a disk that can wait for its room.
pub(crate) fn is_worthwhile(file: &File) -> bool {
    file.metadata().is_ok_and(|it| it.nlink() == 0 && it.len() > STEP_BYTES)
        && rustix::fs::fstatvfs(file).is_ok_and(|it| it.f_bavail.saturating_mul(it.f_frsize) > AMPLE_BYTES)
}

/// Takes the last handle to a file. Nothing may need its contents again, even after a loss of power.
pub(crate) fn gradually(file: File) {
    let _ = QUEUE.try_send(file);
}

fn shorten(file: &File) -> io::Result<()> {
    while is_worthwhile(file) {
        file.set_len(file.metadata()?.len().saturating_sub(STEP_BYTES))?;
        thread::sleep(PAUSE);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_file_that_still_has_another_name_is_left_whole() {
        let folder = tempfile::tempdir().unwrap();
        let (removed, linked) = (folder.path().join("removed"), folder.path().join("linked"));
        let file = File::create(&removed).unwrap();
        file.set_len(3 * STEP_BYTES).unwrap();
        fs::hard_link(&removed, &linked).unwrap();
        fs::remove_file(&removed).unwrap();
        shorten(&file).unwrap();
        assert_eq!(fs::metadata(&linked).unwrap().len(), 3 * STEP_BYTES);
    }
}
