//! What a session has been told, and how each request gets its share of that.

use std::collections::HashSet;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use trellis_api::request::Call;

use crate::backlog::Backlog;
use crate::clock::Clock;
use crate::edit::effects::{has_a_decrease, has_an_addition};
use crate::edit::log::{Entry, Log};
use crate::edit::order::{Order, Turn};
use crate::edit::replays::{Repeat, Replays};
use crate::edit::resending::Copies;
use crate::edit::unanswered::Unanswered;
use crate::parts::{as_foreign, edit_of, encloses, needs_nothing, needs_of, sees_nothing};
use crate::trials::{self, Ends, Trial, Trials};
use crate::unshown::Unshown;
use crate::{CallExt, Error, Sent, Tokens};

/// Every concurrent answer leaves a token, and every later request would carry them all: after a stall, the square
/// of the calls under way. Beyond this many, a node is first asked to make one of them.
pub(crate) const MAX_TOKENS_SENT: usize = 32;
/// Well under the limit of a request.
const MAX_JOINED_BYTES: usize = 256 << 10;
const MAX_WAIT_FOR_RESCUE: Duration = Duration::from_secs(2);
const MAX_WATCH_TURN: Duration = Duration::from_secs(1);

/// Shared by the clones of a session, and by its watches.
#[derive(Default)]
pub(crate) struct Past {
    state: Mutex<State>,
    /// The last join, and the mark up to which it covers. Those who need one queue here.
    joined: tokio::sync::Mutex<(String, Sent)>,
    /// Stranded calls queue here, so that one rescue runs at a time.
    pub rescue: tokio::sync::Mutex<Option<Box<Copies>>>,
    /// How many calls of edits have had their turn, and not ended.
    pub edits_out: AtomicUsize,
    log: Mutex<Log>,
    watch_turn_ended: Notify,
}

/// What a session had when an edit was called.
pub(crate) struct Start {
    pub token: Arc<str>,
    pub answers: u64,
    pub showings: u64,
    pub has_seen: bool,
}

#[derive(Default)]
struct State {
    tokens: Tokens,
    /// The caller has been shown a list, or has given a token.
    has_seen: bool,
    /// The tokens that it has dropped, as for its outbox's watch, until a call has failed for that.
    untold_loss: Option<String>,
    backlog: Backlog,
    unshown: Unshown,
    lists_given: u64,
    order: Order,
    replays: Replays,
    /// How often it may have come to see more than its own edits.
    showings: u64,
    /// The calls of a burst share one text of the tokens, which may be long.
    last_text: Option<((Sent, usize), Weak<str>)>,
    /// A request with an earlier mark has needed the copies that a rescue has since replaced.
    rescued_at: Sent,
    trials: Trials,
    /// The answered edits that later ones must name until a list shows them, with the marks of their answers.
    to_name: Vec<(String, Sent)>,
    /// The last list has covered the marks up to this.
    shown: Sent,
    watch_turn_until: Option<Instant>,
}

impl Past {
    pub fn token(&self) -> String {
        self.state().tokens.send().0
    }

    pub fn start(&self, log: &Log) -> Start {
        let mut state = self.state();
        let key = (state.tokens.mark(), state.tokens.count());
        let last = state.last_text.as_ref().filter(|it| it.0 == key).and_then(|it| it.1.upgrade());
        let token = last.unwrap_or_else(|| state.tokens.send().0.into());
        state.last_text = Some((key, Arc::downgrade(&token)));
        Start { token, answers: log.answers(), showings: state.showings, has_seen: state.has_seen }
    }

    pub fn showings(&self) -> u64 {
        self.state().showings
    }

    /// For the answer to an edit that has gone again with its node's token.
    pub fn note_refreshed(&self, token: &str) {
        let mut state = self.state();
        state.replays.note_answer(token, false, false);
        state.showings += 1;
    }

    /// Takes in what another session has seen.
    pub fn resume(&self, token: &str) {
        let (mut log, mut state) = (self.log(), self.state());
        log.note_resumed(token, "");
        log.is_resumed |= !token.is_empty();
        log.may_have_edited = true;
        state.take(Sent::default(), token, false);
        state.replays.note_resumed(token);
        state.has_seen = true;
    }

