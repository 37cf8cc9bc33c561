//! What a run leaves behind: a digest of all that happened, counts of what it met, and lines to read.

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How much of a run is printed. It changes nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    Silent,
    Events,
    Messages,
}

pub struct Trace {
    pub detail: Detail,
    pub digest: u64,
    pub counts: Counts,
}

impl Trace {
    pub fn new(detail: Detail) -> Self {
        Self { detail, digest: 0, counts: Counts::default() }
    }

    pub fn absorb(&mut self, now: Duration, bytes: &[u8]) {
        self.digest = xxh3_64_with_seed(bytes, self.digest ^ now.as_micros() as u64);
    }

    pub fn event(&self, now: Duration, line: impl FnOnce() -> String) {
        self.print(Detail::Events, now, line);
    }

    pub fn message(&self, now: Duration, line: impl FnOnce() -> String) {
        self.print(Detail::Messages, now, line);
    }

    fn print(&self, detail: Detail, now: Duration, line: impl FnOnce() -> String) {
        if self.detail >= detail {
            // A reader that has seen enough closes the pipe.
            let _ = writeln!(std::io::stdout(), "{:10.6} {}", now.as_secs_f64(), line());
        }
    }
}

/// How often each thing happened, by name. A zero shows a path that no run reached.
#[derive(Clone, Debug, Default)]
pub struct Counts(BTreeMap<String, u64>);

impl Counts {
    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().map(|(name, count)| (name.as_str(), *count))
    }

    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, name: &str, count: u64) {
        match self.0.get_mut(name) {
            Some(sum) => *sum += count,
            None => drop(self.0.insert(name.into(), count)),
        }
    }

    pub(crate) fn add_all(&mut self, other: &Self) {
        other.iter().for_each(|(name, count)| self.add(name, count));
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter().try_for_each(|(name, count)| writeln!(f, "{count:>12}  {name}"))
    }
}
