//! Which cluster a command talks to, and through which of its nodes.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use trellis_client::api::Member;
use trellis_client::{Client, Error, Observer, Options, Route, Session};
use trellis_demo::{DEFAULT_DIR, Manifest};
use trellis_security::{Access, AccessArgs};

/// Longer than a library's: the next command has no token, and might miss an edit that went to another region.
const PATIENCE: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct Target {
    /// Ask this region and no other. Without it, a request moves on when a region cannot serve it
    #[arg(long, env = "TRELLIS_REGION", help_heading = "Cluster")]
    region: Option<String>,
    /// Ask the node of this name and no other
    #[arg(long, help_heading = "Cluster")]
    node: Option<String>,
    /// The gRPC addresses of some of the cluster's nodes [default: those of the demo]
    #[arg(long, env = "TRELLIS_NODES", value_name = "HOST:PORT,…", value_delimiter = ',')]
    #[arg(help_heading = "Cluster")]
    nodes: Vec<String>,
    /// The folder of the demo
    #[arg(long, env = "TRELLIS_DIR", default_value = DEFAULT_DIR, help_heading = "Cluster")]
    dir: PathBuf,
    #[command(flatten)]
    access: AccessArgs,
}

impl Target {
    /// The gRPC addresses from which to learn the cluster. Never empty.
    pub fn addresses(&self) -> Result<Vec<String>> {
        if !self.nodes.is_empty() {
            return Ok(self.nodes.iter().map(|it| it.trim().into()).collect());
        }
        let manifest = Manifest::read(&self.dir)
            .map_err(|error| anyhow!("{error:#}, or name a cluster with --nodes"))?;
        let mut running: Vec<_> = manifest.nodes.iter().filter(|node| node.pid.is_some()).collect();
        running.dedup_by_key(|node| &node.region);
        anyhow::ensure!(!running.is_empty(), "every node is down; start one with `trellis demo start NODE`");
        Ok(running.iter().map(|node| node.grpc.to_string()).collect())
    }

    pub fn access(&self) -> Result<Access> {
        self.access.load()
    }

    /// Whether `--region` and `--node` allow this member.
    pub fn includes(&self, member: &Member) -> bool {
        self.region.as_ref().is_none_or(|region| *region == member.region)
            && self.node.as_ref().is_none_or(|node| *node == member.name)
    }

    pub async fn session(
        &self,
        addresses: &[String],
        access: Access,
        list: &str,
        observer: Observer,
    ) -> Result<Session, Error> {
        let (client, route) = self.connect(addresses, access, Some(observer)).await?;
        Ok(client.session(list).via(route))
    }

    pub async fn connect(
        &self,
        addresses: &[String],
        access: Access,
        observer: Option<Observer>,
    ) -> Result<(Client, Route), Error> {
        let options = Options { access, observer, patience: PATIENCE, ..Options::default() };
        let client = Client::connect(addresses, options).await?;
        let route = match (&self.node, &self.region) {
            (Some(node), _) => Route::Node(node.as_str().into()),
            (None, Some(region)) => Route::Region(region.as_str().into()),
            // On one machine every region is equally near. Keeping to one lets a run see the last one's edit.
            (None, None) => {
                let first = client.map().await?.members.into_iter().find(|node| node.grpc == addresses[0]);
                first.map_or(Route::Nearest, |node| Route::Near(node.region.into()))
            }
        };
        Ok((client, route))
    }
}

/// The library corrects this machine's clock only if it is further than this from the nodes'.
pub const CLOCK_TOLERANCE_MILLIS: i64 = 5000;

/// The Unix time by most nodes' clocks, to within [`CLOCK_TOLERANCE_MILLIS`]. The library puts it in its ids.
pub fn cluster_millis(client: &Client) -> i64 {
    (uuid::Uuid::try_parse(&client.new_id()).expect("the library made it").as_u128() >> 80) as i64
}
