//! Who pays: a household, and within it one connection or pipeline.

use std::hash::Hash;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trellis_api::Overload;
use xxhash_rust::xxh3::xxh3_64;

use super::bucket::Bucket;
use super::growth::Growth;
use super::pool::{Level, Pool, Share};
use super::{Budget, cost};

/// A household may save up its allowance for this long.
const WORK_BURST: Duration = Duration::from_secs(2);
/// Short, so that even saved-up work arrives too slowly to form a queue.
const PACE_BURST: Duration = Duration::from_millis(5);
/// By default that leaves a quarter of a percent of the time, so fewer than 1% of neighbours' requests meet a stall.
const WORK_OVER_STALLS: u64 = 160;
const STALL_BURST: Duration = Duration::from_secs(2);
/// Readers of the feed ask every shard, again and again while they wait. Their allowance is apart, so they refuse no call.
const WORK_OVER_POLLS: u64 = 4;
/// Refusals slow a household's sockets by no more than this, so that its calls are answered in time once a flood ends.
const MAX_PAUSE_FOR_REFUSALS: Duration = Duration::from_millis(250);
/// Within the places that a worker has for their reads. A credential for all lists gets 100,000 of them.
const MAX_WATCHES: usize = 114_286;
/// Pages of the listing that are made at once, for a household or a connection. What one reads is known only afterwards.
const MAX_PAGES: usize = 2;
const MAX_PAGES_FOR_ALL_LISTS: usize = 8;
/// What one pipeline may hold, whatever is free.
const MAX_STREAM_BYTES: usize = 64 << 20;
/// The same for a connection that has shown no credential.
const MAX_STRANGER_BYTES: usize = 1 << 20;

/// The same on every node, so that a request that is passed on stays charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct HouseholdId(pub(super) u64);

impl HouseholdId {
    /// Of credentials for all lists, and of every client of a node without security.
    pub const UNLIMITED: Self = Self(0);
    pub const MONITORS: Self = Self(1);
    pub(super) const STRANGERS: Self = Self(2);
    /// Of status, members and backups, which are needed most when clients have taken all that they may.
    pub const OPERATORS: Self = Self(3);

    /// All credentials for one prefix share an account, or a household could ask for a new one with each request.
    pub fn of_prefix(prefix: &str) -> Self {
        Self(xxh3_64(prefix.as_bytes()).max(4))
    }
}

/// What a node has for its clients.
pub(super) struct Pools {
    pub bytes: Pool,
    /// The part of that which the unlimited account holds.
    unlimited_bytes: Level,
    pub connections: Pool,
    pub watches: Pool,
    /// The part of `bytes` that requests hold while they wait for other regions. Over a jammed link they wait for
    /// seconds, and must leave room for edits and reads.
    waiting: Pool,
}

impl Pools {
    /// One list may be larger than the whole pool. Counted in full, a read of it would shut everybody else out.
    fn counted(&self, bytes: usize) -> usize {
        bytes.min(self.bytes.capacity() / 4)
    }

    pub fn new(bytes: usize, connections: usize) -> Arc<Self> {
        Arc::new(Self {
            bytes: Pool::new(bytes),
            unlimited_bytes: Level::default(),
            connections: Pool::new(connections),
            watches: Pool::new(MAX_WATCHES),
            waiting: Pool::new(bytes / 2),
        })
    }
}

/// What is counted by the piece.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Connection,
    Watch,
}

pub(super) struct Household {
    id: HouseholdId,
    pools: Arc<Pools>,
    share: Share,
    bytes: Level,
    connections: Level,
    watches: Level,
    waiting: Level,
    pages: Arc<Semaphore>,
    allowance: Option<Allowance>,
}

pub(super) struct Allowance {
    /// Beyond this, requests are refused.
    work: Bucket,
    /// Beyond this, sockets are not read. Refusing is work too, so nothing else bounds what a flood costs.
    pace: Bucket,
    /// Work that a worker does in one piece. Every neighbour waits for it, so it must be rare, not only small in sum.
    stalls: Bucket,
    /// All the work of the feed.
    polls: Bucket,
    growth: Growth,
}

