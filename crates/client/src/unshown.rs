//! Whether a session has made edits of its own that its outbox's views may lack. A queued edit must take those too.

use trellis_api::BatchEdit;
use trellis_api::request::Call;

const MAX_LACKED: usize = 1000;

#[derive(Default)]
pub(crate) struct Unshown {
    pub made: u64,
    shown: u64,
    watched: (String, u64),
    pub viewed: String,
    /// Those that the last view is sure to lack.
    pub lacked: Vec<BatchEdit>,
}

impl Unshown {
    /// For a new edit that was begun after the view of this list.
    pub fn note_answer(&mut self, edit: &Call, viewed: &str) {
        if !viewed.is_empty() && viewed == self.viewed && self.lacked.len() < MAX_LACKED {
            self.lacked.extend_from_slice(&crate::edit::parts(edit));
        }
    }

    /// This list covers the session's answers up to so many edits.
    pub fn note_watched(&mut self, token: &str, made: u64) {
        self.watched = (token.into(), made);
    }

    /// Says whether the view of this list may lack some.
    pub fn note_view(&mut self, token: &str) -> bool {
        if token != self.viewed {
            (self.viewed, self.lacked) = (token.into(), Vec::new());
        }
        if token == self.watched.0 {
            self.shown = self.watched.1;
        }
        self.shown < self.made
    }
}
