//! One item on three replicas, held against the [specification](crate::specification) after every move.
//!
//! Cuts are made by the protocol's rules here, so collecting, folding and retiring must never show: any two states
//! with the same edits must give the same quantity.
//!
//! A move is an edit, as in `ann +5 a`, `phone =3 outbox` or `bob remove b only_seen`, or else a method of [`World`]
//! with its arguments. Replica `d` is an old disk that is cut off. Ann and Bob send ids, the library numbers its ids, and the phone sends numbers alone.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::prelude::*;
use trellis_lattice::list::{self, Edit, Operation, Outcome};
use trellis_lattice::{Cut, Dot, EditName, Garbage, Numbered, Object, Origin, Point, Rejected, Seen};

use crate::replica::{Manner, Replica, Token, items_of};
use crate::specification::{FIRST_ID, Kind, Mask, Name, Row, allows, bought};

const SESSIONS: [&str; 4] = ["ann", "bob", "library", "phone"];
const LIBRARY: usize = 2;
const PHONE: usize = 3;
const OLD_DISK: usize = 3;

/// Something, with the rows of the history that it covers.
#[derive(Clone, Default)]
struct Known<T> {
    it: T,
    mask: Mask,
}

type State = Known<Replica>;

impl State {
    fn join(&self, other: &Self) -> Self {
        Self { it: self.it.join(&other.it), mask: self.mask | other.mask }
    }

    fn ever_seen(&self) -> Known<Seen> {
        Known { it: self.it.ever_seen(), mask: self.mask }
    }
}

/// An edit as its session first sent it.
#[derive(Clone)]
struct Request {
    session: usize,
    name: Name,
    kind: Kind,
    amount: i64,
    token: Known<Token>,
}

#[derive(Default)]
struct Counts {
    folds: usize,
    twins: usize,
    too_old: usize,
    old_disk_copies: usize,
    retirements: usize,
}

struct World {
    states: [State; 3],
    /// As `save` left it, with what it has taken since.
    old_disk: State,
    /// What each had seen a minute ago.
    aged: [Known<Seen>; 3],
    reports: [(State, Known<Seen>); 3],
    /// The state after each entry, of a replica that hears nothing else.
    log: Vec<State>,
    tokens: [Known<Token>; 4],
    requests: Vec<Request>,
    history: Vec<Row>,
    /// The copies that an empty or old disk took. Each may count in place of the first, until that has been collected.
    from_empty_disks: Mask,
    made_on_old_disks: Mask,
    /// The rows that some collection was free to forget.
    collected: Mask,
    /// The same for each collection, with its turn.
    collections: Vec<(usize, Mask)>,
    shown: HashMap<Mask, i64>,
    /// The receipts, and then the quantity in the end.
    results: Vec<i64>,
    origins: u64,
    strangers: u64,
    counts: Counts,
}

fn places(replicas: &str) -> impl Iterator<Item = usize> {
    replicas.bytes().filter(u8::is_ascii_lowercase).map(|letter| usize::from(letter - b'a'))
}

fn place(replica: &str) -> usize {
    places(replica).next().unwrap()
}

fn id_of(name: Name) -> [u8; 8] {
    (name.0 * 1000 + name.1).to_le_bytes()
}

impl Request {
    fn edit(&self) -> Edit<'static> {
        match self.kind {
            Kind::Change => Edit::Change { item: "milk", by: self.amount },
            Kind::Set => Edit::Set { item: "milk", quantity: self.amount },
            Kind::Remove => Edit::Remove { item: "milk" },
        }
    }

    fn edit_name(&self) -> EditName {
        let numbered =
            (self.session >= LIBRARY).then_some(Numbered { writer: self.name.0, number: self.name.1 });
        EditName::new((self.session != PHONE).then_some(&id_of(self.name)), numbered)
    }

    fn is_named_by(&self, token: &Token) -> bool {
        token.named_edits.iter().any(|it| Some(it) == self.edit().hash(self.edit_name()))
    }
}

fn milk(replica: &Replica) -> i64 {
    replica.items().get("milk").copied().unwrap_or(0)
}

impl World {
    fn after(moves: &[String]) -> Self {
        let states = [30, 10, 20].map(|origin| State { it: Replica::new(list::KIND, origin), mask: 0 });
        let mut world = Self {
            reports: states.clone().map(|state| (state, Known::default())),
            log: vec![states[0].clone()],
            old_disk: State { it: states[0].it.copy(40), mask: 0 },
            states,
            aged: Default::default(),
            tokens: Default::default(),
            requests: Vec::new(),
            history: Vec::new(),
            from_empty_disks: 0,
            made_on_old_disks: 0,
            collected: 0,
            collections: Vec::new(),
            shown: HashMap::new(),
            results: Vec::new(),
            origins: 0,
            strangers: 0,
            counts: Counts::default(),
        };
        moves.iter().for_each(|next| world.make(&next.split(' ').collect::<Vec<_>>()));
        world
    }

    fn run(moves: &[String]) -> Self {
        let mut world = Self::after(moves);
        world.heal();
        let end = world.check(&world.states[0].clone());
        world.results.push(end);
        if world.requests.iter().all(|it| world.history.iter().any(|row| row.name == it.name)) {
            world.make(&["ballast", "a"]);
            world.heal();
            (0..4).for_each(|_| world.make(&["tidy", "0"]));
            assert_eq!(world.states[0].it.object.garbage(), Garbage::None, "garbage is left at rest");
            // What one row and the vectors take.
            let (at_rest, origins) = (&world.states[0].it, world.states[0].it.ever_seen().iter().len());
            assert!(
                at_rest.bytes().len() < 80 + 18 * origins,
                "rows are left at rest: {:?}",
                at_rest.bytes()
            );
        }
        world
    }

