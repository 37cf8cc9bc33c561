//! One thread's latest writes, so that an objection can be explained even if its list is in no history.

use std::fmt;
use std::iter::successors;
use std::time::Duration;

use super::{Heard, Intent, Ledger, Manner, Source, Ticket};

/// About five minutes of a busy thread, in 200 MB. Pages that are never filled take no memory.
const MAX_CALLS: usize = 1 << 22;
const MAX_TOLD_OF_ITEM: usize = 20;
const MAX_TOLD_REFUSED: usize = 5;
const MAX_TOLD_CHECKOUTS: usize = 2;

#[derive(Default)]
pub struct Trace {
    /// Since the traffic began.
    pub now: Duration,
    regions: Vec<String>,
    /// A ring. Calls are numbered from 1.
    calls: Vec<Call>,
    count: usize,
}

#[derive(Clone, Copy)]
pub enum Ending {
    Edited(Source, Manner),
    Decided { at: Source, position: u32, heard: u8, repeated: bool },
    Refused,
    InDoubt,
}

#[derive(Clone, Copy)]
struct Call {
    /// How many calls ago its ledger had the one before.
    gap: u32,
    ended_ms: u32,
    intent: Intent,
    session: u32,
    seen_position: u32,
    ending: Ending,
}

impl Trace {
    pub fn new(regions: Vec<String>) -> Self {
        Self { regions, calls: Vec::with_capacity(MAX_CALLS), ..Self::default() }
    }

    pub fn note(&mut self, ledger: &mut Ledger, ticket: &Ticket, ending: Ending) {
        if matches!(ticket.intent, Intent::Read | Intent::RaceEdit | Intent::RaceClaim) {
            return;
        }
        let at = self.count % MAX_CALLS;
        self.count += 1;
        let call = Call {
            gap: (self.count - std::mem::replace(&mut ledger.last_traced, self.count)).min(MAX_CALLS) as u32,
            ended_ms: self.now.as_millis() as u32,
            intent: ticket.intent,
            session: ticket.session,
            seen_position: ticket.past.seen as u32,
            ending,
        };
        match self.calls.get_mut(at) {
            Some(oldest) => *oldest = call,
            None => self.calls.push(call),
        }
    }

    /// Newest first, with their numbers.
    fn calls_of(&self, ledger: &Ledger) -> impl Iterator<Item = (usize, &Call)> {
        let get = |number: usize| {
            (number > self.count - self.calls.len()).then(|| (number, &self.calls[(number - 1) % MAX_CALLS]))
        };
        successors(get(ledger.last_traced), move |(number, call)| get(number - call.gap as usize))
    }

    /// The ledger's answered edits, newest first: when, where and by which session.
    pub fn edits_of(&self, ledger: &Ledger) -> impl Iterator<Item = (Duration, Source, u32)> {
        self.calls_of(ledger).filter_map(|(_, call)| match call.ending {
            Ending::Edited(source, _) => {
                Some((Duration::from_millis(call.ended_ms.into()), source, call.session))
            }
            _ => None,
        })
    }

    /// The answer that is objected to, what the ledger has of the item, and the item's calls.
    pub(super) fn tell(&self, ledger: &Ledger, serial: u32, ticket: &Ticket, heard: Heard) -> String {
        let answer = match heard {
            Heard::Replica(source) => format!("a read at {}", self.place(source)),
            Heard::Regions(regions) => format!("{:?}, which heard {},", ticket.intent, self.names(regions)),
            Heard::Everything => "the final read".into(),
        };
        let item = ledger.find(serial).map(|at| ledger.items[at]);
        let mut lines = vec![
            format!("{:.3} s: in {answer} by shopper {}", self.now.as_secs_f64(), ticket.session),
            format!(
                "the ledger is in round {} at position {}, with {item:?}",
                ledger.round, ledger.order.position
            ),
        ];
        let of_item = |refused| {
            let is_wanted = move |it: &Call| {
                it.intent.serial() == Some(serial) && matches!(it.ending, Ending::Refused) == refused
            };
            self.calls_of(ledger).filter(move |(_, call)| is_wanted(call))
        };
        let is_checkout =
            |it: &Call| matches!(it.intent, Intent::Checkout { .. }) && !matches!(it.ending, Ending::Refused);
        let mut calls = Vec::from_iter(of_item(false).take(MAX_TOLD_OF_ITEM));
        calls.extend(of_item(true).take(MAX_TOLD_REFUSED));
        calls.extend(self.calls_of(ledger).filter(|(_, call)| is_checkout(call)).take(MAX_TOLD_CHECKOUTS));
        calls.sort_by_key(|(number, _)| *number);
        lines.extend(calls.into_iter().map(|(_, call)| self.line(call)));
        lines.iter().flat_map(|line| ["\n    ", line]).collect()
    }

    fn line(&self, call: &Call) -> String {
        let again = |repeated| if repeated { ", after an attempt in doubt" } else { "" };
        let ending = match call.ending {
            Ending::Edited(at, Manner { repeated, refreshed_by }) => {
                let token = refreshed_by.map(|it| format!(" with a fresh token from {}", self.place(it)));
                format!("taken at {}{}{}", self.place(at), token.unwrap_or_default(), again(repeated))
            }
            Ending::Decided { at, position, heard, repeated } => {
                format!(
                    "position {position} at {}, heard {}{}",
                    self.place(at),
                    self.names(heard),
                    again(repeated)
                )
            }
            Ending::Refused => "refused".into(),
            Ending::InDoubt => "in doubt".into(),
        };
        let (Call { intent, session, seen_position, .. }, seconds) = (call, f64::from(call.ended_ms) / 1e3);
        format!(
            "{seconds:.3} s: {intent} by shopper {session}, who had seen position {seen_position}: {ending}"
        )
    }

    fn place(&self, source: Source) -> String {
        match source.node_and_regions() {
            _ if source == Source::UNKNOWN => "a node that may have passed it on".into(),
            (node, regions) => format!("{}#{node}", self.names(regions)),
        }
    }

    fn names(&self, regions: u8) -> String {
        let named = self.regions.iter().enumerate().filter(|(bit, _)| regions >> bit & 1 == 1);
        Vec::from_iter(named.map(|(_, name)| name.as_str())).join("+")
    }
}

impl fmt::Display for Intent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Edit { quantity: 0, replaces: true, .. } => write!(f, "remove"),
            Self::Edit { quantity, replaces: true, .. } => write!(f, "set {quantity}"),
            Self::Edit { quantity, .. } => write!(f, "add or change to {quantity}"),
            Self::Claim { .. } => write!(f, "claim"),
            Self::Release { .. } => write!(f, "release"),
            Self::Checkout { round } => write!(f, "checkout of round {round}"),
            Self::Read | Self::RaceClaim | Self::RaceEdit => write!(f, "{self:?}"),
        }
    }
}
