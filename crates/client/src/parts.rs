//! The parts of a token: what a node needs before it serves the session, and what the session's edits have seen.
//!
//! A prefix makes a node take only one. Tokens of format 4, which begin with `A`, take no prefix and stay whole.

const NEEDS: &str = "needs.";
const SAW: &str = "saw.";
const MADE: &str = "made.";
const SHOWN: &str = "shown.";
const RUN: &str = "run.";
pub(crate) const MAYBE: &str = "maybe.";
/// The prefix is doubled, so that a read does not take the preparer's edits for the session's.
const FOREIGN: &str = "needs.needs.";

pub(crate) fn joined(tokens: impl IntoIterator<Item = String>) -> String {
    Vec::from_iter(tokens.into_iter().filter(|it| !it.is_empty())).join(",")
}

pub(crate) fn needs_of(tokens: &str) -> String {
    joined(tokens.split(',').filter(|it| !needs_nothing(it)).map(|it| prefixed(NEEDS, it)))
}

pub(crate) fn sight_of(tokens: &str) -> String {
    joined(tokens.split(',').filter(|it| !sees_nothing(it)).map(|it| prefixed(SAW, it)))
}

/// Of an edit's answer, the part that has seen just that edit.
pub(crate) fn edit_of(answer: &str) -> String {
    Some(whole(answer)).filter(|it| is_divisible(it)).map(|it| prefixed(MADE, &it)).unwrap_or_default()
}

/// Of an edit's answer, the part that tells that edit from others' in a list's token.
pub(crate) fn run_of(answer: &str) -> Option<String> {
    Some(whole(answer)).filter(|it| is_divisible(it)).map(|it| prefixed(RUN, &it))
}

/// An edit under these gets `stale_token` if it matters whether it has seen what they have.
pub(crate) fn maybe_of(tokens: &str) -> String {
    joined(sight_of(tokens).split(',').filter(|it| needs_nothing(it)).map(|it| [MAYBE, it].concat()))
}

pub(crate) fn without_maybe(tokens: &str) -> String {
    joined(tokens.split(',').filter(|it| !it.starts_with(MAYBE)).map(String::from))
}

/// What the answer to another's text needs.
pub(crate) fn as_foreign(answer: &str) -> String {
    prefixed(FOREIGN, answer)
}

pub(crate) fn is_foreign(token: &str) -> bool {
    token.starts_with(FOREIGN)
}

/// The list will show all that they need. Whole, they tell which edits a rescue can send again.
pub(crate) fn for_a_read(tokens: &str) -> String {
    joined(tokens.split(',').map(|it| if is_foreign(it) { it.into() } else { whole(it) }))
}

/// Whether it is of a repeated ordered operation, and has not seen what the answer shows.
pub(crate) fn encloses(token: &str) -> bool {
    token.starts_with('C')
}

pub(crate) fn as_shown(token: &str) -> String {
    if encloses(token) { prefixed(SHOWN, token) } else { token.into() }
}

pub(crate) fn whole(tokens: &str) -> String {
    tokens.replace(NEEDS, "")
}

pub(crate) fn needs_nothing(token: &str) -> bool {
    [SAW, MADE, MAYBE].iter().any(|it| token.starts_with(it))
}

pub(crate) fn sees_nothing(token: &str) -> bool {
    token.starts_with(NEEDS)
}

pub(crate) fn is_divisible(token: &str) -> bool {
    token.starts_with(['B', 'C']) || token.starts_with(SHOWN)
}

fn prefixed(prefix: &str, token: &str) -> String {
    if is_divisible(token) { [prefix, token].concat() } else { token.into() }
}