    fn make(&mut self, words: &[&str]) {
        let session = |name| SESSIONS.iter().position(|it| *it == name);
        match *words {
            [who, body, at, ref flags @ ..] if session(who).is_some() => {
                self.edit(session(who).unwrap(), body, at, flags)
            }
            ["again", index, at, ref flags @ ..] => self.again(index.parse().unwrap(), place(at), flags),
            ["first", index, at] => self.first(index.parse().unwrap(), place(at)),
            ["replay", index, at] => self.replay(index.parse().unwrap(), place(at)),
            ["read", who, at] => self.read(session(who).unwrap(), place(at)),
            ["hand", from, to] => {
                self.tokens[session(to).unwrap()] = self.tokens[session(from).unwrap()].clone()
            }
            ["forget", who] => self.tokens[session(who).unwrap()] = Known::default(),
            ["checkout", at] => self.checkout(place(at)),
            ["sync", from, to] => places(to).for_each(|to| self.hear(to, &self.states[place(from)].clone())),
            ["heal"] => self.heal(),
            ["save", at] => {
                self.hear(place(at), &self.old_disk.clone());
                let State { it, mask } = self.states[place(at)].clone();
                self.old_disk = State { it: it.copy(self.new_origin().0), mask };
            }
            ["minute"] => self.aged = self.states.each_ref().map(State::ever_seen),
            ["report", from] => places(from)
                .for_each(|at| self.reports[at] = (self.states[at].clone(), self.aged[at].clone())),
            ["collect", to, ref unfolded @ ..] => {
                self.collect(to, unfolded.first().map(|it| it.parse().unwrap()))
            }
            ["tidy", ref unfolded @ ..] => {
                self.make(&["minute"]);
                self.make(&["report", "abc"]);
                self.make(&[&["collect", "abc"], unfolded].concat());
            }
            ["settle", at] => self.enter(place(at), "abc", |_| ()),
            ["retire", to] => self.retire(to),
            ["restart", at] => {
                self.states[place(at)].it.origin = self.new_origin();
                self.states[place(at)].it.reload();
            }
            // Changes by nothing make the item tall.
            ["ballast", at] => (0..33).for_each(|_| {
                drop(self.states[place(at)].it.edit(&Edit::Change { item: "milk", by: 0 }.encode()))
            }),
            // Many more have its spent rows archived.
            ["backlog", at] => (0..6).for_each(|_| self.make(&["ballast", at])),
            // Changes that undo each other make it long.
            ["padding", at] => (0..300).for_each(|count| {
                let by = if count % 2 == 0 { 1 } else { -1 };
                self.states[place(at)].it.edit(&Edit::Change { item: "milk", by }.encode());
            }),
            _ => panic!("no such move: {words:?}"),
        }
    }

    fn new_origin(&mut self) -> Origin {
        self.origins += 1;
        Origin(self.origins * 37 % 101 * 100 + self.origins)
    }

    fn check(&mut self, state: &State) -> i64 {
        let shown = milk(&state.it);
        let before = self.shown.insert(state.mask, shown);
        if before != Some(shown) {
            assert!(self.allows(state, shown), "it shows {shown}, which is not allowed");
            let may_differ = state.mask & self.from_empty_disks != 0;
            assert!(before.is_none() || may_differ, "the same edits show as {before:?} and as {shown}");
        }
        shown
    }

    /// The phone's repeat is too late once its number and all lower ones are collected. If a lower one is missing, the
    /// collection may have kept or forgotten what the first copy took, and either is allowed.
    fn allows(&self, state: &State, shown: i64) -> bool {
        let known = || self.history.iter().filter(|row| row.dot & state.mask != 0);
        let rows = |needs_lower_numbers: bool| {
            let is_too_late = |row: &Row| {
                let Name(writer, number) = row.name;
                let lowest = if needs_lower_numbers { 1 } else { number };
                writer == PHONE as u64 && self.were_collected_before(row, lowest..=number, state)
            };
            Vec::from_iter(known().map(|row| Row { is_too_late: is_too_late(row), ..*row }))
        };
        allows(&rows(true), shown) || allows(&rows(false), shown)
    }

    /// Whether the state has taken a collection that lacked this copy, and was free to forget these numbers of its writer.
    fn were_collected_before(&self, copy: &Row, numbers: RangeInclusive<u64>, state: &State) -> bool {
        let missed_it = |turn: usize| turn <= state.it.turn as usize && self.log[turn].mask & copy.dot == 0;
        let has_all = |old: Mask| numbers.clone().all(|it| self.copies(Name(copy.name.0, it)) & old != 0);
        self.collections.iter().any(|(turn, old)| missed_it(*turn) && has_all(*old))
    }

    /// Also checks what it would show with each of the entries that it has yet to take.
    fn hear(&mut self, at: usize, state: &State) {
        self.states[at] = self.states[at].join(state);
        let state = self.states[at].clone();
        self.check(&state);
        // Rows that come one by one are mostly counted by a shortcut, and those that come together never.
        self.check(&self.log[state.it.turn as usize].join(&state));
        let agreed = items_of(list::View::decode(&state.it.view(Point::Agreed)).unwrap());
        assert_eq!(agreed, self.log[state.it.turn as usize].it.items(), "agreed follows the log alone");
        for turn in state.it.turn as usize + 1..self.log.len() {
            self.check(&state.join(&self.log[turn]));
        }
    }

    fn heal(&mut self) {
        self.hear(0, &self.old_disk.clone());
        for words in [["sync", "b", "a"], ["sync", "c", "a"], ["sync", "a", "bc"]] {
            self.make(&words);
        }
    }

    fn state(&mut self, at: usize) -> &mut State {
        self.states.get_mut(at).unwrap_or(&mut self.old_disk)
    }

    fn read(&mut self, session: usize, at: usize) {
        let (shown, token) = (self.states.get(at).unwrap_or(&self.old_disk), &mut self.tokens[session]);
        token.it.read(&shown.it);
        token.mask |= shown.mask;
    }

    fn edit(&mut self, session: usize, body: &str, at: &str, flags: &[&str]) {
        let number = 1 + self.requests.iter().filter(|it| it.session == session).count() as u64;
        let name = if session < LIBRARY {
            Name(FIRST_ID + self.requests.len() as u64, 0)
        } else {
            Name(session as u64, number)
        };
        let (kind, amount) = match body.strip_prefix('=') {
            _ if body == "remove" => (Kind::Remove, 0),
            Some(amount) => (Kind::Set, amount.parse().unwrap()),
            None => (Kind::Change, body.parse().unwrap()),
        };
        let request = Request { session, name, kind, amount, token: self.tokens[session].clone() };
        self.requests.push(request.clone());
        if at == "outbox" || place(at) == OLD_DISK && !self.is_exact_on_old_disk(&request) {
            return;
        }
        let before = self.state(place(at)).clone();
        let has_past = self.has_past(before.mask, request.token.mask, name);
        // Without its past, an edit would mean something else under another writer.
        let flags = if flags == ["replayed"] && !has_past { &[] } else { flags };
        self.send(&request, place(at), flags);
        if flags.is_empty() && has_past {
            let base = if kind == Kind::Change { milk(&before.it) } else { 0 };
            assert_eq!(
                milk(&self.state(place(at)).it),
                (base + amount).max(0),
                "an edit did not do as it said"
            );
        }
    }

