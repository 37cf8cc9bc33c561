//! Piecing a Raft log together from logs that have holes.
//!
//! A replica's Raft log ends at the first hole in its disk's log. If that is so for all that had a committed entry, none
//! may lead, though the entry is whole behind the holes. So each keeps the entries that it finds there as [`Link`]s, and
//! while there is no leader the replicas pool them.
//!
//! Some links are of entries that were overwritten inside a hole, and nothing tells which. That does no harm. A term and
//! an index name one entry, and each link names the entry before it. So any chain of links is the beginning of some
//! leader's log, and a replica that swaps its own log for a chain that is *more up to date* is where that leader's
//! appends could have brought it. Raft's election does the rest.
//!
//! The leader's checkpoint may be newer than a follower's hole, so that it offers only a snapshot. But nobody can copy
//! from a store that has rotted, and that store waits for the follower's whole rows to come as far. So a follower that
//! may wait for a snapshot in vain pieces its log together too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use raft::Storage;
use serde::{Deserialize, Serialize};
use trellis_mesh::{Lane, NodeId};

use super::own_hole::OwnHole;
use crate::claims::entry::{Command, Entry};
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::message::Message;
use crate::raft::raft_log::{Hard, LogEnd, Logged, RaftLog};
use crate::replica::Replica;
use crate::{MAX_COUNT, Seat, Seats};

/// Also how long an election may take before the peers are first asked.
const ASK_EVERY: Duration = Duration::from_millis(750);
/// One would do for this replica. The others give its peers time, since any of them may be the one that can piece its log together.
const ROUNDS_TO_POOL: u32 = 3;
const MAX_DOUBLINGS: u32 = 5;
/// From the end of the pooling, for a leader to commit the entries or to offer a snapshot.
const TIME_TO_COMMIT: Duration = Duration::from_secs(3);
/// The same once this log has the entries. Their commit may wait for a majority to copy the shard, and that may never
/// end before a loss is accepted. So it counts from when a peer last said that it was getting on.
const TIME_TO_REFILL: Duration = Duration::from_secs(20);

/// One entry, apart from its log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    at: LogEnd,
    previous_term: u64,
    command: Bytes,
}

impl Link {
    /// For entries that follow one another.
    pub fn chain(after: LogEnd, entries: impl IntoIterator<Item = Logged>) -> impl Iterator<Item = Self> {
        entries.into_iter().scan(after, |previous, (term, command)| {
            let at = LogEnd { term, index: previous.index.saturating_add(1) };
            Some(Self { at, previous_term: std::mem::replace(previous, at).term, command })
        })
    }

    pub fn of_log(log: &RaftLog, after: u64) -> impl Iterator<Item = Self> {
        let index = after.clamp(log.start.index, log.end().index);
        let entries = (index + 1..).map_while(|index| log.get(index).cloned());
        Self::chain(LogEnd { term: log.term(index).unwrap_or_default(), index }, entries)
    }

    pub fn at(&self) -> LogEnd {
        self.at
    }

    pub fn entry(&self) -> Option<Entry> {
        Command::entry(&self.command)
    }

    fn previous(&self) -> LogEnd {
        LogEnd { term: self.previous_term, index: self.at.index - 1 }
    }

    pub(super) fn is_possible(&self) -> bool {
        let LogEnd { term, index } = self.at;
        (self.previous_term.max(1)..MAX_COUNT).contains(&term) && (1..MAX_COUNT).contains(&index)
    }
}

