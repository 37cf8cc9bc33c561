//! QUIC's own TLS, with raw public keys (RFC 7250).
//!
//! Who the peer is has been settled by the opening handshake, with or without certificates. There each end named a
//! fresh key, and here it trusts that key alone.

use std::io;
use std::sync::{Arc, LazyLock};

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use ring::digest::{SHA256, digest};
use ring::rand::SystemRandom;
use ring::signature::Ed25519KeyPair;
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, CipherSuite, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    SignatureScheme,
};

use super::Token;

pub(crate) type Fingerprint = [u8; 16];

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut provider = crate::tls::provider();
    provider.cipher_suites.retain(|it| it.suite() == CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
});

pub(crate) struct Key {
    pair: Arc<CertifiedKey>,
    pub fingerprint: Fingerprint,
}

fn fingerprint_of(public_key: &[u8]) -> Fingerprint {
    *digest(&SHA256, public_key).as_ref().first_chunk().expect("the digest is longer")
}

impl Key {
    pub fn generate() -> io::Result<Self> {
        let pair = Ed25519KeyPair::generate_pkcs8(&SystemRandom::new());
        let pair = pair.map_err(|_| io::Error::other("the system gives no randomness"))?;
        let pair = PrivatePkcs8KeyDer::from(pair.as_ref().to_vec());
        let private = PROVIDER.key_provider.load_private_key(pair.into()).map_err(io::Error::other)?;
        let public = private.public_key().expect("an Ed25519 key tells its public half").to_vec();
        let fingerprint = fingerprint_of(&public);
        Ok(Self { pair: Arc::new(CertifiedKey::new(vec![public.into()], private)), fingerprint })
    }

    pub fn token(&self) -> Token {
        *self.fingerprint.first_chunk().expect("the fingerprint is longer")
    }

    pub(super) fn client(&self, peer: Fingerprint) -> io::Result<QuicClientConfig> {
        let config = rustls::ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Pinned(peer)))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.pair.clone())));
        config.try_into().map_err(io::Error::other)
    }

    pub(super) fn server(&self, peer: Fingerprint) -> io::Result<QuicServerConfig> {
        let mut config = rustls::ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .map_err(io::Error::other)?
            .with_client_cert_verifier(Arc::new(Pinned(peer)))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.pair.clone())));
        config.send_tls13_tickets = 0;
        config.try_into().map_err(io::Error::other)
    }
}

/// Trusts the one key with this fingerprint.
#[derive(Debug)]
struct Pinned(Fingerprint);

type Signed = Result<HandshakeSignatureValid, Error>;

impl Pinned {
    fn check(&self, key: &CertificateDer) -> Result<(), Error> {
        if fingerprint_of(key) == self.0 { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }
}

/// The methods that the two verifiers' traits have in common.
macro_rules! signatures_by_raw_keys {
    () => {
        fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Signed {
            Err(PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            text: &[u8],
            key: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Signed {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(text, &key.as_ref().into(), signed, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Pinned {
    signatures_by_raw_keys!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Pinned {
    signatures_by_raw_keys!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(key).map(|()| ClientCertVerified::assertion())
    }
}
