//! Far more claims on one list than it can take. All go for one item, so exactly one may win.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{ClaimRequest, ErrorCode};
use trellis_client::{Client, Options, Pipeline, Route, Submission};

use super::hot_list::in_hot_shard;
use super::{Findings, is_won};
use crate::names::UNRECORDED_PREFIX;
use crate::scene::Scene;

pub const FLOOD_OVERLOADED: &str = "flood_overloaded";
const ITEM: &str = "the-last-one";
const CALLS_PER_TURN: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flood {
    pub from_s: f64,
    pub until_s: f64,
    /// Each claim that ends is replaced at once.
    under_way: usize,
}

impl Flood {
    pub(super) async fn perform(&self, scene: &Scene<'_>) -> Result<Findings> {
        let (plan, mut findings) = (scene.plan, Findings::default());
        if !plan.speaks_for(0) || self.under_way == 0 {
            return Ok(findings);
        }
        let list =
            in_hot_shard(scene, UNRECORDED_PREFIX, "flood").next().context("no name is in that shard")?;
        Client::connect(&plan.nodes, scene.plan.options()).await?.session(list.as_str()).add(ITEM, 1).await?;
        let overloaded = Arc::new(AtomicU64::new(0));
        let count = overloaded.clone();
        let observer = Arc::new(move |attempt: &trellis_client::Attempt<'_>| {
            let is_shed =
                matches!(attempt.answer, Answer::Error(error) if error.code() == ErrorCode::Overloaded);
            count.fetch_add(is_shed.into(), Relaxed);
        });
        let options = Options { observer: Some(observer), max_in_flight: self.under_way, ..plan.recorded() };
        tokio::time::sleep_until(scene.at(self.from_s).into()).await;
        let mut pipeline = Pipeline::connect(&plan.nodes, options).await?;
        let route = plan.routes(Route::Near).swap_remove(0);
        let (mut finished, mut sent, mut winners) = (Vec::new(), 0u64, 0);
        loop {
            let now = Instant::now();
            let room = if now < scene.at(self.until_s) { self.under_way - pipeline.in_flight() } else { 0 };
            for _ in 0..room.min(CALLS_PER_TURN) {
                sent += 1;
                let (list, item, shopper) = (list.clone(), ITEM.into(), format!("bot-{sent}"));
                let call =
                    Call::Claim(ClaimRequest { list, item, shopper, brief: true, ..Default::default() });
                pipeline.submit(Submission { call, route: route.clone(), session: 0 }, now);
            }
            if pipeline.in_flight() == 0 {
                break;
            }
            if room > CALLS_PER_TURN {
                pipeline.flush();
                tokio::task::yield_now().await;
                continue;
            }
            pipeline.finished(&mut finished).await;
            for call in finished.drain(..) {
                scene.waited("flood", call.context, &call.result);
                winners += u32::from(matches!(&call.result, Ok(Answer::Decided(decided)) if is_won(decided)));
            }
            scene.tally(now, |second| second.count(FLOOD_OVERLOADED, overloaded.swap(0, Relaxed)));
        }
        if winners > 1 {
            findings.violations.note(format_args!("{list}: {winners} claims won one item"));
        }
        findings.lists.push(list);
        Ok(findings)
    }
}
