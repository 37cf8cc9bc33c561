//! An identity provider's JWKS, and then the header, claims and signature of a token, each on a line.

#![no_main]

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use trellis_security::{Provider, ProviderSettings, Secret, Signer};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let authority = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&authority, "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n").unwrap();
    let settings = ProviderSettings {
        issuer: "i".into(),
        audience: "a".into(),
        // Nothing is fetched.
        jwks_url: "https://keys.invalid/".into(),
        authority: authority.path().into(),
        namespace: String::new(),
    };
    let (provider, mut lines) = (Provider::new(settings).unwrap(), input.split(|byte| *byte == b'\n'));
    let _ = provider.take_keys(lines.next().unwrap());
    let token = Vec::from_iter(lines.map(|part| BASE64.encode(part))).join(".");
    let signer = Signer::new(&Secret::new(vec![1; 16])).trusting(Some(Arc::new(provider)));
    let _ = signer.open(&token, 0);
});
