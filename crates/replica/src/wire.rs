//! Framing, the same for frames between nodes and for log batches: a run of pieces, each a length,
//! a shard and a body. The version of the format is carried by the connection and by the log file.

use std::fmt::Debug;

use serde::{Deserialize, Serialize};
use strum::VariantNames;
use trellis_lattice::{Key, Malformed, Seen, seen_of_delta};

use crate::ShardId;
use crate::catch_up::fetch::Body;
use crate::claims::entry::Command;
use crate::disk::record::Record;
use crate::message::Message;
use crate::raft::group::RaftMessage;
use crate::replication::stream::Change;

const HEADER: usize = 6;

pub fn append(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Appender(out)).expect("writing to memory cannot fail");
}

/// Most of what is written is numbers of a byte or two. The library's own writer calls `memcpy` for each.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [a] => self.0.push(a),
            [a, b] => self.0.extend_from_slice(&[a, b]),
            [a, b, c] => self.0.extend_from_slice(&[a, b, c]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut out = Vec::with_capacity(128);
    append(&mut out, value);
    out
}

/// How many bytes [`encode`] would give. It costs nothing for the length of a `Bytes`.
pub fn size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting cannot fail")
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed)
}

/// For a field that was added at the end of a stored value. An older value ends before it, and has the default.
pub fn unless_ended<'a, D: serde::Deserializer<'a>, T: Deserialize<'a> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// Decodes a value from the front of `bytes`, and returns the rest too.
pub fn decode_front<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed)
}

/// Appends one piece, and returns where it starts.
pub fn append_piece(out: &mut Vec<u8>, shard: ShardId, body: &impl Serialize) -> usize {
    append_piece_with(out, shard, body, &[])
}

/// The same for a body whose `rest` is encoded already.
#[inline]
pub fn append_piece_with(out: &mut Vec<u8>, shard: ShardId, front: &impl Serialize, rest: &[u8]) -> usize {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    out.extend_from_slice(&u16::try_from(shard.0).expect("at most 65,536 shards").to_le_bytes());
    append(out, front);
    out.extend_from_slice(rest);
    let length = (out.len() - start - HEADER) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
    start
}

pub fn body(piece: &[u8]) -> &[u8] {
    &piece[HEADER..]
}

/// The first byte of a message that is a change, and of a record that is one. The same bytes follow in both.
pub const CHANGE_TAG: u8 = 0;

/// The encoded change in a piece whose message is one.
pub fn change_in(piece: &[u8]) -> &[u8] {
    debug_assert_eq!(piece[HEADER], CHANGE_TAG);
    &piece[HEADER + 1..]
}

/// Most are changes.
#[inline]
pub fn message_in(piece: &[u8]) -> Result<Message<'_>, Malformed> {
    let Some(change) = body(piece).strip_prefix(&[CHANGE_TAG]).and_then(Change::read) else {
        return decode(body(piece));
    };
    debug_assert_eq!(decode::<Change>(change_in(piece)).as_ref(), Ok(&change));
    Ok(Message::Change(change))
}

/// The pieces of a frame or a log batch. Each is a valid frame or batch by itself.
pub fn split(mut bytes: &[u8]) -> impl Iterator<Item = Result<(ShardId, &[u8]), Malformed>> {
    std::iter::from_fn(move || {
        let all = std::mem::take(&mut bytes);
        if all.is_empty() {
            return None;
        }
        let piece = all.first_chunk::<HEADER>().and_then(|&[a, b, c, d, low, high]| {
            let (piece, rest) = all.split_at_checked(HEADER + u32::from_le_bytes([a, b, c, d]) as usize)?;
            bytes = rest;
            Some((ShardId(u16::from_le_bytes([low, high]).into()), piece))
        });
        Some(piece.ok_or(Malformed))
    })
}

/// The kind of message in a piece, such as `Offer` or `Raft.Append`. Empty if it is malformed.
pub fn message_name(piece: &[u8]) -> String {
    match piece.get(HEADER..).map(decode::<Message>) {
        Some(Ok(Message::Raft(_, message))) => message.body.name(),
        Some(Ok(message)) => <&str>::from(message).into(),
        _ => String::new(),
    }
}

/// Whether a request waits for the message in a piece, and it may overtake any other.
///
/// Probes go the same way, or a witness would be left out for a lost packet that holds up none of its reports.
pub fn is_urgent(piece: &[u8]) -> bool {
    let name = piece.get(HEADER).and_then(|tag| Message::VARIANTS.get(usize::from(*tag)));
    /// A longer append is catching a follower up.
    const MAX_BYTES: usize = 4 << 10;
    match name.copied().unwrap_or_default() {
        "Offer" | "Poll" | "Report" | "Acked" | "Confirmed" | "Survey" | "Surveyed" | "Probe" | "Probed" => {
            true
        }
        "Raft" | "Fetch" | "Verdict" => piece.len() <= MAX_BYTES,
        // One that names a baseline must stay behind it.
        "Fetched" if piece.len() <= MAX_BYTES => {
            matches!(decode(body(piece)), Ok(Message::Fetched { fetched, .. }) if fetched.baselines.is_empty())
        }
        _ => false,
    }
}

