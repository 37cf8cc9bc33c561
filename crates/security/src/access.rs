//! The flags with which any command reaches a secured cluster. They name files, since a command line is public.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::Access;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct AccessArgs {
    // This and the credential gain a secured cluster. TLS cost the nodes 0.5 to 10% more CPU,
    // and the client's cost was not measured. Off, since a node without [tls] speaks no TLS; give them for any node
    // that has it. See journal/security.md.
    /// Use TLS, and trust nodes whose certificates this authority signed
    #[arg(long, env = "TRELLIS_CA", value_name = "FILE", help_heading = "Security")]
    ca: Option<PathBuf>,
    /// A file with a credential from `trellis credential`
    #[arg(long, env = "TRELLIS_CREDENTIAL_FILE", value_name = "FILE", help_heading = "Security")]
    credential_file: Option<PathBuf>,
}

impl AccessArgs {
    pub fn load(&self) -> Result<Access> {
        ensure!(
            self.ca.is_some() || self.credential_file.is_none(),
            "a credential is sent only over TLS; name the cluster's authority with --ca"
        );
        let Some(ca) = &self.ca else { return Ok(Access::default()) };
        let authority = read(ca)?;
        ensure!(authority.contains("BEGIN CERTIFICATE"), "{} holds no PEM certificate", ca.display());
        let credential = self.credential_file.as_deref().map(read).transpose()?.unwrap_or_default();
        Ok(Access::secured(authority, &credential))
    }
}

fn read(path: &Path) -> Result<String> {
    crate::read_pem(path).with_context(|| format!("cannot read {}", crate::redacted(path.display())))
}
