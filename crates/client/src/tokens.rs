//! What a session has seen of its list.
//!
//! Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces
//! exactly the tokens that were held when its request left, and those of concurrent answers stay beside it.

use smallvec::SmallVec;

#[derive(Clone, Debug, Default)]
pub struct Tokens {
    held: SmallVec<[(Sent, Box<str>); 1]>,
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

    pub fn answered(&mut self, sent: Sent, token: impl Into<Box<str>>) {
        let token = token.into();
        if token.is_empty() {
            return;
        }
        self.held.retain(|(mark, held)| *mark > sent && *held != token);
        self.latest.0 += 1;
        self.held.push((self.latest, token));
    }

    /// Adds a token from elsewhere, which covers none of ours.
    pub fn join(&mut self, token: &str) {
        self.answered(Sent::default(), token);
    }

    /// Drops a token that the caller knows to be covered by another.
    pub(crate) fn drop_covered(&mut self, token: &str) {
        self.held.retain(|(_, held)| **held != *token);
    }

    pub fn clear(&mut self) {
        self.held.clear();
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
}