/// Of the links from several logs, the entries that are committed or may yet be, oldest first. There may be gaps.
///
/// Any other may have been overwritten, and its operation may have run since. A term has one leader, so an entry stands if
/// a later one of its term does, or names it. The most up to date one stands too, unless a later one is `committed`.
pub fn entries_that_stand(links: impl IntoIterator<Item = Link>, committed: &[LogEnd]) -> Vec<Entry> {
    let mut pool = Fragments::default();
    pool.extend(links);
    let mut standing = BTreeSet::from_iter(committed.iter().copied());
    standing.insert(pool.end().max(standing.last().copied().unwrap_or_default()));
    let mut entries = Vec::new();
    for link in pool.links.values().rev() {
        if standing.range(link.at..).next().is_some_and(|later| later.term == link.at.term) {
            standing.insert(link.previous());
            entries.extend(link.entry());
        }
    }
    entries.reverse();
    entries
}

/// An operator's word that the entries which no replica has are to be given up.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Acceptance {
    #[default]
    None,
    /// Before the replicas have pooled what they have, it would give up entries that are still whole.
    Given,
    InForce,
    /// All that could be saved of what followed those entries is back in the log.
    CarriedOut,
}

#[derive(Default)]
pub struct Fragments {
    /// From any replica's log. In this order, each comes after the one that it names.
    links: BTreeMap<LogEnd, Link>,
    /// Its last entry may be among the links, or not.
    own_hole: OwnHole,
    acceptance: Acceptance,
    next_ask: Option<Duration>,
    /// Who has answered in this round, and how many rounds all have answered since this log last grew.
    answered: Seats,
    rounds: u32,
    asks_beside_leader: u32,
    /// When it was last on its way to pooling, or had rounds of it left.
    last_hopeful: Option<Duration>,
    first_tick: Option<Duration>,
    /// Since when it has applied what its leader committed, and all seats have counted.
    ordering_since: Option<Duration>,
}

impl Fragments {
    pub fn is_empty(&self) -> bool {
        self.links.is_empty() && !self.own_hole.exists()
    }

    pub fn note_own_hole(&mut self, hole: OwnHole) {
        self.own_hole = self.own_hole.max(hole);
    }

    pub fn own_hole(&self) -> OwnHole {
        self.own_hole
    }

    /// For a checkpoint, a note in the log or an heir. None of them may bring back a wait that an operator has ended.
    pub fn own_hole_to_keep(&self) -> OwnHole {
        if self.acceptance == Acceptance::InForce { OwnHole::default() } else { self.own_hole }
    }

    /// Whether the seat's log has a hole, and the links come as far as that log is known to have come.
    pub fn reach_the_end(&self) -> bool {
        self.own_hole.exists()
            && self.links.keys().next_back().is_some_and(|last| *last >= self.own_hole.end())
    }

    pub fn to_vec(&self) -> Vec<Link> {
        self.links.values().cloned().collect()
    }

    pub fn extend(&mut self, links: impl IntoIterator<Item = Link>) {
        self.links.extend(links.into_iter().filter(Link::is_possible).map(|link| (link.at, link)));
    }

    /// Some log has come this far, so a leader with less might lack a committed entry.
    pub fn end(&self) -> LogEnd {
        self.unless_given_up(
            self.links.keys().next_back().copied().unwrap_or_default().max(self.own_hole.end()),
        )
    }

    /// For a peer's [`end`](Self::end) too. Its answer may be from before the acceptance, and is not asked for again.
    pub fn unless_given_up(&self, end: LogEnd) -> LogEnd {
        if self.acceptance == Acceptance::InForce { LogEnd::default() } else { end }
    }

    pub fn accept_loss(&mut self) {
        self.acceptance = Acceptance::Given;
    }

    pub fn has_lost_entries(&self) -> bool {
        self.acceptance == Acceptance::CarriedOut
    }

    pub fn is_accepted(&self) -> bool {
        matches!(self.acceptance, Acceptance::Given | Acceptance::InForce)
    }

