//! What a caller can choose about a client, and the hook that shows it every attempt.

use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{Access, Member};

use crate::CredentialSource;

#[derive(Clone)]
pub struct Options {
    // An authority and a credential gain a secured cluster. TLS cost the nodes 0.5 to 10% more CPU,
    // and the client's cost was not measured. Off, since a node without [tls] speaks no TLS;
    // give them for any node that has it. See journal/security.md.
    /// For a secured cluster.
    pub access: Access,
    /// For credentials that expire. They take the place of the one in `access`.
    pub credentials: Option<CredentialSource>,
    /// The region to send to while it answers. Left out, it is the one with the shortest measured round trip.
    pub region: Option<String>,
    /// How long a call may take, retries included.
    pub deadline: Duration,
    /// How long a node may leave a ping unanswered, beyond its usual round trip, before calls go elsewhere.
    pub patience: Duration,
    /// The most calls under way at once.
    pub max_in_flight: usize,
    // Shows every attempt, retries included; its cost was not measured. Off, since it runs on the pipeline's task.
    // Set it to record a history or to count refusals, as the benchmark does. No journal entry covers it.
    pub observer: Option<Observer>,
    // Gains figures for a node's other interfaces. Off, since the stream is the cheapest; only benchmarks set it. See
    // journal/lean-door.md.
    #[doc(hidden)]
    pub carrier: Option<crate::Carrier>,
    // Saves a quarter of the generator's CPU. Off, since most callers want a `List`. Turn it on in a pipeline that
    // reads many lists and keeps none. See journal/yardstick.md.
    /// Most reads then have `Finished::encoded_list` in place of their list. An observer turns it off.
    #[doc(hidden)]
    pub leaves_lists_encoded: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            access: Access::default(),
            credentials: None,
            region: None,
            deadline: Duration::from_secs(10),
            patience: Duration::from_millis(100),
            max_in_flight: 1 << 16,
            observer: None,
            carrier: None,
            leaves_lists_encoded: false,
        }
    }
}

/// Called on the pipeline's task as each attempt ends, so it must be quick. It is not shown joins of tokens.
pub type Observer = Arc<dyn Fn(&Attempt<'_>) + Send + Sync>;

/// One request to one node. A call that is retried makes several.
#[derive(Debug)]
pub struct Attempt<'a> {
    /// The number of the session that made the call.
    pub session: u64,
    pub node: &'a Member,
    /// By the client's map the node holds no replica of the list, so another will have answered.
    pub passed_on: bool,
    pub call: &'a Call,
    /// An attempt that the client gave up on has the error `unknown`.
    pub answer: &'a Answer,
    /// No later than the request left.
    pub sent: Instant,
    /// No earlier than the answer came.
    pub ended: Instant,
}
