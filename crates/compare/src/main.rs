//! Measures one kind of operation at a time, where `trellis bench` measures a whole scenario.
//!
//! Every system is driven by the same loop ([`drive`]) with the same lists and items ([`work`]), and its cost is
//! read from the kernel ([`machine`]). Each run prints one line of JSON on standard error as it ends.

mod drive;
mod etcd;
mod machine;
mod peers;
mod ratio;
mod redis;
mod sizes;
mod trellis;
mod work;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};

#[derive(Parser)]
#[command(about)]
struct Args {
    #[command(subcommand)]
    command: Command,
    /// The binary to measure [default: the `trellis` beside this one]
    #[arg(long, global = true, value_name = "FILE")]
    trellis: Option<PathBuf>,
    /// How many times to run each side, in turn
    #[arg(long, global = true, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Multiplies every rate, for a smaller machine or a trial
    #[arg(long, global = true, default_value_t = 1.0, value_name = "F")]
    scale: f64,
    /// End with the ratios as one JSON object
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Edits and reads against Redis, claims and failover against etcd
    Peers {
        /// Leave the other out
        #[arg(long, value_enum)]
        only: Option<peers::Peer>,
        /// The program that stands for Redis, such as valkey-server
        #[arg(long, default_value = "redis-server", value_name = "FILE")]
        redis_server: PathBuf,
    },
    /// A list of 25,000 items against one of 12
    LongList {
        /// How many periods of checkpoints to measure for. The store's rewrites take about ten to show in full
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
        periods: u32,
    },
    /// One node on 1, 2, 4 and 8 cores
    Cores,
    /// One node with TLS, through the stream, unary gRPC and HTTP/1.1
    Interfaces {
        /// The node's cores. The targets are for 8
        #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=10))]
        cores: u8,
    },
    /// The disk that a list takes once nobody touches it
    AtRest,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let binary = match args.trellis {
        Some(binary) => binary,
        None => std::env::current_exe()?.with_file_name("trellis"),
    };
    let setup = machine::Setup::new(binary, args.rounds, args.scale)?;
    let ratios = match args.command {
        Command::Peers { only, redis_server } => peers::compare(&setup, only, &redis_server)?,
        Command::LongList { periods } => sizes::long_list(&setup, periods)?,
        Command::Cores => sizes::cores(&setup)?,
        Command::Interfaces { cores } => sizes::interfaces(&setup, cores.into())?,
        Command::AtRest => sizes::at_rest(&setup)?,
    };
    ratio::print(&ratios, args.json);
    Ok(())
}
