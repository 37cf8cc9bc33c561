//! One client's connection, from the accept to the close: whose it is, how fast it is read, and when it must end.
//!
//! It starts as a stranger's, with little to spend. The first credential that it shows makes it that household's.
//! If a second household shows up on it, it is a gateway's: slowing it down would punish all for one, so only its
//! calls are charged to their households. Its place and memory stay with the first. On a shared account, anybody with
//! two credentials could take all that the node has.
//!
//! When its household's credential has ended, it passes to another household that has a call open, or is a stranger's again.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::Duration;

use tokio::sync::Notify;
use trellis_api::Overload;

use super::account::Kind;
use super::leases::{Lease, Leases, Review};
use super::strangers::{Pace, Ticket};
use super::{Account, Admission, Hold, HouseholdId, Place, cost};

/// After a stranger has sent this much it is asked to connect anew, and after twice this it is cut off. That bounds
/// every buffer and table that HTTP lets a client fill, whether or not we know of it.
const MAX_STRANGER_INPUT: usize = 64 << 10;
/// With no call open.
const STRANGER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// For a connection that was asked to end, once it has no call open.
const GOODBYE_TIMEOUT: Duration = Duration::from_secs(5);
/// For answers of which nothing is taken, while their household is over its share.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// For a household's connection with no call open. Its next request may be another household's, if it is in a gateway's
/// pool, and the household's other sockets may win every turn.
const MAX_PAUSE_BETWEEN_CALLS: Duration = Duration::from_secs(1);

/// For how long HTTP/2 remembers a stream that the node has reset.
const RESET_LIFE: Duration = Duration::from_secs(5);
/// With more of those, a gateway is as much to blame for its first household's memory as any connection.
const MAX_RESETS_OF_GATEWAY: usize = 4096;
/// More end any connection, since one charge counts for no more than a part of the pool.
const MAX_RESETS: usize = 1 << 16;

/// Why the node ended a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closure {
    Idle,
    /// It had shown no credential, and a newer one needed its place.
    Evicted,
    /// It sent too much without a credential that could be charged, or more calls at once than there was room to keep.
    Talkative,
    /// It left answers or refusals unread.
    Unread,
}

impl Closure {
    pub const NAMES: [&str; 4] = ["idle", "evicted", "talkative", "unread"];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Stays,
    /// It may finish the calls that it has open.
    Drains(Closure),
    Ends(Closure),
}

/// Times are uptimes.
pub struct Connection {
    admission: Arc<Admission>,
    from: IpAddr,
    state: Mutex<State>,
    /// Notified when its fate or its pause may have changed.
    summons: Notify,
    introduced: Notify,
}

struct State {
    account: Account,
    memory: Hold,
    _place: Place,
    stranger: Option<Stranger>,
    is_gateway: bool,
    leases: Leases,
    /// All that has been read from its socket.
    input: usize,
    last_read: Duration,
    open_calls: usize,
    /// The most that were open at once, with those that HTTP/2 still remembered.
    max_open_calls: usize,
    /// Calls that ended before their bodies did: since `resets_since`, and in as long before that.
    resets: [usize; 2],
    resets_since: Duration,
    idle_since: Duration,
    unsent_pieces: usize,
    /// Since when a piece has waited with none taken.
    stalled_since: Option<Duration>,
    ends: Option<Closure>,
}

struct Stranger {
    ticket: Ticket,
    pace: Pace,
    input: usize,
}

impl Stranger {
    fn new(admission: &Admission, from: IpAddr, connection: Weak<Connection>, now: Duration) -> Self {
        let ticket = admission.strangers().insert(from, now, connection);
        Self { ticket, pace: admission.crowd.join(), input: 0 }
    }
}

