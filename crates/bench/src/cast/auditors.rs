//! Sessions that make life hard for the store and easy for `trellis check`.
//!
//! A few share each list, from all parts of the run. They edit the same items, compete for them, roam from node to
//! node, send edits again, late and out of order, and use every `sync` level. They judge nothing themselves: the history does.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use serde::Deserialize;
use trellis_api::response::Answer;
use trellis_api::{ErrorCode, Member};
use trellis_check::workload::{self, Mix};
use trellis_client::{Client, Error, Options, Route, Submission};

use super::Findings;
use crate::names::RECORDED_PREFIX;
use crate::nodes;
use crate::plan::since_1970;
use crate::population::Purpose;
use crate::scene::Scene;

/// Long enough for a change of leader, and short enough that not all sessions end up waiting for a dead node.
const DEADLINE: Duration = Duration::from_millis(2500);
/// Of the sessions, those that also ask nodes that hold no replica of their list.
const LOST_ONE_IN: u32 = 4;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Auditors {
    lists: u32,
    /// In each part of the run.
    sessions_per_list: u32,
    /// The mean pause between an answer and the session's next request.
    pause_ms: u32,
}

impl Auditors {
    pub(super) async fn perform(&self, scene: &Scene<'_>) -> Result<Findings> {
        let client =
            Client::connect(&scene.plan.nodes, Options { deadline: DEADLINE, ..scene.plan.recorded() })
                .await?;
        let lists: Vec<_> =
            (0..self.lists).map(|n| scene.list(RECORDED_PREFIX, format_args!("audit-{n}"))).collect();
        tokio::time::sleep_until(scene.timing.start.into()).await;
        let seats = lists.iter().flat_map(|list| std::iter::repeat_n(list, self.sessions_per_list as usize));
        join_all((0..).zip(seats).map(|(number, list)| self.audit(scene, &client, list, number))).await;
        Ok(Findings { lists, ..Findings::default() })
    }

    async fn audit(&self, scene: &Scene<'_>, client: &Client, list: &str, number: u32) {
        let plan = scene.plan;
        let nodes: Vec<&Member> = match number % (LOST_ONE_IN + 1) {
            0 => scene.map.members.iter().collect(),
            _ => nodes::replicas(scene.map, list).collect(),
        };
        let part = u64::from(plan.part.index) << 4 | plan.region.map_or(0, u64::from);
        let (number, seed) = (
            part << 20 | u64::from(number),
            plan.population.hash(Purpose::Auditors, scene.timing.earlier_runs.into()),
        );
        let mut session = workload::Session::new(list, number, nodes.len(), Mix::default(), seed);
        let mut nodes_left = 0;
        while Instant::now() < scene.timing.end {
            let workload::Plan { node, call } = session.next(since_1970().as_millis() as u64);
            let route = Route::Node(nodes[(node + nodes_left) % nodes.len()].name.as_str().into());
            let result = client.call_verbatim(Submission { call, route, session: number }).await;
            nodes_left +=
                usize::from(result.as_ref().is_err_and(|error| error.code() == ErrorCode::NoReplica));
            let answer = match result {
                Ok(answer) => Some(answer),
                Err(Error::Refused(error)) => Some(Answer::Error(error)),
                Err(Error::Unknown { .. }) => None,
            };
            session.observe(answer.as_ref());
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..=2 * u64::from(self.pause_ms))))
                .await;
        }
    }
}
