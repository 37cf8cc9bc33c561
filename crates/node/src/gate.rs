//! What every HTTP request and gRPC call passes before it is routed, in this order: is it meant for this cluster, who
//! asks, and has that household room for it.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::{HeaderName, HeaderValue};
use axum::response::Response;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use trellis_api::{Error, ErrorCode};

use crate::admission::Lease;
use crate::errors;
use crate::guard::{self, Caller};
use crate::listener::Arrival;
use crate::node::Node;
use crate::site::Site;

const CLUSTER_HEADER: HeaderName = HeaderName::from_static(trellis_api::CLUSTER_HEADER);

pub struct Gate {
    pub node: &'static Node,
    cluster: HeaderValue,
    site: Site,
}

impl Gate {
    pub fn new(node: Arc<Node>) -> Self {
        // A process stays in one cluster for life. Static values have no count of references for threads to fight over.
        let cluster = HeaderValue::from_static(node.map.borrow().charter.id.to_string().leak());
        Self {
            cluster,
            site: Site::of_node(node.clone()),
            node: Box::leak::<'static>(Box::new(node)) as &Arc<Node>,
        }
    }

    /// An address can pass to a node of another cluster, such as a rehearsed restore. A token would be refused there, but
    /// a call without one would be acknowledged, and then be missing from the cluster that its client meant.
    ///
    /// It comes before [`Self::admit`]. Another cluster's credential would get `unauthenticated` there, and its client
    /// would give up instead of asking the next node.
    pub fn check_cluster(&self, request: &Request) -> Result<(), Error> {
        if request.headers().get_all(CLUSTER_HEADER).iter().all(|it| it.is_empty() || it == self.cluster) {
            return Ok(());
        }
        let cluster = self.node.map.borrow().charter.id;
        Err(self.node.door().refuse(errors::other_cluster(cluster)))
    }

    pub fn name_cluster(&self, response: &mut Response) {
        response.headers_mut().insert(CLUSTER_HEADER, self.cluster.clone());
    }

    /// If the request's token fits none of the identity provider's keys at hand, a wait for newer ones.
    pub fn await_keys(&self, request: &Request, arrival: &Arrival) -> Option<BoxFuture<'static, ()>> {
        let signer = self.node.signer.as_ref()?;
        let provider = signer.provider().filter(|it| it.is_current() == Some(false))?;
        let refusal = guard::admit(signer, arrival.verified(), self.unix_millis()?, request).err()?;
        (refusal.code() == ErrorCode::NoReplica).then(|| crate::provider_keys::await_fetch(provider).boxed())
    }

    /// The time by which credentials expire, if the node takes any.
    pub fn unix_millis(&self) -> Option<u64> {
        self.node.signer.is_some().then(|| self.node.clock().wall_micros / 1000)
    }

    /// A node that is not secured only keeps web pages out.
    pub fn admit(&self, request: &Request, arrival: &Arrival) -> Result<Caller, Error> {
        let admit = || {
            let (grant, household) = match &self.node.signer {
                Some(signer) => {
                    let now = self.node.clock().wall_micros / 1000;
                    let grant = guard::admit(signer, arrival.verified(), now, request)?;
                    let good = grant.as_deref().filter(|grant| !grant.has_expired(now));
                    let household = good.map(|grant| guard::household(Some(grant), request));
                    (grant, household)
                }
                None => self.site.admit(request).map(|()| (None, Some(guard::household(None, request))))?,
            };
            let lease = grant.map(|grant| Lease::new(grant, household));
            lease.iter().for_each(|lease| arrival.call.show(lease.clone()));
            Ok(Caller::new(self.node, arrival.admit(household, request)?, lease))
        };
        admit().map_err(|error| self.node.door().refuse(error))
    }
}
