//! What a check found, and how much it had to go on.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::Promise;
use crate::history::{Answer, Attempt, Text};

const VIOLATIONS_KEPT_FOR_EACH_PROMISE: usize = 5;
/// A longer token gets a short name in a proof, and is spelt out after it.
const MAX_INLINE_TOKEN: usize = 24;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    pub lists: u64,
    pub attempts: u64,
    /// Attempts by operation.
    pub calls: BTreeMap<&'static str, u64>,
    /// Attempts that failed, by error code or as `no_answer`.
    pub failures: BTreeMap<&'static str, u64>,
    pub faults: BTreeMap<Text, u64>,
    pub promises: BTreeMap<Promise, Tally>,
    pub coverage: Coverage,
    pub waits: Waits,
    /// The first few violations of each promise.
    pub violations: Vec<Violation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    /// How often an answer could have broken the promise.
    pub checked: u64,
    pub violated: u64,
}

/// Where a clean report says less than it seems to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Coverage {
    /// Quantities that betrayed exactly which edits they sum.
    pub quantities_exact: u64,
    /// Quantities that more than one choice of edits could explain.
    pub quantities_ambiguous: u64,
    /// Attempts with a token that no recorded answer gave, whose past is therefore not known.
    pub untraced_tokens: u64,
    /// Positions taken by an operation whose outcome no client learned.
    pub unexplained_positions: u64,
    /// Acknowledged edits that a lost disk may have taken with it.
    pub edits_excused: u64,
    pub lists_without_final_reads: u64,
}

/// Answers that took longer than promised. They are no violations, since a pause would explain them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Waits {
    /// After more than five seconds.
    pub answered_too_late: u64,
    /// Ordered operations that the smaller side of a cut answered, when the cut was three seconds old.
    pub asked_of_a_minority: u64,
    /// Of those, the ones that took over a second or ended in `unknown`.
    pub not_refused_in_time: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
    /// The few attempts that prove it, in the order of their sending.
    pub proof: Vec<Attempt>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violation_count() == 0
    }

    pub fn violation_count(&self) -> u64 {
        self.promises.values().map(|tally| tally.violated).sum()
    }

    /// The promises that were violated.
    pub fn broken(&self) -> Vec<Promise> {
        self.promises.iter().filter(|(_, tally)| tally.violated > 0).map(|(promise, _)| *promise).collect()
    }

    /// Adds up the reports of separate histories.
    pub fn merge(&mut self, other: Self) {
        self.lists += other.lists;
        self.attempts += other.attempts;
        add_counts(&mut self.calls, other.calls);
        add_counts(&mut self.failures, other.failures);
        add_counts(&mut self.faults, other.faults);
        for (promise, theirs) in other.promises {
            let ours = self.promises.entry(promise).or_default();
            ours.checked += theirs.checked;
            ours.violated += theirs.violated;
        }
        let (ours, theirs) = (&mut self.coverage, other.coverage);
        ours.quantities_exact += theirs.quantities_exact;
        ours.quantities_ambiguous += theirs.quantities_ambiguous;
        ours.untraced_tokens += theirs.untraced_tokens;
        ours.unexplained_positions += theirs.unexplained_positions;
        ours.edits_excused += theirs.edits_excused;
        ours.lists_without_final_reads += theirs.lists_without_final_reads;
        self.waits.answered_too_late += other.waits.answered_too_late;
        self.waits.asked_of_a_minority += other.waits.asked_of_a_minority;
        self.waits.not_refused_in_time += other.waits.not_refused_in_time;
        for violation in other.violations {
            if self.has_room_for(violation.promise) {
                self.violations.push(violation);
            }
        }
    }

    /// Counts a check. `evidence` says what went wrong and which attempts show it.
    pub(crate) fn demand<'a, What: Into<String>, Proof: IntoIterator<Item = &'a Attempt>>(
        &mut self,
        promise: Promise,
        kept: bool,
        evidence: impl FnOnce() -> (What, Proof),
    ) {
        if kept {
            self.kept(promise, 1);
        } else {
            let (what, proof) = evidence();
            self.violated(promise, what, proof.into_iter().cloned());
        }
    }

    pub(crate) fn kept(&mut self, promise: Promise, times: u64) {
        self.promises.entry(promise).or_default().checked += times;
    }

    pub(crate) fn violated(
        &mut self,
        promise: Promise,
        what: impl Into<String>,
        proof: impl IntoIterator<Item = Attempt>,
    ) {
        let tally = self.promises.entry(promise).or_default();
        tally.checked += 1;
        tally.violated += 1;
        if self.has_room_for(promise) {
            let mut distinct = Vec::new();
            for attempt in proof {
                if !distinct.contains(&attempt) {
                    distinct.push(attempt);
                }
            }
            distinct.sort_by_key(|attempt| attempt.sent_us);
            self.violations.push(Violation { promise, what: what.into(), proof: distinct });
        }
    }

    fn has_room_for(&self, promise: Promise) -> bool {
        let kept = self.violations.iter().filter(|violation| violation.promise == promise);
        kept.count() < VIOLATIONS_KEPT_FOR_EACH_PROMISE
    }
}

