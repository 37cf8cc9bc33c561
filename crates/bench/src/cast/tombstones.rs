//! Lists with a long past, beside fresh ones that show the same items.
//!
//! During the run, one set of lists is churned while a region is away. Bytes can only be counted once the background
//! has stopped, so the rest comes afterwards: claims with the region still away, and just after the heal; claims on a
//! second set, churned after that; then stored sizes, restarts, an old disk and an old token.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde::Deserialize;
use trellis_client::{Client, Route, Session};

use super::{Findings, claim_bytes, on_the_beat};
use crate::names::UNRECORDED_PREFIX;
use crate::scene::Scene;
use crate::{faults, nodes};

const CHURNED_CLAIMS: &str = "churned";
/// Of each list. The farther away the replicas are, the more it takes to keep the schedule.
const CHURNERS: RangeInclusive<u32> = 32..=1024;
const CLAIMS_PER_SECOND: f64 = 20.0;
/// Of a fresh list's size, what counts as collected.
const COLLECTED: f64 = 2.0;
/// An item keeps up to 512 of its standing edits unsummed, for the tokens that lack them.
const UNSUMMED_BYTES: f64 = 512.0 * 32.0;
/// For a month, a list keeps so much of each of its last so many forgotten edits, if they came within an eighth of a second of each other.
const ID_BYTES: f64 = 3.0;
const MAX_IDS: u32 = 1 << 20;
/// An edit may be sent again for a minute, and its name must be kept that long. Collecting it may take 20 s more.
const COLLECTION_PATIENCE: Duration = Duration::from_secs(60 + 20);
const OLD_DISK: &str = "before-the-heal";
/// The list on which the part that measures tells the others that it has finished.
const MEASURED: &str = "measured";
const MEASURING_PATIENCE: Duration = Duration::from_secs(1800);

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tombstones {
    live_items: u32,
    churn: u32,
    /// Lists of each kind.
    copies: u32,
    restarts: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Past {
    Fresh,
    /// Items were added and removed.
    Removed,
    /// One quantity went up and down.
    Changed,
}

struct Lists<'a> {
    spec: &'a Tombstones,
    scene: &'a Scene<'a>,
    client: Client,
    /// To the regions that are never cut off.
    routes: Vec<Route>,
    churners: u32,
}

impl Tombstones {
    pub(super) async fn perform(&self, scene: &Scene<'_>) -> Result<Findings> {
        if scene.plan.speaks_for(0) {
            let lists = Lists::new(self, scene).await?;
            let span = (scene.timing.start, scene.timing.end);
            tokio::time::sleep_until(span.0.into()).await;
            let claimed = &lists.names("claimed", Past::Removed)[..1];
            lists.stock(claimed).await?;
            let claims = on_the_beat(span, CLAIMS_PER_SECOND, async |number, planned| {
                let (session, item) =
                    (lists.session(&claimed[0], number as usize), item(number as u32 % self.live_items));
                scene.waited(CHURNED_CLAIMS, planned, &session.claim(&item, "regular").await);
                let _ = session.release(&item, "regular").brief().await;
            });
            let (away, busy, ()) = tokio::join!(
                lists.age("away", span.1),
                lists.churn(&claimed[0], Past::Removed, span.1),
                claims
            );
            away.and(busy)?;
        }
        Ok(Findings::default())
    }

