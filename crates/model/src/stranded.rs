//! When a claim from behind a hole may run afresh. Follows `replica/src/repair/log_copy.rs`, and `log_lost_through` in `life/rejoin.rs`.
//!
//! There is one entry, and any number of disks are harmed, each with a sign. If a majority ever had the entry, its caller may
//! have been told an outcome, so it must not pass for one that was never committed.

use clap::ValueEnum;

use crate::search::{Broken, Rules};
use crate::{MAJORITY, SEATS};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mistake {
    OverlookWhatAHoleNames,
    /// A disk that is empty or outrun, or whose log has no end, has lost only what it can name.
    TrustADiskThatCannotTell,
    /// An heir has lost nothing, whatever its last tenant had.
    TrustAnHeir,
    /// The signs are not stored before rejoining overwrites them.
    ForgetOnRejoining,
    OverlookTrimmedEntries,
    OverlookLoggedEntries,
    /// Not a rule, but the assumption under them all.
    LeaveNoSign,
}

#[derive(Clone, Copy, Debug)]
pub struct Stranded {
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Log {
    #[default]
    Lacks,
    Has,
    HasTrimmed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seat {
    ever_had: bool,
    log: Log,
    /// Its disk shows that it may have lost the entry.
    has_sign: bool,
    has_stored_sign: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Append(u8),
    Trim(u8),
    /// A note behind it says how far the log had come.
    Hole(u8),
    /// Or it is outrun, or its log has no end.
    Empty(u8),
    PutBackWithoutSign(u8),
    Move {
        seat: u8,
        inherits_log: bool,
    },
    Rejoin(u8),
}

impl Stranded {
    fn errs(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn passes_for_uncommitted(&self, seats: &[Seat]) -> bool {
        let may_have_dropped = |it: &&Seat| {
            it.has_sign
                || it.has_stored_sign
                || it.log == Log::HasTrimmed && !self.errs(Mistake::OverlookTrimmedEntries)
        };
        let is_logged =
            seats.iter().any(|it| it.log == Log::Has) && !self.errs(Mistake::OverlookLoggedEntries);
        !is_logged && seats.iter().filter(may_have_dropped).count() < MAJORITY
    }
}

fn is_committed(seats: &[Seat]) -> bool {
    seats.iter().filter(|it| it.ever_had).count() >= MAJORITY
}

impl Rules for Stranded {
    type State = [Seat; SEATS as usize];
    type Step = Step;

    fn start(&self) -> Self::State {
        Default::default()
    }

    fn steps(&self, seats: &Self::State, steps: &mut Vec<Step>) {
        let mut kinds: Vec<fn(u8) -> Step> = vec![Step::Append, Step::Hole, Step::Empty, Step::Rejoin];
        if self.errs(Mistake::LeaveNoSign) {
            kinds.push(Step::PutBackWithoutSign);
        }
        steps.extend(kinds.into_iter().flat_map(|kind| (0..SEATS).map(kind)));
        let may_trim = |seat: &u8| is_committed(seats) && seats[usize::from(*seat)].log == Log::Has;
        steps.extend((0..SEATS).filter(may_trim).map(Step::Trim));
        steps.extend(
            (0..SEATS).flat_map(|seat| [false, true].map(|inherits_log| Step::Move { seat, inherits_log })),
        );
    }

    fn take(&self, seats: &mut Self::State, step: Step) -> Result<(), Broken> {
        use Step::*;
        let (Append(at)
        | Trim(at)
        | Hole(at)
        | Empty(at)
        | PutBackWithoutSign(at)
        | Rejoin(at)
        | Move { seat: at, .. }) = step;
        let seat = &mut seats[usize::from(at)];
        let blank = Seat { ever_had: seat.ever_had, ..Seat::default() };
        *seat = match step {
            Append(_) => Seat { ever_had: true, log: Log::Has, ..*seat },
            Trim(_) => Seat { log: Log::HasTrimmed, ..*seat },
            Hole(_) => {
                let is_named = seat.log != Log::Lacks && !self.errs(Mistake::OverlookWhatAHoleNames);
                Seat { log: Log::Lacks, has_sign: seat.has_sign || is_named, ..*seat }
            }
            Empty(_) => Seat { has_sign: !self.errs(Mistake::TrustADiskThatCannotTell), ..blank },
            PutBackWithoutSign(_) => blank,
            Move { inherits_log, .. } => {
                let log = if inherits_log { seat.log } else { Log::Lacks };
                Seat { log, has_sign: !self.errs(Mistake::TrustAnHeir), ..blank }
            }
            Rejoin(_) => {
                let stores = seat.has_sign && !self.errs(Mistake::ForgetOnRejoining);
                Seat { has_sign: false, has_stored_sign: seat.has_stored_sign || stores, ..*seat }
            }
        };
        match is_committed(seats) && self.passes_for_uncommitted(seats) {
            true => Err("a claim that may have been answered gets a second outcome"),
            false => Ok(()),
        }
    }

    fn canonical(seats: &Self::State) -> Self::State {
        let mut seats = *seats;
        seats.sort_unstable();
        seats
    }
}
