//! Histories of anything that the API accepts, whether or not a library would send it. `HISTORIES=1000000` tries more.
//!
//! It knows no rule of counting. It demands that what shows follows from the edits and the entries alone: a replica
//! agrees with its own reload, and with twins that get the same in another order, never collect, or keep every item long.
//! And each token must take what its session has [seen](crate::seen).

use std::sync::Mutex;

use rand::prelude::*;
use trellis_lattice::list::{MAX_BATCH, Operation};
use trellis_lattice::{Cut, Dot, EditRequest, MAX_AMOUNT, Object, Point, RequestId, Seen, Token, Writer};

use crate::oracle::{Op, Part};
use crate::replica::{Entry, FORMATS, Replica, Sent, id};
use crate::search::{Formats, in_all_formats, or_panic, seeds};
use crate::seen::Known;
use crate::world::{Met, Verdict, encode, plain_result};

const REPLICAS: usize = 3;
const ITEMS: [&str; 2] = ["milk", "eggs"];
/// An item with more rows is counted by a tally.
const MAX_SHORT_ROWS: usize = 32;

#[derive(Default)]
struct Session {
    /// Of all its answers, oldest first.
    tokens: Vec<Known>,
    writer: u64,
    numbers: u64,
}

#[derive(Clone)]
struct Request {
    session: usize,
    parts: Vec<Part>,
    request: EditRequest,
    token: Known,
    /// The tokens of its answers.
    answers: Vec<Known>,
    /// The one of those that it is sent with.
    answered: Option<Known>,
    /// Of its copies.
    dots: Vec<Dot>,
}

/// Each seed has its own.
struct Habits {
    items: usize,
    /// Of twenty parts.
    removals: u32,
    has_fields: bool,
    unsummed: u32,
    /// Most entries end a round, and they come more often. Nodes make some of the ids.
    ends_rounds: bool,
}

struct History {
    rng: SmallRng,
    habits: Habits,
    formats: Formats,
    /// The entries are of format 6, and so are the edits of each replica that has taken one.
    is_finalised: bool,
    replicas: Vec<Replica>,
    sessions: Vec<Session>,
    requests: Vec<Request>,
    changes: Vec<Sent>,
    /// So many changes came before any request, and every replica has them.
    first_edits: u64,
    /// With the outcome of each.
    log: Vec<(Entry, Vec<u8>)>,
    /// What all replicas had when they last met.
    stable: Cut,
    /// Whatever happened, for the report of a failure.
    told: Vec<String>,
    met: Met,
}