    /// The other parts wait: their final reads would count among the bytes, and find a region still cut off.
    pub(super) async fn measure(&self, scene: &Scene<'_>) -> Result<Findings> {
        let client = Client::connect(&scene.plan.nodes, scene.plan.options()).await?;
        let notice = client.session(scene.list(UNRECORDED_PREFIX, MEASURED));
        if scene.plan.speaks_for(0) {
            let findings = self.count_and_weigh(scene).await;
            let told = notice.via(scene.plan.routes(Route::Near).swap_remove(0)).add(MEASURED, 1).await;
            return findings.and_then(|findings| Ok(told.map(|_| findings)?));
        }
        eprintln!("waiting for the part that counts the bytes of claims");
        let deadline = Instant::now() + MEASURING_PATIENCE;
        while notice.read().await.ok().and_then(|shown| shown.list).is_none_or(|list| list.items.is_empty()) {
            ensure!(Instant::now() < deadline, "the part that counts the bytes of claims never finished");
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Ok(Findings::default())
    }

    async fn count_and_weigh(&self, scene: &Scene<'_>) -> Result<Findings> {
        let mut findings = Findings::default();
        let lists = Lists::new(self, scene).await?;
        let sample = &lists.names("away", Past::Removed)[0];
        let absent = scene
            .plan
            .scenario
            .first_cut()
            .map(|(_, region)| scene.plan.routes(Route::Region).swap_remove(region.into()));
        let old_session = lists.client.session(sample.as_str()).via(absent.unwrap_or_default());
        old_session.read().await?;
        eprintln!("counting the bytes of claims, with the faults in force");
        claim_bytes::await_settled_leaders(scene).await;
        lists.count_bytes("away", "away_", &mut findings).await?;
        let old_disk = lists.copy_disk(sample)?;
        eprintln!("counting the bytes of claims, just after the heal");
        findings.worst("healed_claim_bytes_in_a_shard", lists.heal_and_count_bytes().await?);
        eprintln!("counting the bytes of claims, with all regions in reach");
        claim_bytes::await_settled_leaders(scene).await;
        lists.age("whole", Instant::now()).await?;
        lists.count_bytes("whole", "", &mut findings).await?;
        for set in ["away", "whole"] {
            lists.weigh(set, &mut findings).await?;
        }
        if let (Some(cluster), Some(node)) = (scene.cluster, old_disk) {
            lists.restart_replicas(&mut findings).await?;
            eprintln!("-- old_disk {node}");
            cluster.kill(&node)?;
            cluster.restore_disk(&node, OLD_DISK)?;
            faults::mend(scene)?;
        }
        // A remove that names the old token takes nothing, but must not bring back what that token had seen.
        old_session.remove("nothing").await?;
        lists.demand_no_ghosts(&old_session, &mut findings).await?;
        Ok(findings)
    }
}

fn item(number: u32) -> String {
    format!("a-live-item-{number:08}")
}

impl<'a> Lists<'a> {
    async fn new(spec: &'a Tombstones, scene: &'a Scene<'a>) -> Result<Self> {
        ensure!(spec.live_items >= 2 && spec.copies > 0, "tombstones need lists of at least two items");
        let mut routes = scene.plan.routes(Route::Region);
        scene.plan.scenario.first_cut().map(|(_, region)| routes.remove(region.into()));
        let client = Client::connect(&scene.plan.nodes, scene.plan.options()).await?;
        let mut lists = Self { spec, scene, client, routes, churners: 0 };
        // Each pair of edits takes two round trips. Twice as many churners as that needs can also catch up.
        let pairs_per_s = f64::from(spec.churn) / (scene.timing.end - scene.timing.start).as_secs_f64();
        let needed = 4.0 * pairs_per_s * lists.farthest_round_trip().await?.as_secs_f64();
        lists.churners = (needed as u32).clamp(*CHURNERS.start(), *CHURNERS.end());
        Ok(lists)
    }

    async fn farthest_round_trip(&self) -> Result<Duration> {
        let list = self.scene.list(UNRECORDED_PREFIX, MEASURED);
        let time = async |route| {
            let session = self.session(&list, route);
            // The first may have to dial.
            session.read().await?;
            let sent = Instant::now();
            session.read().await.map(|_| sent.elapsed())
        };
        Ok(try_join_all((0..self.routes.len()).map(time)).await?.into_iter().max().unwrap_or_default())
    }

    fn names(&self, set: &str, past: Past) -> Vec<String> {
        // Of one length, since a claim carries its list's name.
        let name = |copy| self.scene.list(UNRECORDED_PREFIX, format_args!("{set}-{}-{copy:03}", past as u8));
        (0..self.spec.copies).map(name).collect()
    }

    fn session(&self, list: &str, route: usize) -> Session {
        self.client.session(list).via(self.routes[route % self.routes.len()].clone())
    }

    /// From all regions, like the churn, so that old and fresh lists have the same origins.
    async fn stock(&self, lists: &[String]) -> Result<()> {
        let adds = lists.iter().flat_map(|list| (0..self.spec.live_items).map(move |number| (list, number)));
        try_join_all(
            adds.map(|(list, number)| self.session(list, number as usize).add(item(number), 5).into_future()),
        )
        .await?;
        Ok(())
    }

    /// Makes a set of lists of every kind, and spreads their churn over the time until then.
    async fn age(&self, set: &str, until: Instant) -> Result<()> {
        let kinds = [Past::Fresh, Past::Removed, Past::Changed].map(|past| (past, self.names(set, past)));
        try_join_all(kinds.iter().map(|(_, lists)| self.stock(lists))).await?;
        let old = kinds[1..].iter().flat_map(|(past, lists)| lists.iter().map(move |list| (list, *past)));
        try_join_all(old.map(|(list, past)| self.churn(list, past, until))).await.map(drop)
    }

