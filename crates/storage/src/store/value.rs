//! What a run holds for a key. A patch counts only together with what the older runs hold for it.

use super::patch;

#[derive(Clone, Copy, Debug)]
pub(super) enum Value<Bytes> {
    Whole(Bytes),
    /// On the value that the key had when this was written.
    Patch(Bytes),
    Deleted,
}

impl<Bytes> Value<Bytes> {
    pub(super) fn map<T>(self, convert: impl FnOnce(Bytes) -> T) -> Value<T> {
        match self {
            Self::Whole(bytes) => Value::Whole(convert(bytes)),
            Self::Patch(bytes) => Value::Patch(convert(bytes)),
            Self::Deleted => Value::Deleted,
        }
    }

    pub(super) fn bytes(self) -> Option<Bytes> {
        match self {
            Self::Whole(bytes) | Self::Patch(bytes) => Some(bytes),
            Self::Deleted => None,
        }
    }
}

impl Value<Vec<u8>> {
    pub(super) fn borrowed(&self) -> Value<&[u8]> {
        match self {
            Self::Whole(bytes) => Value::Whole(bytes),
            Self::Patch(bytes) => Value::Patch(bytes),
            Self::Deleted => Value::Deleted,
        }
    }

    /// Takes in the key's next older value. `None` means that the two do not fit.
    pub(super) fn over(self, older: Value<&[u8]>) -> Option<Self> {
        match (self, older) {
            (Self::Patch(newer), Value::Whole(old)) => patch::apply(old, &newer).map(Self::Whole),
            (Self::Patch(newer), Value::Patch(older)) => patch::compose(older, &newer).map(Self::Patch),
            (Self::Patch(_), Value::Deleted) => None,
            (complete, _) => Some(complete),
        }
    }
}
