//! A node's ports while it has no place in a cluster. It answers other nodes' inquiries and `trellis init`, and gives
//! every client `no_replica`. Clients get that during a slow recovery too.

use std::future::pending;
use std::net::TcpListener;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{any, post};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;
use tonic::Status;
use trellis_api::{Error, ErrorCode, Founded};
use trellis_map::{Folder, Obstacle, Place, Way};
use trellis_security::Signer;
use trellis_storage::DataFolder;

use crate::admission::Admission;
use crate::errors::invalid;
use crate::http::{Failure, refuse_and_close};
use crate::listener::{Closer, Closing, Listener, Threads};
use crate::membership::{self, Arrival, Reception};
use crate::node::budget_for_clients;
use crate::site::Site;
use crate::tls::{Tls, TlsAcceptor};
use crate::worker::uptime;
use crate::{Config, grpc, guard};

/// For the first founder's own survey, and for this node to hear of the result.
const FOUNDING_PATIENCE: Duration = Duration::from_secs(10);
/// Another `init` may be about to succeed.
const RIVAL_PATIENCE: Duration = Duration::from_millis(500);
/// Clients that have connected get no answer until the doors open, and no request may wait for five seconds.
const MAX_SILENCE: Duration = Duration::from_secs(3);
/// For the answer to `init` to leave.
const LINGER: Duration = Duration::from_millis(250);
/// What `/livez` says, with 200, until the node has joined and has read its folder. A supervisor kills whatever fails it.
const STARTING: &str = "starting\n";

pub struct Ports {
    pub http: TcpListener,
    pub grpc: TcpListener,
    pub peer: TcpListener,
}

#[derive(Clone)]
struct Lobby {
    reception: Arc<Reception>,
    signer: Option<Arc<Signer>>,
    obstacle: watch::Receiver<Option<String>>,
    has_arrived: watch::Receiver<bool>,
}

/// Returns once the folder has a place. Connections that come after that wait for the node proper.
pub async fn wait(
    reception: &Arc<Reception>,
    (data, folder): (&DataFolder, Folder),
    ports: &Ports,
    security: Option<(&Tls, Signer)>,
) -> Result<Place> {
    let (tls, signer) = security.map(|(tls, signer)| (tls, Arc::new(signer))).unzip();
    let intent = reception.config().intent();
    let has_arrived = watch::Sender::new(false);
    let arrival =
        Arrival { reception, data, intent, obstacle: watch::Sender::new(None), pleaded_at: None.into() };
    let (obstacle, answerer) = (arrival.obstacle.subscribe(), reception.clone());
    let lobby =
        Lobby { reception: reception.clone(), signer, obstacle, has_arrived: has_arrived.subscribe() };
    let reply = move |question: &[u8]| answerer.answer(question, Vec::new).map(|it| it.0).unwrap_or_default();

    // A node that finds its place at once has turned nobody away.
    let mut obstacle = lobby.obstacle.clone();
    let must_wait = async move {
        if obstacle.wait_for(Option::is_some).await.is_err() {
            pending().await
        }
    };
    let (tls, routes) = (tls.map(|tls| tls.for_clients.clone()), [http_routes(&lobby), grpc_routes(&lobby)]);
    let doors = Doors::open(reception.config(), (ports, tls), routes, must_wait, has_arrived)?;
    let place = tokio::select! {
        place = arrival.run(folder) => place?,
        () = reception.inquirer.clone().serve(ports.peer.try_clone()?.try_into()?, reply) => unreachable!(),
    };
    // Answers to other nodes are still leaving on this thread.
    tokio::task::spawn_blocking(|| doors.close()).await?;
    Ok(place)
}

/// Runs `recover`, and turns clients away if that keeps them waiting for long.
pub fn turn_away_during<T>(
    config: &Config,
    (ports, tls): (&Ports, Option<TlsAcceptor>),
    recover: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let refusal = || Error::new(ErrorCode::NoReplica, "this node is still starting; ask another");
    let http = Router::new()
        .route("/livez", any(async || STARTING))
        .fallback(async move || refuse_and_close(refusal()));
    let http = crate::http::labelled(http, unix_millis);
    let grpc = Router::new().fallback(async move || -> Response { Status::from(refusal()).into_http() });
    let doors = Doors::open(config, (ports, tls), [http, grpc], pending(), watch::Sender::new(false))?;
    let recovered = recover()?;
    doors.close();
    Ok(recovered)
}

/// The clients' ports, lent until the node proper takes them. They have a thread of their own, since the start waits for the disk.
struct Doors {
    close: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Doors {
    /// Clients get answers once `must_wait` ends, or the process has kept them waiting for [`MAX_SILENCE`].
    fn open(
        config: &Config,
        (ports, tls): (&Ports, Option<TlsAcceptor>),
        [http, grpc]: [Router; 2],
        must_wait: impl Future<Output = ()> + Send + 'static,
        has_arrived: watch::Sender<bool>,
    ) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let sockets = {
            let _inside = runtime.enter();
            [ports.http.try_clone()?.try_into()?, ports.grpc.try_clone()?.try_into()?]
        };
        let admission = Admission::new(budget_for_clients(config, 0));
        let (close, mut closed) = oneshot::channel();
        let serve = async move {
            tokio::select! {
                _ = timeout(MAX_SILENCE.saturating_sub(uptime()), must_wait) => {}
                _ = &mut closed => return,
            }
            let routers = [http, grpc::health_while_starting().await.fallback_service(grpc)];
            let closer = Closer::default();
            for (socket, router) in sockets.into_iter().zip(routers) {
                let listener = Listener {
                    threads: Threads::new(Handle::current(), 1),
                    admission: admission.clone(),
                    tls: tls.clone(),
                    service: Arc::new(router),
                    closing: closer.subscribe(),
                };
                tokio::spawn(listener.serve(socket));
            }
            // The start has failed, and nobody may take that for an arrival.
            let Ok(()) = closed.await else { return };
            has_arrived.send_replace(true);
            closer.close(Closing::AfterAnAnswer, LINGER / 4).await;
            closer.close(Closing::WhenIdle, LINGER).await;
        };
        let thread = std::thread::Builder::new().name("lobby".into()).spawn(move || {
            runtime.block_on(serve);
            runtime.shutdown_background();
        })?;
        Ok(Self { close, thread })
    }

