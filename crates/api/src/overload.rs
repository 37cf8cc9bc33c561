//! Why a request was refused with `overloaded`. Each reason has a message of its own, and a name in the metrics.

use crate::{Error, ErrorCode};

macro_rules! reasons {
    ($($reason:ident $name:literal $cause:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Overload {
            $(#[doc = $cause] $reason,)*
        }

        impl Overload {
            pub const ALL: &[Self] = &[$(Self::$reason,)*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$reason => $name,)*
                }
            }

            pub fn message(self) -> &'static str {
                match self {
                    $(Self::$reason => concat!($cause, "; wait a moment and try again"),)*
                }
            }
        }
    };
}

// The first is short, since an overloaded node sends more of it than answers.
reasons! {
    QueueLate "queue_late" "this node is too busy",
    QueueFull "queue_full" "this node has too many requests under way",
    ListShare "list_share" "this list gets more requests than its share of a busy node",
    ListWaiters "list_waiters" "this list has too many requests under way",
    ListMemory "list_memory" "this list would take more than its share of this node's memory",
    ListWork "list_work" "this list's edits or checkouts take more than its share of this node's time",
    HouseholdShare "household_share" "this household sends more requests than its share of a busy node",
    HouseholdWork "household_work" "this household has used up its allowance of work on this node",
    HouseholdLoads "household_loads" "this household asks for too many new or cold lists at once",
    HouseholdLongLists "household_long_lists" "this household asks too often for the whole of a long list that has changed",
    HouseholdDisk "household_disk" "this household adds lists and items faster than its allowance of this node's disk",
    HouseholdMemory "household_memory" "this household's open calls, watches and unread answers fill its share of memory",
    HouseholdConnections "household_connections" "this household has its share of this node's connections",
    HouseholdWatches "household_watches" "this household has its share of this node's watches",
    HouseholdWaiting "household_waiting" "this household's requests that wait for other regions fill its share of memory",
    ConnectionMemory "connection_memory" "this connection's open calls, watches and unread answers fill its share of memory",
    NodeMemory "node_memory" "clients' open calls, watches and unread answers fill this node's memory for them",
    NodeConnections "node_connections" "this node has too many connections",
    NodeWatches "node_watches" "this node has too many watches",
    NodeWaiting "node_waiting" "requests that wait for other regions fill this node's memory for them",
    CacheFull "cache_full" "this node has no memory for another list until changed ones are written out",
    StoreBehind "store_behind" "this node's disk is not keeping up with reads",
    LogBehind "log_behind" "this node's disk is not keeping up with writes",
    LinkFull "link_full" "a link between regions cannot carry all the claims",
    TimedOut "timed_out" "a disk, a peer or a change of leader kept this waiting too long",
    WorkerStuck "worker_stuck" "one of this node's workers does not answer",
}

impl From<Overload> for Error {
    fn from(reason: Overload) -> Self {
        Self::new(ErrorCode::Overloaded, reason.message())
    }
}

impl Error {
    /// The reason that its message gives. Operators' commands word their own, and have none.
    pub fn overload(&self) -> Option<Overload> {
        let reasons = if self.code() == ErrorCode::Overloaded { Overload::ALL } else { &[] };
        reasons.iter().copied().find(|reason| reason.message() == self.message)
    }
}

#[test]
fn no_two_reasons_share_a_message() {
    for &reason in Overload::ALL {
        assert_eq!(Error::from(reason).overload(), Some(reason));
    }
}