    /// Whether a replica that `had` these rows has all that an edit's token covers, and its writer's lower numbers.
    fn has_past(&self, had: Mask, token: Mask, Name(writer, number): Name) -> bool {
        token & !had == 0 && (1..number).all(|lower| self.copies(Name(writer, lower)) & had != 0)
    }

    /// An old disk's edit cannot tell the parts of a sum apart. Nor can its decrease know what its session saw, once that
    /// has been removed and forgotten.
    fn is_exact_on_old_disk(&self, request: &Request) -> bool {
        let (Name(writer, number), had) = (request.name, self.old_disk.mask);
        let has_past = request.token.mask & !had == 0
            && request.token.it.turn <= self.old_disk.it.turn
            && self.tokens[request.session].mask & !had == 0
            && self.tokens[request.session].it.turn <= self.old_disk.it.turn
            && (1..number).all(|lower| self.copies(Name(writer, lower)) & had != 0);
        self.counts.folds == 0 && (request.amount >= 0 || has_past)
    }

    fn copies(&self, name: Name) -> Mask {
        self.history.iter().filter(|row| row.name == name).map(|row| row.dot).sum()
    }

    /// Sends an edit again or late, perhaps through an `empty` disk. An id lasts until a minute after all have it.
    fn again(&mut self, index: usize, at: usize, flags: &[&str]) {
        let Some(request) = self.requests.get(index % self.requests.len().max(1)).cloned() else { return };
        let (copies, is_empty) = (self.copies(request.name), flags.contains(&"empty"));
        if at == OLD_DISK && (is_empty || request.session != PHONE || !self.is_exact_on_old_disk(&request)) {
            return;
        }
        // Such a node cannot refuse a token that is too old, and its copy must be heard of within the minute.
        if is_empty
            && (copies == 0
                || self.counts.folds > 0
                || request.session != PHONE && self.aged.iter().any(|it| it.mask & copies != 0))
        {
            return;
        }
        if request.session == PHONE || copies != 0 && !self.aged.iter().all(|aged| aged.mask & copies != 0) {
            let only_seen = (request.kind != Kind::Change || is_empty).then_some("only_seen");
            self.send(&request, at, &flags.iter().copied().chain(only_seen).collect::<Vec<_>>());
        }
    }

    /// The first copy of an edit arrives late, without `only_seen`.
    fn first(&mut self, index: usize, at: usize) {
        let Some(request) = self.requests.get(index % self.requests.len().max(1)).cloned() else { return };
        let copies = self.copies(request.name);
        if copies != 0 && !self.aged.iter().all(|aged| aged.mask & copies != 0) {
            self.send(&request, at, &["late"]);
        }
    }

    /// A writer that makes no other edit repeats one, at a replica that has it. That must never show.
    fn replay(&mut self, index: usize, at: usize) {
        let Some(request) = self.requests.get(index % self.requests.len().max(1)).cloned() else { return };
        let (copies, mut state) = (self.copies(request.name), self.states[at].clone());
        if request.session != PHONE && copies & state.mask != 0 && copies & self.collected == 0 {
            let manner = self.as_a_stranger(&request, &Manner::default());
            let sent = state.it.try_edit(&request.edit().encode(), &manner);
            assert!(matches!(sent, Ok(_) | Err(Rejected::Repeated)), "{sent:?}");
            self.hear(at, &state);
        }
    }

    fn as_a_stranger(&mut self, request: &Request, manner: &Manner) -> Manner {
        self.strangers += 1;
        let numbered = Numbered { writer: 1000 + self.strangers, number: 1 };
        Manner { name: EditName::new(Some(&id_of(request.name)), Some(numbered)), ..manner.clone() }
    }

    /// A remove gets no row under its new writer, nor does a set whose writer has old edits.
    fn takes_a_replay(&self, request: &Request, state: &State) -> bool {
        let is_new = self.collected & state.mask == 0;
        request.amount != 0 && (request.kind == Kind::Change || is_new)
    }

    fn send(&mut self, request: &Request, at: usize, flags: &[&str]) {
        let Request { session, name, kind, amount, .. } = *request;
        let (only_seen, lacks_object) = (flags.contains(&"only_seen"), flags.contains(&"empty"));
        let token = if only_seen || flags.contains(&"late") {
            request.token.clone()
        } else {
            self.tokens[session].clone()
        };
        let mut state = match lacks_object {
            true => State { it: Replica::new(list::KIND, self.new_origin().0), mask: 0 },
            false => self.state(at).clone(),
        };
        let is_behind = state.it.turn < token.it.turn || !state.it.ever_seen().covers(&token.it.seen);
        let lacked_past = lacks_object || is_behind || !self.has_past(state.mask, token.mask, name);
        let edit = request.edit();
        let named = self.requests.iter().filter(|it| it.name != name && it.is_named_by(&token.it));
        let named: Vec<_> = named.map(|it| it.name).collect();
        assert!(
            named.iter().all(|it| self.copies(*it) & token.mask != 0),
            "a token names an edit that it does not cover"
        );
        let named = named.iter().map(|it| it.bit()).sum();
        let manner = Manner { name: request.edit_name(), token: token.it, only_seen, lacks_object };
        // Another process makes the edit first, and its session then repeats that at the same replica.
        let is_replayed =
            flags.contains(&"replayed") && session == LIBRARY && self.takes_a_replay(request, &state);
        let first = if is_replayed { self.as_a_stranger(request, &manner) } else { manner.clone() };
        match state.it.try_edit(&edit.encode(), &first) {
            Ok(_) => {
                if is_replayed {
                    _ = state.it.try_edit(&edit.encode(), &manner);
                }
                assert_eq!(self.copies(name) & state.mask, 0, "a replica took an edit that it had");
                self.counts.twins += usize::from(self.copies(name) != 0);
                let (dot, had) = (1 << self.history.len(), state.mask | token.mask);
                let only_seen = only_seen && (kind != Kind::Change || amount < 0);
                self.history.push(Row {
                    dot,
                    name,
                    kind,
                    amount,
                    had,
                    saw: if only_seen { token.mask } else { had },
                    only_seen,
                    lacked_past,
                    is_too_late: false,
                    named: if kind == Kind::Change { 0 } else { named },
                });
                let is_late_copy = (lacks_object || at == OLD_DISK) && self.copies(name) != dot;
                self.counts.old_disk_copies += usize::from(is_late_copy && at == OLD_DISK);
                self.from_empty_disks |= if is_late_copy { dot } else { 0 };
                self.made_on_old_disks |= if at == OLD_DISK { dot } else { 0 };
                state.mask |= dot;
                if !lacks_object {
                    *self.state(at) = state.clone();
                }
                if flags.contains(&"unreadable") {
                    assert!(!self.allows(&state, milk(&state.it)), "the list is right after all");
                    assert!(state.it.object.may_show_what_was_taken(), "a node would show a wrong list");
                } else if at == OLD_DISK {
                    self.check(&state);
                } else {
                    self.hear(at, &state);
                }
            }
            Err(Rejected::Repeated) => assert_ne!(self.copies(name) & state.mask, 0, "an edit was dropped"),
            Err(Rejected::TokenTooOld) if only_seen => return self.counts.too_old += 1,
            Err(other) => panic!("{other:?}"),
        }
        self.tokens[session].it.note_own(edit, manner.name);
        self.read(session, at);
    }

