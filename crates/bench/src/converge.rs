//! Reading lists at every replica until all agree, and holding what they agree on against the ledger.
//!
//! The reads carry no token, so they show what spread by itself.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use compact_str::CompactString;
use slab::Slab;
use trellis_api::ReadRequest;
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_client::{Finished, Route, Submission};

use crate::history::UNOBSERVED;
use crate::ledger::{Checks, Ledger};
use crate::plan::Plan;

const LISTS_AT_ONCE: usize = 1024;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Loaded,
    /// Every call has ended and every fault is healed.
    Final,
}

/// A list, and its ledger if it has one.
pub struct Subject(CompactString, Option<Ledger>);

impl From<Ledger> for Subject {
    fn from(ledger: Ledger) -> Self {
        Self(ledger.list.clone(), Some(ledger))
    }
}

impl From<String> for Subject {
    fn from(list: String) -> Self {
        Self(list.into(), None)
    }
}

struct Comparison {
    subject: Subject,
    sent: Instant,
    reads: Vec<Finished<usize>>,
}

/// Returns how many lists were alike everywhere. Gives up, with a violation, when it stops finding more.
pub async fn compare(
    plan: &Plan,
    mut subjects: impl Iterator<Item = impl Into<Subject>>,
    stage: Stage,
    checks: &mut Checks,
) -> Result<u64> {
    let mut pipeline = plan.connect().await?;
    let routes = plan.routes(Route::Region);
    let patience = Duration::from_secs(plan.scenario.converge_s.into());
    let (mut open, mut finished) = (Slab::<Comparison>::new(), Vec::new());
    let mut due = VecDeque::<(Instant, usize)>::new();
    let (mut alike, mut last_progress, mut last_difference) = (0, Instant::now(), String::new());
    loop {
        let now = Instant::now();
        while open.len() < LISTS_AT_ONCE
            && let Some(subject) = subjects.next().map(Into::into)
        {
            due.push_front((now, open.insert(Comparison { subject, sent: now, reads: Vec::new() })));
        }
        while let Some(&(at, key)) = due.front()
            && at <= now
        {
            due.pop_front();
            open[key].sent = now;
            for route in &routes {
                let call =
                    Call::Read(ReadRequest { list: open[key].subject.0.to_string(), ..Default::default() });
                pipeline.submit(Submission { call, route: route.clone(), session: UNOBSERVED }, key);
            }
        }
        if open.is_empty() {
            return Ok(alike);
        }
        if last_progress.elapsed() > patience {
            let left = open.len() + subjects.count();
            checks
                .violations
                .note(format_args!("{left} lists were not found alike at all replicas; {last_difference}"));
            return Ok(alike);
        }
        let _ = tokio::time::timeout(ASK_AGAIN_AFTER, pipeline.finished(&mut finished)).await;
        for read in finished.drain(..) {
            let key = read.context;
            let Comparison { subject: Subject(name, ledger), sent, reads } = &mut open[key];
            reads.push(read);
            if reads.len() < routes.len() {
                continue;
            }
            let reads = std::mem::take(reads);
            match agreed(&reads) {
                Ok(list) => {
                    if let Some(ledger) = ledger {
                        ledger.allow_for(&plan.lost_disks, None);
                        ledger.finally(list, checks);
                    }
                    if let Some(recorder) = &plan.recorder {
                        reads
                            .iter()
                            .for_each(|read| recorder.compared_read(read, *sent, stage == Stage::Final));
                    }
                    open.remove(key);
                    (alike, last_progress) = (alike + 1, Instant::now());
                }
                Err(difference) => {
                    last_difference = format!("of {name}, {difference}");
                    due.push_back((Instant::now() + ASK_AGAIN_AFTER, key));
                }
            }
        }
    }
}

fn agreed(reads: &[Finished<usize>]) -> Result<&trellis_api::List, String> {
    let name = |read: &Finished<usize>| read.node.as_ref().map(|node| node.name.clone()).unwrap_or_default();
    let mut first = None;
    for read in reads {
        let list = match &read.result {
            Ok(Answer::Shown(trellis_api::Shown { list: Some(list), .. })) => list,
            other => return Err(format!("a read ended in {other:?}")),
        };
        let first = *first.get_or_insert(list);
        if first != list {
            return Err(format!("{} shows {first:?} and {} shows {list:?}", name(&reads[0]), name(read)));
        }
    }
    first.ok_or_else(|| "no replica was asked".into())
}
