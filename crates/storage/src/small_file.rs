//! Small files that are replaced whole: a crash leaves the old contents or the new, and a checksum tells
//! both from damage.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

/// The checksum is a last line of text, so a file of text stays readable.
const TRAILER_BYTES: usize = 18;

fn trailer(contents: &[u8]) -> String {
    format!("\n{:016x}\n", xxh3_64(contents))
}

pub(crate) enum Found {
    Missing,
    Damaged,
    Intact(Vec<u8>),
}

pub(crate) fn read(path: &Path) -> io::Result<Found> {
    let mut bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Found::Missing),
        other => other?,
    };
    let found = bytes.split_off(bytes.len().saturating_sub(TRAILER_BYTES));
    Ok(if found == trailer(&bytes).as_bytes() { Found::Intact(bytes) } else { Found::Damaged })
}

pub(crate) fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    replace_exactly(path, &[contents, trailer(contents).as_bytes()].concat())
}

/// For a file that carries checksums of its own.
pub(crate) fn replace_exactly(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = path.as_os_str().to_owned();
    draft.push(".new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_parent(path)
}

/// Creates a folder and its missing parents so that they survive a loss of power.
pub(crate) fn create_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    create_folder(parent(path))?;
    fs::create_dir_all(path)?;
    sync_parent(path)
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(parent(path))?.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
