//! For measuring a node's other interfaces: calls travel by the owner's own means, and only pings by the stream.

use std::pin::Pin;
use std::sync::Arc;

use prost::Message;
use tokio::sync::mpsc;
use tonic::Status;
use trellis_api::lists_client::ListsClient;
use trellis_api::{Access, Member, Request, Requests, Response};

use crate::dial::{Channel, dial};
use crate::link::lists_client;
use crate::wire::Batch;

/// Called for each connection to a node. What it returns is dropped with that connection, and breaks it by ending,
/// with the reason.
pub type Carrier = Arc<dyn Fn(Consignment) -> Pin<Box<dyn Future<Output = String> + Send>> + Send + Sync>;

/// The pipeline's limit on calls under way bounds both channels.
pub struct Consignment {
    pub to: Destination,
    pub calls: mpsc::UnboundedReceiver<Request>,
    pub answers: mpsc::UnboundedSender<Response>,
}

#[derive(Clone)]
pub struct Destination {
    pub member: Arc<Member>,
    pub access: Access,
    /// The id of the cluster that it must belong to.
    pub cluster: String,
}

impl Destination {
    pub async fn dial(&self) -> Result<ListsClient<Channel>, Status> {
        dial(&self.member.grpc, &self.access, Some(&self.cluster)).await.map(lists_client)
    }
}

/// Gives a batch's calls to a carrier, and leaves its pings. `None` if it has none.
pub(crate) fn divert(batch: Batch, calls: &mpsc::UnboundedSender<Request>) -> Option<Batch> {
    let mut pings = Batch::default();
    for request in Requests::decode(batch.bytes()).expect("we have encoded it").requests {
        match request.call {
            // If the carrier has ended, so will the stream.
            Some(_) => drop(calls.send(request)),
            None => pings.push(request.tag, None),
        }
    }
    Some(pings).filter(|pings| !pings.bytes().is_empty())
}
