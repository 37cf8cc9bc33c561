//! The cached objects that take a MiB or more.
//!
//! One busy list can outweigh a host's whole cache, above all while a replica is absent and nothing is forgotten. It
//! cannot be evicted while its edits go on, and reading it back would hold up every other list. So long objects are kept
//! apart from the cache's books: none of them can get a small one refused. They share a budget of the whole node
//! instead, and when that runs out, only those that take more than an even share of it are refused.
//!
//! What an absence makes them keep may go beyond that budget, up to a *ceiling*. That also covers the copies that jobs need.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use trellis_lattice::Key;

use crate::{Settings, ShardId, Usage};

pub const LONG_OBJECT_BYTES: usize = 1 << 20;
/// About what the fullest list takes. Even a small node has room for it.
const MAX_OBJECT_BYTES: usize = 32 << 20;
/// An object that was edited this lately would be read back at once.
const IN_USE_FOR: Duration = Duration::from_secs(2);
/// One that was not used for this long gives way to small ones.
const IDLE_AFTER: Duration = Duration::from_secs(10);

/// A smaller object's job waits for no other host's.
const LARGE_COPY_BYTES: usize = 8 << 20;
/// The edits that an absence leaves take up to about so many times their stored size.
const MAX_EXPANSION: usize = 10;

/// The bytes of the copies that jobs have, for all the hosts of a node. A heal asks them all for a copy in the same
/// moment, so they cannot wait to hear of each other's [`Usage`].
#[derive(Clone, Debug, Default)]
pub struct CopiedBytes(Arc<AtomicUsize>);

impl CopiedBytes {
    pub(crate) fn add(&self, bytes: usize) {
        self.0.fetch_add(bytes, Ordering::Relaxed);
    }

    pub(crate) fn remove(&self, bytes: usize) {
        self.0.fetch_sub(bytes, Ordering::Relaxed);
    }
}

pub struct LongObjects {
    objects: BTreeMap<Key, Long>,
    own: Usage,
    pub elsewhere: Usage,
    pub copied: CopiedBytes,
    /// For the objects of all the node's hosts.
    budget: usize,
    edit_life: Duration,
    aged_at: Duration,
}

/// The memory that one object takes.
#[derive(Clone, Copy, Default)]
pub struct Size {
    pub bytes: usize,
    /// The part of that which no collection will free.
    pub lasting_bytes: usize,
    /// See [`trellis_lattice::list::BYTES_PER_YOUNG_EDIT`].
    pub edit_bytes: usize,
}

struct Long {
    shard: ShardId,
    size: Size,
    /// The edits that have come one by one, each fading over the life of an id. A backlog comes by a fetch.
    recent_edits: usize,
    used: Duration,
    edited: Option<Duration>,
}

impl Long {
    fn recent_bytes(&self) -> usize {
        (self.recent_edits * self.size.edit_bytes).min(self.size.bytes)
    }

    fn usage(&self) -> Usage {
        Usage {
            long_objects: 1,
            long_bytes: self.size.bytes,
            lasting_bytes: self.size.lasting_bytes,
            recent_bytes: self.recent_bytes(),
            ..Usage::default()
        }
    }
}

impl LongObjects {
    pub fn new(settings: &Settings, now: Duration) -> Self {
        Self {
            objects: BTreeMap::new(),
            own: Usage::default(),
            elsewhere: Usage::default(),
            copied: CopiedBytes::default(),
            budget: settings.cache_bytes.saturating_mul(settings.hosts),
            edit_life: settings.limits.edit_id_life,
            aged_at: now,
        }
    }

    pub fn own(&self) -> Usage {
        self.own
    }

    pub fn on_node(&self) -> Usage {
        self.own + self.elsewhere
    }

    /// The object now has this size. If that is small, it is no longer among these.
    pub fn count(&mut self, shard: ShardId, key: &Key, size: Size, now: Duration) {
        if size.bytes < LONG_OBJECT_BYTES {
            self.change(key, |long| (long.size, long.recent_edits) = (Size::default(), 0));
            self.objects.remove(key);
        } else {
            if !self.objects.contains_key(key) {
                let long = Long { shard, size: Size::default(), recent_edits: 0, used: now, edited: None };
                self.objects.insert(key.clone(), long);
            }
            self.change(key, |long| long.size = size);
        }
        self.own.long_objects = self.objects.len();
    }

    pub fn note_use(&mut self, key: &Key, now: Duration) {
        self.change(key, |long| long.used = now);
    }

