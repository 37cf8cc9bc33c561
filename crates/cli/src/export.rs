//! `trellis lists` and `trellis export`.
//!
//! An export grows in `FILE.partial`. After each page that is synced, and `FILE.resume` then notes its length and the
//! cursor. A later run cuts it back to that length, so no list is written twice. Only a whole export gets the name `FILE`.

use std::fs::{self, File};
use std::io::{BufWriter, IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde::{Deserialize, Serialize};
use trellis_client::{Client, Route};

use crate::target::Target;
use crate::verbs::{json, printable};

const READS_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Scope {
    /// Only the lists whose names begin so
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    /// It must not exist yet
    file: PathBuf,
    #[command(flatten)]
    scope: Scope,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    cluster: String,
    prefix: String,
    after: String,
    bytes: u64,
    lists: usize,
}

impl Scope {
    fn run(&self, work: impl AsyncFnOnce(&Client, &Route) -> Result<()>) -> Result<()> {
        let (addresses, access) = (self.target.addresses()?, self.target.access()?);
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let (client, route) = self.target.connect(&addresses, access, None).await?;
            work(&client, &route).await
        })
    }
}

pub fn names(scope: &Scope) -> Result<()> {
    scope.run(async |client, route| {
        let mut next = Some(String::new());
        while let Some(after) = next {
            let page = client.names_via(route, &scope.prefix, &after).await?;
            let lines: String = page.names.iter().map(|name| printable(name) + "\n").collect();
            match std::io::stdout().write_all(lines.as_bytes()) {
                Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => break,
                written => written?,
            }
            next = page.next;
        }
        Ok(())
    })
}

pub fn run(ExportArgs { file, scope }: &ExportArgs) -> Result<()> {
    ensure!(!file.exists(), "{} exists; name a new file", file.display());
    let (partial, resume) = (file.with_added_extension("partial"), file.with_added_extension("resume"));
    scope.run(async |client, route| {
        let out = File::options().create(true).append(true).open(&partial);
        let out = out.with_context(|| format!("cannot write {}", partial.display()))?;
        out.try_lock().with_context(|| format!("another export is writing {}", partial.display()))?;
        let mut progress =
            Progress::load(&resume, client.map().await?.cluster, &scope.prefix, out.metadata()?.len())?;
        out.set_len(progress.bytes)?;
        let bar = ProgressBar::new(100).with_style(ProgressStyle::with_template("{msg} {wide_bar} {pos}%")?);
        loop {
            const GO_ON: &str = "the export has stopped, and the same command resumes it";
            let page = client.names_via(route, &scope.prefix, &progress.after).await.context(GO_ON)?;
            append(&out, client, route, &page.names).await.context(GO_ON)?;
            progress.lists += page.names.len();
            let Some(next) = page.next else { break };
            (progress.after, progress.bytes) = (next, out.metadata()?.len());
            progress.save(&resume)?;
            progress.show(&bar, page.percent.into());
        }
        bar.finish_and_clear();
        fs::rename(&partial, file)?;
        fs::remove_file(&resume)?;
        remark!("exported {} lists to {}", progress.lists, file.display());
        Ok(())
    })
}

async fn append(file: &File, client: &Client, route: &Route, names: &[String]) -> Result<()> {
    let read = |name: &String| client.session(name.as_str()).via(route.clone()).read().into_future();
    let mut answers = stream::iter(names).map(read).buffered(READS_AT_ONCE).zip(stream::iter(names));
    let mut out = BufWriter::new(file);
    while let Some((shown, name)) = answers.next().await {
        let shown = shown.with_context(|| format!("cannot read {}", printable(name)))?;
        ensure!(!shown.unverified, "{} was read from a disk that may be an old one", printable(name));
        let line = serde_json::json!({"name": name, "list": json::list(&shown.list.unwrap_or_default())});
        writeln!(out, "{}", json::printable(&line))?;
    }
    out.flush()?;
    Ok(file.sync_data()?)
}

impl Progress {
    /// `written` is the length of the partial file.
    fn load(path: &Path, cluster: String, prefix: &str, written: u64) -> Result<Self> {
        if written == 0 {
            let fresh = Self { cluster, prefix: prefix.into(), ..Self::default() };
            return fresh.save(path).map(|()| fresh);
        }
        let noted = fs::read(path).ok().and_then(|bytes| serde_json::from_slice::<Self>(&bytes).ok());
        noted.filter(|it| it.cluster == cluster && it.prefix == prefix && it.bytes <= written).with_context(
            || {
                let partial = path.with_extension("partial");
                format!(
                    "{} is no unfinished export of this cluster and prefix; delete it, or name another file",
                    partial.display()
                )
            },
        )
    }

    fn save(&self, path: &Path) -> Result<()> {
        let new = path.with_added_extension("new");
        let mut file = File::create(&new)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_data()?;
        Ok(fs::rename(new, path)?)
    }

    /// A bar on a terminal. Anywhere else, a line for each tenth.
    fn show(&self, bar: &ProgressBar, percent: u64) {
        if !std::io::stderr().is_terminal() && percent / 10 > bar.position() / 10 {
            remark!("exporting: {percent}%, {} lists", self.lists);
        }
        bar.set_message(format!("{} lists", self.lists));
        bar.set_position(percent);
    }
}
