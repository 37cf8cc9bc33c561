//! What a sync has freed is let out by the log's own thread, when that is cheaper than waking the workers.
//!
//! A sync ends for all workers at once, and usually frees a few answers and one small frame for each peer. Waking
//! each worker to write to each peer would cost far more than that work. So the thread that is already awake does it
//! for all that are asleep, and their frames share one write. A worker that is busy, or has much, is told instead.

use smallvec::SmallVec;
use trellis_replica::{BatchId, Output};

use super::Inboxes;
use super::requests::bytes_of;

/// Rendering an answer costs about as much as copying this many bytes.
const BYTES_AN_ANSWER: usize = 1024;
/// As much work as a wake-up or two. More would also hold up the next sync.
const MOST_BYTES: usize = 96 << 10;

impl Inboxes {
    /// Takes each worker's number and newest batch in a sync. Waits for nothing.
    pub fn synced(&self, batches: impl Iterator<Item = (usize, BatchId)>) {
        let mut helped = SmallVec::<[_; 8]>::new();
        for (index, batch) in batches {
            let inbox = &self.all()[index];
            if let Some(mut worker) = inbox.worker.get().and_then(|worker| worker.try_lock()) {
                worker.release(batch);
                if is_small(&worker.output, worker.held.bytes()) {
                    helped.push(worker);
                    continue;
                }
            }
            inbox.post_synced(batch);
        }
        helped.iter_mut().for_each(|worker| self.sender.add(&mut worker.output));
        if let Some(worker) = helped.first() {
            self.sender.send(&worker.node.transport);
        }
        for mut worker in helped {
            worker.take_output();
            worker.send_replies();
        }
        self.dozers.rouse();
    }
}

fn is_small(output: &Output, held_bytes: usize) -> bool {
    let frames = output.frames.iter().map(|(.., frame)| frame.len());
    let answers = output.answers.iter().map(|(_, answer)| BYTES_AN_ANSWER + bytes_of(answer));
    held_bytes + frames.chain(answers).sum::<usize>() <= MOST_BYTES
}