    pub fn note_edit(&mut self, key: &Key, now: Duration) {
        self.change(key, |long| (long.recent_edits, long.edited) = (long.recent_edits + 1, Some(now)));
    }

    fn change(&mut self, key: &Key, change: impl FnOnce(&mut Long)) {
        let Some(long) = self.objects.get_mut(key) else { return };
        let before = long.usage();
        change(long);
        self.own.long_bytes = self.own.long_bytes + long.size.bytes - before.long_bytes;
        self.own.lasting_bytes = self.own.lasting_bytes + long.size.lasting_bytes - before.lasting_bytes;
        self.own.recent_bytes = self.own.recent_bytes + long.recent_bytes() - before.recent_bytes;
    }

    /// Lets recent edits fade, so that a steady rate counts for as many as come in the life of an id.
    pub fn age(&mut self, now: Duration) {
        const STEP: Duration = Duration::from_millis(250);
        let elapsed = now.saturating_sub(self.aged_at);
        if elapsed >= STEP {
            self.aged_at = now;
            let kept = self.edit_life.div_duration_f64(self.edit_life + elapsed);
            for long in self.objects.values_mut() {
                long.recent_edits = (long.recent_edits as f64 * kept) as usize;
            }
            self.own.recent_bytes = self.objects.values().map(Long::recent_bytes).sum();
        }
    }

    /// Whether one more edit would give the object more than its share. What only an absent replica keeps it from
    /// forgetting is neither recent nor lasting, so that never counts.
    ///
    /// An object that is being edited is never evicted. So once such objects fill the budget, only a refusal keeps
    /// them from growing further, and lets them be evicted.
    pub fn is_over_its_share(&self, key: &Key) -> bool {
        let (Some(long), node) = (self.objects.get(key), self.on_node()) else { return false };
        // Its collection holds up the thread for as long as it takes to unpack those edits.
        let for_one = (self.budget / 8).max(MAX_OBJECT_BYTES / 2);
        let for_all = (self.budget / 2).max(2 * MAX_OBJECT_BYTES);
        let is_above_even_share = |own, all, room| all > room && own > room / node.long_objects.max(1);
        long.recent_edits * long.size.edit_bytes > for_one
            || is_above_even_share(long.recent_bytes(), node.recent_bytes, for_all)
            || is_above_even_share(long.size.lasting_bytes, node.lasting_bytes, self.room())
    }

    /// Whether an edit of the object must be refused.
    pub fn refuses(&mut self, key: &Key, now: Duration) -> bool {
        let Some(size) = self.objects.get(key).map(|long| long.size) else { return false };
        let is_at_ceiling = self.is_at_ceiling(size.bytes);
        if is_at_ceiling && size.lasting_bytes < size.bytes / 2 {
            // If it were evicted, the next request would find room to read it back, again and again.
            self.change(key, |long| long.edited = Some(now));
        }
        is_at_ceiling || self.is_over_its_share(key)
    }

    /// Whether the node has no room left for a copy of an object of this size, and that is one of the larger.
    /// This is the last resort of an absence that is too long for the node's memory.
    fn is_at_ceiling(&self, bytes: usize) -> bool {
        let (node, ceiling) = (self.on_node(), self.ceiling());
        node.long_bytes + bytes > ceiling && bytes > ceiling / (node.long_objects + 1)
    }

    fn ceiling(&self) -> usize {
        (self.budget / 4).saturating_mul(9).max(4 * MAX_OBJECT_BYTES)
    }

    /// One large copy is always allowed, since only jobs can end a backlog. Further ones must stay well below the ceiling,
    /// because a collection takes much more than its copy while it runs.
    pub fn has_room_for_copy(&self, bytes: usize) -> bool {
        let copied = self.copied.0.load(Ordering::Relaxed);
        bytes.min(copied) < LARGE_COPY_BYTES
            || self.on_node().long_bytes + copied + bytes <= self.ceiling() / 8 * 5
    }

    fn room(&self) -> usize {
        self.budget.max(2 * MAX_OBJECT_BYTES)
    }

    pub fn is_full(&self) -> bool {
        self.on_node().long_bytes > self.room()
    }

    /// Whether a client may have an object of so many stored bytes read in.
    pub fn has_room_for(&self, stored_bytes: usize) -> bool {
        let (node, room) = (self.on_node(), self.room());
        let is_modest = stored_bytes < (room / node.long_objects.max(1)).max(LONG_OBJECT_BYTES / 2);
        let may_pass_ceiling = stored_bytes >= LONG_OBJECT_BYTES / 2
            && self.is_at_ceiling(stored_bytes.saturating_mul(MAX_EXPANSION));
        !self.is_full() || is_modest && !may_pass_ceiling
    }

