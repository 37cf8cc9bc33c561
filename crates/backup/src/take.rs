//! Taking a backup: survey every node, then copy each shard from a replica that has all that the survey found.
//!
//! A region is *unheard* if one of its nodes did not answer the survey, or answered with something that the
//! best copy of some shard lacks, as when it has taken edits behind a cut. So is one that has not settled in a shard
//! in which most have not.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use rayon::prelude::*;
use trellis_api::{Map, Member};
use trellis_format::Format;
use trellis_mesh::NodeId;
use trellis_replica::ShardId;
use trellis_security::{Access, Http};

use crate::archive::Draft;
use crate::protocol::{
    CATCH_UP_PATIENCE, COPY_PATH, CopyOrder, LACKS_HEADER, PATIENCE_HEADER, SURVEY_PATH, Survey,
};
use crate::replicas::Replicas;
use crate::stream::Contents;
use crate::{Manifest, Progress};

const SURVEYED_AT_ONCE: usize = 64;
const SURVEY_PATIENCE: Duration = Duration::from_secs(10);
/// For nodes that have only just started.
pub const SETTLE_TIMEOUT: Duration = Duration::from_secs(10);
pub const SURVEY_AGAIN_AFTER: Duration = Duration::from_millis(500);
const MOST_SURVEY_BYTES: u64 = 1 << 30;
const CONNECT_PATIENCE: Duration = Duration::from_secs(5);
/// For a copy to begin, and then for each further byte. One that keeps coming takes as long as it needs.
const COPY_PATIENCE: Duration = Duration::from_secs(300);
/// Enough to fetch an object from another region.
const BRIEF_PATIENCE: Duration = Duration::from_millis(500);

pub struct Source<'a> {
    pub members: &'a [Member],
    pub access: &'a Access,
    /// The cluster's present map, from any of these gRPC addresses. Shards may move during a backup.
    pub fetch_map: &'a (dyn Fn(&[String]) -> Option<Map> + Sync),
    /// Shards are copied from these nodes where possible. All are surveyed.
    pub is_preferred: &'a (dyn Fn(&Member) -> bool + Sync),
    /// A replica may lack objects or outcomes without knowing it. One that differs from the others is asked last.
    pub is_doubtful: &'a (dyn Fn(ShardId, &Member) -> bool + Sync),
    pub shards_at_once: usize,
}

pub struct Surveyed<'a> {
    pub member: &'a Member,
    pub survey: Survey,
}

struct Copied {
    sum: String,
    contents: Contents,
    lacks: Vec<NodeId>,
}

struct Copier<'a> {
    http: Http,
    nodes: Vec<Surveyed<'a>>,
    replicas: Replicas<'a>,
    draft: Draft,
    format: Format,
    surveyed_at: Instant,
    /// Some shard has had no whole copy, so the backup will not be whole.
    falls_short: AtomicBool,
}

pub fn take(source: &Source, folder: &Path, progress: Progress) -> Result<Manifest> {
    let began_unix_seconds = SystemTime::UNIX_EPOCH.elapsed()?.as_secs().try_into()?;
    let (nodes, mut unheard) = survey_once_settled(source)?;
    let first = &nodes[0].survey;
    let (cluster, cluster_id, founders) =
        (first.cluster.clone(), first.cluster_id.clone(), first.founders.clone());
    let (shards, regions) = (first.shards, first.regions.clone());
    let format = nodes.iter().map(|it| it.survey.format.required).fold(Format::MIN, Format::max);
    let http = Http::new(source.access, COPY_PATIENCE)?;
    let (draft, surveyed_at) = (Draft::create(folder)?, Instant::now());
    let replicas = Replicas::new(source, &Vec::from_iter(nodes.iter().map(|it| it.member)));
    let copier =
        Copier { http, nodes, replicas, draft, format, surveyed_at, falls_short: AtomicBool::new(false) };
    let copy = |shard| {
        let copied = copier.copy(ShardId(shard)).with_context(|| format!("cannot copy shard {shard}"));
        copied.inspect(|copied| progress(&copied.contents))
    };
    let all = || (0..shards).into_par_iter().with_max_len(1).map(copy).collect::<Result<Vec<_>>>();
    let copies = threads(source.shards_at_once)?.install(all)?;

    let lacking: BTreeSet<_> = copies.iter().flat_map(|copied| &copied.lacks).collect();
    let lacking =
        copier.nodes.iter().filter(|it| lacking.contains(&it.survey.node) || it.survey.has_folder_to_import);
    unheard.extend(lacking.map(|node| node.member.region.clone()));
    let contents = copies.iter().map(|copied| copied.contents).sum();
    let manifest = Manifest {
        format,
        cluster,
        cluster_id,
        founders,
        regions,
        shards,
        began_unix_seconds,
        unheard,
        contents,
    };
    copier.draft.finish(&manifest, copies.into_iter().map(|copied| copied.sum))?;
    Ok(manifest)
}

