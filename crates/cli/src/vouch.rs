//! `trellis vouch`: an operator's word for the disks of restarted nodes, when too few regions can answer them.

use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use trellis_node::NodeStatus;

use crate::admin::{self, Admin};
use crate::target::Target;

const ASKED_AT_ONCE: usize = 64;
const WHAT_IT_DOES: &str = "\
A node cannot tell its disk from an old copy. So after a start it counts towards a majority only once it has heard from
three regions that count, or from all. This gives your word, to every node that is waiting for that, in place of the regions
that cannot answer. It also ends the wait after a majority has restarted with a damaged or empty disk among it.
With --node or --region it goes only to those. Name in --nodes each node that has started at a new address.

Give it only for a disk that is the very one that its node last ran on: no snapshot, no earlier copy, no repaired file
system. A mistaken word can give an item a second winner. A disk that is known to be old, empty or damaged is left out, and
rejoins once enough others count.";

#[derive(clap::Args)]
#[command(after_help = WHAT_IT_DOES)]
pub struct VouchArgs {
    /// Do it. Without this, only say which nodes wait
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: VouchArgs) -> Result<ExitCode> {
    // It follows a node only to an address that the operator names. What runs at another may be an old copy of its folder.
    let mut admin = Admin::connect(&args.target)?;
    admin.follow_named_nodes(&args.target)?;
    let ask = |member| (member, admin.status(member));
    let (mut waiting, mut is_any_known) = (Vec::new(), false);
    for (member, status) in admin::in_parallel(admin.members().collect(), ASKED_AT_ONCE, ask) {
        is_any_known |= status.is_ok();
        match status.as_ref().map(|status| (status, status.obstacle_to_vouching())) {
            Err(error) => say!("{}: left out, with no answer: {error}", member.name),
            Ok((_, Some(why))) => say!("{}: left out, since {why}", member.name),
            Ok((status, None)) if status.awaiting_word > 0 => {
                let copy = if status.in_doubt > 0 {
                    ", on a folder that is a copy, or of which a copy has run"
                } else {
                    ""
                };
                say!("{}: {} shards wait{copy}", member.name, status.awaiting_word);
                waiting.push(member);
            }
            Ok(_) => {}
        }
    }
    ensure!(is_any_known, "no node has said whether it waits, so nothing has been changed");
    if waiting.is_empty() {
        say!("No node waits for a word that it could take.");
        return Ok(ExitCode::SUCCESS);
    }
    if !args.yes {
        bail!(
            "nothing has been changed; add --yes if each node that waits is surely on the disk that it last ran on"
        );
    }
    let vouch = |member| (member, admin.post::<NodeStatus>(member, "/v1/admin/vouch", &()));
    let mut code = ExitCode::SUCCESS;
    for (member, taken) in admin::in_parallel(waiting, ASKED_AT_ONCE, vouch) {
        match taken {
            Ok(_) => say!("{}: vouched for", member.name),
            Err(error) => {
                say!("{}: not vouched for: {error}", member.name);
                code = ExitCode::FAILURE;
            }
        }
    }
    Ok(code)
}
