//! When harmed disks stop a shard. Follows `replica/src/life/{doubt,earlier_tenants,rejoin,succession,vouch}.rs`.
//!
//! `rejoin` and `tentative` have messages, terms and rivals. This one has a single entry, and every kind of disk, move
//! and word. A seat reads its peers' answers in one step, and an heir gets its log in one.
//! It is held to two opposite promises:
//!
//! - What was decided is never passed over, even if all its disks lose it, as long as they [leave a sign](State::leaves_a_sign).
//! - With all five connected, it takes both a harm that may hide an entry and a majority's outage to stop the shard. Beside
//!   two harmed disks, true words for the others are enough.

mod mistake;
mod rules;

pub use mistake::Mistake;

use crate::search::{Broken, Rules};
use crate::{MAJORITY, SEATS, Set};

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// How often a disk may be harmed. Restarts on good disks have no limit.
    pub faults: u8,
    pub moves: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Harm {
    pub bounds: Bounds,
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Disk {
    #[default]
    Sound,
    /// An earlier copy that shows no sign of it.
    Old,
    /// An earlier copy, and a peer knows that the seat has counted since.
    Outrun,
    /// A note behind the hole names what it has taken.
    Holed,
    /// No note follows the hole.
    OpenEnded,
    Empty,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seat {
    /// Whether the entry ever was on the seat's disk, and whether it is now.
    had: bool,
    has: bool,
    /// It knows that it has lost the entry.
    names: bool,
    /// Sound again once the seat has settled.
    disk: Disk,
    /// A founder or an heir whose disk has not been a full member.
    is_new: bool,
    /// Its promises are from the disk of a last tenant that had restarted, and nobody has vouched for that one.
    lacks_last_tenants_word: bool,
    /// It has inherited a bar, which no word lowers. That is a known issue.
    takes_no_word: bool,
    counts: bool,
    /// It votes for no log that lacks the entry.
    is_barred: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    seats: [Seat; SEATS as usize],
    has_begun: bool,
    is_decided: bool,
    faults: u8,
    moves: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The subject reaches so many seats. The last seat may have been cut off since the founding.
    Begin {
        holders: u8,
        with_founder: bool,
    },
    Restart {
        seat: u8,
        disk: Disk,
    },
    Move {
        seat: u8,
    },
    /// It rejoins, or lowers its bar, by the answers of these peers.
    Weigh {
        seat: u8,
        heard: Set,
    },
    CatchUp {
        seat: u8,
    },
    Vouch {
        seat: u8,
    },
    VouchForLastTenant {
        seat: u8,
    },
    /// All five are connected, and nothing else fails.
    Heal,
}

impl State {
    fn at(&self, seat: u8) -> &Seat {
        &self.seats[usize::from(seat)]
    }

    fn at_mut(&mut self, seat: u8) -> &mut Seat {
        &mut self.seats[usize::from(seat)]
    }

    fn seats_where(&self, test: impl Fn(&Seat) -> bool) -> Set {
        Set::below(SEATS).filter(|seat| test(self.at(seat)))
    }

    fn is_anywhere(&self) -> bool {
        self.seats.iter().any(|it| it.has)
    }

    /// Whether the replicas must notice that every disk with the entry has lost it. Beyond this, an item can get a second winner.
    fn leaves_a_sign(&self) -> bool {
        self.seats.iter().any(|it| it.had && it.disk != Disk::Old)
    }

    fn restart(&mut self, seat: u8, disk: Disk) {
        self.faults += u8::from(disk != Disk::Sound);
        let seat = self.at_mut(seat);
        (seat.counts, seat.is_barred) = (false, false);
        if disk != Disk::Sound {
            (seat.names, seat.has, seat.disk) = (disk == Disk::Holed && seat.has, false, disk);
        }
    }
}

impl Harm {
    fn errs(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn begin(&self, state: &mut State, holders: u8, with_founder: bool) {
        for at in 0..SEATS {
            let (has, is_new) = (at < holders, with_founder && at + 1 == SEATS);
            *state.at_mut(at) = Seat { had: has, has, is_new, counts: !is_new, ..Seat::default() };
        }
        (state.has_begun, state.is_decided) = (true, usize::from(holders) >= MAJORITY);
    }

    /// Three seats that could elect a leader without the entry.
    fn could_pass_over(&self, state: &State) -> bool {
        state.seats_where(|it| it.counts && !it.has && !it.is_barred).len() >= MAJORITY
    }

    fn orders_once_healed(&self, mut state: State) -> bool {
        for seat in (0..SEATS).cycle().take(3 * usize::from(SEATS)) {
            self.weigh(&mut state, seat, Set::below(SEATS).without(seat));
        }
        state.seats_where(|it| it.counts && (!it.is_barred || state.is_anywhere())).len() >= MAJORITY
    }

    fn heal(&self, state: &State) -> Result<(), Broken> {
        let mut vouched = state.clone();
        for seat in state.seats_where(|it| it.disk == Disk::Sound).iter() {
            self.vouch_for_last_tenant(&mut vouched, seat);
            self.vouch(&mut vouched, seat);
        }
        let take_words = state.seats.iter().all(|it| !it.takes_no_word);
        let is_outage = state.seats_where(|it| !it.counts || it.is_barred).len() >= MAJORITY;
        // The documented causes: a disk that cannot tell how far it had come, or a hole that names an entry which no log has.
        let may_hide_an_entry = state.seats.iter().any(|it| {
            matches!(it.disk, Disk::Empty | Disk::Outrun | Disk::OpenEnded)
                || it.names && !state.is_anywhere()
        });
        match state.faults {
            0 if !self.orders_once_healed(state.clone()) => Err("sound disks stop the shard"),
            _ if !is_outage && !self.orders_once_healed(state.clone()) => Err("a minority stops the shard"),
            _ if !may_hide_an_entry && !self.orders_once_healed(state.clone()) => {
                Err("harm that hides no entry stops the shard")
            }
            1 | 2 if take_words && !self.orders_once_healed(vouched.clone()) => {
                Err("no true word ends the wait after a minority's faults")
            }
            _ => Ok(()),
        }
    }
}

impl Rules for Harm {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, steps: &mut Vec<Step>) {
        use Disk::*;
        if !state.has_begun {
            let begin = |holders| [false, true].map(|with_founder| Step::Begin { holders, with_founder });
            return steps.extend((1..SEATS).flat_map(begin));
        }
        for seat in 0..SEATS {
            // A disk suffers one fault at a time.
            let disks = [Sound, Old, Outrun, Holed, OpenEnded, Empty].into_iter().filter(|disk| {
                let mut after = state.clone();
                after.restart(seat, *disk);
                let is_promised = !state.is_decided || after.is_anywhere() || after.leaves_a_sign();
                let may_fail = state.at(seat).disk == Sound && state.faults < self.bounds.faults;
                *disk == Sound || may_fail && (is_promised || self.errs(Mistake::LeaveNoSign))
            });
            steps.extend(disks.map(|disk| Step::Restart { seat, disk }));
        }
        steps.extend((0..SEATS).filter(|_| state.moves < self.bounds.moves).map(|seat| Step::Move { seat }));
        let waiting = state.seats_where(|it| !it.counts || it.is_barred);
        for seat in waiting.iter() {
            let answers = Set::below(SEATS).without(seat).subsets().filter(|it| it.len() >= MAJORITY);
            steps.extend(answers.map(|heard| Step::Weigh { seat, heard }));
        }
        let has_source = state.seats.iter().any(|it| it.counts && it.has);
        let behind = state.seats_where(|it| has_source && it.is_barred);
        steps.extend(behind.iter().map(|seat| Step::CatchUp { seat }));
        // An heir's own disk is sound, whatever the last tenant's was.
        let is_true = |it: &Seat| it.disk == Sound || it.disk == Old && it.lacks_last_tenants_word;
        steps.extend(waiting.and(state.seats_where(is_true)).iter().map(|seat| Step::Vouch { seat }));
        let unvouched = state.seats_where(|it| it.lacks_last_tenants_word && it.disk == Sound);
        steps.extend(unvouched.iter().map(|seat| Step::VouchForLastTenant { seat }));
        steps.push(Step::Heal);
    }

    fn take(&self, state: &mut State, step: Step) -> Result<(), Broken> {
        match step {
            Step::Begin { holders, with_founder } => self.begin(state, holders, with_founder),
            Step::Restart { seat, disk } => state.restart(seat, disk),
            Step::Move { seat } => self.pass_on(state, seat),
            Step::Weigh { seat, heard } => self.weigh(state, seat, heard),
            Step::CatchUp { seat } => {
                let seat = state.at_mut(seat);
                (seat.had, seat.has) = (true, true);
                seat.take_up(false);
            }
            Step::Vouch { seat } => self.vouch(state, seat),
            Step::VouchForLastTenant { seat } => self.vouch_for_last_tenant(state, seat),
            Step::Heal => self.heal(state)?,
        }
        if state.is_decided && self.could_pass_over(state) { Err("a decided claim is lost") } else { Ok(()) }
    }

    fn canonical(state: &State) -> State {
        let mut state = state.clone();
        state.seats.sort_unstable();
        state
    }
}