    async fn churn(&self, list: &str, past: Past, until: Instant) -> Result<()> {
        let (from, pairs) =
            (Instant::now(), if past == Past::Removed { self.spec.churn } else { self.spec.churn / 2 });
        let churner = async |first: u32| {
            let session = self.session(list, first as usize);
            for number in (first..pairs).step_by(self.churners as usize) {
                let due = from
                    + until.saturating_duration_since(from).mul_f64(f64::from(number) / f64::from(pairs));
                tokio::time::sleep_until(due.into()).await;
                if past == Past::Removed {
                    let name = format!("a-gone-item-{number:08}");
                    session.add(&name, 1).await?;
                    session.remove(&name).await?;
                } else {
                    session.change(item(0), 1).await?;
                    session.change(item(0), -1).await?;
                }
            }
            anyhow::Ok(())
        };
        try_join_all((0..self.churners).map(churner))
            .await
            .map(drop)
            .with_context(|| format!("cannot churn {list}"))
    }

    /// Each list's first claim ever is measured apart from the later ones, and the worse counts.
    async fn count_bytes(&self, set: &str, prefix: &str, findings: &mut Findings) -> Result<()> {
        let items: Vec<_> = (0..self.spec.live_items).map(item).collect();
        for (which, items) in [("first", &items[..1]), ("later", &items[1..])] {
            let idle = claim_bytes::idle_rates(self.scene).await?;
            let mut fresh = 0.0;
            for past in [Past::Fresh, Past::Removed, Past::Changed] {
                let lists: Vec<_> =
                    self.names(set, past).iter().map(|list| (list.clone(), self.session(list, 0))).collect();
                let cost = claim_bytes::of_claims(self.scene, &idle, &lists, items).await?;
                let name = format!("{prefix}{which}_claim_bytes_in_all_{past:?}").to_lowercase();
                findings.worst(&name, cost.in_all);
                if past == Past::Fresh {
                    fresh = cost.in_all;
                } else {
                    findings.worst(&format!("{prefix}claim_bytes"), cost.most_to_one);
                    if let Some(bytes) = cost.most_in_a_shard {
                        findings.worst(&format!("{prefix}{which}_claim_bytes_in_a_shard"), bytes);
                    }
                    findings.worst(&format!("{prefix}claim_bytes_vs_fresh"), cost.in_all / fresh.max(1.0));
                }
            }
        }
        Ok(())
    }

    /// The claims go out as soon as the absent region has its copies, before any leader has moved back.
    async fn heal_and_count_bytes(&self) -> Result<f64> {
        let churned = [Past::Removed, Past::Changed].into_iter().flat_map(|past| self.names("away", past));
        let lists = Vec::from_iter(churned.map(|list| (list.clone(), self.session(&list, 0))));
        try_join_all(lists.iter().map(|(_, list)| list.release(item(0), "measured").brief().into_future()))
            .await?;
        faults::mend(self.scene)?;
        let (http, members) = (&self.scene.http, &self.scene.map.members);
        nodes::wait_for(http, members, self.scene.patience(), |status| status.catching_up == 0)?;
        claim_bytes::of_claims_in_unrest(self.scene, &lists, item(0)).await
    }

    /// The most that any replica keeps of it: bytes, and entries in its version vector.
    async fn size(&self, list: &str) -> Result<(f64, f64)> {
        let mut most = (0, 0);
        for member in nodes::replicas(self.scene.map, list) {
            self.client.session(list).via(Route::Node(member.name.as_str().into())).read().await?;
            let status = nodes::list_status(&self.scene.http, member, list)?;
            let size = status
                .stored_bytes
                .zip(status.origins)
                .context("a list that was just read is not in memory")?;
            most = (most.0.max(size.0), most.1.max(size.1));
        }
        Ok((most.0 as f64, most.1 as f64))
    }

