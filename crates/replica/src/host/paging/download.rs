//! The long messages that a host is taking in, page by page.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use trellis_lattice::Key;
use trellis_mesh::{Health, NodeId, Peers};

use super::{Paging, Topic};
use crate::host::queues::{JAMMED, poll_after};
use crate::{Limits, ShardId};

/// Pages asked of one peer at once. The least keeps any link moving, and the most fills a long, fast one.
const MIN_WINDOW: f32 = 1.0;
const FIRST_WINDOW: f32 = 4.0;
const MAX_WINDOW: f32 = 128.0;
/// Beyond twice the time of its last page, a peer that is silent this long no longer keeps others waiting.
const SILENCE: Duration = Duration::from_secs(10);
const AILING_SILENCE: Duration = Duration::from_secs(2);
/// On a link whose last page was quick, a late one is likelier lost than queued. So polls keep their pace for this long.
const LIKELY_LOST_FOR: Duration = Duration::from_secs(3);
/// Announcements beyond this are dropped. Their senders repeat them when they are asked again.
const MAX_DOWNLOADS: usize = 4096;
const ENDED_REMEMBERED: usize = 256;

/// Something to say on the bulk lane.
pub type Request = (NodeId, ShardId, Paging);

pub struct Downloads {
    /// In the order in which they get their pages.
    all: Vec<Download>,
    links: BTreeMap<NodeId, Pace>,
    /// An `End` may be lost, and its message announced again.
    ended: VecDeque<(NodeId, u64)>,
    requests: Vec<Request>,
    life: Duration,
}

struct Pace {
    window: f32,
    last_trip: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { window: FIRST_WINDOW, last_trip: Duration::ZERO }
    }
}

struct Download {
    from: NodeId,
    shard: ShardId,
    id: u64,
    topic: Topic,
    length: u64,
    page_bytes: u64,
    /// The pages that have come with none missing before them. It grows with them, not with what is announced.
    bytes: Vec<u8>,
    ahead: BTreeMap<u32, Bytes>,
    asked: BTreeMap<u32, Duration>,
    heard: Duration,
    /// When its last page came, or it was announced.
    moved: Duration,
    polled: Duration,
}

type GivenUp = (NodeId, ShardId, Key);

impl Download {
    fn is_whole(&self) -> bool {
        self.bytes.len() as u64 == self.length
    }

    fn first_lacking(&self) -> u32 {
        (self.bytes.len() as u64).div_ceil(self.page_bytes) as u32
    }

    fn next_to_ask(&self) -> Option<u32> {
        let mut lacking = self.first_lacking()..self.length.div_ceil(self.page_bytes) as u32;
        lacking.find(|page| !self.asked.contains_key(page) && !self.ahead.contains_key(page))
    }

    fn take(&mut self, page: u32, bytes: Bytes) -> bool {
        let left = self.length.saturating_sub(u64::from(page) * self.page_bytes);
        let fits = !bytes.is_empty() && bytes.len() as u64 == left.min(self.page_bytes);
        let is_new = fits && page >= self.first_lacking() && self.ahead.insert(page, bytes).is_none();
        while let Some(next) = self.ahead.remove(&self.first_lacking()) {
            self.bytes.extend_from_slice(&next);
        }
        is_new
    }

    fn object(&self) -> Option<(ShardId, &Key)> {
        if let Topic::Object(key) = &self.topic { Some((self.shard, key)) } else { None }
    }
}

impl Downloads {
    pub fn new(limits: &Limits) -> Self {
        let (all, links, ended, requests) = Default::default();
        Self { all, links, ended, requests, life: limits.transfer_life }
    }

    pub fn is_idle(&self) -> bool {
        self.all.is_empty() && self.requests.is_empty()
    }

    /// What is announced and has not come yet.
    pub fn bytes_left(&self) -> u64 {
        self.all.iter().map(|download| download.length - download.bytes.len() as u64).sum()
    }

    pub fn is_taking(&self, shard: ShardId, key: &Key) -> bool {
        self.all.iter().any(|download| download.object() == Some((shard, key)))
    }

    /// Whether this term's leader is sending entries that lie before the one at `index`, or that one.
    pub fn is_taking_append_before(&self, from: NodeId, shard: ShardId, term: u64, index: u64) -> bool {
        let is_earlier = |topic: &Topic| matches!(*topic, Topic::Append { term: of, after } if of == term && after < index);
        self.all.iter().any(|it| (it.from, it.shard) == (from, shard) && is_earlier(&it.topic))
    }

    /// When a page last came of an object of this shard, among those that are still being taken.
    pub fn last_progress(&self, shard: ShardId) -> Option<Duration> {
        let ours = self.all.iter().filter(|it| it.shard == shard && it.object().is_some());
        ours.filter(|it| !it.bytes.is_empty()).map(|it| it.moved).max()
    }

