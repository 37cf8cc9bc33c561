//! A promise that a run saw broken.

use std::fmt;

#[derive(Clone, Debug)]
pub struct Failure {
    /// The same words for every failure of one kind.
    pub what: String,
    pub evidence: String,
}

pub type Checked<T = ()> = Result<T, Failure>;

impl Failure {
    pub(crate) fn new(what: impl Into<String>, evidence: impl Into<String>) -> Self {
        Self { what: what.into(), evidence: evidence.into() }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\n{}", self.what, self.evidence)
    }
}

/// Ends the run with a [`Failure`] unless the condition holds.
macro_rules! demand {
    ($condition:expr, $what:expr, $($evidence:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::failure::Failure::new($what, format!($($evidence)+)));
        }
    };
}
pub(crate) use demand;
