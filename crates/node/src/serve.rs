//! `trellis serve`: the life of the process, from its config to its exit.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::net::{TcpListener, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::sync::watch;
use tracing::field::display;
use trellis_map::History;
use trellis_security::{Provider, Signer, Withdrawals};
use trellis_storage::{DataFolder, Identity};

use crate::listener::{Closer, Listener};
use crate::lobby::{self, Ports};
use crate::logging::LogFormat;
use crate::membership::{self, Reception};
use crate::node::{Admitted, Node};
use crate::secret::{self, Secret};
use crate::signals::Signals;
use crate::tls::Tls;
use crate::worker::uptime;
use crate::{Config, ServeArgs, door_threads, grpc, heap, http, logging, machine, observe, stopping};

// Makes a start step aside as a copy, though it cannot see the twin; there is nothing to measure. Unset, or every
// node would give up its seats. The node sets it for its own restart: never set it by hand.
// journal/cluster-identity.md, "Two processes, one node", has the rule but not the variable.
/// In the environment, since only a neighbour may be able to see the twin.
const IS_A_COPY: &str = "TRELLIS_IS_A_COPY";
// Makes a start wait for a map that has the loss. Without that, old folders started again up to eleven times. Unset
// otherwise, since such a start can take two seconds longer (not measured). Never set it by hand. See
// journal/bugs/old-folders-kept-starting-again.md.
/// Set for a process that has started itself again, on hearing of a loss that was accepted in its absence.
const HAS_MISSED_A_LOSS: &str = "TRELLIS_HAS_MISSED_A_LOSS";

pub fn serve(args: ServeArgs) -> Result<()> {
    uptime();
    let config = Config::load(args)?;
    heap::set_up_allocator(&config)?;
    logging::start(config.log_format)?;
    heap::start_making_huge_pages(&config)?;
    let ended = run(&config);
    if let (Err(error), LogFormat::Json) = (&ended, config.log_format) {
        tracing::error!("{error:#}");
        logging::exit(1);
    }
    logging::flush();
    ended
}

fn run(config: &Config) -> Result<()> {
    let me = config.me();
    let tls = config.tls.as_ref().map(|files| Tls::load(files, me)).transpose()?;
    let provider = config.identity_provider.clone().map(Provider::new).transpose()?.map(Arc::new);
    let withdrawals = config.withdrawals_file.as_ref().map(|_| Arc::new(Withdrawals::default()));
    let signals = Signals::listen({
        let withdrawals = withdrawals.clone();
        let (config, tls, provider) = (config.clone(), tls.clone(), provider.clone());
        move || {
            provider.iter().for_each(|it| it.want_refresh());
            if let Some(Err(error)) = withdrawals.as_ref().map(|it| config.read_withdrawals(it)) {
                tracing::error!("keeping the old withdrawals: {error:#}");
            }
            reload(&config, tls.as_ref())
        }
    })?;
    withdrawals.iter().try_for_each(|it| config.read_withdrawals(it))?;
    machine::allow_many_files();
    machine::check_open_files(config.shards as usize, config.threads)?;
    machine::check_memory(config.memory_mib)?;
    let http = listen(config, "HTTP", config.listen.http.as_ref().unwrap_or(&me.http))?;
    let grpc = listen(config, "gRPC", config.listen.grpc.as_ref().unwrap_or(&me.grpc))?;
    let peer = listen(config, "peers", config.listen.peer.as_ref().unwrap_or(&me.peer))?;
    if config.insecure {
        tracing::warn!("insecure: traffic is in the clear, and clients need no credentials");
    }
    stop_on_panic();
    let (ports, began) = (Ports { http, grpc, peer }, uptime());
    let admitted = find_place(config, &ports, tls, withdrawals)?;
    let (waited, peer) = (uptime() - began, ports.peer.try_clone()?);
    let tls = admitted.tls.as_ref().map(|tls| tls.for_clients.clone());
    let start = || Node::start(config, admitted, provider, peer);
    let node = lobby::turn_away_during(config, (&ports, tls), start)?;
    let Ports { http, grpc, peer } = ports;
    drop(peer);
    tracing::info!(name = me.name, region = me.region, http = me.http, grpc = me.grpc, took = ?uptime(), "serving");

    if let Some(why) = node.membership.why_closed() {
        tracing::warn!("{why}");
    } else if node.is_removed() {
        tracing::warn!(
            "this node was removed, and only hands over its edits; `trellis node add` takes it back"
        );
    }

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let served = runtime.block_on(face_clients(node, (http, grpc), waited, signals.requests_to_stop()));
    // Connections that have moved to door threads still use this runtime's timers, which would panic if it were shut down.
    std::mem::forget(runtime);
    served
}

fn reload(config: &Config, tls: Option<&Tls>) {
    let Some((tls, files)) = tls.zip(config.tls.as_ref()) else {
        return tracing::info!("SIGHUP reloads certificates, and this node has none");
    };
    match tls.reload(files, config.me()) {
        Ok(()) => tracing::info!(expires = tls.expires_unix_seconds(), "reloaded the certificates"),
        Err(error) => tracing::error!("keeping the old certificates: {error:#}"),
    }
}

