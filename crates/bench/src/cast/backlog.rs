//! When a healed region is back, and when its backlog is gone, both as a shopper would find out.
//!
//! All through the cut, each region puts its name on one list after another. Nothing touches these marks again, so
//! only the catch-up can spread them, and it has ended when every region shows them all. Other sessions add an item
//! behind the cut, and claim it in turn from just before the heal.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use serde::Deserialize;
use trellis_client::{Client, Route, Session};

use super::{Findings, is_won, on_the_beat};
use crate::names::{RECORDED_PREFIX, UNRECORDED_PREFIX};
use crate::nodes;
use crate::report::ENDLESS_MS;
use crate::scene::Scene;

pub const HEALED_CLAIMS: &str = "healed";
const CLAIMS_PER_SECOND: f64 = 20.0;
const CLAIMING_FOR: Duration = Duration::from_secs(10);
/// Keeps the marks within the cut, also if someone else makes it a little late or heals it a little early.
const MARGIN: f64 = 0.05;
const LISTS_READ_AT_ONCE: usize = 25;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backlog {
    marked_lists: u32,
}

impl Backlog {
    pub(super) async fn perform(&self, scene: &Scene<'_>) -> Result<Findings> {
        let (plan, findings) = (scene.plan, RefCell::new(Findings::default()));
        let outage = plan.scenario.outage().context("a backlog needs a cut of a region, and a heal")?;
        let client = Client::connect(&plan.nodes, plan.recorded()).await?;
        let margin = (outage.heal_s - outage.cut_s) * MARGIN;
        let within = (scene.at(outage.cut_s + margin), scene.at(outage.heal_s - margin));
        let heal = scene.at(outage.heal_s);
        let claims = async {
            if plan.speaks_for(outage.region) {
                let route = plan.routes(Route::Region).swap_remove(outage.region.into());
                claim_after_heal(scene, &client, route, within.1, heal, &findings).await;
            }
        };
        let (drained, ()) = tokio::join!(self.mark_and_wait(scene, within, heal, &findings), claims);
        drained.map(|()| findings.into_inner())
    }

    async fn mark_and_wait(
        &self,
        scene: &Scene<'_>,
        (from, until): (Instant, Instant),
        heal: Instant,
        findings: &RefCell<Findings>,
    ) -> Result<()> {
        let plan = scene.plan;
        let client = Client::connect(&plan.nodes, scene.plan.options()).await?;
        let regions = (0..).zip(plan.scenario.region_names().zip(plan.routes(Route::Region)));
        let regions: Vec<_> =
            regions.filter(|(region, _)| plan.speaks_for(*region)).map(|(_, it)| it).collect();
        let marks: Vec<_> =
            (0..self.marked_lists).map(|n| scene.list(UNRECORDED_PREFIX, format_args!("mark-{n}"))).collect();
        // A new session each time: a token would make the replica fetch the edit.
        let session = |list: &String, route: &Route| client.session(list.as_str()).via(route.clone());
        let mark = async |(number, list): (u32, &String), (name, route): &(String, Route)| {
            tokio::time::sleep_until((from + (until - from) * number / self.marked_lists).into()).await;
            let first = session(list, route).add(name, 1).await;
            // Every generator waits for every mark, and cannot know that this one was refused.
            let mut is_taken = first.is_ok();
            while !is_taken && Instant::now() < scene.timing.end {
                tokio::time::sleep(ASK_AGAIN_AFTER).await;
                is_taken = session(list, route).add(name, 1).await.is_ok();
            }
            first
        };
        let marking = (0..).zip(&marks).flat_map(|list| regions.iter().map(move |region| (list, region)));
        for refused in join_all(marking.map(|(list, region)| mark(list, region)))
            .await
            .iter()
            .filter_map(|it| it.as_ref().err())
        {
            findings.borrow_mut().violations.note(format_args!("an edit failed during the cut: {refused}"));
        }
        if regions.is_empty() {
            return Ok(());
        }
        tokio::time::sleep_until(heal.into()).await;
        let deadline = scene.timing.end + Duration::from_secs(plan.scenario.converge_s.into());
        let shows_all = async |list: &String, route: &Route| {
            while Instant::now() < deadline {
                let shown = session(list, route).read().await.ok().and_then(|shown| shown.list);
                if shown.is_some_and(|list| list.items.len() == plan.scenario.regions.len()) {
                    return;
                }
                tokio::time::sleep(ASK_AGAIN_AFTER).await;
            }
        };
        for lists in marks.chunks(LISTS_READ_AT_ONCE) {
            join_all(lists.iter().flat_map(|list| regions.iter().map(|(_, route)| shows_all(list, route))))
                .await;
        }
        findings.borrow_mut().worst("marks_spread_s", heal.elapsed().as_secs_f64());
        let (http, members): (_, Vec<_>) = (scene.http.clone(), scene.own_members().cloned().collect());
        let caught_up = move || nodes::wait_for(&http, &members, deadline, |status| status.catching_up == 0);
        let has_ended = tokio::task::spawn_blocking(caught_up).await?.is_ok() && Instant::now() < deadline;
        let mut findings = findings.borrow_mut();
        findings.worst("drain_s", if has_ended { heal.elapsed().as_secs_f64() } else { ENDLESS_MS });
        if !has_ended {
            findings.violations.note(format_args!("the backlog was never merged"));
        }
        Ok(())
    }
}

async fn claim_after_heal(
    scene: &Scene<'_>,
    client: &Client,
    route: Route,
    add_at: Instant,
    heal: Instant,
    findings: &RefCell<Findings>,
) {
    let count = (CLAIMS_PER_SECOND * CLAIMING_FOR.as_secs_f64()) as usize;
    let lists: Vec<_> = (0..count).map(|n| scene.list(RECORDED_PREFIX, format_args!("healed-{n}"))).collect();
    let sessions: Vec<Session> =
        lists.iter().map(|list| client.session(list.as_str()).via(route.clone())).collect();
    tokio::time::sleep_until(add_at.into()).await;
    let added = join_all(sessions.iter().map(|session| session.add("buffered", 7).into_future())).await;
    let first_answer = RefCell::new(None);
    on_the_beat((heal, heal + CLAIMING_FOR), CLAIMS_PER_SECOND, async |number, planned| {
        let number = number as usize % count;
        let claimed = sessions[number].claim("buffered", "returning").await;
        scene.waited(HEALED_CLAIMS, planned, &claimed);
        let Ok(decided) = claimed else { return };
        first_answer.borrow_mut().get_or_insert_with(|| heal.elapsed().as_secs_f64() * 1e3);
        if added[number].is_ok() && !is_won(&decided) {
            let what =
                format_args!("{}: a claim missed its session's buffered add: {decided:?}", lists[number]);
            findings.borrow_mut().violations.note(what);
        }
    })
    .await;
    let mut findings = findings.borrow_mut();
    findings.worst("healed_first_claim_ms", first_answer.into_inner().unwrap_or(ENDLESS_MS));
    findings.lists.extend(lists);
}
