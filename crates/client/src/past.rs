//! What a session has been told, and how each request gets its share of that.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use uuid::Uuid;

use crate::terms::Handover;
use crate::{Error, Sent, Tokens};

/// Every concurrent answer leaves a token, and every later request would carry them all: after a stall, the square
/// of the calls under way. Beyond this many, a node is first asked to make one of them.
const MAX_TOKENS_SENT: usize = 32;
/// Well under the limit of a request.
const MAX_JOINED_BYTES: usize = 256 << 10;
const MAX_WATCH_TURN: Duration = Duration::from_secs(1);

/// Shared by the clones of a session, and by its watches.
#[derive(Default)]
pub(crate) struct Past {
    state: Mutex<State>,
    /// The last join, and the mark up to which it covers. Those who need one queue here.
    joined: tokio::sync::Mutex<(String, Sent)>,
    /// The last list that was read only for `only_seen`, and when.
    glanced: tokio::sync::Mutex<Option<(String, Instant)>>,
    watch_turn_ended: Notify,
}

#[derive(Default)]
struct State {
    tokens: Tokens,
    /// The token of the last list that the caller was given, and the mark by which the session had it. The list of a
    /// slow call may be older than one that came before it, so those of concurrent calls stay beside it.
    shown: VecDeque<(Arc<str>, Sent)>,
    /// The tokens that the caller gave.
    resumed: Option<Arc<str>>,
    /// A request that left before this mark may lack what `resumed` covers.
    resumed_mark: Sent,
    /// The edits in doubt that came with them.
    handovers: Vec<Handover>,
    writer: Option<Arc<str>>,
    edits: u64,
    has_edited: bool,
    /// When a repeated ordered operation last showed a later list than it had at first, or another session's edit was settled.
    replayed: Option<Instant>,
    watch_turn_until: Option<Instant>,
}

/// An edit's place in its session.
pub(crate) struct Place {
    pub writer: Arc<str>,
    pub number: u64,
    pub shown: Shown,
}

/// What the caller knew of the list when it made an edit.
#[derive(Debug, PartialEq)]
pub(crate) enum Shown {
    Nothing,
    /// No list, but the caller gave this token.
    Resumed(Arc<str>),
    Lists(Arc<str>),
    /// More concurrent lists than a request should name. The session's own token covers them.
    Many,
}

impl Past {
    pub fn token(&self) -> String {
        self.state().tokens.send().0
    }

    pub fn resume(&self, token: &str) {
        let mut state = self.state();
        let mut has_more = false;
        for part in token.split(',').filter(|part| !part.is_empty()) {
            match Handover::parse(part) {
                Some(handover) => state.handovers.push(handover),
                None => {
                    state.tokens.join(part);
                    has_more = true;
                }
            }
        }
        if has_more {
            state.outgrow_shown();
        }
    }

    pub fn handover(&self, id: Uuid) -> Option<Handover> {
        self.state().handovers.iter().find(|handover| handover.id == id).cloned()
    }

    /// Notes an answered edit, which another session may have numbered.
    pub fn take_edit_of(&self, writer: &str) {
        let mut state = self.state();
        state.has_edited = true;
        if state.writer.as_deref() != Some(writer) {
            state.outgrow_shown();
            // The session's token covers all that the replica has by now, so an older edit must not go by it.
            state.replayed = Some(Instant::now());
        }
    }

    /// Whether some edit of the session has been answered.
    pub fn has_edited(&self) -> bool {
        self.state().has_edited
    }

    pub fn note_replay(&self) {
        self.state().replayed = Some(Instant::now());
    }

    pub fn since_replay(&self) -> Option<Duration> {
        self.state().replayed.map(|at| at.elapsed())
    }

    pub fn forget(&self) {
        let mut state = self.state();
        let everything = state.tokens.mark();
        state.lose(everything);
    }

    /// Drops the tokens that no node will ever honour again. Those that have come since are good.
    pub fn lose(&self, sent: Sent) {
        self.state().lose(sent);
    }

