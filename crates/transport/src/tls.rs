//! Mutual TLS 1.3, for the opening handshake and for inquiries.

use std::fmt::Display;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, RwLock};
use std::task::{Context, Poll, ready};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{Pem, StartError};

const BINDING_LABEL: &[u8] = b"EXPORTER-trellis-peer";

/// A value that only the two ends of one TLS session share.
pub(crate) type Binding = [u8; 32];

/// Clones share what a renewal replaces.
#[derive(Clone)]
pub struct Tls(Arc<RwLock<Credentials>>);

#[derive(Clone)]
struct Credentials {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

fn unusable<E: Display>(part: &'static str) -> impl Fn(E) -> StartError {
    move |error| StartError::Tls { part, reason: error.to_string() }
}

/// Without P-384. That has no fast code, and a server that has it takes it, whatever either side prefers.
pub fn provider() -> rustls::crypto::CryptoProvider {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but is small and builds quickly")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    provider
}

impl Credentials {
    fn load(pem: &Pem) -> Result<Self, StartError> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&pem.certificate).collect();
        let chain = chain.map_err(unusable("certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(&pem.key).map_err(unusable("key"))?;
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(&pem.authority) {
            roots.add(authority.map_err(unusable("authority"))?).map_err(unusable("authority"))?;
        }
        let roots = Arc::new(roots);
        let provider = Arc::new(provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(unusable("library"))?
            .with_client_cert_verifier(verifier.build().map_err(unusable("authority"))?)
            .with_single_cert(chain.clone(), key.clone_key())
            .map_err(unusable("certificate or key"))?;
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(unusable("library"))?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)
            .map_err(unusable("certificate or key"))?;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}

impl Tls {
    pub fn new(pem: &Pem) -> Result<Self, StartError> {
        Ok(Self(Arc::new(Credentials::load(pem)?.into())))
    }

    /// Holds for new connections. A failure changes nothing.
    pub fn renew(&self, pem: &Pem) -> Result<(), StartError> {
        *self.0.write().expect("nothing panics while holding it") = Credentials::load(pem)?;
        Ok(())
    }

    fn current(&self) -> Credentials {
        self.0.read().expect("nothing panics while holding it").clone()
    }

    pub(crate) async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
        address: &str,
    ) -> io::Result<(TlsStream<S>, Binding)> {
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let stream = self.current().connector.connect(name, socket).await?;
        let binding = stream.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None);
        Ok((stream.into(), binding.map_err(io::Error::other)?))
    }

    pub(crate) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<(TlsStream<S>, Binding)> {
        let stream = self.current().acceptor.accept(socket).await?;
        let binding = stream.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None);
        Ok((stream.into(), binding.map_err(io::Error::other)?))
    }
}

/// Ends each read with a TLS record. TLS would otherwise read ahead, into the packets that follow the handshake.
pub(crate) struct RecordReader<R> {
    socket: R,
    header: Vec<u8>,
    body_left: usize,
}

impl<R> RecordReader<R> {
    const HEADER: usize = 5;

    pub fn new(socket: R) -> Self {
        Self { socket, header: Vec::new(), body_left: 0 }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for RecordReader<R> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let wanted = if self.body_left > 0 { self.body_left } else { Self::HEADER - self.header.len() };
        let mut part = ReadBuf::new(out.initialize_unfilled_to(wanted.min(out.remaining())));
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut part))?;
        let count = part.filled().len();
        match self.body_left {
            0 => self.header.extend_from_slice(part.filled()),
            _ => self.body_left -= count,
        }
        if let [_, _, _, high, low] = self.header[..] {
            self.body_left = u16::from_be_bytes([high, low]).into();
            self.header.clear();
        }
        out.advance(count);
        Poll::Ready(Ok(()))
    }
}
