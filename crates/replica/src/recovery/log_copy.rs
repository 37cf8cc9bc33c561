//! What the seats' Raft logs show together, once a loss is accepted.
//!
//! An entry from behind a hole may have been committed and answered, or may never have left its leader. It was never committed
//! if no log has it now, and fewer than a majority of the seats may have lost or trimmed it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::RequestId;
use crate::claims::entry::Entry;
use crate::host::context::Context;
use crate::raft::raft_log::LogEnd;
use crate::recovery::fragments::Link;
use crate::replica::Replica;

/// All that one replica has of the shard's Raft log.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LogCopy {
    trimmed: LogEnd,
    pub committed: LogEnd,
    /// See [`Replica::log_lost_through`].
    lost_through: LogEnd,
    log: Vec<Link>,
    /// From behind holes, its own or its peers'.
    fragments: Vec<Link>,
    /// Committed entries that its lost rows could not take.
    pub untaken: Vec<Entry>,
}

impl LogCopy {
    pub fn into_links(self) -> impl Iterator<Item = Link> {
        self.log.into_iter().chain(self.fragments)
    }

    fn may_have_dropped(&self, at: LogEnd) -> bool {
        at <= self.lost_through || at.index <= self.trimmed.index && at.term <= self.trimmed.term
    }
}

impl Replica {
    pub(super) fn copy_log(&self, cx: &Context) -> LogCopy {
        let log = self.group.log();
        LogCopy {
            trimmed: log.start,
            committed: log.committed(),
            lost_through: self.log_lost_through(cx),
            log: Link::of_log(log, 0).collect(),
            fragments: self.fragments.to_vec(),
            untaken: self.damage.untaken_entries(),
        }
    }
}

/// The operations that are only in entries which were never committed. It needs every seat's copy.
pub fn never_committed(copies: &[&LogCopy], majority: usize) -> BTreeSet<RequestId> {
    let may_be_committed =
        |link: &&Link| copies.iter().filter(|it| it.may_have_dropped(link.at())).count() >= majority;
    let (doubtful, uncommitted): (Vec<_>, Vec<_>) =
        copies.iter().flat_map(|it| &it.fragments).partition(may_be_committed);
    let logged = copies.iter().flat_map(|it| &it.log).chain(doubtful).filter_map(Link::entry);
    let untaken = copies.iter().flat_map(|it| &it.untaken).cloned();
    &ids(uncommitted.into_iter().filter_map(Link::entry)) - &ids(logged.chain(untaken))
}

fn ids(entries: impl Iterator<Item = Entry>) -> BTreeSet<RequestId> {
    entries.flat_map(|it| it.operations).map(|it| it.id).collect()
}
