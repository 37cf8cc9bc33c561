//! A member: its name, its region and its addresses, and how it stands with the cluster.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use trellis_mesh::NodeId;

const LONGEST_NAME: usize = 64;
const LONGEST_HOST: usize = 255;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    pub region: String,
    pub http: String,
    pub grpc: String,
    pub peer: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It gets its share of the region's shards.
    Active,
    /// It hands over its shards and its edits, and is then removed.
    Leaving,
    /// It was silent for too long, so others take its shards. It is active again once it speaks.
    Lost,
    /// It was removed while silent, and others are taking its shards.
    Dismissed,
    /// It is no member any more.
    Removed,
}

impl Standing {
    /// Only an operator can make it a member again.
    pub fn is_out(self) -> bool {
        matches!(self, Self::Dismissed | Self::Removed)
    }

    /// Nothing waits for such a node.
    pub fn is_absent(self) -> bool {
        matches!(self, Self::Lost | Self::Dismissed | Self::Removed)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadName {
    #[error(
        "the {kind} name {name:?} must be 1 to {LONGEST_NAME} letters, digits, dots, dashes and underscores"
    )]
    Name { kind: &'static str, name: String },
    #[error("the address {address:?} of {name} must have the form HOST:PORT")]
    Address { address: String, name: String },
}

impl Member {
    pub fn validate(&self) -> Result<(), BadName> {
        check_name("member", &self.name)?;
        check_name("region", &self.region)?;
        for address in [&self.http, &self.grpc, &self.peer] {
            match address.rsplit_once(':') {
                Some((host, port))
                    if (1..=LONGEST_HOST).contains(&host.len()) && port.parse::<u16>().is_ok() => {}
                _ => return Err(BadName::Address { address: address.clone(), name: self.name.clone() }),
            }
        }
        Ok(())
    }

    pub fn has_addresses_of(&self, other: &Self) -> bool {
        (&self.http, &self.grpc, &self.peer) == (&other.http, &other.grpc, &other.peer)
    }

    /// Its name, cut short if need be, a dot, and `suffix`.
    pub fn name_with(&self, suffix: &str) -> String {
        let kept: String = self.name.chars().take(LONGEST_NAME - 1 - suffix.len()).collect();
        format!("{kept}.{suffix}")
    }

    /// What the node of this number is called, once a new machine has taken this member's name from it.
    pub fn name_once_replaced(&self, node: NodeId) -> String {
        self.name_with(&format!("old-{}", node.0))
    }
}

/// These names go into headers and metrics' labels as they are.
pub fn check_name(kind: &'static str, name: &str) -> Result<(), BadName> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_plain && (1..=LONGEST_NAME).contains(&name.len()) {
        Ok(())
    } else {
        Err(BadName::Name { kind, name: name.to_owned() })
    }
}

impl FromStr for Member {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts: Vec<String> = text.split(',').map(str::to_owned).collect();
        let [name, region, http, grpc, peer] =
            parts.try_into().map_err(|_| "a member has five parts, joined by commas")?;
        Ok(Self { name, region, http, grpc, peer })
    }
}
