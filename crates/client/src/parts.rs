//! The parts of a token: what a node needs before it serves the session, and what the session's edits have seen.
//!
//! A prefix makes a node take only one. Tokens of format 4, which begin with `A`, take no prefix and stay whole.

const NEEDS: &str = "needs.";
const SAW: &str = "saw.";
const MADE: &str = "made.";
const SHOWN: &str = "shown.";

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
    token.starts_with(SAW) || token.starts_with(MADE)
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
