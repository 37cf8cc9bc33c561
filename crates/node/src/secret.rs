//! The secret of a node that runs alone: made at its first start, and kept with its data.

use anyhow::Result;
pub use trellis_security::Secret;
use trellis_storage::DataFolder;

const OWN_FILE: &str = "secret";

pub fn own(folder: &DataFolder) -> Result<Secret> {
    if let Some(bytes) = folder.read_mirrored(OWN_FILE)? {
        return Ok(Secret::new(bytes));
    }
    let bytes: [u8; 32] = rand::random();
    folder.replace_mirrored(OWN_FILE, &bytes)?;
    Ok(Secret::new(bytes.to_vec()))
}
