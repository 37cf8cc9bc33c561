use std::collections::VecDeque;

use trellis_mesh::{Health, Link, NodeId, Peers};

use super::download::Downloads;
use super::upload::Uploads;
use super::*;
use crate::{Limits, ShardId};

const RECEIVER: NodeId = NodeId(9);
const SHARD: ShardId = ShardId(0);
const TICK: Duration = Duration::from_millis(25);
const ROUND_TRIP: Duration = Duration::from_millis(100);

fn message() -> Bytes {
    (0..1_000_000u32).map(|n| (n % 251) as u8).collect()
}

/// Each of `senders` is asked for the message four times a second, and answers over one shared link that loses
/// the frames which `is_lost` picks by their number. Returns what came, and the bytes of all pages not lost.
fn transfer(senders: u16, bytes_a_second: u32, is_lost: impl Fn(usize) -> bool) -> (Vec<u8>, usize) {
    let (limits, message) = (Limits::default(), message());
    let (topic, mut peers) = (Topic::Object(Key::new('l', "long")), Peers::default());
    let mut uploads: Vec<_> = (0..senders).map(|n| Uploads::new(&limits, u64::from(n) << 32)).collect();
    (0..senders).for_each(|n| peers.set(NodeId(n), Link { health: Health::Well, round_trip: ROUND_TRIP }));
    let (mut downloads, mut link) = (Downloads::new(&limits), VecDeque::new());
    let (mut free_at, mut frames, mut sent) = (Duration::ZERO, 0, 0);
    for tick in 0..100_000 {
        let (now, mut answers) = (TICK * tick, Vec::new());
        for (from, uploads) in (0..).map(NodeId).zip(&mut uploads) {
            uploads.expire(now);
            answers
                .extend((tick % 10 == 0).then(|| (from, uploads.begin(RECEIVER, SHARD, &topic, &message))));
        }
        for (to, _, request) in downloads.requests(now, &peers) {
            let uploads = &mut uploads[usize::from(to.0)];
            match request {
                Paging::Want { id, page } => answers.push((to, uploads.page(RECEIVER, id, page))),
                Paging::Poll { id, sent } => answers.push((to, uploads.poll(RECEIVER, id, sent))),
                other => unreachable!("{other:?}"),
            }
        }
        for (from, answer) in answers {
            let bytes = if let Paging::Page { bytes, .. } = &answer { bytes.len() } else { 0 };
            free_at = free_at.max(now) + Duration::from_secs(bytes as u64) / bytes_a_second;
            frames += 1;
            sent += if is_lost(frames) { 0 } else { bytes };
            link.extend((!is_lost(frames)).then_some((free_at + ROUND_TRIP, from, answer)));
        }
        while link.front().is_some_and(|(arrives, ..)| *arrives <= now) {
            let (_, from, answer) = link.pop_front().expect("just seen");
            downloads.receive(now, (from, SHARD), answer, ROUND_TRIP, false);
        }
        if let Some((_, whole, _)) = downloads.take_whole() {
            return (whole, sent);
        }
    }
    panic!("it never came");
}

#[test]
fn a_message_crosses_once_however_slow_the_link_and_however_often_it_is_asked_for() {
    // Over the slowest, one page takes longer than a transfer is kept for a silent peer.
    for bytes_a_second in [500, 5_000, 250_000, 100_000_000] {
        assert_eq!(transfer(1, bytes_a_second, |_| false), (message().to_vec(), message().len()));
    }
}

#[test]
fn an_object_that_four_peers_offer_crosses_less_than_twice() {
    for bytes_a_second in [5_000, 250_000, 100_000_000] {
        let (whole, sent) = transfer(4, bytes_a_second, |_| false);
        assert!(whole == message() && sent < 2 * whole.len(), "{sent} at {bytes_a_second}");
    }
}

#[test]
fn only_lost_pages_are_sent_again() {
    assert_eq!(transfer(1, 250_000, |frame| frame % 4 == 1), (message().to_vec(), message().len()));
}

#[test]
fn a_message_that_nobody_asks_for_is_dropped() {
    let limits = Limits::default();
    let mut uploads = Uploads::new(&limits, 0);
    uploads.begin(RECEIVER, SHARD, &Topic::Other(0), &message());
    uploads.expire(Duration::ZERO);
    assert_eq!(uploads.bytes(), message().len());
    uploads.expire(limits.transfer_life);
    assert_eq!((uploads.bytes(), uploads.page(RECEIVER, 1, 0)), (0, Paging::Gone { id: 1 }));
}

#[test]
fn a_page_that_a_quick_link_has_lost_is_polled_for_more_often_than_one_that_may_queue() {
    let polls_in_3_s = |first_trip: Duration| {
        let (from, mut peers, mut downloads) =
            (NodeId(0), Peers::default(), Downloads::new(&Limits::default()));
        peers.set(from, Link { health: Health::Well, round_trip: ROUND_TRIP });
        let announce = Paging::Announce { id: 1, topic: Topic::Other(0), bytes: 2, page_bytes: 1 };
        downloads.receive(Duration::ZERO, (from, SHARD), announce, ROUND_TRIP, false);
        downloads.requests(Duration::ZERO, &peers);
        let page = Paging::Page { id: 1, page: 0, bytes: Bytes::from_static(b"a") };
        downloads.receive(first_trip, (from, SHARD), page, ROUND_TRIP, false);
        (0..120).map(|tick| downloads.requests(first_trip + TICK * tick, &peers).len()).sum::<usize>()
    };
    assert_eq!([ROUND_TRIP, 10 * ROUND_TRIP].map(polls_in_3_s), [9, 1]);
}
