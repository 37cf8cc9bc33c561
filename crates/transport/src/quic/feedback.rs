//! Stands in the library's place for a congestion controller. It holds nothing back, and only passes on what it is told.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

/// A window beyond 32 bits also turns the library's pacer off.
const UNLIMITED: u64 = 1 << 40;

#[derive(Clone, Copy, Debug)]
pub(super) enum Fate {
    /// One packet.
    Acked { sent: Instant, bytes: usize },
    /// An acknowledgement has been read to its end, and this much is still in flight.
    InFlight(usize),
    /// Any number of packets, of which the last was `sent` then.
    Lost { sent: Instant, bytes: usize },
}

#[derive(Clone, Default)]
pub(super) struct Feedback(Arc<Mutex<Vec<Fate>>>);

impl Feedback {
    pub fn drain(&self, take: impl FnMut(Fate)) {
        self.0.lock().drain(..).for_each(take);
    }
}

impl ControllerFactory for Feedback {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for Feedback {
    fn on_ack(&mut self, _: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.0.lock().push(Fate::Acked { sent, bytes: bytes as usize });
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.0.lock().push(Fate::InFlight(in_flight as usize));
    }

    fn on_congestion_event(&mut self, _: Instant, sent: Instant, _: bool, bytes: u64) {
        self.0.lock().push(Fate::Lost { sent, bytes: bytes as usize });
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        UNLIMITED
    }

    fn initial_window(&self) -> u64 {
        UNLIMITED
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
