//! Overlapping the waits for memory.
//!
//! A node has too many shards and objects for the processor's cache, so an input finds both cold, and each
//! pointer on its way is a wait as long as the rest of its work. So an input's pointers are followed ahead of
//! it, one step at a time, while earlier inputs are being worked on. A step reads only what the step before has asked for.
//!
//! Asking is not free. The processor has only a dozen or so requests under way at once, and then waits for each further
//! line of cache. A shard is nearly a hundred lines, so each kind of input asks only for what it reads. To ask for too
//! little costs time, and nothing else.

use smallvec::SmallVec;
use trellis_lattice::{Key, Object, Purpose, prefetch};

use crate::Action;
use crate::message::Message;
use crate::object::slot::Slot;
use crate::object::slots::{KeyHash, Slots};
use crate::shard::Shard;

/// How many inputs are worth prefetching together.
pub const PREFETCHED: usize = 32;

pub type Batch<T> = SmallVec<[T; PREFETCHED]>;

/// The kinds of input that come in numbers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Input {
    Read,
    Edit,
    /// A peer's edit.
    Change,
    /// An ordered operation, or a message about one.
    Order,
    Raft,
    Progress,
    /// The note of how far it has come.
    Note,
    /// The chores, or anything rare.
    Other,
}

impl Input {
    pub fn of_request(action: &Action) -> Self {
        match action {
            Action::Read | Action::Outcome { .. } | Action::Names(_) | Action::Feed(_) => Self::Read,
            Action::Edit { .. } => Self::Edit,
            Action::Order { .. } | Action::OrderedRead => Self::Order,
        }
    }

    pub fn of_message(message: &Message) -> Self {
        match message {
            Message::Change(_) => Self::Change,
            Message::Offer(_) | Message::Poll(..) | Message::Report(..) => Self::Order,
            Message::Raft(..) | Message::Acked(..) | Message::Confirmed(..) => Self::Raft,
            Message::Progress(..) => Self::Progress,
            _ => Self::Other,
        }
    }

    fn purpose(self) -> Purpose {
        match self {
            Self::Read => Purpose::View,
            Self::Edit | Self::Change => Purpose::Edit,
            _ => Purpose::Anything,
        }
    }
}

type Shards<O> = [Option<Box<Shard<O>>>];

/// The inputs that are about to be taken, in their order. They are only hints, so the list may be wrong.
#[derive(Default)]
pub struct Lookahead {
    inputs: Batch<Upcoming>,
    taken: usize,
}

#[derive(Clone, Copy)]
struct Upcoming {
    /// Of its shard.
    index: usize,
    hash: Option<KeyHash>,
    input: Input,
}

/// How many inputs ahead each of the last two steps is taken.
const DISTANCE: usize = 2;

impl Lookahead {
    /// Takes each input's shard by its index, and its object's key. The first two steps are a line each, so all take them at once.
    pub fn begin<'a, O: Object>(
        &mut self,
        shards: &Shards<O>,
        inputs: impl Iterator<Item = (usize, Option<&'a Key>, Input)>,
    ) {
        let mut found = Batch::new();
        for (index, key, input) in inputs.take(PREFETCHED) {
            let shard = shard_at(shards, index).inspect(|shard| shard.prefetch_for_read());
            found.push((index, shard.zip(key), input));
        }
        self.inputs.clear();
        for &(index, object, input) in &found {
            let hash = object.map(|(shard, key)| shard.cache.slots.prefetch_place(key));
            self.inputs.push(Upcoming { index, hash, input });
        }
        self.taken = 0;
        self.inputs.iter().take(2 * DISTANCE).for_each(|it| it.prefetch_structs(shards));
        self.inputs.iter().take(DISTANCE).for_each(|it| it.prefetch_contents(shards));
    }

    /// Before each input.
    pub fn step<O: Object>(&mut self, shards: &Shards<O>) {
        self.inputs.get(self.taken + DISTANCE).inspect(|it| it.prefetch_contents(shards));
        self.inputs.get(self.taken + 2 * DISTANCE).inspect(|it| it.prefetch_structs(shards));
        self.taken += 1;
    }
}

