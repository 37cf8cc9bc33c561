//! Sums of format 6. A twin that never collects must show the same, whatever comes afterwards.

use std::collections::VecDeque;

use rand::prelude::*;
use trellis_lattice::list::{Edit, Operation};
use trellis_lattice::{Cut, EditRequest, Object, Origin, Point, Rejected, RequestId, Seen, Token};

use crate::carried::{change, search, send};
use crate::replica::{Entry, Replica, Sent, sealed};
use crate::search::or_panic;

const MAX_SESSIONS: usize = 4;
const REMOVE: Edit = Edit::Remove { item: "milk" };

/// Two replicas and the twin take the same entries. A third replica is away, and its adds reach them one by one.
struct History {
    rng: SmallRng,
    replicas: [Replica; 2],
    twin: Replica,
    away: Replica,
    late: VecDeque<Sent>,
    /// The changes that the two have yet to exchange.
    unsent: Vec<Sent>,
    tokens: Vec<Token>,
    requests: Vec<(EditRequest, usize)>,
    /// Has the dots that both had when they last met, which a cut may pass.
    stable: Seen,
    unsummed: u32,
    /// Of a hundred edits.
    sets: u32,
    bias: i64,
    /// Sessions know the late adds only by their ids. No round ends, since an edit awaits an id until a collection passes that.
    awaited: Option<Vec<Vec<RequestId>>>,
    told: Vec<String>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            replicas: [1, 2].map(Replica::list_of_format_6),
            twin: Replica::list_of_format_6(3),
            away: Replica::list_of_format_6(4),
            late: VecDeque::new(),
            unsent: Vec::new(),
            tokens: vec![Token::default(); rng.random_range(1..=MAX_SESSIONS)],
            requests: Vec::new(),
            stable: Seen::NONE,
            unsummed: rng.random_range(0..4),
            sets: *[0, 3, 15].choose(&mut rng).unwrap(),
            bias: rng.random_range(-1..=1),
            awaited: (seed % 4 == 3).then(|| vec![Vec::new(); MAX_SESSIONS]),
            told: Vec::new(),
            rng,
        }
    }

    fn run(&mut self) -> Result<(), String> {
        let weights = [16, 3, 6, 2, 6, 2, 1, 1, 1].map(|most| most * self.rng.random_range(1..4));
        for _ in 0..self.rng.random_range(10..70) {
            let (at, session) = (self.rng.random_range(0..2), self.rng.random_range(0..self.tokens.len()));
            match *Vec::from_iter(0..weights.len()).choose_weighted(&mut self.rng, |it| weights[*it]).unwrap()
            {
                0 => self.edit(session, at),
                1 => self.add_away(session),
                2 => self.read(session, at),
                3 => self.repeat(at),
                4 => self.collect()?,
                5 => self.meet(1),
                6 => self.meet(0),
                7 if self.awaited.is_none() => self.end_round()?,
                _ => {
                    self.told.push(format!("{at} restarts"));
                    self.replicas[at].origin = Origin(100 + self.told.len() as u64);
                }
            }
            self.compare()?;
        }
        while !self.late.is_empty() || !self.unsent.is_empty() {
            self.meet(1);
            self.compare()?;
        }
        Ok(())
    }

    fn draw_edit(&mut self) -> Edit<'static> {
        let r = &mut self.rng;
        match r.random_range(0..100) {
            0 => REMOVE,
            nth if nth <= self.sets => Edit::Set { item: "milk", quantity: r.random_range(1..8) },
            _ => Edit::Change { item: "milk", by: r.random_range(-4..=4) + self.bias },
        }
    }

    fn edit(&mut self, session: usize, at: usize) {
        let edits =
            Vec::from_iter((0..*[1, 1, 1, 3].choose(&mut self.rng).unwrap()).map(|_| self.draw_edit()));
        self.told.push(format!("{session} makes request {}: {edits:?}", self.requests.len()));
        let after = self.awaited.as_ref().map(|it| it[session].clone()).unwrap_or_default();
        let request = sealed(self.requests.len() as u64 + 1, &edits);
        self.requests.push((EditRequest { await_after: !after.is_empty(), after, ..request }, session));
        self.submit(self.requests.len() - 1, at);
    }

    /// Under its session's latest token.
    fn repeat(&mut self, at: usize) {
        let nth = (0..self.requests.len()).rev().take(3).choose(&mut self.rng);
        nth.into_iter().for_each(|nth| self.submit(nth, at));
    }

    fn submit(&mut self, nth: usize, at: usize) {
        let ((request, session), replica) = (&self.requests[nth], &mut self.replicas[at]);
        let taken = replica.submit(request, &self.tokens[*session]);
        self.told.push(format!(
            "{at} gets request {nth}: {:?}",
            taken.as_ref().map(|it| it.1.as_ref().map(|it| it.dot))
        ));
        if let Ok((accepted, sent)) = taken {
            self.unsent.extend(sent);
            if self.rng.random_ratio(7, 8) {
                self.tokens[*session] =
                    replica.token_of_edit(self.tokens[*session].clone(), request, accepted);
            }
        }
    }

    fn add_away(&mut self, session: usize) {
        let by = self.rng.random_range(1..5);
        self.told.push(format!("{session} adds {by} at the replica that is away"));
        let request = change(1000 + self.told.len() as u64, by);
        let token = match &mut self.awaited {
            Some(awaited) => {
                awaited[session].extend(request.id);
                &mut Token::default()
            }
            None => &mut self.tokens[session],
        };
        self.late.extend(send(&mut self.away, &request, token));
    }

    /// A session that has made a late add cannot read, but its caller may join another's token to its own.
    fn read(&mut self, session: usize, at: usize) {
        self.told.push(format!("{session} reads at {at}"));
        let token = self.replicas[at].read(Token::default()).unwrap();
        self.tokens[session].join(&token);
    }

    fn meet(&mut self, late_adds: usize) {
        self.told.push(format!("they meet, with {late_adds} late adds"));
        let late = self.late.drain(..late_adds.min(self.late.len()));
        for sent in self.unsent.drain(..).chain(late) {
            self.replicas.iter_mut().chain([&mut self.twin]).for_each(|it| it.apply(&sent));
        }
    }

    /// Every edit that either has made is agreed, though the cut may not pass the latest.
    fn collect(&mut self) -> Result<(), String> {
        self.meet(0);
        let leader = &self.replicas[0];
        if self.rng.random_ratio(3, 4) {
            self.stable = leader.have.clone();
        }
        let ids_before = if self.rng.random() { self.requests.len().saturating_sub(3) as u64 } else { 0 };
        let (seen, unsummed) = (self.stable.clone(), Some(self.unsummed));
        let cut = Cut { seen, turn: leader.turn, ids_before, unsummed, ..Cut::default() };
        let has_ended = |dot: &_| self.replicas.iter().chain([&self.away]).all(|it| it.origin != *dot);
        let ended =
            Seen::from_iter(leader.frontier().seen.iter().filter(|it| it.is_edit() && has_ended(&it.origin)));
        let retired = Some(ended.meet(&self.stable)).filter(|it| !it.is_empty() && it.covers(&ended));
        self.told.push(format!("a collection passes {:?}, and retires {retired:?}", self.stable));
        let cut = leader.object.cut(&cut, |_| false);
        self.take(&Entry { cut, retired, ..leader.entry() })
    }

    fn end_round(&mut self) -> Result<(), String> {
        self.meet(0);
        let checkout = Operation::Checkout { shopper: "bob", round: self.twin.object.round() };
        let operation = *[checkout, Operation::Erase].choose(&mut self.rng).unwrap();
        self.told.push(format!("{operation:?}"));
        self.take(&Entry { operation: Some(operation.encode()), ..self.replicas[0].entry() })
    }

    fn take(&mut self, entry: &Entry) -> Result<(), String> {
        let due = self.twin.take(&Entry { delta: self.twin.delta(), cut: None, ..entry.clone() });
        self.replicas[1].reload();
        let outcomes = self.replicas.each_mut().map(|it| it.take(entry));
        (outcomes == [due.clone(), due]).then_some(()).ok_or("an entry has two outcomes".into())
    }

    fn compare(&mut self) -> Result<(), String> {
        for replica in &self.replicas {
            let mut twin = self.twin.clone();
            self.unsent.iter().filter(|it| replica.have.has(it.dot)).for_each(|it| twin.apply(it));
            let [shown, due] =
                [replica, &twin].map(|it| [Point::Merged, Point::Agreed].map(|at| it.shown_at(at)));
            let dispute = replica.object.clone().disputed_item();
            if shown != due || dispute.is_some() {
                return Err(format!(
                    "{shown:?} shows and {dispute:?} is disputed, where the twin has {due:?}"
                ));
            }
        }
        Ok(())
    }
}

