//! Going on with an object whose latest turns an operator has given up.
//!
//! It cannot simply count on from the turn that is left. Raft entries and tokens of the lost turns may still be
//! about, so replicas would take those turns in different ways. And no replica's progress speaks of what is left, so
//! a catch-up would pass it by.
//!
//! So the object skips far beyond any turn that it can have had, and begins a new *lineage*. All that is from the lost
//! turns is then simply old, and any other copy gives way to this one as to any that is turns ahead. An empty edit
//! makes every replica fetch it.

use std::time::Duration;

use trellis_lattice::{Dot, Malformed, Object, Point, Seen, changes_of_delta};

use super::epochs::next_lineage;
use super::losses::Span;
use crate::Frontier;
use crate::object::slot::Head;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::replication::stream::Change;

/// At 500 turns a second, an object would take 70 years for so many.
const TURNS_PER_LINEAGE: u64 = 1 << 40;
/// No sound peer names a later one, and counting on from here cannot overflow.
pub const MAX_TURN: u64 = u64::MAX - (TURNS_PER_LINEAGE << 15);

/// Earlier formats count lineages from 1, and never come this far. From here on there is one for each second of the clock.
const FIRST_DATED_TURN: u64 = TURNS_PER_LINEAGE << 10;
/// At 500 turns a second, an object would take over a year for so many. It would then count on into the next lineage.
const TURNS_PER_DATED_LINEAGE: u64 = 1 << 34;
pub(super) const FIRST_DATED_LINEAGE: u64 = lineage_of(FIRST_DATED_TURN);

/// It [rises](next_lineage) whenever the object loses turns. Only within a lineage does each turn follow from the last.
pub const fn lineage_of(turn: u64) -> u64 {
    turn / if turn < FIRST_DATED_TURN { TURNS_PER_LINEAGE } else { TURNS_PER_DATED_LINEAGE }
}

const fn turns_in(lineage: u64) -> u64 {
    if lineage < FIRST_DATED_LINEAGE { TURNS_PER_LINEAGE } else { TURNS_PER_DATED_LINEAGE }
}

const fn lowest_turn_of(lineage: u64) -> u64 {
    lineage * turns_in(lineage)
}

/// A lineage that this replica has begun since it started.
pub struct Begun {
    first_turn: u64,
    at: Duration,
    /// The generation of the checkpoint that keeps its first turn.
    stored_by: u64,
}

impl Replica {
    /// Such a lineage may have turns from stranded entries, which must be kept until it is on disk.
    pub fn is_storing_a_lineage(&self) -> bool {
        self.damage.lineages_begun.values().any(|it| self.checkpoints.stored < it.stored_by)
    }
}

