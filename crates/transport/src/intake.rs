//! Where senders leave their frames, for whichever thread next drives the connection.

use trellis_mesh::Lane;

use crate::Flow;
use crate::backlog::Backlog;
use crate::frame::Outgoing;

#[derive(Default)]
pub(crate) struct Intake {
    frames: Vec<(Flow, Outgoing)>,
    /// For each lane: what those would take in the backlog, and what that has left.
    bytes: [usize; Lane::ALL.len()],
    room: [usize; Lane::ALL.len()],
    pub wants_flush: bool,
}

impl Intake {
    /// Takes a frame only if the backlog will.
    pub fn push(&mut self, flow: Flow, frame: Outgoing) -> bool {
        let lane = flow.lane() as usize;
        let fits = self.bytes[lane] < self.room[lane];
        if fits {
            self.bytes[lane] += frame.remaining() + size_of::<Outgoing>();
            self.frames.push((flow, frame));
        }
        fits
    }

    /// Swaps the frames into the empty `frames`.
    pub fn take(&mut self, frames: &mut Vec<(Flow, Outgoing)>) {
        std::mem::swap(&mut self.frames, frames);
        for (room, bytes) in self.room.iter_mut().zip(std::mem::take(&mut self.bytes)) {
            *room = room.saturating_sub(bytes);
        }
    }

    /// The backlog must have all the frames that were taken.
    pub fn note_room(&mut self, backlog: &Backlog) {
        self.room = Lane::ALL.map(|lane| backlog.room(lane));
    }
}
