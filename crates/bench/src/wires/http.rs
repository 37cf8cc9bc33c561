//! One connection of HTTP/1.1.

use std::sync::Arc;

use anyhow::{Context, Result};
use http_body_util::BodyExt;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use hyper::{HeaderMap, Method};
use hyper_util::rt::TokioIo;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use trellis_api::{Access, CLUSTER_HEADER, Request};
use trellis_security::name_in;

use super::{Queue, json, not_carried};

pub fn connector(access: &Access) -> Result<Option<TlsConnector>> {
    let Some(pem) = access.authority_pem() else { return Ok(None) };
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        roots.add(certificate?)?;
    }
    #[allow(deprecated, reason = "it is what the nodes use")]
    let config = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Some(Arc::new(config).into()))
}

/// Like one of a pool, it connects for its first call, and again if the node has closed it for being idle.
pub async fn serve(queue: Arc<Queue>, tls: Option<TlsConnector>) -> Result<()> {
    let (to, mut headers, mut connection) = (&queue.to, HeaderMap::new(), None::<SendRequest<String>>);
    headers.insert(HOST, to.member.http.parse()?);
    headers.insert(CLUSTER_HEADER, to.cluster.parse()?);
    headers.insert(CONTENT_TYPE, "application/json".parse()?);
    if let Some(credential) = to.access.authorization() {
        headers.insert(AUTHORIZATION, credential.parse()?);
    }
    while let Some(Request { tag, call }) = queue.next().await {
        let Some((path, body, read)) = call.as_ref().and_then(json::request) else {
            queue.answer(tag, Err(not_carried()));
            continue;
        };
        let method = if body.is_empty() { Method::GET } else { Method::POST };
        let mut request = hyper::Request::builder().method(method).uri(path).body(body)?;
        request.headers_mut().clone_from(&headers);
        if let Some(sender) = &mut connection
            && sender.ready().await.is_err()
        {
            connection = None;
        }
        let sender = match &mut connection {
            Some(sender) => sender,
            None => connection.insert(connect(&to.member.http, tls.as_ref()).await?),
        };
        let (head, body) = sender.send_request(request).await?.into_parts();
        let read = if head.status.is_success() { read } else { json::error };
        queue.answer(tag, Ok(read(&body.collect().await?.to_bytes()).context("an answer is malformed")?));
    }
    Ok(())
}

async fn connect(address: &str, tls: Option<&TlsConnector>) -> Result<SendRequest<String>> {
    let socket = TcpStream::connect(address).await.with_context(|| format!("cannot connect to {address}"))?;
    socket.set_nodelay(true)?;
    match tls {
        Some(tls) => speak(tls.connect(ServerName::try_from(name_in(address))?, socket).await?).await,
        None => speak(socket).await,
    }
}

async fn speak(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Result<SendRequest<String>> {
    let (sender, connection) = handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender)
}
