//! From Raft's commit to the objects: joins [`Undecided`](super::undecided::Undecided) to the log and to the peers.

use std::time::Duration;

use trellis_lattice::{Key, seen_of_delta};

use super::gather::Tentative;
use super::lateness::MAX_GRACE;
use super::undecided::{Release, Undecided};
use crate::claims::entry::{Command, Entry};
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::message::Message;
use crate::object::task::Task;
use crate::raft::raft_log::LogEnd;
use crate::replica::Replica;
use crate::{Seat, Seats, wire};

impl Replica {
    fn undecided(&mut self) -> (&mut Undecided, impl Release) {
        let apply =
            |index, entry: Box<Entry>| self.tasks.push_back((entry.key.clone(), Task::Apply(index, entry)));
        (&mut self.undecided, apply)
    }

    /// Hands the newly committed entries to their objects, as far as they are decided.
    pub fn dispatch_committed(&mut self, cx: &mut Context) {
        let now = cx.now();
        while self.group.dispatched < self.group.log().hard.commit {
            let index = self.group.dispatched + 1;
            let Some((term, command)) = self.group.log().get(index) else { break };
            match (*term, wire::decode(command)) {
                (term, Ok(Command::Take(_, entry))) => self.dispatch(LogEnd { term, index }, entry, now),
                (_, Ok(Command::Settle(through))) => self.take_as_confirmed(through),
                (term, Ok(Command::Open)) => {
                    self.group.log_mut().era = self.group.log().era.max(term);
                    self.take_as_confirmed(index);
                }
                // The entry with which Raft begins a term.
                (_, Err(_)) if command.is_empty() => {}
                (term, Err(_)) => {
                    cx.counters.entries_refused += 1;
                    self.stand_in_for_unreadable(LogEnd { term, index }, Command::place(command), now);
                }
            }
            self.group.dispatched = index;
            if !self.is_open() {
                self.group.replayed = index;
            }
        }
    }

    fn dispatch(&mut self, at: LogEnd, mut entry: Box<Entry>, now: Duration) {
        self.group.unapplied.insert(at.index);
        if let Some(late) = self.group.log().confirmation(at) {
            entry.confirm(late);
        } else if let [operation] = &entry.operations[..]
            && entry.is_tentative()
            && Some(operation.asker) == self.tenancy.seat
        {
            let (attempt, seen) = (operation.attempt, seen_of_delta(&entry.delta));
            let tentative = Tentative { attempt, at, turn: entry.turn, seen, awaits: entry.awaits };
            self.tasks.push_back((entry.key.clone(), Task::Decide(tentative)));
        }
        let (undecided, release) = self.undecided();
        undecided.push(at.index, entry, now, release);
    }

    /// It may have withdrawn any tentative entry of its object, so those turns and its own must be fetched from a peer.
    fn stand_in_for_unreadable(&mut self, at: LogEnd, place: Option<(Key, u64)>, now: Duration) {
        let (undecided, release) = self.undecided();
        undecided.give_up(place.as_ref().map(|(key, _)| key), release);
        if let Some((key, turn)) = place {
            self.dispatch(at, Box::new(Entry::placeholder(key, turn)), now);
        }
    }

    fn take_as_confirmed(&mut self, through: u64) {
        let (undecided, release) = self.undecided();
        undecided.settle(through, release);
    }

    /// The entry `at` is committed, and its coordinator has confirmed it. This replica may not have it yet.
    pub fn on_confirmed(&mut self, cx: &mut Context, at: LogEnd, late: Seats) {
        // Edits that are logged from now on may build on that turn, so a restart must come to it without any peer.
        if self.note_confirmed(at, late) {
            self.write(cx, &Record::Confirmed(at, late));
        }
        self.commit_directly(at);
        if at.index > self.group.dispatched {
            self.group.log().prefetch_command(at.index);
        }
    }

    /// Says whether that is news.
    pub fn note_confirmed(&mut self, at: LogEnd, late: Seats) -> bool {
        let is_news = at.index > self.group.applied() && self.group.log_mut().confirm(at, late);
        if is_news && self.group.log().get(at.index).is_some_and(|(term, _)| *term == at.term) {
            let (undecided, release) = self.undecided();
            undecided.confirm(at.index, late, release);
        }
        is_news
    }

