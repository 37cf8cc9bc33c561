//! Who may ask what of a secured node.
//!
//! A credential's signature is checked once, as an HTTP request or gRPC call arrives. What it grants is then held
//! against every operation at the door, which costs two comparisons and a prefix: so a pipeline or a watch loses
//! its rights the moment that they expire. A path that is not named here is for admins alone.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use tokio::time::Instant;
use trellis_api::{Error, ErrorCode, request};
use trellis_security::{Grant, Rights, Signer};

use crate::admission::{Account, HouseholdId};
use crate::call::Call;
use crate::door::{Door, Rendered};
use crate::node::Node;

#[derive(Debug, PartialEq)]
enum Audience {
    Anyone,
    /// The door judges each operation, expiry included. A client whose stream was refused as a whole could not
    /// tell which of its requests had run.
    Operations,
    /// Whoever has any credential that is still good.
    Clients,
    Holders(Rights),
}

fn audience(path: &str) -> Audience {
    let is_under = |prefixes: &[&str]| prefixes.iter().any(|prefix| path.starts_with(prefix));
    match path {
        "/" | "/livez" | "/readyz" | "/readyz/ordered" | "/openapi.json" | "/console" => Audience::Anyone,
        _ if is_under(&["/console/", "/grpc.health.", "/grpc.reflection."]) => Audience::Anyone,
        _ if is_under(&["/v1/lists/", "/v1/counters/", "/trellis.v1.Lists/", "/trellis.v1.Counters/"]) => {
            Audience::Operations
        }
        "/v1/calls" => Audience::Operations,
        "/trellis.v1.Cluster/GetMap" => Audience::Clients,
        "/metrics" => Audience::Holders(Rights::Monitor),
        _ => Audience::Holders(Rights::Admin),
    }
}

/// Words an error in the server's protocol.
pub type Refusal = fn(Error) -> Response;

/// Puts the guard before every route. A node that is not secured only keeps web pages out.
pub fn protect(router: Router, node: Arc<Node>, refusal: Refusal) -> Router {
    if node.signer.is_none() {
        return crate::site::Site::of_node(node).keep_pages_out(router, refusal);
    }
    router.layer(from_fn_with_state((node, refusal), guard))
}

async fn guard(
    State((node, refusal)): State<(Arc<Node>, Refusal)>,
    mut request: Request,
    next: Next,
) -> Response {
    let signer = node.signer.as_ref().expect("only a secured node has a guard");
    match admit(signer, node.clock().wall_micros / 1000, &mut request) {
        Ok(()) => next.run(request).await,
        Err(error) => refusal(node.door().refuse(error)),
    }
}

pub fn admit(signer: &Signer, now_unix_millis: u64, request: &mut Request) -> Result<(), Error> {
    let audience = audience(request.uri().path());
    if audience == Audience::Anyone {
        return Ok(());
    }
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let bearer =
        header.and_then(|text| text.split_once(' ')).filter(|it| it.0.eq_ignore_ascii_case("bearer"));
    let (_, credential) = bearer.ok_or_else(missing)?;
    let grant =
        signer.open(credential.trim(), now_unix_millis).map_err(|it| unauthenticated(&it.to_string()))?;
    if audience != Audience::Operations && grant.has_expired(now_unix_millis) {
        return Err(expired());
    }
    if let Audience::Holders(rights) = audience
        && !grant.includes(rights)
    {
        return Err(lacking(rights));
    }
    request.extensions_mut().insert(Arc::new(grant));
    Ok(())
}

/// Who pays for a request that the guard has let in. `None` if it has no credential that is still good.
pub fn household(node: &Node, request: &Request) -> Option<HouseholdId> {
    let unlimited = match audience(request.uri().path()) {
        Audience::Operations | Audience::Clients => HouseholdId::UNLIMITED,
        Audience::Anyone | Audience::Holders(_) => HouseholdId::OPERATORS,
    };
    if node.signer.is_none() {
        return Some(unlimited);
    }
    let grant = request.extensions().get::<Arc<Grant>>()?;
    (!grant.has_expired(node.clock().wall_micros / 1000)).then(|| match grant.prefix() {
        "" if grant.rights() == Rights::Monitor => HouseholdId::MONITORS,
        "" => unlimited,
        prefix => HouseholdId::of_prefix(prefix),
    })
}

/// The client behind one HTTP request or gRPC call, at the node that it asked.
#[derive(Clone)]
pub struct Caller {
    pub node: Arc<Node>,
    pub account: Account,
    /// When it stops waiting for an answer, if it has said so.
    pub deadline: Option<Instant>,
    grant: Option<Arc<Grant>>,
}

impl Caller {
    /// Counts the error, if the request could not be read.
    pub async fn ask(&self, request: Result<request::Call, Error>) -> Result<Rendered, Error> {
        let door = self.door();
        door.ask(request.map_err(|error| door.refuse(error))?, &self.account, self.deadline).await
    }

    pub fn door(&self) -> Door<'_> {
        self.node.door().showing(self.grant.as_deref())
    }
}

impl FromRequestParts<Arc<Node>> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> Result<Self, Infallible> {
        let account = parts.extensions.remove().expect("the listener has admitted the call");
        Ok(Self { node: node.clone(), account, deadline: None, grant: parts.extensions.remove() })
    }
}

/// Whether a secured node may run this call for a caller with this grant.
pub fn judge(grant: Option<&Grant>, call: &Call, now_unix_millis: u64) -> Result<(), Error> {
    let grant = grant.ok_or_else(missing)?;
    let needed = if call.may_take_effect() { Rights::Write } else { Rights::Read };
    if grant.has_expired(now_unix_millis) {
        Err(expired())
    } else if !grant.includes(needed) {
        Err(lacking(needed))
    } else if !grant.covers(call.key.name()) {
        let message = format!("the credential is only for names that start with {:?}", grant.prefix());
        Err(Error::new(ErrorCode::Forbidden, message + "; use one of those, or another credential"))
    } else {
        Ok(())
    }
}

fn unauthenticated(message: &str) -> Error {
    Error::new(ErrorCode::Unauthenticated, message)
}

fn missing() -> Error {
    unauthenticated("send a credential from `trellis credential`, as `Authorization: Bearer …`")
}

fn expired() -> Error {
    unauthenticated("the credential has expired; get a new one")
}

fn lacking(rights: Rights) -> Error {
    let rights = format!("{rights:?}").to_lowercase();
    Error::new(ErrorCode::Forbidden, format!("this needs {rights} rights; use a credential that has them"))
}

#[test]
fn a_path_that_nobody_thought_of_is_for_admins() {
    for path in ["/v1/status", "/v1/status/lists/a", "/v1/admin/vouch", "/v1/new", "/consoles", "//livez"] {
        assert_eq!(audience(path), Audience::Holders(Rights::Admin), "{path}");
    }
}
