//! `trellis node add` and `trellis node remove`: they ask for a change of members, and follow it to its end.
//!
//! The cluster does the work, so ending the command ends nothing, and giving it again picks up the progress.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use trellis_client::api::Member;
use trellis_node::{ClusterStatus, MemberCommand, MemberStatus, Standing, split_number};

use crate::admin::{Admin, AskError, in_parallel};
use crate::can_stop::{self, CanStopArgs};
use crate::status::advice_on_imports;
use crate::target::Target;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const ASKED_AT_ONCE: usize = 64;
/// How often the command looks for the cause while nothing moves. A node that only restarts is back sooner.
const STALL_CHECK_EVERY: Duration = Duration::from_secs(15);
/// After this long with no progress it gives up, if some node is unwell. Otherwise the shards are only large.
const STALL_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// Wait for a node that is started with `serve --join` to take its share, or take back one that was removed
    Add(Change),
    /// Move a node's shards and edits to the others of its region, and let it go. A dead node is replaced
    Remove {
        #[command(flatten)]
        change: Change,
        // Ends the wait for that node: `sync: all` and whole backups work again. There is nothing to measure. Off,
        // since it gives up the edits that only that disk has. Say it only when the disk is gone for good. See
        // journal/succession.md and journal/bugs/dead-machines-could-not-be-given-up.md.
        /// Its disk is gone for good, so tell sessions whose edits were only there to drop their tokens
        #[arg(long)]
        destroyed: bool,
    },
    /// Say whether the cluster can do without a node now, as for a restart
    CanStop(CanStopArgs),
}

#[derive(clap::Args)]
pub struct Change {
    /// The node. To remove one of several machines that have had a name, give NAME@NUMBER
    name: String,
    /// Return once the change has begun
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(command: NodeCommand) -> Result<ExitCode> {
    match command {
        NodeCommand::Add(change) => follow(&change, MemberCommand::Add { name: change.name.clone() })?,
        NodeCommand::Remove { change, destroyed } => {
            follow(&change, MemberCommand::Remove { name: change.name.clone(), destroyed })?
        }
        NodeCommand::CanStop(args) => return can_stop::run(args),
    }
    Ok(ExitCode::SUCCESS)
}

fn follow(change: &Change, command: MemberCommand) -> Result<()> {
    let admin = Admin::connect(&change.target)?;
    let (name, said, said_at) = (&change.name, String::new(), Instant::now());
    let mut follower = Follower { admin: &admin, name, command, said, said_at };
    let mut status = if follower.is_adding() { follower.add(change.no_wait)? } else { follower.order()? };
    let mut checked_at = Instant::now();
    while !follower.show(&status)? && !change.no_wait {
        if checked_at.max(follower.said_at).elapsed() >= STALL_CHECK_EVERY {
            follower.check_stall(&status)?;
            checked_at = Instant::now();
        }
        std::thread::sleep(LOOK_EVERY);
        status = admin.cluster().ok().filter(|it| it.epoch >= status.epoch).unwrap_or(status);
    }
    Ok(())
}

struct Follower<'a> {
    admin: &'a Admin,
    name: &'a str,
    command: MemberCommand,
    said: String,
    said_at: Instant,
}

