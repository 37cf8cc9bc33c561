//! `trellis node add` and `trellis node remove`: they ask for a change of members, and follow it to its end.
//!
//! The cluster does the work, so ending the command ends nothing, and giving it again picks up the progress.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use trellis_client::api::Member;
use trellis_node::{ClusterStatus, MemberCommand, MemberStatus, Standing, split_number};

use crate::admin::{Admin, AskError};
use crate::can_stop::{self, CanStopArgs};
use crate::target::Target;

const LOOK_EVERY: Duration = Duration::from_millis(500);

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
        // journal/succession.md and journal/bug-dead-machines-could-not-be-given-up.md.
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
        NodeCommand::Add(change) => follow(&change, |follower| follower.add(change.no_wait))?,
        NodeCommand::Remove { change, destroyed } => {
            let command = MemberCommand::Remove { name: change.name.clone(), destroyed };
            follow(&change, |follower| Ok(follower.order(&command)?))?
        }
        NodeCommand::CanStop(args) => return can_stop::run(args),
    }
    Ok(ExitCode::SUCCESS)
}

fn follow(change: &Change, begin: impl FnOnce(&mut Follower) -> Result<ClusterStatus>) -> Result<()> {
    let admin = Admin::connect(&change.target)?;
    let mut follower = Follower { admin: &admin, name: &change.name, epoch: 0, said: String::new() };
    let begun = begin(&mut follower)?;
    let mut is_over = follower.show(&begun);
    while !is_over && !change.no_wait {
        std::thread::sleep(LOOK_EVERY);
        is_over = admin.cluster().is_ok_and(|status| follower.show(&status));
    }
    Ok(())
}

struct Follower<'a> {
    admin: &'a Admin,
    name: &'a str,
    epoch: u64,
    said: String,
}

impl Follower<'_> {
    /// Gives the command to the first node that answers, other than the one that it is about.
    fn order(&self, command: &MemberCommand) -> Result<ClusterStatus, AskError> {
        let mut members: Vec<&Member> = self.admin.members().collect();
        members.sort_by_key(|member| member.name == split_number(self.name).0);
        let mut answers =
            members.into_iter().map(|member| self.admin.post(member, "/v1/admin/members", command));
        let answer = answers.find(|answer| !matches!(answer, Err(AskError::Silent(_))));
        answer.unwrap_or_else(|| Err(AskError::Silent("no node answers".into())))
    }

    fn add(&mut self, no_wait: bool) -> Result<ClusterStatus> {
        let name = self.name;
        loop {
            match self.order(&MemberCommand::Add { name: name.into() }) {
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

    /// Says whether the change is over.
    fn show(&mut self, status: &ClusterStatus) -> bool {
        if status.epoch < self.epoch {
            return false;
        }
        self.epoch = status.epoch;
        let name = self.name;
        let (plain, number) = split_number(name);
        let is_meant = |it: &&MemberStatus| number.map_or(it.name == plain, |number| number == it.number);
        // A machine is renamed when a new one takes its name.
        let is_renamed = |name: &str| number.is_some_and(|number| name.ends_with(&format!(".old-{number}")));
        let awaited = status.awaited.iter().filter(|it| split_number(it).0 == plain || is_renamed(it));
        let awaited = Vec::from_iter(awaited.map(|it| awaiting(it))).join(" ");
        let (line, is_over) = match status.members.iter().find(is_meant) {
            None if !awaited.is_empty() => (format!("{name} is removed. {awaited}"), true),
            None => (format!("{name} is removed, and holds nothing that the cluster waits for"), true),
            Some(member) => match progress(member) {
                None => (format!("{name} holds its share: {} shards", member.shards), true),
                Some(progress) => (format!("{name}: {progress}"), false),
            },
        };
        self.say(line);
        is_over
    }

    fn say(&mut self, line: String) {
        if line != self.said {
            say!("{line}");
            self.said = line;
        }
    }
}

/// What it means that a node is awaited, and how to end that.
pub fn awaiting(name: &str) -> String {
    format!(
        "{name} may have edits that no other node has, so its region counts as unheard and `sync: all` is refused. \
         Start it, so that it hands them over; or, if its disk is gone, run `trellis node remove {name} --destroyed`."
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