    pub fn need(&self, tokens: &str) {
        self.state().take(Sent::default(), tokens, false);
    }

    /// The token of an outbox's list stands for the needs before it if the store has taken that. Otherwise nobody needs it.
    pub fn note_stored(&self, watched: &str, stored: &str) {
        let (tokens, token) = (&mut self.state().tokens, needs_of(watched));
        if watched == stored {
            tokens.drop_before(&token, sees_nothing);
        } else if !stored.contains(watched) {
            tokens.drop_if(|it| sees_nothing(it) && it == token);
        }
    }

    /// Takes a token that needs nothing.
    pub fn see(&self, token: &str) {
        if needs_nothing(token) {
            self.state().take(Sent::default(), token, false);
        }
    }

    /// Drops tokens of that kind, which a later one covers.
    pub fn drop_sights(&self, covered: &HashSet<String>) {
        self.state().tokens.drop_if(|it| needs_nothing(it) && covered.contains(it));
    }

    pub fn note_list(&self, token: &str) {
        self.state().note_list(token);
    }

    pub fn replays<T>(&self, with: impl FnOnce(&mut Replays) -> T) -> T {
        with(&mut self.state().replays)
    }

    /// Those that an edit under this id has seen.
    pub fn see_repeats(&self, given: Option<&str>, clock: &Clock) {
        let mut state = self.state();
        let count = state.replays.repeats_before(given, clock);
        state.see_repeats(count);
    }

    /// Whether its tokens would take much of a request.
    pub fn is_crowded(&self) -> bool {
        self.state().tokens.size() > MAX_JOINED_BYTES
    }

    pub fn has_seen(&self) -> bool {
        self.state().has_seen
    }

    /// How many lists the caller has got from the session, rather than from an outbox.
    pub fn lists_given(&self) -> u64 {
        self.state().lists_given
    }

    pub fn note_list_given(&self) {
        self.state().lists_given += 1;
    }

    pub fn join_order(&self, edit: &Call) -> Turn {
        self.state().order.join(edit)
    }

