//! All that the protocol knows of an object.

use serde::{Deserialize, Serialize};

use crate::{Dot, EditHash, EditName, Key, NamedEdits, Origin, Purpose, Seen};

/// Two points in one lattice, `agreed ⊑ merged`.
///
/// `merged` is everything that this replica has heard. `agreed` moves only by [`agree`](Self::agree),
/// [`step`](Self::step), [`collect`](Self::collect) and [`retire`](Self::retire), which every replica calls in one
/// order with the same bytes, so it passes through the same states everywhere,
/// whatever `merged` holds.
///
/// Edits, changes, deltas, operations, outcomes and views cross this trait as bytes: the protocol logs and
/// sends them, and never looks inside. A method that returns an error has changed nothing.
pub trait Object: Clone + Send + 'static {
    /// The untouched object of the key's type.
    fn empty(key: &Key) -> Self;
    fn decode(key: &Key, bytes: &[u8]) -> Result<Self, Malformed>;
    /// Equal states give equal bytes.
    fn encode(&self, out: &mut Vec<u8>);
    /// How many edits [`encode`](Self::encode) would have to write one by one. It copies the rest as bytes.
    fn edits_to_encode(&self) -> usize {
        0
    }
    /// Whether a [`view`](Self::view) of `agreed` would first have to count a much-edited item, and keep that tally.
    fn is_agreed_uncounted(&self) -> bool {
        false
    }
    /// Roughly how much memory it takes. Costs the same however large it is.
    fn heap_bytes(&self) -> usize;
    /// About the most memory that each edit takes until a collection has passed over it. That also says how long the pass is.
    fn bytes_per_young_edit(&self) -> usize {
        0
    }
    /// About the most of its memory that collections may yet free. The rest stays though every replica is present.
    fn collectable_bytes(&self) -> usize {
        0
    }

    /// Starts to pull it into the processor's cache. Called for each of a batch of objects before any is used,
    /// it lets their waits for memory overlap.
    fn prefetch(&self, _: Purpose) {}

    /// Rebuilds the indexes that a collection drops, so that the next edit and the next checkpoint need not.
    fn warm_up(&mut self) {}

    fn seen(&self, point: Point) -> &Seen;
    fn view(&self, point: Point, out: &mut Vec<u8>);

    /// About how long a view would be, without the work of writing one. Zero if it is always short.
    fn view_bytes(&self) -> usize {
        0
    }

    /// Whether `merged` may show what one of its edits has taken away, if this is an old disk that lacks a retirement.
    fn may_show_what_was_taken(&self) -> bool {
        false
    }

    /// The newest edits that `token` covers and `everywhere` does not, newest first, for that token to [name](NamedEdits).
    fn unreplicated_edits(&self, _token: &Seen, _everywhere: &Seen) -> Vec<EditHash> {
        Vec::new()
    }

    /// Whether what the edit does depends on what this replica has seen.
    fn takes_away(&self, _edit: &[u8]) -> bool {
        false
    }
    /// Turns a client's edit into a change that means the same at every replica. Only caches change here.
    fn prepare(&mut self, submission: &Submission, change: &mut Vec<u8>) -> Result<(), Rejected>;

    /// Joins one change into `merged`, which covers `author`, all that its author had seen, and lacks `dot`.
    /// Changes with one [`EditName`] count once. An empty change only adds its dot to what is seen.
    fn apply(&mut self, dot: Dot, author: &Seen, change: &[u8]) -> Result<(), Malformed>;

    /// Writes the delta `merged − agreed`. It can be joined wherever `agreed` is this one or a later one.
    fn unagreed(&self, delta: &mut Vec<u8>);
    /// The same without the edits that `seen` covers. It may be joined only where those are merged.
    fn unagreed_beyond(&self, _seen: &Seen, delta: &mut Vec<u8>) {
        self.unagreed(delta);
    }
    /// About how many edits that delta has to name. Costs the same however large it is.
    fn unagreed_edits(&self) -> usize;
    /// Joins a delta into `merged`. `retired` covers all that this object has retired, and nothing that it lacks.
    fn merge(&mut self, delta: &[u8], retired: &Seen) -> Result<(), Malformed>;
    /// Joins a delta into both points. It must have been made since the last retirement.
    fn agree(&mut self, delta: &[u8]) -> Result<(), Malformed>;

    /// Writes what a replica lacks that has merged `seen` and taken an earlier `turn`. Says false, and writes nothing,
    /// if only the whole object will do. That is never so while nothing is collected or retired.
    fn difference(&self, _turn: u64, _seen: &Seen, _out: &mut Vec<u8>) -> bool {
        false
    }
    /// What [`difference`](Self::difference) would say. Costs the same however large the object is.
    fn has_difference(&self, _turn: u64, _seen: &Seen) -> bool {
        false
    }
    /// Joins a difference at a replica that has come at least as far as it was made for. Unless that replica
    /// `is_behind` its maker, only `merged` moves.
    fn join_difference(&mut self, _bytes: &[u8], _is_behind: bool, _retired: &Seen) -> Result<(), Malformed> {
        Err(Malformed)
    }

    /// The part of a difference that is a delta.
    fn delta_within<'a>(&self, _difference: &'a [u8]) -> Result<&'a [u8], Malformed> {
        Err(Malformed)
    }

    /// Whether the object has room for what the operation would store. A step itself never refuses.
    fn has_room_for(&self, _operation: &[u8]) -> bool {
        true
    }
    /// Takes an ordered operation of the entry for `turn` on `agreed`, and joins the result into `merged`.
    fn step(&mut self, turn: u64, operation: &[u8], outcome: &mut Vec<u8>) -> Result<(), Malformed>;
    /// Takes a step again after an accepted loss, on a state that lacks an earlier one. It must leave nothing to be won twice.
    /// `outcome` is the recorded one, if that is left. `in_doubt` is the object's own note from one such step to the next.
    fn restore_step(
        &mut self,
        turn: u64,
        operation: &[u8],
        _outcome: Option<&[u8]>,
        _in_doubt: &mut Vec<Vec<u8>>,
    ) -> Result<(), Malformed> {
        self.step(turn, operation, &mut Vec::new())
    }

    /// Costs the same however large the object is.
    fn garbage(&self) -> Garbage;
    /// The part of `stable` that concerns this object, unless collecting up to it would do nothing.
    /// `is_ended` says that a dot which the object does not name as seen can never arrive.
    fn cut(&self, stable: &Cut, is_ended: impl Fn(Dot) -> bool) -> Option<Cut>;
    /// Whether collecting up to this cut of its own would do enough to be worth the pass. It is never wrong to.
    fn is_ripe(&self, _: &Cut) -> bool {
        true
    }
    /// Whether it has a pile of edits to fold. Each further edit of such a pile costs more, so that should not wait.
    fn has_pile_to_fold(&self) -> bool {
        false
    }
    /// Forgets and folds, in the entry for `turn`. No quantity changes, now or with any later edit.
    fn collect(&mut self, turn: u64, cut: &Cut);
    /// How many retired origins it still keeps for nothing. Any retirement lets go of them.
    fn idle_origins(&self) -> usize;
    /// Takes these agreed dots out of what is [`seen`](Self::seen), and counts one more under
    /// [`Origin::RETIRED`](crate::Origin::RETIRED). From then on the caller must know them for seen.
    fn retire(&mut self, last_dots: &Seen);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    Agreed,
    Merged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes")]
