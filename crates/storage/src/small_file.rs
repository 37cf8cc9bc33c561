//! Small files that are replaced whole: a crash leaves the old contents or the new, and a checksum tells
//! both from damage.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

/// The checksum is a last line of text, so a file of text stays readable.
const TRAILER_BYTES: usize = 18;
/// Ends the name of a replacement until it is whole.
pub(crate) const DRAFT: &str = ".new";

fn trailer(contents: &[u8]) -> String {
    format!("\n{:016x}\n", xxh3_64(contents))
}

#[derive(Clone)]
pub(crate) enum Found {
    Missing,
    Damaged,
    Intact(Vec<u8>),
}

pub(crate) fn read(path: &Path) -> io::Result<Found> {
    let bytes = match crate::disk::doubt::of_small_file(path, || fs::read(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Found::Missing),
        Err(error) if crate::disk::is_unreadable(&error) => return Ok(Found::Damaged),
        other => other?,
    };
    Ok(verified(bytes).map_or(Found::Damaged, Found::Intact))
}

fn verified(mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    let found = bytes.split_off(bytes.len().saturating_sub(TRAILER_BYTES));
    (found == trailer(&bytes).as_bytes()).then_some(bytes)
}

/// The contents of two copies that are both damaged, but in different places. Where they differ one is right,
/// and the checksum tells which.
pub(crate) fn piece_together(copies: &[PathBuf; 2]) -> Option<Vec<u8>> {
    const MOST_DIFFERENCES: usize = 12;
    let (first, second) = (fs::read(&copies[0]).ok()?, fs::read(&copies[1]).ok()?);
    let differences: Vec<_> =
        (0..first.len().min(second.len())).filter(|&at| first[at] != second[at]).collect();
    if differences.len() > MOST_DIFFERENCES {
        return None;
    }
    (0..1u32 << differences.len()).find_map(|choice| {
        let mut mix = first.clone();
        let from_second = differences.iter().enumerate().filter(|(bit, _)| choice >> bit & 1 == 1);
        from_second.for_each(|(_, &at)| mix[at] = second[at]);
        verified(mix)
    })
}

pub(crate) fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut draft = path.as_os_str().to_owned();
    draft.push(DRAFT);
    let mut file = File::create(&draft)?;
    file.write_all(&[contents, trailer(contents).as_bytes()].concat())?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_parent(path)
}

/// Creates a folder and its missing parents, for this user alone, so that they survive a loss of power.
pub(crate) fn create_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    create_folder(parent(path))?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_parent(path)
}

/// An operator may move a folder aside while its node runs, and put another in its place. Going on by name would
/// write into that one, and leave the first without what was acknowledged.
pub(crate) fn ensure_unmoved(folder: &File, path: &Path) -> io::Result<()> {
    let (held, named) = (folder.metadata()?, fs::metadata(path)?);
    if (held.dev(), held.ino()) == (named.dev(), named.ino()) {
        return Ok(());
    }
    let why = format!("{} was moved or replaced while this node was using it", path.display());
    Err(io::Error::new(io::ErrorKind::NotFound, why))
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(parent(path))?.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
