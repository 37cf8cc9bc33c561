//! `trellis cert` and `trellis credential`. Both work on files alone, and need no running cluster.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use trellis_security::{Authority, Fingerprint, Grant, Rights, Scope, Secret, Signer};

#[derive(clap::Args)]
pub struct CertArgs {
    #[command(subcommand)]
    command: CertCommand,
    /// The folder of the authority and of what it signs
    #[arg(long, global = true, default_value = "certs")]
    dir: PathBuf,
}

#[derive(clap::Subcommand)]
enum CertCommand {
    /// Make a cluster's authority and its secret
    Init,
    /// Make a node's key and certificate, or renew the certificate
    Node {
        name: String,
        /// Every DNS name and IP address by which peers and clients reach it
        #[arg(required = true)]
        hosts: Vec<String>,
        #[arg(long, default_value = "365d", value_name = "TIME", value_parser = humantime::parse_duration)]
        valid_for: Duration,
    },
}

#[derive(clap::Args)]
pub struct CredentialArgs {
    #[arg(required_unless_present_any = ["signing_key", "fingerprint"])]
    rights: Option<Rights>,
    /// For lists whose names start with this. `read` and `write` need it, or --all-lists. It may be repeated
    #[arg(long)]
    prefix: Vec<String>,
    /// Claim, keep, release and check out only as this shopper
    #[arg(long, visible_alias = "sub")]
    shopper: Option<String>,
    // Gains every list, and no household's limits; nothing was timed. Off, so that a forgotten prefix opens nothing.
    // Use it for an application server. See journal/narrow-credentials.md, "Mistakes".
    /// For every list, as an application server needs
    #[arg(long, conflicts_with = "prefix")]
    all_lists: bool,
    /// Such as 15min or 30d, and at most 400d
    #[arg(long, default_value = "1d", value_name = "TIME", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// Print the HS256 key instead, with which a service of your own can mint `read` and `write` for a prefix
    #[arg(long, conflicts_with_all = ["rights", "prefix", "shopper", "all_lists", "valid_for"])]
    signing_key: bool,
    /// Which signing key to print, or to use for a prefix. Nodes accept those in their `withdrawals_file`, or else only 0
    #[arg(long, default_value_t = 0, value_name = "N")]
    key_number: u32,
    /// Read a credential from standard input instead, and print what names it in a `withdrawals_file`
    #[arg(long, conflicts_with_all = ["rights", "prefix", "shopper", "all_lists", "valid_for", "signing_key", "key_number"])]
    fingerprint: bool,
    /// The cluster's secret
    #[arg(long, env = "TRELLIS_SECRET_FILE", default_value = "certs/secret", value_name = "FILE")]
    secret_file: PathBuf,
}

pub fn cert(CertArgs { command, dir }: CertArgs) -> Result<()> {
    let made = match command {
        CertCommand::Init => {
            let secret = dir.join("secret");
            Authority::create(&dir)?;
            if !secret.exists() {
                Secret::create(&secret)?;
            }
            vec![
                (dir.join(Authority::CERTIFICATE), "for every node and client"),
                (dir.join(Authority::KEY), "signs nodes' certificates; keep it off the nodes"),
                (secret, "for every node, and no client"),
            ]
        }
        CertCommand::Node { name, hosts, valid_for } => {
            let files = Authority::open(&dir)?.issue(&name, &hosts, valid_for)?;
            vec![(files.certificate, "for that node"), (files.key, "for that node, and nobody else")]
        }
    };
    for (path, purpose) in made {
        say!("{}  {purpose}", path.display());
    }
    Ok(())
}

pub fn credential(args: CredentialArgs) -> Result<()> {
    if args.fingerprint {
        let (Fingerprint(text), claims) = Fingerprint::of_saved(&std::io::read_to_string(std::io::stdin())?).context(
            "that is no credential; give one JSON Web Token on standard input, bare or after `Authorization: Bearer`",
        )?;
        writeln!(std::io::stderr(), "The credential says {}", serde_json::Value::from(claims))?;
        return Ok(writeln!(std::io::stdout(), "{text}")?);
    }
    let secret = Secret::read(&args.secret_file)?;
    let Some(rights) = args.rights else {
        writeln!(std::io::stdout(), "{}", secret.numbered_signing_key(args.key_number))?;
        return Ok(());
    };
    let scope = (!args.prefix.is_empty())
        .then_some(Scope::Prefixes(args.prefix))
        .or(args.all_lists.then_some(Scope::All));
    let grant = Grant::new(rights, scope, args.valid_for)?.for_shopper(args.shopper)?;
    writeln!(std::io::stdout(), "{}", Signer::with_signing_key(&secret, args.key_number).mint(&grant))?;
    Ok(())
}
