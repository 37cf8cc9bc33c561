//! The feed of receipts: asks each shard of a part for what is new, as if a client had.
//!
//! The cursor has every one of those shards' own, so it holds no state at any node, and outlasts restarts and moves.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use prost::Message;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use trellis_api::{Error, ErrorCode, FeedRequest, Overload};
use trellis_format::{FORMAT_5, Format};
use trellis_lattice::list::KIND;
use trellis_lattice::{Key, Token};
use trellis_replica::{Action, FeedCursor, FeedFrom, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::admission::cost;
use crate::call::Call;
use crate::door;
use crate::errors::{self, invalid};
use crate::guard::Caller;
use crate::outlet::Part;
use crate::worker::uptime;

/// The field of a `Response` in which a worker gives one shard's page. No client sees it.
pub const ANSWER_FIELD: u8 = 13;
/// Proxies give up on an answer after a minute.
const MAX_WAIT_SECONDS: u32 = 50;
/// No further shard is asked once a page has so many bytes, or has taken so long.
const ENOUGH_BYTES: usize = 1 << 20;
const ENOUGH_TIME: Duration = Duration::from_secs(2);
/// No request waits more than five seconds, however late its last shard was asked.
const MAX_ROUND_TIME: Duration = Duration::from_millis(4700);
const MAX_SHARDS_AT_ONCE: usize = 32;
/// Between two rounds of the shards that found nothing.
const PAUSE: Duration = Duration::from_millis(250);
const MILLIS_A_MINUTE: u64 = 60_000;

/// A `Feed` whose receipts are left as they are.
#[derive(Message)]
pub struct Page {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub receipts: Vec<Bytes>,
    #[prost(string, tag = "2")]
    pub cursor: String,
    #[prost(bool, tag = "3")]
    pub more: bool,
}

#[derive(Message)]
struct ShardPage {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    receipts: Vec<Bytes>,
    #[prost(uint64, tag = "2")]
    index: u64,
    #[prost(uint64, tag = "3")]
    unix_millis: u64,
    #[prost(bool, tag = "4")]
    has_more: bool,
}

type ShardAnswer = Result<(ShardPage, Part), Error>;

/// The page comes with the charge for its memory.
pub async fn page(caller: &Caller, request: FeedRequest) -> Result<(Page, Vec<Part>), Error> {
    let mut reader = Reader::new(caller, &request).map_err(|error| caller.door().refuse(error))?;
    let waits_until = Instant::now() + Duration::from_secs(request.wait_s.into());
    let waits_until = caller.deadline.map_or(waits_until, |deadline| waits_until.min(deadline - ENOUGH_TIME));
    if !reader.await_round(Duration::ZERO, waits_until.max(Instant::now() + ENOUGH_TIME)).await {
        return Err(caller.door().refuse(Overload::HouseholdWork.into()));
    }
    loop {
        let (page, failure) = reader.round().await?;
        let pause = if page.more && failure.is_none() { Duration::ZERO } else { PAUSE };
        if page.receipts.is_empty() && reader.await_round(pause, waits_until).await {
            continue;
        } else if let Some(failure) = failure.filter(|_| page.receipts.is_empty()) {
            // An empty page would say that there is nothing new.
            return Err(failure);
        } else {
            return Ok((Page { cursor: reader.cursor(), ..page }, reader.charged));
        }
    }
}

struct Reader<'a> {
    caller: &'a Caller,
    prefixes: Vec<Key>,
    shards: Vec<(ShardId, FeedCursor)>,
    /// Where among them the next round begins, so that a long backlog in some shards starves no others.
    next: usize,
    /// Of all that a cursor holds only for. With another part, cluster or credential it would skip receipts.
    scope: u64,
    /// The shards' answers that hold the receipts found.
    charged: Vec<Part>,
    /// Unless a page says that there are more, it has every receipt that was decided before this.
    began: Instant,
    format: Format,
    /// The epoch of the last loss that was accepted. A shard's log may go back then, and use its indexes again.
    last_loss: u64,
}

/// Times are whole minutes, counted back from the latest, so that a shard takes about five bytes.
#[derive(Serialize, Deserialize)]
struct Cursor {
    next: usize,
    latest_minute: u64,
    shards: Vec<(u64, u64)>,
}

