//! Getting a TCP connection to an address, directly or through an HTTP `CONNECT` proxy.
//!
//! The kernel repeats an unanswered dial after one second, then two, then four, so a dial begun during a cut
//! may outlast it by far. Fresh attempts therefore race it, and one of them gets through soon after the heal.
//!
//! A proxy that has taken the connection is asked only once. It may be slow because it is busy, and further requests would keep it so.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, timeout};

use crate::names;

const ATTEMPT_EVERY: Duration = Duration::from_millis(200);
/// The first attempt lasts this long, for the sake of slow links and busy machines.
const PATIENCE: Duration = Duration::from_secs(4);
/// The others give up sooner, which keeps few sockets open.
const HASTE: Duration = Duration::from_millis(550);
const LONGEST_PROXY_ANSWER: usize = 4096;

pub(crate) async fn connect(name: &str, proxy: Option<&str>, address: &str) -> io::Result<TcpStream> {
    let doors = names::resolve(proxy.unwrap_or(address)).await?;
    let dial = async {
        let socket = race(doors).await?;
        socket.set_nodelay(true)?;
        if proxy.is_some() { ask_proxy(socket, name, address).await } else { Ok(socket) }
    };
    timeout(PATIENCE, dial).await?
}

async fn race(mut doors: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let attempt = |doors: Vec<SocketAddr>| async move { TcpStream::connect(&doors[..]).await };
    let mut attempts = JoinSet::new();
    attempts.spawn(timeout(PATIENCE, attempt(doors.clone())));
    let mut next = interval_at(Instant::now() + ATTEMPT_EVERY, ATTEMPT_EVERY);
    next.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(ended) = attempts.join_next() => if let Ok(Ok(answer)) = ended {
                return answer;
            },
            _ = next.tick() => {
                // A name may have one address that hangs and another that works.
                let shift = doors.len().min(1);
                doors.rotate_left(shift);
                attempts.spawn(timeout(HASTE, attempt(doors.clone())));
            }
        }
    }
}

async fn ask_proxy(mut socket: TcpStream, name: &str, address: &str) -> io::Result<TcpStream> {
    let request = format!("CONNECT {address} HTTP/1.1\r\nHost: {address}\r\nFrom: {name}\r\n\r\n");
    socket.write_all(request.as_bytes()).await?;
    // The peer says nothing until it is greeted, so all that comes is the proxy's.
    let mut answer = Vec::with_capacity(128);
    while !answer.windows(4).any(|bytes| bytes == b"\r\n\r\n") {
        if answer.len() > LONGEST_PROXY_ANSWER || socket.read_buf(&mut answer).await? == 0 {
            return Err(io::Error::other("the proxy gave no answer"));
        }
    }
    let answer = String::from_utf8_lossy(&answer);
    let status = answer.lines().next().unwrap_or_default();
    match status.split(' ').nth(1) {
        Some("200") => Ok(socket),
        Some("502" | "503" | "504") => Err(io::Error::other(format!("the proxy says {status}"))),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, format!("the proxy says {status}"))),
    }
}
