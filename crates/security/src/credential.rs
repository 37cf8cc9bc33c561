//! A credential is a [`Grant`] in a JSON Web Token, signed with HS256, or by an identity [`Provider`].
//!
//! Nodes keep no list of users: the service that logs shoppers in mints their credentials with any JWT library. That
//! service faces the internet, and a leak may go unnoticed for long. So its *signing key* is good only
//! for `read` and `write` under a prefix. Everything wider takes a second key, which never leaves the secret's holders.
//!
//! A claim that is missing, empty, misspelt or absurd makes a credential invalid. It never makes one wider.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use rand::distr::{Alphanumeric, SampleString};
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer, Serialize};

use crate::provider_key::{SignedBy, SignedToken};
use crate::withdrawal::Standing;
use crate::{Fingerprint, Provider, Secret, Withdrawals};

/// A credential is used the moment that it is minted, by a clock that may be ahead.
const NOT_BEFORE_LEEWAY_SECONDS: u64 = 60;
const DAY_SECONDS: u64 = 24 * 60 * 60;
/// A year, and room for a node whose clock is behind.
const MAX_LIFE_DAYS: u64 = 400;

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

/// The names on which a grant's rights hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Those that start with one of these. A grant has at least one, and none is empty.
    Prefixes(Vec<String>),
    All,
}

/// Why a credential cannot be made, or is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCredential {
    #[error("the credential is damaged, or not signed for this cluster; get a new one")]
    NotGenuine,
    #[error(
        "the credential's claims cannot be read ({0}); it takes `rights`, `prefix`, `exp` in whole seconds, and the claims of RFC 7519"
    )]
    Unreadable(String),
    #[error("`read` and `write` need a `prefix` that is not empty, or else `trellis credential --all-lists`")]
    NoScope,
    #[error("only `read` and `write` can be limited to lists, by either a prefix or --all-lists")]
    NeedlessScope,
    #[error(
        "the signing key, like an identity provider, mints only `read` and `write` with a `prefix`; get any other credential from `trellis credential`"
    )]
    BeyondSigningKey,
    #[error(
        "a credential may last at most {MAX_LIFE_DAYS} days from now; `exp` is in seconds since 1970, not milliseconds"
    )]
    LastsTooLong,
    #[error("the credential is not valid yet, by its `nbf`")]
    NotYet,
    #[error("the credential has expired; get a new one")]
    Expired,
    #[error("the credential has been withdrawn; get a new one")]
    Withdrawn,
    #[error("the credential's `sub` is empty; give the shopper's name")]
    NoShopper,
    #[error(
        "the credential names a key that this node has not had from the identity provider; if that is new, try again in ten seconds"
    )]
    UnknownKey,
    #[error("this node lacks the credential's key, and cannot reach the identity provider; ask another")]
    ProviderAway,
    #[error("the identity provider's token lacks `{0}`, or has another than this cluster expects")]
    NotForUs(String),
}

/// What a credential allows. Only one that obeys the rules of this module can be made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    rights: Rights,
    scope: Scope,
    shopper: Option<String>,
    expires_unix_seconds: u64,
    signed_by: SignedBy,
    /// None unless its node can withdraw credentials.
    standing: Option<Arc<Standing>>,
}

/// An unknown claim is refused, so that a misspelt limit cannot grant more than was meant.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Claims {
    rights: Rights,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    prefix: Option<Prefixes>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    all_lists: bool,
    #[serde(default, deserialize_with = "never_null", skip_serializing_if = "Option::is_none")]
    sub: Option<String>,
    #[serde(deserialize_with = "seconds")]
    exp: u64,
    #[serde(default, deserialize_with = "seconds", skip_serializing)]
    nbf: u64,
    // The keys are this cluster's own, so these have nothing to add.
    #[serde(rename = "iat", default, skip_serializing)]
    _issued: IgnoredAny,
    #[serde(rename = "iss", default, skip_serializing)]
    _issuer: IgnoredAny,
    #[serde(rename = "aud", default, skip_serializing)]
    _audience: IgnoredAny,
    #[serde(rename = "jti", default, skip_serializing)]
    _id: IgnoredAny,
}