pub fn threads(count: usize) -> Result<rayon::ThreadPool> {
    Ok(rayon::ThreadPoolBuilder::new().num_threads(count.max(1)).build()?)
}

/// As [`survey_all`], with the [unsettled majorities](unsettled_majorities) among the unheard. Waits a little for them, if that can make the backup whole.
fn survey_once_settled<'a>(source: &Source<'a>) -> Result<(Vec<Surveyed<'a>>, BTreeSet<String>)> {
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    loop {
        let (nodes, unheard) = survey_all(source.members, source.access)?;
        let unsettled = unsettled_majorities(source.members, &nodes);
        if unsettled.is_empty() || !unheard.is_empty() || Instant::now() >= deadline {
            return Ok((nodes, &unheard | &unsettled));
        }
        std::thread::sleep(SURVEY_AGAIN_AFTER);
    }
}

/// The regions that have not settled in some shard, where those are a majority.
///
/// A majority may have decided claims that the rest never heard of. A disk that has not settled may be empty or old, with or
/// without a sign of it, so a copy can cover every reach and still lack those claims.
fn unsettled_majorities(members: &[Member], nodes: &[Surveyed]) -> BTreeSet<String> {
    let regions: BTreeSet<_> = members.iter().map(|member| &member.region).collect();
    let shards = nodes[0].survey.shards;
    let (mut settled, mut unsettled) = (BTreeSet::new(), BTreeSet::new());
    for Surveyed { member, survey, .. } in nodes {
        for &shard in &survey.seated {
            let seats = if survey.settled.contains(&shard) { &mut settled } else { &mut unsettled };
            seats.insert((shard, &member.region));
        }
    }
    // While a seat changes hands, two nodes may each take it for theirs.
    let settled = &settled - &unsettled;
    let others =
        |shard| Vec::from_iter(regions.iter().filter(|it| !settled.contains(&(ShardId(shard), **it))));
    let majorities = (0..shards).map(others).filter(|others| 2 * others.len() > regions.len());
    majorities.flatten().map(|region| (*region).clone()).collect()
}

/// The nodes that answered, of which there is at least one, and the regions of the others.
pub fn survey_all<'a>(
    members: &'a [Member],
    access: &Access,
) -> Result<(Vec<Surveyed<'a>>, BTreeSet<String>)> {
    let http = Http::new(access, SURVEY_PATIENCE)?;
    let ask = |member: &Member| -> Result<Survey> {
        let mut body = Http::body(http.get(&member.http, SURVEY_PATH).call()?)?;
        let bytes = body.with_config().limit(MOST_SURVEY_BYTES).read_to_vec()?;
        let survey: Survey = postcard::from_bytes(&bytes).context("the node runs another build than this")?;
        // Whoever has the member's address now knows nothing of the member's edits.
        ensure!(survey.name == member.name, "{} answers at its address", survey.name);
        Ok(survey)
    };
    // A witness lets go of a decided turn on its leader's word, and that leader may have answered a moment
    // too early to have it. Its second answer, given after all the first, does.
    let again = |(member, first): (&Member, Result<Survey>)| {
        let (first, mut second) = (first?, ask(member)?);
        second.settled.retain(|shard| first.settled.contains(shard));
        second.reaches.extend(first.reaches);
        second.reaches.sort_by_key(|(shard, _)| *shard);
        Ok(second)
    };
    let answers: Vec<Result<Survey>> = threads(SURVEYED_AT_ONCE.min(members.len()))?.install(|| {
        let first: Vec<_> = members.par_iter().map(ask).collect();
        members.par_iter().zip(first).map(again).collect()
    });

    let (mut nodes, mut unheard, mut failure) = (Vec::new(), BTreeSet::new(), anyhow!("it has no members"));
    for (member, answer) in members.iter().zip(answers) {
        match answer {
            Ok(survey) => nodes.push(Surveyed { member, survey }),
            Err(error) => {
                unheard.insert(member.region.clone());
                failure = error.context(member.name.clone());
            }
        }
    }
    let first = &nodes.first().ok_or(failure).context("no node of the cluster could be surveyed")?.survey;
    let answered: BTreeSet<_> = nodes.iter().map(|it| it.survey.node).collect();
    for Surveyed { member, survey, .. } in &nodes {
        ensure!(
            survey.cluster_id == first.cluster_id,
            "{} is of another cluster than {}; stop it",
            member.http,
            nodes[0].member.http
        );
        let missing = survey.must_answer.iter().filter(|(node, _)| !answered.contains(node));
        unheard.extend(missing.map(|(_, region)| region.clone()));
    }
    Ok((nodes, unheard))
}

