//! The secret that a cluster's nodes share. Each use gets a key of its own, derived from it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use ring::hmac;

use crate::private_file;

const LEAST_BYTES: usize = 16;

/// It has no `Debug`, so that it cannot slip into a log.
#[derive(Clone)]
pub struct Secret(Vec<u8>);

impl Secret {
    pub fn new(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }

    /// Makes up a secret, and writes it to a file that must not exist.
    pub fn create(path: &Path) -> Result<Self> {
        let text = Alphanumeric.sample_string(&mut rand::rng(), 48);
        private_file::create(path, &text)?;
        Ok(Self(text.into_bytes()))
    }

    /// A line ending is no part of it, so that an editor cannot make two nodes disagree.
    pub fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path)
            .with_context(|| format!("cannot read the secret_file {}", crate::redacted(path.display())))?;
        ensure!(
            bytes.trim_ascii_end().len() >= LEAST_BYTES,
            "the secret_file {} is too short; put {LEAST_BYTES} or more random bytes in it",
            path.display()
        );
        Ok(Self(bytes.trim_ascii_end().to_vec()))
    }

    pub fn derive(&self, purpose: &str, cluster: &str) -> [u8; 16] {
        *self
            .tag(&format!("trellis {purpose} {cluster}"))
            .as_ref()
            .first_chunk()
            .expect("SHA-256 has 32 bytes")
    }

    /// The key for credentials that have a prefix, as the text that JWT libraries take. It may be given to another
    /// service. The cluster's name has no part in it, so credentials outlive a restore.
    pub fn signing_key(&self) -> String {
        self.hex_tag("trellis credentials")
    }

    /// One of the series that begins with that key, as number 0. None tells anything of another.
    pub fn numbered_signing_key(&self, number: u32) -> String {
        if number == 0 { self.signing_key() } else { self.hex_tag(&format!("trellis credentials {number}")) }
    }

    /// The key for all other credentials. Nothing prints it.
    pub(crate) fn operator_key(&self) -> String {
        self.hex_tag("trellis operator credentials")
    }

    fn hex_tag(&self, label: &str) -> String {
        hex(self.tag(label).as_ref())
    }

    fn tag(&self, label: &str) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), label.as_bytes())
    }
}

pub(crate) fn hex(bytes: &[u8]) -> String {
    bytes
        .iter()
        .flat_map(|byte| [byte >> 4, byte & 15])
        .filter_map(|digit| char::from_digit(digit.into(), 16))
        .collect()
}
