//! The sessions of one thread, and what each does next.
//!
//! Every session is equally busy, and a list is as popular as the number of sessions that open it. A call goes to
//! a session drawn at random, except where shoppers act in sequence: most claims follow straight on the same
//! shopper's add or claim, and a release comes from one who has won.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{
    AddRequest, ChangeRequest, CheckoutRequest, ClaimRequest, ReadRequest, ReleaseRequest, RemoveRequest,
    SetRequest, Verdict,
};
use trellis_client::{CallExt, Finished, Sent, Tokens};

use super::diary::Diary;
use super::openings::Openings;
use super::rescue::Answered;
use super::{Books, CALLS_PER_MISS, Caller, Draft, UnderWay, verdict_of};
use crate::ledger::{Intent, Ledger, NO_ITEM, NOBODY, Past, Ticket};
use crate::names;
use crate::plan::Plan;
use crate::population::MOST_QUANTITY;
use crate::prefetch::prefetch;
use crate::report::Op;
use crate::threads::Thread;

const REMEMBERED: usize = 1024;
/// How many sessions are asked for a free item before one makes a claim that must fail.
const TRIES: usize = 8;
/// The longest that there is. A ledger knows nothing of claims that end by themselves.
const TIMED_CLAIM_S: u32 = 604_800;

#[derive(Default)]
struct Session {
    /// `NOBODY` until the slot is first used.
    number: u32,
    ledger: u32,
    ends: Duration,
    tokens: Tokens,
    past: Past,
    diary: Option<Box<Diary>>,
}

/// Something that a session did a moment ago.
#[derive(Clone, Copy)]
struct Recent {
    slot: u32,
    session: u32,
    serial: u32,
}

pub struct Shoppers<'a> {
    plan: &'a Plan,
    openings: Openings<'a>,
    rng: SmallRng,
    sessions: Vec<Session>,
    /// The slots that the next draws will give.
    upcoming: VecDeque<u32>,
    opened: u32,
    added: VecDeque<Recent>,
    claimed: VecDeque<Recent>,
    won: VecDeque<Recent>,
}

impl<'a> Shoppers<'a> {
    pub fn new(plan: &'a Plan, thread: Thread, mut rng: SmallRng) -> Self {
        let count = (f64::from(plan.scenario.sessions.count) * thread.share(plan)).ceil() as usize;
        let sessions = std::iter::repeat_with(Session::default).take(count).collect();
        let (added, claimed, won) = Default::default();
        let upcoming = (0..3 * CALLS_PER_MISS).map(|_| rng.random_range(0..count) as u32).collect();
        Self {
            plan,
            openings: Openings::new(plan, thread),
            rng,
            sessions,
            upcoming,
            opened: 0,
            added,
            claimed,
            won,
        }
    }

    /// About how many sessions will have been opened after this long.
    pub fn sessions_within(&self, time: Duration) -> usize {
        let lives = 1.5 + time.as_secs_f64() / f64::from(self.plan.scenario.sessions.mean_life_s);
        (self.sessions.len() as f64 * lives).min(f64::from(self.plan.population.count)) as usize
    }

    pub(super) fn draft(&mut self, op: Op, now: Duration, books: &mut Books) -> Draft {
        let (slot, serial) = match op {
            Op::Claim => self.choose_claim(now, books),
            Op::Release => self.choose_release(now, books),
            Op::Edit | Op::Read | Op::Checkout => (self.any_session(now, books), NO_ITEM),
        };
        let Session { number, ledger: index, past, .. } = self.sessions[slot as usize];
        let ledger = books.ledger(index);
        let (list, shopper) = (String::from(ledger.list.as_str()), || names::shopper(number));
        let (intent, mut call) = match op {
            Op::Read => (Intent::Read, Call::Read(ReadRequest { list, ..Default::default() })),
            Op::Edit => self.choose_edit(ledger, list),
            Op::Claim => {
                let (item, shopper, sync) =
                    (ledger.item_name(serial), shopper(), self.plan.scenario.mix.sync());
                let timed = self.plan.scenario.mix.timed_claims;
                let for_s = (timed > 0.0 && self.rng.random_bool(timed)).then_some(TIMED_CLAIM_S);
                (
                    Intent::Claim { serial },
                    Call::Claim(ClaimRequest { list, item, shopper, sync, for_s, ..Default::default() }),
                )
            }
            Op::Release => {
                let (item, shopper) = (ledger.item_name(serial), shopper());
                (
                    Intent::Release { serial },
                    Call::Release(ReleaseRequest { list, item, shopper, ..Default::default() }),
                )
            }
            Op::Checkout => {
                let (round, shopper) = (ledger.round, shopper());
                (
                    Intent::Checkout { round },
                    Call::Checkout(CheckoutRequest { list, round, shopper, ..Default::default() }),
                )
            }
        };
        let (token, sent) = self.sessions[slot as usize].tokens.send();
        *call.token_mut() = token;
        let ticket = ledger.send(intent, number, past);
        Draft { call, ledger: index, ticket, caller: Caller::Session { slot, sent } }
    }

