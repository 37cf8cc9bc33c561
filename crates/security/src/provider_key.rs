//! One public key of an identity provider, and whether it signed a token.

use std::sync::{Arc, Weak};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use jsonwebtoken::jwk::AlgorithmParameters;
use jsonwebtoken::{Algorithm, DecodingKey};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

pub(crate) struct ProviderKey {
    id: Option<String>,
    parameters: AlgorithmParameters,
    checking: DecodingKey,
}

impl PartialEq for ProviderKey {
    fn eq(&self, other: &Self) -> bool {
        (&self.id, &self.parameters) == (&other.id, &other.parameters)
    }
}

impl ProviderKey {
    /// `None` if the JWK is for another use, or of a kind that is not known.
    pub fn for_signatures(jwk: Value) -> Option<Self> {
        if !matches!(jwk.get("use").and_then(Value::as_str), None | Some("sig")) {
            return None;
        }
        let id = jwk.get("kid").and_then(Value::as_str).map(String::from);
        let parameters = serde_json::from_value(jwk).ok()?;
        let checking = match &parameters {
            AlgorithmParameters::RSA(key) => {
                DecodingKey::from_rsa_raw_components(&unsigned(&key.n)?, &unsigned(&key.e)?)
            }
            AlgorithmParameters::EllipticCurve(key) => {
                DecodingKey::from_ec_components(&key.x, &key.y).ok()?
            }
            AlgorithmParameters::OctetKeyPair(key) => DecodingKey::from_ed_components(&key.x).ok()?,
            // Whoever can read a symmetric key can sign with it.
            AlgorithmParameters::OctetKey(_) => return None,
        };
        Some(Self { id, parameters, checking })
    }

    pub fn is_named_by(&self, token: &SignedToken) -> bool {
        token.key_id.is_none() || token.key_id == self.id
    }

    pub fn has_signed(&self, token: &SignedToken) -> bool {
        use Algorithm::{ES256, ES384, EdDSA, PS256, PS384, PS512, RS256, RS384, RS512};
        // An algorithm of another kind would take the public key's bytes for something else, such as a secret.
        let fits = matches!(
            (&self.parameters, token.algorithm),
            (AlgorithmParameters::RSA(_), RS256 | RS384 | RS512 | PS256 | PS384 | PS512)
                | (AlgorithmParameters::EllipticCurve(_), ES256 | ES384)
                | (AlgorithmParameters::OctetKeyPair(_), EdDSA)
        );
        let (signature, signed) = (token.signature, token.signed.as_bytes());
        fits && jsonwebtoken::crypto::verify(signature, signed, &self.checking, token.algorithm) == Ok(true)
    }
}

/// Java's numbers have a zero for their sign, which some providers publish.
fn unsigned(base64: &str) -> Option<Vec<u8>> {
    Some(URL_SAFE_NO_PAD.decode(base64).ok()?.into_iter().skip_while(|byte| *byte == 0).collect())
}

/// A JWT that is not of the cluster's own algorithm, not yet checked.
pub(crate) struct SignedToken<'a> {
    algorithm: Algorithm,
    key_id: Option<String>,
    signed: &'a str,
    claims: &'a str,
    signature: &'a str,
}

impl<'a> SignedToken<'a> {
    pub fn parse(token: &'a str) -> Option<Self> {
        #[derive(Deserialize)]
        struct Header {
            alg: String,
            kid: Option<String>,
        }
        let (signed, signature) = token.rsplit_once('.')?;
        let (header, claims) = signed.split_once('.')?;
        let Header { alg, kid } = json(header)?;
        // RFC 9864's name for it.
        let algorithm = if alg == "Ed25519" { Algorithm::EdDSA } else { alg.parse().ok()? };
        (algorithm != Algorithm::HS256).then_some(Self { algorithm, key_id: kid, signed, claims, signature })
    }

    pub fn claims(&self) -> Option<Map<String, Value>> {
        json(self.claims)
    }

    pub fn says_expired(&self, now_unix_seconds: u64) -> bool {
        self.claims()
            .and_then(|all| all.get("exp")?.as_f64())
            .is_some_and(|exp| exp <= now_unix_seconds as f64)
    }
}

pub(crate) fn json<T: DeserializeOwned>(base64: &str) -> Option<T> {
    serde_json::from_slice(&URL_SAFE_NO_PAD.decode(base64).ok()?).ok()
}

/// The provider's key on which a grant rests. The default is none: the cluster's own keys end [otherwise](crate::Withdrawals).
#[derive(Clone, Debug, Default)]
pub(crate) struct SignedBy(Option<Weak<ProviderKey>>);

impl SignedBy {
    pub fn key(key: &Arc<ProviderKey>) -> Self {
        Self(Some(Arc::downgrade(key)))
    }

    pub fn is_withdrawn(&self) -> bool {
        self.0.as_ref().is_some_and(|key| key.strong_count() == 0)
    }
}

impl PartialEq for SignedBy {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_ref().map(Weak::as_ptr) == other.0.as_ref().map(Weak::as_ptr)
    }
}

impl Eq for SignedBy {}