    /// The most up to date chain, if it beats the log and leaves what is committed alone: the entry of the log that it
    /// follows, and its own entries.
    fn better_than(&self, log: &RaftLog) -> Option<(LogEnd, Vec<Logged>)> {
        let is_root = |at: LogEnd| at.index >= log.hard.commit && log.term(at.index) == Ok(at.term);
        let mut rooted = BTreeMap::new();
        for link in self.links.values() {
            if is_root(link.previous()) || rooted.contains_key(&link.previous()) {
                rooted.insert(link.at, link);
            }
        }
        let best = rooted.values().next_back().filter(|link| link.at > log.end())?;
        let before = |link: &&&Link| rooted.get(&link.previous()).filter(|_| !is_root(link.previous()));
        let chain: Vec<_> = std::iter::successors(Some(best), before).collect();
        let entries = chain.iter().rev().map(|link| (link.at.term, link.command.clone()));
        Some((chain.last()?.previous(), entries.collect()))
    }

    /// Once a loss is accepted, the entries that follow the lost ones, oldest first. They are for a new leader to propose
    /// again, or all that was decided after one lost entry would be lost with it.
    pub fn stranded(&self) -> Vec<Entry> {
        let mut links = Vec::new();
        let mut latest = LogEnd { term: u64::MAX, index: u64::MAX };
        for link in self.links.values().rev().filter(|_| self.is_accepted()) {
            if link.at.term <= latest.term && link.at.index <= latest.index {
                latest = link.previous();
                links.push(link);
            }
        }
        links.into_iter().rev().filter_map(Link::entry).filter(|it| !it.is_placeholder()).collect()
    }

    /// Whether the latest term is later than `era`, and was opened with all that there was to propose again.
    pub fn were_recovered_since(&mut self, era: u64, log: &RaftLog) -> bool {
        self.prune(log);
        log.era > era && log.era >= log.hard.term && self.is_empty()
    }

    /// Drops the links that the log has committed, and those that a later leader has recovered or done without.
    fn prune(&mut self, log: &RaftLog) {
        let committed = log.committed();
        self.links
            .retain(|at, _| at.term >= log.era && (at.term != committed.term || at.index > committed.index));
        if log.end() >= self.own_hole.end() {
            self.own_hole = OwnHole::default();
        }
    }
}

impl Replica {
    /// While no leader can bring this log further, asks the peers for links.
    pub fn tick_fragments(&mut self, cx: &mut Context) {
        self.fragments.first_tick.get_or_insert(cx.now());
        let is_ordering = self.is_ordering_with_all(cx);
        self.fragments.ordering_since =
            is_ordering.then(|| self.fragments.ordering_since.unwrap_or(cx.now()));
        self.drop_recovered_fragments(cx);
        if self.can_order(cx) && !self.may_await_snapshot_in_vain(cx) {
            (self.fragments.rounds, self.fragments.asks_beside_leader) = (0, 0);
        }
        // One round shows that no peer has a link to give.
        let is_pooled =
            self.fragments.rounds >= if self.fragments.links.is_empty() { 1 } else { ROUNDS_TO_POOL };
        // A node without a seat never rejoins. If it kept silent, its damaged heir would wait for it for ever.
        let will_rejoin = self.tenancy.seat.is_some() && !self.is_rejoined();
        let will_pool = will_rejoin
            && self.knows_of_fragments()
            && !self.awaits_acceptance(cx)
            && !self.doubts_restarted_disks(cx);
        // An empty disk can gain only what some peer has, and that one will keep silent for it.
        let has_a_stake = !self.fragments.is_empty() || self.group.log().end().index > 0;
        if has_a_stake && !is_pooled && (will_pool || self.may_piece_together(cx)) {
            self.fragments.last_hopeful = Some(cx.now());
        } else if is_pooled && self.group.log().end().index <= self.copied() {
            // The pooling has left nothing to commit.
            self.fragments.last_hopeful = None;
        }
        if self.awaits_commit(cx)
            && let Some(at) = &mut self.fragments.last_hopeful
        {
            let copying = self.sources.known.iter().filter(|it| it.progress.is_copying);
            *at = copying.map(|it| it.heard).fold(*at, Duration::max);
        }
        if !self.may_piece_together(cx) {
            return (self.fragments.next_ask, self.fragments.answered) = (None, Seats::default());
        }
        if cx.now() >= *self.fragments.next_ask.get_or_insert(cx.now() + ASK_EVERY) {
            let others = self.tenancy.others();
            // A catch-up may take minutes, and each answer may be a whole log.
            self.fragments.asks_beside_leader += u32::from(self.can_order(cx));
            let doublings = self.fragments.asks_beside_leader.saturating_sub(ROUNDS_TO_POOL + 1);
            let pause = ASK_EVERY * (1 << if self.can_order(cx) { doublings.min(MAX_DOUBLINGS) } else { 0 });
            self.fragments.next_ask = Some(cx.now() + pause + self.round_trip(cx, others));
            // An answer may be a whole log, and take longer than the pause. So a round lasts until all have answered.
            self.fragments.answered = self.fragments.answered.and(self.standing.rejoined);
            if self.fragments.answered.covers(others) {
                (self.fragments.answered, self.fragments.rounds) =
                    (Seats::default(), self.fragments.rounds + 1);
            }
            self.tell(cx, others, &Message::AskLinks(self.group.log().hard.commit));
            self.piece_together(cx);
        }
        if self.fragments.acceptance == Acceptance::Given && self.fragments.rounds >= ROUNDS_TO_POOL {
            self.fragments.acceptance = Acceptance::InForce;
            self.lower_bar(cx);
        }
    }