    fn close(self) {
        let _ = self.close.send(());
        self.thread.join().expect("a panic ends the process");
    }
}

fn http_routes(lobby: &Lobby) -> Router {
    let unready = any(async |State(lobby): State<Lobby>| {
        (StatusCode::SERVICE_UNAVAILABLE, lobby.refusal().message + "\n")
    });
    let live = any(async |State(mut lobby): State<Lobby>| {
        if lobby.obstacle.borrow().is_some() && lobby.reception.config().intent().way != Way::Joiner {
            return "ok\n";
        }
        // Scripts go on once this answers, so a join that is settled quickly, either way, comes first.
        let _ = timeout(MAX_SILENCE.saturating_sub(uptime()), lobby.has_arrived.wait_for(|it| *it)).await;
        STARTING
    });
    let init = async |State(lobby): State<Lobby>, request: Request| {
        let founded = lobby.admit(&request).map(|()| lobby.init())?.await?;
        Ok::<_, Failure>(axum::Json(serde_json::json!({"id": founded.id})))
    };
    let router = Router::new()
        .route("/livez", live)
        .route("/readyz", unready.clone())
        .route("/readyz/ordered", unready)
        .route("/v1/admin/init", post(init))
        .fallback(async |State(lobby): State<Lobby>| refuse_and_close(lobby.refusal()))
        .with_state(lobby.clone());
    let router = lobby.protect(router, |error| Failure::from(error).into_response());
    crate::http::labelled(router, unix_millis)
}

fn unix_millis() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn grpc_routes(lobby: &Lobby) -> Router {
    let refuse = |error: Error| -> Response { Status::from(error).into_http() };
    let init = move |State(lobby): State<Lobby>, request: Request| async move {
        match lobby.admit(&request) {
            Ok(()) => grpc::answer(lobby.init().await),
            Err(error) => refuse(error),
        }
    };
    let router = Router::new()
        .route("/trellis.v1.Cluster/Init", post(init))
        .fallback(move |State(lobby): State<Lobby>| async move { refuse(lobby.refusal()) })
        .with_state(lobby.clone());
    lobby.protect(router, refuse)
}

impl Lobby {
    fn protect(&self, router: Router, refusal: crate::site::Refusal) -> Router {
        if self.signer.is_some() {
            return router;
        }
        Site::of_config(self.reception.config()).keep_pages_out(router, refusal)
    }

    fn refusal(&self) -> Error {
        // An obstacle may name nodes and addresses, and this is said to anyone.
        let obstacle = self.obstacle.borrow().clone().filter(|_| self.signer.is_none());
        let usual = "this node has no place in a cluster yet; ask another. Its log says why, and `trellis init` founds a new one";
        Error::new(ErrorCode::NoReplica, obstacle.unwrap_or(usual.into()))
    }

    fn admit(&self, request: &Request) -> Result<(), Error> {
        self.signer.as_ref().map_or(Ok(()), |signer| {
            guard::admit(signer, &Default::default(), unix_millis(), request).map(drop)
        })
    }

    async fn init(&self) -> Result<Founded, Error> {
        if self.reception.config().intent().way == Way::Joiner {
            return Err(invalid("this node has `join`, so it founds no cluster; ask a founder"));
        }
        let (began, disk) = (membership::init(self.reception.clone()), self.reception.introduction().disk);
        let mut has_arrived = self.has_arrived.clone();
        let verdict = tokio::select! {
            verdict = began => verdict,
            _ = has_arrived.wait_for(|it| *it) => Ok(()),
        };
        let patience = if verdict.is_ok() { FOUNDING_PATIENCE } else { RIVAL_PATIENCE };
        let _ = timeout(patience, has_arrived.wait_for(|it| *it)).await;
        let map = crate::map::ClusterMap::decode(&self.reception.encoded_map())
            .ok()
            .filter(|_| *has_arrived.borrow());
        match (map, verdict) {
            (Some(map), _) if map.charter.disks.contains(&disk) => Ok(crate::map::founded(&map)),
            (Some(map), _) => Err(membership::already_founded(&self.reception.config().name, &map)),
            (None, Err(obstacle @ Obstacle::Silent { .. })) => {
                Err(Error::new(ErrorCode::NotAllHeard, obstacle.to_string()))
            }
            (None, Err(obstacle)) => Err(invalid(obstacle.to_string())),
            (None, Ok(())) => {
                Err(Error::new(ErrorCode::Unknown, "the founding did not finish; run `trellis init` again"))
            }
        }
    }
}
