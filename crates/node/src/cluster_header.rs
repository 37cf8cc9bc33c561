//! The `trellis-cluster` header: every answer names this node's cluster, and a call that names another is refused.
//!
//! An address can pass to a node of another cluster, such as a rehearsed restore. A token would be refused there, but a
//! call without one would be acknowledged, and then be missing from the cluster that its client meant.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use trellis_api::CLUSTER_HEADER;

use crate::errors;
use crate::guard::Refusal;
use crate::node::Node;

/// It goes outside the guard. Another cluster's credential would get `unauthenticated` there, and its client would
/// give up instead of asking the next node.
pub fn check(router: Router, node: Arc<Node>, refusal: Refusal) -> Router {
    // A process stays in one cluster for life.
    let own = node.map.borrow().charter.id.to_string().try_into().expect("an id is hexadecimal");
    router.layer(from_fn_with_state((node, own, refusal), check_call))
}

async fn check_call(
    State((node, own, refusal)): State<(Arc<Node>, HeaderValue, Refusal)>,
    request: Request,
    next: Next,
) -> Response {
    let is_ours =
        request.headers().get_all(CLUSTER_HEADER).iter().all(|named| named.is_empty() || named == own);
    let mut response = if is_ours {
        next.run(request).await
    } else {
        let cluster = node.map.borrow().charter.id;
        refusal(node.door().refuse(errors::other_cluster(cluster)))
    };
    response.headers_mut().insert(CLUSTER_HEADER, own);
    response
}
