//! `trellis init`: it has a cluster founded, and waits until every member takes claims.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use trellis_client::api::{ErrorCode, Founded, Member};
use trellis_security::{Access, AccessArgs, Http};

use crate::admin::in_parallel;

const ANSWER_PATIENCE: Duration = Duration::from_secs(60);
const READY_PATIENCE: Duration = Duration::from_secs(60);
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
const PROBE_EVERY: Duration = Duration::from_millis(100);
const PROBED_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct InitArgs {
    /// The gRPC address of any member
    #[arg(long, env = "TRELLIS_NODES", value_name = "HOST:PORT,…", value_delimiter = ',', required = true)]
    nodes: Vec<String>,
    #[command(flatten)]
    access: AccessArgs,
}

pub fn run(args: InitArgs) -> Result<()> {
    let access = args.access.load()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // Every member must answer, so one address is as good as many.
    let Founded { id, members } = runtime.block_on(found(&args.nodes[0], &access))?;
    await_claims(&members, &access).map_err(|error| anyhow!("cluster {id} is founded, but {error}"))?;
    say!("Founded cluster {id}. Its {} nodes take edits and claims.", members.len());
    Ok(())
}

async fn found(address: &str, access: &Access) -> Result<Founded> {
    match tokio::time::timeout(ANSWER_PATIENCE, trellis_client::init(address, access)).await {
        Ok(Ok(founded)) => Ok(founded),
        Ok(Err(error)) if error.code() == ErrorCode::Unknown => bail!(
            "{}; is that the gRPC address of a running node, and does it use TLS? It is safe to try again",
            error.message
        ),
        Ok(Err(error)) => bail!(error.message),
        Err(_) => bail!("{address} does not answer; it is safe to try again"),
    }
}

fn await_claims(members: &[Member], access: &Access) -> Result<()> {
    let (http, deadline) = (Http::new(access, PROBE_PATIENCE)?, Instant::now() + READY_PATIENCE);
    let is_ready = |member: &Member| {
        http.get(&member.http, "/readyz/ordered").call().is_ok_and(|answer| answer.status().is_success())
    };
    let mut waiting: Vec<&Member> = members.iter().collect();
    while let Some(first) = waiting.first() {
        ensure!(
            Instant::now() < deadline,
            "{} takes no claims yet, or cannot be reached at {}; see that every member is running, and `trellis status`",
            first.name,
            first.http
        );
        std::thread::sleep(PROBE_EVERY);
        let probed = in_parallel(waiting, PROBED_AT_ONCE, |member| (!is_ready(member)).then_some(member));
        waiting = probed.into_iter().flatten().collect();
    }
    Ok(())
}
