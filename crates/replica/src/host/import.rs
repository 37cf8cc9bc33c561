//! Merging a [folder's object](super::foreign) at a live host.
//!
//! It merges what it lacks as if it had fetched that from a disk that returned, and then touches the object, so that its
//! peers fetch it too. The object has then seen all that the folder has, so a second import finds nothing new.

use std::ops::Range;
use std::sync::OnceLock;

use trellis_lattice::import::{Doubt, Kinship, Lacked};
use trellis_lattice::{Dot, Malformed, Object, Point, Seen, seen_of_delta};

use super::Host;
use super::foreign::Foreign;
use super::kinship::{Memory, Relation};
use crate::catch_up::fetch::{Body, Echo, Fetched};
use crate::claims::lookup::Barrier;
use crate::disk::job::{decode_outcome, is_readable_outcome_row, outcome_key};
use crate::disk::record::Record;
use crate::object::task::{Caller, Task};
use crate::object::visit::Visit;
use crate::store::{Store, Table};
use crate::{BatchId, Outcome, Refusal, ShardId, Ticket, Token};

/// An object to import. Decoding a long one takes a while, so it is done before the host is asked.
pub struct Import<O> {
    foreign: Foreign,
    object: O,
    logged: Option<O>,
    relation: Relation,
    /// What the live store has at the positions of the folder's last steps.
    live_outcomes: Vec<Outcome>,
    unagreed: OnceLock<Unagreed>,
}

/// A merge that takes what the folder's steps took. Until it is agreed, a step elsewhere may take the same again.
struct Unagreed {
    touch: Dot,
    /// The live object's position when the two were compared.
    position: u64,
    imported: Imported,
}

impl<O: Object> Import<O> {
    /// `store` is the live host's. An outcome that cannot be read from it can only leave the object in doubt.
    pub fn new(
        foreign: Foreign,
        relation: Relation,
        shard: ShardId,
        store: &impl Store,
    ) -> Result<Self, Malformed> {
        let decode = |it: &Foreign| O::decode(&foreign.key, &it.object);
        let (object, logged) = (decode(&foreign)?, foreign.logged.as_deref().map(decode).transpose()?);
        let read = |it: &Foreign| {
            let key = (it.head.position > 0).then(|| outcome_key(shard, &it.key, it.head.position))?;
            let row = store.get(Table::Outcomes, &key).ok()??;
            is_readable_outcome_row(&key, &row).then(|| decode_outcome(&row).outcome)
        };
        let live_outcomes =
            foreign.logged.as_deref().into_iter().chain([&foreign]).filter_map(read).collect();
        Ok(Self { foreign, object, logged, relation, live_outcomes, unagreed: OnceLock::new() })
    }
}

/// A live object after an import.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Imported {
    pub edits: u64,
    /// See [`Lacked`].
    pub taken: Vec<Vec<u8>>,
    pub withheld: Vec<Vec<u8>>,
    pub left_out: Vec<Vec<u8>>,
    pub still_claimed: Vec<Vec<u8>>,
    pub lacks_erase: bool,
    /// A step has run that may not have seen what the folder's steps took.
    pub has_met_a_step: bool,
    /// What the folder had only [logged](Foreign::logged) is of no account.
    pub is_log_outdated: bool,
    /// Why it was left as it is.
    pub doubt: Option<Doubt>,
    pub view: Vec<u8>,
    /// See [`Object::gone_from`].
    pub gone: Vec<Vec<u8>>,
    /// The live object is known to have taken the folder's steps up to this position. It travels apart from the rest.
    #[serde(skip)]
    pub shared_position: u64,
}

impl Imported {
    /// Whether nothing is left for an operator to put right.
    pub fn is_whole(&self) -> bool {
        self.doubt.is_none()
            && self.withheld.is_empty()
            && self.left_out.is_empty()
            && self.still_claimed.is_empty()
            && !self.lacks_erase
            && !self.has_met_a_step
    }
}

impl<O: Object> Host<O> {
    /// Merges what only the folder has. None while the object is being read, the folder's ids expire, or the merge is being agreed: ask again.
    ///
    /// Some dots then count as seen though they have no rows, and a peer that had those rows would differ for good.
    /// So the shard must first have [come up to](Self::come_up_to) every other replica.
    pub fn import(&mut self, id: ShardId, import: &Import<O>) -> Option<Result<Imported, Refusal>> {
        let key = &import.foreign.key;
        let result = self.with(id, |shard, cx| {
            if shard.replica.tenancy.seat.is_none() || shard.replica.is_unannounced_heir(cx) {
                return Some(Err(Refusal::NotHere));
            }
            let mut result = None;
            if !shard.visit(cx, key, |visit| result = visit.import(import).transpose()) {
                shard.run(cx, key, Task::Seek(Default::default()));
                shard.run(cx, key, Task::Keep);
            }
            result
        });
        result.unwrap_or(Some(Err(Refusal::NotHere)))
    }

    /// The batch that has all that was logged so far.
    pub fn newest_batch(&self) -> BatchId {
        self.cx.outbox.newest()
    }

    pub fn is_synced(&self, batch: BatchId) -> bool {
        self.cx.outbox.is_synced(batch)
    }
}

