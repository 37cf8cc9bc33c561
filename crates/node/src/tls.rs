//! A node's certificate, and the TLS in front of its HTTP and gRPC servers. The transport does its own.
//!
//! Files that peers or clients would refuse are refused here, at the start or at a reload. The mistake is this node's,
//! and would otherwise show only in the logs of the others.

use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};

use anyhow::{Context, Result, ensure};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{Acceptor, ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{RootCertStore, ServerConfig};
use serde::Deserialize;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use trellis_map::Member;
use trellis_transport::Pem;

/// PEM files. With them, peers and clients must speak TLS, and clients must show credentials.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
    pub authority: PathBuf,
}

/// Clones share what a reload replaces.
#[derive(Clone)]
pub struct Tls {
    pub for_peers: trellis_transport::Tls,
    pub for_clients: TlsAcceptor,
    shown: Arc<Shown>,
}

#[derive(Debug)]
struct Shown(RwLock<Certificate>);

#[derive(Debug)]
struct Certificate {
    with_key: Arc<CertifiedKey>,
    expires_unix_seconds: i64,
}

/// Shakes hands with clients. P-384 would take several times the CPU, so only those get it that offer nothing else.
#[derive(Clone)]
pub struct TlsAcceptor {
    usual: Arc<ServerConfig>,
    with_p384: Arc<ServerConfig>,
}

impl TlsAcceptor {
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> std::io::Result<TlsStream<S>> {
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let offered = start.client_hello().named_groups().unwrap_or_default();
        let is_usual = self.usual.crypto_provider().kx_groups.iter().any(|it| offered.contains(&it.name()));
        start.into_stream(if is_usual { &self.usual } else { &self.with_p384 }.clone()).await
    }
}

impl Tls {
    pub fn load(files: &TlsFiles, me: &Member) -> Result<Self> {
        let (pem, certificate) = read_and_check(files, me)?;
        let shown = Arc::new(Shown(certificate.into()));
        let server = |provider| -> Result<_> {
            let mut server = ServerConfig::builder_with_provider(provider)
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_no_client_auth()
                .with_cert_resolver(shown.clone());
            server.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
            Ok(Arc::new(server))
        };
        let (usual, with_p384) = (server(provider())?, server(provider_with_p384())?);
        Ok(Self {
            for_peers: trellis_transport::Tls::new(&pem)?,
            for_clients: TlsAcceptor { usual, with_p384 },
            shown,
        })
    }

    /// Holds for new connections. A failure changes nothing.
    pub fn reload(&self, files: &TlsFiles, me: &Member) -> Result<()> {
        let (pem, certificate) = read_and_check(files, me)?;
        self.for_peers.renew(&pem)?;
        *self.shown.0.write().expect("a panic ends the process") = certificate;
        Ok(())
    }

    /// Of the first in the chain to expire, the authority included.
    pub fn expires_unix_seconds(&self) -> i64 {
        self.shown.0.read().expect("a panic ends the process").expires_unix_seconds
    }
}

impl ResolvesServerCert for Shown {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().expect("a panic ends the process").with_key.clone())
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(trellis_transport::crypto_provider())
}

#[allow(deprecated, reason = "the transport's choice, for the same reasons")]
fn provider_with_p384() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn read_and_check(files: &TlsFiles, me: &Member) -> Result<(Pem, Certificate)> {
    let pem = Pem {
        certificate: read(&files.certificate)?,
        key: read(&files.key)?,
        authority: read(&files.authority)?,
    };
    let (name, now) = (files.certificate.display(), UnixTime::now());
    let chain = certificates(&pem.certificate).with_context(|| unusable(&files.certificate))?;
    let authorities = certificates(&pem.authority).with_context(|| unusable(&files.authority))?;
    let mut roots = RootCertStore::empty();
    authorities
        .iter()
        .try_for_each(|it| roots.add(it.clone()))
        .with_context(|| unusable(&files.authority))?;
    let (own, above, roots) = (&chain[0], &chain[1..], Arc::new(roots));

    let as_server = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider()).build()?;
    for (who, address) in [("peer", &me.peer), ("client", &me.http), ("client", &me.grpc)] {
        let host = address.rsplit_once(':').map_or(&**address, |it| it.0).trim_matches(['[', ']']);
        as_server.verify_server_cert(own, above, &ServerName::try_from(host)?, &[], now).with_context(|| {
            format!("no {who} would trust {name} for {host}; make another with `trellis cert node`, or append the intermediates that it lacks")
        })?;
    }
    let as_client = WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?;
    as_client.verify_client_cert(own, above, now).with_context(|| {
        format!(
            "no peer would take {name} from a node that dials it; it must allow both server and client use"
        )
    })?;
    // Rustls overlooks the dates of an authority, but OpenSSL's clients do not.
    let expires_unix_seconds = first_expiry(&[&chain[..], &authorities].concat())?;
    ensure!(
        expires_unix_seconds >= now.as_secs() as i64,
        "the authority in {} that signed {name} has expired",
        files.authority.display()
    );

    let key = PrivateKeyDer::from_pem_slice(&pem.key).ok().context("it holds no unencrypted private key");
    let with_key = CertifiedKey::from_der(chain, key.with_context(|| unusable(&files.key))?, &provider())
        .with_context(|| format!("{} with {name}", unusable(&files.key)))?;
    Ok((pem, Certificate { with_key: with_key.into(), expires_unix_seconds }))
}

fn certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
    ensure!(!all.is_empty(), "it holds no PEM certificate");
    Ok(all)
}

/// Follows the issuers up from the first certificate. Of several with one name, the longest-lived counts.
fn first_expiry(certificates: &[CertificateDer]) -> Result<i64> {
    let parsed = certificates.iter().map(|it| Ok(x509_parser::parse_x509_certificate(it)?.1));
    let all = parsed.collect::<Result<Vec<_>>>()?;
    let path = std::iter::successors(all.first(), |below| {
        let issuers = all[1..].iter().filter(|it| it.subject() == below.issuer());
        issuers.max_by_key(|it| it.validity().not_after)
    });
    path.take(all.len())
        .map(|it| it.validity().not_after.timestamp())
        .min()
        .context("there is no certificate")
}

fn unusable(path: &Path) -> String {
    format!("cannot use {} for TLS", path.display())
}

fn read(path: &Path) -> Result<Vec<u8>> {
    trellis_security::read_pem(path)
        .map(String::into_bytes)
        .with_context(|| format!("cannot read {} for TLS", trellis_security::redacted(path.display())))
}
