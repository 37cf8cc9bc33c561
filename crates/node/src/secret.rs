//! The secret that a cluster's nodes share. Each use gets a key of its own, derived from it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use trellis_storage::DataFolder;

const LEAST_BYTES: usize = 16;
const OWN_FILE: &str = "secret";

pub struct Secret(Vec<u8>);

impl Secret {
    /// A line ending is no part of it, so that an editor cannot make two nodes disagree.
    pub fn read(path: &Path) -> Result<Self> {
        let bytes =
            std::fs::read(path).with_context(|| format!("cannot read the secret_file {}", path.display()))?;
        ensure!(
            bytes.len() >= LEAST_BYTES,
            "the secret_file {} is too short; put {LEAST_BYTES} or more random bytes in it",
            path.display()
        );
        Ok(Self(bytes.trim_ascii_end().to_vec()))
    }

    /// For a node that runs alone: made at its first start, and kept with its data.
    pub fn own(folder: &DataFolder) -> Result<Self> {
        if let Some(bytes) = folder.read_file(OWN_FILE)? {
            return Ok(Self(bytes));
        }
        let bytes: [u8; 32] = rand::random();
        folder.replace_file(OWN_FILE, &bytes)?;
        Ok(Self(bytes.to_vec()))
    }

    pub fn derive(&self, purpose: &str, cluster: &str) -> [u8; 16] {
        let key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, &self.0);
        let tag = ring::hmac::sign(&key, format!("trellis {purpose} {cluster}").as_bytes());
        *tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }
}
