//! Who may ask what of a secured node.
//!
//! A credential's signature is checked when a connection first shows it. What it grants is then held
//! against every operation at the door, which costs two comparisons and a prefix: so a pipeline or a watch loses
//! its rights the moment that they expire. Any other request is judged anew before each of its steps.
//! A path that is not named here is for admins alone.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Request};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use futures_util::StreamExt;
use tokio::time::Instant;
use trellis_api::{Error, ErrorCode, request};
use trellis_lattice::Key;
use trellis_lattice::list::{self, Operation};
use trellis_replica::Action;
use trellis_security::{BadCredential, Grant, Rights, Signer};

use crate::admission::{Account, HouseholdId, Lease};
use crate::call::may_take_effect;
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
        "/v1/lists" | "/v1/calls" | "/v1/receipts" | "/v1/watch" => Audience::Operations,
        "/trellis.v1.Cluster/GetMap" => Audience::Clients,
        "/metrics" => Audience::Holders(Rights::Monitor),
        _ => Audience::Holders(Rights::Admin),
    }
}

/// Whether the door judges what a request for this path does. Any other needs [`Caller::while_good`].
pub fn is_judged_by_door(path: &str) -> bool {
    audience(path) == Audience::Operations
}

/// The latest genuine credential of one connection.
#[derive(Default)]
pub struct Verified(Mutex<Option<Opened>>);

/// A credential, and what it grants.
type Opened = (Box<str>, Arc<Grant>);

/// A longer one is checked anew for each call, since a connection is charged for no more memory.
const MAX_KEPT_BYTES: usize = 8 << 10;

impl Verified {
    fn open(&self, signer: &Signer, credential: &str, now_unix_millis: u64) -> Result<Arc<Grant>, Error> {
        let mut latest = self.0.lock().expect("a panic ends the process");
        if let Some((_, grant)) = latest
            .as_ref()
            .filter(|(known, grant)| !grant.is_withdrawn() && is_same_secret(known, credential))
        {
            return Ok(grant.clone());
        }
        let grant = Arc::new(signer.open(credential, now_unix_millis).map_err(|bad| match bad {
            // The token may be sound, and its client would give up on `unauthenticated`.
            BadCredential::ProviderAway => crate::errors::closed(&bad.to_string()),
            _ => unauthenticated(&bad.to_string()),
        })?);
        *latest = (credential.len() <= MAX_KEPT_BYTES).then(|| (credential.into(), grant.clone()));
        Ok(grant)
    }
}

/// Takes as long wherever they differ. Behind a gateway, the known one may be another user's.
fn is_same_secret(known: &str, shown: &str) -> bool {
    let differences = known.bytes().zip(shown.bytes()).fold(0, |bits, (one, other)| bits | (one ^ other));
    known.len() == shown.len() && std::hint::black_box(differences) == 0
}

/// What the request's credential grants. `None` for a path that needs none.
pub fn admit(
    signer: &Signer,
    verified: &Verified,
    now_unix_millis: u64,
    request: &Request,
) -> Result<Option<Arc<Grant>>, Error> {
    let audience = audience(request.uri().path());
    if audience == Audience::Anyone {
        return Ok(None);
    }
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let bearer =
        header.and_then(|text| text.split_once(' ')).filter(|it| it.0.eq_ignore_ascii_case("bearer"));
    let (_, credential) = bearer.ok_or_else(missing)?;
    let grant = verified.open(signer, credential.trim(), now_unix_millis)?;
    if audience != Audience::Operations && grant.has_expired(now_unix_millis) {
        return Err(expired());
    }
    if let Audience::Holders(rights) = audience
        && !grant.includes(rights)
    {
        return Err(lacking(rights));
    }
    Ok(Some(grant))
}

/// Who pays for a request that was let in with this grant, or by a node that asks for none.
pub fn household(grant: Option<&Grant>, request: &Request) -> HouseholdId {
    match (grant, audience(request.uri().path())) {
        (Some(grant), _) if !grant.prefix().is_empty() => HouseholdId::of_prefix(grant.prefix()),
        (Some(grant), _) if grant.rights() == Rights::Monitor => HouseholdId::MONITORS,
        (_, Audience::Operations | Audience::Clients) => HouseholdId::UNLIMITED,
        (_, Audience::Anyone | Audience::Holders(_)) => HouseholdId::OPERATORS,
    }
}

/// The client behind one HTTP request or gRPC call, at the node that it asked.
#[derive(Clone)]
pub struct Caller {
    pub node: &'static Node,
    pub account: Account,
    /// When it stops waiting for an answer, if it has said so.
    pub deadline: Option<Instant>,
    lease: Option<Arc<Lease>>,
}

impl Caller {
    pub fn new(node: &'static Node, account: Account, lease: Option<Arc<Lease>>) -> Self {
        Self { node, account, deadline: None, lease }
    }

    fn grant(&self) -> Option<&Grant> {
        self.lease.as_ref().map(|lease| &*lease.grant)
    }

    fn has_expired(&self) -> bool {
        self.grant().is_some_and(|grant| grant.has_expired(self.node.clock().wall_micros / 1000))
    }

