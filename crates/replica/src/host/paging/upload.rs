//! The long messages that a host keeps while their receivers take them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use trellis_mesh::NodeId;

use super::{Paging, Topic};
use crate::{Limits, ShardId};

pub struct Uploads {
    kept: BTreeMap<u64, Upload>,
    ids: BTreeMap<(NodeId, ShardId, Topic), u64>,
    next_id: u64,
    page_bytes: usize,
    bytes_for_a_peer: usize,
    life: Duration,
}

struct Upload {
    to: NodeId,
    shard: ShardId,
    topic: Topic,
    bytes: Bytes,
    /// When its receiver last spoke of it, to within one call of `expire`.
    wanted_at: Option<Duration>,
}

impl Uploads {
    /// `first_id` must be drawn afresh at each start, or a receiver could join pages of two messages.
    pub fn new(limits: &Limits, first_id: u64) -> Self {
        Self {
            kept: BTreeMap::new(),
            ids: BTreeMap::new(),
            next_id: first_id,
            page_bytes: limits.page_bytes,
            bytes_for_a_peer: limits.upload_bytes,
            life: limits.transfer_life,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.kept.values().map(|upload| upload.bytes.len()).sum()
    }

    /// Whether to keep another object for this peer. One of any size fits while there is room at all.
    pub fn has_room_for(&self, to: NodeId) -> bool {
        let theirs = self.kept.values().filter(|upload| upload.to == to);
        theirs.map(|upload| upload.bytes.len()).sum::<usize>() < self.bytes_for_a_peer
    }

    /// The announcement of the message that is kept on this topic, to repeat in case the first was lost.
    pub fn announcement(&self, to: NodeId, shard: ShardId, topic: &Topic) -> Option<Paging> {
        let id = *self.ids.get(&(to, shard, topic.clone()))?;
        let (bytes, page_bytes) = (self.kept[&id].bytes.len() as u64, self.page_bytes as u32);
        Some(Paging::Announce { id, topic: topic.clone(), bytes, page_bytes })
    }

    /// Keeps a message, unless an earlier one on its topic is still being taken. Announces whichever is kept.
    pub fn begin(&mut self, to: NodeId, shard: ShardId, topic: &Topic, bytes: &Bytes) -> Paging {
        self.ids.entry((to, shard, topic.clone())).or_insert_with(|| {
            self.next_id = self.next_id.wrapping_add(1);
            let upload = Upload { to, shard, topic: topic.clone(), bytes: bytes.clone(), wanted_at: None };
            self.kept.insert(self.next_id, upload);
            self.next_id
        });
        self.announcement(to, shard, topic).expect("just made sure")
    }

    pub fn page(&mut self, from: NodeId, id: u64, page: u32) -> Paging {
        let start = (page as usize).saturating_mul(self.page_bytes);
        let end = start.saturating_add(self.page_bytes);
        match self.wanted(from, id).filter(|bytes| start < bytes.len()) {
            Some(bytes) => Paging::Page { id, page, bytes: bytes.slice(start..end.min(bytes.len())) },
            None => Paging::Gone { id },
        }
    }

    pub fn poll(&mut self, from: NodeId, id: u64, sent: Duration) -> Paging {
        if self.wanted(from, id).is_some() { Paging::Polled { id, sent } } else { Paging::Gone { id } }
    }

    pub fn end(&mut self, from: NodeId, id: u64) {
        if self.wanted(from, id).is_some() {
            let Upload { to, shard, topic, .. } = self.kept.remove(&id).expect("just seen");
            self.ids.remove(&(to, shard, topic));
        }
    }

    /// Drops the messages that nobody has asked about for a long time.
    pub fn expire(&mut self, now: Duration) {
        self.kept.retain(|_, upload| now < *upload.wanted_at.get_or_insert(now) + self.life);
        self.ids.retain(|_, id| self.kept.contains_key(id));
    }

    fn wanted(&mut self, by: NodeId, id: u64) -> Option<&Bytes> {
        let upload = self.kept.get_mut(&id).filter(|upload| upload.to == by)?;
        upload.wanted_at = None;
        Some(&upload.bytes)
    }
}
