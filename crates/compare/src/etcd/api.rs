//! The few fields of etcd's gRPC API that a compare-and-swap and a change of leader need.

use std::net::SocketAddr;

use anyhow::Result;
use prost::Message;
use tonic::Request;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstCodec;

/// `Compare.CompareTarget.CREATE`
const CREATE_REVISION: i32 = 1;

#[derive(Message)]
struct Txn {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<Step>,
    #[prost(message, repeated, tag = "3")]
    failure: Vec<Step>,
}

/// Holds if the target equals the value.
#[derive(Message)]
struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(int64, optional, tag = "5")]
    create_revision: Option<i64>,
}

#[derive(Message)]
struct Step {
    #[prost(message, optional, tag = "1")]
    get: Option<Get>,
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
}

#[derive(Message)]
struct Get {
    #[prost(string, tag = "1")]
    key: String,
}

#[derive(Message)]
struct Put {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(string, tag = "2")]
    value: String,
}

#[derive(Message)]
struct TxnResponse {
    #[prost(bool, tag = "2")]
    succeeded: bool,
}

#[derive(Message)]
struct Header {
    #[prost(uint64, tag = "2")]
    member_id: u64,
}

#[derive(Message)]
struct Status {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(Message)]
struct MoveLeader {
    #[prost(uint64, tag = "1")]
    target: u64,
}

#[derive(Clone)]
pub struct Member(Grpc<Channel>);

impl Member {
    pub async fn connect(address: SocketAddr) -> Result<Self> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))?.tcp_nodelay(true);
        Ok(Self(Grpc::new(endpoint.connect().await?)))
    }

    /// Puts the shopper under the key if nobody is there, and otherwise reads who is. True if it was put.
    pub async fn claim(self, key: String, shopper: &str) -> Result<bool> {
        let txn = Txn {
            compare: vec![Compare { target: CREATE_REVISION, key: key.clone(), create_revision: Some(0) }],
            success: vec![Step { get: None, put: Some(Put { key: key.clone(), value: shopper.into() }) }],
            failure: vec![Step { get: Some(Get { key }), put: None }],
        };
        Ok(self.call::<_, TxnResponse>("/etcdserverpb.KV/Txn", txn).await?.succeeded)
    }

    /// Its own id, and its leader's.
    pub async fn ids(self) -> Result<(u64, u64)> {
        let status: Status = self.call("/etcdserverpb.Maintenance/Status", ()).await?;
        Ok((status.header.unwrap_or_default().member_id, status.leader))
    }

    pub async fn hand_lead_to(self, target: u64) -> Result<()> {
        self.call("/etcdserverpb.Maintenance/MoveLeader", MoveLeader { target }).await
    }

    async fn call<Q, A>(mut self, path: &'static str, request: Q) -> Result<A>
    where
        Q: Message + 'static,
        A: Message + Default + 'static,
    {
        self.0.ready().await?;
        let path = PathAndQuery::from_static(path);
        Ok(self.0.unary(Request::new(request), path, ProstCodec::default()).await?.into_inner())
    }
}
