//! Ending credentials before they expire: one at a time, or all those of a signing key.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use ring::digest::{SHA256, digest};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::provider_key::json;
use crate::secret::hex;

/// A node tries each on a credential that is not genuine.
const MAX_SIGNING_KEYS: usize = 4;

/// Names a credential, and is no secret.
///
/// It leaves the signature out, since whoever has a token with an ECDSA signature can make a second valid one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct Fingerprint(pub String);

impl Fingerprint {
    /// Of a credential as people keep it: bare, or as an HTTP header. Also gives its claims, which are not checked.
    ///
    /// None for any other text. Its fingerprint would withdraw nothing, and nobody would notice.
    pub fn of_saved(text: &str) -> Option<(Self, Map<String, Value>)> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let credential = ["authorization:", "bearer "].iter().fold(text, |text, label| {
            let labelled = text.split_at_checked(label.len()).filter(|it| it.0.eq_ignore_ascii_case(label));
            labelled.map_or(text, |(_, rest)| rest.trim_start())
        });
        let [header, claims, signature] = *Vec::from_iter(credential.split('.')) else { return None };
        json::<Map<String, Value>>(header)?
            .get("alg")
            .filter(|_| !signature.contains(char::is_whitespace))?;
        Some((Self::of(credential)?, json(claims)?))
    }

    pub(crate) fn of(credential: &str) -> Option<Self> {
        let (signed, _) =
            credential.rsplit_once('.').filter(|(signed, _)| signed.matches('.').count() == 1)?;
        Some(Self(hex(digest(&SHA256, signed.as_bytes()).as_ref())))
    }
}

impl TryFrom<String> for Fingerprint {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_sound = text.len() == 64 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        is_sound
            .then(|| Self(text.to_lowercase()))
            .ok_or("a fingerprint has 64 hex digits; `trellis credential --fingerprint` prints it")
    }
}

/// Which credentials a node accepts, of those that are genuine and have not expired.
///
/// Both fields must be given, so that a file which has lost its text brings no old key back.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// By their [numbers](crate::Secret::numbered_signing_key).
    signing_keys: Vec<u32>,
    withdrawn: BTreeSet<Fingerprint>,
}

/// The policy of a running node. Every credential that it has opened follows a change at once.
#[derive(Debug)]
pub struct Withdrawals {
    policy: RwLock<Policy>,
    /// Rises with each change.
    version: AtomicU64,
}

impl Default for Withdrawals {
    fn default() -> Self {
        Self {
            policy: Policy { signing_keys: vec![0], withdrawn: BTreeSet::new() }.into(),
            version: 1.into(),
        }
    }
}

impl Withdrawals {
    pub fn replace(&self, policy: Policy) -> anyhow::Result<()> {
        anyhow::ensure!(
            policy.signing_keys.len() <= MAX_SIGNING_KEYS,
            "give at most {MAX_SIGNING_KEYS} `signing_keys`"
        );
        *self.policy.write().expect("a panic ends the process") = policy;
        self.version.fetch_add(1, Release);
        Ok(())
    }

    pub fn signing_keys(&self) -> Vec<u32> {
        self.policy().signing_keys.clone()
    }

    pub fn withdrawn_count(&self) -> usize {
        self.policy().withdrawn.len()
    }

    fn policy(&self) -> RwLockReadGuard<'_, Policy> {
        self.policy.read().expect("a panic ends the process")
    }
}

/// How one opened credential stands. While the policy is unchanged, asking compares two numbers.
#[derive(Debug)]
pub(crate) struct Standing {
    withdrawals: Arc<Withdrawals>,
    fingerprint: Fingerprint,
    /// None if it was signed by another kind of key.
    signing_key: Option<u32>,
    good_in_version: AtomicU64,
}

impl Standing {
    pub fn new(withdrawals: Arc<Withdrawals>, fingerprint: Fingerprint, signing_key: Option<u32>) -> Self {
        Self { withdrawals, fingerprint, signing_key, good_in_version: 0.into() }
    }

