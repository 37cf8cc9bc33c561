//! Stories about how long claims wait.
//!
//! | Line | Meaning |
//! |---|---|
//! | `claims MILLISECONDS NODE…` | lets so much time pass, in which each of those nodes gets a claim every 10 ms, each on the next list |
//! | `waits under MILLISECONDS` | every such claim since the last such line is decided, and sooner than that |

use std::time::Duration;

use trellis_mesh::NodeId;
use trellis_replica::{Answer, Ticket};

use super::{Teller, number};
use crate::dice::ms;
use crate::failure::{Checked, demand};

const EVERY_MS: u64 = 10;

#[derive(Default)]
pub(super) struct Waits {
    sent: usize,
    /// Where each claim entered, and when.
    open: Vec<(NodeId, Duration, Ticket)>,
    /// The same, with its wait.
    decided: Vec<(Duration, NodeId, Duration)>,
}

impl Teller {
    /// None if the line is not one of these.
    pub(super) fn time(&mut self, words: &[&str]) -> Option<Checked> {
        match words {
            ["claims", millis, nodes @ ..] => Some(self.send_claims(millis, nodes)),
            ["waits", "under", millis] => Some(self.demand_waits_under(millis)),
            _ => None,
        }
    }

    fn send_claims(&mut self, millis: &str, nodes: &[&str]) -> Checked {
        for milli in 0..number::<u64>(millis)? {
            for name in nodes.iter().filter(|_| milli % EVERY_MS == 0) {
                let list = self.waits.sent % self.world.shape.lists;
                let (node, call) = (self.node(name)?, self.compose("timed", list, &["claim", "milk"])?);
                self.waits.open.push((node, self.world.now(), self.world.call(node, &call)));
                self.waits.sent += 1;
            }
            self.time_a_millisecond()?;
        }
        Ok(())
    }

    fn time_a_millisecond(&mut self) -> Checked {
        self.world.run_for(ms(1))?;
        let answered = self.waits.open.extract_if(.., |it| self.world.clients.has_answer(it.2));
        for (node, sent, ticket) in Vec::from_iter(answered) {
            let answer = self.world.await_answer(ticket)?;
            demand!(matches!(answer, Answer::Decided { .. }), "the story went otherwise", "{answer:?}");
            self.waits.decided.push((self.world.now() - sent, node, sent));
        }
        Ok(())
    }

    fn demand_waits_under(&mut self, millis: &str) -> Checked {
        let limit = ms(number(millis)?);
        while !self.waits.open.is_empty() {
            self.time_a_millisecond()?;
        }
        let slow = Vec::from_iter(self.waits.decided.drain(..).filter(|(wait, ..)| *wait >= limit));
        demand!(slow.is_empty(), "the story went otherwise", "these waited, there, from then: {slow:?}");
        Ok(())
    }
}
