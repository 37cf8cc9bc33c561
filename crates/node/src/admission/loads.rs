//! Requests that wait for their list to be in memory, since until then nobody knows what they will cost.
//!
//! The first request for a cold list goes ahead and has it read. The others follow in their order, once its size is
//! known. A household has one list read at a time, so it can fill neither the disk's queue nor the cache at a stroke.

use std::collections::VecDeque;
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
    /// The queues whose lists are being read.
    loading: Vec<u64>,
    turns: HashMap<HouseholdId, Turn<L>>,
    overfills: Bucket,
}

struct Turn<L> {
    loading: Option<L>,
    /// The queues whose lists are still cold.
    next: VecDeque<u64>,
}

impl<L, T> Loads<L, T> {
    pub fn new() -> Self {
        let overfills = Bucket::new(OVERFILLS_PER_SECOND, Duration::from_secs(1));
        Self { queues: HashMap::default(), loading: Vec::new(), turns: HashMap::default(), overfills }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty() && self.turns.is_empty()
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
                self.loading.push(hash);
                return Passage::Later;
            }
            (Presence::Cold, Some(household)) => {
                self.turns.entry(household).or_insert(Turn { loading: None, next: VecDeque::new() })
            }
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
        presence: impl Fn(&L) -> Presence,
        mut charge: impl FnMut(HouseholdId, usize),
    ) -> Vec<T> {
        let Self { queues, loading, turns, .. } = self;
        let mut ready = Vec::new();
        loading.retain(|hash| {
            let is_loading = queues.get(hash).is_some_and(|(list, _)| presence(list) == Presence::Loading);
            if !is_loading {
                ready.extend(queues.remove(hash).into_iter().flat_map(|(_, requests)| requests));
            }
            is_loading
        });
        turns.retain(|household, turn| {
            match turn.loading.as_ref().map(&presence) {
                Some(Presence::Loading) => return true,
                Some(Presence::Cached { bytes, .. }) => charge(*household, bytes),
                Some(Presence::Cold) | None => {}
            }
            turn.loading = None;
            while let Some(hash) = turn.next.pop_front() {
                let Some((list, requests)) = queues.remove(&hash) else { continue };
                ready.extend(requests);
                if presence(&list) == Presence::Cold {
                    break;
                }
            }
            !turn.next.is_empty()
        });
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
    fn behind_a_stalled_disk_a_household_is_refused_and_what_expires_leaves_nothing() {
        let (mut host, smiths) = (Host::new(), Some(HouseholdId::of_prefix("smiths")));
        let taken = (0..).take_while(|list| host.request((*list, smiths, '.')) != Passage::TooMany).count();
        assert_eq!((taken, host.loads.take_all(|_| true).len()), (1 + MAX_NEXT, MAX_NEXT));
        assert_eq!(host.finish_reads(), ".");
        assert!(host.loads.is_empty());
    }
}
