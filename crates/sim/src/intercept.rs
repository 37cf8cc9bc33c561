//! Holds back or drops single messages, by name, so that a story can say in which order a race is run.
//!
//! A message is stopped as it reaches its receiver, after every hazard of the network. So one that is held
//! outlives a crash of its sender, and arrives the moment that it is delivered. Heartbeats are never stopped:
//! the failure detector suspects nothing.

use std::collections::BTreeMap;

use trellis_mesh::NodeId;
use trellis_replica::ShardId;

use crate::lies::Liar;

/// A kind of message on one link.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Envelope {
    /// As [`trellis_replica::message_name`] gives it.
    pub name: String,
    pub from: NodeId,
    pub to: NodeId,
    pub shard: ShardId,
}

/// Matches some messages. An empty list matches anything.
#[derive(Clone, Debug, Default)]
pub struct Pattern {
    pub names: Vec<String>,
    pub from: Vec<NodeId>,
    pub to: Vec<NodeId>,
    pub shard: Option<ShardId>,
}

impl Pattern {
    pub fn matches(&self, envelope: &Envelope) -> bool {
        // `Raft` stands for `Raft.Append`, `Raft.RequestVote` and the rest.
        let family = envelope.name.split('.').next().unwrap_or_default();
        (self.names.is_empty() || self.names.iter().any(|name| *name == envelope.name || name == family))
            && (self.from.is_empty() || self.from.contains(&envelope.from))
            && (self.to.is_empty() || self.to.contains(&envelope.to))
            && self.shard.is_none_or(|shard| shard == envelope.shard)
    }

    /// One pattern for each name, sender and receiver that this one spells out.
    pub fn each(&self) -> Vec<Self> {
        fn singly<T: Clone>(all: &[T]) -> Vec<Vec<T>> {
            if all.is_empty() { vec![Vec::new()] } else { all.chunks(1).map(<[T]>::to_vec).collect() }
        }
        let mut each = Vec::new();
        for names in singly(&self.names) {
            for from in singly(&self.from) {
                let others = singly(&self.to).into_iter().filter(|to| to.is_empty() || *to != from);
                each.extend(others.map(|to| Self { names: names.clone(), from: from.clone(), to, ..*self }));
            }
        }
        each
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Pass,
    Hold,
    Drop,
}

#[derive(Clone, Copy)]
pub enum Which {
    All,
    First,
    Last,
    /// Copies of all, which stay held.
    Copies,
}

/// Does nothing, and costs nothing, until it is given a rule.
#[derive(Default)]
pub struct Interceptor {
    /// The last that matches decides.
    rules: Vec<(Pattern, Fate)>,
    /// In the order of their arrival. Each is a frame by itself.
    held: Vec<(Envelope, Vec<u8>)>,
    arrivals: BTreeMap<Envelope, u64>,
    has_forged: bool,
    liar: Option<Liar>,
}

impl Interceptor {
    /// What is left of a frame once the messages that are held or dropped are out of it.
    pub fn sift(&mut self, from: NodeId, to: NodeId, frame: Vec<u8>) -> Vec<u8> {
        let frame = if let Some(liar) = &mut self.liar { liar.tamper(frame) } else { frame };
        if self.is_idle() {
            return frame;
        }
        let Ok(pieces) = trellis_replica::split(&frame).collect::<Result<Vec<_>, _>>() else { return frame };
        let mut rest = Vec::new();
        for (shard, piece) in pieces {
            let envelope = Envelope { name: trellis_replica::message_name(piece), from, to, shard };
            *self.arrivals.entry(envelope.clone()).or_default() += 1;
            match self.rules.iter().rfind(|(pattern, _)| pattern.matches(&envelope)) {
                Some((_, Fate::Hold)) => self.held.push((envelope, piece.to_vec())),
                Some((_, Fate::Drop)) => {}
                Some((_, Fate::Pass)) | None => rest.extend_from_slice(piece),
            }
        }
        rest
    }

    pub fn is_idle(&self) -> bool {
        self.rules.is_empty()
    }

    /// Decides the fate of such messages from now on. It leaves alone those that are already held.
    pub fn rule(&mut self, pattern: Pattern, fate: Fate) {
        self.rules.push((pattern, fate));
    }

    /// Makes `arrivals` count, even if nothing is to be stopped.
    pub fn observe(&mut self) {
        if self.is_idle() {
            self.rule(Pattern::default(), Fate::Pass);
        }
    }

    /// How many such messages have come since the first rule, whatever became of them.
    pub fn arrivals(&self, pattern: &Pattern) -> u64 {
        self.arrivals.iter().filter(|(envelope, _)| pattern.matches(envelope)).map(|(_, count)| count).sum()
    }

    pub fn holds(&self, pattern: &Pattern) -> bool {
        self.held.iter().any(|(envelope, _)| pattern.matches(envelope))
    }

    /// In the held messages that match, replaces some bytes with as many others.
    pub fn forge(&mut self, pattern: &Pattern, old: &[u8], new: &[u8]) {
        self.has_forged = true;
        for (_, piece) in self.held.iter_mut().filter(|(envelope, _)| pattern.matches(envelope)) {
            for at in 0..piece.len() {
                if piece[at..].starts_with(old) {
                    piece[at..][..old.len()].copy_from_slice(new);
                }
            }
        }
    }

    /// From now on, every frame passes through its hands.
    pub fn employ(&mut self, liar: Liar) {
        (self.liar, self.has_forged) = (Some(liar), true);
    }

    pub fn has_forged(&self) -> bool {
        self.has_forged
    }

    /// Takes out held messages that match, the oldest first.
    pub fn take(&mut self, pattern: &Pattern, which: Which) -> Vec<(Envelope, Vec<u8>)> {
        let matches = |(envelope, _): &(Envelope, Vec<u8>)| pattern.matches(envelope);
        let at = match which {
            Which::All => return self.held.extract_if(.., |held| matches(held)).collect(),
            Which::Copies => return self.held.iter().filter(|held| matches(held)).cloned().collect(),
            Which::First => self.held.iter().position(matches),
            Which::Last => self.held.iter().rposition(matches),
        };
        at.map(|at| self.held.remove(at)).into_iter().collect()
    }
}