    pub fn log(&self) -> MutexGuard<'_, Log> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn forget(&self) {
        let everything = self.state().tokens.mark();
        self.lose(everything);
        self.log().clear();
    }

    /// Drops the tokens that no node will ever honour again. Those that have come since are good.
    pub fn lose(&self, sent: Sent) {
        if self.state().lose(sent) {
            self.log().clear();
        }
    }

    pub fn check_loss(&self) -> Result<(), trellis_api::Error> {
        let why = "no replica has all that this session had made or seen, so it starts afresh; read the list";
        match self.state().untold_loss.is_some() {
            true => Err(trellis_api::Error::new(trellis_api::ErrorCode::SessionLost, why)),
            false => Ok(()),
        }
    }

    pub fn note_told(&self, error: &trellis_api::Error) {
        self.state().untold_loss.take_if(|_| error.code() == trellis_api::ErrorCode::SessionLost);
    }

    pub fn untold_loss(&self) -> Option<String> {
        self.state().untold_loss.clone()
    }

    /// By the caller's wish, so that no call need fail.
    pub fn start_afresh(&self) {
        let (mut log, mut state) = (self.log(), self.state());
        let everything = state.tokens.mark();
        state.lose(everything);
        state.untold_loss = None;
        log.clear();
        log.times_forgotten += 1;
    }

    pub fn unshown<T>(&self, with: impl FnOnce(&mut Unshown) -> T) -> T {
        with(&mut self.state().unshown)
    }

    pub fn backlog<T>(&self, with: impl FnOnce(&mut Backlog) -> T) -> T {
        with(&mut self.state().backlog)
    }

    /// A short text that covers all the answers so far. `join` asks a node for one token in place of many.
    pub async fn to_send<F>(&self, join: impl Fn(String) -> F) -> Result<(String, Sent), Error>
    where
        F: Future<Output = Result<String, Error>>,
    {
        let needed = match &self.state().tokens {
            few if few.count() <= MAX_TOKENS_SENT => return Ok(few.send()),
            many => many.mark(),
        };
        let mut joined = self.joined.lock().await;
        if joined.1 < needed {
            let mut left = self.state().tokens.clone();
            let sent = left.mark();
            while left.count() > 1 {
                let (piece, last) = left.oldest(MAX_JOINED_BYTES);
                let is_lost = |error: &Error| error.last().code() == trellis_api::ErrorCode::SessionLost;
                let token =
                    join(piece).await.inspect_err(|error| _ = is_lost(error).then(|| self.lose(sent)))?;
                left.replace_sent(last, &token);
                // At once, since the next piece may run out of time.
                self.state().tokens.replace_sent(last, &token);
            }
            *joined = left.send();
        }
        Ok(joined.clone())
    }

    /// Takes the token of an answer that is about to be handed to the caller.
    pub async fn answered(&self, sent: Sent, token: &str, shows_list: bool, was_retried: bool) {
        self.let_watch_show().await;
        let (mut log, mut state) = (self.log(), self.state());
        state.take(sent, token, shows_list && !encloses(token));
        state.lists_given += u64::from(shows_list);
        state.replays.note_answer(token, shows_list, was_retried);
        let excess = state.replays.excess_repeats();
        state.see_repeats(excess);
        state.drop_shown(&mut log);
    }

    /// The same for an edit. Whoever finds it in the token finds it in the log, and the other way round.
    /// One that another session has sealed comes with its place in this one's order.
    pub async fn edit_answered(
        &self,
        sent: Sent,
        token: &str,
        entry: Entry,
        foreign_place: Option<u64>,
        is_aside: bool,
    ) {
        self.let_watch_show().await;
        let (mut log, edit) = (self.log(), entry.edit.clone());
        log.may_have_edited |= !sees_nothing(token);
        // The caller has not been shown what a foreign edit's token has seen, such as the adds beneath a decrease.
        let (id, foreign) = (edit.id().unwrap_or_default(), foreign_place.map(|_| as_foreign(token)));
        let (sent, token) = foreign.as_deref().map_or((sent, token), |it| (Sent::default(), it));
        let is_seen = foreign.is_some() && !has_a_decrease(&edit);
        let to_name = foreign_place.filter(|_| !is_seen && sees_nothing(token) && has_an_addition(&edit));
        let mut state = self.state();
        state.tokens.answered(sent, token);
        if let Some(place) = to_name {
            log.note_unanswered(Unanswered { entry: entry.clone(), place, doubt: None, is_refused: false });
            let mark = state.tokens.mark();
            state.to_name.push((id.into(), mark));
        }
        drop(state);
        log.note_answer(entry, token, is_aside || to_name.is_some());
        // A token of format 4 takes the preparer's edits for the session's, though a rescue cannot send them.
        if foreign.is_some() && !sees_nothing(token) {
            log.keep_token_of(id);
        }
        if is_seen || log.known_queued.contains(id) {
            self.see(&edit_of(token));
            log.note_seen(id);
        }
    }

    pub fn begin_trial(&self) -> Trial {
        self.state().trials.begin()
    }

    pub fn ends_of_trials(&self) -> Ends {
        self.state().trials.ends(|| trials::MAX_WAIT)
    }

    /// The same for an edit that is about to leave.
    pub fn ends_of_trials_before(&self, deadline: Instant) -> Ends {
        self.state().trials.ends(|| trials::short_wait(MAX_WAIT_FOR_RESCUE, deadline))
    }

    /// A call has been answered that carried a rescue's tokens in place of those up to `sent`.
    pub fn note_rescued(&self, sent: Sent) {
        let mut state = self.state();
        if sent >= state.rescued_at {
            state.rescued_at = state.tokens.mark();
        }
    }

    pub fn was_rescued_since(&self, sent: Sent) -> bool {
        sent < self.state().rescued_at
    }

    async fn let_watch_show(&self) {
        let turn_ended = self.watch_turn_ended.notified();
        let turn = self.state().watch_turn_until;
        if let Some(until) = turn {
            let _ = tokio::time::timeout_at(until.into(), turn_ended).await;
        }
    }

    /// Whether a stream that covers `sent` and `last` covers every answer so far.
    pub fn is_covered(&self, sent: Sent, last: &str) -> bool {
        self.state().tokens.has_only_since(sent, &[last])
    }

    /// Takes the token of such a stream's next list, unless that may be older than an answer. Gives the new mark.
    pub fn watched(
        &self,
        sent: Sent,
        last: &str,
        token: &str,
        shows_list: bool,
        is_given: bool,
    ) -> Option<Sent> {
        let (mut log, mut state) = (self.log(), self.state());
        state.tokens.has_only_since(sent, &[last, token]).then(|| {
            let (everything, needs) = (state.tokens.mark(), needs_of(token));
            if is_given || needs == token {
                state.take(everything, token, shows_list && is_given);
            } else {
                state.take(Sent::default(), &needs, false);
            }
            state.drop_shown(&mut log);
            state.tokens.mark()
        })
    }

    /// Holds answers back for a moment, so that a watch which they keep overtaking can show a list.
    pub fn give_watch_a_turn(self: &Arc<Self>) -> WatchTurn {
        self.state().watch_turn_until = Some(Instant::now() + MAX_WATCH_TURN);
        WatchTurn(self.clone())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn take(&mut self, sent: Sent, token: &str, shows_list: bool) {
        self.tokens.answered(sent, token);
        self.showings += u64::from(!sees_nothing(token));
        if shows_list {
            self.shown = self.shown.max(sent);
            self.note_list(token);
        }
    }

    fn note_list(&mut self, token: &str) {
        self.has_seen = true;
        let repeats = self.replays.note_list(token);
        self.see_all(repeats);
    }

    fn see_repeats(&mut self, count: usize) {
        if count > 0 {
            let repeats = self.replays.release(count, &self.tokens.send().0);
            self.see_all(repeats);
        }
    }

    fn see_all(&mut self, repeats: Vec<Repeat>) {
        for repeat in repeats {
            self.take(Sent::default(), &repeat.sight, false);
            self.has_seen |= repeat.shows_list;
        }
    }

    fn drop_shown(&mut self, log: &mut Log) {
        for (id, _) in self.to_name.extract_if(.., |(_, mark)| *mark <= self.shown) {
            log.note_shown(&id);
        }
    }

    /// Says whether any of those tokens was still held.
    fn lose(&mut self, sent: Sent) -> bool {
        let (held, token) = (self.tokens.count(), self.tokens.send().0);
        self.tokens.drop_sent(sent);
        let has_lost = self.tokens.count() < held;
        if has_lost {
            self.untold_loss = Some(token);
            (self.has_seen, self.replays) = Default::default();
        }
        has_lost
    }
}