    /// Sees to it that no entry waits for ever for a coordinator that has died, or for a confirmation that was lost.
    pub fn tick_undecided(&mut self, cx: &mut Context) {
        let Some(leader) = self.group.leader().filter(|_| self.undecided.len() > 0) else { return };
        let timeout =
            2 * self.round_trip(cx, self.tenancy.seats()) + 4 * self.backlog_to_majority(cx) + MAX_GRACE;
        let is_overdue = |(_, entry, since): &(u64, &Entry, Duration)| {
            cx.since(*since) > timeout || entry.operations.iter().any(|it| !self.reaches_seat(cx, it.asker))
        };
        for index in
            Vec::from_iter(self.undecided.tentative().filter(is_overdue).map(|it| it.0)).into_iter().rev()
        {
            match Some(leader) == self.tenancy.seat {
                true => self.settle_through(cx, index),
                false => self.tell_one(cx, leader, &Message::Undecided(index)),
            }
        }
    }

    fn reaches_seat(&self, cx: &Context, seat: Seat) -> bool {
        self.tenancy.seats().has(seat) && cx.reaches(self.tenancy.node(seat))
    }

    pub fn on_undecided(&mut self, cx: &mut Context, from: Seat, index: u64) {
        let log = self.group.log();
        let at = log.get(index).map(|(term, _)| LogEnd { term: *term, index });
        match at.and_then(|at| Some(Message::Confirmed(at, log.confirmation(at)?))) {
            Some(confirmed) => self.tell_one(cx, from, &confirmed),
            None => {
                // The leader may have trimmed the confirmation. And no `Settle` is committed while a majority waits to copy
                // the shard from the one who asks.
                let (applied, end) = (self.group.applied(), log.end());
                if index <= applied && self.is_open_leader() {
                    self.tell_one(cx, from, &Message::Decided(applied, end));
                }
                self.settle_through(cx, index.min(end.index));
            }
        }
    }

    /// Each entry up to `through` has run, unless one up to `end` withdraws it. That one may not be known as committed yet.
    pub fn on_decided(&mut self, cx: &mut Context, through: u64, end: LogEnd) {
        let log = self.group.log();
        if log.get(end.index).is_none_or(|(term, _)| *term != end.term) {
            return;
        }
        let later = (self.group.dispatched + 1..=end.index).filter_map(|it| Command::entry(&log.get(it)?.1));
        let withdrawals = Vec::from_iter(later.filter(|it| it.withdraws.is_some()));
        let has_run = |(index, entry, _): &(u64, &Entry, Duration)| {
            *index <= through && !withdrawals.iter().any(|it| it.withdraws(entry))
        };
        let run = self.undecided.tentative().filter(has_run);
        for (at, late) in Vec::from_iter(run.map(|(index, entry, _)| (log.before(index + 1), entry.awaits))) {
            self.on_confirmed(cx, at, late);
        }
    }
}

#[test]
fn an_entry_that_cannot_be_read_lets_no_settlement_run_what_it_may_have_withdrawn() {
    use super::samples::entry;
    use crate::rig::{ME, Rig};

    let tentative = wire::encode(&Command::take(Entry { awaits: Seats::first(1), ..entry(1) }));
    let withdrawal = wire::encode(&Command::take(Entry { withdraws: Some(1), ..entry(2) }));
    for (unreadable, turns) in [(&withdrawal[..withdrawal.len() - 3], &[1, 2][..]), (&[9], &[1])] {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        let (replica, commands) =
            (&mut rig.shard.replica, [&tentative, unreadable, &wire::encode(&Command::Settle(2))]);
        replica.group.log_mut().append(1, commands.map(|it| (1, it.to_vec().into()))).unwrap();
        replica.group.log_mut().hard.commit = 3;
        replica.tasks.clear();
        replica.dispatch_committed(&mut rig.cx);
        let fetched = |(_, task): &(Key, Task)| match task {
            Task::Apply(_, entry) => Some(entry.is_placeholder().then_some(entry.turn)),
            _ => None,
        };
        assert_eq!(replica.tasks.iter().filter_map(fetched).collect::<Option<Vec<_>>>().unwrap(), turns);
        assert_eq!(rig.cx.counters.entries_refused, 1);
    }
}