impl History {
    fn new(seed: u64, formats: Formats) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let habits = Habits {
            items: rng.random_range(1..=ITEMS.len()),
            removals: *[0, 1, 4].choose(&mut rng).unwrap(),
            has_fields: rng.random_ratio(1, 4),
            unsummed: *[0, 2, 16, 256].choose(&mut rng).unwrap(),
            ends_rounds: false,
        };
        let list_at = match formats {
            Formats::Six => FORMATS[1],
            Formats::Seven => FORMATS[2],
            _ => FORMATS[0],
        };
        let sessions = (0..rng.random_range(1..4)).map(|writer| Session { writer, ..Session::default() });
        Self {
            sessions: sessions.collect(),
            replicas: (1..=REPLICAS as u64).map(list_at).collect(),
            formats,
            is_finalised: matches!(formats, Formats::Six | Formats::Seven),
            rng,
            habits,
            requests: vec![],
            changes: vec![],
            first_edits: 0,
            log: vec![],
            stable: Cut::default(),
            told: vec![],
            met: Met::new(),
        }
    }

    fn run(&mut self) -> Verdict {
        for nth in 0..*[0, 0, MAX_SHORT_ROWS - 6, MAX_SHORT_ROWS + 2].choose(&mut self.rng).unwrap() {
            let parts = vec![("milk", Op::Change([1, -1][nth % 2]))];
            let request = EditRequest {
                edit: encode(&parts),
                id: Some(id(1, nth as u64)),
                is_first_copy: true,
                ..Default::default()
            };
            self.changes.extend(self.replicas[0].submit(&request, &Token::default()).unwrap().1);
            self.first_edits += 1;
        }
        self.heal()?;
        let entries = if self.habits.ends_rounds { 3 } else { 1 };
        let weights = [12, 6, 3, 4, 1, entries, entries].map(|most| most * self.rng.random_range(1..5));
        for _ in 0..self.rng.random_range(5..50) {
            if self.formats == Formats::FiveThenSix && !self.is_finalised && self.rng.random_ratio(1, 10) {
                self.is_finalised = true;
                self.told.push("format 6 is finalised".into());
            }
            let at = self.rng.random_range(0..REPLICAS);
            let step = *[0, 1, 2, 3, 4, 5, 6].choose_weighted(&mut self.rng, |it| weights[*it]).unwrap();
            match step {
                1 if !self.requests.is_empty() => self.repeat(at)?,
                0 | 1 => self.edit(at)?,
                2 => self.read(at),
                3 => {
                    let from = self.rng.random_range(0..REPLICAS);
                    self.told.push(format!("{at} gets all of {from}"));
                    self.pass(&self.replicas[from].have.clone(), at)?;
                }
                4 => self.heal()?,
                5 => self.order(at, None)?,
                _ => self.order(at, Some(self.stable.clone()))?,
            }
            if self.rng.random_ratio(1, 4) {
                self.check(at)?;
            }
        }
        self.heal()?;
        (0..REPLICAS).try_for_each(|at| self.check(at))?;
        self.check_tokens()
    }

    fn note(&mut self, case: &'static str, is_so: bool) {
        *self.met.entry(case).or_default() += u64::from(is_so);
    }

    /// In the milliseconds of ids.
    fn now(&self) -> u64 {
        100 + self.requests.len() as u64
    }

    fn draw_part(&mut self) -> Part {
        let (r, habits) = (&mut self.rng, &self.habits);
        let item = *ITEMS[..habits.items].choose(r).unwrap();
        let amount = if r.random_ratio(1, 50) { MAX_AMOUNT } else { r.random_range(1..=4) };
        let (field, text) = (*["note", "aisle"].choose(r).unwrap(), *["a", "b", ""].choose(r).unwrap());
        match r.random_range(0..20) {
            _ if habits.has_fields && r.random_ratio(1, 4) => {
                (*[item, ""].choose(r).unwrap(), *[Op::Put(field, text), Op::Unset(field)].choose(r).unwrap())
            }
            nth if nth < habits.removals => (item, *[Op::Set(amount), Op::Remove].choose(r).unwrap()),
            _ => (item, Op::Change(*[amount, amount, -amount, -amount, 0].choose(r).unwrap())),
        }
    }

    /// Mostly its latest. Otherwise an older one, several joined, or none.
    fn draw_token(&mut self, session: usize) -> Known {
        let (r, tokens) = (&mut self.rng, &self.sessions[session].tokens);
        let mut token = Known::default();
        match r.random_range(0..8) {
            0 => {}
            1 => token = tokens.choose(r).cloned().unwrap_or_default(),
            2 => (0..3).flat_map(|_| tokens.choose(r)).for_each(|it| token.join(it)),
            3 => tokens.iter().for_each(|it| token.join(it)),
            _ => token = tokens.last().cloned().unwrap_or_default(),
        }
        token
    }

    /// Any session's ids, and some that nobody has sent.
    fn draw_after(&mut self) -> Vec<RequestId> {
        let (r, requests) = (&mut self.rng, &self.requests);
        let mut after = match r.random_range(0..6) {
            0 => Vec::from_iter(requests.iter().flat_map(|it| it.request.id)),
            1 => Vec::from_iter(requests.last().and_then(|it| it.request.id)),
            2 => Vec::from_iter((0..3).flat_map(|_| requests.choose(r)?.request.id)),
            _ => Vec::new(),
        };
        after.extend(r.random_ratio(1, 30).then(|| id(r.random_range(0..150), u64::MAX)));
        after
    }

    fn edit(&mut self, at: usize) -> Verdict {
        let session = self.rng.random_range(0..self.sessions.len());
        let count = match self.rng.random_range(0..100) {
            0 => MAX_BATCH,
            1..50 => self.rng.random_range(2..6),
            _ => 1,
        };
        let parts = Vec::from_iter((0..count).map(|_| self.draw_part()));
        let (token, after, now) = (self.draw_token(session), self.draw_after(), self.now());
        let (r, own) = (&mut self.rng, &mut self.sessions[session]);
        if r.random_ratio(1, 20) {
            (own.writer, own.numbers) = (r.random(), 0);
        }
        let mut request = EditRequest {
            edit: encode(&parts),
            id: Some(id(now, now)),
            only_seen: r.random_ratio(2, 3),
            await_after: self.replicas[at].is_of_format_6 && after.len() % 2 == 1,
            after,
            ..EditRequest::default()
        };
        match r.random_range(0..12) {
            0..2 if self.habits.ends_rounds => {
                (request.is_first_copy, request.id) = (true, Some(id(now, now).made_by_a_node()))
            }
            0..3 => request.is_first_copy = true,
            3 => request.writer = Some(Writer(own.writer)),
            4 => {
                own.numbers += 1;
                (request.id, request.writer, request.number) = (None, Some(Writer(own.writer)), own.numbers);
            }
            // Its device's clock is wrong.
            5 => request.id = Some(id(r.random_range(50..200), now)),
            _ => {}
        }
        self.requests.push(Request {
            session,
            parts,
            request,
            token,
            answers: vec![],
            answered: None,
            dots: vec![],
        });
        self.send(self.requests.len() - 1, self.requests[self.requests.len() - 1].clone(), at)
    }

    /// With its first token and `after`, or with others.
    fn repeat(&mut self, at: usize) -> Verdict {
        let back = *[2, usize::MAX].choose(&mut self.rng).unwrap();
        let index = self.requests.len() - 1 - self.rng.random_range(0..back.min(self.requests.len()));
        let mut again = self.requests[index].clone();
        (again.request.is_first_copy, again.request.only_seen) = (false, self.rng.random_ratio(7, 8));
        if self.rng.random() {
            again.token = self.draw_token(again.session);
        }
        if self.rng.random_ratio(1, 3) {
            again.request.after = self.draw_after();
        }
        if self.rng.random() {
            again.answered = again.answers.choose(&mut self.rng).cloned();
            again.request.answered = again.answered.as_ref().map(|it| it.token.clone().into());
        }
        self.send(index, again, at)
    }

    fn send(&mut self, index: usize, sent: Request, at: usize) -> Verdict {
        let (Request { session, parts, request, .. }, replica) = (&sent, &mut self.replicas[at]);
        let token = &sent.token.token;
        let (due, is_behind) = (plain_result(replica.shown(), parts), replica.read(token.clone()).is_none());
        let taken = replica.submit(request, token);
        self.told.push(format!(
            "{at} gets request {index} of session {session}, {parts:?} after {:?}{}: {:?}, and shows {:?}",
            Vec::from_iter(request.after.iter().map(|it| {
                self.requests.iter().position(|other| other.request.id == Some(*it)).unwrap_or(usize::MAX)
            })),
            if request.answered.is_some() { ", answered" } else { "" },
            taken.as_ref().map(|(_, change)| change.as_ref().map(|it| it.dot)),
            replica.shown(),
        ));
        let Ok((accepted, change)) = taken else { return Ok(()) };
        if request.is_first_copy && !request.only_seen && !is_behind && replica.shown() != due {
            return Err(format!("an edit that has seen everything does not give {due:?}"));
        }
        let (token, mut answer) =
            (replica.token_of_edit(token.clone(), request, accepted), sent.token.clone());
        self.requests[index].dots.extend(change.as_ref().map(|it| it.dot));
        sent.answered.iter().for_each(|it| answer.join(it));
        answer.requests.insert(index);
        if request.is_first_copy && !request.only_seen {
            answer.requests.extend(self.requests_at(at));
            answer.has_seen_a_replica = true;
        }
        (answer.token, answer.may_lack_some) = (token, answer.may_lack_some || sent.answered.is_some());
        self.requests[index].answers.push(answer.clone());
        self.sessions[*session].tokens.push(answer);
        self.note("a resent batch", change.is_some() && request.answered.is_some() && parts.len() > 1);
        self.note("a full batch", change.is_some() && parts.len() == MAX_BATCH);
        self.changes.extend(change);
        Ok(())
    }

    fn read(&mut self, at: usize) {
        let session = self.rng.random_range(0..self.sessions.len());
        let token = self.draw_token(session);
        let answer = self.replicas[at].read(token.token.clone());
        let requests = self.requests_at(at).chain(token.requests).collect();
        let answer = answer.map(|it| Known { token: it, requests, has_seen_a_replica: true, ..token });
        self.told.extend(answer.as_ref().map(|_| format!("session {session} reads at {at}")));
        self.sessions[session].tokens.extend(answer);
    }

    fn requests_at(&self, at: usize) -> impl Iterator<Item = usize> {
        (0..self.requests.len())
            .filter(move |it| self.requests[*it].dots.iter().any(|dot| self.replicas[at].have.has(*dot)))
    }

    /// Of each session, the latest token and a join of all. No `after` can name an edit that has only a number.
    fn check_tokens(&mut self) -> Verdict {
        let whole = self.replay(0, Replica::list(REPLICAS as u64 + 2), false)?;
        for tokens in Vec::from_iter(self.sessions.iter().map(|it| it.tokens.clone())) {
            let mut joined = Known::default();
            tokens.iter().for_each(|it| joined.join(it));
            for (known, item) in
                tokens.last().into_iter().chain([&joined]).flat_map(|it| ITEMS.map(|item| (it, item)))
            {
                let requests = known.requests.iter().map(|it| &self.requests[*it]);
                let of_item = requests.filter(|it| it.parts.iter().any(|part| part.0 == item));
                let ids: Option<Vec<_>> = of_item.map(|it| it.request.id).collect();
                self.note("a token whose edits can be named", ids.as_ref().is_some_and(|it| it.len() > 8));
                let first = (0..self.first_edits)
                    .filter(|_| known.has_seen_a_replica && item == ITEMS[0])
                    .map(|nth| id(1, nth));
                ids.map_or(Ok(()), |ids| known.check(&whole, item, first.chain(ids).collect()))?;
            }
        }
        Ok(())
    }

    fn pass(&mut self, source: &Seen, to: usize) -> Verdict {
        for nth in 0..self.changes.len() {
            if source.has(self.changes[nth].dot) && !self.replicas[to].have.has(self.changes[nth].dot) {
                self.learn(to, self.changes[nth].author.turn)?;
                self.replicas[to].apply(&self.changes[nth]);
            }
        }
        Ok(())
    }

    fn learn(&mut self, at: usize, through: u64) -> Verdict {
        let replica = &mut self.replicas[at];
        let mut entries = self.log.iter().take(through as usize).skip(replica.turn as usize);
        entries.try_for_each(|(entry, outcome)| take(replica, entry, outcome))
    }

    /// All replicas get everything, and a minute may pass.
    fn heal(&mut self) -> Verdict {
        let (seen, turn) = (Seen::from_iter(self.changes.iter().map(|it| it.dot)), self.log.len() as u64);
        let ids_before = if self.rng.random() { self.now() } else { self.stable.ids_before };
        self.told.push(format!("all meet, and ids before {ids_before} are old"));
        for at in 0..REPLICAS {
            self.learn(at, turn)?;
            self.pass(&seen, at)?;
            (self.replicas[at].old_ids_before, self.replicas[at].everywhere) = (ids_before, seen.clone());
        }
        self.stable = Cut { seen, turn, ids_before, unsummed: Some(self.habits.unsummed), ..Cut::default() };
        Ok(())
    }

    fn order(&mut self, at: usize, stable: Option<Cut>) -> Verdict {
        self.learn(at, self.log.len() as u64)?;
        let (leader, shopper, item) = (&mut self.replicas[at], "ann", "milk");
        let operation = match self.rng.random_range(0..if self.habits.ends_rounds { 3 } else { 12 }) {
            0 | 11 => Operation::Checkout { shopper, round: leader.object.round() },
            1 => Operation::Erase,
            2..7 => Operation::Release { item, shopper },
            _ => Operation::Claim { item, shopper, for_s: None },
        };
        let cut = stable.and_then(|it| leader.object.cut(&it, |_| false));
        self.told.push(format!("{at} orders {operation:?}, with {cut:?}"));
        let entry = Entry {
            delta: leader.delta(),
            operation: Some(operation.encode()),
            cut,
            retired: None,
            is_of_format_5: self.rng.random_ratio(7, 8),
            is_of_format_6: self.is_finalised,
            is_of_format_7: self.formats == Formats::Seven,
            ..Entry::default()
        };
        let outcome = leader.take(&entry);
        leader.is_of_format_6 = self.is_finalised;
        self.note("a collection", entry.cut.is_some());
        self.log.push((entry, outcome));
        Ok(())
    }

    fn check(&mut self, at: usize) -> Verdict {
        let mut reloaded = self.replicas[at].clone();
        reloaded.reload();
        let twins = [
            ("its reload", reloaded),
            ("a twin that got them in another order", self.replay(at, Replica::list(0), true)?),
            ("a twin that never collects", self.replay(at, Replica::list(0), self.must_collect())?),
            ("a twin whose items are long", self.replay(at, with_long_items(), self.must_collect())?),
        ];
        for (name, twin) in twins {
            for point in [Point::Merged, Point::Agreed] {
                let (own, its) = (self.replicas[at].shown_at(point), twin.shown_at(point));
                if self.replicas[at].view(point) != twin.view(point) {
                    return Err(format!("{at} shows {own:?} at {point:?}, but {name} {its:?}"));
                }
            }
        }
        Ok(())
    }

    /// A sum keeps its item under the rule that it had, so around an upgrade a twin must have the same sums.
    fn must_collect(&self) -> bool {
        let parts = self.first_edits as usize + self.requests.iter().map(|it| it.parts.len()).sum::<usize>();
        self.formats == Formats::FiveThenSix && parts > 2 * self.habits.unsummed as usize
    }

    /// Gives the twin what this replica has, in a random order that has each change after all that its author had.
    fn replay(&mut self, at: usize, mut twin: Replica, collects: bool) -> Result<Replica, String> {
        let replica = &self.replicas[at];
        let mut changes = Vec::from_iter(self.changes.iter().filter(|it| replica.have.has(it.dot)));
        let may_differ = !collects && self.must_collect();
        loop {
            changes.retain(|it| !twin.have.has(it.dot));
            let is_ready = |it: &&&Sent| it.author.turn <= twin.turn && twin.have.covers(&it.author.seen);
            let next = changes.iter().filter(is_ready).choose(&mut self.rng);
            match next.filter(|_| twin.turn == replica.turn || self.rng.random_ratio(7, 8)) {
                Some(change) => twin.apply(change),
                None if twin.turn == replica.turn => return Ok(twin),
                None => {
                    let (entry, outcome) = &self.log[twin.turn as usize];
                    let cut = entry.cut.clone().filter(|_| collects);
                    take(&mut twin, &Entry { cut, ..entry.clone() }, outcome)
                        .or_else(|why| may_differ.then_some(()).ok_or(why))?;
                }
            }
        }
    }
}

