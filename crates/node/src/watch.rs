//! Following a list, for gRPC and for server-sent events.
//!
//! A watch is a series of reads, each under the token of the last, that wait for a change. So it never goes
//! backwards, resumes from a token at any node, and works wherever the list lives. The next read is made only
//! when the client wants the next state, so a slow client gets fewer and later ones, and nothing queues for it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use prost::Message;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trellis_api::{Error, ErrorCode, ReadRequest, WatchRequest, request};
use xxhash_rust::xxh3::xxh3_64;

use crate::admission::{Place, cost};
use crate::call::Call;
use crate::door::Rendered;
use crate::errors;
use crate::guard::Caller;
use crate::node::Phase;

/// Changes that come faster than this are folded together.
const LEAST_GAP: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Reads that were shed come back at random within a span that doubles up to this.
const LONGEST_SHED_PAUSE: Duration = Duration::from_secs(2);
/// After this long with nothing but failures the watch ends, so that its client tries another node.
const PATIENCE: Duration = Duration::from_secs(3);
/// Proxies close a connection that has been silent for long.
const KEEP_ALIVE: Duration = Duration::from_secs(15);
const MAX_LISTS: usize = 1000;

/// A `Shown` whose list is left as it is.
#[derive(Message)]
struct Outline {
    #[prost(string, tag = "1")]
    token: String,
    #[prost(bytes = "bytes", tag = "2")]
    list: Bytes,
    #[prost(bool, tag = "3")]
    unverified: bool,
}

pub struct Watch {
    caller: Caller,
    list: String,
    /// Until the client has had it.
    first: Option<Rendered>,
    /// Of the latest state. A copy of its list would be megabytes that no account sees.
    token: String,
    list_hash: u64,
    is_unverified: bool,
    not_before: Instant,
    _place: Place,
}

impl Watch {
    pub async fn open(caller: Caller, WatchRequest { list, token }: WatchRequest) -> Result<Self, Error> {
        let _place = caller.account.try_watch().map_err(|reason| caller.door().refuse(reason.into()))?;
        let (request, not_before) = (read(&list, &token), Instant::now());
        drop(token);
        let first = caller.ask(Ok(request)).await?;
        let (token, list_hash, is_unverified) = Default::default();
        let mut watch =
            Self { caller, list, first: None, token, list_hash, is_unverified, not_before, _place };
        watch.note(&first).await?;
        Ok(Self { first: Some(first), ..watch })
    }

    /// A thousand first reads at once look like a flood, so those that are shed are made again.
    async fn open_patiently(caller: Caller, request: WatchRequest) -> Result<Self, Error> {
        let (mut setbacks, began) = (Setbacks::default(), Instant::now());
        loop {
            match Self::open(caller.clone(), request.clone()).await {
                Err(error) if error.code() == ErrorCode::Overloaded && began.elapsed() < PATIENCE => {
                    sleep(setbacks.pause_after(error.code(), Instant::now()).ok_or(error)?).await
                }
                opened => return opened,
            }
        }
    }