impl Allowance {
    pub fn new(budget: &Budget) -> Self {
        Self {
            work: Bucket::new(budget.household_work, WORK_BURST),
            pace: Bucket::new((2 * budget.household_work).div_ceil(3), PACE_BURST),
            stalls: Bucket::new(budget.household_work.div_ceil(WORK_OVER_STALLS), STALL_BURST),
            polls: Bucket::new(budget.household_work.div_ceil(WORK_OVER_POLLS), WORK_BURST),
            growth: Growth::new(budget.household_growth),
        }
    }

    fn owes_nothing(&self, now: Duration) -> bool {
        [&self.work, &self.pace, &self.stalls, &self.polls].iter().all(|it| it.is_full(now))
            && self.growth.owes_nothing(now)
    }
}

impl Household {
    pub fn new(id: HouseholdId, pools: Arc<Pools>, allowance: Option<Allowance>) -> Arc<Self> {
        let share = match id {
            HouseholdId::UNLIMITED => Share::SEVEN_EIGHTHS,
            HouseholdId::STRANGERS | HouseholdId::OPERATORS => Share::THIRD,
            _ => Share::FIFTH,
        };
        let (bytes, connections, watches, waiting) = Default::default();
        let pages =
            Semaphore::new(if allowance.is_some() { MAX_PAGES } else { MAX_PAGES_FOR_ALL_LISTS }).into();
        Arc::new(Self { id, pools, share, bytes, connections, watches, waiting, pages, allowance })
    }

    /// Whether a new one in its place would be just the same.
    pub fn can_be_forgotten(self: &Arc<Self>, now: Duration) -> bool {
        Arc::strong_count(self) == 1 && self.allowance.as_ref().is_none_or(|it| it.owes_nothing(now))
    }

    fn bytes(&self) -> &Level {
        if self.id == HouseholdId::UNLIMITED { &self.pools.unlimited_bytes } else { &self.bytes }
    }

    fn places(&self, kind: Kind) -> (&Pool, &Level) {
        match kind {
            Kind::Connection => (&self.pools.connections, &self.connections),
            Kind::Watch => (&self.pools.watches, &self.watches),
        }
    }

    pub fn check_place(&self, kind: Kind) -> Result<(), Overload> {
        let reasons = match kind {
            Kind::Connection => (Overload::HouseholdConnections, Overload::NodeConnections),
            Kind::Watch => (Overload::HouseholdWatches, Overload::NodeWatches),
        };
        self.check(self.places(kind), self.share, reasons)?;
        self.check_bytes(self.share.lasting())
    }

    fn check_bytes(&self, share: Share) -> Result<(), Overload> {
        if self.allows_bytes(self.bytes().get(), share) {
            return Ok(());
        }
        self.check(
            (&self.pools.bytes, self.bytes()),
            share,
            (Overload::HouseholdMemory, Overload::NodeMemory),
        )
    }

    /// Answers can take more than was set aside for them, so the unlimited account can pass its seven eighths. That must
    /// not use up the eighth that is left for households.
    fn allows_bytes(&self, held: usize, share: Share) -> bool {
        let Pools { bytes, unlimited_bytes, .. } = &*self.pools;
        let excess = || unlimited_bytes.get().saturating_sub(bytes.capacity() / 8 * 7);
        bytes.allows_ignoring(if self.allowance.is_some() { excess() } else { 0 }, held, share)
    }

    fn check(
        &self,
        (pool, held): (&Pool, &Level),
        share: Share,
        (own_doing, of_the_node): (Overload, Overload),
    ) -> Result<(), Overload> {
        match pool.allows(held.get(), share) {
            true => Ok(()),
            false if pool.is_nearly_full() || self.allowance.is_none() => Err(of_the_node),
            false => Err(own_doing),
        }
    }
}

/// What is charged here is also charged to the household and to the node. Times are uptimes.
#[derive(Clone)]
pub struct Account(Arc<Ledger>);

struct Ledger {
    household: Arc<Household>,
    bytes: Level,
    waiting: Level,
    max_bytes: usize,
    /// Whether a pause of the household's sockets slows what is charged here.
    is_paced: bool,
    pages: OnceLock<Arc<Semaphore>>,
    /// If it is the account of one page.
    page_turns: OnceLock<Box<[OwnedSemaphorePermit; 2]>>,
}