#[derive(Serialize)]
struct Minted {
    #[serde(flatten)]
    claims: Claims,
    /// Random. Two credentials with the same text could only be withdrawn together.
    jti: String,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "`prefix` is neither a text nor a list of texts")]
enum Prefixes {
    One(String),
    Several(Vec<String>),
}

/// A `sub` that its minter failed to look up must not let the credential act as anyone.
fn never_null<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    String::deserialize(from).map(Some)
}

/// RFC 7519 allows a fraction.
fn seconds<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    match f64::deserialize(from)? {
        seconds @ 0.0.. => Ok(seconds as u64),
        _ => Err(serde::de::Error::custom("a time is negative")),
    }
}

impl Grant {
    /// `read` and `write` need a scope, and the other rights take none.
    pub fn new(rights: Rights, scope: Option<Scope>, valid_for: Duration) -> Result<Self, BadCredential> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self::checked(rights, scope, now.saturating_add(valid_for).as_secs(), now.as_secs())
    }

    fn checked(rights: Rights, scope: Option<Scope>, expires: u64, now: u64) -> Result<Self, BadCredential> {
        let scope = match (rights, scope) {
            (Rights::Admin | Rights::Monitor, None) => Scope::All,
            // An admin can take a backup, so a prefix would promise a limit that does not hold.
            (Rights::Admin | Rights::Monitor, Some(_)) => return Err(BadCredential::NeedlessScope),
            (_, Some(Scope::All)) => Scope::All,
            (_, Some(Scope::Prefixes(all))) if !all.is_empty() && !all.iter().any(String::is_empty) => {
                Scope::Prefixes(all)
            }
            _ => return Err(BadCredential::NoScope),
        };
        if expires.saturating_sub(now) > MAX_LIFE_DAYS * DAY_SECONDS {
            return Err(BadCredential::LastsTooLong);
        }
        Ok(Self {
            rights,
            scope,
            shopper: None,
            expires_unix_seconds: expires,
            signed_by: SignedBy::default(),
            standing: None,
        })
    }

    /// With a shopper, it claims, releases and checks out only as that one.
    pub fn for_shopper(self, shopper: Option<String>) -> Result<Self, BadCredential> {
        if shopper.as_deref() == Some("") {
            Err(BadCredential::NoShopper)
        } else {
            Ok(Self { shopper, ..self })
        }
    }

    pub fn shopper(&self) -> Option<&str> {
        self.shopper.as_deref()
    }

    pub fn rights(&self) -> Rights {
        self.rights
    }

    /// By its time, or since it or the key that signed it is withdrawn.
    pub fn has_expired(&self, now_unix_millis: u64) -> bool {
        now_unix_millis / 1000 >= self.expires_unix_seconds || self.is_withdrawn()
    }

    pub fn is_withdrawn(&self) -> bool {
        self.signed_by.is_withdrawn() || self.standing.as_ref().is_some_and(|it| it.is_withdrawn())
    }

    /// Whether it has at least these rights.
    pub fn includes(&self, needed: Rights) -> bool {
        matches!((self.rights, needed), (Rights::Admin, _) | (Rights::Write, Rights::Read))
            || self.rights == needed
    }

    /// The first, which names the household that pays. Empty if it is for every name.
    pub fn prefix(&self) -> &str {
        self.prefixes().first().map_or("", String::as_str)
    }

    pub fn prefixes(&self) -> &[String] {
        if let Scope::Prefixes(all) = &self.scope { all } else { &[] }
    }

    pub fn covers(&self, name: &str) -> bool {
        self.scope == Scope::All || self.prefixes().iter().any(|prefix| name.starts_with(prefix))
    }
}

struct Key {
    signing: EncodingKey,
    checking: DecodingKey,
}

impl Key {
    fn new(text: &str) -> Self {
        let bytes = text.as_bytes();
        Self { signing: EncodingKey::from_secret(bytes), checking: DecodingKey::from_secret(bytes) }
    }
}

/// Which key has signed a genuine credential.
enum Signature {
    SigningKey(u32),
    OperatorKey,
    Provider(SignedBy),
}

