//! Keeps objects whose single edits are dear from taking over a host's thread.
//!
//! Most edits take microseconds. One that arrives far out of order, or twice, makes its item count thousands of others
//! again, at every replica. So the edits of large objects are timed, and what each takes beyond a usual one is a debt of
//! the host, which a share of the passing time pays off. While that debt is high, the objects that are dear themselves
//! take no single edits: a client's are refused, and a peer's wait and are fetched together, which costs one count.
//!
//! After a long cut, merging what peers send takes seconds, and refusing clients would not shorten that. So a client's
//! edit is refused only for the part of the debt that this host's own clients ran up. Even a usual edit can be slow once,
//! if it has to index or unpack a backlog, so one slow edit now and then is left out of that part.

use std::time::Duration;

/// An edit that takes no longer is not charged, and makes up for its object's dearer ones.
const USUAL_EDIT: Duration = Duration::from_micros(400);
/// Dear edits get one part in this many of the time.
const SHARE: u32 = 4;
/// About the longest that they can hold up the thread at one stretch. A node whose queue is late for twice as long
/// refuses everybody.
const MAX_DEBT: Duration = Duration::from_millis(250);
/// Higher debts are forgiven. One edit of a huge item must not shut it for long.
const HIGHEST_DEBT: Duration = Duration::from_secs(2);
const PARDON_EVERY: Duration = Duration::from_secs(30);
/// An object is dear while its recent edits have taken this much more than usual ones.
const DEAR_FROM: Duration = Duration::from_millis(5);
/// No edit of a smaller object can be dear, unless it has a pile to fold. Reading the clock would double its cost.
pub const TIMED_FROM_BYTES: u32 = 4096;

/// Two clocks of one thread, or the difference between two readings.
///
/// The processor's time says whether an edit is dear, so that no object is blamed for a busy machine. But the debt is in
/// the time that has passed, since other objects have waited for all of that.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTime {
    pub running: Duration,
    pub passed: Duration,
}

impl ThreadTime {
    /// Of a thread that has a core to itself.
    pub fn alone(time: Duration) -> Self {
        Self { running: time, passed: time }
    }

    pub fn since(self, began: Self) -> Self {
        Self {
            running: self.running.saturating_sub(began.running),
            passed: self.passed.saturating_sub(began.passed),
        }
    }
}

/// What one object's recent edits took beyond usual ones, in microseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Excess(u16);

impl Excess {
    pub fn is_dear(self) -> bool {
        u128::from(self.0) >= DEAR_FROM.as_micros()
    }
}

/// Where a host got an edit from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Client,
    Peer,
}

#[derive(Debug, Default)]
pub struct TimeShare {
    /// The uptime by which the debt is paid.
    paid_at: Duration,
    /// The same, if only clients' edits were charged.
    clients_paid_at: Duration,
    /// From this uptime on, another slow edit of a client is left out of that.
    next_pardon: Duration,
}

impl TimeShare {
    pub fn charge(&mut self, source: Source, object: &mut Excess, took: ThreadTime, now: Duration) {
        let excess = (Duration::from_micros(object.0.into()) + took.running).saturating_sub(USUAL_EDIT);
        object.0 = excess.as_micros().try_into().unwrap_or(u16::MAX);
        if took.running > USUAL_EDIT {
            let cost = took.passed.saturating_sub(USUAL_EDIT) * SHARE;
            let later = |paid_at: Duration| (paid_at.max(now) + cost).min(now + HIGHEST_DEBT * SHARE);
            self.paid_at = later(self.paid_at);
            let may_pardon = now >= self.next_pardon && (MAX_DEBT..HIGHEST_DEBT).contains(&took.passed);
            match source {
                Source::Client if may_pardon => self.next_pardon = now + PARDON_EVERY,
                Source::Client => self.clients_paid_at = later(self.clients_paid_at),
                Source::Peer => {}
            }
        }
    }

    pub fn holds_back(&self, source: Source, object: Excess, now: Duration) -> bool {
        let paid_at = if source == Source::Client { self.clients_paid_at } else { self.paid_at };
        object.is_dear() && paid_at > now + MAX_DEBT * SHARE
    }
}

#[cfg(test)]
mod tests {
    use super::Source::{Client, Peer};
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn dear_objects_together_get_their_share_and_a_cheap_one_is_never_held_back() {
        let (mut share, mut now, mut spent) = (TimeShare::default(), Duration::ZERO, Duration::ZERO);
        let (mut dear, mut cheap) = ([Excess::default(); 20], Excess::default());
        for round in 0..100_000 {
            let object = &mut dear[round % 20];
            let took = if share.holds_back(Client, *object, now) { Duration::ZERO } else { 20 * MS };
            if !took.is_zero() {
                share.charge(Client, object, ThreadTime::alone(took), now);
            }
            assert!(!share.holds_back(Client, cheap, now));
            share.charge(
                Client,
                &mut cheap,
                ThreadTime { running: if round % 100 == 0 { 3 * MS } else { MS / 50 }, passed: 9 * MS },
                now,
            );
            (now, spent) = (now + took + MS, spent + took);
        }
        assert!((now / 6..now / 3).contains(&spent), "{spent:?} of {now:?}");
    }

    #[test]
    fn a_peers_edits_wait_for_the_time_that_clients_took_but_not_the_reverse() {
        for (source, refuses_clients) in [(Client, true), (Peer, false)] {
            let (mut share, mut object) = (TimeShare::default(), Excess::default());
            (0..5)
                .for_each(|_| share.charge(source, &mut object, ThreadTime::alone(200 * MS), Duration::ZERO));
            assert!(share.holds_back(Peer, object, 1000 * MS));
            assert_eq!(share.holds_back(Client, object, 1000 * MS), refuses_clients);
        }
    }

    /// After a heal, a client's usual edit can be a slow step too, above all on a busy machine.
    #[test]
    fn one_slow_edit_gets_none_refused_but_a_second_does() {
        let (mut share, mut object) = (TimeShare::default(), Excess::default());
        share.charge(Client, &mut object, ThreadTime::alone(1000 * MS), Duration::ZERO);
        assert!(!share.holds_back(Client, object, 1000 * MS), "one slow step gets edits refused");
        share.charge(Client, &mut object, ThreadTime::alone(1000 * MS), 1000 * MS);
        assert!(share.holds_back(Client, object, 2000 * MS));
    }

    #[test]
    fn one_dear_edit_holds_nothing_back_for_long() {
        let (mut share, mut object) = (TimeShare::default(), Excess::default());
        share.charge(Client, &mut object, ThreadTime::alone(200 * MS), Duration::ZERO);
        assert!(!share.holds_back(Client, object, Duration::ZERO));
        share.charge(Client, &mut object, ThreadTime::alone(60_000 * MS), Duration::ZERO);
        assert!(share.holds_back(Client, object, MS) && !share.holds_back(Client, object, 7000 * MS));
    }
}