impl Account {
    pub(super) fn new(household: Arc<Household>) -> Self {
        let max_bytes = if household.id == HouseholdId::STRANGERS { MAX_STRANGER_BYTES } else { usize::MAX };
        Self::open(household, max_bytes, true)
    }

    fn open(household: Arc<Household>, max_bytes: usize, is_paced: bool) -> Self {
        let (bytes, waiting, pages, page_turns) = Default::default();
        Self(Arc::new(Ledger { household, bytes, waiting, max_bytes, is_paced, pages, page_turns }))
    }

    /// For requests that come over a gateway's connection, or from another node. A pause would not slow them, so a debt
    /// for them would grow without end, and stop the sockets in which other households' requests may lie.
    pub fn unpaced(&self) -> Self {
        Self::open(self.0.household.clone(), self.0.max_bytes, false)
    }

    /// For the node's own requests, which no client may crowd out.
    pub fn exempt() -> Self {
        Self::new(Household::new(HouseholdId::UNLIMITED, Pools::new(usize::MAX / 256, 0), None))
    }

    /// Another of the same household, so that a pipeline that is not read does not stop the others on its connection.
    pub fn for_stream(&self) -> Self {
        if self.is_stranger() {
            return self.clone();
        }
        Self::open(self.0.household.clone(), MAX_STREAM_BYTES, self.0.is_paced)
    }

    /// Waits for a turn to make a page of the listing, and gives that page's account. The turn lasts while that is in
    /// use, so a client that hangs up gets no other until the workers have answered.
    pub async fn for_page(&self) -> Self {
        let turn = async |of: &Arc<Semaphore>| of.clone().acquire_owned().await.expect("it is never closed");
        let own = turn(self.0.pages.get_or_init(|| Semaphore::new(MAX_PAGES).into())).await;
        let (turns, page) = (
            [own, turn(&self.0.household.pages).await],
            Self::open(self.0.household.clone(), self.0.max_bytes, self.0.is_paced),
        );
        page.0.page_turns.get_or_init(|| turns.into());
        page
    }

    pub fn household(&self) -> HouseholdId {
        self.0.household.id
    }

    pub fn is_limited(&self) -> bool {
        self.0.household.allowance.is_some()
    }

    /// Who stands out when a worker has too much to do: the household, or else, since that may be everybody, the list.
    pub fn flow(&self, list_hash: u64) -> u64 {
        if self.is_limited() { self.household().0 } else { list_hash }
    }

    pub(super) fn is_stranger(&self) -> bool {
        self.household() == HouseholdId::STRANGERS
    }

    /// Whether it may take a little more memory.
    pub fn check_room(&self) -> Result<(), Overload> {
        self.check_bytes(|share| share)
    }

    /// The same, for memory that it will keep for long.
    pub(super) fn check_lasting_room(&self) -> Result<(), Overload> {
        self.check_bytes(Share::lasting)
    }

    /// Its memory is that of the call that it belongs to.
    pub fn try_watch(&self) -> Result<Place, Overload> {
        self.check_lasting_room()?;
        self.check_place(Kind::Watch).map(|()| self.take_place(Kind::Watch))
    }

    /// Whether it is in others' way, rather than only in its own.
    pub fn check_household_room(&self) -> Result<(), Overload> {
        // Strangers make room by closing each other's connections. A refusal would let one fail every probe.
        if self.is_stranger() {
            self.check_room()
        } else {
            self.0.household.check_bytes(self.0.household.share)
        }
    }

    fn check_bytes(&self, of: impl Fn(Share) -> Share) -> Result<(), Overload> {
        let Ledger { household, bytes, max_bytes, .. } = &*self.0;
        if !self.is_stranger() {
            household.check_bytes(of(household.share))?;
        }
        let is_fair = self.is_stranger() || household.allows_bytes(bytes.get(), of(Share::THREE_QUARTERS));
        if is_fair && bytes.get() < *max_bytes { Ok(()) } else { Err(Overload::ConnectionMemory) }
    }

    /// Whether a call may be kept until its turn. Strangers count as one here, as evicting is slower than a crowd can send.
    pub(super) fn may_keep_waiting(&self, has_long_head: bool) -> bool {
        let household = &self.0.household;
        if has_long_head {
            household.check_bytes(household.share).is_ok()
        } else {
            !self.is_stranger() || household.bytes().get() < household.pools.bytes.capacity() * 2 / 5
        }
    }