pub struct Malformed;

/// A client's edit, with all that its meaning depends on.
#[derive(Clone, Copy, Debug)]
pub struct Submission<'a> {
    pub edit: &'a [u8],
    pub name: EditName,
    /// It takes only from what `token` covers, and from its writer's lower numbers.
    pub only_seen: bool,
    /// As the client sent it. Retired dots must not be replaced by their retirement, which covers more.
    pub token: &'a Seen,
    /// The dots that the session has seen and the object has not.
    pub ahead: &'a Seen,
    /// From the token.
    pub named_edits: &'a NamedEdits,
    /// The later of the session's turn and the object's.
    pub turn: u64,
    /// The object has all that the session has seen, steps included.
    pub covers_session: bool,
    /// The replica has lost its disk and could not get the object, so it cannot tell what has been folded.
    pub lacks_object: bool,
    /// Of the dot that the change will get.
    pub origin: Origin,
}

/// Why an edit was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejected {
    Malformed,
    TooLarge,
    /// A remove, which is never too large, would add to more than the object can keep for writers' numbers.
    TooManyBehindGaps,
    /// The object has it already, so it is as good as taken.
    Repeated,
    /// Another edit has its name.
    NameReused,
    /// It says `only_seen`, and its token lacks edits that are being summed with others.
    TokenTooOld,
}

/// A point that every replica has passed.
///
/// Forgetting too early counts an edit twice or brings a removed item back. So whoever puts a cut in an entry
/// promises that `agreed`, after that entry's delta, has every edit that any replica made before it passed the cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// Every replica has had these edits for as long as a client may send them again.
    pub seen: Seen,
    /// Every replica has taken this turn.
    pub turn: u64,
    /// Dots that some removal has seen, and that can never arrive.
    pub ended: Seen,
    /// How many of an item's newest edits are never folded. None while nothing may be.
    pub unfolded: Option<u32>,
    /// In days since 1970, the least and the most that the date can be. They age the numbers of writers.
    pub days: (u32, u32),
}

/// How much an object holds that [`Object::collect`] may come to drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Garbage {
    None,
    /// It costs less to keep than to collect.
    Little,
    /// It can wait for an entry that is made anyway.
    Some,
    /// It is worth entries of its own, until there is none.
    Much,
}
