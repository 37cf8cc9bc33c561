//! Settings that parse, but with which a node would wait for ever, or would not run as its operator thinks.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv6Addr};

use anyhow::{Result, ensure};
use clap::Args;

use super::{Config, ServeArgs};

/// These have a meaning for `serve`, or for other commands that may share its environment.
const KNOWN_VARIABLES: [&str; 3] = ["TRELLIS_CONFIG", "TRELLIS_REGION", "TRELLIS_SECRET_FILE"];

/// Refuses a variable such as `TRELLIS_TLS_KEY`, unless a script has also passed it on as that setting.
pub fn check_variables(file: &toml::Table) -> Result<()> {
    let command = ServeArgs::augment_args(clap::Command::new("serve"));
    for flag in command.get_arguments().filter_map(clap::Arg::get_long) {
        let key = flag.replace('-', "_");
        let variable = format!("TRELLIS_{}", key.to_uppercase());
        let table = key.split('_').next().unwrap_or_default();
        let is_given = file.contains_key(&key)
            || file.contains_key(table)
            || std::env::args_os().any(|word| word.to_string_lossy().starts_with(&format!("--{flag}")));
        ensure!(
            std::env::var_os(&variable).is_none_or(|it| it.is_empty())
                || is_given
                || KNOWN_VARIABLES.contains(&&*variable),
            "{variable} is set, but a node reads no such variable; use --{flag} or the config file"
        );
    }
    Ok(())
}

pub fn check_addresses(config: &Config) -> Result<()> {
    let dialled = config
        .join
        .iter()
        .map(|it| ("join", it))
        .chain(config.peer_proxy.iter().map(|it| ("peer_proxy", it)));
    for (setting, address) in dialled {
        ensure!(split(address).is_some(), "`{setting}` has {address:?}, which must have the form HOST:PORT");
    }
    if config.is_alone {
        return Ok(());
    }
    for member in &config.members {
        let mut taken = HashSet::new();
        for address in [&member.http, &member.grpc, &member.peer] {
            let is_anywhere = |host: &str| host.parse::<IpAddr>().is_ok_and(|it| it.is_unspecified());
            ensure!(
                split(address).is_some_and(|(host, port)| port != 0 && !is_anywhere(host)),
                "nobody could reach {} at {address:?}; give the HOST:PORT that others dial, and say under [listen] where to listen",
                member.name
            );
            ensure!(taken.insert(address), "{} has the address {address} twice; change one", member.name);
        }
    }
    Ok(())
}

fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let is_name =
        !host.is_empty() && host.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it));
    let bracketed = host.strip_prefix('[').and_then(|it| it.strip_suffix(']'));
    let host = bracketed.filter(|it| it.parse::<Ipv6Addr>().is_ok()).or(is_name.then_some(host))?;
    Some((host, port.parse().ok()?))
}

#[test]
fn an_address_is_a_host_and_a_port_and_nothing_else() {
    assert_eq!(split("west-1.example.com:7001"), Some(("west-1.example.com", 7001)));
    assert_eq!(split("[::1]:7001"), Some(("::1", 7001)));
    for address in
        ["west", "https://west:7001", "west:7001/", "west:7001:7001", "::1:7001", " west:1", ":1", "a:70000"]
    {
        assert_eq!(split(address), None, "{address}");
    }
}
