//! Committed entries that may not be taken yet: the tentative ones, and those behind them on their objects.
//!
//! They count as unapplied, so the log keeps them through checkpoints and nothing else need be stored.

use std::collections::{BTreeMap, VecDeque};

use trellis_lattice::Key;

use super::entry::{Command, Entry};
use super::ruling::Ruling;
use crate::object::task::Task;
use crate::replica::Replica;
use crate::wire;

#[derive(Default)]
pub struct Undecided {
    /// With their indexes, in the order of their turns. The first is always tentative.
    queues: BTreeMap<Key, VecDeque<(u64, Box<Entry>)>>,
    /// Of the last entry that was dispatched.
    term: u64,
    /// The log has been searched up to here for rulings that are not yet committed.
    searched: u64,
}

impl Undecided {
    /// The number of objects that wait for a ruling.
    pub fn len(&self) -> usize {
        self.queues.len()
    }

    pub fn note_appended(&mut self, first: u64) {
        self.searched = self.searched.min(first.saturating_sub(1));
    }
}

impl Replica {
    /// Hands the newly committed entries to their objects, as far as they are decided.
    pub fn dispatch_committed(&mut self) {
        while self.group.dispatched < self.group.log().hard.commit {
            let index = self.group.dispatched + 1;
            let Some((term, command)) = self.group.log().get(index) else { break };
            let (term, command) = (*term, wire::decode(command));
            if term > std::mem::replace(&mut self.undecided.term, term) {
                self.let_all_stand();
            }
            match command {
                Ok(Command::Take(entry)) => self.enqueue(index, entry),
                Ok(Command::Rule(ruling)) => self.follow(ruling),
                // The empty entry with which Raft begins a term.
                Err(_) => {}
            }
            self.group.dispatched = index;
        }
        self.follow_uncommitted_stands();
    }

    fn enqueue(&mut self, index: u64, entry: Box<Entry>) {
        self.group.unapplied.insert(index);
        if entry.tentative && self.group.leading_term().is_some() {
            self.tasks.push_back((entry.key.clone(), Task::Review));
        }
        if entry.tentative || self.undecided.queues.contains_key(&entry.key) {
            self.undecided.queues.entry(entry.key.clone()).or_default().push_back((index, entry));
        } else {
            self.tasks.push_back((entry.key.clone(), Task::Apply(index, entry)));
        }
    }

    /// "Stands" is true once it is said of a committed entry: should the ruling be lost, the next term says
    /// the same. So nobody waits for it to be committed. An amendment counts only when it is.
    fn follow_uncommitted_stands(&mut self) {
        let mut index = self.undecided.searched.max(self.group.dispatched);
        while let Some((_, command)) = self.group.log().get(index + 1) {
            if let Some(ruling) = Command::ruling_in(command).filter(|ruling| ruling.amendment.is_none()) {
                if ruling.index > self.group.dispatched {
                    break;
                }
                self.follow(ruling);
            }
            index += 1;
        }
        self.undecided.searched = index;
    }

    fn follow(&mut self, ruling: Ruling) {
        let key = ruling.key.clone();
        let Some(queue) = self.undecided.queues.get_mut(&key) else { return };
        if let Some((_, entry)) = queue.iter_mut().find(|(index, _)| *index == ruling.index) {
            ruling.decide(entry);
        }
        let decided = queue.iter().take_while(|(_, entry)| !entry.tentative).count();
        self.tasks
            .extend(queue.drain(..decided).map(|(index, entry)| (key.clone(), Task::Apply(index, entry))));
        if queue.is_empty() {
            self.undecided.queues.remove(&key);
        }
    }

    /// The last leader may have answered any of them. As proposed, they name the regions that it had not heard.
    fn let_all_stand(&mut self) {
        for (index, entry) in std::mem::take(&mut self.undecided.queues).into_values().flatten() {
            self.tasks.push_back((entry.key.clone(), Task::Apply(index, entry)));
        }
    }

    /// A snapshot has shown that the objects include them all.
    pub fn forget_undecided(&mut self) {
        for (index, _) in std::mem::take(&mut self.undecided.queues).into_values().flatten() {
            self.group.unapplied.remove(&index);
        }
        self.undecided.searched = 0;
    }
}