    /// Only what cannot be refused brings it here, such as refusals that are not read. Then its connections must end.
    pub(super) fn is_far_over(&self) -> bool {
        let Ledger { household, bytes, max_bytes, .. } = &*self.0;
        let capacity = household.pools.bytes.capacity();
        match household.id {
            HouseholdId::STRANGERS => bytes.get() / 2 > *max_bytes,
            HouseholdId::UNLIMITED => household.bytes().get() > capacity + capacity / 4,
            _ => household.bytes().get() > capacity / 2,
        }
    }

    /// A list of any size must be readable, so a household that holds less than it asks for may pass its share.
    pub fn try_hold(&self, bytes: usize) -> Result<Hold, Overload> {
        self.check_room()?;
        let household = &self.0.household;
        let holds_less = household.bytes().get() < household.pools.counted(bytes);
        let hold = self.hold(bytes);
        if holds_less { Ok(hold) } else { self.check_household_room().map(|()| hold) }
    }

    /// For watches that have no call of their own.
    pub fn try_hold_lasting(&self, bytes: usize) -> Result<Hold, Overload> {
        let hold = self.hold(bytes);
        self.check_lasting_room().map(|()| hold)
    }

    /// For a request that waits for other regions, and meanwhile holds `bytes` that are charged as usual.
    pub fn try_wait(&self, bytes: usize) -> Result<Wait, Overload> {
        let Ledger { household, waiting, max_bytes, .. } = &*self.0;
        let pools = &household.pools;
        let reasons = (Overload::HouseholdWaiting, Overload::NodeWaiting);
        household.check((&pools.waiting, &household.waiting), household.share, reasons)?;
        if waiting.get() >= max_bytes / 2 {
            return Err(Overload::ConnectionMemory);
        }
        // Over HTTP/1, each takes a whole connection.
        let connection = if waiting.get() == 0 { cost::CONNECTION_BYTES } else { 0 };
        let wait = Wait { account: self.clone(), bytes: pools.counted(bytes) + connection };
        wait.levels().iter().for_each(|level| level.raise(wait.bytes));
        Ok(wait)
    }

    /// For memory that is already taken.
    pub fn hold(&self, bytes: usize) -> Hold {
        let mut hold = Hold { account: self.clone(), bytes: 0 };
        hold.resize(bytes);
        hold
    }

    pub(super) fn check_place(&self, kind: Kind) -> Result<(), Overload> {
        self.0.household.check_place(kind)
    }

    pub(super) fn take_place(&self, kind: Kind) -> Place {
        let (pool, held) = self.0.household.places(kind);
        pool.used.raise(1);
        held.raise(1);
        Place(self.0.household.clone(), kind)
    }

    pub fn try_work(&self, units: u64, now: Duration) -> Result<(), Overload> {
        self.spend(Overload::HouseholdWork, |it| it.work.try_charge(units, now))
    }

    /// What is refused slows the household's sockets instead, so that a flood does not turn into a flood of refusals.
    pub fn charge_refusal(&self, units: u64, now: Duration) {
        if self.pause(now) < MAX_PAUSE_FOR_REFUSALS {
            self.charge_intake(units.min(cost::MAX_OF_REFUSAL), now);
        }
    }

    /// Pays for a round of the feed, unless the allowance for that is spent.
    pub fn may_poll(&self, units: u64, now: Duration) -> bool {
        self.0.household.allowance.as_ref().is_none_or(|it| it.polls.try_charge(units, now))
    }

    pub fn try_stall(&self, units: u64, now: Duration) -> Result<(), Overload> {
        self.spend(Overload::HouseholdLongLists, |it| it.stalls.try_charge(units, now))
    }

    /// See [`Growth::try_write`].
    pub fn try_write(
        &self,
        list: u64,
        size: Option<usize>,
        bytes: usize,
        now: Duration,
    ) -> Result<(), Overload> {
        self.spend(Overload::HouseholdDisk, |it| it.growth.try_write(list, size, bytes, now))
    }

