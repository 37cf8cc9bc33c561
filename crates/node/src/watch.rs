//! Following a list, for gRPC and for server-sent events.
//!
//! A watch is a series of reads, each under the token of the last, that wait for a change. So it never goes
//! backwards, resumes from a token at any node, and works wherever the list lives. The next read is made only
//! when the client wants the next state, so a slow client gets fewer and later ones, and nothing queues for it.

use std::time::Duration;

use futures_util::Stream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, sleep_until};
use trellis_api::response::Answer;
use trellis_api::{Error, ErrorCode, ReadRequest, Shown, WatchRequest, request};

use crate::errors;
use crate::guard::Caller;
use crate::node::Phase;

pub const MOST_WATCHES: usize = 100_000;
/// Changes that come faster than this are folded together.
const LEAST_GAP: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Reads that were shed come back at random within a span that doubles up to this.
const LONGEST_SHED_PAUSE: Duration = Duration::from_secs(2);
/// After this long with nothing but failures the watch ends, so that its client tries another node.
const PATIENCE: Duration = Duration::from_secs(3);

struct Watch {
    caller: Caller,
    list: String,
    last: Shown,
    not_before: Instant,
    _place: OwnedSemaphorePermit,
}

/// The list now, and again whenever it has changed. An error is the stream's last item.
pub async fn open(
    caller: Caller,
    request: WatchRequest,
) -> Result<impl Stream<Item = Result<Shown, Error>> + Send, Error> {
    let place = caller.node.watches.clone().try_acquire_owned();
    let _place =
        place.map_err(|_| caller.door().refuse(errors::overloaded("this node has too many watches")))?;
    let Answer::Shown(first) = caller.door().ask(&read(&request.list, &request.token)).await? else {
        return Err(errors::unknown());
    };
    let watch = Watch { caller, list: request.list, last: first.clone(), not_before: Instant::now(), _place };
    let later = futures_util::stream::unfold(Some(watch), |watch| async {
        let mut watch = watch?;
        let next = watch.next().await;
        let watch = next.is_ok().then_some(watch);
        Some((next, watch))
    });
    Ok(futures_util::StreamExt::chain(futures_util::stream::iter([Ok(first)]), later))
}

impl Watch {
    async fn next(&mut self) -> Result<Shown, Error> {
        let mut phase = self.caller.node.phase.subscribe();
        let mut setbacks = Setbacks::default();
        loop {
            let read = tokio::select! {
                read = self.read() => read,
                _ = phase.wait_for(|phase| *phase == Phase::Draining) => return Err(errors::stopping()),
            };
            match read {
                Ok(Some(Answer::Shown(shown))) => {
                    let is_news = (&shown.list, shown.unverified) != (&self.last.list, self.last.unverified);
                    self.last = shown;
                    if is_news {
                        return Ok(self.last.clone());
                    }
                    setbacks = Setbacks::default();
                }
                Ok(_) => setbacks = Setbacks::default(),
                Err(error) => sleep(setbacks.pause_after(error.code(), Instant::now()).ok_or(error)?).await,
            }
        }
    }

    async fn read(&mut self) -> Result<Option<Answer>, Error> {
        sleep_until(self.not_before).await;
        // A replica becomes verified without any change to wait for.
        let awaits_change = !self.last.unverified;
        self.not_before = Instant::now() + if awaits_change { LEAST_GAP } else { RETRY_PAUSE };
        let door = self.caller.door();
        let mut call = door.check(&read(&self.list, &self.last.token))?;
        call.awaits_change = awaits_change;
        let answer = door.submit(call).await?;
        if self.caller.node.signer.is_some() {
            // The credential may have expired during the wait.
            self.caller.door().check(&read(&self.list, ""))?;
        }
        Ok(answer)
    }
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
