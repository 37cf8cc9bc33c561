//! Whether a session has made edits of its own that its outbox's views may lack. A queued edit must take those too.

#[derive(Default)]
pub(crate) struct Unshown {
    pub made: u64,
    shown: u64,
    watched: (String, u64),
}

impl Unshown {
    /// This list covers the session's answers up to so many edits.
    pub fn note_watched(&mut self, token: &str, made: u64) {
        self.watched = (token.into(), made);
    }

    /// Than the last watched list is sure to have.
    pub fn has_made_more(&self) -> bool {
        self.watched.1 < self.made
    }

    /// Says whether the view of this list may lack some.
    pub fn note_view(&mut self, token: &str) -> bool {
        if token == self.watched.0 {
            self.shown = self.watched.1;
        }
        self.shown < self.made
    }
}
