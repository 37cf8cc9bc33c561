//! Noticing two running processes that both are one node, as when a config was copied with its `name`.
//!
//! Each process has a life of its own, and one that has ended never comes back. So a peer whose connections keep
//! changing between two lives is two processes, each of which pushes the other out.

/// A handshake of an ended life may still arrive after the first of the next, so a few returns prove nothing.
const RETURNS_THAT_TELL: u32 = 10;

#[derive(Default)]
pub(crate) struct Namesakes {
    current: Option<u64>,
    previous: Option<u64>,
    returns: u32,
}

impl Namesakes {
    /// Takes the life of a new connection. True only once for each pair of processes.
    pub fn revealed_by(&mut self, life: u64) -> bool {
        if self.current == Some(life) {
            return false;
        }
        self.returns = if self.previous == Some(life) { self.returns.saturating_add(1) } else { 0 };
        self.previous = self.current.replace(life);
        self.returns == RETURNS_THAT_TELL
    }
}

#[test]
fn restarts_are_no_namesakes_but_two_lives_in_turn_are() {
    let warnings = |lives: &mut dyn Iterator<Item = u64>| {
        let mut namesakes = Namesakes::default();
        lives.filter(|&life| namesakes.revealed_by(life)).count()
    };
    assert_eq!(warnings(&mut (1..100).flat_map(|life| [life, life - 1, life, life])), 0);
    assert_eq!(warnings(&mut [1, 1, 2].into_iter().cycle().take(100)), 1);
}
