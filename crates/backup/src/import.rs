//! Sending a folder's objects to a running cluster.
//!
//! Each shard's go to one replica, the same for every import. That first comes up to all the others, as for a backup, so it
//! knows every edit that the cluster has had. At the end the others come up to it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use trellis_api::Member;
use trellis_format::Format;
use trellis_replica::{Foreign, Imported, ShardId};
use trellis_security::{Access, Http};

use crate::protocol::{
    CATCH_UP_PATIENCE, FolderHistory, IMPORT_PATH, ImportAnswer, ImportOrder, MERGE_TIMEOUT,
};
use crate::take::{SETTLE_TIMEOUT, SURVEY_AGAIN_AFTER, Surveyed, survey_all, threads};

const ORDER_BYTES: usize = 1 << 20;
const ORDERS_AT_ONCE: usize = 16;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);

/// An object as the folder has it, and what became of the cluster's.
pub struct Sent {
    pub foreign: Foreign,
    pub imported: Imported,
}

impl Sent {
    /// The folder's object with the steps that it had only logged, unless those are of no account.
    pub fn copy(&self) -> &Foreign {
        self.foreign.logged.as_deref().filter(|_| !self.imported.is_log_outdated).unwrap_or(&self.foreign)
    }
}

pub struct Importer<'a> {
    members: &'a [Member],
    access: &'a Access,
    folder: FolderHistory,
    /// An operator's word.
    pub counts_possible_repeats: bool,
    http: Http,
    nodes: Vec<Surveyed<'a>>,
    unsent: BTreeMap<ShardId, Vec<(Foreign, u64)>>,
    unsent_bytes: usize,
    /// Also those that gained nothing, since an earlier run may have ended before its edits had spread.
    shards: BTreeSet<ShardId>,
}

impl<'a> Importer<'a> {
    pub fn connect(members: &'a [Member], access: &'a Access, folder: FolderHistory) -> Result<Self> {
        Ok(Self {
            members,
            access,
            folder,
            counts_possible_repeats: false,
            http: Http::new(access, CATCH_UP_PATIENCE + MERGE_TIMEOUT + TRANSFER_TIMEOUT)?,
            nodes: survey_whole_cluster(members, access)?,
            unsent: BTreeMap::new(),
            unsent_bytes: 0,
            shards: BTreeSet::new(),
        })
    }

    /// Whether the cluster has this id, or was restored from a backup of the one that had.
    pub fn continues(&self, cluster_id: &str) -> bool {
        let survey = &self.nodes[0].survey;
        survey.cluster_id == cluster_id || survey.restored_from.as_deref() == Some(cluster_id)
    }

    /// The newest that every node writes.
    pub fn format(&self) -> Format {
        self.nodes.iter().map(|it| it.survey.format.written).fold(Format::MAX, Format::min)
    }

    /// Returns the objects that were sent now, if enough have gathered.
    pub fn push(&mut self, foreign: Foreign, last_loss: u64) -> Result<Vec<Sent>> {
        let shard = ShardId(trellis_api::shard_of(foreign.key.name(), self.nodes[0].survey.shards));
        self.unsent_bytes += foreign.bytes();
        self.unsent.entry(shard).or_default().push((foreign, last_loss));
        if self.unsent_bytes < ORDER_BYTES { Ok(Vec::new()) } else { self.flush() }
    }

    pub fn flush(&mut self) -> Result<Vec<Sent>> {
        let unsent = std::mem::take(&mut self.unsent);
        self.unsent_bytes = 0;
        self.shards.extend(unsent.keys());
        let send = |(shard, objects)| {
            let first = self.replicas(shard).min_by_key(|it| it.survey.node);
            self.send(first.context("a shard has no replica; see `trellis status`")?, shard, objects)
        };
        let sent: Result<Vec<_>> =
            threads(ORDERS_AT_ONCE)?.install(|| unsent.into_par_iter().map(send).collect());
        Ok(sent?.into_iter().flatten().collect())
    }

    /// Returns once every replica has on its disk all that was sent.
    pub fn await_replicas(mut self) -> Result<()> {
        self.nodes = survey_whole_cluster(self.members, self.access)?;
        let replicas = self.shards.iter().flat_map(|&shard| self.replicas(shard).map(move |it| (it, shard)));
        let replicas = Vec::from_iter(replicas).into_par_iter();
        threads(ORDERS_AT_ONCE)?
            .install(|| replicas.try_for_each(|(node, shard)| self.send(node, shard, Vec::new()).map(drop)))
    }

    fn replicas(&self, shard: ShardId) -> impl Iterator<Item = &Surveyed<'a>> {
        self.nodes.iter().filter(move |it| it.survey.seated.contains(&shard))
    }

    fn send(&self, to: &Surveyed, shard: ShardId, objects: Vec<(Foreign, u64)>) -> Result<Vec<Sent>> {
        let reaches = self.nodes.iter().flat_map(|Surveyed { survey, .. }| {
            let of_shard = survey.reaches.iter().filter(|(id, _)| *id == shard);
            of_shard.map(|(_, reach)| (survey.node, reach.clone()))
        });
        let cluster_id = to.survey.cluster_id.clone();
        let order = ImportOrder {
            cluster_id,
            shard,
            reaches: reaches.collect(),
            folder: self.folder.clone(),
            counts_possible_repeats: self.counts_possible_repeats,
            objects,
        };
        let ask = || -> Result<ImportAnswer> {
            let answer = self.http.post(&to.member.http, IMPORT_PATH).send(postcard::to_stdvec(&order)?)?;
            Ok(postcard::from_bytes(&Http::body(answer)?.with_config().limit(u64::MAX).read_to_vec()?)?)
        };
        let imported = ask().with_context(|| format!("{} cannot take shard {}", to.member.name, shard.0))?;
        let sent = order.objects.into_iter().zip(imported.into_objects());
        Ok(sent.map(|((foreign, _), imported)| Sent { foreign, imported }).collect())
    }
}

/// A node that is away or unsettled may be the only one to know that an edit was removed or bought.
fn survey_whole_cluster<'a>(members: &'a [Member], access: &Access) -> Result<Vec<Surveyed<'a>>> {
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    loop {
        let (nodes, unheard) = survey_all(members, access)?;
        ensure!(
            unheard.is_empty(),
            "an import needs every node, and one in {} does not answer; bring it back, or remove it with --destroyed",
            Vec::from_iter(unheard).join(", ")
        );
        ensure!(
            !nodes.iter().flat_map(|it| &it.survey.reaches).any(|(_, reach)| reach.is_hopeless()),
            "the cluster reports a loss; see `trellis status`, and run `trellis accept-loss` before the import"
        );
        let is_settled = |it: &&Surveyed| it.survey.seated.iter().all(|id| it.survey.settled.contains(id));
        let Some(unsettled) = nodes.iter().find(|it| !is_settled(it)) else { return Ok(nodes) };
        ensure!(
            Instant::now() < deadline,
            "{} has not settled since its start; see `trellis status`",
            unsettled.member.name
        );
        std::thread::sleep(SURVEY_AGAIN_AFTER);
    }
}
