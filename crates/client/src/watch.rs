//! Following a list. A watch goes where the session's reads would go, and moves when they would.
//!
//! A stream covers the token that opened it, and knows nothing of what the session is told later. So its next list
//! may be older than the session's own claim: it may have waited in a buffer, or come from a node that is cut off.
//! Tokens cannot be compared, only found equal. A list is therefore shown only if the session has had no other token
//! since the stream's last. Otherwise the stream is opened again, with the session's token.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::task::JoinHandle;
use tonic::{Status, Streaming};
use trellis_api::{ErrorCode, List, Shown, WatchRequest};

use crate::link::{Connection, lists_client};
use crate::past::WatchTurn;
use crate::streams::{Located, Shared, Streams};
use crate::trials::Ends;
use crate::{Error, Sent, Session, client, parts, retry};

/// How often a quiet watch asks whether its node is still the right one, and its stream still covers the session.
const RECHECK: Duration = Duration::from_millis(200);
/// An edit's token is usually that of the list which it makes, so that list is worth waiting for.
const CATCH_UP_WITHIN: Duration = Duration::from_millis(50);
/// A session whose answers never pause would overtake every new stream. After this long they are made to wait.
const MAX_OVERTAKEN: Duration = Duration::from_secs(1);
/// A node answers within five seconds, if only with `unknown`.
const OPEN_TIMEOUT: Duration = Duration::from_secs(6);
/// A node that has failed the watch is the last choice for this long.
const AVOID_FOR: Duration = Duration::from_secs(20);

/// All that `next` has begun is kept here and not in its future, so a caller who cancels it often loses no progress.
pub struct Watch {
    session: Session,
    /// The question where the session's reads would go, while it is with the client.
    locating: Option<Task<Option<Located>>>,
    opening: Option<Opening>,
    open: Option<Open>,
    /// The links that have failed it, and when the last did.
    avoid: (Vec<usize>, Instant),
    /// Since when no node has served it, and the last reason that a node gave.
    unserved: Option<(Instant, Option<Error>)>,
    overtaken_since: Option<Instant>,
    turn: Option<WatchTurn>,
    last_shown: Option<(Option<List>, bool)>,
    is_of_outbox: bool,
    /// A token that its lists cover, though it is not the session's.
    also: String,
}

/// The mark of the tokens that a stream was asked for with, and the node's answer.
type Asked = (Sent, Result<Latest, Status>);

struct Opening {
    connection: Connection,
    began: Instant,
    task: Task<Asked>,
}

/// Work that goes on while nobody polls the watch, so that it never sits on a lock of the session. Dropping it ends it.
struct Task<T>(JoinHandle<Result<T, Error>>);