    /// An entry with the delta of one replica, which some then take.
    fn enter(&mut self, at: usize, to: &str, step: impl FnOnce(&mut State)) {
        self.enter_with(&[self.states[at].clone()], to, step);
    }

    fn enter_with(&mut self, states: &[State], to: &str, step: impl FnOnce(&mut State)) {
        let mut next = self.log.last().unwrap().clone();
        let merged = states.iter().fold(next.clone(), |merged, state| merged.join(state));
        next.it.agree(&merged.it.delta());
        next.mask = merged.mask;
        step(&mut next);
        self.log.push(next.clone());
        self.check(&next);
        places(to).for_each(|at| self.hear(at, &next));
    }

    fn checkout(&mut self, at: usize) {
        let (round, dot, mut receipt) = (self.results.len() as u64, 1 << self.history.len(), 0);
        let before = self.log.last().unwrap().join(&self.states[at]);
        let (name, had) = (Name(10_000 + round, 0), before.mask);
        let saw = bought(&Vec::from_iter(self.history.iter().filter(|row| row.dot & had != 0).copied()));
        self.history.push(Row {
            dot,
            name,
            kind: Kind::Remove,
            amount: 0,
            had,
            saw,
            only_seen: false,
            named: 0,
            lacked_past: false,
            is_too_late: false,
        });
        self.enter(at, ["a", "b", "c"][at], |state| {
            let mut outcome = Vec::new();
            state
                .it
                .object
                .step(state.it.turn, &Operation::Checkout { shopper: "ann", round }.encode(), &mut outcome)
                .unwrap();
            receipt = items_of(Outcome::decode(&outcome).unwrap().receipt.unwrap()).values().sum();
            state.mask |= dot;
        });
        assert_eq!(receipt, self.check(&before));
        self.results.push(receipt);
    }

    /// It agrees on all that the reports have, and cuts at what each had a minute before its report.
    fn collect(&mut self, to: &str, unfolded: Option<u32>) {
        // Nothing is collected while a seat is absent.
        let states = self.reports.clone().map(|(state, _)| state);
        if self.old_disk.mask & !states.iter().fold(0, |all, state| all | state.mask) & self.made_on_old_disks
            != 0
        {
            return;
        }
        let seen = self.reports.iter().map(|(_, aged)| aged.it.clone()).reduce(|a, b| a.meet(&b)).unwrap();
        let stable =
            Cut { seen, turn: states.iter().map(|it| it.it.turn).min().unwrap(), unfolded, ..Cut::default() };
        let old = self.reports.iter().fold(Mask::MAX, |all, (_, aged)| all & aged.mask);
        self.collected |= old;
        self.collections.push((self.log.len(), old));
        let mut has_folded = false;
        self.enter_with(&states, to, |State { it, .. }| {
            if let Some(cut) = it.object.cut(&stable, |dot| stable.seen.has(dot)) {
                it.object.collect(it.turn, &cut);
                // Only a sum refuses a token that covers nothing.
                let blind = Manner { only_seen: true, ..Manner::under(u64::MAX) };
                has_folded = it.clone().try_edit(&Edit::Remove { item: "milk" }.encode(), &blind).is_err();
            }
        });
        self.counts.folds += usize::from(has_folded);
    }

    /// Retires the ended lives whose edits all have agreed on.
    fn retire(&mut self, to: &str) {
        let mut dots = self.log.last().unwrap().it.seen().clone();
        let has_agreed = |it: &Replica, dot| it.object.seen(Point::Agreed).has(dot) || it.retired.has(dot);
        let is_due = |dot: Dot| {
            self.states.iter().all(|it| it.it.origin != dot.origin && has_agreed(&it.it, dot))
                && dot.origin != self.old_disk.it.origin
        };
        dots.retain(|dot| dot.is_edit() && is_due(dot));
        self.counts.retirements += usize::from(!dots.is_empty());
        self.enter_with(&[], to, |state| state.it.retire(&dots));
    }
}

fn moves_of(story: &str) -> Vec<String> {
    story.split("; ").map(str::to_owned).collect()
}

fn tell(story: &str) -> Vec<i64> {
    World::run(&moves_of(story)).results
}