    /// Ends an acceptance too, once it has done its work.
    pub(super) fn drop_recovered_fragments(&mut self, cx: &Context) {
        if !self.fragments.is_empty() {
            self.fragments.prune(self.group.log());
        }
        // A leader may die before it opens its term, and the next must then recover in its place.
        let is_opened = self.group.log().era >= self.group.term();
        if self.fragments.is_accepted() && self.fragments.is_empty() && is_opened && self.can_order(cx) {
            self.fragments.acceptance = Acceptance::CarriedOut;
        }
    }

    /// Whether its fragments may all be of sound logs, as those that an heir pools for its last tenant are.
    pub fn knows_of_no_hole(&self) -> bool {
        !self.fragments.own_hole.exists()
            && self.standing.disk.forgot.is_none()
            && !self.sources.has_heard_of_damage
    }

    pub(super) fn knows_of_fragments(&self) -> bool {
        !self.fragments.is_empty()
            || self.sources.known.iter().any(|source| source.progress.has_fragments.any())
    }

    /// A sound replica takes part too, since it may be the only one that has trimmed its log past a hole.
    /// One that has not rejoined does not: an empty disk would come to pass for one that knows the shard's history.
    fn may_piece_together(&self, cx: &Context) -> bool {
        let awaits_leader =
            (self.knows_of_fragments() || self.fragments.is_accepted()) && !self.can_order(cx);
        (awaits_leader || self.may_await_snapshot_in_vain(cx))
            && self.is_rejoined()
            && self.group.leading_term().is_none()
            && cx.can_write()
    }

    /// Whether only damaged peers have come as far as the snapshot that the leader offers. A peer does not tell of lost
    /// outcomes, which stall a catch-up too, so a replica whose own log has a hole always tries.
    fn may_await_snapshot_in_vain(&self, cx: &Context) -> bool {
        self.group.awaited_snapshot().is_some_and(|index| {
            let sources =
                self.sources.known.iter().filter(|it| cx.reaches(it.node) && it.progress.copied >= index);
            !self.fragments.is_empty()
                || sources.map(|it| it.progress.damaged).reduce(|all, one| all && one) == Some(true)
        })
    }

