//! Mutual TLS 1.3. The handshake is asynchronous; after it the session is driven by hand, so that a sender
//! can encrypt and write on its own thread.

use std::fmt::Display;
use std::io::{self, BufRead, IoSlice, Write};
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::frame::Decoder;
use crate::{StartError, Tls};

const BINDING_LABEL: &[u8] = b"EXPORTER-trellis-peer";

/// A value that only the two ends of one TLS session share.
pub(crate) type Binding = [u8; 32];

pub(crate) struct Credentials {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

fn unusable<E: Display>(part: &'static str) -> impl Fn(E) -> StartError {
    move |error| StartError::Tls { part, reason: error.to_string() }
}

impl Credentials {
    pub fn load(tls: &Tls) -> Result<Self, StartError> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&tls.certificate_pem).collect();
        let chain = chain.map_err(unusable("certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(&tls.key_pem).map_err(unusable("key"))?;
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(&tls.authority_pem) {
            roots.add(authority.map_err(unusable("authority"))?).map_err(unusable("authority"))?;
        }
        let roots = Arc::new(roots);
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange, but is small and builds quickly"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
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

    pub async fn connect(
        &self,
        socket: TcpStream,
        address: &str,
    ) -> io::Result<(TlsStream<TcpStream>, Binding)> {
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let stream = self.connector.connect(name, socket).await?;
        let binding = stream.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None);
        Ok((stream.into(), binding.map_err(io::Error::other)?))
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<(TlsStream<TcpStream>, Binding)> {
        let stream = self.acceptor.accept(socket).await?;
        let binding = stream.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None);
        Ok((stream.into(), binding.map_err(io::Error::other)?))
    }
}

pub(crate) struct Session(Box<rustls::Connection>);

impl Session {
    pub fn detach(stream: TlsStream<TcpStream>) -> (TcpStream, Self) {
        let (socket, session) = match stream {
            TlsStream::Client(stream) => {
                let (socket, session) = stream.into_inner();
                (socket, session.into())
            }
            TlsStream::Server(stream) => {
                let (socket, session) = stream.into_inner();
                (socket, session.into())
            }
        };
        (socket, Self(Box::new(session)))
    }

    /// Takes as many bytes as its bounded buffer has room for.
    pub fn encrypt(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.0.writer().write_vectored(slices)
    }

    pub fn flush(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while self.0.wants_write() {
            self.0.write_tls(socket)?;
        }
        Ok(())
    }

    pub fn decrypt(&mut self, mut encrypted: &[u8], decoder: &mut Decoder) -> io::Result<()> {
        loop {
            let mut plain = self.0.reader();
            while let Ok(bytes @ [_, ..]) = plain.fill_buf() {
                decoder.room().extend_from_slice(bytes);
                let count = bytes.len();
                plain.consume(count);
            }
            if encrypted.is_empty() {
                return Ok(());
            }
            if self.0.read_tls(&mut encrypted)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.0
                .process_new_packets()
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        }
    }
}