impl<O: Object> Visit<'_, O> {
    /// One replica does this for all, once it has heard them.
    ///
    /// The row may be from before an earlier loss. What builds on a `named` turn of that loss's lineage must be old too.
    /// A peer's outcomes after the position `parted_at` may be of the lost turns.
    pub(super) fn begin_lineage(&mut self, named: u64, parted_at: u64) {
        // Nothing names the ids of the lost turns, so a repeat of any earlier id might run a second time.
        let lost_ids = self.lost_ids();
        let head = &mut self.slot.head;
        head.expired.join(&lost_ids);
        let turn = head.turn.max(lowest_turn_of(lineage_of(named)));
        let lineage = next_lineage(self.cx, lineage_of(turn));
        head.turn = lowest_turn_of(lineage) + turn % turns_in(lineage);
        head.lineage_position = parted_at;
        self.slot.changed = true;
        let (first_turn, at) = (head.turn, self.cx.now());
        let begun = Begun { first_turn, at, stored_by: self.replica.want_checkpoint(self.cx) };
        self.replica.damage.lineages_begun.insert(self.slot.key.clone(), begun);
    }

    /// Whether the object's lineage began here, and is not on disk yet. No answer or turn may build on it until it is, here or at a peer.
    /// After a crash it could begin from another turn, since the logged entries that it took may be gone.
    pub fn has_unstored_lineage(&self) -> bool {
        let begun = self.replica.damage.lineages_begun.get(&self.slot.key);
        begun.is_some_and(|it| self.replica.checkpoints.stored < it.stored_by)
    }

    /// The turn that a change or an edit's token may name. Edits are taken on an unstored lineage too, and must fit it
    /// wherever it begins after a crash. So they name its lowest turn, which every copy in it has passed and no older one has.
    pub fn lasting_turn(&self) -> u64 {
        let turn = self.slot.head.turn;
        let is_first = || self.replica.damage.lineages_begun[&self.slot.key].first_turn == turn;
        if self.has_unstored_lineage() && is_first() { lowest_turn_of(lineage_of(turn)) } else { turn }
    }

    /// All that the object has merged, at its [lasting turn](Self::lasting_turn).
    pub fn lasting_frontier(&self) -> Frontier {
        Frontier { turn: self.lasting_turn(), ..self.slot.frontier(Point::Merged) }
    }

    /// How long ago this replica began the object's present lineage, if it did so since it started.
    pub(super) fn lineage_age(&self) -> Option<Duration> {
        let Begun { first_turn, at, .. } = *self.replica.damage.lineages_begun.get(&self.slot.key)?;
        (lineage_of(first_turn) == lineage_of(self.slot.head.turn)).then(|| self.cx.since(at))
    }

    /// A replica on an empty disk may have taken old turns while the others gave them up. What it agreed in them
    /// cannot be merged into their copy, which has `seen`, and is given up too. Its other edits must not be. They build
    /// on what is given up, so they are [salvaged](crate::recovery::salvage).
    pub fn give_way_to_lineage(&mut self, head: &Head, seen: &Seen) -> Result<(), Malformed> {
        if lineage_of(head.turn) <= lineage_of(self.slot.head.turn) {
            return Err(Malformed);
        }
        let agreed = self.slot.object.seen(Point::Agreed);
        if self.slot.seen().iter().all(|dot| agreed.has(dot) || seen.has(dot)) {
            return Ok(());
        }
        let (key, author) = (self.slot.key.clone(), self.slot.frontier(Point::Merged));
        let changes = changes_of_delta(&self.cx.bytes(|out| self.slot.object.unagreed(out)), &author.seen)?;
        for (dot, payload) in changes.iter().filter(|(dot, _)| !seen.has(*dot)) {
            self.replica.salvage(&Change { key: key.clone(), dot: *dot, author: author.clone(), payload });
        }
        // The shard's `have` goes on counting them, so they would pass for merged.
        let spans = author.seen.iter().filter(Dot::is_edit);
        let spans = spans.filter_map(|last| Span::between(seen.get(last.origin), last));
        self.replica.losses.note_lost(self.cx.clock.wall_micros / 1000, &key, spans);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::list::{Edit, List};
    use trellis_mesh::NodeId;

    use super::*;
    use crate::catch_up::fetch::{Body, Caveats, Echo, Fetched};
    use crate::disk::record::Record;
    use crate::object::task::Task;
    use crate::rig::{ME, Rig, edits, key};
    use crate::{Action, Answer, RequestId, Tenant, Ticket, wire};

    fn add(rig: &mut Rig, item: &str) {
        let edit = Edit::Add { item, quantity: 1 }.encode();
        let action = Action::edit(RequestId([item.as_bytes()[0]; 16]), edit);
        let task = Task::request(Ticket(0), Default::default(), action, rig.cx.now());
        rig.visit().run(task);
    }

    #[test]
    fn an_edit_on_top_of_turns_that_were_given_up_is_kept_and_stalls_nothing() {
        let mut rig = Rig::new(Tenant::founder(ME));
        (rig.replica().standing.disk.filled, rig.replica().standing.verified) = (true, true);
        rig.replica().standing.rejoined = crate::Seats::first(5);
        add(&mut rig, "milk");
        let (delta, _) = rig.visit().unagreed();
        rig.slot.object.agree(&delta).unwrap();
        rig.slot.head.turn = 1;
        add(&mut rig, "eggs");

        let (head, mut object) = (Head { turn: TURNS_PER_LINEAGE, ..Head::default() }, Vec::new());
        List::empty(&key()).encode(&mut object);
        for peer in [1, 1, 2, 3, 4].map(NodeId) {
            let fetched = Fetched {
                key: key(),
                echo: Echo { asker: rig.replica().origin, sent: Duration::from_secs(1), bulk: false },
                server: edits(peer, 1).iter().next().unwrap().origin,
                seen: Seen::default(),
                is_abridged: false,
                baselines: Default::default(),
                turn: head.turn,
                index: 0,
                forgotten: Default::default(),
                is_partial: false,
                is_refilling: false,
                body: Body::Whole {
                    head: head.clone(),
                    object: object.clone().into(),
                    beyond: None,
                    after: 0,
                    outcomes: Vec::new(),
                },
            };
            rig.visit().on_fetched(peer, Box::new(fetched), Caveats::default(), None);
            assert_eq!(rig.slot.head.turn, TURNS_PER_LINEAGE);
            rig.visit().begin_salvage();
        }
        let mut view = Vec::new();
        rig.slot.object.view(Point::Merged, &mut view);
        assert!(view.windows(4).any(|it| it == b"eggs") && !rig.visit().awaits_salvage());
    }

    #[test]
    fn edits_on_an_unstored_lineage_fit_it_when_it_begins_again_from_an_earlier_turn() {
        let begun_at = |turn| {
            let mut rig = Rig::new(Tenant::founder(ME));
            (rig.replica().standing.disk.filled, rig.replica().standing.verified) = (true, true);
            rig.replica().standing.rejoined = crate::Seats::first(5);
            rig.slot.head.turn = turn;
            rig.visit().begin_lineage(0, 0);
            rig
        };
        // It took two turns from holds, which had ended by the time that it was back from a crash.
        let (mut before, mut after) = (begun_at(7), begun_at(5));
        before.visit().touch();
        add(&mut before, "milk");

        let output = before.output();
        let mut changes = 0;
        for (_, piece) in output.log.iter().flat_map(|(_, batch)| wire::split(batch)).flatten() {
            if let (_, Record::Change(change)) = wire::decode::<(u64, _)>(wire::body(piece)).unwrap() {
                assert!(
                    after.visit().can_merge(&change.author),
                    "the change would wait for turns that are lost"
                );
                after.visit().merge_change(&change);
                changes += 1;
            }
        }
        assert_eq!(changes, 2);
        let [(_, Answer::Edited { token })] = &output.answers[..] else { panic!("{:?}", output.answers) };
        assert!(after.visit().covers_session(token), "the session would be called lost");
        assert_eq!(lineage_of(token.frontier.turn), 1, "a copy from before the loss would pass for as new");
    }
}