    pub fn caller(&self) -> &Caller {
        &self.caller
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    /// The list now, and then whenever it has changed. An error ends the watch.
    pub async fn next(&mut self) -> Result<Rendered, Error> {
        if let Some(first) = self.first.take() {
            return Ok(first);
        }
        let mut phase = self.caller.node.phase.subscribe();
        let (mut setbacks, caller) = (Setbacks::default(), self.caller.clone());
        loop {
            let read = tokio::select! {
                read = self.read() => read,
                error = caller.lapsed() => return Err(error),
                _ = phase.wait_for(|phase| *phase >= Phase::Draining) => return Err(errors::stopping()),
            };
            match read {
                Ok(Some(shown)) if self.note(&shown).await? => return Ok(shown),
                Ok(_) => setbacks = Setbacks::default(),
                Err(error) => sleep(setbacks.pause_after(error.code(), Instant::now()).ok_or(error)?).await,
            }
        }
    }

    /// Says whether the state is news. So is a new token: under the old one, a `remove` would not take what the list shows.
    async fn note(&mut self, shown: &Rendered) -> Result<bool, Error> {
        let Outline { token, list, unverified } =
            Outline::decode(shown.message()).map_err(|_| errors::unknown())?;
        let list_hash = self.caller.node.side_threads.run(list.len(), move || xxh3_64(&list)).await;
        let is_news = (&token, list_hash, unverified) != (&self.token, self.list_hash, self.is_unverified);
        (self.token, self.list_hash, self.is_unverified) = (token, list_hash, unverified);
        Ok(is_news)
    }

    async fn read(&mut self) -> Result<Option<Rendered>, Error> {
        sleep_until(self.not_before).await;
        // A replica becomes verified without any change to wait for.
        let awaits_change = !self.is_unverified;
        self.not_before = Instant::now() + if awaits_change { LEAST_GAP } else { RETRY_PAUSE };
        let answer = {
            let door = self.caller.door();
            let call = door.check(&read(&self.list, &self.token))?;
            door.submit(Call { awaits_change, ..call }, &self.caller.account)
        };
        let answer = answer.await?;
        if self.caller.node.signer.is_some() {
            // The credential may have expired during the wait.
            self.caller.door().check(&read(&self.list, ""))?;
        }
        Ok(answer)
    }
}

/// Follows many lists, and gives each one's news with its name. An error ends only that list's watch.
///
/// Nothing is opened unless every name and token is valid, and the credential covers them all.
pub fn many(
    caller: &Caller,
    lists: Vec<WatchRequest>,
) -> Result<impl Stream<Item = (Arc<str>, Result<Rendered, Error>)> + use<>, Error> {
    let (door, names) = (caller.door(), BTreeSet::from_iter(lists.iter().map(|it| &it.list)));
    if !(1..=MAX_LISTS).contains(&lists.len()) || names.len() < lists.len() {
        return Err(door.refuse(errors::invalid(format!("give 1 to {MAX_LISTS} `lists`, each of them once"))));
    }
    for (index, WatchRequest { list, token }) in lists.iter().enumerate() {
        if let Some(error) =
            door.check(&read(list, token)).err().filter(|it| it.code() != ErrorCode::SessionLost)
        {
            return Err(Error { message: format!("lists[{index}]: {}", error.message), ..error });
        }
    }
    // Without room for all, some lists would end at once and their client would ask for them again in a loop.
    let bytes = |it: &WatchRequest| cost::WATCH_BYTES + it.list.len() + it.token.len();
    let memory = caller.account.try_hold_lasting(lists.iter().map(bytes).sum());
    let mut memory = memory.map_err(|reason| door.refuse(reason.into()))?;
    let follow = |request: WatchRequest| {
        let own = memory.split_off(bytes(&request));
        let name = Arc::<str>::from(&*request.list);
        let states = stream::once(Watch::open_patiently(caller.clone(), request)).flat_map(|opened| {
            stream::unfold(Some(opened), |watch| async {
                let watch = watch?;
                let next = async {
                    let mut watch = watch?;
                    Ok((watch.next().await?, watch))
                };
                Some(match next.await {
                    Ok((shown, watch)) => (Ok(shown), Some(Ok(watch))),
                    Err(error) => (Err(error), None),
                })
            })
        });
        let named = move |news| {
            let _charged = &own;
            (name.clone(), news)
        };
        states.map(named).boxed()
    };
    Ok(stream::select_all(lists.into_iter().map(follow)))
}

/// Gives `None` whenever the stream has been silent for so long that something must be sent.
pub fn kept_alive<T>(items: impl Stream<Item = T> + Send) -> impl Stream<Item = Option<T>> + Send {
    stream::unfold(Box::pin(items), |mut items| async {
        let item = timeout(KEEP_ALIVE, items.next()).await.map_or(Some(None), |item| item.map(Some))?;
        Some((item, items))
    })
}

/// The failures of a watch's reads since its last success.
#[derive(Default)]
struct Setbacks {
    failing_since: Option<Instant>,
    shed_span: Duration,
}

impl Setbacks {
    /// `None` ends the watch.
    fn pause_after(&mut self, code: ErrorCode, now: Instant) -> Option<Duration> {
        match code {
            ErrorCode::Invalid | ErrorCode::SessionLost | ErrorCode::Unauthenticated => None,
            // The watches of one list wake together and look like a flood. Ending them would cost the node more
            // than keeping them, and with equal pauses they would be shed together again.
            ErrorCode::Overloaded => {
                self.failing_since = None;
                self.shed_span = (2 * self.shed_span).clamp(RETRY_PAUSE, LONGEST_SHED_PAUSE);
                Some(rand::random_range(LEAST_GAP..self.shed_span))
            }
            _ => (now - *self.failing_since.get_or_insert(now) <= PATIENCE).then_some(RETRY_PAUSE),
        }
    }
}

fn read(list: &str, token: &str) -> request::Call {
    request::Call::Read(ReadRequest { list: list.into(), token: token.into(), ordered: false })
}

#[test]
fn a_watch_outlasts_an_overload_but_not_a_lasting_failure() {
    let (mut setbacks, start) = (Setbacks::default(), Instant::now());
    let mut goes_on =
        |code, seconds| setbacks.pause_after(code, start + Duration::from_secs(seconds)).is_some();
    assert!((0..60).all(|second| goes_on(ErrorCode::Overloaded, second)));
    assert!(goes_on(ErrorCode::Behind, 60) && !goes_on(ErrorCode::Behind, 64));
}
