//! Readers of the feed of receipts, and the check that it gave every checkout that a shopper was told it had won.
//!
//! Each region reads some parts of the feed, whichever region's shoppers checked out. So like races, receipts are judged
//! only when all parts of a run are merged.

use std::num::NonZeroU8;
use std::time::{Duration, Instant};

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use trellis_api::{FedReceipt, FeedRequest, Outcome};
use trellis_client::{Client, Error, Route};
use xxhash_rust::xxh3::xxh3_64;

use crate::names;
use crate::plan::{Plan, since_1970};
use crate::report::Violations;
use crate::scene::Scene;

/// The group of waits from a checkout's stamp until a reader has its receipt.
pub const FEED_LAG: &str = "feed_lag";
pub const FAILED_PAGES: &str = "feed_pages_failed";
const WAIT_S: u32 = 1;
const RETRY_AFTER: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Feed {
    readers_per_region: NonZeroU8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    household: u32,
    round: u64,
    /// Of the whole outcome.
    digest: u64,
}

impl Receipt {
    pub fn new(household: u32, outcome: &Outcome) -> Self {
        Self { household, round: outcome.round, digest: xxh3_64(format!("{outcome:?}").as_bytes()) }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipts {
    pub won: Vec<Receipt>,
    /// Each list's are in the order in which they came.
    fed: Vec<Receipt>,
}

impl Receipts {
    pub fn merge(&mut self, other: Self) {
        self.won.extend(other.won);
        self.fed.extend(other.fed);
    }

    pub fn judge(&self, has_all_parts: bool, violations: &mut Violations) {
        let (mut seen, mut last_rounds) = (HashSet::default(), HashMap::default());
        for receipt in self.fed.iter().filter(|receipt| seen.insert(**receipt)) {
            if last_rounds
                .insert(receipt.household, receipt.round)
                .is_some_and(|last| last + 1 != receipt.round)
            {
                violations.note(format_args!("the feed gave {receipt:?} out of order, or in two forms"));
            }
        }
        for receipt in self.won.iter().filter(|receipt| has_all_parts && !seen.contains(*receipt)) {
            violations.note(format_args!("the feed never gave {receipt:?}"));
        }
    }
}

pub struct Reader {
    route: Route,
    request: FeedRequest,
    fed: Vec<Receipt>,
}

/// Reads this process's parts of the feed until the traffic ends.
pub async fn follow(scene: &Scene<'_>) -> Result<Vec<Reader>> {
    let follow = async |mut reader: Reader| {
        let client = Client::connect(&scene.plan.nodes, scene.plan.options()).await?;
        while Instant::now() < scene.timing.end {
            if reader.read_page(scene, &client).await.is_err() {
                scene.tally(Instant::now(), |second| second.count(FAILED_PAGES, 1));
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
        Ok(reader)
    };
    join_all(readers(scene.plan).map(follow)).await.into_iter().collect()
}

/// Reads what is left, with a new client as after a restart. The replicas must be level by now.
pub async fn finish(
    scene: &Scene<'_>,
    readers: Vec<Reader>,
    violations: &mut Violations,
) -> Result<Receipts> {
    let mut receipts = Receipts::default();
    for mut reader in readers {
        let client = Client::connect(&scene.plan.nodes, scene.plan.options()).await?;
        reader.request.wait_s = 0;
        loop {
            match reader.read_page(scene, &client).await {
                Ok(true) => {}
                Ok(false) => break,
                Err(error) => {
                    break violations.note(format_args!("the feed failed in a whole cluster: {error}"));
                }
            }
        }
        receipts.fed.extend(reader.fed);
    }
    Ok(receipts)
}

fn readers(plan: &Plan) -> impl Iterator<Item = Reader> {
    let routes = plan.routes(Route::Near);
    let regions = routes.len();
    let parts =
        regions * plan.scenario.feed.as_ref().map_or(0, |feed| usize::from(feed.readers_per_region.get()));
    (0..parts).filter(move |part| plan.speaks_for((part % regions) as _)).map(move |part| Reader {
        route: routes[part % regions].clone(),
        request: FeedRequest { cursor: String::new(), part: format!("{}/{parts}", part + 1), wait_s: WAIT_S },
        fed: Vec::new(),
    })
}

impl Reader {
    /// Says whether more is waiting.
    async fn read_page(&mut self, scene: &Scene<'_>, client: &Client) -> Result<bool, Error> {
        let page = client.receipts_via(&self.route, &self.request).await?;
        let (now, unix_time, timing) = (Instant::now(), since_1970(), scene.timing);
        for FedReceipt { list, outcome, .. } in page.receipts {
            let Some(household) = names::parse_list(scene.plan.population.tag(), &list) else { continue };
            let outcome = outcome.unwrap_or_default();
            self.fed.push(Receipt::new(household, &outcome));
            let lag = unix_time.saturating_sub(time_of(&outcome.stamp).unwrap_or_default());
            // The last ones may be left to `finish`, however well the reader keeps up.
            let counted = timing.start..timing.end - Duration::from_secs(WAIT_S.into());
            if let Some(made) = now.checked_sub(lag).filter(|made| counted.contains(made)) {
                scene.tally(made, |second| second.groups.entry(FEED_LAG.into()).or_default().record(lag));
            }
        }
        self.request.cursor = page.cursor;
        Ok(page.more)
    }
}

/// Since 1970.
fn time_of(stamp: &str) -> Option<Duration> {
    u64::from_str_radix(stamp.split_once('-')?.0, 16).ok().map(Duration::from_micros)
}

#[test]
fn repeats_pass_but_a_gap_a_swap_or_another_outcome_does_not() {
    let receipts = |rounds: &[(u64, u64)]| {
        Vec::from_iter(rounds.iter().map(|&(round, digest)| Receipt { household: 1, round, digest }))
    };
    let objections = |fed: &[(u64, u64)], has_all_parts| {
        let mut violations = Violations::default();
        Receipts { won: receipts(&[(1, 7), (2, 8)]), fed: receipts(fed) }
            .judge(has_all_parts, &mut violations);
        violations.count
    };
    assert_eq!(objections(&[(1, 7), (2, 8), (1, 7), (3, 9)], true), 0);
    assert_eq!((objections(&[(1, 7)], true), objections(&[(1, 7)], false)), (1, 0));
    assert_eq!(objections(&[(2, 8), (1, 7)], true), 1);
    assert_eq!(objections(&[(1, 7), (2, 0)], true), 1);
    assert_eq!(objections(&[(1, 7), (2, 8), (2, 0)], true), 1);
    assert_eq!(objections(&[(1, 7), (2, 8), (4, 9)], true), 1);
}