impl Copier<'_> {
    /// Takes the first copy that lacks nothing, or else the one that lacks least.
    fn copy(&self, shard: ShardId) -> Result<Copied> {
        let reaches = self.nodes.iter().flat_map(|Surveyed { survey, .. }| {
            let from = survey.reaches.partition_point(|(other, _)| *other < shard);
            let found = survey.reaches[from..].iter().take_while(move |(other, _)| *other == shard);
            found.map(|(_, reach)| (survey.node, reach.clone()))
        });
        let mut order = CopyOrder { shard, reaches: reaches.collect(), may_lack: 0, format: self.format };
        let (mut declined, mut failure) = (Vec::new(), anyhow!("none of its replicas answered the survey"));
        let seated = self.nodes.iter().filter(|node| node.survey.seated.binary_search(&shard).is_ok());
        let (surveyed, mut asked) = (Vec::from_iter(seated.map(|node| node.member)), BTreeSet::new());
        while let Some(node) = self.replicas.best(shard, &surveyed, &asked) {
            asked.insert(node.http.clone());
            if self.replicas.is_shunned(&node) && !declined.is_empty() {
                continue;
            }
            match self.ask(&node, &order) {
                Ok(Ok(copied)) => return Ok(copied),
                Ok(Err(lacks)) => declined.push((lacks, node)),
                Err(error) => failure = error,
            }
            self.replicas.refresh();
        }
        declined.sort_by_key(|(lacks, _)| *lacks);
        self.falls_short.store(true, Relaxed);
        order.may_lack = usize::MAX;
        for (_, node) in declined {
            match self.ask(&node, &order) {
                Ok(Ok(copied)) => return Ok(copied),
                Ok(Err(_)) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// A claim that no majority can decide never arrives, and every replica of every shard would wait for it in turn.
    /// So once the backup falls short anyway, all shards share one wait, which begins at the survey.
    fn patience(&self) -> Duration {
        match self.falls_short.load(Relaxed) {
            true => CATCH_UP_PATIENCE.saturating_sub(self.surveyed_at.elapsed()).max(BRIEF_PATIENCE),
            false => CATCH_UP_PATIENCE,
        }
    }

    /// The inner error is how many nodes' reaches it lacks, if that is more than the order allows.
    fn ask(&self, node: &Member, order: &CopyOrder) -> Result<Result<Copied, usize>> {
        let attempt = || {
            let request = self.http.post(&node.http, COPY_PATH);
            let answer = request
                .header(PATIENCE_HEADER, self.patience().as_millis().to_string())
                .config()
                .timeout_connect(Some(CONNECT_PATIENCE))
                .timeout_global(None)
                .timeout_per_read(Some(COPY_PATIENCE))
                .timeout_per_write(Some(COPY_PATIENCE))
                .build()
                .send(postcard::to_stdvec(order)?)?;
            let lacks = answer.headers().get(LACKS_HEADER).cloned();
            let body = Http::body(answer)?;
            let lacks: Vec<NodeId> =
                serde_json::from_slice(lacks.context("the answer is no copy")?.as_bytes())?;
            if lacks.len() > order.may_lack {
                return Ok(Err(lacks.len()));
            }
            let (sum, contents) =
                self.draft.write(order.shard, self.nodes[0].survey.shards, body.into_reader())?;
            anyhow::Ok(Ok(Copied { sum, contents, lacks }))
        };
        let answer = attempt().with_context(|| format!("from {}", node.name));
        self.replicas.note_answer(node, answer.is_ok());
        answer
    }
}