/// With the receipts, and then the quantity in the end.
const STORIES: &[(&str, &[i64])] = &[
    ("ann +1 a; bob +2 b", &[3]),
    ("ann +5 a; heal; ann remove a; bob +1 b", &[1]),
    ("ann +1 a; heal; ann =3 a; bob =5 b; phone +1 c", &[6]),
    ("ann +5 a; heal; checkout a; bob +1 b", &[5, 1]),
    ("ann +5 a; heal; checkout a; bob -1 b; heal; ann +1 a", &[5, 1]),
    ("ann +5 a; heal; checkout a; bob remove b", &[5, 0]),
    ("ann +1 a; ann remove b", &[0]),
    ("ann +5 a; heal; bob -1 b; ann remove a; ann +1 a", &[1]),
    ("ann +5 a; ann -1 b; checkout a; bob +1 a", &[5, 1]),
    ("ann +5 a; heal; bob -1 b; checkout a; ann =3 a", &[5, 3]),
    ("ann +5 a; bob -3 b; bob +7 b", &[9]),
    ("ann +1 a; heal; ann -1 a; ann +1 a; bob -1 b", &[0]),
    ("ann +5 a; again 0 b; bob -1 b", &[4]),
    ("ann +1 a; heal; ann -1 a; bob -1 b; heal; ann +0 a; ann +1 b", &[1]),
    ("ann +1 a; heal; ann =5 a; ann -1 b", &[4]),
    // A repeat saw the add that came after its first copy.
    ("bob +0 a; bob +0 a; ann -1 a; ann +1 b; again 2 b", &[1]),
    // The same, where the repeat counts and takes more than the first copy did.
    ("bob +1 a; ann -3 a only_seen; ann +1 b; again 1 c", &[1]),
    ("ann +5 a; again 0 b; checkout b; heal; checkout a", &[5, 0, 0]),
    ("ann +5 a; again 0 b; bob -1 a; phone -2 b", &[2]),
    ("phone +5 a; heal; phone -1 outbox; checkout a; bob +1 a; again 1 a only_seen", &[5, 1]),
    ("library +5 a; library remove a; bob +1 b; again 0 b; again 1 b; checkout b", &[1, 0]),
    ("phone +5 outbox; phone remove a; heal; tidy; again 0 b", &[0]),
    ("phone +5 a; checkout a; heal; tidy; again 0 b; again 0 c empty", &[5, 0]),
    ("ann +5 a; checkout a; heal; report abc; collect abc; again 0 b", &[5, 0]),
    ("bob +0 b; bob +0 b; ann +5 b; ann -1 c; again 2 c only_seen", &[4]),
    ("ann +1 a; heal; bob -1 b; bob +1 b; ann -1 a; sync a abc; tidy 0; tidy", &[0]),
    ("phone +1 a; phone remove outbox; ann +2 a; heal; minute; report abc; collect a 0; again 1 b", &[2]),
    ("ann +1 a; read phone a; phone remove outbox; ann +2 a; heal; tidy 0; tidy; again 1 b", &[3]),
    // An increase forgives a missing number, but not the decrease in a sum that it never saw.
    (
        "phone +2 c; phone -3 outbox; library -1 c; phone +2 a; sync c abc; minute; report abc; collect abc 0; \
         report abc; again 1 b; collect abc 0",
        &[1],
    ),
    // A checkout takes one twin of what a decrease took from.
    (
        "phone +5 a; phone +2 a; again 1 b; forget phone; checkout b; sync b c; sync a c; phone -1 a; sync a c",
        &[2, 5],
    ),
    (
        "phone +5 a; phone +2 a; bob +0 b; bob +0 b; again 1 b; sync b ac; checkout b; sync b c; sync a c; phone -1 a; sync a c",
        &[2, 5],
    ),
    // A blind decrease saw a part of a sum, and a removal takes the sum alone.
    (
        "ann +5 a; bob +2 b; sync a b; read phone b; phone remove outbox; sync b a; ann -1 c; sync a bc; minute; \
         bob +3 a; heal; report abc; collect abc 0; report abc; collect abc 0; again 2 b",
        &[3],
    ),
    ("library -1 a only_seen; again 0 c; again 0 a empty; again 0 b", &[0]),
    // Decreases at a replica that is behind their session, and a removal of a part of what they saw.
    ("ann +1 a; read bob a; ann +5 a; ann -1 b; ann -1 b; ann -1 b; bob remove c", &[2]),
    ("ann +5 a; ann -5 a; sync a c; ann +2 a; ann -1 b; checkout c", &[0, 1]),
    ("ann +5 a; sync a c; ann +1 a; ann -1 b; ann -1 b; ann -1 b; checkout c; bob +2 c", &[5, 2]),
    ("ann +1 a; sync a c; ann +1 a; ann -1 b; sync b a; ann -1 a; bob remove c; bob +1 c", &[1]),
    ("ann +5 a; sync a c; ann +2 a; ann -1 b; bob remove c; heal; tidy; ann -1 a; ann +3 a", &[3]),
    (
        "ann +5 a; sync a c; ann +0 a; ann +0 a; ann +1 a; ann -1 b; bob remove c; phone +1 c; heal; bob -1 a",
        &[0],
    ),
    // A decrease names what the blind ones have left, and a removal takes what they used up.
    (
        "ann +0 a; ann +0 a; ann +1 a; sync a c; ann -1 b; forget ann; phone +1 b; sync b a; ann -1 a; bob remove c",
        &[0],
    ),
    (
        "ann +0 a; ann +0 a; ann +0 a; ann +1 a; sync a c; ann -1 b; bob +0 b; phone +1 b; sync b a; read bob a; \
         bob -1 a only_seen; library remove c",
        &[0],
    ),
    // A blind decrease with `only_seen` takes the quantity that its token showed, and no more.
    ("ann +5 a; ann -4 a; bob +3 b; ann -3 c only_seen", &[3]),
    ("ann -4 a; ann +2 a; sync a b; bob +3 b; ann -3 c only_seen", &[3]),
    ("ann +2 a; bob +3 b; ann -2 c only_seen; ann -2 c only_seen", &[3]),
    ("ann =2 a; phone =1 b; sync b a; read ann a; bob +3 b; ann -3 c only_seen", &[3]),
    ("ann +5 a; ann -4 a; heal; tidy 0; tidy 0; ann +1 a; bob +3 b; ann -3 c only_seen", &[3]),
    // Both copies of a blind decrease are summed, or one is too young for it.
    ("ann +5 a; ann -1 b; again 1 c; heal; tidy 0; tidy 0; bob -1 a", &[3]),
    ("ann +5 a; ann -1 b; again 1 c; heal; tidy 0; tidy 0; bob +1 b; checkout a", &[4, 1]),
    (
        "ann +5 a; bob +2 b; ann -1 c; sync a b; sync b a; sync b c; minute; again 2 b; heal; \
         report abc; collect abc 0; report abc; collect abc 0",
        &[6],
    ),
    // An edit at an old disk has seen only a late copy.
    ("phone +5 a; heal; tidy; again 0 d; forget phone; read phone d; phone -1 d", &[4]),
    ("phone +5 a; heal; tidy; again 0 d; bob remove d", &[0]),
    ("phone +5 a; heal; tidy; again 0 d; bob =2 d; ann +1 a", &[3]),
    ("phone +5 a; ann remove a; ann +1 a; heal; tidy; again 0 d; bob -1 d", &[1]),
    ("phone +5 a; heal; tidy; again 0 d; read bob d; ann remove a; ann +1 a; bob -1 b", &[1]),
    ("phone +2 a; checkout a; phone -1 c; heal; tidy; bob =1 d; again 0 d", &[2, 1]),
    ("phone +2 a; checkout a; read phone a; phone -1 c; heal; tidy; bob =1 d; again 0 d", &[2, 0]),
    ("phone =3 b; tidy; read library b; library =1 b; again 1 a empty; forget library; library -1 a", &[0]),
    ("phone =3 c; forget phone; read ann c; ann =1 a; again 0 a; phone -1 a", &[0]),
    // The first copy of a set took a decrease that its repeat left, so there was no overdraft.
    (
        "ann -1 b; library +1 c; save b; sync b a; phone =3 a; again 2 d; forget phone; phone -3 d; checkout a",
        &[3, 1],
    ),
    (
        "ann -1 b; library +1 c; sync b a; phone =3 a; again 2 b; forget phone; phone -3 b; checkout a",
        &[3, 1],
    ),
    // The first copy of a removal comes after its repeat, and after an add. A checkout may come before the two meet.
    ("ann +5 a; heal; ann remove c only_seen; bob +2 a; first 1 a", &[2]),
    ("ann +5 a; heal; ann =1 c only_seen; bob +2 a; first 1 a", &[3]),
    ("ann +5 a; heal; ann remove c only_seen; bob +2 a; first 1 a; checkout a", &[0, 2]),
    ("ann +5 a; heal; ann =1 c only_seen; bob +2 a; first 1 a; checkout a; checkout a", &[1, 0, 2]),
    ("ann +5 a; heal; ann =1 c only_seen; bob +2 a; first 1 a; checkout a; heal; tidy; tidy", &[1, 2]),
    (
        "ann +5 a; heal; ann =1 c only_seen; bob +2 a; first 1 a; checkout a; heal; tidy; checkout b",
        &[1, 2, 0],
    ),
    ("ann +5 a; heal; ann remove c only_seen; bob +2 a; checkout a; first 1 a; checkout a", &[7, 0, 0]),
    // The first copy hides a decrease, while a collection forgets the removed add that it decreased.
    ("ann +2 c; bob remove c; ann -1 a; sync c ab; minute; bob =3 a; report abc; again 3 c; collect a", &[3]),
    // A removal saw one copy of its session's add, and a checkout has only the other.
    ("ann +1 b; forget ann; again 0 c; ann remove a; sync b a; checkout a", &[0, 0]),
    ("ann +1 b; forget ann; again 0 c; sync b a; ann =2 a only_seen; checkout a", &[2, 0]),
    // The same, after an answer from a replica that is behind the session, and for an add of a library.
    ("library +1 b; again 0 c; read bob c; ann +2 a; bob +4 a; bob remove a; sync b a; checkout a", &[0, 0]),
    // The token names a higher number of the removal's own writer, which stays.
    ("phone remove outbox; phone +1 b; again 1 c; again 0 a; sync b a; checkout a", &[1, 0]),
    // A second copy of a set, which does not say `only_seen` either, takes an add that the writer's decrease found.
    ("ann +5 a; library =2 b; sync a abc; library -1 b; first 1 a", &[1]),
    // The same, once the first copy is archived.
    (
        "library remove b; backlog b; library +2 b; backlog a; backlog a; ann +5 a; sync a b; library -1 b; first 0 a",
        &[1],
    ),
    // A session repeats another process's edit, and then takes it by its own writer alone. Others' adds stay.
    ("library +5 a replayed; forget library; bob +1 a; library =3 a only_seen", &[4]),
    ("library +5 a replayed; forget library; bob +1 a; library remove b only_seen; heal; tidy", &[1]),
    ("library =5 a replayed; forget library; library =3 a only_seen", &[3]),
    ("library -1 a replayed; forget library; library =3 b only_seen; bob +1 c", &[4]),
    // What the repeat's replica had is older than its answer, and stays removed.
    ("bob +5 a; heal; ann remove a; again 1 c", &[0]),
    // A decrease takes from what a repeat brings back, if it follows a blind one, or a set of its own writer.
    (
        "ann -1 b; ann +5 a; sync a c; library +2 a; library +5 a; library -1 b; again 3 b; bob remove c; sync b abc; \
         ann -1 c only_seen; again 5 b",
        &[9],
    ),
    ("phone =1 c only_seen; library =3 a; library =3 b; first 0 b; sync a abc; library -2 b", &[1]),
    // A late first copy takes no later add, also if its repeat was answered at an empty disk.
    ("ann remove c only_seen empty; bob +2 a; first 0 a", &[2]),
    // A repeat that comes after its edit was collected brings nothing back.
    ("ann +2 c; phone =3 c; heal; tidy; again 1 d", &[3]),
    ("ann +2 c; phone remove c; heal; tidy; again 1 a empty", &[0]),
    // The token names a retirement that the replica has yet to take.
    ("ann +5 a; settle a; restart a; retire a; read bob a; bob =3 b only_seen", &[3]),
    ("ann +5 a; settle a; restart a; retire a; read bob a; ann +1 b; bob remove b only_seen", &[1]),
    ("ann +5 a; settle a; restart a; retire a; read bob a; bob -2 b only_seen", &[3]),
    // An old disk cannot spell that retirement out, and another replica has yet to take it.
    ("bob -1 a; restart a; tidy; retire b; ann +1 b; ann =1 d only_seen", &[1]),
    ("bob +5 a; restart a; tidy; retire b; read ann b; ann remove d; bob +1 a; settle a", &[1]),
    // If it has the retired edit too, its own list is wrong until the heal, and its node must refuse to show that.
    ("bob -1 a; save a; restart a; tidy; retire b; ann +1 b; ann =1 d only_seen unreadable", &[1]),
    ("bob +5 a; save a; restart a; tidy; retire b; read ann b; ann =3 d only_seen unreadable", &[3]),
];

