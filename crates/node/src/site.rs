//! Which names and web pages are a node's own. One that asks for no credentials refuses all others
//! (`trellis_security::refuse_pages`).

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::http::header::ORIGIN;
use axum::middleware::{Next, from_fn};
use trellis_api::{Error, ErrorCode};
use trellis_security::{FromAPage, OwnSite, name_in, refuse_pages};

use crate::Config;
use crate::map::ClusterMap;
use crate::node::Node;

/// Words an error in the server's protocol.
pub type Refusal = fn(Error) -> axum::response::Response;

pub struct Site {
    names: Vec<String>,
    origins: Vec<String>,
    /// Once it has a place in a cluster.
    node: Option<Arc<Node>>,
}

impl Site {
    pub fn of_config(config: &Config) -> Self {
        let members = config.members.iter().chain(&config.others).map(|member| &member.http);
        let addresses = members.chain(&config.join).chain(&config.listen.http).chain(&config.allowed_hosts);
        let names = addresses.map(|address| name_in(address)).collect();
        Self { names, origins: config.allowed_origins.clone(), node: None }
    }

    pub fn of_node(node: Arc<Node>) -> Self {
        Self { node: Some(node.clone()), ..Self::of_config(node.membership.config()) }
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

    pub fn admit(&self, request: &Request) -> Result<(), Error> {
        let is_invited = || request.headers().get(ORIGIN).is_some_and(|it| is_among(&self.origins, it));
        match refuse_pages(request, self) {
            Err(FromAPage::ForeignPage) if is_invited() => Ok(()),
            verdict => verdict.map_err(|reason| Error::new(ErrorCode::Forbidden, reason.to_string())),
        }
    }
}

pub fn is_among(allowed: &[String], origin: &HeaderValue) -> bool {
    allowed.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(origin.as_bytes()))
}

/// Whether a browser could name a page's origin so.
pub fn is_origin(text: &str) -> bool {
    text.split_once("://").is_some_and(|(scheme, address)| {
        let has_usual_port = matches!(
            (scheme, address.rsplit_once(':')),
            ("http", Some((_, "80"))) | ("https", Some((_, "443")))
        );
        let is_host = address.parse::<axum::http::uri::Authority>().is_ok() && !address.contains(['*', '@']);
        !scheme.is_empty() && is_host && !has_usual_port
    })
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

#[test]
fn an_allowed_origin_is_written_as_a_browser_sends_it() {
    assert!(
        ["https://app.example", "http://localhost:3000", "capacitor://localhost"].into_iter().all(is_origin)
    );
    let others =
        ["*", "null", "app.example", "https://app.example/", "https://*.example", "https://a:443", "http://"];
    assert!(!others.into_iter().any(is_origin));
}