    /// A session drawn at random. One that has ended gives its place to a new one, on another list.
    fn any_session(&mut self, now: Duration, books: &mut Books) -> u32 {
        let slot = self.draw_slot(books);
        let session = &mut self.sessions[slot];
        if session.ends <= now {
            let (population, side) = (&self.plan.population, self.openings.draw(&mut self.rng));
            let mut life =
                f64::from(self.plan.scenario.sessions.mean_life_s) * self.rng.random_range(0.5..1.5);
            if session.number == NOBODY {
                // The first sessions are met in mid-life, so that new ones open at a steady rate from the start.
                life *= self.rng.random::<f64>();
            }
            self.opened += 1;
            let (ledger, ends) = (books.open(population, side), now + Duration::from_secs_f64(life));
            *session = Session { number: self.opened, ledger, ends, ..Session::default() };
        }
        slot as u32
    }

    pub fn prefetch(&self, slot: u32) {
        prefetch(&self.sessions[slot as usize]);
    }

    /// Once the session itself has arrived.
    pub fn prefetch_token(&self, slot: u32) {
        prefetch(self.sessions[slot as usize].tokens.newest());
    }

    fn draw_slot(&mut self, books: &Books) -> usize {
        let drawn = self.rng.random_range(0..self.sessions.len());
        prefetch(&self.sessions[drawn]);
        self.upcoming.push_back(drawn as u32);
        let ledger_of =
            |at: usize| books.ledgers.get(self.sessions[self.upcoming[at] as usize].ledger as usize);
        ledger_of(2 * CALLS_PER_MISS).into_iter().for_each(prefetch);
        ledger_of(CALLS_PER_MISS).into_iter().for_each(Ledger::prefetch_items);
        self.prefetch_token(self.upcoming[2 * CALLS_PER_MISS]);
        self.upcoming.pop_front().expect("one was just added") as usize
    }

    fn choose_edit(&mut self, ledger: &mut Ledger, list: String) -> (Intent, Call) {
        let (mix, draw) = (&self.plan.scenario.mix, self.rng.random::<f64>());
        let keeps_size = draw < mix.changes + mix.sets;
        let shrinks = ledger.size() + usize::from(self.rng.random::<bool>()) > ledger.target.into();
        let Some(old) = ledger.pick_present(&mut self.rng).filter(|_| keeps_size || shrinks) else {
            let (serial, quantity) = (ledger.new_serial(), self.rng.random_range(1..=MOST_QUANTITY));
            let add = AddRequest {
                list,
                item: ledger.item_name(serial),
                quantity: Some(quantity.into()),
                ..Default::default()
            };
            return (Intent::Edit { serial, quantity, replaces: false }, Call::Add(add));
        };
        let item = ledger.item_name(old.serial);
        let other = (old.quantity + self.rng.random_range(0..MOST_QUANTITY - 1)) % MOST_QUANTITY + 1;
        let hides = !keeps_size && mix.hides > 0.0 && self.rng.random::<f64>() < mix.hides;
        let (other, is_change) = if hides { (0, true) } else { (other, draw < mix.changes) };
        let (quantity, call) = if is_change {
            (
                other,
                Call::Change(ChangeRequest {
                    list,
                    item,
                    by: (other - old.quantity).into(),
                    ..Default::default()
                }),
            )
        } else if keeps_size {
            (other, Call::Set(SetRequest { list, item, quantity: other.into(), ..Default::default() }))
        } else {
            (0, Call::Remove(RemoveRequest { list, item, ..Default::default() }))
        };
        (Intent::Edit { serial: old.serial, quantity, replaces: !is_change }, call)
    }

