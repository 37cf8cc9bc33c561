//! Whether a connection is known to carry long frames both ways.
//!
//! If it does, a late answer is the fault of a busy node at one end. A way round would not help, and would load a third.

/// In each direction, between two sweeps. A link that carries less crawls.
const MIN_COUNT: usize = 50;

#[derive(Default)]
pub(super) struct Traffic {
    pub full_packets_acked: usize,
    /// Streams are in order, so one that moves has lost nothing for good.
    pub frames_from_streams: usize,
    is_flowing: bool,
}

impl Traffic {
    pub fn sweep(&mut self) {
        let is_flowing = self.full_packets_acked.min(self.frames_from_streams) >= MIN_COUNT;
        *self = Self { is_flowing, ..Self::default() };
    }

    pub fn is_flowing(&self) -> bool {
        self.is_flowing
    }
}

#[test]
fn it_takes_traffic_both_ways_in_the_last_sweep() {
    let mut traffic = Traffic::default();
    let flows = [(500, 0), (0, 500), (500, 500), (5, 5)].map(|(acked, read)| {
        traffic.full_packets_acked += acked;
        traffic.frames_from_streams += read;
        traffic.sweep();
        traffic.is_flowing()
    });
    assert_eq!(flows, [false, false, true, false]);
}