impl<'a> Reader<'a> {
    fn new(caller: &'a Caller, FeedRequest { cursor, part, wait_s }: &FeedRequest) -> Result<Self, Error> {
        if *wait_s > MAX_WAIT_SECONDS {
            return Err(invalid(format!("`wait_s` must be from 0 to {MAX_WAIT_SECONDS}, not {wait_s}")));
        }
        let map = caller.node.map.borrow().clone();
        let (all, prefixes) = (map.shards.len() as u32, caller.narrow(""));
        let (nth, parts) = parse_part(part).ok_or_else(|| {
            invalid("give `part` as \"K/N\", with whole numbers and K from 1 to N; or leave it out")
        })?;
        let start = FeedCursor::at_oldest(caller.node.clock().wall_micros / 1000);
        let is_of_part = |shard: &u32| shard % parts == nth % parts;
        let mut reader = Self {
            caller,
            shards: (0..all).filter(is_of_part).map(|it| (ShardId(it), start)).collect(),
            next: 0,
            charged: Vec::new(),
            began: Instant::now(),
            format: map.format.written,
            last_loss: map.last_loss,
            scope: xxh3_64_with_seed(&encode(&(map.charter.id, all, nth % parts, parts, &prefixes)), 0),
            prefixes: prefixes.into_iter().map(|prefix| Key::new(KIND, prefix)).collect(),
        };
        if !cursor.is_empty() {
            let knew_of = reader.resume(cursor, &map).ok_or_else(|| {
                invalid(
                    "the cursor is damaged, or of another part, other prefixes, or a cluster that has been restored \
                     since; send the last one of this part, or none to start at the oldest receipt",
                )
            })?;
            if knew_of.is_none_or(|it| map.given_up_since(it).iter().any(|shard| is_of_part(&shard.0))) {
                return Err(errors::cursor_from_before_a_loss());
            }
        }
        Ok(reader)
    }

    /// False if the wait is over first. A household's readers share the rounds that its allowance has room for.
    async fn await_round(&self, mut pause: Duration, waits_until: Instant) -> bool {
        while Instant::now() + PAUSE < waits_until {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            if self.caller.account.may_poll(cost::FEED_OF_SHARD * self.shards.len() as u64, uptime()) {
                return true;
            }
            // With equal pauses, the same reader would always come first.
            pause = rand::random_range(PAUSE / 4..PAUSE);
        }
        false
    }

    /// Asks each shard once, or as many as a page has room for. One that fails keeps its place, and holds up no other.
    async fn round(&mut self) -> Result<(Page, Option<Error>), Error> {
        let (mut page, mut failure, mut bytes) = (Page::default(), None, 0);
        let (count, began, mut asking) = (self.shards.len(), Instant::now(), FuturesUnordered::new());
        let (mut unasked, stride) = (count, stride(count));
        loop {
            let has_room = bytes < ENOUGH_BYTES && began.elapsed() < ENOUGH_TIME;
            while unasked > 0 && has_room && asking.len() < MAX_SHARDS_AT_ONCE {
                asking.push(self.ask(self.next, began + MAX_ROUND_TIME)?);
                (self.next, unasked) = ((self.next + stride) % count, unasked - 1);
            }
            match asking.next().await {
                Some((at, Ok((ShardPage { receipts, index, unix_millis, has_more }, answer)))) => {
                    self.charged.extend((!receipts.is_empty()).then_some(answer));
                    self.shards[at].1 = FeedCursor { index, unix_millis };
                    bytes += receipts.iter().map(Bytes::len).sum::<usize>();
                    page.receipts.extend(receipts);
                    page.more |= has_more;
                }
                Some((_, Err(error))) if error.code() == ErrorCode::IdExpired => return Err(error),
                Some((_, Err(error))) => failure = Some(error),
                None => break,
            }
        }
        page.more |= unasked > 0 || failure.is_some();
        Ok((page, failure))
    }