#[test]
fn a_sum_changes_nothing_beside_decreases_that_wait_for_late_adds() {
    search(history);
}

/// Its last row was a decrease that the sum had left idle.
#[test]
fn a_retired_origin_stays_in_the_seal_of_its_summed_adds() {
    history(214_351).unwrap();
}

fn history(seed: u64) -> Result<(), String> {
    let mut history = History::new(seed);
    let told = |why, history: &History| {
        format!("seed {seed}, {} unsummed: {why} after {:#?}", history.unsummed, history.told)
    };
    or_panic(|| history.run()).map_err(|why| told(why, &history))
}

#[test]
fn a_set_that_is_repeated_under_its_own_answer_takes_nothing_from_its_sum() {
    let ([mut west, mut east], mut token) = ([1, 2].map(Replica::list_of_format_6), Token::default());
    let set = sealed(1, &[Edit::Set { item: "milk", quantity: 3 }]);
    send(&mut west, &set, &mut token);
    west.apply(&send(&mut east, &set, &mut token).unwrap());
    changes(&mut west, [3, -1], 1000);
    for ids_before in [0, 0, 0, u64::MAX, u64::MAX, u64::MAX] {
        let cut = Cut {
            seen: west.have.clone(),
            turn: west.turn,
            ids_before,
            unsummed: Some(256),
            ..Cut::default()
        };
        west.take(&Entry { cut: Some(cut), ..west.entry() });
        assert_eq!(west.shown().quantity("milk"), 1003);
    }
    assert!(west.bytes().len() < 8 << 10, "{} bytes", west.bytes().len());
}

