//! `trellis demo`: a [`LocalCluster`](crate::LocalCluster) in the foreground, and the verbs that
//! reach it from another terminal to cut, heal, kill and start.

mod control;
mod foreground;
mod layout;
mod samples;

use std::path::PathBuf;

use anyhow::Result;

use control::Order;

pub const DEFAULT_DIR: &str = "trellis-demo";

#[derive(clap::Args, Debug)]
pub struct DemoArgs {
    /// The folder for data, configs and logs. A demo that ran there before resumes
    #[arg(long, global = true, env = "TRELLIS_DIR", default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// The first of the ports to listen on [default: 7001, or the folder's last]
    #[arg(long)]
    port: Option<u16>,
    /// [default: 1, or what the folder has]
    #[arg(long, value_name = "N")]
    nodes_per_region: Option<usize>,
    /// Begin with this backup's lists, in a new --dir
    #[arg(long, value_name = "BACKUP")]
    restore: Option<PathBuf>,
    /// Cap each direction between two regions at this many Mbit/s
    #[arg(long, value_name = "MBIT")]
    bandwidth: Option<f64>,
    /// Shard threads for each node
    #[arg(long, value_name = "N", default_value_t = 2)]
    threads: u16,
    /// Put this in every node's config file, as in --set memory_mib=512
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_setting)]
    settings: Vec<toml::Table>,
    #[command(subcommand)]
    order: Option<Order>,
}

pub fn demo(args: DemoArgs) -> Result<()> {
    match &args.order {
        Some(order) => {
            control::send(&args.dir, order).map(|report| foreground::say(format_args!("{report}")))
        }
        None => foreground::run(&args),
    }
}

/// A value that is not TOML is taken as text, which spares the user a layer of quotes.
fn parse_setting(setting: &str) -> Result<toml::Table, String> {
    let (key, value) = setting.split_once('=').ok_or("expected KEY=VALUE")?;
    let as_text = || format!("{key} = {}", toml::Value::from(value)).parse();
    setting.parse().or_else(|_| as_text()).map_err(|error: toml::de::Error| error.message().to_owned())
}
