//! An identity provider's tokens, checked against the public keys that it publishes as a JWKS (RFC 7517).
//!
//! Tokens are checked against the keys at hand, and whoever holds a [`Provider`] keeps those fresh. A token that fits
//! none is called bad only just after a fetch.
//! Like the signing key, a provider can grant only `read` and `write` under prefixes.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;

use crate::provider_key::{ProviderKey, SignedBy, SignedToken};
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
    /// Grants refer to these weakly, so a key that is dropped ends them.
    keys: RwLock<Vec<Arc<ProviderKey>>>,
    is_refresh_wanted: AtomicBool,
    /// When the latest fetch ended, if it brought a set.
    fetched: Mutex<Option<Instant>>,
}

impl Provider {
    /// Between two fetches. Anyone can ask for one, with a token that fits no key.
    pub const MIN_PAUSE: Duration = Duration::from_secs(5);

    /// It has no keys yet.
    pub fn new(settings: ProviderSettings) -> Result<Self> {
        ensure!(
            !settings.issuer.is_empty() && !settings.audience.is_empty(),
            "an identity provider needs an `issuer` and an `audience`"
        );
        let provider = Self {
            settings,
            keys: RwLock::default(),
            is_refresh_wanted: false.into(),
            fetched: Mutex::default(),
        };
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
        let authority = crate::read_pem(&self.settings.authority)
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

    /// Replaces the keys with those of a JWKS, and counts them. Whatever it lacks is withdrawn, the last key too.
    pub fn take_keys(&self, jwks: &[u8]) -> Result<usize> {
        #[derive(Deserialize)]
        struct Set {
            keys: Vec<Value>,
        }
        let set: Set = serde_json::from_slice(jwks).context("it is no JWKS")?;
        let mut keys = self.keys.write().expect("nothing panics while holding it");
        let kept = |key: ProviderKey| {
            keys.iter().find(|old| ***old == key).cloned().unwrap_or_else(|| Arc::new(key))
        };
        let published = set.keys.into_iter().filter_map(ProviderKey::for_signatures).map(kept).collect();
        *keys = published;
        Ok(keys.len())
    }

    pub fn note_fetch(&self, has_succeeded: bool) {
        *self.fetched.lock().expect("nothing panics while holding it") = has_succeeded.then(Instant::now);
    }

    /// If not, a key that it lacks may well be published. `None` if the latest fetch has failed.
    pub fn is_current(&self) -> Option<bool> {
        self.fetched.lock().expect("nothing panics while holding it").map(|at| at.elapsed() < Self::MIN_PAUSE)
    }

    pub fn want_refresh(&self) {
        self.is_refresh_wanted.store(true, SeqCst);
    }

    /// Whether a token has fitted no key since the last call, or a refresh was asked for.
    pub fn take_wish_to_refresh(&self) -> bool {
        self.is_refresh_wanted.swap(false, SeqCst)
    }

    /// The claims of a genuine token, as one of the cluster's own would have them.
    pub(crate) fn verify(&self, token: &SignedToken) -> Result<(Value, SignedBy), BadCredential> {
        let signed_by = self.signer_of(token).inspect_err(|_| self.want_refresh())?;
        let mut all = token.claims().ok_or(BadCredential::NotGenuine)?;
        for (claim, ours) in [("iss", &self.settings.issuer), ("aud", &self.settings.audience)] {
            let is_ours = |it: &Value| it.as_str() == Some(ours);
            let names_us =
                |it: &Value| is_ours(it) || it.as_array().is_some_and(|all| all.iter().any(is_ours));
            if !all.get(claim).is_some_and(names_us) {
                return Err(BadCredential::NotForUs(claim.into()));
            }
        }
        if !all.get("sub").is_some_and(Value::is_string) {
            return Err(BadCredential::NotForUs("sub".into()));
        }
        let ours = &*self.settings.namespace;
        let wanted = [("", "sub"), ("", "exp"), ("", "nbf"), (ours, "rights"), (ours, "prefix")];
        let claims = wanted
            .into_iter()
            .filter_map(|(space, name)| Some((name, all.remove(&format!("{space}{name}"))?)));
        Ok((Value::from_iter(claims), signed_by))
    }

    /// Several keys may share a `kid`, and a token that has none may be any key's.
    fn signer_of(&self, token: &SignedToken) -> Result<SignedBy, BadCredential> {
        let is_current = self.is_current() == Some(true);
        let keys = self.keys.read().expect("nothing panics while holding it");
        let mut named = keys.iter().filter(|key| key.is_named_by(token)).peekable();
        let reason = match (is_current, named.peek()) {
            (false, _) => BadCredential::ProviderAway,
            (true, None) => BadCredential::UnknownKey,
            (true, Some(_)) => BadCredential::NotGenuine,
        };
        named.find(|key| key.has_signed(token)).map(SignedBy::key).ok_or(reason)
    }
}