    /// Those that should leave memory, the least recently used first. The last one that was used may stay.
    pub fn to_evict(&self, now: Duration, is_cache_short: bool) -> Vec<(ShardId, Key)> {
        let mut excess =
            self.on_node().long_bytes.saturating_sub((self.budget / 4 * 3).max(MAX_OBJECT_BYTES));
        if excess == 0 && !is_cache_short {
            return Vec::new();
        }
        let mut objects: Vec<_> = self.objects.iter().collect();
        objects.sort_by_key(|(_, long)| long.used);
        objects.pop_if(|(_, long)| now < long.used + IN_USE_FOR);
        objects.retain(|(_, long)| {
            let is_in_use = long.edited.is_some_and(|at| now < at + IN_USE_FOR);
            let goes = excess > 0 && !is_in_use || is_cache_short && now >= long.used + IDLE_AFTER;
            excess = excess.saturating_sub(if goes { long.size.bytes } else { 0 });
            goes
        });
        objects.into_iter().map(|(key, long)| (long.shard, key.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// On a node with the default memory.
    struct Node {
        long: LongObjects,
        now: Duration,
        edits: BTreeMap<usize, usize>,
        kept_bytes: usize,
    }

    fn key(list: usize) -> Key {
        Key::new('l', &list.to_string())
    }

    fn young(bytes: usize, edit_bytes: usize) -> Size {
        Size { bytes, lasting_bytes: 0, edit_bytes }
    }

    fn lasting(bytes: usize) -> Size {
        Size { bytes, lasting_bytes: bytes, edit_bytes: 128 }
    }

    impl Node {
        fn new() -> Self {
            let settings = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME)).cx.settings;
            let long = LongObjects::new(&Settings { cache_bytes: 298 * MIB, ..settings }, Duration::ZERO);
            Self { long, now: Duration::ZERO, edits: BTreeMap::new(), kept_bytes: 1 << 10 }
        }

        /// Sends each list so many edits a second, and forgets none. Each counts as a KiB while it is young.
        /// Gives the lists that were refused.
        fn run(&mut self, seconds: usize, rates: &[usize]) -> Vec<usize> {
            let mut refused = std::collections::BTreeSet::new();
            for _ in 0..seconds {
                self.now += Duration::from_secs(1);
                self.long.age(self.now);
                for (list, rate) in rates.iter().enumerate() {
                    let (key, edits) = (key(list), self.edits.entry(list).or_default());
                    for _ in 0..*rate {
                        if self.long.refuses(&key, self.now) {
                            refused.insert(list);
                            break;
                        }
                        *edits += 1;
                        self.long.note_edit(&key, self.now);
                    }
                    self.long.count(ShardId(0), &key, young(*edits * self.kept_bytes, 1 << 10), self.now);
                }
            }
            refused.into_iter().collect()
        }
    }

    #[test]
    fn busy_lists_are_never_refused_for_what_an_absent_replica_makes_them_keep() {
        // Of the dearest kind, tallied for claims too, and until the collection after a ten-minute cut.
        assert_eq!(Node { kept_bytes: 350, ..Node::new() }.run(750, &[500; 4]), []);
    }

    #[test]
    fn an_absence_that_would_outgrow_the_node_stops_the_large_lists_only_and_they_stay_in_memory() {
        let mut node = Node { kept_bytes: 350, ..Node::new() };
        assert_eq!(node.run(3600, &[500, 500, 500, 500, 10]), [0, 1, 2, 3]);
        assert!(node.long.on_node().long_bytes < 600 * MIB);
        assert_eq!(node.long.to_evict(node.now, false), []);
        assert!(node.long.has_room_for(2 * MIB) && !node.long.has_room_for(20 * MIB));
    }

    #[test]
    fn hosts_take_turns_with_large_copies_once_memory_is_short() {
        let Node { mut long, now, .. } = Node::new();
        let other_host = long.copied.clone();
        long.count(ShardId(0), &key(0), young(100 * MIB, 128), now);
        other_host.add(100 * MIB);
        assert!(long.has_room_for_copy(100 * MIB));
        long.elsewhere = Usage { long_objects: 3, long_bytes: 900 * MIB, ..Usage::default() };
        assert!(!long.has_room_for_copy(100 * MIB) && long.has_room_for_copy(MIB));
        other_host.remove(100 * MIB);
        assert!(long.has_room_for_copy(100 * MIB));
    }

    #[test]
    fn a_flooded_list_is_held_to_its_share_until_it_slows_down_and_its_neighbours_are_not_refused() {
        let mut node = Node::new();
        assert_eq!(node.run(60, &[5000, 500, 500]), [0]);
        assert!(node.edits[&0] << 10 < 80 * MIB);
        node.run(1, &[0]);
        assert_eq!(node.run(60, &[500; 3]), []);
    }

    #[test]
    fn so_is_one_whose_edits_are_small() {
        let Node { mut long, now, .. } = Node::new();
        long.count(ShardId(0), &key(0), young(2 * MIB, 128), now);
        let taken = (0..).find(|_| {
            long.note_edit(&key(0), now);
            long.is_over_its_share(&key(0))
        });
        assert_eq!(taken, Some(305_152));
    }

    #[test]
    fn many_flooded_lists_share_one_budget() {
        let (mut node, mut rates) = (Node::new(), [1000; 20]);
        rates[0] = 100;
        assert_eq!(node.run(60, &rates), Vec::from_iter(1..20));
        assert!(node.long.on_node().long_bytes < 330 * MIB);
    }

    /// Sixty lists are filled slowly, and each is edited every second for ever after, so none is ever idle.
    #[test]
    fn lists_that_are_large_and_always_in_use_stay_within_the_budget() {
        let (Node { mut long, mut now, .. }, mut sizes) = (Node::new(), [MIB; 60]);
        let modest = key(sizes.len());
        long.count(ShardId(0), &modest, lasting(2 * MIB), now);
        for _ in 0..1000 {
            now += Duration::from_secs(1);
            long.age(now);
            for (list, bytes) in sizes.iter_mut().enumerate() {
                let key = key(list);
                if long.objects.contains_key(&key) || long.has_room_for(*bytes) {
                    long.count(ShardId(0), &key, lasting(*bytes), now);
                    long.note_use(&key, now);
                    if !long.is_over_its_share(&key) {
                        *bytes = (*bytes + MIB / 32).min(16 * MIB);
                        long.note_edit(&key, now);
                    }
                }
            }
            assert!(!long.is_over_its_share(&modest));
            long.note_edit(&modest, now);
            assert!(long.own().long_bytes < 298 * MIB / 2 * 3, "{} MiB", long.own().long_bytes / MIB);
            long.to_evict(now, false)
                .iter()
                .for_each(|(shard, key)| long.count(*shard, key, lasting(0), now));
        }
    }

    #[test]
    fn beyond_their_room_the_least_used_leave_but_none_that_is_being_edited() {
        let (Node { mut long, .. }, second) = (Node::new(), Duration::from_secs);
        (0..4).for_each(|list| long.count(ShardId(0), &key(list), lasting(70 * MIB), second(list as u64)));
        let leaving = |long: &LongObjects, now, is_short| {
            Vec::from_iter(long.to_evict(second(now), is_short).into_iter().map(|(_, key)| key))
        };
        assert_eq!(leaving(&long, 4, false), [key(0)]);
        long.note_edit(&key(0), second(4));
        assert_eq!(leaving(&long, 4, false), [key(1)]);
        long.count(ShardId(0), &key(1), lasting(0), second(4));
        assert_eq!(leaving(&long, 12, false), []);
        assert_eq!(leaving(&long, 12, true), [key(0), key(2)]);

        long.elsewhere = Usage { long_objects: 1, long_bytes: 100 * MIB, ..Usage::default() };
        assert!(long.has_room_for(10 * MIB) && !long.has_room_for(80 * MIB));
    }
}

/// Each side of a cut stops at its own ceiling, and the merge cannot refuse. See `journal/bugs/busy-lists-fill-memory.md`.
#[test]
#[should_panic(expected = "grows with the absence")]
fn known_issue_a_list_in_use_keeps_its_whole_backlog_in_memory() {
    use trellis_lattice::{Object, list::Edit};

    use crate::object::task::Task;
    use crate::{Action, RequestId, Ticket};

    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    (rig.replica().standing.disk.filled, rig.replica().standing.verified) = (true, true);
    let [short, long] = [0..2000u128, 2000..8000].map(|numbers| {
        for number in numbers {
            let item = &(number / 2 % 20).to_string();
            let edit = if number % 2 == 0 { Edit::Add { item, quantity: 1 } } else { Edit::Remove { item } };
            let action = Action::edit(RequestId(number.to_be_bytes()), edit.encode());
            rig.visit().run(Task::request(Ticket(0), Default::default(), action, Duration::ZERO));
        }
        rig.slot.object.heap_bytes()
    });
    assert!(long < 2 * short, "its memory grows with the absence, from {short} to {long} bytes");
}