#[test]
fn every_story_ends_as_promised() {
    for (story, results) in STORIES {
        for before in ["", "ballast a; ballast b; "] {
            assert_eq!(tell(&format!("{before}{story}")), *results, "{before}{story}");
        }
    }
}

/// See journal/bug-late-first-copy.md.
#[test]
#[should_panic(expected = "the receipt lacks the later add")]
fn known_issue_a_late_first_copy_hides_an_add_until_it_meets_its_repeat() {
    let results = tell("ann +5 a; heal; ann remove c only_seen; bob +2 a; first 1 a; checkout a");
    assert_eq!(results, [2, 0], "the receipt lacks the later add");
}

/// See journal/bug-repeat-brings-back-what-was-removed.md.
#[test]
#[should_panic(expected = "the removed add is back")]
fn known_issue_a_repeat_brings_back_what_its_first_copy_removed() {
    assert_eq!(tell(A_REPEAT_THAT_COMES_LAST), [0], "the removed add is back");
}

#[test]
#[should_panic(expected = "the replaced set is back")]
fn known_issue_a_repeat_at_an_empty_disk_brings_back_what_all_replicas_had() {
    let results = tell("phone =3 b; tidy; library =1 b; again 1 a empty; forget library; library -1 a");
    assert_eq!(results, [0], "the replaced set is back");
}

