//! Answers to requests that another node passed on, until the link to it has room.
//!
//! A lane drops what does not fit, and all households share it. So longer answers wait here instead, charged to their
//! households, which take turns. A household whose answers fill its share gets short refusals in place of more.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use trellis_mesh::{Lane, NodeId};
use trellis_transport::max_queued_bytes;

use super::replies::ForPeer;
use super::requests::DEADLINE;
use super::uptime;
use crate::admission::{Hold, HouseholdId};
use crate::frames;
use crate::node::Node;

/// Answers up to this long never wait behind longer ones.
const SHORT_BYTES: usize = 16 << 10;
/// A longer one would fill the live lane by itself.
const BULKY_BYTES: usize = max_queued_bytes(Lane::Live) / 2;
const RETRY_EVERY: Duration = Duration::from_millis(1);

struct Waiting {
    frame: Bytes,
    /// By then the node that asked has answered `unknown`.
    until: Duration,
    _memory: Hold,
}

/// The answers for one node, by household, in the order of their turns.
type Turns = VecDeque<(HouseholdId, VecDeque<Waiting>)>;

#[derive(Default)]
pub struct PeerAnswers {
    waiting: Mutex<HashMap<NodeId, Turns>>,
    arrived: Condvar,
}

impl PeerAnswers {
    fn lock(&self) -> MutexGuard<'_, HashMap<NodeId, Turns>> {
        self.waiting.lock().expect("a panic ends the process")
    }

    pub fn spawn_sender(node: Arc<Node>) -> std::io::Result<()> {
        let run = move || {
            loop {
                let answers = &node.peer_answers;
                let waiting = answers.arrived.wait_while(answers.lock(), |it| it.is_empty());
                waiting.expect("a panic ends the process").retain(|&peer, turns| {
                    take_turns(turns, uptime(), |frame| node.try_answer(peer, frame));
                    !turns.is_empty()
                });
                std::thread::sleep(RETRY_EVERY);
            }
        };
        std::thread::Builder::new().name("peer-answers".into()).spawn(run).map(drop)
    }
}

/// Sends one answer of each household in turn, until every household's next is refused.
fn take_turns(turns: &mut Turns, now: Duration, mut send: impl FnMut(&Bytes) -> bool) {
    let mut at = 0;
    while let Some((_, answers)) = turns.get_mut(at) {
        if answers.pop_front_if(|next| now >= next.until || send(&next.frame)).is_none() {
            at += 1;
        } else if let Some(served) = turns.remove(at).filter(|(_, answers)| !answers.is_empty()) {
            turns.push_back(served);
        }
    }
}

impl Node {
    pub(super) fn answer_peer(&self, ForPeer { node, worker, responses, account }: ForPeer) {
        let frame = Bytes::from(frames::of_worker(responses, worker));
        if frame.len() <= SHORT_BYTES && self.try_answer(node, &frame) {
            return;
        }
        let mut waiting = self.peer_answers.lock();
        if !waiting.contains_key(&node) && self.try_answer(node, &frame) {
            return;
        }
        let answer = Waiting { _memory: account.hold(frame.len()), frame, until: uptime() + DEADLINE };
        let turns = waiting.entry(node).or_default();
        match turns.iter_mut().find(|(household, _)| *household == account.household()) {
            Some((_, answers)) => answers.push_back(answer),
            None => turns.push_back((account.household(), [answer].into())),
        }
        self.peer_answers.arrived.notify_one();
    }

    /// True if it has left, or if no wait would help.
    fn try_answer(&self, peer: NodeId, frame: &Bytes) -> bool {
        let (lane, max_queued) = match frame.len() {
            bytes if bytes <= SHORT_BYTES => (Lane::Live, max_queued_bytes(Lane::Live) / 8 * 7),
            bytes if bytes <= BULKY_BYTES => (Lane::Live, max_queued_bytes(Lane::Live) / 4),
            // Catch-ups keep that lane fuller.
            _ => (Lane::Bulk, max_queued_bytes(Lane::Bulk) / 2),
        };
        let has_room = self.transport.queued_bytes(peer, lane) < max_queued;
        if has_room {
            self.transport.send(peer, lane, frames::ANSWERS, frame.clone());
        }
        has_room
    }
}

#[test]
fn households_take_turns_and_an_answer_that_nobody_awaits_is_dropped() {
    let account = crate::admission::Account::exempt();
    let answers = |name: &'static str, count, seconds| {
        let until = Duration::from_secs(seconds);
        let answer = |_| Waiting { frame: name.into(), until, _memory: account.hold(0) };
        (HouseholdId::of_prefix(name), (0..count).map(answer).collect())
    };
    let mut turns = Turns::from([answers("late", 5, 1), answers("many", 30, 9), answers("few", 2, 9)]);
    let mut sent = Vec::new();
    for _ in 0..5 {
        let mut has_room = true;
        take_turns(&mut turns, Duration::from_secs(2), |frame| {
            sent.extend(has_room.then(|| frame.clone()));
            std::mem::take(&mut has_room)
        });
    }
    assert_eq!(sent, ["many", "few", "many", "few", "many"]);
    assert_eq!(turns.len(), 1);
}
