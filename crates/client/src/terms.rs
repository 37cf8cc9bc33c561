//! The terms on which the pipeline sends a call, and sends it again.

use std::sync::{Arc, Weak};
use std::time::Instant;

use trellis_api::ErrorCode;
use trellis_api::request::Call;

use crate::call::{self, CallExt};
use crate::clock::{Clock, parse_id};
use crate::edit::under_way::UnderWay;

#[derive(Clone)]
pub(crate) struct Terms {
    pub deadline: Instant,
    /// The caller gave the id, or a writer and number in its place, so an earlier call may have had an effect.
    pub is_given: bool,
    /// The call keeps its name and its token, whatever a node says of them.
    pub is_fixed: bool,
    /// Its token tells what the caller has seen, so a repeat says `only_seen`. The repeat of an edit whose caller
    /// has seen no list does not: it could be acknowledged, and yet take nothing.
    pub has_seen: bool,
    /// A refusal that the session can cure. It ends the call at once, even one in doubt.
    pub yields_on: Option<ErrorCode>,
    /// Once this is gone nobody waits for the call, and it gets no further attempt.
    pub caller: Option<Weak<()>>,
    /// Of a stored edit: the only cluster that it may go to.
    pub cluster: Option<Arc<str>>,
    /// Of a session's edit.
    pub under_way: Option<Arc<UnderWay>>,
    pub trail: Trail,
}

/// What a call's attempts have left behind. A session hands it back when it submits that call again.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trail {
    /// The cluster in which some attempt may have taken effect.
    pub doubt: Option<Generation>,
    /// The link to try first.
    pub link: Option<usize>,
}

/// Counts the clusters that a client has followed.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Generation(pub u32);

impl Terms {
    pub fn new(call: &Call, deadline: Instant) -> Self {
        let has_id = call.id().filter(|id| !id.is_empty()).and_then(parse_id).is_some();
        let is_given = has_id || call::is_named_by_number(call);
        Self { is_given, is_fixed: is_given, has_seen: !call.token().is_empty(), ..Self::verbatim(deadline) }
    }

    pub fn verbatim(deadline: Instant) -> Self {
        let (yields_on, caller, cluster, under_way, trail) = Default::default();
        Self {
            deadline,
            is_given: false,
            is_fixed: true,
            has_seen: true,
            yields_on,
            caller,
            cluster,
            under_way,
            trail,
        }
    }

    /// For another request that is made on this call's behalf, at the same node.
    pub fn aside(&self, doubt: Option<Generation>) -> Self {
        let (caller, trail) = (self.caller.clone(), Trail { doubt, link: self.trail.link });
        Self { caller, trail, ..Self::verbatim(self.deadline) }
    }

    /// Gives the call an id, if it needs one.
    pub fn name(&self, call: &mut Call, clock: &Clock) {
        let needs_id = !call.asks_for_outcome() && !self.is_fixed;
        if let Some(id) = call.id_mut().filter(|id| id.is_empty() && needs_id) {
            *id = clock.new_id();
        }
    }

    /// Whether the call may take another id or token. That needs it to be sure that no copy has had an effect.
    pub fn may_change(&self) -> bool {
        !self.is_fixed && self.trail.doubt.is_none()
    }

    /// Says whether it could.
    pub fn rename(&self, call: &mut Call, id: String) -> bool {
        let is_free = self.under_way.as_ref().is_none_or(|it| it.try_rename(&id));
        call.id_mut().filter(|_| is_free).map(|own| *own = id).is_some()
    }

    pub fn is_wanted(&self) -> bool {
        self.caller.as_ref().is_none_or(|caller| caller.strong_count() > 0)
    }
}