impl Connection {
    pub(super) fn new(admission: Arc<Admission>, from: IpAddr, now: Duration) -> Arc<Self> {
        Arc::new_cyclic(|itself| {
            let account = admission.account(HouseholdId::STRANGERS, now);
            let state = State {
                memory: account.hold(cost::CONNECTION_BYTES),
                _place: account.take_place(Kind::Connection),
                account,
                stranger: Some(Stranger::new(&admission, from, itself.clone(), now)),
                is_gateway: false,
                leases: Leases::default(),
                input: 0,
                last_read: now,
                open_calls: 0,
                max_open_calls: 0,
                resets: [0; 2],
                resets_since: now,
                idle_since: now,
                unsent_pieces: 0,
                stalled_since: None,
                ends: None,
            };
            Self {
                admission,
                from,
                state: Mutex::new(state),
                summons: Notify::new(),
                introduced: Notify::new(),
            }
        })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    pub fn is_stranger(&self) -> bool {
        self.lock().stranger.is_some()
    }

    /// Returns once it has shown a good credential.
    pub async fn introduced(&self) {
        let introduced = self.introduced.notified();
        if self.is_stranger() {
            introduced.await;
        }
    }

    /// For how long its socket must not be read.
    pub fn pause(&self, now: Duration) -> Duration {
        let state = self.lock();
        if state.stranger.is_some() || state.open_calls > 0 {
            return state.pause(now);
        }
        state.pause(now).min((state.last_read + MAX_PAUSE_BETWEEN_CALLS).saturating_sub(now))
    }

    pub fn note_read(&self, bytes: usize, now: Duration) {
        let mut state = self.lock();
        state.charge_intake(cost::of_socket_read(bytes), now);
        (state.input, state.last_read) = (state.input.wrapping_add(bytes), now);
        let Some(stranger) = &mut state.stranger else { return };
        stranger.input += bytes;
        let input = stranger.input;
        state.charge_memory();
        drop(state);
        if input > MAX_STRANGER_INPUT {
            self.summons.notify_one();
        }
        self.admission.evict_if_crowded(now);
    }

    /// A request has come. It counts as refused until [`OpenCall::admit`] says otherwise. `None` if the connection ends.
    ///
    /// `head_bytes` is what its head takes beyond the usual. HTTP/2 makes a hundred of those from each byte that is sent,
    /// and they are kept while the call waits for its turn.
    pub fn open_call(self: &Arc<Self>, head_bytes: usize, now: Duration) -> Option<OpenCall> {
        let mut state = self.lock();
        let (delay, was_stranger) = (state.pause(now), state.stranger.is_some());
        state.charge_intake(cost::CALL, now);
        if now >= state.resets_since + RESET_LIFE {
            (state.resets, state.resets_since) = ([0, state.resets[0]], now);
        }
        let resets = state.resets[0] + state.resets[1];
        // A gateway that reads its answers is not to blame for what its first household does elsewhere.
        if state.account.is_far_over()
            && (!state.is_gateway || state.unsent_pieces > 0 || resets > MAX_RESETS_OF_GATEWAY)
        {
            state.ends.get_or_insert(Closure::Unread);
        } else if resets > MAX_RESETS || !delay.is_zero() && !state.account.may_keep_waiting(head_bytes > 0) {
            state.ends.get_or_insert(Closure::Talkative);
        }
        if state.ends.is_some() {
            self.summons.notify_one();
            return None;
        }
        state.open_calls += 1;
        if state.open_calls + resets > state.max_open_calls {
            state.max_open_calls = state.open_calls + resets;
            state.charge_memory();
        }
        let charge = (state.account.clone(), state.account.hold(cost::REFUSAL_BYTES + head_bytes));
        Some(OpenCall {
            connection: self.clone(),
            delay,
            was_stranger,
            charge: Mutex::new(charge),
            lease: OnceLock::new(),
        })
    }

    /// A call has ended before its body did.
    pub fn note_reset(&self) {
        self.lock().resets[0] += 1;
    }

    /// The account for a call that shows this household's credential, or none that is good.
    fn account_for(
        &self,
        household: Option<HouseholdId>,
        lease: Option<&Arc<Lease>>,
        now: Duration,
    ) -> Result<Account, Overload> {
        let mut state = self.lock();
        let account = self.note_household(&mut state, household, now)?;
        if let Some(lease) = lease {
            state.leases.add(lease);
            if household.is_some() && account.household() == state.account.household() {
                state.leases.set_payer(Some(&lease.grant));
            }
        }
        Ok(if state.is_gateway { account.unpaced() } else { account })
    }

    fn note_household(
        &self,
        state: &mut State,
        household: Option<HouseholdId>,
        now: Duration,
    ) -> Result<Account, Overload> {
        let Some(household) = household.filter(|it| *it != state.account.household()) else {
            return Ok(state.account.clone());
        };
        let account = self.admission.account(household, now);
        if account.household() == state.account.household() {
            return Ok(state.account.clone());
        }
        if state.stranger.is_some() {
            account.check_place(Kind::Connection)?;
            self.hand_over(state, account.clone());
        } else if account.household() == HouseholdId::UNLIMITED
            && account.check_place(Kind::Connection).is_ok()
        {
            self.hand_over(state, account.clone());
        } else {
            state.is_gateway = true;
        }
        Ok(account)
    }

    fn hand_over(&self, state: &mut State, account: Account) {
        if let Some(stranger) = state.stranger.take() {
            self.admission.strangers().remove(stranger.ticket);
        }
        state.memory = account.hold(0);
        state.charge_memory();
        state._place = account.take_place(Kind::Connection);
        state.account = account;
        self.introduced.notify_waiters();
        self.summons.notify_one();
    }

    /// Takes back what ended credentials hold. To be called before [`Self::fate`].
    pub fn review_leases(self: &Arc<Self>, now: Duration, unix_millis: u64) {
        let mut state = self.lock();
        let Review { good, overdue, has_payer_lapsed } = state.leases.review(now, unix_millis);
        let account = |lease: &Lease| lease.household.map(|it| self.admission.account(it, now));
        // Only the connection's end frees what HTTP has queued. That would cut the good calls off too.
        let is_in_the_way = |it: &Arc<Lease>| account(it).is_some_and(|it| it.check_lasting_room().is_err());
        if overdue.iter().any(|it| good.is_empty() || is_in_the_way(it)) {
            state.ends.get_or_insert(Closure::Unread);
        }
        if !has_payer_lapsed {
            return;
        }
        // It is open already, so a lack of places does not count against it.
        let heir = good.iter().find_map(|lease| Some((account(lease)?, &lease.grant)));
        let (heir, grant) = heir.unzip();
        self.hand_over(
            &mut state,
            heir.unwrap_or_else(|| self.admission.account(HouseholdId::STRANGERS, now)),
        );
        state.leases.set_payer(grant);
        if grant.is_none() {
            state.stranger = Some(Stranger::new(&self.admission, self.from, Arc::downgrade(self), now));
            state.idle_since = now;
        }
    }

    pub(super) fn evict(&self) {
        let mut state = self.lock();
        if state.stranger.is_some() {
            state.ends = Some(Closure::Evicted);
            self.summons.notify_one();
        }
    }

    /// Returns when [`Self::fate`] should be asked ahead of its time.
    pub async fn summoned(&self) {
        self.summons.notified().await;
    }

    /// To be asked every few seconds.
    pub fn fate(&self, now: Duration) -> Fate {
        let mut state = self.lock();
        if state.open_calls > 0 || state.idle_since == Duration::MAX {
            state.idle_since = now;
        }
        let stalled_since = (state.unsent_pieces > 0).then(|| state.stalled_since.unwrap_or(now));
        state.stalled_since = stalled_since;
        let is_stalled = stalled_since.is_some_and(|since| now >= since + STALL_TIMEOUT);
        let (idle, input) = (now - state.idle_since, state.stranger.as_ref().map(|it| it.input));
        let timeout = if input.is_some() { STRANGER_IDLE_TIMEOUT } else { IDLE_TIMEOUT };
        match state.ends {
            Some(closure) => Fate::Ends(closure),
            _ if input > Some(2 * MAX_STRANGER_INPUT) => Fate::Ends(Closure::Talkative),
            _ if is_stalled && (input.is_some() || state.account.check_household_room().is_err()) => {
                Fate::Ends(Closure::Unread)
            }
            _ if stalled_since.is_some() && state.account.is_far_over() => Fate::Ends(Closure::Unread),
            _ if idle >= timeout + GOODBYE_TIMEOUT => Fate::Ends(Closure::Idle),
            _ if idle >= timeout => Fate::Drains(Closure::Idle),
            _ if input > Some(MAX_STRANGER_INPUT) => Fate::Drains(Closure::Talkative),
            _ => Fate::Stays,
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some(stranger) = self.lock().stranger.take() {
            self.admission.strangers().remove(stranger.ticket);
        }
    }
}

impl State {
    fn charge_memory(&mut self) {
        let input = self.stranger.as_ref().map_or(0, |it| it.input);
        self.memory.resize(cost::CONNECTION_BYTES + input + self.max_open_calls * cost::CALL_SLOT_BYTES);
    }

    fn pause(&self, now: Duration) -> Duration {
        match &self.stranger {
            Some(stranger) => stranger.pace.debt(now),
            None if self.is_gateway => Duration::ZERO,
            None => self.account.pause(now),
        }
    }

    fn charge_intake(&self, units: u64, now: Duration) {
        match &self.stranger {
            Some(stranger) => stranger.pace.charge(units, now),
            None if self.is_gateway => {}
            None => self.account.charge_intake(units, now),
        }
    }
}

/// One HTTP request or gRPC call, until the socket has taken the last of its answer.
pub struct OpenCall {
    connection: Arc<Connection>,
    delay: Duration,
    was_stranger: bool,
    charge: Mutex<(Account, Hold)>,
    lease: OnceLock<Arc<Lease>>,
}

impl OpenCall {
    fn lock(&self) -> MutexGuard<'_, (Account, Hold)> {
        self.charge.lock().expect("a panic ends the process")
    }

    /// How long it must wait for its turn. One read of a socket can bring hundreds of calls, and served at one stroke
    /// they would hold up every neighbour.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// Returns if that delay is void, since it was a stranger's, and the connection has now shown a credential.
    pub async fn excused(&self) {
        if self.was_stranger { self.connection.introduced().await } else { std::future::pending().await }
    }

    /// Whether it came before its connection had shown a credential.
    pub fn was_stranger(&self) -> bool {
        self.was_stranger
    }

    /// Notes the credential that it shows, before it is admitted.
    pub fn show(&self, lease: Arc<Lease>) {
        assert!(self.lease.set(lease).is_ok(), "invariant: a call has one credential");
    }

    /// `bytes` is what it will take beyond the usual. `household` is that of its credential, if that is good.
    pub fn admit(
        &self,
        household: Option<HouseholdId>,
        bytes: usize,
        now: Duration,
    ) -> Result<Account, Overload> {
        let account = self.connection.account_for(household, self.lease.get(), now)?;
        let memory = account.try_hold(cost::CALL_BYTES + bytes)?;
        *self.lock() = (account.clone(), memory);
        if account.is_stranger() {
            self.connection.admission.evict_if_crowded(now);
        }
        Ok(account)
    }

    /// How many bytes its connection has brought so far, for all calls together. The count wraps.
    pub fn connection_input(&self) -> usize {
        self.connection.lock().input
    }

    /// Whether other households' calls share its connection.
    pub fn is_on_gateway(&self) -> bool {
        self.connection.lock().is_gateway
    }

    /// Charges a part of its answer.
    pub fn hold(&self, bytes: usize) -> Hold {
        self.lock().0.hold(bytes)
    }

    /// Notes a piece of its answer that waits for the socket, until the result is dropped.
    pub fn send(self: &Arc<Self>) -> Unsent {
        self.connection.lock().unsent_pieces += 1;
        Unsent(self.clone())
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        let mut state = self.connection.lock();
        state.open_calls -= 1;
        // The next look at its fate fills the time in, which saves each call a reading of the clock.
        state.idle_since = Duration::MAX;
    }
}

pub struct Unsent(Arc<OpenCall>);

impl Drop for Unsent {
    fn drop(&mut self) {
        let mut state = self.0.connection.lock();
        state.unsent_pieces -= 1;
        state.stalled_since = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::Budget;

    const SECOND: Duration = Duration::from_secs(1);
    const START: Duration = Duration::from_secs(100);

    fn admission() -> Arc<Admission> {
        Admission::new(Budget::EXAMPLE)
    }

    fn connect(admission: &Arc<Admission>) -> Arc<Connection> {
        admission.connect(IpAddr::from([10, 0, 0, 1]), START)
    }

    fn show(connection: &Arc<Connection>, prefix: &str) -> Result<Account, Overload> {
        connection.open_call(0, START).unwrap().admit(Some(HouseholdId::of_prefix(prefix)), 0, START)
    }

    #[test]
    fn a_stranger_is_slowed_down_then_sent_off_and_slows_no_other() {
        let admission = admission();
        let (loud, quiet) = (connect(&admission), connect(&admission));
        loud.note_read(MAX_STRANGER_INPUT + 1, START);
        assert!(!loud.pause(START).is_zero() && quiet.pause(START).is_zero());
        assert_eq!(loud.fate(START), Fate::Drains(Closure::Talkative));
        loud.note_read(MAX_STRANGER_INPUT, START);
        assert_eq!((loud.fate(START), quiet.fate(START)), (Fate::Ends(Closure::Talkative), Fate::Stays));
    }

    #[test]
    fn a_connection_between_calls_is_read_within_a_second_whatever_its_household_owes() {
        let admission = admission();
        let [pooled, busy] = [(); 2].map(|()| connect(&admission));
        [&pooled, &busy].into_iter().for_each(|it| drop(show(it, "smiths").unwrap()));
        let _call = busy.open_call(0, START).unwrap();
        while busy.pause(START) < 3 * SECOND {
            busy.note_read(1 << 20, START);
        }
        assert_eq!([START, START + SECOND].map(|now| pooled.pause(now)), [SECOND, Duration::ZERO]);
        pooled.note_read(100, START + SECOND);
        assert_eq!(pooled.pause(START + SECOND), SECOND);
    }

    #[test]
    fn an_idle_connection_ends_but_not_one_with_a_watch() {
        let admission = admission();
        let [stranger, idle, watching] = [(); 3].map(|()| connect(&admission));
        show(&idle, "smiths").unwrap();
        let _watch = watching.open_call(0, START).unwrap();
        let fates = |after| [&stranger, &idle, &watching].map(|it| it.fate(START + after));
        let [stays, drains, ends] = [Fate::Stays, Fate::Drains(Closure::Idle), Fate::Ends(Closure::Idle)];
        assert_eq!(fates(Duration::ZERO), [stays; 3]);
        assert_eq!(fates(STRANGER_IDLE_TIMEOUT), [drains, stays, stays]);
        assert_eq!(fates(IDLE_TIMEOUT), [ends, drains, stays]);
    }

    #[test]
    fn a_household_has_one_pace_and_one_share_of_connections_however_many_it_opens() {
        let admission = admission();
        let open = |prefix| {
            let connection = connect(&admission);
            show(&connection, prefix).map(|_| connection)
        };
        let smiths: Vec<_> = std::iter::from_fn(|| open("smiths").ok()).collect();
        assert_eq!((smiths.len(), open("smiths").err()), (6, Some(Overload::HouseholdConnections)));
        smiths[0].note_read(1 << 20, START);
        assert!(!smiths[5].pause(START).is_zero() && open("joneses").unwrap().pause(START).is_zero());
    }

    #[test]
    fn calls_that_come_at_once_are_spread_out_but_a_credential_ends_a_strangers_delay() {
        use futures_util::FutureExt;
        let connection = connect(&admission());
        let early: Vec<_> = (0..100).map(|_| connection.open_call(0, START).unwrap()).collect();
        assert!(early[0].delay().is_zero() && early[99].delay() > early[98].delay());
        assert_eq!(early[99].excused().now_or_never(), None);
        show(&connection, "smiths").unwrap();
        assert_eq!(early[99].excused().now_or_never(), Some(()));
        let last = Vec::from_iter((0..100).map(|_| connection.open_call(0, START).unwrap())).pop().unwrap();
        assert!(!last.delay().is_zero() && last.excused().now_or_never().is_none());
    }

    #[test]
    fn long_heads_that_wait_for_their_turn_stay_within_the_strangers_share() {
        let admission = admission();
        let crowd = [(); 8].map(|()| connect(&admission));
        let flood = |it| std::iter::from_fn(move || Connection::open_call(it, 50_000, START)).take(1000);
        let waiting: Vec<_> = crowd.iter().flat_map(flood).collect();
        assert!(waiting.len() * 50_000 < admission.usage().bytes.min(34 << 20));
        assert!(crowd.iter().all(|it| matches!(it.fate(START), Fate::Ends(_))));
    }

    #[test]
    fn a_crowd_of_strangers_whose_calls_wait_leaves_room_for_a_client() {
        let admission = Admission::new(Budget { connections: 1000, ..Budget::EXAMPLE });
        let crowd = [(); 200].map(|()| connect(&admission));
        let flood = |it| std::iter::from_fn(move || Connection::open_call(it, 0, START)).take(500);
        let _waiting: Vec<_> = crowd.iter().flat_map(flood).collect();
        assert!(show(&connect(&admission), "smiths").is_ok());
    }

    #[test]
    fn a_connection_pays_for_its_busiest_moment_until_it_ends() {
        let admission = admission();
        let connection = connect(&admission);
        show(&connection, "smiths").unwrap();
        for _ in 0..3 {
            drop(Vec::from_iter((0..1000).map(|_| connection.open_call(0, START))));
            assert_eq!(admission.usage().bytes, cost::CONNECTION_BYTES + 1000 * cost::CALL_SLOT_BYTES);
        }
        drop(connection);
        assert_eq!(admission.usage().bytes, 0);
    }

    #[test]
    fn streams_that_were_reset_are_charged_while_they_are_remembered() {
        let admission = admission();
        let gateway = connect(&admission);
        drop([show(&gateway, "smiths"), show(&gateway, "joneses")]);
        let refuse = |now| gateway.open_call(0, now).map(|_| gateway.note_reset());
        for seconds in 0..100 {
            (0..100).for_each(|_| refuse(START + seconds * SECOND).unwrap());
        }
        assert!(admission.usage().bytes <= cost::CONNECTION_BYTES + 1001 * cost::CALL_SLOT_BYTES);
        let flood = (0..1 << 21).map_while(|_| refuse(START + 100 * SECOND)).count();
        assert!(flood * cost::CALL_SLOT_BYTES < Budget::EXAMPLE.bytes, "{flood}");
    }

    #[test]
    fn a_gateway_is_not_slowed_down_for_one_of_its_households() {
        let gateway = connect(&admission());
        let (smiths, joneses) = (show(&gateway, "smiths").unwrap(), show(&gateway, "joneses").unwrap());
        gateway.note_read(1 << 20, START);
        smiths.charge_work(1_000_000, START);
        assert!(gateway.pause(START).is_zero() && joneses.try_work(1, START).is_ok());
        assert_eq!(show(&gateway, "smiths").unwrap().try_work(1, START), Err(Overload::HouseholdWork));
    }

    #[test]
    fn a_flood_through_a_gateway_stops_no_socket_and_any_other_only_briefly() {
        let admission = admission();
        let [gateway, pooled] = [(); 2].map(|()| connect(&admission));
        let direct = show(&pooled, "smiths").unwrap();
        let through = show(&gateway, "joneses").and_then(|_| show(&gateway, "smiths")).unwrap();
        (0..1_000_000).for_each(|_| through.for_stream().charge_refusal(100, START));
        assert!(pooled.pause(START).is_zero());
        (0..1_000_000).for_each(|_| direct.charge_refusal(100, START));
        assert!(!pooled.pause(START).is_zero() && pooled.pause(START + SECOND).is_zero());
    }

    #[test]
    fn two_households_on_each_connection_get_no_more_than_their_two_shares() {
        let admission = admission();
        let open = |(first, second)| {
            let connection = connect(&admission);
            show(&connection, first).and_then(|_| show(&connection, second)).map(|_| connection)
        };
        let held =
            [("a", "b"), ("b", "a")].map(|pair| Vec::from_iter((0..100).map_while(|_| open(pair).ok())));
        assert!(held.iter().all(|connections| connections.len() <= 6));
        assert!(show(&connect(&admission), "joneses").is_ok());
    }

    #[test]
    fn unread_answers_end_a_connection_only_once_they_fill_the_share() {
        let connection = connect(&admission());
        let call = Arc::new(connection.open_call(0, START).unwrap());
        call.admit(Some(HouseholdId::of_prefix("smiths")), 0, START).unwrap();
        let (_unsent, _small) = (call.send(), call.hold(1 << 20));
        assert_eq!([START, START + 60 * SECOND].map(|now| connection.fate(now)), [Fate::Stays; 2]);
        let _large = call.hold(20 << 20);
        assert_eq!(connection.fate(START + 61 * SECOND), Fate::Ends(Closure::Unread));
        drop(call.send());
        assert_eq!(connection.fate(START + 62 * SECOND), Fate::Stays);
    }

    const MINUTE: Duration = Duration::from_secs(60);

    fn call_under(connection: &Arc<Connection>, prefix: &str, valid_for: Duration) -> Arc<OpenCall> {
        use trellis_security::{Grant, Rights, Scope};
        let grant = Grant::new(Rights::Read, Some(Scope::Prefixes(vec![prefix.into()])), valid_for).unwrap();
        let (call, household) =
            (connection.open_call(0, START).unwrap(), Some(HouseholdId::of_prefix(prefix)));
        call.show(Lease::new(Arc::new(grant), household));
        call.admit(household, 0, START).unwrap();
        Arc::new(call)
    }

    /// Its fate after each of three reviews, once the credentials of a minute have ended.
    fn fates_after_an_end(connection: &Arc<Connection>) -> [Fate; 3] {
        let later = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap() + 2 * MINUTE;
        [0, 10, 20].map(|seconds| {
            connection.review_leases(START + seconds * SECOND, later.as_millis() as u64);
            connection.fate(START + seconds * SECOND)
        })
    }

    #[test]
    fn an_ended_credential_keeps_no_call_and_no_connection() {
        use futures_util::FutureExt;
        let admission = admission();
        let [idle, unread, renewed] = [(); 3].map(|()| connect(&admission));
        let stuck = call_under(&unread, "smiths", MINUTE);
        drop([&idle, &renewed].map(|it| call_under(it, "smiths", MINUTE)));
        drop(call_under(&renewed, "smiths", 60 * MINUTE));
        assert_eq!(fates_after_an_end(&idle), [Fate::Stays, Fate::Stays, Fate::Drains(Closure::Idle)]);
        assert_eq!(fates_after_an_end(&unread), [Fate::Stays, Fate::Stays, Fate::Ends(Closure::Unread)]);
        assert_eq!(fates_after_an_end(&renewed), [Fate::Stays; 3]);
        assert_eq!([&idle, &unread, &renewed].map(|it| it.is_stranger()), [true, true, false]);
        assert_eq!(stuck.lease.get().unwrap().lapsed().now_or_never(), Some(()));
    }

    #[test]
    fn a_gateway_outlives_an_ended_credential_unless_its_unread_answers_keep_the_household_out() {
        for (unread_bytes, last) in [(1 << 20, Fate::Stays), (18 << 20, Fate::Ends(Closure::Unread))] {
            let gateway = connect(&admission());
            let (stuck, _watch) =
                (call_under(&gateway, "smiths", MINUTE), call_under(&gateway, "joneses", 60 * MINUTE));
            let _unread = stuck.hold(unread_bytes);
            assert_eq!(fates_after_an_end(&gateway), [Fate::Stays, Fate::Stays, last]);
            assert_eq!(gateway.lock().account.household(), HouseholdId::of_prefix("joneses"));
        }
    }

    #[test]
    fn strangers_make_room_for_a_newcomer_and_a_client_keeps_its_place() {
        let admission = admission();
        let client = connect(&admission);
        show(&client, "smiths").unwrap();
        let mut crowd = Vec::new();
        while admission.has_room_for_stranger() {
            crowd.push(connect(&admission));
        }
        admission.evict_if_crowded(START + SECOND);
        crowd.retain(|it| it.fate(START + SECOND) == Fate::Stays);
        assert_eq!((crowd.len(), client.fate(START + SECOND)), (9, Fate::Stays));
        assert!(admission.has_room_for_stranger());
    }
}
