//! Accepts connections, reads each one's `CONNECT` request, and hands it to its carrier.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::oneshot;

use super::carrier::Carrier;
use super::connection::Arrival;
use super::directory::Directory;

const LONGEST_REQUEST: usize = 2048;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// A large cluster dials all its peers at once.
const BACKLOG: u32 = 16_384;

pub struct Door {
    address: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Door {
    pub fn open(listen: SocketAddr, directory: Arc<Directory>, carriers: Arc<[Carrier]>) -> Result<Self> {
        let socket = if listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(listen).with_context(|| format!("the proxy cannot listen on {listen}"))?;
        let address = socket.local_addr()?;
        let (close, closed) = oneshot::channel();
        let (report, opened) = std::sync::mpsc::sync_channel(1);
        // The runtime lives wholly on this thread, so that callers may be inside one of their own.
        let thread = std::thread::Builder::new().name("proxy-door".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let served = runtime.and_then(|runtime| {
                runtime.block_on(async {
                    tokio::spawn(accept(socket.listen(BACKLOG)?, directory, carriers));
                    let _ = report.send(Ok(()));
                    let _ = closed.await;
                    Ok(())
                })
            });
            let _ = report.send(served);
        })?;
        opened.recv()?.with_context(|| format!("the proxy cannot listen on {listen}"))?;
        Ok(Self { address, running: Some((close, thread)) })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        if let Some((close, thread)) = self.running.take() {
            drop(close);
            let _ = thread.join();
        }
    }
}

async fn accept(listener: TcpListener, directory: Arc<Directory>, carriers: Arc<[Carrier]>) {
    let mut warned = false;
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                let admission = admit(socket, directory.clone(), carriers.clone());
                tokio::spawn(tokio::time::timeout(REQUEST_TIMEOUT, admission));
            }
            Err(error) => {
                if !std::mem::replace(&mut warned, true) {
                    eprintln!("the proxy cannot accept a connection: {error}; check `ulimit -n`");
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

async fn admit(
    mut socket: TcpStream,
    directory: Arc<Directory>,
    carriers: Arc<[Carrier]>,
) -> std::io::Result<()> {
    let mut request = Vec::with_capacity(256);
    let length = loop {
        if let Some(at) = request.windows(4).position(|bytes| bytes == b"\r\n\r\n") {
            break at + 4;
        }
        if request.len() > LONGEST_REQUEST || socket.read_buf(&mut request).await? == 0 {
            return Ok(());
        }
    };
    let Some((dialler, target)) = parse(&request[..length]) else {
        return socket.write_all(b"HTTP/1.1 400 Send CONNECT with a From header\r\n\r\n").await;
    };
    let Some(path) = directory.path(dialler, target) else {
        return socket.write_all(b"HTTP/1.1 403 Both ends must be nodes of this cluster\r\n\r\n").await;
    };
    socket.set_nodelay(true)?;
    let carrier = &carriers[path.routes[0].pair % carriers.len()];
    let socket = mio::net::TcpStream::from_std(socket.into_std()?);
    carrier.carry(Arrival { socket, path, early_bytes: request.split_off(length) });
    Ok(())
}

/// The dialler's name and the address that it wants.
fn parse(request: &[u8]) -> Option<(&str, SocketAddr)> {
    let mut lines = str::from_utf8(request).ok()?.lines();
    let (target, _version) = lines.next()?.strip_prefix("CONNECT ")?.split_once(' ')?;
    let mut headers = lines.filter_map(|line| line.split_once(':'));
    let (_, dialler) = headers.find(|(name, _)| name.eq_ignore_ascii_case("from"))?;
    Some((dialler.trim(), target.parse().ok()?))
}
