//! What an outbox stores: the last list that it was shown, and every edit that was queued since.
//!
//! A new list is taken only while all those edits are answered, and it then replaces them. So no edit is ever both in
//! the list and applied on top of it. Each change is one atomic step of the store, so processes may share a queue.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use trellis_api::request::Call;
use trellis_api::{BatchEdit, BatchRequest, ErrorCode, Field, Item, ItemField, List, Op, Shown};

use crate::call;
use crate::clock::Clock;
use crate::discovery::KnownCluster;

/// As many as `after` may name.
const MAX_ENTRIES: usize = 1000;
const MAX_FAILURES: usize = 1000;

#[derive(Clone, PartialEq, Message)]
pub(super) struct Entry {
    #[prost(uint64, tag = "1")]
    pub number: u64,
    #[prost(message, repeated, tag = "2")]
    pub edits: Vec<BatchEdit>,
    /// Of the list that was shown when it was queued.
    #[prost(string, tag = "3")]
    pub token: String,
    /// Its item's earlier edits that are neither in that list nor among the entries.
    #[prost(string, repeated, tag = "4")]
    after: Vec<String>,
    /// Drawn just before it is first sent.
    #[prost(string, tag = "5")]
    id: String,
    #[prost(bool, tag = "6")]
    is_answered: bool,
    #[prost(message, required, tag = "7")]
    pub cluster: KnownCluster,
}

impl Entry {
    fn shares_an_item_with(&self, edits: &[BatchEdit]) -> bool {
        self.edits.iter().any(|own| edits.iter().any(|other| own.item() == other.item()))
    }
}

/// No node will take it any more. If an earlier copy went unanswered, that may have counted: the list tells.
#[derive(Clone, PartialEq, Message)]
pub struct FailedEdit {
    #[prost(uint64, tag = "1")]
    pub number: u64,
    #[prost(message, repeated, tag = "2")]
    pub edits: Vec<BatchEdit>,
    #[prost(message, required, tag = "3")]
    pub error: trellis_api::Error,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Queue {
    #[prost(string, tag = "1")]
    writer: String,
    #[prost(message, required, tag = "2")]
    shown: Shown,
    /// Covers `shown` and the answered entries.
    #[prost(string, tag = "3")]
    pub session: String,
    /// The number of the latest entry ever.
    #[prost(uint64, tag = "4")]
    pub queued: u64,
    #[prost(message, repeated, tag = "5")]
    entries: Vec<Entry>,
    #[prost(message, repeated, tag = "6")]
    pub failed: Vec<FailedEdit>,
    /// A writer's ids must rise even if the clock is set back, or a node could take a new one for expired.
    #[prost(string, tag = "7")]
    last_id: String,
    /// Of `shown`, or else of the first edit that was sent. New entries are meant for it.
    #[prost(message, required, tag = "8")]
    pub cluster: KnownCluster,
}

impl Queue {
    pub fn pending(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| !entry.is_answered)
    }

    /// `seen` is the state that the caller was last shown. It alone says what the edit takes away.
    pub fn push(&mut self, edits: &[BatchEdit], seen: &Queue) -> Result<(), trellis_api::Error> {
        if self.entries.len() >= MAX_ENTRIES {
            let why = format!("the outbox holds {MAX_ENTRIES} edits; wait until it has sent them");
            return Err(trellis_api::Error::new(ErrorCode::TooLarge, why));
        }
        if self.writer.is_empty() {
            self.writer = format!("{:032x}", rand::random::<u128>());
        }
        let present: BTreeSet<_> = self.entries.iter().map(|entry| entry.number).collect();
        let gone = seen.entries.iter().filter(|entry| entry.is_answered && !present.contains(&entry.number));
        let after = gone.filter(|entry| entry.shares_an_item_with(edits)).map(|it| it.id.clone()).collect();
        self.queued += 1;
        let (number, edits, token) = (self.queued, edits.into(), seen.shown.token.clone());
        let cluster = seen.cluster.clone();
        self.entries.push(Entry { number, edits, token, after, cluster, ..Entry::default() });
        Ok(())
    }

    pub fn name_first(&mut self, clock: &Clock, current: &KnownCluster) {
        if self.cluster.id.is_empty() {
            self.cluster.clone_from(current);
        }
        let first = self.entries.iter_mut().find(|entry| !entry.is_answered);
        if let Some(entry) = first.filter(|entry| entry.id.is_empty()) {
            self.last_id = clock.new_id_after(&self.last_id);
            entry.id.clone_from(&self.last_id);
            if entry.cluster.id.is_empty() {
                entry.cluster.clone_from(&self.cluster);
            }
        }
    }