fn shard_at<O>(shards: &Shards<O>, index: usize) -> Option<&Shard<O>> {
    shards.get(index)?.as_deref()
}

impl Upcoming {
    fn prefetch_structs<O: Object>(&self, shards: &Shards<O>) {
        let Some(shard) = shard_at(shards, self.index) else { return };
        self.hash.and_then(|hash| shard.cache.slots.likely(hash)).map(prefetch);
        shard.prefetch_fields(self.input);
    }

    fn prefetch_contents<O: Object>(&self, shards: &Shards<O>) {
        let Some(Shard { replica, cache, .. }) = shard_at(shards, self.index) else { return };
        if let Some(slot) = self.hash.and_then(|hash| cache.slots.likely(hash)) {
            prefetch_contents(slot, self.input.purpose());
        }
        if matches!(self.input, Input::Edit | Input::Change | Input::Progress | Input::Note | Input::Other) {
            replica.streams.prefetch();
        }
        if matches!(self.input, Input::Progress | Input::Other) {
            prefetch(&replica.sources.known[..]);
        }
        match self.input {
            Input::Read => replica.stability.everywhere().prefetch(),
            Input::Edit => replica.sent.prefetch(),
            Input::Raft | Input::Other => replica.group.prefetch(),
            _ => {}
        }
    }
}

/// For work on whole shards.
pub fn prefetch_shards<O: Object>(
    shards: &Shards<O>,
    indexes: impl Iterator<Item = usize> + Clone,
    input: Input,
) {
    let upcoming = indexes.map(|index| Upcoming { index, hash: None, input });
    upcoming.clone().for_each(|it| it.prefetch_structs(shards));
    upcoming.for_each(|it| it.prefetch_contents(shards));
}

pub fn prefetch_objects<'a, O: Object>(objects: impl Iterator<Item = (&'a Slots<O>, &'a Key)>) {
    let (mut places, mut found) = (Batch::new(), Batch::new());
    for (slots, key) in objects.take(PREFETCHED) {
        places.push((slots, slots.prefetch_place(key)));
    }
    for &(slots, hash) in &places {
        found.extend(slots.likely(hash).inspect(|slot| prefetch(*slot)));
    }
    found.iter().for_each(|slot| prefetch_contents(slot, Purpose::Anything));
}

fn prefetch_contents<O: Object>(slot: &Slot<O>, purpose: Purpose) {
    slot.object.prefetch(purpose);
    if purpose != Purpose::View {
        slot.busy.as_deref().map(prefetch);
    }
    if purpose == Purpose::Anything {
        slot.head.used_ids.prefetch();
    }
}

impl<O> Shard<O> {
    fn prefetch_fields(&self, input: Input) {
        let replica = &self.replica;
        match input {
            Input::Other => return prefetch(self),
            Input::Read => return prefetch(replica.stability.everywhere()),
            Input::Note => {
                prefetch(&replica.id);
                prefetch(&replica.tenancy);
                prefetch(&replica.standing.disk);
                prefetch(&replica.streams);
                prefetch(&replica.fragments);
                return replica.checkpoints.prefetch();
            }
            Input::Change => prefetch(&replica.streams),
            Input::Edit => {
                prefetch(&replica.streams);
                prefetch(&replica.sent);
            }
            Input::Progress => {
                prefetch(&replica.streams);
                prefetch(&replica.lives);
                prefetch(&replica.sources);
                replica.stability.prefetch();
            }
            Input::Order | Input::Raft => {
                prefetch(&replica.lives);
                prefetch(&replica.standing);
                prefetch(&replica.group);
                prefetch(&replica.leadership);
                prefetch(&replica.undecided);
            }
        }
        self.prefetch_for_visit();
        prefetch(&replica.tasks);
        prefetch(&replica.crowded);
        replica.untidy.prefetch();
        replica.checkpoints.prefetch();
        if input == Input::Change {
            return replica.losses.prefetch();
        }
        prefetch(&replica.tenancy);
        self.prefetch_for_flush();
    }
}
