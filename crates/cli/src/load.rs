//! `trellis load`: fills lists from lines of JSON, such as `trellis export` writes.
//!
//! It sends only `set`s and `put`s, and a holder's second claim changes nothing. So a line may be sent any number of times,
//! and nothing has to be remembered between runs.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, IsTerminal};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Deserialize;
use serde::de::IgnoredAny;
use trellis_client::api::{BatchEdit, ErrorCode, Verdict};
use trellis_client::{Client, Error, Route, Session, edit};

use crate::target::Target;
use crate::verbs::printable;

const LISTS_AT_ONCE: usize = 256;
const MAX_BATCH: usize = 100;
/// A node that is overloaded is asked again, with these seconds between.
const PAUSES: [u64; 6] = [1, 1, 2, 4, 8, 16];

#[derive(clap::Args)]
pub struct LoadArgs {
    /// A line for each list, such as {"name": "party", "list": {"items": {"milk": 2}}}
    file: PathBuf,
    /// Skip the lines before this one, which an earlier run has loaded
    #[arg(long, value_name = "N", default_value_t = 1)]
    from_line: usize,
    #[command(flatten)]
    target: Target,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    name: String,
    list: Contents,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Contents {
    items: BTreeMap<String, i64>,
    fields: BTreeMap<String, String>,
    item_fields: BTreeMap<String, BTreeMap<String, String>>,
    claims: BTreeMap<String, String>,
    claim_ends: BTreeMap<String, u64>,
    // Each cluster counts these for itself.
    #[serde(rename = "round")]
    _round: IgnoredAny,
    #[serde(rename = "position")]
    _position: IgnoredAny,
}

pub fn run(LoadArgs { file, from_line, target }: &LoadArgs) -> Result<ExitCode> {
    let input = File::open(file).with_context(|| format!("cannot read {}", file.display()))?;
    let (addresses, access) = (target.addresses()?, target.access()?);
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%")?;
    let bar = ProgressBar::new(input.metadata()?.len()).with_style(style);
    let lines =
        (1..).zip(BufReader::new(bar.wrap_read(input)).split(b'\n')).skip(from_line.saturating_sub(1));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (client, route) = &target.connect(&addresses, access, None).await?;
        let load = async |(number, line): (usize, std::io::Result<Vec<u8>>)| {
            (number, load_line(client, route, line).await)
        };
        let mut loaded = stream::iter(lines).map(load).buffered(LISTS_AT_ONCE);
        let (mut lists, mut missed_claims) = (0usize, 0);
        while let Some((number, result)) = loaded.next().await {
            let missed = result.inspect_err(|_| bar.finish_and_clear());
            let go_on = || format!("stopped at line {number}, and `--from-line {number}` goes on from there");
            let Some(missed) = missed.with_context(go_on)? else { continue };
            missed.iter().for_each(|why| bar.suspend(|| remark!("line {number}: {why}")));
            (lists, missed_claims) = (lists + 1, missed_claims + missed.len());
            bar.set_message(format!("loaded up to line {number}"));
            if lists.is_multiple_of(100_000) && !std::io::stderr().is_terminal() {
                remark!("loaded up to line {number}");
            }
        }
        bar.finish_and_clear();
        if missed_claims > 0 {
            remark!("loaded {lists} lists, without {missed_claims} of their claims");
            return Ok(ExitCode::from(3));
        }
        remark!("loaded {lists} lists");
        Ok(ExitCode::SUCCESS)
    })
}

/// Says why each claim that it has missed could not be made. None for a blank line.
async fn load_line(
    client: &Client,
    route: &Route,
    line: std::io::Result<Vec<u8>>,
) -> Result<Option<Vec<String>>> {
    let Some(line) = Some(line?).filter(|it| !it.trim_ascii().is_empty()) else { return Ok(None) };
    let Record { name, list } = serde_json::from_slice(&line).map_err(|error| {
        anyhow!("it is no record: {}", printable(&error.to_string().replace("line 1 ", "")))
    })?;
    let session = client.session(name).via(route.clone());
    for edits in list.edits().chunks(MAX_BATCH) {
        patiently(|| session.batch(edits.to_vec()).into_future()).await?;
    }
    let mut missed = Vec::new();
    for (item, shopper) in &list.claims {
        let why = claim(&session, item, shopper, list.claim_ends.get(item).copied()).await?;
        missed.extend(why.map(|why| format!("the claim of {} is not loaded, since {why}", printable(item))));
    }
    Ok(Some(missed))
}

impl Contents {
    fn edits(&self) -> Vec<BatchEdit> {
        let sets = self.items.iter().map(|(item, quantity)| edit::set(item, *quantity));
        let owners = self.item_fields.iter().map(|(item, fields)| (Some(item.as_str()), fields));
        let puts = [(None, &self.fields)]
            .into_iter()
            .chain(owners)
            .flat_map(|(item, fields)| fields.iter().map(move |(field, text)| edit::put(item, field, text)));
        sets.chain(puts).collect()
    }
}

/// Says why it could not be made. One whose time is up is left out, and is not missed.
async fn claim(
    session: &Session,
    item: &str,
    shopper: &str,
    end_unix_millis: Option<u64>,
) -> Result<Option<String>> {
    let now = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let seconds =
        end_unix_millis.map(|end| u32::try_from(end.saturating_sub(now).div_ceil(1000)).unwrap_or(u32::MAX));
    if seconds == Some(0) {
        return Ok(None);
    } else if shopper.is_empty() {
        return Ok(Some("its holder is unknown".into()));
    }
    let send = || {
        seconds
            .into_iter()
            .fold(session.claim(item, shopper).brief(), |it, seconds| it.for_seconds(seconds))
            .into_future()
    };
    let outcome = patiently(send).await?.outcome.unwrap_or_default();
    Ok(match (outcome.verdict(), outcome.holder()) {
        (Verdict::Absent, _) => Some("the item is not on the list".into()),
        (_, holder) if holder != shopper => Some(format!("{} holds the item here", printable(holder))),
        _ => None,
    })
}

/// The library has retried all else for as long as is of use.
async fn patiently<A, F: Future<Output = Result<A, Error>>>(send: impl Fn() -> F) -> Result<A, Error> {
    for seconds in PAUSES {
        match send().await {
            Err(error) if error.last().code() == ErrorCode::Overloaded => {
                tokio::time::sleep(Duration::from_secs(seconds)).await
            }
            ended => return ended,
        }
    }
    send().await
}