    async fn weigh(&self, set: &str, findings: &mut Findings) -> Result<()> {
        let deadline = Instant::now() + COLLECTION_PATIENCE;
        let (fresh, _) = self.size(&self.names(set, Past::Fresh)[0]).await?;
        for (past, most) in [(Past::Removed, COLLECTED * fresh), (Past::Changed, fresh + UNSUMMED_BYTES)] {
            let edits = if past == Past::Removed { 2 * self.spec.churn } else { self.spec.churn };
            let ids = ID_BYTES * f64::from(edits.min(MAX_IDS));
            findings.worst("stored_bytes_allowed_for_ids", ids);
            for list in self.names(set, past) {
                while self.size(&list).await?.0 - ids > most && Instant::now() < deadline {
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
                let size = self.size(&list).await?.0 - ids;
                match past {
                    Past::Changed => findings.worst("stored_bytes_of_changes", size - fresh),
                    _ => findings.worst("stored_vs_fresh", size / fresh),
                }
            }
        }
        findings.worst("stored_bytes_fresh", fresh);
        Ok(())
    }

    /// Of the replica that has been away. The copy has all of the background, so the history is owed no excuse.
    fn copy_disk(&self, list: &str) -> Result<Option<String>> {
        let Some(cluster) = self.scene.cluster else { return Ok(None) };
        let region = self.scene.plan.scenario.first_cut().map_or(0, |(_, region)| region);
        let mut replicas = nodes::replicas(self.scene.map, list);
        let node = &replicas
            .find(|it| self.scene.plan.region_of(Some(it)) == Some(region))
            .context("no replica")?
            .name;
        cluster.kill(node)?;
        cluster.save_disk(node, OLD_DISK)?;
        cluster.start(node)?;
        Ok(Some(node.clone()))
    }

    /// Each life of each replica edits one list. A fresh list then gets an edit from each of the present lives.
    async fn restart_replicas(&self, findings: &mut Findings) -> Result<()> {
        let cluster = self.scene.cluster.context("only a cluster of our own can be restarted")?;
        let [old, fresh] = ["restarts-0", "restarts-1"].map(|name| self.scene.list(UNRECORDED_PREFIX, name));
        self.stock(std::slice::from_ref(&old)).await?;
        let at = |list: &str, node: &str| self.client.session(list).via(Route::Node(node.into()));
        let replicas: Vec<_> = nodes::replicas(self.scene.map, &old).collect();
        eprintln!("restarting replicas {} times", self.spec.restarts);
        // A set must have seen what it replaces.
        let mut session = self.session(&old, 0);
        session.read_ordered().await?;
        for (number, member) in (0..self.spec.restarts).zip(replicas.iter().cycle()) {
            cluster.kill(&member.name)?;
            cluster.start(&member.name)?;
            session = at(&old, &member.name).resume(&session.token());
            session.set(item(number % self.spec.live_items), 5).await?;
        }
        faults::mend(self.scene)?;
        self.stock(std::slice::from_ref(&fresh)).await?;
        let deadline = Instant::now() + COLLECTION_PATIENCE;
        let measure = async |list: &str| {
            let session = self.session(list, 0);
            session.claim(item(0), "measured").await?;
            let (stored, origins) = self.size(list).await?;
            let reader = self.session(list, 0);
            reader.read().await?;
            anyhow::Ok([stored, origins, reader.token().len() as f64])
        };
        let fresh = measure(&fresh).await?;
        let mut sizes = measure(&old).await?;
        while sizes.iter().zip(fresh).any(|(old, fresh)| *old > COLLECTED * fresh)
            && Instant::now() < deadline
        {
            tokio::time::sleep(Duration::from_secs(1)).await;
            sizes = measure(&old).await?;
        }
        for ((name, old), fresh) in ["stored", "vector", "token"].into_iter().zip(sizes).zip(fresh) {
            findings.worst(&format!("restarted_{name}_vs_fresh"), old / fresh);
        }
        Ok(())
    }

    async fn demand_no_ghosts(&self, old_session: &Session, findings: &mut Findings) -> Result<()> {
        let due: Vec<_> = (0..self.spec.live_items).map(|number| (item(number), 5)).collect();
        let sets = ["away", "whole"]
            .into_iter()
            .flat_map(|set| [Past::Removed, Past::Changed].map(|past| self.names(set, past)));
        findings.lists = sets.flatten().collect();
        let sessions = findings.lists.iter().map(|list| self.client.session(list.as_str()));
        let sessions = Vec::from_iter(sessions.chain([old_session.clone()]));
        for route in self.scene.plan.routes(Route::Region) {
            let reads = sessions.iter().map(|it| it.via(route.clone()).read_ordered().into_future());
            for shown in try_join_all(reads).await? {
                let shown = shown.list.unwrap_or_default();
                if !shown.items.iter().map(|item| (item.name.clone(), item.quantity)).eq(due.iter().cloned())
                {
                    findings.violations.note(format_args!("a churned list shows {shown:?} by {route:?}"));
                }
            }
        }
        Ok(())
    }
}
