//! Where an answer or a failure is printed, and which exit code it gives.

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use trellis_client::api::response::Answer;
use trellis_client::api::{CounterDecided, Decided, Edited, ErrorCode, Recorded, Shown, Verdict};
use trellis_client::{Error, Observer};

use super::text::{self, Served};
use super::{Verb, json};

pub const EXIT_CODES: &str = "\
Exit codes:
  0  done, won, released or erased
  1  could not be tried, or what was read could not be written
  2  invalid
  3  decided against: lost, absent, not held, changed, or too few for --exact
  4  refused: it had no effect, and never will
  5  unknown: it may take effect, so send it again with the same --id. A run with --id
     may not be the first, so it ends in 5 and not in 4, as does a lookup that finds nothing";

pub struct Output<'a> {
    verb: &'a Verb,
    as_json: bool,
    last_attempt: Arc<Mutex<Option<Served>>>,
    /// Of a checkout. Its id settles it only with the same round, which the caller may have left to the list.
    round: OnceLock<u64>,
}

impl<'a> Output<'a> {
    pub fn new(verb: &'a Verb, as_json: bool) -> Self {
        Self { verb, as_json, last_attempt: Arc::default(), round: OnceLock::new() }
    }

    pub fn note_round(&self, round: u64) {
        self.round.get_or_init(|| round);
    }

    /// Notes which node answered, and how soon.
    pub fn observer(&self) -> Observer {
        let last_attempt = self.last_attempt.clone();
        Arc::new(move |attempt| {
            let served = Served { node: attempt.node.name.clone(), wait: attempt.ended - attempt.sent };
            *last_attempt.lock().unwrap_or_else(PoisonError::into_inner) = Some(served);
        })
    }

    /// Prints a run's only answer, and gives its exit code.
    pub fn finish(&self, answer: &Answer) -> ExitCode {
        let Err(error) = self.print(answer) else { return exit_code(self.verb, answer) };
        match answer {
            // It has happened, whether or not anyone reads about it. A failure would have a script do it again.
            Answer::Edited(Edited { id, .. })
            | Answer::Decided(Decided { id, .. })
            | Answer::CounterDecided(CounterDecided { id, .. }) => {
                remark!("warning: it ran under the id {id}, but its answer cannot be written: {error}");
                exit_code(self.verb, answer)
            }
            _ => unwritten(&error),
        }
    }

    pub fn print(&self, answer: &Answer) -> io::Result<()> {
        if self.as_json {
            return writeln!(io::stdout(), "{}", json::printable(&json::answer(answer)));
        }
        let served = self.last_attempt.lock().unwrap_or_else(PoisonError::into_inner).take();
        text::write(&mut anstream::stdout().lock(), self.verb, answer, served)
    }

    /// One of several lists that are watched.
    pub fn print_named(&self, name: &str, shown: Shown) -> io::Result<()> {
        if self.as_json {
            let mut line = json::answer(&Answer::Shown(shown));
            line["name"] = name.into();
            return writeln!(io::stdout(), "{}", json::printable(&line));
        }
        let out = &mut anstream::stdout().lock();
        text::write_list(out, name, &shown, "").and_then(|()| writeln!(out))
    }

    pub fn failure(&self, error: &Error) -> ExitCode {
        let round = self.round.get().filter(|_| matches!(error, Error::Unknown { .. }));
        let add_round = round.map(|round| format!("; add --round {round}")).unwrap_or_default();
        match error {
            _ if error.last().code() == ErrorCode::StaleToken => {
                remark!("error: {error}: add --only-seen, or give --token {}", error.last().token)
            }
            Error::Unknown { token, .. } if !token.is_empty() => {
                remark!("error: {error}; add --token {token}{add_round}")
            }
            _ => remark!("error: {error}{add_round}"),
        }
        if self.as_json {
            let mut failure = json::failure(error);
            round.iter().for_each(|round| failure["round"] = (**round).into());
            say!("{}", json::printable(&failure));
        }
        ExitCode::from(match error.code() {
            ErrorCode::Invalid => 2,
            ErrorCode::Unknown => 5,
            _ => 4,
        })
    }
}

/// A watch has no end of its own, so a reader that has had enough is no failure.
pub fn end_of_watch(error: &io::Error) -> ExitCode {
    if error.kind() == io::ErrorKind::BrokenPipe { ExitCode::SUCCESS } else { unwritten(error) }
}

fn unwritten(error: &io::Error) -> ExitCode {
    remark!("error: cannot write the answer: {error}");
    ExitCode::FAILURE
}

fn exit_code(verb: &Verb, answer: &Answer) -> ExitCode {
    match answer {
        Answer::CounterDecided(CounterDecided { outcome: Some(outcome), .. })
            if outcome.taken == 0
                && matches!(verb, Verb::Counter(super::counter::CounterVerb::Take { exact: true, .. })) =>
        {
            ExitCode::from(3)
        }
        Answer::Decided(Decided { outcome: Some(outcome), .. })
        | Answer::Recorded(Recorded { outcome: Some(outcome), .. })
            if !matches!(
                outcome.verdict(),
                Verdict::Won | Verdict::Kept | Verdict::Released | Verdict::Erased
            ) =>
        {
            ExitCode::from(3)
        }
        _ => ExitCode::SUCCESS,
    }
}