fn changes(list: &mut Replica, amounts: [i64; 2], count: usize) {
    amounts.iter().cycle().take(count).for_each(|by| _ = list.plain(Edit::Change { item: "milk", by: *by }));
}

fn collect_thrice(list: &mut Replica) {
    (0..3).for_each(|_| _ = list.collect(256));
}

#[test]
fn a_decrease_that_waits_keeps_no_other_edits_from_being_summed() {
    for amounts in [[3, -1], [2, -9]] {
        let ([mut west, mut east], mut token) = ([1, 2].map(Replica::list_of_format_6), Token::default());
        send(&mut west, &change(1, 1), &mut token);
        let add = send(&mut east, &change(2, 50), &mut token).unwrap();
        send(&mut west, &change(3, -20), &mut token);
        changes(&mut west, amounts, 3000);
        let mut twin = west.clone();
        collect_thrice(&mut west);
        assert!(west.bytes().len() < 8 << 10, "{} bytes", west.bytes().len());
        [&mut west, &mut twin].into_iter().for_each(|it| it.apply(&add));
        assert_eq!(west.shown(), twin.shown());
    }
}

#[test]
fn an_item_that_unread_sessions_change_in_five_regions_stores_under_16_kib_beside_its_ids() {
    let (mut replicas, mut tokens) =
        ([1, 2, 3, 4, 5].map(Replica::list_of_format_6), vec![Token::default(); 20]);
    for round in 0..150 {
        let mut sent = Vec::new();
        for (nth, token) in tokens.iter_mut().enumerate() {
            let request = change(1 + 20 * round + nth as u64, [1, -1][round as usize % 2]);
            sent.extend(send(&mut replicas[nth % 5], &request, token));
        }
        replicas.iter_mut().for_each(|it| sent.iter().for_each(|sent| it.apply(sent)));
    }
    collect_thrice(&mut replicas[0]);
    assert!(
        replicas[0].bytes().len() < 3 * 3000 + (16 << 10),
        "{} bytes with its ids",
        replicas[0].bytes().len()
    );
}

