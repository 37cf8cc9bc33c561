//! Requests that wait for their list to be in memory, since until then nobody knows what they will cost.
//!
//! The first request for a cold list goes ahead and has it read. The others follow in their order, once its size is
//! known. A household has one list read at a time, so it can fill neither the disk's queue nor the cache at a stroke.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Duration;

use foldhash::HashMap;
use trellis_replica::Presence;

use super::{Bucket, HouseholdId};

/// How many cold lists of a household may wait for their turn.
const MAX_NEXT: usize = 256;
/// Several times what one household may ask for, and a megabyte or two of usual lists.
const OVERFILLS_PER_SECOND: u64 = 1000;

#[derive(Debug, PartialEq, Eq)]
pub enum Passage {
    Now,
    /// The request must be given to [`Loads::wait`].
    Later,
    TooMany,
}

/// `L` names a list, and `T` is a request. Lists are looked up by the hashes of their names.
pub struct Loads<L, T> {
    queues: HashMap<u64, (L, Vec<T>)>,
    turns: HashMap<HouseholdId, Turn<L>>,
    /// Those that have not been looked at since they came, or since their read ended.
    to_check: Vec<Waiter>,
    /// The others, by the list that is being read. Behind a slow disk there are tens of thousands.
    awaiting: HashMap<L, Vec<Waiter>>,
    overfills: Bucket,
}

enum Waiter {
    /// Its list was being read when its first request came.
    Queue(u64),
    /// Each turn has exactly one.
    Turn(HouseholdId),
}

struct Turn<L> {
    loading: Option<L>,
    /// The queues whose lists are still cold.
    next: VecDeque<u64>,
}

