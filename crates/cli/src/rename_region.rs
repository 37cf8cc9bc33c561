//! `trellis rename-region`.

use anyhow::{Context, Result};
use trellis_node::{ClusterStatus, RenameRegion};

use crate::admin::{Admin, AskError};
use crate::target::Target;

#[derive(clap::Args)]
pub struct RenameRegionArgs {
    /// The region's name
    from: String,
    /// Its new name
    to: String,
    #[command(flatten)]
    target: Target,
}

pub fn run(RenameRegionArgs { from, to, target }: RenameRegionArgs) -> Result<()> {
    let (admin, rename) = (Admin::connect(&target)?, RenameRegion { from, to });
    let mut answers = admin.members().map(|member| admin.post(member, "/v1/admin/rename-region", &rename));
    let answer = answers.find(|it| !matches!(it, Err(AskError::Silent(_) | AskError::AnotherCluster)));
    let _: ClusterStatus = answer.context("no node answers; it is safe to give the command again")??;
    let RenameRegion { from, to } = rename;
    say!(
        "The region is now called {to}. Nodes' configs may still say {from}, but clients need the new name."
    );
    Ok(())
}
