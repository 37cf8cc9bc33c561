//! Requests for the feed, while they wait for a [proof](crate::feed::proof) that their shards are current.
//!
//! A page asks every shard, a few at a time. A round trip for each few would take seconds. So the first request has all the
//! host's shards ask their peers, and the later ones, which say how long ago their page began, find the proof made.

use std::time::Duration;

use trellis_lattice::Object;

use super::context::REQUEST_LIFE;
use super::{Host, TICK};
use crate::{FeedFrom, Refusal, Ticket};

/// How long a page waits for its proofs, and the least that each of its shards is given. Both are beyond two round trips.
const PAGE_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_TIMEOUT: Duration = Duration::from_millis(200);
/// A question or its answer is taken for lost after this.
const ASK_AGAIN: Duration = Duration::from_millis(300);
/// However many read the feed, a host asks no more often than once in this time for each of its shards.
const PACE_PER_SHARD: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct FeedRequests {
    waiting: Vec<Waiting>,
    last_asked: Option<Duration>,
}

struct Waiting {
    ticket: Ticket,
    from: FeedFrom,
    /// The uptime at which its page began.
    since: Duration,
    proof_deadline: Duration,
    deadline: Duration,
}

impl<O: Object> Host<O> {
    pub(super) fn take_feed_request(&mut self, ticket: Ticket, from: FeedFrom, page_age: Duration) {
        let (now, since) = (self.cx.now(), self.cx.now().saturating_sub(page_age));
        let replica = self.shard(from.shard).map(|shard| &shard.replica);
        let round_trip = replica.map_or(Duration::ZERO, |it| it.round_trip(&self.cx, it.tenancy.others()));
        let deadline = now + REQUEST_LIFE;
        let proof_deadline = deadline.min((since + PAGE_TIMEOUT).max(now + MIN_TIMEOUT) + 2 * round_trip);
        self.feed_requests.waiting.push(Waiting { ticket, from, since, proof_deadline, deadline });
    }

    pub(super) fn advance_feed_requests(&mut self) {
        self.look_at_feed_requests();
        let Some(since) = self.feed_requests.waiting.iter().map(|it| it.since).max() else { return };
        let (now, last) = (self.cx.now(), self.feed_requests.last_asked);
        let pace = PACE_PER_SHARD * if self.cx.settings.regions > 1 { self.cx.open_shards as u32 } else { 0 };
        if last.is_none_or(|last| now >= last + if last < since { pace } else { pace.max(ASK_AGAIN) }) {
            self.feed_requests.last_asked = Some(now);
            self.shards.iter_mut().flatten().for_each(|shard| shard.replica.ask_for_log_ends(&mut self.cx));
            self.look_at_feed_requests();
        }
    }

    fn look_at_feed_requests(&mut self) {
        for request in std::mem::take(&mut self.feed_requests.waiting) {
            self.next_tick = self.next_tick.min(self.last_tick + TICK);
            self.advance_feed_request(request);
        }
    }

    fn advance_feed_request(&mut self, request: Waiting) {
        let (at, cx) = (self.index_of(request.from.shard), &mut self.cx);
        let shard = at.and_then(|at| self.shards.get_mut(at)?.as_mut());
        let Some(replica) = shard.map(|it| &mut it.replica).filter(|it| it.may_serve_feed(cx)) else {
            return cx.outbox.turn_away(request.ticket, Refusal::NotHere);
        };
        // Until it knows the time, it would give a cursor that has caught up no more life.
        match replica.current_as_of(cx).filter(|as_of| *as_of >= request.since && cx.passed_micros() > 0) {
            Some(as_of) => {
                let proven_millis = (cx.passed_micros().min(cx.expiry.stamp(&cx.clock)) / 1000)
                    .saturating_sub(cx.since(as_of).as_millis() as u64);
                replica.begin_feed_page(cx, request.ticket, request.from, proven_millis, request.deadline);
            }
            None if cx.now() >= request.proof_deadline => {
                cx.outbox.turn_away(request.ticket, Refusal::NotHere)
            }
            None => {
                self.feed_requests.waiting.push(request);
            }
        }
    }
}