pub(crate) struct WatchTurn(Arc<Past>);

impl Drop for WatchTurn {
    fn drop(&mut self) {
        self.0.state().watch_turn_until = None;
        self.0.watch_turn_ended.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn one_join_serves_all_who_waited_for_it_and_keeps_the_answers_that_came_meanwhile() {
        let (past, joins) = (Past::default(), Cell::new(0));
        for number in 0..100 {
            past.answered(Sent::default(), &format!("t{number}"), false, false).await;
        }
        let join = async |tokens: String| {
            joins.set(joins.get() + 1);
            tokio::task::yield_now().await;
            past.answered(Sent::default(), "meanwhile", false, false).await;
            Ok(format!("all{}", tokens.split(',').count()))
        };
        let (first, second) = tokio::join!(past.to_send(join), past.to_send(join));
        assert_eq!((first.unwrap().0, second.unwrap().0, joins.get()), ("all100".into(), "all100".into(), 1));
        assert_eq!(past.token(), "all100,meanwhile");
    }

    #[tokio::test]
    async fn a_late_session_lost_spares_what_has_been_seen_since() {
        let past = Past::default();
        past.answered(Sent::default(), "old", true, false).await;
        let doomed = past.state().tokens.mark();
        past.lose(doomed);
        assert!(past.token().is_empty() && !past.has_seen());
        past.answered(doomed, "new", true, false).await;
        past.lose(doomed);
        assert_eq!((past.token(), past.has_seen()), ("new".into(), true));
    }
}
