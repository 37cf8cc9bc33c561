//! What a session keeps only in a run with faults: enough to be rescued, and to tell why a call of its has failed.

use std::time::Duration;

use trellis_client::Sent;

use super::rescue::Answered;
use crate::population::Region;
use crate::scenario::MOST_REGIONS;

#[derive(Default)]
pub struct Diary {
    /// Those that no ordered operation has seen, each with the mark of the session's tokens before its answer.
    edits: Vec<(Sent, Answered)>,
    /// By region, since the traffic began.
    pub last_answers: [Option<Duration>; MOST_REGIONS],
}

impl Diary {
    pub fn note_answer(&mut self, region: Region, now: Duration) {
        self.last_answers[usize::from(region)] = Some(now);
    }

    pub fn note_edit(&mut self, before: Sent, edit: Answered) {
        self.edits.push((before, edit));
    }

    /// An ordered operation that was sent at this mark has been decided.
    pub fn note_agreed(&mut self, sent: Sent) {
        self.edits.retain(|(before, _)| *before >= sent);
    }

    /// Those that the token of a call with this mark covers.
    pub fn edits_before(&self, sent: Sent) -> Vec<Answered> {
        self.edits.iter().filter(|(before, _)| *before < sent).map(|(_, edit)| edit.clone()).collect()
    }
}
