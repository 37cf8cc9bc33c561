//! A node's certificate, and the TLS in front of its HTTP and gRPC servers. The transport does its own.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{RootCertStore, ServerConfig};
use serde::Deserialize;
use tokio_rustls::TlsAcceptor;

/// PEM files. With them, peers and clients must speak TLS, and clients must show credentials.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
    pub authority: PathBuf,
}

pub struct Tls {
    pub for_peers: trellis_transport::Tls,
    pub expires_unix_seconds: i64,
    pub for_clients: TlsAcceptor,
}

impl Tls {
    /// Fails unless a peer that dials `peer_address` would trust the certificate: the mistake is this node's, and
    /// would otherwise show only in the logs of the others.
    pub fn load(files: &TlsFiles, peer_address: &str) -> Result<Self> {
        let pem = trellis_transport::Tls {
            certificate_pem: read(&files.certificate)?,
            key_pem: read(&files.key)?,
            authority_pem: read(&files.authority)?,
        };
        let unusable = |path: &Path| format!("cannot use {} for TLS", path.display());
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&pem.certificate_pem).collect();
        let chain = chain.with_context(|| unusable(&files.certificate))?;
        let (own, above) = chain.split_first().with_context(|| unusable(&files.certificate))?;
        let key = PrivateKeyDer::from_pem_slice(&pem.key_pem).ok().with_context(|| unusable(&files.key))?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&pem.authority_pem).flatten());
        #[allow(deprecated, reason = "the transport's choice, for the same reasons")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());

        let host = peer_address.rsplit_once(':').map_or(peer_address, |it| it.0).trim_matches(['[', ']']);
        WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone())
            .build()
            .with_context(|| unusable(&files.authority))?
            .verify_server_cert(own, above, &ServerName::try_from(host)?, &[], UnixTime::now())
            .with_context(|| {
                let certificate = files.certificate.display();
                format!("no peer would trust {certificate} for {host}; make another with `trellis cert node`")
            })?;
        let expires_unix_seconds =
            x509_parser::parse_x509_certificate(own)?.1.validity().not_after.timestamp();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .with_context(|| unusable(&files.key))?;
        server.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Self { for_peers: pem, expires_unix_seconds, for_clients: Arc::new(server).into() })
    }
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {} for TLS", path.display()))
}
