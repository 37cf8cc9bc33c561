//! All that the protocol knows of an object.

use crate::{Dot, Key, Seen};

/// Two points in one lattice, `agreed ⊑ merged`.
///
/// `merged` is everything that this replica has heard. `agreed` moves only by [`agree`](Self::agree),
/// [`step`](Self::step), [`fold`](Self::fold) and [`retire`](Self::retire), which every replica calls in one
/// order with the same bytes, so it passes through the same states everywhere,
/// whatever `merged` holds.
///
/// Edits, changes, deltas, operations, outcomes and views cross this trait as bytes: the protocol logs and
/// sends them, and never looks inside. A method that returns an error has changed nothing.
pub trait Object: Sized + Send + 'static {
    /// The untouched object of the key's type.
    fn empty(key: &Key) -> Self;
    fn decode(key: &Key, bytes: &[u8]) -> Result<Self, Malformed>;
    /// Equal states give equal bytes.
    fn encode(&self, out: &mut Vec<u8>);
    /// Roughly how much memory it takes. Costs the same however large it is.
    fn heap_bytes(&self) -> usize;

    /// Starts to pull it into the processor's cache. Called for each of a batch of objects before any is used,
    /// it lets their waits for memory overlap.
    fn prefetch(&self) {}

    fn seen(&self, point: Point) -> &Seen;
    fn view(&self, point: Point, out: &mut Vec<u8>);

    /// Turns a client's edit into a change that means the same at every replica. `session` is what
    /// the client has seen, and `covers_session` says that this replica has all of that and its steps.
    fn prepare(
        &self,
        edit: &[u8],
        session: &Seen,
        covers_session: bool,
        change: &mut Vec<u8>,
    ) -> Result<(), Rejected>;

    /// Joins one change into `merged`, which covers `author`, all that its author had seen, and lacks `dot`.
    /// Changes with one `id` count once. An empty change only adds its dot to what is seen.
    fn apply(&mut self, dot: Dot, id: u64, author: &Seen, change: &[u8]) -> Result<(), Malformed>;

    /// Writes the delta `merged − agreed`. It can be joined wherever `agreed` is this one or a later one.
    fn unagreed(&self, delta: &mut Vec<u8>);
    /// About how many edits that delta has to name. Costs the same however large it is.
    fn unagreed_edits(&self) -> usize;
    /// Joins a delta into `merged`. `retired` covers all that this object has retired, and nothing that it lacks.
    /// Removals that wait for such dots are dropped, even if the delta is empty.
    fn merge(&mut self, delta: &[u8], retired: &Seen) -> Result<(), Malformed>;
    /// Joins a delta into both points. It must have been made since the last retirement.
    fn agree(&mut self, delta: &[u8]) -> Result<(), Malformed>;

    /// Takes an ordered operation on `agreed`, and joins the result into `merged`.
    fn step(&mut self, operation: &[u8], outcome: &mut Vec<u8>) -> Result<(), Malformed>;

    /// Whether so many edits have piled up in one place that [`fold`](Self::fold) is worth an entry.
    fn wants_folding(&self) -> bool;
    /// Sums up piles of agreed edits within `stable`, which every later removal will cover.
    fn fold(&mut self, stable: &Seen);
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

/// Why an edit was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejected {
    Malformed,
    TooLarge,
}
