//! Telling a retry from another operation under the same id.

use std::fmt;

use ring::digest::{SHA256, digest};
use serde::de::{self, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Outcome;

/// What an outcome keeps of its operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fingerprint {
    /// 128 bits of SHA-256. Callers choose the names, so a weaker hash would let one be told another's `won`.
    Long([u8; 16]),
    /// 32 bits of XXH3, in an outcome that an earlier build recorded. The operation is gone, so it cannot be lengthened.
    Short(u32),
}

impl Fingerprint {
    pub fn of(operation: &[u8]) -> Self {
        Self::Long(*digest(&SHA256, operation).as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    pub fn matches(self, operation: &[u8]) -> bool {
        Self::all_of(operation).contains(&self)
    }

    /// Those that an outcome of this operation may have.
    pub(crate) fn all_of(operation: &[u8]) -> [Self; 2] {
        [Self::of(operation), Self::Short(xxhash_rust::xxh3::xxh3_64(operation) as u32)]
    }
}

/// An outcome begins with its id, four bytes of fingerprint, and its position. Positions count from 1, so this in its
/// place says that twelve more bytes of fingerprint come first.
const IS_LONG: u64 = 0;

impl Serialize for Outcome {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { id, fingerprint, position, stamp, unheard, bytes } = self;
        let rest = (position, stamp, unheard, bytes);
        match *fingerprint {
            Fingerprint::Short(hash) => (id, hash.to_le_bytes(), rest).serialize(serializer),
            Fingerprint::Long([a, b, c, d, tail @ ..]) => {
                (id, [a, b, c, d], IS_LONG, tail, rest).serialize(serializer)
            }
        }
    }
}

impl<'de> Deserialize<'de> for Outcome {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, OutcomeParts)
    }
}

struct OutcomeParts;

impl<'de> de::Visitor<'de> for OutcomeParts {
    type Value = Outcome;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an outcome")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Outcome, A::Error> {
        let ended = || de::Error::custom("an outcome ends early");
        let (id, front, position): (_, [u8; 4], u64) = parts.next_element()?.ok_or_else(ended)?;
        let (fingerprint, position) = if position == IS_LONG {
            let (tail, position): ([u8; 12], u64) = parts.next_element()?.ok_or_else(ended)?;
            (
                Fingerprint::Long(std::array::from_fn(|at| if at < 4 { front[at] } else { tail[at - 4] })),
                position,
            )
        } else {
            (Fingerprint::Short(u32::from_le_bytes(front)), position)
        };
        let (stamp, unheard, bytes) = parts.next_element()?.ok_or_else(ended)?;
        Ok(Outcome { id, fingerprint, position, stamp, unheard, bytes })
    }
}

#[test]
fn an_earlier_builds_outcome_keeps_its_bytes_and_knows_its_retry_beside_a_new_one() {
    use crate::{RequestId, Seats, wire};
    let short = (xxhash_rust::xxh3::xxh3_64(b"claim") as u32).to_le_bytes();
    let stored = wire::encode(&(RequestId([7; 16]), short, 300u64, 9u64, Seats::NONE, &b"won"[..]));
    let old: Outcome = wire::decode(&stored).unwrap();
    assert_eq!((old.position, old.stamp, &old.bytes[..], wire::encode(&old)), (300, 9, &b"won"[..], stored));
    let both = [Outcome { fingerprint: Fingerprint::of(b"claim"), ..old.clone() }, old];
    assert_eq!(wire::decode(&wire::encode(&both)).as_ref(), Ok(&both));
    assert!(both.iter().all(|it| it.fingerprint.matches(b"claim") && !it.fingerprint.matches(b"other")));
}
