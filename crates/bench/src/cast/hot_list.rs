//! A family that claims on one list without pause, and quiet neighbours in the same shard.
//!
//! Every other errand adds an item, claims it, removes it and lets it go. The rest compete for a shelf of items that
//! stay, and release what they win. Each phase has a list of its own, and all of those are in one shard.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Result;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use trellis_api::ErrorCode;
use trellis_api::response::Answer;
use trellis_client::{Client, Options, Route, Session};

use super::flood::Flood;
use super::{Findings, is_won, on_the_beat};
use crate::names::RECORDED_PREFIX;
use crate::nodes;
use crate::scene::Scene;

pub const HOT_CLAIMS: &str = "hot";
pub const NEIGHBOUR_CLAIMS: &str = "neighbours";
pub const NEIGHBOURS_OVERLOADED: &str = "neighbours_overloaded";
/// The other answers leave the list out, as an app that claims this often would ask them to.
const WHOLE_LIST_ONE_IN: u64 = 25;
const NEIGHBOUR_LISTS: usize = 100;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotList {
    /// Another number moves the heat to another shard.
    number: u32,
    members: u32,
    shelf_items: u64,
    neighbour_claims_per_s: f64,
    pub phases: Vec<Phase>,
    pub flood: Flood,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub from_s: f64,
    pub until_s: f64,
    pub claims_per_s: f64,
    /// So many more lists are as hot in this phase, in whatever shards.
    #[serde(default)]
    more_lists: u32,
}

/// A list in the hot shard.
pub fn hot_list_name(scene: &Scene) -> String {
    let number = scene.plan.scenario.hot_list.as_ref().map_or(0, |hot_list| hot_list.number);
    scene.list(RECORDED_PREFIX, format_args!("hot-{number}"))
}

/// For each shard, the regions in which it shares its node with the hot one, as bits.
pub fn overlaps(scene: &Scene) -> Vec<u8> {
    let hot: Vec<_> = nodes::replicas(scene.map, &hot_list_name(scene)).collect();
    let overlap = |shard| {
        let shared = nodes::replicas_of_shard(scene.map, shard).filter(|member| hot.contains(member));
        shared
            .filter_map(|member| scene.plan.region_of(Some(member)))
            .fold(0, |bits, region| bits | 1 << region)
    };
    let count = if scene.plan.scenario.hot_list.is_some() { scene.map.shards.len() } else { 0 };
    (0..count).map(overlap).collect()
}

pub(super) fn in_hot_shard<'a>(
    scene: &'a Scene,
    prefix: &'a str,
    kind: &'a str,
) -> impl Iterator<Item = String> {
    let shard = nodes::shard(scene.map, &hot_list_name(scene));
    let names = (0u64..).map(move |n| scene.list(prefix, format_args!("{kind}-{n}")));
    names.filter(move |list| nodes::shard(scene.map, list) == shard)
}

impl HotList {
    pub(super) async fn perform(&self, scene: &Scene<'_>) -> Result<Findings> {
        let client = Client::connect(&scene.plan.nodes, scene.plan.recorded()).await?;
        let findings = RefCell::new(Findings::default());
        let lists = self.phases.iter().zip(in_hot_shard(scene, RECORDED_PREFIX, "family"));
        let lists = lists.flat_map(|(phase, list)| {
            let more = (0..phase.more_lists).map(|number| format!("{list}-{number}")).collect::<Vec<_>>();
            more.into_iter().chain([list]).map(move |list| (phase, list))
        });
        let lists =
            try_join_all(lists.map(|(phase, list)| self.shop(scene, &client, phase, list, &findings)))
                .await?;
        Ok(Findings { lists, ..findings.into_inner() })
    }

    async fn shop(
        &self,
        scene: &Scene<'_>,
        client: &Client,
        phase: &Phase,
        list: String,
        findings: &RefCell<Findings>,
    ) -> Result<String> {
        let routes = scene.plan.routes(Route::Near);
        let members = (0..self.members).zip((0..).zip(&routes).cycle());
        let members: Vec<_> = members
            .filter(|(_, (region, _))| scene.plan.speaks_for(*region))
            .map(|(number, (_, route))| {
                (format!("member-{number}"), client.session(list.as_str()).via(route.clone()))
            })
            .collect();
        if scene.plan.speaks_for(0) {
            let stocker = client.session(list.as_str());
            for item in 0..self.shelf_items {
                stocker.add(format!("shelf-{item}"), 1).await?;
            }
        }
        let span = (scene.at(phase.from_s), scene.at(phase.until_s));
        let rate = phase.claims_per_s * members.len() as f64 / f64::from(self.members);
        on_the_beat(span, rate, |number, planned| {
            let (name, session) = &members[rand::random_range(0..members.len())];
            self.errand(scene, session, name, (number, planned), findings)
        })
        .await;
        Ok(list)
    }