impl<L: Clone + Eq + Hash, T> Loads<L, T> {
    pub fn new() -> Self {
        let overfills = Bucket::new(OVERFILLS_PER_SECOND, Duration::from_secs(1));
        Self {
            queues: HashMap::default(),
            turns: HashMap::default(),
            to_check: Vec::new(),
            awaiting: HashMap::default(),
            overfills,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty() && self.turns.is_empty() && !self.awaits_reads()
    }

    /// Whether the next [`Self::take_ready`] must be told which reads have ended since the last.
    pub fn awaits_reads(&self) -> bool {
        !self.awaiting.is_empty()
    }

    /// No request may overtake an earlier one of its pipeline.
    pub fn has_queue(&self, hash: u64) -> bool {
        !self.queues.is_empty() && self.queues.contains_key(&hash)
    }

    /// When a request may go to the host. `household` is `None` if it is not limited.
    pub fn ask(
        &mut self,
        hash: u64,
        presence: Presence,
        household: Option<HouseholdId>,
        list: impl FnOnce() -> L,
    ) -> Passage {
        if self.has_queue(hash) {
            return Passage::Later;
        }
        let turn = match (presence, household) {
            (Presence::Cached { .. }, _) | (Presence::Cold, None) => return Passage::Now,
            (Presence::Loading, _) => {
                self.to_check.push(Waiter::Queue(hash));
                return Passage::Later;
            }
            (Presence::Cold, Some(household)) => self.turns.entry(household).or_insert_with(|| {
                self.to_check.push(Waiter::Turn(household));
                Turn { loading: None, next: VecDeque::new() }
            }),
        };
        if turn.loading.is_none() {
            turn.loading = Some(list());
            Passage::Now
        } else if turn.next.len() < MAX_NEXT {
            turn.next.push_back(hash);
            Passage::Later
        } else {
            Passage::TooMany
        }
    }

    /// Whether a household's list may be read even if the cache is full. Others can fill it in ways that nothing here
    /// refuses: by changing lists that are in it, or from another region.
    pub fn may_overfill(&self, now: Duration) -> bool {
        self.overfills.try_charge(1, now)
    }

    pub fn wait(&mut self, hash: u64, list: L, request: T) {
        self.queues.entry(hash).or_insert((list, Vec::new())).1.push(request);
    }

    /// The requests that should [`Self::ask`] again, in their order. `charge` is told the bytes of each list that has
    /// been read for a household.
    pub fn take_ready(
        &mut self,
        ended_reads: Vec<L>,
        presence: impl Fn(&L) -> Presence,
        mut charge: impl FnMut(HouseholdId, usize),
    ) -> Vec<T> {
        let Self { queues, turns, to_check, awaiting, .. } = self;
        to_check.extend(ended_reads.iter().filter_map(|list| awaiting.remove(list)).flatten());
        // Lists that have been read go before the reads that follow them.
        to_check.sort_by_key(|waiter| matches!(waiter, Waiter::Turn(_)));
        let mut ready = Vec::new();
        for waiter in std::mem::take(to_check) {
            let list = match &waiter {
                Waiter::Queue(hash) => queues.get(hash).map(|(list, _)| list),
                Waiter::Turn(household) => turns[household].loading.as_ref(),
            };
            match (list.map(|list| (list, presence(list))), waiter) {
                (Some((list, Presence::Loading)), waiter) => {
                    awaiting.entry(list.clone()).or_default().push(waiter)
                }
                (_, Waiter::Queue(hash)) => {
                    ready.extend(queues.remove(&hash).into_iter().flat_map(|(_, requests)| requests));
                }
                (found, Waiter::Turn(household)) => {
                    if let Some((_, Presence::Cached { bytes, .. })) = found {
                        charge(household, bytes);
                    }
                    let turn = turns.get_mut(&household).expect("only its waiter ends a turn");
                    turn.loading = None;
                    while let Some(hash) = turn.next.pop_front() {
                        let Some((list, requests)) = queues.remove(&hash) else { continue };
                        ready.extend(requests);
                        if presence(&list) == Presence::Cold {
                            break;
                        }
                    }
                    if turn.next.is_empty() {
                        turns.remove(&household);
                    } else {
                        to_check.push(Waiter::Turn(household));
                    }
                }
            }
        }
        if awaiting.is_empty() {
            awaiting.shrink_to(MAX_NEXT);
        }
        ready
    }

    /// For a disk that has stalled.
    pub fn take_all(&mut self, wanted: impl Fn(&T) -> bool) -> Vec<T> {
        let mut taken = Vec::new();
        self.queues.retain(|_, (_, requests)| {
            taken.extend(requests.extract_if(.., |request| wanted(request)));
            !requests.is_empty()
        });
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A request is a list's number and a label.
    struct Host {
        loads: Loads<u64, (u64, Option<HouseholdId>, char)>,
        lists: HashMap<u64, Presence>,
        passed: String,
        charged: usize,
    }

    impl Host {
        fn new() -> Self {
            Self { loads: Loads::new(), lists: HashMap::default(), passed: String::new(), charged: 0 }
        }

        fn request(
            &mut self,
            request @ (list, household, label): (u64, Option<HouseholdId>, char),
        ) -> Passage {
            let presence = self.lists.get(&list).copied().unwrap_or(Presence::Cold);
            let passage = self.loads.ask(list, presence, household, || list);
            match passage {
                Passage::Now => {
                    self.lists.entry(list).or_insert(Presence::Loading);
                    self.passed.push(label);
                }
                Passage::Later => self.loads.wait(list, list, request),
                Passage::TooMany => {}
            }
            passage
        }

        fn finish_reads(&mut self) -> String {
            self.lists.values_mut().for_each(|it| *it = Presence::Cached { view_bytes: 0, bytes: 10 });
            let ready = self.loads.take_ready(
                self.lists.keys().copied().collect(),
                |list| self.lists.get(list).copied().unwrap_or(Presence::Cold),
                |_, bytes| self.charged += bytes,
            );
            ready.into_iter().for_each(|request| _ = self.request(request));
            std::mem::take(&mut self.passed)
        }
    }

    #[test]
    fn a_household_reads_one_list_at_a_time_and_each_list_keeps_its_order() {
        let (mut host, smiths) = (Host::new(), Some(HouseholdId::of_prefix("smiths")));
        for request in
            [(1, smiths, 'a'), (1, smiths, 'b'), (2, smiths, 'c'), (3, smiths, 'e'), (2, None, 'd')]
        {
            host.request(request);
        }
        host.request((4, Some(HouseholdId::of_prefix("joneses")), 'X'));
        host.request((5, None, 'Y'));
        host.request((6, None, 'Z'));
        assert_eq!(std::mem::take(&mut host.passed), "aXYZ");
        assert_eq!([(); 3].map(|()| host.finish_reads()), ["bc", "de", ""]);
        assert_eq!(host.charged, 40);
        assert!(host.loads.is_empty());
    }

    #[test]
    fn what_waits_for_a_read_is_not_looked_at_again_until_that_has_ended() {
        let mut host = Host::new();
        for list in 0..1000 {
            host.request((list, Some(HouseholdId::of_prefix(&list.to_string())), 'a'));
            host.request((list, None, 'b'));
        }
        let looks = std::cell::Cell::new(0);
        let mut ready_after = |ended: &[u64]| {
            let presence = |list: &u64| {
                looks.set(looks.get() + 1);
                if ended.contains(list) {
                    Presence::Cached { view_bytes: 0, bytes: 10 }
                } else {
                    Presence::Loading
                }
            };
            (host.loads.take_ready(ended.to_vec(), presence, |_, bytes| host.charged += bytes), looks.take())
        };
        assert_eq!(ready_after(&[]), (vec![], 2000));
        assert_eq!(ready_after(&[]), (vec![], 0));
        assert_eq!(ready_after(&[7]), (vec![(7, None, 'b')], 2));
        assert_eq!(host.finish_reads().len(), 1000 + 999);
        assert!(host.charged == 10_000 && host.loads.is_empty());
    }

    #[test]
    fn behind_a_stalled_disk_a_household_is_refused_and_what_expires_leaves_nothing() {
        let (mut host, smiths) = (Host::new(), Some(HouseholdId::of_prefix("smiths")));
        let taken = (0..).take_while(|list| host.request((*list, smiths, '.')) != Passage::TooMany).count();
        assert_eq!((taken, host.loads.take_all(|_| true).len()), (1 + MAX_NEXT, MAX_NEXT));
        assert_eq!(host.finish_reads(), ".");
        assert!(host.loads.is_empty());
    }
}