    pub fn place_edit(&self) -> Place {
        let mut state = self.state();
        state.edits += 1;
        let writer =
            state.writer.get_or_insert_with(|| format!("{:016x}", rand::random::<u64>()).into()).clone();
        let shown = match state.shown.len() {
            0 => state.resumed.clone().map_or(Shown::Nothing, Shown::Resumed),
            1 => Shown::Lists(state.shown[0].0.clone()),
            2..=MAX_TOKENS_SENT => {
                Shown::Lists(Vec::from_iter(state.shown.iter().map(|it| &*it.0)).join(",").into())
            }
            _ => Shown::Many,
        };
        Place { writer, number: state.edits, shown }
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
            let (mut text, sent) = self.state().tokens.send();
            while text.contains(',') {
                let end = text.match_indices(',').map(|(at, _)| at).find(|at| *at > MAX_JOINED_BYTES);
                let rest = text.split_off(end.unwrap_or(text.len()));
                let is_lost = |error: &Error| error.last().code() == trellis_api::ErrorCode::SessionLost;
                text = join(text).await.inspect_err(|error| _ = is_lost(error).then(|| self.lose(sent)))?
                    + &rest;
            }
            self.state().tokens.replace_sent(sent, &text);
            *joined = (text, sent);
        }
        Ok(joined.clone())
    }

    /// The token of the list as some replica had it at most `max_age` ago. It is empty if `read` fails.
    pub async fn glance(&self, read: impl Future<Output = Option<String>>, max_age: Duration) -> String {
        let asked = Instant::now();
        let mut glanced = self.glanced.lock().await;
        if let Some((token, _)) = glanced.as_ref().filter(|(_, at)| *at + max_age >= asked) {
            return token.clone();
        }
        let began = Instant::now();
        // A read that fails does so for all who have waited for it.
        let latest = read.await.map_or_else(|| (String::new(), Instant::now()), |token| (token, began));
        glanced.insert(latest).0.clone()
    }

    /// Takes the token of an answer that is about to be handed to the caller.
    pub async fn answered(&self, sent: Sent, token: &str, shows_list: bool) {
        let turn_ended = self.watch_turn_ended.notified();
        let turn = self.state().watch_turn_until;
        if let Some(until) = turn {
            let _ = tokio::time::timeout_at(until.into(), turn_ended).await;
        }
        self.state().take(sent, token, shows_list);
    }

    /// Whether a stream that covers `sent` and `last` covers every answer so far.
    pub fn is_covered(&self, sent: Sent, last: &str) -> bool {
        self.state().tokens.has_only_since(sent, &[last])
    }

    /// Takes the token of such a stream's next list, unless that may be older than an answer. Gives the new mark.
    pub fn watched(&self, sent: Sent, last: &str, token: &str, shows_list: bool) -> Option<Sent> {
        let mut state = self.state();
        state.tokens.has_only_since(sent, &[last, token]).then(|| {
            let everything = state.tokens.mark();
            state.take(everything, token, shows_list);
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
        if shows_list {
            self.drop_shown(sent);
            let shown: Arc<str> = match self.resumed.as_ref().filter(|_| sent < self.resumed_mark) {
                Some(resumed) => format!("{resumed},{token}").into(),
                None => token.into(),
            };
            if self.shown.back().is_none_or(|(last, _)| *last != shown) {
                self.shown.push_back((shown, self.tokens.mark()));
            }
        }
    }

    /// The session now knows of edits that neither the lists it was shown nor its own writer's numbers cover.
    fn outgrow_shown(&mut self) {
        self.shown.clear();
        self.resumed = Some(self.tokens.send().0.into());
        self.resumed_mark = self.tokens.mark();
    }

    fn lose(&mut self, sent: Sent) {
        self.tokens.drop_sent(sent);
        self.drop_shown(sent);
        self.resumed = None;
    }

    fn drop_shown(&mut self, sent: Sent) {
        self.shown.drain(..self.shown.partition_point(|(_, mark)| *mark <= sent));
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
            past.answered(Sent::default(), &format!("t{number}"), false).await;
        }
        let join = async |tokens: String| {
            joins.set(joins.get() + 1);
            tokio::task::yield_now().await;
            past.answered(Sent::default(), "meanwhile", false).await;
            Ok(format!("all{}", tokens.split(',').count()))
        };
        let (first, second) = tokio::join!(past.to_send(join), past.to_send(join));
        assert_eq!((first.unwrap().0, second.unwrap().0, joins.get()), ("all100".into(), "all100".into(), 1));
        assert_eq!(past.token(), "all100,meanwhile");
    }

    #[tokio::test]
    async fn one_read_serves_all_who_asked_before_it_began() {
        let (past, reads) = (Past::default(), Cell::new(0));
        let read = async || {
            reads.set(reads.get() + 1);
            std::thread::sleep(Duration::from_millis(1));
            tokio::task::yield_now().await;
            Some(reads.get().to_string())
        };
        let glance = || past.glance(read(), Duration::ZERO);
        assert_eq!(tokio::join!(glance(), glance(), glance()), ("1".into(), "2".into(), "2".into()));
        assert_eq!(past.glance(read(), Duration::from_secs(3600)).await, "2");
    }

    #[tokio::test]
    async fn a_list_that_was_asked_for_before_another_writers_edit_does_not_hide_it_from_a_repeated_remove() {
        let past = Past::default();
        past.resume("opened");
        let before = past.state().tokens.mark();
        past.answered(before, "added", false).await;
        past.take_edit_of("another writer");
        past.answered(before, "older", true).await;
        assert_eq!(past.place_edit().shown, Shown::Lists("added,older".into()));
        let after = past.state().tokens.mark();
        past.answered(after, "newer", true).await;
        assert_eq!(past.place_edit().shown, Shown::Lists("newer".into()));
    }

    #[tokio::test]
    async fn a_late_session_lost_spares_what_has_been_seen_since() {
        let past = Past::default();
        past.answered(Sent::default(), "old", true).await;
        let doomed = past.state().tokens.mark();
        past.lose(doomed);
        assert!(past.token().is_empty() && past.place_edit().shown == Shown::Nothing);
        past.answered(doomed, "new", true).await;
        past.lose(doomed);
        assert_eq!((past.token(), past.place_edit().shown), ("new".into(), Shown::Lists("new".into())));
    }
}