    /// See [`Growth::try_keep`].
    pub fn try_keep(&self, what: impl Hash, bytes: usize, now: Duration) -> Result<(), Overload> {
        self.spend(Overload::HouseholdDisk, |it| it.growth.try_keep(what, bytes, now))
    }

    fn spend(&self, lacking: Overload, try_charge: impl FnOnce(&Allowance) -> bool) -> Result<(), Overload> {
        if self.0.household.allowance.as_ref().is_none_or(try_charge) { Ok(()) } else { Err(lacking) }
    }

    /// For work that is already done.
    pub fn charge_work(&self, units: u64, now: Duration) {
        self.0.household.allowance.iter().for_each(|it| it.work.charge(units, now));
    }

    /// For what a round of the feed has taken beyond its price.
    pub fn charge_poll(&self, units: u64, now: Duration) {
        self.0.household.allowance.iter().for_each(|it| it.polls.charge(units, now));
    }

    /// For the work of taking something in, before it is admitted or refused.
    pub fn charge_intake(&self, units: u64, now: Duration) {
        self.pace().iter().for_each(|pace| pace.charge(units, now));
    }

    /// For how long nothing more of the household's may be taken in.
    pub fn pause(&self, now: Duration) -> Duration {
        self.pace().map_or(Duration::ZERO, |pace| pace.debt(now))
    }

    fn pace(&self) -> Option<&Bucket> {
        self.0.household.allowance.as_ref().filter(|_| self.0.is_paced).map(|it| &it.pace)
    }
}

/// Memory that is charged until this is dropped.
pub struct Hold {
    account: Account,
    bytes: usize,
}

impl Hold {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn account(&self) -> &Account {
        &self.account
    }

    /// Gives a part of it a life of its own.
    pub fn split_off(&mut self, bytes: usize) -> Self {
        self.resize(self.bytes - bytes);
        self.account.hold(bytes)
    }