/// Whether some message has this name. `Raft` counts too.
pub fn is_message_name(name: &str) -> bool {
    Message::VARIANTS.contains(&name) || RaftMessage::names().any(|known| known == name)
}

/// A frame in words, for traces.
pub fn describe_frame(frame: &[u8]) -> String {
    describe::<Message>(frame)
}

/// A log batch in words, for traces.
pub fn describe_batch(batch: &[u8]) -> String {
    describe::<(u64, Record)>(batch)
}

/// What a record of the log holds that other logs may hold too. A test that damages logs goes by these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fact {
    Edit(trellis_lattice::Dot),
    Entry {
        term: u64,
        index: u64,
    },
    /// That a Raft log had come so far.
    Reached,
}

pub fn facts_of_batch(batch: &[u8]) -> Vec<(ShardId, Fact)> {
    let mut facts = Vec::new();
    for (shard, piece) in split(batch).flatten() {
        match decode::<(u64, Record)>(body(piece)).map(|(_, record)| record) {
            Ok(Record::Change(change)) => facts.push((shard, Fact::Edit(change.dot))),
            Ok(Record::Reached(_)) => facts.push((shard, Fact::Reached)),
            Ok(Record::Entries { after, entries }) => {
                let entries = entries.into_iter().zip(after.index + 1..);
                facts.extend(entries.map(|((term, _), index)| (shard, Fact::Entry { term, index })));
            }
            _ => {}
        }
    }
    facts
}

/// For each entry that retires origins: its object, how many retirements came before, and the edits that are agreed by then.
pub fn retirements_of_batch(batch: &[u8]) -> Vec<(Key, u64, Seen)> {
    let commands = |(_, piece)| match decode::<(u64, Record)>(body(piece)) {
        Ok((_, Record::Entries { entries, .. })) => entries,
        _ => Vec::new(),
    };
    let entries = split(batch).flatten().flat_map(commands).filter_map(|(_, it)| Command::entry(&it));
    entries
        .filter_map(|it| Some((it.key, it.retires?.retirements().checked_sub(1)?, seen_of_delta(&it.delta))))
        .collect()
}

/// The edits of one object that a record holds: those that `through` has and `after` has not.
pub struct LoggedEdits {
    pub shard: ShardId,
    pub key: Key,
    pub after: Seen,
    pub through: Seen,
    /// If not, the record is one change.
    pub is_fetched: bool,
}

pub fn edits_of_batch(batch: &[u8]) -> Vec<LoggedEdits> {
    let edits = |(shard, piece)| match decode::<(u64, Record)>(body(piece)).ok()?.1 {
        Record::Change(Change { key, dot, .. }) => {
            let (after, through) = (Seen::NONE, Seen::from_iter([dot]));
            Some(LoggedEdits { shard, key, after, through, is_fetched: false })
        }
        Record::Fetched(fetched) => {
            let after = match fetched.body {
                Body::Nothing | Body::Outcomes(_) => return None,
                Body::Delta(_, had) => had,
                Body::Whole { beyond, .. } => beyond.unwrap_or_default().seen,
            };
            Some(LoggedEdits { shard, key: fetched.key, after, through: fetched.seen, is_fetched: true })
        }
        _ => None,
    };
    split(batch).flatten().filter_map(edits).collect()
}

fn describe<'a, T: Deserialize<'a> + Debug>(bytes: &'a [u8]) -> String {
    let words = |piece: Result<(ShardId, &'a [u8]), Malformed>| match piece
        .and_then(|(shard, piece)| Ok((shard, decode::<T>(body(piece))?)))
    {
        Ok((shard, value)) => format!("shard {}: {value:?}", shard.0),
        Err(malformed) => malformed.to_string(),
    };
    split(bytes).map(words).collect::<Vec<_>>().join("\n")
}

#[test]
fn a_change_has_the_same_bytes_as_a_message_and_as_a_record() {
    let dot = trellis_lattice::Dot { origin: trellis_lattice::Origin(7), number: 300 };
    let change = Change { key: crate::rig::key(), dot, author: Default::default(), payload: b"milk" };
    let tagged = encode(&(CHANGE_TAG, &change));
    assert_eq!(encode(&Message::Change(change.clone())), tagged);
    assert_eq!(encode(&Record::Change(change)), tagged);
}
