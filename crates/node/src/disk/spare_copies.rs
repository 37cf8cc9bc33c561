//! Asks a shard's host, for a thread that cannot read the store, whether peers have all that it stored.

use std::time::{Duration, Instant};

use trellis_replica::ShardId;

use crate::worker::{Event, Host, Inboxes};

/// Peers report once a second, and after a start they must first be dialled.
const TIMEOUT: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(100);

pub fn await_spare_copies(inboxes: &Inboxes, shard: ShardId) -> bool {
    let (deadline, mut stored) = (Instant::now() + TIMEOUT, None);
    while Instant::now() < deadline {
        let (reply, answer) = crossbeam_channel::bounded(1);
        let ask = move |host: &mut Host| {
            let stored = stored.or_else(|| host.stored_so_far(shard));
            _ = reply.send((stored.as_ref().is_some_and(|it| host.has_spare_copies(it)), stored));
        };
        inboxes.all()[shard.host(inboxes.all().len())].post(Event::Visit(Box::new(ask)));
        match answer.recv_deadline(deadline) {
            Ok((true, _)) => return true,
            Ok((false, so_far)) => stored = so_far,
            Err(_) => break,
        }
        std::thread::sleep(ASK_EVERY);
    }
    false
}
