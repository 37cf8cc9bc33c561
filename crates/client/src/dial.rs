//! One HTTP/2 connection to a node, with TLS and a credential if the cluster is secured.

use std::error::Error;
use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Uri};
use tonic::{Request, Status};
use tower::ServiceExt;
use trellis_api::{Access, CLUSTER_HEADER, ErrorCode};

use crate::received::{Counted, Received};

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const KEEP_ALIVE: Duration = Duration::from_secs(10);
const WINDOW_BYTES: u32 = 16 << 20;

pub type Channel = InterceptedService<tonic::transport::Channel, Headers>;

#[derive(Clone, Default)]
pub struct Headers {
    bearer: Option<AsciiMetadataValue>,
    cluster: Option<AsciiMetadataValue>,
}

fn bearer_of(access: &Access) -> Result<Option<AsciiMetadataValue>, Status> {
    let Some(text) = access.authorization() else { return Ok(None) };
    let mut value = AsciiMetadataValue::try_from(text).map_err(|_| {
        trellis_api::Error::new(ErrorCode::Unauthenticated, "the credential must be one line of text")
    })?;
    value.set_sensitive(true);
    Ok(Some(value))
}

impl Interceptor for Headers {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        for (name, value) in [("authorization", &self.bearer), (CLUSTER_HEADER, &self.cluster)] {
            if let Some(value) = value {
                request.metadata_mut().insert(name, value.clone());
            }
        }
        Ok(request)
    }
}

/// With the id of a `cluster`, a node of any other refuses every call on the connection.
pub(crate) async fn dial(address: &str, access: &Access, cluster: Option<&str>) -> Result<Channel, Status> {
    dial_counting(address, access, cluster, Received::default()).await
}

/// For a connection on which no pipeline pings the node.
pub(crate) async fn dial_unwatched(address: &str, access: &Access, cluster: &str) -> Result<Channel, Status> {
    let pinging = |it: Endpoint| it.http2_keep_alive_interval(KEEP_ALIVE).keep_alive_timeout(KEEP_ALIVE);
    connect(address, access, Some(cluster), Received::default(), pinging).await
}

pub(crate) async fn dial_counting(
    address: &str,
    access: &Access,
    cluster: Option<&str>,
    received: Received,
) -> Result<Channel, Status> {
    connect(address, access, cluster, received, |endpoint| endpoint).await
}

async fn connect(
    address: &str,
    access: &Access,
    cluster: Option<&str>,
    received: Received,
    adjust: fn(Endpoint) -> Endpoint,
) -> Result<Channel, Status> {
    let cluster = cluster.filter(|id| !id.is_empty()).and_then(|id| id.parse().ok());
    let headers = Headers { bearer: bearer_of(access)?, cluster };
    let mut endpoint = Endpoint::from_shared(access.url(address))
        .map(adjust)
        .map_err(|_| Status::unavailable(format!("{address} is not a host:port")))?
        .max_frame_size(WINDOW_BYTES / 4)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES);
    let failed = |error: tonic::transport::Error| {
        let cause = std::iter::successors(Some(&error as &dyn Error), |&error| error.source()).last();
        Status::unavailable(format!("cannot connect to {address} ({})", cause.unwrap_or(&error)))
    };
    if let Some(pem) = access.authority_pem() {
        let host = endpoint.uri().host().unwrap_or_default().trim_matches(['[', ']']);
        let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem)).domain_name(host);
        endpoint = endpoint.tls_config(tls.timeout(DIAL_TIMEOUT)).map_err(failed)?;
    }
    let connector = tower::service_fn(move |uri: Uri| {
        let (mut tcp, received) = (HttpConnector::new(), received.clone());
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(DIAL_TIMEOUT));
        async move {
            let (reading, writing) = tcp.oneshot(uri).await?.into_inner().into_split();
            let counted = tokio::io::join(Counted(reading, received), writing);
            Ok::<_, Box<dyn Error + Send + Sync>>(TokioIo::new(counted))
        }
    });
    Ok(InterceptedService::new(endpoint.connect_with_connector(connector).await.map_err(failed)?, headers))
}
