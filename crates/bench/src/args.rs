//! The command line of `trellis bench`.

use std::path::PathBuf;

use crate::plan::Part;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) command: Option<Command>,

    /// A scenario file, such as scenarios/peak.toml
    #[arg(required = true)]
    pub(crate) scenario: Option<PathBuf>,
    /// Shrink lists, sessions and rates by this factor
    #[arg(long, default_value_t = 1.0, value_name = "F")]
    pub(crate) scale: f64,
    /// Decides the lists' names and contents [default: a new one]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// Seconds to measure, in place of the scenario's. The times of its faults and phases keep their proportions
    #[arg(long, value_name = "S")]
    pub(crate) duration: Option<u32>,
    /// Seconds of load before measuring, in place of the scenario's
    #[arg(long, value_name = "S")]
    pub(crate) warm_up: Option<u32>,
    /// A line over those of the scenario file, such as roles.away="east"
    #[arg(long, value_name = "KEY=VALUE")]
    pub(crate) set: Vec<String>,
    /// Threads that send load [default: enough for the rate]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub(crate) threads: Option<u32>,
    #[command(flatten)]
    pub(crate) wires: crate::Wires,
    /// Print the report as one JSON object
    #[arg(long)]
    pub(crate) json: bool,
    /// Record every attempt for `trellis check`
    #[arg(long, value_name = "FILE")]
    pub(crate) history: Option<PathBuf>,
    /// Record only this share of the background's lists [default: the scenario's, or else all]
    #[arg(long, value_name = "F")]
    pub(crate) history_sample: Option<f64>,

    /// gRPC addresses of a running cluster [default: start one on this machine]
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT", help_heading = "The cluster")]
    pub(crate) nodes: Vec<String>,
    /// Keep the started cluster's data and logs here [default: a temporary folder]
    #[arg(long, conflicts_with = "nodes", help_heading = "The cluster")]
    pub(crate) dir: Option<PathBuf>,
    /// The first of the started cluster's ports [default: free ones]
    #[arg(long, conflicts_with = "nodes", help_heading = "The cluster")]
    pub port: Option<u16>,
    /// In the end, stop the started nodes instead of killing them, so that a profiler in them can write its results
    #[arg(long, conflicts_with = "nodes", help_heading = "The cluster")]
    pub(crate) stop_nodes: bool,
    /// Nodes in each region of the started cluster, in place of the scenario's
    #[arg(long, value_name = "N", conflicts_with = "nodes", help_heading = "The cluster")]
    pub(crate) nodes_per_region: Option<usize>,
    /// A line for each started node's config file, such as threads=4
    #[arg(long, value_name = "KEY=VALUE", conflicts_with = "nodes", help_heading = "The cluster")]
    pub(crate) node_setting: Vec<String>,
    /// Start the nodes from another `trellis` binary than this one
    #[arg(long, value_name = "PATH", conflicts_with = "nodes", help_heading = "The cluster")]
    pub(crate) trellis: Option<PathBuf>,
    /// Secure the started cluster: TLS everywhere, and credentials [default: the scenario's cluster.tls]
    #[arg(long, conflicts_with = "nodes", help_heading = "The cluster")]
    pub(crate) tls: bool,
    #[command(flatten)]
    pub(crate) access: trellis_security::AccessArgs,
    /// Leave out the scenario's faults
    #[arg(long, help_heading = "The cluster")]
    pub(crate) skip_faults: bool,
    /// Nodes of a running cluster whose disks you will destroy during the run
    #[arg(
        long,
        value_delimiter = ',',
        value_name = "NODE",
        requires = "nodes",
        help_heading = "The cluster"
    )]
    pub(crate) lost_disk: Vec<String>,
    /// You will give `trellis check` the history with your own notes of the faults, so neither guess them nor check it
    #[arg(long, requires_all = ["nodes", "history"], help_heading = "The cluster")]
    pub(crate) own_notes: bool,

    /// Load the lists and stop
    #[arg(long, requires = "seed", conflicts_with = "skip_load", help_heading = "From several machines")]
    pub(crate) load_only: bool,
    /// Load at most this many items a second from this process [default: as many as are taken]
    #[arg(long, value_name = "N", help_heading = "From several machines")]
    pub(crate) load_rate: Option<f64>,
    /// Use the lists that were loaded under this seed before, at this scale or a larger one
    #[arg(long, requires = "seed", help_heading = "From several machines")]
    pub(crate) skip_load: bool,
    /// Send only the traffic of this region's shoppers
    #[arg(long, requires_all = ["nodes", "seed"], help_heading = "From several machines")]
    pub(crate) region: Option<String>,
    /// Send only the Kth of N parts of the traffic (of the region's, with --region)
    #[arg(long, value_name = "K/N", requires_all = ["nodes", "seed"], help_heading = "From several machines")]
    pub(crate) part: Option<Part>,
    /// When the traffic starts, in seconds since 1970. Give all parts the same
    #[arg(long, value_name = "TIME", help_heading = "From several machines")]
    pub(crate) start_at: Option<u64>,
    /// The most that the machines' clocks differ, for the history
    #[arg(long, default_value_t = 0, value_name = "MS", help_heading = "From several machines")]
    pub(crate) clock_error_ms: u64,
    /// Write the raw measurements for `trellis bench merge`
    #[arg(long, value_name = "FILE", help_heading = "From several machines")]
    pub(crate) out: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Join the --out files of one run's parts into one report
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
    },
}
