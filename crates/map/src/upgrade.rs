//! Finalising an upgrade, in two changes of the map.
//!
//! A map reaches nodes at different times, and a replica stores bytes as its peers sent them. With a single change, a
//! folder could so get bytes of the new format while its own map still let an old build open it. So the first change only
//! *requires* the format, and nodes *write* it after the second, which waits until every member has saved the first.

use std::collections::BTreeMap;

use trellis_format::{ClusterFormat, Format, Formats};
use trellis_mesh::NodeId;

use crate::{Change, ClusterMap, Introduction, Member, Role};

const MAX_CAUSES_NAMED: usize = 10;
const LAGS: &str = "has yet to save the map";

/// What each member's address has just answered, or why it did not.
type Survey = BTreeMap<NodeId, Result<Introduction, String>>;

/// Why an upgrade cannot be finalised now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    #[error(
        "cannot finalise, and nothing has changed: {0}. Run the new build on every member, or remove those that are gone"
    )]
    Builds(String),
    #[error(
        "format {0} is required, so there is no way back, but it is not yet written: {1}. \
         Run the new build on every member, or remove those that are gone, and finalise again"
    )]
    Unfinished(Format, String),
    #[error(
        "the cluster has format {0}, but some nodes may still refuse what that brings: {1}. Finalise again"
    )]
    Unspread(Format, String),
}

impl ClusterMap {
    /// Those whose builds matter. A node that was removed only hands over its edits, for which it will need the new build.
    pub fn members_to_upgrade(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        self.members.iter().map(|(&node, it)| (node, it)).filter(|(node, _)| !self.standing(*node).is_out())
    }

    /// The next change towards the newest format that any member supports, or `None` once that is written.
    ///
    /// The survey must be a fresh one, since a silent node may have been rolled back.
    pub fn finalising_step(&self, survey: &Survey) -> Result<Option<Change>, NotReady> {
        let ClusterFormat { written, required } = self.format;
        let answers = self.members_to_upgrade().flat_map(|(node, _)| self.answer_of(node, survey));
        let target = answers.map(|(formats, _)| formats.newest).fold(required, Format::max);
        let causes = self.causes(survey, |formats, epoch| match () {
            () if formats.newest < target => {
                Some(format!("runs a build that supports only {formats}, not {target}"))
            }
            () => (written < required && epoch < self.epoch).then(|| LAGS.into()),
        });
        match causes {
            None => {
                let require = (required < target).then_some(Change::RequireFormat(target));
                Ok(require.or((written < target).then_some(Change::WriteFormat(target))))
            }
            Some(causes) if written < required => Err(NotReady::Unfinished(required, causes)),
            Some(causes) => Err(NotReady::Builds(causes)),
        }
    }

    /// Whether every member goes by this map, or a later one.
    pub fn check_finalised(&self, survey: &Survey) -> Result<(), NotReady> {
        let causes = self.causes(survey, |_, epoch| (epoch < self.epoch).then(|| LAGS.into()));
        causes.map_or(Ok(()), |causes| Err(NotReady::Unspread(self.format.written, causes)))
    }

    /// The formats of the member's build, and the epoch of its map.
    fn answer_of(&self, node: NodeId, survey: &Survey) -> Result<(Formats, u64), String> {
        match survey.get(&node) {
            Some(Ok(it @ Introduction { role: Role::Member { cluster, node: its, epoch }, .. }))
                if (*cluster, *its) == (self.charter.id, node) =>
            {
                Ok((it.formats, *epoch))
            }
            Some(Err(reason)) => Err(format!("does not answer ({reason})")),
            _ => Err("does not run as a member at its address".to_owned()),
        }
    }

    /// Names the members that gave no answer, and those with whose answer `fault` finds fault.
    fn causes(&self, survey: &Survey, fault: impl Fn(Formats, u64) -> Option<String>) -> Option<String> {
        let cause = |(node, member): (NodeId, &Member)| {
            let cause =
                self.answer_of(node, survey).map_or_else(Some, |(formats, epoch)| fault(formats, epoch))?;
            Some(format!("{} {cause}", member.name))
        };
        let mut causes = Vec::from_iter(self.members_to_upgrade().filter_map(cause));
        if causes.len() > MAX_CAUSES_NAMED {
            let rest = causes.split_off(MAX_CAUSES_NAMED);
            causes.push(format!("and {} more", rest.len()));
        }
        (!causes.is_empty()).then(|| causes.join("; "))
    }

    pub(crate) fn require_format(&mut self, format: Format) -> bool {
        raise(&mut self.format.required, format)
    }

    pub(crate) fn write_format(&mut self, format: Format) -> bool {
        self.require_format(format) | raise(&mut self.format.written, format)
    }
}

/// A late repeat of a change must not take a format back.
fn raise(format: &mut Format, to: Format) -> bool {
    std::mem::replace(format, to.max(*format)) < to
}
