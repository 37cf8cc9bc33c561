//! A credential is a [`Grant`] in a JSON Web Token, signed with HS256.
//!
//! Nodes keep no list of users: whoever holds the signing key, such as the service that logs shoppers in, mints
//! credentials with any JWT library. The price is that one cannot be withdrawn before it expires.

use std::time::{Duration, SystemTime};

use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};

use crate::Secret;

const MOST_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Rights {
    /// Read and watch lists, and look up outcomes
    Read,
    /// Also edit, claim, release and check out
    Write,
    /// Read /metrics, and nothing else
    Monitor,
    /// Everything: every list, status, members, backups
    Admin,
}

/// An unknown claim is refused, so that a misspelt limit cannot grant more than was meant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub rights: Rights,
    /// Only names that start with this.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub prefix: String,
    #[serde(rename = "exp")]
    pub expires_unix_seconds: u64,
    /// JWT libraries add this unasked.
    #[serde(rename = "iat", default, skip_serializing)]
    issued_unix_seconds: u64,
}

impl Grant {
    pub fn new(rights: Rights, prefix: &str, valid_for: Duration) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let expires_unix_seconds = now.saturating_add(valid_for).as_secs();
        Self { rights, prefix: prefix.into(), expires_unix_seconds, issued_unix_seconds: 0 }
    }

    pub fn has_expired(&self, now_unix_millis: u64) -> bool {
        now_unix_millis / 1000 >= self.expires_unix_seconds
    }

    /// Whether it has at least these rights.
    pub fn includes(&self, needed: Rights) -> bool {
        matches!((self.rights, needed), (Rights::Admin, _) | (Rights::Write, Rights::Read))
            || self.rights == needed
    }

    pub fn covers(&self, name: &str) -> bool {
        name.starts_with(&self.prefix)
    }
}

pub struct Signer {
    signing: EncodingKey,
    checking: DecodingKey,
    validation: Validation,
}

impl Signer {
    pub fn new(secret: &Secret) -> Self {
        let key = secret.credential_key();
        let mut validation = Validation::new(Algorithm::HS256);
        validation.validate_exp = false;
        Self {
            signing: EncodingKey::from_secret(key.as_bytes()),
            checking: DecodingKey::from_secret(key.as_bytes()),
            validation,
        }
    }

    pub fn mint(&self, grant: &Grant) -> String {
        jsonwebtoken::encode(&Header::default(), grant, &self.signing).expect("the key is one for HS256")
    }

    /// What a genuine credential grants. Expiry is the caller's to check, as a stream outlasts this moment.
    pub fn open(&self, credential: &str) -> Option<Grant> {
        if credential.len() > MOST_BYTES {
            return None;
        }
        let grant: Grant = jsonwebtoken::decode(credential, &self.checking, &self.validation).ok()?.claims;
        // An admin can take a backup, so a prefix would promise a limit that does not hold.
        (grant.rights != Rights::Admin || grant.prefix.is_empty()).then_some(grant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn signer(byte: u8) -> Signer {
        Signer::new(&Secret::new(vec![byte; 16]))
    }

    #[test]
    fn a_credential_opens_only_unchanged_and_under_its_own_secret() {
        let grant = Grant::new(Rights::Write, "smiths/", HOUR);
        let credential = signer(1).mint(&grant);
        assert_eq!(signer(1).open(&credential), Some(grant));
        assert_eq!(signer(2).open(&credential), None);
        for at in 0..credential.len() {
            let other = if &credential[at..=at] == "A" { "B" } else { "A" };
            let changed = format!("{}{other}{}", &credential[..at], &credential[at + 1..]);
            assert_eq!(signer(1).open(&changed), None);
        }
    }

    #[test]
    fn an_unsigned_credential_does_not_open() {
        let credential = signer(1).mint(&Grant::new(Rights::Admin, "", HOUR));
        let claims = credential.split('.').nth(1).unwrap();
        // {"alg":"none"}
        assert_eq!(signer(1).open(&format!("eyJhbGciOiJub25lIn0.{claims}.")), None);
    }

    #[test]
    fn a_limit_that_would_not_hold_is_refused() {
        #[derive(Serialize)]
        struct Misspelt {
            rights: Rights,
            prefixes: &'static str,
            exp: u64,
        }
        let signer = signer(1);
        let misspelt = Misspelt { rights: Rights::Write, prefixes: "smiths/", exp: u64::MAX };
        let credential = jsonwebtoken::encode(&Header::default(), &misspelt, &signer.signing).unwrap();
        assert_eq!(signer.open(&credential), None);
        assert_eq!(signer.open(&signer.mint(&Grant::new(Rights::Admin, "smiths/", HOUR))), None);
    }

    #[test]
    fn rights_include_only_lesser_ones() {
        use Rights::*;
        let included = |rights| {
            [Read, Write, Monitor, Admin].map(|needed| Grant::new(rights, "", HOUR).includes(needed))
        };
        assert_eq!(included(Read), [true, false, false, false]);
        assert_eq!(included(Write), [true, true, false, false]);
        assert_eq!(included(Monitor), [false, false, true, false]);
        assert_eq!(included(Admin), [true; 4]);
    }
}
