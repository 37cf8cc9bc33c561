//! The secret of a local cluster, and its certificates if it is secured: the files that an operator would make.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use toml::Table;
use trellis_security::{Access, Authority, Grant, NodeFiles, Rights, Secret, Signer};

use super::Node;

const VALID_FOR: Duration = Duration::from_secs(365 * 24 * 60 * 60);
const FOLDER: &str = "certs";

/// Makes whatever files are missing, and gives an admin's access to the nodes.
pub fn prepare(dir: &Path, nodes: &[Node], is_secured: bool) -> Result<Access> {
    let (secret, certs) = (dir.join("secret"), dir.join(FOLDER));
    let secret = if secret.exists() { Secret::read(&secret) } else { Secret::create(&secret) }?;
    if !is_secured {
        return Ok(Access::default());
    }
    let authority = if certs.exists() { Authority::open(&certs) } else { Authority::create(&certs) }?;
    for node in nodes {
        authority.issue(&node.name, &[node.peer.ip().to_string()], VALID_FOR)?;
    }
    let credential = Signer::new(&secret).mint(&Grant::new(Rights::Admin, None, VALID_FOR)?);
    Ok(Access::secured(fs::read(certs.join(Authority::CERTIFICATE))?, &credential))
}

/// What makes a `trellis` command an admin's.
pub fn admin_environment(dir: &Path) -> Result<[(&'static str, PathBuf); 2]> {
    let (certs, signer) = (dir.join(FOLDER), Signer::new(&Secret::read(&dir.join("secret"))?));
    let credential = certs.join("admin.credential");
    if !credential.exists() {
        fs::write(&credential, signer.mint(&Grant::new(Rights::Admin, None, VALID_FOR)?))?;
    }
    Ok([("TRELLIS_CA", certs.join(Authority::CERTIFICATE)), ("TRELLIS_CREDENTIAL_FILE", credential)])
}

/// The `[tls]` table of a node's config file.
pub fn table(dir: &Path, node: &Node) -> Table {
    let certs = dir.join(FOLDER);
    let NodeFiles { certificate, key } = NodeFiles::of(&certs, &node.name);
    let files =
        [("certificate", certificate), ("key", key), ("authority", certs.join(Authority::CERTIFICATE))];
    files.into_iter().map(|(name, path)| (name.to_owned(), path.display().to_string().into())).collect()
}