pub struct Signer {
    secret: Secret,
    /// Of the signing key with which it mints. Without `withdrawals`, it accepts no other.
    key_number: u32,
    withdrawals: Option<Arc<Withdrawals>>,
    for_prefixes: Key,
    for_anything: Key,
    validation: Validation,
    provider: Option<Arc<Provider>>,
}

impl Signer {
    pub fn new(secret: &Secret) -> Self {
        Self::with_signing_key(secret, 0)
    }

    pub fn with_signing_key(secret: &Secret, key_number: u32) -> Self {
        let mut validation = Validation::new(Algorithm::HS256);
        (validation.validate_exp, validation.validate_aud) = (false, false);
        validation.required_spec_claims.clear();
        Self {
            secret: secret.clone(),
            key_number,
            withdrawals: None,
            for_prefixes: Key::new(&secret.numbered_signing_key(key_number)),
            for_anything: Key::new(&secret.operator_key()),
            validation,
            provider: None,
        }
    }

    pub fn trusting(self, provider: Option<Arc<Provider>>) -> Self {
        Self { provider, ..self }
    }

    pub fn provider(&self) -> Option<&Provider> {
        self.provider.as_deref()
    }

    pub fn obeying(self, withdrawals: Option<Arc<Withdrawals>>) -> Self {
        Self { withdrawals, ..self }
    }

    pub fn mint(&self, grant: &Grant) -> String {
        let (key, prefix) = match grant.prefixes() {
            [] => (&self.for_anything, None),
            [one] => (&self.for_prefixes, Some(Prefixes::One(one.clone()))),
            several => (&self.for_prefixes, Some(Prefixes::Several(several.to_vec()))),
        };
        let claims = Claims {
            rights: grant.rights,
            all_lists: prefix.is_none() && matches!(grant.rights, Rights::Read | Rights::Write),
            prefix,
            sub: grant.shopper.clone(),
            exp: grant.expires_unix_seconds,
            nbf: 0,
            _issued: IgnoredAny,
            _issuer: IgnoredAny,
            _audience: IgnoredAny,
            _id: IgnoredAny,
        };
        let minted = Minted { claims, jti: Alphanumeric.sample_string(&mut rand::rng(), 8) };
        jsonwebtoken::encode(&Header::default(), &minted, &key.signing).expect("the key is one for HS256")
    }

    /// What a genuine credential grants. Expiry is the caller's to check, as a stream outlasts this moment.
    pub fn open(&self, credential: &str, now_unix_millis: u64) -> Result<Grant, BadCredential> {
        let ((claims, signature), now) =
            (self.genuine_claims(credential, now_unix_millis / 1000)?, now_unix_millis / 1000);
        let scope = match (claims.prefix, claims.all_lists) {
            (Some(_), true) => return Err(BadCredential::NeedlessScope),
            (Some(Prefixes::One(prefix)), _) => Some(Scope::Prefixes(vec![prefix])),
            (Some(Prefixes::Several(all)), _) => Some(Scope::Prefixes(all)),
            (None, all_lists) => all_lists.then_some(Scope::All),
        };
        if claims.nbf > now + NOT_BEFORE_LEEWAY_SECONDS {
            return Err(BadCredential::NotYet);
        }
        let grant = Grant::checked(claims.rights, scope, claims.exp, now)?.for_shopper(claims.sub)?;
        if grant.scope == Scope::All && !matches!(signature, Signature::OperatorKey) {
            return Err(BadCredential::BeyondSigningKey);
        }
        let (signed_by, key_number) = match signature {
            Signature::SigningKey(number) => (SignedBy::default(), Some(number)),
            Signature::OperatorKey => (SignedBy::default(), None),
            Signature::Provider(key) => (key, None),
        };
        let mut grant = Grant { signed_by, ..grant };
        if let Some(withdrawals) = &self.withdrawals {
            let fingerprint = Fingerprint::of(credential).ok_or(BadCredential::NotGenuine)?;
            grant.standing = Some(Standing::new(withdrawals.clone(), fingerprint, key_number).into());
        }
        if grant.is_withdrawn() { Err(BadCredential::Withdrawn) } else { Ok(grant) }
    }

