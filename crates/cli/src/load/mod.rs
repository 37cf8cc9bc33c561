//! `trellis load`: fills lists from lines of JSON, such as `trellis export` writes.

mod list;
mod record;

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader, IsTerminal};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use encoding_rs_io::DecodeReaderBytesBuilder;
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use list::Loading;
use record::Record;
use xxhash_rust::xxh3::xxh3_128;

use crate::target::{Target, cluster_millis};
use crate::verbs::printable;

const LISTS_AT_ONCE: usize = 1024;
const EXIT_CODES: &str = "\
Every region must answer.

Exit codes:
  0  every region will show what the file says
  1  it stopped at the line that it names
  3  all is loaded but for what it names";

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub struct LoadArgs {
    /// A line for each list, such as {"name": "party", "list": {"items": {"milk": 2}}}
    file: PathBuf,
    /// Skip the lines before this one, which an earlier run has loaded
    #[arg(long, value_name = "N", default_value_t = 1)]
    from_line: usize,
    #[command(flatten)]
    target: Target,
}

pub fn run(LoadArgs { file, from_line, target }: &LoadArgs) -> Result<ExitCode> {
    let input = File::open(file).with_context(|| format!("cannot read {}", file.display()))?;
    let (addresses, access) = (target.addresses()?, target.access()?);
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%")?;
    let bar = ProgressBar::new(input.metadata()?.len()).with_style(style);
    let text =
        DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bar.wrap_read(input));
    let lines = (1..).zip(BufReader::new(text).split(b'\n')).skip(from_line.saturating_sub(1));
    let lines = lines.filter(|(_, line)| !line.as_ref().is_ok_and(|it| it.trim_ascii().is_empty()));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (client, route) = &target.connect(&addresses, access, None).await?;
        let mut line_of_name = HashMap::new();
        let mut parse = |number: usize, line: std::io::Result<Vec<u8>>| {
            let record = Record::parse(&line?, cluster_millis(client))?;
            if let Some(first) = line_of_name.insert(xxh3_128(record.name.as_bytes()), number) {
                bail!("line {first} has the list {} too; give each list one line", printable(&record.name));
            }
            Ok(record)
        };
        let load = async |(number, record): (usize, Result<Record>)| {
            let differences = async {
                let Record { name, list } = record?;
                Loading { client, session: client.session(name).via(route.clone()), wanted: &list }
                    .run()
                    .await
            };
            (number, differences.await)
        };
        let records = lines.map(|(number, line)| (number, parse(number, line)));
        let mut loaded = stream::iter(records).map(load).buffered(LISTS_AT_ONCE);
        let (mut lists, mut differing) = (0usize, 0);
        while let Some((number, result)) = loaded.next().await {
            let go_on = || {
                format!(
                    "stopped at line {number}; put this right, and `--from-line {number}` goes on from there"
                )
            };
            let differences = result.inspect_err(|_| bar.finish_and_clear()).with_context(go_on)?;
            differences.iter().for_each(|what| bar.suspend(|| remark!("line {number}: {what}")));
            (lists, differing) = (lists + 1, differing + usize::from(!differences.is_empty()));
            bar.set_message(format!("loaded up to line {number}"));
            if lists.is_multiple_of(100_000) && !std::io::stderr().is_terminal() {
                remark!("loaded up to line {number}");
            }
        }
        bar.finish_and_clear();
        if differing > 0 {
            remark!("loaded {lists} lists, and {differing} of them are not as in the file");
            return Ok(ExitCode::from(3));
        }
        remark!("loaded {lists} lists");
        Ok(ExitCode::SUCCESS)
    })
}