    pub fn resize(&mut self, bytes: usize) {
        let Ledger { household, bytes: own, .. } = &*self.account.0;
        let (pool, shared) = (&household.pools.bytes, |bytes| household.pools.counted(bytes));
        let change = |level: &Level, old: usize, new: usize| match new.checked_sub(old) {
            Some(0) => {}
            Some(more) => level.raise(more),
            None => level.lower(old - new),
        };
        change(own, self.bytes, bytes);
        change(household.bytes(), shared(self.bytes), shared(bytes));
        change(&pool.used, shared(self.bytes), shared(bytes));
        self.bytes = bytes;
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// Memory that counts as waiting for other regions until this is dropped.
pub struct Wait {
    account: Account,
    bytes: usize,
}

impl Wait {
    fn levels(&self) -> [&Level; 3] {
        let Ledger { household, waiting, .. } = &*self.account.0;
        [waiting, &household.waiting, &household.pools.waiting.used]
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        self.levels().iter().for_each(|level| level.lower(self.bytes));
    }
}

/// A connection or a watch, which is counted until this is dropped.
pub struct Place(Arc<Household>, Kind);

impl Drop for Place {
    fn drop(&mut self) {
        let (pool, held) = self.0.places(self.1);
        pool.used.lower(1);
        held.lower(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn pools() -> Arc<Pools> {
        Pools::new(100 * MIB, 100)
    }

    fn account(pools: &Arc<Pools>, id: HouseholdId) -> Account {
        let allowance = (id != HouseholdId::UNLIMITED).then(|| Allowance::new(&Budget::EXAMPLE));
        Account::new(Household::new(id, pools.clone(), allowance))
    }

    fn fill(account: &Account) -> Vec<Hold> {
        std::iter::from_fn(|| account.try_hold(MIB).ok()).collect()
    }

    #[test]
    fn a_household_gets_a_fifth_over_all_its_streams_and_gives_it_all_back() {
        let pools = pools();
        let [smiths, joneses] = ["smiths", "joneses"].map(|it| account(&pools, HouseholdId::of_prefix(it)));
        let held = [fill(&smiths.for_stream()), fill(&smiths.for_stream())];
        assert_eq!(held.each_ref().map(Vec::len), [19, 0]);
        assert_eq!(
            (smiths.try_hold(MIB).err(), joneses.try_hold(MIB).err()),
            (Some(Overload::HouseholdMemory), None)
        );
        drop(held);
        assert_eq!((smiths.check_room(), pools.bytes.used.get()), (Ok(()), 0));
    }

    #[test]
    fn a_credential_for_all_lists_gets_most_but_one_of_its_connections_does_not_stop_the_others() {
        let pools = pools();
        let stuck = account(&pools, HouseholdId::UNLIMITED);
        let other = Account::new(stuck.0.household.clone());
        let first = fill(&stuck);
        assert_eq!((first.len(), stuck.check_room()), (75, Err(Overload::ConnectionMemory)));
        let second = fill(&other);
        assert_eq!((second.len(), other.try_hold(MIB).err()), (12, Some(Overload::NodeMemory)));
        assert_eq!(account(&pools, HouseholdId::of_prefix("smiths")).check_room(), Ok(()));
        assert!((0..1_000_000).all(|_| stuck.try_work(1000, Duration::ZERO).is_ok()));
    }

    #[test]
    fn an_answer_larger_than_the_pool_is_let_out_alone_and_stops_no_neighbour() {
        let pools = pools();
        let [smiths, joneses] = ["smiths", "joneses"].map(|it| account(&pools, HouseholdId::of_prefix(it)));
        let _huge = smiths.try_hold(500 * MIB).unwrap();
        assert!(smiths.try_hold(500 * MIB).is_err() && !smiths.is_far_over());
        assert_eq!(fill(&joneses).len(), 14);
    }

    #[test]
    fn long_answers_to_a_credential_for_all_lists_leave_households_their_room() {
        let pools = pools();
        let server = account(&pools, HouseholdId::UNLIMITED);
        let unread: Vec<_> = std::iter::from_fn(|| server.for_stream().try_hold(25 * MIB).ok()).collect();
        assert_eq!(
            (unread.len(), account(&pools, HouseholdId::of_prefix("smiths")).check_room()),
            (3, Ok(()))
        );
    }

    #[test]
    fn claims_that_wait_for_other_regions_leave_room_for_edits_however_many_households_make_them() {
        let pools = pools();
        let ids = (0..1000).map(|number| HouseholdId::of_prefix(&number.to_string()));
        let accounts = Vec::from_iter(ids.chain([HouseholdId::UNLIMITED]).map(|id| account(&pools, id)));
        let claim = |account: &Account| Some((account.try_wait(MIB / 8).ok()?, account.hold(MIB / 8)));
        let waiting =
            Vec::from_iter(accounts.iter().rev().flat_map(|it| std::iter::from_fn(move || claim(it))));
        assert!(waiting.len() > 300 && accounts.iter().all(|it| it.check_room().is_ok()));
        drop(waiting);
        assert_eq!(pools.waiting.used.get(), 0);
    }

    #[test]
    fn a_credential_for_all_lists_that_overshoots_its_share_leaves_households_theirs() {
        let pools = pools();
        let server = account(&pools, HouseholdId::UNLIMITED);
        let _answers = [(); 5].map(|()| server.hold(22 * MIB));
        assert_eq!(server.check_room(), Err(Overload::NodeMemory));
        assert_eq!(fill(&account(&pools, HouseholdId::of_prefix("smiths"))).len(), 2);
    }

    #[test]
    fn watches_leave_room_for_their_answers() {
        let smiths = account(&pools(), HouseholdId::of_prefix("smiths"));
        let watch = || smiths.try_watch().ok().map(|place| (place, smiths.hold(MIB)));
        let watches: Vec<_> = std::iter::from_fn(watch).collect();
        assert_eq!((watches.len(), fill(&smiths).len()), (16, 3));
    }

    #[test]
    fn however_much_memory_there_is_no_credential_takes_every_watch() {
        let pools = pools();
        let [smiths, server] =
            [HouseholdId::of_prefix("smiths"), HouseholdId::UNLIMITED].map(|id| account(&pools, id));
        let watches = |account: &Account| Vec::from_iter(std::iter::from_fn(|| account.try_watch().ok()));
        assert_eq!(watches(&smiths).len(), MAX_WATCHES.div_ceil(5));
        let most = watches(&server);
        assert_eq!((most.len(), server.try_watch().err()), (100_001, Some(Overload::NodeWatches)));
        assert!(smiths.try_watch().is_ok());
    }
}