    pub fn before(&self, entry: &Entry) -> Vec<&Entry> {
        let earlier = self.entries.iter().take_while(|other| other.number < entry.number);
        earlier
            .filter(|other| other.cluster.id == entry.cluster.id && other.shares_an_item_with(&entry.edits))
            .collect()
    }

    pub fn sealed(&self, list: &str, entry: &Entry) -> Call {
        let Entry { edits, token, mut after, id, .. } = entry.clone();
        after.extend(self.before(entry).iter().map(|earlier| earlier.id.clone()));
        after.drain(..after.len().saturating_sub(MAX_ENTRIES));
        let (list, writer) = (list.into(), self.writer.clone());
        let mut edit =
            Call::Batch(BatchRequest { list, edits, id, token, after, writer, ..Default::default() });
        call::limit_to_seen(&mut edit);
        edit
    }

    pub fn note_answer(&mut self, number: u64, session: &str) {
        if let Some(at) = self.open(number) {
            (self.entries[at].is_answered, self.session) = (true, session.into());
        }
    }

    pub fn note_failure(&mut self, number: u64, error: &trellis_api::Error) {
        if let Some(at) = self.open(number) {
            self.failed.push(FailedEdit {
                number,
                edits: self.entries.remove(at).edits,
                error: error.clone(),
            });
            self.failed.drain(..self.failed.len().saturating_sub(MAX_FAILURES));
        }
    }

    /// Frees an entry of what this cluster does not have.
    pub fn start_afresh(&mut self, number: u64, cluster: &KnownCluster) {
        if let Some(entry) = self.open(number).map(|at| &mut self.entries[at]) {
            entry.token.clear();
            if entry.cluster.id != cluster.id {
                (entry.cluster, entry.after) = (cluster.clone(), Vec::new());
            }
        }
    }

    /// Takes a list that covers the first `queued` entries, unless there have been more.
    pub fn show(&mut self, shown: &Shown, queued: u64, cluster: &KnownCluster) {
        if self.queued == queued {
            self.cluster.clone_from(cluster);
            (self.shown, self.session, self.entries) = (shown.clone(), shown.token.clone(), Vec::new());
        }
    }

    /// The list as it will be, if nobody else edits it.
    pub fn expected(&self) -> List {
        let list = self.shown.list.clone().unwrap_or_default();
        let mut items: BTreeMap<_, _> = list.items.iter().map(|it| (&*it.name, it.quantity)).collect();
        let own = list.fields.iter().map(|it| ((None, &*it.name), &*it.text));
        let of_items = list.item_fields.iter().map(|it| ((Some(&*it.item), &*it.name), &*it.text));
        let mut texts: BTreeMap<_, _> = own.chain(of_items).collect();
        for part in self.entries.iter().flat_map(|entry| &entry.edits) {
            let (quantity, key) =
                (items.entry(part.item()).or_default(), (part.item.as_deref(), part.field()));
            match part.op() {
                Op::Add => *quantity = quantity.saturating_add(part.quantity.unwrap_or(1)),
                Op::Change => *quantity = quantity.saturating_add(part.by()).max(0),
                Op::Set => *quantity = part.quantity(),
                Op::Remove => {
                    *quantity = 0;
                    texts.retain(|(item, _), _| *item != Some(part.item()));
                }
                Op::Put => _ = texts.insert(key, part.text()),
                Op::Unset => _ = texts.remove(&key),
                Op::Unspecified => {}
            }
        }
        let shown = items.into_iter().filter(|(_, quantity)| *quantity > 0);
        let items = shown.map(|(name, quantity)| Item { name: name.into(), quantity }).collect();
        let (mut fields, mut item_fields) = (Vec::new(), Vec::new());
        for ((item, name), text) in texts {
            let (name, text) = (name.into(), text.into());
            match item {
                None => fields.push(Field { name, text }),
                Some(item) => item_fields.push(ItemField { item: item.into(), name, text }),
            }
        }
        List { items, fields, item_fields, ..list }
    }

    fn open(&self, number: u64) -> Option<usize> {
        self.entries.iter().position(|entry| entry.number == number && !entry.is_answered)
    }
}
