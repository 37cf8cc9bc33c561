//! The ways in which a frame can travel within one connection.

use trellis_mesh::Lane;

/// A lost packet holds up only the streams that it carried.
pub const EDIT_STREAMS: usize = 8;
pub(crate) const STREAMS: usize = Lane::ALL.len() + EDIT_STREAMS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// In the order lane, as datagrams: ahead of every stream, in no order, and repeated on a link that loses packets.
    Urgent,
    /// The lane's own stream.
    Lane(Lane),
    /// In the live lane, on the stream with this number, modulo [`EDIT_STREAMS`].
    Edits(usize),
}

impl From<Lane> for Flow {
    fn from(lane: Lane) -> Self {
        Self::Lane(lane)
    }
}

impl Flow {
    pub(crate) fn lane(self) -> Lane {
        match self {
            Self::Urgent => Lane::Order,
            Self::Lane(lane) => lane,
            Self::Edits(_) => Lane::Live,
        }
    }

    /// An urgent frame takes a stream only if it is too long for datagrams.
    pub(crate) fn stream(self) -> usize {
        match self {
            Self::Edits(number) => Lane::ALL.len() + number % EDIT_STREAMS,
            _ => self.lane() as usize,
        }
    }

    pub(crate) fn of_stream(stream: usize) -> Self {
        Lane::ALL.get(stream).map_or_else(|| Self::Edits(stream - Lane::ALL.len()), |lane| Self::Lane(*lane))
    }

    /// Its share of a link that cannot carry everything. None gets nothing, since claims wait for edits and pages too.
    pub(crate) fn weight(self) -> u64 {
        match self {
            Self::Urgent | Self::Lane(Lane::Order) => 256,
            Self::Lane(Lane::Live) => 16,
            Self::Edits(_) | Self::Lane(Lane::Bulk) => 2,
        }
    }
}
