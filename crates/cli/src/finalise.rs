//! `trellis finalise`, and what `trellis status` says of an upgrade.

use anyhow::{Context, Result};
use trellis_node::{Finalised, NodeStatus};

use crate::admin::{Admin, AskError};
use crate::target::Target;

pub fn run(target: &Target) -> Result<()> {
    let admin = Admin::connect(target)?;
    let mut members =
        admin.members().filter(|member| matches!(admin.status(member), Ok(_) | Err(AskError::Refused(_))));
    let member = members.next().context("no node answers")?;
    let Finalised { from, to } = match admin.post(member, "/v1/admin/finalise", &()) {
        Err(silence @ AskError::Silent(_)) => {
            anyhow::bail!("{} does not answer: {silence}; it is safe to finalise again", member.name)
        }
        answer => answer?,
    };
    if from == to {
        say!("The cluster already has format {to}, and no member supports a newer one.");
    } else {
        say!("Finalised. The cluster has format {to}, and refuses builds that lack it.");
    }
    Ok(())
}

/// `nodes` are those that answered, of so many members.
pub fn summary(nodes: &[&NodeStatus], members: usize) -> Option<String> {
    let format = nodes.iter().max_by_key(|it| it.epoch)?.cluster_format;
    let newest = nodes.iter().map(|it| it.formats.newest).max()?;
    let ready = nodes.iter().filter(|it| it.formats.newest == newest).count();
    let upgrade = if format.written < format.required {
        format!(" Finalising format {} is unfinished: run `trellis finalise` again.", format.required)
    } else if newest <= format.written {
        String::new()
    } else if ready < members {
        format!(" {ready} of {members} nodes support format {newest}, and can still be rolled back.")
    } else {
        let by_itself = by_itself(nodes);
        format!(
            " All these nodes support format {newest}, and can be rolled back until `trellis finalise`. {by_itself}"
        )
    };
    Some(format!("The cluster has format {}.{upgrade}", format.written))
}

fn by_itself(nodes: &[&NodeStatus]) -> String {
    if let Some(node) = nodes.iter().find(|it| it.finalises_in_s.is_none()) {
        return format!("It will not finalise by itself, since {} holds that off.", node.name);
    }
    let minutes = nodes.iter().filter_map(|it| it.finalises_in_s).max().unwrap_or(0) / 60 + 1;
    format!("It finalises by itself in about {} h {} min.", minutes / 60, minutes % 60)
}

#[test]
fn the_summary_follows_an_upgrade() {
    let said = |newest: [u8; 2], written, required| {
        let nodes = newest.map(|newest| {
            let mut it = NodeStatus::default();
            (it.formats.newest, it.cluster_format.written, it.cluster_format.required) =
                (newest, written, required);
            it.finalises_in_s = Some(7000);
            it
        });
        summary(&nodes.each_ref(), 2).unwrap()
    };
    assert_eq!(said([4, 4], 4, 4), "The cluster has format 4.");
    assert!(said([4, 5], 4, 4).contains("1 of 2 nodes support format 5"));
    assert!(
        said([5, 5], 4, 4).ends_with("until `trellis finalise`. It finalises by itself in about 1 h 57 min.")
    );
    assert!(said([5, 5], 4, 5).contains("unfinished"));
    assert_eq!(said([5, 5], 5, 5), "The cluster has format 5.");
}