    async fn errand(
        &self,
        scene: &Scene<'_>,
        session: &Session,
        shopper: &str,
        (number, mut planned): (u64, Instant),
        findings: &RefCell<Findings>,
    ) {
        let is_own = number % 2 == 0;
        let item = match is_own {
            true => format!("{shopper}-{number}"),
            false => format!("shelf-{}", rand::random_range(0..self.shelf_items.max(1))),
        };
        if is_own {
            let began = Instant::now();
            let added = session.add(&item, 1).await;
            if added.is_err() {
                return scene.waited(HOT_CLAIMS, planned, &added);
            }
            planned += began.elapsed();
        }
        let claim = session.claim(&item, shopper);
        let claimed = if number % WHOLE_LIST_ONE_IN == 0 { claim.await } else { claim.brief().await };
        scene.waited(HOT_CLAIMS, planned, &claimed);
        if let Ok(decided) = &claimed {
            let mut findings = findings.borrow_mut();
            findings.decisions_ms.insert((scene.seconds_now() * 1e3) as u32);
            if is_own && !is_won(decided) {
                findings
                    .violations
                    .note(format_args!("{shopper} added {item} and did not win it: {decided:?}"));
            }
        }
        // These are in the history, and a failure leaves no more than an item behind.
        if is_own {
            let _ = session.remove(&item).await;
        }
        if claimed.is_ok_and(|decided| is_won(&decided)) {
            let _ = session.release(&item, shopper).brief().await;
        }
    }

    /// The background has too few claims in any one shard for a percentile.
    pub(super) async fn call_on_neighbours(&self, scene: &Scene<'_>) -> Result<Findings> {
        let (plan, overloaded) = (scene.plan, Arc::new(AtomicU64::new(0)));
        let (record, count) = (plan.recorded().observer, overloaded.clone());
        let observer = Arc::new(move |attempt: &trellis_client::Attempt<'_>| {
            let is_shed =
                matches!(attempt.answer, Answer::Error(error) if error.code() == ErrorCode::Overloaded);
            count.fetch_add(is_shed.into(), Relaxed);
            record.iter().for_each(|record| record(attempt));
        });
        let client =
            Client::connect(&plan.nodes, Options { observer: Some(observer), ..plan.recorded() }).await?;
        let lists: Vec<_> = in_hot_shard(scene, RECORDED_PREFIX, "neighbour").take(NEIGHBOUR_LISTS).collect();
        let mut routes: Vec<_> = (0..).zip(plan.routes(Route::Near)).collect();
        let rate_in_each = self.neighbour_claims_per_s / routes.len() as f64;
        routes.retain(|(region, _)| plan.speaks_for(*region));
        let per_region = NEIGHBOUR_LISTS / plan.scenario.regions.len();
        let span = (scene.timing.start, scene.timing.end);
        on_the_beat(span, rate_in_each * routes.len() as f64, |number, planned| {
            let (region, route) = &routes[number as usize % routes.len()];
            let list =
                &lists[usize::from(*region) * per_region + number as usize / routes.len() % per_region];
            let (session, item) =
                (client.session(list.as_str()).via(route.clone()), format!("item-{number}"));
            let overloaded = &overloaded;
            async move {
                let added = session.add(&item, 1).await;
                let planned = if added.is_ok() { Instant::now() } else { planned };
                let claimed = session.claim(&item, "neighbour").await;
                scene.waited(NEIGHBOUR_CLAIMS, planned, &claimed);
                scene.tally(planned, |second| {
                    second.count(NEIGHBOURS_OVERLOADED, overloaded.swap(0, Relaxed))
                });
                let _ = session.remove(&item).await;
                let _ = session.release(&item, "neighbour").brief().await;
            }
        })
        .await;
        Ok(Findings { lists, ..Findings::default() })
    }
}