impl Follower<'_> {
    fn is_adding(&self) -> bool {
        matches!(self.command, MemberCommand::Add { .. })
    }

    /// Gives the command to the first node of this cluster that answers, other than the one that it is about.
    fn order(&self) -> Result<ClusterStatus, AskError> {
        let mut members: Vec<&Member> = self.admin.members().collect();
        members.sort_by_key(|member| member.name == split_number(self.name).0);
        let mut answers =
            members.into_iter().map(|member| self.admin.post(member, "/v1/admin/members", &self.command));
        let answer = answers.find(|it| !matches!(it, Err(AskError::Silent(_) | AskError::AnotherCluster)));
        answer.unwrap_or_else(|| Err(AskError::Silent("no node answers".into())))
    }

    fn subject<'a>(&self, status: &'a ClusterStatus) -> Option<&'a MemberStatus> {
        let (plain, number) = split_number(self.name);
        status.members.iter().find(|it| number.map_or(it.name == plain, |number| number == it.number))
    }

    /// Fails if the change will not end without an operator.
    fn check_stall(&self, status: &ClusterStatus) -> Result<()> {
        let name = self.name;
        let ask = |member| (member, self.admin.status(member));
        let answers = in_parallel(self.admin.map.members.iter().collect(), ASKED_AT_ONCE, ask);
        if let Some(subject) = self.subject(status).filter(|it| it.standing == Standing::Leaving) {
            let own = answers.iter().filter(|(member, _)| member.name == subject.name);
            let imports = Vec::from_iter(own.flat_map(|it| &it.1).flat_map(|it| advice_on_imports(name, it)));
            ensure!(imports.is_empty(), "{name} cannot finish leaving. {}", imports.join(" "));
            // If it has died or its disk hangs, this goes on without it. A refusal leaves things as they are.
            let _ = self.order();
        }
        let unwell = answers.iter().filter(|(_, answer)| !answer.as_ref().is_ok_and(|it| it.takes_claims));
        let unwell = Vec::from_iter(unwell.map(|(member, _)| &*member.name));
        ensure!(
            unwell.is_empty() || self.said_at.elapsed() < STALL_TIMEOUT,
            "no shard has moved for {} s, and these nodes take no claims: {}; see `trellis status`. \
             The cluster goes on with the change when it can, and this command shows its progress if you give it again",
            STALL_TIMEOUT.as_secs(),
            unwell.join(", ")
        );
        Ok(())
    }

    fn add(&mut self, no_wait: bool) -> Result<ClusterStatus> {
        let name = self.name;
        loop {
            match self.order() {
                Err(AskError::Refused(refused)) if refused.code == "not_found" => {
                    let seed =
                        self.admin.members().next().ok_or_else(|| anyhow!("the cluster has no members"))?;
                    let hint = format!("trellis serve --name {name} --region REGION --join {} …", seed.http);
                    if no_wait {
                        bail!("{name} is not running; start it with `{hint}`");
                    }
                    self.say(format!("waiting for {name} to start: {hint}"));
                    std::thread::sleep(LOOK_EVERY);
                }
                answer => return Ok(answer?),
            }
        }
    }

    /// Says whether the change is over. Fails if it has been undone.
    fn show(&mut self, status: &ClusterStatus) -> Result<bool> {
        let (name, subject) = (self.name, self.subject(status));
        match (self.is_adding(), subject.is_some_and(|it| it.standing == Standing::Active)) {
            (true, false) => bail!("{name} has since fallen silent or been removed; see `trellis status`"),
            (false, true) => bail!("{name} has since been taken back; see `trellis status`"),
            _ => {}
        }
        let (plain, number) = split_number(name);
        // A machine is renamed when a new one takes its name.
        let is_renamed = |name: &str| number.is_some_and(|number| name.ends_with(&format!(".old-{number}")));
        let awaited = status.awaited.iter().filter(|it| split_number(it).0 == plain || is_renamed(it));
        let awaited = Vec::from_iter(awaited.map(|it| awaiting(it))).join(" ");
        let (line, is_over) = match subject {
            None if !awaited.is_empty() => (format!("{name} is removed. {awaited}"), true),
            None => (format!("{name} is removed, and holds nothing that the cluster waits for"), true),
            Some(member) => match progress(member) {
                None => (format!("{name} holds its share: {} shards", member.shards), true),
                Some(progress) => (format!("{name}: {progress}"), false),
            },
        };
        self.say(line);
        Ok(is_over)
    }

    fn say(&mut self, line: String) {
        if line != self.said {
            say!("{line}");
            (self.said, self.said_at) = (line, Instant::now());
        }
    }
}

/// What it means that a node is awaited, and how to end that.
pub fn awaiting(name: &str) -> String {
    format!(
        "{name} may have edits that no other node has, so its region counts as unheard and `sync: all` is refused. \
         Start it, so that it hands them over, and import any folder that `trellis status` then names; or, if its disk is gone, run `trellis node remove {name} --destroyed`."
    )
}

/// What is changing about a member, if anything.
pub fn progress(member: &MemberStatus) -> Option<String> {
    let MemberStatus { standing, arriving, departing, .. } = *member;
    let standing = match standing {
        Standing::Active | Standing::Removed => None,
        Standing::Leaving => Some("leaving".into()),
        Standing::Lost if departing == 0 => Some("replaced; its edits merge if it returns".into()),
        Standing::Lost | Standing::Dismissed => {
            Some("silent, so being replaced from the other regions".into())
        }
    };
    let shards = |count: usize, going: &str| (count > 0).then(|| format!("{count} shards {going}"));
    let parts: Vec<_> =
        [standing, shards(arriving, "to come"), shards(departing, "to go")].into_iter().flatten().collect();
    (!parts.is_empty()).then(|| parts.join(", "))
}