    /// Returns some seconds after the credential has ended, with the error that ends the call.
    pub async fn lapsed(&self) -> Error {
        match &self.lease {
            Some(lease) => lease.lapsed().await,
            None => std::future::pending().await,
        }
        self.door().refuse(expired())
    }

    /// Takes no step of `work` after the credential has ended. A request's body may come hours after its head.
    pub async fn while_good<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let (mut work, mut lapsed) = (pin!(work), pin!(self.lapsed()));
        poll_fn(|context| {
            if self.has_expired() {
                let message = "the credential has expired or been withdrawn since this request began; get a new one, \
                               and see what the request has done so far";
                return Poll::Ready(Err(self.door().refuse(unauthenticated(message))));
            }
            match work.as_mut().poll(context) {
                Poll::Ready(result) => Poll::Ready(Ok(result)),
                Poll::Pending => lapsed.as_mut().poll(context).map(Err),
            }
        })
        .await
    }

    /// An answer that is still being made breaks off when the credential ends.
    pub fn guard_answer(self, body: Body) -> Body {
        if body.size_hint().exact().is_some() {
            return body;
        }
        let check =
            move |chunk| if self.has_expired() { Err(axum::Error::new(expired().message)) } else { chunk };
        Body::from_stream(body.into_data_stream().map(check))
    }

    /// Counts the error, if the request could not be read.
    pub async fn ask(&self, request: Result<request::Call, Error>) -> Result<Rendered, Error> {
        let door = self.door();
        door.ask(request.map_err(|error| door.refuse(error))?, &self.account, self.deadline).await
    }

    /// Prefixes, none within another, for the names under `prefix` that its credential covers. If it covers all or
    /// none of them, that is `prefix` itself, which the door then judges.
    pub fn narrow<'a>(&'a self, prefix: &'a str) -> Vec<&'a str> {
        let partly = self.grant().into_iter().filter(|grant| !grant.covers(prefix));
        let mut within: Vec<_> = partly
            .flat_map(|grant| grant.prefixes())
            .map(String::as_str)
            .filter(|own| own.starts_with(prefix))
            .collect();
        within.sort_unstable();
        within.dedup_by(|later, kept| later.starts_with(*kept));
        if within.is_empty() { vec![prefix] } else { within }
    }

    pub fn door(&self) -> Door<'_> {
        self.node.door().showing(self.grant())
    }
}

impl FromRequestParts<Arc<Node>> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Node>) -> Result<Self, Infallible> {
        Ok(parts.extensions.remove().expect("the gate has admitted the call"))
    }
}

/// Whether a secured node may run this call for a caller with this grant.
pub fn judge(grant: Option<&Grant>, key: &Key, action: &Action, now_unix_millis: u64) -> Result<(), Error> {
    let grant = grant.ok_or_else(missing)?;
    let needed = if may_take_effect(action) { Rights::Write } else { Rights::Read };
    if grant.has_expired(now_unix_millis) {
        Err(expired())
    } else if !grant.includes(needed) {
        Err(lacking(needed))
    } else if !grant.covers(key.name()) {
        let prefixes = Vec::from_iter(grant.prefixes().iter().map(|it| format!("{it:?}"))).join(" or ");
        let message = format!("the credential is only for names that start with {prefixes}");
        Err(Error::new(ErrorCode::Forbidden, message + "; use one of those, or another credential"))
    } else if let Some(shopper) = grant.shopper()
        && acts_as_another(key, action, shopper)
    {
        let message = format!(
            "the credential claims, keeps, releases and checks out only as {shopper:?}, and cannot erase"
        );
        Err(Error::new(ErrorCode::Forbidden, message))
    } else {
        Ok(())
    }
}

/// An ordered operation on a list that names no shopper at all is none of one shopper's business.
fn acts_as_another(key: &Key, action: &Action, own: &str) -> bool {
    let (Some(list::KIND), Action::Order { operation, .. }) = (key.kind(), action) else {
        return false;
    };
    Operation::decode(operation).ok().and_then(Operation::shopper) != Some(own)
}

fn unauthenticated(message: &str) -> Error {
    Error::new(ErrorCode::Unauthenticated, message)
}

fn missing() -> Error {
    unauthenticated("send a credential from `trellis credential`, as `Authorization: Bearer …`")
}

fn expired() -> Error {
    unauthenticated("the credential has expired, or it or its key is withdrawn; get a new one")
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

#[test]
fn a_verified_credential_vouches_for_no_other() {
    use std::time::{Duration, SystemTime};

    use trellis_security::{Scope, Secret};

    let (signer, verified) = (Signer::new(&Secret::new(vec![7; 32])), Verified::default());
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let open = |text: &str| verified.open(&signer, text, now).ok().map(|grant| grant.covers("ann/home"));
    let [ann, bob] = ["ann/", "bob/"].map(|prefix| {
        let scope = Some(Scope::Prefixes(vec![prefix.into()]));
        signer.mint(&Grant::new(Rights::Write, scope, Duration::from_secs(60)).unwrap())
    });
    assert_eq!([&ann, &ann, &bob, &ann].map(|it| open(it)), [true, true, false, true].map(Some));
    for other in ["", &ann[..ann.len() - 1], &format!("{ann}A"), &ann.replacen('e', "f", 1)] {
        assert_eq!(open(other), None);
    }
}
