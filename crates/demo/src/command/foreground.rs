//! The demo's own process: starts the cluster, keeps `cluster.json` true, and stops it on a signal.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use super::layout::Layout;
use super::{DEFAULT_DIR, DemoArgs, control, samples};
use crate::{ClusterConfig, LocalCluster, Manifest};

const WATCH_INTERVAL: Duration = Duration::from_millis(100);

pub struct Demo {
    pub cluster: LocalCluster,
    published: Mutex<Option<Manifest>>,
}

impl Demo {
    /// Writes `cluster.json` if anything in it has changed.
    pub fn publish(&self) -> Result<()> {
        let mut published = self.published.lock().unwrap_or_else(PoisonError::into_inner);
        let manifest = Manifest { control: Some(self.cluster.spare_address()), ..self.cluster.manifest() };
        if published.as_ref() != Some(&manifest) {
            manifest.write(self.cluster.dir())?;
            *published = Some(manifest);
        }
        Ok(())
    }
}

pub fn run(args: &DemoArgs) -> Result<()> {
    let layout = Layout::choose(args)?;
    let mut config = ClusterConfig::new(std::env::current_exe()?).with("threads", i64::from(args.threads));
    config.dir = Some(args.dir.clone());
    config.takes_orders = true;
    config.first_port = Some(layout.port);
    config.nodes_per_region = layout.nodes_per_region;
    config.network.bandwidth_mbit = args.bandwidth;
    config.settings.extend(args.settings.iter().flat_map(toml::Table::clone));
    let demo = Arc::new(Demo { cluster: LocalCluster::prepare(config)?, published: Mutex::new(None) });
    let unpublish = || drop(std::fs::remove_file(Manifest::path(&args.dir)));
    unpublish();
    if let Some(backup) = &args.restore {
        demo.cluster.nodes().iter().try_for_each(|node| demo.cluster.restore(backup, node))?;
    }
    layout.save(&args.dir)?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let ended = runtime.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            failure = serve(demo.clone(), layout, &args.dir) => return failure,
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        Ok(())
    });
    demo.cluster.stop_all();
    // Waits for any order that is under way, which ends soon now that the nodes are gone.
    drop(runtime);
    unpublish();
    ended.map(|()| say(format_args!("\nStopped. The data stays in {}.", args.dir.display())))
}

/// Returns only if something fails.
async fn serve(demo: Arc<Demo>, mut layout: Layout, dir: &Path) -> Result<()> {
    let control = demo.cluster.spare_address();
    let listener = TcpListener::bind(control).await.with_context(|| format!("cannot listen on {control}"))?;
    let verb = if layout.has_samples { "Resuming" } else { "Starting" };
    say(format_args!("{verb} {} nodes in five regions, in {}", demo.cluster.nodes().len(), dir.display()));
    let starting = demo.clone();
    tokio::task::spawn_blocking(move || {
        let cluster = &starting.cluster;
        cluster.start_all()?;
        cluster.wait_until_ready()?;
        if !std::mem::replace(&mut layout.has_samples, true) {
            samples::load(&cluster.nodes()[0])?;
            layout.save(cluster.dir())?;
        }
        anyhow::Ok(())
    })
    .await??;
    demo.publish()?;
    welcome(&demo.cluster, dir);
    tokio::select! {
        ended = axum::serve(listener, control::router(demo.clone())) => Ok(ended?),
        ended = watch_nodes(&demo) => ended,
    }
}

/// Notices nodes that end without an order: by a crash, or by someone else's signal.
async fn watch_nodes(demo: &Demo) -> Result<()> {
    let mut reported = BTreeSet::new();
    loop {
        tokio::time::sleep(WATCH_INTERVAL).await;
        let crashed = demo.cluster.crashed();
        for (_, obituary) in crashed.iter().filter(|(node, _)| !reported.contains(&node.name)) {
            say(format_args!("{obituary}"));
        }
        reported = crashed.iter().map(|(node, _)| node.name.clone()).collect();
        demo.publish()?;
    }
}

fn welcome(cluster: &LocalCluster, dir: &Path) {
    say(format_args!("\n  {:<12}{:<18}{:<18}round trip from west", "node", "HTTP", "gRPC"));
    for node in cluster.nodes().iter().filter(|node| node.name.ends_with("-1")) {
        let round_trip = cluster.network().round_trip("west", &node.region).as_millis();
        let (http, grpc) = (node.http.to_string(), node.grpc.to_string());
        say(format_args!("  {:<12}{http:<18}{grpc:<18}{round_trip:>3} ms", node.name));
    }
    let lists = samples::SAMPLES.map(|(list, _)| list).join(", ");
    say(format_args!("\nReady, with the sample lists {lists}."));
    say(format_args!("{} names every node and its log.", Manifest::path(dir).display()));
    say(format_args!("\nThe console shows the idea in a minute: http://{}/console", cluster.nodes()[0].http));
    say(format_args!("\nOr try this from the same folder, in another terminal:\n"));
    let binary = std::env::args().next().unwrap_or_default();
    if binary != "trellis" {
        say(format_args!("  alias trellis={binary}"));
    }
    if dir != Path::new(DEFAULT_DIR) {
        say(format_args!("  export TRELLIS_DIR={}", dir.display()));
    }
    say(format_args!(
        "  trellis show smiths
  trellis demo cut east
  trellis add smiths eggs 6 --region east       # an edit works on either side
  trellis claim smiths milk bob --region east   # the minority refuses a claim
  trellis claim smiths milk ann --region west   # the majority decides it
  trellis demo heal
  trellis watch smiths --region east            # the two sides merge
  curl {}/v1/lists/smiths

Ctrl-C stops every node.",
        cluster.nodes()[0].http
    ));
}

/// Unlike `println!`, carries on when nobody reads the output any more.
pub(super) fn say(line: std::fmt::Arguments) {
    let _ = writeln!(std::io::stdout(), "{line}");
}
