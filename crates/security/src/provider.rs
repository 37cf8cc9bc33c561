//! An identity provider's tokens, checked against the public keys that it publishes as a JWKS (RFC 7517).
//!
//! No request waits for the provider: tokens are checked against the keys at hand, and whoever holds a [`Provider`]
//! keeps those fresh. Like the signing key, a provider can grant only `read` and `write` under prefixes.

use std::path::PathBuf;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use jsonwebtoken::{DecodingKey, Header, Validation};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::{Access, BadCredential, Http};

const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_JWKS_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProviderSettings {
    pub issuer: String,
    pub audience: String,
    pub jwks_url: String,
    /// The certificates by which the provider's server is known.
    #[serde(default = "debians_authorities")]
    pub authority: PathBuf,
    /// What the provider puts before the names `rights` and `prefix`.
    #[serde(default)]
    pub namespace: String,
}

fn debians_authorities() -> PathBuf {
    "/etc/ssl/certs/ca-certificates.crt".into()
}

pub struct Provider {
    settings: ProviderSettings,
    /// Each with its `kid`.
    keys: RwLock<Vec<(Option<String>, DecodingKey)>>,
    epoch: AtomicU64,
    is_refresh_wanted: AtomicBool,
}

impl Provider {
    /// It has no keys yet.
    pub fn new(settings: ProviderSettings) -> Result<Self> {
        ensure!(
            !settings.issuer.is_empty() && !settings.audience.is_empty(),
            "an identity provider needs an `issuer` and an `audience`"
        );
        let provider =
            Self { settings, keys: RwLock::default(), epoch: 0.into(), is_refresh_wanted: false.into() };
        provider.endpoint()?;
        Ok(provider)
    }

    pub fn jwks_url(&self) -> &str {
        &self.settings.jwks_url
    }

    fn endpoint(&self) -> Result<(Http, &str)> {
        let place =
            self.jwks_url().strip_prefix("https://").context("`jwks_url` must begin with https://")?;
        let file = self.settings.authority.display();
        let authority = std::fs::read_to_string(&self.settings.authority)
            .with_context(|| format!("cannot read the identity provider's `authority`, {file}"))?;
        ensure!(authority.contains("BEGIN CERTIFICATE"), "{file} holds no PEM certificate");
        Ok((Http::new(&Access::secured(authority, ""), FETCH_TIMEOUT)?, place))
    }

    pub fn fetch_keys(&self) -> Result<Vec<u8>> {
        let (http, place) = self.endpoint()?;
        Ok(Http::body(http.get(place, "").call()?)
            .map_err(|refused| anyhow::anyhow!("it answers {}", refused.status))?
            .with_config()
            .limit(MAX_JWKS_BYTES)
            .read_to_vec()?)
    }

    /// Replaces the keys with those of a JWKS, and counts them. One that has no usable key changes nothing.
    pub fn take_keys(&self, jwks: &[u8]) -> Result<usize> {
        #[derive(Deserialize)]
        struct Set {
            keys: Vec<Value>,
        }
        let usable = |key: Value| {
            let key: Jwk = serde_json::from_value(key).ok()?;
            // Whoever can read a symmetric key can sign with it.
            let is_public = !matches!(key.algorithm, AlgorithmParameters::OctetKey(_));
            let signs = matches!(key.common.public_key_use, None | Some(PublicKeyUse::Signature));
            let decoding = DecodingKey::from_jwk(&key).ok().filter(|_| is_public && signs)?;
            Some((key.common.key_id, decoding))
        };
        let set: Set = serde_json::from_slice(jwks).context("it is no JWKS")?;
        let keys = Vec::from_iter(set.keys.into_iter().filter_map(usable));
        let count = keys.len();
        ensure!(count > 0, "it has no public key for signatures");
        *self.keys.write().expect("nothing panics while holding it") = keys;
        self.epoch.fetch_add(1, SeqCst);
        Ok(count)
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.epoch.load(SeqCst)
    }

    pub fn want_refresh(&self) {
        self.is_refresh_wanted.store(true, SeqCst);
    }

    /// Whether a token has named an unknown key since the last call, or a refresh was asked for.
    pub fn take_wish_to_refresh(&self) -> bool {
        self.is_refresh_wanted.swap(false, SeqCst)
    }

    /// The claims of a genuine token, as one of the cluster's own would have them.
    pub(crate) fn verify(&self, token: &str, header: &Header) -> Result<Value, BadCredential> {
        let keys = self.keys.read().expect("nothing panics while holding it");
        let key = keys.iter().find(|(id, _)| *id == header.kid || header.kid.is_none() && keys.len() == 1);
        let Some((_, key)) = key else {
            self.want_refresh();
            return Err(BadCredential::UnknownKey);
        };
        // The library refuses an algorithm that is not of the key's kind.
        let mut validation = Validation::new(header.alg);
        validation.validate_exp = false;
        validation.set_issuer(&[&self.settings.issuer]);
        validation.set_audience(&[&self.settings.audience]);
        validation.set_required_spec_claims(&["iss", "aud", "sub"]);
        let decoded = jsonwebtoken::decode::<Map<String, Value>>(token, key, &validation);
        let mut all = decoded.map(|it| it.claims).map_err(|error| match error.into_kind() {
            ErrorKind::InvalidIssuer => BadCredential::NotForUs("iss".into()),
            ErrorKind::InvalidAudience => BadCredential::NotForUs("aud".into()),
            ErrorKind::MissingRequiredClaim(claim) => BadCredential::NotForUs(claim),
            _ => BadCredential::NotGenuine,
        })?;
        let ours = &*self.settings.namespace;
        let wanted = [("", "sub"), ("", "exp"), ("", "nbf"), (ours, "rights"), (ours, "prefix")];
        Ok(Value::from_iter(
            wanted
                .into_iter()
                .filter_map(|(space, name)| Some((name, all.remove(&format!("{space}{name}"))?))),
        ))
    }
}