    /// Whether entries from behind holes, or from the end of its log, may be about to reach its objects. A damaged peer must not take this replica's
    /// word until then, or it would report as lost, or even give up, what is still whole.
    pub(super) fn may_yet_regain_entries(&self, cx: &Context) -> bool {
        let limit = if self.awaits_commit(cx) { TIME_TO_REFILL } else { TIME_TO_COMMIT };
        // A restart forgets how far the log is committed, until a leader says so again.
        let has_just_started = self.fragments.first_tick.is_none_or(|at| cx.since(at) < TIME_TO_COMMIT);
        has_just_started && self.group.log().end().index > self.copied()
            || self.fragments.last_hopeful.is_some_and(|at| cx.since(at) < limit)
    }

    /// Whether every seat has had the time to apply what was in any log.
    pub(super) fn has_had_time_to_commit(&self, cx: &Context) -> bool {
        self.is_ordering_with_all(cx)
            && self.fragments.ordering_since.is_some_and(|at| cx.since(at) >= TIME_TO_COMMIT)
    }

    fn is_ordering_with_all(&self, cx: &Context) -> bool {
        self.can_order(cx)
            && self.group.has_applied_in_term()
            && self.standing.rejoined.covers(self.tenancy.seats())
    }

    fn awaits_commit(&self, cx: &Context) -> bool {
        self.can_order(cx) && !self.has_applied_its_bar() && !self.group.awaits_opening()
    }

    pub fn on_ask_links(&mut self, cx: &mut Context, from: NodeId, after: u64) {
        let loose = self.fragments.links.values().filter(|link| link.at.index > after).cloned();
        let links = Link::of_log(self.group.log(), after).chain(loose).collect();
        self.send(cx, from, Lane::Order, &Message::Links(self.with_epoch(links)));
    }

    pub fn on_links(&mut self, cx: &mut Context, from: Seat, links: Vec<Link>) {
        if self.may_piece_together(cx) {
            self.fragments.answered = self.fragments.answered.with(from);
            let log = self.group.log();
            self.fragments
                .extend(links.into_iter().filter(|link| log.term(link.at.index) != Ok(link.at.term)));
            self.piece_together(cx);
        }
    }

