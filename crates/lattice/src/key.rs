//! The name of an object, together with its type.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

/// One letter for the type, then the name. Most keys fit inline.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(CompactString);

impl Key {
    pub fn new(kind: char, name: &str) -> Self {
        let mut key = CompactString::with_capacity(kind.len_utf8() + name.len());
        key.push(kind);
        key.push_str(name);
        Self(key)
    }

    pub fn kind(&self) -> Option<char> {
        self.0.chars().next()
    }

    pub fn name(&self) -> &str {
        &self.0[self.kind().map_or(0, char::len_utf8)..]
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        CompactString::from_utf8(bytes).ok().map(Self)
    }
}