fn take(replica: &mut Replica, entry: &Entry, outcome: &[u8]) -> Verdict {
    let is_same = replica.take(entry) == outcome;
    replica.is_of_format_6 |= entry.is_of_format_6;
    is_same.then_some(()).ok_or_else(|| format!("entry {} has two outcomes", replica.turn))
}

/// Its items have had edits that show nothing, and that no other replica has.
fn with_long_items() -> Replica {
    static LONG: std::sync::LazyLock<Mutex<Replica>> = std::sync::LazyLock::new(|| {
        let mut replica = Replica::list(REPLICAS as u64 + 1);
        let removals = encode(&[(ITEMS[0], Op::Remove), (ITEMS[1], Op::Remove), ("", Op::Unset("note"))]);
        (0..=MAX_SHORT_ROWS).for_each(|_| _ = replica.try_plain(&removals).unwrap());
        replica.into()
    });
    LONG.lock().unwrap().clone()
}

in_all_formats!(
    what_shows_follows_from_the_edits_and_the_entries_alone,
    so_it_does_if_checkouts_and_erases_are_frequent
);

fn what_shows_follows_from_the_edits_and_the_entries_alone(formats: Formats) {
    search(formats, 10_000, false);
}

fn so_it_does_if_checkouts_and_erases_are_frequent(formats: Formats) {
    search(formats, 4000, true);
}