impl<O: Object> Visit<'_, O> {
    fn import(&mut self, import: &Import<O>) -> Result<Option<Imported>, Refusal> {
        // Such an object cannot tell which edits it has had, so removed ones would come back.
        if self.lacks_object() || self.replica.damage.is_provisional(&self.slot.key) {
            return Err(Refusal::Damaged);
        }
        if let Some(unagreed) = import.unagreed.get() {
            return Ok(self.once_agreed(unagreed));
        }
        let Import { foreign, relation, .. } = import;
        if !self.expire_ids_of(foreign.logged.as_deref().unwrap_or(foreign), import) {
            return Ok(None);
        }
        let own = &self.slot.head;
        let compare =
            |foreign: &Foreign, other: &O| self.slot.object.lacked_of(other, &self.kinship(foreign, import));
        let (mut result, mut other) = (compare(foreign, &import.object), &import.object);
        // An entry that was only logged may have been replaced. Whoever has a later turn of that history knows better.
        let is_log_outdated = relation.is_same_history || result.is_outdated;
        // Steps since a restore or a new lineage are not of that history.
        let shared = relation.parted_at(own, &foreign.head);
        if let (Some(logged), Some(object)) = (&foreign.logged, &import.logged)
            && !is_log_outdated
            && (shared <= foreign.head.position || own.stamp < logged.head.stamp)
        {
            (result, other) = (compare(logged, object), object);
        }
        let Lacked { delta, mut edits, taken, withheld, left_out, still_claimed, lacks_erase, doubt, .. } =
            result;
        let newest = foreign.logged.as_deref().unwrap_or(foreign);
        let brings_steps = !delta.is_empty() && !self.kinship(newest, import).has_their_steps;
        let shared_position =
            match [newest, foreign].iter().find(|it| self.kinship(it, import).has_their_steps) {
                Some(shared) => shared.head.position,
                None => relation.shared_by_restore(own, &foreign.head),
            };
        let before = self.slot.seen().clone();
        if !delta.is_empty() {
            self.check_room()?;
            let fetched = Fetched {
                key: self.slot.key.clone(),
                echo: Echo { asker: self.replica.origin, sent: self.cx.now(), bulk: false },
                server: self.replica.origin,
                seen: seen_of_delta(&delta),
                is_abridged: false,
                baselines: Default::default(),
                turn: 0,
                index: 0,
                forgotten: Default::default(),
                is_partial: false,
                is_refilling: false,
                body: Body::Delta(delta.into(), Seen::default()),
            };
            self.merge_fetched(&fetched, None).map_err(|_| Refusal::Invalid)?;
            self.log(&Record::Fetched(Box::new(fetched)));
            self.touch();
        }
        if relation.is_same_history && doubt.is_none() && !lacks_erase {
            edits += self.import_skipped_shadows(other, &before)?;
        }
        let mut view = Vec::new();
        self.slot.object.view(Point::Merged, &mut view);
        let imported = Imported {
            edits,
            taken,
            withheld,
            left_out,
            still_claimed,
            lacks_erase,
            has_met_a_step: false,
            is_log_outdated,
            doubt,
            view,
            gone: self.slot.object.gone_from(other),
            shared_position,
        };
        if !brings_steps {
            return Ok(Some(imported));
        }
        let (origin, position) = (self.replica.origin, self.slot.head.position);
        let touch = Dot { origin, number: self.slot.seen().get(origin) };
        Ok(self.once_agreed(import.unagreed.get_or_init(|| Unagreed { touch, position, imported })))
    }

    fn import_skipped_shadows(&mut self, folder: &O, before: &Seen) -> Result<u64, Refusal> {
        if !folder.seen(Point::Merged).iter().any(|it| it.origin.is_shadow()) {
            return Ok(0);
        }
        self.check_room()?;
        let saved = self.save_skipped_shadows_of(folder, before).map_err(|_| Refusal::Invalid)?;
        if saved > 0 {
            self.touch();
        }
        Ok(saved)
    }

    fn once_agreed(&mut self, Unagreed { touch, position, imported }: &Unagreed) -> Option<Imported> {
        if self.slot.object.seen(Point::Agreed).has(*touch) {
            return Some(Imported {
                has_met_a_step: self.slot.head.position != *position,
                ..imported.clone()
            });
        }
        self.ask_unawaited(Barrier::for_token(Refusal::Behind));
        None
    }

    fn kinship(&self, foreign: &Foreign, import: &Import<O>) -> Kinship {
        let memory = Memory::of(self.replica, &self.slot.key, self.slot.unspoken.as_deref());
        let mut outcomes = self.slot.history.recent.iter().map(|it| &it.outcome).chain(&import.live_outcomes);
        let stamp = outcomes.find(|it| it.position == foreign.head.position).map(|it| it.stamp);
        let kinship = import.relation.kinship(&self.slot.head, stamp, memory, foreign, self.cx.format());
        Kinship { passed_micros: self.cx.passed_micros(), ..kinship }
    }

    /// A step's effect comes without its outcome, so its repeat would run again. Says whether none can any more.
    fn expire_ids_of(&mut self, foreign: &Foreign, import: &Import<O>) -> bool {
        if import.relation.is_same_history {
            return true;
        }
        // Those may be of steps that the folder has imported.
        let mut all = foreign.head.expired.clone();
        if !self.kinship(foreign, import).has_their_steps {
            all.join(&foreign.id_times);
        }
        let may_run =
            |it: &Range<u64>| it.end > self.cx.expiry.expired_before() && !self.slot.head.expired.covers(it);
        let Some(times) = all.intervals().find(may_run) else { return true };
        self.ask_unawaited(Barrier::expiring(times));
        false
    }

    fn ask_unawaited(&mut self, barrier: Barrier) {
        if !self.is_asking_for(Ticket::UNAWAITED) {
            let caller = Caller {
                ticket: Ticket::UNAWAITED,
                token: Token::default(),
                arrived: self.cx.now(),
                view_bytes: 0,
            };
            self.ask_barrier(caller, barrier);
            self.advance_asks();
        }
    }
}
