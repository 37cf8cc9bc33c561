//! A node's ports while it has no place in a cluster. It answers other nodes' inquiries and `trellis init`, and gives
//! every client `no_replica`. Clients get that during a slow recovery too.

use std::convert::Infallible;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{any, post};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tonic::Status;
use trellis_api::{Error, ErrorCode, Founded};
use trellis_map::{Folder, Obstacle, Place, Way};
use trellis_security::Signer;
use trellis_storage::DataFolder;

use crate::admission::Admission;
use crate::errors::invalid;
use crate::http::{Failure, refuse_and_close};
use crate::listener::Listener;
use crate::membership::{self, Arrival, Reception};
use crate::node::budget_for_clients;
use crate::site::Site;
use crate::tls::Tls;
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
    let reply = move |question: &[u8]| answerer.answer(question).map(|it| it.0).unwrap_or_default();

    let mut doors = Doors::new(reception.config(), tls.map(|tls| tls.for_clients.clone()), &has_arrived);
    let open_doors = async {
        // A node that finds its place at once has turned nobody away.
        let _ = timeout(MAX_SILENCE, lobby.obstacle.clone().wait_for(Option::is_some)).await;
        doors.open(ports, http_routes(&lobby), grpc_routes(&lobby)).await?;
        std::future::pending().await
    };
    let place = tokio::select! {
        place = arrival.run(folder) => place?,
        failed = open_doors => return failed,
        () = reception.inquirer.clone().serve(ports.peer.try_clone()?.try_into()?, reply) => unreachable!(),
    };
    doors.close().await;
    Ok(place)
}

/// Runs `recover`, and turns clients away if that keeps them waiting for long. They have `waited` already.
pub fn turn_away_during<T>(
    config: &Config,
    (ports, tls): (&Ports, Option<TlsAcceptor>),
    waited: Duration,
    recover: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let refusal = || Error::new(ErrorCode::NoReplica, "this node is still starting; ask another");
    let http = Router::new()
        .route("/livez", any(async || STARTING))
        .fallback(async move || refuse_and_close(refusal()));
    let http = crate::http::labelled(http, Arc::new(unix_millis));
    let grpc = Router::new().fallback(async move || -> Response { Status::from(refusal()).into_http() });
    let (is_recovering, has_recovered) = oneshot::channel::<()>();
    let turn_away = || {
        let is_closing = watch::Sender::new(false);
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let (mut doors, mut has_recovered) = (Doors::new(config, tls, &is_closing), has_recovered);
            if timeout(MAX_SILENCE.saturating_sub(waited), &mut has_recovered).await.is_err() {
                doors.open(ports, http, grpc).await?;
                let _ = has_recovered.await;
                doors.close().await;
            }
            anyhow::Ok(())
        })
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            turn_away().inspect_err(|error| tracing::warn!("clients must wait for the start: {error}"))
        });
        let recovered = recover();
        drop(is_recovering);
        recovered
    })
}

/// The clients' ports, lent until the node proper takes them.
struct Doors<'a> {
    servers: JoinSet<Infallible>,
    admission: Arc<Admission>,
    tls: Option<TlsAcceptor>,
    is_closing: &'a watch::Sender<bool>,
}

impl<'a> Doors<'a> {
    fn new(config: &Config, tls: Option<TlsAcceptor>, is_closing: &'a watch::Sender<bool>) -> Self {
        Self {
            servers: JoinSet::new(),
            admission: Admission::new(budget_for_clients(config, 0)),
            tls,
            is_closing,
        }
    }

    async fn open(&mut self, ports: &Ports, http: Router, grpc: Router) -> Result<()> {
        let grpc = grpc::health_while_starting().await.fallback_service(grpc);
        for (port, router) in [(&ports.http, http), (&ports.grpc, grpc)] {
            let listener = Listener {
                threads: [Handle::current()].into(),
                admission: self.admission.clone(),
                tls: self.tls.clone(),
                router,
                is_closing: self.is_closing.subscribe(),
            };
            self.servers.spawn(listener.serve(port.try_clone()?.try_into()?));
        }
        Ok(())
    }

    async fn close(mut self) {
        self.servers.shutdown().await;
        self.is_closing.send_replace(true);
        let all_have_left = async {
            while self.admission.usage().connections > 0 {
                sleep(Duration::from_millis(1)).await;
            }
        };
        let _ = timeout(LINGER, all_have_left).await;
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
    let init = async |State(lobby): State<Lobby>, mut request: Request| {
        let founded = lobby.admit(&mut request).map(|()| lobby.init())?.await?;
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
    crate::http::labelled(router, Arc::new(unix_millis))
}

fn unix_millis() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn grpc_routes(lobby: &Lobby) -> Router {
    let refuse = |error: Error| -> Response { Status::from(error).into_http() };
    let init = move |State(lobby): State<Lobby>, mut request: Request| async move {
        match lobby.admit(&mut request) {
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
    fn protect(&self, router: Router, refusal: guard::Refusal) -> Router {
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

    fn admit(&self, request: &mut Request) -> Result<(), Error> {
        self.signer.as_ref().map_or(Ok(()), |signer| guard::admit(signer, unix_millis(), request))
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