fn search(formats: Formats, histories: u64, ends_rounds: bool) {
    const THREADS: usize = 4;
    let seeds = seeds(histories);
    let (met, failures) = (Mutex::new(Met::new()), Mutex::new(Vec::new()));
    let try_seed = |seed| {
        let mut history = History::new(seed, formats);
        history.habits.ends_rounds = ends_rounds;
        if let Err(why) = or_panic(|| history.run()) {
            failures.lock().unwrap().push([vec![format!("seed {seed}: {why}")], history.told].concat());
        }
        let mut met = met.lock().unwrap();
        history.met.into_iter().for_each(|(case, times)| *met.entry(case).or_default() += times);
    };
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds = seeds.clone().skip(first).step_by(THREADS);
            scope.spawn(|| seeds.take_while(|_| failures.lock().unwrap().len() < 100).for_each(try_seed));
        }
    });
    let (met, mut failures) = (met.into_inner().unwrap(), failures.into_inner().unwrap());
    failures.sort_by_key(Vec::len);
    let shortest = Vec::from_iter(failures.iter().take(3).map(|it| it.join("\n")));
    assert!(failures.is_empty(), "{} fail, among them\n{}", failures.len(), shortest.join("\n\n"));
    assert!(met.values().all(|times| *times > 200), "too tame: {met:#?}");
}

#[test]
fn it_finds_that_the_tokens_of_format_4_cover_what_their_sessions_never_saw() {
    let fails = |seed| {
        let mut history = History::new(seed, Formats::Five);
        history.replicas.iter_mut().for_each(|it| it.is_of_format_4 = true);
        history.run().is_err_and(|why| why.starts_with("a token takes more"))
    };
    assert!((0..1000).any(fails));
}
