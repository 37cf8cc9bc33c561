//! Which names and web pages are a node's own. One that asks for no credentials refuses all others
//! (`trellis_security::refuse_pages`).

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use trellis_api::{Error, ErrorCode};
use trellis_security::{OwnSite, name_in, refuse_pages};

use crate::Config;
use crate::guard::Refusal;
use crate::map::ClusterMap;
use crate::node::Node;

pub struct Site {
    names: Vec<String>,
    /// Once it has a place in a cluster.
    node: Option<Arc<Node>>,
}

impl Site {
    pub fn of_config(config: &Config) -> Self {
        let members = config.members.iter().chain(&config.others).map(|member| &member.http);
        let addresses = members.chain(&config.join).chain(&config.listen.http).chain(&config.allowed_hosts);
        Self { names: addresses.map(|address| name_in(address)).collect(), node: None }
    }

    pub fn of_node(node: Arc<Node>) -> Self {
        Self { names: Self::of_config(node.membership.config()).names, node: Some(node) }
    }

    pub fn keep_pages_out(self, router: Router, refusal: Refusal) -> Router {
        let site = Arc::new(self);
        router.layer(from_fn(move |request: Request, next: Next| {
            let verdict = site.admit(&request);
            async move {
                match verdict {
                    Ok(()) => next.run(request).await,
                    Err(error) => refusal(error),
                }
            }
        }))
    }

    fn admit(&self, request: &Request) -> Result<(), Error> {
        refuse_pages(request, self).map_err(|reason| {
            let error = Error::new(ErrorCode::Forbidden, reason.to_string());
            if let Some(node) = &self.node { node.door().refuse(error) } else { error }
        })
    }
}

impl OwnSite for Site {
    fn has_name(&self, name: &str) -> bool {
        self.names.iter().any(|own| own == name)
    }

    fn has_console_at(&self, address: &str) -> bool {
        self.node.as_ref().is_some_and(|node| is_a_members_page(&node.map.borrow(), address))
    }
}

/// `typed` is the `host:port` of a page, as its user typed it.
pub fn is_a_members_page(map: &ClusterMap, typed: &str) -> bool {
    let local_port = typed.strip_prefix("localhost:");
    let is_same =
        |own: &str| typed == own || (local_port.is_some() && local_port == own.strip_prefix("127.0.0.1:"));
    map.members.values().any(|member| is_same(&member.http))
}