/// If this refuses a folder, the folder's lists and its record of whose they are stay as they were.
fn find_place(
    config: &Config,
    ports: &Ports,
    tls: Option<Tls>,
    withdrawals: Option<Arc<Withdrawals>>,
) -> Result<Admitted> {
    let shared_secret = config.secret_file.as_deref().map(Secret::read).transpose()?;
    let identity = Identity { cluster: config.cluster.clone(), node: config.name.clone() };
    let open = || {
        let data = Arc::new(DataFolder::open_or_take_over(&config.data, &identity)?);
        if config.give_up_unreadable {
            tracing::warn!(
                "whatever cannot be read in this run is given up; leave --give-up-unreadable out of the next start"
            );
            data.unreadable().give_up_all();
        }
        crate::backup::refuse_unfinished(&config.data)?;
        Ok((membership::disk::load(&data)?, data))
    };
    let for_clients = tls.as_ref().map(|tls| tls.for_clients.clone());
    let (folder, data) = lobby::turn_away_during(config, (ports, for_clients), open)?;
    let intent = config.intent();
    folder.check(&intent).map_err(|unfit| anyhow!("the data folder {} {unfit}", config.data.display()))?;
    let secret = match (shared_secret, &folder.history) {
        (Some(secret), _) => secret,
        (None, History::Member(place)) if place.map.regions.len() > 1 => {
            bail!(
                "the data folder {} is of a cluster of several nodes; name their `secret_file`",
                config.data.display()
            )
        }
        (None, _) => secret::own(&data)?,
    };
    let for_peers = tls.as_ref().map(|tls| &tls.for_peers);
    let reception =
        Arc::new(Reception::new(config, &secret, for_peers, (folder.disk, folder.role(&intent)))?);
    reception.set_founding(matches!(&folder.history, History::Member(place) if place.is_founding));
    let security = tls.as_ref().map(|tls| (tls, Signer::new(&secret).obeying(withdrawals.clone())));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let place = runtime.block_on(lobby::wait(&reception, (&data, folder), ports, security));
    runtime.shutdown_background();
    Ok(Admitted { folder: data, secret, withdrawals, tls, reception, place: place? })
}

pub fn start_again_after_a_loss() -> ! {
    start_again_with(&[(HAS_MISSED_A_LOSS, "1")])
}

pub fn start_again_as_a_copy() -> ! {
    start_again_with(&[(IS_A_COPY, "1")])
}

/// Runs the same command in place of this process. Whatever was answered is on disk.
fn start_again_with(environment: &[(&str, &str)]) -> ! {
    logging::flush();
    let program = std::env::current_exe();
    let error = program.map_or_else(
        |error| error,
        |it| {
            Command::new(it)
                .args(std::env::args_os().skip(1))
                .env_remove(IS_A_COPY)
                .env_remove(HAS_MISSED_A_LOSS)
                .envs(environment.iter().copied())
                .exec()
        },
    );
    tracing::error!("stopping, since the node cannot start itself again: {error}");
    logging::exit(1)
}

pub fn has_started_after_a_loss() -> bool {
    std::env::var_os(HAS_MISSED_A_LOSS).is_some()
}

pub fn has_started_as_a_copy() -> bool {
    std::env::var_os(IS_A_COPY).is_some()
}

fn listen(config: &Config, what: &str, address: &str) -> Result<TcpListener> {
    let context = || format!("cannot listen for {what} on {address}");
    let resolved: Vec<_> = address.to_socket_addrs().with_context(context)?.collect();
    ensure!(
        config.tls.is_some() || config.insecure || resolved.iter().all(|address| address.ip().is_loopback()),
        "anyone who reaches {address} could read and change every list; \
         set up [tls] with `trellis cert`, or say --insecure"
    );
    let listener = TcpListener::bind(&*resolved).with_context(context)?;
    // The standard library asks for a backlog of 128, too short for a crowd that reconnects at once.
    rustix::net::listen(&listener, 4096).with_context(context)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

async fn face_clients(
    node: Arc<Node>,
    (http, grpc): (TcpListener, TcpListener),
    waited: Duration,
    mut stop: watch::Receiver<()>,
) -> Result<()> {
    tokio::spawn(observe::log_notices(node.clone()));
    tokio::spawn(crate::disk::damaged_files::delete_when_repaired(node.clone()));
    membership::await_news(&node, waited).await;
    let threads = door_threads::start(&node)?;
    let closer = Closer::default();
    for (socket, service) in [(http, http::service(node.clone())), (grpc, grpc::service(node.clone())?)] {
        let (admission, tls) = (node.admission.clone(), node.tls.as_ref().map(|tls| tls.for_clients.clone()));
        let listener =
            Listener { threads: threads.clone(), admission, tls, service, closing: closer.subscribe() };
        tokio::spawn(listener.serve(socket.try_into()?));
    }
    stop.changed().await?;
    stopping::stop(&node, &closer, stop).await;
    Ok(())
}

/// A node that has lost a thread would go on sending heartbeats for shards that nobody serves.
fn stop_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let backtrace = (backtrace.status() == BacktraceStatus::Captured).then(|| display(&backtrace));
        tracing::error!(thread = thread.name(), backtrace, "{panic}");
        logging::flush();
        std::process::abort();
    }));
}