    pub fn is_withdrawn(&self) -> bool {
        let version = self.withdrawals.version.load(Acquire);
        if self.good_in_version.load(Relaxed) == version {
            return false;
        }
        let Policy { signing_keys, withdrawn } = &*self.withdrawals.policy();
        let is_good = !withdrawn.contains(&self.fingerprint)
            && self.signing_key.is_none_or(|it| signing_keys.contains(&it));
        if is_good {
            self.good_in_version.store(version, Relaxed);
        }
        !is_good
    }
}

impl PartialEq for Standing {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}

impl Eq for Standing {}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use serde_json::{Value, from_value, json};

    use super::*;
    use crate::{BadCredential, Grant, Rights, Scope, Secret, Signer};

    #[test]
    fn an_open_credential_ends_with_its_fingerprint_or_its_key_and_no_other_does() {
        let (secret, withdrawals) = (Secret::new(vec![1; 16]), Arc::new(Withdrawals::default()));
        let node = Signer::new(&secret).obeying(Some(withdrawals.clone()));
        let open = |text: &str| node.open(text, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
        let set = |keys: Value, withdrawn: &[&String]| {
            let withdrawn = Vec::from_iter(withdrawn.iter().map(|it| Fingerprint::of(it).unwrap().0));
            withdrawals
                .replace(from_value(json!({"signing_keys": keys, "withdrawn": withdrawn})).unwrap())
                .unwrap();
        };
        let mint = |key, prefix: Option<&str>| {
            let scope = prefix.map_or(Scope::All, |it| Scope::Prefixes(vec![it.into()]));
            let grant = Grant::new(Rights::Write, Some(scope), Duration::from_secs(3600)).unwrap();
            Signer::with_signing_key(&secret, key).mint(&grant)
        };
        let texts = [mint(0, Some("ann.")), mint(0, Some("bob.")), mint(1, Some("cy.")), mint(0, None)];
        assert_eq!(open(&texts[2]), Err(BadCredential::NotGenuine));
        set(json!([0, 1]), &[]);
        let grants = texts.each_ref().map(|it| open(it).unwrap());
        let ended = || grants.each_ref().map(Grant::is_withdrawn);
        assert_eq!(ended(), [false; 4]);
        set(json!([0, 1]), &[&texts[0], &texts[3]]);
        assert_eq!(ended(), [true, false, false, true]);
        assert_eq!(open(&texts[0]), Err(BadCredential::Withdrawn));
        set(json!([1]), &[]);
        assert_eq!(ended(), [true, true, false, false]);
        assert_eq!(open(&texts[1]), Err(BadCredential::NotGenuine));
    }

    #[test]
    fn a_saved_credential_has_its_own_fingerprint_or_none() {
        let grant = Grant::new(Rights::Admin, None, Duration::from_secs(60)).unwrap();
        let [one, twin] = [(); 2].map(|()| Signer::new(&Secret::new(vec![1; 16])).mint(&grant));
        assert_ne!(Fingerprint::of(&one), Fingerprint::of(&twin));
        let of = |form: &str| Fingerprint::of_saved(&form.replace('@', &one)).map(|it| it.0);
        for form in ["@", "\u{feff}@\r\n", "Bearer @", "Authorization: Bearer @\n", "authorization:bearer  @"]
        {
            assert_eq!(of(form), Fingerprint::of(&one), "{form}");
        }
        for form in ["", "a.b.c", "\"@\"", "TOKEN=@", "x@", "@\n@", "@ or so", "Authorization: Basic @"] {
            assert_eq!(of(form), None, "{form}");
        }
    }

    #[test]
    fn a_policy_with_a_mistake_is_refused() {
        for policy in [
            json!({"withdrawn": []}),
            json!({"signing_keys": [0], "withdrawn": ["eyJ0.eyJy.c2ln"]}),
            json!({"signing_keys": [0], "withdrawn": [], "revoked": []}),
        ] {
            assert!(from_value::<Policy>(policy.clone()).is_err(), "{policy}");
        }
    }
}
