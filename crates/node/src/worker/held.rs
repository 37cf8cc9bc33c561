//! Answers that are written already, and that no client may see until the log has synced a batch.

use std::collections::VecDeque;

use trellis_replica::BatchId;

/// What a busy worker holds in a few turns.
const KEPT_ANSWERS: usize = 512;
const KEPT_BYTES: usize = 128 << 10;

/// They leave in the order in which they came. `T` says whose each is.
pub struct Held<T> {
    /// Each with its length.
    answers: VecDeque<(BatchId, usize, T)>,
    bytes: Vec<u8>,
}

impl<T> Default for Held<T> {
    fn default() -> Self {
        Self { answers: VecDeque::new(), bytes: Vec::new() }
    }
}

impl<T> Held<T> {
    pub fn is_empty(&self) -> bool {
        self.answers.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// `write` must only append.
    #[inline]
    pub fn hold(&mut self, until: BatchId, owner: T, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.answers.push_back((until, self.bytes.len() - start, owner));
    }

    pub fn release(&mut self, synced: BatchId, mut send: impl FnMut(T, &[u8])) {
        let mut start = 0;
        while let Some((_, length, owner)) = self.answers.pop_front_if(|(until, ..)| *until <= synced) {
            send(owner, &self.bytes[start..start + length]);
            start += length;
        }
        self.bytes.drain(..start);
    }

    /// Drops the answers whose owners have waited too long, and gives those. It also frees what a burst has left.
    pub fn give_up(&mut self, is_late: impl Fn(&T) -> bool) -> Vec<T> {
        let (mut late, mut start) = (Vec::new(), 0);
        if self.answers.iter().any(|(.., owner)| is_late(owner)) {
            let Self { answers, bytes } = std::mem::take(self);
            for (until, length, owner) in answers {
                match is_late(&owner) {
                    true => late.push(owner),
                    false => self.hold(until, owner, |out| out.extend_from_slice(&bytes[start..][..length])),
                }
                start += length;
            }
        }
        self.answers.shrink_to(KEPT_ANSWERS.max(2 * self.answers.len()));
        self.bytes.shrink_to(KEPT_BYTES.max(2 * self.bytes.len()));
        late
    }
}

#[test]
fn an_answer_leaves_once_with_its_own_bytes_and_only_after_its_batch_is_synced() {
    let mut held = Held::default();
    for (owner, batch) in (0..).zip([1, 1, 2, 3, 3, 4]) {
        held.hold(BatchId(batch), owner, |out| out.extend(vec![owner; owner.into()]));
    }
    let release = |held: &mut Held<u8>, synced| {
        let mut owners = Vec::new();
        held.release(
            BatchId(synced),
            |owner, bytes| {
                assert_eq!(bytes, vec![owner; owner.into()]);
                owners.push(owner);
            },
        );
        owners
    };
    assert_eq!([0, 1, 1].map(|synced| release(&mut held, synced)), [vec![], vec![0, 1], vec![]]);
    assert_eq!(held.give_up(|owner| *owner == 3), [3]);
    assert_eq!([3, 4].map(|synced| release(&mut held, synced)), [vec![2, 4], vec![5]]);
    assert!(held.is_empty() && held.bytes() == 0);
}