    /// Takes what a sender says. `is_crowding` means that claims or edits queue on the way to it.
    pub fn receive(
        &mut self,
        now: Duration,
        (from, shard): (NodeId, ShardId),
        message: Paging,
        round_trip: Duration,
        is_crowding: bool,
    ) {
        let find = |all: &[Download], id| all.iter().position(|it| (it.from, it.id) == (from, id));
        match message {
            Paging::Announce { id, .. } if self.ended.contains(&(from, id)) => {
                self.requests.push((from, shard, Paging::End { id }));
            }
            Paging::Announce { id, topic, bytes, page_bytes } if find(&self.all, id).is_none() => {
                let is_sound = page_bytes > 0 && (1..=u32::MAX.into()).contains(&bytes);
                if !is_sound || self.all.len() >= MAX_DOWNLOADS {
                    return;
                }
                if let Topic::Append { term, .. } = topic {
                    // A deposed leader's entries would keep its successor's waiting.
                    self.end(|it| {
                        it.shard == shard && matches!(it.topic, Topic::Append { term: of, .. } if of < term)
                    });
                }
                // Claims may wait for anything but an object that is fetched, and there may be many of those.
                let is_object = matches!(topic, Topic::Object(_));
                let at = self.all.partition_point(|it| is_object || it.object().is_none());
                let download = Download {
                    from,
                    shard,
                    id,
                    topic,
                    length: bytes,
                    page_bytes: page_bytes.into(),
                    bytes: Vec::new(),
                    ahead: BTreeMap::new(),
                    asked: BTreeMap::new(),
                    heard: now,
                    moved: now,
                    polled: now,
                };
                self.all.insert(at, download);
            }
            Paging::Page { id, page, bytes } => {
                let Some(download) = find(&self.all, id).map(|at| &mut self.all[at]) else { return };
                if !download.take(page, bytes) {
                    return;
                }
                (download.heard, download.moved) = (now, now);
                if let Some(asked) = download.asked.remove(&page) {
                    let pace = self.links.entry(from).or_default();
                    pace.last_trip = now - asked;
                    let is_too_wide = is_crowding || pace.last_trip > round_trip + JAMMED;
                    let step = if is_too_wide { -0.5 } else { 1.0 };
                    pace.window = (pace.window + step).clamp(MIN_WINDOW, MAX_WINDOW);
                }
            }
            Paging::Polled { id, sent } => {
                let Some(download) = find(&self.all, id).map(|at| &mut self.all[at]) else { return };
                download.heard = now;
                // A sender drops the requests for which it has no room, and would drop as many of the next.
                if download.asked.extract_if(.., |_, asked| *asked < sent).count() > 0 {
                    let pace = self.links.entry(from).or_default();
                    pace.window = pace.window.min(FIRST_WINDOW);
                }
            }
            Paging::Gone { id } => self.all.retain(|it| (it.from, it.id) != (from, id) || it.is_whole()),
            Paging::Announce { .. } | Paging::Want { .. } | Paging::Poll { .. } | Paging::End { .. } => {}
        }
    }

    /// A message that has come whole, its sender, and the other peers' copies of its object, which are given up.
    pub fn take_whole(&mut self) -> Option<(NodeId, Vec<u8>, Vec<GivenUp>)> {
        let whole = self.all.remove(self.all.iter().position(Download::is_whole)?);
        // Other peers' copies of the object answer a question that is now out of date.
        let is_rival = |it: &Download| it.object().is_some() && it.object() == whole.object();
        let rivals = self.all.iter().filter(|it| is_rival(it));
        let given_up = rivals.filter_map(|it| Some((it.from, it.shard, it.object()?.1.clone()))).collect();
        self.end(is_rival);
        self.note_ended(&whole);
        Some((whole.from, whole.bytes, given_up))
    }

    fn end(&mut self, is_needless: impl Fn(&Download) -> bool) {
        let needless: Vec<_> = self.all.extract_if(.., |it| is_needless(it)).collect();
        needless.iter().for_each(|it| self.note_ended(it));
    }

    fn note_ended(&mut self, &Download { from, shard, id, .. }: &Download) {
        self.requests.push((from, shard, Paging::End { id }));
        self.ended.push_front((from, id));
        self.ended.truncate(ENDED_REMEMBERED);
    }

    /// What to ask for now.
    pub fn requests(&mut self, now: Duration, peers: &Peers) -> Vec<Request> {
        // A sender that is in reach says so if it has dropped the message. Until then its pages may only be late.
        self.all.retain(|it| peers.link(it.from).health != Health::Down || now < it.heard + self.life);
        let mut in_flight = BTreeMap::<NodeId, usize>::new();
        self.all.iter().for_each(|it| *in_flight.entry(it.from).or_default() += it.asked.len());
        // Several peers may offer one object. It is taken from the first that answers, so that it crosses once.
        let mut being_taken = BTreeSet::new();
        for download in self.all.iter_mut().filter(|it| peers.link(it.from).health != Health::Down) {
            let (from, shard, id) = (download.from, download.shard, download.id);
            let pace = self.links.entry(from).or_default();
            let waited = download.asked.values().min().map(|asked| now - *asked);
            let silence = if peers.link(from).health == Health::Well { SILENCE } else { AILING_SILENCE };
            let is_silent =
                waited.is_some_and(|waited| waited.min(now - download.moved) > silence + 2 * pace.last_trip);
            let has_turn = download.object().is_none_or(|(shard, key)| {
                let object = (shard, key.clone());
                is_silent || being_taken.insert(object)
            });
            let in_flight = in_flight.entry(from).or_default();
            while has_turn
                && *in_flight < pace.window as usize
                && let Some(page) = download.next_to_ask()
            {
                *in_flight += 1;
                download.asked.insert(page, now);
                self.requests.push((from, shard, Paging::Want { id, page }));
            }
            let round_trip = peers.link(from).round_trip;
            let was_quick = !pace.last_trip.is_zero() && pace.last_trip <= round_trip + JAMMED;
            let queued = waited.map(|it| it.saturating_sub(LIKELY_LOST_FOR * u32::from(was_quick)));
            // One that only waits for its turn must still be kept by its sender.
            let pause = queued.map_or(self.life / 4, |queued| poll_after(queued, round_trip));
            if now >= download.polled.max(download.moved) + pause {
                download.polled = now;
                self.requests.push((from, shard, Paging::Poll { id, sent: now }));
            }
        }
        std::mem::take(&mut self.requests)
    }
}
