//! What the stores still have of the outcomes of [logged turns](super::logged_turns).
//!
//! An outcome is stored apart from its object's row, and often outlives it. It is the only record of what a caller was told,
//! once the state on which the operation ran is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use trellis_lattice::Key;
use trellis_mesh::NodeId;

use super::{Case, RepairResult};
use crate::disk::job::{decode_outcome, outcome_key};
use crate::store::{Store, Table};
use crate::{MAX_COUNT, RequestId, ShardId};

pub type Ids = BTreeMap<Key, BTreeSet<RequestId>>;

pub struct FindLogged {
    pub to: NodeId,
    pub case: Case,
    pub ids: Ids,
}

impl FindLogged {
    /// An outcome never changes, so one beneath a hole is as good as any. Finding holes is left to the scrub.
    pub fn run<S: Store>(self, store: &S, shard: ShardId) -> Result<RepairResult, S::Error> {
        let mut found = Vec::new();
        for (key, ids) in &self.ids {
            let rows = outcome_key(shard, key, 0)..outcome_key(shard, key, MAX_COUNT);
            store.scan_remains(Table::Outcomes, &rows.start..&rows.end, &mut |_, value| {
                let outcome = decode_outcome(value).outcome;
                found.extend(ids.contains(&outcome.id).then(|| (key.clone(), outcome)));
                ControlFlow::Continue(())
            })?;
        }
        Ok(RepairResult::LoggedOutcomes(self.to, self.case, found))
    }
}