const A_REPEAT_THAT_COMES_LAST: &str = "library +5 a; phone remove a; again 1 c";

/// After the first the add must be gone. In the second it was made after the removal was answered, and must stay.
#[test]
fn two_histories_of_a_repeated_removal_leave_the_same_rows_and_call_for_different_quantities() {
    let rows = |story| World::after(&moves_of(story)).states.map(|state| state.it.bytes());
    assert_eq!(rows(A_REPEAT_THAT_COMES_LAST), rows("phone remove c only_seen; library +5 a; first 0 a"));
}

/// See journal/bug-late-first-copy-of-a-decrease.md.
#[test]
#[should_panic(expected = "the later add is lost")]
fn known_issue_a_late_first_copy_of_a_decrease_counts_in_place_of_a_deeper_repeat() {
    let repeat = "ann +5 a; heal; ann +0 c; ann +0 c; ann +0 c; ann -1 c";
    assert_eq!(tell(&format!("{repeat}; bob remove a; bob +1 a; first 4 a")), [1], "the later add is lost");
}

const A_DECREASE_OF_A_REPLAYED_ADD: &str = "library +5 a replayed; forget library; library -2 a only_seen";

#[test]
fn a_decrease_takes_from_an_add_that_its_writer_only_repeated() {
    assert_eq!(tell(A_DECREASE_OF_A_REPLAYED_ADD), [3]);
}

/// See journal/bug-replayed-add-is-missed-by-a-set.md.
#[test]
#[should_panic(expected = "it shows 5, which is not allowed")]
fn known_issue_a_late_decrease_misses_a_replayed_add_of_a_long_item() {
    tell(&format!("padding a; heal; {A_DECREASE_OF_A_REPLAYED_ADD}"));
}

/// The add comes after the decrease, which found nothing to take. See journal/bug-replayed-add-is-missed-by-a-set.md.
#[test]
#[should_panic(expected = "it shows 3, which is not allowed")]
fn known_issue_a_replayed_decrease_takes_from_a_later_add_of_a_long_item() {
    const STORY: &str =
        "library -3 c replayed; forget library; library +4 a; forget library; library +2 c; heal";
    assert_eq!(catch_unwind(|| tell(STORY)).ok(), Some(vec![6]));
    tell(&format!("padding a; heal; {STORY}"));
}

#[test]
fn an_add_that_a_session_only_read_is_not_bought_through_its_twin() {
    let results = tell("ann +1 b; again 0 c; read bob c; bob remove a; sync b a; checkout a");
    assert_eq!(results, [0, 0], "the removed add was bought");
}

/// A removal without the add's writer cannot go by its number.
#[test]
fn a_numbered_add_that_is_removed_without_its_writer_is_not_bought_through_its_twin() {
    let results = tell("phone +1 b; hand phone ann; again 0 c; ann remove a; sync c a; checkout a");
    assert_eq!(results, [0, 0], "the removed add was bought");
}

/// Summing the padding would refuse the tokens that lack it.
#[test]
fn so_does_every_story_without_a_collection_if_its_item_is_long() {
    for (story, results) in STORIES.iter().filter(|(it, _)| !it.contains("tidy") && !it.contains("collect")) {
        assert_eq!(tell(&format!("padding a; heal; {story}")), *results, "{story}");
    }
}

#[test]
fn so_does_every_story_if_its_spent_rows_are_archived_after_each_move() {
    for (story, results) in STORIES {
        let moves = with_backlogs(story.split("; ").map(str::to_owned), || true);
        assert_eq!(World::run(&moves).results, *results, "{story}");
    }
}

/// After some of the moves, as `is_due` has it, the replica that the move names last takes a backlog.
fn with_backlogs(moves: impl IntoIterator<Item = String>, mut is_due: impl FnMut() -> bool) -> Vec<String> {
    let with_backlog = |next: String| {
        let at = next.split(' ').rfind(|word| ["a", "b", "c"].contains(word)).unwrap_or("a");
        let backlog = is_due().then(|| format!("backlog {at}"));
        [next].into_iter().chain(backlog)
    };
    moves.into_iter().flat_map(with_backlog).collect()
}

fn with_replays(moves: Vec<String>, random: &mut SmallRng) -> Vec<String> {
    let with_replay = |next: String| {
        let is_plain = next.starts_with("library") && next.split(' ').count() == 3;
        let next = if is_plain && random.random_bool(0.5) { format!("{next} replayed") } else { next };
        let replay =
            format!("replay {} {}", random.random_range(0..8), ["a", "b", "c"].choose(random).unwrap());
        [next].into_iter().chain(random.random_bool(0.2).then_some(replay))
    };
    moves.into_iter().flat_map(with_replay).collect()
}

/// Each word is one of its alternatives, and `_` is none.
const OTHER_MOVES: [(&str, u32); 14] = [
    ("phone +2|-1|=3|remove outbox", 1),
    ("again 0|1|2|3 a|b|c empty", 1),
    ("read ann|phone a|b|c", 1),
    ("forget library|phone", 3),
    ("heal", 2),
    ("checkout a|b|c", 2),
    ("tidy _|0|1|2", 4),
    ("minute", 2),
    ("report a|b|c|abc", 3),
    ("collect a|b|c|abc _|0|1", 3),
    ("settle a|b|c", 1),
    ("restart a|b|c", 3),
    ("retire a|b|abc", 2),
    ("ballast a|b|c", 1),
];
/// It takes some of the increases that blind decreases saw.
const A_PARTIAL_REMOVAL: [&str; 8] = [
    "ann|library +1|+2|+5|-1 a|a|b",
    "sync a|b c",
    "ann|library +1|+2|+5 a",
    "ann|library -1|-2 a|b|b|b _|_|only_seen",
    "again 2|3|4|5|6 a|b|c",
    "sync a|b a|b",
    "ann|library -1|-1|+1 a|b",
    "bob remove|=1 c",
];
/// The repeat of a removal is answered at `c`, and its first copy then finds more.
const A_LATE_FIRST_COPY: [&str; 9] = [
    "ann|library +1|+5|=2 a|b|c",
    "sync a|b abc",
    "ann|phone remove|=1 c only_seen",
    "bob|library +1|+2|-1|=3 a|a|b",
    "sync b a",
    "first 1|2|3|4|5 a|b",
    "bob|library -1|+1|remove a|b|c",
    "checkout a|b",
    "bob|library -1|+2 a|b|c",
];
const ON_AN_OLD_DISK: [&str; 3] = [
    "again 0|1|2|3|4|5 d _|only_seen",
    "forget ann|phone",
    "ann|bob|phone -3|-1|+1|remove|=1 d _|_|only_seen",
];
const A_FOLD: [&str; 6] =
    ["sync a|b|c abc", "minute", "report abc", "collect abc 0|0|1", "report abc", "collect a|abc 0"];

