//! What everything that acts during a run has in common: the cluster, the clock, and where waits are counted.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use trellis_api::{ErrorCode, Map, Member};
use trellis_client::Error;
use trellis_demo::LocalCluster;
use trellis_format::FORMAT_6;
use trellis_security::Http;

use crate::faults::Absences;
use crate::ledger::Decreases;
use crate::nodes::{self, Status};
use crate::plan::{Plan, Timing};
use crate::report::{Second, Tally};
use crate::seats::Handovers;

const HTTP_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Scene<'a> {
    pub plan: &'a Plan,
    /// Only if the benchmark started it.
    pub cluster: Option<&'a LocalCluster>,
    pub map: &'a Map,
    pub timing: Timing,
    pub http: Http,
    pub decreases: Decreases,
    pub handovers: Handovers,
    pub absences: Absences,
    /// What has been measured since the last line was printed.
    pub fresh: Mutex<Tally>,
}

impl<'a> Scene<'a> {
    pub fn new(
        plan: &'a Plan,
        cluster: Option<&'a LocalCluster>,
        map: &'a Map,
        timing: Timing,
    ) -> Result<Self> {
        let http = Http::new(&plan.access, HTTP_TIMEOUT)?;
        // An item keeps the old rule while a decrease from before format 6 counts in it, as an earlier run's may.
        let is_of_format_6 = |status: &Status| status.cluster_format.written >= FORMAT_6;
        let is_all_new = timing.earlier_runs == 0
            && nodes::wait_for(&http, &map.members, Instant::now(), is_of_format_6).is_ok();
        if let Some(recorder) = plan.recorder.as_ref().filter(|_| is_all_new) {
            recorder.decreases_take_only_seen();
        }
        Ok(Self {
            plan,
            cluster,
            map,
            timing,
            http,
            decreases: if is_all_new { Decreases::TakeOnlySeen } else { Decreases::MayTakeUnseen },
            handovers: Handovers::default(),
            absences: Absences::default(),
            fresh: Mutex::default(),
        })
    }

    /// The moment that a scenario file means by so many seconds.
    pub fn at(&self, seconds: f64) -> Instant {
        self.timing.warm + Duration::from_secs_f64(seconds)
    }

    /// Whether nothing at all is done to the cluster. Only of one that the benchmark started can that be known.
    pub fn is_healthy(&self) -> bool {
        let scenario = &self.plan.scenario;
        self.cluster.is_some() && !scenario.has_faults() && scenario.cluster.bandwidth_mbit.is_none()
    }

    pub fn seconds_now(&self) -> f64 {
        Instant::now().saturating_duration_since(self.timing.warm).as_secs_f64()
    }

    pub fn tally(&self, planned: Instant, count: impl FnOnce(&mut Second)) {
        let mut fresh = self.fresh.lock().unwrap_or_else(PoisonError::into_inner);
        count(fresh.second(planned.saturating_duration_since(self.timing.start)));
    }

    /// Counts the wait of a call that has just ended, in a group of the scenario's own. A session whose last edits
    /// are out of reach is refused by design, and is counted apart.
    pub fn waited<T>(&self, group: &str, planned: Instant, result: &Result<T, Error>) {
        let is_unreachable = |error: &Error| {
            let (Error::Refused(last) | Error::Unknown { last, .. }) = error;
            last.code() == ErrorCode::SessionUnreachable
        };
        self.tally(planned, |second| {
            if result.as_ref().is_err_and(is_unreachable) {
                return second.count(&format!("{group}_session_unreachable"), 1);
            }
            let waits = second.groups.entry(group.into()).or_default();
            if result.is_ok() { waits.record(planned.elapsed()) } else { waits.fail() }
        });
    }

    /// The nodes that this part looks after, so that each has exactly one part that does.
    pub fn own_members(&self) -> impl Iterator<Item = &Member> {
        self.map.members.iter().filter(|member| {
            self.plan.region_of(Some(member)).is_some_and(|region| self.plan.speaks_for(region))
        })
    }

    /// The latest that the cluster may take to recover from what has just ended.
    pub fn patience(&self) -> Instant {
        Instant::now() + Duration::from_secs(self.plan.scenario.converge_s.into())
    }

    /// A name that is the same in all parts of this run, and that no other run uses.
    pub fn list(&self, prefix: &str, name: impl std::fmt::Display) -> String {
        format!("{prefix}{:06x}-{}-{name}", self.plan.population.tag(), self.timing.earlier_runs)
    }
}
