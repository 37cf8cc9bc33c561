//! What a session has seen of its list.
//!
//! Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces
//! exactly the tokens that were held when its request left, and those of concurrent answers stay beside it.

use smallvec::SmallVec;

use crate::parts::{needs_nothing, whole};

/// Equal tokens come close together. Looking further back would make a burst of answers quadratic.
const COMPARED_WITH: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Tokens {
    /// In the order of their marks.
    held: SmallVec<[(Sent, String); 1]>,
    latest: Sent,
}

/// Marks which tokens went with a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sent(u64);

impl Tokens {
    /// The text for a request's `token` field, and the mark to hand to [`Self::answered`].
    pub fn send(&self) -> (String, Sent) {
        let mut joined = String::with_capacity(self.held.iter().map(|(_, token)| token.len() + 1).sum());
        for (_, token) in &self.held {
            if !joined.is_empty() {
                joined.push(',');
            }
            joined.push_str(token);
        }
        (joined, self.latest)
    }

    /// Takes an answer's token, or several joined by commas.
    pub fn answered(&mut self, sent: Sent, token: impl AsRef<str>) {
        let token = token.as_ref();
        if token.is_empty() {
            return;
        }
        // The usual case keeps its memory. Among millions of sessions, each block that is freed or taken is a cache miss.
        if let [(mark, held)] = &mut self.held[..]
            && *mark <= sent
            && !token.contains(',')
        {
            self.latest.0 += 1;
            *mark = self.latest;
            held.clear();
            held.reserve_exact(token.len());
            return held.push_str(token);
        }
        self.drop_sent(sent);
        token.split(',').filter(|part| !part.is_empty()).for_each(|part| self.hold(part));
    }

    /// Adds a token from elsewhere, which covers none of ours.
    pub fn join(&mut self, token: &str) {
        self.answered(Sent::default(), token);
    }

    pub fn clear(&mut self) {
        self.held.clear();
    }

    /// The newest of them, which is usually the only one.
    #[doc(hidden)]
    pub fn newest(&self) -> &str {
        self.held.last().map_or("", |(_, token)| token)
    }

    pub(crate) fn count(&self) -> usize {
        self.held.len()
    }

    /// About as many bytes as all take.
    pub(crate) fn size(&self) -> usize {
        self.held.last().map_or(0, |(_, token)| self.held.len() * token.len())
    }

    /// The mark of a request that left now.
    pub(crate) fn mark(&self) -> Sent {
        self.latest
    }

    pub(crate) fn drop_sent(&mut self, sent: Sent) {
        let count = self.held.partition_point(|(mark, _)| *mark <= sent);
        self.held.drain(..count);
    }

    /// The text of the oldest, up to about this many bytes but at least two, and the mark of the last.
    pub(crate) fn oldest(&self, bytes: usize) -> (String, Sent) {
        let (mut tokens, mut size, mut last) = (Vec::new(), 0, Sent::default());
        for (mark, token) in &self.held {
            if size > bytes && tokens.len() > 1 {
                break;
            }
            tokens.push(&**token);
            (size, last) = (size + token.len() + 1, *mark);
        }
        (tokens.join(","), last)
    }

    /// Puts one token in place of those that it was joined from, unless they are gone by now.
    pub(crate) fn replace_sent(&mut self, sent: Sent, joined: &str) {
        if self.held.first().is_some_and(|(mark, _)| *mark <= sent) {
            self.drop_sent(sent);
            self.held.insert(0, (sent, joined.into()));
        }
    }

    /// Whether every token that has come since `sent` is one of `these`, or needs nothing.
    pub(crate) fn has_only_since(&self, sent: Sent, these: &[&str]) -> bool {
        let mut newer = self.held.iter().rev().take_while(|(mark, _)| *mark > sent);
        newer.all(|(_, token)| these.contains(&&*whole(token)) || needs_nothing(token))
    }

    pub(crate) fn drop_before(&mut self, later: &str, goes: impl Fn(&str) -> bool) {
        let end = self.held.iter().find(|it| *it.1 == *later).map(|it| it.0).unwrap_or_default();
        self.held.retain(|(mark, token)| *mark >= end || !goes(token));
    }

    pub(crate) fn drop_if(&mut self, goes: impl Fn(&str) -> bool) {
        self.held.retain(|(_, token)| !goes(token));
    }

    fn hold(&mut self, token: &str) {
        if !self.held.iter().rev().take(COMPARED_WITH).any(|(_, held)| *held == token) {
            self.latest.0 += 1;
            self.held.push((self.latest, token.into()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_answers_are_joined_until_one_request_carries_both() {
        let mut tokens = Tokens::default();
        tokens.join("start");
        let (first, second) = (tokens.send().1, tokens.send().1);
        tokens.answered(second, "b");
        tokens.answered(first, "a");
        let (text, both) = tokens.send();
        assert_eq!(text, "b,a");
        tokens.answered(both, "ab");
        assert_eq!(tokens.send().0, "ab");
    }

    #[test]
    fn a_late_answer_does_not_displace_newer_tokens() {
        let mut tokens = Tokens::default();
        let slow = tokens.send().1;
        tokens.answered(tokens.send().1, "a");
        tokens.answered(tokens.send().1, "b");
        tokens.answered(slow, "slow");
        assert_eq!(tokens.send().0, "b,slow");
    }

    #[test]
    fn it_knows_which_tokens_came_after_a_request_left() {
        let mut tokens = Tokens::default();
        tokens.join("a,b");
        let opened = tokens.mark();
        assert!(tokens.count() == 2 && tokens.has_only_since(opened, &[]));
        tokens.answered(opened, "c");
        assert!(!tokens.has_only_since(opened, &["d"]) && tokens.has_only_since(opened, &["c"]));
    }
}