    fn genuine_claims(&self, credential: &str, now: u64) -> Result<(Claims, Signature), BadCredential> {
        if let Some(provider) = &self.provider
            && let Some(token) = SignedToken::parse(credential)
        {
            let (claims, signed_by) = provider.verify(&token).map_err(|bad| match bad {
                // No key would make it sound, so its holder must get another.
                BadCredential::ProviderAway if token.says_expired(now) => BadCredential::Expired,
                bad => bad,
            })?;
            let claims = serde_json::from_value(claims);
            return Ok((
                claims.map_err(|error| BadCredential::Unreadable(error.to_string()))?,
                Signature::Provider(signed_by),
            ));
        }
        let numbers = self.withdrawals.as_ref().map(|it| it.signing_keys());
        for &number in numbers.as_deref().unwrap_or(&[self.key_number]) {
            let other =
                (number != self.key_number).then(|| Key::new(&self.secret.numbered_signing_key(number)));
            match self.verify(credential, other.as_ref().unwrap_or(&self.for_prefixes)) {
                Err(BadCredential::NotGenuine) => {}
                claims => return Ok((claims?, Signature::SigningKey(number))),
            }
        }
        Ok((self.verify(credential, &self.for_anything)?, Signature::OperatorKey))
    }

    fn verify(&self, credential: &str, key: &Key) -> Result<Claims, BadCredential> {
        let decoded = jsonwebtoken::decode(credential, &key.checking, &self.validation);
        decoded.map(|it| it.claims).map_err(|error| match error.kind() {
            // The header is read before the signature is checked, and the claims after.
            ErrorKind::Json(reason) if jsonwebtoken::decode_header(credential).is_ok() => {
                BadCredential::Unreadable(reason.to_string())
            }
            _ => BadCredential::NotGenuine,
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const NOW: u64 = 1_800_000_000;

    fn signer(byte: u8) -> Signer {
        Signer::new(&Secret::new(vec![byte; 16]))
    }

    fn prefixed(rights: Rights, prefix: &str, valid_for: Duration) -> Grant {
        Grant::new(rights, Some(Scope::Prefixes(vec![prefix.into()])), valid_for).unwrap()
    }

    fn wide(rights: Rights) -> Grant {
        let scope = matches!(rights, Rights::Read | Rights::Write).then_some(Scope::All);
        Grant::new(rights, scope, HOUR).unwrap()
    }

    fn open_now(signer: &Signer, credential: &str) -> Result<Grant, BadCredential> {
        signer.open(credential, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64)
    }

    fn open_signed_by(key: fn(&Secret) -> String, claims: &Value) -> Result<Grant, BadCredential> {
        let secret = Secret::new(vec![1; 16]);
        let credential = jsonwebtoken::encode(&Header::default(), claims, &Key::new(&key(&secret)).signing);
        Signer::new(&secret).open(&credential.unwrap(), NOW * 1000)
    }

    #[test]
    fn a_credential_opens_only_unchanged_and_under_its_own_secret() {
        for grant in [prefixed(Rights::Write, "smiths/", HOUR), wide(Rights::Read), wide(Rights::Admin)] {
            let credential = signer(1).mint(&grant);
            assert_eq!(open_now(&signer(1), &credential), Ok(grant));
            assert_eq!(open_now(&signer(2), &credential), Err(BadCredential::NotGenuine));
            for at in 0..credential.len() {
                let other = if &credential[at..=at] == "A" { "B" } else { "A" };
                let changed = format!("{}{other}{}", &credential[..at], &credential[at + 1..]);
                assert_eq!(open_now(&signer(1), &changed), Err(BadCredential::NotGenuine));
            }
        }
    }

    #[test]
    fn an_unsigned_credential_does_not_open() {
        let credential = signer(1).mint(&wide(Rights::Admin));
        let claims = credential.split('.').nth(1).unwrap();
        // {"alg":"none"}
        let unsigned = format!("eyJhbGciOiJub25lIn0.{claims}.");
        assert_eq!(open_now(&signer(1), &unsigned), Err(BadCredential::NotGenuine));
    }

    #[test]
    fn the_signing_key_mints_only_read_and_write_under_a_prefix() {
        for rights in ["read", "write"] {
            let claims = json!({"rights": rights, "prefix": "smiths.", "exp": NOW + 60, "iat": NOW});
            let grant = open_signed_by(Secret::signing_key, &claims).unwrap();
            assert!(grant.covers("smiths.weekly") && !grant.covers("joneses.weekly"));
        }
        for claims in [
            json!({"rights": "admin", "exp": NOW + 60}),
            json!({"rights": "monitor", "exp": NOW + 60}),
            json!({"rights": "read", "all_lists": true, "exp": NOW + 60}),
            json!({"rights": "write", "all_lists": true, "exp": NOW + 60}),
        ] {
            assert_eq!(open_signed_by(Secret::signing_key, &claims), Err(BadCredential::BeyondSigningKey));
            assert!(open_signed_by(Secret::operator_key, &claims).is_ok(), "{claims}");
        }
    }

    #[test]
    fn the_standard_claims_are_taken_and_times_may_have_fractions() {
        let now = NOW as f64 + 0.5;
        let claims = json!({
            "rights": "write", "prefix": ["smiths.", "club."], "sub": "ann", "iss": "shop", "aud": ["lists"],
            "jti": "7", "iat": now, "nbf": now, "exp": now + 60.0,
        });
        let grant = open_signed_by(Secret::signing_key, &claims).unwrap();
        assert_eq!(["smiths.a", "club.a", "joneses.a"].map(|name| grant.covers(name)), [true, true, false]);
        assert_eq!(grant.shopper(), Some("ann"));
        assert!(!grant.has_expired(1000 * (NOW + 59)) && grant.has_expired(1000 * (NOW + 61)));
        assert_eq!(signer(1).open(&signer(1).mint(&grant), NOW * 1000), Ok(grant));
    }

    #[test]
    fn a_mistake_grants_nothing_under_either_key() {
        let exp = NOW + 60;
        for (claims, reason) in [
            (json!({"rights": "write", "exp": exp}), "need a `prefix`"),
            (json!({"rights": "read", "prefix": "", "exp": exp}), "need a `prefix`"),
            (json!({"rights": "write", "prefix": [], "exp": exp}), "need a `prefix`"),
            (json!({"rights": "write", "prefix": ["a.", ""], "exp": exp}), "need a `prefix`"),
            (json!({"rights": "write", "prefix": "a.", "sub": "", "exp": exp}), "`sub` is empty"),
            (json!({"rights": "write", "prefix": "a.", "sub": null, "exp": exp}), "expected a string"),
            (json!({"rights": "write", "prefix": "a.", "nbf": exp + 1, "exp": exp}), "not valid yet"),
            (json!({"rights": "write", "prefix": null, "exp": exp}), "need a `prefix`"),
            (json!({"rights": "write", "all_lists": false, "exp": exp}), "need a `prefix`"),
            (json!({"rights": "write", "prefixes": "a.", "exp": exp}), "unknown field `prefixes`"),
            (json!({"rights": "write", "prefix": "a.", "all_lists": true, "exp": exp}), "either"),
            (json!({"rights": "admin", "prefix": "a.", "exp": exp}), "only `read` and `write`"),
            (json!({"rights": "write", "prefix": "a."}), "missing field `exp`"),
            (json!({"rights": "write", "prefix": "a.", "exp": -1}), "whole seconds"),
            (json!({"rights": "write", "prefix": "a.", "exp": exp * 1000}), "not milliseconds"),
            (json!({"rights": "write", "prefix": "a.", "exp": NOW + DAY_SECONDS * 1000}), "400 days"),
            (json!({"rights": "write", "prefix": "a.", "exp": u64::MAX}), "400 days"),
        ] {
            for key in [Secret::signing_key, Secret::operator_key] {
                let refusal = open_signed_by(key, &claims).unwrap_err().to_string();
                assert!(refusal.contains(reason), "{claims}: {refusal}");
            }
        }
    }

    #[test]
    fn rights_include_only_lesser_ones() {
        use Rights::*;
        let included = |rights| [Read, Write, Monitor, Admin].map(|needed| wide(rights).includes(needed));
        assert_eq!(included(Read), [true, false, false, false]);
        assert_eq!(included(Write), [true, true, false, false]);
        assert_eq!(included(Monitor), [false, false, true, false]);
        assert_eq!(included(Admin), [true; 4]);
    }
}
