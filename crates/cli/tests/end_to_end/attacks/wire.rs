//! The attacker's tools: TLS and HTTP/2 with none of a client library's manners.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use prost::Message;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// As much as a client may leave unread.
pub const OPEN_WINDOW: u32 = 64 << 20;

/// One port of a node, and the credential to show there.
#[derive(Clone)]
pub struct Port {
    pub address: SocketAddr,
    pub credential: Option<String>,
    tls: ClientConfig,
}

impl Port {
    pub fn new(address: SocketAddr, authority_pem: &[u8], credential: Option<String>) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(authority_pem).flatten());
        #[allow(deprecated, reason = "the node's choice")]
        let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()));
        let tls = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
        Self { address, credential, tls: tls.with_no_client_auth() }
    }

    pub async fn tls(&self, protocol: &str) -> Result<TlsStream<TcpStream>> {
        let (socket, mut config) = (TcpStream::connect(self.address).await?, self.tls.clone());
        socket.set_nodelay(true)?;
        config.alpn_protocols = vec![protocol.into()];
        Ok(TlsConnector::from(Arc::new(config)).connect(self.address.ip().into(), socket).await?)
    }

    /// The first bytes of a handshake, which make the server sign its half.
    pub fn client_hello(&self) -> Result<Vec<u8>> {
        let mut hello = Vec::new();
        ClientConnection::new(Arc::new(self.tls.clone()), self.address.ip().into())?.write_tls(&mut hello)?;
        Ok(hello)
    }

    /// With a `window` of zero, no answer's body can be sent.
    pub async fn http2(&self, window: u32) -> Result<Http2> {
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(window).initial_connection_window_size(OPEN_WINDOW);
        builder.max_concurrent_reset_streams(1 << 20).max_local_error_reset_streams(None);
        let (requests, connection) = builder.handshake(self.tls("h2").await?).await?;
        tokio::spawn(connection);
        Ok(Http2 { requests, address: self.address, credential: self.credential.clone() })
    }

    /// The head of an HTTP/1 request, without the empty line that ends it.
    pub fn head(&self, method: &str, path: &str) -> String {
        let credential = self.credential.as_deref().unwrap_or_default();
        format!(
            "{method} {path} HTTP/1.1\r\nhost: {}\r\nauthorization: Bearer {credential}\r\n",
            self.address
        )
    }
}

#[derive(Clone)]
pub struct Http2 {
    requests: SendRequest<Bytes>,
    address: SocketAddr,
    pub credential: Option<String>,
}

pub type Call = (ResponseFuture, SendStream<Bytes>);

impl Http2 {
    async fn open(&mut self, method: &str, path: &str, content_type: &str) -> Result<Call> {
        let mut request =
            http::Request::builder().method(method).uri(format!("https://{}{path}", self.address));
        if let Some(credential) = &self.credential {
            request = request.header("authorization", format!("Bearer {credential}"));
        }
        let request = request.header("content-type", content_type).body(())?;
        std::future::poll_fn(|context| self.requests.poll_ready(context)).await?;
        Ok(self.requests.send_request(request, method == "GET")?)
    }

    pub async fn get(&mut self, path: &str) -> Result<ResponseFuture> {
        Ok(self.open("GET", path, "application/json").await?.0)
    }

    /// A gRPC call that has sent nothing yet.
    pub async fn stream(&mut self, method: &str) -> Result<Call> {
        self.open("POST", method, "application/grpc").await
    }

    pub async fn call(&mut self, method: &str, message: &impl Message) -> Result<ResponseFuture> {
        let (response, mut body) = self.stream(method).await?;
        body.send_data(framed(message), true)?;
        Ok(response)
    }
}

pub fn framed(message: &impl Message) -> Bytes {
    [&[0][..], &(message.encoded_len() as u32).to_be_bytes(), &message.encode_to_vec()].concat().into()
}

/// Sends no faster than the node takes it.
pub async fn send(body: &mut SendStream<Bytes>, mut bytes: Bytes) -> Result<()> {
    while !bytes.is_empty() {
        body.reserve_capacity(bytes.len());
        let room = std::future::poll_fn(|context| body.poll_capacity(context)).await;
        let room = room.ok_or_else(|| anyhow::anyhow!("the stream has ended"))??;
        body.send_data(bytes.split_to(room.min(bytes.len())), false)?;
    }
    Ok(())
}

/// Reads an answer to its end.
pub async fn discard(response: ResponseFuture) -> Result<()> {
    let mut body = response.await?.into_body();
    while let Some(chunk) = body.data().await {
        body.flow_control().release_capacity(chunk?.len())?;
    }
    Ok(())
}
