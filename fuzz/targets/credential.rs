//! The input as a credential, and then as the header and claims of a well-signed one.

#![no_main]

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ring::hmac;
use trellis_security::{Rights, Secret, Signer};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let secret = Secret::new(vec![1; 16]);
    let signer = Signer::new(&secret);
    assert!(signer.open(&String::from_utf8_lossy(input), 0).is_err());
    let signed =
        Vec::from_iter(input.splitn(2, |byte| *byte == b'\n').map(|part| BASE64.encode(part))).join(".");
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret.signing_key().as_bytes());
    if let Ok(grant) =
        signer.open(&format!("{signed}.{}", BASE64.encode(hmac::sign(&key, signed.as_bytes()))), 0)
    {
        assert!(grant.has_expired(u64::MAX) && !grant.covers("") && !grant.includes(Rights::Monitor));
    }
});
