//! An edit as a client asks for it.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{EditBytes, Token};

/// A UUIDv7, whose first 48 bits are the time at which it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub [u8; 16]);

impl RequestId {
    /// In place of the last four random bytes. Another id that has them by chance comes to no harm.
    const NODES_MARK: [u8; 4] = *b"\x7e\x11\x15\xed";
    const WRITERS_MARK: [u8; 4] = *b"\x7e\x11\x15\xee";

    /// An id that a node makes for an edit. Its first copy has seen all that its replica had, and a repeat has not.
    pub fn made_by_a_node(mut self) -> Self {
        self.0[12..].copy_from_slice(&Self::NODES_MARK);
        self
    }

    /// The same from format 7 on, if the edit has a writer. The id is then kept whole like any other of a writer's.
    pub fn made_for_a_writer(mut self) -> Self {
        self.0[12..].copy_from_slice(&Self::WRITERS_MARK);
        self
    }

    /// For an outcome that only fills a position. It is no UUIDv7, so no client can name it.
    pub fn of_nobody(unix_millis: u64, position: u64) -> Self {
        Self((u128::from(unix_millis) << 80 | u128::from(position)).to_be_bytes())
    }

    pub(crate) fn is_made_by_a_node(self) -> bool {
        self.0.ends_with(&Self::NODES_MARK) || self.0.ends_with(&Self::WRITERS_MARK)
    }

    /// Whether its first copy may have had no writer, and so have left only the watermark of the nodes' ids.
    pub(crate) fn may_be_under_the_watermark(self) -> bool {
        self.0.ends_with(&Self::NODES_MARK)
    }

    pub fn unix_millis(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }
}

/// A hash of the name that a device gives itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Writer(#[serde(with = "postcard::fixint::le")] pub u64);

impl Writer {
    pub fn new(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()))
    }
}

/// What the copies of one edit share: a hash of its id, or else of its writer and number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EditId(#[serde(with = "postcard::fixint::le")] pub(crate) u64);

impl EditId {
    /// Of the rows that a collection makes.
    pub(crate) const NONE: Self = Self(0);
    /// By which a decrease names a sum that holds an increase which it saw.
    pub(crate) const SUM: Self = Self(1);
    /// Named by each amount that an import has brought, and by no edit.
    pub(crate) const IMPORTED: Self = Self(u64::MAX);

    pub(crate) fn of_number(writer: Writer, number: u64) -> Self {
        Self::hashed(xxh3_64_with_seed(&number.to_le_bytes(), writer.0))
    }

    pub(crate) fn hashed(hash: u64) -> Self {
        Self(hash.max(Self::SUM.0 + 1))
    }
}

impl From<RequestId> for EditId {
    fn from(id: RequestId) -> Self {
        Self::hashed(xxh3_64(&id.0))
    }
}

#[derive(Clone, Default)]
pub struct EditRequest {
    pub edit: EditBytes,
    /// Without one, `writer` and `number` name the edit.
    pub id: Option<RequestId>,
    /// The node has just made the id. So there is no other copy, and the edit may take all that its replica has.
    pub is_first_copy: bool,
    /// Its ids expire only by its own later ones.
    pub writer: Option<Writer>,
    pub number: u64,
    /// It is taken even if edits that its token lacks change its result.
    pub only_seen: bool,
    /// Earlier edits of its session, which it has seen whether or not its token has.
    pub after: Vec<RequestId>,
    /// From format 6 on. It is taken even if its replica lacks some of those, and takes its part of each when that comes.
    pub await_after: bool,
    /// The token of its first answer, if a stranded session sends it again.
    pub answered: Option<Box<Token>>,
    /// From format 6 on. The node that takes it holds its answer back for a second region. It means the same without.
    pub awaits_copy: bool,
}

impl EditRequest {
    /// Whether it is refused if edits that its token lacks change its result.
    pub fn must_be_fresh(&self) -> bool {
        !(self.only_seen || self.is_first_copy || self.answered.is_some())
    }

    /// The token that says what it has seen. A resend may be sent with any, so its first answer tells if it can.
    pub fn sight<'a>(&self, token: &'a Token) -> Cow<'a, Token> {
        let first = self.answered.as_ref().and_then(|it| it.before_its_edit(self.edit_id(), token));
        first.map_or(Cow::Borrowed(token), Cow::Owned)
    }

    pub fn edit_id(&self) -> EditId {
        self.id.map_or_else(|| EditId::of_number(self.writer.unwrap_or_default(), self.number), EditId::from)
    }
}

/// `await_after` and `awaits_copy` share the byte of `only_seen`, so a request without them travels as in format 5.
impl Serialize for EditRequest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            edit,
            id,
            is_first_copy,
            writer,
            number,
            only_seen,
            after,
            await_after,
            answered,
            awaits_copy,
        } = self;
        let flags = u8::from(*only_seen) | u8::from(*await_after) << 1 | u8::from(*awaits_copy) << 2;
        (edit, id, is_first_copy, writer, number, flags, after, answered).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for EditRequest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (edit, id, is_first_copy, writer, number, flags @ 0u8..8, after, answered) =
            Deserialize::deserialize(deserializer)?
        else {
            return Err(de::Error::custom("an edit has an unknown flag"));
        };
        let (only_seen, await_after, awaits_copy) = (flags & 1 != 0, flags & 2 != 0, flags & 4 != 0);
        Ok(Self {
            edit,
            id,
            is_first_copy,
            writer,
            number,
            only_seen,
            after,
            await_after,
            answered,
            awaits_copy,
        })
    }
}

/// The fixtures of earlier formats hold this text, so a later field shows only if it is set.
impl fmt::Debug for EditRequest {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            edit,
            id,
            is_first_copy,
            writer,
            number,
            only_seen,
            after,
            await_after,
            answered,
            awaits_copy,
        } = self;
        let mut out = out.debug_struct("EditRequest");
        out.field("edit", edit).field("id", id).field("is_first_copy", is_first_copy);
        out.field("writer", writer)
            .field("number", number)
            .field("only_seen", only_seen)
            .field("after", after);
        if *await_after {
            out.field("await_after", await_after);
        }
        if *awaits_copy {
            out.field("awaits_copy", awaits_copy);
        }
        out.field("answered", answered).finish()
    }
}