    fn choose_claim(&mut self, now: Duration, books: &mut Books) -> (u32, u32) {
        let (mix, draw) = (&self.plan.scenario.mix, self.rng.random::<f64>());
        let mut follower = None;
        if draw < mix.claims_after_add {
            if let Some(add) = self.added.pop_back()
                && let Some(ledger) = self.ledger_of(add)
                && books.ledger(ledger).is_free_item(add.serial)
            {
                return (add.slot, add.serial);
            }
        } else if draw < mix.claims_after_add + mix.claims_after_claim {
            follower = self.claimed.pop_back().filter(|claim| self.ledger_of(*claim).is_some());
        }
        let mut slot = follower.map_or_else(|| self.any_session(now, books), |claim| claim.slot);
        for _ in 0..TRIES {
            if let Some(item) = books.ledger(self.sessions[slot as usize].ledger).pick_free(&mut self.rng) {
                return (slot, item.serial);
            }
            slot = self.any_session(now, books);
        }
        let taken = books.ledger(self.sessions[slot as usize].ledger).pick_present(&mut self.rng);
        (slot, taken.map_or(NO_ITEM, |item| item.serial))
    }

    fn choose_release(&mut self, now: Duration, books: &mut Books) -> (u32, u32) {
        while let Some(win) = self.won.pop_front() {
            let ledger = self.ledger_of(win).map(|ledger| books.ledger(ledger));
            if let Some(item) = ledger.and_then(|ledger| ledger.pick_held(&mut self.rng, win.session)) {
                return (win.slot, item.serial);
            }
        }
        (self.any_session(now, books), NO_ITEM)
    }

    /// `None` if that session has ended since.
    fn ledger_of(&self, recent: Recent) -> Option<u32> {
        let session = &self.sessions[recent.slot as usize];
        (session.number == recent.session).then_some(session.ledger)
    }

    /// `position` is that of its list or its outcome, or else 0.
    pub(super) fn answered(
        &mut self,
        slot: u32,
        sent: Sent,
        finished: &Finished<UnderWay>,
        position: u64,
        now: Duration,
    ) {
        let Finished { context: UnderWay { ticket, .. }, repeated, ref call, ref node, .. } = *finished;
        let Ok(answer) = &finished.result else { return };
        let session = &mut self.sessions[slot as usize];
        if session.number != ticket.session {
            return;
        }
        let recent = |serial| Recent { slot, session: ticket.session, serial };
        match ticket.intent {
            Intent::Edit { serial, .. } if matches!(call, Call::Add(_)) => {
                remember(&mut self.added, recent(serial))
            }
            Intent::Claim { serial } => {
                remember(&mut self.claimed, recent(serial));
                if verdict_of(answer) == Some(Verdict::Won) {
                    remember(&mut self.won, recent(serial));
                }
            }
            _ => {}
        }
        let token = match answer {
            Answer::Edited(edited) => &edited.token,
            Answer::Shown(shown) => &shown.token,
            Answer::Decided(decided) => &decided.token,
            _ => return,
        };
        if self.plan.scenario.has_faults() {
            let diary = session.diary.get_or_insert_default();
            self.plan
                .region_of(node.as_deref())
                .into_iter()
                .for_each(|region| diary.note_answer(region, now));
            if call.is_edit() && self.plan.scenario.can_rescue() {
                diary.note_edit(
                    session.tokens.send().1,
                    Answered { edit: call.clone(), token: token.clone() },
                );
            } else if call.is_ordered() && !repeated {
                diary.note_agreed(sent);
            }
        }
        session.tokens.answered(sent, token);
        session.past.note(position, repeated);
    }

    /// `None` if the session has ended since, or has had no answer.
    fn diary(&self, slot: u32, ticket: &Ticket) -> Option<&Diary> {
        let session = &self.sessions[slot as usize];
        session.diary.as_deref().filter(|_| session.number == ticket.session)
    }

    pub(super) fn edits_to_resend(&self, slot: u32, sent: Sent, ticket: &Ticket) -> Vec<Answered> {
        self.diary(slot, ticket).map(|diary| diary.edits_before(sent)).unwrap_or_default()
    }

    pub(super) fn last_answers(&self, slot: u32, ticket: &Ticket) -> &[Option<Duration>] {
        self.diary(slot, ticket).map_or(&[], |diary| &diary.last_answers)
    }

    /// The session's token names edits that are gone for good, so its shopper starts afresh.
    pub fn lost(&mut self, slot: u32, ticket: &Ticket) {
        let session = &mut self.sessions[slot as usize];
        if session.number == ticket.session {
            session.ends = Duration::ZERO;
        }
    }
}

fn remember(recent: &mut VecDeque<Recent>, latest: Recent) {
    if recent.len() == REMEMBERED {
        recent.pop_front();
    }
    recent.push_back(latest);
}
