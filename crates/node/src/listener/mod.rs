//! A port for clients: accepts connections, deals them to threads, and reports all that they do to `admission`.
//!
//! This is the only code that knows both the accounts and the HTTP library.

mod body;
mod closing;
mod cork;
mod request_body;
mod sips;
mod socket;
mod usher;

use std::io::ErrorKind;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderValue, Version, header};
use axum::response::Response;
use futures_util::future::BoxFuture;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tower::ServiceExt;
use trellis_api::Overload;

use self::body::ChargedBody;
pub use self::closing::{Closer, Closing};
use self::cork::Cork;
use self::request_body::RequestBody;
use self::sips::Sips;
use self::socket::ChargedSocket;
pub use self::usher::Threads;
use self::usher::{CallExecutor, Usher};
use crate::admission::{Account, Admission, Connection, Fate, HouseholdId, OpenCall, cost};
use crate::gate::Gate;
use crate::guard::Verified;
use crate::tls::TlsAcceptor;
use crate::worker::uptime;

/// What a client may send on one stream before the node reads any of it.
pub const WINDOW_BYTES: u32 = 2 << 20;
/// Of HTTP/1. HTTP/2 allows 16 KiB.
const MAX_HEAD_BYTES: usize = 64 << 10;
/// A client would queue silently beyond this, so it is the accounts that must refuse a call first. They also slow a
/// flood of cancelled calls, for which HTTP/2 would hang up on anyone whose deadlines pass for twenty calls together.
const MAX_STREAMS: u32 = 1 << 20;
/// A stream is not asked for more of its answer while this much of it waits.
const MAX_UNSENT_BYTES: usize = 64 << 10;
const KEEPALIVE: Duration = Duration::from_secs(30);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const REVIEW_EVERY: Duration = Duration::from_millis(2500);
/// While there is no room for another connection.
const ACCEPT_PAUSE: Duration = Duration::from_millis(1);
const EVICTIONS_AT_ONCE: usize = 4;

trait Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Stream for T {}

/// What is served on a port.
pub trait Service: Send + Sync {
    fn answer<'a>(&'a self, request: Request, arrival: &'a Arrival) -> BoxFuture<'a, Response>;

    /// What judges its credentials, if it takes any.
    fn gate(&self) -> Option<&Gate> {
        None
    }
}

/// It admits no call, so all its clients stay strangers.
impl Service for Router {
    fn answer<'a>(&'a self, request: Request, _: &'a Arrival) -> BoxFuture<'a, Response> {
        Box::pin(async {
            let Ok(response) = self.clone().oneshot(request).await;
            response
        })
    }
}

/// What the calls of one connection share.
struct Client {
    service: Arc<dyn Service>,
    usher: Arc<Usher>,
    verified: Verified,
    closing: watch::Receiver<Closing>,
}

/// A call that has come, and the connection that it came on.
pub struct Arrival {
    pub call: Arc<OpenCall>,
    client: Arc<Client>,
    head_bytes: usize,
}

impl Arrival {
    pub fn verified(&self) -> &Verified {
        &self.client.verified
    }

    /// `household` is that of its credential, if that is good.
    pub fn admit(&self, household: Option<HouseholdId>, request: &Request) -> Result<Account, Overload> {
        let buffers = match request.uri().path() {
            "/trellis.v1.Lists/Pipeline" => cost::PIPELINE_BYTES,
            path if path.starts_with("/grpc.") => cost::STANDARD_SERVICE_BYTES,
            _ => 0,
        };
        self.call.admit(household, self.head_bytes + buffers, uptime())
    }

    /// Lets an admitted call leave the strangers' thread before it is served.
    pub async fn settle(&self) {
        if self.call.was_stranger() {
            tokio::task::yield_now().await;
        }
    }

    /// Runs a task on whichever thread serves the connection.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.client.usher.spawn(Box::pin(task));
    }
}

pub struct Listener {
    pub threads: Arc<Threads>,
    pub admission: Arc<Admission>,
    pub tls: Option<TlsAcceptor>,
    pub service: Arc<dyn Service>,
    pub closing: watch::Receiver<Closing>,
}

impl Listener {
    /// Shakes hands and serves strangers on this thread, so that a crowd of them holds up no client that is connected.
    pub async fn serve(self, socket: TcpListener) {
        let (mut closing, listener) = (self.closing.clone(), Arc::new(self));
        let admission = &listener.admission;
        loop {
            // Closing the port resets the connections that wait at it, whose requests may have left.
            let accepted = tokio::select! {
                biased;
                accepted = socket.accept() => accepted,
                _ = closing.wait_for(|it| *it > Closing::NotYet) => return,
            };
            let Ok((stream, from)) = accepted else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            while !admission.has_room_for_stranger() {
                (0..EVICTIONS_AT_ONCE).for_each(|_| admission.evict_if_crowded(uptime()));
                sleep(ACCEPT_PAUSE).await;
            }
            tokio::spawn(listener.clone().greet(stream, admission.connect(from.ip(), uptime())));
        }
    }

