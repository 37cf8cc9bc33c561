//! Clocks that go wrong: any number of wall clocks at once, and the monotonic clock of any node.

use std::time::Duration;

use trellis_mesh::NodeId;

use crate::dice::ms;
use crate::world::{Ailment, Trouble, World};

const HOUR: Duration = Duration::from_secs(3600);

impl World {
    /// Leaps the monotonic clocks of the victim and perhaps of others, for good. Or else returns the troubles
    /// that set their wall clocks wrong, or that suspend them with their monotonic clocks standing still.
    pub fn leap_clocks(&mut self, victim: NodeId) -> Vec<Trouble> {
        self.history.setup.node_clocks_skewed = true;
        let share = self.dice.one_of(&[0.0, 0.5, 0.5, 1.0]);
        let nodes: Vec<_> =
            self.shape.nodes().filter(|node| *node == victim || self.dice.chance(share)).collect();
        match self.dice.within(0..=5) {
            0 | 1 => {
                let leap = self.some_leap(HOUR * 6);
                nodes.into_iter().for_each(|node| self.leap_uptime(node, leap));
                Vec::new()
            }
            2 => nodes.into_iter().map(|node| Trouble::Node(node, Ailment::Suspended)).collect(),
            _ => {
                // One bad time server makes many clocks wrong in the same way, and then they outvote the rest.
                let common = Some(self.some_wrong_clock()).filter(|_| self.dice.chance(0.7));
                let wrong = |node| Trouble::Node(node, common.unwrap_or_else(|| self.some_wrong_clock()));
                nodes.into_iter().map(wrong).collect()
            }
        }
    }

    fn some_wrong_clock(&mut self) -> Ailment {
        let off = self.some_leap(HOUR * 24 * 40).as_micros() as i64;
        Ailment::WrongClock { ahead_micros: self.dice.one_of(&[off, off, -off]) }
    }

    /// Half of them are beyond every timer.
    fn some_leap(&mut self, longest: Duration) -> Duration {
        let shortest = self.dice.one_of(&[ms(100), HOUR * 2]);
        self.dice.span(shortest, longest)
    }
}
