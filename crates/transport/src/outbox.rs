//! The frames that wait for one connection.
//!
//! Handing each frame to a writer thread would cost a wake-up, which is dearer than the write. So whoever
//! finds the outbox idle writes, once, without blocking. Anyone who comes meanwhile only adds to the queue,
//! and what is left over goes to the connection's task, which writes many frames with each system call.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use parking_lot::Mutex;

use crate::frame::Outgoing;

const FRAMES_PER_WRITE: usize = 64;
/// Keeps one write short, since it may be on a host's thread.
const BYTES_PER_WRITE: usize = 256 << 10;

/// Frames in order, and the memory that they take.
#[derive(Default)]
pub(crate) struct Backlog {
    frames: VecDeque<Outgoing>,
    bytes: usize,
}

impl Backlog {
    /// Takes a frame of any size while there is room at all, so that a huge one is not refused for ever.
    pub fn push(&mut self, frame: Outgoing, room: usize) -> bool {
        let fits = self.bytes + self.frames.len() * size_of::<Outgoing>() < room;
        if fits {
            self.bytes += frame.remaining();
            self.frames.push_back(frame);
        }
        fits
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn frames(&self) -> usize {
        self.frames.len()
    }

    fn move_front_to(&mut self, other: &mut Self) {
        while other.frames.len() < FRAMES_PER_WRITE
            && other.bytes < BYTES_PER_WRITE
            && let Some(frame) = self.frames.pop_front()
        {
            self.bytes -= frame.remaining();
            other.push(frame, usize::MAX);
        }
    }

    fn write(&mut self, write: impl FnOnce(&[IoSlice]) -> io::Result<usize>) -> io::Result<()> {
        let mut slices = [IoSlice::new(&[]); 2 * FRAMES_PER_WRITE];
        let mut count = 0;
        for frame in &self.frames {
            slices[count..count + 2].copy_from_slice(&frame.slices(BYTES_PER_WRITE));
            count += 2;
            if slices[count - 2].len() + slices[count - 1].len() < frame.remaining() {
                break;
            }
        }
        let mut written = write(&slices[..count])?;
        self.bytes -= written;
        while let Some(frame) = self.frames.front_mut() {
            if written < frame.remaining() {
                frame.advance(written);
                break;
            }
            written -= frame.remaining();
            self.frames.pop_front();
        }
        Ok(())
    }
}

pub(crate) enum Pushed {
    Refused,
    Queued,
    /// The caller now has the turn to write, until `end_turn` says otherwise.
    YourTurn,
}

pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    /// Touched only by whoever has the turn, so that `queue` is never locked during a write.
    being_written: Mutex<Backlog>,
}

struct Queue {
    waiting: Backlog,
    bytes_being_written: usize,
    turn_is_taken: bool,
}

impl Outbox {
    /// Whoever makes it has the first turn.
    pub fn new(waiting: Backlog) -> Self {
        let queue = Queue { waiting, bytes_being_written: 0, turn_is_taken: true };
        Self { queue: Mutex::new(queue), being_written: Mutex::default() }
    }

    pub fn push(&self, frame: Outgoing, room: usize) -> Pushed {
        let mut queue = self.queue.lock();
        if !queue.waiting.push(frame, room) {
            Pushed::Refused
        } else if std::mem::replace(&mut queue.turn_is_taken, true) {
            Pushed::Queued
        } else {
            Pushed::YourTurn
        }
    }

    /// Offers `write` the next bytes, perhaps none. It says how many it took.
    pub fn write(&self, write: impl FnOnce(&[IoSlice]) -> io::Result<usize>) -> io::Result<()> {
        let mut batch = self.being_written.lock();
        {
            let mut queue = self.queue.lock();
            queue.waiting.move_front_to(&mut batch);
            queue.bytes_being_written = batch.bytes;
        }
        batch.write(write)
    }

    /// Gives up the turn, if everything has been written.
    pub fn end_turn(&self) -> bool {
        let left = self.being_written.lock().bytes;
        let mut queue = self.queue.lock();
        queue.bytes_being_written = left;
        queue.turn_is_taken = left + queue.waiting.bytes > 0;
        !queue.turn_is_taken
    }

    pub fn bytes(&self) -> usize {
        let queue = self.queue.lock();
        queue.waiting.bytes + queue.bytes_being_written
    }

    /// Takes out the frames of which nothing has been written.
    pub fn take_waiting(&self) -> Backlog {
        std::mem::take(&mut self.queue.lock().waiting)
    }
}