impl<T> Task<T> {
    async fn result(&mut self) -> Result<T, Error> {
        (&mut self.0).await.map_err(|_| Error::Refused(client::stopped()))?
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// A stream that is read as its states come. Unread, it would fill the window of a connection that calls share, and a
/// slow caller would get every old state.
struct Latest {
    state: watch::Receiver<Option<Shown>>,
    reading: Task<Status>,
    _connection: Shared,
}

impl Latest {
    fn of(mut states: Streaming<Shown>, _connection: Shared) -> Self {
        let (latest, state) = watch::channel(None);
        let reading = tokio::spawn(async move {
            loop {
                match states.message().await {
                    Ok(Some(shown)) => _ = latest.send(Some(shown)),
                    Ok(None) => return Ok(Status::unavailable("the node ended the watch")),
                    Err(status) => return Ok(status),
                }
            }
        });
        Self { state, reading: Task(reading), _connection }
    }

    /// Safe to cancel. It must not be called again once it has failed.
    async fn next(&mut self) -> Result<Shown, Status> {
        match self.state.changed().await {
            Ok(()) => Ok(self.state.borrow_and_update().clone().unwrap_or_default()),
            Err(_) => Err(self.reading.result().await.unwrap_or_else(|it| it.last().clone().into())),
        }
    }
}

struct Open {
    /// The client pings only its latest connection to a node. An earlier one may be dead without a sign.
    connection: Connection,
    states: Latest,
    /// Every later state on this stream covers the session's tokens up to this mark, and `last_token`.
    covers: Sent,
    last_token: String,
    overtaken_at: Option<Instant>,
    /// A state that waits for the calls of a rescue.
    held: Option<(Shown, Ends)>,
}

impl Watch {
    pub(crate) fn new(session: Session) -> Self {
        Self {
            session,
            locating: None,
            opening: None,
            open: None,
            avoid: (Vec::new(), Instant::now()),
            unserved: None,
            overtaken_since: None,
            turn: None,
            last_shown: None,
            is_of_outbox: false,
            also: String::new(),
        }
    }

    /// Makes it give also a state that looks like the last, and let the session see none.
    pub(crate) fn of_outbox(self, also: String) -> Self {
        Self { is_of_outbox: true, also, ..self }
    }

    /// The next state of the list. It is never older than an answer that the session has had. Safe to cancel.
    ///
    /// It fails if a refusal is final, or if no node would give it a first list within the client's deadline, and may
    /// then be called again. Once it has shown a list, it outlasts any outage.
    pub async fn next(&mut self) -> Result<Shown, Error> {
        loop {
            let (avoided, began) = (self.avoid.0.len(), Instant::now());
            let error = match self.step().await {
                Ok(shown) => {
                    self.unserved = None;
                    match shown {
                        Some(shown) => return Ok(shown),
                        None => continue,
                    }
                }
                Err(error) => error,
            };
            let is_of_a_node = self.avoid.0.len() > avoided;
            let (since, refusal) = self.unserved.take().unwrap_or((began, None));
            let refusal = if is_of_a_node { Some(error.clone()) } else { refusal };
            let client = &self.session.client;
            let is_final = self.is_final(&error);
            if is_final || self.last_shown.is_none() && since.elapsed() > client.deadline {
                self.turn = None;
                if !self.is_of_outbox {
                    self.session.past.note_told(error.last());
                }
                return Err(refusal.filter(|_| !is_final).unwrap_or(error));
            }
            self.unserved = Some((since, refusal));
            if !is_of_a_node {
                self.turn = None;
                tokio::time::sleep(RECHECK).await;
            }
        }
    }

    /// The source of credentials may be out of reach for the same reason as the nodes.
    pub(crate) fn is_final(&self, error: &Error) -> bool {
        let may_pass = error.code() == ErrorCode::Unauthenticated && self.session.client.renews_credential;
        retry::is_final(error.code()) && !may_pass
    }

    async fn step(&mut self) -> Result<Option<Shown>, Error> {
        if self.avoid.1.elapsed() > AVOID_FOR {
            self.avoid.0.clear();
        }
        while !self.open_at_best_node().await? {}
        let received = self.receive().await;
        if self.open.as_ref().is_none_or(|open| !open.last_token.is_empty()) {
            self.turn = None;
        }
        received
    }

    /// Says whether a stream is open where the session's reads would go. If not, it waits a little for one.
    async fn open_at_best_node(&mut self) -> Result<bool, Error> {
        let located = self.locate().await?;
        let best = located.as_ref().map(|(connection, _)| *connection);
        let is_late =
            |opening: &Opening| opening.began.elapsed() > OPEN_TIMEOUT && !opening.task.0.is_finished();
        if let Some(left) =
            self.opening.take_if(|opening| Some(opening.connection) != best || is_late(opening))
        {
            let silence = Status::unavailable("the node did not answer");
            return Err(self.failed(left.connection.link, Sent::default(), silence));
        }
        self.open.take_if(|open| Some(open.connection) != best);
        let Some((connection, streams)) = located else {
            self.avoid.0.clear();
            return Err(Error::refused(ErrorCode::NoReplica, "no node in reach can serve the watch"));
        };
        if self.open.is_some() {
            return Ok(true);
        }
        let opening = match self.opening.take() {
            Some(opening) => opening,
            None => self.begin_opening(connection, streams),
        };
        let Ok(ended) = tokio::time::timeout(RECHECK, self.opening.insert(opening).task.result()).await
        else {
            return Ok(false);
        };
        self.opening = None;
        let (covers, states) = ended?;
        let states = states.map_err(|status| self.failed(connection.link, covers, status))?;
        self.open = Some(Open {
            connection,
            states,
            covers,
            last_token: String::new(),
            overtaken_at: None,
            held: None,
        });
        Ok(true)
    }

    async fn locate(&mut self) -> Result<Option<Located>, Error> {
        let locating = self.locating.get_or_insert_with(|| {
            let (session, avoid) = (self.session.clone(), self.avoid.0.clone());
            Task(tokio::spawn(
                async move { session.client.locate(&session.list, &session.route, avoid).await },
            ))
        });
        let located = locating.result().await;
        self.locating = None;
        located
    }

    fn begin_opening(&mut self, connection: Connection, streams: Arc<Streams>) -> Opening {
        if self.overtaken_since.take_if(|since| since.elapsed() > MAX_OVERTAKEN).is_some() {
            // Ending the last turn must not end this one.
            self.turn = None;
            self.turn = Some(self.session.past.give_watch_a_turn());
        }
        let (session, began) = (self.session.clone(), Instant::now());
        let (also, is_of_outbox) = (self.also.clone(), self.is_of_outbox);
        let task = tokio::spawn(async move {
            let (token, covers) = session.token_to_send(began + session.client.deadline).await?;
            if !is_of_outbox {
                session.past.check_loss().map_err(Error::Refused)?;
            }
            let token = parts::whole(&parts::joined([token, also]));
            let request = WatchRequest { list: session.list.to_string(), token };
            let ask = |channel| {
                let request = request.clone();
                async move { lists_client(channel).watch(request).await }
            };
            Ok((
                covers,
                streams.open(ask).await.map(|(it, connection)| Latest::of(it.into_inner(), connection)),
            ))
        });
        Opening { connection, began, task: Task(task) }
    }

    /// `None` if there is nothing to show yet.
    async fn receive(&mut self) -> Result<Option<Shown>, Error> {
        let (Some(open), past) = (&mut self.open, &self.session.past) else { return Ok(None) };
        let mut patience = RECHECK;
        if !past.is_covered(open.covers, &open.last_token) {
            self.overtaken_since.get_or_insert_with(Instant::now);
            patience =
                CATCH_UP_WITHIN.saturating_sub(open.overtaken_at.get_or_insert_with(Instant::now).elapsed());
            if patience.is_zero() {
                self.open = None;
                return Ok(None);
            }
        }
        if open.held.is_none() {
            match tokio::time::timeout(patience, open.states.next()).await {
                Ok(Ok(shown)) => open.held = Some((shown, past.ends_of_trials())),
                Ok(Err(status)) => {
                    let (link, covers) = (open.connection.link, open.covers);
                    return Err(self.failed(link, covers, status));
                }
                Err(_) => return Ok(None),
            }
        }
        if let Some((_, trials)) = &mut open.held {
            trials.wait().await;
        }
        let Some((shown, _)) = open.held.take() else { return Ok(None) };
        let is_news =
            self.last_shown.as_ref().is_none_or(|last| (&last.0, last.1) != (&shown.list, shown.unverified));
        let made = past.unshown(|it| it.made);
        let Some(covers) =
            past.watched(open.covers, &open.last_token, &shown.token, is_news, !self.is_of_outbox)
        else {
            return Ok(None);
        };
        (open.covers, open.last_token, open.overtaken_at) = (covers, shown.token.clone(), None);
        self.overtaken_since = None;
        if self.is_of_outbox {
            past.unshown(|it| it.note_watched(&shown.token, made));
        } else if is_news {
            past.note_list_given();
        }
        Ok((is_news || self.is_of_outbox).then(|| {
            self.last_shown = Some((shown.list.clone(), shown.unverified));
            shown
        }))
    }

    fn failed(&mut self, link: usize, sent: Sent, status: Status) -> Error {
        let error = trellis_api::Error::from(status);
        if error.code() == ErrorCode::SessionLost && self.also.is_empty() {
            self.session.past.lose(sent);
        }
        if error.code() == ErrorCode::Unauthenticated {
            self.session.client.renew_credential(link);
        }
        self.open = None;
        if !retry::is_final(error.code()) {
            self.avoid.0.push(link);
            self.avoid.1 = Instant::now();
        }
        Error::without_effect(error)
    }
}
