//! Long version vectors, sent and stored once.
//!
//! A shard's `have` gains an origin with every restart of every replica, for good. Progress reports carry it, and so
//! does an object that has retired origins, which is then stored with it. Spelled out each time, it would make an
//! old cluster's lists and messages many times as long as a new one's.
//!
//! So a replica fixes its `have` as a *baseline* now and then, and tells each peer once. From then on it gives the
//! baseline's hash, and only the few origins that have moved since. A peer that does not know the hash drops the
//! message and says so. An object's row names a baseline until the shard's own `have` covers that.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Origin, Seen};
use trellis_mesh::{Lane, NodeId};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::record::Record;
use crate::host::context::Context;
use crate::message::Message;
use crate::replica::{Replica, node_of};
use crate::wire;

/// Besides those that rows name. Each peer has one at a time, and one that is forgotten is sent again.
const MAX_KNOWN: usize = 16;
const MAX_TOLD: usize = 64;
/// Beyond the round trip.
const IN_FLIGHT_FOR: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaselineId(#[serde(with = "postcard::fixint::le")] u64);

impl BaselineId {
    /// Rows and peers name it across an upgrade, so it must not depend on how a format encodes a version vector.
    pub fn of(dots: &Seen) -> Self {
        let dots = Vec::from_iter(dots.iter().map(|dot| (dot.origin.0.to_le_bytes(), dot.number)));
        Self(xxh3_64(&wire::encode(&dots)))
    }
}

#[derive(Default)]
pub struct Baselines {
    own: Option<BaselineId>,
    /// The last to be used comes last.
    known: Vec<Known>,
    told: VecDeque<(NodeId, BaselineId, Duration)>,
    /// The incarnation of each peer that they were told to.
    listeners: Vec<Origin>,
}

struct Known {
    id: BaselineId,
    dots: Seen,
    /// Rows may name it, and the shard's `have` does not cover it yet.
    is_needed: bool,
    /// The generation of the log that has it.
    logged_in: Option<u64>,
}

impl Baselines {
    pub fn get(&self, id: BaselineId) -> Option<&Seen> {
        self.known.iter().find(|known| known.id == id).map(|known| &known.dots)
    }

    /// Says whether it is known, and keeps it from being forgotten soon.
    pub fn touch(&mut self, id: BaselineId) -> bool {
        let at = self.known.iter().position(|known| known.id == id);
        at.inspect(|at| self.known[*at..].rotate_left(1)).is_some()
    }

    pub fn learn(&mut self, dots: Seen) -> BaselineId {
        let id = BaselineId::of(&dots);
        if !self.touch(id) {
            let spare = || self.known.iter().enumerate().filter(|(_, known)| !known.is_needed);
            if let Some((oldest, _)) = spare().next().filter(|_| spare().count() >= MAX_KNOWN) {
                self.known.remove(oldest);
            }
            self.known.push(Known { id, dots, is_needed: false, logged_in: None });
        }
        id
    }

    /// Takes one from a checkpoint or the log.
    pub fn restore(&mut self, dots: Seen) {
        self.learn(dots);
        self.known.last_mut().expect("just learnt").is_needed = true;
    }

    pub fn is_needed(&self, id: BaselineId) -> bool {
        self.known.iter().any(|known| known.id == id && known.is_needed)
    }

    /// What a checkpoint must keep.
    pub fn needed(&self) -> Vec<Seen> {
        self.known.iter().filter(|known| known.is_needed).map(|known| known.dots.clone()).collect()
    }

    /// Rows need no longer name those that every object of the shard has.
    pub fn release_covered(&mut self, is_merged: impl Fn(Dot) -> bool) {
        for known in self.known.iter_mut().filter(|known| known.is_needed) {
            known.is_needed = !known.dots.iter().all(&is_merged);
        }
    }

    /// Splits this replica's `have` into a baseline, and at most `most` dots beyond it.
    pub fn abbreviate(&mut self, have: Seen, most: usize) -> (Option<BaselineId>, Seen) {
        if have.iter().len() <= most {
            return (None, have);
        }
        let own = self.own.filter(|id| self.touch(*id)).and_then(|id| self.get(id));
        let beyond = own.filter(|own| have.covers(own)).map(|own| have.iter().filter(|dot| !own.has(*dot)));
        let Some(beyond) = beyond.map(Seen::from_iter).filter(|beyond| beyond.iter().len() <= most) else {
            self.own = Some(self.learn(have));
            return (self.own, Seen::default());
        };
        (self.own, beyond)
    }

    /// The baseline, if it has yet to be sent there.
    fn tell(&mut self, peer: NodeId, id: BaselineId, now: Duration) -> Option<Seen> {
        if self.told.iter().any(|told| (told.0, told.1) == (peer, id)) {
            return None;
        }
        self.told.push_front((peer, id, now));
        self.told.truncate(MAX_TOLD);
        self.get(id).cloned()
    }

    /// A peer that has started again has forgotten what it was told.
    pub fn note_incarnation(&mut self, origin: Origin) {
        if !self.listeners.contains(&origin) {
            self.listeners.retain(|known| node_of(*known) != node_of(origin));
            self.listeners.push(origin);
            self.told.retain(|(node, ..)| *node != node_of(origin));
        }
    }

    /// The peer has lacked one. It complains of every message that overtook those which were told just now.
    pub fn tell_again(&mut self, peer: NodeId, now: Duration, round_trip: Duration) {
        self.told.retain(|(node, _, at)| *node != peer || now < *at + round_trip + IN_FLIGHT_FOR);
    }
}

impl Replica {
    /// Call it before sending a message that names these, by the same lane so that they arrive first.
    pub fn tell_baselines(&mut self, cx: &mut Context, to: NodeId, lane: Lane, ids: &[BaselineId]) {
        for id in ids {
            if let Some(dots) = self.baselines.tell(to, *id, cx.now()) {
                self.send(cx, to, lane, &Message::Baseline(dots));
            }
        }
    }

    /// Takes out of this replica's `have` what a baseline can say, for a message that is about to be sent.
    pub fn abbreviate_for(
        &mut self,
        cx: &mut Context,
        to: NodeId,
        lane: Lane,
        have: &mut Seen,
    ) -> Option<BaselineId> {
        let baseline;
        (baseline, *have) =
            self.baselines.abbreviate(std::mem::take(have), cx.settings.limits.spelled_origins);
        self.tell_baselines(cx, to, lane, baseline.as_slice());
        baseline
    }

    /// Puts it back, at the receiver. If this says no, the message must be dropped.
    pub fn spell_out(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        baseline: Option<BaselineId>,
        have: &mut Seen,
    ) -> bool {
        let is_known = self.knows_baselines(cx, from, baseline.as_slice());
        if let Some(mut dots) = baseline.and_then(|id| self.baselines.get(id).cloned()) {
            dots.join(have);
            *have = dots;
        }
        is_known
    }

    /// Whether a message that names these can be read. If not, asks its sender to tell them again.
    pub fn knows_baselines(&mut self, cx: &mut Context, from: NodeId, ids: &[BaselineId]) -> bool {
        let knows_all = ids.iter().all(|id| self.baselines.touch(*id));
        if !knows_all {
            self.send(cx, from, Lane::Order, &Message::UnknownBaseline);
        }
        knows_all
    }

    /// Call it before logging a record that names these. A replay begins at some generation, and must find them.
    pub fn log_baselines(&mut self, cx: &mut Context, ids: &[BaselineId]) {
        let generation = Some(self.checkpoints.generation);
        for id in ids {
            let known = self.baselines.known.iter_mut().find(|known| known.id == *id);
            if let Some(known) = known.filter(|known| known.logged_in != generation) {
                known.logged_in = generation;
                let record = Record::Baseline(known.dots.clone());
                self.write(cx, &record);
            }
        }
    }

    /// An object has been adopted with these. Keeps those that say more than the shard's `have`.
    pub fn keep_baselines(&mut self, ids: &[BaselineId]) {
        for id in ids.iter().copied().filter(|id| !self.baselines.is_needed(*id)).collect::<Vec<_>>() {
            let says_more =
                |dots: &Seen| dots.iter().any(|dot| dot.number > self.merged_everywhere(dot.origin));
            let is_needed = self.baselines.get(id).is_some_and(says_more);
            self.baselines.known.iter_mut().filter(|it| it.id == id).for_each(|it| it.is_needed = is_needed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn origins(count: u64, number: u64) -> Seen {
        (0..count).map(|origin| Dot { origin: Origin(origin), number }).collect()
    }

    #[test]
    fn a_vector_is_its_baseline_and_a_few_dots_however_many_origins_there_are() {
        let (mut baselines, mut have, mut ids) = (Baselines::default(), Seen::default(), Vec::new());
        for origin in (0..500).map(Origin) {
            have.add(Dot { origin, number: 1 });
            have.add(Dot { origin: Origin(0), number: origin.0 + 1 });
            let (id, mut rest) = baselines.abbreviate(have.clone(), 10);
            assert!(rest.iter().len() <= 10);
            id.inspect(|id| _ = rest.join(baselines.get(*id).expect("it is kept")));
            assert_eq!(rest, have);
            ids.extend(id.filter(|id| !ids.contains(id)));
        }
        assert_eq!(ids.len(), 49);
    }

    #[test]
    fn a_peer_is_told_again_when_it_restarts_or_complains_but_not_of_what_is_on_its_way() {
        let (mut baselines, peer, at) = (Baselines::default(), NodeId(0), Duration::from_millis);
        let id = baselines.learn(origins(20, 5));
        let mut told = Vec::new();
        for (now, incarnation, complains) in
            [(0, 1, false), (100, 1, true), (300, 1, false), (400, 1, true), (410, 2, false)]
        {
            baselines.note_incarnation(Origin(incarnation));
            if complains {
                baselines.tell_again(peer, at(now), Duration::ZERO);
            }
            told.extend(baselines.tell(peer, id, at(now)).map(|_| now));
        }
        assert_eq!(told, [0, 400, 410]);
    }

    #[test]
    fn one_that_rows_name_is_kept_until_the_shard_covers_it() {
        let mut baselines = Baselines::default();
        baselines.restore(origins(20, 5));
        (100..200).for_each(|number| _ = baselines.learn(origins(20, number)));
        baselines.release_covered(|dot| dot.origin != Origin(7));
        assert_eq!((baselines.needed(), baselines.known.len()), (vec![origins(20, 5)], MAX_KNOWN + 1));
        baselines.release_covered(|_| true);
        assert_eq!(baselines.needed(), []);
    }
}
