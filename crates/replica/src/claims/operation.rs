//! One ordered operation, as an offer and an entry carry it.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::claims::offer::Attempt;
use crate::object::slot::Head;
use crate::{IdTimes, RequestId, Seat, Seats};

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Operation {
    pub attempt: Attempt,
    pub id: RequestId,
    pub asker: Seat,
    /// The asker's clock.
    pub time: u64,
    pub brief: bool,
    /// The seats whose replicas had edits that it may not have seen. See [`unheard`](crate::claims::unheard).
    pub unheard: Seats,
    /// None for an ordered read.
    pub step: Option<Bytes>,
    /// Of a [barrier](super::lookup) that expires the ids from these times. Otherwise empty.
    pub expires: IdTimes,
    pub doubts: Doubts,
}

/// Format 4 has no room for these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubts {
    /// The seats that count as [heard](crate::claims::unheard) only if all are.
    pub harmed: Seats,
    /// Of a claim that [ends by itself](crate::claims::deadlines): the latest that the time may be. Otherwise 0.
    pub latest_time: u64,
}

impl Operation {
    /// From when a claim's time counts.
    pub fn start_time(&self) -> u64 {
        self.time.max(self.doubts.latest_time)
    }

    /// Expires the ids that it names, and returns its step, unless its own id has expired.
    pub fn admit(&self, head: &mut Head) -> Option<&Bytes> {
        head.expired.join(&self.expires);
        head.forgotten.join(&self.withheld_times());
        self.step.as_ref().filter(|_| !head.expired.contains(self.id.unix_millis()))
    }

    /// Of a barrier whose asker may have dropped the outcome of the id that it expires. Such a barrier takes its own id
    /// from the same millisecond. A field for it would make the logs of earlier versions unreadable.
    fn withheld_times(&self) -> IdTimes {
        let millis = self.id.unix_millis();
        IdTimes::of(millis..millis + u64::from(self.expires.contains(millis)))
    }
}

#[derive(Serialize, Deserialize)]
struct Encoded {
    attempt: Attempt,
    id: RequestId,
    asker: Seat,
    time: u64,
    manner: Manner,
    unheard: Seats,
    step: Option<Bytes>,
    expires: IdTimes,
}

/// The first two have the bytes of format 4's flag.
#[derive(Serialize, Deserialize)]
enum Manner {
    Full,
    Brief,
    InDoubt { brief: bool, doubts: Doubts },
}

impl From<Operation> for Encoded {
    fn from(
        Operation { attempt, id, asker, time, brief, unheard, step, expires, doubts }: Operation,
    ) -> Self {
        let manner = match brief {
            _ if doubts != Doubts::default() => Manner::InDoubt { brief, doubts },
            true => Manner::Brief,
            false => Manner::Full,
        };
        Self { attempt, id, asker, time, manner, unheard, step, expires }
    }
}

impl From<Encoded> for Operation {
    fn from(Encoded { attempt, id, asker, time, manner, unheard, step, expires }: Encoded) -> Self {
        let (brief, doubts) = match manner {
            Manner::Full => (false, Doubts::default()),
            Manner::Brief => (true, Doubts::default()),
            Manner::InDoubt { brief, doubts } => (brief, doubts),
        };
        Self { attempt, id, asker, time, brief, unheard, step, expires, doubts }
    }
}

/// The fixtures of format 4 record this text, so it names doubts only if there are any.
impl fmt::Debug for Operation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { attempt, id, asker, time, brief, unheard, step, expires, doubts } = self;
        let mut text = f.debug_struct("Operation");
        text.field("attempt", attempt).field("id", id).field("asker", asker).field("time", time);
        text.field("brief", brief).field("unheard", unheard).field("step", step).field("expires", expires);
        if *doubts != Doubts::default() {
            text.field("doubts", doubts);
        }
        text.finish()
    }
}