    fn ask(
        &self,
        at: usize,
        deadline: Instant,
    ) -> Result<impl Future<Output = (usize, ShardAnswer)> + use<>, Error> {
        let ((shard, after), door) = (self.shards[at], self.caller.door());
        let from = Box::new(FeedFrom { shard, after, prefixes: self.prefixes.clone() });
        let action = if self.format < FORMAT_5 {
            Action::Feed(from)
        } else {
            Action::FeedSince(from, self.began.elapsed())
        };
        let call = door.admit(Ok(Call::new(self.prefixes[0].clone(), Token::default(), action)))?;
        let deadline = self.caller.deadline.map_or(deadline, |it| it.min(deadline));
        let answer = door::until(Some(deadline), door.submit(call, &self.caller.account));
        Ok(async move {
            let page = |it: door::Rendered| Some((ShardPage::decode(it.message()).ok()?, it.into_message()));
            (at, answer.await.and_then(|it| it.and_then(page).ok_or_else(errors::unknown)))
        })
    }

    fn cursor(&self) -> String {
        let minute = |it: &FeedCursor| it.unix_millis / MILLIS_A_MINUTE;
        let latest_minute = self.shards.iter().map(|(_, it)| minute(it)).max().unwrap_or(0);
        let shards = self.shards.iter().map(|(_, it)| (it.index, latest_minute - minute(it))).collect();
        let cursor = Cursor { next: self.next, latest_minute, shards };
        // A node of format 4 takes no cursor that ends in a loss.
        let last_loss = if self.format < FORMAT_5 { Vec::new() } else { encode(&self.last_loss) };
        URL_SAFE_NO_PAD.encode([encode(&(self.sum(&cursor, &last_loss), cursor)), last_loss].concat())
    }

    fn sum(&self, cursor: &Cursor, last_loss: &[u8]) -> u64 {
        xxh3_64_with_seed(&[&encode(cursor), last_loss].concat(), self.scope)
    }

    /// Gives the epoch up to which the cursor knows of losses, unless it names one that the map lacks.
    fn resume(&mut self, text: &str, map: &trellis_map::ClusterMap) -> Option<Option<u64>> {
        let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
        let ((sum, cursor), rest): ((u64, Cursor), _) = postcard::take_from_bytes(&bytes).ok()?;
        let fits = cursor.shards.len() == self.shards.len() && cursor.next < self.shards.len().max(1);
        (fits && sum == self.sum(&cursor, rest)).then_some(())?;
        let knew_of = match postcard::from_bytes(rest) {
            // It is of a side of a cut whose acceptance has been undone, or this node's map lags. Either way its indexes are not of this history.
            Ok(last_loss) if !map.remembers_loss(last_loss) => return Some(None),
            Ok(last_loss) => last_loss,
            Err(_) if self.format < FORMAT_5 => u64::MAX,
            // A cursor of format 4 names none, but the epoch of a loss is its Unix microsecond.
            Err(_) => cursor.latest_minute.saturating_mul(MILLIS_A_MINUTE * 1000),
        };
        for ((_, own), (index, minutes_back)) in self.shards.iter_mut().zip(cursor.shards) {
            let unix_millis = cursor.latest_minute.checked_sub(minutes_back)?.checked_mul(MILLIS_A_MINUTE)?;
            *own = FeedCursor { index, unix_millis };
        }
        self.next = cursor.next;
        Some(Some(knew_of))
    }
}

/// Steps of this length meet every shard once, and any few in a row lie far apart. A node's shards lie together, and its
/// first answer takes a round trip to other regions. In the shards' own order those would add up.
fn stride(count: usize) -> usize {
    let shares_a_factor =
        |step: usize| (2..=step).any(|it| step.is_multiple_of(it) && count.is_multiple_of(it));
    // By the golden ratio.
    (count * 618 / 1000..count).find(|step| !shares_a_factor(*step)).unwrap_or(1)
}

/// 0 stands for N, so readers that count from 0 cover all parts too.
fn parse_part(part: &str) -> Option<(u32, u32)> {
    let (nth, parts) = if part.is_empty() { ("1", "1") } else { part.split_once('/')? };
    Some((nth.parse().ok()?, parts.parse().ok()?)).filter(|(nth, parts)| *parts > 0 && nth <= parts)
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it can be written to memory")
}