/// Ann adds at east behind a cut, and then makes so many changes at west, where Bob reads. Gives his token.
fn changed_by_a_session_that_is_ahead(count: u64) -> (Replica, Token) {
    let ([mut west, mut east], mut anns) = ([1, 2].map(Replica::list_of_format_6), Token::default());
    let add = send(&mut east, &change(1, 7), &mut anns).unwrap();
    (2..count + 2)
        .for_each(|serial| _ = send(&mut west, &change(serial, [3, -1][serial as usize % 2]), &mut anns));
    west.everywhere = west.have.clone();
    let bobs = west.read(Token::default()).unwrap();
    west.apply(&add);
    (0..2).for_each(|_| collect_thrice(&mut west));
    (west, bobs)
}

#[test]
fn an_add_is_not_sealed_for_the_decreases_whose_replica_lacked_it() {
    let (mut west, token) = changed_by_a_session_that_is_ahead(1000);
    west.submit(&sealed(9999, &[REMOVE]), &token).unwrap();
    assert_eq!(west.shown().quantity("milk"), 7);
}

#[test]
fn but_it_is_once_it_keeps_over_2048_edits_from_being_summed() {
    let (mut west, token) = changed_by_a_session_that_is_ahead(5000);
    assert!(west.bytes().len() < 3 * 5000 + (16 << 10), "{} bytes with its ids", west.bytes().len());
    assert_eq!(west.submit(&sealed(9999, &[REMOVE]), &token).err(), Some(Rejected::TokenTooOld));
    assert_eq!(west.shown().quantity("milk"), 5007);
}

#[test]
fn an_item_that_a_thousand_incarnations_have_changed_stays_small_and_miscounts_no_old_token() {
    let (mut list, mut tokens) = (Replica::list_of_format_6(1), Vec::new());
    for nth in 0..1000 {
        list.origin = Origin(100 + nth);
        for (serial, by) in (4 * nth + 10..).zip([2, -1, 2, -1]) {
            let request = EditRequest { is_first_copy: true, only_seen: false, ..change(serial, by) };
            list.submit(&request, &Token::default()).unwrap();
        }
        list.everywhere = list.have.clone();
        tokens.push(list.read(Token::default()).unwrap());
        list.collect(16);
        list.take(&Entry { retired: Some(list.frontier().seen), ..list.entry() });
    }
    assert!(list.bytes().len() < 3 * 4000 + (6 << 10), "{} bytes with its ids", list.bytes().len());
    for (nth, token) in tokens.iter().enumerate() {
        let (mut list, lacked) = (list.clone(), 4 * (999 - nth as i64));
        let refusal = list.submit(&sealed(9999, &[REMOVE]), token).err();
        assert!(refusal.is_none() || refusal == Some(Rejected::TokenTooOld) && lacked >= 16);
        assert_eq!(list.shown().quantity("milk"), if refusal.is_none() { lacked / 2 } else { 2000 });
    }
}

/// Ann adds behind a cut, and edits on until her token knows that add only by its dot. Then she decreases at west.
#[test]
fn a_resent_decrease_takes_its_resent_add_or_is_refused() {
    for (bobs, due) in [(0, Ok(2)), (1000, Err(Rejected::TokenTooOld))] {
        let ([mut west, mut east], mut token) = ([1, 2].map(Replica::list_of_format_6), Token::default());
        let (add, decrease) = (change(1, 5), change(99, -3));
        send(&mut east, &add, &mut token);
        let first_answer = token.clone();
        for serial in 2..40 {
            send(&mut east, &sealed(serial, &[Edit::Add { item: "eggs", quantity: 1 }]), &mut token);
        }
        let before = token.clone();
        send(&mut west, &decrease, &mut token);
        changes(&mut west, [1, 1], bobs);
        let cut = Cut { seen: west.have.clone(), unsummed: Some(256), ..Cut::default() };
        west.take(&Entry { cut: Some(cut), ..west.entry() });

        let after = Vec::from_iter(add.id);
        west.submit(&EditRequest { answered: Some(first_answer.into()), ..add }, &Token::default()).unwrap();
        let resent = west.submit(&EditRequest { answered: Some(token.into()), after, ..decrease }, &before);
        assert_eq!(resent.map(|_| west.shown().quantity("milk") - bobs as i64), due);
    }
}