/// What a history has beside its random moves, since chance would seldom bring it about.
#[derive(Clone, Copy, PartialEq)]
enum Plot {
    None,
    PartialRemoval,
    LateFirstCopy,
    OldDisk,
    /// One of the others, with its spent rows archived now and then.
    Backlogs,
    /// One of the others, with edits that two writers send.
    Replays,
}

fn random_history(seed: u64, plot: Plot) -> Vec<String> {
    let random = &mut SmallRng::seed_from_u64(seed);
    if plot == Plot::Backlogs {
        let plot = [Plot::None, Plot::PartialRemoval, Plot::LateFirstCopy].choose(random).unwrap();
        return with_backlogs(random_history(random.random(), *plot), || random.random_bool(0.3));
    }
    if plot == Plot::Replays {
        let plots = [Plot::None, Plot::PartialRemoval, Plot::LateFirstCopy, Plot::OldDisk];
        let plot = if random.random_bool(0.01) { Plot::Backlogs } else { *plots.choose(random).unwrap() };
        return with_replays(random_history(random.random(), plot), random);
    }
    let who = ["ann|bob", "ann|bob|phone", "ann|library|phone", "ann|library"].choose(random).unwrap();
    let changes = ["-3|-2|-1|+1|+2|+5", "-1|-1|+1|+1|+2|+0"].choose(random).unwrap();
    let removals = ["", "|remove", "|remove|=1|=3"].choose(random).unwrap();
    let edits = format!("{who} {changes}{removals} a|b|c _|_|_|_|only_seen");
    let mut moves =
        vec![(&edits[..], 8), ("again 0|1|2|3|4|5 a|b|c _|_|only_seen", 3), ("sync a|b|c a|b|c|abc", 4)];
    moves.extend(OTHER_MOVES.into_iter().filter(|_| random.random_bool(0.6)));
    let filler = |random: &mut SmallRng, most| -> Vec<&str> {
        (0..random.random_range(0..=most))
            .map(|_| moves.choose_weighted(random, |it| it.1).unwrap().0)
            .collect()
    };
    let mut steps = filler(random, 10);
    if plot == Plot::PartialRemoval {
        steps.truncate(3);
        for step in A_PARTIAL_REMOVAL {
            steps.extend(std::iter::repeat_n(step, random.random_range(0..=2)));
        }
    }
    if plot == Plot::LateFirstCopy {
        steps.truncate(1);
        for step in A_LATE_FIRST_COPY {
            steps.extend(std::iter::repeat_n(
                step,
                random.random_range(0..=2) + usize::from(step.starts_with("first")),
            ));
        }
    }
    if plot == Plot::OldDisk {
        steps.insert(random.random_range(0..=steps.len()), "save a|b|c");
        steps.extend(["phone +2|+5|=3|-1 a|b|c", "heal", "tidy"]);
        for _ in 0..random.random_range(2..7) {
            steps.extend([vec![ON_AN_OLD_DISK[random.random_range(0..3)]], filler(random, 1)].concat());
        }
    }
    for _ in 0..random.random_range(1..=2) {
        match random.random_bool(0.4) {
            true => steps.extend(filler(random, 10)),
            false => {
                A_FOLD.into_iter().for_each(|step| steps.extend([vec![step], filler(random, 2)].concat()))
            }
        }
    }
    steps.extend(filler(random, 4));
    let mut choose = |word: &str| word.split('|').choose(random).unwrap().to_owned();
    steps
        .iter()
        .map(|step| step.split(' ').map(&mut choose).collect::<Vec<_>>().join(" ").replace(" _", ""))
        .collect()
}

#[test]
fn random_histories_show_only_what_the_specification_allows() {
    try_histories(20_000, Plot::None);
}

#[test]
fn so_do_those_in_which_a_removal_takes_a_part_of_what_a_decrease_saw() {
    try_histories(5000, Plot::PartialRemoval);
}

#[test]
fn so_do_those_in_which_the_first_copy_of_a_removal_comes_last() {
    try_histories(5000, Plot::LateFirstCopy);
}

#[test]
fn so_do_those_with_edits_at_an_old_disk() {
    try_histories(5000, Plot::OldDisk);
}

#[test]
fn so_do_those_whose_spent_rows_are_archived() {
    try_histories(200, Plot::Backlogs);
}

#[test]
fn so_do_those_with_edits_that_two_writers_send() {
    try_histories(5000, Plot::Replays);
}

/// `HISTORIES=1000000` tries more.
fn try_histories(count: u64, plot: Plot) {
    let count = std::env::var("HISTORIES").map_or(count, |count| count.parse().unwrap());
    let run = |history: &[String]| catch_unwind(AssertUnwindSafe(|| World::run(history).counts));
    let mut reached = [0; 4];
    for mut history in (0..count).map(|seed| random_history(seed, plot)) {
        if let Ok(Counts { folds, twins, too_old, old_disk_copies, retirements }) = run(&history) {
            let late = if plot == Plot::OldDisk { old_disk_copies } else { too_old };
            reached.iter_mut().zip([folds, twins, late, retirements]).for_each(|(sum, it)| *sum += it.min(1));
            continue;
        }
        let without = |history: &[String], at| [&history[..at], &history[at + 1..]].concat();
        while let Some(less) =
            (0..history.len()).map(|at| without(&history, at)).find(|less| run(less).is_err())
        {
            history = less;
        }
        println!("The shortest that fails: {}", history.join("; "));
        World::run(&history);
    }
    println!(
        "Of {count} histories, these had a seal, twins, a late token or copy, a retirement: {reached:?}"
    );
    assert!(reached.iter().all(|it| *it as u64 > count / 200), "too few histories reach some rule");
}
