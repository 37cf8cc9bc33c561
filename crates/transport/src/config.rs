//! What the transport needs from the node around it.

use std::sync::Arc;

use trellis_format::Formats;
use trellis_mesh::{Condition, NodeId, Peers, Quality, Region};

use crate::Frame;

/// Not `Debug`, so that the secret stays out of logs.
#[derive(Clone)]
pub struct Config {
    /// Only nodes that give the same text shake hands, so it must name the cluster's id.
    pub cluster: String,
    /// Only nodes that have one of these in common shake hands.
    pub formats: Formats,
    pub node: NodeId,
    /// How this node names itself to the proxy.
    pub name: String,
    pub region: Region,
    /// How many regions the cluster has.
    pub regions: usize,
    /// Whoever proves that it knows this is a member.
    pub secret: Vec<u8>,
    pub tls: Option<crate::Tls>,
    /// Dial every peer through this HTTP `CONNECT` proxy, given as `host:port`.
    pub proxy: Option<String>,
}

/// The certificate must name the host in this node's peer address, for server and client use.
#[derive(Clone)]
pub struct Pem {
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
    pub authority: Vec<u8>,
}

/// The rest of the node. It is called on the transport's threads, and must never block them.
pub trait Shell: Send + Sync + 'static {
    fn receive(&self, frame: Frame);

    /// Takes frames that have arrived together.
    fn receive_all(&self, frames: &[Frame]) {
        frames.iter().for_each(|frame| self.receive(frame.clone()));
    }

    /// The thread that reads packets has run out of them. The one exception to the rule: sleeping here
    /// for a millisecond or two lets it read more with each wake-up.
    fn before_waiting(&self) {}

    /// Replies to [`Inquirer::ask`](crate::Inquirer::ask). Anyone may have sent the question.
    fn answer(&self, _question: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    fn peers_changed(&self, peers: &Arc<Peers>);

    /// The direct link to a neighbour has turned bad or sound, or the way round a bad one has changed.
    fn link_changed(&self, _node: NodeId, _quality: Quality, _relays: &[NodeId]) {}

    /// Asked about every 100 ms.
    fn condition(&self) -> Condition;
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the {part} for TLS between nodes is unusable: {reason}")]
    Tls { part: &'static str, reason: String },
    #[error("cannot listen for peers on {address} over UDP: {reason}")]
    Udp { address: std::net::SocketAddr, reason: std::io::Error },
    #[error("cannot start the transport: {0}")]
    Io(#[from] std::io::Error),
}
