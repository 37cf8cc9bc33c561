//! The blocking HTTP client with which tools and nodes call a node, secured or not.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use ureq::http::{Response, StatusCode};
use ureq::tls::{PemItem, RootCerts, TlsConfig};
use ureq::typestate::{WithBody, WithoutBody};
use ureq::{Agent, Body, RequestBuilder};

use crate::Access;

/// Ignores proxies named in the environment, follows no redirect, and treats every status as an answer.
#[derive(Clone)]
pub struct Http {
    agent: Agent,
    access: Access,
}

/// An answer that is no success.
#[derive(Debug, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Refused {
    pub status: StatusCode,
    pub code: String,
    pub message: String,
}

#[derive(Deserialize)]
struct Failure {
    error: Explanation,
}

#[derive(Deserialize)]
struct Explanation {
    code: String,
    message: String,
}

impl Http {
    /// `timeout` is for a whole request with its answer.
    pub fn new(access: &Access, timeout: Duration) -> Result<Self> {
        let mut roots = Vec::new();
        for item in ureq::tls::parse_pem(access.authority_pem().unwrap_or_default()) {
            if let PemItem::Certificate(root) = item.context("the authority's certificate is damaged")? {
                roots.push(root);
            }
        }
        #[allow(deprecated, reason = "the transport's choice, for the same reasons")]
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(rustls::crypto::ring::default_provider().into())
            .root_certs(RootCerts::from(roots));
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_global(Some(timeout))
            .tls_config(tls.build());
        Ok(Self { agent: config.build().into(), access: access.clone() })
    }

    /// `address` is a `host:port`, and `path` starts with a slash.
    pub fn get(&self, address: &str, path: &str) -> RequestBuilder<WithoutBody> {
        self.authorize(self.agent.get(self.access.url(address) + path))
    }

    pub fn post(&self, address: &str, path: &str) -> RequestBuilder<WithBody> {
        self.authorize(self.agent.post(self.access.url(address) + path))
    }

    /// The body of a success. Anything else is an error, in the node's own words if it has any.
    pub fn body(response: Response<Body>) -> Result<Body, Refused> {
        let (head, mut body) = response.into_parts();
        if head.status.is_success() {
            return Ok(body);
        }
        let (code, message) = match body.read_json() {
            Ok(Failure { error }) => (error.code, error.message),
            Err(_) => (head.status.to_string(), "the answer is not from Trellis".to_owned()),
        };
        Err(Refused { status: head.status, code, message })
    }

    fn authorize<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        match self.access.authorization() {
            Some(value) => request.header("authorization", value),
            None => request,
        }
    }
}