    /// An error here only means that the connection is gone.
    async fn greet(self: Arc<Self>, stream: TcpStream, connection: Arc<Connection>) -> Option<()> {
        stream.set_nodelay(true).ok()?;
        let usher = Usher::new(connection, self.threads.clone());
        let socket = ChargedSocket::new(stream, usher.clone());
        let Some(tls) = &self.tls else {
            usher.spawn(Box::pin(self.attend(socket, usher.clone())));
            return Some(());
        };
        let handshake = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket));
        let stream = self.supervise(&usher.connection, &Notify::new(), handshake).await?.ok()?.ok()?;
        usher.spawn(Box::pin(self.attend(Box::new(stream), usher.clone())));
        Some(())
    }

    async fn attend(self: Arc<Self>, stream: impl Stream, usher: Arc<Usher>) {
        let drain = Notify::new();
        self.supervise(&usher.connection, &drain, Box::pin(self.speak_http(stream, &usher, &drain))).await;
    }

    /// Runs `work` until it ends, or the connection must. `drain` is notified once it should end soon.
    async fn supervise<T>(
        &self,
        connection: &Arc<Connection>,
        drain: &Notify,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut closing, mut verdict) = (self.closing.clone(), None);
        let watchdog = async {
            loop {
                tokio::select! {
                    _ = timeout(REVIEW_EVERY, connection.summoned()) => {}
                    Ok(()) = closing.changed() => if *closing.borrow() == Closing::WhenIdle {
                        drain.notify_one()
                    },
                }
                self.service
                    .gate()
                    .and_then(Gate::unix_millis)
                    .inspect(|time| connection.review_leases(uptime(), *time));
                match connection.fate(uptime()) {
                    Fate::Stays => continue,
                    Fate::Drains(closure) => verdict = Some(closure),
                    Fate::Ends(closure) => break verdict = Some(closure),
                }
                drain.notify_one();
            }
        };
        let result = tokio::select! {
            biased;
            () = watchdog => None,
            result = work => Some(result),
        };
        verdict.into_iter().for_each(|closure| self.admission.count_closure(closure));
        result
    }

    async fn speak_http(&self, stream: impl Stream, usher: &Arc<Usher>, drain: &Notify) {
        let (service, verified) = (self.service.clone(), Verified::default());
        let client =
            Arc::new(Client { service, usher: usher.clone(), verified, closing: self.closing.clone() });
        let answer = service_fn(|request: Request<Incoming>| {
            let (client, head_bytes) = (client.clone(), head_bytes(&request));
            let call = usher.connection.open_call(head_bytes, uptime()).map(Arc::new);
            let is_http1 = request.version() < Version::HTTP_2;
            let request = request.map(|body| match is_http1 {
                true => Body::new(body),
                false => Body::new(RequestBody { body, connection: usher.connection.clone() }),
            });
            async move {
                let arrival = Arrival { call: call.ok_or(ErrorKind::ConnectionAborted)?, client, head_bytes };
                if !arrival.call.delay().is_zero() {
                    let _ = Box::pin(timeout(arrival.call.delay(), arrival.call.excused())).await;
                }
                let service = &arrival.client.service;
                if let Some(keys) = service.gate().and_then(|gate| gate.await_keys(&request, &arrival)) {
                    keys.await;
                }
                let mut response = service.answer(request, &arrival).await;
                // Unlike a look at its value, this takes no lock.
                if is_http1 && arrival.client.closing.has_changed().unwrap_or(true) {
                    response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
                }
                std::io::Result::Ok(response.map(|body| ChargedBody::new(body, arrival.call)))
            }
        });
        let mut builder = Builder::new(CallExecutor(usher.clone()));
        builder.http1().max_buf_size(MAX_HEAD_BYTES);
        builder
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEPALIVE)
            .max_send_buf_size(MAX_UNSENT_BYTES)
            .max_concurrent_streams(MAX_STREAMS)
            .max_pending_accept_reset_streams(MAX_STREAMS as usize)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(2 * WINDOW_BYTES);
        let (stream, cork) = Cork::pair(Sips::new(stream, usher.clone()));
        let mut served = pin!(builder.serve_connection(TokioIo::new(stream), answer));
        cork.run(async {
            tokio::select! {
                biased;
                _ = &mut served => return,
                () = drain.notified() => served.as_mut().graceful_shutdown(),
            }
            let _ = served.await;
        })
        .await;
    }
}

/// What its head keeps beyond a usual one's memory.
fn head_bytes<B>(request: &Request<B>) -> usize {
    const USUAL_HEAD_BYTES: usize = 2048;
    const HEADER_OVERHEAD: usize = 96;
    let target = request.uri().path_and_query().map_or("", |it| it.as_str());
    let headers =
        request.headers().iter().map(|(name, value)| HEADER_OVERHEAD + name.as_str().len() + value.len());
    (target.len() + headers.sum::<usize>()).saturating_sub(USUAL_HEAD_BYTES)
}