    fn piece_together(&mut self, cx: &mut Context) {
        // Whatever Raft has done so far must reach the log before it starts afresh.
        self.drive_raft(cx);
        let (Some(seat), Some((after, entries))) =
            (self.tenancy.seat, self.fragments.better_than(self.group.log()))
        else {
            return;
        };
        (self.fragments.answered, self.fragments.rounds) = (Seats::default(), 0);
        cx.counters.entries_pieced_together += entries.len() as u64;
        // What is overwritten may be the last copy of a part of a still better chain.
        self.fragments.extend(Link::of_log(self.group.log(), after.index));
        let log = self.group.log_mut();
        // This term's leader may have been told that the overwritten entries are here, and would commit their successors.
        let least_term = log.hard.term + u64::from(after != log.end());
        log.append(after.index + 1, entries.iter().cloned()).expect("they follow one of its entries");
        let term = least_term.max(log.end().term);
        if term > log.hard.term {
            log.hard = Hard { term, vote: raft::INVALID_ID, ..log.hard };
        }
        let hard = log.hard;
        self.write(cx, &Record::Entries { after, entries });
        self.write(cx, &Record::Hard(hard));
        self.group.restart(seat);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn end(term: u64, index: u64) -> LogEnd {
        LogEnd { term, index }
    }

    fn logged(terms: &[u64]) -> Vec<Logged> {
        terms.iter().map(|term| (*term, Bytes::new())).collect()
    }

    /// Index 5 of term 1 is in the objects, and 6 and 7 are of term 2.
    fn log(commit: u64) -> RaftLog {
        let mut log = RaftLog::default();
        log.skip_to(end(1, 5), 1);
        log.append(6, logged(&[2, 2])).unwrap();
        log.hard.commit = commit;
        log
    }

    fn pool(pieces: &[(LogEnd, &[u64])]) -> Fragments {
        let mut fragments = Fragments::default();
        pieces.iter().for_each(|(after, terms)| fragments.extend(Link::chain(*after, logged(terms))));
        fragments
    }

    #[test]
    fn pieces_join_where_each_names_the_one_before() {
        let (near, far) = ((end(2, 7), &[2, 3][..]), (end(3, 9), &[3][..]));
        assert_eq!(pool(&[far]).better_than(&log(5)), None);
        assert_eq!(pool(&[far, near]).better_than(&log(5)), Some((end(2, 7), logged(&[2, 3, 3]))));
    }

    #[test]
    fn a_piece_does_not_join_an_entry_that_was_overwritten_in_the_hole() {
        let after_the_hole = (end(3, 7), &[3][..]);
        assert_eq!(pool(&[after_the_hole]).better_than(&log(5)), None);
        let better = pool(&[after_the_hole, (end(2, 6), &[3]), (end(2, 7), &[2, 2, 2])]).better_than(&log(5));
        assert_eq!(better, Some((end(2, 6), logged(&[3, 3]))));
    }

    #[test]
    fn no_chain_replaces_a_committed_entry_or_a_log_that_is_more_up_to_date() {
        assert_eq!(pool(&[(end(2, 6), &[3])]).better_than(&log(7)), None);
        assert_eq!(pool(&[(end(1, 5), &[1, 1, 1, 1])]).better_than(&log(5)), None);
    }

    #[test]
    fn an_entry_stands_only_if_a_committed_one_or_the_latest_leads_back_to_it() {
        let chain = |after: LogEnd, terms: &[u64]| {
            let take = |(term, index): (&u64, u64)| {
                (
                    *term,
                    crate::wire::encode(&Command::take(crate::claims::samples::entry(10 * term + index)))
                        .into(),
                )
            };
            Vec::from_iter(Link::chain(after, Vec::from_iter(terms.iter().zip(after.index + 1..).map(take))))
        };
        let standing = |pieces: &[(LogEnd, &[u64])], committed| {
            let links = pieces.iter().flat_map(|(after, terms)| chain(*after, terms));
            Vec::from_iter(entries_that_stand(links, &[committed]).iter().map(|entry| entry.turn))
        };
        let old = (end(1, 1), &[1, 1][..]);
        assert_eq!(standing(&[old], end(1, 1)), [12, 13]);
        assert_eq!(standing(&[old], end(1, 9)), [12, 13]);
        assert_eq!(standing(&[old], end(2, 9)), [0; 0]);
        assert_eq!(standing(&[old, (end(1, 2), &[2]), (end(2, 5), &[2])], end(2, 9)), [12, 23, 26]);
    }

    #[test]
    fn links_go_once_they_are_committed_or_a_later_term_has_opened() {
        let (mut fragments, mut log) = (pool(&[(end(2, 6), &[2, 2]), (end(3, 9), &[3])]), log(7));
        fragments.prune(&log);
        assert_eq!(Vec::from_iter(fragments.links.keys().copied()), [end(2, 8), end(3, 10)]);
        log.era = 4;
        fragments.prune(&log);
        assert!(fragments.is_empty());
    }

    #[test]
    fn a_node_that_has_left_its_seat_does_not_wait_to_regain_entries() {
        use crate::rig::{ME, NEIGHBOUR, Rig, passed};
        let hopes = |rig: &mut Rig| {
            rig.replica().standing.rejoined = Seats::NONE;
            rig.replica().fragments.note_own_hole(OwnHole::through(end(1, 9)));
            rig.wait(TIME_TO_REFILL.as_secs() + 1);
            rig.shard.replica.tick_fragments(&mut rig.cx);
            rig.shard.replica.may_yet_regain_entries(&rig.cx)
        };
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        assert!(hopes(&mut rig));
        rig.place(passed(ME, NEIGHBOUR, 7));
        assert!(!hopes(&mut rig));
    }
}
