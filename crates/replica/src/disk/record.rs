//! One shard's records in the log. Each is written with the generation of the checkpoint that it follows.

use serde::{Deserialize, Serialize};

use crate::life::lives::Life;
use crate::order::raft_log::{Hard, LogEnd, Logged};
use crate::spread::catch_up::Mark;
use crate::spread::fetch::Fetched;
use crate::spread::stream::Change;

#[derive(Debug, Serialize, Deserialize)]
pub enum Record<'a> {
    Change(#[serde(borrow)] Change<'a>),
    Fetched(Box<Fetched>),
    CaughtUp(Mark),

    Entries { first: u64, entries: Vec<Logged> },
    Hard(Hard),
    Snapshot { start: LogEnd },

    Lives(Vec<Life>),
    Founded,
}