fn add_counts<Key: Ord>(ours: &mut BTreeMap<Key, u64>, theirs: BTreeMap<Key, u64>) {
    for (key, count) in theirs {
        *ours.entry(key).or_default() += count;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.violations {
            writeln!(f, "{violation}")?;
        }
        writeln!(f, "{:>12} {:>9}  promise", "checked", "violated")?;
        for (promise, tally) in &self.promises {
            writeln!(f, "{:>12} {:>9}  {}", tally.checked, tally.violated, promise.statement())?;
        }
        writeln!(f)?;
        write_counts(f, "calls", &self.calls)?;
        write_counts(f, "failures", &self.failures)?;
        write_counts(f, "faults", &self.faults)?;
        let Waits { answered_too_late: late, asked_of_a_minority: asked, not_refused_in_time: slow } =
            self.waits;
        writeln!(
            f,
            "waits: {late} answers after 5 s, {slow} of {asked} not refused by a minority within 1 s"
        )?;
        let coverage = &self.coverage;
        let (exact, ambiguous) = (coverage.quantities_exact, coverage.quantities_ambiguous);
        writeln!(f, "quantities: {exact} traced to their edits, {ambiguous} ambiguous")?;
        let blind_spots = [
            (coverage.untraced_tokens, "attempts with a token that no recorded answer gave"),
            (coverage.unexplained_positions, "positions whose outcome no client learned"),
            (coverage.edits_excused, "edits that a lost disk may have taken"),
            (coverage.lists_without_final_reads, "lists without final reads"),
        ];
        for (count, what) in blind_spots.into_iter().filter(|(count, _)| *count > 0) {
            writeln!(f, "not fully checked: {count} {what}")?;
        }
        writeln!(
            f,
            "{} attempts on {} lists: {} violations",
            self.attempts,
            self.lists,
            self.violation_count()
        )
    }
}

fn write_counts(
    f: &mut fmt::Formatter<'_>,
    title: &str,
    counts: &BTreeMap<impl fmt::Display, u64>,
) -> fmt::Result {
    let counts: Vec<_> = counts.iter().map(|(name, count)| format!("{count} {name}")).collect();
    writeln!(f, "{title}: {}", if counts.is_empty() { "none".into() } else { counts.join(", ") })
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "VIOLATED: {}\n  {}", self.promise.statement(), self.what)?;
        let mut names = TokenNames::default();
        for attempt in &self.proof {
            let Attempt { route, list, id, token, call, answer, .. } = attempt;
            let seconds = |us: u64| format!("{}.{:06}", us / 1_000_000, us % 1_000_000);
            let until = if *answer == Answer::None { String::new() } else { seconds(attempt.answered_us) };
            let last = if attempt.is_final { " (final)" } else { "" };
            let (sent, session, node) = (seconds(attempt.sent_us), route.session, &route.node);
            writeln!(f, "  {sent}..{until} session {session} at {node}, list {list}{last}")?;
            let numbered = attempt.numbered.as_ref().map(|it| format!(" {}#{}", it.writer, it.number));
            let only_seen = if attempt.only_seen { " only_seen" } else { "" };
            let labelled = |label: &str, text: &str| {
                if text.is_empty() { String::new() } else { format!(" {label}={text}") }
            };
            let (token, answered) = (names.shorten(token), names.shorten(&attempt.answered_token));
            let manner = numbered.unwrap_or_default()
                + only_seen
                + if attempt.id_was_made { " without an id," } else { "" }
                + &labelled("after", &attempt.after.join(","))
                + &labelled("answered", &answered);
            writeln!(f, "      sent {}{manner} id={id} token={token}", json(call)?)?;
            let mut got = json(answer)?;
            if let Some(given) = answer.token() {
                got = got.replacen(given.as_str(), &names.shorten(given), 1);
            }
            writeln!(f, "      got  {got}{}", labelled("token", &names.shorten(&attempt.fresh_token)))?;
        }
        names.tokens.iter().zip(1..).try_for_each(|(token, number)| writeln!(f, "  T{number} = {token}"))
    }
}

/// Calls long tokens T1, T2 and so on, so that a reader can tell which answer gave the token that a call sent.
#[derive(Default)]
struct TokenNames<'a> {
    tokens: Vec<&'a str>,
}

impl<'a> TokenNames<'a> {
    /// Takes one token, or several joined by commas.
    fn shorten(&mut self, joined: &'a str) -> String {
        Vec::from_iter(joined.split(',').map(|token| self.name(token))).join(",")
    }

    fn name(&mut self, token: &'a str) -> String {
        if token.len() <= MAX_INLINE_TOKEN {
            return token.into();
        }
        let index = self.tokens.iter().position(|known| *known == token).unwrap_or_else(|| {
            self.tokens.push(token);
            self.tokens.len() - 1
        });
        format!("T{}", index + 1)
    }
}

fn json(value: &impl Serialize) -> Result<String, fmt::Error> {
    serde_json::to_string(value).map_err(|_| fmt::Error)
}
