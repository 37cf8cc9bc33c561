//! A token is a session's [`Frontier`] on one object, sealed so that no client can make one up.
//!
//! In URL-safe base64: a version byte, the frontier, and a 64-bit SipHash of those and the object's key under
//! the cluster's secret. A forged frontier would name edits that never come, and an edit made under it would
//! remove them in advance.

use std::hash::Hasher;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use siphasher::sip::SipHasher24;
use smallvec::SmallVec;
use trellis_lattice::Key;
use trellis_replica::Frontier;

const VERSION: u8 = 1;
const MAC_BYTES: usize = 8;
/// For the turn with the count of origins, and for each origin with its number.
const MOST_BYTES_EACH: usize = 20;

/// Enough for a frontier of five origins, so that no common token touches the heap.
type Scratch = SmallVec<[u8; 128]>;

#[derive(Clone)]
pub struct Seal(SipHasher24);

/// A token before base64.
pub struct Token(Scratch);

impl Seal {
    pub fn new(key: &[u8; 16]) -> Self {
        Self(SipHasher24::new_with_key(key))
    }

    pub fn token(&self, key: &Key, frontier: &Frontier) -> Token {
        let mut bytes = Scratch::from_elem(VERSION, 1 + MOST_BYTES_EACH * (1 + frontier.seen.iter().len()));
        let written = postcard::to_slice(frontier, &mut bytes[1..]).expect("there is room").len();
        bytes.truncate(1 + written);
        let mac = self.mac(key, &bytes);
        bytes.extend_from_slice(&mac.to_le_bytes());
        Token(bytes)
    }

    /// The join of any number of tokens with commas between them, if all are ours and about this object.
    pub fn open(&self, key: &Key, tokens: &str) -> Option<Frontier> {
        if tokens.is_empty() {
            return Some(Frontier::default());
        }
        let mut frontiers = tokens.split(',').map(|token| self.open_one(key, token));
        let mut joined = frontiers.next()??;
        for frontier in frontiers {
            joined.join(&frontier?);
        }
        Some(joined)
    }

    fn open_one(&self, key: &Key, token: &str) -> Option<Frontier> {
        let mut bytes = Scratch::from_elem(0, base64::decoded_len_estimate(token.len()));
        let length = URL_SAFE_NO_PAD.decode_slice(token, &mut bytes).ok()?;
        let (sealed, mac) = bytes[..length].split_last_chunk::<MAC_BYTES>()?;
        if u64::from_le_bytes(*mac) != self.mac(key, sealed) {
            return None;
        }
        postcard::from_bytes(sealed.strip_prefix(&[VERSION])?).ok()
    }

    fn mac(&self, key: &Key, sealed: &[u8]) -> u64 {
        let mut hasher = self.0;
        hasher.write(&(key.as_bytes().len() as u64).to_le_bytes());
        hasher.write(key.as_bytes());
        hasher.write(sealed);
        hasher.finish()
    }
}

impl Token {
    pub fn text_len(&self) -> usize {
        (self.0.len() * 4).div_ceil(3)
    }

    pub fn write_text(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.resize(start + self.text_len(), 0);
        URL_SAFE_NO_PAD.encode_slice(&self.0, &mut out[start..]).expect("the text's length is known");
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trellis_lattice::{Dot, Origin};

    use super::*;

    fn text(seal: &Seal, key: &Key, frontier: &Frontier) -> String {
        let mut text = Vec::new();
        seal.token(key, frontier).write_text(&mut text);
        String::from_utf8(text).unwrap()
    }

    fn frontiers() -> impl Strategy<Value = Frontier> {
        let dot = (0..20u64, 1..u64::MAX).prop_map(|(origin, number)| Dot { origin: Origin(origin), number });
        (any::<u64>(), prop::collection::vec(dot, 0..20))
            .prop_map(|(turn, dots)| Frontier { turn, seen: dots.into_iter().collect() })
    }

    proptest! {
        #[test]
        fn tokens_open_to_their_join(mut a in frontiers(), b in frontiers()) {
            let (seal, key) = (Seal::new(&[1; 16]), Key::new('l', "home"));
            let both = format!("{},{}", text(&seal, &key, &a), text(&seal, &key, &b));
            a.join(&b);
            prop_assert_eq!(seal.open(&key, &both), Some(a));
        }

        #[test]
        fn a_token_that_is_damaged_forged_or_about_another_list_does_not_open(
            frontier in frontiers(), at in any::<prop::sample::Index>(), other in any::<char>(),
        ) {
            let (seal, key) = (Seal::new(&[1; 16]), Key::new('l', "home"));
            let token = text(&seal, &key, &frontier);
            let at = at.index(token.len());
            let changed = format!("{}{other}{}", &token[..at], &token[at + 1..]);
            prop_assert!(changed == token || seal.open(&key, &changed).is_none());
            prop_assert!(seal.open(&key, &token[..at.max(1)]).is_none());
            prop_assert!(seal.open(&Key::new('l', "work"), &token).is_none());
            prop_assert!(Seal::new(&[2; 16]).open(&key, &token).is_none());
        }
    }
}
